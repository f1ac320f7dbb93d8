//! Payload dissemination. See `docs/payloads.md`.
//!
//! A payload's header spreads like a block. Its shards are divided into stripes, each of which is
//! pushed down a tree of its own, so that every uplink sends about one copy. A node forwards a shard
//! as soon as it has verified it.

mod forest;
mod routes;
mod transfer;
mod tree;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use cassowary_shards::{ShardHeader, prepare_parity_tables};
use cassowary_types::constants::SELF_BUILD_INDEX;
use cassowary_types::p2p::{Topic, TrafficClass};
use cassowary_types::{Decode, Root, SIGNED_SEAL_BYTES, SignedExecutionPayloadBid, Timestamp};

pub(super) use self::forest::Forest;
use self::forest::{BID_LIFETIME_SLOTS, PAYLOAD_LIFETIME_SLOTS};
use self::routes::REFERENCE_RATE;
pub(super) use self::routes::compute_uplink_rate;
pub use self::routes::{Route, RouteUpdate, StripeMask};
pub use self::transfer::ShardSet;
use self::transfer::Transfer;
use self::tree::Trees;
use super::Urgency;
use super::peers::{Peer, PeerIndex};
use super::wire::{ContentId, compute_content_id, get_topic_mask};
use super::{Frame, Relay, RelayAction, Violation};
use crate::limits::*;

/// A ciphertext whose key is not out waits for retransmissions and busy parents, for this part of a slot.
const SEALED_TIMEOUTS_PER_SLOT: u32 = 80;
/// A publisher sends all shards within this part of a slot, which ends before a usual reveal.
const PUBLICATIONS_PER_SLOT: f64 = 6.0;

/// The least time for which shards wait for their header before their push is cancelled.
const MIN_HEADER_TIMEOUT: Duration = Duration::from_millis(500);

/// Other transfers yield to a payload of this size.
const MIN_LARGE_PAYLOAD_BYTES: usize = 512 * 1024;
/// History uploads pause while a large payload arrives, until this long after its last shard. Their packets would
/// share the peers' downlinks and hosts with its shards.
const HISTORY_PAUSE_DURATION: Duration = Duration::from_millis(200);
/// Requesters give up a response after 3 s without progress. A pause also ends after a sixth of a slot, and the next
/// starts half a slot later at the earliest.
const MAX_HISTORY_PAUSE_DURATION: Duration = Duration::from_secs(2);

/// A frame about the payload `id`, with its encoding.
pub(super) struct TransferFrame {
    pub id: ContentId,
    pub frame: Frame,
    pub bytes: Bytes,
    pub received_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Transfers {
    entries: BTreeMap<ContentId, Transfer>,
    /// Frames whose header has not been accepted, by sender and oldest first.
    early_frames: BTreeMap<PeerIndex, VecDeque<TransferFrame>>,
    /// For each peer, the last payload whose push this node has cancelled for lack of a valid header.
    cancelled_pushes: BTreeMap<PeerIndex, ContentId>,
    /// The seal of the last valid key.
    revealed_id: Option<ContentId>,
    /// The last result of `take_arriving_payloads`.
    arriving_roots: Vec<Root>,
    /// When the last pause of history uploads began.
    pause_start_time: Option<Timestamp>,
}

impl Transfers {
    pub fn count_bytes(&self) -> usize {
        self.entries.values().map(|it| it.get_header().get_layout().get_byte_count()).sum()
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.entries.values().filter_map(|transfer| transfer.deadline).min()
    }

