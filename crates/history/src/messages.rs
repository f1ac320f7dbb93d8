//! The requests of `Service::History`, and the responses that are not history itself.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use bytes::Bytes;
use cassowary_types::p2p::FinalizedBlocksRequest;
use cassowary_types::{Checkpoint, DecodeError, Root, Slot};
use ssz_derive::{Decode, Encode};

use crate::backfill::{Item, ItemKind, ItemSet};
use crate::{BlocksRequest, ChunkRequest, PayloadRequest, PeriodRequest};

pub const MAX_AVAILABILITY_BYTES: usize = 64 * 1024;
/// A `SpanOffer` with a bit for each of 4,096 pieces fits.
pub const MAX_SPAN_OFFER_BYTES: usize = 1024;
/// The contents of a response with blocks or payloads leave this much of its limit, for zstd's overhead.
pub const RESPONSE_OVERHEAD_BYTES: usize = 8 * 1024;
/// In an `Availability`. A peer with more ranges announces the newest ones.
pub const MAX_ANNOUNCED_PAYLOAD_RANGES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct HistoryRequest {
    /// A response with several blocks or payloads fits it. Any longer one is replaced by a size notice.
    pub max_response_bytes: u32,
    pub query: HistoryQuery,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[ssz(enum_behaviour = "union")]
pub enum HistoryQuery {
    /// Answered with `Availability`. With `true`, the server waits until it has a change to announce.
    Availability(bool),
    Chunk(ChunkRequest),
    Period(PeriodRequest),
    /// Like `Payloads`, but a large payload comes whole.
    WholePayloads(PayloadRequest),
    /// Answered with `CheckpointStatus`.
    CheckpointStatus(CheckpointStatusRequest),
    CheckpointPiece(CheckpointPieceRequest),
    /// Answered with the `BeaconBlockHeader` of the finalized checkpoint block with this root.
    Header(Root),
    /// Like `Availability`, answered with the changes of an `Announcement`. Release 0.5.3 refuses this and the later queries.
    Inventory(bool),
    Records(ChunkRequest),
    Blocks(BlocksRequest),
    /// Answered with a list of `PayloadEntry` for a prefix of the slots, as one zstd frame.
    Payloads(PayloadRequest),
    /// Answered with the piece, as one zstd frame.
    PayloadPiece(PayloadPieceRequest),
    /// Answered like the `CheckpointPiece` that has these keys, by any node whose finalized state has them.
    ValidatorKeys(ValidatorKeysRequest),
    /// Answered with `SpanOffer`. The checkpoint is a span's base, with a zero root until the requester knows it.
    SpanStatus(CheckpointStatusRequest),
    /// Answered with a list of blocks, newest first, as one zstd frame.
    Ancestors(AncestorsRequest),
    /// Like `CheckpointPiece`, but piece 0 is only the manifest. A joiner serves it before it can verify a signature.
    BasePiece(CheckpointPieceRequest),
}

/// Asks for the finalized block `root` and its ancestors, up to the first at or before `base_slot`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct AncestorsRequest {
    pub root: Root,
    /// `root` is the last block at or before it.
    pub last_slot: Slot,
    pub base_slot: Slot,
    /// Whether the block `root` must have its signature. Otherwise that may be zero, as those of the others are.
    pub needs_signature: bool,
}

/// What a node serves of one span.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct SpanOffer {
    /// Of the base's state.
    pub status: Option<CheckpointStatus>,
    /// The base's pieces that the node has downloaded.
    pub pieces: Bitmap,
    /// The start and the end of the slots whose blocks it stores.
    pub stored_slots: (Slot, Slot),
    /// The same for the blocks that it has downloaded without signatures.
    pub unsigned_slots: (Slot, Slot),
}

