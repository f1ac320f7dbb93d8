//! Keys that are added to another node's intact keys directory.

use crate::copies::accept_copy;
use crate::network::Network;
use crate::{assert_keys_are_fenced, get_finalized_epoch, get_first_report, has_voted};

/// Moves the keys of host 0 to host 1. The harness fails on a vote that conflicts with their earlier ones.
fn move_keys(network: &mut Network, delay_slots: u64) {
    move_keys_between(network, 0, 1, delay_slots);
}

/// Restarts the source without its keys. The target gets them at its next start.
fn transfer_keys(network: &mut Network, source_index: usize, target_index: usize) {
    let source = &mut network.hosts[source_index];
    let (keys, votes) = (std::mem::take(&mut source.keys), std::mem::take(&mut source.votes));
    network.start_node(source_index);
    let target = &mut network.hosts[target_index];
    target.keys.extend(keys);
    target.keys.sort_by_key(|key| key.index);
    target.votes.extend(votes);
}

/// The move has stalled the chain, so the moved keys vote only once host 1 is accepted.
fn accept_moved_keys(network: &mut Network) {
    network.run_slots(8);
    let reason = network.get_node(1).get_signing_status().reason;
    assert_eq!(reason.map(|reason| reason.get_name()), Some("fence"));
    network.accept_copy(1);
}

fn move_keys_between(
    network: &mut Network,
    source_index: usize,
    target_index: usize,
    delay_slots: u64,
) {
    transfer_keys(network, source_index, target_index);
    network.run_slots(delay_slots);
    network.start_node(target_index);
}

#[test]
fn moved_keys_do_not_vote_on_a_stale_node() {
    for (stake_percentages, is_target_stopped) in [
        ([100, 0, 0], false),
        ([100, 0, 0], true),
        ([96, 0, 4], false),
        ([96, 0, 4], true),
        ([47, 12, 41], true),
    ] {
        let mut network = Network::new(&stake_percentages);
        network.run_slots(40);
        network.hosts[1].side = 1;
        if is_target_stopped {
            network.stop_node(1);
        }
        network.run_slots(125);
        let moved_count = network.hosts[0].keys.len();
        move_keys(&mut network, 0);
        network.run_slots(130);
        // The marker of a stopped target has expired, which fences its earlier keys too.
        let expected = if is_target_stopped { network.hosts[1].keys.len() } else { moved_count };
        assert_eq!(network.get_node(1).get_signing_status().not_signing_count, expected);
        network.hosts[1].side = 0;
        network.run_slots(200);
        assert!(get_finalized_epoch(&network, 1) > 3);
        assert!(get_finalized_epoch(&network, 0) > 3, "{stake_percentages:?}");
    }
}

#[test]
fn finality_resumes_after_most_keys_move_to_a_connected_node() {
    for (stake_percentages, slot, delay_slots) in [
        ([100, 0, 0], 159, 0),
        ([100, 0, 0], 140, 100),
        ([75, 25, 0], 140, 62),
        ([70, 27, 3], 146, 13),
        ([70, 20, 10], 140, 4),
    ] {
        let mut network = Network::new(&stake_percentages);
        network.stop_node(2);
        network.run_slots(slot);
        move_keys(&mut network, delay_slots);
        if delay_slots > 4 {
            accept_moved_keys(&mut network);
        }
        network.run_slots(200);
        assert!(get_finalized_epoch(&network, 0) > 3, "{stake_percentages:?}, {delay_slots}");
    }
}

#[test]
fn added_key_leaves_a_quick_restart_to_the_recorded_keys() {
    let mut network = Network::new(&[55, 45]);
    network.run_slots(140);
    network.stop_node(0);
    let key = network.hosts[0].keys.pop();
    network.hosts[1].keys.extend(key);
    network.hosts[1].keys.sort_by_key(|key| key.index);
    network.start_node(1);
    network.run_slots(16);
    assert!(get_first_report(&network, 1).0 >= 140 && has_voted(&network, 1));
}

