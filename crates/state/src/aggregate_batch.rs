//! Verification of aggregates from their verified parts. A block's aggregates are usually sums of those that
//! gossip has brought, and then need no key and no pairing. See `journal/verified-signatures.md`.

use std::collections::VecDeque;
use std::sync::Arc;

use cassowary_types::{
    PositionSet, Root, Signature, SignatureBatch, SignatureScheme, SignerKey, ValidatorIndex,
    VerifiedSignature,
};
use parking_lot::Mutex;

use crate::{KeyList, MAX_VERIFIED_MESSAGE_COUNT, MAX_VERIFIED_PART_BYTES, Registry};

/// A committee's validators, by position, and their keys. Blocks that are not verified yet can have registered
/// other keys under the same indices.
#[derive(Clone)]
struct Members {
    indices: Arc<[ValidatorIndex]>,
    keys: Arc<KeyList>,
}

/// Returns whether two committees have the same members from the first of `signers` to the last. No claim of those
/// signers depends on another position, and a whole committee takes longer to compare than their keys to add.
pub fn has_same_members(
    left: &[ValidatorIndex],
    right: &[ValidatorIndex],
    signers: &PositionSet,
) -> bool {
    let range = signers.get_bounds().map_or(0..0, |(lowest, highest)| lowest..highest + 1);
    left.len() == right.len() && left.get(range.clone()) == right.get(range)
}

struct Part {
    signer_count: usize,
    signers: PositionSet,
    signature: VerifiedSignature,
}

/// The verified aggregates of one message by one committee.
struct Group {
    message: Root,
    members: Members,
    /// Largest first.
    parts: Vec<Part>,
    size_bytes: usize,
}

impl Group {
    /// Returns disjoint parts within `signers`, and removes their signers from it.
    fn select_parts(&self, signers: &mut PositionSet) -> Vec<VerifiedSignature> {
        let mut selected = Vec::new();
        for part in &self.parts {
            if part.signers.is_subset(signers) {
                *signers = signers.compute_difference(&part.signers);
                selected.push(part.signature);
            }
            if signers.is_empty() {
                break;
            }
        }
        selected
    }
}

/// The groups of recent messages, newest first.
#[derive(Default)]
pub(crate) struct VerifiedParts(Mutex<VecDeque<Group>>);

impl VerifiedParts {
    fn record(&self, message: Root, members: Members, part: Part) {
        let mut groups = self.0.lock();
        let index = groups.iter().position(|group| group.message == message).unwrap_or_else(|| {
            let (members, size_bytes) = (members.clone(), size_of_val(&*members.indices));
            groups.push_front(Group { message, members, parts: Vec::new(), size_bytes });
            0
        });
        let group = &mut groups[index];
        // Forks can have different committees for one message. The first one keeps the group.
        let Members { indices, keys } = members;
        if has_same_members(&group.members.indices, &indices, &part.signers)
            && group.members.keys.is_consistent_with(&keys)
            && group.parts.iter().all(|other| other.signers != part.signers)
        {
            if keys.len() > group.members.keys.len() {
                group.members.keys = keys;
            }
            group.size_bytes += size_of::<Part>() + part.signers.get_heap_bytes();
            let index = group.parts.partition_point(|it| it.signer_count >= part.signer_count);
            group.parts.insert(index, part);
        }
        while groups.len() > MAX_VERIFIED_MESSAGE_COUNT
            || groups.iter().map(|group| group.size_bytes).sum::<usize>() > MAX_VERIFIED_PART_BYTES
        {
            groups.pop_back();
        }
    }
}

/// A `SignatureBatch` whose claims can be aggregates of committees. All calls take registries of one network.
pub struct AggregateBatch {
    scheme: SignatureScheme,
    batch: SignatureBatch,
    /// For each claim, what becomes a part if it is valid.
    aggregates: Vec<Option<(Root, Members, PositionSet)>>,
}

