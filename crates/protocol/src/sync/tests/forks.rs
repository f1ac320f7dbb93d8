//! Heals after equivocators have used up the allowance for fork blocks.

use std::sync::Arc;

use cassowary_state::BeaconState;
use cassowary_types::{PayloadStatus, SignedBeaconBlock};

use super::*;
use crate::chain::limits::ENDORSED_BLOCKS_PER_SLOT;
use crate::chain::{Chain, IgnoreReason, ImportOutcome, ScanOutcome};
use crate::sync::fetch_class::FetchRequest;

const HEAL_SLOT: Slot = 400;

/// Builds blocks without votes in `slots`.
fn build_fork(graffiti_byte: u8, slots: impl Iterator<Item = Slot>) -> Vec<BuiltBlock> {
    let (mut builder, graffiti) = (create_builder(), Root::repeat_byte(graffiti_byte));
    let build_block = |slot| {
        let options =
            BlockOptions { slot: Some(slot), graffiti, participation: 0.0, ..Default::default() };
        builder.build_block(&options).unwrap()
    };
    slots.map(build_block).collect()
}

/// Gives `host` two blocks in every slot up to `HEAL_SLOT`, on another proposer schedule than that of
/// `build_unfinalized_chain`, and then uses up its allowance and its regeneration budget.
fn flood_with_forks(host: &mut Host) {
    let forks = [1, 2].map(|graffiti_byte| build_fork(graffiti_byte, 2..=HEAL_SLOT));
    forks.iter().for_each(|fork| host.import_blocks(fork));
    let builder = create_builder();
    let mut import_child = |parent_state: &Arc<BeaconState>, number: u64| {
        let options = BlockOptions {
            slot: Some(parent_state.get_slot() + 2),
            graffiti: Root::left_padding_from(&number.to_be_bytes()),
            parent_status: PayloadStatus::Empty,
            participation: 0.0,
            sync_participation: 0.0,
            ..Default::default()
        };
        let block = builder.fork_at(parent_state.clone()).build_block(&options).unwrap().block;
        host.importer.chain.import_block(block, HEAL_SLOT + 1, true).unwrap().outcome
    };
    let refusal = ImportOutcome::Ignored(IgnoreReason::RegenerationBudget);
    let mut parents = forks.iter().flat_map(|fork| fork[200..250].iter().rev());
    assert!(parents.any(|parent| import_child(&parent.state, 0) == refusal));
    let refusal = ImportOutcome::Ignored(IgnoreReason::SurplusLimit);
    assert!((0..10_000).any(|number| import_child(&builder.get_anchor().state, number) == refusal));
}

fn list_blocks(blocks: &[BuiltBlock]) -> Vec<Arc<SignedBeaconBlock>> {
    blocks.iter().map(|built| built.block.clone()).collect()
}

fn endorse_blocks(chain: &mut Chain, blocks: &[Arc<SignedBeaconBlock>]) -> usize {
    chain.endorse_blocks(blocks, |_| Vec::new()).unwrap()
}

#[test]
fn used_up_allowance_does_not_delay_a_chain_with_votes() {
    let blocks = build_unfinalized_chain(HEAL_SLOT as usize, 100);
    let seconds = [false, true].map(|is_flooded| {
        let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
        if is_flooded {
            flood_with_forks(&mut network.client);
        }
        network.add_peers(1, Behaviour::Honest);
        let seconds = network.run_until_synced();
        network.run_step();
        assert_eq!(network.client.importer.chain.get_head().root, blocks[blocks.len() - 1].root);
        seconds
    });
    assert!(seconds[1] < seconds[0] + 0.5, "{seconds:?}");
}

/// Builds blocks up to `HEAL_SLOT`. Nobody has signed the first `unsigned_count`, and `participation` the others.
fn build_chain_after_unsigned_run(unsigned_count: Slot, participation: f64) -> Vec<BuiltBlock> {
    let mut builder = create_builder();
    Vec::from_iter((1..=HEAL_SLOT).map(|slot| {
        let participation = if slot > unsigned_count + 1 { participation } else { 0.0 };
        let options =
            BlockOptions { participation, sync_participation: participation, ..Default::default() };
        builder.build_block(&options).unwrap()
    }))
}

