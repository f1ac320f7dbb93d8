//! What the post-states of blocks hold while justification stalls, without computing those states.

use std::sync::Arc;

use cassowary_types::{BeaconBlockHeader, Root, SignedBeaconBlock, TreeHash, get_epoch};

use super::duties::{mix_randao, push_epoch_seed};
use crate::{BeaconState, Shuffling};

/// A block whose post-state has its parent's justified, unrealized justified and finalized checkpoints.
#[derive(Debug)]
pub struct StalledBlock {
    pub root: Root,
    pub header: BeaconBlockHeader,
    /// Of the block's epoch and the adjacent ones. `None` if the parent is in the same epoch.
    pub shufflings: Option<Arc<[Shuffling]>>,
}

/// Describes `blocks`, which lead from the post-state `start` to the post-state `end` of a block
/// that is known to be valid. Returns `None` unless hashes link all of them, and no block can have
/// changed a checkpoint.
///
/// The justified and finalized epochs never decrease, so equal ends imply equal values in between.
/// Only a slashing lowers a flag weight within an epoch. Without one, an unrealized justification
/// would therefore have been realized by the end of its epoch, or be visible in `end`.
pub fn derive_stalled_blocks(
    start: &BeaconState,
    blocks: &[Arc<SignedBeaconBlock>],
    end: &BeaconState,
) -> Option<Vec<StalledBlock>> {
    let (justified, finalized) =
        (start.get_justified_checkpoint(), start.get_finalized_checkpoint());
    let is_stalled = |state: &BeaconState| {
        state.get_justified_checkpoint() == justified
            && state.get_unrealized_justified_checkpoint() == justified
            && state.get_finalized_checkpoint() == finalized
    };
    let has_slashing = |block: &Arc<SignedBeaconBlock>| block.message.body.has_slashing();
    if !is_stalled(start) || !is_stalled(end) || blocks.iter().any(has_slashing) {
        return None;
    }

    let (mut root, mut epoch) = (start.get_latest_block_root(), start.get_epoch());
    let (mut randao_mix, mut epoch_seeds) =
        (start.fields.randao_mix, start.fields.epoch_seeds.to_vec());
    let mut stalled_blocks = Vec::with_capacity(blocks.len());
    for block in blocks {
        let header = block.message.compute_header();
        if header.parent_root != root || header.slot > end.get_slot() {
            return None;
        }
        let parent_epoch = std::mem::replace(&mut epoch, get_epoch(header.slot));
        for ended_epoch in parent_epoch..epoch {
            push_epoch_seed(&mut epoch_seeds, ended_epoch + 2, randao_mix, end);
        }
        let create_shuffling = |(epoch, seed)| Shuffling::new(epoch, seed, end);
        let shufflings = (epoch > parent_epoch)
            .then(|| (epoch - 1..).zip(&epoch_seeds).map(create_shuffling).collect());
        randao_mix = mix_randao(randao_mix, &block.message.body.randao_reveal);
        root = header.tree_hash_root();
        stalled_blocks.push(StalledBlock { root, header, shufflings });
    }
    (root == end.get_latest_block_root() && epoch_seeds[..] == end.fields.epoch_seeds[..])
        .then_some(stalled_blocks)
}
