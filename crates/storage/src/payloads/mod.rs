//! The payload store: the only place of a payload, from its arrival until its retention ends.
//!
//! A payload under a slot and a root was verified against the bid of that block. The chain store writes live
//! payloads, and the history store writes backfilled ones and deletes. `docs/storage.md` gives the format.

mod pieces;
mod record;
mod segment;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use cassowary_types::{Root, Slot};
use parking_lot::Mutex;

use self::record::Record;
use self::segment::Segment;
use crate::frame::FileFormat;
use crate::{BlockKey, Disk, PayloadReader, StorageError};

pub const PAYLOAD_FORMAT_VERSION: u32 = 1;
/// The unit in which `remove_segments` deletes, which is that of a share.
pub const SLOTS_PER_PAYLOAD_SEGMENT: u64 = cassowary_types::constants::SLOTS_PER_CHUNK;
/// Each has two file descriptors and about 120 KB of memory. Those that a batch uses stay in addition.
const MAX_CACHED_SEGMENTS: usize = 16;
/// A batch commits by itself before it writes to a further segment.
const MAX_BATCH_SEGMENTS: usize = 16;
const NAME_PREFIX: &str = "payloads-";
const DATA_SUFFIX: &str = ".data";
const INDEX_SUFFIX: &str = ".index";

/// Empty while the segment is not loaded. The thread that loads or removes it holds the lock.
type SegmentCell = Arc<Mutex<Option<Arc<Segment>>>>;

/// A handle that is cheap to clone. A directory must have only one store at a time.
///
/// A read returns `Ok(None)` for a payload that is not stored. For a damaged one it returns
/// `StorageError::Damaged`, and the store no longer lists it.
#[derive(Clone, Debug)]
pub struct PayloadStore(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    disk: Arc<dyn Disk>,
    format: FileFormat,
    /// By first slot, the least recently used first.
    cache: Mutex<VecDeque<(Slot, SegmentCell)>>,
    headers: pieces::HeaderCache,
}

/// Payloads that are written and not yet durable. Those of a dropped batch may appear after a restart.
#[derive(Debug)]
pub struct PayloadBatch {
    store: PayloadStore,
    unsynced: Vec<(Arc<Segment>, Vec<Record>)>,
}

/// Returns the first slot of the segment that holds `slot`.
pub fn get_payload_segment_start(slot: Slot) -> Slot {
    slot - slot % SLOTS_PER_PAYLOAD_SEGMENT
}

fn get_file_name(first_slot: Slot, suffix: &str) -> String {
    format!("{NAME_PREFIX}{first_slot:010}{suffix}")
}

fn parse_file_name(name: &str, suffix: &str) -> Option<Slot> {
    let slot = name.strip_prefix(NAME_PREFIX)?.strip_suffix(suffix)?.parse().ok()?;
    (name == get_file_name(get_payload_segment_start(slot), suffix)).then_some(slot)
}

impl PayloadStore {
    /// Touches no file. The first use of a segment fails if it has another network or format version.
    pub fn new(disk: Arc<dyn Disk>, genesis_root: Root) -> Self {
        let format =
            FileFormat { name: "the payload store", version: PAYLOAD_FORMAT_VERSION, genesis_root };
        Self(Arc::new(Shared { disk, format, cache: Mutex::default(), headers: Mutex::default() }))
    }

    fn get_cell(&self, first_slot: Slot) -> SegmentCell {
        // Only this function hands out cells, so the lock of an unused one is free.
        let is_unused = |(_, cell): &(_, SegmentCell)| {
            Arc::strong_count(cell) == 1
                && cell.lock().as_ref().is_none_or(|segment| Arc::strong_count(segment) == 1)
        };
        let mut cache = self.0.cache.lock();
        let index = cache.iter().rposition(|(slot, _)| *slot == first_slot);
        let cell = index.and_then(|index| cache.remove(index)).unwrap_or_default().1;
        let mut evicted = Vec::new();
        while cache.len() >= MAX_CACHED_SEGMENTS
            && let Some(index) = cache.iter().position(is_unused)
        {
            evicted.push(cache.remove(index));
        }
        cache.push_back((first_slot, cell.clone()));
        // The files of `evicted` are closed outside of the lock.
        drop(cache);
        cell
    }

