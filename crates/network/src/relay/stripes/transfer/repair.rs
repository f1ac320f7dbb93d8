//! When a stripe is late, and how it is repaired.
//!
//! A stripe's route tells when its shards are due. If they are late, the node requests them from a
//! backup. If that fails too, it asks peers to report when they have one, and requests them from the
//! first that does. Such a peer has a source of its own, so those requests form no cycle. The node
//! also tells its subtree to wait, so that most descendants of a failed relay need no repair of their own.

use std::time::Duration;

use cassowary_shards::{Layout, STRIPE_COUNT, ShardHeader};
use cassowary_types::Timestamp;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Exchange, ShardSet, Transfer, collect_stripes, compute_upload_time};
use crate::relay::peers::PeerIndex;
use crate::relay::stripes::routes::{Cost, StripeMask, iter_stripes};
use crate::relay::stripes::tree::Trees;
use crate::relay::wire::Frame;

/// How late a shard may be: a quarter of the payload's upload time, since a needless repair costs a
/// large payload more than a small one.
const MIN_TIMEOUT: Duration = Duration::from_millis(15);
const MAX_TIMEOUT: Duration = Duration::from_millis(30);
/// A header takes the shortest path, and so arrives this long before the first shard.
const HEADER_LEAD: Duration = Duration::from_millis(60);
/// The limit of `Progress::repair_duration`. A small payload waits less, since its duplicates are cheap.
const MAX_REPAIR_DURATION: Duration = Duration::from_millis(120);
/// A stripe that is this many times slower than `REFERENCE_RATE` on average also stalls.
const MAX_SLOWDOWN: u32 = 5;
/// A payload's *lag* is how far its shards are behind this many times their upload time.
const LAG_FREE_SLOWDOWN: u32 = 2;
/// Shards meet a *shared queue* if the last frames of all their sources, and of this many, have waited this long.
const MIN_SHARED_QUEUE_SOURCE_COUNT: usize = 3;
const MIN_SHARED_QUEUE_DELAY: Duration = Duration::from_millis(60);
/// Slow sources look like a shared queue. The first incomplete stripe is therefore a *probe*, which gets at most this
/// lag. If its repair meets no queue, a longer lag ends.
const MAX_PROBE_LAG: Duration = Duration::from_millis(500);
/// A transfer that has half of its shards and gets no further one for this time is *idle*. A queue would keep
/// delivering, so the rest is behind failed relays, and the allowances for queues do not apply.
const IDLE_DURATION: Duration = Duration::from_millis(400);
/// Peers that are queried at the first stall of a stripe without a backup. Each stall doubles it.
const FIRST_QUERY_PEER_COUNT: usize = 8;
/// Peers can drop queries and stop answering them, so they are repeated, ever more rarely.
const MIN_REPEAT_INTERVAL: Duration = Duration::from_millis(500);
/// Stripes with a parent that are repaired at a time. If more are late, the network is slow, and
/// further requests would add a copy to its load.
const MAX_OPEN_REPAIRS: u32 = 6;
/// Timeouts double for each such part of the payload that arrives twice, so that a slow link adds
/// little load to itself.
const DOUBLINGS_PER_COPY: usize = 4;
const MAX_TIMEOUT_EXPONENT: usize = 6;
/// A source is slow if another has delivered this many times as many shards.
const MAX_SOURCE_SLOWDOWN: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    /// The parent or a requested peer is expected to send the stripe.
    Awaited,
    /// The first offer leads to a request.
    Queried,
}

struct Stripe {
    /// The parent when the header arrived.
    parent: Option<PeerIndex>,
    /// How much longer the route is than the shortest of all stripes.
    delay: Duration,
    status: Status,
    /// The stripe stalls a timeout after this.
    expected_at: Timestamp,
    stall_count: u32,
    is_late_at_parent: bool,
    /// See `MAX_PROBE_LAG`.
    is_probe: bool,
    /// The peer that is asked at the first stall, with its link's delay.
    backup: Option<(PeerIndex, Cost)>,
}

