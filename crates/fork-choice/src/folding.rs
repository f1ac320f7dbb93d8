//! Takes the old part of a chain without finality out of memory, without changing any head.
//!
//! Before the *horizon*, votes remain only as each validator's latest one, and a *run* of blocks at
//! which no descent can end or turn is replaced with a link from the block below it to the block above
//! it. A message that names any block of an *interval* of slots brings that interval's runs back.
//! See `journal/unfinalized-memory.md`.

use std::collections::{BTreeMap, BTreeSet};

use cassowary_types::{Checkpoint, PayloadStatus, Root, Slot};
use indexmap::IndexMap;

use crate::block_tree::{BlockIndex, split_node};
use crate::spill::SpilledBytes;
use crate::{Block, ForkChoice};

#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct FoldedBlock {
    root: Root,
    slot: Slot,
    has_payload: bool,
    /// Whether the next block builds on the payload.
    is_payload_included: bool,
}

#[derive(ssz_derive::Encode, ssz_derive::Decode)]
pub(crate) struct Run {
    /// The block after the run. It has the same checkpoints, and the link of the run's first block.
    child_root: Root,
    /// Newest first.
    blocks: Vec<FoldedBlock>,
}

#[derive(Default)]
pub(crate) struct Folds {
    /// Zero while nothing is folded.
    pub horizon_slot: Slot,
    /// By interval, the list of `Run`s of each fold. A later run can contain an earlier one's child.
    pub runs: BTreeMap<u64, Vec<Box<dyn SpilledBytes>>>,
    pub block_count: usize,
    named_roots: BTreeSet<Root>,
    /// The highest checkpoint before the horizon that a live block finalizes.
    pub restart_checkpoint: Checkpoint,
}

impl Folds {
    pub fn record_named_root(&mut self, root: Root) {
        if !self.runs.is_empty() {
            self.named_roots.insert(root);
        }
    }
}

impl ForkChoice {
    /// Folds what is more than `resident_slots`, and at least two epochs, older than the newest live
    /// block. It needs spill options, and takes time linear in the blocks in memory.
    ///
    /// Queries by root then treat a folded block as unknown, and pruning does not report it. The caller
    /// must not add it again, must call [`Self::unfold_named_blocks`] after each later message, and
    /// [`Self::get_restart_checkpoint`] before each head.
    pub fn fold_old_blocks(&mut self, resident_slots: Slot) {
        let resident_slots = resident_slots.max(2 * self.parameters.slots_per_epoch);
        let interval =
            self.get_interval(self.tree.get_highest_slot().saturating_sub(resident_slots));
        let horizon_slot = interval * self.get_interval_slots();
        if horizon_slot <= self.tree.get(0).get_slot() {
            return;
        }
        self.folds.horizon_slot = self.folds.horizon_slot.max(horizon_slot);
        self.votes.remove_groups_before(horizon_slot);
        self.seats.remove_before(self.parameters.get_epoch(horizon_slot));
        let mut are_folded = self.select_foldable_blocks(horizon_slot);
        self.spill_runs(&mut are_folded);

        let mut blocks = Vec::new();
        for index in (0..).zip(&are_folded).filter(|(_, it)| !**it).map(|(index, _)| index) {
            let first =
                self.tree.get_block(self.iter_run(index, &are_folded).last().unwrap_or(index));
            let Block { parent_root, parent_payload, .. } = first;
            let block = Block { parent_root, parent_payload, ..self.tree.get_block(index) };
            blocks.push((block, self.tree.get(index).has_payload));
        }
        self.replace_live_blocks(blocks);
    }