    /// The sender of the most loses its oldest. Repair fetches a dropped shard again.
    fn push_early_frame(&mut self, sender: PeerIndex, frame: TransferFrame) {
        self.early_frames.entry(sender).or_default().push_back(frame);
        if self.early_frames.values().map(VecDeque::len).sum::<usize>() > MAX_EARLY_SHARDS {
            self.early_frames.values_mut().max_by_key(|it| it.len()).map(VecDeque::pop_front);
        }
    }
}

/// Returns the peers with their round trips, nearest first and penalized ones last.
fn list_nearest_subscribers(peers: &BTreeMap<PeerIndex, Peer>) -> Vec<(PeerIndex, Duration)> {
    let mask = get_topic_mask(Topic::PayloadHeader);
    let mut peers = Vec::from_iter(peers.iter().filter(|(_, it)| it.subscribed & mask != 0));
    peers.sort_by_key(|(_, peer)| {
        peer.get_round_trip() + Duration::from_millis(peer.penalty.into())
    });
    peers.into_iter().map(|(index, peer)| (*index, peer.get_round_trip())).collect()
}

impl Relay {
    /// Yields the incomplete transfers of `MIN_LARGE_PAYLOAD_BYTES` or more, with the times of their headers.
    fn iter_large_downloads(&self) -> impl Iterator<Item = (&Transfer, Timestamp)> {
        let transfers = self.transfers.entries.values();
        transfers
            .filter(|it| it.get_header().get_layout().get_byte_count() >= MIN_LARGE_PAYLOAD_BYTES)
            .filter_map(|it| Some((it, it.get_download_start()?)))
    }

    /// Returns until when history uploads pause. See `HISTORY_PAUSE_DURATION`.
    pub fn get_history_pause_end(&self) -> Option<Timestamp> {
        let max_duration = (self.config.slot_duration / 6).min(MAX_HISTORY_PAUSE_DURATION);
        let last_time = self.iter_large_downloads().map(|(it, _)| it.updated_at).max()?;
        let start_time = self.transfers.pause_start_time?;
        Some((start_time + max_duration).min(last_time + HISTORY_PAUSE_DURATION))
    }

    /// Yields the large downloads that will be complete within a slot. A source that trickles shards thus keeps one
    /// among them for a heartbeat, or else completes it.
    fn iter_arriving_downloads(&self, now: Timestamp) -> impl Iterator<Item = &Transfer> {
        let downloads = self.iter_large_downloads().filter(move |(transfer, start_time)| {
            let duration = self.config.slot_duration.mul_f64(transfer.get_received_share());
            now < transfer.updated_at.min(*start_time + duration) + self.get_heartbeat_interval()
        });
        downloads.map(|(transfer, _)| transfer)
    }

    /// Returns whether the transfer `id` is a ciphertext without its key, while an earlier payload is arriving. The
    /// head needs that one first, and a slow downlink would otherwise delay both.
    fn is_repair_postponed(&self, id: ContentId, now: Timestamp) -> bool {
        self.transfers.entries.get(&id).is_some_and(|transfer| {
            let start_time = transfer.get_download_start();
            !self.get_min_timeout(id, transfer.get_header()).is_zero()
                && self.iter_arriving_downloads(now).any(|it| it.get_download_start() < start_time)
        })
    }

    /// Returns the roots of `NetworkEvent::ArrivingPayloads`, if they have changed.
    pub fn take_arriving_payloads(&mut self, now: Timestamp) -> Option<Vec<Root>> {
        let downloads = self.iter_arriving_downloads(now);
        let roots = Vec::from_iter(downloads.map(|it| it.get_header().get_block_root()));
        (roots != self.transfers.arriving_roots).then(|| {
            self.transfers.arriving_roots.clone_from(&roots);
            roots
        })
    }

    /// Returns how late a shard of the transfer `id` may be at least.
    fn get_min_timeout(&self, id: ContentId, header: &ShardHeader) -> Duration {
        match header.is_sealed() && self.transfers.revealed_id != Some(id) {
            true => self.config.slot_duration / SEALED_TIMEOUTS_PER_SLOT,
            false => Duration::ZERO,
        }
    }

