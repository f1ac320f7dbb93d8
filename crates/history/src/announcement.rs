//! What a node announces to the peers that download from it. Each answer to a peer is the difference to the
//! one before, in ranges, so its size follows the change and not the length of the history.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::ops::Range;

use cassowary_types::Slot;
use ssz::{Decode, Encode};

use crate::backfill::{ItemKind, ItemSet};
use crate::format::codec::{Input, write_varint};
use crate::messages::{Availability, Bitmap, MAX_ANNOUNCED_PAYLOAD_RANGES};
use crate::{PeriodRequest, VerifyError};

/// The ranges in one answer. With 5 bytes for each bound they fit `MAX_AVAILABILITY_BYTES`.
const MAX_CHANGED_RANGES: usize = 6000;
/// A node announces its newest ranges of each set. Half of the chunks of 16,000,000 slots have fewer.
const MAX_RANGES_PER_SET: usize = 16_384;
/// The limit of a peer's ranges in all sets, at 8 bytes each.
const MAX_RANGES: usize = 4 * MAX_RANGES_PER_SET;

/// A set of indices or slots, as the increasing starts and ends of its ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RangeSet(Vec<u32>);

impl RangeSet {
    /// Adjacent ranges are joined, and any that does not follow the one before is left out.
    pub fn from_ranges(ranges: impl IntoIterator<Item = Range<u64>>) -> Self {
        let mut bounds: Vec<u32> = Vec::new();
        for range in ranges {
            let [start, end] = [range.start, range.end].map(|it| it.min(u32::MAX.into()) as u32);
            match bounds.last_mut() {
                _ if start >= end => {}
                Some(last) if *last == start => *last = end,
                Some(last) if *last > start => {}
                _ => bounds.extend([start, end]),
            }
        }
        bounds.drain(..bounds.len().saturating_sub(const { 2 * MAX_RANGES_PER_SET }));
        Self(bounds)
    }

    pub fn from_indices(indices: impl IntoIterator<Item = u64>) -> Self {
        Self::from_ranges(indices.into_iter().map(|index| index..index.saturating_add(1)))
    }

    pub fn iter_ranges(&self) -> impl DoubleEndedIterator<Item = Range<u64>> + ExactSizeIterator {
        self.0.as_chunks().0.iter().map(|&[start, end]| start.into()..end.into())
    }

    pub fn contains(&self, index: u64) -> bool {
        !self.0.partition_point(|bound| u64::from(*bound) <= index).is_multiple_of(2)
    }

    /// Returns the indices below `end`.
    pub fn to_set(&self, end: u64) -> ItemSet {
        let mut set = ItemSet::default();
        self.iter_ranges().for_each(|range| set.insert_range(range.start..range.end.min(end)));
        set
    }

    /// Returns the indices that are in exactly one of the sets.
    fn compute_difference(&self, other: &Self) -> Self {
        let mut bounds = [&self.0[..], &other.0[..]].concat();
        // This merges two sorted runs in linear time.
        bounds.sort();
        let unique_bounds = bounds.chunk_by(u32::eq).filter(|equal_bounds| equal_bounds.len() == 1);
        Self(unique_bounds.flatten().copied().collect())
    }
}

/// What a node claims to hold, verified and durable.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Announcement {
    /// The slot of the node's anchor block.
    pub anchor_slot: Slot,
    pub is_downloading: bool,
    /// The records of the period of `anchor_slot` and the one before, which can differ by anchor.
    pub recent_periods: Vec<PeriodRequest>,
    /// For each of `ItemKind::HISTORY`: the periods before that of `anchor_slot`, the chunks that are stored
    /// up to their end or to `anchor_slot`, and the slots whose payload is stored or not included.
    pub stored: [RangeSet; ItemKind::HISTORY.len()],
    /// The indices of the items that it has just uploaded, in the same order.
    pub uploaded: [RangeSet; ItemKind::HISTORY.len()],
}

/// The answer to `HistoryQuery::Inventory`.
#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct AnnouncementMessage {
    anchor_slot: Slot,
    is_downloading: bool,
    /// Whether `changes` applies to the previous answer, and not to empty sets.
    has_base: bool,
    recent_periods: Vec<PeriodRequest>,
    /// For each set, the count of the changed ranges and the distances between their bounds, as LEB128.
    changes: Vec<u8>,
}

impl Announcement {
    pub fn get_stored(&self, kind: ItemKind) -> Option<&RangeSet> {
        ItemKind::HISTORY.iter().zip(&self.stored).find(|it| *it.0 == kind).map(|it| it.1)
    }

