//! The append-only log of blocks, payloads and finalized checkpoints, split into segment files.

use std::sync::Arc;

use cassowary_types::Root;
use parking_lot::RwLock;

use super::preamble::PREAMBLE_BYTES;
use super::record_file::{RecordDirectory, RecordFile, RecordKey, RecordKind};
use crate::{DiskFile, StorageError};

pub const SEGMENT_PREFIX: &str = "log-";
/// A new segment is due once the current one has this length.
const SEGMENT_TARGET_BYTES: u64 = 8 * 1024 * 1024;
/// An append starts a new segment at this length, even though that costs an fsync.
const SEGMENT_MAX_BYTES: u64 = 128 * 1024 * 1024;
/// The newest segments keep their file descriptors. An older one is opened for each read.
pub const MAX_OPEN_SEGMENTS: usize = 16;

#[derive(Debug)]
pub struct Segment {
    pub name: String,
    directory: RecordDirectory,
    open_file: RwLock<Option<RecordFile>>,
}

/// A record's position. It keeps the segment from being removed.
#[derive(Clone, Debug)]
pub struct Location {
    segment: Arc<Segment>,
    offset: u64,
}

/// The segment that takes appends.
#[derive(Debug)]
struct Tail {
    file: RecordFile,
    end: Location,
}

#[derive(Debug)]
pub struct Log {
    directory: RecordDirectory,
    /// Oldest first. Every segment but the tail is synced.
    segments: Vec<Arc<Segment>>,
    tail: Option<Tail>,
    /// The records that this process appends are numbered from 1.
    last_number: u64,
}

impl Location {
    pub fn get_segment_name(&self) -> &str {
        &self.segment.name
    }

    pub fn get_offset(&self) -> u64 {
        self.offset
    }

    pub fn with_offset(&self, offset: u64) -> Self {
        Self { segment: self.segment.clone(), offset }
    }

    pub fn read(&self, kind: RecordKind, root: Root) -> Result<Vec<u8>, StorageError> {
        self.open_file()?.read(self.offset, kind, root)
    }

    pub fn read_length(&self) -> Result<usize, StorageError> {
        self.open_file()?.read_body_length(self.offset)
    }

    fn open_file(&self) -> Result<RecordFile, StorageError> {
        let Segment { name, directory, open_file } = &*self.segment;
        let file = open_file.read().clone();
        file.map_or_else(|| directory.open_required_file(name), Ok)
    }
}

impl Log {
    /// Starts with the sealed segments `names`, without reading them.
    pub fn new(directory: RecordDirectory, names: &[&String]) -> Self {
        let mut log = Self { directory, segments: Vec::new(), tail: None, last_number: 0 };
        names.iter().for_each(|name| _ = log.push_segment(name.to_string(), None));
        log
    }

    /// Returns a location in each segment, oldest first.
    pub fn list_segments(&self) -> Vec<Location> {
        self.segments
            .iter()
            .map(|it| Location { segment: it.clone(), offset: PREAMBLE_BYTES })
            .collect()
    }

    /// Calls `visit` for each intact record of the segments `names` in write order, and syncs what
    /// a killed process left in the page cache. Nothing is written over a torn or unreadable end:
    /// the next append starts a new segment.
    pub fn recover(
        &mut self,
        names: &[&String],
        mut visit: impl FnMut(RecordKey, Location),
    ) -> Result<(), StorageError> {
        // An empty file, which was prepared as the next segment, can follow the unsynced one.
        let mut last_file = None;
        for name in names {
            let file = self.directory.open_file(name)?;
            let segment = self.push_segment(name.to_string(), file.clone());
            let locate = |offset| Location { segment: segment.clone(), offset };
            self.tail = None;
            if let Some(file) = file {
                let end = locate(file.scan(|offset, key| visit(key, locate(offset)))?);
                last_file = Some(file.clone());
                self.tail = Some(Tail { file, end });
            }
        }
        last_file.as_ref().map_or(Ok(()), RecordFile::sync)?;
        if let Some(Tail { file, end }) = &self.tail
            && file.get_length()? != end.offset
        {
            self.tail = None;
        }
        Ok(())
    }

