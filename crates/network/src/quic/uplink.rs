//! Finds the rate of this node's uplink from the acknowledgements of all connections, and paces it.
//!
//! Each `Round` gives a lower bound of the rate. The pacer lets `BURST` of data out at once, which
//! makes that bound tight without a separate probe, and the rate rises to it. The rate falls only if
//! every connection saw a queue, since the uplink is all that they share.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::pacer::Pacer;
use super::round::Round;
use super::window::MAX_RANDOM_LOSS;
use crate::limits::WIRE_PACKET_BYTES;

/// In bytes a second. One burst corrects too high a rate, whereas too low a rate would delay it.
const INITIAL_RATE: f64 = 125e6;
const MIN_RATE: f64 = 32e3;
/// The share of the estimate that is used, so that a queue drains.
const UTILIZATION: f64 = 0.99;
/// The queue that the pacer allows at the link, and its least size.
const BURST: Duration = Duration::from_millis(8);
const MIN_BURST_BYTES: usize = 2 * WIRE_PACKET_BYTES;
const ROUND_DURATION: Duration = Duration::from_millis(100);
/// A round lasts until the rate allows this many bytes.
const MIN_ROUND_BYTES: usize = 32 * WIRE_PACKET_BYTES;
/// A round with fewer bytes cannot lower the rate.
const BUSY_ROUND_BYTES: u64 = MIN_ROUND_BYTES as u64 * 3 / 4;
/// Delay without loss lowers the rate to no less than this share of the capacity. A queue that
/// remains is then another flow's, and yielding further would starve this node.
const MIN_CAPACITY_SHARE: f64 = 0.5;
/// One overflow multiplies the capacity by no less than this.
const MAX_CAPACITY_DECREASE: f64 = 0.2;
/// The same for a queue that the round itself has built. A busy host can look like one.
const DELAY_CAPACITY_DECREASE: f64 = 0.9;
/// All such queues together lower it to no less than this share of its peak.
const MIN_PEAK_SHARE: f64 = 0.4;
/// More is not lost in a queue that another flow has filled, even in its slow start.
const MAX_SHARED_QUEUE_LOSS: f64 = 0.7;
/// A round that uses this share of the rate had enough data.
const SATURATION: f64 = 0.6;
/// After this time without a busy round, a rate that was lowered to drain a queue is restored.
const IDLE_DURATION: Duration = Duration::from_secs(3);

pub struct Uplink {
    pub pacer: Pacer,
    /// The highest rate that the link has delivered since it last overflowed.
    peak_capacity: f64,
    /// `peak_capacity`, lowered by the queues that rounds have built.
    capacity: f64,
    /// False while every busy round has found another flow's queue, which hides the capacity. The
    /// connections' windows then compete with that flow by themselves.
    is_capacity_known: bool,
    rounds: VecDeque<Round>,
    /// The bytes of the open round at which `take_witness_request` is next true.
    witness_bytes: u64,
    lowered_at: Instant,
    probed_at: Instant,
    /// The time at which the last busy round was evaluated.
    busy_at: Instant,
}

impl Uplink {
    pub fn new(now: Instant) -> Self {
        Self {
            pacer: Pacer::new(INITIAL_RATE, now),
            peak_capacity: 0.0,
            capacity: 0.0,
            is_capacity_known: false,
            rounds: VecDeque::new(),
            witness_bytes: 0,
            lowered_at: now,
            probed_at: now,
            busy_at: now,
        }
    }

    /// Returns the bytes a second that the link has been seen to deliver and that the pacer allows.
    pub fn get_measured_rate(&self) -> Option<f64> {
        self.is_capacity_known.then(|| self.capacity.min(self.pacer.rate))
    }

    pub fn get_burst(&self) -> Duration {
        BURST.max(self.pacer.get_duration(MIN_BURST_BYTES))
    }

    pub fn get_open_round(&mut self, now: Instant) -> &mut Round {
        if !self.rounds.back().is_some_and(|round| round.is_open(now)) {
            let previous_bytes = self.rounds.back().map_or(0, |round| round.data_bytes);
            self.witness_bytes = previous_bytes.max(BUSY_ROUND_BYTES) * 2 / 3;
            let duration = ROUND_DURATION.max(self.pacer.get_duration(MIN_ROUND_BYTES));
            self.rounds.push_back(Round::new(now, duration));
        }
        let index = self.rounds.len() - 1;
        &mut self.rounds[index]
    }

