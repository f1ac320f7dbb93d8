use super::*;
use crate::chain::limits::{
    MAX_RESIDENT_HEADERS, MAX_STATE_CACHE_BYTES, MAX_SURPLUS_BLOCKS, SHUFFLED_VALIDATORS_PER_SLOT,
    STORED_STATE_INTERVAL,
};

fn fork_at(builder: &ChainBuilder, built: &BuiltBlock) -> ChainBuilder {
    ChainBuilder::from_anchor(7, builder.get_config().clone(), &built.to_anchor())
}

#[test]
fn flood_on_stale_forks_is_refused_but_the_head_and_requested_blocks_are_not() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let blocks = build_unjustified(&mut builder, 600);
    node.follow(&blocks);
    let stale_blocks: Vec<_> =
        (1..12).map(|index| build_at(&mut fork_at(&builder, &blocks[index * 40]), 601)).collect();
    let refusal = ImportOutcome::Ignored(IgnoreReason::RegenerationBudget);
    assert!(stale_blocks.iter().all(|built| node.gossip_block(built, 640) == refusal));
    let result = node.chain.get_committee(blocks[100].root, 640);
    assert!(matches!(result, Err(LookupError::RegenerationBudget)));

    assert_eq!(node.gossip_block(&build_at(&mut builder, 640), 640), ImportOutcome::Imported);
    let import = node.chain.import_block(stale_blocks[3].block.clone(), 640, true).unwrap();
    assert_eq!(import.outcome, ImportOutcome::Imported);
    // A retry in each slot continues the interrupted work.
    assert!((641..648).any(|slot| node.gossip_block(&stale_blocks[1], slot) != refusal));
    assert!(node.chain.has_block(stale_blocks[1].root));
}

#[test]
fn only_a_minority_crosses_an_outage_of_the_others_at_once_and_not_without_end() {
    const RESUME_SLOT: Slot = 2400;
    for (slot_step, expected_count) in [(4, 2), (1, 0)] {
        let mut builder = create_builder();
        let mut node = Harness::new(&builder);
        let build_block = |slot| {
            let options =
                BlockOptions { slot: Some(slot), participation: 0.0, ..Default::default() };
            build(&mut builder, options)
        };
        let blocks = Vec::from_iter((1..RESUME_SLOT).step_by(slot_step).map(build_block));
        node.follow(&blocks);
        node.chain.set_has_evidence(true);
        let is_imported = |(slot, parent): &(Slot, &BuiltBlock)| {
            let built = build_at(&mut builder.fork_at(parent.state.clone()), RESUME_SLOT);
            let import = node.chain.import_block(built.block, *slot, true).unwrap();
            import.outcome == ImportOutcome::Imported
        };
        let import_count = (RESUME_SLOT..).zip(&blocks[..40]).take_while(is_imported).count();
        assert!((expected_count..=10 * expected_count).contains(&import_count), "{import_count}");
    }
}

#[test]
fn surplus_blocks_are_rate_limited_but_scheduled_ones_are_not() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let blocks = build_unjustified(&mut builder, 100);
    node.follow(&blocks);
    let build_sibling = |parent: &BuiltBlock, number: u64| {
        let graffiti = Root::left_padding_from(&number.to_be_bytes());
        let (participation, sync_participation) = (0.0, 0.0);
        let options =
            BlockOptions { graffiti, participation, sync_participation, ..Default::default() };
        build(&mut builder.fork_at(parent.state.clone()), options)
    };
    let mut import =
        |built: BuiltBlock, slot| node.chain.import_block(built.block, slot, true).unwrap().outcome;
    // The slot's proposer has eight blocks without the allowance, one of which is the real one.
    for number in 1..MAX_SURPLUS_BLOCKS + 8 {
        assert_eq!(import(build_sibling(&blocks[50], number), 101), ImportOutcome::Imported);
    }
    let refusal = ImportOutcome::Ignored(IgnoreReason::SurplusLimit);
    assert_eq!(import(build_sibling(&blocks[50], u64::MAX), 101), refusal);
    for number in 1..8 {
        assert_eq!(import(build_sibling(&blocks[99], number), 101), ImportOutcome::Imported);
    }
    assert_eq!(import(build_sibling(&blocks[50], u64::MAX), 102), ImportOutcome::Imported);
}

/// Peers would mute a node that relayed more.
#[test]
fn gossip_adds_eight_fork_blocks_in_a_slot_also_if_votes_name_them() {
    let builder = create_builder();
    let mut node = Harness::new(&builder);
    let is_imported = |byte: &u8| {
        let options = BlockOptions { graffiti: Root::repeat_byte(*byte), ..Default::default() };
        let block = build(&mut builder.clone(), options).block;
        let import = node.chain.import_block_from(block, 1, (Origin::Gossip, true)).unwrap();
        import.outcome == ImportOutcome::Imported
    };
    assert_eq!((0..40).filter(is_imported).count(), 2 + 8);
}

