//! When a node becomes current after restarts, restores, partitions, pauses and clock errors.

#![allow(clippy::unwrap_used, reason = "test helpers")]

mod clocks;
mod copies;
mod deposits;
mod duplicates;
mod fence;
mod history_gap;
mod key_changes;
mod late_launch;
mod limits;
mod lost_data;
mod moved_keys;
mod network;
mod nonces;
mod originals;
mod quick_restart;
mod restored_supermajority;
mod trust;
mod version_1;

use cassowary_protocol::votes::{PresenceData, PresenceMessage};
use cassowary_protocol::{Readiness, WaitReason};
use cassowary_types::p2p::Topic;
use cassowary_types::{Epoch, PayloadStatus, PositionSet, Root};

use self::network::{Directories, Network, has_nonces, select_version_1};

const EQUAL_STAKES: [u64; 5] = [20; 5];

fn get_finalized_epoch(network: &Network, index: usize) -> Epoch {
    network.get_snapshot(index).finalized.checkpoint.epoch
}

/// Returns the head slot and the finalized epoch that a host reported first.
fn get_first_report(network: &Network, index: usize) -> (u64, Epoch) {
    let snapshot = network.hosts[index].first_snapshot.as_ref().unwrap();
    let epoch = snapshot.finalized.checkpoint.epoch;
    let update_epoch = snapshot.finality_update.as_ref().map(|it| it.get_finalized_epoch());
    assert!(
        update_epoch.is_none_or(|it| it >= epoch),
        "the light-client update is of {update_epoch:?}"
    );
    (snapshot.head.slot, epoch)
}

fn has_voted(network: &Network, index: usize) -> bool {
    network.hosts[index].published.contains(&Topic::SubnetVote(0))
}

fn assert_silent(network: &Network, index: usize, expected_state: &str) {
    assert_eq!(network.get_state_name(index), expected_state);
    assert!(network.hosts[index].first_snapshot.is_none() && !has_voted(network, index));
}

/// The validators of the host sign nothing, and their status names the fence.
fn assert_keys_are_fenced(network: &Network, index: usize) {
    let reason = network.get_node(index).get_signing_status().reason;
    assert_eq!(reason.map(|reason| reason.get_name()), Some("fence"));
    assert!(network.hosts[index].published.iter().all(|topic| *topic == Topic::Aggregate));
}

/// Returns a network in slot 140, and backups of slot 100 that lack its finalized epoch 2.
fn create_network_with_backups(stake_percentages: &[u64]) -> (Network, Vec<Directories>) {
    let mut network = Network::new(stake_percentages);
    network.run_slots(100);
    let backups = (0..stake_percentages.len()).map(|index| network.create_backup(index)).collect();
    assert_eq!(get_finalized_epoch(&network, 0), 0);
    network.run_slots(40);
    assert_eq!(get_finalized_epoch(&network, 0), 2);
    (network, backups)
}

/// Stops all hosts in slot 10, and starts the first `restarted_count` of them in slot 20.
fn create_network_after_outage(restarted_count: usize) -> Network {
    let mut network = Network::new(&EQUAL_STAKES);
    network.run_slots(10);
    (0..EQUAL_STAKES.len()).for_each(|index| network.stop_node(index));
    network.run_slots(10);
    (0..restarted_count).for_each(|index| network.start_node(index));
    network
}

/// Sends host 0 the presence of the stopped host `signer`, for the given slot and head.
fn send_presence(network: &mut Network, signer: usize, slot: u64, head: (u64, Root)) {
    let (chain, keys) = (network.get_node(0).get_chain(), &network.hosts[signer].keys);
    let finalized = chain.get_finalized();
    let data = PresenceData {
        slot,
        head_slot: head.0,
        head_root: head.1,
        finalized,
        ..Default::default()
    };
    let secret_keys = keys.iter().map(|key| &key.secret_key);
    let scheme = network.config.signature_scheme;
    let signature =
        scheme.sign_aggregate(secret_keys, data.compute_signing_root(chain.get_config()));
    let signers = PositionSet::from_positions(keys.iter().map(|key| key.index as usize));
    let message = PresenceMessage::new_signed(data, &signers, signature).unwrap();
    network.send_gossip(0, Topic::Aggregate, message.to_gossip_bytes().into());
}

