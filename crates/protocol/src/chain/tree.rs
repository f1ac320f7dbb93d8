//! The held blocks: the finalized one and its valid descendants, connected or not.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use cassowary_fork_choice as fork_choice;
use cassowary_state::{BeaconState, ShufflingTable, StalledBlock};
use cassowary_storage::{BlockList, ChainStore, ScratchFile, StorageError};
use cassowary_types::{BeaconBlockHeader, ExecutionPayloadBid, PayloadStatus, Root, Slot};

use super::LookupError;
use super::held_block::{BlockDetails, BlockEntry, BranchContext, HeldBlock};
use super::limits::{MAX_RESIDENT_HEADERS, MAX_UNSHARED_EXIT_QUEUES};

pub struct BlockTree {
    /// Parents precede their children, and the oldest block is the first.
    entries: BlockList<BlockEntry>,
    pub contexts: Vec<BranchContext>,
    /// By index. The others are read from `store`.
    recent_details: BTreeMap<u32, BlockDetails>,
    pub leaves: BTreeSet<(Slot, Root)>,
    /// By slot and index: whether a child builds on the payload.
    missing_payloads: BTreeMap<(u32, u32), bool>,
    pub scratch: ScratchFile,
    store: ChainStore,
    read_failure: OnceLock<String>,
}

impl BlockTree {
    pub fn new(store: ChainStore, scratch: ScratchFile) -> Self {
        Self {
            entries: BlockList::new(scratch.clone()),
            contexts: Vec::new(),
            recent_details: BTreeMap::new(),
            leaves: BTreeSet::new(),
            missing_payloads: BTreeMap::new(),
            scratch,
            store,
            read_failure: OnceLock::new(),
        }
    }

    /// Adds the latest block of the post-state `state`: the anchor, or a child of a held block.
    pub fn insert(
        &mut self,
        state: &BeaconState,
        finalized_header: Option<Arc<BeaconBlockHeader>>,
    ) -> Result<(), LookupError> {
        let (header, bid) = (state.get_latest_block_header(), *state.get_latest_bid());
        let context = BranchContext::derive(state, self.get(header.parent_root), finalized_header)?;
        self.hold_block(state.get_latest_block_root(), BlockDetails { header, bid }, context)
    }

    /// Adds `block`, a child of a held block, with the bid `bid`.
    pub fn insert_stalled(
        &mut self,
        block: StalledBlock,
        bid: ExecutionPayloadBid,
    ) -> Result<(), LookupError> {
        let StalledBlock { root, header, shufflings } = block;
        let parent =
            self.get(header.parent_root).ok_or(LookupError::UnknownBlock(header.parent_root))?;
        let context =
            shufflings.map(|shufflings| BranchContext { shufflings, ..parent.context.clone() });
        self.hold_block(root, BlockDetails { header, bid }, context)
    }

    /// Without `context`, the block has its parent's.
    fn hold_block(
        &mut self,
        root: Root,
        details: BlockDetails,
        context: Option<BranchContext>,
    ) -> Result<(), LookupError> {
        let parent = self.get(details.header.parent_root);
        let parent_bid = parent.map(|parent| parent.read_details()).transpose()?.map(|it| it.bid);
        let has_full_parent = parent_bid
            .is_some_and(|bid| details.bid.get_parent_status(&bid) == PayloadStatus::Full);
        let shared_index = parent.filter(|_| context.is_none()).map(|it| it.entry.context_index);
        let entry = BlockEntry {
            root: root.0,
            slot: details.header.slot,
            proposer_index: details.header.proposer_index as u32,
            context_index: shared_index.unwrap_or(self.contexts.len() as u32),
            parent_index: parent.map_or(0, |parent| parent.index),
            flags: if has_full_parent { BlockEntry::HAS_FULL_PARENT } else { 0 },
            ..BlockEntry::default()
        };
        context.into_iter().for_each(|context| self.push_context(context));
        let index = self.push_entry(entry);
        self.recent_details.insert(index, details);
        if self.recent_details.len() > MAX_RESIDENT_HEADERS {
            self.recent_details.pop_first();
        }
        Ok(())
    }

    fn push_context(&mut self, context: BranchContext) {
        self.contexts.push(context);
        if self.contexts.len().is_multiple_of(MAX_UNSHARED_EXIT_QUEUES) {
            let mut table = ShufflingTable::default();
            for context in self.contexts.iter_mut().rev() {
                context.shufflings =
                    context.shufflings.iter().map(|it| table.share_exit_queue(it)).collect();
            }
        }
    }

