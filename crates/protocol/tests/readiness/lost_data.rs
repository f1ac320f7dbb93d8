//! Nodes with an intact keys directory that have lost the chain on which they voted.

use crate::network::Network;
use crate::{
    assert_keys_are_fenced, assert_silent, get_finalized_epoch, get_first_report, has_voted,
};

/// Host 1 votes with source 2, and stops before host 0 reports that epoch as finalized. It then starts
/// without its data beside host 0, which is restored from slot 40, and host 2, which has been cut off
/// since. Only host 3 holds the chain, and it is out of reach.
fn wipe_data_beside_a_stale_host(stake_percentages: [u64; 4]) -> Network {
    let mut network = Network::new(&stake_percentages);
    network.run_slots(40);
    let backup = network.copy_directories(0);
    network.hosts[2].side = 1;
    network.run_slots(86);
    network.stop_node(1);
    network.run_slots(14);
    assert_eq!(get_finalized_epoch(&network, 0), 2);
    network.stop_node(0);
    network.hosts[..2].iter_mut().for_each(|host| host.side = 1);
    network.hosts[1].directories.data = Default::default();
    network.start_node(1);
    network.restore_node(0, backup);
    network.run_slots(24);
    network
}

/// Host 1 has a current record, and a majority has signed the stale chain.
#[test]
pub fn node_that_lost_its_data_neither_votes_nor_reports_on_a_stale_chain() {
    for stake_percentages in [[20, 40, 15, 25], [15, 75, 10, 0]] {
        let mut network = wipe_data_beside_a_stale_host(stake_percentages);
        // The second process finds recent blocks in its data directory.
        for _ in 0..2 {
            (0..2).for_each(|index| assert_silent(&network, index, "fence"));
            assert_keys_are_fenced(&network, 1);
            network.start_node(1);
            network.run_slots(24);
        }
        if stake_percentages[3] > 0 {
            network.hosts[3].side = 1;
            network.run_slots(140);
            assert!((0..2).all(|index| get_first_report(&network, index).1 >= 2));
            assert_eq!(network.get_node(1).get_signing_status().reason, None);
        }
    }
}

/// The first process imports a stale fork with later slots than its last head, and stops before its answer.
#[test]
fn restart_before_the_answer_hides_no_loss_of_data() {
    let mut network = Network::new(&[30, 15, 15, 40]);
    network.run_slots(100);
    network.hosts[1..3].iter_mut().for_each(|host| host.side = 1);
    network.run_slots(90);
    [0, 2].into_iter().for_each(|index| network.stop_node(index));
    (network.hosts[0].side, network.hosts[0].directories.data) = (1, Default::default());
    network.start_node(0);
    network.run_slots(30);
    assert!(network.get_node(0).get_chain().get_head().slot > 190);
    assert_silent(&network, 0, "evidence");
    [0, 2].into_iter().for_each(|index| network.start_node(index));
    network.run_slots(24);
    assert_silent(&network, 0, "fence");
}

#[test]
fn node_that_gets_its_lost_chain_back_needs_no_fence_while_finality_stalls() {
    let mut network = Network::new(&[20, 40, 40]);
    network.run_slots(140);
    network.stop_node(2);
    network.run_slots(100);
    network.hosts[0].directories.data = Default::default();
    network.start_node(0);
    network.run_slots(8);
    assert!(has_voted(&network, 0) && get_first_report(&network, 0).0 >= 240);
}

#[test]
fn majority_resumes_after_every_node_has_lost_the_block_that_justified_its_source() {
    let mut network = Network::new(&[24, 24, 24, 28]);
    network.stop_node(3);
    network.run_slots(90);
    let backups = Vec::from_iter((0..3).map(|index| network.create_backup(index)));
    let state = network.get_snapshot(0).head_state.clone();
    network.run_slots(7);
    for host in &network.hosts[..3] {
        let source_epoch = host.votes.last().unwrap().0.source.epoch;
        assert!(source_epoch > state.get_unrealized_justified_checkpoint().epoch);
    }
    (0..3).for_each(|index| network.stop_node(index));
    network.run_slots(10);
    for (index, backup) in backups.into_iter().enumerate() {
        network.hosts[index].directories.data = backup.data;
        network.start_node(index);
    }
    network.run_slots(24);
    assert!((0..3).all(|index| get_first_report(&network, index).0 >= 108));
}

#[test]
fn waiver_reports_no_older_head_after_the_newest_blocks_are_lost() {
    for is_last_current_lost in [false, true] {
        let mut network = Network::new(&[100]);
        network.run_slots(10);
        let backup = network.create_backup(0);
        network.run_slots(2);
        let last_head_slot = network.get_snapshot(0).head.slot;
        let host = &mut network.hosts[0];
        (host.directories.data, host.options.is_evidence_waived) = (backup.data, true);
        if is_last_current_lost {
            (host.directories.keys, host.boot_count) =
                (host.directories.keys.copy_synced().into(), 1);
        }
        network.start_node(0);
        network.run_slots(24);
        assert!(get_first_report(&network, 0).0 >= last_head_slot, "{is_last_current_lost}");
    }
}

