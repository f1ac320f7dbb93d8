//! A seeded transport on virtual time in which every peer is connected to every honest node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use cassowary_history::messages::{HistoryQuery, HistoryRequest};
use cassowary_protocol::history::{CheckpointError, FetchTarget, Fetched, JobResult, Output};
use cassowary_state::Anchor;
use cassowary_storage::{HistoryOptions, StorageError};
use cassowary_testnet::hostile::history::{Behaviour, Forger, ForgerOptions, Reply};
use cassowary_types::p2p::{
    AdvertisedHistory, InboundId, NetworkCommand, NetworkEvent, Offense, OutboundRequest, PeerId,
    RequestError, RequestId, Service,
};
use cassowary_types::{Decode, Encode, Epoch, Root, Timestamp};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::fixture::{FIXTURE, HOLDER, KEY_SEED, LAST_EPOCH, Node, get_anchor};

const HONEST_DELAY_MS: std::ops::Range<u64> = 20..60;
/// Hostile peers are faster than honest ones.
const HOSTILE_DELAY: Duration = Duration::from_millis(2);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
const MAX_RUN_TIME: Duration = Duration::from_secs(300);
/// The peer that sends the requests of `Network::query`.
const CLIENT: PeerId = PeerId(Root::ZERO);

enum Event {
    Network(PeerId, NetworkEvent),
    JobDone(PeerId, JobResult),
    /// Ends a request, unless it has ended.
    Response(InboundId, Result<Bytes, RequestError>),
    NewIdentity(Box<Forger>),
}

#[derive(Default)]
pub struct Network {
    pub now: Timestamp,
    pub nodes: BTreeMap<PeerId, Node>,
    /// Hostile peers take a new identity after each ban.
    pub renews_identities: bool,
    /// The banned peers, which no honest peer may be among, and the reasons.
    pub bans: BTreeMap<PeerId, String>,
    /// Each node with a peer that it protects from eviction.
    pub protections: BTreeSet<(PeerId, PeerId)>,
    pub advertisements: BTreeMap<PeerId, AdvertisedHistory>,
    /// The nodes that refuse the queries that release 0.5.3 lacks.
    pub legacy_peers: BTreeSet<PeerId>,
    /// The queries that honest nodes have received.
    pub queries: Vec<HistoryQuery>,
    /// Replaces the limit of each request for blocks, so that a chunk takes several responses.
    pub max_blocks_bytes: Option<u32>,
    /// The results of the nodes' fetchers, which their reads therefore never get.
    pub fetched: Vec<(FetchTarget, Fetched)>,
    pub forged_response_count: usize,
    pub request_count: usize,
    pub checkpoints: BTreeMap<PeerId, Result<Anchor, CheckpointError>>,
    pub failures: BTreeMap<PeerId, StorageError>,
    forgers: BTreeMap<PeerId, Forger>,
    links: BTreeSet<(PeerId, PeerId)>,
    /// Requests in flight and their senders.
    requests: BTreeMap<InboundId, (PeerId, OutboundRequest)>,
    client_response: Option<Result<Bytes, RequestError>>,
    events: BTreeMap<(Timestamp, u64), Event>,
    next_id: u64,
    random: Option<Xoshiro256PlusPlus>,
}

impl Network {
    pub fn new(seed: u64) -> Self {
        Self { random: Some(SeedableRng::seed_from_u64(seed)), ..Self::default() }
    }

    fn get_random(&mut self) -> &mut Xoshiro256PlusPlus {
        self.random.as_mut().unwrap()
    }

    pub fn get_node(&mut self, peer: PeerId) -> &mut Node {
        self.nodes.get_mut(&peer).unwrap()
    }

    pub fn add_node(&mut self, node: Node) -> PeerId {
        let peer = PeerId(Root::new(self.get_random().random()));
        let others: Vec<_> = self.nodes.keys().chain(self.forgers.keys()).copied().collect();
        self.nodes.insert(peer, node);
        others.into_iter().for_each(|other| self.connect(peer, other));
        peer
    }

    pub fn add_holder(&mut self) -> PeerId {
        let node = HOLDER.restart(self.get_random().random());
        self.add_node(node)
    }

    pub fn add_empty_node(&mut self, options: HistoryOptions) -> PeerId {
        let seed = self.get_random().random();
        self.add_node(Node::open(Default::default(), Default::default(), options, seed))
    }

    /// Adds a node that has the anchor of `epoch` and no history.
    pub fn add_joiner(&mut self, epoch: Epoch) -> PeerId {
        let peer = self.add_empty_node(HistoryOptions::default());
        self.get_node(peer).initialize(get_anchor(epoch));
        peer
    }

    pub fn add_hostile(&mut self, behaviour: Behaviour, honest_response_count: usize) -> PeerId {
        let seed = self.get_random().random();
        let options = ForgerOptions { behaviour, honest_response_count, key_seed: KEY_SEED, seed };
        let (config, anchor) = (FIXTURE.config.clone(), get_anchor(LAST_EPOCH).clone());
        self.add_forger(Forger::new(config, HOLDER.reader.clone(), anchor, options))
    }