    /// Returns the segment of `slot`, or `None` if it has no file and `may_create` is false.
    fn load_segment(
        &self,
        slot: Slot,
        may_create: bool,
    ) -> Result<Option<Arc<Segment>>, StorageError> {
        let (Shared { disk, format, .. }, first_slot) = (&*self.0, get_payload_segment_start(slot));
        let cell = self.get_cell(first_slot);
        let mut segment = cell.lock();
        if segment.is_none() {
            let name = get_file_name(first_slot, DATA_SUFFIX);
            let data = match may_create {
                true => Some(disk.open_file(&name)?),
                false => disk.open_existing_file(&name)?,
            };
            let loaded = data.map(|data| Segment::load(&**disk, *format, first_slot, data));
            *segment = loaded.transpose()?.map(Arc::new);
        }
        Ok(segment.clone())
    }

    /// Creates the files for `slot` ahead of time, so that its commit needs only one fsync.
    pub fn prepare_segment(&self, slot: Slot) -> Result<(), StorageError> {
        self.load_segment(slot, true).map(drop)
    }

    /// Syncs the index of each loaded segment, so that a load after a power loss has less to scan.
    pub fn sync_indices(&self) {
        let cells = Vec::from_iter(self.0.cache.lock().iter().map(|(_, cell)| cell.clone()));
        cells
            .iter()
            .filter_map(|cell| cell.lock().clone())
            .for_each(|segment| segment.sync_index());
    }

    fn find_record(&self, key: BlockKey) -> Result<Option<(Arc<Segment>, Record)>, StorageError> {
        let segment = self.load_segment(key.0, false)?;
        Ok(segment.and_then(|segment| segment.find_record(key).map(|record| (segment, record))))
    }

    /// Calls `read`, which returns `None` for damage, with the data file's record of `key`.
    fn read_with<T>(
        &self,
        key: BlockKey,
        read: impl FnOnce(&Segment, Record) -> std::io::Result<Option<T>>,
    ) -> Result<Option<T>, StorageError> {
        let Some((segment, record)) = self.find_record(key)? else { return Ok(None) };
        match read(&segment, record)? {
            // `retain` has deleted it during the read.
            None if segment.find_record(key).is_none() => Ok(None),
            None => {
                metrics::counter!("cassowary_payload_store_damaged_records_total").increment(1);
                segment.forget_records(&[record]);
                Err(segment.describe_damage(&record))
            }
            value => Ok(segment.repair_header(&record).map(|()| value)?),
        }
    }

    /// Returns the length of the envelope, without checking it.
    pub fn get_length(&self, slot: Slot, root: Root) -> Result<Option<usize>, StorageError> {
        Ok(self.find_record((slot, root))?.map(|(_, record)| record.get_length()))
    }

    /// Returns the SSZ encoding of the `SignedExecutionPayloadEnvelope`.
    pub fn read(&self, slot: Slot, root: Root) -> Result<Option<Vec<u8>>, StorageError> {
        self.read_range(slot, root, 0..usize::MAX)
    }

    /// Returns the part of the envelope within `range`, and checks only the pages that hold it.
    pub fn read_range(
        &self,
        slot: Slot,
        root: Root,
        range: Range<usize>,
    ) -> Result<Option<Vec<u8>>, StorageError> {
        self.read_with((slot, root), |segment, record| record.read(&*segment.data, range))
    }

    /// Checks the whole envelope, for a caller that then needs one piece at a time.
    pub fn open(&self, slot: Slot, root: Root) -> Result<Option<PayloadReader>, StorageError> {
        self.read_with((slot, root), |segment, record| {
            let data = segment.data.clone();
            Ok(record.is_intact(&*data)?.then(|| {
                PayloadReader::new(record.get_length(), move |range| record.read(&*data, range))
            }))
        })
    }

    /// Returns the first slot of each segment, in ascending order.
    pub fn list_segments(&self) -> Result<Vec<Slot>, StorageError> {
        let names = self.0.disk.list_files()?;
        Ok(names.iter().filter_map(|name| parse_file_name(name, DATA_SUFFIX)).collect())
    }

    /// Calls `visit` for each segment that overlaps `slots`, with its records in `slots`.
    fn visit_segments(
        &self,
        slots: Range<Slot>,
        mut visit: impl FnMut(&Segment, Vec<Record>) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let starts = get_payload_segment_start(slots.start)..slots.end;
        let is_short = starts.end.saturating_sub(starts.start) <= 64 * SLOTS_PER_PAYLOAD_SEGMENT;
        let first_slots = match is_short {
            true => starts.clone().step_by(SLOTS_PER_PAYLOAD_SEGMENT as usize).collect(),
            false => self.list_segments()?,
        };
        for first_slot in first_slots.into_iter().filter(|slot| starts.contains(slot)) {
            if let Some(segment) = self.load_segment(first_slot, false)? {
                visit(&segment, segment.list_records(slots.clone()))?;
            }
        }
        Ok(())
    }

