//! The imported blocks: the finalized one and its valid descendants, connected or not. They are in the
//! store's table, which bounds their memory.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use cassowary_fork_choice as fork_choice;
use cassowary_state::{BeaconState, StalledBlock};
use cassowary_storage::{BlockKey, CHAIN_BLOCK_COLUMNS, ChainStore, Column, StorageError};
use cassowary_types::{
    BeaconBlockHeader, ExecutionPayloadBid, PayloadStatus, Root, Slot, get_epoch, get_start_slot,
};

use super::contexts::Contexts;
use super::imported_block::{BlockDetails, BlockEntry, BranchContext, ImportedBlock};
use super::limits::{MAX_PREFETCHED_HEADERS, MAX_RESIDENT_HEADERS};
use super::recent_map::RecentMap;
use super::spill::TableSpill;
use super::{LookupError, read_header};

/// What a tree has outside the table.
#[derive(Clone, Copy, Default, ssz_derive::Encode, ssz_derive::Decode)]
pub struct TreeCounters {
    block_count: usize,
    oldest_depth: u32,
    /// The `BlockEntry::connection_number` of the blocks that fork choice counts.
    connection_number: u32,
}

pub struct BlockTree {
    counters: TreeCounters,
    pub contexts: Contexts,
    /// The others are read from `store`.
    recent_details: BTreeMap<BlockKey, BlockDetails>,
    /// The results of `warm_caches`.
    pub prefetched: RecentMap<Root, Option<BlockDetails>>,
    pub spill: Arc<TableSpill>,
    store: ChainStore,
    read_failure: OnceLock<String>,
}

impl BlockTree {
    fn new(
        store: ChainStore,
        counters: TreeCounters,
        contexts: Contexts,
        spill: Arc<TableSpill>,
    ) -> Self {
        let prefetched = RecentMap::new("prefetched_headers", MAX_PREFETCHED_HEADERS);
        let (recent_details, read_failure) = Default::default();
        Self { counters, contexts, recent_details, prefetched, spill, store, read_failure }
    }

    /// Returns a tree for lookups on another thread. It sees later changes, and has only saved contexts.
    pub fn create_reader(&self) -> Self {
        Self::new(
            self.store.clone(),
            self.counters,
            self.contexts.create_reader(),
            self.spill.clone(),
        )
    }

    /// Returns whether `get` or `read_details` would read a file for `root`.
    pub fn needs_read(&self, root: Root) -> bool {
        let table = self.store.get_table();
        let is_cold = |key| {
            !self.recent_details.contains_key(&key)
                && (table.needs_read(Column::ImportedBlock, key)
                    || table.has_key(Column::ImportedBlock, key))
        };
        (table.needs_read(Column::Slot, (0, root))
            || table.get(Column::Slot, (0, root)).is_some_and(|slot| is_cold((slot, root))))
            && self.prefetched.get(&root).is_none()
    }

    /// Reads what a lookup of `root` needs, which leaves the table's entries and pages in memory.
    pub fn warm_caches(&self, root: Root) -> Option<BlockDetails> {
        let block = self.get(root)?;
        self.store.has_payload(root);
        self.contexts.get(block.entry.context_key);
        block.read_details().ok()
    }

    /// Returns the tree that a summary saved with `counters`, or else one with only the latest block of
    /// `anchor_state`.
    pub fn open(
        store: ChainStore,
        anchor_state: &BeaconState,
        counters: Option<TreeCounters>,
    ) -> Result<Self, LookupError> {
        let contexts = Contexts::new(store.clone());
        let spill = Arc::new(TableSpill::new(store.clone()));
        let mut tree = Self::new(store, counters.unwrap_or_default(), contexts, spill);
        if counters.is_none() {
            CHAIN_BLOCK_COLUMNS.into_iter().for_each(|it| tree.store.get_table().clear_column(it));
            let header = read_header(&tree.store, anchor_state.get_finalized_checkpoint().root);
            tree.insert(anchor_state, header.map(Arc::new))?;
            tree.reset_connections(anchor_state.get_latest_block_root());
        }
        Ok(tree)
    }

    /// Returns what `open` needs beside the table.
    pub fn save_to_table(&mut self) -> TreeCounters {
        self.contexts.save_batch();
        self.counters
    }

    /// Adds the latest block of the post-state `state`: the anchor, or a child of an imported block.
    pub fn insert(
        &mut self,
        state: &BeaconState,
        finalized_header: Option<Arc<BeaconBlockHeader>>,
    ) -> Result<(), LookupError> {
        let (header, bid) = (state.get_latest_block_header(), *state.get_latest_bid());
        let context = BranchContext::derive(state, self.get(header.parent_root), finalized_header)?;
        self.hold_block(state.get_latest_block_root(), BlockDetails { header, bid }, context)
    }

