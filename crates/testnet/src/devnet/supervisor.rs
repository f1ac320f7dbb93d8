//! Runs the processes of one host for the length of the scenario, applies their faults and records
//! them.

use std::collections::{BTreeMap, VecDeque};
use std::os::unix::process::ExitStatusExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use cassowary_api::client::ApiClient;
use cassowary_types::{NetworkConfig, Timestamp, read_system_time};
use parking_lot::Mutex;
use rustix::process::{Resource, Signal};
use serde_json::json;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::RunEnd;
use super::actions::{Action, ActionKind};
use super::clients::LightClients;
use super::disk::FaultedDirectories;
use super::gap_detector::GapDetector;
use super::layout::{Layout, write_json};
use super::ledger::{HistoryTip, LedgerClient};
use super::observations::read_new_observations;
use super::plan::Plan;
use super::process::{HostMeter, Process, read_activity, read_usage};
use super::progress::Progress;
use super::read_back::BackReader;
use super::recorder::{HostKnowledge, RecordSink, Recorder};
use super::scenario::{FaultKind, Role};
use crate::checker::find_missed_slots;
use crate::checker::record::{ExitCause, Observation, Record};
use crate::checker::record_file::RecordWriter;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
const MAX_QUEUED_RECORD_COUNT: usize = 16_384;
/// Reading a process's proportional set size walks its page tables, so it is done rarely.
const MIN_USAGE_INTERVAL: Duration = Duration::from_secs(2);
/// On a full disk the log can still grow by this much, so that the node can name the cause.
const FULL_DISK_LOG_BYTES: u64 = 16 * 1024;
/// Standard input, output and error.
const NO_DESCRIPTORS_LIMIT: u64 = 3;
/// The signals with which an operator ends a process.
const OPERATOR_SIGNALS: [Signal; 4] = [Signal::KILL, Signal::TERM, Signal::INT, Signal::HUP];

/// A process of this host.
#[derive(Default)]
pub struct Member {
    argv: Vec<String>,
    /// The pid of its latest start.
    pid: Option<u32>,
    process: Option<Process>,
    /// The fault that limits its resources.
    limiting_fault: Option<usize>,
    observation_offset: u64,
}

impl Member {
    pub fn new(argv: Vec<String>) -> Self {
        Self { argv, ..Self::default() }
    }
}

pub struct Supervisor {
    pub plan: Arc<Plan>,
    pub layout: Layout,
    pub host_index: usize,
    /// By index into the plan's processes.
    pub members: BTreeMap<usize, Member>,
    pub actions: VecDeque<Action>,
    /// Start of run slot 0.
    pub start_time: Timestamp,
    pub writer: RecordWriter,
    pub progress: Progress,
    pub gap_detector: GapDetector,
    pub has_missed_slots: bool,
    /// What the clients of a scenario with chain version 2 need.
    pub ledger: Option<(NetworkConfig, Arc<HistoryTip>)>,
}

/// The clients of the nodes. They stop when the value is dropped.
struct Clients {
    tasks: JoinSet<()>,
    sender: mpsc::Sender<Record>,
    knowledge: Arc<Mutex<HostKnowledge>>,
}

/// Returns whether `now` has reached `due_time`, which then moves on by whole intervals.
fn advance_timer(due_time: &mut Timestamp, interval: Duration, now: Timestamp) -> bool {
    let is_due = *due_time <= now;
    while *due_time <= now {
        *due_time += interval;
    }
    is_due
}

impl Supervisor {
    /// Returns after the last slot, or once `interrupt` resolves, with every process stopped.
    pub async fn run(mut self, interrupt: impl Future<Output = ()>) -> anyhow::Result<RunEnd> {
        let result = tokio::select! {
            biased;
            () = interrupt => Ok(RunEnd::Interrupted),
            result = self.supervise() => result.map(|()| RunEnd::Recorded),
        };
        self.record_gaps()?;
        self.record(0, Observation::RunEnded { host_index: self.host_index })?;
        Process::stop_all(
            self.members.values_mut().filter_map(|member| member.process.take()).collect(),
        );
        self.record_observations()?;
        self.writer.finish()?;
        result.map(|end| if self.has_missed_slots { RunEnd::Interrupted } else { end })
    }

