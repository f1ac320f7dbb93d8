//! Assigns missing items to peers within the limits on requests and bytes.
//!
//! There is no retry count: an item stays missing until the caller reports it stored. With nothing
//! missing, the scheduler emits nothing and sets no deadline.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::{LinkLoad, PeerId};
use rand::SeedableRng;

use super::action::{Action, Failure, Ticket};
use super::download_limit::DownloadLimit;
use super::inventory::{Inventory, Item, ItemKind};
use super::limits::*;
use super::load::{ExtraProbe, Loads, Pool, Request};
use super::peer::{Claims, Peer};
use super::probes::{ClaimClass, ProbeCredit};
use super::selection::{DownloadOrder, Selector};
use super::window::SourceWindow;

#[derive(Clone, Copy, Debug, Default)]
pub struct SchedulerOptions {
    pub order: DownloadOrder,
    /// Must differ between nodes, or they all request the same items.
    pub seed: u64,
    /// The limit that the transport applies to responses.
    pub download_mbit_s: Option<f64>,
}

#[derive(Debug)]
pub struct Scheduler {
    selector: Selector,
    peers: BTreeMap<PeerId, Peer>,
    requests: BTreeMap<Ticket, Request>,
    next_ticket: u64,
    window: SourceWindow,
    download_limit: DownloadLimit,
    /// The limit of `RESERVED_POOL` at the last `poll_actions`.
    max_reserved_bytes: usize,
    mean_latency: Duration,
    probe_credit: ProbeCredit,
    /// When a response was last stored or items began to be missing. `None` while none is.
    last_progress_time: Option<Timestamp>,
    next_search_time: Timestamp,
    /// When a proven peer was last gained or lost. `None` if that was since `poll_actions`.
    source_change_time: Option<Timestamp>,
    protected_peers: BTreeSet<PeerId>,
    /// The peers that have delivered since they last connected, the most recent first.
    recent_sources: VecDeque<PeerId>,
    actions: Vec<Action>,
    deadline: Option<Timestamp>,
}

impl Scheduler {
    pub fn new(options: SchedulerOptions) -> Self {
        Self {
            selector: Selector::new(options.order, SeedableRng::seed_from_u64(options.seed)),
            peers: BTreeMap::new(),
            requests: BTreeMap::new(),
            next_ticket: 0,
            window: SourceWindow::default(),
            download_limit: DownloadLimit::new(options.download_mbit_s),
            max_reserved_bytes: MAX_RESERVED_BYTES,
            mean_latency: TARGET_LATENCY,
            probe_credit: ProbeCredit::default(),
            last_progress_time: None,
            next_search_time: Timestamp::ZERO,
            source_change_time: None,
            protected_peers: BTreeSet::new(),
            recent_sources: VecDeque::new(),
            actions: Vec::new(),
            deadline: None,
        }
    }

    pub fn get_missing(&self) -> &Inventory {
        &self.selector.missing
    }

    pub fn set_missing(&mut self, missing: Inventory) {
        self.selector.set_missing(missing);
    }

    /// Requests `item` before all others, if it is missing.
    pub fn prioritize(&mut self, item: Item) {
        self.selector.prioritize(item);
    }

    /// Returns the number of requests in flight and the bytes reserved for all open requests.
    pub fn get_load(&self) -> (usize, usize) {
        let load = self.sum_requests(Timestamp::ZERO).total;
        (load.in_flight_count, load.reserved_bytes)
    }

    /// Returns whether the request must end at its `timeout`, even if its peer's timeouts have doubled.
    pub fn has_fixed_timeout(&self, ticket: Ticket) -> bool {
        self.requests.get(&ticket).is_some_and(|request| request.extra_probe.is_some())
    }

    fn sum_requests(&self, now: Timestamp) -> Loads {
        let mut loads = Loads::default();
        self.requests.values().for_each(|request| loads.add_request(request, now));
        loads
    }

