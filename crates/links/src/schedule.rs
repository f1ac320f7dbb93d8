//! Items that become due at given times.

use std::collections::BTreeMap;
use std::time::Duration;

/// Items with equal times leave in the order of their insertion.
pub(crate) struct Schedule<T> {
    items: BTreeMap<(Duration, u64), T>,
    insertion_count: u64,
}

impl<T> Schedule<T> {
    pub fn new() -> Self {
        Self { items: BTreeMap::new(), insertion_count: 0 }
    }

    pub fn insert(&mut self, time: Duration, item: T) {
        self.items.insert((time, self.insertion_count), item);
        self.insertion_count += 1;
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.items.first_key_value().map(|((time, _), _)| *time)
    }

    /// Returns the time of the earliest item for which `filter` holds.
    pub fn find_deadline(&self, filter: impl Fn(&T) -> bool) -> Option<Duration> {
        self.items.iter().find(|(_, item)| filter(item)).map(|((time, _), _)| *time)
    }

    /// Removes the earliest item, with its time, if that is not after `now`.
    pub fn pop_due(&mut self, now: Duration) -> Option<(Duration, T)> {
        let entry = self.items.first_entry()?;
        let (time, _) = *entry.key();
        (time <= now).then(|| (time, entry.remove()))
    }
}
