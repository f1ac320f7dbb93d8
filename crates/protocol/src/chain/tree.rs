//! The held blocks: the finalized one and its valid descendants, connected or not.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use cassowary_fork_choice as fork_choice;
use cassowary_state::{BeaconState, StalledBlock};
use cassowary_storage::ScratchFile;
use cassowary_types::{BeaconBlockHeader, ExecutionPayloadBid, PayloadStatus, Root, Slot};
use hashbrown::HashTable;

use super::LookupError;
use super::held_block::{HeldBlock, Links};
use super::limits::MAX_RESIDENT_HEADERS;

#[derive(Debug)]
pub struct BlockTree {
    /// Parents precede their children, and the oldest block is the first.
    blocks: Vec<HeldBlock>,
    /// Indices of `blocks`, hashed by root.
    by_root: HashTable<u32>,
    hasher: RandomState,
    /// Indices of `blocks`, sorted by slot and root.
    slot_order: Vec<u32>,
    pub leaves: BTreeSet<(Slot, Root)>,
    pub missing_payloads: BTreeSet<(Slot, Root)>,
    pub scratch: ScratchFile,
}

impl BlockTree {
    pub fn new(scratch: ScratchFile) -> Self {
        Self {
            blocks: Vec::new(),
            by_root: HashTable::new(),
            hasher: RandomState::new(),
            slot_order: Vec::new(),
            leaves: BTreeSet::new(),
            missing_payloads: BTreeSet::new(),
            scratch,
        }
    }

    /// Adds the latest block of the post-state `state`: the anchor, or a child of a held block.
    pub fn insert(
        &mut self,
        state: &BeaconState,
        finalized_header: Option<Arc<BeaconBlockHeader>>,
    ) -> Result<(), LookupError> {
        let parent_index = self.find_index(state.get_latest_block_header().parent_root);
        let parent = parent_index.map(|index| self.get_at(index));
        self.hold_block(HeldBlock::new(state, parent, finalized_header)?, parent_index);
        Ok(())
    }

    /// Adds `block`, a child of a held block, with the bid `bid`.
    pub fn insert_stalled(
        &mut self,
        block: StalledBlock,
        bid: ExecutionPayloadBid,
    ) -> Result<(), LookupError> {
        let parent_root = block.header.parent_root;
        let index = self.find_index(parent_root).ok_or(LookupError::UnknownBlock(parent_root))?;
        self.hold_block(HeldBlock::from_stalled(block, bid, self.get_at(index))?, Some(index));
        Ok(())
    }

    fn hold_block(&mut self, block: HeldBlock, parent_index: Option<u32>) {
        if block.slot > 0 {
            self.missing_payloads.insert((block.slot, block.root));
        }
        self.push_block(block, parent_index);
        if let Some(index) = self.blocks.len().checked_sub(MAX_RESIDENT_HEADERS + 1) {
            self.blocks[index].spill_details(&self.scratch);
        }
    }

    pub fn get_block_count(&self) -> usize {
        self.blocks.len()
    }

    pub fn get(&self, root: Root) -> Option<&HeldBlock> {
        self.find_index(root).map(|index| self.get_at(index))
    }

    /// Returns `None` for the oldest block.
    pub fn get_parent(&self, block: &HeldBlock) -> Option<&HeldBlock> {
        (block.links.depth > 0).then(|| self.get_at(block.links.parent_index))
    }

    /// Returns what fork choice needs of `block`, which is not the oldest one.
    pub fn to_fork_choice_block(&self, block: &HeldBlock) -> fork_choice::Block {
        fork_choice::Block {
            root: block.root,
            parent_root: self.get_at(block.links.parent_index).root,
            slot: block.slot,
            parent_payload: block.parent_status,
            justified: block.context.justified,
            finalized: block.context.finalized,
            unrealized_justified: block.context.unrealized_justified,
        }
    }

    /// Yields the held blocks from `start_slot` on, parents before their children.
    pub fn iter_from(&self, start_slot: Slot) -> impl DoubleEndedIterator<Item = &HeldBlock> {
        let start = self.slot_order.partition_point(|&index| self.get_at(index).slot < start_slot);
        self.slot_order[start..].iter().map(|&index| self.get_at(index))
    }

    /// Yields the block `root` and its held ancestors, newest first.
    pub fn iter_ancestors(&self, root: Root) -> impl Iterator<Item = &HeldBlock> {
        std::iter::successors(self.get(root), |block| self.get_parent(block))
    }

    /// Returns the last held block at or before `slot` on the chain of `root`.
    pub fn get_ancestor(&self, root: Root, slot: Slot) -> Option<&HeldBlock> {
        self.find_ancestor(root, |block| block.slot <= slot)
    }

