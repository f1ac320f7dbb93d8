//! What the store holds and where: one manifest for each period.

use cassowary_history::{CHUNKS_PER_PERIOD, ChunkBranch, ChunkSummary, RowTable, SlotSet};
use cassowary_types::hash::hash_pair;
use cassowary_types::{Decode, DecodeError, Encode, Period, Root, Slot};

use super::chunk_masks::CachedMasks;
use crate::frame::extent::Extent;

/// The file of the blocks of whole chunks.
pub const BLOCKS_FILE_ID: u64 = 0;
/// The file of the records of whole chunks and of finished periods. Each other data file has what one
/// commit wrote and a later one replaces: parts of chunks, their roots, and the unfinished period's record.
pub const RECORDS_FILE_ID: u64 = u64::MAX;
pub const CHUNK_COUNT: usize = CHUNKS_PER_PERIOD as usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct ItemLocation {
    pub file_id: u64,
    pub extent: Extent,
    /// Names the contents. The checksum of each page covers it.
    pub tag: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ItemState {
    #[default]
    Absent,
    Stored(ItemLocation),
    /// It was stored, so it is restored at any age.
    Damaged,
}

impl ItemState {
    pub fn get_location(self) -> Option<ItemLocation> {
        match self {
            Self::Stored(location) => Some(location),
            Self::Absent | Self::Damaged => None,
        }
    }
}

/// The encoding is empty, a location, or one zero byte.
impl Encode for ItemState {
    fn is_ssz_fixed_len() -> bool {
        false
    }

    fn ssz_bytes_len(&self) -> usize {
        self.get_location().map_or(usize::from(*self == Self::Damaged), |it| it.ssz_bytes_len())
    }

    fn ssz_append(&self, output: &mut Vec<u8>) {
        match self {
            Self::Absent => {}
            Self::Stored(location) => location.ssz_append(output),
            Self::Damaged => output.push(0),
        }
    }
}

impl Decode for ItemState {
    fn is_ssz_fixed_len() -> bool {
        false
    }

    fn from_ssz_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes {
            [] => Ok(Self::Absent),
            [0] => Ok(Self::Damaged),
            _ => ItemLocation::from_ssz_bytes(bytes).map(Self::Stored),
        }
    }
}

/// Something that a read can find damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item {
    /// The roots, records or blocks of a chunk, or the record of a period.
    Data {
        period: Period,
        location: ItemLocation,
    },
    Payload(Slot),
}

/// Consecutive slots of one chunk, usually all of them.
#[derive(Clone, Debug, ssz_derive::Encode, ssz_derive::Decode)]
pub struct Part {
    pub summary: ChunkSummary,
    pub records: ItemState,
    /// `Absent` if only the records were fetched, or the blocks were removed.
    pub blocks: ItemState,
    /// Whether the current anchor proves the part. It is computed at each start.
    #[ssz(skip_serializing, skip_deserializing)]
    pub is_linked: bool,
}

impl Part {
    pub fn has_records(&self) -> bool {
        self.records.get_location().is_some()
    }

    /// Returns whether answers may come from this part.
    pub fn is_served(&self) -> bool {
        self.is_linked && self.has_records()
    }

    pub fn has_blocks(&self) -> bool {
        self.blocks.get_location().is_some()
    }

    /// Returns the length of the body at `location`, which a row table follows.
    pub fn get_body_length(&self, location: ItemLocation) -> usize {
        let row_count = self.summary.block_slots.iter_slots(0).count();
        (location.extent.length as usize).saturating_sub(RowTable::get_encoded_length(row_count))
    }
}

#[derive(Clone, Debug, Default, ssz_derive::Encode, ssz_derive::Decode)]
pub struct ChunkEntry {
    /// Ordered by first slot. Parts of one chain that touch are joined. If only some of the joined slots have
    /// blocks, the part with those stays beside the one that has the records of all.
    pub parts: Vec<Part>,
    /// The block roots that anchors have shown, with zero for the others, until a part has all 256.
    pub roots: ItemState,
    /// Whether this node had blocks of the chunk that no part accounts for.
    pub has_lost_blocks: bool,
    /// The blocks whose payloads are stored, and not known to be excluded.
    pub payload_slots: SlotSet,
    pub damaged_payload_slots: SlotSet,
}

