//! P6: a node that starts catches up before it reports a head.

use std::collections::BTreeMap;

use super::record::{ExitCause, Observation};
use super::{Analysis, Promise, Report};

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

    for record in run.records {
        if let Observation::Exited(ExitCause::Failure { message }) = &record.observation {
            report.require(false, Promise::Progress, || {
                format!("{} failed with {message}", run.get_name(record))
            });
        }
    }
    for process in analysis.iter_settled_nodes() {
        let head = timeline.processes[process.index].get_head(analysis.get_end_time_us());
        analysis.require_if_undisturbed(report, head.is_some(), Promise::Progress, || {
            format!("{} reported no head at the end of the run", process.name)
        });
    }
}
