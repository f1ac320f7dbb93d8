//! The stored blocks by root, slot, parent and descendant. Without finality there is an entry for every
//! block, so it has 68 bytes.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::num::NonZeroU32;
use std::ops::Range;

use cassowary_types::{Root, Slot};
use hashbrown::HashTable;

use super::log::Location;

/// The ancestor search crosses each aligned range of this many slots in one step.
pub const SKIP_INTERVAL_SLOTS: Slot = 256;

/// One more than an index into the entries. `BlockTable::retain` changes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BlockId(NonZeroU32);

impl BlockId {
    fn new(index: usize) -> Self {
        Self(NonZeroU32::MIN.saturating_add(index as u32))
    }

    pub fn get_index(self) -> usize {
        self.0.get() as usize - 1
    }
}

/// A `Location` in 8 bytes. A segment is far smaller than 4 GiB, and starts with a preamble.
#[derive(Clone, Copy, Debug)]
struct PackedLocation {
    segment_index: u32,
    offset: NonZeroU32,
}

#[derive(Debug)]
struct Entry {
    root: Root,
    /// The state transition limits slots to 30 bits.
    slot: u32,
    parent: Option<BlockId>,
    /// An ancestor, at the oldest the last one before the block's range of `SKIP_INTERVAL_SLOTS`.
    skip: Option<BlockId>,
    first_child: Option<BlockId>,
    next_sibling: Option<BlockId>,
    block: PackedLocation,
    payload: Option<PackedLocation>,
}

#[derive(Debug, Default)]
pub struct BlockTable {
    entries: Vec<Entry>,
    by_root: HashTable<BlockId>,
    hasher: RandomState,
    /// Sorted by slot and root, so parents precede their children.
    slot_order: Vec<BlockId>,
    /// The parent root of each block whose parent is not stored.
    absent_parents: BTreeMap<Root, Root>,
    /// Keeps the segments that entries refer to.
    segments: Vec<Location>,
}

impl BlockTable {
    pub fn count_blocks(&self) -> usize {
        self.entries.len()
    }

    pub fn find_id(&self, root: Root) -> Option<BlockId> {
        self.by_root.find(self.hasher.hash_one(root), |id| self.get(*id).root == root).copied()
    }

    /// Returns the slot and the root.
    pub fn get_key(&self, id: BlockId) -> (Slot, Root) {
        (self.get(id).slot.into(), self.get(id).root)
    }

    pub fn get_parent(&self, id: BlockId) -> Option<BlockId> {
        self.get(id).parent
    }

    pub fn get_parent_root(&self, id: BlockId) -> Root {
        let entry = self.get(id);
        entry
            .parent
            .map_or_else(|| self.absent_parents[&entry.root], |parent| self.get(parent).root)
    }

    pub fn get_block_location(&self, id: BlockId) -> Location {
        self.unpack_location(self.get(id).block)
    }

    pub fn get_payload_location(&self, id: BlockId) -> Option<Location> {
        self.get(id).payload.map(|location| self.unpack_location(location))
    }

    /// Returns false if the block `root` is not stored.
    pub fn set_payload_location(&mut self, root: Root, location: Option<Location>) -> bool {
        let Some(id) = self.find_id(root) else { return false };
        self.entries[id.get_index()].payload = location.map(|it| self.pack_location(it));
        true
    }

    /// Returns the blocks of `slots`, sorted by slot and root.
    pub fn get_slot_range(&self, slots: Range<Slot>) -> &[BlockId] {
        let find_position = |slot| self.slot_order.partition_point(|id| self.get_key(*id).0 < slot);
        &self.slot_order[find_position(slots.start)..find_position(slots.end.max(slots.start))]
    }

    pub fn iter_children(&self, id: BlockId) -> impl Iterator<Item = BlockId> {
        std::iter::successors(self.get(id).first_child, |child| self.get(*child).next_sibling)
    }

    /// Yields the block `root` and its ancestors, as far as they are stored.
    pub fn iter_ancestors(&self, root: Root) -> impl Iterator<Item = BlockId> {
        std::iter::successors(self.find_id(root), |id| self.get(*id).parent)
    }

    /// Yields the blocks that a search from `root` for its ancestor at `slot` visits.
    pub fn iter_search_path(&self, root: Root, slot: Slot) -> impl Iterator<Item = BlockId> {
        std::iter::successors(self.find_id(root), move |id| {
            let (entry, (own_slot, _)) = (self.get(*id), self.get_key(*id));
            let is_skippable = own_slot / SKIP_INTERVAL_SLOTS > slot / SKIP_INTERVAL_SLOTS;
            entry.skip.filter(|_| is_skippable).or(entry.parent).filter(|_| own_slot > slot)
        })
    }

