//! Timing and money, one fault at a time. The simulator's `publishing` family covers the counting.

mod harness;

use std::time::Duration;

use cassowary_api::schema::BuilderFunds;
use cassowary_types::{Parameters, Rules};

use self::harness::Server::*;
use self::harness::{BID_VALUE, Harness, SLOT, Server};
use super::StopReason;
use crate::builder::Layout;

fn start_publisher(servers: &[Server], item_count: usize, item_bytes: usize) -> Harness {
    let mut harness = Harness::new(servers, Layout::Single, None);
    harness.push_items(item_count, item_bytes);
    harness
}

fn list_upload_counts(harness: &Harness) -> Vec<usize> {
    harness.upload_counts.values().copied().collect()
}

#[test]
fn bid_whose_record_a_crash_has_lost_is_revealed_and_counted() {
    for layout in [Layout::Single, Layout::Packed { stream_id: 0 }] {
        let mut harness = Harness::new(&[Honest], layout, None);
        harness.push_items(1, 10);
        harness.save_duration = SLOT / 3;
        harness.run_until(0.75);
        assert_eq!(harness.bids.len(), 1);
        harness.push_items(1, 10);
        harness.restart_process();
        harness.run_until(5.0);
        assert_eq!(harness.list_won_slots(), [[1, 2], [1, 2]]);
    }
}

#[test]
fn key_waits_for_the_record_and_bids_pause_while_the_disk_hangs() {
    let mut harness = start_publisher(&[Honest], 1, 10);
    harness.run_until(0.5);
    harness.save_duration = 10 * SLOT;
    harness.run_until(8.0);
    assert!(harness.key_times.is_empty() && harness.bids.len() <= 2);
}

#[test]
fn slow_clock_is_corrected_by_the_blocks() {
    for lag in [SLOT * 5 / 12, SLOT * 300] {
        let mut harness = start_publisher(&[Honest, Honest], 3, 10);
        harness.clock_lag = lag;
        harness.run_until(0.6);
        harness.restart_process();
        harness.run_until(5.0);
        assert_eq!(harness.list_won_slots()[1], [2, 3, 4], "{lag:?}");
    }
}

#[test]
fn genesis_block_does_not_advance_the_clock_before_genesis() {
    let mut harness = start_publisher(&[Honest, Honest], 3, 10);
    harness.now -= 8 * SLOT;
    harness.restart_process();
    harness.run_until(4.0);
    assert_eq!(harness.list_won_slots()[1], [1, 2, 3]);
}

#[test]
fn stored_head_of_a_later_slot_does_not_advance_the_clock() {
    let mut harness = start_publisher(&[Honest], 3, 10);
    harness.blocks[0].slot = 3;
    harness.run_until(0.99);
    assert_eq!(harness.refused_round_count, 0);
    assert_eq!(Vec::from_iter(harness.bids.iter().map(|bid| bid.message.slot)), [1]);
}

#[test]
fn node_that_announces_a_block_ahead_of_its_own_clock_gets_few_requests() {
    let mut harness = start_publisher(&[Honest], 3, 10);
    harness.run_until(0.02);
    harness.announce_block(0, &cassowary_types::BeaconBlock { slot: 9, ..Default::default() });
    harness.run_until(4.0);
    assert!((1..=8).contains(&harness.refused_round_count), "{}", harness.refused_round_count);
}

#[test]
fn node_that_invents_early_blocks_does_not_advance_a_reveal() {
    let mut harness = start_publisher(&[Early, Honest], 3, 10);
    harness.run_until(4.0);
    assert_eq!(harness.list_won_slots()[1], [1, 2, 3]);
    for (slot, time) in &harness.key_times {
        assert!(*time >= harness.get_slot_start(*slot) + SLOT / 4);
    }
}

#[test]
fn bids_follow_a_clock_that_steps_back() {
    let mut harness = start_publisher(&[Honest], 2, 10);
    harness.now += 300 * SLOT;
    harness.run_until(300.9);
    harness.now -= 300 * SLOT + Duration::from_millis(20);
    harness.run_until(4.0);
    assert_eq!(harness.list_won_slots()[1], [1, 2]);
}

#[test]
fn every_node_gets_a_copy_over_a_fast_uplink() {
    let mut harness = start_publisher(&[Honest; 3], 2, 2 << 20);
    harness.run_until(3.0);
    assert_eq!(list_upload_counts(&harness), [3, 3]);
}

