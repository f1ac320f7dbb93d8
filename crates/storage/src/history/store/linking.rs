//! Proves that stored items are on the chain of the current anchor.
//!
//! An item was verified against the anchor of its time. A later anchor from `--checkpoint` can be on
//! another chain, and too far ahead to tell. So no link is stored: each is computed from the item's roots
//! and the current anchor, at each start and whenever the anchor moves.

use std::ops::Range;
use std::sync::Arc;

use cassowary_history::{AnchorData, PeriodRequest, VerifiedRecords, VerifyError, write_roots};
use cassowary_types::constants::{SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};
use cassowary_types::{Period, Root, get_period};

use super::{HistoryStore, ItemKind};
use crate::StorageError;
use crate::history::accept_unavailable;
use crate::history::manifest::{Item, Part};

/// Returns the chunks that the `block_roots` of `anchor` reach.
fn get_recent_chunks(anchor: &AnchorData) -> Range<u64> {
    let slot = anchor.header.slot;
    slot.saturating_sub(SLOTS_PER_PERIOD) / SLOTS_PER_CHUNK..slot / SLOTS_PER_CHUNK + 1
}

impl HistoryStore {
    /// Stages the newer `anchor`, and links to it what only the previous one had proven. A branch
    /// stays valid, because the summaries of `anchor` start with the previous ones.
    pub(super) fn move_anchor(&mut self, anchor: Arc<AnchorData>) -> Result<(), StorageError> {
        let previous_slot = self.staged.get_anchor_slot();
        let first_index =
            self.staged.anchor.replace(anchor.clone()).map_or(0, |it| get_recent_chunks(&it).start);
        self.staged.extend_manifests(get_period(anchor.header.slot));
        self.store_roots(&anchor)?;
        self.link_parts(first_index..self.staged.get_chunk_indices().end, true)?;
        self.schedule_payload_check(previous_slot..previous_slot + SLOTS_PER_CHUNK);
        self.check_periods(get_period(previous_slot))
    }

    /// Stores the roots of the `block_roots` of `anchor`, which later anchors overwrite.
    pub(super) fn store_roots(&mut self, anchor: &AnchorData) -> Result<(), StorageError> {
        for index in get_recent_chunks(anchor) {
            let has_roots = |part: &Part| {
                part.summary.is_whole()
                    && anchor.get_recent_root(part.summary.end_slot - 1)
                        == Some(part.summary.last_root)
            };
            let whole_part = self.staged.iter_parts_of(index).find(|part| has_roots(part));
            if let Some(root) = whole_part.map(|part| part.summary.root) {
                self.staged.set_chunk_root(index, root);
                continue;
            }
            let stored_roots = self.get_staged_snapshot().read_chunk_roots(index)?;
            let mut roots = stored_roots.clone();
            roots.insert_anchor(index, anchor);
            if roots != stored_roots {
                let mut bytes = Vec::new();
                write_roots(&mut bytes, &roots.0);
                self.staged.edit_entry(index).roots =
                    self.write_item(ItemKind::Roots, index, false, &[&bytes])?;
                self.has_replaced_items = true;
            }
            if let Some(root) = roots.compute_root() {
                self.staged.set_chunk_root(index, root);
            }
        }
        Ok(())
    }

    /// Returns the root of the chunk of `part` on its chain, if all block roots are known.
    pub(super) fn compute_chunk_root(&mut self, part: &Part) -> Result<Option<Root>, StorageError> {
        if part.summary.is_whole() {
            return Ok(Some(part.summary.root));
        }
        let (snapshot, index) = (self.get_staged_snapshot(), part.summary.get_index());
        let mut roots = snapshot.read_chunk_roots(index)?;
        Ok(snapshot.insert_part_roots(&mut roots, part)?.then(|| roots.compute_root()).flatten())
    }

    /// Returns whether the anchor proves `part`. One that ends after the anchor is proven up to its slot.
    pub(super) fn is_part_linked(&mut self, part: &Part) -> Result<bool, StorageError> {
        let (summary, index) = (&part.summary, part.summary.get_index());
        let anchor = self.staged.anchor.clone();
        let Some(anchor) = anchor.filter(|it| summary.first_slot <= it.header.slot) else {
            return Ok(false);
        };
        if anchor.get_recent_root(index * SLOTS_PER_CHUNK).is_none() {
            let root = self.compute_chunk_root(part)?;
            let root = root.filter(|root| self.staged.find_branch(index, *root).is_some());
            return Ok(root.inspect(|root| self.staged.set_chunk_root(index, *root)).is_some());
        }
        // A block root commits to all earlier ones.
        if let Some(root) = anchor.get_recent_root(summary.end_slot - 1) {
            return Ok(root == summary.last_root);
        }
        let snapshot = self.get_staged_snapshot();
        let layout =
            accept_unavailable(snapshot.open_records(part).and_then(|it| it.read_layout()))?;
        Ok(layout.is_some_and(|layout| layout.get_root_at(anchor.header.slot) == anchor.root))
    }

    /// Computes the links of the parts of the chunks `indices`, or only of the unlinked ones.
    pub(super) fn link_parts(
        &mut self,
        indices: Range<u64>,
        includes_linked: bool,
    ) -> Result<(), StorageError> {
        for index in indices {
            for position in 0..self.staged.get_stored_parts(index).len() {
                let part = &self.staged.get_stored_parts(index)[position];
                if part.is_linked && !includes_linked {
                    continue;
                }
                let part = part.clone();
                let is_linked = self.is_part_linked(&part)?;
                if is_linked != part.is_linked {
                    self.staged.set_link(index, position, is_linked);
                    if is_linked && part.has_records() {
                        self.handle_linked_part(&part);
                    }
                }
            }
        }
        Ok(())
    }

    /// Stores `records`, the answer to `HistoryReader::find_link_chunk` under the distant `anchor`, so that no
    /// slot loses its link in the move to `anchor`. Fails if it shows that to be of another chain.
    pub fn put_link(
        &mut self,
        anchor: &AnchorData,
        records: &VerifiedRecords,
    ) -> Result<(), StorageError> {
        if let Some(stored) = &self.staged.anchor
            && records.get_slot_root(stored.header.slot).is_some_and(|root| root != stored.root)
        {
            return Err(StorageError::ConflictingHistory {
                stored: stored.root,
                given: anchor.root,
            });
        }
        self.put_records(records)
    }

    /// Invalidates the records from `first_period` on that are damaged or of another chain. The anchor
    /// has the committee and the best update of every period up to its own.
    pub(super) fn check_periods(&mut self, first_period: Period) -> Result<(), StorageError> {
        let snapshot = self.get_staged_snapshot();
        for (period, manifest) in
            (0..).zip(&snapshot.coverage.manifests).skip(first_period as usize)
        {
            let request = PeriodRequest { period, signature_slot: manifest.signature_slot };
            if let (Some(anchor), Some(location)) =
                (&snapshot.coverage.anchor, manifest.record.get_location())
                && let Some(record) = accept_unavailable(snapshot.read_period(period))?
                && let Err(VerifyError::Invalid(_)) = anchor.verify_period_roots(request, &record)
            {
                snapshot.shared.invalidate(Item::Data { period, location });
            }
        }
        self.apply_invalidations();
        Ok(())
    }
}
