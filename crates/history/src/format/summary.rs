//! What the manifest keeps of a verified chunk.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::ops::Range;

use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::{ExecutionPayloadBid, PayloadStatus, Root, Slot, get_root_prefix};

use super::{ChunkLayout, ChunkRequest, SlotSet};

/// What is needed to decide, without reading the chunk, whether it is on a chain, and which of its slots
/// are verified and included.
#[derive(Clone, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct ChunkSummary {
    pub first_slot: Slot,
    pub end_slot: Slot,
    /// False if the chunk starts at a block other than genesis.
    pub has_start: bool,
    pub block_slots: SlotSet,
    /// The blocks whose child is in the same chunk and includes their payload.
    pub included_slots: SlotSet,
    /// The slots between this one and the first block are skipped.
    pub preceding_slot: Slot,
    pub parent_root: Root,
    /// Decides whether the payload of `parent_root` was included.
    pub first_parent_payload_hash: Root,
    /// The block root of the last slot.
    pub last_root: Root,
    pub last_payload_hash: Root,
    /// The root of the block roots of all 256 slots, or zero if the chunk is partial.
    pub root: Root,
    /// `get_root_prefix` of each distinct checkpoint block, in the order of the field roots.
    pub checkpoint_prefixes: Vec<u64>,
}

impl ChunkSummary {
    pub fn get_index(&self) -> u64 {
        self.first_slot / SLOTS_PER_CHUNK
    }

    pub fn get_slots(&self) -> Range<Slot> {
        self.first_slot..self.end_slot
    }

    pub fn get_request(&self) -> ChunkRequest {
        let index = self.get_index();
        let slot_count = self.end_slot.saturating_sub(index.saturating_mul(SLOTS_PER_CHUNK));
        ChunkRequest { index, slot_count: slot_count as u16, has_branch: false }
    }

    pub fn is_whole(&self) -> bool {
        !self.root.is_zero()
    }

    pub fn get_last_block_slot(&self) -> Option<Slot> {
        self.block_slots.get_last_slot(self.get_index())
    }

    /// Returns whether this chunk has all that `other` has, if they are of one chain.
    pub fn covers(&self, other: &Self) -> bool {
        self.first_slot <= other.first_slot
            && self.end_slot >= other.end_slot
            && (self.has_start || !other.has_start)
    }
}

/// `root` is that of the block roots of `layout`.
pub(super) fn summarize_chunk(
    layout: &ChunkLayout,
    root: Root,
    bids: &[ExecutionPayloadBid],
) -> ChunkSummary {
    let included_pairs = bids
        .array_windows()
        .filter(|[parent, bid]| bid.get_parent_status(parent) == PayloadStatus::Full);
    let checkpoint_positions = layout.get_checkpoint_positions().into_iter();
    let slots = layout.get_covered_slots();
    ChunkSummary {
        first_slot: slots.start,
        end_slot: slots.end,
        has_start: layout.has_start(),
        block_slots: layout.slots.iter().copied().collect(),
        included_slots: included_pairs.map(|[parent, _]| parent.slot).collect(),
        preceding_slot: (layout.preceding_header)
            .map_or(slots.start.saturating_sub(1), |header| header.slot),
        parent_root: layout.roots.first().copied().unwrap_or_default(),
        first_parent_payload_hash: bids.first().map_or(Root::ZERO, |bid| bid.parent_payload_hash),
        last_root: layout.roots.last().copied().unwrap_or_default(),
        last_payload_hash: bids.last().map_or(Root::ZERO, |bid| bid.payload_hash),
        root: if layout.has_start() && layout.request.is_whole() { root } else { Root::ZERO },
        checkpoint_prefixes: checkpoint_positions
            .filter_map(|position| layout.roots.get(position).copied().map(get_root_prefix))
            .collect(),
    }
}
