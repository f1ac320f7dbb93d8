//! The bounded sets of messages that wait for a verdict or for a peer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use cassowary_types::Timestamp;
use cassowary_types::p2p::{MessageId, NetworkEvent, PeerId, Topic};
use metrics::{counter, gauge};

use crate::limits::*;

#[derive(Clone, Copy, Default)]
struct Usage {
    message_count: usize,
    byte_count: usize,
    block_byte_count: usize,
}

/// Returns the bytes of a message that count towards `MAX_UNVALIDATED_BLOCK_BYTES_PER_PEER`.
fn count_block_bytes(topic: Topic, byte_count: usize) -> usize {
    if matches!(topic, Topic::Block | Topic::AttesterSlashing) { byte_count } else { 0 }
}

struct UnvalidatedMessage<State> {
    peer: PeerId,
    topic: Topic,
    byte_count: usize,
    received_at: Timestamp,
    state: State,
}

/// Received messages, each with the `State` that its verdict needs.
pub(crate) struct Unvalidated<State> {
    messages: BTreeMap<MessageId, UnvalidatedMessage<State>>,
    peer_usage: BTreeMap<PeerId, Usage>,
    total_usage: Usage,
    next_id: u64,
}

impl<State> Default for Unvalidated<State> {
    fn default() -> Self {
        let (messages, peer_usage, total_usage) = Default::default();
        Self { messages, peer_usage, total_usage, next_id: 0 }
    }
}

impl<State> Unvalidated<State> {
    /// Returns whether the limits allow one more message, and counts it as dropped otherwise.
    pub fn admit_message(&self, peer: PeerId, topic: Topic, byte_count: usize) -> bool {
        // Votes may fill only part of the limit, so that a flood of them drops no block or payload.
        let is_vote = !matches!(
            topic,
            Topic::Block | Topic::Payload | Topic::PayloadHeader | Topic::Seal | Topic::SealKey
        );
        let eighths = if is_vote { 7 } else { 8 };
        let has_space = |usage: Usage, divisor: usize| {
            usage.message_count < MAX_UNVALIDATED_MESSAGES / 8 * eighths / divisor
                && usage.byte_count + byte_count <= MAX_UNVALIDATED_BYTES / 8 * eighths / divisor
        };
        let peer_usage = self.peer_usage.get(&peer).copied().unwrap_or_default();
        let is_admitted = has_space(peer_usage, 2)
            && has_space(self.total_usage, 1)
            && peer_usage.block_byte_count + count_block_bytes(topic, byte_count)
                <= MAX_UNVALIDATED_BLOCK_BYTES_PER_PEER;
        if !is_admitted {
            counter!("cassowary_gossip_dropped_total", "cause" => "unvalidated_limit").increment(1);
        }
        is_admitted
    }

    /// Returns the event that asks for the verdict.
    pub fn insert_message(
        &mut self,
        peer: PeerId,
        topic: Topic,
        body: Bytes,
        state: State,
        received_at: Timestamp,
    ) -> NetworkEvent {
        for usage in [self.peer_usage.entry(peer).or_default(), &mut self.total_usage] {
            usage.message_count += 1;
            usage.byte_count += body.len();
            usage.block_byte_count += count_block_bytes(topic, body.len());
        }
        self.next_id += 1;
        let (id, byte_count) = (MessageId(self.next_id), body.len());
        self.messages
            .insert(id, UnvalidatedMessage { peer, topic, byte_count, received_at, state });
        NetworkEvent::Gossip { id, peer, topic, body }
    }

    pub fn remove_message(&mut self, id: MessageId) -> Option<(PeerId, Topic, State)> {
        let message = self.messages.remove(&id)?;
        let peer_usage = self.peer_usage.entry(message.peer).or_default();
        for usage in [&mut *peer_usage, &mut self.total_usage] {
            usage.message_count -= 1;
            usage.byte_count -= message.byte_count;
            usage.block_byte_count -= count_block_bytes(message.topic, message.byte_count);
        }
        if peer_usage.message_count == 0 {
            self.peer_usage.remove(&message.peer);
        }
        Some((message.peer, message.topic, message.state))
    }

