//! A validator with `SATURATING_BRANCH_COUNT` counted votes in one slot and committee is *saturated*. It
//! supports no node, and the caller may drop its further votes in any order. The digest therefore
//! covers that it is saturated, and not its votes.

use cassowary_types::hash::hash_parts;
use cassowary_types::{Root, Slot};

use super::{VoteStore, get_key_range};
use crate::digest::SetDigest;
use crate::limits::SATURATING_BRANCH_COUNT;
use crate::positions::PositionSet;

/// Returns the positions that are in at least `SATURATING_BRANCH_COUNT` of `sets`.
fn find_saturated_positions<'a>(sets: impl Iterator<Item = &'a PositionSet>) -> PositionSet {
    // `levels[i]` has the positions that are in more than `i` sets.
    let mut levels: [PositionSet; SATURATING_BRANCH_COUNT] = Default::default();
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

    /// Returns the summand that replaces the votes of the saturated validators of `slot` with their set.
    fn compute_correction(&self, slot: Slot) -> Root {
        let groups =
            self.groups.range(get_key_range(slot..slot + 1)).filter(|it| it.1.node.is_some());
        if groups.clone().count() < SATURATING_BRANCH_COUNT {
            return Root::ZERO;
        }
        let mut groups = Vec::from_iter(
            groups
                .map(|(key, group)| (key, group.hash, group.collect_counted_positions(key, slot))),
        );
        groups.sort_by_key(|(key, ..)| key.committee_id);
        let mut correction = SetDigest::default();
        for groups in groups.chunk_by(|left, right| left.0.committee_id == right.0.committee_id) {
            let saturated = find_saturated_positions(groups.iter().map(|it| &it.2));
            for (key, hash, positions) in groups.iter().filter(|it| !it.2.is_disjoint(&saturated)) {
                correction.remove(*hash);
                correction.insert(key.hash_positions(&positions.compute_difference(&saturated)));
            }
            if !saturated.is_empty() {
                let committee_id = groups[0].0.committee_id.as_slice();
                let parts =
                    [b"saturated", &slot.to_le_bytes()[..], committee_id, &saturated.encode()];
                correction.insert(hash_parts(&parts));
            }
        }
        correction.to_element()
    }
}
