//! A chunk's records without its blocks, and the reverse; the keys that verify them.

use std::os::unix::fs::MetadataExt;

use cassowary_history::ChunkRequest;
use cassowary_state::Registry;
use cassowary_types::NetworkConfig;

use super::keys::KeysFile;
use super::*;
use crate::OsDisk;

#[test]
fn removed_blocks_free_their_disk_space_and_leave_every_proof() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(OsDisk::open(directory.path()).unwrap());
    let genesis_root = CHAIN.builder.get_config().genesis_block_root;
    let mut store = HistoryStore::open(disk.clone(), genesis_root, KEEP_ALL).unwrap();
    CHAIN.archive(&mut store, 0, 1450).unwrap();
    let count_used_bytes = || directory.path().join("data-0").metadata().unwrap().blocks() * 512;
    let coverage = store.get_reader().get_coverage();
    let (used_bytes, removed) = (count_used_bytes(), get_part(&coverage, 1).blocks.get_location());
    store.remove_blocks(1..2).unwrap();
    assert!(count_used_bytes() + u64::from(removed.unwrap().extent.length) < used_bytes + 3 * 4096);

    drop(store);
    let reader = HistoryStore::open(disk.clone(), genesis_root, KEEP_ALL).unwrap().get_reader();
    let coverage = reader.get_coverage();
    assert!(coverage.is_complete() && !coverage.has_all_chunks());
    assert_eq!(
        (coverage.get_verified_ranges(), coverage.get_chunk_slot_count(1)),
        (&[0..=1449][..], 0)
    );
    for slot in 250..520 {
        CHAIN.check_record(&reader, slot, 1450);
        assert!(reader.get_payload(slot).ok() == HOLDER.get_payload(slot).ok(), "slot {slot}");
        match reader.get_block(slot) {
            Err(HistoryError::NotHeld) => assert!((256..512).contains(&slot)),
            Ok(block) => {
                assert!(block == HOLDER.get_block(slot).unwrap() && !(256..512).contains(&slot))
            }
            Err(_) => assert!(HOLDER.get_block(slot).is_err(), "slot {slot}"),
        }
    }
    CHAIN.check_record(&reader, 5, 320);
    let report = audit_history(disk).unwrap();
    assert_eq!((report.chunk_count, report.failed_count), (6, 0));
}

#[test]
fn removed_blocks_can_be_stored_again_in_the_same_space() {
    let (mut store, disk) = CHAIN.create_holder(1450);
    let get_lengths = || ["data-0", "records"].map(|name| read_file(&disk, name).len());
    let lengths = get_lengths();
    store.remove_blocks(0..3).unwrap();
    (0..3).for_each(|index| fetch_chunk(&mut store, &HOLDER, index).unwrap());
    store.commit().unwrap();
    assert!(store.get_reader().get_coverage().has_all_chunks());
    assert_eq!(get_lengths(), lengths);
}

/// Returns a joiner at `slot` that has committed the records of every chunk.
fn create_record_holder(slot: Slot, disk: Arc<MemoryDisk>) -> HistoryStore {
    let mut store = CHAIN.open_store(disk, KEEP_ALL);
    store.set_anchor(CHAIN.get_anchor(slot)).unwrap();
    (0..=slot / 256).rev().for_each(|index| fetch_records(&mut store, &HOLDER, index).unwrap());
    store.commit().unwrap();
    store
}

