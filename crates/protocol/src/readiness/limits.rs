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
/// A data directory whose head is further behind the recorded one was restored or lost.
pub const MAX_UNSYNCED_SLOTS: Slot = 8;
/// The slots in which a quarter of the stake must have signed for a node not to be isolated.
pub const ISOLATION_SLOTS: Slot = SLOTS_PER_EPOCH;
/// The multiple of the search duration for which a head or finality that the node lacks is awaited.
pub const MISSING_HEAD_SEARCH_FACTOR: u32 = 8;

/// Dialling, fetching and verifying take a time that does not shrink with the slot.
pub const MIN_SEARCH_DURATION: Duration = Duration::from_secs(1);
const MIN_STALL: Duration = Duration::from_secs(5);

/// Returns how long peers get to advance the head of a node that has no majority votes.
pub fn get_search_duration(config: &NetworkConfig) -> Duration {
    (2 * config.get_slot_duration()).max(MIN_SEARCH_DURATION)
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
