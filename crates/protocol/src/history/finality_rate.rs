//! Detects forward sync from the rate of finality. It holds several states in memory and needs every core, so the
//! service meanwhile rebuilds no state and archives whole chunks.

use std::time::Duration;

use cassowary_types::{Epoch, Timestamp};

/// Finality of a node that follows the chain does not advance at this multiple of the clock's rate.
const MIN_SYNC_SPEEDUP: u32 = 4;
/// Sync has ended if the next finalization takes this much longer than the last.
const MAX_INTERVAL_GROWTH: Duration = Duration::from_secs(1);
/// It has also ended after this time, so that joiners wait no longer for a node that has caught up.
const MAX_SYNC_TIMEOUT: Duration = Duration::from_secs(3);
/// The history is a second copy of finality, so it lags at most this long behind the last finalization.
const MAX_ARCHIVE_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct FinalityRate {
    /// The finalized one.
    epoch: Option<Epoch>,
    /// `None` until `epoch` has advanced.
    finalization_time: Option<Timestamp>,
    sync_end_time: Timestamp,
}

impl FinalityRate {
    pub fn record_epoch(&mut self, epoch: Epoch, epoch_duration: Duration, now: Timestamp) {
        let last_epoch = *self.epoch.get_or_insert(epoch);
        if epoch <= last_epoch {
            return;
        }
        self.epoch = Some(epoch);
        // A start can precede a finalization by any time, so only the interval between two shows a rate.
        let Some(last_time) = self.finalization_time.replace(now) else { return };
        let (interval, max_interval) =
            (now.saturating_sub(last_time), epoch_duration / MIN_SYNC_SPEEDUP);
        if interval < max_interval.mul_f64((epoch - last_epoch) as f64) {
            let timeout = max_interval.min(interval + MAX_INTERVAL_GROWTH).min(MAX_SYNC_TIMEOUT);
            self.sync_end_time = now + timeout;
        }
    }

    /// Returns until when the last finalization waits for a further one to share its archiving, if it does.
    pub fn get_archive_time(&self, now: Timestamp) -> Option<Timestamp> {
        let time = self.sync_end_time.min(self.finalization_time? + MAX_ARCHIVE_DELAY);
        (now < time).then_some(time)
    }

    /// Returns `None` unless the node is syncing.
    pub fn get_sync_end_time(&self, now: Timestamp) -> Option<Timestamp> {
        (now < self.sync_end_time).then_some(self.sync_end_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the end of sync, in seconds, after each of the finalized epochs at its second.
    fn list_end_times<const N: usize>(changes: [(Epoch, u64); N]) -> [Option<u64>; N] {
        let mut rate = FinalityRate::default();
        changes.map(|(epoch, seconds)| {
            let now = Duration::from_secs(seconds);
            rate.record_epoch(epoch, Duration::from_secs(384), now);
            rate.get_sync_end_time(now).map(|time| time.as_secs())
        })
    }

    #[test]
    fn only_finality_that_outruns_the_clock_counts_as_sync() {
        // A start, sync, an unchanged epoch, the live chain, and the end of a stall of ten epochs.
        let changes = [(100, 0), (102, 3), (103, 4), (103, 5), (104, 388), (114, 4228)];
        assert_eq!(list_end_times(changes), [None, None, Some(6), Some(6), None, None]);
    }

    #[test]
    fn start_before_a_finalization_is_no_sync_and_a_slow_sync_ends_soon() {
        assert_eq!(list_end_times([(100, 0), (101, 18), (102, 402)]), [None; 3]);
        assert_eq!(list_end_times([(100, 0), (101, 2), (102, 90)]), [None, None, Some(93)]);
    }
}
