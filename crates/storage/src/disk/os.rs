//! A directory of the operating system, locked against other processes.

use std::cell::Cell;
use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::UNIX_EPOCH;

use rustix::io::Errno;

use super::{Disk, DiskFile, DiskSpace, FileMetadata};

/// The errors of a sync of a directory that is unreadable or on a read-only file system.
const UNSYNCABLE_KINDS: [io::ErrorKind; 3] = [
    io::ErrorKind::PermissionDenied,
    io::ErrorKind::InvalidInput,
    io::ErrorKind::ReadOnlyFilesystem,
];

#[derive(Debug)]
pub struct OsDisk {
    path: PathBuf,
    /// Holds the lock, and makes directory entries durable.
    directory: File,
    has_failed_sync: Arc<AtomicBool>,
}

#[derive(Debug)]
struct OsFile {
    path: PathBuf,
    file: File,
    /// Shared by the files of a directory. Linux reports a failed write-back once and then treats
    /// the pages as clean, so a later sync that succeeds proves nothing.
    has_failed_sync: Arc<AtomicBool>,
}

thread_local! {
    static IS_CACHE_ONLY: Cell<bool> = const { Cell::new(false) };
}

/// Runs `read`, during which each file read of this thread that the page cache cannot answer fails
/// with `WouldBlock`. That error says nothing about the data.
pub fn read_from_page_cache<T>(read: impl FnOnce() -> T) -> T {
    let was_cache_only = IS_CACHE_ONLY.replace(true);
    let result = read();
    IS_CACHE_ONLY.set(was_cache_only);
    result
}

/// Returns whether it has filled `buffer`.
#[cfg(target_os = "linux")]
fn read_cached_bytes(file: &File, offset: u64, buffer: &mut [u8]) -> bool {
    let (length, flags) = (buffer.len(), rustix::io::ReadWriteFlags::NOWAIT);
    rustix::io::preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, flags) == Ok(length)
}

#[cfg(not(target_os = "linux"))]
fn read_cached_bytes(_: &File, _: u64, _: &mut [u8]) -> bool {
    false
}

/// Adds `path` to the message of an error.
fn name_path<T>(result: io::Result<T>, path: &Path) -> io::Result<T> {
    result.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
}

/// Gives the kind `InvalidData` to the errors that mean lost data: an unreadable sector or a failed
/// data checksum (`EIO`), and the failed metadata checks of ext4 and XFS.
fn classify_read_error(error: io::Error) -> io::Error {
    match Errno::from_io_error(&error) {
        Some(Errno::IO | Errno::BADMSG) => io::Error::new(io::ErrorKind::InvalidData, error),
        #[cfg(target_os = "linux")]
        Some(Errno::UCLEAN | Errno::NODATA) => io::Error::new(io::ErrorKind::InvalidData, error),
        _ => error,
    }
}

/// Makes the directory entry of `path` durable. A sync of the file itself does not.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

/// Like `fs::create_dir_all`, and makes each new directory durable.
pub fn create_directory_durably(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        // An empty directory's creator may have stopped before this sync. A parent that this user
        // cannot sync is not one that it wrote to.
        let is_empty = fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_none());
        return match is_empty.then(|| sync_parent_directory(path)) {
            Some(Err(error)) if !UNSYNCABLE_KINDS.contains(&error.kind()) => Err(error),
            _ => Ok(()),
        };
    }
    std::path::absolute(path)?.parent().map_or(Ok(()), create_directory_durably)?;
    fs::create_dir_all(path)?;
    sync_parent_directory(path)
}

impl OsDisk {
    /// Creates the directory `path` if needed and locks it until the value is dropped.
    pub fn open(path: &Path) -> io::Result<Self> {
        let open_locked = || {
            create_directory_durably(path)?;
            let directory = File::open(path)?;
            directory.try_lock().map_err(|error| match error {
                TryLockError::WouldBlock => {
                    io::Error::new(io::ErrorKind::ResourceBusy, "in use by another process")
                }
                TryLockError::Error(error) => error,
            })?;
            Ok(Self { path: path.into(), directory, has_failed_sync: Arc::default() })
        };
        name_path(open_locked(), path)
    }
}