#[test]
fn restored_site_without_a_majority_is_silent_until_the_partition_heals() {
    let (mut network, backups) = create_network_with_backups(&EQUAL_STAKES);
    for (index, backup) in backups.into_iter().take(2).enumerate() {
        network.hosts[index].side = 1;
        network.restore_node(index, backup);
    }
    network.run_slots(40);
    assert_silent(&network, 0, "evidence");
    let Readiness::Waiting { stake, .. } = network.get_readiness(0) else { unreachable!() };
    assert!((0.35..0.45).contains(&stake.get_fraction()), "{stake}");

    (0..2).for_each(|index| network.hosts[index].side = 0);
    network.run_slots(4);
    assert!(get_first_report(&network, 0) > (170, 0) && get_first_report(&network, 0).1 >= 2);
    assert_eq!(network.get_snapshot(0).head, network.get_snapshot(4).head);
}

#[test]
fn first_head_is_not_older_after_every_node_has_lost_its_unsynced_last_block() {
    let mut network = Network::new(&EQUAL_STAKES);
    network.run_slots(9);
    let synced = Vec::from_iter((0..EQUAL_STAKES.len()).map(|index| network.create_backup(index)));
    network.run_slots(1);
    let last_slot = network.get_snapshot(0).head.slot;
    (0..EQUAL_STAKES.len()).for_each(|index| network.stop_node(index));
    network.run_slots(10);
    synced.into_iter().enumerate().for_each(|(index, it)| network.reboot_node(index, it));
    assert!(network.get_node(0).get_chain().get_head().slot < last_slot);
    network.run_slots(4);
    assert!(get_first_report(&network, 0).0 >= last_slot);
}

#[test]
fn full_head_does_not_return_as_empty_after_a_restart_within_its_slot() {
    let mut network = Network::new(&[100]);
    network.run_slots(9);
    while network.get_snapshot(0).head.slot < 9
        || network.get_snapshot(0).head.payload_status != PayloadStatus::Full
    {
        network.run_steps(1);
    }
    let last_head = network.get_snapshot(0).head;
    assert_eq!(last_head.slot, network.get_slot());
    network.start_node(0);
    network.run_slots(5);
    let first_head = network.hosts[0].first_snapshot.as_ref().unwrap().head;
    assert!(first_head == last_head || first_head.slot > last_head.slot, "{first_head:?}");
}

#[test]
fn stale_peers_that_report_a_head_are_no_evidence() {
    let mut network = Network::new(&[100, 0, 0, 0, 0]);
    network.run_slots(10);
    let backup = network.create_backup(1);
    (2..5).for_each(|index| network.hosts[index].side = 1);
    network.run_slots(2);
    // Only the data directory is old, so the restart is quick but lacks its last head.
    network.hosts[1].directories.data = backup.data;
    network.hosts[1].side = 1;
    network.start_node(1);
    network.run_slots(20);
    assert_silent(&network, 1, "evidence");
    network.hosts[1].side = 0;
    // Only the next block can have the nonce.
    network.run_steps(if has_nonces() { 12 } else { 1 });
    assert_eq!(get_first_report(&network, 1).0, 32 + u64::from(has_nonces()));
}

#[test]
fn joiner_is_current_on_the_votes_of_its_start_slot_and_causes_no_presence() {
    let mut network = Network::new(&[50, 50, 0]);
    network.stop_node(2);
    network.run_slots(10);
    network.run_steps(6);
    network.reboot_node(2, Directories::default());
    network.run_steps(1);
    assert_eq!(get_first_report(&network, 2).0, 10);
    assert_eq!(network.hosts[0].presence.len() + network.hosts[1].presence.len(), 0);
}

#[test]
fn votes_after_the_start_are_no_evidence_once_they_are_old() {
    let mut network = Network::new(&[100, 0, 0]);
    network.run_slots(5);
    network.hosts[2].side = 2;
    network.restore_node(2, Directories::default());
    network.run_slots(10);
    network.hosts[1].side = 1;
    network.run_slots(10);
    network.hosts[2].side = 1;
    network.run_slots(10);
    assert_eq!(network.get_node(2).get_chain().get_head().slot, 15);
    assert_silent(&network, 2, "evidence");
}

#[test]
fn network_resumes_on_presence_once_over_half_of_the_stake_is_back() {
    let mut network = create_network_after_outage(2);
    network.run_slots(10);
    assert_silent(&network, 0, "evidence");
    network.start_node(2);
    network.run_slots(1);
    assert_silent(&network, 2, "peer_search");
    // Under two thirds of the stake confirm no marker, so the fence takes the rest of the epoch.
    network.run_slots(36);
    assert!((0..3).all(|index| has_voted(&network, index)));
}

