//! Carries relay frames and yamux's bytes on one encrypted stream.
//!
//! Each record is a 32-bit little-endian header and a body. The header is the body's length times
//! two, plus one for a relay frame, and 0 is an acknowledgement for `SendWindow`.
//! Relay frames bypass yamux's windows and go ahead of its bytes, so
//! a history transfer delays them only by what the socket already holds.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};

use bytes::buf::Chain;
use bytes::{Buf, Bytes};
use cassowary_types::p2p::PeerId;
use futures::{AsyncRead, AsyncWrite};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio_util::sync::PollSender;

use super::{ByteStream, SendWindow};
use crate::limits::*;

const HEADER_BYTES: usize = 4;

pub(crate) struct ReceivedFrame {
    pub peer: PeerId,
    /// Identifies the connection, which may have been replaced since.
    pub queue: Weak<SendQueue>,
    pub frame: Bytes,
}

#[derive(Default)]
struct QueuedFrames {
    frames: VecDeque<Bytes>,
    byte_count: usize,
    /// Their memory belongs to the relay's payload cache.
    pieces: VecDeque<Weak<Bytes>>,
    waker: Option<Waker>,
    is_closed: bool,
}

/// The relay frames that wait for one connection.
pub(crate) struct SendQueue {
    queued: Mutex<QueuedFrames>,
    /// The bytes in the queues of all connections.
    total_byte_count: Arc<AtomicUsize>,
}

/// Returns the memory that a queued `frame` occupies.
fn get_queued_size(frame: &Bytes) -> usize {
    frame.len() + 2 * size_of::<Bytes>()
}

impl SendQueue {
    pub fn new(total_byte_count: Arc<AtomicUsize>) -> Arc<Self> {
        Arc::new(Self { queued: Mutex::default(), total_byte_count })
    }

    pub fn get_byte_count(&self) -> usize {
        self.queued.lock().byte_count
    }

    pub fn push_frame(&self, frame: Bytes) {
        let mut queued = self.queued.lock();
        if queued.is_closed {
            return;
        }
        queued.byte_count += get_queued_size(&frame);
        self.total_byte_count.fetch_add(get_queued_size(&frame), Ordering::Relaxed);
        queued.frames.push_back(frame);
        queued.waker.take().inspect(|waker| waker.wake_by_ref());
    }

    /// Returns false if the queue is over its limit.
    pub fn push_piece(&self, frame: &Arc<Bytes>) -> bool {
        let mut queued = self.queued.lock();
        queued.pieces.push_back(Arc::downgrade(frame));
        queued.waker.take().inspect(|waker| waker.wake_by_ref());
        queued.pieces.len() <= MAX_QUEUED_PIECES_PER_PEER
    }

    /// Frees the queue at once. The connection's task may hold it for longer.
    pub fn close(&self) {
        let closed = QueuedFrames { is_closed: true, ..Default::default() };
        let queued = std::mem::replace(&mut *self.queued.lock(), closed);
        self.total_byte_count.fetch_sub(queued.byte_count, Ordering::Relaxed);
    }

    /// Returns the next frame, or else arranges a wake-up for it.
    fn pop_frame(&self, context: &Context<'_>) -> Option<Bytes> {
        let mut queued = self.queued.lock();
        if let Some(frame) = queued.frames.pop_front() {
            queued.byte_count -= get_queued_size(&frame);
            self.total_byte_count.fetch_sub(get_queued_size(&frame), Ordering::Relaxed);
            return Some(frame);
        }
        let piece = std::iter::from_fn(|| queued.pieces.pop_front()).find_map(|it| it.upgrade());
        if piece.is_none() {
            queued.waker.get_or_insert_with(|| context.waker().clone());
        }
        piece.map(|frame| Bytes::clone(&frame))
    }
}

enum ReadState {
    Header { bytes: [u8; HEADER_BYTES], offset: usize },
    Yamux { remaining_count: usize },
    Frame { bytes: Vec<u8>, offset: usize },
}

const NEXT_HEADER: ReadState = ReadState::Header { bytes: [0; HEADER_BYTES], offset: 0 };

/// Its `AsyncRead` and `AsyncWrite` are yamux's side. They and `poll_frames` move the frames.
pub(crate) struct ChannelStream {
    stream: Box<dyn ByteStream>,
    peer: PeerId,
    queue: Arc<SendQueue>,
    received_frames: PollSender<ReceivedFrame>,
    read_state: ReadState,
    window: Arc<SendWindow>,
    /// Received yamux bytes that have not been acknowledged.
    unacknowledged_byte_count: usize,
    /// Whether yamux's reads or writes have left something to send since `take_flush_request`.
    is_flush_requested: bool,
    /// The rest of the record that is being written.
    unwritten: Chain<io::Cursor<[u8; HEADER_BYTES]>, Bytes>,
}

fn create_record(body: Bytes, is_frame: bool) -> Chain<io::Cursor<[u8; HEADER_BYTES]>, Bytes> {
    io::Cursor::new(((body.len() as u32) << 1 | u32::from(is_frame)).to_le_bytes()).chain(body)
}

