//! Bounds *probes*: requests to peers without a verified response, which those can waste.
//! Identities are free, so all such peers share one credit.

use std::time::Duration;

use cassowary_types::Timestamp;

use super::limits::*;

#[derive(Debug)]
pub(super) struct ProbeQuota {
    /// In requests.
    credit: f64,
    refill_time: Timestamp,
    last_verified_time: Timestamp,
}

impl Default for ProbeQuota {
    fn default() -> Self {
        Self {
            credit: MAX_PROBE_CREDIT,
            refill_time: Timestamp::ZERO,
            last_verified_time: Timestamp::ZERO,
        }
    }
}

impl ProbeQuota {
    pub fn has_credit(&self) -> bool {
        self.credit >= 1.0
    }

    /// `request_count` is negative for a charge.
    pub fn add_credit(&mut self, request_count: f64) {
        self.credit = (self.credit + request_count).clamp(-MAX_PROBE_CREDIT, MAX_PROBE_CREDIT);
    }

    pub fn record_verified_response(&mut self, now: Timestamp) {
        self.last_verified_time = now;
        self.add_credit(PROBE_CREDIT_PER_RESPONSE);
    }

    /// Adds the credit of the time since the last call, and returns when the next probe is affordable.
    /// The fewer peers deliver, the more a new one is worth.
    pub fn refill(
        &mut self,
        proven_count: usize,
        min_delay: Duration,
        now: Timestamp,
    ) -> Timestamp {
        let is_stalled = now > self.last_verified_time + min_delay * STALL_TIME;
        let interval = match proven_count {
            0 if is_stalled => min_delay / SILENT_COPIES_PER_DELAY,
            count if is_stalled || count < MIN_SOURCE_COUNT => min_delay,
            count => min_delay * count.max(2 * MIN_SOURCE_COUNT) as u32,
        };
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.refill_time, now));
        self.add_credit(elapsed.div_duration_f64(interval));
        now + interval.mul_f64((1.0 - self.credit).max(0.0)).min(min_delay)
    }
}
