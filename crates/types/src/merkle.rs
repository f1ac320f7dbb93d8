//! SSZ merkleization and Merkle branches. Branches run from the leaf to the root.

use std::sync::LazyLock;

use crate::Root;
use crate::hash::{hash_blocks, hash_pair};

/// Returns the root of a tree of `depth` (below 64) whose leaves are all zero.
pub fn get_zero_root(depth: usize) -> Root {
    static ZERO_ROOTS: LazyLock<Vec<Root>> = LazyLock::new(|| {
        let next_root = |root: &Root| Some(hash_pair(*root, *root));
        std::iter::successors(Some(Root::ZERO), next_root).take(64).collect()
    });
    ZERO_ROOTS[depth]
}

/// Returns the hash tree root of `value`.
pub fn pack_u64(value: u64) -> Root {
    Root::right_padding_from(&value.to_le_bytes())
}

pub fn mix_in_length(root: Root, length: usize) -> Root {
    hash_pair(root, pack_u64(length as u64))
}

/// Returns the parents of `nodes`, the level `height` above the leaves, padded with zero subtrees.
fn hash_level(nodes: &[u8], height: usize) -> Vec<u8> {
    let (pairs, remainder) = nodes.split_at(nodes.len() / 64 * 64);
    let mut parents = vec![0; nodes.len().div_ceil(64) * 32];
    let (paired_parents, last_parent) = parents.split_at_mut(pairs.len() / 2);
    hash_blocks(pairs, paired_parents);
    if !remainder.is_empty() {
        let mut block = [0; 64];
        block[32..].copy_from_slice(get_zero_root(height).as_slice());
        block[..remainder.len()].copy_from_slice(remainder);
        hash_blocks(&block, last_parent);
    }
    parents
}

/// Returns the root of a tree of `depth` whose leaves are `bytes`, padded with zeros.
///
/// # Panics
/// If `bytes` exceeds the tree's leaves.
pub fn merkleize_bytes(bytes: &[u8], depth: usize) -> Root {
    hash_levels(bytes, 0, depth)
}

/// Returns the root of a tree of `depth` whose first nodes at `height` are `nodes`.
pub fn merkleize_from_height(nodes: &[Root], height: usize, depth: usize) -> Root {
    hash_levels(&flatten_roots(nodes), height, depth)
}

fn hash_levels(bytes: &[u8], first_height: usize, depth: usize) -> Root {
    if bytes.is_empty() {
        return get_zero_root(depth);
    }
    let mut nodes = std::borrow::Cow::Borrowed(bytes);
    for height in first_height..depth {
        nodes = hash_level(&nodes, height).into();
    }
    Root::right_padding_from(&nodes)
}

fn flatten_roots(roots: &[Root]) -> Vec<u8> {
    roots.iter().map(|root| root.0).collect::<Vec<_>>().into_flattened()
}

/// Returns the root of a tree of `depth` whose first leaves are `leaves`.
pub fn merkleize(leaves: &[Root], depth: usize) -> Root {
    merkleize_bytes(&flatten_roots(leaves), depth)
}

/// Returns `merkleize_bytes(tree, depth)` for each of `trees`. One level of all trees is hashed in
/// one batch, which fills the lanes of multi-buffer SHA-256 even if each tree is small.
///
/// # Panics
/// If `depth` is zero, or a tree exceeds its leaves.
pub fn merkleize_batch(trees: impl Iterator<Item = impl AsRef<[u8]>>, depth: usize) -> Vec<Root> {
    let tree_count = trees.size_hint().0;
    let mut nodes = Vec::new();
    let mut pair_counts = Vec::with_capacity(tree_count);
    for tree in trees {
        let (whole_nodes, rest) = tree.as_ref().as_chunks();
        let pair_count = tree.as_ref().len().div_ceil(64).max(1);
        assert!(pair_count * 2 <= 1 << depth, "{pair_count} leaf pairs exceed depth {depth}");
        if nodes.is_empty() {
            nodes.reserve(tree_count * pair_count * 2);
        }
        let end = nodes.len() + pair_count * 2;
        nodes.extend_from_slice(whole_nodes);
        if !rest.is_empty() {
            nodes.push(Root::right_padding_from(rest).0);
        }
        nodes.extend(std::iter::repeat_n([0; 32], end - nodes.len()));
        pair_counts.push(pair_count);
    }
    hash_trees(nodes, pair_counts, depth)
}

