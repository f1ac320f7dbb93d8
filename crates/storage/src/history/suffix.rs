//! The blocks that a node has finalized in a chunk whose earlier blocks it lacks, as in that of its join.
//!
//! They cannot form a chunk, and the chain store can only drop its oldest blocks. So they move to a
//! file of their own, which answers for their slots until the chunk is stored.

use std::ops::Range;
use std::sync::Arc;

use cassowary_history::BlockOutline;
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::{BeaconBlockHeader, FieldRoots, Root, SignedBeaconBlock, Slot, TreeHash};

use super::metadata::Metadata;
use super::snapshot::Snapshot;
use super::{HistoryCoverage, HistoryError, HistoryReader, accept_unavailable};
use crate::StorageError;

const NAME_PREFIX: &str = "chunk-suffix-";

/// A suffix file holds a list of these, in slot order.
#[derive(ssz_derive::Encode, ssz_derive::Decode)]
pub struct SuffixRecord {
    pub block: SignedBeaconBlock,
    /// Of the block's post-state.
    pub field_roots: Vec<Root>,
}

/// What proofs need of a linked suffix. It has at least one block.
pub struct Suffix {
    pub outlines: Vec<BlockOutline>,
    pub roots: Vec<Root>,
    field_roots: Vec<Vec<Root>>,
}

impl Suffix {
    /// Returns the row of the last block at or before `slot`, which the suffix contains.
    pub fn get_row(&self, slot: Slot) -> usize {
        self.outlines.partition_point(|it| it.header.message.slot <= slot).saturating_sub(1)
    }

    /// Returns the root of the last block at or before `slot`, or `None` before the suffix.
    pub fn get_slot_root(&self, slot: Slot) -> Option<Root> {
        (self.outlines[0].header.message.slot <= slot).then(|| self.roots[self.get_row(slot)])
    }

    /// Returns the row of the block in `slot`. `NotFound` for a skipped slot.
    pub fn get_block_row(&self, slot: Slot) -> Result<usize, HistoryError> {
        Some(self.get_row(slot))
            .filter(|row| self.outlines[*row].header.message.slot == slot)
            .ok_or(HistoryError::NotFound("the slot was skipped"))
    }

    pub fn find_block(&self, root: Root) -> Option<(BeaconBlockHeader, FieldRoots)> {
        let row = self.roots.iter().position(|it| *it == root)?;
        Some((self.outlines[row].header.message, self.field_roots[row].as_slice().try_into().ok()?))
    }
}

pub fn get_suffix_file_name(first_slot: Slot) -> String {
    format!("{NAME_PREFIX}{first_slot}")
}

/// Returns the slot of the first block in the file `name`, or `None` for another file.
pub fn parse_suffix_file_name(name: &str) -> Option<Slot> {
    name.strip_prefix(NAME_PREFIX)?.parse().ok()
}

impl HistoryCoverage {
    /// Returns whether `slot` is verified or in a suffix.
    pub fn is_served(&self, slot: Slot) -> bool {
        self.is_verified(slot) || self.find_suffix(slot).is_some()
    }

    /// Returns the first slot of the suffix that answers for `slot`, which no linked chunk has.
    pub(super) fn find_suffix(&self, slot: Slot) -> Option<Slot> {
        let start_slot = slot - slot % SLOTS_PER_CHUNK;
        let stored_end_slot =
            start_slot + u64::from(self.get_chunk_slot_count(slot / SLOTS_PER_CHUNK));
        let first_slot = (self.suffix_slots.range(start_slot..=slot).copied())
            .rfind(|first_slot| !self.broken_suffix_slots.contains(first_slot));
        first_slot.filter(|_| (stored_end_slot..=self.get_anchor_slot()).contains(&slot))
    }

    /// Drops the suffixes whose chunks are whole and linked.
    pub(super) fn release_suffixes(&mut self) {
        let mut slots = std::mem::take(&mut self.suffix_slots);
        slots.retain(|slot| {
            u64::from(self.get_chunk_slot_count(slot / SLOTS_PER_CHUNK)) < SLOTS_PER_CHUNK
        });
        self.broken_suffix_slots.retain(|slot| slots.contains(slot));
        self.suffix_slots = slots;
    }
}

