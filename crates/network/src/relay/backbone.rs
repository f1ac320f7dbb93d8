//! The *backbone*: the nodes that exchange PTC votes before the majority. See `journal/vote-collection.md`.
//!
//! A head needs only the majority, which takes about eight sums. The other nodes are *leaves*. Their providers
//! withhold the sums until they have the majority, so a leaf gets one frame from each, and checks one batch.

use cassowary_types::Timestamp;
use cassowary_types::p2p::Topic;

use super::Relay;
use super::batches::Forwarded;
use super::peers::{Peer, PeerIndex};
use super::stripes::compute_uplink_rate;
use super::wire::{TopicMask, get_topic_mask};
use crate::limits::MAX_VOTES_PER_ROUND;

/// In the subscriptions of a leaf. Releases before 0.7.0 ignore it and never set it, so they are in the backbone.
pub const LEAF_FLAG: TopicMask = 1 << 127;
/// The share of the backbone among the nodes without and with a fast uplink. Each sends the majority to about 15 peers.
const BACKBONE_PERCENTS: [u64; 2] = [20, 75];
/// In bytes a second.
const FAST_UPLINK_RATE: f64 = 130e6 / 8.0;
/// With fewer peers, a node may have none in the backbone.
const MIN_LEAF_PEER_COUNT: usize = 12;
/// Without a majority, votes are withheld for this part of a slot.
const WITHHOLDING_PERIODS_PER_SLOT: u32 = 48;

pub(super) struct Backbone {
    /// Random, from 0 to 99.
    rank: u64,
    withheld: Vec<Forwarded>,
    /// When `withheld` goes to the leaves.
    pub deadline: Option<Timestamp>,
}

impl Backbone {
    pub fn new(rank: u64) -> Self {
        Self { rank: rank % 100, withheld: Vec::new(), deadline: None }
    }
}

impl Peer {
    pub fn is_leaf(&self) -> bool {
        self.subscribed & LEAF_FLAG != 0
    }
}

impl Relay {
    pub(super) fn has_fast_uplink(&self) -> bool {
        compute_uplink_rate(self.forest.capacity) >= FAST_UPLINK_RATE
    }

    pub(super) fn is_leaf(&self) -> bool {
        self.backbone.rank >= BACKBONE_PERCENTS[usize::from(self.has_fast_uplink())]
            && self.peers.len() >= MIN_LEAF_PEER_COUNT
    }

    /// Yields the peers in the backbone that subscribe to PTC votes.
    pub(super) fn iter_backbone_peers(&self) -> impl Iterator<Item = PeerIndex> {
        let mask = get_topic_mask(Topic::PtcVote);
        let peers = self.peers.iter().filter(move |(_, peer)| peer.subscribed & mask != 0);
        peers.filter(|(_, peer)| !peer.is_leaf()).map(|(index, _)| *index)
    }

    /// Keeps the PTC `vote` for the leaves that ask for its topic.
    pub(super) fn withhold_vote(&mut self, vote: &Forwarded, now: Timestamp) {
        let Backbone { withheld, deadline, .. } = &mut self.backbone;
        let (body, seeds) = (vote.body.clone(), Vec::new());
        withheld.push(Forwarded { body, seeds, is_broadcast: false, is_withheld: false, ..*vote });
        deadline.get_or_insert(now + self.config.slot_duration / WITHHOLDING_PERIODS_PER_SLOT);
        if withheld.len() >= MAX_VOTES_PER_ROUND {
            *deadline = Some(now);
        }
    }

    /// Sends the withheld votes to the leaves at the next `run_timers`.
    pub(super) fn release_votes(&mut self, now: Timestamp) {
        self.backbone.deadline = self.backbone.deadline.and(Some(now));
    }

    pub(super) fn take_released_votes(&mut self, now: Timestamp) -> Vec<Forwarded> {
        let is_due = self.backbone.deadline.take_if(|time| *time <= now).is_some();
        if is_due { std::mem::take(&mut self.backbone.withheld) } else { Vec::new() }
    }
}
