//! Decodes the Rice code of a bitfield 32 positions at a time. It accepts exactly what
//! `Input::read_positions` accepts.

use std::arch::x86_64::*;
use std::cell::RefCell;

use super::{Input, OUT_OF_RANGE, TRUNCATED, VerifyError, Word, load_word, require};
use crate::format::get_checked;

/// A valid or invalid position is below twice the length, and must fit a 16-bit lane.
pub(super) const MAX_LENGTH: usize = 1 << 15;
/// A remainder must lie within two bytes.
pub(super) const MAX_REMAINDER_WIDTH: usize = 9;

struct Buffers {
    /// The ends of the quotients, then the positions. Each step writes 64, however many are valid.
    positions: [u16; MAX_LENGTH / 2 + 128],
    /// One byte for each bit. All are zero between calls.
    flags: [u8; MAX_LENGTH],
}

thread_local! {
    static BUFFERS: RefCell<Box<Buffers>> =
        RefCell::new(Box::new(Buffers { positions: [0; _], flags: [0; _] }));
}

pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt")
}

/// Writes the indices of the first `count` set bits of `bytes` to `ends`, and returns the last.
/// It must be below `length`.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
fn find_quotient_ends(
    bytes: &[u8],
    count: usize,
    length: usize,
    ends: &mut [u16],
) -> Result<usize, VerifyError> {
    let indices: __m512i = bytemuck::cast(std::array::from_fn::<u8, 64, _>(|index| index as u8));
    let mut end_count = 0;
    for word_start in (0..length.min(bytes.len() * 8)).step_by(64) {
        let word = load_word(bytes, word_start / 8);
        let [low, high]: [__m256i; 2] = bytemuck::cast(_mm512_maskz_compress_epi8(word, indices));
        let offset = _mm512_set1_epi16(word_start as i16);
        let new_ends: [u16; 64] = bytemuck::cast([
            _mm512_add_epi16(_mm512_cvtepu8_epi16(low), offset),
            _mm512_add_epi16(_mm512_cvtepu8_epi16(high), offset),
        ]);
        ends.get_mut(end_count..end_count + 64).ok_or(OUT_OF_RANGE)?.copy_from_slice(&new_ends);
        end_count += word.count_ones() as usize;
        if end_count >= count {
            return Ok(usize::from(*get_checked(ends, count - 1)?));
        }
    }
    Err(TRUNCATED)
}

/// Returns the inclusive prefix sums of 32 lanes whose total fits a lane.
#[inline]
#[target_feature(enable = "avx512bw")]
fn sum_prefixes(values: __m512i) -> __m512i {
    let zero = _mm512_setzero_si512();
    let values = _mm512_add_epi16(values, _mm512_slli_epi64::<16>(values));
    let values = _mm512_add_epi16(values, _mm512_slli_epi64::<32>(values));
    let totals = _mm512_shufflehi_epi16::<0xff>(_mm512_shufflelo_epi16::<0xff>(values));
    let carries = _mm512_alignr_epi64::<7>(totals, zero);
    let carries = _mm512_add_epi16(carries, _mm512_alignr_epi64::<7>(carries, zero));
    let carries = _mm512_add_epi16(carries, _mm512_alignr_epi64::<6>(carries, zero));
    _mm512_add_epi16(values, _mm512_add_epi16(carries, _mm512_alignr_epi64::<4>(carries, zero)))
}

