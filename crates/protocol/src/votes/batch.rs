//! Batch verification of the signatures of queued votes and bids. See `journal/signatures.md`.
//!
//! `Pools::collect_claims` validates each message up to its signature, which it only collects. Any thread can verify
//! those claims. The messages then take the usual path, which asks for their results here. After a failure, only the
//! results that are asked for are searched, so the other messages of a banned peer cost no pairing.

use std::collections::BTreeMap;
use std::sync::Arc;

use cassowary_state::{AggregateBatch, Registry, has_same_members};
use cassowary_types::hash::hash_parts;
use cassowary_types::p2p::Topic;
use cassowary_types::{
    PositionSet, PublicKey, Root, Signature, SignatureScheme, Timestamp, ValidatorIndex,
};
use parking_lot::Mutex;

use super::Pools;
use super::aggregate::Aggregate;
use super::key_sums::KeySums;
use super::limits::MAX_SIGNATURE_BATCH_COUNT;
use super::verify::{fits_members, is_signed_by};
use crate::chain::Chain;

/// Returns whether messages of `topic` gain from `Pools::verify_ahead`.
pub fn is_batched(scheme: SignatureScheme, topic: Topic) -> bool {
    scheme == SignatureScheme::Bls
        && matches!(
            topic,
            Topic::Aggregate | Topic::SubnetVote(_) | Topic::PtcVote | Topic::SyncVote | Topic::Bid
        )
}

enum Signers {
    /// Positions in a committee.
    Members(Arc<[ValidatorIndex]>, PositionSet),
    /// Validator indices.
    Validators(PositionSet),
    Key(PublicKey),
}

struct Claim {
    /// The hash of the signature, its message and its signers.
    id: Root,
    signers: Signers,
    signing_root: Root,
    signature: Signature,
}

/// Unverified signatures.
pub struct Claims {
    registry: Arc<Registry>,
    key_sums: Arc<Mutex<KeySums>>,
    claims: Vec<Claim>,
}

pub struct SignatureResults {
    batch: AggregateBatch,
    /// The index in `batch` by `Claim::id`.
    indices: BTreeMap<Root, usize>,
}

impl Claims {
    pub fn is_empty(&self) -> bool {
        self.claims.is_empty()
    }

    /// Does the work for all results up to the first invalid one.
    pub fn verify(&self) -> SignatureResults {
        let (mut batch, mut indices) = (AggregateBatch::new(SignatureScheme::Bls), BTreeMap::new());
        for Claim { id, signers, signing_root, signature } in &self.claims {
            indices.entry(*id).or_insert_with(|| match signers {
                Signers::Members(members, positions) => batch.add_aggregate(
                    &self.registry,
                    (members, positions),
                    *signing_root,
                    signature,
                ),
                Signers::Validators(indices) => {
                    let key = self.key_sums.lock().sum_keys(
                        &self.registry,
                        SignatureScheme::Bls,
                        indices,
                    );
                    batch.add_keys(&key, *signing_root, signature)
                }
                Signers::Key(key) => batch.add_keys([key], *signing_root, signature),
            });
        }
        _ = (0..indices.len()).all(|index| batch.verify_claim(&self.registry, index));
        SignatureResults { batch, indices }
    }
}

/// Checks the signatures of votes and bids.
#[derive(Default)]
pub struct VoteVerifier {
    /// `Some` during `collect_claims`.
    claims: Option<Vec<Claim>>,
    /// Of the last batch.
    results: Option<SignatureResults>,
    key_sums: Arc<Mutex<KeySums>>,
}

impl std::fmt::Debug for VoteVerifier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.results.as_ref().map(|results| &results.indices).fmt(formatter)
    }
}

impl VoteVerifier {
    /// Returns whether `collect_claims` is running, during which no message may be applied.
    pub fn is_collecting(&self) -> bool {
        self.claims.is_some()
    }

    /// Returns the size of the batch, if `collect_claims` is running.
    pub fn count_claims(&self) -> Option<usize> {
        self.claims.as_ref().map(Vec::len)
    }

    fn find_result(&mut self, chain: &Chain, id: Root) -> Option<bool> {
        let SignatureResults { batch, indices } = self.results.as_mut()?;
        Some(batch.verify_claim(chain.get_registry(), *indices.get(&id)?))
    }

