//! P1: equal view digests have equal heads, and a full head has its payload.

use std::collections::HashSet;
use std::collections::hash_map::{Entry, HashMap};

use cassowary_types::{Head, PayloadStatus};

use super::record::{Observation, Record, RevealTiming, Tag};
use super::{Analysis, Promise, Report, Run};

fn compare_digests(run: &Run, report: &mut Report) {
    let mut first_samples: HashMap<Tag, (&Record, Head)> = HashMap::new();
    for (record, status) in run.iter_statuses() {
        let (Some(digest), Some(head)) = (status.digest_tag, status.head) else { continue };
        match first_samples.entry(digest) {
            Entry::Vacant(entry) => drop(entry.insert((record, head))),
            Entry::Occupied(entry) => {
                let (first_record, first_head) = *entry.get();
                if first_record.process != record.process {
                    report.count("digests_compared_across_nodes");
                }
                report.require(first_head == head, Promise::P1, || {
                    let (first_name, name) = (run.get_name(first_record), run.get_name(record));
                    format!("digest {digest:#018x}: {first_name} has {first_head:?}, {name} has {head:?}")
                });
            }
        }
    }
}

/// A node announces a stored payload no later than the full head that needs it.
fn check_event_order(Analysis { run, timeline, .. }: &Analysis, report: &mut Report) {
    let mut full_times_us = HashMap::new();
    for record in run.records {
        match record.observation {
            Observation::Head(Head { root, payload_status: PayloadStatus::Full, .. }) => {
                full_times_us.entry((record.process, root)).or_insert(record.time_us);
            }
            Observation::Payload(root) => {
                let Some(&full_us) = full_times_us.get(&(record.process, root)) else { continue };
                // After a restart the node may store the payload for a second time.
                let process = &timeline.processes[record.process];
                let is_excused = process.has_restarted(&(full_us..record.time_us))
                    || process.outside_exit_time_us.is_some()
                        && !process.is_available(&(full_us..record.time_us));
                report.require(full_us == record.time_us || is_excused, Promise::P1, || {
                    let (name, early_us) = (run.get_name(record), record.time_us - full_us);
                    format!(
                        "{name} reported {root} full {early_us} µs before it stored the payload"
                    )
                });
            }
            _ => {}
        }
    }
}

pub(super) fn check_heads(analysis: &Analysis, report: &mut Report) {
    let Analysis { run, timeline, .. } = analysis;
    compare_digests(run, report);
    check_event_order(analysis, report);
    let mut withheld_roots = HashSet::new();
    for record in run.records {
        match record.observation {
            Observation::Reveal { root, timing: RevealTiming::Withheld, .. } => {
                _ = withheld_roots.insert(root)
            }
            // After another 503 the node has restarted since its report.
            Observation::PayloadProbe { root, http_status, lacks_payload }
                if http_status != 503 || lacks_payload =>
            {
                report.count("full_heads_probed");
                report.require(http_status == 200, Promise::P1, || {
                    let name = run.get_name(record);
                    format!(
                        "{name} reported {root} full, but its payload request got {http_status}"
                    )
                });
            }
            _ => {}
        }
    }
    for (process, timeline) in run.plan.processes.iter().zip(&timeline.processes) {
        let heads = timeline.heads.iter().filter_map(|(_, head)| *head);
        for head in heads.filter(|head| head.payload_status == PayloadStatus::Full) {
            report.require(!withheld_roots.contains(&head.root), Promise::P1, || {
                format!(
                    "{} reported {} full, but its payload was withheld",
                    process.name, head.root
                )
            });
        }
    }
}
