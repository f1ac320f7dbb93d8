//! Consecutive blocks of a chunk, which verify alone against the chunk's records.
//!
//! A response has the count of its rows, and then the rows as the chunk has them. Only
//! the first row differs, if it does not start a group: it is not coded relative to the row before.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::{Root, SignedBeaconBlock, Slot};

use super::chunk::split_into_groups;
use super::codec::{Input, write_varint};
use super::proposer_signatures::ProposerSignatures;
use super::records::StoredRecords;
use super::row::RowBatch;
use super::{
    ChunkIndex, ChunkLayout, ChunkRequest, HistoryAnchor, ROWS_PER_GROUP, RowTable, VerifiedChunk,
    VerifiedRecords, VerifyError, get_checked, require,
};

/// Asks for the blocks in `slot_count` slots of one chunk. The response has a prefix of them, which is
/// empty only if those slots have no block.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, ssz_derive::Encode, ssz_derive::Decode,
)]
pub struct BlocksRequest {
    pub start_slot: Slot,
    pub slot_count: u16,
}

impl BlocksRequest {
    pub fn get_slots(&self) -> Range<Slot> {
        self.start_slot..self.start_slot.saturating_add(self.slot_count.into())
    }

    /// Returns the chunk of the slots, or `None` if the request is malformed.
    pub fn get_chunk_index(&self) -> Option<u64> {
        let (index, last_slot) = (self.start_slot / SLOTS_PER_CHUNK, self.get_slots().next_back()?);
        (last_slot / SLOTS_PER_CHUNK == index).then_some(index)
    }
}

/// Appends `row` of `layout`. It is coded relative to `previous_block`.
fn write_row(
    output: &mut Vec<u8>,
    layout: &ChunkLayout,
    (row, previous_payload_hash): (usize, Root),
    block: &SignedBeaconBlock,
    previous_block: Option<&SignedBeaconBlock>,
) -> Result<(), VerifyError> {
    let context = layout.get_row_context(row, previous_payload_hash)?;
    context.write_row(output, block, previous_block)
}

impl ChunkIndex {
    /// Returns the longest prefix of `rows` whose stored form has at most `max_bytes`, or else the first row.
    pub fn limit_rows(&self, rows: Range<usize>, max_bytes: usize) -> Range<usize> {
        let max_offset = self.get_offset(rows.start).saturating_add(max_bytes);
        let mut further_rows = rows.clone().skip(1);
        let end_row = further_rows.find(|row| self.get_offset(row.saturating_add(1)) > max_offset);
        rows.start..end_row.unwrap_or(rows.end)
    }

    /// Returns the response with as many of `rows` as fit `max_bytes`, and at least the first. It ends with
    /// a group if it can. `bytes` is `get_byte_range(&extend_to_group_start(&rows))` of the body.
    pub fn encode_blocks_response(
        &self,
        layout: &ChunkLayout,
        rows: Range<usize>,
        bytes: &[u8],
        max_bytes: usize,
    ) -> Result<Vec<u8>, VerifyError> {
        const MAX_COUNT_BYTES: usize = 2;
        let start_offset = self.get_byte_range(&Self::extend_to_group_start(&rows)).start;
        let get_offset = |row| self.get_offset(row).saturating_sub(start_offset);
        let (mut first_row_bytes, mut copied_row) = (Vec::new(), rows.start);
        if !rows.is_empty() && !rows.start.is_multiple_of(ROWS_PER_GROUP) {
            copied_row = rows.start.saturating_add(1);
            let previous_row = get_checked(bytes, get_offset(rows.start.saturating_sub(1))..)?;
            let position = (rows.start, Input(previous_row).read_root()?);
            let blocks = self.decode_blocks(layout, rows.start..copied_row, bytes)?;
            write_row(&mut first_row_bytes, layout, position, get_checked(&blocks, 0)?, None)?;
        }
        let max_offset = (get_offset(copied_row).saturating_add(max_bytes))
            .saturating_sub(first_row_bytes.len().saturating_add(MAX_COUNT_BYTES));
        let min_end_row = rows.end.min(rows.start.saturating_add(1));
        let end_rows = (min_end_row..=rows.end).take_while(|row| get_offset(*row) <= max_offset);
        let is_aligned = |row: &usize| *row == rows.end || row.is_multiple_of(ROWS_PER_GROUP);
        let end_row = end_rows.max_by_key(is_aligned).unwrap_or(min_end_row);
        let mut output = Vec::new();
        write_varint(&mut output, end_row.saturating_sub(rows.start) as u64);
        output.extend_from_slice(&first_row_bytes);
        output.extend_from_slice(get_checked(bytes, get_offset(copied_row)..get_offset(end_row))?);
        Ok(output)
    }
}

