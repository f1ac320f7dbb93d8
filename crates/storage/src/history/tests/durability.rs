//! Power loss, failed writes and damaged files.

use std::sync::atomic::{AtomicBool, Ordering};

use super::*;

fn iter_verified_slots(coverage: &HistoryCoverage) -> impl Iterator<Item = Slot> + '_ {
    coverage.get_verified_ranges().iter().cloned().flatten()
}

#[test]
fn crash_at_any_write_keeps_all_that_was_reported() {
    let options = HistoryOptions { payload_retention: Retention::Forced(6) };
    let peer = CHAIN.create_holder(8180).0.get_reader();
    // A joiner backfills, then archives across a period boundary and prunes payloads.
    let run = |store: &mut HistoryStore| {
        store.set_anchor(CHAIN.get_anchor(8180))?;
        if store.get_anchor().unwrap().get_slot() == 8180 {
            backfill(store, &peer)?;
        }
        CHAIN.archive(store, 8180, 8188)?;
        CHAIN.archive(store, 8180, 8210).map(drop)
    };
    for write_count in 0.. {
        let disk = Arc::<MemoryDisk>::default();
        let mut store = CHAIN.open_store(disk.clone(), options);
        disk.fail_after(write_count);
        let result = run(&mut store);
        let reported = store.get_reader().get_coverage();
        disk.fail_after(u64::MAX);
        // A power loss drops the unsynced writes; a kill keeps them.
        for disk in [Arc::new(disk.copy_synced()), disk] {
            let mut store = CHAIN.open_store(disk.clone(), options);
            let (reader, recovered) = (store.get_reader(), store.get_reader().get_coverage());
            assert!(
                iter_verified_slots(&reported).all(|slot| recovered.is_verified(slot)),
                "write {write_count}"
            );
            let durable =
                CHAIN.open_store(Arc::new(disk.copy_synced()), options).get_reader().get_coverage();
            assert_eq!(durable.get_verified_ranges(), recovered.get_verified_ranges());
            CHAIN.check_verified_ranges(&reader, 31);
            run(&mut store).unwrap();
            backfill(&mut store, &HOLDER).unwrap();
            assert!(reader.get_coverage().is_complete(), "write {write_count}");
            assert_eq!(audit_history(disk).unwrap().failed_count, 0, "write {write_count}");
            assert_eq!(
                reader.0.invalidated_count.load(Ordering::Relaxed),
                0,
                "write {write_count}"
            );
        }
        if result.is_ok() {
            assert!(write_count > 50);
            break;
        }
    }
}

#[test]
fn commit_after_a_failed_sync_reports_nothing() {
    let disk = Arc::<MemoryDisk>::default();
    let mut store = CHAIN.open_store(disk.clone(), KEEP_ALL);
    store.set_anchor(CHAIN.get_anchor(700)).unwrap();
    fetch_chunk(&mut store, &HOLDER, 0).unwrap();
    disk.fail_after(0);
    assert!(store.commit().is_err());
    disk.fail_after(u64::MAX);
    assert!(store.commit().is_err());
    assert_eq!(store.get_reader().get_coverage().get_verified_ranges(), []);
}

/// Reads everything up to `anchor_slot`, and requires each answer to be right or unavailable.
fn read_all_history(reader: &HistoryReader, expected: &HistoryReader, anchor_slot: Slot) {
    fn check_result<T: PartialEq>(
        result: Result<T, HistoryError>,
        expected: Result<T, HistoryError>,
    ) {
        match result {
            Ok(value) => assert!(value == expected.unwrap()),
            Err(HistoryError::NotYetVerified | HistoryError::NotHeld) => {}
            Err(error) => {
                assert_eq!(Some(error.to_string()), expected.err().map(|error| error.to_string()))
            }
        }
    }
    let anchor = CHAIN.get_anchor(anchor_slot);
    for slot in 0..anchor_slot {
        let trusted_root = Some(anchor.get_data().root);
        check_result(
            reader.get_record(slot, trusted_root),
            expected.get_record(slot, trusted_root),
        );
        check_result(reader.get_payload(slot), expected.get_payload(slot));
    }
    for request in (0..).map_while(|index| anchor.get_chunk_request(index)) {
        check_result(reader.read_chunk_response(request), expected.read_chunk_response(request));
        check_result(
            reader.read_records_response(request),
            expected.read_records_response(request),
        );
    }
    check_result(reader.get_update(0), expected.get_update(0));
    reader.scrub(Slot::MAX, usize::MAX).unwrap();
}

