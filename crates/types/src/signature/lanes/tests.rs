//! Each operation against `blst`. A CPU without the instructions runs none of that code, and skips them.

use alloy_primitives::aliases::U512;
use blst::MultiPoint;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::signature::bls::{self, validate_signature};
use crate::{Root, SecretKey};

/// The order of the curve of G2, divided by that of G2.
const COFACTOR: U512 = uint!(0x5d543a95414e7f1091d50792876a202cd91de4547085abaa68a205b2e5a7ddfa628f1cb4d9e82ef21537e293a6691ae1616ec6e786f0c70cf1c38e31c7238e5_U512);

fn create_signature(random: &mut StdRng) -> Signature {
    bls::sign_aggregate([&SecretKey(random.random::<[u8; 32]>().into())].into_iter(), Root::ZERO)
}

fn get_infinity() -> curve::Signature {
    blst_p2_affine::default().into()
}

fn create_key(random: &mut StdRng) -> curve::PublicKey {
    let key = bls::derive_public_key(&SecretKey(random.random::<[u8; 32]>().into()));
    curve::PublicKey::uncompress(&key.0.0).unwrap()
}

/// Returns a point of the curve, which is outside the subgroup.
fn create_curve_point(random: &mut StdRng) -> curve::Signature {
    loop {
        let mut bytes = create_signature(random).0;
        bytes[95] ^= 1;
        if let Ok(point) = curve::Signature::uncompress(&bytes.0) {
            return point;
        }
    }
}

/// `blst` multiplies a point outside the subgroup correctly only by short scalars.
fn multiply_point(point: curve::Signature, factor: U512) -> curve::Signature {
    let mut product = curve::AggregateSignature::from_signature(&get_infinity());
    for bit in (0..U512::BITS).rev() {
        product.add_aggregate(&product.clone());
        if factor.bit(bit) {
            product.add_signature(&point, false).unwrap();
        }
    }
    product.to_signature()
}

#[test]
fn field_operations_hold_for_extreme_numbers() {
    let Some(lanes) = Lanes::detect() else { return };
    let one = U384::ONE;
    let numbers = [
        U384::ZERO,
        one,
        MODULUS - one,
        MODULUS,
        MODULUS + one,
        U384::MAX,
        one << 364,
        U384::MAX >> 20,
    ];
    let radix = compute_power_of_two(RADIX_BITS);
    let store = |element: Fp| element.store_products(radix);
    let left = Fp::load(lanes.0, &numbers);
    assert_eq!(left.find_zeros(), 0b1001);
    for number in numbers {
        let (right, negated) = (Fp::broadcast(lanes.0, number), MODULUS - number % MODULUS);
        assert_eq!(store(left + right), numbers.map(|it| it.add_mod(number, MODULUS)));
        assert_eq!(store(left - right), numbers.map(|it| it.add_mod(negated, MODULUS)));
        let [left, right] = [left, right.negate()].map(|it| it.multiply_by_integer(90));
        let products = Fp::sum_many_products(&[(&left, &right); 12]).convert_to_montgomery();
        let factor = negated.mul_mod(U384::from(12 * 90 * 90), MODULUS);
        assert_eq!(store(products), numbers.map(|it| it.mul_mod(factor, MODULUS)));
    }
}

#[test]
fn signature_is_valid_exactly_if_blst_accepts_it() {
    let Some(lanes) = Lanes::detect() else { return };
    let random = &mut StdRng::seed_from_u64(1);
    let encode = |point: curve::Signature| Signature(point.compress().into());
    let mut signatures = vec![bls::get_empty_signature(), Signature::default()];
    for bit in 0..768 {
        let mut signature = create_signature(random);
        signatures.push(signature);
        signature.0[bit / 8] ^= 1 << (bit % 8);
        signatures.push(signature);
    }
    // Points of a small order, alone and added to a valid signature.
    for (prime, exponent) in [(13, 2), (23, 2), (2713, 1), (11953, 1), (262_069, 1)] {
        let factors = [COFACTOR / U512::from(u64::pow(prime, exponent)), bls::GROUP_ORDER.to()];
        let point = factors.into_iter().fold(create_curve_point(random), multiply_point);
        assert_ne!(point, get_infinity());
        assert_eq!(multiply_point(point, U512::from(prime)), get_infinity());
        let valid_point = validate_signature(&create_signature(random)).unwrap();
        signatures.extend([point, [point, valid_point].add().to_signature()].map(encode));
    }
    // Coordinates that are not reduced.
    for index in 0..64 {
        let mut signature = create_signature(random);
        let part = &mut signature.0.0.as_chunks_mut::<48>().0[index % 2];
        *part = U384::from_be_bytes(*part).wrapping_add(MODULUS).to_be_bytes();
        signatures.push(signature);
    }
    for chunk_size in [3, LANE_COUNT] {
        for chunk in signatures.chunks(chunk_size) {
            let expected = Vec::from_iter(chunk.iter().map(validate_signature));
            assert_eq!(lanes.validate_signatures(chunk), expected);
        }
    }
}

