//! The manifest on disk: two copies of a log in which the newest record of each period applies.
//!
//! Each record starts at a disk block, so damage costs only the records that it hits, and a period is lost
//! only if it hits both copies. A commit syncs one copy before it writes the other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cassowary_types::constants::MAX_PERIOD_COUNT;
use cassowary_types::{Decode, Period};

use super::manifest::{CHUNK_COUNT, PeriodManifest};
use super::metadata::{COPY_COUNT, Metadata};
use crate::disk::BLOCK_BYTES;
use crate::{Disk, DiskFile, StorageError};

pub const MANIFEST_FILES: [&str; COPY_COUNT] = ["manifest-0", "manifest-1"];
/// The log is compacted once it is this many times its current records, plus `COMPACTION_MARGIN_BYTES`.
const COMPACTION_FACTOR: u64 = 3;
const COMPACTION_MARGIN_BYTES: u64 = 1024 * 1024;

pub struct ManifestLog {
    metadata: Metadata,
    files: Vec<Arc<dyn DiskFile>>,
    /// Of the last commit.
    pub sequence: u64,
    /// The padded length of each period's newest record.
    record_lengths: BTreeMap<Period, u64>,
    has_damage: bool,
}

#[derive(Default)]
pub struct LoadedManifests {
    pub manifests: BTreeMap<Period, PeriodManifest>,
    /// The periods whose newest record is in only one copy.
    pub unmirrored_periods: BTreeSet<Period>,
    pub damaged_copy_count: u64,
}

fn pad_length(length: u64) -> u64 {
    length.next_multiple_of(BLOCK_BYTES as u64)
}

impl ManifestLog {
    /// A copy counts as damaged too if it ends before the commit `min_sequence`.
    pub fn open(
        disk: &dyn Disk,
        metadata: Metadata,
        min_sequence: u64,
    ) -> Result<(Self, LoadedManifests), StorageError> {
        let mut log = Self {
            metadata,
            files: Vec::new(),
            sequence: min_sequence,
            record_lengths: BTreeMap::new(),
            has_damage: false,
        };
        let (mut loaded, mut sequences) = (LoadedManifests::default(), BTreeMap::new());
        for name in MANIFEST_FILES {
            let file = disk.open_file(name)?;
            // A killed process may have written records without syncing them.
            file.sync()?;
            let (length, mut offset) = (file.get_length()?, 0);
            let (mut last_sequence, mut has_damage) = (0, false);
            while offset < length {
                let record = metadata.read_record(&*file, offset)?.and_then(|record| {
                    let value = <(Period, PeriodManifest)>::from_ssz_bytes(&record.body).ok()?;
                    (value.0 < MAX_PERIOD_COUNT as u64 && value.1.chunks.len() == CHUNK_COUNT)
                        .then(|| (record.sequence, pad_length(record.get_length()), value))
                });
                let Some((sequence, record_length, (period, manifest))) = record else {
                    (has_damage, offset) = (true, offset + BLOCK_BYTES as u64);
                    continue;
                };
                (last_sequence, offset) = (last_sequence.max(sequence), offset + record_length);
                let copies: &mut [u64; COPY_COUNT] = sequences.entry(period).or_default();
                if copies.iter().all(|other| sequence > *other) {
                    log.record_lengths.insert(period, record_length);
                    loaded.manifests.insert(period, manifest);
                }
                copies[log.files.len()] = sequence;
            }
            loaded.damaged_copy_count += u64::from(has_damage || last_sequence < min_sequence);
            log.sequence = log.sequence.max(last_sequence);
            log.has_damage |= has_damage;
            log.files.push(file);
        }
        sequences.retain(|_, [first, second]| first != second);
        loaded.unmirrored_periods = sequences.into_keys().collect();
        Ok((log, loaded))
    }

    /// Reads both copies, and returns whether one is damaged. The next commit then rewrites both.
    pub fn find_damage(&mut self, disk: &dyn Disk) -> Result<bool, StorageError> {
        let (log, loaded) = Self::open(disk, self.metadata, self.sequence)?;
        // A file that was deleted has a new handle.
        self.files = log.files;
        self.has_damage |= loaded.damaged_copy_count > 0;
        Ok(loaded.damaged_copy_count > 0)
    }

    /// Makes the `changed_periods` of `manifests` durable in both copies.
    pub fn commit(
        &mut self,
        manifests: &[Arc<PeriodManifest>],
        changed_periods: &BTreeSet<Period>,
    ) -> Result<(), StorageError> {
        if !changed_periods.is_empty() {
            self.write_records(manifests, changed_periods.iter().copied(), false)?;
        }
        let max_length =
            COMPACTION_FACTOR * self.record_lengths.values().sum::<u64>() + COMPACTION_MARGIN_BYTES;
        // Each copy is complete by now, so the other one can be truncated.
        if std::mem::take(&mut self.has_damage) || self.files[0].get_length()? > max_length {
            self.write_records(manifests, 0..manifests.len() as Period, true)?;
        }
        Ok(())
    }

    fn write_records(
        &mut self,
        manifests: &[Arc<PeriodManifest>],
        periods: impl Iterator<Item = Period> + Clone,
        is_compaction: bool,
    ) -> Result<(), StorageError> {
        self.sequence += 1;
        for file in &self.files {
            if is_compaction {
                file.set_length(0)?;
            }
            let mut offset = pad_length(file.get_length()?);
            // Each copy encodes them again, since all records together take 17 KB a period.
            for period in periods.clone() {
                let value = (period, &*manifests[period as usize]);
                let mut record = self.metadata.encode_record(self.sequence, &value);
                record.resize(pad_length(record.len() as u64) as usize, 0);
                self.record_lengths.insert(period, record.len() as u64);
                file.write_at(offset, &record)?;
                offset += record.len() as u64;
            }
            file.sync()?;
        }
        Ok(())
    }
}
