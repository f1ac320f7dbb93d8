//! The BLS votes and bids that wait for their verification, by sender and rank. See `journal/vote-jobs.md`.

use std::collections::BTreeMap;

use bytes::Bytes;
use cassowary_types::Timestamp;
use cassowary_types::p2p::{MessageId, PeerId, Topic};

use crate::import::Source;
use crate::votes::{Urgency, VoteRank};

/// Beyond it, the peer with the most votes loses its lowest-ranked one.
const MAX_QUEUED_VOTE_COUNT: usize = 4096;
/// In units of `VoteRank::get_cost`. A more urgent vote waits for one batch at most, which takes about 40 ms.
const MAX_BATCH_COST: usize = 128;
/// A peer's part of a batch grows to this by one unit for each of its messages that was accepted. A forger is
/// banned after its batch, and identities are free, so a new one can waste only one check.
const MAX_PEER_COST: usize = 64;

#[derive(Clone, Copy, Debug)]
pub(super) enum VoteOrigin {
    /// The network waits for the verdict.
    Gossip(MessageId),
    /// It has waited for its block or its slot.
    Released(Source),
}

#[derive(Debug)]
pub(super) struct QueuedVote {
    pub peer: PeerId,
    pub topic: Topic,
    pub body: Bytes,
    pub origin: VoteOrigin,
    pub rank: VoteRank,
    pub arrival_time: Timestamp,
}

/// A rank, and the order of arrival.
type VoteKey = (VoteRank, u64);

#[derive(Default)]
pub(super) struct VoteQueue {
    /// The gossip messages of each connected peer that were accepted.
    pub accepted_counts: BTreeMap<PeerId, usize>,
    /// No map is empty.
    votes: BTreeMap<PeerId, BTreeMap<VoteKey, QueuedVote>>,
    vote_count: usize,
    next_number: u64,
}

impl VoteQueue {
    /// Returns the highest urgency of a queued vote.
    pub fn find_urgency(&self) -> Option<Urgency> {
        self.votes.values().filter_map(|votes| Some(votes.first_key_value()?.0.0.urgency)).min()
    }

    /// Returns the vote that the limit displaces, which can be `vote`.
    pub fn insert_vote(&mut self, vote: QueuedVote) -> Option<QueuedVote> {
        (self.vote_count, self.next_number) = (self.vote_count + 1, self.next_number + 1);
        self.votes.entry(vote.peer).or_default().insert((vote.rank, self.next_number), vote);
        if self.vote_count <= MAX_QUEUED_VOTE_COUNT {
            return None;
        }
        let (peer, votes) = self.votes.iter().max_by_key(|(_, votes)| votes.len())?;
        self.remove_vote(*peer, *votes.last_key_value()?.0)
    }

    fn remove_vote(&mut self, peer: PeerId, key: VoteKey) -> Option<QueuedVote> {
        let votes = self.votes.get_mut(&peer)?;
        let vote = votes.remove(&key)?;
        self.vote_count -= 1;
        if votes.is_empty() {
            self.votes.remove(&peer);
        }
        Some(vote)
    }

    pub fn remove_votes(&mut self, is_removed: impl Fn(&QueuedVote) -> bool) -> Vec<QueuedVote> {
        let entries = self.votes.values().flatten().filter(|(_, vote)| is_removed(vote));
        let keys = Vec::from_iter(entries.map(|(key, vote)| (vote.peer, *key)));
        keys.into_iter().filter_map(|(peer, key)| self.remove_vote(peer, key)).collect()
    }

    /// Takes the best-ranked votes that are at least as urgent as `urgency`, in the order of their ranks.
    pub fn take_batch(&mut self, urgency: Urgency) -> Vec<QueuedVote> {
        let mut keys = Vec::new();
        for (peer, votes) in &self.votes {
            let accepted_count = self.accepted_counts.get(peer).unwrap_or(&0);
            let max_cost = (1 + accepted_count).min(MAX_PEER_COST);
            let urgent_keys = votes.keys().take_while(|key| key.0.urgency <= urgency);
            keys.extend(limit_cost(urgent_keys.map(|key| (*key, *peer)), max_cost));
        }
        keys.sort_unstable();
        let keys = limit_cost(keys.into_iter(), MAX_BATCH_COST);
        keys.filter_map(|(key, peer)| self.remove_vote(peer, key)).collect()
    }
}

