//! One running node: the counterpart of the `node` crate's runtime, head loop and history driver.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use cassowary_protocol::history::{
    HistoryService, HistoryStores, Job, JobContext, Output, SchedulerOptions,
};
use cassowary_protocol::start::{Fallback, MissingAnchor};
use cassowary_protocol::{Admission, ChainEvent, Node, ProtocolError};
use cassowary_state::{Anchor, derive_secret_key};
use cassowary_storage::{
    ChainStore, HistoryOptions, HistoryReader, HistoryStore, KeyStore, SnapshotStore, ValidatorKey,
};
use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::p2p::{NetworkCommand, NetworkEvent, PeerId, Refusal, Topic};
use cassowary_types::{Checkpoint, Timestamp, ValidatorIndex, get_start_slot};

use super::checker::Checker;
use super::false_status::FalseStatus;
use super::fixture::{Fixture, KEY_SEED};
use super::host::Disks;
use super::network::{Input, Network};
use super::report::Counters;
use super::transport::{Lane, Transport};

/// Jobs finish in a random order.
const MAX_JOB_DURATION: Duration = Duration::from_millis(200);
/// Passes of the event loop at one instant, above which it counts as a busy loop.
const MAX_PASS_COUNT: usize = 10_000;

pub fn derive_validator_keys(validators: &[ValidatorIndex]) -> Vec<ValidatorKey> {
    let derive_key = |&index: &ValidatorIndex| ValidatorKey {
        index,
        secret_key: derive_secret_key(KEY_SEED, index.into()),
    };
    validators.iter().map(derive_key).collect()
}

fn count_checkpoint(anchor: &Anchor, counters: &mut Counters) {
    let slot = get_start_slot(anchor.checkpoint.epoch);
    counters.increment("checkpoint_downloads");
    counters.add("skipped_slot_checkpoints", (anchor.block.message.slot < slot).into());
    counters.add("period_start_checkpoints", slot.is_multiple_of(SLOTS_PER_PERIOD).into());
}

/// What a process acts on.
pub struct Environment<'a> {
    pub transport: &'a mut Transport,
    pub network: &'a mut Network,
    pub checker: &'a mut Checker,
    /// The host's system clock, which may be wrong.
    pub clock: Timestamp,
}

/// A node that waits for its anchor.
struct Join {
    missing: MissingAnchor,
    keys: KeyStore,
    peers: BTreeSet<PeerId>,
}

pub struct NodeProcess {
    pub node: Option<Node>,
    pub history_reader: HistoryReader,
    /// Set while a Byzantine host lies about what it holds.
    pub false_status: Option<FalseStatus>,
    fixture: &'static Fixture,
    join: Option<Join>,
    store: ChainStore,
    history: HistoryService,
    job_context: Arc<JobContext>,
    has_history_input: bool,
}

impl NodeProcess {
    pub fn start(
        fixture: &'static Fixture,
        disks: &Disks,
        validators: &[ValidatorIndex],
        checkpoint: Option<Checkpoint>,
        history_options: HistoryOptions,
        environment: &mut Environment,
    ) -> Result<Self> {
        let (config, genesis_root) = (&fixture.config, fixture.config.genesis_block_root);
        let store = ChainStore::open(disks.chain.clone(), config)?;
        let history = HistoryStore::open(disks.history.clone(), genesis_root, history_options)?;
        let snapshots = SnapshotStore::open(disks.history.clone(), genesis_root)?;
        let history_reader = history.get_reader();
        let keys = KeyStore::open(&*disks.keys, config, derive_validator_keys(validators))?;
        let (host, floor) = (environment.transport.host, keys.get_finality_floor());
        environment.checker.check_recovery(host, &store, &history_reader, floor)?;

        let stores = HistoryStores { history, snapshots, chain: store.clone() };
        let job_context = Arc::new(JobContext::new(config.clone(), stores));
        let options =
            SchedulerOptions { order: Default::default(), seed: environment.transport.process_id };
        let missing = MissingAnchor::find(config, &store, &history_reader, floor, checkpoint)?;
        let mut process = Self {
            node: None,
            history_reader,
            false_status: None,
            fixture,
            join: None,
            store,
            history: HistoryService::new(job_context.clone(), options),
            job_context,
            has_history_input: true,
        };
        match missing {
            Some(missing) if missing.checkpoint != fixture.genesis.checkpoint => {
                process.download_anchor(
                    Join { missing, keys, peers: BTreeSet::new() },
                    environment.network.now,
                );
            }
            missing => {
                missing.map_or(Ok(()), |missing| {
                    missing.store_anchor(&process.store, &fixture.genesis)
                })?;
                process.open_node(keys, BTreeSet::new(), environment)?;
            }
        }
        Ok(process)
    }

