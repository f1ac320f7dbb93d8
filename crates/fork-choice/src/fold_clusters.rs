//! Partitions a tree into the clusters of the next level, as a B-tree splits its nodes.

use std::collections::BTreeMap;

use cassowary_types::hash::hash_parts;
use cassowary_types::{Root, Slot};

/// A key of the folded data in a [`crate::SpillStore`].
pub type FoldKey = (Slot, Root);

/// Blocks before the horizon that are folded together: a connected part of the tree, or several whose first
/// blocks have one parent.
#[derive(Clone, ssz_derive::Encode, ssz_derive::Decode)]
pub(crate) struct Cluster {
    /// The store has the number of the enclosing cluster under this key.
    pub key: FoldKey,
    /// 0 for a single block. Otherwise the members are clusters of the level below.
    pub level: u8,
    /// The blocks in memory whose parent is outside. Their descendants belong to it, up to other clusters.
    pub first_roots: Vec<Root>,
}

/// Returns the `Cluster::key` of the cluster `number`.
pub(crate) fn get_cluster_key(number: u64) -> FoldKey {
    (0, hash_parts(&[b"cluster", &number.to_le_bytes()]))
}

/// Returns the key of the record of the cluster with `key`, which is not a single block.
pub(crate) fn get_record_key(key: FoldKey) -> FoldKey {
    (1, key.1)
}

/// The parent of a cluster's first blocks: the indices of its cluster and of the block. `None` at the tree's root.
pub(crate) type Attachment = Option<(usize, usize)>;

/// Returns groups of the clusters for which `is_member` holds. Parents precede their children in `attachments`.
///
/// Each group has one attachment, and at least `fanout` members unless no other member is adjacent to it.
pub(crate) fn partition_clusters(
    attachments: &[Attachment],
    is_member: impl Fn(usize) -> bool,
    fanout: usize,
) -> Vec<Vec<usize>> {
    let members = Vec::from_iter((0..attachments.len()).filter(|index| is_member(*index)));
    // A component of adjacent members is identified by the attachment of its first ones.
    let mut components = attachments.to_vec();
    let mut ungrouped_counts = BTreeMap::<Attachment, usize>::new();
    for &index in &members {
        if let Some((parent_index, _)) = attachments[index].filter(|it| is_member(it.0)) {
            components[index] = components[parent_index];
        }
        *ungrouped_counts.entry(components[index]).or_default() += 1;
    }
    let (mut groups, mut open_groups) = (Vec::new(), BTreeMap::<Attachment, Vec<usize>>::new());
    for &index in members.iter().rev() {
        let below = open_groups.extract_if(Some((index, 0))..Some((index + 1, 0)), |_, _| true);
        let subtree = Vec::from_iter(below.flat_map(|(_, group)| group).chain([index]));
        let group = open_groups.entry(attachments[index]).or_default();
        group.extend(subtree);
        let ungrouped_count = ungrouped_counts.entry(components[index]).or_default();
        if group.len() >= fanout && *ungrouped_count >= group.len() + fanout {
            *ungrouped_count -= group.len();
            groups.push(std::mem::take(group));
        }
    }
    groups.extend(open_groups.into_values().filter(|group| !group.is_empty()));
    groups
}
