//! Reads of validators and their status.

use std::collections::HashMap;

use cassowary_types::*;

use crate::BeaconState;
use crate::fields::{EXIT_INITIATED, EXITED, GWEI_PER_INCREMENT, SLASHED, is_withdrawable};

/// The validators that `iter_validators` reads with one pass over the exit queue.
const PAGE_SIZE: u64 = 1 << 16;

/// The statuses of the Beacon API.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ValidatorStatus {
    /// Its deposit is finalized, and it is not active yet.
    PendingQueued,
    ActiveOngoing,
    ActiveExiting,
    ActiveSlashed,
    ExitedUnslashed,
    ExitedSlashed,
    /// The delay has passed, but it has a balance, usually because it has named no owner.
    WithdrawalPossible,
    WithdrawalDone,
}

impl ValidatorStatus {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::PendingQueued => "pending_queued",
            Self::ActiveOngoing => "active_ongoing",
            Self::ActiveExiting => "active_exiting",
            Self::ActiveSlashed => "active_slashed",
            Self::ExitedUnslashed => "exited_unslashed",
            Self::ExitedSlashed => "exited_slashed",
            Self::WithdrawalPossible => "withdrawal_possible",
            Self::WithdrawalDone => "withdrawal_done",
        }
    }

    pub fn is_active(self) -> bool {
        (Self::ActiveOngoing..=Self::ActiveSlashed).contains(&self)
    }
}

/// One row of the validator columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Validator {
    pub key: PublicKey,
    pub status: ValidatorStatus,
    pub balance: Gwei,
    /// Zero unless it is active.
    pub effective_balance: Gwei,
    /// The limit of its effective balance. Zero in version 1.
    pub stake: Gwei,
    pub is_slashed: bool,
    pub owner: Option<PublicKey>,
    /// `None` until the churn limit has scheduled it.
    pub activation_epoch: Option<Epoch>,
    /// `None` until the churn limit has scheduled it.
    pub exit_epoch: Option<Epoch>,
    /// The finalized epoch from which its stake is withdrawn. `None` in version 1.
    pub withdrawable_epoch: Option<Epoch>,
}

/// Returns the epochs that `entries` has for the validators `indices`.
fn find_epochs(
    indices: impl Iterator<Item = u64>,
    entries: impl Iterator<Item = (u64, Epoch)>,
) -> HashMap<u64, Option<Epoch>> {
    let mut epochs: HashMap<_, _> = indices.map(|index| (index, None)).collect();
    if let (Some(&first), Some(&last)) = (epochs.keys().min(), epochs.keys().max()) {
        entries.filter(|(index, _)| (first..=last).contains(index)).for_each(|(index, epoch)| {
            epochs.entry(index).and_modify(|entry| *entry = Some(epoch));
        });
    }
    epochs
}

impl BeaconState {
    /// Returns the number of registered validators, with those that are pending or have exited.
    pub fn get_validator_count(&self) -> usize {
        self.registry.get_validator_keys().len()
    }

    /// Validators activate in index order. Returns how many have done so by `epoch`, which must be at
    /// most two after the state's.
    pub(crate) fn count_activations_until(&self, epoch: Epoch) -> usize {
        self.ledger.as_ref().map_or(self.get_validator_count(), |ledger| {
            ledger.columns.activation_epochs.count_leading(|it| u64::from(it) <= epoch)
        })
    }

    /// The active validators are those below the result that have not exited.
    pub fn get_activated_count(&self) -> usize {
        self.count_activations_until(self.get_epoch())
    }

    pub fn get_active_count(&self) -> usize {
        self.get_activated_count() - self.fields.epoch_seeds[1].exited_count as usize
    }

    /// Returns the number of validators that have exited, or wait for that.
    pub fn get_exit_request_count(&self) -> usize {
        self.columns.exit_indices.len()
    }