    /// Adds `block`, a child of an imported block, with the bid `bid`.
    pub fn insert_stalled(
        &mut self,
        block: StalledBlock,
        bid: ExecutionPayloadBid,
    ) -> Result<(), LookupError> {
        let StalledBlock { root, header, shufflings } = block;
        let parent =
            self.get(header.parent_root).ok_or(LookupError::UnknownBlock(header.parent_root))?;
        let context = shufflings.map(|shufflings| BranchContext {
            shufflings,
            ..Arc::unwrap_or_clone(parent.get_context())
        });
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
        let (key, table) = ((details.header.slot, root), self.store.get_table());
        let shared_key = parent.filter(|_| context.is_none()).map(|it| it.entry.context_key);
        let entry = BlockEntry {
            proposer_index: details.header.proposer_index as u32,
            context_key: shared_key.unwrap_or(key),
            parent_key: parent.map_or(key, |parent| parent.get_key()),
            skip_key: parent.map_or(key, |parent| self.find_skip_key(parent)),
            depth: parent.map_or(0, |parent| parent.entry.depth + 1),
            has_full_parent,
            has_full_child: false,
            connection_number: 0,
        };
        table.insert(Column::ImportedBlock, key, &entry);
        if let Some(parent) = parent.filter(|_| has_full_parent) {
            let entry = BlockEntry { has_full_child: true, ..parent.entry };
            table.insert(Column::ImportedBlock, parent.get_key(), &entry);
            self.refresh_payload(parent.root);
        }
        self.refresh_payload(root);
        context.into_iter().for_each(|context| self.contexts.insert(key, context));
        self.counters.block_count += 1;
        self.recent_details.insert(key, details);
        if self.recent_details.len() > MAX_RESIDENT_HEADERS {
            self.recent_details.pop_first();
        }
        Ok(())
    }

    /// Returns the `BlockEntry::skip_key` of a child of `parent`.
    fn find_skip_key(&self, parent: ImportedBlock) -> BlockKey {
        let (mut key, depth) = (parent.get_key(), (parent.entry.depth + 1) & parent.entry.depth);
        while let Some(block) = self.get_at(key).filter(|block| block.entry.depth > depth) {
            key = block.entry.skip_key;
        }
        key
    }

    /// Returns whether fork choice has counted `block` since its last restart.
    pub fn is_connected(&self, block: &ImportedBlock) -> bool {
        block.entry.connection_number == self.counters.connection_number
    }

    pub fn mark_connected(&self, root: Root) {
        let Some(block) = self.get(root) else { return };
        let entry =
            BlockEntry { connection_number: self.counters.connection_number, ..block.entry };
        self.store.get_table().insert(Column::ImportedBlock, block.get_key(), &entry);
    }

    /// Makes `anchor_root` the only connected block.
    pub fn reset_connections(&mut self, anchor_root: Root) {
        self.counters.connection_number += 1;
        self.mark_connected(anchor_root);
    }

    /// Call it when the store has gained or lost the payload of `root`. Genesis has none.
    pub fn refresh_payload(&self, root: Root) {
        let Some(block) = self.get(root).filter(|block| block.slot > 0) else { return };
        let (table, key) = (self.store.get_table(), block.get_key());
        let is_missing = !self.store.has_payload(root);
        table.set_member(Column::MissingPayload, key, is_missing);
        table.set_member(Column::NeededPayload, key, is_missing && block.entry.has_full_child);
    }

