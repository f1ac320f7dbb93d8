//! Damages one file of a data directory, and tells the checker the most that the host may lose by it.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use cassowary_storage::{BlockKey, Disk, MemoryDisk, PayloadStore};
use cassowary_types::{Root, Slot};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::disks::Disks;
use super::host::World;
use super::scenario::{DiskKind, HostIndex};

const TRUNCATION_PERCENT: u32 = 30;
/// Half of the damage hits this many bytes at the end of a file.
const NEWEST_BYTES: u64 = 4096;
/// Damage to the log's first copy otherwise loses nothing.
const BOTH_COPIES_PERCENT: u32 = 70;

fn is_payload_file(name: &str) -> bool {
    name.starts_with("payloads-")
}

/// Returns the payloads that a new process can read from `disk`.
fn list_intact_payloads(disk: &MemoryDisk, genesis_root: Root) -> Result<BTreeSet<BlockKey>> {
    let store = PayloadStore::new(Arc::new(disk.copy_written()), genesis_root);
    let keys = store.list(0..Slot::MAX)?.into_iter();
    Ok(keys.filter(|(slot, root)| matches!(store.read(*slot, *root), Ok(Some(_)))).collect())
}

/// Flips the bits of `mask` at `offset`, or without a `mask` truncates the file there.
fn change_file(disk: &MemoryDisk, name: &str, offset: u64, mask: Option<u8>) -> Result<()> {
    let (file, mut byte) = (disk.open_file(name)?, [0]);
    match mask {
        None => file.set_length(offset.min(file.get_length()?))?,
        Some(mask) if file.try_read_at(offset, &mut byte)? => {
            file.write_at(offset, &[byte[0] ^ mask])?
        }
        Some(_) => {}
    }
    Ok(file.sync()?)
}

/// Returns whether the damage may stop a running node.
pub fn damage_random_file(
    host: HostIndex,
    disks: &Disks,
    kind: DiskKind,
    world: &mut World,
) -> Result<bool> {
    let World { fixture, network, checker, .. } = world;
    let disk = if kind == DiskKind::Chain { &disks.chain } else { &disks.history };
    let mut files = Vec::from_iter(disk.list_files()?.into_iter().map(|name| (disk, name)));
    if kind == DiskKind::Chain {
        // It has the unfinalized payloads.
        let name = disks.history.list_files()?.into_iter().rfind(|name| name.ends_with(".data"));
        files.extend(name.map(|name| (&disks.history, name)));
    }
    let Some((disk, name)) = files.choose(&mut network.random) else { return Ok(false) };
    let Some(last_offset) = disk.open_file(name)?.get_length()?.checked_sub(1) else {
        return Ok(false);
    };
    let first_offset =
        if network.draw_percent(50) { last_offset.saturating_sub(NEWEST_BYTES) } else { 0 };
    let offset = network.random.random_range(first_offset..=last_offset);
    let is_truncated = network.draw_percent(TRUNCATION_PERCENT);
    let mask = Some(1 << network.random.random_range(0..8)).filter(|_| !is_truncated);
    tracing::debug!(host, name, offset, is_truncated, "damaging a file");
    network.counters.increment("damaged_files");

    if is_payload_file(name) {
        let genesis_root = fixture.config.genesis_block_root;
        let payloads = list_intact_payloads(disk, genesis_root)?;
        change_file(disk, name, offset, mask)?;
        let lost_payloads = &payloads - &list_intact_payloads(disk, genesis_root)?;
        let max_count = match (name.ends_with(".data"), is_truncated) {
            (true, true) => usize::MAX,
            (is_data, _) => is_data.into(),
        };
        ensure!(
            lost_payloads.len() <= max_count,
            "P6: damage to {name} at {offset} lost the payloads {lost_payloads:?}"
        );
        network.counters.add("damaged_payloads", lost_payloads.len() as u64);
        checker.record_payload_damage(host, &lost_payloads);
        return Ok(!lost_payloads.is_empty());
    }
    change_file(disk, name, offset, mask)?;
    match name.rsplit_once('-').filter(|_| name.starts_with("log-")) {
        Some((stem, "a")) if network.draw_percent(BOTH_COPIES_PERCENT) => {
            change_file(disk, &format!("{stem}-b"), offset, mask)?
        }
        // The node must not notice the loss of one copy. Only the first is durable at each vote.
        Some((_, copy)) => {
            network.counters.add("damaged_first_log_copies", (copy == "a").into());
            checker.signatures.activities[host].has_chain_damage |= copy == "a";
            return Ok(false);
        }
        None => {}
    }
    checker.record_damage(host, kind);
    Ok(true)
}
