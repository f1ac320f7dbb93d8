//! The Byzantine validators. They see every block at once, reach every node without delay, and
//! follow the protocol between attacks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use cassowary_state::{BlockOptions, BuiltBlock};
use cassowary_types::p2p::Topic;
use cassowary_types::*;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::SLOT_DURATION;
use super::checker::is_slashable;
use super::false_status::FalseStatus;
use super::host::{Host, World};
use super::ledger::Ledger;
use super::network::{Event, Input, Network};
use super::scenario::{Attack, HostIndex};

/// In 24ths of a slot.
const VOTE_TICK: u32 = 6;
const PTC_TICK: u32 = 12;
const LAST_TICK: u32 = 23;
const TICK_DURATION: Duration = Duration::from_millis(SLOT_DURATION.as_millis() as u64 / 24);
/// A node handles a message within this time, and gossip has hardly spread it by then.
const HANDLING_TIME: Duration = Duration::from_millis(35);
const MAX_EQUIVOCATION_DELAY: Duration = SLOT_DURATION.saturating_mul(3);
const FLOOD_MESSAGES_PER_SLOT: usize = 12;
/// A flood's messages can be of this many slots after the current one.
pub const MAX_FLOOD_LEAD_SLOTS: Slot = 4;
/// A balancing attempt is given up after this many slots.
const MAX_SPLIT_SLOTS: Slot = 12;

type Message = (Topic, Bytes);

pub struct Adversary {
    pub attack: Option<Attack>,
    /// The validators whose slashable messages have been sent to honest nodes.
    pub offenders: BTreeSet<u64>,
    host: HostIndex,
    validators: BTreeSet<ValidatorIndex>,
    sent_votes: BTreeMap<ValidatorIndex, Vec<AttestationData>>,
    /// `Attack::Balancing`: the two blocks, and the slots since then whose votes are saved.
    split: Option<(Slot, [Root; 2])>,
    saved_slots: VecDeque<Slot>,
    /// `Attack::ExAnteReorg`: the withheld tip and messages.
    private_root: Option<Root>,
    withheld: Vec<Message>,
}

/// The adversary's view at one tick.
struct Turn<'a> {
    slot: Slot,
    head: Head,
    host: HostIndex,
    peers: Vec<HostIndex>,
    ledger: &'a mut Ledger,
    network: &'a mut Network,
}

fn encode_block(block: &BuiltBlock) -> [Message; 2] {
    [
        (Topic::Block, block.block.as_ssz_bytes().into()),
        (Topic::Payload, block.envelope.as_ssz_bytes().into()),
    ]
}

fn encode_vote(vote: &Attestation) -> Message {
    (Topic::Aggregate, vote.as_ssz_bytes().into())
}

/// The sides are the hosts with an even and with an odd index. `None` is both.
fn is_on_side(host: HostIndex, side: Option<usize>) -> bool {
    side.is_none_or(|side| host % 2 == side)
}

impl Turn<'_> {
    fn send_messages(
        &mut self,
        side: Option<usize>,
        delay: Duration,
        messages: impl IntoIterator<Item = Message>,
    ) {
        for (topic, body) in messages {
            for &peer in self.peers.iter().filter(|peer| is_on_side(**peer, side)) {
                let body = body.clone();
                // A payload goes to the node's API, which takes it in one piece.
                let (host, input) = match topic {
                    Topic::Payload => (peer, Input::Submit { topic, body, is_forwarded: true }),
                    _ => (self.host, Input::Publish { receiver: Some(peer), topic, body }),
                };
                self.network.schedule_event(delay, Event::Input { host, process_id: None, input });
            }
        }
    }

    fn is_connected(&self, side: Option<usize>) -> bool {
        self.peers.iter().any(|peer| is_on_side(*peer, side))
    }

    /// Returns the side and the delay of a message that is due now.
    fn draw_delivery(&mut self, attack: Option<Attack>) -> (Option<usize>, Duration) {
        if attack == Some(Attack::LateVotes) {
            self.network.counters.increment("delayed_votes");
            return (None, SLOT_DURATION / 2 + self.network.draw_delay(SLOT_DURATION * 3 / 2));
        }
        if attack != Some(Attack::LateMessages) {
            return (None, Duration::ZERO);
        }
        self.network.counters.increment("late_messages");
        let max_delay =
            if self.network.draw_percent(70) { SLOT_DURATION / 3 } else { 40 * SLOT_DURATION };
        (Some(self.network.random.random_range(0..2)), self.network.draw_delay(max_delay))
    }

    /// Returns the newest block of `slot` or before that descends from the block `root` of `first_slot`.
    fn find_tip(&self, (first_slot, root): (Slot, Root), slot: Slot) -> Root {
        let mut blocks =
            (first_slot..=slot).rev().flat_map(|slot| self.ledger.iter_blocks_at(slot));
        let tip = blocks.find(|known| known.state.get_block_root(first_slot) == Some(root));
        tip.map_or(root, |known| known.root)
    }
}

