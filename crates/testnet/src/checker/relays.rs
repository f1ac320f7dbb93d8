//! Faulty relays take effect, and one that corrupts pieces is banned.

use std::collections::{BTreeMap, HashSet};

use super::record::Observation;
use super::{Analysis, Promise, Report};
use crate::hostile::relay::RelayBehaviour;

pub(super) fn check_relays(analysis: &Analysis, report: &mut Report) {
    let (run, plan) = (analysis.run, analysis.run.plan);
    let get_behaviour = |index: usize| {
        let process = &plan.processes[index];
        plan.get_class(process).get_relay_behaviour(process.member_index)
    };
    let mut attackers: BTreeMap<_, HashSet<_>> =
        (0..plan.processes.len()).filter_map(|it| Some((get_behaviour(it)?, [].into()))).collect();
    let mut banned_peers = HashSet::new();
    for record in run.records {
        match (&record.observation, get_behaviour(record.process)) {
            (Observation::Attack { peer_id, .. }, Some(behaviour)) => {
                attackers.entry(behaviour).or_default().insert(peer_id);
            }
            (Observation::Ban { peer_id, .. }, _) => _ = banned_peers.insert(peer_id),
            _ => {}
        }
    }
    for (behaviour, peer_ids) in attackers {
        let banned_count = peer_ids.intersection(&banned_peers).count();
        report.add_count("relays_that_attacked", peer_ids.len() as u64);
        report.add_count("relays_banned", banned_count as u64);
        analysis.require_if_undisturbed(report, !peer_ids.is_empty(), Promise::Coverage, || {
            format!("no {behaviour:?} relay got to attack a node")
        });
        let is_provable = behaviour == RelayBehaviour::Corrupting;
        analysis.require_if_undisturbed(
            report,
            peer_ids.is_empty() || banned_count > 0 || !is_provable,
            Promise::P4,
            || "relays sent corrupted pieces, and no node banned one".into(),
        );
    }
}
