//! What a block and an epoch's votes earn each validator. The transition pays these amounts at the end of an epoch,
//! and keeps no record of them.

use std::collections::BTreeMap;

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    BeaconBlock, Epoch, Gwei, NetworkConfig, PositionSet, SyncAggregate, ValidatorIndex,
    get_start_slot,
};

use super::process_slots;
use super::rewards::{compute_inactivity_penalty, compute_inclusion_reward, compute_next_score};
use super::verifier::{SignatureCheck, Verifier};
use crate::column::Column;
use crate::fields::{GWEI_PER_INCREMENT, SeatIndices};
use crate::hashed::Hashed;
use crate::participation::{FLAG_COUNT, HEAD_FLAG, SOURCE_FLAG, TARGET_FLAG};
use crate::{BeaconState, BlockError, StateError};

/// The rewards of a block's proposer, by cause, and those of the sync committee.
#[derive(Clone)]
pub struct BlockRewards {
    pub proposer_index: u64,
    pub attestations: Gwei,
    pub sync_aggregate: Gwei,
    pub proposer_slashings: Gwei,
    pub attester_slashings: Gwei,
    seat_reward: Gwei,
    seats: Hashed<SeatIndices>,
    signed_seats: SyncAggregate,
    penalized_seats: PositionSet,
}

impl BlockRewards {
    /// `parent_state` and `state` are the post-states of the parent of `block`, at any slot before the block's, and
    /// of `block`.
    pub fn compute(
        parent_state: &BeaconState,
        block: &BeaconBlock,
        state: &BeaconState,
        config: &NetworkConfig,
    ) -> Result<Self, BlockError> {
        let (body, offset) = (&block.body, (block.slot % SLOTS_PER_EPOCH) as usize);
        let get_reward =
            |state: &BeaconState| state.fields.pending_rewards.proposer_rewards[offset];
        let (mut proposer_slashings, mut attester_slashings) = (0, 0);
        if !body.proposer_slashings.is_empty() || !body.attester_slashings.is_empty() {
            let verifier = Verifier { config, check: SignatureCheck::Skipped };
            let in_slashing = |cause| BlockError::Operation { field: "slashing", cause };
            let mut state = parent_state.clone();
            process_slots(&mut state, block.slot, config)?;
            for slashing in &body.proposer_slashings {
                state.process_proposer_slashing(slashing, verifier).map_err(in_slashing)?;
            }
            proposer_slashings = get_reward(&state);
            for slashing in &body.attester_slashings {
                state.process_attester_slashing(slashing, verifier).map_err(in_slashing)?;
            }
            attester_slashings = get_reward(&state) - proposer_slashings;
        }
        let seat_reward = state.get_sync_seat_reward();
        let seat_count = body.sync_aggregate.sync_committee_bits.num_set_bits();
        let sync_aggregate = compute_inclusion_reward(seat_reward * seat_count as u64);
        Ok(Self {
            proposer_index: block.proposer_index,
            attestations: get_reward(state)
                - sync_aggregate
                - proposer_slashings
                - attester_slashings,
            sync_aggregate,
            proposer_slashings,
            attester_slashings,
            seat_reward,
            seats: state.fields.current_sync_indices.clone(),
            signed_seats: body.sync_aggregate.clone(),
            penalized_seats: PositionSet::from_positions(
                (state.fields.current_sync_indices.iter().enumerate())
                    .filter_map(|(seat, index)| state.is_seat_penalized(*index).then_some(seat)),
            ),
        })
    }

    pub fn get_total(&self) -> Gwei {
        self.attestations + self.sync_aggregate + self.proposer_slashings + self.attester_slashings
    }

    /// Yields the validator of each seat of the sync committee, whether it has signed, and its reward or penalty.
    pub fn iter_seats(&self) -> impl Iterator<Item = (ValidatorIndex, bool, i64)> {
        let (bits, reward) =
            (self.signed_seats.sync_committee_bits.iter(), self.seat_reward as i64);
        (self.seats.iter().zip(bits).enumerate()).map(move |(seat, (index, has_signed))| {
            let penalty = reward * i64::from(self.penalized_seats.contains(seat));
            (*index, has_signed, if has_signed { reward } else { -penalty })
        })
    }

