//! The builder's key file.

use std::path::Path;

use cassowary_storage::json_file::{
    KEY_FILE_FORMAT_VERSION, SECRET_FILE_MODE, check_permissions, read_key_file, write_key_file,
};
use cassowary_storage::{KeysError, StorageError};
use cassowary_types::{NetworkConfig, Root, SecretKey};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct KeyFile {
    format_version: u32,
    genesis_block_root: Root,
    #[serde(flatten)]
    key: BuilderKey,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuilderKey {
    /// The index of the public key among the state's builders, or `NO_INDEX`.
    #[serde(default = "get_no_index", skip_serializing_if = "is_no_index")]
    pub builder_index: u64,
    pub secret_key: SecretKey,
}

fn get_no_index() -> u64 {
    BuilderKey::NO_INDEX
}

fn is_no_index(index: &u64) -> bool {
    *index == BuilderKey::NO_INDEX
}

impl BuilderKey {
    /// The `builder_index` of a key whose file has none. The builder then asks its nodes.
    pub const NO_INDEX: u64 = u64::MAX;

    pub fn get_index(&self) -> Option<u64> {
        Some(self.builder_index).filter(|index| !is_no_index(index))
    }

    pub fn load(path: &Path, config: &NetworkConfig) -> Result<Self, KeysError> {
        check_permissions(path)?;
        let file: KeyFile = read_key_file(path)?;
        let (found, expected) = (file.genesis_block_root, config.genesis_block_root);
        if found != expected {
            Err(StorageError::WrongNetwork { name: "the builder key file", found, expected })?;
        }
        Ok(file.key)
    }

    /// Creates a file that only its owner can read.
    pub fn save(&self, path: &Path, config: &NetworkConfig) -> Result<(), KeysError> {
        let contents = KeyFile {
            format_version: KEY_FILE_FORMAT_VERSION,
            genesis_block_root: config.genesis_block_root,
            key: self.clone(),
        };
        write_key_file(path, &contents, SECRET_FILE_MODE)
    }
}
