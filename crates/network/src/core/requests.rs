//! Routes requests and responses between the channels and the transport, within each channel's limits.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cassowary_types::Timestamp;
use cassowary_types::p2p::*;
use metrics::{counter, gauge};
use quinn_proto::StreamId;

use super::NetworkCore;
use crate::channel::ChannelId;
use crate::limits::*;
use crate::peers::Observation;
use crate::quic::{ConnectionId, Queue, Record, Request};

/// Indexed by the `Record::kind` of a request: its service, which channel answers, and in which queue.
const SERVICES: [(Service, ChannelId, Queue); 5] = [
    (Service::Chain, ChannelId::Live, Queue::Repair),
    (Service::FinalizedBlocks, ChannelId::History, Queue::FinalizedBlocks),
    (Service::History, ChannelId::History, Queue::History),
    (Service::Checkpoint, ChannelId::History, Queue::FinalizedBlocks),
    (Service::Challenge, ChannelId::Live, Queue::Repair),
];
/// Indexed by the `Record::kind` of a response.
const STATUSES: [Result<(), Refusal>; 5] = [
    Ok(()),
    Err(Refusal::Busy),
    Err(Refusal::Unavailable),
    Err(Refusal::Expired),
    Err(Refusal::InvalidRequest),
];

type Stream = (ConnectionId, StreamId);

fn encode_response(result: Result<Bytes, Refusal>) -> Record {
    let status = result.as_ref().map(drop).map_err(|refusal| *refusal);
    let kind = STATUSES.iter().take_while(|other| **other != status).count() as u8;
    Record { kind, body: result.unwrap_or_default() }
}

/// An unknown status is a refusal of a later version.
#[deny(clippy::arithmetic_side_effects, clippy::indexing_slicing)]
fn decode_response(Record { kind, body }: Record) -> Result<Bytes, RequestError> {
    STATUSES.get(usize::from(kind)).copied().unwrap_or(Err(Refusal::Unavailable))?;
    Ok(body)
}

/// A response body on its way to the peer.
struct Transfer {
    byte_count: usize,
    started_at: Timestamp,
    /// At the last tick.
    unsent_bytes: usize,
}

/// It counts against the limits until its channel has answered, also if the peer cancels or reconnects.
struct InboundRequest {
    peer: PeerId,
    /// Its response bypasses the upload limit, since the peer needs it to have the same head.
    is_repair: bool,
    channel: ChannelId,
    queue: Queue,
    /// `None` once the stream has ended.
    stream: Option<Stream>,
    transfer: Option<Transfer>,
    deadline: Timestamp,
}

#[derive(Default)]
pub(super) struct Requests {
    inbound: BTreeMap<InboundId, InboundRequest>,
    last_inbound_id: u64,
    /// Indexed by `ChannelId`.
    outbound_counts: [usize; 2],
    /// The history channel's outbound requests that allow more than `SMALL_RESPONSE_BYTES`.
    downloads: BTreeSet<RequestId>,
    /// The time of the next `NetworkEvent::LinkLoad`.
    pub next_report_at: Option<Timestamp>,
}

impl Requests {
    fn remove_outbound_request(&mut self, channel: ChannelId, id: RequestId) {
        self.outbound_counts[channel as usize] -= 1;
        if channel == ChannelId::History {
            self.downloads.remove(&id);
        }
    }

    /// Returns the requests and the response bytes of a channel, for one peer or for all.
    fn get_usage(&self, channel: ChannelId, peer: Option<PeerId>) -> (usize, usize) {
        let requests = self.inbound.values();
        let requests =
            requests.filter(|it| it.channel == channel && peer.is_none_or(|peer| it.peer == peer));
        let transfers = requests.clone().filter_map(|request| request.transfer.as_ref());
        (requests.count(), transfers.map(|transfer| transfer.byte_count).sum())
    }

    /// Returns the large response with the lowest rate, of those that have had time to show one.
    fn find_slowest_transfer(&self, channel: ChannelId, now: Timestamp) -> Option<InboundId> {
        let rates = self.inbound.iter().filter_map(|(id, request)| {
            let transfer = request.transfer.as_ref().filter(|_| request.channel == channel)?;
            let sent_bytes = transfer.byte_count.saturating_sub(transfer.unsent_bytes);
            let age = now - transfer.started_at;
            (transfer.byte_count > SMALL_RESPONSE_BYTES && age >= RESPONSE_GRACE_PERIOD)
                .then(|| (sent_bytes as u64 / age.as_secs(), *id))
        });
        rates.min().map(|(_, id)| id)
    }
}

