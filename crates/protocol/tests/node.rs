//! The order in which a node forwards, imports and reports messages, and whom it sends its status.

#![allow(clippy::unwrap_used, reason = "test helpers")]

use std::collections::BTreeSet;
use std::sync::Arc;

use cassowary_protocol::sync::messages::ChainRequest;
use cassowary_protocol::{ChainEvent, Node};
use cassowary_state::{BlockOptions, BuiltBlock, ChainBuilder};
use cassowary_storage::{ChainStore, KeyStore, MemoryDisk};
use cassowary_types::p2p::*;
use cassowary_types::*;

struct Harness {
    builder: ChainBuilder,
    node: Node,
    disk: Arc<MemoryDisk>,
    keys_disk: MemoryDisk,
    now: Timestamp,
}

impl Harness {
    fn new() -> Self {
        let builder = ChainBuilder::new(7, 128);
        let config = NetworkConfig { genesis_time: 1000, ..builder.get_config().clone() };
        let disk = Arc::new(MemoryDisk::default());
        let store = ChainStore::open(disk.clone(), &config).unwrap();
        store.initialize(builder.get_anchor()).unwrap();
        let keys_disk = MemoryDisk::default();
        let keys = KeyStore::create(&keys_disk, &config, Vec::new(), 0).unwrap();
        let mut node =
            Node::open(config, store, keys, Default::default(), Timestamp::ZERO).unwrap();
        node.update_head().unwrap();
        node.take_commands();
        Self { builder, node, disk, keys_disk, now: Timestamp::ZERO }
    }

    fn build_block(&mut self) -> BuiltBlock {
        let built = self.builder.build_block(&BlockOptions::default()).unwrap();
        self.now = self.node.get_chain().get_config().get_slot_start(built.header.slot);
        built
    }

    fn sign_block(&self, message: BeaconBlock) -> SignedBeaconBlock {
        let config = self.builder.get_config();
        let root = config.get_block_signing_root(message.slot, message.tree_hash_root());
        let secret_key = &self.builder.get_secret_keys()[message.proposer_index as usize];
        SignedBeaconBlock { signature: config.signature_scheme.sign(secret_key, root), message }
    }

    fn receive_gossip(&mut self, peer_byte: u8, topic: Topic, message: &impl Encode) -> Verdict {
        let (id, peer) = (MessageId(0), PeerId(Root::repeat_byte(peer_byte)));
        let event = NetworkEvent::Gossip { id, peer, topic, body: message.as_ssz_bytes().into() };
        self.node.handle_event(event, self.now).unwrap();
        match self.node.take_commands()[..] {
            [NetworkCommand::ReportVerdict { verdict, .. }] => verdict,
            ref commands => panic!("expected one verdict, got {commands:?}"),
        }
    }

    /// Polls the node, and answers each request with the node's own status. Returns the asked peers.
    fn answer_status_requests(&mut self) -> Vec<PeerId> {
        self.node.poll(self.now).unwrap();
        let mut peers = Vec::new();
        for command in self.node.take_commands() {
            let NetworkCommand::Request(OutboundRequest { id, peer, body, .. }) = command else {
                continue;
            };
            let Ok(ChainRequest::Status(status)) = ChainRequest::from_ssz_bytes(&body) else {
                panic!("expected a status request, got {body:?}");
            };
            let result = Ok(status.as_ssz_bytes().into());
            self.node.handle_event(NetworkEvent::Response { id, peer, result }, self.now).unwrap();
            peers.push(peer);
        }
        peers
    }

    fn open_durable_store(&self) -> ChainStore {
        ChainStore::open(Arc::new(self.disk.copy_synced()), self.builder.get_config()).unwrap()
    }
}

#[test]
fn messages_are_forwarded_before_their_import_and_reported_after_it() {
    let mut harness = Harness::new();
    let built = harness.build_block();
    assert_eq!(harness.receive_gossip(1, Topic::Block, &built.block), Verdict::Accept);
    assert!(!harness.node.get_chain().has_block(built.root));
    assert_eq!(harness.receive_gossip(2, Topic::Block, &built.block), Verdict::Ignore);

    assert_eq!(harness.receive_gossip(1, Topic::Payload, &built.envelope), Verdict::Accept);
    assert!(!harness.node.get_chain().has_payload(built.root));
    let events = harness.node.update_head().unwrap();
    assert!(events.iter().any(|event| matches!(event, ChainEvent::Payload { .. })));
    assert!(harness.open_durable_store().has_payload(built.root));
    assert_eq!(harness.node.get_snapshot().unwrap().head.root, built.root);
}

