//! A chain without finality that is long enough to be folded and summarized.

use cassowary_storage::{Disk, DiskFile};

use super::*;
use crate::chain::limits::{LONG_CHAIN_BLOCK_COUNT, SUMMARY_INTERVAL_BLOCKS};

/// Returns the blocks, and a node that has followed them and written a summary.
fn follow_long_chain(builder: &mut ChainBuilder) -> (Vec<BuiltBlock>, Harness) {
    let mut node = Harness::new(builder);
    let blocks = build_unjustified(builder, LONG_CHAIN_BLOCK_COUNT + 20);
    node.follow(&blocks);
    assert!(
        node.chain.get_fork_choice().get_statistics().folded_block_count
            > LONG_CHAIN_BLOCK_COUNT / 2
    );
    (blocks, node)
}

fn list_summaries(disk: &MemoryDisk) -> Vec<String> {
    disk.list_files().unwrap().into_iter().filter(|name| name.starts_with("summary-")).collect()
}

/// Restarts from a copy of the disk that `edit` has changed. Returns the number of replayed blocks.
fn check_restart(node: &Harness, edit: impl Fn(&MemoryDisk)) -> (Harness, usize) {
    let (disk, config) = (Arc::new(node.disk.copy_synced()), node.chain.get_config().clone());
    edit(&disk);
    let store = ChainStore::open(disk.clone(), &config).unwrap();
    let (chain, replayed_count) = Chain::restore(config, store).unwrap();
    let restarted = Harness { disk, chain };
    assert_eq!(restarted.get_view(), node.get_view());
    assert!(restarted.chain.iter_missing_payloads().eq(node.chain.iter_missing_payloads()));
    let describe_blocks = |node: &Harness| {
        Vec::from_iter(
            node.chain
                .tree
                .iter_from(0)
                .map(|it| (node.chain.get_block(it.root), format!("{:?}", it.get_context()))),
        )
    };
    assert!(describe_blocks(&restarted) == describe_blocks(node));
    (restarted, replayed_count)
}

#[test]
fn start_reads_only_what_follows_an_intact_summary() {
    let (_, node) = follow_long_chain(&mut create_builder());
    let names = list_summaries(&node.disk);
    assert_eq!(names.len(), 2);
    assert_eq!(check_restart(&node, |_| ()).1, 21);
    let run_name = "index-000000000000";
    assert_eq!(check_restart(&node, |disk| disk.make_unreadable(run_name, 9000)).1, 21);
    let count_replays_with_run_length = |length| {
        check_restart(&node, |disk| disk.open_file(run_name).unwrap().set_length(length).unwrap()).1
    };
    // Without its mirrors, the run is one of release 0.5.0.
    let run_length = node.disk.open_file(run_name).unwrap().get_length().unwrap();
    assert_eq!(count_replays_with_run_length(run_length / 2), 21);
    assert!(count_replays_with_run_length(9000) > 21);
    let length = node.disk.open_file(&names[0]).unwrap().get_length().unwrap();
    for damaged_names in [&names[..1], &names[1..], &names] {
        for offset in [100, length / 3, length - 200, length - 1, 0] {
            let damage_file = |file: Arc<dyn DiskFile>| match offset {
                0 => file.set_length(length / 2),
                _ => file.write_at(offset, b"damaged"),
            };
            let (_, replayed_count) = check_restart(&node, |disk| {
                damaged_names
                    .iter()
                    .for_each(|it| damage_file(disk.open_file(it).unwrap()).unwrap())
            });
            assert_eq!(replayed_count == 21, damaged_names.len() == 1);
        }
    }
}

