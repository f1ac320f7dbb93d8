//! Yamux as a libp2p muxer. `libp2p-yamux` offers no setting for the receive window, which
//! defaults to 1 GiB, or for the frame size.
//!
//! A connection has two tasks. The *frame task* owns the socket's waker, moves the relay's frames
//! and does every flush. The swarm's task runs yamux, and wakes only if a stream has work.

use std::collections::VecDeque;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};

use futures::channel::oneshot;
use futures::{AsyncRead, AsyncWrite, FutureExt};
use libp2p::core::muxing::{StreamMuxer, StreamMuxerEvent};
use parking_lot::Mutex;
use yamux::ConnectionError;

use super::health::{Health, MonitoredStream};
use super::stream_limits::{LimitedStream, StreamLimits};
use super::{ByteStream, ChannelStream};
use crate::Direction;
use crate::limits::{MAX_CONNECTION_WINDOW_BYTES, MAX_STREAMS_PER_CONNECTION, YAMUX_FRAME_BYTES};
use crate::wakeups::FlaggedWaker;

/// The driver's handle to a connection. Dropping it closes the connection at once.
pub(crate) struct MuxerControl {
    health: Arc<Health>,
    _close_on_drop: oneshot::Sender<()>,
}

impl MuxerControl {
    /// Returns true if a byte arrived since the last call.
    pub fn take_activity(&self) -> bool {
        self.health.has_received.swap(false, Ordering::Relaxed)
    }

    pub fn has_timed_out(&self) -> bool {
        self.health.has_timed_out.load(Ordering::Relaxed)
    }
}

pub(crate) struct Muxer {
    connection: yamux::Connection<YamuxSide>,
    shared: Arc<Shared>,
    /// Streams that the swarm has not taken yet. `MAX_STREAMS_PER_CONNECTION` bounds them.
    inbound_streams: VecDeque<LimitedStream>,
    close_signal: oneshot::Receiver<()>,
}

impl Muxer {
    /// `add_channels` puts the relay's frames between yamux and `stream`. `has_only_requests` is
    /// false if gossipsub uses streams too.
    pub fn new(
        stream: Box<dyn ByteStream>,
        direction: Direction,
        has_only_requests: bool,
        add_channels: impl FnOnce(Box<dyn ByteStream>) -> ChannelStream,
    ) -> (Self, MuxerControl) {
        let mut config = yamux::Config::default();
        config
            .set_max_num_streams(MAX_STREAMS_PER_CONNECTION)
            .set_max_connection_receive_window(Some(MAX_CONNECTION_WINDOW_BYTES))
            .set_split_send_size(YAMUX_FRAME_BYTES);
        let mode = match direction {
            Direction::Inbound => yamux::Mode::Server,
            Direction::Outbound => yamux::Mode::Client,
        };
        let health = Arc::<Health>::default();
        let stream = MonitoredStream { stream, health: health.clone() };
        let (_close_on_drop, close_signal) = oneshot::channel();
        let channels = Mutex::new(add_channels(Box::new(stream)));
        let shared = Arc::new(Shared {
            channels,
            stream_limits: StreamLimits::new(has_only_requests).into(),
            is_yamux_reading: AtomicBool::new(false),
            is_yamux_writing: AtomicBool::new(false),
            yamux_waker: FlaggedWaker::default(),
            frame_waker: FlaggedWaker::default(),
            failure: Mutex::default(),
        });
        let connection = yamux::Connection::new(YamuxSide(shared.clone()), config, mode);
        let muxer = Self { connection, shared, inbound_streams: VecDeque::new(), close_signal };
        (muxer, MuxerControl { health, _close_on_drop })
    }

    /// Returns the frame task, which must be spawned. It ends when the muxer fails or is dropped.
    pub fn create_frame_task(&self) -> impl Future<Output = ()> + use<> {
        let shared = Arc::downgrade(&self.shared);
        std::future::poll_fn(move |context| match shared.upgrade() {
            Some(shared) => shared.poll_frame_task(context),
            None => Poll::Ready(()),
        })
    }
}

impl StreamMuxer for Muxer {
    type Substream = LimitedStream;
    type Error = ConnectionError;

