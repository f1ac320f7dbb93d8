//! Which builders have trees, and when their updates are sent.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cassowary_shards::STRIPE_COUNT;
use cassowary_types::Timestamp;

use super::routes::{Cost, RouteUpdate, compute_capacity};
use super::tree::{LinkCost, Round, Trees, Urgency};
use crate::limits::{MAX_BUILDERS_WITH_TREES, MAX_EARLY_ROUTE_UPDATES_PER_PEER};
use crate::relay::peers::{Peer, PeerIndex};
use crate::relay::{Frame, Relay};

/// Slots for which trees stand after a valid bid, and after a payload.
pub const BID_LIFETIME_SLOTS: u32 = 64;
pub const PAYLOAD_LIFETIME_SLOTS: u32 = 256;
/// Slots for which a node stays a root after it has published a builder's bid or payload. A bid
/// that is not the highest so far is not published.
const ROOT_LIFETIME_SLOTS: u32 = BID_LIFETIME_SLOTS;
/// A hop's time beyond its link's delay: a shard's transmission, verification and queueing.
const HOP_DELAY: Duration = Duration::from_millis(3);
/// What a failure to deliver or to answer adds to a peer's cost. It fades within about 100 slots.
const FAILURE_PENALTY: u32 = 1000;
const MAX_PENALTY: u32 = 16 * FAILURE_PENALTY;
/// The least time between two rounds, so that a round answers many updates.
const ROUNDS_PER_SLOT: u32 = 120;
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(10);
/// Offers go to all peers at most this often.
const ROUNDS_PER_BROADCAST: u32 = 6;
/// The budget of route frames: its refill, its size, and its value when trees are created.
const FRAMES_PER_SLOT: i32 = 24;
const MAX_SAVED_FRAMES: i32 = 48;
const NEW_TREES_FRAME_BUDGET: i32 = 1000;
/// At this budget a node asks for no parent at all, since a search for an unreachable root would not end.
const MIN_FRAME_BUDGET: i32 = 1 - FRAMES_PER_SLOT;

struct Entry {
    trees: Trees,
    expires_at: Timestamp,
    root_until: Timestamp,
    created_at: Timestamp,
}

#[derive(Default)]
pub struct Forest {
    entries: BTreeMap<u64, Entry>,
    /// Each peer's updates for builders without trees, oldest first. They can overtake the bid.
    early_updates: BTreeMap<PeerIndex, VecDeque<RouteUpdate>>,
    pub capacity: u16,
    sequence: u32,
    /// `sequence` at the last review.
    reviewed_sequence: u32,
    /// Each sent frame takes one. Offers and optional changes of a parent wait unless it is positive.
    frame_budget: i32,
    is_round_due: bool,
    next_round_at: Timestamp,
    /// When the offers that have changed are sent.
    broadcast_at: Option<Timestamp>,
}

impl Forest {
    pub fn new() -> Self {
        Self { capacity: STRIPE_COUNT as u16, ..Self::default() }
    }

    pub fn get_trees(&self, builder_index: u64) -> Option<&Trees> {
        self.entries.get(&builder_index).map(|entry| &entry.trees)
    }

    /// Returns whether the peer `index` is a parent in any tree, and whether it is a child.
    pub fn get_roles(&self, index: PeerIndex) -> (bool, bool) {
        let mut trees = self.entries.values().map(|entry| &entry.trees);
        let is_parent = trees.clone().any(|it| it.get_parents().contains(&Some(index)));
        (is_parent, trees.any(|it| it.iter_children().any(|(child, _)| child == index)))
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        let broadcast_at = self.broadcast_at.map(|time| time.max(self.next_round_at));
        self.is_round_due.then_some(self.next_round_at).or(broadcast_at)
    }

    /// Call it when a peer is added or its cost has changed.
    pub fn request_round(&mut self) {
        self.is_round_due = true;
    }

    pub fn remove_peer(&mut self, index: PeerIndex) {
        self.entries.values_mut().for_each(|entry| entry.trees.remove_link(index));
        self.early_updates.remove(&index);
        self.request_round();
    }

    fn push_early_update(&mut self, index: PeerIndex, update: RouteUpdate) {
        let updates = self.early_updates.entry(index).or_default();
        match updates.iter_mut().find(|it| it.builder_index == update.builder_index) {
            Some(held) if held.sequence < update.sequence => *held = update,
            Some(_) => {}
            None => updates.push_back(update),
        }
        if updates.len() > MAX_EARLY_ROUTE_UPDATES_PER_PEER {
            updates.pop_front();
        }
    }
}

