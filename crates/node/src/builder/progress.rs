//! What a later process needs in order to continue the same input.
//!
//! The input is a sequence of items. Each bid offers the items that follow those of its branch, and is
//! recorded with their range. Only a revealed payload can be included, and a reveal waits until its
//! record is durable, so the records cover every bid that the count of a branch depends on.

use std::collections::BTreeMap;

use cassowary_types::hash::hash_parts;
use cassowary_types::{ExecutionPayloadBid, Gwei, Root, Slot, TreeHash};
use serde::{Deserialize, Serialize};

const NONCE_COUNT: Gwei = 1_000_000;
/// A lower maximum leaves no value for some nonces.
pub const MIN_PUBLISHER_BID_VALUE: Gwei = NONCE_COUNT;
/// An unrecorded bid matters for a few slots, in which few processes can start.
const MAX_STORED_NONCE_COUNT: usize = 8;

/// Makes the bids of one process differ from those of every other process with the same key. Two
/// processes that sign the same bid both count its payload, and only `value` is free to choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct BidNonce(u64);

impl BidNonce {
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

    fn is_in_bid(self, bid: &ExecutionPayloadBid) -> bool {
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
    /// Of the newest processes, the running one last.
    #[serde(default)]
    nonces: Vec<BidNonce>,
    /// By slot and root. No slot is finalized.
    pub(super) bids: BTreeMap<Slot, BTreeMap<Root, BidRecord>>,
}

impl Progress {
    pub fn new(genesis_time: u64, stream_id: u64) -> Self {
        Self { genesis_time, stream_id, ..Self::default() }
    }

    pub(super) fn is_consistent(&self) -> bool {
        let mut records = self.bids.values().flat_map(BTreeMap::values);
        self.finalized_count <= self.offered_count
            && records.all(|record| record.start < record.end && record.end <= self.offered_count)
    }

    pub(super) fn add_nonce(&mut self, random_number: u64) -> BidNonce {
        let nonce = BidNonce(random_number % NONCE_COUNT);
        self.nonces.push(nonce);
        self.nonces.drain(..self.nonces.len().saturating_sub(MAX_STORED_NONCE_COUNT));
        nonce
    }

    /// Returns whether `bid`, which has the builder's signature, is from an earlier process.
    pub(super) fn has_earlier_nonce(&self, bid: &ExecutionPayloadBid) -> bool {
        self.nonces.iter().rev().skip(1).any(|nonce| nonce.is_in_bid(bid))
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
