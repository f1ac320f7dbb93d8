//! Finds the rate of this node's uplink from the acknowledgements of all connections, and paces it.
//!
//! A packet has left the uplink by its send time plus its queueing delay. The bytes sent between any
//! earlier instant and that packet, over the time until it left, are therefore a lower bound of the
//! rate. Slow peers and busy hosts can only lower a bound, so a round's highest bound is the estimate.
//! The pacer lets `BURST` of data out at once, which makes the bound tight without a separate probe.
//!
//! The rate falls only if every connection saw a queue, since the uplink is all that they share.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::ConnectionId;
use super::feedback::Outcome;
use super::pacer::Pacer;
use super::window::MAX_RANDOM_LOSS;
use crate::limits::{MAX_ACKNOWLEDGEMENT_DELAY, WIRE_PACKET_BYTES};

/// In bytes a second. Too high a rate is corrected by one burst, and costs that burst no time.
const INITIAL_RATE: f64 = 125e6;
const MIN_RATE: f64 = 32e3;
/// The share of the estimate that is used, so that a queue drains.
const UTILIZATION: f64 = 0.98;
/// The queue that the pacer allows at the link, and its least size.
const BURST: Duration = Duration::from_millis(8);
const MIN_BURST_BYTES: usize = 4 * WIRE_PACKET_BYTES;
const ROUND_DURATION: Duration = Duration::from_millis(100);
/// A round lasts until the rate allows this many bytes. One with fewer cannot lower the rate.
const MIN_ROUND_BYTES: usize = 32 * WIRE_PACKET_BYTES;
/// A round is evaluated after this time even if acknowledgements are missing.
const MAX_FEEDBACK_DELAY: Duration = Duration::from_secs(1);
const MARK_INTERVAL: Duration = Duration::from_millis(2);
/// A bound covers at least these bytes, and allows for this error in its duration.
const MIN_BOUND_BYTES: u64 = 8 * WIRE_PACKET_BYTES as u64;
const TIMING_ERROR: Duration = Duration::from_micros(500);
const MAX_ROUND_SAMPLES: usize = 256;
/// Shorter transmissions are mostly acknowledgements, for which no outcome is reported.
const MIN_DATA_BYTES: usize = 200;
/// Delay without loss lowers the rate to no less than this share of the capacity. A queue that
/// remains is then another flow's, and yielding further would starve this node.
const MIN_CAPACITY_SHARE: f64 = 0.5;

#[derive(Clone, Copy, Debug)]
pub struct DelaySample {
    pub connection: ConnectionId,
    pub sent_at: Instant,
    /// The bytes that the node had sent, up to and including the packet.
    pub position: u64,
    /// The round trip above the connection's minimum.
    pub queueing_delay: Duration,
}

/// The packets sent in one interval.
struct Round {
    started_at: Instant,
    ends_at: Instant,
    /// The time by which every peer should have acknowledged.
    settles_at: Instant,
    start_position: u64,
    end_position: u64,
    /// The position at which `take_witness_request` is next true.
    witness_position: u64,
    /// Send times, each with the position before it.
    marks: Vec<(Instant, u64)>,
    samples: VecDeque<DelaySample>,
    data_bytes: u64,
    /// Bytes after which more data was left waiting.
    backlogged_bytes: u64,
    acknowledged_bytes: u64,
    lost_bytes: u64,
    /// Each connection with an outcome, and whether it lost a packet.
    connections: Vec<(ConnectionId, bool)>,
    best_bound: f64,
}

impl Round {
    fn count_bytes(&self) -> u64 {
        self.end_position - self.start_position
    }

    fn is_settled(&self, now: Instant) -> bool {
        let is_resolved = (self.acknowledged_bytes + self.lost_bytes) * 100 >= self.data_bytes * 97;
        (is_resolved && now >= self.settles_at) || now >= self.ends_at + MAX_FEEDBACK_DELAY
    }

