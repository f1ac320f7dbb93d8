//! The in-memory index of the chain store, which `ChainStore::open` rebuilds from the files.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cassowary_types::{Checkpoint, Root, Slot, get_start_slot};

use super::block_table::{BlockId, BlockTable};
use super::log::Location;
use crate::ScratchFile;

/// A removal rebuilds the table, so archived blocks leave a larger one only an eighth at a time.
const MAX_EAGERLY_PRUNED_BLOCK_COUNT: usize = 16_384;

#[derive(Debug)]
pub struct Finality {
    pub checkpoint: Checkpoint,
    /// The finalized block whose post-state is on disk. Replay from it yields the finalized state.
    pub base_root: Root,
    /// Keeps the record's segment.
    pub _location: Location,
}

#[derive(Debug)]
pub struct Index {
    pub blocks: BlockTable,
    /// Consecutive blocks that end with the finalized one.
    finalized_ids: Vec<BlockId>,
    /// The blocks whose post-state has a file, with their slots.
    pub states: BTreeMap<Root, Slot>,
    pub finality: Option<Finality>,
    /// Blocks whose damaged payload was dropped since the writer last asked.
    pub withdrawn_payloads: BTreeSet<Root>,
    /// The summary files before this number are outdated.
    pub first_valid_summary: u64,
    pub next_summary: u64,
}

impl Index {
    pub fn new(scratch: ScratchFile) -> Self {
        Self {
            blocks: BlockTable::new(scratch),
            finalized_ids: Vec::new(),
            states: BTreeMap::new(),
            finality: None,
            withdrawn_payloads: BTreeSet::new(),
            first_valid_summary: 0,
            next_summary: 0,
        }
    }

    pub fn insert_block(&mut self, root: Root, slot: Slot, parent_root: Root, block: Location) {
        self.blocks.insert_block(root, slot, parent_root, block);
    }

    pub fn get_block_location(&self, root: Root) -> Option<Location> {
        Some(self.blocks.get_block_location(self.blocks.find_id(root)?))
    }

    pub fn get_payload_location(&self, root: Root) -> Option<Location> {
        self.blocks.get_payload_location(self.blocks.find_id(root)?)
    }

    pub fn withdraw_payload(&mut self, root: Root) {
        if self.blocks.set_payload_location(root, None) {
            self.withdrawn_payloads.insert(root);
            self.invalidate_summaries();
        }
    }

    /// Call it when the index loses a block or a payload.
    fn invalidate_summaries(&mut self) {
        self.first_valid_summary = self.next_summary;
    }

    /// Yields the slots and roots of the finalized blocks in `slots`.
    pub fn iter_finalized(
        &self,
        slots: Range<Slot>,
    ) -> impl DoubleEndedIterator<Item = (Slot, Root)> {
        let positions =
            self.count_finalized(slots.start)..self.count_finalized(slots.end.max(slots.start));
        self.finalized_ids[positions].iter().map(|id| self.blocks.get_key(*id))
    }

    fn count_finalized(&self, end_slot: Slot) -> usize {
        self.finalized_ids.partition_point(|id| self.blocks.get_key(*id).0 < end_slot)
    }

    /// Every stored block before this slot is finalized, and no other.
    pub fn get_first_unfinalized_slot(&self) -> Slot {
        self.finalized_ids.last().map_or(0, |id| self.blocks.get_key(*id).0 + 1)
    }

    /// Returns the unfinalized blocks of `slots`, parents before their children.
    pub fn list_unfinalized_roots(&self, slots: Range<Slot>) -> Vec<Root> {
        let ids = self
            .blocks
            .get_slot_range(slots.start.max(self.get_first_unfinalized_slot())..slots.end);
        ids.iter().map(|id| self.blocks.get_key(*id).1).collect()
    }

    /// Returns whether `root` is the finalized block or a stored unfinalized one.
    pub fn is_held(&self, root: Root) -> bool {
        (self.iter_ancestors(root).next())
            .is_some_and(|(slot, _)| slot + 1 >= self.get_first_unfinalized_slot())
    }

    /// Yields `root` and its ancestors with their slots, as far as they are stored.
    pub fn iter_ancestors(&self, root: Root) -> impl Iterator<Item = (Slot, Root)> + '_ {
        self.blocks.iter_ancestors(root).map(|id| self.blocks.get_key(id))
    }

    /// Returns the newest of `root` and its ancestors whose post-state has a file.
    pub fn find_base_root(&self, root: Root) -> Option<Root> {
        self.iter_ancestors(root).map(|(_, root)| root).find(|root| self.states.contains_key(root))
    }

    /// Finalizes the ancestors of the checkpoint and drops every block that conflicts with it.
    pub fn apply_finality(&mut self, finality: Finality) {
        self.finality = Some(finality);
        self.remove_orphans(None);
    }

    /// Drops the unfinalized block `root` and its descendants.
    pub fn remove_branch(&mut self, root: Root) {
        self.remove_orphans(Some(root));
    }

    /// Keeps the ancestors of the finalized checkpoint, its descendants other than `removed_root` and
    /// its own, and the states that held blocks need.
    fn remove_orphans(&mut self, removed_root: Option<Root>) {
        let Some(&Finality { checkpoint, base_root, .. }) = self.finality.as_ref() else { return };
        self.invalidate_summaries();
        let blocks = &mut self.blocks;
        let mut are_kept = vec![false; blocks.count_blocks()];
        blocks.find_id(checkpoint.root).inspect(|id| are_kept[*id as usize] = true);
        for &id in
            blocks.get_slot_range(get_start_slot(checkpoint.epoch).saturating_add(1)..Slot::MAX)
        {
            are_kept[id as usize] = Some(blocks.get_key(id).1) != removed_root
                && blocks.get_parent(id).is_some_and(|parent| are_kept[parent as usize]);
        }
        self.states.retain(|root, _| {
            *root == base_root || blocks.find_id(*root).is_some_and(|id| are_kept[id as usize])
        });
        blocks.iter_ancestors(checkpoint.root).for_each(|id| are_kept[id as usize] = true);
        self.retain_blocks(&are_kept);
    }

    fn retain_blocks(&mut self, are_kept: &[bool]) {
        if are_kept.contains(&false) {
            self.blocks.retain(are_kept);
        }
        let finalized_root = self.finality.as_ref().map_or(Root::ZERO, |it| it.checkpoint.root);
        self.finalized_ids = self.blocks.iter_ancestors(finalized_root).collect();
        self.finalized_ids.reverse();
    }

    /// Drops finalized blocks before `before_slot`, except the last of them and the blocks from the
    /// base state on.
    pub fn prune_finalized(&mut self, before_slot: Slot) {
        let base = self.finality.as_ref().and_then(|it| self.iter_ancestors(it.base_root).next());
        let end_slot = before_slot.min(base.map_or(0, |(slot, _)| slot + 1));
        let (pruned_count, block_count) =
            (self.count_finalized(end_slot).saturating_sub(1), self.blocks.count_blocks());
        if block_count <= MAX_EAGERLY_PRUNED_BLOCK_COUNT.max(8 * pruned_count) {
            let mut are_kept = vec![true; block_count];
            self.finalized_ids[..pruned_count].iter().for_each(|id| are_kept[*id as usize] = false);
            self.retain_blocks(&are_kept);
        }
    }
}
