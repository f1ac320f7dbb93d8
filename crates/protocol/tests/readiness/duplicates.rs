//! Two nodes with copies of one keys directory.

use cassowary_storage::KeyStore;

use crate::has_voted;
use crate::network::{Directories, Network};

/// Returns a network whose host 2 has just started with a copy of the directories of host 0.
fn create_network_with_duplicate() -> Network {
    let mut network = Network::new(&[25, 75, 0]);
    network.run_slots(20);
    network.hosts[2].keys = network.hosts[0].keys.clone();
    network.restore_node(2, network.copy_directories(0));
    network
}

fn has_signed_ptc_vote(network: &Network, index: usize) -> bool {
    network.hosts[index].published.contains(&cassowary_types::p2p::Topic::PtcVote)
}

#[test]
fn copy_signs_nothing_beside_its_running_original() {
    let mut network = create_network_with_duplicate();
    network.run_slots(40);
    assert!(!has_signed_ptc_vote(&network, 2) && !has_voted(&network, 2));
    let get_reason = |index| network.get_node(index).get_signing_status().reason;
    assert_eq!(get_reason(2).map(|reason| reason.get_name()), Some("duplicate_keys"));
    assert_eq!(get_reason(0), None);
    assert_eq!(network.get_snapshot(2).head, network.get_snapshot(1).head);
}

#[test]
fn two_copies_that_start_together_do_not_both_go_on_signing() {
    let mut network = create_network_with_duplicate();
    network.run_steps(1);
    network.restore_node(0, network.copy_directories(0));
    network.run_slots(32);
    let count_stopped = |index| network.get_node(index).get_signing_status().not_signing_count;
    assert_eq!(count_stopped(0).max(count_stopped(2)), network.hosts[0].keys.len());
}

/// Returns the number of validators that `index` has stopped as duplicates.
fn count_duplicates(network: &Network, index: usize) -> usize {
    let status = network.get_node(index).get_signing_status();
    let is_duplicate = status.reason.is_some_and(|reason| reason.get_name() == "duplicate_keys");
    if is_duplicate { status.not_signing_count } else { 0 }
}

/// The key signs only what the other keys of its new node sign too.
#[test]
fn added_key_that_still_runs_elsewhere_stops_alone() {
    let mut network = Network::new(&[25, 75]);
    network.run_slots(70);
    let state = network.get_snapshot(0).head_state.clone();
    let seats = state.get_sync_committee_indices(71).unwrap();
    let key =
        network.hosts[1].keys.iter().rfind(|key| !seats.contains(&key.index)).unwrap().clone();
    network.hosts[0].keys.push(key);
    network.hosts[0].keys.sort_by_key(|key| key.index);
    network.start_node(0);
    network.run_slots(130);
    assert_eq!([0, 1].map(|index| count_duplicates(&network, index)), [1, 0]);
    assert_eq!(network.hosts[0].votes.last().unwrap().0.slot, 200);
}

#[test]
fn key_that_begins_to_sign_elsewhere_stops_no_other_key_of_its_node() {
    let mut network = Network::new(&[25, 75, 0]);
    network.stop_node(2);
    network.run_slots(10);
    // Host 2 has a record of the key, and does not see it sign before its own first signatures.
    let (directories, host) = (Directories::default(), &mut network.hosts[2]);
    (host.side, host.options.is_evidence_waived) = (1, true);
    network.hosts[2].keys = network.hosts[0].keys[..1].to_vec();
    KeyStore::create(&*directories.keys, &network.config, network.hosts[2].keys.clone(), 0)
        .unwrap();
    network.reboot_node(2, directories);
    network.run_slots(58);
    network.hosts[2].side = 0;
    network.run_slots(8);
    assert_eq!(count_duplicates(&network, 0), 1);
    assert_eq!(network.hosts[0].votes.last().unwrap().0.slot, 76);
}

#[test]
fn stopped_duplicate_signs_no_presence() {
    let mut network = Network::new(&[60, 40, 0]);
    network.run_slots(20);
    network.hosts[2].keys = network.hosts[0].keys.clone();
    network.restore_node(2, network.copy_directories(0));
    network.run_slots(10);
    (0..2).for_each(|index| network.stop_node(index));
    network.run_slots(10);
    network.start_node(1);
    network.run_slots(10);
    crate::assert_silent(&network, 1, "evidence");
}

fn get_reason_name(network: &Network, index: usize) -> Option<&'static str> {
    network.get_node(index).get_signing_status().reason.map(|reason| reason.get_name())
}

