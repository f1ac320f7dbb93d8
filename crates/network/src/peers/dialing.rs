//! The steps of one dial.

use std::net::SocketAddr;
use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::PeerId;
use metrics::counter;

use super::admission::{Admission, Purpose};
use super::holders::HolderQuery;
use super::limits::*;
use super::search::Need;
use super::{Handshake, Hello, HelloReply, PeerAction, PeerManager};
use crate::Direction;

/// The longest delay before a node that needs a checkpoint dials a full holder again.
const CHECKPOINT_REDIAL_DELAY: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DialTarget {
    pub address: SocketAddr,
    /// The identity that the node must prove. `None` accepts any.
    pub peer: Option<PeerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DialFailure {
    #[error("no UDP packet came back")]
    Timeout,
    #[error("the node belongs to another network or uses another protocol version")]
    OtherNetwork,
    #[error("the node has another identity than expected")]
    OtherIdentity,
    #[error("the address cannot be dialled")]
    InvalidAddress,
    #[error("the node answered, but did not complete the handshake")]
    Closed,
}

pub(super) struct Dial {
    pub target: DialTarget,
    pub need: Option<Need>,
    /// The target is a lost peer or an unreachable boot node.
    pub is_repair: bool,
    pub holder_query: Option<HolderQuery>,
    started_at: Timestamp,
    /// The proven identity, and the hello that it was sent.
    sent_hello: Option<(PeerId, Hello)>,
}

impl PeerManager {
    /// Has no effect while another dial of the same address is in flight.
    pub(super) fn start_dial(
        &mut self,
        target: DialTarget,
        need: Option<Need>,
        is_repair: bool,
        now: Timestamp,
    ) {
        self.dials.entry(target.address).or_insert_with(|| {
            self.actions.push_back(PeerAction::Dial(target));
            Dial { target, need, is_repair, holder_query: None, started_at: now, sent_hello: None }
        });
    }

    /// Returns how long `target` may take to send its first packet. A handshake retransmits at
    /// growing intervals, so a lost peer gets a new dial instead.
    pub fn get_connect_timeout(&self, target: DialTarget) -> Duration {
        let timeout = self.config.slot_duration / 3;
        match self.dials.get(&target.address) {
            _ if self.lost_peers.contains_address(target.address) => {
                timeout.clamp(MIN_RECONNECT_TIMEOUT, MAX_CONNECT_TIMEOUT)
            }
            Some(Dial { need: Some(Need::BootNode), .. }) => {
                timeout.clamp(MIN_CONNECT_TIMEOUT, MAX_CONNECT_TIMEOUT)
            }
            // The search has other candidates, and many addresses are behind a NAT.
            _ => timeout.clamp(MIN_CONNECT_TIMEOUT, MAX_CONNECT_TIMEOUT / 2),
        }
    }

    /// Returns the hello for the node that the dial of `target` has reached, or `None` if that node
    /// is refused or is this one, which ends the dial.
    pub fn create_dial_hello(
        &mut self,
        target: DialTarget,
        handshake: Handshake,
        now: Timestamp,
    ) -> Option<Hello> {
        let (peer, mut hello) = (handshake.peer, self.create_hello(target.address, now));
        if self.is_refused(peer, now) {
            self.dials.remove(&target.address);
            self.lost_peers.remove(peer);
            self.record_boot_contact(target.address, peer, hello.record, now);
            return None;
        }
        let dial = self.dials.get(&target.address)?;
        let mut sent_hellos = self.dials.values().filter_map(|dial| dial.sent_hello.as_ref());
        hello.is_query = self.is_connected(peer)
            || sent_hellos.any(|(other, hello)| *other == peer && !hello.is_query)
            || (dial.need == Some(Need::Near)
                && (handshake.round_trip > MAX_NEAR_ROUND_TRIP || !hello.needs_near_peers));
        hello.is_reconnecting = dial.is_repair || self.lost_peers.get(peer).is_some();
        if let Some(HolderQuery { segment, is_transfer }) = dial.holder_query {
            (hello.needed_segment, hello.is_transfer, hello.needs_history) =
                (Some(segment), is_transfer, true);
        }
        self.dials.get_mut(&target.address)?.sent_hello = Some((peer, hello.clone()));
        Some(hello)
    }

    /// Ends the dial of `target` and returns true if the connection is admitted.
    pub fn handle_dial_reply(
        &mut self,
        target: DialTarget,
        handshake: Handshake,
        reply: &HelloReply,
        now: Timestamp,
    ) -> bool {
        let Some(Dial { need, sent_hello: Some((peer, hello)), .. }) =
            self.dials.remove(&target.address)
        else {
            return false;
        };
        self.store_round_trip(handshake);
        let record = self.store_reply(peer, handshake.remote_address, reply, now);
        if hello.is_transfer && reply.is_transfer {
            let is_admitted = reply.is_accepted
                && !hello.is_query
                && self.admit_transfer(record, Direction::Outbound, now);
            self.limit_known_peers();
            self.continue_holder_searches(now);
            return is_admitted;
        }
        if matches!(need, Some(Need::BootNode | Need::Random)) {
            self.store_observed_ip(reply, target.address);
        }
        let needed_subnets = self.get_subnets_below(SUBNET_PEER_COUNT);
        let purposes = [
            (Purpose::Repair, hello.is_reconnecting),
            (Purpose::Subnet, record.subnets & needed_subnets != 0),
            (
                Purpose::History,
                record.has_history()
                    && (self.search.needs_history(now) || hello.needed_segment.is_some()),
            ),
        ];
        let admission = Admission {
            record,
            remote_address: handshake.remote_address,
            direction: Direction::Outbound,
            need,
            is_repair: hello.is_reconnecting,
            lease: self.select_lease(&purposes, Direction::Outbound, &record, now),
            sent_record: hello.record,
        };
        let is_admitted = reply.is_accepted && !hello.is_query && self.admit_peer(admission, now);
        self.search.record_dial_result(need, is_admitted, &record);
        if !self.is_connected(peer) {
            // A peer that refuses is reachable, so it is no longer lost.
            self.lost_peers.remove(peer);
            self.isolation.record_refusal();
            let mut delay = self.config.slot_duration * 3;
            if record.has_history() && hello.needs_checkpoint() {
                delay = delay.min(CHECKPOINT_REDIAL_DELAY);
            }
            let backoff = &mut self.known_peers.get_or_insert(peer).backoff;
            backoff.reset();
            if !hello.is_query {
                backoff.record_failure(delay..=delay, now, &mut self.random);
            }
        }
        self.record_boot_contact(target.address, peer, hello.record, now);
        self.limit_known_peers();
        self.dial_candidates(now);
        is_admitted
    }

    /// Ends the dial of `target` after a failure to connect, authenticate or exchange hellos.
    pub fn handle_dial_failure(&mut self, target: DialTarget, cause: DialFailure, now: Timestamp) {
        let Some(dial) = self.dials.remove(&target.address) else { return };
        tracing::debug!(address = %target.address, %cause, "dial failed");
        counter!("cassowary_peer_dial_failures_total").increment(1);
        self.isolation.record_failure(cause);
        self.record_boot_failure(target, cause, dial.started_at);
        if let Some(peer) = target.peer.filter(|peer| !self.is_connected(*peer)) {
            if matches!(cause, DialFailure::OtherIdentity | DialFailure::OtherNetwork) {
                self.lost_peers.remove(peer);
            }
            self.record_peer_failure(peer, now);
        }
        // Waiting for the next tick would leave a gap in which a heal goes unnoticed.
        self.redial_lost_peers(now);
    }

    /// Delays the next dial of `peer`, and forgets it after `MAX_DIAL_FAILURES` unless it is lost.
    fn record_peer_failure(&mut self, peer: PeerId, now: Timestamp) {
        let Some(state) = self.known_peers.get_mut(peer) else { return };
        state.has_failed = true;
        if self.lost_peers.get(peer).is_none() {
            let slot = self.config.slot_duration;
            let delays = slot..=slot * MAX_QUERY_INTERVAL_SLOTS;
            state.backoff.record_failure(delays, now, &mut self.random);
            let has_penalty = state.score < 0 || now < state.refused_until;
            if state.backoff.get_failure_count() >= MAX_DIAL_FAILURES && !has_penalty {
                self.known_peers.remove(peer);
            }
        }
    }

    /// Starts a new measurement, unless a connection already has a better one.
    pub(super) fn store_round_trip(&mut self, handshake: Handshake) {
        if !self.is_connected(handshake.peer) {
            self.known_peers.get_or_insert(handshake.peer).round_trip = Some(handshake.round_trip);
        }
    }
}
