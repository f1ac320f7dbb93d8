//! The live blocks, their three nodes each, and their viability.

use std::collections::{BTreeMap, BTreeSet};

use cassowary_types::hash::hash_parts;
use cassowary_types::{Checkpoint, Epoch, PayloadStatus, Root, Slot};
use indexmap::IndexMap;

use crate::digest::SetDigest;
use crate::path_tree::{NodeIndex, PathTree};
use crate::{Block, Parameters, PrunedBlock};

/// Parents precede children, and the finalized block is 0. Pruning renumbers the blocks.
pub(crate) type BlockIndex = u32;

/// A block's pending node is the parent of its full and empty nodes, which child blocks build on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NodeKind {
    Pending,
    Full,
    Empty,
}

const NODE_KINDS: [NodeKind; 3] = [NodeKind::Pending, NodeKind::Full, NodeKind::Empty];
const NODES_PER_BLOCK: u32 = NODE_KINDS.len() as u32;

pub(crate) fn get_node(index: BlockIndex, kind: NodeKind) -> NodeIndex {
    index * NODES_PER_BLOCK + kind as u32
}

pub(crate) fn split_node(node: NodeIndex) -> (BlockIndex, NodeKind) {
    (node / NODES_PER_BLOCK, NODE_KINDS[(node % NODES_PER_BLOCK) as usize])
}

/// Returns the index that `node` has after a pruning that renumbered the blocks by `new_indices`.
pub(crate) fn renumber_node(
    node: NodeIndex,
    new_indices: &[Option<BlockIndex>],
) -> Option<NodeIndex> {
    let new_index = (*new_indices.get((node / NODES_PER_BLOCK) as usize)?)?;
    Some(new_index * NODES_PER_BLOCK + node % NODES_PER_BLOCK)
}

/// The checkpoints of a post-state. Most blocks share them with their parent.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Checkpoints {
    justified: Checkpoint,
    finalized: Checkpoint,
    unrealized_justified: Checkpoint,
}

/// There can be many, so it is small: see [`BlockTree::get_block`].
pub(crate) struct LiveBlock {
    slot: u32,
    pub has_payload: bool,
    parent_payload: PayloadStatus,
    /// The finalized block is its own parent.
    parent: BlockIndex,
    /// An ancestor at a skew-binary distance, which makes ancestor searches logarithmic.
    jump: BlockIndex,
    depth: u32,
    checkpoints_index: u32,
}

impl LiveBlock {
    pub fn get_slot(&self) -> Slot {
        self.slot.into()
    }
}

/// Returns a slot or epoch as an index key. Those of blocks are at most `MAX_SLOT`, and stay exact.
fn to_key(number: u64) -> u32 {
    number.try_into().unwrap_or(u32::MAX)
}

/// Returns a live block's element of the digest.
fn compute_block_hash(root: Root, has_payload: bool) -> Root {
    hash_parts(&[root.as_slice(), &[u8::from(has_payload)]])
}

/// A leaf is viable if its block's voting source in `epoch` is at least `min_source_epoch`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Filter {
    pub epoch: Epoch,
    pub min_source_epoch: Epoch,
}

/// The highest voting sources, split at the newest epoch that has a block.
#[derive(Default)]
struct HighestSources {
    newest_epoch: Epoch,
    newest_justified: Checkpoint,
    newest_unrealized: Checkpoint,
    older_unrealized: Checkpoint,
}

impl HighestSources {
    fn insert(&mut self, block: &Block, epoch: Epoch) {
        if epoch > self.newest_epoch {
            let older_unrealized = self.older_unrealized.max(self.newest_unrealized);
            *self = Self { newest_epoch: epoch, older_unrealized, ..Self::default() };
        }
        if epoch == self.newest_epoch {
            self.newest_justified = self.newest_justified.max(block.justified);
            self.newest_unrealized = self.newest_unrealized.max(block.unrealized_justified);
        } else {
            self.older_unrealized = self.older_unrealized.max(block.unrealized_justified);
        }
    }
}

