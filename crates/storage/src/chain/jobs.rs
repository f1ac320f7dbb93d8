//! Writes that are `DiskJob`s. Readers see a payload, a state or finality only after
//! `apply_job_results` has found it durable. Only the writer calls these methods.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use cassowary_state::BeaconState;
use cassowary_types::{Checkpoint, Root, Slot};

use super::anchor::write_state_file;
use super::block_table::{Entry, OldOrphans};
use super::index::Finality;
use super::log::Segment;
use super::summary::{LogPosition, SummaryDraft, list_copies};
use super::{BlockKey, ChainStore, Column, describe_damage, ignore_damage};
use crate::disk::JobQueue;
use crate::{DiskJob, StorageError};

/// `begin_payload` first waits for the unsynced payloads if they exceed this size.
const MAX_UNSYNCED_PAYLOAD_BYTES: usize = 16 * 1024 * 1024;
/// The files for the payloads of a slot are created this many slots ahead.
const PAYLOAD_LOOKAHEAD_SLOTS: Slot = 8;

enum NewFile {
    State(Root),
    /// Empty files with durable directory entries.
    Segment(Segment),
}

struct LogSync {
    /// Of the last record that it covers.
    number: u64,
    /// Whether it covers the second copy too.
    is_mirrored: bool,
    /// The result of `prepare_finality`, if that record is among the new ones.
    finality_result: Option<Result<OldOrphans, StorageError>>,
}

/// It counts once both its own bytes and the log up to `log_number`, which has its block, are durable.
struct UnsyncedPayload {
    key: BlockKey,
    length: usize,
    /// Empty if the payload store already has it.
    encoding: Bytes,
    log_number: u64,
}

#[derive(Default)]
pub struct Jobs {
    log_queue: JobQueue<LogSync>,
    /// Writes and syncs payloads, beside the sync of the log. Yields the number of the last one.
    payload_queue: JobQueue<u64>,
    /// Writes the records that no job of `log_queue` covers yet, so that they survive the process.
    append_queue: JobQueue<()>,
    file_queue: JobQueue<NewFile>,
    /// Writes a summary, removes unused files, or checks a payload.
    summary_queue: JobQueue<()>,
    /// Every log record up to this number is durable.
    durable_number: u64,
    /// The same for both copies.
    mirrored_number: u64,
    /// The last log record that a job writes or has written.
    submitted_number: u64,
    /// The last log record whose durability something waits for.
    awaited_number: u64,
    /// The payloads that this process stores are numbered from 1. Those up to this number are readable.
    durable_payload_number: u64,
    /// The payloads up to this number are in the payload store.
    synced_payload_number: u64,
    /// Those after `durable_payload_number`, at most one for each stored block.
    unsynced_payloads: VecDeque<UnsyncedPayload>,
    /// The record of `begin_finality`, with its number.
    finality: Option<(u64, Finality)>,
    old_orphans: OldOrphans,
    /// It becomes the tail once the current tail is durable.
    next_segment: Option<Segment>,
    /// With the number of the last log record that it covers.
    summary: Option<(u64, SummaryDraft)>,
}

impl std::fmt::Debug for Jobs {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Jobs").field("durable_number", &self.durable_number).finish()
    }
}

impl ChainStore {
    /// Queues the verified SSZ envelope of the stored block `root`, and returns its payload number.
    pub fn begin_payload(
        &self,
        slot: Slot,
        root: Root,
        encoding: Bytes,
    ) -> Result<u64, StorageError> {
        let count_bytes =
            |jobs: &Jobs| jobs.unsynced_payloads.iter().map(|it| it.encoding.len()).sum::<usize>();
        if count_bytes(&self.0.jobs.lock()) > MAX_UNSYNCED_PAYLOAD_BYTES {
            self.finish_jobs_with(|jobs| {
                jobs.payload_queue.get_job().or(jobs.log_queue.get_job())
            })?;
        }
        Ok(self.queue_payload((slot, root), encoding.len(), encoding))
    }

    /// Like `begin_payload`, if the payload store has the payload of the newly stored block `root`, because it
    /// has outlasted an earlier record of that block.
    pub fn begin_stored_payload(
        &self,
        slot: Slot,
        root: Root,
    ) -> Result<Option<u64>, StorageError> {
        if slot >= self.0.index.read().unlisted_payload_end_slot || self.has_payload(root) {
            return Ok(None);
        }
        let length = self.0.payloads.get_length(slot, root)?;
        Ok(length.map(|length| self.queue_payload((slot, root), length, Bytes::new())))
    }

