//! Damage to a record header loses no finality, and lets no forged record in.

use cassowary_state::{BuiltBlock, ChainBuilder};

use super::record_file::HEADER_BYTES;
use super::tests::{add_with_payload, create_store, open, read_files};
use super::*;
use crate::{Disk, MemoryDisk};

fn find_payload_location(store: &ChainStore, built: &BuiltBlock) -> Location {
    store.find_value(Column::Payload, built.root).unwrap().1
}

fn zero_header(disk: &MemoryDisk, location: Location) {
    let file = disk.open_file(&get_segment_name(location.segment)).unwrap();
    file.write_at(location.offset, &[0; HEADER_BYTES]).unwrap();
    file.sync().unwrap();
}

fn open_with_floor(
    disk: &Arc<MemoryDisk>,
    builder: &ChainBuilder,
    floor: Checkpoint,
) -> ChainStore {
    open(disk, builder).recover_floor(Some(floor)).unwrap()
}

/// Requires that `store` has finalized the last of `blocks`, and returns each with its payload.
fn assert_finalized_chain(store: &ChainStore, blocks: &[BuiltBlock]) {
    let expected = blocks.last().unwrap().to_anchor();
    assert!(store.get_finalized() == Some(expected.checkpoint), "finality is lost");
    store.reclaim_space().unwrap();
    let anchor = store.load_anchor().unwrap().unwrap();
    assert_eq!(anchor.state.compute_root(), expected.state.compute_root());
    for BuiltBlock { block, root, state, envelope, .. } in blocks {
        let record = state.create_block_record(block.clone(), *root, state.get_field_roots());
        assert!(store.read_record(*root).unwrap() == Some(record), "slot {}", block.message.slot);
        assert!(store.read_payload_bytes(*root).unwrap() == Some(envelope.encode()));
    }
}

/// XORs each of `masks` with each byte of the header of a payload before the finality record.
fn check_finality_after_header_damage(masks: &[u8], has_floor: bool) {
    let (intact_disk, builder, store, blocks) = create_store(32);
    let checkpoint = blocks[31].to_anchor().checkpoint;
    store.finalize(checkpoint).unwrap();
    let location = find_payload_location(&store, &blocks[5]);
    for offset in (location.offset..).take(HEADER_BYTES) {
        for mask in masks {
            let (disk, mut byte) = (Arc::new(intact_disk.copy_synced()), [0]);
            let file = disk.open_file(&get_segment_name(location.segment)).unwrap();
            file.read_at(offset, &mut byte).unwrap();
            file.write_at(offset, &[byte[0] ^ mask]).unwrap();
            let store = open(&disk, &builder).recover_floor(has_floor.then_some(checkpoint));
            assert!(store.unwrap().get_finalized() == Some(checkpoint), "finality is lost");
        }
    }
}

#[test]
fn finality_survives_a_flipped_bit_in_an_earlier_header() {
    check_finality_after_header_damage(&[1, 16, 128], false);
}

#[test]
fn finality_survives_several_flipped_bits_in_an_earlier_header() {
    check_finality_after_header_damage(&[255], true);
}

#[test]
#[should_panic(expected = "finality is lost")]
fn finality_survives_several_flipped_bits_in_an_earlier_header_without_a_floor() {
    check_finality_after_header_damage(&[255], false);
}

/// Returns a disk with 64 finalized blocks whose only state file is that of slot 50, and the locations of
/// the sixth payload and of the finality record. If `is_rotated`, a second segment begins with slot 41.
fn create_finalized_disk(
    is_rotated: bool,
) -> (MemoryDisk, ChainBuilder, Vec<BuiltBlock>, [Location; 2]) {
    let (disk, mut builder, store, mut blocks) = create_store(40);
    if is_rotated {
        store.seal_log().unwrap();
    }
    blocks.extend(builder.build_blocks(24).unwrap());
    blocks[40..].iter().for_each(|built| add_with_payload(&store, built));
    store.add_state(blocks[49].root, &blocks[49].state).unwrap();
    let locations = [find_payload_location(&store, &blocks[5]), store.0.log.lock().get_end()];
    store.finalize(blocks[63].to_anchor().checkpoint).unwrap();
    store.reclaim_space().unwrap();
    (disk.copy_files(), builder, blocks, locations)
}

#[test]
fn finalized_chain_survives_a_lost_header_disk_block_or_preamble() {
    for is_rotated in [false, true] {
        let (intact_disk, builder, blocks, [payload, finality]) = create_finalized_disk(is_rotated);
        let preamble = Location { offset: 0, ..payload };
        let faults: [&dyn Fn(&MemoryDisk); 4] = [
            &|disk| zero_header(disk, payload),
            &|disk| zero_header(disk, finality),
            &|disk| zero_header(disk, preamble),
            &|disk| disk.make_unreadable(&get_segment_name(payload.segment), payload.offset),
        ];
        for inject_fault in faults {
            let disk = Arc::new(intact_disk.copy_synced());
            inject_fault(&disk);
            let store = open_with_floor(&disk, &builder, blocks[63].to_anchor().checkpoint);
            assert_finalized_chain(&store, &blocks[10..]);
            let files = read_files(&disk.copy_files());
            assert_finalized_chain(&open(&disk, &builder), &blocks[10..]);
            assert!(files == read_files(&disk.copy_files()), "the second start has written");
        }
    }
}

