//! Answers peers' requests for statuses and for unfinalized blocks, payloads and votes.
//!
//! Nothing limits the rate but the link: requests wait in a fair queue, and a peer's next one is
//! served once the transport has sent most of the earlier responses to it.

use std::collections::BTreeMap;

use bytes::Bytes;
use cassowary_history::download::collect_payload_entries;
use cassowary_storage::{DiskJob, JobQueue, PayloadStore, StorageError};
use cassowary_types::p2p::{InboundId, NetworkCommand, PeerId, Refusal, Topic};
use cassowary_types::{Encode, FairBudget, PeerPriority, Root, Slot};

use super::limits::*;
use super::messages::{BlocksRequest, Body, ChainRequest, PayloadPieceRequest, SlotVotes};
use crate::chain::{Chain, SyncMode};
use crate::import::Context;
use crate::votes::{Pools, RepairCursors};

/// Charged for each response beside its bytes, since an empty one takes time too.
const RESPONSE_OVERHEAD_BYTES: usize = 16 * 1024;

type Response = Result<Bytes, Refusal>;

pub struct InboundRequest {
    pub id: InboundId,
    pub peer: PeerId,
    pub body: ChainRequest,
}

/// A peer's statuses have their own queue, so that they do not wait for its downloads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct QueueKey {
    peer: PeerId,
    is_status: bool,
}

impl InboundRequest {
    fn get_queue_key(&self) -> QueueKey {
        QueueKey { peer: self.peer, is_status: matches!(self.body, ChainRequest::Status(_)) }
    }
}

pub struct Server {
    requests: FairBudget<QueueKey, InboundRequest>,
    /// The charged bytes of the responses that the transport holds.
    unsent_responses: BTreeMap<InboundId, (QueueKey, usize)>,
    /// Reads the response to `reading_request`, which is `None` once its peer has left.
    read_queue: JobQueue<Response>,
    reading_request: Option<InboundRequest>,
}

fn refuse_request(request: InboundRequest, context: &mut Context) {
    metrics::counter!("cassowary_sync_requests_refused_total").increment(1);
    context.commands.push(NetworkCommand::Respond { id: request.id, result: Err(Refusal::Busy) });
}

impl Server {
    pub fn new() -> Self {
        let requests = FairBudget::new(usize::MAX, MAX_QUEUED_REQUEST_COUNT);
        let (unsent_responses, read_queue, reading_request) = Default::default();
        Self { requests, unsent_responses, read_queue, reading_request }
    }

    /// Call it for a peer that has delivered new data.
    pub fn establish_peer(&mut self, peer: PeerId) {
        for is_status in [false, true] {
            self.requests.set_priority(QueueKey { peer, is_status }, PeerPriority::Established);
        }
    }

    pub fn remove_peer(&mut self, peer: PeerId, context: &mut Context) {
        if let Some(request) = self.reading_request.take_if(|request| request.peer == peer) {
            refuse_request(request, context);
        }
        for is_status in [false, true] {
            let requests = self.requests.remove(QueueKey { peer, is_status });
            requests.into_iter().for_each(|request| refuse_request(request, context));
        }
    }

    pub fn push_request(&mut self, request: InboundRequest, context: &mut Context) {
        if let Some((_, request)) = self.requests.push(request.get_queue_key(), request) {
            refuse_request(request, context);
        }
    }

    pub fn has_requests(&self) -> bool {
        self.requests.count_items() > 0
    }

    /// `send_response` or `begin_read` must follow.
    pub fn pop_request(&mut self) -> Option<InboundRequest> {
        let (_, request) = self.requests.pop_if(|key, unsent_bytes| {
            unsent_bytes < MAX_UNSENT_BYTES_PER_PEER && (key.is_status || self.read_queue.is_idle())
        })?;
        Some(request)
    }

    /// Answers `request` with the result of `read`, which runs as a job.
    pub fn begin_read(
        &mut self,
        request: InboundRequest,
        read: impl Fn() -> Response + Send + Sync + 'static,
    ) {
        self.reading_request = Some(request);
        self.read_queue.add_job(move || Ok(read()));
    }

    pub fn take_job(&mut self) -> Option<DiskJob> {
        self.read_queue.take_job()
    }

    /// Sends the response of `begin_read` if its job has ended.
    pub fn finish_read(
        &mut self,
        chain: &Chain,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        if chain.get_sync_mode() == SyncMode::Inline {
            self.read_queue.get_job().inspect(DiskJob::run);
        }
        if let Some(result) = self.read_queue.take_result()?
            && let Some(request) = self.reading_request.take()
        {
            self.send_response(&request, result, context);
        }
        Ok(())
    }

    pub fn send_response(
        &mut self,
        request: &InboundRequest,
        result: Response,
        context: &mut Context,
    ) {
        let key = request.get_queue_key();
        if let Ok(body) = &result {
            metrics::counter!("cassowary_sync_served_bytes_total").increment(body.len() as u64);
            self.requests.hold(key, body.len() + RESPONSE_OVERHEAD_BYTES);
            self.unsent_responses.insert(request.id, (key, body.len() + RESPONSE_OVERHEAD_BYTES));
        } else {
            self.requests.charge(key, RESPONSE_OVERHEAD_BYTES);
        }
        context.commands.push(NetworkCommand::Respond { id: request.id, result });
    }

