//! Detects forward sync from the rate of finality. It holds several states in memory and needs every core, so the
//! service meanwhile rebuilds no state and archives whole chunks.

use std::time::Duration;

use cassowary_types::{Epoch, Timestamp};

/// Finality of a node that follows the chain does not advance at this multiple of the clock's rate.
const MIN_SYNC_SPEEDUP: u32 = 4;
/// Sync has ended if the next finalization takes this much longer than the last.
const MAX_INTERVAL_GROWTH: Duration = Duration::from_secs(1);
/// The history is a second copy of finality, so it lags at most this long behind the last finalization.
const MAX_ARCHIVE_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct FinalityRate {
    last_change: Option<(Epoch, Timestamp)>,
    sync_end_time: Timestamp,
}

impl FinalityRate {
    pub fn record_epoch(&mut self, epoch: Epoch, epoch_duration: Duration, now: Timestamp) {
        match self.last_change {
            Some((last_epoch, _)) if epoch <= last_epoch => return,
            Some((last_epoch, last_time)) => {
                let interval = now.saturating_sub(last_time);
                let max_interval = epoch_duration / MIN_SYNC_SPEEDUP;
                if interval < max_interval.mul_f64((epoch - last_epoch) as f64) {
                    self.sync_end_time = now + max_interval.min(interval + MAX_INTERVAL_GROWTH);
                }
            }
            None => {}
        }
        self.last_change = Some((epoch, now));
    }

    /// Returns until when the last finalization waits for a further one to share its archiving, if it does.
    pub fn get_archive_time(&self, now: Timestamp) -> Option<Timestamp> {
        let time = self.sync_end_time.min(self.last_change?.1 + MAX_ARCHIVE_DELAY);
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

    #[test]
    fn only_finality_that_outruns_the_clock_counts_as_sync() {
        let (mut rate, epoch_duration) = (FinalityRate::default(), Duration::from_secs(384));
        // A start, sync, an unchanged epoch, the live chain, and the end of a stall of ten epochs.
        let changes = [(100, 0), (102, 3), (103, 4), (103, 5), (104, 388), (114, 4228)];
        let end_times = changes.map(|(epoch, seconds)| {
            let now = Duration::from_secs(seconds);
            rate.record_epoch(epoch, epoch_duration, now);
            rate.get_sync_end_time(now).map(|time| time.as_secs())
        });
        assert_eq!(end_times, [None, Some(7), Some(6), Some(6), None, None]);
    }
}
