//! Replaces an output file as a whole, so that a failed write keeps the previous contents.

use std::fs::{File, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use cassowary_storage::sync_parent_directory;
use rustix::fs::{FallocateFlags, XattrFlags, fallocate, fremovexattr, fsetxattr, getxattr};
use rustix::io::Errno;

const ACCESS_LIST_ATTRIBUTE: &str = "system.posix_acl_access";
const MAX_ATTRIBUTE_BYTES: usize = 64 * 1024;

fn read_access_list(path: &Path) -> Option<Vec<u8>> {
    let mut bytes = vec![0; MAX_ATTRIBUTE_BYTES];
    let length = getxattr(path, ACCESS_LIST_ATTRIBUTE, &mut bytes[..]).ok()?;
    bytes.truncate(length);
    Some(bytes)
}

/// Makes `bytes` the durable contents of `path`, or of the file that it links to. An existing file
/// keeps its permissions, and its owner and group as far as this user may assign them. A device or a
/// pipe, such as `/dev/null`, is written and not replaced. So is a mount point, which a crash can tear.
pub fn write_file_atomically(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    let existing = match path.metadata() {
        Ok(metadata) if !metadata.is_file() => return std::fs::write(path, bytes),
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        result => Some(result?),
    };
    let path = std::path::absolute(path)?;
    let directory = path.parent().unwrap_or(&path);
    if path.is_symlink() {
        return write_file_atomically(&directory.join(path.read_link()?), bytes);
    }
    let permissions = Permissions::from_mode(0o666);
    let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
    if let Some(existing) = existing {
        _ = fchown(file.as_file(), None, Some(existing.gid()));
        _ = fchown(file.as_file(), Some(existing.uid()), None);
        match read_access_list(&path) {
            Some(list) => fsetxattr(&file, ACCESS_LIST_ATTRIBUTE, &list, XattrFlags::empty())?,
            // The new file can have inherited the directory's default list.
            None => _ = fremovexattr(&file, ACCESS_LIST_ATTRIBUTE),
        }
        file.as_file().set_permissions(existing.permissions())?;
    }
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    finish_replacement(&path, bytes, file.persist(&path).map(drop).map_err(|it| it.error))
}

/// No rename replaces a mount point, such as a file that is bound into a container, so it is overwritten.
fn finish_replacement(
    path: &Path,
    bytes: &[u8],
    rename_result: std::io::Result<()>,
) -> std::io::Result<()> {
    match rename_result {
        Err(error) if error.kind() == ErrorKind::ResourceBusy => {
            let mut file = File::options().write(true).open(path)?;
            // A full disk must fail before the previous contents change.
            match fallocate(&file, FallocateFlags::KEEP_SIZE, 0, bytes.len().max(1) as u64) {
                Err(Errno::OPNOTSUPP) => {}
                result => result?,
            }
            file.write_all(bytes)?;
            file.set_len(bytes.len() as u64)?;
            file.sync_all()
        }
        result => result.and_then(|()| sync_parent_directory(path)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A mount needs privileges, so the test supplies the error of its rename.
    #[test]
    fn mount_point_is_overwritten_and_any_other_failed_rename_keeps_the_file() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (error, bytes, expected) in [
            (Errno::BUSY, "longer", "longer"),
            (Errno::BUSY, "new", "new"),
            (Errno::IO, "lost", "new"),
        ] {
            let result = finish_replacement(file.path(), bytes.as_bytes(), Err(error.into()));
            assert_eq!(result.is_ok(), bytes == expected);
            assert_eq!(std::fs::read_to_string(file.path()).unwrap(), expected);
        }
    }

    #[test]
    fn link_owner_and_permissions_outlive_the_replacement() {
        let directory = tempfile::tempdir().unwrap();
        let [path, link] = ["file", "link"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink("file", &link).unwrap();
        write_file_atomically(&link, b"old").unwrap();
        // Only root can give the file to another user.
        let user_id = path.metadata().unwrap().uid().max(1);
        std::os::unix::fs::chown(&path, Some(user_id), None).unwrap();
        std::fs::set_permissions(&path, Permissions::from_mode(0o662)).unwrap();
        // Version 2, then the tag, permissions and ID of the owner, user 7, group, mask and others.
        let entries = [[0x6_0001, 0], [0x4_0002, 7], [0x4, 0], [0x6_0010, 0], [0x2_0020, 0]];
        let words = [2].iter().chain(entries.as_flattened());
        let list = Vec::from_iter(words.copied().flat_map(u32::to_le_bytes));
        rustix::fs::setxattr(&path, ACCESS_LIST_ATTRIBUTE, &list, XattrFlags::empty()).unwrap();
        let expected_list = read_access_list(&path).unwrap();
        write_file_atomically(&link, b"new").unwrap();
        assert_eq!(read_access_list(&path), Some(expected_list));
        assert!(link.is_symlink());
        assert_eq!(std::fs::read(&path).unwrap(), b"new");
        let metadata = path.metadata().unwrap();
        assert_eq!((metadata.uid(), metadata.mode() & 0o777), (user_id, 0o662));
        assert_eq!(directory.path().read_dir().unwrap().count(), 2);

        rustix::fs::removexattr(&path, ACCESS_LIST_ATTRIBUTE).unwrap();
        let default_attribute = "system.posix_acl_default";
        rustix::fs::setxattr(directory.path(), default_attribute, &list, XattrFlags::empty())
            .unwrap();
        write_file_atomically(&link, b"newer").unwrap();
        assert_eq!(read_access_list(&path), None);
    }
}
