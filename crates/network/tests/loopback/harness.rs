use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_network::{
    Channel, Datagram, DatagramHook, Direction, Network, NetworkOptions, PeerAddress,
};
use cassowary_types::p2p::*;
use cassowary_types::{
    ExecutionPayload, ExecutionPayloadEnvelope, Root, SignedExecutionPayloadEnvelope,
};
use parking_lot::Mutex;

pub const SLOT_DURATION: Duration = Duration::from_millis(250);
/// Only a hang reaches it.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub const BOTH_DIRECTIONS: &[Direction] = &[Direction::Inbound, Direction::Outbound];

#[derive(Default)]
struct Firewall {
    blocked: BTreeMap<SocketAddr, &'static [Direction]>,
    passed: VecDeque<Datagram>,
}

impl DatagramHook for Firewall {
    fn push_datagram(&mut self, datagram: Datagram) {
        if self.blocked.get(&datagram.address).is_none_or(|it| !it.contains(&datagram.direction)) {
            self.passed.push_back(datagram);
        }
    }

    fn poll_datagram(&mut self, _: Duration) -> Option<Datagram> {
        self.passed.pop_front()
    }

    fn get_next_deadline(&self) -> Option<Duration> {
        None
    }
}

pub struct TestNode {
    pub network: Network,
    pub peer: PeerId,
    pub live: Channel,
    pub history: Channel,
    firewall: Arc<Mutex<Firewall>>,
}

pub fn create_options(seed: u8, boot_nodes: &[&TestNode]) -> NetworkOptions {
    NetworkOptions {
        listen_address: Some("127.0.0.1:0".parse().unwrap()),
        boot_nodes: boot_nodes.iter().map(|node| node.get_address()).collect(),
        ..NetworkOptions::new([seed; 32], Root::repeat_byte(1), SLOT_DURATION)
    }
}

impl TestNode {
    pub fn start(mut options: NetworkOptions) -> Self {
        let firewall = Arc::<Mutex<Firewall>>::default();
        options.hooks.datagram_hook = Some(firewall.clone());
        let (network, channels) = Network::start(options).unwrap();
        let peer = network.get_identity().peer;
        Self { network, peer, live: channels.live, history: channels.history, firewall }
    }

    pub fn get_address(&self) -> PeerAddress {
        self.network.get_identity().listen_address.clone().unwrap()
    }

    pub fn is_connected(&self, peer: PeerId) -> bool {
        self.network.get_peer_table().peers.iter().any(|entry| entry.peer == peer)
    }

    /// `peer` must be connected.
    pub fn block_peer(&self, peer: PeerId, directions: &'static [Direction]) {
        let entry = self.network.get_peer_table().peers.into_iter().find(|it| it.peer == peer);
        self.firewall.lock().blocked.insert(entry.unwrap().address, directions);
    }

    pub fn unblock_peers(&self) {
        self.firewall.lock().blocked.clear();
    }

    pub async fn wait_for_connection(&mut self, peer: PeerId) {
        for channel in [&mut self.live, &mut self.history] {
            wait_for_event(channel, |event| {
                matches!(event, NetworkEvent::PeerConnected(other) if other == peer).then_some(())
            })
            .await;
        }
    }

    pub async fn wait_for_disconnection(&mut self, peer: PeerId) {
        for channel in [&mut self.live, &mut self.history] {
            wait_for_event(channel, |event| {
                matches!(event, NetworkEvent::PeerDisconnected(other) if other == peer)
                    .then_some(())
            })
            .await;
        }
    }
}

/// Returns a boot node and a node that has dialled it.
pub async fn start_pair() -> (TestNode, TestNode) {
    let mut first = TestNode::start(create_options(1, &[]));
    let mut second = TestNode::start(create_options(2, &[&first]));
    first.wait_for_connection(second.peer).await;
    second.wait_for_connection(first.peer).await;
    (first, second)
}

pub async fn send_command(channel: &Channel, command: NetworkCommand) {
    channel.commands.send(command).await.unwrap();
}

/// Discards events until `select` returns a value.
pub async fn wait_for_event<Value>(
    channel: &mut Channel,
    select: impl Fn(NetworkEvent) -> Option<Value>,
) -> Value {
    let wait = async {
        loop {
            if let Some(value) = select(channel.events.recv().await.unwrap()) {
                return value;
            }
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, wait).await.expect("the expected event did not arrive")
}

pub async fn wait_until(is_done: impl Fn() -> bool) {
    let wait = async {
        while !is_done() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, wait).await.expect("the condition did not become true");
}

pub fn create_body(length: usize) -> Bytes {
    (0..length).map(|index| (index % 251) as u8).collect()
}

/// Returns an encoded envelope whose first half is compressible.
pub fn create_envelope(slot: u64, length: usize) -> Bytes {
    let get_byte = |index| if index < length / 2 { 7 } else { rand::random() };
    let transactions = (0..length).map(get_byte).collect::<Vec<_>>().try_into().unwrap();
    let payload = ExecutionPayload { parent_hash: Root::ZERO, slot, transactions };
    let message =
        ExecutionPayloadEnvelope { payload, builder_index: 0, beacon_block_root: Root::ZERO };
    SignedExecutionPayloadEnvelope { message, signature: Default::default() }.encode().into()
}

pub fn create_request(id: u64, peer: PeerId, service: Service) -> OutboundRequest {
    let body = id.to_le_bytes().to_vec().into();
    OutboundRequest {
        id: RequestId(id),
        peer,
        service,
        body,
        max_response_bytes: 16 << 20,
        timeout: TEST_TIMEOUT,
    }
}

pub async fn receive_request(channel: &mut Channel) -> (InboundId, Service, Bytes) {
    wait_for_event(channel, |event| match event {
        NetworkEvent::Request { id, service, body, .. } => Some((id, service, body)),
        _ => None,
    })
    .await
}

pub async fn receive_response(channel: &mut Channel) -> (u64, Result<Bytes, RequestError>) {
    wait_for_event(channel, |event| match event {
        NetworkEvent::Response { id, result, .. } => Some((id.0, result)),
        _ => None,
    })
    .await
}

/// Checks that `client` gets an answer from `server` on the live channel.
pub async fn check_round_trip(client: &mut TestNode, server: &mut TestNode) {
    send_command(
        &client.live,
        NetworkCommand::Request(create_request(7, server.peer, Service::Chain)),
    )
    .await;
    let (id, _, body) = receive_request(&mut server.live).await;
    send_command(&server.live, NetworkCommand::Respond { id, result: Ok(body.clone()) }).await;
    assert_eq!(receive_response(&mut client.live).await, (7, Ok(body)));
}
