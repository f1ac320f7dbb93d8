//! Bitfields near their entropy, with exactly one valid encoding each.
//!
//! A decoded bitfield is a whole number of little-endian words, with zeros after its last bit.
#![cfg_attr(not(test), deny(clippy::indexing_slicing))]
#![expect(
    clippy::arithmetic_side_effects,
    reason = "counts and lengths are at most 2^20 and the input has under 2^32 bits, so no result exceeds 2^53"
)]

#[cfg(target_arch = "x86_64")]
mod avx512;

use cassowary_types::iter_set_bits;

use super::codec::{Input, TRUNCATED, write_varint};
use super::{OUT_OF_RANGE, VerifyError, require};

pub(super) type Word = [u8; 8];

/// Returns the 64 bits from byte `offset` on. Bytes past the end read as zero.
#[inline]
fn load_word(bytes: &[u8], offset: usize) -> u64 {
    match bytes.get(offset..offset + 8).and_then(|word| word.first_chunk()) {
        Some(word) => u64::from_le_bytes(*word),
        None => load_last_word(bytes, offset),
    }
}

/// Out of line, because its loop would take the registers of the decoder's.
#[cold]
#[inline(never)]
fn load_last_word(bytes: &[u8], offset: usize) -> u64 {
    bytes.iter().skip(offset).rev().fold(0, |word, byte| word << 8 | u64::from(*byte))
}

/// Returns a word whose lowest `width` bits are set.
#[inline]
fn get_low_mask(width: usize) -> u64 {
    !u64::MAX.unbounded_shl(width as u32)
}

/// Returns `width` (at most 64) bits from `bit_index` on.
#[inline]
fn load_bits(bytes: &[u8], bit_index: usize, width: usize) -> u64 {
    let offset = bit_index / 8;
    let words =
        u128::from(load_word(bytes, offset + 8)) << 64 | u128::from(load_word(bytes, offset));
    (words >> (bit_index % 8)) as u64 & get_low_mask(width)
}

#[inline(always)]
fn count_ones(bytes: &[u8]) -> usize {
    let (words, rest) = bytes.as_chunks();
    let mut one_count = load_word(rest, 0).count_ones();
    for word in words {
        one_count += u64::from_le_bytes(*word).count_ones();
    }
    one_count as usize
}

/// Returns the Rice parameter for `count` (at least 1) positions below `length`.
fn get_remainder_width(count: usize, length: usize) -> usize {
    (length.saturating_sub(count) / count).max(1).ilog2() as usize
}

/// Yields, for each word of a `reference` of `length` bits, the bits that equal `value`.
fn iter_masks(reference: &[u8], length: usize, value: bool) -> impl Iterator<Item = u64> {
    let inversion = if value { 0 } else { u64::MAX };
    (0..length).step_by(64).map(move |start| {
        (load_word(reference, start / 8) ^ inversion) & get_low_mask(length - start)
    })
}

/// Writes the Rice code of the gaps between `count` strictly increasing positions below `length`.
/// All remainders precede all unary quotients, so that the decoder finds each without a dependency
/// on the previous one.
#[expect(clippy::indexing_slicing, reason = "it encodes this node's own data")]
pub(super) fn write_positions(
    output: &mut Vec<u8>,
    positions: impl Iterator<Item = usize>,
    count: usize,
    length: usize,
) {
    if count == 0 {
        return;
    }
    let width = get_remainder_width(count, length);
    let mut remainder_index = output.len() * 8;
    let mut quotient_index = remainder_index + (count * width).next_multiple_of(8);
    output.resize((quotient_index + count + (length >> width)) / 8 + 8, 0);
    let mut next_position = 0;
    for position in positions {
        let gap = position - next_position;
        let remainder = ((gap & ((1 << width) - 1)) as u64) << (remainder_index % 8);
        for (byte, bits) in output[remainder_index / 8..].iter_mut().zip(remainder.to_le_bytes()) {
            *byte |= bits;
        }
        quotient_index += gap >> width;
        output[quotient_index / 8] |= 1 << (quotient_index % 8);
        (next_position, remainder_index) = (position + 1, remainder_index + width);
        quotient_index += 1;
    }
    output.truncate(quotient_index.div_ceil(8));
}

/// Writes the positions of the less frequent bit value among the first `length` bits of `bytes`.
pub(super) fn write_bitfield(output: &mut Vec<u8>, bytes: &[u8], length: usize) {
    let one_count = count_ones(bytes);
    let lists_zeros = one_count * 2 > length;
    let count = if lists_zeros { length - one_count } else { one_count };
    let listed_bits: Vec<Word> =
        iter_masks(bytes, length, !lists_zeros).map(u64::to_le_bytes).collect();
    write_varint(output, count as u64 * 2 + u64::from(lists_zeros));
    write_positions(output, iter_set_bits(listed_bits.as_flattened()), count, length);
}

