//! Draws a scenario from a seed.

mod absence;
mod publishing;
mod reads;
mod recovery;
mod signer;
mod stake_cuts;

use std::time::Duration;

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Slot, ValidatorIndex};
use clap::ValueEnum;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::SLOT_DURATION;
use super::family::Family;
use super::fixture::{Fixture, FixtureKind};
use super::network::Random;
use super::scenario::*;
use crate::hostile::history::Behaviour;

/// In the last of this many epochs of the long fixture, the finalized checkpoint starts a period.
const PERIOD_BOUNDARY_JOIN_EPOCHS: u64 = 5;
pub const HOUR_MS: i64 = 3_600_000;
/// The families whose faults the seeds of `Family::Upgrade` and `Family::Staking` cycle through.
const LEDGER_FAULTS: [Family; 12] = {
    use Family::*;
    [
        Baseline,
        Links,
        Partition,
        LongPartition,
        Clock,
        Crash,
        Rollback,
        Damage,
        Outage,
        Join,
        Byzantine,
        Mixed,
    ]
};

/// The families whose faults the seeds of `Family::Nonce` cycle through.
const RESTART_FAULTS: [Family; 11] = {
    use Family::*;
    [
        SiteRestore,
        StalePeers,
        ClockRestore,
        QuickRestart,
        LostRecords,
        Blackout,
        MixedRestore,
        RecentBackup,
        FileRestore,
        PowerLoss,
        MovedKeys,
    ]
};

const fn convert_slots(slot_count: Slot) -> Duration {
    SLOT_DURATION.saturating_mul(slot_count as u32)
}

struct Generator {
    random: Random,
    scenario: Scenario,
    /// The hosts with honest validators, which come first.
    validator_host_count: usize,
}

pub fn generate_scenario(family: Family, seed: u64) -> Scenario {
    let fixture = match family {
        Family::StakeCuts => return stake_cuts::generate_scenario(seed),
        Family::Upgrade => Some(FixtureKind::Upgrading),
        Family::Staking => Some(FixtureKind::Staking),
        Family::LateSchedule => {
            let cycle = seed as usize / LEDGER_FAULTS.len();
            Some([FixtureKind::Upgrading, FixtureKind::Staking][cycle % 2])
        }
        Family::Nonce | Family::Replay => Some(FixtureKind::Short),
        _ => None,
    };
    let is_late = family == Family::LateSchedule;
    let family = match family {
        Family::Nonce => RESTART_FAULTS[seed as usize % RESTART_FAULTS.len()],
        Family::Replay => family,
        _ => fixture.map_or(family, |_| LEDGER_FAULTS[seed as usize % LEDGER_FAULTS.len()]),
    };
    let mut generator = Generator::new(family, fixture, seed);
    generator.add_faults(family);
    if is_late {
        generator.add_late_schedule();
    }
    generator.scenario.faults.sort_by_key(|(time, _)| *time);
    generator.scenario
}

