//! Gossip of the vote window at 8 bytes a vote, for branches with few voters. A [`Group`] costs about 450
//! bytes and a bitmap, and every member of a committee can vote for branches of its own.
//!
//! [`Group`]: crate::vote_group::Group

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cassowary_types::{Root, Slot};
use indexmap::IndexSet;

use crate::Committee;
use crate::digest::SetDigest;
use crate::positions::PositionSet;
use crate::vote_group::GroupKey;

/// A root and `payload_present`.
type Branch = (Root, bool);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    /// In `SparseVotes::branches`.
    branch_index: u32,
    position: u32,
}

/// The votes of one slot and committee.
struct VoteList {
    committee: Arc<dyn Committee>,
    /// The waiting votes and the eligible ones, each in order. A branch is in at most one of them.
    entries: [Vec<Entry>; 2],
    /// The positions that `digest` omits.
    saturated: PositionSet,
    /// The sum of the eligible branches' hashes.
    digest: SetDigest,
}

/// The votes for one branch in a [`VoteList`].
#[derive(Clone, Copy)]
pub(super) struct SparseGroup<'a> {
    pub key: GroupKey,
    pub committee: &'a Arc<dyn Committee>,
    pub is_eligible: bool,
    entries: &'a [Entry],
}

impl SparseGroup<'_> {
    pub fn count_voters(&self) -> usize {
        self.entries.len()
    }

    pub fn iter_positions(&self) -> impl Iterator<Item = usize> {
        iter_positions(self.entries)
    }

    pub fn collect_positions(&self) -> PositionSet {
        PositionSet::from_positions(self.iter_positions())
    }
}

fn iter_positions(entries: &[Entry]) -> impl Iterator<Item = usize> {
    entries.iter().map(|entry| entry.position as usize)
}

fn split_by_branch(entries: &[Entry]) -> impl Iterator<Item = &[Entry]> {
    entries.chunk_by(|left, right| left.branch_index == right.branch_index)
}

fn find_branch_range(entries: &[Entry], branch_index: u32) -> Range<usize> {
    entries.partition_point(|entry| entry.branch_index < branch_index)
        ..entries.partition_point(|entry| entry.branch_index <= branch_index)
}

fn hash_entries(key: &GroupKey, entries: &[Entry], saturated: &PositionSet) -> Root {
    let positions = iter_positions(entries).filter(|position| !saturated.contains(*position));
    key.hash_positions(&PositionSet::from_positions(positions))
}

fn build_key((slot, committee_id): (Slot, Root), (root, payload_present): Branch) -> GroupKey {
    GroupKey { slot, root, payload_present, committee_id }
}

fn get_list_range(slots: Range<Slot>) -> Range<(Slot, Root)> {
    (slots.start, Root::ZERO)..(slots.end, Root::ZERO)
}

#[derive(Default)]
pub(super) struct SparseVotes {
    branches: IndexSet<Branch>,
    /// By slot and committee ID.
    lists: BTreeMap<(Slot, Root), VoteList>,
}

impl SparseVotes {
    pub fn count_votes(&self) -> usize {
        self.lists.values().flat_map(|list| &list.entries).map(Vec::len).sum()
    }

    /// Yields the slot and committee ID of each list in `slots`, in order.
    pub fn iter_list_keys(&self, slots: Range<Slot>) -> impl Iterator<Item = (Slot, Root)> {
        self.lists.range(get_list_range(slots)).map(|(list_key, _)| *list_key)
    }