    fn add_forger(&mut self, forger: Forger) -> PeerId {
        let peer = PeerId(Root::new(self.get_random().random()));
        self.forgers.insert(peer, forger);
        for node in self.nodes.keys().copied().collect::<Vec<_>>() {
            self.connect(peer, node);
        }
        peer
    }

    pub fn remove_node(&mut self, peer: PeerId) -> Node {
        self.isolate(peer);
        self.nodes.remove(&peer).unwrap()
    }

    fn isolate(&mut self, peer: PeerId) {
        for (_, other) in self.links.clone().into_iter().filter(|(first, _)| *first == peer) {
            self.disconnect(peer, other);
        }
    }

    pub fn connect(&mut self, first: PeerId, second: PeerId) {
        for (node, peer) in [(first, second), (second, first)] {
            self.links.insert((node, peer));
            self.schedule(Duration::ZERO, Event::Network(node, NetworkEvent::PeerConnected(peer)));
        }
    }

    pub fn disconnect(&mut self, first: PeerId, second: PeerId) {
        for (node, peer) in [(first, second), (second, first)] {
            self.links.remove(&(node, peer));
            self.schedule(
                Duration::ZERO,
                Event::Network(node, NetworkEvent::PeerDisconnected(peer)),
            );
            let requests = self.requests.iter();
            let broken =
                requests.filter(|(_, (sender, request))| (*sender, request.peer) == (node, peer));
            for id in broken.map(|(id, _)| *id).collect::<Vec<_>>() {
                self.schedule(Duration::ZERO, Event::Response(id, Err(RequestError::Disconnected)));
            }
        }
    }

    fn schedule(&mut self, delay: Duration, event: Event) {
        self.next_id += 1;
        self.events.insert((self.now + delay, self.next_id), event);
    }

    fn draw_delay(&mut self) -> Duration {
        Duration::from_millis(self.get_random().random_range(HONEST_DELAY_MS))
    }

