//! Presence: signatures that say which head validators hold, for nodes that wait while too few
//! validators vote. See `journal/recovery.md`.
//!
//! A round lasts one slot and travels on the topics of votes. Each node publishes one signature of
//! its summed keys per subnet. At a pseudo-random turn it merges the equal ones that it has
//! received, and publishes the result to everyone unless an earlier aggregate covers it. A result that
//! adds few signers is published by chance, so a round's cost does not follow the number of nodes.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use cassowary_types::constants::MaxCommitteeSize;
use cassowary_types::p2p::Topic;
use cassowary_types::{
    BitList, Checkpoint, Decode, Domain, Encode, NetworkConfig, PositionSet, Root, Signature,
    SignatureScheme, Slot, Timestamp, ValidatorIndex, get_root_prefix, get_subnet_count,
    hash::hash_parts,
};

use super::aggregate::{Aggregate, merge_aggregates};
use super::batch::VoteVerifier;
use super::limits::{
    DENSE_PRESENCE_DIVISOR, MAX_PRESENCE_ROUND_MESSAGE_COUNT, MAX_SPARSE_PRESENCE_MESSAGES,
    PRESENCE_ROUND_MESSAGE_COUNT,
};
use super::nomination::{Nomination, Nominations, has_challenges};
use super::outcome::{Validation, check_limit, ignore_unless, reject_unless};
use crate::chain::{Chain, LookupError, Subnets};

/// Precedes a `PresenceMessage`. A vote starts with its first position, which is never this large.
pub(super) const PRESENCE_PREFIX: [u8; 8] = [0xff; 8];
/// Set in the head slot of a signer that counts in no quorum. Release 0.5.3 reads and writes the same bit.
const SUSPECT_BIT: Slot = 1 << 63;
/// Half of `MaxCommitteeSize`.
pub(crate) const MAX_SIGNER_DISTANCE: usize = 1 << 14;
/// The turns start this long after the node's signature, and are spread over as long again.
const TURN_DELAY_TWELFTHS: u32 = 3;

fn get_head_subnets(chain: &mut Chain) -> Result<Subnets, LookupError> {
    let state = chain.get_head_state();
    let shuffling = state.get_shuffling(state.get_epoch())?;
    Ok(chain.get_subnets(&shuffling))
}

/// Selects an aggregate with a probability in proportion to its `new_count` signers. Waiting nodes add up the
/// signers of all rounds, and each round draws anew.
fn is_sampled(signature: &Signature, new_count: usize, certain_count: usize) -> bool {
    let draw = get_root_prefix(hash_parts(&[b"sample", &signature.0.0]));
    draw % (certain_count.max(1) as u64) < new_count as u64
}

/// Returns whether `bytes` is a `PresenceMessage`, and not the usual message of `topic`.
pub fn is_presence(topic: Topic, bytes: &[u8]) -> bool {
    matches!(topic, Topic::Aggregate | Topic::SubnetVote(_)) && bytes.starts_with(&PRESENCE_PREFIX)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct PresenceData {
    pub slot: Slot,
    /// With `SUSPECT_BIT`.
    pub head_slot: Slot,
    pub head_root: Root,
    /// The signer's finalized checkpoint, or its finality floor if that is later.
    pub finalized: Checkpoint,
    /// The nominated digest, or zero without one. Release 0.5.3 lacks it, so it travels beside the other fields.
    #[ssz(skip_serializing, skip_deserializing)]
    pub challenge_root: Root,
}

impl PresenceData {
    pub fn mark_suspect(&mut self) {
        self.head_slot |= SUSPECT_BIT;
    }

    pub fn is_suspect(&self) -> bool {
        self.head_slot & SUSPECT_BIT != 0
    }

    pub fn get_head_slot(&self) -> Slot {
        self.head_slot & !SUSPECT_BIT
    }

    pub fn compute_signing_root(&self, config: &NetworkConfig) -> Root {
        let suffix =
            if self.challenge_root.is_zero() { &[] } else { self.challenge_root.as_slice() };
        let root = hash_parts(&[&self.as_ssz_bytes(), suffix]);
        config.get_signing_root(Domain::Presence, root)
    }
}

/// Signatures of validators of one subnet. Bit `i` stands for validator `first_validator + i`.
#[derive(Clone, Debug, PartialEq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct SignedPresence {
    pub data: PresenceData,
    pub first_validator: ValidatorIndex,
    pub signer_bits: BitList<MaxCommitteeSize>,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, ssz_derive::Encode, ssz_derive::Decode)]
#[ssz(enum_behaviour = "union")]
pub enum PresenceMessage {
    /// Asks every node for its presence in a slot.
    Request(Slot),
    Signed(SignedPresence),
    /// With its `challenge_root`. This variant and the next exist from chain version 2 on.
    Challenged((Root, SignedPresence)),
    Nomination(Nomination),
}

