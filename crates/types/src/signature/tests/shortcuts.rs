//! No shortcut accepts an invalid BLS signature. The cache is the process's, so each test has its own message.

use blst::min_pk as curve;

use crate::hash::hash_parts;
use crate::signature::*;

const SCHEME: SignatureScheme = SignatureScheme::Bls;

fn create_secret_key(index: u8) -> SecretKey {
    SecretKey(hash_parts(&[&[index]]))
}

fn create_sets<const COUNT: usize>(name: &str) -> [SignatureSet; COUNT] {
    std::array::from_fn(|index| {
        let (secret_key, message) =
            (create_secret_key(index as u8), hash_parts(&[name.as_bytes()]));
        let signature = SCHEME.sign(&secret_key, message);
        SignatureSet { key: SCHEME.derive_public_key(&secret_key), message, signature }
    })
}

fn create_batch(sets: &[SignatureSet]) -> SignatureBatch {
    let mut batch = SignatureBatch::new(SCHEME);
    sets.iter().for_each(|set| _ = batch.add([&set.key], set.message, &set.signature));
    batch
}

/// Returns the results of `sets`, and the number of pairing checks.
fn verify_sets(sets: &[SignatureSet]) -> (Vec<bool>, usize) {
    let mut batch = create_batch(sets);
    (batch.verify_each(), batch.count_checks())
}

fn negate_signature(mut signature: Signature) -> Signature {
    signature.0[0] ^= 0x20;
    signature
}

/// Returns a point of the curve that is outside the subgroup.
fn find_outside_point() -> Signature {
    let encode_x = |x| {
        let mut signature = Signature::default();
        (signature.0[0], signature.0[95]) = (0x80, x);
        signature
    };
    let is_outside = |signature: &Signature| {
        curve::Signature::uncompress(&signature.0.0).is_ok_and(|point| !point.subgroup_check())
    };
    (1..).map(encode_x).find(is_outside).unwrap()
}

fn add_signatures(signatures: [Signature; 2]) -> Signature {
    SCHEME.aggregate(&signatures).unwrap()
}

/// Returns signatures that differ from `valid`. `other` is valid for something else.
fn list_forgeries(valid: Signature, other: Signature) -> [Signature; 7] {
    let mut unflagged = valid;
    unflagged.0[0] &= 0x7f;
    [
        other,
        negate_signature(valid),
        add_signatures([valid, other]),
        SCHEME.get_empty_signature(),
        find_outside_point(),
        add_signatures([valid, find_outside_point()]),
        unflagged,
    ]
}

#[test]
fn cached_signature_is_valid_only_for_its_key_and_message() {
    let sets @ [valid, other] = create_sets("cached");
    assert_eq!(verify_sets(&sets), (vec![true; 2], 1));
    assert_eq!(verify_sets(&sets), (vec![true; 2], 0));
    let forgeries = (list_forgeries(valid.signature, other.signature).into_iter())
        .map(|signature| SignatureSet { signature, ..valid })
        .chain([other.key, SCHEME.negate_key(&valid.key)].map(|key| SignatureSet { key, ..valid }))
        .chain([SignatureSet { message: Root::ZERO, ..valid }]);
    // The second round shows that a failure leaves nothing in the cache.
    for forgery in forgeries.flat_map(|set| [set; 2]) {
        assert!(!SCHEME.verify(&forgery.key, forgery.message, &forgery.signature), "{forgery:?}");
        assert_eq!(verify_sets(&[other, forgery, valid]).0, [true, false, true], "{forgery:?}");
    }
}

#[test]
fn errors_that_cancel_are_found_at_any_two_indices() {
    let [error] = create_sets("error").map(|set| set.signature);
    for (first, second) in [(0, 1), (0, 5), (2, 5)] {
        for (kind, error) in [error, find_outside_point()].into_iter().enumerate() {
            let mut sets = create_sets::<6>(&format!("cancelling {first} {second} {kind}"));
            for (index, error) in [(first, error), (second, negate_signature(error))] {
                sets[index].signature = add_signatures([sets[index].signature, error]);
            }
            let expected = Vec::from_iter((0..6).map(|index| index != first && index != second));
            assert_eq!(verify_sets(&sets).0, expected);
            assert_eq!(verify_sets(&sets).0, expected);
        }
    }
}

