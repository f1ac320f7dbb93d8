//! Real `Relay`s on virtual time, with link delay and with several nodes on each core.
#![allow(dead_code)]

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use cassowary_network::Direction;
use cassowary_network::relay::*;
pub use cassowary_testnet::hostile::relay::RelayBehaviour;
use cassowary_types::p2p::*;
use cassowary_types::{Encode, Root, SignedExecutionPayloadBid, Timestamp};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::workload::*;

pub const SLOT_DURATION: Duration = Duration::from_secs(12);
pub const TOPICS: [Topic; 6] =
    [Topic::Bid, Topic::Block, Topic::Payload, Topic::PtcVote, Topic::SyncVote, Topic::Aggregate];
const DIALS_PER_NODE: usize = 15;

// Assumed CPU costs. A packet costs both its sender and its receiver. Between hosts, it and its
// acknowledgement also pass through a tunnel on each side.
const WAKE_COST: Duration = Duration::from_micros(30);
const PACKET_COST: Duration = Duration::from_micros(40);
const TUNNEL_COST: Duration = Duration::from_micros(160);
const MTU_BYTES: usize = 60_000;
const WIRE_BYTE_COST: Duration = Duration::from_nanos(4);
const VOTE_COST: Duration = Duration::from_micros(8);
const BLOCK_COST: Duration = Duration::from_micros(1500);
const PAYLOAD_BYTE_COST: Duration = Duration::from_nanos(4);

enum Input {
    Packet(usize, Vec<Bytes>),
    Publish(Topic, Bytes),
    Timer,
}

enum Event {
    Input(usize, Input),
    CoreIdle(usize),
}

/// What one node did in one slot.
#[derive(Clone, Default)]
pub struct Record {
    pub block_at: Option<Timestamp>,
    pub payload_at: Option<Timestamp>,
    pub majority_at: Option<Timestamp>,
    pub last_vote_at: Option<Timestamp>,
    pub seat_count: usize,
    /// PTC votes, sync votes and aggregates.
    pub vote_count: usize,
    pub cpu_time: Duration,
    pub received_bytes: usize,
    /// Those with gossip messages from other hosts, without acknowledgements.
    pub received_packets: usize,
}

pub struct Node {
    relay: Relay,
    /// `None` is honest.
    pub behaviour: Option<RelayBehaviour>,
    pub record: Record,
    inputs: Vec<Input>,
    timer: Timestamp,
    /// Published when the block, and when the payload, has arrived.
    sync_vote: Option<Bytes>,
    ptc_vote: Option<Bytes>,
}

pub struct Model {
    pub nodes: Vec<Node>,
    /// Pairs of the dialer and the listener.
    pub links: BTreeSet<(usize, usize)>,
    /// Pairs of the accuser and the offender.
    pub violations: BTreeSet<(usize, usize)>,
    /// The runnable nodes of each core. The first is running.
    cores: Vec<VecDeque<usize>>,
    events: BTreeMap<(Timestamp, u64), Event>,
    event_count: u64,
    envelope: Bytes,
    /// These can still arrive after a heal.
    earlier_envelopes: Vec<Bytes>,
    /// The root of the trees. Without one, each payload comes from a random node.
    bidder: Option<usize>,
    /// The votes of the current slot. Earlier ones can still arrive.
    votes: HashSet<Bytes>,
    now: Timestamp,
    random: Xoshiro256PlusPlus,
}

fn get_peer_id(index: usize) -> PeerId {
    PeerId(Root::left_padding_from(&(index as u32).to_be_bytes()))
}

fn get_index(peer: PeerId) -> usize {
    u32::from_be_bytes(peer.0[28..].try_into().unwrap()) as usize
}

pub fn create_config() -> RelayConfig {
    let (slot_duration, tuning) = (SLOT_DURATION, Tuning::default());
    RelayConfig { slot_duration, tuning, seed: 1 }
}

