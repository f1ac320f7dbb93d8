//! The shards of one payload: who gets them, and how missing ones are repaired.
//!
//! If shards stop arriving, the node asks peers to report when they have a missing one, and requests
//! the rest of that stripe from the first that does. Such a peer has a source of its own, so requests
//! form no cycle.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use cassowary_shards::{Layout, STRIPE_COUNT, ShardHeader};
use cassowary_types::Timestamp;
use cassowary_types::p2p::Topic;
use fixedbitset::FixedBitSet;
use rand::Rng;
use rand::seq::SliceRandom;

use super::routes::StripeMask;
use super::tree::Trees;
use crate::relay::Violation;
use crate::relay::peers::PeerIndex;
use crate::relay::wire::{ContentId, Frame, SHARD_PREFIX_BYTES};

/// A set of shard indices.
pub type ShardSet = FixedBitSet;

/// The least number of stripes that may be requested from one peer at a time. Without a limit, the
/// first holder would be asked for a whole copy by each of its peers.
const MIN_REQUEST_WINDOW: usize = 2;
/// With this many shards held, a stripe that has not started is repaired.
const LAG_CHECK_SHARD_COUNT: usize = 48;
/// The timeout doubles up to this many times, after each repair that yielded duplicates, so that a
/// slow link adds little load to itself.
const MAX_TIMEOUT_EXPONENT: u32 = 6;

/// What this node and one peer have sent each other.
#[derive(Default)]
struct Exchange {
    has_header: bool,
    /// The stripes in which the peer is a child.
    pushed: StripeMask,
    /// Sent to the peer or received from it.
    shared: ShardSet,
    /// All that the peer has requested. Each is sent once more, even if it was pushed.
    requested: ShardSet,
    /// The peer waits to hear of these.
    queried: ShardSet,
    /// The peer says that it has these.
    offered: ShardSet,
    /// The stripes that this node has requested from the peer.
    asked: StripeMask,
    /// The peer has not answered this node's last query.
    has_query: bool,
    round_trip: Duration,
}

pub struct Transfer {
    id: ContentId,
    header: ShardHeader,
    /// Encoded `Frame::Shard`s, which are forwarded as they arrived.
    frames: Vec<Option<Bytes>>,
    missing: ShardSet,
    exchanges: BTreeMap<PeerIndex, Exchange>,
    /// The parents when the header arrived, until `take_failed_parents`.
    parents: [Option<PeerIndex>; STRIPE_COUNT],
    /// The stripes that have had neither a shard nor a request since the last stall.
    stalled: StripeMask,
    pub stall_count: u32,
    timeout_exponent: u32,
    has_new_duplicate: bool,
    /// When the transfer counts as stalled. `None` once it needs nothing.
    pub stalls_at: Option<Timestamp>,
    pub updated_at: Timestamp,
    /// Frames to send.
    pub outbox: Vec<(PeerIndex, Bytes)>,
}

impl Transfer {
    pub fn new(id: ContentId, header: ShardHeader, trees: Option<&Trees>, now: Timestamp) -> Self {
        let shard_count = header.get_layout().get_shard_count();
        let children = trees.into_iter().flat_map(Trees::iter_children);
        Self {
            id,
            header,
            frames: vec![None; shard_count],
            missing: (0..shard_count).collect(),
            exchanges: children
                .map(|(it, pushed)| (it, Exchange { pushed, ..Exchange::default() }))
                .collect(),
            parents: trees.map(Trees::get_parents).unwrap_or_default(),
            stalled: 0,
            stall_count: 0,
            timeout_exponent: 0,
            has_new_duplicate: false,
            stalls_at: None,
            updated_at: now,
            outbox: Vec::new(),
        }
    }

    pub fn get_header(&self) -> &ShardHeader {
        &self.header
    }

    fn get_layout(&self) -> Layout {
        self.header.get_layout()
    }

    pub fn has_parent(&self) -> bool {
        self.parents.iter().any(Option::is_some)
    }