    fn record_gaps(&mut self) -> anyhow::Result<()> {
        let (host_index, start_time_us) = (self.host_index, self.start_time.as_micros() as u64);
        for gap in self.gap_detector.take_gaps() {
            let times_us = gap.start.as_micros() as u64..gap.end.as_micros() as u64;
            self.has_missed_slots |=
                find_missed_slots(&self.plan, start_time_us, host_index, &times_us).is_some();
            self.record(0, Observation::RecordingGap { host_index, times_us })?;
        }
        Ok(())
    }

    fn get_time(&self, run_slot: f64) -> Timestamp {
        let offset = self.plan.scenario.get_slot_duration().mul_f64(run_slot.abs());
        if run_slot < 0.0 {
            self.start_time.saturating_sub(offset)
        } else {
            self.start_time + offset
        }
    }

    async fn supervise(&mut self) -> anyhow::Result<()> {
        let (plan, mut host_meter) = (self.plan.clone(), HostMeter::default());
        let slot_duration = plan.scenario.get_slot_duration();
        let end_time = self.get_time(plan.scenario.slots as f64);
        let (sender, mut records) = mpsc::channel(MAX_QUEUED_RECORD_COUNT);
        let mut clients = Clients { tasks: JoinSet::new(), sender, knowledge: Arc::default() };
        let usage_interval = slot_duration * plan.scenario.recording.usage_interval_slots as u32;
        // Usage is read late in a slot, away from the latencies that the run measures.
        let [mut usage_time, mut host_usage_time] = [self.get_time(11.0 / 12.0); 2];
        let mut sync_time = read_system_time();
        loop {
            let now = read_system_time();
            self.record_gaps()?;
            self.record_exits(now < self.start_time)?;
            self.apply_due_actions(now, &mut clients)?;
            while let Ok(record) = records.try_recv() {
                if matches!(record.observation, Observation::Stage { .. }) {
                    self.record_activity(record.process)?;
                }
                self.append(record)?;
            }
            if advance_timer(&mut usage_time, usage_interval.max(MIN_USAGE_INTERVAL), now)
                || now >= end_time
            {
                self.record_usage()?;
            }
            if advance_timer(&mut host_usage_time, slot_duration, now) {
                self.record_observations()?;
                host_meter.read_usage().map_or(Ok(()), |usage| self.record(0, usage))?;
            }
            self.writer.flush(advance_timer(&mut sync_time, SYNC_INTERVAL, now))?;
            if now >= end_time {
                return Ok(());
            }
            let run_slot = now.saturating_sub(self.start_time).div_duration_f64(slot_duration);
            self.progress.show(&plan, run_slot as u64);
            let action_time = self.actions.front().map(|action| self.get_time(action.run_slot));
            let wake_time = action_time.unwrap_or(end_time).min(end_time).min(now + TICK_INTERVAL);
            tokio::time::sleep(wake_time.saturating_sub(read_system_time())).await;
        }
    }

    fn append(&mut self, record: Record) -> anyhow::Result<()> {
        self.progress.observe(&record);
        self.writer.append(&record)
    }

    fn record(&mut self, process: usize, observation: Observation) -> anyhow::Result<()> {
        self.append(Record { process, time_us: read_system_time().as_micros() as u64, observation })
    }

    fn get_member(&mut self, index: usize) -> &mut Member {
        self.members.entry(index).or_default()
    }

    fn apply_due_actions(&mut self, now: Timestamp, clients: &mut Clients) -> anyhow::Result<()> {
        let mut has_applied = false;
        while let Some(&Action { run_slot, process: index, kind }) = self.actions.front()
            && self.get_time(run_slot) <= now
        {
            self.actions.pop_front();
            has_applied = true;
            let result = match kind {
                ActionKind::Start => self.start_member(index, clients),
                ActionKind::TakeSnapshot(fault_index) => self.take_snapshot(index, fault_index),
                ActionKind::BeginFault(fault_index) => self.begin_fault(index, fault_index),
                ActionKind::EndFault(fault_index) => self.end_fault(index, fault_index, clients),
            };
            result
                .with_context(|| format!("{}: {kind:?} failed", self.plan.processes[index].name))?;
        }
        // A script that reads the file once finds every process that starts with the run.
        let is_starting =
            |action: &Action| action.run_slot <= 0.0 && action.kind == ActionKind::Start;
        if has_applied && !self.actions.iter().any(is_starting) {
            self.write_cluster_file()?;
        }
        Ok(())
    }

