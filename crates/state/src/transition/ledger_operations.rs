//! The operations of version 2: their checks, their effects and their selection for a block.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects))]

use std::collections::HashSet;

use cassowary_types::constants::{MaxDeposits, MaxOperations, MaxSubjects};
use cassowary_types::*;
use typenum::Unsigned;

use super::proofs::{PossessionClaim, verify_possession_claims};
use super::verifier::{SignatureCheck, Verifier};
use crate::fields::*;
use crate::ledger::{AccountRow, Ledger};
use crate::{BeaconState, BlockError, LedgerError, MAX_LIST_LENGTH};

fn require(condition: bool, error: LedgerError) -> Result<(), LedgerError> {
    if condition { Ok(()) } else { Err(error) }
}

/// Checks what depends on no state.
fn check_form(operation: &Operation) -> Result<(), LedgerError> {
    let Operation { nonce, fee, action, .. } = operation;
    let require_form = |condition, rule| require(condition, LedgerError::Malformed(rule));
    if operation.is_signed_by_subjects() {
        require_form(action.get_subjects().is_some(), "the action needs a sender")?;
        require_form(*nonce == 0 && *fee == 0, "nonce and fee must be 0 without a sender")?;
    }
    if let Some(subjects) = action.get_subjects() {
        let lists = [&subjects.validator_indices, &subjects.builder_indices];
        let is_increasing = lists.iter().all(|it| it.is_sorted_by(|left, right| left < right));
        require_form(is_increasing, "indices must be strictly increasing")?;
        let count = action.count_subjects();
        require((1..=MaxSubjects::USIZE).contains(&count), LedgerError::SubjectCount(count))?;
    }
    match action {
        Action::Transfer(Transfer { recipient, amount }) => {
            require_form(*amount > 0, "amount must not be 0")?;
            require(!recipient.0.is_zero(), LedgerError::InvalidKey(*recipient))
        }
        Action::TopUpBuilder(top_up) => require_form(top_up.amount > 0, "amount must not be 0"),
        Action::Deposit(Deposits { deposits }) => {
            require_form(!deposits.is_empty(), "deposits must not be empty")?;
            deposits.iter().try_for_each(|&Deposit { amount, .. }| {
                let range = MIN_STAKE_INCREMENTS..=MAX_EFFECTIVE_INCREMENTS;
                let is_whole = amount.is_multiple_of(GWEI_PER_INCREMENT);
                let is_in_range = range.contains(&(amount / GWEI_PER_INCREMENT));
                require(is_whole && is_in_range, LedgerError::InvalidStake(amount))
            })
        }
        Action::SetOwner(OwnerChange { owner, .. }) => {
            require_form(operation.is_signed_by_subjects(), "set_owner must have no sender")?;
            require(!owner.0.is_zero(), LedgerError::InvalidKey(*owner))
        }
        Action::RegisterBuilder(_) | Action::Exit(_) => Ok(()),
    }
}

/// Checks all but the signatures of `operation` against `state`. It accepts a nonce above the
/// account's, which a block cannot include yet.
pub fn check_operation(state: &BeaconState, operation: &Operation) -> Result<(), LedgerError> {
    state.validate_operation(operation).map(drop)
}

/// Checks an operation for a pool, like `check_operation`, and verifies its signature. It also refuses
/// what a block may include but would lose the sender money: a recipient that is no valid key, or a
/// deposit that would be refunded. What it has verified is not verified again by any state.
pub fn admit_operation(
    state: &BeaconState,
    operation: &SignedOperation,
    config: &NetworkConfig,
) -> Result<(), LedgerError> {
    let SignedOperation { message, .. } = operation;
    check_operation(state, message)?;
    let (role, deposits) = message.action.get_deposits();
    for (position, Deposit { key, .. }) in deposits.iter().enumerate() {
        let is_repeated = deposits[..position].iter().any(|earlier| earlier.key == *key)
            || state.registry.get_keys(role).find(key).is_some();
        require(!is_repeated, LedgerError::RepeatedKey(*key))?;
    }
    if let Action::Transfer(Transfer { recipient: key, .. })
    | Action::SetOwner(OwnerChange { owner: key, .. }) = &message.action
    {
        require(config.signature_scheme.is_valid_key(key), LedgerError::InvalidKey(*key))?;
    }
    let verifier = Verifier { config, check: SignatureCheck::Immediate };
    state.verify_operation_signature(operation, verifier)?;
    // After the signature, since it reads the whole queue. Another owner's deposit can have an invalid proof.
    if !deposits.is_empty() {
        let keys = HashSet::<_>::from_iter(deposits.iter().map(|deposit| deposit.key));
        let mut pending_keys = state.get_ledger().iter_pending_keys(role, &message.sender);
        if let Some(key) = pending_keys.find(|key| keys.contains(key)) {
            return Err(LedgerError::RepeatedKey(key));
        }
    }
    let claims = PossessionClaim::from_operation(message, config);
    let results = verify_possession_claims(&claims, &state.registry, config.signature_scheme);
    let unproven = deposits.iter().zip(results).find(|(_, is_proven)| !is_proven);
    unproven.map_or(Ok(()), |(deposit, _)| Err(LedgerError::InvalidProof(deposit.key)))
}

