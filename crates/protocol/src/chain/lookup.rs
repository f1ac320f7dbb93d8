//! Lookups for vote validation, duties and sync.

use std::sync::Arc;

use cassowary_state::{BeaconState, Committee, Shuffling};
use cassowary_storage::Column;
use cassowary_types::{
    BeaconBlockHeader, Checkpoint, Epoch, ExecutionPayloadBid, PayloadStatus, Root, Slot,
    ValidatorIndex, get_epoch, get_start_slot,
};

use super::imported_block::{BlockDetails, ImportedBlock};
use super::limits::SHUFFLED_VALIDATORS_PER_SLOT;
use super::states::Origin;
use super::{Chain, LookupError};

/// An imported block: the finalized one or a valid descendant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockSummary {
    pub root: Root,
    pub header: BeaconBlockHeader,
    pub bid: ExecutionPayloadBid,
    /// Whether every payload that the block builds on is stored, so that fork choice counts it.
    pub is_connected: bool,
    pub has_payload: bool,
}

/// An imported block whose payload is not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissingPayload {
    pub root: Root,
    pub slot: Slot,
    /// Whether an imported child builds on the payload, and is unconnected without it.
    pub is_needed: bool,
}

/// How the finalized checkpoint of a peer relates to this node's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FinalityRelation {
    /// It is this node's finalized checkpoint or one of its ancestors.
    Compatible,
    Conflicting,
    /// Its epoch is later.
    Ahead,
    /// It is more than a period older, so the finalized state cannot tell.
    Unknown,
}

fn describe_missing_payload(
    ImportedBlock { root, slot, entry, .. }: ImportedBlock,
) -> MissingPayload {
    MissingPayload { root, slot, is_needed: entry.has_full_child }
}

impl Chain {
    pub fn has_block(&self, root: Root) -> bool {
        self.tree.get(root).is_some()
    }

    /// Returns whether the block `root` is imported, and will be once the finality of fork choice is reported.
    pub fn has_retained_block(&self, root: Root) -> bool {
        match self.fork_choice.get_finalized() {
            finalized if finalized == self.get_finalized() => self.has_block(root),
            finalized => self.get_checkpoint(root, finalized.epoch) == Some(finalized),
        }
    }

    /// Returns the finality of fork choice, which `get_finalized` follows once it may be reported.
    pub fn get_pending_finalized(&self) -> Checkpoint {
        self.fork_choice.get_finalized()
    }

    /// Returns the highest epoch that the votes in the chain of the block `root` justify.
    pub fn get_justified_epoch(&self, root: Root) -> Option<cassowary_types::Epoch> {
        Some(self.tree.get(root)?.get_context().unrealized_justified.epoch)
    }

    pub fn has_payload(&self, root: Root) -> bool {
        self.store.has_payload(root)
    }

    pub fn get_block(&self, root: Root) -> Option<BlockSummary> {
        if self.is_read_deferred(root) {
            return None;
        }
        let BlockDetails { header, bid } = self.tree.get(root)?.read_details().ok()?;
        Some(BlockSummary {
            root,
            header,
            bid,
            is_connected: self.is_connected(root),
            has_payload: self.has_payload(root),
        })
    }

    /// Returns the last block at or before `slot` on the chain of the imported block `root`. Reaches
    /// back to one period before the finalized block.
    pub fn get_ancestor(&self, root: Root, slot: Slot) -> Option<Root> {
        match self.tree.get_ancestor(root, slot) {
            Some(block) => Some(block.root),
            None => self.tree.get(root).and(self.snapshot.finalized.state.get_block_root(slot)),
        }
    }

    /// Returns the target of a vote in `epoch` for the imported block `root`.
    pub fn get_checkpoint(&self, root: Root, epoch: Epoch) -> Option<Checkpoint> {
        self.get_ancestor(root, get_start_slot(epoch)).map(|root| Checkpoint { epoch, root })
    }

    /// Selects the budget that the lookups of shufflings, committees and states are charged to.
    pub(crate) fn set_lookup_origin(&mut self, origin: Origin) {
        self.states.lookup_origin = origin;
    }

    pub(crate) fn get_lookup_origin(&self) -> Origin {
        self.states.lookup_origin
    }

