//! One publisher, a chain without forks or finality, and an uplink that all uploads share.

use std::collections::BTreeMap;

use bytes::Bytes;
use cassowary_api::BlockId;
use cassowary_api::schema::BuilderFunds;
use cassowary_state::{ChainBuilder, derive_builder_secret_key};
use cassowary_storage::MemoryDisk;
use cassowary_types::{
    BeaconBlock, ExecutionPayloadBid, Gwei, SignedExecutionPayloadBid, TreeHash,
};
use rand::{Rng, SeedableRng};

use super::super::*;
use crate::builder::{BuilderKey, FixedPolicy, Layout, Spool};

pub const SLOT: Duration = Duration::from_secs(12);
pub const BID_VALUE: Gwei = 10_000_000;
const STEP: Duration = Duration::from_millis(20);
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Server {
    Honest,
    /// Its uploads take no time, and it relays them over the uplink.
    Local,
    /// Its uploads time out.
    Hanging,
    /// It accepts every submission, and passes on none.
    Swallowing,
    /// It invents the block of each bid at once.
    Early,
    /// It is `Swallowing`, and its uploads use the uplink, a little less than those of `Honest`.
    SlowlySwallowing,
    /// It claims this payload limit.
    Shrinking(u64),
    /// It refuses every request, and announces nothing.
    Down,
}

pub struct Harness {
    pub machine: BuilderMachine,
    pub spool: Spool,
    pub now: Timestamp,
    pub clock_lag: Duration,
    pub save_duration: Duration,
    pub uplink_bytes_per_second: f64,
    pub terms: BuilderTerms,
    pub blocks: Vec<BeaconBlock>,
    pub bids: Vec<SignedExecutionPayloadBid>,
    /// By slot, the bodies that the builder has begun to upload.
    pub upload_counts: BTreeMap<Slot, usize>,
    /// By slot, when a key first left the builder.
    pub key_times: BTreeMap<Slot, Timestamp>,
    pub are_records_gone: bool,
    pub record_request_count: usize,
    pub refused_round_count: usize,
    pub servers: Vec<Server>,
    pub stored_progress: Progress,
    running_save: Option<Progress>,
    events: Vec<(Timestamp, Event)>,
    /// The request unless it is relayed, the slot unless it is swallowed, and the bytes that are left.
    uploads: Vec<(Option<u64>, Option<Slot>, f64)>,
    /// When the network got the ciphertext of each slot.
    spread_times: BTreeMap<Slot, Timestamp>,
    invented_block: BeaconBlock,
}

fn create_block(bid: SignedExecutionPayloadBid) -> BeaconBlock {
    let mut block = BeaconBlock { slot: bid.message.slot, ..Default::default() };
    block.body.signed_execution_payload_bid = bid;
    block
}

impl Harness {
    pub fn new(servers: &[Server], layout: Layout, max_spend: Option<Gwei>) -> Self {
        let mut config = ChainBuilder::new(1, 64).get_config().clone();
        (config.genesis_time, config.slot_duration_ms) = (1_000_000, SLOT.as_millis() as u64);
        let secret_key = derive_builder_secret_key(1, 0);
        let key = BuilderKey { builder_index: BuilderKey::NO_INDEX, secret_key };
        let (now, signer) = (config.get_slot_start(0), PayloadSigner { config, key });
        let builder = Some(BuilderFunds { index: 3, max_bid_value: Gwei::MAX });
        let policy = FixedPolicy { bid_value: BID_VALUE, max_spend, reveal_offset: SLOT / 4 };
        let mut harness = Self {
            machine: BuilderMachine::new(signer.into(), Arc::new(policy), vec![], None),
            spool: Spool::new(Arc::<MemoryDisk>::default(), layout, Root::ZERO).unwrap(),
            now,
            clock_lag: Duration::ZERO,
            save_duration: Duration::ZERO,
            uplink_bytes_per_second: 1e9,
            terms: BuilderTerms { builder, max_payload_bytes: 10 << 20 },
            blocks: vec![BeaconBlock::default()],
            bids: Vec::new(),
            upload_counts: BTreeMap::new(),
            key_times: BTreeMap::new(),
            are_records_gone: false,
            record_request_count: 0,
            refused_round_count: 0,
            servers: servers.to_vec(),
            stored_progress: Progress::default(),
            running_save: None,
            events: Vec::new(),
            uploads: Vec::new(),
            spread_times: BTreeMap::new(),
            invented_block: BeaconBlock::default(),
        };
        harness.restart_process();
        harness
    }

