//! The distinct (slot, node) pairs that validators vote for, and the weight of each.
//!
//! A validator's latest vote is a 4-byte index into this table. Pruning therefore rewrites the table
//! and not the validators.

use std::collections::BTreeMap;

use cassowary_types::{Gwei, Slot};

use crate::block_tree::{BlockIndex, renumber_node};
use crate::path_tree::NodeIndex;

pub(crate) type TargetIndex = u32;

/// The target of a validator without a vote.
pub(crate) const NO_TARGET: TargetIndex = 0;
/// The node of conflicting votes and of forgotten targets.
const NO_NODE: NodeIndex = NodeIndex::MAX;

#[derive(Clone, Copy)]
pub(crate) struct Target {
    /// The vote's slot plus one; 0 for `NO_TARGET` and for a forgotten target.
    pub end_slot: u32,
    node: NodeIndex,
    pub weight: Gwei,
    /// The part of `weight` that the tree has received.
    flushed_weight: Gwei,
    /// Whether `Targets::changed` lists the target.
    pub is_changed: bool,
}

impl Target {
    const NONE: Self =
        Self { end_slot: 0, node: NO_NODE, weight: 0, flushed_weight: 0, is_changed: false };

    pub fn has_flushed_weight(&self) -> bool {
        self.flushed_weight != 0
    }

    pub fn is_before(&self, slot: Slot) -> bool {
        Slot::from(self.end_slot) <= slot
    }
}

pub(crate) struct Targets {
    pub entries: Vec<Target>,
    changed: Vec<TargetIndex>,
    /// By end slot and node. It lacks the forgotten targets.
    indices: BTreeMap<(u32, NodeIndex), TargetIndex>,
}

impl Default for Targets {
    fn default() -> Self {
        Self { entries: vec![Target::NONE], changed: Vec::new(), indices: BTreeMap::new() }
    }
}

impl Targets {
    pub fn get(&self, index: TargetIndex) -> &Target {
        &self.entries[index as usize]
    }

    /// `slot` is at most `MAX_SLOT`.
    pub fn get_or_insert(&mut self, slot: Slot, node: NodeIndex) -> TargetIndex {
        let end_slot = slot as u32 + 1;
        *self.indices.entry((end_slot, node)).or_insert_with(|| {
            self.entries.push(Target { end_slot, node, ..Target::NONE });
            self.entries.len() as TargetIndex - 1
        })
    }

    /// Commutative, associative and idempotent: the later vote wins, and a conflict supports no node.
    #[inline]
    pub fn merge(&mut self, held: TargetIndex, added: TargetIndex) -> TargetIndex {
        let (held_end, added_end) = (self.get(held).end_slot, self.get(added).end_slot);
        if held_end < added_end {
            added
        } else if held_end > added_end || held == added || added_end == 0 {
            held
        } else {
            self.get_or_insert(Slot::from(held_end - 1), NO_NODE)
        }
    }

    #[inline]
    pub fn adjust_weight(&mut self, index: TargetIndex, removed: Gwei, added: Gwei) {
        let target = &mut self.entries[index as usize];
        target.weight = target.weight + added - removed;
        if !std::mem::replace(&mut target.is_changed, true) {
            self.changed.push(index);
        }
    }

    /// Lists `indices` for [`Self::drain_weight_changes`], without a branch per index.
    pub fn mark_changed(&mut self, indices: impl ExactSizeIterator<Item = TargetIndex>) {
        let mut length = self.changed.len();
        self.changed.resize(length + indices.len(), NO_TARGET);
        let (changed, entries) = (&mut self.changed[..], &mut self.entries[..]);
        for index in indices {
            changed[length] = index;
            length +=
                usize::from(!std::mem::replace(&mut entries[index as usize].is_changed, true));
        }
        self.changed.truncate(length);
    }

    /// Yields what to add to each node's weight, modulo 2^64, for the changes since the last call.
    pub fn drain_weight_changes(&mut self) -> impl Iterator<Item = (NodeIndex, Gwei)> {
        self.changed.drain(..).filter_map(|index| {
            let target = &mut self.entries[index as usize];
            let change = target.weight.wrapping_sub(target.flushed_weight);
            (target.flushed_weight, target.is_changed) = (target.weight, false);
            (target.node != NO_NODE && change != 0).then_some((target.node, change))
        })
    }

    /// Forgets the targets before `end_slot`, which include those of pruned blocks, and renumbers
    /// the others by `new_indices` for a tree without weight.
    pub fn prune(&mut self, end_slot: Slot, new_indices: &[Option<BlockIndex>]) {
        for index in std::mem::take(&mut self.indices).into_values() {
            let target = &mut self.entries[index as usize];
            if target.is_before(end_slot) {
                (target.end_slot, target.node) = (0, NO_NODE);
                continue;
            }
            target.node = renumber_node(target.node, new_indices).unwrap_or(NO_NODE);
            target.flushed_weight = 0;
            self.indices.insert((target.end_slot, target.node), index);
            self.adjust_weight(index, 0, 0);
        }
    }

    /// Forgets each target for which `are_used` is false.
    pub fn forget_unused(&mut self, are_used: &[bool]) {
        for (target, _) in self.entries.iter_mut().zip(are_used).filter(|(_, is_used)| !**is_used) {
            target.end_slot = 0;
        }
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeIndex> {
        self.entries.iter().map(|target| target.node).filter(|node| *node != NO_NODE)
    }

    /// Yields the slot and node of each target after `NO_TARGET`. None may be forgotten.
    pub fn iter_keys(&self) -> impl Iterator<Item = (Slot, NodeIndex)> {
        self.entries[1..].iter().map(|target| (Slot::from(target.end_slot - 1), target.node))
    }

    pub fn count_forgotten(&self) -> usize {
        self.entries.len() - 1 - self.indices.len()
    }

    /// Merges the forgotten targets into `NO_TARGET`, and returns each target's new index.
    pub fn compact(&mut self) -> Vec<TargetIndex> {
        let old = std::mem::take(self);
        let move_target = |target: Target| {
            let index = match target.end_slot {
                0 => NO_TARGET,
                end_slot => self.get_or_insert(Slot::from(end_slot - 1), target.node),
            };
            self.entries[index as usize].flushed_weight += target.flushed_weight;
            self.adjust_weight(index, 0, target.weight);
            index
        };
        old.entries.into_iter().map(move_target).collect()
    }
}
