//! Counts the stake behind verified votes and presence, with the weights of the finalized state.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;

use cassowary_state::Shuffling;
use cassowary_storage::ValidatorKey;
use cassowary_types::constants::{PTC_SIZE, SLOTS_PER_EPOCH};
use cassowary_types::{Checkpoint, Gwei, PositionSet, Root, Slot, get_epoch, get_start_slot};

use super::StakeShare;
use super::limits::MIN_SAMPLE_SIZE;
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
    let known_validators = validators.filter(|index| *index < state.get_validator_count());
    known_validators.map(|index| state.get_vote_weight(index)).sum()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteUse {
    /// Only the PTC is a sample. Unlike a committee, it never signs a slot that has ended.
    PtcSample,
    Samples,
    /// The committees' voters also become signers.
    SamplesAndSigners,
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
pub struct Evidence {
    /// The checkpoint whose weights the sums have.
    finalized: Option<Checkpoint>,
    signers: PositionSet,
    stake: StakeShare,
    slots: BTreeMap<Slot, SlotTally>,
    /// The stake of each counted committee, by slot and shuffling. Each late vote makes its slot count again.
    member_stakes: BTreeMap<(Slot, Root), Gwei>,
}

impl Evidence {
    fn update_weights(&mut self, chain: &Chain) {
        if self.finalized.replace(chain.get_finalized()) != Some(chain.get_finalized()) {
            self.member_stakes.clear();
            let total = chain.get_finalized_anchor().state.compute_total_vote_weight();
            self.stake = StakeShare { seen: sum_stake(chain, self.signers.iter()), total };
        }
    }

    pub fn add_signers(&mut self, chain: &Chain, validators: &PositionSet) {
        self.update_weights(chain);
        self.stake.seen += sum_stake(chain, validators.iter_difference(&self.signers));
        self.signers.insert_all(validators);
    }

    pub fn add_keys<'a>(
        &mut self,
        chain: &Chain,
        keys: impl IntoIterator<Item = &'a ValidatorKey>,
    ) {
        let validators = keys.into_iter().map(|key| key.index as usize);
        self.add_signers(chain, &PositionSet::from_positions(validators));
    }

    /// Counts the pooled votes of `slots` whose slot and block `is_counted` selects, and forgets the samples of
    /// other slots.
    pub fn count_votes(
        &mut self,
        chain: &mut Chain,
        pools: &Pools,
        slots: RangeInclusive<Slot>,
        vote_use: VoteUse,
        is_counted: impl Fn(&Chain, Slot, Root) -> bool,
    ) {
        self.update_weights(chain);
        self.slots.retain(|slot, _| slots.contains(slot));
        let epochs = get_epoch(*slots.start())..=get_epoch(*slots.end());
        self.member_stakes.retain(|(slot, _), _| epochs.contains(&get_epoch(*slot)));
        for slot in slots {
            let signers = pools.collect_signers(slot, vote_use != VoteUse::PtcSample, |root| {
                is_counted(chain, slot, root)
            });
            let known_count = self.slots.get(&slot).map_or(0, |tally| tally.signer_count);
            if signers.count_signers() > known_count {
                let tally = self.tally_slot(chain, slot, &signers, vote_use);
                self.slots.insert(slot, tally);
            }
        }
    }

    /// The committees of `shuffling` must be cached. Each reads nearly every cache line of the weights, so those of the
    /// epoch's later slots are summed at once.
    fn load_member_stake(&mut self, chain: &Chain, shuffling: &Shuffling, slot: Slot) -> Gwei {
        for slot in slot..get_start_slot(get_epoch(slot) + 1) {
            let Entry::Vacant(entry) = self.member_stakes.entry((slot, shuffling.get_id())) else {
                break;
            };
            entry.insert(sum_stake(
                chain,
                shuffling.get_committee(slot).iter().map(|it| *it as usize),
            ));
        }
        self.member_stakes[&(slot, shuffling.get_id())]
    }

    fn tally_slot(
        &mut self,
        chain: &mut Chain,
        slot: Slot,
        signers: &SlotSigners,
        vote_use: VoteUse,
    ) -> SlotTally {
        let total_stake = self.stake.total;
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
            let member_stake = self.load_member_stake(chain, shuffling, slot);
            let all_positions =
                PositionSet::from_bytes(0, &vec![u8::MAX; members.len().div_ceil(8)]);
            let absent_positions =
                all_positions.iter_difference(positions).take_while(|it| *it < members.len());
            let stake =
                member_stake - sum_stake(chain, absent_positions.map(|it| members[it] as usize));
            tally.signer_count += positions.count_members();
            tally.voter_stake = tally.voter_stake.max(stake);
            if members.len() >= MIN_SAMPLE_SIZE {
                // A committee that lacks its share of the large validators must not count for more.
                let whole = member_stake.max(total_stake / SLOTS_PER_EPOCH);
                tally.sampled_stake = tally.sampled_stake.max(scale_to_total(stake, whole));
            }
            if vote_use == VoteUse::SamplesAndSigners {
                self.add_signers(chain, &PositionSet::from_positions(voters()));
            }
        }
        tally
    }

    /// Returns the newest slot in which two thirds of a sample voted. By chance, half of the stake
    /// reaches that in fewer than one in 10^12 samples of equal weights.
    pub fn find_majority_slot(&self) -> Option<Slot> {
        let is_majority = |tally: &SlotTally| tally.sampled_stake > self.stake.total / 3 * 2;
        self.slots.iter().rev().find(|(_, tally)| is_majority(tally)).map(|(slot, _)| *slot)
    }

    /// Returns the last counted slot of the newest epoch whose committee votes have over half of the stake. Unlike a
    /// sample, this holds for no side with less.
    pub fn find_exact_majority_slot(&self) -> Option<Slot> {
        let tallies = Vec::from_iter(&self.slots);
        let epochs = tallies.chunk_by(|left, right| get_epoch(*left.0) == get_epoch(*right.0));
        let has_majority = |tallies: &&[(&Slot, &SlotTally)]| {
            tallies.iter().map(|it| it.1.voter_stake).sum::<Gwei>() > self.stake.total / 2
        };
        Some(*epochs.rev().find(has_majority)?.last()?.0)
    }

    /// Returns the exact stake of all signers.
    pub fn get_signer_share(&self) -> StakeShare {
        self.stake
    }

    /// Like `get_signer_share`, for all validators but those of `keys`.
    pub fn compute_foreign_share(&self, chain: &Chain, keys: &[ValidatorKey]) -> StakeShare {
        let indices = || keys.iter().map(|key| key.index as usize);
        let own_seen = sum_stake(chain, indices().filter(|index| self.signers.contains(*index)));
        let own_total = sum_stake(chain, indices());
        StakeShare {
            seen: self.stake.seen.saturating_sub(own_seen),
            total: self.stake.total.saturating_sub(own_total),
        }
    }

    /// Estimates the stake that is voting, from the counted slots if they span an epoch.
    pub fn estimate_voting_share(&self) -> StakeShare {
        let voter_stake: Gwei = self.slots.values().map(|tally| tally.voter_stake).sum();
        let sampled_stakes = self.slots.values().map(|tally| tally.sampled_stake);
        let seen = sampled_stakes.fold(voter_stake, Gwei::max).min(self.stake.total);
        StakeShare { seen, total: self.stake.total }
    }
}
