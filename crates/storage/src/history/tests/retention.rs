//! What `payload_retention` keeps, and what a node keeps and fetches after a join.

use super::*;

#[test]
fn test_network_limit_bounds_the_backfill_and_deletes_nothing() {
    let mut store = CHAIN.create_holder(700).0;
    store.limit_backfill(300);
    store.set_anchor(CHAIN.get_anchor(8500)).unwrap();
    backfill(&mut store, &HOLDER).unwrap();
    let reader = store.get_reader();
    assert!(reader.get_coverage().is_complete());
    assert_eq!(reader.get_coverage().get_verified_ranges(), [0..=699, 701..=767, 8192..=8499]);
    assert!(matches!(reader.get_record(8100, None), Err(HistoryError::Pruned)));
    for slot in (0..700).chain(8192..8500) {
        assert_eq!(reader.get_payload(slot).ok(), HOLDER.get_payload(slot).ok(), "slot {slot}");
    }
}

#[test]
fn payloads_that_sync_has_skipped_are_fetched() {
    // The second node's gap is in the chunk of its join.
    for join_slot in [0, 64] {
        let disk = Arc::<MemoryDisk>::default();
        let options = KEEP_ALL;
        let mut store = CHAIN.open_store(disk.clone(), options);
        [join_slot..=149, 220..=700]
            .into_iter()
            .for_each(|it| CHAIN.put_payloads(&store, it).unwrap());
        store
            .archive(CHAIN.get_anchor(700), &TestSource { chain: &CHAIN, first_slot: join_slot })
            .unwrap();
        let mut store = CHAIN.open_store(Arc::new(disk.copy_synced()), options);
        let reader = store.get_reader();
        assert!(!reader.get_coverage().is_complete(), "join_slot {join_slot}");
        store.set_anchor(CHAIN.get_anchor(700)).unwrap();
        backfill(&mut store, &HOLDER).unwrap();
        assert!(reader.get_coverage().is_complete());
        for slot in join_slot..700 {
            assert_eq!(reader.get_payload(slot).ok(), HOLDER.get_payload(slot).ok(), "slot {slot}");
        }
    }
}

#[test]
fn joiner_proves_against_each_checkpoint_since_its_join() {
    let disk = Arc::<MemoryDisk>::default();
    let options = HistoryOptions { payload_retention: Retention::Forced(0) };
    let mut store = CHAIN.open_store(disk.clone(), options);
    store.set_anchor(CHAIN.get_anchor(8320)).unwrap();
    backfill(&mut store, &HOLDER).unwrap();
    let mut first_slot = 8320;
    for slot in [8352, 8480, 8500, 16_320, 16_383, 24_600] {
        first_slot = CHAIN.archive(&mut store, first_slot, slot).unwrap();
    }
    let reader = CHAIN.open_store(disk, options).get_reader();
    let coverage = reader.get_coverage();
    let mut record_count = 0;
    for trusted_slot in [8320, 8352, 8480, 16_320, 16_352] {
        for slot in [8100, 8310, 8460, 16_310] {
            if slot < trusted_slot && coverage.is_verified(slot) {
                CHAIN.check_record(&reader, slot, trusted_slot);
                record_count += 1;
            }
        }
    }
    assert!(record_count >= 5);
}

#[test]
fn damaged_chunk_roots_invalidate_no_slot() {
    let disk = Arc::<MemoryDisk>::default();
    let options = HistoryOptions { payload_retention: Retention::Forced(0) };
    let mut store = CHAIN.open_store(disk.clone(), options);
    store.set_anchor(CHAIN.get_anchor(8320)).unwrap();
    [31, 32].into_iter().for_each(|index| fetch_chunk(&mut store, &HOLDER, index).unwrap());
    CHAIN.archive(&mut store, 8320, 8500).unwrap();
    let coverage = store.get_reader().get_coverage();
    damage_item(&coverage, coverage.get_entry(0).unwrap().roots);
    assert_eq!([(); 2].map(|()| audit_history(disk.clone()).unwrap().failed_count), [1, 0]);
    let mut store = CHAIN.open_store(disk, options);
    let reader = store.get_reader();
    assert_eq!(reader.get_coverage().get_verified_ranges(), [7936..=8499]);
    CHAIN.check_verified_ranges(&reader, 31);
    assert!(reader.get_record(8310, Some(CHAIN.get_root_at(8320))).is_err());
    store.set_anchor(CHAIN.get_anchor(8500)).unwrap();
    backfill(&mut store, &HOLDER).unwrap();
    CHAIN.check_record(&reader, 8310, 8320);
}