    /// Returns the child of `root` on the chain of `leaf_root`.
    pub fn get_child_on_branch(&self, root: Root, leaf_root: Root) -> Option<&HeldBlock> {
        let depth = self.get(root)?.links.depth;
        self.find_ancestor(leaf_root, |block| block.links.depth <= depth + 1)
            .filter(|child| self.get_parent(child).is_some_and(|parent| parent.root == root))
    }

    /// Returns the newest block that is an ancestor of both `root` and `other_root`, or one of them.
    pub fn find_common_ancestor(&self, root: Root, other_root: Root) -> Option<&HeldBlock> {
        self.find_ancestor(root, |block| {
            let other_block = self.get_ancestor(other_root, block.slot);
            other_block.is_some_and(|other_block| other_block.root == block.root)
        })
    }

    /// Returns up to `max_count` blocks after `after_slot` on the chain of `leaf_root`, oldest first.
    pub fn get_branch(&self, leaf_root: Root, after_slot: Slot, max_count: usize) -> Vec<Root> {
        let get_depth = |block: &HeldBlock| block.links.depth as usize;
        let first_depth =
            self.get_ancestor(leaf_root, after_slot).map_or(0, |block| get_depth(block) + 1);
        let end_depth = first_depth.saturating_add(max_count);
        let last_block = self.find_ancestor(leaf_root, |block| get_depth(block) < end_depth);
        let mut roots: Vec<Root> =
            std::iter::successors(last_block, |block| self.get_parent(block))
                .take_while(|block| get_depth(block) >= first_depth)
                .map(|block| block.root)
                .collect();
        roots.reverse();
        roots
    }

    /// Keeps the blocks that `is_kept` accepts, which must be one block and its descendants.
    pub fn retain(&mut self, mut is_kept: impl FnMut(&HeldBlock) -> bool) {
        let old = std::mem::replace(self, Self::new(self.scratch.clone()));
        let mut new_indices: Vec<Option<u32>> = Vec::with_capacity(old.blocks.len());
        for block in old.blocks {
            let parent_index = new_indices.get(block.links.parent_index as usize).copied();
            new_indices
                .push(is_kept(&block).then(|| self.push_block(block, parent_index.flatten())));
        }
        let missing_payloads = old.missing_payloads.into_iter();
        self.missing_payloads = missing_payloads.filter(|key| self.get(key.1).is_some()).collect();
    }

    fn get_at(&self, index: u32) -> &HeldBlock {
        &self.blocks[index as usize]
    }

    fn find_index(&self, root: Root) -> Option<u32> {
        let is_match = |index: &u32| self.get_at(*index).root == root;
        self.by_root.find(self.hasher.hash_one(root), is_match).copied()
    }

    /// Links `block` to its parent, and returns its index.
    fn push_block(&mut self, mut block: HeldBlock, parent_index: Option<u32>) -> u32 {
        let (index, key) = (self.blocks.len() as u32, (block.slot, block.root));
        block.links = parent_index.map_or_else(Links::default, |index| self.compute_links(index));
        block.has_full_child = false;
        if let Some(parent) = parent_index.map(|index| &mut self.blocks[index as usize]) {
            parent.has_full_child |= block.parent_status == PayloadStatus::Full;
            self.leaves.remove(&(parent.slot, parent.root));
        }
        self.leaves.insert(key);
        self.blocks.push(block);
        let (blocks, hasher) = (&self.blocks, &self.hasher);
        let get_key = |index: &u32| (blocks[*index as usize].slot, blocks[*index as usize].root);
        let hash_root = |index: &u32| hasher.hash_one(get_key(index).1);
        self.by_root.insert_unique(hash_root(&index), index, hash_root);
        self.slot_order
            .insert(self.slot_order.partition_point(|other| get_key(other) < key), index);
        index
    }

    /// Returns the links of a child of the block at `parent_index`.
    fn compute_links(&self, parent_index: u32) -> Links {
        let depth = self.get_at(parent_index).links.depth + 1;
        let mut skip_index = parent_index;
        while self.get_at(skip_index).links.depth > depth & (depth - 1) {
            skip_index = self.get_at(skip_index).links.skip_index;
        }
        Links { parent_index, skip_index, depth }
    }

    /// Returns the newest of `root` and its ancestors that `is_match` accepts. `is_match` must
    /// accept the parent of every block that it accepts.
    fn find_ancestor(
        &self,
        root: Root,
        is_match: impl Fn(&HeldBlock) -> bool,
    ) -> Option<&HeldBlock> {
        let mut block = self.get(root)?;
        while !is_match(block) {
            let (parent, skip_block) =
                (self.get_parent(block)?, self.get_at(block.links.skip_index));
            block = if is_match(skip_block) { parent } else { skip_block };
        }
        Some(block)
    }
}
