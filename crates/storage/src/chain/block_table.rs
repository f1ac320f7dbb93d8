//! The stored blocks by root, slot, parent and descendant. Only the store's writer adds and removes
//! blocks, and any thread reads.

use std::collections::{BTreeMap, BTreeSet};

use cassowary_types::{Root, Slot};
use parking_lot::Mutex;

use super::log::Location;
use super::table::{BlockKey, Column, Table};

/// The ancestor search crosses each aligned range of this many slots in one step.
pub const SKIP_INTERVAL_SLOTS: Slot = 256;
/// The blocks whose descent one `remove_orphans` remembers.
const MAX_CHECKED_BLOCK_COUNT: usize = 4096;

/// The leaves whose branches one `OldOrphans` holds.
const MAX_OLD_ORPHAN_LEAF_COUNT: usize = 16_384;

/// The store's columns whose keys are those of stored blocks.
const STORE_COLUMNS: [Column; 5] =
    [Column::Block, Column::Children, Column::Leaf, Column::Payload, Column::State];
/// The chain's columns from which the store removes the blocks that it drops as orphans.
pub const CHAIN_BLOCK_COLUMNS: [Column; 4] =
    [Column::ImportedBlock, Column::MissingPayload, Column::NeededPayload, Column::Context];

#[derive(Clone, Copy, ssz_derive::Encode, ssz_derive::Decode)]
pub struct Entry {
    /// `None` if the parent has never been stored.
    parent_slot: Option<Slot>,
    pub parent_root: Root,
    /// An ancestor, at the oldest the last one before the block's range of `SKIP_INTERVAL_SLOTS`.
    skip: Option<BlockKey>,
    pub location: Location,
    /// No record of the block or of a descendant is in an earlier segment.
    pub first_segment: u64,
}

impl Entry {
    fn get_parent_key(&self) -> Option<BlockKey> {
        Some((self.parent_slot?, self.parent_root))
    }
}

/// The branches that end before `end_slot`, which is at most that of a finalized block.
#[derive(Default)]
pub struct OldOrphans {
    end_slot: Slot,
    entries: Vec<(Column, BlockKey)>,
    /// The remaining children of each block at which such a branch starts.
    children: BTreeMap<BlockKey, Vec<BlockKey>>,
}

#[derive(Debug)]
pub struct BlockTable {
    pub table: Table,
    /// By the root of their absent parent, the blocks that were inserted without one since the last
    /// `remove_orphans`: an anchor, and those after a damaged record.
    parentless_blocks: Mutex<BTreeMap<Root, Vec<BlockKey>>>,
}

impl BlockTable {
    pub fn new(table: Table) -> Self {
        Self { table, parentless_blocks: Mutex::default() }
    }

    /// The block can have been removed since.
    fn find_former_key(&self, root: Root) -> Option<BlockKey> {
        Some((self.table.get(Column::Slot, (0, root))?, root))
    }

    /// Returns the key of the block `root`, and its value in `column`.
    pub fn find_value<T: ssz::Decode>(&self, column: Column, root: Root) -> Option<(BlockKey, T)> {
        let key = self.find_former_key(root)?;
        Some((key, self.table.get(column, key)?))
    }

    /// Returns the key of the block `root` if `column` has it.
    pub fn find_key(&self, column: Column, root: Root) -> Option<BlockKey> {
        self.find_former_key(root).filter(|key| self.table.has_key(column, *key))
    }

    pub fn get_entry(&self, key: BlockKey) -> Option<(BlockKey, Entry)> {
        Some((key, self.table.get(Column::Block, key)?))
    }

    pub fn set_payload_length(&self, root: Root, length: usize) {
        if let Some(key) = self.find_key(Column::Block, root) {
            self.table.insert(Column::Payload, key, &length);
        }
    }

    /// Returns the children sorted by slot and root.
    pub fn get_children(&self, key: BlockKey) -> Vec<BlockKey> {
        self.table.get(Column::Children, key).unwrap_or_default()
    }

