//! A validator with `SATURATING_BRANCH_COUNT` counted votes in one slot and committee is *saturated*. It
//! supports no node, and the caller may drop its further votes in any order. The digest therefore
//! covers that it is saturated, and not its votes.

use std::collections::BTreeMap;

use cassowary_types::hash::hash_parts;
use cassowary_types::{Root, Slot};

use super::{VoteStore, get_key_range};
use crate::digest::SetDigest;
use crate::limits::SATURATING_BRANCH_COUNT;
use crate::positions::PositionSet;

/// Returns the positions that have at least `SATURATING_BRANCH_COUNT` votes: one for each of `sets` that
/// contains it, and its entry of `other_counts`.
fn find_saturated_positions<'a>(
    sets: impl Iterator<Item = &'a PositionSet>,
    other_counts: &[u8],
) -> PositionSet {
    // `levels[i]` has the positions with more than `i` votes.
    let mut levels: [PositionSet; SATURATING_BRANCH_COUNT] = std::array::from_fn(|level| {
        let positions = 0..other_counts.len();
        PositionSet::from_positions(positions.filter(|it| usize::from(other_counts[*it]) > level))
    });
    for set in sets {
        for index in (1..SATURATING_BRANCH_COUNT).rev() {
            let repeated = set.filter_words(|word_index| levels[index - 1].get_word(word_index));
            levels[index].insert_all(&repeated);
        }
        levels[0].insert_all(set);
    }
    let [.., saturated] = levels;
    saturated
}

impl VoteStore {
    /// Returns the votes' part of the view digest.
    pub fn compute_view_digest(&mut self) -> SetDigest {
        let mut digest = self.compute_digest();
        for slot in std::mem::take(&mut self.stale_slots) {
            match self.compute_correction(slot) {
                Root::ZERO => self.corrections.remove(&slot),
                correction => self.corrections.insert(slot, correction),
            };
        }
        self.corrections.values().for_each(|correction| digest.insert(*correction));
        digest
    }

    /// Returns the part of the last `compute_view_digest` that is due to the votes of `slot`.
    pub fn get_slot_digest(&self, slot: Slot) -> Root {
        let mut digest = SetDigest::default();
        let groups = self.groups.range(get_key_range(slot..slot.saturating_add(1)));
        groups.for_each(|(_, group)| digest.insert(group.hash));
        digest.insert(self.corrections.get(&slot).copied().unwrap_or_default());
        digest.to_element()
    }

    /// Returns the summand that adds the sparse votes of `slot`, and replaces the votes of its saturated
    /// validators with their set.
    fn compute_correction(&mut self, slot: Slot) -> Root {
        let groups =
            self.groups.range(get_key_range(slot..slot + 1)).filter(|it| it.1.node.is_some());
        let list_keys = self.sparse.iter_list_keys(slot..slot + 1);
        let mut committees = BTreeMap::from_iter(list_keys.map(|(_, id)| (id, Vec::new())));
        if committees.is_empty() && groups.clone().count() < SATURATING_BRANCH_COUNT {
            return Root::ZERO;
        }
        for (key, group) in groups {
            let positions = group.collect_counted_positions(key, slot);
            committees.entry(key.committee_id).or_default().push((key, group.hash, positions));
        }
        let mut correction = SetDigest::default();
        for (committee_id, groups) in committees {
            let sparse_counts = self.sparse.count_eligible_votes((slot, committee_id));
            let saturated = find_saturated_positions(groups.iter().map(|it| &it.2), &sparse_counts);
            correction.insert(self.sparse.update_digest((slot, committee_id), &saturated));
            for (key, hash, positions) in groups.iter().filter(|it| !it.2.is_disjoint(&saturated)) {
                correction.remove(*hash);
                correction.insert(key.hash_positions(&positions.compute_difference(&saturated)));
            }
            if !saturated.is_empty() {
                let parts = [
                    b"saturated",
                    &slot.to_le_bytes()[..],
                    committee_id.as_slice(),
                    &saturated.encode(),
                ];
                correction.insert(hash_parts(&parts));
            }
        }
        correction.to_element()
    }
}
