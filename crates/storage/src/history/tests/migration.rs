//! The conversion of a directory of format version 2.
//!
//! The store of release 0.5.3 (commit 222316e9) wrote `fixtures/history-0.5.3.tar.zst` for `OLD_CHAIN`, with
//! `history_slots` 0. It joined at slot 64 and archived up to slot 16,320, and an audit then invalidated the
//! damaged chunk 31. So it has a chunk suffix, a retained anchor, a lost item, a partial chunk and three
//! payload files. The constants are what that store served.

use std::io::Read;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};

use super::*;
use crate::{DiskFile, FileMetadata};

const ANCHOR_SLOT: Slot = 16_320;
const RECORD_RANGES: [RangeInclusive<Slot>; 3] = [64..=689, 691..=7935, 8192..=16_319];
const BLOCK_COUNT: usize = 73;
const PAYLOAD_COUNT: usize = 59;

static OLD_CHAIN: LazyLock<TestChain> = LazyLock::new(|| {
    let slots = (8..=700).chain(8000..=8500).chain(16_300..=16_400);
    TestChain::build_version_1(slots.filter(|slot| slot % 32 == 0 || slot % 23 == 0))
});

fn unpack_fixture() -> Arc<MemoryDisk> {
    unpack_archive(include_bytes!("fixtures/history-0.5.3.tar.zst"))
}

fn unpack_archive(bytes: &[u8]) -> Arc<MemoryDisk> {
    let decoder = zstd::Decoder::new(bytes);
    let disk = MemoryDisk::default();
    for mut entry in tar::Archive::new(decoder.unwrap()).entries().unwrap().map(Result::unwrap) {
        let (file, mut bytes) =
            (disk.open_file(entry.path().unwrap().to_str().unwrap()).unwrap(), Vec::new());
        entry.read_to_end(&mut bytes).unwrap();
        file.write_at(0, &bytes).unwrap();
    }
    Arc::new(disk.copy_written())
}

fn open_store(disk: Arc<dyn Disk>) -> Result<HistoryStore, StorageError> {
    HistoryStore::open(disk, OLD_CHAIN.builder.get_config().genesis_block_root, KEEP_ALL)
}

fn read_files(disk: &MemoryDisk) -> Vec<(String, Vec<u8>)> {
    let names = disk.list_files().unwrap().into_iter();
    names.map(|name| (name.clone(), read_file(disk, &name))).collect()
}

/// Requires that the store on `disk` serves all that release 0.5.3 served, and still misses chunk 31.
fn check_answers(disk: Arc<MemoryDisk>) -> HistoryStore {
    let store = open_store(disk.clone()).unwrap();
    let (reader, mut counts) = (store.get_reader(), [0; 2]);
    assert_eq!(reader.get_coverage().get_verified_ranges(), RECORD_RANGES);
    assert_eq!(reader.0.invalidated_count.load(Ordering::Relaxed), 0);
    for built in &OLD_CHAIN.blocks {
        let slot = built.header.slot;
        counts[0] += usize::from(reader.get_block(slot).is_ok_and(|it| it == *built.block));
        counts[1] += usize::from(reader.get_payload(slot).is_ok_and(|it| it == *built.envelope));
    }
    assert_eq!(counts, [BLOCK_COUNT, PAYLOAD_COUNT]);
    for slot in (96..=672).step_by(192).chain((8192..=8480).step_by(96)).chain([ANCHOR_SLOT]) {
        OLD_CHAIN.check_record(&reader, 64, slot);
        reader.get_bootstrap(OLD_CHAIN.get_root_at(slot)).unwrap();
    }
    let missing_chunks = reader.get_coverage().get_missing_records();
    assert!(missing_chunks.iter().map(|request| request.index).eq([0, 31]), "{missing_chunks:?}");
    let is_old = |name: &String| {
        ["chunk-suffix-", "retained-", "lost-", "payload-table-"]
            .iter()
            .any(|it| name.starts_with(it))
            || name == "manifest"
            || name.starts_with("payloads-") && !name.contains('.')
    };
    assert_eq!(disk.list_files().unwrap().into_iter().find(is_old), None);
    store
}