#[test]
fn damage_to_any_file_is_never_served_and_is_fetched_again() {
    check_damage_to_each_file(MemoryDisk::copy_written);
}

#[test]
fn damage_to_any_file_after_a_power_loss_is_never_served_and_is_fetched_again() {
    check_damage_to_each_file(MemoryDisk::copy_synced);
}

fn check_damage_to_each_file(copy_disk: fn(&MemoryDisk) -> MemoryDisk) {
    const ANCHOR_SLOT: Slot = 270;
    let (holder, intact_disk) = CHAIN.create_holder(ANCHOR_SLOT);
    let (peer, intact_disk) = (holder.get_reader(), copy_disk(&intact_disk));
    for name in intact_disk.list_files().unwrap() {
        let length = intact_disk.open_file(&name).unwrap().get_length().unwrap();
        let offsets = [0, 16, length / 3, length * 9 / 10, length.saturating_sub(1)];
        let offsets = offsets.into_iter().filter(|offset| *offset < length);
        for (offset, is_truncated) in offsets.flat_map(|offset| [(offset, false), (offset, true)]) {
            let disk = Arc::new(intact_disk.copy_synced());
            let (file, mut byte) = (disk.open_file(&name).unwrap(), [0]);
            file.read_at(offset, &mut byte).unwrap();
            file.write_at(offset, &[byte[0] ^ 4]).unwrap();
            file.set_length(if is_truncated { offset } else { length }).unwrap();

            let mut store = CHAIN.open_store(disk.clone(), KEEP_ALL);
            store.set_anchor(CHAIN.get_anchor(ANCHOR_SLOT)).unwrap();
            let reader = store.get_reader();
            read_all_history(&reader, &peer, ANCHOR_SLOT);
            let context = format!("{name} at {offset}, truncated: {is_truncated}");
            if name.starts_with("data-") || name == "records" {
                assert_ne!(reader.0.invalidated_count.load(Ordering::Relaxed), 0, "{context}");
            }
            // Only this file has nothing but blocks, which the node cannot rebuild.
            if name == "data-0" {
                assert!(!reader.get_coverage().is_complete(), "{context}");
            }
            backfill(&mut store, &peer).unwrap();
            read_all_history(&reader, &peer, ANCHOR_SLOT);
            backfill(&mut store, &peer).unwrap();
            assert!(reader.get_coverage().is_complete(), "{context}");
            assert_eq!(audit_history(disk).unwrap().failed_count, 0, "{context}");
        }
    }
}

#[test]
fn unreadable_data_is_invalidated_and_stored_elsewhere() {
    check_bad_block_in_each_file(MemoryDisk::copy_written);
}

#[test]
fn unreadable_data_after_a_power_loss_is_invalidated_and_stored_elsewhere() {
    check_bad_block_in_each_file(MemoryDisk::copy_synced);
}

fn check_bad_block_in_each_file(copy_disk: fn(&MemoryDisk) -> MemoryDisk) {
    const ANCHOR_SLOT: Slot = 270;
    let (holder, intact_disk) = CHAIN.create_holder(ANCHOR_SLOT);
    let (peer, intact_disk) = (holder.get_reader(), copy_disk(&intact_disk));
    let names = intact_disk.list_files().unwrap();
    for (name, is_at_end) in names.iter().flat_map(|name| [(name, false), (name, true)]) {
        let disk = Arc::new(intact_disk.copy_synced());
        let length = disk.open_file(name).unwrap().get_length().unwrap();
        disk.make_unreadable(name, if is_at_end { length.saturating_sub(1) } else { 0 });
        // The replacements arrive after a restart, which forgets why their space is free.
        for is_peer_available in [false, true] {
            let mut store = CHAIN.open_store(disk.clone(), KEEP_ALL);
            store.set_anchor(CHAIN.get_anchor(ANCHOR_SLOT)).expect(name);
            read_all_history(&store.get_reader(), &peer, ANCHOR_SLOT);
            store.commit().expect(name);
            if is_peer_available {
                backfill(&mut store, &peer).expect(name);
                assert!(store.get_reader().get_coverage().is_complete(), "{name}");
            }
        }
        assert_eq!(audit_history(disk).unwrap().failed_count, 0, "{name}");
    }
}

