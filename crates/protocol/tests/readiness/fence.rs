//! Reboots, which remove the markers: the fence, and the quorum that ends its bound on sources.

use std::collections::BTreeSet;

use crate::network::{Network, has_nonces};
use crate::{
    EQUAL_STAKES, assert_keys_are_fenced, assert_silent, get_finalized_epoch, get_first_report,
    has_voted,
};

fn reboot_with_own_directories(network: &mut Network, index: usize) {
    network.reboot_node(index, network.create_backup(index));
}

fn list_vote_slots(network: &Network, index: usize, first_slot: u64) -> Vec<u64> {
    let slots = network.hosts[index].votes.iter().map(|(data, _)| data.slot);
    BTreeSet::from_iter(slots.filter(|slot| *slot >= first_slot)).into_iter().collect()
}

/// Returns a network that has stopped in slot 140, and is in slot 240.
fn create_network_after_power_loss() -> Network {
    let mut network = Network::new(&EQUAL_STAKES);
    network.run_slots(140);
    (0..5).for_each(|index| network.stop_node(index));
    network.run_slots(100);
    network
}

#[test]
pub fn network_resumes_after_a_power_loss_once_two_thirds_of_the_stake_are_back() {
    let mut network = create_network_after_power_loss();
    (0..3).for_each(|index| reboot_with_own_directories(&mut network, index));
    network.run_slots(40);
    assert_silent(&network, 0, "fence");
    assert_keys_are_fenced(&network, 0);
    assert!(network.get_readiness(0).to_string().contains("cassowary keys accept-copy"));
    reboot_with_own_directories(&mut network, 3);
    network.run_slots(12);
    assert!((0..4).all(|index| has_voted(&network, index)));
    // The quorum has ended only the bound on sources, and a late node finds one beside majority votes.
    assert_eq!(network.get_state_name(0), "fence");
    reboot_with_own_directories(&mut network, 4);
    network.run_slots(3);
    assert_eq!(network.get_node(4).get_signing_status().reason.unwrap().get_name(), "start_epoch");
    network.run_slots(60);
    assert!((0..5).all(|index| get_first_report(&network, index).1 >= 7));
}

#[test]
fn suspect_stake_counts_in_no_quorum_and_no_quorum_releases_it() {
    for (copied_count, has_quorum) in [(1, true), (2, false)] {
        let mut network = create_network_after_power_loss();
        for index in 0..5 {
            match index < copied_count {
                true => network.reboot_node(index, network.copy_directories(index)),
                false => reboot_with_own_directories(&mut network, index),
            }
        }
        network.run_slots(30);
        assert_keys_are_fenced(&network, 0);
        assert_eq!(has_voted(&network, 4), has_quorum);
        network.run_slots(70);
        assert_eq!(has_voted(&network, 0), has_quorum);
    }
}

/// Host 0 loses a vote whose source only host 1 holds, on another branch than the others' heads. The harness fails
/// on a surround vote.
#[test]
fn quorum_repairs_the_source_of_a_rollback_without_a_trace() {
    let mut network = Network::new(&[30, 40, 30]);
    network.run_slots(100);
    let backup = network.create_backup(0);
    network.hosts[2].side = 1;
    network.run_slots(70);
    (0..2).for_each(|index| network.stop_node(index));
    network.run_slots(70);
    network.hosts[0].side = 1;
    network.reboot_node(0, backup);
    network.run_slots(40);
    assert_silent(&network, 0, "fence");
    network.hosts[1].side = 1;
    reboot_with_own_directories(&mut network, 1);
    network.run_slots(110);
    assert!(has_voted(&network, 0) && get_first_report(&network, 0).1 >= 5);
}

/// Host 2 is cut off soon after the snapshot of host 0, so it has later votes of that host, but not its last source.
/// The harness fails on a surround vote.
#[test]
fn quorum_releases_no_record_that_lacks_a_vote_of_its_keys() {
    for outage_slots in [0, 200] {
        let mut network = Network::new(&[40, 30, 30]);
        network.run_slots(100);
        let backup = network.create_backup(0);
        network.run_slots(3);
        network.hosts[2].side = 1;
        network.run_slots(67);
        (0..2).for_each(|index| network.stop_node(index));
        network.run_slots(outage_slots);
        network.hosts[0].side = 1;
        network.reboot_node(0, backup);
        for _ in 0..2 {
            network.run_slots(40);
            assert_keys_are_fenced(&network, 0);
            reboot_with_own_directories(&mut network, 0);
        }
    }
}

/// Three of four nodes share a file system whose snapshot keeps the identity of its files.
#[test]
fn snapshot_of_most_stake_reverts_no_finality_with_or_without_a_reboot() {
    for is_rebooted in [false, true] {
        let mut network = Network::new(&[25; 4]);
        network.run_slots(140);
        let backups = Vec::from_iter((0..3).map(|index| network.create_backup(index)));
        network.run_slots(130);
        assert_eq!(get_finalized_epoch(&network, 0), 6);
        (0..4).for_each(|index| network.stop_node(index));
        for (index, backup) in backups.into_iter().enumerate() {
            network.hosts[index].boot_count += u8::from(is_rebooted);
            network.restore_node(index, backup);
        }
        network.run_slots(16);
        assert_silent(&network, 0, "fence");
    }
}

