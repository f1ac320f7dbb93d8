//! The state of any imported block: from the cache, or regenerated within a budget per slot.

use std::sync::Arc;

use cassowary_state::{BeaconState, process_slots};
use cassowary_storage::{ChainStore, StorageError};
use cassowary_types::{NetworkConfig, Root, Slot, get_epoch, get_start_slot};

use super::LookupError;
use super::limits::{
    FORK_BLOCK_SLOTS, GOSSIP_REGENERATION_SLOTS, MAX_FORK_BUDGET_SLOTS, MAX_REPLACEMENT_SLOTS,
    MAX_UNCHARGED_GAP_SLOTS, MIN_GOSSIP_REGENERATION_SLOTS, MIN_REQUESTED_REGENERATION_SLOTS,
    REPLAYED_VALIDATOR_SLOTS_PER_MS, REQUESTED_REGENERATION_SLOTS, STATE_READ_COST_SLOTS,
    STORED_STATE_INTERVAL,
};
use super::state_cache::StateCache;
use super::surplus::ForkBudget;
use super::tree::BlockTree;

/// Who needs a state. Separate budgets keep a gossip flood from stopping sync, and the repair of
/// a flood's votes from delaying requested blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// The head, finality or a duty. Never refused.
    Local,
    Requested,
    /// A fetched block that draws on the fork budget.
    Fork,
    RequestedVotes,
    Gossip,
}

/// In slots, by `Origin`.
#[derive(Clone, Copy, Debug)]
struct Budgets {
    requested: Slot,
    forks: Slot,
    requested_votes: Slot,
    gossip: Slot,
    /// What `extend_requested_budget` can add.
    extension: Slot,
    /// What takes an eighth of a slot. The minimums of the others can exceed it.
    affordable: Slot,
}

#[derive(Debug)]
pub struct States {
    pub cache: StateCache,
    /// The block that the next one probably extends.
    pub head_root: Root,
    /// Whether the node has evidence of stake, so that a gap in its chain is an outage of the network.
    pub has_evidence: bool,
    /// The budget slot in which a requested block or a vote last crossed an outage.
    outage_crossing_slot: Option<Slot>,
    /// The slots of the crossings since the last one with evidence.
    unproven_crossing_slots: Slot,
    /// The slots of `extend_requested_budget`, less one full budget for each slot since.
    extended_slots: Slot,
    /// The first budget slot in which a replay met a damaged block, since one was last replaced.
    pub damage_slot: Option<Slot>,
    config: NetworkConfig,
    store: ChainStore,
    pub lookup_origin: Origin,
    /// The budgets at the start of a slot.
    full_budgets: Budgets,
    budget_slot: Slot,
    budgets: Budgets,
    fork_budget: ForkBudget,
    /// Whether `charge` also draws on `fork_budget`.
    pub is_fork_work: bool,
    /// The slots that were charged for fork work and for other requested votes, less `Budgets::affordable` for each
    /// slot since. Reading a state or shuffling cannot be interrupted, so later slots repay it.
    recent_fork_slots: Slot,
    recent_vote_slots: Slot,
}

/// Returns whether the middle half of the `gap` slots before `slot` has no imported block.
fn is_outage(tree: &BlockTree, slot: Slot, gap: Slot) -> bool {
    tree.iter_from(slot - gap + gap / 4).next().is_none_or(|block| block.slot > slot - gap / 4)
}

impl Budgets {
    /// Returns the budgets at the start of a slot.
    fn new(config: &NetworkConfig, validator_count: usize) -> Self {
        let affordable_slots =
            config.slot_duration_ms.saturating_mul(REPLAYED_VALIDATOR_SLOTS_PER_MS)
                / validator_count.max(1) as u64;
        let requested =
            affordable_slots.clamp(MIN_REQUESTED_REGENERATION_SLOTS, REQUESTED_REGENERATION_SLOTS);
        let gossip =
            (affordable_slots / 8).clamp(MIN_GOSSIP_REGENERATION_SLOTS, GOSSIP_REGENERATION_SLOTS);
        let extension = 8 * affordable_slots;
        let affordable = affordable_slots.max(1);
        Self {
            requested,
            forks: requested,
            requested_votes: requested,
            gossip,
            extension,
            affordable,
        }
    }
}

