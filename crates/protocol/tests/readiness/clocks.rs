//! Starts and restores on a wrong clock.

use cassowary_protocol::Readiness;
use cassowary_types::p2p::Topic;

use crate::network::{Directories, Network, has_nonces};
use crate::{
    EQUAL_STAKES, assert_silent, create_network_with_backups, get_finalized_epoch,
    get_first_report, has_voted,
};

#[test]
pub fn restored_node_with_a_slow_clock_is_silent_until_the_clock_is_corrected() {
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
pub fn votes_that_look_new_on_a_slow_clock_do_not_end_the_wait_before_their_peers_blocks_arrive() {
    let mut network = Network::new(&[100, 0, 0]);
    network.run_slots(10);
    let backup = network.create_backup(1);
    // Host 2 has the same wrong time.
    network.hosts[2].clock_offset_slots = -10;
    network.run_slots(10);
    // A restored machine snapshot, whose clock continues from the snapshot.
    network.hosts[1].boot_count += 1;
    network.hosts[1].clock_offset_slots = -10;
    network.delays_block_requests = true;
    network.restore_node(1, backup);
    network.run_steps(1);
    assert_silent(&network, 1, "evidence");
    network.run_slots(4);
    assert_silent(&network, 1, "clock_behind");
}

#[test]
pub fn restored_node_with_a_slow_clock_is_silent_beside_a_stale_peer() {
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
pub fn clock_that_is_behind_by_less_than_a_chain_can_prove_reports_no_older_head() {
    let mut network = Network::new(&[100, 0]);
    network.run_slots(10);
    network.hosts[1].clock_offset_slots = -1;
    network.restore_node(1, Directories::default());
    network.run_slots(4);
    assert_eq!(network.get_readiness(1), Readiness::Current);
    assert!(get_first_report(&network, 1).0 >= 10);
}

#[test]
pub fn clock_lag_of_two_slots_that_every_peer_shares_repeats_no_vote() {
    for (backup_slot, lost_slot, lag_slots) in [(50, 64, 1), (50, 65, 2), (63, 65, 2), (40, 42, 2)]
    {
        let mut network = Network::new(&[30, 30, 40]);
        network.run_slots(backup_slot);
        let backup = network.create_backup(0);
        network.run_slots(lost_slot - lag_slots - backup_slot);
        // Only host 2 receives the votes that host 0 loses.
        network.stop_node(1);
        network.run_slots(lag_slots);
        network.run_steps(6);
        assert_eq!(network.hosts[0].votes.last().unwrap().0.slot, lost_slot);
        let lost_vote_count = network.hosts[0].votes.len();
        for host in &mut network.hosts[..2] {
            (host.side, host.clock_offset_slots) = (1, -(lag_slots as i64));
        }
        network.reboot_node(0, backup);
        network.start_node(1);
        network.run_slots(40);
        assert!(network.hosts[0].votes[lost_vote_count].0.slot > lost_slot, "{backup_slot}");
    }
}

#[test]
pub fn peer_with_the_same_clock_lag_causes_no_repeated_vote_and_no_older_finality() {
    let cases = [(100, 1), (100, 2), (126, 1), (126, 2)];
    for ((backup_slot, lag_slots), is_rebooted) in
        cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut network = Network::new(&[20, 0, 80]);
        network.hosts[1].clock_offset_slots = -lag_slots;
        network.run_slots(backup_slot);
        let backup = network.create_backup(0);
        network.run_slots(127 - backup_slot);
        network.run_steps(11);
        network.hosts[1].side = 1;
        network.run_steps(1);
        assert_eq!(get_finalized_epoch(&network, 0), 2);
        assert_eq!(network.hosts[0].votes.last().unwrap().0.slot, 128);
        (network.hosts[0].side, network.hosts[0].clock_offset_slots) = (1, -lag_slots);
        network.hosts[0].is_boot_clock_offset = true;
        let lost_vote_count = network.hosts[0].votes.len();
        network.hosts[0].boot_count += u8::from(is_rebooted);
        network.restore_node(0, backup);
        network.run_slots(40);
        // Without a marker or a nonce, votes from before the start are an answer on a clock that lags by two slots.
        if is_rebooted && lag_slots == 2 && !has_nonces() {
            assert!(network.hosts[0].votes[lost_vote_count].0.slot > 128, "{backup_slot}");
            assert_eq!(get_first_report(&network, 0).1, 2, "{backup_slot}");
        } else {
            assert_silent(&network, 0, "evidence");
        }
    }
}

#[test]
pub fn one_stale_peer_with_the_right_clock_reveals_a_lag_of_three_slots() {
    let mut network = Network::new(&[100, 0, 0]);
    network.run_slots(10);
    let backup = network.create_backup(0);
    network.stop_node(1);
    network.hosts[2].side = 1;
    network.run_slots(3);
    let lost_vote_count = network.hosts[0].votes.len();
    network.stop_node(0);
    network.hosts[..2].iter_mut().for_each(|host| (host.side, host.clock_offset_slots) = (1, -3));
    network.start_node(1);
    network.reboot_node(0, backup);
    network.run_slots(8);
    assert!(network.hosts[0].votes[lost_vote_count].0.slot > 13);
    assert!(get_first_report(&network, 0).0 >= 13);
}

/// The last two hosts have no validators. One shares the slow clock of the others, and one has the right time.
#[test]
fn restored_majority_on_a_slow_clock_waits_beside_one_peer_with_a_later_clock() {
    let sole_node = [100, 0, 0, 0, 0];
    for (stake_percentages, restored_count) in
        [(sole_node, 1), (sole_node, 2), ([30, 30, 40, 0, 0], 2)]
    {
        let mut network = Network::new(&stake_percentages);
        network.run_slots(10);
        let backups = [0, 1].map(|index| network.create_backup(index));
        network.hosts[3..].iter_mut().for_each(|host| host.side = 1);
        network.run_slots(20);
        network.hosts[3].clock_offset_slots = -20;
        for (index, backup) in backups.into_iter().take(restored_count).enumerate() {
            (network.hosts[index].side, network.hosts[index].clock_offset_slots) = (1, -20);
            network.reboot_node(index, backup);
        }
        network.run_slots(16);
        assert_silent(&network, 0, "clock_mismatch");
        network.hosts.iter_mut().for_each(|host| (host.side, host.clock_offset_slots) = (0, 0));
        network.run_slots(40);
        assert!(has_voted(&network, 0));
    }
}

#[test]
fn peer_that_claims_a_later_time_does_not_stop_a_quorum_after_a_power_loss() {
    let mut network = Network::new(&[50, 20, 30, 0]);
    network.run_slots(140);
    (0..3).for_each(|index| network.stop_node(index));
    network.hosts[3].claimed_clock_slot = Some(9000);
    network.run_slots(40);
    (0..2).for_each(|index| network.reboot_node(index, network.create_backup(index)));
    network.run_slots(20);
    assert!(has_voted(&network, 0) && has_voted(&network, 1));
}

#[test]
fn peer_that_claims_a_later_time_does_not_delay_a_restart_without_a_reboot() {
    for claimed_slots in [0, 3, 900] {
        let mut network = Network::new(&[30, 70, 0]);
        network.run_slots(10);
        let vote_count = network.hosts[0].votes.len();
        network.hosts[2].clock_offset_slots = claimed_slots;
        network.start_node(0);
        network.run_slots(10);
        assert!(get_first_report(&network, 0).0 <= 10, "{claimed_slots}");
        let slots = network.hosts[0].votes[vote_count..].iter().map(|(data, _)| data.slot);
        assert_eq!(Vec::from_iter(slots), Vec::from_iter(11..=20));
    }
}

#[test]
pub fn peer_that_claims_a_later_time_delays_a_restart_by_a_bounded_time() {
    // The answer with a nonce is in the slot after the start.
    let earliest_slot = 13 + u64::from(has_nonces());
    for (claimed_slots, vote_slot) in [(0, earliest_slot), (3, 15), (900, earliest_slot)] {
        let mut network = Network::new(&[30, 70, 0]);
        network.run_slots(10);
        let vote_count = network.hosts[0].votes.len();
        network.hosts[2].clock_offset_slots = claimed_slots;
        network.hosts[0].boot_count += 1;
        network.start_node(0);
        network.run_slots(5);
        // The claim of a running node's peer has no effect.
        network.hosts[2].clock_offset_slots = 3;
        network.run_slots(5);
        assert!(get_first_report(&network, 0).0 <= vote_slot, "{claimed_slots}");
        let slots = network.hosts[0].votes[vote_count..].iter().map(|(data, _)| data.slot);
        assert_eq!(Vec::from_iter(slots), Vec::from_iter(vote_slot..=20));
    }
}

#[test]
pub fn stored_votes_of_a_peer_with_the_right_clock_are_no_evidence_beside_a_peer_with_the_same_lag()
{
    let mut network = Network::new(&[35, 0, 35, 30]);
    network.run_slots(10);
    let backup = network.create_backup(0);
    network.stop_node(1);
    network.hosts[2].side = 1;
    network.run_slots(80);
    network.stop_node(0);
    network.hosts[..2].iter_mut().for_each(|host| (host.side, host.clock_offset_slots) = (1, -70));
    network.hosts[0].boot_count += 1;
    network.start_node(1);
    network.restore_node(0, backup);
    network.run_slots(60);
    assert_silent(&network, 0, "evidence");
}

#[test]
pub fn peer_that_claims_a_much_later_time_does_not_delay_a_start_without_majority_votes() {
    let mut network = Network::new(&[20, 40, 40, 0]);
    network.run_slots(10);
    [0, 2].into_iter().for_each(|index| network.stop_node(index));
    network.hosts[3].clock_offset_slots = 900;
    network.run_slots(10);
    network.start_node(0);
    network.run_slots(3);
    assert_eq!(network.get_readiness(0), Readiness::Current);
}

#[test]
pub fn clock_that_is_hours_ahead_signs_nothing_and_locks_no_validator_out() {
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
    // The wait has crossed into the next epoch, which the fence of a long stop takes.
    network.run_slots(36);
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
    network.run_slots(5);
    assert_eq!(network.hosts[0].published, []);
    network.run_slots(1);
    assert_eq!(network.get_snapshot(0).head.slot, 23);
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

#[test]
fn running_node_reports_no_head_while_its_clock_is_over_a_slot_behind() {
    for (lag_s, is_silent) in [(11, false), (14, true), (23, true), (24, true), (30, true)] {
        let mut network = Network::before_genesis(&[10, 90]);
        network.hosts[0].clock_offset_s = -lag_s;
        network.run_slots(8);
        for _ in 0..10 * 12 {
            network.run_steps(1);
            assert_eq!(network.get_node(0).get_snapshot().is_none(), is_silent, "{lag_s}");
        }
        assert_eq!(
            network.get_state_name(0) == "clock_behind",
            is_silent,
            "{lag_s}: {}",
            network.get_readiness(0)
        );
        let vote_count = network.hosts[0].votes.len();
        network.run_slots(8);
        let has_signed = network.hosts[0].votes.len() > vote_count;
        let is_signing = network.get_node(0).get_signing_status().not_signing_count == 0;
        assert_eq!([has_signed, is_signing], [!is_silent; 2], "{lag_s}");
        network.hosts[0].clock_offset_s = 0;
        network.run_slots(4);
        assert_eq!(network.get_snapshot(0).head, network.get_snapshot(1).head, "{lag_s}");
        network.run_slots(4);
        assert!(network.hosts[0].votes.len() > vote_count, "{lag_s}");
    }
}

/// No block of a peer follows the correction, so none can refute the proof of the lag.
#[test]
fn correction_of_the_clock_ends_the_proof_of_its_lag() {
    for (lag_s, is_restarted) in [(23, false), (108, true)] {
        let mut network = Network::new(&[100, 0]);
        network.run_slots(20);
        network.hosts[1].clock_offset_s = -lag_s;
        if is_restarted {
            network.start_node(1);
        }
        network.run_slots(6);
        assert_eq!(network.get_state_name(1), "clock_behind");
        network.hosts[0].side = 1;
        network.hosts[1].clock_offset_s = 0;
        network.run_slots(1);
        assert_ne!(network.get_state_name(1), "clock_behind", "{lag_s}");
    }
}

/// Lets the clock of host 0 gain 80 slots without a jump, and corrects it. Fails unless the host votes
/// within the next epoch.
fn check_votes_after_clock_drift(stake_percentages: &[u64]) {
    let mut network = Network::new(stake_percentages);
    network.run_slots(4);
    for _ in 0..160 {
        network.hosts[0].clock_offset_s += 6;
        network.run_slots(1);
    }
    (network.hosts[0].clock_offset_s, network.hosts[0].published) = Default::default();
    network.run_slots(32);
    assert!(has_voted(&network, 0), "the validators are locked out");
}

#[test]
fn clock_that_drifts_ahead_of_the_majority_locks_no_validator_out() {
    check_votes_after_clock_drift(&[20, 80]);
    check_votes_after_clock_drift(&[40, 60]);
}

#[test]
fn blocks_of_a_peer_with_the_same_lag_do_not_end_the_silence() {
    let mut network = Network::before_genesis(&[15, 15, 70]);
    network.hosts[..2].iter_mut().for_each(|host| host.clock_offset_s = -23);
    network.run_slots(16);
    for _ in 0..48 * 12 {
        network.run_steps(1);
        assert_eq!([0, 1].map(|index| network.get_state_name(index)), ["clock_behind"; 2]);
    }
}

#[test]
fn clock_that_leads_by_over_an_epoch_since_the_launch_stops_the_node() {
    for lead_slots in [31, 33, 45, 150] {
        let mut network = Network::before_genesis(&[25; 4]);
        network.hosts[1..].iter_mut().for_each(|host| host.clock_offset_slots = -lead_slots);
        network.run_slots(lead_slots as u64 + 24);
        assert_eq!(network.get_state_name(0), "clock_mismatch", "{lead_slots}");
        network.hosts[0].published.clear();
        network.run_slots(8);
        assert!(!has_voted(&network, 0));
        assert_eq!(network.get_state_name(1), "current", "{lead_slots}");
    }
}

#[test]
fn minority_whose_clock_lags_by_over_an_epoch_since_the_launch_stops_no_node() {
    let mut network = Network::before_genesis(&[60, 40]);
    network.hosts[1].clock_offset_slots = -45;
    for _ in 0..120 {
        network.run_slots(1);
        assert_eq!(network.get_state_name(0), "current");
    }
}

#[test]
fn node_whose_clock_was_set_back_since_its_marker_counts_no_stored_votes() {
    crate::select_version_1();
    let mut network = Network::new(&[27, 73, 0]);
    network.run_slots(10);
    network.stop_node(2);
    network.run_slots(8);
    network.run_steps(8);
    network.hosts[1].side = 1;
    network.run_steps(6);
    network.hosts[2].clock_offset_slots = -2;
    network.hosts[0].clock_offset_slots = -2;
    network.start_node(2);
    network.run_slots(8);
    assert!(network.hosts[2].first_snapshot.is_none());
    network.hosts.iter_mut().for_each(|host| (host.side, host.clock_offset_slots) = (0, 0));
    network.run_slots(8);
    assert_eq!(network.get_snapshot(2).head.root, network.get_snapshot(1).head.root);
}

#[test]
fn node_whose_clock_was_set_back_since_its_marker_counts_no_gossip_from_before_its_start() {
    crate::select_version_1();
    let mut network = Network::new(&[27, 73, 0]);
    network.run_slots(10);
    network.stop_node(2);
    network.run_slots(8);
    network.run_steps(8);
    let old_vote = network.hosts[1].ptc_votes.last().unwrap().clone();
    network.hosts[1].side = 1;
    network.run_steps(16);
    (network.hosts[0].clock_offset_slots, network.hosts[2].clock_offset_slots) = (-3, -3);
    network.start_node(2);
    network.run_steps(18);
    network.send_gossip(2, cassowary_types::p2p::Topic::PtcVote, old_vote);
    network.run_slots(8);
    assert!(network.hosts[2].first_snapshot.is_none());
}

/// Each test passes only while its bug shows. `docs/known-issues.md` lists them.
mod known_issues {
    use super::*;

    /// Host 1 relays the majority's blocks 50 slots late, and host 2 sends no nonce that would show that.
    #[test]
    #[should_panic(expected = "the node has stopped")]
    fn only_peer_with_a_slow_clock_does_not_stop_a_current_node() {
        let mut network = Network::before_genesis(&[85, 0, 15]);
        network.hosts[2].side = 1;
        network.run_slots(2);
        network.hosts[1].clock_offset_slots = -50;
        network.run_slots(80);
        assert!(network.get_node(2).get_snapshot().is_some());
        for side in [0, 1].repeat(24) {
            network.hosts[1].side = side;
            network.run_steps(if side == 0 { 3 } else { 9 });
        }
        assert_ne!(network.get_state_name(2), "clock_mismatch", "the node has stopped");
    }
}
