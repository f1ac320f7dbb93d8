//! [`ForkChoice`] and the operations that add messages to it.

use std::sync::Arc;

use cassowary_types::{Checkpoint, PayloadStatus, Root, Slot, iter_set_bits};

use crate::balances::BalanceCache;
use crate::block_tree::BlockTree;
use crate::folding::Folds;
use crate::messages::{AnchorBlock, Block, ForkChoiceError, Parameters, Vote, check_slot};
use crate::payloads::EarlyPayloads;
use crate::positions::PositionSet;
use crate::seats::LiveSeats;
use crate::spill::{Spill, SpillOptions};
use crate::unconnected::{UnconnectedBlock, UnconnectedBlocks};
use crate::vote_store::{OwnedVote, VoteStore};

/// The messages that can still affect the head, and the weights derived from them.
pub struct ForkChoice {
    pub(crate) parameters: Parameters,
    pub(crate) finalized: Checkpoint,
    pub(crate) tree: BlockTree,
    pub(crate) unconnected: UnconnectedBlocks,
    pub(crate) early_payloads: EarlyPayloads,
    pub(crate) seats: LiveSeats,
    pub(crate) spill: Arc<Spill>,
    pub(crate) votes: VoteStore,
    pub(crate) balance_cache: BalanceCache,
    pub(crate) folds: Folds,
    pruned_blocks: Vec<PrunedBlock>,
    revision: u64,
}

/// The result of [`ForkChoice::add_block`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockOutcome {
    /// The block is new and counts.
    Live,
    /// The block is new and waits for an ancestor or an ancestor's payload.
    Unconnected,
    /// The block was already held.
    Known,
    /// The block does not descend from the finalized checkpoint and is not held.
    Pruned,
}

/// A block that was passed to [`ForkChoice::add_block`] and is no longer held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PrunedBlock {
    /// The block root.
    pub root: Root,
    /// The block's slot.
    pub slot: Slot,
    /// True for an ancestor of the finalized block, false for an orphaned block.
    pub is_finalized: bool,
}

impl PrunedBlock {
    fn from_orphan(block: &Block) -> Self {
        Self { root: block.root, slot: block.slot, is_finalized: false }
    }
}

impl ForkChoice {
    /// Returns a fork choice that holds only `anchor`, without its payload, and keeps every vote in
    /// memory.
    pub fn new(parameters: Parameters, anchor: AnchorBlock) -> Result<Self, ForkChoiceError> {
        Self::with_spill(parameters, anchor, None)
    }

    /// Like [`Self::new`]. With `spill_options`, old votes leave memory while finality stalls.
    pub fn with_spill(
        parameters: Parameters,
        anchor: AnchorBlock,
        spill_options: Option<SpillOptions>,
    ) -> Result<Self, ForkChoiceError> {
        let AnchorBlock { checkpoint, slot, justified, unrealized_justified } = anchor;
        if parameters.slots_per_epoch == 0 {
            return Err(ForkChoiceError::ZeroSlotsPerEpoch);
        }
        if slot > parameters.get_start_slot(checkpoint.epoch) {
            return Err(ForkChoiceError::AnchorAfterEpochStart { slot, epoch: checkpoint.epoch });
        }
        check_slot(slot)?;
        let spill = Arc::new(Spill::new(spill_options));
        let mut fork_choice = Self {
            parameters,
            finalized: checkpoint,
            tree: BlockTree::new(parameters),
            unconnected: UnconnectedBlocks::default(),
            early_payloads: EarlyPayloads::default(),
            seats: LiveSeats::new(spill.clone()),
            votes: VoteStore::new(parameters, spill.clone()),
            spill,
            balance_cache: BalanceCache::default(),
            folds: Folds::default(),
            pruned_blocks: Vec::new(),
            revision: 0,
        };
        let block = Block {
            root: checkpoint.root,
            parent_root: Root::ZERO,
            slot,
            parent_payload: PayloadStatus::Empty,
            justified,
            finalized: checkpoint,
            unrealized_justified,
        };
        fork_choice.insert_live_block(block, Vec::new());
        Ok(fork_choice)
    }

