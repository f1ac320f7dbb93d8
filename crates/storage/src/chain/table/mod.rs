//! An ordered map with a fixed bound on its memory: a log-structured merge tree.
//!
//! Changed entries and those of the newest slots are in memory, and the others in *runs* on disk. A
//! chain that finalizes has so few entries that no run is ever written. No lock is held during a
//! system call.

mod flush;
mod key;
mod run;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use cassowary_types::{Decode, Encode, Root, Slot};
use parking_lot::{Mutex, RwLock};

pub use self::flush::{Flush, RunSet, TableManifest};
pub use self::key::{BlockKey, Column};
use self::key::{ColumnBounds, Key};
pub use self::run::RUN_PREFIX;
use self::run::{Entry, PageCache, Run};
use super::describe_damage;
use super::record_file::RecordDirectory;
use crate::StorageError;

/// The entries of the newest slots stay in memory after they are written, up to this size.
const MAX_RESIDENT_BYTES: usize = if cfg!(test) { 256 * 1024 } else { 8 * 1024 * 1024 };
/// Changed entries of this size make a flush due.
const FLUSH_BYTES: usize = MAX_RESIDENT_BYTES / 2;
/// A change beyond this size waits for a flush.
const MAX_CHANGED_BYTES: usize = 2 * MAX_RESIDENT_BYTES;
/// The memory of an entry beside its value.
const ENTRY_OVERHEAD_BYTES: usize = 160;

struct ResidentEntry {
    /// `None` for a tombstone.
    value: Option<Bytes>,
    /// The run that has or will have this version.
    run_number: u64,
}

impl ResidentEntry {
    fn count_bytes(&self) -> usize {
        ENTRY_OVERHEAD_BYTES + self.value.as_ref().map_or(0, Bytes::len)
    }
}

#[derive(Default)]
struct Contents {
    entries: BTreeMap<Key, ResidentEntry>,
    /// Of the `entries` that belong to the next run.
    changed_bytes: usize,
    next_run_number: u64,
    columns: [ColumnBounds; Column::COUNT],
    /// `entries` is complete from this slot on.
    first_resident_slot: Slot,
    /// No entry has this slot or a later one.
    end_slot: Slot,
    /// The same for the runs and `flush`.
    flushed_end_slot: Slot,
    run_set: Arc<RunSet>,
    /// The runs that `run_set`, a reader or a summary may use.
    open_runs: BTreeMap<u64, Weak<Run>>,
    flush: Option<Arc<Flush>>,
}

/// # Panics
/// A lookup panics if a run has become unreadable, since the store could otherwise deny a block. The
/// next start checks every run, and rebuilds the table.
pub struct Table {
    directory: RecordDirectory,
    contents: RwLock<Contents>,
    page_cache: Mutex<PageCache>,
}

fn require_intact<T, E: std::fmt::Debug>(result: Result<T, E>) -> T {
    result.expect("the chain store's index is unreadable; a restart rebuilds it")
}

fn get_key_range(column: Column, slots: Range<Slot>) -> Range<Key> {
    Key::new(column, (slots.start, Root::ZERO))
        ..Key::new(column, (slots.end.max(slots.start), Root::ZERO))
}

impl Contents {
    fn remove_entries(
        &mut self,
        keys: impl RangeBounds<Key>,
        is_removed: impl Fn(Slot, &ResidentEntry) -> bool,
    ) {
        for (_, entry) in self.entries.extract_if(keys, |key, entry| {
            is_removed(key.get_entry_slot(entry.value.as_deref()), entry)
        }) {
            if entry.run_number == self.next_run_number {
                self.changed_bytes -= entry.count_bytes();
            }
        }
    }

    fn set_runs(&mut self, run_set: Arc<RunSet>) {
        self.open_runs.retain(|_, run| run.strong_count() > 0);
        self.open_runs.extend(run_set.runs.iter().map(|it| (it.layout.number, Arc::downgrade(it))));
        let byte_count: u64 = run_set.runs.iter().map(|run| run.layout.root_offset).sum();
        metrics::gauge!("cassowary_chain_index_bytes").set(byte_count as f64);
        self.run_set = run_set;
    }

    /// If the flush has succeeded, reads from its runs and evicts what they hold.
    fn apply_flush(&mut self) {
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
        let first_slot = self.first_resident_slot.max(last_evicted.map_or(0, |it| it.0 + 1));
        self.first_resident_slot = first_slot;
        self.remove_entries(.., |slot, it| slot < first_slot && it.run_number <= flush.run_number);
    }
}

impl Table {
    /// `next_run_number` exceeds that of every run in `directory`.
    pub(super) fn new(directory: RecordDirectory, next_run_number: u64) -> Self {
        let contents = Contents { next_run_number, ..Contents::default() }.into();
        Self { directory, contents, page_cache: Mutex::default() }
    }