    fn download_anchor(&mut self, join: Join, now: Timestamp) {
        let registry = Some(self.fixture.genesis.state.get_registry().clone());
        self.history.download_checkpoint(join.missing.checkpoint, registry, now);
        (self.join, self.has_history_input) = (Some(join), true);
    }

    fn open_node(
        &mut self,
        keys: KeyStore,
        peers: BTreeSet<PeerId>,
        environment: &mut Environment,
    ) -> Result<()> {
        let (config, clock) = (self.fixture.config.clone(), environment.clock);
        let mut node = Node::open(config, self.store.clone(), keys, Default::default(), clock)?;
        for peer in peers {
            node.handle_event(NetworkEvent::PeerConnected(peer), clock)?;
        }
        environment.checker.add_stored_blocks(node.get_chain())?;
        self.set_finalized(node.get_chain().get_finalized_anchor().clone());
        self.node = Some(node);
        Ok(())
    }

    fn set_finalized(&mut self, anchor: Anchor) {
        self.history.set_finalized(anchor);
        self.has_history_input = true;
    }

    pub fn is_history_complete(&self) -> bool {
        self.history.get_progress().is_complete
    }

    /// Tells the history service that a client's read has failed.
    pub fn prioritize_slot(&mut self, slot: u64) {
        self.history.prioritize_slot(slot);
        self.has_history_input = true;
    }

    pub fn run_job(&mut self, job: Job, now: Timestamp) -> Result<()> {
        self.has_history_input = true;
        Ok(self.history.handle_job_result(job.run(&self.job_context), now)?)
    }

    pub fn submit_message(
        &mut self,
        topic: Topic,
        body: Bytes,
        is_forwarded: bool,
        environment: &mut Environment,
    ) -> Result<()> {
        let Some(node) = &mut self.node else { return Ok(()) };
        let admission = node.submit(topic, body, environment.clock)?;
        ensure!(
            !matches!(admission, Admission::Invalid(_)),
            "the builder's valid {topic:?} is refused: {admission:?}"
        );
        for command in node.take_commands() {
            if is_forwarded
                || !matches!(command, NetworkCommand::Publish { topic: Topic::Payload, .. })
            {
                environment.transport.run_command(Lane::Live, command, environment.network);
            }
        }
        Ok(())
    }

    /// Handles every queued event and due timer. Returns the delay until the next timer.
    pub fn run_until_idle(&mut self, environment: &mut Environment) -> Result<Option<Duration>> {
        for _ in 0..MAX_PASS_COUNT {
            self.run_history_pass(environment)?;
            self.run_live_pass(environment)
                .or_else(|error| self.repair_node(error, environment))?;
            let node_delay = self
                .node
                .as_ref()
                .map(|node| node.get_next_deadline().saturating_sub(environment.clock));
            let history_delay = self
                .history
                .get_deadline()
                .map(|time| time.saturating_sub(environment.network.now));
            let delay = node_delay.into_iter().chain(history_delay).min();
            let has_events = environment.transport.events.iter().any(|events| !events.is_empty());
            if !has_events && !self.has_history_input && delay != Some(Duration::ZERO) {
                return Ok(delay);
            }
        }
        anyhow::bail!("P7: the node is still busy after {MAX_PASS_COUNT} passes at one instant")
    }