#[test]
fn network_without_records_resumes_after_a_long_outage_once_they_are_accepted() {
    let mut network = Network::new(&[50, 50]);
    network.run_slots(136);
    (0..2).for_each(|index| network.stop_node(index));
    network.run_slots(70);
    for index in 0..2 {
        network.hosts[index].directories.keys = Default::default();
        accept_copy(&mut network, index);
    }
    network.run_slots(170);
    assert!(network.get_node(0).get_chain().get_finalized().epoch > 2);
}

#[test]
fn keys_of_all_stake_that_move_to_a_stale_node_beside_a_stale_follower_do_not_vote() {
    let mut network = Network::new(&[100, 0, 0]);
    network.run_slots(40);
    network.hosts[1..].iter_mut().for_each(|host| host.side = 1);
    network.run_slots(125);
    move_keys(&mut network, 0);
    network.run_slots(130);
    assert_votes_only_after_heal(network);
}

fn assert_votes_only_after_heal(mut network: Network) {
    assert_keys_are_fenced(&network, 1);
    network.hosts.iter_mut().for_each(|host| host.side = 0);
    network.run_slots(130);
    assert!(has_voted(&network, 1));
}

/// All keys move from host 2 to host 0 in slot 140, and to host 1 in slot 460. Hosts 1 and 2 are cut off
/// from `cut_slot` on.
fn move_keys_twice(cut_slot: u64) -> Network {
    let mut network = Network::new(&[0, 0, 100]);
    network.run_slots(140);
    move_keys_between(&mut network, 2, 0, 0);
    network.run_slots(cut_slot - 140);
    network.hosts[0].side = 1;
    network.run_slots(460 - cut_slot);
    move_keys(&mut network, 0);
    network.run_slots(130);
    network
}

#[test]
fn keys_that_move_twice_do_not_vote_beside_a_first_node_that_has_seen_them_finalize() {
    assert_votes_only_after_heal(move_keys_twice(340));
}

/// Host 1 has the inputs of a slow move from host 2.
#[test]
fn keys_that_move_twice_do_not_vote_beside_their_stale_first_node() {
    assert_votes_only_after_heal(move_keys_twice(150));
}

fn move_keys_across_a_short_partition(stake_percentages: &[u64]) -> Network {
    let mut network = Network::new(stake_percentages);
    network.run_slots(140);
    network.hosts[0].side = 1;
    network.run_slots(30);
    move_keys(&mut network, 0);
    network.run_slots(130);
    network
}

#[test]
fn keys_that_move_to_a_node_without_peers_await_the_source_of_the_previous_epoch() {
    let mut network = move_keys_across_a_short_partition(&[100, 0]);
    assert_keys_are_fenced(&network, 1);
    network.hosts[0].side = 0;
    network.run_slots(110);
    assert!(has_voted(&network, 1));
}

#[test]
fn keys_that_move_beside_a_follower_await_their_former_node() {
    assert_votes_only_after_heal(move_keys_across_a_short_partition(&[100, 0, 0]));
}

/// Host 1 has the inputs of `keys_of_a_stopped_node_vote_after_a_slow_move_once_they_are_accepted`.
#[test]
fn moved_keys_surround_no_vote_that_only_their_former_node_holds() {
    assert_keys_are_fenced(&move_keys_across_a_short_partition(&[60, 0, 40]), 1);
}

#[test]
fn keys_of_a_stopped_node_vote_after_a_slow_move_once_they_are_accepted() {
    let mut network = Network::new(&[60, 0, 40]);
    network.run_slots(140);
    network.stop_node(0);
    network.run_slots(30);
    move_keys(&mut network, 0);
    network.stop_node(0);
    network.run_slots(130);
    assert!(!has_voted(&network, 1));
    accept_moved_keys(&mut network);
    network.run_slots(130);
    assert!(has_voted(&network, 1));
}