/// What a block's operations have used of its limits.
#[derive(Clone, Copy, Default)]
struct BlockUsage {
    deposit_count: usize,
    subject_count: usize,
}

impl BlockUsage {
    fn add_action(self, action: &Action) -> Result<Self, LedgerError> {
        let deposit_count = self.deposit_count.strict_add(action.get_deposits().1.len());
        let subject_count = self.subject_count.strict_add(action.count_subjects());
        let fits = deposit_count <= MaxDeposits::USIZE && subject_count <= MaxSubjects::USIZE;
        require(fits, LedgerError::BlockLimit)?;
        Ok(Self { deposit_count, subject_count })
    }
}

/// Returns those of `candidates` that a block at `state`'s slot can include, in their order. The result
/// is valid with any bid and any slashings.
pub fn select_operations<'a>(
    state: &BeaconState,
    candidates: impl IntoIterator<Item = &'a SignedOperation>,
    config: &NetworkConfig,
) -> OperationList {
    let verifier = Verifier { config, check: SignatureCheck::Immediate };
    let (mut state, mut usage) = (state.clone(), BlockUsage::default());
    let selected = (candidates.into_iter())
        .filter(|operation| {
            // An honest proposer keeps to the queue's limit also where that is no rule.
            state.check_deposit_capacity(&operation.message.action).is_ok()
                && state.process_operation(operation, &mut usage, verifier).is_ok()
        })
        .take(MaxOperations::USIZE);
    OperationList::new(selected.cloned().collect()).expect("take enforces the limit")
}

/// The account that sends an operation, and what that costs it.
struct Debit {
    account_index: usize,
    cost: Gwei,
}

impl Ledger {
    fn check_sender(&self, operation: &Operation) -> Result<Debit, LedgerError> {
        let Operation { sender, nonce, fee, .. } = *operation;
        let parameters = self.get_parameters();
        let account_index =
            self.account_keys.find(&sender).ok_or(LedgerError::UnknownAccount(sender))?;
        let account = self.columns.accounts.get(account_index);
        require(nonce >= account.nonce, LedgerError::UsedNonce { nonce, expected: account.nonce })?;
        let min_fee = operation.get_min_fee(parameters);
        require(fee >= min_fee, LedgerError::FeeTooLow { fee, min_fee })?;
        let cost = (operation.compute_cost(parameters))
            .ok_or(LedgerError::Malformed("the sum of fee and amounts overflows"))?;
        let spendable = account.balance.saturating_sub(parameters.min_account_balance);
        require(cost <= spendable, LedgerError::InsufficientBalance { cost, spendable })?;
        Ok(Debit { account_index, cost })
    }

    fn check_account_capacity(&self) -> Result<(), LedgerError> {
        require(self.account_keys.len() < MAX_LIST_LENGTH, LedgerError::AccountLimit)
    }
}

impl BeaconState {
    /// Returns `None` for an operation that its subjects sign.
    fn validate_operation(&self, operation: &Operation) -> Result<Option<Debit>, LedgerError> {
        check_form(operation)?;
        let ledger = self.ledger.as_ref().ok_or(LedgerError::Version1)?;
        let (last_valid_epoch, epoch) = (operation.last_valid_epoch, self.get_epoch());
        require(epoch <= last_valid_epoch, LedgerError::Expired { last_valid_epoch, epoch })?;
        let has_sender = !operation.is_signed_by_subjects();
        let debit = has_sender.then(|| ledger.check_sender(operation)).transpose()?;
        match &operation.action {
            &Action::Transfer(Transfer { recipient, amount }) => {
                let minimum = ledger.get_parameters().min_account_balance;
                let is_funded = amount >= minimum || ledger.account_keys.find(&recipient).is_some();
                require(is_funded, LedgerError::BelowMinimumBalance { amount, minimum })?;
                ledger.check_account_capacity()?;
            }
            Action::TopUpBuilder(top_up) => {
                self.check_active(Role::Builder, top_up.builder_index)?
            }
            Action::Exit(subjects) => {
                self.check_exit(subjects, debit.as_ref().map(|debit| debit.account_index))?;
            }
            Action::SetOwner(OwnerChange { subjects, .. }) => {
                for (role, index) in subjects.iter() {
                    self.check_registered(role, index)?;
                    let has_owner = ledger.find_owner(role, index as usize).is_some();
                    require(!has_owner, LedgerError::HasOwner { role, index })?;
                }
                ledger.check_account_capacity()?;
            }
            Action::Deposit(_) | Action::RegisterBuilder(_) => {}
        }
        Ok(debit)
    }

    fn check_registered(&self, role: Role, index: u64) -> Result<(), LedgerError> {
        require(
            self.registry.get_key(role, index).is_some(),
            LedgerError::UnknownIndex { role, index },
        )
    }