    /// Returns the sum over the seats of each member of the sync committee.
    pub fn sum_sync_rewards(&self) -> BTreeMap<ValidatorIndex, i64> {
        let mut rewards = BTreeMap::new();
        self.iter_seats()
            .for_each(|(index, _, reward)| *rewards.entry(index).or_default() += reward);
        rewards
    }
}

/// The balance changes, in Gwei, for one validator's vote or for its absence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct VoteReward {
    pub effective_balance: Gwei,
    pub source: i64,
    pub target: i64,
    pub head: i64,
    pub inactivity: i64,
}

impl VoteReward {
    pub fn get_total(&self) -> i64 {
        self.source + self.target + self.head + self.inactivity
    }
}

/// The rewards of every validator for the votes of one epoch.
pub struct EpochRewards {
    pub epoch: Epoch,
    /// The flags of each validator that was activated by `epoch`. It is empty if the rewards were suspended.
    masks: Vec<u8>,
    weights: Column<u16>,
    scores: Column<u32>,
    flag_deltas: [[i64; 2]; FLAG_COUNT],
    is_leaking: bool,
}

impl EpochRewards {
    /// Returns what the end of the epoch of `state` pays for the epoch before, if no further block comes. There is
    /// none before epoch 0.
    pub fn compute(
        state: &BeaconState,
        config: &NetworkConfig,
    ) -> Result<Option<Self>, StateError> {
        let Some(epoch) = state.get_epoch().checked_sub(1) else { return Ok(None) };
        let mut state = state.clone();
        process_slots(&mut state, get_start_slot(epoch + 2) - 1, config)?;
        state.process_finality();
        let (is_leaking, is_suspended) = state.classify_epoch(epoch);
        Ok(Some(Self {
            epoch,
            masks: if is_suspended { Vec::new() } else { state.expand_unslashed_flags(epoch)? },
            flag_deltas: if is_suspended {
                Default::default()
            } else {
                state.compute_flag_deltas(is_leaking)
            },
            weights: state.columns.effective_balances,
            scores: state.columns.inactivity_scores,
            is_leaking,
        }))
    }

    fn compute_reward(&self, mask: u8, weight: u16, score: u32) -> VoteReward {
        let get_delta =
            |flag: usize| self.flag_deltas[flag][usize::from(mask >> flag & 1)] * i64::from(weight);
        let score = compute_next_score(score, mask, weight, self.is_leaking);
        VoteReward {
            effective_balance: u64::from(weight) * GWEI_PER_INCREMENT,
            source: get_delta(SOURCE_FLAG),
            target: get_delta(TARGET_FLAG),
            head: get_delta(HEAD_FLAG),
            inactivity: -(compute_inactivity_penalty(score, mask, weight) as i64),
        }
    }

    /// It is zero for a validator without a duty. The transition takes no more than a balance has.
    pub fn get_reward(&self, index: usize) -> VoteReward {
        let get_reward =
            |mask: &u8| self.compute_reward(*mask, self.weights.get(index), self.scores.get(index));
        self.masks.get(index).map(get_reward).unwrap_or_default()
    }

    /// Returns the reward of a correct and timely vote with `effective_balance`.
    pub fn get_ideal_reward(&self, effective_balance: Gwei) -> VoteReward {
        self.compute_reward(u8::MAX, (effective_balance / GWEI_PER_INCREMENT) as u16, 0)
    }

    /// Returns the heap bytes that `self` does not share with `other`.
    pub fn estimate_unshared_bytes(&self, other: &Self) -> usize {
        self.masks.len()
            + self.weights.tree.estimate_unshared_bytes(Some(&other.weights.tree))
            + self.scores.tree.estimate_unshared_bytes(Some(&other.scores.tree))
    }
}