#[test]
fn one_invalid_block_per_relay_and_slot_is_tolerated() {
    let mut harness = Harness::new();
    let built = harness.build_block();
    let [first, second] = [1, 2].map(|byte| {
        let state_root = Root::repeat_byte(byte);
        harness.sign_block(BeaconBlock { state_root, ..built.block.message.clone() })
    });
    let proposer_index = (built.header.proposer_index + 1) % 128;
    let wrong_proposer_block =
        harness.sign_block(BeaconBlock { proposer_index, ..built.block.message.clone() });
    for (peer_byte, block, expected) in [
        (1, &wrong_proposer_block, Verdict::Reject),
        (2, &first, Verdict::Accept),
        (2, &first, Verdict::Ignore),
        (3, &second, Verdict::Ignore),
        (2, &second, Verdict::Reject),
    ] {
        assert_eq!(harness.receive_gossip(peer_byte, Topic::Block, block), expected);
        harness.node.update_head().unwrap();
        assert_eq!(harness.node.get_chain().get_head().slot, 0);
    }
    assert_eq!(harness.receive_gossip(3, Topic::Block, &built.block), Verdict::Accept);
    assert!(harness.node.get_chain().has_block(built.root));
}

#[test]
fn finality_of_a_block_that_awaits_a_late_payload_is_in_the_floor_before_it_is_reported() {
    let mut harness = Harness::new();
    let check_floor = |harness: &mut Harness| {
        harness.node.update_head().unwrap();
        let reported = harness.node.get_snapshot().unwrap().finalized.checkpoint;
        let (keys_disk, config) = (harness.keys_disk.copy_synced(), harness.builder.get_config());
        let keys = KeyStore::open(&keys_disk, config, Vec::new()).unwrap();
        assert_eq!(keys.get_finality_floor(), Some(reported));
        reported.epoch
    };
    let mut late_envelope = None;
    for slot in 1..=4 * constants::SLOTS_PER_EPOCH + 1 {
        let built = harness.build_block();
        harness.receive_gossip(1, Topic::Block, &built.block);
        if slot == 4 * constants::SLOTS_PER_EPOCH - 1 {
            assert_eq!(check_floor(&mut harness), 0);
            late_envelope = Some(built.envelope);
        } else {
            harness.receive_gossip(1, Topic::Payload, &built.envelope);
            assert!(late_envelope.is_none() || check_floor(&mut harness) == 2);
        }
        harness.node.poll(harness.now).unwrap();
        harness.node.take_commands();
    }
    harness.receive_gossip(1, Topic::Payload, &late_envelope.unwrap());
    assert_eq!(check_floor(&mut harness), 2);
    assert_eq!(harness.node.get_chain().get_head().root, harness.builder.get_head_root());
}

#[test]
fn few_peers_get_a_status_in_rotation_also_when_votes_are_missing() {
    const PEER_COUNT: u8 = 10;
    let mut harness = Harness::new();
    for byte in 0..PEER_COUNT {
        let event = NetworkEvent::PeerConnected(PeerId(Root::repeat_byte(byte)));
        harness.node.handle_event(event, harness.now).unwrap();
    }
    let mut rounds = Vec::new();
    for slot in 1..=12 {
        let built = harness.build_block();
        harness.receive_gossip(0, Topic::Block, &built.block);
        harness.receive_gossip(0, Topic::Payload, &built.envelope);
        if slot != 7 {
            let vote = harness.builder.build_payload_attestation(false, 0..500);
            harness.receive_gossip(0, Topic::PtcVote, &vote);
        }
        harness.now = harness.node.get_chain().get_config().get_slot_time(slot, 11);
        rounds.push(harness.answer_status_requests());
    }
    let counts: Vec<_> = rounds.iter().map(Vec::len).collect();
    assert_eq!(counts, [6, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2]);
    assert_eq!(BTreeSet::from_iter(rounds[1..6].concat()).len(), usize::from(PEER_COUNT));
}
