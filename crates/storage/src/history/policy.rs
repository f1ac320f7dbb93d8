//! The one rule for what a node has to hold. Backfill fetches what is required and not served.

use std::ops::Range;

use cassowary_history::{CHUNKS_PER_PERIOD, ChunkRequest, PayloadRequest, PeriodRequest};
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::share::{Share, get_segment};
use cassowary_types::{Period, Slot, get_period};

use super::manifest::{ChunkEntry, ItemState, Part};
use super::share_policy::Disposition;
use super::{HistoryCoverage, HistoryError};

#[derive(Clone, Copy)]
pub(super) enum ItemKey {
    Records(u64),
    /// It applies only to a chunk whose records are served.
    Blocks(u64),
    Period(Period),
    /// It applies only to an included payload of a verified slot.
    Payload(Slot),
}

impl HistoryCoverage {
    /// An item is required if the options cover it, or if this node has had it.
    pub(super) fn is_required(&self, key: ItemKey) -> bool {
        let (anchor_slot, history_slots) = (self.get_anchor_slot(), self.history_slots);
        let first_slot = (history_slots != Some(0))
            .then(|| anchor_slot.saturating_sub(history_slots.unwrap_or(u64::MAX)));
        match key {
            ItemKey::Blocks(index) => {
                let is_covered = index
                    >= get_segment(self.shares.get_first_recent_block_slot(anchor_slot))
                    || self.is_share_fetched(index);
                // A replay needs the blocks after the first stored one.
                let has_gap = self.iter_block_parts_of(index).next().is_some_and(|first| {
                    first.summary.end_slot < ((index + 1) * SLOTS_PER_CHUNK).min(anchor_slot + 1)
                });
                is_covered && first_slot.is_some_and(|slot| index >= slot / SLOTS_PER_CHUNK)
                    || (has_gap || self.has_damaged_blocks(index))
                        && self.classify_blocks(index) == Disposition::Kept
            }
            ItemKey::Records(index) => {
                first_slot.is_some_and(|slot| index >= slot / SLOTS_PER_CHUNK)
                    || self.get_entry(index).is_some_and(|entry| self.has_gap(index, entry))
            }
            // A node cannot build the record of its join's period if the best update precedes the join.
            ItemKey::Period(period) => {
                first_slot.is_some_and(|slot| period >= get_period(slot))
                    || self.get_manifest(period).is_some_and(|manifest| {
                        manifest.record == ItemState::Damaged
                            || period < get_period(anchor_slot)
                                && manifest.chunks.iter().any(|entry| !entry.parts.is_empty())
                    })
            }
            ItemKey::Payload(slot) => {
                let is_in_share =
                    self.is_payload_archived(slot) && self.is_share_fetched(get_segment(slot));
                (is_in_share || self.is_payload_urgent(slot)) && self.is_payload_kept(slot)
            }
        }
    }

    /// A node at its disk reserve fetches nothing for its share, since other nodes have whatever it could fetch.
    fn is_share_fetched(&self, index: u64) -> bool {
        self.shares.contains(index) && !self.shares.is_full()
    }

    /// Returns whether the history is incomplete without the payload of `slot`, if that is required.
    fn is_payload_urgent(&self, slot: Slot) -> bool {
        // Beyond the retention, an inherited payload of no share may exist on no other node.
        let is_repaired =
            self.is_payload_archived(slot) || slot >= self.get_first_retained_payload_slot();
        slot >= self.get_first_backfilled_payload_slot()
            || is_repaired
                && (self.get_entry(get_segment(slot)))
                    .is_some_and(|entry| entry.damaged_payload_slots.contains(slot))
    }

    pub(super) fn is_payload_kept(&self, slot: Slot) -> bool {
        self.classify_payloads(slot..slot + 1) == Disposition::Kept
    }

    /// Returns whether chunk `index` is damaged, or is not served from its first stored slot to its end.
    fn has_gap(&self, index: u64, entry: &ChunkEntry) -> bool {
        let end_slot = ((index + 1) * SLOTS_PER_CHUNK).min(self.get_anchor_slot() + 1);
        let is_served_from = |slot| {
            let mut parts = self.iter_parts_of(index).map(|part| &part.summary);
            parts.any(|it| it.first_slot <= slot && it.end_slot >= end_slot)
        };
        entry.has_lost_blocks
            || entry.roots == ItemState::Damaged
            || entry.parts.first().is_some_and(|first| !is_served_from(first.summary.first_slot))
    }

    /// Returns the first slot of the retention. Earlier payloads can be deleted, unless they are in the share or inherited.
    pub(super) fn get_first_retained_payload_slot(&self) -> Slot {
        self.shares.payload_retention.get_first_kept_slot(self.get_anchor_slot())
    }

    /// Returns a slot before which every payload has expired.
    pub(super) fn get_first_unexpired_payload_slot(&self) -> Slot {
        match self.shares.share == Share::NONE && self.shares.inherited_payload_end_slot == 0 {
            true => self
                .shares
                .payload_retention
                .get_first_unexpired_slot(self.get_anchor_slot())
                .min(self.shares.first_archived_slot),
            false => 0,
        }
    }

    pub(super) fn get_first_backfilled_payload_slot(&self) -> Slot {
        self.shares.payload_retention.get_first_backfilled_slot(self.get_anchor_slot())
    }

    /// Returns the error for an absent item, which is at `slot`.
    pub(super) fn explain_absence(&self, key: ItemKey, slot: Slot) -> HistoryError {
        match key {
            _ if self.anchor.is_none() || slot > self.get_anchor_slot() => {
                HistoryError::NotYetVerified
            }
            ItemKey::Payload(_) if self.is_payload_archived(slot) => HistoryError::NotHeld,
            ItemKey::Payload(_) if self.shares.is_awaiting_update => HistoryError::NotYetVerified,
            _ if self.is_required(key) => HistoryError::NotYetVerified,
            _ => HistoryError::Pruned,
        }
    }

