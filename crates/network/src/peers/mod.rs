//! The sans-IO peer manager: whom to dial, admit, evict and ban. See `docs/peers.md`.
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

mod admission;
mod boot_nodes;
mod dialing;
mod exchange;
mod holders;
mod isolation;
mod known_peers;
pub(crate) mod limits;
mod lost_peers;
mod messages;
mod names;
mod reputation;
mod scope;
mod search;
mod transfers;

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::PeerId;
use metrics::{counter, gauge};
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

use self::admission::Lease;
use self::boot_nodes::BootNode;
use self::dialing::Dial;
pub use self::dialing::{DialFailure, DialTarget};
use self::holders::HolderSearch;
use self::isolation::Isolation;
pub use self::isolation::IsolationCause;
use self::known_peers::KnownPeers;
use self::limits::*;
use self::lost_peers::LostPeers;
pub use self::lost_peers::StoredPeer;
pub use self::messages::{Hello, HelloReply, Hint, PeerMessage, PeerRecord, ShareExtension};
use self::names::Name;
pub use self::reputation::Observation;
use self::search::{Need, Search};
use self::transfers::Transfer;
use crate::{BanEntry, Direction, PeerAddress, PeerEntry, PeerTable};

#[derive(Clone, Debug)]
pub struct PeerManagerConfig {
    pub local_peer: PeerId,
    /// `None` if the node accepts no inbound connection. `::` stands for both families.
    pub advertised_address: Option<PeerAddress>,
    /// They may include this node.
    pub boot_nodes: Vec<PeerAddress>,
    /// The last `PeerAction::StorePeers` of the previous process. The first tick dials them all.
    pub stored_peers: Vec<StoredPeer>,
    pub slot_duration: Duration,
    pub target_peer_count: usize,
    pub max_peer_count: usize,
    pub seed: u64,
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
    /// Send a packet that the peer must acknowledge, or else `handle_connection_timeout` follows.
    Ping(PeerId),
    /// Look the host name up, and call `handle_resolved_name` exactly once.
    Resolve(String),
    /// Replace the list that the next process gets as `PeerManagerConfig::stored_peers`.
    StorePeers(Vec<StoredPeer>),
}

/// What the transport's handshake has established.
#[derive(Clone, Copy, Debug)]
pub struct Handshake {
    pub peer: PeerId,
    pub remote_address: SocketAddr,
    pub round_trip: Duration,
}

/// The state that ends with a connection. The rest is in `known_peers::Peer`.
struct Connection {
    /// The peer's own record, which no hint changes.
    record: PeerRecord,
    /// The address that the handshake has validated.
    remote_address: SocketAddr,
    direction: Direction,
    /// Why this node picked the peer, or `None` if it did not. A redial keeps the value, since a
    /// peer that dialled this node can cause one by closing its connection.
    need: Option<Need>,
    lease: Option<Lease>,
    /// By this node's own memory, the connection repairs a lost link.
    is_repair: bool,
    connected_at: Timestamp,
    /// A repaired link keeps its age, and so outranks the links that replaced it.
    first_connected_at: Timestamp,
    /// The last received packet or sent ping.
    active_at: Timestamp,
    is_protected: bool,
    is_provider: bool,
    is_child: bool,
    /// The local record that the peer has.
    sent_record: PeerRecord,
    next_holder_query_at: Timestamp,
}

pub struct PeerManager {
    config: PeerManagerConfig,
    record: PeerRecord,
    /// This node's IPv4 and IPv6 address, as the nodes that it dials see them.
    observed_ips: [Option<IpAddr>; 2],
    random: Xoshiro256PlusPlus,
    known_peers: KnownPeers,
    connections: BTreeMap<PeerId, Connection>,
    /// No peer is in both maps.
    transfers: BTreeMap<PeerId, Transfer>,
    dials: BTreeMap<SocketAddr, Dial>,
    names: BTreeMap<String, Name>,
    boot_nodes: Vec<BootNode>,
    lost_peers: LostPeers,
    search: Search,
    /// The oldest comes first.
    holder_searches: Vec<HolderSearch>,
    /// In the order of their expiry.
    bans: VecDeque<BanEntry>,
    isolation: Isolation,
    next_slot_at: Timestamp,
    next_store_at: Timestamp,
    actions: VecDeque<PeerAction>,
}