    pub fn insert_block(&mut self, root: Root, slot: Slot, parent_root: Root, location: Location) {
        let block = self.pack_location(location);
        if let Some(id) = self.find_id(root) {
            return self.entries[id.get_index()].block = block;
        }
        let id = BlockId::new(self.entries.len());
        let (parent, skip, first_child, next_sibling, payload) = Default::default();
        self.entries.push(Entry {
            root,
            slot: slot as u32,
            parent,
            skip,
            first_child,
            next_sibling,
            block,
            payload,
        });
        self.insert_root(id);
        let is_earlier = |other: &BlockId| self.get_key(*other) < (slot, root);
        let position = match self.slot_order.last() {
            Some(last) if !is_earlier(last) => self.slot_order.partition_point(is_earlier),
            _ => self.slot_order.len(),
        };
        self.slot_order.insert(position, id);
        match self.find_id(parent_root) {
            Some(parent) => self.link_child(parent, id),
            None => _ = self.absent_parents.insert(root, parent_root),
        }
        // A block whose record was damaged is stored again after its children.
        let children = Vec::from_iter(self.absent_parents.extract_if(.., |_, it| *it == root));
        for (child_root, _) in children {
            self.find_id(child_root).inspect(|child| self.link_child(id, *child));
        }
    }

    /// Keeps the blocks for which `are_kept`, by `BlockId::get_index`, is true. Returns their new ids.
    pub fn retain(&mut self, are_kept: &[bool]) -> Vec<Option<BlockId>> {
        let mut next_ids = (0..).map(BlockId::new);
        let new_ids =
            Vec::from_iter(are_kept.iter().map(|it| it.then(|| next_ids.next()).flatten()));
        let renumber = |id: Option<BlockId>| new_ids[id?.get_index()];
        for (index, entry) in self.entries.iter().enumerate() {
            if !are_kept[index] {
                self.absent_parents.remove(&entry.root);
            } else if let Some(parent) = entry.parent.filter(|it| !are_kept[it.get_index()]) {
                self.absent_parents.insert(entry.root, self.entries[parent.get_index()].root);
            }
        }
        let mut flags = are_kept.iter();
        self.entries.retain(|_| flags.next() == Some(&true));
        self.slot_order.retain_mut(|id| renumber(Some(*id)).map(|new_id| *id = new_id).is_some());
        self.entries.shrink_to(2 * self.entries.len());
        self.slot_order.shrink_to(2 * self.entries.len());

        self.by_root = HashTable::with_capacity(self.entries.len());
        let old_segments = std::mem::take(&mut self.segments);
        for index in 0..self.entries.len() {
            let Entry { parent, skip, block, payload, .. } = self.entries[index];
            let mut repack = |it: PackedLocation| {
                self.pack_location(
                    old_segments[it.segment_index as usize].with_offset(it.offset.get().into()),
                )
            };
            let (block, payload) = (repack(block), payload.map(repack));
            let entry = &mut self.entries[index];
            (entry.parent, entry.skip, entry.first_child) =
                (renumber(parent), renumber(skip), None);
            (entry.block, entry.payload, entry.next_sibling) = (block, payload, None);
            self.insert_root(BlockId::new(index));
        }
        for id in (0..self.entries.len()).map(BlockId::new) {
            self.get(id).parent.inspect(|parent| self.link_child(*parent, id));
        }
        new_ids
    }

    fn get(&self, id: BlockId) -> &Entry {
        &self.entries[id.get_index()]
    }

    fn insert_root(&mut self, id: BlockId) {
        let hash_root = |id: &BlockId| self.hasher.hash_one(self.entries[id.get_index()].root);
        self.by_root.insert_unique(hash_root(&id), id, hash_root);
    }

    fn link_child(&mut self, parent_id: BlockId, id: BlockId) {
        let get_interval = |id| self.get_key(id).0 / SKIP_INTERVAL_SLOTS;
        let skip = self.get(parent_id).skip.filter(|_| get_interval(parent_id) == get_interval(id));
        let next_sibling = self.entries[parent_id.get_index()].first_child.replace(id);
        let entry = &mut self.entries[id.get_index()];
        (entry.parent, entry.skip, entry.next_sibling) =
            (Some(parent_id), skip.or(Some(parent_id)), next_sibling);
    }

    fn pack_location(&mut self, location: Location) -> PackedLocation {
        let offset = NonZeroU32::new(location.get_offset() as u32).unwrap_or(NonZeroU32::MAX);
        // Blocks and payloads each move from segment to segment, so few need a second item.
        let mut recent_segments = self.segments.iter().enumerate().rev().take(4);
        let known =
            recent_segments.find(|(_, it)| it.get_segment_name() == location.get_segment_name());
        let segment_index = known.map_or(self.segments.len(), |(index, _)| index);
        if segment_index == self.segments.len() {
            self.segments.push(location);
        }
        PackedLocation { segment_index: segment_index as u32, offset }
    }

    fn unpack_location(&self, location: PackedLocation) -> Location {
        self.segments[location.segment_index as usize].with_offset(location.offset.get().into())
    }
}