pub struct Progress {
    stripes: [Stripe; STRIPE_COUNT],
    /// The usual time between two shards of a stripe.
    row_time: Duration,
    timeout: Duration,
    timeout_extension: Duration,
    /// The further time that a parent gets until the key is out.
    sealed_extension: Duration,
    /// The lag when the shards last met a shared queue. A repair would pass that too, so sources get further time.
    lag: Duration,
    /// See `IDLE_DURATION`.
    is_idle: bool,
    received_bytes: usize,
    /// The time that a parent gets for its repair.
    repair_duration: Duration,
    pub header_at: Timestamp,
    first_shard_at: Option<Timestamp>,
    is_reviewed: bool,
    /// When all queries are sent again.
    repeats_at: Timestamp,
    duplicate_count: usize,
    /// The stripes of which the children know that they are late.
    reported: StripeMask,
    /// This node has computed the missing shards.
    pub is_stopped: bool,
}

fn compute_timeout(layout: Layout) -> Duration {
    (compute_upload_time(layout.get_byte_count()) / 4).clamp(MIN_TIMEOUT, MAX_TIMEOUT)
}

impl Progress {
    pub fn new(
        layout: Layout,
        trees: Option<&Trees>,
        min_timeout: Duration,
        now: Timestamp,
    ) -> Self {
        let timeout = compute_timeout(layout).max(min_timeout);
        let backups = trees.map(Trees::select_backups).unwrap_or_default();
        let get_delay =
            |stripe| Some(Duration::from_millis(trees?.get_route(stripe)?.delay.into()));
        let min_delay = (0..STRIPE_COUNT).filter_map(get_delay).min();
        let parents = trees.map(Trees::get_parents).unwrap_or_default();
        let stripes = std::array::from_fn(|stripe| {
            let delay = get_delay(stripe).unwrap_or_default();
            let delay = delay.saturating_sub(min_delay.unwrap_or_default()).min(HEADER_LEAD);
            Stripe {
                parent: parents[stripe],
                delay,
                status: Status::Awaited,
                expected_at: min_delay
                    .map_or(now.saturating_sub(timeout), |_| now + HEADER_LEAD + delay),
                stall_count: 0,
                is_late_at_parent: false,
                is_probe: false,
                backup: backups[stripe],
            }
        });
        let row_time = compute_upload_time(layout.shard_bytes * STRIPE_COUNT);
        Self {
            stripes,
            row_time,
            timeout,
            timeout_extension: Duration::ZERO,
            sealed_extension: compute_upload_time(layout.get_byte_count()).min(min_timeout * 2),
            lag: Duration::ZERO,
            is_idle: false,
            received_bytes: 0,
            repair_duration: (compute_upload_time(layout.get_byte_count())
                .saturating_sub(MIN_TIMEOUT)
                * 4)
            .min(MAX_REPAIR_DURATION),
            header_at: now,
            first_shard_at: None,
            is_reviewed: false,
            repeats_at: now + MIN_REPEAT_INTERVAL,
            duplicate_count: 0,
            reported: 0,
            is_stopped: false,
        }
    }

    pub fn record_shard(&mut self, stripe: usize, byte_count: usize, now: Timestamp) {
        let next_row_at = now + self.row_time;
        // The first shard tells when the other stripes start, more exactly than the header.
        if self.first_shard_at.is_none() {
            let delay = self.stripes[stripe].delay;
            for other in
                self.stripes.iter_mut().filter(|it| it.stall_count == 0 && !it.is_late_at_parent)
            {
                other.expected_at = next_row_at + other.delay.saturating_sub(delay);
            }
        }
        self.received_bytes += byte_count;
        self.first_shard_at.get_or_insert(now);
        let credit = compute_upload_time(byte_count * STRIPE_COUNT) * MAX_SLOWDOWN;
        let Stripe { expected_at, status, .. } = &mut self.stripes[stripe];
        *expected_at = (next_row_at + self.row_time).clamp(*expected_at, *expected_at + credit);
        *status = Status::Awaited;
    }

