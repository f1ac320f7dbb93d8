//! The thresholds and durations of readiness. `journal/recovery.md` derives them.

use std::time::Duration;

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{NetworkConfig, Slot};

/// The smallest committee whose votes stand for the whole stake.
pub const MIN_SAMPLE_SIZE: usize = 512;
/// A clock can be this many slots behind before a chain from its future proves that.
pub const MAX_UNPROVEN_LAG_SLOTS: Slot = 3;
/// The most slots by which the clock of a lost signature was ahead of the node's.
pub const MAX_CLOCK_LEAD_SLOTS: Slot = 2;
/// The most slots that a peer's later clock adds to the fence of an answer with a nonce.
pub const MAX_CLAIM_DELAY_SLOTS: Slot = 1;
/// A data directory that lacks more of the last reported chain was restored or lost.
pub const MAX_UNSYNCED_SLOTS: Slot = 8;
/// A chain with over half of the stake lacks a block for longer than this in under one of 500 cases.
pub const MAX_BLOCK_GAP_SLOTS: Slot = 8;
/// The slots in which a quarter of the stake must have signed for a node not to be isolated.
pub const ISOLATION_SLOTS: Slot = SLOTS_PER_EPOCH;

/// The ticks for which a waiting node makes its peers exchange digests. Each hop takes at least one.
pub const MAX_CHALLENGE_TICK_COUNT: u8 = 24;
/// A node that imports blocks over this many slots before its clock asks for no ticks.
pub const MIN_SYNC_DISTANCE_SLOTS: Slot = SLOTS_PER_EPOCH;
/// At each tick, a node that does not wait sends its digest to this many peers in round-robin order.
pub const MIN_CHALLENGE_FANOUT: usize = 3;
/// The fanout rises so that every peer gets a digest within this many ticks.
pub const MAX_CHALLENGE_ROUND_TICKS: usize = 12;
/// A receipt is sent at once if the peer's digest was at most this many ticks old, and otherwise with the next digest.
pub const MAX_FRESH_DIGEST_TICKS: u8 = 2;
/// The node's own digests. It exceeds the ticks and the slots in a nonce's lifetime.
pub const MAX_DIGEST_COUNT: usize = 256;
/// The newest heads and nominated digests whose receipts a node forwards.
pub const MAX_CHALLENGE_SUBJECT_COUNT: usize = 32;
pub const MAX_RECEIPTS_PER_MESSAGE: usize = 4;
pub const MAX_HELD_RECEIPTS_PER_PEER: usize = 8;
/// The hashes of a receipt. A hop adds five on a node with 31 peers.
pub const MAX_RECEIPT_PATH_LENGTH: usize = 128;
/// A receipt with this many more hashes must have a nonce that is one tick newer to replace another.
pub const HASHES_PER_TICK: u32 = 5;

/// Dialling, fetching and verifying take a time that does not shrink with the slot.
pub const MIN_SEARCH_DURATION: Duration = Duration::from_secs(1);
const MIN_CHALLENGE_TICK_DURATION: Duration = Duration::from_millis(50);
const MIN_STALL: Duration = Duration::from_secs(5);

/// Returns how long peers get to advance the head of a node that has no majority votes.
pub fn get_search_duration(config: &NetworkConfig) -> Duration {
    (2 * config.get_slot_duration()).max(MIN_SEARCH_DURATION)
}

/// Returns the shortest time between two digests of a node.
pub fn get_challenge_tick_duration(config: &NetworkConfig) -> Duration {
    (config.get_slot_duration() / 12).max(MIN_CHALLENGE_TICK_DURATION)
}

/// A driver polls at least once a slot. After a longer gap than this between two calls, the process
/// was paused or its clock was set forward.
pub fn get_max_call_gap(config: &NetworkConfig) -> Duration {
    (2 * config.get_slot_duration()).max(MIN_STALL)
}

/// Returns the largest difference between two right clocks in a status, which takes time to arrive.
pub fn get_max_clock_offset_slots(config: &NetworkConfig) -> Slot {
    get_max_call_gap(config).as_millis() as u64 / config.slot_duration_ms
}

/// Returns the largest lag of the clock for which a peer's claim alone delays a start.
pub fn get_max_claimed_lag_slots(config: &NetworkConfig) -> Slot {
    get_max_clock_offset_slots(config).max(MAX_UNPROVEN_LAG_SLOTS)
}

/// Returns for how many slots a signature is evidence, and a marker allows a restart without any.
pub fn get_recent_slot_count(config: &NetworkConfig) -> Slot {
    (MIN_STALL.as_millis() as u64 / config.slot_duration_ms).max(4)
}

/// Returns the oldest slot whose signatures are evidence in `clock_slot`.
pub fn get_first_recent_slot(config: &NetworkConfig, clock_slot: Slot) -> Slot {
    clock_slot.saturating_sub(get_recent_slot_count(config))
}
