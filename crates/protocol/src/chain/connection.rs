//! Passes blocks to fork choice as they become connected. Until then they are only in the tree, so a
//! long chain without its payloads costs fork choice no memory.

use cassowary_fork_choice::Vote;
use cassowary_types::{PayloadStatus, Root, SignedBeaconBlock, get_epoch};

use super::imported_block::ImportedBlock;
use super::limits::{LONG_CHAIN_BLOCK_COUNT, MAX_OVERDUE_BLOCKS, UNFOLDED_SLOTS};
use super::voting::convert_vote;
use super::{Chain, LookupError};

/// A valid block includes only votes of its own epoch and the one before.
pub fn convert_included_votes<'a>(
    imported_block: &ImportedBlock,
    block: &'a SignedBeaconBlock,
) -> Vec<Vote<'a>> {
    let attestations = block.message.body.attestations.iter();
    attestations
        .filter_map(|vote| {
            Some(convert_vote(vote, &imported_block.get_shuffling(get_epoch(vote.data.slot))?))
        })
        .collect()
}

impl Chain {
    /// Returns whether fork choice counts the block `root`, in memory or folded.
    pub fn is_connected(&self, root: Root) -> bool {
        self.fork_choice.is_block_live(root)
            || self.tree.get(root).is_some_and(|block| {
                block.slot < self.fork_choice.get_horizon_slot() && self.tree.is_connected(&block)
            })
    }

    /// `block`, with the root `root`, has just entered the tree.
    pub(super) fn connect_new_block(
        &mut self,
        root: Root,
        block: &SignedBeaconBlock,
    ) -> Result<(), LookupError> {
        if self.is_connected(block.message.parent_root) && self.connect_child(root, block)? {
            self.count_payload(root);
        }
        Ok(())
    }

    /// Counts the payload of the connected block `root` if it is stored, and connects the descendants
    /// that lack nothing else.
    pub(super) fn connect_descendants(&mut self, root: Root) -> Result<(), LookupError> {
        let mut parent_roots = vec![root];
        while let Some(parent_root) = parent_roots.pop() {
            self.count_payload(parent_root);
            for root in self.store.get_unfinalized_children(parent_root) {
                if self.tree.get(root).is_some_and(|it| !self.tree.is_connected(&it))
                    && self.connect_child(root, &self.store.read_required_record(root)?.block)?
                {
                    parent_roots.push(root);
                }
            }
        }
        Ok(())
    }

    /// Adds the PTC votes of `block`, whose parent is connected, and the block itself unless it lacks
    /// the parent's payload. Returns whether fork choice counts it.
    fn connect_child(
        &mut self,
        root: Root,
        block: &SignedBeaconBlock,
    ) -> Result<bool, LookupError> {
        block.message.body.payload_attestations.iter().for_each(|it| self.add_ptc_vote(it));
        let imported_block = self.tree.get(root).ok_or(LookupError::UnknownBlock(root))?;
        if imported_block.parent_status == PayloadStatus::Full
            && !self.store.has_payload(block.message.parent_root)
        {
            return Ok(false);
        }
        let votes = convert_included_votes(&imported_block, block);
        let fork_choice_block = self.tree.to_fork_choice_block(&imported_block);
        self.fork_choice.add_block(fork_choice_block, &votes)?;
        self.unfold_named_blocks();
        let is_live = self.fork_choice.is_block_live(root);
        if is_live {
            self.tree.mark_connected(root);
            self.register_source(fork_choice_block.unrealized_justified.epoch);
        }
        self.fold_if_due(MAX_OVERDUE_BLOCKS);
        Ok(is_live)
    }

    fn count_payload(&mut self, root: Root) {
        if self.store.has_payload(root) {
            self.fork_choice.add_payload(root);
            self.unfold_named_blocks();
        }
    }

    pub(super) fn unfold_named_blocks(&mut self) {
        self.fork_choice.unfold_named_blocks(|root| Some(self.tree.get(root)?.slot));
    }

    /// Folds if that has been due for `overdue_block_count` blocks.
    pub(super) fn fold_if_due(&mut self, overdue_block_count: usize) {
        let count_resident_blocks = |chain: &Self| {
            let statistics = chain.fork_choice.get_statistics();
            statistics.live_block_count - statistics.folded_block_count
        };
        let due_count = self.fold_block_count.max(LONG_CHAIN_BLOCK_COUNT);
        if count_resident_blocks(self) >= due_count + overdue_block_count {
            self.fork_choice.fold_old_blocks(UNFOLDED_SLOTS);
            self.fold_block_count = usize::MAX;
        }
        self.fold_block_count =
            self.fold_block_count.min(count_resident_blocks(self) + LONG_CHAIN_BLOCK_COUNT / 2);
    }
}
