//! Real `Relay`s on virtual time, with link delay, and a graph that tests control.
#![allow(dead_code)]

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use bytes::Bytes;
use cassowary_network::Direction;
use cassowary_network::relay::*;
pub use cassowary_testnet::hostile::relay::RelayBehaviour;
use cassowary_types::p2p::*;
use cassowary_types::{
    Encode, PositionSet, Root, SignatureScheme, SignedExecutionPayloadBid, Slot, Timestamp,
};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::workload::*;

pub const SLOT_DURATION: Duration = Duration::from_secs(12);
pub const TOPICS: [Topic; 6] =
    [Topic::Bid, Topic::Block, Topic::Payload, Topic::PtcVote, Topic::SyncVote, Topic::Aggregate];
const DIALS_PER_NODE: usize = 15;

enum Input {
    Frame(usize, Bytes),
    Publish(Topic, Bytes),
    Timer,
}

/// What one node did in one slot.
#[derive(Clone, Default)]
pub struct Record {
    pub block_at: Option<Timestamp>,
    pub payload_at: Option<Timestamp>,
    pub majority_at: Option<Timestamp>,
    pub ptc_seats: PositionSet,
    pub sync_seats: PositionSet,
    pub aggregate_count: usize,
    /// When each batch with aggregates was delivered.
    pub aggregate_times: BTreeSet<Timestamp>,
    /// Received PTC votes and sync votes.
    pub seat_vote_count: usize,
    /// The topic of each imported message that the node had imported before.
    pub duplicate_topics: Vec<Topic>,
    imported_messages: HashSet<(Topic, Bytes)>,
    pub received_bytes: usize,
    /// From other hosts, without acknowledgements.
    pub received_packets: usize,
    pub route_frame_count: usize,
    pub shard_request_count: usize,
}

pub struct Node {
    relay: Relay,
    /// `None` is honest.
    pub behaviour: Option<RelayBehaviour>,
    pub record: Record,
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
    pub drops_late_stripes: bool,
    host_count: usize,
    slot: Slot,
    events: BTreeMap<(Timestamp, u64), (usize, Input)>,
    event_count: u64,
    envelope: Bytes,
    /// These can still arrive after a heal.
    earlier_envelopes: Vec<Bytes>,
    /// Pairs of a node's index and the ordinal of an envelope that it has imported.
    imported_envelopes: HashSet<(usize, usize)>,
    /// The root of the trees. Without one, each payload comes from a random node.
    bidder: Option<usize>,
    /// The aggregates of the current slot. Earlier ones can still arrive.
    aggregates: HashSet<Bytes>,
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
    RelayConfig {
        slot_duration: SLOT_DURATION,
        signature_scheme: SignatureScheme::StandIn,
        seed: 1,
    }
}

