//! Rewards, penalties and the inactivity leak, with Altair's weights.

use cassowary_types::constants::{SLOTS_PER_EPOCH, SYNC_COMMITTEE_SIZE};
use cassowary_types::{Gwei, ValidatorIndex};

use super::epoch::{StableChunks, is_within_thresholds};
use crate::column::{Column, is_all_zero};
use crate::fields::GWEI_PER_INCREMENT;
use crate::participation::{FLAG_COUNT, HEAD_FLAG, SOURCE_FLAG, TARGET_FLAG};
use crate::simd::run_vectorized;
use crate::{BeaconState, StateError};

const BASE_REWARD_FACTOR: u64 = 64;
/// Shares of the base reward for the source, target and head flags, out of `SHARE_DENOMINATOR`.
pub const FLAG_SHARES: [u64; FLAG_COUNT] = [14, 26, 14];
const SYNC_SHARE: u64 = 2;
const PROPOSER_SHARE: u64 = 8;
const SHARE_DENOMINATOR: u64 = 64;

const MIN_EPOCHS_TO_INACTIVITY_PENALTY: u64 = 4;
const INACTIVITY_SCORE_BIAS: u32 = 4;
const INACTIVITY_SCORE_RECOVERY_RATE: u32 = 16;
const INACTIVITY_PENALTY_QUOTIENT: u64 = 1 << 24;

fn has_target(mask: u8) -> bool {
    mask >> TARGET_FLAG & 1 == 1
}

/// Returns the part of `signer_reward` that the proposer who includes the signature gets in addition.
pub(super) fn compute_inclusion_reward(signer_reward: Gwei) -> Gwei {
    signer_reward * PROPOSER_SHARE / (SHARE_DENOMINATOR - PROPOSER_SHARE)
}

#[inline]
pub(super) fn compute_next_score(score: u32, mask: u8, weight: u16, is_leaking: bool) -> u32 {
    let recovery = if is_leaking { 0 } else { INACTIVITY_SCORE_RECOVERY_RATE };
    let score = match has_target(mask) {
        true => score.saturating_sub(1),
        false => score.saturating_add(INACTIVITY_SCORE_BIAS),
    };
    if weight == 0 { 0 } else { score.saturating_sub(recovery) }
}

/// `score` is the result of `compute_next_score`.
#[inline]
pub(super) fn compute_inactivity_penalty(score: u32, mask: u8, weight: u16) -> Gwei {
    let score = if has_target(mask) { 0 } else { score };
    let quotient = u64::from(INACTIVITY_SCORE_BIAS) * INACTIVITY_PENALTY_QUOTIENT;
    // `product * GWEI_PER_INCREMENT` can exceed 64 bits, and neither part does.
    let product = u64::from(weight) * u64::from(score);
    product / quotient * GWEI_PER_INCREMENT + product % quotient * GWEI_PER_INCREMENT / quotient
}

/// The balance change per effective increment for each flag, first without it and then with it.
type FlagDeltas = [[i64; 2]; FLAG_COUNT];

/// Returns the reward and the penalty, of which one is zero.
fn apply_delta(balance: &mut Gwei, delta: i64) -> (Gwei, Gwei) {
    let old_balance = std::mem::replace(balance, balance.saturating_add_signed(delta));
    (balance.saturating_sub(old_balance), old_balance.saturating_sub(*balance))
}

/// Returns the sums of the rewards and of the penalties.
fn apply_deltas(
    balances: &mut [Gwei],
    weights: &[u16],
    masks: &[u8],
    deltas: FlagDeltas,
) -> (Gwei, Gwei) {
    // The base reward is below 2^21, also if the total weight is one increment.
    let base_delta = deltas.iter().map(|[without, _]| without).sum::<i64>() as i32;
    let gains = deltas.map(|[without, with]| (with - without) as i32);
    run_vectorized(
        #[inline(always)]
        || {
            let (mut rewards, mut penalties) = (0, 0);
            for ((balance, weight), mask) in balances.iter_mut().zip(weights).zip(masks) {
                let get_gain = |flag: usize| gains[flag] & -i32::from(mask >> flag & 1);
                let delta = base_delta
                    + get_gain(SOURCE_FLAG)
                    + get_gain(TARGET_FLAG)
                    + get_gain(HEAD_FLAG);
                let scale = |delta: i32| u64::from(delta.max(0) as u32) * u64::from(*weight);
                let (reward, penalty) = (scale(delta).min(!*balance), scale(-delta).min(*balance));
                *balance = *balance + reward - penalty;
                (rewards, penalties) = (rewards + reward, penalties + penalty);
            }
            (rewards, penalties)
        },
    )
}

/// Returns the sum of the penalties.
fn apply_inactivity_penalties(
    balances: &mut [Gwei],
    weights: &[u16],
    masks: &[u8],
    scores: &[u32],
) -> Gwei {
    run_vectorized(
        #[inline(always)]
        || {
            let mut penalties = 0;
            for (((balance, score), weight), mask) in
                balances.iter_mut().zip(scores).zip(weights).zip(masks)
            {
                let penalty = (*balance).min(compute_inactivity_penalty(*score, *mask, *weight));
                *balance -= penalty;
                penalties += penalty;
            }
            penalties
        },
    )
}

