use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use cassowary_links::{AccessLink, Delivery, Topology, VirtualLinks};
use cassowary_network::{
    ChannelId, CoreConfig, Crypto, NetworkCore, derive_peer_id, is_deferrable,
};
use cassowary_types::p2p::*;
use cassowary_types::{Root, Timestamp};
use sha2::{Digest, Sha256};

use crate::cubic::{CubicFlow, SEGMENT_BYTES};

pub const SLOT_DURATION: Duration = Duration::from_secs(12);
pub const SECOND: Duration = Duration::from_secs(1);
static ZEROS: [u8; 16 << 20] = [0; 16 << 20];

pub fn get_address(index: usize) -> SocketAddr {
    SocketAddr::from(([10, index as u8, 0, 1], 9000))
}

pub fn get_peer(index: usize) -> PeerId {
    static PEERS: LazyLock<Vec<PeerId>> =
        LazyLock::new(|| (0..=255).map(|seed| derive_peer_id([seed; 32])).collect());
    PEERS[index]
}

/// Node 0 is every node's boot node. The others only dial, so the network is a star.
pub fn create_config(index: usize) -> CoreConfig {
    CoreConfig {
        advertised_address: (index == 0).then(|| get_address(0).into()),
        boot_nodes: (index != 0).then(|| get_address(0).into()).into_iter().collect(),
        crypto: Crypto::Null,
        ..CoreConfig::new([index as u8; 32], Root::repeat_byte(1), SLOT_DURATION, index as u64)
    }
}

/// Returns a request that `TestNetwork` answers with `byte_count` bytes.
pub fn create_request(
    id: u64,
    server: usize,
    service: Service,
    byte_count: usize,
) -> OutboundRequest {
    OutboundRequest {
        id: RequestId(id),
        peer: get_peer(server),
        service,
        body: byte_count.to_le_bytes().to_vec().into(),
        max_response_bytes: byte_count,
        timeout: 10 * SECOND,
    }
}

pub struct TestNode {
    pub core: NetworkCore,
    pub events: Vec<(Timestamp, NetworkEvent)>,
    /// The source port that its NAT gives it.
    pub port: u16,
    /// A copy of each of its packets follows from this port.
    pub replay_port: Option<u16>,
    /// It repeats each request of the history channel that succeeds.
    pub is_downloading: bool,
    pub downloaded_bytes: usize,
    /// It sends `NetworkCommand::LimitResponse` for each request.
    pub limits_responses: bool,
    /// It answers each request with this.
    pub refusal: Option<Refusal>,
    /// It leaves its events in the core.
    pub is_consumer_stopped: bool,
    /// It runs only at multiples of this time, and so acknowledges late.
    pub run_interval: Option<Duration>,
    /// How often it has run, after a packet or a timer.
    pub run_count: usize,
    deadline: Timestamp,
    overdue_count: usize,
}

pub enum Packet {
    Udp { source_port: u16, port: u16, bytes: BytesMut },
    TcpSegment(u64),
    TcpAcknowledgement(u64),
    Probe { sent_at: Timestamp },
}

/// Says from a datagram's source, destination and bytes whether it is lost on its way.
type LossFilter = Box<dyn FnMut(usize, usize, &[u8]) -> bool>;

/// Its nodes accept all gossip and answer all requests.
pub struct TestNetwork {
    pub now: Timestamp,
    pub nodes: Vec<TestNode>,
    pub links: VirtualLinks<Packet>,
    pub tcp_flow: Option<CubicFlow>,
    /// The path of `measure_queueing_delays`.
    pub probe_hosts: (usize, usize),
    probe_delays: Vec<Duration>,
    pub is_lost: LossFilter,
    /// Set it to hash every datagram with its time.
    pub trace: Option<Sha256>,
}

