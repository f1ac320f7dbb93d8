//! Finds the rate of this node's uplink from the acknowledgements of all connections, and paces it.
//!
//! Each `Round` gives a lower bound of the rate. The pacer lets `BURST` of data out at once, which
//! makes that bound tight without a separate probe, and the rate rises to it. The rate falls only if
//! every connection saw a queue, since the uplink is all that they share. One peer that gets a packet
//! in time therefore outweighs any number that lose or delay theirs.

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
/// Measurements without loss lower the capacity to no less than this share of its peak, since overloaded
/// peers look like a queue.
const MIN_PEAK_SHARE: f64 = 0.4;
/// After a measurement below this share of the peak, the next one needs a survey of all peers.
const MIN_UNSURVEYED_SHARE: f64 = 0.7;
/// A bound that is at most this far below the link's rate is not refuted.
const BOUND_TOLERANCE: f64 = 1.1;
/// More is not lost in a queue that another flow has filled, even in its slow start.
const MAX_SHARED_QUEUE_LOSS: f64 = 0.7;
/// A round that uses this share of the rate had enough data.
const SATURATION: f64 = 0.6;
/// The acknowledgement timeout extension is this multiple of the peers' delay.
pub const TIMEOUT_EXTENSION_FACTOR: u32 = 6;
const MAX_ACKNOWLEDGEMENT_EXTENSION: Duration = Duration::from_secs(3);
const MIN_PEER_DELAY_CAP: Duration = Duration::from_millis(30);
/// After this time without a busy round, a rate that was lowered to drain a queue is restored.
const IDLE_DURATION: Duration = Duration::from_secs(3);
/// A drain test sends at this share of the delivered rate, for at most this time.
const DRAIN_SHARE: f64 = 0.8;
const DRAIN_DURATION: Duration = Duration::from_secs(2);
/// The time from a drain test that has left the queue in place to the next.
const DRAIN_INTERVAL: Duration = Duration::from_secs(20);
/// History pauses for this time, at most once in `PAUSE_INTERVAL`, so that connections see the empty link.
const PAUSE_DURATION: Duration = Duration::from_millis(100);
const PAUSE_INTERVAL: Duration = Duration::from_secs(2);

/// Bulk transfers that get under `MIN_CAPACITY_SHARE` beside a queue either compete with another flow,
/// or the capacity is too high. Only their own queue disappears when they yield.
#[derive(Clone, Copy, PartialEq, Eq)]
enum DrainTest {
    Idle { allowed_at: Instant },
    AwaitingSurvey,
    Running { ends_at: Instant },
}

pub struct Uplink {
    pub pacer: Pacer,
    /// The highest bound since the second-last measurement, and since the last. A *measurement* is a round
    /// that has filled the link by itself. A single one may have met the start of another flow.
    recent_bounds: [f64; 2],
    /// The highest bound since the link last overflowed.
    peak_bound: f64,
    /// It stays below 2 while another flow's queue hides the capacity. The connections' windows then
    /// compete with that flow by themselves.
    measurement_count: usize,
    /// A round since the last measurement has found the link without a queue.
    was_drained: bool,
    drain_test: DrainTest,
    /// The calls of `record_baseline_decrease` since the last pause.
    baseline_decrease_count: usize,
    /// The end of the last pause of `Queue::History`.
    pub paused_until: Instant,
    is_baseline_ping_due: bool,
    rounds: VecDeque<Round>,
    /// The bytes of the open round at which `take_witness_request` is next true.
    witness_bytes: u64,
    /// A moving average of the time that peers take to acknowledge an urgent packet.
    peer_delay: Duration,
    measured_at: Instant,
    lowered_at: Instant,
    is_probe_due: bool,
    probed_at: Instant,
    /// The time at which the last busy round was evaluated.
    busy_at: Instant,
}

impl Uplink {
    pub fn new(now: Instant) -> Self {
        Self {
            pacer: Pacer::new(INITIAL_RATE, now),
            recent_bounds: [0.0; 2],
            peak_bound: 0.0,
            measurement_count: 0,
            was_drained: false,
            drain_test: DrainTest::Idle { allowed_at: now },
            baseline_decrease_count: 0,
            paused_until: now,
            is_baseline_ping_due: false,
            rounds: VecDeque::new(),
            witness_bytes: 0,
            peer_delay: Duration::ZERO,
            measured_at: now,
            lowered_at: now,
            is_probe_due: false,
            probed_at: now,
            busy_at: now,
        }
    }

