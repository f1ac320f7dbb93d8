//! Takes the old part of a chain without finality out of memory, without changing any head.
//!
//! Before the *horizon*, votes remain only as each validator's latest one, and each *cluster* of adjacent
//! blocks keeps only those at which a descent can turn or end. What several clusters keep is folded again
//! in a cluster of the next level, up to one that has all old blocks. A message that names an old block
//! unfolds the clusters around it, one of each level. See `journal/unfinalized-memory.md`.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use cassowary_types::{Checkpoint, Decode, Encode, PayloadStatus, Root, Slot};
use indexmap::IndexMap;

use crate::block_tree::split_node;
use crate::fold_clusters::{
    Attachment, Cluster, FoldKey, get_cluster_key, get_record_key, partition_clusters,
};
use crate::fold_selection::{Candidate, select_kept_blocks};
use crate::limits::MAX_UNFOLDED_PARENTS;
use crate::{Block, ForkChoice, SpillStore};

/// Each block and whether its payload is stored. Parents precede their children.
type Blocks = IndexMap<Root, (Block, bool)>;

/// What unfolding a cluster restores.
#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct ClusterRecord {
    members: Vec<Cluster>,
    /// The removed blocks, and the kept ones with their previous parent.
    blocks: Vec<BlockRecord>,
}

/// The outermost clusters, with indices into `Blocks`. Parents precede their children.
#[derive(Default)]
struct ClusterTree {
    clusters: Vec<Cluster>,
    attachments: Vec<Attachment>,
    /// By cluster.
    block_indices: Vec<Vec<usize>>,
    /// By block.
    parent_indices: Vec<Option<usize>>,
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

fn decode_fold<T: Decode>(bytes: Vec<u8>) -> T {
    T::from_ssz_bytes(&bytes).expect("the spill store returns the written bytes")
}

#[derive(Default)]
pub(crate) struct Folds {
    /// Zero while nothing is folded.
    pub horizon_slot: Slot,
    /// The clusters that no other encloses. A new block with an old slot is one too, although it is not listed.
    pub clusters: BTreeMap<FoldKey, Cluster>,
    pub block_count: usize,
    /// The number of the next cluster.
    pub cluster_count: u64,
    /// The stored data that the next fold needs, so that it reads no disk unless old blocks have new children.
    cached_folds: HashMap<FoldKey, Vec<u8>>,
    named_roots: BTreeSet<Root>,
    /// The highest checkpoint before the horizon that a live block finalizes.
    pub restart_checkpoint: Checkpoint,
}

impl Folds {
    pub fn record_named_root(&mut self, root: Root) {
        if self.horizon_slot > 0 {
            self.named_roots.insert(root);
        }
    }

    fn read_fold(&self, store: &dyn SpillStore, key: FoldKey) -> Option<Vec<u8>> {
        self.cached_folds.get(&key).cloned().or_else(|| store.get_fold(key))
    }

    fn write_fold(&mut self, store: &dyn SpillStore, key: FoldKey, bytes: Option<Vec<u8>>) {
        self.cached_folds.remove(&key);
        store.set_fold(key, bytes);
    }

    /// Returns `key` and the keys of the clusters around it, the outermost last.
    fn list_enclosing_keys(&self, store: &dyn SpillStore, key: FoldKey) -> Vec<FoldKey> {
        Vec::from_iter(std::iter::successors(Some(key), |key| {
            let is_enclosed = !self.clusters.contains_key(key);
            is_enclosed.then(|| self.read_fold(store, *key))?.map(decode_fold).map(get_cluster_key)
        }))
    }

