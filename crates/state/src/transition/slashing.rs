//! Proposer and attester slashings.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects))]

use cassowary_types::*;

use super::operations::require;
use super::verifier::{SignatureCheck, Verifier};
use crate::fields::{GWEI_PER_INCREMENT, RELEASED, SLASHED};
use crate::participation::FLAG_COUNT;
use crate::{BeaconState, OperationError};

const SLASHING_PENALTY_QUOTIENT: u64 = 32;
const WHISTLEBLOWER_REWARD_QUOTIENT: u64 = 512;

/// Checks that `slashing` proves two blocks for one slot by an unslashed validator.
pub fn check_proposer_slashing<'a>(
    state: &BeaconState,
    slashing: &ProposerSlashing,
    config: &NetworkConfig,
    signature_check: impl Into<SignatureCheck<'a>>,
) -> Result<(), OperationError> {
    let signed_headers = [&slashing.signed_header_1, &slashing.signed_header_2];
    let [first, second] = signed_headers.map(|header| header.message);
    let index = first.proposer_index;
    let is_conflict =
        first.slot == second.slot && index == second.proposer_index && first != second;
    require(is_conflict, OperationError::NoConflict)?;
    let key = state.registry.get_validator_key(index).ok_or(OperationError::UnknownIndex(index))?;
    require(state.is_slashable(index), OperationError::NoSlashableValidator)?;
    let verifier = Verifier { config, check: signature_check.into() };
    let (epoch, verifier) = state.select_evidence_epoch(get_epoch(first.slot), verifier);
    signed_headers.into_iter().try_for_each(|header| {
        let compute_root = || header.message.tree_hash_root();
        verifier.verify([key], Domain::Proposer(epoch), compute_root, &header.signature)
    })
}

/// Checks that `slashing` proves a double or surround vote, and returns the validators that it
/// would newly slash.
pub fn check_attester_slashing<'a>(
    state: &BeaconState,
    slashing: &AttesterSlashing,
    config: &NetworkConfig,
    signature_check: impl Into<SignatureCheck<'a>>,
) -> Result<Vec<ValidatorIndex>, OperationError> {
    let (first, second) = (&slashing.attestation_1, &slashing.attestation_2);
    require(first.data.is_slashable_with(&second.data), OperationError::NoConflict)?;
    let verifier = Verifier { config, check: signature_check.into() };
    state.check_indexed_attestation(first, verifier)?;
    state.check_indexed_attestation(second, verifier)?;
    let slashable_indices: Vec<_> = (first.attesting_indices.iter())
        .filter(|index| second.attesting_indices.binary_search(index).is_ok())
        .filter(|index| state.is_slashable(**index))
        .map(|index| *index as ValidatorIndex)
        .collect();
    require(!slashable_indices.is_empty(), OperationError::NoSlashableValidator)?;
    Ok(slashable_indices)
}

impl BeaconState {
    /// Returns whether validator `index` has been activated, is not slashed, and still has its stake.
    pub fn is_slashable(&self, index: u64) -> bool {
        index < self.get_activated_count() as u64
            && self.columns.validator_flags.get(index as usize) & (SLASHED | RELEASED) == 0
    }

    /// Returns the epoch whose domain applies to evidence that names `epoch`. It is never a later one than
    /// the state's, so that a block's validity depends on no future upgrade. A caller that skips signatures
    /// may have verified them in the domain of `epoch`, so they are checked if that differs.
    fn select_evidence_epoch<'a>(
        &self,
        epoch: Epoch,
        verifier: Verifier<'a>,
    ) -> (Epoch, Verifier<'a>) {
        let next_upgrade = verifier.config.schedule.get_next_upgrade(self.get_epoch());
        let check = match next_upgrade.is_some_and(|upgrade| upgrade.epoch <= epoch) {
            true => SignatureCheck::Immediate,
            false => verifier.check,
        };
        (epoch.min(self.get_epoch()), Verifier { check, ..verifier })
    }

    fn check_indexed_attestation(
        &self,
        attestation: &IndexedAttestation,
        verifier: Verifier,
    ) -> Result<(), OperationError> {
        let indices = &attestation.attesting_indices;
        let last_index = *indices.last().ok_or(OperationError::InvalidIndices)?;
        require(indices.is_sorted_by(|left, right| left < right), OperationError::InvalidIndices)?;
        let validator_keys = self.registry.get_validator_keys();
        let is_registered = last_index < validator_keys.len() as u64;
        require(is_registered, OperationError::UnknownIndex(last_index))?;
        let signers = indices.iter().map(|index| *index as ValidatorIndex);
        let compute_root = || attestation.data.tree_hash_root();
        let (epoch, verifier) = self.select_evidence_epoch(attestation.data.target.epoch, verifier);
        let (domain, signature) = (Domain::Attester(epoch), &attestation.signature);
        verifier.verify_validators(&self.registry, signers, domain, compute_root, signature)
    }

    pub(super) fn process_proposer_slashing(
        &mut self,
        slashing: &ProposerSlashing,
        verifier: Verifier,
    ) -> Result<(), OperationError> {
        check_proposer_slashing(self, slashing, verifier.config, verifier.check)?;
        self.slash_validator(slashing.signed_header_1.message.proposer_index as ValidatorIndex)
    }

    pub(super) fn process_attester_slashing(
        &mut self,
        slashing: &AttesterSlashing,
        verifier: Verifier,
    ) -> Result<(), OperationError> {
        check_attester_slashing(self, slashing, verifier.config, verifier.check)?
            .into_iter()
            .try_for_each(|index| self.slash_validator(index))
    }

    fn slash_validator(&mut self, validator_index: ValidatorIndex) -> Result<(), OperationError> {
        let index = validator_index as usize;
        let weight = self.get_increments(index);
        for epoch in self.get_epoch().saturating_sub(1)..=self.get_epoch() {
            let assignment = self.get_shuffling(epoch)?.find_assignment(validator_index);
            let Some((slot, position)) = assignment else { continue };
            for flag in 0..FLAG_COUNT {
                if self.get_participation(epoch).has_flag(slot, flag, position) {
                    let flag_weights = self.get_flag_weights_mut(epoch);
                    flag_weights[flag] = flag_weights[flag].strict_sub(weight);
                }
            }
        }
        self.initiate_exit(index);
        self.add_validator_flags(index, SLASHED);
        self.has_slashed_weight = true;
        let increments = self.get_slashable_increments(index);
        self.record_slashing(index, increments);
        let stake = increments.strict_mul(GWEI_PER_INCREMENT);
        self.change_balance(index, ((stake / SLASHING_PENALTY_QUOTIENT) as i64).strict_neg());
        self.add_proposer_reward(stake / WHISTLEBLOWER_REWARD_QUOTIENT);
        Ok(())
    }
}
