//! Reads of scattered keys.

use cassowary_types::ValidatorIndex;

/// Keys loaded ahead of their use. They fit the L1 cache and the TLB.
const BATCH_SIZE: usize = 128;

/// Yields each of `indices`, once `items[index]` is in the cache.
///
/// A committee's keys are 1.5 KB apart, so each read misses the cache. A loop that only loads
/// `read_ends` of each key keeps many misses in flight, where the consumer's longer loop would
/// wait for them a few at a time. See `journal/state-cost.md`.
pub fn gather_keys<'a, T: 'a>(
    items: &'a (impl std::ops::Index<usize, Output = T> + ?Sized),
    mut indices: impl Iterator<Item = ValidatorIndex> + 'a,
    read_ends: impl Fn(&T) -> u8 + 'a,
) -> impl Iterator<Item = usize> + 'a {
    let load_batch = move || {
        let mut batch = Vec::with_capacity(BATCH_SIZE);
        batch.extend(indices.by_ref().take(BATCH_SIZE).map(|index| index as usize));
        std::hint::black_box(
            batch.iter().fold(0, |digest, index| digest ^ read_ends(&items[*index])),
        );
        (!batch.is_empty()).then_some(batch)
    };
    std::iter::from_fn(load_batch).flatten()
}
