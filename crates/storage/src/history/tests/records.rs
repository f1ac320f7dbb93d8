//! A chunk's records without its blocks, and the reverse; the keys that verify them.

use std::os::unix::fs::MetadataExt;

use cassowary_state::Registry;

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
            result => {
                assert!(result.ok() == HOLDER.get_block(slot).ok() && !(256..512).contains(&slot))
            }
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
        let anchor = HistoryAnchor::from_parts(data.clone(), Arc::new(registry), config);
        KeysFile::open(&disk, metadata, &anchor).unwrap().append(&disk, metadata, &anchor).unwrap();
        let restored = keys::restore_anchor(&disk.copy_synced(), metadata, data).unwrap();
        assert_eq!(restored.get_registry().get_root(), anchor.get_registry().get_root());
        let bytes = read_file(&disk, keys::KEYS_FILE);
        assert_eq!(bytes.starts_with(&previous_bytes), is_appended);
        previous_bytes = bytes;
    }
}
