//! Turns the node's events into those of the Beacon API's topics.

use std::sync::atomic::Ordering;

use cassowary_protocol::chain::HeadEvent as HeadChange;
use cassowary_protocol::{ChainEvent, Slashing};
use cassowary_types::p2p::Topic;
use cassowary_types::{
    AttesterSlashing, Decode, ExecutionPayloadBid, ProposerSlashing, Root,
    SignedExecutionPayloadBid, Slot, Timestamp, get_epoch,
};
use serde_json::json;

use crate::NodeEvent;
use crate::encoding::Annotated;
use crate::schema::{
    BLOCK_VERSION, BlockEvent, EventTopic, FinalizedEvent, HEAD_EVENT_VERSION, HeadEvent,
    LIGHT_CLIENT_VERSION, PayloadEvent, ReorgEvent,
};
use crate::server::Server;

impl Server {
    pub fn publish_event(&self, event: NodeEvent, time: Timestamp) {
        match event {
            NodeEvent::Chain(event) => self.publish_chain_event(*event, time.as_micros() as u64),
            NodeEvent::Gossip(topic, body) => self.publish_gossip(topic, &body),
            NodeEvent::VoluntaryExit(exit) => {
                self.events.publish_data(EventTopic::VoluntaryExit, || exit)
            }
        }
    }

    fn publish_gossip(&self, topic: Topic, body: &[u8]) {
        let events = &self.events;
        let result = match topic {
            Topic::Bid => SignedExecutionPayloadBid::from_ssz_bytes(body).map(|bid| {
                let annotate = || Annotated::new(bid).with_version(BLOCK_VERSION);
                events.publish_data(EventTopic::ExecutionPayloadBid, annotate);
            }),
            Topic::ProposerSlashing => ProposerSlashing::from_ssz_bytes(body)
                .map(|slashing| events.publish_data(EventTopic::ProposerSlashing, || slashing)),
            Topic::AttesterSlashing => AttesterSlashing::decode_message(body)
                .map(|slashing| events.publish_data(EventTopic::AttesterSlashing, || slashing)),
            _ => Ok(()),
        };
        if let Err(error) = result {
            tracing::error!(?topic, ?error, "cannot decode an accepted message for its event");
        }
    }

    fn publish_chain_event(&self, event: ChainEvent, unix_time_us: u64) {
        let events = &self.events;
        match event {
            ChainEvent::Block { root, slot } => self.publish_block(root, slot, unix_time_us),
            ChainEvent::Payload { block_root, bid } => {
                self.publish_payload(block_root, &bid, unix_time_us)
            }
            ChainEvent::Head(change) => self.publish_head(&change, unix_time_us),
            ChainEvent::Finalized(anchor) => {
                events.publish_data(EventTopic::FinalizedCheckpoint, || FinalizedEvent {
                    block: anchor.checkpoint.root,
                    state: anchor.block.message.state_root,
                    epoch: anchor.checkpoint.epoch,
                    execution_optimistic: false,
                });
            }
            ChainEvent::Reorg(reorg) => {
                events.publish_data(EventTopic::ChainReorg, || ReorgEvent {
                    slot: reorg.new_header.slot,
                    depth: reorg.depth,
                    old_head_block: reorg.old_root,
                    new_head_block: reorg.new_root,
                    old_head_state: reorg.old_header.state_root,
                    new_head_state: reorg.new_header.state_root,
                    epoch: get_epoch(reorg.new_header.slot),
                    execution_optimistic: false,
                })
            }
            ChainEvent::FinalityUpdate(update) => {
                let annotate = || Annotated::new(update).with_version(LIGHT_CLIENT_VERSION);
                events.publish_data(EventTopic::LightClientFinalityUpdate, annotate);
            }
            ChainEvent::OptimisticUpdate(update) => {
                // After a reorganization, the head can carry an older update than the previous head.
                let next_slot = update.attested_header.beacon.slot + 1;
                if self.next_attested_slot.fetch_max(next_slot, Ordering::Relaxed) >= next_slot {
                    return;
                }
                let annotate = || Annotated::new(update).with_version(LIGHT_CLIENT_VERSION);
                events.publish_data(EventTopic::LightClientOptimisticUpdate, annotate);
            }
        }
    }

    fn publish_block(&self, root: Root, slot: Slot, unix_time_us: u64) {
        // Finality may have pruned the block since its import.
        let Ok(Some(block)) = self.chain_store.read_block(root) else {
            return self.events.end_streams(&[EventTopic::BlockGossip, EventTopic::Block]);
        };
        let bid = block.message.get_bid();
        self.events.publish_data(
            EventTopic::BlockGossip,
            || json!({ "slot": slot.to_string(), "block": root }),
        );
        self.events.publish_data(EventTopic::Block, || BlockEvent {
            slot,
            block: root,
            builder_index: bid.builder_index,
            block_hash: bid.payload_hash,
            execution_optimistic: false,
            unix_time_us,
        });
    }

    fn publish_payload(&self, block_root: Root, bid: &ExecutionPayloadBid, unix_time_us: u64) {
        self.events.publish_data(EventTopic::ExecutionPayloadGossip, || {
            json!({
                "slot": bid.slot.to_string(),
                "builder_index": bid.builder_index.to_string(),
                "block_hash": bid.payload_hash,
                "block_root": block_root,
            })
        });
        self.events.publish_data(EventTopic::ExecutionPayload, || PayloadEvent {
            slot: bid.slot,
            block_root,
            builder_index: bid.builder_index,
            block_hash: bid.payload_hash,
            execution_optimistic: false,
            unix_time_us,
        });
        let describe = || json!({ "slot": bid.slot.to_string(), "block_root": block_root });
        self.events.publish_data(EventTopic::ExecutionPayloadAvailable, describe);
    }

    fn publish_head(&self, change: &HeadChange, unix_time_us: u64) {
        let event = HeadEvent {
            slot: change.head.slot,
            block: change.head.root,
            state: change.state_root,
            payload_status: change.head.payload_status,
            epoch_transition: change.is_epoch_transition,
            current_epoch_dependent_root: change.current_epoch_dependent_root,
            next_epoch_dependent_root: change.next_epoch_dependent_root,
            execution_optimistic: false,
            unix_time_us,
        };
        let annotate = || Annotated::new(&event).with_version(HEAD_EVENT_VERSION);
        self.events.publish_data(EventTopic::HeadV2, annotate);
        if change.is_new_block {
            self.events.publish_data(EventTopic::Head, || {
                json!({
                    "slot": event.slot.to_string(),
                    "block": event.block,
                    "state": event.state,
                    "epoch_transition": event.epoch_transition,
                    "previous_duty_dependent_root": event.current_epoch_dependent_root,
                    "current_duty_dependent_root": event.next_epoch_dependent_root,
                    "execution_optimistic": false,
                })
            });
        }
    }
}
