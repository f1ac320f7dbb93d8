//! P7: what a node holds and has in flight stays within its named limits.

use anyhow::{Result, ensure};
use cassowary_history::backfill::limits::{
    MAX_CONCURRENT_POLLS, MAX_OPEN_REQUESTS, MAX_QUEUED_UPLOADS,
};
use cassowary_protocol::chain::limits::{MAX_CHECKPOINT_STATES, MAX_RECENT_STATES};
use cassowary_protocol::{MAX_PENDING_BYTES, Node};

use crate::simulator::core_driver::CoreDriver;
use crate::simulator::report::Counters;

/// The finalized, the head and the precomputed state, and the last one that each of them replaced.
const PINNED_STATE_COUNT: usize = 6;
/// The pool's own limits allow far more, for 300,000 validators. The fixtures have at most 8,192.
const MAX_VOTE_POOL_BYTES: usize = 4 * 1024 * 1024;

pub fn check_usage(node: &Node, driver: &CoreDriver, counters: &mut Counters) -> Result<()> {
    let (usage, (request_count, unanswered_count)) =
        (node.get_resource_usage(), driver.get_open_counts());
    for (name, value, limit) in [
        ("max_pending_message_bytes", usage.pending_message_bytes, MAX_PENDING_BYTES),
        ("max_vote_pool_bytes", usage.vote_pool_bytes, MAX_VOTE_POOL_BYTES),
        (
            "max_cached_states",
            usage.cached_state_count,
            MAX_CHECKPOINT_STATES + MAX_RECENT_STATES + PINNED_STATE_COUNT,
        ),
        ("max_open_requests", request_count, MAX_OPEN_REQUESTS + MAX_CONCURRENT_POLLS),
        ("max_unanswered_events", unanswered_count, MAX_QUEUED_UPLOADS),
    ] {
        ensure!(value <= limit, "P7: {name} is {value}, above the limit of {limit}");
        counters.record_maximum(name, value as u64);
    }
    Ok(())
}