    fn start_member(&mut self, index: usize, clients: &mut Clients) -> anyhow::Result<()> {
        let (plan, start_time) = (self.plan.clone(), self.start_time);
        let process = &plan.processes[index];
        let log_file = self.layout.get_log_file(process);
        if self.get_member(index).process.is_some() {
            return Ok(());
        }
        self.record(index, Observation::Started)?;
        let member = self.get_member(index);
        let child = Process::spawn(&member.argv, &log_file)?;
        let is_first_start = member.pid.replace(child.get_pid()).is_none();
        member.process = Some(child);
        if is_first_start && process.is_honest_node() {
            let sink = RecordSink { process: index, sender: clients.sender.clone() };
            let create_client = || ApiClient::new(&process.get_api_url());
            if !plan.get_class(process).light_clients.is_empty() {
                let load =
                    LightClients::new(plan.clone(), create_client()?, sink.clone(), start_time);
                clients.tasks.spawn(load.run());
            }
            if let Some(start_slot) = plan.get_class(process).read_back_slot {
                let reader =
                    BackReader { plan: plan.clone(), client: create_client()?, sink: sink.clone() };
                clients.tasks.spawn(reader.run(start_slot, start_time));
            }
            if let Some((config, tip)) = self.ledger.clone() {
                let mut nodes =
                    self.members.keys().filter(|it| plan.processes[**it].is_honest_node());
                let is_auditor = nodes.next() == Some(&index);
                let (plan, client, sink) = (plan.clone(), create_client()?, sink.clone());
                let client = LedgerClient { plan, config, tip, client, sink };
                clients.tasks.spawn(async move {
                    let audit = async {
                        if is_auditor {
                            client.audit_supply().await;
                        }
                    };
                    tokio::join!(client.submit_operations(), audit);
                });
            }
            let recorder = Recorder {
                plan: plan.clone(),
                client: create_client()?,
                sink,
                start_time,
                knowledge: clients.knowledge.clone(),
                ranges_file: self
                    .writer
                    .get_scratch_directory()
                    .join(format!("{}.json", process.name)),
            };
            clients.tasks.spawn(recorder.run());
        }
        Ok(())
    }

