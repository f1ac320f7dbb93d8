//! P1 in a pause of proposals: once every message is delivered, all heads are equal. While new
//! messages keep arriving, few nodes share a view digest, and comparing digests shows little.

use std::collections::HashSet;

use super::record::Observation;
use super::{Analysis, Promise, Report};
use crate::devnet::scenario::{FaultKind, MIN_PROPOSAL_PAUSE_SLOTS};
use crate::devnet::schedule::ScheduledFault;

/// Returns whether no node announced a block for a slot of `pause`.
pub(super) fn has_no_blocks(Analysis { run, .. }: &Analysis, pause: &ScheduledFault) -> bool {
    let slots = run.plan.get_chain_slots(pause);
    !run.records.iter().any(
        |record| matches!(record.observation, Observation::Block { slot, .. } if slots.contains(&slot)),
    )
}

/// Returns the slots until all digests were equal.
fn check_pause(analysis: &Analysis, pause: &ScheduledFault, report: &mut Report) -> f64 {
    let Analysis { run, timeline, .. } = analysis;
    // A block may be accepted shortly before its slot.
    let times_us = run.get_times_us(pause.slots.start..pause.slots.end - 0.1);
    let first_slot = pause.slots.start;
    let block_times_us = run.find_first_block_times_us().into_values();
    let next_block_time_us = block_times_us.filter(|it| *it > times_us.end).min();
    // Each process's last digest, and when it first reported it.
    let mut digests = vec![(None, 0); run.plan.processes.len()];
    for (record, status) in run.iter_statuses().take_while(|(it, _)| it.time_us <= times_us.end) {
        let is_of_pause =
            next_block_time_us.is_none_or(|it| status.get_latest_time_us(record) < it);
        if is_of_pause && digests[record.process].0 != status.digest_tag {
            digests[record.process] = (status.digest_tag, record.time_us);
        }
    }
    let nodes = Vec::from_iter(timeline.iter_available(times_us.clone()));
    analysis.require_if_undisturbed(report, nodes.len() >= 2, Promise::Coverage, || {
        format!("no two nodes were running in the pause at slot {first_slot}")
    });
    report.count("pauses_checked");
    report.add_count("heads_compared_in_pauses", nodes.len() as u64);
    for pair in nodes.windows(2) {
        let [(name, head), (next_name, next_head)] = [pair[0], pair[1]]
            .map(|(index, node)| (&run.plan.processes[index].name, node.get_head(times_us.end)));
        report.require(head == next_head && head.is_some(), Promise::P1, || {
            format!(
                "at the end of the pause at slot {first_slot}, {name} has {head:?} and {next_name} has {next_head:?}"
            )
        });
    }
    // Limits may slow the delivery of a flood's messages, but heads have only the time of P5.
    let disagreement_us = timeline.find_longest_disagreement(
        &(run.get_time_us(first_slot + MIN_PROPOSAL_PAUSE_SLOTS)..times_us.end),
    );
    report.require(disagreement_us.is_empty(), Promise::P5, || {
        let last_slot = run.get_run_slot(disagreement_us.end);
        format!("in the pause at slot {first_slot}, heads still differed at slot {last_slot:.2}")
    });
    // With different messages, equal heads could be a coincidence.
    let last_change_us =
        nodes.iter().map(|(index, _)| digests[*index].1).fold(times_us.start, u64::max);
    let digests: HashSet<_> = nodes.iter().map(|(index, _)| digests[*index].0).collect();
    analysis.require_if_undisturbed(report, digests.len() <= 1, Promise::Coverage, || {
        format!(
            "the pause at slot {first_slot} did not deliver every message: {} nodes have {} view digests",
            nodes.len(),
            digests.len()
        )
    });
    if digests.len() == 1 { run.get_run_slot(last_change_us) - first_slot } else { f64::INFINITY }
}

pub(super) fn check_pauses(analysis: &Analysis, report: &mut Report) {
    let pauses = analysis.run.plan.faults.iter().filter(|fault| {
        fault.settings.kind == FaultKind::PauseProposals
            && fault.slots.end <= analysis.slot_count as f64
    });
    let durations = Vec::from_iter(pauses.map(|pause| check_pause(analysis, pause, report)));
    report.add_figure("pause_to_equal_digests_slots", durations);
}
