//! BLS12-381 through `blst`, with keys in G1 and the proof-of-possession ciphersuite.

use std::sync::LazyLock;

use alloy_primitives::{U256, uint};
use blst::BLST_ERROR::BLST_SUCCESS;
use blst::{MultiPoint, min_pk as curve};
use hashbrown::HashTable;
use parking_lot::RwLock;

use super::{PublicKey, SecretKey, Signature};
use crate::Root;
use crate::constants::MAX_VALIDATOR_COUNT;
use crate::hash::hash_parts;

pub(super) const SIGNATURE_TAG: &[u8] = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_TAG: &[u8] = b"BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const GROUP_ORDER: U256 =
    uint!(0x73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001_U256);
/// The first byte of the compressed point at infinity. The other bytes are zero.
const INFINITY_PREFIX: [u8; 1] = [0xc0];
const MAX_CACHED_KEY_COUNT: usize = 2 * MAX_VALIDATOR_COUNT;

/// Keys and their points, by `get_key_tag`. Its contents affect only the cost of a call.
static POINTS: LazyLock<RwLock<HashTable<CachedKey>>> = LazyLock::new(RwLock::default);
/// Lookups whose cache misses overlap. Their entries fit the L1 cache.
const LOOKUP_BATCH_SIZE: usize = 64;

struct CachedKey {
    key: PublicKey,
    point: curve::PublicKey,
}

/// Returns the last bytes of a key, which are uniform. Only registered keys are cached, so peers
/// cannot cause collisions.
fn get_key_tag(key: &PublicKey) -> u64 {
    u64::from_le_bytes(key.0.as_chunks().0[5])
}

fn find_point(points: &HashTable<CachedKey>, key: &PublicKey) -> Option<curve::PublicKey> {
    points.find(get_key_tag(key), |entry| entry.key == *key).map(|entry| entry.point)
}

/// Returns the point of `key` if it is on the curve and not infinity. That costs a square root unless
/// it is cached. The subgroup check would cost three more, and is part of `verify_possession`, which
/// every registered key has passed.
fn decompress_key(key: &PublicKey, should_cache: bool) -> Option<curve::PublicKey> {
    if let Some(point) = find_point(&POINTS.read(), key) {
        return Some(point);
    }
    let point = curve::PublicKey::uncompress(key.0.as_slice()).ok();
    let point = point.filter(|point| *point != curve::PublicKey::default())?;
    if should_cache {
        let mut points = POINTS.write();
        if points.len() >= MAX_CACHED_KEY_COUNT {
            points.clear();
        }
        let entry = points.entry(get_key_tag(key), |it| it.key == *key, |it| get_key_tag(&it.key));
        entry.insert(CachedKey { key: *key, point });
    }
    Some(point)
}

pub fn reserve_key_cache(key_count: usize) {
    let mut points = POINTS.write();
    let missing_count = key_count.min(MAX_CACHED_KEY_COUNT).saturating_sub(points.len());
    points.reserve(missing_count, |entry| get_key_tag(&entry.key));
}

pub fn cache_key(key: &PublicKey) {
    decompress_key(key, true);
}

pub fn is_key_cached(key: &PublicKey) -> bool {
    find_point(&POINTS.read(), key).is_some()
}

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

pub(super) fn sum_keys<'a>(keys: impl Iterator<Item = &'a PublicKey>) -> Option<curve::PublicKey> {
    let keys: Vec<_> = keys.collect();
    // One or two keys can be aggregates that never recur. Longer lists hold only validators' keys.
    let should_cache = keys.len() > 2;
    let (mut points, mut uncached_keys) = (Vec::with_capacity(keys.len()), Vec::new());
    let cached_points = POINTS.read();
    for batch in keys.chunks(LOOKUP_BATCH_SIZE) {
        // Loops that only load keep many cache misses in flight.
        let entries = batch.iter().filter_map(|key| cached_points.find(get_key_tag(key), |_| true));
        let words = Vec::from_iter(entries).into_iter().map(|CachedKey { key, point }| {
            let point: &blst::blst_p1_affine = point.into();
            get_key_tag(key) ^ u64::from(key.0[0]) ^ point.x.l[0] ^ point.y.l[0]
        });
        std::hint::black_box(words.fold(0, u64::wrapping_add));
        for key in batch {
            match find_point(&cached_points, key) {
                Some(point) => points.push(point),
                None => uncached_keys.push(key),
            }
        }
    }
    drop(cached_points);
    for key in uncached_keys {
        points.push(decompress_key(key, should_cache)?);
    }
    match points[..] {
        [] => None,
        [point] => Some(point),
        // Affine additions that share one inversion.
        _ => Some(points.add().to_public_key()),
    }
}

fn sign_bytes(scalar: Option<curve::SecretKey>, message: &[u8], tag: &[u8]) -> Signature {
    scalar.map_or_else(get_empty_signature, |scalar| {
        Signature(scalar.sign(message, tag, &[]).compress().into())
    })
}

fn verify_bytes(
    key: Option<curve::PublicKey>,
    message: &[u8],
    tag: &[u8],
    signature: &Signature,
) -> bool {
    key.zip(validate_signature(signature)).is_some_and(|(key, signature)| {
        signature.verify(false, message, tag, &[], &key, false) == BLST_SUCCESS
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
    verify_bytes(validate_key(key), key.0.as_slice(), POSSESSION_TAG, proof)
}

pub fn sign_aggregate<'a>(
    secret_keys: impl Iterator<Item = &'a SecretKey>,
    message: Root,
) -> Signature {
    // The signature of the scalars' sum equals the sum of their signatures, and costs as much as one.
    sign_bytes(sum_scalars(secret_keys), message.as_slice(), SIGNATURE_TAG)
}

pub fn fast_aggregate_verify<'a>(
    keys: impl Iterator<Item = &'a PublicKey>,
    message: Root,
    signature: &Signature,
) -> bool {
    verify_bytes(sum_keys(keys), message.as_slice(), SIGNATURE_TAG, signature)
}

pub fn aggregate<'a>(signatures: impl Iterator<Item = &'a Signature>) -> Option<Signature> {
    let decompress = |signature: &Signature| curve::Signature::uncompress(&signature.0.0).ok();
    let mut sum = curve::AggregateSignature::from_signature(&decompress(&get_empty_signature())?);
    for signature in signatures {
        sum.add_signature(&decompress(signature)?, false).ok()?;
    }
    Some(Signature(sum.to_signature().compress().into()))
}

pub fn aggregate_keys<'a>(keys: impl Iterator<Item = &'a PublicKey>) -> Option<PublicKey> {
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
