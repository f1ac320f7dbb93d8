//! Bounds and time constants of downloading and serving.

use std::time::Duration;

use cassowary_types::memory::PoolLimit;

const MIB: usize = 1024 * 1024;

/// Bytes reserved for responses that are in flight, being verified or being written.
pub const MAX_RESERVED_BYTES: usize = 96 * MIB;
/// The reservations shrink with the shared memory budget.
pub const RESERVED_POOL: PoolLimit = PoolLimit {
    guaranteed_bytes: MAX_RESPONSE_BYTES + PROVEN_RESERVED_BYTES,
    max_bytes: MAX_RESERVED_BYTES,
};
/// The part of `MAX_RESERVED_BYTES` that peers without a verified response may hold together.
pub const MAX_PROBE_RESERVED_BYTES: usize = MAX_RESERVED_BYTES / 2;
/// What those peers leave of `RESERVED_POOL` at any size. The largest payload fits.
pub const PROVEN_RESERVED_BYTES: usize = 12 * MIB;
/// The response limit of a request, unless the peer has announced a larger item.
pub const DEFAULT_RESPONSE_BYTES: usize = MIB;
/// The largest item.
pub const MAX_RESPONSE_BYTES: usize = crate::MAX_CHUNK_BYTES;
/// Responses above this size share `MAX_RESPONSE_BYTES` among proven peers, and as much among the
/// others, so false size claims block little.
pub const LARGE_RESPONSE_BYTES: usize = 4 * MIB;
/// Requests in flight, and the upper bound of the window.
pub const MAX_REQUESTS: usize = 56;
/// Requests in flight under a download limit, plus one for each `MIN_BYTES_PER_SECOND` of it.
pub const MIN_CAPPED_REQUESTS: usize = 2;
/// Fewer senders on home links may not fill a downlink, and each one that rejoins starts with a burst.
pub const MIN_WINDOW: usize = 4;
/// A source with this many responses a second is fast. One in a swarm on home links sends about one.
pub const FAST_RESPONSE_RATE: f64 = 2.7;
/// The window shrinks while round trips exceed their minimum by more than the senders' own target,
/// and grows while the excess is below `IDLE_QUEUEING_DELAY`.
pub const TARGET_QUEUEING_DELAY: Duration = Duration::from_millis(12);
pub const IDLE_QUEUEING_DELAY: Duration = Duration::from_millis(3);
/// Requests that are in flight, being verified or being written.
pub const MAX_OPEN_REQUESTS: usize = 192;
pub const MAX_REQUESTS_PER_PEER: usize = 12;
/// A peer's share of the window is at most the responses that it delivers in this time, plus one.
pub const TARGET_LATENCY: Duration = Duration::from_millis(750);

/// A request times out after this time plus its response limit at `MIN_BYTES_PER_SECOND`.
pub const BASE_REQUEST_TIMEOUT: Duration = Duration::from_secs(12);
pub const MIN_BYTES_PER_SECOND: usize = 256 * 1024;
/// A request is a straggler after this multiple of the mean latency, or half of it for an unproven peer.
pub const STRAGGLER_LATENCY_FACTOR: u32 = 4;
pub const MIN_STRAGGLER_AGE: Duration = Duration::from_secs(1);

pub const MIN_BACKOFF: Duration = Duration::from_millis(125);
pub const MAX_BUSY_BACKOFF: Duration = Duration::from_secs(1);
pub const MAX_FAILURE_BACKOFF: Duration = Duration::from_secs(16);
/// The longest pause between a peer's failed probes outside the limits for unproven peers.
pub const MAX_RETRY_BACKOFF: Duration = Duration::from_secs(3600);
/// An unproven peer loses its turn once the probes that it refused as busy have lasted this long in total.
pub const MAX_BUSY_DURATION: Duration = BASE_REQUEST_TIMEOUT;
/// Consecutive failures after which a peer is reported for a broken claim.
pub const BROKEN_CLAIM_FAILURE_COUNT: u32 = 3;

/// Requests that the new identities of one claim class may waste in a burst.
pub const MAX_PROBE_CREDIT: f64 = 12.0;
/// Such requests that a verified response earns for each class.
pub const PROBE_CREDIT_PER_RESPONSE: f64 = 0.02;
/// The charge for a probe without a response. Honest peers disconnect too.
pub const UNANSWERED_PROBE_COST: f64 = 0.5;
/// Time that earns one more such request: normally, for each `TARGET_SOURCE_COUNT` proven peers;
/// while nothing arrives or fewer than `MIN_SOURCE_COUNT` peers are proven; and while nothing
/// arrives and none is.
pub const PROBE_INTERVAL: Duration = Duration::from_secs(8);
pub const SCARCE_SOURCE_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A search adds four peers a second.
pub const STALLED_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Half of the time for which a full peer table keeps a new source.
pub const TRIAL_PROBE_TIMEOUT: Duration = Duration::from_secs(2);
pub const MIN_SOURCE_COUNT: usize = 4;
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
