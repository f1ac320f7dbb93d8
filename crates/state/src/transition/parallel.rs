//! Verification of consecutive blocks on all cores. See `journal/forward-sync.md`.

use std::sync::Arc;

use cassowary_types::{BeaconBlockHeader, NetworkConfig, SignedBeaconBlock, TreeHash, get_epoch};
use rayon::prelude::*;

use super::block::{apply_deferring_signatures, process_and_check_root};
use super::proofs::verify_deposits_ahead;
use super::verifier::{DeferredSignatures, SignatureCheck, Verifier};
use super::{AuthenticatedBlock, process_slots};
use crate::{BeaconState, Registry, StateError};

/// The blocks whose signatures share a pairing check, unless that would leave a thread idle.
const MAX_BATCH_BLOCK_COUNT: usize = 8;

/// A block that passes `apply_block` with signatures, on the post-state of its parent.
#[non_exhaustive]
pub struct VerifiedBlock {
    pub block: Arc<SignedBeaconBlock>,
    pub header: BeaconBlockHeader,
    pub post_state: BeaconState,
}

/// Returns the longest valid prefix of the chain `blocks`, which extends `state`. The calling thread
/// runs the transitions in order, while the thread pool hashes, shuffles and verifies signatures. The
/// result does not depend on the threads.
pub fn verify_blocks(
    state: &BeaconState,
    blocks: &[Arc<SignedBeaconBlock>],
    config: &NetworkConfig,
) -> Vec<VerifiedBlock> {
    let headers: Vec<_> = blocks.par_iter().map(|block| block.message.compute_header()).collect();
    let batch_length =
        (blocks.len() / rayon::current_num_threads()).clamp(1, MAX_BATCH_BLOCK_COUNT);
    let mut are_signed = vec![false; blocks.len()];
    let mut verified = rayon::in_place_scope(|scope| {
        let (mut results, mut batch) = (are_signed.chunks_mut(batch_length), Vec::new());
        let mut spawn_batch = |batch: Vec<_>| {
            if let Some(results) = results.next() {
                scope.spawn(move |_| verify_batch(&batch, results, config));
            }
        };
        let blocks = blocks.iter().zip(headers);
        let verified = apply_blocks(state, blocks, config, scope, |state, header, block| {
            let (post_state, _, mut signatures) =
                apply_deferring_signatures(state, header, block, config).ok()?;
            signatures.add_proposer_signature(&header, block.signature, config);
            batch.push((block, signatures, post_state.registry.clone()));
            if batch.len() == batch_length {
                spawn_batch(std::mem::take(&mut batch));
            }
            Some(post_state)
        });
        spawn_batch(batch);
        verified
    });
    verified.truncate(are_signed.iter().take_while(|is_signed| **is_signed).count());
    verified
}

/// Sets `are_signed` for the consecutive blocks of `batch`, each with the registry of its post-state, up to the
/// first one with an invalid signature.
fn verify_batch(
    batch: &[(&SignedBeaconBlock, DeferredSignatures, Arc<Registry>)],
    are_signed: &mut [bool],
    config: &NetworkConfig,
) {
    let (scheme, sets) = (config.signature_scheme, batch.iter().map(|it| &it.1));
    let is_valid =
        batch.last().is_some_and(|it| DeferredSignatures::verify_all(sets, &it.2, scheme));
    for ((block, signatures, registry), is_signed) in batch.iter().zip(are_signed) {
        if !is_valid && (batch.len() == 1 || !signatures.verify(registry, scheme)) {
            return;
        }
        *is_signed = true;
        verify_deposits_ahead(&block.message, registry, config);
    }
}

/// Like `verify_blocks`, without the signatures.
pub fn apply_authenticated_blocks(
    state: &BeaconState,
    blocks: &[AuthenticatedBlock],
    config: &NetworkConfig,
) -> Vec<VerifiedBlock> {
    let verifier = Verifier { config, check: SignatureCheck::Skipped };
    let blocks = blocks.iter().map(|it| (&it.block, it.header));
    rayon::in_place_scope(|scope| {
        apply_blocks(state, blocks, config, scope, |state, header, block| {
            Some(process_and_check_root(state, header, block, verifier).ok()?.0)
        })
    })
}