#[test]
fn damage_to_a_payload_file_loses_only_the_payloads_that_it_covers() {
    let intact_disk = CHAIN.create_holder(600).1;
    for (name, is_truncated) in
        [("payloads-0000000000.data", false), ("payloads-0000000512.data", true)]
    {
        let disk = Arc::new(intact_disk.copy_synced());
        let length = disk.open_file(name).unwrap().get_length().unwrap();
        match is_truncated {
            true => disk.open_file(name).unwrap().set_length(length - 1000).unwrap(),
            false => disk.make_unreadable(name, length / 2),
        }
        // One disk block has at most 20 of these payloads.
        let failed_counts = [(); 2].map(|()| audit_history(disk.clone()).unwrap().failed_count);
        assert!(matches!(failed_counts, [1..=20, 0]), "{failed_counts:?}");
        let reader = CHAIN.open_store(disk.clone(), KEEP_ALL).get_reader();
        let is_lost =
            |slot: &Slot| reader.get_payload(*slot).ok() != HOLDER.get_payload(*slot).ok();
        let lost_count = (0..600).filter(is_lost).count() as u64;
        // The truncation also covers the payload of the anchor's block.
        assert_eq!(lost_count + u64::from(is_truncated), failed_counts[0]);
        let mut store = CHAIN.open_store(Arc::new(disk.copy_synced()), HistoryOptions::default());
        store.set_anchor(CHAIN.get_anchor(8500)).unwrap();
        backfill(&mut store, &HOLDER).unwrap();
        assert_eq!(store.get_reader().get_coverage().get_payload_ranges(), [0..=8499]);
    }
}

#[test]
fn audit_counts_every_item_and_invalidates_a_damaged_one() {
    let (_, disk) = CHAIN.create_holder(LAST_SLOT);
    let report = audit_history(disk.clone()).unwrap();
    // The payload of the anchor's block is stored too.
    let included_count =
        CHAIN.blocks.iter().filter(|block| block.parent_status == PayloadStatus::Full).count();
    assert_eq!(
        (report.chunk_count, report.period_count, report.payload_count),
        (161, 6, included_count as u64 + 1)
    );
    assert_eq!((report.failed_count, report.unchecked_count), (0, 0));

    disk.open_file("data-0").unwrap().write_at(100_000, b"damaged").unwrap();
    assert_eq!(audit_history(disk.clone()).unwrap().failed_count, 1);
    let coverage = CHAIN.open_store(disk, KEEP_ALL).get_reader().get_coverage();
    assert_eq!(coverage.get_verified_ranges(), [0..=LAST_SLOT - 1]);
    assert_eq!((coverage.get_chunk_slot_count(0), coverage.get_missing_blocks().len()), (0, 1));
    assert!(audit_history(Arc::new(MemoryDisk::default())).is_err());
}

#[test]
fn replacement_reuses_the_space_of_an_invalidated_chunk() {
    let (mut store, disk) = CHAIN.create_holder(1450);
    let file = disk.open_file("data-0").unwrap();
    let intact_length = file.get_length().unwrap();
    for is_reopened in [false, true] {
        for offset in [100, intact_length / 2] {
            file.write_at(offset, b"damaged").unwrap();
        }
        let reader = store.get_reader();
        let requests = (0..).map_while(|index| CHAIN.get_anchor(1450).get_chunk_request(index));
        requests.for_each(|request| drop(reader.read_chunk_response(request)));
        assert_eq!(reader.get_coverage().get_missing_blocks().len(), 2);
        if is_reopened {
            store.commit().unwrap();
            store = CHAIN.open_store(disk.clone(), KEEP_ALL);
            store.set_anchor(CHAIN.get_anchor(1450)).unwrap();
        }
        backfill(&mut store, &HOLDER).unwrap();
        assert!(store.get_reader().get_coverage().is_complete());
        assert_eq!(file.get_length().unwrap(), intact_length);
    }
    assert_eq!(audit_history(disk).unwrap().failed_count, 0);
}

#[test]
fn another_network_is_refused_and_an_older_anchor_is_ignored() {
    let (mut store, disk) = CHAIN.create_holder(700);
    store.set_anchor(CHAIN.get_anchor(100)).unwrap();
    assert_eq!(CHAIN.archive(&mut store, 0, 200).unwrap(), 200);
    assert_eq!(store.get_reader().get_coverage().get_verified_ranges(), [0..=699]);

    disk.fail_after(0);
    let result = HistoryStore::open(disk, Root::repeat_byte(1), KEEP_ALL);
    assert!(matches!(result, Err(StorageError::WrongNetwork { .. })));
}

