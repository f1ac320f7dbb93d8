//! A slot's messages, and the part of a node that publishes and accepts them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use cassowary_network::{LaneId, NetworkCore};
use cassowary_node::builder::RevealMode;
use cassowary_shards::{compute_shard_root, encrypt_envelope};
use cassowary_types::constants::PTC_SIZE;
use cassowary_types::p2p::{NetworkCommand, NetworkEvent, Topic, Verdict};
use cassowary_types::*;
use rand::{Rng, RngExt};

use crate::simulator::SLOT_DURATION;
use crate::simulator::network::Random;
use crate::simulator::scenario::HostIndex;

pub const TOPICS: [Topic; 6] =
    [Topic::Bid, Topic::Block, Topic::Payload, Topic::PtcVote, Topic::SyncVote, Topic::Aggregate];
pub const BLOCK_BYTES: usize = 4096;
pub const REVEAL_OFFSET: Duration = Duration::from_secs(SLOT_DURATION.as_secs() / 4);
const BID_OFFSET: Duration = Duration::from_secs(SLOT_DURATION.as_secs() * 2 / 3);
const SYNC_VOTE_BYTES: usize = 200;
const AGGREGATE_BYTES: usize = 250;

/// By host: its PTC seats. Each of these hosts also sends a sync vote, and every second one an
/// aggregate.
pub struct Voters(pub BTreeMap<HostIndex, SeatBits>);

impl Voters {
    /// Half of `hosts` have no stake, and the stake of the others falls with their rank.
    pub fn draw(hosts: &[HostIndex], random: &mut Random) -> Self {
        let mut seats: BTreeMap<_, SeatBits> = BTreeMap::new();
        for seat in 0..PTC_SIZE {
            let rank = random.random::<f64>().powf(2.5) * (hosts.len() / 2) as f64;
            _ = seats.entry(hosts[rank as usize]).or_default().set(seat, true);
        }
        Self(seats)
    }
}

/// What makes a host publish a message.
#[derive(Clone, Copy)]
enum Trigger {
    Time(Timestamp),
    Block,
    Payload,
}

type Publication = (Trigger, Topic, Bytes);

#[derive(Default)]
pub struct SlotPlan {
    pub start_time: Timestamp,
    pub proposer: HostIndex,
    pub builder: HostIndex,
    /// The length of the messages that reveal the payload.
    pub reveal_bytes: usize,
    slot: Slot,
    block: Bytes,
    /// The messages that a node needs to store the payload.
    payload_parts: Vec<Publication>,
    publications: BTreeMap<HostIndex, Vec<Publication>>,
}

fn draw_bytes(length: usize, random: &mut Random) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill_bytes(&mut bytes);
    bytes
}

/// Returns what the builder's node publishes.
fn plan_reveal(
    envelope: &SignedExecutionPayloadEnvelope,
    mode: RevealMode,
    reveal: Trigger,
) -> Result<Vec<Publication>> {
    let Some(parity_stripe_count) = mode.get_parity_stripe_count() else {
        return Ok(vec![(reveal, Topic::Payload, envelope.encode().into())]);
    };
    let key = envelope.message.beacon_block_root;
    let ciphertext = encrypt_envelope(&envelope.encode(), key)?;
    let message = PayloadSeal {
        builder_index: envelope.message.builder_index,
        ciphertext_bytes: ciphertext.len() as u64,
        parity_stripe_count,
        shard_root: compute_shard_root(&ciphertext, parity_stripe_count).unwrap_or_default(),
        ..Default::default()
    };
    let seal = SignedPayloadSeal { message, signature: Default::default() };
    let trigger = if mode == RevealMode::Sealed { Trigger::Block } else { reveal };
    Ok(vec![
        (trigger, Topic::SealedPayload, [seal.as_ssz_bytes(), ciphertext].concat().into()),
        (reveal, Topic::SealKey, SealKey { seal, key }.as_ssz_bytes().into()),
    ])
}