#[test]
fn no_errors_cancel_among_the_messages_of_one_key() {
    let (secret_key, [error]) = (create_secret_key(0), create_sets("error"));
    let valid = [0, 1, 2, 3].map(|index| {
        let message = hash_parts(&[b"one key", &[index]]);
        SignatureSet { message, signature: SCHEME.sign(&secret_key, message), ..error }
    });
    assert!(SCHEME.verify_batch(&valid));
    for (first, second) in [(0, 1), (2, 0), (1, 3)] {
        let [first_valid, second_valid] = [first, second].map(|index| valid[index].signature);
        let cancelling_pairs = [error.signature, find_outside_point()].map(|error| {
            [[first_valid, error], [second_valid, negate_signature(error)]].map(add_signatures)
        });
        let single_forgeries =
            list_forgeries(first_valid, second_valid).map(|it| [it, second_valid]);
        for pair in cancelling_pairs
            .into_iter()
            .chain(single_forgeries)
            .chain([[second_valid, first_valid]])
        {
            let mut sets = valid;
            [sets[first].signature, sets[second].signature] = pair;
            assert!(!SCHEME.verify_batch(&sets), "{pair:?}");
        }
    }
}

#[test]
fn sum_of_verified_parts_needs_no_pairing_and_accepts_only_the_sum() {
    let sets @ [first, second, third] = create_sets("parts");
    let [message, other_message] = [first.message, Root::ZERO];
    let key = SCHEME.negate_key(&first.key);
    let opposite = SignatureSet { key, message, signature: negate_signature(first.signature) };
    let mut batch = create_batch(&[first, second, opposite]);
    let [first_part, second_part, opposite_part] =
        [0, 1, 2].map(|index| batch.find_verified(index).unwrap());
    let verify_sum = |parts: &[_], keys: &[PublicKey], message, signature| {
        let mut batch = SignatureBatch::new(SCHEME);
        batch.add_with_parts(parts, keys, message, &signature);
        (batch.verify(), batch.count_checks())
    };
    let parts = [first_part, second_part];
    let sum = add_signatures([first.signature, second.signature]);
    let full_sum = SCHEME.aggregate(sets.iter().map(|set| &set.signature)).unwrap();
    assert_eq!(verify_sum(&parts, &[], message, sum), (true, 0));
    assert_eq!(verify_sum(&parts, &[third.key], message, full_sum), (true, 1));
    for (keys, valid, other) in [(&[][..], sum, full_sum), (&[third.key], full_sum, sum)] {
        assert!(!verify_sum(&parts, keys, other_message, valid).0);
        for forgery in list_forgeries(valid, other) {
            assert!(!verify_sum(&parts, keys, message, forgery).0, "{forgery:?}");
        }
    }
    let infinity = SCHEME.get_empty_signature();
    assert!(!verify_sum(&[first_part, opposite_part], &[], message, infinity).0);
    assert!(!verify_sum(&[first_part], &[opposite.key], message, infinity).0);
    assert!(!verify_sum(&[], &[], message, infinity).0);
    assert!(verify_sum(&[second_part], &[first.key, opposite.key], message, second.signature).0);
}

#[test]
fn own_signature_needs_no_pairing_unless_its_secret_key_is_wrong() {
    let [valid, other] = create_sets("own");
    assert_eq!(SCHEME.sign_and_record([&create_secret_key(0)], valid.message), valid.signature);
    assert_eq!(verify_sets(&[valid]), (vec![true], 0));
    assert_eq!(verify_sets(&[SignatureSet { key: other.key, ..valid }]), (vec![false], 1));
    assert_eq!(verify_sets(&[other]), (vec![true], 1));
}

#[test]
fn batch_of_history_adds_nothing_to_the_cache() {
    let sets = create_sets::<2>("history");
    assert!(SCHEME.verify_batch(&sets));
    assert_eq!(verify_sets(&sets), (vec![true; 2], 1));
}