    /// Gives an empty table the contents of `manifest`. Changes nothing if a run is damaged.
    pub(super) fn load_manifest(
        &mut self,
        TableManifest { layouts, filter, columns, end_slot }: TableManifest,
    ) -> Result<Arc<RunSet>, StorageError> {
        let runs = layouts.into_iter().map(|it| Run::open(&self.directory, it).map(Arc::new));
        let run_set = Arc::new(RunSet { runs: runs.collect::<Result<_, _>>()?, filter });
        let contents = self.contents.get_mut();
        contents.columns =
            columns.try_into().map_err(|_| describe_damage("the summary", "wrong column count"))?;
        [contents.first_resident_slot, contents.end_slot, contents.flushed_end_slot] =
            [end_slot; 3];
        contents.set_runs(run_set.clone());
        Ok(run_set)
    }

    pub fn get<T: Decode>(&self, column: Column, key: BlockKey) -> Option<T> {
        let key = Key::new(column, key);
        let contents = self.contents.read();
        let bounds = contents.columns[column as usize];
        let decode_value = |value: &Option<Bytes>| {
            let is_live = key.get_entry_slot(value.as_deref()) >= bounds.first_slot;
            Some(require_intact(T::from_ssz_bytes(value.as_ref().filter(|_| is_live)?)))
        };
        if let Some(entry) = contents.entries.get(&key) {
            return decode_value(&entry.value);
        }
        let (slot, root) = key.get_block_key();
        let may_be_in_run = match key.is_by_root() {
            true => contents.run_set.filter.may_contain(root),
            false => (bounds.first_slot..contents.first_resident_slot).contains(&slot),
        };
        let run_set = may_be_in_run.then(|| contents.run_set.clone())?;
        drop(contents);
        let runs = run_set.runs.iter().rev();
        (runs.take_while(|run| run.layout.number >= bounds.first_run_number))
            .find_map(|run| require_intact(run.find_entry(key, &self.page_cache)))
            .and_then(|(_, value)| decode_value(&value))
    }

    pub fn has_key(&self, column: Column, key: BlockKey) -> bool {
        self.get::<Vec<u8>>(column, key).is_some()
    }

