//! Gives [`SparseVotes`] the effects of groups, so that the form of a vote changes no result. No key is
//! in both forms, and sparse votes are never before the vote window.
//!
//! [`SparseVotes`]: super::sparse_votes::SparseVotes

use std::cmp::Reverse;
use std::ops::Range;

use cassowary_types::{Root, Slot};

use super::{
    Eligibility, OwnedVote, VoteStore, can_become_eligible, check_eligibility, get_key_range,
};
use crate::block_tree::BlockTree;
use crate::latest_votes::{Aggregate, UndoLog};
use crate::limits::{MAX_SPARSE_VOTER_COUNT, SATURATING_BRANCH_COUNT};
use crate::positions::PositionSet;
use crate::vote_group::{Group, GroupKey};

impl VoteStore {
    /// Like [`Self::insert`] for gossip, but creates a group only for many voters.
    pub fn insert_sparse(
        &mut self,
        vote: OwnedVote,
        tree: &BlockTree,
        finalized_slot: Slot,
    ) -> bool {
        let key = vote.key;
        let group = self.sparse.get_group(key);
        let mut positions = group.map(|it| it.collect_positions()).unwrap_or_default();
        let new_positions = vote.positions.compute_difference(&positions);
        positions.insert_all(&new_positions);
        if positions.count_members() > MAX_SPARSE_VOTER_COUNT
            || key.slot < self.get_window_start()
            || self.groups.contains_key(&key)
        {
            return self.insert(vote, None, tree, finalized_slot);
        }
        let node = match check_eligibility(&key, tree) {
            _ if new_positions.is_empty() => return false,
            // An unfolded block is live before its votes are resolved.
            _ if group.is_some_and(|group| !group.is_eligible) => None,
            Eligibility::Eligible(node) => Some(node),
            Eligibility::Waiting if can_become_eligible(&key, tree, finalized_slot) => None,
            Eligibility::Waiting | Eligibility::Never => return false,
        };
        if let Some(node) = node {
            self.raise_view_slot(key.slot, tree);
            self.stale_slots.insert(key.slot);
            self.latest.drop_unused_targets_if_due();
            if key.slot < self.view_slot {
                let target = self.latest.targets.get_or_insert(key.slot, node);
                let committee = vote.committee.clone();
                let aggregate = Aggregate { target, committee, positions: new_positions };
                self.latest.defer_votes(key.committee_id, aggregate);
            }
        }
        self.sparse.set_group(&key, &vote.committee, &positions, node.is_some());
        true
    }

    /// See [`crate::ForkChoice::find_unsaturated_positions`].
    pub fn find_unsaturated_positions(
        &self,
        OwnedVote { key, positions, .. }: OwnedVote,
        is_counted: impl Fn(Root, bool) -> bool,
    ) -> PositionSet {
        let held = match self.groups.get(&key) {
            Some(group) => group.get_gossip().into_owned(),
            None => self.sparse.get_group(key).map(|it| it.collect_positions()).unwrap_or_default(),
        };
        let positions = positions.compute_difference(&held);
        let Some((first_position, last_position)) = positions.get_bounds() else {
            return positions;
        };
        let mut counts = vec![0_usize; last_position + 1 - first_position];
        let mut count_votes = |other: &GroupKey, voters: &mut dyn Iterator<Item = usize>| {
            let mut voters = voters.filter(|position| positions.contains(*position)).peekable();
            if voters.peek().is_some() && is_counted(other.root, other.payload_present) {
                voters.for_each(|position| counts[position - first_position] += 1);
            }
        };
        let groups = self.groups.range(get_key_range(key.slot..key.slot + 1));
        for (other, group) in groups.filter(|it| it.0.committee_id == key.committee_id) {
            let gossip = group.get_gossip();
            count_votes(other, &mut positions.filter_words(|index| gossip.get_word(index)).iter());
        }
        for group in self.sparse.iter_groups((key.slot, key.committee_id)) {
            count_votes(&group.key, &mut group.iter_positions());
        }
        let is_unsaturated = |it: &usize| counts[it - first_position] < SATURATING_BRANCH_COUNT;
        PositionSet::from_positions(positions.iter().filter(is_unsaturated))
    }