    pub fn has_all_records(&self) -> bool {
        let end = ItemKind::Records.get_item_at(self.anchor_slot).index.saturating_add(1);
        self.get_stored(ItemKind::Records)
            .is_some_and(|set| set.iter_ranges().next() == Some(0..end))
    }

    fn iter_sets(&mut self) -> impl Iterator<Item = &mut RangeSet> {
        self.stored.iter_mut().chain(&mut self.uploaded)
    }

    /// Returns the answer to a peer that has `base`, and what that peer then has. It differs from `self` if
    /// the changes exceed one answer.
    pub fn encode_changes(&self, base: Option<&Self>) -> (Vec<u8>, Self) {
        let (mut result, mut changes) = (self.clone(), Vec::new());
        let (empty, mut free_count) = (Self::default(), const { 2 * MAX_CHANGED_RANGES });
        let old_sets = base.unwrap_or(&empty).stored.iter().chain(&base.unwrap_or(&empty).uploaded);
        for (set, old_set) in result.iter_sets().zip(old_sets) {
            let mut difference = set.compute_difference(old_set);
            if difference.0.len() > free_count {
                difference.0.truncate(free_count);
                *set = old_set.compute_difference(&difference);
            }
            free_count = free_count.saturating_sub(difference.0.len());
            write_varint(&mut changes, difference.iter_ranges().len() as u64);
            let mut previous_bound = 0;
            for bound in difference.0 {
                write_varint(&mut changes, bound.wrapping_sub(previous_bound).into());
                previous_bound = bound;
            }
        }
        let Self { anchor_slot, is_downloading, .. } = *self;
        let (has_base, recent_periods) = (base.is_some(), self.recent_periods.clone());
        let message =
            AnnouncementMessage { anchor_slot, is_downloading, has_base, recent_periods, changes };
        (message.as_ssz_bytes(), result)
    }

    /// `base` is the result of the peer's previous answer, if the request said that it has one. An answer that
    /// needs a missing one is `StaleRequest`, since its request can precede a reconnection.
    pub fn decode_changes(bytes: &[u8], base: Option<Self>) -> Result<Self, VerifyError> {
        let AnnouncementMessage { anchor_slot, is_downloading, has_base, recent_periods, changes } =
            Decode::from_ssz_bytes(bytes)?;
        let base = if has_base { base } else { Some(Self::default()) };
        let base = base.ok_or(VerifyError::StaleRequest)?;
        let mut result = Self { anchor_slot, is_downloading, recent_periods, ..base };
        let (mut input, mut range_count) = (Input(&changes), 0_usize);
        for set in result.iter_sets() {
            let mut bounds: Vec<u32> = Vec::new();
            for _ in 0..input.read_count(MAX_CHANGED_RANGES)?.saturating_mul(2) {
                let distance = input.read_count(u32::MAX as usize)? as u32;
                let bound = bounds.last().map_or(Some(distance), |last| {
                    last.checked_add(distance).filter(|_| distance > 0)
                });
                bounds.push(bound.ok_or(VerifyError::Invalid("the bounds do not increase"))?);
            }
            *set = set.compute_difference(&RangeSet(bounds));
            range_count = range_count.saturating_add(set.iter_ranges().len());
        }
        let is_valid =
            input.0.is_empty() && range_count <= MAX_RANGES && result.recent_periods.len() <= 2;
        is_valid
            .then_some(result)
            .ok_or(VerifyError::Invalid("the announcement exceeds its limits"))
    }

    /// Returns the answer to a 0.5.3 peer, which gets records only with their blocks.
    pub fn to_availability(&self) -> Availability {
        let to_bitmap =
            |set: &RangeSet| Bitmap::new(&set.to_set(self.anchor_slot.saturating_add(1)));
        let ([periods, _, payloads, chunks], [periods_sent, _, payloads_sent, chunks_sent]) =
            (&self.stored, &self.uploaded);
        let ranges = payloads.iter_ranges().rev().take(MAX_ANNOUNCED_PAYLOAD_RANGES).rev();
        Availability {
            anchor_slot: self.anchor_slot,
            is_downloading: self.is_downloading,
            chunks: to_bitmap(chunks),
            periods: to_bitmap(periods),
            recent_periods: self.recent_periods.clone(),
            payload_ranges: ranges
                .map(|range| (range.start, range.end.saturating_sub(1)))
                .collect(),
            recent_uploads: [periods_sent, chunks_sent, payloads_sent].map(to_bitmap).into(),
        }
    }

