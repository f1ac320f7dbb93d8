//! The append-only log of blocks and finalized checkpoints, split into segments.
//!
//! An append only queues its record, because a write can block as long as an fsync does.

mod segment;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

pub use self::segment::*;
use crate::StorageError;

/// A new segment is due once the current one has this length.
const SEGMENT_TARGET_BYTES: u64 = 2 * 1024 * 1024;
/// An append starts a new segment at this length, even though that costs an fsync. A scan has both copies in memory.
const SEGMENT_MAX_BYTES: u64 = 16 * 1024 * 1024;
/// The newest segments keep their file descriptors. An older one is opened for each read.
pub const MAX_OPEN_SEGMENTS: usize = 8;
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

/// The segment that takes appends.
#[derive(Debug)]
struct Tail {
    segment: Segment,
    /// Whether the files have their preamble. The thread that writes holds the lock.
    is_initialized: Mutex<bool>,
    /// The offset, key and body of each queued record.
    unwritten: Mutex<VecDeque<(u64, LogKey, Bytes)>>,
}

#[derive(Debug)]
pub struct Log {
    directory: LogDirectory,
    /// Oldest first. Every segment but the tail is synced.
    open_segments: VecDeque<Segment>,
    tail: Option<Arc<Tail>>,
    /// After the last record of the newest segment.
    end: Location,
    cached_blocks: VecDeque<(Location, Bytes)>,
    /// The records that this process appends are numbered from 1.
    last_number: u64,
}

impl Tail {
    fn write_records(&self) -> Result<(), StorageError> {
        let mut is_initialized = self.is_initialized.lock();
        if !*is_initialized {
            self.segment.write_preamble()?;
            *is_initialized = true;
        }
        let records = self.unwritten.lock().clone();
        for (offset, key, body) in records {
            self.segment.write_record(offset, key, &body)?;
            self.unwritten.lock().pop_front();
        }
        Ok(())
    }
}

impl Log {
    /// Calls `visit` for each record from `start` on in the ascending `segments`, with whether it is intact.
    /// Syncs what a killed process left in the page cache. Nothing is written over a torn end: the next append
    /// starts a new segment.
    pub fn recover(
        directory: LogDirectory,
        segments: &[u64],
        start: Option<Location>,
        mut visit: impl FnMut(LogKey, Location, bool),
    ) -> Result<Self, StorageError> {
        let (open_segments, cached_blocks) = Default::default();
        let end = Location { segment: 0, offset: FIRST_RECORD_OFFSET };
        let mut log =
            Self { directory, open_segments, tail: None, end, cached_blocks, last_number: 0 };
        for &number in segments.iter().filter(|it| start.is_none_or(|start| start.segment <= **it))
        {
            let first = Location { segment: number, offset: FIRST_RECORD_OFFSET };
            (log.tail, log.end) = (None, first.max(start.unwrap_or(first)));
            let segment = log.directory.open_segment(number)?;
            for record in segment.scan(log.end.offset)? {
                let location = Location { segment: number, offset: record.offset };
                visit(record.key, location, record.is_intact);
                log.end.offset = if record.is_intact { record.end_offset } else { log.end.offset };
            }
            // An empty segment was prepared as the next one, and can follow the unsynced one.
            let lengths = segment.get_lengths()?;
            if lengths != [0; 2] {
                log.push_tail(segment, true);
                log.tail.take_if(|_| lengths != [log.end.offset; 2]);
            }
        }
        log.open_segments.back().map_or(Ok(()), |segment| segment.sync(true))?;
        Ok(log)
    }

