//! Virtual time, the event queue and the links between hosts.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_network::peers::{DialTarget, Hello, HelloReply};
use cassowary_protocol::history::Job;
use cassowary_types::Timestamp;
use cassowary_types::p2p::{Refusal, Service, Topic};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::report::Counters;
use super::scenario::{Fault, HostIndex, HostSet, LinkQuality};

pub type Random = Xoshiro256PlusPlus;

const BASE_LATENCY_RANGE_MS: std::ops::Range<u64> = 5..120;

/// One publication. It stands for gossipsub's message id, and its seen cache at every host.
#[derive(Debug)]
pub struct GossipMessage {
    pub topic: Topic,
    pub body: Bytes,
    pub receivers: Cell<HostSet>,
}

impl GossipMessage {
    pub fn new(topic: Topic, body: Bytes) -> Rc<Self> {
        Rc::new(Self { topic, body, receivers: Cell::default() })
    }

    /// Returns whether `host` has not received the message before.
    pub fn mark_received(&self, host: HostIndex) -> bool {
        !self.receivers.replace(self.receivers.get().with_host(host)).contains(host)
    }
}

#[derive(Debug)]
pub enum Packet {
    Gossip { message: Rc<GossipMessage>, is_duplicate: bool },
    Request { stream_id: u64, service: Service, body: Bytes },
    Response { stream_id: u64, result: Result<Bytes, Refusal> },
    Exchange(Box<Hello>),
    ExchangeReply(Box<HelloReply>),
    Close,
}

/// What a process wakes up for. A paused process gets it when it resumes.
pub enum Input {
    Packet {
        sender: HostIndex,
        connection_id: u64,
        packet: Packet,
    },
    Tick,
    Wake,
    DialFailure(DialTarget),
    Job(Job),
    /// A builder's API call. Without `is_forwarded`, gossip loses the message at once.
    Submit {
        topic: Topic,
        body: Bytes,
        is_forwarded: bool,
    },
}

pub enum Event {
    /// With a `process_id`, no later process of the host gets it.
    Input {
        host: HostIndex,
        process_id: Option<u64>,
        input: Input,
    },
    Handshake {
        host: HostIndex,
        process_id: u64,
        target: DialTarget,
    },
    Fault(Fault),
    /// Each 24th of a slot, for the builder, the adversary and the checker.
    SlotTick,
}

pub struct Network {
    pub now: Timestamp,
    pub random: Random,
    pub counters: Counters,
    pub quality: LinkQuality,
    /// By sender: the hosts that its packets do not reach.
    pub unreachable_hosts: Vec<HostSet>,
    latencies: Vec<Vec<Duration>>,
    events: BTreeMap<(Timestamp, u64), Event>,
    next_id: u64,
}

impl Network {
    pub fn new(seed: u64, host_count: usize, now: Timestamp) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let mut draw_latency =
            |_| Duration::from_millis(random.random_range(BASE_LATENCY_RANGE_MS));
        Self {
            latencies: (0..host_count)
                .map(|_| (0..host_count).map(&mut draw_latency).collect())
                .collect(),
            now,
            random,
            counters: Counters::default(),
            quality: LinkQuality::default(),
            unreachable_hosts: vec![HostSet::default(); host_count],
            events: BTreeMap::new(),
            next_id: 0,
        }
    }

    /// Returns a number that no other call returns.
    pub fn create_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    pub fn draw_delay(&mut self, max_delay: Duration) -> Duration {
        Duration::from_micros(self.random.random_range(0..=max_delay.as_micros() as u64))
    }

    pub fn draw_percent(&mut self, percent: u32) -> bool {
        percent > 0 && self.random.random_ratio(percent, 100)
    }

    pub fn schedule_event(&mut self, delay: Duration, event: Event) {
        let key = (self.now + delay, self.create_id());
        self.events.insert(key, event);
    }

    /// Advances the time to the next event.
    pub fn pop_event(&mut self) -> Option<Event> {
        let ((time, _), event) = self.events.pop_first()?;
        self.now = time;
        Some(event)
    }

    pub fn is_reachable(&self, sender: HostIndex, receiver: HostIndex) -> bool {
        !self.unreachable_hosts[sender].contains(receiver)
    }

    /// Returns `hosts` and all that they reach, also through other hosts.
    pub fn find_reachable_hosts(&self, mut hosts: HostSet) -> HostSet {
        loop {
            let is_reached = |host: &HostIndex| {
                hosts.iter_hosts().any(|sender| self.is_reachable(sender, *host))
            };
            let reached_hosts = (0..self.unreachable_hosts.len()).filter(is_reached).collect();
            if std::mem::replace(&mut hosts, reached_hosts) == reached_hosts {
                return hosts;
            }
        }
    }

    pub fn get_latency(&self, sender: HostIndex, receiver: HostIndex) -> Duration {
        self.latencies[sender][receiver]
    }

    /// Delivers `packet` after exactly `delay`, unless a partition is in the way.
    pub fn send_after(
        &mut self,
        delay: Duration,
        (sender, host, connection_id): Route,
        packet: Packet,
    ) {
        if !self.is_reachable(sender, host) {
            return self.counters.increment("partitioned_packets");
        }
        let input = Input::Packet { sender, connection_id, packet };
        self.schedule_event(delay, Event::Input { host, process_id: None, input });
    }

    /// Sends `packet` over a link of the current quality.
    pub fn send_packet(&mut self, route: Route, packet: Packet) {
        let LinkQuality { max_jitter, loss_percent, duplicate_percent, .. } = self.quality;
        let mut delay = self.get_latency(route.0, route.1);
        if let Packet::Gossip { message, .. } = &packet {
            if self.draw_percent(duplicate_percent) {
                self.counters.increment("duplicated_packets");
                let duplicate = Packet::Gossip { message: message.clone(), is_duplicate: true };
                let extra_delay = self.draw_delay(2 * max_jitter);
                self.send_after(delay + extra_delay, route, duplicate);
            }
            if self.draw_percent(loss_percent) {
                return self.counters.increment("lost_gossip_packets");
            }
        } else if matches!(packet, Packet::Request { .. } | Packet::Response { .. })
            // TCP retransmits, so a stream fails less often than gossip drops a message.
            && self.draw_percent(loss_percent / 8)
        {
            return self.counters.increment("lost_stream_packets");
        }
        if !max_jitter.is_zero() {
            self.counters.increment("reordered_packets");
            delay += self.draw_delay(max_jitter);
        }
        self.send_after(delay, route, packet);
    }
}

/// The sender, the receiver and the id of their connection.
pub type Route = (HostIndex, HostIndex, u64);
