//! What hosts, threads and the stages of a join have spent their time on.

use std::collections::BTreeMap;

use super::record::{ActivitySample, HostShares, Observation};
use super::{Analysis, Report, Run};
use crate::devnet::scenario::Role;

type Figures = BTreeMap<String, Vec<f64>>;

fn add_value(figures: &mut Figures, name: String, value: f64) {
    figures.entry(name).or_default().push(value);
}

fn measure_hosts(run: &Run, figures: &mut Figures) {
    for record in run.records {
        let Observation::HostUsage { shares, .. } = record.observation else { continue };
        let HostShares { user, kernel, steal, disk } = shares;
        let run_slot = run.get_run_slot(record.time_us) as u64;
        for (prefix, _) in run.plan.scenario.iter_phases().filter(|it| it.1.contains(&run_slot)) {
            for (name, share) in
                [("user", user), ("kernel", kernel), ("steal", steal), ("disk", disk)]
            {
                add_value(figures, format!("{prefix}host_{name}_percent"), share.into());
            }
        }
    }
}

/// Measures each process from its first sample to its last one before a restart.
fn measure_threads(run: &Run, figures: &mut Figures) {
    let mut spans: BTreeMap<usize, [(u64, &ActivitySample); 2]> = BTreeMap::new();
    for record in run.records {
        if let Observation::Activity(sample) = &record.observation {
            let entry = (record.time_us, &**sample);
            let span = spans.entry(record.process).or_insert([entry; 2]);
            if sample.user_ms >= span[1].1.user_ms {
                span[1] = entry;
            }
        }
    }
    for (index, [(first_us, first), (last_us, last)]) in spans {
        let slot_count = (last_us - first_us) as f64 / run.get_slot_us() as f64;
        let class = run.plan.get_class(&run.plan.processes[index]).get_name();
        for (name, times_ms) in last.threads.iter().filter(|_| slot_count >= 1.0) {
            let first_times_ms = first.threads.get(name).copied().unwrap_or_default();
            for (offset, state) in ["running", "queued"].into_iter().enumerate() {
                let time_ms = times_ms[offset].saturating_sub(first_times_ms[offset]) as f64;
                let name = format!("{class}_thread.{name}.{state}_ms_per_slot");
                add_value(figures, name, time_ms / slot_count);
            }
        }
    }
}

/// The totals of a process at the start of a stage, in the order of `STAGE_FIGURES`.
type StageTotals = [f64; 5];
const STAGE_FIGURES: [&str; 5] = ["ms", "cpu_ms", "queued_ms", "received_mb", "written_mb"];

/// Measures the stages of each joiner that is not restarted. One that lasts until the end is infinite.
fn measure_stages(Analysis { run, timeline, .. }: &Analysis, figures: &mut Figures) {
    let mut stages: BTreeMap<usize, Vec<(&str, StageTotals)>> = BTreeMap::new();
    for record in run.records {
        let &[start_us] = &timeline.processes[record.process].start_times_us[..] else { continue };
        if run.plan.processes[record.process].role != Role::Joiner {
            continue;
        }
        let stages = stages.entry(record.process).or_insert_with(|| vec![("launch", [0.0; 5])]);
        match (&record.observation, stages.last_mut()) {
            (Observation::Stage { name, received_bytes }, _) => {
                let elapsed_ms = record.time_us.saturating_sub(start_us) as f64 / 1000.0;
                let received_mb = *received_bytes as f64 / 1e6;
                stages.push((name, [elapsed_ms, f64::NAN, f64::NAN, received_mb, f64::NAN]));
            }
            (Observation::Activity(sample), Some((_, [_, cpu_ms, queued_ms, _, written_mb])))
                if cpu_ms.is_nan() =>
            {
                *cpu_ms = (sample.user_ms + sample.kernel_ms) as f64;
                *queued_ms = sample.threads.values().map(|[_, queued_ms]| *queued_ms as f64).sum();
                *written_mb = sample.written_kib as f64 * 1024.0 / 1e6;
            }
            _ => {}
        }
    }
    for stages in stages.into_values() {
        let mut sums: BTreeMap<&str, (StageTotals, f64)> = BTreeMap::new();
        for (index, (name, start)) in stages.iter().enumerate().filter(|(_, it)| it.0 != "complete")
        {
            let end = stages.get(index + 1).map_or([f64::INFINITY; 5], |(_, totals)| *totals);
            let (sum, end_ms) = sums.entry(name).or_default();
            *sum =
                std::array::from_fn(|offset| sum[offset] + (end[offset] - start[offset]).max(0.0));
            *end_ms = end[0];
        }
        for (stage, (sum, end_ms)) in sums {
            for (name, value) in STAGE_FIGURES.into_iter().zip(sum).chain([("end_ms", end_ms)]) {
                add_value(figures, format!("join_stage.{stage}.{name}"), value);
            }
        }
    }
}

pub(super) fn measure_activity(analysis: &Analysis, report: &mut Report) {
    if analysis.run.plan.scenario.recording.times {
        let mut figures = Figures::new();
        measure_hosts(analysis.run, &mut figures);
        measure_threads(analysis.run, &mut figures);
        measure_stages(analysis, &mut figures);
        figures.into_iter().for_each(|(name, values)| report.add_figure(&name, values));
    }
}
