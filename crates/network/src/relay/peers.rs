//! The relay's peers, and the choice of *providers*: the peers that are asked to push a topic.
//!
//! The receiver chooses, so no peer can raise the number of copies that a node gets or displace its
//! providers, and a provider that delivers nothing is replaced.

use std::collections::BTreeMap;
use std::time::Duration;

use cassowary_types::constants::MAX_SUBNET_COUNT;
use cassowary_types::p2p::{PeerId, Topic};
use cassowary_types::{Backoff, Timestamp};
use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};

use super::Relay;
use super::batches::Class;
use super::collection::CollectorRoute;
use super::wire::{ContentId, Frame, TopicMask, get_topic_mask};
use crate::Direction;

/// Identifies one connection to a peer. It is reused only after 2^32 connections.
pub(super) type PeerIndex = u32;

/// Slots for which a peer stays silent or preferred.
const MARK_SLOTS: u32 = 8;
/// Additional providers that reconnected, or that delivered what the others did not.
const PREFERRED_PROVIDER_COUNT: usize = 2;
/// The peer with this rank by round trip defines which peers are near.
const NEAR_REFERENCE_RANK: usize = 3;
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);
/// A larger message would queue on the uplink for longer than further copies save.
const MAX_FANNED_OUT_BYTES: usize = 32 * 1024;

/// Topics that a node marks a peer for, until a time.
#[derive(Clone, Copy, Default)]
pub(super) struct Mark {
    topics: TopicMask,
    expires_at: Timestamp,
}

impl Mark {
    fn applies(&self, topics: TopicMask, now: Timestamp) -> bool {
        self.topics & topics != 0 && now < self.expires_at
    }

    fn add_topics(&mut self, topics: TopicMask, now: Timestamp, slot_duration: Duration) {
        self.topics = topics | if now < self.expires_at { self.topics } else { 0 };
        self.expires_at = now + slot_duration * MARK_SLOTS;
    }
}

pub(super) struct Peer {
    pub id: PeerId,
    direction: Direction,
    pub subscribed: TopicMask,
    /// The topics that the peer asks this node to push.
    pub pushed: TopicMask,
    /// The part of `pushed` that was added since the last heartbeat.
    pub newly_pushed: TopicMask,
    /// The topics that this node asks the peer to push.
    provided: TopicMask,
    /// The topics that the peer has provided since the start of the current review interval.
    reviewed: TopicMask,
    /// The topics on which the peer sent a valid message in the current review interval.
    pub delivered: TopicMask,
    /// The local subscriptions and the route that the peer has been sent.
    notified: Option<(TopicMask, CollectorRoute)>,
    pub collector: CollectorRoute,
    /// Counts the contributions through this peer that timed out.
    pub parent_backoff: Backoff,
    /// Of the last `Frame::Interest` in each direction.
    sent_sequence: u32,
    pub received_sequence: u32,
    /// What the peer's failures add to its cost as a parent.
    pub penalty: u32,
    silent: Mark,
    preferred: Mark,
    is_reconnected: bool,
    /// Random. Of equal peers, the lowest are providers.
    rank: u32,
    round_trip: Duration,
}

impl Peer {
    /// A peer can delay its acknowledgements at will, so the result has an upper bound.
    pub fn get_round_trip(&self) -> Duration {
        self.round_trip.min(MAX_ROUND_TRIP)
    }
}

pub(super) fn is_broadcast_topic(topic: Topic) -> bool {
    matches!(topic, Topic::Block | Topic::SealKey)
}

fn get_block_group() -> TopicMask {
    use Topic::*;
    [Block, PayloadHeader, ProposerSlashing, AttesterSlashing].map(get_topic_mask).iter().sum()
}

/// Returns the sets of topics that share providers. A payload header follows its block on the same
/// connection, so it never waits for the block.
fn iter_groups(subscribed: TopicMask) -> impl Iterator<Item = TopicMask> {
    use Topic::*;
    let vote_group = [Bid, Aggregate, PtcVote, SyncVote].map(get_topic_mask).iter().sum();
    let subnets = (0..MAX_SUBNET_COUNT as u8).map(|subnet| get_topic_mask(SubnetVote(subnet)));
    let groups = [get_block_group(), vote_group].into_iter().chain(subnets);
    groups.map(move |group| group & subscribed).filter(|group| *group != 0)
}

