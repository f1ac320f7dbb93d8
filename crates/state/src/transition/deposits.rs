//! The deposit queue. A key gets its index only once its deposit is finalized, so every branch holds a
//! prefix of the same key lists.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects))]

use std::sync::Arc;

use cassowary_types::*;

use super::proofs::{PossessionClaim, verify_possession_claims};
use crate::column::Column;
use crate::fields::GWEI_PER_INCREMENT;
use crate::ledger::{DepositRow, NO_OWNER};
use crate::{
    BeaconState, LedgerError, MAX_DEPOSITS_PER_EPOCH, MAX_LIST_LENGTH, MAX_PENDING_DEPOSIT_COUNT,
};

#[derive(Clone, Copy)]
pub(super) enum ProofCheck {
    Verified,
    /// Each proof counts as valid. The caller compares the resulting state with a trusted root.
    Assumed,
}

impl BeaconState {
    /// Verifies the proofs of the deposits that the next epoch transition can register, which then
    /// verifies none. It takes about 1 ms for each new one under BLS, so call it on a worker thread.
    pub fn verify_pending_deposits(&self, config: &NetworkConfig) {
        let Some(ledger) = &self.ledger else { return };
        let rows = Vec::from_iter(ledger.iter_deposit_rows().take(MAX_DEPOSITS_PER_EPOCH));
        self.verify_deposit_rows(&rows, config);
        // The first lookup builds the index of the keys.
        rows.first().map(|row| self.find_validator_index(&row.to_deposit().key));
    }

    fn verify_deposit_rows(&self, rows: &[DepositRow], config: &NetworkConfig) -> Vec<bool> {
        let create_claim = |row: &DepositRow| {
            let owner = &self.get_ledger().account_keys[row.owner_index as usize];
            PossessionClaim::new(row.get_role(), &row.to_deposit(), owner, config)
        };
        let claims = Vec::from_iter(rows.iter().map(create_claim));
        verify_possession_claims(&claims, &self.registry, config.signature_scheme)
    }

    /// Returns the number of further deposits that the queue takes.
    pub fn get_deposit_capacity(&self) -> usize {
        let count = self.ledger.as_ref().map_or(0, |ledger| ledger.count_deposit_rows());
        MAX_PENDING_DEPOSIT_COUNT.saturating_sub(count)
    }

    pub(super) fn check_deposit_capacity(&self, action: &Action) -> Result<(), LedgerError> {
        let is_full = action.get_deposits().1.len() > self.get_deposit_capacity();
        if is_full { Err(LedgerError::DepositQueueFull) } else { Ok(()) }
    }

    pub(super) fn queue_deposit(&mut self, role: Role, deposit: &Deposit, owner_index: usize) {
        let row = DepositRow {
            key: deposit.key.0.0,
            proof: deposit.proof.0.0,
            amount: deposit.amount,
            slot: self.fields.slot,
            owner_index: owner_index as u32,
            is_builder: (role == Role::Builder).into(),
            padding: Default::default(),
        };
        self.get_ledger_mut().columns.deposits.push(row);
    }

    /// Registers the oldest finalized deposits, and refunds those with an invalid or a repeated key.
    pub(super) fn process_deposits(&mut self, config: &NetworkConfig, proof_check: ProofCheck) {
        let finalized_slot = get_start_slot(self.fields.finalized_checkpoint.epoch);
        let rows = self.get_ledger().iter_deposit_rows().take(MAX_DEPOSITS_PER_EPOCH);
        let rows = Vec::from_iter(rows.take_while(|row| row.slot <= finalized_slot));
        if rows.is_empty() {
            return;
        }
        let mut new_keys = [Vec::new(), Vec::new()];
        let are_proven = match proof_check {
            ProofCheck::Verified => self.verify_deposit_rows(&rows, config),
            ProofCheck::Assumed => vec![true; rows.len()],
        };
        let keys = Vec::from_iter(rows.iter().map(|row| row.to_deposit().key));
        let old_indices = [Role::Validator, Role::Builder]
            .map(|role| self.registry.get_keys(role).find_all(&keys));
        for (position, (row, is_proven)) in rows.iter().zip(are_proven).enumerate() {
            let (role, key) = (row.get_role(), keys[position]);
            let (old_keys, new_keys) = (self.registry.get_keys(role), &mut new_keys[role as usize]);
            let index = old_keys.len().strict_add(new_keys.len());
            let is_new = !new_keys.contains(&key) && old_indices[role as usize][position].is_none();
            if is_proven && is_new && index < MAX_LIST_LENGTH {
                new_keys.push(key);
                self.push_registry_row(role, row.amount);
                self.get_ledger_mut().set_owner(role, index, row.owner_index as usize);
            } else {
                self.get_ledger_mut().credit_account(row.owner_index as usize, row.amount);
            }
        }
        let [validator_keys, builder_keys] = new_keys;
        self.registry = Arc::new(self.registry.extend(validator_keys, builder_keys));

        // Removing whole chunks leaves the roots of the others valid.
        let ledger = self.get_ledger_mut();
        let processed_count =
            rows.len().strict_add(ledger.fields.counters.processed_deposit_count as usize);
        let chunk_items = Column::<DepositRow>::CHUNK_ITEMS;
        ledger.columns.deposits.remove_first_chunks(processed_count.strict_div(chunk_items));
        self.get_counters_mut().processed_deposit_count =
            processed_count.strict_rem(chunk_items) as u64;
    }

    fn push_registry_row(&mut self, role: Role, balance: Gwei) {
        let columns = &mut self.get_ledger_mut().columns;
        if role == Role::Builder {
            columns.builder_balances.push(balance);
            columns.builder_owners.push(NO_OWNER);
            return columns.builder_exit_epochs.push(0);
        }
        columns.stakes.push((balance / GWEI_PER_INCREMENT) as u16);
        columns.validator_owners.push(NO_OWNER);
        self.columns.balances.push(balance);
        self.columns.effective_balances.push(0);
        self.columns.validator_flags.push(0);
        self.columns.inactivity_scores.push(0);
        if self.get_rules().has_recorded_weights() {
            self.get_ledger_mut().recorded_weights.differences.push([0; 2]);
        }
    }
}
