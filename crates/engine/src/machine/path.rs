//! The blocks from the newest finalized position to the node's head, and the execution chain on them.

use std::collections::VecDeque;

use cassowary_api::schema::BidParent;
use cassowary_types::{PayloadStatus, Root, Slot};

use super::BlockSummary;
use super::rejections::{EVIDENCE_SLOT_COUNT, Rejection};
use crate::rules::{DerivationRules, ExecutionBlock, ExecutionHead, PayloadContext};
use crate::store::{Outcome, Position, Store, StoreError};

pub(super) struct Path {
    pub rules: DerivationRules,
    pub store: Store,
    /// Starts with the block of the store's anchor, once that has been fetched.
    blocks: VecDeque<BlockSummary>,
    /// Those of the first `blocks`, up to one whose included payload has no outcome. Never empty.
    positions: VecDeque<Position>,
    /// The newest block that the node has finalized. No branch replaces it.
    pub finalized: (Slot, Root),
    pub justified_slot: Slot,
    /// `None` unless the last block is the node's head.
    pub head_status: Option<PayloadStatus>,
    /// A block that counts as full while it is the head, since the next proposer extends its payload.
    pub extended_root: Option<Root>,
    /// Execution blocks that the operator has confirmed as invalid.
    pub invalid_hashes: Vec<Root>,
    /// Those among the payloads of `positions` that the operator has not confirmed, oldest first.
    rejections: Vec<Rejection>,
    /// The rejections before the last position, so that a poll need not scan a long path.
    earlier_rejections: Vec<Rejection>,
}

impl Path {
    pub fn new(rules: DerivationRules, store: Store, invalid_hashes: Vec<Root>) -> Self {
        let anchor = store.get_anchor();
        Self {
            rules,
            store,
            blocks: VecDeque::new(),
            positions: [anchor].into(),
            finalized: (anchor.slot, anchor.root),
            justified_slot: 0,
            head_status: None,
            extended_root: None,
            invalid_hashes,
            rejections: Vec::new(),
            earlier_rejections: Vec::new(),
        }
    }

    pub fn has_anchor_block(&self) -> bool {
        !self.blocks.is_empty()
    }

    pub fn find_index(&self, root: Root) -> Option<usize> {
        self.blocks.iter().rposition(|block| block.root == root)
    }

    pub fn get_block(&self, index: usize) -> &BlockSummary {
        &self.blocks[index]
    }

    /// Replaces the blocks after the first `kept_count`.
    pub fn replace_blocks(
        &mut self,
        kept_count: usize,
        blocks: impl Iterator<Item = BlockSummary>,
    ) {
        self.blocks.truncate(kept_count);
        self.truncate_positions(kept_count.max(1));
        self.blocks.extend(blocks);
        (self.head_status, self.justified_slot) = (None, 0);
    }

    fn truncate_positions(&mut self, count: usize) {
        if count < self.positions.len() {
            self.positions.truncate(count);
            self.earlier_rejections.clear();
            (0..count - 1).for_each(|index| self.scan_outcome(index));
        }
    }

    /// Adds the payload of the block at `index` to `earlier_rejections`.
    fn scan_outcome(&mut self, index: usize) {
        if let Some(outcome) = self.find_included_outcome(index) {
            Rejection::append_outcome(&mut self.earlier_rejections, outcome);
        }
    }

    fn find_included_outcome(&self, index: usize) -> Option<Outcome> {
        self.is_executable(index).then(|| self.find_outcome(index))?
    }

    /// Moves the anchor to a finalized block before the start slot. All of those have one state.
    pub fn skip_to_block(&mut self, slot: Slot, root: Root) -> Result<(), StoreError> {
        let anchor = Position { slot, root, ..self.store.get_anchor() };
        self.replace_blocks(0, std::iter::empty());
        (self.positions[0], self.finalized) = (anchor, (slot, root));
        Ok(self.store.append_position(anchor)?)
    }

