//! A token bucket, kept as the time at which its debt is paid.

use std::time::{Duration, Instant};

pub struct Pacer {
    /// In bytes a second.
    pub rate: f64,
    paid_at: Instant,
}

impl Pacer {
    pub fn new(rate: f64, now: Instant) -> Self {
        Self { rate, paid_at: now }
    }

    pub fn from_mbit_s(mbit_s: f64, now: Instant) -> Self {
        Self::new(mbit_s * 125_000.0, now)
    }

    pub fn get_duration(&self, byte_count: usize) -> Duration {
        Duration::from_nanos((byte_count as f64 * 1e9 / self.rate) as u64)
    }

    pub fn count_bytes(&self, duration: Duration) -> usize {
        (duration.as_secs_f64() * self.rate) as usize
    }

    pub fn charge_bytes(&mut self, byte_count: usize, now: Instant) {
        self.paid_at = self.paid_at.max(now) + self.get_duration(byte_count);
    }

    /// Returns the time from which the debt is at most `burst`.
    pub fn get_ready_time(&self, burst: Duration) -> Instant {
        self.paid_at - burst
    }

    pub fn forgive_debt(&mut self, duration: Duration) {
        self.paid_at -= duration;
    }
}
