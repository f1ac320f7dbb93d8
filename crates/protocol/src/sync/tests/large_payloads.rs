//! Payloads whose transfer outlasts the minimum delay of an overdue fetch.

use super::*;

const PAYLOAD_BYTES: usize = 10_000_000;

#[test]
fn large_payloads_on_a_shared_downlink_are_not_downloaded_repeatedly() {
    let blocks = build_chain_with_payloads(std::iter::repeat_n(PAYLOAD_BYTES, 9));
    for (mbit_s, payload_count, peer_count) in [(50.0, 9, 16), (25.0, 4, 12), (5.0, 1, 7)] {
        let blocks = &blocks[..payload_count];
        let mut network = Network::new(blocks, mbit_s * 125e3);
        // Congestion control shares a real link unequally.
        network.max_weight = 5;
        network.add_peers(peer_count, Behaviour::Honest);
        network.run_until_synced();
        let byte_ratio = network.received_bytes / count_bytes(blocks);
        assert!(byte_ratio < 1.25, "{mbit_s} Mbit/s: {byte_ratio}");
    }
}

#[test]
fn round_trips_do_not_limit_the_rate_of_payload_pieces() {
    let blocks = build_chain_with_payloads(std::iter::repeat_n(4_000_000, 40));
    let mut network = Network::new(&blocks, 125e6);
    network.add_peers(3, Behaviour::Honest);
    network.add_peers(7, Behaviour::RateLimited { bytes_per_second: 500_000 });
    let bytes_per_second = count_bytes(&blocks) / network.run_until_synced();
    // Four pieces of 256 KiB in each round trip of 100 ms are 10.5 MB/s.
    assert!(bytes_per_second > 2.0 * 10.5e6, "{bytes_per_second}");
    assert!(network.received_bytes < 1.05 * count_bytes(&blocks), "{}", network.received_bytes);
}

/// Returns the seconds for a sync at 3 MB/s, if `peer_count` hostile peers precede the honest one.
fn measure_hostile_sync(blocks: &[BuiltBlock], peer_count: usize, behaviour: Behaviour) -> f64 {
    let mut network = Network::new(blocks, 3e6);
    network.add_peers(peer_count, behaviour);
    (0..50).for_each(|_| network.run_step());
    network.add_peers(1, Behaviour::Honest);
    network.run_until_synced()
}

#[test]
fn false_responses_of_any_rate_delay_a_sync_by_a_bounded_time() {
    let blocks = build_chain_with_payloads([PAYLOAD_BYTES].into_iter());
    // No limit is above the one that the scheduler of release 0.5.3 had.
    for (bytes_per_second, limits) in [
        (1000, [7.5, 20.5, 38.0]),
        (100_000, [7.5, 20.5, 38.0]),
        (500_000, [8.2, 22.5, 38.0]),
        (1_000_000, [14.0, 30.0, 38.0]),
        (3_000_000, [14.0, 30.0, 38.0]),
    ] {
        for (peer_count, max_seconds) in [1, 4, 12].into_iter().zip(limits) {
            for [is_stalling, is_legacy] in [[false; 2], [false, true], [true, false], [true; 2]] {
                let behaviour = Behaviour::Streaming { bytes_per_second, is_stalling, is_legacy };
                let seconds = measure_hostile_sync(&blocks, peer_count, behaviour);
                assert!(seconds <= max_seconds, "{peer_count} {behaviour:?}: {seconds} s");
            }
        }
    }
}

#[test]
fn large_payloads_arrive_whole_from_peers_of_release_0_5_3() {
    let blocks = build_chain_with_payloads([PAYLOAD_BYTES; 4].into_iter());
    for piece_peer_count in [0, 2] {
        let mut network = Network::new(&blocks, 25.0 * 125e3);
        network.add_peers(10, Behaviour::Legacy);
        network.add_peers(piece_peer_count, Behaviour::Honest);
        network.run_until_synced();
        let byte_ratio = network.received_bytes / count_bytes(&blocks);
        assert!(byte_ratio < 1.25, "{piece_peer_count}: {byte_ratio}");
    }
}

#[test]
fn forged_piece_bans_its_sender_and_the_other_pieces_are_kept() {
    let blocks = build_chain_with_payloads([PAYLOAD_BYTES].into_iter());
    let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
    network.add_peers(1, Behaviour::ForgingLastPiece);
    while network.banned_peers.is_empty() {
        network.run_step();
    }
    network.add_peers(1, Behaviour::Honest);
    network.run_until_synced();
    assert_eq!(network.banned_peers, [get_peer(0)]);
    assert!(network.received_bytes < 1.3 * count_bytes(&blocks), "{}", network.received_bytes);
}

#[test]
fn trickling_fetches_are_cancelled_before_a_fast_one() {
    let blocks = build_chain_with_payloads([PAYLOAD_BYTES].into_iter());
    for bytes_per_second in [1000, 100_000] {
        let behaviour =
            Behaviour::Streaming { bytes_per_second, is_stalling: false, is_legacy: true };
        let seconds = measure_hostile_sync(&blocks, 12, behaviour);
        assert!(seconds < 48.0, "{behaviour:?}: {seconds} s");
    }
}

/// Syncs from one peer at 16 Mbit/s and three at 1 Mbit/s. Returns the seconds in which the fast peer
/// has no fetch, from its first one.
fn measure_idle_seconds(blocks: &[BuiltBlock], fast_peer_index: usize) -> f64 {
    // The limits are on the peers, since `Network` does not redistribute unused shares of the link.
    let mut network = Network::new(blocks, FAST_BYTES_PER_SECOND);
    for index in 0..4 {
        let bytes_per_second = if index == fast_peer_index { 2_000_000 } else { 125_000 };
        network.add_peers(1, Behaviour::RateLimited { bytes_per_second });
    }
    let (mut has_fetched, mut idle_seconds) = (false, 0.0);
    for _ in 0..100_000 {
        network.run_step();
        if network.has_server_head() {
            assert!(has_fetched, "peer {fast_peer_index} got no fetch");
            return idle_seconds;
        }
        if network.is_fetching_from(get_peer(fast_peer_index)) {
            has_fetched = true;
        } else if has_fetched {
            idle_seconds += network::STEP.as_secs_f64();
        }
    }
    panic!("the client did not sync");
}

#[test]
fn slow_duplicates_do_not_keep_a_fast_peer_idle() {
    const MAX_IDLE_SECONDS: f64 = 2.0;
    let blocks = build_chain_with_payloads([PAYLOAD_BYTES; 2].into_iter());
    // Control: the fast peer has the original fetch, so the slow peers' duplicates are cancelled.
    let control_seconds = measure_idle_seconds(&blocks, 0);
    assert!(control_seconds < MAX_IDLE_SECONDS, "control: {control_seconds:.2} s");
    let idle_seconds = measure_idle_seconds(&blocks, 1);
    assert!(idle_seconds < MAX_IDLE_SECONDS, "the fast peer was idle for {idle_seconds:.2} s");
}

#[test]
fn fetch_ends_when_gossip_delivers_its_payload() {
    let blocks = build_chain_with_payloads([PAYLOAD_BYTES].into_iter());
    let mut network = Network::new(&blocks, 1e6);
    network.add_peers(1, Behaviour::Honest);
    while network.received_bytes < 1e6 {
        network.run_step();
    }
    assert!(network.is_fetching_from(get_peer(0)));
    network.client.importer.chain.import_payload(&blocks[0].envelope).unwrap();
    (0..200).for_each(|_| network.run_step());
    assert!(network.received_bytes < 1.1e6, "{}", network.received_bytes);
}
