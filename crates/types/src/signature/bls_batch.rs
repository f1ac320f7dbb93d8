//! BLS signatures that are verified as one random linear combination.

use std::collections::BTreeMap;
use std::ops::Range;

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::{MultiPoint, Pairing, blst_fp12, blst_p1_affine, blst_p2_affine, min_pk as curve};

use super::bls::{SIGNATURE_TAG, validate_signature};
use super::key_hint::sum_keys;
use super::{Signature, SignerKey};
use crate::Root;
use crate::hash::hash_parts;

/// A sender can search for a favourable batch offline, so the 64 bits that suffice for secret
/// coefficients do not.
const COEFFICIENT_BYTES: usize = 16;
const COEFFICIENT_BITS: usize = 8 * COEFFICIENT_BYTES;
/// A failed range is split in this many parts. If every signature is invalid, the search takes a
/// third more checks than there are signatures.
const SEARCH_FANOUT: usize = 4;

#[derive(Default)]
pub struct Batch {
    keys_and_messages: Vec<(curve::PublicKey, Root)>,
    signatures: Vec<curve::Signature>,
    /// The hash of every key, message and signature. It seeds the coefficients (Fiat-Shamir), so
    /// nobody knows them before the whole batch is fixed, and no random number generator is needed.
    transcript: Root,
}

impl Batch {
    /// Returns `None` if a key or the signature is not a valid point.
    pub fn add(
        &mut self,
        keys: impl Iterator<Item: SignerKey>,
        message: Root,
        signature: &Signature,
    ) -> Option<()> {
        let (key, point) = (sum_keys(keys)?, validate_signature(signature)?);
        // Keys that cancel each other must not vanish in the sum of their message's keys.
        if key == curve::PublicKey::default() {
            return None;
        }
        self.transcript =
            hash_parts(&[&self.transcript.0, &key.compress(), &message.0, &signature.0.0]);
        self.keys_and_messages.push((key, message));
        self.signatures.push(point);
        Some(())
    }

    pub fn verify(&self) -> bool {
        self.verify_range(0..self.signatures.len())
    }

    /// Returns the indices of the invalid signatures, in increasing order.
    pub fn find_invalid_indices(&self) -> Vec<usize> {
        let mut invalid_indices = Vec::new();
        self.search_range(0..self.signatures.len(), &mut invalid_indices);
        invalid_indices
    }

    fn search_range(&self, range: Range<usize>, invalid_indices: &mut Vec<usize>) {
        if self.verify_range(range.clone()) {
            return;
        }
        if range.len() == 1 {
            return invalid_indices.push(range.start);
        }
        let part_length = range.len().div_ceil(SEARCH_FANOUT);
        for start in range.clone().step_by(part_length) {
            self.search_range(start..range.end.min(start + part_length), invalid_indices);
        }
    }

    /// Checks that the product of `e(c_i * key_i, H(message_i))` is `e(G, sum of c_i * signature_i)`.
    /// The keys of one message share a hash to the curve and a Miller loop.
    fn verify_range(&self, range: Range<usize>) -> bool {
        if range.is_empty() {
            return true;
        }
        let mut coefficients = Vec::with_capacity(range.len() * COEFFICIENT_BYTES);
        let mut terms_by_message = BTreeMap::<Root, (Vec<_>, Vec<u8>)>::new();
        for index in range.clone() {
            let digest = hash_parts(&[&self.transcript.0, &(index as u64).to_le_bytes()]);
            let (key, message) = self.keys_and_messages[index];
            let (keys, key_coefficients) = terms_by_message.entry(message).or_default();
            keys.push(key);
            key_coefficients.extend_from_slice(&digest[..COEFFICIENT_BYTES]);
            coefficients.extend_from_slice(&digest[..COEFFICIENT_BYTES]);
        }
        let mut pairing = Pairing::new(true, SIGNATURE_TAG);
        for (message, (keys, key_coefficients)) in terms_by_message {
            let key = keys.mult(&key_coefficients, COEFFICIENT_BITS).to_public_key();
            // `&()` passes no signature: one multi-scalar multiplication of all of them is faster.
            let key = blst_p1_affine::from(key);
            if pairing.aggregate(&key, false, &(), false, &message.0, &[]) != BLST_SUCCESS {
                return false;
            }
        }
        pairing.commit();
        let signature = self.signatures[range].mult(&coefficients, COEFFICIENT_BITS).to_signature();
        let mut signature_pairing = blst_fp12::default();
        Pairing::aggregated(&mut signature_pairing, &blst_p2_affine::from(signature));
        pairing.finalverify(Some(&signature_pairing))
    }
}
