//! Sits between a node and its network: it delays, reorders and records the votes that the node
//! publishes, and drops payloads that it would receive.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_network::{Channel, forward_in_batches};
use cassowary_types::p2p::{NetworkCommand, NetworkEvent, Topic, Verdict};
use cassowary_types::{Attestation, Decode, Timestamp, TreeHash, read_system_time};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tokio::sync::mpsc;

use super::environment::FaultWindow;
use super::hops::HopTracer;
use super::observations::ObservationLog;
use super::scenario::VoteLoad;
use crate::checker::record::{Observation, VoteSample, shorten_root};

const CHANNEL_CAPACITY: usize = 1024;
/// Beyond it, votes are published at once.
const MAX_DELAYED_VOTE_COUNT: usize = 65_536;
const MAX_RECEIVED_VOTE_COUNT: usize = 4096;

pub(super) struct FaultyChannel {
    pub load: VoteLoad,
    pub slot_duration: Duration,
    pub seed: u64,
    /// A vote that is published within one of these is sent twice at its end.
    pub vote_holds: Vec<FaultWindow>,
    pub payload_drops: Vec<FaultWindow>,
    /// Without it, events take no detour through the channel's task.
    pub filters_events: bool,
    pub records_votes: bool,
    pub hops: Option<Mutex<HopTracer>>,
    pub log: Arc<ObservationLog>,
    /// The newest subnet votes of other nodes. A node publishes them again if they arrived early.
    pub received_votes: Mutex<VecDeque<Bytes>>,
}

impl FaultyChannel {
    /// The channel runs on the network's thread. A thread of its own would add wake-ups that a real
    /// node does not have.
    pub fn into_wrapper(self) -> Box<dyn FnOnce(Channel) -> Channel> {
        Box::new(move |Channel { commands: network, mut events }| {
            let channel = Arc::new(self);
            if channel.filters_events {
                let (sender, receiver) = mpsc::channel(CHANNEL_CAPACITY);
                let source = std::mem::replace(&mut events, receiver);
                let forward = channel.clone().forward_events(source, sender, network.clone());
                tokio::spawn(forward_in_batches(forward));
            }
            let (commands, receiver) = mpsc::channel(CHANNEL_CAPACITY);
            tokio::spawn(forward_in_batches(channel.forward_commands(receiver, network)));
            Channel { commands, events }
        })
    }

    /// Returns the times at which a vote is sent, or none if it is sent at once.
    fn draw_send_times(&self, random: &mut Xoshiro256PlusPlus) -> Vec<Timestamp> {
        let now = read_system_time();
        if let Some(hold) = self.vote_holds.iter().find(|hold| hold.apply(now)) {
            return vec![hold.times.end; 2];
        }
        let [first, last] = self.load.delay_twelfths;
        let delay = self.slot_duration.mul_f64(random.random_range(first..=last) / 12.0);
        Vec::from_iter(random.random_bool(self.load.late_share).then_some(now + delay))
    }

    async fn forward_events(
        self: Arc<Self>,
        mut events: mpsc::Receiver<NetworkEvent>,
        node: mpsc::Sender<NetworkEvent>,
        network: mpsc::Sender<NetworkCommand>,
    ) -> Option<()> {
        loop {
            let event = events.recv().await?;
            self.hops.iter().for_each(|hops| hops.lock().observe_event(&event));
            match &event {
                NetworkEvent::Gossip { topic: Topic::SubnetVote(_), body, .. } => {
                    let mut votes = self.received_votes.lock();
                    votes.push_front(body.clone());
                    votes.truncate(MAX_RECEIVED_VOTE_COUNT);
                }
                &NetworkEvent::Gossip {
                    topic: Topic::Payload | Topic::SealedPayload, id, ..
                } if self.payload_drops.iter().any(|window| window.apply(read_system_time())) => {
                    network
                        .send(NetworkCommand::ReportVerdict { id, verdict: Verdict::Ignore })
                        .await
                        .ok()?;
                    continue;
                }
                _ => {}
            }
            node.send(event).await.ok()?;
        }
    }

    async fn forward_commands(
        self: Arc<Self>,
        mut commands: mpsc::Receiver<NetworkCommand>,
        network: mpsc::Sender<NetworkCommand>,
    ) -> Option<()> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        // The random second key shuffles the votes that are due together.
        let mut delayed: BTreeMap<(Timestamp, u64), NetworkCommand> = BTreeMap::new();
        let mut last_vote = None;
        loop {
            let due_time = delayed.first_key_value().map(|((time, _), _)| *time);
            let delay = due_time.unwrap_or_default().saturating_sub(read_system_time());
            let command = tokio::select! {
                command = commands.recv() => command?,
                () = tokio::time::sleep(delay), if due_time.is_some() => {
                    let now = read_system_time();
                    while let Some(entry) = delayed.first_entry().filter(|entry| entry.key().0 <= now) {
                        network.send(entry.remove()).await.ok()?;
                    }
                    continue;
                }
            };
            let hop = self.hops.as_ref().and_then(|hops| hops.lock().observe_command(&command));
            let mut send_times = Vec::new();
            if let NetworkCommand::Publish { topic, body } = &command {
                if self.records_votes
                    && matches!(topic, Topic::SubnetVote(_))
                    && let Ok(Attestation { data, .. }) = Attestation::from_ssz_bytes(body)
                    && !self.received_votes.lock().contains(body)
                    && last_vote.replace(data) != Some(data)
                {
                    self.log.append(Observation::Vote(VoteSample {
                        slot: data.slot,
                        source_epoch: data.source.epoch,
                        target_epoch: data.target.epoch,
                        data_tag: shorten_root(data.tree_hash_root()),
                    }));
                }
                if matches!(topic, Topic::SubnetVote(_) | Topic::Aggregate | Topic::PtcVote)
                    && delayed.len() < MAX_DELAYED_VOTE_COUNT
                {
                    send_times = self.draw_send_times(&mut random);
                }
            }
            delayed
                .extend(send_times.iter().map(|time| ((*time, random.random()), command.clone())));
            if send_times.is_empty() {
                network.send(command).await.ok()?;
            }
            hop.into_iter().for_each(|(time, hop)| self.log.append_at(time, Observation::Hop(hop)));
        }
    }
}