impl PeerManager {
    pub fn new(config: PeerManagerConfig) -> Self {
        let mut manager = Self {
            record: PeerRecord::new(config.local_peer, None),
            observed_ips: [None; 2],
            random: Xoshiro256PlusPlus::seed_from_u64(config.seed),
            known_peers: KnownPeers::default(),
            connections: BTreeMap::new(),
            transfers: BTreeMap::new(),
            holder_searches: Vec::new(),
            dials: BTreeMap::new(),
            names: BTreeMap::new(),
            boot_nodes: Vec::new(),
            lost_peers: LostPeers::from_stored(&config.stored_peers),
            search: Search::default(),
            bans: VecDeque::new(),
            isolation: Isolation::default(),
            next_slot_at: Timestamp::ZERO,
            next_store_at: Timestamp::ZERO,
            actions: VecDeque::new(),
            config,
        };
        manager.register_hosts();
        manager
    }

    /// The driver closes every connection and dial, and reports them as usual.
    pub fn replace_identity(&mut self, local_peer: PeerId) {
        self.config.local_peer = local_peer;
        self.record.set_peer(local_peer);
        self.reset_boot_queries();
    }

    pub fn get_tick_interval(&self) -> Duration {
        (self.config.slot_duration / 4).clamp(Duration::from_millis(50), Duration::from_secs(1))
    }

    pub fn poll_action(&mut self) -> Option<PeerAction> {
        self.actions.pop_front()
    }

    pub fn handle_tick(&mut self, now: Timestamp) {
        self.lift_bans(now);
        self.end_leases(now);
        self.close_idle_transfers(now);
        if now >= self.next_slot_at {
            self.next_slot_at = now + self.config.slot_duration;
            self.decay_scores();
            self.close_surplus_connection(now);
        }
        self.ping_idle_peers(now);
        self.announce_record(now);
        self.resolve_names(now);
        self.redial_lost_peers(now);
        self.run_search(now);
        self.contact_boot_nodes(now);
        self.store_peers(now);
        self.warn_if_isolated(now);
        gauge!("cassowary_peers").set(self.connections.len() as f64);
        gauge!("cassowary_transfer_connections").set(self.transfers.len() as f64);
        gauge!("cassowary_peers_lost").set(self.lost_peers.iter().count() as f64);
        gauge!("cassowary_peers_banned").set(self.bans.len() as f64);
        gauge!("cassowary_peer_addresses").set(self.known_peers.iter().len() as f64);
        gauge!("cassowary_peer_dials").set(self.dials.len() as f64);
    }

    /// A ping finds a dead peer, and keeps the mapping of a NAT open.
    fn ping_idle_peers(&mut self, now: Timestamp) {
        let interval = (self.config.slot_duration * 2).clamp(MIN_PING_INTERVAL, MAX_PING_INTERVAL);
        for (peer, connection) in &mut self.connections {
            if now.abs_diff(connection.active_at) >= interval {
                connection.active_at = now;
                self.actions.push_back(PeerAction::Ping(*peer));
            }
        }
    }

    fn update_connection(&mut self, peer: PeerId, update: impl FnOnce(&mut Connection)) {
        self.connections.get_mut(&peer).map(update);
    }

    /// Reports that a packet from `peer` has arrived.
    pub fn record_activity(&mut self, peer: PeerId, now: Timestamp) {
        self.update_connection(peer, |connection| connection.active_at = now);
    }

    /// Reports a sample of the round trip to `peer`. The least one counts.
    pub fn record_round_trip(&mut self, peer: PeerId, round_trip: Duration) {
        if let Some(state) = self.known_peers.get_mut(peer) {
            state.round_trip = Some(round_trip.min(state.round_trip.unwrap_or(round_trip)));
        }
    }

