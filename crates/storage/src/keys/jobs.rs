//! Writes of the signing record, as `DiskJob`s. A process numbers its writes from 1. Each has the whole
//! record and a file of its own, so a signature's write need not wait for an earlier one.

use cassowary_types::Checkpoint;

use super::KeyStore;
use super::record::COPY_COUNT;
use crate::disk::JobQueue;
use crate::{DiskJob, StorageError};

/// One copy is always durable and not being written.
pub(super) type RecordQueues = [JobQueue<DurableWrite>; COPY_COUNT - 1];

#[derive(Debug)]
pub(super) struct DurableWrite {
    number: u64,
    copy_index: usize,
    finality_floor: Checkpoint,
}

impl KeyStore {
    /// Returns the number of the write that covers all claims and reservations so far.
    pub fn get_covering_write_number(&self) -> u64 {
        self.last_write_number + u64::from(self.is_dirty)
    }

    pub fn get_durable_write_number(&self) -> u64 {
        self.durable_write_number
    }

    /// Returns the new jobs for the signing record and for `last_current`.
    pub fn take_jobs(&mut self) -> impl Iterator<Item = DiskJob> + use<> {
        let job = if self.awaits_copy_stamp() { None } else { self.last_current.take_job() };
        self.take_job().into_iter().chain(job)
    }

    /// Returns whether a copy's first write is pending. Until then, a new `last_current` can hide the copy.
    pub(super) fn awaits_copy_stamp(&self) -> bool {
        self.is_copied() && self.durable_write_number == 0 && self.get_covering_write_number() > 0
    }

    /// Returns the job that writes the changed record. Only a claim's write starts beside another, and
    /// none beside the directory's first.
    pub(super) fn take_job(&mut self) -> Option<DiskJob> {
        let may_start = (self.has_waiting_claim && self.record_files.has_durable_copy())
            || self.job_queues.iter().all(JobQueue::is_idle);
        let queue = self.job_queues.iter_mut().find(|queue| queue.is_idle());
        let queue = queue.filter(|_| self.is_dirty && may_start)?;
        (self.is_dirty, self.has_waiting_claim) = (false, false);
        self.last_write_number += 1;
        let (copy_index, write) = self.record_files.prepare_write(&self.record);
        let (number, finality_floor) = (self.last_write_number, self.record.finality_floor);
        let directory = self.directory.clone();
        queue.add_job(move || {
            // No other process may open the directory before this write ends.
            let _lock = &directory;
            write().map(|()| DurableWrite { number, copy_index, finality_floor })
        });
        queue.take_job()
    }

    /// Records the end of each job, without waiting for one.
    pub fn apply_job_result(&mut self) -> Result<(), StorageError> {
        self.last_current.job_queue.take_result()?;
        for queue in &mut self.job_queues {
            let Some(write) = queue.take_result()? else { continue };
            let is_newest = write.number > self.durable_write_number;
            self.record_files.finish_write(write.copy_index, is_newest);
            if is_newest {
                (self.durable_write_number, self.durable_floor) =
                    (write.number, write.finality_floor);
            }
        }
        Ok(())
    }

    /// Makes all claims and reservations durable on this thread.
    pub fn commit_record(&mut self) -> Result<(), StorageError> {
        while let Some(job) =
            self.take_job().or_else(|| self.job_queues.iter().find_map(JobQueue::get_job))
        {
            job.run();
            self.apply_job_result()?;
        }
        Ok(())
    }
}
