//! Downloads and upload queues on a network with bandwidth limits. Items have a size and no bytes.
//!
//! Time advances in ticks. In each, a transfer gets an equal share of its sender's upload or of its
//! receiver's download, whichever is less, and one more pass hands out what that leaves unused.

use std::collections::BTreeMap;
use std::time::Duration;

use cassowary_history::backfill::limits::{
    MAX_REQUESTS, MAX_UPLOAD_BYTES, REQUEST_TIMEOUT, RESERVED_POOL,
};
use cassowary_history::backfill::{
    Action, Announcer, DownloadOptions, DownloadOrder, Inventory, Item, ItemDownload, ItemKind,
    PeerInventory, UploadClass, UploadQueue, UploadRequest,
};
use cassowary_history::download::{Failure, Urgency};
use cassowary_types::p2p::{InboundId, LinkLoad, PeerId, RequestId};
use cassowary_types::{Root, Timestamp};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

const TICK: Duration = Duration::from_millis(10);
const TICKS_PER_LINK_LOAD: u128 = 10;
const CHUNK_BYTES: usize = 400_000;
const MBIT_S: f64 = 1e6 / 8.0;
const JOINER_DOWNLOAD: f64 = 200.0 * MBIT_S;
const JOINER_UPLOAD: f64 = 100.0 * MBIT_S;
const HOSTILE_UPLOAD: f64 = 1000.0 * MBIT_S;
/// From a response's arrival until it is verified and durable.
const STORE_TIME: Duration = Duration::from_millis(60);
const INITIAL_PEER_COUNT: usize = 8;
const MAX_PEER_COUNT: usize = 48;
const HOSTILE_RECONNECT_TIME: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub order: DownloadOrder,
    pub chunk_count: u64,
    pub joiner_count: usize,
    pub holder_count: usize,
    pub holder_mbit_s: f64,
    /// Connected to every joiner. Two of three forge and reconnect under a new identity after each
    /// ban; the third never answers.
    pub hostile_count: usize,
    pub arrival_window: Duration,
    pub do_joiners_serve: bool,
}

#[derive(Debug)]
pub struct Report {
    pub bound_s: f64,
    /// Each joiner's time from its arrival to its completion, ascending.
    pub times_s: Vec<f64>,
    /// The bytes that the joiners received, per needed byte: the mean and the highest.
    pub byte_ratios: (f64, f64),
    /// Uploads of the holders until joiners had every chunk between them, per chunk.
    pub holder_upload_ratio: f64,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Holder,
    Joiner,
    Forging,
    Silent,
}

#[derive(Clone, Copy)]
struct Request {
    id: InboundId,
    client: usize,
    server: PeerId,
    request_id: RequestId,
    item: Item,
}

enum Event {
    Connect(usize, PeerId),
    Poll(usize, PeerId),
    Availability(usize, PeerId, PeerInventory),
    Request(Request),
    Response(Request),
    Checked(Request),
    Failure(Request, Failure),
    Finished(Request),
    Cancel(usize, RequestId),
}

struct Node {
    role: Role,
    upload_rate: f64,
    arrival_time: Timestamp,
    completion_time: Option<Timestamp>,
    held: Inventory,
    download: ItemDownload,
    uploads: UploadQueue<Request>,
    announcer: Announcer,
    peers: Vec<usize>,
    received_bytes: usize,
    has_input: bool,
}

struct Swarm {
    scenario: Scenario,
    now: Timestamp,
    nodes: Vec<Node>,
    events: BTreeMap<(Timestamp, u64), Event>,
    /// With the bytes that remain.
    transfers: Vec<(Request, f64)>,
    /// The identity that each unanswered availability request went to.
    polled_peers: BTreeMap<InboundId, PeerId>,
    next_id: u64,
    random: Xoshiro256PlusPlus,
    /// What any joiner holds.
    spread: Inventory,
    holder_upload_count: usize,
}

