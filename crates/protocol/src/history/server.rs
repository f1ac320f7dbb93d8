//! Answers the requests of `Service::History` and `Service::FinalizedBlocks`.

use std::collections::BTreeMap;

use bytes::Bytes;
use cassowary_history::backfill::limits::MAX_RESPONSE_BYTES;
use cassowary_history::backfill::{
    Item, JoinerProtection, RecentUploads, UploadClass, UploadQueue,
};
use cassowary_history::messages::{Availability, HistoryQuery, HistoryRequest};
use cassowary_state::MAX_PIECE_BYTES;
use cassowary_storage::SnapshotStore;
use cassowary_types::p2p::{
    FinalizedBlocksRequest, InboundId, MAX_FINALIZED_BLOCKS_RESPONSE_BYTES, PeerId, Refusal,
    Service,
};
use cassowary_types::{Decode, Encode, Slot, Timestamp};

use super::jobs::{Read, Task};
use super::outbox::Outbox;
use super::states::ServedStates;

pub(super) struct InboundRequest {
    pub id: InboundId,
    pub peer: PeerId,
    pub service: Service,
    pub body: Bytes,
}

pub(super) struct Server {
    pub uploads: UploadQueue<Read>,
    pub states: ServedStates,
    recent_uploads: RecentUploads,
    joiners: JoinerProtection,
    /// The items of the running read jobs.
    read_items: BTreeMap<InboundId, Item>,
}

/// How a request is answered: from memory, or by a job that reads at most the given bytes.
enum Answer {
    Immediate(Bytes),
    Queued(UploadClass, usize, Read),
}

impl Server {
    pub fn new(snapshots: SnapshotStore) -> Self {
        let (uploads, recent_uploads, joiners, read_items) = Default::default();
        Self { uploads, states: ServedStates::new(snapshots), recent_uploads, joiners, read_items }
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.uploads.remove_peer(peer);
        self.remove_peer_records(peer);
    }

    /// Forgets what the requests of `peer` have recorded, and keeps the requests.
    pub fn remove_peer_records(&mut self, peer: PeerId) {
        self.recent_uploads.remove_peer(peer);
        self.joiners.remove_peer(peer);
        self.uploads.remove_join_start_time(peer);
    }

    pub fn handle_request(
        &mut self,
        request: InboundRequest,
        availability: &Availability,
        outbox: &mut Outbox,
        now: Timestamp,
    ) {
        let InboundRequest { id, peer, .. } = request;
        match self.choose_answer(&request, availability, now) {
            Ok(Answer::Immediate(response)) => outbox.respond(id, Ok(response)),
            Ok(Answer::Queued(class, max_bytes, read)) => {
                self.uploads.push(id, peer, class, max_bytes, read, now);
            }
            Err(refusal) => outbox.respond(id, Err(refusal)),
        }
    }

    fn choose_answer(
        &mut self,
        request: &InboundRequest,
        availability: &Availability,
        now: Timestamp,
    ) -> Result<Answer, Refusal> {
        if request.service == Service::FinalizedBlocks {
            let FinalizedBlocksRequest { start_slot, max_count } =
                Decode::from_ssz_bytes(&request.body).map_err(|_| Refusal::InvalidRequest)?;
            let read = Read::FinalizedBlocks { start_slot, max_count };
            self.protect_joiner(request.peer, availability, now);
            return Ok(Answer::Queued(
                UploadClass::Joining,
                MAX_FINALIZED_BLOCKS_RESPONSE_BYTES,
                read,
            ));
        }
        let HistoryRequest { max_response_bytes, query } =
            Decode::from_ssz_bytes(&request.body).map_err(|_| Refusal::InvalidRequest)?;
        let max_bytes = MAX_RESPONSE_BYTES.min(max_response_bytes as usize);
        let is_seeding = !availability.is_downloading && self.uploads.is_congested(now);
        let (peer, recent_uploads) = (request.peer, &mut self.recent_uploads);
        Ok(match query {
            HistoryQuery::Availability(_) => {
                let mut availability = availability.clone();
                if let Some(items) =
                    recent_uploads.get_hidden_items(peer, now).filter(|_| is_seeding)
                {
                    availability.remove_items(items);
                }
                Answer::Immediate(availability.as_ssz_bytes().into())
            }
            HistoryQuery::CheckpointStatus(request) => {
                let status = self.states.get_status(request, now)?;
                if recent_uploads.should_defer_checkpoint(peer, request.checkpoint.epoch, now)
                    && is_seeding
                {
                    return Err(Refusal::Busy);
                }
                // A joiner repeats this request until it has every piece.
                self.protect_joiner(peer, availability, now);
                Answer::Immediate(status.as_ssz_bytes().into())
            }
            HistoryQuery::CheckpointPiece(request) => {
                let anchor = self.states.get_anchor(request.checkpoint, now);
                let anchor = anchor.ok_or(Refusal::Unavailable)?;
                recent_uploads.record_checkpoint_upload(request.checkpoint.epoch, now);
                let read = Read::CheckpointPiece { anchor, index: request.index };
                Answer::Queued(UploadClass::Joining, MAX_PIECE_BYTES, read)
            }
            query => {
                query.get_item().inspect(|item| recent_uploads.record_request(peer, *item, now));
                Answer::Queued(UploadClass::Backfill, max_bytes, Read::Item { query, max_bytes })
            }
        })
    }

    /// A node that is downloading needs the protection for its own sources.
    fn protect_joiner(&mut self, peer: PeerId, availability: &Availability, now: Timestamp) {
        if !availability.is_downloading {
            self.joiners.record_request(peer, now);
        }
    }

    /// Sends the result of a read job.
    pub fn send(
        &mut self,
        id: InboundId,
        result: Result<Bytes, Refusal>,
        outbox: &mut Outbox,
        now: Timestamp,
    ) {
        let item = self.read_items.remove(&id);
        match &result {
            Ok(response) => {
                item.inspect(|item| self.recent_uploads.record_upload(*item, now));
                self.uploads.start_sending(id, response.len(), now);
                metrics::counter!("cassowary_history_served_bytes_total")
                    .increment(response.len() as u64);
            }
            Err(_) => self.uploads.cancel(id),
        }
        outbox.respond(id, result);
    }

    pub fn poll(&mut self, anchor_slot: Slot, outbox: &mut Outbox, now: Timestamp) {
        while let Some((id, read)) = self.uploads.pop(now) {
            if let Read::Item { query, .. } = &read {
                // An empty response succeeds for any slot, so success does not bound the index.
                let item = query.get_item().filter(|item| item.get_slots().start <= anchor_slot);
                self.read_items.extend(item.map(|item| (id, item)));
            }
            outbox.start_job(Task::Read { id, read });
        }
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

    pub fn get_deadline(&self, now: Timestamp) -> Option<Timestamp> {
        let deadlines = [
            self.uploads.get_deadline(now),
            self.states.get_deadline(),
            self.joiners.get_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }
}
