//! The operations on message points, for which `blst` has no safe interface.
#![allow(unsafe_code)]

use blst::{blst_fp12, blst_p1_affine, blst_p2, blst_p2_affine, blst_scalar, min_pk as curve};

/// The hash of a message to G2.
#[derive(Clone, Copy)]
pub(super) struct MessagePoint(blst_p2_affine);

fn to_affine(point: &blst_p2) -> blst_p2_affine {
    let mut affine = blst_p2_affine::default();
    // SAFETY: the function reads one point and writes one.
    unsafe { blst::blst_p2_to_affine(&raw mut affine, point) };
    affine
}

/// `blst` sums the points of G2 as signatures.
impl From<MessagePoint> for curve::Signature {
    fn from(point: MessagePoint) -> Self {
        point.0.into()
    }
}

impl From<curve::Signature> for MessagePoint {
    fn from(sum: curve::Signature) -> Self {
        Self(sum.into())
    }
}

impl MessagePoint {
    pub fn compute(message: &[u8], tag: &[u8]) -> Self {
        let mut point = blst_p2::default();
        // SAFETY: each pointer comes with the length of its slice, and the augmentation is empty.
        unsafe {
            blst::blst_hash_to_g2(
                &raw mut point,
                message.as_ptr(),
                message.len(),
                tag.as_ptr(),
                tag.len(),
                std::ptr::null(),
                0,
            );
        }
        Self(to_affine(&point))
    }

    /// Multiplies the point by `secret_key`, in constant time.
    pub fn sign(&self, secret_key: &curve::SecretKey) -> curve::Signature {
        let scalar: &blst_scalar = secret_key.into();
        let (mut point, mut product) = (blst_p2::default(), blst_p2_affine::default());
        // SAFETY: the functions read and write single values, and skip a null serialization.
        unsafe {
            blst::blst_p2_from_affine(&raw mut point, &raw const self.0);
            let serialization = std::ptr::null_mut();
            blst::blst_sign_pk2_in_g1(serialization, &raw mut product, &raw const point, scalar);
        }
        product.into()
    }
}

/// Returns whether the product of `e(key, message)` over `terms` is `e(G, signature)`. All pairs share one
/// Miller loop. The caller has checked that `signature` is in the subgroup.
pub(super) fn is_pairing_equal(
    terms: impl IntoIterator<Item = (curve::PublicKey, MessagePoint)>,
    signature: curve::Signature,
) -> bool {
    // SAFETY: it is a constant.
    let negated_generator = unsafe { blst::BLS12_381_NEG_G1 };
    let (keys, points): (Vec<blst_p1_affine>, Vec<blst_p2_affine>) = (terms.into_iter())
        .map(|(key, message)| (key.into(), message.0))
        .chain([(negated_generator, signature.into())])
        .unzip();
    blst_fp12::miller_loop_n(&points, &keys).final_exp() == blst_fp12::default()
}
