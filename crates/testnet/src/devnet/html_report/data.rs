//! The contents of a `report.json`, and the plots that they yield.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use anyhow::Context;
use serde::Deserialize;

use super::plot::{Line, Plot};
use crate::checker::Outcome;

/// JSON has `null` for an infinite value.
pub type Value = Option<f64>;

/// The names and labels of the latencies that have a value per slot and per process.
const LATENCIES: [(&str, &str); 4] = [
    ("block_to_head_p99_ms", "block to head, p99"),
    ("block_to_head_p50_ms", "block to head, p50"),
    ("reveal_to_full_head_p99_ms", "reveal to full head, p99"),
    ("reveal_to_full_head_p50_ms", "reveal to full head, p50"),
];

#[derive(Deserialize)]
pub struct Figure {
    pub sample_count: u64,
    pub missing_count: u64,
    pub min: Value,
    pub p50: Value,
    pub p99: Value,
    pub max: Value,
}

#[derive(Deserialize)]
pub struct Violation {
    pub promise: String,
    pub description: String,
}

#[derive(Deserialize)]
pub struct Fault {
    pub kind: String,
    pub slots: [f64; 2],
    #[serde(default)]
    pub targets: String,
    pub took_effect: bool,
}

#[derive(Deserialize)]
pub struct PayloadFigures {
    pub is_sealed: bool,
    pub max_kib: u64,
    pub payload_count: usize,
    pub figures: BTreeMap<String, Figure>,
}

#[derive(Deserialize)]
pub struct Heal {
    pub fault_index: usize,
    pub convergence_slots: Value,
}

/// Reports of release 0.3.0 lack the fields that have a default.
#[derive(Deserialize)]
pub struct ReportData {
    #[serde(default)]
    pub scenario: String,
    #[serde(default)]
    pub outcome: Outcome,
    #[serde(default)]
    pub waivers: Vec<Violation>,
    #[serde(default)]
    pub unscheduled_faults: Vec<String>,
    pub violation_count: usize,
    pub violations: Vec<Violation>,
    pub counts: BTreeMap<String, u64>,
    pub figures: BTreeMap<String, Figure>,
    #[serde(default)]
    pub payload_groups: Vec<PayloadFigures>,
    pub faults: Vec<Fault>,
    pub heals: Vec<Heal>,
    series: BTreeMap<String, Vec<Value>>,
    processes: BTreeMap<String, BTreeMap<String, Value>>,
}

fn get_number(value: &Value) -> f64 {
    value.unwrap_or(f64::INFINITY)
}

impl ReportData {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        read().with_context(|| format!("cannot load report {}", path.display()))
    }

    fn iter_series(&self, name: &str) -> impl Iterator<Item = f64> {
        self.series.get(name).into_iter().flatten().map(get_number)
    }

    /// Returns the nodes that were started. An earlier report has only those that were caught up.
    pub fn count_nodes(&self) -> f64 {
        self.iter_series("started_node_count")
            .chain(self.iter_series("synced_node_count"))
            .fold(0.0, f64::max)
    }

    pub fn count_slots(&self) -> usize {
        self.iter_series("synced_node_count").count()
    }

    fn plot_series(&self, slots: &Range<usize>, names: &[(&str, &'static str)]) -> Plot {
        let build_line = |&(name, label)| {
            let values =
                self.iter_series(name).enumerate().filter(|(slot, _)| slots.contains(slot));
            // A slot's value is sampled at its end.
            Line { label, points: values.map(|(slot, value)| (slot as f64 + 1.0, value)).collect() }
        };
        let faults = self.faults.iter().filter(|fault| fault.took_effect);
        Plot {
            x_label: "slots since the start",
            lines: names.iter().map(build_line).collect(),
            faults: faults
                .map(|fault| (fault.kind.clone(), fault.slots[0]..fault.slots[1]))
                .collect(),
            ..Plot::default()
        }
    }

    /// Returns the cumulative distribution of the processes' figure `name`, as a step function.
    fn compute_distribution(&self, name: &str) -> Vec<(f64, f64)> {
        let values = self.processes.values().filter_map(|figures| figures.get(name));
        let mut values: Vec<f64> = values.map(get_number).collect();
        values.sort_by(f64::total_cmp);
        let get_percent = |count: usize| 100.0 * count as f64 / values.len() as f64;
        let steps = values.iter().enumerate();
        steps
            .flat_map(|(index, x)| [(*x, get_percent(index)), (*x, get_percent(index + 1))])
            .collect()
    }

    /// Returns each plot that has data. Those over time show the run slots `slots`.
    pub fn build_plots(&self, slots: &Range<usize>) -> Vec<Plot> {
        let plot = |name, title, y_label, names: &[_]| Plot {
            name,
            title,
            y_label,
            ..self.plot_series(slots, names)
        };
        let distribution = Plot {
            name: "latency-distribution",
            title: "Distribution of the nodes' latencies",
            x_label: "ms",
            y_label: "% of nodes",
            lines: LATENCIES
                .map(|(name, label)| Line { label, points: self.compute_distribution(name) })
                .into(),
            ..Plot::default()
        };
        let backfill = [
            ("joiner_verified_percent_max", "fastest joiner"),
            ("joiner_verified_percent_p50", "median"),
            ("joiner_verified_percent_min", "slowest"),
        ];
        let epochs = [("finalized_epoch_max", "highest"), ("finalized_epoch_min", "lowest")];
        let cpu = [("host_cpu_percent_max", "busiest host"), ("host_cpu_percent_p50", "median")];
        let plots = [
            plot("latency", "Latency in each slot", "ms", &LATENCIES),
            distribution,
            plot(
                "heads",
                "Distinct heads",
                "heads",
                &[("distinct_head_count", "among all synced nodes")],
            ),
            plot(
                "nodes",
                "Synced nodes",
                "nodes",
                &[("synced_node_count", "report a head"), ("started_node_count", "have started")],
            ),
            plot("backfill", "Backfill", "% verified", &backfill),
            Plot { has_y_offset: true, ..plot("finality", "Finalized epoch", "epoch", &epochs) },
            plot("cpu", "Host CPU use", "% busy", &cpu),
        ];
        plots.into_iter().filter(Plot::has_points).collect()
    }
}

/// Compares the latencies of `reports`, in the scenario phase `phase` of those that have it.
pub fn build_scaling_plot(reports: &[ReportData], phase: Option<&str>) -> Plot {
    let build_line = |(name, label): (&str, _)| {
        let is_p99 = name.contains("_p99");
        let name = name.replace("_p99", "").replace("_p50", "");
        let get_point = |report: &ReportData| {
            let figure = phase.and_then(|phase| report.figures.get(&format!("{phase}.{name}")));
            let figure = figure.or(report.figures.get(&name))?;
            Some((report.count_nodes(), get_number(if is_p99 { &figure.p99 } else { &figure.p50 })))
        };
        let mut points: Vec<_> = reports.iter().filter_map(get_point).collect();
        points.sort_by(|left, right| left.0.total_cmp(&right.0));
        Line { label, points }
    };
    Plot {
        name: "latency-by-node-count",
        title: "Latency against network size",
        x_label: "nodes",
        y_label: "ms",
        lines: LATENCIES.map(build_line).into(),
        ..Plot::default()
    }
}