    /// Returns the usable bytes a second of the link without other flows.
    fn get_capacity(&self) -> Option<f64> {
        let is_measured = self.measurement_count >= self.recent_bounds.len();
        let bound = self.recent_bounds[0].max(self.peak_bound * MIN_PEAK_SHARE);
        is_measured.then(|| MIN_RATE.max(UTILIZATION * bound))
    }

    /// Returns whether the next measurement may set a much lower rate, so that all peers must be witnesses.
    pub fn needs_survey(&self, is_bulk: bool) -> bool {
        match is_bulk {
            true => self.drain_test == DrainTest::AwaitingSurvey,
            false => {
                self.get_capacity().is_none()
                    || self.recent_bounds[1] < self.peak_bound * MIN_UNSURVEYED_SHARE
            }
        }
    }

    /// Returns the bytes a second that the link has been seen to deliver and that the pacer allows.
    pub fn get_measured_rate(&self) -> Option<f64> {
        self.get_capacity().map(|_| self.pacer.rate)
    }

    /// Each sample is capped, so that one peer among many cannot raise the average far.
    pub fn record_peer_delay(&mut self, delay: Duration) {
        self.peer_delay =
            (self.peer_delay * 31 + delay.min(self.peer_delay * 3 + MIN_PEER_DELAY_CAP)) / 32;
    }

    /// Returns the further wait for any acknowledgement. Without it, overloaded hosts would probe each other.
    pub fn get_acknowledgement_extension(&self) -> Duration {
        MAX_ACKNOWLEDGEMENT_EXTENSION.min(self.peer_delay * TIMEOUT_EXTENSION_FACTOR)
    }

    /// Reports that a connection's least round trip has fallen. It included a queue, and may still.
    pub fn record_baseline_decrease(&mut self) {
        self.baseline_decrease_count += 1;
    }

    /// Returns true once after each pause. Only a packet that precedes the history finds the link empty.
    pub fn take_baseline_ping(&mut self, now: Instant) -> bool {
        now >= self.paused_until && std::mem::take(&mut self.is_baseline_ping_due)
    }

    pub fn get_burst(&self) -> Duration {
        BURST.max(self.pacer.get_duration(MIN_BURST_BYTES))
    }

