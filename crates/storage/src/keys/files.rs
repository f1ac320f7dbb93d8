//! The files that hold secrets: `validator_keys.json` and `node_key`.

use std::path::Path;

use cassowary_types::{NetworkConfig, Root, SecretKey, ValidatorIndex};
use serde::{Deserialize, Serialize};

use super::json_file::{
    KEY_FILE_FORMAT_VERSION, SECRET_FILE_MODE, check_permissions, read_key_file, write_key_file,
};
use super::{KeyEntry, KeysError};
use crate::{Disk, StorageError};

pub const VALIDATOR_KEYS_FILE: &str = "validator_keys.json";
pub const NODE_KEY_FILE: &str = "node_key";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ValidatorKeysFile {
    format_version: u32,
    genesis_block_root: Root,
    validators: Vec<FileEntry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FileEntry {
    /// Absent for a key whose deposit had no index when the file was written.
    #[serde(skip_serializing_if = "Option::is_none")]
    index: Option<ValidatorIndex>,
    secret_key: SecretKey,
}

pub fn read_validator_keys(
    directory: &Path,
    config: &NetworkConfig,
) -> Result<Vec<KeyEntry>, KeysError> {
    let path = directory.join(VALIDATOR_KEYS_FILE);
    // A dangling link must fail below, since its volume may not be mounted yet.
    if !path.try_exists()? && !path.is_symlink() {
        return Ok(Vec::new());
    }
    check_permissions(&path)?;
    let file: ValidatorKeysFile = read_key_file(&path)?;
    let (found, expected) = (file.genesis_block_root, config.genesis_block_root);
    if found != expected {
        Err(StorageError::WrongNetwork { name: VALIDATOR_KEYS_FILE, found, expected })?;
    }
    Ok(file.validators.into_iter().map(|entry| (entry.index, entry.secret_key)).collect())
}

/// Fails if `directory` has a `validator_keys.json` that a node of the network `config` would refuse.
pub fn check_key_file_network(directory: &Path, config: &NetworkConfig) -> Result<(), KeysError> {
    read_validator_keys(directory, config).map(drop)
}

pub fn write_validator_keys(
    directory: &Path,
    config: &NetworkConfig,
    validators: Vec<KeyEntry>,
) -> Result<(), KeysError> {
    let contents = ValidatorKeysFile {
        format_version: KEY_FILE_FORMAT_VERSION,
        genesis_block_root: config.genesis_block_root,
        validators: Vec::from_iter(
            validators.into_iter().map(|(index, secret_key)| FileEntry { index, secret_key }),
        ),
    };
    write_key_file(&directory.join(VALIDATOR_KEYS_FILE), &contents, SECRET_FILE_MODE)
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