fn get_link_cost(peer: &Peer) -> LinkCost {
    let delay = peer.get_round_trip() / 2 + HOP_DELAY;
    LinkCost {
        delay: Cost::try_from(delay.as_millis()).unwrap_or(Cost::MAX),
        penalty: peer.penalty,
    }
}

impl Relay {
    /// Sets the rate from which this node's share of the trees follows.
    pub fn set_uplink_rate(&mut self, bytes_per_s: f64) {
        self.pacing.uplink_rate = Some(bytes_per_s);
        let capacity = compute_capacity(bytes_per_s);
        // Each change moves children, so the noise of an estimate is ignored.
        if capacity.abs_diff(self.forest.capacity) * 3 > self.forest.capacity.max(capacity) {
            self.forest.capacity = capacity;
            self.is_selection_due = true;
        }
    }

    /// Keeps the trees of a builder for `slot_count` slots, or starts to build them.
    pub(in crate::relay) fn keep_trees(
        &mut self,
        builder_index: u64,
        slot_count: u32,
        is_root: bool,
        now: Timestamp,
    ) {
        if !self.forest.entries.contains_key(&builder_index) {
            self.create_trees(builder_index, now);
        }
        let Some(entry) = self.forest.entries.get_mut(&builder_index) else { return };
        entry.expires_at = entry.expires_at.max(now + self.config.slot_duration * slot_count);
        if is_root {
            entry.root_until = now + self.config.slot_duration * ROOT_LIFETIME_SLOTS;
            self.forest.is_round_due |= !entry.trees.is_root;
        }
    }

    fn create_trees(&mut self, builder_index: u64, now: Timestamp) {
        let entries = &self.forest.entries;
        if entries.len() < MAX_BUILDERS_WITH_TREES {
            self.forest.frame_budget = NEW_TREES_FRAME_BUDGET;
        } else if let Some((&oldest, _)) = entries.iter().min_by_key(|(_, it)| it.expires_at) {
            self.remove_trees(oldest);
        }
        let trees = Trees::new(builder_index, self.forest.capacity, &mut self.random);
        let entry = Entry { trees, expires_at: now, root_until: Timestamp::ZERO, created_at: now };
        self.forest.entries.insert(builder_index, entry);
        self.forest.request_round();
        for (index, updates) in std::mem::take(&mut self.forest.early_updates) {
            self.handle_routes(index, updates.into());
        }
    }

    /// Ends this node's role as a root soon, unless it publishes the builder's payload by then.
    pub(super) fn shorten_root_role(&mut self, builder_index: u64, now: Timestamp) {
        if let Some(entry) = self.forest.entries.get_mut(&builder_index) {
            entry.root_until = entry.root_until.min(now + self.config.slot_duration * 2);
        }
    }

    fn remove_trees(&mut self, builder_index: u64) {
        let Some(entry) = self.forest.entries.remove(&builder_index) else { return };
        for (index, update) in entry.trees.into_updates() {
            self.forest.push_early_update(index, update);
        }
        self.forest.sequence += 1;
        let sequence = self.forest.sequence;
        let update =
            RouteUpdate { builder_index, sequence, acknowledged: u32::MAX, ..Default::default() };
        let frame = Frame::Routes(vec![update]);
        for index in Vec::from_iter(self.peers.keys().copied()) {
            self.send_frame(index, &frame);
        }
    }

    pub(in crate::relay) fn handle_routes(&mut self, index: PeerIndex, updates: Vec<RouteUpdate>) {
        let Some(cost) = self.peers.get(&index).map(get_link_cost) else { return };
        for update in updates {
            if let Some(entry) = self.forest.entries.get_mut(&update.builder_index) {
                entry.trees.set_link(index, cost);
                entry.trees.handle_update(index, update);
                self.forest.request_round();
            } else {
                self.forest.push_early_update(index, update);
            }
        }
    }

    /// Joins the trees of builders whose bid this node has missed, as before it was current. Call it
    /// only after a valid block: a node that cannot verify headers would forward nothing.
    pub(super) fn join_offered_trees(&mut self, now: Timestamp) {
        let mut offer_counts = BTreeMap::<u64, usize>::new();
        for update in self.forest.early_updates.values().flatten() {
            *offer_counts.entry(update.builder_index).or_default() +=
                usize::from(update.routes != [None; STRIPE_COUNT]);
        }
        for (builder_index, offer_count) in offer_counts {
            if offer_count > self.peers.len() / 4
                && self.forest.entries.len() < MAX_BUILDERS_WITH_TREES
            {
                self.keep_trees(builder_index, BID_LIFETIME_SLOTS, false, now);
            }
        }
    }

