//! Intact payloads whose blocks a start has dropped, because an ancestor is damaged.

use std::sync::Arc;

use cassowary_history::HistoryAnchor;
use cassowary_state::{Anchor, BlockOptions, BuiltBlock, ChainBuilder};
use cassowary_types::Decode;

use crate::history::payload_file::PayloadFile;
use crate::{ChainStore, DroppedRecord, HistoryOptions, HistoryStore, MemoryDisk};

/// Returns 96 blocks, and a store that had the first 40 with their payloads and has dropped slots 5 to 40.
fn create_damaged_store() -> (ChainBuilder, Vec<BuiltBlock>, ChainStore) {
    let mut builder = ChainBuilder::new(1, 64);
    let chain = ChainStore::open(Arc::new(MemoryDisk::default()), builder.get_config()).unwrap();
    chain.initialize(builder.get_anchor()).unwrap();
    let blocks = builder.build_blocks(96).unwrap();
    for built in &blocks[..40] {
        chain.add_block(&built.block, &built.state).unwrap();
        chain.add_payload(&built.envelope).unwrap();
    }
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
    let options = HistoryOptions { history_slots: None, payload_retention: None };
    let mut history = HistoryStore::open(disk.clone(), config.genesis_block_root, options).unwrap();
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
