//! Counts the stake behind verified votes and presence, with the weights of the finalized state.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use cassowary_storage::KeyStore;
use cassowary_types::constants::{PTC_SIZE, SLOTS_PER_EPOCH};
use cassowary_types::{Checkpoint, Epoch, Gwei, PositionSet, Root, Slot};

use super::StakeShare;
use super::limits::{ABSENT_STAKE_DIVISOR, MIN_SAMPLE_SIZE};
use super::restore::{SignerKind, get_head_justified_epoch, group_keys_by_kind};
use crate::chain::Chain;
use crate::votes::{Pools, SlotSigners};

/// Returns whether a signature of `slot` for the block `root` shows that its signer knew all that a
/// node can have reported up to `start_slot`, and that this node now holds the signer's chain.
pub fn is_evidence(chain: &Chain, start_slot: Slot, slot: Slot, root: Root) -> bool {
    chain.is_connected(root)
        && (slot > start_slot
            || chain.get_block(root).is_some_and(|block| block.header.slot >= start_slot))
}

fn sum_stake(chain: &Chain, validators: impl Iterator<Item = usize>) -> Gwei {
    let state = &chain.get_finalized_anchor().state;
    validators.map(|index| state.get_vote_weight(index)).sum()
}

/// Returns the most that `validators` can lose to an inactivity leak from the finalized state until `epoch`.
fn sum_max_leak(chain: &Chain, validators: impl Iterator<Item = usize>, epoch: Epoch) -> Gwei {
    let state = &chain.get_finalized_anchor().state;
    validators.map(|it| state.get_vote_weight(it) - state.compute_leaked_weight(it, epoch)).sum()
}

#[derive(Clone, Copy, Debug, Default)]
struct SlotTally {
    signer_count: usize,
    /// The stake of the slot's voters.
    voter_stake: Gwei,
    /// The stake that is signing, as estimated from the slot's best sample.
    sampled_stake: Gwei,
}

#[derive(Debug, Default)]
struct SignerSet {
    validators: PositionSet,
    stake: Gwei,
}

impl SignerSet {
    fn add_validators(&mut self, chain: &Chain, validators: &PositionSet) {
        self.stake += sum_stake(chain, validators.iter_difference(&self.validators));
        self.validators.insert_all(validators);
    }
}

#[derive(Debug, Default)]
pub struct Evidence {
    /// The checkpoint whose weights the sums have.
    finalized: Option<Checkpoint>,
    total_stake: Gwei,
    signers: SignerSet,
    /// The `signers` of `SignerKind::Intact`.
    intact_signers: SignerSet,
    /// See `set_leak_end_epoch`.
    leak_end_epoch: Epoch,
    /// The `sum_max_leak` of `intact_signers`.
    max_intact_leak: Gwei,
    /// The kind of the directories and the head's justified epoch at the last count of the node's own keys.
    own_key_inputs: Option<(SignerKind, Epoch)>,
    slots: BTreeMap<Slot, SlotTally>,
}

impl Evidence {
    /// Counts the keys of a node whose directories are of `kind`. `None` counts no key.
    pub fn count_own_keys(&mut self, chain: &Chain, keys: &KeyStore, kind: Option<SignerKind>) {
        let Some(directory_kind) = kind else { return };
        let inputs = (directory_kind, get_head_justified_epoch(chain));
        if self.own_key_inputs.replace(inputs) != Some(inputs) {
            for (kind, keys) in group_keys_by_kind(chain, keys, directory_kind) {
                let validators = keys.iter().map(|key| key.index as usize);
                self.add_signers(chain, &PositionSet::from_positions(validators), kind);
            }
        }
    }

    /// Makes `covers_every_quorum` allow for a chain that has leaked the intact signers until `epoch`.
    pub fn set_leak_end_epoch(&mut self, chain: &Chain, epoch: Epoch) {
        if std::mem::replace(&mut self.leak_end_epoch, epoch) != epoch {
            self.finalized = None;
            self.update_weights(chain);
        }
    }

    fn update_weights(&mut self, chain: &Chain) {
        if self.finalized.replace(chain.get_finalized()) != Some(chain.get_finalized()) {
            self.total_stake = chain.get_finalized_anchor().state.compute_total_vote_weight();
            for set in [&mut self.signers, &mut self.intact_signers] {
                set.stake = sum_stake(chain, set.validators.iter());
            }
            self.max_intact_leak =
                sum_max_leak(chain, self.intact_signers.validators.iter(), self.leak_end_epoch);
        }
    }