impl TestNetwork {
    pub fn new(topology: Topology, create_config: impl Fn(usize) -> CoreConfig) -> Self {
        let now = 1000 * SECOND;
        let create_node = |index| TestNode {
            core: NetworkCore::new(create_config(index), now),
            events: Vec::new(),
            port: get_address(index).port(),
            replay_port: None,
            is_downloading: false,
            downloaded_bytes: 0,
            limits_responses: false,
            refusal: None,
            is_consumer_stopped: false,
            run_interval: None,
            run_count: 0,
            deadline: now,
            overdue_count: 0,
        };
        let nodes = (0..topology.hosts.len()).map(create_node).collect();
        Self {
            now,
            nodes,
            links: VirtualLinks::new(topology),
            tcp_flow: None,
            probe_hosts: (0, 1),
            probe_delays: Vec::new(),
            is_lost: Box::new(|_, _, _| false),
            trace: None,
        }
    }

    /// Returns a worldwide star whose nodes are all connected.
    pub fn connect(links: impl IntoIterator<Item = AccessLink>, seed: u64) -> Self {
        Self::new(Topology::new_worldwide(links, seed), create_config).wait_for_connections()
    }

    pub fn wait_for_connections(mut self) -> Self {
        self.run_for(3 * SECOND);
        assert_eq!(self.count_peers(0), self.nodes.len() - 1);
        self
    }

    pub fn count_peers(&self, index: usize) -> usize {
        self.nodes[index].core.get_peer_table().peers.len()
    }

    pub fn restart_node(&mut self, index: usize, config: CoreConfig) {
        self.nodes[index].core = NetworkCore::new(config, self.now);
        self.nodes[index].deadline = self.now;
    }

    pub fn send_command(&mut self, index: usize, channel: ChannelId, command: NetworkCommand) {
        self.nodes[index].core.handle_command(channel, command, self.now);
        self.nodes[index].deadline = self.now;
    }