impl SlotPlan {
    pub fn new(
        start_time: Timestamp,
        [proposer, builder, next_builder]: [HostIndex; 3],
        payload_bytes: usize,
        mode: RevealMode,
        voters: &Voters,
        random: &mut Random,
    ) -> Result<Self> {
        let slot = start_time.as_secs() / SLOT_DURATION.as_secs();
        let (block, beacon_block_root) =
            (Bytes::from(draw_bytes(BLOCK_BYTES, random)), Root::new(random.random()));
        let transactions = VariableList::new(draw_bytes(payload_bytes, random))
            .map_err(|_| anyhow!("a payload of {payload_bytes} bytes exceeds the limit"))?;
        let payload = ExecutionPayload { parent_hash: Root::ZERO, slot, transactions };
        let builder_index = builder as u64;
        let message = ExecutionPayloadEnvelope { payload, builder_index, beacon_block_root };
        let envelope = SignedExecutionPayloadEnvelope { message, signature: Default::default() };
        let reveal = Trigger::Time(start_time + REVEAL_OFFSET);
        let payload_parts = plan_reveal(&envelope, mode, reveal)?;

        let mut publications = BTreeMap::from([(builder, payload_parts.clone())]);
        let mut add_publication = |host, trigger, topic, body: Bytes| {
            publications.entry(host).or_default().push((trigger, topic, body));
        };
        add_publication(proposer, Trigger::Time(start_time), Topic::Block, block.clone());
        let message = ExecutionPayloadBid {
            slot: slot + 1,
            builder_index: next_builder as u64,
            ..Default::default()
        };
        let bid =
            SignedExecutionPayloadBid { message, signature: Default::default() }.as_ssz_bytes();
        add_publication(
            next_builder,
            Trigger::Time(start_time + BID_OFFSET),
            Topic::Bid,
            bid.into(),
        );
        for (rank, (&host, seats)) in voters.0.iter().enumerate() {
            let vote = PayloadAttestation {
                aggregation_bits: seats.clone(),
                data: PayloadAttestationData { beacon_block_root, slot, payload_present: true },
                signature: Default::default(),
            };
            add_publication(host, Trigger::Payload, Topic::PtcVote, vote.as_ssz_bytes().into());
            let body = draw_bytes(SYNC_VOTE_BYTES, random).into();
            add_publication(host, Trigger::Block, Topic::SyncVote, body);
            if rank % 2 == 0 {
                let time = start_time + SLOT_DURATION * (4 + rank as u32 % 3) / 12;
                let body = draw_bytes(AGGREGATE_BYTES, random).into();
                add_publication(host, Trigger::Time(time), Topic::Aggregate, body);
            }
        }
        let reveal_bytes = payload_parts
            .iter()
            .filter(|part| matches!(part.0, Trigger::Time(_)))
            .map(|(.., body)| body.len())
            .sum();
        Ok(Self {
            start_time,
            proposer,
            builder,
            reveal_bytes,
            slot,
            block,
            payload_parts,
            publications,
        })
    }
}

/// One node's state in one slot. It takes no time to verify or store a message.
#[derive(Default)]
pub struct Application {
    pub block_time: Option<Timestamp>,
    pub payload_time: Option<Timestamp>,
    /// When the node had the block, the payload and the votes of most PTC seats.
    pub full_head_time: Option<Timestamp>,
    plan: Arc<SlotPlan>,
    publications: Vec<Publication>,
    missing_parts: Vec<Publication>,
    seats: SeatBits,
}

impl Application {
    pub fn new(host: HostIndex, plan: &Arc<SlotPlan>) -> Self {
        Self {
            plan: plan.clone(),
            publications: plan.publications.get(&host).cloned().unwrap_or_default(),
            missing_parts: plan.payload_parts.clone(),
            ..Self::default()
        }
    }

    fn get_trigger_time(&self, trigger: Trigger) -> Timestamp {
        match trigger {
            Trigger::Time(time) => time,
            Trigger::Block => self.block_time.unwrap_or(Timestamp::MAX),
            Trigger::Payload => self.payload_time.unwrap_or(Timestamp::MAX),
        }
    }

    pub fn get_deadline(&self) -> Timestamp {
        let times = self.publications.iter().map(|(trigger, ..)| self.get_trigger_time(*trigger));
        times.min().unwrap_or(Timestamp::MAX)
    }

    /// Handles the events of `core` and publishes what is due. Returns whether it sent a command.
    pub fn run_step(&mut self, core: &mut NetworkCore, now: Timestamp) -> Result<bool> {
        let mut has_sent = false;
        while core.poll_event(LaneId::History).is_some() {}
        while let Some(event) = core.poll_event(LaneId::Live) {
            let NetworkEvent::Gossip { id, topic, body, .. } = event else { continue };
            let verdict = self.import_message(topic, &body, now)?;
            core.handle_command(LaneId::Live, NetworkCommand::ReportVerdict { id, verdict }, now);
            has_sent = true;
        }
        while let Some(index) = self
            .publications
            .iter()
            .position(|(trigger, ..)| self.get_trigger_time(*trigger) <= now)
        {
            let (_, topic, body) = self.publications.remove(index);
            self.import_message(topic, &body, now)?;
            core.handle_command(LaneId::Live, NetworkCommand::Publish { topic, body }, now);
            has_sent = true;
        }
        Ok(has_sent)
    }

    fn import_message(&mut self, topic: Topic, body: &Bytes, now: Timestamp) -> Result<Verdict> {
        if topic == Topic::PtcVote {
            let vote = PayloadAttestation::from_ssz_bytes(body)
                .map_err(|error| anyhow!("received an undecodable PTC vote: {error:?}"))?;
            ensure!(vote.data.payload_present, "received a PTC vote that nobody has published");
            if vote.data.slot != self.plan.slot || vote.aggregation_bits.is_subset(&self.seats) {
                return Ok(Verdict::Ignore);
            }
            self.seats = self.seats.union(&vote.aggregation_bits);
        }
        if topic == Topic::Block && *body == self.plan.block {
            self.block_time.get_or_insert(now);
        }
        let part_count = self.missing_parts.len();
        self.missing_parts.retain(|part| (part.1, &part.2) != (topic, body));
        if part_count > 0 && self.missing_parts.is_empty() {
            self.payload_time = Some(now);
        }
        if self.full_head_time.is_none()
            && self.block_time.and(self.payload_time).is_some()
            && self.seats.num_set_bits() > PTC_SIZE / 2
        {
            self.full_head_time = Some(now);
        }
        Ok(Verdict::Accept)
    }
}
