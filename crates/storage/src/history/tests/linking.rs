//! An anchor that moves further than its `block_roots` reach, on the same chain or to another.

use cassowary_types::{Checkpoint, TreeHash};

use super::*;

/// Shares only genesis with `CHAIN`, and has its blocks in the same slots up to 700.
pub static FORK: LazyLock<TestChain> = LazyLock::new(|| {
    let slots = CHAIN.blocks.iter().map(|block| block.header.slot).take_while(|slot| *slot <= 700);
    TestChain::build(slots.chain([9000]), Root::repeat_byte(1))
});

/// Requires that every reported slot has a record that verifies against the anchor.
fn check_default_records(reader: &HistoryReader) {
    for range in reader.get_coverage().get_verified_ranges() {
        let slots = range.clone().filter(|slot| slot % 61 == 0 || slot % 256 == 255);
        for slot in slots.chain([*range.end()]) {
            let record = reader
                .get_record(slot, None)
                .unwrap_or_else(|error| panic!("slot {slot}: {error}"));
            record
                .verify(slot, CHAIN.get_root_at(reader.get_coverage().get_anchor_slot()))
                .unwrap();
            assert_eq!(record.payload_included, CHAIN.is_payload_included(slot));
        }
    }
}

/// Requires that each answer about the slots of `FORK` is that of `CHAIN`, or is refused.
fn check_no_fork_answer(reader: &HistoryReader) {
    fn check_result<T: PartialEq>(
        result: Result<T, HistoryError>,
        expected: Result<T, HistoryError>,
    ) {
        assert!(result.is_err() || result.ok() == expected.ok(), "an answer is of another chain");
    }
    check_default_records(reader);
    let anchor = CHAIN.get_anchor(LAST_SLOT);
    for slot in 1..=700 {
        check_result(reader.get_signed_header(slot), HOLDER.get_signed_header(slot));
        check_result(reader.get_payload(slot), HOLDER.get_payload(slot));
        let request = PayloadRequest { slots: vec![slot] };
        check_result(
            reader.read_payload_response(&request),
            HOLDER.read_payload_response(&request),
        );
    }
    for request in (0..3).filter_map(|index| anchor.get_chunk_request(index)) {
        check_result(reader.read_chunk_response(request), HOLDER.read_chunk_response(request));
    }
    check_result(reader.get_update(0), HOLDER.get_update(0));
    let request = FORK.get_anchor(700).get_period_request(0).unwrap();
    check_result(reader.read_period_response(request), HOLDER.read_period_response(request));
    for root in [64, 700].map(|slot| FORK.get_root_at(slot)) {
        assert!(reader.get_bootstrap(root).is_err() && reader.find_block_slot(root).is_err());
        assert!(reader.get_record(5, Some(root)).is_err());
    }
}

/// Requires that backfill replaces all that `store` has of `FORK`.
fn check_fork_is_replaced(mut store: HistoryStore, disk: Arc<MemoryDisk>) {
    let reader = store.get_reader();
    check_no_fork_answer(&reader);
    for index in [3, 2, 0, 1] {
        fetch_chunk(&mut store, &HOLDER, index).unwrap();
        store.commit().unwrap();
        check_no_fork_answer(&reader);
    }
    backfill(&mut store, &HOLDER).unwrap();
    assert!(reader.get_coverage().is_complete());
    for slot in 1..=700 {
        assert_eq!(
            reader.get_signed_header(slot).ok(),
            HOLDER.get_signed_header(slot).ok(),
            "slot {slot}"
        );
        assert_eq!(reader.get_payload(slot).ok(), HOLDER.get_payload(slot).ok(), "slot {slot}");
    }
    let report = audit_history(disk).unwrap();
    assert_eq!((report.failed_count, report.unchecked_count), (0, 0));
}

/// Fetches all chunks, and checks the records after each one near the earlier anchors at `slots`.
fn check_each_step_of_backfill(mut store: HistoryStore, slots: &[Slot]) {
    for request in store.get_reader().get_coverage().get_missing_records().into_iter().rev() {
        fetch_chunk(&mut store, &HOLDER, request.index).unwrap();
        if slots.iter().any(|slot| request.index.abs_diff(slot / 256) <= 1) {
            store.commit().unwrap();
            check_default_records(&store.get_reader());
        }
    }
    store.commit().unwrap();
    CHAIN.check_verified_ranges(&store.get_reader(), 97);
    let coverage = store.get_reader().get_coverage();
    for index in 0..coverage.get_anchor_slot() / 256 {
        assert_eq!(coverage.get_entry(index).unwrap().roots, manifest::ItemState::Absent);
    }
}

