//! The clock, disks, links and live channel of a `devnet-node`. They follow the schedule by the system
//! clock, so they need no coordinator and hold across restarts.

use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Once};
use std::time::Duration;

use cassowary_node::{Clock, Environment};
use cassowary_types::{NetworkConfig, Timestamp, read_system_time};
use parking_lot::Mutex;

use super::channel::FaultyChannel;
use super::faulty_disk::{Faulty, SyncFaults};
use super::layout::{Layout, read_json};
use super::links::EmulatedLinks;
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
    pub delay: Duration,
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
            delay: Duration::from_millis(fault.settings.delay_ms),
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
    environment.history_slots =
        Some(plan.get_class(process).get_history_limit()).filter(|it| *it < u64::MAX);
    environment.allows_duplicate_keys = process.is_byzantine;
    let faults = Arc::new(SyncFaults {
        delays: member.list_windows(FaultKind::SlowDisk),
        shortages: member.list_windows(FaultKind::LowDisk),
        failures: member.list_windows(FaultKind::FailingDisk),
    });
    environment.wrap_disk =
        Box::new(move |inner| Arc::new(Faulty { inner, faults: faults.clone() }));
    if plan.needs_emulated_links(process) {
        let partitions = member.iter_faults(FaultKind::Partition);
        let partitions = partitions.map(|(times, fault)| (times, fault.clone())).collect();
        let links =
            EmulatedLinks::new(&plan, process, read_json(&layout.get_hosts_file())?, partitions);
        environment.network_hooks.datagram_hook = Some(Arc::new(Mutex::new(links)));
    }
    if let Some(behaviour) = plan.get_class(process).get_relay_behaviour(process.member_index) {
        let peer_id = plan.derive_peer_id(process).to_string();
        let report_attack = move || {
            log.append(Observation::Attack { peer_id: peer_id.clone(), target_peer_id: None })
        };
        behaviour.apply(&mut environment, report_attack);
    } else if plan.needs_faulty_channel(process) {
        let channel = FaultyChannel {
            load: plan.scenario.votes.clone(),
            slot_duration: config.get_slot_duration(),
            seed: plan.scenario.seed.rotate_left(32) ^ process.index as u64,
            vote_holds: member.list_windows(FaultKind::HoldVotes),
            payload_drops: member.list_windows(FaultKind::DropPayloads),
            filters_events: plan.needs_event_filter(process),
            records_votes: plan.scenario.recording.votes,
            hops: plan.scenario.recording.times.then(Default::default),
            log,
            received_votes: Default::default(),
        };
        environment.wrap_live_channel = channel.into_wrapper();
    }
    Ok(environment)
}
