mod shortcuts;

use alloy_primitives::hex;

use super::*;

const SCHEMES: [SignatureScheme; 2] = [SignatureScheme::StandIn, SignatureScheme::Bls];

fn create_set(scheme: SignatureScheme, key_byte: u8, message_byte: u8) -> SignatureSet {
    let secret_key = SecretKey(FixedBytes::repeat_byte(key_byte));
    let message = Root::repeat_byte(message_byte);
    let signature = scheme.sign(&secret_key, message);
    SignatureSet { key: scheme.derive_public_key(&secret_key), message, signature }
}

#[test]
fn signature_binds_keys_and_message() {
    for scheme in SCHEMES {
        let secret_keys = [1, 2, 3].map(|byte| SecretKey(FixedBytes::repeat_byte(byte)));
        let keys = secret_keys.each_ref().map(|key| scheme.derive_public_key(key));
        let message = Root::repeat_byte(7);
        let signatures = secret_keys.each_ref().map(|key| scheme.sign(key, message));
        let signature = scheme.aggregate(&signatures).unwrap();
        assert_eq!(signature, scheme.sign_aggregate(&secret_keys, message));
        assert!(scheme.fast_aggregate_verify(&keys, message, &signature));
        assert!(!scheme.fast_aggregate_verify(&keys[1..], message, &signature));
        assert!(!scheme.fast_aggregate_verify(
            None::<&PublicKey>,
            message,
            &scheme.get_empty_signature()
        ));
        assert_eq!(scheme.aggregate([]), Some(scheme.get_empty_signature()));
        let key = scheme.aggregate_keys(&keys).unwrap();
        let difference = [&key, &scheme.negate_key(&keys[0])];
        let partial_signature = scheme.aggregate(&signatures[1..]).unwrap();
        assert!(scheme.fast_aggregate_verify(difference, message, &partial_signature));
        let valid_set = SignatureSet { key, message, signature };
        assert!(scheme.verify_batch(&[valid_set, valid_set]));
        for index in 0..96 {
            let mut changed_set = valid_set;
            changed_set.signature.0[index] ^= 0x80;
            assert!(!scheme.verify_batch(&[valid_set, changed_set]), "signature byte {index}");
            changed_set = valid_set;
            changed_set.message[index % 32] ^= 0x80;
            assert!(!scheme.verify_batch(&[changed_set]), "message byte {index}");
        }
    }
}

/// The expected values come from the arkworks backend of the `eth-consensus-specs` package.
#[test]
fn bls_matches_an_independent_implementation() {
    let scheme = SignatureScheme::Bls;
    let secret_key =
        SecretKey(hex!("263dbd792f5b1be47ed85f8938c0f29586af0d3ac7b977f21c278fe1462040e3").into());
    let key = hex!(
        "a491d1b0ecd9bb917989f0e74f0dea0422eac4a873e5e2644f368dffb9a6e20f"
        "d6e10c1b77654d067c0618f6e5a7f79a"
    );
    let signature = hex!(
        "b6ed936746e01f8ecf281f020953fbf1f01debd5657c4a383940b020b26507f6"
        "076334f91e2366c96e9ab279fb5158090352ea1c5b0c9274504f4f0e7053af24"
        "802e51e4568d164fe986834f41e55c8e850ce1f98458c0cfc9ab380b55285a55"
    );
    let proof = hex!(
        "b803eb0ed93ea10224a73b6b9c725796be9f5fefd215ef7a5b97234cc956cf68"
        "70db6127b7e4d824ec62276078e787db05584ce1adbf076bc0808ca0f15b73d5"
        "9060254b25393d95dfc7abe3cda566842aaedf50bbb062aae1bbb6ef3b1f77e1"
    );
    assert_eq!(scheme.derive_public_key(&secret_key).0, key);
    assert_eq!(scheme.sign(&secret_key, Root::ZERO).0, signature);
    assert_eq!(scheme.prove_possession(&secret_key).0, proof);
}

#[test]
fn batch_rejects_errors_that_cancel_in_a_plain_sum() {
    for scheme in SCHEMES {
        // Sizes on both sides of blst's Miller loop group and multiplication algorithms.
        for set_count in [2, 8, 9, 40] {
            let mut sets: Vec<_> =
                (1..=set_count).map(|byte| create_set(scheme, byte % 5 + 1, byte)).collect();
            assert!(scheme.verify_batch(&sets));
            let last_index = sets.len() - 1;
            (sets[0].signature, sets[last_index].signature) =
                (sets[last_index].signature, sets[0].signature);
            assert!(!scheme.verify_batch(&sets), "{scheme}, {set_count} sets");
        }
    }
}

