//! Pauses a backfill while the node catches up, since blocks and payloads for the head share its downlink.

use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::MIN_CATCH_UP_RATE;

/// Live responses cause a pause if they have this share of the highest total rate. With less, the link is not
/// their limit.
const MIN_PEAK_SHARE: f64 = 1.0 / 16.0;
/// A pause lasts this long after such a report. It covers the round trip between two live responses.
const PAUSE_TIME: Duration = Duration::from_millis(400);
/// Peers cause the live responses, so pauses take at most this time and half of the rest.
pub(super) const MAX_PAUSE_CREDIT: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct CatchUpPause {
    /// Of live and history responses together, in bytes a second.
    peak_rate: f64,
    end_time: Timestamp,
    /// When the earlier pauses have taken half of the time.
    balanced_time: Timestamp,
}

impl CatchUpPause {
    /// The rates are in bytes a second.
    pub fn record_rates(&mut self, live_rate: f64, history_rate: f64, now: Timestamp) {
        self.peak_rate = self.peak_rate.max(live_rate + history_rate);
        let is_catching_up = live_rate >= MIN_CATCH_UP_RATE.max(self.peak_rate * MIN_PEAK_SHARE);
        if is_catching_up && self.balanced_time < now + MAX_PAUSE_CREDIT {
            let added_time = (now + PAUSE_TIME).saturating_sub(self.end_time.max(now));
            self.balanced_time = self.balanced_time.max(now) + 2 * added_time;
            self.end_time = now + PAUSE_TIME;
        }
    }

    /// Returns the end of the current pause.
    pub fn get_end_time(&self, now: Timestamp) -> Option<Timestamp> {
        (now < self.end_time).then_some(self.end_time)
    }
}
