//! Keeps what fork choice spills and folds in the store's table.

use std::sync::atomic::{AtomicU64, Ordering};

use cassowary_fork_choice::{FoldKey, SpillStore, SpilledBytes};
use cassowary_storage::{BlockKey, ChainStore, Column};
use cassowary_types::Root;

pub struct TableSpill {
    store: ChainStore,
    next_number: AtomicU64,
}

struct SpilledEntry {
    store: ChainStore,
    key: BlockKey,
}

impl TableSpill {
    /// No other one may use `store`.
    pub fn new(store: ChainStore) -> Self {
        store.get_table().clear_column(Column::Spill);
        Self { store, next_number: AtomicU64::new(0) }
    }
}

impl SpillStore for TableSpill {
    fn write(&self, bytes: &[u8]) -> Option<Box<dyn SpilledBytes>> {
        let (table, number) =
            (self.store.get_table(), self.next_number.fetch_add(1, Ordering::Relaxed));
        // Under the newest slot, the entry usually stays in memory until the horizon passes it.
        let key = (table.get_newest_slot(), Root::left_padding_from(&number.to_be_bytes()));
        table.insert(Column::Spill, key, &bytes.to_vec());
        Some(Box::new(SpilledEntry { store: self.store.clone(), key }))
    }

    fn set_fold(&self, key: FoldKey, bytes: Option<Vec<u8>>) {
        match bytes {
            Some(bytes) => self.store.get_table().insert(Column::Fold, key, &bytes),
            None => self.store.get_table().remove(Column::Fold, key),
        }
    }

    fn get_fold(&self, key: FoldKey) -> Option<Vec<u8>> {
        self.store.get_table().get(Column::Fold, key)
    }

    fn remove_folds(&self) {
        self.store.get_table().clear_column(Column::Fold);
    }
}

impl SpilledBytes for SpilledEntry {
    fn read(&self) -> Option<Vec<u8>> {
        self.store.get_table().get(Column::Spill, self.key)
    }
}

impl Drop for SpilledEntry {
    fn drop(&mut self) {
        self.store.get_table().remove(Column::Spill, self.key);
    }
}
