//! The append-only log of blocks, payloads and finalized checkpoints, split into segment files.
//!
//! An append only queues its record, because a write can block as long as an fsync does.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::preamble::PREAMBLE_BYTES;
use super::record_file::{HEADER_BYTES, RecordDirectory, RecordFile, RecordKey};
use crate::{DiskFile, StorageError};

pub const SEGMENT_PREFIX: &str = "log-";
/// A new segment is due once the current one has this length.
const SEGMENT_TARGET_BYTES: u64 = 8 * 1024 * 1024;
/// An append starts a new segment at this length, even though that costs an fsync.
const SEGMENT_MAX_BYTES: u64 = 128 * 1024 * 1024;
/// An append first waits for the queued records if they exceed this size.
const MAX_UNWRITTEN_BYTES: u64 = 16 * 1024 * 1024;
/// The newest segments keep their file descriptors. An older one is opened for each read.
pub const MAX_OPEN_SEGMENTS: usize = 16;
/// The newest blocks stay in memory, up to this count and size. Finality needs the last 96.
pub const MAX_CACHED_BLOCK_COUNT: usize = 128;
const MAX_CACHED_BLOCK_BYTES: usize = 2 * 1024 * 1024;

/// A record's position.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ssz_derive::Encode, ssz_derive::Decode,
)]
pub struct Location {
    pub segment: u64,
    pub offset: u64,
}

pub enum RecordSource {
    /// The record's body.
    Memory(Bytes),
    File(RecordFile),
}

/// The segment that takes appends.
#[derive(Debug)]
struct Tail {
    file: RecordFile,
    /// Whether the file has its preamble. The thread that writes holds the lock.
    is_initialized: Mutex<bool>,
    /// The offset, key and body of each queued record.
    unwritten: Mutex<VecDeque<(u64, RecordKey, Bytes)>>,
}

#[derive(Debug)]
pub struct Log {
    directory: RecordDirectory,
    /// By segment number, oldest first. Every segment but the tail is synced.
    open_files: VecDeque<(u64, RecordFile)>,
    tail: Option<Arc<Tail>>,
    /// After the last intact record of the newest segment.
    end: Location,
    cached_blocks: VecDeque<(Location, Bytes)>,
    /// The records that this process appends are numbered from 1.
    last_number: u64,
}

pub fn get_segment_name(number: u64) -> String {
    format!("{SEGMENT_PREFIX}{number:012}")
}

impl Tail {
    fn new(file: RecordFile, is_initialized: bool) -> Arc<Self> {
        Arc::new(Self { file, is_initialized: is_initialized.into(), unwritten: Mutex::default() })
    }

    fn write_records(&self, directory: &RecordDirectory) -> Result<(), StorageError> {
        let mut is_initialized = self.is_initialized.lock();
        if !*is_initialized {
            directory.initialize_file(&self.file)?;
            *is_initialized = true;
        }
        let records = self.unwritten.lock().clone();
        for (offset, key, body) in records {
            self.file.write(offset, key, &body)?;
            self.unwritten.lock().pop_front();
        }
        Ok(())
    }
}

impl Log {
    pub fn new(directory: RecordDirectory) -> Self {
        let (open_files, cached_blocks) = Default::default();
        let end = Location { segment: 0, offset: PREAMBLE_BYTES };
        Self { directory, open_files, tail: None, end, cached_blocks, last_number: 0 }
    }

    /// Calls `visit` for each intact record from `start` on in the ascending `segments`, and syncs
    /// what a killed process left in the page cache. Nothing is written over a torn or unreadable
    /// end: the next append starts a new segment. Returns where each such end begins.
    /// `visit_skipped` gets the damaged records whose key is known.
    pub fn recover(
        &mut self,
        segments: &[u64],
        start: Option<Location>,
        mut visit: impl FnMut(RecordKey, Location),
        mut visit_skipped: impl FnMut(RecordKey, Location),
    ) -> Result<Vec<Location>, StorageError> {
        let mut torn_ends = Vec::new();
        for &segment in segments.iter().filter(|it| start.is_none_or(|start| start.segment <= **it))
        {
            let locate = |offset| Location { segment, offset };
            let first = locate(PREAMBLE_BYTES);
            (self.tail, self.end) = (None, first.max(start.unwrap_or(first)));
            let name = get_segment_name(segment);
            if let Some(file) = self.directory.open_file(&name)? {
                let visit_record = |offset, key| visit(key, locate(offset));
                self.end.offset =
                    file.scan_from(self.end.offset, visit_record, |offset, key| {
                        visit_skipped(key, locate(offset))
                    })?;
                self.push_tail(file, true);
            }
            if self.directory.open_unchecked_file(&name)?.get_length()? > self.end.offset {
                torn_ends.push(self.end);
            }
        }
        // An empty file, which was prepared as the next segment, can follow the unsynced one.
        self.open_files.back().map_or(Ok(()), |(_, file)| file.sync())?;
        if let Some(tail) = &self.tail
            && tail.file.get_length()? != self.end.offset
        {
            self.tail = None;
        }
        Ok(torn_ends)
    }

