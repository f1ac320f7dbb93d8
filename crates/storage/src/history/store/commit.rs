//! The commit: sync the data, record it in the manifest, sync, publish, and only then delete.

use std::collections::BTreeSet;
use std::sync::Arc;

use cassowary_types::Period;

use super::{HistoryStore, SHARED_FILE_IDS, get_data_file_name};
use crate::StorageError;
use crate::history::metadata::COPY_COUNT;
use crate::history::{HistoryCoverage, accept_unavailable};

impl HistoryStore {
    pub fn commit(&mut self) -> Result<(), StorageError> {
        if std::mem::replace(&mut self.has_failed_commit, true) {
            return Err(std::io::Error::other("an earlier history commit failed").into());
        }
        self.apply_invalidations();
        self.repair_records()?;
        self.move_finished_periods()?;
        self.staged.anchor.clone().map_or(Ok(()), |anchor| self.store_committee(&anchor))?;
        self.check_payloads()?;
        self.apply_invalidations();
        for file_id in std::mem::take(&mut self.unsynced_file_ids) {
            self.staged.files[&file_id].sync()?;
        }
        self.write_metadata()?;
        self.has_failed_commit = false;

        if self.temporary_file.1 > 0 {
            self.temporary_file = (self.temporary_file.0 + 1, 0);
        }
        let mut unused_file_ids = BTreeSet::new();
        if std::mem::take(&mut self.has_replaced_items) {
            self.find_free_space();
            unused_file_ids
                .extend(self.staged.files.keys().filter(|id| !SHARED_FILE_IDS.contains(id)));
            self.staged
                .iter_locations()
                .for_each(|(_, it)| _ = unused_file_ids.remove(&it.file_id));
            self.staged.files.retain(|file_id, _| !unused_file_ids.contains(file_id));
        }
        self.publish();
        for file_id in unused_file_ids {
            self.shared.disk.remove_file(&get_data_file_name(file_id))?;
        }
        self.delete_payloads()
    }

    /// Commits if reads have found damage, which records it and rebuilds what needs no peer.
    pub fn commit_invalidations(&mut self) -> Result<(), StorageError> {
        let is_needed = !self.shared.published.read().invalidated_items.is_empty();
        if is_needed { self.commit() } else { Ok(()) }
    }

    /// Reads both copies of the manifest, and restores them from memory if one is damaged.
    pub fn scrub_manifest(&mut self) -> Result<(), StorageError> {
        if self.has_failed_commit || !self.manifest_log.find_damage(&*self.shared.disk)? {
            return Ok(());
        }
        tracing::warn!("restoring a damaged copy of the history manifest");
        // Both copies must be complete before either is truncated.
        self.staged.changed_periods.extend(0..self.staged.manifests.len() as Period);
        self.commit()
    }

    /// Moves the records of periods that have ended out of their temporary files.
    fn move_finished_periods(&mut self) -> Result<(), StorageError> {
        for period in 0..self.staged.manifests.len() as Period {
            let manifest = &self.staged.manifests[period as usize];
            let signature_slot = manifest.signature_slot;
            if let Some(location) = manifest.record.get_location()
                && !SHARED_FILE_IDS.contains(&location.file_id)
                && self.is_period_finished(period)
                && let Some(bytes) =
                    accept_unavailable(self.get_staged_snapshot().read_item(period, location))?
            {
                self.write_period(period, signature_slot, &bytes)?;
            }
        }
        Ok(())
    }

    /// Writes the manifest, and then the anchor: a part stays linked to an older anchor, whereas a newer
    /// one can need the new manifest. Both have two copies, which are written one after the other, so
    /// neither a torn write nor later damage to one loses what was published.
    fn write_metadata(&mut self) -> Result<(), StorageError> {
        let changed_periods = std::mem::take(&mut self.staged.changed_periods);
        self.manifest_log.commit(&self.staged.manifests, &changed_periods)?;
        if let Some(anchor) = &self.staged.anchor
            && self.committed_anchor_root.replace(anchor.root) != Some(anchor.root)
        {
            let (disk, manifest_sequence) = (&*self.shared.disk, self.manifest_log.sequence);
            for _ in 0..COPY_COUNT {
                self.anchor_sequence += 1;
                self.metadata.write_anchor(
                    disk,
                    self.anchor_sequence,
                    manifest_sequence,
                    anchor,
                )?;
            }
        }
        Ok(())
    }

    pub(super) fn publish(&mut self) {
        let shared = self.shared.clone();
        let mut published = shared.published.write();
        // Items that readers invalidated during the commit stay invalidated.
        self.invalidate_items(std::mem::take(&mut published.invalidated_items));
        published.unproven_coverage =
            self.is_anchor_unproven.then(|| Arc::new(self.staged.clone()));
        let mut empty_coverage =
            HistoryCoverage::new(self.staged.history_slots, self.staged.shares);
        empty_coverage.is_at_reserve = self.staged.is_at_reserve;
        let coverage = if self.is_anchor_unproven { &empty_coverage } else { &self.staged };
        published.coverage = coverage.build_snapshot(published.coverage.get_version() + 1);
        drop(published);
        let data_bytes: u64 = self.free_space.values().map(|it| it.get_end_offset()).sum();
        let masks = (0..self.staged.manifests.len() as Period).map(|it| self.staged.get_masks(it));
        metrics::gauge!("cassowary_history_data_bytes").set(data_bytes as f64);
        metrics::gauge!("cassowary_history_unlinked_chunks")
            .set(masks.map(|masks| masks.unlinked_part_count).sum::<u32>());
        metrics::counter!("cassowary_history_commits_total").increment(1);
    }
}
