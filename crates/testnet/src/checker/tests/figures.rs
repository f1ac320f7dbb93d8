//! Figures and their bounds, against values computed from the records.

use cassowary_links::{AccessLink, Region, Topology};

use super::*;

/// All processes are in Europe, 6.4 to 9.6 ms apart, with 100 Mbit/s down and 50 up.
fn create_linked_fixture() -> Fixture {
    let mut fixture = Fixture::new("");
    fixture.plan.topology = Some(Topology::new_regional([AccessLink::HOME; 4], Region::Europe, 1));
    fixture
}

#[test]
fn healthy_run_has_no_violation_and_finite_latencies() {
    let report = Fixture::new("").assert_passes();
    assert!((19.9..20.1).contains(&report.figures["block_to_head_ms"].p99));
    assert_eq!(report.figures["block_to_head_ms_by_stake"].p50, 0.0);
    assert_eq!(report.series["distinct_head_count"], [1.0; SLOT_COUNT as usize]);
}

#[test]
fn shortest_path_follows_the_recorded_peers() {
    // Processes 0 and 2 share a site.
    let measure_max_ms = |links: &[(usize, usize)]| {
        let mut fixture =
            Fixture::new("sites = {count = 2, round_trip_ms = 100, local_round_trip_ms = 20}");
        for &(node, peer) in links {
            fixture.add(node, 3.0, Observation::Peers(vec![peer]));
        }
        fixture.assert_passes().figures["block_shortest_path_ms"].max
    };
    assert_eq!(measure_max_ms(&[(1, 0), (JOINER, 1)]), 100.0);
    assert_eq!(measure_max_ms(&[(1, JOINER), (JOINER, 0)]), 60.0);
}

#[test]
fn block_of_a_lost_host_has_no_publication_time() {
    let mut fixture = Fixture::new("");
    fixture.lose_second_host(0);
    let block = BlockSummary { proposer_index: 63, ..create_block(HISTORY_SLOTS + 5) };
    fixture.add(0, 5.6, Observation::BlockSummary(block.into()));
    let figures = fixture.check().figures;
    let count_samples = |name: &str| figures[name].sample_count;
    assert_eq!(count_samples("block_to_head_ms") + 2, count_samples("slot_start_to_head_ms"));
}

#[test]
fn paused_node_does_not_count_as_synced() {
    let mut fixture = Fixture::with_fault("kind = 'pause'\ntargets = ['node-1']");
    fixture.remove_records(1, 10..15);
    fixture.add(1, 10.0, Observation::FaultApplied { fault_index: 0 });
    let series = fixture.assert_passes().series;
    assert_eq!(series["synced_node_count"][9..16], [3.0, 2.0, 2.0, 2.0, 2.0, 2.0, 3.0]);
}

#[test]
fn flips_and_reorgs_are_counted() {
    let (mut fixture, head) = (Fixture::new(""), get_head(5));
    fixture.add(1, 5.2, Observation::Head(Head { payload_status: PayloadStatus::Full, ..head }));
    fixture.add(2, 5.2, Observation::Head(get_head(4)));
    let counts = fixture.assert_passes().counts;
    assert_eq!((counts["head_flips"], counts["head_reorgs"]), (1, 1));
}

