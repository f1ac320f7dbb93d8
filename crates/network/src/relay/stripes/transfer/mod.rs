//! The shards of one payload, and who gets them.

mod cancellation;
mod repair;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use cassowary_shards::{Layout, ShardHeader};
use cassowary_types::Timestamp;
use cassowary_types::p2p::Topic;
use fixedbitset::FixedBitSet;
use rand::Rng;
use rand::seq::SliceRandom;

use self::repair::Progress;
use super::routes::{REFERENCE_RATE, StripeMask, iter_stripes};
use super::tree::Trees;
use crate::relay::Violation;
use crate::relay::peers::PeerIndex;
use crate::relay::wire::{ContentId, Frame, SHARD_PREFIX_BYTES};

/// A set of shard indices.
pub type ShardSet = FixedBitSet;

/// Local shards are sent up to this long before their time, so that one timer sends several.
const LOCAL_BURST: Duration = Duration::from_millis(16);
/// Offers that a peer gets after its last query or request. It has other sources if it uses none.
const OFFERS_PER_QUERY: u8 = 3;

/// A peer gets further requested shards of a payload within its congestion window. In a burst they would
/// overrun a slow downlink, and their retransmissions could not be cancelled.
const MAX_UNWINDOWED_REPAIR_BYTES: usize = 128 * 1024;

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
    /// The length of the requested shards that it has been sent.
    repair_bytes: usize,
    /// The peer has cancelled these, and not requested them since.
    cancelled: ShardSet,
    /// This node has cancelled these.
    sent_cancellations: ShardSet,
    received: ShardSet,
    /// The new shards that the peer has delivered.
    delivered_count: usize,
    /// The peer waits to hear of these.
    queried: ShardSet,
    /// Offers that the peer may still get.
    offer_budget: u8,
    /// The peer says that it has these.
    offered: ShardSet,
    /// The stripes for which this node has sent the peer a query, and a request.
    sent_queries: StripeMask,
    sent_requests: StripeMask,
    round_trip: Duration,
}

pub struct Transfer {
    id: ContentId,
    header: ShardHeader,
    layout: Layout,
    /// Encoded `Frame::Shard`s, which are forwarded as they arrived.
    frames: Vec<Option<Bytes>>,
    missing: ShardSet,
    /// Shards that this node has computed, each with the time at which it is sent and its index.
    local_shards: VecDeque<(Timestamp, usize, Vec<u8>)>,
    exchanges: BTreeMap<PeerIndex, Exchange>,
    progress: Progress,
    /// The time of the first request or duplicate.
    redundant_since: Option<Timestamp>,
    /// A shard has arrived since the last cancellations.
    has_uncancelled_shards: bool,
    next_cancellation_at: Timestamp,
    /// See `Relay::is_repair_postponed`.
    pub is_repair_postponed: bool,
    /// When `run_step` is due.
    pub deadline: Option<Timestamp>,
    pub updated_at: Timestamp,
    /// Frames to send.
    pub outbox: Vec<(PeerIndex, Bytes)>,
    /// Shards to send as `TrafficClass::Repair`.
    pub windowed_outbox: Vec<(PeerIndex, Bytes)>,
}

/// Returns the time to upload `byte_count` bytes at `REFERENCE_RATE`.
fn compute_upload_time(byte_count: usize) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / REFERENCE_RATE)
}

fn collect_stripes(layout: Layout, indices: impl Iterator<Item = usize>) -> StripeMask {
    indices.fold(0, |stripes, index| stripes | 1 << layout.get_stripe(index))
}

impl Transfer {
    pub fn new(
        id: ContentId,
        header: ShardHeader,
        trees: Option<&Trees>,
        min_timeout: Duration,
        now: Timestamp,
    ) -> Self {
        let layout = header.get_layout();
        let children = trees.into_iter().flat_map(Trees::iter_children);
        Self {
            id,
            header,
            layout,
            frames: vec![None; layout.get_shard_count()],
            missing: (0..layout.get_shard_count()).collect(),
            local_shards: VecDeque::new(),
            exchanges: children
                .map(|(it, pushed)| (it, Exchange { pushed, ..Exchange::default() }))
                .collect(),
            progress: Progress::new(layout, trees, min_timeout, now),
            redundant_since: None,
            has_uncancelled_shards: false,
            next_cancellation_at: now,
            is_repair_postponed: false,
            deadline: Some(now),
            updated_at: now,
            outbox: Vec::new(),
            windowed_outbox: Vec::new(),
        }
    }

