//! Handles the network's events in batches. Under BLS, a job verifies the votes and bids on which no head waits, and
//! a peer's forged messages cost few checks. See `journal/vote-jobs.md`.

use std::collections::{BTreeMap, VecDeque};

use cassowary_storage::JobQueue;
use cassowary_types::p2p::{NetworkCommand, NetworkEvent, PeerId, Topic, Verdict};
use cassowary_types::{PayloadStatus, Timestamp};

use super::Node;
use crate::ProtocolError;
use crate::import::Importer;
use crate::votes::{MAX_SIGNATURE_BATCH_COUNT, SignatureResults, is_batched};

/// Events that share one head update.
const MAX_BATCH_EVENT_COUNT: usize = 256;
/// Votes that wait for a job. The head thread verifies further ones itself, which slows its intake.
const MAX_WAITING_VOTE_COUNT: usize = 1024;

/// A vote counts once for each this many bytes, whose bits name about as many keys as one pairing check takes to sum.
const VOTE_UNIT_BYTES: usize = 512;
/// A peer's votes in one batch: one more for each `MESSAGES_PER_VOTE` of its messages that were accepted, up to
/// `MAX_PEER_VOTE_COUNT`. A forger is banned after the batch, and identities are free, so a new one can waste one check.
const MAX_PEER_VOTE_COUNT: usize = 64;
const MESSAGES_PER_VOTE: usize = 4;

#[derive(Default)]
pub(super) struct VoteQueue {
    /// The gossip messages of each connected peer that were accepted.
    pub accepted_counts: BTreeMap<PeerId, usize>,
    waiting_votes: VecDeque<NetworkEvent>,
    /// The votes of the job in `jobs`.
    job_votes: Vec<NetworkEvent>,
    pub jobs: JobQueue<SignatureResults>,
}

/// Returns whether `event` can move the head to a new block, which no further event should delay.
fn ends_batch(event: &NetworkEvent) -> bool {
    matches!(
        event,
        NetworkEvent::Gossip {
            topic: Topic::Block | Topic::PayloadHeader | Topic::Seal | Topic::SealKey,
            ..
        } | NetworkEvent::Response { .. }
    )
}

fn get_gossip(event: &NetworkEvent) -> Option<(Topic, &[u8])> {
    match event {
        NetworkEvent::Gossip { topic, body, .. } => Some((*topic, body)),
        _ => None,
    }
}

impl Node {
    /// Takes from `events` those that share one head update, and handles them.
    pub fn handle_batch(
        &mut self,
        events: impl Iterator<Item = NetworkEvent>,
        read_clock: impl Fn() -> Timestamp,
    ) -> Result<(), ProtocolError> {
        self.detect_time_jump(read_clock());
        let mut votes = VecDeque::new();
        for event in events.take(MAX_BATCH_EVENT_COUNT) {
            if self.ignore_rejected_sender(&event) {
                continue;
            }
            if let NetworkEvent::Gossip { topic, .. } = event
                && is_batched(self.config.signature_scheme, topic)
            {
                match self.may_wait_for_job(topic) {
                    true => self.vote_queue.waiting_votes.push_back(event),
                    false => votes.push_back(event),
                }
                continue;
            }
            self.handle_votes(&mut votes, &read_clock)?;
            let is_last = ends_batch(&event);
            self.handle_event(event, read_clock())?;
            if is_last || self.importer.has_staged_message() {
                break;
            }
        }
        self.handle_votes(&mut votes, &read_clock)
    }

    /// A PTC vote beyond the majority waits only where it shares a check. Other nodes can still need it.
    fn may_wait_for_job(&self, topic: Topic) -> bool {
        let waiting_count = self.vote_queue.waiting_votes.len();
        let is_head_full = self.get_chain().get_head().payload_status == PayloadStatus::Full;
        self.has_driver
            && waiting_count < MAX_WAITING_VOTE_COUNT
            && (topic != Topic::PtcVote || (is_head_full && waiting_count > 0))
    }

