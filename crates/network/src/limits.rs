//! Every bound of the network crate. `docs/network.md` explains them.

use std::time::Duration;

use cassowary_types::memory::PoolLimit;

pub use crate::peers::limits::*;

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;

// NetworkChannels

pub const COMMAND_CHANNEL_CAPACITY: usize = 1024;
pub const EVENT_CHANNEL_CAPACITY: usize = 256;
/// Events behind a full channel at which the node admits no new peer. Gossip, requests and
/// responses have lower limits of their own, so only peer events can reach it.
pub const MAX_BACKLOG_EVENTS: usize = 32_768;

// Connections

pub const MAX_INBOUND_HANDSHAKES: usize = 128;
/// Age at which a handshake is aborted in favour of a new one, at `MAX_INBOUND_HANDSHAKES`.
pub const HANDSHAKE_GRACE_PERIOD: Duration = Duration::from_secs(4);
/// A handshake may take two slots, within these bounds. Repeating it would only add to an overload.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(6);
pub const MAX_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(24);
/// A handshake that has had an answer is repeated five times a slot, but no more often than this.
pub const MIN_HANDSHAKE_REPEAT_INTERVAL: Duration = Duration::from_millis(200);
/// With the longest schedule, its `SignedRules`, and a share for each hint.
pub const MAX_HELLO_BYTES: usize = 12 * KIB;
pub const MAX_SIGNED_RULES_BYTES: usize = KIB;
/// Each socket asks for it in each direction. Linux grants at most `net.core.rmem_max` and `wmem_max`.
pub const SOCKET_BUFFER_BYTES: usize = 4 * MIB;
/// Datagrams, or joined runs of them, that one system call reads.
pub const RECEIVE_BATCH_SIZE: usize = 32;

// QUIC

