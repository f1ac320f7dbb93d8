//! The sans-IO relay, which disseminates gossip messages. See `docs/network.md`.
//!
//! A driver reports peers, frames, commands and verdicts. After any number of them, and at
//! `get_next_deadline`, it calls `run_timers` and drains `poll_action`.

mod backbone;
mod batches;
mod cache;
mod collection;
mod counters;
mod muting;
mod pacing;
mod peers;
mod repair;
mod sinks;
mod stripes;
mod timeout_extension;
mod wire;
mod withdrawal;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use cassowary_shards::ShardHeader;
use cassowary_types::p2p::{MessageId, NetworkEvent, PeerId, Topic, TrafficClass, Verdict};
use cassowary_types::{SignatureScheme, Timestamp};
use metrics::gauge;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use self::backbone::Backbone;
pub use self::backbone::LEAF_FLAG;
use self::batches::{Batch, Class, Forwarded};
use self::cache::MessageCache;
pub use self::collection::CollectorRoute;
use self::collection::{Collection, MAX_LINK_ROUND_TRIP, SeatVote};
use self::counters::Counters;
use self::pacing::Pacing;
pub use self::peers::RelayFailures;
use self::peers::{Peer, PeerIndex};
use self::repair::Repair;
pub use self::sinks::SINK_FLAG;
use self::sinks::get_vote_group;
use self::stripes::{Forest, TransferFrame, Transfers};
pub use self::stripes::{Route, RouteUpdate, ShardSet};
use self::wire::{ContentId, FRAME_KINDS, TopicMask, get_topic_mask, get_traffic_class};
pub use self::wire::{Frame, compute_content_id, is_deferrable, is_shard_frame};
use crate::limits::*;
pub use crate::quic::Urgency;
use crate::waiting::{Unpublished, Unvalidated, is_payload};

/// Peers that get a local message without having asked for its topic.
const SEED_COUNT: usize = 3;
const URGENT_SEED_COUNT: usize = 6;
/// Near peers that get a large PTC vote from the node at which it enters their region.
const REGIONAL_SEED_COUNT: usize = 8;

#[derive(Clone, Copy, Debug)]
pub struct RelayConfig {
    pub slot_duration: Duration,
    pub signature_scheme: SignatureScheme,
    pub seed: u64,
}

#[derive(Clone, Debug)]
pub enum RelayAction {
    Send {
        peer: PeerId,
        class: TrafficClass,
        frame: Bytes,
        urgency: Urgency,
    },
    /// `peer` no longer needs the unsent frames for which `is_shard_frame` holds.
    DropShards {
        peer: PeerId,
        id: ContentId,
        shards: ShardSet,
    },
    /// A `NetworkEvent::Gossip`, which expects `Relay::apply_verdict`.
    Deliver(NetworkEvent),
    /// An earlier `Deliver` needs no verdict, and its event can be dropped.
    Withdraw {
        id: MessageId,
        peer: PeerId,
        topic: Topic,
    },
}

/// What no honest peer sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("malformed relay frame")]
    MalformedFrame,
    #[error("payload shard differs from its header")]
    InvalidShard,
}

/// A received message that awaits its verdict.
struct Candidate {
    id: ContentId,
    class: Class,
    body: Bytes,
    /// The peer that announced the message and was asked for it.
    announcer: Option<PeerIndex>,
    /// The peer that sent it in a `Frame::Contribution`.
    contributor: Option<PeerIndex>,
    is_broadcast: bool,
}

impl Candidate {
    fn new(id: ContentId, class: Class, body: Bytes) -> Self {
        Self { id, class, body, announcer: None, contributor: None, is_broadcast: false }
    }
}

pub struct Relay {
    config: RelayConfig,
    random: Xoshiro256PlusPlus,
    subscribed: TopicMask,
    peers: BTreeMap<PeerIndex, Peer>,
    peer_indices: BTreeMap<PeerId, PeerIndex>,
    next_peer_index: PeerIndex,
    is_selection_due: bool,
    next_selection_at: Timestamp,
    messages: MessageCache,
    unvalidated: Unvalidated<Candidate>,
    unpublished: Unpublished,
    batches: [Batch; Class::ALL.len()],
    collection: Collection,
    backbone: Backbone,
    pacing: Pacing,
    transfers: Transfers,
    forest: Forest,
    repair: Repair,
    timeout_extension: Duration,
    /// The timeout extension of stripes, which leaves out the queues of the peers' links.
    shard_timeout_extension: Duration,
    /// Until then, new inbound peers start muted.
    flood_ends_at: Timestamp,
    next_heartbeat_at: Timestamp,
    next_review_at: Timestamp,
    actions: VecDeque<RelayAction>,
    counters: Counters,
}

