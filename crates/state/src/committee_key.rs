//! Aggregate keys of whole committees. With one, verifying a block's votes reads the keys of the few
//! absent members and not those of the many signers. Under BLS only forward sync uses them, since
//! `AggregateBatch` verifies a live block's votes from the parts that gossip has brought.

use std::collections::VecDeque;

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    Attestation, PublicKey, Root, SignatureScheme, Slot, get_epoch, get_start_slot,
};
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::{BeaconState, MAX_CACHED_COMMITTEE_KEY_COUNT, StateError};

/// By shuffling identifier and slot, newest first. A committee whose keys have no sum has `None`.
pub(crate) type CommitteeKeys = Mutex<VecDeque<((Root, Slot), Option<PublicKey>)>>;

impl BeaconState {
    /// Caches the aggregate key of the committee of `slot`, for every state with that committee.
    pub fn prepare_committee_key(
        &self,
        slot: Slot,
        scheme: SignatureScheme,
    ) -> Result<(), StateError> {
        if scheme == SignatureScheme::Bls {
            return Ok(());
        }
        let shuffling = self.get_shuffling(get_epoch(slot))?;
        let committee = shuffling.get_committee(slot);
        let keys = self.registry.iter_validator_keys(committee.iter().copied());
        if let Some(key) = scheme.aggregate_keys(keys) {
            self.record_committee_key((shuffling.get_id(), slot), Some(key));
        }
        Ok(())
    }

    fn record_committee_key(&self, id: (Root, Slot), key: Option<PublicKey>) {
        let mut entries = self.registry.caches.committee_keys.lock();
        entries.truncate(MAX_CACHED_COMMITTEE_KEY_COUNT - 1);
        entries.push_front((id, key));
    }

    /// Caches the keys of all committees of the state's epoch and the next, unless the former are cached. It adds each
    /// validator's key once and not twice: to the sum of those with the same committee in both epochs.
    pub(crate) fn prepare_committee_keys_of_two_epochs(&self, scheme: SignatureScheme) {
        /// The committee offset of a validator that is inactive in an epoch.
        const INACTIVE: usize = SLOTS_PER_EPOCH as usize;
        const OFFSET_COUNT: usize = INACTIVE + 1;
        let epoch = self.get_epoch();
        let [Ok(current), Ok(next)] = [epoch, epoch + 1].map(|it| self.get_shuffling(it)) else {
            return;
        };
        if self.registry.caches.committee_keys.lock().iter().any(|it| it.0.0 == current.get_id()) {
            return;
        }
        let mut offsets = vec![[INACTIVE as u8; 2]; self.get_validator_count()];
        for (column, shuffling) in [&current, &next].into_iter().enumerate() {
            for offset in 0..SLOTS_PER_EPOCH {
                for index in shuffling.get_committee(offset).iter() {
                    offsets[*index as usize][column] = offset as u8;
                }
            }
        }
        let mut groups = vec![Vec::new(); OFFSET_COUNT * OFFSET_COUNT];
        for (index, offsets) in (0..).zip(offsets).filter(|it| it.1 != [INACTIVE as u8; 2]) {
            groups[usize::from(offsets[0]) * OFFSET_COUNT + usize::from(offsets[1])].push(index);
        }
        // An empty group has no term, and one without a sum has the term `None`.
        let terms = Vec::from_par_iter(groups.into_par_iter().map(|indices| {
            let keys = self.registry.iter_validator_keys(indices.iter().copied());
            (!indices.is_empty()).then(|| scheme.aggregate_keys(keys))
        }));
        for (shuffling, offset_stride, term_stride) in
            [(current, OFFSET_COUNT, 1), (next, 1, OFFSET_COUNT)]
        {
            let keys = Vec::from_par_iter((0..INACTIVE).into_par_iter().map(|offset| {
                let terms = terms[offset * offset_stride..].iter().step_by(term_stride);
                let terms: Option<Vec<_>> = terms.take(OFFSET_COUNT).flatten().copied().collect();
                scheme.aggregate_keys(&terms?)
            }));
            for (slot, key) in (get_start_slot(shuffling.get_epoch())..).zip(keys) {
                self.record_committee_key((shuffling.get_id(), slot), key);
            }
        }
    }

