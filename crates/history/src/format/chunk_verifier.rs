//! Proves every byte of a chunk response against an anchor.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use bytes::Bytes;
use cassowary_types::constants::STATE_FIELD_COUNT;
use cassowary_types::merkle::{fold_branch, merkleize, merkleize_containers};
use cassowary_types::{
    BeaconBlockHeader, Domain, ExecutionPayloadBid, PayloadStatus, Root, Signature, SignatureSet,
    SignedBeaconBlock, Slot, get_root_prefix,
};

use super::block_hash::{hash_bodies, hash_headers, hash_operations};
use super::codec::Input;
use super::row::RowBatch;
use super::{
    CHUNK_DEPTH, CHUNKS_PER_PERIOD, ChunkBranch, ChunkLayout, ChunkRequest, HistoryAnchor,
    MAX_CHUNK_BYTES, RowTable, SlotSet, VerifyError, get_checked, require,
};

/// What is needed to decide, without reading the chunk, which slots are verified and included.
#[derive(Clone, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct ChunkSummary {
    pub slot_count: u16,
    pub block_slots: SlotSet,
    /// The blocks whose child is in the same chunk and includes their payload.
    pub included_slots: SlotSet,
    /// The slot of the preceding header, or 0 in chunk 0.
    pub preceding_slot: Slot,
    /// Decides whether the preceding header's payload was included.
    pub first_parent_payload_hash: Root,
    pub last_payload_hash: Root,
    /// `get_root_prefix` of each distinct checkpoint block, in the order of the field roots.
    pub checkpoint_prefixes: Vec<u64>,
}

/// A chunk that passed every check. Only `HistoryAnchor::verify_chunk` constructs one.
#[derive(Clone, Debug)]
pub struct VerifiedChunk {
    request: ChunkRequest,
    body: Bytes,
    root: Root,
    branch: Option<ChunkBranch>,
    row_table: RowTable,
    summary: ChunkSummary,
}

impl VerifiedChunk {
    pub fn get_request(&self) -> ChunkRequest {
        self.request
    }

    /// Returns the response without its branch.
    pub fn get_body(&self) -> &Bytes {
        &self.body
    }

    /// Returns the root of a whole chunk's block roots, and its branch if the response had one.
    pub fn get_proof(&self) -> Option<(Root, &[Root])> {
        let branch = self.branch.as_ref().map_or([].as_slice(), |branch| branch);
        self.request.is_whole().then_some((self.root, branch))
    }

    pub fn get_row_table(&self) -> &RowTable {
        &self.row_table
    }

    pub fn get_summary(&self) -> &ChunkSummary {
        &self.summary
    }
}

fn summarize_chunk(layout: &ChunkLayout, bids: &[ExecutionPayloadBid]) -> ChunkSummary {
    let included_pairs = bids
        .array_windows()
        .filter(|[parent, bid]| bid.get_parent_status(parent) == PayloadStatus::Full);
    let checkpoint_positions = layout.get_checkpoint_positions().into_iter();
    ChunkSummary {
        slot_count: layout.request.slot_count,
        block_slots: layout.slots.iter().copied().collect(),
        included_slots: included_pairs.map(|[parent, _]| parent.slot).collect(),
        preceding_slot: layout.preceding_header.map_or(0, |header| header.slot),
        first_parent_payload_hash: bids.first().map_or(Root::ZERO, |bid| bid.parent_payload_hash),
        last_payload_hash: bids.last().map_or(Root::ZERO, |bid| bid.payload_hash),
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
        let mut input = Input(body);
        let layout = ChunkLayout::read(request, &mut input)?;
        // The claimed roots come first, so that another chain is rejected before any row is read.
        let root = self.verify_slot_roots(&layout, branch.as_ref())?;
        let checkpoint_field_roots = layout.read_field_roots(&mut input)?;

        let row_count = layout.slots.len();
        let get_offset = |remaining_length| body.len().saturating_sub(remaining_length) as u32;
        let mut row_table =
            RowTable { offsets: vec![get_offset(input.0.len())], operations_roots: Vec::new() };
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
            bids.extend(batch.blocks.iter().map(|block| block.message.get_bid()));
            let operations_roots = hash_operations(&batch);
            let headers: Vec<BeaconBlockHeader> = hash_bodies(&batch.blocks, &operations_roots)
                .into_iter()
                .map(|(header, _)| header)
                .collect();
            let roots = hash_headers(headers.iter());
            require(
                roots == get_checked(&layout.roots, rows.start.saturating_add(1)..=rows.end)?,
                "a block does not hash to its root",
            )?;
            self.verify_proposer_signatures(&batch.blocks, &roots)?;
            state_roots.extend(headers.iter().map(|header| header.state_root));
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
        let summary = summarize_chunk(&layout, &bids);
        Ok(VerifiedChunk {
            request,
            body: response.slice(..body.len()),
            root,
            branch,
            row_table,
            summary,
        })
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

    /// Checks the layout's root of every slot, and returns the root of their tree.
    fn verify_slot_roots(
        &self,
        layout: &ChunkLayout,
        branch: Option<&ChunkBranch>,
    ) -> Result<Root, VerifyError> {
        let (request, data) = (layout.request, self.get_data());
        let slot_roots = layout.get_slot_roots();
        let root = merkleize(&slot_roots, CHUNK_DEPTH);
        let is_proven = match branch.zip(data.get_summary(request.get_period())) {
            Some((branch, summary)) => {
                fold_branch(root, branch, request.index % CHUNKS_PER_PERIOD)
                    == summary.block_summary_root
            }
            None => request
                .get_slots()
                .zip(slot_roots)
                .all(|(slot, root)| data.get_recent_root(slot) == Some(root)),
        };
        require(is_proven, "the block roots are not those of the anchor's chain")?;
        Ok(root)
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
