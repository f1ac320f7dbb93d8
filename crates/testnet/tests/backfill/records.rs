//! Records come before blocks, and peers of release 0.5.3 exchange whole chunks.

use cassowary_history::messages::{Availability, HistoryQuery, HistoryRequest};
use cassowary_types::p2p::Service;
use cassowary_types::{Decode, Encode};

use crate::fixture::{HOLDER, LAST_EPOCH};
use crate::network::Network;

#[test]
fn joiner_is_complete_before_it_has_the_blocks_and_then_fetches_them() {
    let mut network = Network::new(1);
    network.add_holder();
    let joiner = network.add_joiner(LAST_EPOCH);
    network
        .run_until(|network| network.nodes[&joiner].reader.get_coverage().are_records_complete());
    let coverage = network.nodes[&joiner].reader.get_coverage();
    assert!(coverage.get_missing_blocks().len() > 17, "most of the 35 chunks have no blocks yet");
    network.nodes[&joiner].assert_history_is_real();
    network.run_until_complete(joiner);
    network.nodes[&joiner].assert_history_is_complete();
}

#[test]
fn joiner_beside_only_a_legacy_peer_derives_its_records_from_chunks() {
    let mut network = Network::new(2);
    let holder = network.add_holder();
    network.legacy_peers.insert(holder);
    let joiner = network.add_joiner(LAST_EPOCH);
    network.run_until_complete(joiner);
    network.nodes[&joiner].assert_history_is_complete();
    let is_chunk = |query: &&HistoryQuery| matches!(query, HistoryQuery::Chunk(_));
    assert_eq!(network.queries.iter().filter(is_chunk).count(), 35);
}

#[test]
fn legacy_joiner_is_told_only_of_chunks_with_blocks() {
    let mut network = Network::new(3);
    let holder = network.add_holder();
    let joiner = network.add_joiner(LAST_EPOCH);
    network
        .run_until(|network| network.nodes[&joiner].reader.get_coverage().are_records_complete());
    network.remove_node(holder);
    network.run_for(std::time::Duration::from_secs(1));
    let mut send_query = |query| {
        let request = HistoryRequest { max_response_bytes: 1 << 20, query };
        network.query(joiner, Service::History, request.as_ssz_bytes()).ok()
    };
    let response = send_query(HistoryQuery::Availability(false)).unwrap();
    let chunks = Availability::from_ssz_bytes(&response).unwrap().chunks.to_set(35);
    assert!(chunks.count_items() < 35);
    for index in 0..32 {
        let request = cassowary_history::ChunkRequest { index, slot_count: 256, has_branch: true };
        let expected = HOLDER.reader.read_chunk_response(request).ok();
        assert!(
            send_query(HistoryQuery::Chunk(request)) == expected.filter(|_| chunks.contains(index))
        );
    }
}
