//! Whole `Node`s on links without delay, with partitions, backups and wrong clocks.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_history::compress_blocks;
use cassowary_history::messages::decode_blocks_request;
use cassowary_protocol::sync::messages::{ChainRequest, Status};
use cassowary_protocol::votes::is_presence;
use cassowary_protocol::{
    ChainEvent, ChainSnapshot, Driver, Node, ProtocolError, Readiness, StartOptions,
};
use cassowary_state::{ChainBuilder, GenesisOptions};
use cassowary_storage::{
    BootTime, CONSENT_FILE, ChainStore, Disk, DiskJob, KeyStore, Machine, ManualBootClock,
    MemoryDisk, ValidatorKey,
};
use cassowary_types::p2p::*;
use cassowary_types::{
    Attestation, AttestationData, Decode, Encode, NetworkConfig, Parameters, Root, SecretKey,
    SignedBeaconBlock, Slot, Timestamp, ValidatorIndex,
};

const STEP: Duration = Duration::from_secs(1);
const STEPS_PER_SLOT: u64 = 12;
const VALIDATOR_COUNT: usize = 512;

thread_local! {
    static HAS_NONCES: Cell<bool> = const { Cell::new(true) };
}

/// Returns whether the test's networks have chain version 2.
pub fn has_nonces() -> bool {
    HAS_NONCES.get()
}

/// Gives the networks that this test creates from now on chain version 1.
pub fn select_version_1() {
    HAS_NONCES.set(false);
}

#[derive(Clone, Default)]
pub struct Directories {
    pub data: Arc<MemoryDisk>,
    pub keys: Arc<MemoryDisk>,
}

#[derive(Default)]
pub struct Host {
    node: Option<Node>,
    pub keys: Vec<ValidatorKey>,
    /// The keys that its key file lists without a validator index.
    pub deposited_keys: Vec<SecretKey>,
    pub directories: Directories,
    pub options: StartOptions,
    pub clock_offset_slots: i64,
    /// Added to `clock_offset_slots`.
    pub clock_offset_s: i64,
    /// A marker of another boot counts as absent.
    pub boot_count: u8,
    /// The tmpfs, which only a snapshot of the machine's memory contains.
    pub markers: Arc<MemoryDisk>,
    /// Whether the boot clock has the system clock's offset, as after a snapshot of the machine's memory.
    pub is_boot_clock_offset: bool,
    /// Added to the time since the boot.
    pub boot_offset_slots: i64,
    boot_clock: Arc<ManualBootClock>,
    start_count: u8,
    /// Replaces the clock in its statuses.
    pub claimed_clock_slot: Option<Slot>,
    pub is_paused: bool,
    /// It refuses earlier finalized blocks, as a joiner without backfill does.
    pub first_served_slot: Slot,
    /// It also refuses the finalized blocks of these slots, as a node with a share does.
    pub unserved_slots: Range<Slot>,
    /// Hosts of its side that it connects to only once it searches for a slot that they serve.
    pub unconnected_hosts: BTreeSet<usize>,
    /// It serves the finalized block of this slot with an invalid signature.
    pub forged_slot: Option<Slot>,
    /// Applied to the unfinalized blocks that it serves.
    pub edit_blocks: Option<fn(&mut Vec<SignedBeaconBlock>)>,
    pub finalized_request_count: usize,
    /// Hosts with the same side are connected.
    pub side: u8,
    peers: BTreeSet<usize>,
    /// The topics of the published messages, other than presence.
    pub published: Vec<Topic>,
    /// Of the last exchange that the node has started.
    pub last_status: Status,
    /// The PTC votes that its processes have published.
    pub ptc_votes: Vec<Bytes>,
    /// The presence and nominations that its processes have published.
    pub presence: Vec<(Topic, Bytes)>,
    /// The requests of `Service::Challenge` that its processes have sent.
    pub challenge_messages: Vec<Bytes>,
    pub peer_search_count: usize,
    pub peer_report_count: usize,
    /// The committee votes that its processes have published, with their signers.
    pub votes: Vec<(AttestationData, Vec<ValidatorIndex>)>,
    /// If set before a start, the times and contents of all that the process receives.
    pub inputs: Option<Vec<(Timestamp, Bytes)>>,
    /// What the node reported first since its start.
    pub first_snapshot: Option<Arc<ChainSnapshot>>,
}