impl Drop for OsDisk {
    /// Closing `directory` would not release the lock while a duplicate of the descriptor exists, as in
    /// a child process that another thread has forked and that has not yet executed its program.
    fn drop(&mut self) {
        _ = self.directory.unlock();
    }
}

impl OsDisk {
    fn open_os_file(&self, name: &str, may_create: bool) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.path.join(name);
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(may_create).mode(0o600);
        let file = name_path(options.open(&path), &path)?;
        // An empty file is new, or its creator stopped before it synced the directory.
        if name_path(file.metadata(), &path)?.len() == 0 {
            let result = self.directory.sync_all();
            self.has_failed_sync.fetch_or(result.is_err(), Ordering::SeqCst);
            name_path(result, &self.path)?;
        }
        Ok(Arc::new(OsFile { path, file, has_failed_sync: self.has_failed_sync.clone() }))
    }
}

impl Disk for OsDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_os_file(name, true)
    }

    fn open_existing_file(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        match self.open_os_file(name, false) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let path = self.path.join(name);
        match fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => name_path(result, &path),
        }
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = name_path(fs::read_dir(&self.path), &self.path)?
            // The root of a volume has `lost+found`.
            .filter(|entry| !entry.as_ref().is_ok_and(|entry| entry.path().is_dir()))
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn measure_space(&self) -> io::Result<Option<DiskSpace>> {
        let volume =
            name_path(rustix::fs::fstatvfs(&self.directory).map_err(Into::into), &self.path)?;
        let [total_bytes, available_bytes] =
            [volume.f_blocks, volume.f_bavail].map(|it| it.saturating_mul(volume.f_frsize));
        Ok((total_bytes > 0).then_some(DiskSpace { total_bytes, available_bytes }))
    }
}

impl From<&fs::Metadata> for FileMetadata {
    fn from(metadata: &fs::Metadata) -> Self {
        let birth_time = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let join_time = |seconds: i64, nanoseconds: i64| {
            seconds.saturating_mul(1_000_000_000).saturating_add(nanoseconds).max(0) as u64
        };
        Self {
            inode: metadata.ino(),
            birth_time_ns: birth_time.unwrap_or_default().as_nanos() as u64,
            change_time_ns: join_time(metadata.ctime(), metadata.ctime_nsec()),
            modification_time_ns: join_time(metadata.mtime(), metadata.mtime_nsec()),
        }
    }
}

