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
use cassowary_shards::ShardHeader;
use cassowary_types::constants::SELF_BUILD_INDEX;
use cassowary_types::p2p::Topic;
use cassowary_types::{Decode, SIGNED_SEAL_BYTES, SignedExecutionPayloadBid, Timestamp};

pub(super) use self::forest::Forest;
use self::forest::{BID_LIFETIME_SLOTS, PAYLOAD_LIFETIME_SLOTS};
use self::routes::StripeMask;
pub use self::routes::{Route, RouteUpdate};
pub use self::transfer::ShardSet;
use self::transfer::Transfer;
use super::peers::PeerIndex;
use super::wire::{ContentId, compute_content_id, get_topic_mask};
use super::{Relay, Violation};
use crate::limits::*;

const STALL_TIMEOUT: Duration = Duration::from_millis(30);
/// A header takes the shortest path, and so arrives well before the first shard.
const FIRST_TIMEOUT_FACTOR: u32 = 3;
/// A transfer that is slower on average, 10 Mbit/s, also stalls.
const MAX_TIME_PER_BYTE: Duration = Duration::from_nanos(800);
/// Peers that are asked at the first stall, nearest first. Each further stall doubles it.
const FIRST_QUERY_PEER_COUNT: usize = 8;

/// A shard whose header has not been accepted.
struct EarlyShard {
    id: ContentId,
    index: usize,
    frame: Bytes,
    received_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Transfers {
    entries: BTreeMap<ContentId, Transfer>,
    /// By sender, oldest first.
    early_shards: BTreeMap<PeerIndex, VecDeque<EarlyShard>>,
    /// The seal of the last valid key.
    revealed_id: Option<ContentId>,
}

impl Transfers {
    pub fn count_bytes(&self) -> usize {
        self.entries.values().map(|it| it.get_header().get_layout().get_byte_count()).sum()
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.entries.values().filter_map(|transfer| transfer.stalls_at).min()
    }

