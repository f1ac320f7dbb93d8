//! Damage to one copy of the log loses nothing, and damage to both loses only the records that it hits.

use std::sync::Arc;

use cassowary_state::{BuiltBlock, ChainBuilder};

use super::*;
use crate::chain::tests::{add_with_payload, create_store, open, read_files};
use crate::{ChainStore, DetachedRecord, Disk, MemoryDisk};

const HEADER_BYTES: u64 = 101;

fn write_zeros(disk: &MemoryDisk, name: &str, offset: u64, length: u64) {
    disk.open_file(name).unwrap().write_at(offset, &vec![0; length as usize]).unwrap();
}

/// Requires that `store` has finalized the last of `blocks`, and returns each with its payload.
fn assert_finalized_chain(store: &ChainStore, blocks: &[BuiltBlock]) {
    let expected = blocks.last().unwrap().to_anchor();
    assert!(store.get_finalized() == Some(expected.checkpoint), "finality is lost");
    store.reclaim_space().unwrap();
    let anchor = store.load_anchor().unwrap().unwrap();
    assert_eq!(anchor.state.compute_root(), expected.state.compute_root());
    for built in blocks {
        assert!(store.read_record(built.root).unwrap() == Some(built.to_record()));
        assert!(store.read_payload_bytes(built.root).unwrap() == Some(built.envelope.encode()));
    }
}

/// Returns a disk with 64 finalized blocks whose only state file is that of slot 50, and the offsets of the
/// sixth block and of the finality record.
fn create_finalized_disk() -> (MemoryDisk, ChainBuilder, Vec<BuiltBlock>, [u64; 2]) {
    let (disk, builder, store, blocks) = create_store(64);
    store.add_state(blocks[49].root, &blocks[49].state).unwrap();
    let locations =
        [store.find_block_location(blocks[5].root).unwrap(), store.0.log.lock().get_end()];
    store.finalize(blocks[63].to_anchor().checkpoint).unwrap();
    store.reclaim_space().unwrap();
    (disk.copy_written(), builder, blocks, locations.map(|it| it.offset))
}

#[test]
fn finality_survives_several_flipped_bits_in_an_earlier_header_without_a_floor() {
    assert_eq!(get_record_length(0), HEADER_BYTES);
    let (intact_disk, builder, blocks, [header_offset, _]) = create_finalized_disk();
    for offset in header_offset..header_offset + HEADER_BYTES {
        let (disk, mut byte) = (Arc::new(intact_disk.copy_synced()), [0]);
        for name in get_segment_names(1) {
            let file = disk.open_file(&name).unwrap();
            file.read_at(offset, &mut byte).unwrap();
            file.write_at(offset, &[!byte[0]]).unwrap();
        }
        assert_finalized_chain(&open(&disk, &builder), &blocks[6..]);
    }
}

#[test]
fn start_repairs_any_damage_to_either_copy_from_the_other() {
    let (intact_disk, builder, blocks, offsets) = create_finalized_disk();
    let faults: [fn(&MemoryDisk, &str, u64); 5] = [
        |disk, name, offset| write_zeros(disk, name, offset, 60),
        |disk, name, offset| write_zeros(disk, name, offset + 90, 11),
        |disk, name, offset| disk.make_unreadable(name, offset),
        |disk, name, offset| disk.open_file(name).unwrap().set_length(offset + 5).unwrap(),
        |disk, name, _| disk.remove_file(name).unwrap(),
    ];
    let names = get_segment_names(1);
    for (inject_fault, offset) in
        faults.iter().flat_map(|it| [0, offsets[0], offsets[1]].map(|offset| (it, offset)))
    {
        for (name, other_name) in [(&names[0], &names[1]), (&names[1], &names[0])] {
            let disk = Arc::new(intact_disk.copy_synced());
            inject_fault(&disk, name, offset);
            assert_finalized_chain(&open(&disk, &builder), &blocks);
            let files = read_files(&disk);
            assert_finalized_chain(&open(&disk, &builder), &blocks);
            assert!(files == read_files(&disk), "the second start has written");
            let disk = Arc::new(disk.copy_synced());
            disk.remove_file(other_name).unwrap();
            assert_finalized_chain(&open(&disk, &builder), &blocks);
        }
    }
}

#[test]
fn read_repairs_the_first_copy_from_the_second() {
    let (disk, builder, blocks, [offset, _]) = create_finalized_disk();
    let disk = Arc::new(disk);
    let (store, files) = (open(&disk, &builder), read_files(&disk));
    write_zeros(&disk, &get_segment_names(1)[0], offset + 50, 200);
    assert_finalized_chain(&store, &blocks);
    assert!(store.take_damaged_blocks().is_empty() && files == read_files(&disk));
}