pub(crate) struct BlockTree {
    parameters: Parameters,
    /// In the order of `BlockIndex`.
    blocks: IndexMap<Root, LiveBlock>,
    checkpoints: Vec<Checkpoints>,
    /// The parent of the finalized block.
    first_parent_root: Root,
    /// Covers each block's root and whether its payload is stored.
    pub digest: SetDigest,
    by_slot: BTreeSet<(u32, BlockIndex)>,
    /// Each block under its justified epoch and its unrealized justified epoch.
    by_source_epoch: BTreeSet<(u32, BlockIndex)>,
    leaves: BTreeMap<(Slot, Root), BlockIndex>,
    highest_sources: HighestSources,
    /// The filter that the viability flags of `nodes` reflect.
    filter: Filter,
    pub nodes: PathTree,
}

impl BlockTree {
    pub fn new(parameters: Parameters) -> Self {
        Self {
            parameters,
            blocks: IndexMap::new(),
            checkpoints: Vec::new(),
            first_parent_root: Root::ZERO,
            digest: SetDigest::default(),
            by_slot: BTreeSet::new(),
            by_source_epoch: BTreeSet::new(),
            leaves: BTreeMap::new(),
            highest_sources: HighestSources::default(),
            filter: Filter::default(),
            nodes: PathTree::default(),
        }
    }

    pub fn get_block_count(&self) -> usize {
        self.blocks.len()
    }

    pub fn get(&self, index: BlockIndex) -> &LiveBlock {
        &self.blocks[index as usize]
    }

    pub fn get_index(&self, root: Root) -> Option<BlockIndex> {
        self.blocks.get_index_of(&root).map(|index| index as BlockIndex)
    }

    pub fn get_root(&self, index: BlockIndex) -> Root {
        self.blocks.keys()[index as usize]
    }

    pub fn get_parent(&self, index: BlockIndex) -> Option<BlockIndex> {
        Some(self.get(index).parent).filter(|parent| *parent != index)
    }

    pub fn get_block(&self, index: BlockIndex) -> Block {
        let (live, parent) = (self.get(index), self.get_parent(index));
        let Checkpoints { justified, finalized, unrealized_justified } =
            *self.get_checkpoints(live);
        Block {
            root: self.get_root(index),
            parent_root: parent.map_or(self.first_parent_root, |parent| self.get_root(parent)),
            slot: live.get_slot(),
            parent_payload: live.parent_payload,
            justified,
            finalized,
            unrealized_justified,
        }
    }

    pub fn get_highest_slot(&self) -> Slot {
        self.by_slot.last().map_or(0, |key| key.0.into())
    }

    /// Returns the highest voting source in `epoch`, which is not before any block's epoch.
    pub fn get_highest_source(&self, epoch: Epoch) -> Checkpoint {
        let sources = &self.highest_sources;
        let is_past = sources.newest_epoch < epoch;
        let newest = if is_past { sources.newest_unrealized } else { sources.newest_justified };
        newest.max(sources.older_unrealized)
    }

    /// Returns the last block at or before `slot` on the chain of `index`, or the finalized block.
    pub fn get_ancestor(&self, mut index: BlockIndex, slot: Slot) -> BlockIndex {
        while self.get(index).get_slot() > slot
            && let Some(parent) = self.get_parent(index)
        {
            let jump = self.get(index).jump;
            index = if self.get(jump).get_slot() > slot { jump } else { parent };
        }
        index
    }

    pub fn iter_from_slot(&self, first_slot: Slot) -> impl Iterator<Item = BlockIndex> {
        self.by_slot.range((to_key(first_slot), 0)..).map(|key| key.1)
    }

    /// Returns the newest `max_count` blocks from `first_slot` on, in slot order.
    pub fn select_newest(&self, max_count: usize, first_slot: Slot) -> Vec<BlockIndex> {
        let keys = self.by_slot.range((to_key(first_slot), 0)..).rev().take(max_count);
        let mut indices = Vec::from_iter(keys.map(|key| key.1));
        indices.reverse();
        indices
    }

