//! Moves history into the store: from peers through verification, and from the chain store.
//!
//! One write job runs at a time. What is verified meanwhile shares the next one's fsync.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_history::backfill::limits::{MAX_ANNOUNCEMENT_INTERVAL, POLL_RETRY_INTERVAL};
use cassowary_history::backfill::{
    Action, Failure, Item, ItemKind, Scheduler, SchedulerOptions, Ticket,
};
use cassowary_history::messages::{
    Availability, HistoryQuery, MAX_AVAILABILITY_BYTES, RecordAvailability, decode_size_notice,
};
use cassowary_history::{HistoryAnchor, PayloadRequest};
use cassowary_state::Anchor;
use cassowary_storage::HistoryReader;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::p2p::{HistoryCoverage, NetworkCommand, PeerId, Refusal, RequestError};
use cassowary_types::{Decode, DecodeError, Slot, Timestamp};

use super::coverage::{MissingPayloads, build_availability, list_claims, list_missing};
use super::jobs::{ItemRequest, Task, VerifiedItem, Written};
use super::link::LinkDownload;
use super::outbox::{Outbox, POLL_TIMEOUT, Purpose};
use super::progress::{DownloadMeter, HistoryProgress};

/// The coverage is read again at most this often, plus `REFRESH_TIME_PER_ITEM` for each missing
/// item, which keeps that work a constant share of a download's time.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(50);
const REFRESH_TIME_PER_ITEM: Duration = Duration::from_micros(10);

pub(super) struct Backfill {
    pub scheduler: Scheduler,
    reader: HistoryReader,
    /// The anchor of the store, from the first write job on.
    anchor: Option<Arc<HistoryAnchor>>,
    unarchived: Option<Anchor>,
    /// While it is set, `anchor` is that of its checkpoint, and its chunk is the only missing item.
    link: Option<LinkDownload>,
    unwritten: Vec<(Ticket, VerifiedItem)>,
    is_writing: bool,
    missing_payloads: MissingPayloads,
    /// The version of the coverage from which the missing items were listed.
    coverage_version: Option<u64>,
    next_refresh_time: Timestamp,
    availability: RecordAvailability,
    /// The last announcement of each connected peer.
    peer_availabilities: BTreeMap<PeerId, RecordAvailability>,
    /// The connected peers of release 0.5.3, which send records only with their blocks.
    legacy_peers: BTreeSet<PeerId>,
    advertised: HistoryCoverage,
    progress: HistoryProgress,
    meter: DownloadMeter,
    /// When the current download began, and the items that it has stored.
    download: Option<(Timestamp, u32)>,
}

impl Backfill {
    pub fn new(reader: HistoryReader, options: SchedulerOptions) -> Self {
        Self {
            scheduler: Scheduler::new(options),
            reader,
            anchor: None,
            unarchived: None,
            link: None,
            unwritten: Vec::new(),
            is_writing: false,
            missing_payloads: MissingPayloads::new(),
            coverage_version: None,
            next_refresh_time: Timestamp::ZERO,
            availability: RecordAvailability::default(),
            legacy_peers: BTreeSet::new(),
            peer_availabilities: BTreeMap::new(),
            advertised: HistoryCoverage::default(),
            progress: HistoryProgress::default(),
            meter: DownloadMeter::default(),
            download: None,
        }
    }

    pub fn get_availability(&self) -> &RecordAvailability {
        &self.availability
    }

    pub fn get_progress(&self) -> HistoryProgress {
        HistoryProgress { has_source: self.scheduler.has_source(), ..self.progress }
    }

    pub fn set_finalized(&mut self, anchor: Anchor) {
        self.unarchived = Some(anchor);
        (self.progress.is_complete, self.progress.are_blocks_complete) = (false, false);
    }

    pub fn start_link(&mut self, link: LinkDownload, anchor: HistoryAnchor, now: Timestamp) {
        (self.link, self.anchor) = (Some(link), Some(Arc::new(anchor)));
        (self.coverage_version, self.next_refresh_time) = (None, now);
    }

    /// Returns the download of the link once it has succeeded or timed out.
    pub fn take_finished_link(&mut self, now: Timestamp) -> Option<LinkDownload> {
        let has_source = self.scheduler.has_source();
        let link = self.link.take_if(|link| link.poll_finished(has_source, now))?;
        self.scheduler.set_missing(Default::default());
        (self.anchor, self.coverage_version) = (None, None);
        Some(link)
    }

    pub fn prioritize_slot(&mut self, slot: Slot) {
        // A slot is verified once its child is, which can lie in the next chunk.
        self.scheduler
            .prioritize(ItemKind::Records.get_item_at(slot.saturating_add(SLOTS_PER_EPOCH)));
        for kind in [ItemKind::Period, ItemKind::Records, ItemKind::Payloads, ItemKind::Chunk] {
            self.scheduler.prioritize(kind.get_item_at(slot));
        }
    }

