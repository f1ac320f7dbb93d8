//! Imports a response with votes in steps, since it can have tens of thousands.

use std::collections::VecDeque;

use bytes::Bytes;
use cassowary_storage::{DiskJob, JobQueue, StorageError};
use cassowary_types::p2p::Topic;
use cassowary_types::{Attestation, Decode, PayloadAttestation, Slot};

use super::Sync;
use super::fetches::Fetch;
use super::messages::{Body, SlotVotes};
use super::responses::{Failure, decode_items};
use crate::chain::Origin;
use crate::import::{Admission, Context, Importer, Source};
use crate::votes::{
    MAX_SIGNATURE_BATCH_COUNT, MIN_SIGNATURE_BATCH_COUNT, SignatureResults, is_batched,
};

const MAX_VOTES_PER_STEP: usize = MAX_SIGNATURE_BATCH_COUNT;
/// Four whole committees of a million validators. The head thread counts the votes of a job in one step.
const MAX_JOB_BYTES: usize = 16 * 1024;

/// A response whose votes wait for their import.
pub struct VoteResponse {
    fetch: Fetch,
    votes: VecDeque<(Topic, Bytes)>,
    new_count: usize,
}

impl VoteResponse {
    /// A forged batch costs no more than the new votes before it.
    fn count_batch_votes(&self, max_count: usize) -> usize {
        self.new_count.max(MIN_SIGNATURE_BATCH_COUNT).min(max_count)
    }

    fn iter_encodings(&self, count: usize) -> impl Iterator<Item = (Topic, &[u8])> {
        self.votes.iter().take(count).map(|(topic, body)| (*topic, &body[..]))
    }

    fn import_votes(
        &mut self,
        count: usize,
        importer: &mut Importer,
        context: &Context,
    ) -> Result<(), Failure> {
        for (topic, body) in self.votes.drain(..count) {
            match importer.import(topic, body, Source::Response(self.fetch.peer), context)? {
                Admission::Invalid(reason) => return Err(Failure::Invalid(reason)),
                admission => self.new_count += usize::from(admission == Admission::Accepted),
            }
        }
        Ok(())
    }

    fn import_next_votes(
        &mut self,
        importer: &mut Importer,
        context: &Context,
    ) -> Result<(), Failure> {
        let remaining_count = self.votes.len().saturating_sub(MAX_VOTES_PER_STEP);
        while self.votes.len() > remaining_count {
            let count = self.count_batch_votes(self.votes.len() - remaining_count);
            importer.pools.verify_ahead(
                &mut importer.chain,
                self.iter_encodings(count),
                context.now,
            );
            self.import_votes(count, importer, context)?;
        }
        Ok(())
    }

    /// Imports the next batch with `results`. Without those, it adds the job for them to `jobs`, if one is needed.
    fn advance_job(
        &mut self,
        (jobs, results): (&mut JobQueue<SignatureResults>, Option<SignatureResults>),
        importer: &mut Importer,
        context: &Context,
    ) -> Result<(), Failure> {
        let mut byte_count = 0;
        let fitting_votes = self.iter_encodings(MAX_VOTES_PER_STEP).take_while(|(_, bytes)| {
            let has_capacity = byte_count < MAX_JOB_BYTES;
            byte_count += bytes.len();
            has_capacity
        });
        let count = self.count_batch_votes(fitting_votes.count());
        let Importer { chain, pools, .. } = importer;
        if let Some(results) = results {
            pools.set_signature_results(results);
        } else {
            let claims = pools.collect_claims(chain, self.iter_encodings(count), context.now);
            if !claims.is_empty() {
                jobs.add_job(move || Ok(claims.verify()));
                return Ok(());
            }
        }
        self.import_votes(count, importer, context)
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

    /// Returns the job that verifies fetched votes, once.
    pub fn take_vote_job(&mut self) -> Option<DiskJob> {
        self.vote_job.take_job()
    }

    /// Imports up to `MAX_VOTES_PER_STEP` votes of one response. Responses take turns.
    pub(super) fn import_queued_votes(
        &mut self,
        importer: &mut Importer,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let (jobs, scheme) = (&mut self.vote_job, importer.chain.get_config().signature_scheme);
        let results = jobs.take_result()?;
        let Some(mut response) = self.vote_responses.pop_front_if(|_| jobs.is_idle()) else {
            return Ok(());
        };
        importer.chain.set_lookup_origin(Origin::RequestedVotes);
        let result = match importer.has_vote_jobs && is_batched(scheme, Topic::Aggregate) {
            true => response.advance_job((jobs, results), importer, context),
            false => response.import_next_votes(importer, context),
        };
        importer.chain.set_lookup_origin(Origin::Gossip);
        if !jobs.is_idle() {
            self.vote_responses.push_front(response);
            return Ok(());
        }
        self.has_fetched_votes |= response.new_count > 0;
        self.is_poll_due = true;
        if result.is_ok() && !response.votes.is_empty() {
            self.vote_responses.push_back(response);
            return Ok(());
        }
        self.conclude_fetch(&response.fetch, result.map(|()| response.new_count), context)
    }
}
