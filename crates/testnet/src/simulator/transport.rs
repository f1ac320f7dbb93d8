//! Stands in for libp2p: flood gossip and request streams, around the real `PeerManager`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_network::limits::MAX_PEER_COUNT_FACTOR;
use cassowary_network::limits::{MAX_UNPUBLISHED_MESSAGES, UNPUBLISHED_RETENTION_SLOTS};
use cassowary_network::peers::{
    DialFailure, DialTarget, Handshake, Observation, PeerAction, PeerManager, PeerManagerConfig,
    StoredPeer,
};
use cassowary_types::p2p::*;
use cassowary_types::{Root, Timestamp};

use super::SLOT_DURATION;
use super::network::{Event, GossipMessage, Input, Network, Packet, Route};
use super::scenario::{HostIndex, Scenario, VoteDelay};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Live,
    History,
}

/// The second byte of a peer id is its host's index.
pub fn get_host_index(peer: PeerId) -> HostIndex {
    peer.0[1].into()
}

/// The first byte of a peer id selects its status time.
pub fn create_peer_id(host: HostIndex, identity_seed: u64) -> PeerId {
    let mut key = Root::left_padding_from(&identity_seed.to_le_bytes());
    (key[0], key[1]) = (identity_seed as u8, host as u8);
    PeerId(key)
}

fn get_address(host: HostIndex) -> SocketAddr {
    (Ipv4Addr::new(192, 0, 2, host as u8), 9000).into()
}

pub fn get_dialled_host(target: DialTarget) -> HostIndex {
    (0..256).find(|host| get_address(*host) == target.address).unwrap_or_default()
}

#[derive(Clone, Copy)]
struct Connection {
    id: u64,
    peer: PeerId,
}

struct SentRequest {
    lane: Lane,
    id: RequestId,
    peer: PeerId,
    max_response_bytes: usize,
    deadline: Timestamp,
}

pub struct Transport {
    pub host: HostIndex,
    pub process_id: u64,
    /// By lane: the events that the lane's state machine has not taken yet.
    pub events: [VecDeque<NetworkEvent>; 2],
    /// The reports since the checker last took them.
    pub reports: Vec<(PeerId, Offense, String)>,
    /// The list that the host has yet to store.
    pub stored_peers: Option<Vec<StoredPeer>>,
    /// Ticks since the last packet from each connected host.
    idle_tick_counts: BTreeMap<HostIndex, u32>,
    peer_id: PeerId,
    manager: PeerManager,
    connections: BTreeMap<HostIndex, Connection>,
    topics: BTreeSet<Topic>,
    /// By stream id.
    sent_requests: BTreeMap<u64, SentRequest>,
    received_requests: BTreeMap<InboundId, Route>,
    unvalidated: BTreeMap<MessageId, (PeerId, Rc<GossipMessage>)>,
    unpublished: VecDeque<(Timestamp, Topic, Bytes)>,
}

impl Transport {
    pub fn new(
        host: HostIndex,
        peer_id: PeerId,
        stored_peers: Vec<StoredPeer>,
        scenario: &Scenario,
        network: &mut Network,
    ) -> Self {
        let process_id = network.create_id();
        let transport = Self {
            host,
            process_id,
            events: Default::default(),
            reports: Vec::new(),
            stored_peers: None,
            idle_tick_counts: BTreeMap::new(),
            peer_id,
            manager: PeerManager::new(PeerManagerConfig {
                local_peer: peer_id,
                advertised_address: Some(get_address(host).into()),
                boot_nodes: (0..scenario.boot_node_count)
                    .map(|it| get_address(it).into())
                    .collect(),
                stored_peers,
                slot_duration: SLOT_DURATION,
                target_peer_count: scenario.target_peer_count,
                max_peer_count: MAX_PEER_COUNT_FACTOR * scenario.target_peer_count,
                seed: process_id,
            }),
            connections: BTreeMap::new(),
            topics: BTreeSet::new(),
            sent_requests: BTreeMap::new(),
            received_requests: BTreeMap::new(),
            unvalidated: BTreeMap::new(),
            unpublished: VecDeque::new(),
        };
        transport.schedule_input(Duration::ZERO, Input::Tick, network);
        transport
    }

    pub fn schedule_input(&self, delay: Duration, input: Input, network: &mut Network) {
        let (host, process_id) = (self.host, Some(self.process_id));
        network.schedule_event(delay, Event::Input { host, process_id, input });
    }

    /// Returns the route to `host` if it is connected.
    pub fn get_route(&self, host: HostIndex) -> Option<Route> {
        Some((self.host, host, self.connections.get(&host)?.id))
    }

