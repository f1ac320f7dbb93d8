//! The migration of a log of format version 1, which these tests write as releases up to 0.5.3 did.

use cassowary_storage::frame::encode_frame;
use cassowary_storage::{Disk, StorageError};
use cassowary_types::{BlockRecord, Checkpoint, Root, SignedExecutionPayloadEnvelope};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::*;
use crate::chain::SignatureVerifier;

const HEADER_BYTES: u64 = 85;

/// Writes the segments of an old log.
struct OldLog {
    disk: MemoryDisk,
    builder: ChainBuilder,
    segment: u64,
}

/// A segment's file name and an offset in it.
type Position = (String, u64);

impl OldLog {
    /// Starts with the keys, the state and the records of genesis.
    fn new() -> Self {
        let (disk, builder) =
            (Arc::new(MemoryDisk::default()), ChainBuilder::create_version_1(1, 64));
        let store = ChainStore::open(disk.clone(), builder.get_config()).unwrap();
        store.initialize(builder.get_anchor()).unwrap();
        let record = store.read_required_record(builder.get_anchor().checkpoint.root).unwrap();
        let log = Self { disk: disk.copy_synced(), builder, segment: 1 };
        log.remove_files("log-");
        log.append_block(&record);
        log.append_finality(log.builder.get_anchor().checkpoint, record.root);
        log
    }

    fn remove_files(&self, prefix: &str) {
        for name in self.disk.list_files().unwrap().iter().filter(|it| it.starts_with(prefix)) {
            self.disk.remove_file(name).unwrap();
        }
    }

    fn append_record(&self, key: (u8, u64, Root, Root), body: &[u8]) -> Position {
        let name = format!("log-{:012}", self.segment);
        let file = self.disk.open_file(&name).unwrap();
        file.write_at(0, &(1u32, self.builder.get_config().genesis_block_root).as_ssz_bytes())
            .unwrap();
        let offset = file.get_length().unwrap();
        file.write_at(offset, &encode_frame(key, body)).unwrap();
        (name, offset)
    }

    fn append_block(&self, record: &BlockRecord) -> Position {
        let message = &record.block.message;
        self.append_record(
            (0, message.slot, record.root, message.parent_root),
            &encode_block(record),
        )
    }

    fn append_payload(&self, envelope: &SignedExecutionPayloadEnvelope) -> Position {
        let (slot, root) = (envelope.message.payload.slot, envelope.message.beacon_block_root);
        self.append_record((1, slot, root, Root::ZERO), &envelope.encode())
    }

    fn append_finality(&self, checkpoint: Checkpoint, base_root: Root) -> Position {
        self.append_record((2, checkpoint.epoch, checkpoint.root, base_root), &[])
    }

    /// Returns the positions of each block and of its payload.
    fn append_blocks(&self, blocks: &[BuiltBlock]) -> Vec<[Position; 2]> {
        let append = |it: &BuiltBlock| {
            [self.append_block(&it.to_record()), self.append_payload(&it.envelope)]
        };
        blocks.iter().map(append).collect()
    }

    /// Replaces the stored state with that of `built`.
    fn replace_state(&self, built: &BuiltBlock) {
        let disk = Arc::new(MemoryDisk::default());
        let store = ChainStore::open(disk.clone(), self.builder.get_config()).unwrap();
        store.initialize(self.builder.get_anchor()).unwrap();
        store.add_state(built.root, &built.state).unwrap();
        self.remove_files("state-");
        copy_file(&disk, &self.disk, &format!("state-{}", built.root));
    }

    fn open_store(
        &self,
        disk: &Arc<MemoryDisk>,
        floor: Option<Checkpoint>,
    ) -> Result<ChainStore, StorageError> {
        let config = self.builder.get_config();
        ChainStore::open(disk.clone(), config)?.recover_floor(floor, &SignatureVerifier(config))
    }

    /// Returns a node at `slot` on a copy of the log that `damage` has changed.
    fn start_node(&self, slot: Slot, damage: impl Fn(&MemoryDisk)) -> Harness {
        let mut harness = Harness::start_at(slot, 0, 1);
        harness.builder = self.builder.clone();
        harness.disk = self.disk.copy_written().into();
        damage(&harness.disk);
        self.open_store(&harness.disk, None).unwrap();
        super::detached_records::restart_node(harness)
    }
}

fn encode_block(record: &BlockRecord) -> Vec<u8> {
    (&record.block, record.field_roots.to_vec(), record.finalized, &record.sync_committees)
        .as_ssz_bytes()
}

fn copy_file(source: &MemoryDisk, target: &MemoryDisk, name: &str) {
    let file = source.open_file(name).unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    target.open_file(name).unwrap().write_at(0, &bytes).unwrap();
}