fn assert_no_slashable_votes(network: &Network, hosts: [usize; 2]) {
    for (data, signers) in &network.hosts[hosts[0]].votes {
        for (other, other_signers) in &network.hosts[hosts[1]].votes {
            let is_conflict = data.is_slashable_with(other) || other.is_slashable_with(data);
            assert!(
                !is_conflict || signers.iter().all(|index| !other_signers.contains(index)),
                "{data:?} is slashable with {other:?}"
            );
        }
    }
}

/// A snapshot shows its origin only by the votes that the original has cast since.
#[test]
fn copy_signs_only_after_its_cut_off_original_has_stopped() {
    for is_snapshot in [false, true] {
        let mut network = Network::new(&[15, 85, 0]);
        network.run_slots(110);
        let directories =
            if is_snapshot { network.create_backup(0) } else { network.copy_directories(0) };
        network.run_slots(10);
        (network.hosts[0].side, network.hosts[2].keys) = (1, network.hosts[0].keys.clone());
        // The file copy replaces the directories of a follower, whose markers stay.
        network.hosts[2].boot_count += u8::from(is_snapshot);
        network.restore_node(2, directories);
        network.run_slots(20);
        // A restart must not end the wait.
        network.start_node(2);
        network.run_slots(100);
        assert_no_slashable_votes(&network, [0, 2]);
        assert!(has_voted(&network, 2));
        assert_eq!(get_reason_name(&network, 0), Some("isolated"));

        network.hosts[0].side = 0;
        network.run_slots(64);
        assert_no_slashable_votes(&network, [0, 2]);
        assert_eq!(count_duplicates(&network, 0), network.hosts[0].keys.len());
        assert_eq!(get_reason_name(&network, 2), None);
    }
}

#[test]
fn copy_that_the_network_needs_for_finality_signs_from_the_next_epoch() {
    let mut network = Network::new(&[45, 55, 0]);
    network.stop_node(2);
    network.run_slots(130);
    network.stop_node(0);
    network.hosts[2].keys = network.hosts[0].keys.clone();
    network.reboot_node(2, network.copy_directories(0));
    network.run_slots(32);
    assert!(has_voted(&network, 2));
}

#[test]
fn isolated_sides_resume_signing_on_presence_after_a_heal() {
    let mut network = Network::new(&[10; 10]);
    network.run_slots(5);
    (0..10).for_each(|index| network.hosts[index].side = index as u8);
    network.run_slots(70);
    assert!((0..10).all(|index| get_reason_name(&network, index) == Some("isolated")));
    network.hosts.iter_mut().for_each(|host| host.side = 0);
    network.run_slots(12);
    assert!((0..10).all(|index| get_reason_name(&network, index).is_none()));
    network.run_slots(110);
    assert!(crate::get_finalized_epoch(&network, 0) > 0);
}

#[test]
fn restarts_do_not_prolong_the_signing_of_an_isolated_node() {
    let mut network = Network::new(&[15, 85]);
    network.run_slots(10);
    network.hosts[0].side = 1;
    for _ in 0..5 {
        network.run_slots(20);
        network.start_node(0);
    }
    assert!(network.hosts[0].votes.last().unwrap().0.slot <= 48);
}

#[test]
fn copy_that_replaces_a_waiting_copy_waits_too() {
    let mut network = Network::new(&[15, 85, 0]);
    network.run_slots(120);
    (network.hosts[0].side, network.hosts[2].keys) = (1, network.hosts[0].keys.clone());
    for source_index in [0, 2] {
        network.restore_node(2, network.copy_directories(source_index));
        network.run_slots(8);
        assert_eq!(get_reason_name(&network, 2), Some("copied_record"));
    }
}

#[test]
fn copy_that_replaces_its_keys_without_a_record_or_other_keys_waits() {
    for has_other_keys in [false, true] {
        let mut network = Network::new(&[15, 80, if has_other_keys { 5 } else { 0 }]);
        network.run_slots(120);
        network.hosts[0].side = 1;
        if !has_other_keys {
            network.hosts[2].keys = network.hosts[0].keys.clone();
            let directories =
                Directories { keys: Default::default(), ..network.copy_directories(0) };
            network.restore_node(2, directories);
            network.run_slots(8);
            assert_eq!(get_reason_name(&network, 2), Some("no_signing_record"));
        }
        network.hosts[2].keys = network.hosts[0].keys.clone();
        network.restore_node(2, network.copy_directories(0));
        network.run_slots(8);
        assert_eq!(get_reason_name(&network, 2), Some("copied_record"));
    }
}
