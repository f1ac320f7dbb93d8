//! The rate at which a node publishes operations. Valid ones are cheap for their sender, since one can
//! replace another, but each takes the relay's cache and counts towards the peers' limit of messages.

use cassowary_types::{Encode, NetworkConfig, SignedOperation};

use super::limits::{BURST_SLOTS, MIN_FULL_RATE_SLOT_MS, UNIT_BYTES};

pub(super) fn count_units(operation: &SignedOperation) -> usize {
    operation.ssz_bytes_len().div_ceil(UNIT_BYTES)
}

/// A token bucket that starts full.
#[derive(Debug, Default)]
pub(super) struct RateLimit<const UNITS_PER_SLOT: usize> {
    used_units: usize,
}

impl<const UNITS_PER_SLOT: usize> RateLimit<UNITS_PER_SLOT> {
    pub fn is_exhausted(&self) -> bool {
        self.used_units >= BURST_SLOTS * UNITS_PER_SLOT
    }

    pub fn charge_operation(&mut self, operation: &SignedOperation) {
        self.used_units += count_units(operation);
    }

    /// Call it once a slot.
    pub fn refill_units(&mut self, config: &NetworkConfig) {
        let slot_ms = config.slot_duration_ms.min(MIN_FULL_RATE_SLOT_MS);
        let unit_count = UNITS_PER_SLOT * slot_ms as usize / MIN_FULL_RATE_SLOT_MS as usize;
        self.used_units = self.used_units.saturating_sub(unit_count);
    }
}