#[test]
fn batch_finds_exactly_the_invalid_signatures() {
    for scheme in SCHEMES {
        for invalid_indices in [vec![], vec![0], vec![5, 6, 39], Vec::from_iter(0..40)] {
            let mut batch = SignatureBatch::new(scheme);
            for index in 0..40 {
                let mut set = create_set(scheme, index + 1, index % 2);
                match invalid_indices.iter().position(|invalid_index| *invalid_index == index) {
                    Some(1) => set.signature.0[9] ^= 1,
                    Some(_) => set.signature = create_set(scheme, index + 2, index % 2).signature,
                    None => {}
                }
                batch.add([&set.key], set.message, &set.signature);
            }
            let expected: Vec<_> = (0..40).map(|index| !invalid_indices.contains(&index)).collect();
            assert_eq!(batch.verify_each(), expected, "{scheme}");
        }
    }
}

#[test]
fn bls_rejects_keys_that_sum_to_infinity() {
    let scheme = SignatureScheme::Bls;
    let valid = create_set(scheme, 1, 1);
    let keys = [valid.key, scheme.negate_key(&valid.key)];
    for signature in [scheme.get_empty_signature(), valid.signature] {
        assert!(!scheme.fast_aggregate_verify(&keys, valid.message, &signature));
        let mut batch = SignatureBatch::new(scheme);
        batch.add([&valid.key], valid.message, &valid.signature);
        batch.add(&keys, valid.message, &signature);
        assert!(!batch.verify());
        assert_eq!(batch.verify_each(), [true, false]);
    }
}

#[test]
fn repeated_keys_count_once_per_occurrence() {
    for scheme in SCHEMES {
        let secret_keys: Vec<_> = (0..512)
            .map(|seat| SecretKey(FixedBytes::repeat_byte((seat / 200) as u8 + 1)))
            .collect();
        let keys: Vec<_> = secret_keys.iter().map(|key| scheme.derive_public_key(key)).collect();
        let signature = scheme.sign_aggregate(&secret_keys, Root::ZERO);
        assert!(scheme.fast_aggregate_verify(&keys, Root::ZERO, &signature));
        assert!(!scheme.fast_aggregate_verify(&keys[1..], Root::ZERO, &signature));
    }
}

#[test]
fn proof_of_possession_binds_one_key() {
    for scheme in SCHEMES {
        let proof = scheme.prove_possession(&SecretKey(FixedBytes::repeat_byte(1)));
        let [key, other_key] = [1, 2].map(|byte| create_set(scheme, byte, 0).key);
        assert!(scheme.verify_possession(&key, &proof));
        assert!(!scheme.verify_possession(&other_key, &proof));
        let infinity = PublicKey(FixedBytes::right_padding_from(&[0xc0]));
        let identity = if scheme == SignatureScheme::Bls { infinity } else { PublicKey::default() };
        assert!(scheme.is_valid_key(&key) && !scheme.is_valid_key(&identity));
        assert!(!scheme.verify_possession(&identity, &scheme.get_empty_signature()));
    }
}

#[test]
fn key_outside_the_subgroup_cannot_be_registered() {
    let (scheme, mut key) = (SignatureScheme::Bls, PublicKey::default());
    (key.0[0], key.0[47]) = (0x80, 4);
    assert!(blst::min_pk::PublicKey::uncompress(key.0.as_slice()).is_ok());
    assert!(!scheme.is_valid_key(&key));
}

#[test]
fn mismatched_key_is_found_and_matching_keys_need_no_derivation() {
    let secret_keys: Vec<_> =
        (1..=40).map(|byte| SecretKey(FixedBytes::repeat_byte(byte * 6))).collect();
    for scheme in SCHEMES {
        let pairs = secret_keys.iter().map(|key| (key, scheme.derive_public_key(key)));
        let pairs: Vec<_> = pairs.collect();
        assert_eq!(scheme.find_mismatched_key(&[]), None);
        assert_eq!(scheme.find_mismatched_key(&pairs), None);
        if scheme == SignatureScheme::Bls {
            assert!(bls::is_linear_combination_equal(&pairs));
        }
        // A plain sum would not detect the swap.
        let mut swapped_pairs = pairs.clone();
        (swapped_pairs[7].0, swapped_pairs[30].0) = (pairs[30].0, pairs[7].0);
        assert_eq!(scheme.find_mismatched_key(&swapped_pairs), Some(7));
        for key in [PublicKey::default(), scheme.negate_key(&pairs[2].1)] {
            let invalid_pairs = [pairs[0], pairs[1], (pairs[2].0, key)];
            assert_eq!(scheme.find_mismatched_key(&invalid_pairs), Some(2));
        }
    }
}
