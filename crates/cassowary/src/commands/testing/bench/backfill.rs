//! `cassowary bench backfill`.

use std::path::{Path, PathBuf};

use cassowary_testnet::bench::backfill::{BackfillOptions, backfill_node};
use cassowary_testnet::devnet::scenario::Scenario;
use cassowary_types::SignatureScheme;

use crate::slot_count::SlotCount;

/// Signing and checking a block takes about 4 ms, so all blocks of the default history would take over an hour.
const BLS_BLOCK_SLOTS: u64 = 16_384;

#[derive(clap::Args)]
pub struct Arguments {
    /// Prints one JSON object.
    #[arg(long)]
    pub json: bool,
    #[arg(long, value_name = "SLOTS", default_value_t = 1_080_000)]
    history_slots: u64,
    #[arg(long, value_name = "COUNT", default_value_t = 300_000)]
    validators: usize,
    /// Slots whose payloads are backfilled too. From --history-slots on, the nodes keep `all`.
    #[arg(long, value_name = "SLOTS", default_value_t = 8192)]
    payload_retention: u64,
    /// `stand-in` or `bls`.
    #[arg(long, value_name = "SCHEME", default_value_t = SignatureScheme::StandIn)]
    signatures: SignatureScheme,
    /// Slots before the tip whose blocks the holders have [default: all, or 16384 under BLS].
    #[arg(long, value_name = "SLOTS|all")]
    history_block_slots: Option<SlotCount>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Processes that serve the history.
    #[arg(long, value_name = "COUNT", default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=4))]
    holders: u16,
    /// Cores of the measured node.
    #[arg(long, value_name = "COUNT", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    cores: u16,
    /// Holds generated histories, and the processes' data while they run.
    #[arg(long, value_name = "DIR", default_value = "devnet/cache")]
    cache_dir: PathBuf,
}

impl Arguments {
    /// Creates the directory of the processes' data, on the disk of the cache.
    pub fn create_work_directory(&self) -> std::io::Result<tempfile::TempDir> {
        std::fs::create_dir_all(&self.cache_dir)?;
        tempfile::tempdir_in(&self.cache_dir)
    }

    pub fn build_options<'a>(&'a self, work_directory: &'a Path) -> BackfillOptions<'a> {
        let default_block_slots =
            (self.signatures == SignatureScheme::Bls).then_some(BLS_BLOCK_SLOTS);
        BackfillOptions {
            scenario: Scenario {
                seed: self.seed,
                signatures: self.signatures,
                history_block_slots: self
                    .history_block_slots
                    .map_or(default_block_slots, |it| it.0),
                validators: self.validators,
                history_slots: self.history_slots,
                payload_retention: self.payload_retention,
                ..Scenario::default()
            },
            holder_count: self.holders.into(),
            core_count: self.cores.into(),
            cache_directory: &self.cache_dir,
            work_directory,
        }
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let work_directory = arguments.create_work_directory()?;
    let figures = backfill_node(arguments.build_options(work_directory.path())).await?.figures;
    if arguments.json {
        println!("{}", serde_json::to_string(&figures)?);
    } else {
        println!(
            "{} slots verified and durable in {:.2} s, {:.2} CPU s, {:.0} MiB peak RSS, {} bytes a slot downloaded and {} on disk",
            figures.slot_count,
            figures.wall_s,
            figures.cpu_s,
            figures.peak_rss_mib,
            figures.downloaded_bytes / figures.slot_count,
            figures.stored_bytes / figures.slot_count
        );
    }
    Ok(())
}
