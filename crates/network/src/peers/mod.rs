//! The sans-IO peer manager: whom to dial, admit, evict and ban.
//!
//! A driver calls `handle_tick` every `get_tick_interval`, reports what happens through the other
//! `handle_*` methods, and drains `poll_action` after each call. A dial runs as follows:
//!
//! ```text
//! dialer:   PeerAction::Dial -> create_dial_hello            handle_dial_reply
//! listener:                                   handle_inbound_hello
//! ```
//!
//! A dial that fails at any step ends with `handle_dial_failure`. An admitted connection replaces
//! any earlier connection to the same peer, which the driver closes without reporting it.

mod address_book;
mod admission;
mod dialing;
mod history_search;
mod liveness;
mod messages;
mod reputation;

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::{HistoryCoverage, Offense, PeerId};
use metrics::{counter, gauge};
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

use self::address_book::AddressBook;
use self::admission::Priority;
use self::dialing::{BootNode, HistorySearch, LostPeer};
use self::liveness::Liveness;
pub use self::messages::{Hello, HelloReply, PeerRecord};
pub use self::reputation::Observation;
use self::reputation::{ESTABLISHED_SCORE, ExpiringTable, MIN_SCORE};
use crate::limits::*;
use crate::{BanEntry, Direction, PeerEntry, PeerTable};

