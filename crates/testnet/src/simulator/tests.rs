//! Fixed seeds of each family. A test also fails if its faults did not happen.

use std::time::Duration;

use cassowary_links::AccessLink;
use cassowary_types::LATEST_CHAIN_VERSION;

use super::builder::LARGE_PAYLOAD_SLOT_COUNT;
use super::fixture::{Fixture, FixtureKind};
use super::generator::{HOUR_MS, generate_scenario};
use super::scenario::{Crash, Directory, Fault, HostSet, Role, Scenario};
use super::signer::{SignerFault, SignerSetup};
use super::simulation::Simulation;
use super::{Counters, Family, SLOT_DURATION, format_run_options, run_seed, run_seed_at_version};

/// Any change to a datagram changes a run. These run as well until a rare event has occurred.
const EXTRA_SEEDS: std::ops::Range<u64> = 100..164;

fn check_run(family: Family, seed: u64, chain_version: u64) -> Counters {
    let report = run_seed_at_version(family, seed, chain_version);
    let options = format_run_options(family, seed, chain_version);
    assert_eq!(report.violation, None, "cassowary simulate {options}");
    report.counters
}

/// Fails on a violation, or if a counter in `expected_names` stays zero under the latest chain version.
/// Version 1 restarts without nonces, so the first seed of such a family, and each seed from 1,000 on, also runs under it.
fn check_seeds(
    family: Family,
    seeds: impl IntoIterator<Item = u64>,
    expected_names: &str,
) -> Counters {
    let check_seed = |seed, counters: &mut Counters| {
        counters.merge_counts(&check_run(family, seed, LATEST_CHAIN_VERSION));
    };
    let (mut counters, mut extra_seeds) = (Counters::default(), EXTRA_SEEDS);
    let has_restarts = family.has_uneven_hosts()
        || matches!(
            family,
            Family::Crash | Family::Rollback | Family::Outage | Family::Clock | Family::Signer
        );
    for (index, seed) in seeds.into_iter().enumerate() {
        check_seed(seed, &mut counters);
        // Version 1 does not resist a replay.
        if has_restarts && family != Family::Replay && (index == 0 || seed >= 1000) {
            check_run(family, seed, 1);
        }
    }
    for name in expected_names.split_whitespace() {
        while counters.get_count(name) == 0 {
            let Some(seed) = extra_seeds.next() else {
                panic!("the {family} seeds no longer cause {name}")
            };
            check_seed(seed, &mut counters);
        }
    }
    counters
}

/// Host 0 has 40% of the stake, and is cut off from before its restart until long after its report.
#[test]
fn restart_on_a_fast_clock_that_is_soon_corrected_is_checked_as_a_quick_restart() {
    let get_time = |slot| SLOT_DURATION.mul_f64(slot);
    let [minority, majority] = [0, 1].map(|host| HostSet::default().with_host(host));
    let scenario = Scenario {
        fixture: FixtureKind::Genesis,
        roles: [0..51, 51..128].map(|indices| Role::Validator(indices.collect())).into(),
        boot_node_count: 2,
        target_peer_count: 12,
        payload_retention: None,
        has_builder: false,
        may_leave_assumptions: false,
        has_file_backups: false,
        has_timely_blocks: false,
        lost_hosts: HostSet::default(),
        faults: vec![
            (get_time(10.5), Fault::Partition(vec![(minority, majority), (majority, minority)])),
            (get_time(14.3), Fault::Crash(0, Crash::EXIT)),
            (get_time(14.3), Fault::Clock { host: 0, offset_ms: 120_000 }),
            (get_time(16.5), Fault::Clock { host: 0, offset_ms: 0 }),
            (get_time(50.5), Fault::Partition(Vec::new())),
        ],
        fault_slot_count: 52,
    };
    for (seed, chain_version) in (0..3).flat_map(|seed| [(seed, 1), (seed, LATEST_CHAIN_VERSION)]) {
        let report = Simulation::with_version(&scenario, seed, chain_version).unwrap().run_to_end();
        assert_eq!(report.violation, None, "seed {seed}, version {chain_version}");
    }
}

