//! Sums of many validators' keys, each from its difference to a recent one. A round of presence has
//! nearly the signers of the last, and a million keys take half a second to add.

use std::collections::VecDeque;

use cassowary_state::Registry;
use cassowary_types::{PositionSet, PublicKey, SignatureScheme, ValidatorIndex};

use super::limits::{MAX_KEY_SUM_COUNT, MIN_CACHED_KEY_COUNT};

/// Sets of validator indices with the sums of their keys, newest first.
#[derive(Debug, Default)]
pub struct KeySums {
    entries: VecDeque<(PositionSet, PublicKey)>,
    /// The keys that all calls have read.
    read_key_count: usize,
}

fn count_changes(left: &PositionSet, right: &PositionSet) -> usize {
    left.count_difference(right) + right.count_difference(left)
}

impl KeySums {
    /// Returns the sum of the keys of `signers`, which must be in `registry`. Every call needs the registry of a
    /// verified state, so that an index always has the same key.
    pub fn sum_keys(
        &mut self,
        registry: &Registry,
        scheme: SignatureScheme,
        signers: &PositionSet,
    ) -> Option<PublicKey> {
        let signer_count = signers.count_members();
        let bases = self.entries.iter().enumerate().filter(|(_, it)| !it.0.is_disjoint(signers));
        let nearest = bases.map(|(index, it)| (count_changes(&it.0, signers), index)).min();
        let nearest = nearest.filter(|(change_count, _)| *change_count < signer_count);
        let mut add_keys = |indices: &PositionSet| {
            self.read_key_count += indices.count_members();
            let indices = indices.iter().map(|index| index as ValidatorIndex);
            scheme.aggregate_keys(registry.iter_validator_keys(indices))
        };
        // A term whose keys cancel is no key, and the difference then fails.
        let sum = nearest.and_then(|(_, index)| {
            let (base, base_sum) = &self.entries[index];
            let (added, removed) =
                (signers.compute_difference(base), base.compute_difference(signers));
            let mut terms = vec![*base_sum];
            if !added.is_empty() {
                terms.push(add_keys(&added)?);
            }
            if !removed.is_empty() {
                terms.push(scheme.negate_key(&add_keys(&removed)?));
            }
            scheme.aggregate_keys(&terms)
        });
        let sum = sum.or_else(|| add_keys(signers))?;
        if signer_count >= MIN_CACHED_KEY_COUNT {
            // A similar base is replaced, so that the variants of one subnet evict no other subnet.
            let replaced = nearest.filter(|(change_count, _)| 2 * change_count < signer_count);
            replaced.map(|(_, index)| self.entries.remove(index));
            self.entries.truncate(MAX_KEY_SUM_COUNT - 1);
            self.entries.push_front((signers.clone(), sum));
        }
        Some(sum)
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::derive_secret_key;
    use rand::{RngExt, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    const SCHEME: SignatureScheme = SignatureScheme::Bls;
    const KEY_COUNT: usize = 4 * MIN_CACHED_KEY_COUNT;

    /// Keys 0 and 1 cancel.
    fn create_registry() -> Registry {
        let derive_key = |index| SCHEME.derive_public_key(&derive_secret_key(1, index));
        let keys = (1..KEY_COUNT as u64).map(derive_key);
        Registry::from_keys([SCHEME.negate_key(&derive_key(1))].into_iter().chain(keys), [])
            .unwrap()
    }

    fn check_sum(sums: &mut KeySums, registry: &Registry, signers: &PositionSet) {
        let keys = registry.iter_validator_keys(signers.iter().map(|it| it as ValidatorIndex));
        assert_eq!(sums.sum_keys(registry, SCHEME, signers), SCHEME.aggregate_keys(keys));
    }

    #[test]
    fn sum_by_difference_equals_the_direct_sum() {
        let (registry, mut sums) = (create_registry(), KeySums::default());
        for first_index in [0, 2, 0, 1, 2] {
            check_sum(&mut sums, &registry, &PositionSet::from_positions(first_index..KEY_COUNT));
        }
        check_sum(&mut sums, &registry, &PositionSet::from_positions(0..2));
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        for _ in 0..100 {
            let (first_index, share) =
                (random.random_range(0..KEY_COUNT), random.random_range(0.5..1.0));
            let indices = (first_index..KEY_COUNT).filter(|_| random.random_bool(share));
            check_sum(&mut sums, &registry, &PositionSet::from_positions(indices));
        }
    }

    #[test]
    fn second_round_reads_only_the_changed_keys() {
        let (registry, mut sums) = (create_registry(), KeySums::default());
        let half_count = KEY_COUNT / 2;
        for indices in
            [2..half_count, half_count..KEY_COUNT, 5..half_count, half_count - 1..KEY_COUNT]
        {
            check_sum(&mut sums, &registry, &PositionSet::from_positions(indices));
        }
        assert_eq!(sums.read_key_count, KEY_COUNT - 2 + 3 + 1);
        assert_eq!(sums.entries.len(), 2);
    }
}
