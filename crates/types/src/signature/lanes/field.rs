//! The base field of BLS12-381, with one element in each of eight AVX-512 lanes.

use std::arch::x86_64::*;
use std::ops::{Add, Mul, Sub};
use std::sync::LazyLock;

use alloy_primitives::aliases::U384;
use fearless_simd::{Avx512, kernel};

pub const LANE_COUNT: usize = 8;
const LIMB_COUNT: usize = 8;
const LIMB_BITS: usize = 52;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
/// A product is divided by two to this power, which is the radix of the Montgomery form.
pub const RADIX_BITS: usize = LIMB_COUNT * LIMB_BITS;
/// The largest `Fp::bound`. That multiple of a limb fits a signed lane, and a sum of `MAX_PRODUCT_COUNT`
/// products of such elements is below the modulus times the radix.
const MAX_BOUND: u64 = 1 << 10;
/// Each product adds up to 16 numbers of 52 bits to a lane, and so does the reduction.
const MAX_PRODUCT_COUNT: usize = 12;
/// Ten times the modulus exceeds 2^384.
const LOADED_BOUND: u64 = 10;
const WINDOW_BITS: usize = 4;

pub const MODULUS: U384 = U384::from_be_bytes(crate::signature::key_hint::MODULUS);
const MODULUS_LIMBS: [u64; LIMB_COUNT] = split_number(MODULUS);
/// The negated inverse of the modulus, modulo 2^64.
const NEGATED_INVERSE: u64 = 0x89f3_fffc_fffc_fffd;

/// Repeats `$body` with each value of `$index`, so that arrays that it indexes stay in registers.
macro_rules! unroll {
    ($index:ident in [$($value:literal)*] $body:block) => { $({ let $index: usize = $value; $body })* };
}

/// Returns the limbs that `$limb` yields for each value of `$index`.
macro_rules! map_limbs {
    ($index:ident => $limb:expr) => {{
        let mut result = [_mm512_setzero_si512(); LIMB_COUNT];
        unroll!($index in [0 1 2 3 4 5 6 7] { result[$index] = $limb; });
        result
    }};
}

/// Bit `i` stands for lane `i`.
pub type LaneMask = u8;
/// For each lane, the lane that it takes its element from.
pub type LaneIndices = [u8; LANE_COUNT];
type Limbs = [__m512i; LIMB_COUNT];
type WideLimbs = [__m512i; 2 * LIMB_COUNT];

/// Two elements, the lanes that a product takes from them, and those that it takes from its other factor.
pub type PermutedTerm<'a> = ([&'a Fp; 2], [LaneIndices; 2]);

const fn split_number(mut number: U384) -> [u64; LIMB_COUNT] {
    let (mut limbs, mut index) = ([0; LIMB_COUNT], 0);
    while index < LIMB_COUNT {
        limbs[index] = number.as_limbs()[0] & LIMB_MASK;
        (number, index) = (number.wrapping_shr(LIMB_BITS), index + 1);
    }
    limbs
}

/// Returns two to the power of `exponent`, modulo the modulus.
pub fn compute_power_of_two(exponent: usize) -> U384 {
    U384::from(2).pow_mod(U384::from(exponent), MODULUS)
}

/// The arithmetic that the points of G1 and G2 need.
pub trait Field: Copy + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self> {
    /// Returns the sum of the products of `pairs`, with one reduction.
    fn sum_products(pairs: [(&Self, &Self); 2]) -> Self;
    fn square(&self) -> Self;
    fn negate(&self) -> Self;
    fn multiply_by_integer(&self, factor: u64) -> Self;
    /// Multiplies by three times the constant term of the curve over this field.
    fn multiply_by_3b(&self) -> Self;
    /// Takes the lanes of `mask` from `other`.
    fn blend(&self, mask: LaneMask, other: &Self) -> Self;
    /// Gives each lane the one that `indices` names. The lanes of `other` follow those of `self`.
    fn permute_lanes(&self, other: &Self, indices: LaneIndices) -> Self;
    fn find_zeros(&self) -> LaneMask;
    fn get_simd(&self) -> Avx512;
}

/// Numbers that are not fully reduced. Each limb is below 2^52.
#[derive(Clone, Copy)]
pub struct Fp {
    limbs: Limbs,
    /// Each number is below this multiple of the modulus. It depends only on the operations, and not on their inputs.
    bound: u64,
    pub simd: Avx512,
}

