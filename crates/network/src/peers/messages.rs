//! The peer exchange. It opens every connection, and later serves as a query for addresses.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use cassowary_types::Root;
use cassowary_types::p2p::{AdvertisedHistory, PeerId};
use cassowary_types::share::{Segment, Share, ShareRecord};
use ssz_derive::{Decode, Encode};

use super::scope::Scope;

/// What a node says about itself, and what others pass on about it. Records are unsigned hints:
/// the handshake proves the identity, and the node's own record replaces the hint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct PeerRecord {
    key: Root,
    ipv4: [u8; 4],
    /// 0 if the node accepts no connection in this family.
    ipv4_port: u16,
    ipv6: [u8; 16],
    ipv6_port: u16,
    /// Bit `i` is set if the node subscribes to vote subnet `i`.
    pub subnets: u64,
    history: u8,
    /// It travels in a `ShareExtension`.
    #[ssz(skip_serializing, skip_deserializing)]
    pub share: ShareRecord,
}

impl PeerRecord {
    pub fn new(peer: PeerId, addresses: impl IntoIterator<Item = SocketAddr>) -> Self {
        Self { key: peer.0, ..Self::default() }.with_addresses(addresses)
    }

    /// Replaces the addresses with the first of each family in `addresses`.
    pub(super) fn with_addresses(self, addresses: impl IntoIterator<Item = SocketAddr>) -> Self {
        let mut record = Self { ipv4: [0; 4], ipv4_port: 0, ipv6: [0; 16], ipv6_port: 0, ..self };
        for address in addresses {
            match address.ip().to_canonical() {
                IpAddr::V4(ip) if record.ipv4_port == 0 => {
                    (record.ipv4, record.ipv4_port) = (ip.octets(), address.port());
                }
                IpAddr::V6(ip) if record.ipv6_port == 0 => {
                    (record.ipv6, record.ipv6_port) = (ip.octets(), address.port());
                }
                _ => {}
            }
        }
        record
    }

    pub fn get_peer(&self) -> PeerId {
        PeerId(self.key)
    }

    pub(super) fn set_peer(&mut self, peer: PeerId) {
        self.key = peer.0;
    }

    /// Yields the IPv4 address, then the IPv6 address.
    pub fn iter_addresses(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        let addresses: [SocketAddr; 2] = [
            (Ipv4Addr::from(self.ipv4), self.ipv4_port).into(),
            (Ipv6Addr::from(self.ipv6).to_canonical(), self.ipv6_port).into(),
        ];
        addresses.into_iter().filter(|address| address.port() != 0)
    }

    pub fn get_address(&self) -> Option<SocketAddr> {
        self.iter_addresses().next()
    }

    pub fn get_history(&self) -> AdvertisedHistory {
        match self.history {
            1 => AdvertisedHistory::Partial,
            2 => AdvertisedHistory::Complete,
            _ => AdvertisedHistory::Recent,
        }
    }

    pub fn set_history(&mut self, coverage: AdvertisedHistory) {
        self.history = match coverage {
            AdvertisedHistory::Recent => 0,
            AdvertisedHistory::Partial => 1,
            AdvertisedHistory::Complete => 2,
        };
    }

    /// Release 0.5.3 takes `AdvertisedHistory::Complete` for every block, and not only every record.
    fn to_legacy(mut self, has_all_blocks: bool) -> Self {
        if self.get_history() == AdvertisedHistory::Complete && !has_all_blocks {
            self.set_history(AdvertisedHistory::Partial);
        }
        self
    }

    pub(super) fn has_history(&self) -> bool {
        self.get_history() != AdvertisedHistory::Recent
    }

    /// Converts the sender's record about itself. An IP address that is unspecified, or has a narrower
    /// scope than `sender_ip`, becomes `sender_ip` if their families match, as behind a forwarded port.
    pub(super) fn resolve_own_addresses(self, sender_ip: IpAddr) -> Self {
        let sender_ip = sender_ip.to_canonical();
        let addresses = self.iter_addresses().filter_map(|address| {
            let ip = address.ip();
            match ip.is_unspecified() || Scope::from(ip) < Scope::from(sender_ip) {
                true => (ip.is_ipv6() == sender_ip.is_ipv6())
                    .then_some((sender_ip, address.port()).into()),
                false => Some(address),
            }
        });
        self.with_addresses(addresses).restrict_to_scope(sender_ip.into())
    }

    /// Converts the sender's record about a third node, which a loopback address puts on the sender's host.
    pub(super) fn resolve_hinted_addresses(self, sender_ip: IpAddr) -> Self {
        self.restrict_to_scope(sender_ip.into()).resolve_own_addresses(sender_ip)
    }

