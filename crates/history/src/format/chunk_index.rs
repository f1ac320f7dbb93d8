//! Random access to a verified chunk: a header or a group of blocks is read without the rest.

use std::ops::Range;

use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::merkle::{MerkleTree, merkleize_batch};
use cassowary_types::{
    BeaconBlockHeader, Decode, FieldRoots, Root, SignedBeaconBlock, SignedBeaconBlockHeader, Slot,
};
use ssz::BYTES_PER_LENGTH_OFFSET;

use super::block_hash::{build_outlines, hash_outlines};
use super::chunk::{FIELD_ROOTS_BYTES, read_roots};
use super::codec::Input;
use super::row::{RowBatch, RowContext};
use super::{
    BlockOutline, CHUNK_DEPTH, ChunkLayout, ChunkRequest, ROWS_PER_GROUP, VerifyError, require,
};

/// What the verifier learns about each row, stored beside the chunk.
#[derive(Clone, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct RowTable {
    /// Where each row starts in the chunk's body, and where the last one ends.
    pub(super) offsets: Vec<u32>,
    pub(super) operations_roots: Vec<Root>,
}

impl RowTable {
    /// Returns the length of the SSZ encoding of a table with `row_count` rows.
    pub fn get_encoded_length(row_count: usize) -> usize {
        2 * BYTES_PER_LENGTH_OFFSET + (row_count + 1) * size_of::<u32>() + row_count * ROOT_BYTES
    }
}

/// Depth of the subtrees of a chunk's block roots that are hashed again for each proof.
const SUBTREE_DEPTH: usize = 4;
const SLOTS_PER_SUBTREE: u64 = 1 << SUBTREE_DEPTH;
const ROOT_BYTES: usize = size_of::<Root>();

/// Maps rows and checkpoints to byte ranges of a chunk's stored blocks or records, which are a body
/// followed by its row table, and decodes those ranges. It holds no root of a row, so it takes under 3 KB.
#[derive(Debug)]
pub struct ChunkIndex {
    request: ChunkRequest,
    preceding_header: Option<BeaconBlockHeader>,
    preceding_root: Root,
    /// By row: the block's slot within the chunk.
    slot_offsets: Box<[u8]>,
    row_offsets: Box<[u32]>,
    field_roots_offset: usize,
    operations_roots_offset: usize,
    /// The levels above the subtrees. A partial chunk has none.
    upper_tree: Option<MerkleTree>,
}

fn decode_roots(bytes: &[u8]) -> impl Iterator<Item = Root> {
    bytes.as_chunks().0.iter().map(Root::from)
}

impl ChunkIndex {
    /// `body_start` is the body or its first `MAX_CHUNK_LAYOUT_BYTES`; `row_table_bytes` is SSZ.
    pub fn decode(
        request: ChunkRequest,
        body_start: &[u8],
        row_table_bytes: &[u8],
    ) -> Result<Self, VerifyError> {
        let mut input = Input(body_start);
        let layout = ChunkLayout::read(request, &mut input)?;
        let RowTable { offsets, operations_roots } = RowTable::from_ssz_bytes(row_table_bytes)?;
        let row_count = layout.slots.len();
        require(
            offsets.len() == row_count + 1 && operations_roots.len() == row_count,
            "the row table belongs to another chunk",
        )?;
        let upper_tree = (request.is_whole() && layout.has_start()).then(|| {
            let leaves: Vec<_> = layout.get_slot_roots().iter().map(|root| root.0).collect();
            let subtrees = leaves.chunks(SLOTS_PER_SUBTREE as usize).map(<[_]>::as_flattened);
            MerkleTree::new(&merkleize_batch(subtrees, SUBTREE_DEPTH), CHUNK_DEPTH - SUBTREE_DEPTH)
        });
        let stored_length = offsets[row_count] as usize + row_table_bytes.len();
        Ok(Self {
            request,
            preceding_header: layout.preceding_header,
            preceding_root: layout.roots[0],
            slot_offsets: layout.slots.iter().map(|slot| (slot % SLOTS_PER_CHUNK) as u8).collect(),
            row_offsets: offsets.into(),
            field_roots_offset: body_start.len() - input.0.len(),
            operations_roots_offset: stored_length - row_count * ROOT_BYTES,
            upper_tree,
        })
    }

    pub fn get_row_count(&self) -> usize {
        self.slot_offsets.len()
    }

    pub fn get_preceding_header(&self) -> Option<BeaconBlockHeader> {
        self.preceding_header
    }

