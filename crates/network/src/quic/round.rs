//! The packets that the uplink sent in one interval, and what their acknowledgements show.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::controller::Outcome;
use super::delay::DelaySample;
use super::events::ConnectionId;
use crate::limits::{PACKET_BYTES, WIRE_PACKET_BYTES};

/// A round is evaluated after this time even if acknowledgements are missing.
const MAX_FEEDBACK_DELAY: Duration = Duration::from_secs(1);
const SETTLING_DELAY: Duration = Duration::from_millis(50);
const MIN_UNWITNESSED_CONNECTIONS: usize = 6;
/// Of every `.0` peers' bounds, the highest counts up to `.1` times the next one.
const BURST_CONFIRMATION: (usize, f64) = (12, 1.3);
/// Bulk transfers have many rounds in which to find a higher rate, and too high a one fills the queue.
const BULK_CONFIRMATION: (usize, f64) = (3, 1.1);
const MAX_BATCHES: usize = 4096;
/// The resolution of a bound's start.
const START_INTERVAL: Duration = Duration::from_millis(1);
/// A bound covers at least these bytes, and allows for this error in its duration.
const MIN_BOUND_BYTES: u64 = 8 * PACKET_BYTES as u64;
const TIMING_ERROR: Duration = Duration::from_micros(500);
/// Shorter batches are mostly acknowledgements, for which no outcome is reported.
const MIN_DATA_BYTES: usize = 200;
/// A link's queue is assumed to hold the larger delay. Below the smaller one, noise hides it.
const PREDICTED_DELAYS: [Duration; 2] = [Duration::from_millis(12), Duration::from_millis(30)];

/// One `Transmit`. No two have the same send time.
struct Batch {
    sent_at: Instant,
    connection: ConnectionId,
    sent_bytes: usize,
    /// With the headers of UDP and IP.
    acknowledged_bytes: u64,
    has_loss: bool,
    /// Of the acknowledgements and deferrable packets after it, which count as delivered.
    trailing_bytes: u64,
    /// With `acknowledged_bytes` at the time of the sample.
    sample: Option<(DelaySample, u64)>,
}

pub struct Round {
    pub started_at: Instant,
    ends_at: Instant,
    /// The time by which every peer should have acknowledged.
    settles_at: Instant,
    batches: Vec<Batch>,
    /// The connections that were pinged to measure this round's queue.
    pub witnesses: Vec<ConnectionId>,
    /// The first batch after each *survey*, which is a ping of all peers.
    survey_indices: Vec<usize>,
    pub data_bytes: u64,
    pub bulk_bytes: u64,
    acknowledged_bytes: u64,
    lost_bytes: u64,
}

impl Round {
    pub fn new(started_at: Instant, duration: Duration) -> Self {
        Self {
            started_at,
            ends_at: started_at + duration,
            settles_at: started_at + duration,
            batches: Vec::new(),
            witnesses: Vec::new(),
            survey_indices: Vec::new(),
            data_bytes: 0,
            bulk_bytes: 0,
            acknowledged_bytes: 0,
            lost_bytes: 0,
        }
    }

    pub fn is_open(&self, now: Instant) -> bool {
        now < self.ends_at && self.batches.len() < MAX_BATCHES
    }

    pub fn record_sent(
        &mut self,
        connection: ConnectionId,
        round_trip: Duration,
        byte_count: usize,
        sent_at: Instant,
    ) {
        self.batches.push(Batch {
            sent_at,
            connection,
            sent_bytes: byte_count,
            acknowledged_bytes: 0,
            has_loss: false,
            trailing_bytes: 0,
            sample: None,
        });
        self.settles_at = self.settles_at.max(sent_at + round_trip + SETTLING_DELAY);
        if byte_count >= MIN_DATA_BYTES {
            self.data_bytes += byte_count as u64;
        }
    }

    pub fn record_untracked_bytes(&mut self, byte_count: usize) {
        if let Some(batch) = self.batches.last_mut() {
            batch.trailing_bytes += byte_count as u64;
        }
    }

    fn find_batch(&mut self, sent_at: Instant) -> Option<&mut Batch> {
        let index = self.batches.binary_search_by_key(&sent_at, |batch| batch.sent_at).ok()?;
        self.batches.get_mut(index)
    }

    pub fn record_outcome(&mut self, Outcome { sent_at, byte_count, is_lost }: Outcome) {
        let Some(batch) = self.find_batch(sent_at) else { return };
        let header_bytes =
            byte_count.div_ceil(PACKET_BYTES as u64) * (WIRE_PACKET_BYTES - PACKET_BYTES) as u64;
        if is_lost {
            batch.has_loss = true;
            self.lost_bytes += byte_count;
        } else {
            batch.acknowledged_bytes += byte_count + header_bytes;
            self.acknowledged_bytes += byte_count;
        }
    }

