//! Decides which peer is asked next, for how much, and when the same data may be asked elsewhere.
//!
//! The peers that offer data in a class take turns, and the fastest of them get at least half of
//! the class's time. The size of a request follows its peer's measured rate. A fetch
//! reserves its subject in its class and the later ones. For another peer it is *overdue* once it has run for twice that peer's own
//! response time; that peer may then ask for the same data, and cancels an overdue fetch if
//! `max_fetch_count` are in flight. A slow peer thus delays no fast one, and when every peer is slow,
//! none repeats the work of another. See `journal/sync.md`.
//!
//! Only a second fetch can tell a slow peer from a saturated downlink. A *duplicate* fetch of a payload
//! is cancelled if it does not raise the throughput of all payload fetches. While that throughput
//! lasts, an *original* fetch that makes progress is not overdue for the duplicate's peer. Otherwise a
//! payload fetch is soon overdue for a peer that has just delivered a large response much faster.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use cassowary_types::p2p::{NetworkCommand, PeerId, RequestError, RequestId};
use cassowary_types::{Backoff, FairBudget, Root, Standing, Timestamp};

use super::fetch_class::{FetchClass, Subject};
use super::limits::{
    FETCH_POOL, MAX_BLOCKS_PER_REQUEST, MAX_DISCARDED_DUPLICATE_BYTES, MAX_FETCH_COUNT,
    MAX_RESPONSE_BYTES, RESPONSE_TARGET_BYTES,
};
use super::progress::{Progress, ThroughputWindow};
use super::requester::Requester;
use crate::import::Context;

/// A request names as many items as its peer has delivered in this time.
const TARGET_RESPONSE_TIME: Duration = Duration::from_millis(600);
/// Finalized blocks come one response after another, and from busy peers each takes a long time
/// whatever its size. Their requests name at least what any peer has lately delivered in this time.
const FINALIZED_RESPONSE_TIME: Duration = Duration::from_millis(900);
/// A faster response counts as taking this long.
const MIN_RESPONSE_TIME: Duration = Duration::from_millis(10);

/// A first response takes up to this many round trips, as the congestion window opens.
const ROUND_TRIPS_PER_FETCH: u32 = 8;
/// Slow round trips lengthen `min_delay` by at most this factor.
const MAX_DELAY_FACTOR: u32 = 4;

/// The downlink counts as saturated at this percentage of a measured throughput.
const SATURATION_PERCENT: usize = 66;
/// See `Source::is_much_faster`.
const MIN_SPEEDUP_FACTOR: u32 = 4;

/// What a peer can be asked for in one class.
#[derive(Debug)]
pub enum Offer {
    Available(Subject),
    /// Its data is reserved, or depends on data that is being fetched.
    Blocked,
    /// Nothing until the next `Scheduler::add_offer`.
    Exhausted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Failure,
    #[default]
    NoNewData,
    NewData {
        item_count: usize,
    },
}

#[derive(Debug)]
pub struct Fetch {
    pub peer: PeerId,
    pub class: FetchClass,
    pub subject: Subject,
    /// Whether the peer has claimed data of the class again since the request.
    pub has_later_offer: bool,
    sent_at: Timestamp,
    /// Zero until it ends.
    duration: Duration,
    /// Of the peer's previous fetch in the class.
    previous_outcome: Outcome,
    /// Recorded for payloads only.
    progress: Option<Progress>,
    /// The `Source::transfer_time` at `sent_at`.
    previous_transfer_time: Option<Duration>,
    /// Whether it repeated no original in flight, and `previous_outcome` is no failure.
    is_original: bool,
    /// Whether another fetch has delivered one of its payloads.
    is_superseded: bool,
    /// The bytes in `Scheduler::throughput` at `sent_at`.
    initial_window_bytes: usize,
}

impl Fetch {
    /// Compares only the first payloads, since a response ends after a large one.
    fn is_repeated_by(&self, class: FetchClass, subject: &Subject) -> bool {
        self.class <= class
            && matches!((&self.subject, subject), (Subject::Payloads(roots), Subject::Payloads(other_roots))
                if roots.first() == other_roots.first())
    }