#[test]
fn fork_is_not_served_under_a_distant_anchor_of_another_chain() {
    let (mut store, disk) = FORK.create_holder(700);
    let reader = store.get_reader();
    // These reads fill the caches.
    for slot in [5, 300, 600] {
        reader.get_record(slot, None).unwrap();
        reader.get_bootstrap(FORK.get_root_at(64)).unwrap();
    }
    store.set_anchor(CHAIN.get_anchor(LAST_SLOT)).unwrap();
    assert_eq!(reader.get_coverage().get_verified_ranges(), []);
    check_no_fork_answer(&CHAIN.open_store(Arc::new(disk.copy_synced()), KEEP_ALL).get_reader());
    check_fork_is_replaced(store, disk);
}

#[test]
fn replaced_fork_leaves_no_payload_listed() {
    let (mut store, _) = FORK.create_holder(700);
    store.set_anchor(CHAIN.get_anchor(LAST_SLOT)).unwrap();
    (0..3).for_each(|index| fetch_chunk(&mut store, &HOLDER, index).unwrap());
    store.commit().unwrap();
    let coverage = store.get_reader().get_coverage();
    assert!((1..700).all(|slot| !coverage.has_payload(slot)));
}

#[test]
fn directory_that_mixes_two_chains_serves_only_that_of_its_anchor() {
    let (real_disk, fork_disk) = (CHAIN.create_holder(LAST_SLOT).1, FORK.create_holder(700).1);
    // The chunks of the fork under the real anchor, and its payloads under the real chunks.
    for (source, target, prefix) in
        [(&real_disk, &fork_disk, "anchor-"), (&fork_disk, &real_disk, "payloads-")]
    {
        let disk = Arc::new(target.copy_synced());
        copy_files(source, &disk, prefix);
        let mut store = CHAIN.open_store(disk.clone(), KEEP_ALL);
        check_no_fork_answer(&store.get_reader());
        store.set_anchor(CHAIN.get_anchor(LAST_SLOT)).unwrap();
        check_fork_is_replaced(store, disk);
    }
}

#[test]
fn audit_invalidates_a_chunk_that_a_real_branch_contradicts() {
    let (mut store, disk) = FORK.create_holder(700);
    store.set_anchor(CHAIN.get_anchor(LAST_SLOT)).unwrap();
    fetch_chunk(&mut store, &HOLDER, 1).unwrap();
    store.commit().unwrap();
    // The records and the blocks of chunk 0.
    assert_eq!(audit_history(disk).unwrap().failed_count, 2);
}

#[test]
fn join_chunk_of_another_chain_is_not_served() {
    let (fork_disk, options) = (Arc::<MemoryDisk>::default(), KEEP_ALL);
    let mut store = FORK.open_store(fork_disk, options);
    FORK.archive(&mut store, 100, 300).unwrap();
    let reader = store.get_reader();
    assert_eq!(reader.get_blocks(101).unwrap()[0], *FORK.get_block_at(101).unwrap().block);
    store.set_anchor(CHAIN.get_anchor(LAST_SLOT)).unwrap();
    fetch_chunk(&mut store, &HOLDER, 1).unwrap();
    store.commit().unwrap();
    assert!([101, 255].iter().all(|slot| reader.get_blocks(*slot).is_err()));
}

#[test]
fn older_anchor_that_a_chunk_contradicts_is_refused() {
    let (mut store, _) = CHAIN.create_holder(LAST_SLOT);
    let result = store.set_anchor(FORK.get_anchor(700));
    assert!(matches!(result, Err(StorageError::ConflictingHistory { .. })));
}

