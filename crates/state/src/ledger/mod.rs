//! What chain versions 2 and 3 add to the state, all of it under field 1.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects))]

mod accessors;
mod recorded_weights;
mod supply;

use cassowary_types::hash::hash_pair;
use cassowary_types::merkle::pack_u64;
use cassowary_types::*;
use ssz_derive::{Decode, Encode};
use tree_hash_derive::TreeHash;
use typenum::{U32, U128};

pub use self::accessors::{Builder, PendingDeposit};
pub use self::recorded_weights::{RecordEpochs, RecordedWeights, WeightChange};
pub use self::supply::Supply;
use crate::column::{ChunkTree, Column};
use crate::hashed::Hashed;
use crate::layout::{LEDGER_COLUMN_COUNT, LEDGER_KEYS};
use crate::{BeaconState, KeyList};

/// The account keys, the columns, the registry, four `LedgerFields` and the recorded weights.
pub const LEDGER_LEAF_COUNT: usize = LEDGER_COLUMN_COUNT + 7;
pub const LEDGER_DEPTH: usize = 4;
/// The item of `validator_owners` and `builder_owners` for a key of version 1 that has named no
/// owner. Any other item is an account index plus 1.
pub const NO_OWNER: u32 = 0;

/// The weights of one epoch, for the majority rule of version 2.
#[derive(Clone, Copy, Debug, Default, Encode, Decode, TreeHash)]
pub struct WeightRecord {
    pub active_increments: u64,
    pub activated_count: u64,
    /// The value of `Counters::recovered_increments`.
    pub recovered_increments: u64,
}

/// The weights of each epoch whose checkpoint is finalized, or can still become so.
#[derive(Clone, Copy, Debug, Default, Encode, Decode, TreeHash)]
pub struct CheckpointWeights {
    pub previous_epoch: WeightRecord,
    pub previous_justified: WeightRecord,
    pub current_justified: WeightRecord,
    pub finalized: WeightRecord,
}

#[derive(Clone, Debug, Default, Encode, Decode, TreeHash)]
pub struct Counters {
    pub genesis_validators_root: Root,
    pub genesis_validator_count: u64,
    pub genesis_builder_count: u64,
    /// All balances at the start of version 2.
    pub genesis_supply: Gwei,
    pub allocations: Gwei,
    pub rewards: Gwei,
    /// Includes the registration fees of builders.
    pub penalties: Gwei,
    /// The first items of `deposits`, which are registered or refunded.
    pub processed_deposit_count: u64,
    /// The increments of earlier epochs' churn limits that the head of each queue has saved up.
    pub activation_credit: u64,
    pub exit_credit: u64,
    /// The first items of `exit_indices`, whose withdrawal delay has passed.
    pub released_exit_count: u64,
    /// The first items of `slashings`, which have paid the correlation penalty.
    pub penalized_count: u64,
    /// The validator at which the next withdrawal of rewards starts.
    pub sweep_index: u64,
    /// The sum of all rises of active validators' effective balances.
    pub recovered_increments: u64,
    pub checkpoint_weights: CheckpointWeights,
}

/// The value of an included bid, which has left its builder's balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, TreeHash)]
pub struct PendingPayment {
    pub slot: Slot,
    pub proposer_index: u64,
    pub builder_index: u64,
    pub value: Gwei,
    /// The increments that voted for the block in its own slot. Not updated once `is_due`.
    pub vote_weight: u64,
    /// Whether the child has built on the payload.
    pub is_due: bool,
}

/// Money that an epoch transition pays, so that a block rehashes no validator's balance.
#[derive(Clone, Debug, Default, Encode, Decode, TreeHash)]
pub struct Escrow {
    /// The fees of operations, by slot of the epoch.
    pub fees: FixedVector<Gwei, U32>,
    /// In slot order: at most those of two epochs, and that of the block before them.
    pub payments: VariableList<PendingPayment, U128>,
}

/// The small fields of the ledger. A state manifest carries them whole.
#[derive(Clone, Debug, Encode, Decode)]
pub struct LedgerFields {
    pub rules: Hashed<Rules>,
    /// The total effective balance of the state's epoch, at least 1.
    pub active_increments: u64,
    pub counters: Hashed<Counters>,
    pub escrow: Hashed<Escrow>,
    /// Version 3 encodes them in a section of their own.
    #[ssz(skip_serializing, skip_deserializing)]
    pub record_epochs: RecordEpochs,
}

