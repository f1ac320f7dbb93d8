//! Corrects a slow local clock by the arrival of blocks.
//!
//! A node that imports a block claims that the block's slot has started. The builder follows the earliest
//! claim of all its nodes, so one honest node prevents an early reveal, also while it is down. Nodes that
//! all lie gain nothing, since they can also drop a bid and invent its block.

use std::collections::VecDeque;
use std::time::Duration;

use cassowary_types::Timestamp;

/// The newest blocks whose earliest arrival counts. Each arrival includes a varying delay.
const MAX_SAMPLE_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct NodeClock {
    /// The start of each block's slot, and the monotonic time of its arrival.
    samples: VecDeque<(Timestamp, Duration)>,
    /// The start of the slot of the node's last block on this connection.
    last_slot_start: Option<Timestamp>,
}

impl NodeClock {
    /// Call it for each new connection, since the node can have restarted.
    pub fn forget_last_block(&mut self) {
        self.last_slot_start = None;
    }

    /// A connection's first block is no sample. A node serves genesis and its stored head whatever its clock shows.
    pub fn record_block(&mut self, slot_start: Timestamp, monotonic: Duration) {
        if self.last_slot_start.replace(slot_start).is_some_and(|last| last < slot_start) {
            self.samples.push_front((slot_start, monotonic));
            self.samples.truncate(MAX_SAMPLE_COUNT);
        }
    }

    /// Returns a lower bound of the node's time, from the samples that are at most `max_age` old.
    pub fn estimate_time(&self, monotonic: Duration, max_age: Duration) -> Timestamp {
        let estimates = self.samples.iter().filter_map(|(slot_start, arrival)| {
            let age = monotonic.saturating_sub(*arrival);
            (age <= max_age).then(|| slot_start.saturating_add(age))
        });
        estimates.max().unwrap_or_default()
    }
}