impl States {
    pub fn new(config: NetworkConfig, store: ChainStore, validator_count: usize) -> Self {
        let budgets = Budgets::new(&config, validator_count);
        Self {
            cache: StateCache::default(),
            head_root: Root::ZERO,
            has_evidence: false,
            outage_crossing_slot: None,
            unproven_crossing_slots: 0,
            extended_slots: 0,
            damage_slot: None,
            config,
            store,
            budget_slot: 0,
            lookup_origin: Origin::Gossip,
            full_budgets: budgets,
            budgets,
            fork_budget: ForkBudget::default(),
            is_fork_work: false,
            recent_fork_slots: 0,
            recent_vote_slots: 0,
        }
    }

    /// Adapts the budgets of the following slots to the cost of a replay.
    pub fn set_validator_count(&mut self, validator_count: usize) {
        self.full_budgets = Budgets::new(&self.config, validator_count);
    }

    pub fn get_current_slot(&self) -> Slot {
        self.budget_slot
    }

    /// Refills the budgets if the clock's slot changed, in either direction.
    pub fn set_current_slot(&mut self, current_slot: Slot) {
        let elapsed_slots =
            std::mem::replace(&mut self.budget_slot, current_slot).abs_diff(current_slot);
        if elapsed_slots > 0 {
            self.budgets = self.full_budgets;
            for slot_count in [&mut self.recent_fork_slots, &mut self.recent_vote_slots] {
                *slot_count = slot_count
                    .saturating_sub(elapsed_slots.saturating_mul(self.budgets.affordable));
            }
            self.fork_budget.refill_until(current_slot);
            metrics::gauge!("cassowary_chain_fork_budget_slots")
                .set(self.fork_budget.count_remaining() as f64);
            self.extended_slots = self.extended_slots.saturating_sub(self.budgets.requested);
        }
    }

    /// Refills the requested budget, at least so far that a state can be replayed from a stored one.
    pub fn grant_regeneration(&mut self) {
        let slot_count = STATE_READ_COST_SLOTS + STORED_STATE_INTERVAL + MAX_UNCHARGED_GAP_SLOTS;
        self.budgets.requested = self.full_budgets.requested.max(slot_count);
    }

    /// Returns the post-state of the imported block `root`, advanced to `slot` if that is later. Work
    /// that the budget interrupts is cached, so that a retry in the next slot continues it.
    pub fn load(
        &mut self,
        tree: &BlockTree,
        root: Root,
        slot: Slot,
        origin: Origin,
    ) -> Result<Arc<BeaconState>, LookupError> {
        let slot = slot.max(tree.get(root).ok_or(LookupError::UnknownBlock(root))?.slot);
        let base_state = match self.cache.get(root, slot) {
            Some(state) => state,
            None => self.regenerate(tree, root, origin)?,
        };
        let gap = slot - base_state.get_slot();
        if gap == 0 {
            return Ok(base_state);
        }
        let is_same_epoch = get_epoch(slot) == base_state.get_epoch();
        let is_expected = origin == Origin::Requested || root == self.head_root;
        let granted_gap = if is_same_epoch
            || (is_expected && gap <= MAX_UNCHARGED_GAP_SLOTS)
            || (origin == Origin::Requested && self.grant_outage_crossing(tree, slot, gap))
        {
            gap
        } else {
            if origin == Origin::Requested && !is_outage(tree, slot, gap) {
                self.extend_requested_budget(tree, slot, gap);
            }
            self.charge(origin, gap.min(self.count_affordable_slots(origin)))?
        };
        let mut state = BeaconState::clone(&base_state);
        process_slots(&mut state, base_state.get_slot() + granted_gap, &self.config)?;
        let state = Arc::new(state);
        if !is_same_epoch {
            self.cache.insert(root, state.clone());
        }
        if granted_gap < gap { Err(LookupError::RegenerationBudget) } else { Ok(state) }
    }

    /// Returns whether the `gap` slots before `slot` are uncharged because at least their middle
    /// half is an outage. Once a slot, that costs at most twice what a proposer needs to resume.
    /// Without evidence, one key can fake the outage, so all crossings cost at most twice the longest.
    pub fn grant_outage_crossing(&mut self, tree: &BlockTree, slot: Slot, gap: Slot) -> bool {
        let is_granted = (self.has_evidence || self.unproven_crossing_slots <= gap)
            && gap > MAX_UNCHARGED_GAP_SLOTS
            && is_outage(tree, slot, gap)
            && self.outage_crossing_slot.replace(self.budget_slot) != Some(self.budget_slot);
        if is_granted {
            self.unproven_crossing_slots =
                if self.has_evidence { 0 } else { self.unproven_crossing_slots + gap };
        }
        is_granted
    }

