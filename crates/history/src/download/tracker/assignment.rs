//! Selects the peer of each next request, and applies the hedging rule.
//!
//! A request is *overdue* for another peer once it has run for twice the time that this peer would need for
//! the bytes so far. The times are those of the peer that would take over, so nobody can extend its own.
//! Only a second request can tell a slow sender from a saturated downlink. A request that competes with
//! one that is receiving is therefore a *trial*: few run at a time, and each is cancelled unless it is twice
//! as fast as its rival and takes that rate from no other request.

use std::cmp::Reverse;
use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::{PeerId, RequestId};

use super::{RequestTracker, Urgency};
use crate::download::limits::*;
use crate::download::peer::Peer;
use crate::download::request::{NewRequest, Offer, Request, RequestedData, Selection, Trial};

/// The peer with the lowest one is asked first.
type Rank = (u8, u128, Reverse<u128>);

/// How a further request fits the limits.
#[derive(Default)]
struct Capacity {
    /// The silent, overdue requests that it replaces.
    displaced_ids: Vec<RequestId>,
    /// Set if it exceeds the limits as a trial against this request.
    rival_id: Option<RequestId>,
}

impl<S: RequestedData> RequestTracker<S> {
    /// Makes offers until no peer can take a further request. `select` sends the request that it returns.
    pub fn send_requests(
        &mut self,
        now: Timestamp,
        mut select: impl FnMut(&Offer<S>) -> Selection<NewRequest<S>>,
    ) {
        if self.deadline.is_none_or(|deadline| now < deadline) {
            return;
        }
        let mut timer = Timer { now, next_time: Timestamp::MAX };
        self.end_trials(&mut timer);
        self.cancel_early_copies(&mut timer);
        let (min_delay, proven_count) = (self.options.min_delay, self.iter_proven_peers().count());
        let credit_time = self.quota.refill(proven_count, min_delay, now);
        let sources = self.peers.iter().filter(|(_, peer)| peer.is_source);
        let ready_peers = sources.filter(|(_, peer)| timer.is_due(peer.get_ready_time()));
        let mut candidates = Vec::from_iter(ready_peers.map(|(id, _)| *id));
        while !candidates.is_empty() {
            candidates.sort_by_cached_key(|id| Reverse((self.get_rank(*id, now), *id)));
            let window_sources = self.list_window_sources(now);
            while let Some(id) = candidates.pop() {
                if self.is_within_peer_limits(id, &window_sources, &mut timer)
                    && self.make_offer(id, &mut select, &mut timer)
                {
                    candidates.push(id);
                    break;
                }
            }
        }
        if self.options.urgency == Urgency::Bulk && !self.quota.has_credit() {
            timer.is_due(credit_time.max(now + min_delay / TIMERS_PER_DELAY));
        }
        let next_time = Some(timer.next_time).filter(|time| *time < Timestamp::MAX);
        self.deadline = next_time.map(|time| time.max(now + min_delay / TIMERS_PER_DELAY));
    }

    fn is_turn_due(&self, now: Timestamp) -> bool {
        self.options.urgency == Urgency::CatchUp && self.turn.1 <= now
    }

    /// Unproven peers wait in the order of their last requests. Every second probe goes to the newest peer
    /// that has had none, since a full peer table evicts it long before the silent ones have had theirs.
    fn get_rank(&self, id: PeerId, now: Timestamp) -> Rank {
        let (peer, is_bulk) = (&self.peers[&id], self.options.urgency == Urgency::Bulk);
        let is_fast = self.options.urgency != Urgency::CatchUp
            || (peer.is_fast(self.options.min_delay) && !self.is_turn_due(now));
        if peer.is_proven() && is_fast {
            let queued_count = self.count_requests(|it| it.peer == id && it.is_in_flight())
                + usize::from(!is_bulk);
            let delay_nanos = queued_count as f64 * 1e15 / peer.rate.max(1.0);
            return (2, delay_nanos as u128, Reverse(peer.rate as u128));
        }
        let group = if is_bulk { 0 } else { 3 };
        match peer.request_time {
            None if self.probe_count % 2 == 1 => {
                (group, 0, Reverse(peer.connection_time.as_nanos()))
            }
            time => (group + 1, time.unwrap_or(peer.connection_time).as_nanos(), Reverse(0)),
        }
    }

    fn count_requests(&self, predicate: impl Fn(&Request<S>) -> bool) -> usize {
        self.requests.values().filter(|request| predicate(request)).count()
    }

