//! The block roots of a chunk that no single part has.
//!
//! A proof against a checkpoint needs the roots of the 8,192 slots before it, and one for a slot needs all
//! 256 of its chunk. They can be of an earlier anchor's chain, so each tree that is built from them is
//! compared with the checkpoint's state or the current anchor's summary.

use cassowary_history::{AnchorData, CHUNK_DEPTH, CHUNKS_PER_PERIOD};
use cassowary_types::Root;
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::merkle::merkleize;

use super::accept_unavailable;
use super::coverage::get_chunk_slots;
use super::manifest::Part;
use super::snapshot::Snapshot;
use crate::StorageError;

/// The block root of each slot of a chunk, or zero where it is unknown.
#[derive(Clone, PartialEq, Eq)]
pub struct ChunkRoots(pub Vec<Root>);

impl ChunkRoots {
    /// Replaces the roots of chunk `index` that `anchor` has.
    pub fn insert_anchor(&mut self, index: u64, anchor: &AnchorData) {
        for (slot, root) in get_chunk_slots(index).zip(&mut self.0) {
            *root = anchor.get_recent_root(slot).unwrap_or(*root);
        }
    }

    /// Returns `None` if a root is unknown.
    pub fn compute_root(&self) -> Option<Root> {
        (!self.0.contains(&Root::ZERO)).then(|| merkleize(&self.0, CHUNK_DEPTH))
    }
}

impl Snapshot<'_> {
    /// Replaces the `roots` that `part` has. Returns false if its records are damaged.
    pub fn insert_part_roots(
        &self,
        roots: &mut ChunkRoots,
        part: &Part,
    ) -> Result<bool, StorageError> {
        let part_roots = self
            .open_records(part)
            .and_then(|chunk| chunk.read_slot_roots(part.summary.get_slots()));
        let Some(part_roots) = accept_unavailable(part_roots)? else { return Ok(false) };
        let offset = (part.summary.first_slot % SLOTS_PER_CHUNK) as usize;
        roots.0[offset..][..part_roots.len()].copy_from_slice(&part_roots);
        Ok(true)
    }

    /// Returns the roots that the items of chunk `index` have. Linked parts take precedence.
    pub fn read_chunk_roots(&self, index: u64) -> Result<ChunkRoots, StorageError> {
        let mut roots = ChunkRoots(vec![Root::ZERO; SLOTS_PER_CHUNK as usize]);
        let Some(entry) = self.coverage.get_entry(index) else { return Ok(roots) };
        for part in entry.parts.iter().filter(|part| !part.is_linked) {
            self.insert_part_roots(&mut roots, part)?;
        }
        let bytes =
            entry.roots.get_location().map(|it| self.read_item(index / CHUNKS_PER_PERIOD, it));
        let bytes = accept_unavailable(bytes.transpose())?.flatten().unwrap_or_default();
        for (root, stored) in roots.0.iter_mut().zip(bytes.as_chunks().0.iter().map(Root::from)) {
            *root = if stored.is_zero() { *root } else { stored };
        }
        for part in entry.parts.iter().filter(|part| part.is_linked) {
            self.insert_part_roots(&mut roots, part)?;
        }
        Ok(roots)
    }
}
