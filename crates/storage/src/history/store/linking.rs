//! Proves that stored items are on the chain of the current anchor.
//!
//! An item was verified against the anchor of its time. A later anchor from `--checkpoint` can be on
//! another chain, and too far ahead to tell. So no link is stored or inherited: each is computed from
//! the item's bytes and the current anchor, at each start and whenever the anchor moves.

use std::collections::BTreeSet;

use cassowary_history::{
    AnchorData, CHUNKS_PER_PERIOD, ChunkBranch, ChunkLayout, MAX_CHUNK_LAYOUT_BYTES, PeriodRecord,
    PeriodRequest, VerifyError,
};
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::merkle::fold_branch;
use cassowary_types::{Decode, Period, Root, Slot};

use super::HistoryStore;
use crate::StorageError;
use crate::history::manifest::{ChunkEntry, Item};
use crate::history::payload_file::{PayloadFile, is_envelope_of_block};
use crate::history::snapshot::read_location;
use crate::history::suffix::get_suffix_file_name;
use crate::history::{HistoryCoverage, accept_unavailable};

impl HistoryCoverage {
    /// Returns the known branch of chunk `index`, if it leads from `root` to the anchor's summary.
    fn find_branch(&self, index: u64, root: Root) -> Option<ChunkBranch> {
        let period = index / CHUNKS_PER_PERIOD;
        let summary_root = self.anchor.as_ref()?.get_summary(period)?.block_summary_root;
        let branch = self.get_manifest(period)?.tree.get_branch(index)?;
        (fold_branch(root, &branch, index % CHUNKS_PER_PERIOD) == summary_root).then_some(branch)
    }

    /// Returns the branch of chunk `index` in the anchor's chain.
    pub(in crate::history) fn get_branch(&self, index: u64) -> Option<ChunkBranch> {
        let tree = &self.get_manifest(index / CHUNKS_PER_PERIOD)?.tree;
        self.find_branch(index, tree.get_chunk_root(index)?)
    }

    /// Returns whether `anchor` proves chunk `index`, whose slots have the block roots `slot_roots`.
    /// After a crash a chunk can end later than the anchor, and is then proven up to its slot.
    fn link_chunk(&mut self, anchor: &AnchorData, index: u64, slot_roots: &[Root]) -> bool {
        let start_slot = index * SLOTS_PER_CHUNK;
        let agrees = |(slot, root): (Slot, &Root)| {
            anchor.get_recent_root(slot).is_none_or(|recent_root| recent_root == *root)
        };
        if !(start_slot..).zip(slot_roots).all(agrees) {
            return false;
        }
        if anchor.get_recent_root(start_slot).is_some() {
            return true;
        }
        let get_stored_root = |slot: Slot| slot_roots.get((slot - start_slot) as usize).copied();
        let root = anchor.compute_chunk_root(index, |slot| {
            get_stored_root(slot).or_else(|| self.get_retained_root(slot))
        });
        let Some(root) = root.filter(|root| self.find_branch(index, *root).is_some()) else {
            return false;
        };
        self.record_chunk_root(index, root);
        true
    }

    pub(super) fn record_chunk_root(&mut self, index: u64, root: Root) {
        let period = index / CHUNKS_PER_PERIOD;
        if self.get_manifest(period).and_then(|it| it.tree.get_chunk_root(index)) != Some(root) {
            self.edit_manifest(period).tree.insert(index, root, &[]);
        }
    }
}

impl HistoryStore {
    /// Returns the block root of each slot of `entry`, or withdraws it if it is damaged.
    fn read_slot_roots(&mut self, entry: &ChunkEntry) -> Result<Option<Vec<Root>>, StorageError> {
        let range = 0..MAX_CHUNK_LAYOUT_BYTES.min(entry.body_length as usize);
        let tag = Item::get_chunk_tag(entry.index);
        let bytes = read_location(&self.staged, entry.location, tag, range)?;
        let layout = bytes.and_then(|bytes| ChunkLayout::decode(entry.get_request(), &bytes).ok());
        if layout.is_none() {
            self.withdraw_damaged_items(vec![entry.get_item()]);
        }
        Ok(layout.map(|layout| layout.get_slot_roots()))
    }

