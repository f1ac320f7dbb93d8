//! Items that become due at given times.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Items with equal times leave in the order of their insertion.
pub(crate) struct Schedule<T> {
    items: BTreeMap<(Duration, u64), T>,
    /// The keys of the items that are not deferrable.
    urgent_keys: BTreeSet<(Duration, u64)>,
    insertion_count: u64,
}

impl<T> Schedule<T> {
    pub fn new() -> Self {
        Self { items: BTreeMap::new(), urgent_keys: BTreeSet::new(), insertion_count: 0 }
    }

    pub fn insert(&mut self, time: Duration, item: T) {
        self.items.insert((time, self.insertion_count), item);
        self.insertion_count += 1;
    }

    /// Like `insert`, for an item that `get_urgent_deadline` counts.
    pub fn insert_urgent(&mut self, time: Duration, item: T) {
        self.urgent_keys.insert((time, self.insertion_count));
        self.insert(time, item);
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.items.first_key_value().map(|((time, _), _)| *time)
    }

    pub fn get_urgent_deadline(&self) -> Option<Duration> {
        self.urgent_keys.first().map(|(time, _)| *time)
    }

    /// Removes the earliest item, with its time, if that is not after `now`.
    pub fn pop_due(&mut self, now: Duration) -> Option<(Duration, T)> {
        let (key, item) = self.items.first_entry().filter(|it| it.key().0 <= now)?.remove_entry();
        if self.urgent_keys.first() == Some(&key) {
            self.urgent_keys.pop_first();
        }
        Some((key.0, item))
    }
}