    pub fn finish_response(&mut self, id: InboundId) {
        if let Some((key, byte_count)) = self.unsent_responses.remove(&id) {
            self.requests.release(key, byte_count);
        }
    }
}

/// Returns the first of `items`, up to the one that reaches `RESPONSE_TARGET_BYTES`.
fn take_prefix<Item: Encode>(items: impl Iterator<Item = Item>) -> Vec<Item> {
    let mut byte_count = 0;
    let mut prefix = Vec::new();
    for item in items {
        byte_count += item.ssz_bytes_len();
        prefix.push(item);
        if byte_count >= RESPONSE_TARGET_BYTES {
            break;
        }
    }
    prefix
}

/// Encodes the list `bodies` in the allocation of the last one, which alone can have 10 MiB.
fn encode_bodies(mut bodies: Vec<Body>) -> Bytes {
    let mut bytes = Vec::from(bodies.last_mut().map(std::mem::take).unwrap_or_default());
    let leading_bytes = bodies.as_ssz_bytes();
    bytes.reserve_exact(leading_bytes.len());
    bytes.splice(..0, leading_bytes);
    bytes.into()
}

/// Treats an item that cannot be read as not stored.
fn discard_error<T>(result: Result<Option<T>, StorageError>) -> Option<T> {
    result.inspect_err(|error| tracing::warn!(%error, "cannot serve stored data")).ok()?
}

pub fn prepare_block_read(chain: &Chain, request: &BlocksRequest) -> impl Fn() -> Response + use<> {
    let BlocksRequest { target, known_roots, max_count } = request.clone();
    let list_roots = chain.prepare_branch_lookup(target, known_roots, max_count as usize);
    let store = chain.get_store().clone();
    let read_block =
        move |root: &Root| discard_error(store.read_block_bytes(*root)).map(Body::from);
    move || {
        let roots = list_roots().ok_or(Refusal::Unavailable)?;
        Ok(encode_bodies(take_prefix(roots.iter().map_while(&read_block))))
    }
}

pub fn prepare_payload_read(chain: &Chain, roots: &[Root]) -> impl Fn() -> Response + use<> {
    let (store, roots) = (chain.get_store().clone(), roots.to_vec());
    move || {
        let payloads = roots.iter().filter_map(|it| Some((*it, store.get_payload_length(*it)?)));
        let entries =
            collect_payload_entries(payloads, RESPONSE_TARGET_BYTES, |root, is_header| {
                let read =
                    |store: &PayloadStore, slot, root| store.read_entry(slot, root, is_header);
                discard_error(store.read_payload_with(root, read)).ok_or(())
            });
        Ok(entries.unwrap_or_default().as_ssz_bytes().into())
    }
}

pub fn prepare_piece_read(
    chain: &Chain,
    piece: PayloadPieceRequest,
) -> impl Fn() -> Response + use<> {
    let store = chain.get_store().clone();
    move || {
        let read = |store: &PayloadStore, slot, root| store.read_piece(slot, root, piece.index);
        let bytes = discard_error(store.read_payload_with(piece.root, read));
        bytes.filter(|bytes| !bytes.is_empty()).map(Bytes::from).ok_or(Refusal::Unavailable)
    }
}

pub fn prepare_whole_payload_read(chain: &Chain, roots: &[Root]) -> impl Fn() -> Response + use<> {
    let (store, roots) = (chain.get_store().clone(), roots.to_vec());
    let read_payload =
        move |root: &Root| discard_error(store.read_payload_bytes(*root)).map(Body::from);
    move || Ok(encode_bodies(take_prefix(roots.iter().filter_map(&read_payload))))
}

pub fn serve_votes(
    chain: &Chain,
    pools: &Pools,
    slots: &[Slot],
    cursors: &mut RepairCursors,
) -> Bytes {
    let prefix = take_prefix(slots.iter().map(|slot| {
        let mut votes = SlotVotes::default();
        for (topic, body) in pools.get_repair_messages(chain, *slot, cursors) {
            _ = match topic {
                Topic::PtcVote => votes.ptc_votes.push(body.into()),
                _ => votes.aggregates.push(body.into()),
            };
        }
        votes
    }));
    prefix.as_ssz_bytes().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bodies_are_encoded_as_a_list_in_the_allocation_of_the_last() {
        let bodies = [vec![1; 3], vec![], vec![2; 5]].map(Body::from);
        for count in 0..=bodies.len() {
            let list = bodies[..count].to_vec();
            assert_eq!(encode_bodies(list.clone()), list.as_ssz_bytes());
        }
        let mut last_body = Vec::with_capacity(64);
        last_body.push(3);
        let address = last_body.as_ptr();
        assert_eq!(encode_bodies(vec![bodies[0].clone(), last_body.into()]).as_ptr(), address);
    }
}
