//! The stored blocks by root, slot, parent and descendant.

use std::collections::BTreeMap;
use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use cassowary_types::{Root, Slot};

use super::log::Location;
use crate::{BlockList, BlockListEntry, ScratchFile};

/// The ancestor search crosses each aligned range of this many slots in one step.
pub const SKIP_INTERVAL_SLOTS: Slot = 256;

/// `BlockTable::retain` changes it.
pub type BlockId = u32;
const NO_BLOCK: BlockId = BlockId::MAX;

fn follow_link(id: BlockId) -> Option<BlockId> {
    (id != NO_BLOCK).then_some(id)
}

/// A segment is far smaller than 4 GiB, and no record has the offset 0.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
struct PackedLocation {
    segment_index: u32,
    offset: u32,
}

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
struct Entry {
    root: [u8; 32],
    slot: Slot,
    parent: BlockId,
    /// An ancestor, at the oldest the last one before the block's range of `SKIP_INTERVAL_SLOTS`.
    skip: BlockId,
    first_child: BlockId,
    next_sibling: BlockId,
    block: PackedLocation,
    payload: PackedLocation,
}

impl BlockListEntry for Entry {
    fn get_key(&self) -> (Slot, Root) {
        (self.slot, self.root.into())
    }
}

#[derive(Debug)]
pub struct BlockTable {
    entries: BlockList<Entry>,
    scratch: ScratchFile,
    /// The parent root of each block whose parent is not stored.
    absent_parents: BTreeMap<BlockId, Root>,
    /// Keeps the segments that entries refer to.
    segments: Vec<Location>,
}

impl BlockTable {
    pub fn new(scratch: ScratchFile) -> Self {
        let (absent_parents, segments) = Default::default();
        Self { entries: BlockList::new(scratch.clone()), scratch, absent_parents, segments }
    }

    pub fn reserve_blocks(&mut self, block_count: usize) {
        self.entries.reserve_entries(block_count);
    }

    pub fn count_blocks(&self) -> usize {
        self.entries.count_entries()
    }

    pub fn find_id(&self, root: Root) -> Option<BlockId> {
        self.require_intact(self.entries.find_index(root))
    }

    /// Returns the slot and the root.
    pub fn get_key(&self, id: BlockId) -> (Slot, Root) {
        self.get(id).get_key()
    }

    pub fn get_parent(&self, id: BlockId) -> Option<BlockId> {
        follow_link(self.get(id).parent)
    }

    pub fn get_parent_root(&self, id: BlockId) -> Root {
        self.get_parent(id)
            .map_or_else(|| self.absent_parents[&id], |parent| self.get_key(parent).1)
    }

    pub fn get_block_location(&self, id: BlockId) -> Location {
        self.unpack_location(self.get(id).block)
    }

    pub fn get_payload_location(&self, id: BlockId) -> Option<Location> {
        Some(self.get(id).payload).filter(|it| it.offset > 0).map(|it| self.unpack_location(it))
    }

    /// Returns false if the block `root` is not stored.
    pub fn set_payload_location(&mut self, root: Root, location: Option<Location>) -> bool {
        let Some(id) = self.find_id(root) else { return false };
        let payload = location.map(|it| self.pack_location(it)).unwrap_or_default();
        self.entries.update_entry(id, |entry| entry.payload = payload);
        true
    }

    /// Returns the blocks of `slots`, sorted by slot and root, so parents precede their children.
    pub fn get_slot_range(&self, slots: Range<Slot>) -> &[BlockId] {
        self.require_intact(self.entries.get_slot_range(slots))
    }

    pub fn iter_children(&self, id: BlockId) -> impl Iterator<Item = BlockId> {
        std::iter::successors(follow_link(self.get(id).first_child), |child| {
            follow_link(self.get(*child).next_sibling)
        })
    }

    /// Yields the block `root` and its ancestors, as far as they are stored.
    pub fn iter_ancestors(&self, root: Root) -> impl Iterator<Item = BlockId> {
        std::iter::successors(self.find_id(root), |id| self.get_parent(*id))
    }

    /// Yields the blocks that a search from `root` for its ancestor at `slot` visits.
    pub fn iter_search_path(&self, root: Root, slot: Slot) -> impl Iterator<Item = BlockId> {
        std::iter::successors(self.find_id(root), move |id| {
            let entry = Some(self.get(*id)).filter(|entry| entry.slot > slot)?;
            let is_skippable = entry.slot / SKIP_INTERVAL_SLOTS > slot / SKIP_INTERVAL_SLOTS;
            follow_link(if is_skippable { entry.skip } else { entry.parent })
        })
    }

    pub fn insert_block(&mut self, root: Root, slot: Slot, parent_root: Root, location: Location) {
        let (block, payload) = (self.pack_location(location), PackedLocation::default());
        if let Some(id) = self.find_id(root) {
            return self.entries.update_entry(id, |entry| entry.block = block);
        }
        let [parent, skip, first_child, next_sibling] = [NO_BLOCK; 4];
        let id = self.entries.push(Entry {
            root: root.0,
            slot,
            parent,
            skip,
            first_child,
            next_sibling,
            block,
            payload,
        });
        match self.find_id(parent_root) {
            Some(parent) => self.link_child(parent, id),
            None => _ = self.absent_parents.insert(id, parent_root),
        }
        // A block whose record was damaged is stored again after its children.
        let children = Vec::from_iter(self.absent_parents.extract_if(.., |_, it| *it == root));
        children.into_iter().for_each(|(child, _)| self.link_child(id, child));
    }

    /// Keeps the blocks for which `are_kept`, by `BlockId`, is true.
    pub fn retain(&mut self, are_kept: &[bool]) {
        let old = std::mem::replace(self, Self::new(self.scratch.clone()));
        for &id in old.get_slot_range(0..Slot::MAX).iter().filter(|id| are_kept[**id as usize]) {
            let (slot, root) = old.get_key(id);
            self.insert_block(root, slot, old.get_parent_root(id), old.get_block_location(id));
            self.set_payload_location(root, old.get_payload_location(id));
        }
    }

    fn get(&self, id: BlockId) -> Entry {
        self.require_intact(self.entries.get(id))
    }

    /// With a lost page, the store could deny a block or remove its segment. The next start rebuilds
    /// the table.
    fn require_intact<T>(&self, value: T) -> T {
        self.scratch.check_reads().expect("the chain store's index is unreadable");
        value
    }

    fn link_child(&mut self, parent_id: BlockId, id: BlockId) {
        let parent = self.get(parent_id);
        self.entries.update_entry(parent_id, |entry| entry.first_child = id);
        self.entries.update_entry(id, |entry| {
            let is_same_interval =
                parent.slot / SKIP_INTERVAL_SLOTS == entry.slot / SKIP_INTERVAL_SLOTS;
            entry.skip = follow_link(parent.skip).filter(|_| is_same_interval).unwrap_or(parent_id);
            (entry.parent, entry.next_sibling) = (parent_id, parent.first_child);
        });
    }

    fn pack_location(&mut self, location: Location) -> PackedLocation {
        let offset = location.get_offset() as u32;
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
        self.segments[location.segment_index as usize].with_offset(location.offset.into())
    }
}