/// K24
#[test]
fn used_up_allowance_does_not_delay_a_chain_that_begins_without_votes() {
    for (unsigned_count, participation) in
        [(100, 0.5), (200, 0.5), (300, 0.5), (390, 0.2), (290, 1.0)]
    {
        let blocks = build_chain_after_unsigned_run(unsigned_count, participation);
        let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
        flood_with_forks(&mut network.client);
        network.add_peers(1, Behaviour::Honest);
        // A quarter of a slot.
        (0..300).for_each(|_| network.run_step());
        assert!(network.has_server_head(), "{unsigned_count} blocks without votes");
    }
}

#[test]
fn seats_that_sign_many_branches_endorse_a_bounded_number_of_blocks() {
    let chain = &mut Host::new(100, &[]).importer.chain;
    chain.precompute(101).unwrap();
    let build_branch = |graffiti_byte| {
        let (mut builder, graffiti) = (create_builder(), Root::repeat_byte(graffiti_byte));
        let options = BlockOptions { graffiti, participation: 0.0, ..Default::default() };
        list_blocks(&Vec::from_iter((0..50).map(|_| builder.build_block(&options).unwrap())))
    };
    let mut forged = build_branch(0);
    Arc::make_mut(&mut forged[49]).message.body.sync_aggregate =
        forged[48].message.body.sync_aggregate.clone();
    assert!(matches!(chain.begin_scan(&forged), ScanOutcome::Failed));
    forged.remove(10);
    assert!(matches!(chain.begin_scan(&forged[..20]), ScanOutcome::Failed));
    let mut is_endorsed = |graffiti_byte| {
        matches!(chain.begin_scan(&build_branch(graffiti_byte)), ScanOutcome::Endorsed)
    };
    // A repeated branch uses no seat again.
    assert_eq!((0..5).filter(|_| is_endorsed(0)).count(), 1);
    let branch_count = 1 + (1..40).filter(|byte| is_endorsed(*byte)).count() as u64;
    assert_eq!(branch_count * 50, 100 * ENDORSED_BLOCKS_PER_SLOT);
}

#[test]
fn votes_that_no_block_includes_endorse_the_tip() {
    let blocks = build_unfinalized_chain(HEAL_SLOT as usize, 100);
    let (tip, ancestors) = blocks.split_last().unwrap();
    let builder = create_builder().fork_at(tip.state.clone());
    let vote = builder.build_attestation(HEAL_SLOT, false, |_| true).unwrap();
    for has_vote in [false, true] {
        let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
        network.client.import_blocks(ancestors);
        // The tip is its proposer's ninth block, so the head's schedule does not exempt it.
        let parent = builder.fork_at(ancestors[ancestors.len() - 1].state.clone());
        for graffiti in (1..=8).map(Root::repeat_byte) {
            let options = BlockOptions { graffiti, participation: 0.0, ..Default::default() };
            network.client.import_blocks(&[parent.clone().build_block(&options).unwrap()]);
        }
        flood_with_forks(&mut network.client);
        if has_vote {
            network.server.import_vote(&vote);
        }
        network.add_peers(1, Behaviour::Honest);
        (0..200).for_each(|_| network.run_step());
        assert_eq!(network.client.importer.chain.has_block(tip.root), has_vote);
    }
}

#[test]
fn validators_that_vote_for_many_forks_endorse_a_bounded_number_of_blocks() {
    let chain = &mut Host::new(32, &[]).importer.chain;
    let endorse_fork = |graffiti_byte| {
        let (mut builder, graffiti) = (create_builder(), Root::repeat_byte(graffiti_byte));
        let options = BlockOptions { graffiti, ..Default::default() };
        let fork = Vec::from_iter((1..32).map(|_| builder.build_block(&options).unwrap()));
        endorse_blocks(chain, &list_blocks(&fork))
    };
    let counts = Vec::from_iter((0..40).map(endorse_fork));
    assert_eq!((counts[0], counts[39]), (31, 0));
    assert!(counts.iter().sum::<usize>() <= 32 * ENDORSED_BLOCKS_PER_SLOT as usize, "{counts:?}");
}

