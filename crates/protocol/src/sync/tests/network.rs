//! One syncing node behind a link with a rate, and its peers, on virtual time.

use std::sync::Arc;
use std::time::Duration;

use cassowary_history::compress_blocks;
use cassowary_history::messages::decode_blocks_request;
use cassowary_state::BuiltBlock;
use cassowary_storage::{ChainStore, MemoryDisk};
use cassowary_types::{Attestation, SignedBeaconBlock};

use super::*;
use crate::chain::Chain;
use crate::votes::{GossipOutcome, Pools};

pub const STEP: Duration = Duration::from_millis(10);
const ROUND_TRIP: Duration = Duration::from_millis(100);

pub fn get_peer(index: usize) -> PeerId {
    PeerId(Root::repeat_byte(index as u8))
}

pub struct Host {
    pub sync: Sync,
    pub importer: Importer,
    commands: Vec<NetworkCommand>,
    now: Timestamp,
    /// Until this time, no blocks are authenticated.
    pub job_time: Timestamp,
}

impl Host {
    pub fn new(slot: Slot, blocks: &[BuiltBlock]) -> Self {
        let builder = create_builder();
        let (config, now) = (builder.get_config(), builder.get_config().get_slot_start(slot));
        let store = ChainStore::open(Arc::new(MemoryDisk::default()), config).unwrap();
        store.initialize(builder.get_anchor()).unwrap();
        let importer = Importer::new(Chain::open(config.clone(), store).unwrap(), Pools::new());
        let mut host = Self {
            sync: Sync::new(config.clone(), now),
            importer,
            commands: Vec::new(),
            now,
            job_time: now,
        };
        host.import_blocks(blocks);
        host
    }

    pub fn import_blocks(&mut self, blocks: &[BuiltBlock]) {
        let chain = &mut self.importer.chain;
        for built in blocks {
            chain.import_block(built.block.clone(), built.header.slot, true).unwrap();
            chain.import_payload(&built.envelope).unwrap();
        }
        chain.update_head().unwrap();
    }

    pub fn import_vote(&mut self, vote: &Attestation) {
        let Importer { chain, pools, .. } = &mut self.importer;
        let outcome = pools.handle_gossip(chain, Topic::Aggregate, &vote.as_ssz_bytes(), self.now);
        assert_eq!(outcome.unwrap(), GossipOutcome::Accept);
    }

    pub fn handle_request(&mut self, id: u64, peer: PeerId, body: &[u8]) {
        let context = &mut Context { now: self.now, commands: &mut self.commands };
        self.sync.handle_request(InboundId(id), peer, body, context);
    }

    pub fn poll_commands(&mut self) -> Vec<NetworkCommand> {
        loop {
            let context = &mut Context { now: self.now, commands: &mut self.commands };
            self.importer.import_ready(context).unwrap();
            self.importer.chain.update_head().unwrap();
            self.sync.poll(&mut self.importer, context).unwrap();
            if self.now >= self.job_time {
                self.sync.run_authentication_job();
            }
            self.importer.chain.update_head().unwrap();
            if self.sync.get_next_deadline(self.now) > self.now
                && !self.importer.has_ready_messages()
            {
                return std::mem::take(&mut self.commands);
            }
        }
    }

    fn answer_request(&mut self, request: &OutboundRequest) -> Result<Bytes, Refusal> {
        if request.service == Service::FinalizedBlocks {
            let (FinalizedBlocksRequest { start_slot, max_count }, _) =
                decode_blocks_request(&request.body).unwrap();
            let store = self.importer.chain.get_store();
            let roots = store.get_finalized_roots(start_slot..Slot::MAX, max_count as usize);
            let blocks = roots.iter().map(|(_, root)| store.read_block(*root).unwrap().unwrap());
            return Ok(Vec::from_iter(blocks).as_ssz_bytes().into());
        }
        self.handle_request(0, get_peer(0), &request.body);
        let result = self.poll_commands().into_iter().find_map(|command| match command {
            NetworkCommand::Respond { result, .. } => Some(result),
            _ => None,
        });
        self.sync.handle_response_finished(InboundId(0));
        result.unwrap()
    }
}

/// How a peer treats fetches. All peers answer statuses as `Network::server` does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    Honest,
    Silent,
    /// It sends a byte before each timeout, and never finishes.
    Trickling,
    Refusing,
    /// It has no block before its finalized one.
    WithoutHistory,
    /// It answers with one item, just before the request is overdue.
    Delaying,
    /// Its host is saturated, so each of its round trips is slow.
    Overloaded,
    /// It answers statuses at once, and fetches after half a second.
    Busy,
    /// It is honest, and sends each response at no more than this rate.
    RateLimited {
        bytes_per_second: u32,
    },
    /// It is honest, and refuses the requests that release 0.5.3 lacks.
    Legacy,
    /// It flips a bit in the last piece of a payload of 10 MB.
    ForgingLastPiece,
    /// It swaps the proposers' signatures of the last two blocks of a response with over 128.
    SwappingSignatures,
    /// For payloads, it sends as many bytes as the request allows at this rate, and poses as a 0.5.3 peer if
    /// `is_legacy`. It then stalls or resets the stream.
    Streaming {
        bytes_per_second: u32,
        is_stalling: bool,
        is_legacy: bool,
    },
}

