//! The records of a chunk: their response, its verifier, and their stored form.
//!
//! Hashes cover every byte, so the verifier checks no signature. The stored form has the layout and field
//! roots of a chunk's body, one record row for each block, and a `RowTable`. A response leaves out what the
//! verifier computes or has read before: most block roots, repeated field roots, and the offsets.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use bytes::Bytes;
use cassowary_types::constants::STATE_FIELD_COUNT;
use cassowary_types::merkle::merkleize_containers;
use cassowary_types::{Decode, Encode, ExecutionPayloadBid, FieldRoots, Root, Slot};

use super::block_hash::{hash_headers, hash_outlines};
use super::codec::Input;
use super::record_row::write_record_row;
use super::row::{RowContext, write_seat_bits};
use super::summary::summarize_chunk;
use super::{
    BlockOutline, ChunkBranch, ChunkContents, ChunkLayout, ChunkRequest, ChunkSummary,
    HistoryAnchor, MAX_RECORDS_RESPONSE_BYTES, RowTable, VerifyError, get_checked, require,
    write_roots,
};

/// A block's root depends on its parent's. A response has the parent root of the first row of each *run* of
/// this many rows, so that the 16 runs of a chunk fill the lanes of multi-buffer SHA-256.
const ROWS_PER_RUN: usize = 16;

/// The unverified contents of a records response.
pub type RecordContents = ChunkContents<BlockOutline>;

/// Encoded record rows, with what the stored form and the summary need of each.
#[derive(Default)]
pub(super) struct RecordRows {
    bytes: Vec<u8>,
    /// Where each row ends in `bytes`.
    end_offsets: Vec<u32>,
    pub operations_roots: Vec<Root>,
    bids: Vec<ExecutionPayloadBid>,
    state_roots: Vec<Root>,
}

impl RecordRows {
    fn get_last_payload_hash(&self) -> Root {
        self.bids.last().map_or(Root::ZERO, |bid| bid.payload_hash)
    }

    fn add_outline(&mut self, outline: &BlockOutline, end_offset: usize) {
        self.end_offsets.push(end_offset as u32);
        self.operations_roots.push(outline.nodes.operations_root);
        self.bids.push(outline.bid);
        self.state_roots.push(outline.header.state_root);
    }

    pub fn write_row(&mut self, outline: &BlockOutline, encoded_sync_bits: &[u8]) {
        let previous_payload_hash = self.get_last_payload_hash();
        write_record_row(&mut self.bytes, outline, encoded_sync_bits, previous_payload_hash);
        self.add_outline(outline, self.bytes.len());
    }
}

/// The stored form of a chunk's records, without decoding the rows.
pub(super) struct StoredRecords<'a> {
    bytes: &'a [u8],
    pub layout: ChunkLayout,
    field_roots: Vec<FieldRoots>,
    pub row_table: RowTable,
}

impl<'a> StoredRecords<'a> {
    pub fn decode(request: ChunkRequest, bytes: &'a [u8]) -> Result<Self, VerifyError> {
        let mut input = Input(bytes);
        let layout = ChunkLayout::read(request, &mut input)?;
        let field_roots = layout.read_field_roots(&mut input)?;
        let table_length = RowTable::get_encoded_length(layout.slots.len());
        let row_table = get_checked(bytes, bytes.len().saturating_sub(table_length)..)?;
        Ok(Self { bytes, layout, field_roots, row_table: RowTable::from_ssz_bytes(row_table)? })
    }

    fn get_offset(&self, row: usize) -> Result<usize, VerifyError> {
        Ok(*get_checked(&self.row_table.offsets, row)? as usize)
    }

    /// Returns the payload hash of the row before `row`, or zero for the first.
    pub fn read_previous_payload_hash(&self, row: usize) -> Result<Root, VerifyError> {
        let Some(row) = row.checked_sub(1) else { return Ok(Root::ZERO) };
        Input(get_checked(self.bytes, self.get_offset(row)?..)?).read_root()
    }
}

