//! The rule of `docs/fork-choice.md`, recomputed from the whole message set for every query.

use std::collections::{BTreeMap, BTreeSet};

use cassowary_fork_choice::Block;
use cassowary_types::{Checkpoint, Epoch, Gwei, Head, PayloadStatus, Root, Slot, ValidatorIndex};

use crate::harness::{Aggregate, Message, Network};

/// A block's pending node (`None`) or one of its branches.
pub type Node = (Root, Option<PayloadStatus>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct CountedVote {
    validator_index: ValidatorIndex,
    slot: Slot,
    node: Node,
    committee_id: Root,
}

/// What the view digest covers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CountedInputs {
    finalized: Checkpoint,
    /// Each live root, and whether its payload is stored.
    blocks: BTreeMap<Root, bool>,
    votes: BTreeSet<CountedVote>,
    /// (validator, slot, committee) with votes for four nodes or more, which are not in `votes`.
    saturated_voters: BTreeSet<(ValidatorIndex, Slot, Root)>,
    /// (root, payload_present, seat) for the blocks of the view slot and the slot before.
    seats: BTreeSet<(Root, bool, usize)>,
}

pub struct View<'a> {
    network: &'a Network,
    connected: BTreeMap<Root, Block>,
    pub live: BTreeMap<Root, Block>,
    payloads: BTreeSet<Root>,
    seats: BTreeSet<(Root, bool, usize)>,
    votes: BTreeSet<CountedVote>,
    pub finalized: Checkpoint,
    pub slot: Slot,
}

impl<'a> View<'a> {
    pub fn new(network: &'a Network, messages: &[Message]) -> Self {
        let anchor = Block {
            root: network.anchor.checkpoint.root,
            parent_root: Root::ZERO,
            slot: network.anchor.slot,
            parent_payload: PayloadStatus::Empty,
            justified: network.anchor.justified,
            finalized: network.anchor.checkpoint,
            unrealized_justified: network.anchor.unrealized_justified,
        };
        let mut view = Self {
            network,
            connected: BTreeMap::from([(anchor.root, anchor)]),
            live: BTreeMap::new(),
            payloads: BTreeSet::new(),
            seats: BTreeSet::new(),
            votes: BTreeSet::new(),
            finalized: anchor.finalized,
            slot: 0,
        };
        let mut blocks = Vec::new();
        let mut aggregates = Vec::new();
        for message in messages {
            match message {
                Message::Block(block, included) => {
                    blocks.push(*block);
                    aggregates.extend(included.iter().map(|vote| (vote, Some(block.root))));
                }
                Message::Payload(root) => drop(view.payloads.insert(*root)),
                Message::Vote(vote) => aggregates.push((vote, None)),
                Message::PtcVote { root, payload_present, seats } => {
                    view.seats.extend(seats.iter().map(|&seat| (*root, *payload_present, seat)));
                }
            }
        }
        view.select_live_blocks(blocks);
        view.select_counted_votes(aggregates);
        view
    }

    fn select_live_blocks(&mut self, mut blocks: Vec<Block>) {
        blocks.sort_by_key(|block| block.slot);
        for block in blocks {
            let is_empty = block.parent_payload == PayloadStatus::Empty;
            if self.connected.contains_key(&block.parent_root)
                && (is_empty || self.payloads.contains(&block.parent_root))
            {
                self.connected.insert(block.root, block);
                self.finalized = self.finalized.max(block.finalized);
            }
        }
        let finalized_slot = self.finalized.epoch * self.network.parameters.slots_per_epoch;
        let mut live = self.connected.clone();
        live.retain(|&root, _| self.get_ancestor(root, finalized_slot) == self.finalized.root);
        self.live = live;
    }

