//! What a later process needs in order to continue the same input.
//!
//! The input is a sequence of items. Each bid offers the items that follow those of its branch, and is
//! recorded with their range. Only a revealed payload can be included, and a reveal waits until its
//! record is durable, so the records cover every bid that the count of a branch depends on.

use std::collections::{BTreeMap, BTreeSet};

use cassowary_types::hash::hash_parts;
use cassowary_types::{ExecutionPayloadBid, Gwei, Root, Slot, TreeHash};
use serde::{Deserialize, Serialize};

use super::spool::Fingerprint;

const NONCE_COUNT: Gwei = 1_000_000;
/// A lower maximum leaves no value for some nonces.
pub const MIN_PUBLISHER_BID_VALUE: Gwei = NONCE_COUNT;

/// Makes the bids of one state directory differ from those of every other with the same key. Two
/// publishers that sign the same bid both count its payload, and only `value` is free to choose.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct BidNonce(u64);

impl BidNonce {
    pub fn new(random_number: u64) -> Self {
        Self(random_number)
    }

    /// Shifts the nonce by slot and builder, so that builders with equal maxima share the slots.
    fn compute_remainder(self, slot: Slot, builder_index: u64) -> Gwei {
        let hash = hash_parts(&[b"nonce", &slot.to_le_bytes(), &builder_index.to_le_bytes()]);
        let shift = u32::from_le_bytes([hash[0], hash[1], hash[2], hash[3]]);
        (self.0 % NONCE_COUNT + Gwei::from(shift)) % NONCE_COUNT
    }

    /// Returns the highest value up to `max_value` that has this nonce.
    pub fn select_value(self, slot: Slot, builder_index: u64, max_value: Gwei) -> Option<Gwei> {
        let base = max_value.checked_sub(self.compute_remainder(slot, builder_index))?;
        (max_value >= MIN_PUBLISHER_BID_VALUE).then_some(max_value - base % NONCE_COUNT)
    }

    pub fn is_in_bid(self, bid: &ExecutionPayloadBid) -> bool {
        bid.value % NONCE_COUNT == self.compute_remainder(bid.slot, bid.builder_index)
    }
}

/// What a branch has of this input. Both fields only grow along a branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Position {
    pub item_count: u64,
    /// The sum of the bids that have won, whether or not their payloads are included.
    pub spent: Gwei,
}

