//! Answers the requests of `Service::History`, `Service::Checkpoint` and `Service::FinalizedBlocks`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use cassowary_history::MAX_CHUNK_BYTES;
use cassowary_history::announcement::{Announcement, RangeSet};
use cassowary_history::backfill::{
    Announcer, ItemKind, JoinerProtection, UploadClass, UploadQueue, UploadRequest,
};
use cassowary_history::checkpoint::Span;
use cassowary_history::download::MAX_PIECE_RESPONSE_BYTES;
use cassowary_history::messages::{
    CheckpointStatus, HistoryQuery, HistoryRequest, SpanOffer, decode_blocks_request,
};
use cassowary_state::MAX_PIECE_BYTES;
use cassowary_storage::SnapshotStore;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::p2p::{
    FinalizedBlocksRequest, InboundId, MAX_FINALIZED_BLOCKS_RESPONSE_BYTES, NetworkCommand, PeerId,
    Refusal, Service, TransferAccount,
};
use cassowary_types::{BeaconBlockHeader, Decode, Encode, Epoch, Timestamp};

use super::jobs::{Read, Task};
use super::outbox::Outbox;
use super::states::ServedStates;

/// Finalized blocks of this many slots bypass the upload limit, so that it delays no heal. Older ones are history.
const CATCH_UP_SLOTS: u64 = 2048 * SLOTS_PER_EPOCH;

pub(super) struct InboundRequest {
    pub id: InboundId,
    pub peer: PeerId,
    pub service: Service,
    pub body: Bytes,
    pub account: TransferAccount,
}

/// The span of the node's own join, and the source of a `SpanOffer` with a base's epoch and status.
type Spans<'a> = (Option<&'a Span>, &'a dyn Fn(Epoch, Option<CheckpointStatus>) -> SpanOffer);

pub(super) struct Server {
    pub uploads: UploadQueue<Read>,
    pub states: ServedStates,
    announcer: Announcer,
    joiners: JoinerProtection,
    /// As of the last `poll`.
    announcement: Announcement,
    /// What each peer has, if it has received the last answer to its `HistoryQuery::Inventory`.
    sent_announcements: BTreeMap<PeerId, Arc<Announcement>>,
    /// The requests in `announcer` that come from release 0.5.3.
    legacy_requests: BTreeSet<InboundId>,
}

/// How a request is answered: from memory, by the `Announcer`, or by a job that reads at most the
/// given bytes.
enum Answer {
    Immediate(Bytes),
    Announcement { waits_for_change: bool },
    Queued(UploadClass, usize, Read),
}

impl Server {
    pub fn new(snapshots: SnapshotStore) -> Self {
        let (uploads, announcer, joiners, announcement, sent_announcements, legacy_requests) =
            Default::default();
        Self {
            uploads,
            states: ServedStates::new(snapshots),
            announcer,
            joiners,
            announcement,
            sent_announcements,
            legacy_requests,
        }
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.uploads.remove_peer(peer);
        self.announcer.remove_peer(peer);
        self.joiners.remove_peer(peer);
        self.sent_announcements.remove(&peer);
    }

    pub fn handle_request(
        &mut self,
        request: InboundRequest,
        spans: Spans,
        outbox: &mut Outbox,
        now: Timestamp,
    ) {
        let InboundRequest { id, peer, account, .. } = request;
        match self.choose_answer(&request, spans, now) {
            Ok(Answer::Immediate(response)) => outbox.respond(id, Ok(response)),
            Ok(Answer::Announcement { waits_for_change }) => {
                self.announcer.push(id, peer, waits_for_change, now);
            }
            Ok(Answer::Queued(class, max_bytes, read)) => {
                let first_slot = self.announcement.anchor_slot.saturating_sub(CATCH_UP_SLOTS);
                if matches!(read, Read::FinalizedBlocks { start_slot, .. } if start_slot < first_slot)
                {
                    outbox.send_command(NetworkCommand::LimitResponse(id));
                }
                self.uploads.push(UploadRequest { id, peer, class, max_bytes, account }, read, now);
            }
            Err(refusal) => outbox.respond(id, Err(refusal)),
        }
    }