    fn select_counted_votes(&mut self, mut aggregates: Vec<(&Aggregate, Option<Root>)>) {
        aggregates.retain(|(vote, included_in)| {
            let is_eligible = |block: &Block| match vote.payload_present {
                true => vote.slot > block.slot && self.payloads.contains(&block.root),
                false => vote.slot >= block.slot,
            };
            !vote.positions.is_empty()
                && self.live.get(&vote.root).is_some_and(is_eligible)
                && included_in.is_none_or(|root| self.live.contains_key(&root))
        });
        let block_slots = self.live.values().map(|block| block.slot);
        self.slot = block_slots.chain(aggregates.iter().map(|entry| entry.0.slot)).max().unwrap();
        for (vote, included_in) in aggregates {
            if included_in.is_none() && self.get_epoch(vote.slot) + 1 < self.get_epoch(self.slot) {
                continue;
            }
            let branch = match vote.payload_present {
                _ if vote.slot == self.live[&vote.root].slot => None,
                true => Some(PayloadStatus::Full),
                false => Some(PayloadStatus::Empty),
            };
            self.votes.extend(vote.positions.iter().map(|&position| CountedVote {
                validator_index: vote.committee.members[position],
                slot: vote.slot,
                node: (vote.root, branch),
                committee_id: vote.committee.id,
            }));
        }
    }

    pub fn collect_counted_inputs(&self) -> CountedInputs {
        let is_recent = |root| self.live.get(root).is_some_and(|block| block.slot + 1 >= self.slot);
        // The live roots determine the counted votes before the window.
        let votes =
            self.votes.iter().filter(|it| self.get_epoch(it.slot) + 1 >= self.get_epoch(self.slot));
        let get_voter = |vote: &CountedVote| (vote.validator_index, vote.slot, vote.committee_id);
        let mut vote_counts = BTreeMap::<_, usize>::new();
        votes.clone().for_each(|vote| *vote_counts.entry(get_voter(vote)).or_default() += 1);
        vote_counts.retain(|_, count| *count >= 4);
        let saturated_voters = BTreeSet::from_iter(vote_counts.into_keys());
        CountedInputs {
            finalized: self.finalized,
            blocks: self.live.keys().map(|root| (*root, self.payloads.contains(root))).collect(),
            votes: votes.filter(|it| !saturated_voters.contains(&get_voter(it))).cloned().collect(),
            saturated_voters,
            seats: self.seats.iter().filter(|seat| is_recent(&seat.0)).copied().collect(),
        }
    }

    fn get_epoch(&self, slot: Slot) -> Epoch {
        slot / self.network.parameters.slots_per_epoch
    }

    pub fn get_ancestor(&self, root: Root, slot: Slot) -> Root {
        let mut block = &self.connected[&root];
        while block.slot > slot
            && let Some(parent) = self.connected.get(&block.parent_root)
        {
            block = parent;
        }
        block.root
    }

    fn has_ptc_majority(&self, root: Root, payload_present: bool) -> bool {
        let ptc_size = self.network.parameters.ptc_size;
        let has_voted = |seat, value| self.seats.contains(&(root, value, seat));
        let seats = (0..ptc_size)
            .filter(|&seat| has_voted(seat, payload_present) && !has_voted(seat, !payload_present));
        seats.count() > ptc_size / 2
    }

    fn get_children(&self, (root, branch): Node) -> Vec<Node> {
        match branch {
            None if self.payloads.contains(&root) => {
                vec![(root, Some(PayloadStatus::Empty)), (root, Some(PayloadStatus::Full))]
            }
            None => vec![(root, Some(PayloadStatus::Empty))],
            Some(branch) => (self.live.values())
                .filter(|block| block.parent_root == root && block.parent_payload == branch)
                .map(|block| (block.root, None))
                .collect(),
        }
    }

    fn add_weight(&self, weights: &mut BTreeMap<Node, Gwei>, mut node: Node, weight: Gwei) {
        while let Some(block) = self.live.get(&node.0) {
            *weights.entry(node).or_default() += weight;
            node = match node.1 {
                Some(_) => (block.root, None),
                None => (block.parent_root, Some(block.parent_payload)),
            };
        }
    }
}

pub struct Evaluation<'a> {
    view: &'a View<'a>,
    slot: Slot,
    pub justified: Checkpoint,
    pub weights: BTreeMap<Node, Gwei>,
}

