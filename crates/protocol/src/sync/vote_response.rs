//! Imports a response with votes in steps, since it can have tens of thousands.

use std::collections::VecDeque;

use bytes::Bytes;
use cassowary_storage::StorageError;
use cassowary_types::p2p::Topic;
use cassowary_types::{Attestation, Decode, PayloadAttestation, Slot};

use super::Sync;
use super::fetches::Fetch;
use super::messages::{Body, SlotVotes};
use super::responses::{Failure, decode_items};
use crate::chain::Origin;
use crate::import::{Admission, Context, Importer, Source};
use crate::votes::{MAX_SIGNATURE_BATCH_COUNT, MIN_SIGNATURE_BATCH_COUNT};

const MAX_VOTES_PER_STEP: usize = MAX_SIGNATURE_BATCH_COUNT;

/// A response whose votes wait for their import.
pub struct VoteResponse {
    fetch: Fetch,
    votes: VecDeque<(Topic, Bytes)>,
    new_count: usize,
}

impl VoteResponse {
    fn import_next_votes(
        &mut self,
        importer: &mut Importer,
        context: &Context,
    ) -> Result<(), Failure> {
        let remaining_count = self.votes.len().saturating_sub(MAX_VOTES_PER_STEP);
        while self.votes.len() > remaining_count {
            // A forged batch thus costs no more than the new votes before it.
            let count = self
                .new_count
                .max(MIN_SIGNATURE_BATCH_COUNT)
                .min(self.votes.len() - remaining_count);
            let encodings = self.votes.iter().take(count).map(|(topic, body)| (*topic, &body[..]));
            importer.pools.verify_ahead(&mut importer.chain, encodings, context.now);
            for (topic, body) in self.votes.drain(..count) {
                match importer.import(topic, body, Source::Response(self.fetch.peer), context)? {
                    Admission::Invalid(reason) => return Err(Failure::Invalid(reason)),
                    admission => self.new_count += usize::from(admission == Admission::Accepted),
                }
            }
        }
        Ok(())
    }
}

impl Sync {
    /// Returns the votes in the `response` to a request for `slots`, in the order of their import.
    pub(super) fn decode_votes(
        &mut self,
        fetch: &Fetch,
        slots: &[Slot],
        response: &[u8],
    ) -> Result<VecDeque<(Topic, Bytes)>, Failure> {
        let (mut aggregates, mut ptc_votes) = (Vec::new(), Vec::new());
        // Empty votes would take eight times their encoding, so each slot is checked before the next.
        for (slot, bytes) in slots.iter().zip(decode_items::<Body>(response, fetch)?) {
            let votes = SlotVotes::from_ssz_bytes(&bytes)?;
            self.claims.entry(fetch.peer).and_modify(|claims| claims.record_fetched_votes(*slot));
            for body in votes.aggregates {
                aggregates.push((Attestation::from_ssz_bytes(&body)?.data.target, body.0));
            }
            for body in votes.ptc_votes {
                PayloadAttestation::from_ssz_bytes(&body)?;
                ptc_votes.push((Topic::PtcVote, body.0));
            }
        }
        // One slot's votes can name more shufflings than the cache holds. In this order, each is
        // computed once.
        aggregates.sort_by_key(|(target, _)| *target);
        let aggregates = aggregates.into_iter().map(|(_, body)| (Topic::Aggregate, body));
        Ok(aggregates.chain(ptc_votes).collect())
    }

    pub(super) fn queue_votes(&mut self, fetch: Fetch, votes: VecDeque<(Topic, Bytes)>) {
        self.vote_responses.push_back(VoteResponse { fetch, votes, new_count: 0 });
    }

    /// Imports up to `MAX_VOTES_PER_STEP` votes of one response. Responses take turns.
    pub(super) fn import_queued_votes(
        &mut self,
        importer: &mut Importer,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let Some(mut response) = self.vote_responses.pop_front() else { return Ok(()) };
        importer.chain.set_lookup_origin(Origin::RequestedVotes);
        let result = response.import_next_votes(importer, context);
        importer.chain.set_lookup_origin(Origin::Gossip);
        self.has_fetched_votes |= response.new_count > 0;
        self.is_poll_due = true;
        if result.is_ok() && !response.votes.is_empty() {
            self.vote_responses.push_back(response);
            return Ok(());
        }
        self.conclude_fetch(&response.fetch, result.map(|()| response.new_count), context)
    }
}
