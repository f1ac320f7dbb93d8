//! A running node continues after it has read damaged data.

use cassowary_storage::{Disk, StorageError};

use super::*;
use crate::chain::Chain;
use crate::chain::limits::MAX_REPAIRS_PER_EPOCH;

pub(super) const LOG_NAMES: [&str; 2] = ["log-000000000001-a", "log-000000000001-b"];

pub(super) fn get_log_length(harness: &Harness) -> u64 {
    harness.disk.open_file(LOG_NAMES[0]).unwrap().get_length().unwrap()
}

/// Damages both copies.
pub(super) fn damage_log(harness: &Harness, offset: u64) {
    for log in LOG_NAMES.map(|name| harness.disk.open_file(name).unwrap()) {
        log.write_at(offset, b"damaged").unwrap();
        log.sync().unwrap();
    }
}

pub(super) fn create_damage_error() -> ProtocolError {
    StorageError::Damaged("a test record".into()).into()
}

#[test]
fn damaged_payload_of_a_full_head_is_fetched_again() {
    let mut harness = Harness::start_at(1, 0, 3);
    harness.answer_statuses(&harness.build_status(&[]));
    let built = harness.build_block();
    harness.send_gossip(Topic::Block, &built.block);
    harness.send_gossip(Topic::Payload, &built.envelope);
    let ptc_vote = harness.builder.build_payload_attestation(true, 0..512);
    harness.send_gossip(Topic::PtcVote, &ptc_vote);
    let expected = harness.node.get_snapshot().unwrap();
    assert_eq!(expected.head.payload_status, PayloadStatus::Full);
    let payloads = harness.disk.open_file("payloads-0000000000.data").unwrap();
    payloads.write_at(payloads.get_length().unwrap() - 7, b"damaged").unwrap();
    assert!(harness.node.get_chain().get_store().read_payload_bytes(built.root).is_err());

    let error = harness.node.update_head().unwrap_err();
    harness.node = harness.node.repair(error, harness.now).unwrap();
    harness.poll_node();
    assert!(harness.node.get_snapshot().is_none());
    harness.answer_statuses(&harness.build_status(&[&built]));
    harness.answer_fetch(&[&built.envelope]);
    harness.send_gossip(Topic::PtcVote, &ptc_vote);
    let actual = harness.node.get_snapshot().unwrap();
    assert_eq!((actual.head, actual.view_digest), (expected.head, expected.view_digest));
}

#[test]
fn damaged_block_that_finality_needs_is_fetched_again_durably() {
    let mut harness = Harness::start_at(129, 0, 3);
    harness.answer_statuses(&harness.build_status(&[]));
    let blocks = harness.builder.build_blocks(128).unwrap();
    let mut header_offsets = Vec::new();
    for built in &blocks[..127] {
        header_offsets.push(get_log_length(&harness));
        harness.send_gossip(Topic::Block, &built.block);
        harness.send_gossip(Topic::Payload, &built.envelope);
    }
    // The last block finalizes that of slot 64. The node is waiting for a status at that time.
    damage_log(&harness, header_offsets[63]);
    harness.advance_time(SLOT_DURATION);
    assert!(!harness.requests.is_empty());
    let body = blocks[127].block.as_ssz_bytes().into();
    harness.node.submit(Topic::Block, body, harness.now).unwrap();
    let error =
        harness.node.update_head().and_then(|_| harness.node.poll(harness.now)).unwrap_err();
    harness.node = harness.node.repair(error, harness.now).unwrap();
    assert_eq!(harness.node.get_chain().get_head().slot, 63);

    harness.answer_statuses(&harness.build_status(&[]));
    for built in &blocks[63..] {
        harness.send_gossip(Topic::Block, &built.block);
        harness.send_gossip(Topic::Payload, &built.envelope);
    }
    harness.answer_statuses(&harness.build_status(&[&blocks[127]]));
    let snapshot = harness.node.get_chain().get_snapshot();
    assert_eq!((snapshot.head.root, snapshot.finalized.checkpoint.epoch), (blocks[127].root, 2));
    assert_eq!(harness.reports, []);

    let config = harness.builder.get_config();
    let store = ChainStore::open(Arc::new(harness.disk.copy_synced()), config).unwrap();
    assert_eq!(Chain::open(config.clone(), store).unwrap().get_head().root, blocks[127].root);
}

