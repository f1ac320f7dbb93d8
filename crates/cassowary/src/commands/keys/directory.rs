//! A keys directory that a command has locked, so that no node or signer uses it meanwhile.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use cassowary_keystore::Password;
use cassowary_storage::{
    KeyEntry, KeyFile, KeyStore, OsDisk, SlashingProtection, VALIDATOR_KEYS_FILE,
};
use cassowary_types::NetworkConfig;

use super::DirectoryArguments;
use crate::directory_owner::run_as_owner;

pub struct LockedDirectory {
    pub config: NetworkConfig,
    pub key_file: KeyFile,
    pub keys: Vec<KeyEntry>,
    path: PathBuf,
    disk: Arc<OsDisk>,
}

pub fn require_key_file(directory: &Path) -> anyhow::Result<()> {
    let path = directory.join(VALIDATOR_KEYS_FILE);
    ensure!(path.exists(), "key file {} is missing", path.display());
    Ok(())
}

impl LockedDirectory {
    /// Locks the directory, which it creates if needed, and reads its keys.
    pub fn open(
        arguments: &DirectoryArguments,
        password: Option<&Password>,
    ) -> anyhow::Result<Self> {
        let (config, path) = (NetworkConfig::load(&arguments.network)?, arguments.keys_dir.clone());
        let disk = OsDisk::open(&path).map_err(|error| match error.kind() {
            ErrorKind::ResourceBusy => {
                anyhow!("{error}; stop its node or signer, or use its Keymanager API")
            }
            _ => error.into(),
        });
        let disk = Arc::new(disk.context("cannot open --keys-dir")?);
        let key_file = KeyFile::open(&path, &config, password)?;
        Ok(Self { keys: key_file.read_keys()?, config, key_file, path, disk })
    }

    /// Like `open`, for a directory that has a key file.
    pub fn open_existing(
        arguments: &DirectoryArguments,
        password: Option<&Password>,
    ) -> anyhow::Result<Self> {
        require_key_file(&arguments.keys_dir)?;
        Self::open(arguments, password)
    }

    fn run_as_owner<T: Send>(
        &self,
        work: impl FnOnce() -> anyhow::Result<T> + Send,
    ) -> anyhow::Result<T> {
        run_as_owner(&self.path, "signing_record.0", work)
    }

    /// Opens the signing record for `keys`.
    pub fn open_record(&self) -> anyhow::Result<SlashingProtection> {
        let Self { config, keys, path, disk, .. } = self;
        self.run_as_owner(|| {
            Ok(KeyStore::open_with_keys(disk.clone(), path, config, keys.clone())?.validators)
        })
    }

    /// Makes `keys` the contents of `key_file`.
    pub fn write_keys(&self) -> anyhow::Result<()> {
        self.run_as_owner(|| Ok(self.key_file.write_keys(self.keys.clone())?))
    }
}
