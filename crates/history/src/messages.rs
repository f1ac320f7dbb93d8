//! The requests of `Service::History`, and the responses that are not history itself.

use bytes::Bytes;
use cassowary_types::{Checkpoint, Slot};
use ssz_derive::{Decode, Encode};

use crate::backfill::{Inventory, Item, ItemKind, ItemSet};
use crate::{ChunkRequest, PayloadRequest, PeriodRequest};

pub const MAX_AVAILABILITY_BYTES: usize = 64 * 1024;
/// A peer with more ranges announces the newest ones.
pub const MAX_ANNOUNCED_PAYLOAD_RANGES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct HistoryRequest {
    /// A longer chunk, period record or payload response is replaced by a size notice.
    pub max_response_bytes: u32,
    pub query: HistoryQuery,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[ssz(enum_behaviour = "union")]
pub enum HistoryQuery {
    /// Answered with `Availability`. The value is reserved and zero.
    Availability(u8),
    Chunk(ChunkRequest),
    Period(PeriodRequest),
    Payloads(PayloadRequest),
    /// Answered with `CheckpointStatus`.
    CheckpointStatus(CheckpointStatusRequest),
    CheckpointPiece(CheckpointPieceRequest),
}

impl HistoryQuery {
    /// Returns the backfill item that the query asks for, if any.
    pub fn get_item(&self) -> Option<Item> {
        match self {
            Self::Chunk(request) => Some(Item { kind: ItemKind::Chunk, index: request.index }),
            Self::Period(request) => Some(Item { kind: ItemKind::Period, index: request.period }),
            Self::Payloads(request) => {
                Some(ItemKind::Payloads.get_item_at(*request.slots.first()?))
            }
            Self::Availability(_) | Self::CheckpointStatus(_) | Self::CheckpointPiece(_) => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CheckpointStatusRequest {
    pub checkpoint: Checkpoint,
    /// Asks a server that would answer `NeedsReplay` to rebuild the state.
    pub start_replay: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[ssz(enum_behaviour = "tag")]
pub enum CheckpointStatus {
    /// The server answers piece requests.
    Ready,
    /// The server can rebuild the state from a snapshot, or is doing so.
    NeedsReplay,
}

/// Piece 0 is `CheckpointHeader`, and piece `i + 1` is piece `i` of the state's manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CheckpointPieceRequest {
    pub checkpoint: Checkpoint,
    pub index: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CheckpointHeader {
    pub block: cassowary_types::SignedBeaconBlock,
    pub manifest: Vec<u8>,
}

/// An `ItemSet` without its leading zero words.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Bitmap {
    pub skipped_word_count: u32,
    pub words: Vec<u64>,
}

impl Bitmap {
    pub fn new(set: &ItemSet) -> Self {
        let (skipped_word_count, words) = set.to_words();
        Self { skipped_word_count: skipped_word_count as u32, words: words.to_vec() }
    }

    fn remove_indices(&mut self, set: &ItemSet) {
        let (skipped_word_count, words) = set.to_words();
        for (index, word) in (skipped_word_count..).zip(words) {
            let index = index.checked_sub(self.skipped_word_count as usize);
            if let Some(own_word) = index.and_then(|index| self.words.get_mut(index)) {
                *own_word &= !word;
            }
        }
    }

    /// Returns the indices below `end`.
    pub fn to_set(&self, end: u64) -> ItemSet {
        ItemSet::from_words(self.skipped_word_count as usize, &self.words, end)
    }
}

/// What a peer claims to hold, verified and durable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Availability {
    /// The slot of the peer's anchor block.
    pub anchor_slot: Slot,
    pub is_downloading: bool,
    /// The chunks that are stored up to their end or to `anchor_slot`.
    pub chunks: Bitmap,
    /// The records of periods before that of `anchor_slot`.
    pub periods: Bitmap,
    /// The records of the period of `anchor_slot` and the one before, which can differ by anchor.
    pub recent_periods: Vec<PeriodRequest>,
    /// The first and last slot of each range whose included payloads are all stored, ascending.
    pub payload_ranges: Vec<(Slot, Slot)>,
}

impl Availability {
    pub fn remove_items(&mut self, items: &Inventory) {
        self.chunks.remove_indices(&items[ItemKind::Chunk]);
        self.periods.remove_indices(&items[ItemKind::Period]);
        self.recent_periods.retain(|request| !items[ItemKind::Period].contains(request.period));
        let no_items = ItemSet::default();
        let mut gaps = (items[ItemKind::Payloads].iter_difference(&no_items))
            .map(|index| Item { kind: ItemKind::Payloads, index }.get_slots())
            .peekable();
        let mut ranges = Vec::new();
        for (mut first_slot, last_slot) in self.payload_ranges.iter().copied() {
            while let Some(gap) = gaps.next_if(|gap| gap.start <= last_slot) {
                ranges.extend((first_slot < gap.start).then(|| (first_slot, gap.start - 1)));
                first_slot = first_slot.max(gap.end);
            }
            ranges.extend((first_slot <= last_slot).then_some((first_slot, last_slot)));
        }
        if ranges.len() <= MAX_ANNOUNCED_PAYLOAD_RANGES {
            self.payload_ranges = ranges;
        }
    }
}

/// Returns the answer that replaces a response of `byte_count` bytes: that number in 4 bytes. No
/// chunk, period record or payload response has this length.
pub fn encode_size_notice(byte_count: usize) -> Bytes {
    Bytes::copy_from_slice(&u32::try_from(byte_count).unwrap_or(u32::MAX).to_le_bytes())
}

pub fn decode_size_notice(response: &[u8]) -> Option<usize> {
    Some(u32::from_le_bytes(response.try_into().ok()?) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removed_items_leave_the_bitmaps_and_split_the_payload_ranges() {
        let mut availability = Availability {
            chunks: Bitmap::new(&(70..200).collect()),
            payload_ranges: vec![(10, 100), (200, 300)],
            ..Availability::default()
        };
        let mut items = Inventory::default();
        items[ItemKind::Chunk] = [3, 70, 199, 500].into_iter().collect();
        items[ItemKind::Payloads] = [0, 2, 4, 9].into_iter().collect();
        availability.remove_items(&items);
        assert_eq!(availability.chunks.to_set(1000), (71..199).collect());
        assert_eq!(availability.payload_ranges, [(32, 63), (96, 100), (200, 287)]);
    }
}
