//! *Dropped records*: intact blocks and payloads that the log has and the table lacks, because a start
//! or a repair met damage before them. No peer may hold them, so the node imports them again.
//!
//! They are as untrusted as a peer's: behind a damaged header, the search for the next one also finds
//! what a builder has embedded in a payload.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use cassowary_types::{Decode, Root, SignedBeaconBlock, Slot};

use super::index::SegmentPin;
use super::log::{SEGMENT_PREFIX, get_segment_name};
use super::preamble::PREAMBLE_BYTES;
use super::record_file::{RecordFile, RecordKey, RecordKind};
use super::{ChainStore, StoredBlock, list_file_numbers};
use crate::StorageError;

/// Bounds `DroppedRecords::missing_roots` and `Scan::skipped_roots`.
const MAX_TRACKED_ROOT_COUNT: usize = 4096;

/// Unverified data from the log.
#[derive(Debug)]
pub enum DroppedRecord {
    Block(Arc<SignedBeaconBlock>),
    /// The envelope in SSZ.
    Payload(Bytes),
}

/// The part of the log that can have dropped records.
#[derive(Debug)]
pub struct DroppedRecords {
    /// It can precede the segments of all stored blocks, as after the download of an anchor.
    pub first_segment: SegmentPin,
    last_segment: u64,
    /// The highest slot of a scanned record, but at most the clock's slot during that scan.
    last_slot: Slot,
    /// No payload in the segments has this slot or a later one.
    pub payload_end_slot: Slot,
    /// The clock slot from which another scan is due.
    due_slot: Option<Slot>,
    /// The absent blocks that the last scan's records need. Storing one makes a scan due.
    missing_roots: BTreeSet<Root>,
    scan: Option<Scan>,
}

#[derive(Debug)]
struct Scan {
    /// In descending order.
    unopened_segments: Vec<u64>,
    /// The current segment, with the offsets of its unread part.
    segment: Option<(RecordFile, std::ops::Range<u64>)>,
    /// Blocks whose parent is absent. Their import needs no further scan.
    skipped_roots: BTreeSet<Root>,
}

impl DroppedRecords {
    pub fn register_stored_block(&mut self, root: Root) {
        if self.missing_roots.remove(&root) {
            self.due_slot = Some(0);
        }
    }

    pub fn get_segments(&self) -> RangeInclusive<u64> {
        *self.first_segment..=self.last_segment
    }

    pub fn is_due(&self, current_slot: Slot) -> bool {
        self.scan.is_some() || self.due_slot.is_some_and(|slot| slot <= current_slot)
    }
}

impl ChainStore {
    /// Makes a scan due that covers the log from `first_segment` on.
    pub(super) fn register_dropped_records(&self, first_segment: u64) {
        let last_segment = self.0.log.lock().get_end().segment;
        let dropped = &mut *self.0.dropped.lock();
        let first_segment =
            dropped.iter().map(|it| *it.first_segment).fold(first_segment, u64::min);
        *dropped = Some(DroppedRecords {
            first_segment: self.0.index.write().pin_segments(first_segment),
            last_segment,
            last_slot: 0,
            payload_end_slot: Slot::MAX,
            due_slot: Some(0),
            missing_roots: BTreeSet::new(),
            scan: None,
        });
    }

    /// Makes another scan due in `slot`, for a dropped record whose import was refused or interrupted.
    pub fn retry_dropped_records(&self, slot: Slot) {
        if let Some(dropped) = &mut *self.0.dropped.lock() {
            dropped.due_slot = Some(dropped.due_slot.map_or(slot, |other| other.min(slot)));
        }
    }

    /// Releases the segments of the waiting records once finality has passed them all.
    pub(super) fn expire_dropped_records(&self, finalized_slot: Slot) {
        self.0
            .dropped
            .lock()
            .take_if(|it| !it.is_due(finalized_slot) && it.last_slot < finalized_slot);
    }

