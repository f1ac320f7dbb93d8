//! Collects the service's outputs, and remembers why each request in flight was sent.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use cassowary_history::backfill::{Action, Item, Ticket};
use cassowary_history::checkpoint::CheckpointError;
use cassowary_history::messages::{HistoryQuery, HistoryRequest};
use cassowary_state::Anchor;
use cassowary_types::p2p::{
    InboundId, NetworkCommand, Offense, OutboundRequest, PeerId, Refusal, RequestId, Service,
};
use cassowary_types::{Encode, Root};

use super::jobs::{ItemRequest, Job, Task};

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
    Item(ItemRequest),
    CheckpointStatus,
    CheckpointPiece(Ticket, Item),
    Header(Root),
}

#[derive(Default)]
pub(super) struct Outbox {
    outputs: Vec<Output>,
    /// Bounded by the limits of the schedulers and of `HeaderLookups`.
    purposes: BTreeMap<RequestId, Purpose>,
    next_request_id: u64,
}

impl Outbox {
    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }

    pub fn push(&mut self, output: Output) {
        self.outputs.push(output);
    }

    pub fn send_command(&mut self, command: NetworkCommand) {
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
        let service = match purpose {
            Purpose::Availability { .. } | Purpose::Item(_) => Service::History,
            Purpose::CheckpointStatus | Purpose::CheckpointPiece(..) | Purpose::Header(_) => {
                Service::Checkpoint
            }
        };
        self.purposes.insert(id, purpose);
        let request = HistoryRequest { max_response_bytes: max_response_bytes as u32, query };
        let body = request.as_ssz_bytes().into();
        let request = OutboundRequest { id, peer, service, body, max_response_bytes, timeout };
        self.send_command(NetworkCommand::Request(request));
    }

    pub fn get_purpose(&self, id: RequestId) -> Option<&Purpose> {
        self.purposes.get(&id)
    }

    pub fn take_purpose(&mut self, id: RequestId) -> Option<Purpose> {
        self.purposes.remove(&id)
    }

    /// Makes the service ignore the responses to an ended checkpoint download.
    pub fn forget_checkpoint_requests(&mut self) {
        self.purposes.retain(|_, purpose| {
            !matches!(purpose, Purpose::CheckpointStatus | Purpose::CheckpointPiece(..))
        });
    }

    pub fn respond(&mut self, id: InboundId, result: Result<Bytes, Refusal>) {
        self.send_command(NetworkCommand::Respond { id, result });
    }

    /// Sends a scheduler action that is not a request.
    pub fn send_peer_action(&mut self, action: Action) {
        self.outputs.extend(action.to_peer_command().map(Output::Command));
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
