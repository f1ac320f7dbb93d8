//! Latency figures. A node that is deliberately down or cut off gives no sample, and any other
//! missing sample is infinite.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use cassowary_types::{PayloadStatus, Root, Slot};
use rayon::prelude::*;

use super::paths::Paths;
use super::peer_graph::PeerGraph;
use super::record::{Observation, PayloadSample, Record, RevealTiming, TracedMessage};
use super::timeline::{RECOVERY_SLOTS, overlaps};
use super::{Analysis, Distribution, PayloadGroup, Promise, Report, Run};
use crate::devnet::plan::Plan;
use crate::devnet::scenario::FaultKind;

/// Smaller payloads form one group.
const MIN_PAYLOAD_GROUP_KIB: u64 = 128;
/// Half of a test builder's payload is random.
const COMPRESSION_RATIO: u64 = 2;
/// Leaves room for the errors of the hosts' clocks.
const MIN_SHARE_OF_BOUND: f64 = 0.75;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Milestone {
    Head,
    PayloadStored,
    FullHead,
}

/// The first time at which each process reached each milestone of each block.
#[derive(Default)]
struct Events<'a> {
    times_us: HashMap<(Root, Milestone), HashMap<usize, u64>>,
    /// A block is published when its proposer, the first node to import it, announces it.
    publications: BTreeMap<(Slot, Root), &'a Record>,
    reveals: HashMap<Root, Reveal>,
}

struct Reveal {
    timing: RevealTiming,
    time_us: u64,
    payload: PayloadSample,
    /// The builder's first node.
    source: Option<usize>,
}

pub(super) struct Sample {
    pub run_slot: u64,
    pub process: usize,
    /// The time of the reveal in the figures of payloads, and otherwise of the publication.
    pub start_us: u64,
    pub elapsed_ms: f64,
    /// `None` in the figures of blocks.
    payload: Option<PayloadSample>,
}

type Samples = BTreeMap<&'static str, Vec<Sample>>;

impl<'a> Events<'a> {
    fn new(run: &Run<'a>) -> Self {
        let mut events = Self::default();
        for record in run.records {
            let mut reach = |root, milestone| {
                events
                    .times_us
                    .entry((root, milestone))
                    .or_default()
                    .entry(record.process)
                    .or_insert(record.time_us);
            };
            match record.observation {
                Observation::Payload(root) => reach(root, Milestone::PayloadStored),
                Observation::Head(head) => {
                    reach(head.root, Milestone::Head);
                    if head.payload_status == PayloadStatus::Full {
                        reach(head.root, Milestone::FullHead);
                    }
                }
                Observation::Block { root, slot } => {
                    _ = events.publications.entry((slot, root)).or_insert(record)
                }
                Observation::Reveal { root, timing, payload, .. } => {
                    let nodes = run.plan.list_builder_nodes(&run.plan.processes[record.process]);
                    let (time_us, source) = (record.time_us, nodes.first().map(|node| node.index));
                    events.reveals.entry(root).or_insert(Reveal {
                        timing,
                        time_us,
                        payload,
                        source,
                    });
                }
                _ => {}
            }
        }
        events
    }

    /// Returns the least delay to each process from each publisher, if the scenario has links.
    fn compute_shortest_delays(&self, run: &Run) -> HashMap<usize, Vec<Duration>> {
        let Some(topology) = &run.plan.topology else { return HashMap::new() };
        let proposers =
            self.publications.values().flat_map(|record| iter_publishers(run.plan, record.process));
        let sources = BTreeSet::from_iter(
            proposers.chain(self.reveals.values().filter_map(|reveal| reveal.source)),
        );
        sources
            .into_par_iter()
            .map(|source| (source, topology.get_shortest_delays(source)))
            .collect()
    }
}

/// Returns the nodes that publish a block of `proposer`. A signer sends its blocks to all of its nodes, over
/// connections that take no link.
fn iter_publishers(plan: &Plan, proposer: usize) -> impl Iterator<Item = usize> {
    let signer = plan.processes[proposer].signer_index.map(|index| &plan.processes[index]);
    let nodes = signer.into_iter().flat_map(|signer| plan.iter_attached_nodes(signer));
    nodes.map(|node| node.index).chain([proposer])
}

/// Without the records of its proposer's host, a block's first announcement is not its publication.
fn is_proposer_recorded(
    Analysis { run, tree, ends, .. }: &Analysis,
    root: Root,
    run_slot: u64,
) -> bool {
    let Some(block) = tree.blocks.get(&root) else { return true };
    let processes = run.plan.processes.iter();
    processes
        .filter(|process| run.plan.is_hosted_by(process, block.proposer_index))
        .all(|process| run_slot < ends[process.host_index].count_slots(run))
}

