//! Lost peers, restarts, damaged files, and finality that advances during backfill.

use std::time::Duration;

use cassowary_protocol::chain::recover_finality;
use cassowary_storage::{Disk, HistoryError, HistoryOptions, Retention};
use cassowary_types::get_start_slot;

use crate::fixture::{FIXTURE, HOLDER, LAST_EPOCH, Node, get_anchor};
use crate::network::Network;

fn count_verified_slots(node: &Node) -> usize {
    node.reader.get_coverage().get_verified_ranges().iter().cloned().flatten().count()
}

#[test]
fn own_finalized_blocks_become_complete_history_and_are_pruned() {
    HOLDER.assert_history_is_complete();
    assert!(HOLDER.chain.get_first_finalized_slot() > Some(get_start_slot(LAST_EPOCH - 1)));
}

#[test]
fn complete_nodes_send_nothing_and_wake_once_a_slot() {
    let mut network = Network::new(1);
    network.add_holder();
    let joiner = network.add_joiner(LAST_EPOCH);
    network.run_until_complete(joiner);
    let request_count = network.request_count;
    network.run_for(Duration::from_secs(3600));
    assert_eq!(network.request_count, request_count);
    Vec::from_iter(network.nodes.keys().copied())
        .into_iter()
        .for_each(|it| network.assert_idle(it));
}

#[test]
fn repeated_disconnects_and_an_hour_without_peers_only_pause_backfill() {
    let mut network = Network::new(2);
    let (holder, joiner) = (network.add_holder(), network.add_joiner(LAST_EPOCH));
    for _ in 0..20 {
        network.run_for(Duration::from_millis(150));
        network.disconnect(holder, joiner);
        network.connect(holder, joiner);
    }
    network.disconnect(holder, joiner);
    network.run_for(Duration::from_secs(3600));
    assert!(!network.nodes[&joiner].service.get_progress().is_complete);
    network.connect(holder, joiner);
    network.run_until_complete(joiner);
    network.nodes[&joiner].assert_history_is_complete();
}

#[test]
fn failed_write_surfaces_and_a_restart_keeps_what_was_reported() {
    let mut network = Network::new(3);
    network.add_holder();
    let mut joiner = network.add_joiner(LAST_EPOCH);
    for write_count in [3, 21, 34, 47, 60] {
        network.nodes[&joiner].history_disk.fail_after(write_count);
        network.run_until(|network| network.failures.contains_key(&joiner));
        let stopped = network.remove_node(joiner);
        let restarted = stopped.restart(write_count);
        assert!(count_verified_slots(&restarted) >= count_verified_slots(&stopped));
        restarted.assert_history_is_real();
        joiner = network.add_node(restarted);
    }
    assert!(count_verified_slots(&network.nodes[&joiner]) > 0);
    network.run_until_complete(joiner);
    network.nodes[&joiner].assert_history_is_complete();
}

#[test]
fn damaged_chunk_is_not_served_and_is_fetched_again() {
    let mut network = Network::new(4);
    let damaged = network.add_holder();
    let file = network.nodes[&damaged].history_disk.open_file("data-0").unwrap();
    file.write_at(file.get_length().unwrap() / 2, b"damage").unwrap();
    let joiner = network.add_joiner(LAST_EPOCH);
    network.run_for(Duration::from_secs(60));
    for peer in [damaged, joiner] {
        assert_eq!(network.nodes[&peer].service.get_progress().missing_block_chunk_count, 1);
    }
    network.add_holder();
    for peer in [damaged, joiner] {
        network.run_until_complete(peer);
        network.nodes[&peer].assert_history_is_complete();
    }
}

#[test]
fn payload_that_no_peer_has_does_not_hide_the_later_ones_of_its_group() {
    let mut network = Network::new(4);
    let holder = network.add_holder();
    let envelope = FIXTURE.blocks[&4096].envelope.encode();
    let file = network.nodes[&holder].history_disk.open_file("payloads-0000004096.data").unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    let offset = bytes.windows(envelope.len()).position(|window| window == envelope).unwrap();
    file.write_at(offset as u64, b"damage").unwrap();
    let joiner = network.add_joiner(LAST_EPOCH);
    network.run_for(Duration::from_secs(60));
    let (node, progress) = (&network.nodes[&joiner], network.nodes[&joiner].service.get_progress());
    assert!(node.reader.get_payload(4096).is_err() && node.reader.get_payload(4097).is_ok());
    assert_eq!((progress.missing_payload_count, progress.has_source), (1, false));
}

#[test]
fn damage_that_nobody_reads_is_invalidated_after_a_start_and_after_new_finality() {
    for is_running in [false, true] {
        let mut network = Network::new(4);
        let damaged = network.add_holder();
        if is_running {
            network.run_for(Duration::from_secs(10));
            network.get_node(damaged).service.set_finalized(get_anchor(LAST_EPOCH).clone());
        }
        // These bytes are in the last page of a chunk, and in a payload.
        for (name, distance) in [("data-0", 10), ("payloads-0000004096.data", 100)] {
            let file = network.nodes[&damaged].history_disk.open_file(name).unwrap();
            file.write_at(file.get_length().unwrap() - distance, b"damage").unwrap();
        }
        network.run_for(Duration::from_secs(10));
        let progress = network.nodes[&damaged].service.get_progress();
        assert_eq!((progress.missing_block_chunk_count, progress.missing_payload_count), (1, 1));
        network.nodes[&damaged].assert_history_is_real();
        network.add_holder();
        network.run_until_complete(damaged);
        network.nodes[&damaged].assert_history_is_complete();
    }
}

