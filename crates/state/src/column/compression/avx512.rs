//! The filters of `CompressedWords`, for 8 words at a time.

use std::arch::x86_64::*;

use bytemuck::{cast, cast_slice, cast_slice_mut};

use super::{CHUNK_WORDS, CompressedWords, Mask, Words, select_shared_half};

const LANE_COUNT: usize = 8;

/// For each mask of distinct words, how many of them lie at or below each lane.
static PREFIX_COUNTS: [[u8; LANE_COUNT]; 256] = {
    let (mut table, mut index) = ([[0; LANE_COUNT]; 256], 0);
    while index < 256 * LANE_COUNT {
        let (mask, lane) = (index / LANE_COUNT, index % LANE_COUNT);
        table[mask][lane] = (mask & ((2 << lane) - 1)).count_ones() as u8;
        index += 1;
    }
    table
};

/// Has room for a vector at each offset, and for a word before the first.
type Buffer<T> = [T; CHUNK_WORDS + 2 * LANE_COUNT];

#[inline(always)]
fn get_lanes<T: Copy>(buffer: &Buffer<T>, offset: usize) -> [T; LANE_COUNT] {
    *buffer[offset..].first_chunk().expect("the buffer is padded")
}

#[inline(always)]
fn set_lanes<T>(buffer: &mut Buffer<T>, offset: usize, lanes: [T; LANE_COUNT]) {
    *buffer[offset..].first_chunk_mut().expect("the buffer is padded") = lanes;
}

/// Yields the offset of each vector of `length` words, the mask of its lanes below `length`, and its byte of `mask`.
#[inline(always)]
fn iter_vectors(mask: &mut Mask, length: usize) -> impl Iterator<Item = (usize, u8, &mut u8)> {
    let bytes = cast_slice_mut(&mut mask.0)[..length.div_ceil(LANE_COUNT)].iter_mut().enumerate();
    bytes.map(move |(index, byte)| {
        let offset = index * LANE_COUNT;
        (offset, ((1_u32 << LANE_COUNT.min(length - offset)) - 1) as u8, byte)
    })
}

#[target_feature(enable = "avx512vl,popcnt")]
pub(super) fn compress(words: &Words) -> CompressedWords {
    let [mut nonzero, mut distinct, mut wide] = [Mask::EMPTY; 3];
    // Its first word is the predecessor of the first nonzero one.
    let (mut nonzero_words, mut nonzero_count): (Buffer<u64>, _) = ([0; _], 0);
    for (lanes, byte) in
        words.as_chunks::<LANE_COUNT>().0.iter().zip(cast_slice_mut(&mut nonzero.0))
    {
        *byte = _mm512_test_epi64_mask(cast(*lanes), cast(*lanes));
        let kept = _mm512_maskz_compress_epi64(*byte, cast(*lanes));
        set_lanes(&mut nonzero_words, nonzero_count + 1, cast(kept));
        nonzero_count += byte.count_ones() as usize;
    }

    let (mut lower_halves, mut upper_halves): (Buffer<u32>, Buffer<u32>) = ([0; _], [0; _]);
    let mut distinct_count = 0;
    for (offset, valid_lanes, byte) in iter_vectors(&mut distinct, nonzero_count) {
        let [previous, own] = [offset, offset + 1].map(|it| cast(get_lanes(&nonzero_words, it)));
        *byte = _mm512_mask_cmpneq_epi64_mask(valid_lanes, previous, own);
        let kept = _mm512_maskz_compress_epi64(*byte, own);
        set_lanes(&mut lower_halves, distinct_count, cast(_mm512_cvtepi64_epi32(kept)));
        let upper = _mm512_cvtepi64_epi32(_mm512_srli_epi64::<32>(kept));
        set_lanes(&mut upper_halves, distinct_count, cast(upper));
        distinct_count += byte.count_ones() as usize;
    }

    let shared_half = select_shared_half(distinct_count, |index| upper_halves[index]);
    let (mut wide_halves, mut wide_count): (Buffer<u32>, _) = ([0; _], 0);
    for (offset, valid_lanes, byte) in iter_vectors(&mut wide, distinct_count) {
        let upper = cast(get_lanes(&upper_halves, offset));
        *byte = _mm256_mask_cmpneq_epi32_mask(valid_lanes, upper, cast([shared_half; LANE_COUNT]));
        set_lanes(&mut wide_halves, wide_count, cast(_mm256_maskz_compress_epi32(*byte, upper)));
        wide_count += byte.count_ones() as usize;
    }
    let halves = [&lower_halves[..distinct_count], &wide_halves[..wide_count]].concat().into();
    CompressedWords { nonzero, distinct, wide, shared_half, distinct_count, halves }
}

#[target_feature(enable = "avx512vl,popcnt")]
pub(super) fn decompress(compressed: &CompressedWords, words: &mut Words) {
    let CompressedWords { nonzero, distinct, wide, shared_half, distinct_count, halves } =
        compressed;
    // A copy also overlaps the cache misses.
    let (mut lower_halves, mut wide_halves): (Buffer<u32>, Buffer<u32>) = ([0; _], [0; _]);
    let (lower, upper) = halves.split_at(*distinct_count);
    lower_halves[..lower.len()].copy_from_slice(lower);
    wide_halves[..upper.len()].copy_from_slice(upper);

    // Its first word precedes the first distinct one.
    let (mut distinct_words, mut wide_count): (Buffer<u64>, _) = ([0; _], 0);
    for (offset, &byte) in (0..*distinct_count).step_by(LANE_COUNT).zip(cast_slice(&wide.0)) {
        let upper = cast(get_lanes(&wide_halves, wide_count));
        let upper = _mm256_mask_expand_epi32(cast([*shared_half; LANE_COUNT]), byte, upper);
        let upper = _mm512_slli_epi64::<32>(_mm512_cvtepu32_epi64(upper));
        let lower = _mm512_cvtepu32_epi64(cast(get_lanes(&lower_halves, offset)));
        set_lanes(&mut distinct_words, offset + 1, cast(_mm512_or_si512(upper, lower)));
        wide_count += byte.count_ones() as usize;
    }

    let mut distinct_bytes = [0_u8; CHUNK_WORDS / 8 + 2];
    distinct_bytes[..CHUNK_WORDS / 8].copy_from_slice(cast_slice(&distinct.0));
    let (mut nonzero_count, mut distinct_count) = (0, 0);
    for (lanes, &byte) in
        words.as_chunks_mut::<LANE_COUNT>().0.iter_mut().zip(cast_slice(&nonzero.0))
    {
        let window = [0, 1].map(|it| distinct_bytes[nonzero_count / 8 + it]);
        let lane_count = u8::count_ones(byte);
        let bits =
            (u16::from_le_bytes(window) >> (nonzero_count % 8) & ((1 << lane_count) - 1)) as u8;
        let indices = _mm512_cvtepu8_epi64(cast([PREFIX_COUNTS[usize::from(bits)]; 2]));
        // Index 8 is the only one that selects the second vector.
        let [first, second] =
            [0, LANE_COUNT].map(|it| get_lanes(&distinct_words, distinct_count + it));
        let nonzero_words = _mm512_permutex2var_epi64(cast(first), indices, cast(second));
        *lanes = cast(_mm512_maskz_expand_epi64(byte, nonzero_words));
        nonzero_count += lane_count as usize;
        distinct_count += bits.count_ones() as usize;
    }
}