#[test]
fn fence_outlasts_a_restart_whose_marker_matches() {
    let mut network = create_network_after_power_loss();
    (0..3).for_each(|index| reboot_with_own_directories(&mut network, index));
    network.run_slots(8);
    (0..3).for_each(|index| network.start_node(index));
    network.run_slots(40);
    assert_silent(&network, 0, "fence");
    assert_keys_are_fenced(&network, 0);
}

#[test]
pub fn restart_loses_no_vote_and_a_reboot_or_a_long_stop_only_those_of_its_downtime_and_two_slots()
{
    for (is_rebooted, down_slots) in [(false, 1), (false, 3), (false, 8), (true, 8)] {
        let mut network = Network::new(&EQUAL_STAKES);
        network.run_slots(130);
        (0..5).for_each(|index| network.stop_node(index));
        network.run_slots(down_slots);
        network.hosts.iter_mut().for_each(|host| host.boot_count += u8::from(is_rebooted));
        (0..5).for_each(|index| network.start_node(index));
        network.run_slots(14 - down_slots);
        // The answer's slot is the one after the start.
        let is_fenced = is_rebooted || down_slots >= 4;
        let first_slot = if is_fenced { 133 + down_slots + u64::from(has_nonces()) } else { 131 };
        assert_eq!(list_vote_slots(&network, 0, 131), Vec::from_iter(first_slot..=144));
    }
}

#[test]
fn status_counts_the_validators_whose_votes_the_fence_drops() {
    let mut network = Network::new(&EQUAL_STAKES);
    network.run_slots(130);
    reboot_with_own_directories(&mut network, 0);
    for _ in 0..4 {
        network.run_slots(1);
        let is_signing = network.get_node(0).get_signing_status().not_signing_count == 0;
        assert_eq!(is_signing, has_voted(&network, 0), "slot {}", network.get_slot());
    }
    assert!(has_voted(&network, 0));
}

/// A time namespace shifts the time since the boot, and keeps the boot's ID.
#[test]
fn shift_of_the_boot_clock_in_either_direction_stops_no_node() {
    for boot_offset_slots in [-5000, 5000] {
        let mut network = Network::new(&EQUAL_STAKES);
        network.run_slots(130);
        network.hosts[0].boot_offset_slots = boot_offset_slots;
        network.start_node(0);
        network.run_slots(4);
        assert!(get_first_report(&network, 0).0 >= 130 && has_voted(&network, 0));
    }
}

/// The process continues from a snapshot of the machine's memory, and its system clock is then corrected.
#[test]
fn clock_jump_sets_a_fence_although_the_marker_matches() {
    for has_jumped in [false, true] {
        let mut network = Network::new(&[20, 40, 40]);
        network.run_slots(140);
        network.stop_node(1);
        network.hosts[0].is_paused = true;
        network.run_slots(100);
        let host = &mut network.hosts[0];
        (host.is_paused, host.published, host.first_snapshot) = (false, Vec::new(), None);
        host.boot_offset_slots = if has_jumped { -100 } else { 0 };
        network.run_slots(40);
        assert_eq!(network.get_state_name(0), if has_jumped { "fence" } else { "current" });
        assert_eq!(has_voted(&network, 0), !has_jumped);
    }
}

/// The PTC votes on the last block before the outage are lost, so the next block can extend either of its branches.
#[test]
fn votes_of_a_downtime_are_cast_only_for_a_chain_with_a_later_block() {
    let mut network = Network::new(&[60, 40]);
    network.run_slots(10);
    (0..2).for_each(|index| network.stop_node(index));
    network.run_slots(3);
    let vote_count = network.hosts[0].votes.len();
    (0..2).for_each(|index| network.start_node(index));
    while network.get_node(0).get_chain().get_head().slot <= 10 {
        assert!(network.hosts[0].votes[vote_count..].iter().all(|(data, _)| data.slot >= 13));
        network.run_steps(1);
    }
    network.run_steps(1);
    assert!(list_vote_slots(&network, 0, 11).contains(&11));
}

#[test]
fn crash_between_the_fences_of_the_node_and_its_keys_hides_no_clock_jump() {
    let mut network = Network::new(&[60, 40]);
    network.run_slots(140);
    network.stop_node(1);
    // Without the jump, a pause that ends in its epoch would set no bound on sources.
    network.run_slots(92);
    network.hosts[0].is_paused = true;
    network.run_slots(10);
    (network.hosts[0].is_paused, network.hosts[0].boot_offset_slots) = (false, -10);
    network.run_steps(24);
    assert_eq!(network.get_state_name(0), "peer_search");
    // The node's fence takes two writes of its marker, and the new clocks would be the third.
    network.hosts[0].markers.fail_after(3);
    network.hosts[0].clock_offset_s = 1;
    network.run_failing_step(0);
    network.hosts[0].markers.fail_after(u64::MAX);
    network.start_node(0);
    network.run_slots(8);
    assert_keys_are_fenced(&network, 0);
}
