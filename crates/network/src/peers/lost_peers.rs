//! Peers whose connection failed, and the peers that are stored for the next start.
//!
//! Lost peers are the only way back after a partition in which both sides have enough peers. A
//! restart loses every connection, so stored peers begin as lost ones.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::PeerId;

use super::limits::*;
use super::search::Need;
use super::{Connection, DialTarget, PeerAction, PeerManager};
use crate::Direction;

const FIBONACCI_HASH_FACTOR: u8 = 159;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredPeer {
    pub peer: PeerId,
    pub address: SocketAddr,
    /// This node picked the peer at random.
    pub is_random: bool,
}

#[derive(Clone, Copy)]
pub(super) struct LostPeer {
    peer: PeerId,
    /// `None` if the peer cannot be dialled.
    address: Option<SocketAddr>,
    pub need: Option<Need>,
    /// The connection timed out, as in a partition, and was not closed by the peer.
    is_timed_out: bool,
    pub first_connected_at: Timestamp,
    dialled_at: Timestamp,
}

impl LostPeer {
    fn new(connection: &Connection, is_timed_out: bool) -> Self {
        let Connection { record, remote_address, need, first_connected_at, .. } = *connection;
        let address = match connection.direction {
            Direction::Outbound => Some(remote_address),
            Direction::Inbound => {
                record.iter_addresses().min_by_key(|it| it.is_ipv6() != remote_address.is_ipv6())
            }
        };
        Self {
            peer: record.get_peer(),
            address,
            need,
            is_timed_out,
            first_connected_at,
            dialled_at: Timestamp::ZERO,
        }
    }

    /// A partition makes all nodes lose their peers at once, so each pair of identities has its own phase.
    fn is_slow_redial_due(&self, local_peer: PeerId, interval: Duration, now: Timestamp) -> bool {
        let ([.., local_byte], [.., remote_byte]) = (local_peer.0.0, self.peer.0.0);
        let phase = remote_byte.wrapping_mul(FIBONACCI_HASH_FACTOR).wrapping_add(local_byte);
        let get_interval_index = |time: Timestamp| {
            (time + interval * phase.into() / 256).as_nanos() / interval.as_nanos()
        };
        get_interval_index(now) > get_interval_index(self.dialled_at)
    }

    /// The classes share the list and the redials equally. Neither churn on this side of a partition
    /// nor identities that connect and go silent can thus displace the random peers on the other.
    fn get_class_index(&self) -> usize {
        match (self.is_timed_out, self.need) {
            (true, Some(Need::Random)) => 0,
            (true, _) => 1,
            (false, _) => 2,
        }
    }
}

/// Takes `peers` from their classes in turn, and keeps the order within each class.
fn interleave_classes(peers: impl Iterator<Item = LostPeer>) -> impl Iterator<Item = LostPeer> {
    let mut counts = [0; 3];
    let mut ranked_peers = Vec::from_iter(peers.map(|lost| {
        let class_index = lost.get_class_index();
        counts[class_index] += 1;
        ((counts[class_index], class_index), lost)
    }));
    ranked_peers.sort_unstable_by_key(|(rank, _)| *rank);
    ranked_peers.into_iter().map(|(_, lost)| lost)
}

/// The newest comes first.
pub(super) struct LostPeers(VecDeque<LostPeer>);

impl LostPeers {
    pub fn from_stored(stored_peers: &[StoredPeer]) -> Self {
        let convert = |stored: &StoredPeer| LostPeer {
            peer: stored.peer,
            address: Some(stored.address),
            need: stored.is_random.then_some(Need::Random),
            is_timed_out: true,
            first_connected_at: Timestamp::ZERO,
            dialled_at: Timestamp::ZERO,
        };
        Self(stored_peers.iter().take(MAX_LOST_PEERS).map(convert).collect())
    }

    pub fn iter(&self) -> impl Iterator<Item = LostPeer> {
        self.0.iter().copied()
    }

    pub fn get(&self, peer: PeerId) -> Option<&LostPeer> {
        self.0.iter().find(|lost| lost.peer == peer)
    }

    pub fn contains_address(&self, address: SocketAddr) -> bool {
        self.iter().any(|lost| lost.address == Some(address))
    }

    pub fn remove(&mut self, peer: PeerId) {
        self.0.retain(|lost| lost.peer != peer);
    }

    fn record_dial(&mut self, peer: PeerId, now: Timestamp) {
        self.0.iter_mut().filter(|lost| lost.peer == peer).for_each(|lost| lost.dialled_at = now);
    }

    fn insert(&mut self, lost: LostPeer) {
        self.0.push_front(lost);
        let excess_peer = interleave_classes(self.iter()).nth(MAX_LOST_PEERS);
        if let Some(lost) = excess_peer {
            self.remove(lost.peer);
        }
    }
}

