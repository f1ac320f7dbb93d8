//! Turns a connection's acknowledgements into measurements for `Uplink` and `Window`.

use std::any::Any;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

use super::hints::{TICK, count_ticks};
use super::uplink::Uplink;
use super::window::Window;
use crate::limits::*;

/// The resolution of the acknowledgement delay that a peer reports.
pub const ACKNOWLEDGEMENT_DELAY_UNIT: Duration = Duration::from_micros(8);
/// The time beyond the round trip after which urgent packets are probed, and after which each probe
/// is repeated. quinn's own timer allows for deferred packets, so it only follows these.
const PROBE_DELAYS: [Duration; 3] =
    [Duration::from_millis(20), Duration::from_millis(10), Duration::from_millis(40)];

/// Bytes that were sent at one instant and have been acknowledged or lost.
#[derive(Clone, Copy, Debug)]
pub struct Outcome {
    pub sent_at: Instant,
    pub byte_count: u64,
    pub is_lost: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct DelaySample {
    pub sent_at: Instant,
    /// The round trip above the connection's minimum, an upper bound of any one queue's delay.
    pub max_delay: Duration,
    /// The part of it on the way to the peer.
    pub outbound_delay: Duration,
}

#[derive(Default)]
struct Callbacks {
    last_sent_number: u64,
    outcomes: Vec<Outcome>,
    acknowledged_count: u32,
    /// The largest acknowledged packet number, and the bytes that remained in flight.
    acknowledgement: Option<(u64, u64)>,
    /// The smoothed round trip before the acknowledgement.
    previous_round_trip: Duration,
}

/// Records quinn's callbacks and never holds back a packet: the scheduler does that, by handing
/// quinn only what it may send at once.
#[derive(Clone, Default)]
pub struct FeedbackController(Arc<Mutex<Callbacks>>);

impl ControllerFactory for FeedbackController {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self::default())
    }
}

impl Controller for FeedbackController {
    fn on_sent(&mut self, _: Instant, _: u64, last_packet_number: u64) {
        self.0.lock().last_sent_number = last_packet_number;
    }

    fn on_ack(&mut self, _: Instant, sent_at: Instant, bytes: u64, _: bool, rtt: &RttEstimator) {
        let mut callbacks = self.0.lock();
        callbacks.acknowledged_count += 1;
        callbacks.previous_round_trip = rtt.get();
        match callbacks.outcomes.last_mut() {
            Some(last) if last.sent_at == sent_at && !last.is_lost => last.byte_count += bytes,
            _ => callbacks.outcomes.push(Outcome { sent_at, byte_count: bytes, is_lost: false }),
        }
    }

    fn on_end_acks(&mut self, _: Instant, in_flight: u64, _: bool, largest: Option<u64>) {
        self.0.lock().acknowledgement = largest.map(|number| (number, in_flight));
    }

    fn on_congestion_event(&mut self, _: Instant, sent_at: Instant, _: bool, byte_count: u64) {
        self.0.lock().outcomes.push(Outcome { sent_at, byte_count, is_lost: true });
    }

    fn on_mtu_update(&mut self, _: u16) {}

    /// A window above 32 bits also turns off quinn's pacer.
    fn window(&self) -> u64 {
        1 << 32
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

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
    /// The `transit_ticks` of a packet that meets no queue.
    min_transit_ticks: Option<u16>,
    acknowledged_at: Instant,
    probed_at: Instant,
    /// Since `acknowledged_at`.
    probe_count: usize,
    pub window: Window,
    pub in_flight_bytes: u64,
    /// The time since which packets have been in flight and none has been acknowledged.
    pub unacknowledged_since: Option<Instant>,
    /// The latest queueing delay, until `Transport::measure_load` takes it.
    pub unreported_delay: Option<Duration>,
}

fn get_controller(quic: &quinn_proto::Connection) -> FeedbackController {
    let controller = quic.congestion_state().clone_box().into_any().downcast();
    *controller.expect("the transport configuration sets the controller")
}

impl Path {
    pub fn new(quic: &quinn_proto::Connection, now: Instant) -> Self {
        Self {
            address: quic.remote_address(),
            controller: get_controller(quic),
            batches: VecDeque::new(),
            round_trip: Duration::ZERO,
            min_transit_ticks: None,
            acknowledged_at: now,
            probed_at: now,
            probe_count: 0,
            window: Window::new(now),
            in_flight_bytes: 0,
            unacknowledged_since: None,
            unreported_delay: None,
        }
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

    /// Returns when the acknowledgement of an urgent packet is overdue.
    pub fn get_probe_deadline(&self) -> Option<Instant> {
        let sent_at = self.batches.front()?.sent_at.max(self.probed_at);
        Some(
            self.acknowledged_at.max(sent_at + self.round_trip)
                + *PROBE_DELAYS.get(self.probe_count)?,
        )
    }

    /// Returns the number of pings after which any acknowledgement shows which packets are lost.
    pub fn start_probe(&mut self, now: Instant) -> u32 {
        (self.probed_at, self.probe_count) = (now, self.probe_count + 1);
        if self.probe_count == 1 { REORDERING_THRESHOLD } else { 1 }
    }

    /// Evaluates the callbacks since the last call. Returns whether a packet was lost.
    /// `transit_ticks` is the last packet's arrival time minus its send time by the peer's clock.
    pub fn process_feedback(
        &mut self,
        quic: &quinn_proto::Connection,
        uplink: &mut Uplink,
        transit_ticks: Option<u16>,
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
        let batch = self.batches.iter().find(|batch| batch.last_number >= number);
        if let Some(&SentBatch { sent_at, .. }) = batch
            .filter(|batch| packet_count > 0 && batch.last_number - number < batch.packet_count)
        {
            // quinn subtracts the peer's acknowledgement delay and exposes only the moving average of
            // the result, with a weight of 1/8. It subtracts nothing if that would undercut the minimum.
            let elapsed = now - sent_at;
            let adjusted = (quic.rtt() * 8).saturating_sub(callbacks.previous_round_trip * 7);
            let max_delay = match adjusted + ACKNOWLEDGEMENT_DELAY_UNIT / 2 < elapsed {
                true => adjusted.saturating_sub(quic.min_rtt()),
                false => Duration::ZERO,
            };
            let inbound_delay = transit_ticks.map_or(Duration::ZERO, |ticks| {
                // No delay is negative or exceeds the round trip's, which also corrects the clocks' drift.
                let excess = ticks.wrapping_sub(self.min_transit_ticks.unwrap_or(ticks)) as i16;
                let delay = max_delay.min(TICK * excess.max(0) as u32);
                self.min_transit_ticks = Some(ticks.wrapping_sub(count_ticks(delay)));
                delay
            });
            let sample =
                DelaySample { sent_at, max_delay, outbound_delay: max_delay - inbound_delay };
            self.round_trip = elapsed.max((self.round_trip * 7 + elapsed) / 8);
            self.unreported_delay = Some(max_delay);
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
