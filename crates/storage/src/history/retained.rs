//! Earlier anchors, kept for the block roots of slots that `history_slots` excludes from backfill.
//!
//! A proof against a checkpoint needs the roots of the 8,192 slots before it. A retained anchor is
//! not trusted: the tree that is built from its roots is compared with the checkpoint's state.

use cassowary_history::AnchorData;
use cassowary_types::constants::{SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};
use cassowary_types::{Root, Slot};

use super::HistoryCoverage;

const NAME_PREFIX: &str = "retained-anchor-";

pub fn get_retained_file_name(slot: Slot) -> String {
    format!("{NAME_PREFIX}{slot}")
}

/// Returns the slot of the anchor in the file `name`, or `None` for another file.
pub fn parse_retained_file_name(name: &str) -> Option<Slot> {
    name.strip_prefix(NAME_PREFIX)?.parse().ok()
}

impl HistoryCoverage {
    /// Returns the block root of `slot` from the newest retained anchor that has it.
    pub(super) fn get_retained_root(&self, slot: Slot) -> Option<Root> {
        let mut anchors = self.retained_anchors.values().rev();
        anchors.find_map(|anchor| anchor.get_recent_root(slot))
    }

    /// Returns whether the checkpoints from `anchor` to its successor at `new_slot` need block roots
    /// that only `anchor` has. The chunk roots are in the manifests, which leaves the oldest chunk of
    /// each checkpoint's `block_roots`.
    pub(super) fn is_anchor_needed(&self, anchor: &AnchorData, new_slot: Slot) -> bool {
        let slot = anchor.header.slot;
        let last_slot = if new_slot <= slot + SLOTS_PER_PERIOD { new_slot } else { slot };
        let end_slot = (last_slot + 1).next_multiple_of(SLOTS_PER_CHUNK);
        let slots =
            slot.saturating_sub(SLOTS_PER_PERIOD)..end_slot.saturating_sub(SLOTS_PER_PERIOD);
        slots.take_while(|older_slot| *older_slot <= slot).any(|slot| {
            !self.is_chunk_needed(slot / SLOTS_PER_CHUNK) && self.get_retained_root(slot).is_none()
        })
    }

    /// Drops the retained anchors whose block roots are all in linked chunks.
    pub(super) fn release_anchors(&mut self) {
        let mut anchors = std::mem::take(&mut self.retained_anchors);
        anchors.retain(|slot, _| {
            let first_index = slot.saturating_sub(SLOTS_PER_PERIOD) / SLOTS_PER_CHUNK;
            (first_index..=slot / SLOTS_PER_CHUNK).any(|index| self.get_chunk(index).is_none())
        });
        self.retained_anchors = anchors;
    }
}