    /// Takes `self.clusters`, and adds one for each further block before the horizon, except for `deferred_roots`
    /// and their descendants.
    fn take_cluster_tree(
        &mut self,
        blocks: &Blocks,
        deferred_roots: &BTreeSet<Root>,
    ) -> ClusterTree {
        let clusters = self.clusters.values();
        let keys: HashMap<Root, FoldKey> =
            clusters.flat_map(|it| it.first_roots.iter().map(|root| (*root, it.key))).collect();
        let (mut tree, mut indices_by_key) = (ClusterTree::default(), HashMap::new());
        let mut cluster_indices = Vec::<Option<usize>>::new();
        for (index, (block, _)) in blocks.values().enumerate() {
            let parent_index = blocks.get_index_of(&block.parent_root);
            let attachment = parent_index.and_then(|it| Some((cluster_indices[it]?, it)));
            tree.parent_indices.push(parent_index);
            if block.slot >= self.horizon_slot
                || deferred_roots.contains(&block.root)
                || (parent_index.is_some() && attachment.is_none())
            {
                cluster_indices.push(None);
                continue;
            }
            let cluster_index = match (keys.get(&block.root), attachment) {
                (None, Some((parent, _))) if tree.clusters[parent].level > 0 => parent,
                (key, _) => {
                    let key = key.copied().unwrap_or((block.slot, block.root));
                    *indices_by_key.entry(key).or_insert_with(|| {
                        let create = || Cluster { key, level: 0, first_roots: vec![block.root] };
                        tree.clusters.push(self.clusters.remove(&key).unwrap_or_else(create));
                        tree.attachments.push(attachment);
                        tree.block_indices.push(Vec::new());
                        tree.clusters.len() - 1
                    })
                }
            };
            tree.block_indices[cluster_index].push(index);
            cluster_indices.push(Some(cluster_index));
        }
        tree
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
        let last_horizon_slot = self.folds.horizon_slot;
        let step_slots = self.parameters.get_start_slot(self.spill.get_horizon_step_epochs());
        let horizon_slot = (last_slot - last_slot % step_slots).max(last_horizon_slot);
        if horizon_slot <= self.tree.get(0).get_slot() {
            return;
        }
        if last_horizon_slot == 0 {
            self.spill.get_store().remove_folds();
        }
        self.votes.remove_groups_before(horizon_slot);
        self.seats.remove_before(self.parameters.get_epoch(horizon_slot));
        let pinned_roots = self.find_pinned_roots(horizon_slot);
        let mut blocks = self.collect_blocks();
        self.folds.horizon_slot = horizon_slot;
        // A block that passes the horizon joins the clusters of its parent.
        let mut arrivals = Vec::from_iter(blocks.values().filter_map(|(block, _)| {
            let parent = blocks.get(&block.parent_root)?.0;
            (parent.slot < last_horizon_slot
                && (last_horizon_slot..horizon_slot).contains(&block.slot))
            .then_some(((parent.slot, parent.root), block.root))
        }));
        arrivals.sort_unstable();
        let mut deferred_roots = BTreeSet::from_iter(arrivals.iter().map(|it| it.1));
        let families = Vec::from_iter(arrivals.chunk_by(|left, right| left.0 == right.0));
        let mut batches = families.chunks(MAX_UNFOLDED_PARENTS);
        loop {
            let batch = batches.next().unwrap_or_default();
            let restored_blocks = self.unfold_clusters(batch.iter().map(|family| family[0].0));
            self.merge_blocks(&mut blocks, restored_blocks);
            batch.iter().copied().flatten().for_each(|(_, root)| _ = deferred_roots.remove(root));
            while self.fold_lowest_level(&mut blocks, &pinned_roots, &deferred_roots) {}
            if deferred_roots.is_empty() {
                break;
            }
        }
        self.replace_live_blocks(blocks);
        self.cache_next_folds();
    }

