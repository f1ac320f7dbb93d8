//! P5: heads are equal within two slots after a partition heals, and stay equal.

use super::report::Heal;
use super::timeline::RECOVERY_SLOTS;
use super::{Analysis, Promise, Report};
use crate::devnet::scenario::FaultKind;

/// A slower convergence is reported as infinite.
const MAX_MEASURED_SLOTS: f64 = 32.0;
/// Heads must be equal at some instant within this many slots before the end of a run.
const FINAL_SLOT_COUNT: f64 = 4.0;

/// The launcher does not see a pause of a process that something else has restarted. No other
/// fault excuses the running nodes from agreeing.
fn require_convergence(
    analysis: &Analysis,
    report: &mut Report,
    holds: bool,
    describe: impl Fn() -> String,
) {
    if analysis.timeline.processes.iter().any(|process| process.outside_exit_time_us.is_some()) {
        analysis.require_if_undisturbed(report, holds, Promise::P5, describe);
    } else {
        report.require(holds, Promise::P5, describe);
    }
}

pub(super) fn check_convergence(analysis: &Analysis, report: &mut Report) {
    let Analysis { run, timeline, .. } = analysis;
    let end_slot = analysis.slot_count as f64;
    let partitions = run.plan.faults.iter().enumerate();
    let partitions = partitions.filter(|(_, fault)| fault.settings.kind == FaultKind::Partition);
    let is_partitioned = |first_slot: f64, last_slot: f64| {
        partitions
            .clone()
            .any(|(_, fault)| fault.slots.start < last_slot && first_slot < fault.slots.end)
    };
    let list_available = |run_slots| {
        Vec::from_iter(timeline.iter_available(run.get_times_us(run_slots)).map(|(index, _)| index))
    };
    for (fault_index, fault) in partitions.clone() {
        let (heal_slot, deadline_slot) = (fault.slots.end, fault.slots.end + RECOVERY_SLOTS);
        if deadline_slot > end_slot || is_partitioned(heal_slot, deadline_slot) {
            continue;
        }
        let nodes = list_available(heal_slot..deadline_slot);
        let times_us = run.get_times_us(heal_slot..end_slot.min(heal_slot + MAX_MEASURED_SLOTS));
        let agreement_us = timeline.find_agreement(&nodes, &times_us);
        let convergence_slots = agreement_us
            .map_or(f64::INFINITY, |time_us| (run.get_run_slot(time_us) - heal_slot).max(0.0));
        require_convergence(analysis, report, convergence_slots <= RECOVERY_SLOTS, || {
            format!(
                "heads were equal {convergence_slots:.2} slots after the heal at slot {heal_slot}"
            )
        });

        // Each new block makes heads differ for a moment, so the time of P5 applies again.
        let start_slots = partitions.clone().map(|(_, fault)| fault.slots.start);
        let next_slot = start_slots.filter(|slot| *slot > heal_slot).fold(end_slot, f64::min);
        let disagreement_us = timeline.find_longest_disagreement(
            &(agreement_us.unwrap_or(u64::MAX)..run.get_time_us(next_slot)),
        );
        let first_slot = run.get_run_slot(disagreement_us.start);
        let max_disagreement_slots = run.get_run_slot(disagreement_us.end) - first_slot;
        require_convergence(analysis, report, max_disagreement_slots <= RECOVERY_SLOTS, || {
            format!(
                "after the heal at slot {heal_slot}, heads differed again for {max_disagreement_slots:.2} slots from slot {first_slot:.2}"
            )
        });
        // A partition may only keep a joiner from starting. Its heal then compares no heads.
        report.add_count("heals_checked", (nodes.len() >= 2).into());
        let node_count = nodes.len();
        report.heals.push(Heal {
            fault_index,
            node_count,
            convergence_slots,
            max_disagreement_slots,
        });
    }
    let values: Vec<_> = report.heals.iter().map(|heal| heal.max_disagreement_slots).collect();
    report.add_figure("disagreement_after_heal_slots", values);
    let values: Vec<_> = report.heals.iter().map(|heal| heal.convergence_slots).collect();
    report.add_figure("heal_to_equal_heads_slots", values);

    let first_slot = end_slot - FINAL_SLOT_COUNT;
    if first_slot >= 0.0 && !is_partitioned(first_slot, end_slot) {
        let nodes = list_available(first_slot..end_slot);
        let agreement = timeline.find_agreement(&nodes, &run.get_times_us(first_slot..end_slot));
        require_convergence(analysis, report, agreement.is_some(), || {
            format!("heads were never equal in the last {FINAL_SLOT_COUNT} slots")
        });
    }
}
