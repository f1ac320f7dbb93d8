//! Generates a history with the real state transition, and caches it by its parameters.
//!
//! One thread builds blocks, because each depends on its parent's state root. A second prepares the
//! next epoch, and a third verifies, compresses and stores what the first has finalized.

mod ground_truth;
mod ledger;
mod producer;
#[cfg(test)]
mod tests;
mod workload;
mod writer;

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use cassowary_state::{Anchor, ChainBuilder, GenesisOptions};
use cassowary_storage::{
    CHAIN_DIRECTORY, CHAIN_FORMAT_VERSION, HISTORY_DIRECTORY, HISTORY_FORMAT_VERSION,
    SNAPSHOT_FORMAT_VERSION,
};
use cassowary_types::constants::{
    MAX_PAYLOAD_BYTES, MAX_PERIOD_COUNT, SLOTS_PER_CHUNK, SLOTS_PER_PERIOD,
};
use cassowary_types::{
    Checkpoint, GENESIS_FILE, KEY_HINTS_FILE, NETWORK_FILE, NetworkConfig, SignatureScheme, Slot,
    Timestamp,
};

pub use self::ground_truth::{GroundTruth, SlotTruth};
pub use self::ledger::LedgerOptions;
pub(crate) use self::workload::get_payload_p99_bytes;

/// Part of the cache key. Increase it when the same options yield a different chain.
const GENERATOR_VERSION: u32 = 2;
pub const BUILDER_COUNT: usize = 4;
/// Leaves enough epochs on each side of a gap to finalize.
const MAX_GAP_SLOT_COUNT: u64 = SLOTS_PER_PERIOD - 512;

const ANCHOR_FILE: &str = "anchor.ssz";
const CHECKPOINTS_FILE: &str = "checkpoints.txt";
const GROUND_TRUTH_FILE: &str = "ground_truth.bin";
const DATA_DIRECTORY: &str = "data";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GeneratorOptions {
    /// Keys are `derive_secret_key(seed, index)` and `derive_builder_secret_key(seed, index)`.
    pub seed: u64,
    pub validator_count: usize,
    /// The slots after genesis. The last of them has a block unless its proposer is slashed.
    pub slot_count: u64,
    pub signature_scheme: SignatureScheme,
    /// Slots before the finalized checkpoint whose payloads are stored. `None` is all.
    pub payload_retention: Option<u64>,
    /// Slots before the tip whose blocks are stored and signed. Earlier ones have only records, which makes a long
    /// history small, and as cheap under BLS as with the stand-in. `None` is all.
    pub block_slot_count: Option<u64>,
    /// The median of the stored payloads' log-normal sizes. With `None`, they have about 1 KB.
    pub payload_median_bytes: Option<usize>,
    /// Slots without blocks in the middle of each period. They make a long BLS history cheap.
    pub gap_slot_count: u64,
    pub ledger: LedgerOptions,
}

impl Default for GeneratorOptions {
    /// The reference history.
    fn default() -> Self {
        Self {
            seed: 1,
            validator_count: 300_000,
            // With genesis, 1,080,000 slots.
            slot_count: 1_079_999,
            signature_scheme: SignatureScheme::StandIn,
            payload_retention: Some(8192),
            block_slot_count: None,
            payload_median_bytes: None,
            gap_slot_count: 0,
            ledger: LedgerOptions::default(),
        }
    }
}

impl GeneratorOptions {
    /// Returns the options of the keys and the balances, at chain version 1.
    pub fn get_genesis_options(&self) -> GenesisOptions {
        GenesisOptions {
            seed: self.seed,
            validator_count: self.validator_count,
            builder_count: BUILDER_COUNT,
            signature_scheme: self.signature_scheme,
            has_uneven_balances: true,
            ..GenesisOptions::create_version_1()
        }
    }

    /// Returns the start of the first chunk whose blocks are stored. They include those of the stored payloads.
    fn get_first_block_slot(&self) -> Slot {
        let slot = self.slot_count.saturating_sub(self.block_slot_count.unwrap_or(u64::MAX));
        slot.min(workload::get_first_retained_slot(self)) / SLOTS_PER_CHUNK * SLOTS_PER_CHUNK
    }

    fn get_cache_key(&self) -> String {
        let Self { seed, validator_count, slot_count, signature_scheme, payload_retention, .. } =
            self;
        let gap = match self.gap_slot_count {
            0 => String::new(),
            count => format!("-gap{count}"),
        };
        let size = self.payload_median_bytes.map_or(String::new(), |bytes| format!("x{bytes}"));
        let blocks = match self.get_first_block_slot() {
            0 => String::new(),
            slot => format!("-blocks{slot}"),
        };
        // The upgrades of a history are to the latest chain version.
        let ledger = match self.ledger.format_cache_key() {
            key if key.is_empty() => key,
            key => format!("{key}-chain{}", cassowary_types::LATEST_CHAIN_VERSION),
        };
        let retention = payload_retention.map_or("all".into(), |slots| slots.to_string());
        format!(
            "history-{validator_count}x{slot_count}-{signature_scheme}-seed{seed}{gap}{blocks}{ledger}\
             -payloads{retention}{size}-v{GENERATOR_VERSION}.{CHAIN_FORMAT_VERSION}\
             .{HISTORY_FORMAT_VERSION}.{SNAPSHOT_FORMAT_VERSION}"
        )
    }
}