/// An item of `accounts`.
#[derive(Clone, Copy, Default, PartialEq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct AccountRow {
    pub balance: Gwei,
    pub nonce: u64,
    pub padding: [u64; 2],
}

/// An item of `slashings`.
#[derive(Clone, Copy, PartialEq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct SlashingRow {
    pub validator_index: u64,
    pub epoch: Epoch,
    /// The stakes of this and all earlier items.
    pub cumulative_increments: u64,
    /// The total effective balance in `epoch`.
    pub active_increments: u64,
}

/// An item of `deposits`.
#[derive(Clone, Copy, PartialEq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct DepositRow {
    pub key: [u8; 48],
    pub proof: [u8; 96],
    pub amount: Gwei,
    /// Of the including block.
    pub slot: Slot,
    pub owner_index: u32,
    pub is_builder: u32,
    pub padding: [u64; 11],
}

impl DepositRow {
    pub fn get_role(&self) -> Role {
        if self.is_builder == 0 { Role::Validator } else { Role::Builder }
    }

    pub fn to_deposit(self) -> Deposit {
        let (key, proof) = (PublicKey(self.key.into()), Signature(self.proof.into()));
        Deposit { key, amount: self.amount, proof }
    }
}

#[derive(Clone)]
pub struct LedgerColumns {
    pub accounts: Column<AccountRow>,
    /// In increments. It caps the effective balance, and rewards above it are withdrawn.
    pub stakes: Column<u16>,
    pub validator_owners: Column<u32>,
    /// Of the validators whose activation is scheduled, which are the first. It never decreases.
    pub activation_epochs: Column<u32>,
    /// In epoch order.
    pub slashings: Column<SlashingRow>,
    pub deposits: Column<DepositRow>,
    pub builder_balances: Column<Gwei>,
    pub builder_owners: Column<u32>,
    /// Zero for a builder that has not exited.
    pub builder_exit_epochs: Column<u32>,
}

impl LedgerColumns {
    pub fn as_trees(&self) -> [&ChunkTree; LEDGER_COLUMN_COUNT] {
        [
            &self.accounts.tree,
            &self.stakes.tree,
            &self.validator_owners.tree,
            &self.activation_epochs.tree,
            &self.slashings.tree,
            &self.deposits.tree,
            &self.builder_balances.tree,
            &self.builder_owners.tree,
            &self.builder_exit_epochs.tree,
        ]
    }

    /// The inverse of `as_trees`.
    pub fn from_trees(trees: [ChunkTree; LEDGER_COLUMN_COUNT]) -> Self {
        let [accounts, stakes, owners, activations, slashings, deposits, builder_trees @ ..] =
            trees;
        let [builder_balances, builder_owners, builder_exit_epochs] = builder_trees;
        Self {
            accounts: accounts.into(),
            stakes: stakes.into(),
            validator_owners: owners.into(),
            activation_epochs: activations.into(),
            slashings: slashings.into(),
            deposits: deposits.into(),
            builder_balances: builder_balances.into(),
            builder_owners: builder_owners.into(),
            builder_exit_epochs: builder_exit_epochs.into(),
        }
    }

    pub fn get_owners(&self, role: Role) -> &Column<u32> {
        match role {
            Role::Validator => &self.validator_owners,
            Role::Builder => &self.builder_owners,
        }
    }
}

#[derive(Clone)]
pub struct Ledger {
    pub fields: LedgerFields,
    pub account_keys: Hashed<KeyList>,
    pub columns: LedgerColumns,
    pub recorded_weights: RecordedWeights,
}

impl LedgerFields {
    pub fn get_rules_summary(&self) -> RulesSummary {
        RulesSummary::new(&self.rules, self.active_increments)
    }

    /// Returns the leaves of the ledger's tree, given those that `self` lacks.
    pub fn get_leaves(
        &self,
        account_keys_root: Root,
        column_roots: [Root; LEDGER_COLUMN_COUNT],
        registry_root: Root,
        differences_root: Option<Root>,
    ) -> [Root; LEDGER_LEAF_COUNT] {
        let mut leaves = [account_keys_root; LEDGER_LEAF_COUNT];
        leaves[1..=LEDGER_COLUMN_COUNT].copy_from_slice(&column_roots);
        leaves[LEDGER_COLUMN_COUNT + 1..].copy_from_slice(&[
            registry_root,
            self.rules.get_root(),
            pack_u64(self.active_increments),
            self.counters.get_root(),
            self.escrow.get_root(),
            differences_root
                .map_or(Root::ZERO, |root| hash_pair(root, self.record_epochs.tree_hash_root())),
        ]);
        leaves
    }
}

