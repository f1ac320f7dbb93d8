//! Limits on what a peer sends on each yamux stream.
//!
//! Yamux's window counts only bytes, but it keeps each unread frame in its own allocation. One-byte
//! frames would thus occupy 64 times the window. This module reads the frame headers beside yamux.

use std::collections::HashMap;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use bytes::Buf;
use futures::{AsyncRead, AsyncWrite};

use crate::Direction;
use crate::limits::{MAX_REQUEST_STREAM_BYTES, MAX_SMALL_FRAME_COUNT, MIN_MEAN_FRAME_BYTES};

/// The version, the type, 16 bits of flags, the stream id and the length, all big-endian.
const HEADER_BYTES: usize = 12;
const DATA_TYPE: u8 = 0;
const SYN_FLAG: u16 = 1;
const MAX_CREDIT_BYTES: usize = MAX_SMALL_FRAME_COUNT * MIN_MEAN_FRAME_BYTES;

struct Allowance {
    /// Dead once the stream is dropped, after which yamux discards its frames.
    stream: Weak<()>,
    /// A frame adds its length and takes `MIN_MEAN_FRAME_BYTES`.
    credit_bytes: usize,
    remaining_bytes: usize,
}

#[derive(Default)]
pub(super) struct StreamLimits {
    allowances: HashMap<u32, Allowance>,
    header: [u8; HEADER_BYTES],
    header_length: usize,
    remaining_body_bytes: usize,
    /// The body's length in the last frame that opened a stream.
    opening_bytes: usize,
}

impl StreamLimits {
    /// Call it before yamux reads on. The limits apply while the returned value exists.
    pub fn add_stream(&mut self, id: u32, direction: Direction) -> Arc<()> {
        self.allowances.retain(|_, allowance| allowance.stream.strong_count() > 0);
        let remaining_bytes = match direction {
            Direction::Inbound => MAX_REQUEST_STREAM_BYTES.saturating_sub(self.opening_bytes),
            Direction::Outbound => usize::MAX,
        };
        let token = Arc::new(());
        let stream = Arc::downgrade(&token);
        let allowance = Allowance { stream, credit_bytes: MAX_CREDIT_BYTES, remaining_bytes };
        self.allowances.insert(id, allowance);
        token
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
        let is_allowed = match self.allowances.get_mut(&id) {
            _ if is_opening => {
                self.opening_bytes = length;
                length <= MAX_REQUEST_STREAM_BYTES
            }
            Some(allowance) if length > 0 => allowance.charge_frame(length).is_some(),
            _ => true,
        };
        is_allowed.then_some(()).ok_or_else(|| {
            metrics::counter!("cassowary_stream_limit_closures_total").increment(1);
            io::Error::other(format!("a frame of {length} bytes exceeds the limits of stream {id}"))
        })
    }
}

impl Allowance {
    fn charge_frame(&mut self, length: usize) -> Option<()> {
        self.remaining_bytes = self.remaining_bytes.checked_sub(length)?;
        let credit_bytes = (self.credit_bytes + length).checked_sub(MIN_MEAN_FRAME_BYTES)?;
        self.credit_bytes = credit_bytes.min(MAX_CREDIT_BYTES);
        Some(())
    }
}

pub(crate) struct LimitedStream {
    pub(super) stream: yamux::Stream,
    /// The result of `StreamLimits::add_stream`.
    pub(super) _token: Option<Arc<()>>,
}

impl AsyncRead for LimitedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for LimitedStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, buffer)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_close(context)
    }
}
