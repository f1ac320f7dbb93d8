//! P7: each node stays within its class's memory limit. Also the figures of resource use.

use std::collections::BTreeMap;

use cassowary_types::memory::compute_memory_limit;

use super::record::{Observation, UsageSample};
use super::{Analysis, Promise, Report, Run};

fn measure_clients(run: &Run, report: &mut Report) {
    let mut latencies_ms = Vec::new();
    for record in run.records {
        if let Observation::LightClients(sample) = &record.observation {
            report.add_count("light_client_answers", sample.answer_count);
            report.add_count("light_client_refusals", sample.refusal_count);
            report.add_count("light_client_failures", sample.failure_count);
            report.add_count("light_client_events", sample.event_count);
            latencies_ms.extend(sample.p99_ms);
        }
    }
    report.add_figure("light_client_slot_p99_ms", latencies_ms);
}

/// `samples` are times and values of a counter. It decreases at a restart, and that interval is
/// left out.
fn compute_rate_per_slot(run: &Run, samples: &[(u64, u64)]) -> Option<f64> {
    let intervals = samples
        .windows(2)
        .filter_map(|pair| Some((pair[1].1.checked_sub(pair[0].1)?, pair[1].0 - pair[0].0)));
    let (increase, elapsed_us) =
        intervals.fold((0, 0), |sum, interval| (sum.0 + interval.0, sum.1 + interval.1));
    (elapsed_us > 0).then(|| increase as f64 * run.get_slot_us() as f64 / elapsed_us as f64)
}

pub(super) fn check_usage(Analysis { run, .. }: &Analysis, report: &mut Report) {
    measure_clients(run, report);
    let mut samples: BTreeMap<usize, Vec<(u64, UsageSample)>> = BTreeMap::new();
    let mut traffic: BTreeMap<usize, Vec<(u64, u64)>> = BTreeMap::new();
    let mut figures: BTreeMap<String, Vec<f64>> = BTreeMap::new();
    let mut validator_count = run.plan.scenario.validators;
    for record in run.records.iter().filter(|record| record.time_us >= run.start_time_us) {
        match record.observation {
            Observation::Ledger(ref sample) => {
                validator_count = validator_count.max(sample.activated_count as usize);
            }
            Observation::Usage(usage) => {
                samples.entry(record.process).or_default().push((record.time_us, usage))
            }
            Observation::Traffic { byte_count } => {
                traffic.entry(record.process).or_default().push((record.time_us, byte_count))
            }
            Observation::HostUsage { busy_percent, available_mib, .. } => {
                figures.entry("host_cpu_percent".into()).or_default().push(busy_percent.into());
                figures.entry("host_available_mib".into()).or_default().push(available_mib as f64);
            }
            _ => {}
        }
    }
    for (index, samples) in samples {
        let process = &run.plan.processes[index];
        let class = run.plan.get_class(process);
        let key_owner = process.signer_index.map_or(process, |index| &run.plan.processes[index]);
        let default_limit_mib =
            compute_memory_limit(validator_count, key_owner.validators.len()) as u64 >> 20;
        let get_max_mib = |get_kib: fn(&UsageSample) -> u64| {
            samples.iter().map(|(_, usage)| get_kib(usage)).max().unwrap_or(0) as f64 / 1024.0
        };
        let (peak_mib, limit_mib) = (
            get_max_mib(|usage| usage.peak_rss_kib),
            class.memory_limit_mib.unwrap_or(default_limit_mib),
        );
        report.require(
            peak_mib <= limit_mib as f64 || !process.is_honest_node(),
            Promise::P7,
            || format!("{} used {peak_mib:.0} MiB, and its limit is {limit_mib} MiB", process.name),
        );
        let mut add = |name, value| {
            report.set_process_figure(&process.name, name, value);
            figures.entry(format!("{}_{name}", class.get_name())).or_default().push(value);
        };
        add("pss_mib", get_max_mib(|usage| usage.pss_kib));
        add("peak_rss_mib", peak_mib);
        let cpu_times_ms = Vec::from_iter(samples.iter().map(|(time, it)| (*time, it.cpu_ms)));
        if let Some(cpu_ms) = compute_rate_per_slot(run, &cpu_times_ms) {
            add("cpu_ms_per_slot", cpu_ms);
        }
        if let Some(byte_count) = traffic.get(&index).and_then(|it| compute_rate_per_slot(run, it))
        {
            add("received_kb_per_slot", byte_count / 1000.0);
        }
    }
    figures.into_iter().for_each(|(name, values)| report.add_figure(&name, values));
}
