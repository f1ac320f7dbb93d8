//! Keeps what fork choice spills and folds in the store's table.

use std::sync::atomic::{AtomicU64, Ordering};

use cassowary_fork_choice::{FoldInterval, SpillStore, SpilledBytes};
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

fn pack_numbers(numbers: [u64; 2]) -> Root {
    Root::left_padding_from(numbers.map(u64::to_be_bytes).as_flattened())
}

fn get_fold_key(interval: FoldInterval, fold_number: u64) -> BlockKey {
    (interval.start_slot, pack_numbers([interval.slot_count, fold_number]))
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
        let key = (table.get_newest_slot(), pack_numbers([0, number]));
        table.insert(Column::Spill, key, &bytes.to_vec());
        Some(Box::new(SpilledEntry { store: self.store.clone(), key }))
    }

    fn add_fold(&self, interval: FoldInterval, fold_number: u64, bytes: Vec<u8>) {
        self.store.get_table().insert(Column::Fold, get_fold_key(interval, fold_number), &bytes);
    }

    fn take_folds(&self, interval: FoldInterval) -> Vec<Vec<u8>> {
        let (table, slot) = (self.store.get_table(), interval.start_slot);
        let key_range = get_fold_key(interval, 0)..get_fold_key(interval, u64::MAX);
        let keys =
            table.iter_keys(Column::Fold, slot..slot + 1).filter(|it| key_range.contains(it));
        let take_record =
            |key| table.get(Column::Fold, key).inspect(|_| table.remove(Column::Fold, key));
        keys.filter_map(take_record).collect()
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