    /// Returns the keys of the durable payloads in `slots`, in ascending order, without checking them.
    pub fn list(&self, slots: Range<Slot>) -> Result<Vec<BlockKey>, StorageError> {
        let mut keys = Vec::new();
        self.visit_segments(slots, |_, records| {
            keys.extend(records.iter().map(|it| (it.header.key.slot, it.header.key.root)));
            Ok(())
        })?;
        Ok(keys)
    }

    /// Deletes the payloads in `slots` that `is_kept` rejects. A file system that cannot punch holes frees
    /// their space with the segment. A power loss can list them again, possibly as damaged.
    pub fn retain(
        &self,
        slots: Range<Slot>,
        mut is_kept: impl FnMut(Slot, Root) -> bool,
    ) -> Result<(), StorageError> {
        self.visit_segments(slots, |segment, mut records| {
            records.retain(|record| !is_kept(record.header.key.slot, record.header.key.root));
            segment.forget_records(&records);
            Ok(records.iter().try_for_each(|it| segment.data.punch_hole(it.get_offsets()))?)
        })
    }

    /// Removes the segments whose first slot `is_removed` accepts, and returns their number. It writes
    /// nothing, so it works on a full disk. A power loss can bring them back.
    pub fn remove_segments(
        &self,
        mut is_removed: impl FnMut(Slot) -> bool,
    ) -> Result<usize, StorageError> {
        let names = self.0.disk.list_files()?;
        let parse_name =
            |name| parse_file_name(name, DATA_SUFFIX).or(parse_file_name(name, INDEX_SUFFIX));
        let mut first_slots = Vec::from_iter(names.iter().filter_map(|name| parse_name(name)));
        first_slots.dedup();
        first_slots.retain(|slot| is_removed(*slot));
        for &first_slot in &first_slots {
            let cell = self.get_cell(first_slot);
            let mut segment = cell.lock();
            *segment = None;
            for suffix in [DATA_SUFFIX, INDEX_SUFFIX] {
                self.0.disk.remove_file(&get_file_name(first_slot, suffix))?;
            }
        }
        Ok(first_slots.len())
    }

    /// Moves the intact payloads of a store in `disk` to this one, unless that is this store's directory.
    pub fn move_from(&self, disk: &Arc<dyn Disk>) -> Result<(), StorageError> {
        if Arc::ptr_eq(disk, &self.0.disk) {
            return Ok(());
        }
        let (source, mut batch) =
            (Self::new(disk.clone(), self.0.format.genesis_root), self.begin_batch());
        for first_slot in source.list_segments()? {
            for (slot, root) in
                source.list(first_slot..first_slot.saturating_add(SLOTS_PER_PAYLOAD_SEGMENT))?
            {
                match source.read(slot, root) {
                    Ok(Some(envelope)) => batch.put(slot, root, &envelope)?,
                    Ok(None) | Err(StorageError::Damaged(_)) => {}
                    Err(error) => return Err(error),
                }
            }
            batch.commit()?;
            source.remove_segments(|slot| slot == first_slot)?;
        }
        Ok(())
    }

    pub fn begin_batch(&self) -> PayloadBatch {
        PayloadBatch { store: self.clone(), unsynced: Vec::new() }
    }
}

impl PayloadBatch {
    /// Writes the verified SSZ `envelope` of the block `root`, unless an intact copy is stored or in this batch.
    pub fn put(&mut self, slot: Slot, root: Root, envelope: &[u8]) -> Result<(), StorageError> {
        let segment = self.store.load_segment(slot, true)?.expect("the segment was created");
        if let Some(record) = segment.find_record((slot, root)) {
            if record.is_intact(&*segment.data)? {
                return Ok(());
            }
            segment.forget_records(&[record]);
        }
        let index = self.unsynced.iter().position(|(other, _)| Arc::ptr_eq(other, &segment));
        if index.is_none() {
            if self.unsynced.len() == MAX_BATCH_SEGMENTS {
                self.commit()?;
            }
            self.unsynced.push((segment, Vec::new()));
        }
        let index = index.unwrap_or(self.unsynced.len() - 1);
        let (segment, records) = &mut self.unsynced[index];
        if !records.iter().any(|it| (it.header.key.slot, it.header.key.root) == (slot, root)) {
            records.push(segment.write_record((slot, root), envelope)?);
        }
        Ok(())
    }

    /// Makes the payloads durable with one fsync for each segment, and then visible.
    pub fn commit(&mut self) -> Result<(), StorageError> {
        for (segment, records) in std::mem::take(&mut self.unsynced) {
            segment.publish_records(&records)?;
        }
        Ok(())
    }
}