impl Model {
    /// Returns a random graph that has been idle for a slot. Each core is a host, and each node
    /// makes `local_dial_count` of its dials on its own host.
    pub fn new(
        node_count: usize,
        nodes_per_core: usize,
        local_dial_count: usize,
        config: RelayConfig,
    ) -> Self {
        let create_node = |index: usize| {
            let seed = config.seed << 32 | index as u64;
            let mut relay = Relay::new(RelayConfig { seed, ..config }, Timestamp::ZERO);
            TOPICS.into_iter().for_each(|topic| relay.subscribe_topic(topic));
            let (record, inputs, timer, sync_vote, ptc_vote) = Default::default();
            Node { relay, behaviour: None, record, inputs, timer, sync_vote, ptc_vote }
        };
        let mut model = Self {
            nodes: (0..node_count).map(create_node).collect(),
            links: BTreeSet::new(),
            violations: BTreeSet::new(),
            cores: vec![VecDeque::new(); node_count.div_ceil(nodes_per_core)],
            events: BTreeMap::new(),
            event_count: 0,
            envelope: Bytes::new(),
            bidder: None,
            earlier_envelopes: Vec::new(),
            votes: HashSet::new(),
            now: Timestamp::ZERO,
            random: Xoshiro256PlusPlus::seed_from_u64(config.seed),
        };
        for dial in 0..node_count * DIALS_PER_NODE {
            let (index, mut other) = (dial % node_count, model.random.random_range(0..node_count));
            while dial / node_count < local_dial_count && !model.is_colocated(index, other) {
                other = model.random.random_range(0..node_count);
            }
            if other != index && !model.is_linked(index, other) {
                model.connect_nodes(index, other, false);
            }
        }
        model.run_for(SLOT_DURATION);
        model
    }

    fn is_colocated(&self, index: usize, other: usize) -> bool {
        index % self.cores.len() == other % self.cores.len()
    }

    /// Returns the packets through the tunnel, and the CPU time, of one end of a write.
    fn get_write_cost(&self, index: usize, other: usize, frames: &[Bytes]) -> (usize, Duration) {
        let byte_count: usize = frames.iter().map(Bytes::len).sum();
        let count =
            if self.is_colocated(index, other) { 0 } else { byte_count.div_ceil(MTU_BYTES) };
        (count, PACKET_COST + TUNNEL_COST * count as u32 + WIRE_BYTE_COST * byte_count as u32)
    }

    fn is_linked(&self, index: usize, other: usize) -> bool {
        self.links.contains(&(index, other)) || self.links.contains(&(other, index))
    }

    pub fn connect_nodes(&mut self, dialer: usize, listener: usize, is_reconnected: bool) {
        self.links.insert((dialer, listener));
        let is_colocated = self.is_colocated(dialer, listener);
        for (index, other, direction) in
            [(dialer, listener, Direction::Outbound), (listener, dialer, Direction::Inbound)]
        {
            self.nodes[index].relay.add_peer(get_peer_id(other), direction, is_colocated, self.now);
            self.nodes[index].relay.set_reconnected(get_peer_id(other), is_reconnected);
            self.schedule_event(self.now, Event::Input(index, Input::Timer));
        }
    }

    pub fn disconnect_nodes(&mut self, first: usize, second: usize) {
        for (index, other) in [(first, second), (second, first)] {
            self.links.remove(&(index, other));
            self.nodes[index].relay.remove_peer(get_peer_id(other), self.now);
            self.schedule_event(self.now, Event::Input(index, Input::Timer));
        }
    }