/// Returns the response, without a branch, for the first `slot_count` slots of the `stored` records of `request`.
pub fn encode_records_response(
    request: ChunkRequest,
    stored: &[u8],
    slot_count: u16,
) -> Result<Vec<u8>, VerifyError> {
    let mut records = StoredRecords::decode(request, stored)?;
    records.layout.truncate(slot_count);
    let (layout, row_count) = (&records.layout, records.layout.slots.len());
    Ok(write_response(
        layout,
        get_checked(&records.field_roots, ..layout.get_checkpoint_positions().len())?,
        get_checked(&records.row_table.operations_roots, ..row_count)?,
        get_checked(stored, records.get_offset(0)?..records.get_offset(row_count)?)?,
    ))
}

fn write_response(
    layout: &ChunkLayout,
    checkpoint_field_roots: &[FieldRoots],
    operations_roots: &[Root],
    rows: &[u8],
) -> Vec<u8> {
    let mut output = Vec::with_capacity(rows.len().saturating_add(rows.len() / 3));
    layout.write_start(&mut output);
    let parent_roots = layout.roots.iter().take(layout.slots.len());
    parent_roots.step_by(ROWS_PER_RUN).skip(1).for_each(|root| output.extend_from_slice(&root.0));
    let mut previous_roots = &FieldRoots::default();
    for field_roots in checkpoint_field_roots {
        let changes = (field_roots.iter().zip(previous_roots).enumerate())
            .filter(|(_, (root, previous_root))| root != previous_root);
        let mask = changes.clone().fold(0_u32, |mask, (field, _)| mask | 1 << field);
        output.extend_from_slice(&mask.to_le_bytes());
        changes.for_each(|(_, (root, _))| output.extend_from_slice(&root.0));
        previous_roots = field_roots;
    }
    write_roots(&mut output, operations_roots);
    output.extend_from_slice(rows);
    output
}

/// Reads a mask of the fields that differ from `field_roots`, and replaces those.
fn read_changed_field_roots(
    input: &mut Input,
    field_roots: &mut FieldRoots,
) -> Result<FieldRoots, VerifyError> {
    const { assert!(STATE_FIELD_COUNT == u32::BITS as usize) };
    let mask = u32::from_le_bytes(input.read_array()?);
    for (_, root) in field_roots.iter_mut().enumerate().filter(|(field, _)| mask >> field & 1 == 1)
    {
        let previous_root = std::mem::replace(root, input.read_root()?);
        require(previous_root != *root, "an unchanged field root is repeated")?;
    }
    Ok(*field_roots)
}

/// A records response whose rows form a chain. Nothing ties it to an anchor yet.
struct DecodedResponse {
    layout: ChunkLayout,
    field_roots: Vec<FieldRoots>,
    rows: RecordRows,
    /// By the index of a row within its run, and then by run.
    outlines: Vec<Vec<BlockOutline>>,
}

