//! Replaces a table that has lost both copies of a page, while the store stays open.
//!
//! A lookup that needs such a page finds nothing, and marks the table as damaged. The store then finalizes and
//! removes nothing, and whoever reports a result of lookups calls `check_table` first.

use std::sync::Arc;

use super::summary::SUMMARY_PREFIX;
use super::{ChainStore, Shared, describe_damage, parse_file_number};
use crate::StorageError;

impl ChainStore {
    /// Fails if a lookup since the last `rebuild_table` may have missed an entry. Otherwise it returns the number of
    /// rebuilds. On another thread than the writer, a lookup is right if two calls around it return the same.
    pub fn check_table(&self) -> Result<u64, StorageError> {
        self.get_table().check_lookups()
    }

    /// Returns the result of `lookup`, unless the table was damaged at any time during it.
    pub(super) fn check_lookup<T>(&self, lookup: impl FnOnce() -> T) -> Result<T, StorageError> {
        let (rebuild_count, value) = (self.check_table()?, lookup());
        (self.check_table()? == rebuild_count).then_some(value).ok_or_else(|| {
            describe_damage("the chain store's index", "it was rebuilt during a lookup")
        })
    }

    /// Rebuilds the table from the log, as a start without a summary does. Call it after `seal_log`, while no
    /// chain uses the store. Finality can be older afterwards, if the log is damaged too.
    pub fn rebuild_table(&self) -> Result<(), StorageError> {
        let Shared { directory, config, payloads, .. } = &*self.0;
        for name in directory.disk.list_files()? {
            if parse_file_number(&name, SUMMARY_PREFIX).is_some() {
                directory.disk.remove_file(&name)?;
            }
        }
        let rebuilt = Self::open_with_payloads(directory.disk.clone(), config, payloads.clone())?;
        let Shared { blocks, index, detached, .. } =
            Arc::into_inner(rebuilt.0).expect("the rebuilt store has one handle");
        *self.0.detached.lock() = detached.into_inner();
        self.0.index.write().replace_with(index.into_inner());
        self.0.summary.lock().take();
        self.0.blocks.table.replace_with(blocks.table);
        Ok(())
    }
}
