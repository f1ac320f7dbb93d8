//! Replay of stored blocks whose intermediate states nobody needs. See `journal/large-registry.md`.

use cassowary_types::{NetworkConfig, SignedBeaconBlock};

use super::apply_block;
use super::deposits::ProofCheck;
use super::verifier::{SignatureCheck, Verifier};
use crate::{BeaconState, BlockError};

/// Applies the chain `blocks`, which have been verified before, and checks the last one's state root. After an
/// error, `state` is the post-state of the block before the one that failed.
pub fn replay_blocks<'a>(
    state: &mut BeaconState,
    mut blocks: impl Iterator<Item = &'a SignedBeaconBlock> + Clone,
    config: &NetworkConfig,
) -> Result<(), BlockError> {
    match guess_post_state(state.clone(), blocks.clone(), config) {
        Some(post_state) => *state = post_state,
        None => blocks.try_for_each(|block| apply_block(state, block, config, false).map(drop))?,
    }
    Ok(())
}

/// Hashes only the last state, and takes each deposit's proof as valid, as that of an honest proposer's is. Returns
/// `None` unless the result has the last block's state root.
pub(crate) fn guess_post_state<'a>(
    mut state: BeaconState,
    blocks: impl Iterator<Item = &'a SignedBeaconBlock>,
    config: &NetworkConfig,
) -> Option<BeaconState> {
    let verifier = Verifier { config, check: SignatureCheck::Skipped };
    let mut latest_header = state.get_latest_block_header();
    for SignedBeaconBlock { message: block, .. } in blocks {
        let header = block.compute_header();
        state
            .apply_without_root(
                latest_header,
                &header,
                &block.body,
                (verifier, ProofCheck::Assumed),
            )
            .ok()?;
        latest_header = header;
    }
    (state.get_latest_block_header() == latest_header).then_some(state)
}