impl SpanOffer {
    pub fn can_answer(&self, request: AncestorsRequest) -> bool {
        let has_slot = |(start, end)| (start..end).contains(&request.last_slot);
        has_slot(self.stored_slots) || (has_slot(self.unsigned_slots) && !request.needs_signature)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ValidatorKeysRequest {
    pub start_index: u32,
    pub end_index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PayloadPieceRequest {
    pub slot: Slot,
    pub index: u32,
}

impl HistoryQuery {
    /// Returns whether it asks for an item that can exceed a piece, as only release 0.5.3 needs.
    pub fn is_legacy(&self) -> bool {
        matches!(self, Self::Chunk(_) | Self::WholePayloads(_))
    }

    pub fn is_refused_by_legacy_peers(&self) -> bool {
        use HistoryQuery::*;
        matches!(
            self,
            Inventory(_)
                | Records(_)
                | Blocks(_)
                | Payloads(_)
                | PayloadPiece(_)
                | ValidatorKeys(_)
                | SpanStatus(_)
                | Ancestors(_)
                | BasePiece(_)
        )
    }

    /// Returns the backfill item that the query asks for, if any.
    pub fn get_item(&self) -> Option<Item> {
        match self {
            Self::Chunk(request) => Some(Item { kind: ItemKind::Blocks, index: request.index }),
            Self::Records(request) => Some(Item { kind: ItemKind::Records, index: request.index }),
            Self::Period(request) => Some(Item { kind: ItemKind::Period, index: request.period }),
            Self::Blocks(request) => Some(ItemKind::Blocks.get_item_at(request.start_slot)),
            Self::PayloadPiece(request) => Some(ItemKind::Payloads.get_item_at(request.slot)),
            Self::Payloads(request) | Self::WholePayloads(request) => {
                Some(ItemKind::Payloads.get_item_at(*request.slots.first()?))
            }
            Self::Availability(_)
            | Self::Inventory(_)
            | Self::CheckpointStatus(_)
            | Self::CheckpointPiece(_)
            | Self::ValidatorKeys(_)
            | Self::SpanStatus(_)
            | Self::Ancestors(_)
            | Self::BasePiece(_)
            | Self::Header(_) => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CheckpointStatusRequest {
    pub checkpoint: Checkpoint,
    /// Asks a server that would answer `NeedsReplay` to rebuild the state.
    pub start_replay: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[ssz(enum_behaviour = "tag")]
pub enum CheckpointStatus {
    /// The server answers piece requests.
    Ready,
    /// The server can rebuild the state from a snapshot, or is doing so.
    NeedsReplay,
}

/// Piece 0 is `CheckpointHeader`, and piece `i + 1` is piece `i` of the state's manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CheckpointPieceRequest {
    pub checkpoint: Checkpoint,
    pub index: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CheckpointHeader {
    pub block: cassowary_types::SignedBeaconBlock,
    pub manifest: Vec<u8>,
}

/// An `ItemSet` without its leading zero words.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Bitmap {
    pub skipped_word_count: u32,
    pub words: Vec<u64>,
}

impl Bitmap {
    pub fn new(set: &ItemSet) -> Self {
        let (skipped_word_count, words) = set.to_words();
        Self { skipped_word_count: skipped_word_count as u32, words: words.to_vec() }
    }

    /// Returns the indices below `end`.
    pub fn to_set(&self, end: u64) -> ItemSet {
        ItemSet::from_words(self.skipped_word_count as usize, &self.words, end)
    }
}

/// The form of an `Announcement` that release 0.5.3 has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Availability {
    /// The slot of the peer's anchor block.
    pub anchor_slot: Slot,
    pub is_downloading: bool,
    /// The chunks that are stored up to their end or to `anchor_slot`.
    pub chunks: Bitmap,
    /// The records of periods before that of `anchor_slot`.
    pub periods: Bitmap,
    /// The records of the period of `anchor_slot` and the one before, which can differ by anchor.
    pub recent_periods: Vec<PeriodRequest>,
    /// The first and last slot of each range whose included payloads are all stored, ascending.
    pub payload_ranges: Vec<(Slot, Slot)>,
    /// The items that the peer has just uploaded, for periods, chunks and payloads.
    pub recent_uploads: Vec<Bitmap>,
}

/// Returns the body of a `Service::FinalizedBlocks` request. A further byte asks for the response as one zstd
/// frame, and makes release 0.5.3 refuse the request as invalid.
pub fn encode_blocks_request(request: FinalizedBlocksRequest, is_compressed: bool) -> Vec<u8> {
    match is_compressed {
        true => ssz::Encode::as_ssz_bytes(&(request, true)),
        false => ssz::Encode::as_ssz_bytes(&request),
    }
}

/// The inverse of `encode_blocks_request`.
pub fn decode_blocks_request(body: &[u8]) -> Result<(FinalizedBlocksRequest, bool), DecodeError> {
    ssz::Decode::from_ssz_bytes(body)
        .or_else(|_| ssz::Decode::from_ssz_bytes(body).map(|request| (request, false)))
}

/// Returns the answer that replaces a response of `byte_count` bytes: that number in 4 bytes. No
/// chunk, period record or payload response has this length.
pub fn encode_size_notice(byte_count: usize) -> Bytes {
    Bytes::copy_from_slice(&u32::try_from(byte_count).unwrap_or(u32::MAX).to_le_bytes())
}

pub fn decode_size_notice(response: &[u8]) -> Option<usize> {
    Some(u32::from_le_bytes(response.try_into().ok()?) as usize)
}