    /// Returns the shuffling of `epoch` on the chain of the imported block `root`. It needs a state,
    /// and budget, only on the first call for an epoch two or more after the block's.
    pub fn get_shuffling(&mut self, root: Root, epoch: Epoch) -> Result<Shuffling, LookupError> {
        let block = self.tree.get(root).ok_or(LookupError::UnknownBlock(root))?;
        let known_shuffling = block.get_shuffling(epoch);
        if let Some(shuffling) = known_shuffling.or_else(|| self.shufflings.get(&(root, epoch))) {
            return Ok(shuffling);
        }
        let slot = get_start_slot(epoch.saturating_sub(1));
        // The first votes after an outage have to cross it, as a block does.
        let gap = slot.saturating_sub(block.slot);
        let is_uncharged = self.states.grant_outage_crossing(&self.tree, slot, gap);
        let origin = if is_uncharged { Origin::Local } else { self.states.lookup_origin };
        let state = self.states.load(&self.tree, root, slot, origin)?;
        self.add_keys(&state)?;
        let shuffling = state.get_shuffling(epoch)?;
        self.shufflings.insert((root, epoch), shuffling.clone());
        Ok(shuffling)
    }

    /// Returns the committee of `slot` on the chain of the imported block `root`. See `get_shuffling`.
    pub fn get_committee(&mut self, root: Root, slot: Slot) -> Result<Committee, LookupError> {
        let shuffling = self.get_shuffling(root, get_epoch(slot))?;
        self.get_committee_within_budget(&shuffling, slot)
    }

    /// Returns the committee of `slot` in a `shuffling` that a peer chose. Votes for old blocks name
    /// more shufflings than the cache holds, so regenerating any but the head's is charged.
    pub fn get_committee_within_budget(
        &mut self,
        shuffling: &Shuffling,
        slot: Slot,
    ) -> Result<Committee, LookupError> {
        let cost =
            (self.get_registry().get_validator_keys().len() / SHUFFLED_VALIDATORS_PER_SLOT) as Slot;
        if cost > 0 && !shuffling.is_cached() && !self.is_head_shuffling(shuffling) {
            self.states.charge(self.states.lookup_origin, cost)?;
        }
        Ok(shuffling.get_committee(slot))
    }

    /// Returns whether the head's chain has `shuffling`, and so the same proposers in its epoch.
    pub(crate) fn is_head_shuffling(&self, shuffling: &Shuffling) -> bool {
        let (head_root, epoch) = (self.get_head().root, shuffling.get_epoch());
        let block = self.tree.get_ancestor(head_root, get_start_slot(epoch + 1));
        let own = block.and_then(|block| block.get_shuffling(epoch));
        let own = own.or_else(|| self.shufflings.get(&(head_root, epoch)));
        own.is_some_and(|own| own.get_id() == shuffling.get_id())
    }

    /// Returns the validator of each PTC seat of the imported block `root`. It needs a state, and
    /// budget, only for a block that was not imported recently.
    pub fn get_ptc(&mut self, root: Root) -> Result<Arc<[ValidatorIndex]>, LookupError> {
        if let Some(ptc) = self.ptcs.get(&root).filter(|_| self.has_block(root)) {
            return Ok(ptc);
        }
        let ptc: Arc<[ValidatorIndex]> = self.get_state_within_budget(root, 0)?.get_ptc().into();
        self.ptcs.insert(root, ptc.clone());
        Ok(ptc)
    }

    /// Returns the post-state of the imported block `root`, advanced to `slot` if that is later. It is
    /// for this node's own duties, and never refused for the regeneration budget.
    pub fn get_state(&mut self, root: Root, slot: Slot) -> Result<Arc<BeaconState>, LookupError> {
        self.states.load(&self.tree, root, slot, Origin::Local)
    }

    /// Like `get_state`, for a root or slot that a peer chose.
    pub fn get_state_within_budget(
        &mut self,
        root: Root,
        slot: Slot,
    ) -> Result<Arc<BeaconState>, LookupError> {
        self.states.load(&self.tree, root, slot, self.states.lookup_origin)
    }

    /// Returns up to `max_count` imported blocks without an imported child, unconnected ones too, newest first.
    pub fn get_leaves(&self, max_count: usize) -> Vec<(Slot, Root)> {
        self.tree
            .iter_column(Column::Leaf, 0)
            .rev()
            .take(max_count)
            .map(|it| it.get_key())
            .collect()
    }

