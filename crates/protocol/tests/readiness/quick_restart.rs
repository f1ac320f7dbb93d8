//! Restarts within four slots, with intact directories and from backups.

use crate::network::Network;
use crate::{EQUAL_STAKES, assert_silent, get_finalized_epoch, get_first_report, has_voted};

fn get_highest_source_epoch(network: &Network, index: usize) -> u64 {
    network.hosts[index].votes.iter().map(|(data, _)| data.source.epoch).max().unwrap()
}

/// Returns a network in slot 140 whose host 0 has been cut off since `partition_slot`.
fn create_partitioned_network(partition_slot: u64) -> Network {
    let mut network = Network::new(&[25, 15, 60]);
    network.run_slots(partition_slot);
    network.hosts[0].side = 1;
    network.run_slots(140 - partition_slot);
    assert_eq!([0, 2].map(|index| get_finalized_epoch(&network, index)), [0, 2]);
    network
}

#[test]
fn quick_restart_beside_current_peers_is_current_at_once_and_votes_in_its_epoch() {
    let mut network = Network::new(&EQUAL_STAKES);
    network.run_slots(34);
    network.start_node(0);
    network.run_steps(1);
    assert_eq!(get_first_report(&network, 0).0, 34);
    network.run_slots(4);
    assert!(has_voted(&network, 0));
}

#[test]
fn restart_without_peers_needs_no_evidence_only_within_four_slots() {
    for (down_slots, expected) in [(3, "current"), (4, "evidence")] {
        let mut network = Network::new(&EQUAL_STAKES);
        network.run_slots(5);
        network.stop_node(0);
        network.hosts[0].side = 1;
        network.run_slots(down_slots);
        network.start_node(0);
        network.run_slots(6);
        assert_eq!(has_voted(&network, 0), expected == "current");
        network.run_slots(16);
        assert_eq!(network.get_state_name(0), expected);
    }
}

#[test]
fn backup_of_the_slots_before_a_finalizing_block_is_no_quick_restart() {
    let mut network = Network::new(&EQUAL_STAKES);
    network.run_slots(127);
    let backup = network.create_backup(0);
    network.run_slots(2);
    assert_eq!(get_finalized_epoch(&network, 0), 2);
    network.hosts[0].side = 1;
    network.restore_node(0, backup);
    network.run_slots(10);
    assert_silent(&network, 0, "evidence");
}

#[test]
fn recent_backup_reports_no_head_without_evidence() {
    for stake_percentages in [[20, 80], [0, 100]] {
        let mut network = Network::new(&stake_percentages);
        network.run_slots(10);
        let backup = network.create_backup(0);
        network.run_slots(3);
        network.hosts[0].side = 1;
        network.restore_node(0, backup);
        network.run_slots(30);
        assert_silent(&network, 0, "evidence");
    }
}

#[test]
fn votes_of_the_slot_before_the_start_do_not_replace_a_lost_head() {
    let mut network = Network::new(&[0, 0, 100]);
    network.run_slots(10);
    network.run_steps(11);
    let backup = network.create_backup(0);
    network.hosts[1].side = 1;
    network.run_steps(4);
    assert_eq!(network.get_snapshot(0).head.slot, 11);
    network.hosts[0].side = 1;
    network.restore_node(0, backup);
    network.run_slots(4);
    assert_silent(&network, 0, "evidence");
}

#[test]
fn recent_backup_that_hides_a_heal_loses_no_reported_finality_and_no_source() {
    for healed_slots in 1..=4 {
        let mut network = create_partitioned_network(100);
        let backup = network.create_backup(0);
        network.hosts[0].side = 0;
        network.run_slots(healed_slots);
        assert_eq!(network.get_snapshot(0).head, network.get_snapshot(2).head);
        let reported_epoch = get_finalized_epoch(&network, 0);
        // With the keys of the wiped host 1, the side has over a third of the stake.
        (network.hosts[0].side, network.hosts[1].side) = (1, 1);
        network.restore_node(1, Default::default());
        network.restore_node(0, backup);
        network.run_slots(60);
        assert_silent(&network, 0, "evidence");
        network.hosts.iter_mut().for_each(|host| host.side = 0);
        network.run_slots(40);
        assert!(get_first_report(&network, 0).1 >= reported_epoch && has_voted(&network, 0));
    }
}

