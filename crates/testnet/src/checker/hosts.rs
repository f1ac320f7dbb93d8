//! How much of a run each host recorded. A host that is lost costs only its own samples.

use std::collections::BTreeMap;
use std::ops::Range;

use super::record::{ExitCause, Observation, Record};
use super::timeline::{EXTERNAL_FAULT_TOLERANCE_US, find_external_fault};
use super::{Analysis, Promise, Report, Run};
use crate::devnet::gap_detector::get_min_gap;
use crate::devnet::plan::Plan;
use crate::devnet::scenario::FaultKind;

/// Where one host's records end, and what they lack before that.
#[derive(Clone, Default)]
pub(super) struct RecordingEnd {
    /// Zero for a host without records.
    pub time_us: u64,
    /// Whether the scenario has the host lose power then, for the rest of the run.
    is_scheduled: bool,
    /// The run slots in which the launcher did not run, outside the schedule.
    pub gaps: Vec<Range<f64>>,
}

impl RecordingEnd {
    pub fn count_slots(&self, run: &Run) -> u64 {
        (run.get_run_slot(self.time_us) as u64).min(run.plan.scenario.slots)
    }

    pub fn is_early(&self, run: &Run) -> bool {
        !self.is_scheduled && self.count_slots(run) < run.plan.scenario.slots
    }

    pub fn is_incomplete(&self, run: &Run) -> bool {
        self.is_early(run) || !self.gaps.is_empty()
    }

    pub fn iter_recorded_slots(&self, run: &Run) -> impl Iterator<Item = u64> {
        let is_in_gap =
            |slot: f64| self.gaps.iter().any(|gap| gap.start < slot + 1.0 && slot < gap.end);
        (0..self.count_slots(run)).filter(move |slot| !is_in_gap(*slot as f64))
    }
}

/// Returns the run slots within `times_us`, during which a host did not record. Returns `None` if
/// there are none, or if an external kill or pause of the whole host explains them.
pub fn find_missed_slots(
    plan: &Plan,
    start_time_us: u64,
    host_index: usize,
    times_us: &Range<u64>,
) -> Option<Range<f64>> {
    let slot_us = plan.scenario.slot_ms as f64 * 1000.0;
    let [start_slot, end_slot] = [times_us.start, times_us.end].map(|time_us| {
        (time_us.saturating_sub(start_time_us) as f64 / slot_us).min(plan.scenario.slots as f64)
    });
    let tolerance_slots = EXTERNAL_FAULT_TOLERANCE_US as f64 / slot_us;
    let min_gap_slots = get_min_gap(plan.scenario.get_slot_duration()).as_micros() as f64 / slot_us;
    let is_scheduled = plan.faults.iter().any(|fault| {
        let mut processes = plan.processes.iter().filter(|it| it.host_index == host_index);
        fault.settings.external
            && matches!(fault.settings.kind, FaultKind::Kill | FaultKind::Pause)
            && processes.all(|process| fault.affects(process.index))
            && (start_slot - fault.slots.start).abs() <= tolerance_slots
            && end_slot <= fault.slots.end + tolerance_slots
            // A pause may be shifted, but not extended. Only a kill is followed by a boot.
            && (fault.settings.kind == FaultKind::Kill
                || end_slot - start_slot <= fault.slots.end - fault.slots.start + min_gap_slots)
    });
    (start_slot < end_slot && !is_scheduled).then_some(start_slot..end_slot)
}

fn is_final_power_loss(run: &Run, record: &Record) -> bool {
    matches!(record.observation, Observation::Exited(ExitCause::LauncherLost))
        && find_external_fault(run, FaultKind::Kill, record)
            .is_some_and(|index| run.plan.faults[index].slots.end >= run.plan.scenario.slots as f64)
}

/// Returns the end of each host, by its index.
pub(super) fn find_recording_ends(run: &Run) -> Vec<RecordingEnd> {
    let mut ends = vec![RecordingEnd::default(); run.plan.hosts.len()];
    for record in run.records {
        let host_index = match record.observation {
            Observation::RunEnded { host_index } => host_index,
            Observation::Exited(ExitCause::LauncherLost) => {
                run.plan.processes[record.process].host_index
            }
            Observation::RecordingGap { host_index, ref times_us } => {
                if let Some(end) = ends.get_mut(host_index) {
                    end.gaps.extend(find_missed_slots(
                        run.plan,
                        run.start_time_us,
                        host_index,
                        times_us,
                    ));
                }
                continue;
            }
            _ => continue,
        };
        if let Some(end) = ends.get_mut(host_index) {
            (end.time_us, end.is_scheduled) = (record.time_us, is_final_power_loss(run, record));
        }
    }
    ends
}

pub(super) fn check_hosts(Analysis { run, ends, .. }: &Analysis, report: &mut Report) {
    let slot_counts = ends.iter().map(|end| end.iter_recorded_slots(run).count() as u64);
    report.add_count("slots_recorded", slot_counts.max().unwrap_or(0));
    let mut early_hosts: BTreeMap<Option<u64>, Vec<usize>> = BTreeMap::new();
    for (index, end) in ends.iter().enumerate().filter(|(_, end)| end.is_incomplete(run)) {
        report.count("hosts_incomplete");
        for Range { start, end } in &end.gaps {
            report.waive(Promise::Coverage, || {
                format!("host {index} recorded nothing from slot {start:.1} to slot {end:.1}")
            });
        }
        if end.is_early(run) {
            early_hosts
                .entry((end.time_us > 0).then(|| end.count_slots(run)))
                .or_default()
                .push(index);
        }
    }
    let planned_count = run.plan.scenario.slots;
    for (slot_count, hosts) in early_hosts {
        report.waive(Promise::Coverage, || match slot_count {
            Some(count) if ends.len() == 1 => {
                format!("the run was interrupted after {count} of {planned_count} slots")
            }
            Some(count) => format!(
                "hosts {hosts:?} stopped recording after {count} of {planned_count} slots, and give no later sample"
            ),
            None => format!("hosts {hosts:?} have no records, and give no sample"),
        });
    }
}
