use super::*;

#[test]
fn finality_prunes_and_refuses_conflicting_branches() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let mut fork = builder.clone();
    let fork_block = build_at(&mut fork, 100);
    node.import_block(&fork_block);
    let blocks = builder.build_blocks(130).unwrap();
    let events = node.follow(&blocks);

    let finalized = blocks[129].state.get_finalized_checkpoint();
    assert_eq!((finalized.epoch, node.chain.get_finalized()), (2, finalized));
    let mut anchors = events.iter().filter_map(|event| match event {
        ChainEvent::Finalized(anchor) => Some(anchor),
        _ => None,
    });
    anchors.next_back().unwrap().verify(finalized, builder.get_config()).unwrap();
    assert!(!node.chain.has_block(fork_block.root) && !node.chain.has_block(blocks[62].root));
    assert_eq!(node.chain.get_leaves(9), [(130, blocks[129].root)]);

    // This child of the finalized block's parent skips the finalized block.
    let mut fork =
        ChainBuilder::from_anchor(7, builder.get_config().clone(), &blocks[62].to_anchor());
    let outcome = node.gossip_block(&build_at(&mut fork, 131), 131);
    assert_eq!(outcome, ImportOutcome::Ignored(IgnoreReason::Finalized));

    let compare = |epoch, root| node.chain.compare_finality(Checkpoint { epoch, root });
    assert_eq!(compare(1, blocks[31].root), FinalityRelation::Compatible);
    assert_eq!(compare(2, finalized.root), FinalityRelation::Compatible);
    assert_eq!(compare(2, blocks[62].root), FinalityRelation::Conflicting);
    assert_eq!(compare(3, Root::ZERO), FinalityRelation::Ahead);
}

#[test]
fn conflicting_finality_within_one_batch_never_becomes_the_head() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let mut fork = builder.clone();
    let mut fork_blocks = vec![build_at(&mut fork, 2)];
    fork_blocks.extend(fork.build_blocks(200).unwrap());
    // The fork finalizes more, but is unconnected when the other branch finalizes.
    fork_blocks.iter().for_each(|built| node.import_block(built));
    let blocks = builder.build_blocks(130).unwrap();
    node.import_batch(&blocks);
    assert_eq!(node.chain.get_finalized().root, blocks[63].root);
    assert_eq!(node.update_head().0, blocks[129].root);
    assert!(!node.chain.has_block(fork_blocks[200].root));
}

#[test]
fn node_without_old_payloads_reaches_the_view_of_a_follower() {
    let mut builder = create_builder();
    let (mut follower, mut node) = (Harness::new(&builder), Harness::new(&builder));
    let blocks = builder.build_blocks(300).unwrap();
    follower.follow(&blocks);
    for batch in blocks[..280].chunks(70) {
        batch.iter().for_each(|built| node.import_block(built));
        node.chain.update_head().unwrap();
    }
    blocks[280..].iter().for_each(|built| node.import_block(built));
    // These votes arrive while their block is unconnected, and the pools restore them after a restart.
    let add_votes = |chain: &mut Chain| {
        chain.add_ptc_vote(&builder.build_payload_attestation(true, 0..400));
        Ok(chain.add_vote(&builder.build_attestation(300, false, |_| true).unwrap())?)
    };
    for chain in [&mut follower.chain, &mut node.chain] {
        add_votes(chain).unwrap();
        chain.update_head_with(add_votes).unwrap();
    }
    assert_eq!(node.chain.get_finalized(), follower.chain.get_finalized());
    assert_eq!(node.chain.get_head().root, node.chain.get_finalized().root);

    let missing_slots: Vec<_> =
        node.chain.iter_missing_payloads().map(|entry| entry.slot).collect();
    assert_eq!(missing_slots, (224..=300).collect::<Vec<_>>());
    blocks[223..].iter().rev().for_each(|built| node.import_payload(built));
    assert_eq!(node.update_head(), (blocks[299].root, PayloadStatus::Full));
    assert_eq!(node.get_view(), follower.get_view());
}