impl Relay {
    pub fn new(config: RelayConfig, now: Timestamp) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(config.seed);
        let phase = config.slot_duration.mul_f64(random.random());
        let priority = random.random();
        Self {
            config,
            collection: Collection::new(priority),
            backbone: Backbone::new(priority),
            pacing: Pacing::default(),
            random,
            subscribed: 0,
            peers: BTreeMap::new(),
            peer_indices: BTreeMap::new(),
            next_peer_index: 0,
            is_selection_due: false,
            next_selection_at: now,
            messages: MessageCache::default(),
            unvalidated: Unvalidated::default(),
            unpublished: Unpublished::new(config.slot_duration),
            batches: Default::default(),
            transfers: Transfers::default(),
            forest: Forest::new(),
            repair: Repair::default(),
            timeout_extension: Duration::ZERO,
            shard_timeout_extension: Duration::ZERO,
            flood_ends_at: now,
            // The core's tick starts now too, so both share their wake-ups.
            next_heartbeat_at: now,
            next_review_at: now + phase,
            actions: VecDeque::new(),
            counters: Counters::new(),
        }
    }

    pub fn poll_action(&mut self) -> Option<RelayAction> {
        self.actions.pop_front()
    }

    fn get_heartbeat_interval(&self) -> Duration {
        (self.config.slot_duration / 12).clamp(Duration::from_millis(50), Duration::from_secs(1))
    }

    fn get_cache_duration(&self) -> Duration {
        self.config.slot_duration.max(MIN_CACHE_DURATION)
    }

    pub fn get_next_deadline(&self) -> Timestamp {
        let batches = self.batches.iter().filter_map(Batch::get_deadline);
        let transfers = self.transfers.get_deadline().into_iter().chain(self.forest.get_deadline());
        let selection = self.is_selection_due.then_some(self.next_selection_at);
        batches
            .chain(transfers)
            .chain(selection)
            .chain(self.collection.deadline)
            .chain(self.backbone.deadline)
            .chain(self.pacing.get_deadline())
            .fold(self.next_heartbeat_at, Timestamp::min)
    }

    pub fn run_timers(&mut self, now: Timestamp) {
        self.run_collection(now);
        if now >= self.next_heartbeat_at {
            self.next_heartbeat_at = now + self.get_heartbeat_interval();
            self.run_heartbeat(now);
        }
        if self.is_selection_due && now >= self.next_selection_at {
            self.is_selection_due = false;
            self.next_selection_at =
                now + self.get_heartbeat_interval() / 8 + self.timeout_extension;
            self.select_collector(now);
            self.select_providers(now);
            self.retry_unpublished(now);
        }
        self.check_transfers(now);
        self.update_trees(now);
        self.run_batches(now);
        self.send_paced_copies(now);
    }

    fn run_heartbeat(&mut self, now: Timestamp) {
        if now >= self.next_review_at {
            self.next_review_at = now + self.config.slot_duration;
            self.review_providers(now);
            self.review_trees(now);
        }
        let cutoff = now.saturating_sub(self.get_cache_duration());
        self.messages.remove_before(cutoff);
        self.collection.remove_before(cutoff);
        self.is_selection_due |= std::mem::take(&mut self.collection.has_unsent_route);
        self.review_transfers(cutoff, now);
        self.send_announcements(now);
        self.announce_backlog(now);
        self.retry_pulls(now);
        self.unpublished.remove_excess(now);
        self.unvalidated.record_metrics();
        gauge!("cassowary_relay_message_bytes").set(self.messages.get_byte_count() as f64);
        gauge!("cassowary_relay_payload_bytes").set(self.transfers.count_bytes() as f64);
        gauge!("cassowary_relay_pulls").set(self.repair.count_pulls() as f64);
    }

    /// `is_channel_drained` says that the consumer has taken every event, so that a message without a
    /// verdict no longer occupies the channel and may stop counting.
    pub fn expire_verdicts(&mut self, is_channel_drained: bool, now: Timestamp) {
        while is_channel_drained && let Some(id) = self.unvalidated.find_expired(now) {
            self.apply_verdict(id, Verdict::Ignore, now);
        }
    }

    /// `Topic::Payload` includes headers, seals and keys.
    pub fn subscribe_topic(&mut self, topic: Topic) {
        self.subscribed |= get_topic_mask(topic);
        self.is_selection_due = true;
    }

    pub fn unsubscribe_topic(&mut self, topic: Topic) {
        self.subscribed &= !get_topic_mask(topic);
        self.is_selection_due = true;
    }

    fn send_frame(&mut self, index: PeerIndex, frame: &Frame) {
        self.send_encoded_frame(index, frame.encode());
    }

    fn send_encoded_frame(&mut self, index: PeerIndex, frame: Bytes) {
        self.send_with_urgency(index, frame, Urgency::Urgent);
    }

    /// A frame for which `is_deferrable` holds is so with any `urgency`.
    fn send_with_urgency(&mut self, index: PeerIndex, frame: Bytes, urgency: Urgency) {
        let urgency = if is_deferrable(&frame) { Urgency::Deferrable } else { urgency };
        if let Some(peer) = self.peers.get(&index) {
            let class = get_traffic_class(&frame);
            self.actions.push_back(RelayAction::Send { peer: peer.id, class, frame, urgency });
        }
    }

    fn get_peer_topics(&self) -> TopicMask {
        self.peers.values().fold(0, |topics, peer| topics | peer.subscribed)
    }

    fn retry_unpublished(&mut self, now: Timestamp) {
        let topics = self.get_peer_topics();
        for (topic, body) in self.unpublished.take_messages(|it| get_topic_mask(it) & topics != 0) {
            self.publish_message(topic, body, now);
        }
    }

    /// Sends a valid message: a local one, or a received one whose verdict was `Ignore`. `body` must
    /// be within the limit of `topic`.
    pub fn publish_message(&mut self, topic: Topic, body: Bytes, now: Timestamp) {
        if self.get_peer_topics() & get_topic_mask(topic) == 0 {
            return self.unpublished.push_message(topic, body, now);
        }
        if is_payload(topic) {
            return self.publish_payload(topic, &body, now);
        }
        // The cache holds a vote that arrived in a flood and was ignored.
        let id = compute_content_id(topic, &body);
        match SeatVote::decode(topic, &body) {
            Some(vote) if !self.messages.is_flooded(id) && !self.is_large_vote(&vote) => {
                self.messages.insert_unvalidated(id, topic, now);
                self.add_contribution(vote, None, now)
            }
            _ => self.flood_message(topic, body, now),
        }
    }

    fn flood_message(&mut self, topic: Topic, body: Bytes, now: Timestamp) {
        let (id, class) = (compute_content_id(topic, &body), self.select_class(topic, &body));
        self.accept_message(topic, Candidate::new(id, class, body), now);
    }

    fn accept_message(&mut self, topic: Topic, candidate: Candidate, now: Timestamp) {
        let Candidate { id, class, body, announcer, is_broadcast, .. } = candidate;
        let message = self.messages.insert_accepted(id, topic, body.clone(), now);
        let (is_own, first_sender) = (message.senders.is_empty(), message.senders.first().copied());
        for index in &message.senders {
            if let Some(peer) = self.peers.get_mut(index) {
                peer.delivered |= get_topic_mask(topic);
            }
        }
        // Pushed background votes are slow enough for an announcement to overtake them.
        let is_push_overdue = class != Class::Background && self.can_rate_peers();
        if let Some(index) = announcer.filter(|_| is_push_overdue) {
            self.mark_preferred(index, topic, now);
        }
        self.observe_message(topic, id, &body, is_own, now);
        let vote = SeatVote::decode(topic, &body);
        let is_large_vote = vote.as_ref().is_some_and(|vote| self.is_large_vote(vote));
        // Further copies of a large block would queue on the uplink for longer than they save.
        let is_critical = is_large_vote || matches!(topic, Topic::Block | Topic::SealKey);
        let may_broadcast = is_critical && body.len() <= MAX_BROADCAST_BYTES;
        let mut seeds = match (is_own, class) {
            (true, _) if is_critical => self.select_seeds(topic, usize::MAX),
            (true, _) if class.affects_head() => self.select_seeds(topic, URGENT_SEED_COUNT),
            (true, _) => self.select_vote_seeds(topic),
            (false, _) if is_broadcast && is_large_vote => self.select_regional_seeds(first_sender),
            (false, _) if is_broadcast && may_broadcast => self.select_seeds(topic, usize::MAX),
            (false, _) => self.select_validator_seeds(topic, first_sender),
        };
        let lacks_majority =
            |relay: &Self| vote.as_ref().is_some_and(|it| relay.lacks_majority(it));
        let is_partial = lacks_majority(self);
        if is_own && is_partial {
            seeds.extend(self.iter_backbone_peers());
        }
        if let Some(vote) = &vote {
            seeds.extend(self.record_flooded_vote(vote.clone(), now));
        }
        let (is_broadcast, is_withheld) = (is_own && may_broadcast, is_partial && !is_own);
        let message = Forwarded { id, topic, class, body, seeds, is_broadcast, is_withheld };
        if is_withheld {
            self.withhold_vote(&message, now);
        }
        if is_partial && !lacks_majority(self) {
            self.release_votes(now);
        }
        self.queue_forwarding(message, is_own, now);
        self.queue_announcement(class, id, now);
    }

    /// Returns the further receivers of a large PTC vote that `publisher` has broadcast.
    fn select_regional_seeds(&mut self, publisher: Option<PeerIndex>) -> Vec<PeerIndex> {
        let mut seeds = self.select_seeds(Topic::PtcVote, usize::MAX);
        let is_regional = |index: &PeerIndex| {
            self.peers.get(index).is_some_and(|peer| peer.get_round_trip() <= MAX_LINK_ROUND_TRIP)
        };
        let enters_region = publisher.is_some_and(|index| !is_regional(&index));
        let is_leaf = |index: &PeerIndex| self.peers.get(index).is_some_and(Peer::is_leaf);
        seeds.retain(|index| !is_leaf(index) && enters_region && is_regional(index));
        seeds.truncate(REGIONAL_SEED_COUNT);
        seeds
    }

    /// Returns the message's sender and topic, or `None` if `id` awaits no verdict.
    pub fn apply_verdict(
        &mut self,
        id: MessageId,
        verdict: Verdict,
        now: Timestamp,
    ) -> Option<(PeerId, Topic)> {
        let (peer, topic, candidate) = self.unvalidated.remove_message(id)?;
        let class = candidate.class;
        if matches!(topic, Topic::PtcVote | Topic::SyncVote) {
            self.record_vote_verdict(verdict, now);
        }
        match (verdict, SeatVote::decode(topic, &candidate.body), candidate.contributor) {
            // A payload's shards have been forwarded already.
            _ if is_payload(topic) => {}
            (Verdict::Accept, _, None) => self.accept_message(topic, candidate, now),
            (Verdict::Accept, Some(vote), sender) => {
                let is_flooded = self.messages.is_flooded(candidate.id);
                self.add_contribution(vote, sender, now);
                if is_flooded {
                    self.accept_message(topic, candidate, now);
                }
            }
            (Verdict::Ignore, ..) => self.record_waste(peer, topic, now),
            _ => {}
        }
        self.count_verdict(class, now);
        Some((peer, topic))
    }

    /// Returns the number of items in `bytes`, for the sender's rate limit.
    pub fn handle_frame(
        &mut self,
        peer: PeerId,
        bytes: Bytes,
        now: Timestamp,
    ) -> Result<usize, Violation> {
        let Some(&index) = self.peer_indices.get(&peer) else { return Ok(0) };
        // A later version may add kinds.
        if bytes.first().is_some_and(|kind| usize::from(*kind) >= FRAME_KINDS.len()) {
            return Ok(1);
        }
        let mut frame = Frame::decode(bytes.clone()).ok_or(Violation::MalformedFrame)?;
        let item_count = frame.count_items() + self.remove_muted_messages(peer, &mut frame, now);
        self.counters.received_frames[usize::from(bytes[0])].increment(1);
        match frame {
            Frame::Interest { sequence, subscribed, pushed, collector } => {
                if let Some(peer) = self.peers.get_mut(&index)
                    && peer.received_sequence < sequence
                {
                    peer.received_sequence = sequence;
                    self.is_selection_due |= (peer.subscribed, peer.collector)
                        != (subscribed, collector)
                        || (peer.pushed ^ pushed & subscribed) & get_vote_group() != 0;
                    peer.collector = collector;
                    peer.newly_pushed |= pushed & subscribed & !peer.pushed;
                    (peer.subscribed, peer.pushed) = (subscribed, pushed & subscribed);
                }
            }
            Frame::Contribution(topic, body) => {
                let id = compute_content_id(topic, &body);
                if self.messages.get(id).is_none() && self.admit_message(peer, topic, &body, now) {
                    self.messages.insert_unvalidated(id, topic, now);
                    let candidate =
                        Candidate::new(id, Class::Immediate, Bytes::copy_from_slice(&body));
                    let candidate = Candidate { contributor: Some(index), ..candidate };
                    self.queue_delivery(peer, topic, candidate.body.clone(), candidate, now);
                }
            }
            Frame::Messages(messages) => {
                self.handle_messages((peer, index), messages, false, now)?
            }
            Frame::Broadcast(topic, body) => {
                self.handle_messages((peer, index), vec![(topic, body)], true, now)?
            }
            Frame::Announce(ids) => self.handle_announcement(index, ids, now),
            Frame::Received(id) => self.record_receipt(index, id),
            Frame::Request(ids) => self.handle_request(index, ids),
            Frame::Shard { id, .. }
            | Frame::RequestShards { id, .. }
            | Frame::CancelShards { id, .. }
            | Frame::QueryShards { id, .. }
            | Frame::OfferShards { id, .. }
            | Frame::LateStripes { id, .. } => {
                if matches!(frame, Frame::Shard { .. }) {
                    self.counters.received_shard_bytes.increment(bytes.len() as u64);
                }
                self.handle_transfer_frame(
                    index,
                    TransferFrame { id, frame, bytes, received_at: now },
                    now,
                )?
            }
            Frame::Routes(updates) => self.handle_routes(index, updates),
        }
        Ok(item_count)
    }

    fn handle_messages(
        &mut self,
        (peer, index): (PeerId, PeerIndex),
        messages: Vec<(Topic, Bytes)>,
        is_broadcast: bool,
        now: Timestamp,
    ) -> Result<(), Violation> {
        let (mut delivered, mut new_count, total_count) = (0, 0, messages.len() as u64);
        for (topic, body) in messages {
            let (mask, id) = (get_topic_mask(topic), compute_content_id(topic, &body));
            if !self.messages.is_flooded(id)
                && let Some(vote) = SeatVote::decode(topic, &body)
                && self.is_sum_of_contributions(&vote)
            {
                self.messages.insert_unvalidated(id, topic, now).senders.push(index);
                let (class, body) = (self.select_vote_class(&vote), Bytes::copy_from_slice(&body));
                self.accept_message(topic, Candidate::new(id, class, body), now);
            }
            if let Some(message) = self.messages.get_mut(id) {
                if !message.senders.contains(&index) {
                    message.senders.push(index);
                    delivered |= if message.is_accepted { mask } else { 0 };
                }
                continue;
            }
            if matches!(topic, Topic::PayloadHeader | Topic::Seal)
                && ShardHeader::decode(topic, &body).is_none()
            {
                return Err(Violation::MalformedFrame);
            }
            if !self.admit_message(peer, topic, &body, now) {
                continue;
            }
            new_count += 1;
            // A slice would keep the whole frame in memory.
            let body = Bytes::copy_from_slice(&body);
            self.messages.insert_unvalidated(id, topic, now).senders.push(index);
            let announcer = self.repair.finish_pull(id, index).then_some(index);
            let class = self.select_class(topic, &body);
            let candidate =
                Candidate { announcer, is_broadcast, ..Candidate::new(id, class, body.clone()) };
            self.queue_delivery(peer, topic, body, candidate, now);
        }
        if let Some(peer) = self.peers.get_mut(&index) {
            peer.delivered |= delivered;
        }
        self.counters.new_messages.increment(new_count);
        self.counters.duplicate_messages.increment(total_count - new_count);
        Ok(())
    }

    /// The limits of unvalidated messages do not apply, because each payload follows a valid header.
    fn deliver_payload(&mut self, peer: PeerId, topic: Topic, body: Bytes, now: Timestamp) {
        let candidate = Candidate::new(0, Class::Immediate, Bytes::new());
        self.queue_delivery(peer, topic, body, candidate, now);
    }
}
