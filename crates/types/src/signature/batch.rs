//! Verification of many signatures at once.

use super::{Signature, SignatureScheme, SignerKey, bls_batch};
use crate::Root;

/// Collects signatures and verifies them together.
///
/// The result depends only on the inputs. Under BLS, an invalid batch passes with probability
/// 2^-128. See `journal/signatures.md`.
pub struct SignatureBatch {
    scheme: SignatureScheme,
    deferred: bls_batch::Batch,
    /// The index among all added signatures of each one in `deferred`.
    deferred_indices: Vec<usize>,
    /// The signatures that `add` found invalid.
    invalid_indices: Vec<usize>,
    signature_count: usize,
}

impl SignatureBatch {
    pub fn new(scheme: SignatureScheme) -> Self {
        let (deferred, deferred_indices, invalid_indices) = Default::default();
        Self { scheme, deferred, deferred_indices, invalid_indices, signature_count: 0 }
    }

    /// Adds the claim that all of `keys` signed `message`. Returns false if the batch is already
    /// known to be invalid.
    pub fn add(
        &mut self,
        keys: impl IntoIterator<Item: SignerKey>,
        message: Root,
        signature: &Signature,
    ) -> bool {
        let index = self.signature_count;
        self.signature_count += 1;
        let may_be_valid = match self.scheme {
            SignatureScheme::StandIn => self.scheme.fast_aggregate_verify(keys, message, signature),
            SignatureScheme::Bls => {
                let is_added = self.deferred.add(keys.into_iter(), message, signature).is_some();
                self.deferred_indices.extend(is_added.then_some(index));
                is_added
            }
        };
        if !may_be_valid {
            self.invalid_indices.push(index);
        }
        self.invalid_indices.is_empty()
    }

    /// Returns whether every added signature is valid.
    pub fn verify(&self) -> bool {
        self.invalid_indices.is_empty() && self.deferred.verify()
    }

    /// Returns whether each added signature is valid, in the order of `add`. It costs as much as
    /// `verify` if all are.
    pub fn verify_each(&self) -> Vec<bool> {
        let mut results = vec![true; self.signature_count];
        let deferred_indices = self.deferred.find_invalid_indices().into_iter();
        let indices = deferred_indices.map(|index| self.deferred_indices[index]);
        indices
            .chain(self.invalid_indices.iter().copied())
            .for_each(|index| results[index] = false);
        results
    }
}