/// Host 1 loses both directories after the upgrade, when genesis has expired. Host 2 restarts five hours ahead.
#[test]
fn starts_beyond_the_trust_period_need_a_recent_checkpoint_or_a_right_clock() {
    let get_time = |slot| SLOT_DURATION.mul_f64(slot);
    let wipe = Crash {
        data: Directory::Empty,
        keys: Directory::Empty,
        is_power_loss: true,
        ..Crash::EXIT
    };
    let validator_count = Fixture::get_shared(FixtureKind::Staking).validator_count as u32;
    let scenario = Scenario {
        roles: [0..validator_count, 0..0, 0..0].map(|it| Role::Validator(it.collect())).into(),
        faults: vec![
            (get_time(70.3), Fault::Crash(1, wipe)),
            (get_time(70.3), Fault::Crash(2, Crash::EXIT)),
            (get_time(70.3), Fault::Clock { host: 2, offset_ms: 5 * HOUR_MS }),
            (get_time(74.5), Fault::Clock { host: 2, offset_ms: 0 }),
        ],
        fault_slot_count: 76,
        boot_node_count: 3,
        has_builder: false,
        ..generate_scenario(Family::Staking, 0)
    };
    let report = Simulation::new(&scenario, 0).unwrap().run_to_end();
    assert_eq!(report.violation, None);
    assert_eq!(report.counters.get_count("expired_starts"), 1);
    assert!(report.counters.get_count("expired_starts_on_fast_clocks") > 0);
}

/// Returns the violation of a run with 12 slots of 10 MiB payloads, which is 7 Mbit/s. The last host has no
/// validator, `peer_count` peers and a downlink of 10 Mbit/s.
fn run_slow_follower(peer_count: usize, seed: u64) -> Option<String> {
    let get_validators = |host| (0..128).skip(host).step_by(peer_count).collect();
    let validators = (0..peer_count).map(get_validators).chain([Vec::new()]);
    let scenario = Scenario {
        fixture: FixtureKind::Genesis,
        roles: validators.map(Role::Validator).collect(),
        boot_node_count: 1,
        target_peer_count: 12,
        payload_retention: None,
        has_builder: true,
        may_leave_assumptions: false,
        has_file_backups: false,
        has_timely_blocks: false,
        lost_hosts: HostSet::default(),
        faults: Vec::new(),
        fault_slot_count: 12,
    };
    LARGE_PAYLOAD_SLOT_COUNT.set(scenario.fault_slot_count);
    let mut simulation = Simulation::new(&scenario, seed).unwrap();
    (0..peer_count).for_each(|host| simulation.set_link(host, AccessLink::DATA_CENTRE));
    simulation.set_link(peer_count, AccessLink::new(10.0, 2.0, 0.0));
    let report = simulation.run_to_end();
    LARGE_PAYLOAD_SLOT_COUNT.set(0);
    report.violation
}

#[test]
fn follower_with_one_peer_keeps_up_with_payloads_that_nearly_fill_its_downlink() {
    assert_eq!(run_slow_follower(1, 0), None);
}

#[test]
fn follower_with_several_peers_keeps_up_with_payloads_that_nearly_fill_its_downlink() {
    (0..4).for_each(|seed| assert_eq!(run_slow_follower(6, seed), None, "seed {seed}"));
}

