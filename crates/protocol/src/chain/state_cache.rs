//! States in memory, bounded in count and in bytes.

use std::sync::Arc;

use cassowary_state::BeaconState;
use cassowary_types::constants::MAX_VALIDATOR_COUNT;
use cassowary_types::memory::PoolLimit;
use cassowary_types::{Root, Slot};

use super::limits::{MAX_CHECKPOINT_STATES, MAX_RECENT_STATES, STATE_CACHE_POOL};

/// A reason for which one state is never evicted.
#[derive(Clone, Copy, Debug)]
pub enum Pin {
    Finalized,
    Head,
    Precomputed,
}

#[derive(Debug)]
struct Entry {
    /// The state's slot and its latest block.
    key: (Slot, Root),
    state: Arc<BeaconState>,
    is_checkpoint: bool,
    last_use: u64,
    /// Bytes not shared with the preceding entry, or `None` since that entry changed. Their sum is
    /// an upper bound of the cache's memory, and a tight one along a branch.
    unshared_bytes: Option<usize>,
}

#[derive(Debug, Default)]
pub struct StateCache {
    /// Sorted by key.
    entries: Vec<Entry>,
    pinned_keys: [(Slot, Root); 3],
    use_count: u64,
}

/// States grow with the registry, and a cache that holds only the pinned ones replays every checkpoint.
fn scale_pool(validator_count: usize) -> PoolLimit {
    let scale = |bytes| bytes * validator_count.max(MAX_VALIDATOR_COUNT) / MAX_VALIDATOR_COUNT;
    let PoolLimit { guaranteed_bytes, max_bytes } = STATE_CACHE_POOL;
    PoolLimit { guaranteed_bytes: scale(guaranteed_bytes), max_bytes: scale(max_bytes) }
}

impl StateCache {
    /// Returns the most advanced state of the block `root` that is not after `max_slot`.
    pub fn get(&mut self, root: Root, max_slot: Slot) -> Option<Arc<BeaconState>> {
        let entry = self
            .entries
            .iter_mut()
            .rfind(|entry| entry.key.1 == root && entry.key.0 <= max_slot)?;
        self.use_count += 1;
        entry.last_use = self.use_count;
        Some(entry.state.clone())
    }

    /// Adds `state`, whose latest block is `root`.
    pub fn insert(&mut self, root: Root, state: Arc<BeaconState>) {
        let (key, pool) = ((state.get_slot(), root), scale_pool(state.get_validator_count()));
        let Err(index) = self.entries.binary_search_by_key(&key, |entry| entry.key) else { return };
        self.invalidate_size(index);
        self.use_count += 1;
        let last_use = self.use_count;
        let entry = Entry { key, state, is_checkpoint: false, last_use, unshared_bytes: None };
        self.entries.insert(index, entry);
        self.evict_beyond(MAX_RECENT_STATES, false);
        let limit = pool.get_limit(self.compute_bytes(), 0);
        while self.compute_bytes() > limit {
            if !self.evict_oldest(|entry| entry.key != key) {
                break;
            }
        }
        metrics::gauge!("cassowary_chain_state_cache_bytes").set(self.compute_bytes() as f64);
        metrics::gauge!("cassowary_chain_cached_states").set(self.entries.len() as f64);
    }

    /// Adds `state` and protects it until the next state is pinned for the same reason.
    pub fn pin(&mut self, pin: Pin, root: Root, state: Arc<BeaconState>) {
        self.pinned_keys[pin as usize] = (state.get_slot(), root);
        self.insert(root, state);
    }

    /// Keeps the post-state of the block `root` at `slot` for longer, if it is cached.
    pub fn mark_checkpoint(&mut self, root: Root, slot: Slot) {
        if let Some(entry) = self.entries.iter_mut().find(|entry| entry.key == (slot, root)) {
            entry.is_checkpoint = true;
            self.evict_beyond(MAX_CHECKPOINT_STATES, true);
        }
    }

    pub fn retain(&mut self, is_kept: impl Fn(Root) -> bool) {
        self.entries.retain(|entry| is_kept(entry.key.1));
        self.entries.iter_mut().for_each(|entry| entry.unshared_bytes = None);
    }

    pub fn get_state_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns the bytes that the states add to the oldest one, which no eviction could free.
    pub fn compute_bytes(&mut self) -> usize {
        let Some((oldest, entries)) = self.entries.split_first_mut() else { return 0 };
        let (mut previous_state, mut total_bytes) = (&*oldest.state, 0);
        for Entry { state, unshared_bytes, .. } in entries {
            total_bytes += *unshared_bytes
                .get_or_insert_with(|| state.estimate_unshared_bytes(Some(previous_state)));
            previous_state = state;
        }
        total_bytes
    }

    fn evict_beyond(&mut self, max_count: usize, is_checkpoint: bool) {
        let pinned_keys = self.pinned_keys;
        let is_counted = |entry: &Entry| {
            entry.is_checkpoint == is_checkpoint && !pinned_keys.contains(&entry.key)
        };
        for _ in max_count..self.entries.iter().filter(|entry| is_counted(entry)).count() {
            self.evict_oldest(is_counted);
        }
    }

    /// Evicts the least recently used unpinned candidate, and returns whether there was one.
    fn evict_oldest(&mut self, is_candidate: impl Fn(&Entry) -> bool) -> bool {
        let oldest = (self.entries.iter().enumerate())
            .filter(|(_, entry)| is_candidate(entry) && !self.pinned_keys.contains(&entry.key))
            .min_by_key(|(_, entry)| entry.last_use);
        let Some((index, _)) = oldest else { return false };
        self.entries.remove(index);
        self.invalidate_size(index);
        true
    }

    fn invalidate_size(&mut self, index: usize) {
        if let Some(entry) = self.entries.get_mut(index) {
            entry.unshared_bytes = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::{GenesisOptions, process_slots};

    use super::*;
    use crate::chain::limits::MAX_STATE_CACHE_BYTES;

    #[test]
    fn state_that_exceeds_the_pool_by_itself_does_not_evict_its_descendants() {
        let parameters = Some(Default::default());
        let options = GenesisOptions { parameters, account_count: 640_000, ..Default::default() };
        let (config, genesis) = options.create_genesis().unwrap();
        assert!(genesis.state.estimate_unshared_bytes(None) > MAX_STATE_CACHE_BYTES);
        let (mut cache, mut state) = (StateCache::default(), BeaconState::clone(&genesis.state));
        cache.pin(Pin::Finalized, Root::ZERO, genesis.state);
        for slot in [32, 64, 96] {
            process_slots(&mut state, slot, &config).unwrap();
            cache.insert(Root::ZERO, state.clone().into());
        }
        assert_eq!(cache.get_state_count(), 4);
    }
}