impl Fp {
    #[inline(always)]
    fn new(simd: Avx512, limbs: Limbs, bound: u64) -> Self {
        assert!(bound <= MAX_BOUND, "bound {bound} exceeds MAX_BOUND");
        Self { limbs, bound, simd }
    }

    /// Takes `numbers` as they are, without a conversion to Montgomery form.
    pub fn load(simd: Avx512, numbers: &[U384; LANE_COUNT]) -> Self {
        Self::new(simd, split_numbers(simd, numbers), LOADED_BOUND)
    }

    /// Is `load` with `number` in each lane.
    pub fn broadcast(simd: Avx512, number: U384) -> Self {
        Self::new(simd, broadcast_limbs(simd, split_number(number)), LOADED_BOUND)
    }

    /// Converts plain numbers to Montgomery form.
    pub fn convert_to_montgomery(self) -> Self {
        static RADIX_SQUARED: LazyLock<U384> =
            LazyLock::new(|| compute_power_of_two(2 * RADIX_BITS));
        self * Self::broadcast(self.simd, *RADIX_SQUARED)
    }

    /// Returns the fully reduced products with `factor`. A factor of one leaves the Montgomery form.
    pub fn store_products(self, factor: U384) -> [U384; LANE_COUNT] {
        let product = self * Self::broadcast(self.simd, factor);
        join_limbs(self.simd, &product.limbs).map(|it| it.checked_sub(MODULUS).unwrap_or(it))
    }

    /// Is `Field::sum_products` for up to `MAX_PRODUCT_COUNT` pairs.
    #[inline(always)]
    pub fn sum_many_products(pairs: &[(&Self, &Self)]) -> Self {
        assert!(pairs.len() <= MAX_PRODUCT_COUNT);
        let simd = pairs[0].0.simd;
        Self::new(simd, sum_limb_products(simd, pairs), 2)
    }

    /// Returns the sum, over each of `terms`, of the products of its two elements with the two of `factors`. A factor is
    /// a pair of elements, as in `Field::permute_lanes`.
    #[inline(always)]
    pub fn sum_permuted_products(terms: &[PermutedTerm], factors: [[&Self; 2]; 2]) -> Self {
        assert!(2 * terms.len() <= MAX_PRODUCT_COUNT);
        let simd = factors[0][0].simd;
        Self::new(simd, sum_permuted_limb_products(simd, terms, &factors), 2)
    }

    /// Reduces the numbers if their bound is large, so that a loop can add its last result to the next.
    #[inline(always)]
    pub fn limit_bound(self) -> Self {
        static ONE: LazyLock<U384> = LazyLock::new(|| compute_power_of_two(RADIX_BITS));
        if self.bound > MAX_BOUND / 8 { self * Self::broadcast(self.simd, *ONE) } else { self }
    }

    /// Returns `self` to the power of (modulus - 3) / 4. The modulus is 3 modulo 4, so for a square that is the inverse
    /// of a square root, and for any other element that of a square root of its negation.
    pub fn compute_inverse_root(&self) -> Self {
        let mut powers = [*self; (1 << WINDOW_BITS) - 1];
        for index in 1..powers.len() {
            powers[index] = powers[index - 1] * *self;
        }
        let exponent: U384 = MODULUS >> 2;
        let mut digits = exponent.to_base_be(1 << WINDOW_BITS).map(|digit| digit as usize);
        let mut result = powers[digits.next().expect("the exponent is not zero") - 1];
        for digit in digits {
            for _ in 0..WINDOW_BITS {
                result = result.square();
            }
            if digit > 0 {
                result = Self::sum_many_products(&[(&result, &powers[digit - 1])]);
            }
        }
        result
    }
}

impl Add for Fp {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        let limbs = add_limbs(self.simd, &self.limbs, &other.limbs);
        Self::new(self.simd, limbs, self.bound + other.bound)
    }
}

impl Sub for Fp {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        let limbs = subtract_limbs(self.simd, &self.limbs, &other);
        Self::new(self.simd, limbs, self.bound.saturating_add(other.bound))
    }
}

impl Mul for Fp {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        Self::sum_many_products(&[(&self, &other)])
    }
}

impl Field for Fp {
    #[inline(always)]
    fn get_simd(&self) -> Avx512 {
        self.simd
    }