    /// Loses the running save.
    pub fn restart_process(&mut self) {
        let progress = self.stored_progress.clone();
        let input = PublishedInput { progress, directory: DirectoryState::new(7, 1) };
        let (signer, policy) = (self.machine.signer.clone(), self.machine.policy.clone());
        let names = vec![String::new(); self.servers.len()];
        self.machine = BuilderMachine::new(signer, policy, names, Some(input));
        let events = (0..self.servers.len()).map(|node| Event::StreamOpened { node });
        let events = events.chain([
            Event::InputChanged(self.spool.get_status()),
            Event::Finalized(Default::default()),
            Event::RulesProven(Rules::VERSION_1),
        ]);
        self.events = events.map(|event| (self.now, event)).collect();
    }

    /// Adds items that do not compress.
    pub fn push_items(&mut self, count: usize, byte_count: usize) {
        let mut item = vec![0; byte_count];
        rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(0).fill_bytes(&mut item);
        (0..count).for_each(|_| self.spool.push_item(&item, 0).unwrap());
        self.events.push((self.now, Event::InputChanged(self.spool.get_status())));
    }

    pub fn get_slot_start(&self, slot: Slot) -> Timestamp {
        self.machine.get_config().get_slot_start(slot)
    }

    fn is_timely(&self, slot: Slot) -> bool {
        let times = self.spread_times.get(&slot).zip(self.key_times.get(&slot));
        times.is_some_and(|(a, b)| *a.max(b) <= self.get_slot_start(slot) + SLOT / 2)
    }

    /// Returns the slots with a bid of the builder, and those among them with a timely payload.
    pub fn list_won_slots(&self) -> [Vec<Slot>; 2] {
        let blocks = self.blocks.iter().filter(|block| block.get_bid().value > 0);
        let slots = Vec::from_iter(blocks.map(|block| block.slot));
        [slots.clone(), slots.into_iter().filter(|slot| self.is_timely(*slot)).collect()]
    }

    fn get_head_branch(&self) -> BidParent {
        let head = &self.blocks[self.blocks.len() - 1];
        let ExecutionPayloadBid { payload_hash, parent_payload_hash, .. } = *head.get_bid();
        let hash = if self.is_timely(head.slot) { payload_hash } else { parent_payload_hash };
        BidParent { parent_block_root: head.tree_hash_root(), parent_payload_hash: hash }
    }

    pub fn announce_block(&mut self, node: usize, block: &BeaconBlock) {
        let (slot, root, builder_index) =
            (block.slot, block.tree_hash_root(), block.get_bid().builder_index);
        if self.servers[node] != Server::Down {
            self.events.push((self.now, Event::BlockAnnounced { node, slot, root, builder_index }));
        }
    }

    fn propose_block(&mut self, slot: Slot) {
        let parent @ BidParent { parent_block_root, parent_payload_hash } = self.get_head_branch();
        let is_valid = |it: &&SignedExecutionPayloadBid| {
            it.message.slot == slot && branches::get_bid_parent(&it.message) == parent
        };
        let (payload_hash, builder_index) = (Root::repeat_byte(1), u64::MAX);
        let message = ExecutionPayloadBid {
            parent_block_root,
            parent_payload_hash,
            payload_hash,
            slot,
            builder_index,
            value: 0,
        };
        let own_bid = SignedExecutionPayloadBid { message, ..Default::default() };
        let block = create_block(*self.bids.iter().find(is_valid).unwrap_or(&own_bid));
        (0..self.servers.len()).for_each(|node| self.announce_block(node, &block));
        let parent_header = self.blocks[self.blocks.len() - 1].compute_header();
        self.events.push((self.now + SLOT / 2, Event::Attested(parent_header)));
        self.blocks.push(block);
    }

    fn start_upload(&mut self, id: u64, server: Server, body: &Bytes) -> Option<Response> {
        let slot = self.blocks[self.blocks.len() - 1].slot;
        *self.upload_counts.entry(slot).or_default() += 1;
        match server {
            Server::Hanging => {
                let event = Event::Response { id, result: Err("timeout".into()) };
                self.events.push((self.now + UPLOAD_TIMEOUT, event));
            }
            Server::Honest | Server::Shrinking(_) => {
                self.uploads.push((Some(id), Some(slot), body.len() as f64))
            }
            Server::SlowlySwallowing => {
                self.uploads.push((Some(id), None, body.len() as f64 * 0.9))
            }
            Server::Local => self.uploads.push((None, Some(slot), body.len() as f64)),
            Server::Swallowing | Server::Early | Server::Down => {}
        }
        matches!(server, Server::Local | Server::Swallowing | Server::Early)
            .then_some(Response::Accepted)
    }