/// A peer id holds the node's index and a number that differs between its identities.
fn create_peer_id(index: usize, identity: u64) -> PeerId {
    PeerId(Root::right_padding_from([index as u64, identity].map(u64::to_le_bytes).as_flattened()))
}

fn get_index(peer: PeerId) -> usize {
    u16::from_le_bytes([peer.0[0], peer.0[1]]).into()
}

/// Three sites, with round trips of 20 ms within and 100 ms between them.
fn get_delay(first: usize, second: usize) -> Duration {
    Duration::from_millis(if first % 3 == second % 3 { 10 } else { 50 })
}

pub fn run_swarm(scenario: Scenario) -> Report {
    let mut swarm = Swarm::new(scenario);
    let history_bytes = (scenario.chunk_count as usize * CHUNK_BYTES) as f64;
    let holder_upload = scenario.holder_count as f64 * scenario.holder_mbit_s * MBIT_S;
    let joiner_count = scenario.joiner_count as f64;
    let bound_s = (history_bytes / JOINER_DOWNLOAD.min(holder_upload))
        .max(joiner_count * history_bytes / (holder_upload + joiner_count * JOINER_UPLOAD));
    while swarm.iter_joiners().any(|node| node.completion_time.is_none()) {
        assert!(swarm.now.as_secs_f64() < 100.0 * bound_s, "the swarm does not complete");
        swarm.run_tick();
    }
    let get_time = |node: &Node| (node.completion_time.unwrap() - node.arrival_time).as_secs_f64();
    let mut times_s: Vec<_> = swarm.iter_joiners().map(get_time).collect();
    times_s.sort_by(f64::total_cmp);
    let ratios = || swarm.iter_joiners().map(|node| node.received_bytes as f64 / history_bytes);
    Report {
        bound_s,
        times_s,
        byte_ratios: (ratios().sum::<f64>() / joiner_count, ratios().fold(0.0, f64::max)),
        holder_upload_ratio: swarm.holder_upload_count as f64 / scenario.chunk_count as f64,
    }
}