/// The proven records of a chunk from its start, from `HistoryReader::get_block_commitments`.
#[derive(Clone, Debug)]
pub struct BlockCommitments(Arc<Commitments>);

#[derive(Debug)]
struct Commitments {
    records: VerifiedRecords,
    layout: ChunkLayout,
    row_table: RowTable,
    /// By row.
    previous_payload_hashes: Vec<Root>,
}

impl BlockCommitments {
    pub fn new(records: VerifiedRecords) -> Result<Self, VerifyError> {
        let stored =
            StoredRecords::decode(records.get_summary().get_request(), records.get_bytes())?;
        require(stored.layout.has_start(), "the preceding header is missing")?;
        let previous_payload_hashes = (0..=stored.layout.slots.len())
            .map(|row| stored.read_previous_payload_hash(row))
            .collect::<Result<_, _>>()?;
        let StoredRecords { layout, row_table, .. } = stored;
        Ok(Self(Arc::new(Commitments { records, layout, row_table, previous_payload_hashes })))
    }

    /// Returns the slots that the records cover.
    pub fn get_request(&self) -> ChunkRequest {
        self.0.layout.request
    }

    /// Returns the slots of the chunk's blocks, in increasing order.
    pub fn get_block_slots(&self) -> &[Slot] {
        &self.0.layout.slots
    }

    /// Decodes `rows` from `bytes`. `visit` receives each group, and the offsets at which its rows end.
    fn read_rows(
        &self,
        rows: Range<usize>,
        bytes: &[u8],
        mut visit: impl FnMut(Range<usize>, &RowBatch, &[usize]) -> Result<(), VerifyError>,
    ) -> Result<(), VerifyError> {
        let mut payload_hash = *get_checked(&self.0.previous_payload_hashes, rows.start)?;
        let (mut input, mut batch) = (Input(bytes), RowBatch::default());
        for rows in split_into_groups(rows) {
            let mut offsets = Vec::new();
            let add_offset =
                |remaining_length| offsets.push(bytes.len().saturating_sub(remaining_length));
            self.0.layout.read_group(
                rows.clone(),
                &mut input,
                &mut payload_hash,
                &mut batch,
                add_offset,
            )?;
            visit(rows, &batch, &offsets)?;
        }
        require(input.0.is_empty(), "the response has trailing bytes")
    }

