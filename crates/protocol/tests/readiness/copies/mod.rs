//! Restores by a file tool, and snapshots, which only a marker reveals.

mod stalls;

use cassowary_storage::KeyStore;

use crate::network::{Directories, Network, select_version_1};
use crate::{EQUAL_STAKES, assert_silent, get_finalized_epoch, get_first_report, has_voted};

type CreateBackup = fn(&Network, usize) -> Directories;

/// Returns a network in slot 144. Only the lighter branch, which host 0 has built alone, has finalized
/// epoch 2. Host 3 has no validators and is on the other side. Host 4 is stopped. The backups are of slot 110.
fn create_network_with_finality_on_a_fork() -> (Network, Vec<Directories>) {
    let mut network = Network::new(&[30, 35, 35, 0, 0]);
    network.stop_node(4);
    network.run_slots(110);
    let backups = (0..4).map(|index| network.copy_directories(index)).collect();
    network.run_slots(5);
    network.hosts[0].side = 1;
    network.hosts[1..3].iter_mut().for_each(|host| host.is_paused = true);
    network.run_slots(9);
    network.hosts[1..3].iter_mut().for_each(|host| host.is_paused = false);
    network.run_slots(20);
    assert_eq!([0, 1, 3].map(|index| get_finalized_epoch(&network, index)), [2, 0, 0]);
    (network, backups)
}

#[test]
pub fn starting_node_awaits_finality_that_is_proven_off_the_head_chain() {
    for directories in ["intact", "copied", "empty"] {
        let (mut network, mut backups) = create_network_with_finality_on_a_fork();
        network.stop_node(3);
        network.hosts[0].side = 0;
        network.run_slots(6);
        let snapshot = network.get_snapshot(1);
        assert_eq!(snapshot.finalized.checkpoint.epoch, 2);
        assert_eq!(snapshot.head_state.get_finalized_checkpoint().epoch, 0);
        network.delays_block_requests = true;
        match directories {
            "intact" => network.start_node(3),
            "copied" => network.restore_node(3, backups.remove(3)),
            _ => network.restore_node(3, Directories::default()),
        }
        network.run_slots(4);
        assert_eq!(get_first_report(&network, 3).1, 2, "{directories}");
    }
}

#[test]
fn restored_or_wiped_node_names_no_stored_finality_below_its_reports() {
    for is_wiped in [false, true] {
        let (mut network, mut backups) = crate::create_network_with_backups(&[0, 100]);
        network.hosts[0].side = 1;
        network.reboot_node(0, if is_wiped { Directories::default() } else { backups.remove(0) });
        for step in 0..96 {
            network.hosts[0].side = u8::from(step < 48);
            let node = network.get_node(0);
            assert!(!node.may_name_finality() || node.get_chain().get_finalized().epoch == 2);
            network.run_steps(1);
        }
        assert!(network.get_node(0).may_name_finality());
    }
}

#[test]
fn copied_node_awaits_finality_whose_block_only_it_has_held() {
    let (mut network, mut backups) = create_network_with_finality_on_a_fork();
    network.hosts[0].side = 0;
    network.restore_node(0, backups.remove(0));
    network.run_slots(8);
    assert_silent(&network, 0, "fence");
    // A second process has the same obligation, although the first has rewritten the record.
    network.start_node(0);
    network.run_slots(120);
    assert!(get_first_report(&network, 0).1 >= 2 && has_voted(&network, 0));
}

/// Restores three of eight hosts beside two that were cut off before finality advanced.
fn restore_beside_stale_hosts(create_backup: CreateBackup, is_rebooted: bool) -> Network {
    let mut network = Network::new(&[12; 8]);
    network.run_slots(40);
    let backups = Vec::from_iter((0..3).map(|index| create_backup(&network, index)));
    network.hosts[3..5].iter_mut().for_each(|host| host.side = 1);
    network.run_slots(100);
    assert_eq!(get_finalized_epoch(&network, 0), 2);
    for (index, backup) in backups.into_iter().enumerate() {
        network.hosts[index].side = 1;
        network.hosts[index].boot_count += u8::from(is_rebooted);
        network.restore_node(index, backup);
    }
    network.run_slots(12);
    network
}

