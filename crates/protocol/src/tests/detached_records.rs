//! The descendants of a block whose two copies are lost return from the log with their payloads, without a peer.

use cassowary_storage::Disk;

use super::repair::{LOG_NAMES, create_damage_error, damage_log, get_log_length};
use super::*;

/// Returns a node with `block_count` blocks and payloads, and the offsets of each block's record.
fn create_node(block_count: usize) -> (Harness, Vec<BuiltBlock>, Vec<std::ops::Range<u64>>) {
    let mut harness = Harness::start_at(block_count as Slot + 1, 0, 1);
    let blocks = harness.builder.build_blocks(block_count).unwrap();
    let mut offsets = Vec::new();
    for built in &blocks {
        let start_offset = get_log_length(&harness);
        harness.send_gossip(Topic::Block, &built.block);
        offsets.push(start_offset..get_log_length(&harness));
        harness.send_gossip(Topic::Payload, &built.envelope);
    }
    (harness, blocks, offsets)
}

pub(super) fn restart_node(mut harness: Harness) -> Harness {
    let config = harness.builder.get_config().clone();
    let store = ChainStore::open(harness.disk.clone(), &config).unwrap();
    let keys = KeyStore::create(&MemoryDisk::default(), &config, Vec::new(), 0).unwrap();
    harness.node = Node::open(config, store, keys, Default::default(), harness.now).unwrap();
    harness.poll_node();
    harness
}

fn repair_node(mut harness: Harness) -> Harness {
    harness.node = harness.node.repair(create_damage_error(), harness.now).unwrap();
    harness.poll_node();
    harness
}

/// Returns the slots of the `blocks` that the node lacks, or whose payload it lacks.
fn list_missing_slots(harness: &Harness, blocks: &[BuiltBlock]) -> Vec<Slot> {
    let chain = harness.node.get_chain();
    let missing =
        blocks.iter().filter(|it| !chain.has_block(it.root) || !chain.has_payload(it.root));
    missing.map(|built| built.header.slot).collect()
}

#[test]
fn descendants_that_a_repair_or_a_start_has_dropped_return_with_their_parent() {
    for drop_branch in [repair_node, restart_node] {
        let (harness, blocks, offsets) = create_node(40);
        [4, 20].into_iter().for_each(|index| damage_log(&harness, offsets[index].end - 7));
        let mut harness = drop_branch(harness);
        assert_eq!(list_missing_slots(&harness, &blocks), Vec::from_iter(5..=40));
        harness.send_gossip(Topic::Block, &blocks[4].block);
        assert_eq!(list_missing_slots(&harness, &blocks), Vec::from_iter(21..=40));
        harness.send_gossip(Topic::Block, &blocks[20].block);
        assert_eq!(harness.node.get_chain().get_head().root, blocks[39].root);
        assert!(list_missing_slots(&restart_node(harness), &blocks).is_empty());
    }
}

#[test]
fn dropped_descendants_return_after_a_start_from_a_summary_that_lacks_them() {
    let (harness, blocks, offsets) = create_node(10);
    damage_log(&harness, offsets[4].end - 7);
    let harness = repair_node(harness);
    let store = harness.node.get_chain().get_store();
    store.begin_summary(Vec::new()).unwrap();
    store.finish_jobs().unwrap();
    let mut harness = restart_node(harness);
    harness.send_gossip(Topic::Block, &blocks[4].block);
    assert_eq!(harness.node.get_chain().get_head().root, blocks[9].root);
}

#[test]
fn segment_with_detached_records_stays_until_finality_passes_them() {
    for is_replaced in [true, false] {
        let (harness, blocks, offsets) = create_node(50);
        damage_log(&harness, offsets[20].start);
        damage_log(&harness, offsets[40].end - 7);
        // The start has downloaded its finality floor, whose block is in a new segment.
        let store = ChainStore::open(harness.disk.clone(), harness.builder.get_config()).unwrap();
        store.seal_log().unwrap();
        store.initialize(&blocks[31].to_anchor()).unwrap();
        let mut harness = restart_node(harness);
        let store = harness.node.get_chain().get_store().clone();
        store.reclaim_space().unwrap();
        assert_eq!(list_missing_slots(&harness, &blocks[31..]), Vec::from_iter(41..=50));
        if is_replaced {
            harness.send_gossip(Topic::Block, &blocks[40].block);
            assert!(list_missing_slots(&harness, &blocks[31..]).is_empty());
        }
        store.initialize(&harness.builder.build_blocks(14).unwrap()[13].to_anchor()).unwrap();
        store.reclaim_space().unwrap();
        assert!(!harness.disk.list_files().unwrap().contains(&LOG_NAMES[0].into()));
    }
}

