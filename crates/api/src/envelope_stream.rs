//! Sends a large envelope from its file, one piece at a time. A response that held the whole of it
//! would keep the request memory from others for as long as its client reads.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cassowary_storage::{PAYLOAD_PIECE_BYTES, PayloadReader};
use cassowary_types::{Decode, ENVELOPE_PREFIX_BYTES, SignedExecutionPayloadEnvelope};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::block_reader::{BlockLocation, BlockReader};
use crate::download_queues::DownloadQueues;
use crate::encoding::{Annotated, Encoded, serialize_json};
use crate::error::{ApiError, ApiResult};
use crate::limits::TRANSFER_GRACE_PERIOD;
use crate::memory::{Account, Charge, attach_guard};
use crate::negotiation::Format;
use crate::schema::BLOCK_VERSION;
use crate::server::Server;

const CHARGE_RETRY_INTERVAL: Duration = Duration::from_millis(10);
const TRANSACTIONS_JSON_START: &str = r#""transactions":"0x"#;

struct EnvelopeEncoder {
    reader: PayloadReader,
    /// The JSON before and after the hexadecimal digits of the transactions. `None` for SSZ.
    json_parts: Option<(Bytes, Bytes)>,
}

fn encode_json_parts(reader: &PayloadReader, is_finalized: bool) -> ApiResult<(Bytes, Bytes)> {
    let split_json = |first_piece: Vec<u8>| {
        // The transactions end the SSZ, so its prefix is an envelope without any.
        let prefix = first_piece.get(..ENVELOPE_PREFIX_BYTES)?;
        let envelope = SignedExecutionPayloadEnvelope::from_ssz_bytes(prefix).ok()?;
        let body = Annotated::new(envelope).with_version(BLOCK_VERSION);
        let mut json = serialize_json(&body.with_finality(is_finalized));
        let index = str::from_utf8(&json).ok()?.find(TRANSACTIONS_JSON_START)?;
        Some((json.split_to(index + TRANSACTIONS_JSON_START.len()), json))
    };
    split_json(reader.read_piece(0)?)
        .ok_or_else(|| ApiError::Internal("a stored envelope has an invalid prefix".into()))
}

impl EnvelopeEncoder {
    fn get_content_length(&self) -> usize {
        let length = self.reader.get_length();
        self.json_parts.as_ref().map_or(length, |(start, end)| {
            start.len() + 2 * (length - ENVELOPE_PREFIX_BYTES) + end.len()
        })
    }

    fn encode_piece(&self, index: usize) -> ApiResult<Bytes> {
        let piece = self.reader.read_piece(index)?;
        let Some((start, end)) = &self.json_parts else { return Ok(piece.into()) };
        let (start, transactions) = match index {
            0 => (&start[..], &piece[ENVELOPE_PREFIX_BYTES..]),
            _ => (&[][..], &piece[..]),
        };
        let end = if index + 1 == self.reader.get_piece_count() { &end[..] } else { &[] };
        let text = serde_utils::hex::encode(transactions);
        Ok([start, text.trim_start_matches("0x").as_bytes(), end].concat().into())
    }
}

async fn wait_for_turn(
    queues: &DownloadQueues,
    account: &Account,
    length: usize,
) -> ApiResult<impl Send> {
    // An eviction costs a waiting request nothing, but a running download all of its progress.
    account.expire_deadline();
    queues.reserve_start(length).await
}

fn count_buffer_bytes(format: Format) -> usize {
    // hyper takes a piece before it has written all of the previous one, and JSON needs a copy.
    PAYLOAD_PIECE_BYTES * if format == Format::Json { 5 } else { 2 }
}

/// Waits for running downloads to end, or for stalled ones to become overdue.
async fn charge_buffers(
    account: &Arc<Account>,
    format: Format,
    length: usize,
) -> ApiResult<Charge> {
    let deadline = Instant::now() + 2 * TRANSFER_GRACE_PERIOD;
    loop {
        match account.charge_download(count_buffer_bytes(format), length).await {
            Err(_) if Instant::now() < deadline => sleep(CHARGE_RETRY_INTERVAL).await,
            result => return result,
        }
    }
}

