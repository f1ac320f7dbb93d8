//! Authenticates a long chain of blocks without most of the signatures in their bodies.
//!
//! A block is *covered* if validators with two thirds of a finalized state's stake have voted for it or for
//! a descendant. Some of them are honest, and have accepted every byte that its root commits to. Its votes, its
//! RANDAO reveal and an unpaid bid then need no check. The other signatures are always verified: the proposer's,
//! which the root omits, and those that move or slash funds. See `journal/forward-sync.md`.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    Attestation, BeaconBlockHeader, NetworkConfig, Root, SignedBeaconBlock, Slot, TreeHash,
};
use rayon::prelude::*;

use super::deposits::ProofCheck;
use super::proofs::verify_deposits_ahead;
use super::verifier::{DeferredSignatures, SignatureCheck, Verifier};
use crate::{BeaconState, BlockError, Committee};

/// The last blocks, whose attestations can cover the others. They include the votes of a whole epoch.
pub const COVERING_BLOCK_COUNT: usize = 2 * SLOTS_PER_EPOCH as usize;
/// Blocks whose signatures share one check.
const BATCH_BLOCK_COUNT: usize = 32;

/// A block whose signatures are all verified or covered. Its state root is unchecked.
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

/// The votes of one of the last `COVERING_BLOCK_COUNT` blocks.
struct IncludedVotes<'a> {
    /// All of the block's coverable ones.
    signatures: DeferredSignatures,
    attestations: Vec<(&'a Attestation, Committee)>,
}

enum Failure {
    /// The block at this index is invalid, or one in its batch.
    Invalid(usize),
    Uncovered,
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

    /// Returns a prefix of the chain `blocks`, and advances to its end. It is empty if too little of the stake
    /// in `finalized_weights` has voted, and ends before any invalid signature that is not covered. Those are a
    /// finalized state's `compute_vote_increments`. The result does not depend on the threads of the current pool.
    pub fn authenticate_blocks(
        &mut self,
        blocks: &[Arc<SignedBeaconBlock>],
        finalized_weights: &[u16],
        config: &NetworkConfig,
    ) -> Vec<AuthenticatedBlock> {
        let create_block = |block: &Arc<SignedBeaconBlock>| AuthenticatedBlock {
            block: block.clone(),
            header: block.message.compute_header(),
        };
        let mut blocks = Vec::from_par_iter(blocks.par_iter().map(create_block));
        // One invalid block must not cost the full verification of all before it. Further attempts
        // would make a chain of invalid blocks quadratic.
        for _ in 0..2 {
            let mut lookahead = self.clone();
            match lookahead.check_blocks(&blocks, finalized_weights, config) {
                Ok(()) => {
                    *self = lookahead;
                    return blocks;
                }
                Err(Failure::Invalid(index)) => blocks.truncate(index),
                Err(Failure::Uncovered) => break,
            }
        }
        Vec::new()
    }