#[test]
fn copied_or_forged_votes_endorse_nothing_and_stay_unused() {
    let chain = &mut Host::new(32, &[]).importer.chain;
    let blocks = list_blocks(&create_builder().build_blocks(2).unwrap());
    let fork = build_fork(1, 1..2).remove(0);
    assert_eq!(
        endorse_blocks(chain, &[fork.block.clone(), blocks[0].clone(), blocks[1].clone()]),
        0
    );
    let mut child = (*blocks[1]).clone();
    child.message.parent_root = fork.root;
    assert_eq!(endorse_blocks(chain, &[fork.block.clone(), child.clone().into()]), 0);
    child.message.body.attestations[0].data.beacon_block_root = fork.root;
    assert_eq!(endorse_blocks(chain, &[fork.block, child.into()]), 0);
    assert_eq!(endorse_blocks(chain, &blocks), 2);
}

#[test]
fn leaf_of_the_latest_status_is_requested_before_blocks_that_earlier_votes_name() {
    let importer = &mut Host::new(10, &[]).importer;
    let leaf = Leaf { slot: 10, root: Root::repeat_byte(1) };
    let mut status = Status::new(&importer.chain, &mut importer.pools, true, 10);
    status.leaves.push(leaf);
    let mut claims = PeerClaims::default();
    claims.set_status(status.clone(), &importer.chain);
    claims.add_block_target(Leaf { slot: Slot::MAX, root: Root::repeat_byte(2) }, &importer.chain);
    claims.set_status(status, &importer.chain);
    let class = FetchClass::OtherBlocks;
    let query = Query {
        class,
        max_count: 1,
        reserved: &[],
        last_block: None,
        queued_count: 0,
        is_deferred: false,
    };
    let offer = claims.find_offer(&query, importer);
    assert!(
        matches!(&offer, Selection::Request(FetchRequest::Blocks(it)) if it.target == leaf.root),
        "{offer:?}"
    );
}

#[test]
fn joiner_fetches_more_forks_than_one_status_lists() {
    let mut blocks = build_unfinalized_chain(20, 10);
    let (builder, parents) = (create_builder(), blocks.clone());
    for (parent, graffiti_byte) in parents[..19].iter().cycle().zip(1..=130) {
        let graffiti = Root::repeat_byte(graffiti_byte);
        let options = BlockOptions { graffiti, participation: 0.0, ..Default::default() };
        blocks.push(builder.fork_at(parent.state.clone()).build_block(&options).unwrap());
    }
    let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
    network.add_peers(1, Behaviour::Honest);
    // Two slots, in which each fork takes a round trip.
    (0..2400).for_each(|_| network.run_step());
    let chain = &network.client.importer.chain;
    let is_stored = |built: &&BuiltBlock| chain.has_payload(built.root);
    assert_eq!(blocks.iter().filter(is_stored).count(), blocks.len());
}

#[test]
fn other_leaves_are_fetched_at_the_rate_of_the_fork_budget() {
    let mut blocks = build_unfinalized_chain(100, 10);
    let (builder, parents) = (create_builder(), blocks.clone());
    for (parent, number) in parents[..99].iter().cycle().zip(0_u64..600) {
        let graffiti = Root::left_padding_from(&number.to_be_bytes());
        let options = BlockOptions { graffiti, participation: 0.0, ..Default::default() };
        blocks.push(builder.fork_at(parent.state.clone()).build_block(&options).unwrap());
    }
    let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
    network.add_peers(1, Behaviour::Honest);
    let mut slots = 102..;
    let mut count_blocks_after = |slot_count: usize| {
        for next_slot in slots.by_ref().take(slot_count) {
            (0..1200).for_each(|_| network.run_step());
            network.client.importer.chain.precompute(next_slot).unwrap();
        }
        network.client.importer.chain.iter_blocks(0).count()
    };
    let (first_count, second_count) = (count_blocks_after(6), count_blocks_after(6));
    assert!((1..=14).contains(&(second_count - first_count)), "{first_count}, {second_count}");
}

