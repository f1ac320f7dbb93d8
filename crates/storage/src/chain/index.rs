//! The in-memory index of the chain store, which `ChainStore::open` rebuilds from the files.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use cassowary_types::{Checkpoint, Root, Slot, get_start_slot};
use indexmap::IndexMap;

use super::log::Location;
use super::lookup::BlockLookup;

#[derive(Debug)]
pub struct BlockEntry {
    pub slot: Slot,
    pub parent_root: Root,
    /// An ancestor, at the oldest the last one before the block's range of `SKIP_INTERVAL_SLOTS`.
    pub skip_root: Root,
    pub block: Location,
    pub payload: Option<Location>,
}

#[derive(Debug)]
pub struct Finality {
    pub checkpoint: Checkpoint,
    /// The finalized block whose post-state is on disk. Replay from it yields the finalized state.
    pub base_root: Root,
    /// Keeps the record's segment.
    pub _location: Location,
}

#[derive(Debug, Default)]
pub struct Index {
    /// Dense, unlike a `HashMap`, whose empty buckets are as large as the full ones.
    /// Only `insert_block` and `remove_block` change its keys, because `lookup` holds its indices.
    pub blocks: IndexMap<Root, BlockEntry>,
    pub lookup: BlockLookup,
    /// Consecutive blocks that end with the finalized one.
    pub finalized_roots: BTreeMap<Slot, Root>,
    /// The blocks whose post-state has a file, with their slots.
    pub states: BTreeMap<Root, Slot>,
    pub finality: Option<Finality>,
    /// Blocks whose damaged payload was dropped since the writer last asked.
    pub withdrawn_payloads: BTreeSet<Root>,
}

impl Index {
    pub fn insert_block(&mut self, root: Root, slot: Slot, parent_root: Root, block: Location) {
        match self.blocks.get_mut(&root) {
            Some(entry) => entry.block = block,
            None => {
                let skip_root = self.compute_skip_root(slot, parent_root);
                let entry = BlockEntry { slot, parent_root, skip_root, block, payload: None };
                self.lookup.insert(self.blocks.len(), &entry);
                self.blocks.insert(root, entry);
            }
        }
    }

    fn remove_block(&mut self, root: Root) {
        let Some((block_index, _, entry)) = self.blocks.swap_remove_full(&root) else { return };
        self.lookup.remove(block_index, &entry);
        if let Some((_, moved_entry)) = self.blocks.get_index(block_index) {
            self.lookup.remove(self.blocks.len(), moved_entry);
            self.lookup.insert(block_index, moved_entry);
        }
    }

    /// Returns the blocks outside `finalized_roots`, parents before their children.
    pub fn sort_unfinalized_roots(&self) -> Vec<Root> {
        let keys = self.blocks.iter().map(|(root, entry)| (entry.slot, *root));
        let mut keys = Vec::from_iter(keys.filter(|&(slot, root)| !self.is_finalized(slot, root)));
        keys.sort_unstable();
        keys.into_iter().map(|(_, root)| root).collect()
    }

    /// Returns whether `root` is the finalized block or a stored unfinalized one.
    pub fn is_held(&self, root: Root) -> bool {
        self.finality.as_ref().is_some_and(|finality| finality.checkpoint.root == root)
            || self.blocks.get(&root).is_some_and(|entry| !self.is_finalized(entry.slot, root))
    }

    pub fn is_finalized(&self, slot: Slot, root: Root) -> bool {
        self.finalized_roots.get(&slot) == Some(&root)
    }

    /// Yields `root` and its ancestors with their slots, as far as they are stored.
    pub fn iter_ancestors(&self, mut root: Root) -> impl Iterator<Item = (Slot, Root)> + '_ {
        std::iter::from_fn(move || {
            let entry = self.blocks.get(&root)?;
            Some((entry.slot, std::mem::replace(&mut root, entry.parent_root)))
        })
    }

    /// Returns the newest of `root` and its ancestors whose post-state has a file.
    pub fn find_base_root(&self, root: Root) -> Option<Root> {
        self.iter_ancestors(root).map(|(_, root)| root).find(|root| self.states.contains_key(root))
    }

    /// Finalizes the ancestors of the checkpoint and drops every block that conflicts with it.
    pub fn apply_finality(&mut self, finality: Finality) {
        let finalized_root = finality.checkpoint.root;
        let mut new_roots = Vec::new();
        let mut common_slot = None;
        for (slot, root) in self.iter_ancestors(finalized_root) {
            if self.is_finalized(slot, root) {
                common_slot = Some(slot);
                break;
            }
            new_roots.push((slot, root));
        }
        // Only a new anchor leaves finalized blocks that are not linked to the checkpoint.
        let first_unlinked_slot = common_slot.map_or(0, |slot| slot + 1);
        for root in self.finalized_roots.split_off(&first_unlinked_slot).into_values() {
            self.remove_block(root);
        }
        self.finalized_roots.extend(new_roots);
        self.finality = Some(finality);
        self.remove_orphans();
    }

    /// Drops the unfinalized block `root` and its descendants.
    pub fn remove_branch(&mut self, root: Root) {
        self.remove_block(root);
        self.remove_orphans();
    }

    /// Drops the unfinalized blocks that do not descend from the finalized checkpoint, and the
    /// states that no held block needs.
    fn remove_orphans(&mut self) {
        let Some(&Finality { checkpoint, base_root, .. }) = self.finality.as_ref() else { return };
        let mut live_roots = HashSet::from([checkpoint.root]);
        for root in self.sort_unfinalized_roots() {
            let BlockEntry { slot, parent_root, .. } = self.blocks[&root];
            if live_roots.contains(&parent_root) && slot > get_start_slot(checkpoint.epoch) {
                live_roots.insert(root);
            } else {
                self.remove_block(root);
            }
        }
        self.blocks.shrink_to(self.blocks.len() * 4);
        self.states.retain(|root, _| *root == base_root || live_roots.contains(root));
    }

    /// Drops finalized blocks before `before_slot`, except the last of them and the blocks from the
    /// base state on.
    pub fn prune_finalized(&mut self, before_slot: Slot) {
        let base = self.finality.as_ref().and_then(|finality| self.blocks.get(&finality.base_root));
        let end_slot = before_slot.min(base.map_or(0, |entry| entry.slot + 1));
        if let Some((&first_kept_slot, _)) = self.finalized_roots.range(..end_slot).next_back() {
            let kept_roots = self.finalized_roots.split_off(&first_kept_slot);
            for root in std::mem::replace(&mut self.finalized_roots, kept_roots).into_values() {
                self.remove_block(root);
            }
        }
    }
}
