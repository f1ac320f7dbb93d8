//! Reads of the rules, accounts, builders and queues. Each also answers for a state of version 1.

use cassowary_types::merkle::compute_branch;
use cassowary_types::*;

use super::{AccountRow, LEDGER_DEPTH, PendingPayment};
use crate::layout::LEDGER_KEYS;
use crate::{BeaconState, KeyCounts};

/// The index of the ledger among the fields of the state.
const LEDGER_FIELD: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Builder {
    pub key: PublicKey,
    /// What further bids can spend.
    pub balance: Gwei,
    /// The value of its included bids that are neither paid nor refunded yet.
    pub escrow: Gwei,
    pub owner: Option<PublicKey>,
    pub exit_epoch: Option<Epoch>,
}

/// A deposit that has no index yet. Its proof has not been checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingDeposit {
    pub role: Role,
    pub key: PublicKey,
    pub amount: Gwei,
    pub owner: PublicKey,
    /// Of the including block.
    pub slot: Slot,
}

fn convert_account(row: AccountRow) -> Account {
    Account { balance: row.balance, nonce: row.nonce }
}

impl BeaconState {
    /// Returns the rules of the state's epoch.
    pub fn get_rules(&self) -> &Rules {
        self.ledger.as_ref().map_or(&Rules::VERSION_1, |ledger| &ledger.fields.rules)
    }

    pub fn get_rules_summary(&self) -> RulesSummary {
        self.ledger.as_ref().map(|ledger| ledger.fields.get_rules_summary()).unwrap_or_default()
    }

    pub fn get_trusted_state(&self) -> TrustedState {
        TrustedState {
            epoch: self.get_epoch(),
            summary: self.get_rules_summary(),
            rules: Some(*self.get_rules()),
            active_increments: self.get_total_weight(),
        }
    }

    /// Fails if the schedule of `config` contradicts this state.
    pub fn check_config(&self, config: &NetworkConfig) -> Result<(), ConfigError> {
        config.check_rules(self.get_rules(), self.get_epoch())
    }

    pub fn get_version(&self) -> u64 {
        self.get_rules().version
    }

    /// Returns `None` in version 1.
    pub fn get_parameters(&self) -> Option<&Parameters> {
        Some(self.ledger.as_ref()?.get_parameters())
    }

    /// Returns the total effective balance in increments, at least 1.
    pub fn get_active_increments(&self) -> u64 {
        self.get_total_weight()
    }

    /// Returns the number of epochs for which a checkpoint with this state can be trusted, or `None`
    /// in version 1, where no stake leaves.
    pub fn compute_trust_period(&self) -> Option<Epoch> {
        Some(self.get_parameters()?.get_trust_period_epochs(self.get_total_weight()))
    }

    pub fn get_genesis_validators_root(&self) -> Root {
        let get_stored_root =
            |ledger: &super::Ledger| ledger.fields.counters.genesis_validators_root;
        self.ledger.as_deref().map_or(self.registry.get_root(), get_stored_root)
    }

    pub fn get_genesis_key_counts(&self) -> KeyCounts {
        self.ledger.as_ref().map_or(self.registry.get_counts(), |ledger| KeyCounts {
            validators: ledger.fields.counters.genesis_validator_count as usize,
            builders: ledger.fields.counters.genesis_builder_count as usize,
        })
    }

    pub fn get_account(&self, key: &PublicKey) -> Option<Account> {
        let ledger = self.ledger.as_ref()?;
        Some(convert_account(ledger.columns.accounts.get(ledger.account_keys.find(key)?)))
    }

    /// Yields the accounts in the order of their creation.
    pub fn iter_accounts(&self) -> impl Iterator<Item = (PublicKey, Account)> {
        self.ledger.iter().flat_map(|ledger| {
            let accounts = ledger.columns.accounts.iter().map(convert_account);
            ledger.account_keys.iter().copied().zip(accounts)
        })
    }

