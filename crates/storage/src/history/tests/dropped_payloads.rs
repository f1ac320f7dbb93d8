//! Intact payloads before and after a damaged block.

use std::sync::Arc;

use cassowary_history::HistoryAnchor;
use cassowary_state::{Anchor, BlockOptions, BuiltBlock, ChainBuilder};
use cassowary_types::Decode;

use super::{KEEP_ALL, fetch_chunk};
use crate::history::payload_file::PayloadFile;
use crate::{ChainStore, Disk, DroppedRecord, HistoryStore, MemoryDisk};

/// Returns 96 blocks, and a store on `disk` that has the first 40 with their payloads.
fn create_store(disk: Arc<MemoryDisk>) -> (ChainBuilder, Vec<BuiltBlock>, ChainStore) {
    let mut builder = ChainBuilder::new(1, 64);
    let chain = ChainStore::open(disk, builder.get_config()).unwrap();
    chain.initialize(builder.get_anchor()).unwrap();
    let blocks = builder.build_blocks(96).unwrap();
    for built in &blocks[..40] {
        chain.add_block(&built.block, &built.state).unwrap();
        chain.add_payload(&built.envelope).unwrap();
    }
    (builder, blocks, chain)
}

/// Like `create_store`, but the store has dropped slots 5 to 40.
fn create_damaged_store() -> (ChainBuilder, Vec<BuiltBlock>, ChainStore) {
    let (builder, blocks, chain) = create_store(Arc::default());
    chain.withdraw_block(blocks[4].root);
    (builder, blocks, chain)
}

#[test]
fn dropped_payloads_return_although_finality_overtakes_their_scan() {
    for order in ["before", "after"] {
        let (_, blocks, chain) = create_damaged_store();
        blocks[4..].iter().for_each(|built| chain.add_block(&built.block, &built.state).unwrap());
        if order == "after" {
            chain.finalize(blocks[63].to_anchor().checkpoint).unwrap();
        }
        while chain.is_dropped_scan_due(96) {
            if let Some(DroppedRecord::Payload(bytes)) = chain.scan_dropped_records(96).unwrap() {
                chain.add_payload(&Decode::from_ssz_bytes(&bytes).unwrap()).unwrap();
            }
        }
        assert!(
            chain.has_payload(blocks[19].root),
            "the payload of slot 20 is lost {order} finality"
        );
    }
}

/// Returns the first payload file of a history at `archived` that has kept the payloads of `chain` for a jump to `target`.
fn keep_payloads(
    builder: &ChainBuilder,
    chain: &ChainStore,
    archived: &Anchor,
    target: &BuiltBlock,
) -> PayloadFile {
    let (config, disk) = (builder.get_config(), Arc::new(MemoryDisk::default()));
    let mut history =
        HistoryStore::open(disk.clone(), config.genesis_block_root, KEEP_ALL).unwrap();
    history.set_anchor(Arc::new(HistoryAnchor::new(archived, config))).unwrap();
    history.keep_payloads(&HistoryAnchor::new(&target.to_anchor(), config), chain).unwrap();
    PayloadFile::open(&*disk, 0).unwrap()
}

#[test]
fn dropped_payloads_are_kept_across_a_jump_of_the_anchor() {
    let (builder, blocks, chain) = create_damaged_store();
    let file = keep_payloads(&builder, &chain, builder.get_anchor(), &blocks[95]);
    for slot in 1..=40 {
        assert!(
            file.read(slot).unwrap() == Some(blocks[slot as usize - 1].envelope.encode()),
            "the payload of slot {slot} is lost"
        );
    }
}