    /// Links `entry` to the block at its `parent_index`, and returns its index.
    pub fn push_entry(&mut self, mut entry: BlockEntry) -> u32 {
        let (index, key) = (self.get_block_count() as u32, (entry.slot, Root::new(entry.root)));
        (entry.skip_index, entry.depth) = (entry.parent_index, 0);
        entry.flags &= !BlockEntry::HAS_FULL_CHILD;
        if index > 0 {
            let parent = self.entries.get(entry.parent_index);
            let mut skip_entry = parent;
            entry.depth = parent.depth + 1;
            while skip_entry.depth > entry.depth & parent.depth {
                entry.skip_index = skip_entry.skip_index;
                skip_entry = self.entries.get(entry.skip_index);
            }
            self.leaves.remove(&(parent.slot, parent.root.into()));
            if entry.has_flag(BlockEntry::HAS_FULL_PARENT) {
                self.set_flag(entry.parent_index, BlockEntry::HAS_FULL_CHILD, true);
                self.missing_payloads
                    .entry((parent.slot as u32, entry.parent_index))
                    .and_modify(|it| *it = true);
            }
        }
        self.leaves.insert(key);
        if entry.slot > 0 && !self.store.has_payload(key.1) {
            self.missing_payloads.insert((entry.slot as u32, index), false);
        }
        self.entries.push(entry)
    }

    pub fn set_flag(&mut self, index: u32, flag: u32, value: bool) {
        self.entries.update_entry(index, |it| {
            it.flags = if value { it.flags | flag } else { it.flags & !flag }
        });
    }

    /// Call it when the store has gained or lost the payload of `root`.
    pub fn refresh_payload(&mut self, root: Root) {
        let Some(HeldBlock { slot, index, entry, .. }) = self.get(root) else { return };
        match self.store.has_payload(root) {
            true => self.missing_payloads.remove(&(slot as u32, index)),
            false => self
                .missing_payloads
                .insert((slot as u32, index), entry.has_flag(BlockEntry::HAS_FULL_CHILD)),
        };
    }

    /// Yields the index of each block without a stored payload, oldest first, and whether a child
    /// builds on it.
    pub fn iter_missing_payloads(&self) -> impl DoubleEndedIterator<Item = (u32, bool)> {
        self.missing_payloads.iter().map(|(key, is_needed)| (key.1, *is_needed))
    }

    pub fn reserve_blocks(&mut self, block_count: usize) {
        self.entries.reserve_entries(block_count);
    }

    pub fn get_block_count(&self) -> usize {
        self.entries.count_entries()
    }