    /// The record is readable at once, and durable after the next `prepare_sync` has run.
    pub fn append(&mut self, key: RecordKey, body: Bytes) -> Result<Location, StorageError> {
        let tail = match &self.tail {
            Some(tail) if self.end.offset < SEGMENT_MAX_BYTES => tail.clone(),
            _ => self.start_segment()?,
        };
        let first_offset = tail.unwritten.lock().front().map(|record| record.0);
        if first_offset.is_some_and(|offset| self.end.offset - offset > MAX_UNWRITTEN_BYTES) {
            tail.write_records(&self.directory)?;
        }
        let location = self.end;
        self.end.offset += (HEADER_BYTES + body.len()) as u64;
        tail.unwritten.lock().push_back((location.offset, key, body));
        self.last_number += 1;
        Ok(location)
    }

    pub fn cache_block(&mut self, location: Location, body: Bytes) {
        let blocks = &mut self.cached_blocks;
        blocks.retain(|(other, _)| *other != location);
        blocks.push_back((location, body));
        while blocks.len() > MAX_CACHED_BLOCK_COUNT
            || blocks.iter().map(|it| it.1.len()).sum::<usize>() > MAX_CACHED_BLOCK_BYTES
        {
            blocks.pop_front();
        }
    }

    /// Returns `None` if the record's segment has to be opened.
    pub fn find_source(&self, location: Location) -> Option<RecordSource> {
        let cached = self.cached_blocks.iter().rfind(|it| it.0 == location).map(|it| it.1.clone());
        let body = cached.or_else(|| {
            let tail = self.tail.as_ref().filter(|_| location.segment == self.end.segment)?;
            tail.unwritten.lock().iter().find(|it| it.0 == location.offset).map(|it| it.2.clone())
        });
        body.map(RecordSource::Memory).or(self.find_file(location.segment).map(RecordSource::File))
    }

    /// Returns `None` if `segment` has to be opened.
    pub fn find_file(&self, segment: u64) -> Option<RecordFile> {
        self.open_files.iter().find(|(number, _)| *number == segment).map(|(_, file)| file.clone())
    }

    /// Returns the open files of the segments before `first_segment`, for the caller to close.
    pub fn take_files_before(&mut self, first_segment: u64) -> Vec<RecordFile> {
        let file_count = self.open_files.partition_point(|(number, _)| *number < first_segment);
        self.open_files.drain(..file_count).map(|(_, file)| file).collect()
    }

    pub fn get_last_number(&self) -> u64 {
        self.last_number
    }

    /// Every later record is at or after the returned location.
    pub fn get_end(&self) -> Location {
        self.end
    }

    pub fn has_unwritten_records(&self) -> bool {
        self.tail.as_ref().is_some_and(|tail| !tail.unwritten.lock().is_empty())
    }

    /// Returns a write of the records so far, after which they survive the process.
    pub fn prepare_write(&self) -> impl Fn() -> Result<(), StorageError> + use<> {
        let (tail, directory) = (self.tail.clone(), self.directory.clone());
        move || tail.as_ref().map_or(Ok(()), |tail| tail.write_records(&directory))
    }

    /// Like `prepare_write`, with an fsync. The operation yields the last record's number.
    pub fn prepare_sync(&self) -> impl Fn() -> Result<u64, StorageError> + use<> {
        let (write, tail, number) = (self.prepare_write(), self.tail.clone(), self.last_number);
        move || {
            write()?;
            tail.as_ref().map_or(Ok(()), |tail| tail.file.sync()).map(|()| number)
        }
    }

    /// Returns the number of the next segment if one is due.
    pub fn get_due_segment(&self) -> Option<u64> {
        (self.tail.is_none() || self.end.offset >= SEGMENT_TARGET_BYTES)
            .then(|| self.get_next_segment())
    }

    /// Makes the empty `file` the tail, unless an append has started `segment` meanwhile. The current
    /// tail must be durable.
    pub fn replace_tail(&mut self, segment: u64, file: Arc<dyn DiskFile>) {
        if segment == self.get_next_segment() {
            self.push_next_segment(file);
        }
    }

    /// Syncs the tail, makes the next append start a new segment, and sends all reads to the disk.
    pub fn seal_tail(&mut self) -> Result<(), StorageError> {
        self.prepare_sync()()?;
        self.tail = None;
        self.cached_blocks.clear();
        Ok(())
    }

    fn start_segment(&mut self) -> Result<Arc<Tail>, StorageError> {
        self.prepare_sync()()?;
        let file = self.directory.disk.open_file(&get_segment_name(self.get_next_segment()))?;
        Ok(self.push_next_segment(file))
    }

    fn get_next_segment(&self) -> u64 {
        self.end.segment.saturating_add(1)
    }

    fn push_next_segment(&mut self, file: Arc<dyn DiskFile>) -> Arc<Tail> {
        self.end = Location { segment: self.get_next_segment(), offset: PREAMBLE_BYTES };
        self.push_tail(RecordFile::new(&get_segment_name(self.end.segment), file), false)
    }

    fn push_tail(&mut self, file: RecordFile, is_initialized: bool) -> Arc<Tail> {
        if self.open_files.len() == MAX_OPEN_SEGMENTS {
            self.open_files.pop_front();
        }
        self.open_files.push_back((self.end.segment, file.clone()));
        self.tail.insert(Tail::new(file, is_initialized)).clone()
    }
}
