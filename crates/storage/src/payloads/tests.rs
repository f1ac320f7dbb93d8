use std::collections::BTreeMap;

use proptest::prelude::*;

use super::record::PAGE_BYTES;
use super::*;
use crate::{MemoryDisk, OsDisk};

const DATA_NAME: &str = "payloads-0000000000.data";
const INDEX_NAME: &str = "payloads-0000000000.index";

fn open_store(disk: &Arc<MemoryDisk>) -> PayloadStore {
    PayloadStore::new(disk.clone(), Root::repeat_byte(1))
}

fn create_key(slot: Slot, fork_index: u8) -> BlockKey {
    (slot, Root::repeat_byte(fork_index))
}

fn create_envelope((slot, root): BlockKey) -> Vec<u8> {
    let length = 200 + (slot as usize * 7919) % (3 * PAGE_BYTES);
    (0..length).map(|index| (index as u64 / 3 + slot) as u8 ^ root[0]).collect()
}

fn put_all(store: &PayloadStore, keys: &[BlockKey]) -> Result<(), StorageError> {
    let mut batch = store.begin_batch();
    keys.iter().try_for_each(|key| batch.put(key.0, key.1, &create_envelope(*key)))?;
    batch.commit()
}

/// Returns a disk whose files, the index too, hold the payloads of the slots 0 to 7.
fn create_disk() -> (Arc<MemoryDisk>, Vec<BlockKey>) {
    let (disk, keys) = (Arc::default(), Vec::from_iter((0..8).map(|slot| create_key(slot, 1))));
    put_all(&open_store(&disk), &keys).unwrap();
    (disk.copy_written().into(), keys)
}

/// Returns the keys that read back. Every read must return the right bytes.
fn list_readable(store: &PayloadStore) -> Vec<BlockKey> {
    let mut keys = store.list(0..Slot::MAX).unwrap();
    keys.retain(|key| match store.read(key.0, key.1) {
        Err(StorageError::Damaged(_)) => false,
        result => {
            assert!(result.unwrap() == Some(create_envelope(*key)), "{key:?}");
            true
        }
    });
    assert_eq!(store.list(0..Slot::MAX).unwrap(), keys);
    keys
}

fn find_record(disk: &Arc<MemoryDisk>, key: BlockKey) -> Record {
    open_store(disk).find_record(key).unwrap().unwrap().1
}

#[test]
fn payload_is_visible_only_once_it_is_durable() {
    let (disk, key) = (Arc::default(), create_key(5, 1));
    let store = open_store(&disk);
    let mut batch = store.begin_batch();
    batch.put(key.0, key.1, &create_envelope(key)).unwrap();
    assert_eq!(list_readable(&store), []);
    // The next process finds it in the page cache.
    assert_eq!(list_readable(&open_store(&disk)), [key]);
    assert_eq!(list_readable(&open_store(&disk.copy_synced().into())), [key]);
}

#[test]
fn power_loss_at_any_write_keeps_every_committed_payload() {
    let keys = [3, 2000, 1, 3, 1025, 0].into_iter().zip(1..).map(|(slot, it)| create_key(slot, it));
    let keys = Vec::from_iter(keys);
    for write_count in 0.. {
        let disk = Arc::new(MemoryDisk::default());
        disk.fail_after(write_count);
        let store = open_store(&disk);
        let count = 2 * keys.chunks(2).take_while(|keys| put_all(&store, keys).is_ok()).count();
        for copy in [disk.copy_synced(), disk.copy_written()].map(Arc::new) {
            let store = open_store(&copy);
            let readable = list_readable(&store);
            assert!(keys[..count].iter().all(|key| readable.contains(key)), "{write_count}");
            put_all(&store, &keys).unwrap();
            assert_eq!(list_readable(&open_store(&copy.copy_synced().into())).len(), keys.len());
        }
        if disk.get_remaining_write_count() > 0 {
            break;
        }
    }
}

#[test]
fn loss_of_either_preamble_the_index_or_a_header_costs_no_payload() {
    let (intact_disk, keys) = create_disk();
    let header_offset = find_record(&intact_disk, keys[3]).offset;
    let write_zeros = |disk: &MemoryDisk, name, offset| {
        disk.open_file(name).unwrap().write_at(offset, &[0; 60]).unwrap()
    };
    let faults: [&dyn Fn(&MemoryDisk); 7] = [
        &|disk| disk.remove_file(INDEX_NAME).unwrap(),
        &|disk| disk.make_unreadable(INDEX_NAME, 0),
        &|disk| disk.make_unreadable(DATA_NAME, 0),
        &|disk| write_zeros(disk, INDEX_NAME, 200),
        &|disk| write_zeros(disk, DATA_NAME, header_offset),
        &|disk| [DATA_NAME, INDEX_NAME].into_iter().for_each(|name| write_zeros(disk, name, 0)),
        &|disk| disk.open_file(INDEX_NAME).unwrap().set_length(300).unwrap(),
    ];
    for (index, inject_fault) in faults.iter().enumerate() {
        let disk = Arc::new(intact_disk.copy_synced());
        inject_fault(&disk);
        assert_eq!(list_readable(&open_store(&disk)), keys, "fault {index}");
        disk.fail_after(1);
        assert_eq!(list_readable(&open_store(&disk)), keys, "fault {index}");
        assert_eq!(disk.get_remaining_write_count(), 1, "the second load has written");
    }
}

