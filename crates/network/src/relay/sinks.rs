//! *Sinks*: the nodes that relay no bid, aggregate, sync vote or operation. See `journal/follower-cost.md`.
//!
//! A relay verifies a batch for each hop of a message, so that the next hop gets it soon. Nodes with validators need
//! that speed, and select each other as providers. A node that nobody has selected needs those messages only by the
//! next block, and verifies a third as many batches.

use std::time::Duration;

use cassowary_types::constants::MAX_SUBNET_COUNT;
use cassowary_types::p2p::{PeerId, Topic};

use super::peers::{Peer, PeerIndex};
use super::wire::{TopicMask, get_topic_mask};
use super::{Relay, SEED_COUNT};

/// In the subscriptions that a sink sends to its providers, whose frames then do not wake it. Releases before 0.7.0
/// ignore it.
pub const SINK_FLAG: TopicMask = 1 << 126;
const SUBNETS: TopicMask = (1 << MAX_SUBNET_COUNT) - 1;
/// With fewer subscribers among the peers, the network has too few hops for a sink to gain.
const MIN_SINK_PEER_COUNT: usize = 8;
/// A sink's wait ends before the next block, also for an aggregate of the last turn that has crossed 10,000 nodes.
const SINK_BATCHES_PER_SLOT: u32 = 12;

/// Returns the topics that share the providers of aggregates.
pub(super) fn get_vote_group() -> TopicMask {
    use Topic::*;
    [Bid, Aggregate, SyncVote, Operation].map(get_topic_mask).iter().sum()
}

impl Peer {
    /// Returns whether the peer claims validators.
    pub fn has_subnets(&self) -> bool {
        self.subscribed & SUBNETS != 0
    }

    pub fn is_sink(&self) -> bool {
        self.subscribed & SINK_FLAG != 0
    }
}

impl Relay {
    pub(super) fn is_sink(&self) -> bool {
        let group = get_vote_group();
        self.subscribed & SUBNETS == 0
            && self.peers.values().filter(|peer| peer.subscribed & group != 0).count()
                >= MIN_SINK_PEER_COUNT
            && self.peers.values().all(|peer| peer.pushed & group == 0)
    }

    /// Returns the seeds of a message of this node that does not affect the head. Any peer can claim validators, so a
    /// node without them also selects peers that do not.
    pub(super) fn select_vote_seeds(&mut self, topic: Topic) -> Vec<PeerIndex> {
        let mut seeds = self.select_seeds(topic, usize::MAX);
        let others = seeds.split_off(SEED_COUNT.min(seeds.len()));
        if self.subscribed & SUBNETS == 0 && self.peers.values().any(Peer::has_subnets) {
            seeds.extend(others.iter().rev().take(SEED_COUNT));
        }
        seeds
    }

    /// Returns the peers with validators that get a message from `sender` without having asked. They may have only each
    /// other as providers, and so would miss a message that has passed none of them.
    pub(super) fn select_validator_seeds(
        &self,
        topic: Topic,
        sender: Option<PeerIndex>,
    ) -> Vec<PeerIndex> {
        let mask = get_topic_mask(topic) & get_vote_group();
        if self.subscribed & SUBNETS != 0
            || sender.and_then(|it| self.peers.get(&it)).is_some_and(Peer::has_subnets)
        {
            return Vec::new();
        }
        let peers =
            self.peers.iter().filter(|(_, peer)| peer.has_subnets() && peer.subscribed & mask != 0);
        peers.take(SEED_COUNT).map(|(index, _)| *index).collect()
    }

    /// Returns how long a bid or an aggregate from `sender` waits for its batch, if this node will not pass it on.
    pub(super) fn find_sink_delay(&self, sender: PeerId) -> Option<Duration> {
        self.peers.get(self.peer_indices.get(&sender)?).filter(|peer| peer.has_subnets())?;
        self.is_sink().then(|| self.config.slot_duration / SINK_BATCHES_PER_SLOT)
    }
}