    /// Adds `block` with the votes that it includes, connects the blocks that waited for it, and
    /// prunes if one of them raises the finalized checkpoint.
    pub fn add_block(
        &mut self,
        block: Block,
        included_votes: &[Vote<'_>],
    ) -> Result<BlockOutcome, ForkChoiceError> {
        check_slot(block.slot)?;
        if self.is_block_imported(block.root) {
            return Ok(BlockOutcome::Known);
        }
        if let Some(parent) = self.get_block(block.parent_root)
            && block.slot <= parent.slot
        {
            let (slot, parent_slot) = (block.slot, parent.slot);
            return Err(ForkChoiceError::SlotNotAfterParent { slot, parent_slot });
        }
        let votes = included_votes.iter().map(OwnedVote::new).collect::<Result<_, _>>()?;
        if block.slot <= self.get_finalized_slot() {
            return Ok(BlockOutcome::Pruned);
        }
        self.revision += 1;
        self.folds.record_named_root(block.parent_root);
        self.unconnected.insert(UnconnectedBlock { block, votes });
        self.connect_descendants(block.parent_root);
        self.record_metrics();
        Ok(match self.tree.get_index(block.root) {
            Some(_) => BlockOutcome::Live,
            None if self.is_block_imported(block.root) => BlockOutcome::Unconnected,
            None => BlockOutcome::Pruned,
        })
    }

    /// Records that the payload of block `root` is stored, which can connect blocks and prune.
    pub fn add_payload(&mut self, root: Root) {
        if self.has_payload(root) {
            return;
        }
        self.revision += 1;
        self.folds.record_named_root(root);
        if let Some(index) = self.tree.get_index(root) {
            self.tree.set_payload_stored(index, true);
            self.votes.resolve_waiting(root, &self.tree);
            self.votes.spill_excess_epochs();
            self.connect_descendants(root);
        } else {
            self.early_payloads.get_or_insert(root).is_stored = true;
            self.bound_unknown_payloads(root);
        }
    }

    /// Undoes `add_payload` for the live block `root`, unless a live child builds on that payload. Call it only
    /// directly after [`Self::read_summary`], because it leaves the votes for the payload where they are.
    pub fn forget_payload(&mut self, root: Root) {
        let is_full_child = |(block, _): (Block, bool)| {
            (block.parent_root, block.parent_payload) == (root, PayloadStatus::Full)
        };
        if let Some(index) = self.tree.get_index(root)
            && !self.tree.iter_blocks().any(is_full_child)
        {
            self.revision += 1;
            self.tree.set_payload_stored(index, false);
        }
    }

    /// Adds votes that arrived outside a block. Returns whether any of them is newly held.
    pub fn add_vote(&mut self, vote: &Vote<'_>) -> Result<bool, ForkChoiceError> {
        self.add_gossip(vote, |votes, vote, tree, slot| votes.insert(vote, None, tree, slot))
    }

    /// Has the effect of [`Self::add_vote`] on every head and digest. It takes 8 bytes for each voter
    /// instead of a bitmap for each branch, and more time. Its block does not become awaited.
    pub fn add_sparse_vote(&mut self, vote: &Vote<'_>) -> Result<bool, ForkChoiceError> {
        self.add_gossip(vote, VoteStore::insert_sparse)
    }

    fn add_gossip(
        &mut self,
        vote: &Vote<'_>,
        insert: impl FnOnce(&mut VoteStore, OwnedVote, &BlockTree, Slot) -> bool,
    ) -> Result<bool, ForkChoiceError> {
        self.folds.record_named_root(vote.root);
        let (vote, finalized_slot) = (OwnedVote::new(vote)?, self.get_finalized_slot());
        let is_new = insert(&mut self.votes, vote, &self.tree, finalized_slot);
        self.votes.spill_excess_epochs();
        self.revision += u64::from(is_new);
        Ok(is_new)
    }

    /// Forgets the votes of `slot` that arrived outside a block and wait for a block or a payload.
    pub fn drop_waiting_votes(&mut self, slot: Slot) {
        self.votes.drop_waiting_groups(slot);
    }

    /// Adds PTC votes on the payload of block `root`, from gossip or from a block. `seat_bits` has
    /// one bit per seat, least significant first. Returns whether any of the votes is new.
    pub fn add_ptc_vote(
        &mut self,
        root: Root,
        payload_present: bool,
        seat_bits: &[u8],
    ) -> Result<bool, ForkChoiceError> {
        let ptc_size = self.parameters.ptc_size;
        match iter_set_bits(seat_bits).last() {
            None => return Ok(false),
            Some(seat) if seat >= ptc_size => {
                return Err(ForkChoiceError::SeatTooHigh { seat, ptc_size });
            }
            Some(_) => {}
        }
        let seats = PositionSet::from_bytes(0, seat_bits);
        let held_seats = match self.get_live_epoch(root) {
            Some(epoch) => self.seats.get_or_insert(epoch, root),
            None => &mut self.early_payloads.get_or_insert(root).seats,
        };
        let is_new = held_seats.insert(root, payload_present, &seats);
        self.bound_unknown_payloads(root);
        self.revision += u64::from(is_new);
        Ok(is_new)
    }

    /// Does bookkeeping that no head waits for, which would otherwise fall to a later block.
    pub fn run_deferred_work(&mut self) {
        self.votes.latest.merge_deferred_inclusions();
    }

    /// Returns a number that rises with each new message. Equal revisions have equal heads.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    /// Returns and forgets the blocks pruned since the last call. Finalized ones are in slot order.
    pub fn take_pruned_blocks(&mut self) -> Vec<PrunedBlock> {
        std::mem::take(&mut self.pruned_blocks)
    }

    pub(crate) fn get_finalized_slot(&self) -> Slot {
        self.parameters.get_start_slot(self.finalized.epoch)
    }

    fn bound_unknown_payloads(&mut self, root: Root) {
        if !self.is_block_imported(root)
            && let Some(oldest_root) = self.early_payloads.enqueue_unknown(root)
            && !self.is_block_imported(oldest_root)
        {
            self.early_payloads.remove(oldest_root);
            metrics::counter!("cassowary_fork_choice_evicted_payload_roots_total").increment(1);
        }
    }

    pub(crate) fn connect_descendants(&mut self, root: Root) {
        let mut finalized = self.finalized;
        let mut parent_roots = vec![root];
        while let Some(parent_root) = parent_roots.pop() {
            let Some(parent_index) = self.tree.get_index(parent_root) else { continue };
            let parent = self.tree.get(parent_index);
            let (parent_slot, has_payload) = (parent.get_slot(), parent.has_payload);
            for child in self.unconnected.remove_children(parent_root, has_payload) {
                let block = child.block;
                if block.slot <= parent_slot {
                    self.discard_blocks(vec![PrunedBlock::from_orphan(&block)]);
                    continue;
                }
                self.insert_live_block(block, child.votes);
                if block.finalized.epoch > finalized.epoch {
                    if self.is_before_horizon(block.finalized.root) {
                        self.folds.restart_checkpoint =
                            self.folds.restart_checkpoint.max(block.finalized);
                    } else if self.is_own_checkpoint(&block) {
                        finalized = block.finalized;
                    }
                }
                parent_roots.push(block.root);
            }
        }
        if finalized != self.finalized {
            self.prune(finalized);
        }
    }

    /// The block `root` is live, and folded if it is not in the tree.
    fn is_before_horizon(&self, root: Root) -> bool {
        self.tree.get_index(root).map_or(0, |index| self.tree.get(index).get_slot())
            < self.folds.horizon_slot
    }

    /// Returns whether the finalized checkpoint of the live `block` is on the block's own chain,
    /// which holds for every block that passed the state transition.
    fn is_own_checkpoint(&self, block: &Block) -> bool {
        let slot = self.parameters.get_start_slot(block.finalized.epoch);
        self.get_ancestor_root(block.root, slot) == Some(block.finalized.root)
    }

    fn insert_live_block(&mut self, block: Block, votes: Vec<OwnedVote>) {
        let payload = self.early_payloads.remove(block.root).unwrap_or_default();
        let index = self.tree.insert(block, payload.is_stored);
        if !payload.seats.hash.is_zero() {
            let epoch = self.parameters.get_epoch(block.slot);
            *self.seats.get_or_insert(epoch, block.root) = payload.seats;
        }
        self.votes.register_block(&block, &self.tree);
        let parent = self.tree.get_parent(index).map(|parent| self.tree.get_block(parent));
        for checkpoint in [block.justified, block.unrealized_justified] {
            if parent
                .is_some_and(|it| ![it.justified, it.unrealized_justified].contains(&checkpoint))
            {
                self.folds.record_named_root(checkpoint.root);
            }
        }
        for vote in votes {
            self.folds.record_named_root(vote.key.root);
            self.votes.insert(vote, Some(index), &self.tree, self.get_finalized_slot());
        }
        self.votes.spill_excess_epochs();
    }

    fn prune(&mut self, finalized: Checkpoint) {
        let Some(finalized_index) = self.tree.get_index(finalized.root) else { return };
        self.finalized = finalized;
        let finalized_slot = self.get_finalized_slot();
        let (new_indices, mut removed) = self.tree.prune(finalized_index, finalized_slot);
        self.votes.prune(&new_indices, &self.tree, finalized_slot, self.folds.horizon_slot);
        self.folds = Folds::default();
        self.seats.remove_before(self.parameters.get_epoch(self.tree.get(0).get_slot()));
        let stale_blocks = self.unconnected.remove_through_slot(finalized_slot);
        removed
            .extend(stale_blocks.into_iter().map(|stale| PrunedBlock::from_orphan(&stale.block)));
        self.discard_blocks(removed);
    }

    /// Reports `blocks` and their unconnected descendants as pruned.
    fn discard_blocks(&mut self, mut blocks: Vec<PrunedBlock>) {
        let mut next_index = 0;
        while let Some(&PrunedBlock { root, .. }) = blocks.get(next_index) {
            next_index += 1;
            self.early_payloads.remove(root);
            let children = self.unconnected.remove_children(root, true);
            blocks.extend(children.iter().map(|child| PrunedBlock::from_orphan(&child.block)));
        }
        self.pruned_blocks.append(&mut blocks);
    }

    pub(crate) fn record_metrics(&self) {
        let statistics = self.get_statistics();
        for (name, count) in [
            ("cassowary_fork_choice_live_blocks", statistics.live_block_count),
            ("cassowary_fork_choice_folded_blocks", statistics.folded_block_count),
            ("cassowary_fork_choice_unconnected_blocks", statistics.unconnected_block_count),
            ("cassowary_fork_choice_vote_groups", statistics.vote_group_count),
            ("cassowary_fork_choice_awaited_roots", statistics.awaited_root_count),
        ] {
            metrics::gauge!(name).set(count as f64);
        }
    }
}
