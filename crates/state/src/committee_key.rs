//! Aggregate keys of whole committees. With one, verifying a block's votes reads the keys of the few
//! absent members and not those of the many signers. BLS uses `AggregateBatch` instead, which needs no
//! second sum of the committee.

use std::collections::VecDeque;

use cassowary_types::{Attestation, PublicKey, Root, SignatureScheme, Slot, get_epoch};
use parking_lot::Mutex;

use crate::{BeaconState, MAX_CACHED_COMMITTEE_KEY_COUNT, StateError};

/// By shuffling identifier and slot, newest first.
pub(crate) type CommitteeKeys = Mutex<VecDeque<((Root, Slot), PublicKey)>>;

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
            let mut entries = self.registry.caches.committee_keys.lock();
            entries.truncate(MAX_CACHED_COMMITTEE_KEY_COUNT - 1);
            entries.push_front(((shuffling.get_id(), slot), key));
        }
        Ok(())
    }

    /// Returns two keys whose sum is that of the signers of `attestation`, which fits its committee.
    /// Returns `None` if the committee's key is not cached, or most members are absent.
    pub(crate) fn subtract_absent_keys(
        &self,
        attestation: &Attestation,
        scheme: SignatureScheme,
    ) -> Option<[PublicKey; 2]> {
        let (slot, bits) = (attestation.data.slot, &attestation.aggregation_bits);
        let shuffling = self.get_shuffling(get_epoch(slot)).ok()?;
        if bits.num_set_bits() <= shuffling.get_committee_size(slot) / 2 {
            return None;
        }
        let id = (shuffling.get_id(), slot);
        let &(_, key) =
            self.registry.caches.committee_keys.lock().iter().find(|entry| entry.0 == id)?;
        let committee = shuffling.get_committee(slot);
        let (before, rest) = committee.split_at_checked(attestation.first_position as usize)?;
        let (covered, after) = rest.split_at(bits.len().min(rest.len()));
        let absent_bits: Vec<u8> = bits.as_slice().iter().map(|byte| !byte).collect();
        let absent_members = cassowary_types::iter_set_bits(&absent_bits)
            .filter_map(|index| covered.get(index))
            .chain(before)
            .chain(after);
        let absent_key =
            scheme.aggregate_keys(self.registry.iter_validator_keys(absent_members.copied()))?;
        Some([key, scheme.negate_key(&absent_key)])
    }
}

#[cfg(test)]
mod tests {
    use crate::{ChainBuilder, OperationError, check_attestation, process_slots};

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
