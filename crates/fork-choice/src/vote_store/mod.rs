//! Every held vote, as bitfields per (slot, root, payload_present, committee), and the view slot.

mod saturation;
mod sparse_counting;
mod sparse_votes;
mod spilling;

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use cassowary_types::{Epoch, Root, Slot};

use self::sparse_votes::SparseVotes;
use crate::block_tree::{BlockIndex, BlockTree, NodeKind, get_node, renumber_node};
use crate::digest::SetDigest;
use crate::latest_votes::{LatestVotes, UndoLog};
use crate::limits::MAX_COMMITTEE_SIZE;
use crate::messages::check_slot;
use crate::path_tree::NodeIndex;
use crate::positions::PositionSet;
use crate::spill::{Spill, SpilledVotes};
use crate::vote_group::{Group, GroupKey};
use crate::{Block, Committee, ForkChoiceError, Parameters, Vote};

fn get_key_range(slots: Range<Slot>) -> Range<GroupKey> {
    let get_first_key = |slot| GroupKey { slot, ..GroupKey::default() };
    get_first_key(slots.start)..get_first_key(slots.end)
}

/// Returns the groups of `slots` in an order that resolves each shuffling once: by the first slot
/// that names it, and then by slot.
fn sort_by_committee(
    groups: &BTreeMap<GroupKey, Box<Group>>,
    slots: Range<Slot>,
) -> Vec<(&GroupKey, &Group)> {
    let mut groups =
        Vec::from_iter(groups.range(get_key_range(slots)).map(|(key, group)| (key, &**group)));
    let mut first_slots = BTreeMap::new();
    for (key, _) in &groups {
        first_slots.entry(key.committee_id).or_insert(key.slot);
    }
    groups.sort_by_cached_key(|(key, _)| (first_slots[&key.committee_id], key.committee_id));
    groups
}

/// A [`Vote`] that is within the limits and owns its bits.
pub(crate) struct OwnedVote {
    pub key: GroupKey,
    committee: Arc<dyn Committee>,
    positions: PositionSet,
}

impl OwnedVote {
    pub fn new(vote: &Vote<'_>) -> Result<Self, ForkChoiceError> {
        let &Vote { slot, root, payload_present, first_position, bits, .. } = vote;
        check_slot(slot)?;
        if first_position.saturating_add(bits.len().saturating_mul(8)) > MAX_COMMITTEE_SIZE {
            return Err(ForkChoiceError::PositionTooHigh { first_position });
        }
        Ok(Self {
            key: GroupKey { slot, root, payload_present, committee_id: vote.committee.get_id() },
            committee: vote.committee.clone(),
            positions: PositionSet::from_bytes(first_position, bits),
        })
    }
}

enum Eligibility {
    Eligible(NodeIndex),
    /// The voted block is not live, or its payload is missing.
    Waiting,
    /// The vote is older than its block, or claims a payload in its block's own slot.
    Never,
}

impl Eligibility {
    fn get_node(self) -> Option<NodeIndex> {
        if let Self::Eligible(node) = self { Some(node) } else { None }
    }
}

fn check_eligibility(key: &GroupKey, tree: &BlockTree) -> Eligibility {
    let Some(index) = tree.get_index(key.root) else { return Eligibility::Waiting };
    let live = tree.get(index);
    let is_own_slot = key.slot == live.get_slot();
    let kind = match key.payload_present {
        _ if key.slot < live.get_slot() => return Eligibility::Never,
        true if is_own_slot => return Eligibility::Never,
        true if !live.has_payload => return Eligibility::Waiting,
        true => NodeKind::Full,
        false if is_own_slot => NodeKind::Pending,
        false => NodeKind::Empty,
    };
    Eligibility::Eligible(get_node(index, kind))
}

/// Returns whether a vote can still become eligible: every block that becomes live is after
/// `finalized_slot`, and a vote is not older than its block.
fn can_become_eligible(key: &GroupKey, tree: &BlockTree, finalized_slot: Slot) -> bool {
    key.slot > finalized_slot || tree.get_index(key.root).is_some()
}

