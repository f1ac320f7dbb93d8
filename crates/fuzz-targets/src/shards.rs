//! Shards that verify against a header yield the payload that it commits to. A builder that signs
//! inconsistent parity or a wrong size causes no panic.

use cassowary_shards::{
    MAX_PARITY_STRIPE_COUNT, MAX_SHARD_COUNT, STRIPE_COUNT, ShardHeader, compute_shard_root,
    decrypt_envelope, encrypt_envelope,
};
use cassowary_types::p2p::Topic;
use cassowary_types::{
    Encode, PLAIN_SHARD_BYTES, PayloadSeal, Root, SignedPayloadSeal, compute_key_hash,
};

use crate::Input;
use crate::fixture::FIXTURE;

pub const SEAL_KEY: Root = Root::repeat_byte(5);

/// Returns an unsigned seal of `ciphertext` that names no block, or `None` if it is empty.
pub fn draw_seal(input: &mut Input, ciphertext: &[u8]) -> Option<PayloadSeal> {
    let parity_stripe_count = input.draw_index(MAX_PARITY_STRIPE_COUNT + 1) as u64;
    Some(PayloadSeal {
        ciphertext_bytes: ciphertext.len() as u64,
        parity_stripe_count,
        shard_root: compute_shard_root(ciphertext, parity_stripe_count)?,
        key_hash: compute_key_hash(SEAL_KEY),
        ..PayloadSeal::default()
    })
}

/// Returns `envelope`, or a sealed payload with the same bytes as its ciphertext.
pub fn draw_payload(input: &mut Input, envelope: Vec<u8>, builder_index: u64) -> (Topic, Vec<u8>) {
    if !input.draw::<bool>() {
        return (Topic::Payload, envelope);
    }
    let message = PayloadSeal { builder_index, ..draw_seal(input, &envelope).unwrap() };
    let seal = SignedPayloadSeal { message, ..Default::default() };
    (Topic::SealedPayload, [seal.as_ssz_bytes(), envelope].concat())
}

/// Checks an edited header, with `shards` that it does not commit to.
fn check_edited_header(input: &mut Input, header: &ShardHeader, shards: &[Option<&[u8]>]) {
    let (topic, body) = header.encode();
    let Some(header) = ShardHeader::decode(topic, &input.edit(&body)) else { return };
    let layout = header.get_layout();
    assert!(layout.get_shard_count() <= MAX_SHARD_COUNT);
    assert_eq!(
        (0..STRIPE_COUNT).flat_map(|it| layout.iter_stripe(it)).count(),
        layout.get_shard_count()
    );
    for stripe in 0..STRIPE_COUNT {
        assert!(layout.iter_stripe(stripe).all(|index| layout.get_stripe(index) == stripe));
    }
    header.verify_shard(input.vary(0) as usize, input.choose(shards).unwrap_or_default());
    header.join_shards(shards);
}

pub fn check_shards(input: &mut Input) {
    let mut envelope = FIXTURE.blocks[3].envelope.encode();
    let max_bytes = *input.choose(&[64, 3 * PLAIN_SHARD_BYTES, 150_000]);
    let (byte_count, factor) = (1 + input.draw_index(max_bytes) as u64, input.draw::<u64>());
    envelope.extend((0..byte_count).map(|index| (index.pow(2).wrapping_mul(factor) >> 56) as u8));
    let ciphertext = encrypt_envelope(&envelope, SEAL_KEY).unwrap();
    assert!(decrypt_envelope(&ciphertext[..], SEAL_KEY).as_ref() == Some(&envelope));
    let decrypted = decrypt_envelope(input.edit(&ciphertext), SEAL_KEY).unwrap_or_default();
    assert!(decrypted.len() <= Topic::Payload.get_max_message_bytes());

    let payload = draw_payload(input, envelope, 0);
    let (header, shards) = ShardHeader::split_payload(payload.0, &payload.1).unwrap();
    let mut draw_shard = |shard| (!input.draw_rare()).then(|| input.edit_rarely(shard));
    let received = Vec::from_iter(shards.iter().map(|shard| draw_shard(shard)));
    let mut received = Vec::from_iter(received.iter().map(Option::as_deref));
    // A builder can commit to any bytes as parity, so unverified shards stand for those.
    header.join_shards(&received);
    check_edited_header(input, &header, &received);

    for (index, shard) in received.iter_mut().enumerate() {
        let refused = shard.take_if(|shard| !header.verify_shard(index, shard));
        assert!(refused != Some(&shards[index]), "the intact shard {index} was refused");
    }
    let is_complete = received.iter().flatten().count() >= header.get_layout().data_count;
    assert!(header.join_shards(&received) == is_complete.then_some(payload));
}