    pub fn iter_leaves(&self) -> impl Iterator<Item = Block> {
        self.leaves.values().rev().map(|&index| self.get_block(index))
    }

    /// Adds `block`, which is the first block or the child of a live one.
    pub fn insert(&mut self, block: Block, has_payload: bool) -> BlockIndex {
        let index = self.blocks.len() as BlockIndex;
        let parent = self.get_index(block.parent_root);
        let (jump, depth) = parent.map_or((index, 0), |parent| self.compute_jump(parent));
        let live = LiveBlock {
            slot: to_key(block.slot),
            has_payload,
            parent_payload: block.parent_payload,
            parent: parent.unwrap_or(index),
            jump,
            depth,
            checkpoints_index: self.insert_checkpoints(&block, parent),
        };
        self.blocks.insert(block.root, live);
        self.digest.insert(compute_block_hash(block.root, has_payload));
        self.by_slot.insert((to_key(block.slot), index));
        self.by_source_epoch.insert((to_key(block.justified.epoch), index));
        self.by_source_epoch.insert((to_key(block.unrealized_justified.epoch), index));
        match parent {
            Some(parent) => {
                _ = self.leaves.remove(&(self.get(parent).get_slot(), block.parent_root))
            }
            None => self.first_parent_root = block.parent_root,
        }
        self.leaves.insert((block.slot, block.root), index);
        self.highest_sources.insert(&block, self.parameters.get_epoch(block.slot));

        let branch = match block.parent_payload {
            PayloadStatus::Empty => NodeKind::Empty,
            PayloadStatus::Full => NodeKind::Full,
        };
        // All three nodes start with the block's viability, even a full node without a payload: a
        // moment without a viable leaf would propagate up the whole chain and back.
        let is_viable = self.is_block_viable(index);
        let pending_node = Some(get_node(index, NodeKind::Pending));
        self.nodes.add_leaf(parent.map(|parent| get_node(parent, branch)), block.root, is_viable);
        self.nodes.add_leaf(pending_node, Root::with_last_byte(1), is_viable);
        self.nodes.add_leaf(pending_node, Root::ZERO, is_viable);
        self.refresh_viability(index);
        index
    }

    pub fn set_payload_stored(&mut self, index: BlockIndex, is_stored: bool) {
        let had_payload =
            std::mem::replace(&mut self.blocks[index as usize].has_payload, is_stored);
        self.digest.remove(compute_block_hash(self.get_root(index), had_payload));
        self.digest.insert(compute_block_hash(self.get_root(index), is_stored));
        self.refresh_viability(index);
    }

    /// Changes the filter, and visits only the blocks whose viability that can change.
    pub fn set_filter(&mut self, filter: Filter) {
        let old = std::mem::replace(&mut self.filter, filter);
        if old == filter {
            return;
        }
        let low_epoch = old.min_source_epoch.min(filter.min_source_epoch);
        let high_epoch = old.min_source_epoch.max(filter.min_source_epoch);
        let by_source = self.by_source_epoch.range((to_key(low_epoch), 0)..(to_key(high_epoch), 0));
        let first_slot = self.parameters.get_start_slot(old.epoch.min(filter.epoch));
        let mut indices: Vec<_> =
            by_source.map(|key| key.1).chain(self.iter_from_slot(first_slot)).collect();
        // Viable blocks go first, so that a chain that stays viable never loses its last leaf.
        indices.sort_by_key(|&index| !self.is_block_viable(index));
        indices.into_iter().for_each(|index| self.refresh_viability(index));
    }

