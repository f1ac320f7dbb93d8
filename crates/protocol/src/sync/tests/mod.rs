mod forks;
mod large_payloads;
mod network;

use cassowary_state::{BlockOptions, BuiltBlock, ChainBuilder};
use cassowary_types::Root;

use self::network::{Behaviour, Host, Network, STEP, get_peer};
use super::limits::*;
use super::*;

const FAST_BYTES_PER_SECOND: f64 = 12.5e6;

fn create_builder() -> ChainBuilder {
    ChainBuilder::new(1, 64)
}

/// Builds a chain that finalizes nothing, as one side of an even partition does.
fn build_unfinalized_chain(block_count: usize, mean_payload_bytes: usize) -> Vec<BuiltBlock> {
    let get_size = |index| mean_payload_bytes * (50 + (50 + 37 * index) % 101) / 100;
    build_chain_with_payloads((0..block_count).map(get_size))
}

/// Returns a chain with equal payloads, whose responses end together, and one with unequal ones.
fn build_both_chains(block_count: usize, payload_bytes: usize) -> [Vec<BuiltBlock>; 2] {
    let equal_sizes = std::iter::repeat_n(payload_bytes, block_count);
    [build_chain_with_payloads(equal_sizes), build_unfinalized_chain(block_count, payload_bytes)]
}

fn build_chain_with_payloads(payload_sizes: impl Iterator<Item = usize>) -> Vec<BuiltBlock> {
    let mut builder = create_builder();
    let build_block = |payload_bytes| {
        builder
            .build_block(&BlockOptions { participation: 0.5, payload_bytes, ..Default::default() })
            .unwrap()
    };
    payload_sizes.map(build_block).collect()
}

fn count_bytes(blocks: &[BuiltBlock]) -> f64 {
    blocks.iter().map(|it| (it.block.ssz_bytes_len() + it.envelope.ssz_bytes_len()) as f64).sum()
}

#[test]
fn long_chain_arrives_once_and_at_the_rate_of_the_link() {
    let chains = build_both_chains(600, 130_000);
    let peers = [(1, Behaviour::Honest), (16, Behaviour::Honest), (1, Behaviour::Legacy)];
    for (blocks, (peer_count, behaviour)) in chains.iter().flat_map(|it| peers.map(|p| (it, p))) {
        let mut network = Network::new(blocks, FAST_BYTES_PER_SECOND);
        network.add_peers(peer_count, behaviour);
        let (seconds, needed_bytes) = (network.run_until_synced(), count_bytes(blocks));
        assert!(seconds < 1.25 * needed_bytes / FAST_BYTES_PER_SECOND, "{peer_count}: {seconds}");
        assert!(network.received_bytes < 1.02 * needed_bytes, "{}", network.received_bytes);
    }
}

#[test]
fn link_that_is_slower_than_every_timeout_carries_few_duplicates() {
    // One payload takes 16 s.
    let chains = build_both_chains(100, 32_000);
    for (blocks, peer_count) in chains.iter().flat_map(|blocks| [(blocks, 1), (blocks, 16)]) {
        let mut network = Network::new(blocks, 2000.0);
        network.client.sync.set_current(true);
        network.add_peers(peer_count, Behaviour::Honest);
        network.run_until_synced();
        // Each peer may repeat one smallest request of each class before its time is known.
        let max_wasted_bytes = peer_count as f64 * count_bytes(&blocks[..4]);
        let wasted_bytes = network.received_bytes - count_bytes(blocks);
        assert!(wasted_bytes < 0.5 * count_bytes(blocks), "{peer_count}: {wasted_bytes}");
        assert!(wasted_bytes < max_wasted_bytes, "{peer_count}: {wasted_bytes}");
    }
}

#[test]
fn hostile_majority_delays_a_sync_by_a_bounded_time_per_peer() {
    let unfinalized_blocks = build_unfinalized_chain(300, 1000);
    for blocks in [unfinalized_blocks, create_builder().build_blocks(600).unwrap()] {
        for behaviour in
            [Behaviour::Silent, Behaviour::Trickling, Behaviour::Refusing, Behaviour::Delaying]
        {
            let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
            network.add_peers(12, behaviour);
            network.add_peers(1, Behaviour::Honest);
            // Each can hold the blocks for a second, and then the payloads.
            let seconds = network.run_until_synced();
            assert!(seconds < 24.0, "{behaviour:?}: {seconds}");
        }
    }
}