    fn check_active(&self, role: Role, index: u64) -> Result<(), LedgerError> {
        self.check_registered(role, index)?;
        let is_exiting = match role {
            Role::Validator => {
                self.columns.validator_flags.get(index as usize) & EXIT_INITIATED != 0
            }
            Role::Builder => self.get_max_bid_value(index).is_none(),
        };
        require(!is_exiting, LedgerError::AlreadyExiting { role, index })
    }

    /// It passes over subjects that are already exiting, so that a leaked key cannot invalidate its owner's
    /// operation by exiting first. At least one must be new.
    fn check_exit(&self, subjects: &Subjects, sender: Option<usize>) -> Result<(), LedgerError> {
        let (mut first_error, mut new_counts) = (None, [0_usize; 2]);
        let activated_count = self.get_activated_count();
        for (role, index) in subjects.iter() {
            self.check_registered(role, index)?;
            let owner = self.get_ledger().find_owner(role, index as usize);
            require(sender.is_none() || sender == owner, LedgerError::NotOwner { role, index })?;
            let is_activated = role == Role::Builder || index < activated_count as u64;
            require(is_activated, LedgerError::NotActivated(index))?;
            match self.check_active(role, index) {
                Ok(()) => new_counts[role as usize] = new_counts[role as usize].strict_add(1),
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        match (new_counts, first_error) {
            ([0, 0], Some(error)) => Err(error),
            ([0, _], _) => Ok(()),
            ([validator_count, _], _) => {
                let exit_count = self.columns.exit_indices.len().strict_add(validator_count);
                require(exit_count < activated_count, LedgerError::LastValidator)
            }
        }
    }

    pub(super) fn process_operations(
        &mut self,
        operations: &[SignedOperation],
        verifier: Verifier,
    ) -> Result<(), BlockError> {
        let mut usage = BlockUsage::default();
        operations.iter().enumerate().try_for_each(|(position, operation)| {
            self.process_operation(operation, &mut usage, verifier)
                .map_err(|cause| BlockError::Ledger { position, cause })
        })
    }

    /// Changes nothing on error.
    fn process_operation(
        &mut self,
        signed_operation: &SignedOperation,
        usage: &mut BlockUsage,
        verifier: Verifier,
    ) -> Result<(), LedgerError> {
        let operation = &signed_operation.message;
        let new_usage = usage.add_action(&operation.action)?;
        let debit = self.validate_operation(operation)?;
        // Like the block's limits, this keeps an operation waiting in the pools and does not drop it.
        if self.get_rules().has_deposit_limit() {
            self.check_deposit_capacity(&operation.action)?;
        }
        if let Some(Debit { account_index, .. }) = debit {
            let (nonce, accounts) = (operation.nonce, &self.get_ledger().columns.accounts);
            let expected = accounts.get(account_index).nonce;
            require(nonce == expected, LedgerError::FutureNonce { nonce, expected })?;
        }
        self.verify_operation_signature(signed_operation, verifier)?;

        *usage = new_usage;
        if let Some(Debit { account_index, cost }) = debit {
            self.get_ledger_mut().columns.accounts.update(account_index, |row| AccountRow {
                balance: row.balance.strict_sub(cost),
                nonce: row.nonce.strict_add(1),
                ..row
            });
            self.collect_fee(operation.fee);
            let (role, deposits) = operation.action.get_deposits();
            deposits.iter().for_each(|deposit| self.queue_deposit(role, deposit, account_index));
        }
        self.apply_action(&operation.action);
        Ok(())
    }

    /// The sender has paid, and its deposits are queued.
    fn apply_action(&mut self, action: &Action) {
        let next_epoch = (self.get_epoch() as u32).strict_add(1);
        let ledger = self.get_ledger_mut();
        match action {
            Action::Transfer(Transfer { recipient, amount }) => {
                let account_index = ledger.get_or_create_account(recipient);
                ledger.credit_account(account_index, *amount);
            }
            Action::Deposit(_) => {}
            Action::RegisterBuilder(_) => {
                let fee = ledger.get_parameters().builder_registration_fee;
                self.record_issuance(0, fee);
            }
            Action::TopUpBuilder(TopUp { builder_index, amount }) => {
                ledger.credit_builder(*builder_index as usize, *amount);
            }
            Action::Exit(Subjects { validator_indices, builder_indices }) => {
                for index in builder_indices {
                    let keep_earlier = |epoch| if epoch == 0 { next_epoch } else { epoch };
                    ledger.columns.builder_exit_epochs.update(*index as usize, keep_earlier);
                }
                validator_indices.iter().for_each(|index| self.initiate_exit(*index as usize));
            }
            Action::SetOwner(OwnerChange { owner, subjects }) => {
                let account_index = ledger.get_or_create_account(owner);
                for (role, index) in subjects.iter() {
                    ledger.set_owner(role, index as usize, account_index);
                }
            }
        }
    }
}
