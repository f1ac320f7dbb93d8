//! The file `last_current`: when the node was last current, its head then, and the checkpoints that
//! it may use in the next slots.
//!
//! It is rewritten in every slot and never synced, so it delays no signature. It survives the process
//! once its job has run, and a power loss once the device has written it. An older or missing value is always safe:
//! the next start then does not count as a quick restart.

use std::io::ErrorKind;
use std::sync::Arc;

use cassowary_types::{Decode, Epoch, Root, Slot};

use super::frame::{read_frame, write_frame};
use crate::{Disk, DiskFile, DiskJob, JobQueue, StorageError};

const FILE_NAME: &str = "last_current";
/// Version 1 has no limits, and is read as a missing value.
const FORMAT_VERSION: u32 = 2;

/// The highest epochs that the node uses in one slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct CheckpointLimit {
    /// Of the source of a vote that it publishes.
    pub source_epoch: Epoch,
    /// Of the checkpoint that it reports as finalized.
    pub finalized_epoch: Epoch,
}

impl CheckpointLimit {
    fn min_fields(self, other: Self) -> Self {
        Self {
            source_epoch: self.source_epoch.min(other.source_epoch),
            finalized_epoch: self.finalized_epoch.min(other.finalized_epoch),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LastCurrent {
    /// The slot of the node's clock.
    pub slot: Slot,
    pub head_slot: Slot,
    pub head_root: Root,
    /// For `slot` and the following slots.
    pub limits: [CheckpointLimit; Self::LIMIT_COUNT],
}

type EncodedValue = (Slot, Slot, Root, Vec<CheckpointLimit>);

impl LastCurrent {
    pub const LIMIT_COUNT: usize = 4;

    /// Returns the limit of `slot`, or the first one if `slot` is earlier than all of them.
    pub fn get_limit(&self, slot: Slot) -> Option<CheckpointLimit> {
        self.limits.get(usize::try_from(slot.saturating_sub(self.slot)).ok()?).copied()
    }

    fn decode_value(encoding: &[u8]) -> Option<Self> {
        let (slot, head_slot, head_root, limits) = EncodedValue::from_ssz_bytes(encoding).ok()?;
        Some(Self { slot, head_slot, head_root, limits: limits.try_into().ok()? })
    }
}

#[derive(Debug)]
pub struct LastCurrentFile {
    file: Arc<dyn DiskFile>,
    pub value: Option<LastCurrent>,
    /// The start slot, and the limit of the slots from it on that a lost value can cover.
    assumed_limit: (Slot, CheckpointLimit),
    /// `value`, unless a job writes or has written it.
    unwritten_value: Option<LastCurrent>,
    pub job_queue: JobQueue<()>,
}

impl LastCurrentFile {
    /// Without `has_signing_record`, the value is discarded: the directory has lost its finality
    /// floor, so it is not intact.
    pub fn open(disk: &dyn Disk, has_signing_record: bool) -> Result<Self, StorageError> {
        let file = disk.open_file(FILE_NAME)?;
        if !has_signing_record {
            file.set_length(0)?;
        }
        let value = match read_frame(&*file) {
            Ok(Some((FORMAT_VERSION, encoding))) => LastCurrent::decode_value(&encoding),
            Ok(Some((1, _))) => None,
            Ok(Some((found, _))) => {
                let supported = FORMAT_VERSION;
                return Err(StorageError::UnsupportedVersion { name: FILE_NAME, found, supported });
            }
            Err(error) if error.kind() != ErrorKind::InvalidData => return Err(error.into()),
            Ok(None) | Err(_) => None,
        };
        Ok(Self {
            file,
            value,
            assumed_limit: Default::default(),
            unwritten_value: None,
            job_queue: JobQueue::default(),
        })
    }

    /// A value that was written after `self.value` has no limit below that one's first.
    pub fn assume_lost_values(&mut self, last_slot: Slot) {
        let limit = self.value.map(|value| value.limits[0]).unwrap_or_default();
        self.assumed_limit = (last_slot, limit);
    }

    pub fn get_limit(&self, slot: Slot) -> Option<CheckpointLimit> {
        let (start_slot, assumed_limit) = self.assumed_limit;
        // A start slot in the future was read from a fast clock.
        let is_assumed =
            slot.checked_sub(start_slot).is_some_and(|age| age < LastCurrent::LIMIT_COUNT as Slot);
        let limit = self.value.and_then(|value| value.get_limit(slot));
        // A lost value can have withdrawn a forecast of `value`.
        limit
            .into_iter()
            .chain(is_assumed.then_some(assumed_limit))
            .reduce(CheckpointLimit::min_fields)
    }

    /// A backup can hold the previous value, so no limit of `value` may exceed that one's.
    pub fn set_value(&mut self, mut value: LastCurrent) {
        if self.value.is_some_and(|previous| previous.slot > value.slot) {
            return;
        }
        for (slot, limit) in (value.slot..).zip(&mut value.limits) {
            if let Some(previous) = self.get_limit(slot) {
                *limit = limit.min_fields(previous);
            }
        }
        if self.value.replace(value) != Some(value) {
            self.unwritten_value = Some(value);
        }
    }

    /// Returns the job that writes a changed value, unless the previous one is unfinished.
    pub fn take_job(&mut self) -> Option<DiskJob> {
        let value = self.unwritten_value.take_if(|_| self.job_queue.is_idle())?;
        let value: EncodedValue =
            (value.slot, value.head_slot, value.head_root, value.limits.into());
        let file = self.file.clone();
        self.job_queue.add_job(move || {
            file.start_writeback(0..write_frame(&*file, FORMAT_VERSION, &value)?);
            Ok(())
        });
        self.job_queue.take_job()
    }
}