#[test]
fn directory_of_release_0_5_3_serves_the_same_after_its_migration() {
    let disk = unpack_fixture();
    let mut store = check_answers(disk.clone());
    OLD_CHAIN.check_verified_ranges(&store.get_reader(), 23);
    assert_eq!(audit_history(Arc::new(disk.copy_synced())).unwrap().failed_count, 0);

    // The payloads of the lost chunk return with it, although its peer has none.
    let options = HistoryOptions { payload_retention: Retention::Forced(0) };
    let mut peer = OLD_CHAIN.open_store(Arc::default(), options);
    OLD_CHAIN.archive(&mut peer, 0, ANCHOR_SLOT).unwrap();
    store.set_anchor(OLD_CHAIN.get_anchor(ANCHOR_SLOT)).unwrap();
    fetch_chunk(&mut store, &peer.get_reader(), 31).unwrap();
    store.commit().unwrap();
    let coverage = store.get_reader().get_coverage();
    assert!(coverage.get_missing_payloads().is_empty());
    assert_eq!(coverage.get_payload_ranges(), [64..=ANCHOR_SLOT - 1]);
}

#[test]
fn directory_without_the_copies_that_release_0_5_0_added_loses_nothing() {
    let disk = unpack_fixture();
    let names = disk.list_files().unwrap().into_iter();
    for name in names.filter(|name| name.starts_with("payload-table-") || name == "anchor-1") {
        disk.remove_file(&name).unwrap();
    }
    disk.open_file("manifest").unwrap().write_at(0, &[0; 12 * 1024]).unwrap();
    check_answers(disk);
}

/// The store of release 0.4.0 (commit b9ef390) wrote the fixture for this test's chain. It joined at slot
/// 32,800 and archived up to slot 33,344. Each of the first four periods has a hole for one manifest copy.
#[test]
fn manifest_holes_of_release_0_4_0_are_no_damage() {
    const PERIOD_BYTES: u64 = 24 * 1024;
    let slots = (8..=100).chain(24_500..=24_700).chain(32_700..=33_400);
    let chain = TestChain::build_version_1(slots.filter(|slot| slot % 32 == 0 || slot % 23 == 0));
    let create_disk = |offset, bytes: &[u8]| {
        let disk = unpack_archive(include_bytes!("fixtures/history-0.4.0.tar.zst"));
        disk.open_file("manifest").unwrap().write_at(offset, bytes).unwrap();
        Arc::new(disk.copy_written())
    };
    // A period of which the release knew nothing can also lack both copies.
    for blank_period_count in [0, 3] {
        let disk = create_disk(0, &vec![0; blank_period_count * PERIOD_BYTES as usize]);
        let reader = chain.open_store(disk.clone(), KEEP_ALL).get_reader();
        assert_eq!(reader.0.invalidated_count.load(Ordering::Relaxed), 0);
        assert_eq!(reader.get_coverage().get_verified_ranges(), [33_024..=33_343]);
        assert!(reader.get_coverage().get_missing_records().iter().map(|it| it.index).eq(0..129));
        chain.check_verified_ranges(&reader, 23);
        let has_block =
            |it: &&BuiltBlock| reader.get_block(it.header.slot).ok() == Some((*it.block).clone());
        let has_payload = |it: &&BuiltBlock| {
            reader.get_payload(it.header.slot).ok() == Some((*it.envelope).clone())
        };
        assert_eq!(chain.blocks.iter().filter(has_block).count(), 24);
        assert_eq!(chain.blocks.iter().filter(has_payload).count(), 20);
        assert_eq!(audit_history(disk).unwrap().failed_count, 0);
    }
    let reader = chain.open_store(create_disk(PERIOD_BYTES / 2, &[1]), KEEP_ALL).get_reader();
    assert_eq!(reader.0.invalidated_count.load(Ordering::Relaxed), 1, "the only copy is damaged");
}

/// Returns whether release 0.5.3 refuses `disk`: it does if an anchor file starts with another version.
fn is_refused_by_release(disk: &MemoryDisk) -> bool {
    ["anchor-0", "anchor-1"].iter().any(|name| read_file(disk, name).starts_with(&[3, 0, 0, 0]))
}

#[test]
fn power_loss_or_kill_at_any_write_of_the_migration_loses_nothing() {
    let old_disk = unpack_fixture();
    let old_files = read_files(&old_disk);
    for write_count in 0.. {
        let disk = Arc::new(LimitedDisk::new(&old_disk, u64::MAX));
        disk.disk.fail_after(write_count);
        let result = open_store(disk.clone());
        for disk in [disk.disk.copy_synced(), disk.disk.copy_written()] {
            if !is_refused_by_release(&disk) {
                // The anchor's copy that is being replaced may be empty.
                let files = read_files(&disk);
                let changed_files = old_files.iter().filter(|file| !files.contains(file));
                assert!(
                    changed_files.clone().all(|(name, _)| name.starts_with("anchor-")),
                    "write {write_count}"
                );
                assert!(changed_files.count() <= 1, "write {write_count}");
            }
            check_answers(Arc::new(disk));
        }
        if result.is_ok() {
            assert!(write_count > 200 && is_refused_by_release(&disk.disk));
            break;
        }
    }
}