/// A complete history in the cache. Treat its files as read-only.
#[derive(Clone, Debug)]
pub struct GeneratedHistory {
    directory: PathBuf,
    config: NetworkConfig,
    slot_count: u64,
    checkpoints: Vec<Checkpoint>,
}

/// Returns the history of `options` from `cache_directory`, generating it first if it is absent.
/// During generation, `report_progress` receives the last built slot once per epoch.
///
/// An interrupted run leaves nothing that a later one trusts. Concurrent callers with the same
/// options wait for the first.
pub fn generate_history(
    cache_directory: &Path,
    options: &GeneratorOptions,
    report_progress: impl FnMut(Slot),
) -> anyhow::Result<GeneratedHistory> {
    let max_slot_count = (MAX_PERIOD_COUNT as u64 - 1) * SLOTS_PER_PERIOD;
    let slot_count = options.slot_count;
    ensure!(slot_count <= max_slot_count, "slot_count is {slot_count}, at most {max_slot_count}");
    let gap = options.gap_slot_count;
    ensure!(gap <= MAX_GAP_SLOT_COUNT, "gap_slot_count is {gap}, at most {MAX_GAP_SLOT_COUNT}");
    let median = options.payload_median_bytes.unwrap_or(0);
    ensure!(
        median <= MAX_PAYLOAD_BYTES,
        "the history's median payload has {median} bytes, at most {MAX_PAYLOAD_BYTES}"
    );
    cassowary_state::GenesisParameters::check_counts(options.validator_count, BUILDER_COUNT)?;
    let mut genesis = options.get_genesis_options();
    options.ledger.configure_genesis(&mut genesis)?;

    let key = options.get_cache_key();
    let directory = cache_directory.join(&key);
    let generate_if_absent = || -> anyhow::Result<()> {
        if directory.exists() {
            return Ok(());
        }
        fs::create_dir_all(cache_directory)?;
        let lock_file = File::create(cache_directory.join(format!("{key}.lock")))?;
        lock_file.lock()?;
        if directory.exists() {
            return Ok(());
        }
        let partial_directory = cache_directory.join(format!("{key}.partial"));
        if partial_directory.exists() {
            fs::remove_dir_all(&partial_directory)?;
        }
        fs::create_dir(&partial_directory)?;
        write_history(&partial_directory, options, &genesis, report_progress)?;
        for entry in fs::read_dir(&partial_directory)? {
            File::open(entry?.path())?.sync_all()?;
        }
        File::open(&partial_directory)?.sync_all()?;
        Ok(fs::rename(&partial_directory, &directory)?)
    };
    generate_if_absent().with_context(|| format!("cannot generate {}", directory.display()))?;
    GeneratedHistory::open(&directory, slot_count)
        .with_context(|| format!("cannot read {}; remove it to regenerate it", directory.display()))
}

fn write_history(
    directory: &Path,
    options: &GeneratorOptions,
    genesis: &GenesisOptions,
    report_progress: impl FnMut(Slot),
) -> anyhow::Result<()> {
    let builder = ChainBuilder::with_options(genesis);
    let mut config = builder.get_config().clone();
    let first_slot =
        options.payload_retention.map_or(0, |slots| (options.slot_count + 1).saturating_sub(slots));
    config.schedule = config.schedule.with_first_archived_payload_slot(first_slot);
    config.save(&directory.join(NETWORK_FILE))?;
    builder.get_anchor().save(&directory.join(GENESIS_FILE))?;
    builder.get_state().save_key_hints(&directory.join(KEY_HINTS_FILE), config.signature_scheme)?;
    let writer = writer::Writer::create(directory, options, &builder)?;
    let (sender, receiver) = std::sync::mpsc::sync_channel(writer::MAX_QUEUED_EVENT_COUNT);
    std::thread::scope(|scope| {
        let writer_thread = scope.spawn(move || writer.write_events(receiver));
        let producer_result = producer::produce_chain(builder, options, sender, report_progress);
        let writer_result =
            writer_thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        // A failed writer also fails the producer, so its error is the cause.
        writer_result.and(producer_result)
    })
}

/// Only a BLS history has them.
fn copy_key_hints(directory: &Path, output_directory: &Path) -> std::io::Result<()> {
    if directory.join(KEY_HINTS_FILE).exists() {
        fs::copy(directory.join(KEY_HINTS_FILE), output_directory.join(KEY_HINTS_FILE))?;
    }
    Ok(())
}