    /// Yields the keys in `slots`, in order. Each step sees the table as it is then.
    pub fn iter_keys(
        &self,
        column: Column,
        slots: Range<Slot>,
    ) -> impl DoubleEndedIterator<Item = BlockKey> + '_ {
        let first_slot = self.contents.read().columns[column as usize].first_slot;
        let keys = get_key_range(column, slots.start.max(first_slot)..slots.end);
        KeyIterator { table: self, start: Bound::Included(keys.start), end: keys.end }
    }

    pub fn insert(&self, column: Column, key: BlockKey, value: &impl Encode) {
        self.set_value(Key::new(column, key), Some(value.as_ssz_bytes().into_boxed_slice().into()));
    }

    /// Adds `key` to a column that is a set, or removes it.
    pub fn set_member(&self, column: Column, key: BlockKey, is_member: bool) {
        self.set_value(Key::new(column, key), is_member.then(Bytes::new));
    }

    pub fn remove(&self, column: Column, key: BlockKey) {
        self.set_member(column, key, false);
    }

    /// Removes the entries before `first_slot`, also those that are inserted later.
    pub fn remove_before(&self, column: Column, first_slot: Slot) {
        let contents = &mut *self.contents.write();
        if contents.columns[column as usize].first_slot < first_slot {
            contents.columns[column as usize].first_slot = first_slot;
            contents
                .remove_entries(get_key_range(column, 0..first_slot), |slot, _| slot < first_slot);
        }
    }

    /// Removes every entry, and the bound of `remove_before`.
    pub fn clear_column(&self, column: Column) {
        let contents = &mut *self.contents.write();
        contents.columns[column as usize] =
            ColumnBounds { first_slot: 0, first_run_number: contents.next_run_number };
        contents.remove_entries(get_key_range(column, 0..Slot::MAX), |_, _| true);
    }

    /// Returns the highest slot that an entry has had.
    pub fn get_newest_slot(&self) -> Slot {
        self.contents.read().end_slot.saturating_sub(1)
    }

    pub fn is_flush_due(&self) -> bool {
        self.contents.read().changed_bytes >= FLUSH_BYTES
    }

    /// Returns a flush of all changes so far. It first waits for an unfinished one.
    pub(super) fn begin_flush(&self) -> Result<Arc<Flush>, StorageError> {
        loop {
            let mut contents = self.contents.write();
            contents.apply_flush();
            if let Some(unfinished) = contents.flush.clone() {
                drop(contents);
                unfinished.complete()?;
                continue;
            }
            let run_number = contents.next_run_number;
            let changed = contents.entries.iter().filter(|(_, it)| it.run_number == run_number);
            let flush = Arc::new(Flush {
                directory: self.directory.clone(),
                run_number,
                entries: changed.map(|(key, entry)| (*key, entry.value.clone())).collect(),
                columns: contents.columns,
                end_slot: contents.end_slot,
                old_runs: contents.run_set.clone(),
                result: Default::default(),
            });
            (contents.next_run_number, contents.changed_bytes) = (run_number + 1, 0);
            contents.flushed_end_slot = contents.end_slot;
            return Ok(contents.flush.insert(flush).clone());
        }
    }

    /// Frees the memory of a completed flush.
    pub(super) fn apply_flush(&self) {
        self.contents.write().apply_flush();
    }

    /// Drops all that was flushed, if no entry then had `first_slot` or a later slot. Returns whether
    /// the table is without runs.
    pub(super) fn drop_runs_before(&self, first_slot: Slot) -> bool {
        let contents = &mut *self.contents.write();
        if (1..=first_slot).contains(&contents.flushed_end_slot) && contents.flush.is_none() {
            (contents.flushed_end_slot, contents.first_resident_slot) = (0, 0);
            contents.set_runs(Arc::default());
            let run_number = contents.next_run_number;
            contents.remove_entries(.., |_, it| it.value.is_none() || it.run_number < run_number);
        }
        contents.flushed_end_slot == 0
    }

    /// Removes the files of the runs that nothing uses.
    pub(super) fn remove_unused_runs(&self, names: &[String]) -> Result<(), StorageError> {
        for name in names {
            let is_unused = |number| {
                let contents = self.contents.read();
                let flush = contents.flush.as_ref();
                number < flush.map_or(contents.next_run_number, |flush| flush.run_number)
                    && contents.open_runs.get(&number).is_none_or(|run| run.strong_count() == 0)
            };
            if super::parse_file_number(name, RUN_PREFIX).is_some_and(is_unused) {
                self.directory.disk.remove_file(name)?;
            }
        }
        Ok(())
    }

    fn set_value(&self, key: Key, value: Option<Bytes>) {
        let mut contents = self.contents.write();
        let slot = key.get_entry_slot(value.as_deref());
        contents.remove_entries(key..=key, |_, _| true);
        if value.is_some() || slot < contents.flushed_end_slot {
            let entry = ResidentEntry { value, run_number: contents.next_run_number };
            contents.changed_bytes += entry.count_bytes();
            contents.end_slot = contents.end_slot.max(slot.saturating_add(1));
            contents.entries.insert(key, entry);
        }
        if contents.changed_bytes > MAX_CHANGED_BYTES {
            drop(contents);
            // After a failure the entries stay in memory, and the next `begin_flush` fails.
            _ = self.flush_inline();
        }
    }

    fn flush_inline(&self) -> Result<(), StorageError> {
        self.begin_flush()?.complete()?;
        self.apply_flush();
        self.remove_unused_runs(&self.directory.disk.list_files()?)
    }

    /// Returns the first or the last entry from `start` to before `end`, which are of one column.
    fn seek_entry(&self, start: Bound<Key>, end: Key, is_forward: bool) -> Option<Entry> {
        let (keys, contents) = ((start, Bound::Excluded(end)), self.contents.read());
        let mut resident = contents.entries.range(keys);
        let resident = if is_forward { resident.next() } else { resident.next_back() };
        let mut nearest = resident.map(|(key, entry)| (*key, entry.value.clone()));
        let lowest_key = match (&nearest, start) {
            (Some((key, _)), _) if !is_forward => Some(*key),
            (_, Bound::Included(key) | Bound::Excluded(key)) => Some(key),
            (_, Bound::Unbounded) => None,
        };
        if lowest_key.is_some_and(|key| key.get_block_key().0 >= contents.first_resident_slot) {
            return nearest;
        }
        let (run_set, bounds) =
            (contents.run_set.clone(), contents.columns[end.get_column_index()]);
        drop(contents);
        let is_before = |key: &Key| *key < end && !(is_forward && keys.contains(key));
        let runs = run_set.runs.iter().rev();
        for run in runs.take_while(|run| run.layout.number >= bounds.first_run_number) {
            let entry = require_intact(run.seek_entry(is_before, is_forward, &self.page_cache));
            let is_nearer = |(key, _): &Entry| match &nearest {
                Some((other, _)) if is_forward => key < other,
                Some((other, _)) => key > other,
                None => keys.contains(key),
            };
            nearest = entry.filter(is_nearer).or(nearest);
        }
        nearest
    }
}

impl std::fmt::Debug for Table {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Table").finish_non_exhaustive()
    }
}

struct KeyIterator<'a> {
    table: &'a Table,
    start: Bound<Key>,
    end: Key,
}

impl KeyIterator<'_> {
    fn take_key(&mut self, is_forward: bool) -> Option<BlockKey> {
        loop {
            let (key, value) = self.table.seek_entry(self.start, self.end, is_forward)?;
            match is_forward {
                true => self.start = Bound::Excluded(key),
                false => self.end = key,
            }
            if value.is_some() {
                return Some(key.get_block_key());
            }
        }
    }
}

impl Iterator for KeyIterator<'_> {
    type Item = BlockKey;

    fn next(&mut self) -> Option<BlockKey> {
        self.take_key(true)
    }
}

impl DoubleEndedIterator for KeyIterator<'_> {
    fn next_back(&mut self) -> Option<BlockKey> {
        self.take_key(false)
    }
}
