//! The clock, links and live lane of a `devnet-node`. They follow the schedule by the system
//! clock, so they need no coordinator and hold across restarts.

use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Once};
use std::time::Duration;

use cassowary_network::{Dissemination, LinkCondition, LinkConditions, format_peer_id};
use cassowary_node::{Clock, Environment};
use cassowary_types::{NetworkConfig, Timestamp, read_system_time};
use tokio::sync::watch;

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

    fn compute_link_conditions(&self, time: Timestamp) -> LinkConditions {
        let (sites, own_index) = (&self.plan.scenario.sites, self.process.index);
        let get_delay = |round_trip_ms| {
            Duration::from_millis(if sites.external { 0 } else { round_trip_ms }) / 2
        };
        let partitions: Vec<_> = self
            .iter_faults(FaultKind::Partition)
            .filter(|(times, _)| times.contains(&time))
            .collect();
        let is_blocked = |from, to| partitions.iter().any(|(_, fault)| fault.blocks(from, to));
        // Hostile peers have no known identity, so they get the default: the shorter delay.
        let default = LinkCondition {
            delay: get_delay(sites.local_round_trip_ms),
            ..LinkCondition::default()
        };
        let peers =
            self.plan.processes.iter().filter(|peer| peer.has_node_key()).filter_map(|peer| {
                let is_local = peer.site_index == self.process.site_index;
                let condition = LinkCondition {
                    is_inbound_blocked: is_blocked(peer.index, own_index),
                    is_outbound_blocked: is_blocked(own_index, peer.index),
                    delay: if is_local { default.delay } else { get_delay(sites.round_trip_ms) },
                };
                (condition != default).then(|| (self.plan.derive_peer_id(peer), condition))
            });
        LinkConditions { default, peers: peers.collect() }
    }

    fn start_link_schedule(&self) -> std::io::Result<watch::Receiver<LinkConditions>> {
        let now = read_system_time();
        let partitions = self.iter_faults(FaultKind::Partition);
        let mut times: Vec<_> =
            partitions.flat_map(|(times, _)| [times.start, times.end]).collect();
        times.retain(|time| *time > now);
        times.sort();
        let changes: Vec<_> =
            times.into_iter().map(|time| (time, self.compute_link_conditions(time))).collect();
        let (sender, receiver) = watch::channel(self.compute_link_conditions(now));
        std::thread::Builder::new().name("links".into()).spawn(move || {
            for (time, conditions) in changes {
                std::thread::sleep(time.saturating_sub(read_system_time()));
                sender.send_replace(conditions);
            }
        })?;
        Ok(receiver)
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
    if plan.needs_link_conditions(process) {
        environment.link_conditions = Some(member.start_link_schedule()?);
    }
    if let Some(behaviour) = plan.get_class(process).get_relay_behaviour(process.member_index) {
        let peer_id = format_peer_id(plan.derive_peer_id(process));
        let report_attack = move || {
            log.append(Observation::Attack { peer_id: peer_id.clone(), target_peer_id: None })
        };
        let uses_gossipsub = plan.scenario.dissemination == Dissemination::Gossipsub;
        behaviour.apply(&mut environment, uses_gossipsub, report_attack);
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
