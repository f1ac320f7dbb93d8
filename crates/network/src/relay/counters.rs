//! The metrics that change with each frame or batch. A handle avoids a registry lookup each time.

use metrics::{Counter, counter};

use super::batches::Class;
use super::wire::FRAME_KINDS;

pub(super) struct Counters {
    /// Indexed by the kind byte.
    pub received_frames: [Counter; FRAME_KINDS.len()],
    pub received_shard_bytes: Counter,
    pub new_messages: Counter,
    pub duplicate_messages: Counter,
    /// Indexed by `Class`.
    pub delivered_messages: [Counter; Class::ALL.len()],
    pub deliveries: [Counter; Class::ALL.len()],
}

impl Counters {
    pub fn new() -> Self {
        let register_classes = |name: &'static str| {
            Class::ALL.map(|class| counter!(name, "class" => format!("{class:?}")))
        };
        Self {
            received_frames: FRAME_KINDS
                .map(|(kind, _)| counter!("cassowary_relay_received_frames_total", "kind" => kind)),
            received_shard_bytes: counter!("cassowary_relay_received_shard_bytes_total"),
            new_messages: counter!("cassowary_gossip_received_total"),
            duplicate_messages: counter!("cassowary_relay_duplicates_total"),
            delivered_messages: register_classes("cassowary_relay_batched_messages_total"),
            deliveries: register_classes("cassowary_relay_batches_total"),
        }
    }
}