    pub fn run_until(&mut self, mut condition: impl FnMut(&Self) -> bool) {
        let end_time = self.now + MAX_RUN_TIME;
        while !condition(self) {
            assert!(self.step(end_time) || condition(self), "timeout at {:?}", self.now);
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while self.step(end_time) {}
        self.now = end_time;
    }

    /// Runs for 8 slots, in which `peer` may wake only to measure its disk, and once for the scrub.
    #[track_caller]
    pub fn assert_idle(&mut self, peer: PeerId) {
        let (end_time, mut deadlines) =
            (self.now + 8 * FIXTURE.config.get_slot_duration(), BTreeSet::new());
        while self.step(end_time) {
            deadlines.extend(self.nodes[&peer].service.get_deadline().filter(|it| *it <= self.now));
        }
        self.now = end_time;
        assert!(deadlines.len() <= 9, "{deadlines:?}");
    }

    pub fn run_until_complete(&mut self, peer: PeerId) {
        self.run_until(|network| {
            let progress = network.nodes[&peer].service.get_progress();
            progress.is_complete && progress.are_blocks_complete
        });
    }

    /// Sends one request to `peer` and returns its response.
    pub fn query(
        &mut self,
        peer: PeerId,
        service: Service,
        body: Vec<u8>,
    ) -> Result<Bytes, RequestError> {
        if self.links.insert((CLIENT, peer)) {
            self.schedule(
                Duration::ZERO,
                Event::Network(peer, NetworkEvent::PeerConnected(CLIENT)),
            );
        }
        let (id, body, timeout) = (RequestId(0), body.into(), Duration::from_secs(10));
        let max_response_bytes = usize::MAX;
        self.send_request(
            CLIENT,
            OutboundRequest { id, peer, service, body, max_response_bytes, timeout },
        );
        self.run_until(|network| network.client_response.is_some());
        self.client_response.take().unwrap()
    }

    /// Polls every node, then advances to the next event or deadline, if one is before `end_time`.
    fn step(&mut self, end_time: Timestamp) -> bool {
        let now = self.now;
        for peer in self.nodes.keys().copied().collect::<Vec<_>>() {
            for output in self.get_node(peer).service.poll_outputs(now) {
                self.handle_output(peer, output);
            }
        }
        let deadlines = self.nodes.values().filter_map(|node| node.service.get_deadline());
        let deadlines = deadlines.inspect(|deadline| assert!(*deadline > now, "busy loop"));
        let event_time = self.events.first_key_value().map(|((time, _), _)| *time);
        let Some(time) = deadlines.chain(event_time).min().filter(|time| *time <= end_time) else {
            return false;
        };
        self.now = time;
        if event_time == Some(time) {
            let (_, event) = self.events.pop_first().unwrap();
            self.handle_event(event);
        }
        true
    }

    fn handle_event(&mut self, event: Event) {
        let now = self.now;
        match event {
            Event::Network(peer, event) => {
                if let Some(node) = self.nodes.get_mut(&peer) {
                    node.service.handle_network_event(event, now);
                }
            }
            Event::JobDone(peer, result) => {
                let node = self.nodes.get_mut(&peer);
                if let Some(Err(error)) =
                    node.map(|node| node.service.handle_job_result(result, now))
                {
                    self.failures.insert(peer, error);
                }
                let node = self.nodes.get_mut(&peer);
                self.fetched
                    .extend(node.into_iter().flat_map(|it| it.service.fetcher.take_results()));
            }
            Event::Response(id, result) => {
                let Some((sender, request)) = self.requests.remove(&id) else { return };
                let is_oversized =
                    result.as_ref().is_ok_and(|body| body.len() > request.max_response_bytes);
                let result = if is_oversized { Err(RequestError::Malformed) } else { result };
                if sender == CLIENT {
                    return self.client_response = Some(result);
                }
                let event = NetworkEvent::Response { id: request.id, peer: request.peer, result };
                self.handle_event(Event::Network(sender, event));
            }
            Event::NewIdentity(forger) => _ = self.add_forger(*forger),
        }
    }

    fn handle_output(&mut self, node: PeerId, output: Output) {
        match output {
            Output::Job(job) => {
                let (result, delay) = (job.run(&self.nodes[&node].context), self.draw_delay() / 4);
                self.schedule(delay, Event::JobDone(node, result));
            }
            Output::Checkpoint(result) => _ = self.checkpoints.insert(node, result),
            Output::Command(NetworkCommand::Request(request)) => self.send_request(node, request),
            Output::Command(NetworkCommand::Respond { id, result }) => {
                let delay = self.draw_delay();
                if result.is_ok() {
                    self.schedule(
                        delay,
                        Event::Network(
                            node,
                            NetworkEvent::ResponseFinished { id, is_delivered: true },
                        ),
                    );
                }
                self.schedule(delay, Event::Response(id, result.map_err(RequestError::from)));
            }
            Output::Command(NetworkCommand::ReportPeer {
                peer,
                offense: Offense::InvalidData,
                reason,
            }) => {
                assert!(!self.nodes.contains_key(&peer), "an honest peer was banned: {reason}");
                self.bans.insert(peer, reason);
                self.disconnect(node, peer);
                if self.renews_identities
                    && let Some(forger) = self.forgers.remove(&peer)
                {
                    self.isolate(peer);
                    self.schedule(RECONNECT_DELAY, Event::NewIdentity(forger.into()));
                }
            }
            Output::Command(NetworkCommand::ProtectPeer { peer, is_protected }) => {
                self.protections.remove(&(node, peer));
                self.protections.extend(is_protected.then_some((node, peer)));
            }
            Output::Command(NetworkCommand::AdvertiseHistory(coverage)) => {
                self.advertisements.insert(node, coverage);
            }
            Output::Command(_) => {}
        }
    }

    fn send_request(&mut self, sender: PeerId, request: OutboundRequest) {
        self.next_id += 1;
        self.request_count += 1;
        let id = InboundId(self.next_id);
        self.requests.insert(id, (sender, request.clone()));
        let OutboundRequest { peer, service, body, timeout, .. } = request;
        if !self.links.contains(&(sender, peer)) {
            return self
                .schedule(Duration::ZERO, Event::Response(id, Err(RequestError::Disconnected)));
        }
        self.schedule(timeout, Event::Response(id, Err(RequestError::Timeout)));
        let Some(forger) = self.forgers.get_mut(&peer) else {
            let query = HistoryRequest::from_ssz_bytes(&body).ok().map(|request| request.query);
            let is_unknown = query.as_ref().is_some_and(HistoryQuery::is_refused_by_legacy_peers);
            if is_unknown && self.legacy_peers.contains(&peer) {
                let result = Err(RequestError::Unsupported);
                return self.schedule(
                    Duration::from_millis(HONEST_DELAY_MS.start),
                    Event::Response(id, result),
                );
            }
            let body = match (&query, self.max_blocks_bytes) {
                (Some(query @ HistoryQuery::Blocks(_)), Some(max_response_bytes)) => {
                    HistoryRequest { max_response_bytes, query: query.clone() }
                        .as_ssz_bytes()
                        .into()
                }
                _ => body,
            };
            self.queries.extend(query);
            let (event, delay) = (
                NetworkEvent::Request {
                    id,
                    peer: sender,
                    service,
                    body,
                    account: Default::default(),
                },
                self.draw_delay(),
            );
            return self.schedule(delay, Event::Network(peer, event));
        };
        let reply = forger.handle_request(sender, service, &body);
        self.forged_response_count += usize::from(matches!(reply, Reply::Forged(_)));
        let result = match reply {
            Reply::Correct(body) | Reply::Forged(body) => Ok(body),
            Reply::Refused(refusal) => Err(refusal.into()),
            Reply::Trickled(_) | Reply::Withheld => return,
        };
        self.schedule(HOSTILE_DELAY, Event::Response(id, result));
    }
}
