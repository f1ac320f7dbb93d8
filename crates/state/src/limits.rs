//! Named limits of the state crate.

/// Epochs whose committees stay in memory. Each costs 4 bytes per validator.
pub const MAX_CACHED_SHUFFLING_COUNT: usize = 5;
/// Committees whose aggregate key stays in memory.
pub const MAX_CACHED_COMMITTEE_KEY_COUNT: usize = 8;
/// Builders at genesis.
pub const MAX_BUILDER_COUNT: usize = 4096;
/// The limit of each list of validators, builders and accounts in version 2.
pub const MAX_LIST_LENGTH: usize = 1 << 31;
/// Upper bound of the length of an encoded state manifest.
pub const MAX_MANIFEST_BYTES: usize = 128 * 1024;
/// Upper bound of the length of a state piece.
pub const MAX_PIECE_BYTES: usize = 512 * 1024;