    /// Returns the time from which the timeout of `stripe` runs. A stripe without a source gains nothing by waiting.
    fn get_due_time(&self, stripe: &Stripe) -> Timestamp {
        let lag = if stripe.is_probe { self.lag.min(MAX_PROBE_LAG) } else { self.lag };
        stripe.expected_at
            + match (stripe.status, stripe.stall_count, stripe.parent) {
                _ if self.is_idle => Duration::ZERO,
                (Status::Queried, ..) | (_, 0, None) => Duration::ZERO,
                (_, 0, _) => lag * 2 + self.sealed_extension,
                _ => lag,
            }
    }

    /// Returns the stripes that have been due for `timeout` at `now`.
    fn select_late_stripes(&self, timeout: Duration, now: Timestamp) -> StripeMask {
        self.select_stripes(|stripe| self.get_due_time(stripe) + timeout <= now)
    }

    pub fn get_parent_stripes(&self, peer: PeerIndex) -> StripeMask {
        self.select_stripes(|it| it.parent == Some(peer))
    }

    fn select_stripes(&self, predicate: impl Fn(&Stripe) -> bool) -> StripeMask {
        (0..STRIPE_COUNT).filter(|it| predicate(&self.stripes[*it])).map(|it| 1 << it).sum()
    }
}

impl Transfer {
    /// Ends the long timeout of a ciphertext. Shards that are late by now get all of the short one.
    pub fn handle_reveal(&mut self, now: Timestamp) {
        self.progress.timeout = compute_timeout(self.layout);
        self.progress.sealed_extension = Duration::ZERO;
        self.progress.stripes.iter_mut().for_each(|it| it.expected_at = it.expected_at.max(now));
    }

    pub fn set_timeout_extension(&mut self, timeout_extension: Duration) {
        self.progress.timeout_extension = timeout_extension;
    }

    /// Call it after each new shard, with its `sender`. A payload fills a queue before round trips show it.
    pub fn update_lag(
        &mut self,
        sender: PeerIndex,
        get_inbound_delay: impl Fn(PeerIndex) -> Option<Duration> + Copy,
        now: Timestamp,
    ) {
        let sources = self.exchanges.iter().filter(|(_, exchange)| exchange.delivered_count > 0);
        let probes = self.progress.select_stripes(|it| it.is_probe);
        let mut delays = sources.filter_map(move |(peer, _)| get_inbound_delay(*peer));
        if delays.clone().count() >= MIN_SHARED_QUEUE_SOURCE_COUNT
            && delays.all(|delay| delay >= MIN_SHARED_QUEUE_DELAY)
            && let Some(started_at) = self.progress.first_shard_at
        {
            let duration = compute_upload_time(self.progress.received_bytes) * LAG_FREE_SLOWDOWN;
            self.progress.lag = now.saturating_sub(started_at + HEADER_LEAD + duration);
            let incomplete = collect_stripes(self.layout, self.missing.ones());
            if let Some(stripe) = iter_stripes(incomplete).next() {
                self.progress.stripes[stripe].is_probe = true;
            }
        } else if self.progress.lag > MAX_PROBE_LAG
            && self.exchanges.get(&sender).is_some_and(|it| it.sent_requests & probes != 0)
            && get_inbound_delay(sender).is_some_and(|delay| delay < MIN_SHARED_QUEUE_DELAY)
        {
            self.progress.lag = Duration::ZERO;
        }
    }

    fn get_timeout(&self) -> Duration {
        let exponent = self.progress.duplicate_count * DOUBLINGS_PER_COPY
            / self.frames.len().max(STRIPE_COUNT);
        self.progress.timeout * (1 << exponent.min(MAX_TIMEOUT_EXPONENT))
            + self.progress.timeout_extension * u32::from(!self.progress.is_idle)
    }

