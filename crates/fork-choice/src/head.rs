//! Head selection: the descent from the justified block, the boost and the rules for the tip.

use cassowary_types::{Checkpoint, Epoch, Gwei, Head, PayloadStatus, Root, Slot};

use crate::balances::BalanceList;
use crate::block_tree::{BlockIndex, Filter, NodeKind, get_node, split_node};
use crate::path_tree::NodeIndex;
use crate::{Block, ForkChoice, ForkChoiceError};

const PROPOSER_BOOST_PERCENT: u128 = 40;

/// A live block with its vote weights at the view slot, without the boost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockWeights {
    /// The block.
    pub block: Block,
    /// Whether the block's payload is stored.
    pub has_payload: bool,
    /// The weight of the block and all its descendants.
    pub weight: Gwei,
    /// The part of `weight` on the empty branch.
    pub empty_weight: Gwei,
    /// The part of `weight` on the full branch.
    pub full_weight: Gwei,
    /// PTC seats that reported only that the payload is present.
    pub ptc_present_count: usize,
    /// PTC seats that reported only that the payload is missing.
    pub ptc_missing_count: usize,
}

/// The parameters of one head selection.
#[derive(Clone, Copy)]
struct Evaluation {
    slot: Slot,
    justified_index: BlockIndex,
    boost_weight: Gwei,
}

impl ForkChoice {
    /// Returns the reported head, evaluated at the view slot.
    ///
    /// `load_balances` is called only if the justified checkpoint's balances are not cached. It
    /// returns each validator's weight in that checkpoint's state: 0 if slashed or inactive. If it
    /// fails, nothing changes and the next call tries again.
    pub fn get_head<List: Into<BalanceList>, E: From<ForkChoiceError>>(
        &mut self,
        load_balances: impl FnOnce(Checkpoint) -> Result<List, E>,
    ) -> Result<Head, E> {
        self.get_duty_head(self.get_view_slot(), load_balances)
    }

    /// Returns the head that a validator votes for or builds on in `slot`, evaluated at the later
    /// of `slot` and the view slot. It affects no later result. See [`Self::get_head`].
    pub fn get_duty_head<List: Into<BalanceList>, E: From<ForkChoiceError>>(
        &mut self,
        slot: Slot,
        load_balances: impl FnOnce(Checkpoint) -> Result<List, E>,
    ) -> Result<Head, E> {
        let evaluation = self.prepare_evaluation(slot, load_balances)?;
        let is_later = evaluation.slot > self.get_view_slot();
        let undo_log = is_later.then(|| self.votes.apply_view_slot_votes(&self.tree));
        let head = self.select_head(evaluation);
        undo_log.into_iter().for_each(|undo_log| self.votes.latest.revert(undo_log));
        self.spill.check_reads()?;
        Ok(head)
    }

    /// Returns the parent for a block of `slot`, whose duty head is `head`. That is `head`, unless a
    /// slashing has undone the justification in every leaf. A child of `head` would then never be
    /// viable, and only a child of a block that still has the justification continues the chain.
    pub fn select_parent(&self, slot: Slot, head: Head) -> Head {
        let (justified, epoch) = (self.get_justified_at(slot), self.parameters.get_epoch(slot));
        let is_viable = |index| {
            let source = self.tree.get_block(index).unrealized_justified;
            source.epoch >= self.get_min_source_epoch(epoch)
        };
        if head.root != justified.root || self.tree.get_index(head.root).is_none_or(is_viable) {
            return head;
        }
        let source = self.tree.get_highest_source(epoch);
        let blocks = self.tree.iter_blocks().filter(|it| it.0.unrealized_justified == source);
        blocks.max_by_key(|(block, _)| (block.slot, block.root)).map_or(
            head,
            |(block, has_payload)| {
                let payload_status =
                    if has_payload { PayloadStatus::Full } else { PayloadStatus::Empty };
                Head { root: block.root, slot: block.slot, payload_status }
            },
        )
    }