impl PresenceMessage {
    /// Returns `None` if there is no signer.
    pub fn new_signed(
        data: PresenceData,
        signers: &PositionSet,
        signature: Signature,
    ) -> Option<Self> {
        let (first_validator, signer_bits) = signers.to_bit_list()?;
        let first_validator = first_validator as ValidatorIndex;
        let presence = SignedPresence { data, first_validator, signer_bits, signature };
        Some(match data.challenge_root {
            Root::ZERO => Self::Signed(presence),
            root => Self::Challenged((root, presence)),
        })
    }

    pub fn to_gossip_bytes(&self) -> Vec<u8> {
        [&PRESENCE_PREFIX, &self.as_ssz_bytes()[..]].concat()
    }
}

/// What one topic has carried for one subnet and slot.
#[derive(Debug, Default)]
struct TopicRecord {
    signers: PositionSet,
    message_count: usize,
}

#[derive(Debug, Default)]
struct SubnetRound {
    subnet_topic: TopicRecord,
    aggregate_topic: TopicRecord,
    /// The messages of the subnet's topic, until this node merges them or the end of the next slot.
    parts: Vec<(PresenceData, Aggregate)>,
}

/// When this node aggregates the presence that equals its own.
#[derive(Debug)]
struct Turn {
    time: Timestamp,
    subnet: u8,
    /// Of the node's own signature.
    first_signer: usize,
    data: PresenceData,
    /// The new signers from which an aggregate is always published.
    certain_count: usize,
}

#[derive(Debug, Default)]
pub struct PresencePool {
    clock_slot: Slot,
    /// The slots whose messages are accepted, or `None` while votes make presence unnecessary.
    open_slots: Option<RangeInclusive<Slot>>,
    /// The slot of the newest request, and the clock's slot at its arrival.
    request: Option<(Slot, Slot)>,
    signed_slot: Option<Slot>,
    rounds: BTreeMap<(Slot, u8), SubnetRound>,
    turns: Vec<Turn>,
    /// `Turn::certain_count` of this slot and the last, by slot and first signer.
    certain_counts: BTreeMap<(Slot, usize), usize>,
    /// The presence since the last `take_verified`.
    verified: Vec<(PresenceData, PositionSet)>,
    pub nominations: Nominations,
    /// What this node's validators nominate, and put in their blocks as graffiti. It is zero while no node waits.
    pub own_digest: Root,
}

impl PresencePool {
    /// Accepts the messages from `first_slot` to the slot after `clock_slot`, or none.
    pub fn set_window(&mut self, first_slot: Option<Slot>, clock_slot: Slot) {
        self.open_slots = first_slot.map(|first_slot| first_slot..=clock_slot + 1);
        if std::mem::replace(&mut self.clock_slot, clock_slot) == clock_slot {
            return;
        }
        self.request.take_if(|(_, arrival_slot)| *arrival_slot > clock_slot);
        self.turns.retain(|turn| turn.data.slot <= clock_slot);
        self.nominations.retain_slots(|slot| self.open_slots.iter().any(|it| it.contains(&slot)));
        self.rounds.retain(|(slot, _), round| {
            if slot + 1 < clock_slot {
                round.parts = Vec::new();
            }
            self.open_slots.as_ref().is_some_and(|slots| slots.contains(slot))
        });
    }

    fn is_open(&self, slot: Slot) -> bool {
        self.open_slots.as_ref().is_some_and(|slots| slots.contains(&slot))
    }

    /// Returns whether the request for `slot` is new, and must therefore be published or forwarded.
    pub fn add_request(&mut self, slot: Slot) -> bool {
        let is_new = self.is_open(slot) && self.request.is_none_or(|(newest, _)| newest < slot);
        if is_new {
            self.request = Some((slot, self.clock_slot));
        }
        is_new
    }

    /// Returns whether presence was requested for the clock's slot.
    pub fn is_requested(&self) -> bool {
        self.request.is_some_and(|(slot, arrival)| slot.max(arrival) >= self.clock_slot)
    }

    /// Returns, once in a slot in which presence is requested, the first of `validators` in each subnet.
    pub fn take_due_subnets(
        &mut self,
        chain: &mut Chain,
        validators: &[ValidatorIndex],
    ) -> Option<Vec<ValidatorIndex>> {
        let is_due = self.is_requested()
            && !validators.is_empty()
            && self.signed_slot.replace(self.clock_slot) != Some(self.clock_slot);
        let subnets = is_due.then(|| get_head_subnets(chain).ok())??;
        let groups = validators
            .chunk_by(|left, right| subnets.get_subnet(*left) == subnets.get_subnet(*right));
        Some(groups.map(|group| group[0]).collect())
    }

