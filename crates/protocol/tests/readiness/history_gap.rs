//! A heal beside a peer that lacks early blocks.

use cassowary_storage::{KeyStore, ValidatorKey};
use cassowary_types::SignedBeaconBlock;
use cassowary_types::constants::SLOTS_PER_PERIOD;

use super::*;

/// Cuts host 1 off after slot 20, and heals beside a peer that serves from `first_served_slot` on.
fn create_healed_network(stake_percentages: &[u64], first_served_slot: u64) -> Network {
    let mut network = Network::new(stake_percentages);
    network.run_slots(20);
    network.hosts[1].side = 1;
    network.run_slots(114);
    assert!(get_finalized_epoch(&network, 0) > 0);
    (network.hosts[0].first_served_slot, network.hosts[1].side) = (first_served_slot, 0);
    network
}

fn assert_heads_converge(network: &mut Network, slot_count: u64) {
    network.run_slots(slot_count);
    let [first, second] = [0, 1].map(|index| network.get_node(index).get_snapshot());
    assert_eq!(second.map(|snapshot| snapshot.head.root), Some(first.unwrap().head.root));
    assert_eq!(network.hosts[1].peer_report_count, 0);
}

#[test]
fn heads_converge_beside_a_peer_that_has_only_the_missed_blocks() {
    assert_heads_converge(&mut create_healed_network(&[73, 27], 0), 2);
    assert_heads_converge(&mut create_healed_network(&[73, 27], 10), 2);
    assert_heads_converge(&mut create_healed_network(&[73, 27], 21), 2);
    assert_heads_converge(&mut create_healed_network(&[100, 0], 21), 2);
}

#[test]
fn node_that_cannot_obtain_the_majority_chain_reports_nothing_until_a_peer_serves_it() {
    let mut network = create_healed_network(&[73, 27], 64);
    network.run_slots(2);
    let vote_count = network.hosts[1].votes.len();
    for _ in 0..40 {
        assert_eq!(network.get_state_name(1), "missing_blocks");
        assert!(network.get_node(1).get_snapshot().is_none());
        assert_eq!(network.get_state_name(0), "current");
        network.run_slots(1);
    }
    let host = &network.hosts[1];
    assert!(host.votes.len() > vote_count);
    assert!(host.finalized_request_count < 120, "{}", host.finalized_request_count);
    assert_eq!(host.peer_report_count, 0);
    network.hosts[0].first_served_slot = 0;
    network.run_slots(2);
    assert_eq!(network.get_snapshot(0).head.root, network.get_snapshot(1).head.root);
}

#[test]
fn node_with_missing_blocks_reports_again_once_it_is_only_cut_off() {
    let mut network = create_healed_network(&[73, 27], 64);
    network.run_slots(2);
    assert_eq!(network.get_state_name(1), "missing_blocks");
    network.stop_node(0);
    network.run_steps(1);
    assert!(network.get_node(1).get_snapshot().is_some());
}

#[test]
fn claimed_finality_without_signatures_of_a_majority_silences_no_node() {
    let edits: [fn(&mut Vec<SignedBeaconBlock>); 3] = [
        |blocks| blocks.truncate(1),
        // The signatures are valid, but of another block than the one with this slot.
        |blocks| blocks.iter_mut().for_each(|block| block.message.slot += 1),
        |blocks| {
            if let Some(block) = blocks.last_mut() {
                block.message.body.sync_aggregate.sync_committee_signature = block.signature;
            }
        },
    ];
    for edit_blocks in edits {
        let mut network = create_healed_network(&[73, 27], 64);
        network.hosts[0].edit_blocks = Some(edit_blocks);
        for _ in 0..12 {
            network.run_slots(1);
            assert!(network.get_node(1).get_snapshot().is_some());
        }
    }
}

#[test]
fn heads_converge_beside_a_peer_that_has_only_the_later_blocks() {
    let mut network = create_healed_network(&[73, 27, 0], 64);
    network.hosts[1].unconnected_hosts = [2].into();
    assert_heads_converge(&mut network, 2);
}

#[test]
fn missed_blocks_come_from_several_holders_that_are_no_peers() {
    let mut network = create_healed_network(&[73, 27, 0, 0], 64);
    network.hosts[1].unconnected_hosts = [2, 3].into();
    (network.hosts[2].unserved_slots, network.hosts[3].unserved_slots) = (40..1000, 0..40);
    assert_heads_converge(&mut network, 2);
}

#[test]
fn wiped_node_reaches_its_finality_floor_from_genesis_through_holders() {
    let mut network = Network::new(&[73, 27, 0, 0]);
    network.run_slots(200);
    let floor = get_finalized_epoch(&network, 1);
    network.hosts[0].first_served_slot = 128;
    (network.hosts[2].unserved_slots, network.hosts[3].unserved_slots) = (64..1000, 0..64);
    network.hosts[1].unconnected_hosts = [2, 3].into();
    network.hosts[1].directories.data = Default::default();
    network.start_node(1);
    assert_heads_converge(&mut network, 4);
    assert!(floor >= 4 && get_first_report(&network, 1).1 >= floor);
}