    /// Returns the oldest message if it has waited for `VERDICT_TIMEOUT`.
    pub fn find_expired(&self, now: Timestamp) -> Option<MessageId> {
        let (id, message) = self.messages.first_key_value()?;
        (now >= message.received_at + VERDICT_TIMEOUT).then_some(*id)
    }

    pub fn record_metrics(&self) {
        gauge!("cassowary_gossip_unvalidated_messages").set(self.total_usage.message_count as f64);
        gauge!("cassowary_gossip_unvalidated_bytes").set(self.total_usage.byte_count as f64);
    }
}

/// Own messages whose topic has no subscribed peer.
pub(crate) struct Unpublished {
    /// Oldest first, with their expiry times.
    messages: VecDeque<(Topic, Bytes, Timestamp)>,
    retention: Duration,
}

impl Unpublished {
    pub fn new(slot_duration: Duration) -> Self {
        Self { messages: VecDeque::new(), retention: slot_duration * UNPUBLISHED_RETENTION_SLOTS }
    }

    pub fn push_message(&mut self, topic: Topic, body: Bytes, now: Timestamp) {
        self.messages.push_back((topic, body, now + self.retention));
        let is_payload = |(topic, ..): &(Topic, Bytes, Timestamp)| {
            matches!(topic, Topic::Payload | Topic::SealedPayload)
        };
        if self.messages.iter().filter(|entry| is_payload(entry)).count() > MAX_UNPUBLISHED_PAYLOADS
            && let Some(index) = self.messages.iter().position(is_payload)
        {
            self.drop_message(index);
        }
        self.remove_excess(now);
    }

    /// Drops the messages that have expired or exceed the limits.
    pub fn remove_excess(&mut self, now: Timestamp) {
        let mut byte_count: usize = self.messages.iter().map(|(_, body, _)| body.len()).sum();
        while let Some((_, body, expires_at)) = self.messages.front()
            && (byte_count > MAX_UNPUBLISHED_BYTES
                || self.messages.len() > MAX_UNPUBLISHED_MESSAGES
                || *expires_at <= now)
        {
            byte_count -= body.len();
            self.drop_message(0);
        }
        gauge!("cassowary_gossip_unpublished_messages").set(self.messages.len() as f64);
    }

    fn drop_message(&mut self, index: usize) {
        let topic = self.messages.remove(index).map(|(topic, ..)| topic);
        tracing::debug!(?topic, "dropped an own message because no peer subscribes to its topic");
        counter!("cassowary_gossip_publish_failures_total", "cause" => "no_peer").increment(1);
    }

    /// Removes and returns the messages whose topic `has_peer`.
    pub fn take_messages(
        &mut self,
        mut has_peer: impl FnMut(Topic) -> bool,
    ) -> Vec<(Topic, Bytes)> {
        let mut messages = Vec::new();
        self.messages.retain(|(topic, body, _)| {
            let is_taken = has_peer(*topic);
            messages.extend(is_taken.then(|| (*topic, body.clone())));
            !is_taken
        });
        messages
    }
}

#[cfg(test)]
mod tests {
    use cassowary_types::Root;

    use super::*;

    #[test]
    fn blocks_of_one_peer_wait_only_within_their_own_limit() {
        const BLOCK_BYTES: usize = MAX_UNVALIDATED_BLOCK_BYTES_PER_PEER / 8;
        let [peer, other_peer] = [1, 2].map(|byte| PeerId(Root::repeat_byte(byte)));
        let mut messages = Unvalidated::default();
        for _ in 0..8 {
            assert!(messages.admit_message(peer, Topic::Block, BLOCK_BYTES));
            let body = vec![0; BLOCK_BYTES].into();
            messages.insert_message(peer, Topic::Block, body, (), Timestamp::ZERO);
        }
        assert!(!messages.admit_message(peer, Topic::Block, 1));
        assert!(!messages.admit_message(peer, Topic::AttesterSlashing, 1));
        assert!(messages.admit_message(peer, Topic::Payload, 10 << 20));
        assert!(messages.admit_message(other_peer, Topic::Block, BLOCK_BYTES));
        messages.remove_message(MessageId(1));
        assert!(messages.admit_message(peer, Topic::Block, BLOCK_BYTES));
    }
}
