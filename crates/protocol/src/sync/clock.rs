//! Compares this node's clock with the clocks that its peers report.

use std::collections::BTreeMap;

use cassowary_types::Slot;
use cassowary_types::p2p::PeerId;

use super::peer::Peer;

/// Slots by which a peer's clock may be behind. It covers the delay of the status.
const MAX_LAG_SLOTS: Slot = 2;

/// Returns whether most peers that have answered report a later slot. One of them must back that
/// with a signed block, so that peers without a validator's key cannot keep a node from starting.
pub fn is_clock_behind(peers: &BTreeMap<PeerId, Peer>) -> bool {
    let answered = peers.values().filter(|peer| peer.has_answered);
    let mut ahead = answered.clone().filter(|peer| peer.is_clock_ahead);
    2 * ahead.clone().count() > answered.count() && ahead.any(|peer| peer.has_sent_future_block)
}

#[derive(Debug, Default)]
pub struct ClockComparison {
    /// Whether each peer's last status came from a clock that is behind.
    is_lagging: BTreeMap<PeerId, bool>,
    lagging_count: usize,
}

impl ClockComparison {
    pub fn record_slots(&mut self, peer: PeerId, own_slot: Slot, peer_slot: Slot) {
        self.is_lagging.insert(peer, own_slot.saturating_sub(peer_slot) > MAX_LAG_SLOTS);
        self.lagging_count = match self.is_lagging.values().all(|is_lagging| *is_lagging) {
            true => self.lagging_count.max(self.is_lagging.len()),
            false => 0,
        };
    }

    /// The count stays, because losing its peers does not correct a node's clock.
    pub fn remove_peer(&mut self, peer: PeerId) {
        self.is_lagging.remove(&peer);
    }

    /// Returns how many peers are behind, or 0 if any peer is not.
    pub fn get_lagging_count(&self) -> usize {
        self.lagging_count
    }
}