    fn answer_request(&mut self, id: u64, node: usize, request: Request) {
        let server = self.servers[node];
        let find_block = |root| {
            let invented_block = Some(&self.invented_block).filter(|_| server == Server::Early);
            self.blocks.iter().chain(invented_block).rfind(|it| it.tree_hash_root() == root)
        };
        let summarize_block = |block| Response::Block(BlockSummary::new(block));
        let response = match request {
            _ if server == Server::Down => None,
            Request::GetParents(slot)
                if slot > self.machine.get_config().get_slot_at(self.now) + 1 =>
            {
                self.refused_round_count += 1;
                None
            }
            Request::GetParents(_) => {
                let terms = match server {
                    Server::Shrinking(max_payload_bytes) => {
                        BuilderTerms { max_payload_bytes, ..self.terms }
                    }
                    _ => self.terms,
                };
                Some(Response::Parents(vec![self.get_head_branch()], Some(terms)))
            }
            Request::GetBlock(BlockId::Root(root)) => find_block(root).map(summarize_block),
            Request::GetBlock(_) => self.blocks.last().map(summarize_block),
            Request::FindBlock(root) => find_block(root).map(|_| Response::Accepted),
            Request::GetRecords { .. } => {
                self.record_request_count += 1;
                self.are_records_gone.then(|| Response::RecordsGone("410".into()))
            }
            Request::SubmitBid(bid) if server == Server::Early => {
                self.invented_block = BeaconBlock { proposer_index: 1, ..create_block(bid) };
                self.announce_block(node, &self.invented_block.clone());
                Some(Response::Accepted)
            }
            Request::SubmitBid(bid) => {
                self.bids.push(bid);
                Some(Response::Accepted)
            }
            Request::SubmitCiphertext(body) | Request::SubmitEnvelope(body) => {
                match self.start_upload(id, server, &body) {
                    None => return,
                    response => response,
                }
            }
            Request::SubmitKey(key) => {
                let slot = key.seal.message.slot;
                self.key_times.entry(slot).or_insert(self.now);
                let is_stored = !matches!(server, Server::Honest | Server::Hanging)
                    || self.spread_times.contains_key(&slot);
                is_stored.then_some(Response::Accepted)
            }
        };
        self.events.push((self.now, Event::Response { id, result: response.ok_or("400".into()) }));
    }

    fn run_step(&mut self) {
        self.now += STEP;
        let slot = self.machine.get_config().get_slot_at(self.now);
        if self.now == self.get_slot_start(slot) {
            self.propose_block(slot);
        }
        let share = self.uplink_bytes_per_second * STEP.as_secs_f64() / self.uploads.len() as f64;
        self.uploads.iter_mut().for_each(|upload| upload.2 -= share);
        for (id, slot, _) in self.uploads.extract_if(.., |upload| upload.2 <= 0.0) {
            if let Some(slot) = slot {
                self.spread_times.entry(slot).or_insert(self.now);
            }
            let create_event =
                |id| (self.now, Event::Response { id, result: Ok(Response::Accepted) });
            self.events.extend(id.map(create_event));
        }
        let time = Time { system: self.now - self.clock_lag, monotonic: self.now };
        for (_, event) in self.events.extract_if(.., |(due_time, _)| *due_time <= self.now) {
            if matches!(event, Event::Saved) {
                self.stored_progress = self.running_save.take().unwrap();
            }
            self.machine.handle_event(event, time);
        }
        for action in self.machine.poll_actions(time).0 {
            match action {
                Action::Send { id, node, request } => self.answer_request(id, node, request),
                Action::Run { id, job } => {
                    let output = job.run(&self.machine.signer, &self.spool).unwrap();
                    self.events.push((self.now, Event::JobFinished { id, output }));
                }
                Action::Save(progress) => {
                    self.running_save = Some(progress);
                    self.events.push((self.now + self.save_duration, Event::Saved));
                }
            }
        }
    }

    /// Runs until this many slots after genesis.
    pub fn run_until(&mut self, slot_count: f64) {
        while self.now < self.get_slot_start(0) + SLOT.mul_f64(slot_count) {
            self.run_step();
        }
    }

    /// Declares the head final, and lets the machine settle and save.
    pub fn finalize_head(&mut self) {
        self.finalize_block(self.blocks[self.blocks.len() - 1].compute_header());
    }

    pub fn finalize_block(&mut self, header: cassowary_types::BeaconBlockHeader) {
        self.events.push((self.now, Event::Finalized(header)));
        (0..3).for_each(|_| self.run_step());
    }
}
