//! A slot's messages, and the part of a node that publishes and accepts them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use cassowary_network::{ChannelId, NetworkCore};
use cassowary_node::builder::RevealMode;
use cassowary_shards::{compute_shard_root, encrypt_envelope};
use cassowary_types::constants::PTC_SIZE;
use cassowary_types::p2p::{MessageId, NetworkCommand, NetworkEvent, Topic, Verdict};
use cassowary_types::*;
use rand::{Rng, RngExt};

use crate::simulator::SLOT_DURATION;
use crate::simulator::network::Random;
use crate::simulator::scenario::HostIndex;

pub const TOPICS: [Topic; 6] =
    [Topic::Bid, Topic::Block, Topic::Payload, Topic::PtcVote, Topic::SyncVote, Topic::Aggregate];
/// A usual block's size on the wire, and the nearly uniform bit lists that compression removes from any.
pub const BLOCK_BYTES: usize = 1280;
const BIT_LIST_BYTES: usize = 1280;
pub const REVEAL_OFFSET: Duration = Duration::from_secs(SLOT_DURATION.as_secs() / 4);
const BID_OFFSET: Duration = Duration::from_secs(SLOT_DURATION.as_secs() * 2 / 3);
/// An aggregate's signature and bits, and the vote data that all aggregates of a slot share.
const AGGREGATE_BYTES: [usize; 2] = [122, 128];
/// The time to verify BLS signatures together, as the `signature_cost` example measures it.
const BLS_BATCH_DURATION: Duration = Duration::from_micros(1200);
const BLS_SIGNATURE_DURATION: Duration = Duration::from_micros(170);
/// From a block's verdict to the head, with a million validators.
const BLOCK_IMPORT_DURATION: Duration = Duration::from_micros(4500);
/// From the last part of a payload until it is stored: its signature and fsync, and for each KiB its decryption,
/// decompression and hash.
const PAYLOAD_IMPORT_DURATION: Duration = Duration::from_micros(2000);
const PAYLOAD_KIB_DURATION: Duration = Duration::from_micros(5);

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
    payload_bytes: usize,
    /// When each aggregate is published.
    aggregate_times: BTreeMap<Bytes, Timestamp>,
    slot: Slot,
    /// The block's size on the wire.
    pub block_bytes: usize,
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

fn draw_signature(random: &mut Random) -> Signature {
    Signature(random.random::<[u8; 96]>().into())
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
        [block_bytes, payload_bytes]: [usize; 2],
        mode: RevealMode,
        voters: &Voters,
        random: &mut Random,
    ) -> Result<Self> {
        let slot = start_time.as_secs() / SLOT_DURATION.as_secs();
        let mut block = draw_bytes(block_bytes, random);
        block.resize(block_bytes + BIT_LIST_BYTES, 0);
        let (block, beacon_block_root) = (Bytes::from(block), Root::new(random.random()));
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
        let (vote_data, mut aggregate_times) =
            (draw_bytes(AGGREGATE_BYTES[1], random), BTreeMap::new());
        for (rank, (&host, seats)) in voters.0.iter().enumerate() {
            let vote = PayloadAttestation {
                aggregation_bits: seats.clone(),
                data: PayloadAttestationData { beacon_block_root, slot, payload_present: true },
                signature: draw_signature(random),
            };
            add_publication(host, Trigger::Payload, Topic::PtcVote, vote.as_ssz_bytes().into());
            let (aggregation_bits, signature) = (seats.clone(), draw_signature(random));
            let vote = SyncVote { slot, beacon_block_root, aggregation_bits, signature };
            add_publication(host, Trigger::Block, Topic::SyncVote, vote.as_ssz_bytes().into());
            if rank % 2 == 0 {
                let time = start_time + SLOT_DURATION * (4 + rank as u32 % 3) / 12;
                let body: Bytes =
                    [draw_bytes(AGGREGATE_BYTES[0], random), vote_data.clone()].concat().into();
                aggregate_times.insert(body.clone(), time);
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
            payload_bytes,
            aggregate_times,
            slot,
            block_bytes,
            block,
            payload_parts,
            publications,
        })
    }
}

/// One node's state in one slot.
#[derive(Default)]
pub struct Application {
    pub block_time: Option<Timestamp>,
    pub payload_time: Option<Timestamp>,
    /// When the node had the block, the payload and the votes of most PTC seats.
    pub full_head_time: Option<Timestamp>,
    plan: Arc<SlotPlan>,
    publications: Vec<Publication>,
    missing_parts: Vec<Publication>,
    pub ptc_seats: SeatBits,
    pub sync_seats: SeatBits,
    /// What the received PTC votes and sync votes would take to verify under BLS.
    pub seat_vote_duration: Duration,
    pub seat_vote_count: u64,
    /// From the publication of each of the slot's aggregates to its verdict.
    pub aggregate_delays: Vec<Duration>,
    /// Multiplies the durations of verification and import. With 0, they take no time.
    cpu_factor: u32,
    /// The time for which new work waits for a core of its machine, and the CPU time that the machine has not been charged.
    pub cpu_delay: Duration,
    pub cpu_time: Duration,
    /// The end of the running import. No batch starts before it.
    busy_until: Timestamp,
    /// The messages that are being verified, until `verified_at`.
    batch: Vec<(MessageId, Topic, Bytes)>,
    verified_at: Timestamp,
}

