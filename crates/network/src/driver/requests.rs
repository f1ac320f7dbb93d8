//! The driver's routing of requests and responses.

use bytes::Bytes;
use cassowary_types::p2p::*;
use cassowary_types::{Decode, Encode};
use metrics::{counter, gauge};

use super::{Driver, TaskEvent};
use crate::identity::convert_from_libp2p;
use crate::lane::LaneId;
use crate::limits::*;
use crate::peers::{Hello, HelloReply, Observation};
use crate::requests::{InboundStream, InlineFrame, Protocol, Server, ServerEvent};

fn get_serving_lane(service: Service) -> LaneId {
    match service {
        Service::Chain => LaneId::Live,
        Service::FinalizedBlocks | Service::History => LaneId::History,
    }
}

impl Driver {
    pub(super) fn send_request(&mut self, lane: LaneId, request: OutboundRequest) {
        let OutboundRequest { id, peer, service, body, max_response_bytes, timeout } = request;
        let connection = self.connections.get(&peer).ok_or(RequestError::Disconnected);
        let request = connection.and_then(|connection| {
            let channel = connection.lane_channels[lane as usize].clone();
            let client = &self.lanes[lane as usize].client;
            client.create_request(
                channel,
                Protocol::Service(service),
                body,
                max_response_bytes,
                timeout,
            )
        });
        match request {
            Ok(request) => {
                let events = self.connector.events.clone();
                let task = tokio::spawn(async move {
                    let result = request.await;
                    events.send(TaskEvent::Response { lane, id, peer, result }).await.ok();
                });
                self.get_lane(lane).request_tasks.insert(id, task.abort_handle());
            }
            Err(error) => self.deliver_response(lane, id, peer, Err(error)),
        }
    }

    pub(super) fn cancel_request(&mut self, lane: LaneId, id: RequestId) {
        self.get_lane(lane).request_tasks.remove(&id).inspect(|task| task.abort());
    }

    pub(super) fn deliver_response(
        &mut self,
        lane: LaneId,
        id: RequestId,
        peer: PeerId,
        result: Result<Bytes, RequestError>,
    ) {
        self.get_lane(lane).request_tasks.remove(&id);
        let (outcome, observation) = match &result {
            Ok(body) => ("ok", Some(Observation::Transfer { byte_count: body.len() })),
            Err(RequestError::Refused(_)) => ("refused", None),
            Err(RequestError::Disconnected) => ("disconnected", None),
            Err(RequestError::Timeout) => ("timeout", Some(Observation::Timeout)),
            Err(RequestError::Malformed) => ("malformed", Some(Observation::BrokenClaim)),
        };
        counter!("cassowary_requests_total", "lane" => lane.get_name(), "outcome" => outcome)
            .increment(1);
        self.record_request_outcome(lane, peer, observation);
        self.get_lane(lane).events.push_event(NetworkEvent::Response { id, peer, result });
    }

    fn record_request_outcome(&mut self, lane: LaneId, peer: PeerId, outcome: Option<Observation>) {
        match (outcome, lane) {
            (Some(it), LaneId::Live) => self.record_observation(peer, it),
            (Some(it), LaneId::History) => self.record_observation(peer, it.adjust_for_history()),
            (None, _) => {}
        }
    }

    pub(super) fn send_exchange(&mut self, peer: PeerId, hello: &Hello) {
        let Some(connection) = self.connections.get(&peer) else { return };
        let (channel, body) = (connection.exchange_channel.clone(), hello.as_ssz_bytes().into());
        let Ok(request) = self.exchange_client.create_request(
            channel,
            Protocol::PeerExchange,
            body,
            MAX_HELLO_BYTES,
            HANDSHAKE_TIMEOUT,
        ) else {
            return;
        };
        let events = self.connector.events.clone();
        tokio::spawn(async move {
            let reply = request.await.ok().and_then(|body| HelloReply::from_ssz_bytes(&body).ok());
            if let Some(reply) = reply {
                events.send(TaskEvent::ExchangeReply { peer, reply }).await.ok();
            }
        });
    }

    fn get_server(&mut self, protocol: Protocol) -> &mut Server {
        match protocol {
            Protocol::Service(service) => &mut self.get_lane(get_serving_lane(service)).server,
            Protocol::PeerExchange => &mut self.exchange_server,
        }
    }

