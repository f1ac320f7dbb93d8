//! Backfill from peers that hold every key.

use std::time::Duration;

use cassowary_history::messages::{HistoryQuery, HistoryRequest};
use cassowary_history::{ChunkContents, ChunkRequest};
use cassowary_storage::HistoryError;
use cassowary_testnet::hostile::history::Behaviour::{self, *};
use cassowary_types::p2p::Service;
use cassowary_types::{Domain, Encode, TreeHash, iter_set_bits};

use crate::fixture::{FIXTURE, LAST_EPOCH, get_anchor};
use crate::network::Network;

const FORGING_BEHAVIOURS: [Behaviour; 11] = [
    FakeHistory,
    InventedCommittee,
    OrphanedBlock,
    OrphanedUpdate,
    NonBestUpdate,
    FlippedByte,
    OmitFirstBlock,
    OmitMiddleBlock,
    OmitLastBlock,
    EmptyRange,
    HighlyCompressed,
];

#[test]
fn fake_history_is_linked_and_signed_across_chunks() {
    let mut network = Network::new(1);
    let hostile = network.add_hostile(FakeHistory, 0);
    let mut read_blocks = |request| {
        let body =
            HistoryRequest { max_response_bytes: 1 << 20, query: HistoryQuery::Chunk(request) };
        let response = network.query(hostile, Service::History, body.as_ssz_bytes()).unwrap();
        ChunkContents::decode(request, &response).unwrap().blocks
    };
    let requests = (0..16).map(|index| ChunkRequest { index, slot_count: 256, has_branch: true });
    let blocks: Vec<_> = requests.flat_map(&mut read_blocks).collect();
    assert_eq!(blocks.len(), 1 + FIXTURE.blocks.range(..4096).count());
    let (config, registry) = (&FIXTURE.config, get_anchor(0).state.get_registry());
    for (parent, block) in blocks.iter().zip(&blocks[1..]) {
        let root = block.message.tree_hash_root();
        assert_eq!(block.message.parent_root, parent.message.tree_hash_root());
        assert_ne!(root, FIXTURE.blocks[&block.message.slot].root);
        let key = registry.get_validator_key(block.message.proposer_index).unwrap();
        let message = config.get_block_signing_root(block.message.slot, root);
        assert!(config.signature_scheme.verify(key, message, &block.signature));

        let (body, bid) = (&block.message.body, block.message.get_bid());
        let key = registry.get_builder_keys().get(bid.builder_index as usize).unwrap_or(key);
        let message = config.get_signing_root(Domain::Builder, bid.tree_hash_root());
        let signature = &body.signed_execution_payload_bid.signature;
        assert!(config.signature_scheme.verify(key, message, signature));

        let seat_keys = &get_anchor(0).state.get_current_sync_committee().pubkeys;
        let seats = iter_set_bits(body.sync_aggregate.sync_committee_bits.as_slice());
        assert!(config.signature_scheme.fast_aggregate_verify(
            seats.map(|seat| &seat_keys[seat]),
            config.get_signing_root(Domain::SyncCommittee, block.message.parent_root),
            &body.sync_aggregate.sync_committee_signature,
        ));
    }

    // The newest chunk is real, so the fake history ends in the real chain.
    let slot_count = (get_anchor(LAST_EPOCH).block.message.slot % 256 + 1) as u16;
    let newest_blocks = read_blocks(ChunkRequest { index: 34, slot_count, has_branch: false });
    assert_eq!(newest_blocks.last(), Some(&get_anchor(LAST_EPOCH).block));
}

#[test]
fn each_forgery_bans_on_the_first_response_and_the_item_comes_from_elsewhere() {
    for (seed, behaviour) in (0..).zip(FORGING_BEHAVIOURS) {
        let mut network = Network::new(seed);
        let hostile = network.add_hostile(behaviour, 0);
        let joiner = network.add_joiner(LAST_EPOCH);
        network.run_for(Duration::from_secs(5));
        assert!(network.bans.contains_key(&hostile), "{behaviour:?}");
        assert_eq!(network.forged_response_count, 1, "{behaviour:?}");
        network.add_holder();
        network.run_until_complete(joiner);
        network.nodes[&joiner].assert_history_is_complete();
    }
}

#[test]
fn payload_for_an_empty_block_bans_and_a_denied_payload_does_not() {
    let mut network = Network::new(2);
    let (forging, _denying) =
        (network.add_hostile(PayloadForEmptyBlock, 0), network.add_hostile(DenyPayloads, 0));
    network.add_holder();
    let joiner = network.add_joiner(LAST_EPOCH);
    network.run_until_complete(joiner);
    assert_eq!(network.bans.keys().collect::<Vec<_>>(), [&forging]);
    network.nodes[&joiner].assert_history_is_complete();
}

#[test]
fn only_hostile_peers_stall_backfill_until_an_honest_one_appears() {
    let mut network = Network::new(3);
    network.renews_identities = true;
    for behaviour in [FlippedByte, InventedCommittee, OmitLastBlock, Silent] {
        network.add_hostile(behaviour, 0);
    }
    let joiner = network.add_joiner(LAST_EPOCH);
    network.run_for(Duration::from_secs(60));
    assert!(network.bans.len() > 20);
    for slot in [0, 300, 8200] {
        let record = network.nodes[&joiner].reader.get_record(slot, None);
        assert!(matches!(record, Err(HistoryError::NotYetVerified)));
    }
    network.add_holder();
    network.run_until_complete(joiner);
    network.nodes[&joiner].assert_history_is_complete();
}

#[test]
fn joiners_complete_among_ten_times_as_many_forgers_with_new_identities() {
    for seed in 0..3 {
        let mut network = Network::new(seed);
        network.renews_identities = true;
        for index in 0..30 {
            let behaviours = [FlippedByte, FakeHistory, OrphanedBlock, Trickle, NonBestUpdate];
            network.add_hostile(behaviours[index % 5], index % 7);
        }
        network.add_holder();
        let joiners = [network.add_joiner(LAST_EPOCH), network.add_joiner(LAST_EPOCH)];
        for joiner in joiners {
            network.run_until_complete(joiner);
            network.nodes[&joiner].assert_history_is_complete();
        }
        assert!(!network.bans.is_empty());
    }
}

#[test]
fn peers_that_do_not_deliver_are_replaced_and_never_banned() {
    for (seed, behaviour) in (0..).zip([Silent, Trickle, Oversized, FalseSize]) {
        let mut network = Network::new(seed);
        for index in 0..20 {
            network.add_hostile(behaviour, index % 2 * 8);
        }
        let joiner = network.add_joiner(LAST_EPOCH);
        network.run_for(Duration::from_secs(2));
        assert!(!network.nodes[&joiner].service.get_progress().is_complete);
        network.add_holder();
        network.run_until_complete(joiner);
        assert!(network.bans.is_empty(), "{behaviour:?}");
        network.nodes[&joiner].assert_history_is_complete();
    }
}