    /// Brings back the folded blocks that the messages since the last call can depend on, and applies
    /// those messages. `get_slot` knows the slot of every held block.
    pub fn unfold_named_blocks(&mut self, get_slot: impl Fn(Root) -> Option<Slot>) {
        while !self.folds.named_roots.is_empty() {
            let roots = std::mem::take(&mut self.folds.named_roots);
            let mut records = Vec::new();
            for slot in roots.iter().filter_map(|root| get_slot(*root)) {
                records
                    .extend(self.folds.runs.remove(&self.get_interval(slot)).unwrap_or_default());
            }
            if !records.is_empty() {
                self.unfold_runs(records);
            }
            for root in roots {
                if self.tree.get_index(root).is_some() {
                    if self.early_payloads.remove(root).is_some_and(|record| record.is_stored) {
                        self.add_payload(root);
                    }
                    self.votes.resolve_waiting(root, &self.tree);
                    self.connect_descendants(root);
                }
            }
        }
    }

    /// Returns a checkpoint before the horizon that a live block finalizes. Pruning to it could uncover
    /// votes that are no longer held, so the caller must start a new fork choice there.
    pub fn get_restart_checkpoint(&self) -> Option<Checkpoint> {
        Some(self.folds.restart_checkpoint).filter(|it| it.epoch > self.finalized.epoch)
    }

    /// Returns the slot before which live blocks may be folded.
    pub fn get_horizon_slot(&self) -> Slot {
        self.folds.horizon_slot
    }

    fn get_interval_slots(&self) -> Slot {
        self.parameters.get_start_slot(self.spill.get_interval_epochs())
    }

    fn get_interval(&self, slot: Slot) -> u64 {
        slot / self.get_interval_slots()
    }

    fn get_block_interval(&self, index: BlockIndex) -> u64 {
        self.get_interval(self.tree.get(index).get_slot())
    }

    /// Returns whether a vote, an inclusion, a checkpoint or an unconnected child names each block.
    fn find_named_blocks(&mut self) -> Vec<bool> {
        let mut are_named = vec![false; self.tree.get_block_count()];
        let nodes = self.votes.latest.retain_used_targets();
        nodes.for_each(|node| are_named[split_node(node).0 as usize] = true);
        self.votes.visit_groups(|key, group| {
            let indices = group.iter_including_blocks().chain(self.tree.get_index(key.root));
            indices.for_each(|index| are_named[index as usize] = true);
        });
        for index in self.tree.iter_from_slot(0) {
            let block = self.tree.get_block(index);
            are_named[index as usize] |= self.unconnected.has_children(block.root);
            for root in [block.justified.root, block.unrealized_justified.root] {
                self.tree.get_index(root).inspect(|index| are_named[*index as usize] = true);
            }
        }
        are_named
    }

    fn select_foldable_blocks(&mut self, horizon_slot: Slot) -> Vec<bool> {
        let are_named = self.find_named_blocks();
        let indices = 0..are_named.len() as BlockIndex;
        let mut have_empty_child = vec![false; are_named.len()];
        // The number of children, and one of them.
        let mut children = vec![(0_u32, 0); are_named.len()];
        for (parent, index) in
            indices.clone().filter_map(|it| Some((self.tree.get_parent(it)?, it)))
        {
            children[parent as usize] = (children[parent as usize].0 + 1, index);
            have_empty_child[parent as usize] |=
                self.tree.get_block(index).parent_payload == PayloadStatus::Empty;
        }
        let [mut are_folded, mut have_exit] = [(); 2].map(|()| vec![false; are_named.len()]);
        for (parent, index) in indices.filter_map(|it| Some((self.tree.get_parent(it)?, it))) {
            // Siblings are ranked by their roots, so a fork keeps its first blocks.
            let ((1, _), (1, child_index)) = (children[parent as usize], children[index as usize])
            else {
                continue;
            };
            let (block, child) = (self.tree.get_block(index), self.tree.get_block(child_index));
            // A viable block must leave a viable leaf below its child. Only an unrealized
            // justification can be lost in a descendant.
            let keeps_viability = block.unrealized_justified == block.justified
                || !have_empty_child[child_index as usize];
            let get_checkpoints = |it: Block| [it.justified, it.unrealized_justified, it.finalized];
            if keeps_viability
                && get_checkpoints(block) == get_checkpoints(child)
                && block.slot < horizon_slot
                && !are_named[index as usize]
                && self.get_block_interval(parent) == self.get_block_interval(child_index)
            {
                // Without any weight below, a descent ends at the first stored payload that the chain
                // does not include.
                let is_exit = self.tree.get(index).has_payload
                    && child.parent_payload == PayloadStatus::Empty;
                are_folded[index as usize] = !is_exit || have_exit[parent as usize];
                have_exit[index as usize] = is_exit || have_exit[parent as usize];
            }
        }
        are_folded
    }