    /// Converts the answer of a 0.5.3 peer, as far as its indices are below `end_slot`.
    pub fn from_availability(availability: Availability, end_slot: Slot) -> Self {
        let to_ranges = |kind: ItemKind, bitmap: Option<&Bitmap>| {
            let end = kind.get_item_at(end_slot).index.saturating_add(1);
            RangeSet::from_indices(bitmap.map(|it| it.to_set(end)).unwrap_or_default().iter())
        };
        let Availability { anchor_slot, is_downloading, recent_periods, .. } = availability;
        let chunks = to_ranges(ItemKind::Blocks, Some(&availability.chunks));
        let ranges = availability.payload_ranges.into_iter().take(MAX_ANNOUNCED_PAYLOAD_RANGES);
        let payloads =
            RangeSet::from_ranges(ranges.map(|(first, last)| first..last.saturating_add(1)));
        let periods = to_ranges(ItemKind::Period, Some(&availability.periods));
        let uploaded = [
            (ItemKind::Period, 0),
            (ItemKind::Records, 1),
            (ItemKind::Payloads, 2),
            (ItemKind::Blocks, 1),
        ]
        .map(|(kind, position)| to_ranges(kind, availability.recent_uploads.get(position)));
        let stored = [periods, chunks.clone(), payloads, chunks];
        Self { anchor_slot, is_downloading, recent_periods, stored, uploaded }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;
    use crate::messages::MAX_AVAILABILITY_BYTES;

    const CHUNK_COUNT: u64 = 13_000_000 / 256;

    /// Returns the announcement of a node that has a random `share` of the records, blocks and payloads.
    fn create_announcement(share: f64) -> Announcement {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let chunks = Vec::from_iter((0..CHUNK_COUNT).filter(|_| random.random_bool(share)));
        let payloads = RangeSet::from_ranges(chunks.iter().map(|it| it * 256..it * 256 + 256));
        let chunks = RangeSet::from_indices(chunks);
        let stored = [RangeSet::from_indices(0..1586), chunks.clone(), payloads, chunks];
        Announcement { anchor_slot: 13_000_000, stored, ..Default::default() }
    }

    /// Returns the length of each answer until a peer with `base` has `announcement`.
    fn measure_answers(announcement: &Announcement, mut base: Option<Announcement>) -> Vec<usize> {
        let mut lengths = Vec::new();
        while base.as_ref() != Some(announcement) {
            let (bytes, sent) = announcement.encode_changes(base.as_ref());
            assert_eq!(Announcement::decode_changes(&bytes, base).as_ref(), Ok(&sent));
            assert!(bytes.len() <= MAX_AVAILABILITY_BYTES && lengths.len() < 10);
            lengths.push(bytes.len());
            base = Some(sent);
        }
        lengths
    }

    #[test]
    fn any_share_of_five_years_arrives_and_a_change_costs_a_few_bytes() {
        let lengths = measure_answers(&create_announcement(1.0 / 64.0), None);
        assert!(matches!(lengths[..], [..10_000]), "{lengths:?}");
        let mut announcement = create_announcement(0.5);
        assert_eq!(measure_answers(&announcement, None).len(), 7);
        let base = announcement.clone();
        let new_chunk = RangeSet::from_indices([40_000]);
        announcement.stored[1] = announcement.stored[1].compute_difference(&new_chunk);
        assert_eq!(measure_answers(&announcement, Some(base)), [30]);
    }

    #[test]
    fn answer_without_its_base_or_beyond_the_limits_is_refused() {
        let (empty, announcement) = (Announcement::default(), create_announcement(0.5));
        let bytes = announcement.encode_changes(Some(&empty)).0;
        assert_eq!(Announcement::decode_changes(&bytes, None), Err(VerifyError::StaleRequest));
        assert!(
            Announcement::decode_changes(&bytes[..bytes.len() - 1], Some(empty.clone())).is_err()
        );
        // Each answer adds further ranges to the same set.
        let result = (0..20).try_fold(empty.clone(), |base, round| {
            let mut added = empty.clone();
            added.stored[0] = RangeSet::from_indices((0..6000).map(|it| 2 * (it + 6000 * round)));
            Announcement::decode_changes(&added.encode_changes(Some(&empty)).0, Some(base))
        });
        assert!(result.is_err());
    }

    #[test]
    fn peer_of_release_0_5_3_has_the_records_of_its_chunks() {
        let mut announcement = create_announcement(1.0 / 64.0);
        announcement.uploaded = [1, 2, 3, 2].map(|index| RangeSet::from_indices([index]));
        let availability = announcement.to_availability();
        assert_eq!(Announcement::from_availability(availability, 13_000_000), announcement);
    }
}