#[test]
fn saved_votes_refill_the_regeneration_budget_once_for_each_validator() {
    let mut builder = ChainBuilder::new(7, 32);
    let mut node = Harness::new(&builder);
    let blocks = build_unjustified(&mut builder, 50 * 32);
    node.follow(&blocks);
    let (mut endorsement_count, mut refill_count) = (0, 0);
    for epoch_blocks in blocks.chunks(32) {
        _ = node.chain.states.charge(Origin::Requested, Slot::MAX);
        let fork = Vec::from_iter(epoch_blocks[..24].iter().map(|built| built.block.clone()));
        endorsement_count += node.chain.endorse_blocks(&fork, |_| Vec::new()).unwrap().min(1);
        refill_count += usize::from(node.chain.states.charge(Origin::Requested, 1).is_ok());
    }
    assert_eq!(endorsement_count, 50);
    assert!((16..=32).contains(&refill_count), "{refill_count} refills in one slot");
}

#[test]
fn shufflings_of_old_blocks_are_budgeted_but_the_heads_are_not() {
    let mut builder = ChainBuilder::new(7, SHUFFLED_VALIDATORS_PER_SLOT);
    let mut node = Harness::new(&builder);
    let blocks = build_unjustified(&mut builder, 80);
    node.follow(&blocks);
    // Each of these blocks has its own seed for epoch 2, and the cache holds five.
    let old_blocks = blocks[..8].iter().rev();
    let shufflings: Vec<_> = old_blocks
        .map(|built| node.chain.get_state(built.root, 32).unwrap().get_shuffling(2).unwrap())
        .collect();
    let mut results = shufflings
        .iter()
        .cycle()
        .take(200)
        .map(|it| node.chain.get_committee_within_budget(it, 80));
    assert!(results.any(|result| matches!(result, Err(LookupError::RegenerationBudget))));
    assert!(!node.chain.get_shuffling(blocks[79].root, 2).unwrap().is_cached());
    assert!(node.chain.get_committee(blocks[79].root, 80).is_ok());
}

#[test]
fn damaged_stored_state_is_replaced_by_replay() {
    use cassowary_storage::Disk;
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let blocks = build_unjustified(&mut builder, 500);
    node.follow(&blocks);
    assert!(node.chain.get_store().has_state(blocks[255].root));
    node.disk.open_file(&format!("state-{}", blocks[255].root)).unwrap().set_length(300).unwrap();
    let state = node.chain.get_state(blocks[260].root, 0).unwrap();
    assert_eq!(state.compute_root(), blocks[260].header.state_root);
}

#[test]
fn old_votes_and_headers_leave_memory_and_finality_frees_them() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let blocks = build_unjustified(&mut builder, 2 * MAX_RESIDENT_HEADERS);
    node.follow(&blocks);
    let group_count = node.chain.get_fork_choice().get_statistics().vote_group_count;
    assert!(group_count <= (cassowary_fork_choice::MAX_RESIDENT_EPOCHS + 2) * 32, "{group_count}");
    let store = node.chain.get_store().clone();
    let count_spilled =
        || store.get_table().iter_keys(cassowary_storage::Column::Spill, 0..Slot::MAX).count();
    assert!(count_spilled() > 0);
    for built in &blocks {
        let summary = node.chain.get_block(built.root).unwrap();
        assert_eq!((summary.header, &summary.bid), (built.header, built.block.message.get_bid()));
    }

    // This node holds the votes of unconnected blocks until their payloads arrive.
    let mut syncing_node = Harness::new(&builder);
    blocks.iter().for_each(|built| syncing_node.import_block(built));
    blocks.iter().rev().for_each(|built| syncing_node.import_payload(built));
    syncing_node.update_head();
    assert_eq!(syncing_node.get_view(), node.get_view());

    node.follow(&builder.build_blocks(130).unwrap());
    assert_eq!(count_spilled(), 0);
    assert_eq!(node.restart_after_power_loss().get_view(), node.get_view());
}

#[test]
fn more_than_a_period_without_finality_stays_bounded_and_recovers() {
    const BLOCK_COUNT: u64 = 8400;
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let options =
        BlockOptions { participation: 0.0, sync_participation: 0.1, ..Default::default() };
    let mut roots = vec![builder.get_head_root()];
    for _ in 0..BLOCK_COUNT {
        let built = build(&mut builder, options.clone());
        let import = node.chain.import_block(built.block.clone(), BLOCK_COUNT, true).unwrap();
        assert_eq!(import.outcome, ImportOutcome::Imported);
        node.import_payload(&built);
        assert_eq!(node.update_head().0, built.root);
        roots.push(built.root);
    }
    assert_eq!(node.chain.get_finalized().epoch, 0);
    assert!(node.chain.states.cache.compute_bytes() < MAX_STATE_CACHE_BYTES / 8);
    let state_count = node.chain.get_store().iter_states(0..Slot::MAX).count() as u64;
    assert_eq!(state_count, BLOCK_COUNT / STORED_STATE_INTERVAL + 1);
    assert_eq!(node.chain.get_block(roots[1]).unwrap().header.parent_root, roots[0]);
    let snapshot = node.chain.get_snapshot();
    for slot in [0, 1, 207, 208, 209, 8399, 8400] {
        assert_eq!(snapshot.get_canonical_root(slot), Some(roots[slot as usize]));
    }
    assert_eq!(node.restart_after_power_loss().get_view(), node.get_view());

    node.follow(&builder.build_blocks(100).unwrap());
    assert!(node.chain.iter_blocks(0).count() <= 97);
    assert!(node.chain.get_store().iter_states(0..Slot::MAX).count() <= 2);
}
