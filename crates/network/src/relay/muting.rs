//! Unsubscribes from a peer whose gossip the validator keeps ignoring. See `journal/flood-cost.md`.
//!
//! A *muted* peer stays connected, so sync still fetches from it, and muting an honest one costs little.

use std::time::Duration;

use cassowary_types::p2p::{PeerId, Topic};
use cassowary_types::{Backoff, Timestamp};

use super::{Frame, Relay};

/// The cost of ignored messages that a peer may cause in each slot, and at once. The unit is an
/// aggregate, which takes about 30 µs. Neither the relays of a flood nor the providers of a node that is
/// behind reach it, but in a heal.
const WASTE_PER_SLOT: u32 = 512;
const MAX_WASTE_SLOTS: u32 = 4;
/// The range of the backoff for which a peer is muted.
const MUTE_SLOTS: [u32; 2] = [2, 64];
/// Each of these bytes counts as a message against the rate limit of a muted peer.
const MUTED_BYTES_PER_MESSAGE: usize = 4;

/// The other topics have limits for each signer, and honest peers relay thousands of their messages.
fn get_waste(topic: Topic) -> u32 {
    match topic {
        Topic::Block => 64,
        Topic::PayloadHeader | Topic::Seal | Topic::ProposerSlashing | Topic::AttesterSlashing => 8,
        Topic::Aggregate => 1,
        _ => 0,
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Muting {
    /// The time by which `WASTE_PER_SLOT` has paid for the peer's ignored messages.
    paid_at: Timestamp,
    backoff: Backoff,
}

impl Muting {
    pub fn is_muted(&self, now: Timestamp) -> bool {
        !self.backoff.is_due(now)
    }
}

impl Relay {
    fn get_mute_durations(&self) -> [Duration; 2] {
        MUTE_SLOTS.map(|slot_count| self.config.slot_duration * slot_count)
    }

    pub fn is_muted(&self, id: PeerId, now: Timestamp) -> bool {
        self.peer_indices.get(&id).is_some_and(|index| self.peers[index].muting.is_muted(now))
    }

    /// Charges `id` for an ignored message of `topic`, and mutes it beyond its allowance.
    pub(super) fn record_waste(&mut self, id: PeerId, topic: Topic, now: Timestamp) {
        let (slot_duration, [_, max_duration]) =
            (self.config.slot_duration, self.get_mute_durations());
        let Some(peer) = self.peer_indices.get(&id).and_then(|it| self.peers.get_mut(it)) else {
            return;
        };
        let paid_at = &mut peer.muting.paid_at;
        *paid_at = now.max(*paid_at) + slot_duration * get_waste(topic) / WASTE_PER_SLOT;
        if *paid_at > now + slot_duration * MAX_WASTE_SLOTS {
            tracing::debug!(peer = %id, "muting a peer whose messages are ignored");
            metrics::counter!("cassowary_relay_muted_peers_total").increment(1);
            self.flood_ends_at = now + max_duration;
            self.mute_peer(id, now);
        }
    }

    /// Call it for a new connection that the peer has dialled, unless it repairs a lost one. A flooder would
    /// otherwise get a new allowance with each identity.
    pub fn mute_during_flood(&mut self, id: PeerId, now: Timestamp) {
        if now < self.flood_ends_at {
            self.mute_peer(id, now);
        }
    }

    fn mute_peer(&mut self, id: PeerId, now: Timestamp) {
        let [min_duration, max_duration] = self.get_mute_durations();
        let peer = self.peer_indices.get(&id).and_then(|it| self.peers.get_mut(it));
        if let Some(Muting { backoff, .. }) =
            peer.map(|peer| &mut peer.muting).filter(|it| !it.is_muted(now))
        {
            if now > backoff.get_retry_time() + max_duration {
                backoff.reset();
            }
            backoff.record_failure(min_duration..=max_duration, now, &mut self.random);
            self.is_selection_due = true;
        }
    }

    /// Returns what `frame`, of `byte_count` bytes, counts as against the rate limit, if it is to be dropped.
    /// A peer that ignores its muting is thus disconnected.
    pub(super) fn drop_if_muted(
        &mut self,
        id: PeerId,
        (frame, byte_count): (&Frame, usize),
        now: Timestamp,
    ) -> Option<usize> {
        use Frame::*;
        let is_gossip = matches!(frame, Messages(_) | Broadcast(..) | Announce(_));
        (is_gossip && self.is_muted(id, now)).then(|| {
            self.flood_ends_at = now + self.get_mute_durations()[1];
            byte_count / MUTED_BYTES_PER_MESSAGE
        })
    }
}