/// Checks the whole envelope first. If a piece cannot be read later, the connection closes before
/// the `Content-Length`.
pub(crate) async fn stream_envelope(
    server: Arc<Server>,
    account: &Arc<Account>,
    location: BlockLocation,
    format: Format,
    ssz_length: usize,
) -> ApiResult<Response> {
    let open_envelope = move |server: &Server| {
        let file_permit = Arc::clone(&server.payload_file_permits).try_acquire_owned();
        let file_permit = file_permit.map_err(|_| ApiError::Busy("open payload files"))?;
        let (reader, is_finalized) = BlockReader::new(server).open_envelope(location)?;
        let json_parts = (format == Format::Json).then(|| encode_json_parts(&reader, is_finalized));
        Ok((EnvelopeEncoder { json_parts: json_parts.transpose()?, reader }, file_permit))
    };
    let length = if format == Format::Json { 2 * ssz_length } else { ssz_length };
    let start_permit = wait_for_turn(&server.download_starts, account, length).await?;
    let buffer_charge = charge_buffers(account, format, length).await?;
    let (encoder, file_permit) = Arc::clone(&server).run_long_read_task(open_envelope).await?;
    account.renew_deadline();
    drop(start_permit);
    Ok(build_response(server, encoder, format, (buffer_charge, file_permit)))
}

/// Sends the SSZ `envelope` of a finalized payload. The response holds all of it, so it cannot wait for a turn.
pub(crate) async fn stream_fetched_envelope(
    server: Arc<Server>,
    account: &Arc<Account>,
    envelope: Bytes,
    format: Format,
) -> ApiResult<Response> {
    if format == Format::Ssz {
        let charge = account.charge_output(envelope.len()).await?;
        let bytes = attach_guard(envelope, charge);
        return Ok(Encoded { bytes, format, version: Some(BLOCK_VERSION) }.into_response());
    }
    let buffer_bytes = count_buffer_bytes(format).min(5 * envelope.len());
    let charge = account.charge_output(envelope.len() + buffer_bytes).await?;
    let reader = PayloadReader::from_bytes(envelope);
    let json_parts = Some(encode_json_parts(&reader, true)?);
    Ok(build_response(server, EnvelopeEncoder { reader, json_parts }, format, charge))
}

/// Keeps `guard` until the last piece is sent.
fn build_response(
    server: Arc<Server>,
    encoder: EnvelopeEncoder,
    format: Format,
    guard: impl Send + Sync + 'static,
) -> Response {
    let guard = Arc::new(guard);
    let mut response =
        Encoded { bytes: Bytes::new(), format, version: Some(BLOCK_VERSION) }.into_response();
    response.headers_mut().insert(CONTENT_LENGTH, encoder.get_content_length().into());
    let encoder = Arc::new(encoder);
    let pieces = stream::iter(0..encoder.reader.get_piece_count()).then(move |index| {
        let encoder = Arc::clone(&encoder);
        Arc::clone(&server).run_read_task(move |_| encoder.encode_piece(index))
    });
    *response.body_mut() =
        Body::from_stream(pieces.map_ok(move |piece| attach_guard(piece, Arc::clone(&guard))));
    response
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;

    use super::*;
    use crate::limits::REQUEST_BYTES;
    use crate::memory::MemoryBudget;

    #[tokio::test(start_paused = true)]
    async fn waiting_download_is_evicted_before_a_running_one() {
        let (budget, queues) = (MemoryBudget::new(2 * REQUEST_BYTES), DownloadQueues::new());
        let running = budget.admit_request().await.unwrap();
        tokio::time::advance(2 * TRANSFER_GRACE_PERIOD).await;
        running.account.record_transfer(PAYLOAD_PIECE_BYTES);
        let waiting = budget.admit_request().await.unwrap();
        let _turn = queues.reserve_start(1 << 20).await.unwrap();
        let mut turn = pin!(wait_for_turn(&queues, &waiting.account, 1 << 20));
        assert!(poll!(&mut turn).is_pending());
        running.account.record_wait();
        waiting.account.record_wait();

        assert!(poll!(pin!(budget.admit_request())).is_pending());
        assert_eq!([&running, &waiting].map(|it| it.eviction.handle().is_aborted()), [false, true]);
    }
}
