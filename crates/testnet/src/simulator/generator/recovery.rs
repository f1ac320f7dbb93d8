//! The families in which several nodes lose their state, their peers or their clock at once.

use std::time::Duration;

use cassowary_types::ValidatorIndex;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::{Generator, HOUR_MS, convert_slots};
use crate::simulator::SLOT_DURATION;
use crate::simulator::family::Family;
use crate::simulator::fixture::{Fixture, FixtureKind};
use crate::simulator::network::Random;
use crate::simulator::scenario::*;

const EPOCH_DURATION: Duration = convert_slots(SLOTS_PER_EPOCH);
const PERMANENT_DOWNTIME: Duration = Duration::from_hours(365 * 24);
const DIRECTORIES: [Directory; 3] = [Directory::Current, Directory::Old, Directory::Empty];

/// The hosts' shares of the validators. They include exact halves and a host with a majority.
const STAKE_WEIGHTS: [&[usize]; 7] =
    [&[1; 3], &[1; 4], &[1; 4], &[1; 5], &[3, 2, 2, 1], &[6, 4, 3, 2, 1], &[9, 3, 2, 2]];

fn draw_roles(
    validator_count: usize,
    keyless_count: usize,
    byzantine_count: usize,
    random: &mut Random,
) -> Vec<Role> {
    let weights = STAKE_WEIGHTS[random.random_range(0..STAKE_WEIGHTS.len())];
    let mut validators: Vec<_> = (0..validator_count as ValidatorIndex).collect();
    validators.shuffle(random);
    let byzantine = validators.split_off(validator_count - byzantine_count);
    let mut shares = vec![Vec::new(); weights.len() + keyless_count];
    let owners = weights.iter().enumerate().flat_map(|(host, weight)| vec![host; *weight]);
    owners.cycle().zip(validators).for_each(|(host, index)| shares[host].push(index));
    shares.shuffle(random);
    shares
        .into_iter()
        .map(Role::Validator)
        .chain((byzantine_count > 0).then_some(Role::Byzantine(byzantine)))
        .collect()
}

impl Generator {
    /// Any host can be the only boot node, have no validator or lose its directories.
    pub(super) fn with_uneven_hosts(
        family: Family,
        has_small_fixture: bool,
        mut random: Random,
    ) -> Self {
        let fixture = match random.random_range(0..12) {
            0 | 1 => FixtureKind::Genesis,
            _ if has_small_fixture => FixtureKind::Short,
            2 => FixtureKind::Long,
            3 if Family::ROTATION.contains(&family) => FixtureKind::Uneven,
            _ => FixtureKind::Short,
        };
        let Fixture { first_slot, validator_count, .. } = *Fixture::get_shared(fixture);
        let is_sparse = random.random_ratio(1, 8);
        let keyless_count = random.random_range(0..=1)
            + if is_sparse || family == Family::StalePeers { 3 } else { 0 };
        let byzantine_count = match family {
            Family::StalePeers | Family::MixedRestore if random.random_ratio(1, 3) => {
                random.random_range(4..validator_count / 4)
            }
            _ => 0,
        };
        let mut roles = draw_roles(validator_count, keyless_count, byzantine_count, &mut random);
        roles.extend((family == Family::Replay).then(|| Role::Byzantine(Vec::new())));
        let fault_epoch_count = match family {
            Family::LongOutage => 4500,
            Family::LongAbsence => 275,
            Family::Blackout if random.random_ratio(1, 4) => random.random_range(8..48),
            _ => random.random_range(3..=5),
        };
        let end_slot = first_slot + fault_epoch_count * SLOTS_PER_EPOCH;
        let scenario = Scenario {
            fixture,
            boot_node_count: random.random_range(1..=2),
            target_peer_count: if is_sparse { 3 } else { 12 },
            payload_retention: Some(if random.random_ratio(1, 4) { 32 } else { 8192 }),
            may_leave_assumptions: !matches!(
                family,
                Family::FileRestore | Family::MovedKeys | Family::Replay
            ),
            has_file_backups: family == Family::FileRestore,
            has_builder: random.random_ratio(1, 4),
            has_timely_blocks: false,
            lost_hosts: HostSet::default(),
            faults: Vec::new(),
            fault_slot_count: end_slot.next_multiple_of(SLOTS_PER_EPOCH) - first_slot,
            roles,
        };
        let validator_host_count = scenario.roles.iter().filter(|role| role.is_honest()).count();
        Self { random, validator_host_count, scenario }
    }

