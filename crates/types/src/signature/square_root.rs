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
    /// The negated inverse of the modulus, modulo a limb.
    inverse: u64,
    /// Converts a number to Montgomery form.
    radix_squared: U384,
    /// The curve's constant in that form.
    four: U384,
    /// The curve's constant divided by the radix.
    reduced_four: U384,
    /// Converts a number to the Montgomery form of `blst`.
    blst_factor: U384,
}

static CONSTANTS: LazyLock<Constants> = LazyLock::new(|| {
    let compute_power = |exponent: usize| U384::from(2).pow_mod(U384::from(exponent), MODULUS);
    let inverse = MODULUS.inv_ring().expect("the modulus is odd").wrapping_neg();
    Constants {
        inverse: inverse.as_limbs()[0] & LIMB_MASK,
        radix_squared: compute_power(2 * LIMB_COUNT * LIMB_BITS),
        four: compute_power(LIMB_COUNT * LIMB_BITS + 2),
        reduced_four: compute_power(LIMB_COUNT * LIMB_BITS - 2)
            .inv_mod(MODULUS)
            .expect("the modulus is prime"),
        blst_factor: compute_power(LIMB_COUNT * LIMB_BITS + U384::BITS),
    }
});

fn split_numbers(numbers: [U384; LANE_COUNT]) -> Elements {
    let split_limb =
        |index: usize| numbers.map(|it| (it >> (index * LIMB_BITS)).as_limbs()[0] & LIMB_MASK);
    std::array::from_fn(|index| bytemuck::cast(split_limb(index)))
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn broadcast(number: U384) -> Elements {
    let split_limb = |index: usize| (number >> (index * LIMB_BITS)).as_limbs()[0] & LIMB_MASK;
    std::array::from_fn(|index| _mm512_set1_epi64(split_limb(index) as i64))
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn add_elements(left: &Elements, right: &Elements) -> Elements {
    propagate_carries(std::array::from_fn(|index| _mm512_add_epi64(left[index], right[index])))
}

/// Returns a bit for each lane.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn compare_elements(left: &Elements, right: &Elements) -> u8 {
    left.iter()
        .zip(right)
        .fold(u8::MAX, |mask, it| _mm512_mask_cmpeq_epi64_mask(mask, *it.0, *it.1))
}

fn join_limbs(elements: Elements) -> [U384; LANE_COUNT] {
    let limbs: [[u64; LANE_COUNT]; LIMB_COUNT] = bytemuck::cast(elements);
    std::array::from_fn(|lane| {
        limbs.iter().rev().fold(U384::ZERO, |sum, it| (sum << LIMB_BITS) | U384::from(it[lane]))
    })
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

/// The modulus and `Constants::inverse` in each lane.
struct Field(Elements, __m512i);

impl Field {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn new() -> Self {
        Self(broadcast(MODULUS), _mm512_set1_epi64(CONSTANTS.inverse as i64))
    }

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
    let field = Field::new();
    let x = field.multiply(&split_numbers(x_coordinates), &broadcast(CONSTANTS.radix_squared));
    let x_cubed = field.multiply(&field.multiply(&x, &x), &x);
    let y_squared = add_elements(&x_cubed, &broadcast(CONSTANTS.four));
    // The modulus is 3 modulo 4.
    let y = field.exponentiate(&y_squared, (MODULUS >> 2) + U384::ONE);
    join_limbs(field.multiply(&y, &broadcast(U384::ONE)))
}

/// Returns each y in the Montgomery form of `blst`, only if all points are on the curve. The coordinates are
/// below the modulus. It also refuses about one valid point in 2^34, for which a product exceeds the modulus.
#[target_feature(enable = "avx512ifma")]
pub(super) fn convert_y_coordinates(points: [[U384; 2]; LANE_COUNT]) -> Option<[U384; LANE_COUNT]> {
    let field = Field::new();
    let [x, y] = [0, 1].map(|axis| split_numbers(points.map(|point| point[axis])));
    // Both sides of the equation are divided by the radix.
    let converted_x = field.multiply(&x, &broadcast(CONSTANTS.radix_squared));
    let x_cubed = field.multiply(&field.multiply(&x, &x), &converted_x);
    let left = field.multiply(&y, &y);
    let right = add_elements(&x_cubed, &broadcast(CONSTANTS.reduced_four));
    let valid_lanes =
        compare_elements(&left, &right) | compare_elements(&add_elements(&left, &field.0), &right);
    let converted = join_limbs(field.multiply(&y, &broadcast(CONSTANTS.blst_factor)));
    (valid_lanes == u8::MAX && converted.iter().all(|y| *y < MODULUS)).then_some(converted)
}
