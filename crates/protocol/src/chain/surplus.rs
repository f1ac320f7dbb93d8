//! Limits how fast blocks beyond those of honest proposers accumulate, and the CPU time that they take.
//!
//! Each old block starts a fork with its own proposer schedule, so a small stake can sign any number
//! of valid blocks, and only finality removes them. See `journal/bounds.md` and `journal/flood-cost.md`.

use cassowary_fork_choice::MAX_BLOCKS_PER_PROPOSER_SLOT;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{AttestationData, BeaconBlockHeader, Root, Slot, get_epoch};

use super::limits::*;
use super::{Chain, IgnoreReason, Origin};

/// A token bucket that is refilled by the slots of the clock. The default value is full.
#[derive(Debug, Default)]
pub struct TokenBucket<const CAPACITY: u64, const REFILL_PER_SLOT: u64> {
    used_count: u64,
    slot: Slot,
}

impl<const CAPACITY: u64, const REFILL_PER_SLOT: u64> TokenBucket<CAPACITY, REFILL_PER_SLOT> {
    pub fn refill_until(&mut self, slot: Slot) {
        let elapsed_slots = slot.saturating_sub(std::mem::replace(&mut self.slot, slot));
        self.used_count =
            self.used_count.saturating_sub(elapsed_slots.saturating_mul(REFILL_PER_SLOT));
    }

    pub fn count_remaining(&self) -> u64 {
        CAPACITY.saturating_sub(self.used_count)
    }

    /// A charge beyond `count_remaining` is repaid by later refills.
    pub fn charge(&mut self, count: u64) {
        self.used_count += count;
    }
}

pub type SurplusTokenBucket = TokenBucket<MAX_SURPLUS_BLOCKS, SURPLUS_BLOCKS_PER_SLOT>;
pub type ForkBudget = TokenBucket<MAX_FORK_BUDGET_SLOTS, FORK_BUDGET_SLOTS_PER_SLOT>;

/// The limits that a block draws on.
#[derive(Default)]
pub struct Cost {
    pub is_surplus: bool,
    pub is_fork_work: bool,
}

impl Chain {
    /// Returns what the block `root` with `header`, whose parent is imported, draws on, or the limit that refuses it.
    pub(super) fn check_limits(
        &self,
        root: Root,
        header: &BeaconBlockHeader,
        (origin, is_named): (Origin, bool),
    ) -> Result<Cost, IgnoreReason> {
        if !is_named && self.has_proposals(header, MAX_BLOCKS_PER_PROPOSER_SLOT) {
            return Err(IgnoreReason::ProposalLimit);
        }
        let is_surplus =
            self.is_beyond(root, header, (FREE_BLOCKS_PER_SLOT, MAX_BLOCKS_PER_PROPOSER_SLOT));
        metrics::gauge!("cassowary_chain_surplus_blocks").set(self.surplus.used_count as f64);
        if is_surplus && self.surplus.count_remaining() == 0 {
            return Err(IgnoreReason::SurplusLimit);
        }
        // Both sides of an equivocation have to spread.
        let is_fork_work = origin != Origin::Requested && self.is_beyond(root, header, (1, 2));
        if is_fork_work && self.states.count_fork_budget(origin) == 0 {
            return Err(IgnoreReason::RegenerationBudget);
        }
        Ok(Cost { is_surplus, is_fork_work })
    }

    /// Returns whether the block is not endorsed, and is neither among the first `slot_count` of its slot nor
    /// among the first `proposal_count` of the proposer that the head's chain has for that slot.
    fn is_beyond(
        &self,
        root: Root,
        header: &BeaconBlockHeader,
        (slot_count, proposal_count): (usize, usize),
    ) -> bool {
        let mut later_blocks = self.tree.iter_from(header.slot);
        if later_blocks.nth(slot_count - 1).is_none_or(|block| block.slot > header.slot)
            || self.endorsements.contains(root)
            || self.seat_endorsements.contains(root)
        {
            return false;
        }
        let parent = self.tree.get(header.parent_root);
        let shuffling = parent.and_then(|parent| parent.get_shuffling(get_epoch(header.slot)));
        let is_on_schedule = header.parent_root == self.get_head().root
            || shuffling.is_some_and(|shuffling| self.is_head_shuffling(&shuffling));
        !is_on_schedule || self.has_proposals(header, proposal_count)
    }

    fn has_proposals(&self, header: &BeaconBlockHeader, min_count: usize) -> bool {
        self.iter_proposals(header).nth(min_count - 1).is_some()
    }

    /// Returns whether the fork budget probably covers a fetched block and the replay of its parent's state.
    pub(crate) fn can_afford_fork(&self) -> bool {
        self.states.count_fork_budget(Origin::Fork) >= MIN_FORK_FETCH_SLOTS
    }

    /// Returns whether an honest validator on about this node's chain can have just signed `data`.
    pub(crate) fn is_usual_vote(&self, data: &AttestationData) -> bool {
        let Some(block) = self.tree.get(data.beacon_block_root) else { return true };
        let context = block.get_context();
        data.slot + MAX_USUAL_VOTE_AGE_SLOTS >= self.snapshot.view_slot
            && [context.justified, context.unrealized_justified].contains(&data.source)
            && (block.slot + MAX_USUAL_VOTE_AGE_SLOTS >= data.slot
                || self.get_ancestor(self.get_head().root, data.slot) == Some(block.root))
    }

    /// Returns whether an aggregate with `signer_count` signers is worth its verification whatever it names.
    pub(crate) fn is_dense_vote(&self, signer_count: usize) -> bool {
        let shuffling = self.get_head_state().get_shuffling(self.get_head_state().get_epoch());
        let active_count = shuffling.map_or(0, |shuffling| shuffling.get_active_count());
        signer_count * DENSE_VOTE_DIVISOR * SLOTS_PER_EPOCH as usize >= active_count
    }

    /// Runs `work`. If `is_fork_work`, the replays and shufflings that it needs also draw on the fork budget.
    pub(crate) fn run_with_fork_budget<T>(
        &mut self,
        is_fork_work: bool,
        work: impl FnOnce(&mut Self) -> T,
    ) -> T {
        self.states.is_fork_work = is_fork_work;
        let result = work(self);
        self.states.is_fork_work = false;
        result
    }
}
