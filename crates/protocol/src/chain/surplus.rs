//! Limits how fast blocks beyond those of honest proposers accumulate.
//!
//! Each old block starts a fork with its own proposer schedule, so a small stake can sign any number
//! of valid blocks, and only finality removes them. See `journal/bounds.md`.

use cassowary_fork_choice::MAX_BLOCKS_PER_PROPOSER_SLOT;
use cassowary_types::{BeaconBlockHeader, Root, Slot, get_epoch};

use super::Chain;
use super::endorsement::Endorsements;
use super::limits::{FREE_BLOCKS_PER_SLOT, MAX_SURPLUS_BLOCKS, SURPLUS_BLOCKS_PER_SLOT};

#[derive(Debug, Default)]
pub struct SurplusAllowance {
    used_count: u64,
    slot: Slot,
    pub endorsements: Endorsements,
}

impl SurplusAllowance {
    pub fn has_capacity(&mut self, current_slot: Slot, is_requested: bool) -> bool {
        let elapsed_slots =
            current_slot.saturating_sub(std::mem::replace(&mut self.slot, current_slot));
        self.used_count =
            self.used_count.saturating_sub(elapsed_slots.saturating_mul(SURPLUS_BLOCKS_PER_SLOT));
        metrics::gauge!("cassowary_chain_surplus_blocks").set(self.used_count as f64);
        self.used_count < if is_requested { MAX_SURPLUS_BLOCKS } else { MAX_SURPLUS_BLOCKS / 2 }
    }

    pub fn charge_block(&mut self) {
        self.used_count += 1;
    }
}

impl Chain {
    /// Returns whether the block `root` with `header`, whose parent is held, draws on the allowance.
    pub(super) fn is_surplus(&self, root: Root, header: &BeaconBlockHeader) -> bool {
        let mut later_blocks = self.tree.iter_from(header.slot);
        if later_blocks.nth(FREE_BLOCKS_PER_SLOT - 1).is_none_or(|block| block.slot > header.slot)
            || self.surplus.endorsements.contains(root)
        {
            return false;
        }
        let parent = self.tree.get(header.parent_root);
        let shuffling = parent.and_then(|parent| parent.get_shuffling(get_epoch(header.slot)));
        let is_on_schedule = header.parent_root == self.get_head().root
            || shuffling.is_some_and(|shuffling| self.is_head_shuffling(&shuffling));
        !is_on_schedule || self.is_at_proposal_limit(header)
    }

    pub(super) fn is_at_proposal_limit(&self, header: &BeaconBlockHeader) -> bool {
        self.iter_proposals(header).nth(MAX_BLOCKS_PER_PROPOSER_SLOT - 1).is_some()
    }
}
