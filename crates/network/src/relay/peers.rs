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
use super::backbone::LEAF_FLAG;
use super::collection::CollectorRoute;
use super::muting::Muting;
use super::sinks::{SINK_FLAG, get_vote_group};
use super::wire::{ContentId, Frame, TopicMask, get_topic_mask};
use crate::Direction;

/// Identifies one connection to a peer. It is reused only after 2^32 connections.
pub(super) type PeerIndex = u32;

/// Near and random providers of blocks, payloads and slashings.
const BLOCK_PROVIDER_COUNTS: (usize, usize) = (4, 2);
/// With three and a fifth of the relays faulty, 0.8% of the nodes would have no honest one.
const PTC_PROVIDER_COUNTS: (usize, usize) = (3, 1);
/// Near and distant providers in the backbone, which a node of it has in place of two near ones.
const BACKBONE_PROVIDER_COUNTS: (usize, usize) = (4, 1);
/// Like `BLOCK_PROVIDER_COUNTS`, for bids, aggregates, sync votes and operations.
const VOTE_PROVIDER_COUNTS: (usize, usize) = (2, 1);
const SUBNET_PROVIDER_COUNTS: (usize, usize) = (0, 3);
/// The range of the backoff of a provider that has delivered nothing.
const SILENCE_SLOTS: [u32; 2] = [16, 128];
const PREFERENCE_SLOTS: u32 = 8;
/// Additional providers that reconnected, or that delivered what the others did not.
const PREFERRED_PROVIDER_COUNT: usize = 2;
/// The peer with this rank by round trip defines which peers are near.
const NEAR_REFERENCE_RANK: usize = 3;
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);

/// Topics that a node prefers a peer for, until a time.
#[derive(Clone, Copy, Default)]
struct Preference {
    topics: TopicMask,
    expires_at: Timestamp,
}

impl Preference {
    fn get_topics(&self, now: Timestamp) -> TopicMask {
        if now < self.expires_at { self.topics } else { 0 }
    }
}

/// A peer's failures in the relay's roles. The peer's record holds them between its connections.
#[derive(Clone, Copy, Debug, Default)]
pub struct RelayFailures {
    penalty: u32,
    parent_backoff: Backoff,
    silent: TopicMask,
    provider_backoff: Backoff,
    muting: Muting,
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
    pub provided: TopicMask,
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
    /// The topics that the peer failed to provide, until `provider_backoff` is due.
    silent: TopicMask,
    provider_backoff: Backoff,
    pub muting: Muting,
    preferred: Preference,
    is_reconnected: bool,
    /// Random. Of equal peers, the lowest are providers.
    rank: u32,
    round_trip: Duration,
    /// The time that the peer's last frame has spent in queues.
    pub inbound_delay: Duration,
    /// Of the last `Frame::Received` that named an unknown message.
    pub received_id: Option<ContentId>,
}

impl Peer {
    fn get_silent_topics(&self, now: Timestamp) -> TopicMask {
        if self.provider_backoff.is_due(now) { 0 } else { self.silent }
    }

    /// A peer can delay its acknowledgements at will, so the result has an upper bound.
    pub fn get_round_trip(&self) -> Duration {
        self.round_trip.min(MAX_ROUND_TRIP)
    }
}

fn get_block_group() -> TopicMask {
    use Topic::*;
    [Block, PayloadHeader, ProposerSlashing, AttesterSlashing].map(get_topic_mask).iter().sum()
}

/// Returns the sets of topics that share providers. A payload header follows its block on the same
/// connection, so it never waits for the block.
fn iter_groups(subscribed: TopicMask) -> impl Iterator<Item = TopicMask> {
    use Topic::*;
    let subnets = (0..MAX_SUBNET_COUNT as u8).map(|subnet| get_topic_mask(SubnetVote(subnet)));
    let groups =
        [get_block_group(), get_topic_mask(PtcVote), get_vote_group()].into_iter().chain(subnets);
    groups.map(move |group| group & subscribed).filter(|group| *group != 0)
}