    /// The record is durable after the next `sync`.
    pub fn append(&mut self, key: RecordKey, body: &[u8]) -> Result<Location, StorageError> {
        let tail = match &mut self.tail {
            Some(tail) if tail.end.offset < SEGMENT_MAX_BYTES => tail,
            _ => self.start_segment()?,
        };
        let location = tail.end.clone();
        tail.end.offset = tail.file.write(location.offset, key, body)?;
        self.last_number += 1;
        Ok(location)
    }

    pub fn get_last_number(&self) -> u64 {
        self.last_number
    }

    /// Returns a `sync` of the records so far for another thread. It yields the last one's number.
    pub fn prepare_sync(&self) -> impl Fn() -> Result<u64, StorageError> + use<> {
        let (file, number) = (self.tail.as_ref().map(|tail| tail.file.clone()), self.last_number);
        move || file.as_ref().map_or(Ok(()), RecordFile::sync).map(|()| number)
    }

    /// Makes every appended record durable.
    pub fn sync(&self) -> Result<(), StorageError> {
        self.prepare_sync()().map(drop)
    }

    /// Returns the name of the next segment if one is due.
    pub fn get_due_segment_name(&self) -> Option<String> {
        let is_due = self.tail.as_ref().is_some_and(|tail| tail.end.offset >= SEGMENT_TARGET_BYTES);
        is_due.then(|| self.get_next_segment_name())
    }

    /// Makes the empty `file` the tail, unless an append has started the segment `name` meanwhile.
    /// The current tail must be durable.
    pub fn replace_tail(
        &mut self,
        name: String,
        file: Arc<dyn DiskFile>,
    ) -> Result<(), StorageError> {
        if name == self.get_next_segment_name() {
            self.push_tail(name, file)?;
        }
        Ok(())
    }

    /// Syncs the tail, and makes the next append start a new segment.
    pub fn seal_tail(&mut self) -> Result<(), StorageError> {
        self.sync()?;
        self.tail = None;
        Ok(())
    }

    /// Takes the segments that no `Location` refers to, without a system call. The last one stays,
    /// because the next segment's number follows from it.
    pub fn take_unused_segments(&mut self) -> Vec<Arc<Segment>> {
        let sealed_range = ..self.segments.len().saturating_sub(1);
        let is_unused = |segment: &mut Arc<Segment>| Arc::strong_count(segment) == 1;
        let unused_segments = self.segments.extract_if(sealed_range, is_unused).collect();
        metrics::gauge!("cassowary_chain_store_segments").set(self.segments.len() as f64);
        unused_segments
    }

    fn start_segment(&mut self) -> Result<&mut Tail, StorageError> {
        self.sync()?;
        let name = self.get_next_segment_name();
        let file = self.directory.disk.open_file(&name)?;
        self.push_tail(name, file)
    }

    fn get_next_segment_name(&self) -> String {
        let numbers = (self.segments.iter())
            .filter_map(|segment| segment.name.strip_prefix(SEGMENT_PREFIX)?.parse::<u64>().ok());
        format!("{SEGMENT_PREFIX}{:012}", numbers.max().unwrap_or(0).saturating_add(1))
    }

    fn push_tail(
        &mut self,
        name: String,
        file: Arc<dyn DiskFile>,
    ) -> Result<&mut Tail, StorageError> {
        let file = self.directory.initialize_file(&name, file)?;
        let segment = self.push_segment(name, Some(file.clone()));
        Ok(self.tail.insert(Tail { file, end: Location { segment, offset: PREAMBLE_BYTES } }))
    }

    fn push_segment(&mut self, name: String, file: Option<RecordFile>) -> Arc<Segment> {
        if let Some(segment) = self.segments.iter().nth_back(MAX_OPEN_SEGMENTS - 1) {
            *segment.open_file.write() = None;
        }
        let directory = self.directory.clone();
        let segment = Arc::new(Segment { name, directory, open_file: file.into() });
        self.segments.push(segment.clone());
        segment
    }
}
