//! A forgeable scheme with BLS's algebra, over vectors of integers modulo 2^64.
//!
//! A key is 6 limbs. A message expands to 12 odd multipliers, and signature limb `i` is multiplier
//! `i` times key limb `i mod 6`. Odd multipliers are invertible, so one key verifies a signature.

use super::{PublicKey, SecretKey, Signature, SignerKey};
use crate::Root;
use crate::hash::hash_parts;

type KeyLimbs = [u64; 6];

#[inline]
fn read_limbs<const COUNT: usize>(bytes: &[u8]) -> [u64; COUNT] {
    let (words, _) = bytes.as_chunks();
    std::array::from_fn(|index| u64::from_le_bytes(words[index]))
}

fn write_limbs<const LENGTH: usize>(limbs: &[u64]) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    for (word, limb) in bytes.as_chunks_mut().0.iter_mut().zip(limbs) {
        *word = limb.to_le_bytes();
    }
    bytes
}

#[inline]
fn sum_limbs<const COUNT: usize>(terms: impl Iterator<Item = [u64; COUNT]>) -> [u64; COUNT] {
    terms.fold([0; COUNT], |sum, term| {
        std::array::from_fn(|index| sum[index].wrapping_add(term[index]))
    })
}

/// Expands 32 uniform bytes. Each input word determines at least one output limb bijectively.
#[inline]
fn expand<const COUNT: usize>(seed: &[u8]) -> [u64; COUNT] {
    let words: [u64; 4] = read_limbs(seed);
    std::array::from_fn(|index| {
        let word = words[index % 4].wrapping_add(index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        word.rotate_left(17 + 7 * (index / 4) as u32)
    })
}

fn multiply(key: KeyLimbs, message: Root) -> Signature {
    let multipliers: [u64; 12] = expand(message.as_slice());
    let limbs: [u64; 12] =
        std::array::from_fn(|index| (multipliers[index] | 1).wrapping_mul(key[index % 6]));
    Signature(write_limbs(&limbs).into())
}

fn sum_keys(keys: impl Iterator<Item: SignerKey>) -> KeyLimbs {
    sum_limbs(keys.map(|key| read_limbs(key.get_key().0.as_slice())))
}

pub fn derive_public_key(secret_key: &SecretKey) -> PublicKey {
    PublicKey(write_limbs(&expand::<6>(secret_key.0.as_slice())).into())
}

pub fn sign_aggregate<'a>(
    secret_keys: impl Iterator<Item = &'a SecretKey>,
    message: Root,
) -> Signature {
    multiply(sum_limbs(secret_keys.map(|key| expand(key.0.as_slice()))), message)
}

pub fn fast_aggregate_verify(
    keys: impl Iterator<Item: SignerKey>,
    message: Root,
    signature: &Signature,
) -> bool {
    multiply(sum_keys(keys), message) == *signature
}

pub fn is_valid_key(key: &PublicKey) -> bool {
    !key.0.is_zero()
}

fn compute_possession_message(key: &PublicKey) -> Root {
    hash_parts(&[b"possession", key.0.as_slice()])
}

pub fn prove_possession(secret_key: &SecretKey) -> Signature {
    let message = compute_possession_message(&derive_public_key(secret_key));
    sign_aggregate([secret_key].into_iter(), message)
}

pub fn verify_possession(key: &PublicKey, proof: &Signature) -> bool {
    is_valid_key(key)
        && fast_aggregate_verify([key].into_iter(), compute_possession_message(key), proof)
}

pub fn aggregate<'a>(signatures: impl Iterator<Item = &'a Signature>) -> Option<Signature> {
    let limbs = sum_limbs::<12>(signatures.map(|signature| read_limbs(signature.0.as_slice())));
    Some(Signature(write_limbs(&limbs).into()))
}

pub fn aggregate_keys(keys: impl Iterator<Item: SignerKey>) -> Option<PublicKey> {
    Some(PublicKey(write_limbs(&sum_keys(keys)).into()))
}

pub fn negate_key(key: &PublicKey) -> PublicKey {
    let limbs: KeyLimbs = read_limbs(key.0.as_slice());
    PublicKey(write_limbs(&limbs.map(u64::wrapping_neg)).into())
}

pub fn get_empty_signature() -> Signature {
    Signature::default()
}

/// A sum of stand-in secret keys. It signs for all of them at the cost of one.
#[derive(Clone, Copy, Default)]
pub struct StandInKeySum(KeyLimbs);

impl StandInKeySum {
    #[inline]
    pub fn add_key(&mut self, secret_key: &SecretKey) {
        self.0 = sum_limbs([self.0, expand(secret_key.0.as_slice())].into_iter());
    }

    /// Returns the aggregate signature of the added keys other than `excluded_keys`.
    pub fn sign_excluding<'a>(
        &self,
        excluded_keys: impl Iterator<Item = &'a SecretKey>,
        message: Root,
    ) -> Signature {
        let excluded: KeyLimbs = sum_limbs(excluded_keys.map(|key| expand(key.0.as_slice())));
        multiply(std::array::from_fn(|index| self.0[index].wrapping_sub(excluded[index])), message)
    }
}