#[test]
fn nothing_is_served_under_an_older_anchor_that_cannot_be_compared() {
    let mut store = CHAIN.create_joiner(LAST_SLOT);
    fetch_chunk(&mut store, &HOLDER, 1).unwrap();
    let reader = store.get_reader();
    store.set_anchor(FORK.get_anchor(700)).unwrap();
    assert!(matches!(reader.get_header(300), Err(HistoryError::NotYetVerified)));
    assert_eq!(reader.get_coverage().get_verified_ranges(), []);
    // Genesis, the stored chunk and `block_roots` each prove an ancestor.
    for slot in [0, 300, 33_000] {
        store.set_anchor(CHAIN.get_anchor(slot)).unwrap();
        CHAIN.check_record(&reader, 300, LAST_SLOT);
    }
}

#[test]
fn nothing_is_served_while_a_distant_checkpoint_is_expected() {
    let (mut store, _) = CHAIN.create_holder(700);
    let reader = store.get_reader();
    store.expect_checkpoint(Checkpoint { epoch: 262, root: CHAIN.get_root_at(262 * 32) });
    assert!(reader.get_record(5, None).is_ok());
    store.expect_checkpoint(Checkpoint { epoch: 1025, root: CHAIN.get_root_at(1025 * 32) });
    assert!(matches!(reader.get_header(5), Err(HistoryError::NotYetVerified)));
    assert_eq!(reader.get_coverage().get_verified_ranges(), []);
}

/// The node has the same inputs in both runs, up to the bytes of blocks that it cannot compare with the anchor.
#[test]
fn unfinished_period_is_not_served_under_a_distant_anchor_without_a_link() {
    for chain in [&CHAIN, &FORK] {
        let (mut store, _) = chain.create_holder(700);
        store.set_anchor(CHAIN.get_anchor(LAST_SLOT)).unwrap();
        assert_eq!(store.get_reader().get_coverage().get_verified_ranges(), []);
    }
}

#[test]
fn one_branch_verifies_real_history_again_after_any_anchor_jump() {
    // A partial chunk, a whole one, one that leaves `block_roots` later, and repeated jumps.
    for slots in
        [&[700, 33_000][..], &[255, 16_383], &[700, 8400, 16_310], &[8300, 16_383, LAST_SLOT]]
    {
        // The payload of the anchor's block would need the chunk of its child too.
        let disk = Arc::<MemoryDisk>::default();
        let mut holder = CHAIN.open_store(disk.clone(), KEEP_ALL);
        CHAIN.put_payloads(&holder, 0..=slots[0] - 1).unwrap();
        holder
            .archive(CHAIN.get_anchor(slots[0]), &TestSource { chain: &CHAIN, first_slot: 0 })
            .unwrap();
        let reported = holder.get_reader().get_coverage();
        let options = KEEP_ALL;
        let mut store = CHAIN.open_store(disk.clone(), options);
        for slot in &slots[1..] {
            store.set_anchor(CHAIN.get_anchor(*slot)).unwrap();
            check_default_records(&store.get_reader());
            let (missing, index) =
                (store.get_reader().get_coverage().get_missing_records(), slots[0] / 256);
            if missing.iter().any(|request| request.index == index) {
                fetch_chunk(&mut store, &HOLDER, index).unwrap();
                store.commit().unwrap();
            }
            let reader = CHAIN.open_store(Arc::new(disk.copy_synced()), options).get_reader();
            let coverage = reader.get_coverage();
            assert!(coverage.get_missing_records().iter().all(|it| it.index > index), "{slots:?}");
            assert!(coverage.get_missing_payloads().iter().all(|it| it.slots[0] >= slots[0]));
            for slot in 0..slots[0] {
                assert!(coverage.is_verified(slot), "slot {slot} of {slots:?}");
                assert_eq!(coverage.has_payload(slot), reported.has_payload(slot));
            }
            check_default_records(&reader);
        }
        let mut store = CHAIN.open_store(disk.clone(), KEEP_ALL);
        store.set_anchor(CHAIN.get_anchor(slots[slots.len() - 1])).unwrap();
        check_each_step_of_backfill(store, slots);
    }
}

