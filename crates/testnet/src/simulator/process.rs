//! One running node: the counterpart of the `node` crate's runtime and history driver.

use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use cassowary_network::ChannelId;
use cassowary_protocol::chain::recover_finality;
use cassowary_protocol::history::{
    DownloadOptions, HistoryService, HistoryStores, Job, JobContext, Output, ReadId, ReadItem,
    ReadOutcome,
};
use cassowary_protocol::signer::SignerEvent;
use cassowary_protocol::start::{Fallback, MissingAnchor};
use cassowary_protocol::{Admission, ChainEvent, Driver, Node, ProtocolError, StartOptions};
use cassowary_state::{Anchor, derive_secret_key};
use cassowary_storage::{
    ChainStore, DiskJob, HistoryOptions, HistoryReader, HistoryStore, KeyStore, SnapshotStore,
    ValidatorKey,
};
use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::p2p::{NetworkCommand, NetworkEvent, PeerId, Refusal, Topic};
use cassowary_types::{
    Checkpoint, Epoch, NetworkConfig, Root, SecretKey, Timestamp, ValidatorIndex, get_start_slot,
};

use super::checker::Checker;
use super::core_driver::CoreDriver;
use super::disks::Disks;
use super::false_status::FalseStatus;
use super::fixture::{Fixture, KEY_SEED};
use super::network::{Input, Network};
use super::report::Counters;
use super::wallets::AcceptedOperations;

/// Jobs finish in a random order.
const MAX_JOB_DURATION: Duration = Duration::from_millis(200);
const MAX_SYNC_DURATION: Duration = Duration::from_millis(20);
const MAX_SLOW_SYNC_DURATION: Duration = Duration::from_millis(600);
const SLOW_SYNC_PERCENT: u32 = 10;
/// Passes of the event loop at one instant, above which it counts as a busy loop.
const MAX_PASS_COUNT: usize = 10_000;

pub fn derive_validator_keys(validators: &[ValidatorIndex]) -> Vec<ValidatorKey> {
    let derive_key = |&index: &ValidatorIndex| ValidatorKey {
        index,
        secret_key: derive_secret_key(KEY_SEED, index.into()),
    };
    validators.iter().map(derive_key).collect()
}

/// Returns the entries of a keys directory. The key of a deposit has no index in it.
pub fn derive_key_entries(
    validators: &[ValidatorIndex],
    fixture: &Fixture,
) -> Vec<(Option<ValidatorIndex>, SecretKey)> {
    let genesis_count = fixture.genesis.state.get_validator_count() as ValidatorIndex;
    let keys = derive_validator_keys(validators).into_iter();
    keys.map(|key| ((key.index < genesis_count).then_some(key.index), key.secret_key)).collect()
}

pub fn draw_sync_duration(network: &mut Network) -> Duration {
    let is_slow = network.draw_percent(SLOW_SYNC_PERCENT);
    network.draw_delay(if is_slow { MAX_SLOW_SYNC_DURATION } else { MAX_SYNC_DURATION })
}

fn count_checkpoint(anchor: &Anchor, counters: &mut Counters) {
    let slot = get_start_slot(anchor.checkpoint.epoch);
    counters.increment("checkpoint_downloads");
    counters.add("skipped_slot_checkpoints", (anchor.block.message.slot < slot).into());
    counters.add("period_start_checkpoints", slot.is_multiple_of(SLOTS_PER_PERIOD).into());
}

/// What a process acts on.
pub struct Environment<'a> {
    pub driver: &'a mut CoreDriver,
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
    pub signer_events: VecDeque<SignerEvent>,
    pub accepted_operations: AcceptedOperations,
    has_signer: bool,
    trusted_epoch: Epoch,
    fixture: &'static Fixture,
    config: NetworkConfig,
    start_time: Timestamp,
    join: Option<Join>,
    store: ChainStore,
    history: HistoryService,
    job_context: Arc<JobContext>,
    has_history_input: bool,
}

