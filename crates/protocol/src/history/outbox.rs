//! Collects the service's outputs, and remembers why each request in flight was sent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use cassowary_history::backfill::Action;
use cassowary_history::checkpoint::{CheckpointError, Route};
use cassowary_history::messages::{HistoryQuery, HistoryRequest};
use cassowary_state::Anchor;
use cassowary_types::p2p::{
    InboundId, NetworkCommand, Offense, OutboundRequest, PeerId, Refusal, RequestId, Service,
};
use cassowary_types::{Encode, Root, Timestamp};

use super::checkpoints::CheckpointQuery;
use super::jobs::{Job, Task};
use super::transfer::PieceRequest;

/// Timeout of checkpoint status requests, and of availability requests once they are due.
pub(super) const POLL_TIMEOUT: Duration = Duration::from_secs(4);

pub enum Output {
    Command(NetworkCommand),
    /// Run it, and pass its result to `HistoryService::handle_job_result`. Jobs may run in any
    /// order and at the same time.
    Job(Job),
    /// The end of `HistoryService::download_checkpoint`.
    Checkpoint(Result<Anchor, CheckpointError>),
}

pub(super) enum Purpose {
    Availability { is_legacy: bool },
    Piece(PieceRequest),
    Checkpoint(Route, CheckpointQuery),
    Header(Root),
    Probe { expiry_time: Timestamp },
}

#[derive(Default)]
pub(super) struct Outbox {
    outputs: Vec<Output>,
    /// Bounded by the limits of the trackers and of `HeaderLookups`, and by a probe for each peer.
    purposes: BTreeMap<RequestId, Purpose>,
    next_request_id: u64,
    id_range_count: u64,
    /// The connected peers that have answered with `RequestError::Unsupported`.
    pub legacy_peers: BTreeSet<PeerId>,
}

impl Outbox {
    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }

    pub fn push(&mut self, output: Output) {
        self.outputs.push(output);
    }

    pub fn send_command(&mut self, command: NetworkCommand) {
        if let NetworkCommand::CancelRequest(id) = command {
            self.purposes.remove(&id);
        }
        self.push(Output::Command(command));
    }

    pub fn start_job(&mut self, task: Task) {
        self.push(Output::Job(Job(Box::new(task))));
    }

    pub fn send_query(
        &mut self,
        peer: PeerId,
        query: HistoryQuery,
        max_response_bytes: usize,
        timeout: Duration,
        purpose: Purpose,
    ) {
        let id = RequestId(self.next_request_id);
        self.next_request_id += 1;
        let is_poll = matches!(purpose, Purpose::Availability { .. });
        let service = if is_poll { Service::History } else { Service::Checkpoint };
        self.send_request((id, peer, service), query, max_response_bytes, timeout, purpose);
    }

    /// Returns the first of the ids that a new download may use.
    pub fn allocate_request_ids(&mut self) -> RequestId {
        self.id_range_count += 1;
        RequestId(self.id_range_count << 40)
    }

    pub fn send_request(
        &mut self,
        (id, peer, service): (RequestId, PeerId, Service),
        query: HistoryQuery,
        max_response_bytes: usize,
        timeout: Duration,
        purpose: Purpose,
    ) {
        self.purposes.insert(id, purpose);
        let request = HistoryRequest { max_response_bytes: max_response_bytes as u32, query };
        let body = request.as_ssz_bytes().into();
        let request = OutboundRequest { id, peer, service, body, max_response_bytes, timeout };
        self.send_command(NetworkCommand::Request(request));
    }

    pub fn take_purpose(&mut self, id: RequestId) -> Option<Purpose> {
        self.purposes.remove(&id)
    }

    pub fn cancel_checkpoint_requests(&mut self) {
        let is_for_checkpoint = |_: &_, purpose: &mut _| matches!(purpose, Purpose::Checkpoint(..));
        let ids = self.purposes.extract_if(.., is_for_checkpoint).map(|(id, _)| id);
        self.outputs.extend(ids.map(|id| Output::Command(NetworkCommand::CancelRequest(id))));
    }

    pub fn respond(&mut self, id: InboundId, result: Result<Bytes, Refusal>) {
        self.send_command(NetworkCommand::Respond { id, result });
    }

    /// Sends a download's action that is not a request.
    pub fn send_peer_action(&mut self, action: Action) {
        action.to_command().into_iter().for_each(|command| self.send_command(command));
    }

    pub fn report_invalid_data(&mut self, peer: PeerId, reason: String) {
        metrics::counter!("cassowary_history_invalid_responses_total").increment(1);
        self.send_command(NetworkCommand::ReportPeer {
            peer,
            offense: Offense::InvalidData,
            reason,
        });
    }
}
