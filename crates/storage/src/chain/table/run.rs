//! A run: an immutable file of sorted entries, as a B-tree whose pages are checksummed records.
//!
//! A lookup has no other source for an entry, so a second copy of every page, its *mirror*, follows the tree.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use cassowary_types::{Root, TreeHash};
use hashlink::LruCache;
use parking_lot::Mutex;

use super::key::Key;
use crate::StorageError;
use crate::chain::describe_damage;
use crate::chain::preamble::PREAMBLE_BYTES;
use crate::chain::record_file::{HEADER_BYTES, RecordDirectory, RecordFile, RecordKey, RecordKind};
use crate::disk::BLOCK_BYTES;
use crate::frame::ChecksumHasher;

pub const RUN_PREFIX: &str = "index-";
/// A page ends with the entry that reaches this length.
const PAGE_TARGET_BYTES: usize = 8 * 1024;
pub(super) const MAX_CACHED_PAGE_COUNT: usize = 256;
/// Between the tree and the mirrors, so that no disk block holds both copies of a page.
const MIRROR_GAP_BYTES: u64 = BLOCK_BYTES as u64;
const TOMBSTONE_LENGTH: u32 = u32::MAX;

/// A value of `None` is a tombstone, which hides the key in older runs.
pub(super) type Entry = (Key, Option<Bytes>);
/// Above the leaves, an entry has the first key and the offset of a child page.
type Page = Arc<[Entry]>;

#[derive(Clone, Copy, Debug, Default, ssz_derive::Encode, ssz_derive::Decode)]
pub(super) struct RunLayout {
    pub number: u64,
    /// The root page is the last one, so this is also about the file's length.
    pub root_offset: u64,
    /// The levels above the leaves.
    height: u8,
    /// Of all pages. A power loss can bring back a removed run with the same number.
    checksum: u32,
}

pub(super) struct Run {
    pub layout: RunLayout,
    file: RecordFile,
    /// From the offset of a page to that of its mirror.
    mirror_distance: u64,
}

/// The most recently read pages, by run number and offset.
pub(super) type PageCache = LruCache<(u64, u64), Page>;

fn get_run_name(number: u64) -> String {
    format!("{RUN_PREFIX}{number:012}")
}

/// Returns the root in the header of the mirror of the page at `offset`. No other record has it, so the
/// read of a mirror fails in a truncated run, and in one that a release before 0.5.1 has written.
fn get_mirror_root(offset: u64) -> Root {
    offset.tree_hash_root()
}

fn decode_entry(bytes: &mut Bytes) -> Option<Entry> {
    let mut key = Key([0; _]);
    bytes.try_copy_to_slice(&mut key.0).ok()?;
    let length = Some(bytes.try_get_u32_le().ok()?).filter(|it| *it != TOMBSTONE_LENGTH);
    Some((key, length.map(|length| bytes.split_to(bytes.len().min(length as usize)))))
}

impl Run {
    /// Checks every page.
    pub fn open(directory: &RecordDirectory, layout: RunLayout) -> Result<Self, StorageError> {
        let name = get_run_name(layout.number);
        let file = directory.open_required_file(&name)?;
        let mirror_distance = (file.get_length()? + MIRROR_GAP_BYTES - PREAMBLE_BYTES) / 2;
        let run = Self { layout, file, mirror_distance };
        let (mut offset, mut hasher) = (PREAMBLE_BYTES, ChecksumHasher::new());
        while offset <= layout.root_offset {
            let page = run.read_page_bytes(offset)?;
            hasher.update(&page);
            offset += (HEADER_BYTES + page.len()) as u64;
        }
        match hasher.finalize() == layout.checksum {
            true => Ok(run),
            false => Err(describe_damage(&name, "its checksum differs from the summary's")),
        }
    }

    /// Returns the last entry for which `is_before` holds, or with `is_forward` the entry after that.
    pub fn seek_entry(
        &self,
        is_before: impl Fn(&Key) -> bool,
        is_forward: bool,
        cache: &Mutex<PageCache>,
    ) -> Result<Option<Entry>, StorageError> {
        let (mut offset, mut next_key) = (self.layout.root_offset, None);
        for level in (0..=self.layout.height).rev() {
            let page = self.load_page(offset, cache)?;
            let index = page.partition_point(|entry| is_before(&entry.0));
            match (level, is_forward) {
                (0, false) => return Ok(page[..index].last().cloned()),
                (0, true) if index < page.len() => return Ok(Some(page[index].clone())),
                (0, true) => break,
                _ => offset = get_child_offset(&page[index.saturating_sub(1)]),
            }
            next_key = page.get(index).map(|entry| entry.0).or(next_key);
        }
        next_key.map_or(Ok(None), |key| self.find_entry(key, cache))
    }

    pub fn find_entry(
        &self,
        key: Key,
        cache: &Mutex<PageCache>,
    ) -> Result<Option<Entry>, StorageError> {
        Ok(self.seek_entry(|other| *other <= key, false, cache)?.filter(|entry| entry.0 == key))
    }

