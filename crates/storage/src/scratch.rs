//! A nameless file for what a node would otherwise keep in memory while finality stalls. Nothing in
//! it outlives the process, so it is never synced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use crate::{Disk, DiskFile, StorageError};

const FILE_NAME: &str = "scratch";

/// A handle that is cheap to clone.
#[derive(Clone, Debug)]
pub struct ScratchFile(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    file: Arc<dyn DiskFile>,
    space: Mutex<Space>,
    has_failed_read: AtomicBool,
}

#[derive(Debug, Default)]
struct Space {
    end_offset: u64,
    used_bytes: u64,
    /// The offsets of freed ranges, by their capacity.
    free_offsets: BTreeMap<u64, Vec<u64>>,
}

/// A byte string in a `ScratchFile`. Dropping it frees its range.
#[derive(Debug)]
pub struct ScratchRecord {
    scratch: ScratchFile,
    offset: u64,
    length: u32,
    checksum: u32,
}

/// Rounds `length` up by at most a quarter, so that a freed range fits records of similar lengths.
fn get_capacity(length: u32) -> u64 {
    let length = u64::from(length.max(1));
    length.next_multiple_of(length.next_power_of_two().div_ceil(8))
}

impl ScratchFile {
    /// Creates the file in `disk` and removes its name, so that its space returns when it is closed.
    pub fn create(disk: &dyn Disk) -> Result<Self, StorageError> {
        let file = disk.open_file(FILE_NAME)?;
        disk.remove_file(FILE_NAME)?;
        Ok(Self(Arc::new(Shared { file, space: Mutex::default(), has_failed_read: false.into() })))
    }

    /// Returns `None` if the write fails. The caller then keeps `bytes` in memory.
    pub fn write(&self, bytes: &[u8]) -> Option<ScratchRecord> {
        let length = u32::try_from(bytes.len()).ok()?;
        let offset = self.0.space.lock().allocate(get_capacity(length));
        let checksum = crc32fast::hash(bytes);
        let record = ScratchRecord { scratch: self.clone(), offset, length, checksum };
        let result = self.0.file.write_at(offset, bytes);
        result.inspect_err(|error| tracing::warn!(%error, "cannot write the scratch file")).ok()?;
        Some(record)
    }

    /// Fails if any read has failed. Whatever was computed since then may lack that record.
    pub fn check_reads(&self) -> Result<(), StorageError> {
        match self.0.has_failed_read.load(Ordering::Relaxed) {
            true => Err(describe_failed_read()),
            false => Ok(()),
        }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.0.space.lock().used_bytes
    }
}

fn describe_failed_read() -> StorageError {
    StorageError::Damaged(
        "a record of the scratch file is unreadable; a restart rebuilds it".into(),
    )
}

impl Space {
    fn allocate(&mut self, capacity: u64) -> u64 {
        self.used_bytes += capacity;
        let free_offset = self.free_offsets.get_mut(&capacity).and_then(Vec::pop);
        free_offset.unwrap_or_else(|| {
            self.end_offset += capacity;
            self.end_offset - capacity
        })
    }
}

impl ScratchRecord {
    pub fn read(&self) -> Result<Vec<u8>, StorageError> {
        let (shared, mut bytes) = (&self.scratch.0, vec![0; self.length as usize]);
        let result = shared.file.read_at(self.offset, &mut bytes);
        if result.is_ok() && crc32fast::hash(&bytes) == self.checksum {
            return Ok(bytes);
        }
        tracing::warn!(?result, offset = self.offset, "a scratch record fails its check");
        shared.has_failed_read.store(true, Ordering::Relaxed);
        Err(describe_failed_read())
    }
}

impl Drop for ScratchRecord {
    fn drop(&mut self) {
        let (mut space, capacity) = (self.scratch.0.space.lock(), get_capacity(self.length));
        space.used_bytes -= capacity;
        space.free_offsets.entry(capacity).or_default().push(self.offset);
        if space.used_bytes == 0 {
            *space = Space::default();
            // After a failure, later records overwrite the old bytes.
            _ = self.scratch.0.file.set_length(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn freed_space_is_reused_and_an_unused_file_is_emptied() {
        let disk = MemoryDisk::default();
        let scratch = ScratchFile::create(&disk).unwrap();
        assert!(disk.list_files().unwrap().is_empty());
        let kept = scratch.write(&[1; 1000]).unwrap();
        for length in 900..1000 {
            let bytes = vec![length as u8; length];
            assert_eq!(scratch.write(&bytes).unwrap().read().unwrap(), bytes);
        }
        assert!(scratch.0.file.get_length().unwrap() <= 2048);
        assert_eq!(kept.read().unwrap(), [1; 1000]);
        drop(kept);
        assert_eq!(scratch.0.file.get_length().unwrap(), 0);
    }

    #[test]
    fn failed_write_is_harmless_and_damage_is_remembered() {
        let disk = MemoryDisk::default();
        let scratch = ScratchFile::create(&disk).unwrap();
        let record = scratch.write(b"intact").unwrap();
        scratch.0.file.write_at(0, b"x").unwrap();
        disk.fail_after(0);
        assert!(scratch.write(b"refused").is_none());
        scratch.check_reads().unwrap();
        assert!(record.read().is_err() && scratch.check_reads().is_err());
    }
}
