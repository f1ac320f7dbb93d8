//! A run proves nothing unless its faults took effect.

use std::collections::BTreeSet;

use super::pauses::has_no_blocks;
use super::record::{ExitCause, Observation, Record};
use super::report::{FaultOutcome, MAX_LISTED_COUNT};
use super::timeline::find_external_fault;
use super::{Analysis, Promise, Report};
use crate::devnet::scenario::FaultKind;
use crate::devnet::schedule::ScheduledFault;

/// Returns whether heads differed throughout a slot of the partition, or a node that had started
/// before it could not join.
fn has_split_heads(analysis: &Analysis, fault: &ScheduledFault) -> bool {
    let Analysis { run, timeline, .. } = analysis;
    let end_slot = fault.slots.end.min(analysis.slot_count as f64);
    let mut windows = (0..(2.0 * (end_slot - fault.slots.start - 1.0) + 1.0) as u64).map(|index| {
        let first_slot = fault.slots.start + index as f64 / 2.0;
        run.get_times_us(first_slot..first_slot + 1.0)
    });
    let times_us = run.get_times_us(fault.slots.start..end_slot);
    let middle_us = times_us.start.midpoint(times_us.end);
    windows.any(|times_us| {
        let nodes =
            Vec::from_iter(timeline.iter_available(times_us.clone()).map(|(index, _)| index));
        timeline.find_agreement(&nodes, &times_us).is_none()
    }) || fault.sides.keys().map(|index| &timeline.processes[*index]).any(|process| {
        process.has_restarted(&(0..middle_us))
            && process.find_first_head(&(0..times_us.end)).is_none()
    })
}

fn has_taken_effect(analysis: &Analysis, fault: &ScheduledFault, evidence: &[&Record]) -> bool {
    let Analysis { run, timeline, .. } = analysis;
    let (index, kind, times_us) =
        (fault.index, fault.settings.kind, run.get_times_us(fault.slots.clone()));
    match kind {
        _ if fault.slots.start >= analysis.slot_count as f64 => return false,
        FaultKind::Partition => return has_split_heads(analysis, fault),
        FaultKind::PauseProposals => return has_no_blocks(analysis, fault),
        _ => {}
    }
    let targets = fault.sides.keys().map(|index| (*index, &timeline.processes[*index]));
    let mut started_targets =
        targets.filter(|(_, process)| process.has_restarted(&(0..times_us.start))).peekable();
    if started_targets.peek().is_none() {
        return false;
    }
    if kind == FaultKind::Pause && fault.settings.external {
        let margin_us = (times_us.end - times_us.start) / 4;
        let middle_us = times_us.start + margin_us..times_us.end - margin_us;
        return started_targets.all(|(_, process)| process.find_first_head(&middle_us).is_none());
    }
    let records = evidence.iter().filter(|record| match &record.observation {
        Observation::Exited(ExitCause::Fault { fault_index }) => *fault_index == index,
        Observation::Exited(ExitCause::Outside | ExitCause::LauncherLost) => {
            find_external_fault(run, FaultKind::Kill, record) == Some(index)
        }
        // The launcher sees no exit of a process that something else has restarted.
        Observation::Unreachable => {
            let exit_time_us = timeline.processes[record.process].outside_exit_time_us;
            exit_time_us.is_some_and(|time_us| time_us < record.time_us)
                && find_external_fault(run, FaultKind::Kill, record) == Some(index)
        }
        // A full or failing disk has an effect only once it stops the node.
        Observation::FaultApplied { fault_index } => {
            *fault_index == index && !matches!(kind, FaultKind::FullDisk | FaultKind::FailingDisk)
        }
        _ => false,
    });
    let affected: BTreeSet<_> = records.map(|record| record.process).collect();
    if kind == FaultKind::HoldVotes {
        // A node need not have a vote to hold.
        return !affected.is_empty();
    }
    started_targets.all(|(index, _)| affected.contains(&index))
}

pub(super) fn check_faults(analysis: &Analysis, report: &mut Report) {
    let Analysis { run, timeline, .. } = analysis;
    let evidence = Vec::from_iter(run.records.iter().filter(|record| {
        use Observation::*;
        matches!(record.observation, Exited(_) | FaultApplied { .. } | Unreachable)
    }));
    for fault in &run.plan.faults {
        let (index, kind, slots) =
            (fault.index, fault.settings.kind, [fault.slots.start, fault.slots.end]);
        let took_effect = has_taken_effect(analysis, fault, &evidence);
        let targets = fault.settings.describe_targets();
        report.faults.push(FaultOutcome { kind, slots, targets, took_effect });
        report.add_count("faults_in_effect", took_effect.into());
        analysis.require_if_undisturbed(report, took_effect, Promise::Coverage, || {
            format!("fault {index} ({kind:?} at slot {}) did not take effect", slots[0])
        });
    }
    let checks = &run.plan.scenario.checks;
    for (process, time_us) in &timeline.unscheduled_faults {
        report.count("unscheduled_faults");
        let (name, run_slot) = (&run.plan.processes[*process].name, run.get_run_slot(*time_us));
        let description = format!(
            "{name} was killed, paused or lost at slot {run_slot:.1}, outside the schedule"
        );
        report.require(checks.allows_unscheduled_faults, Promise::Coverage, || description.clone());
        report.unscheduled_faults.push(description);
    }
    report.unscheduled_faults.truncate(MAX_LISTED_COUNT);
    for (name, minimum) in &checks.min_counts {
        let count = report.counts.get(name).copied().unwrap_or(0);
        analysis.require_if_undisturbed(report, count >= *minimum, Promise::Coverage, || {
            format!("{name} is {count}, expected at least {minimum}")
        });
    }
}