#[test]
fn verified_slots_stay_readable_without_a_peer_after_any_moves_within_block_roots() {
    // The roots after the partial chunk leave `block_roots` at once, in steps, and after its own.
    for slots in [
        &[700, 8400, 16_310, 16_383][..],
        &[100, 200, 8200, 8300, 8320, 8400, 8500, 16_300],
        &[255, 8400, 16_383],
        &[8100, 8150, 16_300, 16_320, 16_383],
    ] {
        let (holder, disk) = CHAIN.create_holder(slots[0]);
        let expected_range = holder.get_reader().get_coverage().get_verified_ranges()[0].clone();
        let options = KEEP_ALL;
        for slot in &slots[1..] {
            let mut store = CHAIN.open_store(disk.clone(), options);
            store.set_anchor(CHAIN.get_anchor(*slot)).unwrap();
            let reopened = CHAIN.open_store(Arc::new(disk.copy_synced()), options);
            for reader in [store.get_reader(), reopened.get_reader()] {
                let ranges = reader.get_coverage().get_verified_ranges().to_vec();
                assert_eq!(ranges, std::slice::from_ref(&expected_range), "{slot} of {slots:?}");
                check_default_records(&reader);
            }
        }
        assert_eq!(audit_history(disk).unwrap().failed_count, 0, "{slots:?}");
    }
}

#[test]
fn verified_slots_stay_readable_after_any_anchor_jump_within_block_roots() {
    for slots in [&[700, 8400, 16_310][..], &[8300, 16_383]] {
        let (mut store, disk) = CHAIN.create_holder(slots[0]);
        let reported = store.get_reader().get_coverage();
        for slot in &slots[1..] {
            store.set_anchor(CHAIN.get_anchor(*slot)).unwrap();
            fetch_chunk(&mut store, &HOLDER, slot / 256).unwrap();
            store.commit().unwrap();
            let reader = CHAIN.open_store(Arc::new(disk.copy_synced()), KEEP_ALL).get_reader();
            assert_eq!(
                reader.get_coverage().get_verified_ranges()[0],
                reported.get_verified_ranges()[0]
            );
            check_default_records(&reader);
        }
        check_each_step_of_backfill(store, slots);
    }
}

#[test]
fn jump_to_the_end_of_block_roots_keeps_every_verified_slot() {
    // In the second case, only the two anchors together have the roots of the stored partial chunk.
    for (slot, new_slot) in [(8300, 16_383), (8150, 16_330)] {
        let (mut store, _) = CHAIN.create_holder(slot);
        let reader = store.get_reader();
        store.set_anchor(CHAIN.get_anchor(new_slot)).unwrap();
        assert!((0..slot).all(|slot| reader.get_coverage().is_verified(slot)), "{slot}");
        check_default_records(&reader);
    }
}

#[test]
fn crash_during_an_anchor_jump_keeps_verified_slots_readable() {
    let options = HistoryOptions { payload_retention: Retention::Forced(0) };
    let (_, intact_disk) = CHAIN.create_holder(8300);
    for write_count in 0.. {
        let disk = Arc::new(intact_disk.copy_synced());
        let mut store = CHAIN.open_store(disk.clone(), options);
        disk.fail_after(write_count);
        let result = CHAIN.archive(&mut store, 8300, 24_600);
        let reader = CHAIN.open_store(Arc::new(disk.copy_synced()), options).get_reader();
        assert!((0..8300).all(|slot| reader.get_coverage().is_verified(slot)), "{write_count}");
        check_default_records(&reader);
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn cached_checkpoint_is_not_reused_under_another_anchor() {
    let trusted_root = CHAIN.get_root_at(32_800);
    let (mut store, _) = CHAIN.create_holder(8300);
    let older_snapshot_coverage = store.get_reader().get_coverage();
    CHAIN.archive(&mut store, 8300, LAST_SLOT).unwrap();
    // A reader whose anchor lacks the checkpoint's summaries must leave nothing for the others.
    let reader = store.get_reader();
    let mut coverage = (*reader.get_coverage()).clone();
    coverage.anchor = older_snapshot_coverage.anchor.clone();
    let snapshot = snapshot::Snapshot { shared: &reader.0, coverage: Arc::new(coverage) };
    drop(snapshot.get_trusted_state(trusted_root));
    let record = reader.get_record(5, Some(trusted_root)).unwrap();
    assert_eq!(record.trusted_header.tree_hash_root(), trusted_root);
    record.verify(5, trusted_root).unwrap();
}
