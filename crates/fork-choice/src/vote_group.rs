//! The held votes of one committee for one node.

use std::borrow::Cow;
use std::sync::Arc;

use cassowary_types::hash::hash_parts;
use cassowary_types::{Root, Slot};

use crate::Committee;
use crate::block_tree::BlockIndex;
use crate::latest_votes::{Aggregate, LatestVotes};
use crate::path_tree::NodeIndex;
use crate::positions::{PackedPositions, PositionSet};
use crate::spill::{CommitteeTable, EncodedPositions, decode_positions};

#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, ssz_derive::Encode, ssz_derive::Decode,
)]
pub(crate) struct GroupKey {
    pub slot: Slot,
    pub root: Root,
    pub payload_present: bool,
    pub committee_id: Root,
}

impl GroupKey {
    /// Returns the digest's element for the counted votes at `positions`.
    pub fn hash_positions(&self, positions: &PositionSet) -> Root {
        if positions.is_empty() {
            return Root::ZERO;
        }
        hash_parts(&[
            &self.slot.to_le_bytes(),
            self.root.as_slice(),
            &[u8::from(self.payload_present)],
            self.committee_id.as_slice(),
            &positions.encode(),
        ])
    }
}

/// The votes that arrived outside a block. They count only within the vote window.
enum Gossip {
    Plain(PositionSet),
    Packed(PackedPositions),
    /// The symmetric difference from the first inclusion, which is usually a few late votes.
    Delta(PackedPositions),
}

pub(crate) struct Group {
    pub committee: Arc<dyn Committee>,
    /// The voted node, once the votes are eligible.
    pub node: Option<NodeIndex>,
    gossip: Gossip,
    /// The votes that live blocks include.
    inclusions: Vec<(BlockIndex, PackedPositions)>,
    /// The group's element of the digest; zero if it has none.
    pub hash: Root,
    pub is_hash_stale: bool,
}

/// An eligible [`Group`] whose hash is current, as it is spilled.
#[derive(ssz_derive::Encode, ssz_derive::Decode)]
pub(crate) struct GroupRecord {
    key: GroupKey,
    committee_index: u32,
    node: NodeIndex,
    hash: Root,
    gossip: EncodedPositions,
    inclusions: Vec<(BlockIndex, EncodedPositions)>,
}

impl GroupRecord {
    pub fn into_group(self, committees: &CommitteeTable) -> (GroupKey, Box<Group>) {
        let committee = committees.get(self.committee_index, self.key.slot);
        let mut group = Group { hash: self.hash, ..Group::new(committee, Some(self.node)) };
        group.gossip = Gossip::Plain(decode_positions(&self.gossip));
        for (index, positions) in self.inclusions {
            group.inclusions.push((index, PackedPositions::Bitmap(decode_positions(&positions))));
        }
        (self.key, Box::new(group))
    }
}

impl Group {
    pub fn new(committee: Arc<dyn Committee>, node: Option<NodeIndex>) -> Self {
        let gossip = Gossip::Plain(PositionSet::default());
        Self {
            committee,
            node,
            gossip,
            inclusions: Vec::new(),
            hash: Root::ZERO,
            is_hash_stale: false,
        }
    }

    /// Returns `None` unless the group is eligible.
    pub fn to_record(
        &self,
        key: &GroupKey,
        committees: &mut CommitteeTable,
    ) -> Option<GroupRecord> {
        let inclusions = self.inclusions.iter();
        Some(GroupRecord {
            key: *key,
            node: self.node?,
            committee_index: committees.insert(key.committee_id, key.slot, &self.committee),
            hash: self.hash,
            gossip: self.get_gossip().encode(),
            inclusions: inclusions.map(|(index, set)| (*index, set.unpack().encode())).collect(),
        })
    }

    pub fn has_gossip(&self) -> bool {
        !matches!(&self.gossip, Gossip::Plain(positions) if positions.is_empty())
    }

    pub fn has_votes(&self) -> bool {
        self.has_gossip() || !self.inclusions.is_empty()
    }

    pub fn has_inclusions(&self) -> bool {
        !self.inclusions.is_empty()
    }

    pub fn iter_including_blocks(&self) -> impl Iterator<Item = BlockIndex> {
        self.inclusions.iter().map(|(index, _)| *index)
    }