#[test]
fn higher_retention_fetches_the_payloads_of_a_join_chunk() {
    let disk = Arc::<MemoryDisk>::default();
    let options = HistoryOptions { payload_retention: Retention::Forced(0) };
    CHAIN.archive(&mut CHAIN.open_store(disk.clone(), options), 64, 700).unwrap();
    let mut store = CHAIN.open_store(disk, KEEP_ALL);
    store.set_anchor(CHAIN.get_anchor(700)).unwrap();
    backfill(&mut store, &HOLDER).unwrap();
    for slot in 64..700 {
        assert!(
            store.get_reader().get_payload(slot).ok() == HOLDER.get_payload(slot).ok(),
            "slot {slot}"
        );
    }
}

#[test]
fn join_chunk_that_no_peer_has_releases_the_source_and_loses_nothing() {
    for (payload_retention, release_slot) in
        [(Retention::Forced(200), 8400), (Retention::All, 24_600), (Retention::All, 8210)]
    {
        let (disk, options) = (Arc::<MemoryDisk>::default(), HistoryOptions { payload_retention });
        let mut store = CHAIN.open_store(disk.clone(), options);
        assert_eq!(CHAIN.archive(&mut store, 8100, 8190).unwrap(), 8190);
        // The last archive finds only the last block of the chunk in its source.
        for first_slot in [8190, 8191] {
            assert_eq!(CHAIN.archive(&mut store, first_slot, release_slot).unwrap(), release_slot);
        }
        let disk = Arc::new(disk.copy_synced());
        let mut store = CHAIN.open_store(disk.clone(), options);
        let reader = store.get_reader();
        assert_eq!(reader.get_blocks(8101).unwrap(), HOLDER.get_blocks(8101).unwrap());
        assert!(reader.get_blocks(8099).is_err());
        store.set_anchor(CHAIN.get_anchor(release_slot)).unwrap();
        fetch_chunk(&mut store, &HOLDER, 31).unwrap();
        store.commit().unwrap();
        for slot in (8100..8192).filter(|_| payload_retention == Retention::All) {
            assert_eq!(reader.get_payload(slot).ok(), HOLDER.get_payload(slot).ok(), "slot {slot}");
        }
        assert_eq!(reader.get_coverage().get_stored_parts(31).len(), 1);
        assert_eq!(audit_history(disk).unwrap().failed_count, 0);
    }
}

#[test]
fn joiner_without_backfill_serves_every_slot_since_its_join() {
    // The second chain has skipped slots after the join chunk, and the first ends its period.
    for join_slot in [8100, 612] {
        let (disk, mut first_slot) = (Arc::<MemoryDisk>::default(), join_slot);
        let options = KEEP_ALL;
        let mut trusted_slots = Vec::new();
        for slot in [join_slot, join_slot + 28, join_slot + 60, 8210, 8400, 16_300, 16_383, 24_600]
        {
            let mut store = CHAIN.open_store(disk.clone(), options);
            first_slot = first_slot.max(CHAIN.archive(&mut store, first_slot, slot).unwrap());
            let reader = store.get_reader();
            trusted_slots.push(slot);
            for slot in (join_slot..slot.min(join_slot + 180)).step_by(7) {
                assert_eq!(reader.get_block(slot).ok(), HOLDER.get_block(slot).ok(), "slot {slot}");
                assert_eq!(
                    reader.get_signed_header(slot).ok(),
                    HOLDER.get_signed_header(slot).ok(),
                    "slot {slot}"
                );
                assert_eq!(
                    reader.get_payload(slot).ok(),
                    HOLDER.get_payload(slot).ok(),
                    "slot {slot}"
                );
                let first_and_last = [trusted_slots[1], trusted_slots[trusted_slots.len() - 1]];
                for trusted_slot in first_and_last.into_iter().filter(|it| *it > slot) {
                    CHAIN.check_record(&reader, slot, trusted_slot);
                }
            }
            assert!(matches!(
                reader.get_header(join_slot - 1),
                Err(HistoryError::Pruned | HistoryError::NotYetVerified)
            ));
        }
    }
}

