//! An in-memory directory that loses unsynced writes in a simulated power loss.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use super::{BLOCK_BYTES, Disk, DiskFile, DiskSpace, FileMetadata};

#[derive(Debug)]
pub struct MemoryDisk {
    files: Mutex<BTreeMap<String, Arc<MemoryFile>>>,
    space: Mutex<Option<DiskSpace>>,
    remaining_write_count: Arc<AtomicU64>,
    call_count: Arc<AtomicU64>,
}

#[derive(Debug)]
struct MemoryFile {
    contents: Mutex<Contents>,
    call_count: Arc<AtomicU64>,
    remaining_write_count: Arc<AtomicU64>,
}

#[derive(Debug, Default)]
struct Contents {
    /// Differs between a file and its copy in `MemoryDisk::copy_files`.
    inode: u64,
    bytes: Vec<u8>,
    synced_length: usize,
    /// The offset and the previous bytes of each range changed since the last sync.
    undo_log: Vec<(usize, Vec<u8>)>,
    /// The starts of the blocks that fail reads and partial writes.
    bad_offsets: Vec<usize>,
}

impl Default for MemoryDisk {
    fn default() -> Self {
        Self {
            files: Mutex::default(),
            space: Mutex::default(),
            remaining_write_count: Arc::new(u64::MAX.into()),
            call_count: Arc::default(),
        }
    }
}

impl MemoryDisk {
    /// Returns an independent disk with only the synced contents, as after a power loss.
    pub fn copy_synced(&self) -> Self {
        let copy = Self::default();
        for (name, file) in self.files.lock().iter() {
            let contents = file.contents.lock();
            let mut bytes = contents.bytes.clone();
            bytes.resize(bytes.len().max(contents.synced_length), 0);
            for (offset, previous_bytes) in contents.undo_log.iter().rev() {
                bytes[*offset..][..previous_bytes.len()].copy_from_slice(previous_bytes);
            }
            bytes.truncate(contents.synced_length);
            copy.insert_synced_file(name, contents.inode, bytes);
        }
        copy
    }

    /// Returns an independent disk with the unsynced writes too, as a snapshot of a file system has.
    pub fn copy_written(&self) -> Self {
        let copy = Self::default();
        for (name, file) in self.files.lock().iter() {
            let contents = file.contents.lock();
            copy.insert_synced_file(name, contents.inode, contents.bytes.clone());
        }
        copy
    }

    /// Like `copy_written`, but as a file tool copies: the files get other inodes.
    pub fn copy_files(&self) -> Self {
        let copy = self.copy_written();
        copy.files.lock().values().for_each(|file| file.contents.lock().inode += 1);
        copy
    }

    fn insert_synced_file(&self, name: &str, inode: u64, bytes: Vec<u8>) {
        let contents = Contents { inode, synced_length: bytes.len(), bytes, ..Contents::default() };
        self.files.lock().insert(name.into(), self.create_file(contents));
    }

    /// Lets `write_count` further writes, length changes and syncs succeed, and fails the rest.
    pub fn fail_after(&self, write_count: u64) {
        self.remaining_write_count.store(write_count, Ordering::Relaxed);
    }

    /// Sets what `measure_space` returns. It limits no write.
    pub fn set_space(&self, space: DiskSpace) {
        *self.space.lock() = Some(space);
    }

    pub fn get_remaining_write_count(&self) -> u64 {
        self.remaining_write_count.load(Ordering::Relaxed)
    }

    /// Returns how many calls of `Disk` and `DiskFile` could have waited for a device.
    pub fn get_call_count(&self) -> u64 {
        self.call_count.load(Ordering::Relaxed)
    }

    /// Makes the block at `offset` of the file `name` unreadable, until it is replaced or truncated.
    pub fn make_unreadable(&self, name: &str, offset: u64) {
        if let Some(file) = self.files.lock().get(name) {
            file.contents.lock().bad_offsets.push(offset as usize / BLOCK_BYTES * BLOCK_BYTES);
        }
    }

    fn create_file(&self, contents: Contents) -> Arc<MemoryFile> {
        let remaining_write_count = self.remaining_write_count.clone();
        Arc::new(MemoryFile {
            contents: contents.into(),
            call_count: self.call_count.clone(),
            remaining_write_count,
        })
    }
}

