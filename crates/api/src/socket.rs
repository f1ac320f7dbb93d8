//! A connection's socket, with a write timeout. It reports each transfer to the request's account.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Sleep;

use crate::limits::{MIN_WRITE_PROGRESS_BYTES, WRITE_TIMEOUT};
use crate::memory::Account;

/// Fails a write that has been blocked for `WRITE_TIMEOUT` in total. `MIN_WRITE_PROGRESS_BYTES` of
/// output clear the deadline, and so does a flush, which hyper issues once its buffer is empty.
pub(crate) struct Socket<Stream> {
    pub stream: Stream,
    /// Input that is read again before that of `stream`.
    pub unparsed_bytes: Bytes,
    /// Whether a write has blocked since the last flush.
    pub is_blocked: Arc<AtomicBool>,
    /// Set while a request is in progress.
    pub account: Option<Arc<Account>>,
    deadline: Option<Pin<Box<Sleep>>>,
    /// The output since `deadline` was set.
    progress_bytes: usize,
}

pub(crate) fn report_write_timeout() -> io::Error {
    metrics::counter!("cassowary_api_write_timeouts_total").increment(1);
    io::ErrorKind::TimedOut.into()
}

impl<Stream> Socket<Stream> {
    pub fn new(stream: Stream) -> Self {
        let (unparsed_bytes, is_blocked, account, deadline) = Default::default();
        Self { stream, unparsed_bytes, is_blocked, account, deadline, progress_bytes: 0 }
    }

    fn record_transfer(&self, byte_count: usize) {
        if let Some(account) = self.account.as_ref().filter(|_| byte_count > 0) {
            account.record_transfer(byte_count);
        }
    }

    fn check_deadline(
        &mut self,
        context: &mut Context<'_>,
        result: Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        if let Poll::Ready(byte_count) = &result {
            let byte_count = *byte_count.as_ref().unwrap_or(&0);
            self.record_transfer(byte_count);
            self.progress_bytes = self.progress_bytes.saturating_add(byte_count);
            if self.progress_bytes >= MIN_WRITE_PROGRESS_BYTES {
                self.deadline = None;
            }
            return result;
        }
        self.is_blocked.store(true, Ordering::Relaxed);
        let deadline = self.deadline.get_or_insert_with(|| {
            self.progress_bytes = 0;
            Box::pin(tokio::time::sleep(WRITE_TIMEOUT))
        });
        deadline.as_mut().poll(context).map(|()| Err(report_write_timeout()))
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for Socket<Stream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unparsed_bytes.is_empty() {
            let filled_bytes = buffer.filled().len();
            let result = Pin::new(&mut self.stream).poll_read(context, buffer);
            self.record_transfer(buffer.filled().len() - filled_bytes);
            return result;
        }
        let length = self.unparsed_bytes.len().min(buffer.remaining());
        buffer.put_slice(&self.unparsed_bytes.split_to(length));
        Poll::Ready(Ok(()))
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for Socket<Stream> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, buffers);
        self.check_deadline(context, result)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.deadline = None;
        self.is_blocked.store(false, Ordering::Relaxed);
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn largest_payload_reaches_a_reader_on_a_slow_link() {
        let (stream, mut reader) = tokio::io::duplex(32 * 1024);
        let reading = tokio::spawn(async move {
            // 100 kbit/s.
            let (mut buffer, mut total_bytes) = ([0; 12_500], 0);
            while let Ok(byte_count @ 1..) = reader.read(&mut buffer).await {
                total_bytes += byte_count;
                tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            }
            total_bytes
        });
        Socket::new(stream).write_all(&vec![0; 10 << 20]).await.unwrap();
        assert_eq!(reading.await.unwrap(), 10 << 20);
    }

    #[tokio::test(start_paused = true)]
    async fn trickling_reader_does_not_extend_the_write_timeout() {
        let (stream, mut reader) = tokio::io::duplex(16);
        tokio::spawn(async move {
            while reader.read_u8().await.is_ok() {
                tokio::time::sleep(WRITE_TIMEOUT / 10).await;
            }
        });
        let mut stream = Socket::new(stream);
        for _ in 0..5 {
            stream.write_all(&[0; 8]).await.unwrap();
            stream.flush().await.unwrap();
        }
        let error = stream.write_all(&[0; 64]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
    }
}
