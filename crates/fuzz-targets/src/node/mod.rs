//! No message of a peer that holds every key stops a node, reverts its finality or damages its store.

mod forger;

use std::sync::{Arc, LazyLock};

use cassowary_protocol::sync::messages::*;
use cassowary_protocol::{Chain, MAX_PENDING_BYTES, Node};
use cassowary_state::{ChainBuilder, derive_secret_key};
use cassowary_storage::{ChainStore, KeyStore, MemoryDisk, ValidatorKey};
use cassowary_types::p2p::*;
use cassowary_types::{
    Checkpoint, Decode, Encode, PayloadHeader, PayloadStatus, Root, Slot, Timestamp,
};

use self::forger::Forger;
use crate::Input;
use crate::fixture::KEY_SEED;

const VALIDATOR_COUNT: usize = 128;
/// The node signs with the first validators, and so proposes and votes on what it is sent.
const LOCAL_VALIDATOR_COUNT: u32 = 16;
const MAX_STEP_COUNT: usize = 64;
const PEERS: [PeerId; 2] = [PeerId(Root::ZERO), PeerId(Root::repeat_byte(1))];

static GENESIS: LazyLock<ChainBuilder> =
    LazyLock::new(|| ChainBuilder::new(KEY_SEED, VALIDATOR_COUNT));

struct Harness {
    node: Node,
    forger: Forger,
    now: Timestamp,
    /// The node's requests that have no response yet.
    requests: Vec<OutboundRequest>,
    finalized: Checkpoint,
}

pub fn check_messages(input: &mut Input) {
    let (config, disk) = (GENESIS.get_config(), Arc::<MemoryDisk>::default());
    let store = ChainStore::open(disk.clone(), config).unwrap();
    store.initialize(GENESIS.get_anchor()).unwrap();
    let create_key =
        |index: u32| ValidatorKey { index, secret_key: derive_secret_key(KEY_SEED, index.into()) };
    let keys = (0..LOCAL_VALIDATOR_COUNT).map(create_key).collect();
    let keys = KeyStore::create(&MemoryDisk::default(), config, keys, 0).unwrap();
    let mut harness = Harness {
        node: Node::open(config.clone(), store, keys, Default::default(), Timestamp::ZERO).unwrap(),
        forger: Forger::new(GENESIS.clone()),
        now: config.get_slot_start(2),
        requests: Vec::new(),
        finalized: config.get_genesis_checkpoint(),
    };
    harness.handle_event(NetworkEvent::PeerConnected(PEERS[0]));
    for _ in 0..MAX_STEP_COUNT {
        if input.is_empty() {
            break;
        }
        harness.run_step(input);
        harness.check_node();
    }
    let store = ChainStore::open(Arc::new(disk.copy_synced()), config).unwrap();
    let restarted = Chain::open(config.clone(), store).unwrap();
    assert!(restarted.get_finalized().epoch >= harness.finalized.epoch);
}

impl Harness {
    fn get_slot(&self) -> Slot {
        GENESIS.get_config().get_slot_at(self.now)
    }

    fn handle_event(&mut self, event: NetworkEvent) {
        self.node.handle_event(event, self.now).unwrap();
    }

    fn send_gossip(&mut self, peer: PeerId, topic: Topic, body: Vec<u8>) {
        self.handle_event(NetworkEvent::Gossip {
            id: MessageId(0),
            peer,
            topic,
            body: body.into(),
        });
    }

    fn run_step(&mut self, input: &mut Input) {
        let (peer, slot) = (*input.choose(&PEERS), self.get_slot());
        match input.draw_index(16) {
            0 => {
                self.now +=
                    GENESIS.get_config().get_slot_duration() * input.draw_index(40) as u32 / 12
            }
            1 | 2 => self.extend_branch(input, peer),
            3 => self.handle_event(match input.draw_rare() {
                true => NetworkEvent::PeerDisconnected(peer),
                false => NetworkEvent::PeerConnected(peer),
            }),
            4 | 5 => {
                let request = self.draw_request(input).as_ssz_bytes();
                let (id, service, body) =
                    (InboundId(0), Service::Chain, input.edit_rarely(&request).into());
                self.handle_event(NetworkEvent::Request {
                    id,
                    peer,
                    service,
                    body,
                    account: Default::default(),
                });
            }
            6..=8 if !self.requests.is_empty() => {
                let request = self.requests.swap_remove(input.draw_index(self.requests.len()));
                let errors =
                    [RequestError::Timeout, Refusal::Unavailable.into(), Refusal::Busy.into()];
                let response = self.draw_response(input, &request);
                let result = match input.draw_rare() {
                    true => Err(*input.choose(&errors)),
                    false => Ok(input.edit_rarely(&response).into()),
                };
                self.handle_event(NetworkEvent::Response {
                    id: request.id,
                    peer: request.peer,
                    result,
                });
            }
            9 => {
                let mut messages =
                    Vec::from_iter(self.forger.draw_sealed_messages(input).into_iter().flatten());
                while !messages.is_empty() {
                    let (topic, body) = messages.swap_remove(input.draw_index(messages.len()));
                    self.send_gossip(peer, topic, input.edit_rarely(&body));
                }
            }
            _ => {
                let (topic, body) = self.forger.draw_message(input, slot);
                self.send_gossip(peer, topic, input.edit_rarely(&body));
            }
        }
    }

