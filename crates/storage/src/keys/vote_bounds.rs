//! What each key may still vote for. Keys with equal bounds form a group with one bit per key, and a
//! running node has two groups: the keys that have voted in this epoch, and the others.

use cassowary_types::{AttestationData, Epoch};

/// Above this count, two groups are merged, which only forbids more votes. It exceeds the number of
/// combinations of `VoteBounds::state` and `VoteBounds::is_suspect`.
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
#[ssz(enum_behaviour = "tag")]
pub enum KeyState {
    /// The key has left the directory. It keeps its bounds for its return.
    Removed,
    /// Another process has been seen to sign with the key.
    Duplicate,
    /// The key has no record of its earlier signatures, and no fence yet.
    #[default]
    Added,
    /// The key has arrived with a recent signing history, and has no fence yet.
    Imported,
    /// The key signs nothing before `min_target_epoch`, by when another process with it would have shown.
    Observed,
    Active,
    /// The key has been exported with its history, for another directory. Only an import ends that.
    Exported,
}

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
    pub state: KeyState,
    /// Whether something shows that the record can lack votes of the key. Only the chain or the operator then
    /// ends its fence, and the key counts in no quorum.
    pub is_suspect: bool,
    /// The epoch after the highest target of the key's votes.
    pub min_target_epoch: Epoch,
    /// The highest source of the key's votes.
    pub min_source_epoch: Epoch,
    /// The highest source of a vote that the record can lack, or 0 once that fence has ended.
    pub fence_source_epoch: Epoch,
}

impl VoteBounds {
    /// Returns whether the key may sign anything but presence.
    pub fn may_sign(self) -> bool {
        self.state == KeyState::Active && self.fence_source_epoch == 0
    }

    /// Returns whether `data` is certainly neither a double nor a surround vote.
    pub(super) fn allows_vote(self, data: &AttestationData) -> bool {
        self.may_sign()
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

    /// Returns the bounds of a key that enters `state` after it can have signed elsewhere.
    pub(super) fn mark_suspect(self, state: KeyState) -> Self {
        Self { state, is_suspect: true, ..self }
    }
}

#[derive(Clone, Debug, ssz_derive::Encode, ssz_derive::Decode)]
pub(super) struct KeyGroup<Bounds: ssz::Encode + ssz::Decode = VoteBounds> {
    pub bounds: Bounds,
    member_count: u32,
    /// One bit per entry of the key table.
    member_bits: Vec<u8>,
}

impl<Bounds: ssz::Encode + ssz::Decode> KeyGroup<Bounds> {
    pub fn has_member(&self, entry: usize) -> bool {
        self.member_bits.get(entry / 8).is_some_and(|byte| byte >> (entry % 8) & 1 == 1)
    }
}

/// The bounds of every entry of the key table.
#[derive(Clone, Debug, Default, ssz_derive::Encode, ssz_derive::Decode)]
pub struct VoteBoundsTable {
    /// Disjoint, not empty, and in increasing order of `bounds`.
    groups: Vec<KeyGroup>,
}

impl VoteBoundsTable {
    /// Yields the distinct bounds, each with its number of keys.
    pub fn iter_groups(&self) -> impl Iterator<Item = (VoteBounds, usize)> {
        self.groups.iter().map(|group| (group.bounds, group.member_count as usize))
    }

    pub fn get_bounds(&self, entry: usize) -> Option<VoteBounds> {
        self.groups.iter().find(|group| group.has_member(entry)).map(|group| group.bounds)
    }

    pub fn set_bounds(&mut self, entry: usize, bounds: VoteBounds) {
        if let Some(index) = self.groups.iter().position(|group| group.has_member(entry)) {
            let group = &mut self.groups[index];
            if group.bounds == bounds {
                return;
            }
            group.member_bits[entry / 8] &= !(1 << (entry % 8));
            group.member_count = group.member_count.saturating_sub(1);
            if group.member_count == 0 {
                self.groups.remove(index);
            }
        }
        let group = self.find_or_insert_group(bounds, entry / 8 + 1);
        group.member_bits[entry / 8] |= 1 << (entry % 8);
        group.member_count = group.member_count.saturating_add(1);
        if self.groups.len() > MAX_GROUP_COUNT {
            self.merge_oldest_groups();
        }
    }

    /// Applies `update` to the bounds of every key, and returns whether any have changed.
    pub fn update_groups(&mut self, update: impl Fn(VoteBounds) -> VoteBounds) -> bool {
        let is_changed = self.groups.iter().any(|group| update(group.bounds) != group.bounds);
        if is_changed {
            for old in std::mem::take(&mut self.groups) {
                let group = self.find_or_insert_group(update(old.bounds), old.member_bits.len());
                group
                    .member_bits
                    .iter_mut()
                    .zip(old.member_bits)
                    .for_each(|(it, bits)| *it |= bits);
                group.member_count = group.member_count.saturating_add(old.member_count);
            }
        }
        is_changed
    }

    /// The group's `member_bits` have at least `byte_count` bytes.
    fn find_or_insert_group(&mut self, bounds: VoteBounds, byte_count: usize) -> &mut KeyGroup {
        let index =
            self.groups.binary_search_by_key(&bounds, |it| it.bounds).unwrap_or_else(|it| {
                self.groups
                    .insert(it, KeyGroup { bounds, member_count: 0, member_bits: Vec::new() });
                it
            });
        let group = &mut self.groups[index];
        group.member_bits.resize(group.member_bits.len().max(byte_count), 0);
        group
    }

    /// Merges the two groups with the lowest targets in the most numerous class of state and suspicion.
    fn merge_oldest_groups(&mut self) {
        let get_class = |group: &KeyGroup| (group.bounds.state, group.bounds.is_suspect);
        let classes = self.groups.chunk_by(|left, right| get_class(left) == get_class(right));
        let Some([older, newer, ..]) = classes.max_by_key(|groups| groups.len()) else { return };
        let (older, newer) = (older.bounds, newer.bounds);
        let merged = VoteBounds {
            fence_source_epoch: older.fence_source_epoch.max(newer.fence_source_epoch),
            ..newer.raise_to(older.min_source_epoch, older.min_target_epoch)
        };
        self.update_groups(
            |bounds| if bounds == older || bounds == newer { merged } else { bounds },
        );
    }
}