    /// Returns the response's length and the time that it took.
    pub fn run_request(
        &mut self,
        client: usize,
        channel: ChannelId,
        request: OutboundRequest,
    ) -> (Result<usize, RequestError>, Duration) {
        let (started_at, request_id) = (self.now, request.id);
        self.send_command(client, channel, NetworkCommand::Request(request));
        loop {
            self.run_for(SECOND / 10);
            for (time, event) in self.nodes[client].events.drain(..) {
                if let NetworkEvent::Response { id, result, .. } = event
                    && id == request_id
                {
                    return (result.map(|body| body.len()), time - started_at);
                }
            }
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let (end, mut buffer) = (self.now + duration, Vec::new());
        loop {
            let deadlines = self.nodes.iter().map(|node| node.deadline);
            let deadline = deadlines.chain(self.links.get_deadline()).min().unwrap();
            self.now = deadline.clamp(self.now, end);
            if deadline > end {
                return;
            }
            while let Some(delivery) = self.links.poll_delivery(self.now) {
                self.deliver_packet(delivery);
            }
            while let Some(flow) = &mut self.tcp_flow
                && let Some(number) = flow.poll_segment(self.now)
            {
                let (source, destination) = flow.hosts;
                self.links.send(
                    self.now,
                    source,
                    destination,
                    SEGMENT_BYTES,
                    Packet::TcpSegment(number),
                );
            }
            for index in 0..self.nodes.len() {
                if self.nodes[index].deadline <= self.now {
                    self.run_node(index, &mut buffer);
                }
            }
        }
    }

    /// Runs for `duration`, and samples the queueing delay every 10 ms.
    pub fn measure_queueing_delays(&mut self, duration: Duration) -> Vec<Duration> {
        let (source, destination) = self.probe_hosts;
        for _ in 0..duration.as_millis() / 10 {
            self.links.send(self.now, source, destination, 0, Packet::Probe { sent_at: self.now });
            self.run_for(SECOND / 100);
        }
        std::mem::take(&mut self.probe_delays)
    }

    fn deliver_packet(&mut self, Delivery { source, destination, datagram }: Delivery<Packet>) {
        let replay_port = self.nodes[source].replay_port;
        let (node, now) = (&mut self.nodes[destination], self.now);
        match datagram {
            Packet::Udp { port, .. } if port != node.port => {}
            Packet::Udp { bytes, .. } if (self.is_lost)(source, destination, &bytes) => {}
            Packet::Udp { source_port, bytes, .. } => {
                let source = SocketAddr::new(get_address(source).ip(), source_port);
                node.deadline = if is_deferrable(&bytes) { node.deadline } else { now };
                let replay =
                    replay_port.map(|port| (SocketAddr::new(source.ip(), port), bytes.clone()));
                for (source, bytes) in [(source, bytes)].into_iter().chain(replay) {
                    node.core.handle_datagram(source, None, bytes, now);
                }
            }
            Packet::TcpSegment(number) => {
                self.links.send(now, destination, source, 24, Packet::TcpAcknowledgement(number));
            }
            Packet::TcpAcknowledgement(number) => {
                self.tcp_flow.iter_mut().for_each(|flow| flow.handle_acknowledgement(number, now));
            }
            Packet::Probe { sent_at } => {
                self.probe_delays
                    .push(now - sent_at - self.links.get_topology().get_delay(source, destination));
            }
        }
    }

    fn run_node(&mut self, index: usize, buffer: &mut Vec<u8>) {
        let (node, now) = (&mut self.nodes[index], self.now);
        if let Some(interval) = node.run_interval {
            let nanoseconds = now.as_nanos().next_multiple_of(interval.as_nanos());
            node.deadline = Duration::from_nanos(nanoseconds as u64);
            if node.deadline > now {
                return;
            }
        }
        node.run_count += 1;
        node.core.run_timers(now);
        while let Some((channel, event)) = ChannelId::ALL
            .into_iter()
            .filter(|_| !node.is_consumer_stopped)
            .find_map(|channel| Some((channel, node.core.poll_event(channel)?)))
        {
            if let Some(command) = node.handle_event(channel, event, now) {
                node.core.handle_command(channel, command, now);
                node.core.run_timers(now);
            }
        }
        while let Some(transmit) = node.core.poll_transmit(now, buffer) {
            let SocketAddr::V4(destination) = transmit.destination else { panic!("not IPv4") };
            for bytes in buffer.chunks(transmit.segment_size) {
                if let Some(trace) = &mut self.trace {
                    trace.update([&now.as_nanos().to_le_bytes(), bytes].concat());
                }
                let datagram = Packet::Udp {
                    source_port: node.port,
                    port: destination.port(),
                    bytes: bytes.into(),
                };
                self.links.send(
                    now,
                    index,
                    destination.ip().octets()[1].into(),
                    bytes.len(),
                    datagram,
                );
            }
        }
        node.deadline = node.core.get_next_deadline();
        node.overdue_count = if node.deadline > now { 0 } else { node.overdue_count + 1 };
        assert!(node.overdue_count < 10, "the core's deadline does not advance");
    }
}

impl TestNode {
    fn handle_event(
        &mut self,
        channel: ChannelId,
        event: NetworkEvent,
        now: Timestamp,
    ) -> Option<NetworkCommand> {
        let command = match &event {
            &NetworkEvent::Gossip { id, .. } => {
                Some(NetworkCommand::ReportVerdict { id, verdict: Verdict::Accept })
            }
            NetworkEvent::Request { id, body, .. } => {
                if self.limits_responses {
                    self.core.handle_command(channel, NetworkCommand::LimitResponse(*id), now);
                }
                let byte_count = usize::from_le_bytes(body[..].try_into().unwrap());
                Some(NetworkCommand::Respond {
                    id: *id,
                    result: self.refusal.map_or(Ok(Bytes::from_static(&ZEROS[..byte_count])), Err),
                })
            }
            NetworkEvent::Response { id, peer, result: Ok(body) }
                if self.is_downloading && channel == ChannelId::History =>
            {
                self.downloaded_bytes += body.len();
                let request = create_request(id.0, 0, Service::History, body.len());
                return Some(NetworkCommand::Request(OutboundRequest { peer: *peer, ..request }));
            }
            NetworkEvent::LinkLoad(_) | NetworkEvent::ArrivingPayloads(_) => return None,
            _ => None,
        };
        self.events.push((now, event));
        command
    }
}
