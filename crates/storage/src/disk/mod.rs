//! A flat directory of files, on the operating system or in memory.

mod job;
#[cfg(feature = "testing")]
mod memory;
mod os;
mod space;

use std::fmt::Debug;
use std::io;
use std::sync::Arc;

pub use job::{DiskJob, JobQueue};
#[cfg(feature = "testing")]
pub use memory::MemoryDisk;
pub use os::{OsDisk, create_directory_durably, read_from_page_cache, sync_parent_directory};
pub use space::DiskSpace;

/// The block size of the file system. A write to a part of a block reads the block first, and so
/// fails if the block is unreadable. A write of the whole block replaces it.
pub const BLOCK_BYTES: usize = 4096;
/// A cable or a network volume can fail a read once, and callers delete what is lost.
const READ_RETRY_COUNT: usize = 2;

fn read_with_retries(
    file: &(impl DiskFile + ?Sized),
    offset: u64,
    buffer: &mut [u8],
) -> io::Result<()> {
    for _ in 0..READ_RETRY_COUNT {
        match file.read_at(offset, buffer) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {}
            result => return result,
        }
    }
    file.read_at(offset, buffer)
}

/// Replaces the disk block at `offset` with zeros if it is unreadable, so that a write to a part of it succeeds.
pub fn clear_unreadable_block(file: &dyn DiskFile, offset: u64) -> io::Result<()> {
    let block_offset = offset - offset % BLOCK_BYTES as u64;
    match read_with_retries(file, block_offset, &mut [0]) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            file.write_at(block_offset, &[0; BLOCK_BYTES])
        }
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(()),
        result => result,
    }
}

pub trait Disk: Debug + Send + Sync {
    /// Opens the file `name`, and creates it durably if it does not exist.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Like `open_file`, but returns `None` instead of creating the file.
    fn open_existing_file(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>>;
    /// Removes the file `name` if it exists. A power loss may bring it back.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Returns the file names in sorted order.
    fn list_files(&self) -> io::Result<Vec<String>>;

    /// Returns the space of the directory's volume, if it has a limit.
    fn measure_space(&self) -> io::Result<Option<DiskSpace>> {
        Ok(None)
    }
}

/// What the file system records about a file. The times are in nanoseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FileMetadata {
    pub inode: u64,
    /// 0 if the file system has no birth times.
    pub birth_time_ns: u64,
    pub change_time_ns: u64,
    pub modification_time_ns: u64,
}

/// Writes and length changes are durable only after `sync` returns. A power loss before that may
/// keep any part of them.
pub trait DiskFile: Debug + Send + Sync {
    fn get_length(&self) -> io::Result<u64>;
    fn get_metadata(&self) -> io::Result<FileMetadata>;
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Fills `buffer`. Fails with `UnexpectedEof` if the file is too short, and with `InvalidData`
    /// if the device or the file system has lost a part of the range.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Extends the file if needed.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;

    /// A hint that lets the device write a range while the caller prepares more. Only `sync` makes
    /// it durable, and reports its errors.
    fn start_writeback(&self, _offsets: std::ops::Range<u64>) {}

    /// Frees a range whose bytes are no longer needed, which may then read as zeros. It does nothing if the
    /// file system lacks the operation or the space for it.
    fn punch_hole(&self, offsets: std::ops::Range<u64>) -> io::Result<()>;

    /// Like `read_at`, but returns false if the range is missing or lost, which is damage. Any other
    /// error says nothing about the data.
    fn try_read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        match read_with_retries(self, offset, buffer) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(%error, offset, length = buffer.len(), "cannot read stored data");
                metrics::counter!("cassowary_disk_unreadable_ranges_total").increment(1);
                Ok(false)
            }
            result => result.map(|()| true),
        }
    }
}
