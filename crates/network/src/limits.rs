//! Every bound of the network crate. `docs/network.md` explains them.

use std::time::Duration;

pub use crate::peers::limits::*;

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;

// Lanes

pub const COMMAND_CHANNEL_CAPACITY: usize = 1024;
pub const EVENT_CHANNEL_CAPACITY: usize = 256;
/// Events behind a full channel at which the node admits no new peer. Gossip, requests and
/// responses have lower limits of their own, so only peer events can reach it.
pub const MAX_BACKLOG_EVENTS: usize = 32_768;
pub const TASK_CHANNEL_CAPACITY: usize = 256;

// Connections

pub const LISTEN_BACKLOG: u32 = 1024;
pub const MAX_INBOUND_HANDSHAKES: usize = 128;
/// Age at which a handshake is aborted in favour of a new one, at `MAX_INBOUND_HANDSHAKES`.
pub const HANDSHAKE_GRACE_PERIOD: Duration = Duration::from_secs(4);
pub const MIN_IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// It lets TCP retransmit twice on a short path.
pub const MIN_ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(700);
pub const HANDSHAKE_ABORT_INTERVAL: Duration = Duration::from_millis(5);
/// A handshake may take two slots, within these bounds. Repeating it would only add to an overload.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(6);
pub const MAX_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(24);
pub const MAX_HELLO_BYTES: usize = 4 * KIB;
/// Unsent bytes in a socket. It bounds the history bytes that a live message waits behind.
pub const MAX_UNSENT_SOCKET_BYTES: u32 = 128 * KIB as u32;
/// The receive window of a new connection, on Linux. A large payload fits in it.
pub const INITIAL_RECEIVE_WINDOW_BYTES: usize = 2 * MIB;
pub const SOCKET_READ_BUFFER_BYTES: usize = 64 * KIB;
/// Bytes that a connection reads before it yields to the others.
pub const CONNECTION_YIELD_BYTES: usize = 64 * KIB;
/// Yamux closes a connection that exceeds it, so it is well above both sides' request limits.
pub const MAX_STREAMS_PER_CONNECTION: usize = 128;
/// What a peer may send on a stream that it opens: a protocol name and one request.
pub const MAX_REQUEST_STREAM_BYTES: usize = cassowary_types::p2p::MAX_REQUEST_BYTES + KIB;
/// The frames of a stream must have this mean length, except for `MAX_SMALL_FRAME_COUNT` in a row.
pub const MIN_MEAN_FRAME_BYTES: usize = 256;
pub const MAX_SMALL_FRAME_COUNT: usize = 32;
pub const MAX_NEGOTIATING_STREAMS: usize = 40;
/// Yamux requires 256 KiB for each stream; the rest is shared by the windows that grow.
pub const MAX_CONNECTION_WINDOW_BYTES: usize = MAX_STREAMS_PER_CONNECTION * 256 * KIB + 4 * MIB;
/// Two frames and their 12-byte headers fill one noise message.
pub const YAMUX_FRAME_BYTES: usize = 32_240;
/// The window of history responses on one connection.
pub const WINDOW_UNIT_BYTES: usize = 64 * KIB;
/// A window starts at this rate, or at the operator's upload limit if that is higher.
pub const INITIAL_WINDOW_BYTES_PER_SECOND: f64 = MIB as f64;
pub const MAX_INITIAL_WINDOW_BYTES: usize = 512 * KIB;
pub const MAX_WINDOW_BYTES: usize = 16 * MIB;
/// The window allows at least this rate, and this share of the operator's upload limit.
pub const MIN_WINDOW_BYTES_PER_SECOND: f64 = 128.0 * KIB as f64;
pub const MIN_UPLOAD_LIMIT_SHARE: f64 = 0.25;
pub const MIN_FRAME_BYTES: usize = 8 * KIB;
pub const MAX_MINIMUM_WINDOW_DURATION: Duration = Duration::from_secs(10);
pub const QUEUEING_DELAY_TARGET: Duration = Duration::from_millis(6);
/// Bytes that a conditioned link holds for `LinkCondition::delay`.
pub const MAX_DELAYED_BYTES: usize = 8 * MIB;

// QUIC