#[test]
fn copied_and_stale_majority_is_silent_until_it_reaches_intact_nodes() {
    let mut network = restore_beside_stale_hosts(Network::copy_directories, false);
    // Neither a restart nor a waiver that was left in the configuration hides the restore.
    network.hosts[0].options.is_evidence_waived = true;
    network.start_node(0);
    network.run_slots(48);
    (0..3).for_each(|index| assert_silent(&network, index, "fence"));
    network.hosts.iter_mut().for_each(|host| host.side = 0);
    network.run_slots(140);
    assert!((0..3).all(|index| get_first_report(&network, index).1 >= 2));
}

#[test]
fn snapshots_and_stale_majority_keep_their_finality() {
    for is_rebooted in [false, true] {
        let mut network = restore_beside_stale_hosts(Network::create_backup, is_rebooted);
        network.run_slots(48);
        (0..3).for_each(|index| assert_silent(&network, index, "fence"));
        network.hosts.iter_mut().for_each(|host| host.side = 0);
        network.run_slots(140);
        assert!((0..3).all(|index| get_first_report(&network, index).1 >= 2));
    }
}

#[test]
fn majority_resumes_after_an_outage_beside_stale_hosts_once_it_is_accepted() {
    let mut network = Network::new(&[12; 8]);
    network.run_slots(40);
    [0, 1, 2, 5, 6, 7].into_iter().for_each(|index| network.stop_node(index));
    network.run_slots(100);
    (0..3).for_each(|index| network.start_node(index));
    network.run_slots(12);
    assert_silent(&network, 0, "fence");
    (0..3).for_each(|index| network.accept_copy(index));
    network.run_slots(12);
    assert!(network.get_snapshot(0).head.slot > 140 && has_voted(&network, 0));
}

#[test]
fn majority_with_old_data_directories_is_silent_until_it_has_its_last_head() {
    let mut network = Network::new(&[60, 40]);
    network.run_slots(10);
    let backup = network.copy_directories(0);
    network.run_slots(40);
    (network.hosts[0].side, network.hosts[0].directories.data) = (1, backup.data);
    network.start_node(0);
    network.run_slots(40);
    assert_silent(&network, 0, "evidence");
    network.hosts[0].side = 0;
    network.run_slots(6);
    assert!(get_first_report(&network, 0).0 >= 50);
}

/// Restarts a host after `cassowary keys accept-copy`.
pub fn accept_copy(network: &mut Network, index: usize) {
    network.stop_node(index);
    network.accept_copy(index);
    network.start_node(index);
}

#[test]
fn network_with_nothing_but_its_keys_resumes_only_once_they_are_accepted() {
    let mut network = Network::new(&[30, 30, 40]);
    network.run_slots(102);
    (0..3).for_each(|index| network.stop_node(index));
    for index in 0..3 {
        network.hosts[index].votes.clear();
        network.restore_node(index, Directories::default());
    }
    network.run_slots(10);
    assert_silent(&network, 0, "fence");
    (0..3).for_each(|index| accept_copy(&mut network, index));
    network.run_slots(84);
    assert_eq!(network.get_snapshot(0).head.slot, 196);
}

/// Host 3 has no validators. It reports the finality of host 0, which then stops for good.
pub fn lose_finality_of_a_follower() -> (Network, Directories) {
    let (mut network, mut backups) = create_network_with_finality_on_a_fork();
    network.hosts[3].side = 1;
    network.run_slots(6);
    assert_eq!(get_finalized_epoch(&network, 3), 2);
    network.stop_node(0);
    network.stop_node(3);
    network.hosts[3].side = 0;
    (network, backups.remove(3))
}

#[test]
fn copied_or_wiped_follower_awaits_finality_whose_block_is_lost() {
    for (has_backup, is_rebooted) in [(true, false), (false, false), (false, true)] {
        let (mut network, backup) = lose_finality_of_a_follower();
        network.hosts[3].boot_count += u8::from(is_rebooted);
        network.restore_node(3, if has_backup { backup } else { Directories::default() });
        network.run_slots(80);
        assert!(get_first_report(&network, 3).1 >= 2, "finality reverted");
    }
}