#[test]
fn read_repairs_a_header_so_that_the_index_can_be_lost_later() {
    let (disk, keys) = create_disk();
    let header_offset = find_record(&disk, keys[3]).offset;
    disk.open_file(DATA_NAME).unwrap().write_at(header_offset, &[0; 60]).unwrap();
    assert_eq!(list_readable(&open_store(&disk)), keys);
    disk.remove_file(INDEX_NAME).unwrap();
    assert_eq!(list_readable(&open_store(&disk)), keys);
}

#[test]
fn records_within_a_payload_are_not_found_behind_its_lost_header() {
    let (source_disk, keys) = create_disk();
    let source = source_disk.open_file(DATA_NAME).unwrap();
    let mut envelope = vec![0; source.get_length().unwrap() as usize];
    source.read_at(0, &mut envelope).unwrap();
    // The embedded records keep their offsets.
    envelope.drain(..find_record(&source_disk, keys[0]).offset as usize + 200);

    let (disk, later_key) = (Arc::default(), create_key(30, 2));
    let mut batch = open_store(&disk).begin_batch();
    let table_length = 4 * envelope.len().div_ceil(PAGE_BYTES);
    let padding = vec![0; 200 - record::PayloadHeader::get_authenticated_length() - table_length];
    batch.put(20, later_key.1, &[padding, envelope].concat()).unwrap();
    batch.put(later_key.0, later_key.1, &create_envelope(later_key)).unwrap();
    batch.commit().unwrap();
    let data = disk.open_file(DATA_NAME).unwrap();
    assert!(find_record(&source_disk, keys[1]).is_intact(&*data).unwrap());
    data.write_at(4096, &[0; 8]).unwrap();
    disk.remove_file(INDEX_NAME).unwrap();
    assert_eq!(list_readable(&open_store(&disk)), [later_key]);
}

#[test]
fn damaged_or_truncated_payload_is_replaced() {
    let (intact_disk, keys) = create_disk();
    let end_offset = find_record(&intact_disk, keys[7]).get_offsets().end;
    let faults: [&dyn Fn(&MemoryDisk); 3] = [
        &|disk| disk.open_file(DATA_NAME).unwrap().write_at(end_offset - 2, b"xy").unwrap(),
        &|disk| disk.open_file(DATA_NAME).unwrap().set_length(end_offset - 900).unwrap(),
        &|disk| disk.make_unreadable(DATA_NAME, end_offset - 1),
    ];
    for (inject_fault, is_read_first) in faults.iter().flat_map(|it| [(it, false), (it, true)]) {
        let disk = Arc::new(intact_disk.copy_synced());
        inject_fault(&disk);
        let store = open_store(&disk);
        if is_read_first {
            assert_eq!(list_readable(&store), keys[..7]);
        }
        put_all(&store, &keys).unwrap();
        for store in [store, open_store(&disk.copy_synced().into()), open_store(&disk)] {
            assert_eq!(list_readable(&store), keys);
        }
    }
}

#[test]
fn range_read_checks_only_its_pages() {
    let (disk, keys) = create_disk();
    let (key, store) = (keys[5], open_store(&disk));
    let envelope = create_envelope(key);
    assert!(envelope.len() > 2 * PAGE_BYTES);
    let reader = store.open(key.0, key.1).unwrap().unwrap();
    assert!(reader.read_piece(0).unwrap() == envelope);
    let end_offset = find_record(&disk, key).get_offsets().end;
    disk.open_file(DATA_NAME).unwrap().write_at(end_offset - 2, b"xy").unwrap();
    for range in [0..0, 5..9, PAGE_BYTES - 1..PAGE_BYTES + 1, PAGE_BYTES..2 * PAGE_BYTES] {
        assert_eq!(
            store.read_range(key.0, key.1, range.clone()).unwrap().unwrap(),
            envelope[range]
        );
    }
    assert!(reader.read_piece(0).is_err());
    assert!(store.read_range(key.0, key.1, 2 * PAGE_BYTES..2 * PAGE_BYTES + 1).is_err());
}

#[test]
fn reads_and_removals_need_no_write() {
    let (disk, keys) = create_disk();
    put_all(&open_store(&disk), &[create_key(1024, 1)]).unwrap();
    disk.open_file("payloads-0000001024.data:Zone.Identifier").unwrap();
    disk.fail_after(0);
    let store = open_store(&disk);
    assert_eq!(store.remove_segments(|slot| slot == 1024).unwrap(), 1);
    store.retain(0..4, |slot, _| slot != 2).unwrap();
    assert_eq!(list_readable(&store), [&keys[..2], &keys[3..]].concat());
    assert_eq!(disk.list_files().unwrap().len(), 3);
}