    /// Links those of the unlinked chunks in `indices` that the anchor proves.
    pub(super) fn link_chunks(
        &mut self,
        indices: impl std::ops::RangeBounds<u64>,
    ) -> Result<(), StorageError> {
        let Some(anchor) = self.staged.anchor.clone() else { return Ok(()) };
        for index in Vec::from_iter(self.staged.unlinked_indices.range(indices).copied()) {
            if let Some(entry) = self.staged.get_stored_chunk(index).cloned()
                && let Some(slot_roots) = self.read_slot_roots(&entry)?
                && self.staged.link_chunk(&anchor, index, &slot_roots)
            {
                self.staged.unlinked_indices.remove(&index);
            }
        }
        Ok(())
    }

    /// Withdraws the records from `first_period` on that are damaged or of another chain. The anchor
    /// has the committee and the best update of every period up to its own.
    pub(super) fn check_periods(&mut self, first_period: Period) -> Result<(), StorageError> {
        let Some(anchor) = self.staged.anchor.clone() else { return Ok(()) };
        let mut items = Vec::new();
        for (period, manifest) in (0..).zip(&self.staged.manifests).skip(first_period as usize) {
            let Some(entry) = manifest.record else { continue };
            let (tag, range) =
                (Item::get_period_tag(period), entry.location.extent.get_full_range());
            let bytes = read_location(&self.staged, entry.location, tag, range)?;
            let record = bytes.and_then(|bytes| PeriodRecord::from_ssz_bytes(&bytes).ok());
            let request = PeriodRequest { period, signature_slot: entry.signature_slot };
            let result = record.map(|record| anchor.verify_period_roots(request, &record));
            if matches!(result, None | Some(Err(VerifyError::Invalid(_)))) {
                items.push(Item::Period(period, entry.location));
            }
        }
        self.withdraw_damaged_items(items);
        Ok(())
    }

    /// Lists the suffixes that cannot be served, and the payloads that the others lack. A damaged file is
    /// reported once, and stays as an empty one, so that its chunk is still fetched after a restart.
    pub(in crate::history) fn check_suffixes(&mut self) -> Result<(), StorageError> {
        let (snapshot, mut broken_slots) = (self.get_staged_snapshot(), BTreeSet::new());
        let mut payload_slots = Vec::new();
        for first_slot in snapshot.coverage.suffix_slots.iter().copied() {
            if let Some(records) = accept_unavailable(snapshot.read_suffix(first_slot))? {
                payload_slots.extend(snapshot.list_missing_suffix_payloads(&records)?);
                continue;
            }
            let index = first_slot / SLOTS_PER_CHUNK;
            broken_slots.insert(first_slot);
            let file = snapshot.shared.disk.open_file(&get_suffix_file_name(first_slot))?;
            // A crash can tear the suffix of the anchor's chunk, which the next archive rewrites.
            if index < snapshot.coverage.get_anchor_slot() / SLOTS_PER_CHUNK
                && file.get_length()? > 0
                && snapshot.read_suffix_file(first_slot)?.is_none()
            {
                snapshot.shared.report_damage(format_args!("Suffix({first_slot})"));
                file.set_length(0)?;
            }
        }
        self.staged.broken_suffix_slots = broken_slots;
        self.staged.lost_items.payload_slots.extend(payload_slots);
        Ok(())
    }

    /// Withdraws the payloads after the first `checked_slot_count` slots of `entry` that are not those of
    /// its blocks, as after `keep_payloads` or the replacement of another chain's chunk.
    pub(super) fn check_payloads(
        &mut self,
        entry: &ChunkEntry,
        checked_slot_count: u16,
    ) -> Result<(), StorageError> {
        let slots = entry.get_request().get_slots();
        let unchecked_slots = slots.clone().skip(checked_slot_count.into());
        let stored_slots =
            Vec::from_iter(unchecked_slots.filter(|it| self.staged.has_payload(*it)));
        if stored_slots.is_empty() {
            return Ok(());
        }
        let Some(slot_roots) = self.read_slot_roots(entry)? else { return Ok(()) };
        let (file, mut items) = (PayloadFile::open(&*self.shared.disk, slots.start)?, Vec::new());
        for slot in stored_slots {
            let root = slot_roots[(slot - slots.start) as usize];
            match file.read(slot)? {
                Some(envelope) if is_envelope_of_block(&envelope, root) => continue,
                Some(_) => {}
                None => self.shared.report_damage(Item::Payload(slot)),
            }
            items.push(Item::Payload(slot));
        }
        self.withdraw_items(items);
        Ok(())
    }
}
