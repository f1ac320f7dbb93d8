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

/// Returns the seconds for a sync at 3 MB/s, if `peer_count` hostile peers precede the honest one.
fn measure_hostile_sync(
    blocks: &[BuiltBlock],
    peer_count: usize,
    behaviour: Behaviour,
    reports_progress: bool,
) -> f64 {
    let mut network = Network::new(blocks, 3e6);
    network.reports_progress = reports_progress;
    network.add_peers(peer_count, behaviour);
    (0..50).for_each(|_| network.run_step());
    network.add_peers(1, Behaviour::Honest);
    network.run_until_synced()
}

#[test]
fn progress_of_false_responses_delays_a_sync_only_if_they_saturate_the_link() {
    let blocks = build_chain_with_payloads([PAYLOAD_BYTES].into_iter());
    for (bytes_per_second, max_factor) in
        [(1000, 1.0), (100_000, 1.0), (500_000, 1.1), (1_000_000, 2.0), (3_000_000, 2.0)]
    {
        for (peer_count, is_stalling) in
            [1, 4, 12].into_iter().flat_map(|count| [(count, false), (count, true)])
        {
            let behaviour = Behaviour::Streaming { bytes_per_second, is_stalling };
            let [baseline_seconds, seconds] = [false, true].map(|reports_progress| {
                measure_hostile_sync(&blocks, peer_count, behaviour, reports_progress)
            });
            assert!(
                seconds <= max_factor * baseline_seconds,
                "{peer_count} {behaviour:?}: {seconds} s, baseline {baseline_seconds} s"
            );
        }
    }
}

#[test]
fn trickling_fetches_are_cancelled_before_a_fast_one() {
    let blocks = build_chain_with_payloads([PAYLOAD_BYTES].into_iter());
    for bytes_per_second in [1000, 100_000] {
        let behaviour = Behaviour::Streaming { bytes_per_second, is_stalling: false };
        let seconds = measure_hostile_sync(&blocks, 12, behaviour, true);
        assert!(seconds < 48.0, "{behaviour:?}: {seconds} s");
    }
}
