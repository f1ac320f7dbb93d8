use cassowary_types::constants::MAX_PAYLOAD_BYTES;
use cassowary_types::*;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::*;

const KEY: Root = Root::repeat_byte(5);

/// Returns an encoded envelope in which one of `stride` segments is random.
fn create_envelope(length: usize, stride: usize) -> Vec<u8> {
    let (mut bytes, mut random) = (vec![0; length], Xoshiro256PlusPlus::seed_from_u64(1));
    bytes.chunks_mut(512).step_by(stride).for_each(|segment| random.fill_bytes(segment));
    let payload =
        ExecutionPayload { transactions: bytes.try_into().unwrap(), ..Default::default() };
    let message = ExecutionPayloadEnvelope { payload, builder_index: 2, beacon_block_root: KEY };
    SignedExecutionPayloadEnvelope { message, signature: Default::default() }.encode()
}

fn create_sealed_payload(envelope: &[u8], parity_stripe_count: u64) -> Vec<u8> {
    let ciphertext = encrypt_envelope(envelope, KEY).unwrap();
    let message = PayloadSeal {
        ciphertext_bytes: ciphertext.len() as u64,
        parity_stripe_count,
        shard_root: compute_shard_root(&ciphertext, parity_stripe_count).unwrap(),
        ..Default::default()
    };
    [SignedPayloadSeal { message, ..Default::default() }.as_ssz_bytes(), ciphertext].concat()
}

fn create_bodies(length: usize, stride: usize) -> [(Topic, Vec<u8>); 3] {
    let envelope = create_envelope(length, stride);
    let [uncoded, coded] = [0, 2].map(|count| create_sealed_payload(&envelope, count));
    [(Topic::Payload, envelope), (Topic::SealedPayload, uncoded), (Topic::SealedPayload, coded)]
}

#[test]
fn any_data_count_shards_yield_the_payload_and_fewer_do_not() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(2);
    let sizes = [(0, 1), (1, 1), (8193, 2), (131_072, 2), (700_001, 2), (MAX_PAYLOAD_BYTES, 1)];
    for (topic, body) in sizes.into_iter().flat_map(|size| create_bodies(size.0, size.1)) {
        let (header, shards) = ShardHeader::split_payload(topic, &body).unwrap();
        let (header_topic, header_body) = header.encode();
        assert!(header_body.len() <= header_topic.get_max_message_bytes());
        let header = ShardHeader::decode(header_topic, &header_body).unwrap();
        let layout = header.get_layout();
        let mut indices = Vec::from_iter((0..STRIPE_COUNT).flat_map(|it| layout.iter_stripe(it)));
        assert!(indices.len() == shards.len() && shards.len() <= MAX_SHARD_COUNT);
        assert!(indices.iter().all(|index| header.verify_shard(*index, &shards[*index])));
        for stripe in 0..STRIPE_COUNT {
            assert!(layout.iter_stripe(stripe).all(|index| layout.get_stripe(index) == stripe));
        }

        indices.shuffle(&mut random);
        let mut held = vec![None; shards.len()];
        indices[..layout.data_count].iter().for_each(|it| held[*it] = Some(&shards[*it][..]));
        assert!(header.join_shards(&held) == Some((topic, body)));
        if let Some(index) = indices.first() {
            held[*index] = None;
            assert!(header.join_shards(&held).is_none());
        }
    }
}

#[test]
fn changed_resized_or_misplaced_shard_never_yields_other_bytes() {
    for (topic, body) in create_bodies(300_000, 2) {
        let (header, shards) = ShardHeader::split_payload(topic, &body).unwrap();
        let (index, shard) = (shards.len() - 1, shards.last().unwrap());
        assert!([0, index + 1, usize::MAX].iter().all(|it| !header.verify_shard(*it, shard)));
        assert!(!header.verify_shard(index, &[&shard[..], &[0]].concat()));
        for offset in 0..shard.len() {
            assert!(!header.verify_shard(index, &shard[..offset]));
            let mut changed = shard.clone();
            changed[offset] ^= 1;
            // A zstd frame has bits that do not affect its contents.
            if header.verify_shard(index, &changed) {
                let mut held = Vec::from_iter(shards.iter().map(|shard| Some(&shard[..])));
                held[index] = Some(&changed);
                assert!(header.join_shards(&held) == Some((Topic::Payload, body.clone())));
            }
        }
    }
}

#[test]
fn seal_beyond_a_limit_or_with_another_ciphertext_is_refused() {
    for (ciphertext_bytes, parity_stripe_count) in [(0, 0), (u64::MAX, 0), (1, 3), (1, u64::MAX)] {
        let message = PayloadSeal { ciphertext_bytes, parity_stripe_count, ..Default::default() };
        let body = SignedPayloadSeal { message, ..Default::default() }.as_ssz_bytes();
        assert!(ShardHeader::decode(Topic::Seal, &body).is_none());
    }
    let mut body = create_sealed_payload(&create_envelope(1000, 1), 0);
    *body.last_mut().unwrap() ^= 1;
    assert!(ShardHeader::split_payload(Topic::SealedPayload, &body).is_none());
}

#[test]
fn only_the_key_decrypts_and_the_result_is_bounded() {
    let envelope = create_envelope(20_000, 1);
    let ciphertext = encrypt_envelope(&envelope, KEY).unwrap();
    assert!(!ciphertext.windows(8).any(|window| window == &envelope[10_000..10_008]));
    assert_eq!(decrypt_envelope(&ciphertext[..], KEY), Some(envelope));
    assert_eq!(decrypt_envelope(ciphertext, Root::ZERO), None);
    let oversized = encrypt_envelope(&vec![0; 2 * MAX_PAYLOAD_BYTES], KEY).unwrap();
    assert_eq!(decrypt_envelope(oversized, KEY), None);
}