pub(crate) struct VoteStore {
    parameters: Parameters,
    /// Boxed, because B-tree nodes that are filled in key order stay half empty.
    groups: BTreeMap<GroupKey, Box<Group>>,
    /// The groups that are not eligible yet, by voted root.
    waiting: BTreeMap<Root, Vec<GroupKey>>,
    sparse: SparseVotes,
    view_slot: Slot,
    /// See [`crate::ForkChoice::has_reopened_expired_votes`].
    pub has_reopened_expired_votes: bool,
    /// With its deferred votes, reflects exactly the counted votes from before the view slot.
    pub latest: LatestVotes,
    digest: SetDigest,
    stale_keys: Vec<GroupKey>,
    /// The results of `compute_correction` that are not zero, for the slots of the vote window.
    corrections: BTreeMap<Slot, Root>,
    /// The slots whose entry in `corrections` may be outdated.
    stale_slots: BTreeSet<Slot>,
    spill: Arc<Spill>,
    /// The eligible groups of epochs before the vote window that are not in `groups`.
    spilled_epochs: BTreeMap<Epoch, SpilledVotes>,
    /// Resident epochs before the vote window, in the order in which they became so.
    spill_queue: VecDeque<Epoch>,
}

impl VoteStore {
    pub fn new(parameters: Parameters, spill: Arc<Spill>) -> Self {
        Self {
            parameters,
            groups: BTreeMap::new(),
            waiting: BTreeMap::new(),
            sparse: SparseVotes::default(),
            view_slot: 0,
            has_reopened_expired_votes: false,
            latest: LatestVotes::default(),
            digest: SetDigest::default(),
            stale_keys: Vec::new(),
            corrections: BTreeMap::new(),
            stale_slots: BTreeSet::new(),
            spill,
            spilled_epochs: BTreeMap::new(),
            spill_queue: VecDeque::new(),
        }
    }

    pub fn get_view_slot(&self) -> Slot {
        self.view_slot
    }

    pub fn get_group_count(&self) -> usize {
        self.groups.len()
    }

    pub fn count_sparse_votes(&self) -> usize {
        self.sparse.count_votes()
    }

    pub fn iter_sparse_roots(&self) -> impl Iterator<Item = Root> {
        self.sparse.iter_roots()
    }

    pub fn is_waiting_for(&self, root: Root) -> bool {
        self.waiting.contains_key(&root)
    }

    pub fn count_awaited_roots(&self) -> usize {
        self.waiting.len()
    }

    /// Hashes the groups that changed since the last call.
    pub fn compute_digest(&mut self) -> SetDigest {
        let window_start = self.get_window_start();
        self.stale_slots.extend(self.stale_keys.iter().map(|key| key.slot));
        self.stale_slots.retain(|slot| *slot >= window_start);
        self.corrections.retain(|slot, _| *slot >= window_start);
        for key in self.stale_keys.drain(..) {
            if let Some(group) = self.groups.get_mut(&key) {
                let hash = group.compute_hash(&key, window_start);
                self.digest.replace(&mut group.hash, hash);
                group.is_hash_stale = false;
            }
        }
        self.digest
    }

    /// Takes account of `block`, which has just become live in `tree`.
    pub fn register_block(&mut self, block: &Block, tree: &BlockTree) {
        self.raise_view_slot(block.slot, tree);
        self.resolve_waiting(block.root, tree);
    }

    /// Adds `vote` from gossip or from the live block `included_in`. Returns whether it is held
    /// and was not before.
    pub fn insert(
        &mut self,
        OwnedVote { key, committee, positions }: OwnedVote,
        included_in: Option<BlockIndex>,
        tree: &BlockTree,
        finalized_slot: Slot,
    ) -> bool {
        if positions.is_empty() {
            return false;
        }
        let node = match check_eligibility(&key, tree) {
            Eligibility::Eligible(node) => Some(node),
            Eligibility::Waiting if can_become_eligible(&key, tree, finalized_slot) => None,
            Eligibility::Waiting | Eligibility::Never => return false,
        };
        if node.is_some() {
            self.raise_view_slot(key.slot, tree);
        }
        let is_expired = key.slot < self.get_window_start();
        if is_expired {
            self.load_epoch(self.parameters.get_epoch(key.slot));
        }
        self.convert_to_group(key, tree);
        let group = self.groups.entry(key).or_insert_with(|| {
            if node.is_none() {
                self.waiting.entry(key.root).or_default().push(key);
            }
            Box::new(Group::new(committee, node))
        });
        // Positions in the window's gossip are counted already.
        let new_positions = match included_in.is_some() && is_expired {
            true => positions.clone(),
            false => positions.compute_difference(&group.get_gossip()),
        };
        let is_counted = key.slot < self.view_slot;
        match included_in {
            Some(index) => {
                if is_counted {
                    group.apply_positions(&key, &new_positions, Some(&positions), &mut self.latest);
                }
                group.insert_inclusion(index, positions);
            }
            None if new_positions.is_empty() => return false,
            None => {
                group.insert_gossip(&new_positions);
                if is_counted && !is_expired {
                    group.defer_gossip(&key, new_positions, &mut self.latest);
                }
            }
        }
        if is_expired {
            group.compress_gossip();
        }
        group.mark_hash_stale(&key, &mut self.stale_keys);
        true
    }