impl Snapshot<'_> {
    /// Returns the records of the suffix from `first_slot`, or `None` if its file is damaged.
    pub fn read_suffix_file(
        &self,
        first_slot: Slot,
    ) -> Result<Option<Vec<SuffixRecord>>, StorageError> {
        let file = self.shared.disk.open_file(&get_suffix_file_name(first_slot))?;
        let metadata = Metadata { genesis_block_root: self.shared.genesis_block_root };
        Ok(metadata.read_newest([(&*file, 0)])?.map(|stored| stored.value))
    }

    /// Returns the records of the suffix from `first_slot`, if parent roots link them to the anchor's
    /// `block_roots` or to the next chunk.
    pub fn read_suffix(&self, first_slot: Slot) -> Result<Vec<SuffixRecord>, HistoryError> {
        let (anchor, create_error) = (self.get_anchor()?, || self.explain_absence(first_slot));
        let end_slot = (first_slot + 1).next_multiple_of(SLOTS_PER_CHUNK);
        let mut expected_root = match anchor.get_recent_root(anchor.header.slot.min(end_slot - 1)) {
            Some(root) => root,
            None => self.open_chunk_at(end_slot)?.index.get_preceding_header().tree_hash_root(),
        };
        let mut records = self.read_suffix_file(first_slot)?.ok_or_else(create_error)?;
        // The file is written before the anchor that it ends with.
        records.retain(|record| record.block.message.slot <= anchor.header.slot);
        for header in records.iter().rev().map(|record| record.block.message.compute_header()) {
            if header.tree_hash_root() != expected_root {
                return Err(create_error());
            }
            expected_root = header.parent_root;
        }
        let has_first_block = records.first().is_some_and(|it| it.block.message.slot == first_slot);
        has_first_block.then_some(records).ok_or_else(create_error)
    }

    /// Returns the suffix that answers for `slot`, or `None` if there is none or a chunk does.
    pub fn open_suffix(&self, slot: Slot) -> Result<Option<Arc<Suffix>>, HistoryError> {
        let Some(first_slot) = self.coverage.find_suffix(slot) else { return Ok(None) };
        let key = (first_slot, self.get_anchor()?.root);
        let suffix = self.shared.suffixes.get_or_load(first_slot / SLOTS_PER_CHUNK, key, || {
            let records = self.read_suffix(first_slot)?.into_iter();
            let (blocks, field_roots) = records.map(|it| (it.block, it.field_roots)).unzip();
            let outlines = BlockOutline::from_blocks(blocks);
            let roots = outlines.iter().map(|it| it.header.message.tree_hash_root()).collect();
            Ok(Suffix { outlines, roots, field_roots })
        });
        suffix.map(Some)
    }

    /// Returns the slots of `records` whose payloads are included, retained and absent. The first block
    /// is that of the join's checkpoint, whose payload no joiner has.
    pub fn list_missing_suffix_payloads(
        &self,
        records: &[SuffixRecord],
    ) -> Result<Vec<Slot>, StorageError> {
        let mut slots = Vec::new();
        for slot in records.iter().skip(1).map(|record| record.block.message.slot) {
            if slot >= self.coverage.get_payload_backfill_slot()
                && !self.coverage.has_payload(slot)
                && let Some(suffix) = accept_unavailable(self.open_suffix(slot))?.flatten()
                && accept_unavailable(self.is_payload_included(&suffix, slot))? == Some(true)
            {
                slots.push(slot);
            }
        }
        Ok(slots)
    }

    /// Returns whether the child of the block in `slot` of `suffix` includes its payload.
    pub fn is_payload_included(&self, suffix: &Suffix, slot: Slot) -> Result<bool, HistoryError> {
        let row = suffix.get_block_row(slot)?;
        let child_hash = suffix.outlines.get(row + 1).map(|child| child.bid.parent_payload_hash);
        let included_hash = child_hash.or_else(|| {
            let child_chunk = self.coverage.find_child_chunk(slot / SLOTS_PER_CHUNK, slot)?;
            Some(child_chunk.summary.first_parent_payload_hash)
        });
        Ok(included_hash.ok_or(HistoryError::NotYetVerified)?
            == suffix.outlines[row].bid.payload_hash)
    }
}

impl HistoryReader {
    /// Returns whether linked chunks and suffixes hold every block in `slots`.
    pub fn has_blocks(&self, slots: Range<Slot>) -> bool {
        let (snapshot, mut slot) = (self.0.get_snapshot(), slots.start);
        while slot < slots.end {
            slot = match snapshot.get_chunk_at(slot) {
                Ok(entry) => entry.get_request().get_slots().end,
                Err(_) if matches!(snapshot.open_suffix(slot), Ok(Some(_))) => {
                    (slot + 1).next_multiple_of(SLOTS_PER_CHUNK)
                }
                Err(_) => return false,
            };
        }
        true
    }
}