/// Returns how long host 0, which has a quarter of the stake, takes from a reboot to its answer. The three validators'
/// hosts have eight further peers without keys. With `is_outage`, the other two reboot as well.
fn measure_answer_delay(is_flooded: bool, is_outage: bool, seed: u64) -> Duration {
    let keyless_role = if is_flooded { Role::Byzantine } else { Role::Validator };
    let validators = [0..32, 32..80, 80..128].map(|indices| Role::Validator(indices.collect()));
    let crash = Crash { is_power_loss: true, downtime: SLOT_DURATION, ..Crash::EXIT };
    let crash_time = 3 * SLOT_DURATION + SLOT_DURATION * (seed % 8) as u32 / 8;
    let hosts = 0..if is_outage { 3 } else { 1 };
    let scenario = Scenario {
        fixture: FixtureKind::Genesis,
        roles: validators.into_iter().chain(vec![keyless_role(Vec::new()); 8]).collect(),
        boot_node_count: 2,
        target_peer_count: 12,
        payload_retention: None,
        has_builder: false,
        may_leave_assumptions: false,
        has_file_backups: false,
        has_timely_blocks: false,
        lost_hosts: HostSet::default(),
        faults: hosts.map(|host| (crash_time, Fault::Crash(host, crash))).collect(),
        fault_slot_count: 10,
    };
    let report = Simulation::new(&scenario, seed).unwrap().run_to_end();
    assert_eq!(report.violation, None, "seed {seed}");
    assert_eq!(report.counters.get_count("flooded_nonces") > 0, is_flooded);
    Duration::from_millis(report.counters.get_count("max_catch_up_ms"))
}

#[test]
fn flood_of_nonces_without_keys_delays_no_start_by_over_a_slot() {
    for (is_outage, seed) in [(false, 7), (true, 3)] {
        let [expected, flooded] = [false, true].map(|it| measure_answer_delay(it, is_outage, seed));
        assert!(
            expected > SLOT_DURATION / 12 && flooded <= expected + SLOT_DURATION,
            "{flooded:?}, {expected:?}"
        );
    }
}

#[test]
#[ignore = "prints a table"]
fn print_delays_of_a_flood_of_nonces() {
    for (is_outage, seed) in
        [false, true].into_iter().flat_map(|it| (0..8).map(move |seed| (it, seed)))
    {
        let delays = [false, true].map(|it| measure_answer_delay(it, is_outage, seed));
        println!("is_outage {is_outage}, seed {seed}: {delays:.2?}");
    }
}

#[test]
fn promises_hold_with_nonces_and_under_a_replay() {
    check_seeds(Family::Nonce, [2, 5, 9], "slow_clocks power_losses");
    check_run(Family::Nonce, 2, 2);
    check_seeds(Family::Replay, [0], "replayed_messages flooded_nonces checked_restores");
}

#[test]
fn shared_signer_signs_nothing_slashable_among_forks_rollbacks_and_a_hostile_node() {
    let names = "signer_rollbacks signer_power_losses hostile_signer_requests partitions";
    check_seeds(Family::Signer, 0..4, names);
}

#[test]
fn failure_of_one_node_of_a_signer_costs_at_most_one_slot() {
    check_seeds(Family::SignerFailover, 0..3, "signer_kills pauses partitions signer_blocks");
}

/// Host 0 has the validators from `key_count` on. The other `node_count` hosts have none.
fn create_signer_scenario(
    fixture: FixtureKind,
    key_count: u32,
    node_count: usize,
    faults: Vec<(Duration, Fault)>,
    fault_slot_count: u64,
) -> Scenario {
    Scenario {
        fixture,
        roles: (std::iter::once(key_count..128).chain(std::iter::repeat_n(0..0, node_count)))
            .map(|indices| Role::Validator(indices.collect()))
            .collect(),
        boot_node_count: 2,
        target_peer_count: 12,
        payload_retention: None,
        has_builder: false,
        may_leave_assumptions: false,
        has_file_backups: false,
        has_timely_blocks: false,
        lost_hosts: HostSet::default(),
        faults,
        fault_slot_count,
    }
}

/// Host 0 finalizes alone. Of the signer's three hosts, two reach only the signer for three epochs.
#[test]
fn signer_votes_through_its_one_node_that_has_peers() {
    let setup = SignerSetup {
        validators: (0..32).collect(),
        hosts: HostSet::from_iter(1..4),
        has_node_tokens: true,
        missed_slot_limits: vec![(100..190, 1)],
    };
    let [isolated, others] = [2..4, 0..2].map(HostSet::from_iter);
    let faults = vec![
        (Duration::ZERO, Fault::Signer(SignerFault::Create(setup))),
        (SLOT_DURATION * 100, Fault::Partition(vec![(isolated, others), (others, isolated)])),
        (SLOT_DURATION * 196, Fault::Partition(Vec::new())),
    ];
    let scenario = create_signer_scenario(FixtureKind::Genesis, 32, 3, faults, 199);
    assert_eq!(Simulation::new(&scenario, 0).unwrap().run_to_end().violation, None);
}

