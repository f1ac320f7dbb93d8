//! The transition at the end of an epoch.

use std::sync::Arc;

use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::{FixedVector, Gwei, NetworkConfig, PeriodSummary, SignatureScheme};

use super::deposits::ProofCheck;
use super::exits::EJECTION_INCREMENTS;
use crate::column::Column;
use crate::fields::{EXITED, GWEI_PER_INCREMENT, MAX_EFFECTIVE_INCREMENTS};
use crate::participation::{FLAG_COUNT, Participation};
use crate::simd::run_vectorized;
use crate::{BeaconState, StateError};

pub(super) const DOWNWARD_THRESHOLD: Gwei = GWEI_PER_INCREMENT / 4;
pub(super) const UPWARD_THRESHOLD: Gwei = GWEI_PER_INCREMENT * 5 / 4;

/// Returns a negative value if the effective balance `weight` must follow `balance`. It has no
/// comparison, so a loop over it vectorizes with SSE2 too.
#[inline]
fn get_hysteresis_margin(balance: Gwei, weight: u16) -> i64 {
    let weight = u64::from(weight);
    let excess = balance.wrapping_sub(weight * GWEI_PER_INCREMENT);
    // The maximum effective balance has no upper threshold.
    let upper_threshold = UPWARD_THRESHOLD + ((weight / MAX_EFFECTIVE_INCREMENTS) << 62);
    (excess.wrapping_add(DOWNWARD_THRESHOLD) | upper_threshold.wrapping_sub(excess)) as i64
}

/// For each chunk of balances, whether `is_within_thresholds` is known to hold. The pass that pays the rewards finds
/// that, which saves a second one.
pub(super) type StableChunks = Vec<bool>;

/// Returns false if a balance is below its downward threshold, or if `checks_upward`, above its upward one.
pub(super) fn is_within_thresholds(
    balances: &[Gwei],
    weights: &[u16],
    checks_upward: bool,
) -> bool {
    let max_balance = |weight: u16| match checks_upward {
        true => Gwei::MAX,
        false => u64::from(weight) * GWEI_PER_INCREMENT,
    };
    run_vectorized(
        #[inline(always)]
        || {
            let margins = balances.iter().zip(weights).map(|(balance, weight)| {
                get_hysteresis_margin(max_balance(*weight).min(*balance), *weight)
            });
            margins.fold(0, |bits, margin| bits | margin) >= 0
        },
    )
}

impl BeaconState {
    /// Runs at the last slot of an epoch, after its block root is recorded.
    pub(super) fn process_epoch(
        &mut self,
        config: &NetworkConfig,
        proof_check: ProofCheck,
    ) -> Result<(), StateError> {
        let block_deltas = self.take_pending_rewards();
        self.process_finality_with_history();
        let stable_chunks = self.process_rewards(&block_deltas)?;
        let has_weight_change = match self.ledger {
            Some(_) => self.process_ledger(config, proof_check, &stable_chunks),
            None => self.update_effective_balances(&stable_chunks) | self.process_exits(),
        };
        if has_weight_change {
            self.stake_index = Arc::default();
            self.update_slashed_weight();
            self.update_added_weights();
            let total_weight = self.compute_total_weight();
            self.ledger.iter_mut().for_each(|it| it.fields.active_increments = total_weight);
            self.recount_current_flag_weights()?;
        }

        let empty_participation = Participation::new(match self.ledger {
            Some(_) => self.get_shuffling(self.get_epoch() + 1)?.get_active_count(),
            None => self.get_validator_count(),
        });
        self.columns.previous_participation =
            std::mem::replace(&mut self.columns.current_participation, empty_participation);
        let flag_weights = self.fields.flag_weights.make_mut();
        flag_weights.previous_epoch = std::mem::take(&mut flag_weights.current_epoch);

        self.push_epoch_duties(self.get_epoch() + 2);
        if (self.fields.slot + 1).is_multiple_of(SLOTS_PER_PERIOD) {
            self.process_period(config.signature_scheme);
        }
        self.columns.balances.tree.compress_chunks();
        self.columns.exit_epochs.tree.compress_chunks();
        if let Some(ledger) = &mut self.ledger {
            ledger.columns.stakes.tree.compress_chunks();
            ledger.columns.validator_owners.tree.compress_chunks();
            ledger.columns.activation_epochs.tree.compress_chunks();
            ledger.recorded_weights.differences.tree.compress_chunks();
        }
        Ok(())
    }

