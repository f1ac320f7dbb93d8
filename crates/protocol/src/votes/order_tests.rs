//! The limits on votes leave nodes that received the same votes with the same view.

use cassowary_state::BlockOptions;
use cassowary_types::AttestationData;

use super::tests::{Fixture, sign_vote};
use super::*;

fn exchange_votes(nodes: &mut [Fixture; 2], slot: Slot) {
    for (source, destination) in [(0, 1), (1, 0)] {
        for (topic, bytes) in nodes[source].pools.get_repair_messages(&nodes[source].chain, slot) {
            nodes[destination].submit_bytes(topic, &bytes);
        }
    }
}

/// Returns two nodes that have received `list_votes` of one validator in opposite orders, and then each
/// other's votes. The payloads of their blocks are withheld.
fn deliver_in_both_orders(
    list_votes: impl Fn(AttestationData, &[Root]) -> Vec<AttestationData>,
) -> [Fixture; 2] {
    let mut nodes = [false, true].map(|is_reversed| {
        let mut fixture = Fixture::new(256, 0);
        let parent_status = cassowary_types::PayloadStatus::Empty;
        let options = BlockOptions { participation: 0.0, parent_status, ..Default::default() };
        let blocks =
            Vec::from_iter((0..13).map(|_| fixture.builder.build_block(&options).unwrap()));
        for built in &blocks {
            fixture.chain.import_block(built.block.clone(), 13, true).unwrap();
        }
        fixture.chain.update_head().unwrap();
        let data = AttestationData { slot: 12, ..fixture.build_data() };
        let mut votes = list_votes(data, &Vec::from_iter(blocks.iter().map(|built| built.root)));
        if is_reversed {
            votes.reverse();
        }
        votes.into_iter().for_each(|data| _ = fixture.submit_vote(data, 0..1));
        fixture
    });
    exchange_votes(&mut nodes, 12);
    nodes
}

#[test]
fn votes_for_withheld_payloads_do_not_hide_a_vote_that_counts() {
    let mut nodes = deliver_in_both_orders(|data, roots| {
        let build_data = |index: usize| AttestationData {
            beacon_block_root: roots[index],
            payload_present: index > 0,
            ..data
        };
        (0..9).map(build_data).collect()
    });
    let [first, second] = nodes.each_mut().map(|node| node.chain.dump_fork_choice().unwrap());
    assert!(first[1].weight > 0 && first == second, "the weights differ");
    assert_eq!(nodes[0].get_view_digest(), nodes[1].get_view_digest());
}

#[test]
fn nine_votes_of_one_validator_give_one_digest_in_any_order() {
    let mut nodes = deliver_in_both_orders(|data, roots| {
        roots[..9].iter().map(|root| AttestationData { beacon_block_root: *root, ..data }).collect()
    });
    let [first, second] = nodes.each_mut().map(|node| node.chain.dump_fork_choice().unwrap());
    assert_eq!(first, second);
    assert!(nodes[0].get_view_digest() == nodes[1].get_view_digest(), "the view digests differ");
}

/// Returns two nodes with a chain of 40 blocks and two competing children of it, and the data of votes
/// in slot 42 for the child that wins without votes and for the other.
fn create_nodes_with_tie() -> ([Fixture; 2], [AttestationData; 2]) {
    let mut nodes = [(); 2].map(|()| Fixture::new(65_536, 40));
    let mut data = [1, 2].map(|byte| {
        let graffiti = Root::repeat_byte(byte);
        let options = BlockOptions { graffiti, participation: 0.0, ..Default::default() };
        let built = nodes[0].builder.clone().build_block(&options).unwrap();
        nodes.iter_mut().for_each(|node| node.import_block(&built));
        AttestationData { slot: 42, beacon_block_root: built.root, ..nodes[0].build_data() }
    });
    data.sort_by_key(|data| std::cmp::Reverse(data.beacon_block_root));
    for node in &mut nodes {
        // Votes count from the next view slot on.
        node.submit_vote(AttestationData { slot: 43, ..node.build_data() }, 0..1);
        let common_data = AttestationData { slot: 41, payload_present: true, ..node.build_data() };
        node.submit_vote(common_data, 0..2000);
    }
    (nodes, data)
}

fn sign_positions(node: &Fixture, data: AttestationData, positions: &[usize]) -> Attestation {
    sign_vote(&node.builder, node.builder.get_state(), data, positions.iter().copied())
}

