//! The interval at the start of each slot in which a node sends no bulk history.
//!
//! The block crosses the network in that interval, and competes with history for the cores and the
//! queues of every host on its path. No thread priority covers the kernel's share of that work.

use std::time::Duration;

use cassowary_types::{Timestamp, read_system_time};

use crate::limits::{MAX_HISTORY_PAUSE, SLOT_TO_HISTORY_PAUSE_RATIO};

#[derive(Clone, Copy)]
pub(crate) struct HistoryPause {
    pub genesis_time: Timestamp,
    pub slot_duration: Duration,
    pub read_time: fn() -> Timestamp,
}

impl HistoryPause {
    pub fn new(genesis_time: Timestamp, slot_duration: Duration) -> Self {
        Self { genesis_time, slot_duration, read_time: read_system_time }
    }

    pub fn get_duration(&self) -> Duration {
        (self.slot_duration / SLOT_TO_HISTORY_PAUSE_RATIO).min(MAX_HISTORY_PAUSE)
    }

    /// Returns the time until the current pause ends, or `None` outside of one. A quarter of it
    /// precedes the slot, so that the bytes in flight arrive before the block.
    pub fn get_remaining_time(&self) -> Option<Duration> {
        let duration = self.get_duration();
        let elapsed = ((self.read_time)() + duration / 4).checked_sub(self.genesis_time)?;
        let offset_nanos = elapsed.as_nanos().checked_rem(self.slot_duration.as_nanos())?;
        duration.checked_sub(Duration::from_nanos(offset_nanos as u64))
    }
}
