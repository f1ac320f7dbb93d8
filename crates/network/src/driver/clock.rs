//! The network's time, which starts at the system time and is monotonic from there.

use std::time::{Duration, Instant};

use cassowary_types::{Timestamp, read_system_time};

/// A larger change between the two clocks is a step of the system clock.
const MAX_JITTER: Duration = Duration::from_micros(200);

pub(super) struct Clock {
    origin: (Instant, Timestamp),
    /// This clock and the system's at one moment after the latter's last step.
    reference: (Timestamp, Timestamp),
}

impl Clock {
    pub fn new() -> Self {
        let origin = (Instant::now(), read_system_time());
        Self { origin, reference: (origin.1, origin.1) }
    }

    pub fn read_time(&self) -> Timestamp {
        self.origin.1 + self.origin.0.elapsed()
    }

    pub fn get_instant(&self, time: Timestamp) -> Instant {
        self.origin.0 + (time - self.origin.1)
    }

    /// Returns the time, and whether the system clock has stepped since the last call.
    pub fn synchronize_time(&mut self) -> (Timestamp, bool) {
        let (now, system_time) = (self.read_time(), read_system_time());
        // A thread that was preempted between the two readings has not seen a step.
        let has_stepped = self.convert_system_time(system_time).abs_diff(now) > MAX_JITTER
            && self.read_time() - now < MAX_JITTER / 4;
        if has_stepped {
            self.reference = (now, system_time);
        }
        (now, has_stepped)
    }

    pub fn convert_system_time(&self, system_time: Timestamp) -> Timestamp {
        (self.reference.0 + system_time).saturating_sub(self.reference.1)
    }
}