    /// Returns the requests that wait for a response, and the taken events that wait for an answer.
    pub fn get_open_counts(&self) -> (usize, usize) {
        let queued_count = self.events.iter().map(VecDeque::len).sum();
        let unanswered_count = self.received_requests.len() + self.unvalidated.len();
        (self.sent_requests.len(), unanswered_count.saturating_sub(queued_count))
    }

    fn push_event(&mut self, lane: Lane, event: NetworkEvent) {
        self.events[lane as usize].push_back(event);
    }

    /// Runs the hello exchange of a dial that has reached `listener`.
    pub fn run_handshake(
        &mut self,
        target: DialTarget,
        listener: &mut Self,
        network: &mut Network,
    ) {
        let (now, peer) = (network.now, listener.peer_id);
        if target.peer.is_some_and(|expected| expected != peer) {
            self.manager.handle_dial_failure(target, DialFailure::OtherIdentity, now);
            return self.run_actions(network);
        }
        let round_trip = 2 * network.get_latency(self.host, listener.host);
        let handshake = listener.get_handshake(round_trip);
        let Some(hello) = self.manager.create_dial_hello(target, handshake, now) else { return };
        let reply =
            listener.manager.handle_inbound_hello(self.get_handshake(round_trip), &hello, now);
        let id = network.create_id();
        if reply.is_accepted {
            listener.add_connection(Connection { id, peer: self.peer_id }, network);
        }
        if self.manager.handle_dial_reply(target, handshake, &reply, now) {
            self.add_connection(Connection { id, peer }, network);
        } else {
            network.send_packet((self.host, listener.host, id), Packet::Close);
        }
        listener.run_actions(network);
        self.run_actions(network);
    }

    /// Ends a dial of this host's own address.
    pub fn handle_own_dial(&mut self, target: DialTarget, network: &mut Network) {
        match target.peer {
            None => {
                _ = self.manager.create_dial_hello(
                    target,
                    self.get_handshake(Duration::ZERO),
                    network.now,
                )
            }
            Some(_) => {
                self.manager.handle_dial_failure(target, DialFailure::OtherIdentity, network.now)
            }
        }
    }

    fn get_handshake(&self, round_trip: Duration) -> Handshake {
        Handshake { peer: self.peer_id, remote_address: get_address(self.host), round_trip }
    }

    pub fn handle_dial_failure(&mut self, target: DialTarget, network: &mut Network) {
        self.manager.handle_dial_failure(target, DialFailure::Timeout, network.now);
        self.run_actions(network);
    }

    fn add_connection(&mut self, connection: Connection, network: &mut Network) {
        let host = get_host_index(connection.peer);
        if let Some(old) = self.remove_connection(host).filter(|old| old.peer != connection.peer) {
            self.manager.handle_disconnect(old.peer, network.now);
        }
        self.connections.insert(host, connection);
        self.idle_tick_counts.insert(host, 0);
        for lane in [Lane::Live, Lane::History] {
            self.push_event(lane, NetworkEvent::PeerConnected(connection.peer));
        }
        for (expiry_time, topic, body) in std::mem::take(&mut self.unpublished) {
            if network.now < expiry_time {
                self.publish_message(topic, body, network);
            }
        }
    }

    fn remove_connection(&mut self, host: HostIndex) -> Option<Connection> {
        let connection = self.connections.remove(&host)?;
        self.idle_tick_counts.remove(&host);
        for lane in [Lane::Live, Lane::History] {
            self.push_event(lane, NetworkEvent::PeerDisconnected(connection.peer));
        }
        self.fail_requests(RequestError::Disconnected, |sent| sent.peer == connection.peer);
        Some(connection)
    }

    fn fail_requests(&mut self, error: RequestError, has_failed: impl Fn(&SentRequest) -> bool) {
        for (_, sent) in self.sent_requests.extract_if(.., |_, sent| has_failed(sent)) {
            let event = NetworkEvent::Response { id: sent.id, peer: sent.peer, result: Err(error) };
            self.events[sent.lane as usize].push_back(event);
        }
    }

    /// What the kernel does for a killed process.
    pub fn close_connections(&self, network: &mut Network) {
        for (host, connection) in &self.connections {
            network.send_packet((self.host, *host, connection.id), Packet::Close);
        }
    }

