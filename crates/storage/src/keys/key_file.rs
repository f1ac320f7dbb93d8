//! `validator_keys.json`, with its secret keys in the clear or encrypted. All keys are one message under one
//! derived key, so a start runs one key derivation, and a change runs none.

use std::path::{Path, PathBuf};

use cassowary_keystore::{Ciphertext, EncryptionKey, Kdf, Password};
use cassowary_types::{NetworkConfig, Root, SecretKey, ValidatorIndex};
use serde::{Deserialize, Serialize};

use super::json_file::{
    KEY_FILE_FORMAT_VERSION, check_permissions, parse_json, read_key_file, replace_secret_file,
};
use super::{KeyEntry, KeysError};
use crate::StorageError;

pub const VALIDATOR_KEYS_FILE: &str = "validator_keys.json";

/// It has exactly one of `validators` and `crypto`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FileContents {
    format_version: u32,
    genesis_block_root: Root,
    #[serde(skip_serializing_if = "Option::is_none")]
    validators: Option<Vec<FileEntry>>,
    /// The JSON of `validators`, encrypted as in a keystore.
    #[serde(skip_serializing_if = "Option::is_none")]
    crypto: Option<Ciphertext>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FileEntry {
    /// Absent for a key that was imported, or whose deposit had no index when the file was written.
    #[serde(skip_serializing_if = "Option::is_none")]
    index: Option<ValidatorIndex>,
    secret_key: SecretKey,
}

/// A key file, which may be absent. Only the process that has locked its directory may change it.
#[derive(Clone, Debug)]
pub struct KeyFile {
    path: PathBuf,
    genesis_block_root: Root,
    encryption_key: Option<EncryptionKey>,
}

impl KeyFile {
    /// Opens the key file of `directory`. It must be encrypted exactly if there is a `password`.
    pub fn open(
        directory: &Path,
        config: &NetworkConfig,
        password: Option<&Password>,
    ) -> Result<Self, KeysError> {
        Self::open_path(directory.join(VALIDATOR_KEYS_FILE), config, password)
    }

    /// Like `open`, for the file `path`.
    pub fn open_path(
        path: PathBuf,
        config: &NetworkConfig,
        password: Option<&Password>,
    ) -> Result<Self, KeysError> {
        let mut file = Self::without_password(path, config);
        let Some(password) = password else { return Ok(file) };
        match file.read_contents()? {
            None => file.set_password(Some(password)),
            Some(FileContents { crypto: None, .. }) => {
                return Err(KeysError::NotEncrypted(file.path));
            }
            Some(FileContents { crypto: Some(crypto), .. }) => {
                let key = crypto.get_kdf().derive_key(password);
                file.encryption_key = Some(key.map_err(|cause| file.create_error(cause))?);
            }
        }
        Ok(file)
    }

    fn without_password(path: PathBuf, config: &NetworkConfig) -> Self {
        Self { path, genesis_block_root: config.genesis_block_root, encryption_key: None }
    }

    /// Fails if `directory` has a key file that a node of the network `config` would refuse with any password.
    pub fn check_network(directory: &Path, config: &NetworkConfig) -> Result<(), KeysError> {
        Self::without_password(directory.join(VALIDATOR_KEYS_FILE), config)
            .read_contents()
            .map(drop)
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_directory(&self) -> &Path {
        self.path.parent().expect("the path names a file")
    }

    /// A dangling link counts, since its volume may not be mounted yet.
    pub fn exists(&self) -> bool {
        !matches!(self.path.try_exists(), Ok(false)) || self.path.is_symlink()
    }

    /// Sets the password of later writes.
    pub fn set_password(&mut self, password: Option<&Password>) {
        let derive_key = |password| Kdf::create_for_key_file().derive_key(password);
        self.encryption_key = password.map(|it| derive_key(it).expect("the costs are valid"));
    }

    fn create_error(&self, cause: impl ToString) -> KeysError {
        KeysError::InvalidFile { path: self.path.clone(), cause: cause.to_string() }
    }

    fn read_contents(&self) -> Result<Option<FileContents>, KeysError> {
        if !self.exists() {
            return Ok(None);
        }
        check_permissions(&self.path)?;
        let contents: FileContents = read_key_file(&self.path)?;
        let (found, expected) = (contents.genesis_block_root, self.genesis_block_root);
        if found != expected {
            Err(StorageError::WrongNetwork { name: VALIDATOR_KEYS_FILE, found, expected })?;
        }
        match contents.validators.is_some() != contents.crypto.is_some() {
            true => Ok(Some(contents)),
            false => Err(self.create_error("expected exactly one of validators and crypto")),
        }
    }

    /// An absent file has no keys.
    pub fn read_keys(&self) -> Result<Vec<KeyEntry>, KeysError> {
        let entries = match (self.read_contents()?, &self.encryption_key) {
            (Some(FileContents { crypto: Some(crypto), .. }), Some(key)) => {
                let bytes = key.decrypt(&crypto).map_err(|cause| self.create_error(cause))?;
                (str::from_utf8(&bytes).ok())
                    .and_then(|text| parse_json(text).ok())
                    .ok_or_else(|| self.create_error("its decrypted contents are damaged"))?
            }
            (Some(FileContents { crypto: Some(_), .. }), None) => {
                return Err(KeysError::PasswordRequired(self.path.clone()));
            }
            (contents, _) => contents.and_then(|it| it.validators).unwrap_or_default(),
        };
        Ok(entries.into_iter().map(|FileEntry { index, secret_key }| (index, secret_key)).collect())
    }

    /// Makes `keys` the durable contents. After a kill, the file has its old contents or the new ones.
    pub fn write_keys(&self, keys: Vec<KeyEntry>) -> Result<(), KeysError> {
        let entries = Vec::from_iter(
            keys.into_iter().map(|(index, secret_key)| FileEntry { index, secret_key }),
        );
        let encode_entries = || serde_json::to_vec(&entries).expect("an entry has no map");
        let crypto = self.encryption_key.as_ref().map(|key| key.encrypt(encode_entries()));
        let contents = FileContents {
            format_version: KEY_FILE_FORMAT_VERSION,
            genesis_block_root: self.genesis_block_root,
            validators: crypto.is_none().then_some(entries),
            crypto,
        };
        replace_secret_file(&self.path, &contents)
    }
}
