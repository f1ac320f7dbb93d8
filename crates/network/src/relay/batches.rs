//! Batching. Received messages wait for their class's timer and go to the validator together, so
//! that its thread wakes once. The accepted ones leave when the last verdict has arrived. A timer
//! also releases the other classes that wait, which then need no wake-up and no packet of their own.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use cassowary_types::p2p::{NetworkEvent, Topic};
use cassowary_types::{Decode, PayloadAttestation, PayloadAttestationData, SeatBits, Timestamp};

use super::peers::PeerIndex;
use super::wire::{ContentId, Frame, get_topic_mask};
use super::{Relay, RelayAction, RelayConfig};
use crate::limits::MAX_BATCH_BYTES;

/// Topics that share a timer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Class {
    Immediate,
    PtcVote,
    Bid,
    SubnetVote,
    Aggregate,
    /// Sync votes, and PTC votes beyond the majority. Only the next block needs them.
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
            Self::PtcVote => config.tuning.ptc_batches_per_slot,
            Self::Bid => 120,
            Self::SubnetVote | Self::Aggregate => 40,
            Self::Background => 20,
        };
        config.slot_duration / batches_per_slot
    }

    /// Returns the indices of the classes that are released together. Nothing delays `Immediate`.
    fn get_group(self) -> Range<usize> {
        if self == Self::Immediate { 0..1 } else { 1..Self::ALL.len() }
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
    pub body: Bytes,
    /// The peers that get it besides those that asked for the topic.
    pub seeds: Vec<PeerIndex>,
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

/// The seats of the valid PTC votes for the newest data. A peer that gets what this node forwards
/// has a majority when this node has, so the votes after that are not urgent.
#[derive(Default)]
pub(super) struct PtcSeatCounter {
    data: PayloadAttestationData,
    seats: SeatBits,
    has_majority: bool,
}

impl PtcSeatCounter {
    pub fn add_vote(&mut self, body: &[u8]) {
        let Ok(vote) = PayloadAttestation::from_ssz_bytes(body) else { return };
        let get_rank = |data: &PayloadAttestationData| (data.slot, data.payload_present);
        if get_rank(&vote.data) > get_rank(&self.data) {
            *self = Self { data: vote.data, ..Self::default() };
        }
        if vote.data == self.data && !self.has_majority {
            self.seats = self.seats.union(&vote.aggregation_bits);
            self.has_majority = self.seats.num_set_bits() > self.seats.len() / 2;
        }
    }

    fn is_surplus(&self, body: &[u8]) -> bool {
        self.has_majority
            && PayloadAttestation::from_ssz_bytes(body).is_ok_and(|vote| vote.data == self.data)
    }
}

impl Relay {
    pub(super) fn select_class(&self, topic: Topic, body: &[u8]) -> Class {
        use Topic::*;
        match topic {
            Block | Payload | PayloadHeader | SealedPayload | Seal | SealKey | ProposerSlashing
            | AttesterSlashing => Class::Immediate,
            PtcVote if self.ptc_seats.is_surplus(body) => Class::Background,
            PtcVote => Class::PtcVote,
            Bid => Class::Bid,
            SubnetVote(_) => Class::SubnetVote,
            Aggregate => Class::Aggregate,
            SyncVote => Class::Background,
        }
    }

    pub(super) fn queue_delivery(&mut self, class: Class, event: NetworkEvent, now: Timestamp) {
        let batch = &mut self.batches[class as usize];
        batch.received.push(event);
        batch.deliver_at.get_or_insert(match class.is_urgent() {
            true => batch.next_urgent_delivery_at.max(now),
            false => now + class.get_delay(&self.config),
        });
    }

    /// Queues a valid message. An aggregate or an urgent message of this node leaves at once.
    pub(super) fn queue_forwarding(
        &mut self,
        class: Class,
        message: Forwarded,
        is_own: bool,
        now: Timestamp,
    ) {
        let batch = &mut self.batches[class as usize];
        let delay = match is_own && (class.is_urgent() || class == Class::Aggregate) {
            true => Duration::ZERO,
            false => class.get_delay(&self.config),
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
        for group in [Class::Immediate, Class::PtcVote].map(Class::get_group) {
            if self.batches[group.clone()].iter().any(|batch| is_due(batch.deliver_at)) {
                Class::ALL[group.clone()].iter().for_each(|class| self.deliver_batch(*class, now));
            }
            if self.batches[group.clone()].iter().any(|batch| is_due(batch.send_at)) {
                let mut messages = Vec::new();
                for batch in &mut self.batches[group] {
                    batch.send_at = None;
                    messages.append(&mut batch.accepted);
                }
                self.forward_messages(&messages);
            }
        }
    }

    fn deliver_batch(&mut self, class: Class, now: Timestamp) {
        let batch = &mut self.batches[class as usize];
        if batch.deliver_at.take().is_some() {
            self.counters.deliveries[class as usize].increment(1);
            self.counters.delivered_messages[class as usize].increment(batch.received.len() as u64);
            batch.next_urgent_delivery_at = now + class.get_delay(&self.config);
            batch.validating_count += batch.received.len();
            self.actions.extend(batch.received.drain(..).map(RelayAction::Deliver));
        }
    }

    fn forward_messages(&mut self, messages: &[Forwarded]) {
        let has_seeds = messages.iter().any(|message| !message.seeds.is_empty());
        let peers = self.peers.iter().filter(|(_, peer)| has_seeds || peer.pushed != 0);
        let mut batches: Vec<_> =
            peers.map(|(index, it)| (*index, it.pushed, Vec::new())).collect();
        for Forwarded { id, topic, body, seeds } in messages {
            let (mut cached, mask) = (self.messages.get_mut(*id), get_topic_mask(*topic));
            for (index, pushed, batch) in &mut batches {
                if (*pushed & mask != 0 || seeds.contains(index))
                    && cached.as_mut().is_none_or(|message| message.add_receiver(*index))
                {
                    batch.push((*topic, body.clone()));
                }
            }
        }
        for (index, _, batch) in batches {
            self.send_messages(index, batch);
        }
    }

    pub(super) fn send_messages(&mut self, index: PeerIndex, mut messages: Vec<(Topic, Bytes)>) {
        while !messages.is_empty() {
            let mut byte_count = 0;
            let fitting = messages.iter().take_while(|(_, body)| {
                byte_count += body.len() + 5;
                byte_count <= MAX_BATCH_BYTES
            });
            let rest = messages.split_off(fitting.count().max(1));
            self.send_frame(index, &Frame::Messages(std::mem::replace(&mut messages, rest)));
        }
    }
}