fn zero_header(disk: &MemoryDisk, (name, offset): &Position) {
    disk.open_file(name).unwrap().write_at(*offset, &[0; HEADER_BYTES as usize]).unwrap();
}

fn count_bytes(disk: &MemoryDisk) -> Vec<u64> {
    let names = disk.list_files().unwrap();
    names.iter().map(|name| disk.open_file(name).unwrap().get_length().unwrap()).collect()
}

/// Requires that `store` has finalized the last of `blocks`, and returns each with its payload.
fn assert_finalized_chain(store: &ChainStore, blocks: &[BuiltBlock]) {
    let expected = blocks.last().unwrap().to_anchor();
    assert!(store.get_finalized() == Some(expected.checkpoint), "finality is lost");
    store.reclaim_space().unwrap();
    let anchor = store.load_anchor().unwrap().unwrap();
    assert_eq!(anchor.state.compute_root(), expected.state.compute_root());
    for built @ BuiltBlock { root, header, envelope, .. } in blocks {
        assert!(
            store.read_record(*root).unwrap() == Some(built.to_record()),
            "slot {}",
            header.slot
        );
        assert!(store.read_payload_bytes(*root).unwrap() == Some(envelope.encode()));
    }
}

/// Returns a log of 64 finalized blocks whose only state is that of slot 50, with the positions of the sixth
/// payload and of the finality record. Each segment has up to `segment_block_count` blocks.
fn create_finalized_log(
    segment_block_count: usize,
    payload_bytes: usize,
) -> (OldLog, Vec<BuiltBlock>, [Position; 2]) {
    let (mut log, mut positions) = (OldLog::new(), Vec::new());
    let options = BlockOptions { payload_bytes, ..Default::default() };
    let blocks = Vec::from_iter((0..64).map(|_| log.builder.build_block(&options).unwrap()));
    for (segment, blocks) in (1..).zip(blocks.chunks(segment_block_count)) {
        log.segment = segment;
        positions.extend(log.append_blocks(blocks));
    }
    log.replace_state(&blocks[49]);
    let finality = log.append_finality(blocks[63].to_anchor().checkpoint, blocks[49].root);
    (log, blocks, [positions[5][1].clone(), finality])
}

#[test]
fn migration_continues_after_a_kill_or_a_power_loss_at_any_write() {
    let (log, blocks, [payload, _]) = create_finalized_log(24, 100);
    let floor = Some(blocks[63].to_anchor().checkpoint);
    let old_names = Vec::from_iter((1..=3).map(|number| format!("log-{number:012}")));
    for is_damaged in [false, true] {
        if is_damaged {
            zero_header(&log.disk, &payload);
        }
        let expected = &blocks[if is_damaged { 6 } else { 0 }..];
        for write_count in 0.. {
            let disk = Arc::new(log.disk.copy_written());
            disk.fail_after(write_count);
            let is_complete =
                log.open_store(&disk, floor).is_ok() && disk.get_remaining_write_count() > 0;
            let [killed, lost, undone] =
                [disk.copy_written(), disk.copy_synced(), disk.copy_synced()];
            // A power loss can also bring back any of the removed files.
            copy_file(&log.disk, &undone, &old_names[write_count as usize % 3]);
            for disk in [killed, lost, undone].map(Arc::new) {
                assert_finalized_chain(&log.open_store(&disk, floor).unwrap(), expected);
                assert!(disk.list_files().unwrap().iter().all(|name| !old_names.contains(name)));
            }
            if is_complete {
                assert!(write_count > 200);
                break;
            }
        }
    }
}

#[test]
fn return_of_the_last_old_segment_keeps_the_records_after_the_migration() {
    let (mut log, blocks, _) = create_finalized_log(64, 100);
    let disk = Arc::new(log.disk.copy_written());
    let (store, later_blocks) =
        (log.open_store(&disk, None).unwrap(), log.builder.build_blocks(32).unwrap());
    for built in &later_blocks {
        store.add_block(&built.block, &built.state).unwrap();
        store.add_payload(&built.envelope).unwrap();
    }
    store.finalize(later_blocks[31].to_anchor().checkpoint).unwrap();
    copy_file(&log.disk, &disk, "log-000000000001");
    assert_finalized_chain(&log.open_store(&disk, None).unwrap(), &[blocks, later_blocks].concat());
}

