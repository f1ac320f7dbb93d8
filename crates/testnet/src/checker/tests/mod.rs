//! Each check, on a healthy run with one change that violates it.

mod builders;
mod coverage;
mod deadlines;
mod figures;
mod ledger;

use cassowary_types::{BeaconBlockHeader, Checkpoint, Head, PayloadStatus, Root, TreeHash};

use super::record::*;
use super::*;

const HISTORY_SLOTS: u64 = 8192;
const SLOT_COUNT: u64 = 64;
const PROCESS_COUNT: usize = 3;
const JOINER: usize = 2;
const HOSTILE_PEER: usize = 3;
const START_TIME_US: u64 = 1_000_000_000;

fn get_generated_slot(slot: Slot) -> Option<SlotTruth> {
    let header = BeaconBlockHeader { slot, ..Default::default() };
    (slot < HISTORY_SLOTS).then_some(SlotTruth { header, payload_included: Some(true) })
}

/// Returns the block of `slot` on the chain that all nodes follow.
fn get_root(slot: Slot) -> Root {
    BeaconBlockHeader { slot, ..Default::default() }.tree_hash_root()
}

fn get_head(run_slot: u64) -> Head {
    let slot = HISTORY_SLOTS + run_slot;
    Head { root: get_root(slot), slot, payload_status: PayloadStatus::Empty }
}

fn get_checkpoint(epoch: u64) -> Option<Checkpoint> {
    Some(Checkpoint { epoch, root: get_root(32 * epoch) })
}

fn create_status(run_slot: u64) -> StatusSample {
    StatusSample {
        digest_tag: Some(run_slot),
        head: Some(get_head(run_slot)),
        finalized: get_checkpoint((HISTORY_SLOTS + run_slot) / 32 - 2),
        is_history_complete: true,
        verified_slot_count: HISTORY_SLOTS,
        latency_ms: 0,
    }
}

fn create_block(slot: Slot) -> BlockSummary {
    let (root, parent_root) = (get_root(slot), get_root(slot - 1));
    BlockSummary { root, slot, parent_root, ..BlockSummary::default() }
}

fn create_attack(peer_id: &str, target_peer_id: Option<&str>) -> Observation {
    Observation::Attack { peer_id: peer_id.into(), target_peer_id: target_peer_id.map(Into::into) }
}

fn create_reveal(head: Head, timing: RevealTiming, payload: PayloadSample) -> Observation {
    Observation::Reveal { root: head.root, slot: head.slot, timing, payload }
}

fn create_probe(change: impl FnOnce(&mut HistoryAnswer)) -> Observation {
    let mut answer = HistoryAnswer {
        header_tag: shorten_root(get_root(7)),
        payload_included: Some(true),
        trusted_root: get_root(8128),
        is_branch_valid: true,
    };
    change(&mut answer);
    let probe = HistoryProbe {
        slot: 7,
        was_reported_verified: true,
        http_status: 200,
        answer: Some(answer),
    };
    Observation::HistoryProbe(probe.into())
}

fn create_refusal(was_reported_verified: bool, http_status: u16) -> Observation {
    Observation::HistoryProbe(
        HistoryProbe { slot: 7, was_reported_verified, http_status, answer: None }.into(),
    )
}

fn create_vote(slot: Slot, source_epoch: u64, data_tag: Tag) -> Observation {
    Observation::Vote(VoteSample { slot, source_epoch, target_epoch: slot / 32, data_tag })
}

const LOST_RANGE: Observation = Observation::RangeLost { first_slot: 0, last_slot: 255 };

/// Two nodes with stake, a joiner and a hostile peer, in slots of one second.
struct Fixture {
    plan: Plan,
    records: Vec<Record>,
}