struct Transfer {
    request: OutboundRequest,
    result: Result<Bytes, RequestError>,
    start_time: Timestamp,
    remaining_bytes: f64,
    received_bytes: f64,
    report_time: Timestamp,
    max_bytes_per_second: f64,
    is_stalling: bool,
}

pub struct Network {
    pub client: Host,
    /// Holds the chain of every peer.
    pub server: Host,
    peers: Vec<Behaviour>,
    bytes_per_second: f64,
    transfers: Vec<Transfer>,
    /// Of fetches only.
    pub received_bytes: f64,
    pub request_count: usize,
    pub banned_peers: Vec<PeerId>,
    /// The weights of the transfers on the link range from 1 to this value.
    pub max_weight: u64,
}

impl Network {
    /// Starts in the slot after the server's `blocks`.
    pub fn new(blocks: &[BuiltBlock], bytes_per_second: f64) -> Self {
        let slot = blocks.iter().map(|built| built.header.slot + 1).max().unwrap();
        let (client, mut server) = (Host::new(slot, &[]), Host::new(slot, blocks));
        server.sync.add_peer(get_peer(0), server.now);
        let (peers, transfers) = Default::default();
        Self {
            client,
            server,
            peers,
            bytes_per_second,
            transfers,
            received_bytes: 0.0,
            request_count: 0,
            banned_peers: Vec::new(),
            max_weight: 1,
        }
    }

    pub fn add_peers(&mut self, count: usize, behaviour: Behaviour) {
        for _ in 0..count {
            self.client.sync.add_peer(get_peer(self.peers.len()), self.client.now);
            self.peers.push(behaviour);
        }
    }

    fn start_transfer(&mut self, request: OutboundRequest) {
        let is_status = request.max_response_bytes == MAX_STATUS_BYTES;
        let result = self.server.answer_request(&request).map_err(RequestError::from);
        let behaviour = self.peers[usize::from(request.peer.0[0])];
        let body = ChainRequest::from_ssz_bytes(&request.body);
        let is_compressed = request.service == Service::FinalizedBlocks
            && decode_blocks_request(&request.body).unwrap().1;
        let is_new_request = request.service == Service::Chain
            && matches!(body, Ok(ChainRequest::Payloads(_) | ChainRequest::PayloadPiece(_)));
        let (result, delay) = match behaviour {
            Behaviour::Legacy | Behaviour::Streaming { is_legacy: true, .. } if is_new_request => {
                (Err(RequestError::Unsupported), ROUND_TRIP)
            }
            Behaviour::Legacy if is_compressed => (Err(RequestError::Unsupported), ROUND_TRIP),
            Behaviour::ForgingLastPiece if matches!(body, Ok(ChainRequest::PayloadPiece(piece)) if piece.index == 9) =>
            {
                let mut piece = result.unwrap().to_vec();
                piece[0] ^= 1;
                (Ok(piece.into()), ROUND_TRIP)
            }
            Behaviour::SwappingSignatures if request.service == Service::FinalizedBlocks => {
                let mut blocks =
                    Vec::<SignedBeaconBlock>::from_ssz_bytes(&result.unwrap()).unwrap();
                if let Some([.., first, second]) = blocks.get_mut(127..) {
                    std::mem::swap(&mut first.signature, &mut second.signature);
                }
                (Ok(blocks.as_ssz_bytes().into()), ROUND_TRIP)
            }
            Behaviour::Legacy | Behaviour::ForgingLastPiece | Behaviour::SwappingSignatures => {
                (result, ROUND_TRIP)
            }
            Behaviour::Overloaded => (result, ROUND_TRIP * if is_status { 5 } else { 30 }),
            _ if is_status => (result, ROUND_TRIP),
            Behaviour::Honest | Behaviour::RateLimited { .. } | Behaviour::Streaming { .. } => {
                (result, ROUND_TRIP)
            }
            Behaviour::WithoutHistory if request.service == Service::Chain => (result, ROUND_TRIP),
            Behaviour::Busy => (result, Duration::from_millis(500)),
            Behaviour::Silent => (Err(RequestError::Timeout), request.timeout),
            Behaviour::Trickling => (result, Duration::from_secs(1 << 30)),
            Behaviour::Refusing | Behaviour::WithoutHistory => {
                (Err(Refusal::Unavailable.into()), ROUND_TRIP)
            }
            Behaviour::Delaying => {
                let mut items = Vec::<Vec<u8>>::from_ssz_bytes(&result.unwrap()).unwrap();
                items.truncate(1);
                (Ok(items.as_ssz_bytes().into()), Duration::from_millis(950))
            }
        };
        let result =
            result.map(|it| if is_compressed { compress_blocks(&it).unwrap().into() } else { it });
        let remaining_bytes = result.as_ref().map_or(0, Bytes::len) as f64;
        self.request_count += 1;
        let mut transfer = Transfer {
            request,
            result,
            start_time: self.client.now + delay,
            remaining_bytes,
            received_bytes: 0.0,
            report_time: Timestamp::ZERO,
            max_bytes_per_second: f64::INFINITY,
            is_stalling: false,
        };
        if let Behaviour::Streaming { bytes_per_second, is_stalling, is_legacy } = behaviour
            && (matches!(body, Ok(ChainRequest::WholePayloads(_)))
                || (is_new_request && !is_legacy))
        {
            transfer.result = Err(Refusal::Busy.into());
            transfer.remaining_bytes = transfer.request.max_response_bytes as f64;
            transfer.max_bytes_per_second = bytes_per_second.into();
            transfer.is_stalling = is_stalling;
        }
        if let Behaviour::RateLimited { bytes_per_second } = behaviour {
            transfer.max_bytes_per_second = bytes_per_second.into();
        }
        self.transfers.push(transfer);
    }

