//! Finds stored blocks by slot, parent or descendant, without a scan of the unfinalized chain.

use std::collections::BTreeSet;

use cassowary_types::{Root, Slot};

use super::ChainStore;
use super::index::{BlockEntry, Index};

/// The ancestor search crosses each aligned range of this many slots in one step.
const SKIP_INTERVAL_SLOTS: Slot = 256;

/// Maps truncated keys to indices in `Index::blocks`, with 8 bytes for each. Keys can collide, so a
/// reader compares the entry.
#[derive(Debug, Default)]
struct SecondaryIndex(BTreeSet<(u32, u32)>);

impl SecondaryIndex {
    fn iter_block_indices(&self, key: u32) -> impl Iterator<Item = usize> + '_ {
        self.0.range((key, 0)..=(key, u32::MAX)).map(|(_, block_index)| *block_index as usize)
    }
}

fn truncate_root(root: Root) -> u32 {
    u32::from_le_bytes([root[0], root[1], root[2], root[3]])
}

#[derive(Debug, Default)]
pub struct BlockLookup {
    by_slot: SecondaryIndex,
    by_parent: SecondaryIndex,
}

impl BlockLookup {
    pub fn insert(&mut self, block_index: usize, entry: &BlockEntry) {
        self.by_slot.0.insert((entry.slot as u32, block_index as u32));
        self.by_parent.0.insert((truncate_root(entry.parent_root), block_index as u32));
    }

    pub fn remove(&mut self, block_index: usize, entry: &BlockEntry) {
        self.by_slot.0.remove(&(entry.slot as u32, block_index as u32));
        self.by_parent.0.remove(&(truncate_root(entry.parent_root), block_index as u32));
    }
}

impl Index {
    /// Returns `BlockEntry::skip_root` for a new block.
    pub fn compute_skip_root(&self, slot: Slot, parent_root: Root) -> Root {
        let parent = self.blocks.get(&parent_root);
        parent
            .filter(|parent| parent.slot / SKIP_INTERVAL_SLOTS == slot / SKIP_INTERVAL_SLOTS)
            .map_or(parent_root, |parent| parent.skip_root)
    }

    /// Yields the blocks that a search from `root` for its ancestor at `slot` visits, with their slots.
    fn iter_search_path(&self, root: Root, slot: Slot) -> impl Iterator<Item = (Slot, Root)> + '_ {
        let path = std::iter::successors(self.blocks.get_key_value(&root), move |(_, entry)| {
            if entry.slot <= slot {
                return None;
            }
            let is_skippable = entry.slot / SKIP_INTERVAL_SLOTS > slot / SKIP_INTERVAL_SLOTS;
            self.blocks.get_key_value(if is_skippable {
                &entry.skip_root
            } else {
                &entry.parent_root
            })
        });
        path.map(|(root, entry)| (entry.slot, *root))
    }

    /// Returns the unfinalized blocks of `block_indices` that pass `is_match`, by slot and root.
    fn select_unfinalized_roots(
        &self,
        block_indices: impl Iterator<Item = usize>,
        is_match: impl Fn(&BlockEntry) -> bool,
    ) -> Vec<Root> {
        let keys: BTreeSet<(Slot, Root)> = block_indices
            .filter_map(|block_index| self.blocks.get_index(block_index))
            .filter(|(root, entry)| is_match(entry) && !self.is_finalized(entry.slot, **root))
            .map(|(root, entry)| (entry.slot, *root))
            .collect();
        keys.into_iter().map(|(_, root)| root).collect()
    }
}

impl ChainStore {
    /// Returns the unfinalized blocks of `slot`.
    pub fn get_unfinalized_roots_at(&self, slot: Slot) -> Vec<Root> {
        let index = self.0.index.read();
        let block_indices = index.lookup.by_slot.iter_block_indices(slot as u32);
        index.select_unfinalized_roots(block_indices, |entry| entry.slot == slot)
    }