#[test]
fn index_of_a_removed_segment_does_not_describe_its_successor() {
    let (old_disk, keys) = create_disk();
    let disk = Arc::<MemoryDisk>::default();
    let new_keys = Vec::from_iter(keys.iter().rev().map(|key| create_key(key.0, 2)));
    put_all(&open_store(&disk), &new_keys).unwrap();
    let (old_index, index) = (old_disk.open_file(INDEX_NAME), disk.open_file(INDEX_NAME));
    let old_index = old_index.unwrap();
    let mut bytes = vec![0; old_index.get_length().unwrap() as usize];
    old_index.read_at(0, &mut bytes).unwrap();
    index.unwrap().write_at(0, &bytes).unwrap();
    assert!(list_readable(&open_store(&disk)).into_iter().eq(new_keys.into_iter().rev()));
}

#[test]
fn another_network_or_version_is_refused_without_a_write() {
    let (disk, keys) = create_disk();
    let format = FileFormat { version: 9, ..open_store(&disk).0.format };
    let result = PayloadStore::new(disk.clone(), Root::ZERO).list(0..1);
    assert!(matches!(result, Err(StorageError::WrongNetwork { .. })));
    disk.open_file(DATA_NAME).unwrap().write_at(0, &format.encode_preamble(Root::ZERO)).unwrap();
    disk.fail_after(1);
    let result = put_all(&open_store(&disk), &keys);
    assert!(matches!(result, Err(StorageError::UnsupportedVersion { found: 9, .. })));
    assert_eq!(disk.get_remaining_write_count(), 1);
}

#[test]
fn disk_calls_and_open_files_do_not_grow_with_the_stored_segments() {
    let disk = Arc::<MemoryDisk>::default();
    let keys = Vec::from_iter((0..100).map(|it| create_key(it * SLOTS_PER_PAYLOAD_SEGMENT, 1)));
    let store = open_store(&disk);
    put_all(&store, &keys).unwrap();
    assert_eq!(list_readable(&store), keys);
    let is_open = |name: &&String| Arc::strong_count(&disk.open_file(name).unwrap()) > 2;
    assert_eq!(disk.list_files().unwrap().iter().filter(is_open).count(), 2 * MAX_CACHED_SEGMENTS);

    let call_count = disk.get_call_count();
    assert!(open_store(&disk).read(keys[50].0, keys[50].1).unwrap().is_some());
    assert_eq!(disk.get_call_count() - call_count, 8);
}

#[test]
#[cfg(target_os = "linux")]
fn deleted_payload_frees_its_disk_blocks() {
    use std::os::unix::fs::MetadataExt;
    let directory = tempfile::tempdir().unwrap();
    let store = PayloadStore::new(Arc::new(OsDisk::open(directory.path()).unwrap()), Root::ZERO);
    let (mut batch, keys) = (store.begin_batch(), [1, 2, 3].map(|slot| create_key(slot, 1)));
    batch.put(1, Root::ZERO, &vec![7; 1 << 20]).unwrap();
    batch.commit().unwrap();
    put_all(&store, &keys).unwrap();
    store.retain(0..10, |_, root| root != Root::ZERO).unwrap();
    assert_eq!(list_readable(&store), keys);
    assert!(directory.path().join(DATA_NAME).metadata().unwrap().blocks() * 512 < 200_000);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// The model maps each key to whether it must be readable; a power loss may undo a deletion.
    #[test]
    fn store_matches_a_model(
        operations in prop::collection::vec((0..8u8, 0..12u64, 1..3u8), 1..60),
    ) {
        let (mut disk, mut model) = (Arc::<MemoryDisk>::default(), BTreeMap::new());
        let mut store = open_store(&disk);
        for (operation, number, fork_index) in operations {
            let key = create_key(number * 200, fork_index);
            match operation {
                0 => {
                    disk = disk.copy_synced().into();
                    store = open_store(&disk);
                }
                1 => store = open_store(&disk),
                2 => {
                    store.retain(key.0..key.0 + 1, |_, root| root != key.1).unwrap();
                    prop_assert_eq!(store.read(key.0, key.1).unwrap(), None);
                    model.entry(key).and_modify(|is_required| *is_required = false);
                }
                3 => {
                    let first_slot = get_payload_segment_start(key.0);
                    store.remove_segments(|slot| slot == first_slot).unwrap();
                    model.retain(|key: &BlockKey, _| get_payload_segment_start(key.0) != first_slot);
                }
                _ => {
                    put_all(&store, &[key]).unwrap();
                    model.insert(key, true);
                }
            }
        }
        let readable = list_readable(&store);
        prop_assert!(readable.iter().all(|key| model.contains_key(key)));
        prop_assert!(model.iter().all(|(key, is_required)| !is_required || readable.contains(key)));
    }
}
