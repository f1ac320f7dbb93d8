//! What `Chain::update_head` reports.

use std::sync::Arc;

use cassowary_state::Anchor;
use cassowary_types::{
    BeaconBlockHeader, ExecutionPayloadBid, Head, LightClientFinalityUpdate,
    LightClientOptimisticUpdate, Root, Slot,
};

#[derive(Clone, Debug)]
pub enum ChainEvent {
    /// A block was imported.
    Block {
        root: Root,
        slot: Slot,
    },
    /// The payload of the block `block_root` is stored durably.
    Payload {
        block_root: Root,
        bid: ExecutionPayloadBid,
    },
    /// Finality advanced and is durable.
    Finalized(Anchor),
    /// Precedes the `Head` event of a head that does not descend from the previous one.
    Reorg(ReorgEvent),
    /// The head's block or payload status changed.
    Head(HeadEvent),
    FinalityUpdate(Arc<LightClientFinalityUpdate>),
    OptimisticUpdate(Arc<LightClientOptimisticUpdate>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeadEvent {
    pub head: Head,
    pub state_root: Root,
    /// False if only the payload status changed.
    pub is_new_block: bool,
    /// Whether the head is in a later epoch than the previous head.
    pub is_epoch_transition: bool,
    /// The last block before the epoch that precedes the head's.
    pub current_epoch_dependent_root: Root,
    /// The last block before the head's epoch.
    pub next_epoch_dependent_root: Root,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReorgEvent {
    pub old_root: Root,
    pub old_header: BeaconBlockHeader,
    pub new_root: Root,
    pub new_header: BeaconBlockHeader,
    /// Slots from the common ancestor to the old head.
    pub depth: u64,
}