    /// Returns up to `max_count` leaves that `get_leaves` would list after `end_key`.
    pub fn get_leaves_before(&self, end_key: (Slot, Root), max_count: usize) -> Vec<(Slot, Root)> {
        let keys = self.store.get_table().iter_keys(Column::Leaf, 0..end_key.0 + 1).rev();
        keys.skip_while(|key| *key >= end_key).take(max_count).collect()
    }

    /// Yields the imported blocks without a stored payload, oldest first. Genesis has no payload.
    pub fn iter_missing_payloads(&self) -> impl DoubleEndedIterator<Item = MissingPayload> + '_ {
        self.tree.iter_column(Column::MissingPayload, 0).map(describe_missing_payload)
    }

    /// Yields those of `iter_missing_payloads` that a child builds on, and that have not arrived.
    pub fn iter_needed_payloads(&self) -> impl Iterator<Item = MissingPayload> + '_ {
        self.tree
            .iter_column(Column::NeededPayload, 0)
            .map(describe_missing_payload)
            .filter(|it| !self.is_payload_unsynced(it.root))
    }

    /// Returns `None` unless the block `root` is imported and its payload has not arrived.
    pub fn get_missing_payload(&self, root: Root) -> Option<MissingPayload> {
        let block = self.tree.get(root).filter(|block| {
            block.slot > 0 && !self.has_payload(root) && !self.is_payload_unsynced(root)
        })?;
        Some(describe_missing_payload(block))
    }

    /// Returns whether the chain of the imported block `leaf_root` builds on `payload`.
    pub fn is_payload_included(&self, leaf_root: Root, payload: &MissingPayload) -> bool {
        self.tree
            .get_child_on_branch(payload.root, leaf_root)
            .is_some_and(|child| child.parent_status == PayloadStatus::Full)
    }

    /// Yields the imported blocks from `start_slot` on, in slot order.
    pub fn iter_blocks(
        &self,
        start_slot: Slot,
    ) -> impl DoubleEndedIterator<Item = (Slot, Root)> + '_ {
        self.tree.iter_from(start_slot).map(|block| (block.slot, block.root))
    }

    /// Returns the first `max_count` blocks after `after_slot` on the chain of the imported block
    /// `leaf_root`, oldest first. They start no earlier than the finalized block.
    pub fn get_branch(&self, leaf_root: Root, after_slot: Slot, max_count: usize) -> Vec<Root> {
        self.tree.get_branch(leaf_root, after_slot, max_count)
    }

    /// Returns a lookup for another thread. It yields `get_branch` after the newest of `known_roots` that
    /// is on the chain of `leaf_root`, or `None` if that block is not imported.
    pub fn prepare_branch_lookup(
        &self,
        leaf_root: Root,
        known_roots: Vec<Root>,
        max_count: usize,
    ) -> impl Fn() -> Option<Vec<Root>> + use<> {
        let tree = self.tree.create_reader();
        move || {
            tree.get(leaf_root)?;
            let known_slots = known_roots.iter().filter_map(|root| {
                let slot = tree.get(*root)?.slot;
                (tree.get_ancestor(leaf_root, slot)?.root == *root).then_some(slot)
            });
            Some(tree.get_branch(leaf_root, known_slots.max().unwrap_or(0), max_count))
        }
    }

    /// Returns an imported block that finalizes the finalized checkpoint, if the head's chain may not.
    pub fn get_finalizing_block(&self) -> Option<(Slot, Root)> {
        self.finalizing_block.1.filter(|_| self.finalizing_block.0 == self.get_finalized())
    }

    /// Returns whether an imported block finalizes `epoch` or a later one, or this node has.
    pub fn has_finality_proof(&self, epoch: Epoch) -> bool {
        self.highest_finalized.epoch >= epoch
    }

    pub fn compare_finality(&self, checkpoint: Checkpoint) -> FinalityRelation {
        let finalized = self.get_finalized();
        if checkpoint.epoch > finalized.epoch {
            return FinalityRelation::Ahead;
        }
        let expected = match checkpoint.epoch {
            0 => Some(self.config.get_genesis_checkpoint()),
            epoch => self.get_checkpoint(finalized.root, epoch),
        };
        match expected {
            Some(expected) if expected == checkpoint => FinalityRelation::Compatible,
            Some(_) => FinalityRelation::Conflicting,
            None => FinalityRelation::Unknown,
        }
    }
}
