//! Limits of status exchange, fetching and serving.

use std::time::Duration;

use cassowary_types::constants::{MAX_BLOCK_BYTES, MAX_PAYLOAD_BYTES};

pub const MAX_STATUS_LEAF_COUNT: usize = 64;
/// If a node has more leaves, its answers to one peer list the older ones in pages of this size.
pub const LEAF_PAGE_COUNT: usize = 32;
pub const MAX_STATUS_MISSING_PAYLOAD_COUNT: usize = 256;
pub const MAX_STATUS_VOTE_SLOT_COUNT: usize = 128;
pub const MAX_STATUS_BYTES: usize = 16 * 1024;

/// Roots that a block request names as already held.
pub const MAX_KNOWN_ROOT_COUNT: usize = 64;
/// The leaves among those roots.
pub const MAX_KNOWN_LEAF_COUNT: usize = 16;
/// The ancestors among them, of the head and of the newest leaf each. Three more roots are the
/// finalized block, the last block from the peer and the last block from any peer.
pub const MAX_KNOWN_ANCESTOR_COUNT: usize = (MAX_KNOWN_ROOT_COUNT - MAX_KNOWN_LEAF_COUNT - 3) / 2;
pub const MAX_BLOCKS_PER_REQUEST: usize = 256;
/// Of a request that tests whether a peer serves finalized blocks from a slot.
pub const PROBE_BLOCK_COUNT: u64 = 32;
/// Of a request for the blocks after a peer's checkpoint. They include the votes that have finalized it.
pub const GAP_PROOF_BLOCK_COUNT: u64 = 96;
pub const MAX_PAYLOADS_PER_REQUEST: usize = 64;
pub const MAX_VOTE_SLOTS_PER_REQUEST: usize = 16;
/// A server adds no further item to a response of this size.
pub const RESPONSE_TARGET_BYTES: usize = 1024 * 1024;
pub const MAX_BLOCKS_RESPONSE_BYTES: usize = RESPONSE_TARGET_BYTES + MAX_BLOCK_BYTES + 64 * 1024;
/// Of votes, and of the whole payloads that 0.5.3 peers send.
pub const MAX_RESPONSE_BYTES: usize = RESPONSE_TARGET_BYTES + MAX_PAYLOAD_BYTES + 64 * 1024;

/// Block roots, other than its head, that wait to be fetched from one peer.
pub const MAX_BLOCK_TARGETS_PER_PEER: usize = MAX_STATUS_LEAF_COUNT + 16;
/// Payloads that one peer is remembered to lack. The search then starts again.
pub const MAX_UNAVAILABLE_PAYLOADS_PER_PEER: usize = 4096;
/// Of the payloads that no peer's head builds on, only this many of the newest missing ones are fetched.
pub const MAX_SEARCHED_PAYLOAD_COUNT: usize = 16_384;
/// A peer is not searched for other payloads while its head builds on more missing ones than this.
pub const MAX_HEAD_PAYLOAD_BACKLOG: usize = 256;
/// Fetches of one class in flight, overdue ones included and trials not. A backlog of the head's payloads has more.
pub const MAX_FETCH_COUNT: usize = 8;
/// Of the responses with the head's blocks that wait for their import. It holds the blocks of six jobs.
pub const MAX_QUEUED_WEIGHT: usize = 16;
/// A response weighs one for each started `RESPONSE_TARGET_BYTES`, or for each this many blocks.
pub const BLOCKS_PER_QUEUE_WEIGHT: usize = 96;
/// Blocks that one job authenticates. The import waits for it.
pub const MAX_AUTHENTICATED_BLOCKS_PER_JOB: usize = 256;
/// A request fails after a slot without progress, and no sooner than this.
pub const MIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(4);

/// Requests that wait to be served.
pub const MAX_QUEUED_REQUEST_COUNT: usize = 256;
/// A peer's next request waits while the transport holds this much of the responses to it.
pub const MAX_UNSENT_BYTES_PER_PEER: usize = 3 * RESPONSE_TARGET_BYTES;