    pub fn iter_groups(&self, list_key: (Slot, Root)) -> impl Iterator<Item = SparseGroup<'_>> {
        let lists = self.lists.get(&list_key).into_iter();
        lists.flat_map(|list| [(list, false), (list, true)]).flat_map(move |(list, is_eligible)| {
            split_by_branch(&list.entries[usize::from(is_eligible)]).map(move |entries| {
                let key = build_key(list_key, self.branches[entries[0].branch_index as usize]);
                SparseGroup { key, committee: &list.committee, is_eligible, entries }
            })
        })
    }

    pub fn get_group(&self, key: GroupKey) -> Option<SparseGroup<'_>> {
        let list = self.lists.get(&(key.slot, key.committee_id))?;
        let branch_index = self.branches.get_index_of(&(key.root, key.payload_present))? as u32;
        [false, true].into_iter().find_map(|is_eligible| {
            let entries = &list.entries[usize::from(is_eligible)];
            let entries = &entries[find_branch_range(entries, branch_index)];
            let group = SparseGroup { key, committee: &list.committee, is_eligible, entries };
            (!entries.is_empty()).then_some(group)
        })
    }

    /// Yields every root that a vote names, and some that one has named.
    pub fn iter_roots(&self) -> impl Iterator<Item = Root> {
        self.branches.iter().map(|(root, _)| *root)
    }

    pub fn list_waiting_keys(&self, root: Root) -> Vec<GroupKey> {
        let branches = [(root, false), (root, true)].into_iter();
        (branches.filter(|branch| self.branches.contains(branch)))
            .flat_map(|branch| self.lists.keys().map(move |list_key| build_key(*list_key, branch)))
            .filter(|key| self.get_group(*key).is_some_and(|group| !group.is_eligible))
            .collect()
    }

    /// Replaces the votes of `key` with `positions`.
    pub fn set_group(
        &mut self,
        key: &GroupKey,
        committee: &Arc<dyn Committee>,
        positions: &PositionSet,
        is_eligible: bool,
    ) {
        self.remove_group(key);
        let branch_index = self.branches.insert_full((key.root, key.payload_present)).0 as u32;
        let list = self.lists.entry((key.slot, key.committee_id)).or_insert_with(|| VoteList {
            committee: committee.clone(),
            entries: Default::default(),
            saturated: PositionSet::default(),
            digest: SetDigest::default(),
        });
        let added = Vec::from_iter(
            positions.iter().map(|position| Entry { branch_index, position: position as u32 }),
        );
        if is_eligible {
            list.digest.insert(hash_entries(key, &added, &list.saturated));
        }
        let entries = &mut list.entries[usize::from(is_eligible)];
        if entries.len() + added.len() > entries.capacity() {
            // Doubling would leave half of the memory unused.
            entries.reserve_exact(added.len() + entries.len() / 8);
        }
        entries.splice(find_branch_range(entries, branch_index), added);
    }

    pub fn remove_group(&mut self, key: &GroupKey) {
        if let Some(list) = self.lists.get_mut(&(key.slot, key.committee_id))
            && let Some(branch_index) = self.branches.get_index_of(&(key.root, key.payload_present))
        {
            let [waiting, eligible] = &mut list.entries;
            waiting.drain(find_branch_range(waiting, branch_index as u32));
            let removed = eligible.drain(find_branch_range(eligible, branch_index as u32));
            list.digest.remove(hash_entries(key, removed.as_slice(), &list.saturated));
        }
    }

    /// Keeps the votes of `slots` for which `is_kept` holds. It gets their key and their eligibility.
    pub fn retain_groups(
        &mut self,
        slots: Range<Slot>,
        mut is_kept: impl FnMut(&GroupKey, bool) -> bool,
    ) {
        let mut has_removed = false;
        let is_emptied = |list_key: &(Slot, Root), list: &mut VoteList| {
            for (is_eligible, entries) in [false, true].into_iter().zip(&mut list.entries) {
                let mut kept = Vec::new();
                for group in split_by_branch(entries) {
                    let key = build_key(*list_key, self.branches[group[0].branch_index as usize]);
                    if is_kept(&key, is_eligible) {
                        kept.extend_from_slice(group);
                    } else if is_eligible {
                        list.digest.remove(hash_entries(&key, group, &list.saturated));
                    }
                }
                has_removed |= kept.len() < entries.len();
                kept.shrink_to_fit();
                *entries = kept;
            }
            list.entries.iter().all(Vec::is_empty)
        };
        self.lists.extract_if(get_list_range(slots), is_emptied).for_each(drop);
        if has_removed {
            self.remove_unused_branches();
        }
    }

    pub fn remove_slots(&mut self, slots: Range<Slot>) {
        if self.lists.extract_if(get_list_range(slots), |_, _| true).count() > 0 {
            self.remove_unused_branches();
        }
    }

    /// Returns the number of eligible votes of each position, up to the last that has one.
    pub fn count_eligible_votes(&self, list_key: (Slot, Root)) -> Vec<u8> {
        let entries = self.lists.get(&list_key).map_or(&[][..], |list| &list.entries[1]);
        let mut counts = vec![0_u8; iter_positions(entries).max().map_or(0, |last| last + 1)];
        iter_positions(entries).for_each(|index| counts[index] = counts[index].saturating_add(1));
        counts
    }

    /// Returns the sum of the eligible branches' hashes without the votes of `saturated`. Only the
    /// branches of the positions whose saturation has changed are hashed.
    pub fn update_digest(&mut self, list_key: (Slot, Root), saturated: &PositionSet) -> Root {
        let Some(list) = self.lists.get_mut(&list_key) else { return Root::ZERO };
        if list.saturated != *saturated {
            let previous = std::mem::replace(&mut list.saturated, saturated.clone());
            let has_changed =
                |position| previous.contains(position) != saturated.contains(position);
            let groups = split_by_branch(&list.entries[1]);
            for group in groups.filter(|group| iter_positions(group).any(has_changed)) {
                let key = build_key(list_key, self.branches[group[0].branch_index as usize]);
                list.digest.remove(hash_entries(&key, group, &previous));
                list.digest.insert(hash_entries(&key, group, saturated));
            }
        }
        list.digest.to_element()
    }

    /// The remaining branches keep their order, and so do the entries.
    fn remove_unused_branches(&mut self) {
        let mut are_used = vec![false; self.branches.len()];
        let entries = self.lists.values().flat_map(|list| &list.entries).flatten();
        entries.for_each(|entry| are_used[entry.branch_index as usize] = true);
        let branches = std::mem::take(&mut self.branches).into_iter().zip(are_used);
        let new_indices = Vec::from_iter(branches.map(|(branch, is_used)| {
            if is_used { self.branches.insert_full(branch).0 as u32 } else { u32::MAX }
        }));
        let entries = self.lists.values_mut().flat_map(|list| &mut list.entries).flatten();
        entries.for_each(|entry| entry.branch_index = new_indices[entry.branch_index as usize]);
    }
}
