//! Selects the blocks of a tree at which no descent can turn or end.
//!
//! Only *pinned* blocks can gain weight or children. They and their ancestors form the *trunk*. Any
//! other branch has no weight, so a descent that enters it always ends at the same leaf. A *segment* of
//! the trunk lies between two *junctions*: blocks that are pinned or have two children on the trunk. All
//! its blocks have the weight of the junction below, so a descent can leave it at only two of them.

use std::collections::BTreeSet;

use cassowary_types::{Epoch, PayloadStatus};

use crate::Block;

pub(crate) struct Candidate {
    pub block: Block,
    pub has_payload: bool,
    /// `None` for the first block.
    pub parent_index: Option<usize>,
    pub is_pinned: bool,
    /// Whether it can have children that are not candidates. It is then pinned.
    pub has_other_children: bool,
}

/// The children of a block's empty or full node.
#[derive(Clone, Copy, Default)]
struct Branch {
    child_count: usize,
    /// The viable child off the trunk with the highest root, and the block at which its descent ends.
    best_side: Option<(usize, usize)>,
}

#[derive(Clone, Copy, Default)]
struct Analysis {
    /// The empty and the full one.
    branches: [Branch; 2],
    trunk_child_count: usize,
    trunk_child_index: usize,
    is_junction: bool,
    /// Whether a descent without weight leaves the trunk here.
    is_exit: bool,
    /// Whether a descent can leave the trunk here, so that the best sides must stay.
    is_decisive: bool,
    /// Whether the trunk from here on stays viable as long as any candidate does.
    stays_viable: bool,
}

fn get_branch_index(block: &Block) -> usize {
    usize::from(block.parent_payload == PayloadStatus::Full)
}

/// Returns whether each of `candidates` must stay. Parents precede their children. An unpinned block
/// is viable if its unrealized justification reaches `min_source_epoch`, until none of them is.
pub(crate) fn select_kept_blocks(
    mut candidates: Vec<Candidate>,
    min_source_epoch: Epoch,
) -> Vec<bool> {
    let is_viable = |block: &Block| block.unrealized_justified.epoch >= min_source_epoch;
    // Elsewhere, removing all children of a node cannot make it viable. One child prevents that.
    let mut guarded_branches = BTreeSet::new();
    for index in 0..candidates.len() {
        if let Some(parent_index) = candidates[index].parent_index
            && is_viable(&candidates[parent_index].block)
            && !is_viable(&candidates[index].block)
            && guarded_branches.insert((parent_index, get_branch_index(&candidates[index].block)))
        {
            (candidates[parent_index].is_pinned, candidates[index].is_pinned) = (true, true);
        }
    }

    let get_root = |index: usize| candidates[index].block.root;
    let mut analyses = vec![Analysis::default(); candidates.len()];
    for (index, candidate) in candidates.iter().enumerate().rev() {
        let mut analysis = analyses[index];
        let [empty_end, full_end] = [(0, true), (1, candidate.has_payload)].map(|(it, exists)| {
            let Branch { child_count, best_side } = analysis.branches[it];
            let is_viable_leaf = exists && child_count == 0 && is_viable(&candidate.block);
            best_side.map(|(_, end_index)| end_index).or(is_viable_leaf.then_some(index))
        });
        let side_end = full_end.or(empty_end);
        analysis.is_junction = candidate.is_pinned || analysis.trunk_child_count > 1;
        if analysis.is_junction {
            analysis.is_decisive = true;
            // A descendant can lose only an unrealized justification.
            analysis.stays_viable = candidate.block.justified.epoch >= min_source_epoch;
        } else if analysis.trunk_child_count == 1 {
            let child = &candidates[analysis.trunk_child_index].block;
            let sibling = analysis.branches[get_branch_index(child)].best_side;
            analysis.is_exit = (child.parent_payload == PayloadStatus::Empty && full_end.is_some())
                || sibling.is_some_and(|(sibling_index, _)| get_root(sibling_index) > child.root);
            // With weight but no viable leaf below, a descent takes the last viable side.
            let is_viable_below = analyses[analysis.trunk_child_index].stays_viable;
            analysis.is_decisive = side_end.is_some() && !is_viable_below;
            analysis.stays_viable = side_end.is_some() || is_viable_below;
        }
        analyses[index] = analysis;
        let Some(parent) = candidate.parent_index.map(|it| &mut analyses[it]) else { continue };
        let branch = &mut parent.branches[get_branch_index(&candidate.block)];
        branch.child_count += 1;
        if analysis.is_junction || analysis.trunk_child_count > 0 {
            parent.trunk_child_count += 1;
            parent.trunk_child_index = index;
        } else if let Some(end_index) = side_end
            && branch.best_side.is_none_or(|(best_index, _)| get_root(best_index) < get_root(index))
        {
            branch.best_side = Some((index, end_index));
        }
    }

    let [mut are_kept, mut follow_exit] = [(); 2].map(|()| vec![false; candidates.len()]);
    for (index, Candidate { block, parent_index, .. }) in candidates.iter().enumerate() {
        let Analysis { is_junction, is_exit, trunk_child_count, branches, .. } = analyses[index];
        if let Some(parent_index) = parent_index.filter(|_| !is_junction && trunk_child_count == 1)
        {
            analyses[index].is_decisive |= is_exit && !follow_exit[parent_index];
            follow_exit[index] = is_exit || follow_exit[parent_index];
            // Siblings are ranked by their roots.
            let parent = &analyses[parent_index];
            let has_sibling = parent.branches[get_branch_index(block)].child_count > 1;
            are_kept[index] =
                parent.is_decisive && (has_sibling || candidates[parent_index].has_other_children);
        }
        if analyses[index].is_decisive {
            are_kept[index] = true;
            for (side_index, end_index) in branches.iter().filter_map(|it| it.best_side) {
                (are_kept[side_index], are_kept[end_index]) = (true, true);
            }
        }
    }
    are_kept
}
