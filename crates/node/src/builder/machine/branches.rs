//! Finds the position of a branch in the input.
//!
//! A block's root commits to its ancestors' bids, so the position depends neither on the node that
//! supplies the blocks nor on the clock. A reorganization needs no handling.

use cassowary_api::schema::BidParent;
use cassowary_types::{ExecutionPayloadBid, Root, Slot, TreeHash};
use hashlink::LruCache;

use super::BlockSummary;
use super::settlement::Ledger;
use crate::builder::PayloadSigner;
use crate::builder::progress::Position;

const MAX_CACHED_BRANCH_COUNT: usize = 64;
/// A newly finalized block is at most four epochs old.
const MAX_CACHED_BLOCK_COUNT: usize = 512;

pub(super) fn get_bid_parent(bid: &ExecutionPayloadBid) -> BidParent {
    BidParent {
        parent_block_root: bid.parent_block_root,
        parent_payload_hash: bid.parent_payload_hash,
    }
}

/// The newest positions that the blocks of one node have proven. No node can evict those of another.
pub(super) struct BranchCache {
    branches: LruCache<BidParent, Position>,
    /// The position of the branch that each block extends, by the block's root.
    blocks: LruCache<Root, Position>,
}

impl Default for BranchCache {
    fn default() -> Self {
        Self {
            branches: LruCache::new(MAX_CACHED_BRANCH_COUNT),
            blocks: LruCache::new(MAX_CACHED_BLOCK_COUNT),
        }
    }
}

impl BranchCache {
    pub fn find_position_before(&self, block_root: Root) -> Option<Position> {
        self.blocks.peek(&block_root).copied()
    }

    fn insert_block(&mut self, root: Root, position: Position) {
        self.blocks.insert(root, position);
    }
}

/// Follows a branch back to the newest block with a recorded bid, or to a settled slot.
pub(super) struct BranchWalk {
    branch: BidParent,
    /// The part of the branch that is left, and a slot that its block precedes.
    cursor: (BidParent, Slot),
    passed_roots: Vec<Root>,
    position: Option<Position>,
}

impl BranchWalk {
    /// The block of `branch` precedes `slot`.
    pub fn new(branch: BidParent, slot: Slot) -> Self {
        Self { branch, cursor: (branch, slot), passed_roots: Vec::new(), position: None }
    }

    /// Returns the position, or the root of the block to pass to `apply_block` first. For a branch
    /// that conflicts with finality the position is arbitrary, since no bid on it can matter.
    pub fn resolve_position(
        &mut self,
        ledger: &Ledger,
        cache: &mut BranchCache,
    ) -> Result<Position, Root> {
        let (parent, slot) = self.cursor;
        let position = (self.position.or_else(|| cache.branches.peek(&parent).copied()))
            .or((slot <= ledger.get_first_unsettled_slot()).then(Position::default))
            .ok_or(parent.parent_block_root)?;
        // The walk does not see finalized bids, which are no longer recorded.
        let position = position.merge(ledger.progress.get_finalized_position());
        // Only a fetched block proves that `branch` precedes the slot at which the walk ended.
        if parent != self.branch || self.position.is_some() {
            cache.branches.insert(self.branch, position);
        }
        self.passed_roots.drain(..).rev().for_each(|root| cache.insert_block(root, position));
        Ok(position)
    }

    pub fn apply_block(
        &mut self,
        block: &BlockSummary,
        ledger: &Ledger,
        signer: &PayloadSigner,
        cache: &mut BranchCache,
    ) -> Result<(), String> {
        let ((parent, slot), bid) = (self.cursor, &block.signed_bid.message);
        let root = parent.parent_block_root;
        if block.root != root || block.slot >= slot {
            return Err(format!("expected a block before slot {slot} with the root {root}"));
        }
        if let Some(record) = ledger.progress.find_record(bid) {
            let spent = record.spent.saturating_sub(bid.value);
            cache.insert_block(root, Position { item_count: record.start, spent });
            self.position =
                Some(record.get_position(bid.payload_hash == parent.parent_payload_hash));
        } else if bid.payload_hash == parent.parent_payload_hash
            && ledger.is_unrecorded(bid, block.signed_bid.signature.tree_hash_root(), signer)
        {
            return Err(format!(
                "the branch includes a payload of the state directory in slot {}, which has no record",
                block.slot
            ));
        } else {
            self.passed_roots.push(root);
            self.cursor = (get_bid_parent(bid), block.slot);
        }
        Ok(())
    }
}
