//! Admits connections and evicts peers.

use std::net::SocketAddr;
use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::{HistoryCoverage, PeerId};
use metrics::counter;

use super::{Hello, HelloReply, Peer, PeerManager, PeerRecord};
use crate::Direction;
use crate::limits::*;

/// Two connections in opposite directions within this time count as a simultaneous dial.
const SIMULTANEOUS_DIAL_WINDOW: Duration = Duration::from_secs(2);

/// A reason to admit a peer into a full table. Each has its own slots, so that a mass join
/// cannot keep a partition from healing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Priority {
    Reconnect,
    Subnet,
    /// The peer has no anchor yet, and only holders may have the state that it needs.
    Checkpoint,
    History,
    /// The peer runs on this host.
    Colocated,
}

impl PeerManager {
    /// Decides on a connection that `peer` dialled. A refusal still lists other nodes.
    pub fn handle_inbound_hello(
        &mut self,
        peer: PeerId,
        remote_address: SocketAddr,
        hello: &Hello,
        now: Timestamp,
    ) -> HelloReply {
        if self.is_banned(peer) || peer == self.config.local_peer {
            return HelloReply { record: self.record, is_accepted: false, records: Vec::new() };
        }
        let record = self.store_own_record(peer, remote_address, hello.record, now);
        let priority = self.select_inbound_priority(peer, remote_address, hello, now);
        let has_capacity = self.is_connected(peer)
            || match priority {
                Some(_) => self.peers.len() < self.config.max_peer_count + RESERVED_PEER_COUNT,
                None => {
                    let selected_count = self.count_selected_peers();
                    let missing_count = self.get_selected_target().saturating_sub(selected_count);
                    self.peers.len() + missing_count < self.config.max_peer_count
                }
            };
        let is_accepted = has_capacity
            && self.admit_peer(record, remote_address, Direction::Inbound, false, priority, now);
        if !is_accepted {
            counter!("cassowary_peer_refusals_total").increment(1);
        }
        self.create_reply(hello, remote_address.ip(), is_accepted)
    }

    fn select_inbound_priority(
        &self,
        peer: PeerId,
        remote_address: SocketAddr,
        hello: &Hello,
        now: Timestamp,
    ) -> Option<Priority> {
        // The other conditions are the peer's own claims; this one is not, so it has no limit.
        if self.lost_peers.iter().any(|lost| lost.peer == peer) {
            return Some(Priority::Reconnect);
        }
        let has_history = self.record.get_history() != HistoryCoverage::Recent;
        let is_complete = self.record.get_history() == HistoryCoverage::Complete;
        let is_colocated = |address: SocketAddr| Some(address.ip().to_canonical()) == self.local_ip;
        let colocated_count =
            self.peers.values().filter(|it| is_colocated(it.remote_address)).count();
        let has_free_slot = |priority| {
            // This node's own search for history must not close it to the searches of others.
            let is_holder = |state: &&Peer| {
                self.get_priority(state, now) == Some(priority)
                    && (priority != Priority::History || state.direction == Direction::Inbound)
            };
            let slot_count = match priority {
                Priority::Checkpoint => self.config.max_peer_count / 2,
                Priority::History if hello.record.get_history() == HistoryCoverage::Complete => {
                    COMPLETE_HISTORY_PEER_COUNT
                }
                _ => RESERVED_PEER_COUNT,
            };
            self.peers.values().filter(is_holder).count() < slot_count
        };
        [
            (Priority::Reconnect, hello.is_reconnecting),
            (Priority::Subnet, hello.needed_subnets & self.record.subnets != 0),
            (Priority::Checkpoint, hello.needs_checkpoint() && is_complete),
            (Priority::History, hello.needs_history && has_history),
            (
                Priority::Colocated,
                is_colocated(remote_address) && colocated_count < COLOCATED_PEER_COUNT,
            ),
        ]
        .into_iter()
        .find(|(priority, is_claimed)| *is_claimed && has_free_slot(*priority))
        .map(|(priority, _)| priority)
    }