impl Host {
    pub fn get_machine(&self) -> Machine {
        Machine {
            boot_clock: self.boot_clock.clone(),
            marker_directory: Some(self.markers.clone()),
        }
    }

    fn serves_slot(&self, slot: Slot) -> bool {
        slot >= self.first_served_slot && !self.unserved_slots.contains(&slot)
    }

    /// Fails if `vote` is slashable together with an earlier one of the host.
    fn record_vote(&mut self, vote: &Attestation) {
        let (chain, data) = (self.node.as_mut().unwrap().get_chain_mut(), vote.data);
        let Ok(state) = chain.get_state(data.beacon_block_root, data.slot) else { return };
        let committee = state.get_committee(data.slot).unwrap();
        let mut signers = Vec::from_iter(vote.iter_positions().map(|position| committee[position]));
        signers.retain(|index| self.keys.binary_search_by_key(index, |key| key.index).is_ok());
        for (other, other_signers) in &self.votes {
            let is_conflict = data.is_slashable_with(other) || other.is_slashable_with(&data);
            assert!(
                !is_conflict || !signers.iter().any(|index| other_signers.contains(index)),
                "{data:?} is slashable with {other:?}"
            );
        }
        // A restarted node repeats its last votes.
        let vote = (data, signers);
        self.votes.extend((!vote.1.is_empty() && !self.votes.contains(&vote)).then_some(vote));
    }
}

pub struct Network {
    pub builder: ChainBuilder,
    pub config: NetworkConfig,
    pub hosts: Vec<Host>,
    /// Whether requests for unfinalized blocks take a step.
    pub delays_block_requests: bool,
    /// Whether requests for payloads are refused.
    pub refuses_payload_requests: bool,
    delayed_events: Vec<(usize, NetworkEvent)>,
    time: Timestamp,
    events: VecDeque<(usize, NetworkEvent)>,
    /// The sender and its identifier of each request that has no response yet.
    requests: BTreeMap<InboundId, (usize, RequestId)>,
    next_inbound_id: u64,
}

/// Runs each disk job at once.
struct HostDriver<'a> {
    event: Option<NetworkEvent>,
    commands: Vec<NetworkCommand>,
    has_run_job: bool,
    first_snapshot: &'a mut Option<Arc<ChainSnapshot>>,
}

impl Driver for HostDriver<'_> {
    type Error = ProtocolError;

    fn take_event(&mut self) -> Option<NetworkEvent> {
        self.event.take()
    }

    fn send_commands(
        &mut self,
        _: &Node,
        commands: Vec<NetworkCommand>,
    ) -> Result<(), ProtocolError> {
        self.commands.extend(commands);
        Ok(())
    }

    fn start_disk_job(&mut self, job: DiskJob) {
        job.run();
        self.has_run_job = true;
    }

    fn report_head(&mut self, node: &Node, _: Vec<ChainEvent>) -> Result<(), ProtocolError> {
        *self.first_snapshot = self.first_snapshot.take().or(node.get_snapshot());
        Ok(())
    }
}

fn get_peer(index: usize) -> PeerId {
    PeerId(Root::repeat_byte(index as u8))
}

impl Network {
    /// Returns the network of `before_genesis` at the start of slot 0.
    pub fn new(stake_percentages: &[u64]) -> Self {
        let mut network = Self::before_genesis(stake_percentages);
        network.run_steps(1);
        network
    }

    /// Starts, one step before genesis, one host for each of `stake_percentages`.
    pub fn before_genesis(stake_percentages: &[u64]) -> Self {
        Self::with_parameters(stake_percentages, Parameters::DEFAULT)
    }