    /// Returns honest hosts that together have under `limit_percent` of the stake.
    fn draw_group(&mut self, limit_percent: u64) -> HostSet {
        let mut hosts: Vec<_> = (0..self.validator_host_count).collect();
        hosts.shuffle(&mut self.random);
        let max_host_count = self.random.random_range(1..=hosts.len());
        let state = &Fixture::get_shared(self.scenario.fixture).finalized.state;
        let mut free_stake =
            (state.compute_total_vote_weight() * limit_percent / 100).saturating_sub(1);
        let is_within_limit = |host: &HostIndex| {
            let validators = self.scenario.roles[*host].get_validators().iter();
            let stake = validators.map(|index| state.get_vote_weight(*index as usize)).sum();
            free_stake.checked_sub(stake).inspect(|rest| free_stake = *rest).is_some()
        };
        hosts.into_iter().filter(is_within_limit).take(max_host_count).collect()
    }

    /// Returns the hosts that may lose their data directory. They have under two thirds of the
    /// stake, so one voter of each justified checkpoint keeps its chain.
    fn draw_restored_hosts(&mut self) -> HostSet {
        let limit_percent = self.draw_item(&[50, 50, 66]);
        self.draw_group(limit_percent)
    }

    /// Calls `add_fault` up to `max_count` times with the same hosts.
    pub(super) fn repeat_restore(&mut self, max_count: usize, add_fault: fn(&mut Self, HostSet)) {
        let hosts = self.draw_restored_hosts();
        (0..self.random.random_range(1..=max_count)).for_each(|_| add_fault(self, hosts));
    }

    fn draw_time(&mut self, start: Duration, end: Duration) -> Duration {
        start + self.draw_duration(end.saturating_sub(start))
    }

    /// Returns the start of an epoch, at least an epoch from both ends of the faults.
    fn draw_epoch_boundary(&mut self) -> Duration {
        let slot_count = self.scenario.fault_slot_count;
        let epoch_count = self.random.random_range(1..slot_count / SLOTS_PER_EPOCH);
        convert_slots(slot_count - epoch_count * SLOTS_PER_EPOCH)
    }

    /// Half of the times are near an epoch boundary, where checkpoints and vote targets change.
    fn draw_crash_time(&mut self) -> Duration {
        let (boundary, margin) = (self.draw_epoch_boundary(), self.draw_item(&[2, 12]));
        self.draw_time(boundary - convert_slots(margin), boundary + convert_slots(margin + 1))
    }

    fn draw_restart(&mut self, max_downtime: Duration) -> Crash {
        let downtime = self.draw_duration(max_downtime);
        Crash { downtime, is_power_loss: self.random.random(), ..Crash::EXIT }
    }

    fn draw_restore(&mut self, max_downtime: Duration) -> Crash {
        let (data, keys) = match self.random.random() {
            true => (Directory::Old, Directory::Old),
            false => (self.draw_item(&DIRECTORIES), self.draw_item(&DIRECTORIES)),
        };
        Crash { data, keys, ..self.draw_restart(max_downtime) }
    }

    fn add_backups(&mut self, time: Duration, hosts: HostSet) {
        self.scenario.faults.extend(hosts.iter_hosts().map(|host| (time, Fault::Backup(host))));
    }

    fn create_partition(&self, side: HostSet) -> Fault {
        let (side, others) = self.split_hosts(|host| side.contains(host));
        Fault::Partition(vec![(side, others), (others, side)])
    }

    /// Cuts off `side` from shortly before `time`.
    fn add_partition_around(&mut self, time: Duration, side: HostSet) {
        let lead_time = convert_slots(self.draw_item(&[0, 1, 6]));
        let start = self.draw_time(time.saturating_sub(lead_time), time);
        let end = self.draw_time(time, self.get_end_time().min(time + 3 * EPOCH_DURATION));
        self.add_interval((start, end), self.create_partition(side), Fault::Partition(Vec::new()));
    }

