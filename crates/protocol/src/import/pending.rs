//! Messages that wait for a block or for their slot.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cassowary_types::memory::PoolLimit;
use cassowary_types::p2p::Topic;
use cassowary_types::{Root, Slot};

use super::{Dependency, Source};

/// Bytes of the messages that wait for a block or for their slot.
pub const MAX_PENDING_BYTES: usize = 24 * 1024 * 1024;
/// The largest payload always fits.
const PENDING_POOL: PoolLimit =
    PoolLimit { guaranteed_bytes: 12 * 1024 * 1024, max_bytes: MAX_PENDING_BYTES };
/// Charged for each message beside its body, which also bounds the message count.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;
/// A message waits this many slots at most. Status exchange fetches it again if it matters.
const MAX_WAIT_SLOTS: u64 = 2;

#[derive(Debug)]
pub struct PendingMessage {
    pub topic: Topic,
    pub body: Bytes,
    pub source: Source,
}

/// The sender's usage and its messages in order of arrival, with the slot of arrival.
#[derive(Default)]
struct SenderQueue {
    byte_count: usize,
    keys: BTreeMap<u64, (Dependency, Slot)>,
}

#[derive(Default)]
pub struct PendingQueue {
    messages: BTreeMap<(Dependency, u64), PendingMessage>,
    senders: BTreeMap<Source, SenderQueue>,
    next_sequence_number: u64,
    byte_count: usize,
}

impl PendingQueue {
    /// Adds `message`. Over the limit, the sender with the most bytes loses its oldest messages.
    pub fn push(&mut self, dependency: Dependency, message: PendingMessage, current_slot: Slot) {
        if matches!(dependency, Dependency::Slot(slot) if slot > current_slot + MAX_WAIT_SLOTS) {
            return;
        }
        let sequence_number = self.next_sequence_number;
        self.next_sequence_number += 1;
        let byte_count = message.body.len() + MESSAGE_OVERHEAD_BYTES;
        let sender = self.senders.entry(message.source).or_default();
        sender.keys.insert(sequence_number, (dependency, current_slot));
        sender.byte_count += byte_count;
        let limit = PENDING_POOL.get_limit(self.byte_count, byte_count);
        self.byte_count += byte_count;
        self.messages.insert((dependency, sequence_number), message);

        while self.byte_count > limit {
            let largest = self.senders.values().max_by_key(|sender| sender.byte_count);
            let Some((number, (dependency, _))) =
                largest.and_then(|sender| sender.keys.first_key_value())
            else {
                break;
            };
            self.remove((*dependency, *number));
            metrics::counter!("cassowary_pending_messages_dropped_total").increment(1);
        }
        // A slice of a response would keep the whole response in memory. It is copied after the
        // eviction, so that the copy fits within the limit.
        if let Some(message) = self.messages.get_mut(&(dependency, sequence_number)) {
            message.body = Bytes::copy_from_slice(&message.body);
        }
    }

    fn remove(&mut self, key: (Dependency, u64)) -> Option<PendingMessage> {
        let message = self.messages.remove(&key)?;
        let byte_count = message.body.len() + MESSAGE_OVERHEAD_BYTES;
        self.byte_count -= byte_count;
        let sender = self.senders.get_mut(&message.source)?;
        sender.byte_count -= byte_count;
        sender.keys.remove(&key.1);
        if sender.keys.is_empty() {
            self.senders.remove(&message.source);
        }
        Some(message)
    }

    fn take_range(&mut self, first: Dependency, last: Dependency) -> Vec<PendingMessage> {
        let keys: Vec<_> =
            self.messages.range((first, 0)..=(last, u64::MAX)).map(|entry| *entry.0).collect();
        keys.into_iter().filter_map(|key| self.remove(key)).collect()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn iter_for_block(&self, root: Root) -> impl Iterator<Item = &PendingMessage> {
        let dependency = Dependency::Block(root);
        self.messages.range((dependency, 0)..=(dependency, u64::MAX)).map(|(_, message)| message)
    }

    pub fn take_for_block(&mut self, root: Root) -> Vec<PendingMessage> {
        self.take_range(Dependency::Block(root), Dependency::Block(root))
    }

    /// Returns the messages that are due in `current_slot`, and drops those that waited too long.
    pub fn advance_to(&mut self, current_slot: Slot) -> Vec<PendingMessage> {
        let due_messages = self.take_range(Dependency::Slot(0), Dependency::Slot(current_slot));
        let entries = self.senders.values().flat_map(|sender| &sender.keys);
        let expired_keys: BTreeSet<_> = entries
            .filter(|(_, (_, arrival_slot))| arrival_slot.abs_diff(current_slot) > MAX_WAIT_SLOTS)
            .map(|(number, (dependency, _))| (*dependency, *number))
            .collect();
        expired_keys.into_iter().for_each(|key| drop(self.remove(key)));
        metrics::gauge!("cassowary_pending_message_bytes").set(self.byte_count as f64);
        due_messages
    }
}

#[cfg(test)]
mod tests {
    use cassowary_types::p2p::PeerId;

    use super::*;

    fn create_message(sender: u8, length: usize) -> PendingMessage {
        let source = Source::Gossip(PeerId(Root::repeat_byte(sender)));
        PendingMessage { topic: Topic::Payload, body: vec![0; length].into(), source }
    }

    #[test]
    fn flood_evicts_only_its_sender() {
        let mut queue = PendingQueue::default();
        let root = Root::repeat_byte(9);
        queue.push(Dependency::Block(root), create_message(1, 100), 0);
        for _ in 0..100 {
            queue.push(Dependency::Block(Root::ZERO), create_message(2, 1 << 20), 0);
            assert!(queue.byte_count <= MAX_PENDING_BYTES);
        }
        assert_eq!(queue.take_for_block(root).len(), 1);
    }

    #[test]
    fn future_message_blocks_no_due_message() {
        let mut queue = PendingQueue::default();
        queue.push(Dependency::Slot(7), create_message(1, 7), 5);
        queue.push(Dependency::Slot(6), create_message(1, 6), 5);
        queue.push(Dependency::Block(Root::ZERO), create_message(1, 1), 5);
        assert_eq!(queue.advance_to(6)[0].body.len(), 6);
        assert_eq!(queue.advance_to(8)[0].body.len(), 7);
        assert_eq!(queue.byte_count, 0);
    }
}
