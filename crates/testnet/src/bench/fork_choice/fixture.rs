//! The benchmark's block trees and votes.
//!
//! Two branches fork at genesis and take the slots in turn: odd block indices are on one, even ones
//! on the other. Both have a block at the view slot, so the leading branch always has the boost.

use std::sync::Arc;

use cassowary_fork_choice::{
    AnchorBlock, Block, ForkChoice, ForkChoiceError, ListCommittee, Parameters, Vote, pack_bits,
};
use cassowary_types::hash::hash_parts;
use cassowary_types::{Checkpoint, Gwei, Head, PayloadStatus, Root, Slot, ValidatorIndex};
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::naive::{NaiveForkChoice, Target};

const BASE_BALANCE: Gwei = 32_000_000_000;

/// Some members of a committee.
#[derive(Clone)]
pub struct Voters {
    committee: Arc<ListCommittee>,
    first_position: usize,
    bits: Vec<u8>,
}

impl Voters {
    pub fn new(committee: &Arc<ListCommittee>, positions: &[usize]) -> Self {
        let first_position = positions.iter().copied().min().unwrap_or(0);
        let bits = pack_bits(positions.iter().map(|position| position - first_position));
        Self { committee: committee.clone(), first_position, bits }
    }

    pub fn from_committee(committee: &Arc<ListCommittee>) -> Self {
        Self::new(committee, &Vec::from_iter(0..committee.members.len()))
    }

    fn collect_indices(&self) -> Vec<ValidatorIndex> {
        let members = &self.committee.members[self.first_position..];
        cassowary_types::iter_set_bits(&self.bits).map(|index| members[index]).collect()
    }
}

/// Returns a random partition of the validators into `committee_count` committees.
pub fn build_committees(
    validator_count: u32,
    committee_count: usize,
    rng: &mut Xoshiro256PlusPlus,
) -> Vec<Arc<ListCommittee>> {
    let mut validators: Vec<_> = (0..validator_count).collect();
    validators.shuffle(rng);
    let get_boundary = |index| index * validators.len() / committee_count;
    let build_committee = |index| {
        let mut members = validators[get_boundary(index)..get_boundary(index + 1)].to_vec();
        members.sort_unstable();
        Arc::new(ListCommittee { id: Root::ZERO, members })
    };
    (0..committee_count).map(build_committee).collect()
}

pub struct Fixture {
    pub fork_choice: ForkChoice,
    pub naive: NaiveForkChoice,
    pub view_slot: Slot,
}

impl Fixture {
    /// Plans `block_count` blocks after genesis, which [`Self::add_block`] then adds in order.
    pub fn new(
        validator_count: u32,
        block_count: usize,
        rng: &mut Xoshiro256PlusPlus,
    ) -> Result<Self, ForkChoiceError> {
        let make_root = |index: usize| hash_parts(&[&index.to_le_bytes()]);
        let genesis = Checkpoint { epoch: 0, root: make_root(0) };
        let view_slot = block_count as Slot - 1;
        let plan_block = |index: usize| {
            let parent = index.saturating_sub(2);
            let is_empty = index % 7 == 3 && index + 2 <= block_count;
            let block = Block {
                root: make_root(index),
                parent_root: make_root(parent),
                slot: view_slot.min(index as Slot),
                parent_payload: if is_empty { PayloadStatus::Empty } else { PayloadStatus::Full },
                justified: genesis,
                finalized: genesis,
                unrealized_justified: genesis,
            };
            (block, parent)
        };
        let draw_balance = |_| BASE_BALANCE * if rng.random_ratio(1, 200) { 64 } else { 1 };
        let naive = NaiveForkChoice::new(
            (0..=block_count).map(plan_block).collect(),
            (0..validator_count).map(draw_balance).collect(),
        );
        let anchor = AnchorBlock {
            checkpoint: genesis,
            slot: 0,
            justified: genesis,
            unrealized_justified: genesis,
        };
        let mut fork_choice = ForkChoice::new(Parameters::default(), anchor)?;
        fork_choice.add_payload(genesis.root);
        Ok(Self { fork_choice, naive, view_slot })
    }

    /// Adds block `index`, its payload, and `included_votes`.
    pub fn add_block(
        &mut self,
        index: usize,
        included_votes: &[Vote<'_>],
    ) -> Result<(), ForkChoiceError> {
        let block = self.naive.blocks[index].0;
        self.fork_choice.add_block(block, included_votes)?;
        self.fork_choice.add_payload(block.root);
        Ok(())
    }

    pub fn get_head(&mut self, slot: Slot) -> Result<Head, ForkChoiceError> {
        self.fork_choice.get_duty_head(slot, |_| Ok(self.naive.balances.clone()))
    }

    /// Returns 1 if `head` is on the branch of the odd block indices, otherwise 0.
    pub fn get_branch(&self, head: Head) -> usize {
        self.naive.blocks.iter().rposition(|entry| entry.0.root == head.root).unwrap_or(0) % 2
    }

    /// Returns the votes of `voters` in `slot`, from 1 to before the view slot, for `branch`.
    pub fn make_vote<'a>(&self, slot: Slot, branch: usize, voters: &'a Voters) -> Vote<'a> {
        let (index, payload_status) = self.get_target(slot, branch);
        Vote {
            slot,
            root: self.naive.blocks[index].0.root,
            payload_present: payload_status == Some(PayloadStatus::Full),
            committee: voters.committee.clone(),
            first_position: voters.first_position,
            bits: &voters.bits,
        }
    }

    /// Passes the votes of [`Self::make_vote`] to the naive recount.
    pub fn record_vote(&mut self, slot: Slot, branch: usize, voters: &Voters) {
        self.naive.add_votes(slot, self.get_target(slot, branch), &voters.collect_indices());
    }

    fn get_target(&self, slot: Slot, branch: usize) -> Target {
        let index = slot as usize;
        if index % 2 == branch {
            return (index, None);
        }
        (index - 1, Some(self.naive.blocks[index + 1].0.parent_payload))
    }
}
