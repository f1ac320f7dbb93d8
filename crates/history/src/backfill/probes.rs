//! Bounds *probes*: requests to peers without a verified response, which those can waste.
//!
//! Identities are free, so these peers share a credit. Those that claim history without gaps have
//! another credit than those that are part way through a download: false claims of one kind then
//! cannot keep the node from trying the peers of the other.

use std::time::Duration;

use cassowary_types::Timestamp;

use super::inventory::{Inventory, ItemKind};
use super::limits::*;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum ClaimClass {
    #[default]
    Contiguous,
    WithGaps,
}

impl ClaimClass {
    pub fn classify_inventory(inventory: &Inventory) -> Self {
        let has_gap = |kind| inventory[kind].count_items() < inventory[kind].get_end();
        match has_gap(ItemKind::Records) || has_gap(ItemKind::Period) {
            true => Self::WithGaps,
            false => Self::Contiguous,
        }
    }
}

#[derive(Debug)]
pub(super) struct ProbeCredit {
    /// In requests, by `ClaimClass`.
    balances: [f64; 2],
    last_refill_time: Timestamp,
}

impl Default for ProbeCredit {
    fn default() -> Self {
        Self { balances: [MAX_PROBE_CREDIT; 2], last_refill_time: Timestamp::ZERO }
    }
}

impl ProbeCredit {
    pub fn has_credit(&self, class: ClaimClass) -> bool {
        self.balances[class as usize] >= 1.0
    }

    pub fn is_any_exhausted(&self) -> bool {
        self.balances.iter().any(|balance| *balance < 1.0)
    }

    /// Adds `request_count`, which is negative for a charge.
    pub fn add_credit(&mut self, class: ClaimClass, request_count: f64) {
        let balance = &mut self.balances[class as usize];
        *balance = (*balance + request_count).clamp(-MAX_PROBE_CREDIT, MAX_PROBE_CREDIT);
    }

    fn add_to_each_class(&mut self, request_count: f64) {
        self.add_credit(ClaimClass::Contiguous, request_count);
        self.add_credit(ClaimClass::WithGaps, request_count);
    }

    pub fn record_verified_response(&mut self) {
        self.add_to_each_class(PROBE_CREDIT_PER_RESPONSE);
    }

    /// Adds the credit of the time since the last call. The fewer peers deliver, the more a new
    /// one is worth.
    pub fn refill(&mut self, proven_peer_count: usize, stall_time: Duration, now: Timestamp) {
        let is_stalled = stall_time > DOWNLOAD_STALL_TIME;
        let interval = match proven_peer_count {
            0 if is_stalled => STALLED_PROBE_INTERVAL,
            count if is_stalled || count < MIN_SOURCE_COUNT => SCARCE_SOURCE_PROBE_INTERVAL,
            count => PROBE_INTERVAL * count.div_ceil(TARGET_SOURCE_COUNT) as u32,
        };
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.last_refill_time, now));
        self.add_to_each_class(elapsed.div_duration_f64(interval));
    }
}
