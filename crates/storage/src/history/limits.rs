//! Limits of the history store's requests, caches and files.

/// Limit of `slot_count` in `HistoryReader::get_records`.
pub const MAX_RECORD_RANGE_SLOTS: u64 = 256;
/// Cached indices of records, and as many of blocks, of under 3 KB each. They cover any 2,097,152 consecutive slots.
pub const CHUNK_INDEX_CACHE_SIZE: usize = 8192;
/// Cached trees of trusted checkpoints, of about 30 KB each at 132 periods.
pub const TRUSTED_STATE_CACHE_SIZE: usize = 32;
/// Slots before the anchor whose payloads `Retention::Auto` backfills and keeps.
pub const AUTO_PAYLOAD_RETENTION_SLOTS: u64 = 8192;
/// Parts that one lookup of an old block adds to the index of roots, which bounds its time.
pub const MAX_INDEXED_PARTS_PER_LOOKUP: usize = if cfg!(test) { 2 } else { 512 };