#[test]
fn records_alone_give_the_proofs_headers_and_payload_checks_of_a_holder() {
    let disk = Arc::<MemoryDisk>::default();
    drop(create_record_holder(LAST_SLOT, disk.clone()));
    let mut store = CHAIN.open_store(Arc::new(disk.copy_synced()), KEEP_ALL);
    store.set_anchor(CHAIN.get_anchor(LAST_SLOT)).unwrap();
    let (reader, old_root) = (store.get_reader(), Some(CHAIN.get_root_at(8480)));
    let coverage = reader.get_coverage();
    assert_eq!(coverage.get_verified_ranges(), [0..=LAST_SLOT - 1]);
    assert!(!disk.list_files().unwrap().contains(&"data-0".into()));
    for slot in (0..1500).chain(7990..8510).chain((0..LAST_SLOT).step_by(61)) {
        for root in [None, old_root] {
            assert!(reader.get_record(slot, root).ok() == HOLDER.get_record(slot, root).ok());
        }
        match HOLDER.get_block(slot) {
            Ok(block) => {
                assert_eq!(reader.get_header(slot).unwrap(), block.message.compute_header());
                assert_eq!(reader.get_block_root(slot).unwrap(), CHAIN.get_root_at(slot));
                assert!(matches!(reader.get_block(slot), Err(HistoryError::NotHeld)));
            }
            Err(_) => assert!(matches!(reader.get_block(slot), Err(HistoryError::NotFound(_)))),
        }
    }
    let slots =
        || CHAIN.blocks.iter().map(|it| it.header.slot).filter(|it| (690..LAST_SLOT).contains(it));
    assert!(coverage.iter_block_slots(690).eq(slots()));
    let included_slots = slots().filter(|slot| CHAIN.is_payload_included(*slot) == Some(true));
    assert!(coverage.iter_included_slots(690).eq(included_slots));

    for request in coverage.get_missing_payloads() {
        fetch_payloads(&mut store, &HOLDER, &request).unwrap();
    }
    store.commit().unwrap();
    assert_eq!(reader.get_coverage().get_payload_ranges(), [0..=LAST_SLOT - 1]);
    // It serves joiners with older anchors too.
    for (anchor, index) in [(300, 1), (8200, 32), (8200, 3)] {
        let request = CHAIN.get_anchor(anchor).get_chunk_request(index).unwrap();
        assert_eq!(
            reader.read_records_response(request).unwrap(),
            HOLDER.read_records_response(request).unwrap()
        );
        assert!(matches!(reader.read_chunk_response(request), Err(HistoryError::NotHeld)));
    }
    let report = audit_history(disk).unwrap();
    assert_eq!((report.chunk_count, report.failed_count, report.unchecked_count), (161, 0, 0));
}

#[test]
fn pieces_of_any_size_assemble_the_chunks_of_a_holder() {
    // One block, parts of groups, whole groups, and whole chunks. Chunks 3 and 4 have no block.
    for max_bytes in [0, 9000, 60_000, usize::MAX] {
        let disk = Arc::<MemoryDisk>::default();
        let mut store = create_record_holder(1450, disk.clone());
        let requests = store.get_reader().get_coverage().get_missing_blocks();
        assert_eq!(requests.len(), 6);
        for request in requests {
            fetch_blocks(&mut store, &HOLDER, request.index, max_bytes).unwrap();
            store.commit().unwrap();
            let response = store.get_reader().read_chunk_response(request).unwrap();
            assert!(response == HOLDER.read_chunk_response(request).unwrap(), "{request:?}");
        }
        assert_eq!(audit_history(disk).unwrap().failed_count, 0);
    }
}

#[test]
fn response_with_blocks_fits_its_limit_and_overlapping_ones_assemble() {
    let (anchor, commitments) =
        (CHAIN.get_anchor(LAST_SLOT), HOLDER.get_block_commitments(300).unwrap());
    let mut pieces = Vec::new();
    for start_slot in (0..52).rev().map(|index| 256 + index * 5) {
        assert!(commitments.assemble_chunk(&pieces).is_none());
        let request = BlocksRequest { start_slot, slot_count: (512 - start_slot) as u16 };
        let response = HOLDER.read_blocks_response(request, 20_000).unwrap();
        assert!(response.len() <= 20_000);
        let piece = anchor.verify_blocks(&commitments, request, response).unwrap();
        let expected = piece.get_slots().filter_map(|slot| HOLDER.get_block(slot).ok());
        assert!(expected.eq(piece.decode_blocks()), "{request:?}");
        pieces.push(piece);
    }
    let request = ChunkRequest { has_branch: false, ..commitments.get_request() };
    let chunk = commitments.assemble_chunk(&pieces).unwrap();
    assert!(*chunk.get_body() == HOLDER.read_chunk_response(request).unwrap());
    assert!(HOLDER.get_block_commitments(512).unwrap().assemble_chunk(&pieces).is_none());
}

