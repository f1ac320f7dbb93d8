//! Writes the generated chain as a node's data directory, with the files that describe it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::Receiver;

use anyhow::ensure;
use cassowary_history::HistoryAnchor;
use cassowary_state::{Anchor, BuiltBlock, ChainBuilder, apply_block};
use cassowary_storage::{
    BlockSource, CHAIN_DIRECTORY, ChainStore, HISTORY_DIRECTORY, HistoryOptions, HistoryStore,
    MAX_REPLAY_EPOCHS, OsDisk, Retention, SNAPSHOT_INTERVAL_EPOCHS, SnapshotStore, StorageError,
    get_served_epoch_count,
};
use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::*;

use super::ground_truth::GroundTruthWriter;
use super::workload::get_first_retained_slot;
use super::{ANCHOR_FILE, CHECKPOINTS_FILE, DATA_DIRECTORY, GROUND_TRUTH_FILE, GeneratorOptions};

/// Lets the producer continue while the writer archives a period. An event takes about 11 MB.
pub const MAX_QUEUED_EVENT_COUNT: usize = 4;

pub struct GeneratedBlock {
    record: BlockRecord,
    header: BeaconBlockHeader,
    parent_status: PayloadStatus,
    /// `None` for genesis, and once the child has extended the empty branch.
    envelope: Option<Arc<SignedExecutionPayloadEnvelope>>,
}

impl GeneratedBlock {
    pub fn new(built: &BuiltBlock) -> Self {
        Self {
            record: built.to_record(),
            header: built.header,
            parent_status: built.parent_status,
            envelope: Some(built.envelope.clone()),
        }
    }
}

/// New blocks, and the anchor that the last of them finalizes.
pub enum Event {
    Finalized(Vec<GeneratedBlock>, Anchor),
    /// Ends the chain.
    Finished(Vec<GeneratedBlock>, Anchor),
}

/// The blocks that are not archived yet, by slot, and the first slot whose block is stored.
struct PendingBlocks(BTreeMap<Slot, GeneratedBlock>, Slot);

impl BlockSource for PendingBlocks {
    fn get_first_slot(&self) -> Result<Option<Slot>, StorageError> {
        Ok(self.0.keys().next().copied())
    }

    fn get_record_at(&self, slot: Slot) -> Result<Option<BlockRecord>, StorageError> {
        Ok(self.0.range(..=slot).next_back().map(|(_, block)| block.record.clone()))
    }

    fn get_first_signed_slot(&self) -> Slot {
        self.1
    }
}

pub struct Writer {
    directory: PathBuf,
    config: NetworkConfig,
    last_slot: Slot,
    first_payload_slot: Slot,
    history: HistoryStore,
    snapshots: SnapshotStore,
    ground_truth: GroundTruthWriter,
    blocks: PendingBlocks,
    /// The root of each epoch's checkpoint, finalized or not.
    checkpoint_roots: Vec<Root>,
    previous_anchor: Anchor,
    archived_slot: Slot,
}

impl Writer {
    /// `builder` is at genesis.
    pub fn create(
        directory: &Path,
        options: &GeneratorOptions,
        builder: &ChainBuilder,
    ) -> anyhow::Result<Self> {
        let (config, genesis) = (builder.get_config().clone(), builder.get_anchor());
        let (root, state) = (genesis.checkpoint.root, &genesis.state);
        let disk = Arc::new(OsDisk::open(&directory.join(DATA_DIRECTORY).join(HISTORY_DIRECTORY))?);
        let history_options = HistoryOptions {
            payload_retention: options.payload_retention.map_or(Retention::All, Retention::Forced),
        };
        let genesis_block = GeneratedBlock {
            record: state.create_block_record(genesis.block.clone(), root, state.get_field_roots()),
            header: state.get_latest_block_header(),
            parent_status: PayloadStatus::Empty,
            envelope: None,
        };
        cassowary_storage::mark_history_unseeded(&*disk, root)?;
        Ok(Self {
            directory: directory.into(),
            config,
            last_slot: options.slot_count,
            first_payload_slot: get_first_retained_slot(options),
            history: HistoryStore::open(disk.clone(), root, history_options)?,
            snapshots: SnapshotStore::open(disk, root)?,
            ground_truth: GroundTruthWriter::create(&directory.join(GROUND_TRUTH_FILE), root)?,
            blocks: PendingBlocks([(0, genesis_block)].into(), options.get_first_block_slot()),
            checkpoint_roots: Vec::new(),
            previous_anchor: genesis.clone(),
            archived_slot: 0,
        })
    }

    /// Returns without finishing if the producer stops early; the producer then reports why.
    pub fn write_events(mut self, events: Receiver<Event>) -> anyhow::Result<()> {
        for event in events {
            match event {
                Event::Finalized(blocks, anchor) => {
                    self.add_blocks(blocks)?;
                    self.record_snapshots(&anchor)?;
                    if anchor.state.get_slot() >= self.archived_slot + SLOTS_PER_PERIOD {
                        self.archive_blocks(&anchor)?;
                    }
                }
                Event::Finished(blocks, anchor) => {
                    self.add_blocks(blocks)?;
                    return self.finish(&anchor);
                }
            }
        }
        Ok(())
    }

