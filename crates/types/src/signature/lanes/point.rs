//! Points in homogeneous projective coordinates, with the formulas of Renes, Costello and Batina (2016) for a = 0.
//! Both curves have an odd order, so the formulas hold for all points: also for equal and opposite ones, for
//! infinity, and outside the subgroup.

use super::field::{Field, LANE_COUNT, LaneMask};

/// The bits of a coefficient that one addition handles.
const WINDOW_BITS: u32 = 2;

/// Any nonzero multiple of the coordinates is the same point, so they may have any one Montgomery form.
#[derive(Clone, Copy)]
pub struct Point<F> {
    pub x: F,
    pub y: F,
    pub z: F,
}

impl<F: Field> Point<F> {
    pub fn add(&self, other: &Self) -> Self {
        vectorize!(self.x, {
            let (xx, yy, zz) = (self.x * other.x, self.y * other.y, self.z * other.z);
            let xy = F::sum_products([(&self.x, &other.y), (&self.y, &other.x)]);
            let yz = F::sum_products([(&self.y, &other.z), (&self.z, &other.y)]);
            let xz = F::sum_products([(&self.x, &other.z), (&self.z, &other.x)]).multiply_by_3b();
            let (xx, zz) = (xx.multiply_by_integer(3), zz.multiply_by_3b());
            let (sum, difference) = (yy + zz, yy - zz);
            Self {
                x: F::sum_products([(&xy, &difference), (&yz.negate(), &xz)]),
                y: F::sum_products([(&sum, &difference), (&xx, &xz)]),
                z: F::sum_products([(&yz, &sum), (&xx, &xy)]),
            }
        })
    }

    fn double(&self) -> Self {
        self.double_with_products().0
    }

    /// Also returns y², 3bz² and yz, which the tangent needs.
    pub fn double_with_products(&self) -> (Self, [F; 3]) {
        vectorize!(self.x, {
            let (yy, zz, yz) = (self.y.square(), self.z.square().multiply_by_3b(), self.y * self.z);
            let (difference, eight_yy) =
                (yy - zz.multiply_by_integer(3), yy.multiply_by_integer(8));
            let double = Self {
                x: (self.x * self.y).multiply_by_integer(2) * difference,
                y: F::sum_products([(&difference, &(yy + zz)), (&eight_yy, &zz)]),
                z: eight_yy * yz,
            };
            (double, [yy, zz, yz])
        })
    }

    pub fn map_coordinates(&self, convert: impl Fn(&F) -> F) -> Self {
        Self { x: convert(&self.x), y: convert(&self.y), z: convert(&self.z) }
    }

    /// Takes the lanes of `mask` from `other`.
    fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        vectorize!(self.x, {
            let (x, y) = (self.x.blend(mask, &other.x), self.y.blend(mask, &other.y));
            Self { x, y, z: self.z.blend(mask, &other.z) }
        })
    }

    /// Returns the sum of all lanes, in each lane.
    pub fn sum_lanes(self) -> Self {
        (0..LANE_COUNT.ilog2()).fold(self, |sum, bit| {
            let indices = std::array::from_fn(|lane| lane as u8 ^ 1 << bit);
            sum.add(&sum.map_coordinates(|it| it.permute_lanes(it, indices)))
        })
    }

    /// `factor` is not zero.
    pub fn multiply(&self, factor: u64) -> Self {
        (0..factor.ilog2()).rev().fold(*self, |product, bit| match factor >> bit & 1 {
            0 => product.double(),
            _ => product.double().add(self),
        })
    }

    /// Returns in each lane the sum of that lane's points times their coefficients. All `terms` share the doublings.
    pub fn combine(terms: &[(Self, [u64; LANE_COUNT])], infinity: &Self) -> Self {
        let tables = Vec::from_iter(terms.iter().map(|(point, _)| {
            let double = point.double();
            [*point, double, double.add(point)]
        }));
        let mut sum = *infinity;
        for shift in (0..u64::BITS).step_by(WINDOW_BITS as usize).rev() {
            (0..WINDOW_BITS).for_each(|_| sum = sum.double());
            for (multiples, (_, coefficients)) in tables.iter().zip(terms) {
                let digits = coefficients.map(|it| it >> shift & ((1 << WINDOW_BITS) - 1));
                let mut term = *infinity;
                for (digit, multiple) in (1..).zip(multiples) {
                    let lanes = (0..LANE_COUNT).filter(|lane| digits[*lane] == digit);
                    term = term.blend(lanes.map(|lane| 1 << lane).sum(), multiple);
                }
                sum = sum.add(&term);
            }
        }
        sum
    }
}