    pub fn get_open_round(&mut self, now: Instant) -> &mut Round {
        if !self.rounds.back().is_some_and(|round| round.is_open(now)) {
            let previous = self.rounds.back().filter(|it| !self.needs_survey(it.is_bulk()));
            let previous_bytes = previous.map_or(0, |round| round.data_bytes);
            self.witness_bytes = previous_bytes.max(BUSY_ROUND_BYTES) * 2 / 3;
            let duration = ROUND_DURATION.max(self.pacer.get_duration(MIN_ROUND_BYTES));
            self.rounds.push_back(Round::new(now, duration));
            if std::mem::take(&mut self.is_probe_due) {
                // Without an idle moment there is no burst, and the bound cannot exceed the rate.
                self.pacer.forgive_debt(self.get_burst());
                self.probed_at = now;
            }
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
        let timeout_extension = self.get_acknowledgement_extension();
        while let Some(round) =
            self.rounds.pop_front_if(|round| round.is_settled(timeout_extension, now))
        {
            self.was_drained |= round.get_min_delay().is_some_and(|it| it <= self.get_burst());
            // A slow link drops all but a few packets of a burst, which are too few to time.
            let mean_bound = || round.is_loss_widespread().then(|| round.get_delivered_rate());
            if let Some(bound) = round.compute_rate_bound(connection_count).or_else(mean_bound) {
                self.evaluate_round(&round, bound, now);
            }
            if round.is_bulk()
                && self.baseline_decrease_count * 2 > connection_count
                && now >= self.paused_until + PAUSE_INTERVAL
            {
                (self.baseline_decrease_count, self.paused_until) = (0, now + PAUSE_DURATION);
                self.is_baseline_ping_due = true;
            }
        }
        if now >= self.busy_at + IDLE_DURATION {
            self.pacer.rate = self.get_capacity().unwrap_or(INITIAL_RATE);
            self.drain_test = DrainTest::Idle { allowed_at: now };
        }
    }

    fn evaluate_round(&mut self, round: &Round, bound: f64, now: Instant) {
        let (common_delay, loss) = (round.get_common_delay(), round.get_common_loss());
        let (delay, burst) = (common_delay.unwrap_or_default(), self.get_burst());
        let tested_rate = MIN_RATE.max(bound) * BOUND_TOLERANCE;
        let (is_refuted, has_survey) =
            (round.refutes_rate(tested_rate), round.has_survey(tested_rate));
        let is_busy = round.data_bytes >= BUSY_ROUND_BYTES;
        let has_queue = delay > burst * 3 / 2 && !is_refuted;
        self.busy_at = if is_busy { now } else { self.busy_at };
        let was_empty = round.get_min_delay() <= Some(burst.max(delay / 3));
        // The bound of a round that ran out of data may be far below the link's rate.
        let is_saturated = round.get_mean_rate() >= self.pacer.rate * SATURATION;
        let was_measured = self.get_capacity().is_some();
        let is_measurement = match self.get_capacity() {
            _ if is_refuted => false,
            Some(_) if self.needs_survey(false) && !has_survey => false,
            // It lasts long enough to meet every phase of another flow, and has windows against overflow.
            Some(_) if round.is_bulk() => false,
            Some(_) if loss > MAX_SHARED_QUEUE_LOSS => has_queue || round.is_loss_widespread(),
            Some(capacity) => was_empty && has_queue && self.pacer.rate > capacity * SATURATION,
            None => was_empty,
        };
        if is_busy && is_measurement && round.started_at >= self.measured_at {
            (self.measurement_count, self.measured_at) = (self.measurement_count + 1, now);
            if was_measured {
                self.recent_bounds = [self.recent_bounds[1], 0.0];
                // Behind another flow's queue, no peer can show that the losses are not the link's.
                let was_drained = std::mem::take(&mut self.was_drained) || was_empty;
                if loss > MAX_RANDOM_LOSS && has_survey && was_drained {
                    self.peak_bound = self.recent_bounds[0];
                }
            }
        }
        self.recent_bounds = self.recent_bounds.map(|peak| peak.max(bound));
        self.peak_bound = self.peak_bound.max(bound);
        let Some(capacity) = self.get_capacity() else { return };
        let min_rate = capacity * MIN_CAPACITY_SHARE;
        match self.drain_test {
            DrainTest::Idle { allowed_at }
                if round.is_bulk() && has_queue && bound < min_rate && now >= allowed_at =>
            {
                self.drain_test = DrainTest::AwaitingSurvey;
            }
            DrainTest::Idle { .. } => {}
            _ if delay <= burst && common_delay.is_some() || is_refuted => {
                self.drain_test = DrainTest::Idle { allowed_at: now };
            }
            DrainTest::AwaitingSurvey if has_queue && round.has_survey(bound * DRAIN_SHARE) => {
                (self.pacer.rate, self.lowered_at) = (MIN_RATE.max(bound * DRAIN_SHARE), now);
                self.drain_test = DrainTest::Running { ends_at: now + DRAIN_DURATION };
            }
            DrainTest::Running { ends_at } if now >= ends_at => {
                self.pacer.rate = min_rate;
                self.drain_test = DrainTest::Idle { allowed_at: now + DRAIN_INTERVAL };
            }
            _ => {}
        }
        if round.started_at >= self.lowered_at
            && !matches!(self.drain_test, DrainTest::Running { .. })
        {
            self.pacer.rate = self.pacer.rate.max(UTILIZATION * bound);
        }
        self.pacer.rate = self.pacer.rate.min(capacity);
        if is_busy && has_queue {
            let rate = MIN_RATE.max(UTILIZATION * bound).max(min_rate);
            if is_saturated && rate < self.pacer.rate {
                (self.pacer.rate, self.lowered_at) = (rate, now);
            }
        } else if is_saturated
            && common_delay.or(round.get_min_delay())
                < Some(burst / 4 + self.pacer.get_duration(WIRE_PACKET_BYTES))
            && round.started_at >= self.probed_at
        {
            self.is_probe_due = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::quic::ConnectionId;
    use crate::quic::controller::Outcome;
    use crate::quic::delay::DelaySample;

    #[test]
    fn delays_of_a_busy_host_do_not_lower_the_rate_without_end() {
        let now = Instant::now();
        let (mut uplink, mut round) = (Uplink::new(now), Round::new(now, ROUND_DURATION));
        for index in 0..20 {
            let sent_at = now + Duration::from_millis(index);
            round.record_sent(ConnectionId(index), Duration::ZERO, 5000, sent_at);
            round.record_outcome(Outcome { sent_at, byte_count: 5000, is_lost: false });
            let max_delay = Duration::from_millis(index * 20);
            round.record_sample(DelaySample { sent_at, max_delay, outbound_delay: max_delay });
            round.record_survey();
        }
        uplink.evaluate_round(&round, 10e6, now);
        (0..100).for_each(|_| uplink.evaluate_round(&round, 1e5, now));
        assert!((3e6..5e6).contains(&uplink.get_measured_rate().unwrap()));
    }
}
