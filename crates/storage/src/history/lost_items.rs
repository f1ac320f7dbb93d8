//! The items that were stored and then withdrawn. Backfill fetches them again whatever `history_slots` is.

use std::collections::BTreeSet;

use cassowary_history::CHUNKS_PER_PERIOD;
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::{Period, Slot};

use super::HistoryCoverage;

pub const LOST_ITEMS_FILE: &str = "lost-items";

#[derive(Clone, Debug, Default, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct LostItems {
    pub chunk_indices: BTreeSet<u64>,
    pub periods: BTreeSet<Period>,
    pub payload_slots: BTreeSet<Slot>,
}

impl HistoryCoverage {
    /// Lists every item of `period`, since only its lost manifest named those that were stored.
    pub(super) fn add_lost_period(&mut self, period: Period) {
        let indices = period * CHUNKS_PER_PERIOD..(period + 1) * CHUNKS_PER_PERIOD;
        let end_index = self.get_anchor_slot().div_ceil(SLOTS_PER_CHUNK);
        self.lost_items.chunk_indices.extend(indices.filter(|index| *index < end_index));
        self.lost_items.periods.insert(period);
    }

    /// Lists the absent chunks that satisfy `was_stored`, and returns those that were not listed.
    pub(super) fn add_lost_chunks(&mut self, was_stored: fn(&Self, u64) -> bool) -> Vec<u64> {
        let indices = 0..self.manifests.len() as u64 * CHUNKS_PER_PERIOD;
        Vec::from_iter(indices.filter(|index| {
            self.get_stored_chunk(*index).is_none()
                && was_stored(self, *index)
                && self.lost_items.chunk_indices.insert(*index)
        }))
    }

    /// Returns whether a manifest has the root or a payload of chunk `index`. Both outlast its withdrawal.
    pub(super) fn has_chunk_metadata(&self, index: u64) -> bool {
        let manifest = self.get_manifest(index / CHUNKS_PER_PERIOD);
        manifest.is_some_and(|manifest| manifest.tree.get_chunk_root(index).is_some())
            || !self.get_payloads(index).slots.is_empty()
    }

    /// A payload is committed only with its chunk, its suffix, or an entry in `chunk_indices`.
    pub(super) fn has_payloads_without_suffix(&self, index: u64) -> bool {
        !self.get_payloads(index).slots.is_empty()
            && self.suffix_slots.iter().all(|slot| slot / SLOTS_PER_CHUNK != index)
    }

    /// Drops the lost items that are stored again, and the payloads that have left the retention.
    pub(super) fn release_lost_items(&mut self) {
        let mut items = std::mem::take(&mut self.lost_items);
        items.chunk_indices.retain(|index| self.get_stored_chunk(*index).is_none());
        items.periods.retain(|period| self.get_stored_period(*period).is_none());
        let start_slot = self.get_payload_start_slot();
        items.payload_slots.retain(|slot| *slot >= start_slot && !self.has_payload(*slot));
        self.lost_items = items;
    }
}