impl NetworkCore {
    pub(super) fn send_request(&mut self, channel: ChannelId, request: OutboundRequest) {
        let OutboundRequest { id, peer, service, body, max_response_bytes, timeout } = request;
        self.manager.record_transfer_activity(peer, self.now);
        let count = &mut self.requests.outbound_counts[channel as usize];
        let error = match self.peers.get(&peer) {
            _ if body.len() > MAX_REQUEST_BYTES => Refusal::InvalidRequest.into(),
            None => RequestError::Disconnected,
            Some(_) if *count >= MAX_OUTBOUND_REQUESTS => Refusal::Busy.into(),
            Some(state) => {
                let kind =
                    SERVICES.iter().take_while(|(other, ..)| *other != service).count() as u8;
                let (record, has_priority) = (Record { kind, body }, service != Service::History);
                let request = Request {
                    channel,
                    id,
                    record,
                    max_response_bytes,
                    timeout,
                    has_priority,
                    is_polled: service == Service::History,
                };
                if self.transport.send_request(state.connection, request) {
                    *count += 1;
                    if channel == ChannelId::History && max_response_bytes > SMALL_RESPONSE_BYTES {
                        self.requests.downloads.insert(id);
                        self.schedule_link_load();
                    }
                    return;
                }
                RequestError::Disconnected
            }
        };
        self.deliver_response(channel, id, peer, Err(error));
    }

    fn schedule_link_load(&mut self) {
        self.requests.next_report_at.get_or_insert(self.now + LINK_LOAD_INTERVAL);
    }

    pub(super) fn report_link_load(&mut self) {
        if self.requests.next_report_at.take_if(|time| *time <= self.now).is_none() {
            return;
        }
        let is_downloading = !self.requests.downloads.is_empty();
        let load = self.transport.measure_load(is_downloading);
        // Reports would otherwise pile up in a stopped channel.
        if self.count_events(ChannelId::History) < MAX_INBOUND_REQUESTS {
            self.push_event(ChannelId::History, NetworkEvent::LinkLoad(load));
        }
        // A backfill that pauses for the live responses has no request that would renew the reports.
        if is_downloading
            || self.requests.get_usage(ChannelId::History, None).1 > 0
            || load.live_response_rate >= MIN_CATCH_UP_RATE
        {
            self.schedule_link_load();
        }
    }

    pub(super) fn report_progress(
        &mut self,
        channel: ChannelId,
        id: RequestId,
        received_bytes: usize,
    ) {
        // Reports would otherwise pile up in a stopped channel.
        if self.backlogs[channel as usize].count_response_events() < MAX_INBOUND_REQUESTS / 4 {
            self.push_event(channel, NetworkEvent::ResponseProgress { id, received_bytes });
        }
    }

    pub(super) fn cancel_request(&mut self, channel: ChannelId, id: RequestId) {
        if self.transport.cancel_request(channel, id) {
            self.requests.remove_outbound_request(channel, id);
        }
    }

    pub(super) fn handle_response(
        &mut self,
        channel: ChannelId,
        id: RequestId,
        peer: PeerId,
        result: Result<Record, RequestError>,
    ) {
        self.requests.remove_outbound_request(channel, id);
        self.deliver_response(channel, id, peer, result.and_then(decode_response));
    }

    fn deliver_response(
        &mut self,
        channel: ChannelId,
        id: RequestId,
        peer: PeerId,
        result: Result<Bytes, RequestError>,
    ) {
        let path =
            self.peers.get(&peer).and_then(|it| self.transport.get_path_state(it.connection));
        let is_legacy = path.is_some_and(|path| path.is_legacy());
        let result = match result {
            Err(RequestError::Refused(Refusal::InvalidRequest)) if is_legacy => {
                Err(RequestError::Unsupported)
            }
            result => result,
        };
        let (outcome, observation) = match &result {
            Ok(body) if body.is_empty() => ("ok", None),
            Ok(body) => ("ok", Some(Observation::Transfer { byte_count: body.len() })),
            Err(RequestError::Refused(_) | RequestError::Unsupported) => ("refused", None),
            Err(RequestError::Disconnected) => ("disconnected", None),
            Err(RequestError::Timeout) => ("timeout", Some(Observation::Timeout)),
            Err(RequestError::Malformed) => ("malformed", Some(Observation::BrokenClaim)),
        };
        counter!("cassowary_requests_total", "lane" => channel.get_name(), "outcome" => outcome)
            .increment(1);
        self.record_request_outcome(channel, peer, observation);
        let byte_count = result.as_ref().map_or(0, Bytes::len);
        if channel == ChannelId::History && byte_count > SMALL_RESPONSE_BYTES {
            self.update_account(peer, Queue::History, |it| it.received_bytes += byte_count);
        }
        self.push_event(channel, NetworkEvent::Response { id, peer, result });
    }

