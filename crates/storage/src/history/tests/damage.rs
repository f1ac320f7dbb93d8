//! Damage after which a node has to fetch a chunk.

use super::*;

struct DamagedSource {
    source: TestSource<'static>,
    damaged_slot: Slot,
}

impl BlockSource for DamagedSource {
    fn get_first_slot(&self) -> Result<Option<Slot>, StorageError> {
        self.source.get_first_slot()
    }

    fn get_record_at(&self, slot: Slot) -> Result<Option<BlockRecord>, StorageError> {
        match self.source.get_record_at(slot)? {
            Some(record) if record.block.message.slot == self.damaged_slot => {
                Err(StorageError::Damaged("the checksum differs".into()))
            }
            record => Ok(record),
        }
    }
}

/// Requires that one audit reports the damage on `disk`, and that backfill then restores slots 64 to 699.
fn check_repair(disk: Arc<MemoryDisk>, options: HistoryOptions) {
    let failed_counts = [(); 2].map(|()| audit_history(disk.clone()).unwrap().failed_count);
    assert!(matches!(failed_counts, [(1..), 0]), "the damage is not reported once");
    let mut store = CHAIN.open_store(Arc::new(disk.copy_synced()), options);
    store.set_anchor(CHAIN.get_anchor(700)).unwrap();
    backfill(&mut store, &HOLDER).unwrap();
    assert!(store.get_reader().get_coverage().is_complete());
    (64..700).for_each(|slot| CHAIN.check_record(&store.get_reader(), slot, 700));
}

#[test]
fn damaged_block_costs_no_other_block_or_payload_of_its_chunk() {
    // Slot 510 has the last block of its chunk, which the next chunk needs too.
    for damaged_slot in [257, 452, 510] {
        let disk = CHAIN.create_holder(128).1;
        let source = TestSource { chain: &CHAIN, first_slot: 0 };
        let source = DamagedSource { source, damaged_slot };
        let mut store = CHAIN.open_store(disk.clone(), KEEP_ALL);
        CHAIN.put_payloads(&store, 0..=1450).unwrap();
        assert_eq!(store.archive(CHAIN.get_anchor(1450), &source).unwrap(), 1450);
        for slot in (0..1450).filter(|slot| *slot != damaged_slot) {
            let block = store.get_reader().get_block(slot).ok();
            assert!(block == HOLDER.get_block(slot).ok(), "slot {slot}");
        }
        let mut store = CHAIN.open_store(Arc::new(disk.copy_synced()), KEEP_ALL);
        store.set_anchor(CHAIN.get_anchor(1450)).unwrap();
        let reader = store.get_reader();
        for request in reader.get_coverage().get_missing_records() {
            fetch_chunk(&mut store, &HOLDER, request.index).unwrap();
        }
        store.commit().unwrap();
        assert_eq!(reader.get_coverage().get_verified_ranges(), [0..=1449]);
        for slot in 0..1450 {
            assert!(reader.get_payload(slot).ok() == HOLDER.get_payload(slot).ok(), "slot {slot}");
        }
    }
}

#[test]
fn damaged_block_whose_chunk_no_peer_has_stays_missing_and_releases_the_source() {
    let source = TestSource { chain: &CHAIN, first_slot: 0 };
    let source = DamagedSource { source, damaged_slot: 452 };
    let mut store = CHAIN.open_store(CHAIN.create_holder(128).1, KEEP_ALL);
    for slot in [700, 8400, 16_383] {
        assert_eq!(store.archive(CHAIN.get_anchor(slot), &source).unwrap(), slot);
        assert_eq!(store.get_reader().get_coverage().get_missing_records()[0].index, 1);
    }
}

#[test]
fn lost_file_of_the_join_chunk_is_reported_and_replaced_at_any_retention() {
    for payload_retention in [Retention::All, Retention::Forced(0)] {
        let (disk, options) = (Arc::<MemoryDisk>::default(), HistoryOptions { payload_retention });
        let mut store = CHAIN.open_store(disk.clone(), options);
        CHAIN.archive(&mut store, 64, 320).unwrap();
        CHAIN.archive(&mut store, 320, 700).unwrap();
        let location =
            get_part(&store.get_reader().get_coverage(), 0).blocks.get_location().unwrap();
        disk.remove_file(&format!("data-{}", location.file_id)).unwrap();
        check_repair(disk, options);
    }
}

#[test]
fn damaged_chunk_stays_required_across_the_loss_of_a_manifest_copy() {
    let disk = Arc::<MemoryDisk>::default();
    let options = HistoryOptions { payload_retention: Retention::Forced(0) };
    CHAIN.archive(&mut CHAIN.open_store(disk.clone(), options), 0, 700).unwrap();
    disk.open_file("data-0").unwrap().write_at(50_000, b"damaged").unwrap();
    assert_eq!(audit_history(disk.clone()).unwrap().failed_count, 1);
    disk.remove_file("manifest-0").unwrap();
    check_repair(disk, options);
}
