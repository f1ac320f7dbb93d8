//! The SSZ messages of `Service::Chain`.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::collections::BTreeSet;

use cassowary_types::{Checkpoint, Root, Slot, VariableList};
use ssz_derive::{Decode, Encode};

use super::limits::*;
use crate::chain::Chain;
use crate::votes::Pools;

/// An encoded block, payload or vote. The importer decodes it.
pub type Body = alloy_primitives::Bytes;
/// More votes than this do not fit in a response.
pub type VoteList = VariableList<Body, ssz_types::typenum::U65536>;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[ssz(enum_behaviour = "union")]
pub enum ChainRequest {
    /// Answered with the server's `Status`.
    Status(Status),
    /// Answered with a list of blocks, oldest first.
    Blocks(BlocksRequest),
    /// The form of `Payloads` that release 0.5.3 has. The answer has no header.
    WholePayloads(Vec<Root>),
    /// Distinct slots. Answered with a list of `SlotVotes` for a prefix of them.
    Votes(Vec<Slot>),
    /// Block roots. Answered with a list of `PayloadEntry` for the first of those that the server stores.
    Payloads(Vec<Root>),
    /// Answered with the bytes of the piece.
    PayloadPiece(PayloadPieceRequest),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PayloadPieceRequest {
    pub root: Root,
    pub index: u32,
}

/// What a node holds, in enough detail for a peer to fetch what it lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Status {
    pub finalized: Checkpoint,
    /// Whether the node reports its head.
    pub is_current: bool,
    /// The slot on the node's clock.
    pub clock_slot: Slot,
    /// The head, a block that proves `finalized` if the head's chain does not, and the newest blocks
    /// without a child. An answer can end with a page of older ones.
    pub leaves: Vec<Leaf>,
    /// `get_short_id` of the newest imported blocks whose payload is not stored.
    pub missing_payloads: Vec<u64>,
    pub votes: Vec<VoteSummary>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Leaf {
    pub slot: Slot,
    pub root: Root,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct VoteSummary {
    pub slot: Slot,
    pub signer_count: u32,
    /// `get_short_id` of the digest of the slot's votes.
    pub digest: u64,
}

/// Asks for the chain of `target`, after the newest of `known_roots` that lies on it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct BlocksRequest {
    pub target: Root,
    pub known_roots: Vec<Root>,
    pub max_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct SlotVotes {
    pub aggregates: VoteList,
    pub ptc_votes: VoteList,
}

pub fn get_short_id(root: Root) -> u64 {
    cassowary_types::get_root_prefix(root)
}

pub fn summarize_votes(pools: &mut Pools, chain: &Chain) -> Vec<VoteSummary> {
    let digests = pools.get_digests(chain);
    let summaries =
        digests.iter().rev().take(MAX_STATUS_VOTE_SLOT_COUNT).map(|entry| VoteSummary {
            slot: entry.slot,
            signer_count: entry.signer_count as u32,
            digest: get_short_id(entry.digest),
        });
    summaries.collect()
}

impl Status {
    pub fn new(chain: &Chain, pools: &mut Pools, is_current: bool, clock_slot: Slot) -> Self {
        let head = chain.get_head();
        let finalizing_block = chain.get_finalizing_block();
        let newest_leaves = chain.get_leaves(MAX_STATUS_LEAF_COUNT - 1).into_iter();
        let other_leaves = (finalizing_block.into_iter())
            .chain(newest_leaves.filter(|leaf| Some(*leaf) != finalizing_block))
            .take(MAX_STATUS_LEAF_COUNT - 1);
        let leaves = std::iter::once((head.slot, head.root)).chain(
            other_leaves.filter(|(_, root)| *root != head.root && chain.has_retained_block(*root)),
        );
        let missing_payloads =
            chain.iter_missing_payloads().rev().take(MAX_STATUS_MISSING_PAYLOAD_COUNT);
        Self {
            finalized: chain.get_finalized(),
            is_current,
            clock_slot,
            leaves: leaves.map(|(slot, root)| Leaf { slot, root }).collect(),
            missing_payloads: missing_payloads.map(|entry| get_short_id(entry.root)).collect(),
            votes: summarize_votes(pools, chain),
        }
    }

    /// Returns whether the sender may have further leaves. Its head is usually one of the newest.
    pub fn has_full_leaf_list(&self) -> bool {
        self.leaves.len() >= MAX_STATUS_LEAF_COUNT - 1
    }

    /// Replaces the end of a full list with the leaves that follow `cursor`, and advances it. After the
    /// oldest leaf, the next page is the end of the list itself.
    pub fn add_leaf_page(&mut self, chain: &Chain, cursor: &mut Option<(Slot, Root)>) {
        let Some(last) = self.leaves.last().filter(|_| self.has_full_leaf_list()) else { return };
        let page = cursor.map_or(Vec::new(), |key| chain.get_leaves_before(key, LEAF_PAGE_COUNT));
        *cursor = Some(page.last().copied().unwrap_or((last.slot, last.root)));
        self.leaves.truncate(self.leaves.len().saturating_sub(page.len()));
        self.leaves.extend(page.into_iter().map(|(slot, root)| Leaf { slot, root }));
    }

    pub fn is_within_limits(&self) -> bool {
        self.leaves.len() <= MAX_STATUS_LEAF_COUNT
            && self.missing_payloads.len() <= MAX_STATUS_MISSING_PAYLOAD_COUNT
            && self.votes.len() <= MAX_STATUS_VOTE_SLOT_COUNT
    }
}

impl ChainRequest {
    pub fn is_within_limits(&self) -> bool {
        match self {
            Self::Status(status) => status.is_within_limits(),
            Self::Blocks(request) => {
                request.known_roots.len() <= MAX_KNOWN_ROOT_COUNT
                    && request.max_count <= MAX_BLOCKS_PER_REQUEST as u64
            }
            Self::Payloads(roots) | Self::WholePayloads(roots) => {
                roots.len() <= MAX_PAYLOADS_PER_REQUEST
            }
            Self::PayloadPiece(_) => true,
            // Each recent slot costs the head thread a merge of its aggregates.
            Self::Votes(slots) => {
                slots.len() <= MAX_VOTE_SLOTS_PER_REQUEST
                    && BTreeSet::from_iter(slots).len() == slots.len()
            }
        }
    }
}
