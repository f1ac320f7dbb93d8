//! The bounded sets of messages that wait for a verdict or for a peer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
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

impl Usage {
    fn add_message(mut self, topic: Topic, byte_count: usize) -> Self {
        self.message_count += 1;
        self.byte_count += byte_count;
        self.block_byte_count += count_block_bytes(topic, byte_count);
        self
    }

    /// Returns the larger of the shares of the two total limits, in bytes.
    fn get_weight(self) -> usize {
        self.byte_count.max(self.message_count * (MAX_UNVALIDATED_BYTES / MAX_UNVALIDATED_MESSAGES))
    }

    /// Votes may fill only part of a limit, so that a flood of them drops no block or payload.
    fn is_within_limits(self, topic: Topic, max_messages: usize, max_bytes: usize) -> bool {
        let eighths = if is_vote(topic) { 7 } else { 8 };
        self.message_count <= max_messages / 8 * eighths
            && self.byte_count <= max_bytes / 8 * eighths
    }
}

#[derive(Default)]
struct Sender {
    usage: Usage,
    /// The messages that the validator has not taken, each with `is_vote`. The last is evicted first.
    queued: BTreeSet<(bool, MessageId)>,
}

fn is_vote(topic: Topic) -> bool {
    use Topic::*;
    !matches!(topic, Block | Payload | PayloadHeader | Seal | SealKey)
}

/// Such a message is assembled from the shards of many peers, and follows a valid header.
pub(crate) fn is_payload(topic: Topic) -> bool {
    matches!(topic, Topic::Payload | Topic::SealedPayload)
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    Admitted,
    Refused,
    /// This message of a peer with a larger share must be removed first.
    Displaces(MessageId),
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
    senders: BTreeMap<PeerId, Sender>,
    total_usage: Usage,
    next_id: u64,
}

impl<State> Default for Unvalidated<State> {
    fn default() -> Self {
        let (messages, senders, total_usage) = Default::default();
        Self { messages, senders, total_usage, next_id: 0 }
    }
}

impl<State> Unvalidated<State> {
    /// Returns whether the limits allow one more message.
    pub fn check_admission(&self, peer: PeerId, topic: Topic, byte_count: usize) -> Admission {
        let usage = self.senders.get(&peer).map(|sender| sender.usage).unwrap_or_default();
        let usage = usage.add_message(topic, byte_count);
        if !usage.is_within_limits(topic, MAX_UNVALIDATED_MESSAGES / 2, MAX_UNVALIDATED_BYTES / 2)
            || usage.block_byte_count > MAX_UNVALIDATED_BLOCK_BYTES_PER_PEER
        {
            return Admission::Refused;
        }
        let max_bytes = UNVALIDATED_POOL.get_limit(self.total_usage.byte_count, byte_count);
        let total_usage = self.total_usage.add_message(topic, byte_count);
        if total_usage.is_within_limits(topic, MAX_UNVALIDATED_MESSAGES, max_bytes) {
            return Admission::Admitted;
        }
        let senders = self.senders.values();
        match senders.filter_map(|it| Some((it.usage.get_weight(), it.queued.last()?.1))).max() {
            Some((weight, id)) if weight > usage.get_weight() => Admission::Displaces(id),
            _ => Admission::Refused,
        }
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
        self.next_id += 1;
        let (id, byte_count) = (MessageId(self.next_id), body.len());
        let sender = self.senders.entry(peer).or_default();
        sender.queued.extend((!is_payload(topic)).then_some((is_vote(topic), id)));
        for usage in [&mut sender.usage, &mut self.total_usage] {
            *usage = usage.add_message(topic, byte_count);
        }
        self.messages
            .insert(id, UnvalidatedMessage { peer, topic, byte_count, received_at, state });
        NetworkEvent::Gossip { id, peer, topic, body }
    }

    /// Returns the peer that is responsible for the message `id`, and its topic. A payload has none.
    pub fn get_sender(&self, id: MessageId) -> Option<(PeerId, Topic)> {
        self.messages.get(&id).filter(|it| !is_payload(it.topic)).map(|it| (it.peer, it.topic))
    }

    /// Keeps the message `id` from being displaced, which would no longer free its memory.
    pub fn start_validation(&mut self, id: MessageId) {
        if let Some(message) = self.messages.get(&id)
            && let Some(sender) = self.senders.get_mut(&message.peer)
        {
            sender.queued.remove(&(is_vote(message.topic), id));
        }
    }

    pub fn remove_message(&mut self, id: MessageId) -> Option<(PeerId, Topic, State)> {
        let message = self.messages.remove(&id)?;
        let sender = self.senders.entry(message.peer).or_default();
        sender.queued.remove(&(is_vote(message.topic), id));
        for usage in [&mut sender.usage, &mut self.total_usage] {
            usage.message_count -= 1;
            usage.byte_count -= message.byte_count;
            usage.block_byte_count -= count_block_bytes(message.topic, message.byte_count);
        }
        if sender.usage.message_count == 0 {
            self.senders.remove(&message.peer);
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
        let is_payload = |(topic, ..): &(Topic, Bytes, Timestamp)| is_payload(*topic);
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
            assert_eq!(
                messages.check_admission(peer, Topic::Block, BLOCK_BYTES),
                Admission::Admitted
            );
            let body = vec![0; BLOCK_BYTES].into();
            messages.insert_message(peer, Topic::Block, body, (), Timestamp::ZERO);
        }
        assert_eq!(messages.check_admission(peer, Topic::Block, 1), Admission::Refused);
        assert_eq!(messages.check_admission(peer, Topic::AttesterSlashing, 1), Admission::Refused);
        assert_eq!(messages.check_admission(peer, Topic::Payload, 10 << 20), Admission::Admitted);
        assert_eq!(
            messages.check_admission(other_peer, Topic::Block, BLOCK_BYTES),
            Admission::Admitted
        );
        messages.remove_message(MessageId(1));
        assert_eq!(messages.check_admission(peer, Topic::Block, BLOCK_BYTES), Admission::Admitted);
    }
}
