//! Connections that only carry requests for history.
//!
//! Reads of old segments connect to many nodes for a few seconds each. Such a connection has no slot in the peer
//! table, takes no part in the relay and is not redialled, so it cannot change how the live chain spreads. A regular
//! connection between the same nodes replaces it.

use cassowary_types::Timestamp;
use cassowary_types::p2p::PeerId;

use super::limits::*;
use super::{PeerAction, PeerManager, PeerRecord};
use crate::Direction;

pub(super) struct Transfer {
    record: PeerRecord,
    direction: Direction,
    connected_at: Timestamp,
    /// The last request or response.
    active_at: Timestamp,
}

impl PeerManager {
    /// Returns whether `peer` has a regular or a transfer connection.
    pub fn has_connection(&self, peer: PeerId) -> bool {
        self.is_connected(peer) || self.transfers.contains_key(&peer)
    }

    /// Returns the record that `peer` has sent on its connection.
    pub fn get_connected_record(&self, peer: PeerId) -> Option<PeerRecord> {
        let record = self.connections.get(&peer).map(|it| it.record);
        record.or_else(|| Some(self.transfers.get(&peer)?.record))
    }

    /// Reports a request or a response, which keeps a transfer connection open.
    pub fn record_transfer_activity(&mut self, peer: PeerId, now: Timestamp) {
        if let Some(transfer) = self.transfers.get_mut(&peer) {
            transfer.active_at = now;
        }
    }

    /// At the limit of its direction, the connection replaces another. A dialer closes the one that it has used least
    /// recently. A listener closes the oldest, since any peer can keep a connection active.
    pub(super) fn admit_transfer(
        &mut self,
        record: PeerRecord,
        direction: Direction,
        now: Timestamp,
    ) -> bool {
        let peer = record.get_peer();
        if self.is_refused(peer, now) || self.is_connected(peer) {
            return false;
        }
        let others =
            self.transfers.iter().filter(|(id, it)| **id != peer && it.direction == direction);
        let others = others.map(|(id, it)| match direction {
            Direction::Outbound => (it.active_at, *id),
            Direction::Inbound => (it.connected_at + MIN_TRANSFER_DURATION, *id),
        });
        if others.clone().count() >= MAX_TRANSFERS_PER_DIRECTION {
            let Some((_, evicted)) = others.min().filter(|(time, _)| *time <= now) else {
                return false;
            };
            self.close_transfer(evicted);
        }
        self.restore_reputation(peer, now);
        self.known_peers.get_or_insert(peer).backoff.reset();
        self.transfers
            .insert(peer, Transfer { record, direction, connected_at: now, active_at: now });
        true
    }

    pub(super) fn close_transfer(&mut self, peer: PeerId) {
        if self.transfers.remove(&peer).is_some() {
            self.actions.push_back(PeerAction::Disconnect(peer));
        }
    }

    pub(super) fn close_idle_transfers(&mut self, now: Timestamp) {
        let idle_transfers =
            self.transfers.iter().filter(|(_, it)| now >= it.active_at + TRANSFER_IDLE_TIMEOUT);
        for peer in Vec::from_iter(idle_transfers.map(|(peer, _)| *peer)) {
            self.close_transfer(peer);
        }
    }
}
