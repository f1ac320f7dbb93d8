//! What a tracker knows about one peer: its rate in verified bytes, and its recent failures.

use std::time::Duration;

use cassowary_types::{Backoff, Timestamp};

use super::limits::*;
use super::request::Request;

/// The weight of a new sample in the moving averages.
const SAMPLE_WEIGHT: f64 = 0.3;

#[derive(Debug, Default)]
pub(super) struct Peer {
    pub connection_time: Timestamp,
    /// Whether it gets offers.
    pub is_source: bool,
    /// Responses verified since the peer connected or last timed out.
    pub verified_count: usize,
    /// Bytes a second. Only verified responses raise it.
    pub rate: f64,
    /// When a transfer last showed `rate` to be a limit of the path, and not of a short response.
    pub measurement_time: Option<Timestamp>,
    pub response_time: Duration,
    mean_response_bytes: f64,
    /// The limit of its responses, if a 0.5.3 peer needs more than the tracker's.
    pub oversized_bytes: usize,
    pub failure_backoff: Backoff,
    pub has_skipped_backoff: bool,
    pub busy_backoff: Backoff,
    /// The time of its last request. Unproven peers take turns in its order.
    pub request_time: Option<Timestamp>,
}

impl Peer {
    pub fn new(now: Timestamp) -> Self {
        Self { connection_time: now, ..Self::default() }
    }

    pub fn is_proven(&self) -> bool {
        self.verified_count > 0
    }

    /// Being the best so far is not enough, or slow peers would delay the first request to others.
    pub fn is_fast(&self, min_delay: Duration) -> bool {
        self.response_time * SPEEDUP_FACTOR <= min_delay || self.rate >= MIN_MEASURED_BYTES as f64
    }

    pub fn is_clearly_faster(&self, rate: f64) -> bool {
        self.is_proven()
            && self.rate >= (rate * CLEAR_SPEEDUP_FACTOR as f64).max(MIN_TRIAL_BYTES as f64)
    }

    pub fn has_failed(&self) -> bool {
        self.failure_backoff.get_failure_count() > 0
    }

    /// Returns the time before which it gets no request.
    pub fn get_ready_time(&self) -> Timestamp {
        let backoff = Some(self.failure_backoff).filter(|_| !self.has_skipped_backoff);
        backoff.unwrap_or_default().get_retry_time().max(self.busy_backoff.get_retry_time())
    }

    pub fn skip_backoff(&mut self) {
        self.has_skipped_backoff = true;
        self.busy_backoff.reset();
    }

    /// Returns the number of requests that may be in flight.
    pub fn get_pipeline_depth(&self) -> usize {
        let count = self.rate * TARGET_LATENCY.as_secs_f64() / self.mean_response_bytes.max(1.0);
        MAX_REQUESTS_PER_PEER.min((count as usize).saturating_add(1))
    }

    /// Returns the time that it needs for `byte_count` bytes, or zero if its rate is unknown or old.
    pub fn estimate_transfer_time(
        &self,
        byte_count: usize,
        min_delay: Duration,
        now: Timestamp,
    ) -> Duration {
        let expiry_time = self.measurement_time.map(|time| time + min_delay * RATE_LIFETIME);
        match expiry_time.filter(|time| now < *time) {
            Some(_) => Duration::from_secs_f64(byte_count as f64 / self.rate.max(1.0)),
            None => Duration::ZERO,
        }
    }

    pub fn record_verified<S>(
        &mut self,
        request: &Request<S>,
        min_delay: Duration,
        now: Timestamp,
    ) {
        let weight = if self.mean_response_bytes == 0.0 { 1.0 } else { SAMPLE_WEIGHT };
        let average = |mean: f64, sample: f64| mean + (sample - mean) * weight;
        let latency = request.latency.unwrap_or_default();
        self.rate = average(self.rate, request.get_peer_rate(now));
        self.mean_response_bytes = average(self.mean_response_bytes, request.received_bytes as f64);
        self.response_time = latency.max((self.response_time + latency) / 2);
        if request.peer_bytes >= MIN_MEASURED_BYTES || latency >= min_delay {
            self.measurement_time = Some(now);
        }
        self.verified_count += 1;
        self.failure_backoff.reset();
        self.busy_backoff.reset();
    }

    /// Makes the peer unproven. Its next verified response replaces the averages.
    pub fn forget_deliveries(&mut self) {
        (self.verified_count, self.rate, self.mean_response_bytes) = (0, 0.0, 0.0);
    }
}