    /// Such a fetch is never redundant. It does not count as throughput, or hostile duplicates could
    /// sustain the reservation of a slow original.
    fn is_retained_duplicate(&self) -> bool {
        !self.is_original && self.has_large_response()
    }

    /// Returns the time that `MAX_RESPONSE_BYTES` take at its rate, or else at that of the peer's previous fetch.
    fn estimate_transfer_time(&self) -> Option<Duration> {
        let duration = self.progress.and_then(|it| it.estimate_duration(MAX_RESPONSE_BYTES));
        duration.or(self.previous_transfer_time)
    }

    fn has_large_response(&self) -> bool {
        self.progress.is_some_and(|it| it.received_bytes > MAX_DISCARDED_DUPLICATE_BYTES)
    }

    /// Returns the time until which an original counts as making progress. A duplicate never does,
    /// or peers could extend one reservation in turn.
    fn get_stall_time(&self, delay: Duration) -> Timestamp {
        self.progress
            .filter(|_| self.is_original)
            .map_or(Timestamp::ZERO, |it| it.last_time + delay)
    }
}

/// The record of one peer in one class.
#[derive(Clone, Copy, Debug, Default)]
struct Source {
    response_time: Duration,
    /// The time of a status exchange when the peer made its offer. It rises with the load of both hosts.
    round_trip: Duration,
    /// New items per `TARGET_RESPONSE_TIME`, in the last response that had any.
    item_rate: usize,
    /// The last `Fetch::estimate_transfer_time`.
    transfer_time: Option<Duration>,
    /// The same with the latency, if the last fetch delivered `RESPONSE_TARGET_BYTES` and a new payload.
    verified_transfer_time: Option<Duration>,
    standing: Standing,
    last_outcome: Outcome,
    backoff: Backoff,
    /// With these bytes in `Scheduler::throughput`, a fetch from this peer would add little.
    saturation_bytes: Option<usize>,
    /// The time until which `Scheduler::throughput` holds `saturation_bytes`.
    saturated_until: Timestamp,
}

impl Source {
    /// Returns when `fetch` is overdue for this source. A peer that failed last time reserves
    /// nothing against those that did not, so false claims delay a class only once.
    fn get_overdue_time(&self, fetch: &Fetch, min_delay: Duration) -> Timestamp {
        if fetch.previous_outcome == Outcome::Failure && self.last_outcome != Outcome::Failure {
            return fetch.sent_at;
        }
        let min_delay = self.scale_delay(min_delay);
        let extended_time = fetch.get_stall_time(min_delay).min(self.saturated_until);
        let delay = match self.is_much_faster(fetch) {
            true if fetch.is_original => min_delay,
            true => Duration::ZERO,
            false => (2 * self.response_time).max(min_delay),
        };
        (fetch.sent_at + delay).max(extended_time)
    }

    fn is_much_faster(&self, fetch: &Fetch) -> bool {
        (self.verified_transfer_time)
            .is_some_and(|time| fetch.estimate_transfer_time() > Some(MIN_SPEEDUP_FACTOR * time))
    }

    fn set_saturation_bytes(&mut self, byte_count: Option<usize>, throughput: &ThroughputWindow) {
        self.saturation_bytes = byte_count;
        self.saturated_until =
            byte_count.map_or(Timestamp::ZERO, |it| throughput.find_expiry_time(it));
    }

    fn scale_delay(&self, min_delay: Duration) -> Duration {
        (ROUND_TRIPS_PER_FETCH * self.round_trip).clamp(min_delay, MAX_DELAY_FACTOR * min_delay)
    }

