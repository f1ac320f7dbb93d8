//! The bounded table with one record for each known identity, connected or not.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use cassowary_types::p2p::{AdvertisedHistory, PeerId, TransferAccount};
use cassowary_types::share::Share;
use cassowary_types::{Backoff, Timestamp};
use indexmap::IndexMap;
use rand::{Rng, RngExt};

use super::limits::*;
use super::scope::Scope;
use super::{Hello, Hint, PeerRecord};
use crate::relay::RelayFailures;

/// An IPv4 address or an IPv6 /48. Unlike identities, hosts are not free.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Host(u64);

impl From<IpAddr> for Host {
    fn from(ip: IpAddr) -> Self {
        match ip.to_canonical() {
            IpAddr::V4(ip) => Self(ip.to_bits().into()),
            IpAddr::V6(ip) => Self(1 << 48 | (ip.to_bits() >> (Ipv6Addr::BITS - 48)) as u64),
        }
    }
}

/// Everything about an identity that outlives a connection.
#[derive(Default)]
pub(super) struct Peer {
    pub record: PeerRecord,
    /// The host that sent `record`.
    source: Host,
    /// `record` came from the node itself. Only such records are passed on.
    is_first_hand: bool,
    updated_at: Timestamp,
    /// The remote address of the last handshake.
    pub last_address: Option<SocketAddr>,
    /// The least round trip since the last handshake.
    pub round_trip: Option<Duration>,
    /// What the hints of other nodes imply about the distance.
    pub is_probably_near: Option<bool>,
    /// Some node says that it has verified history from this one.
    pub is_history_source: bool,
    /// This node has. Only then does it recommend the peer.
    pub is_verified_source: bool,
    /// The dials of this node as a holder since it last delivered history.
    pub undelivered_dial_count: u8,
    /// Delays the next dial after a failure or a refusal.
    pub backoff: Backoff,
    /// The last dial got no reply.
    pub has_failed: bool,
    pub score: i32,
    /// The relay holds them while the peer is connected.
    pub relay_failures: Option<Box<RelayFailures>>,
    /// Allocated with the first connection, which most known peers never have.
    pub account: Option<Box<TransferAccount>>,
    pub disconnected_at: Timestamp,
    /// The end of a ban or of a shorter refusal.
    pub refused_until: Timestamp,
    pub is_banned: bool,
}

impl Peer {
    /// Returns `None` before the first measurement.
    pub fn is_near(&self) -> Option<bool> {
        self.round_trip.map(|round_trip| round_trip <= MAX_NEAR_ROUND_TRIP)
    }

    /// Returns the host on which the node runs, as observed if possible.
    pub fn get_host(&self) -> Host {
        let address = self.last_address.or(self.record.get_address());
        address.map_or(self.source, |address| address.ip().into())
    }
}

/// Yields each index below `count` once, from a random start with a random stride. A boot node thus
/// reads only as many entries as a reply needs.
fn iter_shuffled<Random: Rng>(
    count: usize,
    random: &mut Random,
) -> impl Iterator<Item = usize> + use<Random> {
    const PRIME: usize = 8297;
    const { assert!(PRIME > MAX_KNOWN_PEERS + MAX_RECORDS_PER_REPLY) };
    let modulus =
        [17, 67, 257, 1031, 2053, 4099].into_iter().find(|it| *it >= count).unwrap_or(PRIME);
    let (start, stride) = (random.random_range(0..modulus), random.random_range(1..modulus));
    (0..modulus).map(move |step| (start + step * stride) % modulus).filter(move |it| *it < count)
}

#[derive(Default)]
pub(super) struct KnownPeers {
    /// Its order depends only on the order of the calls.
    peers: IndexMap<PeerId, Peer>,
}

impl KnownPeers {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Peer> {
        self.peers.values()
    }

    pub fn get(&self, peer: PeerId) -> Option<&Peer> {
        self.peers.get(&peer)
    }

    pub fn get_mut(&mut self, peer: PeerId) -> Option<&mut Peer> {
        self.peers.get_mut(&peer)
    }

    /// The caller calls `enforce_capacity` after its insertions.
    pub fn get_or_insert(&mut self, peer: PeerId) -> &mut Peer {
        let create_peer = || Peer { record: PeerRecord::new(peer, None), ..Peer::default() };
        self.peers.entry(peer).or_insert_with(create_peer)
    }

    pub fn remove(&mut self, peer: PeerId) {
        self.peers.swap_remove(&peer);
    }

    /// Ends the backoff of each node that answered its last dial.
    pub fn forget_refusals(&mut self) {
        self.peers.values_mut().filter(|it| !it.has_failed).for_each(|it| it.backoff.reset());
    }

    /// Stores the record that a node at `address` sent about itself.
    pub fn insert_own_record(&mut self, record: PeerRecord, address: SocketAddr, now: Timestamp) {
        let peer = self.get_or_insert(record.get_peer());
        (peer.record, peer.source, peer.updated_at) = (record, address.ip().into(), now);
        (peer.is_first_hand, peer.has_failed, peer.last_address) = (true, false, Some(address));
    }