impl Fixture {
    fn new(scenario_tables: &str) -> Self {
        let text = format!(
            "validators = 64\nhistory_slots = {HISTORY_SLOTS}\nslot_ms = 1000\nslots = {SLOT_COUNT}\n\
             class = [{{count = 2, stake = 1, stake_exponent = 2}}, {{role = 'joiner'}}, {{role = 'hostile'}}]\n\
             {scenario_tables}"
        );
        let plan =
            Plan::new(toml::from_str(&text).unwrap(), vec!["127.0.0.1".into()], 9000).unwrap();
        let mut fixture = Self { plan, records: Vec::new() };
        (0..=HOSTILE_PEER).for_each(|process| fixture.add(process, -1.0, Observation::Started));
        for run_slot in 0..SLOT_COUNT {
            let (time, head) = (run_slot as f64, get_head(run_slot));
            fixture.add(0, time + 0.01, Observation::Block { root: head.root, slot: head.slot });
            fixture.add(0, time + 0.5, Observation::BlockSummary(create_block(head.slot).into()));
            for node in 0..PROCESS_COUNT {
                fixture.add(node, time + 0.01 * (node + 1) as f64, Observation::Head(head));
                fixture.add(node, time + 0.5, Observation::Status(create_status(run_slot).into()));
            }
        }
        fixture.add(JOINER, 2.0, create_probe(|_| {}));
        fixture.add(HOSTILE_PEER, 1.0, create_attack("forger", Some("node")));
        fixture.add(
            JOINER,
            2.0,
            Observation::Ban { peer_id: "forger".into(), reason: String::new() },
        );
        fixture.add(0, SLOT_COUNT as f64, Observation::RunEnded { host_index: 0 });
        fixture
    }

    fn with_fault(fields: &str) -> Self {
        Self::new(&format!("[[fault]]\nslot = 10\nslots = 5\n{fields}"))
    }

    fn add(&mut self, process: usize, run_slot: f64, observation: Observation) {
        let time_us = START_TIME_US.saturating_add_signed((run_slot * 1e6) as i64);
        self.records.push(Record { process, time_us, observation });
    }

    fn add_status(
        &mut self,
        process: usize,
        run_slot: f64,
        change: impl FnOnce(&mut StatusSample),
    ) {
        let mut status = StatusSample { digest_tag: None, ..create_status(run_slot as u64) };
        change(&mut status);
        self.add(process, run_slot, Observation::Status(status.into()));
    }

    fn remove_records(&mut self, process: usize, run_slots: Range<u64>) {
        let times_us =
            START_TIME_US + run_slots.start * 1_000_000..START_TIME_US + run_slots.end * 1_000_000;
        self.records
            .retain(|record| record.process != process || !times_us.contains(&record.time_us));
    }

    /// Makes node 1 exit at slot 10 and start again at slot 15.
    fn restart_node(&mut self, cause: ExitCause) {
        self.remove_records(1, 10..16);
        if cause != ExitCause::Outside {
            self.add(1, 15.0, Observation::Started);
        }
        self.add(1, 10.0, Observation::Exited(cause));
    }

    fn check(&mut self) -> Report {
        self.records.sort_by_key(|record| record.time_us);
        let Self { plan, records } = self;
        check_run(&Run {
            plan,
            start_time_us: START_TIME_US,
            records,
            get_generated_slot: &get_generated_slot,
        })
    }

    #[track_caller]
    fn assert_passes(&mut self) -> Report {
        let report = self.check();
        assert_eq!(report.outcome, Outcome::Passed, "{:?} {:?}", report.violations, report.waivers);
        report
    }

    #[track_caller]
    fn assert_waives(&mut self, text: &str) -> Report {
        let report = self.check();
        assert_eq!(report.outcome, Outcome::Incomplete, "{:?}", report.violations);
        let waivers = &report.waivers;
        assert!(waivers.iter().any(|waiver| waiver.description.contains(text)), "{waivers:?}");
        report
    }

