//! Inclusion of committee votes.

use cassowary_types::*;

use super::operations::{require, require_field};
use super::rewards::FLAG_SHARES;
use super::verifier::{SignatureCheck, Verifier};
use crate::participation::{FLAG_COUNT, HEAD_FLAG, Participation, SOURCE_FLAG, TARGET_FLAG};
use crate::{BeaconState, OperationError, StateError};

/// The largest inclusion delay that earns the source flag: the square root of an epoch.
const MAX_SOURCE_DELAY: u64 = 5;

/// Checks that a block at `state`'s slot may include `attestation`. Its block and target roots may
/// be unknown to the state; they then earn no flag.
pub fn check_attestation<'a>(
    state: &BeaconState,
    attestation: &Attestation,
    config: &NetworkConfig,
    signature_check: impl Into<SignatureCheck<'a>>,
) -> Result<(), OperationError> {
    let data = &attestation.data;
    require_field(data.slot < state.get_slot(), "slot")?;
    require_field(data.target.epoch == get_epoch(data.slot), "target.epoch")?;
    require_field(data.source == state.get_vote_source(data.target.epoch)?, "source")?;
    let is_vote_in_block_slot = data.beacon_block_root == state.get_block_root_entry(data.slot)
        && (data.slot == 0 || data.beacon_block_root != state.get_block_root_entry(data.slot - 1));
    require_field(!(is_vote_in_block_slot && data.payload_present), "payload_present")?;

    let committee = state.get_committee(data.slot)?;
    let members = &*committee;
    let has_signer = !attestation.aggregation_bits.is_zero();
    require(has_signer && attestation.fits_committee(members.len()), OperationError::InvalidBits)?;
    let verifier = Verifier { config, check: signature_check.into() };
    let compute_root = || data.tree_hash_root();
    let (domain, signature) = (Domain::for_vote(data), &attestation.signature);
    if !matches!(verifier.check, SignatureCheck::Skipped)
        && let Some(keys) = state.subtract_absent_keys(attestation, config.signature_scheme)
    {
        return verifier.verify(&keys, domain, compute_root, signature);
    }
    let bits = (attestation.first_position as usize, attestation.aggregation_bits.as_slice());
    verifier.verify_members(&state.registry, (&committee, bits), domain, compute_root, signature)
}

/// Returns those of `signers`, which are committee positions, for whom including a vote with `data`
/// at `state`'s slot would set a new participation flag. It is empty if the slot, target epoch or
/// source of `data` is invalid, or a signer is outside the committee.
pub fn find_new_participants(
    state: &BeaconState,
    data: &AttestationData,
    signers: &PositionSet,
) -> PositionSet {
    let epoch = get_epoch(data.slot);
    let is_includable = data.slot < state.get_slot()
        && data.target.epoch == epoch
        && state.get_vote_source(epoch) == Ok(data.source)
        && state.get_shuffling(epoch).is_ok_and(|shuffling| {
            let committee_size = shuffling.get_committee_size(data.slot);
            signers.get_bounds().is_some_and(|(_, highest)| highest < committee_size)
        });
    if !is_includable {
        return PositionSet::default();
    }
    // The head flag is earned only with the other two, so it adds no participant.
    let flags = state.get_earned_flags(data, PayloadStatus::Empty);
    let participation = state.get_participation(epoch);
    signers.filter_words(|index| {
        let earned_flags = [SOURCE_FLAG, TARGET_FLAG].into_iter().filter(|flag| flags[*flag]);
        earned_flags.fold(0, |mask, flag| mask | !participation.get_word(data.slot, flag, index))
    })
}

/// Returns the signers as words of committee positions, counted from position 0.
fn align_bits(attestation: &Attestation) -> Vec<u64> {
    let bits = attestation.aggregation_bits.as_slice();
    let signers = PositionSet::from_bytes(attestation.first_position as usize, bits);
    (0..signers.get_word_range().end).map(|index| signers.get_word(index)).collect()
}

impl BeaconState {
    /// Returns whether the chain has included, and rewarded, a vote of the member at `position` of
    /// the committee of `slot`, which must lie in the current or the previous epoch.
    pub fn has_included_vote(&self, slot: u64, position: usize) -> bool {
        let participation = self.get_participation(cassowary_types::get_epoch(slot));
        (0..FLAG_COUNT).any(|flag| participation.has_flag(slot, flag, position))
    }

