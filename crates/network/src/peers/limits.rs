//! The bounds of peer management. `docs/peers.md` explains them.

use std::time::Duration;

// Connections

pub const DEFAULT_TARGET_PEER_COUNT: u16 = 16;
/// A node's `max_peer_count` as a multiple of its `target_peer_count`.
pub const MAX_PEER_COUNT_FACTOR: usize = 3;
/// Connections with a lease beyond `max_peer_count`, for each purpose. Leases for a
/// checkpoint are limited to half of `max_peer_count` instead.
pub const MAX_LEASES_PER_PURPOSE: usize = 8;
pub const LEASE_SLOTS: u32 = 4;
/// Covers the download of one state.
pub const CHECKPOINT_LEASE_DURATION: Duration = Duration::from_secs(8);
/// The lease for history at a node that is backfilling. It covers a first transfer.
pub const BACKFILL_LEASE_DURATION: Duration = Duration::from_secs(4);
/// A peer that advertises every chunk gets a lease for history only while fewer are running.
pub const MAX_COMPLETE_HISTORY_LEASES: usize = 2;
pub const MAX_PROTECTED_PEERS: usize = 16;
/// Below the 30 s after which many NATs drop an idle UDP mapping.
pub const MAX_PING_INTERVAL: Duration = Duration::from_secs(24);
pub const MIN_PING_INTERVAL: Duration = Duration::from_secs(2);

// Dials

/// The longest round trip to a near peer. It spans about one continent.
pub const MAX_NEAR_ROUND_TRIP: Duration = Duration::from_millis(45);
pub const SUBNET_PEER_COUNT: usize = 4;
/// Peers that one `FindHistoryPeers` adds.
pub const HISTORY_SEARCH_PEER_COUNT: usize = 4;
/// Its dials. Each refusal would otherwise start another at once, and cost two handshakes.
pub const MAX_HISTORY_SEARCH_DIALS: usize = 8;
pub const MIN_HISTORY_SEARCH_DURATION: Duration = Duration::from_secs(6);
/// Rounds of the search for which the slots of missing near peers are kept free.
pub const NEAR_SEARCH_ROUNDS: u32 = 4;
pub const MAX_CONCURRENT_NEAR_DIALS: usize = 2;
/// Dials for near peers that may fail, or find a distant node, in one round of the search.
pub const PROBES_PER_ROUND: usize = 8;
/// Concurrent dials of the search. Lost peers and boot nodes are additional.
pub const MAX_CONCURRENT_DIALS: usize = 16;
pub const MAX_DIAL_FAILURES: u32 = 6;
pub const MIN_CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
pub const MAX_CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
pub const MIN_RECONNECT_TIMEOUT: Duration = Duration::from_millis(400);
/// Also the most peers that are stored for the next start.
pub const MAX_LOST_PEERS: usize = 64;
/// The lost peers that a node with its target of peers redials in every slot.
pub const MAX_REDIALLED_PEERS: usize = 8;
/// The interval at which it redials each of the others.
pub const SLOW_REDIAL_SLOTS: u32 = 8;
pub const MAX_ADDRESSES_PER_NAME: usize = 16;
/// The longest interval of the contacts with a boot node that answers, and of the search.
pub const MAX_QUERY_INTERVAL_SLOTS: u32 = 128;
pub const MIN_RESOLVE_INTERVAL: Duration = Duration::from_secs(2);

// Holders of segments

/// Holders that one `FindHolders` dials.
pub const HOLDER_DIAL_COUNT: usize = 3;
/// After this many repetitions for one segment, it dials twice as many.
pub const SLOW_SEARCH_REPEAT_COUNT: usize = 4;
/// Concurrent dials of all searches for holders.
pub const MAX_HOLDER_DIALS: usize = 32;
pub const MAX_HOLDER_SEARCHES: usize = 16;
/// The time for which a search dials the nodes of new hints.
pub const HOLDER_SEARCH_DURATION: Duration = Duration::from_secs(2);
/// A search that knows fewer untried holders for each dial asks `HOLDER_QUERY_PEER_COUNT` peers for hints.
pub const KNOWN_HOLDERS_PER_DIAL: usize = 2;
pub const HOLDER_QUERY_PEER_COUNT: usize = 3;
/// The least time between two searches for one segment, and between two queries of one peer. The latter stays far
/// below the rate of exchanges at which a peer disconnects.
pub const HOLDER_QUERY_INTERVAL: Duration = Duration::from_millis(100);
pub const MAX_TRANSFERS_PER_DIRECTION: usize = 32;
/// The time for which a listener keeps a transfer connection although others wait.
pub const MIN_TRANSFER_DURATION: Duration = Duration::from_secs(2);
pub const TRANSFER_IDLE_TIMEOUT: Duration = Duration::from_secs(15);

// Known peers

pub const MAX_KNOWN_PEERS: usize = 8192;
/// Records about other nodes that are kept from one host.
pub const MAX_HINTS_PER_SOURCE: usize = 256;
pub const MAX_RECORDS_PER_REPLY: usize = 48;
/// Records of one reply that count as sources of history.
pub const MAX_SOURCES_PER_REPLY: usize = 8;
pub const MAX_BANS: usize = 4096;
pub const MAX_BAN_REASON_CHARACTERS: usize = 200;
pub const BAN_DURATION: Duration = Duration::from_secs(3600);
/// A history response below this size is an announcement, and earns little score.
pub const MIN_HISTORY_TRANSFER_BYTES: usize = 16 * 1024;