    /// Returns whether the path includes the payload of the block at `index`, and the rules may execute it.
    fn is_executable(&self, index: usize) -> bool {
        let Some(block) = self.blocks.get(index) else { return false };
        let is_included = match self.blocks.get(index + 1) {
            Some(child) => child.parent.parent_payload_hash == block.payload_hash,
            None => self.head_status.is_some_and(|status| {
                status == PayloadStatus::Full || self.extended_root == Some(block.root)
            }),
        };
        is_included && block.slot >= self.rules.get_start_slot()
    }

    /// Returns the outcome of the payload of the block at `index`, which has a position.
    fn find_outcome(&self, index: usize) -> Option<Outcome> {
        self.store.find_outcome(self.blocks[index].root, self.positions[index].head)
    }

    /// Returns the outcome that skips the payload of the block at `index`, whose content is `block`.
    pub fn create_skip(&self, index: usize, block: Option<&ExecutionBlock>) -> Outcome {
        let Position { slot, root, head, .. } = self.positions[index];
        let skipped = Outcome::create_skip(slot, root, head);
        let Some(fields) = block.map(ExecutionBlock::get_fields) else { return skipped };
        match self.rejections.iter().find(|it| it.block_hashes.contains(&fields.parent_hash)) {
            Some(it) => {
                Outcome { rejected_slot: it.outcome.slot, block_hash: fields.block_hash, ..skipped }
            }
            None => skipped,
        }
    }

    /// The positions after the payload of `outcome` are derived anew.
    pub fn insert_outcome(&mut self, outcome: Outcome) -> std::io::Result<()> {
        let index = self.positions.partition_point(|it| it.slot < outcome.slot);
        if self.positions.get(index).is_some_and(|it| it.root == outcome.root) {
            self.truncate_positions(index + 1);
        }
        self.store.insert_outcome(outcome)
    }

    /// Is current after `derive_positions`.
    pub fn get_rejections(&self) -> &[Rejection] {
        &self.rejections
    }

    /// Returns whether the anchor may pass `rejection`.
    fn is_settled(&self, rejection: &Rejection) -> bool {
        let Some(sibling_slot) = rejection.sibling_slot else { return false };
        let is_current = self.head_status.is_some() && self.iter_undecided().next().is_none();
        rejection.outcome.is_repeated
            && rejection.is_supported()
            && sibling_slot < self.finalized.0
            && (is_current || self.get_derived_slot() >= sibling_slot + EVIDENCE_SLOT_COUNT)
    }

    /// Returns the head after the path's branch of the block at `index`, which has a position.
    fn find_head_after(&self, index: usize) -> Option<ExecutionHead> {
        match self.is_executable(index) {
            true => self.find_outcome(index).map(|outcome| outcome.head),
            false => Some(self.positions[index].head),
        }
    }

    fn compute_mix(&self, index: usize) -> Root {
        let BlockSummary { slot, randao_reveal, .. } = &self.blocks[index];
        self.rules.compute_mix(self.positions[index].parent_mix, *slot, randao_reveal)
    }

    /// Extends the positions as far as outcomes are known, and stores the finalized ones up to the first
    /// unsettled rejection. A position precedes its block's payload, which only a finalized child decides.
    pub fn derive_positions(&mut self) -> Result<(), StoreError> {
        while let Some(&BlockSummary { slot, root, .. }) = self.blocks.get(self.positions.len())
            && let Some(head) = self.find_head_after(self.positions.len() - 1)
        {
            let parent_mix = self.compute_mix(self.positions.len() - 1);
            self.scan_outcome(self.positions.len() - 1);
            self.positions.push_back(Position { slot, root, parent_mix, head });
        }
        self.rejections.clone_from(&self.earlier_rejections);
        if let Some(outcome) = self.find_included_outcome(self.positions.len() - 1) {
            Rejection::append_outcome(&mut self.rejections, outcome);
        }
        self.rejections.retain(|it| !self.invalid_hashes.contains(&it.outcome.block_hash));
        let unsettled = self.rejections.iter().find(|it| !self.is_settled(it));
        let end_slot = self.finalized.0.min(unsettled.map_or(Slot::MAX, |it| it.outcome.slot));
        for rejections in [&mut self.rejections, &mut self.earlier_rejections] {
            rejections.retain(|it| it.outcome.slot >= end_slot);
        }
        while let Some(position) = self.positions.get(1).filter(|it| it.slot <= end_slot) {
            self.store.append_position(*position)?;
            self.positions.pop_front();
            self.blocks.pop_front();
        }
        Ok(())
    }