impl Relay {
    /// Adds a connection, which replaces any earlier one to `id`.
    pub fn add_peer(&mut self, id: PeerId, direction: Direction, round_trip: Duration) {
        self.remove_peer(id);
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
            silent: 0,
            provider_backoff: Backoff::default(),
            muting: Muting::default(),
            preferred: Preference::default(),
            is_reconnected: false,
            rank: self.random.random(),
            round_trip,
            inbound_delay: Duration::ZERO,
            received_id: None,
            collector: CollectorRoute::default(),
            parent_backoff: Backoff::default(),
        };
        self.peers.insert(index, peer);
        self.peer_indices.insert(id, index);
        self.forest.request_round();
        self.is_selection_due = true;
    }

    pub fn remove_peer(&mut self, id: PeerId) -> Option<RelayFailures> {
        let index = self.peer_indices.remove(&id)?;
        let Peer { penalty, parent_backoff, silent, provider_backoff, muting, .. } =
            self.peers.remove(&index)?;
        self.is_selection_due = true;
        self.remove_stripe_peer(index);
        Some(RelayFailures { penalty, parent_backoff, silent, provider_backoff, muting })
    }

    /// Applies what `remove_peer` returned for the previous connection to `id`.
    pub fn restore_failures(&mut self, id: PeerId, failures: RelayFailures) {
        if let Some(peer) = self.peer_indices.get(&id).and_then(|it| self.peers.get_mut(it)) {
            (peer.penalty, peer.parent_backoff) = (failures.penalty, failures.parent_backoff);
            (peer.silent, peer.provider_backoff) = (failures.silent, failures.provider_backoff);
            peer.muting = failures.muting;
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

    /// Call it before `handle_frame`, with the time that the frame has spent in queues.
    pub fn set_inbound_delay(&mut self, id: PeerId, delay: Duration) {
        if let Some(peer) = self.peer_indices.get(&id).and_then(|it| self.peers.get_mut(it)) {
            peer.inbound_delay = delay;
        }
    }

    /// Yields each peer, whether it is a provider or a parent, and whether it is a child.
    pub fn iter_peer_roles(&self) -> impl Iterator<Item = (PeerId, bool, bool)> {
        self.peers.iter().map(|(index, peer)| {
            let (is_parent, is_child) = self.forest.get_roles(*index);
            (
                peer.id,
                is_parent || peer.provided != 0 || self.collection.parent == Some(*index),
                is_child,
            )
        })
    }

    pub(super) fn mark_preferred(&mut self, index: PeerIndex, topic: Topic, now: Timestamp) {
        // A link that brings one global topic is likely needed for the others.
        let is_subnet = matches!(topic, Topic::SubnetVote(_));
        let mask =
            if is_subnet { get_topic_mask(topic) } else { TopicMask::MAX << MAX_SUBNET_COUNT };
        if let Some(Peer { preferred, .. }) = self.peers.get_mut(&index)
            && preferred.get_topics(now) & mask == 0
        {
            preferred.topics = preferred.get_topics(now) | mask;
            preferred.expires_at = now + self.config.slot_duration * PREFERENCE_SLOTS;
            self.is_selection_due = true;
        }
    }

    /// Runs once a slot. Marks the providers that delivered nothing, and varies the others.
    pub(super) fn review_providers(&mut self, now: Timestamp) {
        let peers = self.peers.values().filter(|_| self.can_rate_peers());
        let active = peers.fold(0, |topics, peer| topics | peer.delivered);
        for peer in self.peers.values_mut() {
            let mut silent = peer.get_silent_topics(now);
            for group in iter_groups(self.subscribed) {
                if group & peer.delivered != 0 {
                    silent &= !group;
                } else if group & active & peer.reviewed != 0 {
                    silent |= group;
                }
            }
            if silent != 0 && peer.provider_backoff.is_due(now) {
                let [min, max] = SILENCE_SLOTS.map(|count| self.config.slot_duration * count);
                peer.provider_backoff.record_failure(min..=max, now, &mut self.random);
            }
            peer.silent = silent;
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

    /// Returns up to `count` random subscribers of `topic` that are not its receivers anyway, and
    /// distant ones first: each then starts the spread in its own region. Those that may be sinks come last.
    pub(super) fn select_seeds(&mut self, topic: Topic, count: usize) -> Vec<PeerIndex> {
        let (mask, is_near) = (get_topic_mask(topic), self.build_near_test());
        let peers = self.peers.iter().filter(|(_, it)| it.subscribed & !it.pushed & mask != 0);
        let mut peers: Vec<_> = peers.collect();
        peers.shuffle(&mut self.random);
        let needs_relay = mask & get_vote_group() != 0;
        peers.sort_by_key(|(_, peer)| (needs_relay && !peer.has_subnets(), is_near(peer)));
        peers.into_iter().take(count).map(|(index, _)| *index).collect()
    }

    /// Selects the providers of every group, and tells the peers whose role has changed.
    pub(super) fn select_providers(&mut self, now: Timestamp) {
        let (is_near, is_leaf) = (self.build_near_test(), self.is_leaf());
        let mut provided: BTreeMap<PeerIndex, TopicMask> = BTreeMap::new();
        for group in iter_groups(self.subscribed) {
            let (near_count, random_count) = match group {
                _ if group & get_block_group() != 0 => BLOCK_PROVIDER_COUNTS,
                _ if group == get_topic_mask(Topic::PtcVote) => PTC_PROVIDER_COUNTS,
                _ if group >> MAX_SUBNET_COUNT != 0 => VOTE_PROVIDER_COUNTS,
                _ => SUBNET_PROVIDER_COUNTS,
            };
            let candidates = (self.peers.iter()).filter(|(_, peer)| {
                peer.subscribed & group != 0 && peer.muting.get_topics(now) & group == 0
            });
            let mut candidates: Vec<_> = candidates.collect();
            let mut select = |count: usize, get_cost: &dyn Fn(&Peer) -> Option<u8>| {
                candidates.sort_by_key(|(_, peer)| {
                    let cost = get_cost(peer);
                    (cost.is_none(), peer.get_silent_topics(now) & group != 0, cost, peer.rank)
                });
                let eligible = candidates.iter().filter(|(_, peer)| get_cost(peer).is_some());
                let count = eligible.count().min(count);
                for (index, _) in candidates.drain(..count) {
                    *provided.entry(*index).or_default() |= group;
                }
                count
            };
            // An attacker can be near and can dial in, but does not choose whom this node dials.
            let get_sink_cost =
                |peer: &Peer| 2 * u8::from(group & get_vote_group() != 0 && !peer.has_subnets());
            select(random_count, &|peer| {
                let direction_cost = 4 * u8::from(peer.direction == Direction::Inbound);
                Some(direction_cost + get_sink_cost(peer) + u8::from(is_near(peer)))
            });
            let get_near_cost = |peer: &Peer| Some(get_sink_cost(peer) + u8::from(!is_near(peer)));
            let get_preferred_cost = |peer: &Peer| {
                (peer.is_reconnected || peer.preferred.get_topics(now) & group != 0).then_some(0)
            };
            if near_count == 0 || group & get_block_group() != 0 {
                select(near_count, &get_near_cost);
                select(PREFERRED_PROVIDER_COUNT, &get_preferred_cost);
            } else {
                // Any node can claim to be in the backbone, so the other two PTC providers ignore that claim.
                if group != get_topic_mask(Topic::PtcVote) {
                    select(near_count - 1, &get_near_cost);
                } else if is_leaf {
                    select(near_count - 1, &|peer| {
                        Some(2 * u8::from(!is_near(peer)) + u8::from(peer.is_leaf()))
                    });
                } else {
                    let (near_count, distant_count) = BACKBONE_PROVIDER_COUNTS;
                    select(near_count, &|peer| get_near_cost(peer).filter(|_| !peer.is_leaf()));
                    select(distant_count, &|peer| {
                        (!peer.is_leaf()).then_some(is_near(peer).into())
                    });
                }
                // These groups have most of the frames, so a preferred provider replaces a near one.
                let preferred_count = select(1, &get_preferred_cost);
                select(1 - preferred_count, &get_near_cost);
            }
        }
        let (slot_duration, is_sink) = (self.config.slot_duration, self.is_sink());
        let mut frames = Vec::new();
        for (index, peer) in &mut self.peers {
            let flags = if is_leaf { LEAF_FLAG } else { 0 };
            let pushed = provided.get(index).copied().unwrap_or(0);
            let flags =
                flags | if is_sink && pushed & get_vote_group() != 0 { SINK_FLAG } else { 0 };
            let subscribed = self.subscribed & !peer.muting.get_topics(now) | flags;
            let (sent_topics, sent_route) = peer.notified.unzip();
            let has_new_topics = peer.provided != pushed || sent_topics != Some(subscribed);
            let sent_route = sent_route.unwrap_or_default();
            let mut collector =
                peer.select_offered_route(sent_route, self.collection.get_offered_route());
            if !has_new_topics {
                collector =
                    self.collection.admit_route([sent_route, collector], slot_duration, now);
            }
            if has_new_topics || collector != sent_route {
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
