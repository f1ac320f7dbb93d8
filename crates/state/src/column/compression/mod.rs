//! The compressed form of a chunk, in which any word can be read directly. Three filters drop in turn the zero
//! words, the repeated ones, and the upper halves that most words share. See `journal/large-registry.md`.

#[cfg(target_arch = "x86_64")]
mod avx512;

use super::chunk::{CHUNK_WORDS, Words};
use crate::bitmap::Bitmap;

type Mask = Bitmap<{ CHUNK_WORDS / 64 }>;

/// The shared upper half is the median of this many.
const SAMPLE_COUNT: usize = 9;

/// Each mask refers to the words that the preceding filter has kept.
#[derive(Clone)]
#[cfg_attr(test, derive(Debug, PartialEq))]
pub struct CompressedWords {
    nonzero: Mask,
    /// The words that differ from their predecessor.
    distinct: Mask,
    /// The words whose upper half is not `shared_half`.
    wide: Mask,
    shared_half: u32,
    distinct_count: usize,
    /// The lower halves of the distinct words, and then the upper halves of the wide ones.
    halves: Box<[u32]>,
}

/// Moves those of the first `length` of `words` for which `is_kept` holds to the front. Returns their former offsets
/// and their number.
#[inline]
fn filter_words(
    words: &mut Words,
    length: usize,
    mut is_kept: impl FnMut(u64) -> bool,
) -> (Mask, usize) {
    let (mut mask, mut count) = (Mask::EMPTY, 0);
    for (mask_word, start) in mask.0.iter_mut().zip((0..length).step_by(64)) {
        let mut bits = 0;
        for offset in 0..64.min(length - start) {
            // It has no branch, because zero balances are scattered. The remainders replace bounds checks.
            let word = words[(start + offset) % CHUNK_WORDS];
            let is_kept = is_kept(word);
            words[count % CHUNK_WORDS] = word;
            count += usize::from(is_kept);
            bits |= u64::from(is_kept) << offset;
        }
        *mask_word = bits;
    }
    (mask, count)
}

fn get_upper_half(word: u64) -> u32 {
    (word >> 32) as u32
}

fn join_halves(upper: u32, lower: u32) -> u64 {
    u64::from(upper) << 32 | u64::from(lower)
}

/// `get_half` returns the upper half of one of the `distinct_count` words.
fn select_shared_half(distinct_count: usize, get_half: impl Fn(usize) -> u32) -> u32 {
    let mut samples: [_; SAMPLE_COUNT] =
        std::array::from_fn(|index| get_half(index * distinct_count / SAMPLE_COUNT));
    *samples.select_nth_unstable(SAMPLE_COUNT / 2).1
}

impl CompressedWords {
    pub fn compress(words: &Words) -> Self {
        #[cfg(target_arch = "x86_64")]
        if crate::simd::has_avx512() {
            // SAFETY: the CPU has the instructions.
            #[allow(unsafe_code)]
            return unsafe { avx512::compress(words) };
        }
        Self::compress_portably(words)
    }

    pub fn decompress(&self, words: &mut Words) {
        #[cfg(target_arch = "x86_64")]
        if crate::simd::has_avx512() {
            // SAFETY: the CPU has the instructions.
            #[allow(unsafe_code)]
            return unsafe { avx512::decompress(self, words) };
        }
        *words = self.decompress_portably();
    }

    fn compress_portably(words: &Words) -> Self {
        let (mut words, mut previous) = (*words, 0);
        let (nonzero, count) = filter_words(&mut words, CHUNK_WORDS, |word| word != 0);
        let (distinct, distinct_count) =
            filter_words(&mut words, count, |word| std::mem::replace(&mut previous, word) != word);
        let lower_halves = words.map(|word| word as u32);
        let shared_half = select_shared_half(distinct_count, |index| get_upper_half(words[index]));
        let (wide, wide_count) =
            filter_words(&mut words, distinct_count, |word| get_upper_half(word) != shared_half);
        let upper_halves = words[..wide_count].iter().copied().map(get_upper_half);
        let halves = lower_halves[..distinct_count].iter().copied().chain(upper_halves).collect();
        Self { nonzero, distinct, wide, shared_half, distinct_count, halves }
    }

    fn decompress_portably(&self) -> Words {
        let (lower_halves, upper_halves) = self.halves.split_at(self.distinct_count);
        let (mut distinct_words, mut words) = ([0; CHUNK_WORDS], [0; CHUNK_WORDS]);
        for (word, lower) in distinct_words.iter_mut().zip(lower_halves) {
            *word = join_halves(self.shared_half, *lower);
        }
        self.wide.visit_members(|index, offset| {
            distinct_words[offset] = join_halves(upper_halves[index], lower_halves[offset]);
        });
        let mut count = 0;
        self.nonzero.visit_members(|index, offset| {
            count += usize::from(self.distinct.contains(index % CHUNK_WORDS));
            words[offset % CHUNK_WORDS] = distinct_words[(count - 1) % CHUNK_WORDS];
        });
        words
    }

    pub fn get_word(&self, offset: usize) -> u64 {
        crate::simd::run_vectorized(
            #[inline(always)]
            || self.find_word(offset),
        )
    }

    #[inline(always)]
    fn find_word(&self, offset: usize) -> u64 {
        let Some(index) = self.nonzero.find_index(offset) else { return 0 };
        let index = self.distinct.count_below(index) - usize::from(!self.distinct.contains(index));
        let upper = self.wide.find_index(index).map(|it| self.halves[self.distinct_count + it]);
        join_halves(upper.unwrap_or(self.shared_half), self.halves[index])
    }

    pub fn prefetch_halves(&self) {
        crate::simd::prefetch(&*self.halves);
    }

    pub fn count_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.halves)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    #[test]
    fn every_mix_of_zero_repeated_similar_and_arbitrary_words_is_restored() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        for mix in 0..5_usize.pow(3) {
            let [zero_share, repeat_share, similar_share] =
                [1, 5, 25].map(|divisor| [0.0, 0.02, 0.5, 0.98, 1.0][mix / divisor % 5]);
            let mut last_word = u64::MAX;
            let words: Words = std::array::from_fn(|_| {
                if !random.random_bool(repeat_share) {
                    last_word = match random.random_bool(similar_share) {
                        true => join_halves(7, random.random_range(0..1000)),
                        false => random.random::<u64>() >> random.random_range(0..64),
                    };
                }
                if random.random_bool(zero_share) { 0 } else { last_word }
            });
            let compressed = CompressedWords::compress(&words);
            assert_eq!(compressed, CompressedWords::compress_portably(&words), "mix {mix}");
            let mut restored = [1; CHUNK_WORDS];
            compressed.decompress(&mut restored);
            assert_eq!([restored, compressed.decompress_portably()], [words; 2], "mix {mix}");
            assert_eq!(std::array::from_fn(|it| compressed.get_word(it)), words, "mix {mix}");
        }
    }
}
