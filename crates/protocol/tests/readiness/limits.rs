//! The limits of `docs/promises.md`. Each test makes two runs that give a node identical inputs. A wait in the
//! first would break a promise, which its journal entry names, and going on breaks another in the second.

use cassowary_storage::KeyStore;

use crate::network::{Directories, Network, select_version_1};
use crate::nonces::replay_gossip;
use crate::{EQUAL_STAKES, get_finalized_epoch, get_first_report, has_voted};

/// Starts host `index` from `directories`, and records its inputs.
fn start_recording(network: &mut Network, index: usize, directories: Directories) {
    network.stop_node(index);
    network.hosts[index].inputs = Some(Vec::new());
    network.restore_node(index, directories);
}

fn assert_equal_inputs(first: (&Network, usize), second: (&Network, usize)) {
    let [first, second] =
        [first, second].map(|(it, index)| it.hosts[index].inputs.as_ref().unwrap());
    assert!(!first.is_empty() && first == second, "the inputs differ");
}

#[test]
fn resumed_snapshot_of_the_memory_equals_an_earlier_partition() {
    let [partitioned, resumed] = [0, 40].map(|age_slots| {
        let mut network = Network::new(&EQUAL_STAKES);
        network.run_slots(10);
        let (backup, markers) = (network.create_backup(0), network.hosts[0].markers.copy_written());
        network.run_slots(age_slots);
        assert_eq!(network.get_snapshot(0).head.slot, 10 + age_slots);
        network.stop_node(0);
        let host = &mut network.hosts[0];
        // Its new votes conflict with these, which would end the test.
        host.votes.clear();
        (host.side, host.markers) = (1, markers.into());
        (host.clock_offset_slots, host.is_boot_clock_offset) = (-(age_slots as i64), true);
        start_recording(&mut network, 0, backup);
        network.run_slots(30);
        network
    });
    assert_equal_inputs((&partitioned, 0), (&resumed, 0));
    assert!(has_voted(&partitioned, 0));
    assert!(get_first_report(&resumed, 0).0 < 50);
}

/// The original cannot stop, since it has a majority. The copy cannot wait, since finality needs it.
#[test]
fn copy_beside_a_cut_off_majority_equals_a_move() {
    let [moved, copied] = [false, true].map(|is_original_running| {
        let mut network = Network::new(&[60, 40, 0]);
        network.run_slots(20);
        network.hosts[0].side = 1;
        let directories = network.copy_directories(0);
        if !is_original_running {
            network.stop_node(0);
        }
        network.hosts[2].keys = network.hosts[0].keys.clone();
        start_recording(&mut network, 2, directories);
        network.run_slots(40);
        network
    });
    assert_equal_inputs((&moved, 2), (&copied, 2));
    assert!(has_voted(&moved, 2));
    let [original_votes, copy_votes] = [0, 2].map(|index| &copied.hosts[index].votes);
    assert!(copy_votes.iter().any(|(data, signers)| {
        original_votes.iter().any(|it| it.0.is_slashable_with(data) && it.1.contains(&signers[0]))
    }));
}

#[test]
fn original_whose_copy_has_run_elsewhere_equals_a_long_stop() {
    let [stopped, replaced] = [false, true].map(|has_copy_run| {
        let mut network = Network::new(&[100, 0]);
        network.run_slots(70);
        (0..2).for_each(|index| network.stop_node(index));
        if has_copy_run {
            (network.hosts[1].side, network.hosts[1].keys) = (1, network.hosts[0].keys.clone());
            network.reboot_node(1, network.copy_directories(0));
        }
        network.run_slots(130);
        let directories = network.hosts[0].directories.clone();
        start_recording(&mut network, 0, directories);
        network.run_slots(32);
        network
    });
    assert_equal_inputs((&stopped, 0), (&replaced, 0));
    assert!(has_voted(&stopped, 0));
    assert!(get_first_report(&replaced, 0).1 < get_finalized_epoch(&replaced, 1));
}

/// Hosts 0 and 1 either stop in slot 100, or justify further epochs first. Host 1 then never returns, and host 0
/// returns with its snapshot of slot 100 beside host 2, which has been cut off since.
#[test]
fn snapshot_without_a_holder_in_its_quorum_equals_a_power_loss() {
    let [(stopped, _), (restored, lost_votes)] = [0, 70].map(|running_slots| {
        let mut network = Network::new(&[40, 30, 30]);
        network.run_slots(100);
        let backup = network.create_backup(0);
        network.hosts[2].side = 1;
        network.run_slots(running_slots);
        (0..2).for_each(|index| network.stop_node(index));
        network.run_slots(140 - running_slots);
        let host = &mut network.hosts[0];
        (host.side, host.boot_count) = (1, 1);
        let lost_votes = std::mem::take(&mut host.votes);
        start_recording(&mut network, 0, backup);
        network.run_slots(24);
        (network, lost_votes)
    });
    assert_equal_inputs((&stopped, 0), (&restored, 0));
    assert!(has_voted(&stopped, 0));
    let (data, signers) = &restored.hosts[0].votes[0];
    assert!(
        lost_votes.iter().any(|it| data.is_slashable_with(&it.0) && it.1.contains(&signers[0]))
    );
}