impl Ledger {
    pub fn get_parameters(&self) -> &Parameters {
        &self.fields.rules.parameters
    }

    pub fn compute_leaves(&self, registry_root: Root) -> [Root; LEDGER_LEAF_COUNT] {
        let keys_root = self.account_keys.get_root_with(|keys| keys.compute_root(LEDGER_KEYS));
        let column_roots = self.columns.as_trees().map(ChunkTree::get_root);
        let differences_root = self.get_differences_tree().map(ChunkTree::get_root);
        self.fields.get_leaves(keys_root, column_roots, registry_root, differences_root)
    }

    /// Returns `None` before version 3.
    pub fn get_differences_tree(&self) -> Option<&ChunkTree> {
        self.fields.rules.has_recorded_weights().then_some(&self.recorded_weights.differences.tree)
    }

    /// Returns the index of the account of `key`, which starts with a zero balance if it is new.
    pub fn get_or_create_account(&mut self, key: &PublicKey) -> usize {
        self.account_keys.find(key).unwrap_or_else(|| {
            self.account_keys.make_mut().extend([*key]);
            self.columns.accounts.push(AccountRow::default());
            self.account_keys.len().strict_sub(1)
        })
    }

    pub fn credit_account(&mut self, index: usize, amount: Gwei) {
        self.columns
            .accounts
            .update(index, |row| AccountRow { balance: row.balance.strict_add(amount), ..row });
    }

    pub fn credit_builder(&mut self, index: usize, amount: Gwei) {
        self.columns.builder_balances.update(index, |balance| balance.strict_add(amount));
    }

    /// Returns the account index of the owner of a registered validator or builder.
    pub fn find_owner(&self, role: Role, index: usize) -> Option<usize> {
        let owner = self.columns.get_owners(role).get(index);
        (owner != NO_OWNER).then(|| (owner as usize).strict_sub(1))
    }

    pub fn set_owner(&mut self, role: Role, index: usize, account_index: usize) {
        let owners = match role {
            Role::Validator => &mut self.columns.validator_owners,
            Role::Builder => &mut self.columns.builder_owners,
        };
        owners.set(index, (account_index as u32).strict_add(1));
    }

    /// Yields the deposits that are neither registered nor refunded, oldest first.
    pub fn iter_deposit_rows(&self) -> impl Iterator<Item = DepositRow> {
        self.columns.deposits.iter().skip(self.fields.counters.processed_deposit_count as usize)
    }

    /// Yields the keys of the pending deposits of `role` that `owner` has made.
    pub fn iter_pending_keys(
        &self,
        role: Role,
        owner: &PublicKey,
    ) -> impl Iterator<Item = PublicKey> {
        let owner_index = self.account_keys.find(owner);
        let rows = self.iter_deposit_rows();
        rows.filter(move |row| {
            (Some(row.owner_index as usize), row.get_role()) == (owner_index, role)
        })
        .map(|row| PublicKey(row.key.into()))
    }

    pub fn count_deposit_rows(&self) -> usize {
        self.columns
            .deposits
            .len()
            .strict_sub(self.fields.counters.processed_deposit_count as usize)
    }

    /// Returns the finalized epoch from which the stake of an exit or a slashing in `epoch` is free.
    pub fn get_release_epoch(&self, epoch: Epoch) -> Epoch {
        let start_epoch = epoch.max(self.fields.rules.ledger_epoch);
        start_epoch.saturating_add(self.get_parameters().withdrawal_delay_epochs)
    }
}

impl BeaconState {
    /// # Panics
    /// In version 1.
    pub(crate) fn get_ledger(&self) -> &Ledger {
        self.ledger.as_ref().expect("the caller has checked the chain version")
    }

    /// # Panics
    /// In version 1.
    pub(crate) fn get_ledger_mut(&mut self) -> &mut Ledger {
        self.ledger.as_mut().expect("the caller has checked the chain version")
    }

    /// # Panics
    /// In version 1.
    pub(crate) fn get_counters_mut(&mut self) -> &mut Counters {
        self.get_ledger_mut().fields.counters.make_mut()
    }
}