    /// Returns the number of further shards that the payload needs.
    fn count_needed(&self) -> usize {
        self.get_layout().data_count.saturating_sub(self.count_held())
    }

    fn count_held(&self) -> usize {
        self.frames.len() - self.missing.count_ones(..)
    }

    /// Returns the stripes that have not started although the others are several rows ahead, which
    /// shows a failed parent before a timeout does. Call it after each new shard.
    pub fn find_lagging_stripes(&self) -> StripeMask {
        let layout = self.get_layout();
        let is_due = self.stall_count == 0 && self.count_held() == LAG_CHECK_SHARD_COUNT;
        let is_empty =
            |stripe: &usize| layout.iter_stripe(*stripe).all(|it| self.missing.contains(it));
        let stripes = (0..STRIPE_COUNT).filter(|_| is_due).filter(is_empty);
        let lost_count = stripes.clone().flat_map(|stripe| layout.iter_stripe(stripe)).count();
        let is_covered = lost_count + layout.data_count <= self.frames.len();
        stripes.filter(|_| !is_covered).map(|stripe| 1 << stripe).sum()
    }

    pub fn is_complete(&self) -> bool {
        self.count_needed() == 0
    }

    fn iter_missing(&self, stripe: usize) -> impl Iterator<Item = usize> {
        self.get_layout().iter_stripe(stripe).filter(|index| self.missing.contains(*index))
    }

    /// Divides the stripes that have no child among `peers`.
    pub fn assign_childless_stripes(&mut self, peers: &[(PeerIndex, Duration)]) {
        let pushed = self.exchanges.values().fold(0, |stripes, it| stripes | it.pushed);
        let stripes = (0..STRIPE_COUNT).filter(|stripe| pushed >> stripe & 1 == 0);
        for (stripe, (peer, _)) in stripes.zip(peers.iter().cycle()) {
            self.exchanges.entry(*peer).or_default().pushed |= 1 << stripe;
        }
    }

    pub fn remove_peer(&mut self, peer: PeerIndex) {
        self.exchanges.remove(&peer);
    }

    pub fn mark_header_held(&mut self, peer: PeerIndex) {
        self.exchanges.entry(peer).or_default().has_header = true;
    }

    /// Moves the stall to `timeout` from now, but by at most `credit`, so that a source that
    /// trickles shards does not prevent it.
    pub fn postpone_stall(&mut self, timeout: Duration, credit: Duration, now: Timestamp) {
        let factor = (1 << self.timeout_exponent.min(MAX_TIMEOUT_EXPONENT)) + self.stall_count / 8;
        let latest = now + timeout.max(credit) * factor;
        let time =
            self.stalls_at.map_or(latest, |time| latest.min(time + credit * factor).max(time));
        self.stalls_at = (!self.missing.is_clear()).then_some(time);
    }

    /// Verifies and forwards the encoded shard `frame`. Returns whether it is new.
    pub fn add_shard(
        &mut self,
        sender: PeerIndex,
        index: usize,
        frame: Bytes,
    ) -> Result<bool, Violation> {
        let is_new = self.frames.get(index).ok_or(Violation::InvalidShard)?.is_none();
        let shard = frame.get(SHARD_PREFIX_BYTES..).unwrap_or_default();
        if is_new && !self.header.verify_shard(index, shard) {
            return Err(Violation::InvalidShard);
        }
        let exchange = self.exchanges.entry(sender).or_default();
        exchange.has_header = true;
        exchange.shared.grow_and_insert(index);
        self.has_new_duplicate |= !is_new;
        if is_new {
            self.insert_frame(index, frame);
        }
        Ok(is_new)
    }

    /// Adds those of the payload's `shards` that are missing.
    pub fn add_all_shards(&mut self, mut shards: Vec<Vec<u8>>) {
        for index in self.get_layout().iter_by_row() {
            if let Some(shard) = shards.get_mut(index).filter(|_| self.missing.contains(index)) {
                let shard = std::mem::take(shard).into();
                self.insert_frame(
                    index,
                    Frame::Shard { id: self.id, index: index as u16, shard }.encode(),
                );
            }
        }
        self.stalls_at = None;
    }

