//! Limits of the reads that clients cause.

use std::time::Duration;

use cassowary_storage::MIN_SERVED_CHECKPOINT_EPOCHS;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::memory::PoolLimit;

const MIB: usize = 1024 * 1024;

/// A read ends after this time unless a holder is delivering its item.
pub const STALLED_READ_TIMEOUT: Duration = Duration::from_secs(4);
/// The longest wait of a read. It is below the 10 s after which the light client asks another server.
pub const READ_TIMEOUT: Duration = Duration::from_secs(8);
/// A fetch outlasts its last read by this time, so that a client's retry continues it.
pub const RETRY_GRACE_PERIOD: Duration = Duration::from_secs(5);
/// Beyond it, the client with the most waiting reads loses its newest.
pub const MAX_WAITING_READ_COUNT: usize = 256;
pub const MAX_FETCH_COUNT: usize = 64;
pub const MAX_FETCHES_PER_CLIENT: usize = 48;

/// Fetched blocks and payloads. The guarantee fits the largest payload.
pub const READ_CACHE_POOL: PoolLimit =
    PoolLimit { guaranteed_bytes: 11 * MIB, max_bytes: 32 * MIB };
/// An unused item leaves the cache after this time.
pub const READ_CACHE_IDLE_TIMEOUT: Duration = Duration::from_secs(300);

/// The payloads that are fetched ahead of one sequential reader, by their expected size and by their count.
pub const READ_AHEAD_BYTES: usize = 8 * MIB;
pub const MAX_READ_AHEAD_COUNT: usize = 32;
/// Blocks are fetched ahead in aligned groups of this many slots.
pub const BLOCK_GROUP_SLOTS: u16 = 64;

/// Timeouts are checked, and the holders of one segment are searched, at this interval.
pub const REFRESH_INTERVAL: Duration = Duration::from_millis(250);
/// A peer that has refused an item is asked again within this time, since it may be backfilling.
pub const REFUSAL_LIFETIME: Duration = Duration::from_secs(2);
/// After this time, a fetch also asks the peers that do not claim its segment.
pub const FALLBACK_DELAY: Duration = Duration::from_secs(1);
/// By default every peer has this many of the newest slots, so they need no search at first.
pub const RECENT_BLOCK_SLOTS: u64 = MIN_SERVED_CHECKPOINT_EPOCHS * SLOTS_PER_EPOCH;
pub const RECENT_PAYLOAD_SLOTS: u64 = 8192;