    /// Keeps the clusters in memory that the next fold unfolds for the newest old parents of later blocks.
    pub(crate) fn cache_next_folds(&mut self) {
        let horizon_slot = self.folds.horizon_slot;
        if horizon_slot == 0 {
            return;
        }
        let parents =
            self.tree.iter_from_slot(horizon_slot).filter_map(|it| self.tree.get_parent(it));
        let parents =
            parents.map(|index| (self.tree.get(index).get_slot(), self.tree.get_root(index)));
        let parents = BTreeSet::from_iter(parents.filter(|key| key.0 < horizon_slot));
        let (store, folds, mut keys) = (self.spill.get_store(), &self.folds, BTreeSet::new());
        for parent in parents.into_iter().rev().take(MAX_UNFOLDED_PARENTS) {
            for pair in folds.list_enclosing_keys(store, parent).windows(2) {
                keys.extend([pair[0], get_record_key(pair[1])]);
            }
        }
        let entries = keys.into_iter().filter_map(|key| Some((key, folds.read_fold(store, key)?)));
        self.folds.cached_folds = entries.collect();
    }

    /// Brings back the folded blocks that the messages since the last call can depend on, and applies
    /// those messages. `get_slot` knows the slot of every imported block.
    pub fn unfold_named_blocks(&mut self, get_slot: impl Fn(Root) -> Option<Slot>) {
        while !self.folds.named_roots.is_empty() {
            let roots = std::mem::take(&mut self.folds.named_roots);
            let keys = roots.iter().filter_map(|root| Some((get_slot(*root)?, *root)));
            let restored_blocks = self.unfold_clusters(keys);
            if !restored_blocks.is_empty() {
                metrics::counter!("cassowary_fork_choice_unfolds_total").increment(1);
                let mut blocks = self.collect_blocks();
                self.merge_blocks(&mut blocks, restored_blocks);
                self.replace_live_blocks(blocks);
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

    /// Folds the clusters of the lowest level into those of the next. Returns `false` if there is only one.
    fn fold_lowest_level(
        &mut self,
        blocks: &mut Blocks,
        pinned_roots: &BTreeSet<Root>,
        deferred_roots: &BTreeSet<Root>,
    ) -> bool {
        let tree = self.folds.take_cluster_tree(blocks, deferred_roots);
        self.folds.clusters = tree.clusters.iter().map(|it| (it.key, it.clone())).collect();
        let Some(level) =
            tree.clusters.iter().map(|it| it.level).min().filter(|_| tree.clusters.len() > 1)
        else {
            return false;
        };
        let is_member = |index: usize| tree.clusters[index].level == level;
        let groups =
            partition_clusters(&tree.attachments, is_member, self.spill.get_cluster_fanout());
        let mut outside_child_counts = vec![0; blocks.len()];
        tree.parent_indices.iter().flatten().for_each(|index| outside_child_counts[*index] += 1);
        let view_epoch = self.parameters.get_epoch(self.get_view_slot());
        let min_source_epoch = self.get_min_source_epoch(view_epoch);
        let mut are_kept = vec![true; blocks.len()];
        for group in groups {
            let mut indices =
                Vec::from_iter(group.iter().flat_map(|it| &tree.block_indices[*it]).copied());
            indices.sort_unstable();
            let outside_parent = tree.parent_indices[indices[0]];
            let inside_parents = indices.iter().filter_map(|it| tree.parent_indices[*it]);
            for parent_index in inside_parents.filter(|it| Some(*it) != outside_parent) {
                outside_child_counts[parent_index] -= 1;
            }
            indices.splice(..0, outside_parent);
            let create_candidate = |&index: &usize| {
                let (block, has_payload) = blocks[index];
                let parent_index =
                    tree.parent_indices[index].and_then(|it| indices.binary_search(&it).ok());
                let has_other_children =
                    Some(index) == outside_parent || outside_child_counts[index] > 0;
                let is_pinned = has_other_children || pinned_roots.contains(&block.root);
                Candidate { block, has_payload, parent_index, is_pinned, has_other_children }
            };
            let candidates = indices.iter().map(create_candidate).collect();
            let mut selection = select_kept_blocks(candidates, min_source_epoch);
            // Without a block in memory, the cluster would not keep its parent there.
            if outside_parent.is_some() && !selection[1..].contains(&true) {
                selection[1] = true;
            }
            indices.iter().zip(selection).for_each(|(index, is_kept)| are_kept[*index] &= is_kept);
            let (mut record_blocks, mut first_roots) = (Vec::new(), Vec::new());
            for &index in indices.iter().filter(|it| Some(**it) != outside_parent) {
                let parent_index = tree.parent_indices[index];
                let removed_parent =
                    parent_index.filter(|it| !are_kept[*it]).map(|it| blocks[it].0);
                if !are_kept[index] || removed_parent.is_some() {
                    record_blocks.push(blocks[index]);
                } else if parent_index == outside_parent {
                    first_roots.push(blocks[index].0.root);
                }
                if let Some(Block { parent_root, parent_payload, .. }) = removed_parent {
                    blocks[index].0 = Block { parent_root, parent_payload, ..blocks[index].0 };
                }
            }
            let members = group.iter().map(|index| tree.clusters[*index].clone()).collect();
            let record = ClusterRecord { members, blocks: encode_blocks(record_blocks) };
            self.store_cluster(record, level + 1, first_roots);
        }
        self.folds.block_count += are_kept.iter().filter(|is_kept| !**is_kept).count();
        let mut are_kept = are_kept.into_iter();
        blocks.retain(|_, _| are_kept.next() == Some(true));
        true
    }

    /// Replaces the members of `record` with a new cluster.
    fn store_cluster(&mut self, record: ClusterRecord, level: u8, first_roots: Vec<Root>) {
        let (store, number) = (self.spill.get_store(), self.folds.cluster_count);
        let key = get_cluster_key(number);
        self.folds.cluster_count += 1;
        for member in &record.members {
            self.folds.write_fold(store, member.key, Some(number.as_ssz_bytes()));
            self.folds.clusters.remove(&member.key);
        }
        self.folds.write_fold(store, get_record_key(key), Some(record.as_ssz_bytes()));
        self.folds.clusters.insert(key, Cluster { key, level, first_roots });
    }

    /// Replaces the clusters around the blocks of `keys` with their members. Returns the blocks of their
    /// records, those of the outer clusters first.
    fn unfold_clusters(&mut self, keys: impl Iterator<Item = FoldKey>) -> Vec<(Block, bool)> {
        let (store, folds, mut blocks) = (self.spill.get_store(), &mut self.folds, Vec::new());
        let horizon_slot = folds.horizon_slot;
        for key in keys.filter(|key| key.0 < horizon_slot) {
            let path = folds.list_enclosing_keys(store, key);
            for &key in path[1..].iter().rev() {
                // Both are missing only after a failed read, which the store reports.
                let Some(record) = folds
                    .read_fold(store, get_record_key(key))
                    .map(decode_fold::<ClusterRecord>)
                    .filter(|_| folds.clusters.remove(&key).is_some())
                else {
                    break;
                };
                [key, get_record_key(key)]
                    .into_iter()
                    .for_each(|key| folds.write_fold(store, key, None));
                folds.clusters.extend(record.members.into_iter().map(|it| (it.key, it)));
                blocks.extend(decode_blocks(record.blocks));
            }
        }
        blocks
    }

    fn merge_blocks(&mut self, blocks: &mut Blocks, restored_blocks: Vec<(Block, bool)>) {
        let block_count = blocks.len();
        for (block, has_payload) in restored_blocks {
            blocks.entry(block.root).or_insert((block, has_payload)).0 = block;
        }
        self.folds.block_count -= blocks.len() - block_count;
        blocks.sort_by_cached_key(|_, (block, _)| block.slot);
    }

    fn replace_live_blocks(&mut self, blocks: Blocks) {
        let new_indices = self.tree.replace_blocks(blocks.into_values());
        self.votes.prune(&new_indices, &self.tree, self.get_finalized_slot(), 0);
        self.record_metrics();
    }
}
