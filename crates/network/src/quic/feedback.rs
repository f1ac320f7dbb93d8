//! Turns a connection's acknowledgements into measurements for `Uplink` and `Window`.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::controller::{FeedbackController, get_controller};
use super::delay::DelayMeter;
use super::uplink::{TIMEOUT_EXTENSION_FACTOR, Uplink};
use super::window::Window;
use crate::limits::*;

/// The time beyond the round trip after which urgent packets are probed, and after which each probe
/// is repeated. quinn's own timer allows for deferred packets, so it only follows these.
const PROBE_DELAYS: [Duration; 3] =
    [Duration::from_millis(20), Duration::from_millis(10), Duration::from_millis(40)];
/// The timeout extension that the delays of other peers can add for a peer that acknowledges at once.
const MAX_SHARED_TIMEOUT_EXTENSION: Duration = Duration::from_millis(200);
const MIN_SILENCE: Duration = Duration::from_millis(200);

/// A smaller decrease of the least round trip is noise.
const MIN_BASELINE_DECREASE: Duration = Duration::from_millis(4);

/// Urgent packets of one `Transmit`.
struct SentBatch {
    last_number: u64,
    packet_count: u64,
    sent_at: Instant,
    unacknowledged_bytes: u64,
}

/// What one connection knows about its path.
pub struct Path {
    address: SocketAddr,
    controller: FeedbackController,
    /// The first one is neither acknowledged nor known to be lost.
    batches: VecDeque<SentBatch>,
    /// A decaying maximum of the time until an urgent packet is acknowledged.
    pub round_trip: Duration,
    /// The same for the part of that time that is spent in the peer's host.
    pub host_delay: Duration,
    /// When `round_trip` was last sampled.
    pub sampled_at: Instant,
    pub delay_meter: DelayMeter,
    /// The least round trip at the first sample, or at the last `Uplink::record_baseline_decrease`.
    reported_min_round_trip: Option<Duration>,
    largest_acknowledged_number: u64,
    pub sent_packet_count: u64,
    acknowledged_at: Instant,
    probed_at: Instant,
    /// Since `acknowledged_at`.
    probe_count: usize,
    pub window: Window,
    pub in_flight_bytes: u64,
    /// The time since which packets have been in flight and none has been acknowledged.
    pub unacknowledged_since: Option<Instant>,
    /// Until then, the peer may delay the acknowledgement of the redundant frame that began that time.
    pub acknowledgement_due_at: Instant,
    /// The latest queueing delay, until `Transport::measure_load` takes it.
    pub unreported_delay: Option<Duration>,
}

impl Path {
    pub fn new(quic: &quinn_proto::Connection, now: Instant) -> Self {
        Self {
            address: quic.remote_address(),
            controller: get_controller(quic),
            batches: VecDeque::new(),
            round_trip: Duration::ZERO,
            host_delay: Duration::ZERO,
            sampled_at: now,
            delay_meter: DelayMeter::default(),
            reported_min_round_trip: None,
            largest_acknowledged_number: 0,
            sent_packet_count: 0,
            acknowledged_at: now,
            probed_at: now,
            probe_count: 0,
            window: Window::new(now),
            in_flight_bytes: 0,
            unacknowledged_since: None,
            acknowledgement_due_at: now,
            unreported_delay: None,
        }
    }

    /// Returns about the most that quinn stores for sent packets. It keeps those after the largest
    /// acknowledged one, and declares the others lost.
    pub fn count_tracked_bytes(&self) -> usize {
        let packet_count = self.sent_packet_count.saturating_sub(self.largest_acknowledged_number);
        packet_count as usize * TRACKED_PACKET_BYTES
    }

    /// Returns whether acknowledgements are long overdue. Filling the window of a peer that is cut off would
    /// take a slow uplink from the others for seconds.
    pub fn is_silent(&self, now: Instant) -> bool {
        self.unacknowledged_since.is_some_and(|time| {
            now > time.max(self.acknowledgement_due_at) + 2 * self.round_trip + MIN_SILENCE
        })
    }

    /// Reports stream data or a ping, which the peer must acknowledge.
    pub fn expect_acknowledgement(&mut self, byte_count: usize, now: Instant) {
        self.in_flight_bytes += byte_count as u64;
        self.unacknowledged_since.get_or_insert(now);
    }

    pub fn record_sent(&mut self, packet_count: usize, byte_count: usize, sent_at: Instant) {
        if self.batches.len() == MAX_TRACKED_BATCHES {
            self.batches.pop_front();
        }
        let (last_number, packet_count) =
            (self.controller.0.lock().last_sent_number, packet_count as u64);
        let unacknowledged_bytes = byte_count as u64;
        self.batches.push_back(SentBatch {
            last_number,
            packet_count,
            sent_at,
            unacknowledged_bytes,
        });
    }