    /// Counts a further copy of the shard `index`, if it is due to a repair.
    pub(super) fn record_duplicate(&mut self, sender: PeerIndex, index: usize) {
        let stripe = self.layout.get_stripe(index);
        let is_requested =
            self.exchanges.get(&sender).is_some_and(|it| it.sent_requests >> stripe & 1 == 1);
        let is_source = is_requested || self.progress.stripes[stripe].parent == Some(sender);
        self.progress.duplicate_count += usize::from(is_source);
    }

    pub fn handle_offer(&mut self, peer: PeerIndex, shards: &ShardSet) {
        self.exchanges.entry(peer).or_default().offered.union_with(shards);
    }

    /// Gives the parent `peer` time for its repair of `stripes`, once.
    pub fn handle_late_stripes(&mut self, peer: PeerIndex, stripes: StripeMask, now: Timestamp) {
        let stripes = stripes
            & collect_stripes(self.layout, self.missing.ones())
            & self.progress.select_stripes(|it| it.parent == Some(peer) && !it.is_late_at_parent);
        let repair_duration = self.progress.repair_duration.max(self.progress.timeout);
        for stripe in iter_stripes(stripes) {
            let stripe = &mut self.progress.stripes[stripe];
            (stripe.is_late_at_parent, stripe.status) = (true, Status::Awaited);
            stripe.expected_at = stripe.expected_at.max(now + repair_duration);
        }
        self.report_late_stripes(stripes);
    }

    fn report_late_stripes(&mut self, stripes: StripeMask) {
        let unreported = stripes & !self.progress.reported;
        self.progress.reported |= stripes;
        for (peer, exchange) in &self.exchanges {
            if let stripes @ 1.. = exchange.pushed & unreported {
                self.outbox.push((*peer, Frame::LateStripes { id: self.id, stripes }.encode()));
            }
        }
    }

    fn iter_missing(&self, stripes: StripeMask) -> impl Iterator<Item = usize> {
        self.missing.ones().filter(move |index| stripes >> self.layout.get_stripe(*index) & 1 == 1)
    }

    /// Returns the incomplete stripes that this node or a peer waits for. A stalled stripe without
    /// children is not among them while parity replaces it with a shard to spare.
    pub(super) fn find_needed_stripes(&self, stalled: StripeMask) -> StripeMask {
        let incomplete = collect_stripes(self.layout, self.missing.ones());
        let served = self.exchanges.values().fold(0, |stripes, it| {
            let queried = it.queried.ones().filter(|_| self.is_complete());
            stripes | it.pushed | collect_stripes(self.layout, it.requested.ones().chain(queried))
        });
        incomplete
            & match self.count_needed() {
                0 => served,
                count if stalled != 0 && self.iter_missing(!stalled).count() > count => {
                    served | !stalled
                }
                _ => StripeMask::MAX,
            }
    }

    /// Returns those of the `needed` stripes that are `late` and exceed `MAX_OPEN_REPAIRS`.
    fn find_postponed_stripes(&self, needed: StripeMask, late: StripeMask) -> StripeMask {
        let with_parent = needed & self.progress.select_stripes(|it| it.parent.is_some());
        let open = with_parent & self.progress.select_stripes(|it| it.stall_count > 0);
        let free_count = MAX_OPEN_REPAIRS.saturating_sub(open.count_ones());
        iter_stripes(with_parent & late & !open).skip(free_count as usize).map(|it| 1 << it).sum()
    }

