//! Keys that are added to another node's intact keys directory.

use crate::network::Network;
use crate::{assert_silent, get_finalized_epoch, get_first_report};

/// Moves the keys of host 0 to host 1. The harness fails on a vote that conflicts with their earlier ones.
fn move_keys(network: &mut Network) {
    let source = &mut network.hosts[0];
    let (keys, votes) = (std::mem::take(&mut source.keys), std::mem::take(&mut source.votes));
    network.start_node(0);
    let target = &mut network.hosts[1];
    target.keys.extend(keys);
    target.keys.sort_by_key(|key| key.index);
    target.votes.extend(votes);
    network.start_node(1);
}

#[test]
fn moved_keys_are_no_intact_evidence_for_their_new_node() {
    for stake_percentages in [[100, 0, 0], [96, 0, 4], [47, 12, 41]] {
        for is_target_stopped in [false, true] {
            let mut network = Network::new(&stake_percentages);
            network.run_slots(40);
            network.hosts[1].side = 1;
            if is_target_stopped {
                network.stop_node(1);
            }
            network.run_slots(125);
            move_keys(&mut network);
            network.run_slots(130);
            assert_silent(&network, 1, "intact_evidence");
            network.hosts[1].side = 0;
            network.run_slots(200);
            assert!(get_first_report(&network, 1).1 >= 3);
            assert!(get_finalized_epoch(&network, 0) > 3, "{stake_percentages:?}");
        }
    }
}

#[test]
fn finality_resumes_after_all_keys_move_to_a_connected_node() {
    let mut network = Network::new(&[100, 0]);
    network.run_slots(159);
    move_keys(&mut network);
    network.run_slots(170);
    assert!(get_finalized_epoch(&network, 0) > 3);
}

/// Host 1 has the inputs of a move after host 0 has stopped in slot 140, after which its keys must vote.
#[test]
#[should_panic(expected = "is slashable with")]
fn moved_keys_surround_no_vote_that_only_their_former_node_holds() {
    let mut network = Network::new(&[100, 0]);
    network.run_slots(140);
    network.hosts[1].side = 1;
    network.run_slots(30);
    move_keys(&mut network);
    network.run_slots(130);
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
        move_keys(&mut network);
        network.run_slots(70);
        network.stop_node(1);
        network.run_slots(6);
        network.start_node(1);
        network.run_slots(170);
        assert_eq!(network.get_state_name(1), "current", "{is_record_lost}");
        assert!(get_finalized_epoch(&network, 0) > 2, "{is_record_lost}");
    }
}