    fn check_blocks(
        &mut self,
        blocks: &[AuthenticatedBlock],
        finalized_weights: &[u16],
        config: &NetworkConfig,
    ) -> Result<(), Failure> {
        let (scheme, invalid_index) = (config.signature_scheme, &AtomicUsize::new(usize::MAX));
        let reject = |index| _ = invalid_index.fetch_min(index, Ordering::Relaxed);
        let is_rejected = |index| invalid_index.load(Ordering::Relaxed) <= index;
        let tail_start = blocks.len().saturating_sub(COVERING_BLOCK_COUNT);
        let mut tail = Vec::new();
        rayon::in_place_scope(|scope| {
            let (mut batch, mut batch_start) = (DeferredSignatures::default(), 0);
            for (index, block) in blocks.iter().enumerate() {
                match self.apply_block(block, &mut batch, config) {
                    Ok(votes) => tail.extend((index >= tail_start).then_some(votes)),
                    Err(_) => reject(index),
                }
                let is_last = index + 1 == blocks.len() || is_rejected(index);
                if is_last || index + 1 == batch_start + BATCH_BLOCK_COUNT {
                    let (batch, registry) =
                        (std::mem::take(&mut batch), self.state.registry.clone());
                    scope.spawn(move |_| {
                        if !is_rejected(batch_start) && !batch.verify(&registry, scheme) {
                            reject(batch_start);
                        }
                        for it in blocks[batch_start..=index].iter().filter(|_| !is_rejected(index))
                        {
                            verify_deposits_ahead(&it.block.message, &registry, config);
                        }
                    });
                    batch_start = index + 1;
                }
                if is_last {
                    break;
                }
            }
        });
        let check_rejections = || match invalid_index.load(Ordering::Relaxed) {
            usize::MAX => Ok(()),
            index => Err(Failure::Invalid(index)),
        };
        check_rejections()?;
        let covered_count = count_covered_blocks(&blocks[tail_start..], &tail, finalized_weights)
            .ok_or(Failure::Uncovered)?;
        // The uncovered blocks include every attestation that was counted.
        tail.par_iter().enumerate().skip(covered_count).for_each(|(offset, votes)| {
            let index = tail_start + offset;
            if !is_rejected(index) && !votes.signatures.verify(&self.state.registry, scheme) {
                reject(index);
            }
        });
        check_rejections()
    }

    /// Returns the votes of the block, and adds its uncoverable signatures to `batch`.
    fn apply_block<'a>(
        &mut self,
        AuthenticatedBlock { block, header }: &'a AuthenticatedBlock,
        batch: &mut DeferredSignatures,
        config: &NetworkConfig,
    ) -> Result<IncludedVotes<'a>, BlockError> {
        let (state, body, signatures) = (&mut self.state, &block.message.body, RefCell::default());
        let verifier = Verifier { config, check: SignatureCheck::Deferred(&signatures) };
        state.apply_without_root(
            self.latest_header,
            header,
            body,
            (verifier, ProofCheck::Verified),
        )?;
        self.latest_header = *header;
        let attestations = (body.attestations.iter())
            .map(|vote| Ok((vote, state.get_committee(vote.data.slot)?)))
            .collect::<Result<_, BlockError>>()?;
        let mut signatures: DeferredSignatures = signatures.into_inner();
        signatures.add_proposer_signature(header, block.signature, config);
        state.verified_signature = Some((header.tree_hash_root(), block.signature));
        batch.take_uncoverable_signatures(&mut signatures);
        Ok(IncludedVotes { signatures, attestations })
    }
}

/// Returns the length of the longest prefix of the chain `blocks` that their `votes` cover, if those are valid.
/// The unverified state only names the signers. Their weights are `finalized_weights`.
fn count_covered_blocks(
    blocks: &[AuthenticatedBlock],
    votes: &[IncludedVotes],
    finalized_weights: &[u16],
) -> Option<usize> {
    let roots = blocks.iter().map(|block| block.header.tree_hash_root());
    let prefix_lengths = HashMap::<Root, usize>::from_iter(roots.zip(1..));
    let attestations = votes.iter().flat_map(|votes| &votes.attestations);
    let mut attestations = Vec::from_iter(attestations.filter_map(|(vote, committee)| {
        Some((*prefix_lengths.get(&vote.data.beacon_block_root)?, *vote, committee))
    }));
    attestations.sort_by_key(|(prefix_length, ..)| Reverse(*prefix_length));
    let mut is_counted = vec![false; finalized_weights.len()];
    let total_weight = finalized_weights.iter().copied().map(u64::from).sum::<u64>().max(1);
    let mut weight = 0;
    attestations.into_iter().find_map(|(prefix_length, vote, committee)| {
        for index in vote.iter_positions().map(|position| committee[position] as usize) {
            if is_counted.get_mut(index).is_some_and(|it| !std::mem::replace(it, true)) {
                weight += u64::from(finalized_weights[index]);
            }
        }
        (3 * weight >= 2 * total_weight).then_some(prefix_length)
    })
}
