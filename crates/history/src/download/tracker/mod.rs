//! The open requests of one kind of work, and what their results say about each peer.
//!
//! There is no retry count and no total timeout: a request lasts until the transport ends it, its data
//! has arrived from another peer, or a faster peer needs its slot.

mod assignment;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::memory::PoolLimit;
use cassowary_types::p2p::{LinkLoad, PeerId, RequestId};
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::limits::*;
use super::link::{DownloadLimit, SourceWindow};
use super::peer::Peer;
use super::quota::ProbeQuota;
use super::request::{Failure, Request, TrackerEvent};
use crate::recent_bytes::RecentBytes;

/// Decides which peer is asked first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Unproven peers, as far as their credit allows. Then the peer that will be idle soonest.
    Bulk,
    /// The fastest peer for half of the time. For the other half all peers take *turns*, since the fastest
    /// may be unknown, or may offer other data than the rest without end.
    CatchUp,
    /// The fastest peer, and unproven peers last.
    Interactive,
}

#[derive(Clone, Copy, Debug)]
pub struct TrackerOptions {
    pub urgency: Urgency,
    /// No request to a proven peer is overdue sooner.
    pub min_delay: Duration,
    /// Limit of the requests in flight that are not overdue.
    pub max_active_count: usize,
    /// Limit of all requests in flight, apart from trials. Unproven peers get half of it.
    pub max_request_count: usize,
    /// Limit of a response. See `Failure::TooLarge` for the exception.
    pub max_response_bytes: usize,
    /// Limit of the responses that are in flight or being verified, each counted at its limit.
    pub pool: PoolLimit,
    /// The limit that the transport applies to responses.
    pub download_mbit_s: Option<f64>,
    pub seed: u64,
}

pub struct RequestTracker<S> {
    options: TrackerOptions,
    peers: BTreeMap<PeerId, Peer>,
    /// The owner's ids must increase.
    requests: BTreeMap<RequestId, Request<S>>,
    quota: ProbeQuota,
    window: SourceWindow,
    download_limit: DownloadLimit,
    /// Of all responses, with the unverified bytes.
    total_bytes: usize,
    recent_bytes: RecentBytes,
    /// It raises `max_active_count` and `max_request_count`.
    extra_request_count: usize,
    next_trial_time: Timestamp,
    probe_count: u64,
    /// The request of the running turn, and when the next turn may start.
    turn: (Option<RequestId>, Timestamp),
    random: Xoshiro256PlusPlus,
    events: Vec<TrackerEvent>,
    /// Until this time, `send_requests` has nothing to do.
    deadline: Option<Timestamp>,
}

impl<S> RequestTracker<S> {
    pub fn new(options: TrackerOptions) -> Self {
        Self {
            options,
            peers: BTreeMap::new(),
            requests: BTreeMap::new(),
            quota: ProbeQuota::default(),
            window: SourceWindow::new(options.max_request_count),
            download_limit: DownloadLimit::new(options.download_mbit_s),
            total_bytes: 0,
            recent_bytes: RecentBytes::default(),
            extra_request_count: 0,
            next_trial_time: Timestamp::ZERO,
            probe_count: 0,
            turn: (None, Timestamp::ZERO),
            random: SeedableRng::seed_from_u64(options.seed),
            events: Vec::new(),
            deadline: None,
        }
    }

    /// Gives the connected `peer` offers until one is answered with `Selection::Exhausted`.
    pub fn add_source(&mut self, peer: PeerId, now: Timestamp) {
        let create_peer = || Peer::new(now);
        self.peers.entry(peer).or_insert_with(create_peer).is_source = true;
        self.invalidate_offers();
    }

    /// Ends the requests in flight to `peer`. Responses that have arrived must still be ended.
    pub fn remove_peer(&mut self, peer: PeerId, now: Timestamp) {
        self.peers.remove(&peer);
        while let Some(id) = self.find_request(|it| it.peer == peer && it.is_in_flight()) {
            self.handle_failure(id, Failure::NoResponse, now);
        }
    }

    /// Treats `peer` as proven, since it has delivered verified data elsewhere.
    pub fn mark_proven(&mut self, peer: PeerId) {
        if let Some(state) = self.peers.get_mut(&peer).filter(|state| !state.is_proven()) {
            state.verified_count = 1;
            self.events.push(TrackerEvent::Proven { peer });
            self.invalidate_offers();
        }
    }

