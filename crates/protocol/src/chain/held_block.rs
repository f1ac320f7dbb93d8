//! What lookups need of one held block.

use std::sync::Arc;

use cassowary_state::{BeaconState, Shuffling, StateError};
use cassowary_storage::{BlockListEntry, StorageError};
use cassowary_types::{
    BeaconBlockHeader, Checkpoint, Epoch, ExecutionPayloadBid, PayloadStatus, Root, Slot, get_epoch,
};

use super::tree::BlockTree;

/// What a post-state says about finality and committees. Most blocks share it with their parent.
#[derive(Clone, Debug)]
pub struct BranchContext {
    pub justified: Checkpoint,
    pub unrealized_justified: Checkpoint,
    pub finalized: Checkpoint,
    /// The header of `finalized`. Unknown for a block that the node never held.
    pub finalized_header: Option<Arc<BeaconBlockHeader>>,
    /// Of the block's epoch and the adjacent ones.
    pub shufflings: Arc<[Shuffling]>,
}

#[derive(Clone, Copy, Debug)]
pub struct BlockDetails {
    pub header: BeaconBlockHeader,
    pub bid: ExecutionPayloadBid,
}

/// A block as its `BlockTree` stores it.
#[derive(Clone, Copy, Debug, Default, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct BlockEntry {
    pub root: [u8; 32],
    pub slot: Slot,
    pub proposer_index: u32,
    pub context_index: u32,
    /// The oldest block is its own parent.
    pub parent_index: u32,
    /// The ancestor at `depth` without its lowest set bit, which makes ancestor lookups
    /// polylogarithmic.
    pub skip_index: u32,
    /// Ancestors since the oldest block.
    pub depth: u32,
    pub flags: u32,
}

impl BlockListEntry for BlockEntry {
    fn get_key(&self) -> (Slot, Root) {
        (self.slot, self.root.into())
    }
}

impl BlockEntry {
    pub const HAS_FULL_PARENT: u32 = 1;
    pub const HAS_FULL_CHILD: u32 = 2;
    /// Fork choice has counted the block since its last restart.
    pub const IS_CONNECTED: u32 = 4;

    pub fn has_flag(&self, flag: u32) -> bool {
        self.flags & flag != 0
    }
}

#[derive(Clone, Copy)]
pub struct HeldBlock<'a> {
    pub root: Root,
    pub slot: Slot,
    pub proposer_index: u64,
    pub parent_status: PayloadStatus,
    pub context: &'a BranchContext,
    pub index: u32,
    pub entry: BlockEntry,
    pub tree: &'a BlockTree,
}

impl BranchContext {
    /// Returns the context of the post-state `state`, or `None` if it is that of `parent`.
    pub fn derive(
        state: &BeaconState,
        parent: Option<HeldBlock>,
        finalized_header: Option<Arc<BeaconBlockHeader>>,
    ) -> Result<Option<Self>, StateError> {
        let epoch = state.get_epoch();
        let checkpoints @ (justified, unrealized_justified, finalized) = (
            state.get_justified_checkpoint(),
            state.get_unrealized_justified_checkpoint(),
            state.get_finalized_checkpoint(),
        );
        let sibling = parent.filter(|parent| get_epoch(parent.slot) == epoch);
        let shufflings = match sibling.map(|parent| parent.context) {
            Some(own)
                if (own.justified, own.unrealized_justified, own.finalized) == checkpoints =>
            {
                return Ok(None);
            }
            Some(own) => own.shufflings.clone(),
            None => (epoch.saturating_sub(1)..=epoch + 1)
                .map(|epoch| state.get_shuffling(epoch))
                .collect::<Result<_, _>>()?,
        };
        Ok(Some(Self { justified, unrealized_justified, finalized, finalized_header, shufflings }))
    }
}

impl<'a> HeldBlock<'a> {
    pub fn get_shuffling(&self, epoch: Epoch) -> Option<&'a Shuffling> {
        self.context.shufflings.iter().find(|shuffling| shuffling.get_epoch() == epoch)
    }

    /// A failure also fails every later head update, so a caller may treat it as an unknown block.
    pub fn read_details(&self) -> Result<BlockDetails, StorageError> {
        self.tree.read_details(self)
    }
}
