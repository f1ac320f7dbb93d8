//! Honest holders and joiners with different anchors.

use cassowary_history::{ChunkRequest, VerifyError};
use cassowary_types::constants::CURRENT_SYNC_COMMITTEE_FIELD;
use cassowary_types::merkle::fold_branch;
use cassowary_types::{TreeHash, get_period};

use super::*;

#[test]
fn every_slot_is_proven_against_the_anchor() {
    assert_eq!(HOLDER.get_coverage().get_verified_ranges(), [0..=LAST_SLOT - 1]);
    for start_slot in (0..LAST_SLOT).step_by(199) {
        let records =
            HOLDER.get_records(start_slot, 199.min(LAST_SLOT - start_slot), None).unwrap();
        for (slot, record) in (start_slot..).zip(records) {
            record.verify(slot, CHAIN.get_root_at(LAST_SLOT)).unwrap();
            assert_eq!(record.payload_included, CHAIN.is_payload_included(slot), "slot {slot}");
        }
    }
}

#[test]
fn every_checkpoint_is_a_trusted_root_with_a_bootstrap() {
    let mut checkpoints: Vec<_> =
        (0..=LAST_SLOT).step_by(32).filter_map(|slot| CHAIN.get_block_at(slot)).collect();
    checkpoints.dedup_by_key(|block| block.root);
    for block in checkpoints {
        let trusted_slot = block.header.slot;
        let distances = [1, 2, 33, 255, 256, 257, 8000, 8191, 8192, 8193, 8194, 8448, trusted_slot];
        for slot in distances.into_iter().filter_map(|distance| trusted_slot.checked_sub(distance))
        {
            CHAIN.check_record(&HOLDER, slot, trusted_slot);
        }
        assert_eq!(HOLDER.find_block_slot(block.root).unwrap(), trusted_slot);
        let bootstrap = HOLDER.get_bootstrap(block.root).unwrap();
        let (committee_root, branch) = (
            bootstrap.current_sync_committee.tree_hash_root(),
            &bootstrap.current_sync_committee_branch,
        );
        assert_eq!(bootstrap.header.beacon, block.header);
        assert_eq!(
            fold_branch(committee_root, branch, CURRENT_SYNC_COMMITTEE_FIELD as u64),
            block.header.state_root
        );
    }
}

#[test]
fn blocks_payloads_and_updates_read_back() {
    assert!(!CHAIN.get_block_at(2).unwrap().block.message.body.attester_slashings.is_empty());
    for block in &CHAIN.blocks {
        let slot = block.header.slot;
        assert_eq!(HOLDER.get_block(slot).unwrap(), *block.block);
        assert_eq!(HOLDER.get_header(slot).unwrap(), block.header);
        match (HOLDER.get_payload(slot), CHAIN.is_payload_included(slot)) {
            (Ok(envelope), Some(true)) => assert_eq!(envelope, *block.envelope),
            (Err(HistoryError::NotFound(_)), Some(false))
            | (Err(HistoryError::NotYetVerified), None) => {}
            (result, expected) => panic!("slot {slot}: {result:?}, but included is {expected:?}"),
        }
    }
    assert_eq!(HOLDER.get_blocks(701).unwrap()[0].message.slot, 1400);
    let has_updates =
        (0..=get_period(LAST_SLOT)).map(|period| HOLDER.get_update(period).unwrap().is_some());
    assert!(has_updates.eq([true, true, false, false, true, true]));
}

#[test]
fn errors_name_their_cause() {
    use HistoryError::*;
    let old_root = Some(CHAIN.get_root_at(64));
    assert!(matches!(HOLDER.get_record(LAST_SLOT, None), Err(NotYetVerified)));
    assert!(matches!(HOLDER.get_record(u64::MAX - 1, None), Err(NotYetVerified)));
    assert!(matches!(HOLDER.get_update(u64::MAX), Err(NotYetVerified)));
    assert!(matches!(HOLDER.get_blocks(u64::MAX), Err(NotYetVerified)));
    assert!(matches!(HOLDER.get_record(64, old_root), Err(BadRequest(_))));
    for (start_slot, slot_count) in [(0, 0), (0, 257), (u64::MAX, 2)] {
        assert!(matches!(HOLDER.get_records(start_slot, slot_count, None), Err(BadRequest(_))));
    }
    for (index, slot_count) in [(u64::MAX, 256), (0, 0), (0, 257)] {
        let request = ChunkRequest { index, slot_count, has_branch: false };
        assert!(matches!(HOLDER.read_chunk_response(request), Err(BadRequest(_))));
    }
    for slots in [vec![], vec![3, 3], vec![255, 257]] {
        assert!(matches!(
            HOLDER.read_payload_response(&PayloadRequest { slots }),
            Err(BadRequest(_))
        ));
    }
    assert!(matches!(HOLDER.get_record(1, Some(CHAIN.get_root_at(65))), Err(NotFound(_))));
    assert!(matches!(HOLDER.get_block(96), Err(NotFound(_))));

    let joiner = CHAIN.create_joiner(LAST_SLOT).get_reader();
    assert!(matches!(joiner.get_record(1, None), Err(NotYetVerified)));
    assert!(matches!(joiner.get_record(1, old_root), Err(NotYetVerified)));
    assert!(matches!(joiner.get_block(96), Err(NotYetVerified)));
    assert!(matches!(joiner.get_update(0), Err(NotYetVerified)));
    assert!(joiner.get_bootstrap(CHAIN.get_root_at(LAST_SLOT)).is_ok());
}

