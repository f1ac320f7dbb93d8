//! Latency figures. A node that is deliberately down or cut off gives no sample, and any other
//! missing sample is infinite.

use std::collections::{BTreeMap, HashMap};

use cassowary_types::{PayloadStatus, Root, Slot};

use super::record::{Observation, Record, RevealTiming};
use super::timeline::{RECOVERY_SLOTS, overlaps};
use super::topology::Topology;
use super::{Analysis, Distribution, Report, Run};
use crate::devnet::scenario::FaultKind;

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
    reveals: HashMap<Root, (RevealTiming, u64)>,
}

struct Sample {
    run_slot: u64,
    process: usize,
    elapsed_ms: f64,
}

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
                Observation::Reveal { root, timing, .. } => {
                    _ = events.reveals.entry(root).or_insert((timing, record.time_us))
                }
                _ => {}
            }
        }
        events
    }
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
        .filter(|process| process.validators.contains(&(block.proposer_index as u32)))
        .all(|process| run_slot < ends[process.host_index].count_slots(run))
}

fn collect_samples(
    analysis: &Analysis,
    report: &mut Report,
) -> BTreeMap<&'static str, Vec<Sample>> {
    let Analysis { run, timeline, .. } = analysis;
    let (events, topology) = (Events::new(run), Topology::new(run));
    let mut samples: BTreeMap<_, Vec<Sample>> = BTreeMap::new();
    for (&(slot, root), publication) in &events.publications {
        let run_slot = slot.checked_sub(run.plan.scenario.history_slots);
        let Some(run_slot) = run_slot.filter(|run_slot| *run_slot < analysis.slot_count) else {
            continue;
        };
        report.count("blocks");
        let slot_times_us = run.get_times_us(run_slot as f64..run_slot as f64 + 1.0);
        let reveal = events.reveals.get(&root);
        report.count(match reveal {
            None => "payloads_self_built",
            Some((RevealTiming::OnTime, _)) => "payloads_on_time",
            Some((RevealTiming::Late, _)) => "payloads_late",
            Some((RevealTiming::Withheld, _)) => "payloads_withheld",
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
        let mut figures = vec![("slot_start_to_head_ms", slot_times_us.start, Milestone::Head)];
        if is_proposer_recorded(analysis, root, run_slot) {
            figures.push(("block_to_head_ms", publication.time_us, Milestone::Head));
        }
        // A partition cuts every node off from some PTC seats, and perhaps from the builder.
        if let Some(&(RevealTiming::OnTime, revealed_us)) = reveal.filter(|_| partitions.is_empty())
        {
            figures.push(("reveal_to_stored_ms", revealed_us, Milestone::PayloadStored));
            figures.push(("reveal_to_full_head_ms", revealed_us, Milestone::FullHead));
        }
        let nodes = timeline.iter_available(slot_times_us).map(|(index, _)| index);
        let nodes = Vec::from_iter(nodes.filter(|index| {
            partitions
                .iter()
                .all(|fault| fault.sides.get(index) == fault.sides.get(&publication.process))
        }));
        let delays_us =
            topology.compute_delays_us(publication.process, &nodes, publication.time_us);
        samples.entry("block_shortest_path_ms").or_default().extend(nodes.iter().filter_map(
            |&process| {
                let elapsed_ms = delays_us[process]? as f64 / 1000.0;
                Some(Sample { run_slot, process, elapsed_ms })
            },
        ));
        for (name, since_us, milestone) in figures {
            let times_us = events.times_us.get(&(root, milestone));
            samples.entry(name).or_default().extend(nodes.iter().map(|&process| {
                let time_us = times_us.and_then(|times_us| times_us.get(&process));
                let elapsed_ms = time_us.map_or(f64::INFINITY, |time_us| {
                    time_us.saturating_sub(since_us) as f64 / 1000.0
                });
                Sample { run_slot, process, elapsed_ms }
            }));
        }
    }
    samples
}

pub(super) fn measure_latency(analysis: &Analysis, report: &mut Report) {
    let plan = analysis.run.plan;
    let phases = plan.scenario.phases.iter().map(|phase| (format!("{}.", phase.name), phase.slots));
    let phases: Vec<_> = phases.chain([(String::new(), [0, u64::MAX])]).collect();
    for (name, samples) in collect_samples(analysis, report) {
        for (prefix, [first_slot, last_slot]) in &phases {
            let samples = samples
                .iter()
                .filter(|sample| (*first_slot..=*last_slot).contains(&sample.run_slot));
            report.add_figure(
                &format!("{prefix}{name}"),
                samples.clone().map(|sample| sample.elapsed_ms),
            );
            let weigh = |sample: &Sample| {
                (sample.elapsed_ms, plan.processes[sample.process].validators.len() as u64)
            };
            let by_stake = Distribution::with_weights(samples.map(weigh).collect());
            if by_stake.sample_count > 0
                && matches!(name, "block_to_head_ms" | "reveal_to_full_head_ms")
            {
                report.figures.insert(format!("{prefix}{name}_by_stake"), by_stake);
            }
        }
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
}
