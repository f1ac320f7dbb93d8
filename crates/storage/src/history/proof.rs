//! Builds history records against any finalized checkpoint.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use cassowary_history::{BlockOutline, CHUNK_DEPTH, CHUNKS_PER_PERIOD, get_root_prefix};
use cassowary_light_client::{BlockProof, ChildProof, HistoryRecord, SlotPosition};
use cassowary_types::constants::{
    BLOCK_ROOTS_FIELD, HISTORICAL_SUMMARIES_FIELD, SLOTS_PER_CHUNK, SLOTS_PER_PERIOD,
    STATE_FIELD_COUNT,
};
use cassowary_types::merkle::{MerkleTree, get_zero_root, pack_u64};
use cassowary_types::{BeaconBlockHeader, PayloadStatus, Root, Slot, get_period};

use super::HistoryError::{self, NotYetVerified};
use super::coverage::get_chunk_slots;
use super::open_chunk::OpenChunk;
use super::snapshot::Snapshot;

/// The Merkle trees of a finalized checkpoint's state, as far as proofs need them.
pub struct TrustedState {
    pub header: BeaconBlockHeader,
    pub field_tree: MerkleTree,
    summaries_tree: MerkleTree,
    block_roots_root: Root,
    /// Built on first use, because it can need chunks that other proofs do not.
    block_roots: OnceLock<BlockRootsTrees>,
}

/// A state's `block_roots`: a ring of 31 whole chunks, and one in which the state's newest slots
/// have replaced the first of its oldest.
struct BlockRootsTrees {
    chunk_roots: MerkleTree,
    mixed_chunk: MerkleTree,
}

