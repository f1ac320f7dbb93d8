//! Each process's heads over time, and when it was deliberately unavailable.

use std::collections::HashMap;
use std::ops::Range;

use cassowary_types::Head;

use super::Run;
use super::hosts::RecordingEnd;
use super::record::{ExitCause, Observation, Record};
use crate::devnet::scenario::FaultKind;

/// After a fault, a node has the time of P5 to recover.
pub const RECOVERY_SLOTS: f64 = 2.0;
/// An external fault may happen this far from its declared time.
pub const EXTERNAL_FAULT_TOLERANCE_US: u64 = 30_000_000;

#[derive(Clone, Default)]
pub struct ProcessTimeline {
    /// Each change of the reported head. `None` is down, unreachable or not caught up.
    pub heads: Vec<(u64, Option<Head>)>,
    /// Times before the first head, after a deliberate exit until the next head, and in a fault.
    outages: Vec<Range<u64>>,
    /// When the launcher started the process, or something else ended it and may have restarted it.
    pub start_times_us: Vec<u64>,
    /// From this time on, someone else may have changed the process's directories.
    pub outside_exit_time_us: Option<u64>,
    /// Whether the process has answered after that time.
    has_outside_parent: bool,
}

pub struct Timeline {
    pub processes: Vec<ProcessTimeline>,
    /// The process and the time of each kill, pause or power loss that is not in the schedule.
    pub unscheduled_faults: Vec<(usize, u64)>,
}

pub fn overlaps(left: &Range<u64>, right: &Range<u64>) -> bool {
    left.start <= right.end && right.start < left.end
}

impl ProcessTimeline {
    fn find_next_index(&self, time_us: u64) -> usize {
        self.heads.partition_point(|(change_us, _)| *change_us <= time_us)
    }

    pub fn get_head(&self, time_us: u64) -> Option<Head> {
        self.heads[..self.find_next_index(time_us)].last()?.1
    }

    /// Returns the changes after `times_us.start`, up to and including `times_us.end`.
    pub fn get_changes(&self, times_us: &Range<u64>) -> &[(u64, Option<Head>)] {
        let first_index = self.find_next_index(times_us.start);
        &self.heads[first_index..self.find_next_index(times_us.end).max(first_index)]
    }

    pub fn find_first_head(&self, times_us: &Range<u64>) -> Option<(u64, Head)> {
        self.get_changes(times_us).iter().find_map(|(time_us, head)| Some((*time_us, (*head)?)))
    }

    pub fn is_available(&self, times_us: &Range<u64>) -> bool {
        !self.outages.iter().any(|outage| overlaps(outage, times_us))
    }

    pub fn has_restarted(&self, times_us: &Range<u64>) -> bool {
        self.start_times_us.iter().any(|time_us| times_us.contains(time_us))
    }

    fn set_head(&mut self, time_us: u64, head: Option<Head>) {
        if self.heads.last().and_then(|(_, head)| *head) != head {
            self.heads.push((time_us, head));
        }
        if let Some(outage) = self.outages.last_mut().filter(|_| head.is_some()) {
            outage.end = outage.end.min(time_us);
        }
    }

    fn begin_outage(&mut self, time_us: u64) {
        self.set_head(time_us, None);
        if self.outages.last().is_none_or(|outage| outage.end != u64::MAX) {
            self.outages.push(time_us..u64::MAX);
        }
    }
}

/// Returns the index of the external fault of `kind` that explains `record`.
pub fn find_external_fault(run: &Run, kind: FaultKind, record: &Record) -> Option<usize> {
    let faults = run.plan.faults.iter().enumerate().filter(|(_, fault)| {
        fault.settings.external && fault.settings.kind == kind && fault.affects(record.process)
    });
    let distances = faults
        .map(|(index, fault)| (run.get_time_us(fault.slots.start).abs_diff(record.time_us), index));
    distances
        .min()
        .filter(|(distance_us, _)| *distance_us <= EXTERNAL_FAULT_TOLERANCE_US)
        .map(|(_, index)| index)
}