    /// Returns the further wait for this peer's acknowledgements. Its own delays limit that, since any
    /// peer that causes most of the samples sets the mean in `uplink`.
    pub fn get_acknowledgement_extension(
        &self,
        uplink: &Uplink,
        min_round_trip: Duration,
    ) -> Duration {
        let own_timeout_extension =
            self.round_trip.saturating_sub(min_round_trip) * TIMEOUT_EXTENSION_FACTOR;
        uplink
            .get_acknowledgement_extension()
            .min(MAX_SHARED_TIMEOUT_EXTENSION + own_timeout_extension)
    }

    /// Returns when the acknowledgement of an urgent packet is overdue by `timeout extension`.
    pub fn get_probe_deadline(&self, timeout_extension: Duration) -> Option<Instant> {
        let sent_at = self.batches.front()?.sent_at.max(self.probed_at);
        Some(
            self.acknowledged_at.max(sent_at + self.round_trip)
                + timeout_extension
                + *PROBE_DELAYS.get(self.probe_count)?,
        )
    }

    /// Returns whether the peer has acknowledged a packet after an urgent one that it lacks.
    pub fn has_gap(&self) -> bool {
        self.batches
            .front()
            .is_some_and(|batch| batch.last_number <= self.largest_acknowledged_number)
    }

    /// Returns the number of pings after which any acknowledgement shows which packets are lost.
    pub fn start_probe(&mut self, now: Instant) -> u32 {
        (self.probed_at, self.probe_count) = (now, self.probe_count + 1);
        if self.probe_count == 1 { REORDERING_THRESHOLD } else { 1 }
    }

    /// Evaluates the callbacks since the last call. Returns whether a packet was lost.
    pub fn process_feedback(
        &mut self,
        quic: &quinn_proto::Connection,
        uplink: &mut Uplink,
        now: Instant,
    ) -> bool {
        // quinn replaces the controller when the port of an IPv6 peer changes.
        if std::mem::replace(&mut self.address, quic.remote_address()) != self.address {
            self.controller = get_controller(quic);
        }
        let callbacks = &mut *self.controller.0.lock();
        let acknowledgement = callbacks.acknowledgement.take();
        if acknowledgement.is_none() && callbacks.outcomes.is_empty() {
            return false;
        }
        let has_loss = callbacks.outcomes.iter().any(|outcome| outcome.is_lost);
        let packet_count = std::mem::take(&mut callbacks.acknowledged_count);
        self.in_flight_bytes = acknowledgement.map_or(self.in_flight_bytes, |(_, bytes)| bytes);
        for outcome in callbacks.outcomes.drain(..) {
            if outcome.is_lost {
                // quinn retransmits by itself, so an acknowledgement remains due.
                self.in_flight_bytes =
                    self.in_flight_bytes.saturating_sub(outcome.byte_count).max(1);
                while self.batches.pop_front_if(|it| it.sent_at <= outcome.sent_at).is_some() {}
            } else if let Ok(index) =
                self.batches.binary_search_by_key(&outcome.sent_at, |it| it.sent_at)
            {
                let bytes = &mut self.batches[index].unacknowledged_bytes;
                *bytes = bytes.saturating_sub(outcome.byte_count);
            }
            self.window.record_outcome(outcome);
            uplink
                .find_round(outcome.sent_at)
                .into_iter()
                .for_each(|it| it.record_outcome(outcome));
        }
        if packet_count > 0 || self.in_flight_bytes == 0 {
            self.unacknowledged_since = (self.in_flight_bytes > 0).then_some(now);
            (self.acknowledged_at, self.probe_count) = (now, 0);
        }

        let Some((number, _)) = acknowledgement else { return has_loss };
        self.largest_acknowledged_number = number;
        let batch = self.batches.iter().find(|batch| batch.last_number >= number);
        if let Some(&SentBatch { sent_at, .. }) = batch
            .filter(|batch| packet_count > 0 && batch.last_number - number < batch.packet_count)
            && let Some(sample) = self.delay_meter.measure_delay(sent_at, quic.min_rtt(), now)
        {
            let elapsed = now - sent_at;
            uplink.record_peer_delay(self.delay_meter.peer_delay);
            self.round_trip = elapsed.max((self.round_trip * 7 + elapsed) / 8);
            let host_delay = self.delay_meter.peer_delay;
            self.host_delay = host_delay.max((self.host_delay * 7 + host_delay) / 8);
            self.sampled_at = now;
            self.unreported_delay = Some(sample.max_delay);
            let min_round_trip = self.reported_min_round_trip.get_or_insert(quic.min_rtt());
            if quic.min_rtt() + MIN_BASELINE_DECREASE <= *min_round_trip {
                *min_round_trip = quic.min_rtt();
                uplink.record_baseline_decrease();
            }
            self.window.record_sample(&sample, quic.min_rtt(), now);
            uplink.find_round(sent_at).into_iter().for_each(|round| round.record_sample(sample));
        }
        self.round_trip = self.round_trip.max(quic.min_rtt());
        let is_resolved = |batch: &mut SentBatch| {
            batch.unacknowledged_bytes.min(self.in_flight_bytes) == 0
                || batch.last_number + u64::from(REORDERING_THRESHOLD) <= number
        };
        while self.batches.pop_front_if(is_resolved).is_some() {}
        has_loss
    }
}
