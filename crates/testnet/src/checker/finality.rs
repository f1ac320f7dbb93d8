//! P2: finality never reverts or conflicts, and every head descends from it.

use std::collections::{BTreeSet, HashMap, HashSet};

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Checkpoint, Root, get_epoch, get_start_slot};

use super::block_tree::BlockTree;
use super::{Analysis, Milestone, Promise, Report};

/// `is_final_report` says that the reporting node stopped before its blocks could be fetched.
fn check_ancestry(
    tree: &BlockTree,
    root: Root,
    finalized: Checkpoint,
    is_final_report: bool,
    report: &mut Report,
) {
    let Some(ancestor) = tree.get_ancestor_root(root, get_start_slot(finalized.epoch)) else {
        if !is_final_report {
            report.waive(Promise::P2, || {
                format!(
                    "the blocks from {root} back to the checkpoint {finalized} are not recorded"
                )
            });
        }
        return report.count("ancestries_unknown");
    };
    report.count("ancestries_checked");
    report.require(ancestor == finalized.root, Promise::P2, || {
        format!("block {root} does not descend from the finalized checkpoint {finalized}")
    });
}

pub(super) fn check_finality(analysis: &Analysis, report: &mut Report) {
    let Analysis { run, tree, timeline, .. } = analysis;
    // The highest checkpoint of each process, and when it was last reported.
    let mut highest: HashMap<usize, (Checkpoint, u64)> = HashMap::new();
    let mut checkpoints = BTreeSet::new();
    let mut checked_heads = HashSet::new();
    for (record, status) in run.iter_statuses() {
        let Some(finalized) = status.finalized else { continue };
        checkpoints.insert(finalized);
        let (previous, time_us) = *highest.entry(record.process).or_insert((finalized, 0));
        if previous.epoch <= finalized.epoch {
            highest.insert(record.process, (finalized, record.time_us));
        }
        let has_restarted =
            timeline.processes[record.process].has_restarted(&(time_us..record.time_us));
        let promise = if has_restarted { Promise::P6 } else { Promise::P2 };
        report.require(previous.epoch <= finalized.epoch, promise, || {
            format!("{}: finality reverted from {previous} to {finalized}", run.get_name(record))
        });
        if let Some(head) = status.head.filter(|head| checked_heads.insert((head.root, finalized)))
        {
            let times_us = record.time_us..run.get_detection_times_us(record.time_us).end;
            let is_final_report = times_us.end >= analysis.get_end_time_us()
                || !timeline.processes[record.process].is_available(&times_us);
            check_ancestry(tree, head.root, finalized, is_final_report, report);
        }
    }
    for (earlier, later) in checkpoints.iter().zip(checkpoints.iter().skip(1)) {
        report.require(earlier.epoch < later.epoch, Promise::P2, || {
            format!("both {earlier} and {later} were reported as finalized")
        });
        check_ancestry(tree, later.root, *earlier, false, report);
    }

    let scenario = &run.plan.scenario;
    let start_epoch = get_epoch(scenario.history_slots);
    let end_epoch = start_epoch + scenario.slots / SLOTS_PER_EPOCH;
    let expected_epoch = end_epoch.saturating_sub(scenario.checks.finality_lag_epochs);
    // The generated history itself can end in a stretch without finality.
    let is_due = expected_epoch >= start_epoch && end_epoch >= scenario.checks.finality_lag_epochs;
    for process in analysis.iter_final_nodes().filter(|_| is_due) {
        let epoch = highest.get(&process.index).map(|(checkpoint, _)| checkpoint.epoch);
        analysis.require_by_deadline(
            report,
            (process, Milestone::FirstHead),
            epoch >= Some(expected_epoch),
            || {
                format!(
                    "{} finalized epoch {epoch:?}, expected {expected_epoch} or later",
                    process.name
                )
            },
        );
    }
    let new_epochs = checkpoints.iter().filter(|checkpoint| checkpoint.epoch >= start_epoch);
    report.add_count("epochs_finalized", new_epochs.count() as u64);
}
