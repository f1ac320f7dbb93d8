//! The local record, and the records that hellos and their replies carry.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use cassowary_types::Timestamp;
use cassowary_types::p2p::{AdvertisedHistory, PeerId};

use super::known_peers::Peer;
use super::limits::*;
use super::messages::encode_ip;
use super::search::Need;
use super::{Hello, HelloReply, Hint, PeerAction, PeerManager, PeerRecord};

impl PeerManager {
    /// Adds `subnet` to the local record. An index of 64 or more has no effect.
    pub fn subscribe_subnet(&mut self, subnet: u8) {
        self.record.subnets |= 1u64.checked_shl(subnet.into()).unwrap_or(0);
        self.search.restart();
    }

    pub fn unsubscribe_subnet(&mut self, subnet: u8) {
        self.record.subnets &= !1u64.checked_shl(subnet.into()).unwrap_or(0);
    }

    pub fn advertise_history(&mut self, coverage: AdvertisedHistory) {
        self.record.set_history(coverage);
    }

    /// Returns the local record for a node at `remote_address`. That node fills in an unspecified
    /// address of its own family; for the other family it gets what other nodes have observed.
    pub(super) fn create_record(&self, remote_address: SocketAddr) -> PeerRecord {
        self.record.with_addresses(self.record.iter_addresses().map(|mut address| {
            if address.ip().is_unspecified()
                && address.is_ipv6() != remote_address.is_ipv6()
                && let Some(ip) = self.observed_ips[usize::from(address.is_ipv6())]
            {
                address.set_ip(ip);
            }
            address
        }))
    }

    pub(super) fn store_observed_ip(&mut self, reply: &HelloReply, remote_address: SocketAddr) {
        let ip: IpAddr = Ipv6Addr::from(reply.observed_ip).to_canonical();
        if ip.is_ipv6() == remote_address.is_ipv6() {
            let stored_ip = &mut self.observed_ips[usize::from(ip.is_ipv6())];
            *stored_ip = stored_ip.filter(|_| ip.is_loopback()).or(Some(ip));
        }
    }

    pub(super) fn create_hello(&self, remote_address: SocketAddr, now: Timestamp) -> Hello {
        Hello {
            record: self.create_record(remote_address),
            is_query: false,
            is_reconnecting: false,
            needs_hints: true,
            needed_subnets: self.get_subnets_below(SUBNET_PEER_COUNT),
            needs_history: self.search.needs_history(now),
            needs_near_peers: self.count_missing(Need::Near, now) > 0,
            needed_segment: None,
            is_transfer: false,
        }
    }

    pub(super) fn send_exchange(&mut self, peer: PeerId, needs_hints: bool, now: Timestamp) {
        let Some(connection) = self.connections.get(&peer) else { return };
        let hello = Hello { needs_hints, ..self.create_hello(connection.remote_address, now) };
        self.update_connection(peer, |connection| connection.sent_record = hello.record);
        self.actions.push_back(PeerAction::Exchange { peer, hello });
    }

    /// Sends the local record to each peer that has an older one.
    pub(super) fn announce_record(&mut self, now: Timestamp) {
        let outdated_peers = (self.connections.iter())
            .filter(|(_, it)| it.sent_record != self.create_record(it.remote_address));
        for peer in Vec::from_iter(outdated_peers.map(|(peer, _)| *peer)) {
            self.send_exchange(peer, false, now);
        }
    }

    /// Answers a connected peer's `PeerAction::Exchange`.
    pub fn handle_exchange(&mut self, peer: PeerId, hello: &Hello, now: Timestamp) -> HelloReply {
        let Some(connection) = self.connections.get(&peer) else { return HelloReply::default() };
        let address = connection.remote_address;
        self.store_own_record(peer, address, hello.record, now);
        self.create_reply(peer, address, hello, true)
    }

    pub fn handle_exchange_reply(&mut self, peer: PeerId, reply: &HelloReply, now: Timestamp) {
        if let Some(connection) = self.connections.get(&peer) {
            self.store_reply(peer, connection.remote_address, reply, now);
            if !reply.hints.is_empty() {
                self.limit_known_peers();
                self.dial_candidates(now);
                self.continue_holder_searches(now);
            }
        }
    }

    pub(super) fn create_reply(
        &mut self,
        peer: PeerId,
        remote_address: SocketAddr,
        hello: &Hello,
        is_accepted: bool,
    ) -> HelloReply {
        let hints = match hello.needs_hints {
            true => self.known_peers.sample_hints(
                peer,
                remote_address.ip().into(),
                hello,
                &mut self.random,
            ),
            false => Vec::new(),
        };
        let observed_ip = encode_ip(remote_address.ip());
        let record = self.create_record(remote_address);
        HelloReply { record, is_accepted, observed_ip, hints, is_transfer: false }
    }

    /// Stores and returns the record that `peer` sent about itself.
    pub(super) fn store_own_record(
        &mut self,
        peer: PeerId,
        remote_address: SocketAddr,
        record: PeerRecord,
        now: Timestamp,
    ) -> PeerRecord {
        let record = match record.get_peer() == peer {
            true => record.resolve_own_addresses(remote_address.ip()),
            false => PeerRecord::new(peer, None),
        };
        self.known_peers.insert_own_record(record, remote_address, now);
        self.update_connection(peer, |connection| connection.record = record);
        record
    }

    pub(super) fn store_reply(
        &mut self,
        peer: PeerId,
        remote_address: SocketAddr,
        reply: &HelloReply,
        now: Timestamp,
    ) -> PeerRecord {
        let own_record = self.store_own_record(peer, remote_address, reply.record, now);
        let is_sender_near = self.known_peers.get(peer).and_then(Peer::is_near);
        let (source, mut source_count) = (remote_address.ip().into(), 0);
        for hint in reply.hints.iter().take(MAX_RECORDS_PER_REPLY) {
            let record = hint.record.resolve_hinted_addresses(remote_address.ip());
            if record.get_address().is_none() || self.is_refused(record.get_peer(), now) {
                continue;
            }
            source_count += usize::from(hint.is_history_source);
            let is_history_source = hint.is_history_source && source_count <= MAX_SOURCES_PER_REPLY;
            let hint = Hint { record, is_history_source, ..*hint };
            let state = self.known_peers.insert_hint(hint, source, now);
            // By the triangle inequality, unless both distances are long.
            if hint.is_near || is_sender_near == Some(true) {
                let is_near = is_sender_near.map(|is_near| is_near && hint.is_near);
                state.is_probably_near = state.is_probably_near.max(is_near);
            }
        }
        self.known_peers.enforce_quota(source);
        own_record
    }
}