    pub fn handle_availability(
        &mut self,
        peer: PeerId,
        is_legacy: bool,
        response: Result<Bytes, RequestError>,
        now: Timestamp,
    ) -> Result<(), DecodeError> {
        // After a lost announcement, the next request must not wait for a further change.
        self.peer_availabilities.remove(&peer);
        let is_invalid = response == Err(RequestError::Refused(Refusal::InvalidRequest));
        let is_retried = is_invalid && self.legacy_peers.insert(peer);
        self.scheduler.finish_poll(peer, if is_retried { now } else { now + POLL_RETRY_INTERVAL });
        let Ok(bytes) = response else { return Ok(()) };
        let availability = match is_legacy {
            true => Availability::from_ssz_bytes(&bytes)?.into(),
            false => RecordAvailability::from_ssz_bytes(&bytes)?,
        };
        if let Some(anchor) = &self.anchor {
            let claims = list_claims(&availability, anchor, &self.missing_payloads);
            self.scheduler.handle_announcement(peer, claims, now);
        }
        self.peer_availabilities.insert(peer, availability);
        Ok(())
    }

    /// What an announcement offers depends on the anchor and on the missing payloads.
    fn update_claims(&mut self) {
        let Some(anchor) = &self.anchor else { return };
        for (peer, availability) in &self.peer_availabilities {
            self.scheduler
                .set_claims(*peer, list_claims(availability, anchor, &self.missing_payloads));
        }
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.scheduler.remove_peer(peer);
        self.legacy_peers.remove(&peer);
        self.peer_availabilities.remove(&peer);
    }

    pub fn handle_item(
        &mut self,
        request: ItemRequest,
        result: Result<Bytes, RequestError>,
        outbox: &mut Outbox,
        now: Timestamp,
    ) {
        let failure = match result {
            Err(error) => error.into(),
            Ok(response) => match decode_size_notice(&response) {
                Some(byte_count) => Failure::TooLarge { byte_count },
                None => {
                    let kind = request.query.get_item().unwrap_or(request.item).kind;
                    self.meter.record_response(kind, response.len(), now);
                    metrics::counter!("cassowary_history_downloaded_bytes_total")
                        .increment(response.len() as u64);
                    let item_bytes = request.query.get_item_length(&response, request.max_bytes);
                    self.scheduler.handle_response(
                        request.ticket,
                        item_bytes.max(response.len()),
                        now,
                    );
                    return outbox.start_job(Task::Verify { request, response });
                }
            },
        };
        metrics::counter!("cassowary_history_failed_requests_total").increment(1);
        self.scheduler.handle_failure(request.ticket, failure, now);
    }

    pub fn queue_write(&mut self, ticket: Ticket, item: VerifiedItem, now: Timestamp) {
        let (kind, element_count) = item.count_elements();
        self.meter.record_elements(kind, element_count);
        match (&mut self.link, item) {
            (Some(link), VerifiedItem::Chunk(chunk)) => {
                link.records = Some(chunk.get_records().clone().into());
                self.scheduler.handle_stored(ticket, now);
            }
            (Some(link), VerifiedItem::Records(records)) => {
                link.records = Some(records);
                self.scheduler.handle_stored(ticket, now);
            }
            // The response to a link's request has arrived after its timeout.
            _ if self.anchor.is_none() => {
                self.scheduler.handle_failure(ticket, Failure::Obsolete, now)
            }
            (_, item) => self.unwritten.push((ticket, item)),
        }
    }

    pub fn handle_written(&mut self, written: Written, now: Timestamp) {
        self.is_writing = false;
        if let Some((_, stored_count)) = &mut self.download {
            *stored_count = stored_count.saturating_add(written.tickets.len() as u32);
        }
        written.tickets.iter().for_each(|ticket| self.scheduler.handle_stored(*ticket, now));
        let missing = self.scheduler.get_missing();
        if written.tickets.is_empty()
            || written.is_new_anchor
            || missing.count_items() == missing[ItemKind::Chunk].count_items()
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
            .chain(self.scheduler.get_deadline())
            .chain(self.meter.get_deadline())
            .chain(self.link.as_ref().map(LinkDownload::get_deadline))
            .min()
    }

