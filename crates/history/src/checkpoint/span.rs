//! The data that all checkpoints of `SPAN_EPOCHS` epochs share: the state of the first, which is their *base*, and
//! the blocks after it. Parent roots link those blocks, and so the base, to the trusted checkpoint.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::p2p::MAX_FINALIZED_BLOCKS_RESPONSE_BYTES;
use cassowary_types::{
    BeaconBlock, Checkpoint, Encode, Epoch, Root, Signature, SignedBeaconBlock, Slot, TreeHash,
    get_start_slot,
};

use crate::backfill::ItemSet;
use crate::compression::{compress_blocks, decompress_blocks};
use crate::download::MAX_PIECE_RESPONSE_BYTES;
use crate::messages::{AncestorsRequest, CheckpointPieceRequest};

pub const SPAN_EPOCHS: u64 = 32;
/// A joiner downloads the checkpoint's own state if the SSZ encodings of its ancestors exceed this.
const MAX_ANCESTOR_BYTES: usize = 64 * 1024 * 1024;

/// Returns the response to `request`, or `None` unless `blocks` begin with the requested one. They are a chain,
/// newest first. Only the first keeps its signature, since a receiver relays the others before it has their keys.
pub fn encode_ancestors(
    request: AncestorsRequest,
    blocks: impl Iterator<Item = SignedBeaconBlock>,
) -> Option<Vec<u8>> {
    let mut byte_count = 0_usize;
    let mut blocks = Vec::from_iter(blocks.take(SLOTS_PER_CHUNK as usize).take_while(|block| {
        byte_count = byte_count.saturating_add(block.ssz_bytes_len());
        byte_count <= MAX_FINALIZED_BLOCKS_RESPONSE_BYTES
    }));
    blocks.first().filter(|block| block.message.tree_hash_root() == request.root)?;
    let later_count = blocks.partition_point(|block| block.message.slot > request.base_slot);
    blocks.truncate(later_count.saturating_add(1));
    blocks.iter_mut().skip(1).for_each(|block| block.signature = Signature::default());
    loop {
        let response = compress_blocks(&blocks.as_ssz_bytes()).ok();
        match response.filter(|bytes| bytes.len() <= MAX_PIECE_RESPONSE_BYTES) {
            None if blocks.len() > 1 => blocks.truncate(blocks.len() / 2),
            response => return response,
        }
    }
}

/// Returns the blocks of `response` with their roots, if they are a chain that ends at the requested block.
pub(super) fn verify_ancestors(
    request: AncestorsRequest,
    response: &[u8],
) -> Result<Vec<(Root, SignedBeaconBlock)>, String> {
    let bytes = decompress_blocks(response)
        .map_err(|error| format!("the checkpoint's ancestors do not decompress: {error}"))?;
    let blocks: Vec<SignedBeaconBlock> =
        ssz::decode_list_of_variable_length_items(&bytes, Some(SLOTS_PER_CHUNK as usize))
            .map_err(|error| format!("the checkpoint's ancestors do not decode: {error:?}"))?;
    let mut expected_root = request.root;
    let verify_block = |block: SignedBeaconBlock| {
        let root = std::mem::replace(&mut expected_root, block.message.parent_root);
        (block.message.tree_hash_root() == root).then_some((root, block))
    };
    let blocks = blocks.into_iter().map(verify_block).collect::<Option<Vec<_>>>();
    (blocks.filter(|blocks| !blocks.is_empty()))
        .ok_or_else(|| format!("the checkpoint's ancestors do not hash to {}", request.root))
}

/// What a joiner has verified of its span. It serves all of it at once.
pub struct Span {
    checkpoint: Checkpoint,
    /// The checkpoint's block and its ancestors up to the base's, newest first and without signatures.
    blocks: Vec<(Root, Arc<SignedBeaconBlock>)>,
    block_bytes: usize,
    /// The responses with the base's pieces, except for the validators' keys.
    pieces: BTreeMap<u32, Bytes>,
}

impl Span {
    pub(super) fn new(checkpoint: Checkpoint) -> Self {
        Self { checkpoint, blocks: Vec::new(), block_bytes: 0, pieces: BTreeMap::new() }
    }

    pub fn get_base_epoch(&self) -> Epoch {
        (self.checkpoint.epoch / SPAN_EPOCHS).saturating_mul(SPAN_EPOCHS)
    }

    /// Returns the base's root and block, once all ancestors have arrived.
    pub(super) fn get_base(&self) -> Option<(Checkpoint, &BeaconBlock)> {
        let (epoch, (root, block)) = (self.get_base_epoch(), self.blocks.last()?);
        (block.message.slot <= get_start_slot(epoch))
            .then_some((Checkpoint { epoch, root: *root }, &block.message))
    }

