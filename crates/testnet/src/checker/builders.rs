//! Each behaviour of a hostile builder takes effect, and none keeps heads apart. The other checks
//! cover bans, and full heads without a payload.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::record::Observation;
use super::timeline::RECOVERY_SLOTS;
use super::{Analysis, Promise, Report};
use crate::devnet::scenario::FaultKind;
use crate::hostile::builder::BuilderBehaviour;

pub(super) fn check_builders(analysis: &Analysis, report: &mut Report) {
    let Analysis { run, timeline, .. } = analysis;
    let behaviours = run.plan.processes.iter().map(|process| run.plan.get_class(process));
    let behaviours = behaviours.flat_map(|class| &class.builder_behaviours);
    let mut effective_counts = BTreeMap::from_iter(behaviours.map(|behaviour| (*behaviour, 0)));
    if effective_counts.is_empty() {
        return;
    }
    let (mut attacks, mut seal_counts) = (Vec::new(), HashMap::new());
    let (mut stored_roots, mut invalid_counts) = (HashSet::new(), HashMap::new());
    for record in run.records {
        match record.observation {
            Observation::BuilderAttack { root, behaviour } => attacks.push((root, behaviour)),
            Observation::SealRelayed(root) => *seal_counts.entry(root).or_insert(0) += 1,
            Observation::Payload(root) => _ = stored_roots.insert(root),
            Observation::InvalidSeals { count } => _ = invalid_counts.insert(record.process, count),
            _ => {}
        }
    }
    let invalid_count = invalid_counts.into_values().sum();
    report.add_count("invalid_seals_decrypted", invalid_count);
    for (root, behaviour) in attacks {
        let min_seal_count = if behaviour == BuilderBehaviour::SeveralSeals { 2 } else { 1 };
        let took_effect = seal_counts.get(&root) >= Some(&min_seal_count)
            && (behaviour.withholds_payload() || stored_roots.contains(&root))
            && (!behaviour.decrypts_to_garbage() || invalid_count > 0);
        report.add_count("builder_attacks_in_effect", took_effect.into());
        *effective_counts.entry(behaviour).or_default() += u64::from(took_effect);
        let is_forged = behaviour.withholds_payload() && stored_roots.contains(&root);
        report.require(!is_forged, Promise::P1, || {
            format!("a node stored a payload of {root}, whose builder sent {behaviour:?}")
        });
    }
    for (behaviour, count) in effective_counts {
        analysis.require_if_undisturbed(report, count > 0, Promise::Coverage, || {
            format!("no {behaviour:?} attack of a builder took effect")
        });
    }
    // From the first partition on, `check_convergence` applies the same limit.
    let partitions = run.plan.faults.iter().filter(|it| it.settings.kind == FaultKind::Partition);
    let start_times_us = partitions.map(|fault| run.get_time_us(fault.slots.start));
    let end_time_us = start_times_us.fold(analysis.get_end_time_us(), u64::min);
    let times_us = timeline.find_longest_disagreement(&(run.start_time_us..end_time_us));
    let slot_count = (times_us.end - times_us.start) as f64 / run.get_slot_us() as f64;
    report.add_figure("longest_disagreement_slots", [slot_count]);
    analysis.require_if_undisturbed(report, slot_count <= RECOVERY_SLOTS, Promise::P5, || {
        let first_slot = run.get_run_slot(times_us.start);
        format!("heads differed for {slot_count:.2} slots from slot {first_slot:.2}")
    });
}
