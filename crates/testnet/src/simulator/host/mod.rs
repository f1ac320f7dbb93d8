//! A machine: its disks, its clock and its process, and the faults that happen to them.

mod start;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use cassowary_network::limits::MAX_PEER_COUNT_FACTOR;
use cassowary_network::{ChannelId, CoreConfig};
use cassowary_protocol::{Node, ProtocolError, Readiness, WaitReason};
use cassowary_storage::{
    BootTime, CONSENT_FILE, Disk, HistoryOptions, HistoryStore, KeyStore, MemoryDisk, Retention,
    RetentionOptions, ShareOption,
};
use cassowary_types::p2p::{AdvertisedHistory, NetworkCommand, PeerId};
use cassowary_types::share::{Share, ShareRecord};
use cassowary_types::{
    Checkpoint, Epoch, NetworkConfig, Root, Schedule, Timestamp, ValidatorIndex,
};
use rand::RngExt;

use super::checker::Checker;
use super::core_driver::CoreDriver;
use super::damage::damage_random_file;
use super::disks::{Disks, read_files};
use super::endpoint::create_core_config;
use super::fixture::{Fixture, KEY_SEED};
use super::forger::serve_forgeries;
use super::key_changes::reimport_keys;
use super::network::{Event, Input, Network};
use super::process::{Environment, NodeProcess, derive_key_entries};
use super::scenario::{Crash, Directory, DiskKind, Fault, HostIndex, Role, Scenario};
use crate::hostile::history::{Forger, ForgerOptions};

/// Events that arrive within this time can share a batch.
const MAX_WAKE_DELAY: Duration = Duration::from_millis(30);
/// A paused process loses further datagrams.
const SOCKET_BUFFER_DATAGRAMS: usize = 1024;
const UNSYNCED_BACKUP_PERCENT: u32 = 80;
pub const INJECTED_ERROR: &str = "injected write failure";

pub enum Program {
    Node(Box<NodeProcess>),
    Forger { forger: Box<Forger>, deceived_peers: Vec<PeerId> },
}

pub struct Process {
    pub driver: Box<CoreDriver>,
    pub program: Program,
    /// The time of the earliest `Input::Wake` in the queue.
    wake_time: Option<Timestamp>,
}

/// What a host shares with the others.
pub struct World<'a> {
    pub fixture: &'static Fixture,
    pub scenario: &'a Scenario,
    pub network: Network,
    pub checker: Checker,
}

pub struct Host {
    pub index: HostIndex,
    pub process: Option<Process>,
    pub clock_offset_ms: i64,
    /// The inputs of a paused process.
    backlog: Option<Vec<Input>>,
    disks: Disks,
    backup: Disks,
    /// The operator's checkpoint, which every start of a joiner names.
    checkpoint: Option<Checkpoint>,
    /// The crash that a failing write will cause, or that the host is recovering from.
    crash: Option<Crash>,
    /// Damage that a running process finds may stop it, once for each damaged file.
    damaged_file_count: usize,
    is_key_removed: bool,
    power_loss_count: u64,
    /// The network file and the schedule of the next process.
    config: NetworkConfig,
    /// Whether the network has passed an upgrade that the host's schedule lacks.
    is_left_behind: bool,
}

impl Host {
    pub fn new(index: HostIndex, world: &mut World) -> Result<Self> {
        let (fixture, role) = (world.fixture, &world.scenario.roles[index]);
        let (chain, history, peers, keys, boot_clock, markers) = Default::default();
        let mut disks = Disks {
            chain,
            history,
            peers,
            trusted_epoch: 0,
            keys,
            boot_clock,
            markers,
            identity: world.network.random.random(),
        };
        if !matches!(role, Role::Joiner { .. }) {
            disks.chain = fixture.chain_disk.copy_synced().into();
            disks.history = fixture.history_disk.copy_synced().into();
        }
        KeyStore::create_on_machine(
            &*disks.keys,
            &fixture.config,
            derive_key_entries(role.get_validators(), fixture),
            fixture.first_slot,
            &disks.get_machine(),
        )?;
        let mut config = fixture.config.clone();
        let is_installation =
            |fault: &Fault| matches!(fault, Fault::InstallSchedule(it) if *it == index);
        if world.scenario.faults.iter().any(|(_, fault)| is_installation(fault)) {
            config.schedule = Schedule::default();
        }
        Ok(Self {
            index,
            process: None,
            clock_offset_ms: 0,
            backlog: None,
            backup: disks.copy_disks(match world.scenario.has_file_backups {
                true => MemoryDisk::copy_files,
                false => MemoryDisk::copy_synced,
            }),
            disks,
            checkpoint: None,
            crash: None,
            damaged_file_count: 0,
            is_key_removed: false,
            power_loss_count: 0,
            config,
            is_left_behind: false,
        })
    }

