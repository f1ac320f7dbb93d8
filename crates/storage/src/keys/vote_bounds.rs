//! What each key may still vote for. Keys with equal bounds form a group with one bit per key, and a
//! running node has two groups: the keys that have voted in this epoch, and the others.

use cassowary_types::{AttestationData, Epoch, ValidatorIndex};

/// Above this count, the two oldest groups are merged, which only forbids more votes.
const MAX_GROUP_COUNT: usize = 16;

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    ssz_derive::Encode,
    ssz_derive::Decode,
)]
pub struct VoteBounds {
    /// False if the key may have signed votes that the bounds do not cover: it had no record, or was
    /// absent from the directory.
    pub is_complete: bool,
    /// The epoch after the highest target of the key's votes.
    pub min_target_epoch: Epoch,
    /// The highest source of the key's votes.
    pub min_source_epoch: Epoch,
}

impl VoteBounds {
    /// Returns whether `data` is certainly neither a double nor a surround vote.
    pub(super) fn allows_vote(self, data: &AttestationData) -> bool {
        self.is_complete
            && data.target.epoch >= self.min_target_epoch
            && data.source.epoch >= self.min_source_epoch
    }

    /// Returns the bounds that also cover a vote for `data`.
    pub(super) fn include_vote(self, data: &AttestationData) -> Self {
        self.raise_to(data.source.epoch, data.target.epoch.saturating_add(1))
    }

    pub(super) fn raise_to(self, min_source_epoch: Epoch, min_target_epoch: Epoch) -> Self {
        Self {
            min_source_epoch: self.min_source_epoch.max(min_source_epoch),
            min_target_epoch: self.min_target_epoch.max(min_target_epoch),
            ..self
        }
    }
}

#[derive(Clone, Debug, ssz_derive::Encode, ssz_derive::Decode)]
struct KeyGroup {
    bounds: VoteBounds,
    member_count: u32,
    /// One bit per key of the table.
    member_bits: Vec<u8>,
}

impl KeyGroup {
    fn has_member(&self, offset: usize) -> bool {
        self.member_bits.get(offset / 8).is_some_and(|byte| byte >> (offset % 8) & 1 == 1)
    }
}

/// Consecutive validator indices, and the offset of the first one's bit.
#[derive(Clone, Copy, Debug, ssz_derive::Encode, ssz_derive::Decode)]
struct IndexRange {
    first_index: ValidatorIndex,
    last_index: ValidatorIndex,
    first_offset: u32,
}

/// The bounds of every key that the directory has ever held.
#[derive(Clone, Debug, Default, ssz_derive::Encode, ssz_derive::Decode)]
pub struct VoteBoundsTable {
    /// In increasing order.
    ranges: Vec<IndexRange>,
    /// Disjoint, not empty, and in increasing order of `bounds`.
    groups: Vec<KeyGroup>,
}

impl VoteBoundsTable {
    /// `entries` must be in increasing order of index.
    pub fn from_entries(entries: impl IntoIterator<Item = (ValidatorIndex, VoteBounds)>) -> Self {
        let mut table = Self::default();
        for (offset, (index, bounds)) in (0..).zip(entries) {
            match table.ranges.last_mut() {
                Some(range) if range.last_index + 1 == index => range.last_index = index,
                _ => table.ranges.push(IndexRange {
                    first_index: index,
                    last_index: index,
                    first_offset: offset,
                }),
            }
            table.insert_member(offset as usize, bounds);
        }
        table
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = (ValidatorIndex, VoteBounds)> {
        let indices = self.ranges.iter().flat_map(|range| range.first_index..=range.last_index);
        indices.filter_map(|index| Some((index, self.get_bounds(index)?)))
    }

    /// Yields the distinct bounds, each with its number of keys.
    pub fn iter_groups(&self) -> impl Iterator<Item = (VoteBounds, usize)> {
        self.groups.iter().map(|group| (group.bounds, group.member_count as usize))
    }

    pub fn get_bounds(&self, index: ValidatorIndex) -> Option<VoteBounds> {
        self.find_member(index).map(|(group_index, _)| self.groups[group_index].bounds)
    }

    /// Does nothing if the table lacks `index`.
    pub fn update_bounds(
        &mut self,
        index: ValidatorIndex,
        update: impl Fn(VoteBounds) -> VoteBounds,
    ) {
        let Some((group_index, offset)) = self.find_member(index) else { return };
        let group = &mut self.groups[group_index];
        let bounds = update(group.bounds);
        if bounds == group.bounds {
            return;
        }
        group.member_bits[offset / 8] &= !(1 << (offset % 8));
        group.member_count -= 1;
        if group.member_count == 0 {
            self.groups.remove(group_index);
        }
        self.insert_member(offset, bounds);
    }

    /// Returns the index of the key's group and the offset of its bit.
    fn find_member(&self, index: ValidatorIndex) -> Option<(usize, usize)> {
        let range = self.ranges.get(self.ranges.partition_point(|it| it.last_index < index))?;
        let offset = (range.first_offset + index.checked_sub(range.first_index)?) as usize;
        Some((self.groups.iter().position(|group| group.has_member(offset))?, offset))
    }

    fn insert_member(&mut self, offset: usize, bounds: VoteBounds) {
        let group_index =
            self.groups.binary_search_by_key(&bounds, |group| group.bounds).unwrap_or_else(|it| {
                self.groups
                    .insert(it, KeyGroup { bounds, member_count: 0, member_bits: Vec::new() });
                it
            });
        let group = &mut self.groups[group_index];
        group.member_bits.resize(group.member_bits.len().max(offset / 8 + 1), 0);
        group.member_bits[offset / 8] |= 1 << (offset % 8);
        group.member_count += 1;
        if self.groups.len() > MAX_GROUP_COUNT {
            self.merge_oldest_groups();
        }
    }

    /// Merges within the complete or the incomplete groups, whichever are more.
    fn merge_oldest_groups(&mut self) {
        let incomplete_count = self.groups.partition_point(|group| !group.bounds.is_complete);
        let first = if incomplete_count > MAX_GROUP_COUNT / 2 { 0 } else { incomplete_count };
        let (older, newer) = (self.groups.remove(first), self.groups.remove(first));
        let bounds = newer.bounds.raise_to(older.bounds.min_source_epoch, 0);
        for group in [older, newer] {
            let offsets = (0..8 * group.member_bits.len()).filter(|it| group.has_member(*it));
            offsets.for_each(|offset| self.insert_member(offset, bounds));
        }
    }
}
