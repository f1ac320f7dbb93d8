//! The standing trees of one builder, one for each stripe, which a distance-vector protocol builds.
//!
//! A node's parent is the peer with the least sum of delay and price. A peer that is asked accepts
//! only if it is still that cheap, so simultaneous requests do not overload it. The old parent stays
//! until the new one has accepted.

use std::collections::BTreeMap;

use cassowary_shards::STRIPE_COUNT;
use rand::Rng;
use rand::seq::SliceRandom;

use super::routes::{
    Cost, MAX_CHECKED_PRICE, Route, RouteUpdate, StripeMask, ZERO_CAPACITY_LOAD, compute_price,
};
use crate::relay::peers::PeerIndex;

/// A node's bits in a path. They wrongly exclude about one in a hundred candidates at a depth of six.
const PATH_BIT_COUNT: usize = 4;
/// Requests to one peer that await its answer. A peer that is asked for every stripe by whoever
/// answers first would start a chain instead of one tree for each.
const MAX_REQUESTS_PER_PEER: usize = 2;
/// A node changes its parent only for a gain above this.
const MIN_GAIN: u32 = 10;
/// How much dearer than its last offer a peer may be when a request reaches it.
const PRICE_TOLERANCE: u32 = 5;
const MIN_ANNOUNCED_CHANGE: u32 = 30;
/// `MIN_GAIN` without budget. Only a parent that has failed or is far above its capacity is left.
const MIN_URGENT_GAIN: u32 = 500;
/// About how long after its route's delay a stripe counts as stalled.
const DETECTION_DELAY: u32 = 40;

/// What a node may do in one round.
#[derive(Clone, Copy)]
pub struct Round {
    /// Of the round's updates.
    pub sequence: u32,
    pub may_request: bool,
    /// Working parents may be replaced by better ones.
    pub has_budget: bool,
}

/// How soon a peer needs an update.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Only if a frame goes to the peer anyway.
    Piggyback,
    Broadcast,
    /// A request, its answer or a cancellation.
    Immediate,
}

/// What the trees need to know about a peer.
#[derive(Clone, Copy)]
pub struct LinkCost {
    pub delay: Cost,
    /// For stripes that the peer has failed to deliver.
    pub penalty: u32,
}

struct Link {
    cost: LinkCost,
    received: RouteUpdate,
    sent: RouteUpdate,
    pushed: StripeMask,
    /// The `sequence` of the last update with a new request.
    request_sequence: u32,
    is_reply_due: bool,
}

#[derive(Clone, Copy, Default)]
struct Stripe {
    parent: Option<PeerIndex>,
    /// The peer that is asked to become the parent, and the limit in that request.
    candidate: Option<(PeerIndex, Cost)>,
    own_path_bits: u64,
}

/// What a peer costs as a parent beyond a stripe's delay.
struct Quote<'a> {
    index: PeerIndex,
    link: &'a Link,
    request_count: usize,
    /// For a stripe that it pushes, and for one more.
    price: u32,
    next_price: u32,
    /// For its failures, and for the stripes that already depend on it.
    surcharge: u32,
}

impl<'a> Quote<'a> {
    fn new(index: PeerIndex, link: &'a Link, stripes: &[Stripe]) -> Self {
        let request_count =
            stripes.iter().filter(|it| it.candidate.is_some_and(|it| it.0 == index)).count();
        let stripe_count = stripes.iter().filter(|it| it.parent == Some(index)).count();
        let RouteUpdate { load, capacity, .. } = link.received;
        let [price, next_price] =
            [0, request_count + 1].map(|added| compute_price(usize::from(load) + added, capacity));
        let surcharge = link.cost.penalty + (stripe_count + request_count) as u32;
        Self { index, link, request_count, price, next_price, surcharge }
    }
}

pub struct Trees {
    builder_index: u64,
    /// The builder publishes through this node.
    pub is_root: bool,
    pub capacity: u16,
    stripes: [Stripe; STRIPE_COUNT],
    links: BTreeMap<PeerIndex, Link>,
}