/// Writes two bitfields: the bits of `bytes` where `reference` has zeros, and where it has ones.
/// Late votes fill only the zeros of the earlier aggregate, so the second has almost no entropy.
#[expect(clippy::indexing_slicing, reason = "it encodes this node's own data")]
pub(super) fn write_relative_bitfield(
    output: &mut Vec<u8>,
    bytes: &[u8],
    reference: &[u8],
    length: usize,
) {
    for value in [false, true] {
        let mut part = vec![0; length / 8 + 16];
        let mut part_length = 0;
        for (index, mask) in iter_masks(reference, length, value).enumerate() {
            let bits = extract_bits(load_word(bytes, index * 8), mask);
            let shifted_bits = (u128::from(bits) << (part_length % 8)).to_le_bytes();
            part[part_length / 8..]
                .iter_mut()
                .zip(shifted_bits)
                .for_each(|(byte, bits)| *byte |= bits);
            part_length += mask.count_ones() as usize;
        }
        write_bitfield(output, &part, part_length);
    }
}

/// Packs the bits of `word` under `mask` into the lowest bits.
fn extract_bits(word: u64, mask: u64) -> u64 {
    let (mut bits, mut remaining_bits) = (0, word & mask);
    while remaining_bits != 0 {
        bits |= 1 << (mask & get_low_mask(remaining_bits.trailing_zeros() as usize)).count_ones();
        remaining_bits &= remaining_bits - 1;
    }
    bits
}

/// Spreads the lowest bits of `bits` over the set bits of `mask`, and ignores the others.
#[inline]
fn deposit_bits(bits: u64, mask: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("bmi2") {
        // SAFETY: the CPU has the instruction.
        #[allow(unsafe_code)]
        return unsafe { std::arch::x86_64::_pdep_u64(bits, mask) };
    }
    deposit_bits_portably(bits, mask)
}

fn deposit_bits_portably(mut bits: u64, mut mask: u64) -> u64 {
    let mut word = 0;
    while bits != 0 && mask != 0 {
        word |= mask & mask.wrapping_neg() & (bits & 1).wrapping_neg();
        (bits, mask) = (bits >> 1, mask & mask.wrapping_sub(1));
    }
    word
}

