//! Two nodes with copies of one keys directory.

use crate::has_voted;
use crate::network::Network;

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

/// Until the first signature, each has the inputs of a node whose keys have been moved.
#[test]
#[should_panic(expected = "both nodes have signed")]
fn two_copies_that_start_together_do_not_both_sign() {
    let mut network = create_network_with_duplicate();
    network.restore_node(0, network.copy_directories(0));
    network.run_slots(8);
    assert!(![0, 2].iter().all(|it| has_signed_ptc_vote(&network, *it)), "both nodes have signed");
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