    /// Returns whether data was waiting from the round's start to its end.
    fn is_saturated(&self) -> bool {
        let last_quarter = self.ends_at - (self.ends_at - self.started_at) / 4;
        self.backlogged_bytes * 2 >= self.count_bytes()
            && self.marks.last().is_some_and(|(sent_at, _)| *sent_at >= last_quarter)
    }

    /// Returns the least queueing delay in the second half, if several connections measured it.
    fn get_common_delay(&self) -> Option<Duration> {
        let middle = self.start_position.midpoint(self.end_position);
        let samples = self.samples.iter().filter(|sample| sample.position >= middle);
        let least = samples.clone().min_by_key(|sample| sample.queueing_delay)?;
        samples.clone().any(|it| it.connection != least.connection).then_some(least.queueing_delay)
    }

    fn get_loss_ratio(&self) -> f64 {
        self.lost_bytes as f64 / (self.acknowledged_bytes + self.lost_bytes).max(1) as f64
    }

    fn has_common_loss(&self) -> bool {
        let lossy_count = self.connections.iter().filter(|(_, has_loss)| *has_loss).count();
        self.get_loss_ratio() > MAX_RANDOM_LOSS && lossy_count >= 2.max(self.connections.len() / 3)
    }
}

pub struct Uplink {
    pacer: Pacer,
    /// The highest rate that the link has delivered since it last overflowed.
    capacity: f64,
    position: u64,
    rounds: VecDeque<Round>,
    lowered_at: Instant,
    probed_at: Instant,
}

impl Uplink {
    pub fn new(now: Instant) -> Self {
        Self {
            pacer: Pacer::new(INITIAL_RATE, now),
            capacity: 0.0,
            position: 0,
            rounds: VecDeque::new(),
            lowered_at: now,
            probed_at: now,
        }
    }

    pub fn get_pacer(&self) -> &Pacer {
        &self.pacer
    }

    /// Returns the bytes a second that the link has been seen to deliver and that the pacer allows.
    pub fn get_measured_rate(&self) -> Option<f64> {
        (self.capacity > 0.0).then(|| self.capacity.min(self.pacer.rate))
    }

    pub fn get_burst(&self) -> Duration {
        BURST.max(self.pacer.get_duration(MIN_BURST_BYTES))
    }

    /// Reports packets with `byte_count` bytes of UDP payload and `wire_bytes` in all, on a
    /// connection with the smoothed `round_trip`. Returns their `DelaySample::position`.
    pub fn record_sent(
        &mut self,
        (byte_count, wire_bytes): (usize, usize),
        round_trip: Duration,
        has_backlog: bool,
        now: Instant,
    ) -> u64 {
        if self.rounds.back().is_none_or(|round| now >= round.ends_at) {
            self.start_round(now);
        }
        let previous_position = self.position;
        self.position += wire_bytes as u64;
        self.pacer.charge_bytes(wire_bytes, now);
        let Some(round) = self.rounds.back_mut() else { return self.position };
        round.end_position = self.position;
        round.backlogged_bytes += if has_backlog { wire_bytes as u64 } else { 0 };
        round.settles_at = round.settles_at.max(now + round_trip + MAX_ACKNOWLEDGEMENT_DELAY * 2);
        if byte_count >= MIN_DATA_BYTES {
            round.data_bytes += byte_count as u64;
            if round.marks.last().is_none_or(|(sent_at, _)| now >= *sent_at + MARK_INTERVAL) {
                round.marks.push((now, previous_position));
            }
        }
        self.position
    }

    fn start_round(&mut self, now: Instant) {
        let ends_at = now + ROUND_DURATION.max(self.pacer.get_duration(MIN_ROUND_BYTES));
        let previous_bytes = self.rounds.back().map_or(0, Round::count_bytes);
        self.rounds.push_back(Round {
            started_at: now,
            ends_at,
            settles_at: ends_at,
            start_position: self.position,
            end_position: self.position,
            witness_position: self.position + previous_bytes.max(MIN_ROUND_BYTES as u64) * 2 / 3,
            marks: Vec::new(),
            samples: VecDeque::new(),
            data_bytes: 0,
            backlogged_bytes: 0,
            acknowledged_bytes: 0,
            lost_bytes: 0,
            connections: Vec::new(),
            best_bound: 0.0,
        });
    }