#[test]
fn repair_reads_only_what_follows_the_summary() {
    let mut builder = create_builder();
    let (mut blocks, mut node) = follow_long_chain(&mut builder);
    // On a chain of any length, the votes of up to 1,536 unfolded blocks are read again, with two calls each.
    blocks.extend(build_unjustified(&mut builder, 2 * LONG_CHAIN_BLOCK_COUNT));
    node.follow(&blocks[blocks.len() - 2 * LONG_CHAIN_BLOCK_COUNT..]);
    let Harness { disk, chain } = node;
    let (config, store) = (chain.get_config().clone(), chain.get_store().clone());
    drop(chain);
    let start_disk = Arc::new(disk.copy_synced());
    Chain::open(config.clone(), ChainStore::open(start_disk.clone(), &config).unwrap()).unwrap();
    let start_call_count = start_disk.get_call_count() as usize;
    assert!(start_call_count < blocks.len(), "a start has read the whole chain");
    store.seal_log().unwrap();
    let first_call_count = disk.get_call_count();
    assert_eq!(Chain::open(config, store).unwrap().get_head().root, blocks[blocks.len() - 1].root);
    let call_count = (disk.get_call_count() - first_call_count) as usize;
    assert!(
        call_count <= start_call_count,
        "a repair made {call_count} disk calls, and a start from the summary {start_call_count}"
    );
}

/// Overwrites the first occurrence of `signature` in the payloads, or in both copies of the log.
fn damage_record(disk: &MemoryDisk, signature: cassowary_types::Signature) {
    let damage_segment = |name: &String| {
        let file = disk.open_file(name).unwrap();
        let mut bytes = vec![0; file.get_length().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        let offset = bytes.windows(96).position(|it| it == signature.0.as_slice())?;
        file.write_at(offset as u64, b"damaged").and_then(|()| file.sync()).ok()
    };
    let names = disk.list_files().unwrap();
    let names = names.iter().filter(|name| name.starts_with("log-") || name.ends_with(".data"));
    assert!(names.filter_map(damage_segment).count() > 0);
}

/// Restores the chain of `node` on its open store, and returns the number of replayed blocks. The result
/// must equal that of a start without a summary.
fn check_repair(Harness { disk, chain }: Harness) -> (Harness, usize) {
    let (config, store) = (chain.get_config().clone(), chain.get_store().clone());
    store.seal_log().unwrap();
    drop(chain);
    let (chain, replayed_count) = Chain::restore(config, store).unwrap();
    let node = Harness { disk, chain };
    check_restart(&node, |disk| {
        list_summaries(disk).iter().for_each(|name| disk.remove_file(name).unwrap())
    });
    (node, replayed_count)
}

#[test]
fn repair_uses_the_summary_unless_it_covers_a_damaged_block() {
    let (blocks, mut node) = follow_long_chain(&mut create_builder());
    for (age, is_payload) in [(1, true), (5, false), (9, true), (300, false)] {
        let (store, later_blocks) = (node.chain.get_store(), &blocks[blocks.len() - age..]);
        let BuiltBlock { root, block, envelope, .. } = &later_blocks[0];
        damage_record(&node.disk, if is_payload { envelope.signature } else { block.signature });
        assert!(store.read_payload(*root).is_err() || store.read_block(*root).is_err());
        let (repaired, replayed_count) = check_repair(node);
        node = repaired;
        assert_eq!(replayed_count <= 21, age <= 21, "{replayed_count} replays for age {age}");
        assert_eq!(
            (node.chain.has_block(*root), node.chain.has_payload(*root)),
            (is_payload, false)
        );
        node.import_without_payloads(if is_payload { &[] } else { later_blocks });
        node.chain.import_payload(envelope).unwrap();
        assert_eq!(node.update_head().0, blocks[blocks.len() - 1].root);
    }
}

/// A child builds on the payload, so the node keeps its view and fetches the payload again.
#[test]
fn repair_of_a_payload_that_the_summary_covers_uses_the_summary() {
    let (blocks, mut node) = follow_long_chain(&mut create_builder());
    let expected_head = node.chain.get_head();
    for built in [&blocks[2000], &blocks[200]] {
        damage_record(&node.disk, built.envelope.signature);
        let (config, store) = (node.chain.get_config().clone(), node.chain.get_store().clone());
        assert!(store.read_payload(built.root).is_err());
        store.seal_log().unwrap();
        drop(node.chain);
        let replayed_count;
        (node.chain, replayed_count) = Chain::restore(config, store).unwrap();
        assert!(replayed_count <= 21, "a repair has restored the whole chain");
        assert_eq!(node.chain.get_head(), expected_head);
        assert!(node.chain.iter_missing_payloads().map(|it| it.root).eq([built.root]));
        node.import_payload(built);
        node.update_head();
        check_restart(&node, |disk| {
            list_summaries(disk).iter().for_each(|name| disk.remove_file(name).unwrap())
        });
    }
}

#[test]
fn repair_of_the_payload_of_a_head_that_the_summary_covers_uses_the_summary() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let blocks = build_unjustified(&mut builder, LONG_CHAIN_BLOCK_COUNT - 1);
    node.follow(&blocks);
    node.chain.precompute(blocks.len() as Slot + 1).unwrap();
    let head = &blocks[blocks.len() - 1];
    damage_record(&node.disk, head.envelope.signature);
    assert!(node.chain.get_store().read_payload(head.root).is_err());
    let (node, replayed_count) = check_repair(node);
    assert_eq!((replayed_count, node.chain.get_head().root), (0, head.root));
    assert!(!node.chain.get_fork_choice().has_payload(head.root));
}