#[test]
fn block_is_verified_only_with_its_child() {
    let mut joiner = CHAIN.create_joiner(LAST_SLOT);
    let reader = joiner.get_reader();
    let mut fetch = |index| {
        fetch_chunk(&mut joiner, &HOLDER, index).unwrap();
        joiner.commit().unwrap();
        CHAIN.check_verified_ranges(&reader, 1);
        reader.get_coverage().get_verified_ranges().to_vec()
    };
    assert_eq!(fetch(0), [0..=254]);
    assert!(matches!(reader.get_record(255, None), Err(HistoryError::NotYetVerified)));
    assert_eq!(fetch(2), [0..=254, 512..=699, 701..=767]);
    assert_eq!(fetch(3), [0..=254, 512..=699, 701..=1023]);
    assert_eq!(fetch(5), [0..=254, 512..=1023, 1280..=1449, 1451..=1535]);
    assert_eq!(fetch(1), [0..=1023, 1280..=1449, 1451..=1535]);
}

#[test]
fn joiner_with_any_older_anchor_backfills_and_then_archives() {
    // Genesis, skipped checkpoint slots, and both sides of chunk and period boundaries.
    for slot in [0, 96, 255, 257, 512, 8191, 8192, 16_384, 24_600, 33_024] {
        let mut joiner = CHAIN.create_joiner(slot);
        let reader = joiner.get_reader();
        backfill(&mut joiner, &HOLDER).unwrap();
        CHAIN.check_verified_ranges(&reader, 97);
        backfill(&mut joiner, &CHAIN.create_holder(slot).0.get_reader()).unwrap();
        assert!(reader.get_coverage().is_complete(), "anchor at slot {slot}");

        assert_eq!(CHAIN.archive(&mut joiner, slot, LAST_SLOT).unwrap(), LAST_SLOT);
        assert!(reader.get_coverage().is_complete(), "archived from slot {slot}");
        CHAIN.check_verified_ranges(&reader, 997);
    }
}

#[test]
fn archiving_each_epoch_gives_the_same_responses_and_frees_partial_chunks() {
    let disk = Arc::<MemoryDisk>::default();
    let mut first_slot = 0;
    let mut slots: Vec<Slot> = (0..LAST_SLOT).step_by(32).chain([LAST_SLOT]).collect();
    slots.dedup_by_key(|slot| CHAIN.get_root_at(*slot));
    for slot in slots {
        // Each step follows a restart.
        let mut store = CHAIN.open_store(disk.clone(), KEEP_ALL);
        first_slot = CHAIN.archive(&mut store, first_slot, slot).unwrap();
        assert_eq!(first_slot, CHAIN.get_anchor(slot).get_slot());
        assert!(store.get_reader().get_coverage().is_complete(), "slot {slot}");
        CHAIN.check_verified_ranges(&store.get_reader(), 1999);
        assert!(
            disk.list_files().unwrap().iter().filter(|name| name.starts_with("data-")).count() <= 3
        );
    }
    let (reader, anchor) =
        (CHAIN.open_store(disk, KEEP_ALL).get_reader(), CHAIN.get_anchor(LAST_SLOT));
    for request in (0..).map_while(|index| anchor.get_chunk_request(index)) {
        assert_eq!(
            reader.read_chunk_response(request).unwrap(),
            HOLDER.read_chunk_response(request).unwrap()
        );
    }
    for request in (0..).map_while(|period| anchor.get_period_request(period)) {
        assert_eq!(
            reader.read_period_response(request).unwrap(),
            HOLDER.read_period_response(request).unwrap()
        );
    }
}

