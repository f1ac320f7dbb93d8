//! Checks what clients observed against the promises. It uses no code of the node's verifiers:
//! history is compared with the generated chain.

mod activity;
mod block_tree;
mod builders;
mod chain;
mod convergence;
mod deadlines;
mod duties;
mod faults;
mod finality;
mod heads;
mod history;
mod hosts;
mod joins;
mod latency;
pub mod ledger;
mod old_reads;
mod paths;
mod pauses;
mod peer_graph;
pub mod proof;
mod read_back;
pub mod record;
pub mod record_file;
mod relays;
mod report;
mod restarts;
mod series;
mod signatures;
#[cfg(test)]
mod tests;
mod timeline;
mod usage;

use std::collections::HashMap;
use std::ops::Range;

use cassowary_types::{Root, Slot};
use record::{Observation, Record, StatusSample};
pub use report::{Distribution, Outcome, PayloadGroup, Promise, Report, Violation};

use self::block_tree::BlockTree;
use self::deadlines::{Milestone, TransferRates, is_disturbed_at_end};
pub(crate) use self::hosts::find_missed_slots;
use self::hosts::{RecordingEnd, find_recording_ends};
use self::timeline::Timeline;
use crate::devnet::plan::{Plan, ProcessPlan};
use crate::generator::SlotTruth;

/// A finished run.
pub struct Run<'a> {
    pub plan: &'a Plan,
    pub start_time_us: u64,
    /// Sorted by time.
    pub records: &'a [Record],
    pub get_generated_slot: &'a dyn Fn(Slot) -> Option<SlotTruth>,
}

impl Run<'_> {
    /// Returns when any node first announced each block.
    fn find_first_block_times_us(&self) -> HashMap<Root, u64> {
        let blocks = self.records.iter().rev().filter_map(|record| match record.observation {
            Observation::Block { root, .. } => Some((root, record.time_us)),
            _ => None,
        });
        blocks.collect()
    }

    fn iter_statuses(&self) -> impl Iterator<Item = (&Record, &StatusSample)> {
        self.records.iter().filter_map(|record| match &record.observation {
            Observation::Status(status) => Some((record, &**status)),
            _ => None,
        })
    }

    fn get_name(&self, record: &Record) -> &str {
        &self.plan.processes[record.process].name
    }

    fn get_slot_us(&self) -> u64 {
        self.plan.scenario.slot_ms * 1000
    }

    fn get_time_us(&self, run_slot: f64) -> u64 {
        self.start_time_us + (run_slot * self.get_slot_us() as f64) as u64
    }

    fn get_times_us(&self, run_slots: Range<f64>) -> Range<u64> {
        self.get_time_us(run_slots.start)..self.get_time_us(run_slots.end)
    }

    /// Returns the times around `time_us` within which polls and the launcher notice a change.
    fn get_detection_times_us(&self, time_us: u64) -> Range<u64> {
        let delay_us = self.get_slot_us() + 1_000_000;
        time_us.saturating_sub(delay_us)..time_us + delay_us
    }

    fn get_run_slot(&self, time_us: u64) -> f64 {
        (time_us as f64 - self.start_time_us as f64) / self.get_slot_us() as f64
    }
}

/// A run with what all checks derive from it.
struct Analysis<'a> {
    run: &'a Run<'a>,
    tree: BlockTree<'a>,
    timeline: Timeline,
    rates: TransferRates<'a>,
    /// By host index.
    ends: Vec<RecordingEnd>,
    /// Whole slots that any host recorded: fewer than planned after an interrupt.
    slot_count: u64,
}

impl<'a> Analysis<'a> {
    fn new(run: &'a Run<'a>) -> Self {
        let ends = find_recording_ends(run);
        let slot_count = ends.iter().map(|end| end.count_slots(run)).max().unwrap_or(0);
        let (tree, timeline) = (BlockTree::new(run), Timeline::new(run, &ends));
        let rates = TransferRates::beside_live_payloads(run.plan);
        Self { run, tree, timeline, rates, ends, slot_count }
    }

    fn get_end_time_us(&self) -> u64 {
        self.run.get_time_us(self.slot_count as f64)
    }

    /// Like `Report::require`, for what only a run that kept to its schedule must achieve. In any
    /// other run, a check that does not hold is waived.
    fn require_if_undisturbed(
        &self,
        report: &mut Report,
        holds: bool,
        promise: Promise,
        describe: impl Fn() -> String,
    ) {
        if holds {
            return;
        }
        let cause = if self.ends.iter().any(|end| end.is_incomplete(self.run)) {
            "records are missing"
        } else if !self.timeline.unscheduled_faults.is_empty() {
            "there were faults outside the schedule"
        } else {
            return report.require(false, promise, describe);
        };
        report.waive(promise, || format!("{}, but {cause}", describe()));
    }

    /// Yields the honest nodes that were recorded until the end, and whose scheduled faults have ended.
    fn iter_final_nodes(&self) -> impl Iterator<Item = &'a ProcessPlan> {
        let plan = self.run.plan;
        plan.processes.iter().filter(move |process| {
            self.ends[process.host_index].count_slots(self.run) == plan.scenario.slots
                && process.is_honest_node()
                && !is_disturbed_at_end(plan, process)
        })
    }

    fn is_due(&self, process: &ProcessPlan, milestone: Milestone) -> bool {
        self.rates.compute_last_deadline(process, milestone) <= self.slot_count as f64
    }

    /// Like `require_if_undisturbed`, for what `process` must achieve by the deadline of `milestone`. If the run ends
    /// before that, a check that does not hold yet is waived.
    fn require_by_deadline(
        &self,
        report: &mut Report,
        (process, milestone): (&ProcessPlan, Milestone),
        holds: bool,
        describe: impl Fn() -> String,
    ) {
        if holds || self.is_due(process, milestone) {
            return self.require_if_undisturbed(report, holds, Promise::Progress, describe);
        }
        let slot = self.rates.compute_last_deadline(process, milestone);
        report.waive(Promise::Progress, || {
            format!("{}, but the run ended before its deadline in slot {slot:.1}", describe())
        });
    }
}

pub fn check_run(run: &Run) -> Report {
    let (analysis, mut report) = (Analysis::new(run), Report::default());
    for check in [
        hosts::check_hosts,
        pauses::check_pauses,
        heads::check_heads,
        finality::check_finality,
        history::check_history,
        convergence::check_convergence,
        restarts::check_restarts,
        signatures::check_signatures,
        old_reads::check_old_reads,
        read_back::check_read_back,
        usage::check_usage,
        duties::check_vote_times,
        joins::check_joins,
        relays::check_relays,
        builders::check_builders,
        ledger::check_ledger,
        chain::measure_chain,
        latency::measure_latency,
        activity::measure_activity,
        series::measure_series,
        // It is last, because it compares the counts with the scenario's bounds.
        faults::check_faults,
    ] {
        check(&analysis, &mut report);
    }
    report.scenario.clone_from(&run.plan.scenario.name);
    report.outcome = report.compute_outcome();
    report
}