#[test]
fn join_chunk_that_is_damaged_or_ends_at_a_rejoin_is_replaced_by_its_chunk() {
    let options = KEEP_ALL;
    for rejoin_slot in [None, Some(224), Some(288)] {
        let disk = Arc::<MemoryDisk>::default();
        let mut store = CHAIN.open_store(disk.clone(), options);
        CHAIN.archive(&mut store, 64, 128).unwrap();
        CHAIN.archive(&mut store, rejoin_slot.unwrap_or(64), 320).unwrap();
        if rejoin_slot.is_none() {
            assert_eq!(store.get_reader().get_coverage().get_verified_ranges(), [64..=319]);
            assert_eq!(audit_history(disk.clone()).unwrap().unchecked_count, 0);
            let coverage = store.get_reader().get_coverage();
            damage_item(&coverage, get_part(&coverage, 0).blocks);
        }
        let failed_counts = [(); 2].map(|()| audit_history(disk.clone()).unwrap().failed_count);
        assert_eq!(failed_counts, [u64::from(rejoin_slot.is_none()), 0]);
        let mut store = CHAIN.open_store(disk, options);
        store.set_anchor(CHAIN.get_anchor(320)).unwrap();
        backfill(&mut store, &HOLDER).unwrap();
        let reader = store.get_reader();
        assert!(reader.get_coverage().is_complete());
        for slot in 64..128 {
            CHAIN.check_record(&reader, slot, 320);
            assert_eq!(reader.get_payload(slot).ok(), HOLDER.get_payload(slot).ok(), "slot {slot}");
        }
    }
}

#[test]
fn damaged_items_are_fetched_again() {
    let (_, disk) = CHAIN.create_holder(8500);
    let coverage = CHAIN.open_store(disk.clone(), KEEP_ALL).get_reader().get_coverage();
    damage_item(&coverage, get_part(&coverage, 1).blocks);
    damage_item(&coverage, coverage.manifests[0].record);
    disk.open_file("payloads-0000000000.data").unwrap().write_at(17_000, b"damaged").unwrap();
    assert_eq!(audit_history(disk.clone()).unwrap().failed_count, 3);
    let options = KEEP_ALL;
    let mut store = CHAIN.open_store(Arc::new(disk.copy_synced()), options);
    let reader = store.get_reader();
    assert!(!reader.get_coverage().is_complete());
    store.set_anchor(CHAIN.get_anchor(8500)).unwrap();
    backfill(&mut store, &HOLDER).unwrap();
    assert!(reader.get_coverage().is_complete());
    assert_eq!(reader.get_coverage().get_payload_ranges(), [0..=8499]);
    assert_eq!(reader.get_update(0).unwrap(), HOLDER.get_update(0).unwrap());
}

#[test]
fn lost_manifest_or_payload_file_is_fetched_again() {
    let options = KEEP_ALL;
    for prefix in ["manifest-", "payloads-"] {
        let disk = Arc::<MemoryDisk>::default();
        CHAIN.archive(&mut CHAIN.open_store(disk.clone(), options), 64, 700).unwrap();
        for name in disk.list_files().unwrap().iter().filter(|name| name.starts_with(prefix)) {
            disk.open_file(name).unwrap().set_length(0).unwrap();
        }
        drop(CHAIN.open_store(disk.clone(), options));
        let mut store = CHAIN.open_store(Arc::new(disk.copy_synced()), options);
        store.set_anchor(CHAIN.get_anchor(700)).unwrap();
        backfill(&mut store, &HOLDER).unwrap();
        let reader = store.get_reader();
        assert!(reader.get_coverage().is_complete());
        for slot in 64..700 {
            let expected = HOLDER.get_payload(slot).ok();
            assert!(reader.get_payload(slot).ok() == expected, "slot {slot} without {prefix}");
        }
    }
}

#[test]
fn joiner_keeps_the_bootstraps_of_its_first_period() {
    for join_slot in [608, 8128] {
        let options = HistoryOptions { payload_retention: Retention::Forced(0) };
        let mut store = CHAIN.open_store(Arc::default(), options);
        let mut first_slot = join_slot;
        for slot in [join_slot, 8160, 8500] {
            first_slot = first_slot.max(CHAIN.archive(&mut store, first_slot, slot).unwrap());
        }
        let reader = store.get_reader();
        for root in [join_slot, 8160].map(|slot| CHAIN.get_root_at(slot)) {
            assert!(reader.get_bootstrap(root).unwrap() == HOLDER.get_bootstrap(root).unwrap());
        }
        backfill(&mut store, &HOLDER).unwrap();
        assert!(reader.get_update(0).unwrap() == HOLDER.get_update(0).unwrap());
    }
}

#[test]
fn period_record_that_a_rejoin_outdates_is_fetched() {
    let options = HistoryOptions { payload_retention: Retention::Forced(0) };
    let mut store = CHAIN.open_store(CHAIN.create_holder(255).1, options);
    store.set_anchor(CHAIN.get_anchor(16_383)).unwrap();
    backfill(&mut store, &HOLDER).unwrap();
    assert!(store.get_reader().get_update(0).unwrap() == HOLDER.get_update(0).unwrap());
}

