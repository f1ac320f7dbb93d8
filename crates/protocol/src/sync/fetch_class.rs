//! The kinds of data that a node fetches.

use std::ops::RangeInclusive;

use cassowary_history::download::{MAX_PIECE_RESPONSE_BYTES, TrackerOptions, Urgency};
use cassowary_history::messages::encode_blocks_request;
use cassowary_types::memory::PoolLimit;
use cassowary_types::p2p::{FinalizedBlocksRequest, MAX_FINALIZED_BLOCKS_RESPONSE_BYTES, Service};
use cassowary_types::{Encode, Root, Slot};

use super::limits::*;
use super::messages::{BlocksRequest, ChainRequest, PayloadPieceRequest};
use super::requester::Requester;

/// Each class has its own requests and its own record of each peer. Equivocators can add forks
/// without end, and so delay only the last two classes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FetchClass {
    /// The chain of a peer's head.
    HeadBlocks,
    /// The payloads that this chain builds on, and that of the head.
    HeadPayloads,
    Votes,
    /// A peer's other leaves, and the blocks that its messages name.
    OtherBlocks,
    /// Payloads that a peer may or may not store.
    OtherPayloads,
}

impl FetchClass {
    pub const ALL: [Self; 5] =
        [Self::HeadBlocks, Self::HeadPayloads, Self::Votes, Self::OtherBlocks, Self::OtherPayloads];

    pub fn get_tracker_options(self, requester: &mut Requester) -> TrackerOptions {
        let (max_active_count, max_response_bytes) = match self {
            Self::HeadBlocks => (1, MAX_FINALIZED_BLOCKS_RESPONSE_BYTES),
            Self::HeadPayloads => (4, MAX_PIECE_RESPONSE_BYTES),
            Self::Votes => (1, MAX_RESPONSE_BYTES),
            Self::OtherBlocks => (1, MAX_BLOCKS_RESPONSE_BYTES),
            Self::OtherPayloads => (1, MAX_PIECE_RESPONSE_BYTES),
        };
        TrackerOptions {
            urgency: Urgency::CatchUp,
            min_delay: requester.get_retry_delay(),
            max_active_count,
            max_request_count: MAX_FETCH_COUNT,
            max_response_bytes,
            // The guarantee holds the largest response, and a trial beside it.
            pool: PoolLimit {
                guaranteed_bytes: MAX_RESPONSE_BYTES + max_response_bytes,
                max_bytes: MAX_FETCH_COUNT * MAX_RESPONSE_BYTES,
            },
            download_mbit_s: None,
            seed: requester.draw_jitter(usize::MAX) as u64,
        }
    }

    /// Returns the limit of the large payloads whose pieces are collected at a time.
    pub fn get_max_assembly_count(self) -> usize {
        if self == Self::HeadPayloads { 4 } else { 2 }
    }

    /// Returns the range of the number of items that one request may name.
    pub fn get_item_counts(self) -> RangeInclusive<usize> {
        match self {
            Self::HeadBlocks | Self::OtherBlocks => 32..=MAX_BLOCKS_PER_REQUEST,
            Self::HeadPayloads => 2..=MAX_PAYLOADS_PER_REQUEST,
            Self::Votes => MAX_VOTE_SLOTS_PER_REQUEST..=MAX_VOTE_SLOTS_PER_REQUEST,
            Self::OtherPayloads => MAX_PAYLOADS_PER_REQUEST..=MAX_PAYLOADS_PER_REQUEST,
        }
    }

    /// Returns whether a failure suggests that the peer's status is outdated. In the other classes,
    /// failures are normal.
    pub fn is_claim_reliable(self) -> bool {
        matches!(self, Self::HeadBlocks | Self::HeadPayloads | Self::Votes)
    }
}

/// The form in which a peer is asked for a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    /// The peer is known to run release 0.5.3.
    Legacy,
    Plain,
    /// Like `Plain`, but finalized blocks come as a zstd frame.
    Compressed,
}

/// What one request asks for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FetchRequest {
    FinalizedBlocks(FinalizedBlocksRequest),
    Blocks(BlocksRequest),
    Payloads(Vec<Root>),
    PayloadPiece(PayloadPieceRequest),
    Votes(Vec<Slot>),
}

impl FetchRequest {
    pub fn new_piece(root: Root, index: u32) -> Self {
        Self::PayloadPiece(PayloadPieceRequest { root, index })
    }

    pub fn get_first_payload(&self) -> Option<Root> {
        match self {
            Self::Payloads(roots) => roots.first().copied(),
            Self::PayloadPiece(piece) => Some(piece.root),
            _ => None,
        }
    }

    /// Two requests of a class for blocks or votes are taken to ask for the same ones.
    pub fn overlaps(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::PayloadPiece(piece), Self::PayloadPiece(other)) => piece == other,
            _ => self.get_first_payload() == other.get_first_payload(),
        }
    }

    pub fn get_name(&self) -> &'static str {
        match self {
            Self::FinalizedBlocks(_) => "finalized_blocks",
            Self::Blocks(_) => "blocks",
            Self::Payloads(_) | Self::PayloadPiece(_) => "payloads",
            Self::Votes(_) => "votes",
        }
    }

    /// Returns the most items that a response may have.
    pub fn count_items(&self) -> usize {
        match self {
            Self::FinalizedBlocks(request) => request.max_count as usize,
            Self::Blocks(request) => request.max_count as usize,
            Self::Payloads(roots) => roots.len(),
            Self::PayloadPiece(_) => 1,
            Self::Votes(slots) => slots.len(),
        }
    }

    /// Returns the service, the body and the response limit of the request.
    pub fn encode_request(&self, encoding: Encoding) -> (Service, Vec<u8>, usize) {
        let (request, max_bytes) = match self.clone() {
            Self::FinalizedBlocks(request) => {
                let body = encode_blocks_request(request, encoding == Encoding::Compressed);
                return (Service::FinalizedBlocks, body, MAX_FINALIZED_BLOCKS_RESPONSE_BYTES);
            }
            Self::Blocks(request) => (ChainRequest::Blocks(request), MAX_BLOCKS_RESPONSE_BYTES),
            Self::Payloads(roots) if encoding == Encoding::Legacy => {
                (ChainRequest::WholePayloads(roots), MAX_RESPONSE_BYTES)
            }
            Self::Payloads(roots) => (ChainRequest::Payloads(roots), MAX_PIECE_RESPONSE_BYTES),
            Self::PayloadPiece(piece) => {
                (ChainRequest::PayloadPiece(piece), MAX_PIECE_RESPONSE_BYTES)
            }
            Self::Votes(slots) => (ChainRequest::Votes(slots), MAX_RESPONSE_BYTES),
        };
        (Service::Chain, request.as_ssz_bytes(), max_bytes)
    }
}
