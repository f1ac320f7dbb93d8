//! A summary holds the index, and what the chain has derived from the indexed blocks. A start reads it
//! in place of the older segments, so its time hardly grows while finality stalls. It is only a cache:
//! without an intact one, a start reads every file. `docs/storage.md` gives the format.

use std::collections::{BTreeMap, BTreeSet};

use cassowary_types::{Checkpoint, Decode, Encode, Root, Slot};

use super::index::{Finality, Index};
use super::log::Location;
use super::preamble::PREAMBLE_BYTES;
use super::record_file::{RecordDirectory, RecordFile, RecordKey, RecordKind};
use super::{ChainStore, decode_stored, describe_damage};
use crate::StorageError;

const SUMMARY_PREFIX: &str = "summary-";
/// Covers the chain's records too. A summary of another version is ignored.
pub const SUMMARY_FORMAT_VERSION: u64 = 1;
const BLOCKS_PER_RECORD: usize = 4096;

/// An index into `Contents::segment_names`, and an offset. The offset 0 stands for no location.
type LocationRecord = (u32, u32);

#[derive(Debug, ssz_derive::Encode, ssz_derive::Decode)]
struct Contents {
    /// The segments that the summary replaces. None of them is appended to again.
    segment_names: Vec<Vec<u8>>,
    checkpoint: Checkpoint,
    base_root: Root,
    finality_location: LocationRecord,
    states: Vec<(Root, Slot)>,
    block_count: u64,
}

#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct BlockRecord {
    root: Root,
    slot: Slot,
    parent_root: Root,
    block: LocationRecord,
    payload: LocationRecord,
}

pub struct SummaryWriter {
    file: RecordFile,
    offset: u64,
}

/// The chain's records of the summary that a store was opened with.
#[derive(Debug)]
pub struct SummaryReader {
    file: RecordFile,
    offset: u64,
    /// The blocks that were stored after the summary, parents before their children.
    pub later_roots: Vec<Root>,
}

/// A complete summary file whose segments all exist.
pub(super) struct Summary {
    pub number: u64,
    contents: Contents,
    reader: SummaryReader,
}

pub(super) fn parse_summary_number(name: &str) -> Option<u64> {
    name.strip_prefix(SUMMARY_PREFIX)?.parse().ok()
}

impl SummaryWriter {
    pub fn write_record(&mut self, bytes: &[u8]) -> Result<(), StorageError> {
        self.write_record_of(RecordKind::Summary, bytes)
    }

    fn write_record_of(&mut self, kind: RecordKind, bytes: &[u8]) -> Result<(), StorageError> {
        let key = RecordKey::new(kind, SUMMARY_FORMAT_VERSION, Root::ZERO);
        self.offset = self.file.write(self.offset, key, bytes)?;
        Ok(())
    }
}

impl SummaryReader {
    pub fn read_record(&mut self) -> Result<Vec<u8>, StorageError> {
        self.file.read_next(&mut self.offset, RecordKind::Summary, Root::ZERO)
    }

    pub fn decode_record<T: Decode>(&mut self) -> Result<T, StorageError> {
        decode_stored(&self.read_record()?, Root::ZERO)
    }
}

impl Summary {
    /// `names` are all files of the directory.
    pub fn open(directory: &RecordDirectory, name: &str, names: &BTreeSet<String>) -> Option<Self> {
        let (number, mut end_offset) = (parse_summary_number(name)?, PREAMBLE_BYTES);
        let file = directory.open_file(name).ok()??;
        while file.read_key(end_offset).ok()??.kind == RecordKind::Summary {
            file.read_next(&mut end_offset, RecordKind::Summary, Root::ZERO).ok()?;
        }
        file.read_key(end_offset).ok()?.filter(|key| key.number == SUMMARY_FORMAT_VERSION)?;
        let mut reader = SummaryReader { file, offset: PREAMBLE_BYTES, later_roots: Vec::new() };
        let contents: Contents = reader.decode_record().ok()?;
        let segment_names =
            names.iter().filter(|name| name.starts_with(super::log::SEGMENT_PREFIX));
        let segment_names = segment_names.take(contents.segment_names.len()).map(String::as_bytes);
        segment_names.eq(&contents.segment_names).then_some(Self { number, contents, reader })
    }

    /// Returns how many of the oldest segments the summary replaces.
    pub fn count_segments(&self) -> usize {
        self.contents.segment_names.len()
    }

    pub fn get_state_slots(&self) -> BTreeMap<Root, Slot> {
        self.contents.states.iter().copied().collect()
    }

