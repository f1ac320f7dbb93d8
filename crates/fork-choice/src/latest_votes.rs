//! Each validator's latest counted vote, and the weight that these votes put on each target.

use std::sync::Arc;

use cassowary_types::{Gwei, Root, Slot, ValidatorIndex};

use crate::Committee;
use crate::balances::Balances;
use crate::block_tree::BlockIndex;
use crate::limits::{MAX_DEFERRED_INCLUSIONS, MAX_DEFERRED_VOTE_GROUPS};
use crate::path_tree::NodeIndex;
use crate::positions::{PositionSet, PositionSlice};
use crate::targets::{NO_TARGET, Target, TargetIndex, Targets};
use crate::voters::{BATCH_SIZE, visit_voters};

/// Words of positions in one tile, over all its groups. The latest votes and balances of 32,768
/// adjacent validators take 192 KiB, which fits the L2 cache.
const TILE_WORD_COUNT: usize = 512;
/// Pruning renumbers the validators' votes once it has forgotten one target per this many validators.
const VALIDATORS_PER_FORGOTTEN_TARGET: usize = 64;
/// Sparse votes drop the unused targets once one per this many validators has been added.
const VALIDATORS_PER_NEW_TARGET: usize = 8;

/// Replaced votes, in the order of replacement.
pub(crate) type UndoLog = Vec<(ValidatorIndex, TargetIndex)>;

/// The votes for `target` by the members of `committee` at `positions`.
pub(crate) struct Aggregate {
    pub target: TargetIndex,
    pub committee: Arc<dyn Committee>,
    pub positions: PositionSet,
}

#[derive(Default)]
pub(crate) struct LatestVotes {
    /// By validator: the merge of its counted votes from before the view slot.
    counted: Vec<TargetIndex>,
    /// By validator: the merge of those that a live block includes, which remain after expiry.
    included: Vec<TargetIndex>,
    /// Not merged into `included` yet. No head depends on them.
    deferred_inclusions: Vec<Aggregate>,
    /// Not merged into `counted` yet: one entry per committee ID and target.
    deferred_votes: Vec<(Root, Aggregate)>,
    balances: Arc<Balances>,
    pub targets: Targets,
    /// The number of targets after the last compaction.
    kept_target_count: usize,
}

/// Each validator's latest vote in a live block.
#[derive(ssz_derive::Encode, ssz_derive::Decode)]
pub(crate) struct IncludedVotes {
    targets: Vec<(Slot, NodeIndex)>,
    votes: Vec<TargetIndex>,
}

impl From<IncludedVotes> for LatestVotes {
    fn from(IncludedVotes { targets, votes }: IncludedVotes) -> Self {
        let mut latest = Self { counted: votes.clone(), included: votes, ..Self::default() };
        targets.into_iter().for_each(|(slot, node)| _ = latest.targets.get_or_insert(slot, node));
        latest
    }
}

impl LatestVotes {
    /// Counts a vote for `target` by the `members` at `positions`, and logs the votes that it
    /// replaces.
    pub fn apply(
        &mut self,
        target: TargetIndex,
        members: &[ValidatorIndex],
        positions: PositionSlice<'_>,
        mut undo_log: Option<&mut UndoLog>,
    ) {
        self.reserve_members(members);
        let mut batch = [(NO_TARGET, 0); BATCH_SIZE];
        visit_voters(members, positions, |indices| {
            // A loop that only loads overlaps its cache misses; one that also stores to an address
            // that it has loaded serializes them.
            let batch = &mut batch[..indices.len()];
            let (counted, entries) = (&self.counted[..], batch.iter_mut().zip(indices));
            match self.balances.get_multiples(counted.len()) {
                Some((unit, multiples)) => entries.for_each(|(entry, &index)| {
                    *entry = (counted[index as usize], Gwei::from(multiples[index as usize]) * unit)
                }),
                None => entries.for_each(|(entry, &index)| {
                    *entry = (counted[index as usize], self.balances.get(index as usize))
                }),
            }
            if let Some(undo_log) = &mut undo_log {
                undo_log.extend(indices.iter().copied().zip(batch.iter().map(|entry| entry.0)));
            }
            self.apply_batch(target, indices, batch);
        });
    }

