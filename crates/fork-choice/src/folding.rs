//! Takes the old part of a chain without finality out of memory, without changing any head.
//!
//! Before the *horizon*, votes remain only as each validator's latest one, and each aligned *interval*
//! of slots keeps only the blocks at which a descent can turn or end. What several intervals keep is
//! folded again in the interval of the next level. A message that names an old block brings back the
//! blocks of the intervals around it, one of each level. See `journal/unfinalized-memory.md`.

use std::collections::{BTreeMap, BTreeSet};

use cassowary_types::{Checkpoint, Decode, Encode, PayloadStatus, Root, Slot};
use indexmap::IndexMap;

use crate::block_tree::split_node;
use crate::fold_selection::{Candidate, select_kept_blocks};
use crate::{Block, ForkChoice};

/// Each block and whether its payload is stored. Parents precede their children.
type Blocks = IndexMap<Root, (Block, bool)>;

/// Slots whose blocks are folded together.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ssz_derive::Encode, ssz_derive::Decode,
)]
pub struct FoldInterval {
    /// A multiple of `slot_count`.
    pub start_slot: Slot,
    /// The length.
    pub slot_count: Slot,
}

impl FoldInterval {
    fn from_slot(slot: Slot, slot_count: Slot) -> Self {
        Self { start_slot: slot - slot % slot_count, slot_count }
    }

    fn get_end_slot(self) -> Slot {
        self.start_slot + self.slot_count
    }
}

#[derive(ssz_derive::Encode, ssz_derive::Decode)]
pub(crate) struct BlockRecord {
    root: Root,
    parent_root: Root,
    slot: Slot,
    is_parent_full: bool,
    has_payload: bool,
    /// Justified, unrealized justified and finalized. `None` if the previous record has the same.
    checkpoints: Option<(Checkpoint, Checkpoint, Checkpoint)>,
}

pub(crate) fn encode_blocks(blocks: impl IntoIterator<Item = (Block, bool)>) -> Vec<BlockRecord> {
    let mut previous = None;
    let encode_block = |(block, has_payload): (Block, bool)| {
        let checkpoints = (block.justified, block.unrealized_justified, block.finalized);
        BlockRecord {
            root: block.root,
            parent_root: block.parent_root,
            slot: block.slot,
            is_parent_full: block.parent_payload == PayloadStatus::Full,
            has_payload,
            checkpoints: Some(checkpoints).filter(|it| previous.replace(*it) != Some(*it)),
        }
    };
    blocks.into_iter().map(encode_block).collect()
}

pub(crate) fn decode_blocks(records: Vec<BlockRecord>) -> Vec<(Block, bool)> {
    let mut checkpoints = Default::default();
    let decode_block = |record: BlockRecord| {
        let BlockRecord { root, parent_root, slot, .. } = record;
        checkpoints = record.checkpoints.unwrap_or(checkpoints);
        let (justified, unrealized_justified, finalized) = checkpoints;
        let parent_payload =
            if record.is_parent_full { PayloadStatus::Full } else { PayloadStatus::Empty };
        let block = Block {
            root,
            parent_root,
            slot,
            parent_payload,
            justified,
            finalized,
            unrealized_justified,
        };
        (block, record.has_payload)
    };
    records.into_iter().map(decode_block).collect()
}

#[derive(Default)]
pub(crate) struct Folds {
    /// Zero while nothing is folded.
    pub horizon_slot: Slot,
    /// The intervals before the horizon that messages have named since the last fold.
    pub unfolded_intervals: BTreeSet<FoldInterval>,
    pub block_count: usize,
    pub fold_count: u64,
    named_roots: BTreeSet<Root>,
    /// The highest checkpoint before the horizon that a live block finalizes.
    pub restart_checkpoint: Checkpoint,
}

impl Folds {
    pub fn record_named_root(&mut self, root: Root) {
        if self.block_count > 0 {
            self.named_roots.insert(root);
        }
    }

