//! A directory whose fsyncs are slow or fail, or whose volume is nearly full, as the schedule says.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use cassowary_storage::{Disk, DiskFile, DiskSpace};
use cassowary_types::read_system_time;

use super::environment::FaultWindow;

pub(super) struct SyncFaults {
    pub delays: Vec<FaultWindow>,
    pub failures: Vec<FaultWindow>,
    pub shortages: Vec<FaultWindow>,
}

impl SyncFaults {
    /// Call it before each fsync.
    fn apply(&self) -> io::Result<()> {
        let now = read_system_time();
        let delays = self.delays.iter().filter(|window| window.apply(now));
        std::thread::sleep(delays.map(|window| window.delay).sum());
        match self.failures.iter().any(|window| window.apply(now)) {
            true => Err(rustix::io::Errno::IO.into()),
            false => Ok(()),
        }
    }
}

impl std::fmt::Debug for SyncFaults {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("SyncFaults").finish_non_exhaustive()
    }
}

/// Wraps a `Disk` or a `DiskFile`.
#[derive(Debug)]
pub(super) struct Faulty<T: ?Sized> {
    pub inner: Arc<T>,
    pub faults: Arc<SyncFaults>,
}

impl Disk for Faulty<dyn Disk> {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let inner = self.inner.open_file(name)?;
        // The directory is synced for an empty file.
        if inner.get_length()? == 0 {
            self.faults.apply()?;
        }
        Ok(Arc::new(Faulty { inner, faults: self.faults.clone() }))
    }

    fn open_existing_file(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        let faults = self.faults.clone();
        Ok(self
            .inner
            .open_existing_file(name)?
            .map(|inner| Arc::new(Faulty { inner, faults }) as _))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn measure_space(&self) -> io::Result<Option<DiskSpace>> {
        let is_low = self.faults.shortages.iter().any(|window| window.apply(read_system_time()));
        let lower_space = |space: DiskSpace| DiskSpace {
            available_bytes: space.get_reserve_bytes() / 2,
            ..space
        };
        Ok(self.inner.measure_space()?.map(|space| if is_low { lower_space(space) } else { space }))
    }
}

impl DiskFile for Faulty<dyn DiskFile> {
    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn get_metadata(&self) -> io::Result<cassowary_storage::FileMetadata> {
        self.inner.get_metadata()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.inner.set_length(length)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.inner.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.faults.apply()?;
        self.inner.sync()
    }

    fn punch_hole(&self, offsets: Range<u64>) -> io::Result<()> {
        self.inner.punch_hole(offsets)
    }

    fn start_writeback(&self, offsets: Range<u64>) {
        self.inner.start_writeback(offsets);
    }
}