impl DecodedResponse {
    fn decode(request: ChunkRequest, body: &[u8]) -> Result<Self, VerifyError> {
        let mut input = Input(body);
        let mut layout = ChunkLayout::read_start(request, &mut input)?;
        let (row_count, run_count) =
            (layout.slots.len(), layout.slots.len().div_ceil(ROWS_PER_RUN));
        let mut parent_roots = layout.roots.clone();
        for _ in 1..run_count {
            parent_roots.push(input.read_root()?);
        }
        let mut last_field_roots = FieldRoots::default();
        let field_roots = (layout.get_checkpoint_positions().iter())
            .map(|_| read_changed_field_roots(&mut input, &mut last_field_roots))
            .collect::<Result<_, _>>()?;
        let operations_roots = input.read_bytes(row_count.saturating_mul(size_of::<Root>()))?;

        let mut rows = RecordRows { bytes: input.0.to_vec(), ..RecordRows::default() };
        let mut outlines = Vec::from_iter((0..ROWS_PER_RUN).map(|_| Vec::with_capacity(run_count)));
        for (row, (slot, root)) in
            layout.slots.iter().zip(operations_roots.as_chunks().0).enumerate()
        {
            let previous_payload_hash = rows.get_last_payload_hash();
            let context = RowContext { slot: *slot, earlier_roots: &[], previous_payload_hash };
            let outline = context.read_record_row(&mut input, Root::from(root))?;
            rows.add_outline(&outline, rows.bytes.len().saturating_sub(input.0.len()));
            if let Some(step) = outlines.get_mut(row % ROWS_PER_RUN) {
                step.push(outline);
            }
        }
        require(input.0.is_empty(), "the response has trailing bytes")?;

        layout.roots.resize(row_count.saturating_add(1), Root::ZERO);
        let mut last_roots = parent_roots.clone();
        for (index, step) in outlines.iter_mut().enumerate() {
            for (outline, root) in step.iter_mut().zip(&last_roots) {
                (outline.header.parent_root, outline.bid.parent_block_root) = (*root, *root);
            }
            *step = hash_outlines(std::mem::take(step));
            last_roots = hash_headers(step.iter().map(|outline| &outline.header));
            let targets = layout.roots.iter_mut().skip(1).skip(index).step_by(ROWS_PER_RUN);
            targets.zip(&last_roots).for_each(|(target, root)| *target = *root);
        }
        require(
            layout
                .roots
                .iter()
                .step_by(ROWS_PER_RUN)
                .zip(&parent_roots)
                .all(|(root, it)| root == it),
            "a record does not hash to its root",
        )?;
        Ok(Self { layout, field_roots, rows, outlines })
    }
}

impl RecordContents {
    /// Returns the records of the blocks of `chunk`.
    pub fn from_chunk(chunk: ChunkContents) -> Self {
        let ChunkContents { preceding_header, blocks, checkpoint_field_roots, branch } = chunk;
        let blocks = blocks.iter().map(|block| BlockOutline::from_block(block)).collect();
        Self { preceding_header, blocks, checkpoint_field_roots, branch }
    }

    pub fn decode_records(request: ChunkRequest, response: &[u8]) -> Result<Self, VerifyError> {
        let (body, branch) = request.split_branch(response)?;
        let DecodedResponse { layout, field_roots, outlines, .. } =
            DecodedResponse::decode(request, body)?;
        let mut blocks = Vec::from_iter(outlines.into_iter().flatten());
        blocks.sort_by_key(|outline| outline.header.slot);
        let preceding_header = layout.preceding_header;
        Ok(Self { preceding_header, blocks, checkpoint_field_roots: field_roots, branch })
    }

    pub fn encode_records(&self) -> Vec<u8> {
        // The encoding does not depend on the request.
        let layout =
            self.compute_layout(ChunkRequest { index: 0, slot_count: 0, has_branch: false });
        let mut rows = RecordRows::default();
        for outline in &self.blocks {
            let mut sync_bits = Vec::new();
            write_seat_bits(&mut sync_bits, &outline.sync_aggregate.sync_committee_bits);
            rows.write_row(outline, &sync_bits);
        }
        let field_roots = &self.checkpoint_field_roots;
        let mut output = write_response(&layout, field_roots, &rows.operations_roots, &rows.bytes);
        self.branch.iter().for_each(|branch| write_roots(&mut output, branch));
        output
    }
}

/// Records that hash to the roots of their chunk. Only the verifiers construct them.
#[derive(Clone, Debug)]
pub struct VerifiedRecords {
    bytes: Vec<u8>,
    pub(super) branch: Option<ChunkBranch>,
    summary: ChunkSummary,
}

