//! The activation and exit queues, each limited by weight. See `journal/churn.md`.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects))]

use cassowary_types::{Gwei, get_epoch};

use super::epoch::{DOWNWARD_THRESHOLD, UPWARD_THRESHOLD};
use super::exits::{EJECTION_INCREMENTS, EXIT_DELAY_EPOCHS};
use crate::BeaconState;
use crate::column::{Column, is_all_zero};
use crate::fields::{EXIT_INITIATED, GWEI_PER_INCREMENT};

/// Nothing is scheduled, and no weight rises, while the finalized checkpoint is more epochs old.
const MAX_FINALITY_DELAY: u64 = 4;

impl BeaconState {
    /// Advances both queues and the effective balances. Returns whether a weight changed.
    pub(super) fn process_churn(&mut self, stable_chunks: &[bool]) -> bool {
        let finality_delay = self.get_epoch().strict_sub(self.fields.finalized_checkpoint.epoch);
        let is_finality_recent = finality_delay <= MAX_FINALITY_DELAY;
        let mut has_weight_change = false;
        if self.get_rules().has_recorded_weights() {
            self.record_weights();
            // The rule of version 2 does not count a vote without weight.
            if is_finality_recent && !self.uses_checkpoint_weights() {
                has_weight_change = self.advance_exit_queue(self.get_churn_limit());
            }
        } else if is_finality_recent {
            has_weight_change = self.schedule_exits();
        }
        // The post-state of a block thus has the key of every validator that its children can name.
        if is_finality_recent && get_epoch(self.fields.latest_block_header.slot) == self.get_epoch()
        {
            self.schedule_activations();
        }
        has_weight_change |= self.follow_balances(is_finality_recent, stable_chunks)
            | self.process_exits()
            | self.process_activations();
        self.get_ledger_mut().recorded_weights.update_changes();
        has_weight_change
    }

    /// Returns the end of the exit requests that can be served. The last active validator stays.
    pub(super) fn get_exit_queue_end(&self) -> usize {
        self.columns.exit_indices.len().min(self.get_activated_count().strict_sub(1))
    }

    /// Returns the increments that each queue may move in one epoch.
    fn get_churn_limit(&self) -> u64 {
        self.get_ledger().get_parameters().get_churn_limit(self.get_total_weight())
    }

    /// Returns the most weight that may leave between two finalized checkpoints, and how much of it
    /// has not left or been scheduled. It is half of what would cost the others their majority.
    fn compute_exit_allowance(&self) -> (u64, u64) {
        let ledger = self.get_ledger();
        let finalized_weight =
            ledger.fields.counters.checkpoint_weights.finalized.active_increments;
        let minority_percent = 100_u64.strict_sub(ledger.get_parameters().majority_percent);
        let limit = (finalized_weight.strict_mul(minority_percent) / 200).max(1);
        let scheduled_positions =
            self.fields.epoch_seeds[1].exited_count as usize..self.columns.exit_epochs.len();
        let scheduled_weight: u64 = scheduled_positions
            .map(|position| self.get_increments(self.columns.exit_indices.get(position) as usize))
            .sum();
        let remaining_weight = self
            .get_total_weight()
            .saturating_sub(self.compute_added_weight().strict_add(scheduled_weight));
        (limit, limit.saturating_sub(finalized_weight.saturating_sub(remaining_weight)))
    }

    /// Gives the oldest exit requests their epoch in version 2. Returns whether a weight changed.
    fn schedule_exits(&mut self) -> bool {
        let exit_epoch = self.get_epoch().strict_add(EXIT_DELAY_EPOCHS) as u32;
        let mut credit =
            self.get_ledger().fields.counters.exit_credit.strict_add(self.get_churn_limit());
        let (allowance_limit, mut allowance) = self.compute_exit_allowance();
        let (mut saved_credit, mut has_weight_change) = (0, false);
        for position in self.columns.exit_epochs.len()..self.get_exit_queue_end() {
            let index = self.columns.exit_indices.get(position) as usize;
            let weight = self.get_increments(index);
            if weight <= credit.min(allowance) {
                (credit, allowance) = (credit.strict_sub(weight), allowance.strict_sub(weight));
                self.columns.exit_epochs.push(exit_epoch);
                continue;
            }
            saved_credit = credit.min(weight);
            // A validator that no allowance can cover sheds its weight in steps.
            if weight > allowance_limit && credit >= allowance && allowance > 0 {
                self.set_weight(index, weight.strict_sub(allowance) as u16);
                (saved_credit, has_weight_change) = (saved_credit.strict_sub(allowance), true);
            }
            break;
        }
        self.get_counters_mut().exit_credit = saved_credit;
        has_weight_change
    }

