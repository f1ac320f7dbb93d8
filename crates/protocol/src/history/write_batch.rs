//! The verified items that wait for the next write job.
//!
//! A commit takes three fsyncs and a pass over the manifests, which cost more than verifying a chunk's records.
//! The records of a long download therefore wait for further ones. See `journal/joiner-cost.md`.

use std::time::Duration;

use cassowary_history::backfill::Item;
use cassowary_types::Timestamp;
use cassowary_types::p2p::RequestId;

use super::transfer::VerifiedItem;

/// Peers cannot fetch an item while it waits, so the delay shrinks towards the end of a download.
const DELAY_PER_MISSING_ITEM: Duration = Duration::from_micros(500);
const MAX_DELAY: Duration = Duration::from_millis(400);
/// Of the responses whose items wait. Further items keep their requests open, which bounds them.
const MAX_DELAYED_BYTES: usize = 4 * 1024 * 1024;

#[derive(Default)]
pub(super) struct WriteBatch {
    items: Vec<(RequestId, VerifiedItem)>,
    /// Those of `items` whose requests have ended.
    pub delayed_items: Vec<Item>,
    delayed_bytes: usize,
    /// `None` without an item.
    due_time: Option<Timestamp>,
}

impl WriteBatch {
    pub fn get_due_time(&self) -> Option<Timestamp> {
        self.due_time
    }

    /// Makes the batch due at once.
    pub fn cancel_delay(&mut self) {
        self.due_time = self.due_time.and(Some(Timestamp::ZERO));
    }

    pub fn add_item(&mut self, id: RequestId, verified: VerifiedItem) {
        self.items.push((id, verified));
        self.due_time = Some(Timestamp::ZERO);
    }

    /// Like `add_item`, for an `item` that nothing waits for and whose response has `byte_count` bytes. Returns
    /// whether it is among `delayed_items`, in which case the caller ends its request.
    pub fn add_delayed_item(
        &mut self,
        (id, verified): (RequestId, VerifiedItem),
        (item, byte_count): (Item, usize),
        missing_count: u64,
        now: Timestamp,
    ) -> bool {
        if self.delayed_bytes + byte_count > MAX_DELAYED_BYTES {
            self.add_item(id, verified);
            return false;
        }
        let due_time = now + DELAY_PER_MISSING_ITEM.mul_f64(missing_count as f64).min(MAX_DELAY);
        self.due_time = Some(self.due_time.map_or(due_time, |time| time.min(due_time)));
        self.delayed_bytes += byte_count;
        self.delayed_items.push(item);
        self.items.push((id, verified));
        true
    }

    pub fn take_items(&mut self) -> Vec<(RequestId, VerifiedItem)> {
        std::mem::take(self).items
    }
}
