//! Which builders have trees, and when their updates are sent.

use std::collections::BTreeMap;
use std::time::Duration;

use cassowary_shards::STRIPE_COUNT;
use cassowary_types::Timestamp;

use super::routes::{Cost, RouteUpdate, compute_capacity};
use super::tree::{LinkCost, Trees};
use crate::limits::MAX_BUILDERS_WITH_TREES;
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
const ROUNDS_PER_SLOT: u32 = 240;
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(10);
/// Offers go to all peers at most this often, and at most after a quarter of the trees' age.
const ROUNDS_PER_BROADCAST: u32 = 8;
/// New trees grow like Dijkstra's: a node accepts a cost that rises to `GROWTH_COST` over this many
/// rounds, so cheap links are made first and few are replaced later.
const GROWTH_ROUND_COUNT: u32 = 60;
const GROWTH_COST: f64 = 300.0;

struct Entry {
    trees: Trees,
    expires_at: Timestamp,
    root_until: Timestamp,
    created_at: Timestamp,
    /// When this node last had no parent at all, or became a root.
    disturbed_at: Timestamp,
    next_broadcast_at: Timestamp,
    /// Something may have changed since the last broadcast.
    is_broadcast_due: bool,
    is_round_due: bool,
}

pub struct Forest {
    entries: BTreeMap<u64, Entry>,
    capacity: u16,
    sequence: u32,
    /// `sequence` at the last review.
    reviewed_sequence: u32,
    next_round_at: Timestamp,
}

impl Forest {
    pub fn new() -> Self {
        let (entries, sequence, reviewed_sequence, next_round_at) = Default::default();
        Self { entries, capacity: STRIPE_COUNT as u16, sequence, reviewed_sequence, next_round_at }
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
        let deadlines = self.entries.values().filter_map(|entry| match entry.is_round_due {
            true => Some(self.next_round_at),
            false => {
                entry.is_broadcast_due.then(|| entry.next_broadcast_at.max(self.next_round_at))
            }
        });
        deadlines.min()
    }

    /// Call it when a peer is added or its cost has changed.
    pub fn request_round(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.is_round_due = true);
    }

    pub fn remove_peer(&mut self, index: PeerIndex) {
        self.entries.values_mut().for_each(|entry| entry.trees.remove_link(index));
        self.request_round();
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
        let capacity = compute_capacity(bytes_per_s);
        // Each change moves children, so the noise of an estimate is ignored.
        if capacity.abs_diff(self.forest.capacity) * 3 > self.forest.capacity.max(capacity) {
            self.forest.capacity = capacity;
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
        let (capacity, slot_duration) = (self.forest.capacity, self.config.slot_duration);
        let expires_at = now + slot_duration * slot_count;
        let entries = &self.forest.entries;
        if !entries.contains_key(&builder_index)
            && entries.len() >= MAX_BUILDERS_WITH_TREES
            && let Some((&oldest, _)) = entries.iter().min_by_key(|(_, entry)| entry.expires_at)
        {
            self.remove_trees(oldest);
        }
        let entry = self.forest.entries.entry(builder_index).or_insert_with(|| Entry {
            trees: Trees::new(builder_index, capacity, &mut self.random),
            expires_at,
            root_until: Timestamp::ZERO,
            created_at: now,
            disturbed_at: now,
            next_broadcast_at: now,
            is_broadcast_due: true,
            is_round_due: true,
        });
        entry.expires_at = entry.expires_at.max(expires_at);
        if is_root {
            entry.root_until = now + slot_duration * ROOT_LIFETIME_SLOTS;
            if !entry.trees.is_root {
                (entry.is_round_due, entry.disturbed_at, entry.next_broadcast_at) =
                    (true, now, now);
            }
        }
    }

    /// Ends this node's role as a root soon, unless it publishes the builder's payload by then.
    pub(super) fn shorten_root_role(&mut self, builder_index: u64, now: Timestamp) {
        if let Some(entry) = self.forest.entries.get_mut(&builder_index) {
            entry.root_until = entry.root_until.min(now + self.config.slot_duration * 2);
        }
    }

    fn remove_trees(&mut self, builder_index: u64) {
        self.forest.entries.remove(&builder_index);
        self.forest.sequence += 1;
        let sequence = self.forest.sequence;
        let update =
            RouteUpdate { builder_index, sequence, acknowledged: u32::MAX, ..Default::default() };
        let frame = Frame::Routes(vec![update]);
        for index in Vec::from_iter(self.peers.keys().copied()) {
            self.send_frame(index, &frame);
        }
    }

    /// An update for an unknown builder is dropped. The peer repeats it when this node sends its first.
    pub(in crate::relay) fn handle_routes(&mut self, index: PeerIndex, updates: Vec<RouteUpdate>) {
        let Some(cost) = self.peers.get(&index).map(get_link_cost) else { return };
        for update in updates {
            if let Some(entry) = self.forest.entries.get_mut(&update.builder_index) {
                entry.trees.set_link(index, cost);
                entry.trees.handle_update(index, update);
                entry.is_round_due = true;
            }
        }
    }

    pub(super) fn penalize_peer(&mut self, index: PeerIndex) {
        if let Some(peer) = self.peers.get_mut(&index) {
            peer.penalty = (peer.penalty + FAILURE_PENALTY).min(MAX_PENALTY);
            metrics::counter!("cassowary_relay_source_changes_total").increment(1);
            self.forest.request_round();
        }
    }

    /// Runs once a slot.
    pub(in crate::relay) fn review_trees(&mut self, now: Timestamp) {
        self.peers.values_mut().for_each(|peer| peer.penalty -= peer.penalty.div_ceil(32));
        let Forest { entries, sequence, reviewed_sequence, .. } = &mut self.forest;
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
        forest.next_round_at = now + round_interval;
        forest.sequence += 1;
        let mut frames: BTreeMap<PeerIndex, Vec<RouteUpdate>> = BTreeMap::new();
        for entry in forest.entries.values_mut() {
            let is_broadcast = entry.is_broadcast_due && now >= entry.next_broadcast_at;
            if !std::mem::take(&mut entry.is_round_due) && !is_broadcast {
                continue;
            }
            let trees = &mut entry.trees;
            trees.is_root = now < entry.root_until;
            // All children of a root have large subtrees, and would pay for overloading it.
            trees.capacity = if trees.is_root { forest.capacity * 7 / 10 } else { forest.capacity };
            self.peers.iter().for_each(|(index, peer)| trees.set_link(*index, get_link_cost(peer)));
            let growth = now
                .saturating_sub(entry.created_at)
                .div_duration_f64(round_interval * GROWTH_ROUND_COUNT);
            let max_cost = if growth < 1.0 { (growth * GROWTH_COST) as u32 } else { u32::MAX };
            for (index, update) in
                trees.run_round(forest.sequence, max_cost, is_broadcast, &mut self.random)
            {
                frames.entry(index).or_default().push(update);
            }
            entry.is_broadcast_due = !is_broadcast || growth < 1.0;
            if !trees.is_root && trees.get_parents() == [None; STRIPE_COUNT] {
                entry.disturbed_at = now;
                entry.next_broadcast_at = now;
            }
            if is_broadcast {
                let interval = (now.saturating_sub(entry.disturbed_at) / 4)
                    .max(round_interval * ROUNDS_PER_BROADCAST);
                entry.next_broadcast_at = self.next_review_at.min(now + interval);
            }
        }
        for (index, updates) in frames {
            self.send_frame(index, &Frame::Routes(updates));
        }
    }
}
