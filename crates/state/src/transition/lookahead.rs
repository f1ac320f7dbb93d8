//! Verifies the signatures of a long chain of blocks beside their import. See `journal/covered-blocks.md`.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    BeaconBlock, BeaconBlockHeader, NetworkConfig, SignedBeaconBlock, Slot, TreeHash, get_epoch,
};
use rayon::prelude::*;

use super::deposits::ProofCheck;
use super::proofs::verify_deposits_ahead;
use super::verifier::{DeferredSignatures, SignatureCheck, Verifier};
use crate::{BeaconState, BlockError};

/// Fewer blocks are not worth a second transition.
pub const MIN_LOOKAHEAD_BLOCK_COUNT: usize = 2 * SLOTS_PER_EPOCH as usize;
/// Blocks whose signatures share one check.
pub(crate) const BATCH_BLOCK_COUNT: usize = 8;
/// For a smaller committee, `prepare_committee_keys_of_two_epochs` costs more than it saves.
pub(crate) const MIN_PREPARED_COMMITTEE_SIZE: usize = 4096;

/// A block whose signatures are all verified. Its state root is unchecked.
#[derive(Clone)]
pub struct AuthenticatedBlock {
    pub(super) block: Arc<SignedBeaconBlock>,
    pub(super) header: BeaconBlockHeader,
}

impl AuthenticatedBlock {
    pub fn get_block(&self) -> &Arc<SignedBeaconBlock> {
        &self.block
    }
}

/// A state that runs ahead of the import, to name the signers of each block. It computes no state root,
/// and takes each from its block instead. The import applies no block after one with a wrong root.
#[derive(Clone)]
pub struct Lookahead {
    state: BeaconState,
    latest_header: BeaconBlockHeader,
}

impl Lookahead {
    /// `state` must be valid.
    pub fn new(state: &BeaconState) -> Self {
        let (mut state, latest_header) = (state.clone(), state.get_latest_block_header());
        // Forged votes can finalize other keys for an index, which no entry of a shared cache may depend on.
        state.registry = Arc::new(state.registry.with_private_caches());
        Self { state, latest_header }
    }

    pub fn get_slot(&self) -> Slot {
        self.state.get_slot()
    }

    /// Returns the chain `blocks`, and advances to its end. If a block is invalid, it returns only those before that
    /// block's batch, and does not advance. The result does not depend on the threads of the current pool.
    pub fn authenticate_blocks(
        &mut self,
        blocks: &[Arc<SignedBeaconBlock>],
        config: &NetworkConfig,
    ) -> Vec<AuthenticatedBlock> {
        let create_block = |block: &Arc<SignedBeaconBlock>| AuthenticatedBlock {
            block: block.clone(),
            header: block.message.compute_header(),
        };
        let mut blocks = Vec::from_par_iter(blocks.par_iter().map(create_block));
        let mut lookahead = self.clone();
        let valid_count = lookahead.count_valid_blocks(&blocks, config);
        if valid_count == blocks.len() {
            *self = lookahead;
        }
        blocks.truncate(valid_count);
        blocks
    }

    fn count_valid_blocks(
        &mut self,
        blocks: &[AuthenticatedBlock],
        config: &NetworkConfig,
    ) -> usize {
        let valid_count = &AtomicUsize::new(blocks.len());
        let reject = |index| _ = valid_count.fetch_min(index, Ordering::Relaxed);
        let is_rejected = |index| valid_count.load(Ordering::Relaxed) <= index;
        rayon::in_place_scope(|scope| {
            for (batch, start) in
                blocks.chunks(BATCH_BLOCK_COUNT).zip((0..).step_by(BATCH_BLOCK_COUNT))
            {
                let signatures = RefCell::default();
                if is_rejected(start)
                    || batch.iter().any(|it| self.apply_block(it, &signatures, config).is_err())
                {
                    return reject(start);
                }
                let (signatures, registry) = (signatures.into_inner(), self.state.registry.clone());
                scope.spawn(move |_| {
                    if is_rejected(start) || !signatures.verify(&registry, config.signature_scheme)
                    {
                        return reject(start);
                    }
                    for it in batch {
                        verify_deposits_ahead(&it.block.message, &registry, config);
                    }
                });
            }
        });
        valid_count.load(Ordering::Relaxed)
    }

    /// Adds every signature of the block to `signatures`.
    fn apply_block(
        &mut self,
        AuthenticatedBlock { block, header }: &AuthenticatedBlock,
        signatures: &RefCell<DeferredSignatures>,
        config: &NetworkConfig,
    ) -> Result<(), BlockError> {
        self.prepare_committee_keys(&block.message, config);
        let verifier = Verifier { config, check: SignatureCheck::Deferred(signatures) };
        self.state.apply_without_root(
            self.latest_header,
            header,
            &block.message.body,
            (verifier, ProofCheck::Verified),
        )?;
        self.latest_header = *header;
        signatures.borrow_mut().add_proposer_signature(header, block.signature, config);
        self.state.verified_signature = Some((header.tree_hash_root(), block.signature));
        Ok(())
    }

    /// Prepares the keys of this epoch and the next, if a vote in `block` has most of a large committee.
    fn prepare_committee_keys(&self, block: &BeaconBlock, config: &NetworkConfig) {
        let epoch = self.state.get_epoch();
        let Ok(shuffling) = self.state.get_shuffling(epoch) else { return };
        let is_worthwhile = block.body.attestations.iter().any(|vote| {
            let size = shuffling.get_committee_size(vote.data.slot);
            get_epoch(vote.data.slot) == epoch
                && size >= MIN_PREPARED_COMMITTEE_SIZE
                && vote.aggregation_bits.num_set_bits() > size * 3 / 4
        });
        if is_worthwhile {
            self.state.prepare_committee_keys_of_two_epochs(config.signature_scheme);
        }
    }
}