    pub(super) fn penalize_peer(&mut self, index: PeerIndex) {
        if self.shard_timeout_extension < self.get_heartbeat_interval()
            && let Some(peer) = self.peers.get_mut(&index)
        {
            peer.penalty = (peer.penalty + FAILURE_PENALTY).min(MAX_PENALTY);
            metrics::counter!("cassowary_relay_source_changes_total").increment(1);
            self.forest.request_round();
        }
    }

    /// Runs once a slot.
    pub(in crate::relay) fn review_trees(&mut self, now: Timestamp) {
        self.peers.values_mut().for_each(|peer| peer.penalty -= peer.penalty.div_ceil(32));
        let Forest { entries, sequence, reviewed_sequence, frame_budget, .. } = &mut self.forest;
        let is_building =
            entries.values().any(|it| now < it.created_at + self.config.slot_duration);
        let max_budget = if is_building { NEW_TREES_FRAME_BUDGET } else { MAX_SAVED_FRAMES };
        *frame_budget = max_budget.min(*frame_budget + FRAMES_PER_SLOT);
        let old_sequence = std::mem::replace(reviewed_sequence, *sequence);
        let expired = entries.iter().filter(|(_, entry)| entry.expires_at <= now);
        let expired = Vec::from_iter(expired.map(|(builder_index, _)| *builder_index));
        entries.values_mut().for_each(|entry| entry.trees.renew_path_bits(&mut self.random));
        let silent = entries.values_mut().flat_map(|it| it.trees.expire_requests(old_sequence));
        for index in std::collections::BTreeSet::from_iter(silent) {
            self.penalize_peer(index);
        }
        expired.into_iter().for_each(|builder_index| self.remove_trees(builder_index));
        self.forest.request_round();
    }

    pub(in crate::relay) fn update_trees(&mut self, now: Timestamp) {
        let forest = &mut self.forest;
        if forest.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        let round_interval = (self.config.slot_duration / ROUNDS_PER_SLOT).max(MIN_ROUND_INTERVAL);
        (forest.is_round_due, forest.next_round_at) =
            (false, now + round_interval + self.timeout_extension / 2);
        forest.sequence += 1;
        let (sequence, has_budget) = (forest.sequence, forest.frame_budget > 0);
        let round =
            Round { sequence, may_request: forest.frame_budget > MIN_FRAME_BUDGET, has_budget };
        let is_broadcast = forest.broadcast_at.take_if(|time| *time <= now).is_some();
        let mut needs_broadcast = false;
        let mut frames: BTreeMap<PeerIndex, (Urgency, Vec<RouteUpdate>)> = BTreeMap::new();
        for Entry { trees, root_until, .. } in forest.entries.values_mut() {
            trees.is_root = now < *root_until;
            // All children of a root have large subtrees, and would pay for overloading it.
            trees.capacity = if trees.is_root { forest.capacity * 7 / 10 } else { forest.capacity };
            self.peers.iter().for_each(|(index, peer)| trees.set_link(*index, get_link_cost(peer)));
            for (index, urgency, update) in trees.run_round(round, &mut self.random) {
                let (max_urgency, updates) = frames.entry(index).or_insert((urgency, Vec::new()));
                *max_urgency = urgency.max(*max_urgency);
                updates.push(update);
            }
        }
        let min_urgency = if is_broadcast { Urgency::Broadcast } else { Urgency::Immediate };
        for (index, (urgency, updates)) in frames {
            match urgency >= min_urgency {
                true => self.send_routes(index, updates),
                false => needs_broadcast |= has_budget && urgency == Urgency::Broadcast,
            }
        }
        if needs_broadcast {
            self.forest.broadcast_at.get_or_insert(
                now + round_interval * ROUNDS_PER_BROADCAST + self.timeout_extension,
            );
        }
    }

    fn send_routes(&mut self, index: PeerIndex, updates: Vec<RouteUpdate>) {
        for update in &updates {
            if let Some(entry) = self.forest.entries.get_mut(&update.builder_index) {
                entry.trees.record_sent(index, update);
            }
        }
        self.forest.frame_budget = (self.forest.frame_budget - 1).max(MIN_FRAME_BUDGET);
        self.send_frame(index, &Frame::Routes(updates));
    }
}