impl Trees {
    pub fn new(builder_index: u64, capacity: u16, random: &mut impl Rng) -> Self {
        let (stripes, links) = Default::default();
        let mut trees = Self { builder_index, is_root: false, capacity, stripes, links };
        trees.renew_path_bits(random);
        trees
    }

    pub fn set_link(&mut self, index: PeerIndex, cost: LinkCost) {
        let create_link = || {
            let (received, sent) = Default::default();
            Link { cost, received, sent, pushed: 0, request_sequence: 0, is_reply_due: false }
        };
        self.links.entry(index).or_insert_with(create_link).cost = cost;
    }

    pub fn remove_link(&mut self, index: PeerIndex) {
        self.links.remove(&index);
        for stripe in &mut self.stripes {
            stripe.parent.take_if(|parent| *parent == index);
            stripe.candidate.take_if(|candidate| candidate.0 == index);
        }
    }

    /// Yields each peer's last update.
    pub fn into_updates(self) -> impl Iterator<Item = (PeerIndex, RouteUpdate)> {
        let updates = self.links.into_iter().map(|(index, link)| (index, link.received));
        updates.filter(|(_, update)| update.sequence > 0)
    }

    /// Returns the least capacity that a peer has stated. One that has removed its trees states none.
    pub fn find_min_peer_capacity(&self) -> Option<u16> {
        let updates = self.links.values().map(|link| &link.received);
        updates
            .filter(|it| it.sequence > 0 && it.acknowledged != u32::MAX)
            .map(|it| it.capacity)
            .min()
    }

    /// Returns for each stripe the peer that would deliver it soonest if the parent failed, with its
    /// link's delay. That peer is not below the parent.
    pub fn select_backups(&self) -> [Option<(PeerIndex, Cost)>; STRIPE_COUNT] {
        let mut use_counts = BTreeMap::<PeerIndex, u32>::new();
        std::array::from_fn(|stripe| {
            let failed = self.links.get(&self.stripes[stripe].parent?)?.received.routes[stripe]?;
            let requested_at = u32::from(self.get_route(stripe)?.delay) + DETECTION_DELAY;
            let backups = self.links.iter().filter_map(|(index, link)| {
                let route = self.extend_route(link, stripe)?;
                let LinkCost { delay, penalty } = link.cost;
                let arrives_at = (requested_at + 2 * u32::from(delay)).max(route.delay.into());
                let cost = arrives_at + penalty + use_counts.get(index).unwrap_or(&0) * MIN_GAIN;
                (route.path & failed.path != failed.path).then_some((cost, *index, delay))
            });
            let (_, index, delay) = backups.min()?;
            *use_counts.entry(index).or_default() += 1;
            Some((index, delay))
        })
    }

    pub fn get_parents(&self) -> [Option<PeerIndex>; STRIPE_COUNT] {
        self.stripes.map(|stripe| stripe.parent)
    }

    /// Yields each child with its stripes.
    pub fn iter_children(&self) -> impl Iterator<Item = (PeerIndex, StripeMask)> {
        self.links.iter().map(|(index, link)| (*index, link.pushed)).filter(|child| child.1 != 0)
    }

    /// Withdraws the requests in updates up to `sequence`, and returns the peers that were asked.
    pub fn expire_requests(&mut self, sequence: u32) -> Vec<PeerIndex> {
        let is_expired = |(index, _): &mut (PeerIndex, Cost)| {
            self.links.get(index).is_none_or(|link| link.request_sequence <= sequence)
        };
        let candidates = self.stripes.iter_mut().filter_map(|it| it.candidate.take_if(is_expired));
        candidates.map(|(index, _)| index).collect()
    }

    fn count_children(&self) -> usize {
        self.links.values().map(|link| link.pushed.count_ones() as usize).sum()
    }

    fn compute_load(&self) -> usize {
        self.count_children() + if self.capacity == 0 { ZERO_CAPACITY_LOAD } else { 0 }
    }

