//! Makes the path follow the node: forwards through proven ancestors of its finalized block, and
//! backwards from its head.

use std::collections::{HashMap, VecDeque};

use cassowary_api::BlockId;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Root, Slot};

use super::{BlockSummary, EngineMachine, Fetch, MAX_READ_AHEAD_COUNT, NodeRequest, NodeView};
use crate::store::StoreError;

pub(super) const ANCESTORS_PER_REQUEST: u64 = 64;
/// A search for the head's ancestors survives one failure for each this many blocks that it has found.
const BLOCKS_PER_TOLERATED_FAILURE: usize = 32;
const CONFLICT: &str = "the node's chain lacks a block that was finalized earlier; the node is \
                        behind, or on another chain";

#[derive(Default)]
pub(super) struct Following {
    pub view: Option<NodeView>,
    /// The last view that has been applied to the path, or refused.
    handled_view: Option<NodeView>,
    /// A view, and the ancestors of its head that the path lacks, newest first.
    walk: Option<(NodeView, Vec<BlockSummary>)>,
    /// Finalized blocks after the path's finalized one, oldest first.
    ancestors: VecDeque<(Slot, Root)>,
    /// No finalized block follows `ancestors` and the path's finalized block up to this slot.
    scanned_slot: Slot,
    /// The slot of the node's finalized block.
    checkpoint: Option<(Slot, Root)>,
    pub fetched_blocks: HashMap<Root, BlockSummary>,
}

impl EngineMachine {
    pub(super) fn follow_node(&mut self) {
        self.append_ancestors();
        let Some(view) = self.following.view.filter(|it| self.following.handled_view != Some(*it))
        else {
            return;
        };
        let (slot, root) = self.path.finalized;
        let is_newer = view.finalized.epoch.saturating_mul(SLOTS_PER_EPOCH) > slot;
        if !self.following.ancestors.is_empty() {
            return;
        }
        if is_newer && view.finalized.root != root {
            let Some(index) = self.path.find_index(view.finalized.root) else {
                self.forget_head();
                return self.request_ancestors(view.finalized.root);
            };
            let block = self.path.get_block(index);
            self.path.finalized = self.path.finalized.max((block.slot, block.root));
        }
        self.walk_from_head(view);
    }

    /// Returns the newest block that the node is known to have finalized.
    pub(super) fn get_finalized_block(&self) -> (Slot, Root) {
        self.following.checkpoint.unwrap_or_default().max(self.path.finalized)
    }

    /// The node's head is found anew once the path has its finalized block.
    fn forget_head(&mut self) {
        (self.following.walk, self.following.handled_view) = (None, None);
        self.path.head_status = None;
    }

    fn take_block(&mut self, root: Root, id: BlockId) -> Option<BlockSummary> {
        let block = self.following.fetched_blocks.remove(&root);
        if block.is_none() {
            self.start_fetch(Fetch::Block(root), NodeRequest::Block(id));
        }
        block
    }

    /// Returns whether the path has the anchor's block.
    fn load_anchor_block(&mut self) -> bool {
        let anchor = self.path.store.get_anchor();
        if !self.path.has_anchor_block()
            && let Some(block) = self.take_block(anchor.root, BlockId::Slot(anchor.slot))
        {
            self.path.replace_blocks(0, [block].into_iter());
        }
        self.path.has_anchor_block()
    }

    fn request_ancestors(&mut self, finalized_root: Root) {
        if self.following.checkpoint.is_none_or(|(_, root)| root != finalized_root) {
            let id = BlockId::Root(finalized_root);
            let Some(block) = self.take_block(finalized_root, id) else { return };
            self.following.checkpoint = Some((block.slot, block.root));
        }
        let end_slot = self.following.checkpoint.map_or(0, |(slot, _)| slot);
        let known_slot = self.path.finalized.0.max(self.following.scanned_slot);
        if end_slot <= known_slot {
            return self.warn_of_stall(CONFLICT);
        }
        // The execution is this far behind, so further blocks would only take memory.
        if self.path.finalized.0.saturating_sub(self.path.get_derived_slot())
            >= ANCESTORS_PER_REQUEST
        {
            return;
        }
        let first_slot = known_slot.max(self.path.rules.get_start_slot().min(end_slot) - 1);
        let count = ANCESTORS_PER_REQUEST.min(end_slot - first_slot);
        let checkpoint = (end_slot, finalized_root);
        let request = NodeRequest::Ancestors { first_slot, count, finalized_root };
        self.start_fetch(Fetch::Ancestors { first_slot, checkpoint }, request);
    }