    /// Checks the limits that no overdue request lifts.
    fn is_within_peer_limits(&self, id: PeerId, sources: &[PeerId], timer: &mut Timer) -> bool {
        let (peer, is_bulk) = (&self.peers[&id], self.options.urgency == Urgency::Bulk);
        let in_flight_count = self.count_requests(|it| it.peer == id && it.is_in_flight());
        // A peer that starts to forge wastes less than it has delivered, unless the work is urgent.
        let allowance = 1 + if is_bulk { peer.verified_count / 2 } else { peer.verified_count * 8 };
        let window_size = self.window.get_size();
        let is_in_window = sources.len() < window_size
            || sources.iter().take(window_size).any(|source| *source == id);
        if !is_in_window {
            timer.is_due(timer.now + self.options.min_delay / SILENT_COPIES_PER_DELAY);
        }
        // Probes may use up a download limit with forged bytes, so proven peers always get one request.
        let is_below_limit = self.count_requests(Request::is_in_flight)
            < self.download_limit.max_request_count
            || (peer.is_proven()
                && self.count_requests(|it| it.is_in_flight() && !it.is_probe) == 0);
        (peer.is_proven() || !is_bulk || self.quota.has_credit())
            && in_flight_count < peer.get_pipeline_depth()
            && self.count_requests(|it| it.peer == id) < allowance
            && self.requests.len() < self.options.max_request_count * OPEN_REQUEST_FACTOR
            && is_in_window
            && is_below_limit
    }

    /// Returns whether `peer` must outpace `request` to repeat it. The bytes of an oversized response verify
    /// only at its end, so they do not count against a peer that sends pieces.
    fn is_rival(&self, request: &Request<S>, peer: &Peer) -> bool {
        let max_bytes = self.options.max_response_bytes;
        request.is_receiving()
            && (request.reserved_bytes <= max_bytes || peer.oversized_bytes > max_bytes)
    }

    fn get_silent_copy_count(&self) -> u32 {
        match self.options.urgency {
            Urgency::Interactive => SILENT_READ_COPIES_PER_DELAY,
            Urgency::Bulk | Urgency::CatchUp => SILENT_COPIES_PER_DELAY,
        }
    }

    fn get_hedging_delay(&self, peer: &Peer) -> Duration {
        self.options.min_delay.max(SPEEDUP_FACTOR * peer.response_time)
    }

    /// Returns when `request` is overdue for `peer`.
    fn get_overdue_time(&self, request: &Request<S>, peer: &Peer, now: Timestamp) -> Timestamp {
        let (min_delay, delay) = (self.options.min_delay, self.get_hedging_delay(peer));
        if self.is_rival(request, peer) {
            let duration = peer.estimate_transfer_time(request.progress_bytes, min_delay, now);
            let expiry_time = peer.measurement_time.unwrap_or(now) + min_delay * RATE_LIFETIME;
            let time = (request.send_time + SPEEDUP_FACTOR * duration).min(expiry_time);
            return time.max(request.send_time + delay);
        }
        // In a backfill, one oversized probe can hold all the memory that a proven 0.5.3 peer needs.
        let is_oversized_probe = self.options.urgency == Urgency::Bulk
            && request.is_probe
            && request.reserved_bytes > self.options.max_response_bytes;
        let is_reliable = peer.is_proven() && !peer.has_failed();
        request.send_time
            + match request.is_suspect {
                is_suspect if is_reliable && (is_suspect || is_oversized_probe) => Duration::ZERO,
                true => delay / self.get_silent_copy_count(),
                false => delay,
            }
    }

    /// A trial that stays silent costs nothing, and so does not count for long.
    fn can_start_trial(&self, timer: &mut Timer) -> bool {
        let trials = self.requests.values().filter(|request| request.trial.is_some());
        let is_running = |request: &&Request<S>| {
            request.is_receiving() || !timer.is_due(request.send_time + self.options.min_delay)
        };
        let receiving_count = self.count_requests(|it| it.is_receiving() && it.trial.is_none());
        trials.filter(is_running).count() <= receiving_count / RECEIVING_REQUESTS_PER_TRIAL
            && timer.is_due(self.next_trial_time)
    }

