//! The chain builder's votes and slashings.

use std::ops::Range;

use cassowary_types::constants::{MaxAttestations, PTC_SIZE, SYNC_COMMITTEE_SIZE};
use cassowary_types::*;
use rand::{Rng, RngExt};
use typenum::Unsigned;

use super::{BlockOptions, ChainBuilder, create_list};
use crate::{BeaconState, Shuffling, StateError, process_slots};

/// Returns `bit_count` little-endian bits, each set with `probability`. It draws the gaps between
/// the minority's bits, so the cost follows their count.
fn sample_bits(bit_count: usize, probability: f64, random: &mut impl Rng) -> Vec<u8> {
    let is_mostly_set = probability > 0.5;
    let mut bytes = vec![if is_mostly_set { 0xff } else { 0 }; bit_count.div_ceil(8).max(1)];
    if let Some(last_byte) = bytes.get_mut(bit_count / 8) {
        *last_byte &= (1 << (bit_count % 8)) - 1;
    }
    let minority_probability = probability.min(1.0 - probability);
    if minority_probability > 0.0 {
        let log_complement = (-minority_probability).ln_1p();
        let mut draw_gap = || ((1.0 - random.random::<f64>()).ln() / log_complement) as usize;
        let mut index = draw_gap();
        while index < bit_count {
            bytes[index / 8] ^= 1 << (index % 8);
            index = draw_gap().saturating_add(index + 1);
        }
    }
    bytes
}

fn sample_seats(seat_count: usize, probability: f64, random: &mut impl Rng) -> SeatBits {
    SeatBits::from_ssz_bytes(&sample_bits(seat_count, probability, random)).expect("a bit per seat")
}

impl ChainBuilder {
    /// Returns votes for the head by those members of `slot`'s committee that `is_signer` accepts.
    /// The bits are all zero if there is none.
    pub fn build_attestation(
        &self,
        slot: Slot,
        payload_present: bool,
        mut is_signer: impl FnMut(ValidatorIndex) -> bool,
    ) -> Result<Attestation, StateError> {
        let mut state = (*self.state).clone();
        process_slots(&mut state, slot.max(self.state.get_slot()), &self.config)?;
        let committee = state.get_committee(slot)?;
        let mut bytes = vec![0; committee.len().div_ceil(8).max(1)];
        for (position, member) in committee.iter().enumerate() {
            bytes[position / 8] |= u8::from(is_signer(*member)) << (position % 8);
        }
        let data = state.build_attestation_data(slot, payload_present)?;
        Ok(self.sign_attestation(data, &state.get_shuffling(get_epoch(slot))?, bytes))
    }

    /// `bytes` has a bit per member.
    fn sign_attestation(
        &self,
        data: AttestationData,
        shuffling: &Shuffling,
        mut bytes: Vec<u8>,
    ) -> Attestation {
        let signature = self.sign_votes(&data, shuffling, &bytes);
        let member_count = shuffling.get_committee_size(data.slot);
        // An SSZ bit list ends with a delimiter bit.
        bytes.resize(member_count / 8 + 1, 0);
        bytes[member_count / 8] |= 1 << (member_count % 8);
        let aggregation_bits = BitList::from_ssz_bytes(&bytes).expect("a bit per member");
        Attestation { first_position: 0, aggregation_bits, data, signature }
    }

    /// Returns the votes that a block at `state`'s slot includes, and those left to its child.
    pub(super) fn collect_attestations(
        &self,
        state: &BeaconState,
        payload_present: bool,
        options: &BlockOptions,
        random: &mut impl Rng,
    ) -> Result<(Vec<Attestation>, Vec<Attestation>), StateError> {
        let oldest_slot = get_start_slot(state.get_epoch().saturating_sub(1));
        let mut included_votes = [&self.late_votes[..], &options.attestations].concat();
        included_votes.retain(|vote| vote.data.slot >= oldest_slot);
        let mut late_votes = Vec::new();
        for slot in self.state.get_slot().max(oldest_slot)..state.get_slot() {
            let shuffling = state.get_shuffling(get_epoch(slot))?;
            let member_count = shuffling.get_committee_size(slot);
            let data = state.build_attestation_data(slot, payload_present)?;
            let mut timely_bits = sample_bits(member_count, options.participation, random);
            let mut late_bits = sample_bits(member_count, options.late_fraction, random);
            for (timely_byte, late_byte) in timely_bits.iter_mut().zip(&mut late_bits) {
                (*timely_byte, *late_byte) =
                    (*timely_byte & !*late_byte, *timely_byte & *late_byte);
            }
            for (votes, bits) in [(&mut included_votes, timely_bits), (&mut late_votes, late_bits)]
            {
                if bits.iter().any(|byte| *byte != 0) {
                    votes.push(self.sign_attestation(data, &shuffling, bits));
                }
            }
        }
        // A block that cannot hold all votes takes the newest, and leaves the rest to its child.
        let excess_count = included_votes.len().saturating_sub(MaxAttestations::USIZE);
        late_votes.extend(included_votes.drain(..excess_count));
        Ok((included_votes, late_votes))
    }

