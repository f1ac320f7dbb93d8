//! Aggregate signatures of one message, and their merging.

use std::cmp::Reverse;

use cassowary_types::{
    Attestation, AttestationData, PayloadAttestation, PayloadAttestationData, PositionSet,
    Signature, SignatureScheme,
};

/// A verified signature of a message that its container names.
#[derive(Clone, Debug)]
pub struct Aggregate {
    pub signers: PositionSet,
    pub signature: Signature,
}

impl Aggregate {
    /// Returns `None` if there is no signer, or the signers span more than a committee.
    pub fn to_attestation(&self, data: AttestationData) -> Option<Attestation> {
        let (lowest, aggregation_bits) = self.signers.to_bit_list()?;
        let first_position = lowest as u64;
        Some(Attestation { first_position, aggregation_bits, data, signature: self.signature })
    }

    pub fn to_payload_attestation(&self, data: PayloadAttestationData) -> PayloadAttestation {
        let aggregation_bits = self.signers.to_seats();
        PayloadAttestation { aggregation_bits, data, signature: self.signature }
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + self.signers.get_heap_bytes()
    }
}

/// Returns the sum of the disjoint `parts`, or `None` if there is none.
fn sum_parts(parts: &[&Aggregate], scheme: SignatureScheme) -> Option<Aggregate> {
    let (first, others) = parts.split_first()?;
    let mut sum = Aggregate::clone(first);
    if !others.is_empty() {
        others.iter().for_each(|part| sum.signers.insert_all(&part.signers));
        sum.signature = scheme.aggregate(parts.iter().map(|part| &part.signature))?;
    }
    Some(sum)
}

/// Merges disjoint `parts` greedily, largest first. The results cover every signer, and each adds a
/// signer to those before it. None has the identity as its signature, which would invalidate a block,
/// so a local part whose own keys cancel is omitted.
pub fn merge_aggregates<'a>(
    parts: impl IntoIterator<Item = &'a Aggregate>,
    scheme: SignatureScheme,
) -> Vec<Aggregate> {
    let mut remaining: Vec<&Aggregate> = parts.into_iter().collect();
    remaining.retain(|part| !scheme.is_refused_identity(&part.signature));
    remaining.sort_by_cached_key(|part| Reverse(part.signers.count_members()));
    let (mut merged, mut covered) = (Vec::new(), PositionSet::default());
    while !remaining.is_empty() {
        let (mut signers, mut selected) = (PositionSet::default(), Vec::new());
        remaining.retain(|part| {
            if part.signers.is_subset(&covered) {
                return false;
            }
            let is_disjoint = part.signers.is_disjoint(&signers);
            if is_disjoint {
                signers.insert_all(&part.signers);
                covered.insert_all(&part.signers);
                selected.push(*part);
            }
            !is_disjoint
        });
        match sum_parts(&selected, scheme) {
            // The last part is not the identity, so neither is the sum of the others.
            Some(sum) if scheme.is_refused_identity(&sum.signature) => {
                let (others, last) = selected.split_at(selected.len() - 1);
                merged.extend([others, last].into_iter().filter_map(|it| sum_parts(it, scheme)));
            }
            sum => merged.extend(sum),
        }
    }
    merged
}

/// The aggregates of one message. They stay separate until they are needed, because a merged
/// aggregate overlaps more of those that arrive later.
#[derive(Debug, Default)]
pub struct AggregateSet {
    signers: PositionSet,
    parts: Vec<Aggregate>,
    parts_bytes: usize,
}

impl AggregateSet {
    pub fn get_signers(&self) -> &PositionSet {
        &self.signers
    }

    pub fn get_parts(&self) -> &[Aggregate] {
        &self.parts
    }

    pub fn get_size_bytes(&self) -> usize {
        self.parts_bytes + self.signers.get_heap_bytes()
    }

    /// Adds `aggregate`, which must add a signer. Removes and returns the parts that it contains.
    pub fn insert(&mut self, aggregate: Aggregate) -> Vec<Aggregate> {
        let mut removed = Vec::new();
        if !aggregate.signers.is_disjoint(&self.signers) {
            removed
                .extend(self.parts.extract_if(.., |it| it.signers.is_subset(&aggregate.signers)));
            self.parts_bytes -= removed.iter().map(Aggregate::get_size_bytes).sum::<usize>();
        }
        self.push_part(aggregate);
        removed
    }

    /// Adds `aggregate` and keeps every other part.
    pub fn push_part(&mut self, aggregate: Aggregate) {
        self.signers.insert_all(&aggregate.signers);
        self.parts_bytes += aggregate.get_size_bytes();
        // Most sets of a flood keep one part, and a first `push` would reserve four.
        self.parts.reserve_exact(usize::from(self.parts.is_empty()));
        self.parts.push(aggregate);
    }

    pub fn merge_parts(&self, scheme: SignatureScheme) -> Vec<Aggregate> {
        merge_aggregates(&self.parts, scheme)
    }

    /// Replaces the parts with their merged form, unless that is larger.
    pub fn compact_parts(&mut self, scheme: SignatureScheme) {
        if self.parts.len() > 1 {
            let mut parts = self.merge_parts(scheme);
            parts.shrink_to_fit();
            let parts_bytes = parts.iter().map(Aggregate::get_size_bytes).sum();
            if parts_bytes <= self.parts_bytes {
                (self.parts, self.parts_bytes) = (parts, parts_bytes);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use cassowary_types::{Root, SecretKey};

    use super::*;

    #[test]
    fn merged_aggregates_verify_if_keys_cancel() {
        let (scheme, message) = (SignatureScheme::Bls, Root::ZERO);
        let secret_keys = [1, 2].map(|byte| SecretKey([byte; 32].into()));
        let [key, other_key] = secret_keys.each_ref().map(|it| scheme.derive_public_key(it));
        let [signature, other_signature] = secret_keys.map(|it| scheme.sign(&it, message));
        // This bit of a compressed point is its sign.
        let mut negated_signature = signature;
        negated_signature.0[0] ^= 0x20;
        let keys = [key, scheme.negate_key(&key), other_key];
        let create_part = |positions: &[usize], signature| Aggregate {
            signers: PositionSet::from_positions(positions.iter().copied()),
            signature,
        };
        let [first, opposite, other, identity] = &[
            create_part(&[0], signature),
            create_part(&[1], negated_signature),
            create_part(&[2], other_signature),
            create_part(&[0, 1], scheme.get_empty_signature()),
        ];
        for (parts, expected_signers) in [
            (vec![first, opposite], vec![vec![0], vec![1]]),
            (vec![first, opposite, other], vec![vec![0, 1, 2]]),
            (vec![identity], vec![]),
        ] {
            let merged = merge_aggregates(parts, scheme);
            let signers = Vec::from_iter(merged.iter().map(|it| Vec::from_iter(it.signers.iter())));
            assert_eq!(signers, expected_signers);
            for Aggregate { signers, signature } in &merged {
                let signer_keys = signers.iter().map(|position| &keys[position]);
                assert!(scheme.fast_aggregate_verify(signer_keys, message, signature));
            }
        }
    }

    #[test]
    fn set_with_one_part_allocates_only_what_it_counts() {
        let mut set = AggregateSet::default();
        let signers = PositionSet::from_positions([0]);
        set.insert(Aggregate { signers, signature: Signature::default() });
        assert_eq!(set.parts.capacity(), 1);
    }
}