    fn get_directories(&self, index: usize, fault_index: usize) -> FaultedDirectories<'_> {
        let (process, fault) =
            (&self.plan.processes[index], &self.plan.faults[fault_index].settings);
        FaultedDirectories { layout: &self.layout, process, fault_index, fault }
    }

    fn take_snapshot(&mut self, index: usize, fault_index: usize) -> anyhow::Result<()> {
        self.get_member(index).process.iter_mut().for_each(Process::pause);
        let result = self.get_directories(index, fault_index).take_snapshot();
        self.get_member(index)
            .process
            .iter_mut()
            .for_each(|process| process.send_signal(Signal::CONT));
        result?;
        Ok(self.get_directories(index, fault_index).sync_snapshot()?)
    }

    fn begin_fault(&mut self, index: usize, fault_index: usize) -> anyhow::Result<()> {
        let kind = self.plan.faults[fault_index].settings.kind;
        let log_file = self.layout.get_log_file(&self.plan.processes[index]);
        let member = self.get_member(index);
        let Some(process) = &mut member.process else { return Ok(()) };
        match kind {
            FaultKind::Kill => {
                let usage = read_usage(process.get_pid());
                member.process = None;
                usage.map_or(Ok(()), |usage| self.record(index, Observation::Usage(usage)))?;
                self.record(index, Observation::Exited(ExitCause::Fault { fault_index }))?;
            }
            FaultKind::Pause => process.pause(),
            FaultKind::FullDisk => {
                let limit = std::fs::metadata(log_file)?.len() + FULL_DISK_LOG_BYTES;
                process.set_limit(Resource::Fsize, Some(limit))?;
                member.limiting_fault = Some(fault_index);
            }
            FaultKind::FailingDisk => member.limiting_fault = Some(fault_index),
            FaultKind::NoDescriptors => {
                process.set_limit(Resource::Nofile, Some(NO_DESCRIPTORS_LIMIT))?;
                member.limiting_fault = Some(fault_index);
            }
            _ => return Ok(()),
        }
        self.record(index, Observation::FaultApplied { fault_index })
    }

    fn end_fault(
        &mut self,
        index: usize,
        fault_index: usize,
        clients: &mut Clients,
    ) -> anyhow::Result<()> {
        let kind = self.plan.faults[fault_index].settings.kind;
        let member = self.get_member(index);
        let has_limit =
            member.limiting_fault.take_if(|limiting| *limiting == fault_index).is_some();
        match (&mut member.process, kind) {
            (Some(process), FaultKind::Pause) => process.send_signal(Signal::CONT),
            (Some(process), FaultKind::FullDisk) => process.set_limit(Resource::Fsize, None)?,
            (Some(process), FaultKind::NoDescriptors) => {
                process.set_limit(Resource::Nofile, None)?
            }
            (None, _) if has_limit || kind == FaultKind::Kill => {
                if self.plan.processes[index].role != Role::Builder {
                    self.get_directories(index, fault_index).apply_fault()?;
                }
                self.start_member(index, clients)?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Lists the processes that have started.
    fn write_cluster_file(&self) -> anyhow::Result<()> {
        let members = self.members.iter().filter(|(_, member)| member.pid.is_some());
        let processes = members.map(|(index, member)| {
            let process = &self.plan.processes[*index];
            json!({
                "name": process.name,
                "role": process.role,
                "pid": member.pid,
                "argv": member.argv,
                "api_url": (process.is_honest_node() || process.role == Role::Signer).then(|| process.get_api_url()),
                "data_dir": self.layout.get_data_directory(process),
                "keys_dir": self.layout.get_keys_directory(process),
            })
        });
        write_json(
            &self.layout.get_cluster_file(),
            &json!({ "processes": processes.collect::<Vec<_>>() }),
        )
    }

    /// A process that fails before the run starts has a set-up error, which ends the run.
    fn record_exits(&mut self, is_before_run: bool) -> anyhow::Result<()> {
        let mut observations = Vec::new();
        for (&index, member) in &mut self.members {
            let Some(process) = &mut member.process else { continue };
            if process.poll_stop() {
                observations.push((index, Observation::PausedFromOutside));
            }
            let Some(status) = process.poll_exit() else { continue };
            member.process = None;
            let is_operators = |signal: &Signal| status.signal() == Some(signal.as_raw());
            let cause = if status.success() || OPERATOR_SIGNALS.iter().any(is_operators) {
                ExitCause::Outside
            } else if let (Some(fault_index), Some(1)) = (member.limiting_fault, status.code()) {
                ExitCause::Fault { fault_index }
            } else {
                let process = &self.plan.processes[index];
                let log = std::fs::read(self.layout.get_log_file(process)).unwrap_or_default();
                let log = String::from_utf8_lossy(&log);
                if is_before_run {
                    bail!("{} failed to start: {}", process.name, log.trim_end());
                }
                let last_line = log.lines().next_back().unwrap_or_default();
                ExitCause::Failure { message: format!("{status}: {last_line}") }
            };
            observations.push((index, Observation::Exited(cause)));
        }
        observations
            .into_iter()
            .try_for_each(|(index, observation)| self.record(index, observation))
    }

    fn record_observations(&mut self) -> anyhow::Result<()> {
        for (&process, member) in &mut self.members {
            let path = self.layout.get_observation_file(&self.plan.processes[process]);
            for (time_us, observation) in
                read_new_observations(&path, &mut member.observation_offset)
            {
                self.writer.append(&Record { process, time_us, observation })?;
            }
        }
        Ok(())
    }

    fn record_activity(&mut self, index: usize) -> anyhow::Result<()> {
        let pid = self.get_member(index).process.as_ref().map(Process::get_pid);
        let activity = pid.filter(|_| self.plan.scenario.recording.times).and_then(read_activity);
        activity.map_or(Ok(()), |it| self.record(index, Observation::Activity(it.into())))
    }

    fn record_usage(&mut self) -> anyhow::Result<()> {
        let read_member = |(index, member): (&usize, &Member)| {
            Some((*index, read_usage(member.process.as_ref()?.get_pid())?))
        };
        let samples: Vec<_> = self.members.iter().filter_map(read_member).collect();
        let time_us = read_system_time().as_micros() as u64;
        samples.into_iter().try_for_each(|(process, usage)| {
            self.append(Record { process, time_us, observation: Observation::Usage(usage) })?;
            self.record_activity(process)
        })
    }
}
