//! Finds the peers that serve the finalized blocks of a node that is far behind.
//!
//! Those blocks come one response after another, and most peers may have joined too late to have them. Each refusal
//! would delay the next response by a round trip, so all peers are first asked for an empty list, at the same time.

use std::collections::BTreeMap;
use std::time::Duration;

use cassowary_history::messages::encode_blocks_request;
use cassowary_types::p2p::{
    FinalizedBlocksRequest, PeerId, Refusal, RequestError, RequestId, Service,
};
use cassowary_types::{Epoch, Slot, Timestamp};

use super::fetch_class::Encoding;
use super::requester::Requester;
use crate::import::Context;

/// A peer is surveyed if its finality is this far ahead. Fewer epochs fit one response.
pub const MIN_SURVEYED_EPOCHS: Epoch = 8;

/// The zstd frame of an empty list fits.
const MAX_ANSWER_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Answer {
    Pending(RequestId),
    Serves(Encoding),
    Refuses,
}

#[derive(Default)]
pub struct SourceSurvey {
    answers: BTreeMap<PeerId, Answer>,
    /// The node's finalized epoch, and when it first had that or first surveyed a peer.
    progress: Option<(Epoch, Timestamp)>,
}

impl SourceSurvey {
    pub fn remove_peer(&mut self, peer: PeerId) {
        self.answers.remove(&peer);
    }

    /// Asks whether `peer` has the block at `start_slot`, unless it is known to serve or has been asked.
    pub fn ask_peer(
        &mut self,
        (peer, start_slot): (PeerId, Slot),
        requester: &mut Requester,
        context: &mut Context,
    ) {
        if self.answers.get(&peer).is_none_or(|answer| *answer == Answer::Refuses) {
            let body =
                encode_blocks_request(FinalizedBlocksRequest { start_slot, max_count: 0 }, true);
            let request = (Service::FinalizedBlocks, body, MAX_ANSWER_BYTES);
            let id = requester.send_request(peer, "survey", request, context);
            self.answers.insert(peer, Answer::Pending(id));
        }
    }

    /// Returns whether the request `id` is a survey's.
    pub fn handle_response(
        &mut self,
        (id, peer): (RequestId, PeerId),
        error: Option<RequestError>,
    ) -> bool {
        let is_surveyed = self.answers.get(&peer) == Some(&Answer::Pending(id));
        if is_surveyed {
            self.answers.insert(peer, Answer::Serves(Encoding::Compressed));
            error.inspect(|error| self.record_error(peer, *error));
        }
        is_surveyed
    }

    /// Records the failure of a request for finalized blocks.
    pub fn record_error(&mut self, peer: PeerId, error: RequestError) {
        let Some(answer @ Answer::Serves(_)) = self.answers.get_mut(&peer) else { return };
        *answer = match error {
            RequestError::Refused(Refusal::Busy) => return,
            // Release 0.5.3 does not decode the request for compressed blocks.
            RequestError::Unsupported => Answer::Serves(Encoding::Plain),
            _ => Answer::Refuses,
        };
    }

    pub fn is_compressing(&self, peer: PeerId) -> bool {
        self.answers.get(&peer) == Some(&Answer::Serves(Encoding::Compressed))
    }

    pub fn record_finality(&mut self, epoch: Epoch, now: Timestamp) {
        self.progress.take_if(|(previous_epoch, _)| *previous_epoch != epoch);
        if !self.answers.is_empty() {
            self.progress.get_or_insert((epoch, now));
        }
    }

    /// Returns the peers that are not asked for finalized blocks now, since one that `is_ahead` may serve them.
    /// Anyone can answer a survey, so that ends once finality has not advanced for `timeout`.
    pub fn list_deferred_peers(
        &self,
        is_ahead: impl Fn(PeerId) -> bool,
        timeout: Duration,
        now: Timestamp,
    ) -> Vec<PeerId> {
        let is_advancing = self.progress.is_some_and(|it| (it.1..it.1 + timeout).contains(&now));
        let has_source =
            self.answers.iter().any(|(peer, it)| *it != Answer::Refuses && is_ahead(*peer));
        let others = self.answers.iter().filter(|(_, answer)| !matches!(answer, Answer::Serves(_)));
        others.filter(|_| is_advancing && has_source).map(|(peer, _)| *peer).collect()
    }
}
