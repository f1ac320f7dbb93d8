//! The chains that runs start from. Each is built once per process, and copied for every node.

use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use cassowary_history::HistoryAnchor;
use cassowary_protocol::{Chain, ChainEvent};
use cassowary_state::{Anchor, BlockOptions, BuiltBlock, ChainBuilder, GenesisOptions};
use cassowary_storage::{ChainStore, HistoryOptions, HistoryStore, MemoryDisk, SnapshotStore};
use cassowary_types::constants::{SLOTS_PER_EPOCH, SLOTS_PER_PERIOD};
use cassowary_types::{NetworkConfig, PayloadStatus, Slot};

use super::SLOT_DURATION;

pub const KEY_SEED: u64 = 1;
/// Early enough for any clock offset to leave the time positive.
const GENESIS_TIME: u64 = 1_000_000;
/// Every slot of the last epochs has a block. Before them, few do, which keeps the disks small.
const DENSE_SLOT_COUNT: Slot = 3 * SLOTS_PER_EPOCH;
const SPARSE_BLOCK_INTERVAL: usize = 7;
/// The long chain has no block in these slots, which cover whole chunks.
const EMPTY_SLOTS: std::ops::Range<Slot> = 700..7400;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FixtureKind {
    Genesis,
    /// Almost three chunks.
    Short,
    /// It ends two epochs before the second period.
    Long,
    /// Like `Short`, with 8,192 validators on two subnets in place of 128 on one.
    Wide,
    /// Like `Short`, with 16,384 validators of uneven balances, so that one committee is evidence.
    Uneven,
}

pub struct Fixture {
    pub config: NetworkConfig,
    pub genesis: Anchor,
    pub validator_count: usize,
    /// The first slot of a run. After genesis it is the last of an epoch, since a node does not
    /// vote in the epoch in which it starts.
    pub first_slot: Slot,
    pub blocks: Vec<BuiltBlock>,
    pub finalized: Anchor,
    pub chain_disk: Arc<MemoryDisk>,
    pub history_disk: Arc<MemoryDisk>,
}

impl Fixture {
    pub fn get_shared(kind: FixtureKind) -> &'static Self {
        static FIXTURES: [OnceLock<Fixture>; 5] = [const { OnceLock::new() }; 5];
        let first_slot = match kind {
            FixtureKind::Genesis => 0,
            FixtureKind::Short | FixtureKind::Wide | FixtureKind::Uneven => {
                22 * SLOTS_PER_EPOCH - 1
            }
            FixtureKind::Long => SLOTS_PER_PERIOD - 2 * SLOTS_PER_EPOCH - 1,
        };
        let validator_count = match kind {
            FixtureKind::Wide => 8192,
            FixtureKind::Uneven => 16_384,
            _ => 128,
        };
        FIXTURES[kind as usize].get_or_init(|| {
            Self::build(first_slot, validator_count, kind == FixtureKind::Uneven)
                .expect("the fixture's chain is valid")
        })
    }

    fn build(first_slot: Slot, validator_count: usize, has_uneven_balances: bool) -> Result<Self> {
        let mut builder = ChainBuilder::with_options(&GenesisOptions {
            seed: KEY_SEED,
            validator_count,
            has_uneven_balances,
            genesis_time: GENESIS_TIME,
            slot_duration_ms: SLOT_DURATION.as_millis() as u64,
            ..GenesisOptions::default()
        });
        let (config, genesis) = (builder.get_config().clone(), builder.get_anchor().clone());
        let (chain_disk, history_disk) =
            (Arc::<MemoryDisk>::default(), Arc::<MemoryDisk>::default());
        let store = ChainStore::open(chain_disk.clone(), &config)?;
        store.initialize(&genesis)?;
        let mut chain = Chain::open(config.clone(), store.clone())?;
        let mut history = HistoryStore::open(
            history_disk.clone(),
            config.genesis_block_root,
            HistoryOptions::default(),
        )?;
        let snapshots = SnapshotStore::open(history_disk.clone(), config.genesis_block_root)?;

        let first_dense_slot = first_slot.saturating_sub(DENSE_SLOT_COUNT).max(1);
        let sparse_slots = (1..first_dense_slot).step_by(SPARSE_BLOCK_INTERVAL);
        let sparse_slots = sparse_slots.filter(|slot| !EMPTY_SLOTS.contains(slot));
        let mut blocks = Vec::new();
        for slot in sparse_slots.chain(first_dense_slot..first_slot) {
            let parent_status =
                if slot % 5 == 0 { PayloadStatus::Empty } else { PayloadStatus::Full };
            let options = BlockOptions {
                slot: Some(slot),
                parent_status,
                sync_participation: 0.9,
                ..Default::default()
            };
            let block = builder.build_block(&options)?;
            // The regeneration budget spreads a long gap over several slots.
            (slot..slot + SLOTS_PER_EPOCH)
                .find(|current_slot| {
                    chain.import_block(block.block.clone(), *current_slot, true).is_ok()
                        && chain.has_block(block.root)
                })
                .with_context(|| format!("the block of slot {slot} is not imported"))?;
            chain.import_payload(&block.envelope)?;
            for event in chain.update_head()? {
                if let ChainEvent::Finalized(anchor) = event {
                    store.prune_archived(
                        history.archive(Arc::new(HistoryAnchor::new(&anchor, &config)), &store)?,
                    );
                    snapshots.record_finalized(&anchor)?;
                }
            }
            chain.precompute(slot + 1)?;
            blocks.push(block);
        }
        let finalized = chain.get_finalized_anchor().clone();
        Ok(Self {
            config,
            genesis,
            validator_count,
            first_slot,
            blocks,
            finalized,
            chain_disk,
            history_disk,
        })
    }
}