    pub fn get_gossip(&self) -> Cow<'_, PositionSet> {
        match &self.gossip {
            Gossip::Plain(positions) => Cow::Borrowed(positions),
            Gossip::Packed(positions) => positions.unpack(),
            Gossip::Delta(delta) => Cow::Owned(self.toggle_first_inclusion(&delta.unpack())),
        }
    }

    pub fn insert_gossip(&mut self, positions: &PositionSet) {
        self.decompress_gossip();
        if let Gossip::Plain(gossip) = &mut self.gossip {
            gossip.insert_all(positions);
        }
    }

    /// Stores the gossip in its smallest form, for a group that has left the vote window.
    pub fn compress_gossip(&mut self) {
        if !self.has_gossip() {
            return;
        }
        let gossip = self.get_gossip().into_owned();
        let delta = PackedPositions::pack(self.toggle_first_inclusion(&gossip));
        let packed = PackedPositions::pack(gossip);
        let is_delta_smaller = delta.get_byte_count() < packed.get_byte_count();
        self.gossip = if is_delta_smaller { Gossip::Delta(delta) } else { Gossip::Packed(packed) };
    }

    pub fn insert_inclusion(&mut self, index: BlockIndex, positions: PositionSet) {
        self.inclusions.reserve_exact(1);
        self.inclusions.push((index, PackedPositions::pack(positions)));
    }

    /// Renumbers the including blocks. Returns whether one of them was pruned.
    pub fn renumber_inclusions(&mut self, new_indices: &[Option<BlockIndex>]) -> bool {
        let has_pruned =
            self.inclusions.iter().any(|entry| new_indices[entry.0 as usize].is_none());
        if has_pruned {
            self.decompress_gossip();
        }
        self.inclusions.retain_mut(|(index, _)| {
            new_indices[*index as usize].map(|new_index| *index = new_index).is_some()
        });
        has_pruned
    }

    pub fn collect_counted_positions(&self, key: &GroupKey, window_start: Slot) -> PositionSet {
        let mut positions = self.collect_included_positions();
        if key.slot >= window_start {
            positions.insert_all(&self.get_gossip());
        }
        positions
    }

    /// If the group is eligible, counts the votes at `counted` and marks those at `included`.
    pub fn apply_positions(
        &self,
        key: &GroupKey,
        counted: &PositionSet,
        included: Option<&PositionSet>,
        latest: &mut LatestVotes,
    ) {
        let Some(node) = self.node else { return };
        let target = latest.targets.get_or_insert(key.slot, node);
        if !counted.is_empty() {
            self.committee.visit_members(&mut |members| {
                latest.apply(target, members, counted.as_slice(), None)
            });
        }
        if let Some(included) = included.filter(|positions| !positions.is_empty()) {
            let (committee, positions) = (self.committee.clone(), included.clone());
            latest.mark_included(Aggregate { target, committee, positions });
        }
    }

    /// If the group is eligible, counts the gossip at `positions` before the next head.
    pub fn defer_gossip(&self, key: &GroupKey, positions: PositionSet, latest: &mut LatestVotes) {
        if let Some(node) = self.node {
            let target = latest.targets.get_or_insert(key.slot, node);
            let committee = self.committee.clone();
            latest.defer_votes(key.committee_id, Aggregate { target, committee, positions });
        }
    }

    /// Stops counting the votes that arrived only by gossip. The group is before `window_start`.
    pub fn expire_gossip(&self, window_start: Slot, latest: &mut LatestVotes) {
        if self.node.is_some() {
            let positions =
                self.get_gossip().compute_difference(&self.collect_included_positions());
            latest.expire_before(window_start, &*self.committee, &positions);
        }
    }

    pub fn apply_counted(&self, key: &GroupKey, window_start: Slot, latest: &mut LatestVotes) {
        let counted = self.collect_counted_positions(key, window_start);
        self.apply_positions(key, &counted, Some(&self.collect_included_positions()), latest);
    }

    pub fn mark_hash_stale(&mut self, key: &GroupKey, stale_keys: &mut Vec<GroupKey>) {
        if self.node.is_some() && !std::mem::replace(&mut self.is_hash_stale, true) {
            stale_keys.push(*key);
        }
    }

    /// Before the vote window only included votes count, and the roots of their blocks commit to them.
    pub fn compute_hash(&self, key: &GroupKey, window_start: Slot) -> Root {
        if key.slot < window_start {
            return Root::ZERO;
        }
        key.hash_positions(&self.collect_counted_positions(key, window_start))
    }

    fn collect_included_positions(&self) -> PositionSet {
        let mut positions = PositionSet::default();
        self.inclusions.iter().for_each(|(_, packed)| positions.insert_all(&packed.unpack()));
        positions
    }

    fn decompress_gossip(&mut self) {
        if !matches!(self.gossip, Gossip::Plain(_)) {
            self.gossip = Gossip::Plain(self.get_gossip().into_owned());
        }
    }

    /// Returns the symmetric difference of `positions` and the first inclusion, if there is one.
    fn toggle_first_inclusion(&self, positions: &PositionSet) -> PositionSet {
        let first = self.inclusions.first().map(|entry| entry.1.unpack()).unwrap_or_default();
        let mut difference = positions.compute_difference(&first);
        difference.insert_all(&first.compute_difference(positions));
        difference
    }
}