#[test]
fn detached_blocks_survive_a_power_loss_after_their_import() {
    let mut harness = Harness::start_at(51, 0, 1);
    // No payload syncs the log.
    let options = BlockOptions { parent_status: PayloadStatus::Empty, ..Default::default() };
    let (mut blocks, mut offsets) = (Vec::new(), Vec::new());
    for index in 0..50 {
        blocks.push(harness.builder.build_block(&options).unwrap());
        offsets.push(get_log_length(&harness));
        harness.send_gossip(Topic::Block, &blocks[index].block);
    }
    damage_log(&harness, offsets[20]);
    let store = ChainStore::open(harness.disk.clone(), harness.builder.get_config()).unwrap();
    store.initialize(&blocks[31].to_anchor()).unwrap();
    let mut harness = restart_node(harness);
    harness.node.get_chain().get_store().reclaim_space().unwrap();
    harness.disk = harness.disk.copy_synced().into();
    assert_eq!(restart_node(harness).node.get_chain().get_head().slot, 50);
}

#[test]
fn damaged_record_header_costs_only_its_record() {
    let (harness, blocks, offsets) = create_node(10);
    let payloads = harness.disk.open_file("payloads-0000000000.data").unwrap();
    payloads.write_at(4096, b"damaged").unwrap();
    damage_log(&harness, offsets[6].start);
    let mut harness = restart_node(harness);
    assert_eq!(list_missing_slots(&harness, &blocks), [7, 8, 9, 10]);
    harness.send_gossip(Topic::Block, &blocks[6].block);
    assert!(list_missing_slots(&harness, &blocks).is_empty());
}

#[test]
fn replacement_behind_a_damaged_header_survives_a_restart() {
    let (mut harness, blocks, offsets) = create_node(10);
    damage_log(&harness, offsets[4].start);
    assert!(harness.node.get_chain().get_store().read_block(blocks[4].root).is_err());
    harness.poll_node();
    harness.send_gossip(Topic::Block, &blocks[4].block);
    assert!(list_missing_slots(&restart_node(harness), &blocks).is_empty());
}

#[test]
fn unreadable_disk_block_costs_only_the_records_in_it() {
    let (harness, blocks, offsets) = create_node(30);
    LOG_NAMES.iter().for_each(|name| harness.disk.make_unreadable(name, offsets[10].start));
    let mut harness = restart_node(harness);
    assert!(harness.node.get_chain().get_head().slot <= 10);
    for built in &blocks[7..14] {
        harness.send_gossip(Topic::Block, &built.block);
        harness.send_gossip(Topic::Payload, &built.envelope);
    }
    assert!(list_missing_slots(&harness, &blocks).is_empty());
}

#[test]
fn payloads_of_detached_blocks_survive_finality_that_arrives_first() {
    for drop_branch in [repair_node, restart_node] {
        let (mut harness, mut blocks, offsets) = create_node(40);
        blocks.extend(harness.builder.build_blocks(100).unwrap());
        damage_log(&harness, offsets[4].end - 7);
        let mut harness = drop_branch(harness);
        harness.advance_time(100 * SLOT_DURATION);
        for built in &blocks[4..] {
            let (id, peer, body) = (MessageId(0), get_peer(0), built.block.as_ssz_bytes().into());
            let event = NetworkEvent::Gossip { id, peer, topic: Topic::Block, body };
            harness.node.handle_event(event, harness.now).unwrap();
        }
        harness.poll_node();
        let store = harness.node.get_chain().get_store();
        assert_eq!(store.get_finalized().unwrap().epoch, 2);
        for BuiltBlock { header, root, .. } in &blocks[..40] {
            assert!(store.has_payload(*root), "the payload of slot {} is lost", header.slot);
        }
    }
}
