//! What a host keeps across the restarts of its process.

use std::sync::Arc;

use anyhow::Result;
use cassowary_network::peers::StoredPeer;
use cassowary_storage::{Disk, Machine, ManualBootClock, MemoryDisk};
use cassowary_types::Epoch;

use super::scenario::DiskKind;

pub struct Disks {
    pub chain: Arc<MemoryDisk>,
    pub history: Arc<MemoryDisk>,
    /// The data directory's file of known peers.
    pub peers: Vec<StoredPeer>,
    /// The data directory's `trust.json`.
    pub trusted_epoch: Epoch,
    pub keys: Arc<MemoryDisk>,
    /// Selects the keys directory's node key, which `KeyStore` would draw from the system.
    pub identity: u64,
    pub boot_clock: Arc<ManualBootClock>,
    /// The tmpfs, which no backup contains.
    pub markers: Arc<MemoryDisk>,
}

impl Disks {
    pub fn get_machine(&self) -> Machine {
        Machine {
            boot_clock: self.boot_clock.clone(),
            marker_directory: Some(self.markers.clone()),
        }
    }

    pub fn copy_disks(&self, copy_disk: fn(&MemoryDisk) -> MemoryDisk) -> Self {
        let [chain, history, keys] =
            [&self.chain, &self.history, &self.keys].map(|disk| Arc::new(copy_disk(disk)));
        Self {
            chain,
            history,
            peers: self.peers.clone(),
            trusted_epoch: self.trusted_epoch,
            keys,
            identity: self.identity,
            boot_clock: self.boot_clock.clone(),
            markers: self.markers.clone(),
        }
    }

    pub fn set_failing_write(&self, failing_write: Option<(DiskKind, u64)>) {
        for (kind, disk) in [
            (DiskKind::Chain, &self.chain),
            (DiskKind::History, &self.history),
            (DiskKind::Keys, &self.keys),
        ] {
            disk.fail_after(
                failing_write.filter(|write| write.0 == kind).map_or(u64::MAX, |write| write.1),
            );
        }
    }
}

/// Returns the names and contents of the files on `disk`.
pub fn read_files(disk: &MemoryDisk) -> Result<Vec<(String, Vec<u8>)>> {
    let read_file = |name: String| {
        let file = disk.open_file(&name)?;
        let mut bytes = vec![0; file.get_length()? as usize];
        file.try_read_at(0, &mut bytes)?;
        Ok((name, bytes))
    };
    disk.list_files()?.into_iter().map(read_file).collect()
}
