//! The clock, links and live lane of a `devnet-node`. They follow the schedule by the system
//! clock, so they need no coordinator and hold across restarts.

use std::collections::{HashMap, VecDeque};
use std::net::{SocketAddr, ToSocketAddrs};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Once};
use std::time::Duration;

use cassowary_network::{Datagram, DatagramHook, Direction, format_peer_id};
use cassowary_node::{Clock, Environment};
use cassowary_types::{NetworkConfig, Timestamp, read_system_time};
use parking_lot::Mutex;

use super::lane::FaultyLane;
use super::layout::Layout;
use super::observations::ObservationLog;
use super::plan::{Plan, ProcessPlan};
use super::scenario::FaultKind;
use super::schedule::ScheduledFault;
use crate::checker::record::Observation;

/// The time of one fault that a node applies to itself.
pub(super) struct FaultWindow {
    pub times: Range<Timestamp>,
    fault_index: usize,
    offset_ms: i64,
    log: Arc<ObservationLog>,
    first_use: Once,
}

impl FaultWindow {
    /// Returns whether the fault applies at `now`, and records the first time that it does.
    pub fn apply(&self, now: Timestamp) -> bool {
        let (is_active, fault_index) = (self.times.contains(&now), self.fault_index);
        if is_active {
            self.first_use
                .call_once(|| self.log.append_at(now, Observation::FaultApplied { fault_index }));
        }
        is_active
    }
}

struct Member<'a> {
    plan: &'a Plan,
    process: &'a ProcessPlan,
    start_time: Timestamp,
    log: Arc<ObservationLog>,
}

impl Member<'_> {
    fn get_time(&self, run_slot: f64) -> Timestamp {
        self.start_time + self.plan.scenario.get_slot_duration().mul_f64(run_slot)
    }

    fn iter_faults(
        &self,
        kind: FaultKind,
    ) -> impl Iterator<Item = (Range<Timestamp>, &ScheduledFault)> {
        let faults = self.plan.iter_own_faults(self.process, kind);
        faults
            .map(|fault| (self.get_time(fault.slots.start)..self.get_time(fault.slots.end), fault))
    }

    fn list_windows(&self, kind: FaultKind) -> Vec<FaultWindow> {
        let create_window = |(times, fault): (_, &ScheduledFault)| FaultWindow {
            times,
            fault_index: fault.index,
            offset_ms: fault.settings.offset_ms,
            log: self.log.clone(),
            first_use: Once::new(),
        };
        self.iter_faults(kind).map(create_window).collect()
    }

    fn build_clock(&self) -> Clock {
        let windows = self.list_windows(FaultKind::Clock);
        Arc::new(move || {
            let now = read_system_time();
            windows.iter().filter(|window| window.apply(now)).fold(now, |time, window| {
                let offset = Duration::from_millis(window.offset_ms.unsigned_abs());
                if window.offset_ms < 0 { time.saturating_sub(offset) } else { time + offset }
            })
        })
    }

    fn build_links(&self) -> anyhow::Result<SiteLinks> {
        let (sites, own_index) = (&self.plan.scenario.sites, self.process.index);
        let get_delay = |round_trip_ms| {
            Duration::from_millis(if sites.external { 0 } else { round_trip_ms }) / 2
        };
        let mut peers = HashMap::new();
        for peer in self.plan.processes.iter().filter(|peer| peer.has_node_key()) {
            let list_blocked_times = |from, to| {
                let faults = self.iter_faults(FaultKind::Partition);
                faults.filter(|(_, fault)| fault.blocks(from, to)).map(|(times, _)| times).collect()
            };
            let link = PeerLink {
                is_remote: peer.site_index != self.process.site_index,
                blocked_times: [
                    list_blocked_times(peer.index, own_index),
                    list_blocked_times(own_index, peer.index),
                ],
            };
            let addresses =
                (&*self.plan.hosts[peer.host_index], peer.listen_port).to_socket_addrs()?;
            peers.extend(addresses.map(|address| (address, link.clone())));
        }
        let queues = [sites.local_round_trip_ms, sites.round_trip_ms]
            .map(|it| (get_delay(it), VecDeque::new()));
        Ok(SiteLinks { peers, inbound: queues, outbound: VecDeque::new() })
    }
}

