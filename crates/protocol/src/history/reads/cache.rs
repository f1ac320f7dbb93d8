//! The least recently used cache of fetched items. It is in memory, and no peer is served from it.

use std::collections::BTreeMap;

use cassowary_types::{Encode, Timestamp};

use super::limits::{READ_CACHE_IDLE_TIMEOUT, READ_CACHE_POOL};
use super::{ReadData, ReadItem};

/// What an entry takes beside the encoding of its data.
const ENTRY_BYTES: usize = 1024;

/// The time of the last use, and a counter that orders the uses of one instant.
type UseKey = (Timestamp, u64);

#[derive(Default)]
pub(super) struct ReadCache {
    entries: BTreeMap<ReadItem, (ReadData, UseKey)>,
    items_by_use: BTreeMap<UseKey, ReadItem>,
    use_count: u64,
    byte_count: usize,
}

fn count_bytes(data: &ReadData) -> usize {
    ENTRY_BYTES
        + match data {
            ReadData::Block(block) => block.ssz_bytes_len(),
            ReadData::Payload(envelope) => envelope.len(),
        }
}

impl ReadCache {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn contains_item(&self, item: ReadItem) -> bool {
        self.entries.contains_key(&item)
    }

    pub fn use_item(&mut self, item: ReadItem, now: Timestamp) -> Option<ReadData> {
        let data = self.remove_item(item)?;
        self.add_entry(item, data.clone(), now);
        Some(data)
    }

    pub fn insert_item(&mut self, item: ReadItem, data: ReadData, now: Timestamp) {
        self.remove_item(item);
        let added_bytes = count_bytes(&data);
        let max_bytes = READ_CACHE_POOL.get_limit(self.byte_count, added_bytes);
        self.evict_while(|cache, _| cache.byte_count + added_bytes > max_bytes);
        self.add_entry(item, data, now);
    }

    pub fn remove_idle_items(&mut self, now: Timestamp) {
        self.evict_while(|_, use_time| use_time + READ_CACHE_IDLE_TIMEOUT <= now);
    }

    fn evict_while(&mut self, must_evict: impl Fn(&Self, Timestamp) -> bool) {
        while let Some((&(use_time, _), &item)) = self.items_by_use.first_key_value()
            && must_evict(self, use_time)
        {
            self.remove_item(item);
        }
    }

    fn add_entry(&mut self, item: ReadItem, data: ReadData, now: Timestamp) {
        self.use_count += 1;
        self.byte_count += count_bytes(&data);
        self.items_by_use.insert((now, self.use_count), item);
        self.entries.insert(item, (data, (now, self.use_count)));
    }

    fn remove_item(&mut self, item: ReadItem) -> Option<ReadData> {
        let (data, use_key) = self.entries.remove(&item)?;
        self.items_by_use.remove(&use_key);
        self.byte_count -= count_bytes(&data);
        Some(data)
    }
}
