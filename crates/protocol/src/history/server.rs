//! Answers the requests of `Service::History`, `Service::Checkpoint` and `Service::FinalizedBlocks`.

use std::collections::BTreeSet;

use bytes::Bytes;
use cassowary_history::backfill::limits::MAX_RESPONSE_BYTES;
use cassowary_history::backfill::{
    Announcer, ItemKind, JoinerProtection, UploadClass, UploadQueue, UploadRequest,
};
use cassowary_history::messages::{Bitmap, HistoryQuery, HistoryRequest, RecordAvailability};
use cassowary_state::MAX_PIECE_BYTES;
use cassowary_storage::SnapshotStore;
use cassowary_types::p2p::{
    FinalizedBlocksRequest, InboundId, MAX_FINALIZED_BLOCKS_RESPONSE_BYTES, PeerId, Refusal,
    Service, TransferAccount,
};
use cassowary_types::{BeaconBlockHeader, Decode, Encode, Timestamp};

use super::jobs::{Read, Task};
use super::outbox::Outbox;
use super::states::ServedStates;

pub(super) struct InboundRequest {
    pub id: InboundId,
    pub peer: PeerId,
    pub service: Service,
    pub body: Bytes,
    pub account: TransferAccount,
}

pub(super) struct Server {
    pub uploads: UploadQueue<Read>,
    pub states: ServedStates,
    announcer: Announcer,
    joiners: JoinerProtection,
    /// As of the last `poll`.
    availability: RecordAvailability,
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
        let (uploads, announcer, joiners, availability, legacy_requests) = Default::default();
        Self {
            uploads,
            states: ServedStates::new(snapshots),
            announcer,
            joiners,
            availability,
            legacy_requests,
        }
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.uploads.remove_peer(peer);
        self.announcer.remove_peer(peer);
        self.joiners.remove_peer(peer);
    }

    pub fn handle_request(&mut self, request: InboundRequest, outbox: &mut Outbox, now: Timestamp) {
        let InboundRequest { id, peer, account, .. } = request;
        match self.choose_answer(&request, now) {
            Ok(Answer::Immediate(response)) => outbox.respond(id, Ok(response)),
            Ok(Answer::Announcement { waits_for_change }) => {
                self.announcer.push(id, peer, waits_for_change, now);
            }
            Ok(Answer::Queued(class, max_bytes, read)) => {
                self.uploads.push(UploadRequest { id, peer, class, max_bytes, account }, read, now);
            }
            Err(refusal) => outbox.respond(id, Err(refusal)),
        }
    }

    fn choose_answer(
        &mut self,
        request: &InboundRequest,
        now: Timestamp,
    ) -> Result<Answer, Refusal> {
        if request.service == Service::FinalizedBlocks {
            let FinalizedBlocksRequest { start_slot, max_count } =
                Decode::from_ssz_bytes(&request.body).map_err(|_| Refusal::InvalidRequest)?;
            let read = Read::FinalizedBlocks { start_slot, max_count };
            self.protect_joiner(request.peer, now);
            return Ok(Answer::Queued(
                UploadClass::Joining,
                MAX_FINALIZED_BLOCKS_RESPONSE_BYTES,
                read,
            ));
        }
        let HistoryRequest { max_response_bytes, query } =
            Decode::from_ssz_bytes(&request.body).map_err(|_| Refusal::InvalidRequest)?;
        let max_bytes = MAX_RESPONSE_BYTES.min(max_response_bytes as usize);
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
            HistoryQuery::Header(root) => {
                let byte_count = <BeaconBlockHeader as Encode>::ssz_fixed_len();
                Answer::Queued(UploadClass::Joining, byte_count, Read::Header { root })
            }
            _ if request.service == Service::Checkpoint => return Err(Refusal::InvalidRequest),
            HistoryQuery::Availability(waits_for_change) => {
                self.legacy_requests.insert(request.id);
                Answer::Announcement { waits_for_change }
            }
            HistoryQuery::Inventory(waits_for_change) => Answer::Announcement { waits_for_change },
            query => {
                Answer::Queued(UploadClass::Backfill, max_bytes, Read::Item { query, max_bytes })
            }
        })
    }

    /// A node that is downloading needs the protection for its own sources.
    fn protect_joiner(&mut self, peer: PeerId, now: Timestamp) {
        if !self.availability.availability.is_downloading {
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
        if !requests.is_empty() {
            let get_bitmap = |kind| Bitmap::new(&recent_uploads[kind]);
            let mut claims = self.availability.clone();
            claims.availability.recent_uploads =
                [ItemKind::Period, ItemKind::Chunk, ItemKind::Payloads].map(get_bitmap).into();
            claims.uploaded_records = get_bitmap(ItemKind::Records);
            let responses =
                [claims.as_ssz_bytes(), claims.availability.as_ssz_bytes()].map(Bytes::from);
            for (_, id) in requests {
                let is_legacy = self.legacy_requests.remove(&id);
                outbox.respond(id, Ok(responses[usize::from(is_legacy)].clone()));
            }
        }
    }

    pub fn poll(&mut self, availability: &RecordAvailability, outbox: &mut Outbox, now: Timestamp) {
        if self.availability != *availability {
            self.availability = availability.clone();
            self.announcer.record_change();
        }
        while let Some((id, read)) = self.uploads.pop(now) {
            if let Read::Item { query, .. } = &read
                && let Some(item) = query.get_item()
                && item.get_slots().start <= availability.availability.anchor_slot
                && !availability.availability.is_downloading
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