#[test]
fn own_blocks_stay_beside_the_records_of_the_join_chunk() {
    for are_records_first in [false, true] {
        let disk = Arc::<MemoryDisk>::default();
        let mut store = CHAIN.open_store(disk.clone(), KEEP_ALL);
        CHAIN.archive(&mut store, 320, 320).unwrap();
        // The second archive crosses the end of the join's chunk.
        for (first_slot, slot) in [(320, 384), (384, 640)] {
            if are_records_first == (first_slot == 320) {
                (0..2).for_each(|index| fetch_records(&mut store, &HOLDER, index).unwrap());
            }
            CHAIN.archive(&mut store, first_slot, slot).unwrap();
        }
        let mut store = CHAIN.open_store(Arc::new(disk.copy_synced()), KEEP_ALL);
        store.set_anchor(CHAIN.get_anchor(640)).unwrap();
        let reader = store.get_reader();
        assert_eq!(reader.get_coverage().get_verified_ranges(), [0..=639]);
        for slot in 0..640 {
            CHAIN.check_record(&reader, slot, 640);
            let expected = HOLDER.get_block(slot).ok().filter(|_| slot >= 320);
            assert!(reader.get_block(slot).ok() == expected, "slot {slot}");
        }
        assert!(reader.has_blocks(320..640) && !reader.has_blocks(319..640));
        assert!(reader.get_blocks(330).unwrap() == HOLDER.get_blocks(330).unwrap());
        assert!(matches!(reader.get_blocks(300), Err(HistoryError::NotHeld)));
        assert_eq!(audit_history(disk).unwrap().failed_count, 0);

        backfill(&mut store, &HOLDER).unwrap();
        let coverage = reader.get_coverage();
        assert!(coverage.has_all_chunks() && coverage.get_stored_parts(1).len() == 1);
    }
}

#[test]
fn records_without_blocks_that_are_damaged_or_forged_on_disk_are_fetched_again() {
    for has_valid_checksum in [false, true] {
        let disk = Arc::<MemoryDisk>::default();
        let coverage = create_record_holder(700, disk.clone()).get_reader().get_coverage();
        let records = get_part(&coverage, 1).records;
        let manifest::ItemLocation { file_id, extent, tag } = records.get_location().unwrap();
        let file = &*coverage.files[&file_id];
        let mut bytes = extent.read(file, tag, extent.get_full_range()).unwrap().unwrap();
        bytes[50_000] ^= 1;
        match has_valid_checksum {
            true => {
                _ = crate::frame::extent::Extent::write(file, extent.offset, tag, &[&bytes])
                    .unwrap()
            }
            false => damage_item(&coverage, records),
        }
        let report = audit_history(disk.clone()).unwrap();
        assert_eq!((report.failed_count, report.coverage.is_verified(300)), (1, false));
        let mut store = CHAIN.open_store(disk, KEEP_ALL);
        store.set_anchor(CHAIN.get_anchor(700)).unwrap();
        backfill(&mut store, &HOLDER).unwrap();
        assert_eq!(store.get_reader().get_coverage().get_payload_ranges(), [0..=699]);
    }
}

#[test]
fn records_take_under_400_bytes_a_block() {
    let coverage = HOLDER.get_coverage();
    let part = get_part(&coverage, 1);
    let byte_count = part.records.get_location().unwrap().extent.length as usize;
    assert!(
        byte_count < 400 * part.summary.block_slots.iter_slots(1).count(),
        "{byte_count} bytes"
    );
}

#[test]
fn damaged_records_are_rebuilt_from_their_blocks_without_a_peer() {
    let disk = CHAIN.create_holder(700).1;
    disk.remove_file("records").unwrap();
    let reader = CHAIN.open_store(disk.clone(), KEEP_ALL).get_reader();
    assert_eq!(reader.get_coverage().get_payload_ranges(), [0..=699]);
    CHAIN.check_verified_ranges(&reader, 7);

    disk.open_file("records").unwrap().write_at(20_000, b"damaged").unwrap();
    let report = audit_history(disk).unwrap();
    assert_eq!((report.failed_count, report.coverage.get_verified_ranges()), (1, &[0..=699][..]));
}

