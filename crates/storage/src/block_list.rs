//! Entries of blocks, by root and by slot. Without finality there can be millions, so all but 14 bytes
//! of an older one are in the scratch file.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

use bytemuck::Pod;
use cassowary_types::{Root, Slot};
use hashbrown::HashTable;

use crate::ScratchFile;
use crate::paged::PagedList;

pub const MAX_RESIDENT_BLOCK_ENTRIES: usize = 32_768;

pub trait BlockListEntry: Pod {
    fn get_key(&self) -> (Slot, Root);
}

#[derive(Debug)]
pub struct BlockList<Entry> {
    entries: PagedList<Entry>,
    /// Indices of `entries`, hashed by root.
    by_root: HashTable<u32>,
    hasher: RandomState,
    /// Indices of `entries`, sorted by slot and root.
    slot_order: Vec<u32>,
}

impl<Entry: BlockListEntry> BlockList<Entry> {
    pub fn new(scratch: ScratchFile) -> Self {
        let (by_root, hasher, slot_order) = Default::default();
        Self {
            entries: PagedList::new(scratch, MAX_RESIDENT_BLOCK_ENTRIES),
            by_root,
            hasher,
            slot_order,
        }
    }

    pub fn count_entries(&self) -> usize {
        self.entries.count_items()
    }

    pub fn get(&self, index: u32) -> Entry {
        self.entries.get(index as usize)
    }

    /// `update` must not change the entry's key.
    pub fn update_entry(&mut self, index: u32, update: impl FnOnce(&mut Entry)) {
        let mut entry = self.get(index);
        update(&mut entry);
        self.entries.set(index as usize, entry);
    }

    pub fn find_index(&self, root: Root) -> Option<u32> {
        self.by_root
            .find(self.hasher.hash_one(root), |index| self.get(*index).get_key().1 == root)
            .copied()
    }

    /// Returns the indices of the entries in `slots`, sorted by slot and root.
    pub fn get_slot_range(&self, slots: Range<Slot>) -> &[u32] {
        let [start, end] = [slots.start, slots.end.max(slots.start)]
            .map(|slot| self.count_before((slot, Root::ZERO)));
        &self.slot_order[start..end]
    }

    /// Adds `entry`, whose root is new, and returns its index.
    pub fn push(&mut self, entry: Entry) -> u32 {
        let index = self.count_entries() as u32;
        self.slot_order.insert(self.count_before(entry.get_key()), index);
        self.entries.push(entry);
        self.reserve_entries(self.count_entries());
        index
    }

    /// Makes room for `entry_count` entries in all, and hashes the entries that `by_root` lacks.
    pub fn reserve_entries(&mut self, entry_count: usize) {
        // The table's own growth would read the pages in random order.
        if self.by_root.capacity() < entry_count {
            self.by_root = HashTable::with_capacity(entry_count);
        }
        let hash_root =
            |index: &u32| self.hasher.hash_one(self.entries.get(*index as usize).get_key().1);
        for index in self.by_root.len() as u32..self.entries.count_items() as u32 {
            self.by_root.insert_unique(hash_root(&index), index, hash_root);
        }
    }

    fn count_before(&self, key: (Slot, Root)) -> usize {
        let is_earlier = |index: &u32| self.get(*index).get_key() < key;
        match self.slot_order.last() {
            Some(last) if !is_earlier(last) => self.slot_order.partition_point(is_earlier),
            _ => self.slot_order.len(),
        }
    }
}
