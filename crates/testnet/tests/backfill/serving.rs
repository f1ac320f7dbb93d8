//! What a node answers to its peers.

use cassowary_history::messages::{
    CheckpointPieceRequest, HistoryQuery, HistoryRequest, ValidatorKeysRequest,
};
use cassowary_history::{ChunkRequest, PayloadRequest, PeriodRequest};
use cassowary_protocol::history::RootRequest;
use cassowary_types::p2p::{FinalizedBlocksRequest, Refusal, RequestError, Service};
use cassowary_types::{Decode, Encode, SignedBeaconBlock};

use crate::fixture::{FIXTURE, LAST_EPOCH, get_anchor};
use crate::network::Network;

#[test]
fn finalized_blocks_are_served_up_to_the_anchor_block() {
    let mut network = Network::new(1);
    let holder = network.add_holder();
    let mut blocks = Vec::<SignedBeaconBlock>::new();
    loop {
        let start_slot = blocks.last().map_or(1, |block| block.message.slot + 1);
        let body = FinalizedBlocksRequest { start_slot, max_count: u64::MAX }.as_ssz_bytes();
        let response = network.query(holder, Service::FinalizedBlocks, body).unwrap();
        let received = Vec::<SignedBeaconBlock>::from_ssz_bytes(&response).unwrap();
        assert!(received.len() <= 256);
        if received.is_empty() {
            break;
        }
        blocks.extend(received);
    }
    assert!(blocks.iter().eq(FIXTURE.blocks.values().map(|built| &*built.block)));
}

#[test]
fn unverified_blocks_are_refused() {
    let mut network = Network::new(2);
    let joiner = network.add_joiner(LAST_EPOCH);
    let body = FinalizedBlocksRequest { start_slot: 500, max_count: u64::MAX }.as_ssz_bytes();
    assert_eq!(
        network.query(joiner, Service::FinalizedBlocks, body),
        Err(Refusal::Unavailable.into())
    );
}

#[test]
fn malformed_and_out_of_range_requests_are_refused() {
    let mut network = Network::new(3);
    let holder = network.add_holder();
    for service in [Service::History, Service::FinalizedBlocks] {
        assert_eq!(network.query(holder, service, vec![9; 3]), Err(Refusal::InvalidRequest.into()));
    }
    let checkpoint = get_anchor(LAST_EPOCH).checkpoint;
    for query in [
        HistoryQuery::Chunk(ChunkRequest { index: u64::MAX, slot_count: 256, has_branch: true }),
        HistoryQuery::Chunk(ChunkRequest { index: 1, slot_count: u16::MAX, has_branch: false }),
        HistoryQuery::Period(PeriodRequest { period: u64::MAX, signature_slot: u64::MAX }),
        HistoryQuery::Payloads(PayloadRequest { slots: vec![] }),
        HistoryQuery::Payloads(PayloadRequest { slots: vec![u64::MAX, 8600, 8600] }),
        HistoryQuery::CheckpointPiece(CheckpointPieceRequest { checkpoint, index: u32::MAX }),
        HistoryQuery::ValidatorKeys(ValidatorKeysRequest { start_index: 1, end_index: 0 }),
        HistoryQuery::ValidatorKeys(ValidatorKeysRequest { start_index: 0, end_index: 10_000 }),
        HistoryQuery::ValidatorKeys(ValidatorKeysRequest { start_index: 0, end_index: u32::MAX }),
    ] {
        let request = HistoryRequest { max_response_bytes: u32::MAX, query };
        let result = network.query(holder, Service::History, request.as_ssz_bytes());
        assert!(matches!(result, Err(RequestError::Refused(_))), "{request:?}: {result:?}");
    }
}

#[test]
fn joiner_serves_what_it_has_verified_while_it_is_incomplete() {
    let mut network = Network::new(4);
    let (holder, first_joiner) = (network.add_holder(), network.add_joiner(LAST_EPOCH));
    network.run_until(|network| {
        (1..20).contains(&network.nodes[&first_joiner].service.get_progress().missing_chunk_count)
    });
    network.remove_node(holder);
    let second_joiner = network.add_joiner(LAST_EPOCH);
    network.run_for(std::time::Duration::from_secs(30));
    let [first, second] =
        [first_joiner, second_joiner].map(|peer| network.nodes[&peer].reader.get_coverage());
    assert!(!first.is_complete() && !first.get_verified_ranges().is_empty());
    assert_eq!(first.get_verified_ranges(), second.get_verified_ranges());
}

#[test]
fn requested_slot_is_fetched_first() {
    let mut network = Network::new(5);
    let joiner = network.add_joiner(LAST_EPOCH);
    network.run_for(std::time::Duration::from_secs(1));
    network.get_node(joiner).service.prioritize_slot(300);
    network.add_holder();
    network.run_until(|network| {
        !network.nodes[&joiner].reader.get_coverage().get_verified_ranges().is_empty()
    });
    assert!(network.nodes[&joiner].reader.get_coverage().get_verified_ranges()[0].contains(&300));
}

#[test]
fn requested_checkpoint_is_fetched_early_although_its_slot_is_unknown() {
    let root = get_anchor(12).checkpoint.root;
    for seed in 0..4 {
        let mut network = Network::new(seed);
        let joiner = network.add_joiner(LAST_EPOCH);
        network.run_for(std::time::Duration::from_secs(1));
        network.add_holder();
        network.run_for(std::time::Duration::from_millis(1));
        let now = network.now;
        assert!(network.nodes[&joiner].reader.find_block_slot(root).is_err());
        let request = RootRequest { root, client_address: [127, 0, 0, 1].into() };
        network.get_node(joiner).service.prioritize_root(request, now);
        network.run_until(|network| network.nodes[&joiner].reader.find_block_slot(root).is_ok());
        let missing_count = network.nodes[&joiner].service.get_progress().missing_chunk_count;
        assert!(missing_count >= 32, "{missing_count} of 35 chunks are missing");
    }
}

#[test]
fn payload_request_far_beyond_the_anchor_leaves_the_holder_serving() {
    let mut network = Network::new(8);
    let holder = network.add_holder();
    let query = HistoryQuery::Payloads(cassowary_history::PayloadRequest { slots: vec![1 << 62] });
    let request = HistoryRequest { max_response_bytes: 1 << 20, query };
    let response = network.query(holder, Service::History, request.as_ssz_bytes());
    assert!(response.unwrap_or_default().is_empty());
    let joiner = network.add_joiner(LAST_EPOCH);
    network.run_until_complete(joiner);
}
