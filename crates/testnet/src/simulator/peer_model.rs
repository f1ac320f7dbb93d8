//! Many `PeerManager`s on virtual time, with the delays of the five regions.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use cassowary_links::Topology;
use cassowary_network::limits::*;
use cassowary_network::peers::*;
use cassowary_types::p2p::PeerId;
use cassowary_types::share::Segment;
use cassowary_types::{Root, Timestamp};

pub const SLOT_DURATION: Duration = Duration::from_secs(12);
pub const START_TIME: Timestamp = Timestamp::from_secs(1_000_000);
const BOOT_NODE_COUNT: usize = 2;
/// The side of the nodes that have stopped for good.
const STOPPED_SIDE: u8 = u8::MAX;

pub fn get_peer_id(index: usize) -> PeerId {
    PeerId(Root::left_padding_from(&(index as u32).to_be_bytes()))
}

pub fn get_index(peer: PeerId) -> usize {
    u32::from_be_bytes(std::array::from_fn(|index| peer.0[28 + index])) as usize
}

pub fn get_address(index: usize) -> SocketAddr {
    (Ipv4Addr::from_bits((10 << 24) + index as u32), 9000).into()
}

/// The first `BOOT_NODE_COUNT` nodes are the boot nodes.
pub fn create_config(index: usize, target_count: usize, max_count: usize) -> PeerManagerConfig {
    PeerManagerConfig {
        local_peer: get_peer_id(index),
        advertised_address: Some(get_address(index).into()),
        boot_nodes: (0..BOOT_NODE_COUNT).map(|index| get_address(index).into()).collect(),
        stored_peers: Vec::new(),
        slot_duration: SLOT_DURATION,
        target_peer_count: target_count,
        max_peer_count: max_count,
        seed: index as u64,
    }
}

enum Message {
    Handshake(DialTarget),
    Hello(DialTarget, Hello),
    Reply(DialTarget, HelloReply),
    DialTimeout(DialTarget),
    Exchange(Hello),
    ExchangeReply(HelloReply),
    Ping,
    /// Returns to the sender of a lost ping when the transport would give up.
    PingTimeout,
    Close,
}

#[derive(Clone, Copy)]
struct Route {
    sender: usize,
    receiver: usize,
    connection_id: u64,
}

impl Route {
    fn reverse(self) -> Self {
        Self { sender: self.receiver, receiver: self.sender, ..self }
    }
}

pub struct Simulation {
    pub nodes: Vec<PeerManager>,
    pub topology: Topology,
    /// The id of the connection that the first node has to the second.
    pub links: BTreeMap<(usize, usize), u64>,
    /// Nodes on different sides cannot reach each other.
    pub sides: Vec<u8>,
    /// These nodes advertise an address at which no dial arrives.
    pub firewalled_nodes: BTreeSet<usize>,
    /// The other nodes have not started yet.
    pub running_count: usize,
    pub now: Timestamp,
    pub dial_count: usize,
    pub admission_count: usize,
    /// The handshakes that a search for holders has completed.
    pub holder_dial_count: usize,
    configs: Vec<PeerManagerConfig>,
    messages: BTreeMap<(Timestamp, u64), (Route, Message)>,
    next_id: u64,
    tick_start_time: Timestamp,
}

impl Simulation {
    pub fn new(node_count: usize, target_peer_count: usize, max_peer_count: usize) -> Self {
        let configs =
            (0..node_count).map(|it| create_config(it, target_peer_count, max_peer_count));
        Self {
            nodes: configs.clone().map(PeerManager::new).collect(),
            topology: Topology::new_reference(node_count, 1),
            links: BTreeMap::new(),
            sides: vec![0; node_count],
            firewalled_nodes: BTreeSet::new(),
            running_count: node_count,
            now: START_TIME,

            dial_count: 0,
            admission_count: 0,
            holder_dial_count: 0,
            tick_start_time: START_TIME,
            configs: configs.collect(),
            messages: BTreeMap::new(),
            next_id: 0,
        }
    }

    /// Kills the node `index`, and starts it with its stored peers.
    pub fn restart_node(&mut self, index: usize) {
        self.links.retain(|link, _| link.0 != index);
        self.nodes[index] = PeerManager::new(self.configs[index].clone());
    }

