//! What the scheduler knows about one peer: its inventory, throughput and recent failures.

use std::time::Duration;

use cassowary_types::{Backoff, Timestamp};

use super::inventory::Inventory;
use super::limits::{
    BASE_REQUEST_TIMEOUT, DEFAULT_RESPONSE_BYTES, MAX_REQUESTS_PER_PEER, MAX_RESPONSE_BYTES,
    TARGET_LATENCY,
};
use super::probes::ClaimClass;
use crate::MAX_PAYLOAD_RESPONSE_BYTES;

/// What a peer says about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Claims {
    pub items: Inventory,
    /// The items that it has just uploaded. Only those of a peer that is not downloading count.
    pub recent_uploads: Inventory,
    /// It will have more items.
    pub is_downloading: bool,
}

impl Claims {
    /// Returns the items that count towards rarity: those of which a joiner is known to have a copy.
    pub(super) fn get_counted_items(&self) -> &Inventory {
        if self.is_downloading { &self.items } else { &self.recent_uploads }
    }
}

#[derive(Debug)]
pub(super) struct Peer {
    pub connection_time: Timestamp,
    pub claims: Claims,
    pub claim_class: ClaimClass,
    /// `None` while an availability request is in flight.
    pub next_poll_time: Option<Timestamp>,
    /// Responses verified since the peer connected or last timed out.
    pub verified_count: usize,
    /// Moving average of the responses delivered per second.
    pub response_rate: f64,
    pub response_limit: usize,
    pub has_had_request: bool,
    /// A request has ended without a response, so later ones may get more time than their timeout.
    pub has_timed_out: bool,
    pub failure_backoff: Backoff,
    pub busy_backoff: Backoff,
    /// Delays the next `ExtraProbe::Retry`, during which the peer would miss its turn for a pool.
    pub retry_backoff: Backoff,
    /// The total duration of the probes that the peer has refused as busy without losing its turn.
    pub busy_duration: Duration,
    /// The connection or the end of the last failure's pause. Unproven peers take turns in its order.
    pub turn_time: Timestamp,
}

impl Peer {
    pub fn new(now: Timestamp) -> Self {
        Self {
            connection_time: now,
            claims: Claims::default(),
            claim_class: ClaimClass::default(),
            next_poll_time: Some(now),
            verified_count: 0,
            response_rate: 0.0,
            response_limit: DEFAULT_RESPONSE_BYTES,
            has_had_request: false,
            has_timed_out: false,
            failure_backoff: Backoff::default(),
            busy_backoff: Backoff::default(),
            retry_backoff: Backoff::default(),
            busy_duration: Duration::ZERO,
            turn_time: now,
        }
    }

    /// Returns the time before which no request is sent.
    pub fn get_ready_time(&self) -> Timestamp {
        self.turn_time.max(self.busy_backoff.get_retry_time())
    }

    pub fn is_unproven(&self) -> bool {
        self.verified_count == 0
    }

    /// Returns the number of requests that may be in flight or not yet stored. It grows by one for
    /// every two verified responses, so a peer that starts to lie wastes less than it delivered.
    /// A state has so few pieces that the round trips of that growth would dominate its download.
    pub fn get_allowance(&self, is_state_download: bool) -> usize {
        1 + if is_state_download { self.verified_count * 8 } else { self.verified_count / 2 }
    }

    /// Returns the number of requests that may be in flight.
    pub fn get_window_share(&self, is_state_download: bool) -> usize {
        if is_state_download {
            return MAX_REQUESTS_PER_PEER;
        }
        let measured_window = (self.response_rate * TARGET_LATENCY.as_secs_f64()) as usize + 1;
        measured_window.min(MAX_REQUESTS_PER_PEER)
    }

    /// Returns the time between two responses while the peer has requests. It is zero for an unproven peer.
    pub fn get_response_interval(&self) -> Duration {
        let interval = Duration::try_from_secs_f64(self.response_rate.recip()).ok();
        interval.filter(|_| !self.is_unproven()).unwrap_or_default().min(BASE_REQUEST_TIMEOUT)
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
        let max_limit = match limit {
            ..=MAX_PAYLOAD_RESPONSE_BYTES => MAX_PAYLOAD_RESPONSE_BYTES,
            _ => MAX_RESPONSE_BYTES,
        };
        self.response_limit = limit.next_power_of_two().min(max_limit);
    }
}