impl Application {
    pub fn start_slot(&mut self, host: HostIndex, plan: &Arc<SlotPlan>, cpu_factor: u32) {
        *self = Self {
            cpu_factor,
            batch: std::mem::take(&mut self.batch),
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
        times.chain(self.batch.first().map(|_| self.verified_at)).min().unwrap_or(Timestamp::MAX)
    }

    /// Handles the events of `core` and publishes what is due. Returns whether it sent a command.
    pub fn run_step(&mut self, core: &mut NetworkCore, now: Timestamp) -> Result<bool> {
        let mut has_sent = false;
        while core.poll_event(ChannelId::History).is_some() {}
        if self.batch.is_empty() {
            self.start_batch(core, now);
        }
        let verified_count = if now >= self.verified_at { self.batch.len() } else { 0 };
        for (id, topic, body) in Vec::from_iter(self.batch.drain(..verified_count)) {
            let verdict = self.import_message(topic, &body, now)?;
            core.handle_command(
                ChannelId::Live,
                NetworkCommand::ReportVerdict { id, verdict },
                now,
            );
            has_sent = true;
        }
        while let Some(index) = self
            .publications
            .iter()
            .position(|(trigger, ..)| self.get_trigger_time(*trigger) <= now)
        {
            let (_, topic, body) = self.publications.remove(index);
            self.import_message(topic, &body, now)?;
            core.handle_command(ChannelId::Live, NetworkCommand::Publish { topic, body }, now);
            has_sent = true;
        }
        Ok(has_sent)
    }

    fn start_batch(&mut self, core: &mut NetworkCore, now: Timestamp) {
        while let Some(event) = core.poll_event(ChannelId::Live) {
            if let NetworkEvent::Gossip { id, topic, body, .. } = event {
                self.batch.push((id, topic, body));
            }
        }
        let compute_duration = |count: usize| {
            BLS_BATCH_DURATION * u32::from(count > 0) + BLS_SIGNATURE_DURATION * count as u32
        };
        let count_messages =
            |topics: &[Topic]| self.batch.iter().filter(|it| topics.contains(&it.1)).count();
        let vote_count = count_messages(&[Topic::PtcVote, Topic::SyncVote]);
        // The seal's signature covers these.
        let unsigned_count = count_messages(&[Topic::SealKey, Topic::SealedPayload]);
        self.seat_vote_count += vote_count as u64;
        self.seat_vote_duration += compute_duration(vote_count);
        let duration = compute_duration(self.batch.len() - unsigned_count);
        self.verified_at = self.charge_work(duration, now);
    }

    /// Returns when work that takes `duration` on an idle core ends.
    fn charge_work(&mut self, duration: Duration, now: Timestamp) -> Timestamp {
        let duration = duration * self.cpu_factor;
        self.cpu_time += duration;
        (now + self.cpu_delay * u32::from(!duration.is_zero())).max(self.busy_until) + duration
    }

    /// Returns when an import that takes `duration` ends.
    fn start_import(&mut self, duration: Duration, now: Timestamp) -> Timestamp {
        self.busy_until = self.charge_work(duration, now);
        self.busy_until
    }

    fn import_message(&mut self, topic: Topic, body: &Bytes, now: Timestamp) -> Result<Verdict> {
        let describe = |error| anyhow!("received an undecodable {topic:?}: {error:?}");
        let vote = match topic {
            Topic::PtcVote => {
                let vote = PayloadAttestation::from_ssz_bytes(body).map_err(describe)?;
                ensure!(vote.data.payload_present, "received a PTC vote that nobody has published");
                Some((vote.data.slot, vote.aggregation_bits, &mut self.ptc_seats))
            }
            Topic::SyncVote => {
                let vote = SyncVote::from_ssz_bytes(body).map_err(describe)?;
                Some((vote.slot, vote.aggregation_bits, &mut self.sync_seats))
            }
            _ => None,
        };
        if let Some((slot, seats, known_seats)) = vote {
            if slot != self.plan.slot || seats.is_subset(known_seats) {
                return Ok(Verdict::Ignore);
            }
            *known_seats = known_seats.union(&seats);
        }
        if topic == Topic::Block && *body == self.plan.block && self.block_time.is_none() {
            self.block_time = Some(self.start_import(BLOCK_IMPORT_DURATION, now));
        } else if topic == Topic::Aggregate {
            self.aggregate_delays.extend(self.plan.aggregate_times.get(body).map(|it| now - *it));
        }
        let part_count = self.missing_parts.len();
        self.missing_parts.retain(|part| (part.1, &part.2) != (topic, body));
        if part_count > 0 && self.missing_parts.is_empty() {
            let kib_count = (self.plan.payload_bytes / 1024) as u32;
            let duration = PAYLOAD_IMPORT_DURATION + PAYLOAD_KIB_DURATION * kib_count;
            self.payload_time = Some(self.start_import(duration, now));
        }
        if self.full_head_time.is_none()
            && self.block_time.and(self.payload_time).is_some()
            && self.ptc_seats.num_set_bits() > PTC_SIZE / 2
        {
            self.full_head_time = Some(now.max(self.busy_until));
        }
        Ok(Verdict::Accept)
    }
}
