//! What a keys directory's process gets from its machine, and what no backup of a disk contains: the time
//! since the boot, and a directory in memory that outlives the process.

use std::fmt::Debug;
use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cassowary_types::Root;
use cassowary_types::hash::hash_parts;

use crate::{Disk, DiskFile, OsDisk};

/// The systemd unit creates it.
const SERVICE_DIRECTORY: &str = "/run/cassowary";
/// While this file of the marker directory is not empty, the operator has accepted the record.
pub const CONSENT_FILE: &str = "consent";

/// Only times with the same `boot_id` can be compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BootTime {
    pub boot_id: Root,
    pub elapsed: Duration,
}

pub trait BootClock: Debug + Send + Sync {
    fn read_time(&self) -> BootTime;
}

/// A clock that its owner sets, for a store on a simulated machine.
#[derive(Debug, Default)]
pub struct ManualBootClock(parking_lot::Mutex<BootTime>);

impl ManualBootClock {
    pub fn set_time(&self, time: BootTime) {
        *self.0.lock() = time;
    }
}

impl BootClock for ManualBootClock {
    fn read_time(&self) -> BootTime {
        *self.0.lock()
    }
}

#[derive(Debug)]
struct OsBootClock {
    boot_id: Root,
}

impl OsBootClock {
    /// If the system does not name its boot, each process counts as a boot of its own.
    fn new() -> Self {
        let name = fs::read("/proc/sys/kernel/random/boot_id");
        let name = name.unwrap_or_else(|_| rand::random::<[u8; 16]>().into());
        Self { boot_id: hash_parts(&[&name]) }
    }
}

impl BootClock for OsBootClock {
    fn read_time(&self) -> BootTime {
        #[cfg(target_os = "linux")]
        let clock_id = rustix::time::ClockId::Boottime;
        #[cfg(not(target_os = "linux"))]
        let clock_id = rustix::time::ClockId::Monotonic;
        let elapsed = rustix::time::clock_gettime(clock_id).try_into().unwrap_or_default();
        BootTime { boot_id: self.boot_id, elapsed }
    }
}

#[derive(Clone, Debug)]
pub struct Machine {
    pub boot_clock: Arc<dyn BootClock>,
    /// Belongs to one keys directory. Without it, every start counts as a reboot.
    pub marker_directory: Option<Arc<dyn Disk>>,
}

impl Default for Machine {
    /// Has no marker directory, and a clock that stands still.
    fn default() -> Self {
        Self { boot_clock: Arc::new(ManualBootClock::default()), marker_directory: None }
    }
}

impl Machine {
    /// Returns the real machine, for the existing `keys_directory` of the network with `genesis_root`.
    pub fn open(keys_directory: &Path, genesis_root: Root) -> Self {
        let directory = (keys_directory.canonicalize())
            .and_then(|path| MarkerDirectory::open(&path, genesis_root))
            .inspect_err(|error| {
                tracing::warn!(%error, "no marker directory: every start counts as a reboot");
            });
        Self {
            boot_clock: Arc::new(OsBootClock::new()),
            marker_directory: directory.ok().map(|disk| Arc::new(disk) as _),
        }
    }
}

/// A marker directory that is opened by its path for each call, since it can be deleted while the process runs, as by
/// systemd's `RemoveIPC`.
#[derive(Debug)]
struct MarkerDirectory {
    path: PathBuf,
    /// Each directory in which `keys accept-copy` can write, whose choice depends on when it runs.
    candidate_paths: [PathBuf; 2],
}

impl MarkerDirectory {
    fn open(keys_path: &Path, genesis_root: Root) -> io::Result<Self> {
        Ok(Self {
            path: create_marker_directory(keys_path, genesis_root)?,
            candidate_paths: list_candidate_paths(keys_path, genesis_root),
        })
    }

    fn open_disk(&self) -> io::Result<OsDisk> {
        create_private_directory(&self.path)?;
        OsDisk::open(&self.path)
    }

    /// Yields the candidates that have the file `name`.
    fn iter_holders(&self, name: &str) -> impl Iterator<Item = io::Result<OsDisk>> {
        let has_file =
            move |path: &&PathBuf| path.join(name).exists() && check_parent(path).is_ok();
        self.candidate_paths.iter().filter(has_file).map(|path| OsDisk::open(path))
    }
}

impl Disk for MarkerDirectory {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_disk()?.open_file(name)
    }

    fn open_existing_file(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        self.iter_holders(name).next().map_or(Ok(None), |disk| disk?.open_existing_file(name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.iter_holders(name).try_for_each(|disk| disk?.remove_file(name))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.open_disk()?.list_files()
    }
}

fn check_parent(path: &Path) -> io::Result<()> {
    check_private_tmpfs(path.parent().unwrap_or(path))
}

/// Creates `path` in a parent that passes `check_private_tmpfs`.
fn create_private_directory(path: &Path) -> io::Result<()> {
    let create_directory = |path: &Path| DirBuilder::new().recursive(true).mode(0o700).create(path);
    path.parent().map_or(Ok(()), create_directory)?;
    check_parent(path)?;
    create_directory(path)
}

/// Returns the marker directory of a service, and that of any other process.
fn list_candidate_paths(keys_path: &Path, genesis_root: Root) -> [PathBuf; 2] {
    let name = hash_parts(&[genesis_root.as_slice(), keys_path.as_os_str().as_bytes()]);
    let user_directory = format!("/dev/shm/cassowary-{}", rustix::process::geteuid().as_raw());
    [SERVICE_DIRECTORY, &user_directory].map(|it| Path::new(it).join(&format!("{name:x}")[..32]))
}

/// Fails unless `path` is a directory on a tmpfs that only this user can write to.
fn check_private_tmpfs(path: &Path) -> io::Result<()> {
    let metadata = fs::symlink_metadata(path)?;
    let is_private = metadata.is_dir()
        && metadata.uid() == rustix::process::geteuid().as_raw()
        && metadata.mode() & 0o022 == 0;
    #[cfg(target_os = "linux")]
    let is_tmpfs = rustix::fs::statfs(path)?.f_type == libc::TMPFS_MAGIC;
    #[cfg(not(target_os = "linux"))]
    let is_tmpfs = false;
    let cause = "is not a tmpfs directory that only this user can write to";
    (is_private && is_tmpfs)
        .then_some(())
        .ok_or_else(|| io::Error::other(format!("{} {cause}", path.display())))
}

/// Returns the marker directory of the keys directory with the canonical `keys_path`. Its name depends only on
/// that path and the network, so a directory that replaces another finds the other's markers.
pub fn create_marker_directory(keys_path: &Path, genesis_root: Root) -> io::Result<PathBuf> {
    let [service_path, user_path] = list_candidate_paths(keys_path, genesis_root);
    let path = if check_parent(&service_path).is_ok() { service_path } else { user_path };
    create_private_directory(&path)?;
    Ok(path)
}

/// Records the operator's consent for the node that runs, or next starts, with `marker_directory`.
pub fn write_consent(marker_directory: &Path) -> io::Result<()> {
    // A node removes the file when it reads it, so the file must never be empty.
    let path = marker_directory.join("consent.new");
    fs::write(&path, "accepted\n")?;
    fs::rename(path, marker_directory.join(CONSENT_FILE))
}