    /// Sets the expected response time of a `peer` that has not delivered yet.
    pub fn set_round_trip(&mut self, peer: PeerId, round_trip: Duration) {
        if let Some(state) = self.peers.get_mut(&peer).filter(|state| !state.is_proven()) {
            let max_time = SPEEDUP_FACTOR * self.options.min_delay;
            state.response_time = max_time.min(ROUND_TRIPS_PER_RESPONSE * round_trip);
        }
    }

    /// Allows the responses of a 0.5.3 `peer` to have `byte_count` bytes.
    pub fn allow_oversized_response(&mut self, peer: PeerId, byte_count: usize) {
        let byte_count = byte_count.min(MAX_OVERSIZED_BYTES);
        self.peers.entry(peer).and_modify(|peer| peer.oversized_bytes = byte_count);
    }

    pub fn is_proven(&self, peer: PeerId) -> bool {
        self.peers.get(&peer).is_some_and(Peer::is_proven)
    }

    pub fn iter_proven_peers(&self) -> impl Iterator<Item = PeerId> {
        self.peers.iter().filter(|(_, peer)| peer.is_proven()).map(|(id, _)| *id)
    }

    /// Returns whether `peer` has not failed last time, and is proven or can be probed.
    pub fn is_usable(&self, peer: PeerId) -> bool {
        let is_usable = |it: &Peer| !it.has_failed() && (it.is_proven() || self.quota.has_credit());
        self.peers.get(&peer).is_some_and(is_usable)
    }

    /// Returns whether `peer` has no backoff, and is proven or has no open request.
    pub fn is_available(&self, peer: PeerId, now: Timestamp) -> bool {
        self.get_ready_time(peer) <= now
            && (self.is_proven(peer) || self.find_request(|it| it.peer == peer).is_none())
    }

    /// Returns the time from which `peer` may get its next request.
    pub fn get_ready_time(&self, peer: PeerId) -> Timestamp {
        self.peers.get(&peer).map_or(Timestamp::ZERO, Peer::get_ready_time)
    }

    /// Lets `peer` be asked again at once. Its next request still reserves little.
    pub fn skip_backoff(&mut self, peer: PeerId) {
        self.peers.entry(peer).and_modify(Peer::skip_backoff);
        self.invalidate_offers();
    }

    /// Returns the peer and the subject of the open request `id`.
    pub fn get_request(&self, id: RequestId) -> Option<(PeerId, &S)> {
        self.requests.get(&id).map(|request| (request.peer, &request.subject))
    }

    /// Yields the peer and the subject of each request in flight.
    pub fn iter_in_flight(&mut self) -> impl Iterator<Item = (PeerId, &mut S)> {
        let requests = self.requests.values_mut().filter(|request| request.is_in_flight());
        requests.map(|request| (request.peer, &mut request.subject))
    }

    pub fn iter_subjects(&self) -> impl Iterator<Item = &S> {
        self.requests.values().map(|request| &request.subject)
    }

    /// Returns the time from which no open request is expected to end soon.
    pub fn get_idle_time(&self) -> Timestamp {
        let times = self.requests.values().map(|it| it.send_time + self.options.min_delay);
        times.max().unwrap_or_default()
    }

    /// Returns the number of requests in flight and the bytes reserved for all open requests.
    pub fn get_load(&self) -> (usize, usize) {
        let requests = self.requests.values();
        let in_flight_count = requests.clone().filter(|request| request.is_in_flight()).count();
        (in_flight_count, requests.map(|request| request.reserved_bytes).sum())
    }

    /// Returns the bytes a second of all responses.
    pub fn get_recent_rate(&self, now: Timestamp) -> f64 {
        self.recent_bytes.get_rate(now)
    }

    /// Returns the number of peers that may have requests in flight.
    pub fn get_window_size(&self) -> usize {
        self.window.get_size()
    }

    /// Allows one further request for each `BYTES_PER_SECOND_PER_REQUEST` of the recent rate, so that the round trip
    /// does not limit a long download. Without a backlog, further requests would only duplicate the last pieces.
    pub fn scale_requests_to_rate(&mut self, has_backlog: impl FnOnce() -> bool, now: Timestamp) {
        let count = (self.recent_bytes.get_rate(now) / BYTES_PER_SECOND_PER_REQUEST) as usize;
        let is_scaled = count > 0 && has_backlog();
        self.extra_request_count = if is_scaled { count.min(MAX_EXTRA_REQUESTS) } else { 0 };
    }

    /// Forgets what an ended download has shown about the link.
    pub fn reset_window(&mut self) {
        self.window = SourceWindow::new(self.options.max_request_count);
    }

