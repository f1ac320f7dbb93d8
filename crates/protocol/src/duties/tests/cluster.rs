//! Nodes that consist of `Chain`, `Pools` and `Duties`, on virtual time.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_state::{ChainBuilder, GenesisOptions};
use cassowary_storage::{KeyStore, MemoryDisk, ValidatorKey};
use cassowary_types::p2p::{NetworkCommand, Topic};
use cassowary_types::{Decode, Encode, SignedBeaconBlock, Slot, Timestamp, ValidatorIndex};

use crate::chain::ImportOutcome;
use crate::duties::{FenceEvidence, SigningPermit};
use crate::node::compute_subnet_mask;
use crate::readiness::get_source_epoch;
use crate::votes::tests::open_chain;
use crate::{Chain, Duties, GossipOutcome, Pools};

/// The time step, and the delay of every link.
const STEP: Duration = Duration::from_millis(250);

#[derive(Clone, Debug)]
pub struct Message {
    pub sender: usize,
    pub time: Timestamp,
    pub topic: Topic,
    pub body: Bytes,
}

pub struct Node {
    pub chain: Chain,
    pub pools: Pools,
    pub duties: Duties,
    pub keys_disk: MemoryDisk,
    /// Messages with their delivery times. Those with a missing dependency stay.
    inbox: Vec<(Timestamp, Topic, Bytes)>,
    next_deadline: Timestamp,
}

impl Node {
    pub fn new(builder: &ChainBuilder, validators: Range<usize>, start_time: Timestamp) -> Self {
        let create_key = |index: usize| ValidatorKey {
            index: index as ValidatorIndex,
            secret_key: builder.get_secret_keys()[index].clone(),
        };
        let (chain, mut pools, keys_disk) =
            (open_chain(builder), Pools::new(), MemoryDisk::default());
        let keys = validators.map(create_key).collect();
        let keys = KeyStore::create(&keys_disk, builder.get_config(), keys, 0).unwrap();
        let mut duties = Duties::new(&chain, &mut pools, keys.validators, start_time).unwrap();
        duties.enable(Default::default(), &chain).unwrap();
        let next_deadline = Duration::ZERO;
        Self { chain, pools, duties, keys_disk, inbox: Vec::new(), next_deadline }
    }

    /// Keeps the chain, loses the pools, and continues with `keys_disk`. Without `has_marker`, it has rebooted.
    pub fn restart(&mut self, keys_disk: MemoryDisk, now: Timestamp, has_marker: bool) {
        let keys = self.duties.get_keys().get_keys().to_vec();
        let mut keys =
            KeyStore::open(&keys_disk, self.chain.get_config(), keys).unwrap().validators;
        if has_marker {
            keys.commit_fence(None).unwrap();
        }
        (self.pools, self.keys_disk) = (Pools::new(), keys_disk);
        self.duties = Duties::new(&self.chain, &mut self.pools, keys, now).unwrap();
        let slot = self.chain.get_config().get_slot_at(now);
        let permit =
            SigningPermit { last_lost_slot: Some(slot), answer_slot: slot, ..Default::default() };
        self.duties.enable(permit, &self.chain).unwrap();
        let chain_source_epoch = get_source_epoch(&self.chain, slot);
        self.duties.end_fences(FenceEvidence { chain_source_epoch, ..Default::default() });
    }

    /// Returns false if the message must be submitted again.
    pub fn handle_message(&mut self, topic: Topic, body: &[u8], now: Timestamp) -> bool {
        let outcome = match topic {
            Topic::Block => {
                let block = Arc::new(SignedBeaconBlock::from_ssz_bytes(body).unwrap());
                let slot = self.chain.get_config().get_slot_at(now);
                let import = self.chain.import_block(block.clone(), slot, true).unwrap();
                if import.outcome == ImportOutcome::Imported {
                    self.pools.handle_block(&mut self.chain, &block).unwrap();
                }
                if let Some(slashing) = import.equivocation {
                    self.pools.add_proposer_slashing(&self.chain, *slashing);
                }
                import.outcome
            }
            Topic::Payload => {
                self.chain.import_payload(&Decode::from_ssz_bytes(body).unwrap()).unwrap()
            }
            _ => {
                let outcome = self.pools.handle_gossip(&mut self.chain, topic, body, now).unwrap();
                assert!(!matches!(outcome, GossipOutcome::Reject(_)), "{topic:?}: {outcome:?}");
                return matches!(outcome, GossipOutcome::Accept | GossipOutcome::Ignore);
            }
        };
        assert!(!matches!(outcome, ImportOutcome::Invalid(_)), "{topic:?}: {outcome:?}");
        !matches!(outcome, ImportOutcome::Future | ImportOutcome::MissingParent(_))
    }