    /// Validates `bytes`, for which `is_presence` holds.
    pub(super) fn insert(
        &mut self,
        chain: &mut Chain,
        verifier: &mut VoteVerifier,
        topic: Topic,
        bytes: &[u8],
    ) -> Validation {
        let presence = match PresenceMessage::from_ssz_bytes(&bytes[PRESENCE_PREFIX.len()..])? {
            PresenceMessage::Request(slot) => {
                reject_unless(topic == Topic::Aggregate, "a presence request is on a subnet")?;
                return ignore_unless(!verifier.is_collecting() && self.add_request(slot));
            }
            PresenceMessage::Signed(presence) => presence,
            // A peer of release 0.5.3 would ban this node for forwarding the other variants.
            _ if !has_challenges(chain, self.clock_slot) => return ignore_unless(false),
            PresenceMessage::Challenged((challenge_root, presence)) => {
                ignore_unless(!challenge_root.is_zero())?;
                SignedPresence {
                    data: PresenceData { challenge_root, ..presence.data },
                    ..presence
                }
            }
            PresenceMessage::Nomination(nomination) => {
                reject_unless(topic == Topic::Aggregate, "a nomination is on a subnet")?;
                ignore_unless(self.is_open(nomination.slot))?;
                return self.nominations.insert(chain, verifier, nomination);
            }
        };
        let SignedPresence { data, first_validator, signer_bits, signature } = presence;
        ignore_unless(self.is_open(data.slot))?;
        let validator_count = chain.get_registry().get_validator_keys().len();
        let signers = PositionSet::from_bytes(first_validator as usize, signer_bits.as_slice());
        let subnets = get_head_subnets(chain)?;
        let subnet = subnets.get_subnet(first_validator);
        let last_signer = signers.get_bounds().map(|(_, last)| last);
        let is_known = last_signer.is_some_and(|last| last < validator_count);
        if has_challenges(chain, data.slot) {
            // The sender's head can be of another epoch, with other subnets and more validators.
            ignore_unless(is_known)?;
        } else {
            let is_in_subnet = is_known
                && last_signer.is_some_and(|last| subnets.get_subnet(last as u32) == subnet);
            let is_on_topic = [Topic::Aggregate, Topic::SubnetVote(subnet)].contains(&topic);
            reject_unless(
                is_in_subnet && is_on_topic,
                "the presence's signers are not of its subnet",
            )?;
        }

        if let Some(round) = self.rounds.get_mut(&(data.slot, subnet)) {
            let record = round.get_record(topic);
            let new_count = signers.count_difference(&record.signers);
            ignore_unless(new_count > 0)?;
            let subnet_size = validator_count / get_subnet_count(validator_count);
            let is_dense = new_count * DENSE_PRESENCE_DIVISOR >= subnet_size;
            check_limit(
                record.message_count < MAX_SPARSE_PRESENCE_MESSAGES || is_dense,
                "presence",
            )?;
        }
        let aggregate = Aggregate { signers, signature };
        let signing_root = data.compute_signing_root(chain.get_config());
        let is_signed = verifier.check_validators_signature(chain, signing_root, &aggregate);
        reject_unless(is_signed, "the presence's signature is invalid")?;
        self.verified.push((data, aggregate.signers.clone()));
        let round = self.rounds.entry((data.slot, subnet)).or_default();
        round.add_message(topic, data, aggregate);
        Ok(())
    }

    /// Gives the node a turn for `message` if that is presence of its validators. Unless it `needs_validation`, it
    /// is added as valid. Returns the topic of the message, if it can be new.
    pub fn add_own_message(
        &mut self,
        chain: &mut Chain,
        message: &PresenceMessage,
        needs_validation: bool,
        now: Timestamp,
    ) -> Option<Topic> {
        let (challenge_root, presence) = match message {
            PresenceMessage::Signed(presence) => (Root::ZERO, presence),
            PresenceMessage::Challenged((root, presence)) => (*root, presence),
            PresenceMessage::Request(_) | PresenceMessage::Nomination(_) => {
                return Some(Topic::Aggregate);
            }
        };
        let SignedPresence { data, first_validator, ref signer_bits, signature } = *presence;
        let (data, first_signer) =
            (PresenceData { challenge_root, ..data }, first_validator as usize);
        let subnet = get_head_subnets(chain).ok()?.get_subnet(first_validator);
        let turn_delay = chain.get_config().get_slot_duration() * TURN_DELAY_TWELFTHS / 12;
        let time =
            now + turn_delay + turn_delay * u32::from(hash_parts(&[&signature.0.0])[0]) / 256;
        let certain_count = self.update_certain_count(chain, data.slot, subnet, first_signer);
        self.turns.push(Turn { time, subnet, first_signer, data, certain_count });
        let topic = Topic::SubnetVote(subnet);
        if needs_validation {
            return Some(topic);
        }
        let signers = PositionSet::from_bytes(first_signer, signer_bits.as_slice());
        let round = self.rounds.entry((data.slot, subnet)).or_default();
        round.publish_if_new(topic, data, Aggregate { signers, signature }).map(|_| topic)
    }