#[test]
fn migration_needs_free_space_for_about_one_segment() {
    let (log, _, _) = create_finalized_log(4, 100_000);
    let lengths = count_bytes(&log.disk);
    let max_bytes = lengths.iter().sum::<u64>() + 2 * lengths.iter().max().unwrap();
    for write_count in (0..400).step_by(5) {
        let disk = Arc::new(log.disk.copy_written());
        disk.fail_after(write_count);
        _ = log.open_store(&disk, None);
        assert!(count_bytes(&disk).iter().sum::<u64>() <= max_bytes);
    }
}

#[test]
fn finality_survives_a_flipped_bit_in_an_old_header_without_a_floor() {
    let (log, blocks, [(name, header_offset), _]) = create_finalized_log(64, 100);
    for offset in header_offset..header_offset + HEADER_BYTES {
        let (disk, mut byte) = (Arc::new(log.disk.copy_written()), [0]);
        let file = disk.open_file(&name).unwrap();
        file.read_at(offset, &mut byte).unwrap();
        file.write_at(offset, &[byte[0] ^ 1 << (offset % 8)]).unwrap();
        assert_finalized_chain(&log.open_store(&disk, None).unwrap(), &blocks);
    }
}

#[test]
fn finalized_chain_survives_a_lost_old_header_disk_block_or_preamble() {
    for segment_block_count in [40, 64] {
        let (log, blocks, [payload, finality]) = create_finalized_log(segment_block_count, 100);
        let faults: [&dyn Fn(&MemoryDisk); 4] = [
            &|disk| zero_header(disk, &payload),
            &|disk| zero_header(disk, &finality),
            &|disk| zero_header(disk, &(payload.0.clone(), 0)),
            &|disk| disk.make_unreadable(&payload.0, payload.1),
        ];
        for inject_fault in faults {
            let disk = Arc::new(log.disk.copy_written());
            inject_fault(&disk);
            let store = log.open_store(&disk, Some(blocks[63].to_anchor().checkpoint)).unwrap();
            assert_finalized_chain(&store, &blocks[10..]);
            let lengths = count_bytes(&disk);
            assert_finalized_chain(&log.open_store(&disk, None).unwrap(), &blocks[10..]);
            assert_eq!(lengths, count_bytes(&disk), "the second start has written");
        }
    }
}

/// A payload can contain such records, with valid checksums.
#[test]
fn forged_old_records_behind_a_damaged_header_are_not_stored() {
    let mut log = OldLog::new();
    let blocks = log.builder.build_blocks(64).unwrap();
    let positions = log.append_blocks(&blocks[..6]);
    let (built, signature) = (&blocks[9], blocks[0].block.signature);
    let genesis = log.builder.get_anchor();
    let genesis = genesis.state.create_block_record(
        genesis.block.clone(),
        genesis.checkpoint.root,
        genesis.state.get_field_roots(),
    );
    for forgery_index in 0..7 {
        let mut key = (0, built.header.slot, built.root, built.header.parent_root);
        let mut record = built.to_record();
        match forgery_index {
            0 => key.1 += 1,
            1 => key.3 = genesis.root,
            2 => Arc::make_mut(&mut record.block).message.body.graffiti = built.root,
            3 => Arc::make_mut(&mut record.block).signature = signature,
            4 => record.field_roots[0] = built.root,
            5 => record.finalized.epoch += 1,
            _ => record.sync_committees = genesis.sync_committees.clone(),
        }
        log.append_record(key, &encode_block(&record));
    }
    log.append_payload(&SignedExecutionPayloadEnvelope { signature, ..(*built.envelope).clone() });
    // This header's length would hide the rest of the segment.
    let (name, offset) = log.append_record((1, 7, built.root, Root::ZERO), &[0; 100_000]);
    log.disk.open_file(&name).unwrap().set_length(offset + HEADER_BYTES).unwrap();
    log.append_blocks(&blocks[6..]);
    log.append_finality(blocks[63].to_anchor().checkpoint, genesis.root);
    zero_header(&log.disk, &positions[5][1]);

    let disk = Arc::new(log.disk.copy_written());
    let store = log.open_store(&disk, Some(blocks[31].to_anchor().checkpoint)).unwrap();
    assert_finalized_chain(&store, &blocks[6..32]);
    assert!(store.get_unfinalized_roots().is_empty());
}

#[test]
fn first_block_of_a_period_is_migrated_with_its_committees() {
    let mut log = OldLog::new();
    let blocks = log.builder.build_blocks(32).unwrap();
    let (name, _) = &log.append_blocks(&blocks)[0][0];
    log.disk.open_file(name).unwrap().write_at(0, &[0; 36]).unwrap();
    let disk = Arc::new(log.disk.copy_written());
    let store = log.open_store(&disk, Some(blocks[31].to_anchor().checkpoint)).unwrap();
    let record = store.read_required_record(log.builder.get_config().genesis_block_root);
    assert!(record.unwrap().sync_committees.is_some());
}