    /// `epoch` is the current or the previous epoch.
    pub(super) fn get_participation(&self, epoch: Epoch) -> &Participation {
        if epoch == self.get_epoch() {
            &self.columns.current_participation
        } else {
            &self.columns.previous_participation
        }
    }

    /// `epoch` is the current or the previous epoch.
    pub(super) fn get_flag_weights_mut(&mut self, epoch: Epoch) -> &mut [u64] {
        let is_current = epoch == self.get_epoch();
        let weights = self.fields.flag_weights.make_mut();
        if is_current { &mut weights.current_epoch } else { &mut weights.previous_epoch }
    }

    /// `parent_status` is the branch that the including block extends.
    fn get_earned_flags(
        &self,
        data: &AttestationData,
        parent_status: PayloadStatus,
    ) -> [bool; FLAG_COUNT] {
        let delay = self.fields.slot - data.slot;
        let has_target =
            data.target.root == self.get_block_root_entry(get_start_slot(data.target.epoch));
        // With a delay of 1, the correct head is the parent of the including block.
        let expects_payload = parent_status == PayloadStatus::Full
            && self.fields.latest_block_header.slot < data.slot;
        let mut flags = [false; FLAG_COUNT];
        flags[SOURCE_FLAG] = delay <= MAX_SOURCE_DELAY;
        flags[TARGET_FLAG] = has_target;
        flags[HEAD_FLAG] = has_target
            && delay == 1
            && data.beacon_block_root == self.get_block_root_entry(data.slot)
            && data.payload_present == expects_payload;
        flags
    }

    pub(super) fn process_attestation(
        &mut self,
        attestation: &Attestation,
        parent_status: PayloadStatus,
        verifier: Verifier,
    ) -> Result<(), OperationError> {
        check_attestation(self, attestation, verifier.config, verifier.check)?;
        let data = &attestation.data;
        let committee = self.get_committee(data.slot)?;
        let flags = self.get_earned_flags(data, parent_status);
        let signer_words = align_bits(attestation);
        // The flags usually gain the same validators, who are then weighed once.
        let (mut weighed_words, mut weight) = (Vec::new(), 0);
        let mut weighted_shares = 0;
        for flag in (0..FLAG_COUNT).filter(|flag| flags[*flag]) {
            let participation = match data.target.epoch == self.get_epoch() {
                true => &mut self.columns.current_participation,
                false => &mut self.columns.previous_participation,
            };
            let new_words = participation.add_flag(data.slot, flag, &signer_words);
            if new_words != weighed_words {
                weight = self.weigh_members((data.slot, &committee), &new_words)?;
                weighed_words = new_words;
            }
            self.get_flag_weights_mut(data.target.epoch)[flag] += weight;
            if flag == TARGET_FLAG {
                self.add_payment_votes(data, weight);
            }
            weighted_shares += weight * FLAG_SHARES[flag];
        }
        self.reward_vote_inclusion(weighted_shares);
        Ok(())
    }

    /// Returns the unslashed weight at `position_words` of the committee of `slot`. Each member's weight is a cache
    /// miss, so for most of a committee it subtracts the others from the total.
    fn weigh_members(
        &self,
        (slot, members): (Slot, &[ValidatorIndex]),
        position_words: &[u64],
    ) -> Result<u64, StateError> {
        let count: u32 = position_words.iter().map(|word| word.count_ones()).sum();
        if self.has_slashed_weight
            || get_epoch(slot) != self.get_epoch()
            || count as usize <= members.len() / 2
        {
            return Ok(self.sum_unslashed_weights(members, position_words));
        }
        let (shuffling, weights) =
            (self.get_shuffling(self.get_epoch())?, &self.columns.effective_balances);
        let total_weight = self.get_stake_index().get_committee_weight(weights, &shuffling, slot);
        let other_words = Vec::from_iter(members.chunks(64).enumerate().map(|(index, members)| {
            !position_words.get(index).unwrap_or(&0) & u64::MAX >> (64 - members.len())
        }));
        Ok(total_weight - self.sum_unslashed_weights(members, &other_words))
    }

    fn sum_unslashed_weights(&self, members: &[ValidatorIndex], position_words: &[u64]) -> u64 {
        iter_set_bits(bytemuck::cast_slice(position_words))
            .map(|position| members[position] as usize)
            .filter(|index| !(self.has_slashed_weight && self.is_slashed(*index)))
            .map(|index| u64::from(self.columns.effective_balances.get(index)))
            .sum()
    }
}
