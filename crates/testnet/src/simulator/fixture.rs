//! The chains that runs start from. Each is built once per process, and copied for every node.

use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use cassowary_history::HistoryAnchor;
use cassowary_protocol::{Chain, ChainEvent};
use cassowary_state::{Anchor, BlockOptions, BuiltBlock, ChainBuilder, GenesisOptions};
use cassowary_storage::{ChainStore, HistoryOptions, HistoryStore, MemoryDisk, SnapshotStore};
use cassowary_types::constants::{SLOTS_PER_EPOCH, SLOTS_PER_PERIOD};
use cassowary_types::*;

use super::SLOT_DURATION;
use super::wallets::{DEPOSIT_ACCOUNT, FUNDED_ACCOUNT_COUNT};

pub const KEY_SEED: u64 = 1;
/// Early enough for any clock offset to leave the time positive.
const GENESIS_TIME: u64 = 1_000_000;
/// Every slot of the last epochs has a block. Before them, few do, which keeps the disks small.
const DENSE_SLOT_COUNT: Slot = 3 * SLOTS_PER_EPOCH;
const SPARSE_BLOCK_INTERVAL: usize = 7;
/// The long chain has no block in these slots, which cover whole chunks.
const EMPTY_SLOTS: std::ops::Range<Slot> = 700..7400;
const UPGRADE_EPOCH: Epoch = SLOTS_PER_PERIOD / SLOTS_PER_EPOCH;
/// The withdrawal delay of `FixtureKind::Staking` after its upgrade.
pub const STAKING_DELAY_EPOCHS: Epoch = 8;
/// The validators that a run under version 2 may register.
const MAX_NEW_VALIDATOR_COUNT: usize = 8;
/// With `LARGE_STAKE_INCREMENTS`, either group of validators has over twice the stake before it.
pub const FIRST_DEPOSITS: std::ops::Range<u64> = 128..144;
const SECOND_DEPOSITS: std::ops::Range<u64> = 144..176;
const LARGE_STAKE_INCREMENTS: [u64; 2] = [600, 1000];

/// The first five kinds exist at each chain version, and have no users.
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
    /// Like `Long`, but it ends one epoch before an upgrade to the newest version.
    Upgrading,
    /// Like `Upgrading`, but at that version from genesis, with validators in every queue.
    Staking,
    /// Like `Short`. `FIRST_DEPOSITS` are activated in the run's second epoch, and `SECOND_DEPOSITS` five later.
    Activating,
    /// The same under chain version 2, whose blocks let both sides of a partition finalize.
    ActivatingV2,
    /// Like `Short`. `FIRST_DEPOSITS` are active, and have just requested their exit.
    Exiting,
}

impl FixtureKind {
    /// Users send operations only in these runs.
    pub fn has_upgrade(self) -> bool {
        matches!(self, Self::Upgrading | Self::Staking)
    }

    /// Returns whether the kind exists at each chain version.
    pub fn has_each_version(self) -> bool {
        !self.has_upgrade() && !self.has_large_stakes()
    }

    fn has_large_stakes(self) -> bool {
        matches!(self, Self::Activating | Self::ActivatingV2 | Self::Exiting)
    }
}

/// Returns the operations of the block at `slot` in a fixture with large stakes. Each deposit has its own account.
fn build_large_stake_operations(
    builder: &ChainBuilder,
    kind: FixtureKind,
    slot: Slot,
) -> Vec<SignedOperation> {
    let build_deposits = |indices: std::ops::Range<u64>, increments| {
        Vec::from_iter(indices.map(|index| {
            let account = index - FIRST_DEPOSITS.start;
            builder.sign_operation(
                account,
                builder.build_deposits_at(account, index..index + 1, increments),
            )
        }))
    };
    match (kind == FixtureKind::Exiting, get_epoch(slot)) {
        (_, epoch) if builder.get_state().get_epoch() == epoch => Vec::new(),
        (false, 15) | (true, 3) => build_deposits(FIRST_DEPOSITS, LARGE_STAKE_INCREMENTS[0]),
        (false, 21) => build_deposits(SECOND_DEPOSITS, LARGE_STAKE_INCREMENTS[1]),
        (true, 21) => Vec::from_iter(
            Subjects::new(Role::Validator, FIRST_DEPOSITS)
                .map(|it| builder.sign_as_subjects(Action::Exit(it))),
        ),
        _ => Vec::new(),
    }
}

/// Returns the operations of the `Staking` fixture's block at `slot`.
fn build_staking_operations(builder: &ChainBuilder, slot: Slot) -> Vec<SignedOperation> {
    let (state, epoch) = (builder.get_state(), get_epoch(slot));
    let exit = |index| {
        Subjects::new(Role::Validator, [index]).map(|it| builder.sign_as_subjects(Action::Exit(it)))
    };
    Vec::from_iter(match UPGRADE_EPOCH - epoch {
        _ if state.get_epoch() == epoch => None,
        16 | 13 | 6 => exit(epoch % 128),
        9 | 7 => Some(
            builder.sign_operation(DEPOSIT_ACCOUNT, builder.build_deposits(DEPOSIT_ACCOUNT, 4, 32)),
        ),
        _ => None,
    })
}

