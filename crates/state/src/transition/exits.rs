//! The exit queue, and the rule that keeps the leak from ejecting the last validators.
//! See `journal/network-outage.md`.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects))]

use cassowary_types::ValidatorIndex;

use crate::BeaconState;
use crate::fields::{EXIT_INITIATED, EXITED};

/// A validator whose effective balance falls to this value is ejected.
pub(super) const EJECTION_INCREMENTS: u16 = 16;
/// Exceeds the two epochs of lookahead, so an exit or an activation never changes a known shuffling.
pub(super) const EXIT_DELAY_EPOCHS: u64 = 5;
const MIN_EXITS_PER_EPOCH: usize = 4;
const CHURN_LIMIT_QUOTIENT: usize = 65_536;

impl BeaconState {
    /// Appends validator `index` to the exit queue unless it is already there. In version 2, an epoch
    /// transition schedules the exit later.
    pub(super) fn initiate_exit(&mut self, index: usize) {
        if self.columns.validator_flags.get(index) & EXIT_INITIATED != 0 {
            return;
        }
        self.add_validator_flags(index, EXIT_INITIATED);
        self.columns.exit_indices.push(index as ValidatorIndex);
        if self.ledger.is_some() {
            return;
        }
        let churn_limit =
            MIN_EXITS_PER_EPOCH.max(self.get_validator_count() / CHURN_LIMIT_QUOTIENT);
        let mut exit_epoch = self.get_epoch().strict_add(EXIT_DELAY_EPOCHS) as u32;
        let columns = &mut self.columns;
        if let Some(position) = columns.exit_epochs.len().checked_sub(churn_limit) {
            exit_epoch = exit_epoch.max(columns.exit_epochs.get(position).strict_add(1));
        }
        columns.exit_epochs.push(exit_epoch);
    }

    /// Returns whether every validator is exiting or has fallen to `EJECTION_INCREMENTS`, as after an
    /// outage of the whole network for weeks. Ejecting them would end the chain.
    pub(super) fn is_stake_depleted(&self) -> bool {
        let columns = &self.columns;
        (columns.effective_balances.iter().zip(columns.validator_flags.iter()))
            .all(|(weight, flags)| weight <= EJECTION_INCREMENTS || flags & EXIT_INITIATED != 0)
    }

    /// Queues the validators `indices` for exit. If no validator would remain, it instead cancels
    /// the ejections that no shuffling depends on yet.
    pub(super) fn process_ejections(&mut self, indices: &[usize]) {
        if !self.is_stake_depleted() {
            return indices.iter().for_each(|index| self.initiate_exit(*index));
        }
        let fixed_count = self.fields.epoch_seeds[2].exited_count as usize;
        let exit_indices = self.columns.exit_indices.split_off(fixed_count);
        let exit_epochs = self.columns.exit_epochs.split_off(fixed_count);
        for (index, epoch) in exit_indices.into_iter().zip(exit_epochs) {
            if self.is_slashed(index as usize) {
                self.columns.exit_indices.push(index);
                self.columns.exit_epochs.push(epoch);
            } else {
                self.columns.validator_flags.set(index as usize, 0);
            }
        }
    }

    /// Returns whether `iter_exited_indices` yields `index`.
    pub fn has_exited(&self, index: ValidatorIndex) -> bool {
        let flags = &self.columns.validator_flags;
        (index as usize) < flags.len() && flags.get(index as usize) & EXITED != 0
    }

    /// Returns whether validator `index` has exited, and has no seat in the current or the next sync committee. Light
    /// clients need those seats' signatures.
    pub fn is_retired(&self, index: ValidatorIndex) -> bool {
        let committees = [&self.fields.current_sync_indices, &self.fields.next_sync_indices];
        self.has_exited(index) && !committees.iter().any(|seats| seats.contains(&index))
    }

    /// Yields the validators that have exited by the state's epoch.
    pub fn iter_exited_indices(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.columns.exit_indices.iter().take(self.fields.epoch_seeds[1].exited_count as usize)
    }
}
