//! Curve arithmetic on eight points at once, with AVX-512 IFMA. It handles only public data, and each operation has
//! an equivalent in `blst` for other CPUs and for few points. See `journal/follower-cost.md`.

/// Evaluates `$body` with the instructions enabled, so that the operations on elements like `$element` are inlined and
/// need no copies.
macro_rules! vectorize {
    ($element:expr, $body:block) => {
        fearless_simd::Simd::vectorize(
            $element.get_simd(),
            #[inline(always)]
            || $body,
        )
    };
}

mod extension;
mod field;
mod pairing;
mod point;
#[cfg(test)]
mod tests;

use std::sync::LazyLock;

use alloy_primitives::aliases::U384;
use alloy_primitives::uint;
use blst::{blst_fp, blst_fp2, blst_p1, blst_p1_affine, blst_p2, blst_p2_affine, min_pk as curve};
use fearless_simd::{Avx512, Level};

use self::extension::Fp2;
use self::field::{Field, Fp, RADIX_BITS, compute_power_of_two};
pub(super) use self::field::{LANE_COUNT, MODULUS};
use self::point::Point;
use super::Signature;
use super::key_hint::FLAG_MASK;

/// The numbers of signatures, terms of a combination and keys of a sum for which these operations beat `blst`.
pub(super) const MIN_VALIDATION_COUNT: usize = 3;
pub(super) const COMBINATION_COUNTS: std::ops::Range<usize> = 5..200;
pub(super) const MIN_KEY_COUNT: usize = 16;
/// The negated parameter of the curve.
const NEGATED_PARAMETER: u64 = 0xd201_0000_0001_0000;
/// The factors of x and y in the endomorphism ψ: 1 / (1 + i) to the powers of (modulus - 1) / 3 and (modulus - 1) / 2.
const ENDOMORPHISM_FACTORS: [[U384; 2]; 2] = uint!([
    [
        0_U384,
        0x1a0111ea397fe699ec02408663d4de85aa0d857d89759ad4897d29650fb85f9b409427eb4f49fffd8bfd00000000aaad_U384,
    ],
    [
        0x135203e60180a68ee2e9c448d77a2cd91c3dedd930b1cf60ef396489f61eb45e304466cf3e67fa0af1ee7b04121bdea2_U384,
        0x06af0e0437ff400b6831e36d6bd17ffe48395dabc2d3435e77f76e17009241c5ee67992f72ec05f4c81084fbede3cc09_U384,
    ],
]);

/// One, in the Montgomery form of `blst`.
static BLST_ONE: LazyLock<U384> = LazyLock::new(|| compute_power_of_two(U384::BITS));
/// The product with it converts a plain number to that form.
static BLST_FACTOR: LazyLock<U384> =
    LazyLock::new(|| compute_power_of_two(RADIX_BITS + U384::BITS));

/// Proves that the CPU has the instructions.
#[derive(Clone, Copy)]
pub(super) struct Lanes(Avx512);

/// An affine point of `blst` other than infinity.
pub(super) trait AffinePoint: Copy {
    type Field: Field;
    type Sum;

    /// Loads up to `LANE_COUNT` points. The other lanes get infinity.
    fn load(lanes: Lanes, points: &[Self]) -> Point<Self::Field>;
    /// Returns the point of the first lane, from its Jacobian coordinates.
    fn store(coordinates: [Self::Field; 3]) -> Self::Sum;
}

fn store_element(element: Fp) -> blst_fp {
    blst_fp { l: element.store_products(*BLST_ONE)[0].into_limbs() }
}

impl AffinePoint for curve::PublicKey {
    type Field = Fp;
    type Sum = curve::AggregatePublicKey;

    fn load(lanes: Lanes, points: &[Self]) -> Point<Fp> {
        let load = |get: fn(blst_p1_affine) -> blst_fp| {
            lanes.load_numbers(points, |point| U384::from_limbs(get((*point).into()).l))
        };
        lanes.create_points(points.len(), load(|it| it.x), load(|it| it.y), |element| element)
    }