    /// Returns every live block from the horizon on with its weights, in slot order. See [`Self::get_head`].
    pub fn dump_tree<List: Into<BalanceList>, E: From<ForkChoiceError>>(
        &mut self,
        load_balances: impl FnOnce(Checkpoint) -> Result<List, E>,
    ) -> Result<Vec<BlockWeights>, E> {
        Ok(self.dump_newest_blocks(usize::MAX, load_balances)?.1)
    }

    /// Returns the number of omitted blocks, and the last `max_count` of [`Self::dump_tree`].
    pub fn dump_newest_blocks<List: Into<BalanceList>, E: From<ForkChoiceError>>(
        &mut self,
        max_count: usize,
        load_balances: impl FnOnce(Checkpoint) -> Result<List, E>,
    ) -> Result<(usize, Vec<BlockWeights>), E> {
        self.prepare_evaluation(self.get_view_slot(), load_balances)?;
        self.flush_weights();
        let describe_block = |index| {
            let (live, block) = (self.tree.get(index), self.tree.get_block(index));
            let get_weight = |kind| self.tree.nodes.get_subtree_weight(get_node(index, kind));
            BlockWeights {
                block,
                has_payload: live.has_payload,
                weight: get_weight(NodeKind::Pending),
                empty_weight: get_weight(NodeKind::Empty),
                full_weight: get_weight(NodeKind::Full),
                ptc_present_count: 0,
                ptc_missing_count: 0,
            }
        };
        let indices = self.tree.select_newest(max_count, self.folds.horizon_slot);
        let omitted_count = self.get_statistics().live_block_count - indices.len();
        let mut blocks = Vec::from_iter(indices.into_iter().map(describe_block));
        let get_epoch = |entry: &BlockWeights| self.parameters.get_epoch(entry.block.slot);
        for entries in blocks.chunk_by_mut(|left, right| get_epoch(left) == get_epoch(right)) {
            let epoch_seats = self.seats.get_epoch_seats(get_epoch(&entries[0]));
            for entry in entries {
                let Some(seats) = epoch_seats.get(&entry.block.root) else { continue };
                entry.ptc_present_count = seats.count_votes(true);
                entry.ptc_missing_count = seats.count_votes(false);
            }
        }
        self.spill.check_reads()?;
        Ok((omitted_count, blocks))
    }

    /// Returns the lowest voting source of a viable leaf in `epoch`. The highest source is below the
    /// justified checkpoint while the blocks that justify the anchor are not live, and no descendant
    /// of the anchor could then reach that checkpoint.
    pub(crate) fn get_min_source_epoch(&self, epoch: Epoch) -> Epoch {
        let mut source = self.tree.get_highest_source(epoch);
        if self.tree.iter_blocks().nth(1).is_none() {
            source = source.max(self.finalized);
        }
        source.epoch.min(epoch.saturating_sub(2))
    }

    fn prepare_evaluation<List: Into<BalanceList>, E: From<ForkChoiceError>>(
        &mut self,
        slot: Slot,
        load_balances: impl FnOnce(Checkpoint) -> Result<List, E>,
    ) -> Result<Evaluation, E> {
        let slot = slot.max(self.get_view_slot());
        let epoch = self.parameters.get_epoch(slot);
        let justified = self.get_justified_at(slot);
        let balances = self.balance_cache.get_or_load(justified, load_balances)?;
        self.balance_cache.remove_before(self.get_justified().epoch.min(justified.epoch));
        let committee_weight = u128::from(balances.total / self.parameters.slots_per_epoch);
        self.votes.latest.set_balances(balances);
        self.votes.latest.apply_deferred_votes();
        let min_source_epoch = self.get_min_source_epoch(epoch);
        self.tree.set_filter(Filter { epoch, min_source_epoch });
        Ok(Evaluation {
            slot,
            // A justified root is live unless finality conflicts; index 0 is the finalized block.
            justified_index: self.tree.get_index(justified.root).unwrap_or(0),
            boost_weight: (committee_weight * PROPOSER_BOOST_PERCENT / 100) as Gwei,
        })
    }

    fn flush_weights(&mut self) {
        self.tree.nodes.add_weights(self.votes.latest.targets.drain_weight_changes());
    }

