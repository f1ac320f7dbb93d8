//! How much of a run each host recorded. A host that is lost costs only its own samples.

use std::collections::BTreeMap;

use super::record::{ExitCause, Observation, Record};
use super::timeline::find_external_fault;
use super::{Analysis, Promise, Report, Run};
use crate::devnet::scenario::FaultKind;

/// Where one host's records end.
#[derive(Clone, Copy, Default)]
pub(super) struct RecordingEnd {
    /// Zero for a host without records.
    pub time_us: u64,
    /// Whether the scenario has the host lose power then, for the rest of the run.
    is_scheduled: bool,
}

impl RecordingEnd {
    pub fn count_slots(&self, run: &Run) -> u64 {
        (run.get_run_slot(self.time_us) as u64).min(run.plan.scenario.slots)
    }

    pub fn is_early(&self, run: &Run) -> bool {
        !self.is_scheduled && self.count_slots(run) < run.plan.scenario.slots
    }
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
            _ => continue,
        };
        if let Some(end) = ends.get_mut(host_index) {
            let is_scheduled = is_final_power_loss(run, record);
            *end = RecordingEnd { time_us: record.time_us, is_scheduled };
        }
    }
    ends
}

pub(super) fn check_hosts(Analysis { run, ends, slot_count, .. }: &Analysis, report: &mut Report) {
    report.add_count("slots_recorded", *slot_count);
    let mut early_hosts: BTreeMap<Option<u64>, Vec<usize>> = BTreeMap::new();
    for (index, end) in ends.iter().enumerate().filter(|(_, end)| end.is_early(run)) {
        report.count("hosts_incomplete");
        early_hosts.entry((end.time_us > 0).then(|| end.count_slots(run))).or_default().push(index);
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
