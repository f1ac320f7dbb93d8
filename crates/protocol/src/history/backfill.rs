//! Moves history into the store: from peers through verification, and from the chain store.
//!
//! One write job runs at a time. What is verified meanwhile joins the next one's `WriteBatch`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_history::announcement::Announcement;
use cassowary_history::backfill::limits::{MAX_ANNOUNCEMENT_INTERVAL, POLL_RETRY_INTERVAL};
use cassowary_history::backfill::{
    Action, DownloadOptions, Inventory, Item, ItemDownload, ItemKind, PeerInventory, Piece,
};
use cassowary_history::download::{Failure, Urgency};
use cassowary_history::messages::{Availability, HistoryQuery, MAX_AVAILABILITY_BYTES};
use cassowary_history::{BlocksRequest, HistoryAnchor, PayloadRequest, VerifyError};
use cassowary_state::Anchor;
use cassowary_storage::HistoryReader;
use cassowary_types::constants::{SLOTS_PER_CHUNK, SLOTS_PER_EPOCH};
use cassowary_types::p2p::{AdvertisedHistory, NetworkCommand, PeerId, RequestError, RequestId};
use cassowary_types::{Decode, Slot, Timestamp};

use super::assemblies::{Assemblies, FetchTarget, VerifiedPiece};
use super::coverage::{MissingItems, build_announcement, list_peer_inventory};
use super::jobs::{Task, Written};
use super::link::LinkDownload;
use super::outbox::{Outbox, POLL_TIMEOUT, Purpose};
use super::progress::{DownloadMeter, HistoryProgress};
use super::transfer::{PieceRequest, VerifiedItem, build_part_query};
use super::write_batch::WriteBatch;

/// The coverage is read again at most this often, plus `REFRESH_TIME_PER_ITEM` for each missing
/// item, which keeps that work a constant share of a download's time.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(50);
const REFRESH_TIME_PER_ITEM: Duration = Duration::from_micros(10);

pub(super) struct Backfill {
    pub items: ItemDownload,
    reader: HistoryReader,
    /// The anchor of the store, from the first write job on.
    anchor: Option<Arc<HistoryAnchor>>,
    unarchived: Option<Anchor>,
    /// See `FinalityRate::get_archive_time`.
    pub is_archive_delayed: bool,
    /// While it is set, `anchor` is that of its checkpoint, and its chunk is the only missing item.
    link: Option<LinkDownload>,
    unwritten: WriteBatch,
    is_writing: bool,
    missing: MissingItems,
    /// The version of the coverage from which the missing items were listed.
    coverage_version: Option<u64>,
    next_refresh_time: Timestamp,
    announcement: Announcement,
    /// The last announcement of each connected peer, and whether that runs release 0.5.3.
    peer_announcements: BTreeMap<PeerId, (Announcement, bool)>,
    assemblies: Assemblies,
    advertised: AdvertisedHistory,
    progress: HistoryProgress,
    meter: DownloadMeter,
    /// When the current download began, and the items that it has stored.
    download: Option<(Timestamp, u32)>,
}

impl Backfill {
    pub fn new(
        reader: HistoryReader,
        options: DownloadOptions,
        first_request_id: RequestId,
    ) -> Self {
        Self {
            items: ItemDownload::new(options, Urgency::Bulk, first_request_id),
            reader,
            anchor: None,
            unarchived: None,
            is_archive_delayed: false,
            link: None,
            unwritten: WriteBatch::default(),
            is_writing: false,
            missing: MissingItems::default(),
            coverage_version: None,
            next_refresh_time: Timestamp::ZERO,
            announcement: Announcement::default(),
            peer_announcements: BTreeMap::new(),
            assemblies: Assemblies::default(),
            advertised: AdvertisedHistory::default(),
            progress: HistoryProgress::default(),
            meter: DownloadMeter::default(),
            download: None,
        }
    }

    pub fn get_announcement(&self) -> &Announcement {
        &self.announcement
    }

    /// Returns the anchor of the store.
    pub fn get_anchor(&self) -> Option<&Arc<HistoryAnchor>> {
        self.anchor.as_ref().filter(|_| self.link.is_none())
    }

