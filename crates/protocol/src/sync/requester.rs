//! What statuses and fetches share: request ids, the timeout and the retry delays.

use std::time::Duration;

use cassowary_types::p2p::{NetworkCommand, OutboundRequest, PeerId, RequestId, Service};
use cassowary_types::{Backoff, Timestamp};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::limits::MIN_REQUEST_TIMEOUT;
use crate::import::Context;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);

pub struct Requester {
    slot_duration: Duration,
    request_count: u64,
    random: Xoshiro256PlusPlus,
}

impl Requester {
    pub fn new(slot_duration: Duration, now: Timestamp) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(now.as_nanos() as u64);
        Self { slot_duration, request_count: 0, random }
    }

    pub fn get_slot_duration(&self) -> Duration {
        self.slot_duration
    }

    /// Returns the shortest time after which a request is repeated, to the same peer or another.
    pub fn get_retry_delay(&self) -> Duration {
        (self.slot_duration / 12).max(MIN_RETRY_DELAY)
    }

    pub fn record_failure(&mut self, backoff: &mut Backoff, now: Timestamp) {
        let delay = self.get_retry_delay();
        backoff.record_failure(delay..=delay.max(self.slot_duration), now, &mut self.random);
    }

    pub fn draw_jitter(&mut self, max_value: usize) -> usize {
        self.random.random_range(0..=max_value)
    }

    pub fn sample_peers(
        &mut self,
        peers: impl Iterator<Item = PeerId>,
        count: usize,
    ) -> Vec<PeerId> {
        peers.sample(&mut self.random, count)
    }

    pub fn send_request(
        &mut self,
        peer: PeerId,
        kind: &'static str,
        (service, body, max_response_bytes): (Service, Vec<u8>, usize),
        context: &mut Context,
    ) -> RequestId {
        metrics::counter!("cassowary_sync_requests_total", "kind" => kind).increment(1);
        self.request_count += 1;
        let (id, body) = (RequestId(self.request_count), body.into());
        let timeout = self.slot_duration.max(MIN_REQUEST_TIMEOUT);
        let request = OutboundRequest { id, peer, service, body, max_response_bytes, timeout };
        context.commands.push(NetworkCommand::Request(request));
        id
    }
}
