//! Messages of the reference sizes.
#![allow(dead_code)]

use bytes::Bytes;
use cassowary_types::*;
use rand::{Rng, RngExt};

pub const SITE_COUNT: usize = 3;

/// Returns the one-way delay between two nodes.
pub fn get_link_delay(first_index: usize, second_index: usize) -> std::time::Duration {
    let is_same_site = first_index % SITE_COUNT == second_index % SITE_COUNT;
    std::time::Duration::from_millis(if is_same_site { 10 } else { 50 })
}

pub fn create_random_body(length: usize, random: &mut impl Rng) -> Bytes {
    let mut bytes = vec![0; length];
    random.fill_bytes(&mut bytes);
    bytes.into()
}

/// Returns an encoded envelope in which every second kibibyte is compressible.
pub fn create_envelope(length: usize, random: &mut impl Rng) -> Bytes {
    create_builder_envelope(0, length, random)
}

pub fn create_builder_envelope(builder_index: u64, length: usize, random: &mut impl Rng) -> Bytes {
    let mut bytes = vec![0; length];
    bytes.chunks_mut(1024).step_by(2).for_each(|chunk| random.fill_bytes(chunk));
    let transactions = bytes.try_into().unwrap();
    let payload = ExecutionPayload { parent_hash: Root::ZERO, slot: random.random(), transactions };
    let message =
        ExecutionPayloadEnvelope { payload, builder_index, beacon_block_root: Root::ZERO };
    SignedExecutionPayloadEnvelope { message, signature: Default::default() }.encode().into()
}

pub fn create_ptc_vote(slot: Slot, seats: impl Iterator<Item = usize>) -> Bytes {
    let mut aggregation_bits = SeatBits::new();
    seats.for_each(|seat| aggregation_bits.set(seat, true).unwrap());
    let data =
        PayloadAttestationData { beacon_block_root: Root::ZERO, slot, payload_present: true };
    PayloadAttestation { aggregation_bits, data, signature: Default::default() }
        .as_ssz_bytes()
        .into()
}

pub fn count_ptc_seats(body: &[u8]) -> usize {
    PayloadAttestation::from_ssz_bytes(body).map_or(0, |vote| vote.aggregation_bits.num_set_bits())
}
