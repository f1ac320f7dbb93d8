use std::cell::Cell;
use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::{Disk, DiskFile, MemoryDisk};

const COLUMNS: [Column; 3] = [Column::Block, Column::Leaf, Column::Spill];

type Model = [BTreeMap<BlockKey, Vec<u8>>; 3];

thread_local! {
    /// The calls of `Table::seek_entry`.
    pub static SEEK_COUNT: Cell<usize> = const { Cell::new(0) };
}

fn create_table(disk: &Arc<MemoryDisk>) -> Table {
    Table::new(
        RecordDirectory::open(disk.clone(), Root::repeat_byte(1), [].iter(), false).unwrap(),
        1,
    )
}

fn check_contents(table: &Table, model: &Model, slots: Range<Slot>) {
    for (column, map) in COLUMNS.into_iter().zip(model) {
        let expected = map.keys().copied().filter(|key| slots.contains(&key.0));
        assert!(table.iter_keys(column, slots.clone()).eq(expected.clone()));
        assert!(table.iter_keys(column, slots.clone()).rev().eq(expected.rev()));
        for key in slots.clone().map(|slot| (slot, Root::ZERO)) {
            assert_eq!(table.get::<Vec<u8>>(column, key).as_ref(), map.get(&key));
        }
    }
}

#[test]
fn table_equals_a_map_within_its_memory_and_a_manifest_restores_the_start_of_its_flush() {
    let (disk, mut rng) = (Arc::default(), StdRng::seed_from_u64(1));
    let (table, mut model, mut first_slots) = (create_table(&disk), Model::default(), [0; 3]);
    let mut unfinished = None;
    for step in 1..=150_000_u64 {
        let (index, end_slot) = (rng.random_range(0..3), step / 4 + 1);
        let age = if rng.random_bool(0.9) { 10 } else { end_slot };
        let slot = rng.random_range(first_slots[index].max(end_slot.saturating_sub(age))..end_slot);
        let key = (slot, Root::with_last_byte(rng.random_range(0..2)));
        if rng.random_bool(0.3) {
            table.remove(COLUMNS[index], key);
            model[index].remove(&key);
        } else {
            let value =
                vec![step as u8; if step % 999 == 0 { 20_000 } else { step as usize % 200 }];
            let value = if COLUMNS[index] == Column::Leaf { Vec::new() } else { value };
            table.insert(COLUMNS[index], key, &value);
            model[index].insert(key, value);
        }
        if step % 20_011 == 0 {
            first_slots[index] = end_slot / 3;
            table.remove_before(COLUMNS[index], first_slots[index]);
            model[index].retain(|key, _| key.0 >= first_slots[index]);
        } else if step % 60_100 == 0 {
            table.clear_column(COLUMNS[index]);
            (model[index], first_slots[index]) = Default::default();
        } else if step % 30_000 == 0 {
            unfinished = Some((table.begin_flush().unwrap(), model.clone()));
        } else if step % 500 == 0 {
            check_contents(&table, &model, slot.saturating_sub(300)..slot + 100);
            let contents = table.contents.read();
            let byte_count: usize = contents.entries.values().map(|it| it.count_bytes()).sum();
            assert!(byte_count <= MAX_RESIDENT_BYTES + MAX_CACHED_BYTES + 2 * MAX_CHANGED_BYTES);
        } else if let Some((flush, expected)) = unfinished.take_if(|_| step % 500 == 499) {
            let manifest = flush.create_manifest(&flush.complete().unwrap());
            let mut restored = create_table(&Arc::new(disk.copy_synced()));
            restored.load_manifest(manifest).unwrap();
            check_contents(&restored, &expected, 0..end_slot);
        }
    }
    check_contents(&table, &model, 0..40_000);
    assert!((2..10).contains(&disk.list_files().unwrap().len()));
}

#[test]
fn tombstones_at_the_end_of_a_column_are_visited_once() {
    for is_forward in [true, false] {
        let table = create_table(&Arc::default());
        (1..2000).for_each(|slot| table.insert(Column::Block, (slot, Root::ZERO), &slot));
        table.flush_inline().unwrap();
        (1..2000).for_each(|slot| table.remove(Column::Block, (slot, Root::ZERO)));
        SEEK_COUNT.set(0);
        for key in (0..2000).map(|slot| (slot, Root::repeat_byte(1))) {
            table.insert(Column::Block, key, &key.0);
            let mut keys = table.iter_keys(Column::Block, key.0..Slot::MAX);
            assert_eq!(if is_forward { keys.max() } else { keys.next_back() }, Some(key));
        }
        assert!(SEEK_COUNT.get() < 10_000, "{} seeks", SEEK_COUNT.get());
    }
}

#[test]
fn tombstones_at_the_start_of_a_column_are_visited_once() {
    let table = create_table(&Arc::default());
    (0..2000).for_each(|slot| table.insert(Column::Block, (slot, Root::ZERO), &slot));
    table.flush_inline().unwrap();
    SEEK_COUNT.set(0);
    for key in (0..2000).map(|slot| (slot, Root::ZERO)) {
        assert_eq!(table.iter_keys(Column::Block, 0..Slot::MAX).next(), Some(key));
        table.remove(Column::Block, key);
    }
    assert!(SEEK_COUNT.get() < 10_000, "{} seeks", SEEK_COUNT.get());
}