    /// The sender of the most loses its oldest. Repair fetches a dropped shard again.
    fn push_early_shard(&mut self, sender: PeerIndex, shard: EarlyShard) {
        self.early_shards.entry(sender).or_default().push_back(shard);
        if self.early_shards.values().map(VecDeque::len).sum::<usize>() > MAX_EARLY_SHARDS {
            self.early_shards.values_mut().max_by_key(|it| it.len()).map(VecDeque::pop_front);
        }
    }
}

impl Relay {
    /// Returns the time without shards after which the transfer `id` stalls. A ciphertext is in no
    /// hurry before its key, so it waits for retransmissions and busy parents.
    fn get_stall_timeout(&self, id: ContentId) -> Duration {
        let is_sealed =
            self.transfers.entries.get(&id).is_some_and(|it| it.get_header().is_sealed());
        match is_sealed && self.transfers.revealed_id != Some(id) {
            true => STALL_TIMEOUT.max(self.config.slot_duration / 80),
            false => STALL_TIMEOUT,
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
        } else if topic == Topic::SealKey
            && let Some(seal) = body.get(..SIGNED_SEAL_BYTES)
        {
            let id = compute_content_id(Topic::Seal, seal);
            self.transfers.revealed_id = Some(id);
            let latest = now + self.get_stall_timeout(id) * FIRST_TIMEOUT_FACTOR;
            self.update_transfer(id, now, |it| {
                it.stalls_at = it.stalls_at.map(|time| time.min(latest))
            });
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
        if !is_own {
            self.shorten_root_role(builder_index, now);
        }
        while (self.transfers.entries.len() >= MAX_PAYLOAD_TRANSFERS
            || self.transfers.count_bytes() + byte_count > MAX_CACHED_PAYLOAD_BYTES)
            && let Some((&oldest, _)) =
                self.transfers.entries.iter().min_by_key(|(_, it)| it.updated_at)
        {
            self.transfers.entries.remove(&oldest);
        }
        let transfer = Transfer::new(id, header, self.forest.get_trees(builder_index), now);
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
        self.insert_transfer(id, header, true, now);
        self.publish_message(header_topic, header_body.into(), now);
        let peers = self.list_nearest_subscribers();
        self.update_transfer(id, now, |transfer| {
            transfer.assign_childless_stripes(&peers);
            transfer.add_all_shards(shards);
        });
    }

    fn start_download(&mut self, id: ContentId, header: ShardHeader, now: Timestamp) {
        if !self.insert_transfer(id, header, false, now) {
            return;
        }
        let timeout = self.get_stall_timeout(id) * FIRST_TIMEOUT_FACTOR;
        let is_complete = self.update_transfer(id, now, |transfer| {
            let timeout = if transfer.has_parent() { timeout } else { Duration::ZERO };
            transfer.postpone_stall(timeout, Duration::ZERO, now);
            transfer.is_complete()
        });
        let senders = self.messages.get(id).map_or(&[][..], |message| &message.senders);
        if is_complete == Some(true)
            && let Some(&sender) = senders.iter().find(|index| self.peers.contains_key(index))
        {
            self.finish_transfer(id, sender, now);
        }
        let mut shards = Vec::new();
        for (sender, queue) in &mut self.transfers.early_shards {
            let matching = queue.iter().filter(|shard| shard.id == id);
            shards.extend(matching.map(|shard| (*sender, shard.index, shard.frame.clone())));
            queue.retain(|shard| shard.id != id);
        }
        for (sender, index, frame) in shards {
            // The sender of an invalid one is reported at its next.
            _ = self.handle_shard(sender, (id, index), frame, now);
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
    pub(super) fn update_transfer<Output>(
        &mut self,
        id: ContentId,
        now: Timestamp,
        update: impl FnOnce(&mut Transfer) -> Output,
    ) -> Option<Output> {
        let transfer = self.transfers.entries.get_mut(&id)?;
        let holders = self.messages.get(id).into_iter().flat_map(|message| message.iter_holders());
        holders.for_each(|index| transfer.mark_header_held(index));
        let output = update(transfer);
        transfer.answer_queries();
        transfer.request_stripes(now, &mut self.random);
        for (index, frame) in std::mem::take(&mut transfer.outbox) {
            self.send_encoded_frame(index, frame);
        }
        Some(output)
    }

    pub(super) fn handle_shard(
        &mut self,
        sender: PeerIndex,
        (id, index): (ContentId, usize),
        frame: Bytes,
        now: Timestamp,
    ) -> Result<(), Violation> {
        let timeout = self.get_stall_timeout(id);
        let Some(transfer) = self.transfers.entries.get_mut(&id) else {
            self.transfers
                .push_early_shard(sender, EarlyShard { id, index, frame, received_at: now });
            return Ok(());
        };
        let credit = MAX_TIME_PER_BYTE * frame.len() as u32;
        let was_complete = transfer.is_complete();
        if !transfer.add_shard(sender, index, frame)? {
            metrics::counter!("cassowary_relay_duplicate_pieces_total").increment(1);
            return Ok(());
        }
        transfer.updated_at = now;
        transfer.postpone_stall(timeout, credit, now);
        let is_complete = transfer.is_complete();
        if let stripes @ 1.. = transfer.find_lagging_stripes() {
            self.start_repair(id, stripes);
        }
        self.update_transfer(id, now, |_| ());
        if is_complete && !was_complete {
            self.finish_transfer(id, sender, now);
        }
        Ok(())
    }

    pub(super) fn remove_stripe_peer(&mut self, index: PeerIndex) {
        self.forest.remove_peer(index);
        self.transfers.early_shards.remove(&index);
        self.transfers.entries.values_mut().for_each(|transfer| transfer.remove_peer(index));
    }

    pub(super) fn check_transfers(&mut self, now: Timestamp) {
        while let Some((&id, transfer)) = self
            .transfers
            .entries
            .iter_mut()
            .find(|(_, it)| it.stalls_at.is_some_and(|time| time <= now))
        {
            transfer.stalls_at = None;
            if transfer.is_complete() {
                // Children expect the shards that parity has replaced here.
                let payload = transfer.join_shards();
                if let Some((_, shards)) =
                    payload.and_then(|it| ShardHeader::split_payload(it.0, &it.1))
                {
                    self.update_transfer(id, now, |transfer| transfer.add_all_shards(shards));
                }
                continue;
            }
            self.start_repair(id, StripeMask::MAX);
            let timeout = self.get_stall_timeout(id);
            self.update_transfer(id, now, |transfer| {
                transfer.postpone_stall(timeout, Duration::ZERO, now)
            });
        }
    }

    fn start_repair(&mut self, id: ContentId, stripes: StripeMask) {
        let mut peers = self.list_nearest_subscribers();
        if let Some(transfer) = self.transfers.entries.get_mut(&id) {
            peers.truncate(FIRST_QUERY_PEER_COUNT << transfer.stall_count.min(8));
            transfer.start_repair(stripes, peers);
        }
    }

    /// Returns the peers with their round trips, nearest first and penalized ones last.
    fn list_nearest_subscribers(&self) -> Vec<(PeerIndex, Duration)> {
        let mask = get_topic_mask(Topic::PayloadHeader);
        let mut peers =
            Vec::from_iter(self.peers.iter().filter(|(_, it)| it.subscribed & mask != 0));
        peers.sort_by_key(|(_, peer)| {
            peer.get_round_trip() + Duration::from_millis(peer.penalty.into())
        });
        peers.into_iter().map(|(index, peer)| (*index, peer.get_round_trip())).collect()
    }

    /// Replaces the parents that have failed, and forgets what is older than `cutoff`.
    pub(super) fn review_transfers(&mut self, cutoff: Timestamp, now: Timestamp) {
        let transfers = self.transfers.entries.values_mut();
        let settled = transfers.filter(|it| it.updated_at < now - (now - cutoff) / 4);
        for index in Vec::from_iter(settled.flat_map(Transfer::take_failed_parents)) {
            self.penalize_peer(index);
        }
        self.transfers.entries.retain(|_, transfer| transfer.updated_at >= cutoff);
        self.transfers.early_shards.retain(|_, queue| {
            queue.retain(|shard| shard.received_at >= cutoff);
            !queue.is_empty()
        });
    }
}
