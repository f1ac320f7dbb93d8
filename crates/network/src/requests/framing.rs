//! The bytes of one request and its response on a stream.
//!
//! Both are a status byte, a 32-bit little-endian body length and the body. The status is 0,
//! except in a refusal, which has no body.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use cassowary_types::p2p::{Refusal, RequestError};
use futures::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout_at};

use super::rate::RateLimiter;
use crate::limits::YAMUX_FRAME_BYTES;
use crate::transport::SendWindow;

const HEADER_BYTES: usize = 5;
/// The status of a refusal is its index here plus one.
const REFUSALS: [Refusal; 4] =
    [Refusal::Busy, Refusal::Unavailable, Refusal::Expired, Refusal::InvalidRequest];

pub(super) fn encode_status(message: &Result<Bytes, Refusal>) -> u8 {
    let index = REFUSALS.iter().position(|refusal| Some(refusal) == message.as_ref().err());
    index.map_or(0, |index| index as u8 + 1)
}

pub(super) fn decode_status(status: u8) -> Result<(), RequestError> {
    let Some(index) = usize::from(status).checked_sub(1) else { return Ok(()) };
    Err(REFUSALS.get(index).map_or(RequestError::Malformed, |refusal| (*refusal).into()))
}

pub(super) fn encode_header(message: &Result<Bytes, Refusal>) -> [u8; HEADER_BYTES] {
    let mut header = [encode_status(message); HEADER_BYTES];
    header[1..].copy_from_slice(&(message.as_ref().map_or(0, Bytes::len) as u32).to_le_bytes());
    header
}

/// Writes `message` within `timeout`, which excludes the time spent waiting for `limiter`.
/// Returns the deadline that results.
pub(super) async fn write_message(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &Result<Bytes, Refusal>,
    limiter: &RateLimiter,
    window: Option<&SendWindow>,
    timeout: Duration,
) -> io::Result<Instant> {
    let mut deadline = Instant::now() + timeout;
    let body = message.as_deref().unwrap_or_default();
    let window = window.filter(|_| body.len() > YAMUX_FRAME_BYTES - HEADER_BYTES);
    let get_frame_bytes = || window.map_or(YAMUX_FRAME_BYTES, SendWindow::get_frame_bytes);
    let (start, mut rest) = body.split_at(body.len().min(get_frame_bytes() - HEADER_BYTES));
    let first_frame = [&encode_header(message)[..], start].concat();
    let later_frames = std::iter::from_fn(|| {
        rest.split_off(..rest.len().min(get_frame_bytes())).filter(|frame| !frame.is_empty())
    });
    for (index, frame) in std::iter::once(&first_frame[..]).chain(later_frames).enumerate() {
        let wait_started_at = Instant::now();
        limiter.acquire_bytes(frame.len()).await;
        deadline += wait_started_at.elapsed();
        // Either way, one frame for each scheduler round keeps live messages from waiting for many.
        match window {
            Some(window) => timeout_at(deadline, window.wait_for_space(frame.len())).await?,
            None if index > 0 => tokio::task::yield_now().await,
            None => {}
        }
        timeout_at(deadline, stream.write_all(frame)).await??;
    }
    timeout_at(deadline, stream.flush()).await??;
    Ok(deadline)
}

/// Returns the length of the body that follows.
pub(super) async fn read_header(
    stream: &mut (impl AsyncRead + Unpin),
    max_body_bytes: usize,
) -> Result<usize, RequestError> {
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header).await.map_err(|_| RequestError::Disconnected)?;
    let [status, length @ ..] = header;
    match (decode_status(status), u32::from_le_bytes(length) as usize) {
        (Ok(()), length) if length <= max_body_bytes => Ok(length),
        (Err(error), 0) => Err(error),
        _ => Err(RequestError::Malformed),
    }
}

/// Touches memory only as bytes arrive, so a declared length alone costs none.
pub(super) async fn read_body(
    stream: &mut (impl AsyncRead + Unpin),
    length: usize,
    limiter: &RateLimiter,
    report_progress: impl Fn(),
) -> Result<Bytes, RequestError> {
    let mut body = Vec::with_capacity(length);
    while body.len() < length {
        let offset = body.len();
        body.resize(length.min(offset + YAMUX_FRAME_BYTES), 0);
        let mut end = offset;
        while end < body.len() {
            let read_count = stream.read(&mut body[end..]).await.ok().filter(|count| *count > 0);
            end += read_count.ok_or(RequestError::Disconnected)?;
            report_progress();
        }
        limiter.acquire_bytes(body.len() - offset).await;
    }
    Ok(body.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn read_message(mut bytes: &[u8], max_body_bytes: usize) -> Result<Bytes, RequestError> {
        let length = read_header(&mut bytes, max_body_bytes).await?;
        read_body(&mut bytes, length, &RateLimiter::default(), || ()).await
    }

    #[tokio::test]
    async fn messages_round_trip() {
        let lengths = [0, 1, YAMUX_FRAME_BYTES - HEADER_BYTES, YAMUX_FRAME_BYTES, 100_000];
        let bodies = lengths.map(|length| Ok((0..length).map(|index| index as u8).collect()));
        for message in bodies.into_iter().chain(REFUSALS.map(Err)) {
            let (mut bytes, limiter) = (Vec::new(), RateLimiter::default());
            write_message(&mut bytes, &message, &limiter, None, Duration::from_secs(60))
                .await
                .unwrap();
            assert_eq!(read_message(&bytes, 100_000).await, message.map_err(RequestError::from));
        }
    }

    #[tokio::test]
    async fn invalid_framing_is_an_error() {
        for (bytes, expected) in [
            (&[0, 11, 0, 0, 0][..], RequestError::Malformed),
            (&[0, 255, 255, 255, 255], RequestError::Malformed),
            (&[5, 0, 0, 0, 0], RequestError::Malformed),
            (&[1, 1, 0, 0, 0, 9], RequestError::Malformed),
            (&[0, 2, 0, 0, 0, 9], RequestError::Disconnected),
            (&[0, 2], RequestError::Disconnected),
        ] {
            assert_eq!(read_message(bytes, 10).await, Err(expected));
        }
    }
}
