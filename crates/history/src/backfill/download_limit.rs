//! Bounds the requests in flight under a download limit.
//!
//! The transport shares the limit among all responses. Further requests would only delay the others,
//! and each lets its sender fill a stream's window beyond the limit.

use super::limits::{MIN_BYTES_PER_SECOND, MIN_CAPPED_REQUESTS};
use super::load::Loads;

#[derive(Debug)]
pub(super) struct DownloadLimit {
    /// The requests that keep the limit in use if their peers deliver.
    min_request_count: usize,
    max_request_count: usize,
    /// That of the last `LinkLoad`.
    pub is_capped: bool,
}

impl DownloadLimit {
    pub fn new(mbit_s: Option<f64>) -> Self {
        let rate = mbit_s.map_or(usize::MAX, |mbit_s| (mbit_s * 125_000.0) as usize);
        let count = MIN_CAPPED_REQUESTS + rate / MIN_BYTES_PER_SECOND;
        Self { min_request_count: count, max_request_count: count, is_capped: false }
    }

    /// Allows one more request while the limit is not in use, as with silent peers or small items.
    pub fn record_load(&mut self, is_capped: bool, in_flight_count: usize) {
        let count = if is_capped { 0 } else { in_flight_count + 1 };
        (self.is_capped, self.max_request_count) = (is_capped, count.max(self.min_request_count));
    }

    /// Probes may use up the limit with forged bytes, so proven peers always get one request.
    pub fn allows_request(&self, is_probe: bool, loads: &Loads) -> bool {
        loads.total.in_flight_count < self.max_request_count
            || (!is_probe && loads.proven_in_flight_count == 0)
    }
}