    pub fn find_round(&mut self, sent_at: Instant) -> Option<&mut Round> {
        self.rounds.iter_mut().rfind(|round| round.started_at <= sent_at)
    }

    /// Returns true at least once in the part of a busy round that `Round::get_common_delay` covers.
    /// A ping to another peer then tells this node's queue from the queues of a few slow receivers.
    pub fn take_witness_request(&mut self) -> bool {
        let round = self.rounds.back().filter(|round| round.data_bytes >= self.witness_bytes);
        round.inspect(|round| self.witness_bytes = 2 * round.data_bytes).is_some()
    }

    /// Evaluates the rounds whose acknowledgements have arrived.
    pub fn update_rate(&mut self, connection_count: usize, now: Instant) {
        while let Some(round) = self.rounds.pop_front_if(|round| round.is_settled(now)) {
            if let Some(bound) = round.compute_rate_bound(connection_count) {
                self.evaluate_round(&round, bound, now);
            }
        }
        if now >= self.busy_at + IDLE_DURATION {
            self.pacer.rate = self.pacer.rate.max(UTILIZATION * self.capacity);
        }
    }

    fn evaluate_round(&mut self, round: &Round, bound: f64, now: Instant) {
        self.capacity = self.capacity.max(bound);
        self.peak_capacity = self.peak_capacity.max(bound);
        let (common_delay, loss) = (round.get_common_delay(), round.get_common_loss());
        let (delay, burst) = (common_delay.unwrap_or_default(), self.get_burst());
        let (has_queue, has_loss) = (delay > burst * 3 / 2, loss > MAX_RANDOM_LOSS);
        let is_busy = round.data_bytes >= BUSY_ROUND_BYTES;
        self.busy_at = if is_busy { now } else { self.busy_at };
        let has_built_queue = round.get_min_delay() <= Some(burst.max(delay / 3));
        self.is_capacity_known |= is_busy && has_built_queue;
        // The bound of a round that ran out of data may be far below the link's rate.
        let is_saturated = round.get_mean_rate() >= self.pacer.rate * SATURATION;
        if round.started_at >= self.lowered_at {
            self.pacer.rate = self.pacer.rate.max(UTILIZATION * bound);
        }
        if is_busy && self.is_capacity_known && (has_queue || has_loss) {
            if loss > MAX_SHARED_QUEUE_LOSS && round.is_loss_widespread() {
                (self.capacity, self.peak_capacity) = (bound, bound);
            } else if has_queue && has_loss && (has_built_queue || loss > MAX_SHARED_QUEUE_LOSS) {
                self.capacity = bound.max(self.capacity * MAX_CAPACITY_DECREASE);
                self.peak_capacity = self.capacity;
            } else if has_queue && has_built_queue {
                let floor = bound.max(self.peak_capacity * MIN_PEAK_SHARE);
                self.capacity = floor.max(self.capacity * DELAY_CAPACITY_DECREASE);
            }
            let share = if is_saturated && has_queue { MIN_CAPACITY_SHARE } else { 1.0 };
            let rate = MIN_RATE.max(UTILIZATION * bound.max(self.capacity * share));
            if rate < self.pacer.rate {
                (self.pacer.rate, self.lowered_at) = (rate, now);
            }
        } else if is_saturated
            && common_delay.or(round.get_min_delay()) < Some(burst / 4)
            && round.started_at >= self.probed_at
        {
            // Without an idle moment there is no burst, and the bound cannot exceed the rate.
            self.pacer.forgive_debt(burst);
            self.probed_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::quic::ConnectionId;
    use crate::quic::feedback::{DelaySample, Outcome};

    #[test]
    fn delays_of_a_busy_host_do_not_lower_the_rate_without_end() {
        let now = Instant::now();
        let (mut uplink, mut round) = (Uplink::new(now), Round::new(now, ROUND_DURATION));
        for index in 0..20 {
            let sent_at = now + Duration::from_millis(index);
            round.record_sent(ConnectionId(index), Duration::ZERO, 5000, sent_at);
            round.record_outcome(Outcome { sent_at, byte_count: 5000, is_lost: false });
            let max_delay = Duration::from_millis(index * 10);
            round.record_sample(DelaySample { sent_at, max_delay });
        }
        uplink.evaluate_round(&round, 10e6, now);
        (0..100).for_each(|_| uplink.evaluate_round(&round, 1e5, now));
        assert!((3e6..5e6).contains(&uplink.get_measured_rate().unwrap()));
    }
}