impl<'a> Evaluation<'a> {
    /// Evaluates `view` at the later of `slot` and its own slot.
    pub fn new(view: &'a View<'a>, slot: Slot) -> Self {
        let slot = slot.max(view.slot);
        let mut this = Self { view, slot, justified: view.finalized, weights: BTreeMap::new() };
        for block in view.live.values() {
            this.justified = this.justified.max(this.get_voting_source(block));
        }
        let mut by_validator = BTreeMap::<_, BTreeMap<Slot, BTreeSet<Node>>>::new();
        for vote in view.votes.iter().filter(|vote| vote.slot < slot) {
            let by_slot = by_validator.entry(vote.validator_index).or_default();
            by_slot.entry(vote.slot).or_default().insert(vote.node);
        }
        let balances = &view.network.balances[&this.justified];
        for (validator_index, mut by_slot) in by_validator {
            if let [node] = Vec::from_iter(by_slot.pop_last().unwrap().1)[..] {
                view.add_weight(&mut this.weights, node, balances[validator_index as usize]);
            }
        }
        this
    }

    pub fn get_head(&self) -> Head {
        let unboosted_head = self.descend(None);
        let slots_per_epoch = self.view.network.parameters.slots_per_epoch;
        let dependent_slot =
            (self.view.get_epoch(self.slot).saturating_sub(1) * slots_per_epoch).saturating_sub(1);
        let get_dependent_root = |root| self.view.get_ancestor(root, dependent_slot);
        let candidates: Vec<_> = (self.view.live.values())
            .filter(|block| block.slot == self.slot)
            .filter(|block| self.view.live.contains_key(&block.parent_root))
            .filter(|block| {
                get_dependent_root(block.root) == get_dependent_root(unboosted_head.root)
            })
            .collect();
        if let [boosted] = candidates[..] { self.descend(Some(boosted)) } else { unboosted_head }
    }

    fn get_voting_source(&self, block: &Block) -> Checkpoint {
        let is_past = self.view.get_epoch(block.slot) < self.view.get_epoch(self.slot);
        if is_past { block.unrealized_justified } else { block.justified }
    }

    fn is_viable(&self, node: Node) -> bool {
        let children = self.view.get_children(node);
        if !children.is_empty() {
            return children.into_iter().any(|child| self.is_viable(child));
        }
        let source = self.get_voting_source(&self.view.live[&node.0]);
        let is_highest = |other| self.get_voting_source(other).epoch <= source.epoch;
        self.justified.epoch == 0
            || source.epoch == self.justified.epoch
            || source.epoch + 2 >= self.view.get_epoch(self.slot)
            || (self.view.live.len() > 1 && self.view.live.values().all(is_highest))
    }

    fn prefers_full(&self, block: &Block, boosted: Option<&Block>) -> bool {
        if self.view.has_ptc_majority(block.root, true) || block.slot + 1 < self.slot {
            true
        } else if block.slot == self.slot {
            false
        } else if let Some(child) = boosted.filter(|child| child.parent_root == block.root) {
            child.parent_payload == PayloadStatus::Full
        } else {
            !self.view.has_ptc_majority(block.root, false)
        }
    }

    fn descend(&self, boosted: Option<&Block>) -> Head {
        let mut weights = self.weights.clone();
        if let Some(block) = boosted {
            let network = self.view.network;
            let total: Gwei = network.balances[&self.justified].iter().sum();
            let boost = total / network.parameters.slots_per_epoch * 40 / 100;
            self.view.add_weight(&mut weights, (block.root, None), boost);
        }
        let get_rank = |&(root, branch): &Node| {
            let block = &self.view.live[&root];
            let weight = weights.get(&(root, branch)).copied().unwrap_or(0);
            let Some(branch) = branch else { return (weight, root, false) };
            let is_preferred = (branch == PayloadStatus::Full) == self.prefers_full(block, boosted);
            (if block.slot + 1 == self.slot { 0 } else { weight }, root, is_preferred)
        };
        let mut node = (self.justified.root, None);
        while let Some(child) = (self.view.get_children(node).into_iter())
            .filter(|&child| self.is_viable(child))
            .max_by_key(get_rank)
        {
            node = child;
        }
        let payload_status = node.1.unwrap_or(PayloadStatus::Empty);
        Head { root: node.0, slot: self.view.live[&node.0].slot, payload_status }
    }
}