#[test]
fn repair_undoes_an_unfolding_that_followed_the_summary() {
    let mut builder = create_builder();
    let (blocks, mut node) = follow_long_chain(&mut builder);
    let options = BlockOptions { graffiti: Root::repeat_byte(1), ..Default::default() };
    let fork = build(&mut builder.fork_at(blocks[300].state.clone()), options);
    node.import_batch(&[fork]);
    let (mut node, replayed_count) = check_repair(node);
    assert_eq!(replayed_count, 22);
    node.follow(&build_unjustified(&mut builder, 2 * SUMMARY_INTERVAL_BLOCKS));
    let (mut node, replayed_count) = check_repair(node);
    assert!(replayed_count < SUMMARY_INTERVAL_BLOCKS);
    node.follow(&builder.build_blocks(100).unwrap());
    assert!(check_repair(node).0.chain.get_finalized().epoch > 0);
}

#[test]
fn start_drops_a_damaged_block_that_the_summary_covers_and_the_justified_state_needs() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let mut blocks = build_unjustified(&mut builder, 320);
    blocks.extend(builder.build_blocks(32).unwrap());
    blocks.extend(build_unjustified(&mut builder, LONG_CHAIN_BLOCK_COUNT));
    node.follow(&blocks);
    assert_eq!(node.chain.get_snapshot().justified.epoch, 10);
    damage_record(&node.disk, blocks[300].block.signature);
    let mut node = node.restart_after_power_loss();
    assert_eq!(node.chain.get_head().root, blocks[299].root);

    // The old summary and the log after it now both have these blocks.
    node.import_without_payloads(&blocks[300..1300]);
    let node = node.restart_after_power_loss();
    assert_eq!(node.chain.tree.get_block_count(), node.chain.tree.iter_from(0).count());
}

#[test]
fn old_fork_with_the_latest_votes_wins_also_after_a_restart() {
    let mut builder = create_builder();
    let (blocks, node) = follow_long_chain(&mut builder);
    let mut fork = builder.fork_at(blocks[300].state.clone());
    let options = BlockOptions {
        slot: Some(builder.get_state().get_slot() + 1),
        participation: 0.0,
        ..Default::default()
    };
    let mut fork_blocks = vec![build(&mut fork, options)];
    fork_blocks.extend(build_unjustified(&mut fork, 100));
    let mut nodes = [check_restart(&node, |_| ()).0, node];
    for node in &mut nodes {
        node.chain.get_state(blocks[300].root, fork_blocks[0].header.slot).unwrap();
        node.import_batch(&fork_blocks);
        assert_eq!(node.chain.get_head().root, fork.get_head_root());
        check_restart(node, |_| ());
    }
    assert_eq!(nodes[0].get_view(), nodes[1].get_view());
}

#[test]
fn payload_after_the_summary_connects_the_blocks_before_it() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let (blocks, expected) = follow_long_chain(&mut builder);
    blocks.iter().for_each(|built| node.import_block(built));
    blocks.iter().skip(1).for_each(|built| node.import_payload(built));
    assert_eq!(node.update_head().0, blocks[0].root);
    assert_eq!(node.chain.get_fork_choice().get_statistics().unconnected_block_count, 0);
    node.chain.precompute(2).unwrap();
    node.import_payload(&blocks[0]);
    node.update_head();
    assert_eq!(node.get_view(), expected.get_view());
    assert_eq!(check_restart(&node, |_| ()).1, 0);
}

