//! The *slack*, which lengthens every timeout that causes traffic while most peers answer late.
//!
//! The relay's timeouts assume that a late peer has failed. When hosts are overloaded, all peers are
//! late, and repairs and replacements would add the load that keeps them so.

use std::time::Duration;

use super::Relay;

/// Links queue for up to this long under ordinary load, and the timeouts allow for it.
const TOLERATED_DELAY: Duration = Duration::from_millis(30);
/// A message meets the excess delay at each of about this many hops.
const HOP_COUNT: u32 = 6;

impl Relay {
    /// Takes each peer's recent round trip above its minimum. A minority has no effect.
    pub fn set_excess_delays(&mut self, mut delays: Vec<Duration>) {
        delays.sort_unstable();
        let median = delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        self.slack =
            (median.saturating_sub(TOLERATED_DELAY) * HOP_COUNT).min(self.config.slot_duration / 2);
        metrics::gauge!("cassowary_relay_slack_seconds").set(self.slack);
    }

    /// Returns whether a peer's lateness is evidence against that peer.
    pub(super) fn can_rate_peers(&self) -> bool {
        self.slack < self.get_heartbeat_interval()
    }
}