impl Snapshot<'_> {
    /// Returns the state of the finalized checkpoint block `root`.
    pub fn get_trusted_state(&self, root: Root) -> Result<Arc<TrustedState>, HistoryError> {
        let key = [root, self.get_anchor()?.root];
        self.shared.trusted_states.get_or_load(get_root_prefix(root), key, || {
            let (header, field_roots) = self.find_checkpoint(root)?;
            Ok(TrustedState {
                header,
                field_tree: MerkleTree::new(&field_roots, STATE_FIELD_COUNT.ilog2() as usize),
                summaries_tree: self.get_anchor()?.compute_summaries_tree(header.slot),
                block_roots_root: field_roots[BLOCK_ROOTS_FIELD],
                block_roots: OnceLock::new(),
            })
        })
    }

    fn explain_missing_root(&self, slot: Slot) -> HistoryError {
        match self.explain_absence(slot) {
            NotYetVerified => HistoryError::UnverifiedProofSlot(slot),
            error => error,
        }
    }

    /// Returns the block root of each of `slots`, which lie in one chunk.
    fn get_slot_roots(&self, slots: Range<Slot>) -> Result<Vec<Root>, HistoryError> {
        let anchor = self.get_anchor()?;
        let stored_roots = match anchor.get_recent_root(slots.start) {
            None => self.read_chunk_roots(slots.start / SLOTS_PER_CHUNK)?.0,
            Some(_) => Vec::new(),
        };
        let get_root = |slot: Slot| {
            (anchor.get_recent_root(slot))
                .or_else(|| stored_roots.get((slot % SLOTS_PER_CHUNK) as usize).copied())
                .filter(|root| !root.is_zero())
                .ok_or_else(|| self.explain_missing_root(slot))
        };
        slots.map(get_root).collect()
    }

    fn get_block_roots_trees<'a>(
        &self,
        state: &'a TrustedState,
    ) -> Result<&'a BlockRootsTrees, HistoryError> {
        if let Some(trees) = state.block_roots.get() {
            return Ok(trees);
        }
        let (slot, newest_index) = (state.header.slot, state.header.slot / SLOTS_PER_CHUNK);
        let mut mixed_roots = self.get_slot_roots(newest_index * SLOTS_PER_CHUNK..slot)?;
        if let Some(oldest_index) = newest_index.checked_sub(CHUNKS_PER_PERIOD) {
            let oldest_slots = slot - SLOTS_PER_PERIOD..(oldest_index + 1) * SLOTS_PER_CHUNK;
            mixed_roots.extend(self.get_slot_roots(oldest_slots)?);
        }
        let mixed_chunk = MerkleTree::new(&mixed_roots, CHUNK_DEPTH);
        let mut chunk_roots = [get_zero_root(CHUNK_DEPTH); CHUNKS_PER_PERIOD as usize];
        chunk_roots[(newest_index % CHUNKS_PER_PERIOD) as usize] = mixed_chunk.get_root();
        for index in newest_index.saturating_sub(CHUNKS_PER_PERIOD - 1)..newest_index {
            let root = self.coverage.get_chunk_root(index);
            chunk_roots[(index % CHUNKS_PER_PERIOD) as usize] =
                root.ok_or_else(|| self.explain_missing_root(index * SLOTS_PER_CHUNK))?;
        }
        let chunk_roots = MerkleTree::new(&chunk_roots, CHUNKS_PER_PERIOD.ilog2() as usize);
        // The stored roots can be of another chain.
        if chunk_roots.get_root() != state.block_roots_root {
            return Err(NotYetVerified);
        }
        Ok(state.block_roots.get_or_init(|| BlockRootsTrees { chunk_roots, mixed_chunk }))
    }

    /// Returns the first `length` nodes of the branch of `slot`, which lies in `chunk`.
    fn compute_branch(
        &self,
        state: &TrustedState,
        chunk: &OpenChunk,
        slot: Slot,
        position: SlotPosition,
        length: usize,
    ) -> Result<Vec<Root>, HistoryError> {
        let (index, period) = (slot / SLOTS_PER_CHUNK, get_period(slot));
        let (leaf_index, ring_index) =
            ((slot % SLOTS_PER_CHUNK) as usize, index % CHUNKS_PER_PERIOD);
        let mut branch = Vec::with_capacity(length.max(CHUNK_DEPTH));
        if position.is_in_block_roots()
            && ring_index == state.header.slot / SLOTS_PER_CHUNK % CHUNKS_PER_PERIOD
        {
            branch.extend(self.get_block_roots_trees(state)?.mixed_chunk.iter_branch(leaf_index));
        } else if chunk.part.summary.is_whole() {
            chunk.append_branch(slot, &mut branch)?;
        } else {
            let tree = MerkleTree::new(&self.get_slot_roots(get_chunk_slots(index))?, CHUNK_DEPTH);
            // The stored roots can be of another chain.
            if self.coverage.get_chunk_root(index) != Some(tree.get_root()) {
                return Err(NotYetVerified);
            }
            branch.extend(tree.iter_branch(leaf_index));
        }
        if length > CHUNK_DEPTH && position.is_in_block_roots() {
            branch.extend(
                self.get_block_roots_trees(state)?.chunk_roots.iter_branch(ring_index as usize),
            );
            branch.extend(state.field_tree.iter_branch(BLOCK_ROOTS_FIELD));
        } else if length > CHUNK_DEPTH {
            branch.extend(self.coverage.get_branch(index).ok_or(NotYetVerified)?);
            branch.extend(self.get_anchor()?.get_summary_branch(period).ok_or(NotYetVerified)?);
            branch.extend(state.summaries_tree.iter_branch(period as usize));
            branch.push(pack_u64(get_period(state.header.slot)));
            branch.extend(state.field_tree.iter_branch(HISTORICAL_SUMMARIES_FIELD));
        }
        branch.truncate(length);
        Ok(branch)
    }

    /// Proves `child`, which lies in `chunk`, up to its parent's branch at `parent_position`.
    fn prove_child(
        &self,
        state: &TrustedState,
        chunk: &OpenChunk,
        child: &BlockOutline,
        parent_position: SlotPosition,
    ) -> Result<ChildProof, HistoryError> {
        let header = child.header;
        let branch = match SlotPosition::new(header.slot, state.header.slot) {
            Some(position) => self.compute_branch(
                state,
                chunk,
                header.slot,
                position,
                position.get_merge_height(parent_position),
            )?,
            None => Vec::new(),
        };
        Ok(ChildProof { header, branch, bid: child.bid, bid_branch: child.nodes.get_bid_branch() })
    }

    /// Returns the record of each of `slots` against `trusted_root`, by default the anchor.
    pub fn prove_slots(
        &self,
        slots: Range<Slot>,
        trusted_root: Option<Root>,
    ) -> Result<Vec<HistoryRecord>, HistoryError> {
        let anchor = self.get_anchor()?;
        let root = trusted_root.unwrap_or(anchor.root);
        let state = self.get_trusted_state(root).map_err(|error| match error {
            NotYetVerified if slots.clone().all(|slot| self.coverage.is_verified(slot)) => {
                anchor.find_recent_slot(root).map_or(error, HistoryError::UnverifiedProofSlot)
            }
            error => error,
        })?;
        if trusted_root.is_some() && slots.end > state.header.slot {
            return Err(HistoryError::BadRequest(format!(
                "slot {} is not before slot {}, the slot of trusted_root",
                slots.end - 1,
                state.header.slot
            )));
        }
        if let Some(slot) = slots.clone().find(|slot| !self.coverage.is_verified(*slot)) {
            return Err(self.explain_absence(slot));
        }
        let mut records = Vec::with_capacity((slots.end - slots.start) as usize);
        let mut slot = slots.start;
        while slot < slots.end {
            let chunk = self.open_records_at(slot)?;
            let next_slot = chunk.part.summary.end_slot.min(slots.end);
            self.append_records(&state, &chunk, slot..next_slot, &mut records)?;
            slot = next_slot;
        }
        Ok(records)
    }

    /// Appends the record of each of `slots`, which are not empty and lie in `chunk`.
    fn append_records(
        &self,
        state: &TrustedState,
        chunk: &OpenChunk,
        slots: Range<Slot>,
        records: &mut Vec<HistoryRecord>,
    ) -> Result<(), HistoryError> {
        // From the last block at or before the first slot, to the child of the last slot's block.
        let first_row = chunk.index.get_position(slots.start).saturating_sub(1);
        let end_row = chunk.index.get_row_count().min(chunk.index.get_position(slots.end - 1) + 1);
        let outlines = chunk.read_outlines(first_row..end_row)?;
        for slot in slots {
            let position = SlotPosition::new(slot, state.header.slot).ok_or(NotYetVerified)?;
            let outline_index =
                outlines.partition_point(|it| it.header.slot <= slot).checked_sub(1);
            let header = outline_index.map(|index| outlines[index].header);
            let mut record = HistoryRecord {
                slot,
                header: header
                    .or_else(|| chunk.index.get_preceding_header())
                    .ok_or(NotYetVerified)?,
                branch: self.compute_branch(state, chunk, slot, position, position.get_depth())?,
                trusted_header: state.header,
                payload_included: None,
                block: None,
            };
            if let Some(index) = outline_index.filter(|_| record.header.slot == slot) {
                let child = match outlines.get(index + 1) {
                    Some(child) => self.prove_child(state, chunk, child, position)?,
                    None => {
                        let part =
                            self.coverage.find_child_part(chunk.part).ok_or(NotYetVerified)?;
                        let child_chunk = self.open_records(part)?;
                        self.prove_child(
                            state,
                            &child_chunk,
                            &child_chunk.read_outline(0)?,
                            position,
                        )?
                    }
                };
                let outline = &outlines[index];
                record.payload_included =
                    Some(child.bid.get_parent_status(&outline.bid) == PayloadStatus::Full);
                record.block = Some(BlockProof {
                    bid: outline.bid,
                    bid_branch: outline.nodes.get_bid_branch(),
                    sync_aggregate: outline.sync_aggregate.clone(),
                    sync_aggregate_branch: outline.nodes.get_sync_aggregate_branch(),
                    child,
                });
            }
            records.push(record);
        }
        Ok(())
    }
}
