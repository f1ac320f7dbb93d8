//! A record with its copies and its marker. A process numbers its writes from 1. Each has the whole record
//! and a file of its own, so a signature's write need not wait for an earlier one.

use std::sync::Arc;

use cassowary_types::{Decode, Encode, Root};

use super::copies::{COPY_COUNT, FORMAT_VERSION, RecordCopies, StoredCopy, Table};
use super::machine::Machine;
use super::marker::{LastCurrent, Marker, MarkerFile};
use crate::{Disk, DiskJob, JobQueue, StorageError};

/// The bits of a record's ID that hold its usage tag, and do not identify it. A marker has no other free field.
const USAGE_TAG_MASK: u128 = u64::MAX as u128;

/// Returns the usage tag of a record that signs with all keys of `table`. Any other record has the tag 0.
fn get_usage_tag(table: &Table) -> u128 {
    1 << 32 | u128::from(table.checksum)
}

/// What a start knows about rollbacks of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordTrust {
    /// The marker matches, or this process has recorded a fence.
    Current,
    /// There is no marker, as after a reboot. A rollback can have left no trace.
    Unverified,
    /// The record is missing or a copy, or the marker names another write.
    Suspect,
}

#[derive(Debug)]
struct DurableWrite {
    number: u64,
    sequence_number: u64,
    copy_index: usize,
}

#[derive(Debug)]
pub struct RecordStore<Record> {
    pub record: Record,
    pub table: Arc<Table>,
    /// Whether `record` or `table` has changes that no job writes yet.
    pub is_dirty: bool,
    /// Whether a granted signature waits for those changes.
    pub is_urgent: bool,
    pub trust: RecordTrust,
    /// Of the marker, even if that does not match.
    pub last_current: Option<LastCurrent>,
    /// Whether `open` found a record or a marker.
    pub has_run: bool,
    /// Whether the marker contradicts the record, and names one that has signed with the same keys since its creation.
    pub has_replaced_record: bool,
    /// Whether the next write states that all keys of `table` sign here.
    pub are_keys_in_use: bool,
    /// Holds the directory lock.
    pub directory: Option<Arc<dyn Disk>>,
    record_id: u128,
    next_sequence_number: u64,
    durable_sequence_number: u64,
    last_write_number: u64,
    durable_write_number: u64,
    copies: RecordCopies,
    marker_file: MarkerFile,
    /// One copy is always durable and not being written.
    job_queues: [JobQueue<DurableWrite>; COPY_COUNT - 1],
}

impl<Record: Default + Encode + Decode> RecordStore<Record> {
    /// Opens the record `name`. A copy of an earlier version is returned, and the store's record is empty.
    pub fn open(
        disk: &dyn Disk,
        name: &'static str,
        genesis_block_root: Root,
        machine: &Machine,
    ) -> Result<(Self, Option<StoredCopy>), StorageError> {
        let (copies, mut copy) = RecordCopies::open(disk, name, genesis_block_root)?;
        let (marker_file, marker) = MarkerFile::open(machine, name)?;
        let (trust, record_id) = match (copy.as_ref().filter(|copy| !copy.is_foreign), marker) {
            (Some(copy), Some(marker))
                if (copy.record_id ^ marker.record_id) & !USAGE_TAG_MASK == 0
                    && copy.sequence_number >= marker.sequence_number =>
            {
                (RecordTrust::Current, copy.record_id)
            }
            // Under a new ID, no write before the fence can make the marker match.
            (Some(_), None) => (RecordTrust::Unverified, rand::random()),
            _ => (RecordTrust::Suspect, rand::random()),
        };
        let sequence_number = copy.as_ref().map(|copy| copy.sequence_number);
        let has_run = copy.is_some() || marker.is_some();
        let (record, table) = match copy.take_if(|copy| copy.version == FORMAT_VERSION) {
            Some(copy) => (decode_record(name, &copy.encoding)?, copy.table),
            None => Default::default(),
        };
        let usage_tag = get_usage_tag(&table);
        let mut store = Self {
            record,
            table: Arc::new(table),
            is_dirty: false,
            is_urgent: false,
            trust,
            last_current: marker.and_then(|marker| marker.last_current),
            has_run,
            has_replaced_record: trust == RecordTrust::Suspect
                && marker.is_some_and(|it| {
                    it.sequence_number > 0 && it.record_id & USAGE_TAG_MASK == usage_tag
                }),
            are_keys_in_use: false,
            directory: None,
            record_id,
            next_sequence_number: sequence_number.map_or(0, |number| number.saturating_add(1)),
            durable_sequence_number: sequence_number.unwrap_or(0),
            last_write_number: 0,
            durable_write_number: 0,
            copies,
            marker_file,
            job_queues: Default::default(),
        };
        // The previous process can have stopped between a write and its marker.
        store.write_marker()?;
        Ok((store, copy))
    }

