//! Proves every byte of a chunk response against an anchor.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::ops::Range;

use bytes::Bytes;
use cassowary_types::constants::{SLOTS_PER_CHUNK, STATE_FIELD_COUNT};
use cassowary_types::merkle::{fold_branch, merkleize, merkleize_containers};
use cassowary_types::{
    Domain, Encode, ExecutionPayloadBid, PayloadStatus, Root, Signature, SignatureSet,
    SignedBeaconBlock, Slot, get_root_prefix,
};

use super::block_hash::{build_outlines, hash_headers, hash_operations};
use super::codec::Input;
use super::records::write_record_row;
use super::row::RowBatch;
use super::{
    CHUNK_DEPTH, CHUNKS_PER_PERIOD, ChunkBranch, ChunkLayout, ChunkRequest, HistoryAnchor,
    MAX_CHUNK_BYTES, RowTable, SlotSet, VerifyError, get_checked, require,
};

/// Enough for most blocks, with their share of the layout, the field roots and the row table.
const TYPICAL_RECORD_BYTES: usize = 400;

/// What is needed to decide, without reading the chunk, whether it is on a chain, and which of its slots
/// are verified and included.
#[derive(Clone, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct ChunkSummary {
    pub first_slot: Slot,
    pub end_slot: Slot,
    /// False if the chunk starts at a block other than genesis.
    pub has_start: bool,
    pub block_slots: SlotSet,
    /// The blocks whose child is in the same chunk and includes their payload.
    pub included_slots: SlotSet,
    /// The slots between this one and the first block are skipped.
    pub preceding_slot: Slot,
    pub parent_root: Root,
    /// Decides whether the payload of `parent_root` was included.
    pub first_parent_payload_hash: Root,
    /// The block root of the last slot.
    pub last_root: Root,
    pub last_payload_hash: Root,
    /// The root of the block roots of all 256 slots, or zero if the chunk is partial.
    pub root: Root,
    /// `get_root_prefix` of each distinct checkpoint block, in the order of the field roots.
    pub checkpoint_prefixes: Vec<u64>,
}

impl ChunkSummary {
    pub fn get_index(&self) -> u64 {
        self.first_slot / SLOTS_PER_CHUNK
    }

    pub fn get_slots(&self) -> Range<Slot> {
        self.first_slot..self.end_slot
    }

    pub fn get_request(&self) -> ChunkRequest {
        let index = self.get_index();
        let slot_count = self.end_slot.saturating_sub(index.saturating_mul(SLOTS_PER_CHUNK));
        ChunkRequest { index, slot_count: slot_count as u16, has_branch: false }
    }

    pub fn is_whole(&self) -> bool {
        !self.root.is_zero()
    }

    pub fn get_last_block_slot(&self) -> Option<Slot> {
        self.block_slots.get_last_slot(self.get_index())
    }

    /// Returns whether this chunk has all that `other` has, if they are of one chain.
    pub fn covers(&self, other: &Self) -> bool {
        self.first_slot <= other.first_slot
            && self.end_slot >= other.end_slot
            && (self.has_start || !other.has_start)
    }
}

/// A chunk whose blocks hash to its roots. Only the functions of this module construct one.
#[derive(Clone, Debug)]
pub struct VerifiedChunk {
    body: Bytes,
    branch: Option<ChunkBranch>,
    row_table: RowTable,
    records: Vec<u8>,
    summary: ChunkSummary,
}

impl VerifiedChunk {
    /// Checks the `body` of a chunk whose signatures have been verified before.
    pub fn restore(request: ChunkRequest, body: Bytes) -> Result<Self, VerifyError> {
        Self::build(request, body, |_, _| Ok(()), |_, _| Ok(()))
    }

