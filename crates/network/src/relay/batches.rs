//! Batching. Received messages wait for their class's timer and go to the validator together, so
//! that its thread wakes once. The accepted ones leave when the last verdict has arrived. A timer
//! also releases the other classes that wait, which then need no wake-up and no packet of their own.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use cassowary_types::Timestamp;
use cassowary_types::p2p::{MessageId, NetworkEvent, PeerId, Topic};

use super::collection::SeatVote;
use super::peers::{Peer, PeerIndex};
use super::wire::{ContentId, Frame, get_topic_mask};
use super::{Candidate, Relay, RelayAction, RelayConfig, Urgency};
use crate::channel::get_message_id;
use crate::limits::{MAX_BATCH_BYTES, MIN_REDUNDANT_PEER_COUNT};

/// A longer message is too likely to lose a packet in each of its copies.
const MAX_REDUNDANT_BYTES: usize = 8 * 1024;

/// Topics that share a timer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Class {
    Immediate,
    PtcVote,
    Bid,
    SubnetVote,
    Aggregate,
    /// Sync votes, operations, and PTC votes beyond the majority. Only the next block needs them, so they
    /// make most hops in the batches of other classes.
    Background,
}

impl Class {
    pub const ALL: [Self; 6] = [
        Self::Immediate,
        Self::PtcVote,
        Self::Bid,
        Self::SubnetVote,
        Self::Aggregate,
        Self::Background,
    ];

    /// Returns the longest wait at one node. A message crosses up to ten nodes.
    pub fn get_delay(self, config: &RelayConfig) -> Duration {
        let batches_per_slot = match self {
            Self::Immediate => return Duration::ZERO,
            Self::PtcVote => 1200,
            Self::Bid => 120,
            Self::SubnetVote => 40,
            // A subnet's later roles wait for its aggregate.
            Self::Aggregate => 80,
            Self::Background => 8,
        };
        config.slot_duration / batches_per_slot
    }

    /// Returns the indices of the classes that are released together. Nothing delays the head.
    fn get_group(self) -> Range<usize> {
        match self {
            Self::Immediate => 0..1,
            Self::PtcVote => 1..2,
            _ => 2..Self::ALL.len(),
        }
    }

    pub fn affects_head(self) -> bool {
        matches!(self, Self::Immediate | Self::PtcVote)
    }

    /// Returns whether the first message after a pause passes at once. The other classes wait, which
    /// keeps them away from the block and the payload that they follow.
    fn is_urgent(self) -> bool {
        matches!(self, Self::Immediate | Self::PtcVote | Self::Bid)
    }
}

/// A valid message that waits to be sent. It holds its body, which the cache may evict meanwhile.
pub(super) struct Forwarded {
    pub id: ContentId,
    pub topic: Topic,
    pub class: Class,
    pub body: Bytes,
    /// The peers that get it besides those that asked for the topic.
    pub seeds: Vec<PeerIndex>,
    pub is_broadcast: bool,
    /// Leaves get it only if they are among `seeds`.
    pub is_withheld: bool,
}

#[derive(Default)]
pub(super) struct Batch {
    received: Vec<NetworkEvent>,
    deliver_at: Option<Timestamp>,
    next_urgent_delivery_at: Timestamp,
    /// Delivered messages without a verdict.
    validating_count: usize,
    accepted: Vec<Forwarded>,
    send_at: Option<Timestamp>,
}

impl Batch {
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.deliver_at.into_iter().chain(self.send_at).min()
    }
}

impl Relay {
    pub(super) fn select_class(&self, topic: Topic, body: &[u8]) -> Class {
        use Topic::*;
        match topic {
            Block | Payload | PayloadHeader | SealedPayload | Seal | SealKey | ProposerSlashing
            | AttesterSlashing => Class::Immediate,
            PtcVote | SyncVote => SeatVote::decode(topic, body)
                .map_or(Class::Background, |vote| self.select_vote_class(&vote)),
            Bid => Class::Bid,
            SubnetVote(_) => Class::SubnetVote,
            Aggregate => Class::Aggregate,
            Operation => Class::Background,
        }
    }