/// The chain stalls while the keys are observed, so the second start has no recently justified epoch.
#[test]
fn restart_before_the_first_vote_of_keys_without_a_record_needs_no_new_intact_evidence() {
    for (stake_percentages, is_record_lost) in [([100, 0, 0], false), ([70, 0, 30], true)] {
        let mut network = Network::new(&stake_percentages);
        network.run_slots(132);
        if is_record_lost {
            network.hosts[1].directories.keys = Default::default();
        }
        move_keys(&mut network, 0);
        network.run_slots(70);
        network.stop_node(1);
        network.run_slots(6);
        network.start_node(1);
        network.run_slots(170);
        assert_eq!(network.get_state_name(1), "current", "{is_record_lost}");
        assert!(get_finalized_epoch(&network, 0) > 2, "{is_record_lost}");
    }
}

#[test]
fn keys_that_move_to_a_cut_off_standby_without_blocks_are_no_launch() {
    let mut network = Network::new(&[100, 0]);
    network.stop_node(1);
    network.hosts[1].side = 1;
    network.run_slots(165);
    move_keys(&mut network, 0);
    network.run_slots(30);
    assert_keys_are_fenced(&network, 1);
    network.hosts[1].side = 0;
    network.run_slots(200);
    assert!(get_first_report(&network, 1).1 >= 3 && get_finalized_epoch(&network, 0) > 3);
}

#[test]
fn consent_does_not_cover_keys_that_are_added_after_it() {
    let mut network = Network::new(&[100, 0]);
    network.run_slots(40);
    network.hosts[1].side = 1;
    network.run_slots(125);
    network.hosts[1].directories = network.copy_directories(1);
    network.hosts[1].options.is_evidence_waived = true;
    accept_copy(&mut network, 1);
    network.run_slots(20);
    move_keys(&mut network, 0);
    network.run_slots(30);
    assert_keys_are_fenced(&network, 1);
    network.hosts[1].side = 0;
    network.run_slots(200);
    assert!(get_finalized_epoch(&network, 0) > 3);
}

#[test]
fn moved_keys_need_the_consent_once_and_a_waiver_does_not_replace_it() {
    let mut network = Network::new(&[100, 0]);
    network.run_slots(140);
    network.hosts[1].options.is_evidence_waived = true;
    move_keys(&mut network, 70);
    network.stop_node(0);
    network.run_slots(8);
    assert_keys_are_fenced(&network, 1);
    network.hosts[1].options.is_evidence_waived = false;
    accept_copy(&mut network, 1);
    network.run_slots(8);
    network.start_node(1);
    network.run_slots(118);
    assert!(has_voted(&network, 1));
}

#[test]
fn finality_resumes_after_two_nodes_exchange_most_or_all_of_their_keys() {
    for key_count in [192, 256] {
        let mut network = Network::new(&[50, 50]);
        network.run_slots(140);
        (0..2).for_each(|index| network.stop_node(index));
        let [first, second] = &mut network.hosts[..] else { unreachable!() };
        first.keys[..key_count].swap_with_slice(&mut second.keys[..key_count]);
        network.hosts.iter_mut().for_each(|host| host.keys.sort_by_key(|key| key.index));
        network.run_slots(40);
        (0..2).for_each(|index| network.start_node(index));
        accept_moved_keys(&mut network);
        network.accept_copy(0);
        network.run_slots(200);
        assert_eq!(network.get_state_name(0), "current");
        assert!(get_finalized_epoch(&network, 0) > 5);
    }
}

