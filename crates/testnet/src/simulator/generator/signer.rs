//! The families in which a separate signer serves three hosts.

use std::time::Duration;

use cassowary_types::ValidatorIndex;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::{Generator, HOUR_MS, convert_slots};
use crate::simulator::fixture::{Fixture, FixtureKind};
use crate::simulator::scenario::*;
use crate::simulator::signer::{SignerFault, SignerSetup};

/// The hosts before these have keys of their own.
const ATTACHED_HOSTS: [HostIndex; 3] = [3, 4, 5];
/// `Family::SignerFailover` has one fault in each interval of this many slots.
const FAILOVER_INTERVAL_SLOTS: u64 = 24;

impl Generator {
    /// Replaces the hosts and the duration.
    fn create_signer_setup(&mut self, fault_epoch_count: u64) -> SignerSetup {
        let fixture = self.draw_item(&[
            FixtureKind::Genesis,
            FixtureKind::Short,
            FixtureKind::Genesis,
            FixtureKind::Short,
            FixtureKind::Short,
        ]);
        let Fixture { first_slot, validator_count, .. } = *Fixture::get_shared(fixture);
        let mut validators = Vec::from_iter(0..validator_count as ValidatorIndex);
        validators.shuffle(&mut self.random);
        let others = validators.split_off(validator_count * self.draw_item(&[25, 40, 70]) / 100);
        let select_share =
            |host| others.iter().copied().skip(host).step_by(ATTACHED_HOSTS[0]).collect();
        let shares =
            (0..ATTACHED_HOSTS[0]).map(select_share).chain(ATTACHED_HOSTS.map(|_| Vec::new()));
        let scenario = &mut self.scenario;
        (scenario.fixture, scenario.roles) = (fixture, shares.map(Role::Validator).collect());
        scenario.fault_slot_count = (first_slot + fault_epoch_count * SLOTS_PER_EPOCH)
            .next_multiple_of(SLOTS_PER_EPOCH)
            - first_slot;
        self.validator_host_count = scenario.roles.len();
        SignerSetup {
            validators,
            hosts: ATTACHED_HOSTS.into_iter().collect(),
            has_node_tokens: self.random.random(),
            missed_slot_limits: Vec::new(),
        }
    }

    fn add_signer_fault(&mut self, time: Duration, fault: SignerFault) {
        self.scenario.faults.push((time, Fault::Signer(fault)));
    }

    fn isolate_host(&mut self, host: HostIndex, interval: (Duration, Duration)) {
        let (side, others) = self.split_hosts(|index| index == host);
        let cuts = vec![(side, others), (others, side)];
        self.add_interval(interval, Fault::Partition(cuts), Fault::Partition(Vec::new()));
    }

    /// One fault at a time. That of a node may cost one slot's duties, and a restart of the signer its downtime
    /// and one more slot.
    pub(super) fn add_signer_failovers(&mut self) {
        let mut setup = self.create_signer_setup(4);
        let first_slot = Fixture::get_shared(self.scenario.fixture).first_slot;
        for slot in (8..self.scenario.fault_slot_count - FAILOVER_INTERVAL_SLOTS)
            .step_by(FAILOVER_INTERVAL_SLOTS as usize)
        {
            let start = convert_slots(slot) + self.draw_duration(convert_slots(4));
            let (host, duration) =
                (self.draw_item(&ATTACHED_HOSTS), self.draw_duration(convert_slots(12)));
            let mut max_missed_count = 1;
            match self.random.random_range(0..6) {
                0 => {
                    let crash = Crash {
                        downtime: duration,
                        is_power_loss: self.random.random(),
                        ..Crash::EXIT
                    };
                    self.scenario.faults.push((start, Fault::Crash(host, crash)));
                }
                1 => self.scenario.faults.push((start, Fault::Pause { host, duration })),
                2 => self.add_signer_fault(start, SignerFault::Disconnect { host, duration }),
                3 => {
                    let downtime = duration / 6;
                    let get_slot =
                        |time: Duration| time.div_duration_f64(convert_slots(1)) as usize;
                    max_missed_count += 1 + get_slot(start + downtime) - get_slot(start);
                    self.add_signer_fault(
                        start,
                        SignerFault::Crash(Crash { downtime, ..Crash::EXIT }),
                    );
                }
                _ => self.isolate_host(host, (start, start + duration)),
            }
            let slots = first_slot + slot..first_slot + slot + FAILOVER_INTERVAL_SLOTS;
            setup.missed_slot_limits.push((slots, max_missed_count));
        }
        self.add_signer_fault(Duration::ZERO, SignerFault::Create(setup));
    }

