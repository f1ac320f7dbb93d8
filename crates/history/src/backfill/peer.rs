//! What the scheduler knows about one peer: its inventory, throughput and recent failures.

use std::sync::LazyLock;
use std::time::Duration;

use cassowary_types::{Backoff, Timestamp};

use super::inventory::Inventory;
use super::limits::{
    DEFAULT_RESPONSE_BYTES, MAX_POLL_INTERVAL, MAX_REQUESTS_PER_PEER, MAX_RESPONSE_BYTES,
    MIN_POLL_INTERVAL, TARGET_LATENCY,
};
use super::trials::ClaimClass;

#[derive(Debug)]
pub(super) struct Peer {
    pub inventory: Inventory,
    pub claim_class: ClaimClass,
    /// Whether the peer said that it is downloading, so that it will have more items.
    pub is_downloading: bool,
    /// `None` while an availability request is in flight.
    pub next_poll_time: Option<Timestamp>,
    poll_interval: Duration,
    /// Responses verified since the peer connected or last timed out.
    pub verified_count: usize,
    /// Moving average of the responses delivered per second.
    pub response_rate: f64,
    pub response_limit: usize,
    pub failure_backoff: Backoff,
    pub busy_backoff: Backoff,
    /// No request is sent before this time. Peers on trial take turns in its order.
    pub ready_time: Timestamp,
}

impl Peer {
    pub fn new(now: Timestamp) -> Self {
        Self {
            inventory: Inventory::default(),
            claim_class: ClaimClass::default(),
            is_downloading: false,
            next_poll_time: Some(now),
            poll_interval: MIN_POLL_INTERVAL,
            verified_count: 0,
            response_rate: 0.0,
            response_limit: DEFAULT_RESPONSE_BYTES,
            failure_backoff: Backoff::default(),
            busy_backoff: Backoff::default(),
            ready_time: now,
        }
    }

    /// Returns the items that count towards rarity. A peer that has finished has all of them, but
    /// leaves out those that it has just uploaded, which are not the rarest.
    pub fn get_counted_items(&self) -> &Inventory {
        static NO_ITEMS: LazyLock<Inventory> = LazyLock::new(Inventory::default);
        if self.is_downloading { &self.inventory } else { &NO_ITEMS }
    }

    pub fn is_on_trial(&self) -> bool {
        self.verified_count == 0
    }

    /// Returns the number of requests that may be in flight or not yet stored. It grows by one for
    /// every two verified responses, so a peer that starts to lie wastes less than it delivered.
    pub fn get_allowance(&self) -> usize {
        1 + self.verified_count / 2
    }

    /// Returns the number of requests that may be in flight.
    pub fn get_window(&self) -> usize {
        let measured_window = (self.response_rate * TARGET_LATENCY.as_secs_f64()) as usize + 1;
        measured_window.min(MAX_REQUESTS_PER_PEER)
    }

    /// Records a response that took `latency` while `concurrency` requests were in flight.
    pub fn record_response(&mut self, byte_count: usize, latency: Duration, concurrency: usize) {
        let rate = concurrency as f64 / latency.as_secs_f64().max(0.001);
        let weight = if self.response_rate == 0.0 { 1.0 } else { 0.3 };
        self.response_rate += (rate - self.response_rate) * weight;
        self.busy_backoff.reset();
        self.set_response_limit(byte_count);
    }

    /// Makes the next request accept an item of `byte_count` bytes.
    pub fn set_response_limit(&mut self, byte_count: usize) {
        let limit = byte_count.clamp(DEFAULT_RESPONSE_BYTES, MAX_RESPONSE_BYTES);
        self.response_limit = limit.next_power_of_two().min(MAX_RESPONSE_BYTES);
    }

    pub fn schedule_poll(&mut self, is_changing: bool, now: Timestamp) {
        self.poll_interval = if is_changing {
            MIN_POLL_INTERVAL
        } else {
            (self.poll_interval * 2).min(MAX_POLL_INTERVAL)
        };
        self.next_poll_time = Some(now + self.poll_interval);
    }

    /// Restarts the backoff of availability requests.
    pub fn poll_soon(&mut self, now: Timestamp) {
        self.poll_interval = MIN_POLL_INTERVAL;
        self.next_poll_time = self.next_poll_time.map(|time| time.min(now + MIN_POLL_INTERVAL));
    }
}
