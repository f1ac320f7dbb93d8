//! Block tree, latest votes and head selection, without I/O or a clock.
//!
//! The head is a function of the set of messages passed to [`ForkChoice`]: their order, duplication
//! and aggregation never affect a result. `docs/fork-choice.md` states the rule.
//!
//! The caller verifies signatures and state transitions, defers messages from future slots, and
//! applies these caps, because it alone knows proposers and can fetch a dropped message again:
//!
//! - [`MAX_VOTES_PER_VALIDATOR_SLOT`] distinct gossip votes per validator and slot, subject to
//!   [`SATURATING_BRANCH_COUNT`];
//! - [`MAX_BLOCKS_PER_PROPOSER_SLOT`] blocks per proposer and slot, unless a vote or a child names
//!   the block ([`ForkChoice::is_root_awaited`]);
//! - the number of gossip votes for unknown roots, and of blocks with an unknown parent.
//!
//! Votes that a block includes are never capped.

#![warn(missing_docs)]

mod balances;
mod block_tree;
mod digest;
mod fold_clusters;
mod fold_selection;
mod folding;
mod head;
mod latest_votes;
mod limits;
mod messages;
mod path;
mod path_tree;
mod payloads;
mod positions;
mod queries;
mod seats;
mod spill;
mod store;
mod summary;
mod targets;
mod unconnected;
mod vote_group;
mod vote_store;
mod voters;

pub use balances::BalanceList;
pub use fold_clusters::FoldKey;
pub use head::BlockWeights;
pub use limits::*;
pub use messages::*;
pub use queries::{BlockStatus, Statistics};
pub use spill::{SpillOptions, SpillStore, SpilledBytes};
pub use store::{BlockOutcome, ForkChoice, PrunedBlock};