    /// Returns the times of the backup and of the crash.
    fn add_backup_and_restore(&mut self, hosts: HostSet) -> (Duration, Duration) {
        let crash_time = self.draw_crash_time();
        let backup_time = self.draw_duration(crash_time);
        self.add_backups(backup_time, hosts);
        let max_downtime = convert_slots(self.draw_item(&[0, 1, 8]));
        for host in hosts.iter_hosts() {
            let crash = self.draw_restore(max_downtime);
            self.scenario.faults.push((crash_time, Fault::Crash(host, crash)));
        }
        (backup_time, crash_time)
    }

    pub(super) fn add_site_restore(&mut self, hosts: HostSet) {
        let (_, crash_time) = self.add_backup_and_restore(hosts);
        if self.random.random_ratio(3, 4) {
            self.add_partition_around(crash_time, hosts);
        }
    }

    /// The hosts without honest validators, and perhaps others, are cut off early. `hosts` restart
    /// beside them, and meet the current hosts between a moment and epochs later.
    pub(super) fn add_stale_peers(&mut self, hosts: HostSet) {
        let (backup_time, crash_time) = self.add_backup_and_restore(hosts);
        let limit_percent = self.draw_item(&[0, 33]);
        let (staked, roles) = (self.draw_group(limit_percent), &self.scenario.roles);
        let is_stale = |host| staked.contains(host) || roles[host].get_validators().is_empty();
        let stale = self.split_hosts(|host| is_stale(host) && !hosts.contains(host)).0;
        self.scenario.faults.push((backup_time, self.create_partition(stale)));
        let max_delay = convert_slots(self.draw_item(&[1, 8, 64]));
        let heal_time = self.draw_time(crash_time, self.get_end_time().min(crash_time + max_delay));
        let partition = self.create_partition(stale | hosts);
        self.add_interval((crash_time, heal_time), partition, Fault::Partition(Vec::new()));
    }

    /// Restores `hosts`. The clocks of `skewed_hosts` are wrong from then on.
    fn add_restore_with_clocks(&mut self, hosts: HostSet, skewed_hosts: HostSet) {
        let (backup_time, crash_time) = self.add_backup_and_restore(hosts);
        let first_slot = Fixture::get_shared(self.scenario.fixture).first_slot;
        let [slot_ms, chain_age_ms, backup_age_ms] =
            [SLOT_DURATION, convert_slots(first_slot) + crash_time, crash_time - backup_time]
                .map(|duration| duration.as_millis() as i64);
        let offset_ms = self.draw_item(&[
            -chain_age_ms - HOUR_MS,
            -chain_age_ms - 2 * slot_ms,
            // A snapshot of a virtual machine restores the clock with the disks.
            -backup_age_ms,
            -HOUR_MS,
            -10 * slot_ms,
            -2 * slot_ms,
            -slot_ms,
            slot_ms,
            10 * slot_ms,
            HOUR_MS,
        ]);
        for host in skewed_hosts.iter_hosts() {
            let interval = (crash_time, self.draw_time(crash_time, self.get_end_time()));
            let correction = Fault::Clock { host, offset_ms: 0 };
            self.add_interval(interval, Fault::Clock { host, offset_ms }, correction);
        }
        if self.random.random_ratio(1, 3) {
            self.add_partition_around(crash_time, hosts);
        }
    }

    /// Over half of the stake keeps the right time, since a majority's clock is the network's.
    pub(super) fn add_wrong_clock_restore(&mut self) {
        let hosts = self.draw_group(50);
        self.add_restore_with_clocks(hosts, hosts);
    }

