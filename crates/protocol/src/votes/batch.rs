//! Batch verification of the signatures of queued votes. See `journal/signatures.md`.
//!
//! `Pools::verify_ahead` validates each vote up to its signature, which it only collects. The
//! votes then take the usual path, which finds their results here.

use std::collections::BTreeMap;

use cassowary_types::hash::hash_parts;
use cassowary_types::p2p::Topic;
use cassowary_types::{Root, SignatureBatch, SignatureScheme, Timestamp, ValidatorIndex};

use super::Pools;
use super::aggregate::Aggregate;
use super::limits::MAX_SIGNATURE_BATCH_COUNT;
use super::verify::{fits_members, is_signed_by};
use crate::chain::Chain;

/// Returns whether messages of `topic` gain from `Pools::verify_ahead`.
pub fn is_batched(scheme: SignatureScheme, topic: Topic) -> bool {
    scheme == SignatureScheme::Bls
        && matches!(
            topic,
            Topic::Aggregate | Topic::SubnetVote(_) | Topic::PtcVote | Topic::SyncVote
        )
}

/// The signatures that `verify_ahead` has collected so far.
struct Collection {
    batch: SignatureBatch,
    /// The index in `batch` of each claim.
    indices: BTreeMap<Root, usize>,
}

/// Checks the signatures of votes. A claim is the hash of a signature, its message and its signers.
#[derive(Default)]
pub struct VoteVerifier {
    /// Whether each claim of the last batch is valid.
    results: BTreeMap<Root, bool>,
    collection: Option<Collection>,
}

impl std::fmt::Debug for VoteVerifier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.results.fmt(formatter)
    }
}

impl VoteVerifier {
    /// Returns whether `verify_ahead` is running, during which no message may be applied.
    pub fn is_collecting(&self) -> bool {
        self.collection.is_some()
    }

    /// Is `is_signed_by`, but returns false during `verify_ahead`, which ends the vote's validation.
    pub fn check_signature(
        &mut self,
        chain: &Chain,
        members: &[ValidatorIndex],
        signing_root: Root,
        aggregate: &Aggregate,
    ) -> bool {
        if self.collection.is_none() && self.results.is_empty() {
            return is_signed_by(chain, members, signing_root, aggregate);
        }
        if !fits_members(aggregate, members) {
            return false;
        }
        let signers = || aggregate.signers.iter().map(|position| members[position]);
        let signer_bytes: Vec<u8> = signers().flat_map(ValidatorIndex::to_le_bytes).collect();
        let claim = hash_parts(&[&aggregate.signature.0.0, &signing_root.0, &signer_bytes]);
        let Some(Collection { batch, indices }) = &mut self.collection else {
            let result = self.results.get(&claim).copied();
            return result.unwrap_or_else(|| is_signed_by(chain, members, signing_root, aggregate));
        };
        let index = indices.len();
        indices.entry(claim).or_insert_with(|| {
            let signer_keys = chain.get_registry().iter_validator_keys(signers());
            batch.add(signer_keys, signing_root, &aggregate.signature);
            index
        });
        false
    }
}

impl Pools {
    /// Verifies the signatures of the votes among `messages` together, before `handle_gossip` gets
    /// them. It changes no outcome, only its cost.
    pub fn verify_ahead<'a>(
        &mut self,
        chain: &mut Chain,
        messages: impl Iterator<Item = (Topic, &'a [u8])>,
        now: Timestamp,
    ) {
        let scheme = chain.get_config().signature_scheme;
        if scheme != SignatureScheme::Bls {
            return;
        }
        let votes = messages.filter(|(topic, _)| is_batched(scheme, *topic));
        let votes: Vec<_> = votes.take(MAX_SIGNATURE_BATCH_COUNT).collect();
        // A batch of one costs more than a plain check.
        if votes.len() < 2 {
            return;
        }
        self.update_window(chain);
        let batch = SignatureBatch::new(scheme);
        self.verifier.collection = Some(Collection { batch, indices: BTreeMap::new() });
        chain.set_read_deferral(true);
        for (topic, bytes) in votes {
            // Any error, also of storage, recurs in `handle_gossip`.
            _ = self.add_message(chain, topic, bytes, now);
        }
        chain.set_read_deferral(false);
        let Some(Collection { batch, indices }) = self.verifier.collection.take() else { return };
        let results = batch.verify_each();
        metrics::counter!("cassowary_pool_batched_signatures_total")
            .increment(results.len() as u64);
        self.verifier.results =
            indices.into_iter().map(|(claim, index)| (claim, results[index])).collect();
    }
}

#[cfg(test)]
impl VoteVerifier {
    pub fn count_results(&self, is_valid: bool) -> usize {
        self.results.values().filter(|result| **result == is_valid).count()
    }
}