    /// Signers that the last round has left out become likelier, by as much as that round had capacity. Even one
    /// validator can decide a majority.
    fn update_certain_count(
        &mut self,
        chain: &Chain,
        slot: Slot,
        subnet: u8,
        first_signer: usize,
    ) -> usize {
        let max_count = chain.get_head_state().get_active_count() / PRESENCE_ROUND_MESSAGE_COUNT;
        let last_slot = slot.saturating_sub(1);
        self.certain_counts.retain(|key, _| (last_slot..=slot).contains(&key.0));
        let last_rounds = self.rounds.range((last_slot, 0)..=(last_slot, u8::MAX));
        let message_count: usize =
            last_rounds.map(|(_, it)| it.aggregate_topic.message_count).sum();
        let was_published = (self.rounds.get(&(last_slot, subnet)))
            .is_some_and(|round| round.aggregate_topic.signers.contains(first_signer));
        let count = match self.certain_counts.get(&(last_slot, first_signer)) {
            Some(count) if !was_published => {
                (count.max(&1) * message_count / MAX_PRESENCE_ROUND_MESSAGE_COUNT).min(max_count)
            }
            _ => max_count,
        };
        self.certain_counts.insert((slot, first_signer), count);
        count
    }

    pub(super) fn get_next_deadline(&self) -> Option<Timestamp> {
        self.turns.iter().map(|turn| turn.time).min()
    }

    /// Returns the aggregates that this node must publish at `now`.
    pub(super) fn take_due_aggregates(
        &mut self,
        scheme: SignatureScheme,
        now: Timestamp,
    ) -> Vec<(Topic, Vec<u8>)> {
        let mut messages = Vec::new();
        for Turn { subnet, first_signer, data, certain_count, .. } in
            self.turns.extract_if(.., |turn| turn.time <= now)
        {
            let Some(round) = self.rounds.get_mut(&(data.slot, subnet)) else { continue };
            // The signers of one message fit in a bit list, which a subnet with many exits does not.
            let is_near = |part: &Aggregate| {
                let is_near = |index: usize| index.abs_diff(first_signer) < MAX_SIGNER_DISTANCE;
                part.signers
                    .get_bounds()
                    .is_some_and(|(first, last)| is_near(first) && is_near(last))
            };
            let parts = round.parts.extract_if(.., |(other, part)| *other == data && is_near(part));
            let parts = Vec::from_iter(parts);
            let published = &round.aggregate_topic.signers;
            let new_parts = parts.iter().filter(|(_, part)| !part.signers.is_subset(published));
            for aggregate in merge_aggregates(new_parts.map(|(_, part)| part), scheme) {
                let new_count = aggregate.signers.count_difference(&round.aggregate_topic.signers);
                if is_sampled(&aggregate.signature, new_count, certain_count) {
                    messages.extend(round.publish_if_new(Topic::Aggregate, data, aggregate));
                }
            }
        }
        messages
    }

    /// Returns the presence of other nodes that was verified since the last call, with its signers.
    pub fn take_verified(&mut self) -> Vec<(PresenceData, PositionSet)> {
        std::mem::take(&mut self.verified)
    }
}

impl SubnetRound {
    fn get_record(&mut self, topic: Topic) -> &mut TopicRecord {
        match topic {
            Topic::Aggregate => &mut self.aggregate_topic,
            _ => &mut self.subnet_topic,
        }
    }

    fn add_message(&mut self, topic: Topic, data: PresenceData, aggregate: Aggregate) {
        metrics::counter!("cassowary_presence_messages_total").increment(1);
        let record = self.get_record(topic);
        record.signers.insert_all(&aggregate.signers);
        record.message_count += 1;
        if topic != Topic::Aggregate {
            self.parts.push((data, aggregate));
        }
    }

    /// Records this node's `aggregate`, and returns its message if it adds a signer to `topic`.
    fn publish_if_new(
        &mut self,
        topic: Topic,
        data: PresenceData,
        aggregate: Aggregate,
    ) -> Option<(Topic, Vec<u8>)> {
        if aggregate.signers.is_subset(&self.get_record(topic).signers) {
            return None;
        }
        let message = PresenceMessage::new_signed(data, &aggregate.signers, aggregate.signature)?;
        self.add_message(topic, data, aggregate);
        Some((topic, message.to_gossip_bytes()))
    }
}