#[test]
fn chunk_verified_without_a_branch_is_served_with_one_after_its_period() {
    let mut joiner = CHAIN.create_joiner(8100);
    fetch_chunk(&mut joiner, &HOLDER, 1).unwrap();
    joiner.commit().unwrap();
    let request = CHAIN.get_anchor(LAST_SLOT).get_chunk_request(1).unwrap();
    assert!(matches!(
        joiner.get_reader().read_chunk_response(request),
        Err(HistoryError::NotYetVerified)
    ));
    joiner.set_anchor(CHAIN.get_anchor(8500)).unwrap();
    let response = joiner.get_reader().read_chunk_response(request).unwrap();
    CHAIN.get_anchor(LAST_SLOT).verify_chunk(request, response).unwrap();
}

#[test]
fn response_for_a_replaced_anchor_is_accepted_or_stale_but_never_invalid() {
    let request = CHAIN.get_anchor(300).get_chunk_request(1).unwrap();
    let response = HOLDER.read_chunk_response(request).unwrap();
    let result = CHAIN.get_anchor(LAST_SLOT).verify_chunk(request, response.clone());
    assert_eq!(result.unwrap_err(), VerifyError::StaleRequest);

    // The late prefix joins the node's own blocks.
    let mut joiner = CHAIN.create_joiner(300);
    assert_eq!(CHAIN.archive(&mut joiner, 300, 700).unwrap(), 700);
    joiner.put_chunk(&CHAIN.get_anchor(700).verify_chunk(request, response).unwrap()).unwrap();
    joiner.commit().unwrap();
    CHAIN.check_verified_ranges(&joiner.get_reader(), 1);
    assert_eq!(joiner.get_reader().get_coverage().get_verified_ranges(), [256..=699]);

    let request = CHAIN.get_anchor(3).get_period_request(0).unwrap();
    let response = CHAIN.create_holder(3).0.get_reader().read_period_response(request).unwrap();
    let result = CHAIN.get_anchor(LAST_SLOT).verify_period(request, response);
    assert_eq!(result.unwrap_err(), VerifyError::StaleRequest);
}

#[test]
fn retention_limits_backfill_and_frees_payload_files() {
    let disk = Arc::<MemoryDisk>::default();
    let options = HistoryOptions { payload_retention: Retention::Forced(200) };
    let mut joiner = CHAIN.open_store(disk.clone(), options);
    let reader = joiner.get_reader();
    let payloads = joiner.get_payload_store().clone();
    joiner.set_anchor(CHAIN.get_anchor(8300)).unwrap();
    backfill(&mut joiner, &CHAIN.create_holder(8300).0.get_reader()).unwrap();
    assert!(reader.get_coverage().is_complete());
    assert_eq!(reader.get_coverage().get_verified_ranges(), [0..=8299]);
    assert_eq!(reader.get_coverage().get_payload_ranges(), [8100..=8299]);
    assert!(reader.get_payload(8100).is_ok());
    assert_eq!(payloads.list_segments().unwrap(), [7936, 8192]);

    CHAIN.archive(&mut joiner, 8300, 8500).unwrap();
    assert!(reader.get_coverage().is_complete());
    assert!(matches!(reader.get_payload(8100), Err(HistoryError::Pruned)));
    assert_eq!(payloads.list_segments().unwrap(), [8192, 8448]);
}

#[test]
fn blocks_are_served_from_skipped_slots_before_the_first_chunk() {
    // Slots 701 to 1,399 are skipped, and chunk 5 begins at slot 1,280.
    let mut store = CHAIN.create_joiner(8500);
    fetch_chunk(&mut store, &HOLDER, 5).unwrap();
    store.commit().unwrap();
    let reader = store.get_reader();
    assert!(reader.get_blocks(701).unwrap() == HOLDER.get_blocks(701).unwrap());
    assert!(matches!(reader.get_blocks(700), Err(HistoryError::NotYetVerified)));
}

#[test]
fn every_block_is_found_by_its_root_once_the_index_has_reached_it() {
    let reader = CHAIN.create_holder(LAST_SLOT).0.get_reader();
    let last_old_block = CHAIN.get_block_at(32_900).unwrap();
    assert!(matches!(reader.find_block_slot(last_old_block.root), Err(HistoryError::NotFound(_))));
    let is_unfinished = |_: &usize| {
        matches!(reader.search_block_slot(last_old_block.root), Err(HistoryError::NotYetVerified))
    };
    assert!((1..100).contains(&(0..100).take_while(is_unfinished).count()));
    for built in &CHAIN.blocks {
        assert_eq!(reader.search_block_slot(built.root).unwrap(), built.header.slot);
    }
    // It has the fingerprint of a block.
    let mut unknown_root = CHAIN.blocks[10].root;
    unknown_root[31] ^= 1;
    assert!(matches!(reader.search_block_slot(unknown_root), Err(HistoryError::NotFound(_))));
}
