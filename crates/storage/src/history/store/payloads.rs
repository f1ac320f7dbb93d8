//! Records which payloads of the payload store belong to the history, and deletes the others.
//!
//! The payload store holds only envelopes that were verified against the block that they name, whether the
//! chain store or backfill wrote them. So finality copies nothing: it only shows which blocks count.

use std::ops::Range;

use cassowary_history::{SlotSet, VerifiedPayloads};
use cassowary_types::Slot;
use cassowary_types::constants::SLOTS_PER_CHUNK;

use super::HistoryStore;
use crate::history::accept_unavailable;
use crate::history::coverage::get_chunk_slots;
use crate::history::manifest::{Item, Part};
use crate::history::share_policy::Disposition;
use crate::{BlockKey, StorageError, get_payload_segment_start};

impl HistoryStore {
    /// Stores those of `payloads` that have not expired.
    pub fn put_payloads(&mut self, payloads: &VerifiedPayloads) -> Result<(), StorageError> {
        for (slot, root, envelope) in payloads.get_envelopes() {
            if !self.staged.classify_payloads(*slot..slot + 1).is_unretained() {
                self.payload_batch.put(*slot, *root, envelope)?;
                self.schedule_payload_check(*slot..slot + 1);
            }
        }
        Ok(())
    }

    pub(super) fn schedule_payload_check(&mut self, slots: Range<Slot>) {
        let indices = slots.start / SLOTS_PER_CHUNK..slots.end.div_ceil(SLOTS_PER_CHUNK);
        self.unchecked_payload_chunks.extend(indices);
    }

    /// Returns the first slot of the oldest segment that has a retained slot.
    pub(super) fn get_first_segment_slot(&self) -> Slot {
        get_payload_segment_start(self.staged.get_first_retained_payload_slot())
    }

    fn have_payloads_expired(&self, index: u64) -> bool {
        self.staged.classify_payloads(get_chunk_slots(index)) == Disposition::Expired
    }

    /// Updates the `payload_slots` of the scheduled chunks, and of those that have left the retention.
    pub(super) fn check_payloads(&mut self) -> Result<(), StorageError> {
        self.payload_batch.commit()?;
        let first_index = self.get_first_segment_slot() / SLOTS_PER_CHUNK;
        for index in self.pruned_slot / SLOTS_PER_CHUNK..first_index {
            if self.have_payloads_expired(index) {
                self.set_payload_slots(index, SlotSet::default(), SlotSet::default());
            }
        }
        let mut indices = std::mem::take(&mut self.unchecked_payload_chunks);
        indices.retain(|index| !self.have_payloads_expired(*index));
        for index in indices {
            let keys = self.shared.payloads.list(get_chunk_slots(index))?;
            if !keys.is_empty()
                || self.staged.get_entry(index).is_some_and(|it| !it.payload_slots.is_empty())
            {
                for part in Vec::from_iter(self.staged.iter_parts_of(index).cloned()) {
                    self.check_part_payloads(&part, &keys)?;
                }
            }
        }
        Ok(())
    }

    /// `keys` are those that the payload store has in the chunk of `part`.
    fn check_part_payloads(&mut self, part: &Part, keys: &[BlockKey]) -> Result<(), StorageError> {
        let (summary, index) = (&part.summary, part.summary.get_index());
        let snapshot = self.get_staged_snapshot();
        let roots =
            snapshot.open_records(part).and_then(|it| it.read_slot_roots(summary.get_slots()));
        let Some(roots) = accept_unavailable(roots)? else { return Ok(()) };
        let (anchor_slot, mut kept_slots) =
            (self.staged.get_anchor_slot(), self.staged.get_included_slots(part));
        for slot in self.staged.find_undecided_slot(part).into_iter().chain([anchor_slot]) {
            if summary.get_slots().contains(&slot) {
                kept_slots.set(slot, summary.block_slots.contains(slot));
            }
        }
        let Some(entry) = self.staged.get_entry(index) else { return Ok(()) };
        let (mut stored_slots, mut damaged_slots) =
            (entry.payload_slots, entry.damaged_payload_slots);
        for (slot, root) in (summary.first_slot..=anchor_slot).zip(roots) {
            let slot_keys = &keys[keys.partition_point(|key| key.0 < slot)
                ..keys.partition_point(|key| key.0 <= slot)];
            let is_kept = |key: &BlockKey| kept_slots.contains(slot) && key.1 == root;
            let is_stored = slot_keys.iter().any(is_kept);
            // A start with a lower share or retention deletes payloads before it can record that.
            let is_lost = stored_slots.contains(slot)
                && kept_slots.contains(slot)
                && slot_keys.is_empty()
                && !matches!(
                    self.staged.classify_payloads(slot..slot + 1),
                    Disposition::Surplus | Disposition::AwaitingPromise
                );
            if is_lost {
                self.shared.report_damage(Item::Payload(slot));
            }
            stored_slots.set(slot, is_stored);
            if is_lost || is_stored {
                damaged_slots.set(slot, is_lost);
            }
            if slot < self.finalized_slot.min(anchor_slot) {
                self.obsolete_payloads.extend(slot_keys.iter().filter(|key| !is_kept(key)));
            }
        }
        self.set_payload_slots(index, stored_slots, damaged_slots);
        Ok(())
    }

    pub(super) fn set_payload_slots(&mut self, index: u64, slots: SlotSet, damaged_slots: SlotSet) {
        let entry = self.staged.get_entry(index);
        if entry.is_some_and(|it| {
            (it.payload_slots, it.damaged_payload_slots) != (slots, damaged_slots)
        }) {
            let entry = self.staged.edit_entry(index);
            (entry.payload_slots, entry.damaged_payload_slots) = (slots, damaged_slots);
        }
    }

    /// Deletes the payloads that the committed history shows to be obsolete or expired.
    pub(super) fn delete_payloads(&mut self) -> Result<(), StorageError> {
        let keys = Vec::from_iter(std::mem::take(&mut self.obsolete_payloads));
        for keys in
            keys.chunk_by(|left, right| left.0 / SLOTS_PER_CHUNK == right.0 / SLOTS_PER_CHUNK)
        {
            let slots = get_chunk_slots(keys[0].0 / SLOTS_PER_CHUNK);
            self.shared
                .payloads
                .retain(slots, |slot, root| keys.binary_search(&(slot, root)).is_err())?;
        }
        let first_slot = self.get_first_segment_slot();
        if std::mem::replace(&mut self.pruned_slot, first_slot) < first_slot {
            self.shared.payloads.remove_segments(|slot| {
                slot < first_slot && self.have_payloads_expired(slot / SLOTS_PER_CHUNK)
            })?;
        }
        Ok(())
    }
}
