//! The file `last_current`: when the node was last current, its head then, and the checkpoints that
//! it may use in the next slots.
//!
//! It is rewritten in every slot and never synced, so it delays no signature. It survives the process
//! once its job has run, and a power loss once the device has written it. An older or missing value is always safe:
//! the next start then does not count as a quick restart.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use cassowary_types::{Decode, Epoch, Root, Slot};

use super::boot_clock::{BootClock, BootTime, ManualBootClock};
use super::frame::{read_frame, write_frame};
use crate::{Disk, DiskFile, DiskJob, FileMetadata, JobQueue, StorageError};

pub const FILE_NAME: &str = "last_current";
/// Version 1 has no limits, and is read as a missing value.
const FORMAT_VERSION: u32 = 2;
/// Of the second frame, which has the `EncodedSlotStart`.
const SLOT_START_VERSION: u32 = 1;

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
/// The slot, the boot, and the nanoseconds from the boot to the start of the slot.
type EncodedSlotStart = (Slot, Root, u64);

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
    pub boot_clock: Arc<dyn BootClock>,
    /// When the slot of `value` began. Release 0.4.0 does not write it.
    slot_start: Option<BootTime>,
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
        let read_intact_frame = |offset| match read_frame(&*file, offset) {
            Err(error) if error.kind() == ErrorKind::InvalidData => Ok(None),
            result => result,
        };
        let (mut value, mut slot_start) = (None, None);
        if let Some(frame) = read_intact_frame(0)?.filter(|frame| frame.version != 1) {
            if frame.version != FORMAT_VERSION {
                let (found, supported) = (frame.version, FORMAT_VERSION);
                return Err(StorageError::UnsupportedVersion { name: FILE_NAME, found, supported });
            }
            value = LastCurrent::decode_value(&frame.encoding);
            slot_start = read_intact_frame(frame.end_offset)?
                .and_then(|frame| frame.decode_value(FILE_NAME, SLOT_START_VERSION).ok())
                .filter(|(slot, ..): &EncodedSlotStart| value.is_some_and(|it| it.slot == *slot))
                .map(|(_, boot_id, ns)| BootTime { boot_id, elapsed: Duration::from_nanos(ns) });
        }
        Ok(Self {
            file,
            value,
            boot_clock: Arc::new(ManualBootClock::default()),
            slot_start,
            assumed_limit: Default::default(),
            unwritten_value: None,
            job_queue: JobQueue::default(),
        })
    }

    pub fn get_metadata(&self) -> std::io::Result<FileMetadata> {
        self.file.get_metadata()
    }

    /// Returns whether a release after 0.4.0 has written `value`.
    pub fn has_slot_start(&self) -> bool {
        self.slot_start.is_some()
    }

    /// Returns the time since the slot of `value` began, if that was in this boot.
    pub fn measure_age(&self) -> Option<Duration> {
        let now = self.boot_clock.read_time();
        now.elapsed.checked_sub(self.slot_start.filter(|it| it.boot_id == now.boot_id)?.elapsed)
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
    /// `slot_offset` is the time since the slot of `value` began.
    pub fn set_value(&mut self, mut value: LastCurrent, slot_offset: Duration) {
        if self.value.is_some_and(|previous| previous.slot > value.slot) {
            return;
        }
        for (slot, limit) in (value.slot..).zip(&mut value.limits) {
            if let Some(previous) = self.get_limit(slot) {
                *limit = limit.min_fields(previous);
            }
        }
        if self.value.replace(value) != Some(value) {
            let now = self.boot_clock.read_time();
            self.slot_start =
                Some(BootTime { elapsed: now.elapsed.saturating_sub(slot_offset), ..now });
            self.unwritten_value = Some(value);
        }
    }

    /// Returns the job that writes a changed value, unless the previous one is unfinished.
    pub fn take_job(&mut self) -> Option<DiskJob> {
        let value = self.unwritten_value.take_if(|_| self.job_queue.is_idle())?;
        let BootTime { boot_id, elapsed } = self.slot_start?;
        let slot_start: EncodedSlotStart = (value.slot, boot_id, elapsed.as_nanos() as u64);
        let value: EncodedValue =
            (value.slot, value.head_slot, value.head_root, value.limits.into());
        let file = self.file.clone();
        self.job_queue.add_job(move || {
            let offset = write_frame(&*file, 0, FORMAT_VERSION, &value)?;
            file.start_writeback(0..write_frame(&*file, offset, SLOT_START_VERSION, &slot_start)?);
            Ok(())
        });
        self.job_queue.take_job()
    }
}