impl Disk for MemoryDisk {
    fn measure_space(&self) -> io::Result<Option<DiskSpace>> {
        Ok(*self.space.lock())
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.call_count.fetch_add(1, Ordering::Relaxed);
        let mut files = self.files.lock();
        Ok(files
            .entry(name.into())
            .or_insert_with(|| self.create_file(Contents::default()))
            .clone())
    }

    fn open_existing_file(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        self.call_count.fetch_add(1, Ordering::Relaxed);
        Ok(self.files.lock().get(name).map(|file| file.clone() as _))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.call_count.fetch_add(1, Ordering::Relaxed);
        self.files.lock().remove(name);
        Ok(())
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.call_count.fetch_add(1, Ordering::Relaxed);
        Ok(self.files.lock().keys().cloned().collect())
    }
}

impl MemoryFile {
    fn begin_write(&self) -> io::Result<parking_lot::MutexGuard<'_, Contents>> {
        self.call_count.fetch_add(1, Ordering::Relaxed);
        self.remaining_write_count
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| count.checked_sub(1))
            .map_err(|_| io::Error::new(io::ErrorKind::StorageFull, "injected write failure"))?;
        Ok(self.contents.lock())
    }
}

impl Contents {
    fn check_blocks(&self, start: usize, length: usize) -> io::Result<()> {
        let is_hit = |offset: &usize| *offset < start + length && start < offset + BLOCK_BYTES;
        match length > 0 && self.bad_offsets.iter().any(is_hit) {
            true => Err(io::Error::new(io::ErrorKind::InvalidData, "injected bad block")),
            false => Ok(()),
        }
    }

    /// Records the synced bytes in `start..end` before they change.
    fn record_undo(&mut self, start: usize, end: usize) {
        let end = end.min(self.bytes.len()).min(self.synced_length);
        if start < end {
            self.undo_log.push((start, self.bytes[start..end].to_vec()));
        }
    }
}

impl DiskFile for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.contents.lock().bytes.len() as u64)
    }

    fn get_metadata(&self) -> io::Result<FileMetadata> {
        Ok(FileMetadata { inode: self.contents.lock().inode, ..FileMetadata::default() })
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut contents = self.begin_write()?;
        contents.record_undo(length as usize, usize::MAX);
        contents.bytes.resize(length as usize, 0);
        contents.bad_offsets.retain(|offset| *offset < length as usize);
        Ok(())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.call_count.fetch_add(1, Ordering::Relaxed);
        let contents = self.contents.lock();
        contents.check_blocks(offset as usize, buffer.len())?;
        let bytes = contents.bytes.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut contents = self.begin_write()?;
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        contents.bad_offsets.retain(|offset| *offset < start || end < offset + BLOCK_BYTES);
        contents.check_blocks(start, bytes.len())?;
        contents.record_undo(start, end);
        if contents.bytes.len() < end {
            contents.bytes.resize(end, 0);
        }
        contents.bytes[start..end].copy_from_slice(bytes);
        Ok(())
    }

    fn punch_hole(&self, offsets: std::ops::Range<u64>) -> io::Result<()> {
        let Ok(mut contents) = self.begin_write() else { return Ok(()) };
        let end = contents.bytes.len().min(offsets.end as usize);
        let start = end.min(offsets.start as usize);
        contents.record_undo(start, end);
        contents.bytes[start..end].fill(0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut contents = self.begin_write()?;
        contents.synced_length = contents.bytes.len();
        contents.undo_log.clear();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn power_loss_keeps_only_synced_writes() {
        let disk = MemoryDisk::default();
        let file = disk.open_file("file").unwrap();
        file.write_at(0, b"synced").unwrap();
        file.sync().unwrap();
        file.write_at(4, b"overwritten").unwrap();
        file.set_length(2).unwrap();
        file.write_at(1, b"xy").unwrap();

        let recovered_file = disk.copy_synced().open_file("file").unwrap();
        let mut bytes = vec![0; recovered_file.get_length().unwrap() as usize];
        recovered_file.read_at(0, &mut bytes).unwrap();
        assert_eq!(bytes, b"synced");
    }
}
