//! The exit queue of version 3. A validator first loses its weight, and goes on voting until no recorded set counts it.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects))]

use crate::BeaconState;
use crate::participation::TARGET_FLAG;

/// The first epoch whose shuffling is not fixed yet.
pub(super) const WEIGHTLESS_EXIT_DELAY_EPOCHS: u64 = 2;

impl BeaconState {
    /// Gives the oldest exit requests that have no weight left their epoch, and takes up to `churn_limit` from the
    /// next ones. Returns whether a weight changed.
    pub(super) fn advance_exit_queue(&mut self, churn_limit: u64) -> bool {
        let exit_epoch = self.get_epoch().strict_add(WEIGHTLESS_EXIT_DELAY_EPOCHS) as u32;
        let end_position = self.get_exit_queue_end();
        for position in self.columns.exit_epochs.len()..end_position {
            let index = self.columns.exit_indices.get(position) as usize;
            let differences = self.get_ledger().recorded_weights.differences.get(index);
            if self.get_increments(index) > 0 || differences != [0; 2] {
                break;
            }
            self.columns.exit_epochs.push(exit_epoch);
        }

        // The voters keep over half of the weight, and so of the proposals and seats, even if all of it is theirs.
        let flag_weights = &self.fields.flag_weights;
        let voter_weight =
            flag_weights.previous_epoch[TARGET_FLAG].max(flag_weights.current_epoch[TARGET_FLAG]);
        let limit =
            churn_limit.min(voter_weight.strict_mul(2).saturating_sub(self.get_total_weight()) / 2);
        let mut allowance = limit;
        for position in self.columns.exit_epochs.len()..end_position {
            if allowance == 0 {
                break;
            }
            let index = self.columns.exit_indices.get(position) as usize;
            let weight = self.get_increments(index);
            self.set_weight(index, weight.saturating_sub(allowance) as u16);
            allowance = allowance.saturating_sub(weight);
        }
        allowance < limit
    }
}