impl BeaconState {
    fn get_base_reward_per_increment(&self) -> Gwei {
        let total_balance = self.get_total_weight() * GWEI_PER_INCREMENT;
        GWEI_PER_INCREMENT * BASE_REWARD_FACTOR / total_balance.isqrt()
    }

    /// Returns whether a seat of validator `index` pays for a block of the state's epoch that lacks its signature. From
    /// version 3 on, it does not after its exit, or while the leak decides what an absence costs. Call it before
    /// `process_finality`.
    pub(super) fn is_seat_penalized(&self, index: ValidatorIndex) -> bool {
        !self.get_rules().has_recorded_weights()
            || !(self.has_exited(index) || self.is_leaking(self.get_epoch().saturating_sub(1)))
    }

    fn is_leaking(&self, previous_epoch: u64) -> bool {
        let finality_delay = previous_epoch.saturating_sub(self.fields.finalized_checkpoint.epoch);
        finality_delay > MIN_EPOCHS_TO_INACTIVITY_PENALTY
    }

    /// Returns the reward of one sync committee seat for one block.
    pub(super) fn get_sync_seat_reward(&self) -> Gwei {
        let epoch_reward = self.get_base_reward_per_increment() * self.get_total_weight();
        epoch_reward * SYNC_SHARE / SHARE_DENOMINATOR / SLOTS_PER_EPOCH / SYNC_COMMITTEE_SIZE as u64
    }

    pub(super) fn add_proposer_reward(&mut self, reward: Gwei) {
        let offset = (self.fields.slot % SLOTS_PER_EPOCH) as usize;
        self.fields.pending_rewards.make_mut().proposer_rewards[offset] += reward;
    }

    /// `weighted_shares` sums, over the newly set flags, effective increments times flag share.
    pub(super) fn reward_vote_inclusion(&mut self, weighted_shares: u64) {
        let voter_reward = weighted_shares * self.get_base_reward_per_increment();
        self.reward_inclusion(voter_reward / SHARE_DENOMINATOR);
    }

    pub(super) fn reward_sync_inclusion(&mut self, seat_count: usize) {
        self.reward_inclusion(self.get_sync_seat_reward() * seat_count as u64);
    }

    fn reward_inclusion(&mut self, signer_reward: Gwei) {
        self.add_proposer_reward(compute_inclusion_reward(signer_reward));
    }

    /// Applies a reward or a penalty.
    pub(crate) fn change_balance(&mut self, index: usize, delta: i64) {
        let mut balance = self.columns.balances.get(index);
        let (reward, penalty) = apply_delta(&mut balance, delta);
        self.columns.balances.set(index, balance);
        self.record_issuance(reward, penalty);
    }

    /// Returns the flag mask of each validator that was activated by `epoch`, 0 if it is slashed. `epoch` is
    /// the previous or the current one.
    pub(super) fn expand_unslashed_flags(&self, epoch: u64) -> Result<Vec<u8>, StateError> {
        let mut masks = self.get_participation(epoch).expand_flags(&self.get_shuffling(epoch)?);
        let activated_count = masks.len();
        let slashed_indices = self.iter_slashed_indices().take_while(|it| *it < activated_count);
        slashed_indices.for_each(|index| masks[index] = 0);
        Ok(masks)
    }

    /// Returns whether the votes of `previous_epoch` are in a leak, and whether their rewards and penalties are
    /// suspended. Call it after `process_finality`.
    pub(super) fn classify_epoch(&self, previous_epoch: u64) -> (bool, bool) {
        let is_leaking = self.is_leaking(previous_epoch);
        let target_weight = self.fields.flag_weights.previous_epoch[TARGET_FLAG];
        let is_suspended = match self.ledger {
            // The ordinary penalties stop too, or they would eject an absent majority in the end.
            Some(_) => is_leaking && !self.has_majority(previous_epoch, target_weight),
            // A halted network loses no more than it takes to deplete its stake.
            None => target_weight == 0 && self.is_stake_depleted(),
        };
        (is_leaking, is_suspended)
    }

    /// Pays for the votes of the previous epoch, and applies the result of `take_pending_rewards`.
    pub(super) fn process_rewards(
        &mut self,
        block_deltas: &[(usize, i64)],
    ) -> Result<StableChunks, StateError> {
        let (mut masks, mut deltas) = (Vec::new(), FlagDeltas::default());
        if let Some(previous_epoch) = self.get_epoch().checked_sub(1)
            && let (is_leaking, false) = self.classify_epoch(previous_epoch)
        {
            masks = self.expand_unslashed_flags(previous_epoch)?;
            deltas = self.compute_flag_deltas(is_leaking);
            // Outside a leak, recovery exceeds the bias, so zero scores stay zero.
            if is_leaking || !self.columns.inactivity_scores.is_zero() {
                self.update_inactivity_scores(&masks, is_leaking);
            }
        }
        Ok(self.update_balances(&masks, deltas, block_deltas))
    }