impl Input<'_> {
    /// Reads what `write_positions` wrote, and passes each position to `visit`. On an error some of
    /// them may have exceeded `length`.
    #[inline]
    pub fn read_positions(
        &mut self,
        count: usize,
        length: usize,
        mut visit: impl FnMut(usize),
    ) -> Result<(), VerifyError> {
        if count == 0 {
            return Ok(());
        }
        let (width, remainders) = (get_remainder_width(count, length), self.0);
        self.read_bytes((count * width).div_ceil(8))?;
        // One word of quotients at a time, in three loops that are small enough to stay in registers.
        let mut positions = [0_usize; 64];
        let (mut index, mut word_start, mut remainder_sum) = (0, 0, 0);
        let (mut position, mut quotient_end) = (0, 0);
        while index < count {
            if word_start >= self.0.len() * 8 {
                return Err(TRUNCATED);
            }
            let mut word = load_word(self.0, word_start / 8);
            let position_count = (word.count_ones() as usize).min(count - index);
            let positions = positions.get_mut(..position_count).ok_or(OUT_OF_RANGE)?;
            for position in positions.iter_mut() {
                quotient_end = word_start + word.trailing_zeros() as usize;
                word &= word - 1;
                *position = quotient_end;
            }
            for positions in positions.chunks_mut(56 / width.max(1)) {
                let mut bits = load_word(remainders, index * width / 8) >> (index * width % 8);
                for output in positions {
                    remainder_sum += (bits & get_low_mask(width)) as usize;
                    bits >>= width;
                    position = ((*output - index) << width) + remainder_sum + index;
                    *output = position;
                    index += 1;
                }
            }
            positions.iter().copied().for_each(&mut visit);
            word_start += 64;
        }
        require(position < length, "a bit position exceeds the bitfield")?;
        self.finish_positions(remainders, count * width, quotient_end)
    }

    /// Checks the padding of the remainders and of the quotients, and skips the quotients.
    fn finish_positions(
        &mut self,
        remainders: &[u8],
        remainder_bit_count: usize,
        quotient_end: usize,
    ) -> Result<(), VerifyError> {
        let is_padding_zero = |bytes, bit_count: usize| {
            load_bits(bytes, bit_count, bit_count.next_multiple_of(8) - bit_count) == 0
        };
        require(
            is_padding_zero(remainders, remainder_bit_count)
                && is_padding_zero(self.0, quotient_end + 1),
            "a padding bit is set",
        )?;
        self.read_bytes(quotient_end / 8 + 1).map(drop)
    }

    /// Sets the bits that `write_bitfield` listed in the zeroed `words`, and returns whether they
    /// are the zeros.
    fn read_listed_bits(&mut self, words: &mut [Word], length: usize) -> Result<bool, VerifyError> {
        // An odd prefix lists the zeros, which must then be a strict minority.
        let prefix = self.read_count(length)?;
        let (count, lists_zeros) = (prefix / 2, prefix % 2 == 1);
        #[cfg(target_arch = "x86_64")]
        if count > 0 && length <= avx512::MAX_LENGTH && avx512::is_supported() {
            let width = get_remainder_width(count, length);
            if width <= avx512::MAX_REMAINDER_WIDTH {
                // SAFETY: the CPU has the instructions.
                #[allow(unsafe_code)]
                let result = unsafe { avx512::read_listed_bits(self, words, count, length, width) };
                return result.map(|()| lists_zeros);
            }
        }
        self.read_listed_bits_portably(words, count, length).map(|()| lists_zeros)
    }

    fn read_listed_bits_portably(
        &mut self,
        words: &mut [Word],
        count: usize,
        length: usize,
    ) -> Result<(), VerifyError> {
        // The current word stays in a register: reloading it would serialize the loop on the store.
        let (mut word, mut word_index) = (0_u64, 0);
        self.read_positions(count, length, |position| {
            word = std::hint::select_unpredictable(position / 64 == word_index, word, 0)
                | 1 << (position % 64);
            word_index = position / 64;
            if let Some(output) = words.get_mut(word_index) {
                *output = word.to_le_bytes();
            }
        })
    }

    /// Reads what `write_bitfield` wrote into the zeroed `words`.
    pub fn read_bitfield(&mut self, words: &mut [Word], length: usize) -> Result<(), VerifyError> {
        if self.read_listed_bits(words, length)? {
            words.as_flattened_mut().iter_mut().for_each(|byte| *byte = !*byte);
            if let Some(word) = words.get_mut(length / 64) {
                *word = (u64::from_le_bytes(*word) & get_low_mask(length % 64)).to_le_bytes();
            }
        }
        Ok(())
    }

    /// Reads what `write_relative_bitfield` wrote into the zeroed `words`.
    pub fn read_relative_bitfield(
        &mut self,
        words: &mut [Word],
        reference: &[u8],
        length: usize,
        scratch: &mut Vec<Word>,
    ) -> Result<(), VerifyError> {
        #[cfg(target_arch = "x86_64")]
        if avx512::is_supported() {
            // SAFETY: the CPU has the instructions.
            #[allow(unsafe_code)]
            return unsafe {
                avx512::read_relative_bitfield(self, words, reference, length, scratch)
            };
        }
        self.read_parts(words, reference, length, scratch, deposit_bits)
    }

    /// The body of `read_relative_bitfield`. It is inlined to use its caller's CPU features.
    #[inline(always)]
    fn read_parts(
        &mut self,
        words: &mut [Word],
        reference: &[u8],
        length: usize,
        scratch: &mut Vec<Word>,
        deposit_bits: impl Fn(u64, u64) -> u64,
    ) -> Result<(), VerifyError> {
        let one_count = count_ones(reference);
        for (value, part_length) in [(false, length - one_count), (true, one_count)] {
            // Disjoint votes are the common case.
            if let Some(rest) = self.0.strip_prefix(&[0]) {
                self.0 = rest;
                continue;
            }
            scratch.clear();
            scratch.resize(part_length.div_ceil(64) + 2, Word::default());
            let lists_zeros = self.read_listed_bits(scratch, part_length)?;
            let mut bit_index = 0;
            for (word, mask) in words.iter_mut().zip(iter_masks(reference, length, value)) {
                let width = mask.count_ones() as usize;
                let pair = scratch.get(bit_index / 64..bit_index / 64 + 2);
                let Some(&[low, high]) = pair else { return Err(OUT_OF_RANGE) };
                let pair = u128::from_le_bytes(bytemuck::cast([low, high]));
                let bits = (pair >> (bit_index % 64)) as u64;
                let listed_bits = deposit_bits(bits, mask);
                let bits = if lists_zeros { listed_bits ^ mask } else { listed_bits };
                *word = (u64::from_le_bytes(*word) | bits).to_le_bytes();
                bit_index += width;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn generate_bitfield(length: usize) -> impl Strategy<Value = Vec<Word>> {
        let density = prop_oneof![Just(0.0), Just(1.0), 0.0..=1.0];
        let bits = density.prop_flat_map(move |density| {
            prop::collection::vec(prop::bool::weighted(density), length)
        });
        let pack_word =
            |bits: &[bool]| bits.iter().rev().fold(0, |word, bit| word << 1 | u64::from(*bit));
        bits.prop_map(move |bits| {
            bits.chunks(64).map(|bits| pack_word(bits).to_le_bytes()).collect()
        })
    }

    fn generate_pair() -> impl Strategy<Value = (usize, Vec<Word>, Vec<Word>)> {
        prop_oneof![0..700_usize, Just(128)].prop_flat_map(|length| {
            (Just(length), generate_bitfield(length), generate_bitfield(length))
        })
    }

    proptest! {
        #[test]
        fn decoders_agree_on_valid_and_damaged_input(
            (length, words) in prop_oneof![1..700_usize, 32_700..=32_768_usize]
                .prop_flat_map(|length| (Just(length), generate_bitfield(length))),
            thinning_count in 0..10_u32,
            changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 0..3),
            suffix in prop::collection::vec(any::<u8>(), 0..80),
        ) {
            let thin_word = |word: &Word| {
                let word = u64::from_le_bytes(*word);
                (0..thinning_count).fold(word, |bits, shift| bits & word >> shift).to_le_bytes()
            };
            let words: Vec<Word> = words.iter().map(thin_word).collect();
            let mut encoding = Vec::new();
            write_bitfield(&mut encoding, words.as_flattened(), length);
            changes.iter().for_each(|(index, byte)| *index.get_mut(&mut encoding) = *byte);
            encoding.extend(suffix);

            let (mut input, mut decoded) = (Input(&encoding), vec![Word::default(); words.len()]);
            let (mut portable_input, mut expected) = (Input(&encoding), decoded.clone());
            let is_accepted = input.read_listed_bits(&mut decoded, length).is_ok();
            let expected_result = portable_input.read_count(length).and_then(|prefix| {
                portable_input.read_listed_bits_portably(&mut expected, prefix / 2, length)
            });
            prop_assert_eq!(is_accepted, expected_result.is_ok());
            prop_assert!(!is_accepted || (decoded, input.0) == (expected, portable_input.0));
        }

        #[test]
        fn deposit_inverts_extract_on_every_cpu(word: u64, mask: u64) {
            prop_assert_eq!(deposit_bits(extract_bits(word, mask), mask), word & mask);
            prop_assert_eq!(deposit_bits_portably(extract_bits(word, mask), mask), word & mask);
            prop_assert_eq!(deposit_bits_portably(u64::MAX, mask), mask);
        }

        #[test]
        fn bitfield_round_trips_within_its_raw_size((length, words, reference) in generate_pair()) {
            let (bytes, reference) = (words.as_flattened(), reference.as_flattened());
            let mut encoding = Vec::new();
            write_bitfield(&mut encoding, bytes, length);
            prop_assert!(encoding.len() <= length / 8 + 4);
            let (mut input, mut decoded) = (Input(&encoding), vec![Word::default(); words.len()]);
            input.read_bitfield(&mut decoded, length).unwrap();
            prop_assert_eq!((&decoded, input.0.len()), (&words, 0));

            let mut encoding = Vec::new();
            write_relative_bitfield(&mut encoding, bytes, reference, length);
            prop_assert!(encoding.len() <= length / 8 + 8);
            let (mut input, mut decoded) = (Input(&encoding), vec![Word::default(); words.len()]);
            input.read_relative_bitfield(&mut decoded, reference, length, &mut Vec::new()).unwrap();
            prop_assert_eq!((&decoded, input.0.len()), (&words, 0));
        }
    }

    #[test]
    fn every_accepted_input_is_the_only_encoding_of_its_value() {
        for length in [0, 1, 7, 8, 21, 40_usize] {
            let reference = (0x00b7_4d2e_91c3 & get_low_mask(length)).to_le_bytes();
            for bytes in (0..1 << 18).map(|word: u32| ((word << 4) | (word % 13)).to_le_bytes()) {
                let (mut input, mut decoded) = (Input(&bytes), [Word::default()]);
                if input.read_bitfield(&mut decoded, length).is_ok() {
                    let mut encoding = Vec::new();
                    write_bitfield(&mut encoding, &decoded[0], length);
                    assert_eq!([&encoding, input.0].concat(), bytes, "length {length}");
                }
                let (mut input, mut decoded) = (Input(&bytes), [Word::default()]);
                if input
                    .read_relative_bitfield(&mut decoded, &reference, length, &mut Vec::new())
                    .is_ok()
                {
                    let mut encoding = Vec::new();
                    write_relative_bitfield(&mut encoding, &decoded[0], &reference, length);
                    assert_eq!([&encoding, input.0].concat(), bytes, "relative, length {length}");
                }
            }
        }
    }
}