    pub fn get_progress(&self) -> HistoryProgress {
        let (has_source, is_awaiting_link) = (self.items.has_source(), self.link.is_some());
        HistoryProgress { has_source, is_awaiting_link, ..self.progress }
    }

    pub fn set_finalized(&mut self, anchor: Anchor) {
        self.unarchived = Some(anchor);
        (self.progress.is_complete, self.progress.are_blocks_complete) = (false, false);
    }

    /// Lets other joiners find this node before it has an anchor.
    pub fn advertise_span(&mut self, outbox: &mut Outbox) {
        if self.advertised == AdvertisedHistory::Recent {
            self.advertised = AdvertisedHistory::Partial;
            outbox.send_command(NetworkCommand::AdvertiseHistory(self.advertised));
        }
    }

    pub fn start_link(&mut self, link: LinkDownload, anchor: HistoryAnchor, now: Timestamp) {
        self.unwritten.cancel_delay();
        (self.link, self.anchor) = (Some(link), Some(Arc::new(anchor)));
        (self.coverage_version, self.next_refresh_time) = (None, now);
    }

    /// Returns the download of the link once it has its records.
    pub fn take_finished_link(&mut self, now: Timestamp) -> Option<LinkDownload> {
        let link = self.link.take_if(|link| link.poll_finished(now))?;
        self.items.set_missing(Inventory::default(), &Inventory::default(), now);
        (self.anchor, self.coverage_version) = (None, None);
        Some(link)
    }

    pub fn prioritize_slot(&mut self, slot: Slot) {
        self.unwritten.cancel_delay();
        // A slot is verified once its child is, which can lie in the next chunk.
        self.items.prioritize(ItemKind::Records.get_item_at(slot.saturating_add(SLOTS_PER_EPOCH)));
        for kind in ItemKind::HISTORY {
            self.items.prioritize(kind.get_item_at(slot));
        }
    }

    pub fn handle_announcement(
        &mut self,
        (peer, is_legacy): (PeerId, bool),
        response: Result<Bytes, RequestError>,
        outbox: &mut Outbox,
        now: Timestamp,
    ) -> Result<(), VerifyError> {
        // After a lost announcement, the next request must not wait for a further change.
        let base = self.peer_announcements.remove(&peer).map(|(announcement, _)| announcement);
        let is_retried = !is_legacy && response == Err(RequestError::Unsupported);
        outbox.legacy_peers.extend(is_retried.then_some(peer));
        self.items.finish_poll(peer, if is_retried { now } else { now + POLL_RETRY_INTERVAL });
        let Ok(bytes) = response else { return Ok(()) };
        let announcement = match (is_legacy, &self.anchor) {
            (false, _) => match Announcement::decode_changes(&bytes, base) {
                Err(VerifyError::StaleRequest) => return Ok(()),
                result => result?,
            },
            (true, None) => return Ok(()),
            (true, Some(anchor)) => Announcement::from_availability(
                Availability::from_ssz_bytes(&bytes)?,
                anchor.get_slot(),
            ),
        };
        if let Some(anchor) = &self.anchor {
            let claims = list_peer_inventory(&announcement, anchor, &self.missing.payloads);
            self.items.handle_announcement(peer, PeerInventory { is_legacy, ..claims }, now);
        }
        self.peer_announcements.insert(peer, (announcement, is_legacy));
        Ok(())
    }

    /// What an announcement offers depends on the anchor and on the missing payloads.
    fn update_peer_inventory(&mut self, now: Timestamp) {
        let Some(anchor) = &self.anchor else { return };
        for (peer, &(ref announcement, is_legacy)) in &self.peer_announcements {
            let claims = list_peer_inventory(announcement, anchor, &self.missing.payloads);
            self.items.set_peer_inventory(*peer, PeerInventory { is_legacy, ..claims }, now);
        }
    }

    pub fn remove_peer(&mut self, peer: PeerId, now: Timestamp) {
        self.items.remove_peer(peer, now);
        self.peer_announcements.remove(&peer);
    }

