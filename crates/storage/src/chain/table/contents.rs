//! The part of a `Table` that is in memory, and its limits.

use std::collections::BTreeMap;
use std::ops::{Range, RangeBounds};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use cassowary_types::{Root, Slot};

use super::flush::{Flush, RunSet};
use super::key::{Column, ColumnBounds, Key};
use super::run::Run;

/// The entries of the newest slots stay in memory after they are written, up to this size.
pub(super) const MAX_RESIDENT_BYTES: usize = if cfg!(test) { 256 * 1024 } else { 8 * 1024 * 1024 };
/// Changed entries of this size make a flush due.
pub(super) const FLUSH_BYTES: usize = MAX_RESIDENT_BYTES / 2;
/// A change beyond this size waits for a flush.
pub(super) const MAX_CHANGED_BYTES: usize = 2 * MAX_RESIDENT_BYTES;
/// Older entries stay while they are read between every two flushes, up to this size.
pub(super) const MAX_CACHED_BYTES: usize = MAX_RESIDENT_BYTES / 4;
/// The newest members of each of `Column::SETS` stay, however old they are.
pub(super) const RESIDENT_MEMBER_COUNT: usize = if cfg!(test) { 16 } else { 1024 };
/// The memory of an entry beside its value.
const ENTRY_OVERHEAD_BYTES: usize = 160;

pub(super) struct ResidentEntry {
    /// `None` for a tombstone.
    pub value: Option<Bytes>,
    /// The run that has or will have this version.
    pub run_number: u64,
    /// Since the last flush.
    pub is_read: AtomicBool,
}

impl ResidentEntry {
    pub fn new(value: Option<Bytes>, run_number: u64) -> Self {
        Self { value, run_number, is_read: false.into() }
    }

    pub fn count_bytes(&self) -> usize {
        ENTRY_OVERHEAD_BYTES + self.value.as_ref().map_or(0, Bytes::len)
    }
}

/// Lets iterations skip the tombstones at both ends of a column, such as those of a pruned fork.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct LiveBound {
    /// The column has only tombstones before this slot.
    pub start_slot: Slot,
    /// The column has only tombstones from this slot on. `None` if it is unknown.
    pub end_slot: Option<Slot>,
    /// Increases whenever the column may have gained a key, which invalidates a concurrent scan's result.
    revision: u64,
}

impl LiveBound {
    /// Allows for a new key in `slot`.
    pub fn include_slot(&mut self, slot: Slot) {
        self.start_slot = self.start_slot.min(slot);
        self.end_slot = self.end_slot.map(|end_slot| end_slot.max(slot.saturating_add(1)));
        self.revision += 1;
    }
}

#[derive(Default)]
pub(super) struct Contents {
    pub entries: BTreeMap<Key, ResidentEntry>,
    /// Of the `entries` that belong to the next run.
    pub changed_bytes: usize,
    pub next_run_number: u64,
    pub columns: [ColumnBounds; Column::COUNT],
    /// By column: `entries` is complete from this slot on.
    pub first_resident_slots: [Slot; Column::COUNT],
    /// Of the unchanged `entries` before those slots.
    cached_bytes: usize,
    /// No entry has this slot or a later one.
    pub end_slot: Slot,
    /// The same for the runs and `flush`.
    pub flushed_end_slot: Slot,
    /// By column.
    pub live_bounds: [LiveBound; Column::COUNT],
    pub run_set: Arc<RunSet>,
    /// The runs that `run_set`, a reader or a summary may use.
    pub open_runs: BTreeMap<u64, Weak<Run>>,
    pub flush: Option<Arc<Flush>>,
}

pub(super) fn get_key_range(column: Column, slots: Range<Slot>) -> Range<Key> {
    Key::new(column, (slots.start, Root::ZERO))
        ..Key::new(column, (slots.end.max(slots.start), Root::ZERO))
}

impl Contents {
    pub fn remove_entries(
        &mut self,
        keys: impl RangeBounds<Key>,
        mut is_removed: impl FnMut(&Key, Slot, &ResidentEntry) -> bool,
    ) {
        for (_, entry) in self.entries.extract_if(keys, |key, entry| {
            is_removed(key, key.get_entry_slot(entry.value.as_deref()), entry)
        }) {
            if entry.run_number == self.next_run_number {
                self.changed_bytes -= entry.count_bytes();
            }
        }
    }

    pub fn may_be_in_run(&self, column: Column, key: Key) -> bool {
        let ((slot, root), index) = (key.get_block_key(), column as usize);
        match key.is_by_root() {
            true => self.run_set.filter.may_contain(root),
            false => {
                (self.columns[index].first_slot..self.first_resident_slots[index]).contains(&slot)
            }
        }
    }

    pub fn set_runs(&mut self, run_set: Arc<RunSet>) {
        self.open_runs.retain(|_, run| run.strong_count() > 0);
        self.open_runs.extend(run_set.runs.iter().map(|it| (it.layout.number, Arc::downgrade(it))));
        let byte_count: u64 = run_set.runs.iter().map(|run| run.layout.root_offset).sum();
        metrics::gauge!("cassowary_chain_index_bytes").set(byte_count as f64);
        self.run_set = run_set;
    }

    /// If the flush has succeeded, reads from its runs and evicts what they hold.
    pub fn apply_flush(&mut self) {
        let Some(flush) = self.flush.clone() else { return };
        let Some(Ok(run_set)) = flush.result.get() else { return };
        self.flush = None;
        self.set_runs(run_set.clone());
        let mut sizes =
            Vec::from_iter(self.entries.iter().map(|(key, entry)| {
                (key.get_entry_slot(entry.value.as_deref()), entry.count_bytes())
            }));
        sizes.sort_unstable();
        let mut byte_count = 0;
        let last_evicted = sizes.into_iter().rfind(|(_, entry_bytes)| {
            byte_count += entry_bytes;
            byte_count > MAX_RESIDENT_BYTES
        });
        let mut first_slots = [last_evicted.map_or(0, |it| it.0 + 1); Column::COUNT];
        for column in Column::SETS {
            let entries = self.entries.range(get_key_range(column, 0..Slot::MAX));
            let member = entries.filter(|it| it.1.value.is_some()).nth_back(RESIDENT_MEMBER_COUNT);
            let end_slot = member.map_or(0, |(key, _)| key.get_block_key().0 + 1);
            first_slots[column as usize] = first_slots[column as usize].min(end_slot);
        }
        let first_slots =
            std::array::from_fn(|it| first_slots[it].max(self.first_resident_slots[it]));
        let mut cached_bytes = 0;
        self.remove_entries(.., |key, slot, entry| {
            let is_read = entry.is_read.swap(false, Ordering::Relaxed);
            if entry.run_number > flush.run_number {
                return false;
            }
            if slot >= first_slots[key.get_column_index()] {
                return entry.value.is_none();
            }
            cached_bytes += if is_read { entry.count_bytes() } else { 0 };
            !is_read || cached_bytes > MAX_CACHED_BYTES
        });
        (self.first_resident_slots, self.cached_bytes) = (first_slots, cached_bytes);
    }

    /// Keeps what the runs have for `key` in memory, if there is room and no change has replaced it.
    pub fn cache_entry(&mut self, key: Key, value: Option<&[u8]>) {
        let entry = ResidentEntry::new(value.map(Bytes::copy_from_slice), 0);
        if self.cached_bytes + entry.count_bytes() <= MAX_CACHED_BYTES {
            self.cached_bytes += entry.count_bytes();
            self.entries.entry(key).or_insert(entry).is_read = true.into();
        }
    }
}