    /// Is `is_signed_by`, but returns false during `collect_claims`, which ends the vote's validation.
    pub fn check_signature(
        &mut self,
        chain: &Chain,
        members: &[ValidatorIndex],
        signing_root: Root,
        aggregate: &Aggregate,
    ) -> bool {
        if self.claims.is_none() && self.results.is_none() {
            return is_signed_by(chain, members, signing_root, aggregate);
        }
        if !fits_members(aggregate, members) {
            return false;
        }
        let &Aggregate { ref signers, signature } = aggregate;
        let signer_bytes = Vec::from_iter(signers.iter().map(|it| members[it].to_le_bytes()));
        let id = hash_parts(&[&[0], &signature.0.0, &signing_root.0, signer_bytes.as_flattened()]);
        let Some(claims) = &mut self.claims else {
            let result = self.find_result(chain, id);
            return result.unwrap_or_else(|| is_signed_by(chain, members, signing_root, aggregate));
        };
        let known_members = claims.iter().rev().find_map(|claim| match &claim.signers {
            Signers::Members(known, _) if has_same_members(known, members, signers) => {
                Some(known.clone())
            }
            _ => None,
        });
        let signers =
            Signers::Members(known_members.unwrap_or_else(|| members.into()), signers.clone());
        claims.push(Claim { id, signers, signing_root, signature });
        false
    }

    /// Like `check_signature`, for signers that are indices of `Chain::get_registry`.
    pub fn check_validators_signature(
        &mut self,
        chain: &Chain,
        signing_root: Root,
        &Aggregate { ref signers, signature }: &Aggregate,
    ) -> bool {
        let id = hash_parts(&[&[2], &signature.0.0, &signing_root.0, &signers.encode()]);
        let Some(claims) = &mut self.claims else {
            return self.find_result(chain, id).unwrap_or_else(|| {
                let scheme = chain.get_config().signature_scheme;
                let key = self.key_sums.lock().sum_keys(chain.get_registry(), scheme, signers);
                key.is_some_and(|key| scheme.verify(&key, signing_root, &signature))
            });
        };
        claims.push(Claim {
            id,
            signers: Signers::Validators(signers.clone()),
            signing_root,
            signature,
        });
        false
    }

    /// Like `check_signature`, for the signature of one `key`.
    pub fn check_key_signature(
        &mut self,
        chain: &Chain,
        key: PublicKey,
        signing_root: Root,
        signature: Signature,
    ) -> bool {
        let id = hash_parts(&[&[1], &signature.0.0, &signing_root.0, &key.0.0]);
        let Some(claims) = &mut self.claims else {
            let verify =
                || chain.get_config().signature_scheme.verify(&key, signing_root, &signature);
            return self.find_result(chain, id).unwrap_or_else(verify);
        };
        claims.push(Claim { id, signers: Signers::Key(key), signing_root, signature });
        false
    }
}

impl Pools {
    /// Returns the signatures that `handle_gossip` will check for the votes and bids among `messages`.
    pub(crate) fn collect_claims<'a>(
        &mut self,
        chain: &mut Chain,
        messages: impl Iterator<Item = (Topic, &'a [u8])>,
        now: Timestamp,
    ) -> Claims {
        let scheme = chain.get_config().signature_scheme;
        self.update_window(chain);
        self.verifier.claims = Some(Vec::new());
        chain.set_read_deferral(true);
        for (topic, bytes) in
            messages.filter(|it| is_batched(scheme, it.0)).take(MAX_SIGNATURE_BATCH_COUNT)
        {
            // Any error, also of storage, recurs in `handle_gossip`.
            _ = self.add_message(chain, topic, bytes, now);
        }
        chain.set_read_deferral(false);
        let claims = self.verifier.claims.take().unwrap_or_default();
        metrics::counter!("cassowary_pool_batched_signatures_total").increment(claims.len() as u64);
        Claims {
            registry: chain.get_registry().clone(),
            key_sums: self.verifier.key_sums.clone(),
            claims,
        }
    }

    /// Gives `handle_gossip` the results of `Claims::verify`. They change no outcome, only its cost.
    pub(crate) fn set_signature_results(&mut self, results: SignatureResults) {
        self.verifier.results = Some(results);
    }

    /// Verifies the signatures among `messages` as one batch on this thread, before `handle_gossip` gets them.
    pub fn verify_ahead<'a>(
        &mut self,
        chain: &mut Chain,
        messages: impl Iterator<Item = (Topic, &'a [u8])>,
        now: Timestamp,
    ) {
        let scheme = chain.get_config().signature_scheme;
        let messages = Vec::from_iter(messages.filter(|(topic, _)| is_batched(scheme, *topic)));
        if messages.len() > 1 {
            let claims = self.collect_claims(chain, messages.into_iter(), now);
            self.set_signature_results(claims.verify());
        }
    }
}

#[cfg(test)]
impl VoteVerifier {
    pub fn count_results(&mut self, chain: &Chain, is_valid: bool) -> usize {
        let ids = Vec::from_iter(self.results.iter().flat_map(|it| it.indices.keys().copied()));
        ids.into_iter().filter(|id| self.find_result(chain, *id) == Some(is_valid)).count()
    }

    pub fn count_checks(&self) -> usize {
        self.results.as_ref().map_or(0, |results| results.batch.count_checks())
    }
}
