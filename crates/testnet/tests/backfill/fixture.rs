//! One generated chain, and the disks of a node that finalized all of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use cassowary_history::backfill::DownloadOptions;
use cassowary_protocol::history::{HistoryService, HistoryStores, JobContext, Output};
use cassowary_state::{Anchor, BlockOptions, BuiltBlock, ChainBuilder};
use cassowary_storage::{
    ChainStore, HistoryError, HistoryOptions, HistoryReader, HistoryStore, MemoryDisk, Retention,
    SnapshotStore,
};
use cassowary_types::share::encode_graffiti;
use cassowary_types::{
    Checkpoint, Epoch, NetworkConfig, PayloadStatus, Root, Slot, Timestamp, get_start_slot,
};

const HOLDER_OPTIONS: HistoryOptions =
    HistoryOptions { payload_retention: Retention::Forced(8192) };

pub const KEY_SEED: u64 = 7;
/// In the second period, and more than 256 epochs after genesis.
pub const LAST_EPOCH: Epoch = 277;
/// Its first slot is skipped.
pub const SKIPPED_EPOCH: Epoch = 270;
/// The payload of its checkpoint block is withheld.
pub const WITHHELD_EPOCH: Epoch = 275;
/// Contains a whole chunk.
const SKIPPED_SLOTS: Range<Slot> = 1000..1400;
/// Their blocks promise no share, which leaves their segment one promise short.
pub const UNPROMISED_SLOTS: Range<Slot> = 1792..1875;
/// Its payload exceeds the default response limit.
pub const LARGE_PAYLOAD_SLOT: Slot = 8501;

pub struct Fixture {
    pub config: NetworkConfig,
    pub blocks: BTreeMap<Slot, BuiltBlock>,
    pub included_slots: BTreeSet<Slot>,
    /// By epoch.
    pub anchors: Vec<Anchor>,
}

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(generate_chain);

/// A node that followed the chain from genesis, and so built its history from its own blocks.
pub static HOLDER: LazyLock<Node> = LazyLock::new(|| {
    let mut node = Node::open(Default::default(), Default::default(), HOLDER_OPTIONS, 0);
    node.initialize(&FIXTURE.anchors[0]);
    node.run_jobs();
    for epoch in (5..LAST_EPOCH).step_by(8).chain([LAST_EPOCH]) {
        node.finalize(epoch);
        node.run_jobs();
    }
    node
});

fn generate_chain() -> Fixture {
    let mut builder = ChainBuilder::new(KEY_SEED, 64);
    let mut tip = builder.get_anchor().clone();
    let (mut blocks, mut included_slots) = (BTreeMap::new(), BTreeSet::new());
    let mut anchors = Vec::new();
    for slot in 0..=get_start_slot(LAST_EPOCH) {
        let is_skipped = slot % 53 == 0
            || SKIPPED_SLOTS.contains(&slot)
            || slot == get_start_slot(SKIPPED_EPOCH);
        if !is_skipped {
            let parent_slot = tip.block.message.slot;
            let is_withheld = |slot| slot % 37 == 0 || slot == get_start_slot(WITHHELD_EPOCH);
            let is_parent_full = !is_withheld(parent_slot);
            let options = BlockOptions {
                slot: Some(slot),
                parent_status: if is_parent_full {
                    PayloadStatus::Full
                } else {
                    PayloadStatus::Empty
                },
                sync_participation: 0.95,
                graffiti: encode_graffiti(Root::ZERO, !UNPROMISED_SLOTS.contains(&slot)),
                payload_bytes: match slot {
                    LARGE_PAYLOAD_SLOT => 2_500_000,
                    _ if is_withheld(slot) => 0,
                    _ => 100,
                },
                ..BlockOptions::default()
            };
            let built = builder.build_block(&options).unwrap();
            included_slots.extend(is_parent_full.then_some(parent_slot));
            tip = built.to_anchor();
            blocks.insert(slot, built);
        }
        if slot == get_start_slot(anchors.len() as Epoch) {
            let checkpoint = Checkpoint { epoch: anchors.len() as Epoch, ..tip.checkpoint };
            anchors.push(Anchor { checkpoint, ..tip.clone() });
        }
    }
    Fixture { config: builder.get_config().clone(), blocks, included_slots, anchors }
}

pub fn get_anchor(epoch: Epoch) -> &'static Anchor {
    &FIXTURE.anchors[epoch as usize]
}

pub struct Node {
    pub service: HistoryService,
    pub context: Arc<JobContext>,
    pub reader: HistoryReader,
    pub chain: ChainStore,
    pub history_disk: Arc<MemoryDisk>,
    pub chain_disk: Arc<MemoryDisk>,
}

impl Node {
    pub fn open(
        history_disk: Arc<MemoryDisk>,
        chain_disk: Arc<MemoryDisk>,
        options: HistoryOptions,
        seed: u64,
    ) -> Self {
        let root = FIXTURE.config.genesis_block_root;
        let snapshots = SnapshotStore::open(history_disk.clone(), root).unwrap();
        Self::open_with_snapshots(history_disk, chain_disk, snapshots, options, seed)
    }

