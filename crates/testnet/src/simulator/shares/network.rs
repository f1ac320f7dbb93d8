//! The nodes of the model, their stake, and how they fetch their shares.

use std::time::Duration;

use cassowary_network::limits::{DEFAULT_TARGET_PEER_COUNT, MAX_PEER_COUNT_FACTOR};
use cassowary_protocol::history::{Holders, MIN_ANNOUNCED_COPIES, SearchPlanner};
use cassowary_storage::ShareReport;
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::p2p::AdvertisedHistory;
use cassowary_types::share::{Segment, Share, ShareRecord, encode_graffiti, is_segment_promised};
use cassowary_types::{Gwei, Root, Timestamp};
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::{ATTACKED_SEGMENT, Attack, Disturbance, ShareModelOptions};
use crate::simulator::peer_model::{Simulation, get_peer_id};

const TOTAL_STAKE: Gwei = 1 << 50;
const HOSTILE_STAKE_FRACTION: f64 = 0.3;
/// The node of rank `r` has stake in proportion to `r ^ -STAKE_EXPONENT`. Among 10,000 the largest has 4%.
const STAKE_EXPONENT: f64 = 0.8;
/// Every sixth node is behind a NAT, and advertises an address that no dial reaches.
const NAT_INTERVAL: usize = 6;
/// A node with over this fraction of the stake keeps every segment.
const LARGE_STAKE_DIVISOR: Gwei = 128;
const START_SECONDS: usize = 30;
const SETTLING_SLOTS: u32 = 2;
const FETCH_STEPS_PER_SECOND: usize = 4;
const SEGMENTS_PER_FETCH_STEP: usize = 4;
const FETCH_TIMEOUT: Duration = Duration::from_secs(3600);

pub(super) struct Node {
    pub record: ShareRecord,
    pub stake: Gwei,
    pub is_hostile: bool,
    /// By segment.
    pub stored: Vec<bool>,
    /// The fragments that it has of each stored segment.
    pub fragment_count: u32,
}

struct Fetch {
    index: usize,
    /// It leaves once the fetch has ended.
    predecessor: Option<usize>,
    report: ShareReport,
    planner: SearchPlanner,
    received_count: u64,
    start_time: Timestamp,
}

pub(super) struct ShareNetwork {
    pub options: ShareModelOptions,
    pub peers: Simulation,
    pub nodes: Vec<Node>,
    pub random: Xoshiro256PlusPlus,
}

/// Divides `fraction` of the stake among half of `node_count` nodes, in random order.
fn draw_stakes(node_count: usize, fraction: f64, random: &mut Xoshiro256PlusPlus) -> Vec<Gwei> {
    let weights =
        Vec::from_iter((1..=node_count / 2).map(|rank| (rank as f64).powf(-STAKE_EXPONENT)));
    let unit = TOTAL_STAKE as f64 * fraction / weights.iter().sum::<f64>();
    let mut stakes = Vec::from_iter(weights.iter().map(|weight| (weight * unit) as Gwei));
    stakes.resize(node_count, 0);
    stakes.shuffle(random);
    stakes
}

impl ShareNetwork {
    /// Returns a network whose nodes have their shares and their peers.
    pub fn start(options: ShareModelOptions) -> Self {
        let (node_count, target_count) =
            (options.nodes as usize, usize::from(DEFAULT_TARGET_PEER_COUNT));
        let mut peers =
            Simulation::new(node_count, target_count, MAX_PEER_COUNT_FACTOR * target_count);
        peers.firewalled_nodes = (NAT_INTERVAL - 2..node_count).step_by(NAT_INTERVAL).collect();
        let random = Xoshiro256PlusPlus::seed_from_u64(options.seed);
        let mut network = Self { options, peers, nodes: Vec::new(), random };
        let hostile_count = if options.attack == Attack::None { 0 } else { node_count / 3 };
        let hostile_fraction = if hostile_count > 0 { HOSTILE_STAKE_FRACTION } else { 0.0 };
        let mut honest_stakes =
            draw_stakes(node_count - hostile_count, 1.0 - hostile_fraction, &mut network.random);
        let mut hostile_stakes = draw_stakes(hostile_count, hostile_fraction, &mut network.random);
        for index in 0..node_count {
            let is_hostile = hostile_count > 0 && index % 3 == 2;
            let stakes = if is_hostile { &mut hostile_stakes } else { &mut honest_stakes };
            network.add_node(stakes.pop().unwrap_or(0), is_hostile);
            let Node { record, stored, stake, .. } = &mut network.nodes[index];
            record.is_full = !is_hostile
                && match options.disturbance {
                    Disturbance::FullDisks => *stake > 0,
                    Disturbance::FullLargestStakers => *stake > TOTAL_STAKE / LARGE_STAKE_DIVISOR,
                    _ => false,
                };
            record.end_segment = options.segments / if record.is_full { 2 } else { 1 };
            (0..)
                .zip(stored)
                .for_each(|(segment, it)| *it = !is_hostile && record.announces(segment));
            network.advertise_share(index);
        }
        network.keep_unreleased_segments();
        for second in 1..=START_SECONDS {
            network.peers.running_count = node_count * second / START_SECONDS;
            network.peers.run_for(Duration::from_secs(1));
        }
        network.peers.run_slots(SETTLING_SLOTS);
        network
    }