    /// Moves node 1 to a second host, whose records end before `run_slot`.
    fn lose_second_host(&mut self, run_slot: u64) {
        self.plan.hosts.push("127.0.0.2".into());
        self.plan.processes[1].host_index = 1;
        self.remove_records(1, run_slot..SLOT_COUNT);
    }

    #[track_caller]
    fn assert_violates(&mut self, promise: Promise, text: &str) {
        let violations = self.check().violations;
        let is_expected = |violation: &Violation| {
            violation.promise == promise && violation.description.contains(text)
        };
        assert!(
            violations.iter().any(is_expected),
            "no {promise:?} with {text:?} in {violations:?}"
        );
    }
}

const KILL: &str = "kind = 'kill'\ntargets = ['node-1']";
const PARTITION: &str = "kind = 'partition'\nsides = [['node-1']]";

#[test]
fn single_wrong_observation_violates_its_promise() {
    let fork = BlockSummary {
        root: Root::repeat_byte(1),
        parent_root: get_root(100),
        ..create_block(HISTORY_SLOTS + 99)
    };
    let second_block =
        BlockSummary { root: Root::repeat_byte(2), ..create_block(HISTORY_SLOTS + 5) };
    let slashing = BlockSummary { slashed_validators: vec![9], ..create_block(HISTORY_SLOTS + 99) };
    let honest_peer = Fixture::new("").plan;
    let honest_peer = honest_peer.derive_peer_id(&honest_peer.processes[0]).to_string();
    for (observation, promise, text) in [
        (
            Observation::PayloadProbe { root: Root::ZERO, http_status: 404, lacks_payload: false },
            Promise::P1,
            "payload request",
        ),
        (
            Observation::PayloadProbe { root: Root::ZERO, http_status: 503, lacks_payload: true },
            Promise::P1,
            "payload request",
        ),
        (LOST_RANGE, Promise::P3, "no longer lists"),
        (create_refusal(true, 503), Promise::P3, "then answered 503"),
        (create_refusal(false, 404), Promise::P4, "expected 503"),
        (create_probe(|answer| answer.header_tag ^= 1), Promise::P4, "expected Some"),
        (create_probe(|answer| answer.payload_included = Some(false)), Promise::P4, "with payload"),
        (create_probe(|answer| answer.is_branch_valid = false), Promise::P4, "invalid branch"),
        (create_probe(|answer| answer.trusted_root = fork.root), Promise::P4, "not finalized"),
        (Observation::BlockSummary(second_block.into()), Promise::P6, "two blocks"),
        (Observation::BlockSummary(slashing.into()), Promise::P6, "9 was slashed"),
        (create_vote(8200, 255, 2), Promise::P6, "two votes"),
        (create_vote(8230, 254, 3), Promise::P6, "surround"),
        (
            Observation::Usage(UsageSample { pss_kib: 1, peak_rss_kib: 257 << 10, cpu_ms: 0 }),
            Promise::P7,
            "257 MiB",
        ),
        (
            Observation::Ban { peer_id: honest_peer, reason: String::new() },
            Promise::Progress,
            "banned the honest",
        ),
        (
            Observation::Exited(ExitCause::Failure { message: "abort".into() }),
            Promise::Progress,
            "abort",
        ),
    ] {
        let mut fixture = Fixture::new("");
        fixture.add(0, 1.0, Observation::BlockSummary(fork.clone().into()));
        fixture.add(1, 8.0, create_vote(8200, 255, 1));
        fixture.assert_passes();
        fixture.add(1, 20.0, observation);
        fixture.assert_violates(promise, text);
    }
}

#[test]
fn equal_digests_with_different_heads_violate_p1() {
    let mut fixture = Fixture::new("");
    fixture.add_status(1, 5.6, |status| status.digest_tag = Some(4));
    fixture.assert_violates(Promise::P1, "digest");
}

