//! The rates at which incomplete responses arrive.

use std::collections::VecDeque;
use std::time::Duration;

use cassowary_types::Timestamp;

#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub first_time: Timestamp,
    first_bytes: usize,
    pub last_time: Timestamp,
    pub received_bytes: usize,
}

impl Progress {
    pub fn new(received_bytes: usize, now: Timestamp) -> Self {
        Self { first_time: now, first_bytes: received_bytes, last_time: now, received_bytes }
    }

    /// Returns the time for `byte_count` bytes at the rate between the first and the last report,
    /// which excludes the request's latency. Returns `None` before the second report.
    pub fn estimate_duration(&self, byte_count: usize) -> Option<Duration> {
        let measured_bytes = self.received_bytes.saturating_sub(self.first_bytes);
        let duration = self.last_time.saturating_sub(self.first_time);
        (measured_bytes > 0).then(|| duration.mul_f64(byte_count as f64 / measured_bytes as f64))
    }
}

/// The bytes of all responses in a sliding window.
pub struct ThroughputWindow {
    duration: Duration,
    /// Arrival times and byte counts, oldest first.
    reports: VecDeque<(Timestamp, usize)>,
}

impl ThroughputWindow {
    pub fn new(duration: Duration) -> Self {
        Self { duration, reports: VecDeque::new() }
    }

    pub fn record_bytes(&mut self, byte_count: usize, now: Timestamp) {
        let expired_count = self.reports.partition_point(|(time, _)| *time + self.duration <= now);
        self.reports.drain(..expired_count);
        self.reports.push_back((now, byte_count));
    }

    pub fn count_bytes(&self, now: Timestamp) -> usize {
        self.reports.iter().filter(|(time, _)| *time + self.duration > now).map(|it| it.1).sum()
    }

    /// Returns the time until which the window holds at least `min_bytes`.
    pub fn find_expiry_time(&self, min_bytes: usize) -> Timestamp {
        let mut total_bytes = 0;
        let report = self.reports.iter().rev().find(|(_, byte_count)| {
            total_bytes += byte_count;
            total_bytes >= min_bytes
        });
        report.map_or(Timestamp::ZERO, |(time, _)| *time + self.duration)
    }
}
