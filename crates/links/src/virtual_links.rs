//! All links of a topology in one process, on virtual time.

use std::time::Duration;

use crate::access::AccessState;
use crate::schedule::Schedule;
use crate::{AccessLink, LinkCounters, Topology};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery<D> {
    pub source: usize,
    pub destination: usize,
    pub datagram: D,
}

/// The stage of its path that a datagram is in.
enum Stage {
    Propagation { length: usize },
    Downlink,
}

type PathFilter = Box<dyn Fn(usize, usize) -> bool + Send>;

/// Carries datagrams of any type `D` between hosts. The `now` of successive calls must not decrease.
pub struct VirtualLinks<D> {
    topology: Topology,
    states: Vec<AccessState>,
    in_flight: Schedule<(Stage, Delivery<D>)>,
    is_blocked: PathFilter,
}

impl<D> VirtualLinks<D> {
    pub fn new(topology: Topology) -> Self {
        let states = (0..topology.hosts.len())
            .map(|host| AccessState::new(topology.get_loss_seed(host)))
            .collect();
        Self { topology, states, in_flight: Schedule::new(), is_blocked: Box::new(|_, _| false) }
    }

    pub fn get_topology(&self) -> &Topology {
        &self.topology
    }

    pub fn get_counters(&self, host: usize) -> LinkCounters {
        self.states[host].counters
    }

    /// Changes the link of `host`. Datagrams that are already queued keep their times.
    pub fn set_link(&mut self, host: usize, link: AccessLink) {
        self.topology.hosts[host].link = link;
    }

    /// Moves `host` to `region`. Datagrams that are already queued keep their times.
    pub fn set_region(&mut self, host: usize, region: crate::Region) {
        self.topology.hosts[host].region = region;
    }

    /// Drops each datagram for which `is_blocked(source, destination)` holds when it arrives. It
    /// still uses its sender's uplink. Replaces the previous partition.
    pub fn set_partition(&mut self, is_blocked: impl Fn(usize, usize) -> bool + Send + 'static) {
        self.is_blocked = Box::new(is_blocked);
    }

    pub fn heal_partition(&mut self) {
        self.set_partition(|_, _| false);
    }

    /// Sends `datagram`, whose UDP payload has `length` bytes.
    pub fn send(
        &mut self,
        now: Duration,
        source: usize,
        destination: usize,
        length: usize,
        datagram: D,
    ) {
        let state = &mut self.states[source];
        if let Some(time) = state.pass_uplink(now, length, &self.topology.hosts[source].link)
            && let Some(arrival_time) =
                state.pass_path(time, self.topology.get_path(source, destination))
        {
            let delivery = Delivery { source, destination, datagram };
            self.in_flight.insert(arrival_time, (Stage::Propagation { length }, delivery));
        }
    }

    /// When to call `poll_delivery` next. That call may deliver nothing, because a datagram only
    /// entered a downlink's queue.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.in_flight.get_deadline()
    }

    /// Returns the next datagram that has reached its destination by `now`.
    pub fn poll_delivery(&mut self, now: Duration) -> Option<Delivery<D>> {
        loop {
            let (time, (stage, delivery)) = self.in_flight.pop_due(now)?;
            let Stage::Propagation { length } = stage else {
                return Some(delivery);
            };
            let link = &self.topology.hosts[delivery.destination].link;
            if !(self.is_blocked)(delivery.source, delivery.destination)
                && let Some(time) =
                    self.states[delivery.destination].pass_downlink(time, length, link)
            {
                self.in_flight.insert(time, (Stage::Downlink, delivery));
            }
        }
    }
}