    /// Returns the size of a request beside `active_count` others. Responses of one size would end
    /// together, and leave the link idle for a round trip.
    fn select_item_count(
        &self,
        class: FetchClass,
        active_count: usize,
        requester: &mut Requester,
    ) -> usize {
        let (min_count, max_count) = class.get_item_counts().into_inner();
        let item_count = self.item_rate.min(max_count);
        let jitter = if active_count > 0 { requester.draw_jitter(item_count / 2) } else { 0 };
        (item_count - jitter).max(min_count)
    }
}

pub struct Scheduler {
    /// No fetch is overdue sooner.
    min_delay: Duration,
    /// The peers with an offer, by `FetchClass`. They are charged microseconds.
    turns: [FairBudget<PeerId, ()>; FetchClass::ALL.len()],
    sources: BTreeMap<(PeerId, FetchClass), Source>,
    fetches: BTreeMap<RequestId, Fetch>,
    /// The responses that the memory budget could hold at the last `send_fetches`.
    max_fetch_count: usize,
    /// The least size of a request for head blocks. It is 0 unless the last new ones were finalized.
    finalized_block_count: usize,
    /// Of the payload fetches, over `min_delay`.
    throughput: ThroughputWindow,
    /// Whether an original has failed within a large response, and no payload has been fetched since.
    has_failed_original: bool,
    /// Until this time, `send_fetches` has nothing to do.
    deadline: Option<Timestamp>,
}

impl Scheduler {
    pub fn new(min_delay: Duration) -> Self {
        let turns = FetchClass::ALL.map(|_| FairBudget::new(usize::MAX, usize::MAX));
        let (sources, fetches) = Default::default();
        Self {
            min_delay,
            turns,
            sources,
            fetches,
            max_fetch_count: MAX_FETCH_COUNT,
            finalized_block_count: 0,
            throughput: ThroughputWindow::new(min_delay),
            has_failed_original: false,
            deadline: None,
        }
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        for class in FetchClass::ALL {
            self.sources.remove(&(peer, class));
            self.turns[class as usize].remove(peer);
        }
        for (_, fetch) in Vec::from_iter(self.fetches.extract_if(.., |_, it| it.peer == peer)) {
            self.record_payload_outcome(&fetch, Outcome::Failure);
        }
        self.invalidate_offers();
    }

    /// Gives the connected `peer` turns in `class` until its offer is `Offer::Exhausted`.
    pub fn add_offer(&mut self, peer: PeerId, class: FetchClass, round_trip: Duration) {
        self.sources.entry((peer, class)).or_default().round_trip = round_trip;
        for fetch in self.fetches.values_mut() {
            fetch.has_later_offer |= (fetch.peer, fetch.class) == (peer, class);
        }
        if self.turns[class as usize].count_items_of(peer) == 0 {
            _ = self.turns[class as usize].push(peer, ());
        }
        self.invalidate_offers();
    }

    pub fn record_progress(&mut self, id: RequestId, received_bytes: usize, now: Timestamp) {
        if let Some(fetch) = self.fetches.get_mut(&id)
            && let Subject::Payloads(_) = fetch.subject
        {
            let previous_bytes = fetch.progress.map_or(0, |it| it.received_bytes);
            if !fetch.is_retained_duplicate() {
                self.throughput.record_bytes(received_bytes.saturating_sub(previous_bytes), now);
            }
            let count_faster_sources =
                |fetch: &Fetch| self.sources.values().filter(|it| it.is_much_faster(fetch)).count();
            let previous_count = count_faster_sources(fetch);
            let progress = fetch.progress.get_or_insert(Progress::new(received_bytes, now));
            (progress.received_bytes, progress.last_time) = (received_bytes, now);
            if count_faster_sources(fetch) > previous_count {
                self.invalidate_offers();
            }
            for source in self.sources.values_mut() {
                source.set_saturation_bytes(source.saturation_bytes, &self.throughput);
            }
        }
    }

    fn measure_saturation_bytes(&self, now: Timestamp) -> usize {
        self.throughput.count_bytes(now) * SATURATION_PERCENT / 100
    }

    fn clear_saturation_bytes(&mut self) {
        self.sources.values_mut().for_each(|it| it.set_saturation_bytes(None, &self.throughput));
    }

