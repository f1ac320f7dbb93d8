//! Selects the peer of each next request, and applies the hedging rule.
//!
//! A request is *overdue* for another peer once it has run for twice the time that this peer would need for
//! the bytes so far. The times are those of the peer that would take over, so nobody can extend its own.
//! Only a second request can tell a slow sender from a saturated downlink. A request that competes with
//! one that is receiving is therefore a *trial*: few run at a time, and each is cancelled unless it is twice
//! as fast as its rival.

use std::cmp::Reverse;
use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::{PeerId, RequestId};

use super::{RequestTracker, Urgency};
use crate::download::limits::*;
use crate::download::peer::Peer;
use crate::download::request::{NewRequest, Offer, Request, Selection, Subject};

/// The peer with the lowest one is asked first.
type Rank = (u8, u128, Reverse<u128>);

/// How a further request fits the limits.
enum Capacity {
    Free,
    /// It replaces this silent, overdue request.
    Displacing(RequestId),
    /// It is a trial against a request of this rate.
    Trial(f64),
}

impl<S: Subject> RequestTracker<S> {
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
        request.send_time
            + match request.is_suspect {
                true if peer.is_proven() && !peer.has_failed() => Duration::ZERO,
                true => delay / SILENT_COPIES_PER_DELAY,
                false => delay,
            }
    }

    /// A trial that stays silent costs nothing, and so does not count for long.
    fn can_start_trial(&self, timer: &mut Timer) -> bool {
        let trials = self.requests.values().filter(|request| request.rival_rate.is_some());
        let is_running = |request: &&Request<S>| {
            request.is_receiving() || !timer.is_due(request.send_time + self.options.min_delay)
        };
        let receiving_count =
            self.count_requests(|it| it.is_receiving() && it.rival_rate.is_none());
        trials.filter(is_running).count() <= receiving_count / RECEIVING_REQUESTS_PER_TRIAL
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
        let (mut reserved, mut slow, mut overdue) = (Vec::new(), Vec::new(), Vec::new());
        for (request_id, request) in &self.requests {
            let is_overdue = request.is_in_flight()
                && request.peer != id
                && !self.download_limit.is_capped
                && (can_start_trial || !self.is_rival(request, peer))
                && timer.is_due(self.get_overdue_time(request, peer, now));
            match is_overdue {
                true if self.is_rival(request, peer) => slow.push(&request.subject),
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
        let options = &self.options;
        let (in_flight_count, reserved_bytes) = self.get_load();
        if in_flight_count - overdue.len() >= options.max_active_count {
            return None;
        }
        let is_counted =
            |request: &Request<S>| request.is_in_flight() && request.rival_rate.is_none();
        let is_oversized = |byte_count| byte_count > options.max_response_bytes;
        let oversized_requests =
            self.requests.values().filter(|it| is_oversized(it.reserved_bytes));
        let oversized_bytes: usize = oversized_requests.map(|it| it.reserved_bytes).sum();
        // A reservation becomes resident only later, so all of them must fit the free memory.
        let needed_bytes = reserved_bytes + max_bytes;
        let pool_bytes = options.pool.get_limit(0, needed_bytes);
        let is_oversized_full =
            is_oversized(max_bytes) && oversized_bytes + max_bytes > MAX_OVERSIZED_BYTES;
        let are_probes_full = !peer.is_proven()
            && self.count_requests(|it| is_counted(it) && it.is_probe)
                >= options.max_request_count / 2;
        // The last response of the pool is kept for a trial.
        let is_full = self.count_requests(is_counted) >= options.max_request_count
            || needed_bytes + options.max_response_bytes > pool_bytes;
        if !is_oversized_full && !are_probes_full && !is_full {
            return Some(Capacity::Free);
        }
        let rivals = overdue.iter().filter(|(_, request)| {
            (request.is_probe || !are_probes_full)
                && (is_oversized(request.reserved_bytes) || !is_oversized_full)
        });
        let (receiving, mut silent): (Vec<_>, Vec<_>) =
            rivals.partition(|it| self.is_rival(it.1, peer));
        silent.retain(|(_, it)| timer.is_due(it.send_time + self.get_hedging_delay(peer)));
        let needs_retention = silent.len() <= RETAINED_SILENT_REQUESTS
            && self.count_requests(|it| it.is_in_flight() && !it.is_receiving()) > silent.len()
            && !is_oversized_full;
        if let Some((id, rival)) = silent.get(RETAINED_SILENT_REQUESTS).or(silent.last())
            && !needs_retention
            && needed_bytes - rival.reserved_bytes <= pool_bytes
        {
            return Some(Capacity::Displacing(*id));
        }
        let rate = receiving.iter().map(|(_, it)| it.get_rate(timer.now)).reduce(f64::min)?;
        (needed_bytes <= pool_bytes).then_some(Capacity::Trial(rate))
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
        let mut rival_rate = rivals.map(|it| it.get_rate(now)).reduce(f64::max);
        match capacity {
            Capacity::Free => {}
            Capacity::Displacing(rival) => self.cancel_request(rival, now),
            Capacity::Trial(rate) => rival_rate = rival_rate.or(Some(rate)),
        }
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
            rival_rate,
        };
        self.requests.insert(new.id, request);
        // Peers that have had their offer may be able to repeat this request.
        timer.is_due(now + self.options.min_delay / SILENT_COPIES_PER_DELAY);
    }

    /// Cancels the trials that have not been faster than their rivals. A faster one replaces its rival.
    fn end_trials(&mut self, timer: &mut Timer) {
        let (duration, now) = (self.options.min_delay / 2, timer.now);
        let find_ended_trial = |tracker: &Self, timer: &mut Timer| {
            tracker.requests.iter().find_map(|(id, request)| {
                let (rival_rate, start_time) =
                    request.rival_rate.zip(request.first_progress_time)?;
                let end_time = start_time.max(request.send_time + duration) + duration;
                let is_faster = request.get_rate(now) >= rival_rate * f64::from(SPEEDUP_FACTOR);
                timer.is_due(end_time).then_some((*id, rival_rate, is_faster))
            })
        };
        while let Some((id, rival_rate, is_faster)) = find_ended_trial(self, timer) {
            self.requests.entry(id).and_modify(|request| request.rival_rate = None);
            let subject = &self.requests[&id].subject;
            let others = self.requests.iter().filter(|(other_id, other)| {
                **other_id != id && other.is_receiving() && other.get_rate(now) < 2.0 * rival_rate
            });
            let rival = others.min_by_key(|(_, other)| {
                (!other.subject.overlaps(subject), other.get_rate(now) as u64)
            });
            if let Some(loser) = if is_faster { rival.map(|(id, _)| *id) } else { Some(id) } {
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
