//! A `Node` against scripted peers. The simulator runs whole networks.

mod catch_up;
mod detached_records;
mod floods;
mod fork_choice_restart;
mod migration;
mod repair;
mod seals;
mod upgrades;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_history::checkpoint::CheckpointError;
use cassowary_state::{BlockOptions, BuiltBlock, ChainBuilder};
use cassowary_storage::{ChainStore, HistoryStore, KeyStore, MemoryDisk, ValidatorKey};
use cassowary_types::p2p::*;
use cassowary_types::{Checkpoint, Decode, Encode, PayloadStatus, Root, Slot, Timestamp};

use crate::start::{Fallback, MissingAnchor};
use crate::sync::limits::*;
use crate::sync::messages::{ChainRequest, Leaf, Status, get_short_id};
use crate::{Node, ProtocolError};

const VALIDATOR_COUNT: usize = 64;
const SLOT_DURATION: Duration = Duration::from_secs(12);

fn get_peer(index: u8) -> PeerId {
    PeerId(Root::repeat_byte(index))
}

fn create_store(disk: Arc<MemoryDisk>, builder: &ChainBuilder) -> ChainStore {
    let store = ChainStore::open(disk, builder.get_config()).unwrap();
    store.initialize(builder.get_anchor()).unwrap();
    store
}

struct Harness {
    builder: ChainBuilder,
    disk: Arc<MemoryDisk>,
    node: Node,
    now: Timestamp,
    /// The requests that have no response yet.
    requests: Vec<(OutboundRequest, ChainRequest)>,
    published: Vec<Topic>,
    reports: Vec<(PeerId, Offense)>,
}

impl Harness {
    /// Starts in slot 10 with the first `key_count` validators and `peer_count` connected peers.
    fn new(key_count: usize, peer_count: u8) -> Self {
        Self::start_at(10, key_count, peer_count)
    }

    fn start_at(slot: Slot, key_count: usize, peer_count: u8) -> Self {
        let (builder, disk) = (ChainBuilder::new(1, VALIDATOR_COUNT), Arc::<MemoryDisk>::default());
        let (config, store) = (builder.get_config().clone(), create_store(disk.clone(), &builder));
        let keys = (0..).zip(&builder.get_secret_keys()[..key_count]);
        let keys =
            keys.map(|(index, key)| ValidatorKey { index, secret_key: key.clone() }).collect();
        let keys = KeyStore::create(&MemoryDisk::default(), &config, keys, 0).unwrap();
        let now = config.get_slot_start(slot);
        let node = Node::open(config, store, keys, Default::default(), now).unwrap();
        let (requests, published, reports) = Default::default();
        let mut harness = Self { builder, disk, node, now, requests, published, reports };
        (0..peer_count)
            .for_each(|index| harness.handle_event(NetworkEvent::PeerConnected(get_peer(index))));
        harness
    }

    fn get_slot(&self) -> Slot {
        self.builder.get_config().get_slot_at(self.now)
    }

    fn poll_node(&mut self) {
        loop {
            self.node.update_head().unwrap();
            self.node.poll(self.now).unwrap();
            self.node.update_head().unwrap();
            if self.node.get_next_deadline() > self.now {
                break;
            }
        }
        for command in self.node.take_commands() {
            match command {
                NetworkCommand::Request(request) if request.service == Service::Chain => {
                    let body = ChainRequest::from_ssz_bytes(&request.body).unwrap();
                    self.requests.push((request, body));
                }
                NetworkCommand::Publish { topic, body }
                    if !crate::votes::is_presence(topic, &body) =>
                {
                    self.published.push(topic)
                }
                NetworkCommand::ReportPeer { peer, offense, .. } => {
                    self.reports.push((peer, offense))
                }
                _ => {}
            }
        }
    }

    fn handle_event(&mut self, event: NetworkEvent) {
        self.node.handle_event(event, self.now).unwrap();
        self.poll_node();
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now += duration;
        self.poll_node();
    }

    fn send_gossip(&mut self, topic: Topic, message: &impl Encode) {
        let body = message.as_ssz_bytes().into();
        self.handle_event(NetworkEvent::Gossip {
            id: MessageId(0),
            peer: get_peer(0),
            topic,
            body,
        });
    }

    fn build_status(&self, leaves: &[&BuiltBlock]) -> Status {
        Status {
            is_current: true,
            finalized: self.builder.get_anchor().checkpoint,
            clock_slot: self.get_slot(),
            leaves: leaves
                .iter()
                .map(|built| Leaf { slot: built.header.slot, root: built.root })
                .collect(),
            ..Status::default()
        }
    }

    /// Answers the status requests, or the fetches, and returns their number.
    fn answer_requests(&mut self, is_status: bool, result: Result<Bytes, RequestError>) -> usize {
        let is_selected = |(_, body): &mut (_, ChainRequest)| {
            matches!(body, ChainRequest::Status(_)) == is_status
        };
        let requests: Vec<_> = self.requests.extract_if(.., is_selected).collect();
        for (OutboundRequest { id, peer, .. }, _) in &requests {
            self.handle_event(NetworkEvent::Response {
                id: *id,
                peer: *peer,
                result: result.clone(),
            });
        }
        requests.len()
    }