/// Returns a chain that finalizes epoch 2 and justifies epoch 5, and a losing fork that finalizes epoch 3.
fn build_chain_with_finalizing_fork() -> (Vec<BuiltBlock>, Vec<BuiltBlock>) {
    let mut builder = create_builder();
    let mut blocks = builder.build_blocks(148).unwrap();
    let fork = builder.clone().build_blocks(12).unwrap();
    for slot in 149..=200 {
        let participation = if (161..=192).contains(&slot) { 1.0 } else { 0.0 };
        blocks.push(
            builder.build_block(&BlockOptions { participation, ..Default::default() }).unwrap(),
        );
    }
    let finalized_epochs =
        [&blocks[199], &fork[11]].map(|it| it.state.get_finalized_checkpoint().epoch);
    assert_eq!(finalized_epochs, [2, 3]);
    (blocks, fork)
}

#[test]
fn status_names_the_old_fork_that_proves_its_finality() {
    let (blocks, fork) = build_chain_with_finalizing_fork();
    let mut host = Host::new(201, &blocks);
    host.import_blocks(&fork);
    for graffiti in (1..=70).map(Root::repeat_byte) {
        let options = BlockOptions { graffiti, participation: 0.0, ..Default::default() };
        let mut builder = create_builder().fork_at(blocks[198].state.clone());
        host.import_blocks(&[builder.build_block(&options).unwrap()]);
    }
    let status = Status::new(&host.importer.chain, &mut host.importer.pools, true, 201);
    assert!(status.is_within_limits() && status.has_full_leaf_list());
    assert_eq!((status.finalized.epoch, status.leaves[1].root), (3, fork[11].root));
}

#[test]
fn joiner_reaches_the_head_of_a_peer_that_has_no_proof_of_its_finality() {
    let (blocks, fork) = build_chain_with_finalizing_fork();
    let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
    let chain = &mut network.server.importer.chain;
    chain.adopt_finality(fork[11].state.get_finalized_checkpoint()).unwrap();
    chain.update_head().unwrap();
    network.add_peers(1, Behaviour::Honest);
    (0..1200).for_each(|_| network.run_step());
    assert!(network.has_server_head());
}

/// Each test passes only while its bug shows. `docs/known-issues.md` lists them.
mod known_issues {
    use super::*;
    use crate::chain::limits::{FORK_BLOCK_SLOTS, MAX_FORK_BUDGET_SLOTS};

    /// The imports of one slot stand in for its CPU time.
    #[test]
    #[should_panic(expected = "claimed heads exceed the fork budget")]
    fn forks_that_peers_claim_as_heads_stay_within_the_fork_budget() {
        let blocks = build_unfinalized_chain(100, 10);
        let (builder, chain) = (create_builder(), &mut Host::new(101, &blocks).importer.chain);
        for (parent, number) in blocks[..99].iter().cycle().zip(0_u64..600) {
            let graffiti = Root::left_padding_from(&number.to_be_bytes());
            let options = BlockOptions { graffiti, participation: 0.0, ..Default::default() };
            let built = builder.fork_at(parent.state.clone()).build_block(&options).unwrap();
            chain.import_block(built.block, 101, true).unwrap();
        }
        let fork_count = (chain.iter_blocks(1).count() - blocks.len()) as u64;
        // A proposer's second block of a slot is free.
        let max_count = 99 + MAX_FORK_BUDGET_SLOTS / FORK_BLOCK_SLOTS;
        assert!(fork_count <= max_count, "claimed heads exceed the fork budget: {fork_count}");
    }

    /// K24
    #[test]
    #[should_panic(expected = "the winning branch takes over two slots")]
    fn used_up_allowance_does_not_delay_a_chain_that_few_seats_have_signed() {
        let blocks = build_chain_after_unsigned_run(300, 0.03);
        let mut network = Network::new(&blocks, FAST_BYTES_PER_SECOND);
        flood_with_forks(&mut network.client);
        network.add_peers(1, Behaviour::Honest);
        (0..2400).for_each(|_| network.run_step());
        assert!(network.has_server_head(), "the winning branch takes over two slots");
    }
}
