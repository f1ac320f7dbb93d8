//! Bounds and time constants of downloading and serving.

use std::time::Duration;

const MIB: usize = 1024 * 1024;

/// Bytes reserved for responses that are in flight, being verified or being written.
pub const MAX_RESERVED_BYTES: usize = 96 * MIB;
/// The part of `MAX_RESERVED_BYTES` that peers without a verified response may hold together.
pub const MAX_TRIAL_RESERVED_BYTES: usize = MAX_RESERVED_BYTES / 2;
/// The response limit of a request, unless the peer has announced a larger item.
pub const DEFAULT_RESPONSE_BYTES: usize = MIB;
/// The largest item.
pub const MAX_RESPONSE_BYTES: usize = crate::MAX_CHUNK_BYTES;
/// Responses above this size share `MAX_RESPONSE_BYTES`, so false size claims block little.
pub const LARGE_RESPONSE_BYTES: usize = 4 * MIB;
/// Requests in flight.
pub const MAX_REQUESTS: usize = 56;
/// Requests that are in flight, being verified or being written.
pub const MAX_OPEN_REQUESTS: usize = 192;
pub const MAX_REQUESTS_PER_PEER: usize = 12;
/// A peer's window is the number of responses that it delivers in this time.
pub const TARGET_LATENCY: Duration = Duration::from_millis(750);

/// A request times out after this time plus its response limit at `MIN_BYTES_PER_SECOND`.
pub const BASE_REQUEST_TIMEOUT: Duration = Duration::from_secs(12);
pub const MIN_BYTES_PER_SECOND: usize = 256 * 1024;
/// A request is a straggler after this multiple of the mean latency, or half of it on trial.
pub const STRAGGLER_LATENCY_FACTOR: u32 = 4;
pub const MIN_STRAGGLER_AGE: Duration = Duration::from_secs(1);

pub const MIN_BACKOFF: Duration = Duration::from_millis(125);
pub const MAX_BUSY_BACKOFF: Duration = Duration::from_secs(1);
pub const MAX_FAILURE_BACKOFF: Duration = Duration::from_secs(16);
/// Consecutive failures after which a peer is reported for a broken claim.
pub const BROKEN_CLAIM_FAILURE_COUNT: u32 = 3;

/// Requests that the new identities of one claim class may waste in a burst.
pub const MAX_TRIAL_CREDIT: f64 = 12.0;
/// Such requests that a verified response earns for each class.
pub const TRIAL_CREDIT_PER_RESPONSE: f64 = 0.02;
/// The charge for a trial without a response. Honest peers disconnect too.
pub const UNANSWERED_TRIAL_COST: f64 = 0.5;
/// Time that earns one more such request: normally; while nothing arrives or fewer than
/// `MIN_SOURCE_COUNT` peers are proven; and while nothing arrives and none is.
pub const TRIAL_INTERVAL: Duration = Duration::from_secs(8);
pub const SCARCE_SOURCE_TRIAL_INTERVAL: Duration = Duration::from_secs(1);
pub const STALLED_TRIAL_INTERVAL: Duration = Duration::from_millis(125);
pub const MIN_SOURCE_COUNT: usize = 4;
pub const DOWNLOAD_STALL_TIME: Duration = Duration::from_secs(2);

/// The node protects this many delivering peers from eviction. With as many, a stall starts no search.
pub const TARGET_SOURCE_COUNT: usize = 12;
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

/// Interval of availability requests to a peer that is downloading too.
pub const MIN_POLL_INTERVAL: Duration = Duration::from_millis(400);
/// The interval doubles up to this value while a peer's inventory does not change.
pub const MAX_POLL_INTERVAL: Duration = Duration::from_secs(12);
pub const MAX_CONCURRENT_POLLS: usize = 32;

/// Items that clients asked for. A further one displaces the oldest.
pub const MAX_PRIORITIZED_ITEMS: usize = 64;
/// Candidates compared for one request, which keeps a download linear in the item count.
pub const MAX_SCANNED_CANDIDATES: usize = 4096;
/// The newest items of a kind, which precede equally rare older ones.
pub const RECENT_ITEM_COUNT: u64 = 4;

pub const MAX_QUEUED_UPLOADS: usize = 256;
pub const MAX_QUEUED_UPLOADS_PER_PEER: usize = 16;
/// A request that has waited this long is refused as busy, so that its sender asks elsewhere.
pub const MAX_UPLOAD_QUEUE_TIME: Duration = Duration::from_millis(750);
/// Bytes of responses that are being read or sent.
pub const MAX_UPLOAD_BYTES: usize = 64 * MIB;
/// Bounds of the responses being sent at once, stalled ones aside.
pub const UPLOAD_WINDOW_RANGE: std::ops::RangeInclusive<usize> = 4..=32;
/// The upload window shrinks when a response takes longer than this to send.
pub const TARGET_UPLOAD_TIME: Duration = Duration::from_millis(900);
/// A shorter response counts only in proportion towards the window's growth and the mean time.
pub const FULL_UPLOAD_BYTES: usize = MIB / 4;
/// A response that is unsent after twice the mean time, within these bounds, leaves the window, and
/// its peer gets no other. With a fixed time, a slow link would start ever more responses.
pub const MIN_UPLOAD_STALL_TIME: Duration = Duration::from_secs(2);
pub const MAX_UPLOAD_STALL_TIME: Duration = Duration::from_secs(8);
/// A peer that has not read a response after this time is served only when no other peer waits,
/// until it reads one sooner. The last `MAX_UNREAD_PEERS` are remembered across reconnections.
pub const UNREAD_RESPONSE_TIME: Duration = Duration::from_secs(10);
pub const MAX_UNREAD_PEERS: usize = 256;

/// The upload is congested for this time after a request has timed out in its queue.
pub const CONGESTION_TIME: Duration = Duration::from_secs(3);
/// How long, and how many, uploaded items a congested holder leaves out of its announcements.
pub const RECENT_UPLOAD_TIME: Duration = Duration::from_secs(30);
pub const MAX_RECENT_UPLOADS: usize = 1024;
/// It announces them to a peer that has requested no other item in this time.
pub const MAX_HIDING_TIME: Duration = Duration::from_secs(5);
/// How long it answers busy to a peer that asks for a checkpoint which other joiners serve.
pub const CHECKPOINT_DEFERRAL_TIME: Duration = Duration::from_secs(2);

/// A holder protects this many peers with checkpoint or finalized block requests from eviction: each until it has sent
/// none for `JOINER_IDLE_TIMEOUT`, and for at most `MAX_JOINER_PROTECTION_TIME` of a connection.
pub const MAX_PROTECTED_JOINERS: usize = 16;
pub const JOINER_IDLE_TIMEOUT: Duration = Duration::from_secs(6);
pub const MAX_JOINER_PROTECTION_TIME: Duration = Duration::from_secs(30);