#[test]
fn readers_get_proven_answers_while_the_anchor_advances() {
    let (mut store, _) = CHAIN.create_holder(8100);
    let (reader, is_done) = (store.get_reader(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                let coverage = reader.get_coverage();
                assert!(coverage.is_complete());
                let slot = coverage.get_anchor_slot() - 1;
                let record = reader.get_record(slot, None).unwrap();
                record.verify(slot, CHAIN.get_root_at(record.trusted_header.slot)).unwrap();
            }
        });
        let result = (8100..8500)
            .step_by(16)
            .try_fold(8100, |first_slot, slot| CHAIN.archive(&mut store, first_slot, slot));
        is_done.store(true, Ordering::Relaxed);
        result.unwrap();
    });
}

fn flip_bit(disk: &MemoryDisk, name: &str, offset: u64) {
    let (file, mut byte) = (disk.open_file(name).unwrap(), [0]);
    file.read_at(offset, &mut byte).unwrap();
    file.write_at(offset, &[byte[0] ^ 1]).unwrap();
}

#[test]
fn damage_to_one_metadata_copy_loses_nothing_and_fails_one_audit() {
    let (mut store, intact_disk) = CHAIN.create_holder(300);
    CHAIN.archive(&mut store, 300, 700).unwrap();
    let last_record_offset = read_file(&intact_disk, "manifest-1").len() as u64 - 4096;
    for (name, offset) in [
        ("anchor-0", 100),
        ("anchor-1", 100),
        ("manifest-0", 100),
        ("manifest-1", last_record_offset),
    ] {
        let disk = Arc::new(intact_disk.copy_synced());
        flip_bit(&disk, name, offset);
        for expected_count in [1, 0] {
            let report = audit_history(disk.clone()).unwrap();
            assert_eq!(report.coverage.get_payload_ranges(), [0..=699], "{name} at {offset}");
            assert_eq!(report.failed_count, expected_count, "{name} at {offset}");
        }
    }
}

#[test]
fn audit_fails_without_a_manifest() {
    let (_, intact_disk) = CHAIN.create_holder(8300);
    let faults: [fn(&MemoryDisk, &str); 4] = [
        |disk, name| disk.remove_file(name).unwrap(),
        |disk, name| disk.open_file(name).unwrap().set_length(0).unwrap(),
        |disk, name| disk.open_file(name).unwrap().set_length(8192).unwrap(),
        |disk, name| flip_bit(disk, name, 100),
    ];
    for (index, apply_fault) in faults.iter().enumerate() {
        let disk = Arc::new(intact_disk.copy_synced());
        ["manifest-0", "manifest-1"].into_iter().for_each(|name| apply_fault(&disk, name));
        assert_ne!(audit_history(disk).unwrap().failed_count, 0, "fault {index}");
    }
}

#[test]
fn damage_to_both_manifest_copies_in_different_periods_loses_nothing() {
    let disk = CHAIN.create_holder(8300).1;
    flip_bit(&disk, "manifest-0", 100);
    flip_bit(&disk, "manifest-1", read_file(&disk, "manifest-1").len() as u64 - 4096);
    let intact_disk = disk.copy_written();
    for write_count in 0.. {
        let disk = Arc::new(intact_disk.copy_synced());
        disk.fail_after(write_count);
        let result = HistoryStore::open(
            disk.clone(),
            CHAIN.builder.get_config().genesis_block_root,
            KEEP_ALL,
        );
        for disk in [disk.copy_synced(), disk.copy_written()] {
            let coverage = CHAIN.open_store(Arc::new(disk), KEEP_ALL).get_reader().get_coverage();
            assert!(coverage.is_complete(), "write {write_count}");
        }
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn manifest_is_compacted_and_a_period_has_no_size_limit() {
    let disk = Arc::<MemoryDisk>::default();
    let mut store = CHAIN.open_store(disk.clone(), KEEP_ALL);
    // Each of these joins adds a part.
    let slots =
        Vec::from_iter((4..640).step_by(6).filter(|it| CHAIN.is_payload_included(*it).is_some()));
    for slot in &slots {
        CHAIN.archive(&mut store, *slot, *slot).unwrap();
    }
    let coverage = CHAIN.open_store(disk.clone(), KEEP_ALL).get_reader().get_coverage();
    assert_eq!(coverage.iter_parts(0).count(), slots.len());
    assert!(cassowary_types::Encode::ssz_bytes_len(&*coverage.manifests[0]) > 32 * 1024);
    assert!(read_file(&disk, "manifest-0").len() < 1200 * 1024);
}

#[test]
fn audit_does_not_report_damage_before_the_first_anchor() {
    let disk = Arc::<MemoryDisk>::default();
    CHAIN.open_store(disk.clone(), KEEP_ALL);
    let message = audit_history(disk).unwrap_err().to_string();
    assert!(message.contains("holds no history") && !message.contains("damaged"), "{message}");
}