    /// `check_layout` also receives the root of the block roots, and `check_blocks` each block's root.
    fn build(
        request: ChunkRequest,
        body: Bytes,
        check_layout: impl FnOnce(&ChunkLayout, Root) -> Result<(), VerifyError>,
        check_blocks: impl Fn(&[SignedBeaconBlock], &[Root]) -> Result<(), VerifyError>,
    ) -> Result<Self, VerifyError> {
        let mut input = Input(&body);
        let layout = ChunkLayout::read(request, &mut input)?;
        let root = merkleize(&layout.get_slot_roots(), CHUNK_DEPTH);
        // The claimed roots come first, so that another chain is rejected before any row is read.
        check_layout(&layout, root)?;
        let checkpoint_field_roots = layout.read_field_roots(&mut input)?;

        let row_count = layout.slots.len();
        let get_offset = |remaining_length| body.len().saturating_sub(remaining_length) as u32;
        let rows_offset = get_offset(input.0.len());
        let mut row_table = RowTable { offsets: vec![rows_offset], operations_roots: Vec::new() };
        let mut records = Vec::with_capacity(row_count.saturating_mul(TYPICAL_RECORD_BYTES));
        records.extend_from_slice(get_checked(&body, ..rows_offset as usize)?);
        let mut record_offsets = vec![rows_offset];
        let mut bids: Vec<ExecutionPayloadBid> = Vec::with_capacity(row_count);
        let mut state_roots = vec![layout.preceding_header.unwrap_or_default().state_root];
        let (mut payload_hash, mut batch) = (Root::ZERO, RowBatch::default());
        for rows in layout.iter_groups() {
            let record_offset =
                |remaining_length| row_table.offsets.push(get_offset(remaining_length));
            layout.read_group(
                rows.clone(),
                &mut input,
                &mut payload_hash,
                &mut batch,
                record_offset,
            )?;
            let operations_roots = hash_operations(&batch);
            let outlines = build_outlines(&batch.blocks, &operations_roots);
            let roots = hash_headers(outlines.iter().map(|outline| &outline.header));
            require(
                roots == get_checked(&layout.roots, rows.start.saturating_add(1)..=rows.end)?,
                "a block does not hash to its root",
            )?;
            check_blocks(&batch.blocks, &roots)?;
            for (outline, range) in outlines.iter().zip(&batch.sync_bits_ranges) {
                let sync_bits = get_checked(&batch.sync_bits, range.clone())?;
                let previous_hash = bids.last().map_or(Root::ZERO, |bid| bid.payload_hash);
                write_record_row(&mut records, outline, sync_bits, previous_hash);
                record_offsets.push(records.len() as u32);
                bids.push(outline.bid);
                state_roots.push(outline.header.state_root);
            }
            row_table.operations_roots.extend(operations_roots);
        }
        require(input.0.is_empty(), "the response has trailing bytes")?;

        let expected_roots = layout
            .get_checkpoint_positions()
            .into_iter()
            .filter_map(|position| state_roots.get(position).copied());
        require(
            expected_roots
                .eq(merkleize_containers::<STATE_FIELD_COUNT>(checkpoint_field_roots.into_iter())),
            "field roots do not hash to their checkpoint's state_root",
        )?;
        let operations_roots = row_table.operations_roots.clone();
        RowTable { offsets: record_offsets, operations_roots }.ssz_append(&mut records);
        let summary = summarize_chunk(&layout, root, &bids);
        Ok(Self { body, branch: None, row_table, records, summary })
    }

    /// Returns the response without its branch.
    pub fn get_body(&self) -> &Bytes {
        &self.body
    }

    pub fn get_branch(&self) -> Option<&ChunkBranch> {
        self.branch.as_ref()
    }

    /// Returns the table of the rows of `get_body`.
    pub fn get_row_table(&self) -> &RowTable {
        &self.row_table
    }

    /// Returns the body of the chunk's records, followed by its row table.
    pub fn get_records(&self) -> &[u8] {
        &self.records
    }

    pub fn get_summary(&self) -> &ChunkSummary {
        &self.summary
    }
}

fn summarize_chunk(layout: &ChunkLayout, root: Root, bids: &[ExecutionPayloadBid]) -> ChunkSummary {
    let included_pairs = bids
        .array_windows()
        .filter(|[parent, bid]| bid.get_parent_status(parent) == PayloadStatus::Full);
    let checkpoint_positions = layout.get_checkpoint_positions().into_iter();
    let slots = layout.get_covered_slots();
    ChunkSummary {
        first_slot: slots.start,
        end_slot: slots.end,
        has_start: layout.has_start(),
        block_slots: layout.slots.iter().copied().collect(),
        included_slots: included_pairs.map(|[parent, _]| parent.slot).collect(),
        preceding_slot: (layout.preceding_header)
            .map_or(slots.start.saturating_sub(1), |header| header.slot),
        parent_root: layout.roots.first().copied().unwrap_or_default(),
        first_parent_payload_hash: bids.first().map_or(Root::ZERO, |bid| bid.parent_payload_hash),
        last_root: layout.roots.last().copied().unwrap_or_default(),
        last_payload_hash: bids.last().map_or(Root::ZERO, |bid| bid.payload_hash),
        root: if layout.has_start() && layout.request.is_whole() { root } else { Root::ZERO },
        checkpoint_prefixes: checkpoint_positions
            .filter_map(|position| layout.roots.get(position).copied().map(get_root_prefix))
            .collect(),
    }
}

