//! Limits of the operation pool.

use cassowary_types::Slot;

/// Pooled operations: 128 full blocks.
pub const MAX_POOLED_OPERATIONS: usize = 4096;
/// Their encoded size.
pub const MAX_POOLED_BYTES: usize = 4 * 1024 * 1024;
/// Exits and owner changes need no fee and rank first, so they get only this fraction of each limit, and
/// of a block for which other operations wait.
pub const FREE_SHARE_DIVISOR: usize = 2;
/// Pooled operations of one account.
pub const MAX_OPERATIONS_PER_ACCOUNT: usize = 64;
/// A replacement raises the fee by this fraction, and by at least `min_operation_fee`.
pub const FEE_INCREASE_DIVISOR: u64 = 8;
/// Encoded size of one peer's operations that wait for verification.
pub const MAX_UNVERIFIED_BYTES_PER_PEER: usize = 512 * 1024;
/// The same for all peers. The peer with the most bytes loses its newest operation.
pub const MAX_UNVERIFIED_BYTES: usize = 2 * 1024 * 1024;
/// Operations that one call examines without starting a verification.
pub const MAX_REFUSALS_PER_POLL: usize = 64;
/// Encoded size of the operations of recent blocks, which return to the pool if a block is orphaned.
/// Those of orphaned blocks have the same limit.
pub const MAX_RECENT_BYTES: usize = 2 * 1024 * 1024;
/// An operation that arrives before its predecessor, or before the block that funds it, is retried for
/// this many slots.
pub const DEFERRAL_SLOTS: Slot = 2;
/// An operation is published again once a block could have included it in this many consecutive slots.
/// It exceeds the one slot for which the relay drops further copies.
pub const REPUBLICATION_SLOTS: Slot = 3;
/// The most that one slot publishes again, in units of `UNIT_BYTES`.
pub const MAX_REPUBLISHED_UNITS: usize = 256;
/// Clients' operations that are not yet finalized: a full pool, and the blocks of 8 epochs.
pub const MAX_SUBMITTED_OPERATIONS: usize = 3 * MAX_POOLED_OPERATIONS;
/// Their encoded size.
pub const MAX_SUBMITTED_BYTES: usize = 6 * 1024 * 1024;
/// Senders whose retained operations one slot compares with the head. Further ones follow in the next.
pub const MAX_REVIEWED_SENDERS_PER_SLOT: usize = 1024;
/// A sender's retained operations are dropped if the head refuses the next of them for this long, or
/// at once near the limits.
pub const MAX_BLOCKED_SLOTS: Slot = 512;
/// The rate limits count an operation once for each started unit of its encoding. A transfer is one unit.
pub const UNIT_BYTES: usize = 256;
/// The units that clients can submit in a slot, which is the operations of 8 blocks.
pub const SUBMITTED_UNITS_PER_SLOT: usize = 256;
/// The same for the operations of peers and of orphaned blocks. A flood through one node leaves half.
pub const FORWARDED_UNITS_PER_SLOT: usize = 2 * SUBMITTED_UNITS_PER_SLOT;
/// Unused units accumulate for this many slots, so a client can fill an empty pool at once.
pub const BURST_SLOTS: usize = 20;
/// Shorter slots get proportionally fewer units, because the limits of peers count seconds.
pub const MIN_FULL_RATE_SLOT_MS: u64 = 250;
