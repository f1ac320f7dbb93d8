//! Compares the chain store's table with `redb`, in the directory of the first argument: the time that a block's
//! entries take while finality stalls, lookups of old and of absent roots, and the result of flipped bits.

use std::error::Error;
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use cassowary_state::ChainBuilder;
use cassowary_storage::{BlockKey, ChainStore, Column, OsDisk};
use cassowary_types::hash::hash_parts;
use cassowary_types::{Root, Slot};
use redb::{Database, Durability, ReadableDatabase, ReadableTable, TableDefinition};

const BLOCK_COUNT: Slot = 300_000;
/// About the table's resident entries and pages.
const CACHE_BYTES: usize = 12 << 20;
/// About the blocks between two flushes of the table.
const SYNC_INTERVAL_BLOCKS: Slot = 10_000;
const FLIPPED_BIT_COUNT: u64 = 200;
const DEFINITION: TableDefinition<&[u8; 41], &[u8]> = TableDefinition::new("table");

type Outcome<T> = Result<T, Box<dyn Error>>;
type Change = (Column, BlockKey, Option<Vec<u8>>);

trait Map {
    fn apply_changes(&self, slot: Slot, changes: &[Change]) -> Outcome<()>;
    fn find_value(&self, column: Column, key: BlockKey) -> Outcome<Option<Vec<u8>>>;
}

impl Map for ChainStore {
    fn apply_changes(&self, _: Slot, changes: &[Change]) -> Outcome<()> {
        for (column, key, value) in changes {
            match value {
                Some(value) => self.get_table().insert(*column, *key, value),
                None => self.get_table().remove(*column, *key),
            }
        }
        Ok(())
    }

    fn find_value(&self, column: Column, key: BlockKey) -> Outcome<Option<Vec<u8>>> {
        let value = self.get_table().get(column, key);
        Ok(self.check_table().map(|_| value)?)
    }
}

fn encode_key(column: Column, (slot, root): BlockKey) -> [u8; 41] {
    let mut key = [column as u8; 41];
    key[1..9].copy_from_slice(&slot.to_be_bytes());
    key[9..].copy_from_slice(root.as_slice());
    key
}

impl Map for Database {
    fn apply_changes(&self, slot: Slot, changes: &[Change]) -> Outcome<()> {
        let mut transaction = self.begin_write()?;
        if !slot.is_multiple_of(SYNC_INTERVAL_BLOCKS) {
            transaction.set_durability(Durability::None)?;
        }
        let mut table = transaction.open_table(DEFINITION)?;
        for (column, key, value) in changes {
            match value {
                Some(value) => table.insert(&encode_key(*column, *key), &value[..])?,
                None => table.remove(&encode_key(*column, *key))?,
            };
        }
        drop(table);
        Ok(transaction.commit()?)
    }

    fn find_value(&self, column: Column, key: BlockKey) -> Outcome<Option<Vec<u8>>> {
        let table = self.begin_read()?.open_table(DEFINITION)?;
        Ok(table.get(&encode_key(column, key))?.map(|value| value.value().to_vec()))
    }
}

fn get_key(slot: Slot) -> BlockKey {
    (slot, hash_parts(&[&slot.to_le_bytes()]))
}

fn list_changes(slot: Slot) -> [Change; 7] {
    let (key, parent_key) = (get_key(slot), get_key(slot - 1));
    [
        (Column::Slot, (0, key.1), Some(slot.to_le_bytes().into())),
        (Column::Block, key, Some(key.1.repeat(2))),
        (Column::Children, parent_key, Some(key.1.to_vec())),
        (Column::Leaf, key, Some(Vec::new())),
        (Column::Leaf, parent_key, None),
        (Column::Payload, key, Some(vec![1; 4])),
        (Column::HeldBlock, key, Some(key.1.repeat(6))),
    ]
}

fn time_calls(name: &str, count: u64, mut call: impl FnMut(u64) -> Outcome<()>) -> Outcome<()> {
    let mut times = Vec::new();
    for index in 1..=count {
        let start_time = Instant::now();
        call(index)?;
        times.push(start_time.elapsed());
    }
    times.sort();
    let [median, p99, max] = [50, 99, 100].map(|it| times[(times.len() - 1) * it / 100]);
    let sum: Duration = times.iter().sum();
    println!("  {name}: median {median:.1?}, p99 {p99:.1?}, max {max:.1?}, sum {sum:.2?}");
    Ok(())
}

fn measure_map(map: &dyn Map, directory: &Path) -> Outcome<()> {
    let read_written_bytes = || -> Outcome<u64> {
        let text = std::fs::read_to_string("/proc/self/io")?;
        Ok(text.lines().find_map(|it| it.strip_prefix("wchar: ")).ok_or("no wchar")?.parse()?)
    };
    let written_bytes = read_written_bytes()?;
    time_calls("block", BLOCK_COUNT, |slot| map.apply_changes(slot, &list_changes(slot)))?;
    println!("  written: {} MB", (read_written_bytes()? - written_bytes) / 1_000_000);
    let find_root = |root: Root| map.find_value(Column::Slot, (0, root)).map(drop);
    time_calls("old root", 50_000, |index| find_root(get_key(index * 7919 % BLOCK_COUNT).1))?;
    time_calls("absent root", 50_000, |index| find_root(get_key(BLOCK_COUNT + index).1))?;

    let files = directory.read_dir()?.map(|entry| {
        Ok((entry.as_ref().map_err(|it| it.to_string())?.metadata()?.len(), entry?.path()))
    });
    let files = files.collect::<Outcome<Vec<_>>>()?;
    println!("  files: {} MB", files.iter().map(|it| it.0).sum::<u64>() / 1_000_000);
    let (length, path) = files.into_iter().max().ok_or("no file")?;
    let file = std::fs::File::options().read(true).write(true).open(path)?;
    for index in 0..FLIPPED_BIT_COUNT {
        let offset = u64::from_le_bytes(get_key(index).1[..8].try_into()?) % length;
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ 1], offset)?;
    }
    let (mut wrong_count, mut error_count, mut panic_count) = (0, 0, 0);
    let changes = (1..=BLOCK_COUNT).flat_map(list_changes);
    for (column, key, expected) in changes.filter(|change| change.0 != Column::Leaf) {
        match catch_unwind(AssertUnwindSafe(|| map.find_value(column, key))) {
            Ok(Ok(value)) => wrong_count += u64::from(value != expected),
            Ok(Err(_)) => error_count += 1,
            Err(_) => panic_count += 1,
        }
    }
    println!(
        "  flipped bits: {wrong_count} wrong answers, {error_count} errors, {panic_count} panics"
    );
    Ok(())
}

fn main() -> Outcome<()> {
    let parent = PathBuf::from(std::env::args_os().nth(1).ok_or("expected a directory")?);
    std::panic::set_hook(Box::new(|_| {}));
    for _ in 0..3 {
        println!("table");
        let directory = tempfile::tempdir_in(&parent)?;
        let disk = Arc::new(OsDisk::open(directory.path())?);
        let store = ChainStore::open(disk, ChainBuilder::new(1, 64).get_config())?;
        measure_map(&store, directory.path())?;

        println!("redb");
        let directory = tempfile::tempdir_in(&parent)?;
        let path = directory.path().join("table");
        let database = Database::builder().set_cache_size(CACHE_BYTES).create(path)?;
        measure_map(&database, directory.path())?;
        // Closing a damaged database can panic.
        std::mem::forget(database);
    }
    Ok(())
}