    /// Yields the block `root` and its ancestors, as far as they are stored.
    pub fn iter_ancestors(&self, root: Root) -> impl Iterator<Item = BlockKey> {
        let get_parent = |(_, entry): &(_, Entry)| self.get_entry(entry.get_parent_key()?);
        std::iter::successors(self.find_value(Column::Block, root), get_parent).map(|it| it.0)
    }

    /// Returns the newest of `root` and its ancestors whose post-state has a file.
    pub fn find_base_key(&self, root: Root) -> Option<BlockKey> {
        self.iter_ancestors(root).find(|key| self.table.has_key(Column::State, *key))
    }

    /// Yields the blocks that a search from `root` for its ancestor at `slot` visits.
    pub fn iter_search_path(&self, root: Root, slot: Slot) -> impl Iterator<Item = BlockKey> {
        let get_next = move |((block_slot, _), entry): &(BlockKey, Entry)| {
            let is_skippable = block_slot / SKIP_INTERVAL_SLOTS > slot / SKIP_INTERVAL_SLOTS;
            let parent_key = entry.get_parent_key().filter(|_| *block_slot > slot)?;
            let skip_key = entry.skip.filter(|_| is_skippable);
            skip_key.and_then(|key| self.get_entry(key)).or_else(|| self.get_entry(parent_key))
        };
        std::iter::successors(self.find_value(Column::Block, root), get_next).map(|it| it.0)
    }

    /// Returns the newest of `root` and its ancestors that the table lacks.
    pub fn find_absent_ancestor(&self, root: Root) -> Root {
        let oldest_key = self.iter_search_path(root, 0).last();
        oldest_key.and_then(|key| self.get_entry(key)).map_or(root, |it| it.1.parent_root)
    }

    pub fn insert_block(&self, root: Root, slot: Slot, parent_root: Root, location: Location) {
        if let Some((key, entry)) = self.find_value::<Entry>(Column::Block, root) {
            return self.table.insert(Column::Block, key, &Entry { location, ..entry });
        }
        let (key, first_segment) = ((slot, root), location.segment);
        let entry = Entry { parent_slot: None, parent_root, skip: None, location, first_segment };
        self.table.insert(Column::Slot, (0, root), &slot);
        self.table.set_member(Column::Leaf, key, true);
        self.link_to_parent(key, entry);
        // A block whose record was damaged is stored again after its children.
        let child_keys = self.parentless_blocks.lock().remove(&root).unwrap_or_default();
        for (child_key, child) in child_keys.into_iter().filter_map(|it| self.get_entry(it)) {
            self.link_to_parent(child_key, child);
            let first_segment = child.first_segment;
            let ancestors = self.iter_ancestors(root).filter_map(|it| self.get_entry(it));
            for (key, entry) in ancestors.take_while(|it| it.1.first_segment > first_segment) {
                self.table.insert(Column::Block, key, &Entry { first_segment, ..entry });
            }
        }
    }

    fn link_to_parent(&self, key: BlockKey, mut entry: Entry) {
        let parent = self.find_value::<Entry>(Column::Block, entry.parent_root);
        let Some((parent_key, parent)) = parent.filter(|(parent_key, _)| parent_key.0 < key.0)
        else {
            self.parentless_blocks.lock().entry(entry.parent_root).or_default().push(key);
            return self.table.insert(Column::Block, key, &entry);
        };
        let is_same_interval = parent_key.0 / SKIP_INTERVAL_SLOTS == key.0 / SKIP_INTERVAL_SLOTS;
        entry.skip = parent.skip.filter(|_| is_same_interval).or(Some(parent_key));
        entry.parent_slot = Some(parent_key.0);
        self.table.insert(Column::Block, key, &entry);
        let mut children = self.get_children(parent_key);
        children.insert(children.partition_point(|it| *it < key), key);
        self.set_children(parent_key, children);
    }