    pub fn record_sample(&mut self, sample: DelaySample) {
        if let Some(batch) = self.find_batch(sample.sent_at) {
            batch.sample = Some((sample, batch.acknowledged_bytes));
        }
    }

    pub fn is_settled(&self, timeout_extension: Duration, now: Instant) -> bool {
        let is_resolved = |silent_bytes: u64| {
            (self.acknowledged_bytes + self.lost_bytes + silent_bytes) * 100 >= self.data_bytes * 97
        };
        (now >= self.settles_at && (is_resolved(0) || is_resolved(self.count_silent_bytes())))
            || now >= self.ends_at + MAX_FEEDBACK_DELAY + timeout_extension
    }

    /// Returns the bytes for peers that have acknowledged nothing, if the last sample shows no queue. The uplink has
    /// then not dropped them, so those peers are cut off, and waiting for them would only delay an increase.
    fn count_silent_bytes(&self) -> u64 {
        let last_sample = self.batches.iter().rev().find_map(|batch| batch.sample);
        if last_sample.is_none_or(|(sample, _)| sample.outbound_delay >= PREDICTED_DELAYS[0]) {
            return 0;
        }
        let answered = self.batches.iter().filter(|it| it.acknowledged_bytes > 0 || it.has_loss);
        let connections = BTreeSet::from_iter(answered.map(|batch| batch.connection));
        let silent = self.batches.iter().filter(|it| !connections.contains(&it.connection));
        silent.map(|batch| batch.sent_bytes as u64).sum()
    }

    /// In bytes a second.
    pub fn get_mean_rate(&self) -> f64 {
        self.data_bytes as f64 / (self.ends_at - self.started_at).as_secs_f64()
    }

    pub fn get_delivered_rate(&self) -> f64 {
        self.acknowledged_bytes as f64 / (self.ends_at - self.started_at).as_secs_f64()
    }

    /// Yields each batch with the acknowledged bytes before it.
    fn iter_positions(&self) -> impl Iterator<Item = (u64, &Batch)> + Clone {
        self.batches.iter().scan(0, |position, batch| {
            Some((
                std::mem::replace(
                    position,
                    *position + batch.acknowledged_bytes + batch.trailing_bytes,
                ),
                batch,
            ))
        })
    }

    /// Returns a lower bound of the link's rate, in bytes a second.
    ///
    /// A packet has left the link by its send time plus its queueing delay, and so has every
    /// acknowledged packet before it. Slow peers and busy hosts can only lower such a bound. A peer
    /// whose minimum round trip is too high raises it, so other peers must confirm the highest bound.
    pub fn compute_rate_bound(&self, connection_count: usize) -> Option<f64> {
        if self.acknowledged_bytes < MIN_BOUND_BYTES {
            return None;
        }
        let (mut starts, mut bounds) = (Vec::<(Instant, u64)>::new(), BTreeMap::new());
        for (position, batch) in self.iter_positions() {
            if starts.last().is_none_or(|(time, _)| batch.sent_at >= *time + START_INTERVAL) {
                starts.extend((batch.acknowledged_bytes > 0).then_some((batch.sent_at, position)));
            }
            let Some((sample, offset)) = batch.sample else { continue };
            let left_at = batch.sent_at + sample.outbound_delay + TIMING_ERROR;
            for (started_at, start) in &starts {
                let byte_count = position + offset - start;
                if byte_count >= MIN_BOUND_BYTES {
                    // The minimum round trip may include the transmission of a full packet.
                    let rate = (byte_count - WIRE_PACKET_BYTES as u64) as f64
                        / (left_at - *started_at).as_secs_f64();
                    let bound: &mut f64 = bounds.entry(batch.connection).or_default();
                    *bound = bound.max(rate);
                }
            }
        }
        let mut bounds: Vec<_> = bounds.into_values().collect();
        bounds.sort_by(|first, second| second.total_cmp(first));
        let (group_size, max_gain) =
            if self.is_bulk() { BULK_CONFIRMATION } else { BURST_CONFIRMATION };
        let index = bounds.len().div_ceil(group_size).min(connection_count.saturating_sub(1));
        Some(bounds.first()?.min(bounds.get(index)? * max_gain))
    }

    pub fn record_survey(&mut self) {
        self.survey_indices.push(self.batches.len());
    }