#[test]
fn finality_and_votes_of_another_chain_are_not_delayed() {
    let mut network = create_partitioned_network(100);
    network.hosts[0].side = 0;
    network.run_slots(1);
    assert_eq!((get_finalized_epoch(&network, 0), get_highest_source_epoch(&network, 0)), (2, 3));
    network.run_slots(3);
    let slots = network.hosts[0].votes.iter().map(|(data, _)| data.slot).filter(|slot| *slot > 140);
    assert_eq!(Vec::from_iter(slots), [141, 142, 143, 144]);
}

#[test]
fn status_omits_a_dead_fork_after_a_heal() {
    let mut network = create_partitioned_network(40);
    network.hosts[0].side = 0;
    network.run_slots(2);
    assert_eq!(get_finalized_epoch(&network, 0), 2);
    let [status, expected] = [0, 2].map(|index| &network.hosts[index].last_status);
    assert!(status.leaves.iter().all(|leaf| network.get_node(2).get_chain().has_block(leaf.root)));
    // The other entry is the block that has finalized epoch 2 on host 0.
    assert_eq!(Vec::from_iter(status.leaves.iter().map(|leaf| leaf.slot)), [141, 129]);
    assert_eq!((&status.leaves[..1], &status.votes), (&expected.leaves[..], &expected.votes));
}

#[test]
fn restart_into_a_heal_reports_its_finality_at_once() {
    let mut network = create_partitioned_network(100);
    network.stop_node(0);
    network.hosts[0].side = 0;
    network.start_node(0);
    network.run_slots(1);
    assert_eq!(get_first_report(&network, 0).1, 2);
}

#[test]
fn newer_backup_does_not_revert_what_an_older_one_has_reported() {
    // The first restore has no directories, old ones, or recent ones.
    for age_slots in [None, Some(10), Some(3)] {
        let mut network = create_partitioned_network(100);
        let older_backup = age_slots.map(|_| network.create_backup(0)).unwrap_or_default();
        network.run_slots(age_slots.unwrap_or(0));
        let newer_backup = network.create_backup(0);
        network.hosts[0].side = 0;
        network.restore_node(0, older_backup);
        network.run_slots(4);
        assert_eq!(get_first_report(&network, 0).1, 2);
        network.hosts[0].side = 1;
        network.restore_node(0, newer_backup);
        network.run_slots(30);
        assert_silent(&network, 0, "evidence");
    }
}

#[test]
fn justification_in_the_last_slots_of_an_epoch_delays_nothing() {
    let mut network = Network::new(&[73, 27]);
    network.stop_node(1);
    network.run_slots(125);
    let state = network.get_snapshot(0).head_state.clone();
    assert_eq!(state.get_unrealized_justified_checkpoint().epoch, 2);
    network.run_slots(3);
    assert_eq!((get_finalized_epoch(&network, 0), get_highest_source_epoch(&network, 0)), (2, 3));
}

#[test]
fn newer_backup_of_a_follower_does_not_revert_what_an_older_one_has_reported() {
    let mut network = Network::new(&[0, 73, 27]);
    network.stop_node(2);
    network.run_slots(125);
    let older_backup = network.create_backup(0);
    network.hosts[0].side = 1;
    network.run_slots(3);
    let newer_backup = network.create_backup(0);
    assert_eq!([0, 1].map(|index| get_finalized_epoch(&network, index)), [0, 2]);
    network.hosts[0].side = 0;
    network.restore_node(0, older_backup);
    network.run_slots(3);
    assert_eq!(get_first_report(&network, 0).1, 2);
    network.hosts[0].side = 1;
    network.restore_node(0, newer_backup);
    network.run_slots(4);
    assert_silent(&network, 0, "evidence");
}