impl Swarm {
    fn new(scenario: Scenario) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(scenario.seed);
        let mut everything = Inventory::default();
        everything[ItemKind::Records] = (0..scenario.chunk_count).collect();
        let hostile_roles = [Role::Forging, Role::Forging, Role::Silent].into_iter().cycle();
        let roles = std::iter::repeat_n(Role::Holder, scenario.holder_count)
            .chain(std::iter::repeat_n(Role::Joiner, scenario.joiner_count))
            .chain(hostile_roles.take(scenario.hostile_count));
        let create_node = |role| {
            let options = DownloadOptions {
                order: scenario.order,
                seed: random.random(),
                download_mbit_s: None,
            };
            let mut node = Node {
                role,
                upload_rate: match role {
                    Role::Holder => scenario.holder_mbit_s * MBIT_S,
                    Role::Joiner => JOINER_UPLOAD,
                    Role::Forging | Role::Silent => HOSTILE_UPLOAD,
                },
                arrival_time: Timestamp::ZERO,
                completion_time: None,
                held: everything.clone(),
                download: ItemDownload::new(options, Urgency::Bulk, RequestId(0)),
                uploads: UploadQueue::default(),
                announcer: Announcer::default(),
                peers: Vec::new(),
                received_bytes: 0,
                has_input: true,
            };
            if role == Role::Joiner {
                node.arrival_time = scenario.arrival_window.mul_f64(random.random());
                node.download.set_missing(
                    std::mem::take(&mut node.held),
                    &Inventory::default(),
                    Timestamp::ZERO,
                );
            }
            node
        };
        let nodes = roles.map(create_node).collect();
        let (now, events, transfers, next_id, spread, holder_upload_count) = Default::default();
        Self {
            scenario,
            now,
            nodes,
            events,
            transfers,
            polled_peers: BTreeMap::new(),
            next_id,
            random,
            spread,
            holder_upload_count,
        }
    }

    fn iter_joiners(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.role == Role::Joiner)
    }

    fn schedule(&mut self, delay: Duration, event: Event) {
        self.next_id += 1;
        self.events.insert((self.now + delay, self.next_id), event);
    }

    fn run_tick(&mut self) {
        self.now += TICK;
        let now = self.now;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= now) {
            let event = entry.remove();
            self.handle_event(event);
        }
        for index in 0..self.nodes.len() {
            let node = &mut self.nodes[index];
            let deadlines = [
                node.download.get_deadline(),
                node.uploads.get_deadline(),
                node.announcer.get_deadline(),
            ];
            let is_due = deadlines.into_iter().flatten().any(|time| time <= now);
            if node.arrival_time <= now && (std::mem::take(&mut node.has_input) || is_due) {
                self.poll_node(index);
            }
        }
        self.advance_transfers();
        if (now.as_millis() / TICK.as_millis()).is_multiple_of(TICKS_PER_LINK_LOAD) {
            self.report_link_loads();
        }
    }

    /// The model's links have no queues.
    fn report_link_loads(&mut self) {
        let (mut queued_bytes, now) = (vec![0; self.nodes.len()], self.now);
        for (request, remaining) in &self.transfers {
            queued_bytes[get_index(request.server)] += *remaining as usize;
            let tracker = &mut self.nodes[request.client].download.tracker;
            tracker.handle_progress(request.request_id, CHUNK_BYTES - *remaining as usize, now);
        }
        for (index, queued_upload_bytes) in queued_bytes.into_iter().enumerate() {
            let node = self.get_node_for_input(index);
            let (upload_rate, queueing_delay) = (Some(node.upload_rate), Some(Duration::ZERO));
            let load = LinkLoad {
                upload_rate,
                queued_upload_bytes,
                queueing_delay,
                ..LinkLoad::default()
            };
            node.uploads.handle_link_load(load);
            node.download.tracker.handle_link_load(load, now);
        }
    }

    /// Connects to random honest nodes that have arrived and have room.
    fn find_peers(&mut self, index: usize, peer_count: usize) {
        let server_count =
            if self.scenario.do_joiners_serve { self.scenario.joiner_count } else { 0 };
        let mut candidates: Vec<_> = (0..self.scenario.holder_count + server_count)
            .filter(|other| *other != index && !self.nodes[index].peers.contains(other))
            .filter(|other| self.nodes[*other].arrival_time <= self.now)
            .filter(|other| server_count == 0 || self.nodes[*other].peers.len() < MAX_PEER_COUNT)
            .collect();
        let room = MAX_PEER_COUNT.saturating_sub(self.nodes[index].peers.len());
        for _ in 0..peer_count.min(candidates.len()).min(room) {
            let other = candidates.swap_remove(self.random.random_range(0..candidates.len()));
            for (first, second) in [(index, other), (other, index)] {
                self.nodes[first].peers.push(second);
                self.schedule(
                    get_delay(index, other) * 6,
                    Event::Connect(first, create_peer_id(second, 0)),
                );
            }
        }
    }

    fn poll_node(&mut self, index: usize) {
        let now = self.now;
        for action in self.nodes[index].download.poll_actions(now) {
            match action {
                Action::Poll { peer } => {
                    self.schedule(get_delay(index, get_index(peer)), Event::Poll(index, peer));
                }
                Action::Request { id: request_id, peer: server, piece, .. } => {
                    let request = Request {
                        id: InboundId(self.next_id),
                        client: index,
                        server,
                        request_id,
                        item: piece.item,
                    };
                    match self.nodes[get_index(server)].role {
                        Role::Silent => self.schedule(
                            REQUEST_TIMEOUT,
                            Event::Failure(request, Failure::NoResponse),
                        ),
                        _ => self
                            .schedule(get_delay(index, get_index(server)), Event::Request(request)),
                    }
                }
                Action::Cancel(id) => self.schedule(Duration::ZERO, Event::Cancel(index, id)),
                Action::FindPeers if self.nodes[index].arrival_time + TICK > now => {
                    self.find_peers(index, INITIAL_PEER_COUNT);
                    for hostile in self.nodes.len() - self.scenario.hostile_count..self.nodes.len()
                    {
                        self.schedule(TICK, Event::Connect(index, create_peer_id(hostile, 0)));
                    }
                }
                Action::FindPeers => self.find_peers(index, 2),
                Action::Protect { .. }
                | Action::ReportSource { .. }
                | Action::ReportBrokenClaim { .. } => {}
            }
        }
        let node = &mut self.nodes[index];
        while let Some((id, request)) = node.uploads.pop(now) {
            node.uploads.start_sending(id, CHUNK_BYTES);
            if node.download.get_missing().is_empty() {
                node.announcer.record_upload(request.item, now);
            }
            self.transfers.push((request, CHUNK_BYTES as f64));
        }
        let (request_count, reserved_bytes) = node.download.tracker.get_load();
        assert!(
            request_count <= MAX_REQUESTS + MAX_REQUESTS / 4
                && reserved_bytes <= RESERVED_POOL.max_bytes
        );
        assert!(node.uploads.get_load().1 <= MAX_UPLOAD_BYTES);
        for (_, request) in node.uploads.take_refused(now) {
            self.schedule(get_delay(index, request.client), Event::Failure(request, Failure::Busy));
        }
        let node = &mut self.nodes[index];
        let (requests, recent_uploads) = node.announcer.take_due_requests(now);
        let claims = PeerInventory {
            items: node.held.clone(),
            recent_uploads: recent_uploads.clone(),
            is_downloading: node.role != Role::Holder && node.completion_time.is_none(),
            is_legacy: false,
        };
        for (client, id) in requests {
            let (client, server) = (get_index(client), self.polled_peers.remove(&id).unwrap());
            self.schedule(
                get_delay(index, client),
                Event::Availability(client, server, claims.clone()),
            );
        }
    }

    fn get_node_for_input(&mut self, index: usize) -> &mut Node {
        self.nodes[index].has_input = true;
        &mut self.nodes[index]
    }

    fn handle_event(&mut self, event: Event) {
        let now = self.now;
        match event {
            Event::Connect(index, peer) => {
                self.get_node_for_input(index).download.add_peer(peer, now)
            }
            Event::Poll(index, peer) => {
                self.next_id += 1;
                let id = InboundId(self.next_id);
                self.polled_peers.insert(id, peer);
                let server = self.get_node_for_input(get_index(peer));
                let is_honest = matches!(server.role, Role::Holder | Role::Joiner);
                server.announcer.push(id, create_peer_id(index, 0), is_honest, now);
            }
            Event::Availability(index, peer, claims) => {
                let download = &mut self.get_node_for_input(index).download;
                download.handle_announcement(peer, claims, now);
            }
            Event::Request(request) => {
                let (server, client) =
                    (get_index(request.server), create_peer_id(request.client, 0));
                let Node { uploads, .. } = self.get_node_for_input(server);
                let (id, class, account) = (request.id, UploadClass::Backfill, Default::default());
                let upload = UploadRequest { id, peer: client, class, max_bytes: 1 << 20, account };
                uploads.push(upload, request, now);
            }
            Event::Response(request) => {
                let client = self.get_node_for_input(request.client);
                client.received_bytes += CHUNK_BYTES;
                client.download.tracker.handle_response(request.request_id, [CHUNK_BYTES; 2], now);
                self.schedule(STORE_TIME, Event::Checked(request));
            }
            Event::Checked(request) => self.check_response(request),
            Event::Failure(request, failure) => {
                self.get_node_for_input(request.client).download.handle_failure(
                    request.request_id,
                    failure,
                    now,
                );
            }
            Event::Cancel(client, id) => {
                let is_cancelled =
                    |(it, _): &mut (Request, f64)| (it.client, it.request_id) == (client, id);
                if let Some((request, remaining)) =
                    Vec::from_iter(self.transfers.extract_if(.., is_cancelled)).pop()
                {
                    self.nodes[client].received_bytes += CHUNK_BYTES - remaining as usize;
                    self.get_node_for_input(get_index(request.server))
                        .uploads
                        .finish(request.id, false, now);
                }
            }
            Event::Finished(request) => {
                self.get_node_for_input(get_index(request.server))
                    .uploads
                    .finish(request.id, true, now);
            }
        }
    }

    fn check_response(&mut self, request: Request) {
        let (now, server) = (self.now, get_index(request.server));
        let role = self.nodes[server].role;
        let client = self.get_node_for_input(request.client);
        if role == Role::Forging {
            client.download.handle_failure(request.request_id, Failure::Invalid, now);
            let event = Event::Connect(request.client, create_peer_id(server, self.next_id));
            return self.schedule(HOSTILE_RECONNECT_TIME, event);
        }
        client.download.handle_verified(request.request_id, true, now);
        client.held.insert(request.item);
        if client.download.get_missing().is_empty() {
            client.completion_time.get_or_insert(now);
        }
        if role == Role::Holder && self.spread.count_items() < self.scenario.chunk_count {
            self.holder_upload_count += 1;
            self.spread.insert(request.item);
        }
    }

    fn advance_transfers(&mut self) {
        let tick_s = TICK.as_secs_f64();
        let mut uploads: Vec<_> = self.nodes.iter().map(|node| node.upload_rate * tick_s).collect();
        let mut downloads = vec![JOINER_DOWNLOAD * tick_s; self.nodes.len()];
        for _ in 0..2 {
            let (mut sender_counts, mut receiver_counts) =
                (vec![0.0; uploads.len()], vec![0.0; uploads.len()]);
            let (free_uploads, free_downloads) = (uploads.clone(), downloads.clone());
            let is_active = |(request, remaining): &(Request, f64)| {
                remaining
                    .min(free_uploads[get_index(request.server)])
                    .min(free_downloads[request.client])
                    > 1.0
            };
            for (request, _) in self.transfers.iter().filter(|transfer| is_active(transfer)) {
                sender_counts[get_index(request.server)] += 1.0;
                receiver_counts[request.client] += 1.0;
            }
            for (request, remaining) in
                self.transfers.iter_mut().filter(|transfer| is_active(transfer))
            {
                let (sender, receiver) = (get_index(request.server), request.client);
                let share = (free_uploads[sender] / sender_counts[sender])
                    .min(free_downloads[receiver] / receiver_counts[receiver])
                    .min(*remaining);
                *remaining -= share;
                uploads[sender] -= share;
                downloads[receiver] -= share;
            }
        }
        let finished: Vec<_> =
            self.transfers.extract_if(.., |(_, remaining)| *remaining <= 1.0).collect();
        for (request, _) in finished {
            let delay = get_delay(request.client, get_index(request.server));
            self.schedule(delay, Event::Response(request));
            self.schedule(delay * 2, Event::Finished(request));
        }
    }
}

/// 1,080,000 slots.
pub const REFERENCE: Scenario = Scenario {
    seed: 1,
    order: DownloadOrder::RarestFirst,
    chunk_count: 4219,
    joiner_count: 300,
    holder_count: 4,
    holder_mbit_s: 50.0,
    hostile_count: 12,
    arrival_window: Duration::from_secs(60),
    do_joiners_serve: true,
};

pub fn get_p99_ratio(report: &Report) -> f64 {
    report.times_s[(report.times_s.len() * 99).div_ceil(100) - 1] / report.bound_s
}