    /// Runs the ledger's steps. Returns whether an effective balance changed.
    fn process_ledger(
        &mut self,
        config: &NetworkConfig,
        proof_check: ProofCheck,
        stable_chunks: &[bool],
    ) -> bool {
        self.settle_escrow();
        let has_weight_change = self.process_churn(stable_chunks);
        self.process_deposits(config, proof_check);
        self.process_withdrawals();
        has_weight_change
    }

    /// Applies the hysteresis and ejection of version 1. Returns whether an effective balance changed.
    fn update_effective_balances(&mut self, stable_chunks: &[bool]) -> bool {
        let mut changes = Vec::new();
        for chunk_index in (0..stable_chunks.len()).filter(|index| !stable_chunks[*index]) {
            let start = chunk_index * Column::<Gwei>::CHUNK_ITEMS;
            let balances = self.columns.balances.get_chunk(chunk_index);
            let weights = &*self.columns.effective_balances.get_run(start, balances.len());
            for ((index, balance), weight) in (start..).zip(&*balances).zip(weights) {
                if get_hysteresis_margin(*balance, *weight) < 0
                    && self.columns.validator_flags.get(index) & EXITED == 0
                {
                    let new_weight = (balance / GWEI_PER_INCREMENT).min(MAX_EFFECTIVE_INCREMENTS);
                    changes.push((index, new_weight as u16));
                }
            }
        }
        let mut ejected_indices = Vec::new();
        for &(index, weight) in &changes {
            if weight <= EJECTION_INCREMENTS && weight < self.columns.effective_balances.get(index)
            {
                ejected_indices.push(index);
            }
            self.set_weight(index, weight);
        }
        self.process_ejections(&ejected_indices);
        !changes.is_empty()
    }

    /// Deactivates the validators that exit at the next epoch. Returns whether there are any.
    pub(super) fn process_exits(&mut self) -> bool {
        let epoch_seeds = &self.fields.epoch_seeds;
        let positions = epoch_seeds[1].exited_count as usize..epoch_seeds[2].exited_count as usize;
        for position in positions.clone() {
            let index = self.columns.exit_indices.get(position) as usize;
            self.add_validator_flags(index, EXITED);
            self.set_weight(index, 0);
        }
        !positions.is_empty()
    }

    /// The next epoch weighs this epoch's votes with the new effective balances. The masks end before the
    /// validators that it activates.
    fn recount_current_flag_weights(&mut self) -> Result<(), StateError> {
        let masks = self.expand_unslashed_flags(self.get_epoch())?;
        let mask_chunks = masks.chunks(Column::<u16>::CHUNK_ITEMS);
        let mut totals = FixedVector::<u64, _>::default();
        for (weights, masks) in self.columns.effective_balances.iter_chunks().zip(mask_chunks) {
            for flag in 0..FLAG_COUNT {
                let weigh =
                    |(weight, mask): (&u16, &u8)| u32::from(*weight * u16::from(mask >> flag & 1));
                let weights = weights.iter().zip(masks).map(weigh);
                totals[flag] += u64::from(run_vectorized(
                    #[inline(always)]
                    || weights.sum::<u32>(),
                ));
            }
        }
        self.fields.flag_weights.make_mut().current_epoch = totals;
        Ok(())
    }

    fn process_period(&mut self, scheme: SignatureScheme) {
        let summary = PeriodSummary {
            block_summary_root: self.columns.block_roots.tree.get_root(),
            sync_committee_root: self.fields.current_sync_committee.get_root(),
            best_sync_data: (*std::mem::take(&mut self.fields.best_sync_data)).clone(),
        };
        self.summaries.make_mut().push(summary);
        self.push_sync_committee(self.summaries.len() as u64 + 1, scheme);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hysteresis_margin_is_negative_only_past_a_threshold() {
        for (balance, weight, expects_update) in [
            (31_750_000_000, 32, false),
            (31_749_999_999, 32, true),
            (33_250_000_000, 32, false),
            (33_250_000_001, 32, true),
            (0, 0, false),
            (9_000_000_000_000, 2048, false),
            (2_047_749_999_999, 2048, true),
        ] {
            assert_eq!(get_hysteresis_margin(balance, weight) < 0, expects_update, "{balance}");
        }
    }
}