/// The signer has at least half of the stake, and host 0 the rest. While hosts 0 and 1 are down, the signer's other host loses its
/// peers and justifies an epoch. It either stays current, or restarts too.
#[test]
fn node_that_reaches_only_its_signer_keeps_no_other_node_waiting() {
    let get_time = |slot: u32| SLOT_DURATION * slot + SLOT_DURATION / 2;
    let crash = |host, slot_count: u32| {
        Fault::Crash(host, Crash { downtime: SLOT_DURATION * slot_count, ..Crash::EXIT })
    };
    let [isolated, others] = [2..3, 0..2].map(HostSet::from_iter);
    for (chain_version, is_restarted) in
        [(LATEST_CHAIN_VERSION, false), (LATEST_CHAIN_VERSION, true), (1, false)]
    {
        // With over half of the stake, the restarted host would be its own answer.
        let key_count = if is_restarted { 64 } else { 76 };
        let setup = SignerSetup {
            validators: (0..key_count).collect(),
            hosts: HostSet::from_iter(1..3),
            has_node_tokens: true,
            missed_slot_limits: Vec::new(),
        };
        let mut faults = vec![
            (Duration::ZERO, Fault::Signer(SignerFault::Create(setup))),
            (get_time(84), crash(0, 26)),
            (get_time(84), crash(1, 26)),
            (get_time(84), Fault::Partition(vec![(isolated, others), (others, isolated)])),
        ];
        faults.extend(is_restarted.then(|| (get_time(102), crash(2, 8))));
        faults.push((get_time(150), Fault::Partition(Vec::new())));
        let scenario = create_signer_scenario(FixtureKind::Genesis, key_count, 2, faults, 153);
        let report = Simulation::with_version(&scenario, 0, chain_version).unwrap().run_to_end();
        assert_eq!(report.violation, None, "version {chain_version}, is_restarted {is_restarted}");
        // The heal comes 40 slots after the restarts. The isolated host waits for it, and the other two must not.
        let max_count = 2 * 20 + if is_restarted { 44 } else { 0 };
        let count = report.counters.get_count("node_slots_without_a_head");
        assert!(count < max_count, "version {chain_version}, is_restarted {is_restarted}: {count}");
    }
}

#[test]
fn one_seed_gives_one_run() {
    let [first, second, other] = [1, 1, 2].map(|seed| run_seed(Family::Mixed, seed));
    assert_eq!(first, second);
    assert_ne!(first.trace_hash, other.trace_hash);
}

#[test]
fn network_without_faults_never_reorgs_or_delays_finality() {
    let counters =
        check_seeds(Family::Baseline, [0], "honest_blocks sealed_payloads checked_history_slots");
    for name in
        ["reorgs", "full_to_empty_flips", "epochs_with_delayed_finality", "honest_broken_claims"]
    {
        assert_eq!(counters.get_count(name), 0, "{name}");
    }
}

#[test]
fn promises_hold_under_delay_loss_reordering_and_duplication() {
    let names = "lost_packets reordered_packets duplicated_packets \
                 delayed_votes request_timeouts late_payloads partial_payloads withheld_payloads";
    check_seeds(Family::Links, [0, 2, 4, 7], names);
}

#[test]
fn publishers_get_each_item_included_once_and_in_order() {
    let names = "finished_publishers exhausted_publishers publisher_crashes recovered_bids \
                 lies_to_publishers slow_publisher_clocks refused_restores reorgs";
    check_seeds(Family::Publishing, 0..4, names);
}

#[test]
fn promises_hold_under_partitions() {
    check_seeds(
        Family::Partition,
        0..4,
        "partitions one_way_partitions heals partitioned_packets reorgs",
    );
}

