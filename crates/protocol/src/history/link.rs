//! The download of the one chunk that links the stored history to a distant checkpoint.
//!
//! The state of that checkpoint has one hash for the stored anchor's unfinished period, so only a peer's
//! branch proves the stored slots of that period. The node adopts the checkpoint once it has the branch, so
//! that no verified slot loses its proof. If no peer delivers it, the node goes on and backfill fetches it.

use std::time::Duration;

use cassowary_history::VerifiedRecords;
use cassowary_history::backfill::{Inventory, Item, ItemKind};
use cassowary_state::Anchor;
use cassowary_types::Timestamp;

/// How long the node waits while no peer announces the chunk.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the wait for peers that announce the chunk and do not deliver it.
const TOTAL_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct LinkDownload {
    pub anchor: Anchor,
    pub records: Option<Box<VerifiedRecords>>,
    index: u64,
    start_time: Timestamp,
    /// When a peer was last seen to announce the chunk.
    source_time: Timestamp,
}

impl LinkDownload {
    pub fn new(anchor: Anchor, index: u64, now: Timestamp) -> Self {
        Self { anchor, records: None, index, start_time: now, source_time: now }
    }

    pub fn list_missing(&self) -> Inventory {
        let mut missing = Inventory::default();
        missing.insert(Item { kind: ItemKind::Records, index: self.index });
        missing
    }

    pub fn get_deadline(&self) -> Timestamp {
        (self.source_time + SOURCE_TIMEOUT).min(self.start_time + TOTAL_TIMEOUT)
    }

    pub fn poll_finished(&mut self, has_source: bool, now: Timestamp) -> bool {
        if has_source {
            self.source_time = now;
        }
        self.records.is_some() || now >= self.get_deadline()
    }
}
