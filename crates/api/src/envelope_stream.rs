//! Sends a large envelope one piece at a time.
//!
//! A stored one holds no piece while its client's socket is full: a read task writes what the socket takes, and the
//! next one reads the interrupted piece again. Slow clients thus keep no memory from others.

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cassowary_storage::{PAYLOAD_PIECE_BYTES, PayloadReader};
use cassowary_types::{Decode, ENVELOPE_PREFIX_BYTES, SignedExecutionPayloadEnvelope};
use futures::future::{AbortRegistration, Abortable};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};

use crate::block_reader::{BlockLocation, BlockReader};
use crate::congestion::{CongestionMeter, TcpCounters};
use crate::encoding::{Annotated, Encoded, serialize_json};
use crate::error::{ApiError, ApiResult};
use crate::limits::{MIN_WRITE_PROGRESS_BYTES, WRITE_TIMEOUT};
use crate::memory::{Account, attach_guard};
use crate::negotiation::Format;
use crate::schema::BLOCK_VERSION;
use crate::server::Server;
use crate::socket::report_write_timeout;
use crate::streams::{ClientAddress, StreamPermit};

/// Bounds the time for which a fast client keeps a read task.
const MAX_TASK_PIECE_COUNT: usize = 16;
/// hyper takes a piece before it has written all of the previous one, and hexadecimal digits need a copy.
const JSON_BUFFER_FACTOR: usize = 5;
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
        Ok([start, alloy_primitives::hex::encode(transactions).as_bytes(), end].concat().into())
    }

    fn build_empty_response(&self, format: Format) -> Response {
        let encoded = Encoded { bytes: Bytes::new(), format, version: Some(BLOCK_VERSION) };
        ([(CONTENT_LENGTH, self.get_content_length())], encoded).into_response()
    }
}

/// The body of a response, which the connection sends after hyper has sent the head.
pub(crate) struct Download {
    server: Arc<Server>,
    encoder: EnvelopeEncoder,
    admission: (StreamPermit, AbortRegistration),
    meter: CongestionMeter,
}

/// The extension that carries a `Download` to its connection. An extension must be `Clone`.
#[derive(Clone)]
struct DownloadExtension(Arc<Mutex<Option<Download>>>);

struct Transfer {
    encoder: EnvelopeEncoder,
    stream: TcpStream,
    /// The first unsent byte is at `offset` of this encoded piece.
    piece_index: usize,
    offset: usize,
    sent_bytes: usize,
}

impl Transfer {
    fn write_pieces(&mut self) -> io::Result<()> {
        let end =
            self.encoder.reader.get_piece_count().min(self.piece_index + MAX_TASK_PIECE_COUNT);
        while self.piece_index < end {
            let piece = self.encoder.encode_piece(self.piece_index).map_err(io::Error::other)?;
            while self.offset < piece.len() {
                let byte_count = match self.stream.try_write(&piece[self.offset..]) {
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                    result => result?,
                };
                self.offset += byte_count;
                self.sent_bytes += byte_count;
            }
            (self.piece_index, self.offset) = (self.piece_index + 1, 0);
        }
        Ok(())
    }

    async fn run(
        mut self,
        server: Arc<Server>,
        mut meter: CongestionMeter,
    ) -> io::Result<TcpStream> {
        let (mut deadline, mut required_bytes) = (Instant::now(), 0);
        while self.piece_index < self.encoder.reader.get_piece_count() {
            if self.sent_bytes >= required_bytes {
                deadline = Instant::now() + WRITE_TIMEOUT;
                required_bytes = self.sent_bytes + MIN_WRITE_PROGRESS_BYTES;
            }
            if meter.get_next_sample_time() <= Instant::now() {
                meter.record_sample(TcpCounters::read(&self.stream)?);
            }
            match timeout_at(deadline.min(meter.get_next_sample_time()), self.stream.writable())
                .await
            {
                Ok(result) => result?,
                Err(_) if Instant::now() < deadline => continue,
                Err(_) => return Err(report_write_timeout()),
            }
            let _permit = server.download_task_permits.acquire().await;
            let write = move |_: &Server| Ok(self.write_pieces().map(|()| self));
            self = Arc::clone(&server).run_read_task(write).await.map_err(io::Error::other)??;
        }
        Ok(self.stream)
    }
}

impl Download {
    pub fn take_from(response: &mut Response) -> Option<Self> {
        response.extensions_mut().remove::<DownloadExtension>()?.0.lock().take()
    }

    /// After an error the connection closes before the `Content-Length`.
    pub async fn send(self, stream: TcpStream) -> io::Result<TcpStream> {
        let Self { server, encoder, admission: (_permit, eviction), meter } = self;
        let transfer = Transfer { encoder, stream, piece_index: 0, offset: 0, sent_bytes: 0 };
        Abortable::new(transfer.run(server, meter), eviction).await.map_err(io::Error::other)?
    }
}

/// Checks the whole envelope, and returns a response with a `Download`.
pub(crate) async fn stream_envelope(
    server: Arc<Server>,
    address: ClientAddress,
    location: BlockLocation,
    format: Format,
) -> ApiResult<Response> {
    let open_envelope = move |server: &Server| {
        let admission = server.downloads.admit_stream(address)?;
        let (reader, is_finalized) = BlockReader::new(server).open_envelope(location)?;
        let json_parts = (format == Format::Json).then(|| encode_json_parts(&reader, is_finalized));
        Ok((EnvelopeEncoder { json_parts: json_parts.transpose()?, reader }, admission))
    };
    let meter = server.download_congestion.admit_download().await?;
    let (encoder, admission) = Arc::clone(&server).run_long_read_task(open_envelope).await?;
    let mut response = encoder.build_empty_response(format);
    let download = Download { server, encoder, admission, meter };
    response.extensions_mut().insert(DownloadExtension(Arc::new(Some(download).into())));
    Ok(response)
}

/// Sends the SSZ `envelope` of a finalized payload. The response holds all of it.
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
    let buffer_bytes = JSON_BUFFER_FACTOR * PAYLOAD_PIECE_BYTES.min(envelope.len());
    let guard = Arc::new(account.charge_output(envelope.len() + buffer_bytes).await?);
    let reader = PayloadReader::from_bytes(envelope);
    let json_parts = Some(encode_json_parts(&reader, true)?);
    let encoder = Arc::new(EnvelopeEncoder { reader, json_parts });
    let mut response = encoder.build_empty_response(format);
    let pieces = stream::iter(0..encoder.reader.get_piece_count()).then(move |index| {
        let encoder = Arc::clone(&encoder);
        Arc::clone(&server).run_read_task(move |_| encoder.encode_piece(index))
    });
    *response.body_mut() =
        Body::from_stream(pieces.map_ok(move |piece| attach_guard(piece, Arc::clone(&guard))));
    Ok(response)
}
