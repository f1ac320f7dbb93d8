//! The majority rule for chains before version 3, whose blocks do not enforce it. A node applies it by itself, so
//! nothing here is in a root or an encoding. See `journal/bugs/K15-leak-finalizes-both-sides.md`.

use std::sync::Arc;

use cassowary_types::{Epoch, NetworkConfig, get_start_slot};

use super::process_slots;
use crate::column::Column;
use crate::participation::TARGET_FLAG;
use crate::{BeaconState, StateError};

#[derive(Clone)]
struct EpochWeights {
    epoch: Epoch,
    weights: Column<u16>,
    total_weight: u64,
    /// The sum of the rises from `weights` to the state's.
    added_weight: u64,
}

/// The weights of the epochs that another branch can have finalized: the finalized one, each justified one with the
/// epochs just before it, and those that can still be justified.
#[derive(Clone, Default)]
pub struct WeightHistory {
    epochs: Arc<Vec<EpochWeights>>,
    /// The lowest `majority_percent` that refuses a justification since the last finalization, if the rules did.
    refusing_percent: Option<u64>,
}

impl BeaconState {
    /// Fails if the state has justified an epoch with voters that are no majority of some weights since its finalized
    /// checkpoint. Another branch can then have finalized too. It never fails once a checkpoint of version 3 is finalized.
    pub fn check_justification(&self) -> Result<(), StateError> {
        let majority_percent = self.get_rules().parameters.majority_percent;
        match self.weight_history.refusing_percent {
            Some(percent) if percent <= majority_percent => Err(StateError::MinorityJustification),
            _ => Ok(()),
        }
    }

    /// Returns whether `check_justification` fails for the descendants unless they include more votes. That can also
    /// happen once the epoch transition has lowered the total weight.
    pub fn needs_more_votes(&self, config: &NetworkConfig) -> bool {
        let is_next_epoch_refused = || {
            let mut state = self.clone();
            process_slots(&mut state, get_start_slot(self.get_epoch() + 1), config).is_ok()
                && state.find_refusing_percent().is_some()
        };
        self.find_refusing_percent().is_some()
            || (self.may_justify_without_majority() && is_next_epoch_refused())
    }

    /// Spares nearly every block the epoch transition. Apart from exits, one transition takes at most a quarter of
    /// the weight unless the stake is nearly gone, and `refusing_percent` then keeps the node safe.
    fn may_justify_without_majority(&self) -> bool {
        let target_weight = self.fields.flag_weights.current_epoch[TARGET_FLAG];
        let majority_percent = self.get_rules().parameters.majority_percent;
        let may_lack_majority = |earlier: &EpochWeights| {
            target_weight.saturating_sub(earlier.added_weight) * 100
                <= earlier.total_weight * majority_percent
        };
        let seeds = &self.fields.epoch_seeds;
        let exiting_weights = (seeds[1].exited_count as usize..seeds[2].exited_count as usize)
            .map(|position| self.get_increments(self.columns.exit_indices.get(position) as usize));
        self.weight_history.epochs.iter().any(may_lack_majority)
            && 2 * target_weight + exiting_weights.sum::<u64>() >= self.get_total_weight()
    }

    /// Gives a decoded state the history of `base`, which is the state of its justified checkpoint or of an
    /// ancestor with the same one.
    pub fn inherit_weight_history(&mut self, base: &Self) {
        self.weight_history.epochs = base.weight_history.epochs.clone();
        self.push_epoch_weights(base.get_epoch_weights());
        self.update_added_weights();
    }

    /// Returns whether the finalized checkpoint is from before version 3.
    pub fn needs_weight_history(&self) -> bool {
        self.ledger.is_none() || self.uses_checkpoint_weights()
    }

    fn get_epoch_weights(&self) -> EpochWeights {
        EpochWeights {
            epoch: self.get_epoch(),
            weights: self.columns.effective_balances.clone(),
            total_weight: self.get_total_weight(),
            added_weight: 0,
        }
    }

    fn push_epoch_weights(&mut self, weights: EpochWeights) {
        Arc::make_mut(&mut self.weight_history.epochs).push(weights);
    }

    /// Returns the lowest `majority_percent` that refuses a justification that the end of the epoch would make, if
    /// the state's does.
    fn find_refusing_percent(&self) -> Option<u64> {
        let (epoch, weights) = (self.get_epoch(), &self.fields.flag_weights);
        let targets = [
            (epoch.saturating_sub(1), weights.previous_epoch[TARGET_FLAG]),
            (epoch, weights.current_epoch[TARGET_FLAG]),
        ];
        (targets.into_iter())
            .filter(|(target, weight)| epoch > 1 && self.is_justified(*target, *weight))
            .filter_map(|(target, weight)| self.find_target_refusal(target, weight))
            .min()
    }

    /// Like `find_refusing_percent`, for the voters of the epoch `target`, whose weight is `target_weight`.
    pub(super) fn find_target_refusal(&self, target: Epoch, target_weight: u64) -> Option<u64> {
        let majority_percent = self.get_rules().parameters.majority_percent;
        let source_epoch = self.fields.current_justified_checkpoint.epoch;
        let compute_percent = |earlier: &EpochWeights| {
            let convert = |weight: u64| (weight * 100).div_ceil(earlier.total_weight);
            // The bound decides nearly always, and needs no committee.
            if convert(target_weight.saturating_sub(earlier.added_weight)) > majority_percent {
                return None;
            }
            let voters =
                earlier.weights.iter().zip(self.list_target_voters(target)).filter(|it| it.1);
            Some(convert(voters.map(|(weight, _)| u64::from(weight)).sum()))
        };
        (self.weight_history.epochs.iter().enumerate())
            .filter(|(position, it)| {
                target > source_epoch && (*position == 0 || it.epoch <= source_epoch)
            })
            .filter_map(|(_, earlier)| compute_percent(earlier))
            .filter(|percent| *percent <= majority_percent)
            .min()
    }

    /// Runs `process_finality`, and makes the history follow it.
    pub(super) fn process_finality_with_history(&mut self) {
        let (percent, old_finalized) =
            (self.find_refusing_percent(), self.fields.finalized_checkpoint);
        self.process_finality();
        let (epoch, finalized) = (self.get_epoch(), self.fields.finalized_checkpoint);
        let justified_epoch = self.fields.current_justified_checkpoint.epoch;
        let history = &mut self.weight_history;
        let old_percent = history.refusing_percent.filter(|_| finalized == old_finalized);
        history.refusing_percent = old_percent.into_iter().chain(percent).min();
        if !self.needs_weight_history() {
            self.weight_history.epochs = Arc::default();
            return;
        }
        self.push_epoch_weights(self.get_epoch_weights());
        let epochs = Arc::make_mut(&mut self.weight_history.epochs);
        let finalized_count = epochs.partition_point(|it| it.epoch <= finalized.epoch);
        epochs.drain(..finalized_count.saturating_sub(1));
        let first_epoch = epochs[0].epoch;
        epochs.retain(|it| it.epoch <= justified_epoch.max(first_epoch) || it.epoch + 1 >= epoch);
    }

    /// Call it after weights have changed.
    pub(super) fn update_added_weights(&mut self) {
        if !self.weight_history.epochs.is_empty() {
            for earlier in Arc::make_mut(&mut self.weight_history.epochs) {
                earlier.added_weight = self.columns.effective_balances.sum_rises(&earlier.weights);
            }
        }
    }
}