    pub(super) fn accept_stream(
        &mut self,
        InboundStream { peer, protocol, stream }: InboundStream,
    ) {
        if let Some(peer) = convert_from_libp2p(&peer) {
            self.next_inbound_id += 1;
            let id = InboundId(self.next_inbound_id);
            let is_history = matches!(protocol, Protocol::Service(service) if get_serving_lane(service) == LaneId::History);
            let connection = self.connections.get(&peer).filter(|_| is_history);
            let window = connection.map(|connection| connection.send_window.clone());
            let round_trip = self.disseminator.get_relay().and_then(|it| it.get_round_trip(peer));
            if let Some((window, round_trip)) = window.as_ref().zip(round_trip) {
                window.initialize_round_trip(round_trip);
            }
            self.get_server(protocol).accept_stream(id, peer, protocol, stream, window);
        }
    }

    /// Returns `None` if `frame` is malformed.
    pub(super) fn handle_inline_frame(&mut self, peer: PeerId, frame: Bytes) -> Option<()> {
        let inline = self.connections.get(&peer)?.inline_requests.clone();
        match InlineFrame::decode(frame)? {
            InlineFrame::Response { id, response } => inline.handle_response(id, response),
            InlineFrame::Request { id, protocol, body } => {
                self.next_inbound_id += 1;
                let request = (InboundId(self.next_inbound_id), peer, protocol);
                self.get_server(protocol).accept_inline(request, (inline, id), body);
            }
        }
        Some(())
    }

    pub(super) fn handle_server_event(
        &mut self,
        id: InboundId,
        peer: PeerId,
        protocol: Protocol,
        event: ServerEvent,
    ) {
        match (event, protocol) {
            (ServerEvent::Request(body), Protocol::PeerExchange) => {
                self.charge_messages(peer, EXCHANGE_MESSAGE_COST);
                let response = Hello::from_ssz_bytes(&body)
                    .map_err(|_| Refusal::InvalidRequest)
                    .map(|hello| {
                        let reply =
                            self.manager.lock().handle_exchange(peer, &hello, self.read_clock());
                        reply.as_ssz_bytes().into()
                    });
                self.exchange_server.send_response(id, response, MAX_HELLO_BYTES);
            }
            (ServerEvent::Request(body), Protocol::Service(service)) => {
                let is_connected = self.connections.contains_key(&peer);
                let lane = self.get_lane(get_serving_lane(service));
                // Requests that time out unanswered would otherwise pile up in a stopped lane.
                if is_connected && lane.events.count_backlog() < MAX_INBOUND_REQUESTS {
                    lane.events.push_event(NetworkEvent::Request { id, peer, service, body });
                } else {
                    counter!("cassowary_inbound_requests_refused_total", "limit" => "lane")
                        .increment(1);
                    lane.server.send_response(id, Err(Refusal::Busy), 0);
                }
            }
            (ServerEvent::Finished(observation), _) => {
                let had_body = self.get_server(protocol).finish_request(id);
                let Protocol::Service(service) = protocol else { return };
                self.record_request_outcome(get_serving_lane(service), peer, observation);
                if had_body {
                    self.report_response_finished(get_serving_lane(service), id);
                }
            }
        }
    }

    pub(super) fn send_response(
        &mut self,
        lane: LaneId,
        id: InboundId,
        result: Result<Bytes, Refusal>,
    ) {
        let server = &mut self.lanes[lane as usize].server;
        let allowance =
            server.get_peer(id).map_or(0, |peer| match self.manager.lock().is_established(peer) {
                true => MAX_SERVING_BYTES_PER_PEER,
                false => MAX_SERVING_BYTES_PER_NEW_PEER,
            });
        let has_body = result.is_ok();
        if !server.send_response(id, result, allowance) && has_body {
            self.report_response_finished(lane, id);
        }
    }

    fn report_response_finished(&mut self, lane: LaneId, id: InboundId) {
        self.get_lane(lane).events.push_event(NetworkEvent::ResponseFinished(id));
    }

    pub(super) fn record_lane_metrics(&self) {
        for (lane, state) in LaneId::ALL.into_iter().zip(&self.lanes) {
            let usage = state.server.get_usage();
            state.events.record_metrics(lane);
            for (name, value) in [
                ("cassowary_outbound_requests", state.client.count_requests()),
                ("cassowary_receiving_bytes", state.client.count_receiving_bytes()),
                ("cassowary_inbound_requests", usage.request_count),
                ("cassowary_serving_bytes", usage.byte_count),
            ] {
                gauge!(name, "lane" => lane.get_name()).set(value as f64);
            }
        }
    }
}
