//! What lookups need of one held block. It stays in memory until finality, so it is small.

use std::sync::Arc;

use cassowary_state::{BeaconState, Shuffling, StalledBlock, StateError};
use cassowary_storage::{ScratchFile, ScratchRecord, StorageError};
use cassowary_types::{
    BeaconBlockHeader, Checkpoint, Decode, Encode, Epoch, ExecutionPayloadBid, PayloadStatus, Root,
    Slot, get_epoch,
};

/// What a post-state says about finality and committees. Most blocks share it with their parent.
#[derive(Clone, Debug)]
pub struct BranchContext {
    pub justified: Checkpoint,
    pub unrealized_justified: Checkpoint,
    pub finalized: Checkpoint,
    /// The header of `finalized`. Unknown for a block that the node never held.
    pub finalized_header: Option<Arc<BeaconBlockHeader>>,
    /// Of the block's epoch and the adjacent ones.
    shufflings: Arc<[Shuffling]>,
}

#[derive(Clone, Copy, Debug, ssz_derive::Encode, ssz_derive::Decode)]
pub struct BlockDetails {
    pub header: BeaconBlockHeader,
    pub bid: ExecutionPayloadBid,
}

#[derive(Debug)]
enum StoredDetails {
    Resident(Box<BlockDetails>),
    Spilled(ScratchRecord),
}

/// Indices of the block's relatives in its `BlockTree`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Links {
    /// The oldest block is its own parent.
    pub parent_index: u32,
    /// The ancestor at `depth` without its lowest set bit, which makes ancestor lookups
    /// polylogarithmic.
    pub skip_index: u32,
    /// Ancestors since the oldest block.
    pub depth: u32,
}

#[derive(Debug)]
pub struct HeldBlock {
    pub root: Root,
    pub slot: Slot,
    pub proposer_index: u64,
    pub parent_status: PayloadStatus,
    pub has_full_child: bool,
    pub context: Arc<BranchContext>,
    pub links: Links,
    details: StoredDetails,
}

impl BranchContext {
    /// Returns the context of the post-state `state`, which is that of `parent` if they are equal.
    fn derive(
        state: &BeaconState,
        parent: Option<&HeldBlock>,
        finalized_header: Option<Arc<BeaconBlockHeader>>,
    ) -> Result<Arc<Self>, StateError> {
        let epoch = state.get_epoch();
        let checkpoints @ (justified, unrealized_justified, finalized) = (
            state.get_justified_checkpoint(),
            state.get_unrealized_justified_checkpoint(),
            state.get_finalized_checkpoint(),
        );
        let sibling = parent.filter(|parent| get_epoch(parent.slot) == epoch);
        let shufflings = match sibling.map(|parent| &parent.context) {
            Some(own)
                if (own.justified, own.unrealized_justified, own.finalized) == checkpoints =>
            {
                return Ok(own.clone());
            }
            Some(own) => own.shufflings.clone(),
            None => (epoch.saturating_sub(1)..=epoch + 1)
                .map(|epoch| state.get_shuffling(epoch))
                .collect::<Result<_, _>>()?,
        };
        Ok(Arc::new(Self {
            justified,
            unrealized_justified,
            finalized,
            finalized_header,
            shufflings,
        }))
    }
}

impl HeldBlock {
    /// Describes the latest block of the post-state `state`.
    pub fn new(
        state: &BeaconState,
        parent: Option<&HeldBlock>,
        finalized_header: Option<Arc<BeaconBlockHeader>>,
    ) -> Result<Self, super::LookupError> {
        let (header, bid) = (state.get_latest_block_header(), *state.get_latest_bid());
        let context = BranchContext::derive(state, parent, finalized_header)?;
        Ok(Self::from_parts(
            state.get_latest_block_root(),
            BlockDetails { header, bid },
            context,
            parent,
        )?)
    }

    /// Describes `block`, a child of `parent` with the bid `bid`.
    pub fn from_stalled(
        block: StalledBlock,
        bid: ExecutionPayloadBid,
        parent: &HeldBlock,
    ) -> Result<Self, StorageError> {
        let context = block.shufflings.map_or_else(
            || parent.context.clone(),
            |shufflings| Arc::new(BranchContext { shufflings, ..(*parent.context).clone() }),
        );
        Self::from_parts(
            block.root,
            BlockDetails { header: block.header, bid },
            context,
            Some(parent),
        )
    }

    fn from_parts(
        root: Root,
        details: BlockDetails,
        context: Arc<BranchContext>,
        parent: Option<&HeldBlock>,
    ) -> Result<Self, StorageError> {
        let BlockDetails { header, bid } = details;
        let parent_bid = parent.map(HeldBlock::read_details).transpose()?.map(|parent| parent.bid);
        Ok(Self {
            root,
            slot: header.slot,
            proposer_index: header.proposer_index,
            parent_status: parent_bid
                .map_or(PayloadStatus::Empty, |parent_bid| bid.get_parent_status(&parent_bid)),
            has_full_child: false,
            context,
            links: Links::default(),
            details: StoredDetails::Resident(Box::new(details)),
        })
    }

    pub fn get_shuffling(&self, epoch: Epoch) -> Option<&Shuffling> {
        self.context.shufflings.iter().find(|shuffling| shuffling.get_epoch() == epoch)
    }

    /// A failure also fails every later head update, so a caller may treat it as an unknown block.
    pub fn read_details(&self) -> Result<BlockDetails, StorageError> {
        match &self.details {
            StoredDetails::Resident(details) => Ok(**details),
            StoredDetails::Spilled(record) => BlockDetails::from_ssz_bytes(&record.read()?)
                .map_err(|error| StorageError::Damaged(format!("block {}: {error:?}", self.root))),
        }
    }

    pub fn spill_details(&mut self, scratch: &ScratchFile) {
        if let StoredDetails::Resident(details) = &self.details
            && let Some(record) = scratch.write(&details.as_ssz_bytes())
        {
            self.details = StoredDetails::Spilled(record);
        }
    }
}