    /// Leaves `aggregate` to [`Self::apply_deferred_votes`]. `committee_id` is its committee's.
    pub fn defer_votes(&mut self, committee_id: Root, aggregate: Aggregate) {
        let is_same_group = |(id, deferred): &&mut (Root, Aggregate)| {
            deferred.target == aggregate.target && *id == committee_id
        };
        if let Some((_, deferred)) = self.deferred_votes.iter_mut().find(is_same_group) {
            return deferred.positions.insert_all(&aggregate.positions);
        }
        if self.deferred_votes.len() == MAX_DEFERRED_VOTE_GROUPS {
            self.apply_deferred_votes();
        }
        self.deferred_votes.push((committee_id, aggregate));
    }

    /// Counts the deferred votes, one shuffling at a time.
    pub fn apply_deferred_votes(&mut self) {
        let mut groups = std::mem::take(&mut self.deferred_votes);
        groups.sort_unstable_by_key(|(committee_id, _)| *committee_id);
        groups.chunk_by(|left, right| left.0 == right.0).for_each(|run| self.apply_tiles(run));
        groups.clear();
        self.deferred_votes = groups;
    }

    /// Equal positions in the committees of one shuffling are nearby validators. Counting one range
    /// of positions in all `groups` before the next therefore loads each cache line once.
    fn apply_tiles(&mut self, groups: &[(Root, Aggregate)]) {
        let ranges = groups.iter().map(|(_, group)| group.positions.get_word_range());
        let start = ranges.clone().map(|range| range.start).min().unwrap_or(0);
        let end = ranges.map(|range| range.end).max().unwrap_or(0);
        let step = TILE_WORD_COUNT.div_ceil(groups.len());
        for tile_start in (start..end).step_by(step) {
            for (_, Aggregate { target, committee, positions }) in groups {
                let words = positions.slice_words(tile_start..tile_start + step);
                if !words.get_range().is_empty() {
                    committee
                        .visit_members(&mut |members| self.apply(*target, members, words, None));
                }
            }
        }
    }

    /// `batch` has the latest vote and the balance of each of `indices`.
    fn apply_batch(
        &mut self,
        target: TargetIndex,
        indices: &[ValidatorIndex],
        batch: &[(TargetIndex, Gwei)],
    ) {
        let end_slot = self.targets.get(target).end_slot;
        let (counted, entries) = (&mut self.counted[..], &mut self.targets.entries[..]);
        let (mut added_weight, mut tied_indices, mut are_all_listed) = (0, Vec::new(), true);
        for (&index, &(old_target, balance)) in indices.iter().zip(batch) {
            let old = &mut entries[old_target as usize];
            if old.end_slot < end_slot {
                are_all_listed &= old.is_changed;
                old.weight -= balance;
                added_weight += balance;
                counted[index as usize] = target;
            } else if old.end_slot == end_slot && old_target != target {
                tied_indices.push(index);
            }
        }
        if !are_all_listed {
            self.targets.mark_changed(batch.iter().map(|entry| entry.0));
        }
        self.targets.adjust_weight(target, 0, added_weight);
        for index in tied_indices {
            let merged = self.targets.merge(self.counted[index as usize], target);
            self.replace_vote(index, merged);
        }
    }

    /// Returns the slot of the latest counted vote of validator `index`, without the deferred votes.
    pub fn get_vote_slot(&self, index: ValidatorIndex) -> Option<Slot> {
        Slot::from(self.targets.get(*self.counted.get(index as usize)?).end_slot).checked_sub(1)
    }

    /// Records that a live block includes votes which [`Self::apply`] has counted.
    pub fn mark_included(&mut self, aggregate: Aggregate) {
        if self.deferred_inclusions.len() == MAX_DEFERRED_INCLUSIONS {
            self.merge_deferred_inclusions();
        }
        self.deferred_inclusions.push(aggregate);
    }

    pub fn merge_deferred_inclusions(&mut self) {
        for Aggregate { target, committee, positions } in
            std::mem::take(&mut self.deferred_inclusions)
        {
            committee.visit_members(&mut |members| {
                self.reserve_members(members);
                visit_voters(members, positions.as_slice(), |indices| {
                    for &index in indices {
                        let included = &mut self.included[index as usize];
                        *included = self.targets.merge(*included, target);
                    }
                });
            });
        }
    }

    pub fn revert(&mut self, undo_log: UndoLog) {
        undo_log.into_iter().rev().for_each(|(index, target)| self.replace_vote(index, target));
    }

