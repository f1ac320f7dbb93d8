//! Network cores on virtual links, run in parallel.
//!
//! No datagram arrives sooner than the least delay between two hosts. Within a window of that
//! length, each node therefore runs by itself, and the result does not depend on the threads.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::BytesMut;
use cassowary_links::{AccessState, MIN_DELAY, Topology};
use cassowary_network::{ChannelId, CoreConfig, NetworkCore};
use cassowary_types::Timestamp;
use cassowary_types::p2p::NetworkCommand;
use parking_lot::Mutex;
use rayon::prelude::*;

use super::machines::{MachinePort, Machines};
use super::workload::{Application, SlotPlan, TOPICS};
use crate::hostile::relay::RelayBehaviour;
use crate::simulator::SLOT_DURATION;
use crate::simulator::endpoint::{TIMER_RESOLUTION, create_core_config, get_address, get_host};
use crate::simulator::scenario::HostIndex;

const BOOT_NODE_COUNT: usize = 4;
/// The nodes start one after another within this time.
const START_DURATION: Duration = SLOT_DURATION.saturating_mul(2);
/// Nodes meet each other's work only in the next window, so busy cores divide a window in this many.
const BUSY_WINDOW_COUNT: u32 = 3;

/// Each datagram with its arrival time and its sender. Those of one sender are in order.
type Inbox = Vec<(Timestamp, HostIndex, BytesMut)>;

/// What a node runs on top of its core.
pub trait Workload: Default + Send {
    /// Handles the events of `core` and sends what is due. Returns whether it sent a command.
    fn run_step(&mut self, core: &mut NetworkCore, now: Timestamp) -> Result<bool>;
    fn get_deadline(&self) -> Timestamp;
    fn configure_core(&self, _config: &mut CoreConfig) {}
    /// Sets the time for which new work waits for a core. Returns the CPU time of the work since the last call.
    fn exchange_cpu_load(&mut self, _delay: Duration) -> Duration {
        Duration::ZERO
    }
}

impl Workload for Application {
    fn run_step(&mut self, core: &mut NetworkCore, now: Timestamp) -> Result<bool> {
        Application::run_step(self, core, now)
    }

    fn get_deadline(&self) -> Timestamp {
        Application::get_deadline(self)
    }

    fn exchange_cpu_load(&mut self, delay: Duration) -> Duration {
        self.cpu_delay = delay;
        std::mem::take(&mut self.cpu_time)
    }
}

pub struct RelayNode<App = Application> {
    pub application: App,
    pub is_listening: bool,
    pub access: AccessState,
    pub core: Option<Box<NetworkCore>>,
    /// The received bytes and datagrams before the current slot.
    pub earlier_counts: (u64, u64),
    host: HostIndex,
    behaviour: Option<RelayBehaviour>,
    port: MachinePort,
    /// The datagrams in the downlink's queue, each with its delivery time and its sender.
    downlink: VecDeque<(Timestamp, HostIndex, BytesMut)>,
    deadline: Timestamp,
}

pub struct Cluster<'a, App = Application> {
    pub now: Timestamp,
    pub nodes: Vec<RelayNode<App>>,
    pub machines: Machines,
    inboxes: Vec<Mutex<Inbox>>,
    topology: &'a Topology,
}

impl<'a, App: Workload> Cluster<'a, App> {
    pub fn new(topology: &'a Topology) -> Self {
        let create_node = |host| RelayNode {
            application: App::default(),
            is_listening: true,
            access: AccessState::new(topology.get_loss_seed(host)),
            core: None,
            earlier_counts: (0, 0),
            host,
            behaviour: None,
            port: MachinePort::default(),
            downlink: Default::default(),
            deadline: Timestamp::MAX,
        };
        let nodes: Vec<_> = (0..topology.hosts.len()).map(create_node).collect();
        let inboxes = nodes.iter().map(|_| Mutex::default()).collect();
        Self { now: SLOT_DURATION, nodes, machines: Machines::default(), inboxes, topology }
    }

    pub fn set_behaviour(&mut self, hosts: &[HostIndex], behaviour: RelayBehaviour) {
        hosts.iter().for_each(|host| self.nodes[*host].behaviour = Some(behaviour));
    }

    pub fn start_nodes(&mut self) -> Result<()> {
        let end_time = self.now + START_DURATION;
        for host in 0..self.nodes.len() {
            self.start_node(host);
            self.run_for(START_DURATION / self.nodes.len() as u32)?;
        }
        self.run_for(end_time - self.now)
    }

