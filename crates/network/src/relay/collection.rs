//! Collection of PTC votes and sync votes. See `docs/network.md`.
//!
//! A vote travels over one path to the collector of its region, which floods the sum of the votes
//! that it has received. Each vote has one path, so aggregates are disjoint and a block can merge
//! them. A node on the path floods the vote itself if no flooded message covers it in time.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use cassowary_types::constants::PTC_SIZE;
use cassowary_types::p2p::{Topic, Verdict};
use cassowary_types::{
    Decode, Encode, PayloadAttestation, PayloadAttestationData, PositionSet, Root, Signature,
    SignatureScheme, Slot, SyncVote, Timestamp,
};

use super::Relay;
use super::batches::Class;
use super::peers::{Peer, PeerIndex};
use super::wire::{Frame, get_topic_mask};
use crate::limits::{MAX_COLLECTION_ROUNDS, MAX_VOTES_PER_ROUND};

/// A path to a collector has only links up to this round trip.
pub(super) const MAX_LINK_ROUND_TRIP: Duration = Duration::from_millis(44);
const MAX_ROUTE_DELAY_MS: u16 = 64;
/// What each hop adds to a route's delay, for verification.
const HOP_DELAY_MS: u16 = 3;
/// A collector waits for one window after the first vote of an aggregate.
const PTC_WINDOWS_PER_SLOT: u32 = 300;
const SYNC_WINDOWS_PER_SLOT: u32 = 40;
/// A timeout allows this long for a node on the path that is still storing the payload.
const TIMEOUT_MARGINS_PER_SLOT: u32 = 120;
/// A collector does not wait for more PTC votes once it holds this many seats.
const FULL_AGGREGATE_SEAT_COUNT: usize = PTC_SIZE / 4;
/// A *large* PTC vote adds this many seats before the majority. Few fit, so they wait for no batch and no timeout
/// extension, and go to more peers.
const LARGE_VOTE_SEAT_COUNT: usize = PTC_SIZE / 16;

/// A sync vote is needed only by the next block, so its timeout allows more.
const SYNC_MARGIN_FACTOR: u32 = 5;
/// The range of the backoff of a next hop after a timeout. The first is short, because the fault may
/// be further along the path.
const PARENT_BACKOFF_SLOTS: [u32; 2] = [2, 128];
/// Limits the frames that only change a route. Each timeout changes routes, so an overloaded network
/// would otherwise send ever more of them.
const ROUTE_FRAMES_PER_SLOT: u32 = 12;
const ROUTE_BURST_SLOTS: u32 = 3;
/// The collectors whose least delay a node remembers after it has lost them, and for how many slots.
const MAX_LOST_COLLECTOR_COUNT: usize = 8;
const LOST_COLLECTOR_SLOTS: u32 = 4;

/// The way to a collector.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CollectorRoute {
    /// The collector's random number. The highest within `MAX_ROUTE_DELAY_MS` wins.
    pub priority: u64,
    pub delay_ms: u16,
}

impl CollectorRoute {
    /// A better route has a higher value.
    fn get_order(self) -> (u64, std::cmp::Reverse<u16>) {
        (self.priority, std::cmp::Reverse(self.delay_ms))
    }
}

/// What a vote signs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Subject {
    slot: Slot,
    beacon_block_root: Root,
    /// `None` in a sync vote.
    payload_present: Option<bool>,
}

#[derive(Clone, PartialEq)]
pub(super) struct SeatVote {
    subject: Subject,
    seats: PositionSet,
    signature: Signature,
}