impl Adversary {
    pub fn new(host: HostIndex, validators: BTreeSet<ValidatorIndex>) -> Self {
        let (offenders, sent_votes, saved_slots, withheld) = Default::default();
        Self {
            attack: None,
            offenders,
            host,
            validators,
            sent_votes,
            split: None,
            saved_slots,
            private_root: None,
            withheld,
        }
    }

    pub fn handle_tick(
        &mut self,
        slot: Slot,
        tick: u32,
        hosts: &mut [Host],
        world: &mut World,
    ) -> Result<()> {
        if ![0, VOTE_TICK, PTC_TICK, LAST_TICK].contains(&tick) {
            return Ok(());
        }
        let World { network, checker, .. } = world;
        let driver = hosts[self.host].process.as_ref().map(|process| &process.driver);
        let is_connected = |host: &HostIndex| driver.is_some_and(|it| it.is_connected(*host));
        let (host, peers) = (self.host, (0..hosts.len()).filter(is_connected).collect());
        if let Some(process) = &mut hosts[self.host].process {
            process.driver.is_swapping_signatures = self.attack == Some(Attack::SwappedSignatures);
        }
        let Some(process) = hosts[self.host].get_node_process() else { return Ok(()) };
        let Some(node) = &mut process.node else { return Ok(()) };
        let (head, finalized) =
            (node.get_chain_mut().get_duty_head(slot)?, node.get_chain().get_finalized());
        let is_lying = self.attack == Some(Attack::FalseStatus);
        process.false_status =
            is_lying.then(|| FalseStatus::new(finalized, slot, &mut network.random));
        let turn = &mut Turn { slot, head, host, peers, ledger: &mut checker.ledger, network };
        match (tick, self.attack) {
            (_, Some(Attack::Withholding)) => turn.network.counters.increment("withheld_duties"),
            (0, _) => self.propose_blocks(turn)?,
            (VOTE_TICK, _) => self.cast_votes(turn)?,
            (PTC_TICK, _) if head.slot == slot && slot > 0 => {
                self.cast_ptc_votes(turn, node.get_chain().has_payload(head.root))?
            }
            (LAST_TICK, Some(Attack::Balancing)) => self.release_saved_votes(turn)?,
            (LAST_TICK, Some(Attack::StaleFlood)) => {
                self.flood_stale_forks(turn, get_start_slot(finalized.epoch))?
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns a block without votes, if the proposer is Byzantine and not slashed.
    fn build_block(
        &self,
        turn: &mut Turn,
        parent_root: Root,
        parent_status: PayloadStatus,
        slot: Slot,
    ) -> Result<Option<BuiltBlock>> {
        let state = turn.ledger.get_epoch_state(parent_root, slot)?;
        if turn.ledger.get_block(parent_root)?.slot >= slot
            || !self.validators.contains(&state.get_proposer_index(slot)?)
        {
            return Ok(None);
        }
        let graffiti = Root::new(turn.network.random.random());
        let options = BlockOptions {
            slot: Some(slot),
            parent_status,
            participation: 0.0,
            sync_participation: 0.0,
            graffiti,
            ..Default::default()
        };
        let block = turn.ledger.create_chain_builder(parent_root)?.build_block(&options).ok();
        Ok(block
            .inspect(|block| turn.ledger.insert_block(block.block.clone(), block.state.clone())))
    }

    /// Returns the votes of the Byzantine members of `slot`'s committee for the block `root`.
    fn build_vote(
        &self,
        turn: &Turn,
        root: Root,
        slot: Slot,
        is_full: bool,
    ) -> Result<Option<Attestation>> {
        if turn.ledger.get_block(root)?.slot > slot {
            return Ok(None);
        }
        let builder = turn.ledger.create_chain_builder(root)?;
        let vote = builder.build_attestation(
            slot,
            is_full && root != turn.ledger.config.genesis_block_root,
            |index| self.validators.contains(&index),
        )?;
        Ok(Some(vote).filter(|vote| !vote.aggregation_bits.is_zero()))
    }

    fn list_signers(turn: &Turn, vote: &Attestation) -> Result<Vec<ValidatorIndex>> {
        let committee = turn.ledger.get_committee(vote.data.beacon_block_root, vote.data.slot)?;
        Ok(vote.iter_positions().map(|position| committee[position]).collect())
    }

    fn replace_source(turn: &Turn, vote: &mut Attestation, source: Checkpoint) -> Result<()> {
        vote.data.source = source;
        let builder = turn.ledger.create_chain_builder(vote.data.beacon_block_root)?;
        vote.signature = builder.sign(
            Self::list_signers(turn, vote)?,
            Domain::for_vote(&vote.data),
            vote.data.tree_hash_root(),
        );
        Ok(())
    }

    fn propose_blocks(&mut self, turn: &mut Turn) -> Result<()> {
        let (slot, Head { mut root, payload_status: mut status, .. }) = (turn.slot, turn.head);
        self.split.take_if(|split| {
            slot > split.0 + MAX_SPLIT_SLOTS || self.attack != Some(Attack::Balancing)
        });
        if let Some(private_root) = self.private_root {
            (root, status) = (private_root, PayloadStatus::Empty);
        } else if let Some((split_slot, roots)) = self.split {
            // The boost goes to the branch that is losing.
            let head_branch = turn.ledger.get_block(root)?.state.get_block_root(split_slot);
            let losing_root = roots[usize::from(head_branch == Some(roots[0]))];
            (root, status) =
                (turn.find_tip((split_slot, losing_root), slot - 1), PayloadStatus::Empty);
        }
        let block = self.build_block(turn, root, status, slot)?;
        match (block, self.attack) {
            (Some(block), Some(Attack::ExAnteReorg)) => {
                self.private_root = Some(block.root);
                self.withheld.extend(encode_block(&block));
            }
            (block, _) if self.private_root.take().is_some() => {
                // The honest proposer has just built on the public chain, and its voters see both.
                turn.network.counters.increment("ex_ante_attempts");
                let withheld = self.withheld.drain(..).chain(block.iter().flat_map(encode_block));
                turn.send_messages(None, Duration::from_millis(1), withheld);
                self.split = Some((slot - 1, [root; 2]));
            }
            (Some(block), Some(Attack::Equivocation | Attack::Balancing))
                if self.split.is_none() =>
            {
                let Some(other) = self.build_block(turn, root, status, slot)? else {
                    return Ok(());
                };
                turn.network.counters.increment("equivocated_blocks");
                turn.send_messages(Some(0), Duration::ZERO, encode_block(&block));
                turn.send_messages(Some(1), Duration::ZERO, encode_block(&other));
                if turn.is_connected(Some(0)) && turn.is_connected(Some(1)) {
                    self.offenders.insert(block.header.proposer_index);
                }
                (self.split, self.saved_slots) =
                    (Some((slot, [block.root, other.root])), VecDeque::new());
            }
            (Some(block), Some(Attack::InvalidBlocks)) => {
                for side in 0..2 {
                    let state_root = Root::new(turn.network.random.random());
                    let message = BeaconBlock { state_root, ..block.block.message.clone() };
                    let proposer = [message.proposer_index as ValidatorIndex];
                    let signature = turn.ledger.create_chain_builder(root)?.sign(
                        proposer,
                        Domain::for_block(message.slot),
                        message.tree_hash_root(),
                    );
                    let body = SignedBeaconBlock { message, signature }.as_ssz_bytes().into();
                    turn.network.counters.increment("invalid_blocks");
                    turn.send_messages(Some(side), Duration::ZERO, [(Topic::Block, body)]);
                }
            }
            (Some(block), attack) => {
                let (side, delay) =
                    turn.draw_delivery(attack.filter(|it| *it != Attack::LateVotes));
                turn.send_messages(side, delay, encode_block(&block));
            }
            (None, _) => {}
        }
        Ok(())
    }

    fn cast_votes(&mut self, turn: &mut Turn) -> Result<()> {
        let (slot, head) = (turn.slot, turn.head);
        let (root, is_full) = match (self.attack, self.private_root, self.split) {
            (_, Some(root), _) | (Some(Attack::ExAnteReorg), _, Some((_, [root, _]))) => {
                (root, false)
            }
            (Some(Attack::Balancing), _, Some(_)) => {
                self.saved_slots.push_back(slot);
                return Ok(());
            }
            _ => (head.root, head.payload_status == PayloadStatus::Full),
        };
        let Some(mut vote) = self.build_vote(turn, root, slot, is_full)? else { return Ok(()) };
        match self.attack {
            _ if self.private_root.is_some() => self.withheld.push(encode_vote(&vote)),
            Some(Attack::Equivocation) if turn.network.draw_percent(50) => {
                let parent_root = turn.ledger.get_block(root)?.block.message.parent_root;
                let other_root = if head.slot == slot && slot > 0 { parent_root } else { root };
                let other = self.build_vote(turn, other_root, slot, !is_full)?;
                turn.network.counters.increment("equivocated_votes");
                // Fork choice applies the view slot's votes together, and later ones as they arrive.
                let delay = turn.network.draw_delay(MAX_EQUIVOCATION_DELAY);
                self.send_vote(turn, (Some(0), delay), &vote)?;
                other.map_or(Ok(()), |other| self.send_vote(turn, (Some(1), delay), &other))?;
            }
            attack => {
                if attack == Some(Attack::SurroundVotes) {
                    turn.network.counters.increment("surround_votes");
                    Self::replace_source(
                        turn,
                        &mut vote,
                        turn.ledger.config.get_genesis_checkpoint(),
                    )?;
                }
                let delivery = turn.draw_delivery(attack);
                self.send_vote(turn, delivery, &vote)?;
            }
        }
        Ok(())
    }

    fn send_vote(
        &mut self,
        turn: &mut Turn,
        (side, delay): (Option<usize>, Duration),
        vote: &Attestation,
    ) -> Result<()> {
        turn.send_messages(side, delay, [encode_vote(vote)]);
        for index in Self::list_signers(turn, vote)?
            .into_iter()
            .filter(|_| delay <= MAX_EQUIVOCATION_DELAY && turn.is_connected(side))
        {
            let sent_votes = self.sent_votes.entry(index).or_default();
            if is_slashable(&vote.data, sent_votes) {
                self.offenders.insert(index.into());
            }
            sent_votes.push(vote.data);
        }
        Ok(())
    }

    fn cast_ptc_votes(&self, turn: &mut Turn, has_payload: bool) -> Result<()> {
        let root = turn.head.root;
        let (builder, members) = (
            turn.ledger.create_chain_builder(root)?,
            turn.ledger.get_block(root)?.state.get_ptc().to_vec(),
        );
        let seats = members.iter().enumerate().filter(|(_, index)| self.validators.contains(index));
        let mut aggregation_bits = SeatBits::new();
        seats.clone().for_each(|(seat, _)| _ = aggregation_bits.set(seat, true));
        if aggregation_bits.is_zero() {
            return Ok(());
        }
        let build_message = |payload_present| {
            let data = PayloadAttestationData {
                beacon_block_root: root,
                slot: turn.slot,
                payload_present,
            };
            let signature = builder.sign(
                seats.clone().map(|(_, index)| *index),
                Domain::for_ptc_vote(&data),
                data.tree_hash_root(),
            );
            let vote =
                PayloadAttestation { aggregation_bits: aggregation_bits.clone(), data, signature };
            [(Topic::PtcVote, vote.as_ssz_bytes().into())]
        };
        let (true_vote, false_vote) = (build_message(has_payload), build_message(!has_payload));
        let (mut side, delay) = turn.draw_delivery(self.attack);
        if self.attack == Some(Attack::Equivocation) {
            turn.network.counters.increment("equivocated_ptc_votes");
            turn.send_messages(Some(1), delay, false_vote);
            side = Some(0);
        }
        turn.send_messages(side, delay, true_vote);
        Ok(())
    }

    /// Just before the next proposal and its votes, shows each side more weight for its own branch.
    fn release_saved_votes(&mut self, turn: &mut Turn) -> Result<()> {
        let Some((split_slot, roots)) = self.split else { return Ok(()) };
        let head_branch = turn.ledger.get_block(turn.head.root)?.state.get_block_root(split_slot);
        let losing_side = usize::from(head_branch == Some(roots[0]));
        while let Some(slot) = self.saved_slots.pop_front() {
            let tip = turn.find_tip((split_slot, roots[losing_side]), slot);
            if let Some(vote) = self.build_vote(turn, tip, slot, true)? {
                turn.network.counters.increment("balancing_votes");
                turn.send_messages(
                    Some(losing_side),
                    TICK_DURATION - HANDLING_TIME,
                    [encode_vote(&vote)],
                );
            }
        }
        Ok(())
    }

    fn flood_stale_forks(&self, turn: &mut Turn, finalized_slot: Slot) -> Result<()> {
        for _ in 0..FLOOD_MESSAGES_PER_SLOT {
            let ancestors = turn
                .ledger
                .iter_ancestors(turn.head.root)
                .take_while(|known| known.slot + 8 >= finalized_slot);
            let Some((root, first_slot)) =
                ancestors.choose(&mut turn.network.random).map(|known| (known.root, known.slot))
            else {
                break;
            };
            let slot = turn
                .network
                .random
                .random_range(first_slot..=first_slot.max(turn.slot + MAX_FLOOD_LEAD_SLOTS));
            let mut messages = Vec::new();
            // More blocks than a node holds of one proposer and slot, with a vote for the last.
            let mut voted_root = root;
            for _ in 0..*[0, 1, 1, 1, 10].choose(&mut turn.network.random).unwrap_or(&0) {
                let Some(block) = self.build_block(turn, root, PayloadStatus::Empty, slot)? else {
                    break;
                };
                voted_root = block.root;
                messages.extend(
                    encode_block(&block).into_iter().filter(|_| turn.network.draw_percent(80)),
                );
            }
            if let Some(mut vote) = self.build_vote(turn, voted_root, slot, false)? {
                for _ in 0..turn.network.random.random_range(1..12) {
                    messages.push(encode_vote(&vote));
                    let source = Checkpoint {
                        root: Root::new(turn.network.random.random()),
                        ..vote.data.source
                    };
                    Self::replace_source(turn, &mut vote, source)?;
                }
                vote.data.beacon_block_root = Root::new(turn.network.random.random());
                messages.push(encode_vote(&vote));
            }
            turn.network.counters.add("flood_messages", messages.len() as u64);
            let (side, delay) =
                (turn.network.random.random_range(0..2), turn.network.draw_delay(SLOT_DURATION));
            turn.send_messages(Some(side), delay, messages);
        }
        Ok(())
    }
}