#[test]
fn join_chunk_keeps_its_records_after_a_distant_rejoin() {
    let options = HistoryOptions { payload_retention: Retention::Forced(0) };
    let mut store = CHAIN.open_store(Arc::default(), options);
    for slot in [600, 8400] {
        CHAIN.archive(&mut store, 600, slot).unwrap();
    }
    store.set_anchor(CHAIN.get_anchor(33_000)).unwrap();
    backfill(&mut store, &HOLDER).unwrap();
    for slot in 600..700 {
        CHAIN.check_record(&store.get_reader(), slot, 33_000);
    }
}

#[test]
fn join_chunk_keeps_its_records_after_one_finalization_of_over_a_period() {
    // In the first sequence, only the source has the block roots of slots 8,161 to 8,191.
    for slots in [[8100, 8160, 24_600], [8100, 8210, 24_600]] {
        let options = HistoryOptions { payload_retention: Retention::Forced(0) };
        let mut store = CHAIN.open_store(Arc::default(), options);
        for slot in slots {
            CHAIN.archive(&mut store, 8100, slot).unwrap();
        }
        CHAIN.check_record(&store.get_reader(), 8110, 24_600);
    }
}

#[test]
fn stall_of_over_a_period_after_a_join_loses_no_payload() {
    let options = KEEP_ALL;
    let mut store = CHAIN.open_store(Arc::default(), options);
    assert!(CHAIN.archive(&mut store, 64, 16_383).unwrap() > 700);
    let reader = store.get_reader();
    for request in reader.get_coverage().get_missing_records() {
        fetch_chunk(&mut store, &HOLDER, request.index).unwrap();
    }
    store.commit().unwrap();
    for slot in 64..1450 {
        assert!(reader.get_payload(slot).ok() == HOLDER.get_payload(slot).ok(), "slot {slot}");
    }
}

#[test]
fn finality_deletes_only_the_payloads_that_it_excludes() {
    let mut store = CHAIN.open_store(Arc::default(), KEEP_ALL);
    linking::FORK.put_payloads(&store, 600..=700).unwrap();
    CHAIN.put_payloads(&store, 0..=700).unwrap();
    CHAIN.archive(&mut store, 0, 640).unwrap();
    let get_keys =
        |chain: &'static TestChain| chain.blocks.iter().map(|it| (it.header.slot, it.root));
    let mut expected_keys = Vec::from_iter(
        (get_keys(&CHAIN)
            .filter(|(slot, _)| *slot >= 640 || CHAIN.is_payload_included(*slot) == Some(true)))
        .chain(get_keys(&linking::FORK).filter(|(slot, _)| *slot >= 640))
        .filter(|(slot, _)| *slot <= 700),
    );
    expected_keys.sort();
    assert_eq!(store.get_payload_store().list(0..LAST_SLOT).unwrap(), expected_keys);
}

#[test]
fn failed_commits_leave_no_payloads_on_disk() {
    const NAME: &str = "payloads-0000000000.data";
    let get_length = |disk: &MemoryDisk| disk.open_file(NAME).unwrap().get_length().unwrap();
    let expected_length = get_length(&CHAIN.create_holder(700).1);
    for copy_disk in [MemoryDisk::copy_written, MemoryDisk::copy_synced] {
        let mut disk = CHAIN.create_holder(64).1;
        for _ in 0..4 {
            let mut store = CHAIN.open_store(disk.clone(), KEEP_ALL);
            disk.fail_after(100);
            CHAIN.archive(&mut store, 64, 700).unwrap_err();
            disk = Arc::new(copy_disk(&disk));
        }
        let mut store = CHAIN.open_store(disk.clone(), KEEP_ALL);
        CHAIN.archive(&mut store, 64, 700).unwrap();
        let length = get_length(&disk);
        assert!(length < expected_length + 4096, "{length} bytes for {expected_length}");
        for slot in 0..700 {
            assert_eq!(store.get_reader().get_payload(slot).ok(), HOLDER.get_payload(slot).ok());
        }
    }
}

#[test]
fn stall_of_over_a_period_after_a_rejoin_keeps_verified_slots() {
    let options = HistoryOptions { payload_retention: Retention::Forced(0) };
    let mut store = CHAIN.open_store(CHAIN.create_holder(320).1, options);
    store.set_anchor(CHAIN.get_anchor(640)).unwrap();
    let reader = store.get_reader();
    assert_eq!(reader.get_coverage().get_verified_ranges(), [0..=319]);
    CHAIN.archive(&mut store, 640, 16_383).unwrap();
    assert_eq!(reader.get_coverage().get_verified_ranges()[0], 0..=319);
    CHAIN.check_verified_ranges(&reader, 97);
}