#[derive(Clone, Debug)]
pub struct PeerManagerConfig {
    pub local_peer: PeerId,
    /// `None` if the node accepts no inbound connection.
    pub advertised_address: Option<SocketAddr>,
    pub boot_node_count: usize,
    pub slot_duration: Duration,
    pub target_peer_count: usize,
    pub max_peer_count: usize,
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DialTarget {
    /// An index into the configured boot nodes, whose addresses the driver resolves.
    BootNode(usize),
    Peer(PeerId, SocketAddr),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PeerAction {
    Dial(DialTarget),
    /// Close the connection. The manager has already removed the peer.
    Disconnect(PeerId),
    /// Deliver `hello` to a connected peer's `handle_exchange`, and the result to
    /// `handle_exchange_reply`. A failure needs no report.
    Exchange {
        peer: PeerId,
        hello: Hello,
    },
}

struct Peer {
    record: PeerRecord,
    remote_address: SocketAddr,
    direction: Direction,
    /// This node picked the peer itself. A redial keeps the value, since a peer that dialled this
    /// node can cause one by closing its connection.
    is_selected: bool,
    connected_at: Timestamp,
    liveness: Liveness,
    score: i32,
    is_protected: bool,
    /// Exempts the peer from eviction for a time after `connected_at`.
    priority: Option<Priority>,
    /// The peer has not been sent the current local record.
    is_record_outdated: bool,
}

pub struct PeerManager {
    config: PeerManagerConfig,
    record: PeerRecord,
    /// The address of this host in a network of several hosts.
    local_ip: Option<IpAddr>,
    random: Xoshiro256PlusPlus,
    peers: BTreeMap<PeerId, Peer>,
    address_book: AddressBook,
    boot_nodes: Vec<BootNode>,
    lost_peers: Vec<LostPeer>,
    /// Each dial in flight, with the `Peer::is_selected` that it gives.
    dials: BTreeMap<DialTarget, bool>,
    history_search: HistorySearch,
    bans: ExpiringTable<(String, Option<SocketAddr>)>,
    /// Peers that this node disconnected on purpose, and refuses for a few slots.
    cooldowns: ExpiringTable<()>,
    next_slot_at: Timestamp,
    next_query_at: Timestamp,
    /// Until this time, every peer has the short ping interval.
    short_pings_end_at: Timestamp,
    actions: VecDeque<PeerAction>,
}

impl PeerManager {
    pub fn new(config: PeerManagerConfig) -> Self {
        Self {
            record: PeerRecord::new(config.local_peer, config.advertised_address),
            random: Xoshiro256PlusPlus::seed_from_u64(config.seed),
            local_ip: None,
            peers: BTreeMap::new(),
            address_book: AddressBook::default(),
            boot_nodes: vec![BootNode::default(); config.boot_node_count],
            lost_peers: Vec::new(),
            dials: BTreeMap::new(),
            history_search: HistorySearch::default(),
            bans: ExpiringTable::new(MAX_BANS),
            cooldowns: ExpiringTable::new(MAX_COOLDOWNS),
            next_slot_at: Timestamp::ZERO,
            next_query_at: Timestamp::ZERO,
            short_pings_end_at: Timestamp::ZERO,
            actions: VecDeque::new(),
            config,
        }
    }

    pub fn get_tick_interval(&self) -> Duration {
        (self.config.slot_duration / 4).clamp(Duration::from_millis(50), Duration::from_secs(1))
    }

    /// Returns the time without a received byte after which a connection counts as dead. Its
    /// minimum keeps a busy machine from dropping healthy connections when slots are short.
    pub fn get_idle_timeout(&self) -> Duration {
        (self.config.slot_duration * 7 / 4).max(MIN_IDLE_TIMEOUT)
    }

    /// Returns how long TCP may retransmit, if the idle timeout lasts too many slots to end its
    /// backoff in time for a healed partition. A busy peer's kernel still acknowledges.
    pub fn get_acknowledgement_timeout(&self) -> Option<Duration> {
        (self.get_idle_timeout() == MIN_IDLE_TIMEOUT)
            .then(|| self.config.slot_duration.max(MIN_ACKNOWLEDGEMENT_TIMEOUT))
    }

    /// Reports the local address of a connection, by which peers on this host are recognized.
    pub fn set_local_ip(&mut self, ip: IpAddr) {
        self.local_ip = Some(ip).filter(|ip| !ip.is_loopback()).or(self.local_ip);
    }

    pub fn poll_action(&mut self) -> Option<PeerAction> {
        self.actions.pop_front()
    }

    pub fn handle_tick(&mut self, now: Timestamp) {
        self.cooldowns.remove_expired(now);
        if now >= self.next_slot_at {
            self.next_slot_at = now + self.config.slot_duration;
            self.bans.remove_expired(now);
            for peer in self.peers.values_mut() {
                peer.score -= peer.score / 16 + peer.score.signum();
            }
        }
        self.check_liveness(now);
        self.evict_excess_peers(now);
        self.start_dials(now);
        self.query_random_peer(now);
        gauge!("cassowary_peers").set(self.peers.len() as f64);
        gauge!("cassowary_peers_lost").set(self.lost_peers.len() as f64);
        gauge!("cassowary_peers_banned").set(self.bans.get_entries().len() as f64);
        gauge!("cassowary_peer_addresses").set(self.address_book.get_entry_count() as f64);
        gauge!("cassowary_peer_dials").set(self.dials.len() as f64);
    }

    /// Reports that the connection to `peer` closed without a `PeerAction::Disconnect`.
    pub fn handle_disconnect(&mut self, peer: PeerId, now: Timestamp) {
        self.lose_peer(peer, false, now);
    }

    /// Is `handle_disconnect` for a connection that exceeded the acknowledgement timeout.
    pub fn handle_connection_timeout(&mut self, peer: PeerId, now: Timestamp) {
        self.shorten_ping_intervals(now);
        self.lose_peer(peer, true, now);
    }

    /// Answers a connected peer's `PeerAction::Exchange`.
    pub fn handle_exchange(&mut self, peer: PeerId, hello: &Hello, now: Timestamp) -> HelloReply {
        let address = self.peers.get(&peer).map(|state| state.remote_address);
        if let Some(address) = address {
            self.store_own_record(peer, address, hello.record, now);
        }
        self.create_reply(hello, address.map_or(Ipv4Addr::LOCALHOST.into(), |it| it.ip()), true)
    }

    pub fn handle_exchange_reply(&mut self, peer: PeerId, reply: &HelloReply, now: Timestamp) {
        if let Some(address) = self.peers.get(&peer).map(|state| state.remote_address) {
            self.store_reply(peer, address, reply, now);
            if !reply.records.is_empty() {
                self.start_dials(now);
            }
        }
    }

    fn create_hello(&self, needs_records: bool, now: Timestamp) -> Hello {
        Hello {
            record: self.record,
            is_reconnecting: false,
            needs_records,
            needed_subnets: self.get_subnets_below(SUBNET_PEER_COUNT),
            needs_history: self.history_search.is_active(now),
        }
    }

    fn create_reply(&mut self, hello: &Hello, ip: IpAddr, is_accepted: bool) -> HelloReply {
        let records = match hello.needs_records {
            true => self.address_book.sample_records(hello, ip.to_canonical(), &mut self.random),
            false => Vec::new(),
        };
        HelloReply { record: self.record, is_accepted, records }
    }

    /// Stores and returns the record that `peer` sent about itself.
    fn store_own_record(
        &mut self,
        peer: PeerId,
        remote_address: SocketAddr,
        record: PeerRecord,
        now: Timestamp,
    ) -> PeerRecord {
        let record = match record.get_peer() == peer {
            true => record.resolve_local_ip(remote_address.ip()).with_source(false),
            false => PeerRecord::new(peer, None),
        };
        self.address_book.insert_record(record, true, now);
        if let Some(state) = self.peers.get_mut(&peer) {
            state.record = record;
        }
        record
    }

    fn store_reply(
        &mut self,
        peer: PeerId,
        remote_address: SocketAddr,
        reply: &HelloReply,
        now: Timestamp,
    ) -> PeerRecord {
        let mut source_count = 0;
        for record in reply.records.iter().take(MAX_RECORDS_PER_REPLY) {
            if record.get_peer() != self.config.local_peer && !self.is_banned(record.get_peer()) {
                source_count += usize::from(record.is_source());
                let is_source = record.is_source() && source_count <= MAX_SOURCES_PER_REPLY;
                let record = record.resolve_local_ip(remote_address.ip()).with_source(is_source);
                self.address_book.insert_record(record, false, now);
            }
        }
        self.store_own_record(peer, remote_address, reply.record, now)
    }

    /// Returns the subscribed subnets that have fewer than `peer_count` connected peers.
    fn get_subnets_below(&self, peer_count: usize) -> u64 {
        let count_peers =
            |bit: u64| self.peers.values().filter(|peer| peer.record.subnets & bit != 0).count();
        split_bits(self.record.subnets).filter(|bit| count_peers(*bit) < peer_count).sum()
    }

    /// Adds `subnet` to the local record. An index of 64 or more has no effect.
    pub fn subscribe_subnet(&mut self, subnet: u8) {
        let subnets = self.record.subnets | 1u64.checked_shl(subnet.into()).unwrap_or(0);
        let mut record = self.record;
        record.subnets = subnets;
        self.update_record(record);
    }

    pub fn advertise_history(&mut self, coverage: HistoryCoverage) {
        let mut record = self.record;
        record.set_history(coverage);
        self.update_record(record);
    }

    fn update_record(&mut self, record: PeerRecord) {
        if std::mem::replace(&mut self.record, record) != record {
            self.peers.values_mut().for_each(|peer| peer.is_record_outdated = true);
            self.boot_nodes.iter_mut().for_each(BootNode::request_contact);
        }
    }

    /// Has no effect while `MAX_PROTECTED_PEERS` other peers are protected.
    pub fn protect_peer(&mut self, peer: PeerId, is_protected: bool) {
        let protected_count = self.peers.values().filter(|peer| peer.is_protected).count();
        if let Some(state) = self.peers.get_mut(&peer) {
            state.is_protected =
                is_protected && (state.is_protected || protected_count < MAX_PROTECTED_PEERS);
        }
    }

    pub fn record_observation(&mut self, peer: PeerId, observation: Observation, now: Timestamp) {
        if observation == Observation::Timeout {
            self.shorten_ping_intervals(now);
        }
        let Some(state) = self.peers.get_mut(&peer) else { return };
        state.score = observation.apply_to_score(state.score);
        if state.score == MIN_SCORE {
            self.disconnect_peer(peer, "low_score", 2, now);
        }
    }

    pub fn report_peer(&mut self, peer: PeerId, offense: Offense, reason: &str, now: Timestamp) {
        match offense {
            Offense::BrokenClaim => self.record_observation(peer, Observation::BrokenClaim, now),
            Offense::ConflictingFinality => {
                tracing::warn!(%peer, reason, "peer claims conflicting finality");
                self.disconnect_peer(peer, "conflicting_finality", 32, now);
            }
            Offense::InvalidData if self.is_banned(peer) => {}
            Offense::InvalidData => {
                tracing::warn!(%peer, reason, "banned peer");
                counter!("cassowary_peer_bans_total").increment(1);
                let reason = reason.chars().take(MAX_BAN_REASON_CHARACTERS).collect();
                let address = self.peers.get(&peer).map(|state| state.remote_address);
                self.bans.insert_entry(peer, now + BAN_DURATION, (reason, address));
                self.address_book.remove_record(peer);
                self.disconnect_peer(peer, "banned", 0, now);
            }
        }
    }

    /// Disconnects `peer` on purpose and refuses it for `cooldown_slots`.
    fn disconnect_peer(
        &mut self,
        peer: PeerId,
        cause: &'static str,
        cooldown_slots: u32,
        now: Timestamp,
    ) {
        self.lost_peers.retain(|lost| lost.peer != peer);
        self.cooldowns.insert_entry(peer, now + self.config.slot_duration * cooldown_slots, ());
        if self.peers.remove(&peer).is_some() {
            counter!("cassowary_peer_disconnects_total", "cause" => cause).increment(1);
            self.actions.push_back(PeerAction::Disconnect(peer));
        }
    }

    pub fn is_connected(&self, peer: PeerId) -> bool {
        self.peers.contains_key(&peer)
    }

    pub fn is_banned(&self, peer: PeerId) -> bool {
        self.bans.contains_peer(peer)
    }

    /// Returns true if `peer` was admitted to repair a lost link within the last `PRIORITY_SLOTS`.
    pub fn is_reconnected(&self, peer: PeerId, now: Timestamp) -> bool {
        let priority = self.peers.get(&peer).and_then(|state| self.get_priority(state, now));
        priority == Some(Priority::Reconnect)
    }

    /// Returns true if this node picked `peer` itself, which no peer can bring about by dialling.
    pub fn is_selected(&self, peer: PeerId) -> bool {
        self.peers.get(&peer).is_some_and(|state| state.is_selected)
    }

    fn is_refused(&self, peer: PeerId) -> bool {
        peer == self.config.local_peer || self.is_banned(peer) || self.cooldowns.contains_peer(peer)
    }

    /// Returns the response bytes that one lane may have in transit to `peer`.
    pub fn get_serving_allowance(&self, peer: PeerId) -> usize {
        match self.peers.get(&peer) {
            Some(state) if state.score >= ESTABLISHED_SCORE => MAX_SERVING_BYTES_PER_PEER,
            _ => MAX_SERVING_BYTES_PER_NEW_PEER,
        }
    }

    pub fn get_peer_table(&self) -> PeerTable {
        let peers = self.peers.iter().map(|(peer, state)| PeerEntry {
            peer: *peer,
            address: state.record.get_address().unwrap_or(state.remote_address),
            direction: state.direction,
            score: state.score,
            is_protected: state.is_protected,
            subnets: state.record.subnets,
            history: state.record.get_history(),
        });
        let bans =
            (self.bans.get_entries()).map(|(peer, expires_at, (reason, address))| BanEntry {
                address: *address,
                banned_at: expires_at - BAN_DURATION,
                peer,
                reason: reason.clone(),
                expires_at,
            });
        PeerTable { peers: peers.collect(), bans: bans.collect() }
    }
}

/// Yields each set bit of `mask` as a mask of its own.
fn split_bits(mask: u64) -> impl Iterator<Item = u64> {
    (0..u64::BITS).map(|index| 1 << index).filter(move |bit| mask & bit != 0)
}