    pub(super) fn queue_delivery(
        &mut self,
        peer: PeerId,
        topic: Topic,
        body: Bytes,
        candidate: Candidate,
        now: Timestamp,
    ) {
        let class = candidate.class;
        let event = self.unvalidated.insert_message(peer, topic, body, candidate, now);
        let has_sink_delay = matches!(class, Class::Bid | Class::Aggregate);
        let sink_delay = has_sink_delay.then(|| self.find_sink_delay(peer)).flatten();
        let batch = &mut self.batches[class as usize];
        batch.received.push(event);
        let deadline = match sink_delay {
            Some(delay) => now + delay,
            None if class.is_urgent() => batch.next_urgent_delivery_at.max(now),
            None => now + class.get_delay(&self.config),
        };
        batch.deliver_at = Some(batch.deliver_at.map_or(deadline, |time| time.min(deadline)));
    }

    /// Reverts `queue_delivery`.
    pub(super) fn cancel_delivery(
        &mut self,
        (id, peer, topic): (MessageId, PeerId, Topic),
        class: Class,
        now: Timestamp,
    ) {
        let received = &mut self.batches[class as usize].received;
        // The ids increase.
        let index = received.partition_point(|event| get_message_id(event) < Some(id));
        if received.get(index).and_then(get_message_id) == Some(id) {
            received.remove(index);
        } else {
            self.actions.push_back(RelayAction::Withdraw { id, peer, topic });
            self.count_verdict(class, now);
        }
    }

    /// Queues a valid message. An aggregate or an urgent message of this node leaves at once, and
    /// none waits longer than a subnet vote of another node.
    pub(super) fn queue_forwarding(&mut self, message: Forwarded, is_own: bool, now: Timestamp) {
        let class = message.class;
        let batch = &mut self.batches[class as usize];
        let delay = match is_own && (class.is_urgent() || class == Class::Aggregate) {
            true => Duration::ZERO,
            false => class.get_delay(&self.config).min(Class::SubnetVote.get_delay(&self.config)),
        };
        batch.accepted.push(message);
        batch.send_at = Some(batch.send_at.map_or(now + delay, |time| time.min(now + delay)));
    }

    pub(super) fn count_verdict(&mut self, class: Class, now: Timestamp) {
        let batch = &mut self.batches[class as usize];
        batch.validating_count = batch.validating_count.saturating_sub(1);
        let group = &mut self.batches[class.get_group()];
        if group.iter().all(|batch| batch.validating_count == 0) {
            for batch in group.iter_mut().filter(|batch| !batch.accepted.is_empty()) {
                batch.send_at = Some(now);
            }
        }
    }

    pub(super) fn run_batches(&mut self, now: Timestamp) {
        let is_due = |time: Option<Timestamp>| time.is_some_and(|time| time <= now);
        for group in [Class::Immediate, Class::PtcVote, Class::Bid].map(Class::get_group) {
            if self.batches[group.clone()].iter().any(|batch| is_due(batch.deliver_at)) {
                Class::ALL[group.clone()].iter().for_each(|class| self.deliver_batch(*class, now));
            }
            if self.batches[group.clone()].iter().any(|batch| is_due(batch.send_at)) {
                let mut messages = Vec::new();
                for batch in &mut self.batches[group] {
                    batch.send_at = None;
                    messages.append(&mut batch.accepted);
                }
                messages.retain(|message| !self.pace_message(message));
                self.forward_messages(&messages);
            }
        }
        let votes = self.take_released_votes(now);
        if !votes.is_empty() {
            self.forward_messages(&votes);
        }
    }

