//! Seeded message sets with forks, equivocations, withheld data and non-conflicting finality.

use std::collections::HashMap;
use std::sync::Arc;

use cassowary_fork_choice::{Block, ListCommittee, Parameters};
use cassowary_types::{Checkpoint, Epoch, PayloadStatus, Root, Slot};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::harness::{Aggregate, Message, Network, make_genesis_anchor, make_root};

const SLOTS_PER_EPOCH: u64 = 4;
const PTC_SIZE: usize = 4;

struct Generator {
    rng: Xoshiro256PlusPlus,
    blocks: Vec<Block>,
    /// Two overlapping committees, as forks with different shufflings have.
    committees: [Arc<ListCommittee>; 2],
    /// The highest finalized checkpoint so far. Every other one is on its chain.
    finalized: Checkpoint,
    /// How many of the newest blocks a block or vote usually chooses from.
    fork_width: usize,
    finality_probability: f64,
    /// Scales the probabilities of old messages, of justification, and of votes.
    activity: [f64; 3],
}

/// Returns a network and its messages, roughly in the order of their creation.
pub fn generate_messages(seed: u64) -> (Network, Vec<Message>) {
    generate_with_shape(seed, false)
}

/// Like `generate_messages`, with long runs of blocks that neither fork nor justify.
pub fn generate_stalled_messages(seed: u64) -> (Network, Vec<Message>) {
    generate_with_shape(seed, true)
}

fn generate_with_shape(seed: u64, is_stalled: bool) -> (Network, Vec<Message>) {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let anchor = make_genesis_anchor(make_root(rng.random()));
    let validator_count = *[4, 12, 12, 200].choose(&mut rng).unwrap();
    let committees = [0, 1].map(|number| {
        let members = (0..validator_count).filter(|&i| i == 0 || rng.random_bool(0.8)).collect();
        Arc::new(ListCommittee { id: make_root(number), members })
    });
    let genesis = Block {
        root: anchor.checkpoint.root,
        parent_root: Root::ZERO,
        slot: 0,
        parent_payload: PayloadStatus::Empty,
        justified: anchor.checkpoint,
        finalized: anchor.checkpoint,
        unrealized_justified: anchor.checkpoint,
    };
    let mut generator = Generator {
        blocks: vec![genesis],
        committees,
        finalized: anchor.checkpoint,
        fork_width: rng.random_range(1..6),
        finality_probability: *[0.0, 0.3, 0.9].choose(&mut rng).unwrap(),
        activity: [1.0; 3],
        rng,
    };
    let mut messages = vec![Message::Payload(genesis.root)];
    for index in 0..generator.rng.random_range(5..45) + if is_stalled { 100 } else { 0 } {
        if is_stalled && index % 20 == 0 {
            let rng = &mut generator.rng;
            generator.fork_width = *[1, 1, 1, 2].choose(rng).unwrap();
            let choices = [[0.0, 0.2, 1.0], [0.0, 0.0, 0.3], [0.0, 0.1, 1.0]];
            generator.activity = choices.map(|values| *values.choose(rng).unwrap());
        }
        generator.append_block_messages(&mut messages);
    }
    let mut balances = HashMap::new();
    for checkpoint in generator.blocks.iter().map(|block| block.unrealized_justified) {
        // Few distinct values make ties frequent. The large ones have no large common divisor.
        let values =
            [[0, 5, 10, 15], [0, 99_999, 100_000, 200_000]][usize::from(seed.is_multiple_of(3))];
        let list = (0..validator_count).map(|_| values[generator.rng.random_range(0..4)]).collect();
        balances.insert(checkpoint, list);
    }
    let parameters = Parameters { slots_per_epoch: SLOTS_PER_EPOCH, ptc_size: PTC_SIZE };
    (Network { parameters, anchor, balances }, messages)
}