    #[inline(always)]
    fn sum_products(pairs: [(&Self, &Self); 2]) -> Self {
        Self::sum_many_products(&pairs)
    }

    #[inline(always)]
    fn square(&self) -> Self {
        Self::sum_many_products(&[(self, self)])
    }

    #[inline(always)]
    fn multiply_by_integer(&self, factor: u64) -> Self {
        Self::new(self.simd, scale_limbs(self.simd, &self.limbs, factor), self.bound * factor)
    }

    #[inline(always)]
    fn negate(&self) -> Self {
        Self::new(self.simd, bytemuck::Zeroable::zeroed(), 1) - *self
    }

    /// The curve is y² = x³ + 4.
    #[inline(always)]
    fn multiply_by_3b(&self) -> Self {
        self.multiply_by_integer(12)
    }

    #[inline(always)]
    fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        let limbs = blend_limbs(self.simd, &self.limbs, mask, &other.limbs);
        Self::new(self.simd, limbs, self.bound.max(other.bound))
    }

    #[inline(always)]
    fn permute_lanes(&self, other: &Self, indices: LaneIndices) -> Self {
        let limbs = permute_limbs(self.simd, &self.limbs, &other.limbs, indices);
        Self::new(self.simd, limbs, self.bound.max(other.bound))
    }

    fn find_zeros(&self) -> LaneMask {
        let product = *self * Self::broadcast(self.simd, U384::ONE);
        let compare = |limbs| compare_limbs(self.simd, &product.limbs, limbs);
        compare([0; LIMB_COUNT]) | compare(MODULUS_LIMBS)
    }
}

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

/// `limbs` are signed, and the number that they stand for is not negative.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn propagate_carries(mut limbs: Limbs) -> Limbs {
    unroll!(index in [0 1 2 3 4 5 6] {
        let carry = _mm512_srai_epi64::<{ LIMB_BITS as u32 }>(limbs[index]);
        limbs[index + 1] = _mm512_add_epi64(limbs[index + 1], carry);
        limbs[index] = _mm512_and_si512(limbs[index], _mm512_set1_epi64(LIMB_MASK as i64));
    });
    limbs
}

/// Adds `factor` times `limbs` to `sum` from the limb `offset` on.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn add_row(sum: &mut WideLimbs, offset: usize, factor: __m512i, limbs: &Limbs) {
    unroll!(index in [0 1 2 3 4 5 6 7] {
        sum[offset + index] = _mm512_madd52lo_epu64(sum[offset + index], factor, limbs[index]);
        sum[offset + index + 1] = _mm512_madd52hi_epu64(sum[offset + index + 1], factor, limbs[index]);
    });
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn add_product(sum: &mut WideLimbs, left: &Limbs, right: &Limbs) {
    unroll!(index in [0 1 2 3 4 5 6 7] { add_row(sum, index, left[index], right); });
}

/// Montgomery's reduction. The result is below twice the modulus.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn reduce_sum(mut sum: WideLimbs) -> Limbs {
    let modulus = map_limbs!(index => _mm512_set1_epi64(MODULUS_LIMBS[index] as i64));
    let inverse = _mm512_set1_epi64(NEGATED_INVERSE as i64);
    unroll!(index in [0 1 2 3 4 5 6 7] {
        let factor = _mm512_madd52lo_epu64(_mm512_setzero_si512(), sum[index], inverse);
        add_row(&mut sum, index, factor, &modulus);
        let carry = _mm512_srli_epi64::<{ LIMB_BITS as u32 }>(sum[index]);
        sum[index + 1] = _mm512_add_epi64(sum[index + 1], carry);
    });
    propagate_carries(sum.as_chunks().0[1])
}

kernel! {
    fn split_numbers(_simd: Avx512, numbers: &[U384; LANE_COUNT]) -> Limbs {
        let mut words = [[0; LANE_COUNT]; U384::LIMBS];
        for (lane, number) in numbers.iter().enumerate() {
            words.iter_mut().zip(number.as_limbs()).for_each(|(lanes, word)| lanes[lane] = *word);
        }
        let words: [__m512i; U384::LIMBS] = bytemuck::cast(words);
        let mut limbs = [_mm512_set1_epi64(LIMB_MASK as i64); LIMB_COUNT];
        unroll!(index in [0 1 2 3 4 5 6 7] {
            limbs[index] = _mm512_and_si512(limbs[index], extract_bits(&words, 64, index * LIMB_BITS));
        });
        limbs
    }
}

