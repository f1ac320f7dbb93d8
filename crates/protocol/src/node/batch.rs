//! Handles the network's events in batches. Under BLS, votes and bids only enter a queue, so that no block or payload
//! waits behind them. This thread verifies those on which the head waits, and a job the others.

use cassowary_storage::JobQueue;
use cassowary_types::p2p::{NetworkCommand, NetworkEvent, PeerId, Topic, Verdict};
use cassowary_types::{PayloadStatus, Timestamp};

use super::Node;
use super::vote_queue::{QueuedVote, VoteOrigin};
use crate::ProtocolError;
use crate::import::{Context, Importer};
use crate::votes::{Claims, SignatureResults, Urgency, VoteRank, is_batched};

/// Events that share one head update.
const MAX_BATCH_EVENT_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct VoteJob {
    pub queue: JobQueue<SignatureResults>,
    votes: Vec<QueuedVote>,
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

impl Node {
    /// Takes from `events` those that share one head update, and handles them.
    pub fn handle_batch(
        &mut self,
        events: impl Iterator<Item = NetworkEvent>,
        read_clock: impl Fn() -> Timestamp,
    ) -> Result<(), ProtocolError> {
        self.detect_time_jump(read_clock());
        for event in events.take(MAX_BATCH_EVENT_COUNT) {
            match event {
                // A payload is assembled from many peers' shards, after its header has been accepted.
                NetworkEvent::Gossip { id, peer, topic, .. }
                    if self.is_rejected(peer)
                        && !matches!(topic, Topic::Payload | Topic::SealedPayload) =>
                {
                    self.commands
                        .push(NetworkCommand::ReportVerdict { id, verdict: Verdict::Ignore });
                }
                NetworkEvent::Gossip { id, peer, topic, body }
                    if is_batched(self.config.signature_scheme, topic) =>
                {
                    self.queue_vote(peer, (topic, body), VoteOrigin::Gossip(id));
                }
                event => {
                    let is_last = ends_batch(&event);
                    self.handle_event(event, read_clock())?;
                    if is_last || self.importer.has_staged_message() {
                        if self.has_driver {
                            return Ok(());
                        }
                        break;
                    }
                }
            }
        }
        self.verify_votes(Urgency::Head, &read_clock)?;
        while !self.has_driver && self.vote_queue.find_urgency().is_some() {
            self.verify_votes(Urgency::Presence, &read_clock)?;
        }
        Ok(())
    }

    fn is_rejected(&self, peer: PeerId) -> bool {
        self.importer.get_rejected_peers().contains(&peer)
    }

    fn queue_vote(
        &mut self,
        peer: PeerId,
        (topic, body): (Topic, bytes::Bytes),
        origin: VoteOrigin,
    ) {
        let arrival_time = self.last_call_time;
        let mut rank = VoteRank::compute(topic, &body, self.config.get_slot_at(arrival_time));
        // Other nodes can still need a PTC vote beyond the majority, so it waits only where it shares a check.
        if self.get_chain().get_head().payload_status == PayloadStatus::Full
            && self.vote_queue.find_urgency() > Some(Urgency::Head)
        {
            rank.urgency = rank.urgency.max(Urgency::Slot);
        }
        let vote = QueuedVote { peer, topic, body, origin, rank, arrival_time };
        let displaced = self.vote_queue.insert_vote(vote);
        self.drop_votes(displaced);
    }

    /// The exchange of statuses fetches them again, merged, if they matter.
    fn drop_votes(&mut self, votes: impl IntoIterator<Item = QueuedVote>) {
        for vote in votes {
            metrics::counter!("cassowary_pool_limit_drops_total", "limit" => "vote_queue")
                .increment(1);
            if let VoteOrigin::Gossip(id) = vote.origin {
                self.commands.push(NetworkCommand::ReportVerdict { id, verdict: Verdict::Ignore });
            }
        }
    }

    fn take_votes(&mut self, urgency: Urgency, now: Timestamp) -> (Vec<QueuedVote>, Claims) {
        let votes = self.vote_queue.take_batch(urgency);
        let Importer { chain, pools, .. } = &mut self.importer;
        pools.is_relayed = true;
        let claims =
            pools.collect_claims(chain, votes.iter().map(|it| (it.topic, &it.body[..])), now);
        pools.is_relayed = false;
        (votes, claims)
    }

    /// Verifies and handles one batch of the votes that are at least as urgent as `urgency`, on this thread.
    fn verify_votes(
        &mut self,
        urgency: Urgency,
        read_clock: impl Fn() -> Timestamp,
    ) -> Result<(), ProtocolError> {
        if self.vote_queue.find_urgency().is_none_or(|queued| queued > urgency) {
            return Ok(());
        }
        let (votes, claims) = self.take_votes(urgency, read_clock());
        self.importer.pools.set_signature_results(claims.verify());
        self.handle_votes(votes, read_clock)
    }

    /// No result is known for the votes after an invalid one, so they return to the queue.
    fn handle_votes(
        &mut self,
        votes: Vec<QueuedVote>,
        read_clock: impl Fn() -> Timestamp,
    ) -> Result<(), ProtocolError> {
        let mut votes = votes.into_iter();
        while let Some(vote) = votes.next() {
            let peer = vote.peer;
            match vote.origin {
                _ if self.is_rejected(peer) => self.drop_votes([vote]),
                VoteOrigin::Gossip(id) => {
                    let QueuedVote { topic, body, .. } = vote;
                    self.handle_event(
                        NetworkEvent::Gossip { id, peer, topic, body },
                        read_clock(),
                    )?;
                }
                VoteOrigin::Released(source) => {
                    let context = &mut Context { now: read_clock(), commands: &mut self.commands };
                    self.importer.import_released(vote.topic, vote.body, source, context)?;
                }
            }
            if self.is_rejected(peer) {
                let mut dropped =
                    Vec::from_iter(votes.by_ref().filter_map(|it| self.vote_queue.insert_vote(it)));
                dropped.extend(self.vote_queue.remove_votes(|vote| vote.peer == peer));
                self.drop_votes(dropped);
            }
        }
        Ok(())
    }

    /// Handles the votes of the job, if it has ended.
    pub(super) fn finish_vote_job(
        &mut self,
        read_clock: impl Fn() -> Timestamp,
    ) -> Result<(), ProtocolError> {
        let Some(results) = self.vote_job.queue.take_result()? else { return Ok(()) };
        self.importer.pools.set_signature_results(results);
        let votes = std::mem::take(&mut self.vote_job.votes);
        let aggregates = votes.iter().filter(|vote| vote.rank.urgency == Urgency::Block);
        if let Some(arrival_time) = aggregates.map(|vote| vote.arrival_time).min() {
            let Importer { chain, pools, .. } = &mut self.importer;
            pools.record_aggregate_wait(chain, arrival_time, read_clock());
        }
        self.handle_votes(votes, read_clock)
    }

    /// Adds the job for the next votes, unless one is running. It drops those that have waited for a slot.
    pub(super) fn start_vote_job(
        &mut self,
        read_clock: impl Fn() -> Timestamp,
    ) -> Result<(), ProtocolError> {
        for (peer, message, source) in self.importer.take_released_votes() {
            self.queue_vote(peer, message, VoteOrigin::Released(source));
        }
        if !self.vote_job.queue.is_idle() {
            return Ok(());
        }
        let (now, max_age) = (read_clock(), self.config.get_slot_duration());
        let expired = self.vote_queue.remove_votes(|vote| vote.arrival_time + max_age < now);
        self.drop_votes(expired);
        let mut handled_count = 0;
        // The next step verifies the votes for the head first.
        while handled_count < MAX_BATCH_EVENT_COUNT
            && self.vote_queue.find_urgency() > Some(Urgency::Head)
        {
            let (votes, claims) = self.take_votes(Urgency::Presence, now);
            if !claims.is_empty() {
                self.vote_job.queue.add_job(move || Ok(claims.verify()));
                self.vote_job.votes = votes;
                break;
            }
            (handled_count, self.is_poll_unfinished) = (handled_count + votes.len(), true);
            self.handle_votes(votes, &read_clock)?;
        }
        Ok(())
    }

    /// Returns whether a further step has votes to handle without an event.
    pub(super) fn has_ready_votes(&self) -> bool {
        let urgency = self.vote_queue.find_urgency();
        urgency.is_some_and(|it| it == Urgency::Head || self.vote_job.queue.is_idle())
    }
}
