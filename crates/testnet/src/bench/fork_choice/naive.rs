//! A recount of every validator and block per head: the baseline, and the check of each answer.
//!
//! It covers the benchmark's trees: every payload is stored, every leaf is viable, nobody
//! equivocates, no PTC votes, and the votes lead to the end of one of the two branches, each of
//! which has one block at the view slot.

use cassowary_fork_choice::Block;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Gwei, Head, PayloadStatus, Slot, ValidatorIndex};

/// A block's index, and the voted branch unless the vote is from the block's own slot.
pub type Target = (usize, Option<PayloadStatus>);

#[derive(Clone, Copy, Default)]
struct Weights {
    total: Gwei,
    /// Indexed by `PayloadStatus`.
    by_branch: [Gwei; 2],
}

pub struct NaiveForkChoice {
    /// Each block with its parent's index, in slot order.
    pub blocks: Vec<(Block, usize)>,
    pub balances: Vec<Gwei>,
    latest_votes: Vec<(Slot, Target)>,
}

impl NaiveForkChoice {
    pub fn new(blocks: Vec<(Block, usize)>, balances: Vec<Gwei>) -> Self {
        Self { blocks, latest_votes: vec![(0, (0, None)); balances.len()], balances }
    }

    pub fn add_votes(&mut self, slot: Slot, target: Target, voters: &[ValidatorIndex]) {
        for &voter in voters {
            let latest_vote = &mut self.latest_votes[voter as usize];
            if slot > latest_vote.0 {
                *latest_vote = (slot, target);
            }
        }
    }

    pub fn compute_head(&self) -> Head {
        let mut weights = vec![Weights::default(); self.blocks.len()];
        for (&(_, (index, branch)), &balance) in self.latest_votes.iter().zip(&self.balances) {
            weights[index].total += balance;
            if let Some(branch) = branch {
                weights[index].by_branch[branch as usize] += balance;
            }
        }
        let (unboosted_index, _) = self.descend(weights.clone());
        let boosted_index = self.blocks.len() - 2 + (self.blocks.len() + unboosted_index) % 2;
        let total_balance: Gwei = self.balances.iter().sum();
        weights[boosted_index].total += total_balance / SLOTS_PER_EPOCH * 40 / 100;
        let (index, payload_status) = self.descend(weights);
        let Block { root, slot, .. } = self.blocks[index].0;
        Head { root, slot, payload_status }
    }

    fn descend(&self, mut weights: Vec<Weights>) -> (usize, PayloadStatus) {
        let mut best_children = vec![[None; 2]; self.blocks.len()];
        for (index, &(block, parent)) in self.blocks.iter().enumerate().skip(1).rev() {
            let (weight, branch) = (weights[index].total, block.parent_payload as usize);
            weights[parent].total += weight;
            weights[parent].by_branch[branch] += weight;
            let best_child = &mut best_children[parent][branch];
            *best_child = (*best_child).max(Some((weight, block.root, index)));
        }
        let view_slot = self.blocks[self.blocks.len() - 1].0.slot;
        let mut index = 0;
        loop {
            let [empty_weight, full_weight] = weights[index].by_branch;
            let age = view_slot - self.blocks[index].0.slot;
            let is_full = age == 1 || (age > 1 && full_weight >= empty_weight);
            let branch = if is_full { PayloadStatus::Full } else { PayloadStatus::Empty };
            match best_children[index][branch as usize] {
                Some((_, _, child)) => index = child,
                None => return (index, branch),
            }
        }
    }
}
