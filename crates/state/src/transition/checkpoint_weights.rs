//! The majority rule of version 2: an epoch justifies or leaks only if the voters for its target had
//! most of the weight at the finalized checkpoint. Two branches can differ in that weight, so the rule does not keep
//! both from finalizing. See `journal/majority-rule.md`.

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Epoch, Slot};

use super::finality::Finality;
use crate::BeaconState;
use crate::ledger::WeightRecord;
use crate::participation::TARGET_FLAG;

impl BeaconState {
    pub(super) fn get_weight_record(&self) -> WeightRecord {
        WeightRecord {
            active_increments: self.get_total_weight(),
            activated_count: self.get_activated_count() as u64,
            recovered_increments: self.get_ledger().fields.counters.recovered_increments,
        }
    }

    /// Returns an upper bound of the weight that validators have gained since the finalized checkpoint.
    pub(super) fn compute_added_weight(&self) -> u64 {
        let counters = &self.get_ledger().fields.counters;
        let finalized = counters.checkpoint_weights.finalized;
        let new_indices = finalized.activated_count as usize..self.get_activated_count();
        let new_weight: u64 = new_indices.map(|index| self.get_increments(index)).sum();
        new_weight + counters.recovered_increments - finalized.recovered_increments
    }

    /// Returns whether voters for the target of `epoch`, whose weight is `target_weight`, are a majority.
    /// None counts with more than it has now, or had at the finalized checkpoint.
    pub(super) fn has_checkpoint_majority(&self, epoch: Epoch, target_weight: u64) -> bool {
        let ledger = self.get_ledger();
        let counters = &ledger.fields.counters;
        let finalized = counters.checkpoint_weights.finalized;
        let threshold = finalized.active_increments * ledger.get_parameters().majority_percent;
        let is_majority_without =
            |excluded_weight| target_weight.saturating_sub(excluded_weight) * 100 > threshold;
        let recovered_weight = counters.recovered_increments - finalized.recovered_increments;
        // The two bounds decide nearly always, and need no committee.
        is_majority_without(recovered_weight)
            && (is_majority_without(self.compute_added_weight())
                || is_majority_without(
                    recovered_weight + self.sum_new_target_voters(epoch, finalized.activated_count),
                ))
    }

    /// Returns the weight of the unslashed voters for the target of `epoch` from `first_index` on.
    fn sum_new_target_voters(&self, epoch: Epoch, first_index: u64) -> u64 {
        let shuffling =
            self.get_shuffling(epoch).expect("epoch is the current or the previous one");
        let participation = self.get_participation(epoch);
        let sum_committee = |slot: Slot| {
            let committee = shuffling.get_committee(slot);
            (committee.iter().enumerate().rev())
                .take_while(|(_, member)| u64::from(**member) >= first_index)
                .filter(|(position, _)| participation.has_flag(slot, TARGET_FLAG, *position))
                .filter(|(_, member)| !self.is_slashed(**member as usize))
                .map(|(_, member)| self.get_increments(*member as usize))
                .sum::<u64>()
        };
        (0..SLOTS_PER_EPOCH).map(sum_committee).sum()
    }

    /// Makes the weight records follow the checkpoints, before `finality` replaces those.
    pub(super) fn record_checkpoint_weights(&mut self, finality: &Finality) {
        let (epoch, current) = (self.get_epoch(), self.get_weight_record());
        let old = self.get_ledger().fields.counters.checkpoint_weights;
        let records = [
            (self.fields.finalized_checkpoint.epoch, old.finalized),
            (self.fields.previous_justified_checkpoint.epoch, old.previous_justified),
            (self.fields.current_justified_checkpoint.epoch, old.current_justified),
            (epoch.saturating_sub(1), old.previous_epoch),
        ];
        let find_record = |epoch: Epoch| {
            records.iter().find(|(it, _)| *it == epoch).map_or(current, |(_, record)| *record)
        };
        self.get_counters_mut().checkpoint_weights = crate::ledger::CheckpointWeights {
            previous_epoch: current,
            previous_justified: old.current_justified,
            current_justified: find_record(finality.justified.epoch),
            finalized: find_record(finality.finalized.epoch),
        };
    }
}
