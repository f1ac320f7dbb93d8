//! What a node has promised its clients: the finality floor, and the fence of its reports.

use std::sync::Arc;
use std::time::Duration;

use cassowary_types::{Checkpoint, Epoch, Root, Slot};

use super::machine::{BootClock, CONSENT_FILE, Machine};
use super::marker::{LastCurrent, Marker, MarkerFile};
use super::record_store::{RecordStore, RecordTrust};
use crate::{Disk, DiskJob, StorageError};

/// The marker with the clocks at the creation of the directory. It matches no record.
const CREATION_MARKER: &str = "creation";

/// Writes `CREATION_MARKER` for a directory that is created at `system_time`.
pub(super) fn write_creation_marker(
    machine: &Machine,
    system_time: Duration,
) -> std::io::Result<()> {
    let last_current = Some(LastCurrent {
        system_time_ns: system_time.as_nanos() as u64,
        boot_time_ns: machine.boot_clock.read_time().elapsed.as_nanos() as u64,
        ..LastCurrent::default()
    });
    let marker = Marker { record_id: 0, sequence_number: 0, last_current };
    MarkerFile::open(machine, CREATION_MARKER)?.0.write_marker(Some(marker))
}

/// What the chain must reach before the node reports it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct ReportFence {
    pub head_slot: Slot,
    pub finalized_epoch: Epoch,
}

#[derive(Debug, Default, ssz_derive::Encode, ssz_derive::Decode)]
pub(super) struct ReportRecord {
    /// The root is zero if no finality has been reported.
    finality_floor: Checkpoint,
    fence: ReportFence,
    /// Until the first finality, nothing else distinguishes the record from one before the launch.
    has_passed_genesis: bool,
}

#[derive(Debug)]
pub struct NodeRecord {
    pub(super) store: RecordStore<ReportRecord>,
    durable_floor: Checkpoint,
    /// The first write that has the record's floor.
    floor_write_number: u64,
    creation_clocks: Option<LastCurrent>,
    boot_clock: Arc<dyn BootClock>,
    marker_directory: Option<Arc<dyn Disk>>,
}

impl NodeRecord {
    pub(super) fn open(
        disk: &dyn Disk,
        genesis_block_root: Root,
        machine: &Machine,
    ) -> Result<Self, StorageError> {
        let (store, _) =
            RecordStore::<ReportRecord>::open(disk, "node_record", genesis_block_root, machine)?;
        let (_, creation_marker) = MarkerFile::open(machine, CREATION_MARKER)?;
        Ok(Self {
            creation_clocks: creation_marker.and_then(|marker| marker.last_current),
            durable_floor: store.record.finality_floor,
            floor_write_number: 0,
            store,
            boot_clock: machine.boot_clock.clone(),
            marker_directory: machine.marker_directory.clone(),
        })
    }

    /// Returns whether the record holds all that the node has reported, as far as its marker shows.
    pub fn is_current(&self) -> bool {
        self.store.trust == RecordTrust::Current
    }

    /// Returns the durable floor, which is at least the finality that the node has reported.
    pub fn get_finality_floor(&self) -> Option<Checkpoint> {
        Some(self.durable_floor).filter(|floor| floor.root != Root::ZERO)
    }

    /// Makes `checkpoint` the finality floor of the next write if its epoch is higher.
    pub fn begin_finality_floor(&mut self, checkpoint: Checkpoint) {
        let floor = self.store.record.finality_floor;
        if floor.root == Root::ZERO || floor.epoch < checkpoint.epoch {
            (self.store.record.finality_floor, self.store.is_dirty) = (checkpoint, true);
            self.floor_write_number = self.store.get_covering_write_number();
        }
    }

    /// Makes `checkpoint` the durable finality floor if its epoch is higher than the floor's.
    pub fn raise_finality_floor(&mut self, checkpoint: Checkpoint) -> Result<(), StorageError> {
        if self.get_finality_floor().is_some_and(|floor| floor.epoch >= checkpoint.epoch) {
            return Ok(());
        }
        self.begin_finality_floor(checkpoint);
        self.store.commit_record()?;
        self.apply_job_results()
    }

    pub fn has_passed_genesis(&self) -> bool {
        self.store.record.has_passed_genesis
    }

    /// Makes the next write record that the node has had its answer after genesis, unless its floor shows that.
    pub fn begin_passed_genesis(&mut self) {
        if !self.has_passed_genesis() && self.durable_floor.epoch == 0 {
            (self.store.record.has_passed_genesis, self.store.is_dirty) = (true, true);
        }
    }

    pub fn get_fence(&self) -> ReportFence {
        self.store.record.fence
    }

    /// Durably raises the fence to `fence`, which covers what a rollback can have removed, and writes the marker.
    pub fn commit_fence(&mut self, fence: ReportFence) -> Result<(), StorageError> {
        let stored = &mut self.store.record.fence;
        stored.head_slot = stored.head_slot.max(fence.head_slot);
        stored.finalized_epoch = stored.finalized_epoch.max(fence.finalized_epoch);
        self.store.commit_as_current()?;
        self.apply_job_results()
    }

    /// Durably removes the fence's bound on finality, on the operator's word. The floor stays.
    pub fn lift_fence(&mut self) -> Result<(), StorageError> {
        self.store.is_dirty |= std::mem::take(&mut self.store.record.fence.finalized_epoch) > 0;
        self.store.commit_record()?;
        self.apply_job_results()
    }

    /// Returns whether the operator has run `keys accept-copy` since the last call in this boot. After a failed
    /// read, the consent stays for the next call.
    pub fn take_consent(&self) -> bool {
        let Some(directory) = &self.marker_directory else { return false };
        let take_file = || -> std::io::Result<bool> {
            let Some(file) = directory.open_existing_file(CONSENT_FILE)? else { return Ok(false) };
            // Release 0.6.0 leaves an empty file.
            let has_consent = file.get_length()? > 0;
            directory.remove_file(CONSENT_FILE).map(|()| has_consent)
        };
        take_file()
            .inspect_err(|error| tracing::warn!(%error, "cannot read the consent"))
            .unwrap_or(false)
    }

    /// Returns the time since the machine's boot.
    pub fn read_boot_time(&self) -> Duration {
        self.boot_clock.read_time().elapsed
    }

    /// Returns the last `set_last_current` of this boot, also if the record has been replaced since.
    pub fn get_last_current(&self) -> Option<LastCurrent> {
        self.store.last_current
    }

    /// Returns the clocks at which a directory was created at this path, if that was in this boot.
    pub fn get_creation_clocks(&self) -> Option<LastCurrent> {
        self.creation_clocks
    }

    /// Writes `value` to the marker, which waits for no disk.
    pub fn set_last_current(&mut self, value: LastCurrent) -> Result<(), StorageError> {
        self.store.last_current = Some(value);
        self.store.write_marker()
    }

    pub fn take_job(&mut self) -> Option<DiskJob> {
        self.store.take_job()
    }

    /// Records the end of each job, without waiting for one.
    pub fn apply_job_results(&mut self) -> Result<(), StorageError> {
        self.store.apply_job_results()?;
        if self.store.get_durable_write_number() >= self.floor_write_number {
            self.durable_floor = self.store.record.finality_floor;
        }
        Ok(())
    }
}
