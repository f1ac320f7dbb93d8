//! Finds the times in which the launcher did not run.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cassowary_types::{Timestamp, read_system_time};
use parking_lot::Mutex;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A busy machine can delay the launcher this long. The nodes' events wait in their sockets.
const MAX_SCHEDULING_DELAY: Duration = Duration::from_secs(2);

/// Returns the longest time without a sample that is no gap.
pub fn get_min_gap(slot_duration: Duration) -> Duration {
    slot_duration.max(MAX_SCHEDULING_DELAY)
}

struct State {
    sample_time: Timestamp,
    min_gap: Duration,
    gaps: Vec<Range<Timestamp>>,
}

impl State {
    fn sample_clock(&mut self) {
        let now = read_system_time();
        if now > self.sample_time + self.min_gap {
            self.gaps.push(self.sample_time..now);
        }
        self.sample_time = now;
    }
}

pub struct GapDetector(Arc<Mutex<State>>);

impl GapDetector {
    /// Watches from `start_time` on, on a thread of its own that never waits for a disk.
    pub fn start(start_time: Timestamp, slot_duration: Duration) -> Self {
        let min_gap = get_min_gap(slot_duration);
        let state = Arc::new(Mutex::new(State { sample_time: start_time, min_gap, gaps: vec![] }));
        let weak_state = Arc::downgrade(&state);
        std::thread::spawn(move || {
            while let Some(state) = weak_state.upgrade() {
                state.lock().sample_clock();
                std::thread::sleep(SAMPLE_INTERVAL);
            }
        });
        Self(state)
    }

    /// Returns the gaps that have ended since the last call.
    pub fn take_gaps(&self) -> Vec<Range<Timestamp>> {
        let mut state = self.0.lock();
        state.sample_clock();
        std::mem::take(&mut state.gaps)
    }
}
