//! Proof that the clock is behind, from blocks that cannot be imported because they are not due.
//!
//! One key can sign a block for any slot. A block's sync aggregate, however, signs its parent's
//! root, so a majority of it proves that the parent's slot has begun on honest clocks.

use std::sync::Arc;

use cassowary_types::constants::{SLOTS_PER_EPOCH, SYNC_COMMITTEE_SIZE};
use cassowary_types::{
    Decode, Domain, Root, SignedBeaconBlock, Slot, Timestamp, TreeHash, iter_set_bits,
};

use crate::chain::Chain;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockTiming {
    /// It arrived in the clock's `arrival_slot`, before its parent's slot, and a majority had signed that parent.
    Early { arrival_slot: Slot },
    /// It arrived in its own `slot`. `signed_slot` is that of its parent, if a majority has signed that.
    Timely { slot: Slot, signed_slot: Option<Slot> },
}

/// What peers' blocks have shown since readiness last took this value.
#[derive(Clone, Copy, Debug, Default)]
pub struct FutureChain {
    /// The highest slot of a block that a majority of the sync committee has signed.
    pub(super) proven_slot: Slot,
    /// Whether a block with a validator's signature was of a later slot than the clock's.
    pub(super) has_early_block: bool,
    /// Of the last block that was early or timely.
    pub(super) timing: Option<BlockTiming>,
    /// The highest slot of an imported block's parent that a majority has signed, however late it arrived.
    pub(super) signed_slot: Option<Slot>,
}

impl FutureChain {
    /// Examines the encoded `blocks` of a response, from the first that is signed but not due.
    /// It costs one signature verification at most.
    pub fn record_blocks(&mut self, chain: &Chain, blocks: &[impl AsRef<[u8]>], now: Timestamp) {
        let last_slot = decode_newest_first(blocks).next().map_or(0, |block| block.message.slot);
        self.has_early_block |= last_slot > chain.get_config().get_slot_at(now);
        if let Some((slot, _)) = find_majority_block(chain, blocks) {
            self.proven_slot = self.proven_slot.max(slot);
            let arrival_slot = chain.get_config().get_slot_at(now);
            if slot > arrival_slot {
                self.timing = Some(BlockTiming::Early { arrival_slot });
            }
        }
    }

    /// Takes an imported `block` from any source, also the node's own.
    pub fn record_import(&mut self, chain: &Chain, block: &SignedBeaconBlock) {
        self.signed_slot = self.signed_slot.max(find_signed_slot(chain, block));
    }

    /// Takes an imported `block` that a peer has sent in the clock's `arrival_slot`.
    pub fn record_arrival(&mut self, chain: &Chain, block: &SignedBeaconBlock, arrival_slot: Slot) {
        let signed_slot = find_signed_slot(chain, block);
        if block.message.slot == arrival_slot {
            self.timing = Some(BlockTiming::Timely { slot: arrival_slot, signed_slot });
        } else if signed_slot > Some(arrival_slot) {
            self.timing = Some(BlockTiming::Early { arrival_slot });
        }
    }
}

fn decode_newest_first(blocks: &[impl AsRef<[u8]>]) -> impl Iterator<Item = SignedBeaconBlock> {
    blocks.iter().rev().map_while(|bytes| SignedBeaconBlock::from_ssz_bytes(bytes.as_ref()).ok())
}

/// Returns the slot and root of the newest of the encoded `blocks` that a majority of the sync committee has
/// signed. They need not extend an imported block. It costs one signature verification at most.
pub fn find_majority_block(chain: &Chain, blocks: &[impl AsRef<[u8]>]) -> Option<(Slot, Root)> {
    let mut newest_first = decode_newest_first(blocks);
    let (child, parent) = (newest_first.find(has_sync_majority)?, newest_first.next()?);
    let root = child.message.parent_root;
    (root == parent.message.tree_hash_root() && has_valid_sync_aggregate(chain, &child))
        .then_some((parent.message.slot, root))
}

/// Returns the slot of the parent of the imported `block`, if a majority has signed that parent.
fn find_signed_slot(chain: &Chain, block: &SignedBeaconBlock) -> Option<Slot> {
    let parent = chain.get_block(block.message.parent_root).filter(|_| has_sync_majority(block));
    parent.map(|parent| parent.header.slot)
}

/// Yields the stored blocks of the head's chain, newest first.
fn iter_head_blocks(chain: &Chain) -> impl Iterator<Item = Arc<SignedBeaconBlock>> {
    let read_block = |root| chain.get_store().read_block(root).ok().flatten();
    std::iter::successors(read_block(chain.get_head().root), move |block| {
        read_block(block.message.parent_root)
    })
}

/// Yields the slot and the number of sync seats of each of `iter_head_blocks`.
pub fn iter_seat_counts(chain: &Chain) -> impl Iterator<Item = (Slot, usize)> {
    iter_head_blocks(chain).map(|block| {
        let seats = &block.message.body.sync_aggregate.sync_committee_bits;
        (block.message.slot, seats.num_set_bits())
    })
}

/// Returns the newest slot that a majority of the sync committee has signed, among the last epoch's
/// worth of blocks of the head's chain.
pub fn find_stored_majority_slot(chain: &Chain) -> Option<Slot> {
    let mut newest_first = iter_head_blocks(chain).take(SLOTS_PER_EPOCH as usize);
    newest_first.find(|block| has_sync_majority(block))?;
    Some(newest_first.next()?.message.slot)
}

fn has_sync_majority(block: &SignedBeaconBlock) -> bool {
    2 * block.message.body.sync_aggregate.sync_committee_bits.num_set_bits() > SYNC_COMMITTEE_SIZE
}

fn has_valid_sync_aggregate(chain: &Chain, block: &SignedBeaconBlock) -> bool {
    let (config, aggregate) = (chain.get_config(), &block.message.body.sync_aggregate);
    chain.get_head_state().get_sync_committee_indices(block.message.slot).is_ok_and(|members| {
        let seats = iter_set_bits(aggregate.sync_committee_bits.as_slice());
        config.signature_scheme.fast_aggregate_verify(
            chain.get_registry().iter_validator_keys(seats.map(|seat| members[seat])),
            config.get_signing_root(Domain::SyncCommittee, block.message.parent_root),
            &aggregate.sync_committee_signature,
        )
    })
}