impl GeneratedHistory {
    fn open(directory: &Path, slot_count: u64) -> anyhow::Result<Self> {
        let config = NetworkConfig::load(&directory.join(NETWORK_FILE))?;
        let text = fs::read_to_string(directory.join(CHECKPOINTS_FILE))?;
        let checkpoints = text.lines().map(str::parse).collect::<Result<Vec<Checkpoint>, _>>()?;
        let has_genesis = checkpoints.first() == Some(&config.get_genesis_checkpoint());
        ensure!(has_genesis, "{CHECKPOINTS_FILE} does not start with the genesis checkpoint");
        Ok(Self { directory: directory.into(), config, slot_count, checkpoints })
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the last generated slot. The validators have signed nothing for a later one, but
    /// they have voted in its epoch.
    pub fn get_last_slot(&self) -> Slot {
        self.slot_count
    }

    /// Returns the configuration with genesis at the Unix epoch and 12 s slots.
    pub fn get_config(&self) -> &NetworkConfig {
        &self.config
    }

    /// Returns a configuration in which the slot after `get_last_slot` starts at `start_time`, or
    /// less than a second later.
    pub fn create_config(
        &self,
        slot_duration_ms: u64,
        start_time: Timestamp,
    ) -> anyhow::Result<NetworkConfig> {
        let history_ms = u128::from(self.slot_count + 1) * u128::from(slot_duration_ms);
        let genesis_ms = (start_time.as_millis().checked_sub(history_ms))
            .context("slot_count times slot_duration_ms puts genesis before 1970")?;
        let genesis_time = genesis_ms.div_ceil(1000).try_into()?;
        let config = NetworkConfig { genesis_time, slot_duration_ms, ..self.config.clone() };
        config.validate()?;
        Ok(config)
    }

    /// Writes `config` as `network.toml` with `genesis.ssz` beside it, and returns its path.
    pub fn write_network_directory(
        &self,
        config: &NetworkConfig,
        output_directory: &Path,
    ) -> std::io::Result<PathBuf> {
        fs::create_dir_all(output_directory)?;
        self.copy_genesis_files(output_directory)?;
        let network_path = output_directory.join(NETWORK_FILE);
        config.save(&network_path)?;
        Ok(network_path)
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        self.directory.join(GENESIS_FILE)
    }

    /// Returns the anchor file of `get_finalized_checkpoint`.
    pub fn get_anchor_path(&self) -> PathBuf {
        self.directory.join(ANCHOR_FILE)
    }

    pub fn load_anchor(&self) -> anyhow::Result<Anchor> {
        Ok(Anchor::load(&self.get_anchor_path())?)
    }

    /// Returns the checkpoint of every epoch up to the last finalized one, indexed by epoch.
    pub fn get_checkpoints(&self) -> &[Checkpoint] {
        &self.checkpoints
    }

    pub fn get_finalized_checkpoint(&self) -> Checkpoint {
        self.checkpoints[self.checkpoints.len() - 1]
    }

    pub fn open_ground_truth(&self) -> anyhow::Result<GroundTruth> {
        GroundTruth::open(&self.directory.join(GROUND_TRUTH_FILE), self.config.genesis_block_root)
    }

    /// Returns the data directory of a node that holds the whole history. A node writes to its
    /// directory, so give it a copy.
    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join(DATA_DIRECTORY)
    }

    /// Copies `chain/` and `history/` into `output_directory`, which must not have them yet.
    pub fn copy_data_directory(&self, output_directory: &Path) -> std::io::Result<()> {
        self.copy_chain_directory(output_directory)?;
        self.copy_store(HISTORY_DIRECTORY, output_directory)
    }

    /// Copies only `chain/` and its key hints, for a node that starts at the tip without any history.
    pub fn copy_chain_directory(&self, output_directory: &Path) -> std::io::Result<()> {
        self.copy_store(CHAIN_DIRECTORY, output_directory)?;
        copy_key_hints(&self.get_data_directory(), output_directory)
    }

    /// Writes into `cache_directory` the part of this history that suffices for nodes without
    /// history, joiners and builders. `generate_history` then finds it there.
    pub fn export_without_history(&self, cache_directory: &Path) -> anyhow::Result<()> {
        let key = self.directory.file_name().context("the history's directory has no name")?;
        let output_directory = cache_directory.join(key);
        ensure!(!output_directory.exists(), "{} already exists", output_directory.display());
        self.copy_chain_directory(&output_directory.join(DATA_DIRECTORY))?;
        self.copy_genesis_files(&output_directory)?;
        fs::copy(self.directory.join(CHECKPOINTS_FILE), output_directory.join(CHECKPOINTS_FILE))?;
        Ok(self.config.save(&output_directory.join(NETWORK_FILE))?)
    }

    fn copy_genesis_files(&self, output_directory: &Path) -> std::io::Result<()> {
        fs::copy(self.get_genesis_path(), output_directory.join(GENESIS_FILE))?;
        copy_key_hints(&self.directory, output_directory)
    }

    fn copy_store(&self, name: &str, output_directory: &Path) -> std::io::Result<()> {
        let store_directory = output_directory.join(name);
        fs::create_dir_all(output_directory)?;
        fs::create_dir(&store_directory)?;
        fs::read_dir(self.get_data_directory().join(name))?.try_for_each(|entry| {
            let entry = entry?;
            fs::copy(entry.path(), store_directory.join(entry.file_name())).map(drop)
        })
    }
}