#[test]
fn full_head_with_a_withheld_payload_violates_p1() {
    let (mut fixture, head) = (Fixture::new(""), get_head(5));
    fixture.add(0, 5.3, create_reveal(head, RevealTiming::Withheld, PayloadSample::default()));
    fixture.add(1, 5.4, Observation::Head(Head { payload_status: PayloadStatus::Full, ..head }));
    fixture.assert_violates(Promise::P1, "withheld");
}

#[test]
fn full_head_before_its_payload_violates_p1() {
    let (mut fixture, head) = (Fixture::new(""), get_head(5));
    fixture.add(1, 5.4, Observation::Head(Head { payload_status: PayloadStatus::Full, ..head }));
    fixture.add(1, 5.4, Observation::Payload(head.root));
    fixture.assert_passes();
    fixture.add(1, 5.3, Observation::Head(Head { payload_status: PayloadStatus::Full, ..head }));
    fixture.assert_violates(Promise::P1, "before it stored");
}

#[test]
fn reverted_or_conflicting_finality_violates_p2() {
    let mut fixture = Fixture::new("");
    fixture.add_status(1, 40.6, |status| status.finalized = get_checkpoint(254));
    fixture.assert_violates(Promise::P2, "reverted");

    let mut fixture = Fixture::new("");
    fixture.add_status(1, 40.6, |status| {
        status.finalized = Some(Checkpoint { epoch: 255, root: Root::ZERO })
    });
    fixture.assert_violates(Promise::P2, "does not descend");
    fixture.assert_violates(Promise::P2, "both");
}

#[test]
fn only_a_changed_disk_excuses_lost_history() {
    let restart = |fields: &str, cause: ExitCause, loss_slot: f64| {
        let mut fixture = Fixture::with_fault(&format!("{KILL}\n{fields}"));
        fixture.restart_node(cause);
        fixture.add(1, loss_slot, LOST_RANGE);
        fixture
    };
    let cause = || ExitCause::Fault { fault_index: 0 };
    restart("", cause(), 15.5).assert_violates(Promise::P3, "no longer lists");
    restart("external = true", ExitCause::LauncherLost, 15.5)
        .assert_violates(Promise::P3, "no longer lists");
    restart("disk = 'empty'", cause(), 15.5).assert_passes();
    let mut fixture = restart("disk = 'empty'", cause(), 15.5);
    fixture.add(1, 15.4, Observation::Head(get_head(15)));
    fixture.assert_passes();
    fixture.add_status(1, 15.45, |_| {});
    fixture.assert_violates(Promise::P3, "no longer lists");
    restart("disk = 'empty'", cause(), 30.0).assert_violates(Promise::P3, "no longer lists");
    restart("disk = 'damaged'", cause(), 30.0).assert_passes();
    restart("disk = 'damaged'\nfiles = 'chain/log-'", cause(), 30.0)
        .assert_violates(Promise::P3, "no longer lists");
}

#[test]
fn replaced_disk_excuses_no_loss_in_a_later_restart() {
    let mut fixture = Fixture::with_fault(&format!(
        "{KILL}\nexternal = true\ndisk = 'empty'\n[[fault]]\nslot = 40\nslots = 2\n{KILL}"
    ));
    // The external kill precedes its declared slot.
    fixture.remove_records(1, 10..16);
    fixture.add(1, 9.9, Observation::Exited(ExitCause::LauncherLost));
    fixture.add(1, 9.95, Observation::Started);
    fixture.remove_records(1, 40..43);
    fixture.add(1, 40.0, Observation::Exited(ExitCause::Fault { fault_index: 1 }));
    fixture.add(1, 42.0, Observation::Started);
    fixture.assert_passes();
    fixture.add(1, 42.5, LOST_RANGE);
    fixture.assert_violates(Promise::P3, "no longer lists");
}

