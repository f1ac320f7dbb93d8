//! Joiners complete, hostile peers are exposed, and no honest peer is banned.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::record::Observation;
use super::{Analysis, Milestone, Promise, Report, TransferRates};
use crate::devnet::scenario::{MIN_ATTACKED_HISTORY_SLOTS, Role};
use crate::hostile::history::Behaviour;
use crate::hostile::live::Flood;

/// Returns whether an attack proves that its sender is hostile. The others only waste resources.
fn is_provable(behaviour: Behaviour) -> bool {
    use Behaviour::*;
    !matches!(
        behaviour,
        DenyPayloads | Oversized | FalseSize | Trickle | Silent | UnreadRequests | ConnectionFlood
    )
}

fn check_bans(analysis: &Analysis, report: &mut Report) {
    let (run, plan) = (analysis.run, analysis.run.plan);
    let honest_nodes = plan.processes.iter().filter(|process| process.is_honest_node());
    let honest_names: HashMap<_, _> =
        honest_nodes.map(|node| (plan.derive_peer_id(node).to_string(), &node.name)).collect();
    let (mut banned_peers, mut attacks) = (HashSet::new(), Vec::new());
    for record in run.records {
        match &record.observation {
            Observation::Attack { peer_id, target_peer_id } => {
                attacks.push((record.process, peer_id, target_peer_id));
            }
            Observation::Ban { peer_id, reason } => {
                report.count("peer_bans");
                banned_peers.insert(peer_id);
                let honest_name = honest_names.get(peer_id);
                report.require(honest_name.is_none(), Promise::Progress, || {
                    format!(
                        "{} banned the honest peer {honest_name:?}: {reason}",
                        run.get_name(record)
                    )
                });
            }
            _ => {}
        }
    }
    // Hostile peers also answer each other's floods of requests, and ban nobody. Only a target that
    // is itself a recorded attacker is excluded, so a node with an unexpected identity still counts.
    let hostile_peers: HashSet<_> = attacks.iter().map(|(_, peer_id, _)| *peer_id).collect();
    let attacks: HashSet<_> = (attacks.into_iter())
        .filter(|(.., target)| target.as_ref().is_none_or(|id| !hostile_peers.contains(id)))
        .map(|(process, peer_id, _)| (process, peer_id))
        .collect();
    // Whether any peer with the behaviour attacked, and whether any was banned for it.
    let mut outcomes: BTreeMap<String, (Behaviour, bool, bool)> = BTreeMap::new();
    for process in plan.processes.iter().filter(|process| process.role == Role::Hostile) {
        if let Some(flood) = plan.get_class(process).get_flood(process.member_index) {
            let has_attacked = attacks.iter().any(|(index, _)| *index == process.index);
            analysis.require_if_undisturbed(report, has_attacked, Promise::Coverage, || {
                format!("the {flood:?} flood of {} never started", process.name)
            });
            let is_banned =
                attacks.iter().any(|it| it.0 == process.index && banned_peers.contains(it.1));
            let is_exposed = flood != Flood::InvalidSignatures || is_banned;
            analysis.require_if_undisturbed(report, is_exposed, Promise::P7, || {
                format!("{} sent invalid signatures, and no node banned it", process.name)
            });
            continue;
        }
        let behaviour = plan.get_class(process).get_behaviour(process.member_index);
        let outcome = outcomes.entry(format!("{behaviour:?}")).or_insert((behaviour, false, false));
        for (_, peer_id) in attacks.iter().filter(|(index, _)| *index == process.index) {
            report.count("hostile_identities_that_attacked");
            *outcome = (behaviour, true, outcome.2 || banned_peers.contains(peer_id));
        }
    }
    let has_backfilling_joiner = analysis
        .iter_final_nodes()
        .filter(|node| analysis.is_due(node, Milestone::CompleteHistory))
        .any(|node| {
            let slot_count =
                plan.get_class(node).get_history_limit().min(plan.scenario.history_slots);
            node.role == Role::Joiner && slot_count >= MIN_ATTACKED_HISTORY_SLOTS
        });
    for (name, (behaviour, has_attacked, is_banned)) in outcomes {
        analysis.require_if_undisturbed(report, has_attacked, Promise::Coverage, || {
            format!("no {name} peer got to attack a node")
        });
        // A short backfill can end before it has read the forged answer.
        let is_exposed =
            !has_attacked || is_banned || !is_provable(behaviour) || !has_backfilling_joiner;
        analysis.require_if_undisturbed(report, is_exposed, Promise::P4, || {
            format!("{name} peers sent forged data, and no node banned one")
        });
    }
}