impl HistoryAnchor {
    pub fn verify_chunk(
        &self,
        request: ChunkRequest,
        response: Bytes,
    ) -> Result<VerifiedChunk, VerifyError> {
        if !self.can_verify_chunk(request) {
            return Err(VerifyError::StaleRequest);
        }
        require(response.len() <= MAX_CHUNK_BYTES, "the response exceeds MAX_CHUNK_BYTES")?;
        let (body, branch) = request.split_branch(&response)?;
        let chunk = VerifiedChunk::build(
            request,
            response.slice(..body.len()),
            |layout, root| self.verify_slot_roots(layout, root, branch.as_ref()),
            |blocks, roots| self.verify_proposer_signatures(blocks, roots),
        )?;
        Ok(VerifiedChunk { branch, ..chunk })
    }

    /// Checks the `body` of a chunk of this node's own blocks. The store proves its roots.
    pub fn verify_local_chunk(
        &self,
        request: ChunkRequest,
        body: Bytes,
    ) -> Result<VerifiedChunk, VerifyError> {
        let check_blocks =
            |blocks: &[_], roots: &[_]| self.verify_proposer_signatures(blocks, roots);
        VerifiedChunk::build(request, body, |_, _| Ok(()), check_blocks)
    }

    /// Returns whether this anchor proves the slots of `request` with what its response contains.
    pub fn can_verify_chunk(&self, request: ChunkRequest) -> bool {
        let data = self.get_data();
        let has_root = |slot| data.get_recent_root(slot).is_some();
        request.is_well_formed()
            && match request.has_branch {
                true => data.get_summary(request.get_period()).is_some(),
                false => {
                    has_root(request.get_slots().start)
                        && has_root(request.get_slots().end.saturating_sub(1))
                }
            }
    }

    /// Checks the layout's root of every slot. `root` is the root of their tree.
    fn verify_slot_roots(
        &self,
        layout: &ChunkLayout,
        root: Root,
        branch: Option<&ChunkBranch>,
    ) -> Result<(), VerifyError> {
        let (request, data) = (layout.request, self.get_data());
        require(layout.has_start(), "the preceding header is missing")?;
        let is_proven = match branch.zip(data.get_summary(request.get_period())) {
            Some((branch, summary)) => {
                fold_branch(root, branch, request.index % CHUNKS_PER_PERIOD)
                    == summary.block_summary_root
            }
            None => request
                .get_slots()
                .zip(layout.get_slot_roots())
                .all(|(slot, root)| data.get_recent_root(slot) == Some(root)),
        };
        require(is_proven, "the block roots are not those of the anchor's chain")
    }

    fn verify_proposer_signatures(
        &self,
        blocks: &[SignedBeaconBlock],
        roots: &[Root],
    ) -> Result<(), VerifyError> {
        let config = self.get_config();
        // An upgrade starts a period, so all blocks of a chunk have one domain.
        let slot = blocks.first().map_or(0, |block| block.message.slot);
        let domain = config.get_domain(Domain::for_block(slot));
        let messages = merkleize_containers(roots.iter().map(|root| [*root, domain]));
        let mut sets = Vec::with_capacity(blocks.len());
        for (block, message) in blocks.iter().zip(messages) {
            if block.message.slot == 0 {
                require(
                    block.signature == Signature::default(),
                    "the genesis signature is not zero",
                )?;
                continue;
            }
            let key = self.get_registry().get_validator_key(block.message.proposer_index);
            let key = *key.ok_or(VerifyError::Invalid("a proposer is not a validator"))?;
            sets.push(SignatureSet { key, message, signature: block.signature });
        }
        require(config.signature_scheme.verify_batch(&sets), "a proposer signature is invalid")
    }
}
