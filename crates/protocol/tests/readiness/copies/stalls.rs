//! Copies that are restored while finality stalls, or after an outage.

use super::*;

fn restore_while_finality_is_late(is_data_lost: bool) -> Network {
    let mut network = Network::new(&[40, 60]);
    network.run_slots(128);
    network.stop_node(0);
    network.run_slots(27);
    network.start_node(0);
    network.run_slots(40);
    assert_eq!(get_finalized_epoch(&network, 0), 2);
    let mut directories = network.copy_directories(0);
    if is_data_lost {
        directories.data = Default::default();
    }
    network.restore_node(0, directories);
    network.run_slots(12);
    network
}

#[test]
fn node_that_is_restored_while_finality_is_late_reports_at_the_next_finalization() {
    for is_data_lost in [false, true] {
        let mut network = restore_while_finality_is_late(is_data_lost);
        assert_eq!(network.get_state_name(0), "fence");
        assert!(network.hosts[0].first_snapshot.is_none());
        // The restore is in slot 195. The chain meets the bound on sources, so the keys resume after the fence's slot.
        let mut votes = network.hosts[0].votes.iter().map(|it| it.0).filter(|it| it.slot > 195);
        assert!(votes.all(|data| data.slot > 197 && data.source.epoch == 5));
        network.run_slots(225 - network.get_slot());
        assert_eq!(get_first_report(&network, 0), (224, 5), "{is_data_lost}");
    }
}

/// Restores half of the stake during the stall that its absence has caused, beside `absent_percentage`.
fn check_votes_after_restore_in_a_stall(absent_percentage: u64) {
    let mut network = Network::new(&[50, 50 - absent_percentage, absent_percentage]);
    network.run_slots(130);
    [0, 2].into_iter().for_each(|index| network.stop_node(index));
    network.run_slots(36);
    network.restore_node(0, network.copy_directories(0));
    network.run_slots(100);
    assert_silent(&network, 0, "fence");
    network.accept_copy(0);
    network.run_slots(4);
    assert!(has_voted(&network, 0), "the restored validators never vote");
}

/// The node has the inputs of one whose lost votes the absent node holds.
#[test]
fn copied_node_votes_in_a_stall_only_once_it_is_accepted() {
    [3, 10].into_iter().for_each(check_votes_after_restore_in_a_stall);
}

#[test]
fn recent_copies_of_nearly_all_stake_resume() {
    let mut network = Network::new(&[48, 48, 4]);
    network.run_slots(140);
    (0..3).for_each(|index| network.stop_node(index));
    network.run_slots(6);
    (0..2).for_each(|index| network.restore_node(index, network.copy_directories(index)));
    network.run_slots(8);
    assert_eq!(get_first_report(&network, 0).1, 2);
}

#[test]
fn added_keys_await_their_lost_source_while_the_recorded_keys_vote() {
    let mut network = Network::new(&[25, 40, 35]);
    network.run_slots(107);
    network.hosts[2].side = 1;
    network.run_slots(45);
    network.stop_node(0);
    // The harness fails on a vote that surrounds one of the moved keys' earlier votes.
    let (keys, votes) = (network.hosts[0].keys.clone(), network.hosts[0].votes.clone());
    let host = &mut network.hosts[2];
    host.keys.extend(keys);
    host.keys.sort_by_key(|key| key.index);
    host.votes.extend(votes);
    network.start_node(2);
    network.run_slots(110);
    let status = network.get_node(2).get_signing_status();
    assert_eq!(status.not_signing_count, network.hosts[0].keys.len());
    assert_eq!(status.reason.map(|reason| reason.get_name()), Some("fence"));
    network.hosts[2].side = 0;
    network.run_slots(48);
    assert_eq!(network.get_node(2).get_signing_status().reason, None);
}

#[test]
fn copies_of_nearly_all_stake_are_silent_if_an_absent_proposer_can_finalize_beyond_their_chain() {
    let mut network = Network::new(&[48, 48, 4]);
    network.run_slots(124);
    let backups = Vec::from_iter((0..2).map(|index| network.copy_directories(index)));
    network.run_slots(62);
    for (index, backup) in backups.into_iter().enumerate() {
        network.hosts[index].side = 1;
        network.restore_node(index, backup);
    }
    network.run_slots(20);
    assert_silent(&network, 0, "fence");
}

