//! Obtains a checkpoint on two routes, of which one at a time downloads a state.
//!
//! The direct route suits a checkpoint whose state peers hold in memory, and peers of release 0.5.3. For any other,
//! it costs a peer a replay for each joiner. On the span's route, joiners pass one base state to each other, and
//! each replays the rest itself. See `journal/checkpoint-serving.md`.

use std::sync::Arc;
use std::time::Duration;

use cassowary_state::{Anchor, Registry};
use cassowary_types::p2p::{PeerId, RequestId};
use cassowary_types::{Checkpoint, NetworkConfig, Timestamp};

use super::assembly::Assembly;
use super::route::{ReplayPolicy, RouteDownload};
use super::span::Span;
use crate::backfill::{Action, DownloadOptions};
use crate::messages::HistoryQuery;

/// The download fails when every peer has refused the checkpoint for this time.
pub const REFUSAL_TIMEOUT: Duration = Duration::from_secs(30);
/// A peer is asked to replay the checkpoint this long after its first answer about the span. No other peer can
/// extend that time.
const REPLAY_DELAY: Duration = Duration::from_millis(1500);
/// The same for a peer that offers the base. It exceeds a busy holder's time for the replay of a base.
const BASE_SOURCE_REPLAY_DELAY: Duration = Duration::from_secs(20);
/// Neither applies after this time of the download, in which peers may have reconnected.
const MAX_REPLAY_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CheckpointError {
    /// The peers may be behind, joining or without history, so a later download can succeed.
    #[error(
        "no peer has checkpoint {checkpoint} yet ({peer_count} asked): check its root and epoch, \
         and that it is finalized on this network"
    )]
    Unknown { checkpoint: Checkpoint, peer_count: usize },
    #[error(
        "checkpoint {checkpoint} is not on the finalized chain of most peers ({peer_count} asked): \
         check its root and epoch"
    )]
    Conflicting { checkpoint: Checkpoint, peer_count: usize },
    #[error(
        "checkpoint {checkpoint} is older than peers keep ({peer_count} asked): they serve their \
         trust period, and at least 2,048 epochs; use a newer checkpoint or a state file"
    )]
    Expired { checkpoint: Checkpoint, peer_count: usize },
    #[error("checkpoint {checkpoint} is not a checkpoint of this network: {cause}")]
    Invalid { checkpoint: Checkpoint, cause: String },
    #[error("the checkpoint download was cancelled")]
    Cancelled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Direct,
    Span,
}

/// The caller sends the actions of each route, and reports their results to that route.
pub struct CheckpointDownload {
    checkpoint: Checkpoint,
    direct: RouteDownload,
    /// `None` if the node can run without the state, or if this route has failed.
    span: Option<RouteDownload>,
    is_optional: bool,
    start_time: Timestamp,
    /// The route whose state is arriving. The other one is paused.
    active_route: Option<Route>,
}

impl CheckpointDownload {
    /// `is_optional` says that the node can run without this state. Each route counts its requests from its id.
    pub fn new(
        (checkpoint, is_optional): (Checkpoint, bool),
        config: NetworkConfig,
        registry: Option<Arc<Registry>>,
        (options, [direct_id, span_id]): (DownloadOptions, [RequestId; 2]),
        now: Timestamp,
    ) -> Self {
        let create_route = |span, first_request_id| {
            let assembly = Assembly::new(checkpoint, config.clone(), registry.clone(), span);
            RouteDownload::new(assembly, (options, first_request_id), now)
        };
        Self {
            checkpoint,
            direct: create_route(None, direct_id),
            span: (!is_optional).then(|| create_route(Some(Span::new(checkpoint)), span_id)),
            is_optional,
            start_time: now,
            active_route: None,
        }
    }

    pub fn get_checkpoint(&self) -> Checkpoint {
        self.checkpoint
    }

    pub fn is_optional(&self) -> bool {
        self.is_optional
    }

