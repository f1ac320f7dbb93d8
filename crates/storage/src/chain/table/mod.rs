//! An ordered map with a fixed bound on its memory: a log-structured merge tree.
//!
//! Changed entries and those of the newest slots are in memory, and the others in *runs* on disk. A
//! chain that finalizes has so few entries that no run is ever written. No lock is held during a
//! system call.

mod contents;
mod flush;
mod key;
mod run;
#[cfg(test)]
mod tests;

use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use cassowary_types::{Decode, Encode, Root, Slot};
use parking_lot::{Mutex, RwLock};

use self::contents::*;
pub use self::flush::{Flush, RunSet, TableManifest};
pub use self::key::{BlockKey, Column};
use self::key::{ColumnBounds, Key};
pub use self::run::RUN_PREFIX;
use self::run::{Entry, MAX_CACHED_PAGE_COUNT, PageCache, Run};
use super::describe_damage;
use super::record_file::RecordDirectory;
use crate::StorageError;

/// A lookup finds nothing if a page and its mirror are both unreadable. `check_lookups` then fails.
pub struct Table {
    directory: RecordDirectory,
    contents: RwLock<Contents>,
    page_cache: Mutex<PageCache>,
    /// Increases when the table is found damaged and when it is replaced, so it is odd in between.
    generation: AtomicU64,
}

impl Table {
    /// `next_run_number` exceeds that of every run in `directory`.
    pub(super) fn new(directory: RecordDirectory, next_run_number: u64) -> Self {
        let mut contents = Contents::default();
        contents.next_run_number = next_run_number;
        Self {
            directory,
            contents: contents.into(),
            page_cache: PageCache::new(MAX_CACHED_PAGE_COUNT).into(),
            generation: 0.into(),
        }
    }

    /// Fails if a lookup has failed since the last `replace_with`, and otherwise returns the number of those calls.
    pub(super) fn check_lookups(&self) -> Result<u64, StorageError> {
        let generation = self.generation.load(Ordering::SeqCst);
        (generation.is_multiple_of(2).then_some(generation / 2)).ok_or_else(|| {
            describe_damage("the chain store's index", "both copies of a page are lost")
        })
    }

    pub(super) fn register_damage(&self, cause: String) {
        if self.generation.fetch_or(1, Ordering::SeqCst).is_multiple_of(2) {
            tracing::warn!(cause, "the chain store's index is damaged, and is rebuilt");
        }
    }

    /// Returns `None` if the lookup in `run_set` has failed, for any cause.
    fn unwrap_lookup<T>(&self, result: Result<T, StorageError>, run_set: &RunSet) -> Option<T> {
        let register_error = |error: &StorageError| {
            let contents = self.contents.read();
            // Another thread can still be reading the runs that a rebuild has replaced.
            let is_open = |run: &Arc<Run>| contents.open_runs.contains_key(&run.layout.number);
            if run_set.runs.iter().any(is_open) {
                self.register_damage(error.to_string());
            }
        };
        result.inspect_err(register_error).ok()
    }

    pub(super) fn replace_with(&self, rebuilt: Self) {
        let mut contents = self.contents.write();
        *contents = rebuilt.contents.into_inner();
        self.page_cache.lock().clear();
        self.generation.store((self.generation.load(Ordering::SeqCst) | 1) + 1, Ordering::SeqCst);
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
        (contents.end_slot, contents.flushed_end_slot) = (end_slot, end_slot);
        contents.first_resident_slots.fill(end_slot);
        contents.set_runs(run_set.clone());
        Column::SETS.into_iter().for_each(|column| self.load_newest_members(column, end_slot));
        Ok(run_set)
    }

    /// Undoes the changes to the chain's columns since the flush of `manifest` and `run_set`. Returns false,
    /// and changes nothing, if another flush has begun.
    pub(super) fn revert_chain_columns(
        &self,
        manifest: &TableManifest,
        run_set: &Arc<RunSet>,
    ) -> bool {
        let mut contents = self.contents.write();
        if !Arc::ptr_eq(&contents.run_set, run_set) || contents.flush.is_some() {
            return false;
        }
        for column in Column::CHAIN {
            contents.remove_entries(get_key_range(column, 0..Slot::MAX), |_, _, _| true);
            contents.columns[column as usize] = manifest.columns[column as usize];
            contents.first_resident_slots[column as usize] = manifest.end_slot;
            for slot in [0, manifest.end_slot] {
                contents.live_bounds[column as usize].include_slot(slot);
            }
        }
        drop(contents);
        for column in Column::SETS.into_iter().filter(|it| Column::CHAIN.contains(it)) {
            self.load_newest_members(column, manifest.end_slot);
        }
        true
    }

