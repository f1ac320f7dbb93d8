//! The keys that a deposit registers. They are durable before anything is signed.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, ensure};
use cassowary_keystore::Password;
use cassowary_node::builder::BuilderKey;
use cassowary_storage::{
    KeyFile, KeyStore, OsDisk, VALIDATOR_KEYS_FILE, create_directory_durably, sync_parent_directory,
};
use cassowary_types::{NetworkConfig, SecretKey};

use crate::key_files::{check_output_directory, generate_secret_keys};

/// Marks a keys directory without a key file as a killed run's, whose records belong to unused keys. It is
/// inside that directory, which can be a mount point and so cannot be renamed.
const STAGING_DIRECTORY: &str = ".staging";

/// Creates the files in `STAGING_DIRECTORY` and moves them to `directory`, the key file last.
fn create_keys_directory(
    directory: &Path,
    keys: Vec<SecretKey>,
    password: Option<&Password>,
    config: &NetworkConfig,
) -> anyhow::Result<()> {
    let _lock = OsDisk::open(directory)?;
    let (staging_directory, key_file) =
        (directory.join(STAGING_DIRECTORY), directory.join(VALIDATOR_KEYS_FILE));
    if key_file.try_exists()? || !staging_directory.try_exists()? {
        check_output_directory(directory)?;
    }
    create_directory_durably(&staging_directory)?;
    let list_staged_files = || fs::read_dir(&staging_directory)?.collect::<Result<Vec<_>, _>>();
    list_staged_files()?.iter().try_for_each(|file| fs::remove_file(file.path()))?;
    KeyStore::create_directory_for_new_keys(&staging_directory, config, keys)?;
    if password.is_some() {
        let mut staged_file = KeyFile::open(&staging_directory, config, None)?;
        let keys = staged_file.read_keys()?;
        staged_file.set_password(password);
        staged_file.write_keys(keys)?;
    }
    for file in list_staged_files()?.iter().filter(|it| it.file_name() != VALIDATOR_KEYS_FILE) {
        fs::rename(file.path(), directory.join(file.file_name()))?;
    }
    File::open(directory)?.sync_all()?;
    fs::rename(staging_directory.join(VALIDATOR_KEYS_FILE), key_file)?;
    Ok(fs::remove_dir(staging_directory)?)
}

/// Makes the file `path` and its name durable. An earlier run can have been killed before it did.
fn sync_key_file(path: &Path) -> std::io::Result<()> {
    File::open(path)?.sync_all()?;
    sync_parent_directory(path)
}

/// Returns the keys of `directory`, after creating it durably unless an earlier run has. With a
/// `password`, they are encrypted. `record_key` gets the first new key before the directory has it.
pub fn obtain_validator_keys(
    directory: &Path,
    count: usize,
    password: Option<&Password>,
    config: &NetworkConfig,
    record_key: impl FnOnce(&SecretKey) -> anyhow::Result<()>,
) -> anyhow::Result<Vec<SecretKey>> {
    if !directory.join(VALIDATOR_KEYS_FILE).try_exists()? {
        let keys = generate_secret_keys(count)?;
        record_key(&keys[0])?;
        create_keys_directory(directory, keys, password, config)?;
        eprintln!("wrote {count} validator keys to {}", directory.display());
    }
    sync_key_file(&directory.join(VALIDATOR_KEYS_FILE))?;
    sync_parent_directory(directory)?;
    let keys = KeyFile::open(directory, config, password)?.read_keys()?;
    ensure!(
        keys.len() == count && keys.iter().all(|(index, _)| index.is_none()),
        "--output-dir {} has other keys than a deposit with --count {count} creates",
        directory.display()
    );
    Ok(keys.into_iter().map(|(_, secret_key)| secret_key).collect())
}

/// Like `obtain_validator_keys`, for the key file `path` of a builder.
pub fn obtain_builder_key(
    path: &Path,
    config: &NetworkConfig,
    record_key: impl FnOnce(&SecretKey) -> anyhow::Result<()>,
) -> anyhow::Result<SecretKey> {
    if !path.try_exists()? {
        let secret_key = generate_secret_keys(1)?.remove(0);
        record_key(&secret_key)?;
        let key = BuilderKey { builder_index: BuilderKey::NO_INDEX, secret_key };
        // A kill must not leave a partial file at `path`.
        let save_key =
            |staging_path: &Path| key.save(staging_path, config).map_err(std::io::Error::other);
        (tempfile::Builder::new().make_in(path.parent().unwrap_or(path), save_key))
            .and_then(|file| Ok(file.into_temp_path().persist_noclobber(path)?))
            .with_context(|| format!("cannot write {}", path.display()))?;
        eprintln!("wrote the builder's key to {}", path.display());
    }
    sync_key_file(path)?;
    let key = BuilderKey::load(path, config)?;
    ensure!(
        key.get_index().is_none(),
        "--output {} has a registered builder's key",
        path.display()
    );
    Ok(key.secret_key)
}