/// Turns the quotient ends in `blocks` into positions. Lanes after the last position are undefined.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi")]
fn add_remainders(blocks: &mut [[u16; 32]], remainders: &[u8], width: usize) {
    let mut indices: __m512i = bytemuck::cast(std::array::from_fn::<u16, 32, _>(|it| it as u16));
    let widths = _mm512_set1_epi16(width as i16);
    let bit_offsets = _mm512_mullo_epi16(indices, widths);
    let byte_pairs = _mm512_add_epi16(
        _mm512_mullo_epi16(_mm512_srli_epi16::<3>(bit_offsets), _mm512_set1_epi16(0x0101)),
        _mm512_set1_epi16(0x0100),
    );
    let shifts = _mm512_and_si512(bit_offsets, _mm512_set1_epi16(7));
    let mask = _mm512_set1_epi16((1 << width) - 1);
    let mut earlier_sum = _mm512_setzero_si512();
    for (block_index, block) in blocks.iter_mut().enumerate() {
        let rest = remainders.get(block_index * 4 * width..).unwrap_or_default();
        let bytes = rest.first_chunk::<64>().copied().unwrap_or_else(|| {
            let mut bytes = [0; 64];
            bytes.iter_mut().zip(rest).for_each(|(byte, value)| *byte = *value);
            bytes
        });
        let pairs = _mm512_permutexvar_epi8(byte_pairs, bytemuck::cast(bytes));
        let sums = sum_prefixes(_mm512_and_si512(_mm512_srlv_epi16(pairs, shifts), mask));
        let quotient_sums = _mm512_sub_epi16(bytemuck::cast(*block), indices);
        *block = bytemuck::cast(_mm512_add_epi16(
            _mm512_add_epi16(_mm512_sllv_epi16(quotient_sums, widths), indices),
            _mm512_add_epi16(sums, earlier_sum),
        ));
        let total = _mm512_permutexvar_epi16(_mm512_set1_epi16(31), sums);
        earlier_sum = _mm512_add_epi16(earlier_sum, total);
        indices = _mm512_add_epi16(indices, _mm512_set1_epi16(32));
    }
}

/// Reads `count` positions, from 1 to half of `length`, and sets their bits in the zeroed `words`.
/// `length` and the remainders' `width` must be within this module's limits.
#[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,popcnt")]
pub(super) fn read_listed_bits(
    input: &mut Input,
    words: &mut [Word],
    count: usize,
    length: usize,
    width: usize,
) -> Result<(), VerifyError> {
    BUFFERS.with_borrow_mut(|buffers| {
        let Buffers { positions, flags } = &mut **buffers;
        let remainders = input.0;
        input.read_bytes((count * width).div_ceil(8))?;
        let quotient_end = find_quotient_ends(input.0, count, length, positions)?;
        // The remainders sum to less than `length` too, so no lane overflows.
        let is_bounded = ((quotient_end + 1 - count) << width) + count <= length;
        let blocks = positions.as_chunks_mut().0.get_mut(..count.div_ceil(32));
        add_remainders(blocks.ok_or(OUT_OF_RANGE)?, remainders, width);
        let positions = get_checked(positions, ..count)?;
        require(
            is_bounded && positions.last().is_some_and(|last| usize::from(*last) < length),
            "a bit position exceeds the bitfield",
        )?;
        input.finish_positions(remainders, count * width, quotient_end)?;

        // Byte stores are independent of each other, unlike updates of the same word.
        for position in positions {
            *flags.get_mut(usize::from(*position) % MAX_LENGTH).ok_or(OUT_OF_RANGE)? = u8::MAX;
        }
        let words = words.get_mut(..length.div_ceil(64)).ok_or(OUT_OF_RANGE)?;
        for (word, flags) in words.iter_mut().zip(flags.as_chunks_mut().0) {
            let flags = std::mem::replace(flags, [0; 64]);
            *word = _mm512_movepi8_mask(bytemuck::cast(flags)).to_le_bytes();
        }
        Ok(())
    })
}

/// `Input::read_relative_bitfield`, compiled with `pdep` and `popcnt` inline.
#[target_feature(enable = "avx512bw,bmi2,popcnt")]
pub(super) fn read_relative_bitfield(
    input: &mut Input,
    words: &mut [Word],
    reference: &[u8],
    length: usize,
    scratch: &mut Vec<Word>,
) -> Result<(), VerifyError> {
    input.read_parts(words, reference, length, scratch, |bits, mask| _pdep_u64(bits, mask))
}
