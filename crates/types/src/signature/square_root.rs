//! Computes and checks the y coordinates of eight points at once, with AVX-512 IFMA. See `journal/key-hints.md`.

use std::arch::x86_64::*;
use std::sync::LazyLock;

use alloy_primitives::aliases::U384;

pub(super) const LANE_COUNT: usize = 8;
const LIMB_COUNT: usize = 8;
const LIMB_BITS: usize = 52;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
const WINDOW_BITS: usize = 4;

pub(super) const MODULUS: U384 = U384::from_be_bytes(super::key_hint::MODULUS);

/// Repeats `$body` with each value of `$index`, so that arrays that it indexes stay in registers.
macro_rules! unroll {
    ($index:ident in [$($value:literal)*] $body:block) => { $({ let $index: usize = $value; $body })* };
}

/// One number in each lane, in Montgomery form. Its limbs have 35 spare bits, so nothing is reduced fully.
type Elements = [__m512i; LIMB_COUNT];

struct Constants {
    field: Field,
    one: Elements,
    /// Converts a number to Montgomery form.
    radix_squared: Elements,
    /// The curve's constant in that form.
    four: Elements,
    /// The curve's constant divided by the radix.
    reduced_four: Elements,
    /// Converts a number to the Montgomery form of `blst`.
    blst_factor: Elements,
}

static CONSTANTS: LazyLock<Constants> = LazyLock::new(|| {
    const RADIX_BITS: usize = LIMB_COUNT * LIMB_BITS;
    let broadcast = |number: U384| -> Elements {
        let get_limb = |index: usize| (number >> (index * LIMB_BITS)).as_limbs()[0] & LIMB_MASK;
        std::array::from_fn(|index| bytemuck::cast([get_limb(index); LANE_COUNT]))
    };
    let compute_power = |exponent: usize| U384::from(2).pow_mod(U384::from(exponent), MODULUS);
    let inverse = MODULUS.inv_ring().expect("the modulus is odd").wrapping_neg();
    let reduced_four = compute_power(RADIX_BITS - 2).inv_mod(MODULUS);
    Constants {
        field: Field(broadcast(MODULUS), broadcast(inverse)[0]),
        one: broadcast(U384::ONE),
        radix_squared: broadcast(compute_power(2 * RADIX_BITS)),
        four: broadcast(compute_power(RADIX_BITS + 2)),
        reduced_four: broadcast(reduced_four.expect("the modulus is prime")),
        blst_factor: broadcast(compute_power(RADIX_BITS + U384::BITS)),
    }
});