    /// The swarm calls this after `poll` in the same task, so it needs no waker of its own.
    fn poll_inbound(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Result<LimitedStream, ConnectionError>> {
        self.inbound_streams.pop_front().map_or(Poll::Pending, |stream| Poll::Ready(Ok(stream)))
    }

    fn poll_outbound(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Result<LimitedStream, ConnectionError>> {
        self.shared.yamux_waker.wake();
        let stream = ready!(self.connection.poll_new_outbound(context))?;
        Poll::Ready(Ok(self.shared.limit_stream(stream, Direction::Outbound)))
    }

    /// A graceful close would wait forever on a dead link, so the socket is just dropped.
    fn poll_close(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Result<(), ConnectionError>> {
        Poll::Ready(Ok(()))
    }

    fn poll(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Result<StreamMuxerEvent, ConnectionError>> {
        if self.close_signal.poll_unpin(context).is_ready() {
            return Poll::Ready(Err(ConnectionError::Closed));
        }
        let shared = self.shared.clone();
        let is_yamux_due = shared.yamux_waker.take_wakeup(context);
        if let Some(cause) = shared.failure.lock().take() {
            return Poll::Ready(Err(cause.into()));
        }
        // Yamux pings whenever it is polled after 10 s, so it is polled only when it has work.
        if !is_yamux_due {
            return Poll::Pending;
        }
        shared.is_yamux_reading.store(false, Ordering::Relaxed);
        while let Poll::Ready(stream) =
            self.connection.poll_next_inbound(&mut shared.yamux_waker.get_context())
        {
            let stream = stream.ok_or(ConnectionError::Closed)??;
            self.inbound_streams.push_back(shared.limit_stream(stream, Direction::Inbound));
        }
        // Yamux's reads move the frames behind its bytes, but it stops reading while its pong waits
        // for the socket. Frames must not wait with it.
        if !shared.is_yamux_reading.load(Ordering::Relaxed) {
            _ = shared.channels.lock().poll_frames(&mut shared.frame_waker.get_context())?;
        }
        Poll::Pending
    }
}

struct Shared {
    channels: Mutex<ChannelStream>,
    stream_limits: Mutex<StreamLimits>,
    /// Whether yamux's last read is pending.
    is_yamux_reading: AtomicBool,
    /// Whether yamux waits for the socket to take a write.
    is_yamux_writing: AtomicBool,
    yamux_waker: FlaggedWaker,
    /// The only waker that `channels` is polled with.
    frame_waker: FlaggedWaker,
    /// The error that ended the frame task, until the muxer has reported it.
    failure: Mutex<Option<io::Error>>,
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.frame_waker.wake();
    }
}

impl Shared {
    fn poll_frame_task(&self, context: &Context<'_>) -> Poll<()> {
        self.frame_waker.take_wakeup(context);
        let result = self.channels.lock().poll_frames(&mut self.frame_waker.get_context());
        if self.is_yamux_writing.swap(false, Ordering::Relaxed) {
            self.yamux_waker.wake();
        }
        let result = ready!(result);
        let has_failed = result.is_err();
        *self.failure.lock() = result.err();
        self.yamux_waker.wake();
        if has_failed { Poll::Ready(()) } else { Poll::Pending }
    }

    fn limit_stream(&self, stream: yamux::Stream, direction: Direction) -> LimitedStream {
        self.stream_limits.lock().add_stream(stream, direction)
    }
}

struct YamuxSide(Arc<Shared>);

impl YamuxSide {
    fn poll_channels<Output>(
        &self,
        is_write: bool,
        poll: impl FnOnce(Pin<&mut ChannelStream>, &mut Context<'_>) -> Poll<Output>,
    ) -> Poll<Output> {
        let Shared { channels, is_yamux_writing, frame_waker, .. } = &*self.0;
        let result = poll(Pin::new(&mut channels.lock()), &mut frame_waker.get_context());
        is_yamux_writing.fetch_or(is_write && result.is_pending(), Ordering::Relaxed);
        result
    }
}

impl AsyncRead for YamuxSide {
    fn poll_read(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        let result =
            self.poll_channels(false, |channels, context| channels.poll_read(context, buffer));
        self.0.is_yamux_reading.store(result.is_pending(), Ordering::Relaxed);
        let byte_count = ready!(result)?;
        self.0.stream_limits.lock().check_bytes(&buffer[..byte_count])?;
        Poll::Ready(Ok(byte_count))
    }
}

impl AsyncWrite for YamuxSide {
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_channels(true, |channels, context| channels.poll_write(context, buffer))
    }

    /// Yamux flushes after each frame, and most are a few bytes. The frame task flushes instead,
    /// once the other ready tasks have run, so that their frames share a packet.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.0.channels.lock().take_flush_request() {
            _ = pin!(tokio::task::yield_now()).poll(&mut self.0.frame_waker.get_context());
        }
        Poll::Ready(Ok(()))
    }

    fn poll_close(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_channels(true, |channels, context| channels.poll_close(context))
    }
}
