//! Runs the download of a checkpoint, for the node's start or for an older snapshot.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_history::backfill::Action;
use cassowary_history::backfill::limits::REQUEST_TIMEOUT;
use cassowary_history::checkpoint::{CheckpointDownload, CheckpointError, Route, RouteDownload};
use cassowary_history::messages::{HistoryQuery, MAX_SPAN_OFFER_BYTES};
use cassowary_state::{Anchor, BeaconState, Registry};
use cassowary_types::p2p::{PeerId, Refusal, RequestError, RequestId, Service};
use cassowary_types::{Checkpoint, Decode, Timestamp};

use super::jobs::Task;
use super::outbox::{POLL_TIMEOUT, Purpose};
use super::replay::ReplayBase;
use super::{HistoryService, Output};

/// A joiner serves its span for this time after its download. Later joiners then serve it in turn.
const SPAN_RETENTION_TIME: Duration = Duration::from_secs(120);

/// What a request of a checkpoint's download asks for.
#[derive(Clone, Copy)]
pub(super) enum CheckpointQuery {
    Status,
    Piece,
    Keys,
}

fn decode_answer<T: Decode>(
    peer: PeerId,
    result: Result<Bytes, RequestError>,
) -> Result<Result<T, RequestError>, (PeerId, String)> {
    match result.map(|bytes| T::from_ssz_bytes(&bytes)) {
        Ok(Err(error)) => Err((peer, format!("the response does not decode: {error:?}"))),
        Ok(Ok(answer)) => Ok(Ok(answer)),
        Err(error) => Ok(Err(error)),
    }
}

impl HistoryService {
    /// Starts to download `checkpoint` in place of any earlier one. `Output::Checkpoint` ends it.
    pub fn download_checkpoint(
        &mut self,
        checkpoint: Checkpoint,
        registry: Option<Arc<Registry>>,
        now: Timestamp,
    ) {
        self.start_download((checkpoint, false), registry, now);
    }

    /// An optional download is for a snapshot, and not for the caller.
    pub(super) fn start_download(
        &mut self,
        (checkpoint, is_optional): (Checkpoint, bool),
        registry: Option<Arc<Registry>>,
        now: Timestamp,
    ) {
        let config = self.context.config.clone();
        let options = (self.options, [(); 2].map(|()| self.outbox.allocate_request_ids()));
        let download =
            CheckpointDownload::new((checkpoint, is_optional), config, registry, options, now);
        self.outbox.cancel_checkpoint_requests();
        for route in self.download.insert(download).iter_routes() {
            self.peers.iter().for_each(|peer| route.pieces.add_peer(*peer, now));
        }
    }

    pub(super) fn iter_routes(&mut self) -> impl Iterator<Item = &mut RouteDownload> {
        self.download.iter_mut().flat_map(CheckpointDownload::iter_routes)
    }

    /// The error names a peer to ban and the reason.
    pub(super) fn handle_checkpoint_response(
        &mut self,
        (id, peer): (RequestId, PeerId),
        (route, query): (Route, CheckpointQuery),
        result: Result<Bytes, RequestError>,
        now: Timestamp,
    ) -> Result<(), (PeerId, String)> {
        let Some(download) = self.download.as_mut().and_then(|it| it.get_route(route)) else {
            return Ok(());
        };
        // A route treats a peer that does not know its query like one of another chain.
        let result = result.map_err(|error| match error {
            RequestError::Unsupported => Refusal::InvalidRequest.into(),
            error => error,
        });
        match (query, result) {
            (CheckpointQuery::Status, _) if !self.peers.contains(&peer) => {}
            (CheckpointQuery::Status, result) if route == Route::Span => {
                download.handle_span_offer(peer, decode_answer(peer, result)?, now);
            }
            (CheckpointQuery::Status, result) => {
                let status = decode_answer(peer, result)?;
                tracing::debug!(%peer, ?status, "received a checkpoint status");
                download.handle_status(peer, status, now);
            }
            (_, Ok(bytes)) => {
                tracing::trace!(%peer, ?route, byte_count = bytes.len(), "received a piece");
                download.handle_piece(id, peer, &bytes, now)?;
            }
            (CheckpointQuery::Keys, Err(error)) => download.handle_keys_error(id, peer, error, now),
            (CheckpointQuery::Piece, Err(error)) => {
                download.pieces.handle_failure(id, error.into(), now);
            }
        }
        Ok(())
    }

