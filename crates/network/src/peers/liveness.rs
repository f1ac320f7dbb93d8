//! Pings and the idle timeout.
//!
//! Most connections carry nothing for several slots, and a ping costs both ends a wake-up. Only the
//! providers, whose loss delays messages, are therefore pinged at the short interval. A peer that
//! does not answer may be the first sign of a partition, and then every peer is.

use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::PeerId;

use super::{PeerAction, PeerManager};
use crate::limits::LONG_PING_INTERVAL_SLOTS;

pub(super) struct Liveness {
    received_at: Timestamp,
    /// The origin of the short ping interval and of the idle timeout. It advances while the long
    /// interval applies, so that every first ping has the same time for its reply.
    idle_since: Timestamp,
    is_pinged: bool,
    is_provider: bool,
}

impl Liveness {
    pub fn new(now: Timestamp) -> Self {
        Self { received_at: now, idle_since: now, is_pinged: false, is_provider: true }
    }
}

impl PeerManager {
    /// Reports that a byte from `peer` arrived at `time`.
    pub fn record_activity(&mut self, peer: PeerId, time: Timestamp) {
        if let Some(Liveness { received_at, idle_since, is_pinged, .. }) = self.get_liveness(peer) {
            (*received_at, *idle_since) = (time.max(*received_at), time.max(*idle_since));
            *is_pinged = false;
        }
    }

    /// Sets whether this node depends on messages that `peer` pushes. A new peer counts as one.
    pub fn set_provider(&mut self, peer: PeerId, is_provider: bool) {
        if let Some(liveness) = self.get_liveness(peer) {
            liveness.is_provider = is_provider;
        }
    }

    fn get_liveness(&mut self, peer: PeerId) -> Option<&mut Liveness> {
        self.peers.get_mut(&peer).map(|state| &mut state.liveness)
    }

    /// Applies the short interval to every peer, for long enough to ping each idle one.
    pub(super) fn shorten_ping_intervals(&mut self, now: Timestamp) {
        self.short_pings_end_at = now + self.get_idle_timeout();
    }

    /// A provider pushes something in each slot, so a healthy one needs no ping.
    fn get_short_ping_interval(&self) -> Duration {
        (self.get_idle_timeout() / 2).max(self.config.slot_duration * 9 / 8)
    }

    /// Drops dead connections, and pings the peers that are idle or have an outdated record.
    pub(super) fn check_liveness(&mut self, now: Timestamp) {
        if self.peers.values().any(|state| state.liveness.is_pinged) {
            self.shorten_ping_intervals(now);
        }
        let (timeout, short_interval) = (self.get_idle_timeout(), self.get_short_ping_interval());
        let long_interval = self.config.slot_duration * LONG_PING_INTERVAL_SLOTS;
        for peer in self.peers.keys().copied().collect::<Vec<_>>() {
            let Some(state) = self.peers.get_mut(&peer) else { continue };
            let liveness = &mut state.liveness;
            if !liveness.is_provider
                && now >= self.short_pings_end_at
                && now < liveness.received_at + long_interval
            {
                liveness.idle_since = liveness.idle_since.max(now.saturating_sub(short_interval));
            } else {
                let idle_time = now.saturating_sub(liveness.idle_since);
                if idle_time >= timeout {
                    self.lose_peer(peer, true, now);
                    self.actions.push_back(PeerAction::Disconnect(peer));
                    continue;
                }
                liveness.is_pinged = idle_time >= short_interval;
            }
            if std::mem::take(&mut state.is_record_outdated) || liveness.is_pinged {
                let hello = self.create_hello(false, now);
                self.actions.push_back(PeerAction::Exchange { peer, hello });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use cassowary_types::Root;

    use super::*;
    use crate::peers::{Observation, PeerManagerConfig, PeerRecord};

    const PROVIDER: PeerId = PeerId(Root::repeat_byte(1));
    const OTHER_PEER: PeerId = PeerId(Root::repeat_byte(2));

    /// Runs 100 s with 12 s slots. Returns the seconds of the first ping of `OTHER_PEER`, which
    /// never answers, and of its disconnection.
    fn run_ticks(
        mut before_tick: impl FnMut(&mut PeerManager, Timestamp),
    ) -> (Option<u64>, Option<u64>) {
        let mut manager = PeerManager::new(PeerManagerConfig {
            local_peer: PeerId(Root::ZERO),
            advertised_address: None,
            boot_node_count: 0,
            slot_duration: Duration::from_secs(12),
            target_peer_count: 2,
            max_peer_count: 6,
            seed: 1,
        });
        for peer in [PROVIDER, OTHER_PEER] {
            let mut hello = manager.create_hello(false, Timestamp::ZERO);
            hello.record = PeerRecord::new(peer, None);
            let address = SocketAddr::from(([127, 0, 0, 1], 1));
            manager.handle_inbound_hello(peer, address, &hello, Timestamp::ZERO);
        }
        manager.set_provider(OTHER_PEER, false);
        let (mut ping_second, mut disconnect_second) = (None, None);
        for second in 0..100 {
            before_tick(&mut manager, Duration::from_secs(second));
            manager.check_liveness(Duration::from_secs(second));
            while let Some(action) = manager.poll_action() {
                match action {
                    PeerAction::Exchange { peer: OTHER_PEER, .. } => {
                        ping_second = ping_second.or(Some(second));
                    }
                    PeerAction::Disconnect(OTHER_PEER) => disconnect_second = Some(second),
                    _ => {}
                }
            }
        }
        (ping_second, disconnect_second)
    }

    #[test]
    fn idle_peer_is_pinged_after_the_long_interval_while_providers_deliver() {
        let seconds = run_ticks(|manager, now| manager.record_activity(PROVIDER, now));
        assert_eq!(seconds, (Some(48), Some(55)));
    }

    #[test]
    fn provider_that_does_not_answer_starts_pings_of_every_idle_peer() {
        assert_eq!(run_ticks(|_, _| {}), (Some(15), Some(22)));
    }

    #[test]
    fn request_timeout_starts_pings_of_every_idle_peer() {
        let seconds = run_ticks(|manager, now| {
            manager.record_activity(PROVIDER, now);
            if now.as_secs() == 30 {
                manager.record_observation(PROVIDER, Observation::Timeout, now);
            }
        });
        assert_eq!(seconds, (Some(30), Some(37)));
    }

    #[test]
    fn answered_ping_restarts_the_long_interval() {
        let seconds = run_ticks(|manager, now| {
            manager.record_activity(PROVIDER, now);
            if now.as_secs() == 49 {
                manager.record_activity(OTHER_PEER, now);
            }
        });
        assert_eq!(seconds, (Some(48), None));
    }
}