    /// Moves the sparse votes of `key`, if it has any, to a new group.
    pub(super) fn convert_to_group(&mut self, key: GroupKey, tree: &BlockTree) {
        let Some(sparse_group) = self.sparse.get_group(key) else { return };
        let node = check_eligibility(&key, tree).get_node().filter(|_| sparse_group.is_eligible);
        let mut group = Box::new(Group::new(sparse_group.committee.clone(), node));
        group.insert_gossip(&sparse_group.collect_positions());
        group.mark_hash_stale(&key, &mut self.stale_keys);
        if node.is_none() {
            self.waiting.entry(key.root).or_default().push(key);
        }
        self.groups.insert(key, group);
        self.sparse.remove_group(&key);
    }

    /// Counts the sparse votes for `root` that its block or payload has made eligible.
    pub(super) fn resolve_sparse_votes(&mut self, root: Root, tree: &BlockTree) {
        for key in self.sparse.list_waiting_keys(root) {
            if !matches!(check_eligibility(&key, tree), Eligibility::Waiting)
                && let Some(group) = self.sparse.get_group(key)
            {
                let (committee, positions) = (group.committee.clone(), group.collect_positions());
                self.sparse.remove_group(&key);
                // The finalized slot matters only to a vote that waits.
                self.insert_sparse(OwnedVote { key, committee, positions }, tree, 0);
            }
        }
    }

    /// Counts the eligible sparse votes of `slots`, one shuffling at a time.
    pub(super) fn apply_sparse_votes(
        &mut self,
        slots: Range<Slot>,
        tree: &BlockTree,
        mut undo_log: Option<&mut UndoLog>,
    ) {
        let mut list_keys = Vec::from_iter(self.sparse.iter_list_keys(slots));
        list_keys.sort_by_key(|(_, committee_id)| *committee_id);
        for list_key in list_keys {
            let groups = || self.sparse.iter_groups(list_key).filter(|group| group.is_eligible);
            let Some(first_group) = groups().next() else { continue };
            first_group.committee.visit_members(&mut |members| {
                for group in groups() {
                    let Some(node) = check_eligibility(&group.key, tree).get_node() else {
                        continue;
                    };
                    let target = self.latest.targets.get_or_insert(group.key.slot, node);
                    let positions = group.collect_positions();
                    self.latest.apply(
                        target,
                        members,
                        positions.as_slice(),
                        undo_log.as_deref_mut(),
                    );
                }
            });
        }
    }

    /// Stops counting the sparse votes of `slots`, which have left the vote window. Only those that
    /// `drop_excess_groups` could keep become groups.
    pub(super) fn expire_sparse_votes(&mut self, slots: Range<Slot>, tree: &BlockTree) {
        for list_key in Vec::from_iter(self.sparse.iter_list_keys(slots.clone())) {
            let mut groups = Vec::from_iter(self.sparse.iter_groups(list_key));
            let counts = self.sparse.count_eligible_votes(list_key);
            let voters =
                PositionSet::from_positions((0..counts.len()).filter(|it| counts[*it] > 0));
            if let Some(group) = groups.first() {
                self.latest.expire_before(slots.end, &**group.committee, &voters);
            }
            let kept_count = self.spill.get_expired_group_limit();
            if groups.len() > kept_count {
                groups.select_nth_unstable_by_key(kept_count, |it| {
                    (Reverse(it.count_voters()), it.key)
                });
                groups.truncate(kept_count);
            }
            for key in Vec::from_iter(groups.iter().map(|group| group.key)) {
                self.convert_to_group(key, tree);
            }
        }
        self.sparse.remove_slots(slots);
    }

    /// Like `prune_resident`, for the sparse votes.
    pub(super) fn prune_sparse_votes(
        &mut self,
        tree: &BlockTree,
        finalized_slot: Slot,
    ) -> (Slot, Slot) {
        let (mut recount_end_slot, mut highest_slot) = (0, 0);
        self.sparse.retain_groups(0..Slot::MAX, |key, is_eligible| {
            if !is_eligible {
                return can_become_eligible(key, tree, finalized_slot);
            }
            let is_live = tree.get_index(key.root).is_some();
            if is_live {
                highest_slot = key.slot;
            } else {
                recount_end_slot = key.slot + 1;
                self.stale_slots.insert(key.slot);
            }
            is_live
        });
        (recount_end_slot, highest_slot)
    }
}
