//! A heal beside a peer that lacks early blocks.

use cassowary_types::SignedBeaconBlock;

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

fn check_heal(stake_percentages: &[u64], first_served_slot: u64) {
    let mut network = create_healed_network(stake_percentages, first_served_slot);
    network.run_slots(2);
    let [first, second] = [0, 1].map(|index| network.get_node(index).get_snapshot());
    assert!(
        Some(first.unwrap().head.root) == second.map(|snapshot| snapshot.head.root),
        "the heads differ with first_served_slot {first_served_slot}"
    );
    assert_eq!(network.hosts[1].peer_report_count, 0);
}

#[test]
fn heads_converge_beside_a_peer_that_has_only_the_missed_blocks() {
    check_heal(&[73, 27], 10);
    check_heal(&[73, 27], 21);
    check_heal(&[100, 0], 21);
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

/// Each test passes only while its bug shows. `docs/known-issues.md` lists them.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the heads differ with first_served_slot 64")]
    fn heads_converge_beside_a_peer_that_has_only_the_later_blocks() {
        check_heal(&[73, 27], 0);
        check_heal(&[73, 27], 64);
    }
}