    /// Returns whether `fetch` counts in `throughput`, and has run long enough to show its rate.
    fn is_rate_measured(&self, fetch: &Fetch, now: Timestamp) -> bool {
        let source = self.sources.get(&(fetch.peer, fetch.class));
        source.is_some_and(|it| fetch.sent_at + it.scale_delay(self.min_delay) <= now)
            && fetch.progress.is_some_and(|it| it.first_time + self.min_delay / 2 <= now)
            && !fetch.is_retained_duplicate()
    }

    /// Makes the next `send_fetches` look at every offer again.
    pub fn invalidate_offers(&mut self) {
        self.deadline = Some(Timestamp::ZERO);
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.deadline
    }

    /// Returns the time from which no fetch in flight is expected to end soon.
    pub fn get_idle_time(&self) -> Timestamp {
        let get_time = |fetch| Source::default().get_overdue_time(fetch, self.min_delay);
        self.fetches.values().map(get_time).max().unwrap_or_default()
    }

    /// `find_offer` gets the most items to ask for, and the subjects that are reserved.
    pub fn send_fetches(
        &mut self,
        mut find_offer: impl FnMut(PeerId, FetchClass, usize, &[&Subject]) -> Offer,
        requester: &mut Requester,
        context: &mut Context,
    ) {
        self.cancel_duplicate_fetches(requester, context);
        if self.deadline.take_if(|deadline| *deadline <= context.now).is_none() {
            return;
        }
        self.update_max_fetch_count();
        for class in FetchClass::ALL {
            while let Some((peer, offer)) =
                self.take_turn(class, &mut find_offer, requester, context.now)
            {
                if let Offer::Available(subject) = offer {
                    self.send_fetch(peer, class, subject, requester, context);
                    self.update_max_fetch_count();
                }
            }
        }
        if !self.fetches.values().any(|fetch| matches!(fetch.subject, Subject::Payloads(_))) {
            // The links can be faster by the next heal.
            self.clear_saturation_bytes();
            for source in self.sources.values_mut() {
                (source.transfer_time, source.verified_transfer_time) = (None, None);
            }
        }
        metrics::gauge!("cassowary_sync_requests_in_flight").set(self.fetches.len() as f64);
    }

    /// Measures the process's memory only if one more fetch would exceed the pool's guarantee.
    fn update_max_fetch_count(&mut self) {
        let needed_bytes = (self.fetches.len() + 1) * MAX_RESPONSE_BYTES;
        self.max_fetch_count = FETCH_POOL.get_limit(0, needed_bytes) / MAX_RESPONSE_BYTES;
    }

    /// Returns the next peer that may fetch and is not blocked. For the peers before it, lowers
    /// `deadline` to the time at which that can change.
    fn take_turn(
        &mut self,
        class: FetchClass,
        mut find_offer: impl FnMut(PeerId, FetchClass, usize, &[&Subject]) -> Offer,
        requester: &mut Requester,
        now: Timestamp,
    ) -> Option<(PeerId, Offer)> {
        let mut offer = Offer::Blocked;
        // Originals that make progress are not cancelled while they leave capacity for other fetches.
        let is_progressing = |fetch: &Fetch| now < fetch.get_stall_time(self.min_delay);
        let original_count = self.fetches.values().filter(|fetch| is_progressing(fetch)).count();
        let retains_originals = original_count <= self.max_fetch_count * 3 / 4;
        let (peer, ()) = self.turns[class as usize].pop_if(|peer, _| {
            let Some(source) = self.sources.get(&(peer, class)) else { return false };
            let get_overdue_time = |fetch| source.get_overdue_time(fetch, self.min_delay);
            let times = self.fetches.values().map(get_overdue_time);
            let is_retained = |fetch| {
                get_overdue_time(fetch) > now || (retains_originals && is_progressing(fetch))
            };
            let has_capacity = self.fetches.values().filter(|fetch| is_retained(fetch)).count()
                < self.max_fetch_count;
            let times = times.chain([source.backoff.get_retry_time()]).filter(|time| *time > now);
            self.deadline = times.chain(self.deadline).min();

            let class_fetches = self.fetches.values().filter(|fetch| fetch.class == class);
            // Only one of the fastest peers gets several requests at once.
            let is_ready =
                (class_fetches.clone().filter(|fetch| fetch.peer == peer)).all(|fetch| {
                    source.standing == Standing::Established && get_overdue_time(fetch) > now
                });
            let active_count = class_fetches.filter(|fetch| get_overdue_time(fetch) > now).count();
            if has_capacity
                && is_ready
                && source.backoff.is_due(now)
                && active_count < class.get_max_fetch_count()
            {
                let mut item_count = source.select_item_count(class, active_count, requester);
                if class == FetchClass::HeadBlocks {
                    item_count = item_count.max(self.finalized_block_count);
                }
                let reserved: Vec<&Subject> = (self.fetches.values())
                    .filter(|fetch| fetch.class <= class && get_overdue_time(fetch) > now)
                    .map(|fetch| &fetch.subject)
                    .collect();
                offer = find_offer(peer, class, item_count, &reserved);
            }
            !matches!(offer, Offer::Blocked)
        })?;
        Some((peer, offer))
    }