/// The node's own keys are its answer, and no peer shows it the time.
#[test]
fn restored_majority_without_peers_on_a_slow_clock_equals_a_reboot_at_the_earlier_time() {
    let [(rebooted, _), (restored, lost_votes)] = [0, 40].map(|age_slots| {
        let mut network = Network::new(&[100]);
        network.run_slots(10);
        let backup = network.create_backup(0);
        network.run_slots(age_slots);
        network.stop_node(0);
        let host = &mut network.hosts[0];
        (host.boot_count, host.clock_offset_slots) = (1, -(age_slots as i64));
        let lost_votes = std::mem::take(&mut host.votes);
        start_recording(&mut network, 0, backup);
        network.run_slots(8);
        (network, lost_votes)
    });
    assert_equal_inputs((&rebooted, 0), (&restored, 0));
    assert!(has_voted(&rebooted, 0));
    let (data, _) = &restored.hosts[0].votes[0];
    assert!(lost_votes.iter().any(|it| data.is_slashable_with(&it.0)));
}

/// Release 0.5.3 signs nothing that depends on a message of the starting node.
#[test]
fn replay_under_version_1_equals_a_start_at_the_earlier_time() {
    select_version_1();
    let [delayed, replayed] = [0, 40].map(replay_gossip);
    assert_equal_inputs((&delayed, 0), (&replayed, 0));
    assert_eq!([&delayed, &replayed].map(|network| get_first_report(network, 0).0), [20; 2]);
    assert!(replayed.get_snapshot(2).head.slot > 60);
}

/// Without the waiver, the node waits in both runs.
#[test]
fn loss_of_half_of_the_stake_equals_a_restart_in_a_partition() {
    let run_network = |is_majority_running: bool, is_evidence_waived| {
        let mut network = Network::new(&[40, 60]);
        network.run_slots(10);
        network.stop_node(0);
        if !is_majority_running {
            network.stop_node(1);
        }
        network.run_slots(130);
        let host = &mut network.hosts[0];
        (host.side, host.options.is_evidence_waived) = (1, is_evidence_waived);
        let directories = host.directories.clone();
        start_recording(&mut network, 0, directories);
        network.run_slots(40);
        network
    };
    for is_evidence_waived in [false, true] {
        let [lost, partitioned] = [false, true].map(|it| run_network(it, is_evidence_waived));
        assert_equal_inputs((&lost, 0), (&partitioned, 0));
        assert_eq!(has_voted(&lost, 0), is_evidence_waived);
        let first_snapshot = partitioned.hosts[0].first_snapshot.as_ref();
        let first_epoch = first_snapshot.map(|it| it.finalized.checkpoint.epoch);
        assert_eq!(first_epoch, is_evidence_waived.then_some(0));
        assert!(partitioned.hosts[1].first_snapshot.is_some() && has_voted(&partitioned, 1));
        assert!(partitioned.get_snapshot(1).head.slot > 140);
    }
}

/// Either host 0's clock gains half a slot in each slot, or host 1's loses as much. Both are then corrected.
#[test]
fn fast_clock_of_the_majority_equals_slow_clocks_of_the_rest() {
    let [mut right, mut fast] = [true, false].map(|is_clock_right| {
        let mut network = Network::before_genesis(&[60, 40]);
        network.hosts.iter_mut().for_each(|host| host.is_boot_clock_offset = true);
        network.hosts[0].inputs = Some(Vec::new());
        for _ in 0..160 {
            network.hosts[0].clock_offset_s += 6;
            network.shift_real_time(if is_clock_right { 6 } else { 0 });
            network.run_slots(1);
        }
        network
    });
    assert_equal_inputs((&right, 0), (&fast, 0));
    assert_eq!([&right, &fast].map(|network| network.hosts[0].clock_offset_s), [0, 80 * 12]);
    let has_voted = [&mut right, &mut fast].map(|network| {
        network.hosts.iter_mut().for_each(|host| host.clock_offset_s = 0);
        network.hosts[0].published.clear();
        network.run_slots(32);
        has_voted(network, 0)
    });
    assert_eq!(has_voted, [true, false]);
}

/// Host 1's clock is 100 slots ahead of its only peer's. Either that is a lead, or the real majority is host 2, and
/// the peer only repeats its messages 100 slots later. Version 1 has no nonce that such a peer would fail to get signed.
#[test]
fn majority_relayed_late_by_all_peers_equals_a_fast_clock() {
    select_version_1();
    let [relayed, fast] = [false, true].map(|is_clock_fast| {
        let mut network = Network::before_genesis(&[72, 28, 0]);
        network.hosts.iter_mut().for_each(|host| host.is_boot_clock_offset = true);
        network.hosts[0].clock_offset_slots = -100;
        // Its own fork would enter the peer's blocks.
        network.hosts[1].edit_blocks = Some(Vec::clear);
        (network.hosts[1].side, network.hosts[1].inputs) = (1, Some(Vec::new()));
        (network.hosts[2].side, network.hosts[2].keys) = (2, network.hosts[0].keys.clone());
        let directories = Directories::default();
        let keys = network.hosts[2].keys.clone();
        network.hosts[2].markers = Default::default();
        let machine = network.hosts[2].get_machine();
        KeyStore::create_on_machine(&*directories.keys, &network.config, keys, 0, &machine)
            .unwrap();
        network.restore_node(2, directories);
        if is_clock_fast {
            network.stop_node(2);
            network.shift_real_time(-100 * 12);
        }
        network.run_slots(104);
        network.hosts[1].side = 0;
        network.run_slots(24);
        network
    });
    assert_equal_inputs((&relayed, 1), (&fast, 1));
    let [late_votes, real_votes] = [0, 2].map(|index| &relayed.hosts[index].ptc_votes);
    assert!(late_votes.len() > 10 && real_votes.starts_with(late_votes));
    assert_eq!([&relayed, &fast].map(|network| network.get_state_name(1)), ["clock_mismatch"; 2]);
    // Each vote under the fast clock locks its validators out until the real time reaches it.
    assert!(fast.hosts[1].votes.iter().any(|(data, _)| data.slot > fast.get_slot()));
}