fn collect_samples(analysis: &Analysis, report: &mut Report) -> Samples {
    let Analysis { run, timeline, .. } = analysis;
    let (events, peer_graph) = (Events::new(run), PeerGraph::new(run));
    let shortest_delays = events.compute_shortest_delays(run);
    let get_bound_ms = |source: usize, node: usize, byte_count: u64| {
        let transfer_time = run.plan.topology.as_ref()?.get_transfer_time(source, node, byte_count);
        let bound = if source == node {
            Duration::ZERO
        } else {
            shortest_delays[&source][node] + transfer_time
        };
        Some(bound.as_secs_f64() * 1000.0)
    };
    let mut samples = Samples::new();
    for (&(slot, root), publication) in &events.publications {
        let run_slot = slot.checked_sub(run.plan.scenario.history_slots);
        let Some(run_slot) = run_slot.filter(|run_slot| *run_slot < analysis.slot_count) else {
            continue;
        };
        report.count("blocks");
        let slot_times_us = run.get_times_us(run_slot as f64..run_slot as f64 + 1.0);
        let reveal = events.reveals.get(&root);
        report.count(match reveal.map(|reveal| reveal.timing) {
            None => "payloads_self_built",
            Some(RevealTiming::OnTime) => "payloads_on_time",
            Some(RevealTiming::Late) => "payloads_late",
            Some(RevealTiming::Withheld) => "payloads_withheld",
        });
        if publication.time_us > slot_times_us.start + run.get_slot_us() / 4 {
            report.count("blocks_late");
            continue;
        }
        if !timeline.processes[publication.process].is_available(&slot_times_us) {
            continue;
        }
        let partitions = Vec::from_iter(run.plan.faults.iter().filter(|fault| {
            let times_us = run.get_times_us(fault.slots.start..fault.slots.end + RECOVERY_SLOTS);
            fault.settings.kind == FaultKind::Partition && overlaps(&times_us, &slot_times_us)
        }));
        let nodes = timeline.iter_available(slot_times_us).map(|(index, _)| index);
        let nodes = Vec::from_iter(nodes.filter(|index| {
            partitions
                .iter()
                .all(|fault| fault.sides.get(index) == fault.sides.get(&publication.process))
        }));
        let mut add = |name, payload: Option<_>, get_elapsed_ms: &dyn Fn(usize) -> Option<f64>| {
            let start_us = payload.and(reveal).map_or(publication.time_us, |it| it.time_us);
            samples.entry(name).or_default().extend(nodes.iter().filter_map(|&process| {
                let elapsed_ms = get_elapsed_ms(process)?;
                Some(Sample { run_slot, process, start_us, elapsed_ms, payload })
            }));
        };
        let measure = |since_us: u64, milestone| {
            let times_us = events.times_us.get(&(root, milestone));
            move |node| match times_us.and_then(|times_us| times_us.get(&node)) {
                Some(time_us) => Some(time_us.saturating_sub(since_us) as f64 / 1000.0),
                None => Some(f64::INFINITY),
            }
        };
        let (proposer, start_us) = (publication.process, run.get_time_us(run_slot as f64));
        add("slot_start_to_head_ms", None, &measure(start_us, Milestone::Head));
        if is_proposer_recorded(analysis, root, run_slot) {
            let delays_us = peer_graph.compute_delays_us(proposer, &nodes, publication.time_us);
            add("block_to_head_ms", None, &measure(publication.time_us, Milestone::Head));
            add("block_shortest_path_ms", None, &|node| Some(delays_us[node]? as f64 / 1000.0));
            let publishers = Vec::from_iter(iter_publishers(run.plan, proposer));
            add("block_to_head_bound_ms", None, &|node| {
                publishers.iter().filter_map(|&it| get_bound_ms(it, node, 0)).reduce(f64::min)
            });
        }
        // A partition cuts every node off from some PTC seats, and perhaps from the builder.
        if let Some(&Reveal { timing: RevealTiming::OnTime, time_us, payload, source }) = reveal
            && partitions.is_empty()
        {
            // The reveal of a sealed payload is its key.
            let ratio = if run.plan.scenario.payloads.compressible { COMPRESSION_RATIO } else { 1 };
            let wire_bytes = if payload.is_sealed { 0 } else { payload.byte_count / ratio };
            // Within its slot, only the PTC's majority makes a head full.
            let slot_ms = run.plan.scenario.slot_ms as f64;
            let mut times_ms = nodes.iter().copied().map(measure(start_us, Milestone::FullHead));
            report
                .add_count("payloads_voted_present", times_ms.all(|it| it < Some(slot_ms)).into());
            let payload = Some(payload);
            add("reveal_to_stored_ms", payload, &measure(time_us, Milestone::PayloadStored));
            add("reveal_to_stored_bound_ms", payload, &|node| {
                get_bound_ms(source?, node, wire_bytes)
            });
            add("reveal_to_full_head_ms", payload, &measure(time_us, Milestone::FullHead));
            add("slot_start_to_full_head_ms", payload, &measure(start_us, Milestone::FullHead));
        }
    }
    samples
}

