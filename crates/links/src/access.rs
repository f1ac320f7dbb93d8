//! One host's access link: its parameters, and the state of its two queues.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};

use crate::Path;

/// The IPv4 and UDP headers, which count against a link's rate with each datagram.
pub const HEADER_BYTES: usize = 28;
/// The largest UDP payload within an MTU of 1,500. A link drops larger datagrams.
pub const MAX_DATAGRAM_BYTES: usize = 1500 - HEADER_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AccessLink {
    /// In Mbit/s, positive. May be infinite.
    pub down_mbit: f64,
    pub up_mbit: f64,
    /// Random loss in each direction. The losses of a path's two links add up.
    pub loss_percent: f64,
    /// A queue drops a datagram that would wait longer than this.
    pub queue_ms: u64,
}

impl AccessLink {
    pub const DATA_CENTRE: Self = Self::new(1000.0, 1000.0, 0.0);
    pub const HOME: Self = Self::new(100.0, 50.0, 0.25);
    /// The minimum that EIP-7870 recommends for an attester.
    pub const SLOW_HOME: Self = Self::new(50.0, 25.0, 0.25);
    /// Every host's link in the SEACAST study.
    pub const UNIFORM: Self = Self::new(100.0, 50.0, 0.0);

    /// A link whose queues hold 50 ms.
    pub const fn new(down_mbit: f64, up_mbit: f64, loss_percent: f64) -> Self {
        Self { down_mbit, up_mbit, loss_percent, queue_ms: 50 }
    }
}

/// The time that `byte_count` bytes take at `rate_mbit`.
pub(crate) fn get_transfer_time(byte_count: u64, rate_mbit: f64) -> Duration {
    Duration::from_nanos((byte_count as f64 * 8000.0 / rate_mbit) as u64)
}

/// What happened to one host's datagrams. Byte counts include headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkCounters {
    /// Datagrams that passed the uplink's queue.
    pub sent_count: u64,
    pub sent_bytes: u64,
    /// Datagrams that passed the downlink's queue.
    pub received_count: u64,
    pub received_bytes: u64,
    /// Sent datagrams that were lost at random.
    pub lost_count: u64,
    pub oversized_count: u64,
    pub uplink_overflow_count: u64,
    pub downlink_overflow_count: u64,
}

/// A first-in, first-out queue in front of a transmitter.
#[derive(Default)]
struct Queue {
    idle_time: Duration,
}

impl Queue {
    /// Returns when the last of `byte_count` bytes has left, or `None` if the queue is full.
    fn push(
        &mut self,
        now: Duration,
        byte_count: u64,
        rate_mbit: f64,
        queue_ms: u64,
    ) -> Option<Duration> {
        let start_time = self.idle_time.max(now);
        (start_time - now <= Duration::from_millis(queue_ms)).then(|| {
            self.idle_time = start_time + get_transfer_time(byte_count, rate_mbit);
            self.idle_time
        })
    }
}

/// The two queues of one host.
pub struct AccessState {
    uplink: Queue,
    downlink: Queue,
    rng: Xoshiro256PlusPlus,
    pub counters: LinkCounters,
}

impl AccessState {
    pub fn new(seed: u64) -> Self {
        Self {
            uplink: Queue::default(),
            downlink: Queue::default(),
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            counters: LinkCounters::default(),
        }
    }

    /// Returns when a datagram of `length` bytes has left `link`, or `None` if it is dropped.
    pub fn pass_uplink(
        &mut self,
        now: Duration,
        length: usize,
        link: &AccessLink,
    ) -> Option<Duration> {
        if length > MAX_DATAGRAM_BYTES {
            self.counters.oversized_count += 1;
            return None;
        }
        let byte_count = (length + HEADER_BYTES) as u64;
        let Some(time) = self.uplink.push(now, byte_count, link.up_mbit, link.queue_ms) else {
            self.counters.uplink_overflow_count += 1;
            return None;
        };
        self.counters.sent_count += 1;
        self.counters.sent_bytes += byte_count;
        Some(time)
    }

    /// Returns when a datagram that enters `path` at `now` leaves it, or `None` if it is lost.
    pub fn pass_path(&mut self, now: Duration, path: Path) -> Option<Duration> {
        let is_lost = self.rng.random::<f64>() * 100.0 < path.loss_percent;
        self.counters.lost_count += u64::from(is_lost);
        (!is_lost).then_some(now + path.delay)
    }

    /// Returns when a datagram of `length` bytes that reaches `link` at `now` is at the host, or
    /// `None` if it is dropped.
    pub fn pass_downlink(
        &mut self,
        now: Duration,
        length: usize,
        link: &AccessLink,
    ) -> Option<Duration> {
        let byte_count = (length + HEADER_BYTES) as u64;
        let Some(time) = self.downlink.push(now, byte_count, link.down_mbit, link.queue_ms) else {
            self.counters.downlink_overflow_count += 1;
            return None;
        };
        self.counters.received_count += 1;
        self.counters.received_bytes += byte_count;
        Some(time)
    }
}
