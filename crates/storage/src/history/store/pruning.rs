//! Follows the node's stake and free space with its share, and deletes what lies outside it.

use cassowary_history::SlotSet;
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::share::{Segment, get_segment};

use super::HistoryStore;
use crate::history::coverage::get_chunk_slots;
use crate::history::share_policy::{Disposition, PROMISED_SEGMENT_COUNT, ShareUpdate};
use crate::{DiskSpace, StorageError};

impl HistoryStore {
    /// Returns the disk's space, and updates `HistoryCoverage::is_at_reserve`.
    pub fn measure_space(&mut self) -> Result<Option<DiskSpace>, StorageError> {
        let space = self.shared.disk.measure_space()?;
        let is_at_reserve = space.is_some_and(DiskSpace::is_at_reserve);
        if std::mem::replace(&mut self.staged.is_at_reserve, is_at_reserve) != is_at_reserve {
            self.commit()?;
        }
        Ok(space)
    }

    /// Applies `update` and the disk's free space to the share, and returns that space. It has no effect on the share
    /// of a directory for which `RetentionOptions::apply` has not run.
    pub fn update_share(&mut self, update: ShareUpdate) -> Result<Option<DiskSpace>, StorageError> {
        let (stored, space) = (self.staged.shares, self.measure_space()?);
        if stored.is_unseeded() {
            return Ok(space);
        }
        let (mut policy, anchor_slot) = (stored, self.staged.get_anchor_slot());
        let end_slot = self.staged.get_chunk_indices().end * SLOTS_PER_CHUNK;
        policy.apply_update(update, anchor_slot, end_slot);
        if space.is_none_or(DiskSpace::has_recovered) {
            policy.first_declined_segment = Segment::MAX;
        } else if space.is_some_and(DiskSpace::is_at_reserve) && !policy.is_full() {
            policy.first_declined_segment = get_segment(anchor_slot) + PROMISED_SEGMENT_COUNT;
        }
        if policy != stored {
            policy.write(&*self.shared.disk, self.metadata)?;
            // Segments that were kept for want of an update may have expired.
            (self.staged.shares, self.pruned_slot) = (policy, 0);
            self.commit()?;
        }
        Ok(space)
    }

    /// Deletes the blocks that a forced retention has expired, the surplus in `released_segments`, and what
    /// awaits a promise in `promised_segments`. Both are in ascending order.
    pub fn prune(
        &mut self,
        released_segments: &[Segment],
        promised_segments: &[Segment],
    ) -> Result<(), StorageError> {
        let is_deleted = |segment, disposition| match disposition {
            Disposition::Kept => false,
            Disposition::Surplus => released_segments.binary_search(&segment).is_ok(),
            Disposition::AwaitingPromise => promised_segments.binary_search(&segment).is_ok(),
            Disposition::Expired => true,
        };
        // The chain store uses the payloads from its finalized block on.
        let end_segment =
            get_segment(self.finalized_slot).min(self.staged.get_finalized_segments().end);
        let staged = &self.staged;
        let payload_segments = Vec::from_iter((0..end_segment).filter(|segment| {
            staged.has_any_payload(*segment)
                && is_deleted(*segment, staged.classify_payloads(get_chunk_slots(*segment)))
        }));
        let block_segments = Vec::from_iter((0..end_segment).filter(|segment| {
            staged.has_any_block(*segment) && is_deleted(*segment, staged.classify_blocks(*segment))
        }));
        if self.is_anchor_unproven || payload_segments.is_empty() && block_segments.is_empty() {
            return Ok(());
        }
        // Nothing may list these payloads again between the commit and the removal of their files.
        self.check_payloads()?;
        for segment in &payload_segments {
            self.set_payload_slots(*segment, SlotSet::default(), SlotSet::default());
        }
        for (kind, segments) in [("payloads", &payload_segments), ("blocks", &block_segments)] {
            metrics::counter!("cassowary_history_pruned_segments_total", "kind" => kind)
                .increment(segments.len() as u64);
        }
        self.remove_blocks(block_segments)?;
        self.shared
            .payloads
            .remove_segments(|slot| payload_segments.binary_search(&get_segment(slot)).is_ok())?;
        Ok(())
    }
}
