//! A summary names the runs of the table at one point of the log, and holds what the chain then had
//! in memory. A start reads only the log after that point, so its time hardly grows while finality
//! stalls. It is only a cache: without an intact one, a start reads every file.

use std::ops::Range;
use std::sync::Arc;

use cassowary_types::{Encode, Root, Slot, get_start_slot};

use super::index::{Finality, SegmentPin};
use super::log::{FIRST_RECORD_OFFSET, Location, get_segment_names, list_segments};
use super::preamble::PREAMBLE_BYTES;
use super::record_file::{RecordDirectory, RecordKey, RecordKind};
use super::table::{BlockKey, Column, Flush, RunSet, Table, TableManifest};
use super::{ChainStore, decode_stored, describe_damage, ignore_damage};
use crate::{StorageError, get_payload_segment_start};

pub const SUMMARY_PREFIX: &str = "summary-";
/// The files of one summary are equal, and have consecutive numbers from a multiple of this count on.
const SUMMARY_COPY_COUNT: u64 = 2;
/// Covers the runs and the chain's part too. A summary of another version is ignored.
pub const SUMMARY_FORMAT_VERSION: u64 = 5;

#[derive(Clone, Copy, ssz_derive::Encode, ssz_derive::Decode)]
pub struct LogPosition {
    pub finality: Finality,
    /// The table reflects every record before this one.
    pub replay_start: Location,
    /// The table reflects no record from here on.
    pub end: Location,
}

#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct SummaryRecord {
    position: LogPosition,
    first_segment: u64,
    /// The files from `first_segment` to that of `position.end`.
    segment_count: usize,
    /// The first slots of the payload store's segments from the finalized epoch on.
    payload_segments: Vec<Slot>,
    first_detached_segment: Option<u64>,
    manifest: TableManifest,
    /// Which stored blocks a start holds depends on the schedule.
    schedule_digest: Root,
}

/// What the chain needs to continue from the summary that its store was opened with.
#[derive(Debug, Default)]
pub struct ChainSummary {
    /// The argument of `ChainStore::begin_summary`.
    pub bytes: Vec<u8>,
    /// Includes the blocks that were stored after the summary, parents before their children.
    pub later_blocks: Vec<BlockKey>,
    /// Includes the blocks whose payload became durable or was invalidated after the summary.
    pub later_payloads: Vec<Root>,
    /// As in `SummaryDraft`.
    pub(super) first_detached_segment: Option<u64>,
}

/// Keeps the files that a start from the summary `number` needs.
pub struct SummaryFiles {
    pub number: u64,
    pub runs: Arc<RunSet>,
    pub segment_pin: SegmentPin,
}

impl std::fmt::Debug for SummaryFiles {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&get_summary_name(self.number))
    }
}

/// A summary that may be written once the log is durable up to `position.end`.
pub struct SummaryDraft {
    pub number: u64,
    pub position: LogPosition,
    pub segment_pin: SegmentPin,
    pub flush: Arc<Flush>,
    pub chain_bytes: Vec<u8>,
    /// The first segment that can have detached records.
    pub first_detached_segment: Option<u64>,
    pub schedule_digest: Root,
}

fn get_summary_name(number: u64) -> String {
    format!("{SUMMARY_PREFIX}{number:012}")
}

/// Returns the numbers of all files of the summary that has the file `number`.
pub fn list_copies(number: u64) -> Range<u64> {
    let first_number = number - number % SUMMARY_COPY_COUNT;
    first_number..first_number.saturating_add(SUMMARY_COPY_COUNT)
}

fn count_segments(names: &[String], first_segment: u64, end: Location) -> usize {
    let numbers = list_segments(names).into_iter();
    numbers.filter(|number| (first_segment..=end.segment).contains(number)).count()
}

impl SummaryDraft {
    /// `payload_segments` are those of the payload store.
    pub fn write_files(
        &self,
        directory: &RecordDirectory,
        mut payload_segments: Vec<Slot>,
    ) -> Result<SummaryFiles, StorageError> {
        let &Self { number, position, ref segment_pin, .. } = self;
        let (runs, first_segment) = (self.flush.complete()?, **segment_pin);
        let finalized_slot = get_start_slot(position.finality.checkpoint.epoch);
        payload_segments.retain(|slot| *slot >= get_payload_segment_start(finalized_slot));
        let record = SummaryRecord {
            payload_segments,
            first_detached_segment: self.first_detached_segment,
            position,
            first_segment,
            segment_count: count_segments(
                &directory.disk.list_files()?,
                first_segment,
                position.end,
            ),
            manifest: self.flush.create_manifest(&runs),
            schedule_digest: self.schedule_digest,
        };
        let key = RecordKey::new(RecordKind::Summary, SUMMARY_FORMAT_VERSION, Root::ZERO);
        for file_number in list_copies(number) {
            let file = directory.create_file(&get_summary_name(file_number))?;
            let offset = file.write(PREAMBLE_BYTES, key, &record.as_ssz_bytes())?;
            file.write(offset, key, &self.chain_bytes)?;
            file.sync()?;
        }
        Ok(SummaryFiles { number, runs, segment_pin: segment_pin.clone() })
    }
}

