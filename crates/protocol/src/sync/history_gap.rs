//! Detects that no peer keeps the finalized blocks that follow this node's chain.

use cassowary_history::checkpoint::REFUSAL_TIMEOUT;
use cassowary_types::{Slot, Timestamp};

#[derive(Default)]
pub(super) struct HistoryGap {
    /// The refused start slot, with the time of its first refusal or of the last report.
    refusal: Option<(Slot, Timestamp)>,
}

impl HistoryGap {
    /// Returns true once in each `REFUSAL_TIMEOUT` in which peers refuse the same `start_slot`.
    pub fn record_refusal(&mut self, start_slot: Slot, now: Timestamp) -> bool {
        self.refusal.take_if(|(slot, _)| *slot != start_slot);
        let (_, time) = self.refusal.get_or_insert((start_slot, now));
        let is_due = now >= *time + REFUSAL_TIMEOUT;
        if is_due {
            *time = now;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_refusals_of_one_slot_are_reported() {
        let mut gap = HistoryGap::default();
        let reports = [(7, 0), (7, 29), (7, 30), (7, 59), (8, 60), (8, 90)]
            .map(|(slot, seconds)| gap.record_refusal(slot, Timestamp::from_secs(seconds)));
        assert_eq!(reports, [false, false, true, false, false, true]);
    }
}
