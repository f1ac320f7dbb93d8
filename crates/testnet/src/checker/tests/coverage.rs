//! A run passes only if it did and recorded all that its scenario says.

use super::*;

#[test]
fn outside_restart_on_a_wiped_disk_is_tolerated_unless_the_scenario_forbids_it() {
    let restart = |scenario_tables| {
        let mut fixture = Fixture::new(scenario_tables);
        fixture.restart_node(ExitCause::Outside);
        fixture.add(1, 15.5, LOST_RANGE);
        fixture
    };
    restart("").assert_passes();
    restart("checks.allows_unscheduled_faults = false")
        .assert_violates(Promise::Coverage, "outside the schedule");
}

#[test]
fn fault_without_effect_fails_the_run() {
    for fields in [
        KILL,
        PARTITION,
        "kind = 'kill'\ntargets = ['host:0']\nexternal = true",
        "kind = 'pause'\ntargets = ['node-1']\nexternal = true",
        "kind = 'full-disk'\ntargets = ['node-1']",
        "kind = 'clock'\ntargets = ['node-1']\noffset_ms = 5",
        "kind = 'hold-votes'\ntargets = ['node-1']",
        "kind = 'drop-payloads'\ntargets = ['node-1']",
        "kind = 'pause-proposals'",
    ] {
        Fixture::with_fault(fields).assert_violates(Promise::Coverage, "did not take effect");
    }
    Fixture::new("checks.min_counts.branches_won_empty = 1")
        .assert_violates(Promise::Coverage, "branches_won_empty is 0");
}

#[test]
fn hostile_peer_must_attack_and_be_banned() {
    let mut fixture = Fixture::new("");
    fixture.records.retain(|record| !matches!(record.observation, Observation::Ban { .. }));
    fixture.assert_violates(Promise::P4, "no node banned one");
    fixture.remove_records(HOSTILE_PEER, 0..SLOT_COUNT);
    fixture.assert_violates(Promise::Coverage, "got to attack");
}

#[test]
fn answer_to_another_hostile_peer_is_not_an_attack() {
    let mut fixture = Fixture::new("");
    fixture.records.retain(|record| !matches!(record.observation, Observation::Ban { .. }));
    fixture.remove_records(HOSTILE_PEER, 0..SLOT_COUNT);
    fixture.add(0, 0.5, create_attack("flooder", None));
    fixture.add(HOSTILE_PEER, 1.0, create_attack("forger", Some("flooder")));
    fixture.assert_violates(Promise::Coverage, "got to attack");
    assert_eq!(fixture.check().violation_count, 1);

    fixture.add(HOSTILE_PEER, 2.0, create_attack("forger", Some("node")));
    fixture.assert_violates(Promise::P4, "no node banned one");
}

#[test]
fn stalled_finality_or_backfill_fails_an_undisturbed_run_only() {
    let mut fixture = Fixture::new("checks.finality_lag_epochs = 2");
    fixture.add_status(JOINER, 63.9, |status| status.is_history_complete = false);
    fixture.assert_violates(Promise::Progress, "did not complete its backfill");
    fixture.assert_violates(Promise::Progress, "expected 256 or later");
    fixture.add(1, 63.95, Observation::PausedFromOutside);
    fixture.assert_waives("did not complete its backfill, but there were faults outside");
}

#[test]
fn interrupted_run_is_incomplete() {
    let mut fixture = Fixture::with_fault(KILL);
    (0..=HOSTILE_PEER).for_each(|process| fixture.remove_records(process, 8..SLOT_COUNT + 1));
    fixture.add(0, 8.0, Observation::RunEnded { host_index: 0 });
    fixture.assert_waives("interrupted after 8 of 64 slots");
    fixture.assert_waives("did not take effect");
}

#[test]
fn outside_kill_without_a_restart_is_reported_and_incomplete() {
    let mut fixture = Fixture::new("");
    fixture.remove_records(1, 10..SLOT_COUNT);
    fixture.add(1, 10.0, Observation::Exited(ExitCause::Outside));
    let report = fixture.assert_waives("node-1 reported no head at the end");
    assert!(report.unscheduled_faults[0].starts_with("node-1 was killed"));
}

