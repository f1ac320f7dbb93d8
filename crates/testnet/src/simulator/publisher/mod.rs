//! Publishers: the node crate's `BuilderMachine` and `Spool` on virtual time.
//!
//! All share one key and have equal items, which is what makes counting hard. Each has two honest
//! nodes and one that lies. The proof of finality is not simulated: it gets an honest node's header.

mod api;
mod checker;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use cassowary_node::builder::machine::{
    Action, BuilderMachine, Event as MachineEvent, InputStatus, PublishedInput, Request,
    StopReason, Time,
};
use cassowary_node::builder::{
    BuilderKey, DirectoryState, FixedPolicy, Job, JobOutput, Layout, MIN_PUBLISHER_BID_VALUE,
    PayloadSigner, Progress, Spool,
};
use cassowary_state::derive_builder_secret_key;
use cassowary_storage::MemoryDisk;
use cassowary_types::{Gwei, Root, Rules, Timestamp};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};

use self::api::Liar;
use self::checker::PublicationChecker;
use super::SLOT_DURATION;
use super::fixture::KEY_SEED;
use super::host::{Host, World};
use super::network::{Event, Network, Random};
use super::scenario::HostIndex;

const BUILDER_INDEX: u64 = 1;
const BID_VALUE: Gwei = 2 * MIN_PUBLISHER_BID_VALUE;
const HONEST_NODE_COUNT: usize = 2;
const MAX_REQUEST_DELAY: Duration = Duration::from_millis(150);
const MAX_JOB_DURATION: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug)]
pub struct PublisherOptions {
    pub is_packed: bool,
    pub item_count: usize,
    /// The input grows by one item in this time.
    pub item_interval: Duration,
    pub max_spend: Option<Gwei>,
    /// The longest write of the progress file.
    pub max_save_duration: Duration,
}

#[derive(Clone, Copy, Debug)]
pub enum PublisherFault {
    /// Adds the next publisher, and starts it.
    Create(PublisherOptions),
    /// A kill or a power loss, after which the running write may or may not have taken effect.
    Crash {
        downtime: Duration,
    },
    /// Is `Crash`, just after the publisher's next bid has left.
    CrashAfterBid {
        downtime: Duration,
    },
    /// Copies the state directory.
    Backup,
    /// Is `Crash`, after which that copy replaces the state directory.
    Restore {
        downtime: Duration,
    },
    Start,
    Clock {
        offset_ms: i64,
    },
}

/// What a publisher's process waits for.
pub enum PublisherInput {
    Wake,
    /// A request reaches its node.
    Request {
        id: u64,
        node: usize,
        request: Request,
    },
    /// The node has had the time to process a submission.
    Submitted {
        id: u64,
        host: HostIndex,
        request: Request,
    },
    Job {
        id: u64,
        job: Job,
    },
    Machine(MachineEvent),
}

struct Process {
    id: u64,
    machine: BuilderMachine,
    spool: Spool,
    start_time: Timestamp,
    wake_time: Timestamp,
    running_save: Option<Progress>,
    /// By node: the last block that its event stream has announced, or `None` while that is closed.
    announced_roots: [Option<Root>; HONEST_NODE_COUNT + 1],
}

pub struct Publisher {
    index: usize,
    options: PublisherOptions,
    signer: Arc<PayloadSigner>,
    items: Vec<Bytes>,
    creation_time: Timestamp,
    hosts: Vec<HostIndex>,
    liar: Liar,
    directory: DirectoryState,
    stored_progress: Progress,
    backup: Option<Progress>,
    is_restored: bool,
    process: Option<Process>,
    clock_offset_ms: i64,
    /// The downtime of a crash that follows the next bid.
    pending_crash: Option<Duration>,
    is_finished: bool,
    checker: PublicationChecker,
}

/// Most items equal others, and a few are large enough for uploads in turn.
fn generate_items(options: PublisherOptions) -> Vec<Bytes> {
    let mut random = Random::seed_from_u64(0);
    let generate_item = |_| match random.random_range(0..12) {
        0 => {
            let mut bytes = vec![0; if options.is_packed { 4096 } else { 300_000 }];
            random.fill_bytes(&mut bytes);
            bytes.into()
        }
        1 if !options.is_packed => Bytes::new(),
        _ => Bytes::from("a\n"),
    };
    (0..options.item_count).map(generate_item).chain(options.is_packed.then(Bytes::new)).collect()
}

