//! The commit: sync the data, record it in the manifests, sync, and only then publish.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::{Period, Slot, get_period};

use super::{
    HistoryStore, get_chunk_indices, get_manifest_offset, iter_items, parse_data_file_name,
};
use crate::StorageError;
use crate::disk::BLOCK_BYTES;
use crate::history::limits::{MANIFEST_RECORD_BYTES, SLOTS_PER_PAYLOAD_FILE};
use crate::history::lost_items::LOST_ITEMS_FILE;
use crate::history::manifest::{MAIN_FILE_ID, PayloadEntry, PeriodManifest};
use crate::history::metadata::COPY_COUNT;
use crate::history::payload_file::{get_payload_file_start, parse_payload_file_name};
use crate::history::retained::parse_retained_file_name;
use crate::history::suffix::parse_suffix_file_name;
use crate::history::{HistoryCoverage, accept_unavailable};

impl HistoryStore {
    /// Also removes the payload files that have left the retention.
    pub fn commit(&mut self) -> Result<(), StorageError> {
        if std::mem::replace(&mut self.has_failed_commit, true) {
            return Err(std::io::Error::other("an earlier history commit failed").into());
        }
        self.move_finished_periods()?;
        self.apply_withdrawals();
        let (retained_anchor_count, suffix_count) =
            (self.staged.retained_anchors.len(), self.staged.suffix_slots.len());
        self.staged.release_anchors();
        self.staged.release_suffixes();
        self.staged.release_lost_items();
        let pruned_slot = get_payload_file_start(self.staged.get_payload_start_slot());
        self.clear_payload_entries(
            self.pruned_slot / SLOTS_PER_CHUNK..pruned_slot / SLOTS_PER_CHUNK,
        );
        let used_file_ids: BTreeSet<u64> = iter_items(&self.staged)
            .map(|(_, location)| location.file_id)
            .filter(|file_id| *file_id != MAIN_FILE_ID)
            .chain([MAIN_FILE_ID])
            .collect();
        let file_count = self.staged.files.len();
        self.staged.files.retain(|file_id, _| used_file_ids.contains(file_id));
        let has_unused_files = self.staged.files.len() < file_count
            || pruned_slot > self.pruned_slot
            || self.staged.suffix_slots.len() < suffix_count
            || self.staged.retained_anchors.len() < retained_anchor_count;

        self.sync_data()?;
        self.write_metadata()?;
        self.publish();
        self.has_failed_commit = false;

        self.pruned_slot = pruned_slot;
        if has_unused_files {
            for name in self.shared.disk.list_files()? {
                if parse_data_file_name(&name)
                    .is_some_and(|file_id| !used_file_ids.contains(&file_id))
                    || parse_payload_file_name(&name).is_some_and(|slot| slot < pruned_slot)
                    || parse_suffix_file_name(&name)
                        .is_some_and(|slot| !self.staged.suffix_slots.contains(&slot))
                    || parse_retained_file_name(&name)
                        .is_some_and(|slot| !self.staged.retained_anchors.contains_key(&slot))
                {
                    self.shared.disk.remove_file(&name)?;
                }
            }
        }
        Ok(())
    }

    /// Removes the payload files that hold no payload from `start_slot` on, and commits. Unlike `commit`,
    /// it does not wait for an anchor whose retention starts there, which a full disk cannot store.
    pub(in crate::history) fn prune_payload_files(
        &mut self,
        start_slot: Slot,
    ) -> Result<(), StorageError> {
        let mut pruned_names = Vec::new();
        for name in self.shared.disk.list_files()? {
            if let Some(file_slot) = parse_payload_file_name(&name).filter(|it| *it < start_slot)
                && !(start_slot..file_slot + SLOTS_PER_PAYLOAD_FILE)
                    .any(|slot| self.staged.has_payload(slot))
            {
                self.clear_payload_entries(get_chunk_indices(file_slot));
                pruned_names.push(name);
            }
        }
        if !pruned_names.is_empty() {
            self.commit()?;
        }
        Ok(pruned_names.iter().try_for_each(|name| self.shared.disk.remove_file(name))?)
    }