    fn send_fetch(
        &mut self,
        peer: PeerId,
        class: FetchClass,
        subject: Subject,
        requester: &mut Requester,
        context: &mut Context,
    ) {
        let (source, now) = (self.sources[&(peer, class)], context.now);
        if self.fetches.len() >= self.max_fetch_count {
            self.cancel_overdue_fetch(&source, requester, context);
        }
        let turns = &mut self.turns[class as usize];
        if source.standing == Standing::New {
            // Paid in advance, or each of many silent identities would go before a proven peer.
            turns.charge(peer, self.min_delay.as_micros() as usize);
        }
        _ = turns.push(peer, ());
        tracing::trace!(%peer, ?class, ?subject, "sending a fetch");
        let id =
            requester.send_request(peer, subject.get_name(), subject.encode_request(), context);
        let previous_outcome = source.last_outcome;
        let is_original = previous_outcome != Outcome::Failure
            && !self
                .fetches
                .values()
                .any(|it| it.is_original && it.is_repeated_by(class, &subject));
        self.fetches.insert(
            id,
            Fetch {
                peer,
                class,
                subject,
                has_later_offer: false,
                sent_at: now,
                duration: Duration::ZERO,
                previous_outcome,
                progress: None,
                previous_transfer_time: source.transfer_time,
                is_original,
                is_superseded: false,
                initial_window_bytes: self.throughput.count_bytes(now),
            },
        );
    }

    /// Returns whether `fetch` repeats an original that makes progress, and adds little throughput.
    fn is_fetch_redundant(&self, fetch: &Fetch, now: Timestamp) -> bool {
        !fetch.is_original
            && self.is_rate_measured(fetch, now)
            && fetch.initial_window_bytes >= self.measure_saturation_bytes(now)
            && self.fetches.values().any(|original| {
                original.is_repeated_by(fetch.class, &fetch.subject)
                    && now < original.get_stall_time(self.min_delay)
            })
    }

    fn cancel_duplicate_fetches(&mut self, requester: &mut Requester, context: &mut Context) {
        while !self.has_failed_original
            && let Some((&id, _)) =
                self.fetches.iter().find(|(_, it)| self.is_fetch_redundant(it, context.now))
        {
            self.cancel_unneeded_fetch(id, requester, context);
        }
    }