#[test]
fn distant_jump_prefers_the_newest_branch_and_keeps_no_fork_of_archived_slots() {
    let (mut builder, blocks, chain) = create_damaged_store();
    let options = BlockOptions { slot: Some(9600), ..Default::default() };
    let target = builder.build_block(&options).unwrap();
    let mut fork_builder = ChainBuilder::new(1, 64);
    let options = BlockOptions { graffiti: [1; 32].into(), ..Default::default() };
    let fork = Vec::from_iter((0..41).map(|_| fork_builder.build_block(&options).unwrap()));
    for (new_blocks, expected) in [(&fork[..39], &blocks), (&fork[39..], &fork)] {
        for built in new_blocks {
            chain.add_block(&built.block, &built.state).unwrap();
            chain.add_payload(&built.envelope).unwrap();
        }
        let file = keep_payloads(&builder, &chain, builder.get_anchor(), &target);
        for BuiltBlock { header, envelope, .. } in &expected[..40] {
            assert!(
                file.read(header.slot).unwrap() == Some(envelope.encode()),
                "slot {}",
                header.slot
            );
        }
    }
    chain.withdraw_block(fork[20].root);
    let file = keep_payloads(&builder, &chain, &blocks[63].to_anchor(), &target);
    assert!(file.read(10).unwrap() == Some(blocks[9].envelope.encode()));
    assert!(file.read(41).unwrap().is_none());
}

/// Zeroes one root in the `part` of the record of `built`: its "header" or its "body".
fn damage_block(disk: &MemoryDisk, built: &BuiltBlock, part: &str) {
    let pattern = if part == "body" { &built.header.state_root[..] } else { &built.root[..] };
    let file = disk.open_file("log-000000000001").unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    let offset = bytes.windows(pattern.len()).position(|window| window == pattern).unwrap();
    file.write_at(offset as u64, &vec![0; pattern.len()]).unwrap();
}

#[test]
#[should_panic(expected = "the payload is lost with the header of its block")]
fn payload_of_a_damaged_block_is_kept_across_a_jump_of_the_anchor() {
    for part in ["body", "header"] {
        let disk = Arc::new(MemoryDisk::default());
        let (builder, blocks, _) = create_store(disk.clone());
        damage_block(&disk, &blocks[4], part);
        let chain = ChainStore::open(disk, builder.get_config()).unwrap();
        let file = keep_payloads(&builder, &chain, builder.get_anchor(), &blocks[95]);
        assert!(file.read(6).unwrap().is_some());
        assert!(
            file.read(5).unwrap().is_some(),
            "the payload is lost with the {part} of its block"
        );
    }
}

/// Finalizes 96 blocks and damages the `part` of the fifth one's record before the archive reads it. Requires
/// every payload in the history once a peer has delivered the chunk.
fn check_payloads_of_a_damaged_chunk(part: &str, is_restarted: bool) {
    let [(.., peer, _), (disk, builder, mut chain, mut history, anchor)] =
        [false, true].map(|is_damaged| {
            let disk = Arc::new(MemoryDisk::default());
            let (builder, blocks, chain) = create_store(disk.clone());
            blocks[40..]
                .iter()
                .for_each(|built| chain.add_block(&built.block, &built.state).unwrap());
            chain.initialize(&blocks[95].to_anchor()).unwrap();
            if is_damaged {
                damage_block(&disk, &blocks[4], part);
            }
            let config = builder.get_config();
            let anchor = Arc::new(HistoryAnchor::new(&blocks[95].to_anchor(), config));
            let mut history = HistoryStore::open(
                Arc::new(MemoryDisk::default()),
                config.genesis_block_root,
                KEEP_ALL,
            )
            .unwrap();
            chain.prune_archived(history.archive(anchor.clone(), &chain).unwrap());
            (disk, builder, chain, history, anchor)
        });
    if is_restarted {
        let floor = chain.get_finalized();
        chain = ChainStore::open(disk, builder.get_config()).unwrap().recover_floor(floor).unwrap();
    }
    fetch_chunk(&mut history, &peer.get_reader(), 0).unwrap();
    history.archive(anchor, &chain).unwrap();
    let lost_slots = Vec::from_iter((1..=40).filter(|slot| !history.staged.has_payload(*slot)));
    assert!(lost_slots.is_empty(), "the payloads of slots {lost_slots:?} are lost");
}

#[test]
fn payload_of_a_damaged_finalized_block_is_archived() {
    check_payloads_of_a_damaged_chunk("body", false);
    check_payloads_of_a_damaged_chunk("header", false);
}

#[test]
fn unarchived_payloads_before_a_damaged_block_survive_a_restart() {
    check_payloads_of_a_damaged_chunk("body", true);
}

#[test]
#[should_panic(expected = "the payloads of slots [1, 2, 3, 4, 5] are lost")]
fn unarchived_payloads_before_a_lost_header_survive_a_restart() {
    check_payloads_of_a_damaged_chunk("header", true);
}