impl Publisher {
    pub fn new(index: usize, options: PublisherOptions, world: &mut World) -> Self {
        let World { fixture, scenario, network, .. } = world;
        let secret_key = derive_builder_secret_key(KEY_SEED, BUILDER_INDEX);
        let builder_index =
            if network.random.random() { BUILDER_INDEX } else { BuilderKey::NO_INDEX };
        let key = BuilderKey { builder_index, secret_key };
        let hosts = (0..scenario.roles.len()).filter(|host| scenario.roles[*host].is_honest());
        let hosts = Vec::from_iter(hosts);
        Self {
            index,
            options,
            signer: PayloadSigner { config: fixture.config.clone(), key }.into(),
            items: generate_items(options),
            creation_time: network.now,
            hosts: hosts.sample(&mut network.random, HONEST_NODE_COUNT).copied().collect(),
            liar: Liar::default(),
            directory: DirectoryState::new(
                network.random.random(),
                fixture.config.get_slot_at(network.now),
            ),
            backup: None,
            is_restored: false,
            stored_progress: Progress::new(fixture.config.genesis_time, index as u64),
            process: None,
            clock_offset_ms: 0,
            pending_crash: None,
            is_finished: false,
            checker: PublicationChecker::default(),
        }
    }

    pub fn apply_fault(&mut self, fault: PublisherFault, world: &mut World) -> Result<()> {
        match fault {
            PublisherFault::Create(_) | PublisherFault::Start => self.start_process(world)?,
            PublisherFault::Crash { downtime } => self.stop_process(downtime, &mut world.network),
            PublisherFault::CrashAfterBid { downtime } => self.pending_crash = Some(downtime),
            PublisherFault::Backup => self.backup = Some(self.stored_progress.clone()),
            PublisherFault::Restore { downtime } => {
                self.stop_process(downtime, &mut world.network);
                if let Some(backup) = self.backup.take() {
                    (self.stored_progress, self.is_restored) = (backup, true);
                }
            }
            PublisherFault::Clock { offset_ms } => {
                world.network.counters.add("slow_publisher_clocks", (offset_ms < 0).into());
                self.clock_offset_ms = offset_ms;
            }
        }
        Ok(())
    }

    fn start_process(&mut self, world: &mut World) -> Result<()> {
        if self.process.is_some() || self.is_finished {
            return Ok(());
        }
        let (network, progress) = (&mut world.network, self.stored_progress.clone());
        let stream_id = progress.stream_id;
        let layout =
            if self.options.is_packed { Layout::Packed { stream_id } } else { Layout::Single };
        let spool = Spool::new(Arc::<MemoryDisk>::default(), layout, Root::ZERO)?;
        for item in &self.items[..progress.offered_count as usize] {
            spool.push_item(item, progress.finalized_count)?;
        }
        ensure!(
            spool.get_digest() == progress.offered_digest,
            "publisher {} takes its own input for a changed one",
            self.index
        );
        let input = PublishedInput { progress, directory: self.directory.clone() };
        let names = (0..=HONEST_NODE_COUNT).map(|node| node.to_string()).collect();
        let (max_spend, reveal_offset) = (self.options.max_spend, SLOT_DURATION / 4);
        let policy = Arc::new(FixedPolicy { bid_value: BID_VALUE, max_spend, reveal_offset });
        self.process = Some(Process {
            id: network.create_id(),
            machine: BuilderMachine::new(self.signer.clone(), policy, names, Some(input)),
            spool,
            start_time: network.now,
            wake_time: network.now,
            running_save: None,
            announced_roots: Default::default(),
        });
        Ok(())
    }

    fn stop_process(&mut self, downtime: Duration, network: &mut Network) {
        let Some(process) = self.process.take() else { return };
        network.counters.increment("publisher_crashes");
        if let Some(progress) = process.running_save.filter(|_| network.draw_percent(30)) {
            self.stored_progress = progress;
        }
        let fault = super::scenario::Fault::Publisher(self.index, PublisherFault::Start);
        network.schedule_event(downtime, Event::Fault(fault));
    }

    fn schedule_input(&self, delay: Duration, input: PublisherInput, network: &mut Network) {
        let Some(process) = &self.process else { return };
        let event =
            Event::Publisher { index: self.index, process_id: process.id, input: input.into() };
        network.schedule_event(delay, event);
    }

    /// Supplies the input, and what the event streams and a light client would.
    pub fn handle_tick(&mut self, hosts: &mut [Host], world: &mut World) -> Result<()> {
        let Some(process) = &mut self.process else { return Ok(()) };
        let elapsed = world.network.now - self.creation_time;
        let due_count = elapsed.div_duration_f64(self.options.item_interval) as usize;
        let read_count = process.spool.get_status().item_count as usize;
        for item in self.items.iter().take(due_count).skip(read_count) {
            process.spool.push_item(item, 0)?;
        }
        let status = process.spool.get_status();
        let has_ended = status.item_count == self.items.len() as u64;
        let mut events = vec![MachineEvent::InputChanged(InputStatus { has_ended, ..status })];
        events.push(MachineEvent::Finalized(world.fixture.genesis.block.message.compute_header()));
        events.push(MachineEvent::RulesProven(Rules::VERSION_1));
        self.collect_announcements(hosts, world, &mut events);
        self.run_machine(events, world)
    }

