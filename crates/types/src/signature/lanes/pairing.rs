//! The optimal ate pairing. The Miller loop has a pair of points in each lane, and an element of the target field has a
//! coefficient in each.

use std::sync::LazyLock;

use alloy_primitives::aliases::U384;
use alloy_primitives::uint;
use blst::min_pk as curve;

use super::extension::Fp2;
use super::field::{
    Field, Fp, LANE_COUNT, LaneIndices, MODULUS, PermutedTerm, compute_power_of_two,
};
use super::point::Point;
use super::{AffinePoint, Lanes, NEGATED_PARAMETER};

const DEGREE: usize = 6;
/// 1 + i to the power of (modulus - 1) / 6.
const FROBENIUS_FACTOR: [U384; 2] = uint!([
    0x1904d3bf02bb0667c231beb4202c0d1f0fd603fd3cbd5f4f7b2443d784bab9c4f67ea53d63e7813d8d0775ed92235fb8_U384,
    0x00fc3e2b36c4e03288e9e902231f9fb854a14787b6c7b36fec0c8ec971f63c5f282d5ac14d6c7ec22cf78a126ddc4af3_U384,
]);

/// A polynomial in w, where w⁶ = 1 + i. Lane `k` has the coefficient of wᵏ, and the last two lanes are unused.
#[derive(Clone, Copy)]
pub(super) struct Fp12(pub Fp2);

/// The coefficients of 1, w² and w³ of a line's value at a point, with a line in each lane.
type Lines = [Fp2; 3];

/// For each power of w, the lanes of an element's product with it. See `Fp12::sum_products`.
const SHIFTED_LANES: [LaneIndices; DEGREE] = [
    [0, 1, 2, 3, 4, 5, 0, 0],
    [13, 0, 1, 2, 3, 4, 0, 0],
    [12, 13, 0, 1, 2, 3, 0, 0],
    [11, 12, 13, 0, 1, 2, 0, 0],
    [10, 11, 12, 13, 0, 1, 0, 0],
    [9, 10, 11, 12, 13, 0, 0, 0],
];

/// Stands for one `lane` of `coefficients` times that `power` of w.
#[inline]
fn create_term(coefficients: &Fp2, lane: usize, power: usize) -> PermutedTerm<'_> {
    ([&coefficients.0, &coefficients.1], [[lane as u8; LANE_COUNT], SHIFTED_LANES[power]])
}

impl Fp12 {
    /// Returns the sum of a product for each of `terms`: that of some of its lanes, and some of `self`. From
    /// `LANE_COUNT` on, an index of the latter selects the coefficient times 1 + i.
    fn sum_products(&self, terms: &[PermutedTerm]) -> Self {
        vectorize!(self.0, {
            let wrapped = self.0.multiply_by_nonresidue();
            let negated = (self.0.1.negate(), wrapped.1.negate());
            let (real, imaginary) = ([&self.0.0, &wrapped.0], [&self.0.1, &wrapped.1]);
            Self(Fp2(
                Fp::sum_permuted_products(terms, [real, [&negated.0, &negated.1]]),
                Fp::sum_permuted_products(terms, [imaginary, real]),
            ))
        })
    }

    fn multiply(&self, other: &Self) -> Self {
        self.sum_products(&std::array::from_fn::<_, DEGREE, _>(|it| create_term(&other.0, it, it)))
    }

    /// Multiplies by the first `count` of `lines`.
    fn multiply_by_lines(&mut self, [constant, quadratic, cubic]: &Lines, count: usize) {
        for lane in 0..count {
            *self = self.sum_products(&[
                create_term(constant, lane, 0),
                create_term(quadratic, lane, 2),
                create_term(cubic, lane, 3),
            ]);
        }
    }

    /// Raises to the power of modulus⁶, which in the cyclotomic subgroup is the inverse.
    #[inline(always)]
    fn conjugate(&self) -> Self {
        Self(self.0.blend(0b10_1010, &self.0.negate()))
    }

    /// Raises to the power of the modulus, `count` times.
    fn apply_frobenius(&self, count: usize) -> Self {
        static FACTORS: LazyLock<Fp2> = LazyLock::new(|| {
            let lanes = Lanes::detect().expect("an element exists only with the instructions");
            let factor = lanes.create_complex_constant(FROBENIUS_FACTOR);
            let one = lanes.create_complex_constant([U384::ONE, U384::ZERO]);
            (1..DEGREE).fold(one, |powers, lane| powers.blend(u8::MAX << lane, &(powers * factor)))
        });
        Self((0..count).fold(self.0, |element, _| element.conjugate() * *FACTORS))
    }

    /// Squares an element of the cyclotomic subgroup, by Granger and Scott (2010).
    fn square_cyclotomic(&self) -> Self {
        vectorize!(self.0, {
            let parts = [&self.0.0, &self.0.1];
            let Self(squares) = self.sum_products(&[
                (parts, [[0, 2, 1, 0, 2, 1, 0, 0], [0, 13, 1, 3, 2, 4, 0, 0]]),
                (parts, [[3, 2, 4, 0, 5, 1, 0, 0], [11, 13, 12, 3, 13, 4, 0, 0]]),
            ]);
            let Fp2(real, imaginary) =
                squares + (squares - self.conjugate().0).multiply_by_integer(2);
            Self(Fp2(real.limit_bound(), imaginary.limit_bound()))
        })
    }