    /// Yields the imported blocks in `column` from `start_slot` on, parents before their children.
    pub fn iter_column(
        &self,
        column: Column,
        start_slot: Slot,
    ) -> impl DoubleEndedIterator<Item = ImportedBlock<'_>> {
        self.store
            .get_table()
            .iter_keys(column, start_slot..Slot::MAX)
            .filter_map(|it| self.get_at(it))
    }

    pub fn get_block_count(&self) -> usize {
        self.counters.block_count
    }

    pub fn get(&self, root: Root) -> Option<ImportedBlock<'_>> {
        let (key, entry) = self.store.find_value(Column::ImportedBlock, root)?;
        Some(ImportedBlock::new(key, entry, self))
    }

    fn get_at(&self, key: BlockKey) -> Option<ImportedBlock<'_>> {
        Some(ImportedBlock::new(key, self.store.get_table().get(Column::ImportedBlock, key)?, self))
    }

    pub fn read_details(&self, block: &ImportedBlock) -> Result<BlockDetails, StorageError> {
        let details = self.recent_details.get(&block.get_key()).copied();
        if let Some(details) = details.or_else(|| self.prefetched.get(&block.root).flatten()) {
            return Ok(details);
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
        self.store.check_table()?;
        self.read_failure.get().map_or(Ok(()), |cause| Err(StorageError::Damaged(cause.clone())))
    }

    /// Returns `None` for the oldest block.
    pub fn get_parent(&self, block: &ImportedBlock) -> Option<ImportedBlock<'_>> {
        self.get_at(block.entry.parent_key).filter(|_| block.entry.depth > 0)
    }

    /// Returns what fork choice needs of `block`, which is not the oldest one.
    pub fn to_fork_choice_block(&self, block: &ImportedBlock) -> fork_choice::Block {
        let context = block.get_context();
        fork_choice::Block {
            root: block.root,
            parent_root: block.entry.parent_key.1,
            slot: block.slot,
            parent_payload: block.parent_status,
            justified: context.justified,
            finalized: context.finalized,
            unrealized_justified: context.unrealized_justified,
        }
    }

    /// Yields the imported blocks from `start_slot` on, parents before their children.
    pub fn iter_from(
        &self,
        start_slot: Slot,
    ) -> impl DoubleEndedIterator<Item = ImportedBlock<'_>> {
        self.iter_column(Column::ImportedBlock, start_slot)
    }

    /// Yields the block `root` and its imported ancestors, newest first.
    pub fn iter_ancestors(&self, root: Root) -> impl Iterator<Item = ImportedBlock<'_>> {
        std::iter::successors(self.get(root), |block| self.get_parent(block))
    }

    /// Returns the last imported block at or before `slot` on the chain of `root`.
    pub fn get_ancestor(&self, root: Root, slot: Slot) -> Option<ImportedBlock<'_>> {
        self.find_ancestor(root, |block| block.slot <= slot)
    }

    /// Returns the child of `root` on the chain of `leaf_root`.
    pub fn get_child_on_branch(&self, root: Root, leaf_root: Root) -> Option<ImportedBlock<'_>> {
        let depth = self.get(root)?.entry.depth;
        self.find_ancestor(leaf_root, |block| block.entry.depth <= depth + 1)
            .filter(|child| self.get_parent(child).is_some_and(|parent| parent.root == root))
    }

    /// Returns the newest block that is an ancestor of both `root` and `other_root`, or one of them.
    pub fn find_common_ancestor(&self, root: Root, other_root: Root) -> Option<ImportedBlock<'_>> {
        self.find_ancestor(root, |block| {
            let other_block = self.get_ancestor(other_root, block.slot);
            other_block.is_some_and(|other_block| other_block.root == block.root)
        })
    }

    /// Returns up to `max_count` blocks after `after_slot` on the chain of `leaf_root`, oldest first.
    pub fn get_branch(&self, leaf_root: Root, after_slot: Slot, max_count: usize) -> Vec<Root> {
        let get_depth = |block: &ImportedBlock| block.entry.depth as usize;
        // A reader's `counters` can be older than the table.
        let first_depth = self.get_ancestor(leaf_root, after_slot).map_or_else(
            || {
                self.iter_from(0)
                    .next()
                    .map_or(self.counters.oldest_depth as usize, |it| get_depth(&it))
            },
            |block| get_depth(&block) + 1,
        );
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

    /// Removes the ancestors of the imported block `root`, after the store has removed the orphans.
    pub fn remove_ancestors(&mut self, root: Root) {
        let Some(ImportedBlock { slot, entry, .. }) = self.get(root) else { return };
        for column in [Column::ImportedBlock, Column::MissingPayload, Column::NeededPayload] {
            self.store.get_table().remove_before(column, slot);
        }
        self.contexts.remove_before(get_start_slot(get_epoch(slot)));
        self.recent_details = self.recent_details.split_off(&(slot, Root::ZERO));
        self.counters.oldest_depth = entry.depth;
        self.counters.block_count = self.iter_from(slot).count();
    }

    /// Returns the newest of `root` and its ancestors that `is_match` accepts. `is_match` must
    /// accept the parent of every block that it accepts.
    fn find_ancestor(
        &self,
        root: Root,
        is_match: impl Fn(&ImportedBlock) -> bool,
    ) -> Option<ImportedBlock<'_>> {
        let mut block = self.get(root)?;
        while !is_match(&block) {
            let skip_block = self.get_at(block.entry.skip_key).filter(|it| it.slot < block.slot);
            block = skip_block.filter(|it| !is_match(it)).or_else(|| self.get_parent(&block))?;
        }
        Some(block)
    }
}
