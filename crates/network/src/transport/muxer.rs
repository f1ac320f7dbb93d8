//! Yamux as a libp2p muxer. `libp2p-yamux` offers no setting for the receive window, which
//! defaults to 1 GiB, or for the frame size.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker, ready};

use futures::channel::oneshot;
use futures::task::AtomicWaker;
use futures::{AsyncRead, AsyncWrite, FutureExt};
use libp2p::core::muxing::{StreamMuxer, StreamMuxerEvent};
use parking_lot::Mutex;
use yamux::ConnectionError;

use super::health::{Health, MonitoredStream};
use super::stream_limits::{LimitedStream, StreamLimits};
use super::{ByteStream, ChannelStream};
use crate::Direction;
use crate::limits::{MAX_CONNECTION_WINDOW_BYTES, MAX_STREAMS_PER_CONNECTION, YAMUX_FRAME_BYTES};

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
            wake_state: Arc::default(),
            task: Waker::noop().clone().into(),
        });
        let connection = yamux::Connection::new(YamuxSide(shared.clone()), config, mode);
        let muxer = Self { connection, shared, inbound_streams: VecDeque::new(), close_signal };
        (muxer, MuxerControl { health, _close_on_drop })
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
        self.shared.wake_state.clone().wake();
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
        // Yamux pings whenever it is polled after 10 s, so it is polled only when it has work.
        let shared = self.shared.clone();
        shared.wake_state.task.register(context.waker());
        shared.task.lock().clone_from(context.waker());
        // Its own reads and flushes move the frames too.
        if !shared.wake_state.is_yamux_due.swap(false, Ordering::Relaxed) {
            ready!(shared.channels.lock().poll_frames(context))?;
        }
        let waker = Waker::from(shared.wake_state.clone());
        shared.is_yamux_reading.store(false, Ordering::Relaxed);
        while let Poll::Ready(stream) =
            self.connection.poll_next_inbound(&mut Context::from_waker(&waker))
        {
            let stream = stream.ok_or(ConnectionError::Closed)??;
            self.inbound_streams.push_back(shared.limit_stream(stream, Direction::Inbound));
        }
        // Yamux stops reading while its pong waits for the socket. Frames must not wait with it.
        if !shared.is_yamux_reading.load(Ordering::Relaxed) {
            _ = shared.channels.lock().poll_frames(context)?;
        }
        Poll::Pending
    }
}

/// The waker of yamux.
#[derive(Default)]
struct WakeState {
    is_yamux_due: AtomicBool,
    task: AtomicWaker,
}

impl Wake for WakeState {
    fn wake(self: Arc<Self>) {
        self.is_yamux_due.store(true, Ordering::Relaxed);
        self.task.wake();
    }
}

struct Shared {
    channels: Mutex<ChannelStream>,
    stream_limits: Mutex<StreamLimits>,
    /// Whether yamux's last read is pending.
    is_yamux_reading: AtomicBool,
    wake_state: Arc<WakeState>,
    /// The waker of the connection's task. The socket holds it, so that frames do not wake yamux.
    task: Mutex<Waker>,
}

impl Shared {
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
        let Shared { channels, wake_state, task, .. } = &*self.0;
        let result = poll(Pin::new(&mut channels.lock()), &mut Context::from_waker(&task.lock()));
        wake_state.is_yamux_due.fetch_or(is_write && result.is_pending(), Ordering::Relaxed);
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

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_channels(true, |channels, context| channels.poll_flush(context))
    }

    fn poll_close(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_channels(true, |channels, context| channels.poll_close(context))
    }
}