#[test]
fn new_node_joins_at_once_while_finality_is_timely_and_in_a_stall_once_it_is_accepted() {
    let mut network = Network::new(&[60, 40, 0]);
    network.run_slots(140);
    network.run_steps(6);
    network.reboot_node(2, Directories::default());
    network.run_steps(1);
    assert_eq!(get_first_report(&network, 2), (140, 2));

    network.stop_node(1);
    network.run_slots(64);
    network.reboot_node(2, Directories::default());
    network.run_slots(8);
    assert_silent(&network, 2, "fence");
    assert!(network.get_readiness(2).to_string().contains("keys accept-copy"));
    network.accept_copy(2);
    network.run_slots(2);
    assert_eq!(get_first_report(&network, 2).1, get_finalized_epoch(&network, 0));
}

#[test]
fn copies_of_all_directories_resume_on_a_chain_that_is_too_young_to_lose_anything() {
    for is_stake_missing in [false, true] {
        let mut network = Network::new(&EQUAL_STAKES);
        network.run_slots(10);
        let backups = Vec::from_iter((0..5).map(|index| network.copy_directories(index)));
        (0..5).for_each(|index| network.stop_node(index));
        let backups = backups.into_iter().enumerate().skip(is_stake_missing.into());
        backups.for_each(|(index, backup)| network.restore_node(index, backup));
        network.run_slots(8);
        assert!(get_first_report(&network, 4).0 >= 12, "{is_stake_missing}");
    }
}

#[test]
fn recent_copy_or_a_reboot_allows_no_quick_restart() {
    for is_copied in [false, true] {
        let mut network = Network::new(&EQUAL_STAKES);
        network.run_slots(10);
        network.hosts[0].side = 1;
        match is_copied {
            true => network.hosts[0].directories = network.copy_directories(0),
            false => network.hosts[0].boot_count += 1,
        }
        network.start_node(0);
        network.run_slots(20);
        assert_silent(&network, 0, "evidence");
    }
}

#[test]
fn snapshot_with_a_clock_that_is_set_back_allows_no_quick_restart() {
    for (age_slots, lag_slots) in [(40, 40), (5, 2)] {
        let mut network = Network::new(&EQUAL_STAKES);
        network.run_slots(10);
        let backup = network.create_backup(0);
        network.run_slots(age_slots);
        (network.hosts[0].side, network.hosts[0].clock_offset_slots) = (1, -lag_slots);
        network.restore_node(0, backup);
        network.run_slots(40);
        assert_silent(&network, 0, "evidence");
    }
}

#[test]
fn restore_on_a_slow_clock_reports_no_older_head() {
    let create_backups: [CreateBackup; 2] = [Network::create_backup, Network::copy_directories];
    for create_backup in create_backups {
        let mut network = Network::new(&[100]);
        network.run_slots(12);
        let backup = create_backup(&network, 0);
        network.run_slots(2);
        network.hosts[0].clock_offset_slots = -2;
        network.reboot_node(0, backup);
        network.run_slots(8);
        assert!(get_first_report(&network, 0).0 >= 14);
    }
}

#[test]
fn quick_restart_expires_while_the_data_directory_lacks_the_last_head() {
    let mut network = Network::new(&[25, 75, 0]);
    network.run_slots(10);
    let backup = network.create_backup(0);
    network.run_slots(10);
    (network.hosts[0].side, network.hosts[0].directories.data) = (1, backup.data);
    network.start_node(0);
    network.run_slots(10);
    network.hosts[2].side = 2;
    network.run_slots(40);
    // Host 2 has the blocks up to slot 30, as a slow link would have delivered them by now.
    network.hosts[0].side = 2;
    network.run_slots(10);
    assert_eq!(network.get_node(0).get_chain().get_head().slot, 30);
    assert_silent(&network, 0, "evidence");
}

#[test]
fn wiped_node_takes_no_clock_before_genesis_for_a_new_network() {
    let mut network = Network::new(&[100, 0]);
    network.run_slots(40);
    (network.hosts[1].side, network.hosts[1].clock_offset_slots) = (1, -1000);
    network.reboot_node(1, Directories::default());
    network.run_slots(4);
    assert_silent(&network, 1, "evidence");
}