#[test]
fn combinations_equal_those_of_blst() {
    let Some(lanes) = Lanes::detect() else { return };
    let random = &mut StdRng::seed_from_u64(2);
    for count in (1..20).chain([70]) {
        let keys = Vec::from_iter((0..count).map(|_| create_key(random)));
        let points =
            Vec::from_iter((0..count).flat_map(|_| validate_signature(&create_signature(random))));
        let mut coefficients = Vec::from_iter((0..count).map(|_| random.random::<u64>()));
        coefficients[0] = [1, u64::MAX, 0][count % 3];
        let bytes = Vec::from_iter(coefficients.iter().flat_map(|it| it.to_le_bytes()));
        let key = lanes.combine_points(&keys, &coefficients).to_public_key();
        assert_eq!(key, keys.mult(&bytes, 64).to_public_key());
        let point = lanes.combine_points(&points, &coefficients).to_signature();
        assert_eq!(point, points.mult(&bytes, 64).to_signature());
    }
}

#[test]
fn sum_of_keys_handles_equal_and_opposite_points() {
    let random = &mut StdRng::seed_from_u64(3);
    let mut keys =
        Vec::from_iter((0..3).map(|_| crate::PublicKey(create_key(random).compress().into())));
    keys.extend([bls::negate_key(&keys[0]), bls::negate_key(&keys[1])]);
    for count in 1..200 {
        let choices = &keys[[0, 2, 3][count % 3]..];
        let mut terms =
            Vec::from_iter((0..count).map(|_| choices[random.random_range(0..choices.len())]));
        if count % 5 == 0 {
            terms.extend(Vec::from_iter(terms.iter().map(bls::negate_key)));
        }
        let points =
            Vec::from_iter(terms.iter().flat_map(|it| curve::PublicKey::uncompress(&it.0.0)));
        let expected = points.add().to_public_key().compress();
        assert_eq!(bls::aggregate_keys(terms.iter()).unwrap().0, expected);
    }
}

#[test]
fn product_of_pairings_equals_that_of_blst() {
    let Some(lanes) = Lanes::detect() else { return };
    let random = &mut StdRng::seed_from_u64(4);
    for count in (1..20).chain([1, 2].repeat(50)) {
        let mut keys = Vec::from_iter((0..count).map(|_| create_key(random)));
        let mut points =
            Vec::from_iter((0..count).flat_map(|_| validate_signature(&create_signature(random))));
        let expected = blst::blst_fp12::miller_loop_n(
            &Vec::from_iter(points.iter().map(|it| (*it).into())),
            &Vec::from_iter(keys.iter().map(|it| (*it).into())),
        );
        let expected = expected.final_exp();
        let Fp2(real, imaginary) = lanes.multiply_pairings(&keys, &points).unwrap().0;
        for (index, part) in [real, imaginary].into_iter().enumerate() {
            for (power, number) in part.store_products(*BLST_ONE)[..6].iter().enumerate() {
                assert_eq!(*number.as_limbs(), expected.fp6[power % 2].fp2[power / 2].fp[index].l);
            }
        }
        assert!(!lanes.is_pairing_product_one(&keys, &points));
        let negate = |key: &curve::PublicKey| {
            let key = bls::negate_key(&crate::PublicKey(key.compress().into()));
            curve::PublicKey::uncompress(&key.0.0).unwrap()
        };
        keys.extend(Vec::from_iter(keys.iter().map(negate)));
        points.extend_from_within(..);
        assert!(lanes.is_pairing_product_one(&keys, &points));
    }
}
