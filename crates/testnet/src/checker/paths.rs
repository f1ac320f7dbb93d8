//! Divides each latency sample among the steps of the path that its block or key took.

use std::collections::{BTreeMap, HashMap};

use serde::Serialize;

use super::latency::Sample;
use super::record::{HopSample, Observation, TracedMessage, get_peer_tag};
use super::{Distribution, Run};

/// A longer path is a cycle, which repeated messages can form.
const MAX_HOP_COUNT: usize = 64;

/// The mean of some latency samples, by step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct PathTimes {
    /// From the publication or the reveal until the first node sends.
    pub publisher_ms: f64,
    /// The delays of the links that the message took.
    pub links_ms: f64,
    /// The relays' checks, with their waits for the head thread and for a core.
    pub checks_ms: f64,
    /// From a verdict to the next node's network thread, less the link's delay: queues, losses and busy hosts.
    pub transit_ms: f64,
    /// From the arrival until the block is the head, or the payload is stored.
    pub import_ms: f64,
    /// From the stored payload until the PTC's majority has arrived.
    pub votes_ms: f64,
    pub hop_count: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct PathBreakdown {
    /// The samples whose whole path is recorded.
    pub total_ms: Distribution,
    pub up_to_p90: PathTimes,
    pub from_p99: PathTimes,
    /// The shares of `from_p99` on the tenth of the hosts, and in the tenth of the slots, that have the most.
    pub tail_host_percent: f64,
    pub tail_slot_percent: f64,
}

/// The first arrival or publication of each message at each process.
pub(super) struct Paths<'a> {
    run: &'a Run<'a>,
    hops: HashMap<(TracedMessage, u64, usize), (u64, HopSample)>,
    indices_by_tag: HashMap<u64, usize>,
}

impl PathTimes {
    pub const NAMES: [&str; 7] =
        ["publisher", "links", "checks", "transit", "import", "votes", "hops"];

    pub fn to_array(self) -> [f64; 7] {
        let Self { publisher_ms, links_ms, checks_ms, transit_ms, import_ms, votes_ms, hop_count } =
            self;
        [publisher_ms, links_ms, checks_ms, transit_ms, import_ms, votes_ms, hop_count]
    }

    fn compute_mean(samples: &[(&Sample, Self)]) -> Self {
        let get_mean = |get_value: fn(&Self) -> f64| {
            samples.iter().map(|(_, times)| get_value(times)).sum::<f64>() / samples.len() as f64
        };
        Self {
            publisher_ms: get_mean(|it| it.publisher_ms),
            links_ms: get_mean(|it| it.links_ms),
            checks_ms: get_mean(|it| it.checks_ms),
            transit_ms: get_mean(|it| it.transit_ms),
            import_ms: get_mean(|it| it.import_ms),
            votes_ms: get_mean(|it| it.votes_ms),
            hop_count: get_mean(|it| it.hop_count),
        }
    }
}

/// Returns the percentage of `tail_keys` that the most frequent tenth of `key_count` keys has.
fn compute_concentration(tail_keys: impl Iterator<Item = usize>, key_count: usize) -> f64 {
    let mut counts = BTreeMap::new();
    tail_keys.for_each(|key| *counts.entry(key).or_insert(0_usize) += 1);
    let mut counts = Vec::from_iter(counts.into_values());
    counts.sort_unstable();
    let top_count: usize = counts.iter().rev().take(key_count.div_ceil(10)).sum();
    100.0 * top_count as f64 / counts.iter().sum::<usize>() as f64
}

fn subtract_ms(later_us: u64, earlier_us: u64) -> f64 {
    (later_us as f64 - earlier_us as f64) / 1000.0
}

impl<'a> Paths<'a> {
    /// Returns `None` for a run without `recording.times`.
    pub fn new(run: &'a Run<'a>) -> Option<Self> {
        let (plan, mut hops) = (run.plan, HashMap::new());
        for record in run.records {
            if let Observation::Hop(hop) = record.observation {
                let run_slot = hop.slot.wrapping_sub(plan.scenario.history_slots);
                hops.entry((hop.message, run_slot, record.process))
                    .or_insert((record.time_us, hop));
            }
        }
        let nodes = plan.processes.iter().filter(|process| process.has_node_key());
        let tags = nodes.map(|node| (get_peer_tag(plan.derive_peer_id(node)), node.index));
        (!hops.is_empty()).then(|| Self { run, hops, indices_by_tag: tags.collect() })
    }

    /// `imported_ms` is the part of `sample` before the wait for votes.
    fn trace_sample(
        &self,
        message: TracedMessage,
        sample: &Sample,
        imported_ms: f64,
    ) -> Option<PathTimes> {
        let plan = self.run.plan;
        let get_hop = |process| self.hops.get(&(message, sample.run_slot, process)).copied();
        let (mut receiver, (mut time_us, mut hop)) = (sample.process, get_hop(sample.process)?);
        let mut times = PathTimes {
            import_ms: imported_ms - subtract_ms(time_us, sample.start_us),
            votes_ms: sample.elapsed_ms - imported_ms,
            ..PathTimes::default()
        };
        for _ in 0..MAX_HOP_COUNT {
            let Some(tag) = hop.sender_tag else {
                return Some(PathTimes {
                    publisher_ms: subtract_ms(time_us, sample.start_us),
                    ..times
                });
            };
            let (sender, arrival_us) = (*self.indices_by_tag.get(&tag)?, time_us);
            (time_us, hop) = get_hop(sender)?;
            let delay = plan.get_path(&plan.processes[sender], &plan.processes[receiver]).delay;
            let (link_ms, check_ms) =
                (delay.as_secs_f64() * 1000.0, f64::from(hop.check_us) / 1000.0);
            times.links_ms += link_ms;
            times.checks_ms += check_ms;
            times.transit_ms += subtract_ms(arrival_us, time_us) - link_ms - check_ms;
            times.hop_count += 1.0;
            receiver = sender;
        }
        None
    }

    /// `samples` yields each sample with the part of it before the wait for votes.
    pub fn break_down<'s>(
        &self,
        message: TracedMessage,
        samples: impl Iterator<Item = (&'s Sample, f64)>,
    ) -> Option<PathBreakdown> {
        let samples =
            samples.filter(|(sample, imported_ms)| (sample.elapsed_ms + imported_ms).is_finite());
        let mut traces = Vec::from_iter(samples.filter_map(|(sample, imported_ms)| {
            Some((sample, self.trace_sample(message, sample, imported_ms)?))
        }));
        traces.sort_by(|left, right| left.0.elapsed_ms.total_cmp(&right.0.elapsed_ms));
        let tail = traces.get((traces.len() * 99).div_ceil(100).checked_sub(1)?..)?;
        let plan = self.run.plan;
        let slots = traces.iter().map(|(sample, _)| sample.run_slot);
        let slot_count = slots.collect::<std::collections::BTreeSet<_>>().len();
        let tail_hosts = tail.iter().map(|(sample, _)| plan.processes[sample.process].host_index);
        let tail_slots = tail.iter().map(|(sample, _)| sample.run_slot as usize);
        Some(PathBreakdown {
            total_ms: Distribution::new(
                traces.iter().map(|(sample, _)| sample.elapsed_ms).collect(),
            ),
            up_to_p90: PathTimes::compute_mean(&traces[..(traces.len() * 9).div_ceil(10)]),
            from_p99: PathTimes::compute_mean(tail),
            tail_host_percent: compute_concentration(tail_hosts, plan.hosts.len()),
            tail_slot_percent: compute_concentration(tail_slots, slot_count),
        })
    }
}