    fn count_stripe_children(&self, stripe: usize) -> usize {
        self.links.values().filter(|link| link.pushed >> stripe & 1 == 1).count()
    }

    /// Gives stripes without a parent or a child new path bits, since every path may contain the old.
    pub fn renew_path_bits(&mut self, random: &mut impl Rng) {
        for stripe in 0..STRIPE_COUNT {
            if self.stripes[stripe].parent.is_none() && self.count_stripe_children(stripe) == 0 {
                let bits = rand::seq::index::sample(random, u64::BITS as usize, PATH_BIT_COUNT);
                self.stripes[stripe].own_path_bits = bits.iter().map(|bit| 1 << bit).sum();
            }
        }
    }

    /// Returns this node's route if `link` were its parent.
    fn extend_route(&self, link: &Link, stripe: usize) -> Option<Route> {
        let bits = self.stripes[stripe].own_path_bits;
        let route = link.received.routes[stripe].filter(|route| route.path & bits != bits)?;
        Some(Route { delay: route.delay.checked_add(link.cost.delay)?, path: route.path | bits })
    }

    pub fn get_route(&self, stripe: usize) -> Option<Route> {
        match self.is_root {
            true => Some(Route { delay: 0, path: self.stripes[stripe].own_path_bits }),
            false => self.extend_route(self.links.get(&self.stripes[stripe].parent?)?, stripe),
        }
    }

    pub fn handle_update(&mut self, index: PeerIndex, update: RouteUpdate) {
        let mut load = self.compute_load();
        let routes: [_; STRIPE_COUNT] = std::array::from_fn(|stripe| self.get_route(stripe));
        let link = self.links.get_mut(&index);
        let Some(link) = link.filter(|it| it.received.sequence < update.sequence) else { return };
        for (stripe_index, stripe) in self.stripes.iter_mut().enumerate() {
            let (bit, limit) = (1 << stripe_index, update.limits[stripe_index]);
            if limit == 0 {
                link.pushed &= !bit;
            } else if limit != Cost::MAX || link.pushed & bit == 0 {
                link.is_reply_due = true;
                let price = compute_price(load + 1, self.capacity).min(MAX_CHECKED_PRICE);
                if routes[stripe_index].is_some_and(|it| u32::from(it.delay) + price < limit.into())
                {
                    link.pushed |= bit;
                    load += 1;
                }
            }
            let is_answered = update.acknowledged >= link.request_sequence;
            let was_asked = stripe.candidate.take_if(|it| it.0 == index && is_answered).is_some();
            if update.pushed & bit == 0 {
                stripe.parent.take_if(|parent| *parent == index);
            } else if was_asked {
                stripe.parent = Some(index);
            }
        }
        link.received = update;
    }

    /// Asks the cheapest peer for each stripe, if it costs less than the parent.
    fn select_candidates(&mut self, round: Round, random: &mut impl Rng) {
        let Round { sequence, has_budget, .. } = round;
        let min_gain = if has_budget { MIN_GAIN } else { MIN_URGENT_GAIN };
        let mut quotes = Vec::from_iter(
            self.links.iter().map(|(index, link)| Quote::new(*index, link, &self.stripes)),
        );
        let mut order: [usize; STRIPE_COUNT] = std::array::from_fn(|stripe| stripe);
        order.shuffle(random);
        let mut asked = Vec::new();
        for stripe in order {
            let Stripe { parent, candidate: None, .. } = self.stripes[stripe] else { continue };
            // A delay affects the whole subtree and a price only this link, so leaves give way to
            // nodes with children. Without this weight the trees never settle.
            let weight = 1 + self.count_stripe_children(stripe) as u32;
            let (mut limit, mut best) = (u32::MAX, (u32::MAX, 0, 0));
            for (position, quote) in quotes.iter().enumerate() {
                let Some(route) = self.extend_route(quote.link, stripe) else { continue };
                let cost = (u32::from(route.delay) + quote.surcharge) * weight;
                if parent == Some(quote.index) {
                    limit = (cost + quote.price).saturating_sub(min_gain * weight);
                } else {
                    best = best.min((cost + quote.next_price, position, route.delay));
                }
            }
            let (cost, position, delay) = best;
            if cost < limit
                && let Some(quote) = quotes.get_mut(position)
                && quote.request_count < MAX_REQUESTS_PER_PEER
            {
                let max_price = quote.next_price + (limit - cost).min(PRICE_TOLERANCE * weight);
                let limit = u32::from(delay - quote.link.cost.delay) + max_price;
                self.stripes[stripe].candidate =
                    Some((quote.index, limit.min((Cost::MAX - 1).into()) as Cost));
                *quote = Quote::new(quote.index, quote.link, &self.stripes);
                asked.push(quote.index);
            }
        }
        for (_, link) in self.links.iter_mut().filter(|(index, _)| asked.contains(index)) {
            link.request_sequence = sequence;
        }
    }