    /// Applies what a valid message means for trees and transfers.
    pub(super) fn observe_message(
        &mut self,
        topic: Topic,
        id: ContentId,
        body: &[u8],
        is_own: bool,
        now: Timestamp,
    ) {
        if topic == Topic::Bid
            && let Ok(bid) = SignedExecutionPayloadBid::from_ssz_bytes(body)
        {
            self.keep_trees(bid.message.builder_index, BID_LIFETIME_SLOTS, is_own, now);
            if is_own {
                prepare_parity_tables();
            }
        } else if topic == Topic::Block {
            self.join_offered_trees(now);
        } else if topic == Topic::SealKey
            && let Some(seal) = body.get(..SIGNED_SEAL_BYTES)
        {
            let id = compute_content_id(Topic::Seal, seal);
            self.transfers.revealed_id = Some(id);
            self.update_transfer(id, now, |transfer| transfer.handle_reveal(now));
        } else if let Some(header) = ShardHeader::decode(topic, body) {
            self.start_download(id, header, now);
        }
    }

    /// Adds the transfer `id` unless it exists, and returns whether it is new.
    fn insert_transfer(
        &mut self,
        id: ContentId,
        header: ShardHeader,
        is_own: bool,
        now: Timestamp,
    ) -> bool {
        let (builder_index, byte_count) =
            (header.get_builder_index(), header.get_layout().get_byte_count());
        if builder_index != SELF_BUILD_INDEX {
            self.keep_trees(builder_index, PAYLOAD_LIFETIME_SLOTS, is_own, now);
        }
        if self.transfers.entries.contains_key(&id) {
            return false;
        }
        if header.has_parity() {
            prepare_parity_tables();
        }
        if !is_own {
            self.shorten_root_role(builder_index, now);
            let (start_time, interval) =
                (&mut self.transfers.pause_start_time, self.config.slot_duration / 2);
            if byte_count >= MIN_LARGE_PAYLOAD_BYTES
                && start_time.is_none_or(|time| time + interval <= now)
            {
                *start_time = Some(now);
            }
        }
        while (self.transfers.entries.len() >= MAX_PAYLOAD_TRANSFERS
            || self.transfers.count_bytes() + byte_count > MAX_CACHED_PAYLOAD_BYTES)
            && let Some((&oldest, _)) =
                self.transfers.entries.iter().min_by_key(|(_, it)| it.updated_at)
        {
            self.transfers.entries.remove(&oldest);
        }
        let (trees, min_timeout) =
            (self.forest.get_trees(builder_index), self.get_min_timeout(id, &header));
        let transfer = Transfer::new(id, header, trees, min_timeout, now);
        self.transfers.entries.insert(id, transfer);
        true
    }

    /// Sends the header and the shards of a local message of `Topic::Payload` or `Topic::SealedPayload`.
    pub(super) fn publish_payload(&mut self, topic: Topic, body: &[u8], now: Timestamp) {
        let Some((header, shards)) = ShardHeader::split_payload(topic, body) else {
            return tracing::error!(?topic, "cannot publish a malformed payload");
        };
        let (header_topic, header_body) = header.encode();
        let id = compute_content_id(header_topic, &header_body);
        let rate = self.select_publication_rate(&header);
        self.insert_transfer(id, header, true, now);
        self.publish_message(header_topic, header_body.into(), now);
        let peers = list_nearest_subscribers(&self.peers);
        self.update_transfer(id, now, |transfer| {
            transfer.assign_childless_stripes(&peers);
            transfer.add_local_shards(shards, rate, now);
        });
    }

    /// Returns bytes a second. Relays forward at the publisher's rate, so a fast uplink would overflow
    /// the downlink of every slow node. That is estimated as twice the slowest peer's uplink.
    fn select_publication_rate(&self, header: &ShardHeader) -> f64 {
        let trees = self.forest.get_trees(header.get_builder_index());
        let capacity = trees.and_then(Trees::find_min_peer_capacity);
        let downlink_rate = 2.0 * capacity.map_or(REFERENCE_RATE, compute_uplink_rate);
        let max_seconds = self.config.slot_duration.as_secs_f64() / PUBLICATIONS_PER_SLOT;
        let min_rate =
            REFERENCE_RATE.max(header.get_layout().get_byte_count() as f64 / max_seconds);
        let own_rate = compute_uplink_rate(self.forest.capacity);
        downlink_rate.min(own_rate).max(min_rate)
    }