    /// Sets whether this node depends on messages that `peer` pushes.
    pub fn set_provider(&mut self, peer: PeerId, is_provider: bool) {
        self.update_connection(peer, |connection| connection.is_provider = is_provider);
    }

    /// Sets whether the relay has accepted `peer` as a child in a stripe tree.
    pub fn set_child(&mut self, peer: PeerId, is_child: bool) {
        self.update_connection(peer, |connection| connection.is_child = is_child);
    }

    /// Has no effect while `MAX_PROTECTED_PEERS` other peers are protected.
    pub fn protect_peer(&mut self, peer: PeerId, is_protected: bool) {
        let protected_count = self.connections.values().filter(|it| it.is_protected).count();
        self.update_connection(peer, |connection| {
            connection.is_protected =
                is_protected && (connection.is_protected || protected_count < MAX_PROTECTED_PEERS);
        });
    }

    /// Disconnects `peer`, which may return as soon as its schedule or this node's has changed.
    pub fn disconnect_other_schedule(&mut self, peer: PeerId, now: Timestamp) {
        self.disconnect_peer(peer, "other_schedule", Duration::ZERO, now);
    }

    /// Disconnects `peer` on purpose, and refuses it for `duration`.
    fn disconnect_peer(
        &mut self,
        peer: PeerId,
        cause: &'static str,
        duration: Duration,
        now: Timestamp,
    ) {
        self.lost_peers.remove(peer);
        if let Some(state) = self.known_peers.get_mut(peer) {
            state.refused_until = state.refused_until.max(now + duration);
        }
        self.close_transfer(peer);
        if self.remove_connection(peer, cause, now).is_some() {
            self.actions.push_back(PeerAction::Disconnect(peer));
        }
    }

    fn remove_connection(
        &mut self,
        peer: PeerId,
        cause: &'static str,
        now: Timestamp,
    ) -> Option<Connection> {
        let connection = self.connections.remove(&peer)?;
        counter!("cassowary_peer_disconnects_total", "cause" => cause).increment(1);
        self.known_peers.get_or_insert(peer).disconnected_at = now;
        if connection.need.is_some() {
            self.search.restart();
        }
        Some(connection)
    }

    fn limit_known_peers(&mut self) {
        let is_in_use = |peer| {
            self.connections.contains_key(&peer)
                || self.transfers.contains_key(&peer)
                || self.lost_peers.get(peer).is_some()
        };
        self.known_peers.enforce_capacity(is_in_use);
    }

    /// Returns whether `peer` has a regular connection.
    pub fn is_connected(&self, peer: PeerId) -> bool {
        self.connections.contains_key(&peer)
    }

    /// Returns true if `peer` has repaired a lost link within the last `LEASE_SLOTS`.
    pub fn is_reconnected(&self, peer: PeerId, now: Timestamp) -> bool {
        let duration = self.config.slot_duration * LEASE_SLOTS;
        self.connections
            .get(&peer)
            .is_some_and(|it| it.is_repair && now < it.connected_at + duration)
    }

    /// Returns true if this node picked `peer` itself, which no peer can bring about by dialling.
    pub fn is_selected(&self, peer: PeerId) -> bool {
        self.connections.get(&peer).is_some_and(|connection| connection.need.is_some())
    }

    fn is_refused(&self, peer: PeerId, now: Timestamp) -> bool {
        peer == self.config.local_peer
            || self
                .known_peers
                .get(peer)
                .is_some_and(|state| state.is_banned || now < state.refused_until)
    }

    pub fn get_peer_table(&self) -> PeerTable {
        let peers = self.connections.iter().filter_map(|(peer, connection)| {
            let state = self.known_peers.get(*peer)?;
            Some(PeerEntry {
                peer: *peer,
                address: connection.record.get_address().unwrap_or(connection.remote_address),
                direction: connection.direction,
                score: state.score,
                round_trip: state.round_trip?,
                is_protected: connection.is_protected,
                subnets: connection.record.subnets,
                history: connection.record.get_history(),
            })
        });
        PeerTable { peers: peers.collect(), bans: self.bans.iter().cloned().collect() }
    }
}