impl Position {
    /// Returns the later of two positions on one branch.
    pub fn merge(self, other: Self) -> Self {
        Self {
            item_count: self.item_count.max(other.item_count),
            spent: self.spent.max(other.spent),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredBidRecord")]
pub(super) struct BidRecord {
    pub start: u64,
    pub end: u64,
    /// `Position::spent` of a block with the bid.
    pub spent: Gwei,
    /// The first save that contains this record. It is 0 in a record that was read from a file.
    #[serde(skip)]
    pub save_number: u64,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum StoredBidRecord {
    /// Format version 1.
    Index(u64),
    Range {
        start: u64,
        end: u64,
        spent: Gwei,
    },
}

impl From<StoredBidRecord> for BidRecord {
    fn from(stored: StoredBidRecord) -> Self {
        let (start, end, spent) = match stored {
            StoredBidRecord::Index(index) => (index, index.saturating_add(1), 0),
            StoredBidRecord::Range { start, end, spent } => (start, end, spent),
        };
        Self { start, end, spent, save_number: 0 }
    }
}

impl BidRecord {
    /// Returns the position after a block with this bid.
    pub fn get_position(&self, is_included: bool) -> Position {
        Position { item_count: if is_included { self.end } else { self.start }, spent: self.spent }
    }
}

/// The bids of a release up to 0.6.0 lack the directory's nonce, so any included payload of the key from
/// `first_slot` on that is not among `recorded_bids` can be one that the input has lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct UpgradeCheck {
    pub first_slot: Slot,
    /// Those of all inputs at the upgrade, since settlement removes them from `Progress::bids`.
    pub recorded_bids: BTreeSet<Root>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// A network that is launched again from the same genesis state differs only in this.
    pub genesis_time: u64,
    /// Tells the packed payloads of this input from those of other inputs.
    #[serde(default)]
    pub stream_id: u64,
    pub finalized_count: u64,
    #[serde(default)]
    pub finalized_spent: Gwei,
    /// The number of leading items for which a bid has been recorded.
    pub offered_count: u64,
    /// The hash of those items.
    pub offered_digest: Root,
    /// The directory's nonce, for which `checked_slot` holds.
    #[serde(default)]
    pub(super) nonce: Option<BidNonce>,
    /// Every earlier slot is finalized, and includes no unrecorded payload of the directory. It is 0
    /// until a slot has been checked.
    #[serde(default)]
    pub(super) checked_slot: Slot,
    /// The search that has to pass before an input that a release up to 0.6.0 has begun gets a bid.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) upgrade_check: Option<UpgradeCheck>,
    /// The saves of this file.
    #[serde(default)]
    pub(super) save_count: u64,
    /// The sum of the other files' `save_count` when this one was written.
    #[serde(default)]
    pub(super) other_save_count: u64,
    /// The inputs with the same first item that were completed earlier.
    #[serde(default)]
    pub(super) completed_inputs: Vec<Fingerprint>,
    /// By slot and root. No slot is finalized.
    pub(super) bids: BTreeMap<Slot, BTreeMap<Root, BidRecord>>,
}

impl Progress {
    pub fn new(genesis_time: u64, stream_id: u64) -> Self {
        Self { genesis_time, stream_id, ..Self::default() }
    }

    /// Returns whether no input with this first item has had a bid.
    pub(super) fn is_new(&self) -> bool {
        self.offered_count == 0 && self.completed_inputs.is_empty()
    }

    pub(super) fn get_last_known_slot(&self) -> Slot {
        self.bids.keys().copied().fold(self.checked_slot, Slot::max)
    }

    pub(super) fn is_consistent(&self) -> bool {
        let mut records = self.bids.values().flat_map(BTreeMap::values);
        self.finalized_count <= self.offered_count
            && records.all(|record| record.start < record.end && record.end <= self.offered_count)
    }

    /// Returns the progress of the next input with the same first item.
    pub(super) fn start_next_input(self, stream_id: u64) -> Self {
        let Self {
            genesis_time,
            nonce,
            checked_slot,
            save_count,
            other_save_count,
            completed_inputs,
            ..
        } = self;
        Self {
            nonce,
            checked_slot,
            save_count,
            other_save_count,
            completed_inputs,
            ..Self::new(genesis_time, stream_id)
        }
    }

    pub(super) fn get_finalized_position(&self) -> Position {
        Position { item_count: self.finalized_count, spent: self.finalized_spent }
    }

    pub(super) fn find_record(&self, bid: &ExecutionPayloadBid) -> Option<BidRecord> {
        self.bids.get(&bid.slot)?.get(&bid.tree_hash_root()).copied()
    }

    /// Takes it as proven that the finalized chain has reached `position` before `end_slot`. It also
    /// drops bids for finalized items, whose branches are dead: settling them would need a node that
    /// still has their slots.
    pub(super) fn settle_slots(&mut self, end_slot: Slot, position: Position) {
        let Position { item_count, spent } = position.merge(self.get_finalized_position());
        (self.finalized_count, self.finalized_spent) = (item_count, spent);
        self.checked_slot = self.checked_slot.max(end_slot);
        self.bids.retain(|slot, records| {
            records.retain(|_, record| record.start >= item_count);
            *slot >= end_slot && !records.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_of_different_nonces_differ_and_stay_within_their_maximum() {
        for (slot, max_value) in (0..).zip([NONCE_COUNT, 1_999_999, 1_000_000_000, Gwei::MAX]) {
            for [nonce, other] in [[0, 1], [NONCE_COUNT - 1, 0], [5, 500_005]] {
                let value = BidNonce(nonce).select_value(slot, 3, max_value).unwrap();
                assert!(value <= max_value && max_value - value < NONCE_COUNT);
                let bid =
                    ExecutionPayloadBid { slot, builder_index: 3, value, ..Default::default() };
                assert!(BidNonce(nonce).is_in_bid(&bid) && !BidNonce(other).is_in_bid(&bid));
            }
        }
        assert_eq!(BidNonce(0).select_value(0, 0, NONCE_COUNT - 1), None);
    }

    #[test]
    fn builders_with_equal_maxima_share_the_slots() {
        let select_value = |slot, index| BidNonce(index).select_value(slot, index, 1_000_000_000);
        let win_count = (0..1000).filter(|slot| select_value(*slot, 0) > select_value(*slot, 1));
        assert!((450..550).contains(&win_count.count()));
    }

    #[test]
    fn file_of_format_version_1_keeps_its_bids_unless_their_payload_is_finalized() {
        let [first, second] = [1, 2].map(Root::repeat_byte);
        let fields = serde_json::json!({
            "genesis_time": 9, "finalized_count": 1, "offered_count": 2, "offered_digest": first,
            "bids": {"64": {first.to_string(): 0, second.to_string(): 1}},
        });
        let mut progress: Progress = serde_json::from_value(fields).unwrap();
        assert!(progress.is_consistent());
        progress.settle_slots(0, Position::default());
        let expected = BidRecord { start: 1, end: 2, spent: 0, save_number: 0 };
        assert_eq!(progress.bids, [(64, [(second, expected)].into())].into());
        let text = serde_json::to_string(&progress).unwrap();
        assert_eq!(serde_json::from_str::<Progress>(&text).unwrap(), progress);
    }
}