    /// Counts the votes for `root` that its block or payload has made eligible.
    pub fn resolve_waiting(&mut self, root: Root, tree: &BlockTree) {
        self.resolve_sparse_votes(root, tree);
        for key in self.waiting.remove(&root).unwrap_or_default() {
            match check_eligibility(&key, tree) {
                Eligibility::Waiting => self.waiting.entry(root).or_default().push(key),
                Eligibility::Never => drop(self.groups.remove(&key)),
                Eligibility::Eligible(node) => {
                    self.raise_view_slot(key.slot, tree);
                    let window_start = self.get_window_start();
                    if key.slot < window_start {
                        self.load_epoch(self.parameters.get_epoch(key.slot));
                    }
                    let Some(group) = self.groups.get_mut(&key) else { continue };
                    group.node = Some(node);
                    group.mark_hash_stale(&key, &mut self.stale_keys);
                    if key.slot < self.view_slot {
                        group.apply_counted(&key, window_start, &mut self.latest);
                    }
                }
            }
        }
    }

    /// Counts the votes of the view slot itself, for a duty at a later slot, until the returned log
    /// is passed to [`LatestVotes::revert`].
    pub fn apply_view_slot_votes(&mut self, tree: &BlockTree) -> UndoLog {
        let mut undo_log = UndoLog::new();
        for (key, group) in self.groups.range(get_key_range(self.view_slot..self.view_slot + 1)) {
            let Some(node) = group.node else { continue };
            let positions = group.collect_counted_positions(key, self.view_slot);
            let target = self.latest.targets.get_or_insert(key.slot, node);
            group.committee.visit_members(&mut |members| {
                self.latest.apply(target, members, positions.as_slice(), Some(&mut undo_log));
            });
        }
        self.apply_sparse_votes(self.view_slot..self.view_slot + 1, tree, Some(&mut undo_log));
        undo_log
    }

    /// Removes the votes for pruned blocks and the inclusions by them, after `tree` was renumbered
    /// by `new_indices`. A removed vote can uncover an earlier one or end a conflict, so the slots
    /// up to the last removed vote are counted again, and at least those before `recount_end_slot`.
    pub fn prune(
        &mut self,
        new_indices: &[Option<BlockIndex>],
        tree: &BlockTree,
        finalized_slot: Slot,
        mut recount_end_slot: Slot,
    ) {
        let (sparse_end_slot, sparse_slot) = self.prune_sparse_votes(tree, finalized_slot);
        recount_end_slot = recount_end_slot.max(sparse_end_slot);
        let mut view_slot = tree.get_highest_slot().max(sparse_slot);
        self.waiting.clear();
        self.stale_slots.extend(self.corrections.keys());
        let mut prune_groups = |store: &mut Self| {
            let (end_slot, highest_slot) = store.prune_resident(new_indices, tree, finalized_slot);
            recount_end_slot = recount_end_slot.max(end_slot);
            view_slot = view_slot.max(highest_slot);
        };
        prune_groups(self);
        self.edit_spilled_epochs(prune_groups);

        if view_slot < self.view_slot {
            recount_end_slot = Slot::MAX;
            let old_window_start = self.get_window_start();
            self.view_slot = view_slot;
            let window_epoch = self.parameters.get_epoch(self.get_window_start());
            while let Some((&epoch, _)) = self.spilled_epochs.range(window_epoch..).next() {
                self.load_epoch(epoch);
            }
            self.has_reopened_expired_votes |= self.get_window_start() < old_window_start;
            self.refresh_groups(self.get_window_start()..old_window_start);
        }
        self.latest.prune(recount_end_slot, new_indices);
        self.apply_spilled_groups(recount_end_slot.min(self.view_slot));
        self.apply_groups(0..recount_end_slot.min(self.view_slot), tree);
    }