#[test]
fn migration_on_a_nearly_full_disk_completes_or_loses_nothing() {
    let old_disk = unpack_fixture();
    let old_files = read_files(&old_disk);
    let mut refusal_count = 0;
    for free_bytes in (0..).step_by(32 * 1024) {
        let disk = Arc::new(LimitedDisk::new(&old_disk, free_bytes));
        let result = open_store(disk.clone());
        if !is_refused_by_release(&disk.disk) {
            assert!(read_files(&disk.disk) == old_files, "{free_bytes} free bytes");
            refusal_count += 1;
        }
        check_answers(Arc::new(disk.disk.copy_synced()));
        if result.is_ok() {
            assert!(refusal_count > 2 && free_bytes < 640 * 1024, "{free_bytes} free bytes");
            break;
        }
    }
}

#[test]
fn transient_read_errors_in_the_migration_lose_nothing() {
    let disk = LimitedDisk::new(&unpack_fixture(), u64::MAX);
    let disk = Arc::new(LimitedDisk { read_count: Some(Arc::default()), ..disk });
    // On one thread, no read fails twice in a row.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| open_store(disk.clone())).unwrap();
    check_answers(disk.disk.clone());
}

#[test]
fn offline_commands_refuse_an_earlier_format_and_change_nothing() {
    let disk = unpack_fixture();
    let files = read_files(&disk);
    let error = audit_history(disk.clone()).unwrap_err();
    assert!(error.to_string().contains("release 0.5.3"), "{error}");
    assert!(OfflineHistory::open(disk.clone()).is_err() && read_files(&disk) == files);
}

/// A `MemoryDisk` whose files have at most `capacity` bytes together. After the last write that it
/// allows, it removes no file either, like a process that has stopped.
#[derive(Clone, Debug)]
pub(super) struct LimitedDisk {
    pub disk: Arc<MemoryDisk>,
    capacity: u64,
    /// If it is set, it counts the reads, and every other one fails as after `EIO`.
    read_count: Option<Arc<AtomicU64>>,
}

#[derive(Debug)]
struct LimitedFile(Arc<dyn DiskFile>, LimitedDisk);

fn count_bytes(disk: &MemoryDisk) -> u64 {
    let names = disk.list_files().unwrap();
    names.iter().map(|name| disk.open_file(name).unwrap().get_length().unwrap()).sum()
}

impl LimitedDisk {
    fn new(disk: &MemoryDisk, free_bytes: u64) -> Self {
        let capacity = count_bytes(disk).saturating_add(free_bytes);
        Self { disk: Arc::new(disk.copy_synced()), capacity, read_count: None }
    }

    pub fn without_writes(disk: &MemoryDisk) -> Self {
        Self { capacity: 0, ..Self::new(disk, 0) }
    }
}

impl Disk for LimitedDisk {
    fn open_file(&self, name: &str) -> std::io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(LimitedFile(self.disk.open_file(name)?, self.clone())))
    }

    fn open_existing_file(&self, name: &str) -> std::io::Result<Option<Arc<dyn DiskFile>>> {
        self.disk.open_existing_file(name)?.map(|_| self.open_file(name)).transpose()
    }

    fn remove_file(&self, name: &str) -> std::io::Result<()> {
        match self.disk.get_remaining_write_count() == 0 {
            true => Err(std::io::Error::other("the process has stopped")),
            false => self.disk.remove_file(name),
        }
    }

    fn list_files(&self) -> std::io::Result<Vec<String>> {
        self.disk.list_files()
    }
}

impl DiskFile for LimitedFile {
    fn get_length(&self) -> std::io::Result<u64> {
        self.0.get_length()
    }

    fn get_metadata(&self) -> std::io::Result<FileMetadata> {
        self.0.get_metadata()
    }

    fn set_length(&self, length: u64) -> std::io::Result<()> {
        self.0.set_length(length)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> std::io::Result<()> {
        match self.1.read_count.as_ref().map(|count| count.fetch_add(1, Ordering::Relaxed) % 2) {
            Some(0) => Err(std::io::ErrorKind::InvalidData.into()),
            _ => self.0.read_at(offset, buffer),
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        let added_bytes = (offset + bytes.len() as u64).saturating_sub(self.get_length()?);
        match count_bytes(&self.1.disk) + added_bytes > self.1.capacity {
            true => Err(std::io::ErrorKind::StorageFull.into()),
            false => self.0.write_at(offset, bytes),
        }
    }

    fn sync(&self) -> std::io::Result<()> {
        self.0.sync()
    }

    fn punch_hole(&self, offsets: std::ops::Range<u64>) -> std::io::Result<()> {
        self.0.punch_hole(offsets)
    }
}
