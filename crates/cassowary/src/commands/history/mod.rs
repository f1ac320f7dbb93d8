//! `cassowary history`: works on the history of a stopped node.

mod period_files;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use cassowary_storage::{
    Disk, HISTORY_DIRECTORY, OfflineHistory, OsDisk, StorageError, audit_history_with_progress,
};
use cassowary_types::{Period, TreeHash};

use crate::directory_owner::enter_as_owner;
use crate::progress::Progress;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Checks all stored history against the stored anchor again. Damaged data is invalidated, so
    /// that the node fetches it at its next start, and the exit status is then 1.
    Verify {
        /// The data directory of a node that is not running.
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
    },
    /// Writes one file for each finished period of 8,192 slots, with the records, blocks and payloads that
    /// the node stores. It only adds to existing files, so a rerun continues.
    Export {
        /// The data directory of a node that is not running.
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
        /// The directory of the archive files.
        #[arg(long, value_name = "DIR")]
        output_dir: PathBuf,
        /// The first period to export.
        #[arg(long, value_name = "PERIOD", default_value_t = 0)]
        first_period: Period,
        /// The last period to export [default: the last finished one]
        #[arg(long, value_name = "PERIOD")]
        last_period: Option<Period>,
    },
    /// Verifies exported files against the node's anchor, and stores what the node lacks or has damaged, so a
    /// rerun continues. The exit status is 1 if a file or one of its items is unusable, or cannot be verified yet.
    Import {
        /// The data directory of a node that has joined its network and is not running.
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
        /// Files of `history export`, or directories of them.
        #[arg(value_name = "PATH", required = true)]
        paths: Vec<PathBuf>,
    },
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Verify { data_dir } => verify_history(&data_dir),
        Command::Export { data_dir, output_dir, first_period, last_period } => {
            let periods = first_period..=last_period.unwrap_or(Period::MAX);
            ensure!(!periods.is_empty(), "--last-period is before --first-period");
            let output_directory = std::path::absolute(output_dir)?;
            let history = open_directory(&data_dir, "export", OfflineHistory::open)?;
            period_files::export_periods(&history, periods, &output_directory)
        }
        Command::Import { data_dir, paths } => {
            let paths = paths.iter().map(std::path::absolute).collect::<Result<Vec<_>, _>>()?;
            let mut history = open_directory(&data_dir, "import to", OfflineHistory::open)?;
            period_files::import_files(&mut history, &paths)
        }
    }
}

/// Enters the history directory, and passes it to `open`. An error names the `action`.
fn open_directory<T>(
    data_directory: &Path,
    action: &str,
    open: fn(Arc<dyn Disk>) -> Result<T, StorageError>,
) -> anyhow::Result<T> {
    let directory = data_directory.join(HISTORY_DIRECTORY);
    ensure!(directory.is_dir(), "{} is not a directory", directory.display());
    let describe_failure = || format!("cannot {action} {}", directory.display());
    let disk = enter_as_owner(&directory, "keys").and_then(|()| OsDisk::open(Path::new(".")));
    open(Arc::new(disk.with_context(describe_failure)?)).with_context(describe_failure)
}

fn verify_history(data_directory: &Path) -> anyhow::Result<()> {
    let report = open_directory(data_directory, "verify", |disk| {
        audit_history_with_progress(disk, Progress::create_callback("items verified"))
    })?;
    let anchor = report.coverage.get_anchor_header().unwrap_or_default();
    println!("anchor: block {} at slot {}", anchor.tree_hash_root(), anchor.slot);
    println!(
        "verified: {} chunks, {} period records, {} payloads",
        report.chunk_count, report.period_count, report.payload_count
    );
    for range in report.coverage.get_verified_ranges() {
        println!("verified slots: {} to {}", range.start(), range.end());
    }
    if report.unchecked_count > 0 {
        println!(
            "not checked: {} items that depend on missing history or keys",
            report.unchecked_count
        );
    }
    for name in &report.damaged_file_names {
        println!("damaged or missing file: {name}");
    }
    ensure!(
        report.failed_count == 0,
        "{} items were damaged or missing; the node fetches what is lost at its next start",
        report.failed_count
    );
    ensure!(
        report.unrepaired_count == 0,
        "{} items are still lost to earlier damage; the node fetches them at its next start",
        report.unrepaired_count
    );
    ensure!(
        report.damaged_file_names.is_empty(),
        "{} files were damaged or missing; the node replaces them without a loss of history",
        report.damaged_file_names.len()
    );
    Ok(())
}
