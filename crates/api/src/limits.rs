//! Limits of the server and the client.

use std::time::Duration;

use cassowary_types::memory::PoolLimit;
use cassowary_types::p2p::Topic;

const MIB: usize = 1024 * 1024;

/// Open connections, event streams included. A further one waits in the listen backlog.
pub const MAX_CONNECTION_COUNT: usize = 12_288;
/// Idle connections and event streams at which responses get `Connection: close`.
pub const MAX_PERSISTENT_CONNECTION_COUNT: usize = 10_752;
/// Idle connections and event streams up to which none is evicted. The remaining connections
/// outnumber the requests that fit in `MAX_REQUEST_MEMORY_BYTES`, which may all stall.
pub const IDLE_EVICTION_THRESHOLD_COUNT: usize = 11_136;
const _: () = assert!(
    MAX_CONNECTION_COUNT - IDLE_EVICTION_THRESHOLD_COUNT > MAX_REQUEST_MEMORY_BYTES / REQUEST_BYTES
);
/// How long new connections wait without a break before idle ones are evicted for them.
pub const IDLE_EVICTION_DELAY: Duration = Duration::from_secs(1);
/// Evicted idle connections that have not closed yet.
pub const MAX_PENDING_EVICTION_COUNT: usize = 256;
/// Connections that wait to be accepted. The kernel caps it at `net.core.somaxconn`.
pub const LISTEN_BACKLOG: i32 = 8192;
/// File descriptors that connections leave to the disk and the network.
pub const RESERVED_DESCRIPTOR_COUNT: usize = 4096;
/// Event streams of all client addresses. The remaining connections stay available for requests.
pub const MAX_SUBSCRIBER_COUNT: usize = 10_240;
/// A request's line and headers.
pub const MAX_REQUEST_HEAD_BYTES: usize = 16 * 1024;
/// For an idle connection to start a request, and again for the request's head to be complete. It
/// exceeds a 12 s slot so that a polling client keeps its connection.
pub const REQUEST_HEAD_TIMEOUT: Duration = Duration::from_secs(30);
pub const REQUEST_BODY_TIMEOUT: Duration = Duration::from_secs(15);
/// For a client to read `MIN_WRITE_PROGRESS_BYTES` of a response once the socket's buffer is full.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(15);
pub const MIN_WRITE_PROGRESS_BYTES: usize = 16 * 1024;
pub const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// All memory that clients can make the server hold. The next six constants divide it.
pub const MAX_API_BYTES: usize = 88 * MIB;
/// The task and socket of an idle connection or an event stream.
pub const CONNECTION_BYTES: usize = 2 * 1024;
/// What a download adds: its checksums, the JSON around its transactions, and pipelined requests.
pub const DOWNLOAD_BYTES: usize = 3 * 1024;
pub const MAX_RECORD_CACHE_BYTES: usize = 6 * MIB;
/// `MAX_EVENT_CHANNEL_COUNT` channels, and the `MAX_SUBSCRIBER_LAG` events that they share.
pub const MAX_EVENT_BYTES: usize = 4 * MIB;
/// The working memory of a read task. One that needs more is charged for it.
pub const READ_TASK_BYTES: usize = 3 * MIB;
/// What requests in progress share: their buffers, bodies, responses and larger working memory.
pub const MAX_REQUEST_MEMORY_BYTES: usize = MAX_API_BYTES
    - MAX_CONNECTION_COUNT * CONNECTION_BYTES
    - MAX_DOWNLOAD_COUNT * DOWNLOAD_BYTES
    - MAX_RECORD_CACHE_BYTES
    - MAX_EVENT_BYTES
    - MAX_BLOCKING_TASK_COUNT * READ_TASK_BYTES;
/// What requests other than the largest may hold when the process exceeds its memory budget.
pub const GUARANTEED_REQUEST_MEMORY_BYTES: usize = 12 * MIB;
/// The charge for any request: hyper's buffers, its headers, its handler and a small body.
pub const REQUEST_BYTES: usize = 48 * 1024;
/// The part of `MAX_REQUEST_MEMORY_BYTES` that responses above `MEDIUM_BODY_BYTES` leave free.
pub const RESERVED_REQUEST_BYTES: usize = 8 * MIB;
/// New requests that wait for evicted connections to close. Further ones stay in the kernel.
pub const MAX_PENDING_ADMISSION_COUNT: usize = 32;
/// A client that transfers more slowly can lose its connection when memory is exhausted.
pub const MIN_TRANSFER_BYTES_PER_S: u64 = MIB as u64;
/// A large response evicts only a download that is slower. Honest readers restart from the first byte,
/// so under the rate above they would evict each other, and none would finish.
pub const MIN_DOWNLOAD_BYTES_PER_S: u64 = 64 * 1024;
/// Stored envelopes that are sent at one time.
pub const MAX_DOWNLOAD_COUNT: usize = 512;
const _: () = assert!(MAX_DOWNLOAD_COUNT <= RESERVED_DESCRIPTOR_COUNT / 4);
/// Downloads that are new, or slow and losing packets. A further one waits, and gets 503 after the timeout.
pub const MAX_CONGESTED_DOWNLOAD_COUNT: usize = 16;
pub const DOWNLOAD_START_TIMEOUT: Duration = Duration::from_secs(2);
/// The requests after a download that its connection keeps. With more, it closes after the download.
pub const MAX_PIPELINED_BYTES: usize = 1024;
/// How far a client may fall behind either rate, and how long an idle connection is safe from eviction.
pub const TRANSFER_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// What is read of a request before its admission. It covers the whole of a typical one.
pub const UNADMITTED_INPUT_BYTES: usize = 256;
/// Unsent bytes in a socket above which the kernel takes no more. The default is 4 MiB.
pub const MAX_UNSENT_SOCKET_BYTES: u32 = 32 * 1024;
/// Covers a bootstrap, or the updates of a few periods.
pub const MEDIUM_BODY_BYTES: usize = 256 * 1024;
/// A body up to this size counts as part of `REQUEST_BYTES`.
pub const SMALL_BODY_BYTES: usize = 8 * 1024;
/// JSON is hexadecimal, and so twice as long as SSZ.
pub const MAX_BID_BODY_BYTES: usize = 4 * Topic::Bid.get_max_message_bytes();
pub const MAX_ENVELOPE_BODY_BYTES: usize = 2 * Topic::Payload.get_max_message_bytes();
/// One request's body. The largest payload always fits in SSZ, and in JSON only while memory is free.
pub const BODY_POOL: PoolLimit =
    PoolLimit { guaranteed_bytes: 11 * MIB, max_bytes: MAX_ENVELOPE_BODY_BYTES };