#[test]
fn finality_resumes_after_a_slow_split_once_its_targets_are_accepted() {
    let splits: [fn(usize) -> usize; 2] =
        [|index| index % 4, |index| if index < 12 { index } else { (index % 64).min(1) }];
    for (get_target, target_count) in splits.into_iter().zip([4, 12]) {
        let mut network = Network::new(&[vec![100], vec![0; target_count]].concat());
        network.run_slots(140);
        let keys = std::mem::take(&mut network.hosts[0].keys);
        network.start_node(0);
        network.run_slots(40);
        for key in keys {
            network.hosts[1 + get_target(key.index as usize)].keys.push(key);
        }
        for index in 1..=target_count {
            network.hosts[index].votes = network.hosts[0].votes.clone();
            network.start_node(index);
        }
        network.run_slots(6);
        for index in 1..=target_count {
            assert_keys_are_fenced(&network, index);
            network.accept_copy(index);
        }
        network.run_slots(200);
        assert!(get_finalized_epoch(&network, 0) > 3);
    }
}

#[test]
fn slow_move_after_a_later_removal_needs_the_consent_of_its_target_only() {
    for later_count in [0, 8] {
        let mut network = Network::new(&[100, 0]);
        network.run_slots(140);
        let keys = network.hosts[0].keys.split_off(128);
        network.start_node(0);
        network.run_slots(100);
        network.hosts[0].keys.truncate(128 - later_count);
        network.start_node(0);
        network.run_slots(8);
        (network.hosts[1].keys, network.hosts[1].votes) = (keys, network.hosts[0].votes.clone());
        network.start_node(1);
        accept_moved_keys(&mut network);
        network.run_slots(110);
        assert!(has_voted(&network, 1), "{later_count}");
    }
}

#[test]
fn keys_from_two_nodes_await_the_one_that_is_cut_off() {
    for stake_percentages in [[70, 0, 30], [97, 0, 3]] {
        let mut network = Network::new(&stake_percentages);
        network.run_slots(40);
        network.hosts[0].side = 1;
        network.run_slots(125);
        transfer_keys(&mut network, 2, 1);
        move_keys(&mut network, 0);
        network.run_slots(130);
        assert_votes_only_after_heal(network);
    }
}

/// With a fifth of the stake on host 2, the network finalizes between the two removals.
#[test]
fn finality_resumes_after_a_slow_move_from_two_connected_nodes() {
    for stake_percentages in [[50, 0, 50], [80, 0, 20], [20, 60, 20]] {
        let mut network = Network::new(&stake_percentages);
        network.run_slots(100);
        transfer_keys(&mut network, 2, 1);
        network.run_slots(160);
        move_keys(&mut network, 70);
        accept_moved_keys(&mut network);
        network.run_slots(200);
        assert_eq!(network.get_state_name(1), "current", "{stake_percentages:?}");
        assert!(get_finalized_epoch(&network, 1) > 10, "{stake_percentages:?}");
    }
}

#[test]
fn finality_resumes_after_a_second_slow_move_beside_both_former_nodes() {
    let mut network = Network::new(&[100, 0, 0]);
    network.run_slots(100);
    move_keys_between(&mut network, 0, 2, 0);
    network.run_slots(220);
    network.hosts[2].side = 1;
    move_keys_between(&mut network, 2, 1, 70);
    network.run_slots(6);
    network.hosts[2].side = 0;
    accept_moved_keys(&mut network);
    network.run_slots(130);
    assert!(has_voted(&network, 1));
}

/// Host 1 cannot tell a stopped former node from one that is cut off and holds later votes of its keys.
#[test]
fn finality_resumes_after_a_slow_move_from_a_node_that_has_stopped() {
    for running_count in [2, 1] {
        let mut network = Network::new(&[50, 0, 50]);
        network.run_slots(100);
        [0, 2].into_iter().for_each(|index| transfer_keys(&mut network, index, 1));
        if running_count == 1 {
            network.stop_node(2);
        }
        network.run_slots(70);
        network.start_node(1);
        accept_moved_keys(&mut network);
        network.run_slots(200);
        assert!(
            network.get_node(1).get_chain().get_finalized().epoch > 5,
            "the target is in {} with {running_count} of 2 former nodes",
            network.get_state_name(1)
        );
    }
}