impl SeatVote {
    #[deny(clippy::arithmetic_side_effects, clippy::indexing_slicing)]
    pub fn decode(topic: Topic, body: &[u8]) -> Option<Self> {
        let (slot, beacon_block_root, payload_present, bits, signature) = match topic {
            Topic::PtcVote => {
                let PayloadAttestation { aggregation_bits: bits, data, signature } =
                    Decode::from_ssz_bytes(body).ok()?;
                (data.slot, data.beacon_block_root, Some(data.payload_present), bits, signature)
            }
            Topic::SyncVote => {
                let vote = SyncVote::from_ssz_bytes(body).ok()?;
                (vote.slot, vote.beacon_block_root, None, vote.aggregation_bits, vote.signature)
            }
            _ => return None,
        };
        let subject = Subject { slot, beacon_block_root, payload_present };
        Some(Self { subject, seats: PositionSet::from_seats(&bits), signature })
    }

    fn encode(&self) -> (Topic, Bytes) {
        let Subject { slot, beacon_block_root, payload_present } = self.subject;
        let (aggregation_bits, signature) = (self.seats.to_seats(), self.signature);
        let Some(payload_present) = payload_present else {
            let vote = SyncVote { slot, beacon_block_root, aggregation_bits, signature };
            return (Topic::SyncVote, vote.as_ssz_bytes().into());
        };
        let data = PayloadAttestationData { beacon_block_root, slot, payload_present };
        let vote = PayloadAttestation { aggregation_bits, data, signature };
        (Topic::PtcVote, vote.as_ssz_bytes().into())
    }
}

/// Sums those of `votes` that are disjoint from the ones before them. Returns `None` if their keys cancel:
/// peers would refuse the sum, and the votes are flooded singly when they are due.
fn merge_votes<'a>(
    votes: impl Iterator<Item = &'a SeatVote>,
    scheme: SignatureScheme,
) -> Option<SeatVote> {
    let (mut subject, mut seats, mut signatures) = (None, PositionSet::default(), Vec::new());
    for vote in votes {
        if vote.seats.is_disjoint(&seats) {
            subject = Some(vote.subject);
            seats.insert_all(&vote.seats);
            signatures.push(&vote.signature);
        }
    }
    let signature = scheme.aggregate(signatures).filter(|sum| !scheme.is_refused_identity(sum))?;
    Some(SeatVote { subject: subject?, seats, signature })
}

/// A valid vote on its way to a collector.
struct Contribution {
    vote: SeatVote,
    /// `None` is this node, in both fields.
    sender: Option<PeerIndex>,
    receiver: Option<PeerIndex>,
    /// When this node floods the vote. `None` once a flooded message has covered it.
    due_at: Option<Timestamp>,
}

/// The valid votes on one subject.
#[derive(Default)]
struct Round {
    contributions: Vec<Contribution>,
    flooded: Vec<PositionSet>,
    flooded_seats: PositionSet,
    /// Whether two of `flooded` cannot be merged, and neither contains the other.
    has_overlap: bool,
    /// When the window of the collected PTC votes ends without the timeout extension. Only a large sum leaves then.
    window_ends_at: Option<Timestamp>,
    updated_at: Timestamp,
}

impl Round {
    fn iter_pending(&self) -> impl Iterator<Item = &Contribution> {
        self.contributions.iter().filter(|it| it.due_at.is_some())
    }

    /// Yields the pending votes of which this node is the collector.
    fn iter_collected(&self) -> impl Iterator<Item = &SeatVote> {
        self.iter_pending().filter(|it| it.receiver.is_none()).map(|it| &it.vote)
    }

    fn count_collected_seats(&self) -> usize {
        self.iter_collected().map(|vote| vote.seats.count_members()).sum()
    }

    /// Returns when this node floods the sum of the collected PTC votes, if that is before any of them is due.
    fn get_early_flood_time(&self) -> Option<Timestamp> {
        match self.count_collected_seats() {
            FULL_AGGREGATE_SEAT_COUNT.. => self.window_ends_at.and(Some(Timestamp::ZERO)),
            LARGE_VOTE_SEAT_COUNT.. => self.window_ends_at,
            _ => None,
        }
    }
}