    fn add_blocks(&mut self, blocks: Vec<GeneratedBlock>) -> std::io::Result<()> {
        for block in blocks {
            let payload_included = block.parent_status == PayloadStatus::Full;
            self.close_head(block.header.slot, Some(payload_included))?;
            self.blocks.0.insert(block.header.slot, block);
        }
        Ok(())
    }

    /// Records the newest block as the last one of each slot before `end_slot`.
    fn close_head(
        &mut self,
        end_slot: Slot,
        payload_included: Option<bool>,
    ) -> std::io::Result<()> {
        let head = self.blocks.0.values_mut().next_back().expect("archiving keeps the last block");
        if payload_included == Some(false) {
            head.envelope = None;
        }
        self.checkpoint_roots.resize(get_epoch(end_slot - 1) as usize + 1, head.record.root);
        (head.header.slot..end_slot)
            .try_for_each(|_| self.ground_truth.append_slot(head.header, payload_included))
    }

    /// Stores `anchor` and its predecessor if a checkpoint served at the tip may need them.
    fn record_snapshots(&mut self, anchor: &Anchor) -> Result<(), StorageError> {
        let previous_anchor = std::mem::replace(&mut self.previous_anchor, anchor.clone());
        let window_epochs =
            get_served_epoch_count(anchor) + MAX_REPLAY_EPOCHS + SNAPSHOT_INTERVAL_EPOCHS;
        if anchor.checkpoint.epoch + window_epochs >= get_epoch(self.last_slot) {
            self.snapshots.record_finalized(&previous_anchor)?;
            self.snapshots.record_finalized(anchor)?;
        }
        Ok(())
    }

    fn archive_blocks(&mut self, anchor: &Anchor) -> anyhow::Result<()> {
        let history_anchor = Arc::new(HistoryAnchor::new(anchor, &self.config));
        let mut batch = self.history.get_payload_store().begin_batch();
        for (slot, block) in self.blocks.0.range(..=history_anchor.get_slot()) {
            if let Some(envelope) =
                block.envelope.as_ref().filter(|_| *slot >= self.first_payload_slot)
            {
                batch.put(*slot, block.record.root, &envelope.encode())?;
            }
        }
        batch.commit()?;
        let needed_slot = self.history.archive(history_anchor, &self.blocks)?;
        let reader = self.history.get_reader();
        let block_slots = self.blocks.1.max(self.archived_slot)..anchor.state.get_slot();
        let is_complete =
            reader.get_coverage().are_records_complete() && reader.has_blocks(block_slots);
        ensure!(is_complete, "the history verifiers rejected data before {}", anchor.checkpoint);
        if let Some((first_slot, _)) = self.blocks.0.range(..needed_slot).next_back() {
            self.blocks.0 = self.blocks.0.split_off(&{ *first_slot });
        }
        self.archived_slot = anchor.state.get_slot();
        Ok(())
    }

    fn finish(mut self, anchor: &Anchor) -> anyhow::Result<()> {
        self.close_head(self.last_slot + 1, None)?;
        self.record_snapshots(anchor)?;
        self.archive_blocks(anchor)?;
        ensure!(
            self.history.get_reader().get_coverage().is_complete(),
            "the history lacks payloads"
        );
        self.write_chain_store(anchor)?;
        let hints_path = self.directory.join(DATA_DIRECTORY).join(KEY_HINTS_FILE);
        anchor.state.save_key_hints(&hints_path, self.config.signature_scheme)?;
        anchor.save(&self.directory.join(ANCHOR_FILE))?;
        let lines: String = (0..=anchor.checkpoint.epoch)
            .zip(self.checkpoint_roots)
            .map(|(epoch, root)| format!("{}\n", Checkpoint { epoch, root }))
            .collect();
        std::fs::write(self.directory.join(CHECKPOINTS_FILE), lines)?;
        Ok(self.ground_truth.finish()?)
    }

    /// Stores `anchor` and the blocks after it, which are applied again with every signature check.
    fn write_chain_store(&self, anchor: &Anchor) -> anyhow::Result<()> {
        let disk = OsDisk::open(&self.directory.join(DATA_DIRECTORY).join(CHAIN_DIRECTORY))?;
        let store = ChainStore::open(Arc::new(disk), &self.config)?;
        store.initialize(anchor)?;
        let mut state = (*anchor.state).clone();
        for (slot, block) in self.blocks.0.range(anchor.state.get_slot()..) {
            if *slot > state.get_slot() {
                apply_block(&mut state, &block.record.block, &self.config, true)?;
                store.add_block(&block.record.block, &state)?;
            }
            if let Some(envelope) = &block.envelope {
                store.add_payload(envelope)?;
            }
        }
        Ok(store.sync()?)
    }
}
