//! Keys that are added to another node's intact keys directory.

use cassowary_protocol::sync::messages::MoveTag;

use crate::copies::accept_copy;
use crate::network::Network;
use crate::{assert_silent, get_finalized_epoch, get_first_report, has_voted};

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
fn moved_keys_are_no_intact_evidence_for_their_new_node() {
    // A running target with under 95% of the stake continues, since its restart is quick.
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
        move_keys(&mut network, 0);
        network.run_slots(130);
        assert_silent(&network, 1, "intact_evidence");
        network.hosts[1].side = 0;
        network.run_slots(200);
        assert!(get_first_report(&network, 1).1 >= 3);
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
    assert_silent(&network, 1, "intact_evidence");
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
fn node_from_which_keys_moved_before_its_finality_does_not_confirm_their_next_move() {
    assert_votes_only_after_heal(move_keys_twice(340));
}

/// Host 1 has the inputs of a slow move from host 2.
#[test]
#[should_panic(expected = "is slashable with")]
fn keys_that_move_twice_do_not_vote_beside_their_stale_first_node() {
    move_keys_twice(150);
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
    assert_silent(&network, 1, "intact_evidence");
    network.hosts[0].side = 0;
    network.run_slots(110);
    assert!(has_voted(&network, 1));
}

#[test]
fn keys_that_move_beside_a_follower_await_their_former_node() {
    assert_votes_only_after_heal(move_keys_across_a_short_partition(&[100, 0, 0]));
}

/// Host 1 has the inputs of `keys_of_a_stopped_node_vote_after_a_slow_move`.
#[test]
#[should_panic(expected = "is slashable with")]
fn moved_keys_surround_no_vote_that_only_their_former_node_holds() {
    move_keys_across_a_short_partition(&[60, 0, 40]);
}

#[test]
fn keys_of_a_stopped_node_vote_after_a_slow_move() {
    let mut network = Network::new(&[60, 0, 40]);
    network.run_slots(140);
    network.stop_node(0);
    network.run_slots(30);
    move_keys(&mut network, 0);
    network.stop_node(0);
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
    assert_silent(&network, 1, "intact_evidence");
    network.hosts[1].side = 0;
    network.run_slots(200);
    assert!(get_first_report(&network, 1).1 >= 3 && get_finalized_epoch(&network, 0) > 3);
}

#[test]
fn accepted_copy_does_not_cover_added_keys() {
    let mut network = Network::new(&[100, 0]);
    network.run_slots(40);
    network.hosts[1].side = 1;
    network.run_slots(125);
    network.hosts[1].directories = network.copy_directories(1);
    move_keys(&mut network, 0);
    network.run_slots(4);
    accept_copy(&mut network, 1);
    network.run_slots(30);
    assert_silent(&network, 1, "intact_evidence");
    network.hosts[1].side = 0;
    network.run_slots(200);
    assert!(get_first_report(&network, 1).1 >= 3 && get_finalized_epoch(&network, 0) > 3);
}

#[test]
fn moved_keys_need_the_waiver_for_one_start_only() {
    let mut network = Network::new(&[100, 0]);
    network.run_slots(140);
    move_keys(&mut network, 70);
    network.stop_node(0);
    network.run_slots(8);
    assert_silent(&network, 1, "intact_evidence");
    for is_evidence_waived in [true, false] {
        network.hosts[1].options.is_evidence_waived = is_evidence_waived;
        network.start_node(1);
        network.run_slots(8);
    }
    network.run_slots(110);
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
        network.run_slots(200);
        assert_eq!(network.get_state_name(0), "current");
        assert!(get_finalized_epoch(&network, 0) > 5);
    }
}

#[test]
fn former_node_confirms_every_target_of_a_split() {
    // Both splits give every 64th key to host 1. The second has targets with one key.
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
            assert_ne!(network.get_state_name(index), "intact_evidence", "host {index}");
        }
        network.run_slots(200);
        assert!(get_finalized_epoch(&network, 0) > 3);
    }
}

#[test]
fn former_node_confirms_a_removal_after_a_later_one() {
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
        network.run_slots(40);
        assert!(
            network.get_state_name(1) != "intact_evidence",
            "the target waits after a second removal of {later_count} keys"
        );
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
    // The first node answers before the second.
    network.run_slots(6);
    assert_votes_only_after_heal(network);
}

/// Release 0.5.1 reads only the first 8 entries.
#[test]
fn query_begins_with_the_keys_that_no_node_has_confirmed() {
    let mut network = Network::new(&[20, 0, 20, 20, 20, 20]);
    network.run_slots(100);
    transfer_keys(&mut network, 2, 1);
    network.run_slots(160);
    (3..6).for_each(|index| transfer_keys(&mut network, index, 1));
    let unconfirmed_keys = network.hosts[0].keys.clone();
    network.hosts[0].side = 1;
    move_keys(&mut network, 70);
    network.run_slots(6);
    let query = network.hosts[1].last_status.iter_moved_validators(MoveTag::Added);
    let are_confirmed =
        Vec::from_iter(query.map(|index| unconfirmed_keys.iter().all(|key| key.index != index)));
    assert!(are_confirmed.contains(&true) && are_confirmed.is_sorted(), "{are_confirmed:?}");
}

/// Host 1 cannot tell a stopped former node from one that is cut off and holds later votes of its keys.
#[test]
#[should_panic(expected = "the target is in intact_evidence with 1 of 2 former nodes")]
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
        network.run_slots(200);
        assert!(
            network.get_node(1).get_chain().get_finalized().epoch > 5,
            "the target is in {} with {running_count} of 2 former nodes",
            network.get_state_name(1)
        );
    }
}
