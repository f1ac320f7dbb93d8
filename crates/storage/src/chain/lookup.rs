//! Finds stored blocks by slot, parent or descendant, without a scan of the unfinalized chain.

use cassowary_types::{Root, Slot};

use super::{BlockKey, ChainStore, Column};

impl ChainStore {
    /// Returns the unfinalized blocks of `slot`.
    pub fn get_unfinalized_roots_at(&self, slot: Slot) -> Vec<Root> {
        self.iter_unfinalized(slot..slot.saturating_add(1)).map(|(_, root)| root).collect()
    }

    /// Returns the unfinalized children of `parent_root`, in slot order.
    pub fn get_unfinalized_children(&self, parent_root: Root) -> Vec<Root> {
        let (blocks, first_slot) = (&self.0.blocks, self.0.index.read().first_unfinalized_slot);
        let children = blocks.find_value::<Vec<BlockKey>>(Column::Children, parent_root);
        let keys = children.into_iter().flat_map(|(_, keys)| keys);
        keys.filter(|(slot, _)| *slot >= first_slot).map(|(_, root)| root).collect()
    }

    /// Returns the last of `root` and its ancestors at or before `slot`, if it is stored.
    pub fn find_ancestor_root(&self, root: Root, slot: Slot) -> Option<Root> {
        let (last_slot, last_root) = self.0.blocks.iter_search_path(root, slot).last()?;
        (last_slot <= slot).then_some(last_root)
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::ChainBuilder;

    use super::*;
    use crate::MemoryDisk;
    use crate::chain::block_table::SKIP_INTERVAL_SLOTS;

    const BLOCK_COUNT: u64 = 40_000;

    fn create_root(slot: Slot, fork_index: u64) -> Root {
        Root::right_padding_from(&[slot.to_le_bytes(), fork_index.to_le_bytes()].concat())
    }

    /// Returns a store with a chain in the even slots, and a fork block after every 100th slot.
    fn create_store() -> ChainStore {
        let builder = ChainBuilder::new(1, 64);
        let disk = std::sync::Arc::new(MemoryDisk::default());
        let store = ChainStore::open(disk, builder.get_config()).unwrap();
        store.initialize(builder.get_anchor()).unwrap();
        let index = &store.0.blocks;
        let mut parent_root = builder.get_anchor().checkpoint.root;
        let location = store.find_block_location(parent_root).unwrap();
        for slot in (1..=BLOCK_COUNT).map(|number| 2 * number) {
            index.insert_block(create_root(slot, 0), slot, parent_root, location);
            if slot % 100 == 2 {
                index.insert_block(create_root(slot, 1), slot, parent_root, location);
            }
            parent_root = create_root(slot, 0);
        }
        store
    }

    #[test]
    fn lookups_visit_only_their_results_also_after_removals() {
        let store = create_store();
        let last_slot = 2 * BLOCK_COUNT - 1000;
        store.invalidate_block(create_root(102, 1));
        store.invalidate_block(create_root(last_slot + 2, 0));
        for slot in 3..=2 * BLOCK_COUNT {
            let has_block = slot % 2 == 0 && slot <= last_slot;
            let has_fork = slot % 100 == 2 && slot != 102 && slot <= last_slot + 2;
            let roots = [(has_block, 0), (has_fork, 1)].into_iter().filter(|(exists, _)| *exists);
            let expected = Vec::from_iter(roots.map(|(_, index)| create_root(slot, index)));
            assert_eq!(store.get_unfinalized_roots_at(slot), expected);
            assert_eq!(store.get_unfinalized_children(create_root(slot - 2, 0)), expected);
            assert!(store.get_unfinalized_children(create_root(slot - 2, 1)).is_empty());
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
            assert!(store.0.blocks.iter_search_path(tip_root, slot).count() < max_step_count);
        }
        assert_eq!(store.find_ancestor_root(tip_root, Slot::MAX), Some(tip_root));
        assert_eq!(store.find_ancestor_root(tip_root, 1), store.get_finalized().map(|it| it.root));
    }
}
