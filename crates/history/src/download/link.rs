//! What the node's own downlink allows: the number of peers that send at a time, and the requests under a
//! download limit.
//!
//! A sender that is never idle holds the receiver's downlink queue near its own delay target. Many
//! senders that start and stop overflow it, and blocks wait there too. The receiver therefore keeps
//! the fewest senders busy that fill its link.

use std::time::Duration;

use cassowary_types::Timestamp;

use super::limits::*;
use crate::recent_bytes::RecentBytes;

/// The changes for each `LinkLoad`. A decrease acts only as responses end, so all are small.
const RECOVERY_FACTOR: f64 = 1.2;
const INCREASE_FACTOR: f64 = 1.05;
const DECREASE_FACTOR: f64 = 0.85;
/// After this many increases in a row the link has ample capacity, and `RECOVERY_FACTOR` applies.
const MAX_SMALL_INCREASE_COUNT: u32 = 6;
/// If fewer senders lower the rate below this share of its peak, they did not cause the delay.
const MIN_PEAK_SHARE: f64 = 0.8;

#[derive(Debug)]
pub(super) struct SourceWindow {
    size: f64,
    max_size: usize,
    received: RecentBytes,
    /// `received`, smoothed. Responses that end together would otherwise set the peak.
    mean_bytes: usize,
    peak_bytes: usize,
    /// The increases since the delay last reached `IDLE_QUEUEING_DELAY`.
    increase_count: u32,
}

impl SourceWindow {
    pub fn new(max_size: usize) -> Self {
        let (received, mean_bytes, peak_bytes, increase_count) = Default::default();
        Self { size: max_size as f64, max_size, received, mean_bytes, peak_bytes, increase_count }
    }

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
        self.size = self.size.max(MIN_WINDOW as f64).min(self.max_size as f64);
    }
}

/// The transport shares a download limit among all responses. Further requests would only delay the
/// others, and each lets its sender fill a stream's window beyond the limit.
#[derive(Debug)]
pub(super) struct DownloadLimit {
    /// The requests that keep the limit in use if their peers deliver.
    min_request_count: usize,
    pub max_request_count: usize,
    /// That of the last `LinkLoad`.
    pub is_capped: bool,
}

impl DownloadLimit {
    pub fn new(mbit_s: Option<f64>) -> Self {
        let rate = mbit_s.map_or(usize::MAX, |mbit_s| (mbit_s * 125_000.0) as usize);
        let count = MIN_CAPPED_REQUESTS + rate / MIN_PIECE_BYTES;
        Self { min_request_count: count, max_request_count: count, is_capped: false }
    }

    /// Allows one more request while the limit is not in use, as with silent peers or small items.
    pub fn record_load(&mut self, is_capped: bool, in_flight_count: usize) {
        let count = if is_capped { 0 } else { in_flight_count + 1 };
        (self.is_capped, self.max_request_count) = (is_capped, count.max(self.min_request_count));
    }
}