    /// Returns the chunk, or `None` if `pieces` lack one of its blocks. They may overlap.
    pub fn assemble_chunk(&self, pieces: &[VerifiedBlocks]) -> Option<VerifiedChunk> {
        let Commitments { records, layout, row_table, previous_payload_hashes } = &*self.0;
        let find_piece = |row: usize| {
            let is_same_chain = |it: &&VerifiedBlocks| {
                let position = row.saturating_add(1);
                it.commitments.get_request().index == layout.request.index
                    && it.commitments.0.layout.roots.get(position) == layout.roots.get(position)
            };
            let pieces = pieces.iter().filter(|it| it.rows.contains(&row)).filter(is_same_chain);
            pieces.min_by_key(|it| it.rows.start)
        };
        let row_pieces: Vec<_> = (0..layout.slots.len()).map(find_piece).collect::<Option<_>>()?;
        let mut body = records.get_bytes().get(..*row_table.offsets.first()? as usize)?.to_vec();
        let mut offsets = vec![body.len() as u32];
        for (row, piece) in row_pieces.iter().enumerate() {
            let index = row.checked_sub(piece.rows.start)?;
            if index > 0 || row.is_multiple_of(ROWS_PER_GROUP) {
                let range =
                    *piece.offsets.get(index)?..*piece.offsets.get(index.checked_add(1)?)?;
                body.extend_from_slice(piece.bytes.get(range)?);
            } else {
                let parent =
                    row_pieces.get(row.checked_sub(1)?)?.decode_block(row.checked_sub(1)?)?;
                let position = (row, *previous_payload_hashes.get(row)?);
                write_row(&mut body, layout, position, &piece.decode_block(row)?, Some(&parent))
                    .ok()?;
            }
            offsets.push(body.len() as u32);
        }
        let row_table = RowTable { offsets, operations_roots: row_table.operations_roots.clone() };
        Some(VerifiedChunk { body: body.into(), row_table, records: records.clone() })
    }
}

/// Consecutive blocks that passed every check. Only `HistoryAnchor::verify_blocks` constructs them.
#[derive(Clone, Debug)]
pub struct VerifiedBlocks {
    commitments: BlockCommitments,
    slots: Range<Slot>,
    rows: Range<usize>,
    bytes: Bytes,
    /// Where each row starts in `bytes`, and where the last one ends.
    offsets: Vec<usize>,
}

impl VerifiedBlocks {
    /// Returns the requested slots before the first block that the response lacks.
    pub fn get_slots(&self) -> Range<Slot> {
        self.slots.clone()
    }

    fn decode_rows(&self, rows: Range<usize>) -> Vec<SignedBeaconBlock> {
        let mut blocks = Vec::new();
        let result =
            self.commitments.read_rows(self.rows.clone(), &self.bytes, |group, batch, _| {
                for (index, _) in group.enumerate().filter(|(_, row)| rows.contains(row)) {
                    blocks.push(batch.build_block(index)?);
                }
                Ok(())
            });
        result.map(|()| blocks).expect("the verifier has decoded these rows")
    }

    fn decode_block(&self, row: usize) -> Option<SignedBeaconBlock> {
        self.decode_rows(row..row.saturating_add(1)).pop()
    }

    pub fn decode_blocks(&self) -> Vec<SignedBeaconBlock> {
        self.decode_rows(self.rows.clone())
    }
}

impl HistoryAnchor {
    /// Fails with `StaleRequest` unless `commitments` cover the slots of `request`.
    pub fn verify_blocks(
        &self,
        commitments: &BlockCommitments,
        request: BlocksRequest,
        response: Bytes,
    ) -> Result<VerifiedBlocks, VerifyError> {
        let (layout, slots) = (&commitments.0.layout, request.get_slots());
        let requested_rows = layout.get_rows(slots.clone());
        if request.get_chunk_index() != Some(layout.request.index)
            || slots.end > layout.request.get_slots().end
        {
            return Err(VerifyError::StaleRequest);
        }
        let mut input = Input(&response);
        let row_count = input.read_count(requested_rows.len())?;
        require(row_count > 0 || requested_rows.is_empty(), "the response has no block")?;
        let rows = requested_rows.start..requested_rows.start.saturating_add(row_count);
        let bytes = response.slice_ref(input.0);
        let (mut offsets, mut signatures) = (vec![0], ProposerSignatures::default());
        commitments.read_rows(rows.clone(), &bytes, |rows, batch, end_offsets| {
            offsets.extend_from_slice(end_offsets);
            signatures.add_blocks(&batch.blocks, layout.hash_group(&rows, batch)?.1);
            Ok(())
        })?;
        signatures.verify(self)?;
        let end_slot = layout.slots.get(rows.end).map_or(slots.end, |slot| slots.end.min(*slot));
        let (commitments, slots) = (commitments.clone(), slots.start..end_slot);
        Ok(VerifiedBlocks { commitments, slots, rows, bytes, offsets })
    }
}