    pub fn start_scan(&self) -> Result<RunScan<'_>, StorageError> {
        let mut scan = RunScan { run: self, pages: vec![self.read_page(self.layout.root_offset)?] };
        scan.load_leaf()?;
        Ok(scan)
    }

    fn load_page(&self, offset: u64, cache: &Mutex<PageCache>) -> Result<Page, StorageError> {
        let id = (self.layout.number, offset);
        if let Some(page) = cache.lock().get(&id) {
            return Ok(page.clone());
        }
        metrics::counter!("cassowary_chain_index_page_reads_total").increment(1);
        let page = Page::from_iter(self.read_page(offset)?);
        let last_value = page.last().and_then(|entry| entry.1.as_ref());
        if last_value.is_none_or(|value| value.len() <= PAGE_TARGET_BYTES) {
            cache.lock().insert(id, page.clone());
        }
        Ok(page)
    }

    fn read_page(&self, offset: u64) -> Result<VecDeque<Entry>, StorageError> {
        let mut bytes = Bytes::from(self.read_page_bytes(offset)?);
        Ok(std::iter::from_fn(|| decode_entry(&mut bytes)).collect())
    }

    fn read_page_bytes(&self, offset: u64) -> Result<Vec<u8>, StorageError> {
        match self.file.read(offset, RecordKind::Page, Root::ZERO) {
            Err(StorageError::Damaged(cause)) => {
                tracing::warn!(cause, "reading the mirror of a damaged index page");
                let mirror_offset = offset.saturating_add(self.mirror_distance);
                self.file.read(mirror_offset, RecordKind::Page, get_mirror_root(offset))
            }
            result => result,
        }
    }
}

fn get_child_offset(entry: &Entry) -> u64 {
    entry.1.as_deref().and_then(|mut bytes| bytes.try_get_u64_le().ok()).unwrap_or(0)
}

/// Visits the entries of a run in order, without the page cache.
pub(super) struct RunScan<'a> {
    run: &'a Run,
    /// The unvisited entries of each page from the root to the current leaf.
    pages: Vec<VecDeque<Entry>>,
}

impl RunScan<'_> {
    pub fn get_next_key(&self) -> Option<Key> {
        Some(self.pages.last()?.front()?.0)
    }

    /// Takes the next entry if it has `key`.
    pub fn take_entry(&mut self, key: Key) -> Result<Option<Entry>, StorageError> {
        let entry = self.pages.last_mut().and_then(|page| page.pop_front_if(|it| it.0 == key));
        self.load_leaf()?;
        Ok(entry)
    }

    fn load_leaf(&mut self) -> Result<(), StorageError> {
        while let Some(mut page) = self.pages.pop() {
            if !page.is_empty() && self.pages.len() == usize::from(self.run.layout.height) {
                self.pages.push(page);
                break;
            }
            if let Some(entry) = page.pop_front() {
                self.pages.extend([page, self.run.read_page(get_child_offset(&entry))?]);
            }
        }
        Ok(())
    }
}

pub(super) struct RunWriter {
    run: Run,
    end_offset: u64,
    hasher: ChecksumHasher,
    /// The unfinished page of each level, from the leaves up.
    pages: Vec<Vec<u8>>,
}

impl RunWriter {
    pub fn create(directory: &RecordDirectory, number: u64) -> Result<Self, StorageError> {
        let file = directory.create_file(&get_run_name(number))?;
        let run =
            Run { layout: RunLayout { number, ..RunLayout::default() }, file, mirror_distance: 0 };
        let hasher = ChecksumHasher::new();
        Ok(Self { run, end_offset: PREAMBLE_BYTES, hasher, pages: vec![Vec::new()] })
    }

    /// `key` must exceed the previous one.
    pub fn push_entry(&mut self, key: Key, value: Option<&[u8]>) -> Result<(), StorageError> {
        self.push_at_level(0, &key.0, value)
    }

    /// Makes the run durable.
    pub fn finish(mut self) -> Result<Run, StorageError> {
        let mut level = 0;
        while level + 1 < self.pages.len() {
            self.finish_page(level)?;
            level += 1;
        }
        let root_page = std::mem::take(&mut self.pages[level]);
        self.run.layout.root_offset = self.write_page(&root_page)?;
        self.write_mirrors()?;
        (self.run.layout.height, self.run.layout.checksum) = (level as u8, self.hasher.finalize());
        self.run.file.sync()?;
        Ok(self.run)
    }

    fn write_mirrors(&mut self) -> Result<(), StorageError> {
        self.run.mirror_distance = self.end_offset - PREAMBLE_BYTES + MIRROR_GAP_BYTES;
        let (file, mut offset) = (&self.run.file, PREAMBLE_BYTES);
        while offset < self.end_offset {
            let key = RecordKey::new(RecordKind::Page, 0, get_mirror_root(offset));
            let mirror_offset = offset + self.run.mirror_distance;
            let page = file.read_next(&mut offset, RecordKind::Page, Root::ZERO)?;
            file.write(mirror_offset, key, &page)?;
        }
        Ok(())
    }

    fn push_at_level(
        &mut self,
        level: usize,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<(), StorageError> {
        if level == self.pages.len() {
            self.pages.push(Vec::new());
        } else if self.pages[level].len() >= PAGE_TARGET_BYTES {
            self.finish_page(level)?;
        }
        let length = value.map_or(TOMBSTONE_LENGTH, |value| value.len() as u32);
        for part in [key, &length.to_le_bytes(), value.unwrap_or_default()] {
            self.pages[level].extend_from_slice(part);
        }
        Ok(())
    }

    fn finish_page(&mut self, level: usize) -> Result<(), StorageError> {
        let page = std::mem::take(&mut self.pages[level]);
        let offset = self.write_page(&page)?;
        self.push_at_level(level + 1, &page[..size_of::<Key>()], Some(&offset.to_le_bytes()))
    }

    fn write_page(&mut self, page: &[u8]) -> Result<u64, StorageError> {
        let (offset, key) = (self.end_offset, RecordKey::new(RecordKind::Page, 0, Root::ZERO));
        self.hasher.update(page);
        self.end_offset = self.run.file.write(offset, key, page)?;
        Ok(offset)
    }
}