#[test]
fn finality_of_an_unconnected_block_does_not_depend_on_the_earlier_payloads() {
    let mut builder = create_builder();
    let mut blocks = builder.build_blocks(63).unwrap();
    let mut fork = builder.clone();
    let mut fork_blocks = vec![build_at(&mut fork, 65)];
    fork_blocks.extend(build_unjustified(&mut fork, 40));
    blocks.extend(builder.build_blocks(65).unwrap());
    // The payloads from slot 64 on never arrive, and the earlier ones before or after the last block.
    let [first, second] = [63, 50].map(|early_count| {
        let mut node = Harness::new(&builder);
        node.import_batch(&blocks[..early_count]);
        blocks[early_count..63].iter().for_each(|built| node.import_block(built));
        node.import_batch(&fork_blocks);
        blocks[63..].iter().for_each(|built| node.import_block(built));
        node.update_head();
        blocks[..63].iter().for_each(|it| _ = node.chain.import_payload(&it.envelope).unwrap());
        node.update_head();
        node.get_view()
    });
    assert_eq!(first, second);
    assert_eq!((first.0.root, first.3.root), (blocks[63].root, blocks[63].root));
}

#[test]
fn joiner_at_a_skipped_slot_with_an_unused_payload_reaches_the_view_of_a_follower() {
    let mut builder = create_builder();
    let mut follower = Harness::new(&builder);
    let mut blocks = builder.build_blocks(94).unwrap();
    let anchor = blocks[93].to_anchor();
    let parent_status = PayloadStatus::Empty;
    blocks.push(build(
        &mut builder,
        BlockOptions { slot: Some(97), parent_status, ..Default::default() },
    ));
    blocks.extend(builder.build_blocks(70).unwrap());
    follower.follow(&blocks);
    assert_eq!(follower.chain.get_finalized(), anchor.checkpoint);

    let mut joiner =
        Harness::new(&ChainBuilder::from_anchor(7, builder.get_config().clone(), &anchor));
    joiner.import_batch(&blocks[94..]);
    assert_eq!(joiner.chain.get_head(), follower.chain.get_head());
    assert!(joiner.chain.iter_missing_payloads().all(|payload| !payload.is_needed));
    joiner.import_payload(&blocks[93]);
    joiner.chain.update_head().unwrap();
    assert_eq!(joiner.get_view(), follower.get_view());
}

/// Extends the finalized block of `node` with late blocks that justify nothing, as its own proposers do.
fn assert_head_follows_own_blocks(
    node: &mut Harness,
    builder: &ChainBuilder,
    finalized: &BuiltBlock,
) {
    assert_eq!(node.update_head().0, finalized.root);
    let mut fork = builder.fork_at(finalized.state.clone());
    for slot in [400, 401, 500] {
        let parent = crate::get_bid_parents(&mut node.chain, slot).unwrap()[0];
        assert_eq!(parent.parent_block_root, fork.get_head_root());
        let (participation, parent_status) = (0.0, PayloadStatus::Empty);
        let options =
            BlockOptions { slot: Some(slot), participation, parent_status, ..Default::default() };
        let built = build(&mut fork, options);
        node.import_block(&built);
        assert_eq!(node.update_head().0, built.root, "the head in slot {slot}");
    }
}

#[test]
fn head_advances_while_the_payloads_after_the_finalized_block_are_missing() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let blocks = builder.build_blocks(200).unwrap();
    blocks.iter().for_each(|built| node.import_block(built));
    assert_head_follows_own_blocks(&mut node, &builder, &blocks[127]);

    blocks[127..].iter().for_each(|built| node.import_payload(built));
    assert_eq!(node.update_head().0, blocks[199].root, "the justified branch wins");
}

#[test]
fn head_advances_from_a_checkpoint_whose_descendants_are_lost() {
    let mut builder = create_builder();
    let finalized = builder.build_blocks(128).unwrap().remove(127);
    let config = builder.get_config().clone();
    let mut node = Harness::new(&ChainBuilder::from_anchor(7, config, &finalized.to_anchor()));
    assert_head_follows_own_blocks(&mut node, &builder, &finalized);
}

#[test]
fn sync_of_a_finalizing_chain_stores_only_the_states_near_the_clock() {
    for (participation, expected) in [(1.0, &[768][..]), (0.5, &[256, 512, 768])] {
        let mut builder = create_builder();
        let mut node = Harness::new(&builder);
        for _ in 0..800 {
            let built = build(&mut builder, BlockOptions { participation, ..Default::default() });
            node.chain.import_block(built.block, 1100, true).unwrap();
        }
        let slots = node.chain.get_store().iter_states(1..Slot::MAX).map(|(slot, _)| slot);
        assert_eq!(Vec::from_iter(slots), expected);
    }
}