#[test]
fn salvage_continues_after_a_kill_or_a_power_loss_at_any_write() {
    let (damaged_disk, builder, blocks, [payload, _]) = create_finalized_disk(false);
    zero_header(&damaged_disk, payload);
    let floor = blocks[63].to_anchor().checkpoint;
    for write_count in 0.. {
        let disk = Arc::new(damaged_disk.copy_synced());
        let store = open(&disk, &builder);
        disk.fail_after(write_count);
        let is_complete = store.recover_floor(Some(floor)).is_ok();
        for disk in [disk.copy_written(), disk.copy_synced()] {
            assert_finalized_chain(&open_with_floor(&disk.into(), &builder, floor), &blocks[6..]);
        }
        if is_complete {
            assert!(write_count > 100);
            break;
        }
    }
}

/// A payload can contain such records, with valid checksums.
#[test]
fn forged_records_behind_a_damaged_header_are_not_salvaged() {
    let (disk, mut builder, store, first_blocks) = create_store(6);
    let blocks = builder.build_blocks(58).unwrap();
    let append_record = |key, body: Vec<u8>| store.0.log.lock().append(key, body.into()).unwrap();
    let BuiltBlock { root, header, block, state, envelope, .. } = &blocks[3];
    let block_key = RecordKey {
        kind: RecordKind::Block,
        number: header.slot,
        root: *root,
        linked_root: header.parent_root,
    };
    let genesis = store.read_required_record(builder.get_config().genesis_block_root).unwrap();
    let signature = first_blocks[0].block.signature;
    for forgery_index in 0..8 {
        let (mut key, mut stored) = (
            block_key,
            StoredBlock {
                block: block.clone(),
                field_roots: state.get_field_roots().into(),
                finalized: state.get_finalized_checkpoint(),
                sync_committees: None,
            },
        );
        match forgery_index {
            0 => key.number += 1,
            1 => key.linked_root = genesis.root,
            2 => Arc::make_mut(&mut stored.block).message.body.graffiti = *root,
            3 => Arc::make_mut(&mut stored.block).signature = signature,
            4 => stored.field_roots[0] = *root,
            5 => stored.field_roots.clear(),
            6 => stored.finalized.epoch += 1,
            _ => stored.sync_committees = genesis.sync_committees.clone(),
        }
        append_record(key, stored.as_ssz_bytes());
    }
    let forged = SignedExecutionPayloadEnvelope { message: envelope.message.clone(), signature };
    append_record(RecordKey::new(RecordKind::Payload, header.slot, *root), forged.encode());
    blocks.iter().for_each(|built| add_with_payload(&store, built));
    store.finalize(blocks[57].to_anchor().checkpoint).unwrap();
    zero_header(&disk, find_payload_location(&store, &first_blocks[5]));

    let store = open_with_floor(&disk, &builder, blocks[25].to_anchor().checkpoint);
    assert_finalized_chain(&store, &blocks[..26]);
}

#[test]
fn first_block_of_a_period_is_salvaged_with_its_committees() {
    let (disk, builder, store, blocks) = create_store(32);
    let (genesis_root, floor) =
        (builder.get_config().genesis_block_root, blocks[31].to_anchor().checkpoint);
    let expected = store.read_required_record(genesis_root).unwrap();
    assert!(expected.sync_committees.is_some());
    let file = disk.open_file(&get_segment_name(1)).unwrap();
    file.write_at(0, &[0; preamble::PREAMBLE_BYTES as usize]).unwrap();
    let store = open_with_floor(&disk, &builder, floor);
    assert!(store.read_record(genesis_root).unwrap() == Some(expected));
}

#[test]
fn floor_on_a_pruned_fork_is_not_recovered() {
    let (disk, mut builder, store, _) = create_store(20);
    let mut fork_builder = builder.clone();
    let options = cassowary_state::BlockOptions { slot: Some(64), ..Default::default() };
    let fork = fork_builder.build_block(&options).unwrap();
    let blocks = builder.build_blocks(12).unwrap();
    blocks.iter().chain([&fork]).for_each(|built| add_with_payload(&store, built));
    store.finalize(blocks[11].to_anchor().checkpoint).unwrap();
    let files = read_files(&disk);
    assert_finalized_chain(&open_with_floor(&disk, &builder, fork.to_anchor().checkpoint), &blocks);
    assert!(files == read_files(&disk));
}

#[test]
fn dropped_payload_behind_a_damaged_header_needs_a_matching_block() {
    let (disk, mut builder, store, mut blocks) = create_store(10);
    blocks.extend(builder.build_blocks(1).unwrap());
    let mut forged = SignedExecutionPayloadEnvelope::clone(&blocks[10].envelope);
    forged.message.payload.transactions = vec![1].try_into().unwrap();
    store.add_block(&blocks[10].block, &blocks[10].state).unwrap();
    store.add_payload(&forged).unwrap();
    let [body, header] = [2, 6].map(|index| store.find_block_location(blocks[index].root).unwrap());
    zero_header(&disk, Location { offset: body.offset + HEADER_BYTES as u64, ..body });
    zero_header(&disk, header);

    let store = open(&disk, &builder);
    let mut dropped =
        store.find_dropped_payloads(blocks[0].state.get_registry(), |_, _| true).unwrap();
    for BuiltBlock { header, root, envelope, .. } in &blocks[2..] {
        let expected = (![7, 11].contains(&header.slot)).then(|| envelope.encode());
        assert!(
            dropped.read_payload(header.slot, *root).unwrap() == expected,
            "slot {}",
            header.slot
        );
    }
    blocks.extend(builder.build_blocks(21).unwrap());
    blocks[2..].iter().for_each(|built| store.add_block(&built.block, &built.state).unwrap());
    store.finalize(blocks[31].to_anchor().checkpoint).unwrap();
    assert!(blocks[..10].iter().all(|built| store.has_payload(built.root)));
    assert!(!store.has_payload(blocks[10].root));
}
