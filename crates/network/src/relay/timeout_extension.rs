//! The *timeout extension*, which lengthens every timeout that causes traffic while most peers answer late.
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
    /// Takes each peer's recent round trip above its minimum, and the part of it in the peer's host.
    pub fn set_excess_delays(&mut self, delays: Vec<Duration>, host_delays: Vec<Duration>) {
        // A queue that all peers share is this node's. Those of their own links are a reason to repair.
        let own_link_timeout_extension =
            self.compute_timeout_extension(Vec::from_iter(delays.iter().copied().min()));
        self.shard_timeout_extension =
            self.compute_timeout_extension(host_delays).max(own_link_timeout_extension);
        self.timeout_extension = self.compute_timeout_extension(delays);
        metrics::gauge!("cassowary_relay_slack_seconds").set(self.timeout_extension);
    }

    /// A minority of `delays` has no effect.
    fn compute_timeout_extension(&self, mut delays: Vec<Duration>) -> Duration {
        delays.sort_unstable();
        let median = delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        (median.saturating_sub(TOLERATED_DELAY) * HOP_COUNT).min(self.config.slot_duration / 2)
    }

    /// Returns whether a peer's lateness is evidence against that peer.
    pub(super) fn can_rate_peers(&self) -> bool {
        self.timeout_extension < self.get_heartbeat_interval()
    }
}