    /// Cancels the responses in progress whose payloads have all arrived as gossip. Shards can take most
    /// of a slot on a slow downlink, and a second copy would take that link from the next payload.
    /// A fetch that another has superseded runs on, since it measures its peer's response time.
    pub fn cancel_obsolete_fetches(
        &mut self,
        has_payload: impl Fn(Root) -> bool,
        requester: &mut Requester,
        context: &mut Context,
    ) {
        let is_obsolete = |fetch: &Fetch| {
            fetch.progress.is_some()
                && !fetch.is_superseded
                && matches!(&fetch.subject, Subject::Payloads(roots) if roots.iter().all(|it| has_payload(*it)))
        };
        while let Some((&id, _)) = self.fetches.iter().find(|(_, it)| is_obsolete(it)) {
            self.cancel_unneeded_fetch(id, requester, context);
        }
    }

    /// The cancellation neither is a failure nor clears one.
    fn cancel_unneeded_fetch(
        &mut self,
        id: RequestId,
        requester: &mut Requester,
        context: &mut Context,
    ) {
        if let Some(fetch) = self.cancel_fetch(id, context) {
            let outcome = fetch.previous_outcome.min(Outcome::NoNewData);
            self.record_outcome(&fetch, outcome, requester, context.now);
        }
    }

    fn cancel_fetch(&mut self, id: RequestId, context: &mut Context) -> Option<Fetch> {
        metrics::counter!("cassowary_sync_requests_cancelled_total").increment(1);
        context.commands.push(NetworkCommand::CancelRequest(id));
        self.finish_fetch(id, None, context.now)
    }

    /// Progress is unverified. After an original fails, it extends no reservation until a payload
    /// arrives, so that many identities delay a payload no longer than one.
    fn record_payload_outcome(&mut self, fetch: &Fetch, outcome: Outcome) {
        if outcome == Outcome::Failure && fetch.is_original && fetch.has_large_response() {
            self.has_failed_original = true;
            self.clear_saturation_bytes();
        } else if let (Subject::Payloads(roots), Outcome::NewData { .. }) =
            (&fetch.subject, outcome)
        {
            self.has_failed_original = false;
            for other in self.fetches.values_mut() {
                other.is_superseded |= matches!(&other.subject, Subject::Payloads(it) if it.iter().any(|root| roots.contains(root)));
            }
        }
    }

    /// The cancelled peer's response time rises to the time that it took, so peers that are all slow
    /// stop cancelling each other. Originals that make progress are cancelled last, and slow fetches
    /// before fast ones.
    fn cancel_overdue_fetch(
        &mut self,
        source: &Source,
        requester: &mut Requester,
        context: &mut Context,
    ) {
        let cancelled = (self.fetches.iter())
            .filter(|(_, fetch)| source.get_overdue_time(fetch, self.min_delay) <= context.now)
            .min_by_key(|(_, fetch)| {
                let progress =
                    fetch.progress.filter(|it| context.now < it.last_time + self.min_delay);
                let duration = progress.and_then(|it| it.estimate_duration(MAX_RESPONSE_BYTES));
                let is_progressing_original = context.now < fetch.get_stall_time(self.min_delay);
                (
                    is_progressing_original,
                    fetch.previous_outcome,
                    duration.map(Reverse),
                    Reverse(fetch.sent_at),
                )
            });
        if let Some((&id, _)) = cancelled
            && let Some(fetch) = self.cancel_fetch(id, context)
        {
            self.record_outcome(&fetch, Outcome::Failure, requester, context.now);
        }
    }

    /// Ends the fetch `id`. `record_outcome` must follow. After an `error`, its duration says
    /// nothing about the link.
    pub fn finish_fetch(
        &mut self,
        id: RequestId,
        error: Option<&RequestError>,
        now: Timestamp,
    ) -> Option<Fetch> {
        let mut fetch = self.fetches.remove(&id)?;
        self.invalidate_offers();
        fetch.duration = now.saturating_sub(fetch.sent_at).max(MIN_RESPONSE_TIME);
        let charged_duration = fetch.duration.min(self.min_delay);
        self.turns[fetch.class as usize].charge(fetch.peer, charged_duration.as_micros() as usize);
        let saturation_bytes = (!self.has_failed_original && self.is_rate_measured(&fetch, now))
            .then(|| self.measure_saturation_bytes(now));
        let source = self.sources.get_mut(&(fetch.peer, fetch.class))?;
        source.set_saturation_bytes(saturation_bytes, &self.throughput);
        match error {
            None => {
                source.response_time =
                    fetch.duration.max((source.response_time + fetch.duration) / 2);
                // Behind a slow link, each class would otherwise try every peer on the same data.
                for class in FetchClass::ALL {
                    let source = self.sources.entry((fetch.peer, class)).or_default();
                    if source.response_time.is_zero() {
                        source.response_time = fetch.duration;
                    }
                }
            }
            // A timeout lasts as long as the longest retry delay.
            Some(RequestError::Timeout) => source.backoff.reset(),
            Some(_) => {}
        }
        Some(fetch)
    }

