//! The blocks that a node has finalized in a chunk whose earlier blocks it lacks, as in that of its join.
//!
//! They cannot form a chunk, and the chain store can only drop its oldest blocks. So they move to a
//! file of their own, from which peers catch up and states are replayed until the chunk is stored.

use std::ops::Range;

use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::{SignedBeaconBlock, Slot, TreeHash};

use super::metadata::Metadata;
use super::snapshot::Snapshot;
use super::{HistoryCoverage, HistoryError};
use crate::StorageError;

const NAME_PREFIX: &str = "chunk-suffix-";

pub fn get_suffix_file_name(first_slot: Slot) -> String {
    format!("{NAME_PREFIX}{first_slot}")
}

/// Returns the slot of the first block in the file `name`, or `None` for another file.
pub fn parse_suffix_file_name(name: &str) -> Option<Slot> {
    name.strip_prefix(NAME_PREFIX)?.parse().ok()
}

impl HistoryCoverage {
    /// Returns the first slot of the suffix that contains `slot`.
    fn find_suffix(&self, slot: Slot) -> Option<Slot> {
        self.suffix_slots.range(slot - slot % SLOTS_PER_CHUNK..=slot).next().copied()
    }

    /// Returns whether linked chunks and suffixes hold every block in `slots`.
    pub fn has_blocks(&self, slots: Range<Slot>) -> bool {
        let indices = slots.start / SLOTS_PER_CHUNK..slots.end.div_ceil(SLOTS_PER_CHUNK);
        slots.is_empty()
            || indices.into_iter().all(|index| {
                let start_slot = index * SLOTS_PER_CHUNK;
                let stored_end_slot = start_slot + u64::from(self.get_chunk_slot_count(index));
                stored_end_slot >= slots.end.min(start_slot + SLOTS_PER_CHUNK)
                    || self.find_suffix(slots.start.max(start_slot)).is_some()
            })
    }

    /// Drops the suffixes whose chunks are whole and linked.
    pub(super) fn release_suffixes(&mut self) {
        let mut slots = std::mem::take(&mut self.suffix_slots);
        slots.retain(|slot| {
            u64::from(self.get_chunk_slot_count(slot / SLOTS_PER_CHUNK)) < SLOTS_PER_CHUNK
        });
        self.suffix_slots = slots;
    }
}

impl Snapshot<'_> {
    /// Returns the blocks from `start_slot` to the end of its chunk, if a suffix has them and their
    /// parent roots link them to the next chunk.
    pub fn read_suffix(&self, start_slot: Slot) -> Result<Vec<SignedBeaconBlock>, HistoryError> {
        let create_error = || self.explain_absence(start_slot);
        let first_slot = self.coverage.find_suffix(start_slot).ok_or_else(create_error)?;
        let next_chunk = self.open_chunk_at((start_slot + 1).next_multiple_of(SLOTS_PER_CHUNK))?;
        let file = self.shared.disk.open_file(&get_suffix_file_name(first_slot));
        let file = file.map_err(StorageError::from)?;
        let metadata = Metadata { genesis_block_root: self.shared.genesis_block_root };
        let stored = metadata.read_newest::<Vec<SignedBeaconBlock>>([(&*file, 0)])?;
        let mut blocks = stored.ok_or_else(create_error)?.value;
        blocks.retain(|block| block.message.slot >= start_slot);
        let next_header = next_chunk.index.get_preceding_header();
        let mut expected_root = next_header.tree_hash_root();
        for header in blocks.iter().rev().map(|block| block.message.compute_header()) {
            if header.tree_hash_root() != expected_root {
                return Err(create_error());
            }
            expected_root = header.parent_root;
        }
        if blocks.is_empty() && next_header.slot >= start_slot {
            return Err(create_error());
        }
        Ok(blocks)
    }
}