fn apply_retention(disk: &Arc<MemoryDisk>, requested: Option<Retention>) -> HistoryOptions {
    let genesis_root = CHAIN.builder.get_config().genesis_block_root;
    let payload_retention = RetentionOptions { payload_retention: requested, ..Default::default() }
        .apply(disk.clone(), genesis_root, 1)
        .unwrap();
    HistoryOptions { payload_retention }
}

#[test]
fn default_retention_keeps_every_payload_of_a_follower() {
    let disk = CHAIN.create_holder(700).1;
    let mut store = CHAIN.open_store(disk.clone(), apply_retention(&disk, None));
    CHAIN.archive(&mut store, 700, LAST_SLOT).unwrap();
    let reader = CHAIN.open_store(disk.clone(), apply_retention(&disk, None)).get_reader();
    assert_eq!(reader.get_coverage().get_payload_ranges(), [0..=LAST_SLOT - 1]);
    for slot in (0..1450).chain(8000..8500) {
        assert_eq!(reader.get_payload(slot).ok(), HOLDER.get_payload(slot).ok(), "slot {slot}");
    }
}

#[test]
fn default_joiner_completes_beside_peers_without_old_payloads() {
    let options = HistoryOptions { payload_retention: Retention::Forced(8192) };
    let mut peer = CHAIN.open_store(Arc::default(), options);
    CHAIN.archive(&mut peer, 0, 16_383).unwrap();
    let mut joiner = CHAIN.open_store(Arc::default(), HistoryOptions::default());
    joiner.set_anchor(CHAIN.get_anchor(16_383)).unwrap();
    backfill(&mut joiner, &peer.get_reader()).unwrap();
    let reader = joiner.get_reader();
    assert!(reader.get_coverage().is_complete() && reader.get_payload(8200).is_ok());
    assert!(matches!(reader.get_payload(1), Err(HistoryError::Pruned)));
}

#[test]
fn only_an_explicit_option_changes_the_stored_retention() {
    let disk = CHAIN.create_holder(16_383).1;
    for retention in [Retention::All, Retention::Forced(16_000)] {
        for requested in [Some(retention), None] {
            let options = apply_retention(&disk, requested);
            assert_eq!(options.payload_retention, retention);
            assert!(CHAIN.open_store(disk.clone(), options).get_reader().get_payload(400).is_ok());
        }
    }
    disk.open_file("retention").unwrap().write_at(58, b"0").unwrap();
    disk.open_file("retention").unwrap().write_at(57, b"0").unwrap();
    assert_eq!(apply_retention(&disk, None).payload_retention, Retention::Forced(16_000));
}

#[test]
fn lower_retention_deletes_payloads_before_its_first_write() {
    let (disk, retention) = (CHAIN.create_holder(8500).1, Some(Retention::Forced(100)));
    let update = ShareUpdate {
        default_share: Some(Default::default()),
        staker: None,
        first_archived_slot: None,
        served_epoch_count: 2048,
    };
    CHAIN.open_store(disk.clone(), apply_retention(&disk, None)).update_share(update).unwrap();
    // Reading the anchor syncs its two files, which needs no space.
    disk.fail_after(2);
    let genesis_root = CHAIN.builder.get_config().genesis_block_root;
    RetentionOptions { payload_retention: retention, ..Default::default() }
        .apply(disk.clone(), genesis_root, 1)
        .unwrap_err();
    let names = disk.list_files().unwrap().into_iter().filter(|it| it.starts_with("payloads-"));
    let expected =
        [8192, 8448].map(|slot| ["data", "index"].map(|it| format!("payloads-{slot:010}.{it}")));
    assert!(names.eq(expected.concat()));
    disk.fail_after(u64::MAX);
    let reader = CHAIN.open_store(disk.clone(), apply_retention(&disk, retention)).get_reader();
    assert!(reader.get_coverage().is_complete());
    assert_eq!(reader.0.invalidated_count.load(std::sync::atomic::Ordering::Relaxed), 0);
}

#[test]
fn joiner_proves_against_a_checkpoint_before_its_join() {
    let disk = Arc::<MemoryDisk>::default();
    let mut store =
        CHAIN.open_store(disk.clone(), apply_retention(&disk, Some(Retention::Forced(0))));
    store.set_anchor(CHAIN.get_anchor(16_383)).unwrap();
    backfill(&mut store, &HOLDER).unwrap();
    CHAIN.check_record(&store.get_reader(), 8200, 8224);
}