/// The UDP payload that every IPv6 path carries. Searching for more would save 1% of the bytes.
pub const PACKET_BYTES: usize = 1232;
/// The `max_udp_payload_size` that quinn announces, and does not enforce.
pub const MAX_RECEIVED_PACKET_BYTES: usize = 1472;
/// With the headers of UDP and IPv4.
pub const WIRE_PACKET_BYTES: usize = PACKET_BYTES + 28;
/// The packets of one `Transmit`. Linux segments at most 64 KiB.
pub const MAX_BATCH_PACKETS: usize = 52;
/// With long slots, a dial assumes `MAX_DEFERRAL`, and so repeats its first packet less often.
pub const MIN_INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// In a burst, one of this many packets wakes the peer, which then acknowledges all.
pub const MAX_PACKETS_PER_WAKEUP: usize = 10;
/// A deferrable packet is read within a slot divided by this, and within `MAX_DEFERRAL`.
pub const MIN_READS_PER_SLOT: u32 = 40;
pub const MAX_DEFERRAL: Duration = Duration::from_millis(300);
/// With fewer peers, a network may be too small for other providers to repair a loss, so no acknowledgement waits.
pub const MIN_REDUNDANT_PEER_COUNT: usize = 8;
/// A packet is lost once this many later ones are acknowledged.
pub const REORDERING_THRESHOLD: u32 = 3;
/// Beyond these inbound handshakes, a dialer must first prove its address.
pub const MAX_UNVALIDATED_HANDSHAKES: usize = 32;
pub const CRYPTO_BUFFER_BYTES: usize = 4 * KIB;
/// Stream bytes that quinn buffers for a connection that is not admitted yet.
pub const HANDSHAKE_WINDOW_BYTES: u32 = 16 * KIB as u32;
/// Until admission: the STREAM frames received, the packets sent, and the buffer of the first frame.
/// A listener expects only a `Hello`, whereas a dialer may get a whole window before the `HelloReply`.
pub const MAX_INBOUND_HANDSHAKE_FRAMES: u64 = 64;
pub const MAX_OUTBOUND_HANDSHAKE_FRAMES: u64 = 512;
pub const MAX_HANDSHAKE_PACKETS: u64 = 512;
pub const MAX_INCOMPLETE_HANDSHAKE_BYTES: usize = 16 * KIB;
/// A peer retires one id for each change of its port, and quinn stores each replacement until it arrives.
pub const MAX_RETIRED_CONNECTION_IDS: u64 = 1024;
/// QUIC frames of one connection after which its streams are read, before the next datagram.
pub const MAX_UNPROCESSED_FRAMES: u64 = 32;
/// Chunks of one stream that `MAX_UNPROCESSED_FRAMES` and one more packet may yield.
pub const MAX_CHUNKS_PER_READ: usize = 128;
/// Transport events at which further frames stay in their streams' buffers.
pub const MAX_QUEUED_EVENTS: usize = 256;
/// What quinn stores for an unacknowledged packet, with its control frames.
pub const TRACKED_PACKET_BYTES: usize = 512;
/// Three congestion windows of packets. Beyond the total, the peer with the most is disconnected.
pub const MAX_TRACKED_BYTES_PER_PEER: usize = 16 * MIB;
pub const MAX_TRACKED_BYTES: usize = 24 * MIB;
/// Stream bytes in flight from an admitted peer. They are read as they arrive, and occupy no buffer.
pub const CONNECTION_WINDOW_BYTES: u32 = 16 * MIB as u32;
/// Under a download limit, the bytes of one response that may wait unread.
pub const CAPPED_STREAM_WINDOW_BYTES: u32 = 256 * KIB as u32;
pub const MAX_CONGESTION_WINDOW_BYTES: usize = 12 * MIB;
pub const MAX_FRAME_STREAMS: u32 = 64;
/// This node opens no more, whatever the peer allows.
pub const MAX_UNACKNOWLEDGED_FRAME_STREAMS: usize = 4 * MAX_FRAME_STREAMS as usize;
/// Both channels' requests, and timeout extension for the streams whose end the peer has not announced yet.
pub const MAX_REQUEST_STREAMS: u32 = 3 * MAX_OUTBOUND_REQUESTS_PER_PEER as u32;
/// Received parts of frames and requests. Beyond the total, the peer with the most is disconnected.
pub const MAX_INCOMPLETE_BYTES_PER_PEER: usize = 16 * MIB;
pub const MAX_INCOMPLETE_BYTES: usize = 24 * MIB;
/// A total limit of buffers is checked when one connection's share exceeds this.
pub const UNCHECKED_BUFFER_BYTES: usize = 32 * KIB;
/// The burst that measures the uplink at the start, and the peers that share it.
pub const UPLINK_PROBE_PACKETS: usize = 64;
pub const MAX_UPLINK_PROBE_PEERS: usize = 8;
/// Further unresponsive peers, as in a partition, are pinged at the first tick after a fifth of a slot.
pub const MAX_PINGS_PER_TICK: usize = 3;
pub const DEFERRALS_PER_PING: u32 = MIN_READS_PER_SLOT / 5;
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

// Requests. Each channel has these limits by itself.

pub const MAX_OUTBOUND_REQUESTS_PER_PEER: usize = 16;
/// Requests in flight or waiting for their peer. Further ones fail with `Refusal::Busy`.
pub const MAX_OUTBOUND_REQUESTS: usize = 1024;
/// A requester's next requests may arrive before its server has noticed the end of the last ones.
pub const MAX_INBOUND_REQUESTS_PER_PEER: usize = 2 * MAX_OUTBOUND_REQUESTS_PER_PEER;
pub const MAX_INBOUND_REQUESTS: usize = 512;
/// Responses up to this size are bounded by their count and need no byte budget.
pub const SMALL_RESPONSE_BYTES: usize = 64 * KIB;
pub const MAX_RECEIVING_BYTES: usize = 96 * MIB;
pub const MAX_SERVING_BYTES_PER_PEER: usize = 16 * MIB;
pub const MAX_SERVING_BYTES: usize = 64 * MIB;
/// The largest payload always fits.
pub const SERVING_POOL: PoolLimit =
    PoolLimit { guaranteed_bytes: 12 * MIB, max_bytes: MAX_SERVING_BYTES };
