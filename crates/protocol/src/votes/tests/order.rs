//! The limits on votes leave nodes that received the same votes with the same view.

use cassowary_state::{BlockOptions, BuiltBlock};
use cassowary_types::{AttestationData, PayloadStatus};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::{Fixture, sign_vote};
use crate::votes::limits::MAX_SLOT_VOTE_BYTES;
use crate::votes::*;

/// Repairs `slot` in both directions with one response each.
fn exchange_votes(nodes: &mut [Fixture; 2], slot: Slot) {
    for (source, destination) in [(0, 1), (1, 0)] {
        let Fixture { pools, chain, .. } = &nodes[source];
        for (topic, bytes) in pools.get_repair_messages(chain, slot, &mut RepairCursors::new()) {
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
        let parent_status = PayloadStatus::Empty;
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

fn assert_equal_views(nodes: &mut [Fixture; 2], context: &str) {
    let [first, second] = nodes.each_mut().map(|node| {
        let blocks = node.chain.dump_fork_choice().unwrap().into_iter();
        let weights = Vec::from_iter(blocks.map(|it| (it.weight, it.empty_weight, it.full_weight)));
        (node.chain.get_head(), node.get_view_digest(), weights)
    });
    assert_eq!((first.0, first.1), (second.0, second.1), "{context}");
    assert!(first.2 == second.2, "the weights differ: {context}");
}

#[test]
fn overflow_vote_that_gossip_has_lost_is_repaired() {
    let (mut nodes, [_, losing_data]) = create_nodes_with_tie();
    let flood = build_overlapping_flood(&nodes[0]);
    flood.iter().for_each(|vote| _ = nodes[0].submit(Topic::Aggregate, vote));
    for vote in flood.iter().rev() {
        nodes[1].submit(Topic::Aggregate, vote);
        // A digest from before the first overflow vote must not stay cached.
        nodes[1].pools.get_digests(&nodes[1].chain);
    }
    let get_digests =
        |nodes: &mut [Fixture; 2]| nodes.each_mut().map(|it| it.pools.get_digests(&it.chain));
    assert_eq!(nodes[0].submit_vote(losing_data, 2000..2001), GossipOutcome::Accept);
    let [first, second] = get_digests(&mut nodes);
    assert_ne!(first, second);
    exchange_votes(&mut nodes, 42);
    assert_equal_views(&mut nodes, "after the repair");
    assert_eq!(nodes[1].chain.get_head().root, losing_data.beacon_block_root);
    let [first, second] = get_digests(&mut nodes);
    assert_eq!(first, second);
}

/// Returns two nodes with 40 blocks whose payloads they lack, those blocks, and the data of a vote in
/// slot 42 for each of their 80 branches.
fn create_nodes_without_payloads() -> ([Fixture; 2], Vec<BuiltBlock>, Vec<AttestationData>) {
    let mut nodes = [(); 2].map(|()| Fixture::new(65_536, 0));
    let options = BlockOptions {
        participation: 0.0,
        parent_status: PayloadStatus::Empty,
        ..Default::default()
    };
    let blocks = Vec::from_iter((0..40).map(|_| nodes[0].builder.build_block(&options).unwrap()));
    nodes[1].builder = nodes[0].builder.clone();
    for node in &mut nodes {
        blocks
            .iter()
            .for_each(|it| _ = node.chain.import_block(it.block.clone(), 40, true).unwrap());
        // Votes count from the next view slot on.
        node.submit_vote(AttestationData { slot: 43, ..node.build_data() }, 0..1);
    }
    let branches = blocks.iter().flat_map(|built| [(built.root, false), (built.root, true)]);
    let data = Vec::from_iter(branches.map(|(beacon_block_root, payload_present)| {
        let target = nodes[0].chain.get_checkpoint(beacon_block_root, 1).unwrap();
        AttestationData {
            slot: 42,
            beacon_block_root,
            payload_present,
            target,
            ..nodes[0].build_data()
        }
    }));
    (nodes, blocks, data)
}

/// Returns votes that exceed the bytes of their slot, and the limits of some of their signers.
fn build_random_flood(
    node: &Fixture,
    data: &[AttestationData],
    rng: &mut Xoshiro256PlusPlus,
) -> Vec<Attestation> {
    Vec::from_iter((0..2500).map(|_| {
        let mut data = *data.choose(rng).unwrap();
        if rng.random_bool(0.2) {
            data.source.root = Root::repeat_byte(rng.random());
        }
        let positions = match rng.random_range(0..100) {
            0 => Vec::from_iter(rng.random_range(0..100)..rng.random_range(100..400)),
            1..20 => vec![rng.random_range(0..20)],
            20..50 => vec![rng.random_range(0..20), rng.random_range(20..2048)],
            _ => vec![rng.random_range(20..2048)],
        };
        sign_positions(node, data, &positions)
    }))
}

#[test]
fn order_of_votes_beyond_every_limit_changes_no_head_weight_or_digest() {
    for seed in 0..6 {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut nodes, blocks, data) = create_nodes_without_payloads();
        let mut votes = build_random_flood(&nodes[0], &data, &mut rng);
        let (early_blocks, late_blocks) = blocks.split_at(rng.random_range(10..30));
        let loss_probability = if seed % 2 == 0 { 0.0 } else { 0.1 };
        for (index, node) in nodes.iter_mut().enumerate() {
            early_blocks.iter().for_each(|it| _ = node.chain.import_payload(&it.envelope).unwrap());
            votes.shuffle(&mut rng);
            for vote in votes.iter().filter(|_| index == 0 || !rng.random_bool(loss_probability)) {
                node.submit(Topic::Aggregate, vote);
            }
            assert!(node.pools.attestations.get_overflow(42).unwrap().count_signers() > 500);
        }
        if loss_probability > 0.0 {
            exchange_votes(&mut nodes, 42);
        }
        assert_equal_views(&mut nodes, &format!("seed {seed}"));

        // A payload can make a vote count that one node has dropped as its signer's fifth.
        for node in &mut nodes {
            late_blocks[..5]
                .iter()
                .for_each(|it| _ = node.chain.import_payload(&it.envelope).unwrap());
            node.chain.update_head().unwrap();
        }
        (0..2).for_each(|_| exchange_votes(&mut nodes, 42));
        assert_equal_views(&mut nodes, &format!("seed {seed}, with later payloads"));
        let [first, second] = nodes.each_mut().map(|node| {
            Vec::from_iter(node.pools.get_digests(&node.chain).iter().map(|it| it.digest))
        });
        assert_eq!(first, second, "seed {seed}");

        let node = &mut nodes[0];
        node.chain.adopt_finality(node.chain.get_finalized()).unwrap();
        node.chain.update_head_with(|chain| node.pools.restore_votes(chain)).unwrap();
        assert_equal_views(&mut nodes, &format!("seed {seed}, after a restart of fork choice"));
    }
}

#[test]
fn flood_of_a_whole_committee_stays_out_of_memory_and_is_repaired_in_pages() {
    let (mut nodes, _, data) = create_nodes_without_payloads();
    // Every member votes for 5 branches of each kind, each time beside a saturated, distant member.
    for (position, number) in (1..2047).flat_map(|it| (0..10).map(move |number| (it, number))) {
        let positions = if position < 1024 { [position, 2047] } else { [0, position] };
        let vote = sign_positions(&nodes[0], data[(position + number) % 80], &positions);
        nodes[0].submit(Topic::Aggregate, &vote);
    }
    let fork_choice = nodes[0].chain.get_fork_choice();
    let vote_bytes = nodes[0].pools.get_vote_bytes();
    assert!(vote_bytes < MAX_SLOT_VOTE_BYTES + 8192, "{vote_bytes} bytes");
    assert!(fork_choice.count_sparse_votes() <= 8 * 2048);

    let (mut cursors, mut response_count) = (RepairCursors::new(), 0);
    while nodes[0].get_view_digest() != nodes[1].get_view_digest() {
        let messages = nodes[0].pools.get_repair_messages(&nodes[0].chain, 42, &mut cursors);
        assert!(messages.iter().map(|it| it.1.len()).sum::<usize>() < 3 * 1024 * 1024);
        messages.iter().for_each(|(topic, bytes)| _ = nodes[1].submit_bytes(*topic, bytes));
        response_count += 1;
        assert!(response_count <= 5, "the repair does not end");
    }
    assert!(response_count > 1);
    assert_equal_views(&mut nodes, "after the repair");
}

#[test]
fn saturated_signers_make_no_aggregate_dense() {
    let (mut nodes, _, data) = create_nodes_without_payloads();
    for number in 0..1500 {
        let source =
            Checkpoint { epoch: 0, root: Root::left_padding_from(&u64::to_be_bytes(number)) };
        let positions = Vec::from_iter((0..200).chain([500 + number as usize]));
        let vote = sign_positions(&nodes[0], AttestationData { source, ..data[78] }, &positions);
        assert_eq!(nodes[0].submit(Topic::Aggregate, &vote), GossipOutcome::Accept);
    }
    let vote_bytes = nodes[0].pools.get_vote_bytes();
    assert!(vote_bytes < MAX_SLOT_VOTE_BYTES + 8192, "{vote_bytes} bytes");
}

/// One node gets a block of a far later slot, which expires the votes, and then finality that prunes it.
#[test]
fn expired_votes_count_equally_after_pruning_lowers_the_view_slot() {
    for fork_slot in [250, 420] {
        let mut nodes = [(); 2].map(|()| Fixture::new(2048, 0));
        let fork_options =
            BlockOptions { slot: Some(fork_slot), participation: 0.0, ..Default::default() };
        let fork_block = nodes[0].builder.clone().build_block(&fork_options).unwrap();
        let mut builder = nodes[0].builder.clone();
        let mut blocks = Vec::new();
        while builder.get_state().get_finalized_checkpoint().epoch == 0 {
            nodes[0].builder = builder.clone();
            let options = BlockOptions { participation: 0.75, ..Default::default() };
            blocks.push(builder.build_block(&options).unwrap());
        }
        let (finalizing_block, slot) = (blocks.pop().unwrap(), blocks.len() as Slot);
        // No block includes the votes of this slot.
        let votes =
            Vec::from_iter(blocks.iter().rev().take(25).zip(0..).map(|(built, position)| {
                let data =
                    AttestationData { beacon_block_root: built.root, ..nodes[0].build_data() };
                sign_positions(&nodes[0], data, &[63 - position])
            }));
        for (index, node) in nodes.iter_mut().enumerate() {
            blocks.iter().for_each(|built| node.import_block(built));
            votes.iter().for_each(|vote| _ = node.submit(Topic::Aggregate, vote));
            if index == 0 {
                node.chain.import_block(fork_block.block.clone(), fork_slot, true).unwrap();
                node.chain.update_head().unwrap();
                node.pools.get_digests(&node.chain);
            }
            node.chain.import_block(finalizing_block.block.clone(), fork_slot, true).unwrap();
            node.chain.update_head_with(|chain| node.pools.restore_votes(chain)).unwrap();
        }
        // What a node counts, a peer with the same blocks and no gossip can fetch.
        let [pruning_node, other_node] = nodes;
        let mut nodes = [pruning_node, Fixture::new(2048, 0)];
        blocks.iter().for_each(|built| nodes[1].import_block(built));
        nodes[1].chain.import_block(finalizing_block.block.clone(), fork_slot, true).unwrap();
        nodes[1].chain.update_head().unwrap();
        exchange_votes(&mut nodes, slot);
        assert_equal_views(&mut nodes, &format!("fork in slot {fork_slot}, beside a new peer"));
        nodes[1] = other_node;
        exchange_votes(&mut nodes, slot);
        assert_equal_views(&mut nodes, &format!("fork in slot {fork_slot}"));
    }
}

#[test]
fn relayed_votes_for_old_blocks_are_budgeted_and_repair_delivers_the_others() {
    let (mut nodes, blocks, data) = create_nodes_without_payloads();
    let mut relay_votes = |index: usize, data, positions: std::ops::Range<usize>, length: usize| {
        let node = &mut nodes[index];
        node.pools.is_relayed = true;
        let outcomes = positions.step_by(length).map(|it| node.submit_vote(data, it..it + length));
        let count = outcomes.filter(|outcome| *outcome == GossipOutcome::Accept).count();
        node.pools.is_relayed = false;
        count
    };
    // The burst of a heal passes, and a flood does not.
    assert_eq!(relay_votes(1, data[2], 1100..1400, 1), 300);
    assert_eq!(relay_votes(0, data[2], 0..1100, 1), 1024);
    // Dense votes for that block, and single ones for the head, are free.
    assert_eq!(relay_votes(0, data[2], 1400..1800, 8), 50);
    assert_eq!(relay_votes(0, data[78], 1800..1900, 1), 100);
    // The votes have left the budget that a relayed block needs for its parent's state.
    nodes[0].chain.get_state_within_budget(blocks[10].root, 0).unwrap();
    exchange_votes(&mut nodes, 42);
    assert_equal_views(&mut nodes, "after the repair");
}