    /// Returns the time at which `poll_actions` must be called again at the latest.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.deadline
    }

    pub fn add_peer(&mut self, peer: PeerId, now: Timestamp) {
        self.peers.entry(peer).or_insert_with(|| Peer::new(now)).connection_time = now;
        // A source that has restarted would otherwise wait behind every silent peer.
        if let Some(index) = self.recent_sources.iter().position(|source| *source == peer) {
            self.recent_sources.remove(index);
            self.mark_proven(peer);
        }
    }

    /// Returns whether a peer announces any of the missing items.
    pub fn has_source(&self) -> bool {
        self.peers.values().any(|peer| peer.claims.items.intersects(&self.selector.missing))
    }

    pub fn iter_proven_peers(&self) -> impl Iterator<Item = PeerId> {
        self.peers.iter().filter(|(_, peer)| !peer.is_unproven()).map(|(id, _)| *id)
    }

    /// Marks `peer` as proven, since it has delivered a verified response.
    pub fn mark_proven(&mut self, peer: PeerId) {
        if let Some(state) = self.peers.get_mut(&peer).filter(|state| state.is_unproven()) {
            state.verified_count = 1;
            self.source_change_time = None;
            self.actions.push(Action::ReportSource { peer });
        }
    }

    /// The peer's open requests must still be ended.
    pub fn remove_peer(&mut self, peer: PeerId) {
        self.protected_peers.remove(&peer);
        if let Some(removed) = self.peers.remove(&peer) {
            self.selector.update_holders(removed.claims.get_counted_items(), &Inventory::default());
            self.source_change_time.take_if(|_| !removed.is_unproven());
        }
    }

    pub fn set_claims(&mut self, peer: PeerId, claims: Claims) {
        let Some(peer) = self.peers.get_mut(&peer) else { return };
        self.selector.update_holders(peer.claims.get_counted_items(), claims.get_counted_items());
        peer.claim_class = ClaimClass::classify_inventory(&claims.items);
        peer.claims = claims;
    }

    /// Ends an `Action::Poll` that brought `claims`. Announcements can outnumber the packets of the
    /// items, so the next one is asked for soon only if it may change what this node requests.
    pub fn handle_announcement(&mut self, id: PeerId, claims: Claims, now: Timestamp) {
        let Some(peer) = self.peers.get(&id) else { return };
        let offered_count = claims.items.count_common_items(&self.selector.missing);
        // A holder's announcements name its uploads, which must not be requested again.
        let delay =
            POLL_DELAY_PER_OFFERED_ITEM * if claims.is_downloading { offered_count } else { 0 };
        let mut interval = delay.clamp(MIN_ANNOUNCEMENT_INTERVAL, MAX_POLL_DELAY);
        if claims == peer.claims {
            interval = interval.max(POLL_RETRY_INTERVAL);
        }
        self.set_claims(id, claims);
        self.finish_poll(id, now + interval);
    }

    /// Ends an `Action::Poll`. The next one for `peer` is due at `next_poll_time`.
    pub fn finish_poll(&mut self, peer: PeerId, next_poll_time: Timestamp) {
        self.peers.entry(peer).and_modify(|peer| peer.next_poll_time = Some(next_poll_time));
    }

    pub fn handle_link_load(&mut self, load: LinkLoad, now: Timestamp) {
        self.download_limit.record_load(load.is_download_capped, self.get_load().0);
        if let Some(delay) = load.queueing_delay.filter(|_| !self.requests.is_empty()) {
            let loads = self.sum_requests(now);
            let has_fast_source = self.peers.iter().any(|(id, peer)| {
                loads.get_peer_load(*id).window_count > 0
                    && peer.response_rate >= FAST_RESPONSE_RATE
            });
            self.window.record_delay(delay, loads.source_count, has_fast_source, now);
        }
    }

    /// Returns the number of peers that may have requests in flight.
    pub fn get_window_size(&self) -> usize {
        self.window.get_size()
    }

    /// Records that the response has arrived. Its bytes stay reserved until the ticket ends.
    pub fn handle_response(&mut self, ticket: Ticket, byte_count: usize, now: Timestamp) {
        let Some(request) = self.requests.get_mut(&ticket) else { return };
        (request.is_in_flight, request.reserved_bytes) = (false, byte_count);
        self.window.record_response(byte_count, now);
        let latency = now.saturating_sub(request.send_time);
        if !request.is_probe {
            self.mean_latency = (self.mean_latency * 15 + latency) / 16;
        }
        if let Some(peer) = self.peers.get_mut(&request.peer) {
            peer.record_response(byte_count, latency, request.concurrency);
        }
    }

    /// Ends a request whose response is verified and durable. If it was only a part of the item,
    /// the next `set_missing` lists the item again.
    pub fn handle_stored(&mut self, ticket: Ticket, now: Timestamp) {
        let Some(request) = self.end_request(ticket, 0.0) else { return };
        self.selector.mark_stored(request.item);
        self.last_progress_time = Some(now);
        self.probe_credit.record_verified_response();
        self.recent_sources.retain(|source| *source != request.peer);
        self.recent_sources.truncate(MAX_RECENT_SOURCES - 1);
        self.recent_sources.push_front(request.peer);
        if let Some(peer) = self.peers.get_mut(&request.peer) {
            peer.verified_count += usize::from(!peer.is_unproven());
            peer.failure_backoff.reset();
            peer.retry_backoff.reset();
            self.mark_proven(request.peer);
            let has_room = self.protected_peers.len() < TARGET_SOURCE_COUNT;
            if has_room && self.protected_peers.insert(request.peer) {
                self.actions.push(Action::Protect { peer: request.peer, is_protected: true });
            }
        }
    }

    /// Ends a request whose response was forged, and removes its peer.
    pub fn handle_invalid(&mut self, ticket: Ticket) {
        if let Some(request) = self.end_request(ticket, 1.0) {
            self.recent_sources.retain(|source| *source != request.peer);
            self.remove_peer(request.peer);
        }
    }

    pub fn handle_failure(&mut self, ticket: Ticket, failure: Failure, now: Timestamp) {
        let is_probe = self.requests.get(&ticket).is_some_and(|request| request.is_probe);
        let is_wasted = is_probe && failure == Failure::NoResponse;
        let cost = if is_wasted { UNANSWERED_PROBE_COST } else { 0.0 };
        let Some(request) = self.end_request(ticket, cost) else { return };
        let Some(peer) = self.peers.get_mut(&request.peer) else { return };
        match failure {
            Failure::Obsolete => return,
            // The requests of a replaced connection fail after the new one is reported.
            Failure::NoResponse if request.send_time < peer.connection_time => return,
            Failure::NoResponse if request.extra_probe == Some(ExtraProbe::Retry) => {
                let delays = MAX_FAILURE_BACKOFF..=MAX_RETRY_BACKOFF;
                peer.retry_backoff.record_failure(delays, now, &mut self.selector.random);
                return;
            }
            Failure::NoResponse if request.extra_probe == Some(ExtraProbe::Trial) => {
                peer.has_timed_out = true;
                return;
            }
            Failure::TooLarge { byte_count } if byte_count > request.reserved_bytes => {
                if request.reserved_bytes < MAX_RESPONSE_BYTES {
                    return peer.set_response_limit(byte_count);
                }
            }
            Failure::TooLarge { .. } => {}
            Failure::Busy => {
                peer.response_rate /= 2.0;
                // It keeps its turn, or each refusal would cost a round of probes of forgers.
                // Without a limit, peers that always refuse would pass a pool among themselves.
                if is_probe {
                    peer.busy_duration += now.saturating_sub(request.send_time);
                    if peer.busy_duration >= MAX_BUSY_DURATION {
                        (peer.busy_duration, peer.turn_time) = (Duration::ZERO, now);
                    }
                }
                peer.busy_backoff.record_failure(
                    MIN_BACKOFF..=MAX_BUSY_BACKOFF,
                    now,
                    &mut self.selector.random,
                );
                return;
            }
            Failure::Unavailable => {
                let old_items = peer.claims.get_counted_items().clone();
                peer.claims.items.remove(request.item);
                self.selector.update_holders(&old_items, peer.claims.get_counted_items());
            }
            Failure::NoResponse => {
                (peer.verified_count, peer.response_rate, peer.has_timed_out) = (0, 0.0, true);
            }
        }
        if self.protected_peers.remove(&request.peer) {
            self.actions.push(Action::Protect { peer: request.peer, is_protected: false });
        }
        peer.set_response_limit(0);
        peer.turn_time = now
            + peer.failure_backoff.record_failure(
                MIN_BACKOFF..=MAX_FAILURE_BACKOFF,
                now,
                &mut self.selector.random,
            );
        if peer.failure_backoff.get_failure_count().is_multiple_of(BROKEN_CLAIM_FAILURE_COUNT) {
            self.actions.push(Action::ReportBrokenClaim { peer: request.peer });
        }
    }

    fn end_request(&mut self, ticket: Ticket, cost: f64) -> Option<Request> {
        let request = self.requests.remove(&ticket)?;
        // A probe was charged when it was sent.
        self.probe_credit.add_credit(request.claim_class, f64::from(request.is_probe) - cost);
        match self.requests.values_mut().rfind(|other| other.item == request.item) {
            Some(_) if request.extra_probe == Some(ExtraProbe::Trial) => {}
            Some(other) => _ = other.straggler_time.get_or_insert(other.send_time),
            None => self.selector.requested.remove(request.item),
        }
        Some(request)
    }

    /// Returns what to send now.
    pub fn poll_actions(&mut self, now: Timestamp) -> Vec<Action> {
        let mut actions = std::mem::take(&mut self.actions);
        self.deadline = None;
        if self.selector.missing.is_empty() {
            (self.last_progress_time, self.source_change_time) = (None, None);
            self.window = SourceWindow::default();
            let peers = std::mem::take(&mut self.protected_peers).into_iter();
            actions.extend(peers.map(|peer| Action::Protect { peer, is_protected: false }));
        } else {
            let stall_time = now.saturating_sub(*self.last_progress_time.get_or_insert(now));
            // A reservation becomes resident only later, so all of them must fit the free memory.
            self.max_reserved_bytes = RESERVED_POOL.get_limit(0, MAX_RESERVED_BYTES);
            self.poll_peers(now, &mut actions);
            self.assign_items(stall_time, now, &mut actions);
            self.search_peers(stall_time, now, &mut actions);
        }
        actions
    }

    fn search_peers(&mut self, stall_time: Duration, now: Timestamp, actions: &mut Vec<Action>) {
        // Searches that find no source must not keep the peer table changing at the full rate.
        let stable_time = now.saturating_sub(*self.source_change_time.get_or_insert(now));
        let has_anchor = self.selector.missing[ItemKind::StatePiece].is_empty();
        let max_interval =
            if has_anchor { MAX_SEARCH_INTERVAL } else { MAX_CHECKPOINT_SEARCH_INTERVAL };
        let interval = (stable_time / 4).clamp(MIN_SEARCH_INTERVAL, max_interval);
        self.next_search_time = self.next_search_time.min(now + interval);
        if self.next_search_time <= now {
            self.next_search_time = now + interval;
            actions.extend(self.needs_peers(stall_time).then_some(Action::FindPeers));
        }
        self.set_deadline(self.next_search_time);
    }

    fn needs_peers(&self, stall_time: Duration) -> bool {
        let missing = &self.selector.missing;
        let is_small = missing[ItemKind::StatePiece].is_empty()
            && missing.count_items() <= SMALL_DOWNLOAD_ITEM_COUNT;
        if is_small && stall_time < SMALL_DOWNLOAD_SEARCH_DELAY {
            return false;
        }
        let (mut source_count, mut candidate_count) = (0, 0);
        for peer in self.peers.values() {
            let has_items = peer.claims.items.intersects(missing);
            source_count += usize::from(has_items && !peer.is_unproven());
            let is_usable = peer.failure_backoff.get_failure_count() == 0
                && (!peer.is_unproven() || self.probe_credit.has_credit(peer.claim_class));
            // Anyone can say that it is downloading, and without items it never gets a probe.
            let is_growing = peer.claims.is_downloading && !peer.claims.items.is_empty();
            candidate_count += usize::from((has_items || is_growing) && is_usable);
        }
        candidate_count < MAX_CANDIDATE_COUNT
            || (source_count < TARGET_SOURCE_COUNT && stall_time > DOWNLOAD_STALL_TIME)
    }

    fn set_deadline(&mut self, time: Timestamp) {
        self.deadline = Some(self.deadline.map_or(time, |deadline| deadline.min(time)));
    }

    fn poll_peers(&mut self, now: Timestamp, actions: &mut Vec<Action>) {
        let poll_count = self.peers.values().filter(|peer| peer.next_poll_time.is_none()).count();
        let mut due_peers = Vec::new();
        let mut next_time = Timestamp::MAX;
        for (id, peer) in &self.peers {
            match peer.next_poll_time {
                Some(time) if time <= now => due_peers.push((time, *id)),
                Some(time) => next_time = next_time.min(time),
                None => {}
            }
        }
        due_peers.sort_unstable();
        for (_, id) in due_peers.into_iter().take(MAX_CONCURRENT_POLLS.saturating_sub(poll_count)) {
            self.peers.entry(id).and_modify(|peer| peer.next_poll_time = None);
            actions.push(Action::Poll { peer: id });
        }
        if next_time != Timestamp::MAX {
            self.set_deadline(next_time);
        }
    }

    fn assign_items(&mut self, stall_time: Duration, now: Timestamp, actions: &mut Vec<Action>) {
        self.probe_credit.refill(self.iter_proven_peers().count(), stall_time, now);

        // The next request goes to the peer that will soonest be idle. Of idle ones, unproven peers go
        // first, by their waiting time, and then the fastest. Failures count only through the
        // backoff: new identities have none, and would always take the credit first.
        let get_rank = |id: PeerId, peer: &Peer, loads: &Loads| {
            let in_flight_count = loads.get_peer_load(id).in_flight_count;
            let response_time = peer.get_response_interval();
            (response_time * in_flight_count as u32, response_time, peer.turn_time, id)
        };
        let mut loads = self.sum_requests(now);
        let excess_sources = self.list_excess_sources(&loads);
        // Unproven peers would otherwise pass the last item among themselves without end.
        let can_replace_straggler = |id: PeerId, peer: &Peer| {
            !peer.is_unproven()
                && loads.get_peer_load(id).in_flight_count == 0
                && self.find_straggler(id, peer, now).is_some()
        };
        let mut ready_peers: BTreeSet<_> = (self.peers.iter())
            .filter(|(_, peer)| peer.get_ready_time() <= now && !peer.claims.items.is_empty())
            .filter(|(id, peer)| {
                !excess_sources.contains(id) && self.is_within_limits(**id, peer, &loads)
            })
            .map(|(id, peer)| (!can_replace_straggler(*id, peer), get_rank(*id, peer, &loads)))
            .collect();
        let (fastest_source, mut full_pools) = (self.find_fastest_source(&loads, now), Vec::new());
        while let Some((_, (.., id))) = ready_peers.pop_first() {
            let (peer, is_idle) = (&self.peers[&id], loads.get_peer_load(id).open_count == 0);
            let is_full = |pool: &Pool| {
                full_pools.contains(pool)
                    || loads.get_pool_load(*pool).reserved_bytes + peer.response_limit
                        > pool.get_limit(self.max_reserved_bytes)
            };
            // Slow peers can fill a pool, so the fastest one needs none for its only request.
            if !(is_idle && fastest_source == Some(id))
                && let Some(pool) =
                    Pool::iter_pools(peer.is_unproven(), peer.response_limit).find(is_full)
            {
                // Later peers must not take what it waits for, or smaller requests would starve it.
                if is_idle && peer.claims.items.intersects(&self.selector.missing) {
                    full_pools.push(pool);
                }
            } else if self.is_within_limits(id, peer, &loads)
                && let Some(action) = self.assign_item(id, None, &mut loads, now)
            {
                actions.push(action);
                ready_peers.insert((true, get_rank(id, &self.peers[&id], &loads)));
            }
        }
        for kind in [ExtraProbe::First, ExtraProbe::Retry] {
            actions.extend(self.assign_extra_probe(kind, &mut loads, now));
        }
        while stall_time > DOWNLOAD_STALL_TIME
            && let Some(action) = self.assign_trial_probe(&mut loads, now)
        {
            actions.push(action);
        }

        let ready_times = (self.peers.values())
            .flat_map(|peer| [peer.get_ready_time(), peer.retry_backoff.get_retry_time()]);
        let straggler_times = self.requests.values().filter_map(|request| request.straggler_time);
        let credit_time =
            self.probe_credit.is_any_exhausted().then_some(now + STALLED_PROBE_INTERVAL);
        let probes = self.requests.values().filter(|request| request.is_probe);
        let timeout_times = probes.map(|request| request.send_time + request.timeout);
        let times = ready_times.chain(straggler_times).chain(timeout_times).chain(credit_time);
        if let Some(time) = times.filter(|time| *time > now).min() {
            self.set_deadline(time);
        }
    }

    /// A peer's time for a request doubles with each expiry, so trickling peers can fill a `Pool` for ever
    /// longer. While a probe outlasts its timeout, the other unproven peers take turns at an `ExtraProbe`.
    fn assign_extra_probe(
        &mut self,
        kind: ExtraProbe,
        loads: &mut Loads,
        now: Timestamp,
    ) -> Option<Action> {
        let is_overdue =
            |it: &Request| it.is_probe && it.is_in_flight && now >= it.send_time + it.timeout;
        if !self.requests.values().any(is_overdue)
            || self.requests.values().any(|request| request.extra_probe == Some(kind))
        {
            return None;
        }
        let candidates = self.iter_extra_probe_peers(loads, now).filter(|(_, peer)| {
            peer.has_timed_out == (kind == ExtraProbe::Retry) && peer.retry_backoff.is_due(now)
        });
        let candidates = BTreeSet::from_iter(
            candidates
                .map(|(id, peer)| (peer.turn_time.max(peer.retry_backoff.get_retry_time()), *id)),
        );
        candidates.into_iter().find_map(|(_, id)| self.assign_item(id, Some(kind), loads, now))
    }

    /// A full peer table evicts its newest peer long before that peer's turn among silent ones. Trial probes
    /// are at most half as many as the other probes, so they leave most of a slow downlink to those.
    fn assign_trial_probe(&mut self, loads: &mut Loads, now: Timestamp) -> Option<Action> {
        let kind = Some(ExtraProbe::Trial);
        let trial_count = self.requests.values().filter(|it| it.extra_probe == kind).count();
        if trial_count >= loads.get_pool_load(Pool::Probes).in_flight_count / 2
            || loads.proven_in_flight_count > 0
            || self.download_limit.is_capped
        {
            return None;
        }
        let candidates = self.iter_extra_probe_peers(loads, now).filter(|it| !it.1.has_had_request);
        let candidates = BTreeSet::from_iter(candidates.map(|(id, it)| (it.connection_time, *id)));
        candidates.into_iter().rev().find_map(|(_, id)| self.assign_item(id, kind, loads, now))
    }

    /// Yields the idle unproven peers with a missing item, if the total limits allow them a request.
    fn iter_extra_probe_peers(
        &self,
        loads: &Loads,
        now: Timestamp,
    ) -> impl Iterator<Item = (&PeerId, &Peer)> {
        let has_capacity = self.download_limit.allows_request(true, loads)
            && loads.total.in_flight_count < MAX_REQUESTS
            && loads.total.open_count < MAX_OPEN_REQUESTS;
        // An extra probe ends at its timeout, so a proven peer that gains an item waits no longer.
        let has_proven_source = (self.peers.values()).any(|peer| {
            !peer.is_unproven() && peer.claims.items.intersects(&self.selector.missing)
        });
        let proven_bytes = if has_proven_source { PROVEN_RESERVED_BYTES } else { 0 };
        let free_bytes =
            self.max_reserved_bytes.saturating_sub(loads.total.reserved_bytes + proven_bytes);
        self.peers.iter().filter(move |(id, peer)| {
            has_capacity
                && peer.is_unproven()
                && peer.get_ready_time() <= now
                && peer.response_limit <= free_bytes
                && loads.get_peer_load(**id).open_count == 0
                && self.probe_credit.has_credit(peer.claim_class)
                && peer.claims.items.intersects(&self.selector.missing)
        })
    }

    /// Returns the proven peer with the highest rate among those that can deliver a missing item now.
    fn find_fastest_source(&self, loads: &Loads, now: Timestamp) -> Option<PeerId> {
        let is_needed = loads.get_pool_load(Pool::LargeProven).open_count > 0;
        let sources = self.peers.iter().filter(|(_, peer)| {
            is_needed
                && !peer.is_unproven()
                && peer.get_ready_time() <= now
                && peer.claims.items.intersects(&self.selector.missing)
        });
        let fastest =
            sources.max_by(|left, right| left.1.response_rate.total_cmp(&right.1.response_rate));
        fastest.map(|(id, _)| *id)
    }

    /// Returns the slowest peers with requests in flight, as far as they exceed the window.
    fn list_excess_sources(&self, loads: &Loads) -> Vec<PeerId> {
        if loads.source_count <= self.window.get_size() {
            return Vec::new();
        }
        let is_source = |id: &PeerId| loads.get_peer_load(*id).window_count > 0;
        let mut sources = Vec::from_iter(self.peers.keys().copied().filter(is_source));
        sources.sort_by_key(|id| self.peers[id].get_response_interval());
        sources.split_off(self.window.get_size().min(sources.len()))
    }

    /// Returns whether the limits, except those of each `Pool`, allow peer `id` another request.
    fn is_within_limits(&self, id: PeerId, peer: &Peer, loads: &Loads) -> bool {
        let (own, probes) = (loads.get_peer_load(id), loads.get_pool_load(Pool::Probes));
        let total = loads.total;
        let is_state_download = !self.get_missing()[ItemKind::StatePiece].is_empty();
        let free_count = MAX_REQUESTS.saturating_sub(total.in_flight_count);
        let free_bytes = self.max_reserved_bytes.saturating_sub(total.reserved_bytes);
        let is_allowed = if peer.is_unproven() {
            self.probe_credit.has_credit(peer.claim_class)
                && (2 * probes.window_count < self.window.get_size()
                    || self.iter_proven_peers().next().is_none())
                && probes.in_flight_count < MAX_REQUESTS / 2
        } else {
            // A peer holds no more than remains free, so stalling peers never hold everything.
            own.in_flight_count < peer.get_window_share(is_state_download).min(free_count)
                && own.reserved_bytes <= free_bytes.saturating_sub(peer.response_limit)
        };
        let has_capacity = free_count > 0
            && self.download_limit.allows_request(peer.is_unproven(), loads)
            && (own.window_count > 0 || loads.source_count < self.window.get_size())
            && own.open_count < peer.get_allowance(is_state_download)
            && total.open_count < MAX_OPEN_REQUESTS
            && peer.response_limit <= free_bytes;
        is_allowed && has_capacity
    }

    /// Returns the oldest request to another peer that is overdue and that `peer` can replace.
    fn find_straggler(&self, id: PeerId, peer: &Peer, now: Timestamp) -> Option<Ticket> {
        let is_replaceable = |request: &Request| {
            request.straggler_time.is_some_and(|time| time <= now)
                && self.selector.missing.contains(request.item)
                && peer.claims.items.contains(request.item)
                && (self.requests.values().filter(|other| other.item == request.item))
                    .all(|other| other.is_in_flight && other.peer != id)
        };
        let stragglers = self.requests.iter().filter(|(_, request)| is_replaceable(request));
        let is_ordinary = |request: &Request| !self.selector.prioritized.contains(&request.item);
        stragglers.min_by_key(|(_, request)| is_ordinary(request)).map(|(ticket, _)| *ticket)
    }

    /// Returns a requested item that `peer` claims, and for which no response has arrived.
    fn find_unanswered_item(&self, peer: &Peer) -> Option<Item> {
        self.requests.values().map(|request| request.item).find(|item| {
            self.selector.missing.contains(*item)
                && peer.claims.items.contains(*item)
                && self.requests.values().all(|it| it.item != *item || it.is_in_flight)
        })
    }

    fn assign_item(
        &mut self,
        id: PeerId,
        extra_probe: Option<ExtraProbe>,
        loads: &mut Loads,
        now: Timestamp,
    ) -> Option<Action> {
        let peer = self.peers.get(&id)?;
        let (own_load, is_trial) =
            (loads.get_peer_load(id), extra_probe == Some(ExtraProbe::Trial));
        let straggler = self.find_straggler(id, peer, now);
        let straggler_item = straggler.map(|ticket| self.requests[&ticket].item);
        // A second copy costs bytes, so it is only for an idle peer or an item that a client needs.
        let item = (straggler_item.filter(|item| self.selector.prioritized.contains(item)))
            .or_else(|| self.selector.select_item(&peer.claims.items))
            .or(straggler_item
                .filter(|_| own_load.in_flight_count == 0 && !self.download_limit.is_capped))
            .or_else(|| is_trial.then(|| self.find_unanswered_item(peer))?)?;
        if let Some(ticket) = straggler.filter(|_| straggler_item == Some(item) && !is_trial) {
            self.requests.entry(ticket).and_modify(|request| request.straggler_time = None);
        }

        let (max_bytes, is_probe) = (peer.response_limit, peer.is_unproven());
        let latency_factor = STRAGGLER_LATENCY_FACTOR / if is_probe { 2 } else { 1 };
        let straggler_age = (self.mean_latency * latency_factor).max(MIN_STRAGGLER_AGE);
        let ticket = Ticket(self.next_ticket);
        self.next_ticket += 1;
        self.probe_credit.add_credit(peer.claim_class, -f64::from(is_probe));
        self.selector.requested.insert(item);
        let timeout = match is_trial {
            true => TRIAL_PROBE_TIMEOUT,
            false => {
                BASE_REQUEST_TIMEOUT
                    + Duration::from_secs((max_bytes / MIN_BYTES_PER_SECOND) as u64)
            }
        };
        let request = Request {
            peer: id,
            item,
            send_time: now,
            timeout,
            concurrency: own_load.in_flight_count + 1,
            reserved_bytes: max_bytes,
            is_probe,
            extra_probe,
            claim_class: peer.claim_class,
            is_in_flight: true,
            // The ordinary probes of an item keep their pace.
            straggler_time: (!is_trial).then_some(now + straggler_age),
        };
        loads.add_request(&request, now);
        self.requests.insert(ticket, request);
        self.peers.entry(id).and_modify(|peer| peer.has_had_request = true);
        Some(Action::Request { ticket, peer: id, item, max_bytes, timeout })
    }
}