fn read_summary(
    directory: &RecordDirectory,
    number: u64,
) -> Result<(SummaryRecord, ChainSummary), StorageError> {
    let (name, mut offset) = (get_summary_name(number), PREAMBLE_BYTES);
    let file = directory.open_required_file(&name)?;
    if file.read_key(offset)?.is_none_or(|key| key.number != SUMMARY_FORMAT_VERSION) {
        return Err(describe_damage(&name, "it is incomplete or of another version"));
    }
    let mut read_next = || file.read_next(&mut offset, RecordKind::Summary, Root::ZERO);
    let (record, bytes): (SummaryRecord, _) =
        (decode_stored(&read_next()?, Root::ZERO)?, read_next()?);
    let first_detached_segment = record.first_detached_segment;
    Ok((record, ChainSummary { bytes, first_detached_segment, ..ChainSummary::default() }))
}

/// Loads the summary `number` into the empty `table`, and returns the chain's part last. Changes
/// nothing if a file that it needs is damaged or not among `names`.
pub fn load_summary(
    directory: &RecordDirectory,
    (number, schedule_digest): (u64, Root),
    names: &[String],
    payload_segments: &[Slot],
    table: &mut Table,
) -> Result<(SummaryFiles, LogPosition, ChainSummary), StorageError> {
    let (record, summary) = read_summary(directory, number)?;
    if record.schedule_digest != schedule_digest {
        return Err(describe_damage(&get_summary_name(number), "it is of another schedule"));
    }
    let SummaryRecord { position, first_segment, segment_count, manifest, .. } = record;
    let (name, end, mut length) = (get_summary_name(number), position.end, FIRST_RECORD_OFFSET);
    for name in get_segment_names(end.segment) {
        let file = directory.disk.open_existing_file(&name)?;
        length = length.max(file.map_or(Ok(0), |file| file.get_length())?);
    }
    if count_segments(names, first_segment, end) != segment_count || length < end.offset {
        return Err(describe_damage(&name, "a part of its log is missing"));
    }
    if record.payload_segments.iter().any(|slot| payload_segments.binary_search(slot).is_err()) {
        return Err(describe_damage(&name, "a segment of its payloads is missing"));
    }
    let files = SummaryFiles {
        number,
        runs: table.load_manifest(manifest)?,
        segment_pin: Arc::new(first_segment),
    };
    Ok((files, position, summary))
}

impl ChainStore {
    /// Sets the chain's columns back to the newest summary, and returns it. Returns `None` if finality has
    /// advanced since, or if a block that it covers was found damaged. No chain may use the store.
    pub fn reload_summary(&self) -> Result<Option<ChainSummary>, StorageError> {
        let (number, runs, first_damaged_location) = {
            let index = &mut *self.0.index.write();
            let location = index.first_damaged_location.take();
            let files = index.summary_files.as_ref();
            let Some(files) = files.filter(|it| it.number >= index.first_valid_summary_number)
            else {
                return Ok(None);
            };
            (files.number, files.runs.clone(), location)
        };
        let read_copy = |number| ignore_damage(read_summary(&self.0.directory, number)).transpose();
        let Some(result) = list_copies(number).find_map(read_copy) else { return Ok(None) };
        let (SummaryRecord { position, manifest, .. }, summary) = result?;
        let table = self.get_table();
        if self.get_finalized() != Some(position.finality.checkpoint)
            || first_damaged_location.is_some_and(|location| location < position.end)
            || !table.revert_chain_columns(&manifest, &runs)
        {
            return Ok(None);
        }
        Ok(Some(ChainSummary {
            later_blocks: table.list_changed_keys(Column::Block),
            later_payloads: table
                .list_changed_keys(Column::Payload)
                .iter()
                .map(|it| it.1)
                .collect(),
            ..summary
        }))
    }

    /// Returns the stored blocks from `first_slot` on, without those that the summary of `open` covers.
    pub fn list_unsummarized_blocks(&self, first_slot: Slot) -> Vec<BlockKey> {
        match &*self.0.summary.lock() {
            Some(summary) => {
                Vec::from_iter(summary.later_blocks.iter().copied().filter(|it| it.0 >= first_slot))
            }
            None => Vec::from_iter(self.iter_unfinalized(first_slot..Slot::MAX)),
        }
    }

    /// Makes `take_summary` and `reload_summary` return `None` until the next summary is written.
    pub fn invalidate_summary(&self) {
        self.take_summary();
        let mut index = self.0.index.write();
        index.first_valid_summary_number = index.next_summary_number;
    }
}