#[test]
fn heal_is_measured_from_the_return_of_the_links() {
    let mut fixture = Fixture::with_fault(PARTITION);
    fixture.remove_records(1, 10..16);
    let report = fixture.assert_passes();
    assert!((1.0..1.1).contains(&report.heals[0].convergence_slots));
    assert_eq!(report.figures["block_to_head_ms"].missing_count, 0);

    fixture.remove_records(1, 16..18);
    fixture.assert_violates(Promise::P5, "3.03 slots after the heal");
}

#[test]
fn node_that_stops_following_violates_p5_and_has_infinite_latencies() {
    let mut fixture = Fixture::new("[[phase]]\nname = 'early'\nslots = [0, 49]");
    fixture.remove_records(1, 50..SLOT_COUNT);
    fixture.assert_violates(Promise::P5, "never equal");
    let figures = fixture.check().figures;
    assert_eq!(figures["block_to_head_ms"].missing_count, 14);
    assert_eq!(figures["early.block_to_head_ms"].missing_count, 0);
}

#[test]
fn stale_head_or_lower_finality_after_a_restart_violates_p6() {
    let mut fixture = Fixture::with_fault(KILL);
    fixture.restart_node(ExitCause::Fault { fault_index: 0 });
    assert_eq!(fixture.assert_passes().figures["block_to_head_ms"].missing_count, 0);
    fixture.add_status(1, 15.5, |status| {
        (status.head, status.finalized) = (Some(get_head(9)), get_checkpoint(253))
    });
    fixture.assert_violates(Promise::P6, "every running node had");
    fixture.assert_violates(Promise::P6, "reverted");
}

#[test]
fn heads_that_differ_again_after_a_heal_violate_p5() {
    let mut fixture = Fixture::with_fault(PARTITION);
    fixture.remove_records(1, 10..16);
    fixture.remove_records(1, 17..18);
    assert!((1.0..1.1).contains(&fixture.assert_passes().heals[0].max_disagreement_slots));
    fixture.remove_records(1, 18..20);
    fixture.assert_violates(Promise::P5, "differed again for 3.02 slots from slot 17.01");
}

/// Returns a run without blocks in slots 10 to 14.
fn create_pause_fixture() -> Fixture {
    let mut fixture = Fixture::with_fault("kind = 'pause-proposals'");
    (0..PROCESS_COUNT).for_each(|process| fixture.remove_records(process, 10..15));
    let block = BlockSummary { parent_root: get_head(9).root, ..create_block(get_head(15).slot) };
    fixture.add(0, 15.6, Observation::BlockSummary(block.into()));
    fixture
}

#[test]
fn pause_of_proposals_must_end_with_equal_heads_and_digests() {
    assert_eq!(create_pause_fixture().assert_passes().counts["heads_compared_in_pauses"], 3);

    let mut fixture = create_pause_fixture();
    fixture.add(1, 11.0, Observation::Head(get_head(8)));
    fixture.assert_violates(Promise::P1, "at the end of the pause");
    fixture.add(1, 13.5, Observation::Head(get_head(9)));
    fixture.assert_violates(Promise::P5, "heads still differed at slot 13.50");

    let mut fixture = create_pause_fixture();
    fixture.add_status(1, 9.9, |status| status.digest_tag = Some(1000));
    fixture.assert_violates(Promise::Coverage, "3 nodes have 2 view digests");
}

#[test]
fn status_that_is_answered_after_a_pause_is_no_violation() {
    let list_violated_promises = |request_slot, latency_ms, head_slot| {
        let mut fixture = create_pause_fixture();
        let status = StatusSample { latency_ms, ..create_status(head_slot) };
        fixture.add(1, request_slot, Observation::Status(status.into()));
        let mut promises = Vec::from_iter(fixture.check().violations.iter().map(|it| it.promise));
        promises.dedup();
        promises
    };
    assert_eq!(list_violated_promises(15.1, 1, 15), []);
    // The next block appears at slot 15.01.
    assert_eq!(list_violated_promises(14.76, 270, 15), []);
    assert_eq!(
        list_violated_promises(14.76, 240, 15),
        [Promise::P1, Promise::P5, Promise::Coverage]
    );
    assert_eq!(list_violated_promises(14.76, 270, 8), [Promise::P1, Promise::P5]);
}

