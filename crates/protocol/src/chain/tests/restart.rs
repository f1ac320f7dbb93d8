use cassowary_storage::Disk;

use super::*;

#[test]
fn all_branches_and_payloads_return() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    node.follow(&builder.build_blocks(400).unwrap());
    let mut fork = builder.clone();
    let withheld = build_at(&mut fork, 403);
    node.import_block(&withheld);
    node.import_block(&build_at(&mut fork, 404));
    node.follow(&builder.build_blocks(5).unwrap());

    let restarted = node.restart_after_power_loss();
    assert_eq!(restarted.get_view(), node.get_view());
    assert_eq!(restarted.chain.get_leaves(9).len(), 2);
    for (_, root) in node.chain.iter_blocks(0) {
        assert_eq!(restarted.chain.get_block(root), node.chain.get_block(root));
    }
    assert!(restarted.chain.get_block(node.chain.get_finalized().root).unwrap().has_payload);
    let (before, after) = (node.chain.get_snapshot(), restarted.chain.get_snapshot());
    assert_eq!(after.finality_update, before.finality_update);
}

#[test]
fn block_import_writes_nothing_durably_until_finality_advances() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let options = BlockOptions { parent_status: PayloadStatus::Empty, ..Default::default() };
    for _ in 0..127 {
        node.import_block(&build(&mut builder, options.clone()));
        node.update_head();
    }
    assert_eq!(node.restart_after_power_loss().chain.get_head().slot, 0);
    node.import_block(&build(&mut builder, options));
    node.update_head();
    assert_eq!(node.restart_after_power_loss().get_view(), node.get_view());
}

/// What a node has reported.
#[derive(Default)]
struct Reports {
    finalized: Checkpoint,
    payload_roots: Vec<Root>,
}

/// Starts a node on `disk` and follows `blocks` until a write fails.
fn run_node(
    disk: Arc<MemoryDisk>,
    builder: &ChainBuilder,
    blocks: &[BuiltBlock],
    reports: &mut Reports,
) -> Result<Chain, Box<dyn std::error::Error>> {
    let store = ChainStore::open(disk, builder.get_config())?;
    if store.get_finalized().is_none() {
        store.initialize(builder.get_anchor())?;
    }
    let mut chain = Chain::open(builder.get_config().clone(), store.clone())?;
    assert!(chain.get_finalized() >= reports.finalized);
    for root in reports.payload_roots.iter().filter(|root| chain.has_block(**root)) {
        assert!(store.read_payload(*root)?.is_some());
    }
    if let Some(root) = reports.payload_roots.last() {
        assert!(chain.has_block(*root));
    }
    for built in blocks {
        chain.precompute(built.header.slot)?;
        chain.import_block(built.block.clone(), built.header.slot, false)?;
        chain.update_head()?;
        reports.finalized = chain.get_finalized();
        if chain.import_payload(&built.envelope)? == ImportOutcome::Imported {
            reports.payload_roots.push(built.root);
        }
        store.prune_archived(Slot::MAX);
    }
    chain.update_head()?;
    Ok(chain)
}

#[test]
fn kill_or_power_loss_at_every_write_keeps_what_was_reported() {
    let mut builder = create_builder();
    let blocks: Vec<_> = (1..=40).map(|index| build_at(&mut builder, index * 10)).collect();
    let run = |disk, reports: &mut Reports| run_node(disk, &builder, &blocks, reports);
    let reference_disk = Arc::new(MemoryDisk::default());
    let expected = run(reference_disk.clone(), &mut Reports::default()).unwrap().get_snapshot();
    let genesis_state_name = format!("state-{}", builder.get_anchor().checkpoint.root);
    assert!(!reference_disk.list_files().unwrap().contains(&genesis_state_name));

    for write_count in 0.. {
        let (disk, mut reports) = (Arc::new(MemoryDisk::default()), Reports::default());
        disk.fail_after(write_count);
        if run(disk.clone(), &mut reports).is_ok() {
            assert!(write_count > 200);
            break;
        }
        disk.fail_after(u64::MAX);
        for disk in [Arc::new(disk.copy_synced()), disk] {
            let mut reports = Reports { payload_roots: reports.payload_roots.clone(), ..reports };
            let snapshot = run(disk, &mut reports).unwrap().get_snapshot();
            assert_eq!(snapshot.view_digest, expected.view_digest, "write_count {write_count}");
        }
    }
}

#[test]
fn payload_that_a_killed_node_had_not_synced_is_durable_once_it_counts() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let built = build_at(&mut builder, 1);
    node.import_block(&built);
    // The log's fsync, the creation of the payload files and two writes succeed, and their fsync fails.
    node.disk.fail_after(1 + 4 + 2);
    assert!(node.chain.import_payload(&built.envelope).is_err());
    assert!(!node.chain.has_payload(built.root));

    node.disk.fail_after(u64::MAX);
    let store = ChainStore::open(node.disk.clone(), builder.get_config()).unwrap();
    assert!(store.has_payload(built.root));
    assert!(node.restart_after_power_loss().chain.has_payload(built.root));
}

#[test]
fn damaged_payload_is_listed_as_missing_and_stored_again() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let built = build_at(&mut builder, 1);
    node.import_batch(std::slice::from_ref(&built));
    let payloads = node.disk.open_file("payloads-0000000000.data").unwrap();
    payloads.write_at(payloads.get_length().unwrap() - 8, &[0; 8]).unwrap();
    assert!(node.chain.get_store().read_payload_bytes(built.root).is_err());
    node.chain.precompute(2).unwrap();
    assert_eq!(node.chain.iter_missing_payloads().next().unwrap().root, built.root);
    node.import_payload(&built);
    assert!(node.restart_after_power_loss().chain.has_payload(built.root));
}

#[test]
fn payloads_of_one_response_share_one_fsync() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let blocks = builder.build_blocks(3).unwrap();
    blocks.iter().for_each(|built| node.import_block(built));
    let envelopes = [0, 1, 1, 2].map(|index| (*blocks[index].envelope).clone());
    // After the log's fsync and the creation of the files, each payload takes two writes. Their fsync is last.
    node.disk.fail_after(1 + 4 + 3 * 2 + 1);
    let outcomes = node.chain.import_payloads(envelopes.map(|it| it.encode().into())).unwrap();
    assert_eq!(outcomes[1..3], [ImportOutcome::Imported, ImportOutcome::Known]);

    node.disk.fail_after(u64::MAX);
    let restarted = node.restart_after_power_loss();
    assert!(blocks.iter().all(|built| restarted.chain.has_payload(built.root)));
}

#[test]
fn dump_has_the_real_parent_and_checkpoints_of_the_finalized_block_after_a_restart() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let blocks = builder.build_blocks(200).unwrap();
    node.follow(&blocks);
    let block = node.restart_after_power_loss().chain.dump_newest_blocks(100).unwrap().1[0].block;
    let BuiltBlock { root, header, state, .. } = &blocks[127];
    assert_eq!((block.root, block.parent_root), (*root, header.parent_root));
    assert_eq!(block.justified, state.get_justified_checkpoint());
    assert_eq!(block.finalized, state.get_finalized_checkpoint());
}
