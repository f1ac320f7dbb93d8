//! What `history_slots` and `payload_retention` keep.

use super::*;

#[test]
fn history_slots_deletes_no_payload() {
    for history_slots in [Some(0), Some(100)] {
        let options = HistoryOptions { history_slots, payload_retention: None };
        // The payloads up to slot 700 are stored before the option applies.
        let (_, disk) = CHAIN.create_holder(700);
        let mut store = CHAIN.open_store(disk.clone(), options);
        CHAIN.archive(&mut store, 700, 8500).unwrap();
        let reader = CHAIN.open_store(disk, options).get_reader();
        for slot in 0..8500 {
            assert_eq!(reader.get_payload(slot).ok(), HOLDER.get_payload(slot).ok(), "slot {slot}");
        }
        assert_eq!(reader.get_coverage().get_payload_ranges(), [0..=8499]);
    }
}

#[test]
fn joiner_with_history_slots_proves_against_each_checkpoint_since_its_join() {
    for history_slots in [Some(0), Some(300)] {
        let disk = Arc::<MemoryDisk>::default();
        let options = HistoryOptions { history_slots, payload_retention: Some(0) };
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
}

#[test]
fn damaged_retained_anchor_withdraws_no_slot() {
    let disk = Arc::<MemoryDisk>::default();
    let options = HistoryOptions { history_slots: Some(300), payload_retention: Some(0) };
    let mut store = CHAIN.open_store(disk.clone(), options);
    store.set_anchor(CHAIN.get_anchor(8320)).unwrap();
    backfill(&mut store, &HOLDER).unwrap();
    CHAIN.archive(&mut store, 8320, 8500).unwrap();
    let names = disk.list_files().unwrap();
    let name = names.iter().find(|name| name.starts_with("retained-anchor-")).unwrap();
    disk.open_file(name).unwrap().write_at(100, b"damaged").unwrap();
    let reader = CHAIN.open_store(disk, options).get_reader();
    assert_eq!(reader.get_coverage().get_verified_ranges(), [7936..=8499]);
    CHAIN.check_verified_ranges(&reader, 31);
    assert!(reader.get_record(8310, Some(CHAIN.get_root_at(8320))).is_err());
}