    fn store(coordinates: [Fp; 3]) -> Self::Sum {
        let [x, y, z] = coordinates.map(store_element);
        blst_p1 { x, y, z }.into()
    }
}

impl AffinePoint for curve::Signature {
    type Field = Fp2;
    type Sum = curve::AggregateSignature;

    fn load(lanes: Lanes, points: &[Self]) -> Point<Fp2> {
        let load = |get: fn(blst_p2_affine) -> blst_fp2| {
            let [real, imaginary] = [0, 1].map(|part| {
                lanes
                    .load_numbers(points, |point| U384::from_limbs(get((*point).into()).fp[part].l))
            });
            Fp2(real, imaginary)
        };
        let zero = Fp::broadcast(lanes.0, U384::ZERO);
        lanes.create_points(points.len(), load(|it| it.x), load(|it| it.y), |real| Fp2(real, zero))
    }

    fn store(coordinates: [Fp2; 3]) -> Self::Sum {
        let [x, y, z] = coordinates.map(|it| blst_fp2 { fp: [it.0, it.1].map(store_element) });
        blst_p2 { x, y, z }.into()
    }
}

/// Returns the sum of the lanes of `points`.
fn store_sum<P: AffinePoint>(points: Point<P::Field>) -> P::Sum {
    let Point { x, y, z } = points.sum_lanes();
    P::store([x * z, y * z.square(), z])
}

impl Lanes {
    pub fn detect() -> Option<Self> {
        static LANES: LazyLock<Option<Lanes>> =
            LazyLock::new(|| Level::new().as_avx512().map(Lanes));
        *LANES
    }

    /// The lanes after `items` get zero.
    fn load_numbers<Item>(self, items: &[Item], get_number: impl Fn(&Item) -> U384) -> Fp {
        let mut numbers = [U384::ZERO; LANE_COUNT];
        numbers.iter_mut().zip(items).for_each(|(number, item)| *number = get_number(item));
        Fp::load(self.0, &numbers)
    }

    fn create_constant(self, number: U384) -> Fp {
        Fp::broadcast(self.0, number).convert_to_montgomery()
    }

    fn create_complex_constant(self, [real, imaginary]: [U384; 2]) -> Fp2 {
        Fp2(self.create_constant(real), self.create_constant(imaginary))
    }

    /// `x` and `y` have the form of `blst`. The lanes from `count` on get infinity, and their `x` must be zero.
    fn create_points<F: Field>(
        self,
        count: usize,
        x: F,
        y: F,
        extend: impl Fn(Fp) -> F,
    ) -> Point<F> {
        let mask = (0..count).map(|lane| 1 << lane).sum();
        let [zero, one] = [U384::ZERO, *BLST_ONE].map(|it| extend(Fp::broadcast(self.0, it)));
        Point { x, y: one.blend(mask, &y), z: zero.blend(mask, &one) }
    }

    /// Returns for each x one of the two y of the curve y² = x³ + 4, or any number if it has none.
    pub fn compute_y_coordinates(self, x_coordinates: &[U384; LANE_COUNT]) -> [U384; LANE_COUNT] {
        let x = Fp::load(self.0, x_coordinates).convert_to_montgomery();
        let y_squared = x.square() * x + self.create_constant(U384::from(4));
        (y_squared * y_squared.compute_inverse_root()).store_products(U384::ONE)
    }

    /// Returns each y in the Montgomery form of `blst`, only if all points are on the curve of G1.
    pub fn convert_y_coordinates(
        self,
        [x, y]: &[[U384; LANE_COUNT]; 2],
    ) -> Option<[U384; LANE_COUNT]> {
        let [x, y] = [x, y].map(|numbers| Fp::load(self.0, numbers));
        let two = Fp::broadcast(self.0, U384::from(2));
        // Each term of y² - x³ - 4 is divided by the radix.
        let x_squared = x.convert_to_montgomery() * x;
        let error =
            Fp::sum_many_products(&[(&y, &y), (&x_squared, &x.negate()), (&two, &two.negate())]);
        (error.find_zeros() == u8::MAX).then(|| y.store_products(*BLST_FACTOR))
    }