impl Model {
    /// Returns a random graph that has been idle for a slot. Each node
    /// makes `local_dial_count` of its dials on its own host.
    pub fn new(
        node_count: usize,
        nodes_per_host: usize,
        local_dial_count: usize,
        config: RelayConfig,
    ) -> Self {
        let create_node = |index: usize| {
            let seed = config.seed << 32 | index as u64;
            let mut relay = Relay::new(RelayConfig { seed, ..config }, Timestamp::ZERO);
            TOPICS.into_iter().for_each(|topic| relay.subscribe_topic(topic));
            let (record, timer, sync_vote, ptc_vote) = Default::default();
            Node { relay, behaviour: None, record, timer, sync_vote, ptc_vote }
        };
        let mut model = Self {
            nodes: (0..node_count).map(create_node).collect(),
            links: BTreeSet::new(),
            violations: BTreeSet::new(),
            drops_late_stripes: false,
            host_count: node_count.div_ceil(nodes_per_host),
            slot: 0,
            events: BTreeMap::new(),
            event_count: 0,
            envelope: Bytes::new(),
            bidder: None,
            earlier_envelopes: Vec::new(),
            imported_envelopes: HashSet::new(),
            aggregates: HashSet::new(),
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
        index % self.host_count == other % self.host_count
    }

    fn get_delay(&self, index: usize, other: usize) -> Duration {
        match self.is_colocated(index, other) {
            true => Duration::ZERO,
            false => get_link_delay(index % self.host_count, other % self.host_count),
        }
    }

    fn is_linked(&self, index: usize, other: usize) -> bool {
        self.links.contains(&(index, other)) || self.links.contains(&(other, index))
    }

    pub fn connect_nodes(&mut self, dialer: usize, listener: usize, is_reconnected: bool) {
        self.links.insert((dialer, listener));
        let round_trip = 2 * self.get_delay(dialer, listener);
        for (index, other, direction) in
            [(dialer, listener, Direction::Outbound), (listener, dialer, Direction::Inbound)]
        {
            self.nodes[index].relay.add_peer(get_peer_id(other), direction, round_trip);
            self.nodes[index].relay.set_reconnected(get_peer_id(other), is_reconnected);
            self.schedule_input(self.now, index, Input::Timer);
        }
    }

    pub fn disconnect_nodes(&mut self, first: usize, second: usize) {
        for (index, other) in [(first, second), (second, first)] {
            self.links.remove(&(index, other));
            self.nodes[index].relay.remove_peer(get_peer_id(other));
            self.schedule_input(self.now, index, Input::Timer);
        }
    }

    pub fn subscribe_subnet(&mut self, index: usize) {
        self.nodes[index].relay.subscribe_topic(Topic::SubnetVote(0));
        self.schedule_input(self.now, index, Input::Timer);
    }

    fn schedule_input(&mut self, time: Timestamp, index: usize, input: Input) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), (index, input));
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
        self.schedule_input(self.now, index, Input::Publish(Topic::Bid, bid));
        self.run_for(SLOT_DURATION * 2);
    }

    /// Runs one slot with `voter_count` messages of each kind. Returns the times of the block and of
    /// the reveal. The builder's node reveals as soon as it has the block.
    pub fn run_slot(&mut self, payload_bytes: usize, voter_count: usize) -> (Timestamp, Timestamp) {
        let start = self.now;
        self.nodes.iter_mut().for_each(|node| node.record = Record::default());
        self.aggregates.clear();
        self.slot += 1;
        let mut voters = BTreeSet::new();
        while voters.len() < voter_count {
            voters.insert(self.draw_honest_node());
        }
        for (rank, index) in voters.into_iter().enumerate() {
            let seats = (rank..512).step_by(voter_count);
            self.nodes[index].ptc_vote =
                Some(create_seat_vote(Topic::PtcVote, self.slot, seats.clone()));
            self.nodes[index].sync_vote = Some(create_seat_vote(Topic::SyncVote, self.slot, seats));
            if rank % 2 == 0 {
                let body = create_random_body(250, &mut self.random);
                self.aggregates.insert(body.clone());
                let time = start + SLOT_DURATION * (4 + rank as u32 % 3) / 12;
                self.schedule_input(time, index, Input::Publish(Topic::Aggregate, body));
            }
        }
        let proposer = self.draw_honest_node();
        let builder = self.bidder.unwrap_or_else(|| self.draw_honest_node());
        let block = create_random_body(4096, &mut self.random);
        self.schedule_input(start, proposer, Input::Publish(Topic::Block, block));
        while self.nodes[builder].record.block_at.is_none() && self.now < start + SLOT_DURATION / 2
        {
            self.run_for(Duration::from_millis(5));
        }
        let revealed_at = self.now;
        self.earlier_envelopes.push(self.envelope.clone());
        let builder_index = self.bidder.map_or(cassowary_types::constants::SELF_BUILD_INDEX, |_| 0);
        self.envelope = create_builder_envelope(builder_index, payload_bytes, &mut self.random);
        let input = Input::Publish(Topic::Payload, self.envelope.clone());
        self.schedule_input(revealed_at, builder, input);
        self.run_for(start + SLOT_DURATION - revealed_at);
        (start, revealed_at)
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) {
            self.now = entry.key().0;
            let (index, input) = entry.remove();
            self.run_node(index, input);
        }
        self.now = end;
    }

    fn run_node(&mut self, index: usize, input: Input) {
        let now = self.now;
        match input {
            Input::Frame(sender, frame) => {
                let is_remote = !self.is_colocated(index, sender);
                let node = &mut self.nodes[index];
                node.record.received_bytes += frame.len();
                node.record.received_packets += usize::from(is_remote);
                match Frame::decode(frame.clone()) {
                    Some(Frame::Routes(_)) => node.record.route_frame_count += 1,
                    Some(Frame::RequestShards { .. }) => node.record.shard_request_count += 1,
                    Some(Frame::LateStripes { .. }) if self.drops_late_stripes => return,
                    _ => {}
                }
                if node.relay.handle_frame(get_peer_id(sender), frame, now).is_err() {
                    self.violations.insert((index, sender));
                    self.disconnect_nodes(index, sender);
                }
            }
            Input::Publish(topic, body) => {
                self.nodes[index].relay.publish_message(topic, body.clone(), now);
                self.import_message(index, topic, &body);
            }
            Input::Timer => {}
        }
        self.nodes[index].relay.run_timers(now);
        while let Some(action) = self.nodes[index].relay.poll_action() {
            match action {
                RelayAction::Send { peer, frame, .. } => {
                    let (other, behaviour) = (get_index(peer), self.nodes[index].behaviour);
                    if let Some(frame) =
                        behaviour.map_or(Some(frame.clone()), |it| it.filter_frame(frame))
                    {
                        self.schedule_input(
                            now + self.get_delay(index, other),
                            other,
                            Input::Frame(index, frame),
                        );
                    }
                }
                RelayAction::Withdraw { .. } | RelayAction::DropShards { .. } => {}
                RelayAction::Deliver(event) => {
                    let NetworkEvent::Gossip { id, topic, body, .. } = event else {
                        unreachable!()
                    };
                    let verdict = self.import_message(index, topic, &body);
                    self.nodes[index].relay.apply_verdict(id, verdict, now);
                }
            }
        }
        let deadline = self.nodes[index].relay.get_next_deadline();
        if std::mem::replace(&mut self.nodes[index].timer, deadline) != deadline || deadline <= now
        {
            self.schedule_input(deadline.max(now), index, Input::Timer);
        }
    }

    fn import_message(&mut self, index: usize, topic: Topic, body: &Bytes) -> Verdict {
        let Node { record, sync_vote, ptc_vote, .. } = &mut self.nodes[index];
        // `imported_envelopes` covers payloads without retaining a copy for each node.
        if topic != Topic::Payload && !record.imported_messages.insert((topic, body.clone())) {
            record.duplicate_topics.push(topic);
        }
        record.aggregate_times.extend((topic == Topic::Aggregate).then_some(self.now));
        let mut own_vote = None;
        match topic {
            Topic::Block => {
                record.block_at = Some(self.now);
                own_vote = sync_vote.take().map(|body| Input::Publish(Topic::SyncVote, body));
            }
            Topic::Payload => {
                let mut envelopes = self.earlier_envelopes.iter().chain([&self.envelope]);
                let Some(ordinal) = envelopes.position(|envelope| envelope == body) else {
                    panic!("node {index} assembled other bytes")
                };
                let is_new = self.imported_envelopes.insert((index, ordinal));
                assert!(is_new, "node {index} received a payload twice");
                if *body == self.envelope {
                    record.payload_at = Some(self.now);
                    own_vote = ptc_vote.take().map(|body| Input::Publish(Topic::PtcVote, body));
                }
            }
            Topic::PtcVote | Topic::SyncVote => {
                record.seat_vote_count += 1;
                let (slot, seats) = verify_seat_vote(topic, body);
                let known_seats = if topic == Topic::PtcVote {
                    &mut record.ptc_seats
                } else {
                    &mut record.sync_seats
                };
                if slot != self.slot || seats.is_subset(known_seats) {
                    return Verdict::Ignore;
                }
                known_seats.insert_all(&seats);
                if record.ptc_seats.count_members() > 256 {
                    record.majority_at.get_or_insert(self.now);
                }
            }
            _ => record.aggregate_count += usize::from(self.aggregates.contains(body)),
        }
        own_vote.into_iter().for_each(|input| self.schedule_input(self.now, index, input));
        Verdict::Accept
    }

    pub fn iter_honest_records(&self) -> impl Iterator<Item = &Record> {
        let nodes = self.nodes.iter().filter(|node| node.behaviour.is_none());
        nodes.map(|node| &node.record)
    }
}
