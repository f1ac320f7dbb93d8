//! The chunk format: a layout, the checkpoints' field roots, one row a block, and a branch.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::ops::Range;

use cassowary_types::constants::{
    MAX_PERIOD_COUNT, SLOTS_PER_CHUNK, SLOTS_PER_EPOCH, SLOTS_PER_PERIOD,
};
use cassowary_types::merkle::merkleize;
use cassowary_types::{BeaconBlockHeader, Encode, FieldRoots, Period, Root, Slot, TreeHash};

use super::codec::Input;
use super::row::{RowBatch, RowContext};
use super::{SlotSet, VerifyError, get_checked, require};

pub const CHUNK_FORMAT_VERSION: u8 = 2;
/// Set in the version byte of a chunk that starts at a block, as that of a node's join does. The block's
/// parent root replaces the preceding header. Such a chunk is stored, and never sent.
const STARTS_AT_BLOCK_FLAG: u8 = 0x80;
pub const CHUNKS_PER_PERIOD: u64 = SLOTS_PER_PERIOD / SLOTS_PER_CHUNK;
/// Depth of the tree of a chunk's block roots.
pub const CHUNK_DEPTH: usize = SLOTS_PER_CHUNK.ilog2() as usize;
/// Upper bound of the encoded `ChunkLayout`: version, slots, preceding header and block roots.
pub const MAX_CHUNK_LAYOUT_BYTES: usize = 1 + 32 + 112 + SLOTS_PER_CHUNK as usize * 32;
/// Votes are coded relative to the previous row only within a group, so a group decodes alone. It
/// is also what the verifier holds and hashes at once.
pub const ROWS_PER_GROUP: usize = 32;
pub(super) const FIELD_ROOTS_BYTES: usize = size_of::<FieldRoots>();

/// From the root of a chunk's block roots to `block_summary_root`.
pub type ChunkBranch = [Root; CHUNKS_PER_PERIOD.ilog2() as usize];

/// Asks for the first `slot_count` slots of the chunk that starts at slot `256 * index`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, ssz_derive::Encode, ssz_derive::Decode,
)]
pub struct ChunkRequest {
    pub index: u64,
    pub slot_count: u16,
    /// Whether the response ends with the branch to `block_summary_root`.
    pub has_branch: bool,
}

impl ChunkRequest {
    /// Returns whether some anchor makes this request. The other methods require it.
    pub fn is_well_formed(&self) -> bool {
        self.get_period() < MAX_PERIOD_COUNT as u64
            && (1..=SLOTS_PER_CHUNK).contains(&self.slot_count.into())
            && (self.is_whole() || !self.has_branch)
    }

    pub fn is_whole(&self) -> bool {
        u64::from(self.slot_count) == SLOTS_PER_CHUNK
    }

    pub fn get_period(&self) -> Period {
        self.index / CHUNKS_PER_PERIOD
    }

    pub fn get_slots(&self) -> Range<Slot> {
        let start_slot = self.index.saturating_mul(SLOTS_PER_CHUNK);
        start_slot..start_slot.saturating_add(self.slot_count.into())
    }

    /// Yields the first slot of each epoch that starts in the requested slots.
    pub(super) fn iter_epoch_slots(&self) -> impl Iterator<Item = Slot> {
        self.get_slots().step_by(SLOTS_PER_EPOCH as usize)
    }

    /// Splits `response` into the part that is the same for every anchor, and the branch.
    pub(super) fn split_branch<'a>(
        &self,
        response: &'a [u8],
    ) -> Result<(&'a [u8], Option<ChunkBranch>), VerifyError> {
        if !self.has_branch {
            return Ok((response, None));
        }
        let (body, branch) =
            response.split_at(response.len().saturating_sub(size_of::<ChunkBranch>()));
        Ok((body, Some(read_roots(&mut Input(branch))?)))
    }
}

pub(super) fn read_roots<const COUNT: usize>(
    input: &mut Input,
) -> Result<[Root; COUNT], VerifyError> {
    let mut roots = [Root::ZERO; COUNT];
    for root in &mut roots {
        *root = input.read_root()?;
    }
    Ok(roots)
}