impl ChannelStream {
    pub fn new(
        stream: Box<dyn ByteStream>,
        peer: PeerId,
        queue: Arc<SendQueue>,
        received_frames: mpsc::Sender<ReceivedFrame>,
        window: Arc<SendWindow>,
    ) -> Self {
        let mut unwritten = create_record(Bytes::new(), false);
        unwritten.advance(HEADER_BYTES);
        let received_frames = PollSender::new(received_frames);
        Self {
            stream,
            peer,
            queue,
            received_frames,
            read_state: NEXT_HEADER,
            window,
            unacknowledged_byte_count: 0,
            is_flush_requested: false,
            unwritten,
        }
    }

    pub fn take_flush_request(&mut self) -> bool {
        std::mem::take(&mut self.is_flush_requested)
    }

    /// Writes the current record and every queued frame.
    fn poll_write_records(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            while self.unwritten.has_remaining() {
                let stream = Pin::new(&mut self.stream);
                match ready!(stream.poll_write(context, self.unwritten.chunk()))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    byte_count => self.unwritten.advance(byte_count),
                }
            }
            if self.unacknowledged_byte_count >= WINDOW_UNIT_BYTES {
                self.unacknowledged_byte_count -= WINDOW_UNIT_BYTES;
                self.unwritten = create_record(Bytes::new(), false);
                continue;
            }
            let Some(frame) = self.queue.pop_frame(context) else { return Poll::Ready(Ok(())) };
            self.unwritten = create_record(frame, true);
        }
    }
}

fn poll_read_some(
    stream: &mut Box<dyn ByteStream>,
    context: &mut Context<'_>,
    buffer: &mut [u8],
) -> Poll<io::Result<usize>> {
    Poll::Ready(match ready!(Pin::new(stream).poll_read(context, buffer))? {
        0 if !buffer.is_empty() => Err(io::ErrorKind::UnexpectedEof.into()),
        byte_count => Ok(byte_count),
    })
}

fn parse_header(bytes: [u8; HEADER_BYTES]) -> io::Result<ReadState> {
    let header = u32::from_le_bytes(bytes) as usize;
    match header >> 1 {
        length @ 1..=MAX_RECORD_BYTES if header & 1 == 1 => {
            Ok(ReadState::Frame { bytes: vec![0; length], offset: 0 })
        }
        remaining_count @ 1..=MAX_RECORD_BYTES => Ok(ReadState::Yamux { remaining_count }),
        length => Err(io::Error::other(format!(
            "record has {length} bytes, expected 1 to {MAX_RECORD_BYTES}"
        ))),
    }
}

impl ChannelStream {
    /// Sends and receives frames. It is ready when bytes for yamux come next.
    pub fn poll_frames(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        _ = Pin::new(&mut *self).poll_flush(context)?;
        self.poll_read_frames(context)
    }

    fn poll_read_frames(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { stream, peer, queue, received_frames, read_state, window, .. } = self;
        loop {
            match read_state {
                ReadState::Header { bytes: [0, 0, 0, 0], offset: HEADER_BYTES } => {
                    window.handle_acknowledgement();
                    *read_state = NEXT_HEADER;
                }
                ReadState::Header { bytes, offset: HEADER_BYTES } => {
                    *read_state = parse_header(*bytes)?;
                }
                ReadState::Header { bytes, offset } => {
                    *offset += ready!(poll_read_some(stream, context, &mut bytes[*offset..]))?;
                }
                ReadState::Yamux { remaining_count: 0 } => *read_state = NEXT_HEADER,
                ReadState::Yamux { .. } => return Poll::Ready(Ok(())),
                ReadState::Frame { bytes, offset } if *offset < bytes.len() => {
                    *offset += ready!(poll_read_some(stream, context, &mut bytes[*offset..]))?;
                }
                ReadState::Frame { bytes, .. } => {
                    let report_closed = |_| io::Error::from(io::ErrorKind::BrokenPipe);
                    ready!(received_frames.poll_reserve(context)).map_err(report_closed)?;
                    let (queue, frame) = (Arc::downgrade(queue), std::mem::take(bytes).into());
                    let frame = ReceivedFrame { peer: *peer, queue, frame };
                    received_frames.send_item(frame).map_err(report_closed)?;
                    *read_state = NEXT_HEADER;
                }
            }
        }
    }
}

impl AsyncRead for ChannelStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_read_frames(context))?;
        let Self {
            stream,
            read_state: ReadState::Yamux { remaining_count },
            unacknowledged_byte_count,
            is_flush_requested,
            ..
        } = self.get_mut()
        else {
            return Poll::Ready(Err(io::Error::other("expected a yamux record")));
        };
        let length = buffer.len().min(*remaining_count);
        let byte_count = ready!(poll_read_some(stream, context, &mut buffer[..length]))?;
        *remaining_count -= byte_count;
        // Yamux flushes after each frame that it reads, which sends the acknowledgement.
        *unacknowledged_byte_count += byte_count;
        *is_flush_requested |= *unacknowledged_byte_count >= WINDOW_UNIT_BYTES;
        Poll::Ready(Ok(byte_count))
    }
}

impl AsyncWrite for ChannelStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.is_flush_requested = true;
        ready!(self.poll_write_records(context))?;
        let body = &buffer[..buffer.len().min(MAX_RECORD_BYTES)];
        if !body.is_empty() {
            self.window.record_sent_bytes(body.len());
            self.unwritten = create_record(Bytes::copy_from_slice(body), false);
        }
        Poll::Ready(Ok(body.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_write_records(context))?;
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_close(context)
    }
}