#[test]
fn forged_response_in_a_full_queue_bans_only_its_sender_and_is_not_stored() {
    let blocks = create_builder().build_blocks(3000).unwrap();
    let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
    network.add_peers(2, Behaviour::Honest);
    network.add_peers(2, Behaviour::SwappingSignatures);
    network.client.job_time += Duration::from_secs(5);
    while network.client.sync.block_responses.iter().map(|it| it.queue_weight).sum::<usize>()
        < MAX_QUEUED_WEIGHT
    {
        assert!(!network.has_server_head(), "the import did not wait for the job");
        network.run_step();
    }
    network.run_until_synced();
    assert!(!network.banned_peers.is_empty());
    let store = network.client.importer.chain.get_store();
    assert!(blocks.iter().all(|it| store.read_block(it.root).unwrap() == Some(it.block.clone())));
}

#[test]
fn unreachable_block_counts_only_over_an_epoch_after_the_last_held_majority() {
    let blocks = create_builder().build_blocks(600).unwrap();
    let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
    network.add_peers(1, Behaviour::WithoutHistory);
    (0..300).for_each(|_| network.run_step());
    let Host { sync, importer, .. } = &network.client;
    let slots = [(566, 602), (566, 603), (567, 603)].map(|(signed_slot, clock_slot)| {
        sync.find_unreachable_slot(&importer.chain, (Some(signed_slot), None), clock_slot)
    });
    assert_eq!(slots, [None, Some(599), None]);
}

#[test]
fn probes_of_peers_without_history_delay_a_sync_no_more_than_their_refusals() {
    let blocks = create_builder().build_blocks(2048).unwrap();
    let [baseline_seconds, seconds] = [0, 12].map(|peer_count| {
        let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
        network.add_peers(peer_count, Behaviour::WithoutHistory);
        network.add_peers(1, Behaviour::Honest);
        network.run_until_synced()
    });
    assert!(seconds < baseline_seconds + 12.0 * 0.15, "{seconds} s, baseline {baseline_seconds} s");
}

#[test]
fn peers_without_history_cost_a_distant_node_one_round_trip_together() {
    let blocks = create_builder().build_blocks(2048).unwrap();
    let [baseline_seconds, seconds] = [0, 48].map(|peer_count| {
        let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
        network.add_peers(peer_count, Behaviour::WithoutHistory);
        network.add_peers(1, Behaviour::Honest);
        network.run_until_synced()
    });
    assert!(seconds < baseline_seconds + 0.5, "{seconds} s, baseline {baseline_seconds} s");
}

#[test]
fn late_responses_do_not_shrink_the_requests_of_a_distant_node() {
    let blocks = create_builder().build_blocks(2048).unwrap();
    let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
    network.add_peers(1, Behaviour::Overloaded);
    // Requests for 32 blocks would take 190 s.
    (0..Duration::from_secs(60).div_duration_f64(STEP) as usize).for_each(|_| network.run_step());
    assert!(network.client.importer.chain.has_block(blocks[2047].root));
}

#[test]
fn finalized_blocks_are_compressed_unless_their_peer_runs_the_last_release() {
    let blocks = create_builder().build_blocks(600).unwrap();
    let [byte_count, legacy_byte_count] = [Behaviour::Honest, Behaviour::Legacy].map(|behaviour| {
        let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
        network.add_peers(1, behaviour);
        network.run_until_synced();
        network.received_bytes
    });
    assert!(byte_count < 0.8 * legacy_byte_count, "{byte_count} against {legacy_byte_count}");
}

#[test]
fn response_to_a_hedged_request_adds_no_block_to_the_queue_again() {
    let blocks = create_builder().build_blocks(1000).unwrap();
    let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
    network.add_peers(3, Behaviour::Overloaded);
    network.add_peers(1, Behaviour::Busy);
    network.client.job_time += Duration::from_secs(20);
    while !network.has_server_head() {
        network.run_step();
        let bodies = network.client.sync.block_responses.iter().flat_map(|it| &it.bodies);
        assert_eq!(std::collections::BTreeSet::from_iter(bodies.clone()).len(), bodies.count());
    }
}

