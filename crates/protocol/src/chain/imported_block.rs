//! What lookups need of one imported block.

use std::sync::Arc;

use cassowary_state::{BeaconState, Shuffling, StateError};
use cassowary_storage::{BlockKey, StorageError};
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
    /// The header of `finalized`. Unknown for a block that the node never imported.
    pub finalized_header: Option<Arc<BeaconBlockHeader>>,
    /// Of the block's epoch and the adjacent ones.
    pub shufflings: Arc<[Shuffling]>,
}

#[derive(Clone, Copy, Debug)]
pub struct BlockDetails {
    pub header: BeaconBlockHeader,
    pub bid: ExecutionPayloadBid,
}

/// A value of `Column::ImportedBlock`.
#[derive(Clone, Copy, Debug, ssz_derive::Encode, ssz_derive::Decode)]
pub struct BlockEntry {
    pub proposer_index: u32,
    /// The block or an ancestor in its epoch.
    pub context_key: BlockKey,
    /// The block at depth 0 is its own parent.
    pub parent_key: BlockKey,
    /// The ancestor at `depth` without its lowest set bit, which makes ancestor lookups
    /// polylogarithmic. If that one is finalized, it can be any ancestor that has been pruned.
    pub skip_key: BlockKey,
    /// The ancestors that the tree has held.
    pub depth: u32,
    pub has_full_parent: bool,
    pub has_full_child: bool,
    /// See `BlockTree::is_connected`.
    pub connection_number: u32,
}

#[derive(Clone, Copy)]
pub struct ImportedBlock<'a> {
    pub root: Root,
    pub slot: Slot,
    pub proposer_index: u64,
    pub parent_status: PayloadStatus,
    pub entry: BlockEntry,
    pub tree: &'a BlockTree,
}

impl BranchContext {
    /// Returns the context of the post-state `state`, or `None` if it is that of `parent`.
    pub fn derive(
        state: &BeaconState,
        parent: Option<ImportedBlock>,
        finalized_header: Option<Arc<BeaconBlockHeader>>,
    ) -> Result<Option<Self>, StateError> {
        let epoch = state.get_epoch();
        let checkpoints @ (justified, unrealized_justified, finalized) = (
            state.get_justified_checkpoint(),
            state.get_unrealized_justified_checkpoint(),
            state.get_finalized_checkpoint(),
        );
        let sibling = parent.filter(|parent| get_epoch(parent.slot) == epoch);
        let shufflings = match sibling.map(|parent| parent.get_context()) {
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

impl<'a> ImportedBlock<'a> {
    pub fn new((slot, root): BlockKey, entry: BlockEntry, tree: &'a BlockTree) -> Self {
        let parent_status =
            if entry.has_full_parent { PayloadStatus::Full } else { PayloadStatus::Empty };
        Self { root, slot, proposer_index: entry.proposer_index.into(), parent_status, entry, tree }
    }

    pub fn get_key(&self) -> BlockKey {
        (self.slot, self.root)
    }

    pub fn get_context(&self) -> Arc<BranchContext> {
        self.tree.contexts.get(self.entry.context_key).expect("an imported block has a context")
    }

    pub fn get_shuffling(&self, epoch: Epoch) -> Option<Shuffling> {
        self.get_context().shufflings.iter().find(|it| it.get_epoch() == epoch).cloned()
    }

    /// A failure also fails every later head update, so a caller may treat it as an unknown block.
    pub fn read_details(&self) -> Result<BlockDetails, StorageError> {
        self.tree.read_details(self)
    }
}