    fn set_children(&self, key: BlockKey, children: Vec<BlockKey>) {
        self.table.set_member(Column::Leaf, key, children.is_empty());
        self.table.insert(Column::Children, key, &children);
    }

    pub fn has_parentless_blocks(&self) -> bool {
        !self.parentless_blocks.lock().is_empty()
    }

    pub fn list_parentless_blocks(&self) -> Vec<BlockKey> {
        self.parentless_blocks.lock().values().flatten().copied().collect()
    }

    /// Does the reads for most of `remove_orphans`, on any thread. No block may be added before
    /// `finalized_slot` afterwards.
    pub fn find_old_orphans(&self, finalized_slot: Slot) -> OldOrphans {
        let (mut entries, mut children) = (Vec::new(), BTreeMap::new());
        let mut leaf_keys = self.table.iter_keys(Column::Leaf, 0..finalized_slot);
        for leaf_key in leaf_keys.by_ref().take(MAX_OLD_ORPHAN_LEAF_COUNT) {
            let mut next = self.get_entry(leaf_key);
            while let Some((key, entry)) = next {
                children.remove(&key);
                let columns = STORE_COLUMNS.into_iter().filter(|it| self.table.has_key(*it, key));
                entries.extend(columns.map(|column| (column, key)));
                next = entry.get_parent_key().and_then(|it| self.get_entry(it)).filter(
                    |(parent_key, _)| {
                        let keys: &mut Vec<_> = children
                            .entry(*parent_key)
                            .or_insert_with(|| self.get_children(*parent_key));
                        keys.retain(|child_key| *child_key != key);
                        keys.is_empty()
                    },
                );
            }
        }
        OldOrphans {
            end_slot: leaf_keys.next().map_or(finalized_slot, |it| it.0),
            entries,
            children,
        }
    }

    /// Keeps only the block `root`, its ancestors, and the blocks whose ancestor at `slot` it is. The
    /// time depends on the leaves and the removed blocks, and hardly on the kept ones.
    pub fn remove_orphans(&self, root: Root, slot: Slot, old: OldOrphans) {
        // The chain removes its own entries before the finalized block.
        old.entries.into_iter().for_each(|(column, key)| self.table.remove(column, key));
        old.children.iter().for_each(|(key, keys)| self.table.insert(Column::Children, *key, keys));
        let mut checked_keys = BTreeSet::new();
        for leaf_key in self.table.iter_keys(Column::Leaf, old.end_slot..Slot::MAX) {
            let mut path = Vec::new();
            let mut search_path =
                self.iter_search_path(leaf_key.1, slot).inspect(|it| path.push(*it));
            if search_path.any(|key| key.1 == root || checked_keys.contains(&key)) {
                checked_keys.extend(path);
                while checked_keys.len() > MAX_CHECKED_BLOCK_COUNT {
                    checked_keys.pop_first();
                }
                continue;
            }
            let mut next_key = Some(leaf_key);
            while let Some(key) = next_key.filter(|key| key.1 != root) {
                next_key =
                    self.remove_block(key).filter(|it| self.table.has_key(Column::Leaf, *it));
            }
        }
        self.parentless_blocks.lock().clear();
    }

    /// Returns the parent if it is stored.
    pub fn remove_block(&self, key: BlockKey) -> Option<BlockKey> {
        let (_, entry) = self.get_entry(key)?;
        for column in STORE_COLUMNS.into_iter().chain(CHAIN_BLOCK_COLUMNS) {
            self.table.remove(column, key);
        }
        let (parent_key, _) = self.get_entry(entry.get_parent_key()?)?;
        let mut children = self.get_children(parent_key);
        children.retain(|child_key| *child_key != key);
        self.set_children(parent_key, children);
        Some(parent_key)
    }

    pub fn remove_before(&self, first_slot: Slot) {
        for column in STORE_COLUMNS.into_iter().chain([Column::Slot]) {
            self.table.remove_before(column, first_slot);
        }
    }
}