pub(super) fn check_joins(analysis: &Analysis, report: &mut Report) {
    check_bans(analysis, report);
    let Analysis { run, timeline, .. } = analysis;
    let (mut completion_times_us, mut is_complete, mut downloads) =
        (HashMap::new(), HashMap::new(), HashMap::new());
    let mut share_downloads = HashMap::new();
    for record in run.records {
        match &record.observation {
            Observation::ShareStored { byte_count } => {
                share_downloads.entry(record.process).or_insert((record.time_us, *byte_count));
            }
            Observation::Status(status) => {
                is_complete.insert(record.process, status.is_history_complete);
                if status.is_history_complete {
                    completion_times_us.entry(record.process).or_insert(record.time_us);
                }
            }
            // The counter of a process that has restarted covers only a part.
            Observation::Downloaded { byte_count }
                if timeline.processes[record.process]
                    .start_times_us
                    .get(1)
                    .is_none_or(|time_us| *time_us > record.time_us) =>
            {
                downloads.entry(record.process).or_insert(*byte_count);
            }
            _ => {}
        }
    }
    for process in
        analysis.iter_final_nodes().filter(|process| run.plan.get_class(process).has_history)
    {
        let is_due = analysis.is_due(process, Milestone::CompleteHistory);
        report.add_count("joiners_due", (process.role == Role::Joiner && is_due).into());
        let is_complete = is_complete.get(&process.index) == Some(&true);
        analysis.require_by_deadline(
            report,
            (process, Milestone::CompleteHistory),
            is_complete,
            || format!("{} did not complete its backfill", process.name),
        );
    }

    let mut figures: BTreeMap<&str, Vec<f64>> = BTreeMap::new();
    let smallest_download = downloads.values().copied().filter(|byte_count| *byte_count > 0).min();
    let rates = TransferRates::without_live_payloads(run.plan);
    let bound_ms = smallest_download.map(|byte_count| rates.compute_join_bound_ms(byte_count));
    let bound_ms = bound_ms.filter(|bound_ms| bound_ms.is_normal());
    for process in run.plan.processes.iter().filter(|process| process.role == Role::Joiner) {
        let process_timeline = &timeline.processes[process.index];
        let Some(&start_us) = process_timeline.start_times_us.first() else { continue };
        let get_elapsed_ms = |time_us: Option<u64>| {
            time_us
                .map_or(f64::INFINITY, |time_us| time_us.saturating_sub(start_us) as f64 / 1000.0)
        };
        let head_ms = get_elapsed_ms(
            process_timeline.find_first_head(&(start_us..u64::MAX)).map(|(time_us, _)| time_us),
        );
        let verified_ms = get_elapsed_ms(completion_times_us.get(&process.index).copied());
        report.add_count("joiners_completed", verified_ms.is_finite().into());
        let download = downloads.get(&process.index).map(|byte_count| *byte_count as f64);
        let share_time_us = share_downloads.get(&process.index).map(|(time_us, _)| *time_us);
        for (name, value) in [
            ("join_to_share_ms", Some(get_elapsed_ms(share_time_us))),
            ("join_to_head_ms", Some(head_ms)),
            ("join_to_verified_ms", Some(verified_ms)),
            (
                "join_to_verified_percent_of_bound",
                bound_ms.map(|bound_ms| 100.0 * verified_ms / bound_ms),
            ),
            ("join_downloaded_mb", download.map(|byte_count| byte_count / 1e6)),
        ] {
            figures.entry(name).or_default().extend(value);
            value
                .into_iter()
                .for_each(|value| report.set_process_figure(&process.name, name, value));
        }
    }
    report.add_figure("join_bandwidth_bound_ms", bound_ms);
    let smallest_share = share_downloads.values().map(|(_, byte_count)| *byte_count).min();
    let share_bound_ms = smallest_share.map(|byte_count| rates.compute_join_bound_ms(byte_count));
    report.add_figure("join_share_bound_ms", share_bound_ms.filter(|it| it.is_normal()));
    figures.into_iter().for_each(|(name, values)| report.add_figure(name, values));
}