    /// Returns the unfinalized children of `parent_root`, in slot order.
    pub fn get_unfinalized_children(&self, parent_root: Root) -> Vec<Root> {
        let index = self.0.index.read();
        let block_indices = index.lookup.by_parent.iter_block_indices(truncate_root(parent_root));
        index.select_unfinalized_roots(block_indices, |entry| entry.parent_root == parent_root)
    }

    /// Returns the last of `root` and its ancestors at or before `slot`, if it is stored.
    pub fn find_ancestor_root(&self, root: Root, slot: Slot) -> Option<Root> {
        let last_block = self.0.index.read().iter_search_path(root, slot).last();
        last_block.filter(|(block_slot, _)| *block_slot <= slot).map(|(_, root)| root)
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::ChainBuilder;

    use super::*;
    use crate::MemoryDisk;

    const BLOCK_COUNT: u64 = 40_000;

    /// The roots of one `slot` collide in `truncate_root`.
    fn create_root(slot: Slot, fork_index: u64) -> Root {
        Root::right_padding_from(&[slot.to_le_bytes(), fork_index.to_le_bytes()].concat())
    }

    /// Returns a store with a chain in the even slots, and a fork block after every 100th slot.
    fn create_store() -> ChainStore {
        let builder = ChainBuilder::new(1, 64);
        let disk = std::sync::Arc::new(MemoryDisk::default());
        let store = ChainStore::open(disk, builder.get_config()).unwrap();
        store.initialize(builder.get_anchor()).unwrap();
        let mut index = store.0.index.write();
        let mut parent_root = builder.get_anchor().checkpoint.root;
        let location = index.blocks[&parent_root].block.clone();
        for slot in (1..=BLOCK_COUNT).map(|number| 2 * number) {
            index.insert_block(create_root(slot, 0), slot, parent_root, location.clone());
            if slot % 100 == 2 {
                index.insert_block(create_root(slot, 1), slot, parent_root, location.clone());
            }
            parent_root = create_root(slot, 0);
        }
        drop(index);
        store
    }

    #[test]
    fn lookups_visit_only_their_results_also_after_removals() {
        let store = create_store();
        let last_slot = 2 * BLOCK_COUNT - 1000;
        store.withdraw_block(create_root(102, 1));
        store.withdraw_block(create_root(last_slot + 2, 0));
        for slot in 3..=2 * BLOCK_COUNT {
            let has_block = slot % 2 == 0 && slot <= last_slot;
            let has_fork = slot % 100 == 2 && slot != 102 && slot <= last_slot + 2;
            let roots = [(has_block, 0), (has_fork, 1)].into_iter().filter(|(exists, _)| *exists);
            let expected = Vec::from_iter(roots.map(|(_, index)| create_root(slot, index)));
            assert_eq!(store.get_unfinalized_roots_at(slot), expected);
            assert_eq!(store.get_unfinalized_children(create_root(slot - 2, 0)), expected);
            assert!(store.get_unfinalized_children(create_root(slot - 2, 1)).is_empty());
            let index = store.0.index.read();
            assert_eq!(
                index.lookup.by_slot.iter_block_indices(slot as u32).count(),
                expected.len()
            );
        }
        assert!(store.get_unfinalized_roots_at(0).is_empty());
        assert!(store.get_unfinalized_roots_at((1 << 32) + 4).is_empty());
    }

    #[test]
    fn ancestor_search_skips_whole_intervals() {
        let store = create_store();
        let tip_root = create_root(2 * BLOCK_COUNT - 98, 1);
        let max_step_count = (2 * BLOCK_COUNT / SKIP_INTERVAL_SLOTS + SKIP_INTERVAL_SLOTS) as usize;
        for slot in (2..600).chain((600..2 * BLOCK_COUNT - 98).step_by(251)) {
            assert_eq!(store.find_ancestor_root(tip_root, slot), Some(create_root(slot & !1, 0)));
            assert!(store.0.index.read().iter_search_path(tip_root, slot).count() < max_step_count);
        }
        assert_eq!(store.find_ancestor_root(tip_root, Slot::MAX), Some(tip_root));
        assert_eq!(store.find_ancestor_root(tip_root, 1), store.get_finalized().map(|it| it.root));
    }
}