    fn get_slot(&self, slot_offset: u8) -> Slot {
        self.request.get_slots().start + Slot::from(slot_offset)
    }

    /// Returns the position, as in `ChunkLayout`, of the last block at or before `slot`.
    pub fn get_position(&self, slot: Slot) -> usize {
        self.slot_offsets.partition_point(|offset| self.get_slot(*offset) <= slot)
    }

    /// Returns the row of the block at `slot`.
    pub fn get_row(&self, slot: Slot) -> Option<usize> {
        self.slot_offsets.binary_search_by_key(&slot, |offset| self.get_slot(*offset)).ok()
    }

    pub fn get_layout_range(&self) -> Range<usize> {
        0..self.field_roots_offset
    }

    /// `bytes` starts with `get_layout_range()`.
    pub fn decode_layout(&self, bytes: &[u8]) -> Result<ChunkLayout, VerifyError> {
        ChunkLayout::decode(self.request, bytes)
    }

    /// Returns the bytes of the block roots at `positions`. Position 0 has none.
    pub fn get_roots_range(&self, positions: &Range<usize>) -> Range<usize> {
        let get_offset = |position: usize| {
            self.field_roots_offset - (self.get_row_count() + 1 - position.max(1)) * ROOT_BYTES
        };
        get_offset(positions.start)..get_offset(positions.end)
    }

    /// `bytes` is `get_roots_range(&positions)`, and `positions` is not empty.
    pub fn decode_block_roots(&self, positions: Range<usize>, bytes: &[u8]) -> Vec<Root> {
        let preceding_root = (positions.start == 0).then_some(self.preceding_root);
        preceding_root.into_iter().chain(decode_roots(bytes)).collect()
    }

    pub fn get_operations_roots_range(&self, rows: &Range<usize>) -> Range<usize> {
        let get_offset = |row| self.operations_roots_offset + row * ROOT_BYTES;
        get_offset(rows.start)..get_offset(rows.end)
    }

    /// Returns the slots of the subtree that contains `slot`.
    pub fn get_subtree_slots(slot: Slot) -> Range<Slot> {
        let start_slot = slot - slot % SLOTS_PER_SUBTREE;
        start_slot..start_slot + SLOTS_PER_SUBTREE
    }

    /// `slot_roots` has the block root of each slot of a subtree.
    pub fn build_subtree(slot_roots: &[Root]) -> MerkleTree {
        MerkleTree::new(slot_roots, SUBTREE_DEPTH)
    }

    /// Yields the branch from `slot`, which lies in `subtree`, to the root of the chunk's block
    /// roots. For a partial chunk it ends at the root of `subtree`.
    pub fn iter_branch(&self, subtree: &MerkleTree, slot: Slot) -> impl Iterator<Item = Root> {
        let subtree_index = (slot % SLOTS_PER_CHUNK / SLOTS_PER_SUBTREE) as usize;
        let upper_branch =
            self.upper_tree.iter().flat_map(move |tree| tree.iter_branch(subtree_index));
        subtree.iter_branch((slot % SLOTS_PER_SUBTREE) as usize).chain(upper_branch)
    }

    pub(super) fn get_offset(&self, row: usize) -> usize {
        self.row_offsets[row] as usize
    }

    /// Returns the bytes that `rows` need: their own, and the previous row for its payload hash.
    pub fn get_byte_range(&self, rows: &Range<usize>) -> Range<usize> {
        self.get_offset(rows.start.saturating_sub(1))..self.get_offset(rows.end)
    }