const _: () = assert!(BODY_POOL.guaranteed_bytes >= Topic::SealedPayload.get_max_message_bytes());

/// Requests that decode or encode blocks, updates or ranges at one time.
pub const MAX_BLOCKING_TASK_COUNT: usize = 3;
/// Reads that need more than `READ_TASK_BYTES`, such as those of payloads, at one time.
pub const MAX_LARGE_READ_TASK_COUNT: usize = 1;
/// Archived states that are rebuilt at one time. Each needs the memory of two states.
pub const MAX_STATE_REPLAY_COUNT: usize = 1;
/// Blocking threads that all of these tasks need. Each further one would only add a heap arena.
pub const MAX_BLOCKING_THREAD_COUNT: usize =
    2 * MAX_BLOCKING_TASK_COUNT + MAX_LARGE_READ_TASK_COUNT + MAX_STATE_REPLAY_COUNT;
/// Reads of single records that wait for the disk at one time. Each makes four or five disk reads.
pub const MAX_DISK_TASK_COUNT: usize = 64;
/// Requests of one route that wait for one kind of task. Further ones get 503 at once.
pub const MAX_WAITING_REQUEST_COUNT: usize = 256;
/// For a blocking task to start, or the head thread to answer a query.
pub const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
/// Suggested capacity of `ApiContext::queries`.
pub const MAX_PENDING_QUERY_COUNT: usize = 64;
/// Two read-only queries of one kind are this many times the first one's duration apart, which
/// keeps their share of the head thread near 2%.
pub const QUERY_INTERVAL_FACTOR: u32 = 50;
pub const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(2);
pub const MAX_FORK_CHOICE_QUERY_INTERVAL: Duration = Duration::from_secs(2);
pub const MAX_POOLS_QUERY_INTERVAL: Duration = Duration::from_millis(500);
pub const MAX_BID_QUERY_INTERVAL: Duration = Duration::from_millis(10);
/// How many slots after the clock's a builder may ask about.
pub const MAX_BID_SLOT_DISTANCE: u64 = 2;
/// Suggested capacity of `ApiContext::events`.
pub const MAX_PENDING_EVENT_COUNT: usize = 4096;
/// A subscriber that falls this many events behind is disconnected.
pub const MAX_SUBSCRIBER_LAG: usize = 1024;
/// So is one that has not read an attester slashing when newer ones have this size. It is a part of
/// `MAX_EVENT_BYTES`.
pub const MAX_SLASHING_EVENT_BYTES: usize = 3 * MIB;
/// Such an event is sent in pieces, so that a slow connection keeps only a few of them in memory.
pub const EVENT_PIECE_BYTES: usize = 4096;
/// Sets of topics with a channel of their own. Further sets filter the channel of all topics.
pub const MAX_EVENT_CHANNEL_COUNT: usize = 16;
pub const EVENT_KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(10);

/// The newest blocks of the fork-choice tree that a response lists.
pub const MAX_FORK_CHOICE_BLOCK_COUNT: usize = 4096;
/// Altair's `MAX_REQUEST_LIGHT_CLIENT_UPDATES`.
pub const MAX_UPDATE_COUNT: u64 = 128;
/// The `id` values of one request, as in the Beacon API.
pub const MAX_VALIDATOR_ID_COUNT: usize = 64;
/// The validators of one response, and the `ids` of the `POST` form.
pub const MAX_VALIDATOR_PAGE_COUNT: u64 = 2048;
/// The body of the `POST` form. It fits that many public keys.
pub const MAX_VALIDATOR_FILTER_BYTES: usize = 256 * 1024;
/// The validators with series of their own in the metrics.
pub const MAX_LABELLED_VALIDATOR_COUNT: usize = 64;

/// The recent epochs whose rewards a node keeps. Beyond the minimum, which reaches a finalized one, the rewards of
/// votes must fit `MAX_REWARD_BYTES`, at one byte a validator and epoch.
pub const MAX_REWARD_EPOCH_COUNT: u64 = 64;
pub const MIN_REWARD_EPOCH_COUNT: u64 = 5;
pub const MAX_REWARD_BYTES: usize = 4 * 1024 * 1024;
/// A longer gap in the rewards is not filled.
pub const MAX_REWARD_REPLAY_SLOTS: u64 = 512;

pub const DEFAULT_CLIENT_TIMEOUT: Duration = Duration::from_secs(10);
/// Below `REQUEST_HEAD_TIMEOUT`, so that the client never reuses a connection as it closes.
pub const CLIENT_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
pub const MAX_CLIENT_RESPONSE_BYTES: usize = 32 * 1024 * 1024;
pub const MAX_CLIENT_EVENT_LINE_BYTES: usize = 64 * 1024;