    pub fn start_node(&mut self, host: HostIndex) {
        let (node, seed) = (&mut self.nodes[host], self.topology.get_loss_seed(host));
        let start_seed = seed ^ self.now.as_nanos() as u64;
        let mut config = create_core_config(host, BOOT_NODE_COUNT, seed, start_seed);
        config.advertised_address.take_if(|_| !node.is_listening);
        node.application.configure_core(&mut config);
        if let Some(behaviour) = node.behaviour {
            config.frame_filter = Some(Arc::new(move |frame| behaviour.filter_frame(frame)));
        }
        let core = node.core.insert(NetworkCore::new(config, self.now).into());
        for topic in TOPICS {
            core.handle_command(ChannelId::Live, NetworkCommand::Subscribe(topic), self.now);
        }
        node.deadline = self.now;
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<()> {
        let end_time = self.now + duration;
        while self.now < end_time {
            let window_count = if self.machines.has_busy_cores { BUSY_WINDOW_COUNT } else { 1 };
            let window = (MIN_DELAY / window_count).min(end_time - self.now);
            self.now += window;
            let Self { now, inboxes, topology, nodes, machines } = self;
            nodes.par_iter_mut().with_max_len(8).try_for_each_init(Vec::new, |buffer, node| {
                node.run_until(*now, inboxes, topology, buffer)
                    .with_context(|| format!("node {} at {now:?}", node.host))
            })?;
            machines.finish_window(nodes.iter_mut().map(|node| &mut node.port), window);
        }
        Ok(())
    }

    pub fn kill_nodes(&mut self, hosts: &[HostIndex]) {
        hosts.iter().for_each(|host| self.nodes[*host].core = None);
    }
}

impl Cluster<'_> {
    pub fn start_slot(&mut self, plan: &Arc<SlotPlan>, cpu_factor: u32) {
        for node in &mut self.nodes {
            let counters = node.access.counters;
            node.earlier_counts = (counters.received_bytes, counters.received_count);
            node.application.start_slot(node.host, plan, cpu_factor);
            node.deadline = self.now;
        }
    }
}

impl<App: Workload> RelayNode<App> {
    fn run_until(
        &mut self,
        end_time: Timestamp,
        inboxes: &[Mutex<Inbox>],
        topology: &Topology,
        buffer: &mut Vec<u8>,
    ) -> Result<()> {
        let Self { host, access, port, downlink, application, deadline, .. } = self;
        let link = &topology.hosts[*host].link;
        let mut arrivals =
            Vec::from_iter(inboxes[*host].lock().extract_if(.., |(time, ..)| *time < end_time));
        arrivals.sort_by_key(|(time, sender, _)| (*time, *sender));
        for (time, sender, datagram) in arrivals {
            let time = access.pass_downlink(time, datagram.len(), link);
            let time = time.and_then(|time| port.pass_queue(time, false));
            downlink.extend(time.map(|time| (time, sender, datagram)));
        }
        let Some(core) = &mut self.core else {
            downlink.clear();
            return Ok(());
        };
        loop {
            let now = downlink.front().map_or(*deadline, |(time, ..)| *time).min(*deadline);
            if now >= end_time {
                return Ok(());
            }
            let mut is_awake = now >= *deadline;
            while let Some((_, sender, datagram)) = downlink.pop_front_if(|it| it.0 <= now) {
                is_awake |= !cassowary_network::is_deferrable(&datagram);
                core.handle_datagram(get_address(sender), None, datagram, now);
            }
            if !is_awake {
                continue;
            }
            core.run_timers(now);
            application.exchange_cpu_load(port.cpu_delay);
            while application.run_step(core, now)? {
                core.run_timers(now);
            }
            port.cpu_time += application.exchange_cpu_load(port.cpu_delay);
            port.wakeup_count += 1;
            while let Some(transmit) = core.poll_transmit(now, buffer) {
                let Some(receiver) = get_host(transmit.destination) else { continue };
                let mut path = topology.get_path(*host, receiver);
                path.delay = path.delay.max(MIN_DELAY);
                let (mut batch, mut inbox) =
                    (BytesMut::from(&buffer[..]), inboxes[receiver].lock());
                while !batch.is_empty() {
                    let datagram = batch.split_to(transmit.segment_size.min(batch.len()));
                    let time = access.pass_uplink(now, datagram.len(), link);
                    let time = time.and_then(|time| port.pass_queue(time, true));
                    let time = time.and_then(|time| access.pass_path(time, path));
                    inbox.extend(time.map(|time| (time, *host, datagram)));
                }
            }
            *deadline = core.get_next_deadline().min(application.get_deadline());
            *deadline = (*deadline).max(now + TIMER_RESOLUTION);
        }
    }
}