/// Adds the figure `name` for the whole run and for each phase, and for sealed and unsealed payloads.
fn add_figures(plan: &Plan, name: &str, samples: &[Sample], report: &mut Report) {
    for (prefix, slots) in plan.scenario.iter_phases() {
        let samples = samples.iter().filter(|sample| slots.contains(&sample.run_slot));
        report.add_figure(
            &format!("{prefix}{name}"),
            samples.clone().map(|sample| sample.elapsed_ms),
        );
        for (kind, is_sealed) in [("sealed", true), ("unsealed", false)] {
            let samples = samples.clone().filter(|sample| {
                sample.payload.is_some_and(|payload| payload.is_sealed == is_sealed)
            });
            report.add_figure(
                &format!("{prefix}{kind}.{name}"),
                samples.map(|sample| sample.elapsed_ms),
            );
        }
        if matches!(name, "block_to_head_ms" | "reveal_to_full_head_ms") {
            let weigh = |sample: &Sample| {
                (sample.elapsed_ms, plan.processes[sample.process].validators.len() as u64)
            };
            let by_stake = Distribution::with_weights(samples.map(weigh).collect());
            if by_stake.sample_count > 0 {
                report.figures.insert(format!("{prefix}{name}_by_stake"), by_stake);
            }
        }
    }
}

fn group_payloads(samples: &Samples) -> Vec<PayloadGroup> {
    let mut groups: BTreeMap<_, (BTreeSet<u64>, BTreeMap<_, Vec<f64>>)> = BTreeMap::new();
    for name in PayloadGroup::FIGURE_NAMES {
        for sample in samples.get(name).into_iter().flatten() {
            let PayloadSample { byte_count, is_sealed } = sample.payload.unwrap_or_default();
            let max_kib = byte_count.div_ceil(1024).next_power_of_two().max(MIN_PAYLOAD_GROUP_KIB);
            let (slots, values) = groups.entry((is_sealed, max_kib)).or_default();
            slots.insert(sample.run_slot);
            values.entry(name).or_default().push(sample.elapsed_ms);
        }
    }
    let groups = groups.into_iter().map(|((is_sealed, max_kib), (slots, values))| {
        let figures = values.into_iter().map(|(name, values)| (name, Distribution::new(values)));
        PayloadGroup { is_sealed, max_kib, payload_count: slots.len(), figures: figures.collect() }
    });
    groups.collect()
}

fn add_path_breakdowns(run: &Run, samples: &Samples, report: &mut Report) {
    let Some(paths) = Paths::new(run) else { return };
    let get_samples = |name| samples.get(name).map_or(&[][..], Vec::as_slice);
    for (message, name, imported_name) in [
        (TracedMessage::Block, "block_to_head_ms", "block_to_head_ms"),
        (TracedMessage::SealKey, "reveal_to_full_head_ms", "reveal_to_stored_ms"),
    ] {
        // Both figures have a sample for the same nodes and slots, in the same order.
        let imported_times_ms = get_samples(imported_name).iter().map(|it| it.elapsed_ms);
        let samples = get_samples(name).iter().zip(imported_times_ms);
        for (prefix, slots) in run.plan.scenario.iter_phases() {
            let samples = samples.clone().filter(|(sample, _)| slots.contains(&sample.run_slot));
            let breakdown = paths.break_down(message, samples);
            report.paths.extend(breakdown.map(|it| (format!("{prefix}{name}"), it)));
        }
    }
}

/// Blocks that are faster than their bound did not take the emulated links.
fn check_links(report: &mut Report) {
    let medians = ["slot_start_to_head_ms", "block_to_head_bound_ms"]
        .map(|name| Some(report.figures.get(name)?.p50));
    if let [Some(median_ms), Some(bound_ms)] = medians {
        report.require(median_ms >= MIN_SHARE_OF_BOUND * bound_ms, Promise::Coverage, || {
            format!("the links did not take effect: the median block took {median_ms:.1} ms, and its bound is {bound_ms:.1} ms")
        });
    }
}

pub(super) fn measure_latency(analysis: &Analysis, report: &mut Report) {
    let (plan, samples) = (analysis.run.plan, collect_samples(analysis, report));
    report.payload_groups = group_payloads(&samples);
    add_path_breakdowns(analysis.run, &samples, report);
    for (name, samples) in samples {
        add_figures(plan, name, &samples, report);
        let [p50_name, p99_name] = match name {
            "block_to_head_ms" => ["block_to_head_p50_ms", "block_to_head_p99_ms"],
            "reveal_to_full_head_ms" => {
                ["reveal_to_full_head_p50_ms", "reveal_to_full_head_p99_ms"]
            }
            _ => continue,
        };
        let mut by_slot = vec![Vec::new(); analysis.slot_count as usize];
        let mut by_process: BTreeMap<usize, Vec<f64>> = BTreeMap::new();
        for sample in &samples {
            by_slot[sample.run_slot as usize].push(sample.elapsed_ms);
            by_process.entry(sample.process).or_default().push(sample.elapsed_ms);
        }
        let by_slot: Vec<_> = by_slot.into_iter().map(Distribution::new).collect();
        report.series.insert(p50_name, by_slot.iter().map(|values| values.p50).collect());
        report.series.insert(p99_name, by_slot.iter().map(|values| values.p99).collect());
        for (index, values) in by_process {
            let (process_name, values) = (&plan.processes[index].name, Distribution::new(values));
            report.set_process_figure(process_name, p50_name, values.p50);
            report.set_process_figure(process_name, p99_name, values.p99);
        }
    }
    check_links(report);
}