/// Returns the 64 bits from `start` on of each lane's number, whose `digits` have `digit_bits` each.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn extract_bits(digits: &[__m512i], digit_bits: usize, start: usize) -> __m512i {
    let mut bits = _mm512_setzero_si512();
    for (index, digit) in digits.iter().enumerate().skip(start / digit_bits).take(3) {
        // A shift by 64 bits or more gives zero.
        let shift = _mm512_set1_epi64((index * digit_bits).abs_diff(start) as i64);
        let shifted = match index * digit_bits < start {
            true => _mm512_srlv_epi64(*digit, shift),
            false => _mm512_sllv_epi64(*digit, shift),
        };
        bits = _mm512_or_si512(bits, shifted);
    }
    bits
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn split_numbers(numbers: [U384; LANE_COUNT]) -> Elements {
    let mut words = [[0; LANE_COUNT]; U384::LIMBS];
    for (lane, number) in numbers.iter().enumerate() {
        words.iter_mut().zip(number.as_limbs()).for_each(|(lanes, word)| lanes[lane] = *word);
    }
    let words: [__m512i; U384::LIMBS] = bytemuck::cast(words);
    let mut elements = [_mm512_set1_epi64(LIMB_MASK as i64); LIMB_COUNT];
    unroll!(index in [0 1 2 3 4 5 6 7] {
        elements[index] = _mm512_and_si512(elements[index], extract_bits(&words, 64, index * LIMB_BITS));
    });
    elements
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn join_limbs(elements: Elements) -> [U384; LANE_COUNT] {
    let mut words = [[0; LANE_COUNT]; U384::LIMBS];
    unroll!(index in [0 1 2 3 4 5] { words[index] = bytemuck::cast(extract_bits(&elements, LIMB_BITS, index * 64)); });
    let mut numbers = [[0; U384::LIMBS]; LANE_COUNT];
    for (index, lanes) in words.iter().enumerate() {
        numbers.iter_mut().zip(lanes).for_each(|(number, word)| number[index] = *word);
    }
    numbers.map(U384::from_limbs)
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn add_elements(left: &Elements, right: &Elements) -> Elements {
    let mut sum = *left;
    for (limb, term) in sum.iter_mut().zip(right) {
        *limb = _mm512_add_epi64(*limb, *term);
    }
    propagate_carries(sum)
}

/// Returns a bit for each lane.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn compare_elements(left: &Elements, right: &Elements) -> u8 {
    let mut mask = u8::MAX;
    for (left, right) in left.iter().zip(right) {
        mask = _mm512_mask_cmpeq_epi64_mask(mask, *left, *right);
    }
    mask
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn propagate_carries(mut elements: Elements) -> Elements {
    for index in 1..LIMB_COUNT {
        let carry = _mm512_srli_epi64::<{ LIMB_BITS as u32 }>(elements[index - 1]);
        elements[index] = _mm512_add_epi64(elements[index], carry);
        elements[index - 1] =
            _mm512_and_si512(elements[index - 1], _mm512_set1_epi64(LIMB_MASK as i64));
    }
    elements
}

/// The modulus, and its negated inverse modulo a limb, in each lane.
struct Field(Elements, __m512i);

impl Field {
    /// Adds `factor` times `elements` to the limbs of `sum` from `offset` on.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn add_product(
        sum: &mut [__m512i; 2 * LIMB_COUNT],
        offset: usize,
        factor: __m512i,
        elements: &[__m512i],
    ) {
        for (index, limb) in (offset..).zip(elements) {
            sum[index] = _mm512_madd52lo_epu64(sum[index], factor, *limb);
            sum[index + 1] = _mm512_madd52hi_epu64(sum[index + 1], factor, *limb);
        }
    }

    /// Montgomery's reduction.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn reduce_product(&self, mut sum: [__m512i; 2 * LIMB_COUNT]) -> Elements {
        unroll!(index in [0 1 2 3 4 5 6 7] {
            let factor = _mm512_madd52lo_epu64(_mm512_setzero_si512(), sum[index], self.1);
            Self::add_product(&mut sum, index, factor, &self.0);
            let carry = _mm512_srli_epi64::<{ LIMB_BITS as u32 }>(sum[index]);
            sum[index + 1] = _mm512_add_epi64(sum[index + 1], carry);
        });
        propagate_carries(sum.as_chunks().0[1])
    }

    #[target_feature(enable = "avx512ifma")]
    fn multiply(&self, left: &Elements, right: &Elements) -> Elements {
        let mut sum = [_mm512_setzero_si512(); _];
        unroll!(index in [0 1 2 3 4 5 6 7] { Self::add_product(&mut sum, index, left[index], right); });
        self.reduce_product(sum)
    }

    /// Returns `base` to the power of `exponent`, which is not zero.
    #[target_feature(enable = "avx512ifma")]
    fn exponentiate(&self, base: &Elements, exponent: U384) -> Elements {
        let mut powers = [*base; (1 << WINDOW_BITS) - 1];
        for index in 1..powers.len() {
            powers[index] = self.multiply(&powers[index - 1], base);
        }
        let mut digits = exponent.to_base_be(1 << WINDOW_BITS).map(|digit| digit as usize);
        let mut result = powers[digits.next().expect("the exponent is not zero") - 1];
        for digit in digits {
            for _ in 0..WINDOW_BITS {
                result = self.multiply(&result, &result);
            }
            if digit > 0 {
                result = self.multiply(&result, &powers[digit - 1]);
            }
        }
        result
    }
}

/// Returns for each x one of the two y of the curve y² = x³ + 4, or any number if it has none.
#[target_feature(enable = "avx512ifma")]
pub(super) fn compute_y_coordinates(x_coordinates: [U384; LANE_COUNT]) -> [U384; LANE_COUNT] {
    let field = &CONSTANTS.field;
    let x = field.multiply(&split_numbers(x_coordinates), &CONSTANTS.radix_squared);
    let x_cubed = field.multiply(&field.multiply(&x, &x), &x);
    let y_squared = add_elements(&x_cubed, &CONSTANTS.four);
    // The modulus is 3 modulo 4.
    let y = field.exponentiate(&y_squared, (MODULUS >> 2) + U384::ONE);
    join_limbs(field.multiply(&y, &CONSTANTS.one))
}

/// Returns each y in the Montgomery form of `blst`, only if all points are on the curve. The coordinates are
/// below the modulus. It also refuses about one valid point in 2^34, for which a product exceeds the modulus.
#[target_feature(enable = "avx512ifma")]
pub(super) fn convert_y_coordinates(
    [x_coordinates, y_coordinates]: [[U384; LANE_COUNT]; 2],
) -> Option<[U384; LANE_COUNT]> {
    let field = &CONSTANTS.field;
    let (x, y) = (split_numbers(x_coordinates), split_numbers(y_coordinates));
    // Both sides of the equation are divided by the radix.
    let converted_x = field.multiply(&x, &CONSTANTS.radix_squared);
    let x_cubed = field.multiply(&field.multiply(&x, &x), &converted_x);
    let left = field.multiply(&y, &y);
    let right = add_elements(&x_cubed, &CONSTANTS.reduced_four);
    let valid_lanes =
        compare_elements(&left, &right) | compare_elements(&add_elements(&left, &field.0), &right);
    let converted = join_limbs(field.multiply(&y, &CONSTANTS.blst_factor));
    (valid_lanes == u8::MAX && converted.iter().all(|y| *y < MODULUS)).then_some(converted)
}
