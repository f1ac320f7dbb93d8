//! Bounds and time constants of downloading and serving.

use std::time::Duration;

use cassowary_types::memory::PoolLimit;

const MIB: usize = 1024 * 1024;

/// Bytes reserved for responses that are in flight, being verified or being written. They shrink with the
/// shared memory budget, down to the largest chunk from a 0.5.3 peer and a dozen pieces.
pub const RESERVED_POOL: PoolLimit = PoolLimit { guaranteed_bytes: 58 * MIB, max_bytes: 96 * MIB };
/// Requests in flight, and the upper bound of the window.
pub const MAX_REQUESTS: usize = 56;
/// Requests that are in flight, being verified or being written.
pub const MAX_OPEN_REQUESTS: usize = MAX_REQUESTS * crate::download::OPEN_REQUEST_FACTOR;
/// No request to a peer that has delivered is repeated sooner.
pub const MIN_HEDGING_DELAY: Duration = Duration::from_secs(1);
/// The transport ends a request after this time without progress.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(12);
/// Consecutive failures after which a peer is reported for a broken claim.
pub const BROKEN_CLAIM_FAILURE_COUNT: u32 = 3;
pub const DOWNLOAD_STALL_TIME: Duration = Duration::from_secs(2);

/// The node protects this many delivering peers from eviction. With as many, a stall starts no search.
pub const TARGET_SOURCE_COUNT: usize = 12;
/// Peers with a verified response that are still proven after one reconnection.
pub const MAX_RECENT_SOURCES: usize = 64;
/// It searches until this many peers have missing items or are downloading. Busy peers share their
/// upload equally, so a node that accepts no inbound connection needs as many as any other.
pub const MAX_CANDIDATE_COUNT: usize = 24;
/// Up to this many missing items, it first waits `SMALL_DOWNLOAD_SEARCH_DELAY` for its own peers.
pub const SMALL_DOWNLOAD_ITEM_COUNT: u64 = 8;
pub const SMALL_DOWNLOAD_SEARCH_DELAY: Duration = Duration::from_secs(4);
/// The search interval is a quarter of the time since the sources changed, within these bounds.
pub const MIN_SEARCH_INTERVAL: Duration = Duration::from_secs(1);
pub const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(30);
/// The upper bound without an anchor. The node is idle until then, and only the few nodes that
/// followed the chain through an old checkpoint serve it.
pub const MAX_CHECKPOINT_SEARCH_INTERVAL: Duration = Duration::from_secs(1);

/// A peer's next announcement is requested this long after its last, so that changes share one.
pub const MIN_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(200);
/// It is longer for a joiner that already offers many missing items.
pub const POLL_DELAY_PER_OFFERED_ITEM: Duration = Duration::from_millis(10);
pub const MAX_POLL_DELAY: Duration = Duration::from_secs(2);
/// A node answers an availability request after this time even without a change.
pub const MAX_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(12);
/// The delay after an availability or checkpoint status request that brought no usable answer.
pub const POLL_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Above the default peer table with all its probes. Further peers take turns.
pub const MAX_CONCURRENT_POLLS: usize = 128;

/// Items that clients asked for. A further one displaces the oldest.
pub const MAX_PRIORITIZED_ITEMS: usize = 64;
/// Candidates compared for one request, which keeps a download linear in the item count.
pub const MAX_SCANNED_CANDIDATES: usize = 4096;
/// Beyond this many items of a kind, neighbours share their random rank. That bounds the ranges that a node lists
/// during its download, and the manifests that each of its commits writes.
pub const MAX_RANKED_RUNS: u64 = 576;
/// The newest items of a kind, which precede equally rare older ones.
pub const RECENT_ITEM_COUNT: u64 = 4;

pub const MAX_QUEUED_UPLOADS: usize = 256;
/// A request that has waited this long is refused as busy, so that its sender asks elsewhere.
pub const MAX_UPLOAD_QUEUE_TIME: Duration = Duration::from_millis(750);
/// Bytes of responses that are being read or sent.
pub const MAX_UPLOAD_BYTES: usize = 64 * MIB;
/// A response that has taken this long may be displaced at that limit. It exceeds the transport's
/// `RESPONSE_GRACE_PERIOD`, after which the transport drops the slowest response for a new one.
pub const SLOW_UPLOAD_TIME: Duration = Duration::from_secs(6);
/// After a slow response was discarded, its peer displaces no other for this time, which doubles.
pub const SLOW_READER_BACKOFF: Duration = Duration::from_secs(30);
/// What the large responses to such peers leave free of `MAX_UPLOAD_BYTES`.
pub const FAST_READER_BYTES: usize = 16 * MIB;
/// No response starts while the uplink needs this long for those that have started.
pub const UPLOAD_BACKLOG_TIME: Duration = Duration::from_millis(500);
/// The same limit until the uplink's rate is known.
pub const INITIAL_UPLOAD_BACKLOG_BYTES: usize = MIB;
/// What a response counts towards that limit while it is being read.
pub const TYPICAL_RESPONSE_BYTES: usize = 400_000;
/// A peer's first `JOINING_BYTES` of checkpoint states and finalized blocks get `JOINING_WEIGHT`
/// times the share of a backfill. They cover a state and 64 epochs at `JOINING_VALIDATOR_COUNT`
/// registered validators, and grow in proportion to a larger registry.
pub const JOINING_BYTES: usize = 16 * MIB;
pub const JOINING_VALIDATOR_COUNT: usize = 300_000;
pub const JOINING_WEIGHT: usize = 32;
/// Such responses that a peer may hold beyond what it has recently read.
pub const JOINING_UNREAD_BYTES: usize = 2 * MIB;
/// The credit that a peer earns for what it uploads to this node. The rest is shared equally.
pub const RECIPROCATED_PERCENT: usize = 90;
/// The credit that a peer can save up while it has no request waiting.
pub const MAX_UPLOAD_CREDIT_BYTES: isize = 5 * TYPICAL_RESPONSE_BYTES as isize;
/// A discarded response delays its peer by this multiple of its length, also after a reconnection.
pub const UNREAD_COST_FACTOR: usize = 2;
/// How long, and how many, uploaded items a holder names in its announcements.
pub const RECENT_UPLOAD_TIME: Duration = Duration::from_secs(120);
pub const MAX_RECENT_UPLOADS: usize = 1024;

/// A holder protects this many peers with checkpoint or finalized block requests from eviction: each until it has sent
/// none for `JOINER_IDLE_TIMEOUT`, and for at most `MAX_JOINER_PROTECTION_TIME` of a connection.
pub const MAX_PROTECTED_JOINERS: usize = 16;
pub const JOINER_IDLE_TIMEOUT: Duration = Duration::from_secs(6);
pub const MAX_JOINER_PROTECTION_TIME: Duration = Duration::from_secs(30);
