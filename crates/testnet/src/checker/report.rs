//! The result of a run: violations, counts and figures.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::paths::{PathBreakdown, PathTimes};
use crate::devnet::scenario::FaultKind;

pub(super) const MAX_LISTED_COUNT: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    P7,
    /// The balances add up to what was issued, and no operation takes effect twice.
    Supply,
    /// The network finalizes, joiners complete, and no honest process fails or is banned.
    Progress,
    /// The run did what its scenario says: its faults took effect and its attacks were made.
    Coverage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    /// Every host recorded every slot, and every check held.
    Passed,
    /// Nothing was violated, but records are missing or a check was waived.
    #[default]
    Incomplete,
    Failed,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub description: String,
}

/// Nearest-rank percentiles. An infinite value is `null` in JSON.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Distribution {
    pub sample_count: usize,
    pub missing_count: usize,
    pub min: f64,
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultOutcome {
    pub kind: FaultKind,
    /// The run slots of its start and its end.
    pub slots: [f64; 2],
    /// The selectors of its targets, or of the sides of a partition.
    pub targets: String,
    pub took_effect: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct Heal {
    pub fault_index: usize,
    pub node_count: usize,
    /// Slots from the return of the links until all nodes reported one head.
    pub convergence_slots: f64,
    /// The longest time for which heads differed afterwards, until the next partition.
    pub max_disagreement_slots: f64,
}

/// The latencies of the on-time payloads of one size class.
#[derive(Clone, Debug, Serialize)]
pub struct PayloadGroup {
    pub is_sealed: bool,
    /// Their size before compression, rounded up to a power of two.
    pub max_kib: u64,
    pub payload_count: usize,
    pub figures: BTreeMap<&'static str, Distribution>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub scenario: String,
    pub outcome: Outcome,
    pub violation_count: usize,
    /// The first `MAX_LISTED_COUNT` violations of each promise.
    pub violations: Vec<Violation>,
    /// What the run does not show, and why. Each makes it incomplete.
    pub waivers: Vec<Violation>,
    /// The first kills, pauses and power losses that are not in the schedule.
    pub unscheduled_faults: Vec<String>,
    pub counts: BTreeMap<String, u64>,
    pub figures: BTreeMap<String, Distribution>,
    pub payload_groups: Vec<PayloadGroup>,
    /// By the name of the latency figure.
    pub paths: BTreeMap<String, PathBreakdown>,
    pub faults: Vec<FaultOutcome>,
    pub heals: Vec<Heal>,
    /// One value per run slot.
    pub series: BTreeMap<&'static str, Vec<f64>>,
    /// Figures by process name.
    pub processes: BTreeMap<String, BTreeMap<String, f64>>,
}

impl PayloadGroup {
    pub const FIGURE_NAMES: [&str; 3] =
        ["reveal_to_stored_ms", "reveal_to_stored_bound_ms", "reveal_to_full_head_ms"];

    pub fn describe(is_sealed: bool, max_kib: u64) -> String {
        format!("{}, up to {max_kib} KiB", if is_sealed { "sealed" } else { "unsealed" })
    }
}

impl Distribution {
    pub fn new(values: Vec<f64>) -> Self {
        Self::with_weights(values.into_iter().map(|value| (value, 1)).collect())
    }

    /// A sample counts as often as its weight.
    pub fn with_weights(mut samples: Vec<(f64, u64)>) -> Self {
        samples.retain(|(_, weight)| *weight > 0);
        samples.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        let total_weight: u64 = samples.iter().map(|(_, weight)| weight).sum();
        let get_percentile = |percent: u64| {
            let (rank, mut weight_sum) = ((total_weight * percent).div_ceil(100), 0);
            let sample = samples.iter().find(|(_, weight)| {
                weight_sum += weight;
                weight_sum >= rank
            });
            sample.map_or(f64::INFINITY, |(value, _)| *value)
        };
        Self {
            sample_count: samples.len(),
            missing_count: samples.iter().filter(|(value, _)| value.is_infinite()).count(),
            min: get_percentile(0),
            p50: get_percentile(50),
            p90: get_percentile(90),
            p99: get_percentile(99),
            max: get_percentile(100),
        }
    }
}

impl Report {
    pub(super) fn count(&mut self, name: &str) {
        self.add_count(name, 1);
    }

    pub(super) fn add_count(&mut self, name: &str, amount: u64) {
        match self.counts.get_mut(name) {
            Some(count) => *count += amount,
            None => _ = self.counts.insert(name.into(), amount),
        }
    }

    /// Adds a figure unless it has no samples.
    pub(super) fn add_figure(&mut self, name: &str, values: impl IntoIterator<Item = f64>) {
        let distribution = Distribution::new(values.into_iter().collect());
        if distribution.sample_count > 0 {
            self.figures.insert(name.into(), distribution);
        }
    }

    pub(super) fn set_process_figure(&mut self, process_name: &str, name: &str, value: f64) {
        self.processes.entry(process_name.into()).or_default().insert(name.into(), value);
    }

    /// Records a violation of `promise` unless `holds`.
    pub(super) fn require(&mut self, holds: bool, promise: Promise, describe: impl Fn() -> String) {
        if !holds {
            self.violation_count += 1;
            push_listed(&mut self.violations, promise, describe);
        }
    }

    pub(super) fn waive(&mut self, promise: Promise, describe: impl Fn() -> String) {
        push_listed(&mut self.waivers, promise, describe);
    }

    pub(super) fn compute_outcome(&self) -> Outcome {
        match (self.violation_count, self.waivers.len()) {
            (0, 0) => Outcome::Passed,
            (0, _) => Outcome::Incomplete,
            _ => Outcome::Failed,
        }
    }
}

fn push_listed(list: &mut Vec<Violation>, promise: Promise, describe: impl Fn() -> String) {
    if list.iter().filter(|violation| violation.promise == promise).count() < MAX_LISTED_COUNT {
        list.push(Violation { promise, description: describe() });
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width =
            self.figures.keys().chain(self.counts.keys()).map(String::len).max().unwrap_or(0) + 1;
        writeln!(
            formatter,
            "{:<width$}       min       p50       p90       p99       max  samples",
            "figure"
        )?;
        for (name, Distribution { sample_count, min, p50, p90, p99, max, .. }) in &self.figures {
            writeln!(
                formatter,
                "{name:<width$}{min:>10.1}{p50:>10.1}{p90:>10.1}{p99:>10.1}{max:>10.1}{sample_count:>9}"
            )?;
        }
        for (name, count) in &self.counts {
            writeln!(formatter, "{name:<width$}{count:>10}")?;
        }
        if !self.payload_groups.is_empty() {
            writeln!(
                formatter,
                "payloads, p99 in ms from the reveal  count    stored     bound full head"
            )?;
        }
        for PayloadGroup { is_sealed, max_kib, payload_count, figures } in &self.payload_groups {
            write!(
                formatter,
                "{:<36}{payload_count:>6}",
                PayloadGroup::describe(*is_sealed, *max_kib)
            )?;
            for name in PayloadGroup::FIGURE_NAMES {
                let value = figures.get(name).map(|figure| format!("{:.1}", figure.p99));
                write!(formatter, "{:>10}", value.unwrap_or("-".into()))?;
            }
            writeln!(formatter)?;
        }
        if !self.paths.is_empty() {
            let names = PathTimes::NAMES.map(|name| format!("{name:>10}")).concat();
            writeln!(formatter, "{:<width$}{:<10}{names}", "means by step", "samples")?;
        }
        for (name, path) in &self.paths {
            for (samples, times) in [("up to p90", path.up_to_p90), ("from p99", path.from_p99)] {
                let values = times.to_array().map(|value| format!("{value:>10.1}")).concat();
                writeln!(formatter, "{name:<width$}{samples:<10}{values}")?;
            }
        }
        for description in &self.unscheduled_faults {
            writeln!(formatter, "note: {description}")?;
        }
        for Violation { promise, description } in &self.waivers {
            writeln!(formatter, "waived {promise:?}: {description}")?;
        }
        for Violation { promise, description } in &self.violations {
            writeln!(formatter, "violation of {promise:?}: {description}")?;
        }
        write!(formatter, "{}: {} violations", self.outcome, self.violation_count)
    }
}