    /// Returns the input at `row` and the payload hash before it. `bytes` starts at `start_offset`.
    fn seek_row<'a>(
        &self,
        row: usize,
        bytes: &'a [u8],
        start_offset: usize,
    ) -> Result<(Input<'a>, Root), VerifyError> {
        let get_input =
            |row| Input(bytes.get(self.get_offset(row) - start_offset..).unwrap_or_default());
        let payload_hash = row.checked_sub(1).map(|row| get_input(row).read_root()).transpose()?;
        Ok((get_input(row), payload_hash.unwrap_or_default()))
    }

    /// Returns `read_row` of each of `rows`. `bytes` is `get_byte_range(&rows)`, `operations_roots` is
    /// `get_operations_roots_range(&rows)`, and `parent_roots` has the root of each row's parent.
    fn read_rows<T>(
        &self,
        rows: Range<usize>,
        [bytes, operations_roots]: [&[u8]; 2],
        parent_roots: &[Root],
        read_row: impl Fn(RowContext, &mut Input, Root) -> Result<T, VerifyError>,
    ) -> Result<Vec<T>, VerifyError> {
        let start_offset = self.get_byte_range(&rows).start;
        let mut values = Vec::with_capacity(rows.len());
        for ((row, parent_root), root) in rows.zip(parent_roots).zip(decode_roots(operations_roots))
        {
            let (mut input, previous_payload_hash) = self.seek_row(row, bytes, start_offset)?;
            // The fixed fields refer to no earlier root but the parent's.
            let context = RowContext {
                slot: self.get_slot(self.slot_offsets[row]),
                earlier_roots: std::slice::from_ref(parent_root),
                previous_payload_hash,
            };
            values.push(read_row(context, &mut input, root)?);
        }
        Ok(values)
    }

    /// Decodes `rows` of a chunk's records. The arguments are those of `read_rows`.
    pub fn decode_outlines(
        &self,
        rows: Range<usize>,
        ranges: [&[u8]; 2],
        parent_roots: &[Root],
    ) -> Result<Vec<BlockOutline>, VerifyError> {
        self.read_rows(rows, ranges, parent_roots, |context, input, root| {
            context.read_record_row(input, root)
        })
        .map(hash_outlines)
    }

    /// Decodes the headers of `rows` of a chunk's blocks. The arguments are those of `read_rows`.
    pub fn decode_signed_headers(
        &self,
        rows: Range<usize>,
        ranges: [&[u8]; 2],
        parent_roots: &[Root],
    ) -> Result<Vec<SignedBeaconBlockHeader>, VerifyError> {
        self.read_rows(rows, ranges, parent_roots, |context, input, root| {
            let (block, _) = context.read_fixed_fields(input)?;
            let message = build_outlines(std::slice::from_ref(&block), &[root])[0].header;
            Ok(SignedBeaconBlockHeader { message, signature: block.signature })
        })
    }

    /// Returns the rows that are needed to decode the blocks of `rows`, which lie in one group.
    pub fn extend_to_group_start(rows: &Range<usize>) -> Range<usize> {
        rows.start - rows.start % ROWS_PER_GROUP..rows.end
    }

    /// `bytes` is `get_byte_range(&extend_to_group_start(&rows))` of the body.
    pub fn decode_blocks(
        &self,
        layout: &ChunkLayout,
        rows: Range<usize>,
        bytes: &[u8],
    ) -> Result<Vec<SignedBeaconBlock>, VerifyError> {
        let group = Self::extend_to_group_start(&rows);
        let (mut input, mut payload_hash) =
            self.seek_row(group.start, bytes, self.get_byte_range(&group).start)?;
        let mut batch = RowBatch::default();
        layout.read_group(group.clone(), &mut input, &mut payload_hash, &mut batch, drop)?;
        rows.map(|row| batch.build_block(row - group.start)).collect()
    }

    /// Returns the position of the checkpoint block `root` and the byte range of its field roots.
    pub fn find_checkpoint(
        &self,
        layout: &ChunkLayout,
        root: Root,
    ) -> Option<(usize, Range<usize>)> {
        let mut checkpoints = layout.get_checkpoint_positions().into_iter().enumerate();
        let (index, position) =
            checkpoints.find(|(_, position)| layout.roots[*position] == root)?;
        let start = self.field_roots_offset + index * FIELD_ROOTS_BYTES;
        Some((position, start..start + FIELD_ROOTS_BYTES))
    }

    pub fn decode_field_roots(bytes: &[u8]) -> Result<FieldRoots, VerifyError> {
        read_roots(&mut Input(bytes))
    }

    /// Returns the body of the chunk's first `slot_count` slots, for a peer with an older anchor.
    /// Rows refer only to earlier ones, so they are copied unchanged.
    pub fn truncate_body(&self, body: &[u8], slot_count: u16) -> Result<Vec<u8>, VerifyError> {
        let mut layout = self.decode_layout(body)?;
        layout.truncate(slot_count);
        let row_count = layout.slots.len();
        let mut output = Vec::with_capacity(body.len());
        layout.write(&mut output);
        let field_roots_length = layout.get_checkpoint_positions().len() * FIELD_ROOTS_BYTES;
        output.extend_from_slice(&body[self.field_roots_offset..][..field_roots_length]);
        output.extend_from_slice(&body[self.get_offset(0)..self.get_offset(row_count)]);
        Ok(output)
    }
}
