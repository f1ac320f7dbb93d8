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
pub const MAX_RECENT_BYTES: usize = 2 * 1024 * 1024;
/// A client's repeated submission is published again after this many slots.
pub const REPUBLICATION_SLOTS: Slot = 8;