    /// Hosts return to the time of their backup, with their clocks. Their only other peer replays what followed it.
    pub(super) fn add_replay(&mut self) {
        let (victims, host) = (self.draw_group(30), self.validator_host_count);
        let (side, crash_time) = (victims.with_host(host), self.draw_crash_time());
        let max_age = convert_slots(self.draw_item(&[4, 16, 30]));
        let duration = self.draw_time(SLOT_DURATION, max_age).min(crash_time);
        let interval =
            (crash_time, self.get_end_time().min(crash_time + duration + convert_slots(4)));
        self.add_backups(crash_time - duration, side);
        self.scenario
            .faults
            .push((crash_time - duration, Fault::Replay { host, duration, victims }));
        self.add_interval(interval, self.create_partition(side), Fault::Partition(Vec::new()));
        for host in side.iter_hosts() {
            let (data, keys) = (Directory::Old, Directory::Old);
            let crash = Crash { data, keys, ..self.draw_restart(Duration::ZERO) };
            self.scenario.faults.push((crash_time, Fault::Crash(host, crash)));
            let offset_ms = -(duration.as_millis() as i64);
            self.add_interval(
                interval,
                Fault::Clock { host, offset_ms },
                Fault::Clock { host, offset_ms: 0 },
            );
        }
    }

    /// Some or all hosts are down for a few slots. `restored_hosts` may return with a recent backup.
    pub(super) fn add_quick_restarts(&mut self, restored_hosts: HostSet) {
        let hosts = match self.random.random_ratio(1, 3) {
            true => (0..self.validator_host_count).collect(),
            false => self.draw_group(100),
        };
        let crash_time = self.draw_crash_time();
        let backup_time = self.draw_time(crash_time - convert_slots(5), crash_time);
        self.add_backups(backup_time, restored_hosts);
        let max_downtime = convert_slots(self.draw_item(&[0, 1, 1, 6]));
        for host in hosts.iter_hosts() {
            let crash = match restored_hosts.contains(host) && self.random.random() {
                true => self.draw_restore(max_downtime),
                false => self.draw_restart(max_downtime),
            };
            self.scenario.faults.push((crash_time, Fault::Crash(host, crash)));
            if self.random.random_ratio(1, 4) {
                let time = crash_time + crash.downtime + self.draw_duration(convert_slots(3));
                let crash = self.draw_restart(max_downtime);
                self.scenario.faults.push((time, Fault::Crash(host, crash)));
            }
        }
        if self.random.random_ratio(1, 3) {
            let side = self.draw_group(66);
            self.add_partition_around(crash_time, side);
        }
    }

    /// Hosts are backed up while the others finalize without them, and the partition may then heal for
    /// a moment. They are restored within a few slots, mostly into another partition.
    pub(super) fn add_hidden_heal(&mut self) {
        let side = self.draw_group(30);
        let hosts = if self.random.random_ratio(1, 3) { side | self.draw_group(36) } else { side };
        let crash_time = match self.random.random() {
            true => self.draw_crash_time(),
            false => self.draw_time(EPOCH_DURATION, self.get_end_time() - EPOCH_DURATION),
        };
        let backup_time =
            self.draw_time(crash_time - convert_slots(7) / 2, crash_time - convert_slots(3) / 2);
        let start_time = self.draw_duration(backup_time.saturating_sub(EPOCH_DURATION));
        self.scenario.faults.push((start_time, self.create_partition(side)));
        self.add_backups(backup_time, hosts);
        let heal_time = self.draw_item(&[backup_time, backup_time, crash_time]);
        self.scenario.faults.push((heal_time, Fault::Partition(Vec::new())));
        for host in hosts.iter_hosts() {
            let (data, keys) = (Directory::Old, Directory::Old);
            let crash = Crash { data, keys, ..self.draw_restart(SLOT_DURATION / 2) };
            self.scenario.faults.push((crash_time, Fault::Crash(host, crash)));
        }
        if self.random.random_ratio(3, 4) {
            let side = hosts | self.draw_group(26);
            let interval = (crash_time, self.draw_time(crash_time, self.get_end_time()));
            self.add_interval(interval, self.create_partition(side), Fault::Partition(Vec::new()));
        }
    }

    /// Each of `hosts` loses its keys directory, or has a key removed and perhaps added again.
    fn add_record_losses(&mut self, hosts: HostSet) {
        for host in hosts.iter_hosts() {
            let (time, mut crash) = (self.draw_crash_time(), self.draw_restart(convert_slots(6)));
            if self.random.random_ratio(2, 3) {
                crash.keys = Directory::Empty;
            } else {
                crash.is_key_removed = true;
            }
            self.scenario.faults.push((time, Fault::Crash(host, crash)));
            if self.random.random() {
                let (time, crash) = (self.draw_crash_time(), self.draw_restart(convert_slots(6)));
                self.scenario.faults.push((time, Fault::Crash(host, crash)));
            }
        }
    }