#[test]
fn node_that_starts_after_a_long_outage_has_ended_is_current_at_once() {
    let mut network = Network::new(&[80, 20]);
    network.run_slots(10);
    (0..2).for_each(|index| network.stop_node(index));
    network.run_slots(20_000);
    copies::accept_copy(&mut network, 0);
    network.run_slots(10);
    network.start_node(1);
    network.run_slots(1);
    assert_eq!(network.get_snapshot(1).head, network.get_snapshot(0).head);
}

#[test]
fn presence_counts_only_for_a_recent_slot_after_the_start_and_a_held_block() {
    select_version_1();
    let mut network = create_network_after_outage(2);
    let head = network.get_node(0).get_chain().get_head();
    network.run_slots(1);
    for (slot, root) in [(20, head.root), (23, head.root), (21, Root::repeat_byte(1))] {
        send_presence(&mut network, 2, slot, (head.slot, root));
        assert_silent(&network, 0, "evidence");
    }
    network.run_slots(9);
    send_presence(&mut network, 2, 25, (head.slot, head.root));
    assert_silent(&network, 0, "evidence");
    send_presence(&mut network, 2, 26, (head.slot, head.root));
    assert_silent(&network, 0, "peer_search");
}

#[test]
fn signed_head_that_nobody_serves_does_not_delay_a_restart() {
    let [expected, delayed] = [false, true].map(|has_claim| {
        let mut network = create_network_after_outage(4);
        let states = (0..4).map(|_| {
            network.run_slots(1);
            let slot = network.get_slot();
            if has_claim {
                send_presence(&mut network, 4, slot, (slot, Root::repeat_byte(1)));
            }
            // The other hosts must not advance the head.
            network.hosts[0].side = 1;
            network.get_state_name(0)
        });
        Vec::from_iter(states)
    });
    assert_eq!(expected[..2], ["peer_search", "new_block"]);
    assert_eq!(delayed, expected);
}

#[test]
fn waiver_replaces_the_evidence_but_not_the_search() {
    let mut network = create_network_after_outage(0);
    network.hosts[0].options.is_evidence_waived = true;
    network.start_node(0);
    network.run_slots(1);
    assert_silent(&network, 0, "peer_search");
    network.run_slots(1);
    assert_eq!(network.get_readiness(0), Readiness::Current);
}

#[test]
fn majority_with_nothing_but_its_keys_is_silent_until_it_has_the_chain() {
    for (stake_percentages, wiped_count) in [(&EQUAL_STAKES[..], 3), (&[60, 40], 1)] {
        let (mut network, _) = create_network_with_backups(stake_percentages);
        (0..wiped_count).for_each(|index| network.stop_node(index));
        for index in 0..wiped_count {
            network.hosts[index].side = 1;
            network.restore_node(index, Directories::default());
        }
        network.run_slots(20);
        (0..wiped_count).for_each(|index| assert_silent(&network, index, "fence"));
        network.hosts.iter_mut().for_each(|host| host.side = 0);
        network.run_slots(4);
        (0..wiped_count).for_each(|index| assert_eq!(get_first_report(&network, index).1, 2));
    }
}

#[test]
fn paused_node_needs_evidence_and_then_votes_in_the_same_epoch() {
    let mut network = Network::new(&EQUAL_STAKES);
    network.run_slots(5);
    network.hosts[0].is_paused = true;
    network.run_slots(5);
    let host = &mut network.hosts[0];
    (host.is_paused, host.side, host.published, host.first_snapshot) = (false, 1, Vec::new(), None);
    network.run_slots(5);
    assert_silent(&network, 0, "evidence");
    network.hosts[0].side = 0;
    network.run_slots(5);
    assert!(get_first_report(&network, 0).0 > 10 && has_voted(&network, 0));
}

