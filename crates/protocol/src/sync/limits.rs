//! Limits of status exchange and fetching.

use cassowary_types::constants::MAX_PAYLOAD_BYTES;

/// A node learns an older leaf only from a vote or a child that names it.
pub const MAX_STATUS_LEAF_COUNT: usize = 64;
pub const MAX_STATUS_MISSING_PAYLOAD_COUNT: usize = 256;
pub const MAX_STATUS_VOTE_SLOT_COUNT: usize = 128;
pub const MAX_STATUS_BYTES: usize = 16 * 1024;

/// Roots that a block request names as already held.
pub const MAX_KNOWN_ROOT_COUNT: usize = 64;
/// The leaves among those roots.
pub const MAX_KNOWN_LEAF_COUNT: usize = 16;
/// The ancestors among them, of the head and of the newest leaf each. Two more roots are the
/// finalized block and the peer's last.
pub const MAX_KNOWN_ANCESTOR_COUNT: usize = (MAX_KNOWN_ROOT_COUNT - MAX_KNOWN_LEAF_COUNT - 2) / 2;
pub const MAX_BLOCKS_PER_RESPONSE: usize = 64;
/// Few, so that the payloads of a partition's other side come from several peers at once.
pub const MAX_PAYLOADS_PER_REQUEST: usize = 4;
/// Payloads of one kind that a peer's status does not imply, and that it may lack in one round.
pub const MAX_UNAVAILABLE_PAYLOADS_PER_ROUND: usize = 4 * MAX_PAYLOADS_PER_REQUEST;
/// Such payloads that are remembered per peer across rounds. The search then starts again.
pub const MAX_SEARCHED_PAYLOAD_COUNT: usize = 4096;
pub const MAX_VOTE_SLOTS_PER_REQUEST: usize = 8;
/// A server adds no further item to a response of this size.
pub const RESPONSE_TARGET_BYTES: usize = 2 * 1024 * 1024;
pub const MAX_RESPONSE_BYTES: usize = RESPONSE_TARGET_BYTES + MAX_PAYLOAD_BYTES + 64 * 1024;

/// Block roots that wait to be fetched from one peer.
pub const MAX_BLOCK_TARGETS_PER_PEER: usize = MAX_STATUS_LEAF_COUNT + 16;
/// Fetches in flight, stragglers included. Each may buffer `MAX_RESPONSE_BYTES`.
pub const MAX_FETCH_COUNT: usize = 8;
/// Fetches in flight to peers whose previous fetch timed out, so that they cannot use all.
pub const MAX_SLOW_PEER_FETCH_COUNT: usize = MAX_FETCH_COUNT / 2;
/// Fetches of one kind in flight that are not yet stragglers.
pub const MAX_ACTIVE_FETCHES_PER_KIND: usize = 2;
pub const MAX_ACTIVE_PAYLOAD_FETCHES: usize = 5;
/// The multiple of the straggler delay that a full response of blocks may take.
pub const FULL_RESPONSE_STRAGGLER_FACTOR: usize = 4;
/// Bounds how far silent peers can stretch the straggler delay.
pub const MAX_STRAGGLER_BACKOFF: usize = 3;

pub const MAX_SERVED_REQUESTS_PER_PEER_AND_SLOT: usize = 256;
pub const MAX_SERVED_BYTES_PER_PEER_AND_SLOT: usize = 32 * 1024 * 1024;
pub const MAX_SERVED_BYTES_PER_SLOT: usize = 128 * 1024 * 1024;

/// Peers whose complete delivery opens the start-up gate without further waiting.
pub const FIRST_PEER_COUNT: usize = 3;