    pub fn handle_response(
        &mut self,
        request: PieceRequest,
        result: Result<Bytes, RequestError>,
        outbox: &mut Outbox,
        now: Timestamp,
    ) {
        let (id, item, byte_count) =
            (request.id, request.query.get_item(), result.as_ref().map_or(0, Bytes::len));
        match request.handle_response(
            result,
            (&mut self.items.tracker, &self.assemblies),
            outbox,
            now,
        ) {
            Ok(()) => {
                item.inspect(|item| self.meter.record_response(*item, byte_count, now));
                metrics::counter!("cassowary_history_downloaded_bytes_total")
                    .increment(byte_count as u64);
            }
            Err(failure) => {
                metrics::counter!("cassowary_history_failed_requests_total").increment(1);
                self.items.handle_failure(id, failure, now);
            }
        }
    }

    pub fn handle_verified(
        &mut self,
        request: &PieceRequest,
        piece: (VerifiedPiece, usize),
        now: Timestamp,
    ) {
        let (id, byte_count) = (request.id, piece.1);
        let Some(item) = self.assemblies.add_piece(request.target, piece, now) else {
            return self.items.handle_verified(id, false, now);
        };
        let (kind, element_count) = item.count_elements();
        let index = request.query.get_item().map_or(0, |item| item.index);
        self.meter.record_elements(Item { kind, index }, element_count);
        match (&mut self.link, item) {
            (Some(link), VerifiedItem::Chunk(chunk)) => {
                link.records = Some(chunk.get_records().clone().into());
                self.items.handle_verified(id, true, now);
            }
            (Some(link), VerifiedItem::Records(records)) => {
                link.records = Some(records);
                self.items.handle_verified(id, true, now);
            }
            // A second response to a link's request has arrived after the first.
            _ if self.anchor.is_none() => self.items.handle_failure(id, Failure::Obsolete, now),
            // An item of another kind can have further parts, which are listed only after its write.
            (_, verified @ (VerifiedItem::Records(_) | VerifiedItem::Period(_)))
                if !self.items.is_prioritized(Item { kind, index }) =>
            {
                let (item, missing_count) =
                    ((Item { kind, index }, byte_count), self.items.get_urgent().count_items());
                if self.unwritten.add_delayed_item((id, verified), item, missing_count, now) {
                    self.items.handle_verified(id, true, now);
                }
            }
            (_, item) => self.unwritten.add_item(id, item),
        }
    }

    pub fn handle_written(&mut self, written: Written, now: Timestamp) {
        self.is_writing = false;
        if let Some((_, stored_count)) = &mut self.download {
            *stored_count = stored_count.saturating_add(written.request_ids.len() as u32);
        }
        written.request_ids.iter().for_each(|id| self.items.handle_verified(*id, true, now));
        if written.request_ids.is_empty()
            || written.is_new_anchor
            || self.items.get_missing().is_empty()
            || (self.items.get_urgent().is_empty() && !self.missing.urgent.is_empty())
        {
            self.next_refresh_time = now;
        }
        (self.anchor, self.coverage_version) = (written.anchor, None);
    }

    fn is_refresh_needed(&self) -> bool {
        // During a write, the coverage can be ahead of `anchor`.
        !self.is_writing && self.coverage_version != Some(self.reader.get_coverage().get_version())
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        let refresh_time = self.is_refresh_needed().then_some(self.next_refresh_time);
        refresh_time
            .into_iter()
            .chain(self.unwritten.get_due_time().filter(|_| !self.is_writing))
            .chain(self.items.get_deadline())
            .chain(self.meter.get_deadline())
            .chain(self.link.as_ref().map(|link| link.next_warning_at))
            .min()
    }

    /// Each archiving rewrites the last chunk, so forward sync archives once for each chunk.
    fn is_archive_due(&self) -> bool {
        let stored_index = self.anchor.as_ref().map(|it| it.get_slot() / SLOTS_PER_CHUNK);
        self.unarchived.as_ref().is_some_and(|anchor| {
            !self.is_archive_delayed
                || stored_index != Some(anchor.block.message.slot / SLOTS_PER_CHUNK)
        })
    }

