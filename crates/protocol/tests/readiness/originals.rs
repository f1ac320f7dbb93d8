//! Returns to original directories whose markers still match, after a copy has run on another machine.

use cassowary_storage::Disk;

use crate::network::Network;
use crate::{assert_silent, get_finalized_epoch, get_first_report, has_voted};

fn move_host(network: &mut Network, original: usize, copy: usize) {
    network.stop_node(original);
    network.hosts[copy].keys = network.hosts[original].keys.clone();
    network.reboot_node(copy, network.copy_directories(original));
}

/// The original takes over the votes of its copy, so that the harness fails on a conflict with them.
fn stop_copy(network: &mut Network, original: usize, copy: usize) {
    network.stop_node(copy);
    let votes = std::mem::take(&mut network.hosts[copy].votes);
    network.hosts[original].votes.extend(votes);
}

/// Moves the first `moved_count` hosts in slot 88 to as many last ones, and stops those copies in slot 200.
fn run_copies_in(network: &mut Network, moved_count: usize) {
    let hosts = Vec::from_iter((0..moved_count).zip(network.hosts.len() - moved_count..));
    network.run_slots(88 - network.get_slot());
    hosts.iter().for_each(|&(original, copy)| move_host(network, original, copy));
    network.run_slots(112);
    for (original, copy) in hosts {
        assert_eq!(get_finalized_epoch(network, copy), 4);
        stop_copy(network, original, copy);
    }
}

fn run_copies(stake_percentages: &[u64], moved_count: usize) -> Network {
    let mut network = Network::new(stake_percentages);
    run_copies_in(&mut network, moved_count);
    network
}

#[test]
fn cut_off_originals_with_a_majority_are_silent_until_they_have_the_chain_of_their_copies() {
    for (stake_percentages, moved_count) in [(&[60, 40, 0][..], 1), (&[30, 30, 40, 0, 0], 2)] {
        let mut network = run_copies(stake_percentages, moved_count);
        for index in 0..moved_count {
            network.hosts[index].side = 1;
            network.start_node(index);
        }
        network.run_slots(40);
        assert_silent(&network, 0, "fence");
        network.hosts.iter_mut().for_each(|host| host.side = 0);
        network.run_slots(140);
        assert!(get_first_report(&network, 0).1 >= 4 && has_voted(&network, 0));
    }
}

#[test]
fn original_beside_the_network_repeats_no_vote_of_its_copy() {
    for stake_percentages in [[20, 80, 0], [60, 40, 0]] {
        let mut network = run_copies(&stake_percentages, 1);
        network.start_node(0);
        network.run_slots(48);
        assert!(get_first_report(&network, 0).1 >= 4 && has_voted(&network, 0));
    }
}

#[test]
fn originals_do_not_confirm_each_other_beside_a_running_minority() {
    let mut network = Network::new(&[20, 20, 20, 40, 0, 0]);
    network.run_slots(80);
    network.hosts[2].side = 1;
    run_copies_in(&mut network, 2);
    for index in 0..2 {
        network.hosts[index].side = 1;
        network.start_node(index);
    }
    network.run_slots(48);
    (0..2).for_each(|index| assert_silent(&network, index, "fence"));
}

/// The copy of host 1 finalizes together with host 3, while the side of hosts 0 and 2 stalls.
#[test]
fn original_takes_no_stall_of_a_side_under_a_third_for_that_of_the_network() {
    let mut network = Network::new(&[12, 26, 16, 46, 0, 0]);
    network.run_slots(88);
    network.hosts[..3].iter_mut().for_each(|host| host.side = 1);
    move_host(&mut network, 1, 5);
    network.run_slots(112);
    move_host(&mut network, 0, 4);
    network.run_slots(48);
    (0..2).for_each(|index| stop_copy(&mut network, index, index + 4));
    (0..2).for_each(|index| network.start_node(index));
    network.run_slots(40);
    assert_silent(&network, 0, "fence");
}

/// The copy's last votes are on a fork. After the longer partition, that fork also has other committees.
#[test]
fn original_beside_the_network_repeats_no_vote_of_its_cut_off_copy() {
    for partition_slots in [12, 108] {
        let mut network = Network::new(&[20, 80, 0]);
        network.run_slots(88);
        move_host(&mut network, 0, 2);
        network.run_slots(40);
        network.hosts[2].side = 1;
        network.run_slots(partition_slots);
        stop_copy(&mut network, 0, 2);
        network.start_node(0);
        network.run_slots(48);
        assert!(has_voted(&network, 0));
    }
}

