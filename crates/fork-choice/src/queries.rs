//! Queries that need no balances.

use std::borrow::Cow;
use std::collections::BTreeSet;

use cassowary_types::hash::hash_parts;
use cassowary_types::{Checkpoint, Epoch, PayloadStatus, Root, Slot, ValidatorIndex};

use crate::positions::PositionSet;
use crate::seats::Seats;
use crate::vote_store::OwnedVote;
use crate::{Block, ForkChoice, ForkChoiceError, Vote};

/// The state of an imported block. A connected block that is not live is pruned at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockStatus {
    /// An ancestor, or a payload that the block's chain builds on, is missing.
    Unconnected,
    /// The finalized block, or a connected block that descends from the finalized checkpoint.
    Live,
}

/// The sizes of what fork choice holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Statistics {
    /// Live blocks, the finalized one included.
    pub live_block_count: usize,
    /// Those of them that are not in memory.
    pub folded_block_count: usize,
    /// Blocks that wait for an ancestor or a payload.
    pub unconnected_block_count: usize,
    /// Distinct (slot, root, payload_present, committee) tuples with a vote in memory.
    pub vote_group_count: usize,
    /// Roots whose block or payload a vote waits for.
    pub awaited_root_count: usize,
    /// Roots with a live block, a stored payload or a PTC vote.
    pub payload_record_count: usize,
}

impl ForkChoice {
    /// Returns the highest slot of a live block or an eligible vote. Pruning can lower it.
    pub fn get_view_slot(&self) -> Slot {
        self.votes.get_view_slot()
    }

    /// Returns the highest checkpoint that the anchor or a connected block finalizes.
    pub fn get_finalized(&self) -> Checkpoint {
        self.finalized
    }

    /// Returns the justified checkpoint at the view slot.
    pub fn get_justified(&self) -> Checkpoint {
        self.get_justified_at(self.get_view_slot())
    }

    /// Returns the justified checkpoint at the later of `slot` and the view slot.
    pub fn get_justified_at(&self, slot: Slot) -> Checkpoint {
        let epoch = self.parameters.get_epoch(slot.max(self.get_view_slot()));
        self.finalized.max(self.tree.get_highest_source(epoch))
    }

    /// Returns the hash of the counted inputs: the finalized checkpoint, the live blocks, their
    /// stored payloads, the counted votes, and the PTC seats of the blocks of the view slot and the
    /// slot before, since no older seat can affect a head. Equal digests imply equal heads.
    pub fn get_view_digest(&mut self) -> Root {
        let mut blocks_digest = self.tree.digest;
        for index in self.tree.iter_from_slot(self.get_view_slot().saturating_sub(1)) {
            let seats = self.get_seats(self.tree.get_root(index));
            blocks_digest.insert(seats.map_or(Root::ZERO, |seats| seats.hash));
        }
        hash_parts(&[
            &self.finalized.epoch.to_le_bytes(),
            self.finalized.root.as_slice(),
            &blocks_digest.to_bytes(),
            &self.votes.compute_view_digest().to_bytes(),
        ])
    }

    /// Returns the part of the last view digest that is due to the counted votes of `slot`.
    pub fn get_slot_vote_digest(&self, slot: Slot) -> Root {
        self.votes.get_slot_digest(slot)
    }

    /// Returns the positions of `vote` that have no gossip for its branch yet, and gossip for fewer than
    /// [`crate::SATURATING_BRANCH_COUNT`] of the branches that `is_counted` selects by root and
    /// `payload_present`.
    pub fn find_unsaturated_positions(
        &self,
        vote: &Vote<'_>,
        is_counted: impl Fn(Root, bool) -> bool,
    ) -> Result<PositionSet, ForkChoiceError> {
        Ok(self.votes.find_unsaturated_positions(OwnedVote::new(vote)?, is_counted))
    }

    /// Returns whether pruning has moved the vote window back. Some of the gossip that had expired may have
    /// been dropped, here or by the caller, depending on the order of the messages. A caller that limits
    /// expired votes must then start a new fork choice with the votes that it can still pass on.
    pub fn has_reopened_expired_votes(&self) -> bool {
        self.votes.has_reopened_expired_votes
    }

    /// Returns the number of votes that [`Self::add_sparse_vote`] keeps outside of groups.
    pub fn count_sparse_votes(&self) -> usize {
        self.votes.count_sparse_votes()
    }

    /// Returns the imported block `root`, live or unconnected.
    pub fn get_block(&self, root: Root) -> Option<Block> {
        match self.tree.get_index(root) {
            Some(index) => Some(self.tree.get_block(index)),
            None => self.unconnected.get(root).copied(),
        }
    }

