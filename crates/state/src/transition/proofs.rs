//! The signatures of operations and the proofs of deposits. Their results are cached, so a block's
//! import and the epoch transition repeat nothing that admission to a pool has verified.

use cassowary_types::hash::hash_parts;
use cassowary_types::*;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use rayon::prelude::*;

use super::verifier::{SignatureCheck, Verifier};
use crate::{BeaconState, LedgerError, MAX_CACHED_SIGNATURE_COUNT, Registry};

/// The proofs that one thread verifies together.
const PROOF_BATCH_SIZE: usize = 16;

/// Whether a signature is valid, by the hash of its keys, message and bytes.
pub(crate) struct SignatureCache(Mutex<Cache<Root, bool>>);

impl Default for SignatureCache {
    fn default() -> Self {
        Self(Mutex::new(Cache::new(MAX_CACHED_SIGNATURE_COUNT)))
    }
}

fn compute_signature_id(keys: &[PublicKey], message: Root, signature: &Signature) -> Root {
    let mut parts = vec![message.as_slice(), signature.0.as_slice()];
    parts.extend(keys.iter().map(|key| key.0.as_slice()));
    hash_parts(&parts)
}

/// A deposit's claim that its sender knows the secret key.
pub(super) struct PossessionClaim {
    id: Root,
    set: SignatureSet,
}

impl PossessionClaim {
    pub fn new(role: Role, deposit: &Deposit, owner: &PublicKey, config: &NetworkConfig) -> Self {
        let Deposit { key, proof: signature, .. } = *deposit;
        let message = Deposit::compute_proof_message(role, &key, owner, config);
        let id = compute_signature_id(&[key], message, &signature);
        Self { id, set: SignatureSet { key, message, signature } }
    }

    pub fn from_operation(operation: &Operation, config: &NetworkConfig) -> Vec<Self> {
        let (role, deposits) = operation.action.get_deposits();
        deposits.iter().map(|it| Self::new(role, it, &operation.sender, config)).collect()
    }
}

/// Returns whether each of `claims` has a valid key and its signature. The result does not depend on
/// the cache or the threads.
pub(super) fn verify_possession_claims(
    claims: &[PossessionClaim],
    registry: &Registry,
    scheme: SignatureScheme,
) -> Vec<bool> {
    let cache = &registry.caches.signatures.0;
    let verify_batch = |claims: &[PossessionClaim]| {
        let mut results = Vec::from_iter(claims.iter().map(|it| cache.lock().get(&it.id).copied()));
        let (mut batch, mut batched_indices) = (SignatureBatch::new_uncached(scheme), Vec::new());
        for (index, PossessionClaim { set, .. }) in claims.iter().enumerate() {
            if results[index].is_none() && scheme.is_valid_key(&set.key) {
                batch.add([&set.key], set.message, &set.signature);
                batched_indices.push(index);
            }
        }
        for (index, is_valid) in batched_indices.into_iter().zip(batch.verify_each()) {
            cache.lock().insert(claims[index].id, is_valid);
            results[index] = Some(is_valid);
        }
        Vec::from_iter(results.into_iter().map(|result| result == Some(true)))
    };
    let count_uncached = || claims.iter().filter(|it| !cache.lock().contains_key(&it.id)).count();
    match scheme == SignatureScheme::Bls && count_uncached() > PROOF_BATCH_SIZE {
        true => claims.par_chunks(PROOF_BATCH_SIZE).flat_map_iter(verify_batch).collect(),
        false => verify_batch(claims),
    }
}

/// Caches the results of the deposits in `block`, for the epoch transition that registers them.
pub(super) fn verify_deposits_ahead(
    block: &BeaconBlock,
    registry: &Registry,
    config: &NetworkConfig,
) {
    for operation in &block.body.operations {
        let claims = PossessionClaim::from_operation(&operation.message, config);
        verify_possession_claims(&claims, registry, config.signature_scheme);
    }
}

impl BeaconState {
    /// Checks the signature of `operation`, whose subjects are registered, for a block of the state's epoch.
    pub(super) fn verify_operation_signature(
        &self,
        operation: &SignedOperation,
        verifier: Verifier,
    ) -> Result<(), LedgerError> {
        if matches!(verifier.check, SignatureCheck::Skipped) {
            return Ok(());
        }
        let SignedOperation { message: operation, signature } = operation;
        let subjects =
            operation.action.get_subjects().filter(|_| operation.is_signed_by_subjects());
        let keys = match subjects {
            Some(subjects) => Vec::from_iter(
                subjects.iter().map(|(role, index)| self.registry.get_keys(role)[index as usize]),
            ),
            None => vec![operation.sender],
        };
        let (domain, root) = (Domain::Operation(self.get_epoch()), operation.tree_hash_root());
        let id =
            compute_signature_id(&keys, verifier.config.get_signing_root(domain, root), signature);
        let cache = &self.registry.caches.signatures.0;
        if cache.lock().get(&id) == Some(&true) {
            return Ok(());
        }
        // A transfer creates an account for any bytes, so its first operation proves that they are a key.
        let is_key_unproven = !operation.is_signed_by_subjects() && operation.nonce == 0;
        if is_key_unproven && !verifier.config.signature_scheme.is_valid_key(&operation.sender) {
            return Err(LedgerError::InvalidKey(operation.sender));
        }
        let result = match subjects.filter(|subjects| subjects.builder_indices.is_empty()) {
            // The registry has their hints, which saves a square root for each.
            Some(subjects) => {
                let indices = subjects.validator_indices.iter().map(|it| *it as ValidatorIndex);
                verifier.verify_validators(&self.registry, indices, domain, || root, signature)
            }
            None => verifier.verify(&keys, domain, || root, signature),
        };
        result.map_err(|_| LedgerError::InvalidSignature)?;
        if matches!(verifier.check, SignatureCheck::Immediate) {
            cache.lock().insert(id, true);
        }
        Ok(())
    }
}