impl AggregateBatch {
    pub fn new(scheme: SignatureScheme) -> Self {
        Self { scheme, batch: SignatureBatch::new(scheme), aggregates: Vec::new() }
    }

    /// See `SignatureBatch::add`.
    pub fn add_keys(
        &mut self,
        keys: impl IntoIterator<Item: SignerKey>,
        message: Root,
        signature: &Signature,
    ) -> usize {
        self.aggregates.push(None);
        self.batch.add(keys, message, signature)
    }

    /// Adds the claim that the `members` at the positions `signers` signed `message`, and returns its index.
    ///
    /// # Panics
    /// If a position is outside `members`, or a signer is not in `registry`.
    pub fn add_aggregate(
        &mut self,
        registry: &Registry,
        (members, signers): (&[ValidatorIndex], &PositionSet),
        message: Root,
        signature: &Signature,
    ) -> usize {
        if self.scheme == SignatureScheme::StandIn || members.len() == 1 {
            let indices = signers.iter().map(|position| members[position]);
            return self.add_keys(registry.iter_validator_keys(indices), message, signature);
        }
        let mut other_signers = signers.clone();
        let (known_members, parts) = (registry.caches.verified_parts.0.lock().iter())
            .find(|group| {
                group.message == message
                    && has_same_members(&group.members.indices, members, signers)
            })
            .filter(|group| group.members.keys.is_consistent_with(&registry.validators))
            .map(|group| (group.members.indices.clone(), group.select_parts(&mut other_signers)))
            .unzip();
        let shared_members = known_members.or_else(|| {
            let mut earlier = self.aggregates.iter().flatten().rev();
            earlier
                .find(|it| it.0 == message && has_same_members(&it.1.indices, members, signers))
                .map(|it| it.1.indices.clone())
        });
        let indices = shared_members.unwrap_or_else(|| members.into());
        let shared_members = Members { indices, keys: registry.validators.clone() };
        self.aggregates.push(Some((message, shared_members, signers.clone())));
        let keys = registry.iter_validator_keys(other_signers.iter().map(|it| members[it]));
        self.batch.add_with_parts(&parts.unwrap_or_default(), keys, message, signature)
    }

    /// See `SignatureBatch::verify_claim`.
    pub fn verify_claim(&mut self, registry: &Registry, index: usize) -> bool {
        if let Some((message, members, signers)) = self.aggregates[index].take()
            && let Some(signature) = self.batch.find_verified(index)
        {
            let part = Part { signer_count: signers.count_members(), signers, signature };
            registry.caches.verified_parts.record(message, members, part);
        }
        self.batch.verify_claim(index)
    }

    /// Returns whether every claim is valid.
    pub fn verify(&mut self, registry: &Registry) -> bool {
        self.batch.verify()
            && (0..self.aggregates.len()).all(|index| self.verify_claim(registry, index))
    }

    /// See `SignatureBatch::count_checks`.
    pub fn count_checks(&self) -> usize {
        self.batch.count_checks()
    }
}

