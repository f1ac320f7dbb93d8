//! TCP sockets: options, read buffering, byte counters and fairness between connections.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use metrics::{Counter, counter};
use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::limits::*;

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    #[cfg(target_os = "linux")]
    {
        // The first receive window follows the buffer's size at the handshake. The default of
        // 64 KiB doubles once per round trip, which dominates a payload's transfer on a new
        // connection. A low-water mark grows the buffer for good. Unlike `SO_RCVBUF`, it is not
        // capped by `net.core.rmem_max` and keeps autotuning on.
        set_receive_low_water_mark(&socket, INITIAL_RECEIVE_WINDOW_BYTES)
            .and_then(|()| set_receive_low_water_mark(&socket, 1))?;
    }
    Ok(socket)
}

#[cfg(target_os = "linux")]
fn set_receive_low_water_mark(socket: &TcpSocket, byte_count: usize) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    let value = byte_count as libc::c_int;
    let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: `socket` owns the descriptor, and `pointer` addresses `length` readable bytes.
    #[allow(unsafe_code)]
    let result = unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, pointer, length)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

pub(super) async fn connect_socket(address: SocketAddr) -> io::Result<TcpStream> {
    create_socket(address)?.connect(address).await
}

/// Accepted sockets inherit the listener's receive buffer.
pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    // A restarted node must bind while its old connections are in TIME_WAIT.
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

pub(super) struct Socket {
    /// Noise reads 8 KiB at a time, which would cost eight system calls for each of its messages.
    stream: BufReader<TcpStream>,
    received_bytes: Counter,
    sent_bytes: Counter,
    /// Bytes read since the socket last yielded. Yamux reads until its socket is pending, so a
    /// bulk transfer would otherwise hold the thread for as long as its sender keeps up.
    unyielded_byte_count: usize,
}

impl Socket {
    pub fn new(stream: TcpStream, acknowledgement_timeout: Option<Duration>) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        if let Err(cause) =
            socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_BYTES)
        {
            tracing::debug!(%cause, "cannot set TCP_NOTSENT_LOWAT");
        }
        // Exponential backoff would keep a connection silent for long after a short outage.
        #[cfg(target_os = "linux")]
        if let Err(cause) = socket2::SockRef::from(&stream).set_tcp_thin_linear_timeouts(true) {
            tracing::debug!(%cause, "cannot set TCP_THIN_LINEAR_TIMEOUTS");
        }
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream).set_tcp_user_timeout(acknowledgement_timeout)?;
        Ok(Self {
            stream: BufReader::with_capacity(SOCKET_READ_BUFFER_BYTES, stream),
            received_bytes: counter!("cassowary_network_received_bytes_total"),
            sent_bytes: counter!("cassowary_network_sent_bytes_total"),
            unyielded_byte_count: 0,
        })
    }
}

impl futures::AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        if self.unyielded_byte_count >= CONNECTION_YIELD_BYTES {
            self.unyielded_byte_count = 0;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let mut buffer = ReadBuf::new(buffer);
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer))?;
        let byte_count = buffer.filled().len();
        self.unyielded_byte_count += byte_count;
        self.received_bytes.increment(byte_count as u64);
        Poll::Ready(Ok(byte_count))
    }
}

impl futures::AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        let byte_count = ready!(Pin::new(&mut self.stream).poll_write(context, buffer))?;
        self.sent_bytes.increment(byte_count as u64);
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use futures::AsyncWriteExt;

    use super::*;

    async fn connect_pair() -> [TcpStream; 2] {
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let dialer = connect_socket(listener.local_addr().unwrap()).await.unwrap();
        [dialer, listener.accept().await.unwrap().0]
    }

    #[tokio::test]
    async fn both_ends_have_a_large_receive_buffer_and_wake_for_one_byte() {
        let streams = connect_pair().await;
        for (index, stream) in streams.iter().enumerate() {
            let buffer_bytes = socket2::SockRef::from(stream).recv_buffer_size().unwrap();
            assert!(buffer_bytes >= INITIAL_RECEIVE_WINDOW_BYTES, "{buffer_bytes} bytes");
            streams[1 - index].writable().await.unwrap();
            streams[1 - index].try_write(&[0]).unwrap();
            stream.readable().await.unwrap();
        }
    }

    #[tokio::test]
    async fn unacknowledged_bytes_time_out() {
        let [dialer, _unread_stream] = connect_pair().await;
        let mut socket = Socket::new(dialer, Some(MIN_ACKNOWLEDGEMENT_TIMEOUT)).unwrap();
        let bytes = vec![0; 64 * 1024 * 1024];
        let result = tokio::time::timeout(Duration::from_secs(60), socket.write_all(&bytes)).await;
        assert_eq!(result.unwrap().unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