    /// The transfers that have started share the link by weight.
    pub fn run_step(&mut self) {
        for command in self.client.poll_commands() {
            match command {
                NetworkCommand::Request(request) => self.start_transfer(request),
                NetworkCommand::CancelRequest(id) => {
                    self.transfers.retain(|it| it.request.id != id)
                }
                NetworkCommand::ReportPeer { peer, offense: Offense::InvalidData, .. }
                    if matches!(
                        self.peers[usize::from(peer.0[0])],
                        Behaviour::ForgingLastPiece | Behaviour::SwappingSignatures
                    ) =>
                {
                    let Host { sync, commands, now, .. } = &mut self.client;
                    sync.remove_peer(peer, &mut Context { now: *now, commands });
                    self.transfers.retain(|it| it.request.peer != peer);
                    self.banned_peers.push(peer);
                }
                NetworkCommand::ReportPeer { .. } => panic!("unexpected {command:?}"),
                _ => {}
            }
        }
        let fetches =
            self.transfers.iter().filter(|it| it.request.max_response_bytes != MAX_STATUS_BYTES);
        let reserved_bytes: usize = fetches.map(|it| it.request.max_response_bytes).sum();
        assert!(reserved_bytes <= MAX_FETCH_COUNT * MAX_RESPONSE_BYTES);
        let now = self.client.now + STEP;
        (self.client.now, self.server.now) = (now, now);
        let started = Vec::from_iter(self.transfers.iter_mut().filter(|it| it.start_time <= now));
        let get_weight = |transfer: &Transfer| (1 + transfer.request.id.0 % self.max_weight) as f64;
        let total_weight: f64 = started.iter().map(|it| get_weight(it)).sum();
        for transfer in started {
            let share =
                self.bytes_per_second * STEP.as_secs_f64() * get_weight(transfer) / total_weight;
            let share = share.min(transfer.max_bytes_per_second * STEP.as_secs_f64());
            if transfer.request.max_response_bytes != MAX_STATUS_BYTES {
                self.received_bytes += share.min(transfer.remaining_bytes);
            }
            transfer.remaining_bytes -= share;
            let kib_count = transfer.received_bytes as usize / 1024;
            transfer.received_bytes += share;
            let received_bytes = transfer.received_bytes as usize;
            if transfer.remaining_bytes > 0.0
                && received_bytes / 1024 > kib_count
                && transfer.report_time <= now
            {
                transfer.report_time = now + MAX_PROGRESS_INTERVAL;
                self.client.sync.handle_response_progress(transfer.request.id, received_bytes, now);
            }
            if transfer.is_stalling && transfer.remaining_bytes < 0.0 {
                (transfer.start_time, transfer.remaining_bytes) = (Timestamp::MAX, 1.0);
            }
        }
        let Host { sync, importer, commands, .. } = &mut self.client;
        for Transfer { request, result, .. } in
            self.transfers.extract_if(.., |it| it.remaining_bytes < 0.0)
        {
            let context = &mut Context { now, commands };
            sync.handle_response((request.id, request.peer), result, importer, context).unwrap();
        }
    }

    pub fn is_fetching_from(&self, peer: PeerId) -> bool {
        (self.transfers.iter())
            .any(|it| it.request.peer == peer && it.request.max_response_bytes != MAX_STATUS_BYTES)
    }

    pub fn has_server_head(&self) -> bool {
        let (chain, root) =
            (&self.client.importer.chain, self.server.importer.chain.get_head().root);
        chain.get_block(root).is_some_and(|block| block.is_connected && block.has_payload)
    }

    /// Returns the seconds of virtual time until the client holds the server's head and its payloads.
    pub fn run_until_synced(&mut self) -> f64 {
        let step_count = (1..1_000_000).find(|_| {
            self.run_step();
            self.has_server_head()
        });
        (STEP * step_count.expect("the client did not sync")).as_secs_f64()
    }
}