impl Relay {
    /// Adds a connection, which replaces any earlier one to `id`.
    pub fn add_peer(
        &mut self,
        id: PeerId,
        direction: Direction,
        round_trip: Duration,
        now: Timestamp,
    ) {
        self.remove_peer(id, now);
        self.next_peer_index = self.next_peer_index.wrapping_add(1);
        let index = self.next_peer_index;
        let peer = Peer {
            id,
            direction,
            subscribed: 0,
            pushed: 0,
            newly_pushed: 0,
            provided: 0,
            reviewed: 0,
            delivered: 0,
            notified: None,
            sent_sequence: 0,
            received_sequence: 0,
            penalty: 0,
            silent: Mark::default(),
            preferred: Mark::default(),
            is_reconnected: false,
            rank: self.random.random(),
            round_trip,
            collector: CollectorRoute::default(),
            parent_backoff: Backoff::default(),
        };
        self.peers.insert(index, peer);
        self.peer_indices.insert(id, index);
        self.forest.request_round();
        self.is_selection_due = true;
    }

    pub fn remove_peer(&mut self, id: PeerId, _now: Timestamp) {
        if let Some(index) = self.peer_indices.remove(&id) {
            self.peers.remove(&index);
            self.is_selection_due = true;
            self.remove_stripe_peer(index);
        }
    }

    /// After a partition, every provider is on this node's own side. A reconnected peer becomes an
    /// additional one.
    pub fn set_reconnected(&mut self, id: PeerId, is_reconnected: bool) {
        if let Some(peer) = self.peer_indices.get(&id).and_then(|it| self.peers.get_mut(it)) {
            self.is_selection_due |= peer.is_reconnected != is_reconnected;
            peer.is_reconnected = is_reconnected;
        }
    }

    pub fn set_round_trip(&mut self, id: PeerId, round_trip: Duration) {
        if let Some(peer) = self.peer_indices.get(&id).and_then(|it| self.peers.get_mut(it)) {
            peer.round_trip = round_trip;
        }
    }

    /// Yields each peer, whether it is a provider or a stripe's parent, and whether it is a child.
    pub fn iter_peer_roles(&self) -> impl Iterator<Item = (PeerId, bool, bool)> {
        self.peers.iter().map(|(index, peer)| {
            let (is_parent, is_child) = self.forest.get_roles(*index);
            (peer.id, is_parent || peer.provided != 0, is_child)
        })
    }

    pub(super) fn mark_preferred(&mut self, index: PeerIndex, topic: Topic, now: Timestamp) {
        // A link that brings one global topic is likely needed for the others.
        let is_subnet = matches!(topic, Topic::SubnetVote(_));
        let mask =
            if is_subnet { get_topic_mask(topic) } else { TopicMask::MAX << MAX_SUBNET_COUNT };
        if let Some(peer) = self.peers.get_mut(&index).filter(|it| !it.preferred.applies(mask, now))
        {
            peer.preferred.add_topics(mask, now, self.config.slot_duration);
            self.is_selection_due = true;
        }
    }

    /// Runs once a slot. Marks the providers that delivered nothing, and varies the others.
    pub(super) fn review_providers(&mut self, now: Timestamp) {
        let active = self.peers.values().fold(0, |topics, peer| topics | peer.delivered);
        for peer in self.peers.values_mut() {
            for group in iter_groups(self.subscribed) {
                if group & active & peer.reviewed != 0 && group & peer.delivered == 0 {
                    peer.silent.add_topics(group, now, self.config.slot_duration);
                }
            }
            (peer.reviewed, peer.delivered) = (peer.provided, 0);
        }
        if let Some(peer) = self.peers.values_mut().choose(&mut self.random) {
            peer.rank = self.random.random();
        }
        self.is_selection_due = true;
    }

    fn build_near_test(&self) -> impl Fn(&Peer) -> bool + use<> {
        let mut round_trips: Vec<_> = self.peers.values().map(|it| it.round_trip).collect();
        round_trips.sort_unstable();
        let reference = round_trips.get(NEAR_REFERENCE_RANK).or(round_trips.last());
        let limit = reference.map(|time| *time * 2 + Duration::from_millis(2));
        move |peer| limit.is_some_and(|limit| peer.round_trip <= limit)
    }

