//! A weighted tree that finds the end of the heaviest viable descent without walking along it.
//!
//! The tree is partitioned into downward paths. A child that starts a path of its own is a *side
//! child*. A weight change or a descent costs one segment-tree operation per path that it crosses.
//! A side path that grows to more than twice the length of the rest of its parent's path swaps
//! with that rest, which keeps the number of crossed paths small. A side child that is a leaf,
//! as one of each block's branches is, has no `Path` until it gets a child.

use std::collections::BinaryHeap;
use std::num::NonZeroU32;

use cassowary_types::{Gwei, Root};

use crate::path::{Path, Segment};

pub(crate) type NodeIndex = u32;

/// The `path_index` of a side child that is a leaf.
const NO_PATH: u32 = u32::MAX;

/// An `Option<NodeIndex>` in four bytes.
#[derive(Clone, Copy)]
struct Link(Option<NonZeroU32>);

impl Link {
    fn new(index: Option<NodeIndex>) -> Self {
        Self(index.and_then(|index| NonZeroU32::new(!index)))
    }

    fn get(self) -> Option<NodeIndex> {
        self.0.map(|complement| !complement.get())
    }
}

/// Each unfinalized block has three, so they are small.
struct Node {
    parent: Link,
    first_child: Link,
    next_sibling: Link,
    /// The highest-ranked viable side child.
    best_side_child: Link,
    path_index: u32,
    position: u32,
    /// The number of viable children. A leaf has 1 if it is viable, and 0 otherwise.
    viable_count: u32,
    weight: Gwei,
    /// The sum of the side children's subtree weights.
    side_weight: Gwei,
    priority_index: u32,
}

impl Node {
    fn is_viable(&self) -> bool {
        self.viable_count > 0
    }
}

#[derive(Default)]
pub(crate) struct PathTree {
    nodes: Vec<Node>,
    paths: Vec<Path>,
    /// They break ties between siblings of equal weight; the higher wins.
    priorities: Vec<Root>,
    /// The first node of each path with staged segments. A side path's is higher than its parent's.
    staged_paths: BinaryHeap<NodeIndex>,
    /// The parents of the leaves without a path whose weight `add_weights` has changed.
    staged_parents: Vec<NodeIndex>,
}

impl PathTree {
    /// Adds a leaf without weight. Indices are assigned consecutively from 0.
    pub fn add_leaf(&mut self, parent: Option<NodeIndex>, priority: Root, is_viable: bool) {
        let index = self.nodes.len() as NodeIndex;
        let next_sibling = parent.and_then(|parent| self.get(parent).first_child.get());
        let path_index = match parent {
            Some(parent) if next_sibling.is_none() => self.ensure_path(parent),
            Some(_) => NO_PATH,
            None => self.add_path(),
        };
        let priority_index = self.insert_priority(priority);
        self.nodes.push(Node {
            parent: Link::new(parent),
            first_child: Link::new(None),
            next_sibling: Link::new(next_sibling),
            best_side_child: Link::new(None),
            path_index,
            position: self.paths.get_mut(path_index as usize).map_or(0, |path| path.push(index))
                as u32,
            viable_count: is_viable.into(),
            weight: 0,
            side_weight: 0,
            priority_index,
        });
        self.refresh_segment(index);
        let Some(parent) = parent else { return };
        let was_viable = self.get(parent).is_viable();
        let node = self.get_mut(parent);
        node.first_child = Link::new(Some(index));
        node.viable_count = next_sibling.map_or(0, |_| node.viable_count) + u32::from(is_viable);
        self.rerank_child(parent, index, true);
        self.propagate_viability(parent, was_viable);
        if path_index != NO_PATH {
            self.rebalance_paths(path_index);
        }
    }

    /// Does nothing if the node has a child.
    pub fn set_leaf_viability(&mut self, index: NodeIndex, is_viable: bool) {
        let (was_viable, node) = (self.get(index).is_viable(), self.get_mut(index));
        if node.first_child.get().is_none() {
            node.viable_count = is_viable.into();
            self.propagate_viability(index, was_viable);
        }
    }

    pub fn get_subtree_weight(&self, index: NodeIndex) -> Gwei {
        let node = self.get(index);
        self.find_path(node)
            .map_or(node.weight, |path| path.get_weight_from(node.position as usize))
    }

