//! The scheduler's open requests, and the totals that its limits apply to.

use std::collections::BTreeMap;

use cassowary_types::Timestamp;
use cassowary_types::p2p::PeerId;

use super::inventory::Item;
use super::limits::LARGE_RESPONSE_BYTES;
use super::probes::ClaimClass;

#[derive(Debug)]
pub(super) struct Request {
    pub peer: PeerId,
    pub item: Item,
    pub send_time: Timestamp,
    /// The peer's requests in flight when this one was sent, itself included.
    pub concurrency: usize,
    /// The response limit while in flight, then the response's length.
    pub reserved_bytes: usize,
    pub is_probe: bool,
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

#[derive(Default)]
pub(super) struct Loads {
    pub total: Load,
    pub probes: Load,
    pub large: Load,
    /// The peers with a nonzero `window_count`.
    pub source_count: usize,
    by_peer: BTreeMap<PeerId, Load>,
}

impl Loads {
    pub fn add_request(&mut self, request: &Request, now: Timestamp) {
        self.total.add_request(request, now);
        if request.is_probe {
            self.probes.add_request(request, now);
        }
        if request.reserved_bytes > LARGE_RESPONSE_BYTES {
            self.large.add_request(request, now);
        }
        let load = self.by_peer.entry(request.peer).or_default();
        let was_idle = load.window_count == 0;
        load.add_request(request, now);
        self.source_count += usize::from(was_idle && load.window_count > 0);
    }

    pub fn get_peer_load(&self, peer: PeerId) -> Load {
        self.by_peer.get(&peer).copied().unwrap_or_default()
    }
}
