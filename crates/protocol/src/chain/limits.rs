//! Bounds of the chain's caches and of the work that peers can cause.

use cassowary_types::Slot;
use cassowary_types::memory::PoolLimit;

/// Bytes that the cached states add to the oldest one, counting shared data once. It grows in
/// proportion to a registry beyond `MAX_VALIDATOR_COUNT`.
pub const MAX_STATE_CACHE_BYTES: usize = 48 * 1024 * 1024;
/// The pinned states stay in any case.
pub const STATE_CACHE_POOL: PoolLimit =
    PoolLimit { guaranteed_bytes: 24 * 1024 * 1024, max_bytes: MAX_STATE_CACHE_BYTES };
/// Cached states of epoch checkpoints, which justification and finality need later.
pub const MAX_CHECKPOINT_STATES: usize = 4;
/// Other cached states, besides the finalized, head and precomputed ones.
pub const MAX_RECENT_STATES: usize = 8;
/// Shufflings of blocks that are two or more epochs older than the shuffling.
pub const MAX_CACHED_SHUFFLINGS: usize = 64;
pub const MAX_CACHED_PTCS: usize = 96;
/// The newest imported blocks keep their header and bid in memory, and the others are read from the store.
pub const MAX_RESIDENT_HEADERS: usize = 512;
/// Older blocks that peers' messages have named, and that wait for a job to read them.
pub const MAX_QUEUED_PREFETCHES: usize = 1024;
/// One peer's share of them, and the blocks that one job reads.
pub const MAX_PREFETCHES_PER_PEER: usize = 64;
/// The blocks that such jobs have read last keep their header and bid in memory.
pub const MAX_PREFETCHED_HEADERS: usize = 256;
/// Branch contexts outside the store's table. Each keeps its own version of the exit queue, of about 6 KB.
pub const MAX_UNSAVED_CONTEXTS: usize = 512;
/// Batches of saved contexts whose exit queues, of up to 4 bytes a validator, are in memory.
pub const MAX_CACHED_EXIT_QUEUE_BATCHES: usize = 4;
/// Blocks between two summaries, which a start has to restore.
pub const SUMMARY_INTERVAL_BLOCKS: usize = 256;
/// `Chain::precompute` folds and begins summaries. If sync outruns it by this many blocks, the import does.
pub const MAX_OVERDUE_BLOCKS: usize = 256;
/// From this many blocks on, the chain writes summaries and fork choice folds the old blocks, which it
/// repeats after half as many more. A chain that finalizes has far fewer.
pub const LONG_CHAIN_BLOCK_COUNT: usize = 2048;
/// The newest slots, which fork choice never folds.
pub const UNFOLDED_SLOTS: Slot = 512;

/// Slots between the stored states of a branch, which bound the replay of a regeneration.
pub const STORED_STATE_INTERVAL: Slot = 256;
/// The same for a finalizing chain that forward sync is far behind. Only a restart replays those blocks.
pub const SYNC_STORED_STATE_INTERVAL: Slot = 8 * STORED_STATE_INTERVAL;
/// Blocks between two stored states that a start reads at once, to restore them without a replay.
pub const MAX_STALLED_RUN_BLOCKS: usize = 2 * STORED_STATE_INTERVAL as usize;
/// Imports stop storing states in an interval that has this many.
pub const MAX_STORED_STATES_PER_INTERVAL: usize = 3;

/// Slots that gossip can make the node replay or skip in one slot.
pub const GOSSIP_REGENERATION_SLOTS: Slot = 128;
/// Slots that requested blocks can make the node replay or skip in one slot. Requested votes get as many.
pub const REQUESTED_REGENERATION_SLOTS: Slot = 1024;
/// Slots times validators that take about an eighth of a millisecond to replay. Where slots are short
/// and states large, both budgets shrink so that peers cannot fill a slot with regeneration.
pub const REPLAYED_VALIDATOR_SLOTS_PER_MS: u64 = 75_000;
/// The budgets shrink to no less than these.
pub const MIN_REQUESTED_REGENERATION_SLOTS: Slot = 128;
pub const MIN_GOSSIP_REGENERATION_SLOTS: Slot = 32;
/// What reading a stored state is charged, in slots.
pub const STATE_READ_COST_SLOTS: Slot = 64;
/// Advancing the head or the cached parent of a requested block this far is never charged.
pub const MAX_UNCHARGED_GAP_SLOTS: Slot = 64;
/// Regenerating a shuffling other than the head's is charged one slot per this many validators.
pub const SHUFFLED_VALIDATORS_PER_SLOT: usize = 16_384;

/// Fewer consecutive blocks are not worth waking the thread pool.
pub const MIN_PARALLEL_BLOCK_COUNT: usize = 8;
/// Bounds the post-states that wait for their import, and the work that an invalid block wastes.
pub const MAX_PARALLEL_SLOTS: Slot = 160;

/// The *fork budget* bounds the work for blocks and replays that no peer's head and no weight of votes calls for.
/// Its unit is a replayed slot, about 0.5 ms. Gossip may use only the upper half, so that fetches keep up with it.
pub const MAX_FORK_BUDGET_SLOTS: Slot = 4096;
/// Less than half of what a follower needs for a slot.
pub const FORK_BUDGET_SLOTS_PER_SLOT: Slot = 32;
/// What a block is charged, with its payload and the forwarding of both.
pub const FORK_BLOCK_SLOTS: Slot = 16;
/// With less in the budget, a peer's other leaves are not fetched.
pub const MIN_FORK_FETCH_SLOTS: Slot = 4 * FORK_BLOCK_SLOTS;
/// Of a usual vote, and of its block at that time unless that was the head.
pub const MAX_USUAL_VOTE_AGE_SLOTS: Slot = 4;
/// A dense vote has at least the committee divided by this, which is a quarter of a subnet.
pub const DENSE_VOTE_DIVISOR: usize = 256;

/// Blocks of one slot that are always imported. Two sides of a partition need no more.
pub const FREE_BLOCKS_PER_SLOT: usize = 2;
/// Further blocks of a slot that are off the head's proposer schedule, or beyond a proposer's
/// limit, draw on an allowance of this size.
pub const MAX_SURPLUS_BLOCKS: u64 = 8192;
pub const SURPLUS_BLOCKS_PER_SLOT: u64 = 2;
/// Blocks that the votes of one slot's stake exempt from the allowance. On an honest branch of any
/// stake, that many votes follow each block.
pub const ENDORSED_BLOCKS_PER_SLOT: u64 = 8;
/// Aggregates that one attempt to endorse blocks verifies.
pub const MAX_ENDORSING_VOTES: usize = 128;
/// Endorsed blocks that are remembered until their import: those of all queued responses.
pub const MAX_ENDORSED_ROOTS: usize = 1024;
/// Blocks of one peer's branch that wait for the sync committee's endorsement, at 8 bytes each: two periods.
pub const MAX_SCANNED_BLOCKS: usize = 16_384;

/// Restorations of a running node's chain after the same damage. One more in the same epoch stops the node.
pub const MAX_REPAIRS_PER_EPOCH: usize = 4;
/// For this long, a peer's message whose state needs a damaged block is ignored. It then causes a repair.
pub const MAX_REPLACEMENT_SLOTS: Slot = 16;
