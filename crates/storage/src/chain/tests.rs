use cassowary_state::{BlockOptions, BuiltBlock, ChainBuilder};

use super::log::get_segment_names;
use super::*;
use crate::frame::FileFormat;
use crate::{Disk, MemoryDisk};

pub fn open(disk: &Arc<MemoryDisk>, builder: &ChainBuilder) -> ChainStore {
    ChainStore::open(disk.clone(), builder.get_config()).unwrap()
}

/// Returns a store at genesis with `block_count` blocks and their payloads. Block `i` has slot `i + 1`.
pub fn create_store(
    block_count: usize,
) -> (Arc<MemoryDisk>, ChainBuilder, ChainStore, Vec<BuiltBlock>) {
    let (disk, mut builder) = (Arc::default(), ChainBuilder::new(1, 64));
    let store = open(&disk, &builder);
    store.initialize(builder.get_anchor()).unwrap();
    let blocks = builder.build_blocks(block_count).unwrap();
    blocks.iter().for_each(|built| add_with_payload(&store, built));
    (disk, builder, store, blocks)
}

pub fn add_with_payload(store: &ChainStore, built: &BuiltBlock) {
    store.add_block(&built.block, &built.state).unwrap();
    store.add_payload(&built.envelope).unwrap();
}

pub fn read_files(disk: &MemoryDisk) -> Vec<(String, Vec<u8>)> {
    let read_file = |name: String| {
        let file = disk.open_file(&name).unwrap();
        let mut bytes = vec![0; file.get_length().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        (name, bytes)
    };
    disk.list_files().unwrap().into_iter().map(read_file).collect()
}

/// Flips a bit of the first occurrence of `pattern` in each file, and so in both copies of the log.
fn flip_bit(disk: &MemoryDisk, pattern: &[u8]) {
    for (name, bytes) in read_files(disk) {
        if let Some(offset) = bytes.windows(pattern.len()).position(|window| window == pattern) {
            disk.open_file(&name).unwrap().write_at(offset as u64, &[pattern[0] ^ 1]).unwrap();
        }
    }
}

/// Adds a block with its payload, and starts a new segment after it.
fn add_in_own_segment(store: &ChainStore, built: &BuiltBlock) {
    add_with_payload(store, built);
    store.seal_log().unwrap();
}

fn list_chain_files(disk: &MemoryDisk) -> Vec<String> {
    let names = disk.list_files().unwrap().into_iter();
    names.filter(|name| !name.starts_with("payloads-")).collect()
}

#[test]
fn finalized_anchor_and_records_survive_power_loss() {
    let (disk, builder, store, blocks) = create_store(40);
    let anchor = blocks[31].to_anchor();
    store.finalize(anchor.checkpoint).unwrap();

    let store = open(&Arc::new(disk.copy_synced()), &builder);
    let loaded = store.load_anchor().unwrap().unwrap();
    assert_eq!((loaded.checkpoint, &loaded.block), (anchor.checkpoint, &anchor.block));
    assert_eq!(loaded.state.compute_root(), anchor.block.message.state_root);
    for built in &blocks {
        assert_eq!(store.read_record(built.root).unwrap(), Some(built.to_record()));
        assert_eq!(store.read_payload(built.root).unwrap().as_ref(), Some(&*built.envelope));
    }
    assert_eq!(store.get_finalized_roots(0..Slot::MAX, usize::MAX).len(), 33);
    assert_eq!(store.get_unfinalized_roots().len(), 8);
    assert!(store.get_record_at(0).unwrap().unwrap().sync_committees.is_some());
}

#[test]
fn another_network_or_version_is_refused_without_a_write() {
    let (disk, builder, _, _) = create_store(2);
    let files = read_files(&disk);
    let result = ChainStore::open(disk.clone(), ChainBuilder::new(2, 64).get_config());
    assert!(matches!(result, Err(StorageError::WrongNetwork { .. })));
    assert_eq!(read_files(&disk), files);

    // A later release has rewritten one of the files.
    let (version, genesis_root) = (9, builder.get_config().genesis_block_root);
    let preamble = FileFormat { name: "", version, genesis_root }.encode_preamble(Root::ZERO);
    disk.open_file(&get_segment_names(1)[1]).unwrap().write_at(0, &preamble).unwrap();
    disk.fail_after(0);
    let result = ChainStore::open(disk, builder.get_config());
    assert!(matches!(result, Err(StorageError::UnsupportedVersion { found: 9, .. })));
}

#[test]
fn state_of_an_unknown_version_is_refused_and_kept() {
    let (disk, builder, store, _) = create_store(0);
    let root = builder.get_anchor().checkpoint.root;
    let mut bytes = builder.get_anchor().state.encode_without_keys();
    bytes[8] = 99;
    let file = store.0.directory.create_file(&anchor::get_state_file_name(root)).unwrap();
    let key = record_file::RecordKey::new(record_file::RecordKind::State, 0, root);
    file.write(preamble::PREAMBLE_BYTES, key, &bytes).unwrap();
    let (files, store) = (read_files(&disk), open(&disk, &builder));
    assert!(matches!(store.load_anchor(), Err(StorageError::UnsupportedVersion { found: 99, .. })));
    store.reclaim_space().unwrap();
    assert!(store.has_state(root) && files == read_files(&disk));
}

#[test]
fn stray_files_are_neither_read_nor_removed() {
    let (disk, builder, _, blocks) = create_store(2);
    let names = disk.list_files().unwrap().into_iter().map(|name| name + ":Zone.Identifier");
    let names = Vec::from_iter(
        names.chain(["log-0", "log-+00000000001", "index-0", "state-"].map(Into::into)),
    );
    for name in &names {
        disk.open_file(name).unwrap().write_at(0, &[b'x'; 100]).unwrap();
    }
    let (files, store) = (read_files(&disk), open(&disk, &builder));
    store.reclaim_space().unwrap();
    assert!(store.has_payload(blocks[1].root) && files == read_files(&disk));
}

#[test]
fn flipped_bit_in_a_preamble_is_not_another_network_and_loses_nothing() {
    check_flipped_preamble_bits(MemoryDisk::copy_written);
}

#[test]
fn flipped_bit_in_a_preamble_after_a_power_loss_loses_nothing() {
    check_flipped_preamble_bits(MemoryDisk::copy_synced);
}

fn check_flipped_preamble_bits(copy_disk: fn(&MemoryDisk) -> MemoryDisk) {
    let (disk, builder, _, blocks) = create_store(2);
    let intact_disk = copy_disk(&disk);
    for (name, bytes) in read_files(&intact_disk) {
        let has_secret = name.starts_with("log-") || name.starts_with("payloads-");
        let length = if has_secret { FileFormat::PREAMBLE_BYTES } else { preamble::PREAMBLE_BYTES };
        for bit_index in 0..bytes.len().min(length as usize) * 8 {
            let (disk, offset) = (Arc::new(intact_disk.copy_written()), bit_index / 8);
            let byte = bytes[offset] ^ (1 << (bit_index % 8));
            disk.open_file(&name).unwrap().write_at(offset as u64, &[byte]).unwrap();
            let store = open(&disk, &builder);
            assert!(store.load_anchor().unwrap().is_some(), "{name}, bit {bit_index}");
            assert!(store.read_payload(blocks[1].root).unwrap().is_some());
            let result = ChainStore::open(
                disk,
                &NetworkConfig {
                    genesis_block_root: blocks[0].root,
                    ..builder.get_config().clone()
                },
            );
            assert!(result.is_err(), "{name}, bit {bit_index}");
        }
    }
}

#[test]
fn one_file_of_another_network_is_never_used() {
    let (disk, builder, _, _) = create_store(2);
    let (other_disk, other_builder) = (Arc::default(), ChainBuilder::new(2, 64));
    open(&other_disk, &other_builder).initialize(other_builder.get_anchor()).unwrap();
    let (name, bytes) = read_files(&other_disk).swap_remove(0);
    assert_eq!(name, "keys");
    disk.open_file(&name).unwrap().write_at(0, &bytes).unwrap();
    assert!(matches!(open(&disk, &builder).load_registry(), Err(StorageError::Damaged(_))));
}

#[test]
fn new_anchor_must_extend_the_stored_finality() {
    let (disk, mut builder, store, blocks) = create_store(32);
    store.finalize(blocks[31].to_anchor().checkpoint).unwrap();
    let mut fork = ChainBuilder::new(1, 64);
    let fork_block = fork.build_block(&BlockOptions { slot: Some(64), ..Default::default() });
    let files = read_files(&disk);
    let result = store.initialize(&fork_block.unwrap().to_anchor());
    assert!(matches!(result, Err(InitializeError::Conflict { .. })));
    assert!(matches!(store.initialize(builder.get_anchor()), Err(InitializeError::Older { .. })));
    assert_eq!(read_files(&disk), files);

    let anchor = builder.build_blocks(64).unwrap()[63].to_anchor();
    store.initialize(&anchor).unwrap();
    for store in [store, open(&Arc::new(disk.copy_synced()), &builder)] {
        assert_eq!(store.load_anchor().unwrap().unwrap().checkpoint, anchor.checkpoint);
        // The old finalized blocks are not adjacent to the anchor, so they would read as skipped slots.
        assert_eq!(store.get_first_finalized_slot(), Some(96));
    }
}

#[test]
fn damaged_records_are_never_returned() {
    let (disk, builder, store, blocks) = create_store(6);
    flip_bit(&disk, blocks[1].envelope.signature.0.as_slice());
    flip_bit(&disk, blocks[3].block.signature.0.as_slice());
    assert!(matches!(store.read_payload_bytes(blocks[1].root), Err(StorageError::Damaged(_))));
    assert!(matches!(store.read_block_bytes(blocks[3].root), Err(StorageError::Damaged(_))));
    assert_eq!(store.take_invalidated_payloads(), [blocks[1].root].into());

    let store = open(&disk, &builder);
    let expected_roots: Vec<Root> = blocks[..3].iter().map(|built| built.root).collect();
    assert_eq!(store.get_unfinalized_roots(), expected_roots);
    assert!(!store.has_payload(blocks[1].root) && store.has_payload(blocks[2].root));
}

#[test]
fn damaged_base_state_is_reported_and_repaired_by_its_anchor() {
    let (disk, builder, _, blocks) = create_store(2);
    let state_name = format!("state-{}", builder.get_anchor().checkpoint.root);
    disk.open_file(&state_name).unwrap().set_length(200).unwrap();
    let store = open(&disk, &builder);
    assert!(matches!(store.load_anchor(), Err(StorageError::Damaged(_))));
    store.initialize(builder.get_anchor()).unwrap();
    assert!(store.load_anchor().unwrap().is_some() && store.has_payload(blocks[1].root));
}

#[test]
fn finality_record_without_its_blocks_yields_the_previous_checkpoint() {
    let (disk, builder, store, blocks) = create_store(64);
    store.finalize(blocks[31].to_anchor().checkpoint).unwrap();
    store.finalize(blocks[63].to_anchor().checkpoint).unwrap();
    flip_bit(&disk, blocks[60].block.signature.0.as_slice());
    let anchor = open(&disk, &builder).load_anchor().unwrap().unwrap();
    assert_eq!(anchor.checkpoint.root, blocks[31].root);
}

#[test]
fn torn_tail_is_dropped_at_every_length() {
    let (disk, mut builder, store, blocks) = create_store(1);
    let [log_name, mirror_name] = &get_segment_names(1);
    let intact_length = disk.open_file(log_name).unwrap().get_length().unwrap();
    let last = builder.build_block(&BlockOptions::default()).unwrap();
    store.add_block(&last.block, &last.state).unwrap();
    store.sync().unwrap();
    for length in
        (intact_length..disk.open_file(log_name).unwrap().get_length().unwrap()).step_by(7)
    {
        let copy = Arc::new(disk.copy_synced());
        copy.open_file(log_name).unwrap().set_length(length).unwrap();
        copy.open_file(mirror_name).unwrap().set_length(length - 3).unwrap();
        let store = open(&copy, &builder);
        assert_eq!(store.get_unfinalized_roots(), [blocks[0].root]);
        add_with_payload(&store, &last);
        assert!(open(&copy, &builder).has_payload(last.root));
    }
}

#[test]
fn pruning_frees_files_but_keeps_the_blocks_after_the_base_state() {
    let (disk, mut builder, store, _) = create_store(0);
    let blocks = builder.build_blocks(96).unwrap();
    for blocks in blocks.chunks(28) {
        store.seal_log().unwrap();
        blocks.iter().for_each(|built| add_with_payload(&store, built));
    }
    store.add_state(blocks[69].root, &blocks[69].state).unwrap();
    store.finalize(blocks[95].to_anchor().checkpoint).unwrap();
    store.prune_archived(40);
    assert_eq!(store.get_first_finalized_slot(), Some(39));
    store.prune_archived(96);
    assert_eq!(store.get_first_finalized_slot(), Some(70));
    store.reclaim_space().unwrap();
    let state_name = format!("state-{}", blocks[69].root);
    let [[third_a, third_b], [fourth_a, fourth_b]] = &[4, 5].map(get_segment_names);
    let expected_names = ["keys", third_a, third_b, fourth_a, fourth_b, "log-secret", &state_name];
    assert_eq!(list_chain_files(&disk), expected_names);
    let anchor = open(&Arc::new(disk.copy_synced()), &builder).load_anchor().unwrap().unwrap();
    assert_eq!(anchor.state.compute_root(), blocks[95].header.state_root);
}

/// Reclaims space after each `open_file`, as the history thread can at any time, and checks that no
/// lock of the writer is held during a removal.
#[derive(Debug)]
struct ReclaimingDisk {
    disk: Arc<MemoryDisk>,
    store: Mutex<Option<ChainStore>>,
}

impl Disk for ReclaimingDisk {
    fn open_file(&self, name: &str) -> std::io::Result<Arc<dyn crate::DiskFile>> {
        let file = self.disk.open_file(name);
        let store = self.store.lock().take();
        store.inspect(|store| store.reclaim_space().unwrap());
        file
    }

    fn open_existing_file(&self, name: &str) -> std::io::Result<Option<Arc<dyn crate::DiskFile>>> {
        self.disk.open_existing_file(name)
    }

    fn remove_file(&self, name: &str) -> std::io::Result<()> {
        if let Some(store) = &*self.store.lock() {
            assert!(!store.0.log.is_locked() && !store.0.index.is_locked());
        }
        self.disk.remove_file(name)
    }

    fn list_files(&self) -> std::io::Result<Vec<String>> {
        self.disk.list_files()
    }
}

#[test]
fn reclaiming_space_keeps_a_state_that_is_being_written() {
    let (disk, builder, _, blocks) = create_store(32);
    let reclaiming_disk = Arc::new(ReclaimingDisk { disk: disk.clone(), store: None.into() });
    let store = ChainStore::open(reclaiming_disk.clone(), builder.get_config()).unwrap();
    *reclaiming_disk.store.lock() = Some(store.clone());
    let anchor = blocks[31].to_anchor();
    store.add_state(anchor.checkpoint.root, &anchor.state).unwrap();
    store.finalize(anchor.checkpoint).unwrap();
    store.reclaim_space().unwrap();

    let store = open(&Arc::new(disk.copy_synced()), &builder);
    assert_eq!(store.load_anchor().unwrap().unwrap().checkpoint, anchor.checkpoint);
}

#[test]
fn reclaiming_space_neither_syncs_nor_holds_a_lock_during_a_removal() {
    let (disk, mut builder, _, _) = create_store(0);
    let reclaiming_disk = Arc::new(ReclaimingDisk { disk: disk.clone(), store: None.into() });
    let store = ChainStore::open(reclaiming_disk.clone(), builder.get_config()).unwrap();
    let blocks = builder.build_blocks(64).unwrap();
    blocks[..30].iter().for_each(|built| add_with_payload(&store, built));
    store.seal_log().unwrap();
    blocks[30..].iter().for_each(|built| add_with_payload(&store, built));
    store.add_state(blocks[63].root, &blocks[63].state).unwrap();
    store.finalize(blocks[63].to_anchor().checkpoint).unwrap();
    store.prune_archived(64);

    *reclaiming_disk.store.lock() = Some(store.clone());
    disk.fail_after(0);
    store.reclaim_space().unwrap();
    let state_name = format!("state-{}", blocks[63].root);
    let [first, second] = &get_segment_names(2);
    assert_eq!(list_chain_files(&disk), ["keys", first, second, "log-secret", &state_name]);
}

#[test]
fn removed_segment_holds_no_file_descriptor() {
    let (disk, mut builder, store, _) = create_store(10);
    let segment = disk.open_file(&get_segment_names(1)[0]).unwrap();
    store.seal_log().unwrap();
    let blocks = builder.build_blocks(22).unwrap();
    blocks.iter().for_each(|built| add_with_payload(&store, built));
    store.add_state(blocks[21].root, &blocks[21].state).unwrap();
    store.finalize(blocks[21].to_anchor().checkpoint).unwrap();
    store.prune_archived(32);
    store.reclaim_space().unwrap();
    assert!(!disk.list_files().unwrap().contains(&get_segment_names(1)[0]));
    assert_eq!(Arc::strong_count(&segment), 1, "the removed segment is open");
}

#[test]
fn old_segments_hold_no_file_descriptor_and_stay_readable() {
    let (disk, mut builder, store, _) = create_store(0);
    let blocks = builder.build_blocks(2 * log::MAX_OPEN_SEGMENTS).unwrap();
    blocks.iter().for_each(|built| add_in_own_segment(&store, built));
    drop(store);
    let store = open(&disk, &builder);
    assert!(blocks.iter().all(|built| store.read_block(built.root).unwrap().is_some()));
    let is_open = |name: &&String| Arc::strong_count(&disk.open_file(name).unwrap()) > 2;
    assert_eq!(list_chain_files(&disk).iter().filter(is_open).count(), 2 * log::MAX_OPEN_SEGMENTS);
}

#[test]
fn a_store_that_was_closed_before_its_first_anchor_reports_no_damage() {
    let (disk, builder) = (Arc::new(MemoryDisk::default()), ChainBuilder::new(1, 8));
    let recorder = metrics_exporter_prometheus::PrometheusBuilder::new().build_recorder();
    let reports_damage = || {
        let open_store = || ChainStore::open(disk.clone(), builder.get_config()).unwrap();
        assert!(metrics::with_local_recorder(&recorder, open_store).load_registry().is_err());
        recorder.handle().render().contains("damaged")
    };
    assert_eq!([reports_damage(), reports_damage()], [false; 2]);
    disk.open_file("keys").unwrap().write_at(0, b"torn").unwrap();
    assert!(reports_damage());
}

#[test]
fn a_kill_during_rotation_and_then_a_power_loss_keep_every_reported_payload() {
    let (disk, mut builder, store, _) = create_store(0);
    let options = BlockOptions::default();
    while store.0.log.lock().prepare_rotation().is_none() {
        add_with_payload(&store, &builder.build_block(&options).unwrap());
    }
    store.begin_rotation();
    store.take_jobs().for_each(|job| job.run());
    assert!(disk.list_files().unwrap().contains(&get_segment_names(2)[0]));
    let built = builder.build_block(&options).unwrap();
    store.add_block(&built.block, &built.state).unwrap();
    store.apply_job_results().unwrap();
    store.begin_payload(built.header.slot, built.root, built.envelope.encode().into()).unwrap();
    let mut batch = store.get_payload_store().begin_batch();
    batch.put(built.header.slot, built.root, &built.envelope.encode()).unwrap();
    assert!(!store.has_payload(built.root));

    assert!(open(&disk, &builder).has_payload(built.root));
    assert!(open(&Arc::new(disk.copy_synced()), &builder).has_payload(built.root));
}

#[test]
fn a_summary_includes_a_payload_whose_fsync_was_unfinished() {
    let (disk, mut builder, store, _) = create_store(2);
    let built = builder.build_block(&BlockOptions::default()).unwrap();
    store.add_block(&built.block, &built.state).unwrap();
    store.begin_payload(built.header.slot, built.root, built.envelope.encode().into()).unwrap();
    assert_eq!(store.take_jobs().count(), 2);
    // The chain lists each payload that is not yet durable.
    store.get_table().set_member(Column::MissingPayload, (built.header.slot, built.root), true);
    store.begin_summary(vec![7]).unwrap();
    store.finish_jobs().unwrap();
    let store = open(&Arc::new(disk.copy_synced()), &builder);
    let summary = store.take_summary().unwrap();
    assert!(store.has_payload(built.root));
    assert_eq!((summary.bytes, summary.later_payloads), (vec![7], vec![built.root]));
}

#[test]
fn payload_counts_only_once_its_block_is_durable_too() {
    let (_, mut builder, store, _) = create_store(0);
    for order in [[0, 1], [1, 0]] {
        let built = builder.build_block(&BlockOptions::default()).unwrap();
        store.add_block(&built.block, &built.state).unwrap();
        store.begin_payload(built.header.slot, built.root, built.envelope.encode().into()).unwrap();
        let jobs = Vec::from_iter(store.take_jobs());
        for index in order {
            assert!(!store.has_payload(built.root));
            jobs[index].run();
            store.apply_job_results().unwrap();
        }
        assert!(store.has_payload(built.root));
    }
}

#[test]
fn payloads_of_a_store_without_a_history_move_to_the_shared_store() {
    let (disk, builder, _, blocks) = create_store(3);
    let (config, history_disk) = (builder.get_config(), Arc::new(MemoryDisk::default()));
    let open_shared = |history_disk: Arc<MemoryDisk>| {
        let payloads = PayloadStore::new(history_disk, config.genesis_block_root);
        ChainStore::open_with_payloads(disk.clone(), config, payloads).unwrap()
    };
    open_shared(history_disk.clone());
    assert_eq!(list_chain_files(&disk), disk.list_files().unwrap());
    let store = open_shared(history_disk.copy_synced().into());
    assert!(blocks.iter().all(|built| store.read_payload(built.root).unwrap().is_some()));
}