    pub fn get_route(&mut self, route: Route) -> Option<&mut RouteDownload> {
        match route {
            Route::Direct => Some(&mut self.direct),
            Route::Span => self.span.as_mut(),
        }
    }

    pub fn iter_routes(&mut self) -> impl Iterator<Item = &mut RouteDownload> {
        std::iter::once(&mut self.direct).chain(&mut self.span)
    }

    pub fn get_span(&self) -> Option<&Span> {
        self.span.as_ref()?.assembly.span.as_ref()
    }

    pub fn into_span(self) -> Option<Span> {
        self.span?.assembly.span.filter(|span| span.get_block_count() > 0)
    }

    /// Returns whether `get_span` has all that other joiners need beside the keys.
    pub fn is_span_complete(&self) -> bool {
        self.span.as_ref().is_some_and(|span| span.assembly.list_scarce_pieces().is_empty())
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        let routes = std::iter::once(&self.direct).chain(&self.span);
        routes.filter_map(|route| route.pieces.get_deadline()).min()
    }

    fn select_replay_policy(&self, route: Route, peer: PeerId, now: Timestamp) -> ReplayPolicy {
        let is_delayed = |span: &RouteDownload| {
            let delay =
                if span.offers_base(peer) { BASE_SOURCE_REPLAY_DELAY } else { REPLAY_DELAY };
            now < self.start_time + MAX_REPLAY_DELAY
                && span.first_answer_times.get(&peer).is_none_or(|time| now < *time + delay)
        };
        match route {
            Route::Direct if self.span.as_ref().is_some_and(is_delayed) => ReplayPolicy::Never,
            Route::Direct if !self.is_optional => ReplayPolicy::FromAnyState,
            _ => ReplayPolicy::FromNearSnapshot,
        }
    }

    fn update_active_route(&mut self, now: Timestamp) {
        let routes = self.active_route.into_iter().chain([Route::Direct, Route::Span]);
        self.active_route =
            routes.into_iter().find(|it| self.get_route(*it).is_some_and(|it| it.is_active(now)));
        for route in [Route::Direct, Route::Span] {
            let is_paused = self.active_route.is_some_and(|active| active != route);
            self.get_route(route).into_iter().for_each(|it| it.set_paused(is_paused, now));
        }
    }

    /// Returns what to send now, with the query of each `Action::Poll` and `Action::Request`.
    pub fn poll_actions(&mut self, now: Timestamp) -> Vec<(Route, Action, Option<HistoryQuery>)> {
        self.update_active_route(now);
        let mut actions = Vec::new();
        for route in [Route::Direct, Route::Span] {
            for action in self.get_route(route).map_or(Vec::new(), |it| it.poll_actions(now)) {
                let query = match action {
                    Action::Poll { peer } => {
                        let policy = self.select_replay_policy(route, peer, now);
                        self.get_route(route).map(|it| it.build_status_query(peer, policy, now))
                    }
                    Action::Request { peer, piece, .. } => {
                        self.get_route(route).map(|it| it.build_piece_query(peer, piece.item))
                    }
                    _ => None,
                };
                actions.push((route, action, query));
            }
        }
        actions
    }

    /// Returns the verified anchor or the failure, once. Only the direct route's failure ends the download.
    pub fn take_result(&mut self, now: Timestamp) -> Option<Result<Anchor, CheckpointError>> {
        match self.span.as_mut().and_then(RouteDownload::take_result) {
            Some(Ok(anchor)) => return Some(Ok(anchor)),
            Some(Err(error)) => {
                tracing::warn!(%error, "cannot rebuild the checkpoint from its span");
                self.span = None;
            }
            None => {}
        }
        // Joiners that serve the span refuse the checkpoint itself.
        let is_span_arriving = self.span.as_ref().is_some_and(|span| {
            span.assembly.has_begun() && span.get_stall_time(now) < REFUSAL_TIMEOUT
        });
        self.direct.take_result().filter(|result| result.is_ok() || !is_span_arriving)
    }
}
