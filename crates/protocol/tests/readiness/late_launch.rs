//! Networks that start epochs after genesis, from copies of the keys directories that `genesis` wrote.

use cassowary_storage::KeyStore;

use crate::copies::accept_copy;
use crate::network::{Directories, Network};
use crate::{assert_silent, get_finalized_epoch, get_first_report};

fn start_from_unused_copy(network: &mut Network, index: usize) {
    let (directories, keys) = (Directories::default(), network.hosts[index].keys.clone());
    KeyStore::create(&*directories.keys, &network.config, keys, 0).unwrap();
    let copy = Directories { keys: directories.keys.copy_files().into(), ..directories };
    network.restore_node(index, copy);
}

/// Returns a network in `slot` in which no node has run since genesis.
fn create_stopped_network(stake_percentages: &[u64], slot: u64) -> Network {
    let mut network = Network::before_genesis(stake_percentages);
    (0..stake_percentages.len()).for_each(|index| network.stop_node(index));
    network.run_slots(slot);
    network
}

#[test]
fn late_launch_from_copied_directories_starts_with_all_stake_once_they_are_accepted() {
    for (stake_percentages, interval_slots) in [(&[100][..], 0), (&[25; 4], 0), (&[70, 20, 10], 40)]
    {
        let mut network = create_stopped_network(stake_percentages, 1000);
        for index in 0..stake_percentages.len() {
            network.run_slots(interval_slots);
            start_from_unused_copy(&mut network, index);
        }
        network.run_slots(6);
        assert_silent(&network, 0, "fence");
        (0..stake_percentages.len()).for_each(|index| network.accept_copy(index));
        network.run_slots(6);
        assert!(
            network.hosts.iter().all(|it| it.first_snapshot.is_some()),
            "{stake_percentages:?}"
        );
        network.run_slots(130);
        assert!(get_finalized_epoch(&network, 0) > 0, "{stake_percentages:?}");
    }
}

/// No chain can have justified an epoch yet, so the fence has no bound on sources or finality.
#[test]
fn late_launch_from_copied_directories_starts_with_a_majority() {
    let mut network = create_stopped_network(&[25; 4], 70);
    (0..3).for_each(|index| start_from_unused_copy(&mut network, index));
    network.run_slots(12);
    assert!(network.get_node(0).get_chain().get_head().slot > 0, "the network has not started");
}

/// Restores all validators from before the launch in slot 140. Host 2 has followed them until `cut_slot`,
/// and is then on `follower_side`.
fn restore_all_stake_from_before_the_launch(cut_slot: u64, follower_side: u8) -> Network {
    let mut network = Network::new(&[50, 50, 0]);
    network.run_slots(cut_slot);
    network.hosts[2].side = 1;
    network.run_slots(140 - cut_slot);
    assert_eq!(get_finalized_epoch(&network, 0), 2);
    (0..2).for_each(|index| network.stop_node(index));
    network.hosts[2].side = follower_side;
    (0..2).for_each(|index| start_from_unused_copy(&mut network, index));
    network.run_slots(12);
    network
}

#[test]
fn unused_copies_of_all_stake_continue_the_chain_of_a_reachable_follower() {
    assert_eq!(get_first_report(&restore_all_stake_from_before_the_launch(140, 0), 0).1, 2);
}

#[test]
fn any_earlier_block_rules_out_a_launch() {
    assert_silent(&restore_all_stake_from_before_the_launch(3, 0), 0, "fence");
}

/// The nodes have the inputs of a late launch.
#[test]
fn unused_copies_of_all_stake_keep_their_finality_while_every_holder_is_cut_off() {
    assert_silent(&restore_all_stake_from_before_the_launch(140, 1), 0, "fence");
}

/// Host 1 stops during its first wait.
fn interrupt_late_launch() -> Network {
    let mut network = create_stopped_network(&[31, 69], 200);
    start_from_unused_copy(&mut network, 0);
    network.run_slots(4);
    start_from_unused_copy(&mut network, 1);
    network.run_slots(1);
    network.stop_node(1);
    network.run_slots(24);
    network
}

/// Host 1 has the inputs of a restored majority that reaches only a stale minority.
#[test]
fn late_launch_with_all_stake_survives_a_restart_of_the_larger_node_once_accepted() {
    let mut network = interrupt_late_launch();
    network.start_node(1);
    assert_launch_finalizes(&mut network, 130);
}

#[test]
fn backup_from_an_interrupted_launch_is_no_launch_beside_a_stale_minority() {
    let mut network = interrupt_late_launch();
    let backup = network.create_backup(1);
    accept_copy(&mut network, 1);
    network.run_slots(4);
    network.hosts[0].side = 1;
    network.run_slots(200);
    assert!(get_finalized_epoch(&network, 1) > 0);
    network.hosts[1].side = 1;
    network.restore_node(1, backup);
    for _ in 0..2 {
        network.run_slots(24);
        assert_silent(&network, 1, "fence");
        network.start_node(1);
    }
}

#[test]
fn accepted_late_launch_with_all_stake_starts_whenever_the_larger_node_joins() {
    for delay_slots in 4..16 {
        let mut network = create_stopped_network(&[31, 69], 200);
        start_from_unused_copy(&mut network, 0);
        network.run_slots(delay_slots);
        network.run_steps(1);
        start_from_unused_copy(&mut network, 1);
        (0..2).for_each(|index| network.accept_copy(index));
        network.run_slots(6);
        assert_eq!(network.get_state_name(1), "current", "{delay_slots}");
    }
}