    fn choose_answer(
        &mut self,
        request: &InboundRequest,
        (span, build_offer): Spans,
        now: Timestamp,
    ) -> Result<Answer, Refusal> {
        if request.service == Service::FinalizedBlocks {
            let (FinalizedBlocksRequest { start_slot, max_count }, is_compressed) =
                decode_blocks_request(&request.body).map_err(|_| Refusal::InvalidRequest)?;
            let read = Read::FinalizedBlocks { start_slot, max_count, is_compressed };
            self.protect_joiner(request.peer, now);
            return Ok(Answer::Queued(
                UploadClass::Joining,
                MAX_FINALIZED_BLOCKS_RESPONSE_BYTES,
                read,
            ));
        }
        let HistoryRequest { max_response_bytes, query } =
            Decode::from_ssz_bytes(&request.body).map_err(|_| Refusal::InvalidRequest)?;
        let limit = if query.is_legacy() { MAX_CHUNK_BYTES } else { MAX_PIECE_RESPONSE_BYTES };
        let max_bytes = limit.min(max_response_bytes as usize);
        Ok(match query {
            HistoryQuery::CheckpointStatus(status_request) => {
                let status = self.states.get_status(status_request, now)?;
                // A joiner repeats this request until it has every piece.
                self.protect_joiner(request.peer, now);
                Answer::Immediate(status.as_ssz_bytes().into())
            }
            HistoryQuery::CheckpointPiece(request) => {
                let anchor = self.states.get_anchor(request.checkpoint, now);
                let anchor = anchor.ok_or(Refusal::Unavailable)?;
                let read = Read::CheckpointPiece { anchor, index: request.index };
                Answer::Queued(UploadClass::Joining, MAX_PIECE_BYTES, read)
            }
            HistoryQuery::SpanStatus(status_request) => {
                let status = self.states.get_base_status(status_request, now);
                if status.is_some() {
                    self.protect_joiner(request.peer, now);
                }
                let offer = build_offer(status_request.checkpoint.epoch, status);
                Answer::Immediate(offer.as_ssz_bytes().into())
            }
            HistoryQuery::Ancestors(request) => {
                let unsigned_blocks = span.map_or(Vec::new(), |it| it.find_ancestors(request.root));
                let read = Read::Ancestors { request, unsigned_blocks };
                Answer::Queued(UploadClass::Joining, MAX_PIECE_RESPONSE_BYTES, read)
            }
            HistoryQuery::BasePiece(request) => {
                let read = span.and_then(|it| it.find_piece(request)).map(Read::RelayedPiece);
                let read = read.or_else(|| {
                    let anchor = self.states.get_anchor(request.checkpoint, now)?;
                    Some(Read::BasePiece { anchor, index: request.index })
                });
                let read = read.ok_or(Refusal::Unavailable)?;
                Answer::Queued(UploadClass::Joining, MAX_PIECE_BYTES, read)
            }
            HistoryQuery::ValidatorKeys(request) => {
                let registry = self.states.get_registry().ok_or(Refusal::Unavailable)?.clone();
                let read = Read::ValidatorKeys { registry, request };
                Answer::Queued(UploadClass::Joining, MAX_PIECE_BYTES, read)
            }
            HistoryQuery::Header(root) => {
                let byte_count = <BeaconBlockHeader as Encode>::ssz_fixed_len();
                Answer::Queued(UploadClass::Joining, byte_count, Read::Header { root })
            }
            // A client waits for these.
            HistoryQuery::Blocks(_) | HistoryQuery::Payloads(_) | HistoryQuery::PayloadPiece(_)
                if request.service == Service::Checkpoint =>
            {
                Answer::Queued(UploadClass::Joining, max_bytes, Read::Item { query, max_bytes })
            }
            _ if request.service == Service::Checkpoint => return Err(Refusal::InvalidRequest),
            HistoryQuery::Availability(waits_for_change) => {
                self.legacy_requests.insert(request.id);
                Answer::Announcement { waits_for_change }
            }
            HistoryQuery::Inventory(has_last_answer) => {
                if !has_last_answer {
                    self.sent_announcements.remove(&request.peer);
                }
                Answer::Announcement { waits_for_change: has_last_answer }
            }
            query => {
                Answer::Queued(UploadClass::Backfill, max_bytes, Read::Item { query, max_bytes })
            }
        })
    }

    /// A node that is downloading needs the protection for its own sources.
    fn protect_joiner(&mut self, peer: PeerId, now: Timestamp) {
        if !self.announcement.is_downloading {
            self.joiners.record_request(peer, now);
        }
    }