/// The UDP payload that every IPv6 path carries. Searching for more would save 1% of the bytes.
pub const PACKET_BYTES: usize = 1232;
/// With the headers of UDP and IPv4.
pub const WIRE_PACKET_BYTES: usize = PACKET_BYTES + 28;
/// The packets of one `Transmit`. Linux segments at most 64 KiB.
pub const MAX_BATCH_PACKETS: usize = 52;
pub const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
pub const PACKETS_PER_ACKNOWLEDGEMENT: u32 = 10;
pub const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(25);
/// A packet is lost once this many later ones are acknowledged.
pub const REORDERING_THRESHOLD: u32 = 3;
/// Beyond these inbound handshakes, a dialer must first prove its address.
pub const MAX_UNVALIDATED_HANDSHAKES: usize = 32;
pub const CRYPTO_BUFFER_BYTES: usize = 4 * KIB;
/// Stream bytes that quinn buffers for a connection that is not admitted yet.
pub const HANDSHAKE_WINDOW_BYTES: u32 = 16 * KIB as u32;
/// Stream bytes in flight from an admitted peer. They are read as they arrive, and occupy no buffer.
pub const CONNECTION_WINDOW_BYTES: u32 = 16 * MIB as u32;
/// Under a download limit, the bytes of one response that may wait unread.
pub const CAPPED_STREAM_WINDOW_BYTES: u32 = 256 * KIB as u32;
pub const MAX_CONGESTION_WINDOW_BYTES: usize = 12 * MIB;
pub const MAX_FRAME_STREAMS: u32 = 64;
/// Both lanes' requests, and slack for the streams whose end the peer has not announced yet.
pub const MAX_REQUEST_STREAMS: u32 = 3 * MAX_OUTBOUND_REQUESTS_PER_PEER as u32;
/// Received parts of frames and requests. Beyond the total, the peer with the most is disconnected.
pub const MAX_INCOMPLETE_BYTES_PER_PEER: usize = 16 * MIB;
pub const MAX_INCOMPLETE_BYTES: usize = 24 * MIB;
/// A total limit of buffers is checked when one connection's share exceeds this.
pub const UNCHECKED_BUFFER_BYTES: usize = 32 * KIB;
pub const MAX_UNPACED_PACKETS: usize = 256;
pub const STATELESS_RESET_INTERVAL: Duration = Duration::from_millis(1);
/// Unacknowledged batches of one connection whose send time is kept.
pub const MAX_TRACKED_BATCHES: usize = 1024;
/// Fewer bytes of a response do not restart its timeout.
pub const MIN_PROGRESS_BYTES: usize = KIB;
/// Responses up to this size are announcements and the like. They count against the bandwidth limits,
/// but pass the transfers that wait for them, up to `MAX_SHORT_RESPONSE_DEBT`.
pub const SHORT_RESPONSE_BYTES: usize = 2 * KIB;
pub const MAX_SHORT_RESPONSE_DEBT: Duration = Duration::from_secs(1);
/// A response of which no byte could be sent for this time is dropped.
pub const RESPONSE_STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A younger response is not dropped in favour of a new one, at `MAX_SERVING_BYTES`.
pub const RESPONSE_GRACE_PERIOD: Duration = Duration::from_secs(5);

// Requests. Each lane has these limits by itself.

pub const MAX_OUTBOUND_REQUESTS_PER_PEER: usize = 16;
/// Requests in flight or waiting for their peer. Further ones fail with `Refusal::Busy`.
pub const MAX_OUTBOUND_REQUESTS: usize = 1024;
/// A requester's next requests may arrive before its server has noticed the end of the last ones.
pub const MAX_INBOUND_REQUESTS_PER_PEER: usize = 2 * MAX_OUTBOUND_REQUESTS_PER_PEER;
pub const MAX_INBOUND_REQUESTS: usize = 512;
/// Responses up to this size are bounded by their count and need no byte budget.
pub const SMALL_RESPONSE_BYTES: usize = 64 * KIB;
pub const MAX_RECEIVING_BYTES_PER_PEER: usize = 24 * MIB;
pub const MAX_RECEIVING_BYTES: usize = 96 * MIB;
pub const MAX_SERVING_BYTES_PER_PEER: usize = 16 * MIB;
/// The allowance of a peer that has not earned a score yet. One response may exceed it.
pub const MAX_SERVING_BYTES_PER_NEW_PEER: usize = 4 * MIB;
pub const MAX_SERVING_BYTES: usize = 64 * MIB;
/// Time for a peer to send its request, and for the lane to answer it.
pub const REQUEST_READ_TIMEOUT: Duration = Duration::from_secs(5);
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
/// A requester has this time, plus one second per `MIN_READ_BYTES_PER_SECOND`, to read a response.
pub const RESPONSE_READ_TIMEOUT: Duration = Duration::from_secs(10);
pub const MIN_READ_BYTES_PER_SECOND: usize = 64 * KIB;
/// Unused bandwidth that a rate limit saves up.
pub const RATE_BURST_DURATION: Duration = Duration::from_millis(50);
/// Bulk history is not sent for this fraction of each slot, and for at most `MAX_HISTORY_PAUSE`.
pub const SLOT_TO_HISTORY_PAUSE_RATIO: u32 = 48;
pub const MAX_HISTORY_PAUSE: Duration = Duration::from_millis(250);