#[test]
fn promises_hold_under_partitions_that_outlast_the_vote_window() {
    let counters = check_seeds(Family::LongPartition, 0..2, "heals epochs_with_delayed_finality");
    assert!(counters.get_count("max_reorg_depth") > 64);
}

#[test]
fn promises_hold_under_wrong_clocks_and_pauses() {
    check_seeds(
        Family::Clock,
        (0..5).chain([21_720]),
        "fast_clocks slow_clocks clocks_wrong_by_hours pauses checked_catch_ups",
    );
}

#[test]
fn promises_hold_under_crashes_at_any_write() {
    let names = "kills power_losses failed_chain_writes failed_history_writes failed_keys_writes";
    check_seeds(Family::Crash, 1..5, names);
}

#[test]
fn promises_hold_on_old_and_empty_directories() {
    let names = "old_data_directories empty_data_directories old_keys_directories \
                 lost_keys_directories checkpoint_downloads checked_catch_ups";
    check_seeds(Family::Rollback, 0..4, names);
}

#[test]
fn damaged_files_are_never_served_and_are_fetched_again() {
    // The run draws the file, and about a third of the seeds damage verified history.
    let names = "damaged_files damaged_payloads damaged_first_log_copies withdrawn_history_slots";
    check_seeds(Family::Damage, 1..13, names);
}

#[test]
fn network_resumes_after_every_node_has_stopped() {
    check_seeds(Family::Outage, [0, 1, 2, 15_003_583], "kills power_losses empty_data_directories");
}

#[test]
fn joiners_backfill_among_hostile_peers() {
    let names = "checkpoint_downloads skipped_slot_checkpoints period_start_checkpoints \
                 forged_responses bans renewed_identities";
    check_seeds(Family::Join, [1, 2, 14, 21, 105_751, 700_213], names);
}

#[test]
fn promises_hold_and_equivocators_are_slashed_under_byzantine_validators() {
    let names = "equivocated_blocks equivocated_votes equivocated_ptc_votes surround_votes \
                 invalid_blocks late_messages withheld_duties flood_messages false_statuses \
                 checked_equivocators empty_checkpoints digest_checks_after_floods";
    check_seeds(Family::Byzantine, [4, 5, 6, 12, 17], names);
}

#[test]
fn returning_node_stores_no_block_with_a_swapped_signature() {
    check_seeds(Family::ForwardSync, [0], "swapped_signatures");
}

#[test]
fn promises_hold_under_combined_faults() {
    check_seeds(Family::Mixed, [3, 4, 5, 6, 13_925, 106_831], "partitions pauses power_losses");
}

#[test]
fn balancing_does_not_delay_finality() {
    let counters = check_seeds(Family::Balancing, [0], "balancing_votes reorgs");
    assert_eq!(counters.get_count("epochs_with_delayed_finality"), 0);
}

#[test]
fn ex_ante_reorgs_do_not_delay_finality() {
    let counters = check_seeds(Family::ExAnte, [0], "ex_ante_attempts orphaned_honest_blocks");
    assert_eq!(counters.get_count("epochs_with_delayed_finality"), 0);
}

#[test]
fn payload_that_a_ptc_majority_reports_missing_causes_no_flip() {
    check_seeds(Family::Flapping, [0], "deadline_payloads delayed_votes missing_majorities");
}

#[test]
fn node_returns_by_itself_after_an_hour() {
    check_seeds(Family::Isolation, [0, 2], "heals kills");
}

#[test]
fn promises_hold_when_a_cut_off_site_is_restored() {
    let names = "partitions old_data_directories old_keys_directories checked_restores";
    check_seeds(Family::SiteRestore, 0..4, names);
}

#[test]
fn restored_nodes_do_not_take_stale_peers_for_the_network() {
    check_seeds(
        Family::StalePeers,
        [0, 1, 2, 21_805],
        "partitions old_keys_directories checked_restores",
    );
}

