//! The snapshot of peers and bans that the API reads.

use std::net::SocketAddr;
use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::{AdvertisedHistory, PeerId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Inbound,
    Outbound,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerEntry {
    pub peer: PeerId,
    /// The peer's listen address, or the connection's remote address if it has none.
    pub address: SocketAddr,
    pub direction: Direction,
    /// From -100 to 100; a new identity has 0.
    pub score: i32,
    /// The least round trip that the connection has measured.
    pub round_trip: Duration,
    pub is_protected: bool,
    /// Bit `i` is set if the peer subscribes to vote subnet `i`.
    pub subnets: u64,
    pub history: AdvertisedHistory,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BanEntry {
    pub peer: PeerId,
    /// The address from which the peer was last connected, if it is known.
    pub address: Option<SocketAddr>,
    pub reason: String,
    pub banned_at: Timestamp,
    pub expires_at: Timestamp,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PeerTable {
    pub peers: Vec<PeerEntry>,
    pub bans: Vec<BanEntry>,
}