    /// Sends the queries and requests that are due. Returns when the next stripe stalls.
    pub(super) fn repair_stripes(
        &mut self,
        now: Timestamp,
        list_peers: impl FnOnce() -> Vec<(PeerIndex, Duration)>,
        random: &mut impl Rng,
    ) -> Option<Timestamp> {
        if self.progress.is_stopped {
            return None;
        }
        if self.is_repair_postponed {
            return Some(now + MAX_TIMEOUT);
        }
        let has_half = 2 * self.count_needed() <= self.layout.data_count;
        let idle_at = has_half.then_some(self.updated_at + IDLE_DURATION);
        self.progress.is_idle = idle_at.is_some_and(|time| time <= now);
        let timeout = self.get_timeout();
        let late = self.progress.select_late_stripes(timeout, now);
        let queried = self.progress.select_stripes(|it| it.status == Status::Queried);
        let mut needed = self.find_needed_stripes(late | queried);
        if !self.is_complete() {
            needed &= !self.find_postponed_stripes(needed, late);
            // Stripes that are about to stall again share the frames of those that stall now.
            let nearly_late = self.progress.select_late_stripes(timeout / 2, now);
            if needed & late != 0 {
                self.query_stripes(needed & (late | queried & nearly_late), list_peers, now);
            }
            let queried = self.progress.select_stripes(|it| it.status == Status::Queried);
            self.request_stripes(needed & queried, now, random);
        }
        let stripes = iter_stripes(needed).map(|it| &self.progress.stripes[it]);
        let stalls_at = stripes.map(|it| self.progress.get_due_time(it)).min()? + timeout;
        if !self.is_complete() {
            return idle_at.filter(|time| *time > now).into_iter().chain([stalls_at]).min();
        }
        // Peers wait for shards that parity has replaced here. The payload is delivered first.
        let encodes_at = stalls_at.max(self.updated_at + timeout / 3);
        if now < encodes_at {
            return Some(encodes_at);
        }
        self.add_local_shards(self.compute_shards().unwrap_or_default(), f64::INFINITY, now);
        None
    }

    /// Returns all shards of the complete payload, or `None` if its parity is inconsistent.
    fn compute_shards(&self) -> Option<Vec<Vec<u8>>> {
        let (topic, body) = self.join_shards()?;
        Some(ShardHeader::split_payload(topic, &body)?.1)
    }

    /// Requests each of `stripes` from its backup, or else queries peers for it.
    fn query_stripes(
        &mut self,
        mut stripes: StripeMask,
        list_peers: impl FnOnce() -> Vec<(PeerIndex, Duration)>,
        now: Timestamp,
    ) {
        self.report_late_stripes(stripes);
        let timeout = self.get_timeout();
        for index in iter_stripes(stripes) {
            let stripe = &mut self.progress.stripes[index];
            stripe.stall_count += 1;
            // Without trees, peers have to ask for the stripe as well.
            let wait = if stripe.parent.is_some() { Duration::ZERO } else { MAX_TIMEOUT };
            (stripe.status, stripe.expected_at) =
                (Status::Queried, now + wait + timeout * (stripe.stall_count / 4).pow(2));
            if let Some((peer, delay)) = stripe.backup.take() {
                self.request_stripe(index, peer, Duration::from_millis(delay.into()) * 2, now);
                stripes &= !(1 << index);
            }
        }
        let repeated = self
            .progress
            .select_stripes(|it| it.stall_count > 3 && now >= self.progress.repeats_at);
        if repeated & stripes != 0 {
            self.progress.repeats_at = now + now.saturating_sub(self.progress.header_at) * 3;
            stripes |= repeated & collect_stripes(self.layout, self.missing.ones());
        }
        for (rank, (peer, round_trip)) in list_peers().into_iter().enumerate() {
            let includes_peer =
                |it: &Stripe| 2 * rank < FIRST_QUERY_PEER_COUNT << it.stall_count.min(8);
            let exchange = self.exchanges.entry(peer).or_default();
            let stripes = stripes
                & self.progress.select_stripes(includes_peer)
                & (repeated | !exchange.sent_queries);
            exchange.round_trip = round_trip;
            exchange.sent_queries |= stripes;
            if stripes != 0 {
                let header = exchange.send_header(&self.header);
                let query = Frame::QueryShards {
                    id: self.id,
                    shards: self.iter_missing(stripes).collect(),
                };
                self.outbox.extend(header.into_iter().chain([query.encode()]).map(|it| (peer, it)));
            }
        }
    }