impl Generator {
    fn append_block_messages(&mut self, messages: &mut Vec<Message>) {
        let block = self.generate_block();
        let mut included = Vec::new();
        for _ in 0..self.rng.random_range(0..3) {
            // Included votes are unchecked, so some are older than the block that they name.
            let slot = block.slot.saturating_sub(self.rng.random_range(1..4));
            let root = self.choose_block().root;
            included.push(self.generate_aggregate(slot, root));
            if self.rng.random_bool(0.5) {
                messages.extend(included.last().cloned().map(Message::Vote));
            }
        }
        self.blocks.push(block);
        messages.push(Message::Block(block, included));
        if self.rng.random_bool(1.0 - 0.05 * self.activity[0]) {
            messages.push(Message::Payload(block.root));
        }
        for _ in 0..self.rng.random_range(0..4) {
            let seats = (0..PTC_SIZE).filter(|_| self.rng.random_bool(0.6)).collect();
            let payload_present = self.rng.random_bool(0.6);
            messages.push(Message::PtcVote { root: block.root, payload_present, seats });
        }
        for _ in 0..self.rng.random_range(0..4) {
            let voted = self.choose_block();
            // A far later vote on a fork raises the view slot until that fork is pruned.
            let max_delay = if self.rng.random_bool(0.03) { 60 } else { 3 };
            let slot = voted.slot + self.rng.random_range(0..max_delay);
            let is_known = self.rng.random_bool(0.97);
            let root = if is_known { voted.root } else { make_root(self.rng.random()) };
            messages.push(Message::Vote(self.generate_aggregate(slot, root)));
        }
    }

    fn choose_block(&mut self) -> Block {
        let width = if self.rng.random_bool(0.08 * self.activity[0]) {
            usize::MAX
        } else {
            self.fork_width
        };
        *self.blocks[self.blocks.len().saturating_sub(width)..].choose(&mut self.rng).unwrap()
    }

    fn generate_aggregate(&mut self, slot: Slot, root: Root) -> Aggregate {
        let committee = self.committees[usize::from(self.rng.random_bool(0.2))].clone();
        let density = *[0.02, 0.3, 0.8].choose(&mut self.rng).unwrap();
        let positions = (0..committee.members.len())
            .filter(|_| self.rng.random_bool(density * self.activity[2]))
            .collect();
        Aggregate { slot, root, payload_present: self.rng.random(), committee, positions }
    }

    fn generate_block(&mut self) -> Block {
        let parent = self.choose_block();
        let slot = parent.slot + *[1, 1, 1, 1, 2, 2, 3, 7].choose(&mut self.rng).unwrap();
        let epoch = slot / SLOTS_PER_EPOCH;
        let mut block = Block {
            root: make_root(self.rng.random()),
            parent_root: parent.root,
            slot,
            parent_payload: match self.rng.random_bool(0.6) {
                true => PayloadStatus::Full,
                false => PayloadStatus::Empty,
            },
            ..parent
        };
        if epoch > parent.slot / SLOTS_PER_EPOCH {
            block.justified = parent.unrealized_justified;
            if self.rng.random_bool(self.finality_probability) {
                let finalized_epoch =
                    block.justified.epoch.saturating_sub(self.rng.random_range(0..2));
                self.try_finalize(&mut block, finalized_epoch);
            }
        }
        if self.rng.random_bool(0.5 * self.activity[1]) {
            let justified_epoch =
                ((slot - 1) / SLOTS_PER_EPOCH).saturating_sub(self.rng.random_range(0..2));
            let checkpoint = self.get_checkpoint(parent.root, justified_epoch);
            block.unrealized_justified = block.justified.max(checkpoint);
        }
        block
    }

    fn try_finalize(&mut self, block: &mut Block, epoch: Epoch) {
        let checkpoint = self.get_checkpoint(block.parent_root, epoch);
        let (lower, higher) = (checkpoint.min(self.finalized), checkpoint.max(self.finalized));
        if self.get_checkpoint(higher.root, lower.epoch) == lower {
            block.finalized = block.finalized.max(checkpoint);
            self.finalized = higher;
        }
    }

    fn get_checkpoint(&self, mut root: Root, epoch: Epoch) -> Checkpoint {
        for block in self.blocks.iter().rev() {
            if block.root == root && block.slot > epoch * SLOTS_PER_EPOCH {
                root = block.parent_root;
            }
        }
        Checkpoint { epoch, root }
    }
}
