//! What validators sign after a restart, and beside another node with their keys.

use cassowary_storage::MemoryDisk;

use super::cluster::{Cluster, Message, Node};
use super::*;
use crate::Pools;

fn restart_node(cluster: &mut Cluster, index: usize, has_marker: bool) {
    let keys_disk = cluster.nodes[index].keys_disk.copy_synced();
    cluster.nodes[index].restart(keys_disk, cluster.time, has_marker);
}

fn get_reason(cluster: &Cluster, index: usize) -> Option<NotSigningReason> {
    cluster.nodes[index].duties.get_signing_status().reason
}

/// A restarted node also repeats the last of its `old_votes`.
fn find_new_vote_slot(cluster: &Cluster, index: usize, old_votes: &[AttestationData]) -> Slot {
    get_votes(cluster, index).iter().find(|vote| !old_votes.contains(vote)).unwrap().slot
}

fn has_signed(cluster: &Cluster, index: usize) -> bool {
    cluster.published.iter().any(|it| it.sender == index && it.topic != Topic::Aggregate)
}

#[test]
fn a_restored_node_signs_from_the_next_slot_and_votes_from_the_next_epoch() {
    let mut cluster = Cluster::new(4, 512);
    let backup = cluster.nodes[0].keys_disk.copy_synced();
    cluster.run_until(70);
    (0..4).for_each(|_| cluster.run_step());
    cluster.nodes[0].restart(backup, cluster.time, false);
    cluster.published.clear();
    cluster.run_until(71);
    assert!(!has_signed(&cluster, 0));
    let reason = Some(NotSigningReason::StartEpoch { resume_epoch: 3 });
    let expected = SigningStatus { validator_count: 128, not_signing_count: 128, reason };
    assert_eq!(cluster.nodes[0].duties.get_signing_status(), expected);
    cluster.run_until(140);
    assert_eq!((get_votes(&cluster, 0)[0].slot, get_reason(&cluster, 0)), (96, None));
    assert_eq!(cluster.get_blocks().len(), 69);
    cluster.assert_nothing_is_slashable();
}

#[test]
fn a_restart_with_a_marker_costs_no_vote_but_does_not_shorten_an_earlier_wait() {
    let mut cluster = Cluster::new(2, 1024);
    cluster.run_until(90);
    let backup = cluster.nodes[1].keys_disk.copy_synced();
    cluster.run_until(100);
    cluster.nodes[1].restart(backup, cluster.time, false);
    cluster.run_until(104);
    (0..2).for_each(|index| restart_node(&mut cluster, index, true));
    let old_votes = [0, 1].map(|index| get_votes(&cluster, index));
    cluster.run_until(130);
    let slots = [0, 1].map(|index| find_new_vote_slot(&cluster, index, &old_votes[index]));
    assert_eq!(slots, [104, 128]);
    cluster.assert_nothing_is_slashable();
}

#[test]
fn a_reboot_costs_the_epoch_only_if_its_committees_can_still_change() {
    for (node_count, has_marker, expected_slot) in [(2, false, 37), (1, true, 69), (1, false, 96)] {
        let mut cluster = Cluster::new(2, 1024);
        cluster.nodes.truncate(node_count);
        // No vote of epoch 2 has epoch 1 as its source.
        cluster.run_until(if node_count == 2 { 36 } else { 69 });
        restart_node(&mut cluster, 0, has_marker);
        let old_votes = get_votes(&cluster, 0);
        cluster.run_until(98);
        assert_eq!(find_new_vote_slot(&cluster, 0, &old_votes), expected_slot);
    }
}

#[test]
fn finality_resumes_after_every_node_has_lost_its_signing_record() {
    let mut cluster = Cluster::new(2, 256);
    cluster.run_until(100);
    (0..2)
        .for_each(|index| cluster.nodes[index].restart(MemoryDisk::default(), cluster.time, false));
    cluster.published.clear();
    cluster.run_until(192);
    assert!(!has_signed(&cluster, 0));
    assert_eq!(
        get_reason(&cluster, 0),
        Some(NotSigningReason::NoSigningRecord { resume_epoch: 6 })
    );
    cluster.run_until(260);
    assert_eq!((get_finalized_epoch(&cluster), get_reason(&cluster, 0)), (6, None));
    cluster.assert_nothing_is_slashable();
}

/// Adds a second node with the keys of node 0 of 4. It follows the chain and does not sign yet.
fn create_cluster_with_twin() -> Cluster {
    let mut cluster = Cluster::new(4, 512);
    let mut twin = Node::new(&cluster.builder, 0..128, cluster.time - Duration::from_millis(1));
    twin.duties.disable(&twin.chain);
    cluster.nodes.push(twin);
    cluster
}

fn has_stopped(cluster: &Cluster, index: usize) -> bool {
    matches!(get_reason(cluster, index), Some(NotSigningReason::DuplicateKeys { .. }))
}

