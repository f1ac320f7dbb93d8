//! The request for one piece of history and the check of its response, for backfill and for reads.
//!
//! It also holds the adapter for peers of release 0.5.3. They refuse the queries for pieces as invalid, and are
//! then asked for whole chunks and payloads, which they replace with a size notice above the request's limit.

use std::sync::Arc;

use bytes::Bytes;
use cassowary_history::backfill::limits::REQUEST_TIMEOUT;
use cassowary_history::backfill::{ItemKind, Part};
use cassowary_history::download::{
    Failure, MAX_PIECE_RESPONSE_BYTES, MIN_PIECE_BYTES, RequestTracker, verify_payload_piece,
};
use cassowary_history::messages::{
    HistoryQuery, PayloadPieceRequest, RESPONSE_OVERHEAD_BYTES, decode_size_notice,
};
use cassowary_history::{
    BlockCommitments, BlocksRequest, HistoryAnchor, PayloadListContents, VerifiedBlocks,
    VerifiedChunk, VerifiedPayloads, VerifiedPeriod, VerifiedRecords, VerifyError,
};
use cassowary_storage::HistoryReader;
use cassowary_types::p2p::{PeerId, Refusal, RequestError, RequestId, Service};
use cassowary_types::{PayloadHeader, Timestamp};

use super::assemblies::{Assemblies, FetchTarget, VerifiedPiece};
use super::jobs::Task;
use super::outbox::{Outbox, Purpose};

/// The least limit of a response with several blocks or payloads. Most chunks and payloads fit.
const MIN_LIST_BYTES: usize = 2 * MIN_PIECE_BYTES;

pub(super) enum VerifiedItem {
    Records(Box<VerifiedRecords>),
    /// From a 0.5.3 peer.
    Chunk(Box<VerifiedChunk>),
    Blocks(BlockCommitments, Vec<VerifiedBlocks>),
    Period(VerifiedPeriod),
    Payloads(VerifiedPayloads),
}

impl VerifiedItem {
    /// Returns the kind, and the number of chunks, period records or single payloads.
    pub fn count_elements(&self) -> (ItemKind, usize) {
        match self {
            Self::Records(_) => (ItemKind::Records, 1),
            Self::Chunk(_) | Self::Blocks(..) => (ItemKind::Blocks, 1),
            Self::Period(_) => (ItemKind::Period, 1),
            Self::Payloads(payloads) => (ItemKind::Payloads, payloads.get_envelopes().len()),
        }
    }
}

/// A request, with the anchor for which it was made.
pub(super) struct PieceRequest {
    pub id: RequestId,
    pub peer: PeerId,
    /// Whether the fetcher has sent it, and not the backfill.
    pub is_read: bool,
    /// The assembly that a response with blocks belongs to.
    pub target: Option<FetchTarget>,
    pub query: HistoryQuery,
    pub anchor: Arc<HistoryAnchor>,
    pub max_bytes: usize,
}

/// What a verification job needs.
pub(super) struct PieceResponse {
    pub request: PieceRequest,
    pub bytes: Bytes,
    /// Of the payload of a `HistoryQuery::PayloadPiece`.
    header: Option<PayloadHeader>,
}

/// Returns the query for `part` of `target`.
pub(super) fn build_part_query(target: FetchTarget, part: Option<Part>) -> HistoryQuery {
    match (target, part) {
        (_, Some(Part::Payload { slot, index })) => {
            HistoryQuery::PayloadPiece(PayloadPieceRequest { slot, index })
        }
        (FetchTarget::Blocks(request), Some(Part::Blocks { start_slot })) => {
            let slot_count = request.get_slots().end.saturating_sub(start_slot) as u16;
            HistoryQuery::Blocks(BlocksRequest { start_slot, slot_count })
        }
        (FetchTarget::Blocks(request), None) => HistoryQuery::Blocks(request),
        (FetchTarget::Payload(slot), _) => {
            HistoryQuery::Payloads(cassowary_history::PayloadRequest { slots: vec![slot] })
        }
    }
}

impl PieceRequest {
    /// `max_bytes` is that of the tracker's offer, which had `target_bytes`.
    pub fn send(mut self, target_bytes: usize, outbox: &mut Outbox) {
        if outbox.legacy_peers.contains(&self.peer) {
            self.query = self.to_legacy_query();
        } else if let HistoryQuery::Blocks(_) | HistoryQuery::Payloads(_) = self.query {
            let max_bytes =
                target_bytes.max(MIN_LIST_BYTES).saturating_add(RESPONSE_OVERHEAD_BYTES);
            self.max_bytes = max_bytes.min(MAX_PIECE_RESPONSE_BYTES);
        }
        // A server sends the responses of this service ahead of those for backfills.
        let is_preferred = self.is_read && !self.query.is_legacy();
        let service = if is_preferred { Service::Checkpoint } else { Service::History };
        let (id, peer, query, max_bytes) = (self.id, self.peer, self.query.clone(), self.max_bytes);
        let purpose = Purpose::Piece(self);
        outbox.send_request((id, peer, service), query, max_bytes, REQUEST_TIMEOUT, purpose);
    }