    fn schedule_event(&mut self, time: Timestamp, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    fn draw_honest_node(&mut self) -> usize {
        loop {
            let index = self.random.random_range(0..self.nodes.len());
            if self.nodes[index].behaviour.is_none() {
                return index;
            }
        }
    }

    /// Has a node bid, and waits for its trees.
    pub fn build_trees(&mut self) {
        let index = self.draw_honest_node();
        let bid = SignedExecutionPayloadBid::default().as_ssz_bytes().into();
        self.bidder = Some(index);
        self.schedule_event(self.now, Event::Input(index, Input::Publish(Topic::Bid, bid)));
        self.run_for(SLOT_DURATION * 2);
    }

    /// Runs one slot with `voter_count` messages of each kind. Returns the times of the block and of
    /// the reveal. The builder's node reveals as soon as it has the block.
    pub fn run_slot(&mut self, payload_bytes: usize, voter_count: usize) -> (Timestamp, Timestamp) {
        let start = self.now;
        self.nodes.iter_mut().for_each(|node| node.record = Record::default());
        self.votes.clear();
        let mut voters = BTreeSet::new();
        while voters.len() < voter_count {
            voters.insert(self.draw_honest_node());
        }
        for (rank, index) in voters.into_iter().enumerate() {
            let seats = (rank..512).step_by(voter_count);
            self.nodes[index].ptc_vote = Some(create_ptc_vote(start.as_secs(), seats));
            self.nodes[index].sync_vote = Some(create_random_body(200, &mut self.random));
            self.votes.extend(
                [&self.nodes[index].ptc_vote, &self.nodes[index].sync_vote]
                    .into_iter()
                    .flatten()
                    .cloned(),
            );
            if rank % 2 == 0 {
                let body = create_random_body(250, &mut self.random);
                self.votes.insert(body.clone());
                let time = start + SLOT_DURATION * (4 + rank as u32 % 3) / 12;
                self.schedule_event(
                    time,
                    Event::Input(index, Input::Publish(Topic::Aggregate, body)),
                );
            }
        }
        let proposer = self.draw_honest_node();
        let builder = self.bidder.unwrap_or_else(|| self.draw_honest_node());
        let block = create_random_body(4096, &mut self.random);
        self.schedule_event(start, Event::Input(proposer, Input::Publish(Topic::Block, block)));
        while self.nodes[builder].record.block_at.is_none() && self.now < start + SLOT_DURATION / 2
        {
            self.run_for(Duration::from_millis(5));
        }
        let revealed_at = self.now;
        self.earlier_envelopes.push(self.envelope.clone());
        let builder_index = self.bidder.map_or(cassowary_types::constants::SELF_BUILD_INDEX, |_| 0);
        self.envelope = create_builder_envelope(builder_index, payload_bytes, &mut self.random);
        let input = Input::Publish(Topic::Payload, self.envelope.clone());
        self.schedule_event(revealed_at, Event::Input(builder, input));
        self.run_for(start + SLOT_DURATION - revealed_at);
        (start, revealed_at)
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) {
            self.now = entry.key().0;
            let core = match entry.remove() {
                Event::Input(index, input) => {
                    let (core, node) = (index % self.cores.len(), &mut self.nodes[index]);
                    node.inputs.push(input);
                    self.cores[core].extend((node.inputs.len() == 1).then_some(index));
                    if node.inputs.len() > 1 || self.cores[core].len() > 1 {
                        continue;
                    }
                    core
                }
                Event::CoreIdle(core) => {
                    self.cores[core].pop_front();
                    core
                }
            };
            if let Some(&index) = self.cores[core].front() {
                let finished_at = self.run_node(index);
                self.nodes[index].record.cpu_time += finished_at - self.now;
                self.schedule_event(finished_at, Event::CoreIdle(core));
            }
        }
        self.now = end;
    }

