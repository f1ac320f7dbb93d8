//! Recognizes sequential readers, also among the other clients of their address.

use std::collections::VecDeque;
use std::net::IpAddr;

use cassowary_types::Slot;

use super::ReadItem;
use super::limits::{MAX_READ_AHEAD_COUNT, READ_AHEAD_BYTES};

const REMEMBERED_READ_COUNT: usize = 256;
/// A read continues the run of one that is at most this many slots earlier.
const MAX_STEP_SLOTS: Slot = 4;
const MIN_RUN_LENGTH: usize = 3;

#[derive(Default)]
pub(super) struct ReadAhead {
    /// The newest reads, each with the length of the run that it ends.
    reads: VecDeque<(IpAddr, ReadItem, usize)>,
    /// A moving average that rises faster than it falls.
    expected_payload_bytes: usize,
}

impl ReadAhead {
    /// Returns how many of the following items to fetch. Like a congestion window, it grows with each read.
    pub fn record_read(&mut self, client: IpAddr, item: ReadItem) -> usize {
        let earlier_reads = self.reads.iter().filter(|(other_client, other, _)| {
            (*other_client, other.kind) == (client, item.kind)
                && (item.slot.saturating_sub(MAX_STEP_SLOTS)..item.slot).contains(&other.slot)
        });
        let run_length = earlier_reads.map(|(.., length)| *length).max().unwrap_or(0) + 1;
        if self.reads.len() == REMEMBERED_READ_COUNT {
            self.reads.pop_front();
        }
        self.reads.push_back((client, item, run_length));
        let max_count = READ_AHEAD_BYTES / self.expected_payload_bytes.max(1);
        match run_length {
            ..MIN_RUN_LENGTH => 0,
            _ => (2 * run_length).min(max_count.clamp(1, MAX_READ_AHEAD_COUNT)),
        }
    }

    pub fn record_payload(&mut self, byte_count: usize) {
        let average_bytes = (7 * self.expected_payload_bytes + byte_count) / 8;
        self.expected_payload_bytes = average_bytes.max(byte_count / 2);
    }
}
