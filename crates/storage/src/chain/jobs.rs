//! Writes that are `DiskJob`s. Readers see a payload, a state or finality only after
//! `apply_job_results` has found it durable. Only the writer calls these methods.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use cassowary_state::BeaconState;
use cassowary_types::{Checkpoint, Root, Slot};

use super::anchor::write_state_file;
use super::block_table::{Entry, OldOrphans};
use super::index::Finality;
use super::log::{Location, get_segment_name};
use super::record_file::{RecordKey, RecordKind};
use super::summary::{LogPosition, SummaryDraft};
use super::{ChainStore, Column, describe_damage};
use crate::disk::JobQueue;
use crate::{DiskFile, DiskJob, StorageError};

enum NewFile {
    State(Root),
    /// An empty file with a durable directory entry.
    Segment(u64, Arc<dyn DiskFile>),
}

#[derive(Default)]
pub struct Jobs {
    /// Syncs the log. Yields the number of the last record that the sync covers, and the result of
    /// `prepare_finality` if that record is among the new ones.
    log_queue: JobQueue<(u64, Option<Result<OldOrphans, StorageError>>)>,
    /// Writes the records that no job of `log_queue` covers yet, so that they survive the process.
    append_queue: JobQueue<()>,
    file_queue: JobQueue<NewFile>,
    /// Writes a summary, removes unused files, or checks a payload.
    summary_queue: JobQueue<()>,
    /// Every log record up to this number is durable, and indexed if it is a payload.
    durable_number: u64,
    /// The last log record that a job writes or has written.
    submitted_number: u64,
    /// The last log record whose durability something waits for.
    awaited_number: u64,
    /// At most one for each stored block, by record number.
    unsynced_payloads: Vec<(u64, Root, Location)>,
    /// The record of `begin_finality`, with its number.
    finality: Option<(u64, Finality)>,
    old_orphans: OldOrphans,
    /// It becomes the tail once the current tail is durable.
    next_segment: Option<(u64, Arc<dyn DiskFile>)>,
    /// With the number of the last log record that it covers.
    summary: Option<(u64, SummaryDraft)>,
}

impl std::fmt::Debug for Jobs {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Jobs").field("durable_number", &self.durable_number).finish()
    }
}

impl ChainStore {
    /// Appends the verified SSZ envelope of the stored block `root`, and returns its record number.
    pub fn begin_payload(
        &self,
        slot: Slot,
        root: Root,
        encoding: Bytes,
    ) -> Result<u64, StorageError> {
        let (number, location) =
            self.append_awaited(RecordKey::new(RecordKind::Payload, slot, root), encoding)?;
        self.0.jobs.lock().unsynced_payloads.push((number, root, location));
        Ok(number)
    }

    /// Returns the blocks whose payload is appended and not yet readable.
    pub(super) fn list_unsynced_payloads(&self) -> BTreeSet<Root> {
        self.0.jobs.lock().unsynced_payloads.iter().map(|(_, root, _)| *root).collect()
    }

    /// Returns the record number up to which every payload is durable and readable.
    pub fn get_durable_number(&self) -> u64 {
        self.0.jobs.lock().durable_number
    }

    /// Returns the `get_durable_number` at which every record so far is durable.
    pub fn get_last_number(&self) -> u64 {
        self.0.log.lock().get_last_number()
    }

    /// Makes a sync of the log due, unless the record `number` is durable.
    pub fn begin_sync(&self, number: u64) {
        let mut jobs = self.0.jobs.lock();
        jobs.awaited_number = jobs.awaited_number.max(number);
    }

    fn append_awaited(&self, key: RecordKey, body: Bytes) -> Result<(u64, Location), StorageError> {
        let (mut jobs, mut log) = (self.0.jobs.lock(), self.0.log.lock());
        let location = log.append(key, body)?;
        jobs.awaited_number = log.get_last_number();
        Ok((jobs.awaited_number, location))
    }