    pub(super) fn build_sync_aggregate(
        &self,
        state: &BeaconState,
        options: &BlockOptions,
        random: &mut impl Rng,
    ) -> SyncAggregate {
        let bits = sample_seats(SYNC_COMMITTEE_SIZE, options.sync_participation, random);
        let members = &state.fields.current_sync_indices;
        let signers = iter_set_bits(bits.as_slice()).map(|seat| members[seat]);
        let sync_committee_signature = self.sign(signers, Domain::SyncCommittee, self.head_root);
        SyncAggregate { sync_committee_bits: bits, sync_committee_signature }
    }

    pub(super) fn collect_payload_attestations(
        &self,
        payload_present: bool,
        options: &BlockOptions,
        random: &mut impl Rng,
    ) -> Vec<PayloadAttestation> {
        let bits = sample_seats(PTC_SIZE, options.sync_participation, random);
        if bits.is_zero() || self.state.get_slot() == 0 {
            return Vec::new();
        }
        vec![self.sign_payload_attestation(payload_present, bits)]
    }

    /// Returns the votes of PTC `seats` on the head's payload.
    pub fn build_payload_attestation(
        &self,
        payload_present: bool,
        seats: Range<usize>,
    ) -> PayloadAttestation {
        let mut bits = SeatBits::new();
        seats.for_each(|seat| bits.set(seat, true).expect("seat is below PTC_SIZE"));
        self.sign_payload_attestation(payload_present, bits)
    }

    fn sign_payload_attestation(
        &self,
        payload_present: bool,
        bits: SeatBits,
    ) -> PayloadAttestation {
        let (slot, members) = (self.state.get_slot(), self.state.get_ptc());
        let data =
            PayloadAttestationData { beacon_block_root: self.head_root, slot, payload_present };
        let signers = iter_set_bits(bits.as_slice()).map(|seat| members[seat]);
        let signature = self.sign(signers, Domain::for_ptc_vote(&data), data.tree_hash_root());
        PayloadAttestation { aggregation_bits: bits, data, signature }
    }

    /// Returns two signed headers of `validator_index` for the head's slot.
    pub fn build_proposer_slashing(&self, validator_index: ValidatorIndex) -> ProposerSlashing {
        let [signed_header_1, signed_header_2] = [1, 2].map(|byte| {
            let message = BeaconBlockHeader {
                slot: self.state.get_slot(),
                proposer_index: validator_index.into(),
                body_root: Root::repeat_byte(byte),
                ..BeaconBlockHeader::default()
            };
            let signature = self.sign(
                [validator_index],
                Domain::for_block(message.slot),
                message.tree_hash_root(),
            );
            SignedBeaconBlockHeader { message, signature }
        });
        ProposerSlashing { signed_header_1, signed_header_2 }
    }

    /// Returns a double vote by `validator_indices`, which must be strictly increasing.
    pub fn build_attester_slashing(
        &self,
        validator_indices: &[ValidatorIndex],
    ) -> AttesterSlashing {
        let [attestation_1, attestation_2] = [1, 2].map(|byte| {
            let data = AttestationData {
                slot: self.state.get_slot(),
                beacon_block_root: Root::repeat_byte(byte),
                target: Checkpoint { epoch: self.state.get_epoch(), root: self.head_root },
                ..AttestationData::default()
            };
            let signers = validator_indices.iter().copied();
            IndexedAttestation {
                attesting_indices: create_list(signers.clone().map(u64::from).collect()),
                data,
                signature: self.sign(signers, Domain::for_vote(&data), data.tree_hash_root()),
            }
        });
        AttesterSlashing { attestation_1, attestation_2 }
    }
}