    pub(super) fn add_lost_records(&mut self) {
        let hosts = self.draw_group(101);
        self.add_record_losses(hosts);
    }

    /// Every host stops, so that the last ones may be alone in finalizing a checkpoint. They return
    /// at different times, and perhaps into a partition.
    pub(super) fn add_blackout(&mut self, restored_hosts: HostSet) {
        let end_time = self.get_end_time();
        let first_boundary = convert_slots(self.scenario.fault_slot_count % SLOTS_PER_EPOCH);
        let boundary = first_boundary + self.draw_item(&[1, 2]) * EPOCH_DURATION;
        let [stop_margin, start_margin] =
            [[0, 2, 12], [0, 4, 40]].map(|slot_counts| convert_slots(self.draw_item(&slot_counts)));
        let backup_time = self.draw_duration(boundary - stop_margin);
        self.add_backups(backup_time, restored_hosts);
        let return_time =
            self.draw_time((boundary + stop_margin).max(end_time - 2 * EPOCH_DURATION), end_time);
        for host in 0..self.validator_host_count {
            let stop_time = self.draw_time(boundary - stop_margin, boundary + stop_margin);
            let start_time = self.draw_time(return_time, end_time.min(return_time + start_margin));
            let crash = match restored_hosts.contains(host) {
                true => self.draw_restore(Duration::ZERO),
                false => self.draw_restart(Duration::ZERO),
            };
            let is_lost = self.scenario.lost_hosts.contains(host);
            let downtime = if is_lost { PERMANENT_DOWNTIME } else { start_time - stop_time };
            let crash = Crash { downtime, ..crash };
            self.scenario.faults.push((stop_time, Fault::Crash(host, crash)));
        }
        if self.random.random_ratio(1, 3) {
            let side = self.draw_group(66);
            self.add_partition_around(return_time, side);
        }
    }

    /// A blackout from which up to a quarter of the stake, perhaps the only boot node, never returns.
    pub(super) fn add_permanent_loss(&mut self) {
        self.scenario.lost_hosts = self.draw_group(26);
        self.add_blackout(HostSet::default());
    }

    /// Hosts return with an empty data directory after their peers have dropped their floor's state.
    pub(super) fn add_long_absence(&mut self) {
        let downtime = self.get_end_time() - 4 * EPOCH_DURATION;
        for host in self.draw_group(33).iter_hosts() {
            let crash = Crash { downtime, data: Directory::Empty, ..Crash::EXIT };
            self.scenario.faults.push((4 * EPOCH_DURATION, Fault::Crash(host, crash)));
        }
    }

    pub(super) fn add_boundary_partitions(&mut self) {
        for epoch_count in 1..self.scenario.fault_slot_count / SLOTS_PER_EPOCH {
            let slot = self.scenario.fault_slot_count - epoch_count * SLOTS_PER_EPOCH;
            let start = self.draw_time(convert_slots(slot - 16), convert_slots(slot));
            let end = self.draw_time(convert_slots(slot), convert_slots(slot + 8));
            let side = self.draw_group(66);
            let partition = self.create_partition(side);
            self.add_interval((start, end), partition, Fault::Partition(Vec::new()));
        }
    }

    pub(super) fn add_file_restores(&mut self) {
        match self.random.random_range(0..9) {
            7 | 8 => self.add_combined_restores(),
            0 => self.repeat_restore(2, Self::add_site_restore),
            1 | 2 => self.repeat_restore(1, Self::add_stale_peers),
            3 => self.add_wrong_clock_restore(),
            4 => self.repeat_restore(4, Self::add_quick_restarts),
            5 => self.add_hidden_heal(),
            _ => self.repeat_restore(1, Self::add_blackout),
        }
        // Nothing is left of a host without validators whose keys directory is empty: it is a new node.
        let Scenario { faults, roles, .. } = &mut self.scenario;
        for (_, fault) in faults {
            if let Fault::Crash(host, Crash { keys: keys @ Directory::Empty, .. }) = fault
                && roles[*host].get_validators().is_empty()
            {
                *keys = Directory::Old;
            }
        }
    }