    pub fn has_record(&self) -> bool {
        self.copies.has_durable_copy()
    }

    /// Does nothing unless the record is current.
    pub fn write_marker(&mut self) -> Result<(), StorageError> {
        if self.trust == RecordTrust::Current {
            self.marker_file.write_marker(Some(Marker {
                record_id: self.record_id,
                sequence_number: self.durable_sequence_number,
                last_current: self.last_current,
            }))?;
        }
        Ok(())
    }

    /// States that the record now covers all that a rollback can have removed. It becomes durable under a new
    /// ID, and then gets a marker. After a crash in between, the next start finds no marker.
    pub fn commit_as_current(&mut self) -> Result<(), StorageError> {
        self.trust = RecordTrust::Unverified;
        self.marker_file.write_marker(None)?;
        self.record_id = rand::random();
        self.is_dirty = true;
        self.commit_record()?;
        self.trust = RecordTrust::Current;
        self.write_marker()
    }

    /// Makes the record suspect. Its next write has a new ID, which the marker contradicts.
    pub fn revoke_trust(&mut self) {
        (self.trust, self.record_id, self.is_dirty) = (RecordTrust::Suspect, rand::random(), true);
    }

    /// Returns the number of the write that covers all changes so far.
    pub fn get_covering_write_number(&self) -> u64 {
        self.last_write_number + u64::from(self.is_dirty)
    }

    /// Returns the number of the newest write that is durable and that the marker names.
    pub fn get_durable_write_number(&self) -> u64 {
        self.durable_write_number
    }

    /// Returns the job that writes the changed record. Only an urgent write starts beside another, and
    /// none beside the directory's first.
    pub fn take_job(&mut self) -> Option<DiskJob> {
        let may_start =
            (self.is_urgent && self.has_record()) || self.job_queues.iter().all(JobQueue::is_idle);
        let queue = self.job_queues.iter_mut().find(|queue| queue.is_idle());
        let queue = queue.filter(|_| self.is_dirty && may_start)?;
        (self.is_dirty, self.is_urgent) = (false, false);
        let usage_tag = if self.are_keys_in_use { get_usage_tag(&self.table) } else { 0 };
        self.record_id = self.record_id & !USAGE_TAG_MASK | usage_tag;
        self.last_write_number += 1;
        let (number, sequence_number) = (self.last_write_number, self.next_sequence_number);
        self.next_sequence_number = sequence_number.saturating_add(1);
        let (copy_index, write) = self.copies.prepare_write(
            (self.record_id, sequence_number),
            self.table.clone(),
            self.record.as_ssz_bytes(),
        );
        let directory = self.directory.clone();
        queue.add_job(move || {
            // No other process may open the directory before this write ends.
            let _lock = &directory;
            write().map(|()| DurableWrite { number, sequence_number, copy_index })
        });
        queue.take_job()
    }

    /// Records the end of each job, without waiting for one.
    pub fn apply_job_results(&mut self) -> Result<(), StorageError> {
        for index in 0..self.job_queues.len() {
            let Some(write) = self.job_queues[index].take_result()? else { continue };
            let is_newest = write.number > self.durable_write_number;
            self.copies.finish_write(write.copy_index, is_newest);
            if is_newest {
                self.durable_sequence_number = write.sequence_number;
                self.write_marker()?;
                self.durable_write_number = write.number;
            }
        }
        Ok(())
    }

    /// Makes all changes durable on this thread.
    pub fn commit_record(&mut self) -> Result<(), StorageError> {
        while let Some(job) =
            self.take_job().or_else(|| self.job_queues.iter().find_map(JobQueue::get_job))
        {
            job.run();
            self.apply_job_results()?;
        }
        Ok(())
    }
}

pub fn decode_record<Record: Decode>(name: &str, encoding: &[u8]) -> Result<Record, StorageError> {
    Record::from_ssz_bytes(encoding)
        .map_err(|error| StorageError::Damaged(format!("{name}: {error:?}")))
}