    /// Returns the sum of points of the curve of G1, each a plain x and a y in the Montgomery form of `blst`.
    pub fn sum_keys(self, points: &[[U384; 2]]) -> curve::AggregatePublicKey {
        let factor = Fp::broadcast(self.0, *BLST_FACTOR);
        let terms = points.chunks(LANE_COUNT).map(|points| {
            let [x, y] = [0, 1].map(|axis| self.load_numbers(points, |point| point[axis]));
            self.create_points(points.len(), x * factor, y, |element| element)
        });
        let sum = terms.reduce(|sum, term| sum.add(&term));
        store_sum::<curve::PublicKey>(sum.unwrap_or_else(|| curve::PublicKey::load(self, &[])))
    }

    /// Returns the sum of `points` times `coefficients`, of which there are as many.
    pub fn combine_points<P: AffinePoint>(self, points: &[P], coefficients: &[u64]) -> P::Sum {
        let chunks = points.chunks(LANE_COUNT).zip(coefficients.chunks(LANE_COUNT));
        let terms = Vec::from_iter(chunks.map(|(points, coefficients)| {
            let get_coefficient = |lane: usize| coefficients.get(lane).copied().unwrap_or(0);
            (P::load(self, points), std::array::from_fn(get_coefficient))
        }));
        store_sum::<P>(Point::combine(&terms, &P::load(self, &[])))
    }

    /// Returns the points of those of up to `LANE_COUNT` `signatures` that it finds on the curve and in the subgroup.
    /// It misses a valid one only if the square of its y is a real number.
    pub fn validate_signatures(self, signatures: &[Signature]) -> Vec<Option<curve::Signature>> {
        let points = self.decompress_signatures(signatures);
        let Point { x, y, z } =
            curve::Signature::load(self, &Vec::from_iter(points.iter().flatten().copied()));
        // By Scott (2021), a point is in G2 exactly if ψ multiplies it by the curve's parameter.
        let [x_factor, y_factor] = ENDOMORPHISM_FACTORS.map(|it| self.create_complex_constant(it));
        let image =
            Point { x: x.conjugate() * x_factor, y: y.conjugate() * y_factor, z: z.conjugate() };
        let difference = Point { x, y, z }.multiply(NEGATED_PARAMETER).add(&image);
        let valid_lanes = difference.z.find_zeros() & !difference.y.find_zeros();
        let mut verdicts = (0..LANE_COUNT).map(|lane| valid_lanes >> lane & 1 == 1);
        points.into_iter().map(|point| point.filter(|_| verdicts.next() == Some(true))).collect()
    }

    /// `blst` confirms each point that it returns: it is on the curve, and has that encoding.
    fn decompress_signatures(self, signatures: &[Signature]) -> Vec<Option<curve::Signature>> {
        let remove_flags = |signature: &Signature| {
            let mut bytes = signature.0.0;
            bytes[0] &= !FLAG_MASK;
            bytes
        };
        // The imaginary part is encoded first.
        let [real, imaginary] = [1, 0].map(|index| {
            let get_number =
                |it: &_| U384::from_be_bytes::<48>(remove_flags(it).as_chunks().0[index]);
            self.load_numbers(signatures, get_number).convert_to_montgomery()
        });
        let (x, four) = (Fp2(real, imaginary), self.create_constant(U384::from(4)));
        let y = (x.square() * x + Fp2(four, four)).guess_square_root();
        let roots = [y, y.negate()].map(|y| [y.1, y.0].map(|part| part.store_products(U384::ONE)));
        let find_point = |(lane, signature): (usize, &Signature)| {
            roots.iter().find_map(|parts| {
                let y_bytes = parts.map(|part| part[lane].to_be_bytes::<48>());
                let bytes = [&remove_flags(signature), y_bytes.as_flattened()].concat();
                curve::Signature::deserialize(&bytes).ok().filter(|it| it.compress() == signature.0)
            })
        };
        signatures.iter().enumerate().map(find_point).collect()
    }
}
