//! The files of a keys directory beside its key file and its records: `node_key`, and keys in the wrong form.

use std::fs;
use std::path::{Path, PathBuf};

use super::KeysError;
use super::key_file::VALIDATOR_KEYS_FILE;
use crate::Disk;

pub const NODE_KEY_FILE: &str = "node_key";
/// `genesis` puts a key file two directories below its output directory.
const MAX_SEARCH_DEPTH: usize = 2;
/// The entries of one directory that the search examines.
const MAX_SEARCHED_ENTRY_COUNT: usize = 256;

/// Returns what the operator should do about a file `name` that is `depth` directories below a keys directory.
fn find_remedy(name: &str, depth: usize, is_import: bool) -> Option<&'static str> {
    let name = name.to_lowercase().replace('-', "_");
    match name.as_str() {
        VALIDATOR_KEYS_FILE if depth > 0 => Some("pass that file's directory as --keys-dir"),
        "secret_keys.json" => Some("run `cassowary keys install`, and use its keys directory"),
        // A killed import has not reported its keys as stored.
        "validator_keys.json.new" => None,
        _ if !name.contains(".json") => None,
        _ if name.starts_with("validator_key") && depth == 0 => {
            Some("rename that file, or move it out of the directory")
        }
        _ if name.contains("keystore") && !is_import => Some("run `cassowary keys import`"),
        _ => None,
    }
}

fn find_unusable_keys(
    directory: &Path,
    depth: usize,
    is_import: bool,
) -> Option<(PathBuf, &'static str)> {
    let entries = fs::read_dir(directory).ok()?.flatten().take(MAX_SEARCHED_ENTRY_COUNT);
    let find_in_entry =
        |path: PathBuf| match path.is_dir() {
            true => (depth < MAX_SEARCH_DEPTH)
                .then(|| find_unusable_keys(&path, depth + 1, is_import))?,
            false => find_remedy(&path.file_name()?.to_string_lossy(), depth, is_import)
                .map(|it| (path, it)),
        };
    entries.filter_map(|entry| find_in_entry(entry.path())).min()
}

/// Fails if `directory` has no key file, but validator keys that a node would ignore. With `is_import`, it may
/// have keystores.
pub fn check_for_unusable_keys(directory: &Path, is_import: bool) -> Result<(), KeysError> {
    let has_key_file = directory.join(VALIDATOR_KEYS_FILE).symlink_metadata().is_ok();
    match (!has_key_file).then(|| find_unusable_keys(directory, 0, is_import)).flatten() {
        Some((path, remedy)) => {
            Err(KeysError::UnusableKeys { directory: directory.into(), path, remedy })
        }
        None => Ok(()),
    }
}

pub fn read_or_create_node_key(disk: &dyn Disk) -> Result<[u8; 32], KeysError> {
    let file = disk.open_file(NODE_KEY_FILE)?;
    let mut seed = [0; 32];
    match file.get_length()? {
        0 => {}
        32 => file.read_at(0, &mut seed)?,
        length => {
            let cause = format!("the length is {length} bytes, expected 32");
            return Err(KeysError::InvalidFile { path: NODE_KEY_FILE.into(), cause });
        }
    }
    // A power loss during creation can leave a file of zeros.
    if seed == [0; 32] {
        seed = rand::random();
        file.write_at(0, &seed)?;
    }
    // A killed process may have left the key in the page cache only.
    file.sync()?;
    Ok(seed)
}
