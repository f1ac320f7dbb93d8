//! Asks peers for the header of a root that a client trusts. Its slot names the chunk to fetch first.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use cassowary_history::messages::HistoryQuery;
use cassowary_types::p2p::PeerId;
use cassowary_types::{BeaconBlockHeader, Decode, Root, Slot, Timestamp, TreeHash};

use super::outbox::{Outbox, POLL_TIMEOUT, Purpose};
use super::root_queue::{RootQueue, RootRequest};

/// Any client can name any root, so these limit the requests that clients cause.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
const MAX_ROOTS_PER_INTERVAL: usize = 4;
const PEERS_PER_LOOKUP: usize = 8;
const MAX_REQUESTS_PER_PEER: usize = 2;

/// The order is that in which peers are asked.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct PeerLoad {
    last_request_time: Option<Timestamp>,
    in_flight_count: usize,
}

#[derive(Default)]
pub(super) struct HeaderLookups {
    /// The lookups of the last `LOOKUP_INTERVAL`.
    start_times: BTreeMap<Root, Timestamp>,
    loads: BTreeMap<PeerId, PeerLoad>,
    queue: RootQueue,
}

impl HeaderLookups {
    /// Queues `request`, and starts as many lookups as the limits allow. A client's retry repeats a
    /// lookup that has failed, and starts those that wait.
    pub fn start_lookup(
        &mut self,
        request: RootRequest,
        peers: &BTreeSet<PeerId>,
        outbox: &mut Outbox,
        now: Timestamp,
    ) {
        self.start_times.retain(|_, start_time| now < *start_time + LOOKUP_INTERVAL);
        self.queue.push_request(request, !self.start_times.contains_key(&request.root), now);
        while self.start_times.len() < MAX_ROOTS_PER_INTERVAL {
            let loads =
                peers.iter().map(|peer| (self.loads.get(peer).copied().unwrap_or_default(), *peer));
            let loads = loads.filter(|(load, _)| load.in_flight_count < MAX_REQUESTS_PER_PEER);
            let loads = BTreeSet::from_iter(loads);
            let Some(root) = loads.first().and_then(|_| self.queue.pop_root()) else { return };
            // Several addresses can wait for one root.
            let Entry::Vacant(entry) = self.start_times.entry(root) else { continue };
            entry.insert(now);
            for (load, peer) in loads.into_iter().take(PEERS_PER_LOOKUP) {
                let in_flight_count = load.in_flight_count + 1;
                self.loads.insert(peer, PeerLoad { last_request_time: Some(now), in_flight_count });
                let (query, byte_count) =
                    (HistoryQuery::Header(root), BeaconBlockHeader::ssz_fixed_len());
                outbox.send_query(peer, query, byte_count, POLL_TIMEOUT, Purpose::Header(root));
            }
        }
    }

    /// Returns the slot of the block `root`, if `response` is its header.
    pub fn handle_response(
        &mut self,
        root: Root,
        peer: PeerId,
        response: Option<Bytes>,
    ) -> Option<Slot> {
        if let Some(load) = self.loads.get_mut(&peer) {
            // The request can be one of an earlier connection.
            load.in_flight_count = load.in_flight_count.saturating_sub(1);
        }
        let header = BeaconBlockHeader::from_ssz_bytes(&response?).ok()?;
        (header.tree_hash_root() == root)
            .then_some(header.slot)
            .inspect(|_| self.queue.record_success(root))
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.loads.remove(&peer);
    }
}

#[cfg(test)]
mod tests {
    use cassowary_types::Encode;

    use super::*;

    fn create_request(root_index: u64, address_index: u8) -> RootRequest {
        let root = Root::right_padding_from(&root_index.to_le_bytes());
        RootRequest { root, client_address: [10, 0, 0, address_index].into() }
    }

    #[test]
    fn flood_of_roots_is_limited_and_every_peer_has_its_turn() {
        let (mut lookups, mut outbox) = (HeaderLookups::default(), Outbox::default());
        let peers = BTreeSet::from_iter((0..40).map(|byte| PeerId(Root::repeat_byte(byte))));
        // No peer answers.
        for (seconds, request_count, peer_count) in
            [(0, 32, 32), (0, 0, 32), (1, 32, 40), (2, 16, 40), (3, 0, 40)]
        {
            for request in (0..100).map(|index| create_request(index, 1)) {
                lookups.start_lookup(request, &peers, &mut outbox, Duration::from_secs(seconds));
            }
            assert_eq!(
                (outbox.take_outputs().len(), lookups.loads.len()),
                (request_count, peer_count)
            );
        }
    }

    #[test]
    fn flood_of_unknown_roots_leaves_a_lookup_to_another_client() {
        // A loop and a series of new roots from the client's own address, and a faster series from another.
        for (root_count, interval_ms, address_index) in
            [(200, 1, 1), (u64::MAX, 5, 1), (u64::MAX, 1, 2)]
        {
            let (mut lookups, mut outbox) = (HeaderLookups::default(), Outbox::default());
            let (peer, trusted_request) = (PeerId(Root::ZERO), create_request(u64::MAX, 1));
            let mut lookup_times = BTreeSet::new();
            for time_ms in (0..8000).step_by(interval_ms) {
                let flood_request = create_request(time_ms % root_count, address_index);
                let retry = (time_ms > 1000 && time_ms % 1000 == 500).then_some(trusted_request);
                for request in [flood_request].into_iter().chain(retry) {
                    let now = Duration::from_millis(time_ms);
                    lookups.start_lookup(request, &[peer].into(), &mut outbox, now);
                    for _ in outbox.take_outputs() {
                        lookups.handle_response(Root::ZERO, peer, None);
                    }
                }
                lookup_times.extend(lookups.start_times.get(&trusted_request.root).copied());
            }
            assert!(lookup_times.len() >= 3, "{lookup_times:?} with {root_count} roots");
        }
    }

    #[test]
    fn only_the_header_of_the_root_gives_a_slot() {
        let header = BeaconBlockHeader { slot: 7, ..BeaconBlockHeader::default() };
        for (root, expected) in [(header.tree_hash_root(), Some(7)), (Root::ZERO, None)] {
            let (peer, response) = (PeerId(Root::ZERO), Some(header.as_ssz_bytes().into()));
            assert_eq!(HeaderLookups::default().handle_response(root, peer, response), expected);
        }
    }
}