/// Host 1 has just started. It must wait until all hosts are accepted. It must then report and finalize within
/// `timeout_slots`.
fn assert_launch_finalizes(network: &mut Network, timeout_slots: u64) {
    network.run_slots(6);
    assert_silent(network, 1, "fence");
    (0..network.hosts.len()).for_each(|index| network.accept_copy(index));
    network.run_slots(timeout_slots);
    assert!(get_finalized_epoch(network, 0) > 0 && get_finalized_epoch(network, 1) > 0);
}

/// Host 1 has the inputs of a restored majority that reaches only a stale minority.
#[test]
fn late_majority_joins_a_minority_that_has_run_since_genesis_once_accepted() {
    let mut network = Network::before_genesis(&[31, 69]);
    network.stop_node(1);
    network.run_slots(140);
    start_from_unused_copy(&mut network, 1);
    assert_launch_finalizes(&mut network, 130);
}

/// Starts a host with the record that `keys install` writes after genesis.
fn start_from_late_installation(network: &mut Network, index: usize) {
    let (directories, keys) = (Directories::default(), network.hosts[index].keys.clone());
    let mut store = KeyStore::open(&*directories.keys, &network.config, keys).unwrap();
    store.validators.commit_record().unwrap();
    network.restore_node(index, directories);
}

/// Host 1 has the inputs of a restored majority that reaches only a stale minority.
#[test]
fn majority_that_installs_its_keys_after_genesis_joins_a_late_launch_once_accepted() {
    let mut network = create_stopped_network(&[25, 75], 140);
    start_from_unused_copy(&mut network, 0);
    start_from_late_installation(&mut network, 1);
    assert_launch_finalizes(&mut network, 200);
}

#[test]
fn reinstalled_keys_are_no_launch_alone_or_beside_a_chain_that_a_majority_has_signed() {
    for stale_percentage in [0, 25] {
        let mut network = Network::new(&[100 - stale_percentage, stale_percentage]);
        network.run_slots(4);
        network.hosts[1].side = 1;
        network.run_slots(200);
        network.hosts[0].side = 1;
        start_from_late_installation(&mut network, 0);
        // The first process imports the majority's blocks, and the second finds them stored.
        for _ in 0..2 {
            network.run_slots(24);
            assert_silent(&network, 0, "fence");
            network.start_node(0);
        }
    }
}

/// Returns a network in which every party has run `keys install` in slot 100.
fn start_all_from_late_installations() -> Network {
    let mut network = create_stopped_network(&[50, 50], 100);
    (0..2).for_each(|index| start_from_late_installation(&mut network, index));
    network.run_slots(12);
    network
}

/// The nodes have the inputs of ones that have lost all but their secret keys.
#[test]
fn late_installations_start_once_they_are_accepted() {
    let mut network = start_all_from_late_installations();
    assert_launch_finalizes(&mut network, 200);
}

/// Host 1 has been cut off since genesis, so it holds only its own blocks. Host 0 finalizes with the follower,
/// and reaches only host 1 after `restore_node`.
fn assert_restore_beside_a_minority_keeps_finality(restore_node: fn(&mut Network, usize)) {
    let mut network = Network::before_genesis(&[81, 19, 0]);
    network.hosts[1].side = 1;
    network.run_slots(170);
    assert_eq!(get_finalized_epoch(&network, 0), 3);
    network.hosts[0].side = 1;
    restore_node(&mut network, 0);
    // The first process imports the minority's blocks, and the second finds them stored.
    for _ in 0..2 {
        network.run_slots(24);
        assert_silent(&network, 0, "fence");
        network.start_node(0);
    }
    network.hosts[2].side = 1;
    network.run_slots(200);
    let first_snapshot = network.hosts[0].first_snapshot.as_ref();
    assert!(first_snapshot.is_none_or(|it| it.finalized.checkpoint.epoch >= 3));
}

#[test]
fn lost_record_is_no_launch_beside_a_minority_that_was_always_cut_off() {
    assert_restore_beside_a_minority_keeps_finality(|network, index| {
        network.restore_node(index, Directories::default())
    });
}

#[test]
fn unused_copy_is_no_launch_beside_a_minority_that_was_always_cut_off() {
    assert_restore_beside_a_minority_keeps_finality(start_from_unused_copy);
}

#[test]
fn late_majority_joins_a_running_minority_once_it_is_accepted() {
    for start_node in [start_from_unused_copy, start_from_late_installation] {
        let mut network = Network::before_genesis(&[25, 75]);
        network.stop_node(1);
        network.run_slots(140);
        start_node(&mut network, 1);
        network.run_slots(12);
        assert_launch_finalizes(&mut network, 200);
    }
}

/// The harness fails on a vote that conflicts with a lost one.
#[test]
fn unused_backup_on_a_clock_before_genesis_neither_reports_nor_signs() {
    let mut network = Network::before_genesis(&[25, 75]);
    let backup = network.create_backup(0);
    network.run_slots(140);
    (network.hosts[0].side, network.hosts[0].clock_offset_slots) = (1, -150);
    network.reboot_node(0, backup);
    network.run_slots(30);
    assert_silent(&network, 0, "evidence");
}

#[test]
fn launch_without_markers_has_no_fence_and_finalizes_on_time() {
    let mut network = Network::before_genesis(&[25; 4]);
    (0..4).for_each(|index| network.reboot_node(index, network.copy_directories(index)));
    network.run_slots(130);
    for index in 0..4 {
        assert!(network.hosts[index].votes[0].0.slot <= 4);
        assert_eq!(get_finalized_epoch(&network, index), 2);
    }
}