#[test]
fn uplink_that_carries_one_copy_in_time_misses_no_reveal() {
    let mut harness = start_publisher(&[Honest; 4], 3, 10 << 20);
    harness.uplink_bytes_per_second = 2.5e6;
    harness.run_until(4.0);
    assert_eq!(harness.list_won_slots(), [[1, 2, 3], [1, 2, 3]]);
}

#[test]
fn slow_uplink_behind_a_local_node_costs_one_reveal() {
    let mut harness = start_publisher(&[Local, Honest, Honest, Honest], 3, 3 << 20);
    harness.uplink_bytes_per_second = 1e6;
    harness.run_until(6.0);
    let [won_slots, timely_slots] = harness.list_won_slots();
    assert_eq!((won_slots.len(), timely_slots.len()), (4, 3), "{won_slots:?} {timely_slots:?}");
}

#[test]
fn hanging_or_swallowing_nodes_cost_no_reveal() {
    for servers in [[Hanging, Honest, Honest], [Swallowing, Swallowing, Honest]] {
        for bytes_per_second in [2e6, 1e9] {
            let mut harness = start_publisher(&servers, 3, 3 << 20);
            harness.uplink_bytes_per_second = bytes_per_second;
            harness.run_until(4.0);
            assert_eq!(harness.list_won_slots()[1], [1, 2, 3], "{bytes_per_second}");
        }
    }
}

#[test]
fn winning_bids_stay_within_the_maximum_also_across_crashes() {
    let max_spend = 3 * BID_VALUE;
    let mut harness = Harness::new(&[Honest], Layout::Single, Some(max_spend));
    harness.push_items(10, 10);
    harness.save_duration = SLOT / 4;
    // Each process dies after it has signed a bid, and the next one is gone before the block.
    for slot in 0..3 {
        harness.run_until(f64::from(slot) + 0.75);
        harness.restart_process();
    }
    harness.save_duration = Duration::ZERO;
    assert!(harness.bids.is_empty());
    harness.run_until(10.9);
    let spent = harness.blocks.iter().map(|block| block.get_bid().value).sum();
    assert!((max_spend - 1_000_000..=max_spend).contains(&spent), "{spent}");
    harness.finalize_head();
    assert_eq!(harness.machine.get_outcome(), Some(Err(StopReason::MaxSpend { spent, max_spend })));
}

#[test]
fn bids_need_a_registration_and_stay_within_the_balance() {
    let mut harness = start_publisher(&[Honest], 10, 10);
    for (slot, balance) in (1..).zip([None, Some(999_999), Some(BID_VALUE / 2)]) {
        harness.terms.builder =
            balance.map(|max_bid_value| BuilderFunds { index: 3, max_bid_value });
        harness.run_until(f64::from(slot) - 0.01);
    }
    let [bid] = harness.bids[..] else { panic!("{:?}", harness.bids) };
    assert_eq!((bid.message.slot, bid.message.builder_index), (3, 3));
    assert!((BID_VALUE / 2 - 1_000_000..=BID_VALUE / 2).contains(&bid.message.value));
}

#[test]
fn proven_payload_limit_caps_that_of_a_node() {
    let mut harness = Harness::new(&[Honest], Layout::Packed { stream_id: 0 }, None);
    let parameters = Parameters { max_payload_bytes: 2100, ..Parameters::default() };
    harness.run_until(0.1);
    harness.machine.rules = Some(Rules::create_genesis(parameters));
    harness.push_items(9, 1000);
    harness.run_until(1.0);
    assert_eq!(harness.machine.get_progress().offered_count, 2);
}

#[test]
fn payloads_follow_the_limit_of_their_slot() {
    let mut harness = Harness::new(&[Honest], Layout::Packed { stream_id: 0 }, None);
    harness.push_items(9, 1000);
    for (slot, limit) in (1..).zip([5100, 2100, 1000, 1000]) {
        harness.terms.max_payload_bytes = limit;
        harness.run_until(f64::from(slot) - 0.01);
    }
    harness.finalize_head();
    assert_eq!(harness.machine.get_progress().finalized_count, 7);
    let expected = StopReason::Oversized { byte_count: 1025, max_bytes: 1000 };
    assert_eq!(harness.machine.get_outcome(), Some(Err(expected)));
}