    /// Crashes the signer, which returns with one of `directories`.
    fn add_signer_crash(&mut self, (start, end): (Duration, Duration), directories: &[Directory]) {
        let (backup_time, is_file_copy) = (self.draw_duration(start), self.random.random());
        self.add_signer_fault(backup_time, SignerFault::Backup { is_file_copy });
        let downtime = (end - start) / self.draw_item(&[1, 10, 1000]);
        let crash = Crash {
            keys: self.draw_item(directories),
            ..self.draw_crash((start, start + downtime))
        };
        self.add_signer_fault(start, SignerFault::Crash(crash));
    }

    pub(super) fn add_signer_faults(&mut self) {
        let fault_epoch_count = self.random.random_range(3..=5);
        let setup = self.create_signer_setup(fault_epoch_count);
        self.add_signer_fault(Duration::ZERO, SignerFault::Create(setup));
        let rollbacks = [Directory::Current, Directory::Old, Directory::Old, Directory::Empty];
        match self.random.random_range(0..4) {
            // Nodes on different forks, and stale ones.
            0 => {
                self.repeat_fault(3, Self::add_partition);
                self.repeat_fault(2, Self::add_pause);
                self.repeat_fault(1, Self::add_clock_fault);
                self.repeat_fault(2, |generator, it| {
                    generator.add_crash(it, &[Directory::Current, Directory::Old])
                });
                self.repeat_fault(3, |generator, it| {
                    generator.add_signer_crash(it, &[Directory::Current])
                });
                self.repeat_fault(3, |generator, (start, end)| {
                    let host = generator.draw_item(&ATTACHED_HOSTS);
                    generator.add_signer_fault(
                        start,
                        SignerFault::Disconnect { host, duration: end - start },
                    );
                });
            }
            // Rollbacks of the signer among forks, also on a wrong clock.
            1 => {
                self.repeat_fault(3, Self::add_partition);
                self.repeat_fault(3, |generator, it| generator.add_signer_crash(it, &rollbacks));
                self.repeat_fault(1, |generator, (start, end)| {
                    let offset_ms = generator.draw_item(&[0, 1000, 12_000, 120_000, HOUR_MS])
                        * generator.draw_item(&[1, -1]);
                    generator.add_signer_fault(start, SignerFault::Clock { offset_ms });
                    generator.add_signer_fault(end, SignerFault::Clock { offset_ms: 0 });
                });
            }
            // A hostile node beside three honest ones, while finality stalls and the signer is rolled back.
            2 => {
                self.add_signer_fault(
                    convert_slots(SLOTS_PER_EPOCH / 2),
                    SignerFault::Attack(true),
                );
                self.add_signer_fault(self.get_end_time(), SignerFault::Attack(false));
                self.repeat_fault(1, |generator, it| generator.isolate_host(2, it));
                self.repeat_fault(4, |generator, it| {
                    generator.add_signer_crash(it, &rollbacks[..3])
                });
            }
            // Every machine loses its power.
            _ => self.repeat_fault(1, |generator, (start, end)| {
                let mut draw_crash = || {
                    let downtime =
                        (end - start).saturating_sub(generator.draw_duration(convert_slots(4)));
                    Crash { downtime, is_power_loss: true, ..Crash::EXIT }
                };
                let host_crashes =
                    (0..=ATTACHED_HOSTS[2]).map(|host| Fault::Crash(host, draw_crash()));
                let mut faults = Vec::from_iter(host_crashes);
                faults.push(Fault::Signer(SignerFault::Crash(draw_crash())));
                generator.scenario.faults.extend(faults.into_iter().map(|fault| (start, fault)));
            }),
        }
    }
}