    /// The runs must hold all members of the set `column`, and none from `end_slot` on.
    fn load_newest_members(&self, column: Column, end_slot: Slot) {
        let keys = Vec::from_iter(
            self.iter_keys(column, 0..end_slot).rev().take(RESIDENT_MEMBER_COUNT + 1),
        );
        let mut contents = self.contents.write();
        contents.first_resident_slots[column as usize] =
            keys.get(RESIDENT_MEMBER_COUNT).map_or(0, |(slot, _)| slot + 1);
        let create_entry = |key| (Key::new(column, key), ResidentEntry::new(Some(Bytes::new()), 0));
        contents.entries.extend(keys.into_iter().map(create_entry));
    }

    /// Returns the keys in `column` that were inserted or removed since the last flush began, in order.
    pub(super) fn list_changed_keys(&self, column: Column) -> Vec<BlockKey> {
        let contents = self.contents.read();
        let entries = contents.entries.range(get_key_range(column, 0..Slot::MAX));
        entries
            .filter(|(_, it)| it.run_number == contents.next_run_number)
            .map(|(key, _)| key.get_block_key())
            .collect()
    }

    pub fn get<T: Decode>(&self, column: Column, key: BlockKey) -> Option<T> {
        let key = Key::new(column, key);
        let contents = self.contents.read();
        let bounds = contents.columns[column as usize];
        let decode_value = |value: &Option<Bytes>| {
            let is_live = key.get_entry_slot(value.as_deref()) >= bounds.first_slot;
            Some(
                T::from_ssz_bytes(value.as_ref().filter(|_| is_live)?)
                    .expect("a column has one type"),
            )
        };
        if let Some(entry) = contents.entries.get(&key) {
            entry.is_read.store(true, Ordering::Relaxed);
            return decode_value(&entry.value);
        }
        let run_set = contents.may_be_in_run(column, key).then(|| contents.run_set.clone())?;
        drop(contents);
        let runs = run_set.runs.iter().rev();
        let entry = (runs.take_while(|run| run.layout.number >= bounds.first_run_number))
            .find_map(|run| run.find_entry(key, &self.page_cache).transpose());
        let value = self.unwrap_lookup(entry.transpose(), &run_set)?.and_then(|(_, value)| value);
        let mut contents = self.contents.write();
        if Arc::ptr_eq(&contents.run_set, &run_set) && contents.columns[column as usize] == bounds {
            contents.cache_entry(key, value.as_deref());
        }
        decode_value(&value)
    }

