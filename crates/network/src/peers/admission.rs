//! Admits connections and evicts peers.
//!
//! What a peer claims can get it a *lease*: a short time in one of a few slots beyond
//! `max_peer_count`. A lease evicts nobody. Afterwards the peer stays only if what it has done
//! ranks it above another peer.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::{AdvertisedHistory, PeerId};
use metrics::counter;

use super::limits::*;
use super::reputation::ESTABLISHED_SCORE;
use super::search::Need;
use super::{Connection, Handshake, Hello, HelloReply, PeerManager, PeerRecord};
use crate::Direction;

/// Two connections in opposite directions within this time count as a simultaneous dial.
const SIMULTANEOUS_DIAL_WINDOW: Duration = Duration::from_secs(2);

/// Each purpose has its own slots, so that a mass join cannot keep a partition from healing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// This node had lost the peer.
    Repair,
    /// The peer says that it had lost this node.
    ClaimedRepair,
    Subnet,
    /// The peer has no anchor yet, and only holders may have the state that it needs.
    Checkpoint,
    History,
}

#[derive(Clone, Copy)]
pub(super) struct Lease {
    purpose: Purpose,
    ends_at: Timestamp,
}

/// The fields of a new `Connection`.
pub(super) struct Admission {
    pub record: PeerRecord,
    pub remote_address: SocketAddr,
    pub direction: Direction,
    pub need: Option<Need>,
    pub is_repair: bool,
    pub lease: Option<Lease>,
    pub sent_record: PeerRecord,
}

impl PeerManager {
    /// Decides on a connection that a peer dialled. A refusal still lists other nodes.
    pub fn handle_inbound_hello(
        &mut self,
        handshake: Handshake,
        hello: &Hello,
        now: Timestamp,
    ) -> HelloReply {
        let Handshake { peer, remote_address, .. } = handshake;
        if self.is_banned(peer) || peer == self.config.local_peer {
            let hello = Hello { needs_hints: false, ..hello.clone() };
            return self.create_reply(peer, remote_address, &hello, false);
        }
        self.store_round_trip(handshake);
        let record = self.store_own_record(peer, remote_address, hello.record, now);
        if hello.is_transfer && !self.is_connected(peer) {
            let is_accepted =
                !hello.is_query && self.admit_transfer(record, Direction::Inbound, now);
            self.limit_known_peers();
            let reply = self.create_reply(peer, remote_address, hello, is_accepted);
            return HelloReply { is_transfer: true, ..reply };
        }
        let is_repair = self.lost_peers.get(peer).is_some()
            || (hello.is_reconnecting && self.is_connected(peer));
        let is_complete = self.record.get_history() == AdvertisedHistory::Complete;
        let purposes = [
            (Purpose::Repair, is_repair),
            (Purpose::ClaimedRepair, hello.is_reconnecting),
            (Purpose::Subnet, hello.needed_subnets & self.record.subnets != 0),
            (Purpose::Checkpoint, hello.needs_checkpoint() && is_complete),
            (Purpose::History, hello.needs_history && self.record.has_history()),
        ];
        let lease = self.select_lease(&purposes, Direction::Inbound, &record, now);
        let occupied_count = self.connections.len() + self.count_reserved_slots(now);
        // Other identities can hold all leases. A lost peer then competes with its old rank.
        let has_capacity = self.is_connected(peer)
            || is_repair
            || lease.is_some()
            || occupied_count < self.config.max_peer_count;
        let admission = Admission {
            record,
            remote_address,
            direction: Direction::Inbound,
            need: None,
            is_repair,
            lease,
            sent_record: self.create_record(remote_address),
        };
        let is_accepted = !hello.is_query && has_capacity && self.admit_peer(admission, now);
        if !is_accepted && !hello.is_query {
            counter!("cassowary_peer_refusals_total").increment(1);
        }
        self.limit_known_peers();
        self.create_reply(peer, remote_address, hello, is_accepted)
    }