// Relay

/// A relay frame holds one message of any size, or a batch.
pub const MAX_RECORD_BYTES: usize = cassowary_types::constants::MAX_BLOCK_BYTES + KIB;
pub const MAX_BATCH_BYTES: usize = 56 * KIB;
pub const FRAME_CHANNEL_CAPACITY: usize = 32;
/// Frames that wait to be sent. Beyond the total, the peer with the longest queue is disconnected.
pub const MAX_QUEUED_BYTES_PER_PEER: usize = 16 * MIB;
pub const MAX_QUEUED_BYTES: usize = 32 * MIB;
/// A queued piece is a weak reference into the payload cache.
pub const MAX_QUEUED_PIECES_PER_PEER: usize = 4096;
/// Messages and payloads are cached for one slot, and at least this long.
pub const MIN_CACHE_DURATION: Duration = Duration::from_secs(5);
/// Half the capacity of a hash table with 65,536 buckets. With more, removals make the table double.
pub const MAX_CACHED_MESSAGES: usize = 28_672;
pub const MAX_CACHED_MESSAGE_BYTES: usize = 8 * MIB;
pub const MAX_PAYLOAD_TRANSFERS: usize = 64;
/// Uncompressed bytes. A payload occupies up to twice its size until it is complete.
pub const MAX_CACHED_PAYLOAD_BYTES: usize = 24 * MIB;
/// The buffer that stays resident for the assembly of one payload.
pub const RESIDENT_PAYLOAD_BYTES: usize = 2 * MIB;
/// Announced messages that have been requested.
pub const MAX_PULLS: usize = 16_384;
pub const MAX_PULLS_PER_PEER: usize = 4096;
pub const MAX_PULL_ANNOUNCERS: usize = 8;

// Gossip

/// Messages in one peer's gossipsub queue, for payloads and for all other topics. A peer whose queue
/// overflows is disconnected.
pub const MAX_QUEUED_PAYLOADS_PER_PEER: usize = 16;
pub const MAX_QUEUED_MESSAGES_PER_PEER: usize = 4096;
/// Time for a message to leave that queue, and again to be written. It bounds the queue's bytes.
pub const GOSSIP_SEND_TIMEOUT: Duration = Duration::from_secs(12);
/// Gossipsub's inbound streams on one connection, and the frames that may wait on each of them.
pub const MAX_GOSSIP_STREAMS: usize = 2;
pub const MAX_UNREAD_GOSSIP_FRAMES: usize = 16_384;
/// Messages that were not accepted and that gossipsub still remembers, for blocks and payloads and
/// again for the other topics. Beyond half of it, only peers below their share are heard.
pub const MAX_IGNORED_IDS: usize = 131_072;
pub const IGNORED_ID_PEER_SHARE: usize = 1024;
/// Gossipsub keeps a delivery record for this time, which has no setting.
pub const IGNORED_ID_DURATION: Duration = Duration::from_secs(120);
/// Messages that wait for their verdict. One peer may use half of each limit.
pub const MAX_UNVALIDATED_MESSAGES: usize = 16_384;
pub const MAX_UNVALIDATED_BYTES: usize = 64 * MIB;
/// Blocks and attester slashings. Only payloads need more of a peer's half of the total.
pub const MAX_UNVALIDATED_BLOCK_BYTES_PER_PEER: usize = 4 * MIB;
pub const VERDICT_TIMEOUT: Duration = Duration::from_secs(60);
/// Messages, ids and other frames that one peer may send within `GOSSIP_RATE_INTERVAL`.
pub const MAX_MESSAGES_PER_INTERVAL: usize = 50_000;
pub const GOSSIP_RATE_INTERVAL: Duration = Duration::from_secs(5);
/// The messages that one peer exchange counts as, since it scans the address book.
pub const EXCHANGE_MESSAGE_COST: usize = 250;
/// Own messages that wait for a subscribed peer.
pub const MAX_UNPUBLISHED_MESSAGES: usize = 1024;
/// They are all sent to the first peer that subscribes, and must not overflow its queue.
pub const MAX_UNPUBLISHED_PAYLOADS: usize = MAX_QUEUED_PAYLOADS_PER_PEER / 2;
pub const MAX_UNPUBLISHED_BYTES: usize = 24 * MIB;
pub const UNPUBLISHED_RETENTION_SLOTS: u32 = 32;
/// Ids in one IHAVE or IWANT. Gossipsub closes a stream on a control message above 16 KiB.
pub const MAX_IDS_PER_CONTROL_MESSAGE: usize = 500;