    fn select_head(&mut self, evaluation: Evaluation) -> Head {
        self.flush_weights();
        let mut leaf = self.descend(evaluation, None);
        if let Some(index) = self.find_boosted_block(evaluation.slot, split_node(leaf).0) {
            let node = get_node(index, NodeKind::Pending);
            self.tree.nodes.add_weights([(node, evaluation.boost_weight)]);
            leaf = self.descend(evaluation, Some(&self.tree.get_block(index)));
            self.tree.nodes.add_weights([(node, evaluation.boost_weight.wrapping_neg())]);
        }
        let (index, kind) = split_node(leaf);
        let (root, slot) = (self.tree.get_root(index), self.tree.get(index).get_slot());
        let is_full = kind == NodeKind::Full;
        let payload_status = if is_full { PayloadStatus::Full } else { PayloadStatus::Empty };
        Head { root, slot, payload_status }
    }

    /// Returns the only block of `slot` that has the proposer shuffling of the unboosted head.
    fn find_boosted_block(&self, slot: Slot, head_index: BlockIndex) -> Option<BlockIndex> {
        let previous_epoch = self.parameters.get_epoch(slot).saturating_sub(1);
        let dependent_slot = self.parameters.get_start_slot(previous_epoch).saturating_sub(1);
        let dependent_index = self.tree.get_ancestor(head_index, dependent_slot);
        let mut candidates = self.tree.iter_from_slot(slot).filter(|&index| {
            self.tree.get_parent(index).is_some()
                && self.tree.get_ancestor(index, dependent_slot) == dependent_index
        });
        candidates.next().filter(|_| candidates.next().is_none())
    }

    /// The path tree ranks by weight, then by root, then full over empty. That is the rule for all
    /// but the blocks of the last two slots, so the descent is repeated from the first of those.
    fn descend(&self, evaluation: Evaluation, boosted: Option<&Block>) -> NodeIndex {
        let Evaluation { slot, justified_index, .. } = evaluation;
        let nodes = &self.tree.nodes;
        let Some(leaf) = nodes.find_best_leaf(get_node(justified_index, NodeKind::Pending)) else {
            return get_node(justified_index, NodeKind::Empty);
        };
        let is_recent = |index| self.tree.get(index).get_slot() + 1 >= slot;
        let (leaf_index, _) = split_node(leaf);
        if !is_recent(leaf_index) {
            return leaf;
        }
        let parent = self.tree.get_parent(leaf_index).filter(|_| leaf_index != justified_index);
        let first_recent = parent.filter(|&parent| is_recent(parent)).unwrap_or(leaf_index);
        let mut node = get_node(first_recent, NodeKind::Pending);
        let get_rank = |child: &NodeIndex| self.get_tip_rank(*child, slot, boosted);
        while let Some(child) = nodes.iter_viable_children(node).max_by_key(get_rank) {
            node = child;
        }
        node
    }

    /// Ranks `node`, whose block is from `slot` or the slot before, among its siblings.
    fn get_tip_rank(
        &self,
        node: NodeIndex,
        slot: Slot,
        boosted: Option<&Block>,
    ) -> (Gwei, Root, bool) {
        let (index, kind) = split_node(node);
        let root = self.tree.get_root(index);
        if kind == NodeKind::Pending {
            return (self.tree.nodes.get_subtree_weight(node), root, false);
        }
        // No counted vote can have judged the payload of so recent a block, so weight is ignored.
        (0, root, (kind == NodeKind::Full) == self.prefers_full(index, slot, boosted))
    }

    fn prefers_full(&self, index: BlockIndex, slot: Slot, boosted: Option<&Block>) -> bool {
        let root = self.tree.get_root(index);
        let has_majority = |payload_present| {
            self.get_ptc_seat_count(root, payload_present) > self.parameters.ptc_size / 2
        };
        if has_majority(true) {
            return true;
        }
        match boosted {
            _ if self.tree.get(index).get_slot() == slot => false,
            Some(child) if child.parent_root == root => child.parent_payload == PayloadStatus::Full,
            _ => !has_majority(false),
        }
    }
}
