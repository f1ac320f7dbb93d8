//! P6: a node that starts catches up before it reports a head.

use std::collections::BTreeMap;

use cassowary_types::{Head, get_epoch};

use super::record::{ExitCause, Observation};
use super::{Analysis, Milestone, Promise, Report, Run};
use crate::devnet::plan::ProcessPlan;
use crate::devnet::scenario::KeysState;

/// Returns the lowest head slot that a node without any outage reported from one slot before
/// `start_us` until `report_us`. A node that caught up in that time has at least this slot.
fn find_lowest_peer_slot(
    Analysis { run, timeline, .. }: &Analysis,
    start_us: u64,
    report_us: u64,
) -> Option<u64> {
    let times_us = start_us.saturating_sub(run.get_slot_us())..report_us;
    let heads = timeline.iter_available(times_us.clone()).flat_map(|(_, peer)| {
        let changes = peer.get_changes(&times_us).iter().filter_map(|(_, head)| *head);
        changes.chain(peer.get_head(times_us.start))
    });
    heads.map(|head| head.slot).min()
}

/// With no running node to compare `head` with, it may not precede the last one before `start_us`.
fn check_own_last_head(
    Analysis { tree, timeline, .. }: &Analysis,
    process: &ProcessPlan,
    start_us: u64,
    head: Head,
    report: &mut Report,
) {
    let changes = timeline.processes[process.index].get_changes(&(0..start_us));
    let Some(last_head) = changes.iter().rev().find_map(|(_, head)| *head) else { return };
    report.count("first_heads_compared");
    // The block of the last head may be unrecorded, since its node was killed.
    let is_older =
        head.slot < last_head.slot && tree.has_ancestor(last_head.root, head.root) != Some(false);
    report.require(!is_older, Promise::P6, || {
        format!(
            "{} reported a head of slot {} after a restart, and of slot {} before it",
            process.name, head.slot, last_head.slot
        )
    });
}

/// Returns the run slot from which a node that started at `start_slot` can report a head. On an old
/// or lost keys directory, it waits for the highest finality that it can have reported.
fn find_earliest_head_slot(run: &Run, process: &ProcessPlan, start_slot: f64) -> f64 {
    let restores = run.plan.faults.iter().filter(|fault| {
        fault.affects(process.index)
            && fault.settings.keys != KeysState::Current
            && fault.slots.start <= start_slot
    });
    let Some(restore_slot) = restores.map(|fault| fault.slots.end.ceil() as u64).max() else {
        return start_slot;
    };
    let epoch = get_epoch(run.plan.scenario.history_slots + restore_slot).saturating_sub(1);
    let report = run
        .iter_statuses()
        .find(|(_, status)| status.finalized.is_some_and(|it| it.epoch >= epoch));
    report.map_or(f64::INFINITY, |(record, _)| run.get_run_slot(record.time_us).max(start_slot))
}

/// P5 omits a node until its first head, so that is due once no fault or start has happened for the
/// settling time.
fn check_first_head_times(analysis: &Analysis, report: &mut Report) {
    let Analysis { run, timeline, rates, ends, .. } = analysis;
    let starts = run.plan.processes.iter().map(|process| process.start_slot..process.start_slot);
    let mut disturbances =
        Vec::from_iter(run.plan.faults.iter().map(|fault| fault.slots.clone()).chain(starts));
    disturbances.sort_by(|left, right| left.start.total_cmp(&right.start));
    for plan in run.plan.processes.iter().filter(|process| process.is_honest_node()) {
        let process = &timeline.processes[plan.index];
        for &start_us in &process.start_times_us {
            let start_slot = run.get_run_slot(start_us).max(0.0);
            let get_due_slot =
                |slot| slot + rates.compute_settling_slots(plan, Milestone::FirstHead, slot);
            let due_slot = get_due_slot(find_earliest_head_slot(run, plan, start_slot));
            let due_slot = disturbances.iter().fold(due_slot, |due_slot, it| {
                if it.start < due_slot { due_slot.max(get_due_slot(it.end)) } else { due_slot }
            });
            let is_on_time = due_slot > ends[plan.host_index].count_slots(run) as f64
                || process.find_first_head(&(start_us..run.get_time_us(due_slot))).is_some();
            // Something else chooses when to restart a process that it has ended.
            let is_own_start = process.outside_exit_time_us.is_none_or(|time| start_us < time);
            analysis.require_if_undisturbed(report, is_on_time || !is_own_start, Promise::Progress, || {
                format!(
                    "{} started at run slot {start_slot:.1}, and had no head by slot {due_slot:.1}",
                    plan.name
                )
            });
        }
    }
}

pub(super) fn check_restarts(analysis: &Analysis, report: &mut Report) {
    let Analysis { run, timeline, .. } = analysis;
    let mut durations_ms = Vec::new();
    for (plan, process) in run.plan.processes.iter().zip(&timeline.processes) {
        // Of several starts before one report, the last counts.
        let mut reports = BTreeMap::new();
        for (start_index, &start_us) in process.start_times_us.iter().enumerate() {
            if let Some((report_us, head)) = process.find_first_head(&(start_us..u64::MAX)) {
                reports.insert(report_us, (start_index, start_us, head));
            }
        }
        for (report_us, (start_index, start_us, head)) in reports {
            if start_index > 0 {
                report.count("restarts_caught_up");
                durations_ms.push((report_us - start_us) as f64 / 1000.0);
            }
            let Some(lowest_slot) = find_lowest_peer_slot(analysis, start_us, report_us) else {
                check_own_last_head(analysis, plan, start_us, head, report);
                continue;
            };
            report.count("first_heads_compared");
            report.require(head.slot >= lowest_slot, Promise::P6, || {
                format!(
                    "{} started at run slot {:.1} and reported a head of slot {}, but every running node had {lowest_slot} or later",
                    plan.name, run.get_run_slot(start_us), head.slot
                )
            });
        }
    }
    report.add_figure("restart_to_head_ms", durations_ms);
    check_first_head_times(analysis, report);

    for record in run.records {
        if let Observation::Exited(ExitCause::Failure { message }) = &record.observation {
            report.require(false, Promise::Progress, || {
                format!("{} failed with {message}", run.get_name(record))
            });
        }
    }
    for process in analysis.iter_final_nodes() {
        let head = timeline.processes[process.index].get_head(analysis.get_end_time_us());
        analysis.require_by_deadline(
            report,
            (process, Milestone::FirstHead),
            head.is_some(),
            || format!("{} reported no head at the end of the run", process.name),
        );
    }
}