/// The known nodes of the tree above a period's chunks, by generalized index; zero is unknown.
/// They come from the branches of peers and from the `block_roots` of each anchor, so a chunk that
/// was verified without a branch gains one when its period ends. An earlier anchor may have been on
/// another chain, so a node counts only once it hashes to a root of the current anchor.
#[derive(Clone, Debug, ssz_derive::Encode, ssz_derive::Decode)]
#[ssz(struct_behaviour = "transparent")]
pub struct PeriodTree(Vec<Root>);

impl Default for PeriodTree {
    fn default() -> Self {
        Self(vec![Root::ZERO; 2 * CHUNK_COUNT])
    }
}

impl PeriodTree {
    fn get_leaf_index(chunk_index: u64) -> usize {
        CHUNK_COUNT + (chunk_index % CHUNKS_PER_PERIOD) as usize
    }

    pub fn insert(&mut self, chunk_index: u64, root: Root, branch: &[Root]) {
        let leaf_index = Self::get_leaf_index(chunk_index);
        self.0[leaf_index] = root;
        for (height, sibling) in branch.iter().enumerate() {
            let parent_index = leaf_index >> (height + 1);
            self.0[(leaf_index >> height) ^ 1] = *sibling;
            self.0[parent_index] = Root::ZERO;
        }
        (1..CHUNK_COUNT).rev().for_each(|index| self.compute_node(index));
    }

    fn compute_node(&mut self, index: usize) {
        let (left, right) = (self.0[2 * index], self.0[2 * index + 1]);
        if self.0[index].is_zero() && !left.is_zero() && !right.is_zero() {
            self.0[index] = hash_pair(left, right);
        }
    }

    pub fn get_chunk_root(&self, chunk_index: u64) -> Option<Root> {
        Some(self.0[Self::get_leaf_index(chunk_index)]).filter(|root| !root.is_zero())
    }

    pub fn get_branch(&self, chunk_index: u64) -> Option<ChunkBranch> {
        let leaf_index = Self::get_leaf_index(chunk_index);
        let branch: ChunkBranch = std::array::from_fn(|height| self.0[(leaf_index >> height) ^ 1]);
        (!branch.contains(&Root::ZERO)).then_some(branch)
    }
}

#[derive(Clone, Debug, ssz_derive::Encode, ssz_derive::Decode)]
pub struct PeriodManifest {
    pub tree: PeriodTree,
    pub record: ItemState,
    /// Of the update in `record`.
    pub signature_slot: Slot,
    /// By `chunk_index % CHUNKS_PER_PERIOD`.
    pub chunks: Vec<ChunkEntry>,
    #[ssz(skip_serializing, skip_deserializing)]
    pub masks: CachedMasks,
}

impl Default for PeriodManifest {
    fn default() -> Self {
        Self {
            tree: PeriodTree::default(),
            record: ItemState::Absent,
            signature_slot: 0,
            chunks: vec![ChunkEntry::default(); CHUNK_COUNT],
            masks: CachedMasks::default(),
        }
    }
}

impl PeriodManifest {
    pub fn iter_locations(&self) -> impl Iterator<Item = ItemLocation> + '_ {
        let chunk_states = self.chunks.iter().flat_map(|entry| {
            entry.parts.iter().flat_map(|part| [part.records, part.blocks]).chain([entry.roots])
        });
        chunk_states.chain([self.record]).filter_map(ItemState::get_location)
    }

    pub fn mark_damaged(&mut self, location: ItemLocation) {
        let chunk_states = self.chunks.iter_mut().flat_map(|entry| {
            let parts = entry.parts.iter_mut();
            parts.flat_map(|part| [&mut part.records, &mut part.blocks]).chain([&mut entry.roots])
        });
        for state in chunk_states.chain([&mut self.record]) {
            if *state == ItemState::Stored(location) {
                *state = ItemState::Damaged;
            }
        }
    }
}