pub struct Fixture {
    pub config: NetworkConfig,
    pub genesis: Anchor,
    /// With the validators that the run may register. Hosts have all their keys.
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
        Self::get_shared_at_version(kind, LATEST_CHAIN_VERSION)
    }

    /// `chain_version` is from 1 to `LATEST_CHAIN_VERSION`, and is the latest unless `kind.has_each_version()`.
    pub fn get_shared_at_version(kind: FixtureKind, chain_version: u64) -> &'static Self {
        static FIXTURES: [[OnceLock<Fixture>; 10]; LATEST_CHAIN_VERSION as usize] =
            [const { [const { OnceLock::new() }; 10] }; LATEST_CHAIN_VERSION as usize];
        let first_slot = match kind {
            FixtureKind::Genesis => 0,
            FixtureKind::Long => SLOTS_PER_PERIOD - 2 * SLOTS_PER_EPOCH - 1,
            FixtureKind::Upgrading | FixtureKind::Staking => SLOTS_PER_PERIOD - SLOTS_PER_EPOCH - 1,
            _ => 22 * SLOTS_PER_EPOCH - 1,
        };
        let validator_count = match kind {
            FixtureKind::Wide => 8192,
            FixtureKind::Uneven => 16_384,
            _ => 128,
        };
        FIXTURES[chain_version as usize - 1][kind as usize].get_or_init(|| {
            Self::build(first_slot, validator_count, kind, chain_version)
                .expect("the fixture's chain is valid")
        })
    }

    fn build(
        first_slot: Slot,
        validator_count: usize,
        kind: FixtureKind,
        chain_version: u64,
    ) -> Result<Self> {
        let parameters = Parameters { min_churn_increments: 64, ..Parameters::DEFAULT };
        let mut options = GenesisOptions {
            seed: KEY_SEED,
            validator_count,
            has_uneven_balances: kind == FixtureKind::Uneven,
            genesis_time: GENESIS_TIME,
            slot_duration_ms: SLOT_DURATION.as_millis() as u64,
            parameters: (chain_version > 1 && kind != FixtureKind::Upgrading).then_some(parameters),
            ledger_version: chain_version,
            account_count: FUNDED_ACCOUNT_COUNT as usize,
            ..GenesisOptions::default()
        };
        if kind.has_large_stakes() {
            options.parameters = Some(Parameters { min_churn_increments: 1 << 20, ..parameters });
            options.account_count = (SECOND_DEPOSITS.end - FIRST_DEPOSITS.start) as usize;
            if kind == FixtureKind::ActivatingV2 {
                options.ledger_version = 2;
            }
        }
        if kind.has_upgrade() {
            let changes = [
                // A fast clock or an empty data directory can make a start exceed the shorter trust period.
                (
                    "withdrawal_delay_epochs",
                    if kind == FixtureKind::Staking { STAKING_DELAY_EPOCHS } else { 512 },
                ),
                ("genesis_time", GENESIS_TIME),
                ("slot_duration_ms", options.slot_duration_ms),
            ];
            let parameters = changes.map(|(name, value)| (name.into(), value)).into();
            options.schedule = Schedule::new(vec![Upgrade {
                parameters,
                ..options.derive_upgrade(UPGRADE_EPOCH)
            }])?;
        }
        let mut builder = ChainBuilder::with_options(&options);
        let (config, genesis) = (builder.get_config().clone(), builder.get_anchor().clone());
        let (chain_disk, history_disk) =
            (Arc::<MemoryDisk>::default(), Arc::<MemoryDisk>::default());
        let mut history = HistoryStore::open(
            history_disk.clone(),
            config.genesis_block_root,
            HistoryOptions::default(),
        )?;
        let payloads = history.get_payload_store().clone();
        let store = ChainStore::open_with_payloads(chain_disk.clone(), &config, payloads)?;
        store.initialize(&genesis)?;
        let mut chain = Chain::open(config.clone(), store.clone())?;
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
                operations: match kind {
                    FixtureKind::Staking => build_staking_operations(&builder, slot),
                    _ if kind.has_large_stakes() => {
                        build_large_stake_operations(&builder, kind, slot)
                    }
                    _ => Vec::new(),
                },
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
        let new_count = if kind.has_upgrade() { MAX_NEW_VALIDATOR_COUNT } else { 0 };
        let validator_count = builder.get_state().get_validator_count() + new_count;
        let validator_count =
            if kind.has_large_stakes() { SECOND_DEPOSITS.end as usize } else { validator_count };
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