    fn is_folded(&self, interval: FoldInterval) -> bool {
        interval.get_end_slot() <= self.horizon_slot && !self.unfolded_intervals.contains(&interval)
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
        let last_slot = self.tree.get_highest_slot().saturating_sub(resident_slots);
        let lengths = self.list_interval_lengths(last_slot.max(self.folds.horizon_slot));
        let horizon_slot =
            FoldInterval::from_slot(last_slot, lengths[0]).start_slot.max(self.folds.horizon_slot);
        if horizon_slot <= self.tree.get(0).get_slot() {
            return;
        }
        if self.folds.horizon_slot == 0 {
            self.spill.get_store().remove_folds();
        }
        self.votes.remove_groups_before(horizon_slot);
        self.seats.remove_before(self.parameters.get_epoch(horizon_slot));
        let pinned_roots = self.find_pinned_roots(horizon_slot);
        let mut blocks = self.collect_blocks();
        for pair in lengths.windows(2) {
            // An interval unfolds after the one around it, so it must not fold after that one.
            let get_interval = |slot| {
                Some(FoldInterval::from_slot(slot, pair[0])).filter(|interval| {
                    interval.get_end_slot() <= horizon_slot
                        && !self.folds.is_folded(FoldInterval::from_slot(slot, pair[1]))
                })
            };
            self.fold_intervals(&mut blocks, &pinned_roots, get_interval);
        }
        self.folds.block_count += self.tree.get_block_count() - blocks.len();
        self.folds.horizon_slot = horizon_slot;
        self.folds.fold_count += 1;
        self.folds.unfolded_intervals.clear();
        self.replace_live_blocks(blocks);
    }

