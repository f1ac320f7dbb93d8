//! The scheduler's open requests, and the totals that its limits apply to.

use std::collections::BTreeMap;
use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::PeerId;

use super::inventory::Item;
use super::limits::{
    LARGE_RESPONSE_BYTES, MAX_PROBE_RESERVED_BYTES, MAX_RESPONSE_BYTES, PROVEN_RESERVED_BYTES,
};
use super::probes::ClaimClass;

/// A probe that counts towards no `Pool`, and whose timeout is not doubled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ExtraProbe {
    /// For a peer that has never timed out. One may be open.
    First,
    /// For any other. Its peer may need the doubled timeout, and so keeps its turn for the pools.
    /// One may be open.
    Retry,
    /// A short first request to a new peer in a stalled download. The peer keeps its turn.
    Trial,
}

#[derive(Debug)]
pub(super) struct Request {
    pub peer: PeerId,
    pub item: Item,
    pub send_time: Timestamp,
    /// Only the request of a peer that has timed out before can outlast it.
    pub timeout: Duration,
    /// The peer's requests in flight when this one was sent, itself included.
    pub concurrency: usize,
    /// The response limit while in flight, then the response's length.
    pub reserved_bytes: usize,
    pub is_probe: bool,
    pub extra_probe: Option<ExtraProbe>,
    pub claim_class: ClaimClass,
    pub is_in_flight: bool,
    /// From this time on the item may be requested again. `None` once it has been.
    pub straggler_time: Option<Timestamp>,
}

/// Totals over a set of requests.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    pub open_count: usize,
    pub in_flight_count: usize,
    /// Those in flight that are not stragglers. Silent peers must not occupy a small window.
    pub window_count: usize,
    pub reserved_bytes: usize,
}

impl Load {
    fn add_request(&mut self, request: &Request, now: Timestamp) {
        let is_timely = request.straggler_time.is_some_and(|time| now < time);
        self.window_count += usize::from(request.is_in_flight && is_timely);
        self.open_count += 1;
        self.in_flight_count += usize::from(request.is_in_flight);
        self.reserved_bytes += request.reserved_bytes;
    }
}

/// A part of the reserved bytes with its own limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Pool {
    LargeProbes,
    Probes,
    LargeProven,
}

impl Pool {
    /// Yields the pools that a request with `byte_count` reserved bytes counts towards.
    pub fn iter_pools(is_probe: bool, byte_count: usize) -> impl Iterator<Item = Self> {
        let large_pool = if is_probe { Self::LargeProbes } else { Self::LargeProven };
        let large_pool = (byte_count > LARGE_RESPONSE_BYTES).then_some(large_pool);
        large_pool.into_iter().chain(is_probe.then_some(Self::Probes))
    }

    /// Returns the pool's limit while all requests together may reserve `total_bytes`.
    pub fn get_limit(self, total_bytes: usize) -> usize {
        match self {
            Self::LargeProbes | Self::LargeProven => MAX_RESPONSE_BYTES,
            Self::Probes => MAX_PROBE_RESERVED_BYTES.min(total_bytes - PROVEN_RESERVED_BYTES),
        }
    }
}

#[derive(Default)]
pub(super) struct Loads {
    pub total: Load,
    by_pool: [Load; 3],
    /// The peers with a nonzero `window_count`.
    pub source_count: usize,
    pub proven_in_flight_count: usize,
    by_peer: BTreeMap<PeerId, Load>,
}

impl Loads {
    pub fn add_request(&mut self, request: &Request, now: Timestamp) {
        self.total.add_request(request, now);
        self.proven_in_flight_count += usize::from(request.is_in_flight && !request.is_probe);
        let pools = Pool::iter_pools(request.is_probe, request.reserved_bytes);
        for pool in pools.filter(|_| request.extra_probe.is_none()) {
            self.by_pool[pool as usize].add_request(request, now);
        }
        let load = self.by_peer.entry(request.peer).or_default();
        let was_idle = load.window_count == 0;
        load.add_request(request, now);
        self.source_count += usize::from(was_idle && load.window_count > 0);
    }

    pub fn get_pool_load(&self, pool: Pool) -> Load {
        self.by_pool[pool as usize]
    }

    pub fn get_peer_load(&self, peer: PeerId) -> Load {
        self.by_peer.get(&peer).copied().unwrap_or_default()
    }
}