impl Generator {
    fn new(family: Family, ledger_fixture: Option<FixtureKind>, seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed ^ (family as u64) << 56);
        if family.has_uneven_hosts() {
            return Self::with_uneven_hosts(family, ledger_fixture.is_some(), random);
        }
        let fixture = match (family, random.random_range(0..8)) {
            (Family::Balancing | Family::ExAnte | Family::Flapping, _) => FixtureKind::Wide,
            (Family::Reads, _) => FixtureKind::Staking,
            (Family::Byzantine | Family::Mixed, 0) => FixtureKind::Wide,
            (Family::Join, 0..3)
            | (Family::Crash | Family::Rollback | Family::Damage | Family::Outage, 0) => {
                FixtureKind::Long
            }
            (_, 7) if Family::ROTATION.contains(&family) && family != Family::Join => {
                FixtureKind::Genesis
            }
            _ => FixtureKind::Short,
        };
        let fixture = ledger_fixture.unwrap_or(fixture);
        let Fixture { first_slot, validator_count, .. } = *Fixture::get_shared(fixture);
        let is_sparse = matches!(family, Family::Partition | Family::Links | Family::HostileSeals)
            && random.random_ratio(1, 6);
        let validator_host_count = match family {
            Family::Stall => 3,
            _ if is_sparse => 8,
            _ => random.random_range(4..=5),
        };
        let byzantine_count = match family {
            Family::Balancing | Family::ExAnte | Family::Flapping => (validator_count - 1) / 3,
            Family::Byzantine => random.random_range(8..validator_count / 3),
            Family::ForwardSync => 4,
            Family::Mixed if random.random() => random.random_range(4..validator_count / 4),
            _ => 0,
        };
        // Honest validators that are pending or exit must not raise the Byzantine share to a third.
        let byzantine_count = ledger_fixture.map_or(byzantine_count, |_| byzantine_count * 3 / 4);
        let mut validators: Vec<ValidatorIndex> = (0..validator_count as ValidatorIndex).collect();
        validators.shuffle(&mut random);
        let offline =
            (family == Family::Stall).then(|| validators.split_off(2 * validator_count / 3));
        let (byzantine, honest) = validators.split_at(byzantine_count);
        let select_share =
            |host| honest.iter().copied().skip(host).step_by(validator_host_count).collect();
        let mut roles: Vec<_> =
            (0..validator_host_count).map(select_share).map(Role::Validator).collect();
        roles.extend(offline.map(Role::Validator));
        roles.extend((byzantine_count > 0).then(|| Role::Byzantine(byzantine.to_vec())));
        let fault_epoch_count = match family {
            Family::LongPartition => random.random_range(3..=5),
            Family::Publishing => 2,
            Family::Rollback | Family::Byzantine | Family::Mixed | Family::KeyChanges => {
                random.random_range(2..=3)
            }
            Family::Baseline | Family::Balancing | Family::ExAnte | Family::Flapping => 8,
            Family::Join if fixture == FixtureKind::Long && random.random_ratio(1, 4) => {
                PERIOD_BOUNDARY_JOIN_EPOCHS
            }
            Family::ForwardSync => 7,
            Family::Isolation => 10,
            Family::Stall => 352,
            _ => random.random_range(1..=2),
        };
        // The upgrade is one epoch after the start.
        let fault_epoch_count = fault_epoch_count.max(ledger_fixture.map_or(0, |_| 2));
        let scenario = Scenario {
            fixture,
            roles,
            boot_node_count: 2,
            target_peer_count: if is_sparse { 3 } else { 12 },
            payload_retention: Some(
                if matches!(family, Family::LongPartition | Family::Isolation)
                    || random.random_ratio(1, 4)
                {
                    32
                } else {
                    8192
                },
            ),
            may_leave_assumptions: false,
            has_file_backups: false,
            has_builder: matches!(
                family,
                Family::Flapping | Family::Byzantine | Family::HostileSeals
            ) || random.random(),
            has_timely_blocks: matches!(family, Family::Baseline | Family::Flapping),
            lost_hosts: HostSet::default(),
            faults: Vec::new(),
            fault_slot_count: (first_slot + fault_epoch_count * SLOTS_PER_EPOCH)
                .next_multiple_of(SLOTS_PER_EPOCH)
                - first_slot,
        };
        Self { random, scenario, validator_host_count }
    }

    fn add_faults(&mut self, family: Family) {
        let whole_run = (convert_slots(2), self.get_end_time());
        match family {
            Family::Links => {
                self.repeat_fault(3, Self::add_link_fault);
                self.add_hostile_builder();
            }
            Family::Partition => self.repeat_fault(4, Self::add_partition),
            Family::LongPartition => {
                let start = convert_slots(1) + self.draw_duration(convert_slots(16));
                let end = whole_run.1 - self.draw_duration(convert_slots(12));
                self.add_partition((start, end));
            }
            Family::Clock => {
                self.repeat_fault(2, Self::add_clock_fault);
                self.repeat_fault(2, Self::add_pause);
            }
            Family::Crash => {
                for _ in 0..3 {
                    self.repeat_fault(3, |generator, interval| {
                        generator.add_crash(interval, &[Directory::Current])
                    });
                }
            }
            Family::Rollback => self.add_rollbacks(),
            Family::Damage => self.repeat_fault(3, Self::add_damage),
            Family::Outage => self.add_outage(),
            Family::Join => self.add_joiners(),
            Family::Byzantine => {
                let (length, gap) = ((whole_run.1 - whole_run.0) / 3, convert_slots(3));
                for start in (0..3).map(|index| whole_run.0 + index * length) {
                    self.add_attack((start, start + length - gap));
                }
                self.add_hostile_builder();
            }
            Family::Mixed => self.add_mixed_faults(),
            Family::Baseline
            | Family::Nonce
            | Family::Upgrade
            | Family::Staking
            | Family::StakeCuts
            | Family::LateSchedule => {}
            Family::Replay => self.add_replay(),
            Family::Publishing => self.add_publishers(),
            Family::Signer => self.add_signer_faults(),
            Family::SignerFailover => self.add_signer_failovers(),
            Family::Reads => self.add_reader(),
            Family::ForwardSync => self.add_forward_sync(whole_run),
            Family::KeyChanges => self.add_key_changes(),
            Family::HostileSeals => self.add_interval(
                whole_run,
                Fault::Reveal(RevealPolicy::HostileSeals),
                Fault::Reveal(RevealPolicy::Timely),
            ),
            Family::SiteRestore => self.repeat_restore(2, Self::add_site_restore),
            Family::StalePeers => self.repeat_restore(1, Self::add_stale_peers),
            Family::ClockRestore => self.add_wrong_clock_restore(),
            Family::QuickRestart => self.repeat_restore(4, Self::add_quick_restarts),
            Family::RecentBackup => self.add_hidden_heal(),
            Family::FileRestore => self.add_file_restores(),
            Family::PowerLoss => self.add_power_losses(),
            Family::MovedKeys => self.add_key_moves(),
            Family::LostRecords => self.add_lost_records(),
            Family::Blackout if self.random.random_ratio(1, 4) => self.add_permanent_loss(),
            Family::Blackout | Family::LongOutage => self.repeat_restore(1, Self::add_blackout),
            Family::BoundaryPartition => self.add_boundary_partitions(),
            Family::MixedRestore => self.add_combined_restores(),
            Family::LongAbsence => self.add_long_absence(),
            Family::Balancing => self.add_interval(
                whole_run,
                Fault::Attack(Some(Attack::Balancing)),
                Fault::Attack(None),
            ),
            Family::ExAnte => self.add_interval(
                whole_run,
                Fault::Attack(Some(Attack::ExAnteReorg)),
                Fault::Attack(None),
            ),
            Family::Flapping => {
                let max_jitter = Duration::from_millis(500);
                self.add_link_quality(whole_run, LinkQuality { max_jitter, ..Default::default() });
                self.add_interval(
                    whole_run,
                    Fault::Attack(Some(Attack::LateVotes)),
                    Fault::Attack(None),
                );
                self.add_interval(
                    whole_run,
                    Fault::Reveal(RevealPolicy::AroundDeadline),
                    Fault::Reveal(RevealPolicy::Timely),
                );
            }
            Family::Isolation => self.add_isolation(whole_run),
            Family::Stall => {
                let crash = Crash { downtime: whole_run.1 - whole_run.0, ..Crash::EXIT };
                self.scenario
                    .faults
                    .push((whole_run.0, Fault::Crash(self.validator_host_count, crash)));
            }
        }
    }

    /// The last fault ends a slot early, so that its slot is over when recovery starts.
    fn get_end_time(&self) -> Duration {
        convert_slots(self.scenario.fault_slot_count - 1)
    }

    fn draw_duration(&mut self, max_duration: Duration) -> Duration {
        Duration::from_millis(self.random.random_range(0..=max_duration.as_millis() as u64))
    }

    fn draw_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.random.random_range(0..items.len())]
    }

    fn draw_host(&mut self) -> HostIndex {
        self.random.random_range(0..self.validator_host_count)
    }

    fn split_hosts(&self, is_first: impl Fn(HostIndex) -> bool) -> (HostSet, HostSet) {
        let hosts = 0..self.scenario.roles.len();
        (
            hosts.clone().filter(|host| is_first(*host)).collect(),
            hosts.filter(|host| !is_first(*host)).collect(),
        )
    }

    /// Calls `add_fault` with up to `max_count` disjoint intervals.
    fn repeat_fault(
        &mut self,
        max_count: usize,
        mut add_fault: impl FnMut(&mut Self, (Duration, Duration)),
    ) {
        let (start, time_count) = (convert_slots(2), 2 * self.random.random_range(1..=max_count));
        let mut times: Vec<_> = (0..time_count)
            .map(|_| start + self.draw_duration(self.get_end_time() - start))
            .collect();
        times.sort();
        times.chunks(2).for_each(|pair| add_fault(self, (pair[0], pair[1])));
    }

    fn add_interval(&mut self, (start, end): (Duration, Duration), fault: Fault, repair: Fault) {
        self.scenario.faults.extend([(start, fault), (end, repair)]);
    }

    fn add_link_quality(&mut self, interval: (Duration, Duration), quality: LinkQuality) {
        self.add_interval(interval, Fault::Links(quality), Fault::Links(LinkQuality::default()));
    }

    fn add_link_fault(&mut self, interval: (Duration, Duration)) {
        let fixture = Fixture::get_shared(self.scenario.fixture);
        let vote_delays = [
            None,
            Some(VoteDelay::Random { percent: 50, max_delay: convert_slots(4) }),
            Some(VoteDelay::Until(fixture.config.get_slot_start(fixture.first_slot) + interval.1)),
        ];
        let quality = LinkQuality {
            max_jitter: Duration::from_millis(self.draw_item(&[50, 500, 2000, 5000])),
            loss_percent: self.draw_item(&[0, 10, 40, 80, 100]),
            duplicate_percent: self.draw_item(&[0, 10, 50]),
            vote_delay: self.draw_item(&vote_delays),
        };
        self.add_link_quality(interval, quality);
    }

    fn add_partition(&mut self, interval: (Duration, Duration)) {
        let mut hosts: Vec<_> = (0..self.scenario.roles.len()).collect();
        hosts.shuffle(&mut self.random);
        let side_length = self.random.random_range(1..=hosts.len() / 2);
        let (side, others) = self.split_hosts(|host| hosts[..side_length].contains(&host));
        let cuts = match self.random.random_range(0..6) {
            0 => vec![(side, others)],
            1 => vec![(others, side)],
            2 => hosts.iter().map(|host| self.split_hosts(|other| other == *host)).collect(),
            _ => vec![(side, others), (others, side)],
        };
        self.add_interval(interval, Fault::Partition(cuts), Fault::Partition(Vec::new()));
    }

    fn add_clock_fault(&mut self, interval: (Duration, Duration)) {
        let (host, slot_ms) = (self.draw_host(), SLOT_DURATION.as_millis() as i64);
        let offset_ms = self.draw_item(&[1000, slot_ms, 10 * slot_ms, HOUR_MS, 5 * HOUR_MS])
            * self.draw_item(&[1, -1]);
        self.add_interval(
            interval,
            Fault::Clock { host, offset_ms },
            Fault::Clock { host, offset_ms: 0 },
        );
    }

    fn add_pause(&mut self, (start, end): (Duration, Duration)) {
        let fault = Fault::Pause {
            host: self.draw_host(),
            duration: (end - start) / self.draw_item(&[1, 1, 10]),
        };
        self.scenario.faults.push((start, fault));
    }

    fn draw_failing_write(&mut self) -> (DiskKind, u64) {
        let kind = self.draw_item(&[DiskKind::Chain, DiskKind::History, DiskKind::Keys]);
        (kind, self.random.random_range(0..24))
    }

    fn draw_crash(&mut self, (start, end): (Duration, Duration)) -> Crash {
        let failing_write = self.random.random_ratio(2, 3).then(|| self.draw_failing_write());
        Crash {
            failing_write,
            is_power_loss: self.random.random_ratio(2, 3),
            // A later write must not push the restart far past the end of the faults.
            downtime: if failing_write.is_some() {
                (end - start).min(self.draw_duration(convert_slots(3)))
            } else {
                end - start
            },
            next_failing_write: self.random.random_ratio(1, 3).then(|| self.draw_failing_write()),
            ..Crash::EXIT
        }
    }

    /// The first host keeps its data, so that a holder of the whole chain remains.
    fn add_crash(&mut self, interval: (Duration, Duration), directories: &[Directory]) {
        let host = self.draw_host();
        let data = if host == 0 { Directory::Current } else { self.draw_item(directories) };
        let crash = Crash { data, ..self.draw_crash(interval) };
        self.scenario.faults.push((interval.0, Fault::Crash(host, crash)));
    }

    /// One host loses or rolls back its keys directory: a lost one costs its votes until the
    /// others justify an epoch.
    fn add_rollbacks(&mut self) {
        let directories = [Directory::Current, Directory::Old, Directory::Empty];
        let host = self.random.random_range(1..self.validator_host_count);
        let backup_time = self.draw_duration(self.get_end_time() / 2);
        self.scenario.faults.push((backup_time, Fault::Backup(host)));
        self.repeat_fault(3, |generator, interval| {
            let (data, keys) =
                (generator.draw_item(&directories), generator.draw_item(&directories));
            let downtime = (interval.1 - interval.0) / generator.draw_item(&[1, 1000]);
            let crash =
                Crash { data, keys, ..generator.draw_crash((interval.0, interval.0 + downtime)) };
            generator.scenario.faults.push((interval.0, Fault::Crash(host, crash)));
        });
        self.repeat_fault(2, |generator, interval| generator.add_crash(interval, &directories));
    }

    /// Some follow a restart by a few slots, when the record is not yet fenced.
    fn add_key_changes(&mut self) {
        self.add_rollbacks();
        self.repeat_fault(1, Self::add_partition);
        self.repeat_fault(2, Self::add_pause);
        let restarts = self.scenario.faults.iter().filter_map(|(time, fault)| match fault {
            Fault::Crash(host, crash) => Some((*time + crash.downtime, *host)),
            _ => None,
        });
        let mut changes = Vec::from_iter(restarts);
        changes.extend((0..4).map(|_| (self.draw_duration(self.get_end_time()), self.draw_host())));
        for (time, host) in changes {
            let time = self.get_end_time().min(time + self.draw_duration(convert_slots(4)));
            let has_history = self.random.random_ratio(3, 4);
            self.scenario.faults.push((time, Fault::Reimport { host, has_history }));
        }
    }

    /// The first host keeps an intact copy.
    fn add_damage(&mut self, (start, end): (Duration, Duration)) {
        let host = self.random.random_range(1..self.validator_host_count);
        let kind = self.draw_item(&[DiskKind::Chain, DiskKind::History]);
        let crash = Fault::Crash(host, Crash::EXIT);
        self.scenario.faults.extend(self.random.random::<bool>().then(|| (start, crash.clone())));
        self.scenario.faults.push((start, Fault::Damage(host, kind)));
        self.scenario.faults.extend(self.random.random::<bool>().then_some((end, crash)));
    }

    /// Either the last host goes back to old keys and every other is current, or the first two are.
    fn add_outage(&mut self) {
        let has_old_keys = self.random.random_ratio(1, 3);
        let last_host = self.validator_host_count - 1;
        let first_outdated_host = if has_old_keys { last_host } else { 2 };
        self.repeat_fault(2, |generator, (start, end)| {
            for host in 0..=last_host {
                let mut crash = Crash { failing_write: None, ..generator.draw_crash((start, end)) };
                crash.downtime =
                    crash.downtime.saturating_sub(generator.draw_duration(convert_slots(4)));
                if host >= first_outdated_host {
                    crash.data = generator.draw_item(&[
                        Directory::Current,
                        Directory::Old,
                        Directory::Empty,
                    ]);
                }
                if host == last_host && has_old_keys {
                    crash.keys = generator.draw_item(&[Directory::Old, Directory::Empty]);
                }
                generator.scenario.faults.push((start, Fault::Crash(host, crash)));
            }
        });
    }

    /// One or two hosts are late, so up to half of the stake. The first keeps the whole chain.
    fn add_late_schedule(&mut self) {
        let upgrade_time = convert_slots(SLOTS_PER_EPOCH + 1);
        let first_host = self.random.random_range(1..self.validator_host_count - 1);
        for host in first_host..first_host + self.draw_item(&[1, 2]) {
            let time = upgrade_time + self.draw_duration(self.get_end_time() - upgrade_time);
            self.scenario.faults.push((time, Fault::InstallSchedule(host)));
        }
    }

    fn add_joiners(&mut self) {
        let is_socket_attack = |behaviour: &Behaviour| {
            matches!(behaviour, Behaviour::UnreadRequests | Behaviour::ConnectionFlood)
        };
        let behaviours: Vec<_> = Behaviour::value_variants()
            .iter()
            .copied()
            .filter(|it| !is_socket_attack(it))
            .collect();
        for _ in 0..self.draw_item(&[2, 3, 4, 6, 12]) {
            let role = Role::Forger {
                behaviour: self.draw_item(&behaviours),
                honest_response_count: self.draw_item(&[0, 0, 2]),
            };
            self.scenario.roles.push(role);
        }
        let host = self.scenario.roles.len();
        let checkpoint_age = self.draw_item(&[0, 0, 1, 5]);
        self.scenario.roles.push(Role::Joiner { checkpoint_age });
        let start = self.get_end_time() - convert_slots(10) - self.draw_duration(convert_slots(20));
        self.scenario.faults.push((start, Fault::Start(host)));
        // Soon after it has found the forgers, the joiner has only them for a while, or crashes.
        let fault_time = start + self.draw_duration(Duration::from_secs(3));
        let interval = (fault_time, fault_time + self.draw_duration(convert_slots(8)));
        if self.random.random() {
            let (joiner, validators) = (
                self.split_hosts(|index| index == host).0,
                (0..self.validator_host_count).collect(),
            );
            self.add_interval(
                interval,
                Fault::Partition(vec![(joiner, validators), (validators, joiner)]),
                Fault::Partition(Vec::new()),
            );
        } else {
            let crash = self.draw_crash(interval);
            self.scenario.faults.push((fault_time, Fault::Crash(host, crash)));
        }
        self.add_hostile_builder();
    }

    fn add_attack(&mut self, interval: (Duration, Duration)) {
        use Attack::*;
        let attack = self.draw_item(&[
            Equivocation,
            Equivocation,
            SurroundVotes,
            InvalidBlocks,
            Withholding,
            LateMessages,
            LateVotes,
            StaleFlood,
            FalseStatus,
            Balancing,
            ExAnteReorg,
        ]);
        self.add_interval(interval, Fault::Attack(Some(attack)), Fault::Attack(None));
    }

    fn add_hostile_builder(&mut self) {
        self.repeat_fault(2, |generator, interval| {
            generator.add_interval(
                interval,
                Fault::Reveal(RevealPolicy::Hostile),
                Fault::Reveal(RevealPolicy::Timely),
            );
        });
    }

    fn add_mixed_faults(&mut self) {
        let directories =
            [Directory::Current, Directory::Current, Directory::Old, Directory::Empty];
        for kind in 0..6 {
            if self.random.random_ratio(3, 5) {
                self.repeat_fault(2, |generator, interval| match kind {
                    0 => generator.add_link_fault(interval),
                    1 => generator.add_partition(interval),
                    2 => generator.add_clock_fault(interval),
                    3 => generator.add_pause(interval),
                    4 => generator.add_crash(interval, &directories),
                    _ => generator.add_attack(interval),
                });
            }
        }
        self.add_hostile_builder();
    }
}
