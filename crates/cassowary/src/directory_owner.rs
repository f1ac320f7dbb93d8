//! Lets root run a command on a node's directory without leaving files that the node cannot open.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_gid, set_thread_uid};

/// Enters `directory`. Root continues as the owner of `file_name`, which the node creates there, or as
/// the directory's owner if that file is absent. Call it before any other thread starts.
pub fn enter_as_owner(directory: &Path, file_name: &str) -> std::io::Result<()> {
    std::env::set_current_dir(directory)?;
    let metadata = std::fs::metadata(file_name).or_else(|_| std::fs::metadata("."))?;
    if geteuid().is_root() {
        set_thread_gid(Gid::from_raw(metadata.gid()))?;
        set_thread_uid(Uid::from_raw(metadata.uid()))?;
    }
    Ok(())
}