    pub fn poll(&mut self, outbox: &mut Outbox, now: Timestamp) {
        if self.next_refresh_time <= now && self.is_refresh_needed() {
            self.refresh(outbox, now);
        }
        if !self.is_writing && (self.unarchived.is_some() || !self.unwritten.is_empty()) {
            self.is_writing = true;
            let items = std::mem::take(&mut self.unwritten);
            outbox.start_job(Task::Write { items, finalized: self.unarchived.take() });
        }
        for action in self.scheduler.poll_actions(now) {
            match action {
                Action::Poll { peer } => {
                    let is_legacy = self.legacy_peers.contains(&peer);
                    let create_query = if is_legacy {
                        HistoryQuery::Availability
                    } else {
                        HistoryQuery::Inventory
                    };
                    let query = create_query(self.peer_availabilities.contains_key(&peer));
                    let (timeout, purpose) = (
                        MAX_ANNOUNCEMENT_INTERVAL + POLL_TIMEOUT,
                        Purpose::Availability { is_legacy },
                    );
                    outbox.send_query(peer, query, MAX_AVAILABILITY_BYTES, timeout, purpose);
                }
                Action::Request { ticket, peer, item, max_bytes, timeout } => {
                    let Some(request) = self.build_request(ticket, peer, item, max_bytes) else {
                        self.scheduler.handle_failure(ticket, Failure::Obsolete, now);
                        continue;
                    };
                    let query = request.query.clone();
                    outbox.send_query(peer, query, max_bytes, timeout, Purpose::Item(request));
                }
                action => outbox.send_peer_action(action),
            }
        }
        self.meter.update_progress(&mut self.progress, now);
        let (request_count, reserved_bytes) = self.scheduler.get_load();
        metrics::gauge!("cassowary_history_requests_in_flight").set(request_count as f64);
        metrics::gauge!("cassowary_history_request_window")
            .set(self.scheduler.get_window_size() as f64);
        metrics::gauge!("cassowary_history_reserved_bytes").set(reserved_bytes as f64);
    }

    fn build_request(
        &self,
        ticket: Ticket,
        peer: PeerId,
        item: Item,
        max_bytes: usize,
    ) -> Option<ItemRequest> {
        let anchor = self.anchor.clone()?;
        let query = match item.kind {
            ItemKind::Records if !self.legacy_peers.contains(&peer) => {
                HistoryQuery::Records(anchor.get_chunk_request(item.index)?)
            }
            ItemKind::Records | ItemKind::Chunk => {
                HistoryQuery::Chunk(anchor.get_chunk_request(item.index)?)
            }
            ItemKind::Period => HistoryQuery::Period(anchor.get_period_request(item.index)?),
            ItemKind::Payloads => {
                let missing_slots = self.missing_payloads.get(&item.index)?;
                // A response is a prefix, so a slot that the peer lacks would hide the later ones.
                let ranges = self
                    .peer_availabilities
                    .get(&peer)
                    .map_or(&[][..], |it| &it.availability.payload_ranges);
                let is_announced =
                    |slot: &Slot| ranges.iter().any(|(first, last)| (first..=last).contains(&slot));
                let slots = Vec::from_iter(missing_slots.iter().copied().filter(is_announced));
                let slots = if slots.is_empty() { missing_slots.clone() } else { slots };
                HistoryQuery::Payloads(PayloadRequest { slots })
            }
            ItemKind::StatePiece => return None,
        };
        Some(ItemRequest { ticket, peer, item, query, max_bytes, anchor })
    }

    /// Lists the missing items again, which finds damaged data and the payloads of new chunks, and
    /// announces what has become durable.
    fn refresh(&mut self, outbox: &mut Outbox, now: Timestamp) {
        let coverage = self.reader.get_coverage();
        let (missing, missing_payloads) = list_missing(&coverage);
        let availability = build_availability(&coverage, &missing);
        let missing_count = missing.count_items();
        let unverified_count = missing_count - missing[ItemKind::Chunk].count_items();
        self.coverage_version = Some(coverage.get_version());
        self.next_refresh_time =
            now + MIN_REFRESH_INTERVAL + REFRESH_TIME_PER_ITEM.mul_f64(missing_count as f64);
        self.availability = availability.clone();

        let advertised =
            if !missing[ItemKind::Records].is_empty() || !missing[ItemKind::Chunk].is_empty() {
                HistoryCoverage::Partial
            } else if coverage.has_all_chunks() {
                HistoryCoverage::Complete
            } else {
                HistoryCoverage::Recent
            };
        if std::mem::replace(&mut self.advertised, advertised) != advertised {
            outbox.send_command(NetworkCommand::AdvertiseHistory(advertised));
        }

        // Stored history is served at once, but verifying more needs the first `set_finalized`.
        let anchor_slot = self.anchor.as_ref().map(|anchor| anchor.get_slot());
        let is_anchor_current = anchor_slot == Some(availability.availability.anchor_slot);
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
            missing_chunk_count: missing[ItemKind::Records].count_items(),
            missing_block_chunk_count: missing[ItemKind::Chunk].count_items(),
            missing_period_count: missing[ItemKind::Period].count_items(),
            missing_payload_count: missing_payloads.values().map(Vec::len).sum::<usize>() as u64,
            ..self.progress
        };
        metrics::gauge!("cassowary_history_missing_items").set(missing_count as f64);
        self.missing_payloads = missing_payloads;
        self.scheduler.set_missing(match &self.link {
            Some(link) => link.list_missing(),
            None if is_anchor_current => missing,
            None => Default::default(),
        });
        self.meter.unverified_payload_slot_count = coverage.count_unverified_payload_slots();
        if let Some(&index) = self.missing_payloads.keys().next_back()
            && self.meter.needs_payload_samples()
        {
            self.scheduler.prioritize(Item { kind: ItemKind::Payloads, index });
        }
        self.update_claims();
    }
}
