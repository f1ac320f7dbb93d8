//! The chain builder's operations, for the slot after its head.

use std::ops::Range;

use cassowary_types::*;
use rayon::prelude::*;

use super::{
    ChainBuilder, create_list, derive_account_secret_key, derive_builder_secret_key,
    derive_secret_key,
};
use crate::GWEI_PER_INCREMENT;

/// The epochs for which an operation stays valid.
const VALID_EPOCH_COUNT: Epoch = 64;

impl ChainBuilder {
    pub fn derive_account_key(&self, account_index: u64) -> PublicKey {
        let secret_key = derive_account_secret_key(self.seed, account_index);
        self.config.signature_scheme.derive_public_key(&secret_key)
    }

    fn get_next_block_epoch(&self) -> Epoch {
        get_epoch(self.state.get_slot() + 1)
    }

    /// Returns an unsigned operation with the account's next nonce and the lowest fee.
    pub fn create_operation(&self, account_index: u64, action: Action) -> Operation {
        let (sender, epoch) = (self.derive_account_key(account_index), self.get_next_block_epoch());
        let rules = self.config.schedule.advance_rules(*self.state.get_rules(), epoch);
        Operation {
            sender,
            nonce: self.state.get_account(&sender).map_or(0, |account| account.nonce),
            fee: action.get_min_fee(&rules.parameters),
            last_valid_epoch: epoch + VALID_EPOCH_COUNT,
            action,
        }
    }

    /// Signs any `operation` with the key of an account.
    pub fn sign_as_account(&self, account_index: u64, operation: Operation) -> SignedOperation {
        let secret_key = derive_account_secret_key(self.seed, account_index);
        operation.sign([&secret_key], self.get_next_block_epoch(), &self.config)
    }

    /// Signs the result of `create_operation`.
    pub fn sign_operation(&self, account_index: u64, action: Action) -> SignedOperation {
        self.sign_as_account(account_index, self.create_operation(account_index, action))
    }

    /// Signs `action` with the keys of its subjects.
    pub fn sign_as_subjects(&self, action: Action) -> SignedOperation {
        let subjects = action.get_subjects().into_iter().flat_map(Subjects::iter);
        let keys = Vec::from_iter(subjects.map(|(role, index)| self.derive_key(role, index)));
        let epoch = self.get_next_block_epoch();
        Operation::from_subjects(action, epoch + VALID_EPOCH_COUNT).sign(&keys, epoch, &self.config)
    }

    fn derive_key(&self, role: Role, index: u64) -> SecretKey {
        match role {
            Role::Validator => derive_secret_key(self.seed, index),
            Role::Builder => derive_builder_secret_key(self.seed, index),
        }
    }

    /// Returns the next free index. It assumes that each pending deposit with the key of its future
    /// index is registered, and that every other one is refunded.
    fn find_free_index(&self, role: Role) -> u64 {
        let scheme = self.config.signature_scheme;
        let pending_deposits = self.state.iter_pending_deposits().filter(|it| it.role == role);
        let registered_count = self.state.get_registry().get_keys(role).len() as u64;
        pending_deposits.fold(registered_count, |index, deposit| {
            index
                + u64::from(deposit.key == scheme.derive_public_key(&self.derive_key(role, index)))
        })
    }

    /// Returns deposits for the next `count` validator indices. A block can include one such action.
    pub fn build_deposits(&self, account_index: u64, count: usize, increments: u64) -> Action {
        let first_index = self.find_free_index(Role::Validator);
        self.build_deposits_at(account_index, first_index..first_index + count as u64, increments)
    }

    /// Returns deposits of the keys of the validators with `indices`.
    pub fn build_deposits_at(
        &self,
        account_index: u64,
        indices: Range<u64>,
        increments: u64,
    ) -> Action {
        let (owner, amount) =
            (self.derive_account_key(account_index), increments * GWEI_PER_INCREMENT);
        let deposits = indices.into_par_iter().map(|index| {
            let key = derive_secret_key(self.seed, index);
            Deposit::new(Role::Validator, &key, &owner, amount, &self.config)
        });
        Action::Deposit(Deposits { deposits: create_list(deposits.collect()) })
    }

    /// Returns the registration of the next builder index. A block can include one such action.
    pub fn build_builder_registration(&self, account_index: u64, amount: Gwei) -> Action {
        let key = derive_builder_secret_key(self.seed, self.find_free_index(Role::Builder));
        let owner = self.derive_account_key(account_index);
        Action::RegisterBuilder(Deposit::new(Role::Builder, &key, &owner, amount, &self.config))
    }
}
