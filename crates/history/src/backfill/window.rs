//! The number of peers from which a node downloads at a time.
//!
//! A sender that is never idle holds the receiver's downlink queue near its own delay target. Many
//! senders that start and stop overflow it, and blocks wait there too. The receiver therefore keeps
//! the fewest senders busy that fill its link.

use std::time::Duration;

use cassowary_types::Timestamp;

use super::limits::{IDLE_QUEUEING_DELAY, MAX_REQUESTS, MIN_WINDOW, TARGET_QUEUEING_DELAY};
use crate::recent_bytes::RecentBytes;

/// The changes for each `LinkLoad`. A decrease acts only as responses end, so all are small.
const RECOVERY_FACTOR: f64 = 1.2;
const INCREASE_FACTOR: f64 = 1.05;
const DECREASE_FACTOR: f64 = 0.85;
/// After this many increases in a row the link has ample room, and `RECOVERY_FACTOR` applies.
const MAX_SMALL_INCREASE_COUNT: u32 = 6;
/// If fewer senders lower the rate below this share of its peak, they did not cause the delay.
const MIN_PEAK_SHARE: f64 = 0.8;

#[derive(Debug)]
pub(super) struct SourceWindow {
    size: f64,
    received: RecentBytes,
    /// `received`, smoothed. Responses that end together would otherwise set the peak.
    mean_bytes: usize,
    peak_bytes: usize,
    /// The increases since the delay last reached `IDLE_QUEUEING_DELAY`.
    increase_count: u32,
}

impl Default for SourceWindow {
    fn default() -> Self {
        Self {
            size: MAX_REQUESTS as f64,
            received: RecentBytes::default(),
            mean_bytes: 0,
            peak_bytes: 0,
            increase_count: 0,
        }
    }
}

impl SourceWindow {
    pub fn get_size(&self) -> usize {
        self.size as usize
    }

    pub fn record_response(&mut self, byte_count: usize, now: Timestamp) {
        self.received.add_bytes(byte_count, now);
    }

    /// Without a fast source, as in a swarm, none could take over the share of another.
    pub fn record_delay(
        &mut self,
        delay: Duration,
        source_count: usize,
        has_fast_source: bool,
        now: Timestamp,
    ) {
        let recent_bytes = self.received.get_bytes(now);
        self.mean_bytes = (self.mean_bytes * 7 + recent_bytes) / 8;
        self.peak_bytes = self.peak_bytes.max(self.mean_bytes);
        let is_peak_rising = recent_bytes > self.peak_bytes + self.peak_bytes / 8;
        let is_full = source_count >= self.get_size();
        if delay >= IDLE_QUEUEING_DELAY {
            self.increase_count = 0;
        }
        if !has_fast_source || recent_bytes as f64 <= self.peak_bytes as f64 * MIN_PEAK_SHARE {
            self.size *= if is_full { RECOVERY_FACTOR } else { 1.0 };
        } else if delay > TARGET_QUEUEING_DELAY && !is_peak_rising {
            self.size = self.size.min(source_count as f64 * DECREASE_FACTOR);
        } else if is_full && delay < IDLE_QUEUEING_DELAY {
            self.increase_count = self.increase_count.saturating_add(1);
            let is_small = self.increase_count <= MAX_SMALL_INCREASE_COUNT;
            self.size *= if is_small { INCREASE_FACTOR } else { RECOVERY_FACTOR };
        }
        self.size = self.size.clamp(MIN_WINDOW as f64, MAX_REQUESTS as f64);
    }
}