/// Yields the longest prefix of `keys` within `max_cost`, and at least the first.
fn limit_cost(
    keys: impl Iterator<Item = (VoteKey, PeerId)>,
    max_cost: usize,
) -> impl Iterator<Item = (VoteKey, PeerId)> {
    let mut total_cost = 0;
    keys.take_while(move |((rank, _), _)| {
        total_cost += rank.get_cost();
        total_cost <= max_cost.max(rank.get_cost())
    })
}

#[cfg(test)]
mod tests {
    use cassowary_types::{Attestation, AttestationData, Encode, PositionSet, Root, Slot};

    use super::*;
    use crate::votes::{PresenceData, PresenceMessage};

    const CLOCK_SLOT: Slot = 9;

    fn encode_vote(slot: Slot, signer_count: usize) -> Vec<u8> {
        let (_, aggregation_bits) =
            PositionSet::from_positions(0..signer_count).to_bit_list().unwrap();
        let (data, signature) =
            (AttestationData { slot, ..Default::default() }, Default::default());
        Attestation { first_position: 0, aggregation_bits, data, signature }.as_ssz_bytes()
    }

    fn create_peer(index: u8) -> PeerId {
        PeerId(Root::repeat_byte(index))
    }

    fn create_vote(peer_index: u8, topic: Topic, bytes: Vec<u8>) -> QueuedVote {
        let (peer, rank) = (create_peer(peer_index), VoteRank::compute(topic, &bytes, CLOCK_SLOT));
        let (origin, arrival_time) = (VoteOrigin::Gossip(MessageId(0)), Timestamp::ZERO);
        QueuedVote { peer, topic, body: bytes.into(), origin, rank, arrival_time }
    }

    #[test]
    fn votes_leave_by_urgency_slot_and_density() {
        let data = PresenceData { slot: CLOCK_SLOT, ..Default::default() };
        let presence = PresenceMessage::new_signed(
            data,
            &PositionSet::from_positions(0..99),
            Default::default(),
        );
        let expected = [
            (Topic::PtcVote, Vec::new()),
            (Topic::SubnetVote(3), encode_vote(8, 1)),
            (Topic::Aggregate, encode_vote(9, 50)),
            // A later slot gains nothing.
            (Topic::Aggregate, encode_vote(99, 2)),
            (Topic::Aggregate, encode_vote(8, 400)),
            (Topic::SubnetVote(3), presence.unwrap().to_gossip_bytes()),
        ];
        let mut queue = VoteQueue::default();
        for (index, (topic, bytes)) in (0..).zip(expected.iter().rev()) {
            queue.insert_vote(create_vote(index, *topic, bytes.clone()));
        }
        let batches = [Urgency::Head, Urgency::Presence].map(|it| queue.take_batch(it));
        assert_eq!((batches[0].len(), queue.find_urgency()), (1, None));
        assert!(batches.iter().flatten().map(|it| (it.topic, it.body.to_vec())).eq(expected));
    }

    #[test]
    fn part_of_a_batch_grows_with_accepted_messages_and_shrinks_with_signers() {
        for (accepted_count, signer_count, expected) in
            [(0, 1, 1), (0, 20_000, 1), (10, 512, 11), (10, 2048, 2), (9999, 1, MAX_PEER_COST)]
        {
            let mut queue = VoteQueue::default();
            queue.accepted_counts.insert(create_peer(0), accepted_count);
            for _ in 0..200 {
                queue.insert_vote(create_vote(0, Topic::Aggregate, encode_vote(9, signer_count)));
            }
            assert_eq!(queue.take_batch(Urgency::Presence).len(), expected);
        }
    }

    #[test]
    fn full_queue_drops_the_lowest_rank_of_its_largest_sender() {
        let mut queue = VoteQueue::default();
        queue.insert_vote(create_vote(1, Topic::Aggregate, encode_vote(1, 1)));
        queue.insert_vote(create_vote(0, Topic::Aggregate, encode_vote(5, 1)));
        let flood = (0..MAX_QUEUED_VOTE_COUNT).map(|_| create_vote(0, Topic::Bid, Vec::new()));
        let dropped = Vec::from_iter(flood.filter_map(|vote| queue.insert_vote(vote)));
        let expected = [Topic::Aggregate, Topic::Bid].map(|topic| (create_peer(0), topic));
        assert!(dropped.iter().map(|vote| (vote.peer, vote.topic)).eq(expected));
        assert_eq!(queue.take_batch(Urgency::Presence).len(), 2);
    }
}
