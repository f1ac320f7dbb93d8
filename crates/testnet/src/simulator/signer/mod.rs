//! A separate signer on its own machine: the protocol crate's `SignerService`, with its disk, clock and faults.
//!
//! Its connections are reliable streams that no partition of the hosts affects, so its nodes can be on
//! different forks. Noise is not simulated.

mod checker;
mod hostile;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use cassowary_links::Region;
use cassowary_protocol::signer::{SessionId, SignerEvent, SignerService};
use cassowary_storage::{
    BootTime, CONSENT_FILE, Disk, DiskJob, KeyStore, Machine, ManualBootClock, MemoryDisk,
};
use cassowary_types::{Root, Slot, Timestamp, ValidatorIndex};

use self::checker::SignerChecker;
use self::hostile::HostileNode;
use super::host::{Host, INJECTED_ERROR, World};
use super::network::{Event, Input, Network};
use super::process::{derive_validator_keys, draw_sync_duration};
use super::scenario::{Crash, Directory, Fault, HostIndex, HostSet};

/// Each way. It is constant, which keeps the frames in order.
const FRAME_DELAY: Duration = Duration::from_millis(1);

#[derive(Clone, Debug)]
pub struct SignerSetup {
    pub validators: Vec<ValidatorIndex>,
    /// The attached hosts, which have no keys of their own.
    pub hosts: HostSet,
    /// Whether each node has a token of its own. One more token is a hostile node's.
    pub has_node_tokens: bool,
    /// Ranges of slots, each with the number of them in which the finalized chain may lack a duty of the validators.
    pub missed_slot_limits: Vec<(Range<Slot>, usize)>,
}

#[derive(Clone, Debug)]
pub enum SignerFault {
    /// Adds the signer, and starts it.
    Create(SignerSetup),
    /// Of `Crash`, only the failing write, the power loss, the downtime and `keys` apply.
    Crash(Crash),
    Start,
    /// Without `is_file_copy` it is a snapshot, which leaves no trace.
    Backup {
        is_file_copy: bool,
    },
    Clock {
        offset_ms: i64,
    },
    /// Closes the connection of a host, which cannot connect for `duration`.
    Disconnect {
        host: HostIndex,
        duration: Duration,
    },
    /// Starts or stops a hostile node.
    Attack(bool),
}

pub enum SignerInput {
    /// A frame of the host's process `process_id`.
    Frame {
        host: HostIndex,
        process_id: u64,
        frame: Vec<u8>,
    },
    /// These two are for the signer's process with this ID.
    Wake(u64),
    DiskJob(u64, DiskJob),
}

pub fn send_frame(host: HostIndex, process_id: u64, frame: Vec<u8>, network: &mut Network) {
    let input = SignerInput::Frame { host, process_id, frame };
    network.schedule_event(FRAME_DELAY, Event::Signer(input));
}

#[derive(Clone, Copy)]
struct Connection {
    session_id: SessionId,
    /// Of the host's process.
    process_id: u64,
}

impl Connection {
    fn send_event(self, host: HostIndex, event: SignerEvent, network: &mut Network) {
        let (process_id, input) = (Some(self.process_id), Input::Signer(event));
        network.schedule_event(FRAME_DELAY, Event::Input { host, process_id, input });
    }
}

struct Process {
    id: u64,
    service: SignerService,
    connections: BTreeMap<HostIndex, Connection>,
    hostile_session_id: Option<SessionId>,
    wake_time: Timestamp,
}

pub struct SignerMachine {
    setup: SignerSetup,
    process: Option<Process>,
    disk: Arc<MemoryDisk>,
    backup: MemoryDisk,
    markers: Arc<MemoryDisk>,
    boot_clock: Arc<ManualBootClock>,
    boot_count: u64,
    clock_offset_ms: i64,
    /// The crash that a failing write will cause, or that the machine is recovering from.
    crash: Option<Crash>,
    /// By host: the time from which it can connect.
    connection_times: BTreeMap<HostIndex, Timestamp>,
    hostile_node: Option<HostileNode>,
    checker: SignerChecker,
}

impl SignerMachine {
    pub fn new(setup: SignerSetup, world: &mut World) -> Result<Self> {
        for (host, region) in setup.hosts.iter_hosts().zip(Region::iter_in_rotation()) {
            world.network.links.set_region(host, region);
        }
        let (disk, markers, boot_clock, connection_times) = Default::default();
        let mut machine = Self {
            checker: SignerChecker::new(&setup, world.fixture),
            setup,
            process: None,
            disk,
            backup: MemoryDisk::default(),
            markers,
            boot_clock,
            boot_count: 0,
            clock_offset_ms: 0,
            crash: None,
            connection_times,
            hostile_node: None,
        };
        let (config, keys) =
            (&world.fixture.config, derive_validator_keys(&machine.setup.validators));
        let first_slot = world.fixture.first_slot;
        KeyStore::create_on_machine(
            &*machine.disk,
            config,
            keys,
            first_slot,
            &machine.get_machine(),
        )?;
        machine.backup = machine.disk.copy_synced();
        Ok(machine)
    }