    /// Continues after `error` if the node can repair it.
    pub fn repair_node(
        &mut self,
        error: anyhow::Error,
        environment: &mut Environment,
    ) -> Result<()> {
        let error = error.downcast::<ProtocolError>()?;
        let Some(node) = self.node.take() else { return Err(error.into()) };
        let node = self.node.insert(node.repair(error, environment.clock)?);
        let Environment { transport, network, checker, clock } = environment;
        network.counters.increment("repairs");
        checker.check_repair(transport.host, node.get_chain(), *clock, network)
    }

    fn run_history_pass(&mut self, environment: &mut Environment) -> Result<()> {
        let now = environment.network.now;
        let events = &mut environment.transport.events[Lane::History as usize];
        let is_due = self.history.get_deadline().is_some_and(|deadline| deadline <= now);
        if !(std::mem::take(&mut self.has_history_input) || is_due || !events.is_empty()) {
            return Ok(());
        }
        events.drain(..).for_each(|event| self.history.handle_network_event(event, now));
        for output in self.history.poll_outputs(now) {
            let Environment { transport, network, .. } = environment;
            match output {
                Output::Command(command) => transport.run_command(Lane::History, command, network),
                Output::Job(job) => transport.schedule_input(
                    network.draw_delay(MAX_JOB_DURATION),
                    Input::Job(job),
                    network,
                ),
                Output::Checkpoint(result) => {
                    let Some(join) = self.join.take() else { continue };
                    match result {
                        Ok(anchor) => {
                            count_checkpoint(&anchor, &mut network.counters);
                            join.missing.store_anchor(&self.store, &anchor)?;
                        }
                        Err(error) => {
                            network.counters.increment("refused_checkpoints");
                            if join.missing.select_fallback(error)? == Fallback::DownloadAgain {
                                self.download_anchor(join, now);
                                continue;
                            }
                        }
                    }
                    self.open_node(join.keys, join.peers, environment)?;
                }
            }
        }
        if let Some(slot) =
            environment.checker.check_history(environment.transport.host, &self.history_reader)?
        {
            self.prioritize_slot(slot);
        }
        Ok(())
    }

    fn run_live_pass(&mut self, environment: &mut Environment) -> Result<()> {
        let Environment { transport, network, clock, .. } = environment;
        if let Some(false_status) = &self.false_status {
            false_status.answer_requests(transport, network);
        }
        let mut events = std::iter::from_fn(|| transport.events[Lane::Live as usize].pop_front());
        let Some(node) = &mut self.node else {
            for event in Vec::from_iter(&mut events) {
                match (event, &mut self.join) {
                    (NetworkEvent::PeerConnected(peer), Some(join)) => _ = join.peers.insert(peer),
                    (NetworkEvent::PeerDisconnected(peer), Some(join)) => {
                        _ = join.peers.remove(&peer)
                    }
                    (NetworkEvent::Request { id, .. }, _) => {
                        let command =
                            NetworkCommand::Respond { id, result: Err(Refusal::Unavailable) };
                        transport.run_command(Lane::Live, command, network);
                    }
                    _ => {}
                }
            }
            return Ok(());
        };
        node.handle_batch(events, || *clock)?;
        self.flush_outputs(environment)?;
        self.node.as_mut().map_or(Ok(()), |node| node.poll(environment.clock))?;
        self.flush_outputs(environment)
    }

    /// Sends the node's commands, then reports its head.
    fn flush_outputs(&mut self, environment: &mut Environment) -> Result<()> {
        let Environment { transport, network, checker, clock } = environment;
        let Some(node) = &mut self.node else { return Ok(()) };
        for mut command in node.take_commands() {
            if let NetworkCommand::Publish { topic, body } = &command {
                checker.check_publication(transport.host, *topic, body, node.get_chain())?;
            } else if let Some(false_status) = &self.false_status {
                false_status.rewrite_command(&mut command);
            }
            transport.run_command(Lane::Live, command, network);
        }
        let events = node.update_head()?;
        checker.check_step(node, &events, *clock, transport, network)?;
        for event in events {
            if let ChainEvent::Finalized(anchor) = event {
                self.set_finalized(anchor);
            }
        }
        Ok(())
    }
}