    fn deliver_batch(&mut self, class: Class, now: Timestamp) {
        // Under overload, messages arrive further apart, and each would be a batch of its own.
        let is_stretched = class != Class::Immediate && !self.can_rate_peers();
        let interval =
            class.get_delay(&self.config) + self.timeout_extension / 8 * u32::from(is_stretched);
        let batch = &mut self.batches[class as usize];
        if batch.deliver_at.take().is_some() {
            self.counters.deliveries[class as usize].increment(1);
            self.counters.delivered_messages[class as usize].increment(batch.received.len() as u64);
            batch.next_urgent_delivery_at = now + interval;
            batch.validating_count += batch.received.len();
            self.actions.extend(batch.received.drain(..).map(RelayAction::Deliver));
        }
    }

    /// A seed can be a contributor, which waits for its sum.
    fn select_urgency(&self, message: &Forwarded, index: PeerIndex, peer: &Peer) -> Urgency {
        let can_wait = match message.class {
            Class::Immediate | Class::PtcVote => false,
            Class::Bid => peer.is_sink(),
            Class::SubnetVote | Class::Aggregate | Class::Background => true,
        };
        if self.peers.len() < MIN_REDUNDANT_PEER_COUNT || message.body.len() > MAX_REDUNDANT_BYTES {
            Urgency::Urgent
        } else if can_wait && !message.seeds.contains(&index) {
            Urgency::Deferrable
        } else {
            Urgency::Redundant
        }
    }

    fn forward_messages(&mut self, messages: &[Forwarded]) {
        let has_seeds = messages.iter().any(|message| !message.seeds.is_empty());
        let peers = self.peers.iter().filter(|(_, peer)| has_seeds || peer.pushed != 0);
        let mut batches: Vec<_> = peers.map(|(index, peer)| (*index, peer, Vec::new())).collect();
        for message @ Forwarded { id, topic, seeds, is_withheld, .. } in messages {
            let (mut cached, mask) = (self.messages.get_mut(*id), get_topic_mask(*topic));
            for (index, peer, batch) in &mut batches {
                let is_pushed = peer.pushed & mask != 0 && !(*is_withheld && peer.is_leaf());
                if (is_pushed || seeds.contains(index))
                    && cached.as_mut().is_none_or(|message| message.add_receiver(*index))
                {
                    batch.push(message);
                }
            }
        }
        batches.retain(|(.., batch)| !batch.is_empty());
        // The last copy leaves a home uplink several milliseconds after the first.
        batches.sort_by_key(|(_, peer, _)| std::cmp::Reverse(peer.get_round_trip()));
        // Most peers get the same messages, which are compressed once.
        let mut encodings: BTreeMap<Vec<ContentId>, Vec<Bytes>> = BTreeMap::new();
        let batches = batches.into_iter().map(|(index, peer, batch)| {
            let urgencies = batch.iter().map(|message| self.select_urgency(message, index, peer));
            (index, urgencies.fold(Urgency::Deferrable, Urgency::max), batch)
        });
        for (index, urgency, batch) in Vec::from_iter(batches) {
            let entry = encodings.entry(batch.iter().map(|message| message.id).collect());
            for frame in entry.or_insert_with(|| encode_batch(&batch)) {
                self.send_with_urgency(index, frame.clone(), urgency);
            }
        }
    }
}

pub(super) fn encode_batch(batch: &[&Forwarded]) -> Vec<Bytes> {
    let broadcasts = batch.iter().filter(|it| it.is_broadcast);
    let frames = broadcasts.map(|it| Frame::Broadcast(it.topic, it.body.clone()).encode());
    let others = batch.iter().filter(|it| !it.is_broadcast).map(|it| (it.topic, it.body.clone()));
    frames.chain(encode_messages(others.collect())).collect()
}

pub(super) fn encode_messages(mut messages: Vec<(Topic, Bytes)>) -> Vec<Bytes> {
    let mut frames = Vec::new();
    while !messages.is_empty() {
        let mut byte_count = 0;
        let fitting = messages.iter().take_while(|(_, body)| {
            byte_count += body.len() + 5;
            byte_count <= MAX_BATCH_BYTES
        });
        let rest = messages.split_off(fitting.count().max(1));
        frames.push(Frame::Messages(std::mem::replace(&mut messages, rest)).encode());
    }
    frames
}