    pub fn handle_tick(&mut self, network: &mut Network) {
        let now = network.now;
        for sent in self.sent_requests.values().filter(|sent| sent.deadline <= now) {
            network.counters.increment("request_timeouts");
            self.manager.record_observation(sent.peer, Observation::Timeout, now);
        }
        self.fail_requests(RequestError::Timeout, |sent| sent.deadline <= now);
        for (host, tick_count) in self.idle_tick_counts.clone() {
            self.idle_tick_counts.insert(host, tick_count + 1);
            if self.manager.get_tick_interval() * tick_count >= SLOT_DURATION * 9 / 4
                && let Some(connection) = self.remove_connection(host)
            {
                self.manager.handle_connection_timeout(connection.peer, now);
                network.send_packet((self.host, host, connection.id), Packet::Close);
            }
        }
        self.manager.handle_tick(now);
        self.run_actions(network);
        self.schedule_input(self.manager.get_tick_interval(), Input::Tick, network);
    }

    fn run_actions(&mut self, network: &mut Network) {
        while let Some(action) = self.manager.poll_action() {
            match action {
                PeerAction::Dial(target) => {
                    let delay = 6 * network.get_latency(self.host, get_dialled_host(target));
                    let (host, process_id) = (self.host, self.process_id);
                    network.schedule_event(delay, Event::Handshake { host, process_id, target });
                }
                PeerAction::Disconnect(peer) => {
                    if let Some(route) = self.find_route(peer) {
                        self.remove_connection(route.1);
                        network.send_packet(route, Packet::Close);
                    }
                }
                PeerAction::Ping(peer) => self.manager.send_exchange(peer, false, network.now),
                PeerAction::Resolve(host) => unreachable!("no address has the name {host}"),
                PeerAction::StorePeers(peers) => self.stored_peers = Some(peers),
                PeerAction::Exchange { peer, hello } => {
                    if let Some(route) = self.find_route(peer) {
                        network.send_packet(route, Packet::Exchange(hello.into()));
                    }
                }
            }
        }
    }

    fn find_route(&self, peer: PeerId) -> Option<Route> {
        let host = get_host_index(peer);
        self.get_route(host).filter(|_| self.connections[&host].peer == peer)
    }

    pub fn handle_packet(
        &mut self,
        sender: HostIndex,
        connection_id: u64,
        packet: Packet,
        network: &mut Network,
    ) {
        let (route, now) = ((self.host, sender, connection_id), network.now);
        let Some(&Connection { peer, .. }) =
            self.connections.get(&sender).filter(|it| it.id == connection_id)
        else {
            if !matches!(packet, Packet::Close) {
                network.send_packet(route, Packet::Close);
            }
            return;
        };
        self.manager.record_activity(peer, now);
        self.idle_tick_counts.insert(sender, 0);
        match packet {
            Packet::Gossip { message, is_duplicate } => {
                if self.topics.contains(&message.topic)
                    && (is_duplicate || message.mark_received(self.host))
                {
                    let (id, topic, body) =
                        (MessageId(network.create_id()), message.topic, message.body.clone());
                    self.unvalidated.insert(id, (peer, message));
                    self.push_event(Lane::Live, NetworkEvent::Gossip { id, peer, topic, body });
                }
            }
            Packet::Request { stream_id, service, body } => {
                let id = InboundId(stream_id);
                self.received_requests.insert(id, route);
                let lane = if service == Service::Chain { Lane::Live } else { Lane::History };
                self.push_event(lane, NetworkEvent::Request { id, peer, service, body });
            }
            Packet::Response { stream_id, result } => {
                let Some(sent) = self.sent_requests.remove(&stream_id) else { return };
                let result = result.map_err(RequestError::from).and_then(|body| {
                    (body.len() <= sent.max_response_bytes)
                        .then_some(body)
                        .ok_or(RequestError::Malformed)
                });
                if let Ok(body) = &result {
                    let observation = Observation::Transfer { byte_count: body.len() };
                    self.manager.record_observation(peer, observation, now);
                }
                self.push_event(sent.lane, NetworkEvent::Response { id: sent.id, peer, result });
            }
            Packet::Exchange(hello) => {
                let reply = self.manager.handle_exchange(peer, &hello, now);
                network.send_packet(route, Packet::ExchangeReply(reply.into()));
            }
            Packet::ExchangeReply(reply) => self.manager.handle_exchange_reply(peer, &reply, now),
            Packet::Close => {
                self.remove_connection(sender);
                self.manager.handle_disconnect(peer, now);
            }
        }
        self.run_actions(network);
    }

    /// Leaves a request without an answer.
    pub fn discard_request(&mut self, id: InboundId) {
        self.received_requests.remove(&id);
    }