    fn get_machine(&self) -> Machine {
        Machine {
            boot_clock: self.boot_clock.clone(),
            marker_directory: Some(self.markers.clone()),
        }
    }

    /// Returns the system clock, and sets the boot clock.
    fn read_clock(&self, now: Timestamp) -> Timestamp {
        let boot_id = Root::right_padding_from(&self.boot_count.to_le_bytes());
        self.boot_clock.set_time(BootTime { boot_id, elapsed: now });
        let offset = Duration::from_millis(self.clock_offset_ms.unsigned_abs());
        if self.clock_offset_ms < 0 { now - offset } else { now + offset }
    }

    pub fn apply_fault(&mut self, fault: SignerFault, world: &mut World) -> Result<()> {
        let network = &mut world.network;
        match fault {
            SignerFault::Create(_) | SignerFault::Start => self.start_process(world)?,
            SignerFault::Crash(crash) if self.process.is_some() && self.crash.is_none() => {
                self.crash = Some(crash);
                match crash.failing_write {
                    Some((_, write_count)) => self.disk.fail_after(write_count),
                    None => self.stop_process(crash, network),
                }
            }
            SignerFault::Crash(_) => {}
            SignerFault::Backup { is_file_copy: true } => self.backup = self.disk.copy_files(),
            SignerFault::Backup { is_file_copy: false } => self.backup = self.disk.copy_written(),
            SignerFault::Clock { offset_ms } => {
                network.counters.add("wrong_signer_clocks", (offset_ms != 0).into());
                self.clock_offset_ms = offset_ms;
            }
            SignerFault::Disconnect { host, duration } => {
                network.counters.increment("signer_disconnections");
                self.connection_times.insert(host, network.now + duration);
                self.close_connection(host, network);
            }
            SignerFault::Attack(is_active) => {
                self.hostile_node =
                    is_active.then(|| HostileNode::new(self.setup.validators.clone()));
            }
        }
        self.run_step(world)
    }

    fn start_process(&mut self, world: &mut World) -> Result<()> {
        match self.crash.take().map(|crash| crash.keys) {
            Some(Directory::Old) => {
                world.network.counters.increment("signer_rollbacks");
                self.disk = self.backup.copy_synced().into();
            }
            Some(Directory::Empty) => {
                world.network.counters.increment("lost_signer_records");
                self.disk = Arc::default();
            }
            _ => {}
        }
        let (config, clock) = (&world.fixture.config, self.read_clock(world.network.now));
        let keys = derive_validator_keys(&self.setup.validators);
        let keys = KeyStore::open_on_machine(&*self.disk, config, keys, &self.get_machine())?;
        let token_count = if self.setup.has_node_tokens { self.count_hosts() + 1 } else { 1 };
        self.process = Some(Process {
            id: world.network.create_id(),
            service: SignerService::new(config.clone(), keys, token_count, clock),
            connections: BTreeMap::new(),
            hostile_session_id: None,
            wake_time: Timestamp::ZERO,
        });
        Ok(())
    }

    fn count_hosts(&self) -> usize {
        self.setup.hosts.iter_hosts().count()
    }

    fn stop_process(&mut self, crash: Crash, network: &mut Network) {
        self.setup.hosts.iter_hosts().for_each(|host| self.close_connection(host, network));
        self.process = None;
        self.disk.fail_after(u64::MAX);
        network.counters.increment(if crash.is_power_loss {
            "signer_power_losses"
        } else {
            "signer_kills"
        });
        if crash.is_power_loss {
            (self.disk, self.markers) = (self.disk.copy_synced().into(), Arc::default());
            self.boot_count += 1;
        }
        network.schedule_event(crash.downtime, Event::Fault(Fault::Signer(SignerFault::Start)));
    }

    fn close_connection(&mut self, host: HostIndex, network: &mut Network) {
        if let Some(Process { connections, service, .. }) = &mut self.process
            && let Some(connection) = connections.remove(&host)
        {
            service.remove_session(connection.session_id);
            connection.send_event(host, SignerEvent::Disconnected, network);
        }
    }

    /// Cancels a crash that still waits for its write.
    pub fn cancel_crash(&mut self) {
        if self.process.is_some() {
            self.crash = None;
            self.disk.fail_after(u64::MAX);
        }
    }

    /// Does what `cassowary keys accept-copy` does, if the signer's keys wait for a fence that no quorum ends.
    pub fn accept_fenced_keys(&mut self, network: &mut Network) -> Result<bool> {
        let Some(process) = &self.process else { return Ok(false) };
        let needs_operator =
            process.service.get_signer().get_keys().iter_groups().any(|(bounds, _)| {
                bounds.is_suspect || (bounds.fence_source_epoch > 0 && !self.setup.has_node_tokens)
            });
        if needs_operator {
            network.counters.increment("accepted_signer_copies");
            self.markers.open_file(CONSENT_FILE)?.write_at(0, b"accepted")?;
        }
        Ok(needs_operator)
    }

