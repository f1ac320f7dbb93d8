//! Items that take several responses, in a backfill and in reads.

use std::time::Duration;

use cassowary_history::BlocksRequest;
use cassowary_history::messages::HistoryQuery;
use cassowary_protocol::history::{FetchTarget, Fetched};
use cassowary_testnet::hostile::history::Behaviour::*;
use cassowary_types::p2p::PeerId;

use crate::fixture::{FIXTURE, LARGE_PAYLOAD_SLOT, LAST_EPOCH};
use crate::network::Network;

const TARGETS: [FetchTarget; 4] = [
    FetchTarget::Blocks(BlocksRequest { start_slot: 301, slot_count: 1 }),
    FetchTarget::Blocks(BlocksRequest { start_slot: 777, slot_count: 240 }),
    FetchTarget::Payload(LARGE_PAYLOAD_SLOT - 1),
    FetchTarget::Payload(LARGE_PAYLOAD_SLOT),
];

fn count_queries(network: &Network, predicate: impl Fn(&HistoryQuery) -> bool) -> usize {
    network.queries.iter().filter(|query| predicate(query)).count()
}

#[test]
fn large_payload_and_chunks_arrive_in_pieces_from_several_peers() {
    let mut network = Network::new(1);
    network.max_blocks_bytes = Some(50_000);
    (0..3).for_each(|_| _ = network.add_holder());
    let joiner = network.add_joiner(LAST_EPOCH);
    network.run_until_complete(joiner);
    network.nodes[&joiner].assert_history_is_complete();
    assert_eq!(count_queries(&network, |it| matches!(it, HistoryQuery::PayloadPiece(_))), 10);
    assert!(count_queries(&network, |it| matches!(it, HistoryQuery::Blocks(_))) > 2 * 35);
    assert_eq!(count_queries(&network, HistoryQuery::is_legacy), 0);
}

/// Returns a node with all records.
fn add_reader(network: &mut Network) -> PeerId {
    let (holder, reader) = (network.add_holder(), network.add_joiner(LAST_EPOCH));
    network.run_until_complete(reader);
    network.remove_node(holder);
    network.run_for(Duration::from_secs(1));
    reader
}

/// Fetches `target`, checks the result, and returns the time.
fn fetch_target(
    network: &mut Network,
    reader: PeerId,
    target: FetchTarget,
    holders: &[PeerId],
) -> Duration {
    let start_time = network.now;
    network.get_node(reader).service.fetcher.set_holders(target, holders.to_vec(), start_time);
    let results = (0..3000).find_map(|_| {
        network.run_for(Duration::from_millis(10));
        network.fetched.pop()
    });
    match results.unwrap() {
        (FetchTarget::Blocks(request), Fetched::Blocks(blocks)) => {
            let expected = FIXTURE.blocks.range(request.get_slots()).map(|(_, it)| &*it.block);
            assert!(FetchTarget::Blocks(request) == target && blocks.iter().eq(expected));
        }
        (FetchTarget::Payload(slot), Fetched::Payload(envelope)) => {
            assert!(FetchTarget::Payload(slot) == target);
            assert!(envelope == FIXTURE.blocks[&slot].envelope.encode());
        }
        (target, _) => panic!("the result for {target:?} is of another kind"),
    }
    network.now - start_time
}

#[test]
fn reads_arrive_from_current_peers_and_from_those_of_release_0_5_3() {
    for is_legacy in [false, true] {
        let mut network = Network::new(2);
        let reader = add_reader(&mut network);
        network.max_blocks_bytes = Some(50_000);
        let holder = network.add_holder();
        network.legacy_peers.extend(is_legacy.then_some(holder));
        network.run_for(Duration::from_secs(1));
        for target in TARGETS {
            fetch_target(&mut network, reader, target, &[holder]);
        }
        assert_eq!(count_queries(&network, HistoryQuery::is_legacy) > 0, is_legacy);
        network.assert_idle(reader);
    }
}

#[test]
fn read_passes_silent_refusing_and_forging_holders() {
    for (seed, behaviour) in (0..).zip([Silent, Trickle, DenyPayloads, FlippedByte, FalseSize]) {
        for target in TARGETS {
            let mut network = Network::new(seed);
            let reader = add_reader(&mut network);
            let mut holders = Vec::from_iter((0..6).map(|_| network.add_hostile(behaviour, 0)));
            holders.push(network.add_holder());
            network.run_for(Duration::from_secs(1));
            let duration = fetch_target(&mut network, reader, target, &holders);
            assert!(
                duration < Duration::from_millis(1500),
                "{behaviour:?}, {target:?}: {duration:?}"
            );
            assert_eq!(!network.bans.is_empty(), behaviour == FlippedByte);
        }
    }
}

#[test]
fn forged_piece_after_a_correct_header_bans_and_the_rest_comes_from_elsewhere() {
    let mut network = Network::new(3);
    let (reader, target) = (add_reader(&mut network), FetchTarget::Payload(LARGE_PAYLOAD_SLOT));
    let hostile = network.add_hostile(FlippedByte, 4);
    network.run_for(Duration::from_secs(1));
    let now = network.now;
    network.get_node(reader).service.fetcher.set_holders(target, vec![hostile], now);
    network.run_until(|network| network.bans.contains_key(&hostile));
    assert!(network.nodes[&reader].service.fetcher.needs_holders(target, network.now));
    let holder = network.add_holder();
    network.run_for(Duration::from_secs(1));
    network.queries.clear();
    fetch_target(&mut network, reader, target, &[holder]);
    assert!(network.queries.iter().all(|it| matches!(it, HistoryQuery::PayloadPiece(_))));
    assert_eq!(network.queries.len(), 7, "three of the ten pieces were correct");
}

#[test]
fn forged_blocks_ban_their_sender_once_the_records_are_stored() {
    let behaviours =
        [FakeHistory, OrphanedBlock, OmitFirstBlock, OmitMiddleBlock, OmitLastBlock, EmptyRange];
    for (seed, behaviour) in (0..).zip(behaviours.into_iter().chain([HighlyCompressed])) {
        let mut network = Network::new(seed);
        let (holder, joiner) = (network.add_holder(), network.add_joiner(LAST_EPOCH));
        network.run_until(|it| it.nodes[&joiner].reader.get_coverage().are_records_complete());
        network.remove_node(holder);
        let hostile = network.add_hostile(behaviour, 0);
        network.run_until(|network| network.bans.contains_key(&hostile));
        assert!(network.bans[&hostile].starts_with("Blocks"), "{}", network.bans[&hostile]);
        network.add_holder();
        network.run_until_complete(joiner);
        network.nodes[&joiner].assert_history_is_complete();
    }
}