pub(super) struct Collection {
    priority: u64,
    pub route: CollectorRoute,
    /// The next hop of `route`. Without one, this node is a collector.
    pub parent: Option<PeerIndex>,
    /// By priority, the least delay of each recent `route`, and the time until which that counts.
    earlier_routes: BTreeMap<u64, (u16, Timestamp)>,
    /// When the validator last accepted a PTC vote or sync vote of a peer.
    accepted_at: Option<Timestamp>,
    /// The validator has ignored all such votes for a slot, as while the node syncs. It would drop contributions.
    is_behind: bool,
    next_route_frame_at: Timestamp,
    /// Whether `admit_route` has refused a frame since the last heartbeat.
    pub has_unsent_route: bool,
    rounds: BTreeMap<Subject, Round>,
    /// No contribution is due before it.
    pub deadline: Option<Timestamp>,
}

impl Collection {
    pub fn new(priority: u64) -> Self {
        let route = CollectorRoute { priority, delay_ms: 0 };
        Self {
            priority,
            route,
            parent: None,
            earlier_routes: BTreeMap::new(),
            accepted_at: None,
            is_behind: false,
            next_route_frame_at: Timestamp::ZERO,
            has_unsent_route: false,
            rounds: BTreeMap::new(),
            deadline: None,
        }
    }

    /// Returns the route that peers may use.
    pub fn get_offered_route(&self) -> CollectorRoute {
        if self.is_behind { CollectorRoute::default() } else { self.route }
    }

    /// Returns whether a peer's `route` cannot lead through this node: it is shorter than this node's has been.
    fn is_loop_free(&self, route: CollectorRoute) -> bool {
        self.earlier_routes
            .get(&route.priority)
            .is_none_or(|(delay_ms, _)| route.delay_ms < *delay_ms)
    }

    /// Returns the route to send to a peer that has `sent` and should get `current`, and charges a change to
    /// `ROUTE_FRAMES_PER_SLOT`. Without budget, the route to a lost collector is still withdrawn, on credit.
    pub fn admit_route(
        &mut self,
        [sent, current]: [CollectorRoute; 2],
        slot_duration: Duration,
        now: Timestamp,
    ) -> CollectorRoute {
        let route = match self.next_route_frame_at < now + slot_duration * ROUTE_BURST_SLOTS {
            true => current,
            false if current.priority < sent.priority => CollectorRoute::default(),
            false => sent,
        };
        if route != sent {
            self.next_route_frame_at =
                self.next_route_frame_at.max(now) + slot_duration / ROUTE_FRAMES_PER_SLOT;
        }
        self.has_unsent_route |= route != current;
        route
    }

    /// Returns `None` if the limits leave no space for a vote on `subject`.
    fn open_round(&mut self, subject: Subject, now: Timestamp) -> Option<&mut Round> {
        if self.rounds.len() >= MAX_COLLECTION_ROUNDS && !self.rounds.contains_key(&subject) {
            self.rounds.extract_if(.., |_, round| round.iter_pending().next().is_none()).next()?;
        }
        let round = self.rounds.entry(subject).or_default();
        round.updated_at = now;
        (round.contributions.len() + round.flooded.len() < MAX_VOTES_PER_ROUND).then_some(round)
    }

    pub fn remove_before(&mut self, time: Timestamp) {
        self.rounds.retain(|_, round| round.updated_at >= time);
    }
}

impl Peer {
    /// Returns `route` as seen from the other end of the link, if it is usable there.
    fn extend_route(&self, route: CollectorRoute) -> Option<CollectorRoute> {
        let link_delay_ms = self.get_round_trip().as_millis() as u16 / 2 + HOP_DELAY_MS;
        let delay_ms = route.delay_ms.saturating_add(link_delay_ms);
        let is_usable = self.get_round_trip() <= MAX_LINK_ROUND_TRIP
            && self.subscribed & get_topic_mask(Topic::PtcVote) != 0
            && delay_ms <= MAX_ROUTE_DELAY_MS;
        is_usable.then_some(CollectorRoute { delay_ms, ..route })
    }