    /// Returns the messages to publish.
    pub fn poll_duties(&mut self, now: Timestamp) -> Vec<(Topic, Bytes)> {
        let (mut commands, mut messages) = (Vec::new(), Vec::new());
        self.chain.update_head().unwrap();
        while let Some(proposal) =
            self.duties.poll(&mut self.chain, &mut self.pools, now, &mut commands).unwrap()
        {
            let envelope = proposal.envelope.map(|it| (Topic::Payload, it.as_ssz_bytes()));
            for (topic, body) in
                [(Topic::Block, proposal.block.as_ssz_bytes())].into_iter().chain(envelope)
            {
                assert!(self.handle_message(topic, &body, now));
                messages.push((topic, body.into()));
            }
            self.chain.update_head().unwrap();
        }
        self.chain.update_head().unwrap();
        self.next_deadline = self.duties.get_next_deadline(&self.pools, now);
        assert!(self.next_deadline > now);
        messages.extend(commands.into_iter().map(|command| match command {
            NetworkCommand::Publish { topic, body } => (topic, body),
            command => panic!("unexpected command {command:?}"),
        }));
        messages
    }

    /// Polls the duties only after a message or at their deadline, as the real node does.
    pub fn run_step(&mut self, time: Timestamp) -> Vec<(Topic, Bytes)> {
        let (now, mut inbox) = (time, std::mem::take(&mut self.inbox));
        let message_count = inbox.len();
        inbox.retain(|(due, topic, body)| *due > time || !self.handle_message(*topic, body, now));
        let has_input = inbox.len() < message_count;
        self.inbox = inbox;
        if has_input || now >= self.next_deadline { self.poll_duties(now) } else { Vec::new() }
    }
}

/// Returns the extra delay of a message on its way to a node, or `None` to drop it.
type Links = Box<dyn Fn(&Message, usize) -> Option<Duration>>;

pub struct Cluster {
    pub builder: ChainBuilder,
    pub nodes: Vec<Node>,
    pub time: Timestamp,
    pub links: Links,
    pub published: Vec<Message>,
}

impl Cluster {
    /// Starts before genesis, with the validators split evenly.
    pub fn new(node_count: usize, validator_count: usize) -> Self {
        Self::with_options(node_count, GenesisOptions { validator_count, ..Default::default() })
    }

    pub fn with_options(node_count: usize, options: GenesisOptions) -> Self {
        let validator_count = options.validator_count;
        let builder = ChainBuilder::with_options(&GenesisOptions { genesis_time: 100, ..options });
        let time = Duration::from_secs(99);
        let get_first_index = |index: usize| index * validator_count / node_count;
        let nodes = (0..node_count)
            .map(|index| {
                Node::new(&builder, get_first_index(index)..get_first_index(index + 1), time)
            })
            .collect();
        let links = Box::new(|_: &Message, _| Some(Duration::ZERO));
        Self { builder, nodes, time, links, published: Vec::new() }
    }

    /// Runs every step before the start of `slot`.
    pub fn run_until(&mut self, slot: Slot) {
        while self.time < self.builder.get_config().get_slot_start(slot) {
            self.run_step();
        }
    }

    pub fn run_step(&mut self) {
        for sender in 0..self.nodes.len() {
            for (topic, body) in self.nodes[sender].run_step(self.time) {
                self.publish(Message { sender, time: self.time, topic, body });
            }
        }
        self.time += STEP;
    }

    pub fn publish(&mut self, message: Message) {
        for (index, node) in self.nodes.iter_mut().enumerate() {
            let is_subscribed = match message.topic {
                Topic::SubnetVote(subnet) => {
                    let validators = node.pools.get_local_validators();
                    compute_subnet_mask(&mut node.chain, validators) >> subnet & 1 == 1
                }
                _ => true,
            };
            if let Some(delay) = (self.links)(&message, index)
                && is_subscribed
                && index != message.sender
            {
                node.inbox.push((self.time + STEP + delay, message.topic, message.body.clone()));
            }
        }
        self.published.push(message);
    }

    /// Yields the sender and the contents of each published message whose topic `is_match` accepts.
    pub fn iter_published<T: Decode>(
        &self,
        is_match: impl Fn(Topic) -> bool,
    ) -> impl Iterator<Item = (usize, T)> {
        let messages = self.published.iter().filter(move |message| is_match(message.topic));
        messages.map(|message| (message.sender, T::from_ssz_bytes(&message.body).unwrap()))
    }

    pub fn get_blocks(&self) -> Vec<SignedBeaconBlock> {
        self.iter_published(|topic| topic == Topic::Block).map(|(_, block)| block).collect()
    }

    pub fn assert_views_are_equal(&mut self) {
        let views: Vec<_> = (self.nodes.iter_mut())
            .map(|node| {
                let snapshot = node.chain.get_snapshot();
                (snapshot.head, snapshot.view_digest, node.pools.get_digests(&node.chain))
            })
            .collect();
        views.iter().for_each(|view| assert_eq!(*view, views[0]));
    }

    pub fn assert_nothing_is_slashable(&self) {
        let is_slashing =
            |topic| matches!(topic, Topic::ProposerSlashing | Topic::AttesterSlashing);
        assert!(!self.published.iter().any(|message| is_slashing(message.topic)));
    }
}