    pub fn is_boot_node(index: usize) -> bool {
        index < BOOT_NODE_COUNT
    }

    pub fn is_running(&self, index: usize) -> bool {
        self.sides[index] != STOPPED_SIDE
    }

    /// The node vanishes without closing its connections.
    pub fn stop_node(&mut self, index: usize) {
        for peer in Vec::from_iter(self.list_peers(index)) {
            self.links.remove(&(index, peer));
        }
        (self.sides[index], self.nodes[index]) =
            (STOPPED_SIDE, PeerManager::new(self.configs[index].clone()));
    }

    /// Starts a node with a new identity and address on a link like that of the node `model`, and returns its index.
    pub fn add_node_like(&mut self, model: usize) -> usize {
        let (index, config) = (self.nodes.len(), &self.configs[model]);
        let config = create_config(index, config.target_peer_count, config.max_peer_count);
        self.nodes.push(PeerManager::new(config.clone()));
        self.configs.push(config);
        self.topology.hosts.push(self.topology.hosts[model]);
        self.sides.push(self.sides[model]);
        self.firewalled_nodes.extend(self.firewalled_nodes.contains(&model).then_some(index));
        self.running_count = self.nodes.len();
        index
    }

    pub fn find_holders(&mut self, index: usize, segment: Segment) {
        self.nodes[index].find_holders(segment, true, self.now);
        self.run_actions(index);
    }