#[test]
fn search_for_other_payloads_waits_for_a_backlog_of_head_payloads() {
    let blocks = build_unfinalized_chain(1000, 10);
    let graffiti = Root::repeat_byte(1);
    let options = BlockOptions { graffiti, participation: 0.0, ..Default::default() };
    let fork = create_builder().fork_at(blocks[990].state.clone()).build_block(&options).unwrap();
    let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
    network.server.import_blocks(std::slice::from_ref(&fork));
    network.add_peers(1, Behaviour::Honest);
    let backlog = (0..1000).find_map(|_| {
        network.run_step();
        let chain = &network.client.importer.chain;
        chain.has_payload(fork.root).then(|| chain.iter_needed_payloads().count())
    });
    assert!(backlog.is_some_and(|count| count <= MAX_HEAD_PAYLOAD_BACKLOG), "{backlog:?}");
}

#[test]
fn finalized_blocks_arrive_once_from_several_peers_and_without_payloads() {
    let mut builder = create_builder();
    let options = BlockOptions { payload_bytes: 2000, ..Default::default() };
    let blocks = Vec::from_iter((0..1000).map(|_| builder.build_block(&options).unwrap()));
    let mut network = Network::new(&blocks, 1e5);
    network.client.import_blocks(&build_unfinalized_chain(100, 10));
    network.add_peers(4, Behaviour::Honest);
    network.run_until_synced();
    let needed_bytes = count_bytes(&blocks) - 900.0 * 2000.0;
    assert!(network.received_bytes < needed_bytes, "{}", network.received_bytes);
}

#[test]
fn requests_for_finalized_blocks_grow_although_many_busy_peers_take_turns() {
    let blocks = create_builder().build_blocks(2048).unwrap();
    let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
    network.add_peers(48, Behaviour::Busy);
    // Requests for 32 blocks would take 32 s.
    let seconds = network.run_until_synced();
    assert!(seconds < 12.0, "{seconds}");
}

#[test]
fn requests_of_a_heal_do_not_grow_with_the_number_of_returning_peers() {
    let blocks = build_unfinalized_chain(4, 1000);
    let request_counts = [12, 48].map(|peer_count| {
        let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
        network.client.sync.set_current(true);
        network.run_step();
        network.add_peers(peer_count, Behaviour::Honest);
        (0..1100).for_each(|_| network.run_step());
        assert!(network.has_server_head());
        network.request_count
    });
    assert!(request_counts[0] == request_counts[1] && request_counts[0] < 16, "{request_counts:?}");
}

#[test]
fn forks_for_old_slots_do_not_delay_the_head() {
    let blocks = build_unfinalized_chain(40, 1000);
    let seconds = [0, 200].map(|fork_count| {
        let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
        network.client.import_blocks(&blocks[..38]);
        for index in 0..fork_count {
            let graffiti = Root::repeat_byte(index + 1);
            let options = BlockOptions { graffiti, participation: 0.0, ..Default::default() };
            let mut builder =
                create_builder().fork_at(blocks[usize::from(index % 30)].state.clone());
            network.server.import_blocks(&[builder.build_block(&options).unwrap()]);
        }
        network.add_peers(4, Behaviour::Honest);
        network.run_until_synced()
    });
    assert_eq!(seconds[0], seconds[1]);
}

#[test]
fn identities_that_flood_requests_and_read_nothing_do_not_starve_a_new_peer() {
    let blocks = build_unfinalized_chain(1, RESPONSE_TARGET_BYTES);
    let mut host = Host::new(2, &blocks);
    let body = ChainRequest::WholePayloads(vec![blocks[0].root]).as_ssz_bytes();
    (0..9).for_each(|index| host.sync.add_peer(get_peer(index), Timestamp::ZERO));
    let mut served_ids = Vec::new();
    for round in 0..4 {
        for id in 1000 * (round + 1)..1000 * (round + 2) {
            host.handle_request(id, get_peer(1 + id as usize % 8), &body);
        }
        host.handle_request(round, get_peer(0), &body);
        served_ids.extend(host.poll_commands().iter().filter_map(|command| match command {
            NetworkCommand::Respond { id, result: Ok(_) } => Some(id.0),
            _ => None,
        }));
        assert!(served_ids.contains(&round));
        host.sync.handle_response_finished(InboundId(round));
    }
    assert_eq!(served_ids.len(), 4 + 8 * MAX_UNSENT_BYTES_PER_PEER / RESPONSE_TARGET_BYTES);
}