#[test]
fn finality_advances_across_a_period_boundary_during_backfill() {
    for seed in 0..4 {
        let mut network = Network::new(seed);
        network.add_holder();
        let joiners = [250, 255, 262].map(|epoch| (network.add_joiner(epoch), epoch));
        for epoch in (251..=LAST_EPOCH).step_by(2) {
            network.run_for(Duration::from_millis(50 + 150 * seed));
            for (joiner, _) in joiners.iter().filter(|(_, first_epoch)| *first_epoch < epoch) {
                network.get_node(*joiner).finalize(epoch);
            }
        }
        for (joiner, _) in joiners {
            network.run_until_complete(joiner);
            network.nodes[&joiner].assert_history_is_complete();
        }
    }
}

#[test]
fn gap_after_a_jump_to_a_later_checkpoint_is_backfilled() {
    let mut network = Network::new(5);
    let node = network.add_joiner(0);
    network.get_node(node).finalize(20);
    network.run_until_complete(node);
    network.get_node(node).initialize(get_anchor(LAST_EPOCH));
    network.add_holder();
    network.run_until_complete(node);
    network.nodes[&node].assert_history_is_complete();
}

#[test]
fn early_estimate_includes_the_payloads_of_missing_chunks() {
    let mut network = Network::new(6);
    network.add_holder();
    let joiner = network.add_joiner(LAST_EPOCH);
    network.run_until(|network| {
        (1..=20).contains(&network.nodes[&joiner].service.get_progress().missing_chunk_count)
    });
    let early = network.nodes[&joiner].service.get_progress();
    let estimated_bytes =
        early.estimated_remaining_time.unwrap().as_secs_f64() * early.bytes_per_second as f64;
    network.run_until(|network| network.nodes[&joiner].service.get_progress().is_complete);
    let total_bytes = network.nodes[&joiner].service.get_progress().downloaded_bytes;
    let ratio = estimated_bytes / (total_bytes - early.downloaded_bytes) as f64;
    assert!((0.7..1.4).contains(&ratio), "the estimate is {ratio} times the remaining bytes");
}

#[test]
fn payload_retention_limits_the_download() {
    let mut network = Network::new(6);
    network.add_holder();
    let options = HistoryOptions { payload_retention: Retention::Forced(70) };
    let joiner = network.add_empty_node(options);
    network.get_node(joiner).initialize(get_anchor(LAST_EPOCH));
    network.run_until_complete(joiner);
    let (node, anchor_slot) = (&network.nodes[&joiner], get_start_slot(LAST_EPOCH));
    let coverage = node.reader.get_coverage();
    assert_eq!(coverage.get_verified_ranges(), [0..=anchor_slot - 1]);
    assert_eq!(coverage.get_payload_ranges(), [anchor_slot - 70..=anchor_slot - 1]);
    assert!(matches!(node.reader.get_payload(anchor_slot - 900), Err(HistoryError::Pruned)));
    node.assert_history_is_real();
}

#[test]
fn retention_beyond_that_of_all_peers_completes_the_blocks_and_reports_no_source() {
    let mut network = Network::new(9);
    network.add_holder();
    let options = HistoryOptions { payload_retention: Retention::All };
    let joiner = network.add_empty_node(options);
    network.get_node(joiner).initialize(get_anchor(LAST_EPOCH));
    network.run_for(Duration::from_secs(60));
    let (node, progress) = (&network.nodes[&joiner], network.nodes[&joiner].service.get_progress());
    assert!(progress.are_blocks_complete && node.reader.get_coverage().are_blocks_complete());
    assert!(!progress.is_complete && !progress.has_source && progress.missing_payload_count > 0);
    node.assert_history_is_real();
}

#[test]
fn backfill_completes_beside_a_chain_store_that_is_older_than_the_history() {
    let mut network = Network::new(9);
    let options = HistoryOptions { payload_retention: Retention::Forced(0) };
    let (old_node, new_node) = (network.add_joiner(1), network.add_joiner(100));
    network.get_node(old_node).finalize(3);
    let chain_disk = network.remove_node(old_node).chain_disk.copy_synced();
    network.run_for(Duration::from_secs(1));
    let history_disk = network.remove_node(new_node).history_disk.copy_synced();
    let mut node = Node::open(history_disk.into(), chain_disk.into(), options, 0);
    node.service.set_finalized(get_anchor(3).clone());
    network.add_holder();
    let node = network.add_node(node);
    network.run_until_complete(node);
    network.nodes[&node].assert_history_is_real();
}

#[test]
fn archived_finality_survives_a_lost_record_header_without_a_floor() {
    let mut network = Network::new(9);
    let node = network.add_joiner(0);
    for epoch in [1, 2, 3] {
        network.get_node(node).finalize(epoch);
        network.run_for(Duration::from_secs(1));
    }
    let node = network.remove_node(node);
    // The last record is that of the finality whose state is the only one left.
    for name in ["log-000000000001-a", "log-000000000001-b"] {
        let log = node.chain_disk.open_file(name).unwrap();
        log.write_at(log.get_length().unwrap() - 60, &[0; 60]).unwrap();
        log.sync().unwrap();
    }
    let Node { chain, reader, .. } = node.restart(0);
    assert!(chain.load_anchor().is_err());
    let chain = recover_finality(&FIXTURE.config, chain, None, &reader).unwrap();
    let anchor = chain.load_anchor().unwrap().unwrap();
    assert_eq!(anchor.checkpoint, get_anchor(3).checkpoint);
    assert_eq!(anchor.state.compute_root(), get_anchor(3).state.compute_root());
}