    /// Returns whether `scan_dropped_records` has work in `current_slot`.
    pub fn is_dropped_scan_due(&self, current_slot: Slot) -> bool {
        self.0.dropped.lock().as_ref().is_some_and(|dropped| dropped.is_due(current_slot))
    }

    /// Advances a due scan by at most one record. Returns that record if it is a block whose parent is
    /// stored, or the payload of a stored block. Only the writer calls it.
    pub fn scan_dropped_records(
        &self,
        current_slot: Slot,
    ) -> Result<Option<DroppedRecord>, StorageError> {
        let mut state = self.0.dropped.lock();
        let Some(dropped) = state.as_mut().filter(|it| it.is_due(current_slot)) else {
            return Ok(None);
        };
        let Some(scan) = &mut dropped.scan else {
            return self.begin_scan(dropped).map(|()| None);
        };
        if let Some((file, offsets)) = scan.segment.as_mut().filter(|it| !it.1.is_empty()) {
            let is_needed = |key: RecordKey| {
                dropped.last_slot = dropped.last_slot.max(key.number.min(current_slot));
                self.select_record(key, &mut scan.skipped_roots, &mut dropped.missing_roots)
            };
            let record = file.salvage_record(offsets, is_needed)?;
            return Ok(record.and_then(|(kind, body)| match kind {
                RecordKind::Block => {
                    Some(DroppedRecord::Block(StoredBlock::from_ssz_bytes(&body).ok()?.block))
                }
                _ => Some(DroppedRecord::Payload(body.into())),
            }));
        }
        if let Some(segment) = scan.unopened_segments.pop() {
            let file = self.0.directory.open_unchecked_file(&get_segment_name(segment))?;
            let offsets = PREAMBLE_BYTES..file.get_length()?;
            scan.segment = Some((file, offsets));
            return Ok(None);
        }
        dropped.scan = None;
        let finished =
            state.take_if(|dropped| dropped.due_slot.is_none() && dropped.missing_roots.is_empty());
        drop(state);
        // `finished` pins the original records until their copies are durable.
        if finished.is_some() {
            self.sync()?;
        }
        Ok(None)
    }

    /// Returns the numbers in `segments` that have a file, in ascending order.
    pub(super) fn list_segments(
        &self,
        segments: RangeInclusive<u64>,
    ) -> Result<Vec<u64>, StorageError> {
        let mut numbers = list_file_numbers(&self.0.directory.disk.list_files()?, SEGMENT_PREFIX);
        numbers.retain(|number| segments.contains(number));
        Ok(numbers)
    }

    fn begin_scan(&self, dropped: &mut DroppedRecords) -> Result<(), StorageError> {
        let mut unopened_segments = self.list_segments(dropped.get_segments())?;
        unopened_segments.reverse();
        dropped.scan =
            Some(Scan { unopened_segments, segment: None, skipped_roots: BTreeSet::new() });
        (dropped.due_slot, dropped.missing_roots) = Default::default();
        Ok(())
    }

    /// Returns whether the record `key` is dropped and can be imported now. If it needs an absent block
    /// that is not in `skipped_roots`, that block enters `missing_roots`.
    fn select_record(
        &self,
        key: RecordKey,
        skipped_roots: &mut BTreeSet<Root>,
        missing_roots: &mut BTreeSet<Root>,
    ) -> bool {
        let first_slot = self.0.index.read().first_unfinalized_slot;
        let needed_root = match key.kind {
            RecordKind::Block if key.number >= first_slot && !self.has_block(key.root) => {
                key.linked_root
            }
            RecordKind::Payload
                if key.number >= first_slot.saturating_sub(1) && !self.has_payload(key.root) =>
            {
                key.root
            }
            _ => return false,
        };
        if self.has_block(needed_root) {
            return true;
        }
        if !skipped_roots.contains(&needed_root) && missing_roots.len() < MAX_TRACKED_ROOT_COUNT {
            missing_roots.insert(needed_root);
        }
        if skipped_roots.len() == MAX_TRACKED_ROOT_COUNT {
            skipped_roots.clear();
        }
        skipped_roots.insert(key.root);
        false
    }
}
