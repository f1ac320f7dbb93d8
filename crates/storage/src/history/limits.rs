//! Limits of the history store's requests, caches and files.

/// Limit of `slot_count` in `HistoryReader::get_records`.
pub const MAX_RECORD_RANGE_SLOTS: u64 = 256;
/// Cached chunk indices, of under 3 KB each. They cover any 2,097,152 consecutive slots.
pub const CHUNK_INDEX_CACHE_SIZE: usize = 8192;
/// Cached trees of trusted checkpoints, of about 30 KB each at 132 periods.
pub const TRUSTED_STATE_CACHE_SIZE: usize = 32;
/// Cached chunk suffixes, of up to 600 KB each. A node has at most one for each join.
pub const SUFFIX_CACHE_SIZE: usize = 8;
/// Size of each of the two copies of a period's manifest.
pub const MANIFEST_RECORD_BYTES: u64 = 12 * 1024;
/// Pruning removes whole payload files, so it keeps fewer than this many slots too many.
pub const SLOTS_PER_PAYLOAD_FILE: u64 = 1024;
/// Slots before the anchor whose payloads `PayloadRetention::Auto` backfills.
pub const AUTO_PAYLOAD_BACKFILL_SLOTS: u64 = 8192;
