//! A bounded cache whose values can become outdated.

use std::hash::{BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use quick_cache::UnitWeighter;

/// Evictions depend on the hashes, which must be equal in every run of the simulator.
type FixedHasher = BuildHasherDefault<DefaultHasher>;

pub struct Cache<K, V> {
    name: &'static str,
    entries: quick_cache::sync::Cache<u64, (K, Arc<V>), UnitWeighter, FixedHasher>,
}

impl<K: Clone + PartialEq, V> Cache<K, V> {
    pub fn new(name: &'static str, size: usize) -> Self {
        let (hasher, lifecycle) = Default::default();
        Self {
            name,
            entries: quick_cache::sync::Cache::with(
                size,
                size as u64,
                UnitWeighter,
                hasher,
                lifecycle,
            ),
        }
    }

    /// Returns the value of `key`, which replaces that of another key with the same `id`. `load` runs without a lock.
    pub fn get_or_load<E>(
        &self,
        id: u64,
        key: K,
        load: impl FnOnce() -> Result<V, E>,
    ) -> Result<Arc<V>, E> {
        if let Some((_, value)) = self.entries.get(&id).filter(|(cached_key, _)| *cached_key == key)
        {
            return Ok(value);
        }
        metrics::counter!("cassowary_history_cache_misses_total", "cache" => self.name)
            .increment(1);
        let value = Arc::new(load()?);
        self.entries.insert(id, (key, value.clone()));
        Ok(value)
    }
}