/// Ends before the first block for which `apply_block` returns no post-state.
fn apply_blocks<'a>(
    state: &BeaconState,
    blocks: impl Iterator<Item = (&'a Arc<SignedBeaconBlock>, BeaconBlockHeader)>,
    config: &NetworkConfig,
    scope: &rayon::Scope,
    mut apply_block: impl FnMut(
        &BeaconState,
        BeaconBlockHeader,
        &'a SignedBeaconBlock,
    ) -> Option<BeaconState>,
) -> Vec<VerifiedBlock> {
    let mut state = state.clone();
    Vec::from_iter(blocks.map_while(|(block, header)| {
        if get_epoch(header.slot) > state.get_epoch() {
            enter_epoch(&mut state, &header, config, scope).ok()?;
        }
        state = apply_block(&state, header, block)?;
        // Each caller has verified it, or drops this block and all later ones if it is invalid.
        state.verified_signature = Some((header.tree_hash_root(), block.signature));
        Some(VerifiedBlock { block: block.clone(), header, post_state: state.clone() })
    }))
}

/// Advances `state` to the slot of `header`, hashes the new balances on all cores, and starts the
/// shuffle that the next epoch needs.
fn enter_epoch(
    state: &mut BeaconState,
    header: &BeaconBlockHeader,
    config: &NetworkConfig,
    scope: &rayon::Scope,
) -> Result<(), StateError> {
    process_slots(state, header.slot, config)?;
    state.columns.balances.tree.hash_chunks_in_parallel();
    let shuffle = state.get_shuffling(state.get_epoch() + 1)?.create_shuffle_task();
    scope.spawn(|_| shuffle());
    Ok(())
}

#[cfg(test)]
mod tests {
    use cassowary_types::{BeaconBlockBody, Domain, SignatureScheme};

    use super::*;
    use crate::{ChainBuilder, GenesisOptions, apply_block, complete_block};

    /// One thread verifies all blocks as one batch, and four verify one block each.
    fn verify_blocks(
        state: &BeaconState,
        blocks: &[Arc<SignedBeaconBlock>],
        config: &NetworkConfig,
    ) -> Vec<VerifiedBlock> {
        let [batched, separate] = [1, 4].map(|thread_count| {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
            pool.install(|| super::verify_blocks(state, blocks, config))
        });
        assert_eq!(batched.len(), separate.len());
        batched
    }

    #[test]
    fn prefix_ends_before_any_one_wrong_signature_or_state_root() {
        for signature_scheme in [SignatureScheme::StandIn, SignatureScheme::Bls] {
            let options =
                GenesisOptions { validator_count: 64, signature_scheme, ..Default::default() };
            let mut builder = ChainBuilder::with_options(&options);
            let built = builder.build_blocks(34).unwrap().split_off(29);
            let (config, state, parent_state) =
                (builder.get_config(), &built[0].state, &built[3].state);
            let mut blocks = Vec::from_iter(built[1..].iter().map(|it| it.block.clone()));
            let roots = verify_blocks(state, &blocks, config)
                .into_iter()
                .map(|it| it.post_state.compute_root());
            assert!(roots.eq(built[1..].iter().map(|it| it.header.state_root)));

            let valid = (*blocks[3]).clone();
            let sign_block = |message: cassowary_types::BeaconBlock| {
                let signature = builder.sign(
                    [message.proposer_index as u32],
                    Domain::for_block(message.slot),
                    message.tree_hash_root(),
                );
                SignedBeaconBlock { message, signature }
            };
            let signature_fields: [fn(&mut BeaconBlockBody) -> &mut _; 5] = [
                |body| &mut body.randao_reveal,
                |body| &mut body.signed_execution_payload_bid.signature,
                |body| &mut body.attestations[0].signature,
                |body| &mut body.payload_attestations[0].signature,
                |body| &mut body.sync_aggregate.sync_committee_signature,
            ];
            let mut forgeries = Vec::from(signature_fields.map(|get_field| {
                let mut message = valid.message.clone();
                *get_field(&mut message.body) = valid.signature;
                complete_block(&mut (**parent_state).clone(), &mut message, config).unwrap();
                sign_block(message)
            }));
            forgeries.push(SignedBeaconBlock { signature: blocks[0].signature, ..valid.clone() });
            forgeries.push(sign_block(cassowary_types::BeaconBlock {
                state_root: built[0].root,
                ..valid.message
            }));
            for forgery in forgeries {
                assert!(
                    apply_block(&mut (**parent_state).clone(), &forgery, config, true).is_err()
                );
                blocks[3] = forgery.into();
                assert_eq!(verify_blocks(state, &blocks, config).len(), 3);
            }
        }
    }
}
