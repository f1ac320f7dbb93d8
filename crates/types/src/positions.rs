//! Sets of committee positions or seats.

use std::ops::Range;

use typenum::Unsigned;

use crate::{BitList, SeatBits, iter_set_bits};

/// A bitmap that stores only the words from its first set bit to its last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PositionSet {
    first_word: usize,
    /// Empty, or with a non-zero first and last word, so equal sets have equal encodings.
    words: Box<[u64]>,
}

impl PositionSet {
    /// Bit `i` of the little-endian `bytes` stands for position `first_position + i`.
    pub fn from_bytes(first_position: usize, bytes: &[u8]) -> Self {
        let (full_chunks, last_bytes) = bytes.as_chunks::<8>();
        let mut last_chunk = [0; 8];
        last_chunk[..last_bytes.len()].copy_from_slice(last_bytes);
        let mut carry = 0;
        let shift_chunk = |chunk: &[u8; 8]| {
            let shifted = u128::from(u64::from_le_bytes(*chunk)) << (first_position % 64);
            shifted as u64 | std::mem::replace(&mut carry, (shifted >> 64) as u64)
        };
        let words: Vec<_> =
            full_chunks.iter().chain([&last_chunk, &[0; 8]]).map(shift_chunk).collect();
        Self::from_words(first_position / 64, &words)
    }

    /// `positions` must be increasing.
    pub fn from_positions(positions: impl IntoIterator<Item = usize>) -> Self {
        let mut positions = positions.into_iter().peekable();
        let first_word = positions.peek().map_or(0, |position| position / 64);
        let mut words = Vec::new();
        for position in positions {
            let index = position / 64 - first_word;
            if index >= words.len() {
                words.resize(index + 1, 0);
            }
            words[index] |= 1 << (position % 64);
        }
        Self { first_word, words: words.into() }
    }

    pub fn from_seats(seats: &SeatBits) -> Self {
        Self::from_positions(iter_set_bits(seats.as_slice()))
    }

    /// Omits members that are not seats.
    pub fn to_seats(&self) -> SeatBits {
        let mut seats = SeatBits::new();
        for seat in self.iter() {
            let _ = seats.set(seat, true);
        }
        seats
    }

    /// Returns the lowest member, and a list whose bit `i` stands for that position plus `i`.
    /// Returns `None` if the set is empty or spans more than `Limit` positions.
    pub fn to_bit_list<Limit: Unsigned + Clone>(&self) -> Option<(usize, BitList<Limit>)> {
        let (lowest, highest) = self.get_bounds()?;
        let bit_count = highest - lowest + 1;
        let shift_word = |index| {
            let pair =
                u128::from(self.get_word(index + 1)) << 64 | u128::from(self.get_word(index));
            ((pair >> (lowest % 64)) as u64).to_le_bytes()
        };
        let mut bytes = self.get_word_range().map(shift_word).collect::<Vec<_>>().into_flattened();
        // SSZ marks the length with one further set bit.
        bytes.resize(bit_count / 8 + 1, 0);
        bytes[bit_count / 8] |= 1 << (bit_count % 8);
        Some((lowest, BitList::from_bytes(bytes.into()).ok()?))
    }

    /// Returns the members whose bit is set in `get_mask` of their word's index.
    pub fn filter_words(&self, get_mask: impl Fn(usize) -> u64) -> Self {
        let words: Vec<_> = self.iter_words().map(|(index, word)| word & get_mask(index)).collect();
        Self::from_words(self.first_word, &words)
    }

    fn from_words(first_word: usize, words: &[u64]) -> Self {
        let start = words.iter().position(|&word| word != 0);
        match start.zip(words.iter().rposition(|&word| word != 0)) {
            Some((start, last)) => {
                Self { first_word: first_word + start, words: words[start..=last].into() }
            }
            None => Self::default(),
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn count_members(&self) -> usize {
        self.words.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn get_heap_bytes(&self) -> usize {
        self.words.len() * 8
    }

    /// Returns the lowest and the highest member.
    pub fn get_bounds(&self) -> Option<(usize, usize)> {
        let lowest = self.first_word * 64 + self.words.first()?.trailing_zeros() as usize;
        let end = (self.first_word + self.words.len()) * 64;
        Some((lowest, end - 1 - self.words.last()?.leading_zeros() as usize))
    }

    #[inline]
    pub fn contains(&self, position: usize) -> bool {
        self.get_word(position / 64) >> (position % 64) & 1 == 1
    }

    /// Yields the members in increasing order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = usize> + '_ {
        self.iter_words().flat_map(|(index, word)| iter_word_bits(index, word))
    }

    /// Yields the members that are not in `other`, in increasing order.
    pub fn iter_difference<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = usize> + 'a {
        self.iter_words()
            .flat_map(|(index, word)| iter_word_bits(index, word & !other.get_word(index)))
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        self.iter_words().all(|(index, word)| word & !other.get_word(index) == 0)
    }

    /// Returns whether the sets share a member, and neither contains the other.
    pub fn overlaps_partly(&self, other: &Self) -> bool {
        !(self.is_disjoint(other) || self.is_subset(other) || other.is_subset(self))
    }

    pub fn is_disjoint(&self, other: &Self) -> bool {
        self.iter_words().all(|(index, word)| word & other.get_word(index) == 0)
    }

    /// Returns the indices of the 64-bit words that can have a set bit.
    #[inline]
    pub fn get_word_range(&self) -> Range<usize> {
        self.first_word..self.get_end_word()
    }

    #[inline]
    pub fn as_slice(&self) -> PositionSlice<'_> {
        PositionSlice { first_word: self.first_word, words: &self.words }
    }