    /// Lets the requested budget cover the `gap` slots before `slot` if they can be an outage of the
    /// majority, which the head's chain has run through with blocks in little over half of them at most.
    /// One key can sign such a block, so the extensions take about a slot's time in one slot at most,
    /// and in total two crossings of the unfinalized chain and one budget for each slot.
    fn extend_requested_budget(&mut self, tree: &BlockTree, slot: Slot, gap: Slot) {
        let ancestors = [slot - gap, slot].map(|slot| tree.get_ancestor(self.head_root, slot));
        let ([Some(first), Some(last)], Some(oldest)) = (ancestors, tree.iter_from(0).next())
        else {
            return;
        };
        if 16 * Slot::from(last.entry.depth - first.entry.depth) <= 9 * gap {
            let slot_count = (gap.saturating_sub(self.budgets.requested))
                .min(self.budgets.extension)
                .min((2 * (slot - oldest.slot)).saturating_sub(self.extended_slots));
            self.budgets.extension -= slot_count;
            self.budgets.requested += slot_count;
            self.extended_slots += slot_count;
        }
    }

    /// Replays blocks from the nearest ancestor whose state is cached or stored. The finalized
    /// state is always cached.
    fn regenerate(
        &mut self,
        tree: &BlockTree,
        root: Root,
        origin: Origin,
    ) -> Result<Arc<BeaconState>, LookupError> {
        self.charge(origin, 1)?;
        metrics::counter!("cassowary_chain_state_regenerations_total").increment(1);
        let mut replayed_blocks = Vec::new();
        let mut base = None;
        for block in tree.iter_ancestors(root) {
            let state = match self.cache.get(block.root, block.slot) {
                Some(state) => Some(BeaconState::clone(&state)),
                None => self.read_stored(tree, block.root, origin)?,
            };
            if let Some(state) = state {
                base = Some((block.root, state));
                break;
            }
            replayed_blocks.push(block);
        }
        let (mut latest_root, mut state) = base.ok_or(LookupError::UnknownBlock(root))?;
        for block in replayed_blocks.into_iter().rev() {
            if self.charge(origin, block.slot - state.get_slot()).is_err() {
                break;
            }
            let result = self.store.replay_block(&mut state, block.root);
            if result.is_err() && origin != Origin::Local && self.awaits_replacement(block.root) {
                return Err(LookupError::RegenerationBudget);
            }
            result?;
            metrics::counter!("cassowary_chain_replayed_blocks_total").increment(1);
            latest_root = block.root;
        }
        let state = Arc::new(state);
        self.cache.insert(latest_root, state.clone());
        if latest_root == root { Ok(state) } else { Err(LookupError::RegenerationBudget) }
    }

    /// Returns whether the block `root` is damaged, and sync may still replace it without a repair.
    fn awaits_replacement(&mut self, root: Root) -> bool {
        matches!(self.store.read_block(root), Err(StorageError::Damaged(_)))
            && self.damage_slot.get_or_insert(self.budget_slot).abs_diff(self.budget_slot)
                < MAX_REPLACEMENT_SLOTS
    }

    fn read_stored(
        &mut self,
        tree: &BlockTree,
        root: Root,
        origin: Origin,
    ) -> Result<Option<BeaconState>, LookupError> {
        if !self.store.has_state(root) {
            return Ok(None);
        }
        self.charge(origin, STATE_READ_COST_SLOTS)?;
        match self.store.read_state(root) {
            Err(StorageError::Damaged(cause)) => {
                tracing::warn!(cause, "Replaying blocks instead of reading a damaged state");
                Ok(None)
            }
            result => Ok(Some(self.restore_weight_history(tree, result?, origin)?)),
        }
    }

    fn restore_weight_history(
        &mut self,
        tree: &BlockTree,
        mut state: BeaconState,
        origin: Origin,
    ) -> Result<BeaconState, LookupError> {
        let justified = state.get_unrealized_justified_checkpoint();
        // The oldest imported block is the finalized one.
        let base = tree.get(justified.root).or_else(|| tree.iter_from(0).next());
        if let Some(base) =
            base.filter(|it| state.needs_weight_history() && it.slot < state.get_slot())
        {
            let base_state = self.load(tree, base.root, get_start_slot(justified.epoch), origin)?;
            state.inherit_weight_history(&base_state);
        }
        Ok(state)
    }

