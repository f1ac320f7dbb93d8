//! P3 and P4: verified history stays verified, and every answer equals the generated chain.

use std::collections::BTreeSet;

use cassowary_types::{Root, TreeHash};

use super::record::{HistoryProbe, Observation, Record, shorten_root};
use super::{Analysis, Promise, Report};
use crate::devnet::scenario::DiskState;

/// Returns whether a scheduled fault may have cost the process verified history by the time of
/// `record`. A replaced directory excuses the first answers after the restart. Damage is found only
/// by later reads.
fn is_loss_excused(Analysis { run, timeline, .. }: &Analysis, record: &Record) -> bool {
    let process = &timeline.processes[record.process];
    let faults = run.plan.faults.iter().filter(|fault| fault.affects(record.process));
    let mut started_faults =
        faults.filter(|fault| run.get_time_us(fault.slots.start) <= record.time_us);
    started_faults.any(|fault| match fault.settings.disk {
        DiskState::Same => false,
        DiskState::Damaged | DiskState::Truncated => fault.settings.files.starts_with("history/"),
        DiskState::Old | DiskState::Empty => {
            // A loss shows only in a status, and a head event can precede the first one.
            let fault_time_us = run.get_time_us(fault.slots.start);
            let end_time_us = run.get_time_us(fault.slots.end);
            let start_time_us = process.start_times_us.iter().find(|it| **it >= fault_time_us);
            let is_first_status = start_time_us.is_some_and(|start_time_us| {
                // After an early external fault, `start_time_us` can be that of another restart.
                let times_us = end_time_us.min(*start_time_us)..record.time_us;
                let mut statuses = run.iter_statuses().map(|(status_record, _)| status_record);
                !statuses.any(|it| it.process == record.process && times_us.contains(&it.time_us))
            });
            let times_us = end_time_us..record.time_us;
            is_first_status || process.find_first_head(&times_us).is_none()
        }
    })
}

/// Judges the loss of verified history that `record` shows.
fn check_loss(
    analysis: &Analysis,
    record: &Record,
    report: &mut Report,
    describe: impl Fn() -> String,
) {
    report.count("verified_history_withdrawn");
    if is_loss_excused(analysis, record) {
        return;
    }
    let process = &analysis.timeline.processes[record.process];
    let times_us = analysis.run.get_detection_times_us(record.time_us);
    if process.outside_exit_time_us.is_none_or(|time_us| time_us > times_us.end) {
        report.require(false, Promise::P3, describe);
    } else if process.is_available(&times_us) {
        // A replaced directory shows at the restart. Whether a file was damaged is unknown.
        report.waive(Promise::P3, || format!("{}, but it was restarted from outside", describe()));
    }
}

fn check_probe(
    analysis: &Analysis,
    record: &Record,
    probe: &HistoryProbe,
    finalized_root: Option<Root>,
    report: &mut Report,
) {
    let Analysis { run, tree, .. } = analysis;
    let (name, slot, http_status) = (run.get_name(record), probe.slot, probe.http_status);
    let Some(answer) = probe.answer else {
        report.count("history_requests_refused");
        if probe.was_reported_verified {
            check_loss(analysis, record, report, || {
                format!("{name} reported slot {slot} verified, then answered {http_status}")
            });
        }
        return report.require(http_status == 503, Promise::P4, || {
            format!("{name} answered {http_status} without a record for slot {slot}, expected 503")
        });
    };
    report.count("history_records_checked");
    report.require(answer.is_branch_valid, Promise::P4, || {
        format!("{name} served slot {slot} with an invalid branch")
    });
    // The trusted block can be newer than the last finalized checkpoint that a poll saw.
    let is_unrelated = |root| {
        [(root, answer.trusted_root), (answer.trusted_root, root)]
            .iter()
            .all(|(root, ancestor)| tree.has_ancestor(*root, *ancestor) == Some(false))
    };
    report.require(!finalized_root.is_some_and(is_unrelated), Promise::P4, || {
        format!("{name} proved slot {slot} against {}, which is not finalized", answer.trusted_root)
    });
    let (expected_root, expected_payload) = match (run.get_generated_slot)(slot) {
        Some(truth) if truth.header.slot < slot => (Some(truth.header.tree_hash_root()), None),
        Some(truth) => (
            Some(truth.header.tree_hash_root()),
            truth.payload_included.or(answer.payload_included),
        ),
        None => (tree.get_ancestor_root(answer.trusted_root, slot), answer.payload_included),
    };
    let is_equal = expected_root.is_none_or(|root| shorten_root(root) == answer.header_tag)
        && answer.payload_included == expected_payload;
    report.require(is_equal, Promise::P4, || {
        format!("{name} served the header {:#018x} with payload {:?} for slot {slot}, expected {expected_root:?} with payload {expected_payload:?}", answer.header_tag, answer.payload_included)
    });
}

pub(super) fn check_history(analysis: &Analysis, report: &mut Report) {
    let run = analysis.run;
    let finalized = run.iter_statuses().filter_map(|(_, status)| status.finalized).max();
    for record in run.records {
        match &record.observation {
            Observation::HistoryProbe(probe) => check_probe(
                analysis,
                record,
                probe,
                finalized.map(|checkpoint| checkpoint.root),
                report,
            ),
            Observation::RangeLost { first_slot, last_slot } => {
                check_loss(analysis, record, report, || {
                    let name = run.get_name(record);
                    format!(
                        "{name} no longer lists all of slots {first_slot} to {last_slot} as verified"
                    )
                });
            }
            _ => {}
        }
    }
    let withdrawals = run.records.iter().filter(|record| match &record.observation {
        Observation::HistoryProbe(probe) => probe.was_reported_verified && probe.answer.is_none(),
        observation => matches!(observation, Observation::RangeLost { .. }),
    });
    let names = BTreeSet::from_iter(withdrawals.map(|record| run.get_name(record)));
    report.add_count("nodes_with_withdrawn_history", names.len() as u64);
}