    /// Adds the blocks to `index`. `segments` has a location in each replaced segment.
    pub fn load_blocks(
        self,
        segments: &[Location],
        index: &mut Index,
    ) -> Result<(Finality, SummaryReader), StorageError> {
        index.blocks.reserve_blocks(self.contents.block_count as usize);
        let Self {
            contents: Contents { checkpoint, base_root, finality_location, .. },
            mut reader,
            ..
        } = self;
        let locate = |(segment_index, offset): LocationRecord| {
            let segment = segments.get(segment_index as usize);
            segment
                .map(|it| it.with_offset(offset.into()))
                .ok_or_else(|| describe_damage("the summary", "unknown segment"))
        };
        loop {
            let records: Vec<BlockRecord> = reader.decode_record()?;
            if records.is_empty() {
                return Ok((
                    Finality { checkpoint, base_root, _location: locate(finality_location)? },
                    reader,
                ));
            }
            for BlockRecord { root, slot, parent_root, block, payload } in records {
                index.insert_block(root, slot, parent_root, locate(block)?);
                if payload.1 > 0 {
                    index.blocks.set_payload_location(root, Some(locate(payload)?));
                }
            }
        }
    }
}

impl ChainStore {
    /// Writes a summary of every stored block, with the records of `write_chain`. Only the writer calls it.
    pub fn write_summary(
        &self,
        write_chain: impl FnOnce(&mut SummaryWriter) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        self.seal_log()?;
        let number = {
            let mut index = self.0.index.write();
            index.next_summary += 1;
            index.next_summary - 1
        };
        let segments = self.0.log.lock().list_segments();
        let file = self.0.directory.create_file(&format!("{SUMMARY_PREFIX}{number:012}"))?;
        let mut writer = SummaryWriter { file, offset: PREAMBLE_BYTES };
        self.write_index(&segments, &mut writer)?;
        write_chain(&mut writer)?;
        writer.write_record_of(RecordKind::SummaryEnd, &[])?;
        writer.file.sync()?;
        let mut index = self.0.index.write();
        index.first_valid_summary = index.first_valid_summary.max(number);
        Ok(())
    }

    fn write_index(
        &self,
        segments: &[Location],
        writer: &mut SummaryWriter,
    ) -> Result<(), StorageError> {
        let describe = |location: Location| {
            let name = location.get_segment_name();
            (
                segments.partition_point(|it| it.get_segment_name() < name) as u32,
                location.get_offset() as u32,
            )
        };
        let contents = {
            let index = self.0.index.read();
            let finality =
                index.finality.as_ref().ok_or_else(|| describe_damage("the store", "no anchor"))?;
            Contents {
                segment_names: segments.iter().map(|it| it.get_segment_name().into()).collect(),
                block_count: index.blocks.count_blocks() as u64,
                checkpoint: finality.checkpoint,
                base_root: finality.base_root,
                finality_location: describe(finality._location.clone()),
                states: index.states.iter().map(|(root, slot)| (*root, *slot)).collect(),
            }
        };
        writer.write_record(&contents.as_ssz_bytes())?;
        // Other threads can prune between two records, so the position is a key.
        let mut last_key: Option<(Slot, Root)> = None;
        loop {
            let records: Vec<BlockRecord> = {
                let blocks = &self.0.index.read().blocks;
                let ids = blocks.get_slot_range(last_key.map_or(0, |key| key.0)..Slot::MAX).iter();
                let ids = ids.skip_while(|id| Some(blocks.get_key(**id)) <= last_key);
                let records = ids.take(BLOCKS_PER_RECORD).map(|&id| {
                    let ((slot, root), parent_root) =
                        (blocks.get_key(id), blocks.get_parent_root(id));
                    let block = describe(blocks.get_block_location(id));
                    BlockRecord {
                        root,
                        slot,
                        parent_root,
                        block,
                        payload: blocks.get_payload_location(id).map_or((0, 0), describe),
                    }
                });
                records.collect()
            };
            writer.write_record(&records.as_ssz_bytes())?;
            let Some(last) = records.last() else { return Ok(()) };
            last_key = Some((last.slot, last.root));
        }
    }

    /// Returns the summary that `open` used, once, and only if its finalized checkpoint still applies.
    pub fn take_summary(&self) -> Option<SummaryReader> {
        let index = self.0.index.read();
        self.0.summary.lock().take().filter(|_| index.first_valid_summary < index.next_summary)
    }
}