    /// Returns `None` if `key` has no account.
    pub fn prove_account(&self, key: &PublicKey) -> Option<AccountProof> {
        let ledger = self.ledger.as_ref()?;
        let index = ledger.account_keys.find(key)?;
        let leaves = ledger.compute_leaves(self.registry.get_ledger_root());
        let mut state_branch = compute_branch(&leaves, 0, LEDGER_DEPTH).split_off(1);
        let state_depth = constants::STATE_FIELD_COUNT.ilog2() as usize;
        state_branch.extend(compute_branch(&self.get_field_roots(), LEDGER_FIELD, state_depth));
        Some(AccountProof {
            index: index as u64,
            account: convert_account(ledger.columns.accounts.get(index)),
            key_branch: ledger.account_keys.compute_branch(index, LEDGER_KEYS),
            account_branch: ledger.columns.accounts.tree.compute_branch(index),
            state_branch,
        })
    }

    pub fn find_validator_index(&self, key: &PublicKey) -> Option<u64> {
        self.registry.get_validator_keys().find(key).map(|index| index as u64)
    }

    pub fn find_builder_index(&self, key: &PublicKey) -> Option<u64> {
        self.registry.get_builder_keys().find(key).map(|index| index as u64)
    }

    /// `index` must be registered.
    pub(crate) fn find_owner_key(&self, role: Role, index: usize) -> Option<PublicKey> {
        let ledger = self.ledger.as_ref()?;
        Some(ledger.account_keys[ledger.find_owner(role, index)?])
    }

    pub fn get_builder(&self, index: u64) -> Option<Builder> {
        let key = *self.registry.get_key(Role::Builder, index)?;
        let columns = self.ledger.as_ref().map(|ledger| &ledger.columns);
        let exit_epoch = columns.map_or(0, |it| it.builder_exit_epochs.get(index as usize));
        let payments = self.get_pending_payments().iter().filter(|it| it.builder_index == index);
        Some(Builder {
            key,
            balance: columns.map_or(0, |it| it.builder_balances.get(index as usize)),
            escrow: payments.map(|payment| payment.value).sum(),
            owner: self.find_owner_key(Role::Builder, index as usize),
            exit_epoch: (exit_epoch != 0).then_some(exit_epoch.into()),
        })
    }

    /// Yields the builders in index order.
    pub fn iter_builders(&self) -> impl Iterator<Item = Builder> {
        (0..).map_while(|index| self.get_builder(index))
    }

    /// Returns the highest value that a bid of `builder_index` can have in a block on this state, or
    /// `None` if the builder is unknown or has exited. Later slots without a block only raise it,
    /// except for the first one of version 2.
    pub fn get_max_bid_value(&self, builder_index: u64) -> Option<Gwei> {
        self.registry.get_key(Role::Builder, builder_index)?;
        let Some(ledger) = &self.ledger else { return Some(Gwei::MAX) };
        let has_exited = ledger.columns.builder_exit_epochs.get(builder_index as usize) != 0;
        (!has_exited).then(|| ledger.columns.builder_balances.get(builder_index as usize))
    }

    pub fn get_pending_payments(&self) -> &[PendingPayment] {
        self.ledger.as_ref().map_or(&[], |ledger| &ledger.fields.escrow.payments)
    }

    /// Returns the fees of each slot of the epoch, which its end pays to the proposers' owners.
    pub fn get_pending_fees(&self) -> &[Gwei] {
        self.ledger.as_ref().map_or(&[], |ledger| &ledger.fields.escrow.fees)
    }

    /// Yields the deposits in the order in which they get their indices.
    pub fn iter_pending_deposits(&self) -> impl Iterator<Item = PendingDeposit> {
        self.ledger.iter().flat_map(|ledger| {
            ledger.iter_deposit_rows().map(|row| PendingDeposit {
                role: row.get_role(),
                key: PublicKey(row.key.into()),
                amount: row.amount,
                owner: ledger.account_keys[row.owner_index as usize],
                slot: row.slot,
            })
        })
    }
}