    /// `index` must be registered.
    pub fn get_validator_status(&self, index: usize) -> ValidatorStatus {
        let flags = self.columns.validator_flags.get(index);
        let is_slashed = flags & SLASHED != 0;
        if is_withdrawable(flags) {
            match self.columns.balances.get(index) {
                0 => ValidatorStatus::WithdrawalDone,
                _ => ValidatorStatus::WithdrawalPossible,
            }
        } else if flags & EXITED != 0 {
            if is_slashed {
                ValidatorStatus::ExitedSlashed
            } else {
                ValidatorStatus::ExitedUnslashed
            }
        } else if flags & EXIT_INITIATED != 0 {
            if is_slashed { ValidatorStatus::ActiveSlashed } else { ValidatorStatus::ActiveExiting }
        } else if index < self.get_activated_count() {
            ValidatorStatus::ActiveOngoing
        } else {
            ValidatorStatus::PendingQueued
        }
    }

    pub fn get_balance(&self, index: u64) -> Option<Gwei> {
        (index < self.get_validator_count() as u64)
            .then(|| self.columns.balances.get(index as usize))
    }

    /// Reads the whole exit queue if the validator is in it. Use `iter_validators_at` for many.
    pub fn get_validator(&self, index: u64) -> Option<Validator> {
        self.iter_validators_at([index]).next().map(|(_, validator)| validator)
    }

    /// Yields all validators in index order.
    pub fn iter_validators(&self) -> impl Iterator<Item = Validator> {
        let count = self.get_validator_count() as u64;
        (0..count)
            .step_by(PAGE_SIZE as usize)
            .flat_map(move |start| self.iter_validators_at(start..count.min(start + PAGE_SIZE)))
            .map(|(_, validator)| validator)
    }

    /// Yields those of `indices` that are registered, with their validators. It reads the exit queue
    /// at most once.
    pub fn iter_validators_at<Indices: IntoIterator<Item = u64>>(
        &self,
        indices: Indices,
    ) -> impl Iterator<Item = (u64, Validator)> {
        let (columns, ledger) = (&self.columns, self.ledger.as_deref());
        let is_registered = |index: &u64| *index < self.get_validator_count() as u64;
        let indices = Vec::from_iter(indices.into_iter().filter(is_registered));
        let iter_flagged = |flag: u8| {
            let has_flag =
                move |index: &u64| columns.validator_flags.get(*index as usize) & flag != 0;
            indices.iter().copied().filter(has_flag)
        };
        let exits = (columns.exit_indices.iter_chunks().zip(columns.exit_epochs.iter_chunks()))
            .flat_map(|(indices, epochs)| {
                (0..epochs.len()).map(move |it| (u64::from(indices[it]), u64::from(epochs[it])))
            });
        let exit_epochs = find_epochs(iter_flagged(EXIT_INITIATED), exits);
        let slashings = ledger.iter().flat_map(|ledger| ledger.columns.slashings.iter());
        let slashing_epochs =
            find_epochs(iter_flagged(SLASHED), slashings.map(|it| (it.validator_index, it.epoch)));

        indices.into_iter().map(move |index| {
            let row = index as usize;
            let [exit_epoch, slashing_epoch] =
                [&exit_epochs, &slashing_epochs].map(|it| it.get(&index).copied().flatten());
            let validator = Validator {
                key: self.registry.get_validator_keys()[row],
                status: self.get_validator_status(row),
                balance: columns.balances.get(row),
                effective_balance: u64::from(columns.effective_balances.get(row))
                    * GWEI_PER_INCREMENT,
                stake: ledger.map_or(0, |it| it.columns.stakes.get(row).into())
                    * GWEI_PER_INCREMENT,
                is_slashed: self.is_slashed(row),
                owner: self.find_owner_key(Role::Validator, row),
                activation_epoch: ledger.map_or(Some(0), |ledger| {
                    let epochs = &ledger.columns.activation_epochs;
                    (row < epochs.len()).then(|| epochs.get(row).into())
                }),
                exit_epoch,
                withdrawable_epoch: ledger.zip(exit_epoch).map(|(ledger, exit_epoch)| {
                    ledger.get_release_epoch(exit_epoch.max(slashing_epoch.unwrap_or(0)))
                }),
            };
            (index, validator)
        })
    }
}