    /// A full node keeps each segment of its share that too little stake has promised, or too few others announce.
    /// Hostile proposers always promise.
    fn keep_unreleased_segments(&mut self) {
        let proposers =
            WeightedIndex::new(self.nodes.iter().map(|node| node.stake)).expect("a node has stake");
        for segment in 0..Segment::from(self.options.segments) {
            let graffiti = (0..SLOTS_PER_CHUNK).map(|_| {
                let record = self.nodes[self.random.sample(&proposers)].record;
                encode_graffiti(Root::ZERO, segment < record.end_segment.into())
            });
            let is_promised = is_segment_promised(graffiti);
            let announcers = self.nodes.iter().filter(|node| node.record.announces(segment));
            if !is_promised || announcers.take(MIN_ANNOUNCED_COPIES).count() < MIN_ANNOUNCED_COPIES
            {
                for node in self.nodes.iter_mut().filter(|node| node.record.is_full) {
                    node.stored[segment as usize] = node.record.contains(segment);
                }
            }
        }
    }

    fn add_node(&mut self, stake: Gwei, is_hostile: bool) {
        let record = ShareRecord { seed: self.random.random(), ..ShareRecord::default() };
        let stored = vec![false; self.options.segments as usize];
        self.nodes.push(Node { record, stake: 0, is_hostile, stored, fragment_count: 1 });
        let index = self.nodes.len() - 1;
        self.add_stake(index, stake);
        let record = &mut self.nodes[index].record;
        match self.options.attack {
            Attack::AllSegments if is_hostile => record.share = Share::ALL,
            Attack::OneSegment if is_hostile => {
                record.share = Share::MIN_DEFAULT;
                while !record.contains(ATTACKED_SEGMENT) {
                    record.seed = self.random.random();
                }
            }
            _ => {}
        }
    }

    /// With fragments, a node stores the same bytes as with copies, as small parts of more segments.
    pub fn add_stake(&mut self, index: usize, stake: Gwei) {
        let (node, options) = (&mut self.nodes[index], self.options);
        node.stake += stake;
        let fraction = Share::from_stake(node.stake, TOTAL_STAKE).get_fraction();
        let fragment_count =
            fraction * f64::from(options.fragments) / f64::from(options.storage_divisor);
        node.record.share = fragment_count.min(1.0).to_string().parse().expect("it is from 0 to 1");
        node.fragment_count = fragment_count.max(1.0) as u32;
    }

    fn advertise_share(&mut self, index: usize) {
        self.peers.nodes[index].advertise_history(AdvertisedHistory::Complete);
        self.peers.nodes[index].advertise_share(self.nodes[index].record);
    }

    /// Starts an empty node with the stake, the link and the region of the node `index`, and returns its index.
    pub fn add_successor(&mut self, index: usize) -> usize {
        self.add_node(self.nodes[index].stake, false);
        self.peers.add_node_like(index)
    }

    /// A boot node stays reachable, and only loses its history.
    pub fn stop_node(&mut self, index: usize) {
        self.nodes[index].stored.fill(false);
        self.nodes[index].record = ShareRecord::default();
        match Simulation::is_boot_node(index) {
            true => self.peers.nodes[index]
                .advertise_share(ShareRecord { seed: 1, ..Default::default() }),
            false => self.peers.stop_node(index),
        }
    }