    /// Returns whether `select` has sent a request to peer `id`.
    fn make_offer(
        &mut self,
        id: PeerId,
        select: &mut impl FnMut(&Offer<S>) -> Selection<NewRequest<S>>,
        timer: &mut Timer,
    ) -> bool {
        let (peer, now, can_start_trial) =
            (&self.peers[&id], timer.now, self.can_start_trial(timer));
        // In a swarm, a silent request mostly waits in a busy holder's queue, and its item is the rarest.
        let is_bulk = self.options.urgency == Urgency::Bulk;
        let (mut reserved, mut slow, mut overdue) = (Vec::new(), Vec::new(), Vec::new());
        for (request_id, request) in &self.requests {
            let is_overdue = request.is_in_flight()
                && request.peer != id
                && !self.download_limit.is_capped
                && (can_start_trial
                    || !self.is_rival(request, peer)
                    || peer.is_clearly_faster(request.get_rate(now)))
                && timer.is_due(self.get_overdue_time(request, peer, now));
            match is_overdue {
                true if is_bulk || self.is_rival(request, peer) => slow.push(&request.subject),
                true => {}
                false => reserved.push(&request.subject),
            }
            overdue.extend(is_overdue.then_some((*request_id, request)));
        }
        let max_bytes = self.options.max_response_bytes.max(peer.oversized_bytes);
        let Some(capacity) = self.find_capacity(peer, max_bytes, &overdue, timer) else {
            return false;
        };
        let target_bytes = peer.rate * TARGET_RESPONSE_TIME.as_secs_f64();
        let offer = Offer {
            peer: id,
            target_bytes: if peer.is_proven() { target_bytes as usize } else { 0 },
            max_bytes,
            is_idle: self.count_requests(|it| it.peer == id && it.is_in_flight()) == 0,
            reserved: &reserved,
            slow: &slow,
        };
        match select(&offer) {
            Selection::Request(request) => {
                self.add_request(id, request, capacity, timer);
                return true;
            }
            Selection::Blocked => {}
            Selection::Exhausted => _ = self.peers.entry(id).and_modify(|it| it.is_source = false),
        }
        false
    }

    /// Checks the limits that the requests that are `overdue` for `peer` can lift.
    fn find_capacity(
        &self,
        peer: &Peer,
        max_bytes: usize,
        overdue: &[(RequestId, &Request<S>)],
        timer: &mut Timer,
    ) -> Option<Capacity> {
        let (options, extra_count) = (&self.options, self.extra_request_count);
        let mut capacity = Capacity::default();
        if self.get_load().0 - overdue.len() >= options.max_active_count + extra_count {
            return None;
        }
        let is_oversized = |byte_count| byte_count > options.max_response_bytes;
        loop {
            let is_open = |id: &RequestId| !capacity.displaced_ids.contains(id);
            let requests = self.requests.iter().filter(|(id, _)| is_open(id)).map(|(_, it)| it);
            let counted = requests.clone().filter(|it| it.is_in_flight() && it.trial.is_none());
            let reservations = requests.map(|it| it.reserved_bytes).chain([max_bytes]);
            // A reservation becomes resident only later, so all of them must fit the free memory.
            let needed_bytes: usize = reservations.clone().sum();
            let pool_bytes = options.pool.get_limit(0, needed_bytes);
            let is_oversized_full = is_oversized(max_bytes)
                && reservations.filter(|it| is_oversized(*it)).sum::<usize>() > MAX_OVERSIZED_BYTES;
            let are_probes_full = !peer.is_proven()
                && counted.clone().filter(|it| it.is_probe).count()
                    >= options.max_request_count / 2;
            // The last response of the pool is kept for a trial.
            let is_full = counted.clone().count() >= options.max_request_count + extra_count
                || needed_bytes + options.max_response_bytes > pool_bytes;
            if !is_oversized_full && !are_probes_full && !is_full {
                return Some(capacity);
            }
            let candidates = overdue.iter().filter(|(id, request)| {
                is_open(id)
                    && (request.is_probe || !are_probes_full)
                    && (is_oversized(request.reserved_bytes) || !is_oversized_full)
            });
            let (rivals, mut silent): (Vec<_>, Vec<_>) =
                candidates.partition(|it| self.is_rival(it.1, peer));
            silent.retain(|(_, it)| match (peer.is_proven(), it.is_probe) {
                (true, true) => true,
                (false, false) => false,
                _ => timer.is_due(it.send_time + self.get_hedging_delay(peer)),
            });
            // The oldest are displaced only if no younger one can become overdue.
            let is_retained = !is_oversized_full
                && counted.filter(|it| it.is_probe && !it.is_receiving()).count() > silent.len();
            let last = silent.last().filter(|_| !is_retained);
            if let Some((id, _)) = silent.get(RETAINED_SILENT_REQUESTS).copied().or(last.copied()) {
                capacity.displaced_ids.push(id);
                continue;
            }
            // A trial is short, so it may use what its slow rival has reserved and not yet received.
            let (rival_id, rival) =
                rivals.iter().min_by_key(|(_, it)| it.get_rate(timer.now) as u64)?;
            let unused_bytes = rival.reserved_bytes.saturating_sub(rival.received_bytes);
            capacity.rival_id = Some(*rival_id);
            return (needed_bytes <= options.pool.max_bytes.min(pool_bytes + unused_bytes))
                .then_some(capacity);
        }
    }

