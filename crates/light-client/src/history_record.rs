//! The proof of one finalized slot against a trusted checkpoint root, and its verifier.

use cassowary_types::constants::{
    BLOCK_ROOTS_FIELD, HISTORICAL_SUMMARIES_FIELD, MAX_PERIOD_COUNT, SLOTS_PER_PERIOD,
    STATE_FIELD_COUNT,
};
use cassowary_types::merkle::fold_branch;
use cassowary_types::{
    BeaconBlockHeader, ExecutionPayload, ExecutionPayloadBid, PayloadStatus, Root, Slot,
    SyncAggregate, TreeHash, get_period,
};
use serde::{Deserialize, Serialize};

const BID_INDEX: u64 = 0;
const SYNC_AGGREGATE_INDEX: u64 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryRecord {
    #[serde(with = "serde_utils::quoted_u64")]
    pub slot: Slot,
    /// The last block at or before `slot`.
    pub header: BeaconBlockHeader,
    /// From the root of `header` to `trusted_header.state_root`.
    pub branch: Vec<Root>,
    pub trusted_header: BeaconBlockHeader,
    /// Absent if `slot` was skipped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payload_included: Option<bool>,
    /// Absent if `slot` was skipped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub block: Option<BlockProof>,
}

/// Fields of a block's body with their branches to its `body_root`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockProof {
    pub bid: ExecutionPayloadBid,
    pub bid_branch: [Root; 4],
    pub sync_aggregate: SyncAggregate,
    pub sync_aggregate_branch: [Root; 3],
    pub child: ChildProof,
}

/// The finalized child of a block, whose bid decides `payload_included`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChildProof {
    pub header: BeaconBlockHeader,
    /// From the root of `header` to the node that the record's own branch contains. Empty if the
    /// child is the trusted block.
    pub branch: Vec<Root>,
    pub bid: ExecutionPayloadBid,
    pub bid_branch: [Root; 4],
}

/// Names the first check that a record failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid history record: {0}")]
pub struct HistoryRecordError(pub &'static str);

/// The position of a slot's block root in a state's Merkle tree, as a generalized index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotPosition(u64);

impl SlotPosition {
    /// Returns `None` unless `slot` precedes `state_slot`.
    pub fn new(slot: Slot, state_slot: Slot) -> Option<Self> {
        if slot >= state_slot || get_period(slot) >= MAX_PERIOD_COUNT as u64 {
            return None;
        }
        let vector_index = if state_slot.checked_sub(slot)? <= SLOTS_PER_PERIOD {
            (STATE_FIELD_COUNT + BLOCK_ROOTS_FIELD) as u64
        } else {
            const FIRST_SUMMARY_INDEX: usize =
                (STATE_FIELD_COUNT + HISTORICAL_SUMMARIES_FIELD) * 2 * MAX_PERIOD_COUNT;
            // `block_summary_root` is the first of a summary's four leaves.
            get_period(slot).checked_add(FIRST_SUMMARY_INDEX as u64)?.checked_mul(4)?
        };
        vector_index.checked_mul(SLOTS_PER_PERIOD)?.checked_add(slot % SLOTS_PER_PERIOD).map(Self)
    }

    /// Returns the length of the branch to the state root.
    pub fn get_depth(self) -> usize {
        self.0.ilog2() as usize
    }

    pub fn is_in_block_roots(self) -> bool {
        self.0 / SLOTS_PER_PERIOD == (STATE_FIELD_COUNT + BLOCK_ROOTS_FIELD) as u64
    }

    /// Returns the height above `self` of the highest ancestor that `other`, a different position,
    /// does not share.
    pub fn get_merge_height(self, other: Self) -> usize {
        let difference = (self.0 << self.0.leading_zeros()) ^ (other.0 << other.0.leading_zeros());
        self.get_depth().saturating_sub(difference.leading_zeros() as usize)
    }
}

fn require(condition: bool, message: &'static str) -> Result<(), HistoryRecordError> {
    condition.then_some(()).ok_or(HistoryRecordError(message))
}

impl HistoryRecord {
    /// Checks that every field is proven for `slot` by the block `trusted_root`.
    pub fn verify(&self, slot: Slot, trusted_root: Root) -> Result<(), HistoryRecordError> {
        require(self.slot == slot, "slot is not the requested one")?;
        require(
            self.trusted_header.tree_hash_root() == trusted_root,
            "trusted_header does not hash to the trusted root",
        )?;
        let position = SlotPosition::new(slot, self.trusted_header.slot)
            .ok_or(HistoryRecordError("slot does not precede trusted_header"))?;
        let block_root = self.header.tree_hash_root();
        require(
            self.branch.len() == position.get_depth()
                && fold_branch(block_root, &self.branch, position.0)
                    == self.trusted_header.state_root,
            "branch does not lead from header to trusted_header.state_root",
        )?;
        match (&self.block, self.payload_included) {
            (None, None) => require(self.header.slot < slot, "block is missing"),
            (Some(block), Some(payload_included)) => {
                require(self.header.slot == slot, "block is present for a skipped slot")?;
                self.verify_body_fields(block)?;
                self.verify_child(&block.child, block_root, position)?;
                let status = block.child.bid.get_parent_status(&block.bid);
                require(
                    payload_included == (status == PayloadStatus::Full),
                    "payload_included contradicts the child's bid",
                )
            }
            _ => Err(HistoryRecordError("only one of block and payload_included is present")),
        }
    }

    /// Checks that the chain includes `payload` at the slot of this record, which has been verified.
    pub fn verify_payload(&self, payload: &ExecutionPayload) -> Result<(), HistoryRecordError> {
        let block = self.block.as_ref().filter(|_| self.payload_included == Some(true));
        let block = block.ok_or(HistoryRecordError("the slot includes no payload"))?;
        require(
            payload.compute_hash() == block.bid.payload_hash,
            "the payload does not hash to bid.payload_hash",
        )
    }

    fn verify_body_fields(&self, block: &BlockProof) -> Result<(), HistoryRecordError> {
        let body_root = self.header.body_root;
        require(
            fold_branch(block.bid.tree_hash_root(), &block.bid_branch, BID_INDEX) == body_root,
            "bid_branch does not lead from bid to header.body_root",
        )?;
        let aggregate_root = block.sync_aggregate.tree_hash_root();
        require(
            fold_branch(aggregate_root, &block.sync_aggregate_branch, SYNC_AGGREGATE_INDEX)
                == body_root,
            "sync_aggregate_branch does not lead from sync_aggregate to header.body_root",
        )
    }

    /// Checks that `child` is the finalized child of `block_root`, and not an orphaned one.
    fn verify_child(
        &self,
        child: &ChildProof,
        block_root: Root,
        position: SlotPosition,
    ) -> Result<(), HistoryRecordError> {
        require(
            child.header.parent_root == block_root && child.header.slot > self.slot,
            "child.header is not a child of header",
        )?;
        let is_finalized = match SlotPosition::new(child.header.slot, self.trusted_header.slot) {
            None => child.header == self.trusted_header && child.branch.is_empty(),
            Some(child_position) => {
                let node =
                    fold_branch(child.header.tree_hash_root(), &child.branch, child_position.0);
                child.branch.len() == child_position.get_merge_height(position)
                    && self.branch.get(position.get_merge_height(child_position)) == Some(&node)
            }
        };
        require(is_finalized, "child.branch does not lead from child.header to branch")?;
        require(
            fold_branch(child.bid.tree_hash_root(), &child.bid_branch, BID_INDEX)
                == child.header.body_root,
            "child.bid_branch does not lead from child.bid to child.header.body_root",
        )
    }
}