/// A copy that starts in a stall votes from the next epoch, so it can have no higher source before the one after.
#[test]
fn stop_in_a_stall_needs_no_confirmation_until_the_second_epoch_after_it() {
    for (stop_slots, expected) in [(40, "current"), (64, "fence")] {
        let mut network = Network::new(&[30, 30, 40]);
        network.run_slots(100);
        network.stop_node(2);
        network.run_slots(96);
        network.stop_node(0);
        network.run_slots(stop_slots);
        network.start_node(0);
        network.run_slots(12);
        assert_eq!(network.get_state_name(0), expected);
    }
}

#[test]
fn long_stop_in_a_stall_sets_no_fence_beside_running_validators() {
    for stake_percentages in [[5, 55, 40], [25, 40, 35]] {
        let mut network = Network::new(&stake_percentages);
        network.run_slots(100);
        [0, 2].into_iter().for_each(|index| network.stop_node(index));
        network.run_slots(100);
        network.start_node(0);
        network.run_slots(40);
        assert!(get_first_report(&network, 0).0 < 210 && has_voted(&network, 0));
    }
}

#[test]
fn replaced_signing_record_alone_also_fences_the_reports() {
    let mut network = Network::new(&[5, 55, 40]);
    network.run_slots(100);
    network.stop_node(2);
    let backup = network.create_backup(0).keys;
    network.run_slots(100);
    network.stop_node(0);
    for name in backup.list_files().unwrap().iter().filter(|it| it.starts_with("signing_record")) {
        let file = backup.open_file(name).unwrap();
        let mut bytes = vec![0; file.get_length().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        network.hosts[0].directories.keys.open_file(name).unwrap().write_at(0, &bytes).unwrap();
    }
    network.start_node(0);
    network.run_slots(10);
    assert_silent(&network, 0, "fence");
}

/// Host 1 has seen the copy vote, and was cut off before that copy justified and finalized further epochs alone.
#[test]
fn original_that_is_its_own_quorum_is_silent_beside_a_peer_with_a_vote_of_its_copy() {
    let mut network = Network::new(&[100, 0, 0]);
    network.run_slots(88);
    move_host(&mut network, 0, 2);
    network.run_slots(16);
    network.hosts[..2].iter_mut().for_each(|host| host.side = 1);
    network.run_slots(130);
    stop_copy(&mut network, 0, 2);
    network.start_node(0);
    network.run_slots(40);
    assert_silent(&network, 0, "fence");
}

/// Host 2 justifies epoch 4 with the votes that host 0 has cast before the partition. The harness fails on a surround vote.
#[test]
fn original_with_a_third_takes_no_stall_that_a_partition_has_just_begun_for_that_of_the_network() {
    let mut network = Network::new(&[35, 17, 48, 0]);
    network.run_slots(92);
    network.stop_node(1);
    network.run_slots(54);
    network.hosts[..2].iter_mut().for_each(|host| host.side = 1);
    network.run_slots(26);
    move_host(&mut network, 0, 3);
    network.run_slots(36);
    assert!(has_voted(&network, 3));
    stop_copy(&mut network, 0, 3);
    (0..2).for_each(|index| network.start_node(index));
    network.run_slots(40);
    assert_silent(&network, 0, "fence");
}

/// Host 2 justifies epoch 4, and so finalizes epoch 3, with the votes that host 0 has cast before the partition.
#[test]
fn original_that_returns_in_the_epoch_of_its_stop_reports_no_lower_finality_than_its_copy() {
    let mut network = Network::new(&[35, 17, 48, 0]);
    network.run_slots(140);
    network.hosts[0].side = 1;
    network.run_slots(8);
    network.stop_node(1);
    network.hosts[1].side = 1;
    network.run_slots(14);
    assert_eq!(get_finalized_epoch(&network, 0), 2);
    move_host(&mut network, 0, 3);
    network.run_slots(14);
    assert_eq!(get_finalized_epoch(&network, 3), 3);
    stop_copy(&mut network, 0, 3);
    (0..2).for_each(|index| network.start_node(index));
    network.run_slots(12);
    assert_silent(&network, 0, "fence");
    network.run_slots(12);
    assert!(has_voted(&network, 0));
}
