//! Earlier anchors, kept for block roots that no chunk has: those that `history_slots` excludes from
//! backfill, and those after a partial chunk that no peer has completed.
//!
//! A proof against a checkpoint needs the roots of the 8,192 slots before it, and a partial chunk needs
//! all 256 of its own. A retained anchor is not trusted: each tree that is built from its roots is
//! compared with the checkpoint's state or the current anchor's summary.

use cassowary_history::AnchorData;
use cassowary_types::constants::{SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};
use cassowary_types::{Period, Root, Slot, SyncCommittee, TreeHash, get_period};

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

    /// Returns the committee of `period` from a retained anchor, if it has `expected_root`.
    pub(super) fn find_retained_committee(
        &self,
        period: Period,
        expected_root: Root,
    ) -> Option<&SyncCommittee> {
        let anchors =
            self.retained_anchors.values().filter(|it| get_period(it.header.slot) == period);
        anchors
            .map(|it| &it.sync_committees.current)
            .find(|it| it.tree_hash_root() == expected_root)
    }

    /// Returns whether `anchor` has needed block roots that its successor at `new_slot` lacks.
    pub(super) fn is_anchor_needed(&self, anchor: &AnchorData, new_slot: Slot) -> bool {
        let unstored_slots = self.iter_stored_chunks().flat_map(|entry| {
            entry.get_request().get_slots().end..(entry.index + 1) * SLOTS_PER_CHUNK
        });
        let slots_before_suffixes =
            self.suffix_slots.iter().flat_map(|slot| slot - slot % SLOTS_PER_CHUNK..*slot);
        let is_lost = |slot: Slot| {
            slot + SLOTS_PER_PERIOD < new_slot
                && anchor.get_recent_root(slot).is_some()
                && self.get_retained_root(slot).is_none()
        };
        unstored_slots.chain(slots_before_suffixes).any(is_lost)
            || self.is_anchor_needed_by_checkpoints(anchor, new_slot)
    }

    /// Considers the checkpoints from `anchor` to `new_slot`. The chunk roots are in the manifests,
    /// which leaves the oldest chunk of each checkpoint's `block_roots`.
    fn is_anchor_needed_by_checkpoints(&self, anchor: &AnchorData, new_slot: Slot) -> bool {
        let slot = anchor.header.slot;
        let last_slot = if new_slot <= slot + SLOTS_PER_PERIOD { new_slot } else { slot };
        let end_slot = (last_slot + 1).next_multiple_of(SLOTS_PER_CHUNK);
        let slots =
            slot.saturating_sub(SLOTS_PER_PERIOD)..end_slot.saturating_sub(SLOTS_PER_PERIOD);
        slots.take_while(|older_slot| *older_slot <= slot).any(|slot| {
            !self.is_chunk_in_history(slot / SLOTS_PER_CHUNK)
                && self.get_retained_root(slot).is_none()
        })
    }

    /// Drops the retained anchors whose block roots are all in linked chunks.
    pub(super) fn release_anchors(&mut self) {
        let mut anchors = std::mem::take(&mut self.retained_anchors);
        anchors.retain(|slot, _| {
            let first_index = slot.saturating_sub(SLOTS_PER_PERIOD) / SLOTS_PER_CHUNK;
            (first_index..=slot / SLOTS_PER_CHUNK).any(|index| {
                let slot_count = SLOTS_PER_CHUNK.min(slot + 1 - index * SLOTS_PER_CHUNK);
                u64::from(self.get_chunk_slot_count(index)) < slot_count
            })
        });
        self.retained_anchors = anchors;
    }
}