impl Registry {
    /// Returns whether the one claim of `AggregateBatch::add_aggregate` is valid.
    pub fn verify_aggregate(
        &self,
        scheme: SignatureScheme,
        signers: (&[ValidatorIndex], &PositionSet),
        message: Root,
        signature: &Signature,
    ) -> bool {
        let mut batch = AggregateBatch::new(scheme);
        let index = batch.add_aggregate(self, signers, message, signature);
        batch.verify_claim(self, index)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::derive_secret_key;

    const SCHEME: SignatureScheme = SignatureScheme::Bls;

    fn create_registry() -> Registry {
        let keys = (0..16).map(|index| SCHEME.derive_public_key(&derive_secret_key(1, index)));
        Registry::from_keys(keys, []).unwrap()
    }

    fn sign_members(members: &[ValidatorIndex], message: Root) -> Signature {
        let keys = Vec::from_iter(members.iter().map(|it| derive_secret_key(1, (*it).into())));
        SCHEME.sign_aggregate(&keys, message)
    }

    #[test]
    fn aggregate_is_verified_from_the_parts_of_its_own_committee_and_message() {
        let (registry, message) = (create_registry(), Root::repeat_byte(0xa1));
        // A validator can have several seats.
        let members = [0, 1, 2, 3, 4, 5, 6, 7, 0, 0, 8, 9];
        let verify = |members: &[_], positions: Range<usize>, message, signature| {
            let (mut batch, signers) =
                (AggregateBatch::new(SCHEME), PositionSet::from_positions(positions));
            batch.add_aggregate(&registry, (members, &signers), message, &signature);
            (batch.verify(&registry), batch.count_checks())
        };
        let sign = |positions: Range<usize>| sign_members(&members[positions], message);
        for positions in [0..3, 3..6, 6..10] {
            assert_eq!(verify(&members, positions.clone(), message, sign(positions)), (true, 1));
        }
        for (positions, check_count) in [(0..6, 0), (0..10, 0), (3..10, 0), (2..12, 1)] {
            for other in [0..3, 0..9, 1..10, 0..12] {
                assert!(!verify(&members, positions.clone(), message, sign(other)).0);
            }
            let signature = sign(positions.clone());
            assert!(!verify(&members, positions.clone(), Root::ZERO, signature).0);
            let mut other_members = members;
            other_members[4] = 15;
            assert!(!verify(&other_members, positions.clone(), message, signature).0);
            let other_signature = sign_members(&other_members[positions.clone()], message);
            assert!(verify(&other_members, positions.clone(), message, other_signature).0);
            assert!(!verify(&members, positions.clone(), message, other_signature).0);
            assert_eq!(verify(&members, positions, message, signature), (true, check_count));
        }
        // A failure leaves no part.
        for _ in 0..2 {
            assert!(!verify(&members, 10..11, message, sign(11..12)).0);
        }
    }

    #[test]
    fn part_counts_only_for_registries_with_the_keys_that_verified_it() {
        let (registry, members) = (create_registry(), [0, 1, 16]);
        let derive_key = |index| SCHEME.derive_public_key(&derive_secret_key(1, index));
        let [real, forged] = [16, 99].map(|index| registry.extend([derive_key(index)], []));
        let verify = |registry: &Registry, message, positions: Range<usize>, signers: &[_]| {
            let (mut batch, positions) =
                (AggregateBatch::new(SCHEME), PositionSet::from_positions(positions));
            batch.add_aggregate(
                registry,
                (&members, &positions),
                message,
                &sign_members(signers, message),
            );
            (batch.verify(registry), batch.count_checks())
        };
        for (message, first_registry) in [(0xb1, &forged), (0xb2, &registry)] {
            let message = Root::repeat_byte(message);
            assert!(verify(first_registry, message, 0..2, &[0, 1]).0);
            assert!(verify(&forged, message, 2..3, &[99]).0);
            assert!(!verify(&real, message, 0..3, &[0, 1, 99]).0);
            assert!(verify(&real, message, 0..3, &[0, 1, 16]).0);
            assert_eq!(
                verify(&forged.extend([derive_key(17)], []), message, 0..3, &[0, 1, 99]),
                (true, 0)
            );
        }
    }

    #[test]
    fn parts_stay_within_their_limits() {
        let (registry, signers) = (create_registry(), PositionSet::from_positions([0]));
        let large_count = MAX_VERIFIED_PART_BYTES / size_of::<ValidatorIndex>() / 3;
        for (member_count, expected_count) in [(2, MAX_VERIFIED_MESSAGE_COUNT), (large_count, 2)] {
            for index in 0..expected_count + 2 {
                let message = Root::left_padding_from(&(member_count * 100 + index).to_le_bytes());
                let signature = SCHEME.sign_and_record([&derive_secret_key(1, 0)], message);
                let signers = (&vec![0; member_count][..], &signers);
                assert!(registry.verify_aggregate(SCHEME, signers, message, &signature));
            }
            assert_eq!(registry.caches.verified_parts.0.lock().len(), expected_count);
        }
    }
}
