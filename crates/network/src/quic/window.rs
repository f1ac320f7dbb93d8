//! One connection's congestion window for bulk transfers. It protects the rest of the path, chiefly
//! the peer's downlink; `Uplink` protects this node's own link.
//!
//! The window follows the queueing delay, so that random loss and idle time cost nothing. It never
//! falls below what a loss-based TCP would have, so that such a flow cannot displace it.

use std::time::{Duration, Instant};

use super::controller::Outcome;
use super::delay::DelaySample;
use crate::limits::{MAX_CONGESTION_WINDOW_BYTES, MAX_PACKETS_PER_WAKEUP, PACKET_BYTES};

const INITIAL_BYTES: f64 = 128.0 * 1024.0;
const MIN_BYTES: f64 = 4.0 * PACKET_BYTES as f64;
const INITIAL_TCP_BYTES: f64 = 16.0 * PACKET_BYTES as f64;
const TARGET_DELAY: Duration = Duration::from_millis(12);
/// A round that loses more than this share, and more than `MIN_BYTES`, has overflowed a queue.
pub const MAX_RANDOM_LOSS: f64 = 0.1;
const MIN_OVERRUN_BYTES: f64 = 32.0 * 1024.0;
const OVERRUN_DURATION: Duration = Duration::from_secs(3);
/// Losing most bytes of this time is an overrun too. On a short path, no round has `MIN_OVERRUN_BYTES`.
const LOSS_INTERVAL: Duration = Duration::from_millis(200);
/// `Window::get_min_shard_rate` as a multiple of the delivered rate.
const SHARD_RATE_GAIN: f64 = 1.25;
/// Half of Cubic's step, because batches of packets meet a full queue more often than single ones.
const TCP_DECREASE: f64 = 0.85;
/// Beyond this round trip, Cubic outgrows an increase of one packet for each round.
const CUBIC_ROUND_TRIP: Duration = Duration::from_millis(100);
/// The queueing delay that the first increase after a decrease can cause. Further ones double it.
const PROBE_DELAY: Duration = Duration::from_millis(2);
const MAX_PROBE_DELAY: Duration = Duration::from_millis(24);
/// A round that uses less of the window says nothing about it.
const MIN_USED_SHARE: f64 = 0.3;
/// A round that uses less of the window has run out of data.
const MIN_FULL_SHARE: f64 = 0.9;
const MAX_DECREASE: f64 = 0.35;
/// Hosts' scheduling delays dominate shorter round trips.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(1);

/// A `Suspension` ends when the rate falls below this share of its peak.
const MIN_SUSPENDED_RATE_SHARE: f64 = 0.75;
/// The time from the end of a `Suspension` to the next.
const SUSPENSION_INTERVAL: Duration = Duration::from_secs(8);

/// A time in which the window may fall below `Window::tcp_bytes`. If the queue is the connection's own,
/// that leaves its rate unchanged. Beside another flow, the rate falls with the first decrease.
struct Suspension {
    /// In bytes a second.
    peak_rate: f64,
}

/// The measurements of one round trip.
struct Round {
    started_at: Instant,
    acknowledged_bytes: f64,
    lost_bytes: f64,
    /// Of the second half.
    min_delay: Duration,
}

impl Round {
    fn has_overflowed(&self) -> bool {
        self.lost_bytes
            > MIN_BYTES.max((self.acknowledged_bytes + self.lost_bytes) * MAX_RANDOM_LOSS)
    }

    fn new(started_at: Instant) -> Self {
        Self { started_at, acknowledged_bytes: 0.0, lost_bytes: 0.0, min_delay: Duration::MAX }
    }
}