impl DiskFile for OsFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(name_path(self.file.metadata(), &self.path)?.len())
    }

    fn get_metadata(&self) -> io::Result<FileMetadata> {
        Ok((&name_path(self.file.metadata(), &self.path)?).into())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        name_path(self.file.set_len(length), &self.path)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if IS_CACHE_ONLY.get() {
            let is_filled = read_cached_bytes(&self.file, offset, buffer);
            return is_filled.then_some(()).ok_or(io::ErrorKind::WouldBlock.into());
        }
        name_path(self.file.read_exact_at(buffer, offset).map_err(classify_read_error), &self.path)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        name_path(self.file.write_all_at(bytes, offset), &self.path)
    }

    #[cfg(target_os = "linux")]
    fn start_writeback(&self, offsets: std::ops::Range<u64>) {
        use std::os::fd::AsRawFd;
        // The next write continues the last page, and might wait for its writeback.
        let page_bytes = rustix::param::page_size() as u64;
        let length = (offsets.end - offsets.end % page_bytes).saturating_sub(offsets.start);
        if let (Ok(offset), Ok(length @ 1..)) = (offsets.start.try_into(), length.try_into()) {
            // SAFETY: the call takes no pointer, and `self.file` keeps the descriptor open.
            #[allow(unsafe_code)]
            unsafe {
                libc::sync_file_range(
                    self.file.as_raw_fd(),
                    offset,
                    length,
                    libc::SYNC_FILE_RANGE_WRITE,
                );
            }
        }
    }

    #[cfg(target_os = "linux")]
    fn punch_hole(&self, offsets: std::ops::Range<u64>) -> io::Result<()> {
        use rustix::fs::FallocateFlags;
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        // Zeroing a part of a block reads it, and needs space on a copy-on-write file system.
        let block_bytes = super::BLOCK_BYTES as u64;
        let start = offsets.start.next_multiple_of(block_bytes);
        let length = (offsets.end - offsets.end % block_bytes).saturating_sub(start);
        match (length > 0).then(|| rustix::fs::fallocate(&self.file, flags, start, length)) {
            None | Some(Ok(()) | Err(Errno::OPNOTSUPP | Errno::NOSPC | Errno::DQUOT)) => Ok(()),
            Some(Err(errno)) => name_path(Err(errno.into()), &self.path),
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn punch_hole(&self, _: std::ops::Range<u64>) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let result = match self.has_failed_sync.load(Ordering::SeqCst) {
            true => Err(io::Error::other("an earlier sync in this directory failed")),
            false => self.file.sync_data(),
        };
        if result.is_err() {
            self.has_failed_sync.store(true, Ordering::SeqCst);
            // Otherwise the next process reads the unwritten pages from the cache, syncs without
            // an error, and reports them as durable.
            #[cfg(target_os = "linux")]
            let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed);
        }
        name_path(result, &self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_is_locked_until_its_disk_is_dropped() {
        let directory = tempfile::tempdir().unwrap();
        let disk = OsDisk::open(directory.path()).unwrap();
        let error = OsDisk::open(directory.path()).unwrap_err();
        assert!(error.to_string().contains("in use by another process"), "{error}");
        drop(disk);
        OsDisk::open(directory.path()).unwrap();
    }

    #[test]
    fn inherited_descriptor_does_not_keep_the_lock_of_a_dropped_disk() {
        let directory = tempfile::tempdir().unwrap();
        let disk = OsDisk::open(directory.path()).unwrap();
        let _inherited = disk.directory.try_clone().unwrap();
        drop(disk);
        OsDisk::open(directory.path()).unwrap();
    }

    #[test]
    fn subdirectory_is_not_listed() {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir(directory.path().join("lost+found")).unwrap();
        fs::write(directory.path().join("manifest"), "").unwrap();
        assert_eq!(OsDisk::open(directory.path()).unwrap().list_files().unwrap(), ["manifest"]);
    }

    #[test]
    fn only_read_errors_that_mean_lost_data_are_damage() {
        for (errno, is_damage) in [(Errno::IO, true), (Errno::BADMSG, true), (Errno::NOMEM, false)]
        {
            let kind = classify_read_error(errno.into()).kind();
            assert_eq!(kind == io::ErrorKind::InvalidData, is_damage, "{errno}");
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn no_sync_succeeds_after_a_failed_one() {
        let directory = tempfile::tempdir().unwrap();
        // A sync of a FIFO fails.
        let mode = rustix::fs::Mode::RWXU;
        rustix::fs::mkfifoat(rustix::fs::CWD, directory.path().join("fifo"), mode).unwrap();
        let disk = OsDisk::open(directory.path()).unwrap();
        let file = disk.open_file("file").unwrap();
        file.sync().unwrap();
        disk.open_file("fifo").unwrap().sync().unwrap_err();
        let error = file.sync().unwrap_err();
        assert!(error.to_string().contains("an earlier sync"), "{error}");
    }

    #[test]
    fn incomplete_cache_only_read_is_not_reported_as_damage() {
        let directory = tempfile::tempdir().unwrap();
        let file = OsDisk::open(directory.path()).unwrap().open_file("data").unwrap();
        file.write_at(0, &[1; 8]).unwrap();
        let error = read_from_page_cache(|| file.try_read_at(0, &mut [0; 9])).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::WouldBlock);
        assert!(!file.try_read_at(0, &mut [0; 9]).unwrap());
    }
}