    pub fn get_derived_slot(&self) -> Slot {
        self.positions[self.positions.len() - 1].slot
    }

    /// Returns the newest execution block that is derived.
    pub fn get_derived_head(&self) -> ExecutionHead {
        let index = self.positions.len() - 1;
        self.find_head_after(index).unwrap_or(self.positions[index].head)
    }

    /// Returns the derived execution block with `number`.
    pub fn find_head(&self, number: u64) -> Result<Option<ExecutionHead>, StoreError> {
        if number < self.positions[0].head.number {
            return self.store.find_finalized_head(number).map(Some);
        }
        let index = self.positions.partition_point(|position| position.head.number < number);
        let head = self.positions.get(index).map_or_else(|| self.get_derived_head(), |it| it.head);
        Ok((head.number == number).then_some(head))
    }

    pub fn get_justified_head(&self) -> ExecutionHead {
        let count = self.positions.partition_point(|it| it.slot <= self.justified_slot);
        self.positions[count.saturating_sub(1)].head
    }

    /// Returns the indices of the blocks whose payloads still need an outcome. The first has a position.
    pub fn iter_undecided(&self) -> impl Iterator<Item = usize> {
        (self.positions.len() - 1..self.blocks.len()).filter(|index| {
            self.is_executable(*index)
                && match *index < self.positions.len() {
                    true => self.find_outcome(*index).is_none(),
                    false => !self.store.has_outcome(self.blocks[*index].root),
                }
        })
    }

    /// Returns whether `branch` is the full one of the head's block, and the path leaves its payload out.
    pub fn omits_payload_of(&self, branch: BidParent) -> bool {
        self.head_status == Some(PayloadStatus::Empty)
            && self.extended_root != Some(branch.parent_block_root)
            && (self.blocks.back()).is_some_and(|block| {
                (block.root, block.payload_hash)
                    == (branch.parent_block_root, branch.parent_payload_hash)
            })
    }

    /// Returns the slot of the block `root`, if it is the last one and its payload has no outcome.
    pub fn find_undecided_head_slot(&self, root: Root) -> Option<Slot> {
        let block = self.blocks.back().filter(|block| block.root == root)?;
        (!self.store.has_outcome(root)).then_some(block.slot)
    }

    /// Returns the context of the payload of the block at `index`, which has a position.
    pub fn get_context(&self, index: usize) -> PayloadContext {
        let Position { slot, parent_mix, head, .. } = self.positions[index];
        let parent_block_root = self.blocks[index].parent.parent_block_root;
        PayloadContext { slot, parent_block_root, randao_mix: parent_mix, parent: head }
    }

    /// Returns the context of a payload of `slot` on `branch`, if the execution head of that is known.
    pub fn find_child_context(&self, branch: BidParent, slot: Slot) -> Option<PayloadContext> {
        let parent_block_root = branch.parent_block_root;
        let index = self.find_index(parent_block_root)?;
        let (block, position) = (&self.blocks[index], self.positions.get(index)?);
        let is_full = branch.parent_payload_hash == block.payload_hash;
        let parent = match is_full && block.slot >= self.rules.get_start_slot() {
            true => self.find_outcome(index)?.head,
            false => position.head,
        };
        Some(PayloadContext {
            slot,
            parent_block_root,
            randao_mix: self.compute_mix(index),
            parent,
        })
    }
}