    fn start_download(&mut self, id: ContentId, header: ShardHeader, now: Timestamp) {
        if !self.insert_transfer(id, header, false, now) {
            return;
        }
        let is_complete = self.transfers.entries.get(&id).map(Transfer::is_complete);
        let senders = self.messages.get(id).map_or(&[][..], |message| &message.senders);
        if is_complete == Some(true)
            && let Some(&sender) = senders.iter().find(|index| self.peers.contains_key(index))
        {
            self.finish_transfer(id, sender, now);
        }
        let mut frames = Vec::new();
        for (sender, queue) in &mut self.transfers.early_frames {
            let (matching, others) = queue.drain(..).partition(|frame| frame.id == id);
            *queue = others;
            frames.extend(matching.into_iter().map(|frame| (*sender, frame)));
        }
        for (sender, frame) in frames {
            // The sender of an invalid shard is reported at its next.
            _ = self.handle_transfer_frame(sender, frame, now);
        }
        let pushes = self.transfers.cancelled_pushes.extract_if(.., |_, it| *it == id);
        for (parent, _) in Vec::from_iter(pushes) {
            let round_trip = self.peers.get(&parent).map(Peer::get_round_trip).unwrap_or_default();
            self.update_transfer(id, now, |transfer| transfer.resume_push(parent, round_trip, now));
        }
    }

    /// Cancels the push of the payload `id` if its shards have waited too long for the header. A node
    /// that is behind cannot verify that, and needs its downlink for the earlier payloads.
    fn cancel_unusable_push(&mut self, sender: PeerIndex, id: ContentId, now: Timestamp) {
        let mut frames = self.transfers.early_frames.values().flatten();
        if frames.any(|it| {
            it.id == id && it.received_at + MIN_HEADER_TIMEOUT + self.timeout_extension <= now
        }) && self.transfers.cancelled_pushes.insert(sender, id) != Some(id)
        {
            self.send_frame(sender, &Frame::CancelShards { id, shards: ShardSet::new() });
        }
    }

    fn finish_transfer(&mut self, id: ContentId, sender: PeerIndex, now: Timestamp) {
        if let Some(peer) = self.peers.get(&sender)
            && let Some((topic, body)) =
                self.transfers.entries.get(&id).and_then(Transfer::join_shards)
        {
            self.deliver_payload(peer.id, topic, body.into(), now);
        }
    }

    /// Applies `update` to the transfer `id`, if it exists, and sends what follows from it.
    fn update_transfer<Output>(
        &mut self,
        id: ContentId,
        now: Timestamp,
        update: impl FnOnce(&mut Transfer) -> Output,
    ) -> Option<Output> {
        let is_repair_postponed = self.is_repair_postponed(id, now);
        let transfer = self.transfers.entries.get_mut(&id)?;
        transfer.is_repair_postponed = is_repair_postponed;
        let holders = self.messages.get(id).into_iter().flat_map(|message| message.iter_holders());
        holders.for_each(|index| transfer.mark_header_held(index));
        transfer.set_timeout_extension(self.shard_timeout_extension);
        let output = update(transfer);
        transfer.run_step(now, || list_nearest_subscribers(&self.peers), &mut self.random);
        for (index, frame) in std::mem::take(&mut transfer.windowed_outbox) {
            if let Some(peer) = self.peers.get(&index) {
                let (class, urgency) = (TrafficClass::Repair, Urgency::Urgent);
                self.actions.push_back(RelayAction::Send { peer: peer.id, class, frame, urgency });
            }
        }
        for (index, frame) in std::mem::take(&mut transfer.outbox) {
            self.send_encoded_frame(index, frame);
        }
        Some(output)
    }

