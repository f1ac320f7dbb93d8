//! A joiner's deadlines follow its bytes and the rates of the links.

use super::*;
use crate::checker::deadlines::{Milestone, TransferRates, is_disturbed_at_end};
use crate::devnet::scenario::{Role, Scenario};

/// 100 Mbit/s are 12.5 MB in each slot of the fixture.
fn create_fixture(configure: impl FnOnce(&mut Scenario)) -> Fixture {
    let mut fixture = Fixture::new("");
    let mut scenario = fixture.plan.scenario.clone();
    scenario.classes[1].download_mbit = Some(100);
    configure(&mut scenario);
    fixture.plan = Plan::new(scenario, fixture.plan.hosts.clone(), 9000).unwrap();
    fixture
}

#[track_caller]
fn assert_first_head_deadline(expected_slot: u64, configure: impl FnOnce(&mut Scenario)) {
    let mut fixture = create_fixture(configure);
    let is_kept = |record: &Record| {
        record.process != JOINER
            || !matches!(record.observation, Observation::Head(_) | Observation::Status(_))
            || record.time_us >= START_TIME_US + (expected_slot - 1) * 1_000_000
    };
    fixture.records.retain(is_kept);
    fixture.assert_passes();
    fixture.remove_records(JOINER, expected_slot - 1..expected_slot + 1);
    fixture.assert_violates(Promise::Progress, &format!("had no head by slot {expected_slot}."));
}

#[test]
fn first_head_deadline_follows_the_payloads_after_the_checkpoint() {
    assert_first_head_deadline(16, |_| {});
    // 64 payloads of 1.24 MB take 6.4 s.
    assert_first_head_deadline(24, |scenario| scenario.history_payload_bytes = Some(1_000_000));
}

#[test]
fn first_head_deadline_follows_the_checkpoint_and_the_upload_of_the_holders() {
    // 11 MB take 11 s from two holders of 4 Mbit/s.
    assert_first_head_deadline(34, |scenario| {
        scenario.validators = 1_000_000;
        scenario.classes[0].upload_mbit = Some(4);
    });
}

#[test]
fn backfill_is_due_only_if_the_link_can_carry_it_and_the_head_is_due_anyway() {
    let create_stalled_run = |payload_retention| {
        let mut fixture = create_fixture(|scenario| {
            scenario.history_payload_bytes = Some(100_000);
            scenario.payload_retention = payload_retention;
        });
        fixture.add_status(JOINER, 63.8, |status| status.is_history_complete = false);
        fixture
    };
    create_stalled_run(2000).assert_violates(Promise::Progress, "did not complete its backfill");
    let mut fixture = create_stalled_run(3000);
    fixture.assert_waives("did not complete its backfill, but the run ended before its deadline");
    fixture.add(JOINER, 63.9, Observation::Unreachable);
    fixture.assert_violates(Promise::Progress, "joiner-0 reported no head at the end");
}

#[test]
fn every_joiner_of_the_production_run_is_due_before_its_end() {
    let text = include_str!("../../../../../scenarios/production/full.toml");
    let hosts = Vec::from_iter((0..250).map(|index| format!("host-{index}")));
    let plan = Plan::new(toml::from_str(text).unwrap(), hosts, 9000).unwrap();
    let rates = TransferRates::beside_live_payloads(&plan);
    let joiners = plan.processes.iter().filter(|process| process.role == Role::Joiner);
    let deadlines = joiners.map(|it| rates.compute_last_deadline(it, Milestone::CompleteHistory));
    assert_eq!(deadlines.filter(|slot| *slot <= plan.scenario.slots as f64).count(), 500);
}

#[test]
fn every_deadline_of_a_shipped_scenario_is_before_its_end() {
    let mut paths = vec![std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")];
    let mut short_scenarios = Vec::new();
    while let Some(path) = paths.pop() {
        // These run on rented hosts. They end as incomplete unless every node is ahead of its deadline.
        if path.ends_with("hosts") {
            continue;
        }
        if path.is_dir() {
            paths.extend(std::fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
            continue;
        }
        let hosts = Vec::from_iter((0..250).map(|index| format!("host-{index}")));
        let plan = Plan::new(Scenario::load(&path).unwrap(), hosts, 9000).unwrap();
        let rates = TransferRates::beside_live_payloads(&plan);
        let nodes = plan
            .processes
            .iter()
            .filter(|it| it.is_honest_node() && !is_disturbed_at_end(&plan, it));
        let deadlines = nodes.map(|node| match plan.get_class(node).has_history {
            true => rates.compute_last_deadline(node, Milestone::CompleteHistory),
            false => rates.compute_last_deadline(node, Milestone::FirstHead),
        });
        let (deadline, slots) = (deadlines.fold(0.0, f64::max), plan.scenario.slots);
        if deadline > slots as f64 {
            short_scenarios.push(format!(
                "{} has {slots} slots, and a deadline in {deadline:.1}",
                path.display()
            ));
        }
    }
    assert!(short_scenarios.is_empty(), "{short_scenarios:#?}");
}