    /// Opens and closes connections, and lets the hostile node act.
    pub fn handle_tick(&mut self, hosts: &mut [Host], world: &mut World) -> Result<()> {
        let clock = self.read_clock(world.network.now);
        let hostile_token_index = self.count_hosts();
        let (Some(process), network) = (&mut self.process, &mut world.network) else {
            return Ok(());
        };
        let Process { service, connections, hostile_session_id, .. } = process;
        for (token_index, index) in self.setup.hosts.iter_hosts().enumerate() {
            let host = &mut hosts[index];
            if let Some(connection) =
                connections.get(&index).filter(|it| !host.has_process(it.process_id))
            {
                service.remove_session(connection.session_id);
                connections.remove(&index);
            }
            if !connections.contains_key(&index)
                && self.connection_times.get(&index).is_none_or(|time| *time <= network.now)
                && host.get_node_process().is_some_and(|process| process.node.is_some())
                && let Some(process_id) = host.process.as_ref().map(|it| it.driver.process_id)
            {
                let connection = Connection { session_id: network.create_id(), process_id };
                service.add_session(connection.session_id, token_index);
                connection.send_event(index, SignerEvent::Connected, network);
                connections.insert(index, connection);
            }
        }
        if let Some(hostile_node) = &self.hostile_node {
            let session_id = *hostile_session_id.get_or_insert_with(|| {
                let session_id = network.create_id();
                service.add_session(session_id, hostile_token_index);
                session_id
            });
            let frame = hostile_node.create_frame(&world.fixture.config, clock, network);
            return self.handle_frame(session_id, &frame, world);
        }
        hostile_session_id.take().into_iter().for_each(|it| service.remove_session(it));
        self.run_step(world)
    }

    pub fn handle_input(&mut self, input: SignerInput, world: &mut World) -> Result<()> {
        let Some(process) = &self.process else { return Ok(()) };
        match input {
            SignerInput::Frame { host, process_id, frame } => {
                match process.connections.get(&host).filter(|it| it.process_id == process_id) {
                    Some(connection) => self.handle_frame(connection.session_id, &frame, world),
                    None => Ok(()),
                }
            }
            SignerInput::Wake(id) if id == process.id => self.run_step(world),
            SignerInput::DiskJob(id, job) if id == process.id => {
                job.run();
                self.run_step(world)
            }
            SignerInput::Wake(_) | SignerInput::DiskJob(..) => Ok(()),
        }
    }

    fn handle_frame(
        &mut self,
        session_id: SessionId,
        frame: &[u8],
        world: &mut World,
    ) -> Result<()> {
        let clock = self.read_clock(world.network.now);
        let Some(process) = &mut self.process else { return Ok(()) };
        self.checker.record_requests(frame, process.hostile_session_id != Some(session_id))?;
        process
            .service
            .handle_frame(session_id, frame, clock)
            .map_err(|error| anyhow!("{error:?}"))?;
        self.run_step(world)
    }

    fn run_step(&mut self, world: &mut World) -> Result<()> {
        let (clock, network) = (self.read_clock(world.network.now), &mut world.network);
        let Some(Process { id, service, connections, wake_time, .. }) = &mut self.process else {
            return Ok(());
        };
        match (service.poll(clock), self.crash) {
            (Err(error), Some(crash)) if error.to_string().contains(INJECTED_ERROR) => {
                network.counters.increment("failed_signer_writes");
                self.stop_process(crash, network);
                return Ok(());
            }
            (result, _) => result.context("signer")?,
        }
        if let Some(job) = service.take_job() {
            let duration = draw_sync_duration(network);
            network.schedule_event(duration, Event::Signer(SignerInput::DiskJob(*id, job)));
        }
        for (session_id, frame) in service.take_frames() {
            self.checker
                .check_frame(&frame, clock, &self.disk, &mut network.counters)
                .context("signer")?;
            if let Some((host, connection)) =
                connections.iter().find(|it| it.1.session_id == session_id)
            {
                connection.send_event(*host, SignerEvent::Frame(frame), network);
            }
        }
        let delay = service.get_next_deadline(clock) - clock;
        if *wake_time <= network.now || network.now + delay < *wake_time {
            *wake_time = network.now + delay;
            network.schedule_event(delay, Event::Signer(SignerInput::Wake(*id)));
        }
        Ok(())
    }

    /// Fails until each validator has voted since `recovery_slot`.
    pub fn check_recovery(&self, recovery_slot: Slot) -> Result<()> {
        self.checker.check_recovery(recovery_slot).with_context(|| {
            let status = self.process.as_ref().map(|it| it.service.get_signer().get_status());
            format!("the signer's status is {status:?}")
        })
    }

    pub fn check_final_chain(&self, world: &mut World) -> Result<()> {
        let mut limits = self.setup.missed_slot_limits.iter().cloned();
        limits.try_for_each(|(slots, max_count)| self.checker.check_duties(slots, max_count, world))
    }
}