    /// Requests each of `stripes` from the nearest peer that has offered it.
    fn request_stripes(&mut self, mut stripes: StripeMask, now: Timestamp, random: &mut impl Rng) {
        // Without this limit of open requests, the first holder would be asked for a whole copy.
        let window = STRIPE_COUNT.div_ceil(self.exchanges.len().max(1));
        while let Some(stripe) = iter_stripes(stripes).choose(random) {
            let (bit, Stripe { parent, stall_count, .. }) =
                (1 << stripe, &self.progress.stripes[stripe]);
            stripes &= !bit;
            let is_eligible = |(peer, exchange): &(&PeerIndex, &Exchange)| {
                let offered =
                    collect_stripes(self.layout, exchange.offered.intersection(&self.missing));
                // A parent that offers what it should have pushed withholds it, unless this node has
                // dropped it. Other peers therefore get two timeouts to offer it.
                (*parent != Some(**peer) || *stall_count > 2)
                    && offered & !exchange.sent_requests & bit != 0
                    && ((offered & exchange.sent_requests).count_ones() as usize) < window
            };
            let holders = self.exchanges.iter().filter(is_eligible);
            if let Some((round_trip, peer)) = holders.map(|(peer, it)| (it.round_trip, *peer)).min()
            {
                self.request_stripe(stripe, peer, round_trip, now);
            }
        }
    }

    /// Requests the stripes of the parent `peer`, whose push this node cancelled before it had the header.
    pub fn resume_push(&mut self, peer: PeerIndex, round_trip: Duration, now: Timestamp) {
        let incomplete = collect_stripes(self.layout, self.missing.ones());
        for stripe in iter_stripes(incomplete & self.progress.get_parent_stripes(peer)) {
            self.request_stripe(stripe, peer, round_trip, now);
        }
    }

    fn request_stripe(
        &mut self,
        index: usize,
        peer: PeerIndex,
        round_trip: Duration,
        now: Timestamp,
    ) {
        self.exchanges.entry(peer).or_default().sent_requests |= 1 << index;
        self.redundant_since.get_or_insert(now);
        let stripe = &mut self.progress.stripes[index];
        (stripe.status, stripe.expected_at) = (Status::Awaited, now + round_trip);
        metrics::counter!("cassowary_relay_repaired_stripes_total").increment(1);
        let shards = self.iter_missing(1 << index).collect();
        self.outbox.push((peer, Frame::RequestShards { id: self.id, shards }.encode()));
    }

    /// Returns, once, the parents that have not delivered their stripes of a payload that was
    /// available, and the peers that have sent nothing of a stripe that they had offered. A peer
    /// that has delivered most of its stripes, or was not among the slow sources, owes no cancelled shard.
    pub fn take_failed_sources(&mut self) -> Vec<PeerIndex> {
        if !self.is_complete() || std::mem::replace(&mut self.progress.is_reviewed, true) {
            return Vec::new();
        }
        let layout = self.layout;
        for parent in self.progress.stripes.iter().filter_map(|stripe| stripe.parent) {
            self.exchanges.entry(parent).or_default();
        }
        let max_delivered_count =
            self.exchanges.values().map(|it| it.delivered_count).max().unwrap_or(0);
        let failed = self.exchanges.iter().filter(|(peer, exchange)| {
            let pushed = self.progress.get_parent_stripes(**peer);
            let mut expected = iter_stripes(pushed).flat_map(|stripe| layout.iter_stripe(stripe));
            let promised =
                exchange.sent_requests & collect_stripes(layout, exchange.offered.ones());
            let mut settled = exchange.shared.clone();
            if exchange.delivered_count * 2 > expected.clone().count()
                || exchange.delivered_count * MAX_SOURCE_SLOWDOWN > max_delivered_count
            {
                settled.union_with(&exchange.sent_cancellations);
            }
            expected.any(|index| !settled.contains(index))
                || promised & !collect_stripes(layout, settled.ones()) != 0
        });
        let failed = Vec::from_iter(failed.map(|(peer, _)| *peer));
        // With inconsistent parity, a parent cannot compute the shards that it has not received.
        let is_builder_at_fault =
            !failed.is_empty() && self.header.has_parity() && self.compute_shards().is_none();
        if is_builder_at_fault { Vec::new() } else { failed }
    }
}
