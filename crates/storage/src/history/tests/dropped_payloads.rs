//! Intact payloads whose blocks a start has dropped, because an ancestor is damaged.

use std::sync::Arc;

use cassowary_history::HistoryAnchor;
use cassowary_state::{BuiltBlock, ChainBuilder};
use cassowary_types::Decode;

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
#[should_panic(expected = "the payload of slot 20 is lost after finality")]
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

#[test]
#[should_panic(expected = "the payload of slot 20 is lost")]
fn dropped_payloads_are_kept_across_a_jump_of_the_anchor() {
    let (builder, blocks, chain) = create_damaged_store();
    let (config, disk) = (builder.get_config(), Arc::new(MemoryDisk::default()));
    let options = HistoryOptions { history_slots: None, payload_retention: None };
    let mut history = HistoryStore::open(disk, config.genesis_block_root, options).unwrap();
    history.set_anchor(Arc::new(HistoryAnchor::new(builder.get_anchor(), config))).unwrap();
    history.keep_payloads(&HistoryAnchor::new(&blocks[95].to_anchor(), config), &chain).unwrap();
    for slot in [3, 20] {
        assert!(history.staged.has_payload(slot), "the payload of slot {slot} is lost");
    }
}