kernel! {
    fn join_limbs(_simd: Avx512, limbs: &Limbs) -> [U384; LANE_COUNT] {
        let mut words = [[0; LANE_COUNT]; U384::LIMBS];
        unroll!(index in [0 1 2 3 4 5] { words[index] = bytemuck::cast(extract_bits(limbs, LIMB_BITS, index * 64)); });
        let mut numbers = [[0; U384::LIMBS]; LANE_COUNT];
        for (index, lanes) in words.iter().enumerate() {
            numbers.iter_mut().zip(lanes).for_each(|(number, word)| number[index] = *word);
        }
        numbers.map(U384::from_limbs)
    }
}

kernel! {
    #[inline]
    fn broadcast_limbs(_simd: Avx512, limbs: [u64; LIMB_COUNT]) -> Limbs {
        map_limbs!(index => _mm512_set1_epi64(limbs[index] as i64))
    }
}

kernel! {
    fn compare_limbs(_simd: Avx512, limbs: &Limbs, other: [u64; LIMB_COUNT]) -> LaneMask {
        (0..LIMB_COUNT).fold(LaneMask::MAX, |mask, index| {
            _mm512_mask_cmpeq_epi64_mask(mask, limbs[index], _mm512_set1_epi64(other[index] as i64))
        })
    }
}

kernel! {
    #[inline]
    fn add_limbs(_simd: Avx512, left: &Limbs, right: &Limbs) -> Limbs {
        propagate_carries(map_limbs!(index => _mm512_add_epi64(left[index], right[index])))
    }
}

kernel! {
    /// Adds the multiple of the modulus that exceeds `right`.
    #[inline]
    fn subtract_limbs(_simd: Avx512, left: &Limbs, right: &Fp) -> Limbs {
        propagate_carries(map_limbs!(index => {
            let offset = _mm512_set1_epi64((MODULUS_LIMBS[index] * right.bound) as i64);
            _mm512_sub_epi64(_mm512_add_epi64(left[index], offset), right.limbs[index])
        }))
    }
}

kernel! {
    #[inline]
    fn scale_limbs(_simd: Avx512, limbs: &Limbs, factor: u64) -> Limbs {
        let factor = _mm512_set1_epi64(factor as i64);
        propagate_carries(map_limbs!(index => _mm512_mullo_epi64(limbs[index], factor)))
    }
}

kernel! {
    #[inline]
    fn blend_limbs(_simd: Avx512, limbs: &Limbs, mask: LaneMask, other: &Limbs) -> Limbs {
        map_limbs!(index => _mm512_mask_blend_epi64(mask, limbs[index], other[index]))
    }
}

kernel! {
    #[inline]
    fn permute_limbs(_simd: Avx512, limbs: &Limbs, other: &Limbs, indices: LaneIndices) -> Limbs {
        let indices = _mm512_cvtepu8_epi64(_mm_cvtsi64_si128(i64::from_le_bytes(indices)));
        map_limbs!(index => _mm512_permutex2var_epi64(limbs[index], indices, other[index]))
    }
}

kernel! {
    #[inline(never)]
    fn sum_limb_products(_simd: Avx512, pairs: &[(&Fp, &Fp)]) -> Limbs {
        let mut sum = [_mm512_setzero_si512(); _];
        for (left, right) in pairs {
            add_product(&mut sum, &left.limbs, &right.limbs);
        }
        reduce_sum(sum)
    }
}

kernel! {
    #[inline(never)]
    fn sum_permuted_limb_products(simd: Avx512, terms: &[PermutedTerm], factors: &[[&Fp; 2]; 2]) -> Limbs {
        let mut sum = [_mm512_setzero_si512(); _];
        for index in 0..2 * terms.len() {
            let ((elements, lanes), factor) = (&terms[index / 2], factors[index % 2]);
            let limbs = &elements[index % 2].limbs;
            let left = permute_limbs(simd, limbs, limbs, lanes[0]);
            let right = permute_limbs(simd, &factor[0].limbs, &factor[1].limbs, lanes[1]);
            add_product(&mut sum, &left, &right);
        }
        reduce_sum(sum)
    }
}
