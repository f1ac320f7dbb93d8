//! P3 and P4 for shares: each node of `read_back` has answered for every block and every archived payload.

use std::collections::{BTreeMap, BTreeSet};

use cassowary_types::constants::SLOTS_PER_CHUNK;

use super::record::Observation;
use super::{Analysis, Promise, Report};

pub(super) fn check_read_back(analysis: &Analysis, report: &mut Report) {
    let (run, scenario) = (analysis.run, &analysis.run.plan.scenario);
    let first_archived_slot = scenario.history_slots.saturating_sub(scenario.payload_retention);
    let (mut read_segments, mut latencies_ms) = (BTreeSet::new(), Vec::new());
    let mut pruned_counts = BTreeMap::new();
    for record in run.records {
        if let Observation::PrunedAtReserve { segment_count } = record.observation {
            pruned_counts.insert(record.process, segment_count);
        }
        let Observation::ReadBack(sample) = &record.observation else { continue };
        let name = run.get_name(record);
        report.require(sample.wrong_slots.is_empty(), Promise::P4, || {
            format!(
                "{name} gave answers for slots {:?} that their records refute",
                sample.wrong_slots
            )
        });
        report.require(sample.last_gone_slot < Some(first_archived_slot), Promise::P3, || {
            format!(
                "{name} answered 410 for the archived payload of slot {:?}",
                sample.last_gone_slot
            )
        });
        report.add_count("items_read_back", sample.item_count);
        read_segments.insert((record.process, sample.first_slot));
        latencies_ms.push(sample.max_latency_ms);
    }
    pruned_counts.into_values().for_each(|it| report.add_count("segments_pruned_at_reserve", it));
    report.add_figure("read_back_slowest_of_segment_ms", latencies_ms);
    for process in
        run.plan.processes.iter().filter(|it| run.plan.get_class(it).read_back_slot.is_some())
    {
        let first_slots = (0..scenario.get_read_back_end_slot()).step_by(SLOTS_PER_CHUNK as usize);
        let unread_slots = Vec::from_iter(
            first_slots.filter(|slot| !read_segments.contains(&(process.index, *slot))),
        );
        analysis.require_if_undisturbed(report, unread_slots.is_empty(), Promise::P3, || {
            format!(
                "{} has not served all of the segments that start at slots {unread_slots:?}",
                process.name
            )
        });
    }
}
