//! The ledger in a scenario: its upgrades, and the operations that clients submit.

use std::collections::BTreeMap;

use anyhow::ensure;
use cassowary_types::constants::{MAX_VALIDATOR_COUNT, SLOTS_PER_EPOCH, SLOTS_PER_PERIOD};
use cassowary_types::{Epoch, ParameterChange, Slot, get_epoch, get_start_slot};
use serde::{Deserialize, Serialize};

use super::Scenario;
use crate::generator::LedgerOptions;

/// The epochs of a history that fill the queues, so that validators join and leave from the run's first epoch.
const QUEUE_FILL_EPOCHS: Epoch = 16;
/// A smaller network's accounts cannot pay for a deposit beside the history's operations.
const MIN_DEPOSITING_VALIDATOR_COUNT: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Ledger {
    /// Epochs from genesis, in the history or in the run. The default, `[0]`, starts at the latest chain version,
    /// and `[]` stays at version 1.
    pub upgrade_epochs: Vec<Epoch>,
    /// They apply from the first upgrade.
    pub parameters: BTreeMap<String, u64>,
    /// Whether the history replaces validators at the churn limit, and so ends with full queues.
    pub churn: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum OperationKind {
    Transfer,
    Deposit,
    Exit,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperationLoad {
    pub kind: OperationKind,
    /// The run slot from which they are submitted, as fast as the node's pool takes them.
    pub slot: u64,
    /// Of transfers, or of validators.
    pub count: usize,
    /// Selects the node that gets them, and that runs the deposited validators. Defaults to the first.
    pub node: Option<String>,
}

impl Default for Ledger {
    fn default() -> Self {
        Self { upgrade_epochs: vec![0], parameters: BTreeMap::new(), churn: false }
    }
}

impl Ledger {
    pub fn get_generator_options(&self) -> LedgerOptions {
        let convert =
            |(name, value): (&String, &u64)| ParameterChange { name: name.clone(), value: *value };
        LedgerOptions {
            upgrade_epochs: self.upgrade_epochs.clone(),
            parameters: self.parameters.iter().map(convert).collect(),
            has_churn: self.churn,
        }
    }

    pub fn get_first_slot(&self) -> Option<Slot> {
        self.upgrade_epochs.first().copied().map(get_start_slot)
    }
}

impl Scenario {
    /// Upgrades late in the history, and adds one operation of each kind.
    pub fn add_default_ledger(&mut self) {
        let slot = self.history_slots.saturating_sub(QUEUE_FILL_EPOCHS * SLOTS_PER_EPOCH);
        let upgrade_epochs = vec![get_epoch(slot - slot % SLOTS_PER_PERIOD)];
        self.ledger = Ledger { upgrade_epochs, churn: true, ..Ledger::default() };
        let kinds = [OperationKind::Transfer, OperationKind::Deposit, OperationKind::Exit];
        let has_operations =
            self.validators >= MIN_DEPOSITING_VALIDATOR_COUNT && self.slots >= SLOTS_PER_EPOCH;
        let loads = kinds.map(|kind| OperationLoad { kind, slot: 4, count: 1, node: None });
        self.operations = loads.into_iter().filter(|_| has_operations).collect();
    }

    /// Returns the run slot of the last upgrade, which is negative if that is in the history.
    pub fn get_last_upgrade_slot(&self) -> f64 {
        let epoch = self.ledger.upgrade_epochs.last().copied().unwrap_or(0);
        get_start_slot(epoch) as f64 - self.history_slots as f64
    }

    pub(super) fn validate_operations(&self) -> anyhow::Result<()> {
        ensure!(
            self.get_last_upgrade_slot() > 0.0 || self.faults.iter().all(|it| !it.installs_upgrade),
            "installs_upgrade needs an epoch of the run in ledger.upgrade_epochs"
        );
        for (index, &OperationLoad { slot, count, .. }) in self.operations.iter().enumerate() {
            ensure!(
                slot < self.slots,
                "operation {index}: slot is {slot}, expected less than {}",
                self.slots
            );
            ensure!(
                (1..=MAX_VALIDATOR_COUNT).contains(&count),
                "operation {index}: count is {count}, expected 1 to {MAX_VALIDATOR_COUNT}"
            );
            ensure!(
                self.ledger
                    .get_first_slot()
                    .is_some_and(|first| first <= self.history_slots + slot),
                "operation {index} needs chain version 2: add an earlier epoch to ledger.upgrade_epochs"
            );
        }
        ensure!(
            self.operations.is_sorted_by_key(|load| load.slot),
            "the operations must be in the order of their slots, which is that of their nonces"
        );
        Ok(())
    }
}