impl VerifiedRecords {
    /// `rows` hash to the roots of `layout`, whose tree has `root`. This checks `checkpoint_field_roots`.
    pub(super) fn new(
        layout: &ChunkLayout,
        root: Root,
        checkpoint_field_roots: &[FieldRoots],
        rows: RecordRows,
    ) -> Result<Self, VerifyError> {
        let get_state_root = |position: usize| match position.checked_sub(1) {
            Some(row) => rows.state_roots.get(row).copied(),
            None => layout.preceding_header.map(|header| header.state_root),
        };
        let expected_roots =
            layout.get_checkpoint_positions().into_iter().filter_map(get_state_root);
        require(
            expected_roots.eq(merkleize_containers(checkpoint_field_roots.iter().copied())),
            "field roots do not hash to their checkpoint's state_root",
        )?;
        let mut bytes = Vec::with_capacity(rows.bytes.len().saturating_add(rows.bytes.len() / 2));
        layout.write(&mut bytes);
        write_roots(&mut bytes, checkpoint_field_roots.as_flattened());
        let rows_offset = bytes.len() as u32;
        bytes.extend_from_slice(&rows.bytes);
        let offsets = [0].iter().chain(&rows.end_offsets).map(|it| it.saturating_add(rows_offset));
        RowTable { offsets: offsets.collect(), operations_roots: rows.operations_roots }
            .ssz_append(&mut bytes);
        Ok(Self { bytes, branch: None, summary: summarize_chunk(layout, root, &rows.bids) })
    }

    /// `check_layout` also receives the root of the block roots.
    fn build(
        request: ChunkRequest,
        body: &[u8],
        check_layout: impl FnOnce(&ChunkLayout, Root) -> Result<(), VerifyError>,
    ) -> Result<Self, VerifyError> {
        let DecodedResponse { layout, field_roots, rows, .. } =
            DecodedResponse::decode(request, body)?;
        let root = layout.compute_root();
        check_layout(&layout, root)?;
        Self::new(&layout, root, &field_roots, rows)
    }

    /// Checks every byte of `stored` records against their own block roots. The store proves those.
    pub fn restore(request: ChunkRequest, stored: &[u8]) -> Result<Self, VerifyError> {
        let body = encode_records_response(request, stored, request.slot_count)?;
        let records = Self::build(request, &body, |_, _| Ok(()))?;
        require(records.bytes == stored, "the stored roots or offsets differ from the records")?;
        Ok(records)
    }

    fn decode_contents(&self) -> Option<(ChunkRequest, RecordContents)> {
        let request = self.summary.get_request();
        let body = encode_records_response(request, &self.bytes, request.slot_count).ok()?;
        Some((request, RecordContents::decode_records(request, &body).ok()?))
    }

    /// Returns the union with `other`, or `None` if slots lie between them or they are of different chains.
    pub fn join(&self, other: &Self) -> Option<Self> {
        let (request, contents) =
            RecordContents::join([self.decode_contents()?, other.decode_contents()?])?;
        Self::build(request, &contents.encode_records(), |_, _| Ok(())).ok()
    }

    /// Returns the stored form.
    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the root of the last block at or before `slot`, if the records cover that slot.
    pub fn get_slot_root(&self, slot: Slot) -> Option<Root> {
        let layout = ChunkLayout::decode(self.summary.get_request(), &self.bytes).ok()?;
        self.summary.get_slots().contains(&slot).then(|| layout.get_root_at(slot))
    }

    pub fn get_branch(&self) -> Option<&ChunkBranch> {
        self.branch.as_ref()
    }

    pub fn get_summary(&self) -> &ChunkSummary {
        &self.summary
    }
}

impl HistoryAnchor {
    pub fn verify_records(
        &self,
        request: ChunkRequest,
        response: Bytes,
    ) -> Result<VerifiedRecords, VerifyError> {
        if !self.can_verify_chunk(request) {
            return Err(VerifyError::StaleRequest);
        }
        require(
            response.len() <= MAX_RECORDS_RESPONSE_BYTES,
            "the response exceeds MAX_RECORDS_RESPONSE_BYTES",
        )?;
        let (body, branch) = request.split_branch(&response)?;
        let records = VerifiedRecords::build(request, body, |layout, root| {
            self.verify_slot_roots(layout, root, branch.as_ref())
        })?;
        Ok(VerifiedRecords { branch, ..records })
    }
}