    /// `ancestors` has the last block at or before each slot from `first_slot` on.
    pub(super) fn handle_ancestors(
        &mut self,
        first_slot: Slot,
        checkpoint: (Slot, Root),
        mut ancestors: Vec<(Slot, Root)>,
    ) -> Result<Result<(), String>, StoreError> {
        let (Some(&first), finalized) = (ancestors.first(), self.path.finalized) else {
            return Ok(Err("the response has no record".into()));
        };
        if first_slot < finalized.0 || !self.following.ancestors.is_empty() {
            return Ok(Ok(()));
        }
        self.forget_head();
        if first != finalized {
            if !(finalized.0 + 1..self.path.rules.get_start_slot()).contains(&first.0) {
                return Ok(Err(CONFLICT.into()));
            }
            self.path.skip_to_block(first.0, first.1)?;
        }
        if first_slot + ancestors.len() as u64 == checkpoint.0 {
            ancestors.push(checkpoint);
        }
        self.following.scanned_slot = first_slot + ancestors.len() as u64 - 1;
        ancestors.dedup();
        self.following.ancestors = ancestors.into_iter().skip(1).collect();
        Ok(Ok(()))
    }

    fn append_ancestors(&mut self) {
        while let Some(&(slot, root)) = self.following.ancestors.front() {
            if !self.load_anchor_block() {
                return;
            }
            if self.path.find_index(root).is_none() {
                let Some(block) = self.following.fetched_blocks.remove(&root) else { break };
                let parent_index = self.path.find_index(self.path.finalized.1).unwrap_or_default();
                self.path.replace_blocks(parent_index + 1, [block].into_iter());
            }
            self.path.finalized = (slot, root);
            self.following.ancestors.pop_front();
        }
        let next_blocks = self.following.ancestors.iter().copied().take(MAX_READ_AHEAD_COUNT);
        for (slot, root) in Vec::from_iter(next_blocks) {
            if !self.following.fetched_blocks.contains_key(&root) {
                self.start_fetch(Fetch::Block(root), NodeRequest::Block(BlockId::Slot(slot)));
            }
        }
    }

    /// A walk that has begun is completed first, since a long one would otherwise never end.
    fn walk_from_head(&mut self, latest_view: NodeView) {
        while self.following.handled_view != Some(latest_view) && self.load_anchor_block() {
            let (view, mut blocks) =
                self.following.walk.take().unwrap_or((latest_view, Vec::new()));
            let root = blocks.last().map_or(view.head.root, |it| it.parent.parent_block_root);
            let (index, finalized_slot) = (self.path.find_index(root), self.path.finalized.0);
            let slot = index.map(|index| self.path.get_block(index).slot);
            if slot.is_some_and(|slot| slot < finalized_slot)
                || blocks.last().is_some_and(|block| block.slot <= finalized_slot)
            {
                self.following.handled_view = Some(view);
                self.warn_of_stall(CONFLICT);
            } else if let Some(index) = index {
                self.apply_view(view, index, blocks);
            } else if let Some(block) = self.take_block(root, BlockId::Root(root)) {
                blocks.push(block);
                self.following.walk = Some((view, blocks));
            } else if view == latest_view
                || self.get_failure_count(Fetch::Block(root))
                    <= blocks.len() / BLOCKS_PER_TOLERATED_FAILURE
            {
                self.following.walk = Some((view, blocks));
                return;
            }
        }
    }

    fn apply_view(&mut self, view: NodeView, parent_index: usize, blocks: Vec<BlockSummary>) {
        let path = &mut self.path;
        path.replace_blocks(parent_index + 1, blocks.into_iter().rev());
        path.head_status = Some(view.head.payload_status);
        let justified_index = path.find_index(view.justified_root);
        path.justified_slot = justified_index.map_or(0, |index| path.get_block(index).slot);
        self.following.handled_view = Some(view);
        self.following.fetched_blocks.clear();
    }
}
