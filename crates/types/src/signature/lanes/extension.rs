//! The quadratic extension of the base field by the square root of -1.

use std::ops::{Add, Mul, Sub};

use alloy_primitives::aliases::U384;
use fearless_simd::Avx512;

use super::field::{Field, Fp, LaneIndices, LaneMask, MODULUS};

/// The real and the imaginary part.
#[derive(Clone, Copy)]
pub struct Fp2(pub Fp, pub Fp);

impl Fp2 {
    #[inline(always)]
    pub fn conjugate(&self) -> Self {
        Self(self.0, self.1.negate())
    }

    /// Multiplies by 1 + i.
    #[inline(always)]
    pub fn multiply_by_nonresidue(&self) -> Self {
        Self(self.0 - self.1, self.0 + self.1)
    }

    #[inline(always)]
    pub fn multiply_by_real(&self, factor: &Fp) -> Self {
        Self(self.0 * *factor, self.1 * *factor)
    }

    /// Returns a square root in each lane that has one, except for some real numbers. Other lanes get any element,
    /// so the caller must check the result.
    pub fn guess_square_root(&self) -> Self {
        let Self(real, imaginary) = self;
        let half = Fp::broadcast(real.simd, (MODULUS >> 1) + U384::ONE).convert_to_montgomery();
        let norm = Fp::sum_products([(real, real), (imaginary, imaginary)]);
        // The square of the root's real part, or the negated square of its imaginary part.
        let square = (*real + norm * norm.compute_inverse_root()) * half;
        let inverse_root = square.compute_inverse_root();
        let (first, second) = (square * inverse_root, *imaginary * inverse_root * half);
        let is_real = (first * first - square).find_zeros();
        Self(second.negate(), first).blend(is_real, &Self(first, second))
    }
}

impl Add for Fp2 {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0, self.1 + other.1)
    }
}

impl Sub for Fp2 {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0, self.1 - other.1)
    }
}

impl Mul for Fp2 {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        Self(
            Fp::sum_products([(&self.0, &other.0), (&self.1.negate(), &other.1)]),
            Fp::sum_products([(&self.0, &other.1), (&self.1, &other.0)]),
        )
    }
}

impl Field for Fp2 {
    #[inline(always)]
    fn get_simd(&self) -> Avx512 {
        self.0.simd
    }

    #[inline(always)]
    fn sum_products([(a, b), (c, d)]: [(&Self, &Self); 2]) -> Self {
        let negated = (a.1.negate(), c.1.negate());
        Self(
            Fp::sum_many_products(&[
                (&a.0, &b.0),
                (&negated.0, &b.1),
                (&c.0, &d.0),
                (&negated.1, &d.1),
            ]),
            Fp::sum_many_products(&[(&a.0, &b.1), (&a.1, &b.0), (&c.0, &d.1), (&c.1, &d.0)]),
        )
    }

    #[inline(always)]
    fn square(&self) -> Self {
        Self((self.0 + self.1) * (self.0 - self.1), (self.0 + self.0) * self.1)
    }

    #[inline(always)]
    fn negate(&self) -> Self {
        Self(self.0.negate(), self.1.negate())
    }

    #[inline(always)]
    fn multiply_by_integer(&self, factor: u64) -> Self {
        Self(self.0.multiply_by_integer(factor), self.1.multiply_by_integer(factor))
    }

    /// The curve is y² = x³ + 4(1 + i).
    #[inline(always)]
    fn multiply_by_3b(&self) -> Self {
        self.multiply_by_nonresidue().multiply_by_integer(12)
    }

    #[inline(always)]
    fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        Self(self.0.blend(mask, &other.0), self.1.blend(mask, &other.1))
    }

    #[inline(always)]
    fn permute_lanes(&self, other: &Self, indices: LaneIndices) -> Self {
        Self(self.0.permute_lanes(&other.0, indices), self.1.permute_lanes(&other.1, indices))
    }

    fn find_zeros(&self) -> LaneMask {
        self.0.find_zeros() & self.1.find_zeros()
    }
}