    /// Hosts are restored from the start of the run beside others that have been cut off since, and stay cut off
    /// into the next epoch. Together they mostly have over half of the stake, so only the fence holds them.
    fn add_stale_majority(&mut self) {
        let draw_largest = |generator: &mut Self, limit_percent| {
            let groups = (0..4).map(|_| generator.draw_group(limit_percent));
            groups.max_by_key(|group| group.iter_hosts().count()).unwrap_or_default()
        };
        let (hosts, stale) = (draw_largest(self, 66), draw_largest(self, 33));
        let stale = self.split_hosts(|host| stale.contains(host) && !hosts.contains(host)).0;
        let (backup_time, end_time) = (self.draw_duration(EPOCH_DURATION / 2), self.get_end_time());
        let crash_time = self.draw_time(end_time - 2 * EPOCH_DURATION, end_time - EPOCH_DURATION);
        self.add_backups(backup_time, hosts);
        self.scenario.faults.push((backup_time, self.create_partition(stale)));
        let partition = self.create_partition(stale | hosts);
        self.add_interval((crash_time, end_time), partition, Fault::Partition(Vec::new()));
        for host in hosts.iter_hosts() {
            let (data, keys) = (Directory::Old, Directory::Old);
            let crash = Crash { data, keys, ..self.draw_restart(SLOT_DURATION) };
            self.scenario.faults.push((crash_time, Fault::Crash(host, crash)));
        }
    }

    fn iter_crashes(&mut self) -> impl Iterator<Item = &mut Crash> {
        self.scenario.faults.iter_mut().filter_map(|(_, fault)| match fault {
            Fault::Crash(_, crash) => Some(crash),
            _ => None,
        })
    }

    pub(super) fn add_power_losses(&mut self) {
        let hosts = self.draw_restored_hosts();
        match self.random.random_range(0..6) {
            kind @ (4 | 5) => {
                // A copy is suspect, so the checker excuses no lost source.
                self.scenario.has_file_backups = kind == 5;
                self.add_stale_majority();
            }
            0 => self.add_blackout(HostSet::default()),
            1 => self.add_blackout(hosts),
            2 => self.add_stale_peers(hosts),
            _ => {
                self.add_site_restore(hosts);
                self.add_blackout(hosts);
            }
        }
        for crash in self.iter_crashes() {
            crash.is_power_loss = true;
            if crash.keys == Directory::Empty {
                crash.keys = Directory::Old;
            }
        }
    }

    /// A host continues as another node, which has the data of its backup and gets its keys.
    pub(super) fn add_key_moves(&mut self) {
        match self.random.random_range(0..5) {
            3 | 4 => self.add_stale_majority(),
            0 => self.repeat_restore(2, Self::add_site_restore),
            1 => self.repeat_restore(1, Self::add_stale_peers),
            _ => self.repeat_restore(1, Self::add_blackout),
        }
        for crash in self.iter_crashes().filter(|crash| crash.keys != Directory::Current) {
            (crash.keys, crash.are_keys_moved) = (Directory::Empty, true);
        }
    }

    pub(super) fn add_combined_restores(&mut self) {
        let (hosts, skewed_hosts) = (self.draw_restored_hosts(), self.draw_group(50));
        for _ in 0..self.random.random_range(2..=4) {
            match self.random.random_range(0..10) {
                0 => self.add_site_restore(hosts),
                1 => self.add_stale_peers(hosts),
                2 => self.add_restore_with_clocks(hosts, skewed_hosts),
                3 => self.add_quick_restarts(hosts),
                4 => self.add_record_losses(hosts),
                5 => self.add_blackout(hosts),
                6 => self.add_boundary_partitions(),
                7 => self.repeat_fault(3, Self::add_pause),
                8 => self.repeat_fault(3, Self::add_attack),
                _ => self.repeat_fault(2, Self::add_link_fault),
            }
        }
    }
}
