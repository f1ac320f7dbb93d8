//! The kinds of data that a node fetches.

use std::ops::RangeInclusive;

use cassowary_types::p2p::{FinalizedBlocksRequest, MAX_FINALIZED_BLOCKS_RESPONSE_BYTES, Service};
use cassowary_types::{Encode, Root, Slot};

use super::limits::*;
use super::messages::{BlocksRequest, ChainRequest};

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

    /// Returns the limit of the class's fetches in flight that are not overdue.
    pub fn get_max_fetch_count(self) -> usize {
        if self == Self::HeadPayloads { 4 } else { 1 }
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

/// What one request asks for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Subject {
    FinalizedBlocks(FinalizedBlocksRequest),
    Blocks(BlocksRequest),
    Payloads(Vec<Root>),
    Votes(Vec<Slot>),
}

impl Subject {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::FinalizedBlocks(_) => "finalized_blocks",
            Self::Blocks(_) => "blocks",
            Self::Payloads(_) => "payloads",
            Self::Votes(_) => "votes",
        }
    }

    /// Returns the most items that a response may have.
    pub fn count_items(&self) -> usize {
        match self {
            Self::FinalizedBlocks(request) => request.max_count as usize,
            Self::Blocks(request) => request.max_count as usize,
            Self::Payloads(roots) => roots.len(),
            Self::Votes(slots) => slots.len(),
        }
    }

    /// Returns the service, the body and the response limit of the request.
    pub fn encode_request(&self) -> (Service, Vec<u8>, usize) {
        let request = match self.clone() {
            Self::FinalizedBlocks(request) => {
                let body = request.as_ssz_bytes();
                return (Service::FinalizedBlocks, body, MAX_FINALIZED_BLOCKS_RESPONSE_BYTES);
            }
            Self::Blocks(request) => ChainRequest::Blocks(request),
            Self::Payloads(roots) => ChainRequest::Payloads(roots),
            Self::Votes(slots) => ChainRequest::Votes(slots),
        };
        (Service::Chain, request.as_ssz_bytes(), MAX_RESPONSE_BYTES)
    }
}
