//! Limits on what a peer sends on each yamux stream.
//!
//! Yamux's window counts only bytes, but it keeps each unread frame in its own allocation. One-byte
//! frames would thus occupy 64 times the window. This module reads the frame headers beside yamux.
//!
//! Gossipsub's inbound streams are long-lived and carry small frames. With that variant, the first
//! streams that exceed a request's limits count as such, and only their unread frames are limited.

use std::collections::HashMap;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use bytes::Buf;
use futures::{AsyncRead, AsyncWrite, FutureExt};
use tokio::time::{Sleep, sleep};

use crate::Direction;
use crate::limits::*;

/// The version, the type, 16 bits of flags, the stream id and the length, all big-endian.
const HEADER_BYTES: usize = 12;
const DATA_TYPE: u8 = 0;
const SYN_FLAG: u16 = 1;
const MAX_CREDIT_BYTES: usize = MAX_SMALL_FRAME_COUNT * MIN_MEAN_FRAME_BYTES;

struct Allowance {
    /// Dead once the stream is dropped, after which yamux discards its frames.
    unread_frame_count: Weak<AtomicUsize>,
    direction: Direction,
    is_gossip: bool,
    /// A frame adds its length and takes `MIN_MEAN_FRAME_BYTES`.
    credit_bytes: usize,
    remaining_bytes: usize,
}

#[derive(Default)]
pub(super) struct StreamLimits {
    has_only_requests: bool,
    allowances: HashMap<u32, Allowance>,
    header: [u8; HEADER_BYTES],
    header_length: usize,
    remaining_body_bytes: usize,
    /// The body's length in the last frame that opened a stream.
    opening_bytes: usize,
}

impl StreamLimits {
    pub fn new(has_only_requests: bool) -> Self {
        Self { has_only_requests, ..Default::default() }
    }

    /// Call it before yamux reads on.
    pub fn add_stream(&mut self, stream: yamux::Stream, direction: Direction) -> LimitedStream {
        self.allowances.retain(|_, allowance| allowance.is_open());
        let remaining_bytes = match direction {
            Direction::Inbound => MAX_REQUEST_STREAM_BYTES.saturating_sub(self.opening_bytes),
            Direction::Outbound => usize::MAX,
        };
        let unread_frame_count = Arc::default();
        let allowance = Allowance {
            unread_frame_count: Arc::downgrade(&unread_frame_count),
            direction,
            is_gossip: false,
            credit_bytes: MAX_CREDIT_BYTES,
            remaining_bytes,
        };
        self.allowances.insert(stream.id().val(), allowance);
        let has_send_timeout = !self.has_only_requests && direction == Direction::Outbound;
        LimitedStream { stream, unread_frame_count, has_send_timeout, send_timer: None }
    }

    /// Takes the next bytes that yamux reads, in slices of any length.
    pub fn check_bytes(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let body_length = self.remaining_body_bytes.min(bytes.len());
            self.remaining_body_bytes -= body_length;
            bytes.advance(body_length);
            self.header_length +=
                io::Read::read(&mut bytes, &mut self.header[self.header_length..])?;
            if self.header_length == HEADER_BYTES {
                self.header_length = 0;
                self.check_header()?;
            }
        }
        Ok(())
    }

    fn check_header(&mut self) -> io::Result<()> {
        let mut fields = &self.header[1..];
        let (frame_type, flags, id) = (fields.get_u8(), fields.get_u16(), fields.get_u32());
        let length = if frame_type == DATA_TYPE { fields.get_u32() as usize } else { 0 };
        self.remaining_body_bytes = length;
        let is_opening = flags & SYN_FLAG != 0;
        let is_allowed = if is_opening {
            self.opening_bytes = length;
            length <= MAX_REQUEST_STREAM_BYTES
        } else {
            length == 0 || self.admit_frame(id, length)
        };
        is_allowed.then_some(()).ok_or_else(|| {
            metrics::counter!("cassowary_stream_limit_closures_total").increment(1);
            io::Error::other(format!("a frame of {length} bytes exceeds the limits of stream {id}"))
        })
    }

    fn admit_frame(&mut self, id: u32, length: usize) -> bool {
        let Some(allowance) = self.allowances.get_mut(&id) else { return true };
        if allowance.is_gossip {
            let count = allowance.unread_frame_count.upgrade();
            return count.is_none_or(|count| {
                count.fetch_add(1, Ordering::Relaxed) < MAX_UNREAD_GOSSIP_FRAMES
            });
        }
        if allowance.charge_frame(length).is_some() {
            return true;
        }
        allowance.is_gossip = !self.has_only_requests && allowance.direction == Direction::Inbound;
        allowance.is_gossip
            && self.allowances.values().filter(|it| it.is_gossip && it.is_open()).count()
                <= MAX_GOSSIP_STREAMS
    }
}

impl Allowance {
    fn is_open(&self) -> bool {
        self.unread_frame_count.strong_count() > 0
    }

    fn charge_frame(&mut self, length: usize) -> Option<()> {
        self.remaining_bytes = self.remaining_bytes.checked_sub(length)?;
        let credit_bytes = (self.credit_bytes + length).checked_sub(MIN_MEAN_FRAME_BYTES)?;
        self.credit_bytes = credit_bytes.min(MAX_CREDIT_BYTES);
        Some(())
    }
}

pub(crate) struct LimitedStream {
    stream: yamux::Stream,
    /// Frames since the stream's buffer was last found empty.
    unread_frame_count: Arc<AtomicUsize>,
    /// Gossipsub checks the age of a queued message only after it has written the previous one.
    has_send_timeout: bool,
    /// Runs from the first write that waits until the next flush.
    send_timer: Option<Pin<Box<Sleep>>>,
}

impl LimitedStream {
    fn apply_send_timeout<Output>(
        &mut self,
        context: &mut Context<'_>,
        result: Poll<io::Result<Output>>,
    ) -> Poll<io::Result<Output>> {
        if result.is_ready() || !self.has_send_timeout {
            return result;
        }
        let timer = self.send_timer.get_or_insert_with(|| Box::pin(sleep(GOSSIP_SEND_TIMEOUT)));
        ready!(timer.poll_unpin(context));
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
    }
}

impl AsyncRead for LimitedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        if result.is_pending() {
            self.unread_frame_count.store(0, Ordering::Relaxed);
        }
        result
    }
}

impl AsyncWrite for LimitedStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write(context, buffer);
        self.apply_send_timeout(context, result)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.stream).poll_flush(context);
        if result.is_ready() {
            self.send_timer = None;
        }
        self.apply_send_timeout(context, result)
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_close(context)
    }
}