#[test]
fn promises_hold_when_restored_nodes_have_wrong_clocks() {
    check_seeds(Family::ClockRestore, [0, 1, 2, 3, 14, 51, 238], "slow_clocks checked_restores");
}

#[test]
fn promises_hold_across_quick_restarts() {
    check_seeds(Family::QuickRestart, 0..3, "kills power_losses checked_restores");
}

#[test]
fn promises_hold_when_a_recent_backup_hides_a_heal() {
    check_seeds(Family::RecentBackup, 0..3, "heals old_keys_directories checked_restores");
}

#[test]
fn promises_hold_without_excuses_after_restores_from_copied_files() {
    let counters =
        check_seeds(Family::FileRestore, 0..4, "partitions old_keys_directories slow_clocks");
    assert_eq!(counters.get_count("runs_ended_outside_assumptions"), 0);
}

#[test]
fn promises_hold_after_power_losses_and_snapshots_without_a_trace() {
    check_seeds(Family::PowerLoss, 0..3, "power_losses traceless_restores");
}

#[test]
fn moved_keys_sign_nothing_slashable_and_resume() {
    let counters = check_seeds(Family::MovedKeys, 0..3, "key_moves");
    assert_eq!(counters.get_count("runs_ended_outside_assumptions"), 0);
}

#[test]
fn deleted_keys_get_a_complete_history_and_resume_after_an_import() {
    check_seeds(Family::KeyChanges, 0..2, "key_imports old_keys_directories");
}

#[test]
fn every_validator_resumes_after_signing_records_are_lost() {
    check_seeds(Family::LostRecords, 0..3, "lost_keys_directories removed_keys");
}

#[test]
fn network_resumes_after_a_blackout() {
    check_seeds(
        Family::Blackout,
        (0..4).chain([3_006_716, 4_002_196]),
        "kills power_losses checked_restores",
    );
}

#[test]
fn light_client_finality_is_monotonic_across_short_partitions() {
    check_seeds(Family::BoundaryPartition, 0..5, "heals reorgs");
}

#[test]
fn promises_hold_under_combined_restores() {
    check_seeds(Family::MixedRestore, 0..3, "partitions checked_restores");
}

#[test]
fn every_node_follows_the_first_blocks_after_an_outage_of_weeks() {
    check_seeds(Family::LongOutage, [0], "checked_catch_ups accepted_old_checkpoints");
}

#[test]
fn heads_agree_whatever_a_builder_does_with_its_seals() {
    let names = "withheld_keys withheld_ciphertexts partial_keys partial_ciphertexts \
                 invalid_ciphertexts equivocated_seals";
    check_seeds(Family::HostileSeals, 0..4, names);
}

#[test]
fn supply_and_promises_hold_across_the_upgrade_to_version_2() {
    let names =
        "upgrades upgrades_in_skipped_slots operations orphaned_operations paid_bids power_losses";
    check_seeds(Family::Upgrade, [3, 8, 9], names);
}

#[test]
fn supply_and_promises_hold_while_validators_join_and_leave() {
    let names = "upgrades registered_validators activations exits withdrawals checkpoint_downloads";
    check_seeds(Family::Staking, [6, 9, 10, 42], names);
}

#[test]
fn host_that_installs_the_schedule_late_continues_on_its_directories() {
    check_seeds(Family::LateSchedule, [0, 2, 17], "late_schedules slots_waiting_for_a_schedule");
}

#[test]
fn run_has_a_thread_whose_name_a_panic_prints() {
    let read_name = || Ok(std::thread::current().name().map(str::to_owned));
    let name = super::run_in_named_thread("--seed 7".into(), read_name).expect("no panic");
    assert_eq!(name.as_deref(), Some("--seed 7"));
    assert!(super::run_in_named_thread::<()>("--seed 7".into(), || panic!("planted")).is_err());
}

#[test]
fn every_block_and_payload_is_read_from_a_node_without_them() {
    let names = "fetched_blocks fetched_payloads unanswered_reads forged_responses";
    // In the last seed, the node gets reads before it has loaded its anchor.
    check_seeds(Family::Reads, [0, 1, 50008], names);
}
