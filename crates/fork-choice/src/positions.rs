//! Sets of committee positions or PTC seats.

use std::borrow::Cow;
use std::ops::Range;

/// A bitmap that stores only the words from its first set bit to its last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct PositionSet {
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

    fn from_words(first_word: usize, words: &[u64]) -> Self {
        let start = words.iter().position(|&word| word != 0);
        match start.zip(words.iter().rposition(|&word| word != 0)) {
            Some((start, last)) => {
                Self { first_word: first_word + start, words: words[start..=last].into() }
            }
            None => Self::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// Calls `visit` with each position, in increasing order.
    #[inline]
    pub fn for_each(&self, mut visit: impl FnMut(usize)) {
        for (word_index, &word) in (self.first_word..).zip(&self.words) {
            let mut remaining_bits = word;
            while remaining_bits != 0 {
                visit(word_index * 64 + remaining_bits.trailing_zeros() as usize);
                remaining_bits &= remaining_bits - 1;
            }
        }
    }

    /// Returns the indices of the 64-bit words that can have a set bit.
    pub fn get_word_range(&self) -> Range<usize> {
        self.first_word..self.get_end_word()
    }

    pub fn as_slice(&self) -> PositionSlice<'_> {
        PositionSlice { first_word: self.first_word, words: &self.words }
    }

    /// Returns the positions in the words with the indices of `range`.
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

    fn get_end_word(&self) -> usize {
        self.first_word + self.words.len()
    }

    fn iter_difference_words(&self, other: &Self) -> impl Iterator<Item = u64> {
        (self.first_word..).zip(&self.words).map(|(word_index, word)| {
            word & !other.words.get(word_index.wrapping_sub(other.first_word)).unwrap_or(&0)
        })
    }
}

/// Consecutive words of a [`PositionSet`].
#[derive(Clone, Copy)]
pub(crate) struct PositionSlice<'a> {
    first_word: usize,
    words: &'a [u64],
}

impl PositionSlice<'_> {
    /// Returns the positions that the words cover.
    pub fn get_range(self) -> Range<usize> {
        self.first_word * 64..(self.first_word + self.words.len()) * 64
    }

    /// Returns whether at least seven eighths of the bits are set.
    pub fn is_dense(self) -> bool {
        let subtract_gaps =
            |limit: usize, word: &u64| limit.checked_sub(word.count_zeros() as usize);
        self.words.iter().try_fold(self.words.len() * 8, subtract_gaps).is_some()
    }

    /// Yields each word with the position of its bit 0.
    pub fn iter_words(self) -> impl Iterator<Item = (usize, u64)> {
        (self.first_word..).map(|word_index| word_index * 64).zip(self.words.iter().copied())
    }
}

/// A position set at rest. A few late votes spread over a committee are smaller as a list.
pub(crate) enum PackedPositions {
    Bitmap(PositionSet),
    /// In increasing order, not empty.
    List(Box<[u32]>),
}

impl PackedPositions {
    /// Returns the smaller representation of `set`.
    pub fn pack(set: PositionSet) -> Self {
        let position_count = set.count_difference(&PositionSet::default());
        if position_count * size_of::<u32>() >= size_of_val(&*set.words) {
            return Self::Bitmap(set);
        }
        let mut positions = Vec::with_capacity(position_count);
        set.for_each(|position| positions.push(position as u32));
        Self::List(positions.into())
    }

    pub fn get_byte_count(&self) -> usize {
        match self {
            Self::Bitmap(set) => size_of_val(&*set.words),
            Self::List(positions) => size_of_val(&**positions),
        }
    }

    pub fn unpack(&self) -> Cow<'_, PositionSet> {
        match self {
            Self::Bitmap(set) => Cow::Borrowed(set),
            Self::List(positions) => {
                let mut words = vec![0; positions.last().map_or(0, |last| *last as usize / 64 + 1)];
                for position in positions {
                    words[*position as usize / 64] |= 1 << (position % 64);
                }
                Cow::Owned(PositionSet::from_words(0, &words))
            }
        }
    }
}