    /// Builds up to a few epochs of valid blocks, and withholds some of them or of their payloads.
    fn extend_branch(&mut self, input: &mut Input, peer: PeerId) {
        let block_count = *input.choose(&[1, 1, 2, 3, 34, 100]);
        let (sends_blocks, sends_payloads) = (!input.draw_rare(), !input.draw_rare());
        for built in self.forger.build_blocks(input, block_count) {
            self.now = self.now.max(GENESIS.get_config().get_slot_start(built.header.slot));
            if sends_blocks {
                self.send_gossip(peer, Topic::Block, built.block.as_ssz_bytes());
            }
            if sends_payloads {
                self.send_gossip(peer, Topic::Payload, built.envelope.encode());
            }
        }
    }

    fn draw_status(&self, input: &mut Input) -> Status {
        let slot = self.get_slot();
        let roots = self.forger.draw_roots(input);
        let finalized = self.forger.draw_branch(input).get_state().get_finalized_checkpoint();
        let draw_summary = |_| VoteSummary {
            slot: input.vary(slot),
            signer_count: input.vary(4) as u32,
            digest: input.vary(0),
        };
        Status {
            is_current: true,
            votes: (0..3).map(draw_summary).collect(),
            finalized: self.forger.vary_checkpoint(input, finalized),
            clock_slot: input.vary(slot),
            leaves: roots.iter().map(|root| Leaf { slot: input.vary(slot), root: *root }).collect(),
            missing_payloads: self.forger.draw_roots(input).into_iter().map(get_short_id).collect(),
        }
    }

    fn draw_request(&self, input: &mut Input) -> ChainRequest {
        match input.draw_index(7) {
            0 => ChainRequest::Blocks(BlocksRequest {
                max_count: input.vary(64),
                target: self.forger.draw_root(input),
                known_roots: self.forger.draw_roots(input),
            }),
            1 => ChainRequest::Payloads(self.forger.draw_roots(input)),
            2 => ChainRequest::Votes((0..3).map(|_| input.vary(self.get_slot())).collect()),
            3 => ChainRequest::WholePayloads(self.forger.draw_roots(input)),
            4 => ChainRequest::PayloadPiece(PayloadPieceRequest {
                root: self.forger.draw_root(input),
                index: input.vary(0) as u32,
            }),
            _ => ChainRequest::Status(self.draw_status(input)),
        }
    }

    fn draw_response(&self, input: &mut Input, request: &OutboundRequest) -> Vec<u8> {
        let (blocks, chain) = (self.forger.get_blocks().iter(), self.node.get_chain());
        let decoded = ChainRequest::from_ssz_bytes(&request.body);
        match decoded.ok().filter(|_| request.service == Service::Chain) {
            Some(ChainRequest::Status(_)) => self.draw_status(input).as_ssz_bytes(),
            Some(ChainRequest::Payloads(roots) | ChainRequest::WholePayloads(roots)) => {
                let draw_entry =
                    |envelope: Vec<u8>| match PayloadHeader::from_envelope_bytes(&envelope) {
                        Some(header) if input.draw_rare() => Body::from(header.as_ssz_bytes()),
                        _ => Body::from(envelope),
                    };
                let payloads = blocks.filter(|built| roots.contains(&built.root));
                let envelopes = payloads.map(|built| built.envelope.encode());
                envelopes.map(draw_entry).collect::<Vec<_>>().as_ssz_bytes()
            }
            Some(ChainRequest::PayloadPiece(piece)) => {
                let payloads = blocks.filter(|built| built.root == piece.root);
                payloads.flat_map(|it| it.envelope.message.payload.transactions.to_vec()).collect()
            }
            Some(ChainRequest::Votes(slots)) => {
                let create_list = |vote: Vec<u8>| vec![vote.into()].try_into().unwrap_or_default();
                let draw_votes = |slot: Slot| SlotVotes {
                    aggregates: create_list(
                        self.forger.draw_attestation(input, slot).as_ssz_bytes(),
                    ),
                    ptc_votes: create_list(self.forger.draw_ptc_vote(input).as_ssz_bytes()),
                };
                slots.into_iter().map(draw_votes).collect::<Vec<_>>().as_ssz_bytes()
            }
            Some(ChainRequest::Blocks(_)) | None => {
                let includes_held = input.draw_rare();
                let missing = blocks.filter(|built| includes_held || !chain.has_block(built.root));
                let bodies = missing.map(|built| Body::from(built.block.as_ssz_bytes()));
                bodies.take(input.draw_index(257)).collect::<Vec<_>>().as_ssz_bytes()
            }
        }
    }

    fn check_node(&mut self) {
        self.node.poll(self.now).unwrap();
        self.node.update_head().unwrap();
        self.node.get_next_deadline();
        for command in self.node.take_commands() {
            if let NetworkCommand::Request(request) = command {
                self.requests.push(request);
            }
        }
        let (chain, usage) = (self.node.get_chain(), self.node.get_resource_usage());
        let (head, finalized) = (chain.get_head(), chain.get_finalized());
        assert!(finalized == self.finalized || finalized.epoch > self.finalized.epoch);
        assert_eq!(chain.get_checkpoint(head.root, finalized.epoch), Some(finalized));
        assert!(
            head.payload_status == PayloadStatus::Empty || chain.get_store().has_payload(head.root)
        );
        assert!(usage.pending_message_bytes <= MAX_PENDING_BYTES);
        self.finalized = finalized;
    }
}