/// Splits `rows` at the start of each group.
pub(super) fn split_into_groups(mut rows: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    std::iter::from_fn(move || {
        let end_row = rows.start.saturating_add(1).next_multiple_of(ROWS_PER_GROUP).min(rows.end);
        Some(std::mem::replace(&mut rows.start, end_row)..end_row).filter(|it| !it.is_empty())
    })
}

pub fn write_roots(output: &mut Vec<u8>, roots: &[Root]) {
    roots.iter().for_each(|root| output.extend_from_slice(&root.0));
}

/// Which slots have a block, and the roots claimed for them. The roots let rows refer to earlier
/// blocks while all blocks are hashed in parallel.
///
/// A *position* is 0 for the preceding header, and `row + 1` for a block.
#[derive(Clone, Debug)]
pub struct ChunkLayout {
    pub request: ChunkRequest,
    /// The last block before the chunk. Chunk 0 has none, nor has one that starts at a block.
    pub preceding_header: Option<BeaconBlockHeader>,
    /// By row.
    pub slots: Vec<Slot>,
    /// By position. Position 0 of chunk 0 is the zero root, the parent of genesis.
    pub roots: Vec<Root>,
}

impl ChunkLayout {
    /// `body_start` is a chunk's body, or its first `MAX_CHUNK_LAYOUT_BYTES`.
    pub fn decode(request: ChunkRequest, body_start: &[u8]) -> Result<Self, VerifyError> {
        Self::read(request, &mut Input(body_start))
    }

    pub(super) fn read(request: ChunkRequest, input: &mut Input) -> Result<Self, VerifyError> {
        let mut layout = Self::read_start(request, input)?;
        let root_bytes = input.read_bytes(layout.slots.len().saturating_mul(size_of::<Root>()))?;
        layout.roots.extend(root_bytes.as_chunks().0.iter().map(Root::from));
        Ok(layout)
    }

    /// Reads everything but the roots of the blocks, so `roots` has only position 0.
    pub(super) fn read_start(
        request: ChunkRequest,
        input: &mut Input,
    ) -> Result<Self, VerifyError> {
        require(request.is_well_formed(), "the request is malformed")?;
        let [version] = input.read_array()?;
        require(
            version & !STARTS_AT_BLOCK_FLAG == CHUNK_FORMAT_VERSION,
            "the format version is unknown",
        )?;
        let starts_at_block = version & STARTS_AT_BLOCK_FLAG != 0;
        let slots: Vec<Slot> = input.read_ssz::<SlotSet>()?.iter_slots(request.index).collect();
        require(
            slots.iter().all(|slot| request.get_slots().contains(slot)),
            "a block is outside the requested slots",
        )?;
        let preceding_header: Option<BeaconBlockHeader> =
            (request.index > 0 && !starts_at_block).then(|| input.read_ssz()).transpose()?;
        let parent_root = match preceding_header {
            Some(header) => {
                // Without this check, omitting the first block would give the same 256 roots.
                let is_before = header.slot < request.get_slots().start;
                require(is_before, "the preceding header is not before the chunk")?;
                header.tree_hash_root()
            }
            None if starts_at_block => {
                let root = input.read_root()?;
                require(!root.is_zero() && !slots.is_empty(), "the first block has no parent")?;
                root
            }
            None => {
                require(slots.first() == Some(&0), "the genesis block is missing")?;
                Root::ZERO
            }
        };
        Ok(Self { request, preceding_header, slots, roots: vec![parent_root] })
    }

    pub(super) fn write(&self, output: &mut Vec<u8>) {
        self.write_start(output);
        write_roots(output, self.roots.get(1..).unwrap_or_default());
    }

    pub(super) fn write_start(&self, output: &mut Vec<u8>) {
        output.push(CHUNK_FORMAT_VERSION | if self.has_start() { 0 } else { STARTS_AT_BLOCK_FLAG });
        self.slots.iter().copied().collect::<SlotSet>().ssz_append(output);
        self.preceding_header.iter().for_each(|header| header.ssz_append(output));
        write_roots(output, self.roots.get(..(!self.has_start()).into()).unwrap_or_default());
    }