#[test]
fn second_start_with_a_waiver_reports_no_older_head() {
    let mut network = Network::new(&[100, 0]);
    network.run_slots(10);
    let backup = network.create_backup(1);
    network.run_slots(6);
    network.stop_node(0);
    let host = &mut network.hosts[1];
    (host.directories.data, host.options.is_evidence_waived) = (backup.data, true);
    for _ in 0..2 {
        network.start_node(1);
        network.run_slots(24);
        assert_silent(&network, 1, "new_block");
    }
}

#[test]
fn waiver_reports_no_older_head_after_a_follower_has_lost_its_record_of_it() {
    let mut network = Network::new(&[100, 0]);
    network.run_slots(10);
    let backup = network.create_backup(1);
    network.run_slots(2);
    let last_head_slot = network.get_snapshot(1).head.slot;
    network.stop_node(0);
    let host = &mut network.hosts[1];
    (host.directories.data, host.options.is_evidence_waived) = (backup.data, true);
    (host.directories.keys, host.boot_count) = (host.directories.keys.copy_synced().into(), 1);
    network.start_node(1);
    network.run_slots(24);
    assert_silent(&network, 1, "new_block");
    network.start_node(0);
    network.run_slots(6);
    assert!(get_first_report(&network, 1).0 >= last_head_slot);
}

/// Host 2 signs presence, but proposes nothing: its keys have no record.
#[test]
fn waiver_reports_no_older_head_after_a_start_without_it() {
    for is_last_current_lost in [false, true] {
        let mut network = Network::new(&[100, 0, 0]);
        network.run_slots(10);
        let backup = network.create_backup(1);
        network.stop_node(2);
        network.run_slots(2);
        (0..2).for_each(|index| network.stop_node(index));
        network.hosts[2].keys = network.hosts[0].keys.clone();
        let host = &mut network.hosts[1];
        host.directories.data = backup.data;
        if is_last_current_lost {
            (host.directories.keys, host.boot_count) =
                (host.directories.keys.copy_synced().into(), 1);
        }
        network.start_node(2);
        for is_evidence_waived in [false, true] {
            network.hosts[1].options.is_evidence_waived = is_evidence_waived;
            network.start_node(1);
            network.run_slots(24);
            assert_silent(&network, 1, "new_block");
        }
    }
}

/// Host 0 finalizes epoch 5 alone, delivers its blocks without their payloads, and stops for good.
#[test]
fn restart_beside_finality_without_payloads_locks_no_validator_out() {
    for (downtime_slots, is_evidence_waived) in [(0, false), (8, true)] {
        let mut network = Network::new(&[75, 25]);
        network.run_slots(162);
        network.hosts[0].side = 1;
        network.run_slots(68);
        (network.hosts[0].side, network.refuses_payload_requests) = (0, true);
        network.run_steps(4);
        network.stop_node(0);
        network.run_slots(40);
        assert_eq!(get_finalized_epoch(&network, 1), 5);
        assert_eq!(network.hosts[1].votes.last().unwrap().0.source.epoch, 4);
        network.stop_node(1);
        network.run_slots(downtime_slots);
        network.hosts[1].options.is_evidence_waived = is_evidence_waived;
        network.start_node(1);
        network.run_slots(70);
        assert!(has_voted(&network, 1), "{is_evidence_waived}");
    }
}

#[test]
fn node_that_has_reported_a_block_is_no_launch_on_a_clock_before_genesis() {
    let mut network = Network::new(&[100, 0]);
    network.run_slots(4);
    assert!(network.get_snapshot(1).head.slot > 0);
    let keys = network.hosts[1].directories.keys.clone();
    (network.hosts[1].side, network.hosts[1].clock_offset_slots) = (1, -10);
    network.reboot_node(1, crate::Directories { keys, ..Default::default() });
    network.run_slots(2);
    assert!(network.hosts[1].first_snapshot.is_none());
    (network.hosts[1].side, network.hosts[1].clock_offset_slots) = (0, 0);
    network.run_slots(8);
    assert_eq!(network.get_snapshot(1).head.root, network.get_snapshot(0).head.root);
}

#[test]
fn new_node_counts_no_presence_that_names_finality_beyond_its_own() {
    let mut network = Network::new(&[30, 30, 40, 0]);
    network.run_slots(100);
    let backups = [0, 1].map(|index| network.create_backup(index));
    network.run_slots(34);
    let epoch = get_finalized_epoch(&network, 3);
    (0..4).for_each(|index| network.stop_node(index));
    for (index, backup) in backups.into_iter().enumerate() {
        let keys = network.hosts[index].directories.keys.clone();
        network.restore_node(index, crate::Directories { keys, ..backup });
    }
    network.reboot_node(3, Default::default());
    network.run_slots(12);
    assert!(network.hosts[3].first_snapshot.is_none());
    network.start_node(2);
    network.run_slots(12);
    assert!(get_first_report(&network, 3).1 >= epoch);
}
