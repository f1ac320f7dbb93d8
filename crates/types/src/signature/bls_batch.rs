//! BLS signatures that are verified as one random linear combination.

use std::collections::BTreeMap;
use std::ops::Range;

use blst::{MultiPoint, blst_p1_affine, min_pk as curve};

use super::cache::{VerifiedSignature, load_message_point, record_message_point};
use super::curve::{MessagePoint, is_pairing_equal};
use crate::Root;

/// A failed range is split in this many parts. If every signature is invalid, finding all takes a
/// third more checks than there are signatures.
const SEARCH_FANOUT: usize = 4;

/// A signature in the subgroup and a key, neither of which is infinity.
pub(super) struct Claim {
    pub key: curve::PublicKey,
    pub message: Root,
    pub point: curve::Signature,
}

#[derive(Default)]
pub(super) struct Batch {
    claims: Vec<Claim>,
    message_points: BTreeMap<Root, MessagePoint>,
    /// Whether all claims are valid, by the start and the end of each range that has been checked.
    results: BTreeMap<(usize, usize), bool>,
    /// Whether valid claims stay out of the cache.
    pub is_uncached: bool,
}

/// Returns the sum of `points` times `coefficients`, of which there are as many.
fn combine_points<Point: Copy>(
    points: &[Point],
    coefficients: &[u64],
    to_affine: fn(&<[Point] as MultiPoint>::Output) -> Point,
) -> Point
where
    [Point]: MultiPoint,
{
    if coefficients == [1] {
        return points[0];
    }
    let bytes = Vec::from_iter(coefficients.iter().flat_map(|it| it.to_le_bytes()));
    to_affine(&points.mult(&bytes, u64::BITS as usize))
}

fn combine_keys(keys: &[curve::PublicKey], coefficients: &[u64]) -> curve::PublicKey {
    combine_points(keys, coefficients, curve::PublicKey::from_aggregate)
}

fn combine_signatures(points: &[curve::Signature], coefficients: &[u64]) -> curve::Signature {
    combine_points(points, coefficients, curve::Signature::from_aggregate)
}

impl Batch {
    /// Returns the index of `claim`.
    pub fn add(&mut self, claim: Claim) -> usize {
        self.claims.push(claim);
        self.claims.len() - 1
    }

    pub fn count_checks(&self) -> usize {
        self.results.len()
    }

    pub fn verify_all(&mut self) -> bool {
        self.claims.is_empty() || self.verify_range(0..self.claims.len())
    }

    /// Checks ever smaller ranges around the claim at `index`, from the whole batch on, until one is valid.
    pub fn verify_claim(&mut self, index: usize) -> Option<VerifiedSignature> {
        let mut range = 0..self.claims.len();
        while !self.verify_range(range.clone()) {
            if range.len() == 1 {
                return None;
            }
            let part_length = range.len().div_ceil(SEARCH_FANOUT);
            let start = index - (index - range.start) % part_length;
            range = start..range.end.min(start + part_length);
        }
        let Claim { key, message, point } = self.claims[index];
        Some(VerifiedSignature { key, message, point })
    }

    fn verify_range(&mut self, range: Range<usize>) -> bool {
        if let Some(is_valid) = self.results.get(&(range.start, range.end)) {
            return *is_valid;
        }
        let is_valid = self.check_combination(range.clone());
        self.results.insert((range.start, range.end), is_valid);
        if is_valid && !self.is_uncached {
            for &Claim { key, message, point } in &self.claims[range] {
                VerifiedSignature { key, message, point }.record();
                record_message_point(message, self.message_points[&message]);
            }
        }
        is_valid
    }

    /// Checks that the product of `e(c_i * key_i, H(message_i))` is `e(G, sum of c_i * signature_i)`.
    /// The keys of one message share a pairing, and so do the other messages of one key.
    fn check_combination(&mut self, range: Range<usize>) -> bool {
        let claims = &self.claims[range];
        // They come from the system's entropy, after the claims are fixed, so an invalid range passes with
        // probability 2^-64. An error in the first claim can cancel only against one in another.
        let random_coefficients = std::iter::repeat_with(rand::random::<u64>);
        let coefficients =
            Vec::from_iter([1].into_iter().chain(random_coefficients).take(claims.len()));
        let mut keys_by_message = BTreeMap::<Root, (Vec<_>, Vec<_>)>::new();
        for (claim, coefficient) in claims.iter().zip(&coefficients) {
            let (keys, key_coefficients) = keys_by_message.entry(claim.message).or_default();
            keys.push(claim.key);
            key_coefficients.push(*coefficient);
        }
        let (mut terms, mut messages_by_key) =
            (Vec::new(), BTreeMap::<_, (_, Vec<_>, Vec<_>)>::new());
        for (message, (keys, key_coefficients)) in keys_by_message {
            let point =
                *self.message_points.entry(message).or_insert_with(|| load_message_point(message));
            if let ([key], [coefficient]) = (&keys[..], &key_coefficients[..]) {
                let blst_p1_affine { x, y } = (*key).into();
                let group = messages_by_key.entry((x.l, y.l)).or_insert((*key, vec![], vec![]));
                group.1.push(point);
                group.2.push(*coefficient);
            } else {
                terms.push((combine_keys(&keys, &key_coefficients), point));
            }
        }
        terms.extend(messages_by_key.into_values().map(|(key, points, coefficients)| {
            if let [point] = points[..] {
                return (combine_keys(&[key], &coefficients), point);
            }
            let points = Vec::from_iter(points.into_iter().map(curve::Signature::from));
            (key, combine_signatures(&points, &coefficients).into())
        }));
        let points = Vec::from_iter(claims.iter().map(|claim| claim.point));
        is_pairing_equal(terms, combine_signatures(&points, &coefficients))
    }
}