    /// Returns `sent` if `current` is an improvement that the peer cannot use, which saves a packet.
    pub fn select_offered_route(
        &self,
        sent: CollectorRoute,
        current: CollectorRoute,
    ) -> CollectorRoute {
        // The two ends of a link measure slightly different delays.
        let delay_ms = self.collector.delay_ms.saturating_add(HOP_DELAY_MS - 1);
        let min_order = CollectorRoute { delay_ms, ..self.collector }.get_order();
        let is_useful = self.extend_route(current).is_some_and(|it| it.get_order() >= min_order);
        if is_useful || current.get_order() < sent.get_order() { current } else { sent }
    }
}

impl Relay {
    /// Records the validator's `verdict` on a PTC vote or sync vote.
    pub(super) fn record_vote_verdict(&mut self, verdict: Verdict, now: Timestamp) {
        let Collection { accepted_at, is_behind, .. } = &mut self.collection;
        *accepted_at = (verdict == Verdict::Accept).then_some(now).or(*accepted_at);
        let was_behind = *is_behind;
        *is_behind = accepted_at.is_none_or(|time| time + self.config.slot_duration < now);
        self.is_selection_due |= *is_behind != was_behind;
    }

    /// Without `is_loop_free`, the route to a dead collector would circulate until its delay is too long.
    pub(super) fn select_collector(&mut self, now: Timestamp) {
        self.collection.earlier_routes.retain(|_, (_, expires_at)| now < *expires_at);
        // A collector sends each sum to all its peers at once.
        let priority = self.collection.priority >> u32::from(!self.has_fast_uplink());
        let own_route = CollectorRoute { priority, delay_ms: 0 };
        let peers = self.peers.iter().filter(|(_, peer)| peer.parent_backoff.is_due(now));
        (self.collection.route, self.collection.parent) = peers
            .filter(|(_, peer)| self.collection.is_loop_free(peer.collector))
            .filter_map(|(index, peer)| Some((peer.extend_route(peer.collector)?, Some(*index))))
            .filter(|(route, _)| route.priority > own_route.priority)
            .max_by_key(|(route, _)| route.get_order())
            .unwrap_or((own_route, None));
        let Collection { route, earlier_routes, .. } = &mut self.collection;
        let delay_ms = earlier_routes
            .get(&route.priority)
            .map_or(route.delay_ms, |it| it.0.min(route.delay_ms));
        earlier_routes.insert(
            route.priority,
            (delay_ms, now + self.config.slot_duration * LOST_COLLECTOR_SLOTS),
        );
        if earlier_routes.len() > MAX_LOST_COLLECTOR_COUNT {
            earlier_routes.pop_first();
        }
    }

    /// Returns whether `vote` is a PTC vote, and the flooded ones on its subject have no majority.
    pub(super) fn lacks_majority(&self, vote: &SeatVote) -> bool {
        let round = self.collection.rounds.get(&vote.subject);
        vote.subject.payload_present.is_some()
            && round.is_none_or(|round| round.flooded_seats.count_members() <= PTC_SIZE / 2)
    }

    /// See `LARGE_VOTE_SEAT_COUNT`.
    pub(super) fn is_large_vote(&self, vote: &SeatVote) -> bool {
        let (round, no_seats) = (self.collection.rounds.get(&vote.subject), PositionSet::default());
        let flooded_seats = round.map_or(&no_seats, |round| &round.flooded_seats);
        self.lacks_majority(vote)
            && vote.seats.count_difference(flooded_seats) >= LARGE_VOTE_SEAT_COUNT
    }