    pub fn run_command(&mut self, lane: Lane, command: NetworkCommand, network: &mut Network) {
        let now = network.now;
        match command {
            NetworkCommand::Subscribe(topic) => {
                self.topics.insert(topic);
                if let Topic::SubnetVote(subnet) = topic {
                    self.manager.subscribe_subnet(subnet);
                }
            }
            NetworkCommand::Publish { topic, body } => self.publish_message(topic, body, network),
            NetworkCommand::ReportVerdict { id, verdict } => {
                match (self.unvalidated.remove(&id), verdict) {
                    (Some((peer, message)), Verdict::Accept) => {
                        self.manager.record_observation(peer, Observation::ValidMessage, now);
                        self.forward_message(&message, None, network);
                    }
                    (Some((peer, message)), Verdict::Reject) => {
                        let reason = format!("invalid gossip on {:?}", message.topic);
                        self.report_peer(peer, Offense::InvalidData, reason, now);
                    }
                    _ => {}
                }
            }
            NetworkCommand::Request(request) => self.send_request(lane, request, network),
            NetworkCommand::CancelRequest(id) => {
                self.sent_requests.retain(|_, sent| (sent.lane, sent.id) != (lane, id))
            }
            NetworkCommand::Respond { id, result } => {
                if result.is_ok() {
                    self.push_event(lane, NetworkEvent::ResponseFinished(id));
                }
                if let Some(route) = self.received_requests.remove(&id) {
                    network.send_packet(route, Packet::Response { stream_id: id.0, result });
                }
            }
            NetworkCommand::ReportPeer { peer, offense, reason } => {
                self.report_peer(peer, offense, reason, now)
            }
            NetworkCommand::FindHistoryPeers => self.manager.find_history_peers(now),
            NetworkCommand::AdvertiseHistory(coverage) => self.manager.advertise_history(coverage),
            NetworkCommand::ReportHistorySource(peer) => self.manager.record_history_source(peer),
            NetworkCommand::ProtectPeer { peer, is_protected } => {
                self.manager.protect_peer(peer, is_protected)
            }
        }
        self.run_actions(network);
    }

    fn report_peer(&mut self, peer: PeerId, offense: Offense, reason: String, now: Timestamp) {
        self.manager.report_peer(peer, offense, &reason, now);
        self.reports.push((peer, offense, reason));
    }

    fn send_request(&mut self, lane: Lane, request: OutboundRequest, network: &mut Network) {
        let OutboundRequest { id, peer, service, body, max_response_bytes, timeout } = request;
        let Some(route) = self.find_route(peer) else {
            let result = Err(RequestError::Disconnected);
            return self.push_event(lane, NetworkEvent::Response { id, peer, result });
        };
        let (stream_id, deadline) = (network.create_id(), network.now + timeout);
        self.sent_requests
            .insert(stream_id, SentRequest { lane, id, peer, max_response_bytes, deadline });
        network.send_packet(route, Packet::Request { stream_id, service, body });
    }

    fn publish_message(&mut self, topic: Topic, body: Bytes, network: &mut Network) {
        if self.connections.is_empty() {
            let expiry_time = network.now + SLOT_DURATION * UNPUBLISHED_RETENTION_SLOTS;
            self.unpublished.push_front((expiry_time, topic, body));
            return self.unpublished.truncate(MAX_UNPUBLISHED_MESSAGES);
        }
        let is_vote = matches!(topic, Topic::SubnetVote(_) | Topic::Aggregate | Topic::PtcVote);
        let delay = match network.quality.vote_delay.filter(|_| is_vote) {
            Some(VoteDelay::Random { percent, max_delay }) => {
                network.draw_percent(percent).then(|| network.draw_delay(max_delay))
            }
            Some(VoteDelay::Until(time)) => time.checked_sub(network.now),
            None => None,
        };
        if delay.is_some() {
            network.counters.increment("delayed_votes");
        }
        let message = GossipMessage::new(topic, body);
        message.mark_received(self.host);
        self.forward_message(&message, delay, network);
    }

    fn forward_message(
        &self,
        message: &Rc<GossipMessage>,
        delay: Option<Duration>,
        network: &mut Network,
    ) {
        let receivers = message.receivers.get();
        for (host, connection) in
            self.connections.iter().filter(|(host, _)| !receivers.contains(**host))
        {
            let route = (self.host, *host, connection.id);
            let packet = Packet::Gossip { message: message.clone(), is_duplicate: false };
            match delay {
                Some(delay) => {
                    let jitter = network.draw_delay(network.get_latency(self.host, *host));
                    network.send_after(delay + jitter, route, packet);
                }
                None => network.send_packet(route, packet),
            }
        }
    }
}