    /// Returns how much the current work for `origin` can still take before it delays the node's duties.
    fn count_affordable_slots(&self, origin: Origin) -> Slot {
        match origin {
            Origin::Local | Origin::Requested => Slot::MAX,
            _ if self.is_fork_work => {
                self.budgets.affordable.saturating_sub(self.recent_fork_slots)
            }
            Origin::RequestedVotes => {
                self.budgets.affordable.saturating_sub(self.recent_vote_slots)
            }
            Origin::Fork | Origin::Gossip => Slot::MAX,
        }
    }

    /// Returns the part of the fork budget that `origin` may use in this slot.
    pub fn count_fork_budget(&self, origin: Origin) -> Slot {
        let count = self.fork_budget.count_remaining();
        match origin {
            _ if self.recent_fork_slots >= self.budgets.affordable => 0,
            Origin::Gossip => {
                count.saturating_sub(MAX_FORK_BUDGET_SLOTS / 2).min(self.budgets.gossip)
            }
            _ => count,
        }
    }

    /// Charges a block that has been applied, or whose replay the budget has interrupted.
    pub fn charge_fork_block(&mut self, origin: Origin) {
        self.fork_budget.charge(FORK_BLOCK_SLOTS);
        self.recent_fork_slots += FORK_BLOCK_SLOTS;
        if origin == Origin::Gossip {
            self.budgets.gossip = self.budgets.gossip.saturating_sub(FORK_BLOCK_SLOTS);
        }
    }

    /// Takes up to `slot_count` from the budget of `origin` and returns the amount taken.
    pub fn charge(&mut self, origin: Origin, slot_count: Slot) -> Result<Slot, LookupError> {
        let is_affordable = self.count_affordable_slots(origin) > 0
            && (!self.is_fork_work || self.count_fork_budget(origin) > 0);
        let budget = match origin {
            Origin::Local => return Ok(slot_count),
            Origin::Requested => &mut self.budgets.requested,
            Origin::Fork => &mut self.budgets.forks,
            Origin::RequestedVotes => &mut self.budgets.requested_votes,
            Origin::Gossip => &mut self.budgets.gossip,
        };
        if *budget == 0 || !is_affordable {
            metrics::counter!("cassowary_chain_refused_regenerations_total").increment(1);
            return Err(LookupError::RegenerationBudget);
        }
        let granted_count = slot_count.min(*budget);
        *budget -= granted_count;
        if self.is_fork_work {
            self.fork_budget.charge(granted_count);
            self.recent_fork_slots += granted_count;
        } else if origin == Origin::RequestedVotes {
            self.recent_vote_slots += granted_count;
        }
        Ok(granted_count)
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::ChainBuilder;
    use cassowary_storage::MemoryDisk;

    use super::*;

    /// F951
    #[test]
    fn forks_and_their_votes_take_a_quarter_of_a_short_slot_with_a_large_registry() {
        let (validator_count, slot_duration_ms, slot_count) = (2_030_000, 1000, 20);
        let config =
            NetworkConfig { slot_duration_ms, ..ChainBuilder::new(7, 32).get_config().clone() };
        let store = ChainStore::open(Arc::new(MemoryDisk::default()), &config).unwrap();
        let mut states = States::new(config, store, validator_count as usize);
        let mut charged_slots = [0; 2];
        for slot in 1..=slot_count {
            states.set_current_slot(slot);
            for (origin, is_fork_work) in
                [(Origin::Gossip, true), (Origin::Fork, true), (Origin::RequestedVotes, false)]
            {
                states.is_fork_work = is_fork_work;
                while let Ok(count) = states.charge(origin, STATE_READ_COST_SLOTS) {
                    charged_slots[usize::from(is_fork_work)] += count;
                }
            }
        }
        for count in charged_slots {
            let eighths = count * validator_count / REPLAYED_VALIDATOR_SLOTS_PER_MS;
            let percent = 100 * eighths / (8 * slot_count * slot_duration_ms);
            assert!((10..=14).contains(&percent), "{percent}% of the time");
        }
    }
}