    pub fn add_signers(&mut self, chain: &Chain, validators: &PositionSet, kind: SignerKind) {
        self.update_weights(chain);
        self.signers.add_validators(chain, validators);
        if kind == SignerKind::Intact {
            let new_signers = validators.iter_difference(&self.intact_signers.validators);
            self.max_intact_leak += sum_max_leak(chain, new_signers, self.leak_end_epoch);
            self.intact_signers.add_validators(chain, validators);
        }
    }

    /// Counts the pooled votes of `slots`, and forgets the samples of other slots. With a
    /// `start_slot`, only evidence for that start counts, and its voters become signers.
    pub fn count_votes(
        &mut self,
        chain: &mut Chain,
        pools: &Pools,
        slots: RangeInclusive<Slot>,
        start_slot: Option<Slot>,
    ) {
        self.update_weights(chain);
        self.slots.retain(|slot, _| slots.contains(slot));
        for slot in slots {
            let is_counted = |root| is_evidence(chain, start_slot.unwrap_or(0), slot, root);
            let signers = pools.collect_signers(slot, is_counted);
            let known_count = self.slots.get(&slot).map_or(0, |tally| tally.signer_count);
            if signers.count_signers() > known_count {
                let tally = self.tally_slot(chain, slot, &signers, start_slot.is_some());
                self.slots.insert(slot, tally);
            }
        }
    }

    fn tally_slot(
        &mut self,
        chain: &mut Chain,
        slot: Slot,
        signers: &SlotSigners,
        adds_signers: bool,
    ) -> SlotTally {
        let total_stake = self.total_stake;
        let scale_to_total = |part: u64, whole: u64| {
            (u128::from(total_stake) * u128::from(part) / u128::from(whole.max(1))) as Gwei
        };
        let mut tally = SlotTally {
            signer_count: signers.ptc_seat_count,
            voter_stake: 0,
            sampled_stake: scale_to_total(signers.ptc_seat_count as u64, PTC_SIZE as u64),
        };
        for (shuffling, positions) in signers.committees.values() {
            // The budget refuses a committee only until the next slot, when it is counted again.
            let Ok(members) = chain.get_committee_within_budget(shuffling, slot) else { continue };
            let voters = || positions.iter().map(|position| members[position] as usize);
            let stake = sum_stake(chain, voters());
            tally.signer_count += positions.count_members();
            tally.voter_stake = tally.voter_stake.max(stake);
            if members.len() >= MIN_SAMPLE_SIZE {
                // A committee that lacks its share of the large validators must not count for more.
                let member_stake = sum_stake(chain, members.iter().map(|index| *index as usize));
                let whole = member_stake.max(total_stake / SLOTS_PER_EPOCH);
                tally.sampled_stake = tally.sampled_stake.max(scale_to_total(stake, whole));
            }
            if adds_signers {
                self.add_signers(chain, &PositionSet::from_positions(voters()), SignerKind::Intact);
            }
        }
        tally
    }

    /// Returns the newest slot in which two thirds of a sample voted. By chance, half of the stake
    /// reaches that in fewer than one in 10^12 samples of equal weights.
    pub fn find_majority_slot(&self) -> Option<Slot> {
        let is_majority = |tally: &SlotTally| tally.sampled_stake > self.total_stake / 3 * 2;
        self.slots.iter().rev().find(|(_, tally)| is_majority(tally)).map(|(slot, _)| *slot)
    }

    /// Returns the exact stake of all signers.
    pub fn get_signer_share(&self) -> StakeShare {
        StakeShare { seen: self.signers.stake, total: self.total_stake }
    }

    pub fn get_intact_share(&self) -> StakeShare {
        StakeShare { seen: self.intact_signers.stake, total: self.total_stake }
    }

    /// Returns whether every checkpoint that has been finalized has an intact signer among its voters.
    pub fn covers_every_quorum(&self) -> bool {
        self.intact_signers.stake - self.max_intact_leak
            > (self.total_stake - self.max_intact_leak) / 3
    }

    pub fn has_nearly_all_stake(&self) -> bool {
        self.signers.stake >= self.total_stake - self.total_stake / ABSENT_STAKE_DIVISOR
    }

    pub fn has_all_stake(&self) -> bool {
        self.signers.stake == self.total_stake
    }

    /// Estimates the stake that is voting, from the counted slots if they span an epoch.
    pub fn estimate_voting_share(&self) -> StakeShare {
        let voter_stake: Gwei = self.slots.values().map(|tally| tally.voter_stake).sum();
        let sampled_stakes = self.slots.values().map(|tally| tally.sampled_stake);
        let seen = sampled_stakes.fold(voter_stake, Gwei::max).min(self.total_stake);
        StakeShare { seen, total: self.total_stake }
    }
}
