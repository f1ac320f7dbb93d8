//! Starts and restores on a wrong clock.

use cassowary_protocol::Readiness;
use cassowary_types::p2p::Topic;

use crate::network::{Directories, Network};
use crate::{
    EQUAL_STAKES, assert_silent, create_network_with_backups, get_first_report, has_voted,
};

#[test]
fn restored_node_with_a_slow_clock_is_silent_until_the_clock_is_corrected() {
    // The clock is before genesis, before the backup, at the backup, and after the backup.
    for lag_slots in [200, 60, 40, 20] {
        let (mut network, mut backups) = create_network_with_backups(&[20, 80]);
        network.hosts[0].clock_offset_slots = -lag_slots;
        network.restore_node(0, backups.remove(0));
        network.run_slots(70);
        assert_silent(&network, 0, "clock_behind");
        network.hosts[0].clock_offset_slots = 0;
        let peer_head_slot = network.get_snapshot(1).head.slot;
        network.run_slots(10);
        assert!(get_first_report(&network, 0).0 >= peer_head_slot, "{lag_slots}");
        assert!(!has_voted(&network, 0), "the epoch of the correction is the start epoch");
    }
}

#[test]
fn votes_that_look_new_on_a_slow_clock_do_not_end_the_wait_before_their_peers_blocks_arrive() {
    let mut network = Network::new(&[100, 0, 0]);
    network.run_slots(10);
    let backup = network.create_backup(1);
    // Host 2 has the same wrong time.
    network.hosts[2].clock_offset_slots = -10;
    network.run_slots(10);
    // A restored machine snapshot, whose clock continues from the snapshot.
    network.hosts[1].clock_offset_slots = -10;
    network.delays_block_requests = true;
    network.restore_node(1, backup);
    network.run_steps(1);
    assert_silent(&network, 1, "peer_search");
    network.run_slots(4);
    assert_silent(&network, 1, "clock_behind");
}

#[test]
fn restored_node_with_a_slow_clock_is_silent_beside_a_stale_peer() {
    // With the first lag the restart looks quick, and with the second the peer's last votes look new.
    for lag_slots in [20, 10] {
        let mut network = Network::new(&[80, 20, 0]);
        network.run_slots(10);
        let backup = network.create_backup(1);
        network.run_slots(10);
        network.hosts[2].side = 1;
        network.run_slots(10);
        (network.hosts[1].side, network.hosts[1].clock_offset_slots) = (1, -lag_slots);
        network.restore_node(1, backup);
        network.run_slots(20);
        assert_silent(&network, 1, "clock_mismatch");
    }
}

#[test]
fn clock_that_is_behind_by_less_than_a_chain_can_prove_reports_no_older_head() {
    let mut network = Network::new(&[100, 0]);
    network.run_slots(10);
    network.hosts[1].clock_offset_slots = -1;
    network.restore_node(1, Directories::default());
    network.run_slots(4);
    assert_eq!(network.get_readiness(1), Readiness::Current);
    assert!(get_first_report(&network, 1).0 >= 10);
}

#[test]
fn clock_that_is_hours_ahead_signs_nothing_and_locks_no_validator_out() {
    let mut network = Network::new(&EQUAL_STAKES);
    network.run_slots(10);
    network.hosts[0].published.clear();
    network.hosts[0].clock_offset_slots = 900;
    network.run_slots(10);
    assert!(network.get_node(0).get_snapshot().is_none() && !has_voted(&network, 0));
    network.start_node(0);
    network.run_slots(10);
    assert_silent(&network, 0, "clock_mismatch");
    // A peer with the same error is no evidence.
    network.hosts[1].clock_offset_slots = 900;
    network.run_slots(4);
    assert_silent(&network, 0, "evidence");
    network.hosts[..2].iter_mut().for_each(|host| host.clock_offset_slots = 0);
    network.run_slots(28);
    network.run_slots(10);
    assert!(has_voted(&network, 0));
}

#[test]
fn majority_of_the_stake_signs_nothing_while_its_clock_is_ahead_of_every_peer() {
    for is_restarted in [false, true] {
        let mut network = Network::new(&[70, 30, 0]);
        network.run_slots(10);
        network.hosts[0].clock_offset_slots = 900;
        (network.hosts[0].published, network.hosts[0].first_snapshot) = Default::default();
        if is_restarted {
            network.start_node(0);
        }
        network.run_slots(8);
        assert_silent(&network, 0, "clock_mismatch");
        network.hosts[0].side = 1;
        network.run_slots(8);
        // An aggregate has only earlier signatures.
        assert!(network.hosts[0].published.iter().all(|topic| *topic == Topic::Aggregate));
        (network.hosts[0].side, network.hosts[0].clock_offset_slots) = (0, 0);
        network.run_slots(10);
        assert!(has_voted(&network, 0));
    }
}

#[test]
fn peer_with_a_slow_clock_stops_neither_a_running_node_nor_one_with_another_peer() {
    let mut network = Network::new(&[100, 0, 0]);
    (network.hosts[1].clock_offset_slots, network.hosts[2].side) = (-900, 1);
    network.run_slots(10);
    assert_eq!(network.get_snapshot(0).head.slot, 10);
    network.stop_node(0);
    network.run_slots(10);
    network.hosts[2].side = 0;
    network.start_node(0);
    network.run_slots(4);
    assert_eq!(network.get_snapshot(0).head.slot, 24);
}

#[test]
fn stored_chain_proves_a_slow_clock_without_any_peer() {
    let mut network = Network::new(&[100]);
    network.run_slots(10);
    let backup = network.create_backup(0);
    network.run_slots(10);
    network.hosts[0].clock_offset_slots = -10;
    network.hosts[0].directories.keys = backup.keys;
    network.start_node(0);
    network.run_slots(7);
    assert_silent(&network, 0, "clock_behind");
    network.run_slots(3);
    assert_eq!(network.hosts[0].published, []);
    network.run_slots(1);
    assert_eq!(network.get_snapshot(0).head.slot, 21);
}

#[test]
fn node_searches_for_peers_only_while_none_of_them_is_current() {
    let mut network = Network::new(&[100, 0]);
    network.run_slots(2);
    network.hosts[0].peer_search_count = 0;
    network.run_slots(8);
    assert_eq!(network.hosts[0].peer_search_count, 0);
    network.hosts[1].clock_offset_slots = 900;
    network.run_slots(2);
    assert_eq!(network.hosts[0].peer_search_count, 1);
}
