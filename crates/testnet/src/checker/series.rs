//! The state of the network at the end of each run slot, for plots.

use std::collections::HashSet;

use super::record::{Observation, StatusSample};
use super::{Analysis, Distribution, Report};
use crate::devnet::scenario::{FaultKind, Role};

/// The share of a slot at which it is sampled: after the last poll and before the next block.
const SAMPLE_PHASE: f64 = 0.99;

pub(super) fn measure_series(
    Analysis { run, timeline, slot_count, .. }: &Analysis,
    report: &mut Report,
) {
    let mut statuses = vec![StatusSample::default(); run.plan.processes.len()];
    let mut records = run.records.iter().peekable();
    for run_slot in 0..*slot_count {
        let time_us = run.get_time_us(run_slot as f64 + SAMPLE_PHASE);
        let mut busy_percents = Vec::new();
        while let Some(record) = records.next_if(|record| record.time_us <= time_us) {
            match &record.observation {
                Observation::Status(status) => statuses[record.process] = **status,
                Observation::HostUsage { busy_percent, .. } => {
                    busy_percents.push(f64::from(*busy_percent))
                }
                _ => {}
            }
        }
        let pauses = Vec::from_iter(run.plan.faults.iter().filter(|fault| {
            fault.settings.kind == FaultKind::Pause
                && fault.slots.contains(&run.get_run_slot(time_us))
        }));
        let heads: Vec<_> = (timeline.processes.iter().enumerate())
            .filter(|(index, _)| !pauses.iter().any(|pause| pause.affects(*index)))
            .filter_map(|(_, process)| process.get_head(time_us))
            .collect();
        let epochs = statuses.iter().filter_map(|status| Some(status.finalized?.epoch as f64));
        let epochs = Distribution::new(epochs.collect());
        let joiners = run.plan.processes.iter().filter(|process| process.role == Role::Joiner);
        let shares = joiners.map(|joiner| match statuses[joiner.index] {
            status if status.is_history_complete => 100.0,
            status => (100.0 * status.verified_slot_count as f64
                / run.plan.scenario.history_slots as f64)
                .min(100.0),
        });
        let (shares, busy_percents) =
            (Distribution::new(shares.collect()), Distribution::new(busy_percents));
        let started_nodes = run.plan.processes.iter().filter(|process| {
            let start_times_us = &timeline.processes[process.index].start_times_us;
            process.is_honest_node() && start_times_us.first().is_some_and(|it| *it <= time_us)
        });
        for (name, value) in [
            ("started_node_count", started_nodes.count() as f64),
            ("synced_node_count", heads.len() as f64),
            ("distinct_head_count", heads.iter().collect::<HashSet<_>>().len() as f64),
            ("finalized_epoch_min", epochs.min),
            ("finalized_epoch_max", epochs.max),
            ("joiner_verified_percent_min", shares.min),
            ("joiner_verified_percent_p50", shares.p50),
            ("joiner_verified_percent_max", shares.max),
            ("host_cpu_percent_p50", busy_percents.p50),
            ("host_cpu_percent_max", busy_percents.max),
        ] {
            report.series.entry(name).or_default().push(value);
        }
    }
}