    /// The record is readable at once, and durable after the next `prepare_sync` has run.
    pub fn append(&mut self, key: LogKey, body: Bytes) -> Result<Location, StorageError> {
        let tail = match &self.tail {
            Some(tail) if self.end.offset < SEGMENT_MAX_BYTES => tail.clone(),
            _ => self.start_segment()?,
        };
        let location = self.end;
        self.end.offset += get_record_length(body.len());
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

    /// Returns the body of the record at `location` if it is in memory.
    pub fn find_body(&self, location: Location) -> Option<Bytes> {
        let cached = self.cached_blocks.iter().rfind(|it| it.0 == location).map(|it| it.1.clone());
        cached.or_else(|| {
            let tail = self.tail.as_ref().filter(|_| location.segment == self.end.segment)?;
            tail.unwritten.lock().iter().find(|it| it.0 == location.offset).map(|it| it.2.clone())
        })
    }

    /// Returns a read of the written record of `root` at `location`, which needs no lock on the log.
    pub fn prepare_read(
        &self,
        location: Location,
        root: cassowary_types::Root,
    ) -> impl FnOnce() -> Result<Vec<u8>, StorageError> + use<> {
        let Location { segment: number, offset } = location;
        let segment = self.open_segments.iter().rfind(|it| it.number == number).cloned();
        let directory = self.directory.clone();
        move || {
            let record = match segment {
                Some(segment) => segment.read_body(offset)?,
                None => directory.read_body(number, offset)?,
            };
            let record = record.filter(|(key, body)| key.root == root && !body.is_empty());
            record.map(|(_, body)| body).ok_or_else(|| {
                let [first, second] = get_segment_names(number);
                StorageError::Damaged(format!(
                    "record {root} at offset {offset} is unreadable or fails its checksum in both \
                     {first} and {second}"
                ))
            })
        }
    }

    /// Returns the open segments before `first_segment`, for the caller to close.
    pub fn take_segments_before(&mut self, first_segment: u64) -> Vec<Segment> {
        let count = self.open_segments.partition_point(|it| it.number < first_segment);
        self.open_segments.drain(..count).collect()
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
        let tail = self.tail.clone();
        move || tail.as_ref().map_or(Ok(()), |tail| tail.write_records())
    }

    /// Like `prepare_write`, with an fsync of the first copy, and with `is_mirrored` of the second one too.
    pub fn prepare_sync(&self, is_mirrored: bool) -> impl Fn() -> Result<(), StorageError> + use<> {
        let (write, tail) = (self.prepare_write(), self.tail.clone());
        move || {
            write()?;
            Ok(tail.as_ref().map_or(Ok(()), |tail| tail.segment.sync(is_mirrored))?)
        }
    }

    /// Returns the creation of the next segment if one is due.
    pub fn prepare_rotation(&self) -> Option<impl Fn() -> Result<Segment, StorageError> + use<>> {
        let (directory, number) = (self.directory.clone(), self.get_next_segment());
        (self.tail.is_none() || self.end.offset >= SEGMENT_TARGET_BYTES)
            .then_some(move || directory.open_segment(number))
    }

    /// Makes the empty `segment` the tail, unless an append has started it meanwhile. Both copies of the
    /// current tail must be durable.
    pub fn replace_tail(&mut self, segment: Segment) {
        if segment.number == self.get_next_segment() {
            self.push_next_segment(segment);
        }
    }

    /// Syncs the tail, makes the next append start a new segment, and sends all reads to the disk.
    pub fn seal_tail(&mut self) -> Result<(), StorageError> {
        self.prepare_sync(true)()?;
        self.tail = None;
        self.cached_blocks.clear();
        Ok(())
    }

    fn start_segment(&mut self) -> Result<Arc<Tail>, StorageError> {
        self.prepare_sync(true)()?;
        Ok(self.push_next_segment(self.directory.open_segment(self.get_next_segment())?))
    }

    fn get_next_segment(&self) -> u64 {
        self.end.segment.saturating_add(1)
    }

    fn push_next_segment(&mut self, segment: Segment) -> Arc<Tail> {
        self.end = Location { segment: segment.number, offset: FIRST_RECORD_OFFSET };
        self.push_tail(segment, false)
    }

    fn push_tail(&mut self, segment: Segment, is_initialized: bool) -> Arc<Tail> {
        if self.open_segments.len() == MAX_OPEN_SEGMENTS {
            self.open_segments.pop_front();
        }
        self.open_segments.push_back(segment.clone());
        let (is_initialized, unwritten) = (is_initialized.into(), Mutex::default());
        self.tail.insert(Arc::new(Tail { segment, is_initialized, unwritten })).clone()
    }
}