    /// Yields the folded blocks directly above the block `index`, newest first.
    fn iter_run(&self, index: BlockIndex, are_folded: &[bool]) -> impl Iterator<Item = BlockIndex> {
        std::iter::successors(self.tree.get_parent(index), |index| self.tree.get_parent(*index))
            .take_while(|index| are_folded[*index as usize])
    }

    /// The blocks of an interval that cannot be written stay in memory.
    fn spill_runs(&mut self, are_folded: &mut [bool]) {
        let mut intervals = BTreeMap::<u64, (Vec<Run>, Vec<BlockIndex>)>::new();
        for index in self.tree.iter_from_slot(0).filter(|index| !are_folded[*index as usize]) {
            let indices = Vec::from_iter(self.iter_run(index, are_folded));
            let blocks =
                indices.iter().zip([&index].into_iter().chain(&indices)).map(|(index, child)| {
                    FoldedBlock {
                        root: self.tree.get_root(*index),
                        slot: self.tree.get(*index).get_slot(),
                        has_payload: self.tree.get(*index).has_payload,
                        is_payload_included: self.tree.get_block(*child).parent_payload
                            == PayloadStatus::Full,
                    }
                });
            if !indices.is_empty() {
                let (runs, run_indices) =
                    intervals.entry(self.get_block_interval(index)).or_default();
                runs.push(Run { child_root: self.tree.get_root(index), blocks: blocks.collect() });
                run_indices.extend(indices);
            }
        }
        for (interval, (runs, indices)) in intervals {
            match self.spill.write(runs) {
                Some(bytes) => {
                    self.folds.runs.entry(interval).or_default().push(bytes);
                    self.folds.block_count += indices.len();
                }
                None => indices.into_iter().for_each(|index| are_folded[index as usize] = false),
            }
        }
    }

    fn unfold_runs(&mut self, records: Vec<Box<dyn SpilledBytes>>) {
        metrics::counter!("cassowary_fork_choice_unfolds_total").increment(1);
        let mut blocks: IndexMap<Root, (Block, bool)> =
            self.tree.iter_blocks().map(|it| (it.0.root, it)).collect();
        for run in records.iter().rev().flat_map(|bytes| self.spill.read::<Run>(&**bytes)) {
            let Some(&(mut child, has_payload)) = blocks.get(&run.child_root) else { continue };
            self.folds.block_count -= run.blocks.len();
            for FoldedBlock { root, slot, has_payload, is_payload_included } in
                run.blocks.into_iter().rev()
            {
                blocks.insert(root, (Block { root, slot, ..child }, has_payload));
                child.parent_root = root;
                child.parent_payload =
                    if is_payload_included { PayloadStatus::Full } else { PayloadStatus::Empty };
            }
            blocks.insert(child.root, (child, has_payload));
        }
        blocks.sort_by_cached_key(|_, (block, _)| block.slot);
        self.replace_live_blocks(blocks.into_values());
    }

    fn replace_live_blocks(&mut self, blocks: impl IntoIterator<Item = (Block, bool)>) {
        let new_indices = self.tree.replace_blocks(blocks);
        self.votes.prune(&new_indices, &self.tree, self.get_finalized_slot(), 0);
        self.record_metrics();
    }
}
