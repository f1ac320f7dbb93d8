//! Replaces an output file as a whole, so that a failed write keeps the previous contents.

use std::fs::Permissions;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use cassowary_storage::sync_parent_directory;

/// Makes `bytes` the durable contents of `path`, or of the file that it links to. An existing file
/// keeps its permissions. A device or a pipe, such as `/dev/null`, is written and not replaced.
pub fn write_file_atomically(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    let existing = path.metadata().ok();
    let path = match &existing {
        Some(metadata) if !metadata.is_file() => return std::fs::write(path, bytes),
        Some(_) => path.canonicalize()?,
        None => std::path::absolute(path)?,
    };
    let directory = path.parent().unwrap_or(&path);
    let permissions = existing.map_or(Permissions::from_mode(0o666), |it| it.permissions());
    let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    sync_parent_directory(&path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_and_permissions_outlive_the_replacement() {
        let directory = tempfile::tempdir().unwrap();
        let [path, link] = ["file", "link"].map(|name| directory.path().join(name));
        write_file_atomically(&path, b"old").unwrap();
        std::fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
        std::os::unix::fs::symlink(&path, &link).unwrap();
        write_file_atomically(&link, b"new").unwrap();
        assert!(link.is_symlink());
        assert_eq!(std::fs::read(&path).unwrap(), b"new");
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(directory.path().read_dir().unwrap().count(), 2);
    }
}