    fn record_request_outcome(
        &mut self,
        channel: ChannelId,
        peer: PeerId,
        outcome: Option<Observation>,
    ) {
        self.manager.record_transfer_activity(peer, self.now);
        match (outcome, channel) {
            (Some(it), ChannelId::Live) => self.manager.record_observation(peer, it, self.now),
            (Some(it), ChannelId::History) => {
                self.manager.record_observation(peer, it.adjust_for_history(), self.now)
            }
            (None, _) => {}
        }
    }

    fn refuse_request(&mut self, (connection, stream): Stream, refusal: Refusal) {
        self.transport.send_response(
            connection,
            stream,
            Queue::Repair,
            encode_response(Err(refusal)),
        );
    }

    pub(super) fn handle_request(&mut self, stream: Stream, Record { kind, body }: Record) {
        let Some(peer) = self.get_admitted_peer(stream.0) else { return };
        self.charge_messages(peer, 1);
        let Some(&(service, channel, queue)) = SERVICES.get(usize::from(kind)) else {
            return self.refuse_request(stream, Refusal::InvalidRequest);
        };
        if channel == ChannelId::Live && self.peers.get(&peer).is_some_and(|it| it.is_transfer) {
            return self.refuse_request(stream, Refusal::Unavailable);
        }
        self.manager.record_transfer_activity(peer, self.now);
        // A peer sends its next requests before it acknowledges the last responses.
        let unanswered = self.requests.inbound.values().filter(|it| it.transfer.is_none());
        let peer_count = unanswered.filter(|it| (it.peer, it.channel) == (peer, channel)).count();
        // The last quarter is kept for peers that have no unanswered request.
        let total_limit = MAX_INBOUND_REQUESTS * if peer_count == 0 { 4 } else { 3 } / 4;
        if peer_count >= MAX_INBOUND_REQUESTS_PER_PEER
            || self.requests.get_usage(channel, None).0 >= total_limit
            // Requests that expire unanswered would otherwise pile up in a stopped channel.
            || self.backlogs[channel as usize].count_control_events() >= MAX_INBOUND_REQUESTS
        {
            counter!("cassowary_inbound_requests_refused_total", "limit" => "count").increment(1);
            return self.refuse_request(stream, Refusal::Busy);
        }
        self.requests.last_inbound_id += 1;
        let (id, deadline) = (InboundId(self.requests.last_inbound_id), self.now + ANSWER_TIMEOUT);
        let request = InboundRequest {
            peer,
            is_repair: service == Service::FinalizedBlocks,
            channel,
            queue,
            stream: Some(stream),
            transfer: None,
            deadline,
        };
        self.requests.inbound.insert(id, request);
        let now = self.now;
        let account = self.update_account(peer, queue, |it| it.expire_joining_bytes(now));
        self.push_event(channel, NetworkEvent::Request { id, peer, service, body, account });
    }

    /// Returns the account of `peer` after `update`. Only the history channel's queues have one.
    fn update_account(
        &mut self,
        peer: PeerId,
        queue: Queue,
        update: impl FnOnce(&mut TransferAccount),
    ) -> TransferAccount {
        let account = queue.is_capped().then(|| self.manager.get_transfer_account(peer));
        let Some(account) = account.flatten() else { return TransferAccount::default() };
        update(account);
        *account
    }

    pub(super) fn limit_response(&mut self, id: InboundId) {
        self.requests.inbound.entry(id).and_modify(|request| request.is_repair = false);
    }

    /// Returns whether a body of `byte_count` fits the limits, at the expense of the slowest readers.
    fn reserve_serving_bytes(
        &mut self,
        channel: ChannelId,
        peer: PeerId,
        byte_count: usize,
    ) -> bool {
        let is_over = |requests: &Requests, peer, limit| {
            let (_, used) = requests.get_usage(channel, peer);
            byte_count.min(used) > SMALL_RESPONSE_BYTES && used + byte_count > limit
        };
        if is_over(&self.requests, Some(peer), MAX_SERVING_BYTES_PER_PEER) {
            return false;
        }
        let limit = SERVING_POOL.get_limit(self.requests.get_usage(channel, None).1, byte_count);
        while is_over(&self.requests, None, limit) {
            let Some(id) = self.requests.find_slowest_transfer(channel, self.now) else {
                return false;
            };
            self.abort_inbound_request(id, None);
        }
        true
    }