    fn insert_frame(&mut self, index: usize, frame: Bytes) {
        let stripe = self.get_layout().get_stripe(index);
        self.missing.remove(index);
        self.stalled &= !(1 << stripe);
        for (peer, exchange) in &mut self.exchanges {
            if exchange.pushed >> stripe & 1 == 1 || exchange.requested.contains(index) {
                let frames = exchange.send_shard(&self.header, index, &frame);
                self.outbox.extend(frames.map(|frame| (*peer, frame)));
            }
        }
        self.frames[index] = Some(frame);
    }

    /// Returns the topic and the body of the complete payload.
    pub fn join_shards(&self) -> Option<(Topic, Vec<u8>)> {
        let shards = self.frames.iter().map(|frame| frame.as_ref()?.get(SHARD_PREFIX_BYTES..));
        self.header.join_shards(&Vec::from_iter(shards))
    }

    pub fn handle_request(&mut self, peer: PeerIndex, shards: &ShardSet) {
        let exchange = self.exchanges.entry(peer).or_default();
        exchange.has_header = true;
        for index in self.header.get_layout().iter_by_row() {
            if shards.contains(index) && !exchange.requested.contains(index) {
                exchange.requested.grow_and_insert(index);
                if let Some(frame) = &self.frames[index] {
                    exchange.shared.grow_and_insert(index);
                    self.outbox.push((peer, frame.clone()));
                }
            }
        }
    }

    pub fn handle_query(&mut self, peer: PeerIndex, shards: ShardSet) {
        self.exchanges.entry(peer).or_default().queried = shards;
    }

    pub fn handle_offer(&mut self, peer: PeerIndex, shards: &ShardSet) {
        let exchange = self.exchanges.entry(peer).or_default();
        exchange.has_query = false;
        exchange.offered.union_with(shards);
    }

    /// Tells peers of the shards that they wait to hear of, once for each stripe.
    pub fn answer_queries(&mut self) {
        let layout = self.get_layout();
        for (peer, Exchange { queried, .. }) in &mut self.exchanges {
            if queried.is_subset(&self.missing) {
                continue;
            }
            let is_held = |index: &usize| matches!(self.frames.get(*index), Some(Some(_)));
            let shards: ShardSet = queried.ones().filter(is_held).collect();
            if !shards.is_clear() {
                let stripes =
                    shards.ones().fold(0, |mask: StripeMask, it| mask | 1 << layout.get_stripe(it));
                *queried = queried
                    .ones()
                    .filter(|it| stripes >> layout.get_stripe(*it) & 1 == 0)
                    .collect();
                self.outbox.push((*peer, Frame::OfferShards { id: self.id, shards }.encode()));
            }
        }
    }

    /// Returns the stripes in which `exchange` offers a missing shard.
    fn find_offered_stripes(&self, exchange: &Exchange) -> StripeMask {
        let indices = exchange.offered.intersection(&self.missing);
        indices.fold(0, |stripes, index| stripes | 1 << self.get_layout().get_stripe(index))
    }