    fn to_legacy_query(&self) -> HistoryQuery {
        let request_chunk = |index| self.anchor.get_chunk_request(index).map(HistoryQuery::Chunk);
        let query = match &self.query {
            HistoryQuery::Records(request) => Some(HistoryQuery::Chunk(*request)),
            HistoryQuery::Blocks(request) => request.get_chunk_index().and_then(request_chunk),
            HistoryQuery::Payloads(request) => Some(HistoryQuery::WholePayloads(request.clone())),
            _ => None,
        };
        query.unwrap_or_else(|| self.query.clone())
    }

    /// Starts the verification of `result`, or returns the failure with which the caller must end the request.
    pub fn handle_response<S>(
        self,
        result: Result<Bytes, RequestError>,
        (tracker, assemblies): (&mut RequestTracker<S>, &Assemblies),
        outbox: &mut Outbox,
        now: Timestamp,
    ) -> Result<(), Failure> {
        let is_legacy = self.query.is_legacy();
        let bytes = result.map_err(|error| {
            if error == RequestError::Unsupported && outbox.legacy_peers.insert(self.peer) {
                return Failure::Obsolete;
            }
            if error != Refusal::Busy.into() {
                tracker.allow_oversized_response(self.peer, 0);
            }
            error.into()
        })?;
        if let Some(byte_count) = decode_size_notice(&bytes) {
            return Err(if is_legacy {
                Failure::TooLarge { byte_count }
            } else {
                Failure::Unavailable
            });
        }
        let held_bytes = self.query.get_item_length(&bytes, self.max_bytes).max(bytes.len());
        if is_legacy {
            // The next item probably has a similar size.
            tracker.allow_oversized_response(self.peer, held_bytes.next_power_of_two());
        }
        let header = match self.query {
            HistoryQuery::PayloadPiece(request) => assemblies.get_header(request.slot).cloned(),
            _ => None,
        };
        if tracker.handle_response(self.id, [bytes.len(), held_bytes], now).is_some() {
            outbox.start_job(Task::Verify(PieceResponse { request: self, bytes, header }.into()));
        }
        Ok(())
    }
}

impl PieceResponse {
    pub fn verify(&self, reader: &HistoryReader) -> Result<VerifiedPiece, VerifyError> {
        let PieceRequest { query, anchor, max_bytes, .. } = &self.request;
        let bytes = (query.decode_response(self.bytes.clone(), *max_bytes))
            .map_err(|_| VerifyError::Invalid("the response does not decompress"))?;
        let item = match query {
            HistoryQuery::Records(request) => {
                VerifiedItem::Records(anchor.verify_records(*request, bytes)?.into())
            }
            HistoryQuery::Chunk(request) => {
                VerifiedItem::Chunk(anchor.verify_chunk(*request, bytes)?.into())
            }
            HistoryQuery::Period(request) => {
                VerifiedItem::Period(anchor.verify_period(*request, bytes)?)
            }
            HistoryQuery::Blocks(request) => {
                let commitments = reader.get_block_commitments(request.start_slot);
                let commitments = commitments.map_err(|_| VerifyError::StaleRequest)?;
                let blocks = anchor.verify_blocks(&commitments, *request, bytes)?;
                let end_slot = request.get_slots().end;
                return Ok(VerifiedPiece::Blocks { commitments, blocks, end_slot });
            }
            HistoryQuery::Payloads(request) | HistoryQuery::WholePayloads(request) => {
                let commitments = reader.get_payload_commitments(request);
                let commitments = commitments.map_err(|_| VerifyError::StaleRequest)?;
                match anchor.verify_payload_list(&commitments, bytes)? {
                    PayloadListContents::Payloads(payloads) => VerifiedItem::Payloads(payloads),
                    PayloadListContents::Header(_) if query.is_legacy() => {
                        return Err(VerifyError::Invalid("a header is no whole payload"));
                    }
                    PayloadListContents::Header(payload) => {
                        return Ok(VerifiedPiece::PayloadHeader(payload));
                    }
                }
            }
            HistoryQuery::PayloadPiece(request) => {
                let header = self.header.as_ref().ok_or(VerifyError::StaleRequest)?;
                let piece = verify_payload_piece(header, request.index, bytes)
                    .ok_or(VerifyError::Invalid("the piece does not hash to its roots"))?;
                return Ok(VerifiedPiece::Payload(request.slot, piece));
            }
            _ => return Err(VerifyError::StaleRequest),
        };
        Ok(VerifiedPiece::Item(item))
    }
}