    /// Asks for better parents, and returns the updates that differ from the last ones sent.
    pub fn run_round(
        &mut self,
        round: Round,
        random: &mut impl Rng,
    ) -> Vec<(PeerIndex, Urgency, RouteUpdate)> {
        match self.is_root {
            true => self.stripes.iter_mut().for_each(|it| (it.parent, it.candidate) = (None, None)),
            false if round.may_request => self.select_candidates(round, random),
            false => {}
        }
        let routes = std::array::from_fn(|stripe| self.get_route(stripe));
        let load = self.compute_load() as u16;
        let create_update = |(&index, link): (&PeerIndex, &Link)| {
            let update = RouteUpdate {
                builder_index: self.builder_index,
                sequence: round.sequence,
                acknowledged: link.received.sequence,
                load,
                capacity: self.capacity,
                pushed: link.pushed,
                routes,
                limits: self.stripes.map(|stripe| match stripe.candidate {
                    Some((candidate, limit)) if candidate == index => limit,
                    _ if stripe.parent == Some(index) => Cost::MAX,
                    _ => 0,
                }),
            };
            Some((index, link.get_urgency(&update)?, update))
        };
        self.links.iter().filter_map(create_update).collect()
    }

    pub fn record_sent(&mut self, index: PeerIndex, update: &RouteUpdate) {
        if let Some(link) = self.links.get_mut(&index) {
            (link.sent, link.is_reply_due) = (update.clone(), false);
        }
    }
}

impl Link {
    /// A peer that is not a child hears only of a better offer. It learns of a worse one if it asks.
    fn get_urgency(&self, new: &RouteUpdate) -> Option<Urgency> {
        let old = &self.sent;
        let [old_price, new_price] =
            [old, new].map(|it| compute_price(it.load.into(), it.capacity));
        let needs_stripe = |stripe: usize| {
            let is_child = new.pushed >> stripe & 1 == 1;
            match (old.routes[stripe], new.routes[stripe]) {
                (Some(old), Some(new)) => {
                    let old_cost = u32::from(old.delay) + old_price;
                    let new_cost = u32::from(new.delay) + new_price;
                    match is_child {
                        true => old.path != new.path || new_cost > old_cost + MIN_ANNOUNCED_CHANGE,
                        false => new_cost + MIN_ANNOUNCED_CHANGE < old_cost,
                    }
                }
                (Some(_), None) => is_child,
                (None, new) => new.is_some(),
            }
        };
        let cancels_stripe = |stripe: usize| {
            let may_push = self.received.pushed >> stripe & 1 == 1
                || self.received.acknowledged < old.sequence;
            may_push && old.limits[stripe] != 0 && new.limits[stripe] == 0
        };
        if self.is_reply_due
            || self.request_sequence == new.sequence
            || (0..STRIPE_COUNT).any(cancels_stripe)
        {
            Some(Urgency::Immediate)
        } else if (0..STRIPE_COUNT).any(needs_stripe) {
            Some(Urgency::Broadcast)
        } else {
            ((old.routes, old_price) != (new.routes, new_price)).then_some(Urgency::Piggyback)
        }
    }
}