    pub fn get_header(&self) -> &ShardHeader {
        &self.header
    }

    /// Returns the number of further shards that the payload needs.
    fn count_needed(&self) -> usize {
        self.layout.data_count.saturating_sub(self.frames.len() - self.missing.count_ones(..))
    }

    pub fn is_complete(&self) -> bool {
        self.count_needed() == 0 || !self.local_shards.is_empty()
    }

    /// Returns when the header arrived, if shards are missing.
    pub fn get_download_start(&self) -> Option<Timestamp> {
        (!self.is_complete()).then_some(self.progress.header_at)
    }

    /// Returns the part of the payload that has arrived, from 0 to 1.
    pub fn get_received_share(&self) -> f64 {
        1.0 - self.count_needed() as f64 / self.layout.data_count.max(1) as f64
    }

    fn get_pushed_stripes(&self) -> StripeMask {
        self.exchanges.values().fold(0, |stripes, exchange| stripes | exchange.pushed)
    }

    /// Divides the stripes that have no child among `peers`.
    pub fn assign_childless_stripes(&mut self, peers: &[(PeerIndex, Duration)]) {
        for (stripe, (peer, _)) in
            iter_stripes(!self.get_pushed_stripes()).zip(peers.iter().cycle())
        {
            self.exchanges.entry(*peer).or_default().pushed |= 1 << stripe;
        }
    }

    pub fn remove_peer(&mut self, peer: PeerIndex) {
        self.exchanges.remove(&peer);
    }

    pub fn mark_header_held(&mut self, peer: PeerIndex) {
        self.exchanges.entry(peer).or_default().has_header = true;
    }

    /// Verifies and forwards the encoded shard `frame`. Returns whether it is new.
    pub fn add_shard(
        &mut self,
        sender: PeerIndex,
        index: usize,
        frame: Bytes,
        now: Timestamp,
    ) -> Result<bool, Violation> {
        let is_new = self.frames.get(index).ok_or(Violation::InvalidShard)?.is_none();
        let shard = frame.get(SHARD_PREFIX_BYTES..).unwrap_or_default();
        if is_new && !self.header.verify_shard(index, shard) {
            return Err(Violation::InvalidShard);
        }
        let exchange = self.exchanges.entry(sender).or_default();
        exchange.has_header = true;
        let is_repeated = exchange.shared.contains(index);
        exchange.shared.grow_and_insert(index);
        exchange.received.grow_and_insert(index);
        if is_new {
            exchange.delivered_count += 1;
            self.updated_at = now;
            self.progress.record_shard(self.layout.get_stripe(index), frame.len(), now);
            self.insert_frame(index, frame);
        } else if !is_repeated {
            self.record_duplicate(sender, index);
        }
        self.schedule_cancellations(!is_new, now);
        Ok(is_new)
    }

    /// Sends those of the payload's `shards` that are missing, at `rate` bytes a second.
    pub fn add_local_shards(&mut self, shards: Vec<Vec<u8>>, rate: f64, now: Timestamp) {
        let mut time = now;
        let shards = shards.into_iter().enumerate().filter(|it| self.missing.contains(it.0));
        self.local_shards = VecDeque::from_iter(shards.map(|(index, shard)| {
            time += Duration::from_secs_f64(shard.len() as f64 / rate);
            (time, index, shard)
        }));
        self.progress.is_stopped = true;
    }

    fn insert_frame(&mut self, index: usize, frame: Bytes) {
        let stripe = self.layout.get_stripe(index);
        self.missing.remove(index);
        for (peer, exchange) in &mut self.exchanges {
            let is_pushed = exchange.pushed >> stripe & 1 == 1;
            if (is_pushed || exchange.requested.contains(index))
                && !exchange.cancelled.contains(index)
            {
                let is_windowed = !is_pushed && exchange.charge_repair(&frame);
                let outbox = if is_windowed { &mut self.windowed_outbox } else { &mut self.outbox };
                let frames = exchange.send_shard(&self.header, index, &frame);
                outbox.extend(frames.map(|frame| (*peer, frame)));
            }
        }
        self.frames[index] = Some(frame);
    }

