//! The recently seen messages.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use cassowary_types::Timestamp;
use cassowary_types::p2p::Topic;

use smallvec::SmallVec;

use super::peers::PeerIndex;
use super::wire::ContentId;
use crate::limits::{MAX_CACHED_MESSAGE_BYTES, MAX_CACHED_MESSAGES};

pub(super) struct Message {
    pub topic: Topic,
    /// Empty until the message is accepted.
    pub body: Bytes,
    pub is_accepted: bool,
    /// The peers that sent the message, in order of arrival.
    pub senders: SmallVec<[PeerIndex; 4]>,
    receivers: SmallVec<[PeerIndex; 4]>,
}

impl Message {
    fn new(topic: Topic) -> Self {
        let (body, senders, receivers) = Default::default();
        Self { topic, body, is_accepted: false, senders, receivers }
    }

    pub fn is_held_by(&self, index: PeerIndex) -> bool {
        self.senders.contains(&index) || self.receivers.contains(&index)
    }

    pub fn iter_holders(&self) -> impl Iterator<Item = PeerIndex> {
        self.senders.iter().chain(&self.receivers).copied()
    }

    /// Returns false if the peer already has the message, so that none gets it twice.
    pub fn add_receiver(&mut self, index: PeerIndex) -> bool {
        let is_new = !self.is_held_by(index);
        self.receivers.extend(is_new.then_some(index));
        is_new
    }
}

#[derive(Default)]
pub(super) struct MessageCache {
    messages: HashMap<ContentId, Message>,
    /// Oldest first, with the time of the verdict.
    accepted: VecDeque<(Timestamp, ContentId)>,
    /// Oldest first, with the time of arrival. These are evicted first, because anyone can create
    /// them. An entry stays when its message is accepted, and then evicts nothing.
    received: VecDeque<(Timestamp, ContentId)>,
    byte_count: usize,
}

impl MessageCache {
    pub fn get(&self, id: ContentId) -> Option<&Message> {
        self.messages.get(&id)
    }

    pub fn get_mut(&mut self, id: ContentId) -> Option<&mut Message> {
        self.messages.get_mut(&id)
    }

    /// Returns false for an unknown message, and for a vote that is known only as a contribution.
    pub fn is_flooded(&self, id: ContentId) -> bool {
        self.get(id).is_some_and(|message| message.is_accepted || !message.senders.is_empty())
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// A message that has an entry needs none, and must keep its senders.
    fn reserve_entry(&mut self, id: ContentId) {
        while self.messages.len() >= MAX_CACHED_MESSAGES && !self.messages.contains_key(&id) {
            match self.received.is_empty() {
                true => self.remove_oldest_accepted(),
                false => self.remove_oldest_received(),
            }
        }
    }

    /// Remembers a message that awaits its verdict, or a contribution.
    pub fn insert_unvalidated(
        &mut self,
        id: ContentId,
        topic: Topic,
        now: Timestamp,
    ) -> &mut Message {
        if self.received.len() >= MAX_CACHED_MESSAGES {
            self.remove_oldest_received();
        }
        self.reserve_entry(id);
        self.received.push_back((now, id));
        self.messages.entry(id).or_insert_with(|| Message::new(topic))
    }

    pub fn insert_accepted(
        &mut self,
        id: ContentId,
        topic: Topic,
        body: Bytes,
        now: Timestamp,
    ) -> &mut Message {
        while self.byte_count > MAX_CACHED_MESSAGE_BYTES {
            self.remove_oldest_accepted();
        }
        self.reserve_entry(id);
        let message = self.messages.entry(id).or_insert_with(|| Message::new(topic));
        if !std::mem::replace(&mut message.is_accepted, true) {
            self.accepted.push_back((now, id));
            self.byte_count += body.len();
            message.body = body;
        }
        message
    }

    /// Yields the messages that were accepted at or after `time`.
    pub fn iter_accepted(&self, time: Timestamp) -> impl Iterator<Item = (ContentId, &Message)> {
        let entries = self.accepted.range(self.accepted.partition_point(|entry| entry.0 < time)..);
        entries.filter_map(|(_, id)| Some((*id, self.messages.get(id)?)))
    }

    pub fn remove_before(&mut self, time: Timestamp) {
        while self.accepted.front().is_some_and(|entry| entry.0 < time) {
            self.remove_oldest_accepted();
        }
        while self.received.front().is_some_and(|entry| entry.0 < time) {
            self.remove_oldest_received();
        }
    }

    fn remove_oldest_accepted(&mut self) {
        let message = self.accepted.pop_front().and_then(|(_, id)| self.messages.remove(&id));
        self.byte_count -= message.map_or(0, |message| message.body.len());
    }

    fn remove_oldest_received(&mut self) {
        if let Some((_, id)) = self.received.pop_front() {
            self.remove_unvalidated(id);
        }
    }

    pub fn remove_unvalidated(&mut self, id: ContentId) {
        if let Entry::Occupied(entry) = self.messages.entry(id)
            && !entry.get().is_accepted
        {
            entry.remove();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepted_message_keeps_its_senders_in_a_full_cache() {
        let (mut cache, now) = (MessageCache::default(), Timestamp::default());
        for id in 1..=MAX_CACHED_MESSAGES {
            cache.insert_accepted(id as ContentId, Topic::Operation, Bytes::new(), now);
        }
        cache.insert_unvalidated(0, Topic::PayloadHeader, now).senders.push(7);
        let header = cache.insert_accepted(0, Topic::PayloadHeader, Bytes::new(), now);
        assert_eq!(header.senders[..], [7]);
        assert_eq!(cache.messages.len(), MAX_CACHED_MESSAGES);
    }
}
