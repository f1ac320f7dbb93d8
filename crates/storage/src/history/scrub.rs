//! Reads stored history that nobody has requested, so that damage is invalidated and fetched again.

use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::{Slot, get_period};

use super::snapshot::Snapshot;
use super::{HistoryError, HistoryReader, accept_unavailable};
use crate::{PayloadStore, StorageError};

impl HistoryReader {
    /// Checks the items from `start_slot` backwards until it has read `max_bytes`, and invalidates damaged
    /// ones. Returns the slot to continue from, or `None` once it has passed genesis.
    pub fn scrub(&self, start_slot: Slot, max_bytes: usize) -> Result<Option<Slot>, StorageError> {
        let (snapshot, mut byte_count) = (self.0.get_snapshot(), 0);
        for slot in (0..=start_slot.min(snapshot.coverage.get_anchor_slot())).rev() {
            if byte_count >= max_bytes {
                return Ok(Some(slot));
            }
            byte_count += snapshot.scrub_slot(slot)?;
        }
        Ok(None)
    }
}

impl Snapshot<'_> {
    /// Reads the items of the period that starts at `slot`, and its payload. Returns their bytes.
    pub(super) fn scrub_slot(&self, slot: Slot) -> Result<usize, StorageError> {
        let count_bytes = |result: Result<Vec<u8>, HistoryError>| {
            accept_unavailable(result).map(|bytes| bytes.map_or(0, |bytes| bytes.len()))
        };
        let (period, mut byte_count) = (get_period(slot), 0);
        let manifest = self.coverage.get_manifest(period);
        if let Some(manifest) = manifest.filter(|_| slot.is_multiple_of(SLOTS_PER_PERIOD)) {
            for location in manifest.iter_locations() {
                byte_count += count_bytes(self.read_item(period, location))?;
            }
        }
        if self.coverage.has_payload(slot) {
            byte_count += count_bytes(self.read_payload(slot, PayloadStore::read))?;
        }
        Ok(byte_count)
    }
}