/// Returns the root of each container of at least two fields, given the roots of its fields.
pub fn merkleize_containers<const FIELD_COUNT: usize>(
    containers: impl Iterator<Item = [Root; FIELD_COUNT]>,
) -> Vec<Root> {
    let pair_count = FIELD_COUNT.div_ceil(2);
    let mut nodes = Vec::with_capacity(containers.size_hint().0 * pair_count * 2);
    for fields in containers {
        nodes.extend(fields.iter().map(|root| root.0));
        nodes.extend((FIELD_COUNT % 2 == 1).then_some([0; 32]));
    }
    let pair_counts = vec![pair_count; nodes.len() / (pair_count * 2)];
    hash_trees(nodes, pair_counts, FIELD_COUNT.next_power_of_two().ilog2() as usize)
}

/// Returns the roots of trees of `depth`, whose leaves are consecutive pairs of `nodes`.
fn hash_trees(mut nodes: Vec<[u8; 32]>, mut pair_counts: Vec<usize>, depth: usize) -> Vec<Root> {
    let mut parents = vec![[0; 32]; nodes.len() / 2];
    hash_blocks(nodes.as_flattened(), parents.as_flattened_mut());
    for height in 1..depth {
        if pair_counts.iter().all(|pair_count| pair_count % 2 == 0) {
            std::mem::swap(&mut nodes, &mut parents);
        } else {
            let zero_root = get_zero_root(height);
            let mut remaining_parents = parents.as_slice();
            nodes.clear();
            for pair_count in &pair_counts {
                let (level, rest) = remaining_parents.split_at(*pair_count);
                // A call of `memcpy` costs more than the copy of one node.
                match level {
                    [node] => nodes.push(*node),
                    _ => nodes.extend_from_slice(level),
                }
                nodes.extend((pair_count % 2 == 1).then_some(zero_root.0));
                remaining_parents = rest;
            }
        }
        pair_counts.iter_mut().for_each(|pair_count| *pair_count = pair_count.div_ceil(2));
        parents.truncate(nodes.len() / 2);
        hash_blocks(nodes.as_flattened(), parents.as_flattened_mut());
    }
    parents.into_iter().map(Root::new).collect()
}

/// A tree that keeps every level, so that a branch costs no hashing.
#[derive(Clone, Debug)]
pub struct MerkleTree {
    /// From the leaves to the root, without zero subtrees.
    levels: Vec<Vec<u8>>,
}

impl MerkleTree {
    pub fn new(leaves: &[Root], depth: usize) -> Self {
        let mut levels = vec![flatten_roots(leaves)];
        for height in 0..depth {
            levels.push(hash_level(&levels[height], height));
        }
        Self { levels }
    }

    pub(crate) fn get_node(&self, height: usize, index: usize) -> Root {
        let node = self.levels[height].as_chunks().0.get(index);
        node.map_or_else(|| get_zero_root(height), |node| Root::new(*node))
    }

    pub fn get_root(&self) -> Root {
        self.get_node(self.levels.len() - 1, 0)
    }

    pub fn iter_branch(&self, index: usize) -> impl Iterator<Item = Root> + '_ {
        (0..self.levels.len() - 1).map(move |height| self.get_node(height, (index >> height) ^ 1))
    }
}

/// Returns the branch of leaf `index` in the tree of `merkleize(leaves, depth)`.
pub fn compute_branch(leaves: &[Root], index: usize, depth: usize) -> Vec<Root> {
    MerkleTree::new(leaves, depth).iter_branch(index).collect()
}

/// Returns the root that `branch` yields for `leaf` at `index`.
pub fn fold_branch(leaf: Root, branch: &[Root], mut index: u64) -> Root {
    branch.iter().fold(leaf, |node, sibling| {
        let is_right_child = index & 1 == 1;
        index >>= 1;
        if is_right_child { hash_pair(*sibling, node) } else { hash_pair(node, *sibling) }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn branch_folds_to_the_root_only_at_its_index() {
        let leaves: Vec<Root> = (1..=11).map(Root::repeat_byte).collect();
        let root = merkleize(&leaves, 5);
        assert_eq!(root, tree_hash::merkle_root(&flatten_roots(&leaves), 32));
        for (index, leaf) in leaves.iter().enumerate() {
            let branch = compute_branch(&leaves, index, 5);
            assert_eq!(fold_branch(*leaf, &branch, index as u64), root);
            assert_ne!(fold_branch(*leaf, &branch, index as u64 ^ 1), root);
        }
    }

    #[test]
    fn batch_matches_separate_trees() {
        let bytes: Vec<u8> = (0..1024_u32).map(|index| (index % 251) as u8).collect();
        let trees = (0..=1024).step_by(16).map(|length| &bytes[..length]);
        let expected: Vec<Root> = trees.clone().map(|tree| merkleize_bytes(tree, 5)).collect();
        assert_eq!(merkleize_batch(trees, 5), expected);
    }
}