    /// Raises an element of the cyclotomic subgroup to the power of the curve's parameter.
    fn raise_to_parameter(&self) -> Self {
        let mut power = *self;
        for bit in (0..NEGATED_PARAMETER.ilog2()).rev() {
            power = power.square_cyclotomic();
            if NEGATED_PARAMETER >> bit & 1 == 1 {
                power = power.multiply(self);
            }
        }
        power.conjugate()
    }

    /// Returns `None` for zero. The product of all conjugates is in the base field.
    fn invert(&self, lanes: Lanes) -> Option<Self> {
        let conjugate = self.conjugate();
        let second = self.multiply(&conjugate).apply_frobenius(2);
        let cofactor = conjugate.multiply(&second).multiply(&second.apply_frobenius(2));
        let norm = self.multiply(&cofactor).0;
        let norm = norm.permute_lanes(&norm, [0; LANE_COUNT]);
        let real_norm = (norm * norm.conjugate()).0.store_products(U384::ONE)[0];
        let inverse = lanes.create_constant(real_norm.inv_mod(MODULUS)?);
        Some(Self(cofactor.0 * norm.conjugate().multiply_by_real(&inverse)))
    }

    /// Raises to the power of 3 (modulus¹² - 1) / r, as `blst` does. The second part is that of Hayashida, Hayasaka
    /// and Teruya (2020): with the parameter z, its exponent is (z - 1)² (z + p) (z² + p² - 1) + 3.
    fn exponentiate_finally(&self, lanes: Lanes) -> Option<Self> {
        let unitary = self.conjugate().multiply(&self.invert(lanes)?);
        let base = unitary.apply_frobenius(2).multiply(&unitary);
        let power = (0..2).fold(base, |it, _| it.raise_to_parameter().multiply(&it.conjugate()));
        let power = power.raise_to_parameter().multiply(&power.apply_frobenius(1));
        let power = (power.raise_to_parameter().raise_to_parameter())
            .multiply(&power.apply_frobenius(2))
            .multiply(&power.conjugate());
        Some(power.multiply(&base.square_cyclotomic()).multiply(&base))
    }
}

/// The Miller loop's state for up to `LANE_COUNT` pairs. The final exponentiation removes any factor of a line that is
/// in a subfield. A point of G2 has a prime order above the loop's length, so no line is vertical.
struct Pairs {
    count: usize,
    /// Both have a z of one.
    key: Point<Fp>,
    point: Point<Fp2>,
    multiple: Point<Fp2>,
}

impl Pairs {
    fn new(lanes: Lanes, keys: &[curve::PublicKey], points: &[curve::Signature]) -> Self {
        static FACTOR: LazyLock<U384> =
            LazyLock::new(|| compute_power_of_two(2 * super::RADIX_BITS - U384::BITS));
        let factor = Fp::broadcast(lanes.0, *FACTOR);
        let key = curve::PublicKey::load(lanes, keys).map_coordinates(|it| *it * factor);
        let point = curve::Signature::load(lanes, points)
            .map_coordinates(|it| it.multiply_by_real(&factor));
        Self { count: keys.len(), key, point, multiple: point }
    }

    /// Evaluates lines with the slope `rise / run`.
    #[inline(always)]
    fn evaluate_lines(&self, constant: Fp2, rise: Fp2, run: Fp2) -> Lines {
        [constant, rise.multiply_by_real(&self.key.x).negate(), run.multiply_by_real(&self.key.y)]
    }

    fn double_multiples(&mut self) -> Lines {
        vectorize!(self.key.x, {
            let rise = self.multiple.x.square().multiply_by_integer(3);
            let (double, [yy, zz, yz]) = self.multiple.double_with_products();
            self.multiple = double;
            self.evaluate_lines(yy - zz, rise, yz + yz)
        })
    }

    fn add_points(&mut self) -> Lines {
        let (Point { x, y, .. }, multiple) = (self.point, self.multiple);
        let (rise, run) = (multiple.y - y * multiple.z, multiple.x - x * multiple.z);
        self.multiple = multiple.add(&self.point);
        self.evaluate_lines(rise * x - run * y, rise, run)
    }
}

impl Lanes {
    fn create_one(self) -> Fp12 {
        let real = self.load_numbers(&[U384::ONE], |it| *it).convert_to_montgomery();
        Fp12(Fp2(real, Fp::broadcast(self.0, U384::ZERO)))
    }

    /// Returns the product of the pairings of `keys` with `points`, of which there are as many. All of `points` are
    /// in G2, and nothing is infinity.
    pub(super) fn multiply_pairings(
        self,
        keys: &[curve::PublicKey],
        points: &[curve::Signature],
    ) -> Option<Fp12> {
        let chunks = keys.chunks(LANE_COUNT).zip(points.chunks(LANE_COUNT));
        let mut chunks =
            Vec::from_iter(chunks.map(|(keys, points)| Pairs::new(self, keys, points)));
        let mut product = self.create_one();
        for bit in (0..NEGATED_PARAMETER.ilog2()).rev() {
            product = product.multiply(&product);
            for pairs in &mut chunks {
                product.multiply_by_lines(&pairs.double_multiples(), pairs.count);
                if NEGATED_PARAMETER >> bit & 1 == 1 {
                    product.multiply_by_lines(&pairs.add_points(), pairs.count);
                }
            }
        }
        product.conjugate().exponentiate_finally(self)
    }

    /// Returns whether `multiply_pairings` yields one.
    pub fn is_pairing_product_one(
        self,
        keys: &[curve::PublicKey],
        points: &[curve::Signature],
    ) -> bool {
        self.multiply_pairings(keys, points).is_some_and(|product| {
            (product.0 - self.create_one().0).find_zeros().trailing_ones() as usize >= DEGREE
        })
    }
}