    /// Returns the time from which the peer may be asked again in that class.
    pub fn record_outcome(
        &mut self,
        fetch: &Fetch,
        outcome: Outcome,
        requester: &mut Requester,
        now: Timestamp,
    ) -> Timestamp {
        self.invalidate_offers();
        self.record_payload_outcome(fetch, outcome);
        let turns = &mut self.turns[fetch.class as usize];
        let competitors = self.sources.iter().filter(|((peer, class), _)| {
            *class == fetch.class && *peer != fetch.peer && turns.count_items_of(*peer) > 0
        });
        let best_rate = competitors.map(|(_, source)| source.item_rate).max().unwrap_or(0);
        let Some(source) = self.sources.get_mut(&(fetch.peer, fetch.class)) else { return now };
        (source.last_outcome, source.standing) = (outcome, Standing::New);
        source.transfer_time = fetch.estimate_transfer_time();
        let verified_progress = fetch.progress.filter(|progress| {
            outcome > Outcome::NoNewData && progress.received_bytes >= RESPONSE_TARGET_BYTES
        });
        source.verified_transfer_time = verified_progress
            .map(|it| fetch.duration.mul_f64(MAX_RESPONSE_BYTES as f64 / it.received_bytes as f64));
        match outcome {
            Outcome::Failure => {
                source.item_rate = 0;
                requester.record_failure(&mut source.backoff, now);
            }
            Outcome::NoNewData => source.backoff.reset(),
            Outcome::NewData { item_count } => {
                source.backoff.reset();
                let factor = TARGET_RESPONSE_TIME.div_duration_f64(fetch.duration);
                source.item_rate = (item_count as f64 * factor) as usize;
                if fetch.class == FetchClass::HeadBlocks {
                    let is_finalized = matches!(fetch.subject, Subject::FinalizedBlocks(_));
                    let count = item_count as f64
                        * FINALIZED_RESPONSE_TIME.div_duration_f64(fetch.duration);
                    self.finalized_block_count = if is_finalized {
                        (count as usize)
                            .clamp(self.finalized_block_count * 7 / 8, MAX_BLOCKS_PER_REQUEST)
                    } else {
                        0
                    };
                }
                // Being the best so far is not enough, or slow peers would delay the first request to others.
                let is_fast =
                    factor >= 2.0 || source.item_rate >= 2 * fetch.class.get_item_counts().start();
                if is_fast && 2 * source.item_rate >= best_rate {
                    source.standing = Standing::Established;
                }
            }
        }
        turns.set_standing(fetch.peer, source.standing);
        source.backoff.get_retry_time()
    }

    /// Lets the peer of the failed `fetch` be asked again at once. That request still reserves nothing.
    pub fn reset_backoff(&mut self, fetch: &Fetch) {
        self.sources.entry((fetch.peer, fetch.class)).and_modify(|source| source.backoff.reset());
    }

    /// Makes every timer due.
    pub fn reset_timers(&mut self, now: Timestamp) {
        self.sources.values_mut().for_each(|source| source.backoff.reset());
        self.throughput = ThroughputWindow::new(self.min_delay);
        self.clear_saturation_bytes();
        self.fetches.values_mut().for_each(|fetch| (fetch.sent_at, fetch.progress) = (now, None));
        self.invalidate_offers();
    }
}