impl Timeline {
    pub fn new(run: &Run, ends: &[RecordingEnd]) -> Self {
        let mut initial = ProcessTimeline::default();
        initial.begin_outage(0);
        let mut processes = vec![initial; run.plan.processes.len()];
        let mut unscheduled_faults = Vec::new();
        let block_times_us = run.find_first_block_times_us();
        for record in run.records {
            let (process, time_us) = (&mut processes[record.process], record.time_us);
            let mut begin_outside_fault = |process: &mut ProcessTimeline, kind| {
                process.begin_outage(time_us);
                if find_external_fault(run, kind, record).is_none() {
                    unscheduled_faults.push((record.process, time_us));
                }
            };
            match &record.observation {
                Observation::Head(head) => process.set_head(time_us, Some(*head)),
                Observation::Status(status) => {
                    process.has_outside_parent = process.outside_exit_time_us.is_some();
                    if status.head.is_none() && process.has_outside_parent {
                        process.begin_outage(time_us);
                    }
                    // A block that appeared during the request was not the head at its start.
                    let request_times_us = time_us + 1..=status.get_latest_time_us(record);
                    let block_time_us = status.head.and_then(|head| block_times_us.get(&head.root));
                    if !block_time_us.is_some_and(|it| request_times_us.contains(it)) {
                        process.set_head(time_us, status.head);
                    }
                }
                Observation::Started => process.start_times_us.push(time_us),
                Observation::Exited(ExitCause::Fault { .. }) => process.begin_outage(time_us),
                Observation::Exited(ExitCause::LauncherLost) => {
                    begin_outside_fault(process, FaultKind::Kill)
                }
                Observation::Exited(ExitCause::Outside) => {
                    begin_outside_fault(process, FaultKind::Kill);
                    process.start_times_us.push(time_us);
                    process.outside_exit_time_us.get_or_insert(time_us);
                }
                Observation::PausedFromOutside => begin_outside_fault(process, FaultKind::Pause),
                // The launcher does not see what happens to a process that another parent started.
                Observation::Unreachable if process.has_outside_parent => {
                    let is_pause = find_external_fault(run, FaultKind::Pause, record).is_some();
                    begin_outside_fault(
                        process,
                        if is_pause { FaultKind::Pause } else { FaultKind::Kill },
                    )
                }
                Observation::Unreachable | Observation::Exited(ExitCause::Failure { .. }) => {
                    process.set_head(time_us, None)
                }
                _ => {}
            }
        }
        for (process, plan) in processes.iter_mut().zip(&run.plan.processes) {
            let end = &ends[plan.host_index];
            if end.is_early(run) {
                process.heads.retain(|(time_us, _)| *time_us <= end.time_us);
                process.begin_outage(end.time_us);
            }
            let gaps = end.gaps.iter().map(|gap| gap.start..gap.end + RECOVERY_SLOTS);
            process.outages.extend(gaps.map(|slots| run.get_times_us(slots)));
        }
        for fault in &run.plan.faults {
            // A node follows other rules from the upgrade until it installs it.
            if fault.settings.installs_upgrade {
                let slots = run.plan.scenario.get_last_upgrade_slot()..fault.slots.end;
                let times_us = run.get_times_us(slots);
                for index in fault.sides.keys().filter(|_| !times_us.is_empty()) {
                    processes[*index].outages.push(times_us.clone());
                }
            }
            if matches!(
                fault.settings.kind,
                FaultKind::Pause | FaultKind::Clock | FaultKind::NoDescriptors
            ) {
                let times_us =
                    run.get_times_us(fault.slots.start..fault.slots.end + RECOVERY_SLOTS);
                fault
                    .sides
                    .keys()
                    .for_each(|index| processes[*index].outages.push(times_us.clone()));
            }
        }
        Self { processes, unscheduled_faults }
    }

    /// Yields the nodes that have no outage within `times_us`, with their indices.
    pub fn iter_available(
        &self,
        times_us: Range<u64>,
    ) -> impl Iterator<Item = (usize, &ProcessTimeline)> {
        self.processes
            .iter()
            .enumerate()
            .filter(move |(_, process)| process.is_available(&times_us))
    }

    /// Returns the longest part of `times_us` throughout which two nodes outside their outages
    /// reported different heads.
    pub fn find_longest_disagreement(&self, times_us: &Range<u64>) -> Range<u64> {
        let mut events = Vec::new();
        for (index, process) in self.processes.iter().enumerate() {
            let changes = process.get_changes(times_us).iter().map(|(time_us, _)| *time_us);
            let bounds = process.outages.iter().flat_map(|outage| [outage.start, outage.end]);
            let times = changes.chain(bounds).chain([times_us.start]);
            events.extend(times.filter(|time| times_us.contains(time)).map(|time| (time, index)));
        }
        events.sort_unstable();
        let mut heads = vec![None; self.processes.len()];
        let mut counts: HashMap<Head, usize> = HashMap::new();
        let (mut start_us, mut disagreements) = (None, Vec::new());
        for (time_us, index) in events {
            let process = &self.processes[index];
            let head =
                process.get_head(time_us).filter(|_| process.is_available(&(time_us..time_us)));
            if let Some(previous) = std::mem::replace(&mut heads[index], head) {
                *counts.entry(previous).or_default() -= 1;
                counts.retain(|_, count| *count > 0);
            }
            head.into_iter().for_each(|head| *counts.entry(head).or_default() += 1);
            if counts.len() > 1 {
                start_us.get_or_insert(time_us);
            } else {
                disagreements.extend(start_us.take().map(|start_us| start_us..time_us));
            }
        }
        disagreements.extend(start_us.map(|start_us| start_us..times_us.end));
        disagreements.into_iter().max_by_key(|times| times.end - times.start).unwrap_or_default()
    }

    /// Returns the first time within `times_us` at which all of `nodes` report one head.
    pub fn find_agreement(&self, nodes: &[usize], times_us: &Range<u64>) -> Option<u64> {
        let mut heads: Vec<_> =
            nodes.iter().map(|node| self.processes[*node].get_head(times_us.start)).collect();
        let mut counts: HashMap<Option<Head>, usize> = HashMap::new();
        heads.iter().for_each(|head| *counts.entry(*head).or_default() += 1);
        if counts.len() <= 1 && !counts.contains_key(&None) {
            return Some(times_us.start);
        }
        let changes = nodes.iter().enumerate().flat_map(|(offset, node)| {
            self.processes[*node]
                .get_changes(times_us)
                .iter()
                .map(move |(time_us, head)| (*time_us, offset, *head))
        });
        let mut changes: Vec<_> = changes.collect();
        changes.sort_by_key(|(time_us, ..)| *time_us);
        changes.into_iter().find_map(|(time_us, offset, head)| {
            *counts.entry(std::mem::replace(&mut heads[offset], head)).or_default() -= 1;
            let count = counts.entry(head).or_default();
            *count += 1;
            (head.is_some() && *count == nodes.len()).then_some(time_us)
        })
    }
}
