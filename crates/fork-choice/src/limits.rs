//! Bounds on inputs and caches.

use cassowary_types::{Gwei, Slot};

/// Distinct gossip votes that the caller may pass per validator and slot.
pub const MAX_VOTES_PER_VALIDATOR_SLOT: usize = 8;
/// The caller may drop a vote for a further branch only if the validator has eligible votes for this
/// many in the slot. The view digest does not distinguish such votes.
pub const SATURATING_BRANCH_COUNT: usize = 4;
/// Blocks that the caller may pass per proposer and slot, besides those that a message names.
pub const MAX_BLOCKS_PER_PROPOSER_SLOT: usize = 8;
/// Roots without an imported block whose payload or PTC votes are kept. The oldest is evicted first.
pub const MAX_UNKNOWN_PAYLOAD_ROOTS: usize = 4096;
/// Justified balance lists in memory: one for the reported head and one for a duty's epoch.
pub const MAX_CACHED_BALANCES: usize = 2;
/// Votes for one branch in one slot and committee that stay sparse. More of them form a group.
pub const MAX_SPARSE_VOTER_COUNT: usize = 255;
/// With spill options: the vote groups of one slot that no block includes and that are kept after the
/// vote window. Those with the most voters stay. See `ForkChoice::has_reopened_expired_votes`.
pub const MAX_EXPIRED_GROUPS_PER_SLOT: usize = 16;
/// Epochs before the vote window whose votes stay in memory, and likewise epochs of PTC seats. The
/// others are spilled. A chain that finalizes has fewer.
pub const MAX_RESIDENT_EPOCHS: usize = 8;
/// The horizon of folding is a multiple of this many epochs.
pub const HORIZON_STEP_EPOCHS: u64 = 8;
/// The fewest blocks or clusters that are folded together. Most clusters have less than twice as many.
pub const FOLD_CLUSTER_FANOUT: usize = 16;
/// Old blocks whose clusters a fold has in memory at once, to add the children that have passed the horizon.
pub const MAX_UNFOLDED_PARENTS: usize = 64;
/// Included vote groups whose bookkeeping waits for `ForkChoice::run_deferred_work`.
pub const MAX_DEFERRED_INCLUSIONS: usize = 32;
/// Vote groups whose new gossip waits for the next head, to be counted in validator order.
pub const MAX_DEFERRED_VOTE_GROUPS: usize = 128;
/// Upper bound of the committee positions of a vote, exclusive.
pub const MAX_COMMITTEE_SIZE: usize = 1 << 22;
/// The highest slot of a block or vote. A vote target stores `slot + 1` in 32 bits.
pub const MAX_SLOT: Slot = u32::MAX as Slot - 1;
/// The highest sum of justified balances. It leaves room for the boost and for weight in transit.
pub const MAX_TOTAL_BALANCE: Gwei = 1 << 62;