    /// Returns at most two keys whose sum is that of the signers of `attestation`, which fits its committee.
    /// Returns `None` if the committee's key is not cached, or most members are absent.
    pub(crate) fn subtract_absent_keys(
        &self,
        attestation: &Attestation,
        scheme: SignatureScheme,
    ) -> Option<Vec<PublicKey>> {
        let (slot, bits) = (attestation.data.slot, &attestation.aggregation_bits);
        let shuffling = self.get_shuffling(get_epoch(slot)).ok()?;
        if bits.num_set_bits() <= shuffling.get_committee_size(slot) / 2 {
            return None;
        }
        let id = (shuffling.get_id(), slot);
        let key = self.registry.caches.committee_keys.lock().iter().find(|it| it.0 == id)?.1?;
        let committee = shuffling.get_committee(slot);
        let (before, rest) = committee.split_at_checked(attestation.first_position as usize)?;
        let (covered, after) = rest.split_at(bits.len().min(rest.len()));
        let absent_bits: Vec<u8> = bits.as_slice().iter().map(|byte| !byte).collect();
        let absent_members = cassowary_types::iter_set_bits(&absent_bits)
            .filter_map(|index| covered.get(index))
            .chain(before)
            .chain(after);
        let mut absent_members = absent_members.copied().peekable();
        if absent_members.peek().is_none() {
            return Some(vec![key]);
        }
        let absent_key =
            scheme.aggregate_keys(self.registry.iter_validator_keys(absent_members))?;
        Some(vec![key, scheme.negate_key(&absent_key)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        BlockOptions, ChainBuilder, GenesisOptions, OperationError, check_attestation,
        process_slots,
    };

    #[test]
    fn keys_of_two_epochs_are_those_of_their_committees_across_an_exit() {
        for scheme in [SignatureScheme::StandIn, SignatureScheme::Bls] {
            let options = GenesisOptions {
                validator_count: 300,
                signature_scheme: scheme,
                ..Default::default()
            };
            let mut builder = ChainBuilder::with_options(&options);
            let attester_slashings = vec![builder.build_attester_slashing(&[2, 7])];
            builder
                .build_block(&BlockOptions { attester_slashings, ..Default::default() })
                .unwrap();
            let (mut state, mut has_exit) = ((**builder.get_state()).clone(), false);
            while !has_exit {
                state.registry.caches.committee_keys.lock().clear();
                state.prepare_committee_keys_of_two_epochs(scheme);
                let entries = state.registry.caches.committee_keys.lock().clone();
                assert_eq!(entries.len() as u64, 2 * SLOTS_PER_EPOCH);
                for ((id, slot), key) in entries {
                    assert_eq!(id, state.get_shuffling(get_epoch(slot)).unwrap().get_id());
                    let committee =
                        state.get_shuffling(get_epoch(slot)).unwrap().get_committee(slot);
                    let keys = state.registry.iter_validator_keys(committee.iter().copied());
                    assert_eq!(key.unwrap(), scheme.aggregate_keys(keys).unwrap(), "slot {slot}");
                }
                let next_epoch = state.get_epoch() + 1;
                has_exit = state.get_shuffling(next_epoch).unwrap().get_active_count() < 300;
                assert!(next_epoch < 16, "no validator has exited");
                // An exit waits for finality.
                while builder.get_state().get_epoch() < next_epoch {
                    builder.build_unsigned_block(&BlockOptions::default()).unwrap();
                }
                state = (**builder.get_state()).clone();
            }
        }
    }

    #[test]
    fn the_difference_is_the_key_of_exactly_the_signers() {
        let mut builder = ChainBuilder::new(3, 3210);
        builder.build_blocks(1).unwrap();
        let (config, mut state) = (builder.get_config(), (**builder.get_state()).clone());
        let scheme = config.signature_scheme;
        process_slots(&mut state, 2, config).unwrap();
        state.prepare_committee_key(1, scheme).unwrap();
        let committee = state.get_committee(1).unwrap();
        for (positions, modulus) in [(0..100, 101), (0..100, 7), (11..100, 9), (3..77, 101)] {
            let signers: Vec<_> = (positions.filter(|position| (position + 1) % modulus != 0))
                .map(|position| committee[position])
                .collect();
            let mut vote =
                builder.build_attestation(1, false, |index| signers.contains(&index)).unwrap();
            let difference = state.subtract_absent_keys(&vote, scheme).unwrap();
            let signer_keys = state.registry.iter_validator_keys(signers.iter().copied());
            assert_eq!(scheme.aggregate_keys(&difference), scheme.aggregate_keys(signer_keys));
            assert_eq!(check_attestation(&state, &vote, config, true), Ok(()));

            let is_set = vote.aggregation_bits.get(20).unwrap();
            vote.aggregation_bits.set(20, !is_set).unwrap();
            let result = check_attestation(&state, &vote, config, true);
            assert_eq!(result, Err(OperationError::InvalidSignature));
        }
    }
}