/// Imports `blocks` as one batch, and returns whether fork choice has restarted.
fn detect_restart(node: &mut Harness, blocks: &[BuiltBlock]) -> bool {
    for built in blocks {
        node.import_block(built);
        node.import_payload(built);
    }
    let mut has_restarted = false;
    let record_restart = |_: &mut Chain| {
        has_restarted = true;
        Ok(())
    };
    node.chain.update_head_with(record_restart).unwrap();
    has_restarted
}

#[test]
fn fork_that_finalizes_a_folded_block_gives_the_view_of_a_node_that_had_it_first() {
    let mut builder = create_builder();
    let [mut node, mut expected] = [(); 2].map(|()| Harness::new(&builder));
    // The chain justifies epoch 10. The fork justifies the next, which finalizes a common block.
    let mut blocks = build_unjustified(&mut builder, 320);
    blocks.extend(builder.build_blocks(32).unwrap());
    let fork_blocks = builder.clone().build_blocks(33).unwrap();
    blocks.extend(build_unjustified(&mut builder, LONG_CHAIN_BLOCK_COUNT));
    for batch in [&blocks[..352], &fork_blocks, &blocks[352..]] {
        expected.import_batch(batch);
    }
    node.follow(&blocks);
    assert_eq!(node.chain.get_finalized().epoch, 0);
    let has_restarted = detect_restart(&mut node, &fork_blocks);
    assert_eq!((node.chain.get_finalized().epoch, has_restarted), (10, true));
    assert_eq!(node.get_view(), expected.get_view());
    assert!(node.chain.is_connected(builder.get_head_root()));
    check_restart(&node, |_| ());
}

#[test]
fn summary_stays_until_its_blocks_are_archived() {
    let mut builder = create_builder();
    let (mut node, _) = check_restart(&follow_long_chain(&mut builder).1, |_| ());
    for built in builder.build_blocks(100).unwrap() {
        node.chain.precompute(built.header.slot).unwrap();
        assert!(!detect_restart(&mut node, &[built]));
    }
    assert!(node.chain.get_finalized().epoch > 0);
    assert_eq!(list_summaries(&node.disk).len(), 2);
    check_restart(&node, |_| ());
    node.follow(&builder.build_blocks(300).unwrap());
    node.chain.get_store().prune_archived(Slot::MAX);
    node.follow(&builder.build_blocks(1).unwrap());
    assert!(list_summaries(&node.disk).is_empty());
    assert!(!node.disk.list_files().unwrap().iter().any(|name| name.starts_with("index-")));
    check_restart(&node, |_| ());
}

#[test]
fn start_with_forks_stays_short_after_a_failure_at_any_write_of_a_summary() {
    let mut builder = create_builder();
    let (_, mut node) = follow_long_chain(&mut builder);
    while node.chain.tree.get_block_count() < LONG_CHAIN_BLOCK_COUNT + SUMMARY_INTERVAL_BLOCKS {
        let options = BlockOptions { graffiti: Root::repeat_byte(1), ..Default::default() };
        let orphan = build(&mut builder.clone(), options);
        node.import_batch(&[vec![orphan], build_unjustified(&mut builder, 2)].concat());
    }
    let mut intact = node.restart_after_power_loss();
    let remaining_count = intact.disk.get_remaining_write_count();
    intact.chain.begin_summary_if_due(0).unwrap();
    let total_count = remaining_count - intact.disk.get_remaining_write_count();
    // The other writes are pages of the run.
    for write_count in (0..5).chain([total_count / 2]).chain(total_count - 17..=total_count) {
        let mut failing = node.restart_after_power_loss();
        failing.disk.fail_after(write_count);
        let result = failing.chain.begin_summary_if_due(0);
        let (disk, config) = (failing.disk.clone(), builder.get_config());
        drop(failing);
        disk.fail_after(u64::MAX);
        for disk in [Arc::new(disk.copy_synced()), disk] {
            let store = ChainStore::open(disk.clone(), config).unwrap();
            let (chain, replayed_count) = Chain::restore(config.clone(), store).unwrap();
            assert!(replayed_count <= if result.is_ok() { 0 } else { SUMMARY_INTERVAL_BLOCKS + 2 });
            assert_eq!(Harness { disk, chain }.get_view(), node.get_view());
        }
        assert_eq!(result.is_ok(), write_count == total_count);
    }
}