    /// Returns `None` if block `root` is unknown or pruned.
    pub fn get_block_status(&self, root: Root) -> Option<BlockStatus> {
        match self.tree.get_index(root) {
            Some(_) => Some(BlockStatus::Live),
            None => self.unconnected.get(root).map(|_| BlockStatus::Unconnected),
        }
    }

    /// Returns whether block `root` is live or unconnected.
    pub fn is_block_imported(&self, root: Root) -> bool {
        self.get_block_status(root).is_some()
    }

    /// Returns whether block `root` is connected and not pruned.
    pub fn is_block_live(&self, root: Root) -> bool {
        self.tree.get_index(root).is_some()
    }

    /// Returns whether [`Self::add_payload`] was called for `root`, which is not pruned.
    pub fn has_payload(&self, root: Root) -> bool {
        match self.tree.get_index(root) {
            Some(index) => self.tree.get(index).has_payload,
            None => self.early_payloads.get(root).is_some_and(|record| record.is_stored),
        }
    }

    /// Returns whether a held vote or block waits for the block or the payload of `root`.
    pub fn is_root_awaited(&self, root: Root) -> bool {
        self.votes.is_waiting_for(root) || self.unconnected.has_children(root)
    }

    /// Returns the last block at or before `slot` on the chain of `root`, in logarithmic time.
    /// Returns `None` if `root` is not live or `slot` is before the finalized block.
    pub fn get_ancestor_root(&self, root: Root, slot: Slot) -> Option<Root> {
        let index = self.tree.get_ancestor(self.tree.get_index(root)?, slot);
        (self.tree.get(index).get_slot() <= slot).then(|| self.tree.get_root(index))
    }

    /// Yields the imported block `root` and then its imported ancestors, newest first.
    pub fn iter_ancestors(&self, root: Root) -> impl Iterator<Item = Block> {
        std::iter::successors(self.get_block(root), |block| {
            self.get_block(block.parent_root).filter(|parent| parent.slot < block.slot)
        })
    }

    /// Yields the live blocks without a live child, highest slot first.
    pub fn iter_leaves(&self) -> impl Iterator<Item = Block> {
        self.tree.iter_leaves()
    }

    /// Yields the live blocks from `first_slot` on, in slot order.
    pub fn iter_live_blocks(&self, first_slot: Slot) -> impl Iterator<Item = Block> {
        self.tree.iter_from_slot(first_slot).map(|index| self.tree.get_block(index))
    }

    /// Yields the unconnected blocks in slot order.
    pub fn iter_unconnected_blocks(&self) -> impl Iterator<Item = Block> {
        self.unconnected.iter().copied()
    }

    /// Yields each root whose payload an unconnected block builds on and that is not stored, in the
    /// slot order of the waiting blocks.
    pub fn iter_missing_payloads(&self) -> impl Iterator<Item = Root> {
        let mut yielded_roots = BTreeSet::new();
        self.unconnected
            .iter()
            .filter(|block| block.parent_payload == PayloadStatus::Full)
            .map(|block| block.parent_root)
            .filter(move |&root| !self.has_payload(root) && yielded_roots.insert(root))
    }

    /// Returns the number of PTC seats that voted `payload_present` on `root` and not the opposite.
    pub fn get_ptc_seat_count(&self, root: Root, payload_present: bool) -> usize {
        self.get_seats(root).map_or(0, |seats| seats.count_votes(payload_present))
    }

    /// Returns the slot of the latest vote of validator `index` that the last head has counted.
    pub fn get_latest_vote_slot(&self, index: ValidatorIndex) -> Option<Slot> {
        self.votes.latest.get_vote_slot(index)
    }

    /// Returns the sizes of the collections, in constant time.
    pub fn get_statistics(&self) -> Statistics {
        Statistics {
            live_block_count: self.tree.get_block_count() + self.folds.block_count,
            folded_block_count: self.folds.block_count,
            unconnected_block_count: self.unconnected.get_block_count(),
            vote_group_count: self.votes.get_group_count(),
            awaited_root_count: self.votes.count_awaited_roots(),
            payload_record_count: self.tree.get_block_count()
                + self.early_payloads.get_record_count(),
        }
    }

    /// Returns the epoch of the block `root` if it is live.
    pub(crate) fn get_live_epoch(&self, root: Root) -> Option<Epoch> {
        Some(self.parameters.get_epoch(self.tree.get(self.tree.get_index(root)?).get_slot()))
    }

    fn get_seats(&self, root: Root) -> Option<Cow<'_, Seats>> {
        match self.get_live_epoch(root) {
            Some(epoch) => self.seats.get(epoch, root),
            None => self.early_payloads.get(root).map(|record| Cow::Borrowed(&record.seats)),
        }
    }
}