pub struct Window {
    bytes: f64,
    tcp_bytes: f64,
    /// The transfers that share an access link with this one. Together they grow like one TCP flow.
    pub flow_count: usize,
    /// `Uplink` has no witness then, so this window must also keep the queue of the own link short.
    pub is_only_peer: bool,
    suspension: Option<Suspension>,
    next_suspension_at: Instant,
    /// The next increase as a share of `bytes`. 1 is slow start.
    growth: f64,
    decreased_at: Instant,
    overrun_until: Instant,
    round: Round,
    /// The outcomes of the packets of up to `LOSS_INTERVAL`.
    interval: Round,
    /// The bytes a second that were acknowledged of the previous `interval`.
    delivered_rate: f64,
    /// The queueing delay of the last round.
    last_delay: Duration,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes: INITIAL_BYTES,
            tcp_bytes: INITIAL_TCP_BYTES,
            flow_count: 1,
            is_only_peer: false,
            suspension: None,
            next_suspension_at: now,
            growth: 1.0,
            decreased_at: now,
            overrun_until: now,
            round: Round::new(now),
            interval: Round::new(now),
            delivered_rate: 0.0,
            last_delay: Duration::ZERO,
        }
    }

    pub fn get_bytes(&self) -> u64 {
        self.bytes as u64
    }

    /// During a `Suspension`, a batch would be a large part of the queue that the window keeps short.
    pub fn get_max_batch_packets(&self) -> usize {
        if self.suspension.is_some() { 1 } else { MAX_PACKETS_PER_WAKEUP }
    }

    /// Returns whether the path's queue is far above `TARGET_DELAY`, as beside a loss-based flow.
    pub fn is_competing(&self) -> bool {
        self.last_delay > 2 * TARGET_DELAY
    }

    /// Returns the bytes a second that spread the window over a round trip.
    pub fn get_pacing_rate(&self, min_round_trip: Duration) -> f64 {
        let gain = match self.suspension {
            // After a pause, no acknowledgements hold the first window back, and any gain would queue.
            Some(_) => 1.0,
            None if self.growth == 1.0 => 2.0,
            None => 1.15,
        };
        gain * self.bytes / min_round_trip.max(MIN_ROUND_TRIP / 10).as_secs_f64()
    }

    /// Returns the bytes a second that shards may use whatever the window is. Behind a short queue, losses
    /// shrink the window far below the path's rate, and it grows too slowly for a payload's deadline.
    pub fn get_min_shard_rate(&self) -> f64 {
        SHARD_RATE_GAIN * self.delivered_rate
    }

    pub fn record_outcome(&mut self, outcome: Outcome) {
        match outcome.is_lost {
            true if outcome.sent_at < self.decreased_at => {}
            true => self.round.lost_bytes += outcome.byte_count as f64,
            false => self.round.acknowledged_bytes += outcome.byte_count as f64,
        }
        if outcome.sent_at >= self.interval.started_at + LOSS_INTERVAL {
            self.delivered_rate = self.interval.acknowledged_bytes / LOSS_INTERVAL.as_secs_f64();
            self.interval = Round::new(outcome.sent_at);
        }
        let Round { lost_bytes, acknowledged_bytes, .. } = &mut self.interval;
        match outcome.is_lost {
            true => *lost_bytes += outcome.byte_count as f64,
            false => *acknowledged_bytes += outcome.byte_count as f64,
        }
        if outcome.is_lost
            && (*lost_bytes > acknowledged_bytes.max(MIN_OVERRUN_BYTES)
                || self.round.lost_bytes > MIN_OVERRUN_BYTES && self.round.has_overflowed())
        {
            self.overrun_until = self.overrun_until.max(outcome.sent_at + OVERRUN_DURATION);
        }
    }

    /// Reports that shards wait for the window. Without it, their backlog would overrun the path again.
    pub fn extend_overrun(&mut self, now: Instant) {
        self.overrun_until = now + OVERRUN_DURATION;
    }

    /// Returns whether the path has just dropped much of a burst.
    pub fn is_overrun(&self, now: Instant) -> bool {
        now < self.overrun_until
    }

    pub fn record_sample(&mut self, sample: &DelaySample, min_round_trip: Duration, now: Instant) {
        if now >= self.round.started_at + min_round_trip / 2 {
            self.round.min_delay = self.round.min_delay.min(sample.max_delay);
            if sample.sent_at >= self.round.started_at {
                let round = std::mem::replace(&mut self.round, Round::new(now));
                // The round after a decrease still shows the earlier window.
                if round.started_at > self.decreased_at {
                    self.finish_round(&round, min_round_trip.max(MIN_ROUND_TRIP), now);
                }
            }
        }
    }

    fn finish_round(&mut self, round: &Round, round_trip: Duration, now: Instant) {
        self.last_delay = round.min_delay;
        let sent_bytes = round.acknowledged_bytes + round.lost_bytes;
        let is_used = sent_bytes >= self.bytes * MIN_USED_SHARE;
        let has_overflowed = round.has_overflowed();
        if round.lost_bytes > 0.0 {
            self.tcp_bytes = MIN_BYTES.max(self.tcp_bytes * TCP_DECREASE);
        } else if is_used && self.suspension.is_none() {
            let scale = (now - round.started_at).div_duration_f64(CUBIC_ROUND_TRIP).clamp(1.0, 3.0);
            // A share grows with the increase if all flows lose together, and otherwise with its square root.
            // Without a queue, no flow competes for the link.
            let flow_count = if round.min_delay > TARGET_DELAY { self.flow_count } else { 1 };
            let divisor = flow_count.midpoint(flow_count.pow(2));
            self.tcp_bytes += scale.powi(3) / divisor as f64 * PACKET_BYTES as f64;
        }
        let previous_bytes = self.bytes;
        if has_overflowed || (is_used && round.min_delay > TARGET_DELAY) {
            let delay_factor =
                (round_trip + TARGET_DELAY / 2).div_duration_f64(round_trip + round.min_delay);
            let delivered_bytes =
                if has_overflowed { round.acknowledged_bytes } else { self.bytes };
            self.bytes =
                (delivered_bytes * delay_factor).clamp(self.bytes * MAX_DECREASE, self.bytes);
            self.growth = PROBE_DELAY.div_duration_f64(round_trip).min(0.5);
        } else if is_used {
            self.bytes =
                self.bytes.max((self.bytes * (1.0 + self.growth)).min(sent_bytes / MIN_USED_SHARE));
            if round.min_delay < TARGET_DELAY / 4 && self.growth < 1.0 {
                let max_growth = MAX_PROBE_DELAY.div_duration_f64(round_trip).min(0.5);
                self.growth = (2.0 * self.growth).min(max_growth);
            }
        }
        self.tcp_bytes = self.tcp_bytes.min(MAX_CONGESTION_WINDOW_BYTES as f64);
        // A round with a pause between two responses has a low rate without any competing flow.
        let min_share = if self.suspension.is_some() { MIN_FULL_SHARE } else { MIN_USED_SHARE };
        if sent_bytes >= previous_bytes * min_share && round.min_delay > TARGET_DELAY {
            let byte_count = previous_bytes.min(round.acknowledged_bytes);
            let min_duration = round_trip + round.min_delay;
            let durations = [min_duration.max(now - round.started_at), min_duration];
            self.update_suspension(
                durations.map(|it| byte_count / it.as_secs_f64()),
                round.min_delay,
                now,
            );
        }
        let min_bytes = if self.suspension.is_some() { MIN_BYTES } else { self.tcp_bytes };
        self.bytes = self.bytes.clamp(min_bytes, MAX_CONGESTION_WINDOW_BYTES as f64);
        if self.bytes < previous_bytes {
            self.decreased_at = now;
        }
    }

    /// A round has delivered from `rate` to `max_rate` bytes a second, behind a queue of `delay`.
    fn update_suspension(&mut self, [rate, max_rate]: [f64; 2], delay: Duration, now: Instant) {
        match &mut self.suspension {
            Some(Suspension { peak_rate })
                if self.is_only_peer && max_rate >= *peak_rate * MIN_SUSPENDED_RATE_SHARE =>
            {
                *peak_rate = peak_rate.max(rate);
            }
            Some(_) => {
                // The window returns in a burst, which costs the other flow packets too.
                self.tcp_bytes = MIN_BYTES.max(self.tcp_bytes * TCP_DECREASE);
                (self.suspension, self.next_suspension_at) = (None, now + SUSPENSION_INTERVAL);
            }
            None if self.is_only_peer
                // On a slow link, even the smallest window causes a long delay.
                && delay.saturating_sub(2 * TARGET_DELAY).as_secs_f64() * rate > MIN_BYTES
                && self.bytes < self.tcp_bytes
                && now >= self.next_suspension_at =>
            {
                self.suspension = Some(Suspension { peak_rate: rate });
            }
            None => {}
        }
    }
}