    fn queue_payload(&self, key: BlockKey, length: usize, encoding: Bytes) -> u64 {
        let (log_number, jobs) = (self.get_last_number(), &mut *self.0.jobs.lock());
        jobs.awaited_number = log_number;
        jobs.unsynced_payloads.push_back(UnsyncedPayload { key, length, encoding, log_number });
        jobs.durable_payload_number + jobs.unsynced_payloads.len() as u64
    }

    /// Returns the payload number up to which every payload is durable and readable.
    pub fn get_durable_payload_number(&self) -> u64 {
        self.0.jobs.lock().durable_payload_number
    }

    /// Returns the number up to which every record of the log is durable.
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

    /// Appends the record that finalizes `checkpoint`, a stored descendant of the finalized block.
    pub fn begin_finality(&self, checkpoint: Checkpoint) -> Result<(), StorageError> {
        let (_, base_root) = self.0.blocks.find_base_key(checkpoint.root).ok_or_else(|| {
            StorageError::Damaged(format!("no stored state precedes checkpoint {checkpoint}"))
        })?;
        self.check_table()?;
        let (mut jobs, mut log) = (self.0.jobs.lock(), self.0.log.lock());
        let location = log.append(Finality::build_key(checkpoint, base_root), Bytes::new())?;
        jobs.awaited_number = log.get_last_number();
        jobs.finality = Some((jobs.awaited_number, Finality { checkpoint, base_root, location }));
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
            && let Some(create_segment) = self.0.log.lock().prepare_rotation()
        {
            jobs.file_queue.add_job(move || create_segment().map(NewFile::Segment));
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
        self.check_table()?;
        let (mut jobs, log) = (self.0.jobs.lock(), self.0.log.lock());
        let end = log.get_end();
        let replay_start = jobs.finality.map_or(end, |(_, pending)| pending.location);
        let position = LogPosition { finality, replay_start, end };
        let first_detached_segment = self.0.detached.lock().as_ref().map(|it| *it.first_segment);
        let draft = SummaryDraft {
            number,
            position,
            segment_pin,
            flush,
            chain_bytes,
            first_detached_segment,
            schedule_digest: self.0.config.schedule.get_digest(cassowary_types::Epoch::MAX),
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

    /// Reads the payload of `root` in a job, which invalidates it if it is damaged, and prepares the files for the
    /// next payloads. Does nothing while the summary queue is busy.
    pub fn begin_payload_check(&self, root: Root) {
        if self.is_summary_queue_busy() {
            return;
        }
        let shared = Arc::downgrade(&self.0);
        self.0.jobs.lock().summary_queue.add_job(move || {
            let Some(store) = shared.upgrade().map(Self) else { return Ok(()) };
            if let Some((slot, _)) = store.get_slot_and_parent(root) {
                store.0.payloads.prepare_segment(slot.saturating_add(PAYLOAD_LOOKAHEAD_SLOTS))?;
            }
            ignore_damage(store.open_payload(root)).map(drop)
        });
    }

    fn add_summary_job(&self, jobs: &mut Jobs, draft: Option<SummaryDraft>) {
        let (shared, draft) = (Arc::downgrade(&self.0), parking_lot::Mutex::new(draft));
        jobs.summary_queue.add_job(move || {
            let Some(store) = shared.upgrade().map(Self) else { return Ok(()) };
            // The draft keeps the runs that it replaces, so it ends before they are removed.
            if let Some(draft) = draft.lock().take() {
                store.0.keys.save_keys(&store.0.directory, None)?;
                store.0.payloads.sync_indices();
                let segments = store.0.payloads.list_segments()?;
                let files = match draft.write_files(&store.0.directory, segments) {
                    // A merge has met a lost page.
                    Err(StorageError::Damaged(cause)) => {
                        store.get_table().register_damage(cause);
                        return Ok(());
                    }
                    result => result?,
                };
                store.get_table().apply_flush();
                let mut index = store.0.index.write();
                (index.next_summary_number, index.summary_files) =
                    (list_copies(files.number).end, Some(files));
            }
            store.reclaim_space()
        });
    }

    /// Returns the new jobs. One sync of the log covers all records that have been appended.
    pub fn take_jobs(&self) -> impl Iterator<Item = DiskJob> + use<> {
        let jobs = &mut *self.0.jobs.lock();
        self.add_due_jobs(jobs);
        let Jobs { log_queue, payload_queue, append_queue, file_queue, summary_queue, .. } = jobs;
        [
            log_queue.take_job(),
            payload_queue.take_job(),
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
        if jobs.payload_queue.is_idle() {
            self.add_payload_job(jobs);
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
        // A payload does not wait for the second copy, which the kernel writes back within seconds.
        let is_mirrored =
            finality.is_some() || jobs.next_segment.is_some() || jobs.summary.is_some();
        let (sync, number) = (log.prepare_sync(is_mirrored), log.get_last_number());
        jobs.submitted_number = number;
        jobs.log_queue.add_job(move || {
            sync().map(|()| LogSync { number, is_mirrored, finality_result: prepare_finality() })
        });
    }

    fn add_payload_job(&self, jobs: &mut Jobs) {
        let synced_count = (jobs.synced_payload_number - jobs.durable_payload_number) as usize;
        let unwritten = jobs.unsynced_payloads.range(synced_count..);
        let unwritten = Vec::from_iter(unwritten.map(|it| (it.key, it.encoding.clone())));
        if unwritten.is_empty() {
            return;
        }
        let payloads = self.0.payloads.clone();
        let number = jobs.synced_payload_number + unwritten.len() as u64;
        jobs.payload_queue.add_job(move || {
            let mut batch = payloads.begin_batch();
            for ((slot, root), encoding) in unwritten.iter().filter(|it| !it.1.is_empty()) {
                batch.put(*slot, *root, encoding)?;
            }
            batch.commit().map(|()| number)
        });
    }

    /// Does the reads that finalizing the written block `root` needs. Damage to that block must be found
    /// before its finality is reported.
    fn prepare_finality(&self, root: Root) -> Result<OldOrphans, StorageError> {
        let ((slot, _), Entry { location, .. }) = (self.find_value(Column::Block, root))
            .ok_or_else(|| describe_damage("the finalized block", "it is missing"))?;
        let read = self.0.log.lock().prepare_read(location, root);
        read().inspect_err(|_| self.register_damage(location))?;
        Ok(self.0.blocks.find_old_orphans(slot))
    }

    /// Indexes what the ended jobs have made durable, without waiting for the others.
    pub fn apply_job_results(&self) -> Result<(), StorageError> {
        let jobs = &mut *self.0.jobs.lock();
        jobs.append_queue.take_result()?;
        jobs.summary_queue.take_result()?;
        if let Some(LogSync { number, is_mirrored, finality_result }) =
            jobs.log_queue.take_result()?
        {
            jobs.durable_number = number;
            jobs.mirrored_number = if is_mirrored { number } else { jobs.mirrored_number };
            if let Some(result) = finality_result {
                jobs.old_orphans = result.inspect_err(|_| jobs.finality = None)?;
            }
        }
        if let Some(number) = jobs.payload_queue.take_result()? {
            jobs.synced_payload_number = number;
        }
        while jobs.durable_payload_number < jobs.synced_payload_number
            && let Some(payload) =
                jobs.unsynced_payloads.pop_front_if(|it| it.log_number <= jobs.durable_number)
        {
            self.0.blocks.set_payload_length(payload.key.1, payload.length);
            jobs.durable_payload_number += 1;
        }
        match jobs.file_queue.take_result()? {
            Some(NewFile::State(root)) => self.index_state(root),
            Some(NewFile::Segment(segment)) => jobs.next_segment = Some(segment),
            None => {}
        }
        let mut log = self.0.log.lock();
        let is_tail_durable = log.get_last_number() == jobs.mirrored_number;
        if let Some(segment) = jobs.next_segment.take_if(|_| is_tail_durable) {
            log.replace_tail(segment);
        }
        Ok(())
    }

    /// Runs or awaits every job on this thread, and applies the results.
    pub fn finish_jobs(&self) -> Result<(), StorageError> {
        self.finish_jobs_with(|jobs| {
            (jobs
                .log_queue
                .get_job()
                .or(jobs.payload_queue.get_job())
                .or(jobs.append_queue.get_job()))
            .or(jobs.file_queue.get_job().or(jobs.summary_queue.get_job()))
        })
    }

    /// Like `finish_jobs`, for the jobs that `select_job` returns.
    fn finish_jobs_with(
        &self,
        select_job: impl Fn(&Jobs) -> Option<DiskJob>,
    ) -> Result<(), StorageError> {
        loop {
            let job = {
                let mut jobs = self.0.jobs.lock();
                self.add_due_jobs(&mut jobs);
                select_job(&jobs)
            };
            let Some(job) = job else { return Ok(()) };
            job.run();
            self.apply_job_results()?;
        }
    }
}