    /// Brings back the folded blocks that the messages since the last call can depend on, and applies
    /// those messages. `get_slot` knows the slot of every imported block.
    pub fn unfold_named_blocks(&mut self, get_slot: impl Fn(Root) -> Option<Slot>) {
        while !self.folds.named_roots.is_empty() {
            let roots = std::mem::take(&mut self.folds.named_roots);
            let mut restored_blocks = Vec::new();
            for slot in roots.iter().filter_map(|root| get_slot(*root)) {
                for length in self.list_interval_lengths(self.folds.horizon_slot).into_iter().rev()
                {
                    let interval = FoldInterval::from_slot(slot, length);
                    if self.folds.is_folded(interval) {
                        restored_blocks.extend(self.take_folded_blocks(interval));
                        self.folds.unfolded_intervals.insert(interval);
                    }
                }
            }
            if !restored_blocks.is_empty() {
                self.restore_blocks(restored_blocks);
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

    /// Returns the slots in an interval of each level, up to the first that has more than `end_slot`.
    fn list_interval_lengths(&self, end_slot: Slot) -> Vec<Slot> {
        let mut lengths = vec![self.parameters.get_start_slot(self.spill.get_interval_epochs())];
        while let Some(&length) = lengths.last().filter(|length| **length <= end_slot) {
            lengths.push(length * self.spill.get_interval_fanout());
        }
        lengths
    }

    fn collect_blocks(&self) -> Blocks {
        self.tree.iter_blocks().map(|it| (it.0.root, it)).collect()
    }

    /// Returns the blocks that a vote, an inclusion, a usable checkpoint or an unconnected child names.
    fn find_pinned_roots(&mut self, horizon_slot: Slot) -> BTreeSet<Root> {
        let nodes = self.votes.latest.retain_used_targets();
        let mut roots = BTreeSet::from_iter(nodes.map(|it| self.tree.get_root(split_node(it).0)));
        self.votes.visit_groups(|key, group| {
            roots.extend(group.iter_including_blocks().map(|index| self.tree.get_root(index)));
            roots.insert(key.root);
        });
        roots.extend(self.votes.iter_sparse_roots());
        for (block, _) in self.tree.iter_blocks() {
            roots.extend(self.unconnected.has_children(block.root).then_some(block.root));
            if block.slot >= horizon_slot {
                roots.extend([block.justified.root, block.unrealized_justified.root]);
            }
        }
        // The justified checkpoint is the maximum over the blocks in memory.
        let justified = self.get_justified();
        let highest = self.tree.get_highest_source(self.parameters.get_epoch(self.get_view_slot()));
        let source = self.tree.iter_blocks().find(|it| it.0.unrealized_justified == highest);
        roots.extend(source.map(|it| it.0.root));
        roots.extend([justified.root, self.finalized.root]);
        roots
    }

    /// Folds `blocks` within each interval that `get_interval` returns for a slot.
    fn fold_intervals(
        &self,
        blocks: &mut Blocks,
        pinned_roots: &BTreeSet<Root>,
        get_interval: impl Fn(Slot) -> Option<FoldInterval>,
    ) {
        let intervals = Vec::from_iter(blocks.values().map(|it| get_interval(it.0.slot)));
        let mut candidates = Vec::<Candidate>::new();
        for (&(block, has_payload), interval) in blocks.values().zip(&intervals) {
            let parent_index = blocks.get_index_of(&block.parent_root);
            let outside_parent = parent_index.filter(|index| intervals[*index] != *interval);
            outside_parent.inspect(|index| candidates[*index].is_pinned = true);
            let is_pinned = interval.is_none()
                || outside_parent.is_some()
                || pinned_roots.contains(&block.root);
            candidates.push(Candidate { block, has_payload, parent_index, is_pinned });
        }
        let view_epoch = self.parameters.get_epoch(self.get_view_slot());
        let min_source_epoch = self.get_min_source_epoch(view_epoch);
        let are_kept = select_kept_blocks(candidates, min_source_epoch);

        // An interval's record has its removed blocks, and the kept ones with their previous parent.
        let mut records = BTreeMap::<_, Vec<_>>::new();
        for (index, interval) in intervals.into_iter().enumerate() {
            let parent_index = blocks.get_index_of(&blocks[index].0.parent_root);
            let removed_parent = parent_index.filter(|it| !are_kept[*it]).map(|it| blocks[it].0);
            if let Some(interval) = interval
                && (!are_kept[index] || removed_parent.is_some())
            {
                records.entry(interval).or_default().push(blocks[index]);
            }
            if let Some(Block { parent_root, parent_payload, .. }) = removed_parent {
                blocks[index].0 = Block { parent_root, parent_payload, ..blocks[index].0 };
            }
        }
        for (interval, record) in records {
            let bytes = encode_blocks(record).as_ssz_bytes();
            self.spill.get_store().add_fold(interval, self.folds.fold_count, bytes);
        }
        let mut are_kept = are_kept.into_iter();
        blocks.retain(|_, _| are_kept.next() == Some(true));
    }

    /// Returns the blocks of the latest fold first.
    fn take_folded_blocks(&self, interval: FoldInterval) -> Vec<(Block, bool)> {
        let records = self.spill.get_store().take_folds(interval).into_iter().rev();
        let decode_record = |bytes: Vec<u8>| {
            Vec::from_ssz_bytes(&bytes).expect("the spill store returns the written bytes")
        };
        records.map(decode_record).flat_map(decode_blocks).collect()
    }

    fn restore_blocks(&mut self, restored_blocks: Vec<(Block, bool)>) {
        metrics::counter!("cassowary_fork_choice_unfolds_total").increment(1);
        let mut blocks = self.collect_blocks();
        for (block, has_payload) in restored_blocks {
            blocks.entry(block.root).or_insert((block, has_payload)).0 = block;
        }
        self.folds.block_count -= blocks.len() - self.tree.get_block_count();
        blocks.sort_by_cached_key(|_, (block, _)| block.slot);
        self.replace_live_blocks(blocks);
    }

    fn replace_live_blocks(&mut self, blocks: Blocks) {
        let new_indices = self.tree.replace_blocks(blocks.into_values());
        self.votes.prune(&new_indices, &self.tree, self.get_finalized_slot(), 0);
        self.record_metrics();
    }
}