    pub fn poll(&mut self, outbox: &mut Outbox, now: Timestamp) {
        if self.next_refresh_time <= now && self.is_refresh_needed() {
            self.refresh(outbox, now);
        }
        let is_batch_due = self.unwritten.get_due_time().is_some_and(|time| time <= now);
        let is_archive_due = self.is_archive_due();
        if !self.is_writing && (is_archive_due || is_batch_due) {
            self.is_writing = true;
            let items = self.unwritten.take_items();
            let finalized = self.unarchived.take_if(|_| is_archive_due);
            outbox.start_job(Task::Write { items, finalized });
        }
        self.update_next_pieces(now);
        for action in self.items.poll_actions(now) {
            match action {
                Action::Poll { peer } => {
                    let is_legacy = outbox.legacy_peers.contains(&peer);
                    let create_query = if is_legacy {
                        HistoryQuery::Availability
                    } else {
                        HistoryQuery::Inventory
                    };
                    let query = create_query(self.peer_announcements.contains_key(&peer));
                    let (timeout, purpose) = (
                        MAX_ANNOUNCEMENT_INTERVAL + POLL_TIMEOUT,
                        Purpose::Availability { is_legacy },
                    );
                    outbox.send_query(peer, query, MAX_AVAILABILITY_BYTES, timeout, purpose);
                }
                Action::Request { id, peer, piece, target_bytes, max_bytes } => {
                    match self.anchor.clone().zip(self.build_query(peer, piece)) {
                        Some((anchor, (query, target))) => {
                            PieceRequest {
                                id,
                                peer,
                                is_read: false,
                                target,
                                query,
                                anchor,
                                max_bytes,
                            }
                            .send(target_bytes, outbox);
                        }
                        None => self.items.handle_failure(id, Failure::Obsolete, now),
                    }
                }
                action => outbox.send_peer_action(action),
            }
        }
        self.meter.update_progress(&mut self.progress, now);
        let (request_count, reserved_bytes) = self.items.tracker.get_load();
        metrics::gauge!("cassowary_history_requests_in_flight").set(request_count as f64);
        metrics::gauge!("cassowary_history_request_window")
            .set(self.items.tracker.get_window_size() as f64);
        metrics::gauge!("cassowary_history_reserved_bytes").set(reserved_bytes as f64);
    }

    fn update_next_pieces(&mut self, now: Timestamp) {
        let tracker = &self.items.tracker;
        let has_request =
            |target: FetchTarget| tracker.iter_subjects().any(|it| it.item == target.get_item());
        let next_parts = self.assemblies.poll_next_parts(has_request, now);
        let are_assemblies_full = next_parts.iter().any(|(_, parts)| parts.is_empty());
        let pieces = next_parts.into_iter().flat_map(|(target, parts)| {
            parts.into_iter().map(move |part| Piece { item: target.get_item(), part: Some(part) })
        });
        self.items.set_next_pieces(pieces.collect(), are_assemblies_full);
    }

    /// Returns the query for `piece`, and the assembly of its blocks.
    fn build_query(
        &self,
        peer: PeerId,
        Piece { item, part }: Piece,
    ) -> Option<(HistoryQuery, Option<FetchTarget>)> {
        let anchor = self.anchor.as_ref()?;
        let query = match item.kind {
            ItemKind::Records => HistoryQuery::Records(anchor.get_chunk_request(item.index)?),
            ItemKind::Period => HistoryQuery::Period(anchor.get_period_request(item.index)?),
            ItemKind::Blocks => {
                let target = build_blocks_target(anchor, item)?;
                return Some((build_part_query(target, part), Some(target)));
            }
            ItemKind::Payloads if part.is_some() => {
                build_part_query(FetchTarget::Payload(item.get_slots().start), part)
            }
            ItemKind::Payloads => {
                let missing_slots = self.missing.payloads.get(&item.index)?;
                // A response is a prefix, so a slot that the peer lacks would hide the later ones.
                let stored =
                    self.peer_announcements.get(&peer).and_then(|it| it.0.get_stored(item.kind));
                let is_announced =
                    |slot: &Slot| stored.is_some_and(|stored| stored.contains(*slot));
                let slots = Vec::from_iter(missing_slots.iter().copied().filter(is_announced));
                let slots = if slots.is_empty() { missing_slots.clone() } else { slots };
                HistoryQuery::Payloads(PayloadRequest { slots })
            }
            ItemKind::StatePiece => return None,
        };
        Some((query, None))
    }