    /// Like `before_genesis`, with the `parameters` of the genesis.
    pub fn with_parameters(stake_percentages: &[u64], parameters: Parameters) -> Self {
        let builder = ChainBuilder::with_options(&GenesisOptions {
            validator_count: VALIDATOR_COUNT,
            parameters: has_nonces().then_some(parameters),
            ..GenesisOptions::default()
        });
        let config = NetworkConfig { genesis_time: 1_000_000, ..builder.get_config().clone() };
        let weights = builder.get_state().compute_vote_weights();
        let total_stake: u64 = weights.iter().sum();
        let mut hosts = Vec::from_iter(stake_percentages.iter().map(|_| Host::default()));
        let mut deficits =
            Vec::from_iter(stake_percentages.iter().map(|share| total_stake / 100 * share));
        for (index, secret_key) in (0..).zip(builder.get_secret_keys().iter().cloned()) {
            let host = (0..hosts.len()).max_by_key(|host| deficits[*host]).unwrap();
            deficits[host] = deficits[host].saturating_sub(weights[index as usize]);
            hosts[host].keys.push(ValidatorKey { index, secret_key });
        }
        for host in &hosts {
            let (disk, machine) = (&*host.directories.keys, host.get_machine());
            KeyStore::create_on_machine(disk, &config, host.keys.clone(), 0, &machine).unwrap();
        }
        let (time, (events, requests)) = (config.get_slot_start(0) - STEP, Default::default());
        let mut network = Self {
            builder,
            config,
            hosts,
            time,
            events,
            requests,
            next_inbound_id: 0,
            delays_block_requests: false,
            refuses_payload_requests: false,
            delayed_events: Vec::new(),
        };
        (0..stake_percentages.len()).for_each(|index| network.start_node(index));
        network
    }

    pub fn get_slot(&self) -> Slot {
        self.config.get_slot_at(self.time)
    }

    fn read_clock(&self, index: usize) -> Timestamp {
        let host = &self.hosts[index];
        let offset_s = host.clock_offset_slots * STEPS_PER_SLOT as i64 + host.clock_offset_s;
        Duration::from_secs(self.time.as_secs().saturating_add_signed(offset_s))
    }

    /// Advances the real time by `seconds`, and no host's clock.
    pub fn shift_real_time(&mut self, seconds: i64) {
        self.time = Duration::from_secs(self.time.as_secs().saturating_add_signed(seconds));
        self.hosts.iter_mut().for_each(|host| host.clock_offset_s -= seconds);
    }

    pub fn get_node(&self, index: usize) -> &Node {
        self.hosts[index].node.as_ref().unwrap()
    }

    /// Returns the signer of host `index`, and its clock.
    pub fn get_signer(
        &mut self,
        index: usize,
    ) -> (&mut cassowary_protocol::signer::Signer, Timestamp) {
        let now = self.read_clock(index);
        (self.hosts[index].node.as_mut().unwrap().get_signer_mut().unwrap(), now)
    }

    pub fn get_readiness(&self, index: usize) -> Readiness {
        self.get_node(index).get_readiness()
    }