    /// Returns a lease for the first of `purposes` that applies and has a free slot.
    pub(super) fn select_lease(
        &self,
        purposes: &[(Purpose, bool)],
        direction: Direction,
        record: &PeerRecord,
        now: Timestamp,
    ) -> Option<Lease> {
        let has_free_slot = |purpose| {
            let slot_count = match purpose {
                Purpose::Checkpoint => self.config.max_peer_count / 2,
                Purpose::History
                    if direction == Direction::Inbound
                        && record.get_history() == AdvertisedHistory::Complete =>
                {
                    MAX_COMPLETE_HISTORY_LEASES
                }
                _ => MAX_LEASES_PER_PURPOSE,
            };
            // This node's own search for history must not close it to the searches of others.
            let connections = (self.connections.values())
                .filter(|it| purpose != Purpose::History || it.direction == direction);
            let leases = connections.filter_map(|connection| connection.lease);
            leases.filter(|lease| lease.purpose == purpose).count() < slot_count
        };
        let &(purpose, _) = purposes.iter().find(|(it, applies)| *applies && has_free_slot(*it))?;
        let duration = match purpose {
            Purpose::Checkpoint => CHECKPOINT_LEASE_DURATION,
            Purpose::History if self.record.get_history() != AdvertisedHistory::Complete => {
                BACKFILL_LEASE_DURATION
            }
            _ => self.config.slot_duration * LEASE_SLOTS,
        };
        Some(Lease { purpose, ends_at: now + duration })
    }

    /// Adds the connection unless its peer is refused or an existing connection takes precedence.
    pub(super) fn admit_peer(&mut self, admission: Admission, now: Timestamp) -> bool {
        let Admission { record, remote_address, direction, need, is_repair, lease, sent_record } =
            admission;
        let peer = record.get_peer();
        let existing = self.connections.get_mut(&peer);
        let lost = self.lost_peers.get(peer).map(|it| (it.need, it.first_connected_at));
        let previous = existing.as_ref().map(|it| (it.need, it.first_connected_at)).or(lost);
        let (previous_need, first_connected_at) = previous.unwrap_or((None, now));
        let need = need.max(previous_need);
        // Of two simultaneous dials, both sides keep the lower identity's. In any other case the
        // dialer believes that the existing connection is dead, so the new one replaces it.
        let is_dialer_lower = (direction == Direction::Outbound) == (self.config.local_peer < peer);
        // A new connection does not renew a lease.
        let lease = existing.as_ref().map_or(lease, |existing| existing.lease);
        if let Some(existing) = existing
            && now < existing.connected_at + SIMULTANEOUS_DIAL_WINDOW
            && existing.direction != direction
            && !is_dialer_lower
        {
            existing.need = need;
            return false;
        }
        if self.is_refused(peer, now) {
            return false;
        }
        self.lost_peers.remove(peer);
        self.restore_reputation(peer, now);
        let connection = Connection {
            record,
            remote_address,
            direction,
            need,
            lease,
            is_repair,
            connected_at: now,
            first_connected_at,
            active_at: now,
            is_protected: false,
            is_provider: false,
            is_child: false,
            sent_record,
            next_holder_query_at: now,
        };
        self.transfers.remove(&peer);
        self.connections.insert(peer, connection);
        self.known_peers.get_or_insert(peer).backoff.reset();
        self.evict_excess_peers(now);
        self.is_connected(peer)
    }

    pub(super) fn count_regular_peers(&self) -> usize {
        self.connections.values().filter(|connection| connection.lease.is_none()).count()
    }

    pub(super) fn end_leases(&mut self, now: Timestamp) {
        for connection in self.connections.values_mut() {
            connection.lease.take_if(|lease| now >= lease.ends_at);
        }
        self.evict_excess_peers(now);
    }

    fn evict_excess_peers(&mut self, now: Timestamp) {
        while self.count_regular_peers() > self.config.max_peer_count
            && let Some(peer) = self.find_lowest_ranking_peer()
        {
            self.disconnect_peer(peer, "evicted", self.config.slot_duration * 2, now);
        }
    }

    /// The rank has this node's own choices first, then the peer's conduct. Claims only break ties.
    fn find_lowest_ranking_peer(&self) -> Option<PeerId> {
        let scarce_subnets = self.get_subnets_below(SUBNET_PEER_COUNT + 1);
        let are_random_peers_scarce = self.count_random_peers() <= self.get_random_target();
        let regular_peers = self.connections.iter().filter(|(_, it)| it.lease.is_none());
        let lowest = regular_peers.min_by_key(|(peer, it)| {
            let score = self.known_peers.get(**peer).map_or(0, |state| state.score);
            (
                are_random_peers_scarce && it.need == Some(Need::Random),
                it.is_protected,
                (score >= 0, it.is_provider, score >= ESTABLISHED_SCORE, it.is_child, score),
                it.need.is_some() && it.record.subnets & scarce_subnets != 0,
                // A link that healed a partition may be the only one between the two sides.
                it.connected_at >= it.first_connected_at + self.config.slot_duration,
                Reverse(it.first_connected_at),
            )
        });
        lowest.map(|(peer, _)| *peer)
    }
}