    pub(super) fn handle_rebuilt(
        &mut self,
        checkpoint: Checkpoint,
        state: Result<BeaconState, CheckpointError>,
        now: Timestamp,
    ) {
        let download = self.download.as_mut().filter(|it| it.get_checkpoint() == checkpoint);
        if let Some(route) = download.and_then(|it| it.get_route(Route::Span))
            && let Err((peer, reason)) = route.handle_rebuilt(state, now)
        {
            self.ban_peer(peer, reason, now);
        }
    }

    fn finish_download(&mut self, result: Result<Anchor, CheckpointError>, now: Timestamp) {
        let Some(mut download) = self.download.take() else { return };
        for peer in download.iter_routes().flat_map(|it| it.pieces.tracker.iter_proven_peers()) {
            self.backfill.items.tracker.mark_proven(peer);
        }
        self.outbox.cancel_checkpoint_requests();
        match result {
            Ok(anchor) if download.is_optional() => {
                self.write_snapshot(anchor.checkpoint, ReplayBase::Cached(anchor))
            }
            Ok(anchor) => {
                tracing::info!(checkpoint = %anchor.checkpoint, "downloaded the checkpoint");
                self.retained_span = download.into_span().zip(Some(now + SPAN_RETENTION_TIME));
                self.server.states.set_finalized(anchor.clone());
                self.download_link(anchor, now);
            }
            Err(_) if download.is_optional() => self.snapshot_planner.record_refusal(),
            Err(error) => self.outbox.push(Output::Checkpoint(Err(error))),
        }
    }

    pub(super) fn poll_checkpoint_download(&mut self, now: Timestamp) {
        self.retained_span.take_if(|(_, end_time)| *end_time <= now);
        let Some(download) = &mut self.download else { return };
        if let Some(result) = download.take_result(now) {
            return self.finish_download(result, now);
        }
        if download.is_span_complete() {
            self.backfill.advertise_span(&mut self.outbox);
        }
        if let Some(rebuild) = download.get_route(Route::Span).and_then(|it| it.take_rebuild()) {
            tracing::info!("replaying blocks from an earlier state up to the checkpoint");
            self.outbox.start_job(Task::Rebuild(Box::new(rebuild)));
        }
        for (route, action, query) in download.poll_actions(now) {
            match (action, query) {
                (Action::Poll { peer }, Some(query)) => {
                    let purpose = Purpose::Checkpoint(route, CheckpointQuery::Status);
                    let max_bytes = if route == Route::Span { MAX_SPAN_OFFER_BYTES } else { 1 };
                    self.outbox.send_query(peer, query, max_bytes, POLL_TIMEOUT, purpose);
                }
                (Action::Request { id, peer, max_bytes, .. }, Some(query)) => {
                    let kind = match query {
                        HistoryQuery::ValidatorKeys(_) => CheckpointQuery::Keys,
                        _ => CheckpointQuery::Piece,
                    };
                    let (target, purpose) =
                        ((id, peer, Service::Checkpoint), Purpose::Checkpoint(route, kind));
                    self.outbox.send_request(target, query, max_bytes, REQUEST_TIMEOUT, purpose);
                }
                // A snapshot is not worth a change of the peer table.
                (Action::FindPeers, _) if download.is_optional() => {}
                (action, _) => self.outbox.send_peer_action(action),
            }
        }
    }
}
