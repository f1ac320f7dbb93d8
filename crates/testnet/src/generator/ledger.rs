//! The part of a history that needs chain version 2: upgrades, paid bids, transfers, and deposits and
//! exits at the churn limit.

use std::collections::BTreeSet;

use cassowary_state::{
    BeaconState, BlockOptions, ChainBuilder, GenesisOptions, MIN_STAKE_INCREMENTS, ValidatorStatus,
    check_operation,
};
use cassowary_types::constants::MaxDeposits;
use cassowary_types::*;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use typenum::Unsigned;

use super::GeneratorOptions;

/// Makes the deposits, and owns every validator that exits.
const STAKING_ACCOUNT: u64 = 0;
const PAYING_ACCOUNT: u64 = 1;
const RECIPIENT_ACCOUNTS: std::ops::Range<u64> = 2..10_000;
const TRANSFER_PROBABILITY: f64 = 0.02;
const BID_VALUES: std::ops::Range<Gwei> = 1_000_000..2_000_000;
/// Deposits pause while either queue holds the churn of this many epochs.
const QUEUE_EPOCHS: u64 = 12;

/// Whether and when a history is at chain version 2.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LedgerOptions {
    /// Increasing. 0 starts at version 2, and an epoch after the history is scheduled for the run. The
    /// first one funds the builders and two accounts, whose keys are `derive_account_secret_key`.
    pub upgrade_epochs: Vec<Epoch>,
    /// They apply from the first of `upgrade_epochs`.
    pub parameters: Vec<ParameterChange>,
    /// Replaces random validators by new ones at the churn limit, so the active indices are not
    /// `0..validator_count`.
    pub has_churn: bool,
}

impl LedgerOptions {
    pub(super) fn configure_genesis(&self, genesis: &mut GenesisOptions) -> anyhow::Result<()> {
        let Some((&first_epoch, later_epochs)) = self.upgrade_epochs.split_first() else {
            let is_unused = self.parameters.is_empty() && !self.has_churn;
            anyhow::ensure!(
                is_unused,
                "parameters and churn need chain version 2: add an upgrade epoch"
            );
            return Ok(());
        };
        let changes = self.parameters.iter().map(|change| (change.name.clone(), change.value));
        let mut upgrades = Vec::new();
        if first_epoch == 0 {
            let parameters = genesis.parameters.insert(Parameters::DEFAULT);
            self.parameters.iter().try_for_each(|it| parameters.set(&it.name, it.value))?;
        } else {
            upgrades.push(Upgrade {
                parameters: changes.collect(),
                ..genesis.derive_upgrade(first_epoch)
            });
        }
        upgrades.extend(later_epochs.iter().copied().map(Upgrade::new));
        genesis.schedule = Schedule::new(upgrades)?;
        Ok(())
    }

    /// Returns a part of a directory name, which is empty for version 1.
    pub(super) fn format_cache_key(&self) -> String {
        let digest = get_root_prefix(hash::hash_parts(&[format!("{self:?}").as_bytes()]));
        if self.upgrade_epochs.is_empty() { String::new() } else { format!("-ledger{digest:016x}") }
    }
}

pub(super) struct LedgerWorkload {
    random: Xoshiro256PlusPlus,
    has_churn: bool,
    /// The number of validators that the churn maintains.
    validator_count: u64,
    /// The newest epoch with churn, and the validators that its further blocks may replace.
    churn_budget: (Epoch, u64),
    /// A builder with less bids 0, so that it can still pay for the run.
    reserved_builder_balance: Option<Gwei>,
}

impl LedgerWorkload {
    pub fn new(options: &GeneratorOptions) -> Self {
        Self {
            random: Xoshiro256PlusPlus::seed_from_u64(!options.seed),
            has_churn: options.ledger.has_churn,
            validator_count: options.validator_count as u64,
            churn_budget: (0, 0),
            reserved_builder_balance: None,
        }
    }