#[test]
fn keys_file_grows_with_the_registry_and_is_replaced_if_it_differs() {
    let (disk, anchor) = (MemoryDisk::default(), CHAIN.get_anchor(0));
    let metadata =
        metadata::Metadata { genesis_block_root: anchor.get_config().genesis_block_root };
    let (validator_keys, builder_keys) = (
        anchor.get_registry().get_validator_keys().to_vec(),
        anchor.get_registry().get_builder_keys().to_vec(),
    );
    let mut previous_bytes = Vec::new();
    for (indices, is_appended) in [(0..300, true), (0..400, true), (1..200, false)] {
        let registry =
            Registry::from_keys(validator_keys[indices].to_vec(), builder_keys.clone()).unwrap();
        let (data, config) = (anchor.get_data().clone(), anchor.get_config().clone());
        let anchor =
            HistoryAnchor::from_parts(data.clone(), Arc::new(registry), config, anchor.get_rules());
        KeysFile::open(&disk, metadata, &anchor).unwrap().append(&disk, metadata, &anchor).unwrap();
        let restored = keys::restore_anchor(&disk.copy_synced(), metadata, data).unwrap();
        assert_eq!(restored.get_registry().get_root(), anchor.get_registry().get_root());
        let bytes = read_file(&disk, keys::KEYS_FILE);
        assert_eq!(bytes.starts_with(&previous_bytes), is_appended);
        previous_bytes = bytes;
    }
}

/// Returns the anchor of `slot` with only the first validator and no builder.
fn get_anchor_without_keys(slot: Slot) -> HistoryAnchor {
    let anchor = CHAIN.get_anchor(slot);
    let validator_keys = anchor.get_registry().get_validator_keys().to_vec()[..1].to_vec();
    let registry = Registry::from_keys(validator_keys, Vec::new()).unwrap();
    HistoryAnchor::from_parts(
        anchor.get_data().clone(),
        registry.into(),
        anchor.get_config().clone(),
        anchor.get_rules(),
    )
}

#[test]
fn audit_deletes_nothing_after_an_interrupted_rewrite_of_the_keys_file() {
    let disk = Arc::new(MemoryDisk::default());
    CHAIN.archive(&mut CHAIN.open_store(disk.clone(), KEEP_ALL), 0, 700).unwrap();
    let expected = audit_history(disk.clone()).unwrap();
    let anchor = get_anchor_without_keys(700);
    let metadata =
        metadata::Metadata { genesis_block_root: anchor.get_config().genesis_block_root };
    KeysFile::default().append(&*disk, metadata, &anchor).unwrap();

    let report = audit_history(disk).unwrap();
    assert_eq!((report.failed_count, report.chunk_count), (0, 0));
    assert_eq!(
        report.payload_count + report.unchecked_count,
        expected.chunk_count + expected.payload_count
    );
    assert!(report.coverage.has_all_chunks());
    assert_eq!(report.coverage.get_payload_ranges(), expected.coverage.get_payload_ranges());
}

#[test]
fn older_anchor_does_not_replace_the_keys_file() {
    let disk = Arc::new(MemoryDisk::default());
    CHAIN.archive(&mut CHAIN.open_store(disk.clone(), KEEP_ALL), 0, 700).unwrap();
    let expected_bytes = read_file(&disk, keys::KEYS_FILE);
    let anchor = get_anchor_without_keys(0);
    let config = NetworkConfig { boot_nodes: vec!["a:1".into()], ..anchor.get_config().clone() };
    let anchor = HistoryAnchor::from_parts(
        anchor.get_data().clone(),
        anchor.get_registry().clone(),
        config,
        anchor.get_rules(),
    );
    CHAIN.open_store(disk.clone(), KEEP_ALL).set_anchor(anchor.into()).unwrap();
    assert_eq!(read_file(&disk, keys::KEYS_FILE), expected_bytes);
}