#[test]
fn records_are_requested_again_unless_they_are_gone() {
    for (are_records_gone, expected_counts) in [(false, 5..10), (true, 1..2)] {
        let mut harness = start_publisher(&[Honest], 1, 10);
        harness.are_records_gone = are_records_gone;
        harness.run_until(3.5);
        // No node's cache has this block.
        harness
            .finalize_block(cassowary_types::BeaconBlockHeader { slot: 3, ..Default::default() });
        harness.run_until(10.0);
        assert!(
            expected_counts.contains(&harness.record_request_count),
            "{}",
            harness.record_request_count
        );
    }
}

#[test]
fn publisher_bids_only_under_proven_rules() {
    let mut harness = start_publisher(&[Honest], 1, 10);
    harness.run_until(0.1);
    harness.machine.rules = None;
    harness.run_until(2.0);
    assert!(harness.bids.is_empty());
}

#[test]
fn false_payload_limit_shrinks_no_payload() {
    let mut harness =
        Harness::new(&[Shrinking(1100), Honest], Layout::Packed { stream_id: 0 }, None);
    harness.push_items(9, 1000);
    harness.run_until(4.0);
    assert_eq!(harness.list_won_slots()[0], [1]);
}

#[test]
fn false_payload_limit_does_not_stop_a_publisher_whose_honest_node_is_down() {
    let mut harness = start_publisher(&[Shrinking(1), Down], 1, 10);
    harness.run_until(2.5);
    assert_eq!(harness.machine.get_outcome(), None);
}

#[test]
fn false_time_is_not_followed_while_the_honest_node_restarts() {
    let mut harness = Harness::new(&[Swallowing, Honest], Layout::Single, None);
    harness.run_until(0.1);
    harness.announce_block(0, &cassowary_types::BeaconBlock { slot: 1000, ..Default::default() });
    harness.servers[1] = Down;
    harness.run_until(2.0);
    harness.servers[1] = Honest;
    harness.push_items(1, 10);
    harness.run_until(4.0);
    assert_eq!((harness.refused_round_count, &harness.list_won_slots()[1][..]), (0, &[3][..]));
}

#[test]
fn quick_acceptance_does_not_make_the_copy_of_an_honest_node_late() {
    let mut harness = start_publisher(&[Swallowing, Honest], 3, 4 << 20);
    harness.uplink_bytes_per_second = 1e6;
    harness.run_until(4.0);
    assert_eq!(harness.list_won_slots(), [[1, 2, 3], [1, 2, 3]]);
}

#[test]
fn quick_acceptance_costs_no_reveal_after_the_honest_node_has_missed_one() {
    let mut harness = start_publisher(&[Honest, Swallowing], 4, 4 << 20);
    harness.uplink_bytes_per_second = 1e6;
    harness.run_until(0.1);
    harness.machine.first_upload.node = Some(1);
    harness.run_until(5.0);
    assert_eq!(harness.list_won_slots(), [[1, 2, 3, 4], [1, 2, 3, 4]]);
}

/// The uplink carries only one copy in time.
#[test]
fn node_whose_payload_the_chain_lacks_gets_the_next_ones_last() {
    let mut harness = start_publisher(&[SlowlySwallowing, Honest], 6, 4 << 20);
    harness.uplink_bytes_per_second = 1e6;
    harness.run_until(12.0);
    let [won_slots, timely_slots] = harness.list_won_slots();
    assert!(won_slots.len() <= 9 && timely_slots.len() == 6, "{won_slots:?} {timely_slots:?}");
}

#[test]
fn restored_progress_gets_no_bid_on_a_branch_with_its_lost_payloads() {
    let mut harness = start_publisher(&[Honest], 10, 10);
    harness.run_until(2.5);
    let backup = harness.stored_progress.clone();
    harness.run_until(5.6);
    harness.stored_progress = backup;
    harness.restart_process();
    harness.run_until(9.0);
    assert_eq!(harness.list_won_slots()[0], [1, 2, 3, 4, 5]);
}

mod known_issues {
    use super::*;

    /// F107: each would count the payload of the one winning bid.
    #[test]
    fn equal_nonces_count_an_equal_payload_twice() {
        let [first, second] = [(); 2].map(|()| {
            let mut harness = start_publisher(&[Honest], 1, 10);
            harness.run_until(2.9);
            harness.finalize_head();
            assert_eq!(harness.machine.get_progress().finalized_count, 1);
            harness.blocks
        });
        assert_eq!(first, second);
    }
}
