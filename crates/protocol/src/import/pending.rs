//! Messages that wait for a block or for their slot, and then for their import.
//!
//! Most are unverified, so every limit is shared by sender: the one with the most bytes loses
//! messages first, and senders take turns in the import.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cassowary_types::memory::PoolLimit;
use cassowary_types::p2p::{PeerId, Topic};
use cassowary_types::{Root, Slot};

use super::{Dependency, Source};

/// Bytes of the messages that wait for a block or for their slot.
pub const MAX_PENDING_BYTES: usize = 24 * 1024 * 1024;
/// The largest payload always fits.
const PENDING_POOL: PoolLimit =
    PoolLimit { guaranteed_bytes: 12 * 1024 * 1024, max_bytes: MAX_PENDING_BYTES };
/// Charged for each message beside its body, which also bounds the message count.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;
/// A message stays this many slots at most in each `Stage`. Status exchange fetches it again if it
/// matters.
const MAX_WAIT_SLOTS: u64 = 2;

#[derive(Debug)]
pub struct PendingMessage {
    pub topic: Topic,
    pub body: Bytes,
    pub source: Source,
    /// The clock's slot when the message began to wait.
    pub arrival_slot: Slot,
}

/// `None` stands for all local clients and validators.
type Sender = Option<PeerId>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// The dependency has arrived. A round has at most one message of each sender.
    Ready {
        round: u64,
    },
    Waiting(Dependency),
}

/// A stage and a sequence number.
type MessageKey = (Stage, u64);

#[derive(Default)]
struct SenderQueue {
    byte_count: usize,
    /// By sequence number: the message's stage, and the slot in which it entered that stage.
    stages: BTreeMap<u64, (Stage, Slot)>,
    /// Shares its allocations with `PendingQueue::messages`.
    bodies: BTreeSet<(Topic, Bytes)>,
    next_round: u64,
}

#[derive(Default)]
pub struct PendingQueue {
    messages: BTreeMap<MessageKey, PendingMessage>,
    senders: BTreeMap<Sender, SenderQueue>,
    next_sequence_number: u64,
    /// The round of the last message that `pop_ready` returned.
    current_round: u64,
    current_slot: Slot,
    byte_count: usize,
}

impl PendingQueue {
    /// Adds `message` unless its sender has an equal one in the queue. Over the limit, the sender
    /// with the most bytes loses its oldest messages.
    pub fn push(&mut self, dependency: Dependency, message: PendingMessage, current_slot: Slot) {
        if matches!(dependency, Dependency::Slot(slot) if slot > current_slot + MAX_WAIT_SLOTS) {
            return;
        }
        let sender = self.senders.entry(message.source.get_peer()).or_default();
        if sender.bodies.contains(&(message.topic, message.body.clone())) {
            return;
        }
        let key @ (stage, sequence_number) =
            (Stage::Waiting(dependency), self.next_sequence_number);
        self.next_sequence_number += 1;
        let byte_count = message.body.len() + MESSAGE_OVERHEAD_BYTES;
        sender.stages.insert(sequence_number, (stage, current_slot));
        sender.byte_count += byte_count;
        let limit = PENDING_POOL.get_limit(self.byte_count, byte_count);
        self.byte_count += byte_count;
        self.messages.insert(key, message);

        while self.byte_count > limit {
            let largest = self.senders.values().max_by_key(|sender| sender.byte_count);
            let Some((number, (stage, _))) =
                largest.and_then(|sender| sender.stages.first_key_value())
            else {
                break;
            };
            self.remove((*stage, *number));
            metrics::counter!("cassowary_pending_messages_dropped_total").increment(1);
        }
        // A slice of a response would keep the whole response in memory. It is copied after the
        // eviction, so that the copy fits within the limit.
        if let Some(message) = self.messages.get_mut(&key) {
            message.body = Bytes::copy_from_slice(&message.body);
            let sender = self.senders.entry(message.source.get_peer()).or_default();
            sender.bodies.insert((message.topic, message.body.clone()));
        }
    }

    fn remove(&mut self, key: MessageKey) -> Option<PendingMessage> {
        let message = self.messages.remove(&key)?;
        let byte_count = message.body.len() + MESSAGE_OVERHEAD_BYTES;
        self.byte_count -= byte_count;
        let sender = self.senders.get_mut(&message.source.get_peer())?;
        sender.byte_count -= byte_count;
        sender.stages.remove(&key.1);
        sender.bodies.remove(&(message.topic, message.body.clone()));
        if sender.stages.is_empty() {
            self.senders.remove(&message.source.get_peer());
        }
        Some(message)
    }