    /// Stores `hint` from `source`. It replaces a known address only if that has failed; otherwise
    /// it adds the subnets, history and share that the node may have gained since.
    pub fn insert_hint(&mut self, hint: Hint, source: Host, now: Timestamp) -> &mut Peer {
        let peer = self.get_or_insert(hint.record.get_peer());
        let is_moved = !peer.record.iter_addresses().eq(hint.record.iter_addresses());
        let is_new = !peer.is_first_hand && peer.record.get_address().is_none();
        if is_new || (peer.has_failed && is_moved) {
            (peer.record, peer.source, peer.updated_at) = (hint.record, source, now);
            (peer.is_first_hand, peer.has_failed) = (false, false);
        } else {
            peer.record.subnets |= hint.record.subnets;
            let (stored, hinted) = (peer.record.share, hint.record.share);
            let is_raised = hinted.share > stored.share
                && (hinted.seed == stored.seed || stored.share == Share::NONE);
            if is_raised || !peer.is_first_hand && hinted.share > Share::NONE {
                peer.record.share = hinted;
            }
            if !peer.record.has_history() {
                peer.record.set_history(hint.record.get_history());
            }
        }
        peer.is_history_source |= hint.is_history_source;
        peer
    }

    /// Removes the oldest hints of `source` beyond its quota. Nodes that this node has met stay.
    pub fn enforce_quota(&mut self, source: Host) {
        let is_hint = |peer: &&Peer| peer.source == source && peer.last_address.is_none();
        let hints = self.iter().filter(is_hint).map(|it| (it.updated_at, it.record.get_peer()));
        let mut hints = Vec::from_iter(hints);
        if let Some(excess_count @ 1..) = hints.len().checked_sub(MAX_HINTS_PER_SOURCE) {
            hints.sort_by_key(|(updated_at, _)| *updated_at);
            hints[..excess_count].iter().for_each(|(_, peer)| self.remove(*peer));
        }
    }

    /// Shrinks a table that is over its capacity, always at the expense of the source with the most
    /// entries. It removes an eighth at once, so that a flood of identities costs few scans.
    pub fn enforce_capacity(&mut self, is_in_use: impl Fn(PeerId) -> bool) {
        if self.peers.len() <= MAX_KNOWN_PEERS {
            return;
        }
        let mut ranks_by_source = BTreeMap::<Host, Vec<_>>::new();
        for (id, peer) in self.peers.iter().filter(|(id, it)| !it.is_banned && !is_in_use(**id)) {
            let is_reachable = peer.is_first_hand && !peer.has_failed;
            let rank = (peer.score != 0, is_reachable, peer.updated_at, *id);
            ranks_by_source.entry(peer.source).or_default().push(rank);
        }
        let mut sources = BinaryHeap::from_iter(ranks_by_source.into_values().map(|mut ranks| {
            ranks.sort_unstable_by(|left, right| right.cmp(left));
            (ranks.len(), std::cmp::Reverse(ranks))
        }));
        for _ in 0..MAX_KNOWN_PEERS / 8 {
            if let Some(mut largest) = sources.peek_mut()
                && let Some((.., peer)) = largest.1.0.pop()
            {
                largest.0 -= 1;
                self.remove(peer);
            }
        }
    }

    /// Samples the hints that answer `hello`: holders of its segment, a few history sources, a quarter for
    /// each other need, and the rest from all nodes. Each part prefers distinct hosts.
    pub fn sample_hints(
        &self,
        asker: PeerId,
        asker_scope: Scope,
        hello: &Hello,
        random: &mut impl Rng,
    ) -> Vec<Hint> {
        let mut indices = Vec::new();
        let mut add_sample = |count: usize, is_match: &dyn Fn(&Peer) -> bool| {
            let end = MAX_RECORDS_PER_REPLY.min(indices.len() + count);
            let (mut hosts, mut spare_indices) = (BTreeSet::new(), Vec::new());
            for index in iter_shuffled(self.peers.len(), random) {
                let peer = &self.peers[index];
                if indices.len() == end {
                    break;
                } else if peer.is_first_hand
                    && !peer.has_failed
                    && !peer.is_banned
                    && is_match(peer)
                    && (spare_indices.len() < count || !hosts.contains(&peer.source))
                    && peer.record.restrict_to_scope(asker_scope).get_address().is_some()
                    && peer.record.get_peer() != asker
                    && !indices.contains(&index)
                {
                    match hosts.insert(peer.source) {
                        true => indices.push(index),
                        false => spare_indices.push(index),
                    }
                }
            }
            indices.extend(spare_indices.into_iter().take(end - indices.len()));
        };
        let quarter = MAX_RECORDS_PER_REPLY / 4;
        if let Some(segment) = hello.needed_segment {
            let is_holder = |peer: &Peer| peer.record.share.contains(segment);
            add_sample(MAX_SOURCES_PER_REPLY / 2, &|it| it.is_verified_source && is_holder(it));
            // Identities that claim large shares match every query, and must not fill the reply.
            add_sample(quarter, &|it| it.record.share.share <= Share::MIN_DEFAULT && is_holder(it));
            add_sample(quarter, &is_holder);
        }
        if hello.needed_subnets != 0 {
            add_sample(quarter, &|peer| peer.record.subnets & hello.needed_subnets != 0);
        }
        if hello.needs_history && !hello.is_transfer {
            for coverage in [AdvertisedHistory::Complete, AdvertisedHistory::Partial] {
                let is_match = |peer: &Peer| peer.record.get_history() == coverage;
                add_sample(MAX_SOURCES_PER_REPLY / 2, &|it| it.is_verified_source && is_match(it));
                add_sample(quarter, &is_match);
            }
        }
        if hello.needs_near_peers && self.get(asker).and_then(Peer::is_near) == Some(true) {
            add_sample(quarter, &|peer| peer.is_near() == Some(true));
        }
        add_sample(MAX_RECORDS_PER_REPLY, &|_| true);
        let create_hint = |peer: &Peer| Hint {
            record: peer.record.restrict_to_scope(asker_scope),
            is_history_source: peer.is_verified_source,
            is_near: peer.is_near() == Some(true),
        };
        indices.into_iter().map(|index| create_hint(&self.peers[index])).collect()
    }
}
