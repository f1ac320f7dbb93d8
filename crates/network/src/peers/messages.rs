//! The peer exchange. It opens every connection, and later serves as a query and as a ping.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use cassowary_types::Root;
use cassowary_types::p2p::{HistoryCoverage, PeerId};
use ssz_derive::{Decode, Encode};

/// What a node says about itself, and what others pass on about it. Records are unsigned hints:
/// the noise handshake proves the identity, and the node's own record replaces the hint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PeerRecord {
    key: Root,
    /// IPv6, or IPv4 in its mapped form.
    ip: [u8; 16],
    /// 0 if the node accepts no inbound connection.
    port: u16,
    /// Bit `i` is set if the node subscribes to vote subnet `i`.
    pub subnets: u64,
    /// The coverage, plus `SOURCE_FLAG`.
    history: u8,
}

/// Set in a record about another node if the sender has verified history from that node.
const SOURCE_FLAG: u8 = 0x80;

impl PeerRecord {
    pub fn new(peer: PeerId, address: Option<SocketAddr>) -> Self {
        let ip = address.map_or([0; 16], |address| encode_ip(address.ip()));
        let port = address.map_or(0, |address| address.port());
        Self { key: peer.0, ip, port, subnets: 0, history: 0 }
    }

    pub fn get_peer(&self) -> PeerId {
        PeerId(self.key)
    }

    pub fn get_address(&self) -> Option<SocketAddr> {
        (self.port != 0).then(|| SocketAddr::new(self.get_ip(), self.port))
    }

    pub fn get_history(&self) -> HistoryCoverage {
        match self.history & !SOURCE_FLAG {
            1 => HistoryCoverage::Partial,
            2 => HistoryCoverage::Complete,
            _ => HistoryCoverage::Recent,
        }
    }

    pub fn set_history(&mut self, coverage: HistoryCoverage) {
        self.history &= SOURCE_FLAG;
        self.history |= match coverage {
            HistoryCoverage::Recent => 0,
            HistoryCoverage::Partial => 1,
            HistoryCoverage::Complete => 2,
        };
    }

    pub fn is_source(&self) -> bool {
        self.history & SOURCE_FLAG != 0
    }

    pub fn with_source(self, is_source: bool) -> Self {
        let flag = if is_source { SOURCE_FLAG } else { 0 };
        Self { history: self.history & !SOURCE_FLAG | flag, ..self }
    }

    /// Replaces an IP address that has a meaning only on the sender's host with `sender_ip`.
    pub(super) fn resolve_local_ip(mut self, sender_ip: IpAddr) -> Self {
        let ip = self.get_ip();
        if ip.is_unspecified() || (ip.is_loopback() && !sender_ip.to_canonical().is_loopback()) {
            self.ip = encode_ip(sender_ip);
        }
        self
    }

    pub(super) fn get_ip(&self) -> IpAddr {
        Ipv6Addr::from(self.ip).to_canonical()
    }
}

fn encode_ip(ip: IpAddr) -> [u8; 16] {
    match ip {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().octets(),
        IpAddr::V6(ip) => ip.octets(),
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Hello {
    pub record: PeerRecord,
    /// The sender had lost this peer, or could not reach it, and asks for a reserved slot.
    pub is_reconnecting: bool,
    /// False in a ping, whose reply lists no other nodes.
    pub needs_records: bool,
    /// The subnets on which the sender has too few peers.
    pub needed_subnets: u64,
    pub needs_history: bool,
}

impl Hello {
    /// A node advertises history as soon as it has an anchor to backfill from.
    pub(super) fn needs_checkpoint(&self) -> bool {
        self.needs_history && self.record.get_history() == HistoryCoverage::Recent
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct HelloReply {
    pub record: PeerRecord,
    /// If false, the connection closes after this reply.
    pub is_accepted: bool,
    pub records: Vec<PeerRecord>,
}
