//! Asks peers for the header of a root that a client trusts. Its slot names the chunk to fetch first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use cassowary_history::messages::HistoryQuery;
use cassowary_types::p2p::PeerId;
use cassowary_types::{BeaconBlockHeader, Decode, Root, Slot, Timestamp, TreeHash};

use super::outbox::{Outbox, POLL_TIMEOUT, Purpose};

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
}

impl HeaderLookups {
    /// A lookup that fails or exceeds a limit comes again with the client's retry.
    pub fn start_lookup(
        &mut self,
        root: Root,
        peers: &BTreeSet<PeerId>,
        outbox: &mut Outbox,
        now: Timestamp,
    ) {
        self.start_times.retain(|_, start_time| now < *start_time + LOOKUP_INTERVAL);
        if self.start_times.len() >= MAX_ROOTS_PER_INTERVAL || self.start_times.contains_key(&root)
        {
            return;
        }
        self.start_times.insert(root, now);
        let loads =
            peers.iter().map(|peer| (self.loads.get(peer).copied().unwrap_or_default(), *peer));
        let loads = loads.filter(|(load, _)| load.in_flight_count < MAX_REQUESTS_PER_PEER);
        for (load, peer) in BTreeSet::from_iter(loads).into_iter().take(PEERS_PER_LOOKUP) {
            let in_flight_count = load.in_flight_count + 1;
            self.loads.insert(peer, PeerLoad { last_request_time: Some(now), in_flight_count });
            let (query, byte_count) =
                (HistoryQuery::Header(root), BeaconBlockHeader::ssz_fixed_len());
            outbox.send_query(peer, query, byte_count, POLL_TIMEOUT, Purpose::Header(root));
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
        (header.tree_hash_root() == root).then_some(header.slot)
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.loads.remove(&peer);
    }
}

#[cfg(test)]
mod tests {
    use cassowary_types::Encode;

    use super::*;

    #[test]
    fn flood_of_roots_is_limited_and_every_peer_has_its_turn() {
        let (mut lookups, mut outbox) = (HeaderLookups::default(), Outbox::default());
        let peers = BTreeSet::from_iter((0..40).map(|byte| PeerId(Root::repeat_byte(byte))));
        // No peer answers.
        for (seconds, request_count, peer_count) in
            [(0, 32, 32), (0, 0, 32), (1, 32, 40), (2, 16, 40), (3, 0, 40)]
        {
            for root in (0..100).map(Root::repeat_byte) {
                lookups.start_lookup(root, &peers, &mut outbox, Duration::from_secs(seconds));
            }
            assert_eq!(
                (outbox.take_outputs().len(), lookups.loads.len()),
                (request_count, peer_count)
            );
        }
    }

    #[test]
    #[should_panic(expected = "no lookup of the trusted root")]
    fn flood_of_unknown_roots_leaves_a_lookup_to_another_client() {
        let (mut lookups, mut outbox) = (HeaderLookups::default(), Outbox::default());
        let (peers, trusted_root) = (BTreeSet::from([PeerId(Root::ZERO)]), Root::repeat_byte(255));
        let has_lookup = (0..60).any(|seconds| {
            for root in (0..200).map(Root::repeat_byte).chain([trusted_root]) {
                lookups.start_lookup(root, &peers, &mut outbox, Duration::from_secs(seconds));
            }
            lookups.start_times.contains_key(&trusted_root)
        });
        assert!(has_lookup, "no lookup of the trusted root");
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