    /// Requests stalled stripes from peers that have offered them, until enough are under way.
    pub fn request_stripes(&mut self, now: Timestamp, random: &mut impl Rng) {
        if self.stalled == 0 || self.is_complete() {
            return;
        }
        let window = MIN_REQUEST_WINDOW.max(STRIPE_COUNT / self.exchanges.len().max(1));
        let holders = self.exchanges.iter().map(|(peer, exchange)| {
            let offered = self.find_offered_stripes(exchange);
            // A parent that offers what it should have pushed withholds it, unless this node has
            // dropped it. Other peers therefore get two timeouts to offer it.
            let is_withholding = (0..STRIPE_COUNT)
                .any(|it| offered >> it & 1 == 1 && self.parents[it] == Some(*peer));
            let open_count = (offered & exchange.asked).count_ones() as usize;
            let open_count =
                if is_withholding && self.stall_count < 3 { window } else { open_count };
            (exchange.round_trip, *peer, offered & !exchange.asked, open_count)
        });
        let mut holders = Vec::from_iter(holders);
        let (mut stalled, active): (Vec<_>, Vec<_>) =
            (0..STRIPE_COUNT).partition(|stripe| self.stalled >> stripe & 1 == 1);
        let mut expected_count = active.into_iter().flat_map(|it| self.iter_missing(it)).count();
        stalled.shuffle(random);
        for stripe in stalled {
            let candidates = holders.iter_mut().filter(|(_, _, offered, open_count)| {
                offered >> stripe & 1 == 1 && *open_count < window
            });
            let Some((round_trip, peer, _, open_count)) = candidates.min() else { continue };
            if expected_count > self.count_needed() {
                return;
            }
            let shards: ShardSet = self.iter_missing(stripe).collect();
            *open_count += 1;
            expected_count += shards.count_ones(..);
            self.exchanges.entry(*peer).or_default().asked |= 1 << stripe;
            self.stalled &= !(1 << stripe);
            self.stalls_at = self.stalls_at.map(|time| time.max(now + *round_trip * 3 / 2));
            metrics::counter!("cassowary_relay_repaired_stripes_total").increment(1);
            self.outbox.push((*peer, Frame::RequestShards { id: self.id, shards }.encode()));
        }
    }

    /// Marks `stripes` as stalled, and asks `peers`, given with their round trips, about the missing
    /// shards. A peer that has not accepted the header drops the query, so it is repeated ever more rarely.
    pub fn start_repair(&mut self, stripes: StripeMask, peers: Vec<(PeerIndex, Duration)>) {
        self.stall_count += 1;
        self.timeout_exponent += u32::from(std::mem::take(&mut self.has_new_duplicate));
        self.stalled = stripes;
        let shards =
            self.missing.ones().filter(|it| stripes >> self.get_layout().get_stripe(*it) & 1 == 1);
        let frame = Frame::QueryShards { id: self.id, shards: shards.collect() }.encode();
        for (peer, round_trip) in peers {
            let exchange = self.exchanges.entry(peer).or_default();
            exchange.round_trip = round_trip;
            if !std::mem::replace(&mut exchange.has_query, true)
                || self.stall_count.is_power_of_two()
            {
                let header = exchange.send_header(&self.header);
                self.outbox
                    .extend(header.into_iter().chain([frame.clone()]).map(|frame| (peer, frame)));
            }
        }
    }

    /// Returns the parents that have not delivered their stripes of a payload that was available.
    pub fn take_failed_parents(&mut self) -> Vec<PeerIndex> {
        let parents = std::mem::take(&mut self.parents).into_iter().enumerate();
        let mut failed = Vec::from_iter(parents.filter_map(|(stripe, parent)| {
            let exchange = self.exchanges.get(&parent?);
            let mut indices = self.get_layout().iter_stripe(stripe);
            let has_delivered =
                indices.all(|index| exchange.is_some_and(|it| it.shared.contains(index)));
            parent.filter(|_| self.is_complete() && !has_delivered)
        }));
        failed.sort_unstable();
        failed.dedup();
        failed
    }
}

impl Exchange {
    fn send_header(&mut self, header: &ShardHeader) -> Option<Bytes> {
        (!std::mem::replace(&mut self.has_header, true)).then(|| {
            let (topic, body) = header.encode();
            Frame::Messages(vec![(topic, body.into())]).encode()
        })
    }

    /// Yields the shard unless the peer has it, behind the header unless the peer has that.
    fn send_shard(
        &mut self,
        header: &ShardHeader,
        index: usize,
        frame: &Bytes,
    ) -> impl Iterator<Item = Bytes> + use<> {
        let shard = (!self.shared.contains(index)).then(|| frame.clone());
        self.shared.grow_and_insert(index);
        self.send_header(header).into_iter().chain(shard)
    }
}