    pub fn iter_honest_indices(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len())
            .filter(|index| !self.nodes[*index].is_hostile && self.peers.is_running(*index))
    }

    /// Returns, for each segment, the whole copies that the nodes at `indices` have together.
    pub fn count_copies(&self, indices: &[usize]) -> Vec<f64> {
        let mut counts = vec![0; self.options.segments as usize];
        for node in indices.iter().map(|index| &self.nodes[*index]) {
            counts
                .iter_mut()
                .zip(&node.stored)
                .for_each(|(count, it)| *count += u32::from(*it) * node.fragment_count);
        }
        counts
            .into_iter()
            .map(|count| f64::from(count) / f64::from(self.options.fragments))
            .collect()
    }

    /// Returns what the history service of the node `index` knows of its peers.
    pub fn collect_holders(&self, index: usize) -> Holders {
        let mut holders = Holders::default();
        for peer in self.peers.list_peers(index).map(get_peer_id) {
            if let Some(record) = self.peers.nodes[index].get_connected_record(peer) {
                holders.set_record(peer, record.share, record.get_address().is_some());
            }
        }
        holders
    }

    pub fn record_request(&mut self, client: usize, server: usize) {
        for (index, other) in [(client, server), (server, client)] {
            self.peers.nodes[index].record_transfer_activity(get_peer_id(other), self.peers.now);
        }
    }

    /// Passes each of `indices` to `prepare`, which returns a node that has to fetch its share and one that then leaves.
    /// Returns the seconds of each fetch.
    pub fn fetch_shares(
        &mut self,
        mut indices: Vec<usize>,
        parallel_count: usize,
        mut prepare: impl FnMut(&mut Self, usize) -> (usize, Option<usize>),
    ) -> Vec<f64> {
        let (mut fetches, mut times) = (Vec::new(), Vec::new());
        indices.shuffle(&mut self.random);
        while !indices.is_empty() || !fetches.is_empty() {
            while fetches.len() < parallel_count
                && let Some(index) = indices.pop()
            {
                let (index, predecessor) = prepare(self, index);
                fetches.push(self.start_fetch(index, predecessor));
            }
            for step in 0..FETCH_STEPS_PER_SECOND {
                self.peers.run_tick_part(step, FETCH_STEPS_PER_SECOND);
                fetches.iter_mut().for_each(|fetch| self.advance_fetch(fetch));
            }
            let now = self.peers.now;
            let has_ended = |it: &mut Fetch| {
                it.report.missing_segments.is_empty() || now > it.start_time + FETCH_TIMEOUT
            };
            for Fetch { index, predecessor, report, start_time, .. } in
                fetches.extract_if(.., has_ended)
            {
                let is_complete = report.missing_segments.is_empty();
                times.push(if is_complete {
                    (now - start_time).as_secs_f64()
                } else {
                    f64::INFINITY
                });
                self.nodes[index].record.end_segment = self.options.segments;
                self.advertise_share(index);
                predecessor.into_iter().for_each(|index| self.stop_node(index));
            }
        }
        times
    }

    fn start_fetch(&mut self, index: usize, predecessor: Option<usize>) -> Fetch {
        let Node { record, stored, .. } = &mut self.nodes[index];
        let is_missing =
            |segment: &Segment| record.contains(*segment) && !stored[*segment as usize];
        let missing_segments = Vec::from_iter((0..self.options.segments.into()).filter(is_missing));
        record.end_segment = 0;
        let report = ShareReport {
            record: *record,
            are_records_complete: true,
            old_missing_segments: missing_segments.clone(),
            missing_segments,
            ..Default::default()
        };
        self.advertise_share(index);
        Fetch {
            index,
            predecessor,
            report,
            planner: SearchPlanner::default(),
            received_count: 0,
            start_time: self.peers.now,
        }
    }

    fn advance_fetch(&mut self, fetch: &mut Fetch) {
        let (index, now) = (fetch.index, self.peers.now);
        let servers = Vec::from_iter(self.peers.list_peers(index));
        let find_server = |segment: &Segment| {
            Some((*segment, *servers.iter().find(|it| self.nodes[**it].stored[*segment as usize])?))
        };
        let deliveries = Vec::from_iter(
            fetch
                .report
                .missing_segments
                .iter()
                .filter_map(find_server)
                .take(SEGMENTS_PER_FETCH_STEP),
        );
        for (segment, server) in deliveries {
            self.nodes[index].stored[segment as usize] = true;
            fetch.report.missing_segments.retain(|other| *other != segment);
            fetch.report.old_missing_segments.retain(|other| *other != segment);
            fetch.received_count += 1;
            self.peers.nodes[index].record_history_source(get_peer_id(server));
            self.record_request(index, server);
        }
        for segment in fetch.planner.select_segments(
            &fetch.report,
            &self.collect_holders(index),
            fetch.received_count,
            now,
        ) {
            self.peers.find_holders(index, segment);
        }
    }
}
