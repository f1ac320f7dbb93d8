//! Damage after which a node with `history_slots` 0 has to fetch a chunk.

use super::*;

const NO_BACKFILL: HistoryOptions = HistoryOptions { history_slots: Some(0), ..KEEP_ALL };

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

    fn get_payload(
        &self,
        record: &BlockRecord,
    ) -> Result<Option<Arc<SignedExecutionPayloadEnvelope>>, StorageError> {
        self.source.get_payload(record)
    }
}

/// Requires that one audit reports the damage on `disk`, and that backfill then restores slots 64 to 699.
fn check_repair(disk: Arc<MemoryDisk>, options: HistoryOptions) {
    let failed_counts = [(); 2].map(|()| audit_history(disk.clone()).unwrap().failed_count);
    assert_eq!(failed_counts, [1, 0], "the damage is not reported once");
    let mut store = CHAIN.open_store(Arc::new(disk.copy_synced()), options);
    store.set_anchor(CHAIN.get_anchor(700)).unwrap();
    backfill(&mut store, &HOLDER).unwrap();
    assert!(store.get_reader().get_coverage().is_complete());
    (64..700).for_each(|slot| CHAIN.check_record(&store.get_reader(), slot, 700));
}

#[test]
fn damaged_block_costs_no_other_block_or_payload_of_its_chunk() {
    // Slot 510 has the last block of its chunk, which the next chunk needs too.
    for damaged_slot in [452, 510] {
        let disk = CHAIN.create_holder(128).1;
        let source = TestSource { chain: &CHAIN, first_slot: 0, absent_payload_slots: 0..0 };
        let source = DamagedSource { source, damaged_slot };
        let mut store = CHAIN.open_store(disk.clone(), NO_BACKFILL);
        assert_eq!(store.archive(CHAIN.get_anchor(1450), &source).unwrap(), 256);
        let mut store = CHAIN.open_store(Arc::new(disk.copy_synced()), NO_BACKFILL);
        store.set_anchor(CHAIN.get_anchor(1450)).unwrap();
        let reader = store.get_reader();
        for request in reader.get_coverage().get_missing_chunks() {
            fetch_chunk(&mut store, &HOLDER, request.index).unwrap();
        }
        assert_eq!(store.archive(CHAIN.get_anchor(1450), &source).unwrap(), 1450);
        assert_eq!(reader.get_coverage().get_verified_ranges(), [0..=1449]);
        for slot in (0..1450).filter(|slot| *slot != damaged_slot) {
            assert!(reader.get_payload(slot).ok() == HOLDER.get_payload(slot).ok(), "slot {slot}");
        }
    }
}

#[test]
fn damaged_block_whose_chunk_no_peer_has_releases_the_source_after_a_period() {
    let source = TestSource { chain: &CHAIN, first_slot: 0, absent_payload_slots: 0..0 };
    let source = DamagedSource { source, damaged_slot: 452 };
    let mut store = CHAIN.open_store(CHAIN.create_holder(128).1, NO_BACKFILL);
    for (slot, expected_slot) in [(700, 256), (8400, 256), (16_383, 16_383)] {
        assert_eq!(store.archive(CHAIN.get_anchor(slot), &source).unwrap(), expected_slot);
        assert_eq!(store.get_reader().get_coverage().get_missing_chunks()[0].index, 1);
    }
}

fn check_lost_suffix_file(payload_retention: PayloadRetention) {
    let disk = Arc::<MemoryDisk>::default();
    let options = HistoryOptions { payload_retention, ..NO_BACKFILL };
    CHAIN.archive(&mut CHAIN.open_store(disk.clone(), options), 64, 700).unwrap();
    disk.remove_file("chunk-suffix-64").unwrap();
    check_repair(disk, options);
}

#[test]
fn lost_suffix_file_is_reported_and_replaced_by_its_chunk() {
    check_lost_suffix_file(PayloadRetention::All);
}

/// Expected failure: `journal/bugs/F344-lost-suffix-file.md`.
#[test]
#[should_panic(expected = "the damage is not reported once")]
fn lost_suffix_file_without_retained_payloads_is_reported() {
    check_lost_suffix_file(PayloadRetention::Slots(0));
}

#[test]
fn damaged_list_of_lost_items_is_reported_and_rebuilt() {
    let disk = Arc::<MemoryDisk>::default();
    let options = HistoryOptions { payload_retention: PayloadRetention::Slots(0), ..NO_BACKFILL };
    CHAIN.archive(&mut CHAIN.open_store(disk.clone(), options), 0, 700).unwrap();
    disk.open_file("data-0").unwrap().write_at(50_000, b"damaged").unwrap();
    assert_eq!(audit_history(disk.clone()).unwrap().failed_count, 1);
    disk.open_file("lost-items").unwrap().write_at(60, b"damaged").unwrap();
    check_repair(disk, options);
}