#[test]
fn floor_whose_finalizing_block_is_lost_is_reported_once_another_block_finalizes_it() {
    let mut network = Network::new(&[40, 60]);
    network.run_slots(127);
    network.stop_node(1);
    network.run_slots(10);
    let floor = network.get_snapshot(0).finalized.checkpoint;
    assert_eq!(floor.epoch, 2);
    network.hosts[0].directories.data = Default::default();
    network.hosts[0].options.is_evidence_waived = true;
    network.start_node(0);
    network.run_slots(20);
    let Readiness::Waiting { reason, .. } = network.get_readiness(0) else { unreachable!() };
    assert_eq!(reason, WaitReason::FinalityFloor(floor));

    // Without its keys, the other host only serves its chain.
    network.hosts[1].keys.clear();
    network.start_node(1);
    network.run_slots(20);
    let first = network.hosts[0].first_snapshot.as_ref().unwrap();
    assert_eq!(first.finalized.checkpoint, floor);
    assert!(first.head.slot >= 137);
}

#[test]
fn finality_of_a_block_that_no_node_has_kept_is_not_reverted() {
    let mut network = Network::new(&[40, 60]);
    network.run_slots(127);
    network.stop_node(1);
    network.run_slots(10);
    assert_eq!(get_finalized_epoch(&network, 0), 2);
    network.restore_node(0, Directories::default());
    network.start_node(1);
    network.run_slots(20);
    assert_eq!(get_first_report(&network, 0).1, 2);
}

#[test]
fn floor_is_not_reached_on_a_branch_that_has_not_justified_it() {
    let mut network = Network::new(&[80, 20, 0]);
    network.run_slots(66);
    network.hosts[1].side = 1;
    network.run_slots(74);
    assert_eq!(get_finalized_epoch(&network, 2), 2);
    let host = &mut network.hosts[2];
    (host.side, host.directories.data, host.options.is_evidence_waived) =
        (1, Default::default(), true);
    network.start_node(2);
    network.run_slots(20);
    assert_eq!(network.get_node(2).get_chain().get_head(), network.get_snapshot(1).head);
    assert_silent(&network, 2, "finality_floor");
}

#[test]
fn under_a_quarter_of_the_stake_for_an_epoch_is_isolated_and_reports_without_signing() {
    let mut network = Network::new(&[15, 30, 55]);
    network.run_slots(5);
    (0..3).for_each(|index| network.hosts[index].side = index as u8);
    network.run_slots(30);
    assert_eq!(network.get_state_name(0), "current");
    network.run_slots(4);
    network.hosts[0].published.clear();
    network.run_slots(8);
    assert_eq!([0, 1, 2].map(|it| network.get_state_name(it)), ["isolated", "current", "current"]);
    assert!(!has_voted(&network, 0) && network.get_node(0).get_snapshot().is_some());
    network.hosts[0].side = 2;
    network.run_slots(1);
    assert_eq!(network.get_state_name(0), "current");
    network.run_slots(6);
    assert!(has_voted(&network, 0));
}

#[test]
fn presence_requests_cost_one_round_in_a_slot() {
    let mut network = Network::new(&[50, 50]);
    network.stop_node(1);
    network.run_slots(10);
    let mut count_messages = |request_count| {
        network.hosts[0].presence.clear();
        let request = PresenceMessage::Request(network.get_slot()).to_gossip_bytes();
        for _ in 0..request_count {
            network.send_gossip(0, Topic::Aggregate, request.clone().into());
        }
        network.run_slots(2);
        network.hosts[0].presence.len()
    };
    assert_eq!([0, 1, 100].map(&mut count_messages), [0, 2, 2]);
}

/// Each test passes only while its bug shows. `docs/known-issues.md` lists them.
mod known_issues {
    use super::*;

    /// The received bytes stand in for CPU time. A host without idle time handles two steady slots' input in two slots.
    #[test]
    #[should_panic(expected = "the heal takes more work than two steady slots")]
    fn heal_takes_no_more_work_than_two_steady_slots() {
        let mut network = Network::new(&[20, 80]);
        let count_received_bytes = |network: &mut Network| {
            network.hosts[0].inputs = Some(Vec::new());
            network.run_slots(2);
            network.hosts[0].inputs.iter().flatten().map(|(_, body)| body.len()).sum::<usize>()
        };
        network.run_slots(8);
        let steady_bytes = count_received_bytes(&mut network);
        network.hosts[0].side = 1;
        network.run_slots(5);
        network.hosts[0].side = 0;
        let heal_bytes = count_received_bytes(&mut network);
        assert_eq!(network.get_snapshot(0).head, network.get_snapshot(1).head);
        assert!(
            heal_bytes <= steady_bytes * 3 / 2,
            "the heal takes more work than two steady slots"
        );
    }
}