#[test]
fn damaged_block_that_a_client_has_read_is_fetched_again_and_keeps_its_descendants() {
    let mut harness = Harness::start_at(3, 0, 1);
    harness.answer_statuses(&harness.build_status(&[]));
    let (blocks, store) =
        (harness.builder.build_blocks(3).unwrap(), harness.node.get_chain().get_store().clone());
    let mut end_offsets = Vec::new();
    for built in &blocks {
        harness.send_gossip(Topic::Block, &built.block);
        end_offsets.push(get_log_length(&harness));
        harness.send_gossip(Topic::Payload, &built.envelope);
    }
    damage_log(&harness, end_offsets[1] - 7);
    assert!(store.read_block(blocks[1].root).is_err());
    harness.advance_time(SLOT_DURATION * 3 / 4);
    assert_eq!(harness.node.get_chain().get_head().root, blocks[2].root);

    let mut forged = (*blocks[1].block).clone();
    forged.signature = blocks[0].block.signature;
    harness.send_gossip(Topic::Block, &forged);
    harness.send_status(0, harness.build_status(&[&blocks[2]]));
    harness.answer_fetch(&[&blocks[1].block]);
    assert_eq!(store.read_block(blocks[1].root).unwrap().as_ref(), Some(&blocks[1].block));
    assert_eq!(
        (harness.count_fetches(), harness.node.get_chain().list_damaged_blocks()),
        (0, vec![])
    );

    store.sync().unwrap();
    let config = harness.builder.get_config();
    let store = ChainStore::open(Arc::new(harness.disk.copy_synced()), config).unwrap();
    assert_eq!(Chain::open(config.clone(), store).unwrap().get_head().root, blocks[2].root);
}

#[test]
fn fork_whose_state_needs_a_damaged_block_waits_for_that_block_and_drops_no_branch() {
    let mut harness = Harness::start_at(50, 0, 1);
    harness.answer_statuses(&harness.build_status(&[]));
    let options = BlockOptions { participation: 0.0, ..Default::default() };
    let blocks = Vec::from_iter((0..30).map(|_| harness.builder.build_block(&options).unwrap()));
    let mut end_offsets = Vec::new();
    for built in &blocks {
        harness.send_gossip(Topic::Block, &built.block);
        end_offsets.push(get_log_length(&harness));
        harness.send_gossip(Topic::Payload, &built.envelope);
    }
    (1..3).for_each(|index| damage_log(&harness, end_offsets[index] - 7));
    let options = BlockOptions { slot: Some(31), ..options };
    let fork = harness.builder.fork_at(blocks[4].state.clone()).build_block(&options).unwrap();

    for built in &blocks[1..3] {
        harness.send_gossip(Topic::Block, &fork.block);
        harness.send_status(0, harness.build_status(&[&blocks[29]]));
        harness.answer_fetch(&[&built.block]);
    }
    harness.send_gossip(Topic::Block, &fork.block);
    assert!([fork.root, blocks[29].root].iter().all(|it| harness.node.get_chain().has_block(*it)));
}

