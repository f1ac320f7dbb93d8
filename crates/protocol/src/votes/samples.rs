//! The votes of one slot as samples of the stake, for readiness.

use std::collections::BTreeMap;

use cassowary_state::Shuffling;
use cassowary_types::{PositionSet, Root, Slot};

use super::Pools;

#[derive(Debug, Default)]
pub struct SlotSigners {
    /// The positions that voted in each committee of the slot, by the shuffling's identifier.
    pub committees: BTreeMap<Root, (Shuffling, PositionSet)>,
    /// The highest number of PTC seats that voted on one block.
    pub ptc_seat_count: usize,
}

impl SlotSigners {
    pub fn count_signers(&self) -> usize {
        let counts = self.committees.values().map(|(_, positions)| positions.count_members());
        counts.sum::<usize>() + self.ptc_seat_count
    }
}

impl Pools {
    /// Returns who voted in `slot` for the blocks whose roots `is_counted` selects.
    pub(crate) fn collect_signers(
        &self,
        slot: Slot,
        has_committees: bool,
        is_counted: impl Fn(Root) -> bool,
    ) -> SlotSigners {
        let mut committees = BTreeMap::new();
        for (data, group) in self.attestations.iter_groups(slot..=slot) {
            if has_committees && is_counted(data.beacon_block_root) {
                let entry = committees.entry(group.shuffling.get_id());
                let (_, positions) =
                    entry.or_insert_with(|| (group.shuffling.clone(), PositionSet::default()));
                positions.insert_all(group.aggregates.get_signers());
            }
        }
        let mut ptc_seats = BTreeMap::<Root, PositionSet>::new();
        for (data, aggregates) in self.ptc_votes.iter_groups(slot..=slot) {
            if is_counted(data.beacon_block_root) {
                let seats = ptc_seats.entry(data.beacon_block_root).or_default();
                seats.insert_all(aggregates.get_signers());
            }
        }
        let ptc_seat_count = ptc_seats.values().map(PositionSet::count_members).max().unwrap_or(0);
        SlotSigners { committees, ptc_seat_count }
    }
}
