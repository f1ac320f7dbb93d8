//! Reads stored history that nobody has requested, so that damage is withdrawn and fetched again.

use cassowary_types::constants::{SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};
use cassowary_types::{Slot, get_period};

use super::snapshot::Snapshot;
use super::{HistoryError, HistoryReader, accept_unavailable};
use crate::StorageError;

impl HistoryReader {
    /// Checks the items from `start_slot` on until it has read `max_bytes`, and withdraws damaged
    /// ones. Returns the slot to continue from, or `None` once it has passed the anchor.
    pub fn scrub(&self, start_slot: Slot, max_bytes: usize) -> Result<Option<Slot>, StorageError> {
        let (snapshot, mut byte_count) = (self.0.get_snapshot(), 0);
        for slot in start_slot..=snapshot.coverage.get_anchor_slot() {
            if byte_count >= max_bytes {
                return Ok(Some(slot));
            }
            byte_count += snapshot.scrub_slot(slot)?;
        }
        Ok(None)
    }
}

impl Snapshot<'_> {
    /// Reads the period record and the chunk that start at `slot`, and its payload. Returns their bytes.
    fn scrub_slot(&self, slot: Slot) -> Result<usize, StorageError> {
        let count_bytes = |result: Result<Vec<u8>, HistoryError>| {
            accept_unavailable(result).map(|bytes| bytes.map_or(0, |bytes| bytes.len()))
        };
        let mut byte_count = 0;
        if slot.is_multiple_of(SLOTS_PER_PERIOD) {
            byte_count += count_bytes(self.read_period_bytes(get_period(slot)))?;
        }
        if slot.is_multiple_of(SLOTS_PER_CHUNK)
            && let Some(entry) = self.coverage.get_chunk(slot / SLOTS_PER_CHUNK)
        {
            let range = entry.location.extent.get_full_range();
            byte_count += count_bytes(self.read_chunk_bytes(entry, range))?;
        }
        if self.coverage.has_payload(slot) && slot >= self.coverage.get_payload_start_slot() {
            let file = self.open_payload_file(slot);
            byte_count += count_bytes(file.and_then(|file| self.read_payload_bytes(&file, slot)))?;
        }
        Ok(byte_count)
    }
}
