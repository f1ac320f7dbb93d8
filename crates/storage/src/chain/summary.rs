//! A summary names the runs of the table at one point of the log, and holds what the chain then had
//! in memory. A start reads only the log after that point, so its time hardly grows while finality
//! stalls. It is only a cache: without an intact one, a start reads every file.

use std::sync::Arc;

use cassowary_types::{Encode, Root};

use super::index::{Finality, SegmentPin};
use super::log::{Location, SEGMENT_PREFIX, get_segment_name};
use super::preamble::PREAMBLE_BYTES;
use super::record_file::{RecordDirectory, RecordKey, RecordKind};
use super::table::{BlockKey, Flush, RunSet, Table, TableManifest};
use super::{decode_stored, describe_damage, list_file_numbers};
use crate::StorageError;

pub const SUMMARY_PREFIX: &str = "summary-";
/// Covers the runs and the chain's part too. A summary of another version is ignored.
pub const SUMMARY_FORMAT_VERSION: u64 = 2;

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
    manifest: TableManifest,
}

/// What the chain needs to continue from the summary that its store was opened with.
#[derive(Debug, Default)]
pub struct ChainSummary {
    /// The argument of `ChainStore::begin_summary`.
    pub bytes: Vec<u8>,
    /// Includes the blocks that were stored after the summary, parents before their children.
    pub later_blocks: Vec<BlockKey>,
    /// Includes the blocks whose payload became durable after the summary.
    pub later_payloads: Vec<Root>,
    /// As in `SummaryDraft`.
    pub(super) first_dropped_segment: Option<u64>,
}

/// Keeps the files that a start from the summary `number` needs.
pub struct SummaryFiles {
    pub number: u64,
    pub _runs: Arc<RunSet>,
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
    /// The first segment that can have dropped records. It is an optional third record of the file.
    pub first_dropped_segment: Option<u64>,
}

fn get_summary_name(number: u64) -> String {
    format!("{SUMMARY_PREFIX}{number:012}")
}

fn count_segments(names: &[String], first_segment: u64, end: Location) -> usize {
    let numbers = list_file_numbers(names, SEGMENT_PREFIX).into_iter();
    numbers.filter(|number| (first_segment..=end.segment).contains(number)).count()
}

impl SummaryDraft {
    pub fn write_files(&self, directory: &RecordDirectory) -> Result<SummaryFiles, StorageError> {
        let &Self { number, position, ref segment_pin, .. } = self;
        let (runs, first_segment) = (self.flush.complete()?, **segment_pin);
        let record = SummaryRecord {
            position,
            first_segment,
            segment_count: count_segments(
                &directory.disk.list_files()?,
                first_segment,
                position.end,
            ),
            manifest: self.flush.create_manifest(&runs),
        };
        let file = directory.create_file(&get_summary_name(number))?;
        let key = RecordKey::new(RecordKind::Summary, SUMMARY_FORMAT_VERSION, Root::ZERO);
        let offset = file.write(PREAMBLE_BYTES, key, &record.as_ssz_bytes())?;
        let offset = file.write(offset, key, &self.chain_bytes)?;
        if let Some(segment) = self.first_dropped_segment {
            file.write(offset, key, &segment.as_ssz_bytes())?;
        }
        file.sync()?;
        Ok(SummaryFiles { number, _runs: runs, segment_pin: segment_pin.clone() })
    }
}

/// Loads the summary `number` into the empty `table`, and returns the chain's part last. Changes
/// nothing if a file that it needs is damaged or not among `names`.
pub fn load_summary(
    directory: &RecordDirectory,
    number: u64,
    names: &[String],
    table: &mut Table,
) -> Result<(SummaryFiles, LogPosition, ChainSummary), StorageError> {
    let (name, mut offset) = (get_summary_name(number), PREAMBLE_BYTES);
    let file = directory.open_required_file(&name)?;
    if file.read_key(offset)?.is_none_or(|key| key.number != SUMMARY_FORMAT_VERSION) {
        return Err(describe_damage(&name, "it is incomplete or of another version"));
    }
    let mut read_next = || file.read_next(&mut offset, RecordKind::Summary, Root::ZERO);
    let SummaryRecord { position, first_segment, segment_count, manifest } =
        decode_stored(&read_next()?, Root::ZERO)?;
    let (chain_bytes, end) = (read_next()?, position.end);
    let first_dropped_segment = (offset < file.get_length()?)
        .then(|| decode_stored(&file.read(offset, RecordKind::Summary, Root::ZERO)?, Root::ZERO))
        .transpose()?;
    if count_segments(names, first_segment, end) != segment_count
        || directory
            .disk
            .open_file(&get_segment_name(end.segment))?
            .get_length()?
            .max(PREAMBLE_BYTES)
            < end.offset
    {
        return Err(describe_damage(&name, "a part of its log is missing"));
    }
    let files = SummaryFiles {
        number,
        _runs: table.load_manifest(manifest)?,
        segment_pin: Arc::new(first_segment),
    };
    Ok((
        files,
        position,
        ChainSummary { bytes: chain_bytes, first_dropped_segment, ..ChainSummary::default() },
    ))
}