/// Returns a heal of host 1 beside a peer without early blocks, after `outage_slots` without any block.
fn create_healed_network_after_outage(outage_slots: u64) -> Network {
    let mut network = Network::new(&[73, 27]);
    network.run_slots(20);
    network.hosts[1].side = 1;
    network.run_slots(20);
    (0..2).for_each(|index| network.stop_node(index));
    network.run_slots(outage_slots);
    network.hosts[0].first_served_slot = network.get_slot();
    network.hosts[1].options.is_evidence_waived = true;
    (0..2).for_each(|index| network.start_node(index));
    network.run_slots(160);
    assert!(get_finalized_epoch(&network, 0) > 0 && network.get_node(1).get_snapshot().is_some());
    network.hosts[1].side = 0;
    network
}

#[test]
fn node_reports_nothing_beside_a_majority_chain_with_another_sync_committee() {
    let mut network = create_healed_network_after_outage(2 * SLOTS_PER_PERIOD);
    let [majority_committee, own_committee] = [0, 1].map(|index| {
        let state = network.get_node(index).get_chain().get_head_state();
        state.get_sync_committee_indices(network.get_slot()).unwrap().to_vec()
    });
    assert_ne!(majority_committee, own_committee);
    network.run_slots(3);
    assert_eq!(network.get_state_name(1), "missing_blocks");
    network.hosts[0].first_served_slot = 0;
    assert_heads_converge(&mut network, 2);
}

#[test]
fn only_a_majority_of_the_stake_and_not_of_the_seats_keeps_a_node_reporting_after_a_period() {
    for (own_percent, expected_state) in [(48, "missing_blocks"), (55, "current")] {
        let mut network = Network::before_genesis(&[100, 0]);
        let state = network.builder.get_state().clone();
        let seats = state.get_sync_committee_indices(SLOTS_PER_PERIOD).unwrap();
        let count_seats = |key: &ValidatorKey| seats.iter().filter(|it| **it == key.index).count();
        let (mut keys, weights) = (network.hosts[0].keys.clone(), state.compute_vote_weights());
        keys.sort_by_key(count_seats);
        // The keys that run on both sides stand for the leak, which would let host 0 finalize.
        let key_orders = [(keys.clone(), 70), (keys.into_iter().rev().collect(), own_percent)];
        for (index, (mut keys, percent)) in key_orders.into_iter().enumerate() {
            let mut stake = weights.iter().sum::<u64>() / 100 * percent;
            keys.retain(|key| {
                stake = stake.saturating_sub(weights[key.index as usize]);
                stake > 0
            });
            assert_eq!(2 * keys.iter().map(count_seats).sum::<usize>() > seats.len(), index == 1);
            keys.sort_by_key(|key| key.index);
            let host = &mut network.hosts[index];
            (host.directories, host.markers) = Default::default();
            KeyStore::create(&*host.directories.keys, &network.config, keys.clone(), 0).unwrap();
            (host.keys, host.side, host.options.is_evidence_waived) = (keys, index as u8, true);
            network.start_node(index);
        }
        network.run_slots(20);
        (0..2).for_each(|index| network.stop_node(index));
        network.run_slots(SLOTS_PER_PERIOD);
        network.hosts[0].first_served_slot = network.get_slot();
        (0..2).for_each(|index| network.start_node(index));
        network.run_slots(160);
        assert!(get_finalized_epoch(&network, 0) > 0 && get_finalized_epoch(&network, 1) == 0);
        network.hosts[1].side = 0;
        network.run_slots(4);
        assert_eq!(network.get_state_name(1), expected_state);
    }
}

#[test]
fn block_without_its_proposers_signature_silences_no_node_after_a_period() {
    let mut network = create_healed_network_after_outage(2 * SLOTS_PER_PERIOD);
    network.hosts[0].edit_blocks =
        Some(|blocks| blocks.iter_mut().for_each(|block| block.signature = Default::default()));
    network.run_slots(12);
    assert!(network.get_node(1).get_snapshot().is_some());
}

/// A limit of `docs/promises.md`. A block's root does not cover its signature, so no later block shows whether
/// a missed one is valid.
#[test]
fn valid_missed_block_that_nobody_serves_equals_a_forged_one() {
    let [mut valid, mut forged] = [None, Some(40)].map(|forged_slot| {
        let mut network = create_healed_network(&[73, 27], 64);
        (network.hosts[0].forged_slot, network.hosts[1].inputs) = (forged_slot, Some(Vec::new()));
        network.run_slots(10);
        network
    });
    let inputs = valid.hosts[1].inputs.take().unwrap();
    assert!(!inputs.is_empty() && Some(inputs) == forged.hosts[1].inputs, "the inputs differ");
    for network in [&mut valid, &mut forged] {
        network.hosts[0].first_served_slot = 0;
    }
    assert_heads_converge(&mut valid, 2);
    forged.run_slots(2);
    let head = forged.get_snapshot(0).head;
    assert!(forged.hosts[1].peer_report_count > 0);
    assert!(!forged.get_node(1).get_chain().has_block(head.root));
}
