//! Long responses and their acknowledgements wake nobody. Both ends read their sockets on a timer instead, which
//! handles the packets of all transfers together. See `journal/joiner-cost.md`.

use std::time::{Duration, Instant};

use super::connection::Connection;
use super::sender::Urgency;

/// A QUIC datagram with which a requester says that it polls. Release 0.6.0 ignores it, and sends none.
pub const POLLING_HINT: [u8; 2] = [0, 1];
/// The time between two polls. It is shorter if more than `BYTES_PER_POLL` arrive, which any socket buffers.
const MAX_INTERVAL: Duration = Duration::from_millis(4);
const MIN_INTERVAL: Duration = Duration::from_micros(500);
const BYTES_PER_POLL: usize = 96 * 1024;
/// On a shorter path, the wait for a poll would be a large part of the round trip.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(10);
/// A requester polls for this time after the last bytes of a response.
pub const RECEIVER_POLL_DURATION: Duration = Duration::from_millis(250);
/// A batch wakes the requester if the previous one is older. The rest of that time is for a lost batch and for queues.
const MAX_BATCH_GAP: Duration = Duration::from_millis(100);

pub struct Poller {
    end_time: Instant,
    /// `None` from the first poll after `end_time`.
    next_time: Option<Instant>,
    interval: Duration,
    /// Of all datagrams since the last poll.
    pub received_bytes: usize,
}

impl Poller {
    pub fn new(now: Instant) -> Self {
        Self { end_time: now, next_time: None, interval: MAX_INTERVAL, received_bytes: 0 }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.next_time
    }

    /// Polls for at least `duration`.
    pub fn extend_polling(&mut self, duration: Duration, now: Instant) {
        self.end_time = self.end_time.max(now + duration);
        if self.next_time.is_none() {
            (self.next_time, self.received_bytes) = (Some(now + self.interval), 0);
        }
    }

    pub fn run_timer(&mut self, now: Instant) {
        if self.next_time.is_some_and(|time| time <= now) {
            let byte_count = std::mem::take(&mut self.received_bytes).max(BYTES_PER_POLL / 2);
            let interval = self.interval.mul_f64(BYTES_PER_POLL as f64 / byte_count as f64);
            self.interval = interval.clamp(MIN_INTERVAL, MAX_INTERVAL);
            self.next_time = (now < self.end_time).then(|| now + self.interval);
        }
    }
}

/// What one connection knows about polling.
#[derive(Default)]
pub struct PeerPolling {
    /// Whether the peer has sent `POLLING_HINT`.
    pub is_supported: bool,
    last_batch_time: Option<Instant>,
    /// Whether a packet since the last sent one has woken this node. Its sender may not be polling.
    pub has_waking_packet: bool,
}

impl Connection {
    /// Returns whether the path is long enough for polling.
    pub fn allows_polling(&self) -> bool {
        self.quic.min_rtt() >= MIN_ROUND_TRIP
    }

    /// Precedes a batch of a long response. If it need not wake the peer, returns for how long this node must poll
    /// for the acknowledgement.
    pub fn start_polled_batch(&mut self, now: Instant) -> Option<Duration> {
        let previous_time = self.polling.last_batch_time.replace(now)?;
        let is_polled = self.polling.is_supported
            && now < previous_time + MAX_BATCH_GAP
            && self.urgency == Urgency::Deferrable
            // The share of a full queue depends on the timing of each acknowledgement.
            && !self.path.window.is_competing()
            // The peer's minimum can be slightly lower.
            && self.quic.min_rtt() >= MIN_ROUND_TRIP + MAX_INTERVAL;
        is_polled.then(|| self.path.round_trip.max(self.quic.min_rtt()) + 4 * MAX_INTERVAL)
    }
}
