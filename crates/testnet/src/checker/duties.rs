//! P7: a node's own votes stay on time.

use std::collections::BTreeMap;

use super::record::Observation;
use super::{Analysis, Promise, Report};
use crate::devnet::scenario::Role;

/// Votes are due at 3 twelfths of their slot, and one that is published by this time is included.
const TIMELY_TWELFTHS: f64 = 6.0;

/// Measures each node's votes from its first one on. A slot without a vote counts as infinitely late,
/// if the node's host has recorded it.
pub(super) fn check_vote_times(analysis: &Analysis, report: &mut Report) {
    let Analysis { run, ends, timeline, .. } = analysis;
    let scenario = &run.plan.scenario;
    let Some(min_share) = scenario.checks.min_timely_vote_share else { return };
    let mut times_us = BTreeMap::new();
    for record in run.records {
        if let Observation::Vote(vote) = record.observation {
            let run_slot = vote.slot.saturating_sub(scenario.history_slots);
            let index = run.plan.processes[record.process].get_key_holder_index();
            let time_us = times_us.entry((index, run_slot)).or_insert(record.time_us);
            *time_us = record.time_us.min(*time_us);
        }
    }
    let pauses = run.plan.list_paused_slots();
    let has_duties =
        |slot: &u64| !pauses.iter().any(|pause| pause.contains(&(scenario.history_slots + slot)));
    let mut all_delays_ms = Vec::new();
    let voters = run.plan.processes.iter();
    let voters = voters.filter(|process| process.is_honest_node() || process.role == Role::Signer);
    for process in voters.filter(|process| !process.validators.is_empty()) {
        let first_vote = times_us.range((process.index, 0)..(process.index + 1, 0)).next();
        let get_delay_ms = |slot: u64| {
            let time_us = times_us.get(&(process.index, slot));
            time_us.map_or(f64::INFINITY, |time_us| {
                (run.get_run_slot(*time_us) - slot as f64) * scenario.slot_ms as f64
            })
        };
        let first_slot = first_vote.map_or(0, |(key, _)| key.1);
        let slots =
            ends[process.host_index].iter_recorded_slots(run).filter(|it| *it >= first_slot);
        let delays_ms = Vec::from_iter(slots.filter(has_duties).map(get_delay_ms));
        let limit_ms = scenario.slot_ms as f64 * TIMELY_TWELFTHS / 12.0;
        let (timely_count, count) =
            (delays_ms.iter().filter(|delay| **delay <= limit_ms).count(), delays_ms.len());
        let is_timely = timely_count as f64 >= min_share * count as f64;
        let describe =
            || format!("{} voted on time in {timely_count} of {count} slots", process.name);
        if timeline.unscheduled_faults.is_empty() && ends[process.host_index].gaps.is_empty() {
            report.require(is_timely, Promise::P7, describe);
        } else {
            analysis.require_if_undisturbed(report, is_timely, Promise::P7, describe);
        }
        all_delays_ms.extend(delays_ms);
    }
    report.add_figure("slot_start_to_vote_ms", all_delays_ms);
}