    pub(super) fn iter_missing_records(&self) -> impl Iterator<Item = ChunkRequest> + '_ {
        (0..).map_while(|index| self.anchor.as_ref()?.get_chunk_request(index)).filter(|request| {
            self.get_record_slot_count(request.index) < request.slot_count
                && self.is_required(ItemKey::Records(request.index))
        })
    }

    pub(super) fn iter_missing_blocks(&self) -> impl Iterator<Item = ChunkRequest> + '_ {
        self.iter_mask(0, |masks| masks.served).filter_map(|index| self.find_missing_blocks(index))
    }

    pub(super) fn find_missing_blocks(&self, index: u64) -> Option<ChunkRequest> {
        self.anchor.as_ref()?.get_chunk_request(index).filter(|request| {
            self.get_chunk_slot_count(index) < request.slot_count
                && self.get_record_slot_count(index) >= request.slot_count
                && self.is_required(ItemKey::Blocks(index))
        })
    }

    pub(super) fn iter_missing_periods(&self) -> impl Iterator<Item = PeriodRequest> + '_ {
        (0..).map_while(|period| self.anchor.as_ref()?.get_period_request(period)).filter(|it| {
            !self.has_current_period(it.period) && self.is_required(ItemKey::Period(it.period))
        })
    }

    pub(super) fn iter_missing_payloads(&self) -> impl Iterator<Item = PayloadRequest> + '_ {
        let first_index = self.get_first_backfilled_payload_slot() / SLOTS_PER_CHUNK;
        let damaged_indices =
            self.iter_mask(0, |masks| masks.damaged).take_while(move |it| *it < first_index);
        let indices = damaged_indices.chain(self.iter_mask(first_index, |masks| masks.served));
        indices.filter_map(|index| self.find_missing_payloads(index, true))
    }

    pub(super) fn iter_missing_share_payloads(&self) -> impl Iterator<Item = PayloadRequest> + '_ {
        let indices = get_segment(self.shares.first_archived_slot)
            ..self.get_first_backfilled_payload_slot().div_ceil(SLOTS_PER_CHUNK);
        indices
            .filter(|index| self.is_share_fetched(*index))
            .filter_map(|index| self.find_missing_payloads(index, false))
    }

    fn find_missing_payloads(&self, index: u64, is_urgent: bool) -> Option<PayloadRequest> {
        let slot_sets = self.iter_parts_of(index).map(|it| self.get_absent_payload_slots(it));
        let mut slots = Vec::new();
        slot_sets.for_each(|slot_set| slots.extend(slot_set.iter_slots(index)));
        slots.retain(|slot| {
            *slot < self.get_anchor_slot()
                && self.is_payload_urgent(*slot) == is_urgent
                && self.is_required(ItemKey::Payload(*slot))
        });
        (!slots.is_empty()).then_some(PayloadRequest { slots })
    }

    pub(super) fn get_chunk_indices(&self) -> Range<u64> {
        0..self.manifests.len() as u64 * CHUNKS_PER_PERIOD
    }

    pub fn get_missing_records(&self) -> Vec<ChunkRequest> {
        self.iter_missing_records().collect()
    }

    /// Lists only chunks whose records are served.
    pub fn get_missing_blocks(&self) -> Vec<ChunkRequest> {
        self.iter_missing_blocks().collect()
    }

    pub fn get_missing_periods(&self) -> Vec<PeriodRequest> {
        self.iter_missing_periods().collect()
    }

    /// Returns at most one request for each chunk. Only verified slots are listed.
    pub fn get_missing_payloads(&self) -> Vec<PayloadRequest> {
        self.iter_missing_payloads().collect()
    }

    /// Like `get_missing_payloads`, for the other payloads of the share. The history is complete without them.
    pub fn get_missing_share_payloads(&self) -> Vec<PayloadRequest> {
        self.iter_missing_share_payloads().collect()
    }

    /// Returns how many items of `periods` that this node had are damaged, and wait for backfill.
    pub(super) fn count_unrepaired_items(&self, periods: Range<Period>) -> u64 {
        let is_damaged = |state: ItemState| state == ItemState::Damaged;
        let count_chunk_items = |index| {
            let Some(entry) = self.get_entry(index) else { return 0 };
            let payload_slots = entry.damaged_payload_slots.iter_slots(index);
            let has_part = |get_state: fn(&Part) -> ItemState| {
                entry.parts.iter().any(|part| is_damaged(get_state(part)))
            };
            payload_slots.filter(|slot| self.is_required(ItemKey::Payload(*slot))).count()
                + usize::from(has_part(|it| it.records))
                + usize::from(has_part(|it| it.blocks) && self.is_required(ItemKey::Blocks(index)))
        };
        let count_period_items = |period| {
            let indices = period * CHUNKS_PER_PERIOD..(period + 1) * CHUNKS_PER_PERIOD;
            usize::from(self.get_manifest(period).is_some_and(|it| is_damaged(it.record)))
                + indices.map(count_chunk_items).sum::<usize>()
        };
        periods.map(count_period_items).sum::<usize>() as u64
    }

    /// Returns the number of slots in missing chunks whose payloads will be backfilled, if included.
    pub fn count_unverified_payload_slots(&self) -> u64 {
        let start_slot = self.get_first_backfilled_payload_slot();
        let count_slots = |request: ChunkRequest| {
            let slots = request.get_slots();
            (slots.start.max(start_slot)..slots.end)
                .filter(|it| self.find_part(*it).is_none())
                .count()
        };
        self.iter_missing_records().map(count_slots).sum::<usize>() as u64
    }
}
