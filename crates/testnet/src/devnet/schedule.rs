//! The fault schedule, with its selectors resolved and its repetitions expanded.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, ensure};

use super::plan::Plan;
use super::scenario::{Fault, FaultKind, Role};

/// One occurrence of a fault.
#[derive(Clone, Debug)]
pub struct ScheduledFault {
    /// Index into the plan's faults.
    pub index: usize,
    pub settings: Fault,
    /// Run slots.
    pub slots: Range<f64>,
    /// The side of each affected process. Every side is 0 unless the fault is a partition.
    pub sides: BTreeMap<usize, usize>,
}

impl ScheduledFault {
    pub fn affects(&self, process: usize) -> bool {
        self.sides.contains_key(&process)
    }

    /// Returns whether the fault blocks what `sender` sends to `receiver`.
    pub fn blocks(&self, sender: usize, receiver: usize) -> bool {
        let sides = self.sides.get(&sender).zip(self.sides.get(&receiver));
        sides.is_some_and(|(from, to)| if self.settings.one_way { from < to } else { from != to })
    }
}

fn resolve_sides(plan: &Plan, fault: &Fault) -> anyhow::Result<BTreeMap<usize, usize>> {
    let is_node = |index: &usize| plan.processes[*index].has_node_key();
    if fault.kind == FaultKind::PauseProposals {
        return Ok((0..plan.processes.len()).map(|index| (index, 0)).collect());
    }
    if fault.kind != FaultKind::Partition {
        let mut targets = plan.select_processes(&fault.targets)?;
        if !matches!(fault.kind, FaultKind::Kill | FaultKind::Pause) {
            targets.retain(is_node);
        }
        ensure!(!targets.is_empty(), "targets selects no node");
        if fault.disk != Default::default() || fault.keys != Default::default() {
            let has_role = |index: &usize| plan.processes[*index].role == Role::Hostile;
            ensure!(!targets.iter().any(has_role), "disk and keys do not apply to hostile peers");
        }
        return Ok(targets.into_iter().map(|index| (index, 0)).collect());
    }
    let mut sides = BTreeMap::new();
    for (side, selectors) in fault.sides.iter().enumerate() {
        for index in plan.select_processes(selectors)?.into_iter().filter(is_node) {
            let name = &plan.processes[index].name;
            ensure!(sides.insert(index, side).is_none(), "{name} is on two sides");
        }
    }
    for index in (0..plan.processes.len()).filter(is_node) {
        sides.entry(index).or_insert(fault.sides.len());
    }
    ensure!(sides.values().min() != sides.values().max(), "all nodes are on one side");
    Ok(sides)
}

/// Returns the occurrences in the order of the scenario's entries.
pub(super) fn build_schedule(plan: &Plan) -> anyhow::Result<Vec<ScheduledFault>> {
    let mut schedule = Vec::new();
    for (index, fault) in plan.scenario.faults.iter().enumerate() {
        let sides = resolve_sides(plan, fault).with_context(|| format!("fault {index}"))?;
        let groups = match fault.stagger_slots > 0.0 {
            true => sides.into_iter().map(|entry| BTreeMap::from([entry])).collect(),
            false => vec![sides],
        };
        let last_slot = fault.slot
            + fault.period_slots * fault.repeat_count as f64
            + fault.stagger_slots * (groups.len() - 1) as f64;
        ensure!(
            last_slot < plan.scenario.slots as f64,
            "fault {index} reaches its last target at slot {last_slot}, after the run"
        );
        for occurrence in 0..=fault.repeat_count {
            for (rank, sides) in groups.iter().enumerate() {
                let start_slot = fault.slot
                    + fault.period_slots * occurrence as f64
                    + fault.stagger_slots * rank as f64;
                let slots = start_slot..start_slot + fault.slots;
                let (index, settings, sides) = (schedule.len(), fault.clone(), sides.clone());
                schedule.push(ScheduledFault { index, settings, slots, sides });
            }
        }
    }
    let iter_kind = |kind| schedule.iter().filter(move |fault| fault.settings.kind == kind);
    for ScheduledFault { slots, .. } in iter_kind(FaultKind::PauseProposals) {
        let mut obstacles =
            [FaultKind::Partition, FaultKind::HoldVotes].into_iter().flat_map(iter_kind);
        ensure!(
            obstacles.all(|fault| fault.slots.end <= slots.start || slots.end <= fault.slots.start),
            "pause-proposals at slot {} overlaps a partition or hold-votes, which prevents delivery",
            slots.start
        );
    }
    Ok(schedule)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_plan(fault: &str) -> anyhow::Result<Plan> {
        let scenario = toml::from_str(&format!("[[fault]]\nslot = 8\nslots = 4\n{fault}"))?;
        Plan::new(scenario, vec!["127.0.0.1".into()], 9000)
    }

    #[test]
    fn one_way_partition_blocks_only_towards_later_sides() {
        let plan =
            build_plan("kind = 'partition'\nsides = [['node-0..1']]\none_way = true").unwrap();
        let fault = &plan.faults[0];
        assert!(fault.blocks(1, 2) && !fault.blocks(2, 1) && !fault.blocks(0, 1));
    }

    #[test]
    fn repetitions_are_one_period_apart() {
        let fault = "kind = 'pause'\ntargets = ['joiner']\nrepeat_count = 2\nperiod_slots = 10";
        let slots: Vec<_> =
            build_plan(fault).unwrap().faults.into_iter().map(|fault| fault.slots).collect();
        assert_eq!(slots, [8.0..12.0, 18.0..22.0, 28.0..32.0]);
    }

    #[test]
    fn staggered_fault_hits_one_target_after_the_other() {
        let faults =
            build_plan("kind = 'kill'\ntargets = ['node-1..2']\nstagger_slots = 5").unwrap().faults;
        let faults = Vec::from_iter(
            faults.into_iter().map(|it| (it.slots, Vec::from_iter(it.sides.into_keys()))),
        );
        assert_eq!(faults, [(8.0..12.0, vec![1]), (13.0..17.0, vec![2])]);
    }

    #[test]
    fn invalid_faults_are_refused_with_their_cause() {
        for (fault, expected) in [
            ("kind = 'kill'\ntargets = ['node-9']", "selects no process"),
            ("kind = 'partition'\nsides = [['all']]", "one side"),
            ("kind = 'partition'\nsides = [['node'], ['node-1']]", "two sides"),
            ("kind = 'pause'\ntargets = ['node']\ndisk = 'empty'", "need the kind kill"),
            ("kind = 'kill'\ntargets = ['node']\nstagger_slots = 60", "after the run"),
            ("kind = 'clock'\ntargets = ['node']", "offset_ms"),
            ("kind = 'pause-proposals'\ntargets = ['node']", "has no targets"),
            ("kind = 'pause-proposals'\nrepeat_count = 1\nperiod_slots = 5.5", "whole slots"),
            (
                "kind = 'pause-proposals'\n[[fault]]\nkind = 'partition'\nslot = 2\nslots = 7\nsides = [['node-0']]",
                "overlaps",
            ),
        ] {
            let message = format!("{:#}", build_plan(fault).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