impl NodeProcess {
    /// Without `validators`, the node uses the separate signer.
    pub fn start(
        fixture: &'static Fixture,
        config: &NetworkConfig,
        disks: &Disks,
        validators: Option<&[ValidatorIndex]>,
        checkpoint: Option<Checkpoint>,
        history_options: HistoryOptions,
        environment: &mut Environment,
    ) -> Result<Self> {
        let genesis_root = config.genesis_block_root;
        let history = HistoryStore::open(disks.history.clone(), genesis_root, history_options)?;
        let payloads = history.get_payload_store().clone();
        let store = ChainStore::open_with_payloads(disks.chain.clone(), config, payloads)?;
        let snapshots = SnapshotStore::open(disks.history.clone(), genesis_root)?;
        let history_reader = history.get_reader();
        let keys = derive_key_entries(validators.unwrap_or_default(), fixture);
        let keys = KeyStore::open_on_machine(&*disks.keys, config, keys, &disks.get_machine())?;
        let (host, floor) = (environment.driver.host, keys.get_finality_floor());
        environment.checker.check_recovery(host, &store, &history_reader, &keys)?;
        let activity = &mut environment.checker.signatures.activities[host];
        (activity.keys_disk, activity.chain_disk) = (disks.keys.clone(), disks.chain.clone());
        activity.checked_source_epoch = 0;

        let store = recover_finality(config, store, floor, &history_reader)?;
        let stores = HistoryStores { history, snapshots, chain: store.clone() };
        let job_context = Arc::new(JobContext::new(config.clone(), stores));
        let options = DownloadOptions { seed: environment.driver.process_id, ..Default::default() };
        let missing = MissingAnchor::find(config, &store, &history_reader, floor, checkpoint)?;
        let mut process = Self {
            node: None,
            history_reader,
            false_status: None,
            signer_events: VecDeque::new(),
            accepted_operations: AcceptedOperations::default(),
            has_signer: validators.is_none(),
            trusted_epoch: disks.trusted_epoch,
            fixture,
            config: config.clone(),
            start_time: environment.network.now,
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
                    missing.store_anchor(&process.store, &process.job_context, &fixture.genesis)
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
        let (config, clock) = (self.config.clone(), environment.clock);
        let uptime = environment.network.now - self.start_time;
        let nonce_seed = Root::right_padding_from(&environment.driver.process_id.to_le_bytes());
        let (has_signer, trusted_epoch) = (self.has_signer, self.trusted_epoch);
        let options = StartOptions {
            uptime,
            nonce_seed,
            has_signer,
            trusted_epoch,
            ..StartOptions::default()
        };
        let mut node = Node::open(config, self.store.clone(), keys, options, clock)?;
        for peer in peers {
            node.handle_event(NetworkEvent::PeerConnected(peer), clock)?;
        }
        environment.checker.add_stored_blocks(node.get_chain())?;
        self.history.set_finalized(node.get_chain().get_finalized_anchor().clone());
        (self.node, self.has_history_input) = (Some(node), true);
        Ok(())
    }

    pub fn is_history_complete(&self) -> bool {
        let progress = self.history.get_progress();
        progress.is_complete && progress.are_blocks_complete
    }

    /// Tells the history service that a client's read has failed.
    pub fn prioritize_slot(&mut self, slot: u64) {
        self.history.prioritize_slot(slot);
        self.has_history_input = true;
    }

    pub fn start_read(&mut self, item: ReadItem, client: IpAddr, now: Timestamp) -> ReadId {
        self.has_history_input = true;
        self.history.start_read(item, client, now)
    }

    pub fn take_read_outcomes(&mut self) -> Vec<(ReadId, ReadOutcome)> {
        self.history.take_read_outcomes()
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
        if topic == Topic::Operation {
            self.accepted_operations.submit_operation(node, &body, environment)?;
        } else {
            let admission = node.submit(topic, body, environment.clock)?;
            ensure!(
                !matches!(admission, Admission::Invalid(_)),
                "the builder's valid {topic:?} is refused: {admission:?}"
            );
        }
        for command in node.take_commands() {
            if is_forwarded
                || !matches!(command, NetworkCommand::Publish { topic: published, .. } if published == topic)
            {
                environment.driver.run_command(ChannelId::Live, command, environment.network);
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
            environment.driver.run_core(environment.network);
            let has_events = environment.driver.has_events();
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
        // Like a restart, a repair empties the pools.
        self.accepted_operations = AcceptedOperations::default();
        let node = self.node.insert(node.repair(error, environment.clock)?);
        let Environment { driver, network, checker, clock } = environment;
        network.counters.increment("repairs");
        checker.check_repair(driver.host, node.get_chain(), *clock, network)
    }

    fn run_history_pass(&mut self, environment: &mut Environment) -> Result<()> {
        let now = environment.network.now;
        let has_events = environment.driver.core.count_events(ChannelId::History) > 0;
        let is_due = self.history.get_deadline().is_some_and(|deadline| deadline <= now);
        if !(std::mem::take(&mut self.has_history_input) || is_due || has_events) {
            return Ok(());
        }
        while let Some(event) =
            environment.driver.poll_event(ChannelId::History, environment.network)
        {
            self.history.handle_network_event(event, now);
        }
        for output in self.history.poll_outputs(now) {
            let Environment { driver, network, .. } = environment;
            match output {
                Output::Command(command) => {
                    driver.run_command(ChannelId::History, command, network)
                }
                Output::Job(job) => driver.schedule_input(
                    network.draw_delay(MAX_JOB_DURATION),
                    Input::Job(job),
                    network,
                ),
                Output::Checkpoint(result) => {
                    let Some(mut join) = self.join.take() else { continue };
                    match result {
                        Ok(anchor) => {
                            count_checkpoint(&anchor, &mut network.counters);
                            join.missing.store_anchor(&self.store, &self.job_context, &anchor)?;
                        }
                        Err(error) => {
                            network.counters.increment("refused_checkpoints");
                            if join.missing.select_fallback(error)? == Fallback::DownloadAgain {
                                if join.missing.checkpoint != self.fixture.genesis.checkpoint {
                                    self.download_anchor(join, now);
                                    continue;
                                }
                                join.missing.store_anchor(
                                    &self.store,
                                    &self.job_context,
                                    &self.fixture.genesis,
                                )?;
                            }
                        }
                    }
                    self.open_node(join.keys, join.peers, environment)?;
                }
            }
        }
        if let Some(slot) =
            environment.checker.check_history(environment.driver.host, &self.history_reader)?
        {
            self.prioritize_slot(slot);
        }
        Ok(())
    }

    fn run_live_pass(&mut self, environment: &mut Environment) -> Result<()> {
        let Self { node, join, false_status, history, has_history_input, signer_events, .. } = self;
        if let Some(node) = node {
            let (clock, false_status) = (environment.clock, false_status.as_ref());
            let channel = &mut LiveChannel {
                environment,
                false_status,
                history,
                has_history_input,
                signer_events,
            };
            return node.run_step(channel, || clock);
        }
        let Environment { driver, network, .. } = environment;
        while let Some(event) = driver.poll_event(ChannelId::Live, network) {
            match (event, &mut *join) {
                (NetworkEvent::PeerConnected(peer), Some(join)) => _ = join.peers.insert(peer),
                (NetworkEvent::PeerDisconnected(peer), Some(join)) => _ = join.peers.remove(&peer),
                (NetworkEvent::Request { id, .. }, _) => {
                    let command = NetworkCommand::Respond { id, result: Err(Refusal::Unavailable) };
                    driver.run_command(ChannelId::Live, command, network);
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// Gives a node its network core, and the checker as its client.
struct LiveChannel<'a, 'b> {
    environment: &'a mut Environment<'b>,
    false_status: Option<&'a FalseStatus>,
    history: &'a mut HistoryService,
    has_history_input: &'a mut bool,
    signer_events: &'a mut VecDeque<SignerEvent>,
}

impl Driver for LiveChannel<'_, '_> {
    type Error = anyhow::Error;

    fn take_event(&mut self) -> Option<NetworkEvent> {
        let Environment { driver, network, .. } = self.environment;
        loop {
            match (driver.poll_event(ChannelId::Live, network)?, self.false_status) {
                (NetworkEvent::Request { id, body, .. }, Some(false_status)) => {
                    if let Some(result) = false_status.answer_request(&body, &mut network.counters)
                    {
                        let command = NetworkCommand::Respond { id, result };
                        driver.run_command(ChannelId::Live, command, network);
                    }
                }
                (event, _) => return Some(event),
            }
        }
    }

    fn send_commands(&mut self, node: &Node, commands: Vec<NetworkCommand>) -> Result<()> {
        let Environment { driver, network, checker, .. } = self.environment;
        for mut command in commands {
            if let NetworkCommand::Publish { topic, body } = &command {
                checker.check_publication(driver.host, *topic, body, node.get_chain(), network)?;
            } else if let Some(false_status) = self.false_status {
                false_status.rewrite_command(&mut command);
            }
            driver.run_command(ChannelId::Live, command, network);
        }
        // A signature leaves the host before the write at which the process may fail.
        driver.run_core(network);
        Ok(())
    }

    fn take_signer_event(&mut self) -> Option<SignerEvent> {
        self.signer_events.pop_front()
    }

    fn send_to_signer(&mut self, frame: Vec<u8>) {
        let Environment { driver, network, .. } = self.environment;
        super::signer::send_frame(driver.host, driver.process_id, frame, network);
    }

    fn start_disk_job(&mut self, job: DiskJob) {
        let Environment { driver, network, .. } = self.environment;
        driver.schedule_input(draw_sync_duration(network), Input::DiskJob(job), network);
    }

    fn report_head(&mut self, node: &Node, events: Vec<ChainEvent>) -> Result<()> {
        let Environment { driver, network, checker, clock } = self.environment;
        checker.check_step(node, &events, *clock, driver, network)?;
        for event in events {
            if let ChainEvent::Finalized(anchor) = event {
                self.history.set_finalized(anchor);
                *self.has_history_input = true;
            }
        }
        Ok(())
    }
}