#[test]
fn unused_record_and_a_clock_before_genesis_end_at_the_first_block_of_a_peer() {
    let mut network = Network::new(&[30, 30, 40]);
    network.stop_node(2);
    // No block has a majority of the sync committee.
    network.hosts[1].side = 1;
    network.run_slots(20);
    let (host, directories) = (&mut network.hosts[2], Directories::default());
    KeyStore::create(&*directories.keys, &network.config, host.keys.clone(), 0).unwrap();
    (host.side, host.clock_offset_slots) = (1, -1000);
    network.restore_node(2, directories);
    network.run_slots(2);
    assert_eq!(network.get_state_name(2), "clock_mismatch");
}

#[test]
pub fn new_network_starts_from_keys_without_records() {
    let mut network = Network::before_genesis(&[30, 30, 40]);
    (0..3).for_each(|index| network.restore_node(index, Directories::default()));
    network.run_steps(1);
    network.run_slots(8);
    assert_eq!(network.get_snapshot(0).head.slot, 8);
    assert!((0..3).all(|index| has_voted(&network, index)));
}

#[test]
fn majority_resumes_after_every_node_has_lost_its_newest_block() {
    let mut network = Network::new(&EQUAL_STAKES);
    network.run_slots(10);
    let backups = Vec::from_iter((0..4).map(|index| network.create_backup(index)));
    network.run_slots(1);
    (0..5).for_each(|index| network.stop_node(index));
    network.run_slots(10);
    for (index, backup) in backups.into_iter().enumerate() {
        network.hosts[index].directories.data = backup.data;
        network.start_node(index);
    }
    network.run_slots(24);
    assert!(network.get_snapshot(0).head.slot > 21);
}

#[test]
fn old_data_directory_after_a_power_loss_reports_no_older_head() {
    let mut network = Network::new(&[20, 45, 35]);
    network.run_slots(10);
    let backup = network.copy_directories(0);
    network.hosts[1].side = 1;
    network.stop_node(1);
    network.run_slots(20);
    let last_head_slot = network.get_snapshot(0).head.slot;
    let host = &mut network.hosts[0];
    host.directories = Directories { keys: host.directories.keys.copy_synced().into(), ..backup };
    (host.side, host.boot_count) = (1, 1);
    (0..2).for_each(|index| network.start_node(index));
    network.run_slots(12);
    assert!(get_first_report(&network, 0).0 >= last_head_slot);
}

/// Restores host 0 in slot 25 with a clock that is 10 slots slow. Host 1 has the same clock, and starts
/// 6 slots later with the majority's votes up to slot 20 and the later messages of hosts 0 and 2.
fn restore_beside_votes_that_look_new(stake_percentage: u64, is_rebooted: bool) {
    let mut network = Network::new(&[stake_percentage, 0, 25 - stake_percentage, 75]);
    network.run_slots(10);
    let backup = network.copy_directories(0);
    network.run_slots(10);
    network.hosts[..3].iter_mut().for_each(|host| host.side = 1);
    network.run_slots(5);
    (1..3).for_each(|index| network.stop_node(index));
    for host in &mut network.hosts[..2] {
        (host.clock_offset_slots, host.boot_count) = (-10, is_rebooted.into());
    }
    network.restore_node(0, backup);
    network.run_slots(6);
    network.start_node(1);
    network.run_slots(12);
    assert_eq!(network.get_state_name(0), "evidence", "old votes passed for evidence");
}

#[test]
pub fn votes_of_lost_slots_are_no_evidence_on_a_clock_that_is_set_back() {
    restore_beside_votes_that_look_new(0, false);
}

#[test]
pub fn votes_beside_the_nodes_own_lost_signatures_are_no_evidence() {
    restore_beside_votes_that_look_new(25, true);
}

/// The peer has the votes from before its partition, and does not gossip them again.
#[test]
pub fn node_without_keys_takes_no_old_votes_for_evidence_after_a_reboot_on_a_shared_slow_clock() {
    restore_beside_votes_that_look_new(0, true);
}

