//! Virtual time, the event queue and the links between hosts.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use cassowary_links::{AccessLink, Delivery, Topology, VirtualLinks};
use cassowary_protocol::history::Job;
use cassowary_protocol::signer::SignerEvent;
use cassowary_storage::DiskJob;
use cassowary_types::Timestamp;
use cassowary_types::p2p::{PeerId, Topic};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::keyless_attacker::Replay;
use super::publisher::PublisherInput;
use super::report::Counters;
use super::scenario::{Fault, HostIndex, HostSet, LinkQuality, Role};
use super::signer::SignerInput;

pub type Random = Xoshiro256PlusPlus;

const ACCESS_LINKS: [AccessLink; 3] =
    [AccessLink::DATA_CENTRE, AccessLink::HOME, AccessLink::SLOW_HOME];

/// What a process wakes up for. A paused process gets it when it resumes.
pub enum Input {
    Datagram {
        sender: HostIndex,
        bytes: BytesMut,
    },
    /// The network core's deadline.
    CoreTimer,
    /// The deadline of the node or its history service, or their events.
    Wake,
    Job(Job),
    /// The end of an fsync. A crash before it leaves the data unsynced.
    DiskJob(DiskJob),
    Signer(SignerEvent),
    /// A builder's API call. Without `is_forwarded`, the node does not publish the message.
    Submit {
        topic: Topic,
        body: Bytes,
        is_forwarded: bool,
    },
    /// A message that was held back. With a `receiver`, it goes to that peer only.
    Publish {
        receiver: Option<HostIndex>,
        topic: Topic,
        body: Bytes,
    },
}

pub enum Event {
    /// With a `process_id`, no later process of the host gets it.
    Input {
        host: HostIndex,
        process_id: Option<u64>,
        input: Input,
    },
    Publisher {
        index: usize,
        process_id: u64,
        input: Box<PublisherInput>,
    },
    Signer(SignerInput),
    Fault(Fault),
    /// Each 24th of a slot, for the builder, the adversary and the checker.
    SlotTick,
}

pub struct Network {
    pub now: Timestamp,
    pub random: Random,
    pub counters: Counters,
    pub quality: LinkQuality,
    pub replay: Option<Replay>,
    /// By sender: the hosts that its datagrams do not reach.
    pub unreachable_hosts: Vec<HostSet>,
    /// Every identity that a host has had.
    pub hosts_by_peer: BTreeMap<PeerId, HostIndex>,
    /// A checksum of every sent datagram and its time.
    pub trace: crc32fast::Hasher,
    pub links: VirtualLinks<BytesMut>,
    /// Its datagrams take no time.
    byzantine_host: Option<HostIndex>,
    events: BTreeMap<(Timestamp, u64), Box<Event>>,
    next_id: u64,
}

fn create_arrival(Delivery { source, destination, datagram }: Delivery<BytesMut>) -> Event {
    let input = Input::Datagram { sender: source, bytes: datagram };
    Event::Input { host: destination, process_id: None, input }
}

impl Network {
    pub fn new(seed: u64, roles: &[Role], now: Timestamp) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let links = roles.iter().map(|_| ACCESS_LINKS[random.random_range(0..ACCESS_LINKS.len())]);
        Self {
            links: VirtualLinks::new(Topology::new_worldwide(links, seed)),
            now,
            random,
            replay: None,
            counters: Counters::default(),
            quality: LinkQuality::default(),
            unreachable_hosts: vec![HostSet::default(); roles.len()],
            hosts_by_peer: BTreeMap::new(),
            trace: crc32fast::Hasher::new(),
            byzantine_host: roles.iter().position(|role| matches!(role, Role::Byzantine(_))),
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
        self.events.insert(key, event.into());
    }

    /// Advances the time to the next event.
    pub fn pop_event(&mut self) -> Option<Event> {
        loop {
            let (event_time, _) = *self.events.first_key_value()?.0;
            let Some(time) = self.links.get_deadline().filter(|time| *time < event_time) else {
                self.now = event_time;
                return self.events.pop_first().map(|(_, event)| *event);
            };
            self.now = time;
            if let Some(delivery) = self.links.poll_delivery(time) {
                self.apply_faults(delivery);
            }
        }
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

    pub fn send_datagram(&mut self, source: HostIndex, destination: HostIndex, bytes: &[u8]) {
        self.trace.update(&self.now.as_nanos().to_le_bytes());
        self.trace.update(bytes);
        if Some(source) == self.byzantine_host {
            self.apply_faults(Delivery { source, destination, datagram: bytes.into() });
        } else {
            self.links.send(self.now, source, destination, bytes.len(), bytes.into());
        }
    }

    /// Schedules the arrival of a datagram that has passed the links.
    fn apply_faults(&mut self, delivery: Delivery<BytesMut>) {
        let LinkQuality { max_jitter, loss_percent, duplicate_percent, .. } = self.quality;
        if !self.is_reachable(delivery.source, delivery.destination) {
            return self.counters.increment("partitioned_packets");
        }
        if self.draw_percent(duplicate_percent) {
            self.counters.increment("duplicated_packets");
            let delay = self.draw_delay(2 * max_jitter);
            self.schedule_event(delay, create_arrival(delivery.clone()));
        }
        if self.draw_percent(loss_percent) {
            return self.counters.increment("lost_packets");
        }
        if !max_jitter.is_zero() {
            self.counters.increment("reordered_packets");
        }
        let delay = self.draw_delay(max_jitter);
        self.schedule_event(delay, create_arrival(delivery));
    }
}