    /// Adds to each listed node's own weight, modulo 2^64. A node may be listed more than once. Each
    /// affected path is updated once, after its side paths.
    pub fn add_weights(&mut self, changes: impl IntoIterator<Item = (NodeIndex, Gwei)>) {
        for (index, change) in changes {
            let node = self.get_mut(index);
            node.weight = node.weight.wrapping_add(change);
            let weight = node.weight.wrapping_add(node.side_weight);
            match node.parent.get().filter(|_| node.path_index == NO_PATH) {
                Some(parent) => {
                    let side_weight = &mut self.get_mut(parent).side_weight;
                    *side_weight = side_weight.wrapping_add(change);
                    self.staged_parents.push(parent);
                }
                None => self.stage_segment(index).weight = weight,
            }
        }
        while let Some(parent) = self.staged_parents.pop() {
            self.get_mut(parent).best_side_child = Link::new(self.find_best_side_child(parent));
            *self.stage_segment(parent) = self.compute_segment(parent);
        }
        while let Some(side_child) = self.staged_paths.pop() {
            let path = &mut self.paths[self.nodes[side_child as usize].path_index as usize];
            let old_weight = path.get_total_weight();
            path.commit_segments();
            let weight = path.get_total_weight();
            if let Some(parent) = self.get(side_child).parent.get().filter(|_| weight != old_weight)
            {
                let side_weight = &mut self.get_mut(parent).side_weight;
                *side_weight = *side_weight - old_weight + weight;
                self.update_best_side_child(parent, side_child, weight > old_weight);
                *self.stage_segment(parent) = self.compute_segment(parent);
            }
        }
    }

    pub fn iter_viable_children(&self, index: NodeIndex) -> impl Iterator<Item = NodeIndex> {
        self.iter_children(index).filter(|&child| self.get(child).is_viable())
    }

    /// Descends from `index` to the viable child with the highest (subtree weight, priority) until
    /// it reaches a leaf. Returns `None` if no leaf below `index` is viable.
    pub fn find_best_leaf(&self, mut index: NodeIndex) -> Option<NodeIndex> {
        if !self.get(index).is_viable() {
            return None;
        }
        loop {
            let node = self.get(index);
            let Some(path) = self.find_path(node) else { return Some(index) };
            let exit = path.find_exit(node.position as usize);
            match self.get(exit).best_side_child.get() {
                Some(side_child) => index = side_child,
                None => return Some(exit),
            }
        }
    }

    fn get(&self, index: NodeIndex) -> &Node {
        &self.nodes[index as usize]
    }

    fn get_mut(&mut self, index: NodeIndex) -> &mut Node {
        &mut self.nodes[index as usize]
    }

    fn get_priority(&self, node: &Node) -> &Root {
        &self.priorities[node.priority_index as usize]
    }

    /// The first block's three nodes supply the two priorities that all branch nodes repeat.
    fn insert_priority(&mut self, priority: Root) -> u32 {
        let shared_index = self.priorities.iter().take(3).position(|other| *other == priority);
        shared_index.unwrap_or_else(|| {
            self.priorities.push(priority);
            self.priorities.len() - 1
        }) as u32
    }

    fn add_path(&mut self) -> u32 {
        self.paths.push(Path::new());
        self.paths.len() as u32 - 1
    }

    /// Returns the path index of the node `index`, which gets a path if it has none.
    fn ensure_path(&mut self, index: NodeIndex) -> u32 {
        if self.get(index).path_index == NO_PATH {
            let path_index = self.add_path();
            self.append_nodes(path_index, &[index]);
        }
        self.get(index).path_index
    }

    fn find_path(&self, node: &Node) -> Option<&Path> {
        self.paths.get(node.path_index as usize)
    }

    /// The node `index` must have a path.
    fn get_path(&self, index: NodeIndex) -> &Path {
        &self.paths[self.get(index).path_index as usize]
    }

    fn iter_children(&self, index: NodeIndex) -> impl Iterator<Item = NodeIndex> {
        std::iter::successors(self.get(index).first_child.get(), |&child| {
            self.get(child).next_sibling.get()
        })
    }

    fn get_side_rank(&self, side_child: NodeIndex) -> (Gwei, &Root) {
        let node = self.get(side_child);
        (self.find_path(node).map_or(node.weight, Path::get_total_weight), self.get_priority(node))
    }