    fn clear_payload_entries(&mut self, chunk_indices: Range<u64>) {
        for index in chunk_indices {
            if self.staged.get_payloads(index) != PayloadEntry::default() {
                *self.staged.edit_payloads(index) = PayloadEntry::default();
            }
        }
    }

    /// Moves the records of periods that have ended to the main file, which closes their own.
    fn move_finished_periods(&mut self) -> Result<(), StorageError> {
        for period in 0..self.staged.manifests.len() as u64 {
            if let Some(entry) = self.staged.manifests[period as usize].record
                && entry.location.file_id != MAIN_FILE_ID
                && self.is_period_finished(period)
                && let Some(bytes) =
                    accept_unavailable(self.get_staged_snapshot().read_period_bytes(period))?
            {
                self.write_period(period, entry.signature_slot, &bytes)?;
            }
        }
        Ok(())
    }

    fn sync_data(&mut self) -> Result<(), StorageError> {
        for file_id in std::mem::take(&mut self.unsynced_file_ids) {
            self.staged.files.get(&file_id).map_or(Ok(()), |file| file.sync())?;
        }
        for file in std::mem::take(&mut self.unsynced_payload_files).into_values() {
            file.sync()?;
        }
        Ok(())
    }

    /// Writes each manifest that changed, and then the anchor: a chunk stays linked to an older anchor,
    /// whereas a newer one can need the new manifests. Both copies are written, one after the other,
    /// so neither a torn write nor later damage to one loses what was published.
    fn write_metadata(&mut self) -> Result<(), StorageError> {
        if self.staged.anchor.is_some() {
            self.staged.extend_manifests(get_period(self.staged.get_anchor_slot()));
        }
        if self.staged.lost_items != self.committed.lost_items {
            self.metadata.write_file(
                &*self.shared.disk,
                LOST_ITEMS_FILE,
                0,
                &self.staged.lost_items,
            )?;
        }
        let is_changed = |(period, manifest): &(Period, &Arc<PeriodManifest>)| {
            let committed = self.committed.manifests.get(*period as usize);
            committed.is_none_or(|committed| !Arc::ptr_eq(committed, manifest))
        };
        let manifests = Vec::from_iter((0..).zip(&self.staged.manifests).filter(is_changed));
        for _ in (0..COPY_COUNT).filter(|_| !manifests.is_empty()) {
            for (period, manifest) in &manifests {
                let sequence = self.manifest_sequences.entry(*period).or_default();
                *sequence += 1;
                let mut record = self.metadata.encode_record(*sequence, manifest);
                record.resize(record.len().next_multiple_of(BLOCK_BYTES), 0);
                assert!(
                    record.len() as u64 <= MANIFEST_RECORD_BYTES,
                    "a manifest has a bounded size"
                );
                self.manifest_file.write_at(get_manifest_offset(*period, *sequence), &record)?;
            }
            self.manifest_file.sync()?;
        }
        if let Some(anchor) = &self.staged.anchor
            && self.committed.anchor.as_ref().is_none_or(|committed| committed.root != anchor.root)
        {
            for _ in 0..COPY_COUNT {
                self.anchor_sequence += 1;
                self.metadata.write_anchor(&*self.shared.disk, self.anchor_sequence, anchor)?;
            }
        }
        self.committed = self.staged.clone();
        Ok(())
    }

    pub(super) fn publish(&mut self) {
        let shared = self.shared.clone();
        let mut published = shared.published.write();
        // Items that readers withdrew during the commit stay withdrawn.
        self.withdraw_items(std::mem::take(&mut published.withdrawn_items));
        published.unproven_coverage =
            self.is_anchor_unproven.then(|| Arc::new(self.staged.clone()));
        let empty_coverage = HistoryCoverage::new(self.staged.options);
        let coverage = if self.is_anchor_unproven { &empty_coverage } else { &self.staged };
        published.coverage = coverage.build_snapshot(published.coverage.get_version() + 1);
        metrics::gauge!("cassowary_history_data_bytes")
            .set(self.free_space.get_end_offset() as f64);
        metrics::gauge!("cassowary_history_retained_anchors")
            .set(self.staged.retained_anchors.len() as f64);
        metrics::gauge!("cassowary_history_unlinked_chunks")
            .set(self.staged.unlinked_indices.len() as f64);
        metrics::counter!("cassowary_history_commits_total").increment(1);
    }
}
