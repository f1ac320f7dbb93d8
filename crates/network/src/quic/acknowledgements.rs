//! Delayed acknowledgements of gossip. One then covers several frames, all leave in one wake-up, and none competes
//! with the block or the vote that it confirms. See `journal/follower-cost.md`.

use std::time::{Duration, Instant};

use super::connection::Connection;
use super::sender::Urgency;
use super::{ConnectionId, Transport};

/// A connection measures its delay with one frame in this many `Config::max_deferral`s, which is 1.2 slots.
const DEFERRALS_PER_SAMPLE: u32 = 48;
/// The same while its round trip is `MIN_CONGESTED_DELAY` above the least, so that the relay's timeouts follow the load.
const DEFERRALS_PER_CONGESTED_SAMPLE: u32 = 3;
const MIN_CONGESTED_DELAY: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct DelayedAcknowledgements {
    /// Those that have set `Connection::has_delayed_acknowledgement` since the last flush.
    connections: Vec<ConnectionId>,
    /// `Config::max_deferral` after the first of their packets arrived. A sender allows for that.
    pub deadline: Option<Instant>,
}

impl Connection {
    /// Returns `urgency`, unless a redundant frame is due to measure the connection's delay.
    pub fn select_urgency(
        &mut self,
        urgency: Urgency,
        max_deferral: Duration,
        now: Instant,
    ) -> Urgency {
        let deferral_count = match self.path.round_trip < self.quic.min_rtt() + MIN_CONGESTED_DELAY
        {
            true => DEFERRALS_PER_SAMPLE,
            false => DEFERRALS_PER_CONGESTED_SAMPLE,
        };
        let sampled_at = self.path.sampled_at.max(self.sample_requested_at);
        if urgency != Urgency::Redundant || now < sampled_at + max_deferral * deferral_count {
            return urgency;
        }
        self.sample_requested_at = now;
        Urgency::Urgent
    }
}

impl Transport {
    /// Reports a packet with stream data that arrived at `arrived_at`, and needs no acknowledgement at once.
    pub(super) fn delay_acknowledgement(&mut self, id: ConnectionId, arrived_at: Instant) {
        let Some(connection) = self.queue_events(id) else { return };
        if !std::mem::replace(&mut connection.has_delayed_acknowledgement, true) {
            let DelayedAcknowledgements { connections, deadline } = &mut self.acknowledgements;
            deadline.get_or_insert(arrived_at + self.config.max_deferral);
            if !connections.contains(&id) {
                connections.push(id);
            }
        }
    }

    /// Sends them up to half of their delay early, which usually saves the deadline's own wake-up.
    pub(super) fn flush_acknowledgements(&mut self) {
        let latest_deadline = self.now + self.config.max_deferral / 2;
        if self.acknowledgements.deadline.take_if(|it| *it <= latest_deadline).is_none() {
            return;
        }
        while let Some(id) = self.acknowledgements.connections.pop() {
            let connection = self.connections.get_mut(&id);
            if connection.is_some_and(|it| std::mem::take(&mut it.has_delayed_acknowledgement)) {
                self.touch_connection(id);
            }
        }
    }
}
