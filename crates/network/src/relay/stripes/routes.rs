//! What two peers tell each other about the trees of one builder, and the cost of a parent.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use cassowary_shards::STRIPE_COUNT;

/// Bit `i` stands for stripe `i`.
pub type StripeMask = u32;
/// Milliseconds, or a penalty that weighs as much.
pub type Cost = u16;

/// The uplink, in bytes a second, whose capacity is one child for each stripe.
pub const REFERENCE_RATE: f64 = 50e6 / 8.0;
/// Prices take a capacity of 0 for 1, so such a node adds this to its load.
pub const ZERO_CAPACITY_LOAD: usize = 3;
/// Above this, CPU time limits a node before its uplink does.
const MAX_CAPACITY: f64 = STRIPE_COUNT as f64 * 4.0;
const PRICE_AT_CAPACITY: f64 = 50.0;
/// A parent compares no higher price with a request's limit, since releases before 0.5.2 offer no more.
pub const MAX_CHECKED_PRICE: u32 = Cost::MAX as u32 / 2;
/// Beyond that, each doubling adds this much, so that overloaded peers still differ.
const PRICE_PER_DOUBLING: f64 = 1000.0;
const MAX_PRICE: f64 = 60_000.0;

/// A node's path to the builder for one stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    /// The time from the builder's node on idle links.
    pub delay: Cost,
    /// A Bloom filter of the nodes on the path, which rules out cycles.
    pub path: u64,
}

/// The sender's whole state towards the receiver, so a later one replaces all earlier ones.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RouteUpdate {
    pub builder_index: u64,
    pub sequence: u32,
    /// The `sequence` of the receiver's last update that the sender has applied, or 0.
    pub acknowledged: u32,
    /// The sender's children in all stripes, plus `ZERO_CAPACITY_LOAD` if `capacity` is 0.
    pub load: u16,
    pub capacity: u16,
    /// The stripes that the sender pushes to the receiver.
    pub pushed: StripeMask,
    pub routes: [Option<Route>; STRIPE_COUNT],
    /// The sender asks for each stripe whose delay plus price is below this. `Cost::MAX` keeps it.
    pub limits: [Cost; STRIPE_COUNT],
}

pub fn compute_capacity(uplink_bytes_per_s: f64) -> u16 {
    let capacity = uplink_bytes_per_s / REFERENCE_RATE * STRIPE_COUNT as f64;
    capacity.min(MAX_CAPACITY).round() as u16
}

/// The inverse of `compute_capacity`.
pub fn compute_uplink_rate(capacity: u16) -> f64 {
    f64::from(capacity) / STRIPE_COUNT as f64 * REFERENCE_RATE
}

pub fn iter_stripes(stripes: StripeMask) -> impl Iterator<Item = usize> + Clone {
    (0..STRIPE_COUNT).filter(move |stripe| stripes >> stripe & 1 == 1)
}

/// Returns what a parent with `load` children costs beyond its delay. It rises steeply at the
/// capacity, because the busiest uplink on a path decides when a large payload is complete.
pub fn compute_price(load: usize, capacity: u16) -> u32 {
    let utilization = load as f64 / f64::from(capacity.max(1));
    let price = PRICE_AT_CAPACITY * utilization.powi(4);
    let threshold = f64::from(MAX_CHECKED_PRICE);
    let doubling_count = (price / threshold).max(1.0).log2();
    (price.min(threshold) + PRICE_PER_DOUBLING * doubling_count).min(MAX_PRICE) as u32
}