#[test]
fn damaged_block_that_no_peer_holds_does_not_hide_one_of_another_branch() {
    let mut harness = Harness::start_at(3, 0, 1);
    harness.answer_statuses(&harness.build_status(&[]));
    let store = harness.node.get_chain().get_store().clone();
    let [_, shared] = [1, 2].map(|slot| {
        let options = BlockOptions { slot: Some(slot), ..Default::default() };
        let built = harness.builder.clone().build_block(&options).unwrap();
        harness.send_gossip(Topic::Block, &built.block);
        let end_offset = get_log_length(&harness);
        harness.send_gossip(Topic::Payload, &built.envelope);
        damage_log(&harness, end_offset - 7);
        assert!(store.read_block(built.root).is_err());
        built
    });
    for _ in 0..3 {
        harness.advance_time(SLOT_DURATION);
        harness.send_status(0, harness.build_status(&[&shared]));
        let is_shared = |(_, body): &(_, ChainRequest)| matches!(body, ChainRequest::Blocks(it) if it.target == shared.root);
        match harness.requests.iter().any(is_shared) {
            true => harness.answer_fetch(&[&shared.block]),
            false => {
                _ = harness.answer_requests(false, Err(RequestError::Refused(Refusal::Unavailable)))
            }
        }
    }
    assert_eq!(store.read_block(shared.root).unwrap(), Some(shared.block));
}

#[test]
fn finality_advances_after_damage_to_the_preamble_of_an_open_segment() {
    let mut harness = Harness::start_at(130, 0, 1);
    LOG_NAMES
        .iter()
        .for_each(|it| harness.disk.open_file(it).unwrap().write_at(0, &[0; 36]).unwrap());
    for built in harness.builder.build_blocks(130).unwrap() {
        harness.send_gossip(Topic::Block, &built.block);
        harness.send_gossip(Topic::Payload, &built.envelope);
    }
    assert_eq!(harness.node.get_chain().get_finalized().epoch, 2);
}

#[test]
fn repaired_node_waits_as_after_a_start() {
    let mut harness = Harness::new(VALIDATOR_COUNT, 0);
    harness.advance_time(2 * SLOT_DURATION);
    assert!(harness.node.get_snapshot().is_some());
    harness.published.clear();
    harness.node = harness.node.repair(create_damage_error(), harness.now).unwrap();
    harness.poll_node();
    harness.advance_time(SLOT_DURATION);
    assert!(harness.node.get_snapshot().is_none());
    assert_eq!(harness.published, []);
    harness.advance_time(SLOT_DURATION);
    assert!(harness.published.contains(&Topic::Block));
}

#[test]
fn other_errors_and_recurring_damage_stop_the_node() {
    let Harness { node, now, .. } = Harness::new(0, 1);
    assert!(node.repair(StorageError::from(std::io::Error::other("full")).into(), now).is_err());

    let Harness { mut node, mut now, .. } = Harness::new(0, 1);
    for _ in 0..2 {
        now += 32 * SLOT_DURATION;
        for _ in 0..MAX_REPAIRS_PER_EPOCH {
            node = node.repair(create_damage_error(), now).unwrap();
        }
    }
    assert!(node.repair(create_damage_error(), now).is_err());
}

#[test]
fn damage_to_many_records_in_one_epoch_does_not_stop_the_node() {
    let Harness { mut node, now, .. } = Harness::new(0, 1);
    for index in 0..2 * MAX_REPAIRS_PER_EPOCH {
        node = node.repair(StorageError::Damaged(format!("record {index}")).into(), now).unwrap();
    }
    assert_eq!(node.get_chain().get_head().slot, 0);
}

#[test]
fn lost_finalized_state_is_stored_again_from_memory() {
    let mut harness = Harness::start_at(140, 0, 1);
    let blocks = harness.builder.build_blocks(140).unwrap();
    for built in &blocks {
        harness.send_gossip(Topic::Block, &built.block);
        harness.send_gossip(Topic::Payload, &built.envelope);
    }
    let expected = (blocks[139].root, blocks[139].state.get_finalized_checkpoint());
    assert_eq!(expected.1.epoch, 2);
    for name in harness.disk.list_files().unwrap().iter().filter(|it| it.starts_with("state-")) {
        harness.disk.make_unreadable(name, 0);
    }
    let node = harness.node.repair(create_damage_error(), harness.now).unwrap();
    let config = harness.builder.get_config();
    let store = ChainStore::open(Arc::new(harness.disk.copy_synced()), config).unwrap();
    for chain in [node.get_chain(), &Chain::open(config.clone(), store).unwrap()] {
        assert_eq!((chain.get_head().root, chain.get_finalized()), expected);
    }
}