    pub(super) fn handle_transfer_frame(
        &mut self,
        sender: PeerIndex,
        frame: TransferFrame,
        now: Timestamp,
    ) -> Result<(), Violation> {
        if !self.transfers.entries.contains_key(&frame.id) {
            match &frame.frame {
                Frame::Shard { id, .. } => self.cancel_unusable_push(sender, *id, now),
                // Queued shards can outlast their transfer.
                Frame::CancelShards { id, shards } => self.drop_shards(sender, *id, shards.clone()),
                _ => {}
            }
            self.transfers.push_early_frame(sender, frame);
            return Ok(());
        }
        let TransferFrame { id, frame, bytes, .. } = frame;
        if let Frame::Shard { index, .. } = frame {
            return self.handle_shard(sender, (id, index.into()), bytes, now);
        }
        let Some(transfer) = self.transfers.entries.get_mut(&id) else { return Ok(()) };
        match frame {
            Frame::RequestShards { shards, .. } => {
                transfer.handle_request(sender, &shards, &mut self.random)
            }
            Frame::CancelShards { shards, .. } => {
                let shards = transfer.handle_cancellation(sender, shards);
                self.drop_shards(sender, id, shards);
            }
            Frame::QueryShards { shards, .. } => transfer.handle_query(sender, &shards),
            Frame::OfferShards { shards, .. } => transfer.handle_offer(sender, &shards),
            Frame::LateStripes { stripes, .. } => {
                transfer.handle_late_stripes(sender, stripes, now)
            }
            _ => {}
        }
        self.update_transfer(id, now, |_| ());
        Ok(())
    }

    fn drop_shards(&mut self, index: PeerIndex, id: ContentId, shards: ShardSet) {
        let peer = self.peers.get(&index).map(|peer| peer.id);
        self.actions.extend(peer.map(|peer| RelayAction::DropShards { peer, id, shards }));
    }

    fn handle_shard(
        &mut self,
        sender: PeerIndex,
        (id, index): (ContentId, usize),
        frame: Bytes,
        now: Timestamp,
    ) -> Result<(), Violation> {
        let Some(transfer) = self.transfers.entries.get_mut(&id) else { return Ok(()) };
        let was_complete = transfer.is_complete();
        if !transfer.add_shard(sender, index, frame, now)? {
            metrics::counter!("cassowary_relay_duplicate_pieces_total").increment(1);
            return Ok(());
        }
        let get_inbound_delay = |index| self.peers.get(&index).map(|peer| peer.inbound_delay);
        transfer.update_lag(sender, get_inbound_delay, now);
        let is_complete = transfer.is_complete();
        self.update_transfer(id, now, |_| ());
        if is_complete && !was_complete {
            self.finish_transfer(id, sender, now);
        }
        Ok(())
    }

    pub(super) fn remove_stripe_peer(&mut self, index: PeerIndex) {
        self.forest.remove_peer(index);
        self.transfers.early_frames.remove(&index);
        self.transfers.cancelled_pushes.remove(&index);
        self.transfers.entries.values_mut().for_each(|transfer| transfer.remove_peer(index));
    }

    pub(super) fn check_transfers(&mut self, now: Timestamp) {
        let entries = self.transfers.entries.iter();
        let due = entries.filter(|(_, transfer)| transfer.deadline.is_some_and(|time| time <= now));
        for id in Vec::from_iter(due.map(|(id, _)| *id)) {
            self.update_transfer(id, now, |_| ());
        }
    }

    /// Replaces the parents that have failed, and forgets what is older than `cutoff`.
    pub(super) fn review_transfers(&mut self, cutoff: Timestamp, now: Timestamp) {
        let transfers = self.transfers.entries.values_mut();
        let settled = transfers.filter(|it| it.updated_at < now - (now - cutoff) / 4);
        for index in Vec::from_iter(settled.flat_map(Transfer::take_failed_sources)) {
            self.penalize_peer(index);
        }
        self.transfers.entries.retain(|_, transfer| transfer.updated_at >= cutoff);
        self.transfers.early_frames.retain(|_, queue| {
            queue.retain(|shard| shard.received_at >= cutoff);
            !queue.is_empty()
        });
    }
}
