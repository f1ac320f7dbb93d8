//! Proves every byte of a chunk response against an anchor.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::ops::Range;

use bytes::Bytes;
use cassowary_types::merkle::fold_branch;
use cassowary_types::{Root, SignedBeaconBlock, TreeHash};

use super::block_hash::{build_outlines, hash_headers, hash_operations};
use super::codec::Input;
use super::proposer_signatures::ProposerSignatures;
use super::records::RecordRows;
use super::row::RowBatch;
use super::{
    BlockOutline, CHUNKS_PER_PERIOD, ChunkBranch, ChunkLayout, ChunkRequest, ChunkSummary,
    HistoryAnchor, MAX_CHUNK_BYTES, RowTable, VerifiedRecords, VerifyError, get_checked, require,
};

/// A chunk whose blocks hash to its roots. Only the verifiers construct one.
#[derive(Clone, Debug)]
pub struct VerifiedChunk {
    pub(super) body: Bytes,
    pub(super) row_table: RowTable,
    pub(super) records: VerifiedRecords,
}

impl ChunkLayout {
    /// Returns the outlines and the roots of `rows`, if the blocks in `batch` hash to the listed roots.
    pub(super) fn hash_group(
        &self,
        rows: &Range<usize>,
        batch: &RowBatch,
    ) -> Result<(Vec<BlockOutline>, &[Root]), VerifyError> {
        let outlines = build_outlines(&batch.blocks, &hash_operations(batch));
        let roots = get_checked(&self.roots, rows.start.saturating_add(1)..=rows.end)?;
        require(
            hash_headers(outlines.iter().map(|outline| &outline.header)) == roots,
            "a block does not hash to its root",
        )?;
        Ok((outlines, roots))
    }
}

impl VerifiedChunk {
    /// Checks the `body` of a chunk whose signatures have been verified before.
    pub fn restore(request: ChunkRequest, body: Bytes) -> Result<Self, VerifyError> {
        Self::build(request, body, |_, _| Ok(()), |_| Ok(()))
    }

    /// `check_layout` also receives the root of the block roots.
    fn build(
        request: ChunkRequest,
        body: Bytes,
        check_layout: impl FnOnce(&ChunkLayout, Root) -> Result<(), VerifyError>,
        check_signatures: impl FnOnce(ProposerSignatures) -> Result<(), VerifyError>,
    ) -> Result<Self, VerifyError> {
        let mut input = Input(&body);
        let layout = ChunkLayout::read(request, &mut input)?;
        let root = layout.compute_root();
        // The claimed roots come first, so that another chain is rejected before any row is read.
        check_layout(&layout, root)?;
        let checkpoint_field_roots = layout.read_field_roots(&mut input)?;

        let get_offset = |remaining_length| body.len().saturating_sub(remaining_length) as u32;
        let mut offsets = vec![get_offset(input.0.len())];
        let (mut record_rows, mut signatures) =
            (RecordRows::default(), ProposerSignatures::default());
        let (mut payload_hash, mut batch) = (Root::ZERO, RowBatch::default());
        for rows in layout.iter_groups() {
            let add_offset = |remaining_length| offsets.push(get_offset(remaining_length));
            layout.read_group(
                rows.clone(),
                &mut input,
                &mut payload_hash,
                &mut batch,
                add_offset,
            )?;
            let (outlines, roots) = layout.hash_group(&rows, &batch)?;
            signatures.add_blocks(&batch.blocks, roots);
            for (outline, range) in outlines.iter().zip(&batch.sync_bits_ranges) {
                record_rows.write_row(outline, get_checked(&batch.sync_bits, range.clone())?);
            }
        }
        require(input.0.is_empty(), "the response has trailing bytes")?;
        check_signatures(signatures)?;
        let row_table =
            RowTable { offsets, operations_roots: record_rows.operations_roots.clone() };
        let records = VerifiedRecords::new(&layout, root, &checkpoint_field_roots, record_rows)?;
        Ok(Self { body, row_table, records })
    }

    /// Returns the response without its branch.
    pub fn get_body(&self) -> &Bytes {
        &self.body
    }

    /// Returns the table of the rows of `get_body`.
    pub fn get_row_table(&self) -> &RowTable {
        &self.row_table
    }

    pub fn get_records(&self) -> &VerifiedRecords {
        &self.records
    }

    pub fn get_summary(&self) -> &ChunkSummary {
        self.records.get_summary()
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
        let mut chunk = VerifiedChunk::build(
            request,
            response.slice(..body.len()),
            |layout, root| self.verify_slot_roots(layout, root, branch.as_ref()),
            |signatures| signatures.verify(self),
        )?;
        chunk.records.branch = branch;
        Ok(chunk)
    }

    /// Checks that `block` is the one with the proven `root`, and has its proposer's signature.
    pub fn verify_block(&self, root: Root, block: &SignedBeaconBlock) -> Result<(), VerifyError> {
        require(block.message.tree_hash_root() == root, "a block does not hash to its root")?;
        let mut signatures = ProposerSignatures::default();
        signatures.add_blocks(std::slice::from_ref(block), &[root]);
        signatures.verify(self)
    }

    /// Checks the `body` of a chunk of this node's own blocks. The store proves its roots.
    pub fn verify_local_chunk(
        &self,
        request: ChunkRequest,
        body: Bytes,
    ) -> Result<VerifiedChunk, VerifyError> {
        VerifiedChunk::build(request, body, |_, _| Ok(()), |signatures| signatures.verify(self))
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
    pub(super) fn verify_slot_roots(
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
}