    pub fn run_slots(&mut self, slot_count: u32) {
        self.run_for(SLOT_DURATION * slot_count);
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.run_tick_part(0, 1);
        }
    }

    /// Runs part `part_index` of a tick interval. The nodes' ticks are spread evenly over the interval.
    pub fn run_tick_part(&mut self, part_index: usize, part_count: usize) {
        let (count, tick_interval) = (self.running_count, self.nodes[0].get_tick_interval());
        if part_index == 0 {
            self.tick_start_time = self.now;
        }
        for index in count * part_index / part_count..count * (part_index + 1) / part_count {
            self.deliver_until(
                self.tick_start_time + tick_interval * (index as u32 + 1) / count as u32,
            );
            if self.is_running(index) {
                self.nodes[index].handle_tick(self.now);
                self.run_actions(index);
            }
        }
    }

    fn deliver_until(&mut self, end: Timestamp) {
        while let Some(entry) = self.messages.first_entry().filter(|entry| entry.key().0 <= end) {
            let ((time, _), (route, message)) = entry.remove_entry();
            self.now = time;
            match message {
                _ if self.is_running(route.receiver) => {
                    self.deliver_message(route, message);
                    self.run_actions(route.receiver);
                }
                Message::Hello(target, _) => self.schedule_dial_timeout(route, target),
                _ => {}
            }
        }
        self.now = end;
    }

    fn schedule_message(&mut self, delay: Duration, route: Route, message: Message) {
        self.next_id += 1;
        self.messages.insert((self.now + delay, self.next_id), (route, message));
    }

    fn send_message(&mut self, route: Route, message: Message) {
        let Route { sender, receiver, .. } = route;
        match message {
            _ if self.sides[sender] == self.sides[receiver] => {
                self.schedule_message(self.topology.get_delay(sender, receiver), route, message);
            }
            Message::Hello(target, _) => self.schedule_dial_timeout(route, target),
            Message::Reply(target, _) => self.schedule_dial_timeout(route.reverse(), target),
            Message::Ping => {
                self.schedule_message(SLOT_DURATION * 2, route.reverse(), Message::PingTimeout);
            }
            _ => {}
        }
    }

    fn schedule_dial_timeout(&mut self, route: Route, target: DialTarget) {
        let timeout = self.nodes[route.sender].get_connect_timeout(target);
        self.schedule_message(timeout, route.reverse(), Message::DialTimeout(target));
    }

    pub fn run_actions(&mut self, sender: usize) {
        while let Some(action) = self.nodes[sender].poll_action() {
            match action {
                PeerAction::Dial(target) => self.start_dial(sender, target),
                PeerAction::Disconnect(peer) => {
                    self.send_to_peer(sender, peer, Message::Close);
                    self.links.remove(&(sender, get_index(peer)));
                }
                PeerAction::Exchange { peer, hello } => {
                    self.send_to_peer(sender, peer, Message::Exchange(hello));
                }
                PeerAction::Ping(peer) => self.send_to_peer(sender, peer, Message::Ping),
                PeerAction::StorePeers(peers) => self.configs[sender].stored_peers = peers,
                PeerAction::Resolve(host) => panic!("no address has the name {host}"),
            }
        }
    }

    fn send_to_peer(&mut self, sender: usize, peer: PeerId, message: Message) {
        let receiver = get_index(peer);
        if let Some(&connection_id) = self.links.get(&(sender, receiver)) {
            self.send_message(Route { sender, receiver, connection_id }, message);
        }
    }

    fn start_dial(&mut self, sender: usize, target: DialTarget) {
        let SocketAddr::V4(address) = target.address else { panic!("{target:?} is not IPv4") };
        let receiver = (address.ip().to_bits() - (10 << 24)) as usize;
        self.dial_count += 1;
        let route = Route { sender, receiver, connection_id: self.next_id };
        if self.sides[sender] != self.sides[receiver] || self.firewalled_nodes.contains(&receiver) {
            return self.schedule_dial_timeout(route, target);
        }
        let round_trip = self.get_round_trip(sender, receiver);
        self.schedule_message(round_trip, route.reverse(), Message::Handshake(target));
    }

    fn deliver_message(&mut self, route: Route, message: Message) {
        let Route { sender, receiver, connection_id } = route;
        let (peer, link, now) = (get_peer_id(sender), (receiver, sender), self.now);
        let round_trip = self.get_round_trip(sender, receiver);
        let handshake = Handshake { peer, remote_address: get_address(sender), round_trip };
        let is_open = self.links.get(&link) == Some(&connection_id);
        let node = &mut self.nodes[receiver];
        let answer = match message {
            Message::Handshake(target) => {
                let Some(hello) = node.create_dial_hello(target, handshake, now) else { return };
                self.holder_dial_count += usize::from(hello.needed_segment.is_some());
                Message::Hello(target, hello)
            }
            Message::Hello(target, hello) => {
                let reply = node.handle_inbound_hello(handshake, &hello, now);
                self.links.extend(reply.is_accepted.then_some((link, connection_id)));
                Message::Reply(target, reply)
            }
            Message::Reply(target, reply) => {
                if node.handle_dial_reply(target, handshake, &reply, now) {
                    self.admission_count += 1;
                    return self.links.extend([(link, connection_id)]);
                }
                Message::Close
            }
            Message::DialTimeout(target) => {
                return node.handle_dial_failure(target, DialFailure::Timeout, now);
            }
            Message::Close if is_open => {
                self.links.remove(&link);
                return node.handle_disconnect(peer, now);
            }
            Message::PingTimeout if is_open && self.sides[sender] != self.sides[receiver] => {
                self.links.remove(&link);
                return node.handle_connection_timeout(peer, now);
            }
            Message::Close | Message::PingTimeout => return,
            _ if !is_open => Message::Close,
            Message::Ping => return node.record_activity(peer, now),
            Message::Exchange(hello) => {
                Message::ExchangeReply(node.handle_exchange(peer, &hello, now))
            }
            Message::ExchangeReply(reply) => return node.handle_exchange_reply(peer, &reply, now),
        };
        self.send_message(route.reverse(), answer);
    }

    pub fn get_round_trip(&self, first: usize, second: usize) -> Duration {
        self.topology.get_delay(first, second) * 2
    }

    pub fn list_peers(&self, index: usize) -> impl Iterator<Item = usize> {
        self.links.range((index, 0)..(index + 1, 0)).map(|(link, _)| link.1)
    }

    pub fn count_near_peers(&self, index: usize) -> usize {
        let is_near = |other: &usize| self.get_round_trip(index, *other) <= MAX_NEAR_ROUND_TRIP;
        self.list_peers(index).filter(is_near).count()
    }

    /// Returns true if `members` form a connected graph among themselves.
    pub fn is_connected_graph(&self, members: impl Iterator<Item = usize>) -> bool {
        let mut unreached: BTreeSet<_> = members.collect();
        let mut reached = Vec::from_iter(unreached.pop_first());
        while let Some(index) = reached.pop() {
            reached.extend(self.list_peers(index).filter(|other| unreached.remove(other)));
        }
        unreached.is_empty()
    }
}