    /// Returns the positions in the words with the indices of `range`.
    #[inline]
    pub fn slice_words(&self, range: Range<usize>) -> PositionSlice<'_> {
        let [start, end] =
            [range.start, range.end].map(|word| word.clamp(self.first_word, self.get_end_word()));
        let words = &self.words[start - self.first_word..end - self.first_word];
        PositionSlice { first_word: start, words }
    }

    pub fn insert_all(&mut self, other: &Self) {
        if self.is_empty() {
            self.clone_from(other);
            return;
        }
        if other.is_empty() {
            return;
        }
        let first_word = self.first_word.min(other.first_word);
        let word_count = self.get_end_word().max(other.get_end_word()) - first_word;
        if word_count > self.words.len() {
            let mut words = vec![0; word_count];
            words[self.first_word - first_word..][..self.words.len()].copy_from_slice(&self.words);
            *self = Self { first_word, words: words.into() };
        }
        let overlap = &mut self.words[other.first_word - first_word..];
        overlap.iter_mut().zip(&other.words).for_each(|(word, other_word)| *word |= other_word);
    }

    /// Returns the positions of `self` that are not in `other`.
    pub fn compute_difference(&self, other: &Self) -> Self {
        Self::from_words(self.first_word, &self.iter_difference_words(other).collect::<Vec<_>>())
    }

    /// Returns the number of positions of `self` that are not in `other`.
    pub fn count_difference(&self, other: &Self) -> usize {
        self.iter_difference_words(other).map(|word| word.count_ones() as usize).sum()
    }

    /// Returns a prefix-free encoding that is equal for equal sets.
    pub fn encode(&self) -> Vec<u8> {
        let header = [self.first_word as u64, self.words.len() as u64];
        let words: Vec<_> = header.iter().chain(&self.words).map(|w| w.to_le_bytes()).collect();
        words.into_flattened()
    }

    /// Returns the bits of the positions from `64 * index`.
    #[inline]
    pub fn get_word(&self, index: usize) -> u64 {
        self.words.get(index.wrapping_sub(self.first_word)).copied().unwrap_or(0)
    }

    fn iter_words(&self) -> impl Iterator<Item = (usize, u64)> + '_ {
        (self.first_word..).zip(self.words.iter().copied())
    }

    #[inline]
    fn get_end_word(&self) -> usize {
        self.first_word + self.words.len()
    }

    fn iter_difference_words(&self, other: &Self) -> impl Iterator<Item = u64> {
        self.iter_words().map(|(index, word)| word & !other.get_word(index))
    }
}

/// Consecutive words of a [`PositionSet`].
#[derive(Clone, Copy)]
pub struct PositionSlice<'a> {
    first_word: usize,
    words: &'a [u64],
}

impl PositionSlice<'_> {
    /// Returns the positions that the words cover.
    #[inline]
    pub fn get_range(self) -> Range<usize> {
        self.first_word * 64..(self.first_word + self.words.len()) * 64
    }

    /// Returns whether at least seven eighths of the bits are set.
    #[inline]
    pub fn is_dense(self) -> bool {
        let subtract_gaps =
            |limit: usize, word: &u64| limit.checked_sub(word.count_zeros() as usize);
        self.words.iter().try_fold(self.words.len() * 8, subtract_gaps).is_some()
    }

    /// Yields each word with the position of its bit 0.
    #[inline]
    pub fn iter_words(self) -> impl Iterator<Item = (usize, u64)> {
        (self.first_word..).map(|word_index| word_index * 64).zip(self.words.iter().copied())
    }
}

/// Yields the indices of the set bits of the word at `word_index`, in ascending order.
#[inline]
pub fn iter_word_bits(word_index: usize, mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit_index = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(word_index * 64 + bit_index)
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn operations_match_an_ordered_set(
            left in prop::collection::btree_set(0..400_usize, 0..6),
            right in prop::collection::btree_set(0..400_usize, 0..6),
            offset in 0..200_usize,
        ) {
            let convert = |set: &BTreeSet<usize>| PositionSet::from_positions(set.iter().copied());
            let (mut left_set, right_set) = (convert(&left), convert(&right));
            prop_assert_eq!(left_set.is_subset(&right_set), left.is_subset(&right));
            prop_assert_eq!(left_set.is_disjoint(&right_set), left.is_disjoint(&right));
            prop_assert!(left_set.iter_difference(&right_set).eq(&left - &right));
            prop_assert_eq!(left_set.get_bounds(), left.first().copied().zip(left.last().copied()));
            prop_assert_eq!(&PositionSet::from_seats(&left_set.to_seats()), &left_set);
            let difference = convert(&(&left - &right));
            prop_assert_eq!(left_set.count_difference(&right_set), difference.count_members());
            prop_assert_eq!(left_set.compute_difference(&right_set), difference);
            let shifted = left.iter().map(|position| position + offset);
            let unaligned_set = PositionSet::from_bytes(offset, left_set.to_seats().as_slice());
            prop_assert_eq!(unaligned_set, PositionSet::from_positions(shifted));
            let intersection = left_set.filter_words(|index| right_set.get_word(index));
            prop_assert_eq!(intersection, convert(&(&left & &right)));
            let span = left_set.get_bounds().map(|(lowest, highest)| highest - lowest + 1);
            let list = left_set.to_bit_list::<typenum::U256>();
            prop_assert_eq!(list.as_ref().map(|it| it.1.len()), span.filter(|span| *span <= 256));
            if let Some((lowest, bits)) = list {
                prop_assert_eq!(&PositionSet::from_bytes(lowest, bits.as_slice()), &left_set);
            }
            left_set.insert_all(&right_set);
            prop_assert_eq!(left_set, convert(&(&left | &right)));
        }
    }
}