    fn answer_statuses(&mut self, status: &Status) {
        assert!(self.answer_requests(true, Ok(status.as_ssz_bytes().into())) > 0);
    }

    fn answer_fetch(&mut self, messages: &[&impl Encode]) {
        let bodies: Vec<_> = messages.iter().map(|message| message.as_ssz_bytes()).collect();
        assert_eq!(self.answer_requests(false, Ok(bodies.as_ssz_bytes().into())), 1);
    }

    fn send_status(&mut self, peer_index: u8, status: Status) {
        let (peer, body) =
            (get_peer(peer_index), ChainRequest::Status(status).as_ssz_bytes().into());
        self.handle_event(NetworkEvent::Request {
            id: InboundId(0),
            peer,
            service: Service::Chain,
            body,
            account: Default::default(),
        });
    }

    fn count_fetches(&self) -> usize {
        self.requests.iter().filter(|(_, body)| !matches!(body, ChainRequest::Status(_))).count()
    }

    fn build_block(&mut self) -> BuiltBlock {
        self.builder.build_block(&BlockOptions::default()).unwrap()
    }
}

#[test]
fn messages_before_their_block_trigger_a_fetch_and_are_forwarded_after_it() {
    let mut harness = Harness::new(0, 3);
    harness.answer_statuses(&harness.build_status(&[]));
    let built = harness.build_block();
    harness.send_gossip(
        Topic::Aggregate,
        &harness.builder.build_attestation(2, true, |_| true).unwrap(),
    );
    harness.send_gossip(Topic::PtcVote, &harness.builder.build_payload_attestation(true, 0..512));
    harness.send_gossip(Topic::Payload, &built.envelope);
    assert_eq!(harness.published, []);
    harness.answer_fetch(&[&built.block]);
    assert_eq!(harness.published, [Topic::Aggregate, Topic::PtcVote, Topic::Payload]);
    let head = harness.node.get_chain().get_head();
    assert_eq!((head.root, head.payload_status), (built.root, PayloadStatus::Full));
}

#[test]
fn offenses_in_statuses_and_responses_are_reported_by_kind() {
    let mut harness = Harness::new(0, 1);
    let built = harness.build_block();
    let (status, mut forged) = (harness.build_status(&[&built]), (*built.block).clone());
    forged.message.body.graffiti = Root::repeat_byte(1);
    for blocks in [&[][..], &[&forged]] {
        harness.advance_time(SLOT_DURATION / 12);
        harness.send_status(0, status.clone());
        harness.answer_fetch(blocks);
    }
    harness
        .send_status(0, Status { finalized: Checkpoint { epoch: 0, root: built.root }, ..status });
    let offenses = [Offense::BrokenClaim, Offense::InvalidData, Offense::ConflictingFinality];
    assert_eq!(harness.reports, offenses.map(|offense| (get_peer(0), offense)));
}

#[test]
fn only_the_operators_checkpoint_can_be_contradicted() {
    let builder = ChainBuilder::new(1, VALIDATOR_COUNT);
    let (config, checkpoint) =
        (builder.get_config(), Checkpoint { epoch: 5, root: Root::repeat_byte(5) });
    let history = HistoryStore::open(
        Arc::new(MemoryDisk::default()),
        config.genesis_block_root,
        Default::default(),
    );
    let history = history.unwrap().get_reader();
    let stored = create_store(Arc::default(), &builder);
    let empty = ChainStore::open(Arc::new(MemoryDisk::default()), config).unwrap();
    let find =
        |store, floor, operator| MissingAnchor::find(config, store, &history, floor, operator);
    let select = |store, floor, operator| {
        let mut missing = find(store, floor, operator).unwrap().unwrap();
        missing.select_fallback(CheckpointError::Unknown { checkpoint, peer_count: 1 }).ok()
    };
    assert!(find(&stored, None, None).unwrap().is_none());
    assert_eq!(select(&stored, Some(checkpoint), None), Some(Fallback::OpenStoredAnchor));
    assert_eq!(select(&empty, Some(checkpoint), None), Some(Fallback::DownloadAgain));
    assert_eq!(select(&empty, None, Some(checkpoint)), Some(Fallback::DownloadAgain));
    let mut missing = find(&empty, None, Some(checkpoint)).unwrap().unwrap();
    assert!(
        missing
            .select_fallback(CheckpointError::Conflicting { checkpoint, peer_count: 1 })
            .is_err()
    );
    let conflict = find(&stored, None, Some(Checkpoint { epoch: 0, ..checkpoint }));
    assert!(matches!(conflict, Err(ProtocolError::ConflictingCheckpoints(..))));
}