#[test]
fn payloads_are_grouped_by_size_and_seal_beside_their_bounds() {
    let mut fixture = create_linked_fixture();
    for (run_slot, byte_count, is_sealed) in
        [(5, 2_000_000, false), (6, 1_500_000, false), (7, 2_000_000, true), (8, 1000, false)]
    {
        let (time, head) = (run_slot as f64, get_head(run_slot));
        let payload = PayloadSample { byte_count, is_sealed };
        fixture.add(0, time + 0.25, create_reveal(head, RevealTiming::OnTime, payload));
        for node in 0..PROCESS_COUNT {
            fixture.add(
                node,
                time + if is_sealed { 0.375 } else { 0.5 },
                Observation::Payload(head.root),
            );
            fixture.add(
                node,
                time + 0.75,
                Observation::Head(Head { payload_status: PayloadStatus::Full, ..head }),
            );
        }
    }
    let Report { payload_groups, figures, .. } = fixture.assert_passes();
    let expected = [(false, 128, 1, 0.08), (false, 2048, 2, 160.0), (true, 2048, 1, 0.0)];
    assert_eq!(payload_groups.len(), expected.len());
    for (group, (is_sealed, max_kib, count, transfer_ms)) in payload_groups.iter().zip(expected) {
        assert_eq!(
            (group.is_sealed, group.max_kib, group.payload_count),
            (is_sealed, max_kib, count)
        );
        let delay_ms = group.figures["reveal_to_stored_bound_ms"].max - transfer_ms;
        assert!((6.4..9.6).contains(&delay_ms), "{group:?}");
    }
    assert_eq!(figures["sealed.reveal_to_stored_ms"].max, 125.0);
    assert_eq!(figures["unsealed.reveal_to_stored_ms"].min, 250.0);
    assert_eq!(figures["slot_start_to_full_head_ms"].max, 750.0);
}

#[test]
fn join_bound_takes_the_lower_of_link_and_limit() {
    let mut fixture = create_linked_fixture();
    fixture.add(JOINER, 1.0, Observation::Downloaded { byte_count: 25_000_000 });
    fixture.add(JOINER, 2.0, Observation::ShareStored { byte_count: 50_000_000 });
    assert_eq!(fixture.assert_passes().figures["join_bandwidth_bound_ms"].max, 2000.0);
    assert_eq!(fixture.assert_passes().figures["join_share_bound_ms"].max, 4000.0);
    assert!(fixture.assert_passes().figures["join_to_share_ms"].max.is_finite());
    fixture.plan.scenario.classes[0].upload_mbit = Some(10);
    assert_eq!(fixture.assert_passes().figures["join_bandwidth_bound_ms"].max, 10_000.0);
}

#[test]
fn blocks_that_beat_their_bound_fail_the_run() {
    let mut fixture = create_linked_fixture();
    fixture.plan.topology.as_mut().unwrap().hosts[0].region = Region::Asia;
    fixture.assert_violates(Promise::Coverage, "the links did not take effect");
}

#[test]
fn bound_of_a_signers_block_counts_from_its_nearest_node() {
    let mut fixture = create_linked_fixture();
    fixture.plan.topology.as_mut().unwrap().hosts[0].region = Region::Asia;
    for node in [0, 1] {
        fixture.plan.processes[node].signer_index = Some(HOSTILE_PEER);
    }
    let bounds_ms = &fixture.assert_passes().figures["block_to_head_bound_ms"];
    assert_eq!(bounds_ms.p50, 0.0);
    assert!((6.4..9.6).contains(&bounds_ms.max), "{bounds_ms:?}");
}

#[test]
fn old_reads_give_latencies_and_a_wrong_one_is_a_violation() {
    use crate::checker::record::OldRead;

    let mut fixture = Fixture::new("");
    let kind = crate::devnet::scenario::OldReadKind::Payload;
    let read =
        OldRead { kind, latency_ms: Some(900.0), payload_bytes: 2_000_000, ..Default::default() };
    for read in [read, OldRead { is_not_found: true, ..read }, OldRead { latency_ms: None, ..read }]
    {
        fixture.add(1, 5.0, Observation::OldRead(read.into()));
    }
    let report = fixture.assert_passes();
    let figure = report.figures["old_payload_zipf_base_ms"];
    assert_eq!((figure.min.round(), figure.sample_count, figure.missing_count), (100.0, 2, 1));
    assert_eq!((report.counts["old_reads_checked"], report.counts["old_reads_failed"]), (2, 1));
    fixture.add(1, 6.0, Observation::OldRead(OldRead { is_wrong: true, ..read }.into()));
    fixture.assert_violates(Promise::P4, "that its record refutes");
}

