//! A keys directory that a command has locked, so that no node or signer uses it meanwhile.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use cassowary_keystore::Password;
use cassowary_storage::{KeyEntry, KeyFile, OsDisk};
use cassowary_types::NetworkConfig;

use super::DirectoryArguments;
use crate::directory_owner::run_as_owner;

pub struct LockedDirectory {
    pub key_file: KeyFile,
    pub keys: Vec<KeyEntry>,
    path: PathBuf,
    _disk: Arc<OsDisk>,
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
        Ok(Self { keys: key_file.read_keys()?, key_file, path, _disk: disk })
    }

    /// Like `open`, for a directory that has a key file.
    pub fn open_existing(
        arguments: &DirectoryArguments,
        password: Option<&Password>,
    ) -> anyhow::Result<Self> {
        let key_file =
            KeyFile::open(&arguments.keys_dir, &NetworkConfig::load(&arguments.network)?, None)?;
        ensure!(key_file.exists(), "key file {} is missing", key_file.get_path().display());
        Self::open(arguments, password)
    }

    fn run_as_owner<T: Send>(
        &self,
        work: impl FnOnce() -> anyhow::Result<T> + Send,
    ) -> anyhow::Result<T> {
        run_as_owner(&self.path, "signing_record.0", work)
    }

    /// Makes `keys` the contents of `key_file`.
    pub fn write_keys(&self) -> anyhow::Result<()> {
        self.run_as_owner(|| Ok(self.key_file.write_keys(self.keys.clone())?))
    }
}
