//! The age of the writes that wait for a disk.

use std::collections::VecDeque;

use cassowary_types::Timestamp;

/// The numbers of the writes that are not durable, in increasing order, each with the time at which it was first seen.
#[derive(Debug, Default)]
pub(super) struct WriteBacklog(VecDeque<(u64, Timestamp)>);

impl WriteBacklog {
    /// Takes the writes that wait at `now`: those after `durable_number`, up to `last_number`.
    pub fn update_numbers(&mut self, durable_number: u64, last_number: u64, now: Timestamp) {
        self.0.retain(|(number, _)| (durable_number + 1..=last_number).contains(number));
        if self.0.back().map_or(durable_number, |(number, _)| *number) < last_number {
            self.0.push_back((last_number, now));
        }
    }

    /// Returns since when the oldest write has waited.
    pub fn get_oldest_time(&self) -> Option<Timestamp> {
        self.0.front().map(|(_, time)| *time)
    }
}
