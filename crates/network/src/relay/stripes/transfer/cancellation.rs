//! Tells the sources of a stripe which of its shards another source has delivered.
//!
//! Behind a slow link every stripe is late, and gets one source after another. A node cannot tell whether
//! that link is its own. Cancellations make that unnecessary: the sources together send about one copy.

use std::time::Duration;

use cassowary_types::Timestamp;

use super::{ShardSet, Transfer, collect_stripes};
use crate::relay::peers::PeerIndex;
use crate::relay::wire::Frame;

/// Sources that finish this soon after the first request or duplicate have no backlog to cancel.
const FIRST_CANCELLATION_DELAY: Duration = Duration::from_millis(250);
const CANCELLATION_INTERVAL: Duration = Duration::from_millis(40);

impl Transfer {
    /// Call it for each received shard.
    pub(super) fn schedule_cancellations(&mut self, is_duplicate: bool, now: Timestamp) {
        self.redundant_since = self.redundant_since.or(is_duplicate.then_some(now));
        self.has_uncancelled_shards =
            self.redundant_since.is_some_and(|time| now >= time + FIRST_CANCELLATION_DELAY);
    }

    /// Sends the cancellations that are due. Returns when the next ones are.
    pub(super) fn send_cancellations(&mut self, now: Timestamp) -> Option<Timestamp> {
        if !self.has_uncancelled_shards {
            return None;
        }
        if now < self.next_cancellation_at {
            return Some(self.next_cancellation_at);
        }
        (self.has_uncancelled_shards, self.next_cancellation_at) =
            (false, now + CANCELLATION_INTERVAL);
        // Parity can complete the payload while stripes are incomplete.
        let needed = self.find_needed_stripes(0);
        for (peer, exchange) in &mut self.exchanges {
            let pushed = self.progress.get_parent_stripes(*peer);
            let received = collect_stripes(self.layout, exchange.received.ones());
            let stripes @ 1.. = exchange.sent_requests | received | pushed else { continue };
            let is_surplus = |index: &usize| {
                let stripes =
                    if self.missing.contains(*index) { stripes & !needed } else { stripes };
                let bit = 1 << self.layout.get_stripe(*index);
                // A parent sends a requested shard twice.
                stripes & bit != 0
                    && (!exchange.received.contains(*index)
                        || exchange.sent_requests & pushed & bit != 0)
                    && !exchange.sent_cancellations.contains(*index)
            };
            let shards: ShardSet = (0..self.frames.len()).filter(is_surplus).collect();
            if !shards.is_clear() {
                exchange.sent_cancellations.union_with(&shards);
                self.outbox.push((*peer, Frame::CancelShards { id: self.id, shards }.encode()));
            }
        }
        None
    }

    /// Handles a `Frame::CancelShards`. Returns the shards whose queued frames `peer` does not need.
    pub fn handle_cancellation(&mut self, peer: PeerIndex, mut shards: ShardSet) -> ShardSet {
        let exchange = self.exchanges.entry(peer).or_default();
        if shards.is_clear() {
            shards =
                (0..self.frames.len()).filter(|it| !exchange.requested.contains(*it)).collect();
        }
        exchange.cancelled.union_with(&shards);
        shards
    }
}