    /// Returns whether `event` is gossip from a peer that has sent an invalid message, and then ignores it.
    fn ignore_rejected_sender(&mut self, event: &NetworkEvent) -> bool {
        let &NetworkEvent::Gossip { id, peer, topic, .. } = event else { return false };
        // A payload is assembled from many peers' shards, after its header has been accepted.
        let is_ignored = self.importer.get_rejected_peers().contains(&peer)
            && !matches!(topic, Topic::Payload | Topic::SealedPayload);
        if is_ignored {
            self.commands.push(NetworkCommand::ReportVerdict { id, verdict: Verdict::Ignore });
        }
        is_ignored
    }

    /// Takes the longest prefix of `votes` in which no peer exceeds its count.
    fn take_signature_batch(&mut self, votes: &mut VecDeque<NetworkEvent>) -> Vec<NetworkEvent> {
        votes.retain(|event| !self.ignore_rejected_sender(event));
        let mut counts = BTreeMap::<PeerId, usize>::new();
        let is_within_count = |event: &&NetworkEvent| {
            let NetworkEvent::Gossip { peer, body, .. } = event else { return true };
            let accepted_count = self.vote_queue.accepted_counts.get(peer).unwrap_or(&0);
            let max_count = (1 + accepted_count / MESSAGES_PER_VOTE).min(MAX_PEER_VOTE_COUNT);
            let (count, added_count) =
                (counts.entry(*peer).or_default(), body.len().div_ceil(VOTE_UNIT_BYTES));
            *count += added_count;
            *count <= max_count.max(added_count)
        };
        let count =
            votes.iter().take(MAX_SIGNATURE_BATCH_COUNT).take_while(is_within_count).count();
        votes.drain(..count).collect()
    }

    /// Verifies and handles all of `votes` on this thread.
    fn handle_votes(
        &mut self,
        votes: &mut VecDeque<NetworkEvent>,
        read_clock: impl Fn() -> Timestamp,
    ) -> Result<(), ProtocolError> {
        while !votes.is_empty() {
            let batch = self.take_signature_batch(votes);
            let Importer { chain, pools, .. } = &mut self.importer;
            pools.verify_ahead(chain, batch.iter().filter_map(get_gossip), read_clock());
            for event in batch {
                if !self.ignore_rejected_sender(&event) {
                    self.handle_event(event, read_clock())?;
                }
            }
        }
        Ok(())
    }

    /// Handles the votes of an ended job, and adds the job for the next ones.
    pub(super) fn advance_vote_job(
        &mut self,
        read_clock: impl Fn() -> Timestamp,
    ) -> Result<(), ProtocolError> {
        if let Some(results) = self.vote_queue.jobs.take_result()? {
            self.importer.pools.set_signature_results(results);
            self.handle_job_votes(&read_clock)?;
        }
        while self.vote_queue.jobs.is_idle() && !self.vote_queue.waiting_votes.is_empty() {
            let mut votes = std::mem::take(&mut self.vote_queue.waiting_votes);
            let batch = self.take_signature_batch(&mut votes);
            let Importer { chain, pools, .. } = &mut self.importer;
            let claims =
                pools.collect_claims(chain, batch.iter().filter_map(get_gossip), read_clock());
            (self.vote_queue.waiting_votes, self.vote_queue.job_votes) = (votes, batch);
            match claims.is_empty() {
                true => self.handle_job_votes(&read_clock)?,
                false => self.vote_queue.jobs.add_job(move || Ok(claims.verify())),
            }
        }
        Ok(())
    }

    /// The job has no result for the votes after an invalid one, so they wait for the next.
    fn handle_job_votes(
        &mut self,
        read_clock: impl Fn() -> Timestamp,
    ) -> Result<(), ProtocolError> {
        let mut votes = std::mem::take(&mut self.vote_queue.job_votes).into_iter();
        let rejected_count = self.importer.get_rejected_peers().len();
        while self.importer.get_rejected_peers().len() == rejected_count
            && let Some(event) = votes.next()
        {
            if self.ignore_rejected_sender(&event) {
                break;
            }
            self.handle_event(event, read_clock())?;
        }
        votes.rev().for_each(|event| self.vote_queue.waiting_votes.push_front(event));
        Ok(())
    }
}
