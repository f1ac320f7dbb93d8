//! The rewards of the head's recent chain. It derives them from the head's states as they pass, and replays the
//! blocks whose states it has not seen.

use std::collections::VecDeque;
use std::sync::Arc;

use cassowary_state::{BeaconState, BlockRewards, EpochRewards, apply_block, process_slots};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    Epoch, NetworkConfig, Root, SignedBeaconBlock, Slot, get_epoch, get_start_slot,
};

use crate::limits::{
    MAX_REWARD_BYTES, MAX_REWARD_EPOCH_COUNT, MAX_REWARD_REPLAY_SLOTS, MIN_REWARD_EPOCH_COUNT,
};

/// The last states that are kept, so that a short reorganization needs no replay from the finalized block.
const MAX_BASE_STATE_COUNT: usize = 3;

/// The chain of one head.
pub trait HeadChain {
    fn get_config(&self) -> &NetworkConfig;
    fn get_head_state(&self) -> &Arc<BeaconState>;
    fn get_finalized_state(&self) -> &Arc<BeaconState>;
    /// Returns `None` if `slot` is skipped, or the node cannot read its block.
    fn read_block(&self, slot: Slot) -> Option<Arc<SignedBeaconBlock>>;

    /// Returns the root of the block in `slot`, if the chain has one and the head's state still lists it.
    fn find_block_root(&self, slot: Slot) -> Option<Root> {
        let state = self.get_head_state();
        let root = state.get_block_root(slot).filter(|_| slot <= state.get_slot())?;
        (slot == 0 || state.get_block_root(slot - 1)? != root).then_some(root)
    }
}

pub struct BlockEntry {
    pub slot: Slot,
    root: Root,
    pub rewards: BlockRewards,
    /// What the ends of epochs between the block's parent and the block have paid.
    pub epochs: Vec<Arc<EpochRewards>>,
}

#[derive(Default)]
pub struct RewardHistory {
    /// Of the chain of the last `advance`, in slot order. There can be gaps.
    blocks: VecDeque<BlockEntry>,
    /// The post-states of the last blocks, in slot order.
    base_states: VecDeque<Arc<BeaconState>>,
}

/// Returns what the ends of epochs pay between the post-state `parent_state` and a child in `slot`.
fn compute_epoch_rewards(
    parent_state: &BeaconState,
    slot: Slot,
    config: &NetworkConfig,
) -> Option<Vec<Arc<EpochRewards>>> {
    let (mut state, mut epochs) = (parent_state.clone(), Vec::new());
    for epoch in parent_state.get_epoch()..get_epoch(slot) {
        process_slots(&mut state, get_start_slot(epoch + 1) - 1, config).ok()?;
        epochs.extend(EpochRewards::compute(&state, config).ok()?.map(Arc::new));
    }
    Some(epochs)
}

impl RewardHistory {
    /// Follows `chain` to its head.
    pub fn advance(&mut self, chain: &impl HeadChain) {
        let head_state = chain.get_head_state();
        if self.base_states.back().is_some_and(|state| Arc::ptr_eq(state, head_state)) {
            return;
        }
        let is_usable = |state: &Arc<BeaconState>| {
            state.get_slot() + MAX_REWARD_REPLAY_SLOTS >= head_state.get_slot()
                && chain.find_block_root(state.get_slot()) == Some(state.get_latest_block_root())
        };
        self.base_states.retain(is_usable);
        let base_state = (self.base_states.back().or(Some(chain.get_finalized_state())))
            .filter(|state| is_usable(state))
            .cloned();
        let end_slot = base_state.as_ref().map_or(Slot::MAX, |state| state.get_slot());
        let is_replaced = |it: &mut BlockEntry| {
            it.slot > end_slot || chain.find_block_root(it.slot) != Some(it.root)
        };
        while self.blocks.pop_back_if(is_replaced).is_some() {}
        // A failure leaves a gap.
        base_state.and_then(|state| self.replay_blocks(state, chain));
        self.base_states.push_back(head_state.clone());
        self.base_states.drain(..self.base_states.len().saturating_sub(MAX_BASE_STATE_COUNT));
    }

    fn replay_blocks(
        &mut self,
        mut parent_state: Arc<BeaconState>,
        chain: &impl HeadChain,
    ) -> Option<()> {
        let (config, head_state) = (chain.get_config(), chain.get_head_state());
        for slot in parent_state.get_slot() + 1..=head_state.get_slot() {
            let Some(root) = chain.find_block_root(slot) else { continue };
            let block = chain.read_block(slot)?;
            let mut state = head_state.clone();
            if slot < head_state.get_slot() {
                state = parent_state.clone();
                apply_block(Arc::make_mut(&mut state), &block, config, false).ok()?;
            }
            let rewards =
                BlockRewards::compute(&parent_state, &block.message, &state, config).ok()?;
            let epochs = compute_epoch_rewards(&parent_state, slot, config)?;
            let has_new_epoch = !epochs.is_empty();
            self.blocks.push_back(BlockEntry { slot, root, rewards, epochs });
            if has_new_epoch {
                self.remove_oldest_entries(slot);
            }
            parent_state = state;
        }
        Some(())
    }

    fn remove_oldest_entries(&mut self, last_slot: Slot) {
        let first_slot = last_slot.saturating_sub(MAX_REWARD_EPOCH_COUNT * SLOTS_PER_EPOCH);
        while self.blocks.pop_front_if(|entry| entry.slot < first_slot).is_some() {}
        let (mut byte_count, mut epoch_count, mut newer) = (0, 0, None::<Arc<EpochRewards>>);
        for entry in self.blocks.iter_mut().rev().filter(|entry| !entry.epochs.is_empty()) {
            let last_dropped = entry.epochs.iter().rposition(|rewards| {
                byte_count += rewards.estimate_unshared_bytes(newer.as_ref().unwrap_or(rewards));
                (epoch_count, newer) = (epoch_count + 1, Some(rewards.clone()));
                epoch_count > MIN_REWARD_EPOCH_COUNT && byte_count > MAX_REWARD_BYTES
            });
            entry.epochs.drain(..last_dropped.map_or(0, |index| index + 1));
        }
    }

    pub fn find_block(&self, root: Root) -> Option<&BlockRewards> {
        self.blocks.iter().rfind(|entry| entry.root == root).map(|entry| &entry.rewards)
    }

    pub fn find_epoch(&self, epoch: Epoch) -> Option<&Arc<EpochRewards>> {
        self.blocks.iter().flat_map(|entry| &entry.epochs).rfind(|rewards| rewards.epoch == epoch)
    }

    /// Yields the blocks from `first_slot` on.
    pub fn iter_blocks(&self, first_slot: Slot) -> impl Iterator<Item = &BlockEntry> {
        self.blocks.range(self.blocks.partition_point(|entry| entry.slot < first_slot)..)
    }
}