    /// Returns the class of a flooded vote. A peer that gets what this node forwards has a PTC
    /// majority when this node has, so later votes are urgent only for a contributor's timeout.
    pub(super) fn select_vote_class(&self, vote: &SeatVote) -> Class {
        if self.is_large_vote(vote) {
            return Class::Immediate;
        }
        let round = self.collection.rounds.get(&vote.subject);
        let mut pending = round.into_iter().flat_map(Round::iter_pending);
        match self.lacks_majority(vote) || pending.any(|it| it.vote.seats.is_subset(&vote.seats)) {
            true => Class::PtcVote,
            false => Class::Background,
        }
    }

    /// Sends a valid vote towards the collector. `sender` is `None` for a local one.
    pub(super) fn add_contribution(
        &mut self,
        vote: SeatVote,
        sender: Option<PeerIndex>,
        now: Timestamp,
    ) {
        let (subject, (topic, body)) = (vote.subject, vote.encode());
        let (receiver, slot_duration) = (self.collection.parent, self.config.slot_duration);
        let window = slot_duration
            / if topic == Topic::PtcVote { PTC_WINDOWS_PER_SLOT } else { SYNC_WINDOWS_PER_SLOT };
        // A third of the route's delay is timeout extension, so that the node next to a fault times out first.
        let margin_factor = if topic == Topic::PtcVote { 1 } else { SYNC_MARGIN_FACTOR };
        let timeout = Duration::from_millis(3 * u64::from(self.collection.route.delay_ms))
            + slot_duration / TIMEOUT_MARGINS_PER_SLOT;
        let timeout =
            (timeout * margin_factor + self.timeout_extension) * u32::from(receiver.is_some());
        let due_at = now + window + self.timeout_extension / 4 + timeout;
        let Some(round) = self.collection.open_round(subject, now).filter(|it| !it.has_overlap)
        else {
            return self.flood_message(topic, body, now);
        };
        if topic == Topic::PtcVote && receiver.is_none() && round.count_collected_seats() == 0 {
            round.window_ends_at = Some(now + window);
        }
        round.contributions.push(Contribution { vote, sender, receiver, due_at: Some(due_at) });
        let deadlines = [Some(due_at), round.get_early_flood_time(), self.collection.deadline];
        self.collection.deadline = deadlines.into_iter().flatten().min().map(|it| it.max(now));
        if let Some(index) = receiver {
            self.send_frame(index, &Frame::Contribution(topic, body));
        }
    }

    fn flood_aggregate(&mut self, subject: Subject, now: Timestamp) {
        let votes =
            self.collection.rounds.get(&subject).into_iter().flat_map(Round::iter_collected);
        if let Some(aggregate) = merge_votes(votes, self.config.signature_scheme) {
            metrics::counter!("cassowary_relay_collected_aggregates_total").increment(1);
            let (topic, body) = aggregate.encode();
            self.flood_message(topic, body, now);
        }
    }

    /// Records a valid flooded vote. Returns the peers whose contributions it covers.
    pub(super) fn record_flooded_vote(&mut self, vote: SeatVote, now: Timestamp) -> Vec<PeerIndex> {
        let Some(round) = self.collection.open_round(vote.subject, now) else { return Vec::new() };
        let seats = vote.seats;
        let is_first_overlap =
            !round.has_overlap && round.flooded.iter().any(|other| seats.overlaps_partly(other));
        round.has_overlap |= is_first_overlap;
        round.flooded_seats.insert_all(&seats);
        round.flooded.push(seats);
        let (mut senders, mut own_votes) = (Vec::new(), Vec::new());
        for Contribution { vote, sender, receiver, due_at } in &mut round.contributions {
            if let Some(due_at) = due_at.take_if(|_| vote.seats.is_subset(&round.flooded_seats)) {
                senders.extend(*sender);
                let is_timely_ptc_vote = now < due_at && vote.subject.payload_present.is_some();
                let parent = receiver.and_then(|index| self.peers.get_mut(&index));
                if let Some(parent) = parent.filter(|_| is_timely_ptc_vote) {
                    parent.parent_backoff.reset();
                }
            }
            // A faulty node has given a vote to two collectors, so a block needs the single votes.
            if is_first_overlap && sender.is_none() {
                own_votes.push(vote.encode());
            }
        }
        own_votes.into_iter().for_each(|(topic, body)| self.flood_message(topic, body, now));
        senders
    }

