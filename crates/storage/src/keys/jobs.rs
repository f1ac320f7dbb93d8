//! Writes of the signing record, as `DiskJob`s. A process numbers its writes from 1.

use super::KeyStore;
use crate::{DiskJob, StorageError};

impl KeyStore {
    /// Returns the number of the write that covers all claims and reservations so far.
    pub fn get_covering_write_number(&self) -> u64 {
        self.durable_write_number + u64::from(!self.job_queue.is_idle()) + u64::from(self.is_dirty)
    }

    pub fn get_durable_write_number(&self) -> u64 {
        self.durable_write_number
    }

    /// Returns the job that writes the changed record, unless the previous write is unfinished.
    pub fn take_job(&mut self) -> Option<DiskJob> {
        if self.job_queue.is_idle() && std::mem::take(&mut self.is_dirty) {
            let write = self.record_files.prepare_write(&self.record);
            let (floor, directory) = (self.record.finality_floor, self.directory.clone());
            self.job_queue.add_job(move || {
                // No other process may open the directory before this write ends.
                let _lock = &directory;
                write().map(|()| floor)
            });
        }
        self.job_queue.take_job()
    }

    /// Records the end of the job, without waiting for it.
    pub fn apply_job_result(&mut self) -> Result<(), StorageError> {
        if let Some(floor) = self.job_queue.take_result()? {
            self.durable_floor = floor;
            self.durable_write_number += 1;
        }
        Ok(())
    }

    /// Makes all claims and reservations durable on this thread.
    pub fn commit_record(&mut self) -> Result<(), StorageError> {
        while let Some(job) = self.take_job().or_else(|| self.job_queue.get_job()) {
            job.run();
            self.apply_job_result()?;
        }
        Ok(())
    }
}