/// Restores host 0 from files and host 1 from a snapshot, which claims to be intact. Host 2 holds the chain.
fn restore_copy_beside_a_snapshot(is_holder_reachable: bool) -> Network {
    let mut network = Network::new(&[20, 40, 40]);
    network.run_slots(40);
    let backups = [network.copy_directories(0), network.create_backup(1)];
    network.run_slots(100);
    assert_eq!(get_finalized_epoch(&network, 0), 2);
    if !is_holder_reachable {
        network.hosts[2].side = 1;
        // The snapshot's new votes conflict with these, which would end the test.
        network.hosts[1].votes.clear();
    }
    backups.into_iter().enumerate().for_each(|(index, it)| network.restore_node(index, it));
    network.run_slots(40);
    network
}

#[test]
fn signers_that_falsely_claim_to_be_intact_do_not_revert_a_copys_finality() {
    assert_silent(&restore_copy_beside_a_snapshot(false), 0, "fence");
}

#[test]
fn one_honest_holder_suffices_for_a_copy_beside_signers_that_falsely_claim_to_be_intact() {
    let network = restore_copy_beside_a_snapshot(true);
    assert!(get_first_report(&network, 0).1 >= 2 && has_voted(&network, 0));
}

/// Host 1 is in contact with host 2 in its start epoch, and then gets the finality of host 0's fork.
#[test]
fn copied_node_awaits_finality_of_its_start_epoch_whose_other_holder_has_lost_it_too() {
    for is_record_restored in [false, true] {
        let (mut network, mut backups) = create_network_with_finality_on_a_fork();
        [1, 3].into_iter().for_each(|index| network.hosts[index].side = 1);
        network.run_slots(5);
        assert_eq!([1, 3].map(|index| get_finalized_epoch(&network, index)), [2, 2]);
        (0..2).for_each(|index| network.stop_node(index));
        if !is_record_restored {
            backups[0].keys = network.hosts[0].directories.keys.clone();
        }
        for (index, backup) in backups.into_iter().enumerate().take(2) {
            network.hosts[index].side = 0;
            // Only host 3 holds the source of the last votes, so they can be surrounded.
            network.hosts[index].votes.clear();
            network.restore_node(index, backup);
        }
        network.run_slots(28);
        network.hosts[3].side = 0;
        network.run_slots(12);
        assert_eq!(get_first_report(&network, 1).1, 2, "{is_record_restored}");
    }
}

/// Restores host 1 beside host 2, which has been leaked, and out of reach of host 0. The last quorum has
/// no member in the intact third of the backup's finalized state.
fn restore_beside_a_leaked_host(stake_percentages: [u64; 3], is_data_lost: bool) -> Network {
    // The majority rule of version 2 keeps the outage below from raising the rate of the leak.
    select_version_1();
    let mut network = Network::new(&stake_percentages);
    network.run_slots(168);
    network.stop_node(2);
    network.run_slots(200);
    let mut backup = network.copy_directories(1);
    if is_data_lost {
        backup.data = Default::default();
    }
    let stalled_epoch = get_finalized_epoch(&network, 1);
    // An outage raises the rate of the leak, which shortens the test.
    (0..2).for_each(|index| network.stop_node(index));
    network.run_slots(64_000);
    // Under two thirds of the stake return, which confirms no marker.
    (0..2).for_each(|index| accept_copy(&mut network, index));
    network.run_slots(32);
    while get_finalized_epoch(&network, 1) == stalled_epoch {
        assert!(network.get_slot() < 68_000, "the leak has not restored finality");
        network.run_slots(32);
    }
    network.hosts[0].side = 1;
    network.restore_node(1, backup);
    network.start_node(2);
    network.run_slots(40);
    network
}

#[test]
fn copied_node_awaits_finality_that_an_inactivity_leak_has_allowed() {
    assert_silent(&restore_beside_a_leaked_host([44, 22, 34], true), 1, "fence");
}

#[test]
fn copied_node_that_has_finalized_alone_after_a_leak_does_not_vote_beside_the_leaked_stake() {
    let mut network = restore_beside_a_leaked_host([0, 66, 34], false);
    let restore_slot = network.get_slot() - 40;
    network.run_slots(40);
    assert_eq!(network.get_state_name(1), "fence");
    // It also forwards votes of host 2 that have waited for their blocks.
    let host = &network.hosts[1];
    assert!(host.first_snapshot.is_none() && host.votes.last().unwrap().0.slot <= restore_slot);
}

#[test]
fn copied_node_resumes_after_an_outage_once_it_is_accepted() {
    let mut network = Network::new(&[60, 40]);
    network.run_slots(140);
    (0..2).for_each(|index| network.stop_node(index));
    network.run_slots(32_000);
    network.restore_node(0, network.copy_directories(0));
    network.start_node(1);
    network.run_slots(8);
    assert_silent(&network, 0, "fence");
    network.accept_copy(0);
    network.run_slots(140);
    assert!(get_first_report(&network, 0).1 >= 2 && get_finalized_epoch(&network, 0) > 1000);
}