    /// Adds to `options` of the block at `slot` on `builder`'s head. It changes no block of version 1.
    pub fn complete_block(
        &mut self,
        slot: Slot,
        builder: &ChainBuilder,
        options: &mut BlockOptions,
    ) {
        let state = builder.get_state();
        let Some(parameters) = state.get_parameters() else { return };
        if let Some(balance) = state.get_max_bid_value(options.builder_index) {
            let reserved_balance = *self.reserved_builder_balance.get_or_insert(balance / 2);
            let value = self.random.random_range(BID_VALUES);
            options.bid_value = Some(if balance >= reserved_balance + value { value } else { 0 });
        }
        // Operations are checked against the head's state, and signed for its epoch.
        if get_epoch(slot) != state.get_epoch() {
            return;
        }
        let mut operations = Vec::new();
        if self.random.random_bool(TRANSFER_PROBABILITY) {
            let recipient =
                builder.derive_account_key(self.random.random_range(RECIPIENT_ACCOUNTS));
            let transfer = Transfer { recipient, amount: parameters.min_account_balance };
            operations.push(builder.sign_operation(PAYING_ACCOUNT, Action::Transfer(transfer)));
        }
        let epoch_limit =
            parameters.get_churn_limit(state.get_active_increments()) / MIN_STAKE_INCREMENTS;
        if self.has_churn && state.get_epoch() > self.churn_budget.0 {
            self.churn_budget = (state.get_epoch(), epoch_limit + 1);
        }
        if self.churn_budget.1 > 0 {
            operations.extend(self.draw_churn(builder, epoch_limit));
        }
        operations.retain(|operation| check_operation(state, &operation.message).is_ok());
        options.operations = operations;
    }

    /// Requests more than the `epoch_limit` validators that an epoch moves, until the queues are full.
    /// Each exit replaces an activated validator.
    fn draw_churn(&mut self, builder: &ChainBuilder, epoch_limit: u64) -> Vec<SignedOperation> {
        let state = builder.get_state();
        let max_count = self.churn_budget.1.min(MaxDeposits::U64);
        self.churn_budget.1 -= max_count;
        // Every pending deposit is of an earlier call, and will be registered.
        let key_count = state.get_validator_count() + state.iter_pending_deposits().count();
        let pending_count = key_count - state.get_activated_count();
        let staying_count = state.get_activated_count() - state.get_exit_request_count();
        let exiting_count = state.get_active_count() - staying_count;
        let queued_count = pending_count.max(exiting_count) as u64;
        let deposit_count =
            (QUEUE_EPOCHS * epoch_limit).saturating_sub(queued_count).min(max_count);
        let exit_count = (staying_count as u64).saturating_sub(self.validator_count).min(max_count);
        let exit_indices = self.draw_active_indices(state, exit_count);

        let unowned_indices =
            state.iter_validators_at(exit_indices.clone()).filter(|it| it.1.owner.is_none());
        let owner = builder.derive_account_key(STAKING_ACCOUNT);
        let owner_change = Subjects::new(Role::Validator, unowned_indices.map(|(index, _)| index))
            .map(|subjects| Action::SetOwner(OwnerChange { owner, subjects }));
        let exit = Subjects::new(Role::Validator, exit_indices).map(Action::Exit);
        let indices = key_count as u64..key_count as u64 + deposit_count;
        let deposits = builder.build_deposits_at(STAKING_ACCOUNT, indices, MIN_STAKE_INCREMENTS);
        let by_subjects =
            owner_change.into_iter().chain(exit).map(|it| builder.sign_as_subjects(it));
        by_subjects.chain([builder.sign_operation(STAKING_ACCOUNT, deposits)]).collect()
    }

    /// Returns up to `count` validators that are not exiting.
    fn draw_active_indices(&mut self, state: &BeaconState, count: u64) -> BTreeSet<u64> {
        let activated_count = state.get_activated_count();
        let indices = (0..64 * count).map(|_| self.random.random_range(0..activated_count));
        (indices
            .filter(|index| state.get_validator_status(*index) == ValidatorStatus::ActiveOngoing))
        .take(count as usize)
        .map(|index| index as u64)
        .collect()
    }
}
