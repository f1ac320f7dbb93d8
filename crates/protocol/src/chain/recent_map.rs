//! A small map that evicts its oldest entry, and reports its size.

use std::hash::Hash;

use hashlink::LruCache;

#[derive(Debug)]
pub struct RecentMap<K, V> {
    name: &'static str,
    entries: LruCache<K, V>,
}

impl<K: Eq + Hash, V: Clone> RecentMap<K, V> {
    pub fn new(name: &'static str, capacity: usize) -> Self {
        Self { name, entries: LruCache::new(capacity) }
    }

    pub fn get(&self, key: &K) -> Option<V> {
        self.entries.peek(key).cloned()
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.entries.insert(key, value);
        metrics::gauge!("cassowary_chain_lookup_cache_entries", "cache" => self.name)
            .set(self.entries.len() as f64);
    }
}