#[test]
fn quick_restart_near_an_epoch_boundary_costs_no_vote() {
    for (stop_slot, start_slot) in [(123, 126), (127, 127), (127, 128)] {
        let mut network = Network::new(&[20, 80]);
        network.run_slots(stop_slot);
        network.stop_node(0);
        network.run_slots(start_slot - stop_slot);
        network.start_node(0);
        network.run_slots(4);
        assert!(get_first_report(&network, 0).0 >= start_slot, "{start_slot}");
        assert_eq!(get_finalized_epoch(&network, 0), 2, "{start_slot}");
        let mut control = Network::new(&[20, 80]);
        control.run_slots(start_slot + 4);
        let [slots, expected] = [&network, &control].map(|it| {
            std::collections::BTreeSet::from_iter(
                it.hosts[0].votes.iter().map(|(data, _)| data.slot),
            )
        });
        assert_eq!(slots, expected);
    }
}

#[test]
fn recent_backup_from_a_fork_with_other_committees_casts_no_vote_in_its_epoch() {
    let mut network = Network::new(&[25, 75]);
    network.run_slots(10);
    network.hosts[0].side = 1;
    network.run_slots(88);
    let backup = network.create_backup(0);
    network.run_slots(3);
    network.stop_node(0);
    network.hosts[0].side = 0;
    network.restore_node(0, backup);
    network.run_slots(26);
    assert!(network.get_state_name(0) == "current" && !has_voted(&network, 0));
    network.run_slots(2);
    assert!(has_voted(&network, 0));
}

#[test]
fn quick_restart_reports_in_any_partition_and_votes_unless_the_node_was_isolated() {
    for (side_size, partition_slots, is_voting) in [(1, 2, true), (1, 40, false), (2, 40, true)] {
        let mut network = Network::new(&EQUAL_STAKES);
        network.run_slots(130);
        network.hosts[..side_size].iter_mut().for_each(|host| host.side = 1);
        network.run_slots(partition_slots);
        network.start_node(0);
        network.run_slots(3);
        assert!(["current", "new_block"].contains(&network.get_state_name(0)));
        network.run_slots(32);
        assert_eq!(has_voted(&network, 0), is_voting);
        // Only a new block ends the wait, and an isolated node proposes none.
        network.hosts[0].side = u8::from(is_voting);
        network.run_slots(2);
        assert!(get_first_report(&network, 0).0 >= 130 + partition_slots);
    }
}

#[test]
fn restart_on_a_fast_clock_is_quick_only_if_the_clock_is_corrected_within_four_slots() {
    for delay_slots in [2, 4] {
        let mut network = Network::new(&[40, 60]);
        network.run_slots(10);
        (network.hosts[0].side, network.hosts[0].clock_offset_slots) = (1, 10);
        network.start_node(0);
        network.run_slots(delay_slots);
        assert_silent(&network, 0, "evidence");
        network.hosts[0].clock_offset_slots = 0;
        network.run_slots(30);
        match delay_slots {
            2 => assert!(get_first_report(&network, 0).0 >= 12),
            _ => assert_silent(&network, 0, "evidence"),
        }
    }
}

#[test]
fn pause_while_the_chain_loads_allows_no_quick_restart_and_no_launch() {
    for running_slots in [0, 10] {
        let mut network = Network::before_genesis(&[20, 80]);
        network.run_slots(running_slots);
        network.stop_node(0);
        network.run_slots(64);
        let host = &mut network.hosts[0];
        (host.side, host.options.uptime) = (1, std::time::Duration::from_secs(64 * 12));
        network.start_node(0);
        network.run_slots(16);
        assert_silent(&network, 0, "evidence");
    }
}
