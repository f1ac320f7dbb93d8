//! What a connection's reads and writes reveal about its path.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};

use futures::{AsyncRead, AsyncWrite};

use super::ByteStream;

#[derive(Default)]
pub(super) struct Health {
    /// Bytes have arrived, which proves that the connection is alive.
    pub has_received: AtomicBool,
    pub has_timed_out: AtomicBool,
}

pub(super) struct MonitoredStream {
    pub stream: Box<dyn ByteStream>,
    pub health: Arc<Health>,
}

impl MonitoredStream {
    fn poll_stream<Output>(
        &mut self,
        poll: impl FnOnce(Pin<&mut Box<dyn ByteStream>>) -> Poll<io::Result<Output>>,
    ) -> Poll<io::Result<Output>> {
        poll(Pin::new(&mut self.stream)).map_err(|error| {
            let is_timeout = error.kind() == io::ErrorKind::TimedOut;
            self.health.has_timed_out.fetch_or(is_timeout, Ordering::Relaxed);
            error
        })
    }
}

impl AsyncRead for MonitoredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        let result = ready!(self.poll_stream(|stream| stream.poll_read(context, buffer)));
        self.health.has_received.store(true, Ordering::Relaxed);
        Poll::Ready(result)
    }
}

impl AsyncWrite for MonitoredStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_stream(|stream| stream.poll_write(context, buffer))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_stream(|stream| stream.poll_flush(context))
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_stream(|stream| stream.poll_close(context))
    }
}