    /// Adds the peer of `record` unless it is refused or an existing connection takes precedence.
    pub(super) fn admit_peer(
        &mut self,
        record: PeerRecord,
        remote_address: SocketAddr,
        direction: Direction,
        is_selected: bool,
        priority: Option<Priority>,
        now: Timestamp,
    ) -> bool {
        let peer = record.get_peer();
        // Of two simultaneous dials, both sides keep the lower identity's. In any other case the
        // dialer believes that the existing connection is dead, so the new one replaces it.
        let is_dialer_lower = (direction == Direction::Outbound) == (self.config.local_peer < peer);
        let is_duplicate = self.peers.get(&peer).is_some_and(|existing| {
            let is_recent = now < existing.connected_at + SIMULTANEOUS_DIAL_WINDOW;
            is_recent && existing.direction != direction && !is_dialer_lower
        });
        if is_duplicate || self.is_refused(peer) {
            return false;
        }
        let is_selected = is_selected
            || self.peers.get(&peer).is_some_and(|existing| existing.is_selected)
            || self.lost_peers.iter().any(|lost| lost.peer == peer && lost.is_selected);
        self.lost_peers.retain(|lost| lost.peer != peer);
        let state = Peer {
            record,
            remote_address,
            direction,
            is_selected,
            connected_at: now,
            liveness: super::Liveness::new(now),
            score: self.peers.get(&peer).map_or(0, |existing| existing.score),
            is_protected: false,
            priority,
            // The local record may have changed since the dial's hello.
            is_record_outdated: direction == Direction::Outbound,
        };
        self.peers.insert(peer, state);
        self.evict_excess_peers(now);
        self.is_connected(peer)
    }

    pub(super) fn get_priority(&self, peer: &Peer, now: Timestamp) -> Option<Priority> {
        let duration = match peer.priority? {
            Priority::Checkpoint => CHECKPOINT_PRIORITY_DURATION,
            Priority::History if self.record.get_history() != HistoryCoverage::Complete => {
                SEARCH_PRIORITY_DURATION
            }
            _ => self.config.slot_duration * PRIORITY_SLOTS,
        };
        peer.priority.filter(|_| now < peer.connected_at + duration)
    }

    /// Returns the number of peers that this node selects itself, which resists an eclipse.
    pub(super) fn get_selected_target(&self) -> usize {
        self.config.target_peer_count / 2
    }

    pub(super) fn count_selected_peers(&self) -> usize {
        self.peers.values().filter(|peer| peer.is_selected).count()
    }

    /// Evicts down to `max_peer_count`, and exempt peers only beyond the reserved slots.
    pub(super) fn evict_excess_peers(&mut self, now: Timestamp) {
        while self.peers.len() > self.config.max_peer_count {
            let scarce_subnets = self.get_subnets_below(SUBNET_PEER_COUNT + 1);
            let are_selected_scarce = self.count_selected_peers() <= self.get_selected_target();
            let is_over_reserve =
                self.peers.len() > self.config.max_peer_count + RESERVED_PEER_COUNT;
            let ranks = self.peers.iter().map(|(peer, state)| {
                let is_exempt = state.is_protected
                    || self.get_priority(state, now).is_some()
                    || (are_selected_scarce && state.is_selected);
                let is_on_scarce_subnet = state.record.subnets & scarce_subnets != 0;
                // A link that healed a partition may be the only one between the two sides.
                let is_repaired = state.priority == Some(Priority::Reconnect) && state.score >= 0;
                // Of equal scores, the older peer has had more time to earn a higher one.
                (
                    is_exempt,
                    is_on_scarce_subnet,
                    is_repaired,
                    state.score,
                    state.connected_at,
                    *peer,
                )
            });
            match ranks.min() {
                Some((is_exempt, .., peer)) if !is_exempt || is_over_reserve => {
                    self.disconnect_peer(peer, "evicted", 2, now);
                }
                _ => break,
            }
        }
    }
}
