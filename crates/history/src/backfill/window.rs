//! The number of requests that a node has in flight, to all peers together.
//!
//! Each sender's congestion window sees only its own connection, and many of them together fill the
//! receiver's downlink queue, where blocks wait too. The receiver therefore limits the senders.

use std::time::Duration;

use super::limits::{INITIAL_WINDOW, MAX_REQUESTS, MIN_WINDOW, TARGET_QUEUEING_DELAY};

/// The change for each `LinkLoad`. A decrease acts only as responses end, so both are small.
const INCREASE_FACTOR: f64 = 1.2;
const DECREASE_FACTOR: f64 = 0.85;

#[derive(Debug)]
pub(super) struct RequestWindow {
    size: f64,
}

impl Default for RequestWindow {
    fn default() -> Self {
        Self { size: INITIAL_WINDOW as f64 }
    }
}

impl RequestWindow {
    pub fn get_size(&self) -> usize {
        self.size as usize
    }

    pub fn record_delay(&mut self, delay: Duration, in_flight_count: usize) {
        if delay > TARGET_QUEUEING_DELAY {
            self.size = self.size.min(in_flight_count as f64 * DECREASE_FACTOR);
        } else if in_flight_count >= self.get_size() {
            self.size *= INCREASE_FACTOR;
        }
        self.size = self.size.clamp(MIN_WINDOW as f64, MAX_REQUESTS as f64);
    }
}
