//! One node with over two thirds of the stake is restored from an old backup. It can have finalized alone,
//! so the other stake does not show what it has lost. See `journal/bugs/F140-restored-supermajority-waits.md`.

use crate::copies::accept_copy;
use crate::network::Network;
use crate::{assert_silent, get_finalized_epoch, get_first_report, has_voted};

/// Host 0 is backed up in slot 140, and leaves host 1 in `leave_slot`. It either stops, or runs on beside
/// host 2, which has no validators and stays out of reach. It is restored beside host 1 in slot 240.
fn restore_supermajority(leave_slot: u64, is_stopped: bool) -> Network {
    let mut network = Network::new(&[70, 30, 0]);
    network.run_slots(140);
    let backup = network.copy_directories(0);
    network.run_slots(leave_slot - 140);
    [0, 2].into_iter().for_each(|index| network.hosts[index].side = 1);
    if is_stopped {
        network.stop_node(0);
    }
    network.run_slots(240 - leave_slot);
    network.hosts[0].side = 0;
    network.restore_node(0, backup);
    network.run_slots(100);
    network
}

/// After the longer outage, the node has the inputs of `supermajority_that_has_finalized_beside_an_absent_follower_is_silent`.
#[test]
fn supermajority_resumes_from_an_old_backup_after_an_outage_only_once_it_is_accepted() {
    for (leave_slot, expected_epoch) in [(200, 4), (144, 2)] {
        let mut network = restore_supermajority(leave_slot, true);
        assert_silent(&network, 0, "fence");
        network.accept_copy(0);
        network.run_slots(4);
        assert!(get_first_report(&network, 0).1 >= expected_epoch && has_voted(&network, 0));
    }
}

#[test]
fn supermajority_that_has_finalized_beside_an_absent_follower_is_silent() {
    let mut network = restore_supermajority(144, false);
    let lost_epoch = get_finalized_epoch(&network, 2);
    assert!(lost_epoch > network.get_snapshot(1).justified.epoch);
    assert_silent(&network, 0, "fence");
    let get_digest = |network: &Network| network.get_snapshot(1).view_digest;
    assert_eq!(get_digest(&network), get_digest(&restore_supermajority(144, true)));
    network.hosts[2].side = 0;
    network.run_slots(140);
    assert!(get_first_report(&network, 0).1 >= lost_epoch && has_voted(&network, 0));
}

/// The steps of `docs/operating.md`. The harness fails on a slashable vote.
#[test]
fn supermajority_resumes_after_a_long_outage_once_its_copy_is_accepted() {
    let mut network = restore_supermajority(170, true);
    assert_silent(&network, 0, "fence");
    let lost_epoch = get_finalized_epoch(&network, 2);
    accept_copy(&mut network, 0);
    network.run_slots(90);
    assert!(get_first_report(&network, 0).1 >= lost_epoch);
    assert!(get_finalized_epoch(&network, 1) > lost_epoch);
}

/// Its own keys are all stake, so `seen_stake` does not show when it has the follower's chain.
#[test]
fn restored_holder_of_all_stake_names_the_end_of_its_stored_chain() {
    let mut network = Network::new(&[100, 0]);
    network.run_slots(10);
    let backup = network.copy_directories(0);
    network.run_slots(130);
    network.stop_node(0);
    network.run_slots(100);
    network.restore_node(0, backup);
    for (side, expected_slot) in [(1, 10), (0, 140)] {
        network.hosts[0].side = side;
        network.run_slots(4);
        let description = network.get_readiness(0).to_string();
        assert!(description.contains(&format!("ends at slot {expected_slot};")), "{description}");
    }
}
