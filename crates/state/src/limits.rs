//! Named limits of the state crate.

pub use cassowary_types::constants::MAX_LIST_LENGTH;

/// Epochs whose committees stay in memory. Each costs 4 bytes per validator.
pub const MAX_CACHED_SHUFFLING_COUNT: usize = 5;
/// Committees whose aggregate key stays in memory.
pub const MAX_CACHED_COMMITTEE_KEY_COUNT: usize = 96;
/// Messages whose verified BLS aggregates stay in memory.
pub const MAX_VERIFIED_MESSAGE_COUNT: usize = 24;
/// The size of those aggregates, with their committees.
pub const MAX_VERIFIED_PART_BYTES: usize = 2 * 1024 * 1024;
/// Builders at genesis.
pub const MAX_BUILDER_COUNT: usize = 4096;
/// Signatures of operations and proofs of deposits whose result stays in memory.
pub const MAX_CACHED_SIGNATURE_COUNT: usize = 16_384;
/// Deposits that one epoch transition registers or refunds. Part of the chain's rules.
pub const MAX_DEPOSITS_PER_EPOCH: usize = 256;
/// The length that the deposit queue cannot exceed, which is 4 MiB and 64 epochs. Part of the rules of version 3.
pub const MAX_PENDING_DEPOSIT_COUNT: usize = 64 * MAX_DEPOSITS_PER_EPOCH;
/// Validators whose rewards one epoch transition withdraws. Part of the chain's rules.
pub const MAX_SWEPT_VALIDATORS_PER_EPOCH: usize = 8192;
/// Upper bound of the length of an encoded state manifest.
pub const MAX_MANIFEST_BYTES: usize = 128 * 1024;
/// Upper bound of the length of a state piece.
pub const MAX_PIECE_BYTES: usize = 512 * 1024;
