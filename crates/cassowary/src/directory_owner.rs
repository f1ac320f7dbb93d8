//! Lets root run a command on a node's directory without leaving files that the node cannot open.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_gid, set_thread_uid};

/// Enters `directory`. Root continues as the owner of `file_name`, which the node creates there, or as
/// the directory's owner if that file is absent. Call it before any other thread starts.
pub fn enter_as_owner(directory: &Path, file_name: &str) -> std::io::Result<()> {
    std::env::set_current_dir(directory)?;
    become_owner(Path::new("."), file_name)
}

/// Runs `work` on a thread that has the user of `enter_as_owner`. The calling thread keeps its user.
pub fn run_as_owner<T: Send>(
    directory: &Path,
    file_name: &str,
    work: impl FnOnce() -> anyhow::Result<T> + Send,
) -> anyhow::Result<T> {
    let run_work = || become_owner(directory, file_name).map_err(Into::into).and_then(|()| work());
    std::thread::scope(|scope| scope.spawn(run_work).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn become_owner(directory: &Path, file_name: &str) -> std::io::Result<()> {
    let metadata = directory.join(file_name).metadata().or_else(|_| directory.metadata())?;
    if geteuid().is_root() {
        set_thread_gid(Gid::from_raw(metadata.gid()))?;
        set_thread_uid(Uid::from_raw(metadata.uid()))?;
    }
    Ok(())
}