#[test]
fn read_back_needs_every_segment_and_every_archived_payload() {
    use crate::checker::record::ReadBackSample;

    let create_fixture = |sample: ReadBackSample, segment_count| {
        let mut fixture = Fixture::new("");
        let scenario = &mut fixture.plan.scenario;
        (scenario.classes[1].read_back_slot, scenario.payload_retention) =
            (Some(1), scenario.history_slots - 10);
        let first_slots = (0..scenario.get_read_back_end_slot()).step_by(256).take(segment_count);
        let plan = fixture.plan.clone();
        for first_slot in first_slots {
            for process in
                plan.processes.iter().filter(|it| plan.get_class(it).read_back_slot.is_some())
            {
                let sample = ReadBackSample { first_slot, ..sample.clone() };
                fixture.add(process.index, 5.0, Observation::ReadBack(sample.into()));
            }
        }
        fixture
    };
    let sample = ReadBackSample { last_gone_slot: Some(9), ..Default::default() };
    create_fixture(sample.clone(), usize::MAX).assert_passes();
    create_fixture(sample.clone(), 1).assert_violates(Promise::P3, "has not served all");
    let gone = ReadBackSample { last_gone_slot: Some(10), ..sample.clone() };
    create_fixture(gone, usize::MAX).assert_violates(Promise::P3, "answered 410");
    let wrong = ReadBackSample { wrong_slots: vec![3], ..sample };
    create_fixture(wrong, usize::MAX).assert_violates(Promise::P4, "their records refute");
}

#[test]
fn latency_is_divided_among_the_steps_of_its_path() {
    // Processes 0 and 2 share a site. The block is published at 10 ms, and is the joiner's head at 30 ms.
    let mut fixture =
        Fixture::new("sites = {count = 2, round_trip_ms = 8, local_round_trip_ms = 2}");
    let get_tag =
        |index| Some(get_peer_tag(fixture.plan.derive_peer_id(&fixture.plan.processes[index])));
    for (process, time_ms, sender_tag, check_us) in
        [(0, 11.0, None, 0), (1, 16.0, get_tag(0), 3000), (JOINER, 25.0, get_tag(1), 1000)]
    {
        let (message, slot) = (TracedMessage::Block, HISTORY_SLOTS + 5);
        let hop = Observation::Hop(HopSample { message, slot, sender_tag, check_us });
        fixture.add(process, 5.0 + time_ms / 1000.0, hop);
    }
    let path = &fixture.assert_passes().paths["block_to_head_ms"];
    assert_eq!(path.total_ms.sample_count, 3);
    assert_eq!(path.from_p99.to_array().map(f64::round), [1.0, 8.0, 3.0, 3.0, 5.0, 0.0, 2.0]);
}

#[test]
fn stages_of_a_join_get_their_own_times_and_bytes() {
    let mut fixture = Fixture::new("recording.times = true");
    for (run_slot, name, received_bytes, user_ms) in [
        (0.0, "checkpoint", 0, 100),
        (4.0, "backfill", 3_000_000, 600),
        (9.0, "share", 4_000_000, 700),
    ] {
        fixture.add(JOINER, run_slot, Observation::Stage { name: name.into(), received_bytes });
        let activity = ActivitySample { user_ms, ..Default::default() };
        fixture.add(JOINER, run_slot + 0.1, Observation::Activity(activity.into()));
    }
    let figures = fixture.assert_passes().figures;
    let get_value = |name: &str| figures[&format!("join_stage.{name}")].p50;
    let names = ["ms", "cpu_ms", "received_mb"].map(|name| format!("checkpoint.{name}"));
    assert_eq!(names.map(|name| get_value(&name)), [4000.0, 500.0, 3.0]);
    assert_eq!(get_value("backfill.end_ms") - get_value("checkpoint.end_ms"), 5000.0);
    assert_eq!(get_value("share.ms"), f64::INFINITY);
}
