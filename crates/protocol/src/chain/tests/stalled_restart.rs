//! A start restores the blocks between two stored states without a replay, if justification stalls.

use cassowary_storage::Disk;

use super::*;

/// Stores the post-state of the last of `blocks`.
fn import_run(node: &mut Harness, blocks: &[BuiltBlock]) {
    node.import_batch(blocks);
    let last = blocks.last().unwrap();
    node.chain.get_store().add_state(last.root, &last.state).unwrap();
}

/// Imports the newest blocks, which a start always replays.
fn import_tail(node: &mut Harness, builder: &mut ChainBuilder) {
    let slot = Some(builder.get_state().get_slot() + 96);
    let options = BlockOptions { slot, participation: 0.0, ..Default::default() };
    node.import_batch(&[build(builder, options)]);
}

/// Restarts `node`, requires the same view of every block, and returns the count of replayed blocks.
fn check_restart(node: &mut Harness) -> usize {
    let (disk, config) = (Arc::new(node.disk.copy_synced()), node.chain.get_config().clone());
    let store = ChainStore::open(disk.clone(), &config).unwrap();
    let (chain, replayed_count) = Chain::restore(config, store).unwrap();
    let mut restarted = Harness { disk, chain };
    assert_eq!(restarted.get_view(), node.get_view());
    assert_eq!(restarted.chain.dump_fork_choice().unwrap(), node.chain.dump_fork_choice().unwrap());
    for (slot, root) in node.chain.iter_blocks(0).collect::<Vec<_>>() {
        let [actual, expected] = [&restarted, &*node].map(|harness| {
            let block = harness.chain.tree.get(root).unwrap();
            format!("{:?} {:?}", block.get_context(), harness.chain.get_block(root))
        });
        assert_eq!(actual, expected, "slot {slot}");
    }
    replayed_count
}

#[test]
fn runs_with_exits_gaps_and_forks_need_no_replay() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let attester_slashings = vec![builder.build_attester_slashing(&[3, 50, 51, 52, 53, 90])];
    let options = BlockOptions { participation: 0.4, ..Default::default() };
    let slashing_options = BlockOptions { attester_slashings, ..options.clone() };
    import_run(&mut node, &[build(&mut builder, slashing_options)]);
    import_run(&mut node, &build_unjustified(&mut builder, 50));
    let mut blocks = build_unjustified(&mut builder, 20);
    let mut fork = builder.clone();
    // The exits take effect within the next two runs.
    blocks.push(build(&mut builder, BlockOptions { slot: Some(170), ..options.clone() }));
    import_run(&mut node, &blocks);
    import_run(&mut node, &build_unjustified(&mut builder, 60));
    node.import_batch(&[build(&mut fork, options)]);
    import_tail(&mut node, &mut builder);
    assert_eq!(node.chain.get_snapshot().justified.epoch, 0);
    // The slashing, the fork and the tail.
    assert_eq!(check_restart(&mut node), 3);
}

#[test]
fn start_holds_no_block_of_a_run_after_its_first_slashing() {
    const BLOCK_COUNT: usize = 160;
    let count_disk_calls = |slashing_index| {
        let mut builder = create_builder();
        let mut node = Harness::new(&builder);
        let blocks = Vec::from_iter((0..BLOCK_COUNT).map(|index| {
            let slashing = (index == slashing_index).then(|| builder.build_attester_slashing(&[3]));
            let attester_slashings = Vec::from_iter(slashing);
            let options =
                BlockOptions { attester_slashings, participation: 0.4, ..Default::default() };
            build(&mut builder, options)
        }));
        import_run(&mut node, &blocks);
        // These fill the cache of blocks.
        node.import_batch(&build_unjustified(&mut builder, 130));
        node.restart_after_power_loss().disk.get_call_count() as usize
    };
    assert!(count_disk_calls(0) + BLOCK_COUNT / 2 < count_disk_calls(BLOCK_COUNT - 1));
}

#[test]
fn run_that_justifies_is_replayed() {
    // The first run ends before the justification of epoch 2 is realized, or after it.
    for justifying_count in [30, 33] {
        let mut builder = create_builder();
        let mut node = Harness::new(&builder);
        let mut blocks = build_unjustified(&mut builder, 64);
        blocks.extend(builder.build_blocks(justifying_count).unwrap());
        import_run(&mut node, &blocks);
        import_run(&mut node, &build_unjustified(&mut builder, 10));
        import_run(&mut node, &build_unjustified(&mut builder, 40));
        import_tail(&mut node, &mut builder);
        assert_eq!(node.chain.get_snapshot().justified.epoch, 2);
        let expected_count = if justifying_count == 30 { 94 + 10 + 1 } else { 97 + 1 };
        assert_eq!(check_restart(&mut node), expected_count);
    }
}

#[test]
fn unrealized_justification_that_a_slashing_reverts_is_restored() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let mut blocks = build_unjustified(&mut builder, 64);
    blocks.extend(builder.build_blocks(28).unwrap());
    assert_eq!(builder.get_state().get_unrealized_justified_checkpoint().epoch, 2);
    let attester_slashings = vec![builder.build_attester_slashing(&Vec::from_iter(0..60))];
    blocks.push(build(&mut builder, BlockOptions { attester_slashings, ..Default::default() }));
    assert_eq!(builder.get_state().get_unrealized_justified_checkpoint().epoch, 0);
    import_run(&mut node, &blocks);
    let is_unslashed = |slot: &Slot| {
        let mut state = (**builder.get_state()).clone();
        cassowary_state::process_slots(&mut state, *slot, builder.get_config()).unwrap();
        state.get_proposer_index(*slot).unwrap() >= 60
    };
    let slot = (200..).find(is_unslashed);
    node.import_batch(&[build(
        &mut builder,
        BlockOptions { slot, participation: 0.0, ..Default::default() },
    )]);
    assert_eq!(check_restart(&mut node), blocks.len() + 1);
}

#[test]
fn damaged_state_or_block_of_a_run_falls_back_to_the_replay() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let blocks = build_unjustified(&mut builder, 40);
    import_run(&mut node, &blocks);
    import_tail(&mut node, &mut builder);
    assert_eq!(check_restart(&mut node), 1);

    // The record's checksums hold, as after a bit flip in memory before the write.
    let damaged = node.restart_after_power_loss();
    let mut damaged_block = (*blocks[9].block).clone();
    damaged_block.message.body.graffiti = Root::repeat_byte(1);
    damaged.chain.get_store().add_block(&Arc::new(damaged_block), &blocks[9].state).unwrap();
    damaged.chain.get_store().sync().unwrap();
    assert_eq!(damaged.restart_after_power_loss().chain.get_head().root, blocks[8].root);

    let file = node.disk.open_file(&format!("state-{}", blocks[39].root)).unwrap();
    file.write_at(1000, b"damaged").unwrap();
    file.sync().unwrap();
    assert_eq!(check_restart(&mut node), 41);
}