    fn find_best_side_child(&self, index: NodeIndex) -> Option<NodeIndex> {
        self.iter_viable_children(index)
            .filter(|&child| self.get(child).position == 0)
            .max_by_key(|&child| self.get_side_rank(child))
    }

    /// Updates `parent` after the weight or the viability of `child` rose or fell.
    fn rerank_child(&mut self, parent: NodeIndex, child: NodeIndex, has_risen: bool) {
        self.update_best_side_child(parent, child, has_risen);
        self.refresh_segment(parent);
    }

    fn update_best_side_child(&mut self, parent: NodeIndex, child: NodeIndex, has_risen: bool) {
        let best = self.get(parent).best_side_child.get();
        if best == Some(child) {
            if !has_risen {
                self.get_mut(parent).best_side_child = Link::new(self.find_best_side_child(parent));
            }
        } else if has_risen
            && self.get(child).position == 0
            && self.get(child).is_viable()
            && best.is_none_or(|best| self.get_side_rank(child) > self.get_side_rank(best))
        {
            self.get_mut(parent).best_side_child = Link::new(Some(child));
        }
    }

    #[inline]
    fn stage_segment(&mut self, index: NodeIndex) -> &mut Segment {
        let node = &self.nodes[index as usize];
        let path = &mut self.paths[node.path_index as usize];
        if !path.has_staged_segments() {
            self.staged_paths.push(path.get_nodes()[0]);
        }
        path.stage_segment(node.position as usize)
    }

    fn refresh_segment(&mut self, index: NodeIndex) {
        let Node { path_index, position, .. } = *self.get(index);
        if path_index != NO_PATH {
            let segment = self.compute_segment(index);
            self.paths[path_index as usize].set_segment(position as usize, segment);
        }
    }

    fn compute_segment(&self, index: NodeIndex) -> Segment {
        let node = self.get(index);
        let next = self.get_path(index).get_nodes().get(node.position as usize + 1);
        let next = next.map(|&next| self.get(next));
        let exit_threshold =
            match (next.filter(|next| next.is_viable()), node.best_side_child.get()) {
                (None, _) => Gwei::MAX,
                (Some(_), None) => 0,
                (Some(next), Some(side_child)) => {
                    let (side_child_weight, priority) = self.get_side_rank(side_child);
                    side_child_weight + Gwei::from(priority > self.get_priority(next))
                }
            };
        Segment { weight: node.weight + node.side_weight, exit_threshold }
    }

    fn propagate_viability(&mut self, mut index: NodeIndex, mut was_viable: bool) {
        while self.get(index).is_viable() != was_viable
            && let Some(parent) = self.get(index).parent.get()
        {
            let is_viable = !was_viable;
            was_viable = self.get(parent).is_viable();
            let count = &mut self.get_mut(parent).viable_count;
            *count = if is_viable { *count + 1 } else { *count - 1 };
            self.rerank_child(parent, index, is_viable);
            index = parent;
        }
    }

    fn rebalance_paths(&mut self, mut side_path_index: u32) {
        loop {
            let side_nodes = self.paths[side_path_index as usize].get_nodes();
            let Some(parent) = self.get(side_nodes[0]).parent.get() else { return };
            let main_path_index = self.get(parent).path_index;
            let rest_position = self.get(parent).position as usize + 1;
            let rest_length = self.get_path(parent).get_nodes().len() - rest_position;
            if side_nodes.len() <= 2 * rest_length {
                return;
            }
            let side_path =
                std::mem::replace(&mut self.paths[side_path_index as usize], Path::new());
            let rest = self.paths[main_path_index as usize].split_off(rest_position);
            self.append_nodes(main_path_index, side_path.get_nodes());
            self.append_nodes(side_path_index, &rest);
            let rest_weight = self.paths[side_path_index as usize].get_total_weight();
            let best_side_child = self.find_best_side_child(parent);
            let node = self.get_mut(parent);
            node.side_weight = node.side_weight - side_path.get_total_weight() + rest_weight;
            node.best_side_child = Link::new(best_side_child);
            self.refresh_segment(parent);
            side_path_index = main_path_index;
        }
    }

    fn append_nodes(&mut self, path_index: u32, indices: &[NodeIndex]) {
        for &index in indices {
            let position = self.paths[path_index as usize].push(index) as u32;
            let node = self.get_mut(index);
            (node.path_index, node.position) = (path_index, position);
        }
        indices.iter().for_each(|&index| self.refresh_segment(index));
    }
}