    /// Keeps `finalized_index` and its descendants whose chain has no other block up to
    /// `finalized_slot`, all without weight. Returns each block's new index, and the removed blocks.
    pub fn prune(
        &mut self,
        finalized_index: BlockIndex,
        finalized_slot: Slot,
    ) -> (Vec<Option<BlockIndex>>, Vec<PrunedBlock>) {
        let empty_tree = Self { filter: self.filter, ..Self::new(self.parameters) };
        let old = std::mem::replace(self, empty_tree);
        let mut new_indices: Vec<Option<BlockIndex>> = Vec::with_capacity(old.blocks.len());
        let mut removed = Vec::new();
        for (index, live) in (0..).zip(old.blocks.values()) {
            let (block, parent) = (old.get_block(index), old.get_parent(index));
            let has_live_parent = parent.is_some_and(|p| new_indices[p as usize].is_some());
            if index == finalized_index || (has_live_parent && block.slot > finalized_slot) {
                new_indices.push(Some(self.insert(block, live.has_payload)));
            } else {
                new_indices.push(None);
                let is_finalized = old.get_ancestor(finalized_index, block.slot) == index;
                removed.push(PrunedBlock { root: block.root, slot: block.slot, is_finalized });
            }
        }
        (new_indices, removed)
    }

    /// Yields each block and whether its payload is stored, parents first.
    pub fn iter_blocks(&self) -> impl Iterator<Item = (Block, bool)> {
        (0..)
            .zip(self.blocks.values())
            .map(|(index, live)| (self.get_block(index), live.has_payload))
    }

    /// Rebuilds the tree from `blocks`, parents first, without weight and with the same digest.
    /// Returns each block's new index.
    pub fn replace_blocks(
        &mut self,
        blocks: impl IntoIterator<Item = (Block, bool)>,
    ) -> Vec<Option<BlockIndex>> {
        let empty_tree = Self { filter: self.filter, ..Self::new(self.parameters) };
        let Self { blocks: old_blocks, digest, .. } = std::mem::replace(self, empty_tree);
        blocks.into_iter().for_each(|(block, has_payload)| _ = self.insert(block, has_payload));
        self.digest = digest;
        old_blocks.keys().map(|root| self.get_index(*root)).collect()
    }

    /// Returns the jump target and the depth of a child of `parent_index`.
    fn compute_jump(&self, parent_index: BlockIndex) -> (BlockIndex, u32) {
        let parent = self.get(parent_index);
        let first = self.get(parent.jump);
        let has_equal_jumps =
            parent.depth - first.depth == first.depth - self.get(first.jump).depth;
        (if has_equal_jumps { first.jump } else { parent_index }, parent.depth + 1)
    }

    fn get_checkpoints(&self, live: &LiveBlock) -> &Checkpoints {
        &self.checkpoints[live.checkpoints_index as usize]
    }

    /// Returns the index of the checkpoints of `block`, which are added unless `parent` has them.
    fn insert_checkpoints(&mut self, block: &Block, parent: Option<BlockIndex>) -> u32 {
        let &Block { justified, finalized, unrealized_justified, .. } = block;
        let checkpoints = Checkpoints { justified, finalized, unrealized_justified };
        let parent = parent.map(|parent| self.get(parent));
        if let Some(parent) = parent.filter(|parent| *self.get_checkpoints(parent) == checkpoints) {
            return parent.checkpoints_index;
        }
        self.checkpoints.push(checkpoints);
        self.checkpoints.len() as u32 - 1
    }

    fn is_block_viable(&self, index: BlockIndex) -> bool {
        let live = self.get(index);
        let Checkpoints { justified, unrealized_justified, .. } = self.get_checkpoints(live);
        let is_past = self.parameters.get_epoch(live.get_slot()) < self.filter.epoch;
        let source = if is_past { unrealized_justified } else { justified };
        source.epoch >= self.filter.min_source_epoch
    }

    fn refresh_viability(&mut self, index: BlockIndex) {
        let (is_viable, has_payload) = (self.is_block_viable(index), self.get(index).has_payload);
        self.nodes.set_leaf_viability(get_node(index, NodeKind::Empty), is_viable);
        self.nodes.set_leaf_viability(get_node(index, NodeKind::Full), is_viable && has_payload);
    }
}