#[test]
fn a_second_node_with_copied_keys_signs_nothing_also_after_a_quick_restart() {
    let mut cluster = create_cluster_with_twin();
    cluster.run_until(10);
    cluster.nodes[4].restart(MemoryDisk::default(), cluster.time, false);
    cluster.run_until(130);
    assert!(has_stopped(&cluster, 4));
    restart_node(&mut cluster, 4, true);
    cluster.run_until(140);
    assert!(has_stopped(&cluster, 4) && !has_signed(&cluster, 4));
    assert_eq!(get_reason(&cluster, 0), None);
}

#[test]
fn one_of_two_nodes_that_sign_identical_messages_stops() {
    let mut cluster = create_cluster_with_twin();
    let node = &mut cluster.nodes[4];
    node.duties.enable(SigningPermit::default(), &node.chain).unwrap();
    cluster.run_until(32);
    let stopped_indices = Vec::from_iter((0..5).filter(|index| has_stopped(&cluster, *index)));
    let [index @ (0 | 4)] = stopped_indices[..] else { panic!("{stopped_indices:?} stopped") };
    cluster.assert_nothing_is_slashable();
    cluster.published.clear();
    cluster.run_until(40);
    restart_node(&mut cluster, index, true);
    cluster.run_until(70);
    assert!(!has_signed(&cluster, index));
}

#[test]
fn after_a_clock_correction_a_stopped_node_resumes_only_if_the_other_signatures_have_ended() {
    for is_other_running in [true, false] {
        let mut cluster = create_cluster_with_twin();
        cluster.run_until(40);
        restart_node(&mut cluster, 4, false);
        cluster.run_until(50);
        assert!(has_stopped(&cluster, 4) && !has_stopped(&cluster, 0));
        if !is_other_running {
            let node = &mut cluster.nodes[0];
            node.duties.disable(&node.chain);
        }
        let permit =
            SigningPermit { last_lost_slot: Some(50), answer_slot: 50, ..Default::default() };
        let node = &mut cluster.nodes[4];
        node.duties.enable(permit, &node.chain).unwrap();
        cluster.published.clear();
        cluster.run_until(128);
        assert!(!has_signed(&cluster, 4));
        cluster.run_until(132);
        assert_eq!(has_signed(&cluster, 4), !is_other_running);
    }
}

#[test]
fn overdue_votes_the_current_vote_and_the_next_proposal_share_one_sync() {
    let mut cluster = Cluster::new(1, 256);
    cluster.run_until(10);
    let (config, node) = (cluster.builder.get_config(), &mut cluster.nodes[0]);
    let now = config.get_slot_time(14, VOTE_DEADLINE_TWELFTHS);
    node.duties.poll(&mut node.chain, &mut node.pools, now, &mut Vec::new()).unwrap().unwrap();
    // The record, its stamp and one sync.
    node.keys_disk.fail_after(3);
    assert_eq!(node.poll_duties(now).iter().filter(|(topic, _)| is_subnet(*topic)).count(), 5);
    assert_eq!(node.duties.get_keys().get_last_signed_slot(), Some(15));
}

#[test]
fn votes_that_were_recorded_but_not_sent_are_sent_after_a_restart_or_a_pause() {
    for is_restart in [true, false] {
        let mut cluster = Cluster::new(2, 1024);
        cluster.run_until(40);
        let is_lost =
            |it: &Message| it.sender == 0 && (is_subnet(it.topic) || it.topic == Topic::Aggregate);
        cluster.links = Box::new(move |message, _| (!is_lost(message)).then_some(Duration::ZERO));
        cluster.published.clear();
        while get_votes(&cluster, 0).is_empty() {
            cluster.run_step();
        }
        let lost_vote = get_votes(&cluster, 0)[0];
        cluster.links = Box::new(|_, _| Some(Duration::ZERO));
        if is_restart {
            restart_node(&mut cluster, 0, true);
        } else {
            let node = &mut cluster.nodes[0];
            node.duties.disable(&node.chain);
            node.pools = Pools::new();
            node.duties.register_validators(&mut node.pools);
            node.duties.enable(SigningPermit::default(), &node.chain).unwrap();
        }
        cluster.run_until(45);
        let state = cluster.nodes[1].chain.get_head_state();
        let mut positions = 0..state.get_committee(lost_vote.slot).unwrap().len();
        assert!(positions.all(|it| state.has_included_vote(lost_vote.slot, it)), "{is_restart}");
        cluster.assert_nothing_is_slashable();
    }
}

#[test]
fn votes_of_a_downtime_are_cast_although_a_process_has_stopped_before_it_cast_them() {
    let mut cluster = Cluster::new(2, 1024);
    cluster.run_until(40);
    let node = &mut cluster.nodes[0];
    node.duties.disable(&node.chain);
    cluster.run_until(46);
    // That process had its answer in slot 45.
    let permit =
        SigningPermit { first_missed_slot: Some(45), answer_slot: 46, ..Default::default() };
    let node = &mut cluster.nodes[0];
    node.duties.enable(permit, &node.chain).unwrap();
    cluster.run_until(49);
    let slots = Vec::from_iter(get_votes(&cluster, 0).iter().map(|vote| vote.slot));
    assert!((40..46).all(|slot| slots.contains(&slot)), "{slots:?}");
}