/// Delivers `vote` before `flood` to the first node and after it to the second, and then each node's
/// votes to the other. Requires equal heads and view digests.
fn check_both_orders(nodes: &mut [Fixture; 2], vote: &Attestation, flood: &[Attestation]) {
    nodes[0].submit(Topic::Aggregate, vote);
    for node in &mut *nodes {
        flood.iter().chain([vote]).for_each(|vote| _ = node.submit(Topic::Aggregate, vote));
    }
    exchange_votes(nodes, vote.data.slot);
    assert!(nodes[0].chain.get_head() == nodes[1].chain.get_head(), "the heads differ");
    assert_eq!(nodes[0].get_view_digest(), nodes[1].get_view_digest());
}

/// Returns overlapping aggregates for the common ancestor that fill slot 42. Anyone can build them from
/// subnet votes.
fn build_overlapping_flood(node: &Fixture) -> Vec<Attestation> {
    let data = AttestationData { slot: 42, payload_present: true, ..node.build_data() };
    (1..1600).map(|position| sign_positions(node, data, &[0, position])).collect()
}

#[test]
fn vote_counts_also_after_a_flood_has_filled_its_slot() {
    let (mut nodes, [_, losing_data]) = create_nodes_with_tie();
    let vote = sign_positions(&nodes[0], losing_data, &[2000]);
    let flood = build_overlapping_flood(&nodes[0]);
    check_both_orders(&mut nodes, &vote, &flood);

    let [expected, mut node] = nodes;
    assert_eq!(node.chain.get_head().root, losing_data.beacon_block_root);
    assert!(node.pools.attestations.get_signers(&losing_data).is_none());
    assert_eq!(node.submit(Topic::Aggregate, &vote), GossipOutcome::Ignore);
    let forged = Attestation { first_position: 2001, ..vote };
    assert!(matches!(node.submit(Topic::Aggregate, &forged), GossipOutcome::Reject(_)));
    node.chain.adopt_finality(node.chain.get_finalized()).unwrap();
    node.chain.update_head_with(|chain| node.pools.restore_votes(chain)).unwrap();
    assert_eq!(node.get_view_digest(), expected.get_view_digest());
}

#[test]
fn overflow_votes_do_not_keep_a_dense_aggregate_out_of_a_block() {
    let ([mut node, _], [data, _]) = create_nodes_with_tie();
    build_overlapping_flood(&node).iter().for_each(|vote| _ = node.submit(Topic::Aggregate, vote));
    (1900..2000).for_each(|position| _ = node.submit_vote(data, position..position + 1));
    assert_eq!(node.submit_vote(data, 1900..2000), GossipOutcome::Accept);
    let options = BlockOptions { slot: Some(42), participation: 0.0, ..Default::default() };
    node.builder.build_block(&options).unwrap();
    assert!(node.pack_body().attestations.iter().any(|vote| vote.data == data));
}

#[test]
fn aggregated_votes_for_one_branch_do_not_hide_a_conflicting_vote() {
    let (mut nodes, [winning_data, losing_data]) = create_nodes_with_tie();
    let flood = Vec::from_iter((1..=8).map(|position| {
        let source = Checkpoint { epoch: 0, root: Root::repeat_byte(position as u8) };
        sign_positions(&nodes[0], AttestationData { source, ..losing_data }, &[0, position])
    }));
    // These cancel the weight of the other signers.
    let conflict = sign_positions(&nodes[0], winning_data, &Vec::from_iter(1..=8));
    let vote = sign_positions(&nodes[0], winning_data, &[0]);
    check_both_orders(&mut nodes, &vote, &[flood, vec![conflict]].concat());
}

#[test]
#[should_panic(expected = "the heads differ")]
fn vote_counts_in_a_full_slot_with_votes_for_over_32_other_branches() {
    let (mut nodes, [_, losing_data]) = create_nodes_with_tie();
    let mut flood = build_overlapping_flood(&nodes[0]);
    for (position, (_, root)) in (1700..).zip(nodes[0].chain.iter_blocks(1).take(39)) {
        let target = nodes[0].chain.get_checkpoint(root, 1).unwrap();
        let data = AttestationData { beacon_block_root: root, target, ..losing_data };
        flood.push(sign_positions(&nodes[0], data, &[position]));
    }
    let vote = sign_positions(&nodes[0], losing_data, &[2000]);
    check_both_orders(&mut nodes, &vote, &flood);
}