    pub(super) fn send_response(
        &mut self,
        channel: ChannelId,
        id: InboundId,
        mut result: Result<Bytes, Refusal>,
    ) {
        let has_body = result.is_ok();
        let request = self.requests.inbound.get(&id).filter(|request| request.transfer.is_none());
        if let Some(&InboundRequest { peer, is_repair, queue, stream, .. }) = request {
            let byte_count = result.as_ref().map_or(0, Bytes::len);
            if stream.is_some() && !self.reserve_serving_bytes(channel, peer, byte_count) {
                counter!("cassowary_inbound_requests_refused_total", "limit" => "bytes")
                    .increment(1);
                result = Err(Refusal::Busy);
            }
            let is_success = result.is_ok();
            let send_queue = if is_repair { Queue::Repair } else { queue };
            if let Some((connection, stream)) = stream
                && self.transport.send_response(
                    connection,
                    stream,
                    send_queue,
                    encode_response(result),
                )
                && is_success
                && let Some(request) = self.requests.inbound.get_mut(&id)
            {
                request.transfer =
                    Some(Transfer { byte_count, started_at: self.now, unsent_bytes: byte_count });
                request.deadline = self.now + RESPONSE_STALL_TIMEOUT;
                if channel == ChannelId::History && byte_count > SHORT_RESPONSE_BYTES {
                    self.schedule_link_load();
                }
                let now = self.now;
                self.update_account(peer, queue, |account| {
                    if queue == Queue::FinalizedBlocks {
                        account.joining_bytes += byte_count;
                        account.last_joining_time = now;
                    } else if byte_count > SMALL_RESPONSE_BYTES {
                        account.sent_bytes += byte_count;
                    }
                });
                return;
            }
            self.requests.inbound.remove(&id);
        }
        if has_body {
            self.push_event(channel, NetworkEvent::ResponseFinished { id, is_delivered: false });
        }
    }

    fn finish_inbound_request(&mut self, id: InboundId, observation: Option<Observation>) {
        if let Some(InboundRequest { peer, channel, queue, transfer: Some(transfer), .. }) =
            self.requests.inbound.remove(&id)
        {
            self.record_request_outcome(channel, peer, observation);
            let is_delivered = matches!(observation, Some(Observation::Transfer { .. }));
            // A short response is delivered whether or not the peer reads it.
            if transfer.byte_count > SMALL_RESPONSE_BYTES {
                self.update_account(peer, queue, |account| {
                    account.unread_bytes = if is_delivered { 0 } else { transfer.byte_count };
                });
            }
            self.push_event(channel, NetworkEvent::ResponseFinished { id, is_delivered });
        }
    }

    /// The requester sees `Refusal::Busy`.
    fn abort_inbound_request(&mut self, id: InboundId, observation: Option<Observation>) {
        if let Some((connection, stream)) = self.requests.inbound.get(&id).and_then(|it| it.stream)
        {
            self.transport.cancel_response(connection, stream);
        }
        self.finish_inbound_request(id, observation);
    }

    pub(super) fn handle_response_end(&mut self, stream: Stream, is_delivered: bool) {
        let mut requests = self.requests.inbound.iter_mut();
        let Some((&id, request)) = requests.find(|(_, it)| it.stream == Some(stream)) else {
            return;
        };
        request.stream = None;
        if let Some(Transfer { byte_count, .. }) = request.transfer {
            self.finish_inbound_request(
                id,
                is_delivered.then_some(Observation::Transfer { byte_count }),
            );
        }
    }

    pub(super) fn end_inbound_streams(&mut self, connection: ConnectionId) {
        let streams = self.requests.inbound.values().filter_map(|request| request.stream);
        for stream in streams.filter(|stream| stream.0 == connection).collect::<Vec<_>>() {
            self.handle_response_end(stream, false);
        }
    }

    pub(super) fn expire_inbound_requests(&mut self) {
        // A response waits for the earlier ones of its queue, so their progress counts for it.
        let mut progressing_queues = BTreeSet::new();
        for request in self.requests.inbound.values_mut() {
            if let Some((transfer, (connection, stream))) =
                request.transfer.as_mut().zip(request.stream)
            {
                let unsent_bytes = self.transport.count_unsent_bytes(connection, stream);
                if std::mem::replace(&mut transfer.unsent_bytes, unsent_bytes) != unsent_bytes {
                    progressing_queues.insert((request.peer, request.queue));
                }
            }
        }
        let mut expired_ids = Vec::new();
        for (id, request) in &mut self.requests.inbound {
            if request.transfer.is_some()
                && progressing_queues.contains(&(request.peer, request.queue))
            {
                request.deadline = self.now + RESPONSE_STALL_TIMEOUT;
            }
            expired_ids.extend((request.deadline <= self.now).then_some(*id));
        }
        for id in expired_ids {
            self.abort_inbound_request(id, Some(Observation::Timeout));
        }
    }

    pub(super) fn record_request_metrics(&self) {
        for channel in ChannelId::ALL {
            let (request_count, byte_count) = self.requests.get_usage(channel, None);
            for (name, value) in [
                ("cassowary_outbound_requests", self.requests.outbound_counts[channel as usize]),
                ("cassowary_inbound_requests", request_count),
                ("cassowary_serving_bytes", byte_count),
                ("cassowary_network_queued_events", self.count_events(channel)),
            ] {
                gauge!(name, "lane" => channel.get_name()).set(value as f64);
            }
        }
    }
}