    /// Keeps the first `slot_count` slots of the chunk.
    pub(super) fn truncate(&mut self, slot_count: u16) {
        self.request.slot_count = slot_count.min(self.request.slot_count);
        let row_count = self.slots.partition_point(|slot| self.request.get_slots().contains(slot));
        self.slots.truncate(row_count);
        self.roots.truncate(row_count.saturating_add(1));
    }

    /// Returns the rows of the blocks in `slots`.
    pub fn get_rows(&self, slots: Range<Slot>) -> Range<usize> {
        let count_rows_before = |end_slot| self.slots.partition_point(|slot| *slot < end_slot);
        count_rows_before(slots.start)..count_rows_before(slots.end)
    }

    /// Returns false if the chunk starts at a block other than genesis, and lacks what precedes it.
    pub fn has_start(&self) -> bool {
        self.preceding_header.is_some() || self.roots.first().is_none_or(|root| root.is_zero())
    }

    /// Returns the slots whose blocks the chunk has.
    pub fn get_covered_slots(&self) -> Range<Slot> {
        let slots = self.request.get_slots();
        let first_block_slot = self.slots.first().filter(|_| !self.has_start());
        first_block_slot.copied().unwrap_or(slots.start)..slots.end
    }

    /// Returns the root of the last block at or before `slot`, which is covered or directly precedes that.
    pub fn get_root_at(&self, slot: Slot) -> Root {
        self.roots.get(self.get_position(slot)).copied().unwrap_or_default()
    }

    /// Returns the position of the last block at or before `slot`.
    pub fn get_position(&self, slot: Slot) -> usize {
        self.slots.partition_point(|block_slot| *block_slot <= slot)
    }

    /// Returns the row of the block at `slot`.
    pub fn get_row(&self, slot: Slot) -> Option<usize> {
        self.slots.binary_search(&slot).ok()
    }

    /// Returns one root for each covered slot, as in a state's `block_roots`.
    pub fn get_slot_roots(&self) -> Vec<Root> {
        let mut position = 0_usize;
        let get_root = |slot| {
            position = position.saturating_add((self.slots.get(position) == Some(&slot)).into());
            self.roots.get(position).copied().unwrap_or_default()
        };
        self.get_covered_slots().map(get_root).collect()
    }

    /// Returns the root of the tree of `get_slot_roots`.
    pub(super) fn compute_root(&self) -> Root {
        merkleize(&self.get_slot_roots(), CHUNK_DEPTH)
    }

    /// Returns the position of each distinct checkpoint block, in the order of the field roots.
    pub fn get_checkpoint_positions(&self) -> Vec<usize> {
        let mut positions: Vec<_> =
            self.request.iter_epoch_slots().map(|slot| self.get_position(slot)).collect();
        positions.dedup();
        positions.retain(|position| *position > 0 || self.has_start());
        positions
    }

    pub(super) fn get_row_context(
        &self,
        row: usize,
        previous_payload_hash: Root,
    ) -> Result<RowContext<'_>, VerifyError> {
        Ok(RowContext {
            slot: *get_checked(&self.slots, row)?,
            earlier_roots: get_checked(&self.roots, ..=row)?,
            previous_payload_hash,
        })
    }

    /// Yields the rows of each group.
    pub fn iter_groups(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        split_into_groups(0..self.slots.len())
    }

    /// Replaces `batch` with `rows`, of which the first is coded alone, and advances `payload_hash` past them.
    /// `visit` receives the length of the remaining input after each row.
    pub(super) fn read_group(
        &self,
        rows: Range<usize>,
        input: &mut Input,
        payload_hash: &mut Root,
        batch: &mut RowBatch,
        mut visit: impl FnMut(usize),
    ) -> Result<(), VerifyError> {
        batch.clear();
        for (index, row) in rows.enumerate() {
            self.get_row_context(row, *payload_hash)?.read_row(input, batch)?;
            *payload_hash = get_checked(&batch.blocks, index)?.message.get_bid().payload_hash;
            visit(input.0.len());
        }
        Ok(())
    }

    pub(super) fn read_field_roots(
        &self,
        input: &mut Input,
    ) -> Result<Vec<FieldRoots>, VerifyError> {
        self.get_checkpoint_positions().iter().map(|_| read_roots(input)).collect()
    }
}