    /// Handles a node's inputs, and returns when its core is free again.
    fn run_node(&mut self, index: usize) -> Timestamp {
        let mut time = self.now;
        for input in std::mem::take(&mut self.nodes[index].inputs) {
            match input {
                Input::Packet(sender, frames) => {
                    let (packet_count, cost) = self.get_write_cost(index, sender, &frames);
                    let node = &mut self.nodes[index];
                    time += cost;
                    node.record.received_bytes += frames.iter().map(Bytes::len).sum::<usize>();
                    if frames
                        .iter()
                        .any(|it| matches!(Frame::decode(it.clone()), Some(Frame::Messages(_))))
                    {
                        node.record.received_packets += packet_count;
                    }
                    let mut results = frames
                        .into_iter()
                        .map(|it| node.relay.handle_frame(get_peer_id(sender), it, time));
                    if results.any(|result| result.is_err()) {
                        self.violations.insert((index, sender));
                        self.disconnect_nodes(index, sender);
                    }
                }
                Input::Publish(topic, body) => {
                    self.nodes[index].relay.publish_message(topic, body.clone(), time);
                    time = self.import_message(index, topic, &body, time);
                }
                Input::Timer if self.nodes[index].timer <= time => time += WAKE_COST,
                Input::Timer => {}
            }
        }
        loop {
            let (node, mut events) = (&mut self.nodes[index], Vec::new());
            let mut packets: BTreeMap<PeerId, Vec<Bytes>> = BTreeMap::new();
            node.relay.run_timers(time);
            while let Some(action) = node.relay.poll_action() {
                let (peer, frame) = match action {
                    RelayAction::Send { peer, frame, .. } => (peer, frame),
                    RelayAction::Deliver(event) => {
                        events.push(event);
                        continue;
                    }
                };
                let frame = node.behaviour.map_or(Some(frame.clone()), |it| it.filter_frame(frame));
                frame.into_iter().for_each(|frame| packets.entry(peer).or_default().push(frame));
            }
            for (peer, frames) in packets {
                let (other, host_count) = (get_index(peer), self.cores.len());
                time += self.get_write_cost(index, other, &frames).1;
                let delay = match self.is_colocated(index, other) {
                    true => Duration::ZERO,
                    false => get_link_delay(index % host_count, other % host_count),
                };
                let event = Event::Input(other, Input::Packet(index, frames));
                self.schedule_event(time + delay, event);
            }
            if events.is_empty() {
                break;
            }
            time += WAKE_COST * 2;
            for event in events {
                let NetworkEvent::Gossip { id, topic, body, .. } = event else { unreachable!() };
                time = self.import_message(index, topic, &body, time);
                self.nodes[index].relay.apply_verdict(id, Verdict::Accept, time);
            }
        }
        let deadline = self.nodes[index].relay.get_next_deadline();
        if std::mem::replace(&mut self.nodes[index].timer, deadline) != deadline {
            self.schedule_event(deadline.max(time), Event::Input(index, Input::Timer));
        }
        time
    }

    /// Returns the time at which the import ends.
    fn import_message(
        &mut self,
        index: usize,
        topic: Topic,
        body: &Bytes,
        mut time: Timestamp,
    ) -> Timestamp {
        let Node { record, sync_vote, ptc_vote, .. } = &mut self.nodes[index];
        let mut own_vote = None;
        time += VOTE_COST;
        match topic {
            Topic::Block => {
                time += BLOCK_COST;
                record.block_at = Some(time);
                own_vote = sync_vote.take().map(|body| Input::Publish(Topic::SyncVote, body));
            }
            Topic::Payload if self.earlier_envelopes.contains(body) => {}
            Topic::Payload => {
                assert!(*body == self.envelope, "node {index} assembled other bytes");
                time += PAYLOAD_BYTE_COST * body.len() as u32;
                record.payload_at = Some(time);
                own_vote = ptc_vote.take().map(|body| Input::Publish(Topic::PtcVote, body));
            }
            _ if !self.votes.contains(body) => {}
            _ => {
                record.vote_count += 1;
                record.last_vote_at = Some(time);
                record.seat_count +=
                    if topic == Topic::PtcVote { count_ptc_seats(body) } else { 0 };
                record.majority_at =
                    record.majority_at.or((record.seat_count > 256).then_some(time));
            }
        }
        own_vote
            .into_iter()
            .for_each(|input| self.schedule_event(time, Event::Input(index, input)));
        time
    }

    pub fn iter_honest_records(&self) -> impl Iterator<Item = &Record> {
        let nodes = self.nodes.iter().filter(|node| node.behaviour.is_none());
        nodes.map(|node| &node.record)
    }
}
