//! The number of peers from which a node downloads at a time.
//!
//! A sender that is never idle holds the receiver's downlink queue near its own delay target. Many
//! senders that start and stop overflow it, and blocks wait there too. The receiver therefore keeps
//! the fewest senders busy that fill its link.

use std::time::Duration;

use cassowary_types::Timestamp;

use super::limits::{IDLE_QUEUEING_DELAY, MAX_REQUESTS, MIN_WINDOW, TARGET_QUEUEING_DELAY};
use super::recent_bytes::RecentBytes;

/// The changes for each `LinkLoad`. A decrease acts only as responses end, so all are small.
const RECOVERY_FACTOR: f64 = 1.2;
const INCREASE_FACTOR: f64 = 1.05;
const DECREASE_FACTOR: f64 = 0.85;
/// If fewer senders lower the rate below this share of its peak, they did not cause the delay.
const MIN_PEAK_SHARE: f64 = 0.8;
/// The peak counts as known once it has stayed within `MIN_PEAK_SHARE` for this time. A window that
/// shrank while the node was still finding peers would keep the peak low for good.
const PEAK_SETTLING_TIME: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(super) struct SourceWindow {
    size: f64,
    received: RecentBytes,
    peak_bytes: usize,
    /// The peak after its last large rise, and the time of that rise.
    last_rise: (usize, Timestamp),
}

impl Default for SourceWindow {
    fn default() -> Self {
        Self {
            size: MAX_REQUESTS as f64,
            received: RecentBytes::default(),
            peak_bytes: 0,
            last_rise: Default::default(),
        }
    }
}

impl SourceWindow {
    pub fn get_size(&self) -> usize {
        self.size as usize
    }

    pub fn record_response(&mut self, byte_count: usize, now: Timestamp) {
        // The value before a response is the lowest of its cycle, however slow the link is.
        self.peak_bytes = self.peak_bytes.max(self.received.get_bytes(now));
        if self.peak_bytes as f64 * MIN_PEAK_SHARE > self.last_rise.0 as f64 {
            self.last_rise = (self.peak_bytes, now);
        }
        self.received.add_bytes(byte_count, now);
    }

    pub fn record_delay(&mut self, delay: Duration, source_count: usize, now: Timestamp) {
        let is_full = source_count >= self.get_size();
        if now < self.last_rise.1 + PEAK_SETTLING_TIME
            || self.received.get_bytes(now) as f64 <= self.peak_bytes as f64 * MIN_PEAK_SHARE
        {
            self.size *= if is_full { RECOVERY_FACTOR } else { 1.0 };
        } else if delay > TARGET_QUEUEING_DELAY {
            self.size = self.size.min(source_count as f64 * DECREASE_FACTOR);
        } else if is_full && delay < IDLE_QUEUEING_DELAY {
            self.size *= INCREASE_FACTOR;
        }
        self.size = self.size.clamp(MIN_WINDOW as f64, MAX_REQUESTS as f64);
    }
}