    pub fn get_state_name(&self, index: usize) -> &'static str {
        self.get_readiness(index).get_name()
    }

    pub fn get_snapshot(&self, index: usize) -> Arc<ChainSnapshot> {
        self.get_node(index).get_snapshot().unwrap()
    }

    /// Returns a backup by a file tool.
    pub fn copy_directories(&self, index: usize) -> Directories {
        let Directories { data, keys } = &self.hosts[index].directories;
        Directories { data: data.copy_files().into(), keys: keys.copy_files().into() }
    }

    /// Returns a snapshot of the host's file system, which leaves no trace.
    pub fn create_backup(&self, index: usize) -> Directories {
        let Directories { data, keys } = &self.hosts[index].directories;
        Directories { data: data.copy_written().into(), keys: keys.copy_written().into() }
    }

    pub fn stop_node(&mut self, index: usize) {
        self.hosts[index].node = None;
        self.update_connections();
        self.deliver_events();
    }

    pub fn start_node(&mut self, index: usize) {
        self.stop_node(index);
        self.update_boot_clocks();
        let (now, host) = (self.read_clock(index), &mut self.hosts[index]);
        let store = ChainStore::open(host.directories.data.clone(), &self.config).unwrap();
        if store.get_finalized().is_none() {
            store.initialize(self.builder.get_anchor()).unwrap();
        }
        let machine = host.get_machine();
        let keys = host.keys.iter().cloned().map(Into::into);
        let keys =
            Vec::from_iter(keys.chain(host.deposited_keys.iter().map(|it| (None, it.clone()))));
        let disk = &*host.directories.keys;
        let keys = KeyStore::open_on_machine(disk, &self.config, keys, &machine).unwrap();
        host.start_count += 1;
        host.options.nonce_seed = Root::right_padding_from(&[index as u8, host.start_count]);
        let node = Node::open(self.config.clone(), store, keys, host.options, now);
        (host.node, host.first_snapshot) = (Some(node.unwrap()), None);
        host.published.clear();
    }

    pub fn restore_node(&mut self, index: usize, backup: Directories) {
        self.hosts[index].directories = backup;
        self.start_node(index);
    }

    /// Like `restore_node`, after a reboot that has removed the markers.
    pub fn reboot_node(&mut self, index: usize, directories: Directories) {
        self.hosts[index].boot_count += 1;
        self.restore_node(index, directories);
    }

    /// Does what `cassowary keys accept-copy` does.
    pub fn accept_copy(&mut self, index: usize) {
        self.hosts[index].markers.open_file(CONSENT_FILE).unwrap().write_at(0, b"1").unwrap();
    }

    /// Runs one step of host `index` that ends with a failed write, and stops the host.
    pub fn run_failing_step(&mut self, index: usize) {
        self.update_boot_clocks();
        let (now, host) = (self.read_clock(index), &mut self.hosts[index]);
        host.node.take().unwrap().poll(now).unwrap_err();
    }

    pub fn run_slots(&mut self, slot_count: u64) {
        self.run_steps(slot_count * STEPS_PER_SLOT);
    }

    pub fn run_steps(&mut self, step_count: u64) {
        for _ in 0..step_count {
            self.time += STEP;
            self.update_boot_clocks();
            self.events.extend(self.delayed_events.drain(..));
            self.update_connections();
            (0..self.hosts.len()).for_each(|index| self.run_node(index, None));
            self.deliver_events();
        }
    }

    /// Delivers a message from a peer that is none of the hosts.
    pub fn send_gossip(&mut self, index: usize, topic: Topic, body: Bytes) {
        let (id, peer) = (MessageId(0), get_peer(self.hosts.len()));
        self.run_node(index, Some(NetworkEvent::Gossip { id, peer, topic, body }));
    }

    /// Gives host `index` an `operation`, as a wallet does.
    pub fn submit_operation(&mut self, index: usize, operation: cassowary_types::SignedOperation) {
        let (now, node) = (self.read_clock(index), self.hosts[index].node.as_mut().unwrap());
        node.submit_operation(operation.into(), Root::ZERO, now).unwrap();
    }

    /// Delivers a request of `Service::Challenge` from the connected host `sender`, which does not get the response.
    pub fn send_challenge(&mut self, sender: usize, index: usize, body: Bytes) {
        let (id, peer, service) = (RequestId(0), get_peer(index), Service::Challenge);
        let request =
            OutboundRequest { id, peer, service, body, max_response_bytes: 0, timeout: STEP };
        self.route_command(sender, NetworkCommand::Request(request));
        self.deliver_events();
    }

    fn update_boot_clocks(&self) {
        for (index, host) in self.hosts.iter().enumerate() {
            let boot_id = Root::repeat_byte(host.boot_count);
            let elapsed =
                if host.is_boot_clock_offset { self.read_clock(index) } else { self.time };
            let offset_s = host.boot_offset_slots * STEPS_PER_SLOT as i64;
            let elapsed = Duration::from_secs(elapsed.as_secs().saturating_add_signed(offset_s));
            host.boot_clock.set_time(BootTime { boot_id, elapsed });
        }
    }

    fn update_connections(&mut self) {
        let get_side = |host: &Host| (host.node.is_some() && !host.is_paused).then_some(host.side);
        let sides = Vec::from_iter(self.hosts.iter().map(get_side));
        let unconnected = Vec::from_iter(self.hosts.iter().map(|it| it.unconnected_hosts.clone()));
        for (index, host) in self.hosts.iter_mut().enumerate().filter(|(_, it)| !it.is_paused) {
            for other in (0..sides.len()).filter(|other| *other != index) {
                let is_connected = sides[index].is_some()
                    && sides[index] == sides[other]
                    && !unconnected[index].contains(&other)
                    && !unconnected[other].contains(&index);
                if is_connected && host.peers.insert(other) {
                    self.events.push_back((index, NetworkEvent::PeerConnected(get_peer(other))));
                } else if !is_connected && host.peers.remove(&other) {
                    self.events.push_back((index, NetworkEvent::PeerDisconnected(get_peer(other))));
                }
            }
        }
    }

    fn deliver_events(&mut self) {
        while let Some((index, event)) = self.events.pop_front() {
            self.run_node(index, Some(event));
        }
    }

    fn run_node(&mut self, index: usize, event: Option<NetworkEvent>) {
        let (now, host) = (self.read_clock(index), &mut self.hosts[index]);
        let Some(node) = host.node.as_mut().filter(|_| !host.is_paused) else { return };
        if let Some(inputs) = &mut host.inputs {
            let body = match &event {
                Some(NetworkEvent::Gossip { body, .. } | NetworkEvent::Request { body, .. }) => {
                    body.clone()
                }
                Some(NetworkEvent::Response { result: Ok(body), .. }) => body.clone(),
                _ => Bytes::new(),
            };
            inputs.push((now, body));
        }
        let first_snapshot = &mut host.first_snapshot;
        let mut driver =
            HostDriver { event, commands: Vec::new(), has_run_job: false, first_snapshot };
        loop {
            node.run_step(&mut driver, || now).unwrap();
            if !std::mem::take(&mut driver.has_run_job) && node.get_next_deadline() > now {
                break;
            }
        }
        driver.commands.into_iter().for_each(|command| self.route_command(index, command));
    }

    fn route_command(&mut self, sender: usize, command: NetworkCommand) {
        let (host, peer) = (&mut self.hosts[sender], get_peer(sender));
        match command {
            NetworkCommand::Publish { topic, body } => {
                match is_presence(topic, &body) {
                    true => host.presence.push((topic, body.clone())),
                    false => host.published.push(topic),
                }
                if matches!(topic, Topic::SubnetVote(_)) && !is_presence(topic, &body) {
                    host.record_vote(&Attestation::from_ssz_bytes(&body).unwrap());
                }
                host.ptc_votes.extend((topic == Topic::PtcVote).then(|| body.clone()));
                let event = NetworkEvent::Gossip { id: MessageId(0), peer, topic, body };
                self.events.extend(host.peers.iter().map(|receiver| (*receiver, event.clone())));
            }
            NetworkCommand::Request(mut request) => {
                let receiver = usize::from(request.peer.0[0]);
                if request.service == Service::FinalizedBlocks {
                    host.finalized_request_count += 1;
                    let (body, is_compressed) = decode_blocks_request(&request.body).unwrap();
                    let result =
                        (self.hosts[receiver].serves_slot(body.start_slot))
                            .then(|| self.serve_finalized_blocks(receiver, body))
                            .map(|it| {
                                if is_compressed {
                                    compress_blocks(&it).unwrap().into()
                                } else {
                                    it
                                }
                            })
                            .ok_or(Refusal::Expired.into());
                    let (id, peer) = (request.id, request.peer);
                    return self
                        .events
                        .push_back((sender, NetworkEvent::Response { id, peer, result }));
                }
                if request.service == Service::Challenge {
                    host.challenge_messages.push(request.body.clone());
                } else if let Ok(ChainRequest::Status(mut status)) =
                    ChainRequest::from_ssz_bytes(&request.body)
                {
                    status.clock_slot = host.claimed_clock_slot.unwrap_or(status.clock_slot);
                    request.body = ChainRequest::Status(status.clone()).as_ssz_bytes().into();
                    host.last_status = status;
                }
                if self.refuses_payload_requests
                    && request.service == Service::Chain
                    && matches!(
                        ChainRequest::from_ssz_bytes(&request.body),
                        Ok(ChainRequest::Payloads(_))
                    )
                {
                    let (id, peer, result) = (request.id, request.peer, Err(Refusal::Busy.into()));
                    return self
                        .events
                        .push_back((sender, NetworkEvent::Response { id, peer, result }));
                }
                self.next_inbound_id += 1;
                let (id, service, body) =
                    (InboundId(self.next_inbound_id), request.service, request.body);
                self.requests.insert(id, (sender, request.id));
                let is_delayed = self.delays_block_requests
                    && service == Service::Chain
                    && matches!(ChainRequest::from_ssz_bytes(&body), Ok(ChainRequest::Blocks(_)));
                let event = (
                    receiver,
                    NetworkEvent::Request { id, peer, service, body, account: Default::default() },
                );
                match is_delayed {
                    true => self.delayed_events.push(event),
                    false => self.events.push_back(event),
                }
            }
            NetworkCommand::Respond { id, mut result } => {
                if let (Some(edit_blocks), Ok(body)) = (host.edit_blocks, &mut result)
                    && let Ok(mut blocks) = Decode::from_ssz_bytes(body)
                {
                    edit_blocks(&mut blocks);
                    *body = blocks.as_ssz_bytes().into();
                }
                if let (Some(clock_slot), Ok(body)) = (host.claimed_clock_slot, &mut result)
                    && let Ok(status) = Status::from_ssz_bytes(body)
                {
                    *body = Status { clock_slot, ..status }.as_ssz_bytes().into();
                }
                if result.is_ok() {
                    self.events.push_back((
                        sender,
                        NetworkEvent::ResponseFinished { id, is_delivered: true },
                    ));
                }
                let (receiver, id) = self.requests.remove(&id).unwrap();
                let result = result.map_err(Into::into);
                self.events.push_back((receiver, NetworkEvent::Response { id, peer, result }));
            }
            NetworkCommand::FindHistoryPeers => host.peer_search_count += 1,
            NetworkCommand::FindHolders { slot } => {
                let mut unconnected_hosts = std::mem::take(&mut host.unconnected_hosts);
                unconnected_hosts.retain(|index| !self.hosts[*index].serves_slot(slot));
                self.hosts[sender].unconnected_hosts = unconnected_hosts;
            }
            NetworkCommand::ReportPeer { .. } => host.peer_report_count += 1,
            NetworkCommand::ReportVerdict { verdict, .. } => assert_ne!(verdict, Verdict::Reject),
            _ => {}
        }
    }

    /// Stands in for the history service. The chain store keeps what has not been archived.
    fn serve_finalized_blocks(&self, index: usize, request: FinalizedBlocksRequest) -> Bytes {
        let chain = self.get_node(index).get_chain();
        let read_block = |root| chain.get_store().read_block(root).unwrap();
        let newest_first = std::iter::successors(read_block(chain.get_finalized().root), |block| {
            read_block(block.message.parent_root)
        });
        let blocks =
            Vec::from_iter(newest_first.take_while(|it| it.message.slot >= request.start_slot));
        let host = &self.hosts[index];
        let blocks = blocks.into_iter().rev().take_while(|it| host.serves_slot(it.message.slot));
        let encode_block = |mut block: Arc<SignedBeaconBlock>| {
            if Some(block.message.slot) == host.forged_slot {
                Arc::make_mut(&mut block).signature = Default::default();
            }
            block.as_ssz_bytes()
        };
        let blocks = blocks.take(request.max_count.min(256) as usize);
        Vec::from_iter(blocks.map(encode_block)).as_ssz_bytes().into()
    }
}