impl PeerManager {
    /// Reports that the connection to `peer` closed without a `PeerAction::Disconnect`.
    pub fn handle_disconnect(&mut self, peer: PeerId, now: Timestamp) {
        self.lose_peer(peer, false, now);
    }

    /// Is `handle_disconnect` for a connection whose packets went unacknowledged.
    pub fn handle_connection_timeout(&mut self, peer: PeerId, now: Timestamp) {
        self.lose_peer(peer, true, now);
    }

    fn lose_peer(&mut self, peer: PeerId, is_timed_out: bool, now: Timestamp) {
        self.transfers.remove(&peer);
        let cause = if is_timed_out { "idle_timeout" } else { "closed" };
        let Some(connection) = self.remove_connection(peer, cause, now) else { return };
        self.lost_peers.insert(LostPeer::new(&connection, is_timed_out));
        self.lose_boot_node(peer);
        if self.connections.is_empty() {
            self.reset_boot_queries();
        }
    }

    /// Returns whether a node with ample peers has regained a random peer within the last slot. That
    /// link brings the other side's chain, so further handshakes would only add to the heal's load.
    fn is_repair_paused(&self, now: Timestamp) -> bool {
        let is_new_repair = |it: &Connection| {
            let is_new = now < it.connected_at + self.config.slot_duration;
            is_new && it.is_repair && it.need == Some(Need::Random)
        };
        self.count_regular_peers() > self.config.target_peer_count
            && self.connections.values().any(is_new_repair)
    }

    /// Dials each lost peer without end. The first `MAX_REDIALLED_PEERS` share about ten dials a slot,
    /// so a heal is noticed within a fraction of a slot. They may all be dead, so the others get a dial
    /// in each slot too, or in `SLOW_REDIAL_SLOTS` if this side has enough nodes to share that work.
    pub(super) fn redial_lost_peers(&mut self, now: Timestamp) {
        if self.is_repair_paused(now) {
            return;
        }
        let dialable_peers = self.lost_peers.iter().filter(|lost| lost.address.is_some());
        let lost_peers = Vec::from_iter(interleave_classes(dialable_peers));
        let interval = self.config.slot_duration / MAX_REDIALLED_PEERS as u32;
        let max_delay = interval * lost_peers.len().min(MAX_REDIALLED_PEERS) as u32;
        let max_delay = max_delay.max(self.config.slot_duration / 3);
        let needs_peers = self.count_regular_peers() < self.config.target_peer_count;
        let slow_interval = self.config.slot_duration * SLOW_REDIAL_SLOTS;
        for (rank, lost) in lost_peers.into_iter().enumerate() {
            let state = self.known_peers.get_or_insert(lost.peer);
            if let Some(address) = lost.address
                && (rank < MAX_REDIALLED_PEERS
                    || needs_peers
                    || lost.is_slow_redial_due(self.config.local_peer, slow_interval, now))
                && state.backoff.is_due(now)
                && !self.dials.contains_key(&address)
            {
                // The delay runs from the start of the dial, whose timeout is part of it.
                state.backoff.record_failure(interval..=max_delay, now, &mut self.random);
                self.lost_peers.record_dial(lost.peer, now);
                self.start_dial(
                    DialTarget { address, peer: Some(lost.peer) },
                    lost.need,
                    true,
                    now,
                );
            }
        }
    }

    /// Stores the lost and the connected peers if they have changed, at most once a slot.
    pub(super) fn store_peers(&mut self, now: Timestamp) {
        if now < self.next_store_at {
            return;
        }
        let convert = |lost: LostPeer| {
            let is_random = lost.need == Some(Need::Random);
            Some(StoredPeer { peer: lost.peer, address: lost.address?, is_random })
        };
        let connections = self.connections.values().map(|it| LostPeer::new(it, true));
        let connected_peers = interleave_classes(connections).filter_map(convert);
        let lost_peers = interleave_classes(self.lost_peers.iter()).filter_map(convert);
        let peers =
            connected_peers.take(MAX_LOST_PEERS - 2 * MAX_REDIALLED_PEERS).chain(lost_peers);
        let peers = Vec::from_iter(peers.take(MAX_LOST_PEERS));
        let stored_peers = &mut self.config.stored_peers;
        if !peers.is_empty() {
            self.next_store_at = now + self.config.slot_duration;
        }
        if peers.len() != stored_peers.len() || peers.iter().any(|it| !stored_peers.contains(it)) {
            stored_peers.clone_from(&peers);
            self.actions.push_back(PeerAction::StorePeers(peers));
        }
    }
}
