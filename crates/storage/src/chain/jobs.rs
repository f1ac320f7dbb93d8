//! Writes whose fsync is a `DiskJob`. Readers see a write only after `apply_job_results` has found
//! it durable. Only the writer calls these methods.

use std::sync::Arc;

use cassowary_state::BeaconState;
use cassowary_types::{Checkpoint, Root, Slot};

use super::ChainStore;
use super::anchor::write_state_file;
use super::index::Finality;
use super::log::Location;
use super::record_file::{RecordKey, RecordKind};
use crate::disk::JobQueue;
use crate::{DiskFile, DiskJob, StorageError};

enum NewFile {
    State(Root, Slot),
    /// An empty file with a durable directory entry.
    Segment(String, Arc<dyn DiskFile>),
}

#[derive(Debug, Default)]
pub struct Jobs {
    /// Syncs the log, and yields the number of the last record that the sync covers.
    log_queue: JobQueue<u64>,
    file_queue: JobQueue<NewFile>,
    /// Every log record up to this number is durable, and indexed if it is a payload.
    durable_number: u64,
    /// The last log record whose durability something waits for.
    awaited_number: u64,
    /// At most one for each stored block, by record number.
    unsynced_payloads: Vec<(u64, Root, Location)>,
    /// The record of `begin_finality`, with its number.
    finality: Option<(u64, Finality)>,
    /// It becomes the tail once the current tail is durable.
    next_segment: Option<(String, Arc<dyn DiskFile>)>,
}

impl ChainStore {
    /// Appends the verified SSZ envelope of the stored block `root`, and returns its record number.
    pub fn begin_payload(
        &self,
        slot: Slot,
        root: Root,
        encoding: &[u8],
    ) -> Result<u64, StorageError> {
        let (number, location) =
            self.append_awaited(RecordKey::new(RecordKind::Payload, slot, root), encoding)?;
        self.0.jobs.lock().unsynced_payloads.push((number, root, location));
        Ok(number)
    }

    /// Returns the record number up to which every payload is durable and readable.
    pub fn get_durable_number(&self) -> u64 {
        self.0.jobs.lock().durable_number
    }

    fn append_awaited(&self, key: RecordKey, body: &[u8]) -> Result<(u64, Location), StorageError> {
        let (mut jobs, mut log) = (self.0.jobs.lock(), self.0.log.lock());
        let location = log.append(key, body)?;
        jobs.awaited_number = log.get_last_number();
        Ok((jobs.awaited_number, location))
    }

    /// Appends the record that finalizes `checkpoint`, a stored descendant of the finalized block.
    pub fn begin_finality(&self, checkpoint: Checkpoint) -> Result<(), StorageError> {
        let base_root = self.0.index.read().find_base_root(checkpoint.root).ok_or_else(|| {
            StorageError::Damaged(format!("no stored state precedes checkpoint {checkpoint}"))
        })?;
        let key = RecordKey::new(RecordKind::Finality, checkpoint.epoch, checkpoint.root);
        let (number, _location) =
            self.append_awaited(RecordKey { linked_root: base_root, ..key }, &[])?;
        self.0.jobs.lock().finality = Some((number, Finality { checkpoint, base_root, _location }));
        Ok(())
    }

    /// Returns the uncommitted checkpoint of `begin_finality`, and whether it is durable together
    /// with every earlier block.
    pub fn get_pending_finality(&self) -> Option<(Checkpoint, bool)> {
        let jobs = self.0.jobs.lock();
        jobs.finality.as_ref().map(|(number, it)| (it.checkpoint, *number <= jobs.durable_number))
    }

    /// Makes the pending checkpoint the finalized one if it is durable, and drops the blocks that
    /// conflict with it.
    pub fn commit_finality(&self) {
        let jobs = &mut *self.0.jobs.lock();
        if let Some((_, finality)) = jobs.finality.take_if(|it| it.0 <= jobs.durable_number) {
            self.0.index.write().apply_finality(finality);
        }
    }

    pub fn is_writing_file(&self) -> bool {
        !self.0.jobs.lock().file_queue.is_idle()
    }

    /// Like `add_state`, as a job. If `is_writing_file`, it first waits for all jobs.
    pub fn begin_state(&self, root: Root, state: Arc<BeaconState>) -> Result<(), StorageError> {
        if self.is_writing_file() {
            self.finish_jobs()?;
        }
        if !self.has_state(root) {
            let directory = self.0.directory.clone();
            self.0.jobs.lock().file_queue.add_job(move || {
                write_state_file(&directory, root, &state)?;
                Ok(NewFile::State(root, state.get_slot()))
            });
        }
        Ok(())
    }

    /// Prepares a new log segment if one is due and no other file is being written.
    pub fn begin_rotation(&self) {
        let mut jobs = self.0.jobs.lock();
        if jobs.file_queue.is_idle()
            && jobs.next_segment.is_none()
            && let Some(name) = self.0.log.lock().get_due_segment_name()
        {
            let disk = self.0.directory.disk.clone();
            let create = move || Ok(NewFile::Segment(name.clone(), disk.open_file(&name)?));
            jobs.file_queue.add_job(create);
        }
    }

    /// Returns the new jobs. One sync of the log covers all records that have been appended.
    pub fn take_jobs(&self) -> impl Iterator<Item = DiskJob> + use<> {
        let mut jobs = self.0.jobs.lock();
        self.add_log_job(&mut jobs);
        [jobs.log_queue.take_job(), jobs.file_queue.take_job()].into_iter().flatten()
    }

    fn add_log_job(&self, jobs: &mut Jobs) {
        let is_awaited = jobs.awaited_number > jobs.durable_number || jobs.next_segment.is_some();
        if is_awaited && jobs.log_queue.is_idle() {
            jobs.log_queue.add_job(self.0.log.lock().prepare_sync());
        }
    }

    /// Indexes what the ended jobs have made durable, without waiting for the others.
    pub fn apply_job_results(&self) -> Result<(), StorageError> {
        let jobs = &mut *self.0.jobs.lock();
        if let Some(number) = jobs.log_queue.take_result()? {
            jobs.durable_number = number;
            let mut index = self.0.index.write();
            for (_, root, location) in jobs.unsynced_payloads.extract_if(.., |it| it.0 <= number) {
                index.blocks.set_payload_location(root, Some(location));
            }
        }
        match jobs.file_queue.take_result()? {
            Some(NewFile::State(root, slot)) => {
                let mut index = self.0.index.write();
                // Otherwise finality has passed the block, and its file may have been removed.
                if index.is_held(root) {
                    index.states.insert(root, slot);
                }
            }
            Some(NewFile::Segment(name, file)) => jobs.next_segment = Some((name, file)),
            None => {}
        }
        let is_tail_durable =
            |_: &mut _| self.0.log.lock().get_last_number() == jobs.durable_number;
        match jobs.next_segment.take_if(is_tail_durable) {
            Some((name, file)) => self.0.log.lock().replace_tail(name, file),
            None => Ok(()),
        }
    }

    /// Runs or awaits every job on this thread, and applies the results.
    pub fn finish_jobs(&self) -> Result<(), StorageError> {
        loop {
            let job = {
                let mut jobs = self.0.jobs.lock();
                self.add_log_job(&mut jobs);
                jobs.log_queue.get_job().or_else(|| jobs.file_queue.get_job())
            };
            let Some(job) = job else { return Ok(()) };
            job.run();
            self.apply_job_results()?;
        }
    }
}
