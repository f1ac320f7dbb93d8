//! Scheduled upgrades, and the starts of chain versions 2 and 3.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects))]

use cassowary_types::*;

use super::exit_queue::WEIGHTLESS_EXIT_DELAY_EPOCHS;
use super::exits::EXIT_DELAY_EPOCHS;
use crate::column::ChunkTree;
use crate::fields::*;
use crate::hashed::Hashed;
use crate::layout::{LEDGER_COLUMN_LAYOUTS, get_column_layouts};
use crate::ledger::{
    CheckpointWeights, Counters, Ledger, LedgerColumns, LedgerFields, RecordedWeights,
};
use crate::{BeaconState, KeyCounts};

impl BeaconState {
    /// Runs in the first slot of the epoch of `upgrade`, before its block.
    pub(super) fn upgrade_state(&mut self, upgrade: &Upgrade, schedule: &Schedule) {
        let rules = schedule.advance_rules(*self.get_rules(), upgrade.epoch);
        self.adopt_rules(rules);
        let total = self.get_ledger_mut().allocate(upgrade.builder_funds, &upgrade.allocations);
        let counters = self.get_counters_mut();
        counters.allocations = counters.allocations.strict_add(total);
    }

    /// Converts the state to the version of `rules`, at the start of an epoch.
    pub(crate) fn adopt_rules(&mut self, rules: Rules) {
        let had_recorded_weights = self.get_rules().has_recorded_weights();
        match &mut self.ledger {
            Some(ledger) => ledger.fields.rules = Hashed::new(rules),
            None => self.create_ledger(rules),
        }
        if rules.has_recorded_weights() && !had_recorded_weights {
            self.start_recording_weights();
            // The exits that no shuffling counts yet stay in the queue, and first lose their weight.
            let last_epoch = self.get_epoch().strict_add(WEIGHTLESS_EXIT_DELAY_EPOCHS - 1);
            self.columns.exit_epochs.split_off(self.columns.count_exits_until(last_epoch));
        }
    }

    fn create_ledger(&mut self, rules: Rules) {
        let (epoch, active_increments) = (self.get_epoch(), self.get_total_weight());
        let KeyCounts { validators, builders } = self.registry.get_counts();
        let (trees, layouts) = (self.columns.as_trees(), get_column_layouts(true));
        self.columns = Columns::from_trees(std::array::from_fn(|index| {
            trees[index].with_layout(layouts[index])
        }));

        let lengths = [0, validators, validators, validators, 0, 0, builders, builders, builders];
        let mut columns = LedgerColumns::from_trees(std::array::from_fn(|index| {
            ChunkTree::new(LEDGER_COLUMN_LAYOUTS[index], lengths[index])
        }));
        // Most stakes equal the effective balances, whose chunks they then share.
        columns.stakes = self.columns.effective_balances.clone();
        for (index, weight) in self.columns.effective_balances.iter().enumerate() {
            if weight < MIN_STAKE_INCREMENTS as u16 {
                let increments = self.columns.balances.get(index) / GWEI_PER_INCREMENT;
                let stake = increments.clamp(MIN_STAKE_INCREMENTS, MAX_EFFECTIVE_INCREMENTS);
                columns.stakes.set(index, stake as u16);
            }
        }
        // A slashing of version 1 has no correlation penalty.
        for index in Vec::from_iter(self.iter_slashed_indices()) {
            self.add_validator_flags(index, PENALIZED);
        }
        // Later exits stay in the queue, and the new churn limit schedules them again.
        let scheduled_count =
            self.columns.count_exits_until(epoch.strict_add(EXIT_DELAY_EPOCHS - 1));
        self.columns.exit_epochs.split_off(scheduled_count);

        let counters = Counters {
            genesis_validators_root: self.registry.get_root(),
            genesis_validator_count: validators as u64,
            genesis_builder_count: builders as u64,
            genesis_supply: self.columns.balances.iter().sum(),
            ..Counters::default()
        };
        let fields = LedgerFields {
            rules: Hashed::new(rules),
            active_increments,
            counters: Hashed::new(counters),
            escrow: Hashed::default(),
            record_epochs: Default::default(),
        };
        self.ledger = Some(Box::new(Ledger {
            fields,
            account_keys: Hashed::default(),
            columns,
            recorded_weights: RecordedWeights::new(0),
        }));
        // Version 1 has not recorded the weights at its checkpoints.
        let record = self.get_weight_record();
        self.get_counters_mut().checkpoint_weights = CheckpointWeights {
            previous_epoch: record,
            previous_justified: record,
            current_justified: record,
            finalized: record,
        };
    }
}

impl Ledger {
    /// Credits `allocations`, and equal shares of `builder_funds` to the builders that have not
    /// exited. Returns the money that this creates.
    pub(crate) fn allocate(&mut self, builder_funds: Gwei, allocations: &[Allocation]) -> Gwei {
        let exit_epochs = self.columns.builder_exit_epochs.iter().enumerate();
        let builders = Vec::from_iter(exit_epochs.filter(|(_, exit_epoch)| *exit_epoch == 0));
        let share = builder_funds.checked_div(builders.len() as u64).unwrap_or(0);
        builders.iter().for_each(|(index, _)| self.credit_builder(*index, share));
        for allocation in allocations {
            let index = self.get_or_create_account(&allocation.public_key);
            self.credit_account(index, allocation.amount);
        }
        let amounts = allocations.iter().map(|it| it.amount);
        amounts.fold(share.strict_mul(builders.len() as u64), Gwei::strict_add)
    }
}