    /// Gives the registered validators with the lowest indices their activation epoch.
    fn schedule_activations(&mut self) {
        let activation_epoch = self.get_epoch().strict_add(EXIT_DELAY_EPOCHS) as u32;
        let (churn_limit, exit_count) = (self.get_churn_limit(), self.columns.exit_epochs.len());
        let ledger = self.get_ledger_mut();
        let mut credit = ledger.fields.counters.activation_credit.strict_add(churn_limit);
        let max_activated_count =
            exit_count.strict_add(ledger.get_parameters().max_active_validators as usize);
        let (columns, mut saved_credit) = (&mut ledger.columns, 0);
        for index in columns.activation_epochs.len()..columns.stakes.len().min(max_activated_count)
        {
            let Some(remaining_credit) = credit.checked_sub(columns.stakes.get(index).into())
            else {
                saved_credit = credit;
                break;
            };
            credit = remaining_credit;
            columns.activation_epochs.push(activation_epoch);
        }
        ledger.fields.counters.make_mut().activation_credit = saved_credit;
    }

    /// Gives the validators that are active from the next epoch their weight. Returns whether there are any.
    fn process_activations(&mut self) -> bool {
        let indices = self.get_activated_count()
            ..self.count_activations_until(self.get_epoch().strict_add(1));
        for index in indices.clone() {
            let stake = self.get_ledger().columns.stakes.get(index);
            self.set_weight(index, stake);
        }
        !indices.is_empty()
    }

    /// Applies hysteresis and ejection. A weight that has fallen recovers up to the stake, if
    /// `may_recover`. Returns whether one changed. Since `stable_chunks` were found, balances have only risen
    /// and weights have only fallen.
    fn follow_balances(&mut self, may_recover: bool, stable_chunks: &[bool]) -> bool {
        let (columns, stakes) = (&self.columns, &self.get_ledger().columns.stakes);
        let mut changes = Vec::new();
        let can_recover = |weight: u16, stake: u16| may_recover & (weight != 0) & (weight < stake);
        let mut balance_chunks = (0..).step_by(Column::<Gwei>::CHUNK_ITEMS).zip(stable_chunks);
        for (weights, stakes) in columns.effective_balances.iter_chunks().zip(stakes.iter_chunks())
        {
            let [weights, stakes] =
                [&weights, &stakes].map(|it| it.chunks(Column::<Gwei>::CHUNK_ITEMS));
            for ((weights, stakes), (start, is_stable)) in
                weights.zip(stakes).zip(&mut balance_chunks)
            {
                let pairs = weights.iter().copied().zip(stakes.iter().copied());
                let is_final = match is_stable {
                    true => {
                        !pairs.clone().fold(false, |has_any, it| has_any | can_recover(it.0, it.1))
                    }
                    false => is_all_zero(bytemuck::cast_slice(weights)),
                };
                if is_final {
                    continue;
                }
                let balances = columns.balances.get_run(start, weights.len());
                for (index, (&balance, (weight, stake))) in
                    (start..).zip(balances.iter().zip(pairs))
                {
                    let effective_balance = u64::from(weight).strict_mul(GWEI_PER_INCREMENT);
                    let has_recovered = || {
                        balance > effective_balance.strict_add(UPWARD_THRESHOLD)
                            || balance >= u64::from(stake).strict_mul(GWEI_PER_INCREMENT)
                    };
                    if balance.strict_add(DOWNWARD_THRESHOLD) < effective_balance
                        || (can_recover(weight, stake)
                            && has_recovered()
                            && columns.validator_flags.get(index) & EXIT_INITIATED == 0)
                    {
                        let new_weight = (balance / GWEI_PER_INCREMENT).min(stake.into()) as u16;
                        changes.push((index, weight, new_weight));
                    }
                }
            }
        }
        let mut ejected_indices = Vec::new();
        for &(index, old_weight, weight) in &changes {
            self.set_weight(index, weight);
            if weight > old_weight {
                let (counters, increase) = (self.get_counters_mut(), weight.strict_sub(old_weight));
                counters.recovered_increments =
                    counters.recovered_increments.strict_add(increase.into());
            } else if weight <= EJECTION_INCREMENTS {
                ejected_indices.push(index);
            }
        }
        if !ejected_indices.is_empty() && !self.is_stake_depleted() {
            ejected_indices.into_iter().for_each(|index| self.initiate_exit(index));
        }
        !changes.is_empty()
    }
}