    /// Appends the record that finalizes `checkpoint`, a stored descendant of the finalized block.
    pub fn begin_finality(&self, checkpoint: Checkpoint) -> Result<(), StorageError> {
        let (_, base_root) = self.0.blocks.find_base_key(checkpoint.root).ok_or_else(|| {
            StorageError::Damaged(format!("no stored state precedes checkpoint {checkpoint}"))
        })?;
        self.restore_dropped_payloads(checkpoint.root)?;
        let (number, location) =
            self.append_awaited(Finality::build_key(checkpoint, base_root), Bytes::new())?;
        self.0.jobs.lock().finality = Some((number, Finality { checkpoint, base_root, location }));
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
            self.apply_finality(finality, std::mem::take(&mut jobs.old_orphans));
        }
    }

    pub fn is_writing_file(&self) -> bool {
        !self.0.jobs.lock().file_queue.is_idle()
    }

    /// Like `add_state`, as a job. If `is_writing_file`, it first waits for that file.
    pub fn begin_state(&self, root: Root, state: Arc<BeaconState>) -> Result<(), StorageError> {
        let unfinished_job = self.0.jobs.lock().file_queue.get_job();
        if let Some(job) = unfinished_job {
            job.run();
            self.apply_job_results()?;
        }
        if !self.has_state(root) {
            let (directory, keys) = (self.0.directory.clone(), self.0.keys.clone());
            self.0.jobs.lock().file_queue.add_job(move || {
                write_state_file(&directory, &keys, root, &state).map(|()| NewFile::State(root))
            });
        }
        Ok(())
    }

    /// Prepares a new log segment if one is due and no other file is being written.
    pub fn begin_rotation(&self) {
        let mut jobs = self.0.jobs.lock();
        if jobs.file_queue.is_idle()
            && jobs.next_segment.is_none()
            && let Some(segment) = self.0.log.lock().get_due_segment()
        {
            let (disk, name) = (self.0.directory.disk.clone(), get_segment_name(segment));
            jobs.file_queue.add_job(move || Ok(NewFile::Segment(segment, disk.open_file(&name)?)));
        }
    }

    /// Returns whether a job of `begin_summary`, `begin_reclaim` or `begin_payload_check` is unfinished.
    pub fn is_summary_queue_busy(&self) -> bool {
        let jobs = self.0.jobs.lock();
        jobs.summary.is_some() || !jobs.summary_queue.is_idle()
    }

    /// Saves the table as it is now together with `chain_bytes`, which `take_summary` returns after a
    /// restart. `is_summary_queue_busy` must be false.
    pub fn begin_summary(&self, chain_bytes: Vec<u8>) -> Result<(), StorageError> {
        let (number, finality, segment_pin) = {
            let index = self.0.index.read();
            (index.next_summary_number, index.finality, index.segment_pin.clone())
        };
        let finality = finality.ok_or_else(|| describe_damage("the store", "no anchor"))?;
        let flush = self.get_table().begin_flush()?;
        let (mut jobs, log) = (self.0.jobs.lock(), self.0.log.lock());
        let unindexed = jobs.unsynced_payloads.iter().map(|payload| payload.2);
        let unindexed = unindexed.chain(jobs.finality.map(|(_, pending)| pending.location));
        let end = log.get_end();
        let position = LogPosition { finality, replay_start: unindexed.fold(end, Ord::min), end };
        let first_dropped_segment = self.0.dropped.lock().as_ref().map(|it| *it.first_segment);
        let draft = SummaryDraft {
            number,
            position,
            segment_pin,
            flush,
            chain_bytes,
            first_dropped_segment,
        };
        jobs.awaited_number = log.get_last_number();
        jobs.summary = Some((jobs.awaited_number, draft));
        Ok(())
    }

    /// Like `reclaim_space`, as a job, if a file may be unused and the summary queue is free.
    pub fn begin_reclaim(&self) {
        if !self.is_summary_queue_busy() && self.0.index.read().is_reclaim_due {
            self.add_summary_job(&mut self.0.jobs.lock(), None);
        }
    }

    /// Reads the payload of `root` in a job, which withdraws it if it is damaged. Does nothing while
    /// the summary queue is busy.
    pub fn begin_payload_check(&self, root: Root) {
        if self.is_summary_queue_busy() {
            return;
        }
        let shared = Arc::downgrade(&self.0);
        self.0.jobs.lock().summary_queue.add_job(move || {
            match shared.upgrade().map(|store| Self(store).read_payload_bytes(root)) {
                None | Some(Ok(_) | Err(StorageError::Damaged(_))) => Ok(()),
                Some(Err(error)) => Err(error),
            }
        });
    }

    fn add_summary_job(&self, jobs: &mut Jobs, draft: Option<SummaryDraft>) {
        let (shared, draft) = (Arc::downgrade(&self.0), parking_lot::Mutex::new(draft));
        jobs.summary_queue.add_job(move || {
            let Some(store) = shared.upgrade().map(Self) else { return Ok(()) };
            // The draft keeps the runs that it replaces, so it ends before they are removed.
            if let Some(draft) = draft.lock().take() {
                store.0.keys.save_keys(&store.0.directory, None)?;
                let files = draft.write_files(&store.0.directory)?;
                store.get_table().apply_flush();
                let mut index = store.0.index.write();
                (index.next_summary_number, index.summary_files) = (files.number + 1, Some(files));
            }
            store.reclaim_space()
        });
    }

    /// Returns the new jobs. One sync of the log covers all records that have been appended.
    pub fn take_jobs(&self) -> impl Iterator<Item = DiskJob> + use<> {
        let jobs = &mut *self.0.jobs.lock();
        self.add_due_jobs(jobs);
        let Jobs { log_queue, append_queue, file_queue, summary_queue, .. } = jobs;
        [
            log_queue.take_job(),
            append_queue.take_job(),
            file_queue.take_job(),
            summary_queue.take_job(),
        ]
        .into_iter()
        .flatten()
    }

    fn add_due_jobs(&self, jobs: &mut Jobs) {
        let is_awaited = jobs.awaited_number > jobs.durable_number || jobs.next_segment.is_some();
        if is_awaited && jobs.log_queue.is_idle() {
            self.add_log_job(jobs);
        }
        if let Some((_, draft)) = jobs.summary.take_if(|it| it.0 <= jobs.durable_number) {
            self.add_summary_job(jobs, Some(draft));
        }
        let log = self.0.log.lock();
        if log.get_last_number() > jobs.submitted_number
            && log.has_unwritten_records()
            && jobs.append_queue.is_idle()
        {
            jobs.submitted_number = log.get_last_number();
            jobs.append_queue.add_job(log.prepare_write());
        }
    }

    fn add_log_job(&self, jobs: &mut Jobs) {
        let finality = jobs.finality.filter(|(number, _)| *number > jobs.durable_number);
        let (shared, log) = (Arc::downgrade(&self.0), self.0.log.lock());
        let prepare_finality =
            move || Some(Self(shared.upgrade()?).prepare_finality(finality?.1.checkpoint.root));
        let sync = log.prepare_sync();
        jobs.submitted_number = log.get_last_number();
        jobs.log_queue.add_job(move || Ok((sync()?, prepare_finality())));
    }

    /// Does the reads that finalizing the written block `root` needs. Damage to that block must be found
    /// before its finality is reported.
    fn prepare_finality(&self, root: Root) -> Result<OldOrphans, StorageError> {
        let ((slot, _), Entry { location, .. }) = (self.find_value(Column::Block, root))
            .ok_or_else(|| describe_damage("the finalized block", "it is missing"))?;
        // Opening the segment again would fail on damage to its preamble, which no repair removes.
        let file = self.0.log.lock().find_file(location.segment);
        let open_file = || self.0.directory.open_required_file(&get_segment_name(location.segment));
        let file = file.map_or_else(open_file, Ok)?;
        file.read(location.offset, RecordKind::Block, root)
            .inspect_err(|_| self.register_damage(location))?;
        Ok(self.0.blocks.find_old_orphans(slot))
    }

    /// Indexes what the ended jobs have made durable, without waiting for the others.
    pub fn apply_job_results(&self) -> Result<(), StorageError> {
        let jobs = &mut *self.0.jobs.lock();
        jobs.append_queue.take_result()?;
        jobs.summary_queue.take_result()?;
        if let Some((number, finality_result)) = jobs.log_queue.take_result()? {
            jobs.durable_number = number;
            for (_, root, location) in jobs.unsynced_payloads.extract_if(.., |it| it.0 <= number) {
                self.0.blocks.set_payload_location(root, location);
            }
            if let Some(result) = finality_result {
                jobs.old_orphans = result.inspect_err(|_| jobs.finality = None)?;
            }
        }
        match jobs.file_queue.take_result()? {
            Some(NewFile::State(root)) => self.index_state(root),
            Some(NewFile::Segment(segment, file)) => jobs.next_segment = Some((segment, file)),
            None => {}
        }
        let mut log = self.0.log.lock();
        let is_tail_durable = log.get_last_number() == jobs.durable_number;
        if let Some((segment, file)) = jobs.next_segment.take_if(|_| is_tail_durable) {
            log.replace_tail(segment, file);
        }
        Ok(())
    }

    /// Runs or awaits every job on this thread, and applies the results.
    pub fn finish_jobs(&self) -> Result<(), StorageError> {
        loop {
            let job = {
                let mut jobs = self.0.jobs.lock();
                self.add_due_jobs(&mut jobs);
                (jobs.log_queue.get_job().or(jobs.append_queue.get_job()))
                    .or(jobs.file_queue.get_job().or(jobs.summary_queue.get_job()))
            };
            let Some(job) = job else { return Ok(()) };
            job.run();
            self.apply_job_results()?;
        }
    }
}