#[test]
fn lost_host_costs_only_its_own_samples() {
    for (observation, run_slot, text) in [
        (None, 0, "hosts [1] have no records"),
        (Some(Observation::RunEnded { host_index: 1 }), 20, "[1] stopped recording after 20 of"),
        (Some(Observation::Exited(ExitCause::LauncherLost)), 20, "[1] stopped recording after 20"),
    ] {
        let mut fixture = Fixture::new("");
        fixture.lose_second_host(run_slot);
        observation.into_iter().for_each(|it| fixture.add(1, run_slot as f64 + 0.001, it));
        let latency = fixture.assert_waives(text).figures["block_to_head_ms"];
        // No node has a head at the start of slot 0.
        let expected_count = 2 * (SLOT_COUNT - 1) + run_slot.saturating_sub(1);
        assert_eq!((latency.sample_count as u64, latency.missing_count), (expected_count, 0));

        fixture.remove_records(JOINER, 50..SLOT_COUNT);
        fixture.assert_violates(Promise::P5, "never equal");
    }
}

#[test]
fn heal_without_two_running_nodes_proves_nothing() {
    let pause = "[[fault]]\nkind = 'pause'\nslot = 14\nslots = 4\ntargets = ['node']";
    Fixture::with_fault(&format!("{PARTITION}\n{pause}\n[checks.min_counts]\nheals_checked = 1"))
        .assert_violates(Promise::Coverage, "heals_checked is 0");
}

#[test]
fn gap_in_the_records_is_incomplete_unless_the_host_is_scheduled_to_be_down() {
    let add_gap = |fixture: &mut Fixture, end_slot: u64| {
        let times_us = START_TIME_US + 10_500_000..START_TIME_US + end_slot * 1_000_000;
        fixture.add(0, end_slot as f64, Observation::RecordingGap { host_index: 0, times_us });
    };
    let mut fixture = Fixture::new("");
    add_gap(&mut fixture, 20);
    let report = fixture.assert_waives("host 0 recorded nothing from slot 10.5 to slot 20.0");
    assert_eq!(report.counts["slots_recorded"], SLOT_COUNT - 10);

    for (kind, target, end_slot, expected_count) in [
        ("pause", "host:0", 17, 0),
        ("pause", "host:0", 18, 1),
        ("pause", "node-1", 17, 1),
        ("kill", "host:0", 20, 0),
        ("kill", "host:0", 50, 1),
    ] {
        let fields = format!("kind = '{kind}'\nexternal = true\ntargets = ['{target}']");
        let mut fixture = Fixture::with_fault(&fields);
        add_gap(&mut fixture, end_slot);
        assert_eq!(*fixture.check().counts.get("hosts_incomplete").unwrap_or(&0), expected_count);
    }
}

#[test]
fn only_recorded_and_undisturbed_slots_can_violate_the_vote_times() {
    let create_fixture = |vote_counts: [u64; 2]| {
        let mut fixture =
            Fixture::new("recording.votes = true\nchecks.min_timely_vote_share = 0.9");
        for (node, vote_count) in vote_counts.into_iter().enumerate() {
            for slot in 0..vote_count {
                fixture.add(node, slot as f64 + 0.3, create_vote(HISTORY_SLOTS + slot, 255, slot));
            }
        }
        fixture
    };
    let mut fixture = create_fixture([SLOT_COUNT, 10]);
    fixture.assert_violates(Promise::P7, "node-1 voted on time in 10 of 64");
    fixture.restart_node(ExitCause::Outside);
    fixture.assert_waives("node-1 voted on time in 10 of 64");

    let [mut timely, mut late] = [SLOT_COUNT, 10].map(|count| create_fixture([count, 0]));
    [&mut timely, &mut late].into_iter().for_each(|fixture| fixture.lose_second_host(0));
    timely.assert_waives("hosts [1] have no records");
    late.assert_violates(Promise::P7, "node-0 voted on time in 10 of 64");
}

#[test]
fn hostile_peer_must_attack_although_no_joiner_has_a_long_backfill() {
    let mut fixture = Fixture::new("");
    fixture.plan.scenario.classes[1].arguments = vec!["--history-slots".into(), "4096".into()];
    fixture.assert_passes();
    fixture.remove_records(HOSTILE_PEER, 0..SLOT_COUNT);
    fixture.assert_violates(Promise::Coverage, "got to attack");
}

#[test]
fn declared_fault_of_a_node_that_a_script_has_restarted_is_expected() {
    for kind in ["kill", "pause"] {
        let fault = "[[fault]]\nexternal = true\ntargets = ['node-1']\nslots = 5";
        let mut fixture = Fixture::new(&format!(
            "checks.allows_unscheduled_faults = false\n\
             {fault}\nkind = 'kill'\nslot = 10\n{fault}\nkind = '{kind}'\nslot = 45"
        ));
        fixture.restart_node(ExitCause::Outside);
        fixture.remove_records(1, 45..50);
        fixture.add(1, 45.1, Observation::Unreachable);
        fixture.assert_passes();
    }
}
