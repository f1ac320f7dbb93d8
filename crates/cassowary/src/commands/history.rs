//! `cassowary history`: works on the history of a stopped node.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use cassowary_storage::{HISTORY_DIRECTORY, OsDisk, audit_history};
use cassowary_types::TreeHash;

use crate::directory_owner::enter_as_owner;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Checks all stored history against the stored anchor again. Damaged data is withdrawn, so
    /// that the node fetches it at its next start, and the exit status is then 1.
    Verify {
        /// The data directory of a node that is not running.
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
    },
}

pub fn run(command: Command) -> anyhow::Result<()> {
    let Command::Verify { data_dir } = command;
    verify_history(&data_dir.join(HISTORY_DIRECTORY))
}

fn verify_history(directory: &Path) -> anyhow::Result<()> {
    ensure!(directory.is_dir(), "{} is not a directory", directory.display());
    let describe_failure = || format!("cannot verify {}", directory.display());
    let disk = enter_as_owner(directory, "keys").and_then(|()| OsDisk::open(Path::new(".")));
    let report = audit_history(Arc::new(disk.with_context(describe_failure)?))
        .with_context(describe_failure)?;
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
        println!("not checked: {} items that depend on missing history", report.unchecked_count);
    }
    ensure!(
        report.failed_count == 0,
        "{} items were damaged or missing; the node fetches what is lost at its next start",
        report.failed_count
    );
    Ok(())
}