    /// Lists the missing items again, which finds damaged data and the payloads of new chunks, and
    /// announces what has become durable.
    fn refresh(&mut self, outbox: &mut Outbox, now: Timestamp) {
        let coverage = self.reader.get_coverage();
        let missing = MissingItems::new(&coverage);
        let unverified_count = missing.urgent.count_items();
        let missing_count = unverified_count + missing.deferred.count_items();
        self.coverage_version = Some(coverage.get_version());
        self.next_refresh_time =
            now + MIN_REFRESH_INTERVAL + REFRESH_TIME_PER_ITEM.mul_f64(missing_count as f64);
        self.announcement = build_announcement(&coverage, &missing.urgent);
        self.announcement.is_downloading |= missing_count > 0;

        let advertised = if !missing.urgent[ItemKind::Records].is_empty() {
            AdvertisedHistory::Partial
        } else if self.announcement.has_all_records() {
            AdvertisedHistory::Complete
        } else {
            AdvertisedHistory::Recent
        };
        if std::mem::replace(&mut self.advertised, advertised) != advertised {
            outbox.send_command(NetworkCommand::AdvertiseHistory(advertised));
        }

        // Stored history is served at once, but verifying more needs the first `set_finalized`.
        let anchor_slot = self.anchor.as_ref().map(|anchor| anchor.get_slot());
        let is_anchor_current = anchor_slot == Some(self.announcement.anchor_slot);
        if let Some((start_time, item_count)) = self.download.take_if(|_| unverified_count == 0) {
            let elapsed_s = now.saturating_sub(start_time).as_secs_f32();
            tracing::info!(item_count, elapsed_s, "history is verified");
        } else if unverified_count > 0 && is_anchor_current {
            self.download.get_or_insert((now, 0));
        }
        self.progress = HistoryProgress {
            is_complete: is_anchor_current && coverage.is_complete() && self.unarchived.is_none(),
            are_blocks_complete: is_anchor_current
                && coverage.are_blocks_complete()
                && self.unarchived.is_none(),
            missing_chunk_count: missing.urgent[ItemKind::Records].count_items(),
            missing_block_chunk_count: missing.deferred[ItemKind::Blocks].count_items(),
            missing_period_count: missing.urgent[ItemKind::Period].count_items(),
            missing_payload_count: missing.urgent_payload_count,
            ..self.progress
        };
        metrics::gauge!("cassowary_history_missing_items").set(missing_count as f64);
        let (mut urgent, deferred) = match &self.link {
            Some(link) => (link.list_missing(), Inventory::default()),
            None if coverage.is_at_reserve() => Default::default(),
            None if is_anchor_current => (missing.urgent.clone(), missing.deferred.clone()),
            None => Default::default(),
        };
        self.assemblies.retain(|target| match target {
            _ if coverage.is_at_reserve() && self.link.is_none() => false,
            FetchTarget::Payload(slot) => missing.has_payload(slot),
            FetchTarget::Blocks(_) => {
                let item = target.get_item();
                deferred.contains(item)
                    && self.anchor.as_ref().and_then(|it| build_blocks_target(it, item))
                        == Some(target)
            }
        });
        self.unwritten.delayed_items.iter().for_each(|item| urgent.remove(*item));
        self.items.set_missing(urgent, &deferred, now);
        self.missing = missing;
        self.meter.unverified_payload_slot_count = coverage.count_unverified_payload_slots();
        if let Some(item) =
            self.meter.estimate_payload_sizes(&self.missing.urgent[ItemKind::Payloads])
        {
            self.items.prioritize(item);
        }
        self.update_peer_inventory(now);
    }
}

fn build_blocks_target(anchor: &HistoryAnchor, item: Item) -> Option<FetchTarget> {
    let slot_count = anchor.get_chunk_request(item.index)?.slot_count;
    Some(FetchTarget::Blocks(BlocksRequest { start_slot: item.get_slots().start, slot_count }))
}
