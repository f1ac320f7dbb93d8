//! An immutable view of the chain for other threads.

use std::sync::Arc;

use cassowary_state::{Anchor, BeaconState};
use cassowary_storage::ChainStore;
use cassowary_types::{
    BeaconBlockHeader, Checkpoint, Head, LightClientFinalityUpdate, LightClientOptimisticUpdate,
    LightClientUpdate, Period, Root, Slot, get_period,
};

/// The result of one `Chain::update_head`. Everything in it that must be durable is.
#[derive(Clone, Debug)]
pub struct ChainSnapshot {
    pub head: Head,
    pub head_header: BeaconBlockHeader,
    /// The post-state of the head block.
    pub head_state: Arc<BeaconState>,
    pub view_slot: Slot,
    pub view_digest: Root,
    pub justified: Checkpoint,
    /// The finalized checkpoint, with its block and that block's post-state.
    pub finalized: Anchor,
    pub finality_update: Option<Arc<LightClientFinalityUpdate>>,
    pub optimistic_update: Option<Arc<LightClientOptimisticUpdate>>,
    /// The head state's best update, without its finality, of each period in which the finalized state has another
    /// and `has_settled_update` is false. They are in ascending order. The history store has the others.
    pub period_updates: Vec<Arc<LightClientUpdate>>,
    pub(super) store: ChainStore,
}

impl ChainSnapshot {
    /// Returns the last block of the head's chain at or before `slot`, which is the head for any
    /// later slot. The answer may be `None` for a slot before the finalized block's.
    pub fn get_canonical_root(&self, slot: Slot) -> Option<Root> {
        if let Some(root) = self.head_state.get_block_root(slot) {
            return Some(root);
        }
        if slot < self.finalized.block.message.slot {
            return self.finalized.state.get_block_root(slot);
        }
        // Finality is more than a period behind, so search from the oldest known root.
        let oldest_slot =
            self.head.slot.checked_sub(cassowary_types::constants::SLOTS_PER_PERIOD)?;
        self.store.find_ancestor_root(self.head_state.get_block_root(oldest_slot)?, slot)
    }

    pub fn get_period_update(&self, period: Period) -> Option<&Arc<LightClientUpdate>> {
        self.period_updates.iter().find(|update| get_period(update.signature_slot) == period)
    }
}
