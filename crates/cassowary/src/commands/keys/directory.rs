//! A keys directory that a command has locked, so that no node or signer uses it meanwhile.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use cassowary_keystore::Password;
use cassowary_storage::{CheckedKeys, KeyEntry, KeyFile, KeyStore, OsDisk, VALIDATOR_KEYS_FILE};
use cassowary_types::{NetworkConfig, PublicKey, SecretKey};

use super::DirectoryArguments;
use crate::directory_owner::run_as_owner;

pub struct LockedDirectory {
    pub config: NetworkConfig,
    pub key_file: KeyFile,
    pub keys: Vec<KeyEntry>,
    _lock: Arc<OsDisk>,
}

pub fn require_key_file(directory: &Path) -> anyhow::Result<()> {
    let path = directory.join(VALIDATOR_KEYS_FILE);
    ensure!(path.exists(), "key file {} is missing", path.display());
    Ok(())
}

impl LockedDirectory {
    /// Locks the directory, and checks it as a node does. Only an import, which has `arriving_keys`, can create it.
    pub fn open(
        arguments: &DirectoryArguments,
        password: Option<&Password>,
        arriving_keys: Option<&HashSet<PublicKey>>,
    ) -> anyhow::Result<(Self, CheckedKeys)> {
        let (config, path) = (NetworkConfig::load(&arguments.network)?, &arguments.keys_dir);
        if arriving_keys.is_none() {
            require_key_file(path)?;
        }
        let disk = OsDisk::open(path).map_err(|error| match error.kind() {
            ErrorKind::ResourceBusy => {
                anyhow!("{error}; stop its node or signer, or use its Keymanager API")
            }
            _ => error.into(),
        });
        let disk = Arc::new(disk.context("cannot open --keys-dir")?);
        let key_file = KeyFile::open(path, &config, password)?;
        let directory = Self { keys: key_file.read_keys()?, config, key_file, _lock: disk.clone() };
        let Self { config, key_file, .. } = &directory;
        let checked_keys = directory.run_as_owner(|| {
            Ok(CheckedKeys::open(disk, key_file.clone(), config, arriving_keys)?)
        })?;
        ensure!(
            !checked_keys.needs_migration(),
            "--keys-dir {} has the format of release 0.5.3 or earlier, which only a start of its node migrates; \
             for a backup before the upgrade, run `cassowary keys export` without --interchange",
            path.display()
        );
        Ok((directory, checked_keys))
    }

    fn run_as_owner<T: Send>(
        &self,
        work: impl FnOnce() -> anyhow::Result<T> + Send,
    ) -> anyhow::Result<T> {
        run_as_owner(self.key_file.get_directory(), "signing_record.0", work)
    }

    /// Opens the records for writing.
    pub fn open_store(&self, checked_keys: CheckedKeys) -> anyhow::Result<KeyStore> {
        self.run_as_owner(|| Ok(checked_keys.into_store()?))
    }

    /// Makes `keys` the contents of `key_file`.
    pub fn write_keys(&self) -> anyhow::Result<()> {
        self.run_as_owner(|| Ok(self.key_file.write_keys(self.keys.clone())?))
    }

    /// Removes `secret_keys` from `keys`.
    pub fn remove_keys<'a>(&mut self, secret_keys: impl Iterator<Item = &'a SecretKey>) {
        let secret_keys: HashSet<_> = secret_keys.map(|key| key.0).collect();
        self.keys.retain(|(_, key)| !secret_keys.contains(&key.0));
    }
}