    /// Returns the topic and the body of the complete payload.
    pub fn join_shards(&self) -> Option<(Topic, Vec<u8>)> {
        let shards = self.frames.iter().map(|frame| frame.as_ref()?.get(SHARD_PREFIX_BYTES..));
        self.header.join_shards(&Vec::from_iter(shards))
    }

    /// Sends `shards` in random order, so that several sources of a stripe send different ones first.
    pub fn handle_request(&mut self, peer: PeerIndex, shards: &ShardSet, random: &mut impl Rng) {
        let exchange = self.exchanges.entry(peer).or_default();
        exchange.has_header = true;
        let mut indices = Vec::from_iter(shards.difference(&exchange.requested));
        indices.shuffle(random);
        exchange.cancelled.difference_with(shards);
        for index in indices {
            if let Some(Some(frame)) = self.frames.get(index) {
                exchange.shared.grow_and_insert(index);
                let is_windowed = exchange.charge_repair(frame);
                let outbox = if is_windowed { &mut self.windowed_outbox } else { &mut self.outbox };
                outbox.push((peer, frame.clone()));
            }
        }
        exchange.requested.union_with(shards);
        exchange.offer_budget = OFFERS_PER_QUERY;
    }

    pub fn handle_query(&mut self, peer: PeerIndex, shards: &ShardSet) {
        let exchange = self.exchanges.entry(peer).or_default();
        exchange.offer_budget = OFFERS_PER_QUERY;
        exchange.queried.extend(shards.ones().take_while(|index| *index < self.frames.len()));
    }

    /// Sends what is due, and sets `deadline`. `list_peers` returns the peers to query, with their
    /// round trips, the best first.
    pub fn run_step(
        &mut self,
        now: Timestamp,
        list_peers: impl FnOnce() -> Vec<(PeerIndex, Duration)>,
        random: &mut impl Rng,
    ) {
        let repair_deadline = self.repair_stripes(now, list_peers, random);
        let deadlines =
            [repair_deadline, self.send_cancellations(now), self.send_local_shards(now)];
        self.deadline = deadlines.into_iter().flatten().min();
        self.answer_queries();
    }

    /// Returns when more are due.
    fn send_local_shards(&mut self, now: Timestamp) -> Option<Timestamp> {
        while let Some((_, index, shard)) =
            self.local_shards.pop_front_if(|(time, ..)| *time <= now + LOCAL_BURST)
        {
            let frame = Frame::Shard { id: self.id, index: index as u16, shard: shard.into() };
            self.insert_frame(index, frame.encode());
        }
        self.local_shards.front().map(|(time, ..)| *time - LOCAL_BURST / 2)
    }

    /// Tells peers of the shards that they wait to hear of, once for each stripe.
    fn answer_queries(&mut self) {
        for (peer, Exchange { queried, offer_budget, .. }) in &mut self.exchanges {
            if *offer_budget == 0 || queried.is_subset(&self.missing) {
                continue;
            }
            *offer_budget -= 1;
            let shards: ShardSet = queried.difference(&self.missing).collect();
            let stripes = collect_stripes(self.layout, shards.ones());
            let is_open = |index: &usize| stripes >> self.layout.get_stripe(*index) & 1 == 0;
            *queried = queried.ones().filter(is_open).collect();
            self.outbox.push((*peer, Frame::OfferShards { id: self.id, shards }.encode()));
        }
    }
}

impl Exchange {
    /// Counts a requested shard, and returns whether it exceeds `MAX_UNWINDOWED_REPAIR_BYTES`.
    fn charge_repair(&mut self, frame: &Bytes) -> bool {
        self.repair_bytes += frame.len();
        self.repair_bytes > MAX_UNWINDOWED_REPAIR_BYTES
    }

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