    /// Returns true at least once in the second half of each busy round. A ping to another peer
    /// then tells this node's queue from the queues of a few slow receivers.
    pub fn take_witness_request(&mut self) -> bool {
        let round = self.rounds.back_mut().filter(|round| self.position >= round.witness_position);
        round.map(|round| round.witness_position = self.position + round.count_bytes()).is_some()
    }

    fn find_round(&mut self, sent_at: Instant) -> Option<&mut Round> {
        self.rounds.iter_mut().find(|round| (round.started_at..round.ends_at).contains(&sent_at))
    }

    pub fn record_outcome(&mut self, connection: ConnectionId, outcome: Outcome) {
        let Some(round) = self.find_round(outcome.sent_at) else { return };
        match outcome.is_lost {
            true => round.lost_bytes += outcome.byte_count,
            false => round.acknowledged_bytes += outcome.byte_count,
        }
        match round.connections.iter_mut().find(|(id, _)| *id == connection) {
            Some((_, has_loss)) => *has_loss |= outcome.is_lost,
            None => round.connections.push((connection, outcome.is_lost)),
        }
    }

    pub fn record_sample(&mut self, sample: DelaySample) {
        let Some(round) = self.find_round(sample.sent_at) else { return };
        let left_at = sample.sent_at + sample.queueing_delay + TIMING_ERROR;
        for (sent_at, position) in &round.marks {
            if position + MIN_BOUND_BYTES > sample.position {
                break;
            }
            let bound = (sample.position - position) as f64 / (left_at - *sent_at).as_secs_f64();
            round.best_bound = round.best_bound.max(bound);
        }
        if round.samples.len() == MAX_ROUND_SAMPLES {
            round.samples.pop_front();
        }
        round.samples.push_back(sample);
    }

    /// Evaluates the rounds whose acknowledgements have arrived.
    pub fn update_rate(&mut self, now: Instant) {
        while let Some(round) = self.rounds.pop_front_if(|round| round.is_settled(now)) {
            if round.best_bound > 0.0 {
                self.evaluate_round(&round, now);
            }
        }
    }

    fn evaluate_round(&mut self, round: &Round, now: Instant) {
        let delivered_rate = round.best_bound * (1.0 - round.get_loss_ratio());
        self.capacity = self.capacity.max(delivered_rate);
        let is_busy = round.count_bytes() >= MIN_ROUND_BYTES as u64 * 3 / 4;
        let (delay, burst) = (round.get_common_delay().unwrap_or_default(), self.get_burst());
        let (has_queue, has_loss) = (delay > burst * 3 / 2, round.has_common_loss());
        if is_busy && (has_queue || has_loss) {
            if has_queue && has_loss {
                self.capacity = delivered_rate.max(self.capacity / 2.0);
            }
            // The bound of a round that ran out of data may be far below the link's rate.
            let share = if round.is_saturated() { MIN_CAPACITY_SHARE } else { 1.0 };
            let rate = MIN_RATE.max(UTILIZATION * delivered_rate.max(self.capacity * share));
            if rate < self.pacer.rate {
                (self.pacer.rate, self.lowered_at) = (rate, now);
            }
        } else if round.started_at >= self.lowered_at {
            self.pacer.rate = self.pacer.rate.max(UTILIZATION * delivered_rate);
            // Without an idle moment there is no burst, and the bound cannot exceed the rate.
            if round.is_saturated() && delay < burst / 2 && round.started_at >= self.probed_at {
                self.pacer.forgive_debt(burst);
                self.probed_at = now;
            }
        }
    }
}
