//! Withdrawals to owners, and the correlation penalty that precedes them.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects))]

use cassowary_types::{Epoch, Gwei, Role};

use crate::fields::*;
use crate::ledger::SlashingRow;
use crate::{BeaconState, MAX_SWEPT_VALIDATORS_PER_EPOCH};

/// A slashed share of `1 / CORRELATION_MULTIPLIER` costs the whole stake.
const CORRELATION_MULTIPLIER: u64 = 3;

impl BeaconState {
    /// Returns the increments that a slashing of validator `index` is measured by. In version 2 an
    /// exit does not lower them.
    pub(super) fn get_slashable_increments(&self, index: usize) -> u64 {
        let Some(ledger) = &self.ledger else { return self.get_increments(index) };
        let balance_increments = self.columns.balances.get(index).div_ceil(GWEI_PER_INCREMENT);
        balance_increments.min(ledger.columns.stakes.get(index).into())
    }

    /// Does nothing in version 1.
    pub(super) fn record_slashing(&mut self, index: usize, increments: u64) {
        let (epoch, active_increments) = (self.get_epoch(), self.get_total_weight());
        let Some(ledger) = &mut self.ledger else { return };
        let slashings = &mut ledger.columns.slashings;
        let earlier_increments = slashings.get_last().map_or(0, |row| row.cumulative_increments);
        slashings.push(SlashingRow {
            validator_index: index as u64,
            epoch,
            cumulative_increments: earlier_increments.strict_add(increments),
            active_increments,
        });
    }

    pub(super) fn process_withdrawals(&mut self) {
        self.release_exits();
        self.apply_correlation_penalties();
        self.sweep_validators();
        self.sweep_builders();
    }

    fn is_released(&self, epoch: Epoch) -> bool {
        self.get_ledger().get_release_epoch(epoch) <= self.fields.finalized_checkpoint.epoch
    }

    fn release_exits(&mut self) {
        let first_position = self.get_ledger().fields.counters.released_exit_count as usize;
        let end_position = self.columns.exit_epochs.count_leading(|it| self.is_released(it.into()));
        for position in first_position..end_position {
            let index = self.columns.exit_indices.get(position) as usize;
            self.add_validator_flags(index, RELEASED);
            self.withdraw_excess(index);
            self.get_counters_mut().released_exit_count = (position as u64).strict_add(1);
        }
    }

    /// Each slashed validator pays for the stake that was slashed within half a withdrawal delay of it.
    fn apply_correlation_penalties(&mut self) {
        let ledger = self.get_ledger();
        let slashings = ledger.columns.slashings.clone();
        let radius = ledger.get_parameters().withdrawal_delay_epochs / 2;
        let sum_before = |end_epoch: Epoch| {
            let last_position = slashings.count_leading(|row| row.epoch < end_epoch).checked_sub(1);
            last_position.map_or(0, |position| slashings.get(position).cumulative_increments)
        };
        let first_position = ledger.fields.counters.penalized_count as usize;
        for position in first_position..slashings.count_leading(|row| self.is_released(row.epoch)) {
            let SlashingRow { validator_index, epoch, active_increments, .. } =
                slashings.get(position);
            let index = validator_index as usize;
            let slashed_increments = sum_before(epoch.strict_add(radius).strict_add(1))
                .strict_sub(sum_before(epoch.saturating_sub(radius)));
            let share =
                active_increments.min(slashed_increments.strict_mul(CORRELATION_MULTIPLIER));
            let stake = self.get_slashable_increments(index).strict_mul(GWEI_PER_INCREMENT);
            let penalty =
                u128::from(stake).strict_mul(share.into()).strict_div(active_increments.into());
            self.change_balance(index, (penalty as i64).strict_neg());
            self.add_validator_flags(index, PENALIZED);
            self.withdraw_excess(index);
            self.get_counters_mut().penalized_count = (position as u64).strict_add(1);
        }
    }

    /// Withdraws the rewards of the next validators in index order, and whatever has reached a
    /// withdrawable one since its withdrawal.
    fn sweep_validators(&mut self) {
        let count = self.get_validator_count();
        let start = self.get_ledger().fields.counters.sweep_index as usize;
        let end = count.min(start.strict_add(MAX_SWEPT_VALIDATORS_PER_EPOCH));
        (start..end).for_each(|index| self.withdraw_excess(index));
        self.get_counters_mut().sweep_index = end.strict_rem(count) as u64;
    }

    /// Moves the part of a balance that is not at stake to the owner, if there is one.
    fn withdraw_excess(&mut self, index: usize) {
        let ledger = self.get_ledger();
        let Some(owner_index) = ledger.find_owner(Role::Validator, index) else { return };
        let flags = self.columns.validator_flags.get(index);
        let retained_balance = match flags {
            _ if is_withdrawable(flags) => 0,
            _ if flags & EXIT_INITIATED != 0 => Gwei::MAX,
            _ => u64::from(ledger.columns.stakes.get(index)).strict_mul(GWEI_PER_INCREMENT),
        };
        let excess = self.columns.balances.get(index).saturating_sub(retained_balance);
        if excess > 0 {
            self.columns.balances.set(index, retained_balance);
            self.get_ledger_mut().credit_account(owner_index, excess);
        }
    }

    /// It runs in every epoch, so it also withdraws a refund that arrives later.
    fn sweep_builders(&mut self) {
        let exit_epochs = self.get_ledger().columns.builder_exit_epochs.clone();
        for (index, exit_epoch) in exit_epochs.iter_nonzero() {
            if self.is_released(exit_epoch.into())
                && let Some(owner_index) = self.get_ledger().find_owner(Role::Builder, index)
            {
                let ledger = self.get_ledger_mut();
                ledger.credit_account(owner_index, ledger.columns.builder_balances.get(index));
                ledger.columns.builder_balances.set(index, 0);
            }
        }
    }
}