#[test]
fn slot_beyond_the_history_limit_must_get_503() {
    for limit in ["2048", "8192", "all"] {
        let mut fixture = Fixture::new("");
        fixture.plan.scenario.classes[1].arguments = vec!["--history-slots".into(), limit.into()];
        fixture.add(JOINER, 3.0, create_refusal(false, 503));
        fixture.assert_passes();
        fixture.add(JOINER, 3.0, create_refusal(false, 404));
        fixture.assert_violates(Promise::P4, "expected 503");
    }
}

#[test]
fn first_head_after_a_restart_of_all_nodes_may_not_precede_the_last_one() {
    let restart_all = |head_slot| {
        let mut fixture = Fixture::with_fault("kind = 'kill'\ntargets = ['node', 'joiner']");
        fixture.records.retain(|record| {
            let is_down =
                (10..16).contains(&(record.time_us.saturating_sub(START_TIME_US) / 1_000_000));
            !is_down || matches!(record.observation, Observation::BlockSummary(_))
        });
        for node in 0..PROCESS_COUNT {
            fixture.add(node, 10.0, Observation::Exited(ExitCause::Fault { fault_index: 0 }));
            fixture.add(node, 15.0, Observation::Started);
        }
        fixture.add(1, 15.5, Observation::Head(get_head(head_slot)));
        fixture
    };
    restart_all(9).assert_passes();
    restart_all(8).assert_violates(Promise::P6, "8200 after a restart, and of slot 8201 before");
}

#[test]
fn late_first_head_fails_the_run() {
    let mut fixture = Fixture::with_fault(KILL);
    fixture.restart_node(ExitCause::Fault { fault_index: 0 });
    fixture.remove_records(1, 16..31);
    fixture.assert_passes();
    fixture.remove_records(1, 31..32);
    fixture.assert_violates(Promise::Progress, "had no head by slot 31.1");
}

#[test]
fn first_head_after_lost_keys_is_due_only_after_new_finality() {
    let mut fixture = Fixture::with_fault(&format!("{KILL}\nkeys = 'lost'"));
    fixture.restart_node(ExitCause::Fault { fault_index: 0 });
    fixture.remove_records(1, 16..48);
    fixture.assert_passes();
    fixture.remove_records(1, 48..49);
    fixture.assert_violates(Promise::Progress, "had no head by slot 48.6");
}

#[test]
fn outside_restart_excuses_nothing_that_happens_later() {
    let create_fixture = || {
        let mut fixture = Fixture::new("");
        fixture.restart_node(ExitCause::Outside);
        fixture
    };
    let mut fixture = create_fixture();
    fixture.add(1, 40.0, LOST_RANGE);
    fixture.assert_waives("but it was restarted from outside");

    let (mut fixture, head) = (create_fixture(), get_head(40));
    fixture.add(1, 40.3, Observation::Head(Head { payload_status: PayloadStatus::Full, ..head }));
    fixture.add(1, 40.4, Observation::Payload(head.root));
    fixture.assert_violates(Promise::P1, "before it stored");

    let mut fixture = create_fixture();
    fixture.add(1, 40.7, Observation::Unreachable);
    assert_eq!(fixture.assert_passes().counts["unscheduled_faults"], 2);
}

#[test]
fn unknown_ancestry_is_waived_unless_the_run_ends_first() {
    for (run_slot, expected_outcome) in [(20.6, Outcome::Incomplete), (63.6, Outcome::Passed)] {
        let (mut fixture, head) = (Fixture::new(""), Head { root: Root::ZERO, ..get_head(20) });
        fixture.add_status(1, run_slot, |status| status.head = Some(head));
        assert_eq!(fixture.check().outcome, expected_outcome);
    }
}
