//! BLS12-381 through `blst`, with keys in G1 and the proof-of-possession ciphersuite.

use alloy_primitives::{U256, uint};
use blst::{MultiPoint, min_pk as curve};

use super::cache::{load_message_point, record_message_point};
use super::curve::{MessagePoint, is_pairing_equal};
use super::key_hint::sum_keys;
use super::{PublicKey, SecretKey, Signature, SignerKey, VerifiedSignature};
use crate::Root;
use crate::hash::hash_parts;

pub(super) const SIGNATURE_TAG: &[u8] = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_TAG: &[u8] = b"BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const GROUP_ORDER: U256 =
    uint!(0x73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001_U256);
/// The first byte of the compressed point at infinity. The other bytes are zero.
const INFINITY_PREFIX: [u8; 1] = [0xc0];

/// Returns `None` unless `signature` is a point of the subgroup other than infinity, which is no
/// valid key's signature.
pub(super) fn validate_signature(signature: &Signature) -> Option<curve::Signature> {
    curve::Signature::sig_validate(signature.0.as_slice(), true).ok()
}

/// Rejection sampling: 255 random bits are a valid scalar 9 times in 10.
pub fn create_secret_key(mut random_bytes: [u8; 32]) -> Option<SecretKey> {
    random_bytes[0] &= 0x7f;
    curve::SecretKey::from_bytes(&random_bytes).is_ok().then(|| SecretKey(random_bytes.into()))
}

/// Adds `secret_keys` as big-endian scalars. Returns `None` for a zero sum.
fn sum_scalars<'a>(secret_keys: impl Iterator<Item = &'a SecretKey>) -> Option<curve::SecretKey> {
    let scalars = secret_keys.map(|key| U256::from_be_bytes(key.0.0));
    let sum = scalars.fold(U256::ZERO, |sum, scalar| sum.add_mod(scalar, GROUP_ORDER));
    curve::SecretKey::from_bytes(&sum.to_be_bytes::<32>()).ok()
}

fn sign_bytes(scalar: Option<curve::SecretKey>, message: &[u8], tag: &[u8]) -> Signature {
    scalar.map_or_else(get_empty_signature, |scalar| {
        Signature(scalar.sign(message, tag, &[]).compress().into())
    })
}

pub fn derive_public_key(secret_key: &SecretKey) -> PublicKey {
    PublicKey(sum_scalars([secret_key].into_iter()).map_or_else(
        || alloy_primitives::FixedBytes::right_padding_from(&INFINITY_PREFIX),
        |scalar| scalar.sk_to_pk().compress().into(),
    ))
}

/// Returns whether the sum of `c_i * key_i` is the public key of the sum of `c_i * secret_key_i`,
/// for 64-bit coefficients `c_i` that depend only on the public keys. It skips the subgroup checks,
/// so a key that differs from the derived one by a point of small order can pass. No signature
/// verifies under such a key.
pub fn is_linear_combination_equal(pairs: &[(&SecretKey, PublicKey)]) -> bool {
    let (mut points, mut coefficients, mut scalar) = (Vec::new(), Vec::new(), U256::ZERO);
    for (index, (secret_key, key)) in (0_u64..).zip(pairs) {
        let Ok(point) = curve::PublicKey::uncompress(key.0.as_slice()) else { return false };
        let digest = hash_parts(&[key.0.as_slice(), &index.to_le_bytes()]);
        let coefficient = &digest[..size_of::<u64>()];
        let term = U256::from_be_bytes(secret_key.0.0)
            .mul_mod(U256::from_le_slice(coefficient), GROUP_ORDER);
        scalar = scalar.add_mod(term, GROUP_ORDER);
        points.push(point);
        coefficients.extend_from_slice(coefficient);
    }
    let sum = points.mult(&coefficients, u64::BITS as usize).to_public_key();
    derive_public_key(&SecretKey(scalar.into())).0 == sum.compress()
}

fn validate_key(key: &PublicKey) -> Option<curve::PublicKey> {
    curve::PublicKey::key_validate(key.0.as_slice()).ok()
}

pub fn is_valid_key(key: &PublicKey) -> bool {
    validate_key(key).is_some()
}

pub fn prove_possession(secret_key: &SecretKey) -> Signature {
    let key = derive_public_key(secret_key);
    sign_bytes(sum_scalars([secret_key].into_iter()), key.0.as_slice(), POSSESSION_TAG)
}

pub fn verify_possession(key: &PublicKey, proof: &Signature) -> bool {
    validate_key(key).zip(validate_signature(proof)).is_some_and(|(point, proof)| {
        is_pairing_equal([(point, MessagePoint::compute(key.0.as_slice(), POSSESSION_TAG))], proof)
    })
}

pub fn sign_aggregate<'a>(
    secret_keys: impl Iterator<Item = &'a SecretKey>,
    message: Root,
) -> Signature {
    // The signature of the scalars' sum equals the sum of their signatures, and costs as much as one.
    sign_bytes(sum_scalars(secret_keys), message.as_slice(), SIGNATURE_TAG)
}

/// The cache gets the key that the scalar itself has, so a wrong secret key still fails a later check.
pub fn sign_and_record<'a>(
    secret_keys: impl Iterator<Item = &'a SecretKey>,
    message: Root,
) -> Signature {
    sum_scalars(secret_keys).map_or_else(get_empty_signature, |scalar| {
        let point = prepare_message(message).sign(&scalar);
        VerifiedSignature { key: scalar.sk_to_pk(), message, point }.record()
    })
}

pub(super) fn prepare_message(message: Root) -> MessagePoint {
    let point = load_message_point(message);
    record_message_point(message, point);
    point
}

pub fn aggregate<'a>(signatures: impl Iterator<Item = &'a Signature>) -> Option<Signature> {
    let decompress = |signature: &Signature| match VerifiedSignature::find(signature) {
        Some(verified) => Some(verified.point),
        None => curve::Signature::uncompress(&signature.0.0).ok(),
    };
    let points: Vec<_> = signatures.map(decompress).collect::<Option<_>>()?;
    Some(match points.is_empty() {
        true => get_empty_signature(),
        false => Signature(points.add().to_signature().compress().into()),
    })
}

pub fn aggregate_keys(keys: impl Iterator<Item: SignerKey>) -> Option<PublicKey> {
    sum_keys(keys).map(|sum| PublicKey(sum.compress().into()))
}

/// Flips the sign bit of the compressed point.
pub fn negate_key(key: &PublicKey) -> PublicKey {
    let mut negated = *key;
    negated.0[0] ^= 0x20;
    negated
}

pub fn get_empty_signature() -> Signature {
    Signature(alloy_primitives::FixedBytes::right_padding_from(&INFINITY_PREFIX))
}
