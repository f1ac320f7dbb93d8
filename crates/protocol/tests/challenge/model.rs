//! Relays on a random graph with delayed links. Honest nodes reboot in the first slot, and each later slot has a
//! block. Hostile nodes have no key.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

use bytes::Bytes;
use cassowary_protocol::readiness::challenge::{ChallengeMessage, ChallengeRelay, Receipt};
use cassowary_protocol::readiness::limits::*;
use cassowary_state::ChainBuilder;
use cassowary_types::hash::hash_pair;
use cassowary_types::p2p::{NetworkCommand, PeerId, RequestId};
use cassowary_types::share::truncate_to_digest;
use cassowary_types::{Decode, Encode, Root};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

pub const SLOT_DURATION: Duration = Duration::from_secs(12);
const SLOT_COUNT: u32 = 5;
const BLOCK_DELAY: Duration = Duration::from_millis(500);
const MAX_LINK_DELAY_MS: u64 = 150;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attack {
    /// Relays nothing.
    Silence,
    /// Sends new digests, and valid receipts of roots that nobody signs, as fast as its peers answer.
    Flood,
    /// Relays without delay, on paths so long that the next hop cannot extend them.
    Padding,
}

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub node_count: usize,
    /// Each node has about twice as many peers.
    pub dial_count: usize,
    pub hostile_percent: usize,
    /// Of the honest nodes. With under 100, one further node waits throughout.
    pub rebooted_percent: usize,
    pub attack: Attack,
}

#[derive(Debug)]
pub struct Report {
    /// From each honest node's start to its first proof, in increasing order. `Duration::MAX` stands for none.
    pub delays: Vec<Duration>,
    /// The most request bytes that an honest node has sent.
    pub max_sent_bytes: usize,
    /// The mean over the honest nodes and the slots.
    pub requests_per_slot: usize,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Tick,
    Request { sender: usize, id: RequestId, body: Bytes },
    Response { sender: usize, id: RequestId },
    Proposal,
    Block(Root),
}

struct Host {
    relay: ChallengeRelay,
    attack: Option<Attack>,
    start_time: Duration,
    tick_time: Duration,
    proof_time: Option<Duration>,
    sent_bytes: usize,
    request_count: usize,
    /// The real digest behind each padded one.
    padded_digests: BTreeMap<Root, Root>,
}

fn get_peer(index: usize) -> PeerId {
    PeerId(Root::right_padding_from(&index.to_le_bytes()))
}

fn get_index(peer: PeerId) -> usize {
    cassowary_types::get_root_prefix(peer.0) as usize
}

/// It leaves room for two honest hops.
const PADDING: [Root; MAX_RECEIPT_PATH_LENGTH - 12] = [Root::ZERO; _];

impl Host {
    fn pad_digest(&mut self, body: &[u8]) -> Bytes {
        let mut message = ChallengeMessage::from_ssz_bytes(body).unwrap();
        let padded = PADDING
            .iter()
            .fold(message.digest, |root, zero| truncate_to_digest(hash_pair(*zero, root)));
        self.padded_digests.insert(padded, std::mem::replace(&mut message.digest, padded));
        message.as_ssz_bytes().into()
    }

    fn pad_receipts(&self, body: &[u8]) -> Bytes {
        let mut message = ChallengeMessage::from_ssz_bytes(body).unwrap();
        for receipt in &mut message.receipts {
            receipt.digest = self.padded_digests[&receipt.digest];
            receipt.path.splice(..0, PADDING);
        }
        message.receipts.retain(|receipt| receipt.path.len() <= MAX_RECEIPT_PATH_LENGTH);
        message.as_ssz_bytes().into()
    }
}

/// Returns a message with receipts for the digest in `body`.
fn build_flood_message(body: &[u8], random: &mut Xoshiro256PlusPlus) -> Bytes {
    let digest = ChallengeMessage::from_ssz_bytes(body).unwrap().digest;
    let mut draw_root = || Root::new(random.random());
    let receipts =
        (0..MAX_RECEIPTS_PER_MESSAGE).map(|_| Receipt { digest, path: vec![draw_root()] });
    let receipts = receipts.collect();
    ChallengeMessage { digest: draw_root(), tick_count: u8::MAX, receipts }.as_ssz_bytes().into()
}