#[test]
fn floor_on_a_pruned_fork_is_not_recovered() {
    let mut log = OldLog::new();
    let mut blocks = log.builder.build_blocks(20).unwrap();
    let options = BlockOptions { slot: Some(64), ..Default::default() };
    let fork = log.builder.clone().build_block(&options).unwrap();
    blocks.extend(log.builder.build_blocks(12).unwrap());
    log.append_blocks(&[&blocks[..], std::slice::from_ref(&fork)].concat());
    log.append_finality(blocks[31].to_anchor().checkpoint, blocks[0].header.parent_root);
    let store = log.open_store(&log.disk.copy_written().into(), Some(fork.to_anchor().checkpoint));
    assert_finalized_chain(&store.unwrap(), &blocks);
}

#[test]
fn unfinalized_old_records_behind_a_damaged_header_are_verified() {
    let mut log = OldLog::new();
    let blocks = log.builder.build_blocks(32).unwrap();
    let positions = log.append_blocks(&blocks);
    let mut unsigned =
        log.builder.clone().build_block(&BlockOptions::default()).unwrap().to_record();
    Arc::make_mut(&mut unsigned.block).signature = blocks[0].block.signature;
    let options = BlockOptions { slot: Some(34), ..Default::default() };
    let future = log.builder.build_block(&options).unwrap();
    log.append_block(&unsigned);
    log.append_block(&future.to_record());
    log.append_finality(blocks[31].to_anchor().checkpoint, blocks[0].header.parent_root);

    let mut harness = log.start_node(33, |disk| zero_header(disk, &positions[31][1]));
    for is_due in [false, true] {
        let chain = harness.node.get_chain();
        assert_eq!([unsigned.root, future.root].map(|it| chain.has_block(it)), [false, is_due]);
        assert_eq!(chain.get_finalized().epoch, 0);
        harness.advance_time(SLOT_DURATION);
    }
}

#[test]
fn old_payload_without_its_block_is_verified_when_that_arrives() {
    for last_slot in [12, 140] {
        let mut log = OldLog::new();
        let blocks = log.builder.build_blocks(last_slot).unwrap();
        let positions = log.append_blocks(&blocks[..10]);
        let mut forged = SignedExecutionPayloadEnvelope::clone(&blocks[10].envelope);
        forged.message.payload.transactions = vec![1].try_into().unwrap();
        log.append_payload(&forged);
        let mut harness = log.start_node(last_slot as Slot, |disk| {
            zero_header(disk, &(positions[2][0].0.clone(), positions[2][0].1 + HEADER_BYTES));
            zero_header(disk, &positions[6][0]);
        });
        assert_eq!(harness.node.get_chain().get_head().slot, 2);
        for built in &blocks[2..] {
            let (id, peer, body) = (MessageId(0), get_peer(0), built.block.as_ssz_bytes().into());
            let event = NetworkEvent::Gossip { id, peer, topic: Topic::Block, body };
            harness.node.handle_event(event, harness.now).unwrap();
        }
        (0..2).for_each(|_| harness.poll_node());
        let store = harness.node.get_chain().get_store();
        assert_eq!(store.get_finalized().unwrap().epoch > 0, last_slot == 140);
        let has_payloads = Vec::from_iter(blocks[..11].iter().map(|it| store.has_payload(it.root)));
        assert_eq!(has_payloads, [&[true; 10][..], &[false]].concat());
    }
}

#[test]
fn randomly_damaged_old_log_yields_no_other_data() {
    let (log, blocks, _) = create_finalized_log(24, 100);
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for _ in 0..200 {
        let disk = Arc::new(log.disk.copy_written());
        for _ in 0..3 {
            let file = disk.open_file(&format!("log-{:012}", random.random_range(1..=3))).unwrap();
            let offset = random.random_range(36..=file.get_length().unwrap());
            let bytes = Vec::from_iter((0..random.random_range(0..3000)).map(|_| random.random()));
            match random.random_range(0..8) {
                0 => file.set_length(offset).unwrap(),
                _ => file.write_at(offset, &bytes).unwrap(),
            }
        }
        let store = log.open_store(&disk, Some(blocks[63].to_anchor().checkpoint)).unwrap();
        for built in &blocks {
            let record = store.read_record(built.root).ok().flatten();
            assert!(record.is_none_or(|record| record == built.to_record()));
            let payload = store.get_payload_store().read(built.header.slot, built.root).unwrap();
            assert!(payload.is_none_or(|bytes| bytes == built.envelope.encode()));
        }
    }
}
