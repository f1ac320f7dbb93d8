//! Verification of signatures, one or many at once.

use blst::{MultiPoint, min_pk as curve};

use super::bls::validate_signature;
use super::bls_batch::{Batch, Claim};
use super::key_hint::sum_keys;
use super::{Signature, SignatureScheme, SignerKey, VerifiedSignature, stand_in};
use crate::Root;

enum Status {
    Invalid,
    /// It holds the points under BLS.
    Valid(Option<Box<VerifiedSignature>>),
    /// With its index in `SignatureBatch::pending`.
    Pending(usize),
}

/// Collects signatures and verifies them together, when a result is first needed. A signature that
/// this process has recently verified needs no pairing.
pub struct SignatureBatch {
    scheme: SignatureScheme,
    statuses: Vec<Status>,
    pending: Batch,
}

/// Returns the status of the BLS claim that the signers of `parts` and all of `keys` signed `message`.
fn add_claim(
    pending: &mut Batch,
    parts: &[VerifiedSignature],
    keys: impl Iterator<Item: SignerKey>,
    message: Root,
    signature: &Signature,
) -> Option<Status> {
    let mut keys = keys.peekable();
    let mut terms = Vec::from_iter(parts.iter().map(|part| part.key));
    if keys.peek().is_some() {
        terms.push(sum_keys(keys)?);
    } else if let Some(sum) = VerifiedSignature::sum(parts).filter(|sum| sum.message == message) {
        // A key has one signature of a message, and a point has one encoding.
        return (sum.record() == *signature).then(|| Status::Valid(Some(sum.into())));
    }
    let key = match terms[..] {
        [] => return None,
        [key] => key,
        _ => terms.add().to_public_key(),
    };
    // Keys that cancel each other must not vanish in the sum of their message's keys.
    if key == curve::PublicKey::default() {
        return None;
    }
    Some(match VerifiedSignature::find(signature) {
        Some(known) if (known.key, known.message) == (key, message) => {
            Status::Valid(Some(known.into()))
        }
        _ => Status::Pending(pending.add(Claim {
            key,
            message,
            point: validate_signature(signature)?,
        })),
    })
}

impl SignatureBatch {
    pub fn new(scheme: SignatureScheme) -> Self {
        Self { scheme, statuses: Vec::new(), pending: Batch::default() }
    }

    /// Like `new`, for signatures that will not recur and would displace others from the cache.
    pub fn new_uncached(scheme: SignatureScheme) -> Self {
        let mut batch = Self::new(scheme);
        batch.pending.is_uncached = true;
        batch
    }

    /// Adds the claim that all of `keys` signed `message`, and returns its index.
    pub fn add(
        &mut self,
        keys: impl IntoIterator<Item: SignerKey>,
        message: Root,
        signature: &Signature,
    ) -> usize {
        self.add_with_parts(&[], keys, message, signature)
    }

    /// Like `add`, where the signers of `parts` have signed too. Their keys are not summed again, and a
    /// claim without other `keys` needs no pairing.
    pub fn add_with_parts(
        &mut self,
        parts: &[VerifiedSignature],
        keys: impl IntoIterator<Item: SignerKey>,
        message: Root,
        signature: &Signature,
    ) -> usize {
        let mut keys = keys.into_iter().peekable();
        let status = match self.scheme {
            SignatureScheme::StandIn => (parts.is_empty()
                && keys.peek().is_some()
                && stand_in::fast_aggregate_verify(keys, message, signature))
            .then_some(Status::Valid(None)),
            SignatureScheme::Bls => add_claim(&mut self.pending, parts, keys, message, signature),
        };
        self.statuses.push(status.unwrap_or(Status::Invalid));
        self.statuses.len() - 1
    }

    /// Returns whether every claim is valid.
    pub fn verify(&mut self) -> bool {
        !self.statuses.iter().any(|status| matches!(status, Status::Invalid))
            && self.pending.verify_all()
    }

    /// Returns whether the claim at `index` is valid. If all are, the calls for all together cost as much as
    /// `verify`. Otherwise each searches only for its own result.
    pub fn verify_claim(&mut self, index: usize) -> bool {
        matches!(self.statuses[index], Status::Valid(_)) || self.find_verified(index).is_some()
    }

    /// Returns the points of the claim at `index`, if it is a valid one of BLS.
    pub fn find_verified(&mut self, index: usize) -> Option<VerifiedSignature> {
        match &self.statuses[index] {
            Status::Invalid => None,
            Status::Valid(verified) => verified.as_deref().copied(),
            Status::Pending(index) => self.pending.verify_claim(*index),
        }
    }

    /// Returns whether each claim is valid, in the order of their indices.
    pub fn verify_each(&mut self) -> Vec<bool> {
        (0..self.statuses.len()).map(|index| self.verify_claim(index)).collect()
    }

    /// Returns the number of pairing checks so far.
    pub fn count_checks(&self) -> usize {
        self.pending.count_checks()
    }
}