/// Only the floor of host 0 shows that epoch 2 is finalized, so its view digest would differ from the others'.
#[test]
fn floor_that_no_block_proves_is_not_reported_also_after_a_restart() {
    let (mut network, _) = create_network_with_finality_on_a_fork();
    (network.hosts[0].side, network.hosts[0].directories.data) = (0, Default::default());
    network.start_node(0);
    network.run_slots(10);
    assert_eq!((network.get_state_name(0), get_finalized_epoch(&network, 1)), ("fence", 0));
    network.start_node(0);
    network.run_slots(4);
    assert!(network.hosts[0].first_snapshot.is_none());
    network.run_slots(50);
    assert!(get_first_report(&network, 0).1 >= 2);
    let [first, second] = [0, 1].map(|index| network.get_snapshot(index));
    assert_eq!(first.head, second.head);
    assert_eq!(first.view_digest, second.view_digest, "the view digests differ");
}

/// The harness fails on a surround vote.
#[test]
fn copied_node_does_not_vote_while_absent_stake_can_hold_its_lost_source() {
    for stake_percentages in [[25, 40, 35], [36, 29, 35]] {
        let mut network = Network::new(&stake_percentages);
        network.run_slots(100);
        let backup = network.copy_directories(0);
        network.run_slots(7);
        network.hosts[2].side = 1;
        network.run_slots(45);
        let source_epoch = network.hosts[0].votes.last().unwrap().0.source.epoch;
        assert!(source_epoch > network.get_snapshot(2).justified.epoch);
        network.hosts[0].side = 1;
        network.restore_node(0, backup);
        network.run_slots(110);
        assert!(!has_voted(&network, 0));
        network.hosts[1].side = 1;
        network.run_slots(48);
        assert!(has_voted(&network, 0));
    }
}

#[test]
fn moved_nodes_that_stall_finality_vote_from_the_next_epoch_once_they_are_accepted() {
    let mut network = Network::new(&[25; 4]);
    network.run_slots(130);
    (0..2).for_each(|index| network.stop_node(index));
    network.run_slots(36);
    for index in 0..2 {
        network.restore_node(index, network.copy_directories(index));
        network.run_slots(8);
    }
    (0..2).for_each(|index| assert_silent(&network, index, "fence"));
    (0..2).for_each(|index| network.accept_copy(index));
    network.run_slots(16);
    assert!(has_voted(&network, 0) && has_voted(&network, 1));
}

/// Restores all validators but those of the stale host 4. They must report within `timeout_slots` of
/// reaching host 3, which holds the chain.
fn check_old_copies_beside_a_stale_host(stale_percentage: u64, timeout_slots: u64) {
    let mut network = Network::new(&[30, 30, 40 - stale_percentage, 0, stale_percentage]);
    network.run_slots(40);
    network.hosts[4].side = 1;
    let backups = Vec::from_iter((0..3).map(|index| network.copy_directories(index)));
    network.run_slots(125);
    for (index, backup) in backups.into_iter().enumerate() {
        network.hosts[index].side = 1;
        network.restore_node(index, backup);
    }
    network.run_slots(20);
    assert_silent(&network, 0, "fence");
    network.hosts[3].side = 1;
    network.run_slots(timeout_slots);
    assert_eq!(get_first_report(&network, 0).1, 3);
}

#[test]
fn old_copies_of_all_stake_are_silent_until_they_reach_a_holder_of_the_chain() {
    check_old_copies_beside_a_stale_host(0, 8);
}

/// The stale chain has newer blocks than the holder's, so the search takes up to 16 slots instead of 2.
#[test]
fn old_copies_of_nearly_all_stake_are_silent_until_they_reach_a_holder_of_the_chain() {
    check_old_copies_beside_a_stale_host(15, 20);
}

#[test]
fn keys_that_are_added_to_a_stale_node_are_no_intact_signers() {
    let mut network = Network::new(&[20, 0, 40, 40]);
    network.run_slots(40);
    let backup = network.copy_directories(0);
    network.hosts[1].side = 1;
    network.run_slots(100);
    network.stop_node(2);
    network.hosts[1].keys = network.hosts[2].keys.clone();
    network.hosts[0].side = 1;
    network.restore_node(0, backup);
    network.start_node(1);
    network.run_slots(130);
    assert_silent(&network, 0, "fence");
}
