//! The majority rule: an epoch justifies or leaks only if the voters for its target have most of the weights that any
//! other branch can be measured by. See `journal/majority-rule.md`.

use cassowary_types::Epoch;

use crate::BeaconState;
use crate::ledger::{RecordEpochs, RecordedWeights, WeightChange};
use crate::participation::TARGET_FLAG;

impl BeaconState {
    /// Starts version 3 with two sets that equal the current weights.
    pub(super) fn start_recording_weights(&mut self) {
        let (epoch, validator_count) = (self.get_epoch(), self.get_validator_count());
        let ledger = self.get_ledger_mut();
        ledger.fields.record_epochs = RecordEpochs { start_epoch: epoch, newer_epoch: epoch };
        ledger.recorded_weights = RecordedWeights::new(validator_count);
    }

    /// Returns whether the rule of version 2 applies. It does until a checkpoint of version 3 is finalized, since
    /// branches that have forked before the upgrade record different weights.
    pub(super) fn uses_checkpoint_weights(&self) -> bool {
        self.ledger.as_ref().is_some_and(|ledger| {
            !ledger.fields.rules.has_recorded_weights()
                || self.fields.finalized_checkpoint.epoch < ledger.fields.record_epochs.start_epoch
        })
    }

    /// Returns whether the voters for the target of `epoch`, whose weight is `target_weight`, are a majority. True
    /// in version 1.
    pub(super) fn has_majority(&self, epoch: Epoch, target_weight: u64) -> bool {
        (!self.uses_checkpoint_weights() || self.has_checkpoint_majority(epoch, target_weight))
            && (!self.get_rules().has_recorded_weights()
                || (0..2).all(|set_index| self.has_set_majority(set_index, epoch, target_weight)))
    }

    /// Returns for each validator that was activated by `epoch` whether it is unslashed and has voted for that target.
    /// `epoch` is the previous or the current one.
    pub(super) fn list_target_voters(&self, epoch: Epoch) -> Vec<bool> {
        let masks = self.expand_unslashed_flags(epoch).expect("epoch has participation flags");
        let mut has_voted = Vec::from_iter(masks.iter().map(|mask| mask >> TARGET_FLAG & 1 == 1));
        // The mask of a validator without a committee has every flag.
        let seed = self.fields.epoch_seeds[usize::from(epoch == self.get_epoch())];
        for index in self.columns.exit_indices.iter().take(seed.exited_count as usize) {
            has_voted.get_mut(index as usize).into_iter().for_each(|it| *it = false);
        }
        has_voted
    }

    fn has_set_majority(&self, set_index: usize, epoch: Epoch, target_weight: u64) -> bool {
        let ledger = self.get_ledger();
        let RecordedWeights { differences, changes } = &ledger.recorded_weights;
        let WeightChange { removed, added } = changes[set_index];
        let total_weight = (self.get_total_weight() + removed).saturating_sub(added);
        let threshold = total_weight * ledger.get_parameters().majority_percent;
        let is_majority = |weight: u64| weight * 100 > threshold;
        let compute_weight = || {
            let has_voted = self.list_target_voters(epoch);
            let voters = differences.iter_nonzero().filter(|it| has_voted.get(it.0) == Some(&true));
            target_weight.saturating_add_signed(voters.map(|it| i64::from(it.1[set_index])).sum())
        };
        // The two bounds decide nearly always, and need no committee.
        is_majority(target_weight.saturating_sub(added))
            || (is_majority(target_weight + removed) && is_majority(compute_weight()))
    }

    /// Once the newer set is finalized, it replaces the older one. That happens only in an epoch in which two thirds
    /// of the current weights have voted, so the voters are a majority of both sets afterwards. Call it before
    /// any weight changes.
    pub(super) fn record_weights(&mut self) {
        let (epoch, finalized_epoch) = (self.get_epoch(), self.fields.finalized_checkpoint.epoch);
        let ledger = self.get_ledger_mut();
        if finalized_epoch >= ledger.fields.record_epochs.newer_epoch {
            ledger.fields.record_epochs.newer_epoch = epoch + 1;
            ledger.recorded_weights.rotate_sets();
        }
    }
}