    pub fn open_with_snapshots(
        history_disk: Arc<MemoryDisk>,
        chain_disk: Arc<MemoryDisk>,
        snapshots: SnapshotStore,
        options: HistoryOptions,
        seed: u64,
    ) -> Self {
        Self::open_with_config(&FIXTURE.config, history_disk, chain_disk, snapshots, options, seed)
    }

    pub fn open_with_config(
        config: &NetworkConfig,
        history_disk: Arc<MemoryDisk>,
        chain_disk: Arc<MemoryDisk>,
        snapshots: SnapshotStore,
        options: HistoryOptions,
        seed: u64,
    ) -> Self {
        let root = config.genesis_block_root;
        let history = HistoryStore::open(history_disk.clone(), root, options).unwrap();
        let payloads = history.get_payload_store().clone();
        let chain = ChainStore::open_with_payloads(chain_disk.clone(), config, payloads).unwrap();
        let reader = history.get_reader();
        let stores = HistoryStores { history, snapshots, chain: chain.clone() };
        let context = Arc::new(JobContext::new(config.clone(), stores));
        let service =
            HistoryService::new(context.clone(), DownloadOptions { seed, ..Default::default() });
        Self { service, context, reader, chain, history_disk, chain_disk }
    }

    /// Returns the node that starts on this one's disks after a power loss.
    pub fn restart(&self, seed: u64) -> Self {
        let [history_disk, chain_disk] =
            [&self.history_disk, &self.chain_disk].map(|disk| Arc::new(disk.copy_synced()));
        let mut node = Self::open(history_disk, chain_disk, HOLDER_OPTIONS, seed);
        if let Some(checkpoint) = node.chain.get_finalized() {
            node.service.set_finalized(get_anchor(checkpoint.epoch).clone());
        }
        node
    }

    pub fn initialize(&mut self, anchor: &Anchor) {
        self.chain.initialize(anchor).unwrap();
        self.service.set_finalized(anchor.clone());
    }

    /// Imports the blocks and included payloads up to `epoch`, and finalizes it.
    pub fn finalize(&mut self, epoch: Epoch) {
        let finalized_slot =
            get_anchor(self.chain.get_finalized().unwrap().epoch).block.message.slot;
        for (slot, built) in FIXTURE.blocks.range(finalized_slot..=get_start_slot(epoch)) {
            if *slot > finalized_slot {
                self.chain.add_block(&built.block, &built.state).unwrap();
            }
            if FIXTURE.included_slots.contains(slot) && !self.chain.has_payload(built.root) {
                self.chain.add_payload(&built.envelope).unwrap();
            }
        }
        let anchor = get_anchor(epoch);
        self.chain.add_state(anchor.checkpoint.root, &anchor.state).unwrap();
        self.chain.finalize(anchor.checkpoint).unwrap();
        self.service.set_finalized(anchor.clone());
    }

    /// Runs the jobs of a node without a network.
    pub fn run_jobs(&mut self) {
        for output in self.service.poll_outputs(Timestamp::ZERO) {
            if let Output::Job(job) = output {
                self.service.handle_job_result(job.run(&self.context), Timestamp::ZERO).unwrap();
            }
        }
    }

    /// Compares every slot that the node reports as verified with the generated chain.
    pub fn assert_history_is_real(&self) {
        let coverage = self.reader.get_coverage();
        let payload_ranges = coverage.get_payload_ranges();
        for slot in
            coverage.get_verified_ranges().iter().cloned().flatten().filter(|slot| *slot > 0)
        {
            let Some(built) = FIXTURE.blocks.get(&slot) else {
                assert!(matches!(self.reader.get_block(slot), Err(HistoryError::NotFound(_))));
                continue;
            };
            assert_eq!(self.reader.get_header(slot).unwrap(), built.header, "slot {slot}");
            match self.reader.get_block(slot) {
                Err(HistoryError::NotHeld)
                    if slot % 256 >= coverage.get_chunk_slot_count(slot / 256).into() => {}
                result => assert_eq!(result.unwrap(), *built.block, "slot {slot}"),
            }
            if payload_ranges.iter().any(|range| range.contains(&slot)) {
                let expected = FIXTURE.included_slots.contains(&slot).then_some(&*built.envelope);
                assert_eq!(self.reader.get_payload(slot).ok().as_ref(), expected, "slot {slot}");
            }
        }
    }

    pub fn assert_history_is_complete(&self) {
        let coverage = self.reader.get_coverage();
        let anchor_slot = get_anchor(self.chain.get_finalized().unwrap().epoch).block.message.slot;
        assert!(coverage.is_complete() && coverage.has_all_chunks());
        assert_eq!(coverage.get_verified_ranges(), [0..=anchor_slot - 1]);
        assert_eq!(self.reader.get_update(0).unwrap(), HOLDER.reader.get_update(0).unwrap());
        self.assert_history_is_real();
    }
}