#[test]
fn secret_survives_the_loss_of_any_two_preambles() {
    let (intact_disk, builder, blocks, _) = create_finalized_disk();
    let mut names = intact_disk.list_files().unwrap();
    names.retain(|name| name.starts_with(LOG_PREFIX));
    assert_eq!(names.len(), 3);
    let disk = Arc::new(intact_disk);
    for intact_name in &names {
        for name in names.iter().filter(|name| *name != intact_name) {
            write_zeros(&disk, name, 0, FIRST_RECORD_OFFSET);
        }
        assert_finalized_chain(&open(&disk, &builder), &blocks);
    }
}

/// A proposer chooses some bytes of a block, and a peer can know the log's offsets.
#[test]
fn header_of_another_store_is_not_found_behind_a_lost_one() {
    let (source_disk, builder, _, [_, finality_offset]) = create_finalized_disk();
    let name = &get_segment_names(1)[0];
    let mut header = [0; HEADER_BYTES as usize];
    source_disk.open_file(name).unwrap().read_at(finality_offset, &mut header).unwrap();
    let (disk, _, store, blocks) = create_store(64);
    store.add_state(blocks[49].root, &blocks[49].state).unwrap();
    assert_eq!(disk.open_file(name).unwrap().get_length().unwrap(), finality_offset);
    disk.open_file(name).unwrap().write_at(finality_offset, &header).unwrap();
    assert_eq!(open(&disk, &builder).get_finalized().unwrap().epoch, 0);
}

#[test]
fn descendants_and_payloads_of_a_block_without_an_intact_copy_wait_for_it() {
    for offset_in_record in [0, HEADER_BYTES] {
        let (disk, builder, store, blocks) = create_store(10);
        let offset = store.find_block_location(blocks[4].root).unwrap().offset + offset_in_record;
        get_segment_names(1).iter().for_each(|name| write_zeros(&disk, name, offset, 60));
        let store = open(&disk, &builder);
        assert_eq!(store.get_unfinalized_roots().len(), 4);
        assert!(store.take_detached_record(10).unwrap().is_none());
        for (index, built) in blocks.iter().enumerate().skip(4) {
            store.add_block(&built.block, &built.state).unwrap();
            assert!(store.begin_stored_payload(built.header.slot, built.root).unwrap().is_some());
            store.finish_jobs().unwrap();
            assert!(store.has_payload(built.root));
            let block = store.take_detached_record(10).unwrap().map(|record| match record {
                DetachedRecord::Block(block) => block,
                DetachedRecord::Payload(..) => panic!("no payload is detached"),
            });
            assert_eq!(block.as_ref(), blocks.get(index + 1).map(|next| &next.block));
        }
        assert!(!store.has_ready_detached_records(10));
    }
}

#[test]
fn reported_finality_is_durable_in_both_copies() {
    let (disk, mut builder, store, mut blocks) = create_store(20);
    blocks.extend(builder.build_blocks(12).unwrap());
    blocks[20..].iter().for_each(|built| add_with_payload(&store, built));
    store.finalize(blocks[31].to_anchor().checkpoint).unwrap();
    for name in get_segment_names(1) {
        let disk = Arc::new(disk.copy_synced());
        disk.remove_file(&name).unwrap();
        assert_finalized_chain(&open(&disk, &builder), &blocks);
    }
}

/// Returns 96 blocks, and a store that has the first 40 with their payloads, opened after the loss of both copies of
/// the fifth one's header. With `is_finalized`, it had finalized all 96 before.
fn open_after_header_loss(is_finalized: bool) -> (ChainStore, Vec<BuiltBlock>) {
    let (disk, mut builder, store, mut blocks) = create_store(40);
    blocks.extend(builder.build_blocks(56).unwrap());
    let offset = store.find_block_location(blocks[4].root).unwrap().offset;
    if is_finalized {
        blocks[40..].iter().for_each(|built| store.add_block(&built.block, &built.state).unwrap());
        store.initialize(&blocks[95].to_anchor()).unwrap();
    }
    get_segment_names(1).iter().for_each(|name| write_zeros(&disk, name, offset, HEADER_BYTES));
    (open(&disk, &builder), blocks)
}

fn assert_payloads_stored(store: &ChainStore, blocks: &[BuiltBlock]) {
    store.prune_archived(u64::MAX);
    store.reclaim_space().unwrap();
    for BuiltBlock { header, root, envelope, .. } in blocks {
        let stored = store.get_payload_store().read(header.slot, *root).unwrap();
        assert!(stored == Some(envelope.encode()), "the payload of slot {} is lost", header.slot);
    }
}

#[test]
fn payload_of_a_damaged_block_is_kept_across_a_jump_of_the_anchor() {
    let (store, blocks) = open_after_header_loss(false);
    store.initialize(&blocks[95].to_anchor()).unwrap();
    assert_payloads_stored(&store, &blocks[..40]);
}

#[test]
fn unarchived_payloads_before_a_lost_header_survive_a_restart() {
    let (store, blocks) = open_after_header_loss(true);
    assert_payloads_stored(&store, &blocks[..40]);
}