pub const LINK_LOAD_INTERVAL: Duration = Duration::from_millis(100);
/// The time from the first byte of an inbound request to its last.
pub const REQUEST_READ_TIMEOUT: Duration = Duration::from_secs(5);
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
/// Unused bandwidth that a rate limit saves up.
pub const RATE_BURST_DURATION: Duration = Duration::from_millis(50);

// Relay

/// A relay frame holds one message of any size, or a batch.
pub const MAX_RECORD_BYTES: usize = cassowary_types::constants::MAX_BLOCK_BYTES + KIB;
pub const MAX_BATCH_BYTES: usize = 56 * KIB;
/// Frames that wait to be sent. Beyond the total, the peer with the longest queue is disconnected.
pub const MAX_QUEUED_BYTES_PER_PEER: usize = 16 * MIB;
pub const MAX_QUEUED_BYTES: usize = 32 * MIB;
/// One peer's limit always fits.
pub const QUEUED_POOL: PoolLimit =
    PoolLimit { guaranteed_bytes: MAX_QUEUED_BYTES_PER_PEER, max_bytes: MAX_QUEUED_BYTES };
/// Messages and payloads are cached for one slot, and at least this long.
pub const MIN_CACHE_DURATION: Duration = Duration::from_secs(5);
/// Half the capacity of a hash table with 65,536 buckets. With more, removals make the table double.
pub const MAX_CACHED_MESSAGES: usize = 28_672;
pub const MAX_CACHED_MESSAGE_BYTES: usize = 8 * MIB;
pub const MAX_PAYLOAD_TRANSFERS: usize = 64;
/// Shards count with their uncompressed size. Two of the largest payloads fit, with parity.
pub const MAX_CACHED_PAYLOAD_BYTES: usize = 26 * MIB;
/// Shards, queries and requests that wait for their header's verdict, about 4 MiB.
pub const MAX_EARLY_SHARDS: usize = 256;
pub const MAX_BUILDERS_WITH_TREES: usize = 8;
/// Route updates for builders without trees.
pub const MAX_EARLY_ROUTE_UPDATES_PER_PEER: usize = 2 * MAX_BUILDERS_WITH_TREES;
/// Announced messages that have been requested.
pub const MAX_PULLS: usize = 16_384;
pub const MAX_PULLS_PER_PEER: usize = 4096;
pub const MAX_PULL_ANNOUNCERS: usize = 8;
/// The largest message that a peer can make a node send to all its peers.
pub const MAX_BROADCAST_BYTES: usize = 32 * KIB;
/// Bounds the work that a compressed frame causes for each of its bytes.
pub const MAX_COMPRESSION_RATIO: usize = 16;
/// Distinct data of PTC votes and sync votes, and the votes on each. Further votes are flooded.
pub const MAX_COLLECTION_ROUNDS: usize = 8;
pub const MAX_VOTES_PER_ROUND: usize = 1024;

// Gossip

/// Messages that wait for their verdict. One peer may use half of each limit, until others need it.
pub const MAX_UNVALIDATED_MESSAGES: usize = 16_384;
pub const MAX_UNVALIDATED_BYTES: usize = 64 * MIB;
/// The largest payload always fits, beside the blocks of three peers.
pub const UNVALIDATED_POOL: PoolLimit =
    PoolLimit { guaranteed_bytes: 24 * MIB, max_bytes: MAX_UNVALIDATED_BYTES };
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
pub const MAX_UNPUBLISHED_PAYLOADS: usize = 8;
pub const MAX_UNPUBLISHED_BYTES: usize = 24 * MIB;
pub const UNPUBLISHED_RETENTION_SLOTS: u32 = 32;
