//! P1 in a pause of proposals: once every message is delivered, all heads are equal. While new
//! messages keep arriving, few nodes share a view digest, and comparing digests shows little.

use std::collections::{HashMap, HashSet};

use super::record::Observation;
use super::{Analysis, Promise, Report};
use crate::devnet::scenario::FaultKind;
use crate::devnet::schedule::ScheduledFault;

/// Returns whether no node announced a block for a slot of `pause`.
pub(super) fn has_no_blocks(Analysis { run, .. }: &Analysis, pause: &ScheduledFault) -> bool {
    let slots = run.plan.get_chain_slots(pause);
    !run.records.iter().any(
        |record| matches!(record.observation, Observation::Block { slot, .. } if slots.contains(&slot)),
    )
}

fn check_pause(analysis: &Analysis, pause: &ScheduledFault, report: &mut Report) {
    let Analysis { run, timeline, .. } = analysis;
    // A block may be accepted shortly before its slot.
    let times_us = run.get_times_us(pause.slots.start..pause.slots.end - 0.1);
    let first_slot = pause.slots.start;
    let statuses = run.iter_statuses().take_while(|(record, _)| record.time_us <= times_us.end);
    let digests: HashMap<_, _> =
        statuses.map(|(record, status)| (record.process, status.digest_tag)).collect();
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
    // With different messages, equal heads could be a coincidence.
    let digests: HashSet<_> = nodes.iter().map(|(index, _)| digests.get(index)).collect();
    analysis.require_if_undisturbed(report, digests.len() <= 1, Promise::Coverage, || {
        format!(
            "the pause at slot {first_slot} did not deliver every message: {} nodes have {} view digests",
            nodes.len(),
            digests.len()
        )
    });
}

pub(super) fn check_pauses(analysis: &Analysis, report: &mut Report) {
    for fault in &analysis.run.plan.faults {
        if fault.settings.kind == FaultKind::PauseProposals
            && fault.slots.end <= analysis.slot_count as f64
        {
            check_pause(analysis, fault, report);
        }
    }
}