    pub fn has_process(&self, process_id: u64) -> bool {
        self.process.as_ref().is_some_and(|process| process.driver.process_id == process_id)
    }

    /// Returns the validators whose keys the process has.
    pub fn get_validators<'a>(&self, scenario: &'a Scenario) -> &'a [ValidatorIndex] {
        let validators = scenario.roles[self.index].get_validators();
        validators.get(self.is_key_removed.into()..).unwrap_or_default()
    }

    pub fn is_paused(&self) -> bool {
        self.backlog.is_some()
    }

    pub fn get_node_process(&mut self) -> Option<&mut NodeProcess> {
        match &mut self.process.as_mut().filter(|_| self.backlog.is_none())?.program {
            Program::Node(process) => Some(process),
            Program::Forger { .. } => None,
        }
    }

    /// Returns the node if it runs and answers clients under the network's rules.
    pub fn get_synced_node(&mut self) -> Option<&mut Node> {
        let has_rules = !self.is_left_behind;
        let node = self.get_node_process()?.node.as_mut();
        node.filter(|node| has_rules && node.get_snapshot().is_some())
    }

    pub fn is_left_behind(&self) -> bool {
        self.is_left_behind
    }

    /// Call it at the start of each slot.
    pub fn compare_schedule(&mut self, epoch: Epoch, world: &mut World) {
        let digest = world.fixture.config.schedule.get_digest(epoch);
        self.is_left_behind = self.config.schedule.get_digest(epoch) != digest;
        let node = self.get_node_process().and_then(|process| process.node.as_ref());
        let is_waiting = node.is_some_and(|node| {
            matches!(
                node.get_readiness(),
                Readiness::Waiting { reason: WaitReason::OtherRules { .. }, .. }
            )
        });
        let is_silent = node.is_some_and(|node| node.get_snapshot().is_none());
        world.network.counters.add("node_slots_without_a_head", is_silent.into());
        world.network.counters.add("slots_waiting_for_a_schedule", is_waiting.into());
    }

    /// Restarts the node with the network's schedule, on the same directories.
    pub fn install_schedule(&mut self, world: &mut World) {
        world.network.counters.add("late_schedules", self.is_left_behind.into());
        (self.config, self.is_left_behind) = (world.fixture.config.clone(), false);
        if self.process.is_some() {
            self.stop_process(Crash::EXIT, world);
        }
    }

    pub fn read_clock(&self, now: Timestamp) -> Timestamp {
        let offset = Duration::from_millis(self.clock_offset_ms.unsigned_abs());
        if self.clock_offset_ms < 0 { now - offset } else { now + offset }
    }

    fn update_boot_clock(&self, now: Timestamp) {
        let boot_id = Root::right_padding_from(&self.power_loss_count.to_le_bytes());
        self.disks.boot_clock.set_time(BootTime { boot_id, elapsed: now });
    }

    /// Does what `cassowary keys accept-copy` does.
    pub fn write_consent(&self) -> Result<()> {
        Ok(self.disks.markers.open_file(CONSENT_FILE)?.write_at(0, b"accepted")?)
    }

    /// A snapshot of the device lacks the unsynced writes. One of the file system has them, and so
    /// has a copy of the files, which alone leaves a trace.
    pub fn take_backup(&mut self, world: &mut World) {
        let is_file_copy = world.scenario.has_file_backups;
        let has_unsynced_writes =
            is_file_copy || world.network.draw_percent(UNSYNCED_BACKUP_PERCENT);
        self.backup = self.disks.copy_disks(match (is_file_copy, has_unsynced_writes) {
            (true, _) => MemoryDisk::copy_files,
            (false, true) => MemoryDisk::copy_written,
            (false, false) => MemoryDisk::copy_synced,
        });
        world.checker.restarts.record_backup(self.index, world.network.now);
    }

    pub fn damage_file(&mut self, kind: DiskKind, world: &mut World) -> Result<()> {
        // The damage would use up the writes that a scheduled crash counts.
        if self.crash.is_none_or(|crash| crash.failing_write.is_none()) {
            let may_stop_node = damage_random_file(self.index, &self.disks, kind, world)?;
            self.damaged_file_count += usize::from(may_stop_node);
        }
        Ok(())
    }

    pub fn set_clock(&mut self, offset_ms: i64, world: &mut World) -> Result<()> {
        self.clock_offset_ms = offset_ms;
        self.handle_input(Input::Wake, world)
    }

    pub fn reimport_keys(&mut self, has_history: bool, world: &mut World) -> Result<()> {
        let result = reimport_keys(self, has_history, world);
        self.handle_result(result, world)?;
        self.handle_input(Input::Wake, world)
    }

    pub fn pause_process(&mut self) {
        self.backlog.get_or_insert_default();
    }

    pub fn resume_process(&mut self, world: &mut World) -> Result<()> {
        self.backlog
            .take()
            .into_iter()
            .flatten()
            .try_for_each(|input| self.handle_input(input, world))
    }

    pub fn start_process(&mut self, world: &mut World) -> Result<()> {
        if self.process.is_some() {
            return Ok(());
        }
        if let Some(crash) = self.crash.take() {
            self.replace_directories(crash, world)?;
            self.crash = crash.next_failing_write.map(|failing_write| Crash {
                failing_write: Some(failing_write),
                data: Directory::Current,
                keys: Directory::Current,
                are_keys_moved: false,
                next_failing_write: None,
                ..crash
            });
            self.disks.set_failing_write(crash.next_failing_write);
        }
        let result = self.create_process(world);
        self.handle_result(result, world)
    }

    /// Crashes the process now or at a later write. A host that is down or about to crash stays so.
    pub fn schedule_crash(&mut self, crash: Crash, world: &mut World) {
        if self.process.is_some() && self.crash.is_none() {
            self.crash = Some(crash);
            self.disks.set_failing_write(crash.failing_write);
            if crash.failing_write.is_none() {
                self.stop_process(crash, world);
            }
        }
    }

    /// Cancels the crashes that still wait for their write.
    pub fn cancel_crashes(&mut self) {
        self.disks.set_failing_write(None);
        self.crash = self
            .crash
            .filter(|_| self.process.is_none())
            .map(|crash| Crash { next_failing_write: None, ..crash });
    }

    fn stop_process(&mut self, crash: Crash, world: &mut World) {
        let network = &mut world.network;
        let node = self.get_node_process().and_then(|process| process.node.as_ref());
        let voted_epoch = node.and_then(|node| node.get_voted_epoch());
        self.disks.trusted_epoch = voted_epoch.unwrap_or(self.disks.trusted_epoch);
        (self.process, self.backlog) = (None, None);
        self.disks.set_failing_write(None);
        if crash.is_power_loss {
            network.counters.increment("power_losses");
            self.power_loss_count += 1;
            world.checker.restarts.record_power_loss(self.index);
            self.disks = self.disks.copy_disks(MemoryDisk::copy_synced);
            self.disks.markers = Arc::default();
        } else {
            network.counters.increment("kills");
        }
        tracing::debug!(host = self.index, ?crash, "crashed");
        world.checker.record_stop(self.index);
        network.schedule_event(crash.downtime, Event::Fault(Fault::Start(self.index)));
    }

    /// Turns an injected write failure into its crash. Any other error fails the run.
    fn handle_result(&mut self, result: Result<()>, world: &mut World) -> Result<()> {
        match (result, self.crash) {
            (Err(error), Some(crash)) if format!("{error:#}").contains(INJECTED_ERROR) => {
                world.network.counters.increment(match crash.failing_write {
                    Some((DiskKind::Chain, _)) => "failed_chain_writes",
                    Some((DiskKind::History, _)) => "failed_history_writes",
                    _ => "failed_keys_writes",
                });
                self.stop_process(crash, world);
                Ok(())
            }
            (Err(error), _) => {
                tracing::debug!(host = self.index, %error, "exited");
                let Some(crash) = self.find_expected_exit(&error, world) else {
                    return Err(error.context(format!("host {}", self.index)));
                };
                world.network.counters.increment("exits");
                self.stop_process(crash, world);
                self.crash = Some(crash);
                Ok(())
            }
            (Ok(()), _) => Ok(()),
        }
    }

    /// Returns the restart that follows `error`, if the node is allowed to stop with it.
    fn find_expected_exit(&mut self, error: &anyhow::Error, world: &mut World) -> Option<Crash> {
        if let Some(ProtocolError::TrustExpired(expiry)) = error.downcast_ref() {
            let delay_epochs = match world.scenario.fixture {
                super::fixture::FixtureKind::Staking => super::fixture::STAKING_DELAY_EPOCHS,
                _ => world.fixture.finalized.state.get_parameters()?.withdrawal_delay_epochs,
            };
            let delay_slots = cassowary_types::get_start_slot(delay_epochs);
            let delay_ms = delay_slots * world.fixture.config.slot_duration_ms;
            // The operator of an old or empty directory gives a recent `--checkpoint`, which has to suffice.
            let checkpoint = world.checker.get_finalized_checkpoint(0);
            if self.clock_offset_ms >= delay_ms as i64 {
                world.network.counters.increment("expired_starts_on_fast_clocks");
            } else if expiry.trusted_epoch + delay_epochs < checkpoint.epoch
                && self.checkpoint.replace(checkpoint) != Some(checkpoint)
            {
                world.network.counters.increment("expired_starts");
            } else if expiry.trusted_epoch + delay_epochs < expiry.epoch
                && checkpoint.epoch + delay_epochs < expiry.epoch
                && std::mem::replace(&mut self.disks.trusted_epoch, expiry.epoch) < expiry.epoch
            {
                // After an outage of that length no checkpoint is recent, which leaves `--accept-old-checkpoint`.
                world.network.counters.increment("accepted_old_checkpoints");
            } else {
                return None;
            }
            return Some(Crash { is_key_removed: self.is_key_removed, ..Crash::EXIT });
        }
        self.damaged_file_count = self.damaged_file_count.checked_sub(1)?;
        // A running node may stop when it finds damage, but it must start with it.
        (self.process.is_some() && format!("{error:#}").contains("stored data is damaged"))
            .then_some(Crash::EXIT)
    }

    pub fn handle_input(&mut self, input: Input, world: &mut World) -> Result<()> {
        if let Some(backlog) = &mut self.backlog {
            if backlog.len() < SOCKET_BUFFER_DATAGRAMS || !matches!(input, Input::Datagram { .. }) {
                backlog.push(input);
            }
            return Ok(());
        }
        let slot = world.fixture.config.get_slot_at(world.network.now);
        let _span = tracing::debug_span!(
            "host",
            index = self.index,
            slot,
            ms = world
                .network
                .now
                .saturating_sub(world.fixture.config.get_slot_start(slot))
                .as_millis()
        )
        .entered();
        let result = self.run_input(input, world);
        self.handle_result(result, world)
    }

    fn run_input(&mut self, input: Input, world: &mut World) -> Result<()> {
        self.update_boot_clock(world.network.now);
        let clock = self.read_clock(world.network.now);
        let World { network, checker, .. } = world;
        let Some(Process { driver, program, wake_time }) = &mut self.process else {
            return Ok(());
        };
        let now = network.now;
        let environment = &mut Environment { driver, network, checker, clock };
        let mut is_awake = false;
        match (input, &mut *program) {
            (Input::Datagram { sender, bytes }, _) => {
                environment.driver.handle_datagram(sender, bytes, now)
            }
            (Input::Publish { receiver, topic, body }, _) => {
                environment.driver.publish_message(receiver, topic, body, now)
            }
            (Input::CoreTimer, _) => {}
            (Input::Wake, _) => is_awake = true,
            (Input::DiskJob(job), _) => {
                job.run();
                is_awake = true;
            }
            (Input::Job(job), Program::Node(process)) => {
                process.run_job(job, now)?;
                is_awake = true;
            }
            (Input::Submit { topic, body, is_forwarded }, Program::Node(process)) => {
                process
                    .submit_message(topic, body, is_forwarded, environment)
                    .or_else(|error| process.repair_node(error, environment))?;
                is_awake = true;
            }
            (Input::Signer(event), Program::Node(process)) => {
                process.signer_events.push_back(event);
                is_awake = true;
            }
            (Input::Job(_) | Input::Submit { .. } | Input::Signer(_), Program::Forger { .. }) => {}
        }
        environment.driver.run_core(environment.network);
        wake_time.take_if(|time| is_awake && *time <= now);
        let delay = match program {
            _ if !is_awake => None,
            Program::Node(process) => process.run_until_idle(environment)?,
            Program::Forger { forger, deceived_peers } => {
                if serve_forgeries(forger, deceived_peers, driver, network) {
                    driver.close_connections(network);
                    self.disks.identity = network.random.random();
                    network.counters.increment("renewed_identities");
                    return self.create_process(world);
                }
                None
            }
        };
        driver.run_core(network);
        if let Some(peers) = driver.core.poll_stored_peers() {
            self.disks.peers = peers;
        }
        self.schedule_wake(delay, &mut world.network);
        Ok(())
    }

    /// Wakes the process after `timer_delay`, or soon if it has an event.
    fn schedule_wake(&mut self, timer_delay: Option<Duration>, network: &mut Network) {
        let Some(Process { driver, wake_time, .. }) = &mut self.process else { return };
        let has_events = driver.has_events();
        let is_waking_soon = wake_time.is_some_and(|time| time <= network.now + MAX_WAKE_DELAY);
        let delay = timer_delay.or_else(|| {
            (has_events && !is_waking_soon).then(|| network.draw_delay(MAX_WAKE_DELAY))
        });
        if let Some(delay) =
            delay.filter(|delay| wake_time.is_none_or(|time| network.now + *delay < time))
        {
            *wake_time = Some(network.now + delay);
            driver.schedule_input(delay, Input::Wake, network);
        }
    }

    /// Returns whether a `Input::Wake` at `now` is the current one, and not one that it replaced.
    pub fn is_wake_due(&self, now: Timestamp) -> bool {
        self.process
            .as_ref()
            .is_some_and(|process| process.wake_time.is_none_or(|time| time <= now))
    }
}