pub fn run_model(options: Options, seed: u64) -> Report {
    let Options { node_count, dial_count, hostile_percent, rebooted_percent, attack } = options;
    let (config, mut random) =
        (ChainBuilder::new(1, 64).get_config().clone(), Xoshiro256PlusPlus::seed_from_u64(seed));
    let honest_count = node_count - node_count * hostile_percent / 100;
    let rebooted_count = honest_count * rebooted_percent / 100;
    let is_running = |index| (rebooted_count..honest_count).contains(&index);
    let mut hosts = Vec::from_iter((0..node_count).map(|index| Host {
        relay: ChallengeRelay::new(&config, Root::new(random.random())),
        attack: (index >= honest_count).then_some(attack),
        start_time: SLOT_DURATION.mul_f64(random.random()) * u32::from(!is_running(index)),
        tick_time: Duration::MAX,
        proof_time: None,
        sent_bytes: 0,
        request_count: 0,
        padded_digests: BTreeMap::new(),
    }));
    let mut events = BinaryHeap::new();
    for index in 0..node_count {
        // The first peer is honest, since no protocol helps an eclipsed node.
        let peer_counts = [honest_count].into_iter().chain(vec![node_count; dial_count - 1]);
        let peers = BTreeSet::from_iter(peer_counts.map(|count| random.random_range(0..count)));
        for peer in peers.into_iter().filter(|peer| *peer != index) {
            hosts[index].relay.add_peer(get_peer(peer));
            hosts[peer].relay.add_peer(get_peer(index));
        }
        events.push(Reverse((hosts[index].start_time, index, Event::Tick)));
    }
    for slot in 1..SLOT_COUNT {
        let proposer = random.random_range(0..honest_count);
        events.push(Reverse((SLOT_DURATION * slot, proposer, Event::Proposal)));
    }
    let mut roots = Vec::new();
    while let Some(Reverse((now, index, event))) = events.pop()
        && now < SLOT_DURATION * SLOT_COUNT
    {
        let get_arrival_time = |other: usize| match index.max(other) < honest_count {
            true => now + Duration::from_millis(10 + (index * other) as u64 % MAX_LINK_DELAY_MS),
            false => now + Duration::from_millis(1),
        };
        let host = &mut hosts[index];
        match event {
            Event::Tick => {}
            Event::Request { sender, id, mut body } => {
                let time = get_arrival_time(sender);
                events.push(Reverse((time, sender, Event::Response { sender: index, id })));
                match host.attack {
                    Some(Attack::Flood) => events.extend((0..4).map(|_| {
                        let (id, body) = (RequestId(0), build_flood_message(&body, &mut random));
                        Reverse((time, sender, Event::Request { sender: index, id, body }))
                    })),
                    Some(Attack::Padding) => body = host.pad_receipts(&body),
                    _ => {}
                }
                if now >= host.start_time {
                    host.relay.handle_message(get_peer(sender), &body).unwrap();
                }
            }
            Event::Response { sender, id } => _ = host.relay.finish_request(id, get_peer(sender)),
            Event::Proposal => {
                let root = host.relay.get_digest();
                roots.push(root);
                let receivers = 0..node_count;
                events.extend(
                    receivers.map(|it| Reverse((now + BLOCK_DELAY, it, Event::Block(root)))),
                );
            }
            Event::Block(root) => host.relay.add_subject(root, root),
        }
        if now < host.start_time || matches!(host.attack, Some(Attack::Silence | Attack::Flood)) {
            continue;
        }
        let has_proof = roots.iter().any(|root| host.relay.find_nonce_time(*root, now).is_some());
        host.proof_time = host.proof_time.or(has_proof.then_some(now));
        if host.proof_time.is_none() && index < rebooted_count
            || is_running(index) && index == rebooted_count
        {
            host.relay.request_ticks();
        }
        let mut commands = Vec::new();
        host.relay.send_messages(now, &mut commands);
        for command in commands {
            let NetworkCommand::Request(request) = command else { unreachable!() };
            host.request_count += 1;
            host.sent_bytes += request.body.len();
            let body =
                if host.attack.is_some() { host.pad_digest(&request.body) } else { request.body };
            let (receiver, id) = (get_index(request.peer), request.id);
            let event = Event::Request { sender: index, id, body };
            events.push(Reverse((get_arrival_time(receiver), receiver, event)));
        }
        if let Some(time) = host.relay.get_next_tick_time().filter(|time| *time != host.tick_time) {
            host.tick_time = time;
            events.push(Reverse((time, index, Event::Tick)));
        }
    }
    let honest_hosts = &hosts[..honest_count];
    let get_delay = |host: &Host| host.proof_time.map_or(Duration::MAX, |it| it - host.start_time);
    let mut delays = Vec::from_iter(hosts[..rebooted_count].iter().map(get_delay));
    delays.sort();
    let request_count: usize = honest_hosts.iter().map(|it| it.request_count).sum();
    let requests_per_slot = request_count / honest_count / SLOT_COUNT as usize;
    Report {
        delays,
        requests_per_slot,
        max_sent_bytes: honest_hosts.iter().map(|it| it.sent_bytes).max().unwrap(),
    }
}
