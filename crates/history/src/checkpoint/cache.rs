//! The checkpoint states that peers are downloading from this node.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use cassowary_state::Anchor;
use cassowary_types::{Checkpoint, Epoch, Timestamp};

/// Bytes of cached states, without the keys that they share.
const MAX_CACHED_STATE_BYTES: usize = 40 * 1024 * 1024;
/// This many states of any size fit, so that a download outlasts the next finalization.
const MIN_CACHED_STATE_COUNT: usize = 2;
/// A state that no peer has asked for in this time is dropped.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A replay may displace a state only after this time, so that its download can finish, or once
/// no piece of it has been requested for `DOWNLOAD_END_TIME`.
const MIN_RESIDENCE_TIME: Duration = Duration::from_secs(10);
/// Extends that time for a large state. A byte in memory is about a byte to download.
const MIN_DOWNLOAD_BYTES_PER_SECOND: usize = 2 * 1024 * 1024;
const DOWNLOAD_END_TIME: Duration = Duration::from_millis(2500);

struct Entry {
    anchor: Anchor,
    byte_count: usize,
    insert_time: Timestamp,
    use_time: Timestamp,
}

impl Entry {
    fn is_protected(&self, now: Timestamp) -> bool {
        let download_time =
            Duration::from_secs((self.byte_count / MIN_DOWNLOAD_BYTES_PER_SECOND) as u64);
        let residence_time = MIN_RESIDENCE_TIME.max(download_time);
        now < (self.insert_time + residence_time).min(self.use_time + DOWNLOAD_END_TIME)
    }
}

#[derive(Default)]
pub struct CheckpointCache {
    entries: BTreeMap<Checkpoint, Entry>,
}

impl CheckpointCache {
    pub fn get_anchor(&mut self, checkpoint: Checkpoint, now: Timestamp) -> Option<&Anchor> {
        let entry = self.entries.get_mut(&checkpoint)?;
        entry.use_time = now;
        Some(&entry.anchor)
    }

    pub fn contains_checkpoint(&self, checkpoint: Checkpoint) -> bool {
        self.entries.contains_key(&checkpoint)
    }

    /// Returns the newest anchor within `epochs`.
    pub fn find_base(&self, epochs: Range<Epoch>) -> Option<&Anchor> {
        let anchors = self.entries.values().map(|entry| &entry.anchor);
        anchors
            .filter(|it| epochs.contains(&it.checkpoint.epoch))
            .max_by_key(|it| it.checkpoint.epoch)
    }

    pub fn count_bytes(&self) -> usize {
        self.entries.values().map(|entry| entry.byte_count).sum()
    }

    /// Returns whether another state fits without displacing one that is being downloaded.
    pub fn has_capacity(&self, now: Timestamp) -> bool {
        let protected = self.entries.values().filter(|entry| entry.is_protected(now));
        let sizes = protected.map(|entry| entry.byte_count);
        sizes.clone().count() < MIN_CACHED_STATE_COUNT
            || sizes.clone().sum::<usize>() + sizes.max().unwrap_or(0) <= MAX_CACHED_STATE_BYTES
    }

    pub fn insert(&mut self, anchor: Anchor, now: Timestamp) {
        let byte_count = anchor.state.estimate_unshared_bytes(None);
        self.insert_entry(Entry { anchor, byte_count, insert_time: now, use_time: now });
    }

    fn insert_entry(&mut self, entry: Entry) {
        let now = entry.insert_time;
        while self.entries.len() >= MIN_CACHED_STATE_COUNT
            && self.count_bytes() + entry.byte_count > MAX_CACHED_STATE_BYTES
        {
            let oldest =
                self.entries.values().min_by_key(|entry| (entry.is_protected(now), entry.use_time));
            let Some(checkpoint) = oldest.map(|entry| entry.anchor.checkpoint) else { break };
            self.entries.remove(&checkpoint);
        }
        self.entries.insert(entry.anchor.checkpoint, entry);
    }

    pub fn remove_idle(&mut self, now: Timestamp) {
        self.entries.retain(|_, entry| now < entry.use_time + IDLE_TIMEOUT);
    }

    /// Returns the time at which `remove_idle` has something to remove.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.entries.values().map(|entry| entry.use_time + IDLE_TIMEOUT).min()
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::ChainBuilder;

    use super::*;

    #[test]
    fn download_of_a_state_above_the_limit_outlasts_the_next_finalization() {
        let genesis = ChainBuilder::new(1, 64).get_anchor().clone();
        let get_checkpoint = |epoch| Checkpoint { epoch, ..genesis.checkpoint };
        let create_entry = |epoch, now| Entry {
            anchor: Anchor { checkpoint: get_checkpoint(epoch), ..genesis.clone() },
            byte_count: 2 * MAX_CACHED_STATE_BYTES,
            insert_time: now,
            use_time: now,
        };
        let mut cache = CheckpointCache::default();
        (0..2).for_each(|epoch| cache.insert_entry(create_entry(epoch, Timestamp::ZERO)));
        for (now, has_capacity) in [(3 * MIN_RESIDENCE_TIME, false), (4 * MIN_RESIDENCE_TIME, true)]
        {
            assert!((0..2).all(|epoch| cache.get_anchor(get_checkpoint(epoch), now).is_some()));
            assert_eq!(cache.has_capacity(now), has_capacity);
        }
        cache.insert_entry(create_entry(2, 4 * MIN_RESIDENCE_TIME));
        assert_eq!(cache.count_bytes(), 4 * MAX_CACHED_STATE_BYTES);
    }

    #[test]
    fn cache_is_bounded_protects_new_states_and_empties_when_idle() {
        let genesis = ChainBuilder::new(1, 64).get_anchor().clone();
        let create_anchor = |epoch| Anchor {
            checkpoint: Checkpoint { epoch, ..genesis.checkpoint },
            ..genesis.clone()
        };
        let capacity =
            (MAX_CACHED_STATE_BYTES / genesis.state.estimate_unshared_bytes(None)) as u64;
        let mut cache = CheckpointCache::default();
        (0..capacity).for_each(|epoch| cache.insert(create_anchor(epoch), Timestamp::ZERO));
        assert!(!cache.has_capacity(DOWNLOAD_END_TIME / 2));
        assert!(cache.has_capacity(DOWNLOAD_END_TIME));
        let now = MIN_RESIDENCE_TIME - DOWNLOAD_END_TIME / 2;
        (0..capacity).for_each(|epoch| _ = cache.get_anchor(create_anchor(epoch).checkpoint, now));
        assert!(!cache.has_capacity(now));

        let now = MIN_RESIDENCE_TIME;
        assert!(cache.has_capacity(now));
        assert!(cache.get_anchor(create_anchor(0).checkpoint, now).is_some());
        cache.insert(create_anchor(capacity), now);
        assert!(cache.count_bytes() <= MAX_CACHED_STATE_BYTES);
        assert!(cache.get_anchor(create_anchor(0).checkpoint, now).is_some());
        assert!(cache.get_anchor(create_anchor(1).checkpoint, now).is_none());

        cache.remove_idle(now + IDLE_TIMEOUT);
        assert_eq!((cache.count_bytes(), cache.get_deadline()), (0, None));
    }
}