    pub(super) fn get_block_count(&self) -> usize {
        self.blocks.len()
    }

    pub(super) fn is_oversized(&self) -> bool {
        self.block_bytes > MAX_ANCESTOR_BYTES
    }

    /// Returns the request for the checkpoint's block with its signature.
    pub(super) fn build_signature_request(&self) -> AncestorsRequest {
        let (root, slot) = (self.checkpoint.root, get_start_slot(self.checkpoint.epoch));
        AncestorsRequest { root, last_slot: slot, base_slot: slot, needs_signature: true }
    }

    /// Returns the request for the next blocks, if one is missing.
    pub(super) fn build_ancestors_request(&self) -> Option<AncestorsRequest> {
        let (root, last_slot) = match self.blocks.last() {
            _ if self.get_base().is_some() => return None,
            Some((_, block)) => (block.message.parent_root, block.message.slot.checked_sub(1)?),
            None => (self.checkpoint.root, get_start_slot(self.checkpoint.epoch)),
        };
        let base_slot = get_start_slot(self.get_base_epoch());
        Some(AncestorsRequest { root, last_slot, base_slot, needs_signature: false })
    }

    /// `blocks` are the verified response to `build_ancestors_request`.
    pub(super) fn add_blocks(&mut self, blocks: Vec<(Root, SignedBeaconBlock)>) {
        for (root, SignedBeaconBlock { message, .. }) in blocks {
            if self.get_base().is_none() {
                let block = SignedBeaconBlock { message, signature: Signature::default() };
                self.block_bytes = self.block_bytes.saturating_add(block.ssz_bytes_len());
                self.blocks.push((root, Arc::new(block)));
            }
        }
    }

    pub(super) fn add_piece(&mut self, index: u32, response: &[u8]) {
        self.pieces.insert(index, Bytes::copy_from_slice(response));
    }

    /// Returns the blocks after the base's, oldest first.
    pub(super) fn list_replayed_blocks(&self) -> Vec<Arc<SignedBeaconBlock>> {
        self.blocks.iter().rev().skip(1).map(|(_, block)| block.clone()).collect()
    }

    /// Returns the `AncestorsRequest::last_slot`s that `find_ancestors` answers.
    pub fn get_block_slots(&self) -> Range<Slot> {
        let end_slot = get_start_slot(self.checkpoint.epoch).saturating_add(1);
        self.blocks.last().map_or(0..0, |(_, block)| block.message.slot..end_slot)
    }

    /// Returns the block `root` and its ancestors, or nothing.
    pub fn find_ancestors(&self, root: Root) -> Vec<Arc<SignedBeaconBlock>> {
        let blocks = self.blocks.iter().skip_while(|(other_root, _)| *other_root != root);
        blocks.map(|(_, block)| block.clone()).collect()
    }

    pub fn list_pieces(&self, base_epoch: Epoch) -> ItemSet {
        let indices = self.pieces.keys().filter(|_| base_epoch == self.get_base_epoch());
        indices.copied().map(u64::from).collect()
    }

    pub fn find_piece(&self, request: CheckpointPieceRequest) -> Option<Bytes> {
        self.get_base().filter(|(base, _)| *base == request.checkpoint)?;
        self.pieces.get(&request.index).cloned()
    }
}

#[cfg(test)]
mod tests {
    use cassowary_types::{AttesterSlashing, IndexedAttestation, VariableList};

    use super::*;

    #[test]
    fn response_takes_only_as_many_large_ancestors_as_it_can_hold() {
        let (mut block, (data, signature)) = (SignedBeaconBlock::default(), Default::default());
        let attesting_indices = VariableList::new(vec![0; 16_384]).unwrap();
        let attestation_1 = IndexedAttestation { attesting_indices, data, signature };
        let slashing = AttesterSlashing { attestation_2: attestation_1.clone(), attestation_1 };
        block.message.slot = 1;
        block.message.body.attester_slashings.push(slashing).unwrap();
        let root = block.message.tree_hash_root();
        let request = AncestorsRequest { root, last_slot: 1, base_slot: 0, needs_signature: false };
        let mut taken_count = 0;
        let blocks = std::iter::repeat(block.clone()).inspect(|_| taken_count += 1);
        let response = decompress_blocks(&encode_ancestors(request, blocks).unwrap()).unwrap();
        assert_eq!(taken_count, response.len() / block.ssz_bytes_len() + 1);
    }
}
