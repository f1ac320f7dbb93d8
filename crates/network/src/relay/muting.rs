//! Unsubscribes from a peer whose gossip the validator keeps ignoring. See `journal/flood-cost.md`.
//!
//! A *muted* peer stays connected, so sync still fetches from it, and muting an honest one costs little.

use std::time::Duration;

use cassowary_types::p2p::{PeerId, Topic};
use cassowary_types::{Backoff, Timestamp};

use super::wire::{TopicMask, get_topic_mask};
use super::{Frame, Relay};

/// The cost of ignored messages that a peer may cause in each slot, and at once. The unit is an
/// aggregate, which takes about 30 µs. It covers the 8 fork blocks that a node relays in a slot at most, with their headers.
const WASTE_PER_SLOT: u32 = 512;
const MAX_WASTE_SLOTS: u32 = 4;
/// The range of the backoff for which a peer is muted.
const MUTE_SLOTS: [u32; 2] = [2, 64];
/// Each of these bytes counts as a message against the rate limit of a muted peer.
const MUTED_BYTES_PER_MESSAGE: usize = 4;

/// The other topics have limits for each signer, and honest peers relay thousands of their messages.
fn get_waste(topic: Topic) -> u32 {
    match topic {
        Topic::Block => 48,
        Topic::PayloadHeader | Topic::Seal | Topic::ProposerSlashing | Topic::AttesterSlashing => 8,
        Topic::Aggregate => 1,
        _ => 0,
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Muting {
    /// The time by which `WASTE_PER_SLOT` has paid for the peer's ignored messages.
    paid_at: Timestamp,
    topics: TopicMask,
    backoff: Backoff,
}

impl Muting {
    pub fn get_topics(&self, now: Timestamp) -> TopicMask {
        if self.backoff.is_due(now) { 0 } else { self.topics }
    }
}

impl Relay {
    fn get_mute_durations(&self) -> [Duration; 2] {
        MUTE_SLOTS.map(|slot_count| self.config.slot_duration * slot_count)
    }

    fn find_muting(&mut self, id: PeerId) -> Option<&mut Muting> {
        Some(&mut self.peers.get_mut(self.peer_indices.get(&id)?)?.muting)
    }

    pub fn is_muted(&self, id: PeerId, topic: Topic, now: Timestamp) -> bool {
        let peer = self.peer_indices.get(&id).and_then(|index| self.peers.get(index));
        peer.is_some_and(|peer| peer.muting.get_topics(now) & get_topic_mask(topic) != 0)
    }

    /// Charges `id` for an ignored message of `topic`, and mutes it beyond its allowance.
    pub(super) fn record_waste(&mut self, id: PeerId, topic: Topic, now: Timestamp) {
        let slot_duration = self.config.slot_duration;
        let Some(Muting { paid_at, .. }) = self.find_muting(id) else { return };
        *paid_at = now.max(*paid_at) + slot_duration * get_waste(topic) / WASTE_PER_SLOT;
        if *paid_at > now + slot_duration * MAX_WASTE_SLOTS {
            *paid_at = now;
            tracing::debug!(peer = %id, ?topic, "muting a peer whose messages are ignored");
            metrics::counter!("cassowary_relay_muted_peers_total").increment(1);
            // An overloaded node ignores the aggregates of all its providers, and must still get their blocks.
            if topic == Topic::Aggregate {
                return self.mute_peer(id, get_topic_mask(topic), now);
            }
            self.record_flood(now);
            self.mute_peer(id, TopicMask::MAX, now);
        }
    }

    /// Call it for a new connection that the peer has dialled, unless it repairs a lost one. A flooder would
    /// otherwise get a new allowance with each identity.
    pub fn mute_during_flood(&mut self, id: PeerId, now: Timestamp) {
        if now < self.flood_ends_at {
            self.mute_peer(id, TopicMask::MAX, now);
        }
    }

    fn mute_peer(&mut self, id: PeerId, topics: TopicMask, now: Timestamp) {
        let [min_duration, max_duration] = self.get_mute_durations();
        let peer = self.peer_indices.get(&id).and_then(|index| self.peers.get_mut(index));
        let Some(muting) = peer.map(|peer| &mut peer.muting) else { return };
        muting.topics = muting.get_topics(now) | topics;
        if now > muting.backoff.get_retry_time() + max_duration {
            muting.backoff.reset();
        }
        if muting.backoff.is_due(now) {
            muting.backoff.record_failure(min_duration..=max_duration, now, &mut self.random);
        }
        self.is_selection_due = true;
    }

    /// Removes the muted topics from `frame`, and returns what they count as against the rate limit. A peer
    /// that ignores its muting is thus disconnected.
    pub(super) fn remove_muted_messages(
        &self,
        id: PeerId,
        frame: &mut Frame,
        now: Timestamp,
    ) -> usize {
        let byte_count: usize = match frame {
            Frame::Messages(messages) => {
                let removed = messages.extract_if(.., |(topic, _)| self.is_muted(id, *topic, now));
                removed.map(|(_, body)| body.len()).sum()
            }
            Frame::Broadcast(topic, body) if self.is_muted(id, *topic, now) => {
                let byte_count = body.len();
                *frame = Frame::Messages(Vec::new());
                byte_count
            }
            _ => 0,
        };
        byte_count / MUTED_BYTES_PER_MESSAGE
    }

    /// Reports that a peer has exceeded its rate limit.
    pub fn record_flood(&mut self, now: Timestamp) {
        self.flood_ends_at = now + self.get_mute_durations()[1];
    }
}