    /// Keeps the addresses that a node can dial if the record reaches it over `scope`, and those that
    /// it resolves to the sender's.
    pub(super) fn restrict_to_scope(self, scope: Scope) -> Self {
        self.with_addresses(self.iter_addresses().filter(|address| {
            let ip = address.ip();
            (ip.is_unspecified() || ip.is_loopback() || Scope::from(ip) >= scope)
                && !ip.is_multicast()
                && ip != Ipv4Addr::BROADCAST
        }))
    }
}

/// A record about a third node, with the sender's experience of that node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Hint {
    pub record: PeerRecord,
    /// The sender has verified history from the node.
    pub is_history_source: bool,
    /// The sender has measured a round trip of at most `MAX_NEAR_ROUND_TRIP` to the node.
    pub is_near: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Hello {
    pub record: PeerRecord,
    /// The dialer asks only for the reply, and closes the connection after it.
    pub is_query: bool,
    /// The sender had lost this peer, or could not reach it, and asks for a lease.
    pub is_reconnecting: bool,
    /// False if the sender only announces a changed record.
    pub needs_hints: bool,
    /// The subnets on which the sender has too few peers.
    pub needed_subnets: u64,
    pub needs_history: bool,
    pub needs_near_peers: bool,
    /// The hints should be holders of this segment. It and `is_transfer` travel in a `ShareExtension`.
    #[ssz(skip_serializing, skip_deserializing)]
    pub needed_segment: Option<Segment>,
    /// The dialer asks for a connection that only carries requests for history.
    #[ssz(skip_serializing, skip_deserializing)]
    pub is_transfer: bool,
}

impl Hello {
    /// A node advertises history as soon as it has an anchor to backfill from.
    pub(super) fn needs_checkpoint(&self) -> bool {
        self.needs_history && !self.record.has_history()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct HelloReply {
    pub record: PeerRecord,
    /// If false, the connection closes after this reply.
    pub is_accepted: bool,
    /// The IP address from which the hello came. IPv4 has its mapped form.
    pub observed_ip: [u8; 16],
    pub hints: Vec<Hint>,
    /// The accepted connection only carries requests for history.
    #[ssz(skip_serializing, skip_deserializing)]
    pub is_transfer: bool,
}

/// The fields of a message that release 0.5.3 cannot decode. They follow the message from wire version 2 on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ShareExtension {
    /// Of the sender's record, and then of each hint. Missing ones are the default.
    shares: Vec<ShareRecord>,
    needed_segment: Option<Segment>,
    is_transfer: bool,
}

/// A hello or its reply.
pub trait PeerMessage: ssz::Encode + ssz::Decode {
    fn create_extension(&self) -> ShareExtension;
    fn apply_extension(&mut self, extension: ShareExtension);
    /// Returns the message for a peer of release 0.5.3.
    fn to_legacy(&self) -> Self;
}

fn list_shares(records: impl Iterator<Item = PeerRecord>) -> Vec<ShareRecord> {
    let mut shares = Vec::from_iter(records.map(|record| record.share));
    while shares.pop_if(|share| *share == ShareRecord::default()).is_some() {}
    shares
}

impl PeerMessage for Hello {
    fn create_extension(&self) -> ShareExtension {
        let Self { record, needed_segment, is_transfer, .. } = *self;
        ShareExtension { shares: list_shares([record].into_iter()), needed_segment, is_transfer }
    }

    fn apply_extension(&mut self, extension: ShareExtension) {
        self.record.share = extension.shares.first().copied().unwrap_or_default();
        (self.needed_segment, self.is_transfer) = (extension.needed_segment, extension.is_transfer);
    }

    fn to_legacy(&self) -> Self {
        Self { record: self.record.to_legacy(self.record.share.has_all_blocks), ..self.clone() }
    }
}

impl PeerMessage for HelloReply {
    fn create_extension(&self) -> ShareExtension {
        let shares =
            list_shares([self.record].into_iter().chain(self.hints.iter().map(|it| it.record)));
        ShareExtension { shares, needed_segment: None, is_transfer: self.is_transfer }
    }

    fn apply_extension(&mut self, extension: ShareExtension) {
        let records =
            [&mut self.record].into_iter().chain(self.hints.iter_mut().map(|it| &mut it.record));
        records.zip(extension.shares).for_each(|(record, share)| record.share = share);
        self.is_transfer = extension.is_transfer;
    }

    fn to_legacy(&self) -> Self {
        let mut reply = self.clone();
        reply.record = self.record.to_legacy(self.record.share.has_all_blocks);
        for Hint { record, .. } in &mut reply.hints {
            // A node without a share runs that release itself.
            let ShareRecord { share, first_segment, end_segment, .. } = record.share;
            let has_all_segments = share == Share::ALL && first_segment == 0 && end_segment > 0;
            *record = record.to_legacy(has_all_segments || record.share == ShareRecord::default());
        }
        reply
    }
}

pub(super) fn encode_ip(ip: IpAddr) -> [u8; 16] {
    match ip {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().octets(),
        IpAddr::V6(ip) => ip.octets(),
    }
}