    /// Returns whether `get` would have to search a run.
    pub fn needs_read(&self, column: Column, key: BlockKey) -> bool {
        let (key, contents) = (Key::new(column, key), self.contents.read());
        !contents.entries.contains_key(&key) && contents.may_be_in_run(column, key)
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
        KeyIterator { table: self, column, start: Bound::Included(keys.start), end: keys.end }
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
            contents.remove_entries(get_key_range(column, 0..first_slot), |_, slot, _| {
                slot < first_slot
            });
        }
    }

    /// Removes every entry, and the bound of `remove_before`.
    pub fn clear_column(&self, column: Column) {
        let contents = &mut *self.contents.write();
        contents.columns[column as usize] =
            ColumnBounds { first_slot: 0, first_run_number: contents.next_run_number };
        contents.remove_entries(get_key_range(column, 0..Slot::MAX), |_, _, _| true);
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
                self.complete_flush(&unfinished)?;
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
            (contents.flushed_end_slot, contents.first_resident_slots) = Default::default();
            contents.set_runs(Arc::default());
            let run_number = contents.next_run_number;
            contents
                .remove_entries(.., |_, _, it| it.value.is_none() || it.run_number < run_number);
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
        contents.remove_entries(key..=key, |_, _, _| true);
        if value.is_some() {
            contents.live_bounds[key.get_column_index()].include_slot(key.get_block_key().0);
        }
        if value.is_some() || slot < contents.flushed_end_slot {
            let entry = ResidentEntry::new(value, contents.next_run_number);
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

    fn complete_flush(&self, flush: &Flush) -> Result<(), StorageError> {
        let result = flush.complete();
        if let Err(StorageError::Damaged(cause)) = &result {
            self.register_damage(cause.clone());
        }
        result.map(drop)
    }

    fn flush_inline(&self) -> Result<(), StorageError> {
        self.complete_flush(&*self.begin_flush()?)?;
        self.apply_flush();
        self.remove_unused_runs(&self.directory.disk.list_files()?)
    }

    /// Returns the first or the last entry from `start` to before `end`, which are of `column`.
    fn seek_entry(
        &self,
        column: Column,
        start: Bound<Key>,
        end: Key,
        is_forward: bool,
    ) -> Option<Entry> {
        #[cfg(test)]
        tests::SEEK_COUNT.set(tests::SEEK_COUNT.get() + 1);
        let (keys, contents) = ((start, Bound::Excluded(end)), self.contents.read());
        let mut resident = contents.entries.range(keys);
        let resident = if is_forward { resident.next() } else { resident.next_back() };
        let mut nearest = resident.map(|(key, entry)| (*key, entry.value.clone()));
        let lowest_key = match (&nearest, start) {
            (Some((key, _)), _) if !is_forward => Some(*key),
            (_, Bound::Included(key) | Bound::Excluded(key)) => Some(key),
            (_, Bound::Unbounded) => None,
        };
        let first_resident_key =
            Key::new(column, (contents.first_resident_slots[column as usize], Root::ZERO));
        if lowest_key >= Some(first_resident_key) {
            return nearest;
        }
        let (run_set, bounds) = (contents.run_set.clone(), contents.columns[column as usize]);
        drop(contents);
        let end = end.min(first_resident_key);
        let keys = (start, Bound::Excluded(end));
        let is_before = |key: &Key| *key < end && !(is_forward && keys.contains(key));
        let runs = run_set.runs.iter().rev();
        for run in runs.take_while(|run| run.layout.number >= bounds.first_run_number) {
            let entry = self
                .unwrap_lookup(run.seek_entry(is_before, is_forward, &self.page_cache), &run_set)?;
            let is_nearer = |(key, _): &Entry| match &nearest {
                Some((other, _)) if is_forward => key < other,
                Some((other, _)) => key > other,
                None => true,
            };
            nearest = entry.filter(|it| keys.contains(&it.0) && is_nearer(it)).or(nearest);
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
    column: Column,
    start: Bound<Key>,
    end: Key,
}

impl KeyIterator<'_> {
    fn take_key(&mut self, is_forward: bool) -> Option<BlockKey> {
        let (table, column) = (self.table, self.column);
        let (live_bound, first_slot) = {
            let contents = table.contents.read();
            (contents.live_bounds[column as usize], contents.columns[column as usize].first_slot)
        };
        let (Bound::Included(start_key) | Bound::Excluded(start_key)) = self.start else {
            return None;
        };
        let get_first_key = |slot| Key::new(column, (slot, Root::ZERO));
        let is_first_step = matches!(self.start, Bound::Included(_));
        let is_unbounded = self.end == get_first_key(Slot::MAX);
        let live_end_key = get_first_key(live_bound.end_slot.unwrap_or(Slot::MAX));
        let live_start_key = get_first_key(live_bound.start_slot);
        if live_end_key.min(self.end) <= live_start_key.max(start_key) {
            return None;
        }
        let mut start =
            if start_key < live_start_key { Bound::Included(live_start_key) } else { self.start };
        let (mut live_key, mut has_tombstones) = (None, false);
        while live_key.is_none()
            && let Some((key, value)) =
                table.seek_entry(column, start, self.end.min(live_end_key), is_forward)
        {
            match is_forward {
                true => [start, self.start] = [Bound::Excluded(key); 2],
                false => self.end = key,
            }
            has_tombstones |= value.is_none();
            live_key = value.map(|_| key);
        }
        let has_found_end = is_unbounded && (!is_forward || live_key.is_none());
        let has_found_start = is_forward && start_key <= get_first_key(first_slot) && is_first_step;
        if has_tombstones && (has_found_end || has_found_start) {
            let current_bound = &mut table.contents.write().live_bounds[column as usize];
            if *current_bound == live_bound {
                let (slot, _) = live_key.unwrap_or(start_key).get_block_key();
                match has_found_end {
                    true => current_bound.end_slot = Some(slot.saturating_add(1)),
                    false => current_bound.start_slot = slot,
                }
            }
        }
        live_key.map(|key| key.get_block_key())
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
