//! What a node keeps in a jump of its anchor, and beside a chain store that is older than its history.

use super::*;

/// Jumps to `anchor_slot` from a chain that starts at `first_slot`, is finalized up to `finalized_slot`, and
/// has the payloads up to `last_slot`.
fn jump(
    store: &mut HistoryStore,
    [first_slot, finalized_slot, last_slot]: [Slot; 3],
    anchor_slot: Slot,
) {
    CHAIN.put_payloads(store, first_slot..=last_slot).unwrap();
    let source = TestSource { chain: &CHAIN, first_slot };
    store.prepare_jump(&CHAIN.get_anchor(anchor_slot), &source, finalized_slot).unwrap();
}

fn check_blocks_and_payloads(reader: &HistoryReader, slots: Range<Slot>, anchor_slot: Slot) {
    for slot in slots {
        assert!(reader.get_block(slot).ok() == HOLDER.get_block(slot).ok(), "slot {slot}");
        assert!(reader.get_payload(slot).ok() == HOLDER.get_payload(slot).ok(), "slot {slot}");
        CHAIN.check_record(reader, slot, anchor_slot);
    }
}

#[test]
fn rejoin_without_peers_keeps_every_finalized_block_since_the_join() {
    // The second node has not finalized the end of its join's chunk, and the third has not archived all.
    for (archived_slot, finalized_slot) in [(576, 576), (224, 224), (128, 576)] {
        let disk = Arc::<MemoryDisk>::default();
        let mut store = CHAIN.open_store(disk.clone(), KEEP_ALL);
        CHAIN.archive(&mut store, 64, archived_slot).unwrap();
        jump(&mut store, [archived_slot, finalized_slot, finalized_slot], 8400);
        let mut store = CHAIN.open_store(Arc::new(disk.copy_synced()), KEEP_ALL);
        store.set_anchor(CHAIN.get_anchor(8400)).unwrap();
        check_blocks_and_payloads(&store.get_reader(), 64..finalized_slot, 8400);
    }
}

#[test]
fn chunk_keeps_the_parts_of_several_joins_and_joins_them_when_they_touch() {
    let disk = Arc::<MemoryDisk>::default();
    let mut store = CHAIN.open_store(disk.clone(), KEEP_ALL);
    for (first_slot, slot) in [(32, 64), (128, 160), (224, 320)] {
        CHAIN.archive(&mut store, first_slot, slot).unwrap();
    }
    let reader = CHAIN.open_store(Arc::new(disk.copy_synced()), KEEP_ALL).get_reader();
    assert_eq!(reader.get_coverage().get_verified_ranges(), [32..=63, 128..=159, 224..=319]);
    [32..64, 128..160, 224..320]
        .into_iter()
        .for_each(|it| check_blocks_and_payloads(&reader, it, 320));

    // The older source fills both gaps.
    assert_eq!(CHAIN.archive(&mut store, 60, 230).unwrap(), 230);
    assert_eq!(store.get_reader().get_coverage().get_stored_parts(0).len(), 1);
    check_blocks_and_payloads(&store.get_reader(), 32..320, 320);
}

#[test]
fn older_source_is_released_only_as_far_as_the_history_has_its_blocks() {
    // The anchor has the block roots of the source in the first case, and nothing proves it in the second.
    for (anchor_slot, expected_slot) in [(700, 200), (LAST_SLOT, 0)] {
        let mut store = CHAIN.create_joiner(anchor_slot);
        assert_eq!(CHAIN.archive(&mut store, 64, 200).unwrap(), expected_slot);
        check_blocks_and_payloads(&store.get_reader(), 64..expected_slot, anchor_slot);
    }
}

fn fetch_link(store: &HistoryStore, anchor: &HistoryAnchor) -> cassowary_history::VerifiedRecords {
    let index = store.get_reader().find_link_chunk(anchor.get_data(), 0).unwrap();
    let request = anchor.get_chunk_request(index).unwrap();
    anchor.verify_records(request, HOLDER.read_records_response(request).unwrap()).unwrap()
}

#[test]
fn link_keeps_every_verified_slot_at_each_write_of_a_distant_jump() {
    let (intact_disk, anchor) = (CHAIN.create_holder(700).1, CHAIN.get_anchor(LAST_SLOT));
    for write_count in 0.. {
        let disk = Arc::new(intact_disk.copy_synced());
        let mut store = CHAIN.open_store(disk.clone(), KEEP_ALL);
        let link = fetch_link(&store, &anchor);
        disk.fail_after(write_count);
        let result = (store.put_link(anchor.get_data(), &link))
            .and_then(|()| store.commit())
            .and_then(|()| store.set_anchor(anchor.clone()));
        let reader = CHAIN.open_store(Arc::new(disk.copy_synced()), KEEP_ALL).get_reader();
        assert_eq!(reader.get_coverage().get_verified_ranges()[0], 0..=699, "write {write_count}");
        CHAIN.check_verified_ranges(&reader, 97);
        if result.is_ok() {
            assert_eq!(reader.get_coverage().get_anchor_slot(), LAST_SLOT);
            break;
        }
    }
}

#[test]
fn link_that_contradicts_the_stored_anchor_is_refused_before_any_write() {
    let ((mut store, disk), anchor) =
        (linking::FORK.create_holder(700), CHAIN.get_anchor(LAST_SLOT));
    disk.fail_after(0);
    let result = store.put_link(anchor.get_data(), &fetch_link(&store, &anchor));
    assert!(matches!(result, Err(StorageError::ConflictingHistory { .. })));
}

#[test]
fn link_to_an_abandoned_checkpoint_of_another_chain_costs_no_own_block() {
    let (mut store, _) = linking::FORK.create_holder(0);
    let (anchor, request) = (
        CHAIN.get_anchor(LAST_SLOT),
        HOLDER.get_coverage().anchor.clone().unwrap().get_chunk_request(0).unwrap(),
    );
    let link =
        anchor.verify_records(request, HOLDER.read_records_response(request).unwrap()).unwrap();
    store.put_link(anchor.get_data(), &link).unwrap();
    assert_eq!(linking::FORK.archive(&mut store, 0, 200).unwrap(), 200);
    assert_eq!(store.get_reader().get_coverage().get_verified_ranges(), [0..=199]);
    linking::FORK.check_verified_ranges(&store.get_reader(), 13);
}