    /// Returns the subscribers that get the accepted message `id` without having asked for its topic.
    ///
    /// A publisher selects distant ones first, each of which starts the spread in its region. A node
    /// that gets a block or a key from a distant peer is among the first in its region, and selects
    /// all its near peers.
    pub(super) fn select_seeds(
        &mut self,
        id: ContentId,
        topic: Topic,
        class: Class,
        is_broadcast: bool,
    ) -> Vec<PeerIndex> {
        let is_critical = is_broadcast_topic(topic)
            || (super::tune("PTCFAN", 0) == 1
                && class == Class::PtcVote
                && topic == Topic::PtcVote);
        let message = self.messages.get(id);
        let Some(message) = message.filter(|it| is_critical || it.senders.is_empty()) else {
            return Vec::new();
        };
        let (mask, is_near) = (get_topic_mask(topic), self.build_near_test());
        let peers = self.peers.iter().filter(|(_, it)| it.subscribed & !it.pushed & mask != 0);
        let mut peers: Vec<_> = peers.collect();
        if let Some(sender) = message.senders.first() {
            let is_entry = message.body.len() <= MAX_FANNED_OUT_BYTES
                && self.peers.get(sender).is_some_and(|peer| !is_near(peer));
            let is_unasked = self.peers.get(sender).is_some_and(|peer| peer.provided & mask == 0);
            peers.retain(|(_, peer)| match super::tune("FAN", 0) {
                _ if is_broadcast && super::tune("BC", 1) == 1 => true,
                _ if is_broadcast && super::tune("BC", 1) == 2 => {
                    !is_entry
                        || peer.round_trip
                            < self.peers[sender].round_trip.min(Duration::from_millis(90))
                }
                0 => false,
                1 => is_entry && is_near(peer),
                2 => is_entry,
                3 => true,
                _ => is_entry && is_unasked && is_near(peer),
            });
        } else if !is_critical {
            peers.shuffle(&mut self.random);
            peers.sort_by_key(|(_, peer)| is_near(peer));
            peers.truncate(if matches!(class, Class::Immediate | Class::PtcVote) {
                super::tune("SEEDS", 12)
            } else {
                3
            });
        }
        peers.into_iter().map(|(index, _)| *index).collect()
    }

    /// Selects the providers of every group, and tells the peers whose role has changed.
    pub(super) fn select_providers(&mut self, now: Timestamp) {
        let is_near = self.build_near_test();
        let mut provided: BTreeMap<PeerIndex, TopicMask> = BTreeMap::new();
        for group in iter_groups(self.subscribed) {
            let (near_count, random_count) = match group {
                _ if group & get_block_group() != 0 => (super::tune("BN", 4), super::tune("BR", 2)),
                _ if group >> MAX_SUBNET_COUNT != 0 => (super::tune("VN", 2), super::tune("VR", 1)),
                _ => (0, 3),
            };
            let candidates = self.peers.iter().filter(|(_, peer)| peer.subscribed & group != 0);
            let mut candidates: Vec<_> = candidates.collect();
            let mut select = |count: usize, get_cost: &dyn Fn(&Peer) -> Option<u8>| {
                candidates.sort_by_key(|(_, peer)| {
                    let cost = get_cost(peer);
                    (cost.is_none(), peer.silent.applies(group, now), cost, peer.rank)
                });
                let eligible = candidates.iter().filter(|(_, peer)| get_cost(peer).is_some());
                let count = eligible.count().min(count);
                for (index, _) in candidates.drain(..count) {
                    *provided.entry(*index).or_default() |= group;
                }
            };
            // An attacker can be near and can dial in, but does not choose whom this node dials.
            select(random_count, &|peer| {
                Some(
                    u8::from(peer.direction == Direction::Inbound)
                        + 2 * u8::from(is_near(peer) && super::tune("FAR", 1) == 1),
                )
            });
            select(near_count, &|peer| Some(u8::from(!is_near(peer))));
            select(PREFERRED_PROVIDER_COUNT, &|peer| {
                (peer.is_reconnected || peer.preferred.applies(group, now)).then_some(0)
            });
        }
        let subscribed = self.subscribed;
        let mut frames = Vec::new();
        for (index, peer) in &mut self.peers {
            let pushed = provided.get(index).copied().unwrap_or(0);
            let collector = if peer.is_collection_link() {
                self.collection.route
            } else {
                CollectorRoute::default()
            };
            if (peer.provided, peer.notified) != (pushed, Some((subscribed, collector))) {
                (peer.provided, peer.notified) = (pushed, Some((subscribed, collector)));
                peer.reviewed &= pushed;
                peer.sent_sequence += 1;
                let sequence = peer.sent_sequence;
                frames.push((*index, Frame::Interest { sequence, subscribed, pushed, collector }));
            }
        }
        frames.iter().for_each(|(index, frame)| self.send_frame(*index, frame));
    }
}
