//! A heal beside a peer that lacks early blocks.

use super::*;

/// Cuts a minority off after slot 20, and heals beside a peer that serves from `first_served_slot` on.
fn check_heal(first_served_slot: u64) {
    let mut network = Network::new(&[73, 27]);
    network.run_slots(20);
    network.hosts[1].side = 1;
    network.run_slots(114);
    assert!(get_finalized_epoch(&network, 0) > 0);
    (network.hosts[0].first_served_slot, network.hosts[1].side) = (first_served_slot, 0);
    network.run_slots(2);
    let [first, second] = [0, 1].map(|index| network.get_snapshot(index).head.root);
    assert!(first == second, "the heads differ with first_served_slot {first_served_slot}");
}

#[test]
#[should_panic(expected = "the heads differ with first_served_slot 64")]
fn heads_converge_beside_a_peer_that_has_only_the_later_blocks() {
    check_heal(0);
    check_heal(64);
}

#[test]
#[should_panic(expected = "the heads differ with first_served_slot 10")]
fn heads_converge_beside_a_peer_that_has_only_the_missed_blocks() {
    check_heal(10);
}
