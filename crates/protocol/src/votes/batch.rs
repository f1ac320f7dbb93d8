//! Batch verification of the signatures of queued votes. See `journal/signatures.md`.
//!
//! `Pools::verify_ahead` validates each vote up to its signature, which it only collects. The
//! votes then take the usual path, which asks for their results here. After a failure, only the results
//! that are asked for are searched, so the other votes of a banned peer cost no pairing.

use std::collections::BTreeMap;

use cassowary_state::AggregateBatch;
use cassowary_types::hash::hash_parts;
use cassowary_types::p2p::Topic;
use cassowary_types::{Root, SignatureScheme, Timestamp, ValidatorIndex};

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

/// Checks the signatures of votes.
pub struct VoteVerifier {
    /// The signatures of the last `verify_ahead`.
    batch: AggregateBatch,
    /// The index in `batch` by the hash of a signature, its message and its signers.
    indices: BTreeMap<Root, usize>,
    is_collecting: bool,
}

impl Default for VoteVerifier {
    fn default() -> Self {
        let batch = AggregateBatch::new(SignatureScheme::Bls);
        Self { batch, indices: BTreeMap::new(), is_collecting: false }
    }
}

impl std::fmt::Debug for VoteVerifier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.indices.fmt(formatter)
    }
}

impl VoteVerifier {
    /// Returns whether `verify_ahead` is running, during which no message may be applied.
    pub fn is_collecting(&self) -> bool {
        self.is_collecting
    }

    /// Is `is_signed_by`, but returns false during `verify_ahead`, which ends the vote's validation.
    pub fn check_signature(
        &mut self,
        chain: &Chain,
        members: &[ValidatorIndex],
        signing_root: Root,
        aggregate: &Aggregate,
    ) -> bool {
        if !self.is_collecting && self.indices.is_empty() {
            return is_signed_by(chain, members, signing_root, aggregate);
        }
        if !fits_members(aggregate, members) {
            return false;
        }
        let Aggregate { signers, signature } = aggregate;
        let signer_bytes = Vec::from_iter(signers.iter().map(|it| members[it].to_le_bytes()));
        let claim = hash_parts(&[&signature.0.0, &signing_root.0, signer_bytes.as_flattened()]);
        let (batch, registry) = (&mut self.batch, chain.get_registry());
        if self.is_collecting {
            let add_claim =
                || batch.add_aggregate(registry, (members, signers), signing_root, signature);
            self.indices.entry(claim).or_insert_with(add_claim);
            return false;
        }
        match self.indices.get(&claim) {
            Some(index) => batch.verify_claim(registry, *index),
            None => is_signed_by(chain, members, signing_root, aggregate),
        }
    }
}

impl Pools {
    /// Makes one batch of the signatures of the votes among `messages`, before `handle_gossip` gets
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
        if votes.len() < 2 {
            return;
        }
        self.update_window(chain);
        self.verifier = VoteVerifier { is_collecting: true, ..Default::default() };
        chain.set_read_deferral(true);
        for (topic, bytes) in votes {
            // Any error, also of storage, recurs in `handle_gossip`.
            _ = self.add_message(chain, topic, bytes, now);
        }
        chain.set_read_deferral(false);
        self.verifier.is_collecting = false;
        metrics::counter!("cassowary_pool_batched_signatures_total")
            .increment(self.verifier.indices.len() as u64);
    }
}

#[cfg(test)]
impl VoteVerifier {
    pub fn count_results(&mut self, chain: &Chain, is_valid: bool) -> usize {
        let verify_claim = |index: &usize| self.batch.verify_claim(chain.get_registry(), *index);
        self.indices.values().map(verify_claim).filter(|result| *result == is_valid).count()
    }

    pub fn count_checks(&self) -> usize {
        self.batch.count_checks()
    }
}