    pub fn get(&self, root: Root) -> Option<HeldBlock<'_>> {
        self.entries.find_index(root).map(|index| self.get_at(index))
    }

    pub fn get_at(&self, index: u32) -> HeldBlock<'_> {
        let entry = self.entries.get(index);
        let has_full_parent = entry.has_flag(BlockEntry::HAS_FULL_PARENT);
        HeldBlock {
            root: entry.root.into(),
            slot: entry.slot,
            proposer_index: entry.proposer_index.into(),
            parent_status: if has_full_parent { PayloadStatus::Full } else { PayloadStatus::Empty },
            context: &self.contexts[entry.context_index as usize],
            index,
            entry,
            tree: self,
        }
    }

    pub fn read_details(&self, block: &HeldBlock) -> Result<BlockDetails, StorageError> {
        if let Some(details) = self.recent_details.get(&block.index) {
            return Ok(*details);
        }
        let record = self.store.read_required_record(block.root);
        let message = &record
            .inspect_err(|error| _ = self.read_failure.set(error.to_string()))?
            .block
            .message;
        Ok(BlockDetails { header: message.compute_header(), bid: *message.get_bid() })
    }

    /// Fails if any read has failed. Whatever was computed since then may lack a block.
    pub fn check_reads(&self) -> Result<(), StorageError> {
        self.read_failure
            .get()
            .map_or(self.scratch.check_reads(), |cause| Err(StorageError::Damaged(cause.clone())))
    }

    /// Returns `None` for the oldest block.
    pub fn get_parent(&self, block: &HeldBlock) -> Option<HeldBlock<'_>> {
        (block.entry.depth > 0).then(|| self.get_at(block.entry.parent_index))
    }

    /// Returns what fork choice needs of `block`, which is not the oldest one.
    pub fn to_fork_choice_block(&self, block: &HeldBlock) -> fork_choice::Block {
        fork_choice::Block {
            root: block.root,
            parent_root: self.get_at(block.entry.parent_index).root,
            slot: block.slot,
            parent_payload: block.parent_status,
            justified: block.context.justified,
            finalized: block.context.finalized,
            unrealized_justified: block.context.unrealized_justified,
        }
    }

    /// Yields the held blocks from `start_slot` on, parents before their children.
    pub fn iter_from(&self, start_slot: Slot) -> impl DoubleEndedIterator<Item = HeldBlock<'_>> {
        self.entries.get_slot_range(start_slot..Slot::MAX).iter().map(|&index| self.get_at(index))
    }

    /// Yields the block `root` and its held ancestors, newest first.
    pub fn iter_ancestors(&self, root: Root) -> impl Iterator<Item = HeldBlock<'_>> {
        std::iter::successors(self.get(root), |block| self.get_parent(block))
    }

    /// Returns the last held block at or before `slot` on the chain of `root`.
    pub fn get_ancestor(&self, root: Root, slot: Slot) -> Option<HeldBlock<'_>> {
        self.find_ancestor(root, |block| block.slot <= slot)
    }

    /// Returns the child of `root` on the chain of `leaf_root`.
    pub fn get_child_on_branch(&self, root: Root, leaf_root: Root) -> Option<HeldBlock<'_>> {
        let depth = self.get(root)?.entry.depth;
        self.find_ancestor(leaf_root, |block| block.entry.depth <= depth + 1)
            .filter(|child| self.get_parent(child).is_some_and(|parent| parent.root == root))
    }

    /// Returns the newest block that is an ancestor of both `root` and `other_root`, or one of them.
    pub fn find_common_ancestor(&self, root: Root, other_root: Root) -> Option<HeldBlock<'_>> {
        self.find_ancestor(root, |block| {
            let other_block = self.get_ancestor(other_root, block.slot);
            other_block.is_some_and(|other_block| other_block.root == block.root)
        })
    }

    /// Returns up to `max_count` blocks after `after_slot` on the chain of `leaf_root`, oldest first.
    pub fn get_branch(&self, leaf_root: Root, after_slot: Slot, max_count: usize) -> Vec<Root> {
        let get_depth = |block: &HeldBlock| block.entry.depth as usize;
        let first_depth =
            self.get_ancestor(leaf_root, after_slot).map_or(0, |block| get_depth(&block) + 1);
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
    pub fn retain(&mut self, is_kept: impl FnMut(&HeldBlock) -> bool) {
        let empty_tree = Self {
            read_failure: self.read_failure.clone(),
            ..Self::new(self.store.clone(), self.scratch.clone())
        };
        let old = std::mem::replace(self, empty_tree);
        let mut new_indices = vec![0; old.get_block_count()];
        let mut new_context_indices = vec![None; old.contexts.len()];
        for block in
            (0..old.get_block_count() as u32).map(|index| old.get_at(index)).filter(is_kept)
        {
            let context_index = *new_context_indices[block.entry.context_index as usize]
                .get_or_insert_with(|| {
                    self.contexts.push(block.context.clone());
                    self.contexts.len() as u32 - 1
                });
            let parent_index = new_indices[block.entry.parent_index as usize];
            let index = self.push_entry(BlockEntry { parent_index, context_index, ..block.entry });
            self.recent_details.extend(old.recent_details.get(&block.index).map(|it| (index, *it)));
            new_indices[block.index as usize] = index;
        }
    }

    /// Returns the newest of `root` and its ancestors that `is_match` accepts. `is_match` must
    /// accept the parent of every block that it accepts.
    fn find_ancestor(
        &self,
        root: Root,
        is_match: impl Fn(&HeldBlock) -> bool,
    ) -> Option<HeldBlock<'_>> {
        let mut block = self.get(root)?;
        while !is_match(&block) {
            let (parent, skip_block) =
                (self.get_parent(&block)?, self.get_at(block.entry.skip_index));
            block = if is_match(&skip_block) { parent } else { skip_block };
        }
        Some(block)
    }
}
