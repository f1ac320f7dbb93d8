//! Changes the directories of a stopped node as a fault prescribes.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, ensure};
use cassowary_types::NetworkConfig;

use super::layout::Layout;
use super::plan::ProcessPlan;
use super::scenario::{DiskState, Fault, KeysState};

/// Bits that are flipped in each damaged file, evenly spaced.
const FLIPPED_BIT_COUNT: u64 = 16;

pub struct FaultedDirectories<'a> {
    pub layout: &'a Layout,
    pub process: &'a ProcessPlan,
    pub fault_index: usize,
    pub fault: &'a Fault,
}

fn copy_directory(source: &Path, destination: &Path) -> std::io::Result<()> {
    fs::create_dir_all(destination)?;
    fs::read_dir(source)?.try_for_each(|entry| {
        let entry = entry?;
        let destination = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            return copy_directory(&entry.path(), &destination);
        }
        fs::copy(entry.path(), destination).map(drop)
    })
}

/// Syncs the file or directory at `path`, with everything below it.
fn sync_recursively(path: &Path) -> std::io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_recursively(&entry?.path()))?;
    }
    fs::File::open(path)?.sync_all()
}

/// Calls `change` on each file of `directory` whose name starts with `prefix`.
fn change_files(
    directory: &Path,
    prefix: &str,
    change: impl Fn(&Path) -> std::io::Result<()>,
) -> anyhow::Result<()> {
    let mut file_count = 0;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(prefix) {
            change(&entry.path())?;
            file_count += 1;
        }
    }
    ensure!(file_count > 0, "no file in {} starts with {prefix:?}", directory.display());
    Ok(())
}

fn flip_bits(path: &Path) -> std::io::Result<()> {
    let file = fs::File::options().read(true).write(true).open(path)?;
    let length = file.metadata()?.len();
    (0..FLIPPED_BIT_COUNT.min(length)).try_for_each(|index| {
        let (offset, mut byte) = (length * (2 * index + 1) / (2 * FLIPPED_BIT_COUNT), [0]);
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ (1 << (index % 8))], offset)
    })
}

fn truncate_to_half(path: &Path) -> std::io::Result<()> {
    let file = fs::File::options().write(true).open(path)?;
    file.set_len(file.metadata()?.len() / 2)
}

impl FaultedDirectories<'_> {
    /// Copies what the fault restores. The node must be paused, so that the copy is consistent.
    pub fn take_snapshot(&self) -> anyhow::Result<()> {
        let snapshot = self.layout.get_snapshot_directory(self.process, self.fault_index);
        if self.fault.disk == DiskState::Old {
            copy_directory(&self.layout.get_data_directory(self.process), &snapshot.join("data"))?;
        }
        if self.fault.keys == KeysState::Old {
            copy_directory(&self.layout.get_keys_directory(self.process), &snapshot.join("keys"))?;
        }
        Ok(())
    }

    /// Makes the snapshot durable, since a node never syncs a file that it only reads, like its keys.
    pub fn sync_snapshot(&self) -> std::io::Result<()> {
        let snapshot = self.layout.get_snapshot_directory(self.process, self.fault_index);
        if snapshot.exists() { sync_recursively(&snapshot) } else { Ok(()) }
    }

    pub fn apply_fault(&self) -> anyhow::Result<()> {
        let snapshot = self.layout.get_snapshot_directory(self.process, self.fault_index);
        let restore = |name: &str, directory: &Path| {
            fs::remove_dir_all(directory).and_then(|()| fs::rename(snapshot.join(name), directory))
        };
        let data = self.layout.get_data_directory(self.process);
        let (store, prefix) = self.fault.files.split_once('/').context("files has no slash")?;
        match self.fault.disk {
            DiskState::Same => {}
            DiskState::Old => restore("data", &data)?,
            DiskState::Empty => fs::remove_dir_all(&data).and_then(|()| fs::create_dir(&data))?,
            DiskState::Damaged => change_files(&data.join(store), prefix, flip_bits)?,
            DiskState::Truncated => change_files(&data.join(store), prefix, truncate_to_half)?,
        }
        if self.fault.installs_upgrade {
            let config = NetworkConfig::load(&self.layout.get_network_file())?;
            config.save(&self.layout.get_own_network_file(self.process))?;
        }
        let keys = self.layout.get_keys_directory(self.process);
        match self.fault.keys {
            KeysState::Current => Ok(()),
            KeysState::Old => Ok(restore("keys", &keys)?),
            KeysState::Lost => change_files(&keys, "signing_record", |path| fs::remove_file(path)),
        }
    }
}