    /// Yields each batch with the queueing delay that it would have met on a link of `rate` bytes a
    /// second, if that delay is measurable. Lost bytes count, since they either passed or found the queue full.
    fn iter_predicted_delays(&self, rate: f64) -> impl Iterator<Item = (&Batch, Option<Duration>)> {
        let [min_delay, max_delay] = PREDICTED_DELAYS;
        self.batches.iter().scan(self.started_at, move |idle_at, batch| {
            let delay = *idle_at - batch.sent_at;
            let duration = Duration::from_secs_f64(batch.sent_bytes as f64 / rate);
            *idle_at = batch.sent_at + max_delay.min(delay + duration);
            Some((batch, (delay >= min_delay).then_some(delay)))
        })
    }

    /// Returns whether any peer has received a packet too early for a link of `rate` bytes a second.
    pub fn refutes_rate(&self, rate: f64) -> bool {
        self.iter_predicted_delays(rate).any(|(batch, delay)| {
            batch.sample.zip(delay).is_some_and(|((it, _), delay)| it.outbound_delay < delay / 2)
        })
    }

    /// Returns whether every peer had a packet with which to refute `rate`.
    pub fn has_survey(&self, rate: f64) -> bool {
        let mut delays = self.iter_predicted_delays(rate).enumerate();
        delays.any(|(index, (_, delay))| delay.is_some() && self.survey_indices.contains(&index))
    }

    pub fn is_bulk(&self) -> bool {
        self.bulk_bytes * 2 > self.data_bytes
    }

    pub fn get_min_delay(&self) -> Option<Duration> {
        self.batches.iter().filter_map(|batch| Some(batch.sample?.0.outbound_delay)).min()
    }

    /// Returns the least queueing delay from 40% to 95% of the bytes. By then a burst has built its
    /// queue, and the small packets after a burst are left out. Returns `None` unless a witness and
    /// another connection have measured it, or more connections than are likely to be all slow.
    pub fn get_common_delay(&self) -> Option<Duration> {
        let (position, last) = self.iter_positions().last()?;
        let byte_count = position + last.acknowledged_bytes;
        let range = byte_count * 40 / 100..=byte_count * 95 / 100;
        let delays = self.iter_positions().filter_map(|(position, batch)| {
            let (sample, offset) = batch.sample?;
            range
                .contains(&(position + offset))
                .then_some((sample.outbound_delay, batch.connection))
        });
        let connections: BTreeSet<_> = delays.clone().map(|(_, connection)| connection).collect();
        let has_witness = self.witnesses.iter().any(|witness| connections.contains(witness));
        let min_count = if has_witness { 2 } else { MIN_UNWITNESSED_CONNECTIONS };
        delays.map(|(delay, _)| delay).min().filter(|_| connections.len() >= min_count)
    }

    fn count_connections(&self, filter: fn(&&Batch) -> bool) -> usize {
        let connections = self.batches.iter().filter(filter).map(|batch| batch.connection);
        connections.collect::<BTreeSet<_>>().len()
    }

    /// Returns the share of bytes lost, or 0 if under a third of the connections lost any.
    pub fn get_common_loss(&self) -> f64 {
        match self.count_connections(|it| it.has_loss)
            >= 2.max(self.count_connections(|_| true) / 3)
        {
            true => self.lost_bytes as f64 / (self.acknowledged_bytes + self.lost_bytes) as f64,
            false => 0.0,
        }
    }

    /// Returns whether more connections have lost packets than are likely to be all slow.
    pub fn is_loss_widespread(&self) -> bool {
        self.count_connections(|batch| batch.has_loss) >= MIN_UNWITNESSED_CONNECTIONS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_peer_that_reports_no_delay_cannot_multiply_the_bound() {
        let started_at = Instant::now();
        let mut round = Round::new(started_at, Duration::from_millis(100));
        // Each batch takes 10 ms on a link of 2 MB/s.
        for (index, delay_ms) in (0..).zip([10, 20, 30, 0]) {
            let sent_at = started_at + Duration::from_nanos(index);
            round.record_sent(ConnectionId(index), Duration::ZERO, 20_000, sent_at);
            round.record_outcome(Outcome { sent_at, byte_count: 20_000, is_lost: false });
            let max_delay = Duration::from_millis(delay_ms);
            round.record_sample(DelaySample { sent_at, max_delay, outbound_delay: max_delay });
        }
        assert!(
            (1.9e6..2e6 * BURST_CONFIRMATION.1).contains(&round.compute_rate_bound(4).unwrap())
        );
    }
}