    /// Drops every message of `peer`.
    pub fn remove_peer(&mut self, peer: PeerId) {
        let Some(sender) = self.senders.remove(&Some(peer)) else { return };
        self.byte_count -= sender.byte_count;
        for (number, (stage, _)) in sender.stages {
            self.messages.remove(&(stage, number));
        }
    }

    /// Makes the messages ready whose dependency is between `first` and `last`, both included.
    fn release_range(&mut self, first: Dependency, last: Dependency) {
        let range = (Stage::Waiting(first), 0)..=(Stage::Waiting(last), u64::MAX);
        let released = Vec::from_iter(self.messages.extract_if(range, |_, _| true));
        for ((_, number), message) in released {
            let sender = self.senders.entry(message.source.get_peer()).or_default();
            let round = sender.next_round.max(self.current_round);
            sender.next_round = round + 1;
            sender.stages.insert(number, (Stage::Ready { round }, self.current_slot));
            self.messages.insert((Stage::Ready { round }, number), message);
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn iter_for_block(&self, root: Root) -> impl Iterator<Item = &PendingMessage> {
        let stage = Stage::Waiting(Dependency::Block(root));
        self.messages.range((stage, 0)..=(stage, u64::MAX)).map(|(_, message)| message)
    }

    /// Makes the messages ready that wait for the block `root`.
    pub fn release_for_block(&mut self, root: Root) {
        self.release_range(Dependency::Block(root), Dependency::Block(root));
    }

    /// Yields the ready messages in the order of `pop_ready`.
    pub fn iter_ready(&self) -> impl Iterator<Item = &PendingMessage> {
        let entries = self.messages.iter();
        entries.map_while(|(key, message)| matches!(key.0, Stage::Ready { .. }).then_some(message))
    }

    pub fn pop_ready(&mut self) -> Option<PendingMessage> {
        let key @ (Stage::Ready { round }, _) = *self.messages.first_key_value()?.0 else {
            return None;
        };
        self.current_round = round;
        self.remove(key)
    }

    /// Makes the messages ready that are due in `current_slot`, and drops those that waited too long.
    pub fn advance_to(&mut self, current_slot: Slot) {
        self.current_slot = current_slot;
        self.release_range(Dependency::Slot(0), Dependency::Slot(current_slot));
        let entries = self.senders.values().flat_map(|sender| &sender.stages);
        let expired_keys: Vec<_> = entries
            .filter(|(_, (_, entry_slot))| entry_slot.abs_diff(current_slot) > MAX_WAIT_SLOTS)
            .map(|(number, (stage, _))| (*stage, *number))
            .collect();
        expired_keys.into_iter().for_each(|key| drop(self.remove(key)));
        metrics::gauge!("cassowary_pending_message_bytes").set(self.byte_count as f64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_message(sender: u8, length: usize) -> PendingMessage {
        let source = Source::Gossip(PeerId(Root::repeat_byte(sender)));
        PendingMessage {
            topic: Topic::Payload,
            body: vec![0; length].into(),
            source,
            arrival_slot: 0,
        }
    }

    #[test]
    fn flood_evicts_only_its_sender() {
        let mut queue = PendingQueue::default();
        let root = Root::repeat_byte(9);
        queue.push(Dependency::Block(root), create_message(1, 100), 0);
        for index in 0..100 {
            queue.push(Dependency::Block(Root::ZERO), create_message(2, (1 << 20) + index), 0);
            queue.release_for_block(Root::ZERO);
            let held_bytes: usize = queue.messages.values().map(|it| it.body.len()).sum();
            assert!(held_bytes <= queue.byte_count && queue.byte_count <= MAX_PENDING_BYTES);
        }
        assert_eq!(queue.iter_for_block(root).count(), 1);
    }

    #[test]
    fn future_message_blocks_no_due_message() {
        let mut queue = PendingQueue::default();
        queue.push(Dependency::Slot(7), create_message(1, 7), 5);
        queue.push(Dependency::Slot(6), create_message(1, 6), 5);
        queue.push(Dependency::Block(Root::ZERO), create_message(1, 1), 5);
        for (slot, expected_length) in [(6, 6), (8, 7)] {
            queue.advance_to(slot);
            assert_eq!(queue.pop_ready().unwrap().body.len(), expected_length);
            assert!(queue.pop_ready().is_none());
        }
        assert_eq!(queue.byte_count, 0);
    }
}