    /// Makes the next `send_requests` repeat its offers. Call it when there may be more to request.
    pub fn invalidate_offers(&mut self) {
        self.deadline = Some(Timestamp::ZERO);
    }

    /// Returns the time at which `send_requests` must be called again at the latest.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.deadline
    }

    pub fn take_events(&mut self) -> Vec<TrackerEvent> {
        std::mem::take(&mut self.events)
    }

    /// Makes every timer due. Call it after the clock has jumped.
    pub fn reset_timers(&mut self, now: Timestamp) {
        for peer in self.peers.values_mut() {
            peer.skip_backoff();
            peer.measurement_time = None;
        }
        for request in self.requests.values_mut() {
            request.send_time = now;
            request.first_progress_time = request.first_progress_time.and(Some(now));
        }
        (self.quota, self.turn, self.next_trial_time, self.recent_bytes) = Default::default();
        self.invalidate_offers();
    }

    pub fn handle_link_load(&mut self, load: LinkLoad, now: Timestamp) {
        if self.requests.is_empty() {
            return;
        }
        self.download_limit.record_load(load.is_download_capped, self.get_load().0);
        if let Some(delay) = load.queueing_delay {
            let sources = self.list_window_sources(now);
            let has_fast_source =
                sources.first().is_some_and(|id| self.peers[id].rate >= FAST_BYTES_PER_SECOND);
            self.window.record_delay(delay, sources.len(), has_fast_source, now);
        }
        self.invalidate_offers();
    }

    /// Returns the peers with a recent request in flight, the fastest first. Silent peers must not occupy
    /// a small window.
    fn list_window_sources(&self, now: Timestamp) -> Vec<PeerId> {
        let lifetime = self.options.min_delay * WINDOW_LIFETIME;
        let is_recent = |it: &&Request<S>| it.is_in_flight() && now < it.send_time + lifetime;
        let mut sources =
            Vec::from_iter(self.requests.values().filter(is_recent).map(|it| it.peer));
        sources.sort_unstable();
        sources.dedup();
        sources.retain(|id| self.peers.contains_key(id));
        sources.sort_by_cached_key(|id| std::cmp::Reverse(self.peers[id].rate as u64));
        sources
    }

    /// Records the unverified `received_bytes` of an incomplete response.
    pub fn handle_progress(&mut self, id: RequestId, received_bytes: usize, now: Timestamp) {
        let Some(request) = self.requests.get_mut(&id).filter(|it| it.is_in_flight()) else {
            return;
        };
        let (peer, new_bytes) =
            (request.peer, received_bytes.saturating_sub(request.received_bytes));
        request.received_bytes += new_bytes;
        self.total_bytes += new_bytes;
        self.recent_bytes.add_bytes(new_bytes, now);
        let requests = self.requests.iter_mut();
        for (other_id, other) in requests.filter(|(_, it)| it.peer == peer && it.is_in_flight()) {
            other.peer_bytes += new_bytes;
            if *other_id >= id && new_bytes > 0 {
                if other.progress_bytes == 0 && (other.trial.is_some() || other.is_early_copy) {
                    self.deadline = Some(Timestamp::ZERO);
                }
                other.progress_bytes += new_bytes;
                other.first_progress_time.get_or_insert(now);
            }
        }
    }

    /// Records that the response to `id` has arrived, and returns its subject if the request is open.
    /// Its subject stays reserved, and `held_bytes` of the pool, until the owner ends the request.
    pub fn handle_response(
        &mut self,
        id: RequestId,
        [received_bytes, held_bytes]: [usize; 2],
        now: Timestamp,
    ) -> Option<&S> {
        self.handle_progress(id, received_bytes, now);
        self.end_turn(id, self.requests.get(&id)?.send_time, now);
        let request = self.requests.get_mut(&id)?;
        request.latency = Some(now.saturating_sub(request.send_time));
        (request.reserved_bytes, request.trial) = (held_bytes, None);
        self.window.record_response(received_bytes, now);
        self.deadline = Some(Timestamp::ZERO);
        Some(&request.subject)
    }

    /// Ends a request whose response is verified.
    pub fn handle_verified(&mut self, id: RequestId, now: Timestamp) -> Option<S> {
        let request = self.end_request(id, 0.0, now)?;
        self.quota.record_verified_response(now);
        if let Some(peer) = self.peers.get_mut(&request.peer) {
            if !peer.is_proven() {
                self.events.push(TrackerEvent::Proven { peer: request.peer });
            }
            peer.record_verified(&request, self.options.min_delay, now);
        }
        Some(request.subject)
    }

    pub fn handle_failure(&mut self, id: RequestId, failure: Failure, now: Timestamp) -> Option<S> {
        let has_bytes = self.requests.get(&id)?.received_bytes > 0;
        let cost = match failure {
            Failure::NoResponse if !has_bytes => SILENT_PROBE_COST,
            Failure::NoResponse | Failure::Invalid => 1.0,
            _ => 0.0,
        };
        let request = self.end_request(id, cost, now)?;
        let min_delay = self.options.min_delay;
        let Some(peer) = self.peers.get_mut(&request.peer) else { return Some(request.subject) };
        match failure {
            Failure::Obsolete => {}
            Failure::Invalid => self.remove_peer(request.peer, now),
            Failure::Busy => {
                peer.rate /= 2.0;
                let delays = min_delay / MIN_BACKOFF_DIVISOR..=min_delay;
                peer.busy_backoff.record_failure(delays, now, &mut self.random);
            }
            Failure::TooLarge { byte_count }
                if (request.reserved_bytes + 1..=MAX_OVERSIZED_BYTES).contains(&byte_count) =>
            {
                peer.oversized_bytes = byte_count.next_power_of_two().min(MAX_OVERSIZED_BYTES);
            }
            Failure::Unavailable | Failure::TooLarge { .. } | Failure::NoResponse => {
                if failure == Failure::NoResponse {
                    peer.forget_deliveries();
                }
                self.record_peer_failure(request.peer, now);
            }
        }
        Some(request.subject)
    }

    fn record_peer_failure(&mut self, id: PeerId, now: Timestamp) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let min_delay = self.options.min_delay;
        let delays = min_delay / MIN_BACKOFF_DIVISOR..=min_delay * MAX_BACKOFF;
        peer.failure_backoff.record_failure(delays, now, &mut self.random);
        peer.has_skipped_backoff = false;
        let failure_count = peer.failure_backoff.get_failure_count();
        self.events.push(TrackerEvent::Failed { peer: id, failure_count });
    }

    /// Cancels the requests in flight whose data is no longer needed. A new, silent one costs nothing yet and
    /// can measure its peer, so it is left to a later call.
    pub fn cancel_requests(&mut self, is_obsolete: impl Fn(&S) -> bool, now: Timestamp) {
        let min_delay = self.options.min_delay;
        let is_costly = |it: &Request<S>| {
            it.is_receiving() || (it.is_in_flight() && now >= it.send_time + min_delay)
        };
        while let Some(id) = self.find_request(|it| is_costly(it) && is_obsolete(&it.subject)) {
            self.cancel_request(id, now);
        }
    }

    /// A request that has had its time shows an upper bound of its peer's rate. A silent one has failed.
    fn cancel_request(&mut self, id: RequestId, now: Timestamp) {
        let Some(request) = self.requests.get(&id).filter(|it| it.is_in_flight()) else { return };
        let is_late = now >= request.send_time + self.options.min_delay;
        let cost = if request.is_receiving() { 1.0 } else { SILENT_PROBE_COST };
        let cost = if is_late { cost } else { 0.0 };
        let Some(request) = self.end_request(id, cost, now) else { return };
        self.events.push(TrackerEvent::Cancelled(id));
        if let Some(peer) = self.peers.get_mut(&request.peer).filter(|_| is_late) {
            let rate = request.get_rate(now);
            peer.rate = if peer.is_proven() { peer.rate.min(rate) } else { rate };
            peer.measurement_time = Some(now);
            if !request.is_receiving() {
                self.record_peer_failure(request.peer, now);
            }
        }
    }

    /// The next turn starts after a pause as long as this one.
    fn end_turn(&mut self, id: RequestId, send_time: Timestamp, now: Timestamp) {
        if self.turn.0 == Some(id) {
            self.turn = (None, self.turn.1.min(now + now.saturating_sub(send_time)));
        }
    }

    fn find_request(&self, predicate: impl Fn(&Request<S>) -> bool) -> Option<RequestId> {
        self.requests.iter().find(|(_, request)| predicate(request)).map(|(id, _)| *id)
    }

    /// A probe was charged one request when it was sent, and now costs `cost` instead.
    fn end_request(&mut self, id: RequestId, cost: f64, now: Timestamp) -> Option<Request<S>> {
        let request = self.requests.remove(&id)?;
        self.end_turn(id, request.send_time, now);
        if request.is_probe {
            self.quota.add_credit(1.0 - cost);
        }
        self.invalidate_offers();
        Some(request)
    }
}