#[test]
fn fetched_votes_for_old_blocks_do_not_need_the_gossip_budget() {
    let blocks = build_unfinalized_chain(100, 10);
    let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
    network.client.import_blocks(&blocks);
    for (slot, built) in (90..).zip(&blocks[..2]) {
        let builder = create_builder().fork_at(built.state.clone());
        network.server.import_vote(&builder.build_attestation(slot, false, |_| true).unwrap());
    }
    let chain = &mut network.client.importer.chain;
    assert!(chain.get_state_within_budget(blocks[10].root, 1000).is_err());
    network.add_peers(1, Behaviour::Honest);
    (0..100).for_each(|_| network.run_step());
    let [client_digest, server_digest] =
        [network.client, network.server].map(|host| host.importer.chain.get_snapshot().view_digest);
    assert_eq!(client_digest, server_digest);
}

#[test]
fn fetched_votes_are_announced_only_if_they_change_the_head() {
    let siblings = [1, 2].map(Root::repeat_byte).map(|graffiti| {
        let options = BlockOptions { graffiti, participation: 0.0, ..Default::default() };
        create_builder().build_block(&options).unwrap()
    });
    let request_counts = [false, true].map(|changes_head| {
        let mut network = Network::new(&siblings, FAST_BYTES_PER_SECOND);
        network.client.import_blocks(&siblings);
        let head_root = network.client.importer.chain.get_head().root;
        let built = siblings.iter().find(|it| (it.root != head_root) == changes_head).unwrap();
        let builder = create_builder().fork_at(built.state.clone());
        network.server.import_vote(&builder.build_attestation(1, false, |_| true).unwrap());
        // The votes of slot 1 count once the view slot is later.
        network
            .client
            .import_vote(&create_builder().build_attestation(2, false, |_| true).unwrap());
        network.client.sync.set_current(true);
        (0..2).for_each(|_| network.run_step());
        network.add_peers(8, Behaviour::Honest);
        (0..500).for_each(|_| network.run_step());
        assert_eq!(network.client.importer.chain.get_head().root, built.root);
        network.request_count
    });
    assert_eq!(request_counts, [5, 9]);
}

#[test]
fn votes_of_the_current_slot_are_left_to_the_relay_at_first() {
    let blocks = build_unfinalized_chain(1, 10);
    let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
    network.client.import_blocks(&blocks);
    network.client.sync.set_current(true);
    let builder = create_builder().fork_at(blocks[0].state.clone());
    network.server.import_vote(&builder.build_attestation(2, true, |_| true).unwrap());
    network.add_peers(1, Behaviour::Honest);
    let view_slots = [500, 600].map(|step_count| {
        (0..step_count).for_each(|_| network.run_step());
        network.client.importer.chain.get_snapshot().view_slot
    });
    assert_eq!(view_slots, [1, 2]);
}

#[test]
fn overloaded_peers_are_not_asked_for_the_same_data() {
    let blocks = build_unfinalized_chain(4, 100_000);
    let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
    network.add_peers(12, Behaviour::Overloaded);
    network.run_until_synced();
    (0..500).for_each(|_| network.run_step());
    assert!(network.received_bytes < 1.02 * count_bytes(&blocks), "{}", network.received_bytes);
}

#[test]
fn burst_of_new_peers_does_not_suspend_the_exchange_with_a_known_one() {
    let (config, known_peer) = (create_builder().get_config().clone(), get_peer(0));
    let start_time = config.get_slot_time(10, 11);
    let mut exchange = Exchange::new(config.clone(), start_time);
    let mut requester = Requester::new(config.get_slot_duration(), start_time);
    exchange.is_current = true;
    (0..20).rev().for_each(|index| exchange.add_peer(get_peer(index), start_time));
    let now = config.get_slot_start(11);
    exchange.record_status(known_peer, now);
    let mut commands = Vec::new();
    let context = &mut Context { now, commands: &mut commands };
    exchange.send_statuses(Vec::new, now, &mut requester, context);
    let is_asked =
        |command: &_| matches!(command, NetworkCommand::Request(it) if it.peer == known_peer);
    assert_eq!((commands.len(), commands.iter().any(is_asked)), (6, true));
}
