//! The durable record of what is verified: one manifest for each period.

use cassowary_history::{CHUNKS_PER_PERIOD, ChunkBranch, ChunkRequest, ChunkSummary, SlotSet};
use cassowary_types::hash::hash_pair;
use cassowary_types::{Period, Root, Slot};

use super::extent::Extent;

/// The file of everything final. Each other data file holds one item that a newer
/// anchor replaces: a partial chunk, or the unfinished period's record.
pub const MAIN_FILE_ID: u64 = 0;
const CHUNK_COUNT: usize = CHUNKS_PER_PERIOD as usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct Location {
    pub file_id: u64,
    pub extent: Extent,
}

/// Something stored, which can be damaged and withdrawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item {
    Chunk(u64, Location),
    Period(Period, Location),
    Payload(Slot),
}

impl Item {
    pub fn get_chunk_tag(index: u64) -> u64 {
        index * 2
    }

    pub fn get_period_tag(period: Period) -> u64 {
        period * 2 + 1
    }
}

/// The extent of a chunk holds its body, then its row table.
#[derive(Clone, Debug, ssz_derive::Encode, ssz_derive::Decode)]
pub struct ChunkEntry {
    pub index: u64,
    pub location: Location,
    pub body_length: u32,
    pub summary: ChunkSummary,
}

impl ChunkEntry {
    pub fn get_request(&self) -> ChunkRequest {
        ChunkRequest { index: self.index, slot_count: self.summary.slot_count, has_branch: false }
    }

    pub fn get_item(&self) -> Item {
        Item::Chunk(self.index, self.location)
    }
}

#[derive(Clone, Copy, Debug, ssz_derive::Encode, ssz_derive::Decode)]
pub struct PeriodEntry {
    pub location: Location,
    pub signature_slot: Slot,
}

/// The stored payloads of one chunk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct PayloadEntry {
    pub slots: SlotSet,
    /// The length that their file needs.
    pub end_offset: u64,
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

    /// Inserts `compute_root(index)` for the unknown chunks that the branch of `chunk_index` needs.
    pub fn complete_branch<E>(
        &mut self,
        chunk_index: u64,
        mut compute_root: impl FnMut(u64) -> Result<Option<Root>, E>,
    ) -> Result<(), E> {
        for distance in 1..CHUNKS_PER_PERIOD {
            let index = chunk_index ^ distance;
            let leaf_index = Self::get_leaf_index(index);
            if (0..=distance.ilog2()).all(|height| self.0[leaf_index >> height].is_zero()) {
                let Some(root) = compute_root(index)? else { break };
                self.insert(index, root, &[]);
            }
        }
        Ok(())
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
    pub record: Option<PeriodEntry>,
    /// By `chunk_index % CHUNKS_PER_PERIOD`, like `payloads`.
    pub chunks: Vec<Option<ChunkEntry>>,
    pub payloads: Vec<PayloadEntry>,
}

impl Default for PeriodManifest {
    fn default() -> Self {
        Self {
            tree: PeriodTree::default(),
            record: None,
            chunks: vec![None; CHUNK_COUNT],
            payloads: vec![PayloadEntry::default(); CHUNK_COUNT],
        }
    }
}

impl PeriodManifest {
    /// Yields the stored chunks and the period record, with their locations.
    pub fn iter_items(&self, period: Period) -> impl Iterator<Item = (Item, Location)> + '_ {
        let chunks = self.chunks.iter().flatten().map(|entry| (entry.get_item(), entry.location));
        chunks
            .chain(self.record.map(|entry| (Item::Period(period, entry.location), entry.location)))
    }
}
