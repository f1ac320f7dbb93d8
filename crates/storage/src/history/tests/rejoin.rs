//! What `keep_payloads` copies and prunes before a jump of the anchor.

use std::sync::atomic::Ordering;

use super::*;
use crate::ChainStore;

/// Returns a chain store at genesis, with the blocks and payloads up to `last_slot`.
fn create_chain_store(last_slot: Slot) -> ChainStore {
    let disk = Arc::<MemoryDisk>::default();
    let chain = ChainStore::open(disk, CHAIN.builder.get_config()).unwrap();
    chain.initialize(CHAIN.builder.get_anchor()).unwrap();
    for built in CHAIN.blocks.iter().take_while(|built| built.header.slot <= last_slot) {
        chain.add_block(&built.block, &built.state).unwrap();
        chain.add_payload(&built.envelope).unwrap();
    }
    chain
}

#[test]
fn backfill_ends_at_the_child_of_the_last_kept_payload() {
    let options = HistoryOptions { history_slots: Some(0), ..KEEP_ALL };
    // The child of slot 700 follows two chunks without a block.
    for (last_slot, expected_chunk_count) in [(600, 3), (700, 6)] {
        let mut store = CHAIN.open_store(CHAIN.create_holder(64).1, options);
        store.keep_payloads(&CHAIN.get_anchor(LAST_SLOT), &create_chain_store(last_slot)).unwrap();
        store.set_anchor(CHAIN.get_anchor(LAST_SLOT)).unwrap();
        (0..expected_chunk_count).for_each(|_| backfill(&mut store, &HOLDER).unwrap());
        let reader = store.get_reader();
        assert!(reader.get_coverage().is_complete());
        assert_eq!(reader.get_payload(last_slot).unwrap(), HOLDER.get_payload(last_slot).unwrap());
        assert_eq!(reader.get_coverage().iter_stored_chunks().count(), expected_chunk_count);
    }
}

#[test]
fn pruning_before_a_jump_keeps_every_retained_payload_across_a_crash() {
    let (intact_disk, chain) = (CHAIN.create_holder(1450).1, create_chain_store(0));
    // Slot 700 has the last payload of the first file.
    for start_slot in [700, 701] {
        let options = HistoryOptions {
            payload_retention: PayloadRetention::Slots(8500 - start_slot),
            ..KEEP_ALL
        };
        for write_count in 0.. {
            let disk = Arc::new(intact_disk.copy_synced());
            let mut store = CHAIN.open_store(disk.clone(), options);
            disk.fail_after(write_count);
            let result = store.keep_payloads(&CHAIN.get_anchor(8500), &chain);
            for disk in [disk.copy_synced(), disk.copy_written()] {
                let reader = CHAIN.open_store(Arc::new(disk), options).get_reader();
                assert_eq!(reader.0.withdrawn_count.load(Ordering::Relaxed), 0);
                for slot in start_slot..1450 {
                    assert_eq!(reader.get_payload(slot).ok(), HOLDER.get_payload(slot).ok());
                }
            }
            if result.is_ok() {
                let has_file = disk.list_files().unwrap().contains(&"payloads-0000000000".into());
                assert_eq!(has_file, start_slot == 700);
                break;
            }
        }
    }
}

/// Returns the history of a node without peers that joined at slot 64, finalized `finalized_slot`,
/// and jumped to slot 8,400.
fn rejoin_without_join_chunk(finalized_slot: Slot) -> HistoryReader {
    let chain = create_chain_store(0);
    chain.initialize(&CHAIN.get_block_at(64).unwrap().to_anchor()).unwrap();
    for built in CHAIN.blocks.iter().filter(|it| (65..=finalized_slot).contains(&it.header.slot)) {
        chain.add_block(&built.block, &built.state).unwrap();
        chain.add_payload(&built.envelope).unwrap();
    }
    chain.finalize(CHAIN.get_block_at(finalized_slot).unwrap().to_anchor().checkpoint).unwrap();
    let disk = Arc::<MemoryDisk>::default();
    let mut store = CHAIN.open_store(disk.clone(), KEEP_ALL);
    assert_eq!(store.archive(CHAIN.get_anchor(finalized_slot), &chain).unwrap(), 0);
    store.keep_payloads(&CHAIN.get_anchor(8400), &chain).unwrap();
    let mut store = CHAIN.open_store(Arc::new(disk.copy_synced()), KEEP_ALL);
    store.set_anchor(CHAIN.get_anchor(8400)).unwrap();
    store.get_reader()
}

#[test]
fn rejoin_keeps_the_blocks_that_wait_for_their_join_chunk() {
    let reader = rejoin_without_join_chunk(576);
    for slot in 65..576 {
        assert!(reader.get_block(slot).ok() == HOLDER.get_block(slot).ok(), "slot {slot}");
        assert!(reader.get_payload(slot).ok() == HOLDER.get_payload(slot).ok(), "slot {slot}");
        CHAIN.check_record(&reader, slot, 8400);
    }
}

/// Expected failure: `journal/bugs/F341-rejoin-deletes-blocks-of-join-chunk.md`.
#[test]
#[should_panic(expected = "F341: the block of slot 220 is not served")]
fn rejoin_keeps_the_blocks_of_a_join_chunk_whose_end_was_not_finalized() {
    let reader = rejoin_without_join_chunk(224);
    reader.get_block(220).expect("F341: the block of slot 220 is not served");
}