    /// Prunes `groups`. Returns the slot after the last removed vote, and the highest slot of an
    /// eligible vote that remains.
    fn prune_resident(
        &mut self,
        new_indices: &[Option<BlockIndex>],
        tree: &BlockTree,
        finalized_slot: Slot,
    ) -> (Slot, Slot) {
        let (mut recount_end_slot, mut highest_slot) = (0, 0);
        self.groups.retain(|key, group| {
            let has_lost_inclusion = group.renumber_inclusions(new_indices);
            let has_votes = group.has_votes();
            let Some(node) = group.node else {
                let is_kept = has_votes && can_become_eligible(key, tree, finalized_slot);
                if is_kept {
                    self.waiting.entry(key.root).or_default().push(*key);
                }
                return is_kept;
            };
            group.node = renumber_node(node, new_indices).filter(|_| has_votes);
            if group.node.is_none() || has_lost_inclusion {
                recount_end_slot = key.slot + 1;
                group.mark_hash_stale(key, &mut self.stale_keys);
            }
            match group.node {
                Some(_) => highest_slot = key.slot,
                None => self.digest.replace(&mut group.hash, Root::ZERO),
            }
            group.node.is_some()
        });
        self.stale_keys.retain(|key| self.groups.contains_key(key));
        (recount_end_slot, highest_slot)
    }

    /// Returns the first slot whose votes count without being included.
    fn get_window_start(&self) -> Slot {
        self.parameters.get_start_slot(self.parameters.get_epoch(self.view_slot).saturating_sub(1))
    }

    pub fn raise_view_slot(&mut self, slot: Slot, tree: &BlockTree) {
        if slot <= self.view_slot {
            return;
        }
        let old_window_start = self.get_window_start();
        let old_view_slot = std::mem::replace(&mut self.view_slot, slot);
        let window_start = self.get_window_start();
        if window_start > old_window_start {
            for (_, group) in sort_by_committee(&self.groups, old_window_start..window_start) {
                group.expire_gossip(window_start, &mut self.latest);
            }
            self.expire_sparse_votes(old_window_start..window_start, tree);
            self.drop_excess_groups(old_window_start..window_start);
            self.refresh_groups(old_window_start..window_start);
            let keys = self.groups.range(get_key_range(old_window_start..window_start));
            let mut epochs =
                Vec::from_iter(keys.map(|(key, _)| self.parameters.get_epoch(key.slot)));
            epochs.dedup();
            epochs.into_iter().for_each(|epoch| self.load_epoch(epoch));
        }
        self.apply_groups(old_view_slot..slot, tree);
    }

    fn apply_groups(&mut self, slots: Range<Slot>, tree: &BlockTree) {
        let window_start = self.get_window_start();
        for (key, group) in sort_by_committee(&self.groups, slots.clone()) {
            group.apply_counted(key, window_start, &mut self.latest);
        }
        self.apply_sparse_votes(slots, tree, None);
    }

    /// Applies `MAX_EXPIRED_GROUPS_PER_SLOT` to `slots`, whose gossip has expired.
    fn drop_excess_groups(&mut self, slots: Range<Slot>) {
        let groups = self.groups.range(get_key_range(slots));
        let count_voters =
            |group: &Group| group.get_gossip().count_difference(&PositionSet::default());
        let mut ranks: Vec<_> = groups
            .filter(|(_, group)| !group.has_inclusions())
            .map(|(key, group)| (key.slot, Reverse(count_voters(group)), *key))
            .collect();
        ranks.sort_unstable();
        let slot_ranks = ranks.chunk_by(|left, right| left.0 == right.0);
        let kept_count = self.spill.get_expired_group_limit();
        for (_, _, key) in slot_ranks.flat_map(|ranks| ranks.iter().skip(kept_count)) {
            self.drop_group(key);
        }
    }

    /// Drops the votes of `slot` that are not eligible and that no live block includes.
    pub fn drop_waiting_groups(&mut self, slot: Slot) {
        let groups = self.groups.range(get_key_range(slot..slot.saturating_add(1)));
        let groups = groups.filter(|(_, group)| group.node.is_none() && !group.has_inclusions());
        Vec::from_iter(groups.map(|(key, _)| *key)).iter().for_each(|key| self.drop_group(key));
        self.sparse.retain_groups(slot..slot.saturating_add(1), |_, is_eligible| is_eligible);
    }

    /// The group of `key` must not count.
    fn drop_group(&mut self, key: &GroupKey) {
        if let Some(mut group) = self.groups.remove(key) {
            self.digest.replace(&mut group.hash, Root::ZERO);
        }
        if let Entry::Occupied(mut keys) = self.waiting.entry(key.root) {
            keys.get_mut().retain(|other| other != key);
            if keys.get().is_empty() {
                keys.remove();
            }
        }
        metrics::counter!("cassowary_fork_choice_dropped_vote_groups_total").increment(1);
    }

    /// Updates the groups of `slots`, which have left or reentered the vote window.
    fn refresh_groups(&mut self, slots: Range<Slot>) {
        for (key, group) in self.groups.range_mut(get_key_range(slots)) {
            group.compress_gossip();
            group.mark_hash_stale(key, &mut self.stale_keys);
        }
    }
}