    /// Returns whether `vote` is a sum of forwarded contributions, not all of which have been
    /// flooded. Such a vote is valid, and the validator already has its seats.
    pub(super) fn is_sum_of_contributions(&self, vote: &SeatVote) -> bool {
        self.collection.rounds.get(&vote.subject).is_some_and(|round| {
            let parts =
                round.contributions.iter().filter(|it| it.receiver.is_some()).map(|it| &it.vote);
            let parts = parts.filter(|part| part.seats.is_subset(&vote.seats));
            let seat_count: usize = parts.clone().map(|part| part.seats.count_members()).sum();
            !vote.seats.is_subset(&round.flooded_seats)
                && seat_count >= vote.seats.count_members()
                && merge_votes(parts, self.config.signature_scheme).as_ref() == Some(vote)
        })
    }

    pub(super) fn run_collection(&mut self, now: Timestamp) {
        if self.collection.deadline.is_none_or(|time| time > now) {
            return;
        }
        let is_due = |it: &Contribution| it.due_at.is_some_and(|time| time <= now);
        let rounds = self.collection.rounds.iter();
        let rounds = rounds.filter(|(_, round)| {
            round.get_early_flood_time().is_some_and(|time| time <= now)
                || round.iter_pending().any(|it| is_due(it) && it.receiver.is_none())
        });
        for subject in Vec::from_iter(rounds.map(|(subject, _)| *subject)) {
            self.flood_aggregate(subject, now);
        }
        // A vote stays pending while it is flooded, so that its sender gets it before timing out too.
        let pending = self.collection.rounds.values().flat_map(Round::iter_pending);
        let uncovered = pending.filter(|it| is_due(it)).map(|it| (it.vote.encode(), it.receiver));
        for ((topic, body), receiver) in Vec::from_iter(uncovered) {
            metrics::counter!("cassowary_relay_uncollected_votes_total").increment(1);
            self.flood_message(topic, body, now);
            if self.can_rate_peers()
                && let Some(peer) = receiver.and_then(|index| self.peers.get_mut(&index))
                && peer.parent_backoff.is_due(now)
            {
                let [min, max] =
                    PARENT_BACKOFF_SLOTS.map(|count| self.config.slot_duration * count);
                peer.parent_backoff.record_failure(min..=max, now, &mut self.random);
                self.is_selection_due = true;
            }
        }
        let contributions =
            self.collection.rounds.values_mut().flat_map(|it| &mut it.contributions);
        let due_times = contributions.filter_map(|it| {
            it.due_at = it.due_at.filter(|time| *time > now);
            it.due_at
        });
        let due_at = due_times.min();
        let flood_times = self.collection.rounds.values().filter_map(Round::get_early_flood_time);
        self.collection.deadline = flood_times.filter(|time| *time > now).chain(due_at).min();
    }
}

#[cfg(test)]
mod tests {
    use cassowary_types::SecretKey;

    use super::*;

    #[test]
    fn votes_whose_keys_cancel_are_not_merged() {
        let scheme = SignatureScheme::Bls;
        let subject = Subject { slot: 1, beacon_block_root: Root::ZERO, payload_present: None };
        let mut votes = [0, 1].map(|seat| SeatVote {
            subject,
            seats: PositionSet::from_positions([seat]),
            signature: scheme.sign(&SecretKey([1; 32].into()), Root::ZERO),
        });
        assert!(merge_votes(votes.iter(), scheme).is_some());
        // This bit of a compressed point is its sign.
        votes[1].signature.0[0] ^= 0x20;
        assert!(merge_votes(votes.iter(), scheme).is_none());
    }
}