    pub fn handle_input(
        &mut self,
        process_id: u64,
        input: PublisherInput,
        hosts: &mut [Host],
        world: &mut World,
    ) -> Result<()> {
        let Some(process) = self.process.as_mut().filter(|it| it.id == process_id) else {
            return Ok(());
        };
        let event = match input {
            PublisherInput::Wake if world.network.now < process.wake_time => return Ok(()),
            PublisherInput::Wake => None,
            PublisherInput::Request { id, node, request } => {
                return self.answer_request(id, node, request, hosts, world);
            }
            PublisherInput::Submitted { id, host, request } => Some(MachineEvent::Response {
                id,
                result: api::check_submission(&mut hosts[host], &request),
            }),
            PublisherInput::Job { id, job } => {
                let output = job.run(&self.signer, &process.spool)?;
                self.checker.record_job(job, &output, &mut world.network.counters)?;
                if let JobOutput::Bid(bid, _) = output {
                    self.liar.last_bid = Some(bid);
                }
                Some(MachineEvent::JobFinished { id, output })
            }
            PublisherInput::Machine(MachineEvent::Saved) => {
                self.stored_progress = process.running_save.take().context("no save is running")?;
                process.spool.remove_finalized_items(self.stored_progress.finalized_count)?;
                Some(MachineEvent::Saved)
            }
            PublisherInput::Machine(event) => Some(event),
        };
        self.run_machine(event, world)
    }

    fn run_machine(
        &mut self,
        events: impl IntoIterator<Item = MachineEvent>,
        world: &mut World,
    ) -> Result<()> {
        let (Some(process), network) = (&mut self.process, &mut world.network) else {
            return Ok(());
        };
        let offset = Duration::from_millis(self.clock_offset_ms.unsigned_abs());
        let system =
            if self.clock_offset_ms < 0 { network.now - offset } else { network.now + offset };
        let time = Time { system, monotonic: network.now - process.start_time };
        events.into_iter().for_each(|event| process.machine.handle_event(event, time));
        let (actions, delay) = process.machine.poll_actions(time);
        let outcome = process.machine.get_outcome();
        let mut inputs = Vec::new();
        if process.wake_time <= network.now || network.now + delay < process.wake_time {
            process.wake_time = network.now + delay;
            inputs.push((delay, PublisherInput::Wake));
        }
        for action in actions {
            let (max_delay, input) = match action {
                Action::Send { id, node, request } => {
                    let latest_slot = self.signer.config.get_slot_at(system.max(network.now)) + 1;
                    ensure!(
                        !matches!(request, Request::GetParents(slot) if slot > latest_slot),
                        "Publishing: publisher {} follows a false clock",
                        self.index
                    );
                    (MAX_REQUEST_DELAY, PublisherInput::Request { id, node, request })
                }
                Action::Run { id, job } => (MAX_JOB_DURATION, PublisherInput::Job { id, job }),
                Action::Save(progress) => {
                    ensure!(process.running_save.replace(progress).is_none(), "two saves overlap");
                    (self.options.max_save_duration, PublisherInput::Machine(MachineEvent::Saved))
                }
            };
            inputs.push((network.draw_delay(max_delay), input));
        }
        inputs.into_iter().for_each(|(delay, input)| self.schedule_input(delay, input, network));
        match outcome {
            None => return Ok(()),
            Some(result) => {
                let name = match result {
                    Ok(()) => "finished_publishers",
                    Err(StopReason::MaxSpend { .. }) => "exhausted_publishers",
                    Err(StopReason::UnrecordedPayload { .. }) if self.is_restored => {
                        "refused_restores"
                    }
                    Err(reason) => bail!("Publishing: publisher {} stops: {reason}", self.index),
                };
                network.counters.increment(name);
                (self.process, self.is_finished) = (None, true);
                self.check_publication(result.is_ok(), world)?;
            }
        }
        Ok(())
    }

    /// Fails until the publisher has ended.
    pub fn check_recovery(&self) -> Result<()> {
        let (index, count) = (self.index, self.stored_progress.finalized_count);
        ensure!(self.is_finished, "publisher {index} has finalized only {count} items");
        Ok(())
    }
}