#[test]
fn unbounded_iterations_see_every_key_after_removals_insertions_and_a_revert() {
    const COLUMN: Column = Column::ImportedBlock;
    let (table, mut rng) = (create_table(&Arc::default()), StdRng::seed_from_u64(1));
    let (mut expected, mut flushed) = (std::collections::BTreeSet::new(), None);
    for step in 0..20_000 {
        let key = (rng.random_range(0..12), Root::with_last_byte(rng.random_range(0..2)));
        let is_member = rng.random_bool(0.2);
        table.set_member(COLUMN, key, is_member);
        _ = if is_member { expected.insert(key) } else { expected.remove(&key) };
        if step % 100 == 0 {
            let flush = table.begin_flush().unwrap();
            let runs = flush.complete().unwrap();
            table.apply_flush();
            flushed = Some((flush.create_manifest(&runs), runs, expected.clone()));
        } else if let Some((manifest, runs, keys)) = flushed.take_if(|_| step % 100 == 60) {
            assert!(table.revert_chain_columns(&manifest, &runs));
            expected = keys;
        }
        let start_slot = rng.random_range(0..24_u64).saturating_sub(12);
        let keys = table.iter_keys(COLUMN, start_slot..Slot::MAX);
        let expected = expected.range((start_slot, Root::ZERO)..).copied();
        assert!(if rng.random() { keys.eq(expected) } else { keys.rev().eq(expected.rev()) });
    }
}

#[test]
fn full_disk_loses_no_entry_and_fails_the_next_flush() {
    let disk = Arc::new(MemoryDisk::default());
    let table = create_table(&disk);
    disk.fail_after(10);
    (0..20_000).for_each(|slot| table.insert(Column::Block, (slot, Root::ZERO), &slot));
    assert!((0..20_000).all(|slot| table.get(Column::Block, (slot, Root::ZERO)) == Some(slot)));
    assert!(table.begin_flush().is_err());
}

fn check_lookups_after_damage(damage_run: impl Fn(&dyn DiskFile) -> std::io::Result<()>) {
    let disk = Arc::new(MemoryDisk::default());
    let table = create_table(&disk);
    (0..20_000).for_each(|slot| table.insert(Column::Block, (slot, Root::ZERO), &slot));
    for name in disk.list_files().unwrap() {
        damage_run(&*disk.open_file(&name).unwrap()).unwrap();
    }
    assert!((0..20_000).all(|slot| table.get(Column::Block, (slot, Root::ZERO)) == Some(slot)));
}

#[test]
fn lookup_continues_after_damage_to_a_run() {
    check_lookups_after_damage(|file| file.write_at(200, b"damaged"));
}

#[test]
fn lookup_in_a_truncated_run_marks_the_table_as_damaged() {
    let disk = Arc::new(MemoryDisk::default());
    let table = create_table(&disk);
    (0..20_000).for_each(|slot| table.insert(Column::Block, (slot, Root::ZERO), &slot));
    for name in disk.list_files().unwrap() {
        disk.open_file(&name).unwrap().set_length(200).unwrap();
    }
    for slot in (0..20_000).rev() {
        let value = table.get(Column::Block, (slot, Root::ZERO));
        assert!(value == Some(slot) || value.is_none() && table.check_lookups().is_err());
    }
    assert!(table.check_lookups().is_err());
}

#[test]
fn start_and_merge_continue_after_the_loss_of_any_disk_block_of_a_run() {
    for entry_count in [1, 500] {
        let intact_disk = Arc::new(MemoryDisk::default());
        let table = create_table(&intact_disk);
        (0..entry_count).for_each(|slot| table.insert(Column::Block, (slot, Root::ZERO), &slot));
        let flush = table.begin_flush().unwrap();
        let runs = flush.complete().unwrap();
        let name = &intact_disk.list_files().unwrap()[0];
        let length = intact_disk.open_file(name).unwrap().get_length().unwrap();
        for offset in (0..length).step_by(crate::disk::BLOCK_BYTES) {
            let disk = Arc::new(intact_disk.copy_synced());
            let mut table = create_table(&disk);
            table.contents.get_mut().next_run_number = 2;
            table.load_manifest(flush.create_manifest(&runs)).unwrap();
            disk.make_unreadable(name, offset);
            // A start needs the preamble.
            let start_result = create_table(&disk).load_manifest(flush.create_manifest(&runs));
            assert_eq!(start_result.is_ok(), offset > 0);
            (entry_count..1500).for_each(|it| table.insert(Column::Block, (it, Root::ZERO), &it));
            table.flush_inline().unwrap();
            assert!(!disk.list_files().unwrap().contains(name));
            assert!(
                (0..1500).all(|slot| table.get(Column::Block, (slot, Root::ZERO)) == Some(slot))
            );
        }
    }
}
