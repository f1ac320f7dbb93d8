//! Messages in a form that both the oracle and [`ForkChoice`] accept.

use std::collections::HashMap;
use std::sync::Arc;

use cassowary_fork_choice::{
    AnchorBlock, Block, ForkChoice, ForkChoiceError, ListCommittee, Parameters, Vote, pack_bits,
};
use cassowary_types::hash::hash_parts;
use cassowary_types::{Checkpoint, Gwei, Head, Root, Slot};

#[derive(Clone, Debug)]
pub struct Aggregate {
    pub slot: Slot,
    pub root: Root,
    pub payload_present: bool,
    pub committee: Arc<ListCommittee>,
    pub positions: Vec<usize>,
}

#[derive(Clone, Debug)]
pub enum Message {
    Block(Block, Vec<Aggregate>),
    Payload(Root),
    Vote(Aggregate),
    PtcVote { root: Root, payload_present: bool, seats: Vec<usize> },
}

#[derive(Clone)]
pub struct Network {
    pub parameters: Parameters,
    pub anchor: AnchorBlock,
    pub balances: HashMap<Checkpoint, Vec<Gwei>>,
}

/// Returns a pseudorandom root, so that tie-breaks do not follow the order of creation.
pub fn make_root(number: u64) -> Root {
    hash_parts(&[&number.to_le_bytes()])
}

pub fn make_genesis_anchor(root: Root) -> AnchorBlock {
    let checkpoint = Checkpoint { epoch: 0, root };
    AnchorBlock { checkpoint, slot: 0, justified: checkpoint, unrealized_justified: checkpoint }
}

impl Aggregate {
    fn get_first_position(&self) -> usize {
        self.positions.iter().copied().min().unwrap_or(0)
    }

    fn pack_positions(&self) -> Vec<u8> {
        let first_position = self.get_first_position();
        pack_bits(self.positions.iter().map(|position| position - first_position))
    }

    pub fn deliver_as_sparse(&self, fork_choice: &mut ForkChoice) {
        fork_choice.add_sparse_vote(&self.to_vote(&self.pack_positions())).unwrap();
    }

    fn to_vote<'a>(&self, bits: &'a [u8]) -> Vote<'a> {
        let &Self { slot, root, payload_present, .. } = self;
        let (committee, first_position) = (self.committee.clone(), self.get_first_position());
        Vote { slot, root, payload_present, committee, first_position, bits }
    }
}

fn visit_votes(aggregates: &[Aggregate], visit: impl FnOnce(&[Vote])) {
    let bitfields: Vec<_> = aggregates.iter().map(Aggregate::pack_positions).collect();
    visit(&Vec::from_iter(aggregates.iter().zip(&bitfields).map(|(a, bits)| a.to_vote(bits))));
}

impl Message {
    pub fn deliver_included_votes(&self, fork_choice: &mut ForkChoice) {
        if let Self::Block(block, aggregates) = self {
            visit_votes(aggregates, |votes| {
                fork_choice.add_included_votes(block.root, votes).unwrap()
            });
        }
    }

    pub fn deliver_to(&self, fork_choice: &mut ForkChoice) {
        match self {
            Self::Block(block, aggregates) => {
                visit_votes(aggregates, |votes| _ = fork_choice.add_block(*block, votes).unwrap());
            }
            Self::Payload(root) => fork_choice.add_payload(*root),
            Self::Vote(aggregate) => {
                fork_choice.add_vote(&aggregate.to_vote(&aggregate.pack_positions())).unwrap();
            }
            Self::PtcVote { root, payload_present, seats } => {
                let seat_bits = pack_bits(seats.iter().copied());
                fork_choice.add_ptc_vote(*root, *payload_present, &seat_bits).unwrap();
            }
        }
    }
}

impl Network {
    pub fn start_fork_choice(&self) -> ForkChoice {
        ForkChoice::new(self.parameters, self.anchor).unwrap()
    }

    pub fn load_balances(&self, checkpoint: Checkpoint) -> Result<Vec<Gwei>, ForkChoiceError> {
        Ok(self.balances[&checkpoint].clone())
    }

    /// Returns the duty head of `slot`; slot 0 gives the reported head.
    pub fn get_head(&self, fork_choice: &mut ForkChoice, slot: Slot) -> Head {
        fork_choice.get_duty_head(slot, |checkpoint| self.load_balances(checkpoint)).unwrap()
    }
}