    /// Stops counting the votes before `window_start` that no live block includes, for the
    /// members of `committee` at `positions`.
    pub fn expire_before(
        &mut self,
        window_start: Slot,
        committee: &dyn Committee,
        positions: &PositionSet,
    ) {
        if positions.is_empty() {
            return;
        }
        self.apply_deferred_votes();
        self.merge_deferred_inclusions();
        committee.visit_members(&mut |members| {
            self.reserve_members(members);
            visit_voters(members, positions.as_slice(), |indices| {
                for &index in indices {
                    if self.targets.get(self.counted[index as usize]).is_before(window_start) {
                        self.replace_vote(index, self.included[index as usize]);
                    }
                }
            });
        });
    }

    /// See [`Targets::prune`].
    pub fn prune(&mut self, end_slot: Slot, new_indices: &[Option<BlockIndex>]) {
        self.apply_deferred_votes();
        self.targets.prune(end_slot, new_indices);
        self.deferred_inclusions.retain(|entry| self.targets.get(entry.target).end_slot > 0);
        if self.targets.count_forgotten() > self.counted.len() / VALIDATORS_PER_FORGOTTEN_TARGET {
            self.compact_targets();
        }
    }

    fn compact_targets(&mut self) {
        let new_targets = self.targets.compact();
        self.kept_target_count = self.targets.entries.len();
        let deferred = self.deferred_inclusions.iter_mut().map(|entry| &mut entry.target);
        let targets = self.counted.iter_mut().chain(&mut self.included).chain(deferred);
        targets.for_each(|target| *target = new_targets[*target as usize]);
    }

    /// Drops the targets that are no validator's latest vote, and yields the nodes of the others. The
    /// tree's weights are stale until the next [`Self::prune`].
    pub fn retain_used_targets(&mut self) -> impl Iterator<Item = NodeIndex> {
        self.drop_unused_targets(|_| false);
        self.targets.iter_nodes()
    }

    /// Bounds the targets by a multiple of the validators, in amortized constant time.
    pub fn drop_unused_targets_if_due(&mut self) {
        let allowed_count = self.kept_target_count + self.counted.len() / VALIDATORS_PER_NEW_TARGET;
        if self.targets.entries.len() > allowed_count {
            self.drop_unused_targets(Target::has_flushed_weight);
        }
    }

    /// Drops the targets that are no validator's latest vote, unless `is_kept` holds.
    fn drop_unused_targets(&mut self, is_kept: impl Fn(&Target) -> bool) {
        self.apply_deferred_votes();
        self.merge_deferred_inclusions();
        let mut are_used = Vec::from_iter(self.targets.entries.iter().map(is_kept));
        self.counted.iter().chain(&self.included).for_each(|it| are_used[*it as usize] = true);
        self.targets.forget_unused(&are_used);
        self.compact_targets();
    }

    pub fn export_included_votes(&mut self) -> IncludedVotes {
        self.apply_deferred_votes();
        self.merge_deferred_inclusions();
        self.compact_targets();
        IncludedVotes { targets: self.targets.iter_keys().collect(), votes: self.included.clone() }
    }

    pub fn set_balances(&mut self, balances: Arc<Balances>) {
        if Arc::ptr_eq(&self.balances, &balances) {
            return;
        }
        for index in self.balances.iter_differences(&balances, self.counted.len()) {
            let (old_balance, new_balance) = (self.balances.get(index), balances.get(index));
            self.targets.adjust_weight(self.counted[index], old_balance, new_balance);
        }
        self.balances = balances;
    }

    #[inline]
    fn replace_vote(&mut self, index: ValidatorIndex, target: TargetIndex) {
        let old_target = std::mem::replace(&mut self.counted[index as usize], target);
        let balance = self.balances.get(index as usize);
        self.targets.adjust_weight(old_target, balance, 0);
        self.targets.adjust_weight(target, 0, balance);
    }

    fn reserve_members(&mut self, members: &[ValidatorIndex]) {
        let (old_count, count) =
            (self.counted.len(), members.last().map_or(0, |&last| last as usize + 1));
        if count > old_count {
            for votes in [&mut self.counted, &mut self.included] {
                votes.reserve_exact(count - old_count);
                votes.resize(count, NO_TARGET);
            }
            let added_weight = (old_count..count).map(|index| self.balances.get(index)).sum();
            self.targets.adjust_weight(NO_TARGET, 0, added_weight);
        }
    }
}