#[derive(Clone)]
struct PeerLink {
    is_remote: bool,
    /// Indexed by `Direction`.
    blocked_times: [Vec<Range<Timestamp>>; 2],
}

/// Drops the datagrams that a partition blocks, and delays the inbound ones.
struct SiteLinks {
    peers: HashMap<SocketAddr, PeerLink>,
    /// The delay and the waiting datagrams, within the site and between sites.
    inbound: [(Duration, VecDeque<(Timestamp, Datagram)>); 2],
    outbound: VecDeque<Datagram>,
}

impl DatagramHook for SiteLinks {
    fn push_datagram(&mut self, datagram: Datagram, now: Timestamp) {
        let link = self.peers.get(&datagram.address);
        let mut blocked_times =
            link.iter().flat_map(|it| &it.blocked_times[datagram.direction as usize]);
        let (delay, queue) = &mut self.inbound[usize::from(link.is_some_and(|it| it.is_remote))];
        match datagram.direction {
            _ if blocked_times.any(|times| times.contains(&now)) => {}
            Direction::Inbound => queue.push_back((now + *delay, datagram)),
            Direction::Outbound => self.outbound.push_back(datagram),
        }
    }

    fn poll_datagram(&mut self, now: Timestamp) -> Option<Datagram> {
        let mut queues = self.inbound.iter_mut();
        let inbound = queues.find_map(|(_, queue)| queue.pop_front_if(|(time, _)| *time <= now));
        inbound.map(|(_, datagram)| datagram).or_else(|| self.outbound.pop_front())
    }

    fn get_next_deadline(&self) -> Option<Timestamp> {
        self.inbound.iter().filter_map(|(_, queue)| Some(queue.front()?.0)).min()
    }
}

/// Returns the environment of the node `name` of the test network in `directory`.
pub fn build_environment(directory: &Path, name: &str) -> anyhow::Result<Environment> {
    let layout = Layout::new(directory)?;
    let plan = layout.read_plan()?;
    let process = plan.find_process(name)?;
    let config = NetworkConfig::load(&layout.get_network_file())?;
    let start_time = config.get_slot_start(plan.scenario.history_slots);
    let log = Arc::new(ObservationLog::open(&layout.get_observation_file(process))?);
    let member = Member { plan: &plan, process, start_time, log: log.clone() };

    let mut environment = Environment { clock: member.build_clock(), ..Environment::default() };
    environment.paused_slots = plan.list_paused_slots();
    environment.allows_duplicate_keys = process.is_byzantine;
    if plan.needs_link_conditions(process) {
        environment.network_hooks.datagram_hook = Some(Arc::new(Mutex::new(member.build_links()?)));
    }
    if let Some(behaviour) = plan.get_class(process).get_relay_behaviour(process.member_index) {
        let peer_id = format_peer_id(plan.derive_peer_id(process));
        let report_attack = move || {
            log.append(Observation::Attack { peer_id: peer_id.clone(), target_peer_id: None })
        };
        behaviour.apply(&mut environment, report_attack);
    } else if plan.needs_faulty_lane(process) {
        let lane = FaultyLane {
            load: plan.scenario.votes.clone(),
            slot_duration: config.get_slot_duration(),
            seed: plan.scenario.seed.rotate_left(32) ^ process.index as u64,
            vote_holds: member.list_windows(FaultKind::HoldVotes),
            payload_drops: member.list_windows(FaultKind::DropPayloads),
            filters_events: plan.needs_event_filter(process),
            records_votes: plan.scenario.recording.votes,
            log,
            received_votes: Default::default(),
        };
        environment.wrap_live_lane = lane.into_wrapper();
    }
    Ok(environment)
}