    fn add_request(
        &mut self,
        id: PeerId,
        new: NewRequest<S>,
        capacity: Capacity,
        timer: &mut Timer,
    ) {
        let now = timer.now;
        let copies = self.requests.values().filter(|it| it.subject.overlaps(&new.subject));
        let is_copy = copies.clone().any(Request::is_in_flight);
        let rivals = copies.filter(|it| self.is_rival(it, &self.peers[&id]));
        let rival = rivals
            .max_by_key(|it| it.progress_bytes)
            .or(capacity.rival_id.map(|id| &self.requests[&id]));
        let trial = rival.map(|rival| Trial {
            rival_rate: rival.get_rate(now),
            rival_bytes: rival.progress_bytes,
            is_clearly_faster: self.peers[&id].is_clearly_faster(rival.get_rate(now)),
            displaced_id: capacity.rival_id,
            total_rate: self.recent_bytes.get_rate(now),
            total_bytes: self.total_bytes,
        });
        capacity.displaced_ids.into_iter().for_each(|id| self.cancel_request(id, now));
        if self.is_turn_due(now) {
            self.turn = (Some(new.id), now + 2 * self.options.min_delay);
        }
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let is_probe = !peer.is_proven();
        peer.request_time = Some(now);
        self.probe_count += u64::from(is_probe);
        self.quota.add_credit(-f64::from(is_probe));
        let request = Request {
            peer: id,
            subject: new.subject,
            send_time: now,
            reserved_bytes: new.max_bytes,
            received_bytes: 0,
            progress_bytes: 0,
            peer_bytes: 0,
            first_progress_time: None,
            latency: None,
            is_probe,
            is_suspect: (is_probe && is_copy) || peer.has_failed(),
            is_early_copy: is_copy && trial.is_none(),
            trial,
        };
        self.requests.insert(new.id, request);
        // Peers that have had their offer may be able to repeat this request.
        timer.is_due(now + self.options.min_delay / self.get_silent_copy_count());
    }

    /// Cancels each copy of a silent request that has since begun to arrive and is not behind.
    fn cancel_early_copies(&mut self, timer: &mut Timer) {
        let is_redundant = |(id, copy): &(&RequestId, &Request<S>)| {
            let is_ahead = |(_, original): (_, &Request<S>)| {
                original.subject.overlaps(&copy.subject)
                    && self.peers.get(&copy.peer).is_some_and(|peer| self.is_rival(original, peer))
                    && original.received_bytes >= copy.received_bytes
            };
            copy.is_early_copy && copy.is_receiving() && self.requests.range(..**id).any(is_ahead)
        };
        let mut redundant_ids = Vec::new();
        for (id, copy) in self.requests.iter().filter(is_redundant) {
            let end_time =
                copy.first_progress_time.unwrap_or_default() + self.options.min_delay / 2;
            redundant_ids.extend(timer.is_due(end_time).then_some(*id));
        }
        redundant_ids.into_iter().for_each(|id| self.cancel_request(id, timer.now));
    }

    /// Cancels the trials that have not added twice their rival's rate to that of all responses.
    fn end_trials(&mut self, timer: &mut Timer) {
        let (min_delay, now) = (self.options.min_delay, timer.now);
        while let Some((&id, request)) = self.requests.iter_mut().find(|(_, request)| {
            let start_time = request.trial.and(request.first_progress_time);
            start_time.is_some_and(|time| {
                timer.is_due(time.max(request.send_time + min_delay / 2) + min_delay / 2)
            })
        }) && let Some(trial) = request.trial.take()
        {
            let (rate, duration) = (request.get_rate(now), now.saturating_sub(request.send_time));
            let total_rate = (self.total_bytes - trial.total_bytes) as f64 / duration.as_secs_f64();
            let is_saturated = total_rate - trial.total_rate < rate / 2.0;
            if is_saturated {
                self.next_trial_time = now + min_delay * SATURATION_PAUSE;
            }
            let is_faster = rate >= trial.rival_rate * f64::from(SPEEDUP_FACTOR);
            let has_overtaken = request.progress_bytes >= trial.rival_bytes * CLEAR_SPEEDUP_FACTOR;
            let is_measured = request.progress_bytes >= MIN_TRIAL_BYTES;
            let has_won = is_faster
                && (trial.is_clearly_faster || has_overtaken || (is_measured && !is_saturated));
            if let Some(loser) = if has_won { trial.displaced_id } else { Some(id) } {
                self.cancel_request(loser, now);
            }
        }
    }
}

/// Compares times with the present, and keeps the earliest one that is still to come.
struct Timer {
    now: Timestamp,
    next_time: Timestamp,
}

impl Timer {
    fn is_due(&mut self, time: Timestamp) -> bool {
        if time > self.now {
            self.next_time = self.next_time.min(time);
        }
        time <= self.now
    }
}
