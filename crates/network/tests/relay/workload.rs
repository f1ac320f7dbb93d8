//! Messages of the reference sizes.
#![allow(dead_code)]

use bytes::Bytes;
use cassowary_types::p2p::Topic;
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

/// Returns the signature of `seats`, which depends on nothing else.
pub fn sign_seats(seats: &PositionSet) -> Signature {
    let create_key = |seat: usize| SecretKey(hash::hash_parts(&[&seat.to_le_bytes()]));
    SignatureScheme::StandIn
        .sign_aggregate(&Vec::from_iter(seats.iter().map(create_key)), Root::ZERO)
}

/// Returns a message of `Topic::PtcVote` or `Topic::SyncVote`.
pub fn create_seat_vote(topic: Topic, slot: Slot, seats: impl Iterator<Item = usize>) -> Bytes {
    let (seats, beacon_block_root) = (PositionSet::from_positions(seats), Root::ZERO);
    let (aggregation_bits, signature) = (seats.to_seats(), sign_seats(&seats));
    let data = PayloadAttestationData { beacon_block_root, slot, payload_present: true };
    Bytes::from(match topic {
        Topic::PtcVote => PayloadAttestation { aggregation_bits, data, signature }.as_ssz_bytes(),
        _ => SyncVote { slot, beacon_block_root, aggregation_bits, signature }.as_ssz_bytes(),
    })
}

/// Returns the slot and the seats of such a message, and panics if its signature is wrong.
pub fn verify_seat_vote(topic: Topic, body: &[u8]) -> (Slot, PositionSet) {
    let (slot, bits, signature) = match topic {
        Topic::PtcVote => PayloadAttestation::from_ssz_bytes(body)
            .map(|it| (it.data.slot, it.aggregation_bits, it.signature)),
        _ => SyncVote::from_ssz_bytes(body).map(|it| (it.slot, it.aggregation_bits, it.signature)),
    }
    .unwrap();
    let seats = PositionSet::from_seats(&bits);
    assert_eq!(signature, sign_seats(&seats));
    (slot, seats)
}
