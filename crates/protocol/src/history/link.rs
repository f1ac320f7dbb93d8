//! The download of the one chunk that links the stored history to a distant checkpoint.
//!
//! The state of that checkpoint has one hash for the stored anchor's unfinished period, so only a peer's
//! branch proves the stored slots of that period. The node adopts the checkpoint only once it has the branch, so
//! that no verified slot loses its proof. Every node keeps the records, so any honest peer can end the wait.

use std::time::Duration;

use cassowary_history::VerifiedRecords;
use cassowary_history::backfill::{Inventory, Item, ItemKind};
use cassowary_state::Anchor;
use cassowary_types::Timestamp;

const FIRST_WARNING_DELAY: Duration = Duration::from_secs(10);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct LinkDownload {
    pub anchor: Anchor,
    pub records: Option<Box<VerifiedRecords>>,
    index: u64,
    pub next_warning_at: Timestamp,
}

impl LinkDownload {
    pub fn new(anchor: Anchor, index: u64, now: Timestamp) -> Self {
        Self { anchor, records: None, index, next_warning_at: now + FIRST_WARNING_DELAY }
    }

    pub fn list_missing(&self) -> Inventory {
        let mut missing = Inventory::default();
        missing.insert(Item { kind: ItemKind::Records, index: self.index });
        missing
    }

    pub fn poll_finished(&mut self, now: Timestamp) -> bool {
        if self.records.is_none() && now >= self.next_warning_at {
            self.next_warning_at = now + WARNING_INTERVAL;
            tracing::warn!(index = self.index, "{LINK_WAIT_DESCRIPTION}");
        }
        self.records.is_some()
    }
}

pub const LINK_WAIT_DESCRIPTION: &str = "no peer has delivered the chunk that links the stored history to the \
    checkpoint; add a --peer that has verified its history";