    /// Applies `flag_deltas` and the inactivity penalties to the validators that `masks` covers, and then
    /// `block_deltas`. It takes one pass, since each one recompresses the balances.
    fn update_balances(
        &mut self,
        mut masks: &[u8],
        flag_deltas: FlagDeltas,
        mut block_deltas: &[(usize, i64)],
    ) -> StableChunks {
        const CHUNK_ITEMS: usize = Column::<Gwei>::CHUNK_ITEMS;
        let (columns, mut rewards, mut penalties) = (&mut self.columns, 0, 0);
        let mut stable_chunks = vec![false; columns.balances.tree.get_chunk_count()];
        for (start, is_stable) in (0..).step_by(CHUNK_ITEMS).zip(&mut stable_chunks) {
            let masks = masks.split_off(..masks.len().min(CHUNK_ITEMS)).unwrap_or_default();
            let count = block_deltas.iter().take_while(|it| it.0 < start + CHUNK_ITEMS).count();
            let block_deltas = block_deltas.split_off(..count).unwrap_or_default();
            columns.effective_balances.prefetch_after(start);
            let item_count = CHUNK_ITEMS.min(columns.balances.len() - start);
            let weights = &*columns.effective_balances.get_run(start, item_count);
            // A chunk of exited validators stays shared, and keeps its root.
            if block_deltas.is_empty() && is_all_zero(bytemuck::cast_slice(weights)) {
                continue;
            }
            let scores = &*columns.inactivity_scores.get_run(start, masks.len());
            columns.balances.update_chunk(start / CHUNK_ITEMS, |balances| {
                let issuance = apply_deltas(balances, weights, masks, flag_deltas);
                (rewards, penalties) = (rewards + issuance.0, penalties + issuance.1);
                if !is_all_zero(bytemuck::cast_slice(scores)) {
                    penalties += apply_inactivity_penalties(balances, weights, masks, scores);
                }
                for &(index, delta) in block_deltas {
                    let issuance = apply_delta(&mut balances[index - start], delta);
                    (rewards, penalties) = (rewards + issuance.0, penalties + issuance.1);
                }
                *is_stable = is_within_thresholds(balances, weights, self.ledger.is_none());
            });
        }
        self.record_issuance(rewards, penalties);
        stable_chunks
    }

    pub(super) fn compute_flag_deltas(&self, is_leaking: bool) -> FlagDeltas {
        let base_reward = self.get_base_reward_per_increment();
        let get_flag_delta = |flag: usize, has_flag: bool| {
            let share = base_reward * FLAG_SHARES[flag];
            let flag_weight = self.fields.flag_weights.previous_epoch[flag];
            match has_flag {
                true if is_leaking => 0,
                true => {
                    (share * flag_weight / (self.get_total_weight() * SHARE_DENOMINATOR)) as i64
                }
                false if flag == HEAD_FLAG => 0,
                false => -((share / SHARE_DENOMINATOR) as i64),
            }
        };
        std::array::from_fn(|flag| [false, true].map(|has_flag| get_flag_delta(flag, has_flag)))
    }

    fn update_inactivity_scores(&mut self, masks: &[u8], is_leaking: bool) {
        const CHUNK_ITEMS: usize = Column::<u32>::CHUNK_ITEMS;
        let columns = &mut self.columns;
        for (chunk_index, masks) in masks.chunks(CHUNK_ITEMS).enumerate() {
            let weights =
                &*columns.effective_balances.get_run(chunk_index * CHUNK_ITEMS, masks.len());
            columns.inactivity_scores.update_chunk(chunk_index, |scores| {
                run_vectorized(
                    #[inline(always)]
                    || {
                        for ((score, mask), weight) in scores.iter_mut().zip(masks).zip(weights) {
                            *score = compute_next_score(*score, *mask, *weight, is_leaking);
                        }
                    },
                )
            });
        }
    }

    /// Returns the balance changes of the proposers and the sync committee for the blocks of the current epoch,
    /// by validator. Those of one validator keep their order, which matters at a zero balance.
    pub(super) fn take_pending_rewards(&mut self) -> Vec<(usize, i64)> {
        let pending = std::mem::take(&mut self.fields.pending_rewards);
        let seat_reward = self.get_sync_seat_reward() as i64;
        let proposer_deltas = pending.proposer_rewards.iter().map(|reward| *reward as i64);
        let seats = self.fields.current_sync_indices.iter().zip(&pending.sync_signature_counts);
        let seat_deltas = seats.map(|(index, signed_count)| {
            let missed_count = pending.block_count as i64 - i64::from(*signed_count);
            let penalty_count = missed_count * i64::from(self.is_seat_penalized(*index));
            seat_reward * (i64::from(*signed_count) - penalty_count)
        });
        let mut deltas = Vec::from_iter(
            (self.fields.proposer_lookahead.iter().zip(proposer_deltas))
                .chain(self.fields.current_sync_indices.iter().zip(seat_deltas))
                .filter(|(_, delta)| *delta != 0)
                .map(|(index, delta)| (*index as usize, delta)),
        );
        deltas.sort_by_key(|(index, _)| *index);
        deltas
    }
}