    /// Sends the result of a read job.
    pub fn send(&mut self, id: InboundId, result: Result<Bytes, Refusal>, outbox: &mut Outbox) {
        match &result {
            Ok(response) => {
                self.uploads.start_sending(id, response.len());
                metrics::counter!("cassowary_history_served_bytes_total")
                    .increment(response.len() as u64);
            }
            Err(_) => self.uploads.cancel(id),
        }
        outbox.respond(id, result);
    }

    fn send_announcements(&mut self, outbox: &mut Outbox, now: Timestamp) {
        let (requests, recent_uploads) = self.announcer.take_due_requests(now);
        if requests.is_empty() {
            return;
        }
        let uploaded =
            ItemKind::HISTORY.map(|kind| RangeSet::from_indices(recent_uploads[kind].iter()));
        let announcement = Arc::new(Announcement { uploaded, ..self.announcement.clone() });
        for (peer, id) in requests {
            if self.legacy_requests.remove(&id) {
                outbox.respond(id, Ok(announcement.to_availability().as_ssz_bytes().into()));
                continue;
            }
            let base = self.sent_announcements.remove(&peer);
            let (response, sent) = announcement.encode_changes(base.as_deref());
            outbox.respond(id, Ok(response.into()));
            if self.announcer.is_informed(peer) {
                if sent != *announcement {
                    // Its next request gets the rest at once.
                    self.announcer.remove_peer(peer);
                }
                let sent = if sent == *announcement { announcement.clone() } else { sent.into() };
                self.sent_announcements.insert(peer, sent);
            }
        }
    }

    pub fn poll(&mut self, announcement: &Announcement, outbox: &mut Outbox, now: Timestamp) {
        if self.announcement != *announcement {
            self.announcement = announcement.clone();
            self.announcer.record_change();
        }
        while let Some((id, read)) = self.uploads.pop(now) {
            if let Read::Item { query, .. } = &read
                && let Some(item) = query.get_item()
                && item.get_slots().start <= announcement.anchor_slot
                && !announcement.is_downloading
            {
                self.announcer.record_upload(item, now);
            }
            outbox.start_job(Task::Read { id, read });
        }
        self.send_announcements(outbox, now);
        for (id, _) in self.uploads.take_refused(now) {
            metrics::counter!("cassowary_history_busy_refusals_total").increment(1);
            outbox.respond(id, Err(Refusal::Busy));
        }
        self.states.poll(outbox, now);
        self.joiners.poll_actions(now).into_iter().for_each(|it| outbox.send_peer_action(it));
        metrics::gauge!("cassowary_history_protected_joiners")
            .set(self.joiners.count_protected_peers() as f64);
        let (queued_count, byte_count) = self.uploads.get_load();
        metrics::gauge!("cassowary_history_queued_uploads").set(queued_count as f64);
        metrics::gauge!("cassowary_history_upload_bytes").set(byte_count as f64);
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        let deadlines = [
            self.uploads.get_deadline(),
            self.announcer.get_deadline(),
            self.states.get_deadline(),
            self.joiners.get_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }
}

#[cfg(test)]
mod tests {
    use cassowary_storage::MemoryDisk;
    use cassowary_types::Root;

    use super::*;
    use crate::history::Output;

    #[test]
    fn only_old_finalized_blocks_wait_for_the_upload_limit() {
        let snapshots = SnapshotStore::open(Arc::new(MemoryDisk::default()), Root::ZERO).unwrap();
        let (mut server, mut outbox) = (Server::new(snapshots), Outbox::default());
        let announcement = Announcement { anchor_slot: CATCH_UP_SLOTS + 100, ..Default::default() };
        server.poll(&announcement, &mut outbox, Timestamp::ZERO);
        let are_limited = [99, 100].map(|start_slot| {
            let body = FinalizedBlocksRequest { start_slot, max_count: 1 }.as_ssz_bytes().into();
            let (id, peer) = (InboundId(start_slot), PeerId(Root::ZERO));
            let (service, account) = (Service::FinalizedBlocks, TransferAccount::default());
            let request = InboundRequest { id, peer, service, body, account };
            server.handle_request(
                request,
                (None, &|_, _| SpanOffer::default()),
                &mut outbox,
                Timestamp::ZERO,
            );
            let outputs = outbox.take_outputs();
            outputs.iter().any(|it| matches!(it, Output::Command(NetworkCommand::LimitResponse(_))))
        });
        assert_eq!(are_limited, [true, false]);
    }
}
