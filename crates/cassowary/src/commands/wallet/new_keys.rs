//! The keys that a deposit registers. They are durable before anything is signed.

use std::fs::{self, File};
use std::path::Path;

use anyhow::ensure;
use cassowary_node::builder::BuilderKey;
use cassowary_storage::{KeyFile, KeyStore, OsDisk, VALIDATOR_KEYS_FILE, create_directory_durably};
use cassowary_types::{NetworkConfig, SecretKey};

use crate::key_files::{check_output_directory, generate_secret_keys};

/// Marks a keys directory without a key file as a killed run's, whose records belong to unused keys. It is
/// inside that directory, which can be a mount point and so cannot be renamed.
const STAGING_DIRECTORY: &str = ".staging";

/// Creates the files in `STAGING_DIRECTORY` and moves them to `directory`, the key file last.
fn create_keys_directory(
    directory: &Path,
    keys: Vec<SecretKey>,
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
    for file in list_staged_files()?.iter().filter(|it| it.file_name() != VALIDATOR_KEYS_FILE) {
        fs::rename(file.path(), directory.join(file.file_name()))?;
    }
    File::open(directory)?.sync_all()?;
    fs::rename(staging_directory.join(VALIDATOR_KEYS_FILE), key_file)?;
    Ok(fs::remove_dir(staging_directory)?)
}

/// Returns the keys of `directory`, after creating it durably unless an earlier run has.
pub fn obtain_validator_keys(
    directory: &Path,
    count: usize,
    config: &NetworkConfig,
) -> anyhow::Result<Vec<SecretKey>> {
    if !directory.join(VALIDATOR_KEYS_FILE).try_exists()? {
        create_keys_directory(directory, generate_secret_keys(count)?, config)?;
        eprintln!("wrote {count} validator keys to {}", directory.display());
    }
    // An earlier run can have been killed before this sync.
    File::open(directory)?.sync_all()?;
    let keys = KeyFile::open(directory, config, None)?.read_keys()?;
    ensure!(
        keys.len() == count && keys.iter().all(|(index, _)| index.is_none()),
        "--output-dir {} has other keys than a deposit with --count {count} creates",
        directory.display()
    );
    Ok(keys.into_iter().map(|(_, secret_key)| secret_key).collect())
}

/// Like `obtain_validator_keys`, for the key file `path` of a builder.
pub fn obtain_builder_key(path: &Path, config: &NetworkConfig) -> anyhow::Result<SecretKey> {
    if !path.try_exists()? {
        let secret_key = generate_secret_keys(1)?.remove(0);
        BuilderKey { builder_index: BuilderKey::NO_INDEX, secret_key }.save(path, config)?;
        eprintln!("wrote the builder's key to {}", path.display());
    }
    let key = BuilderKey::load(path, config)?;
    ensure!(
        key.get_index().is_none(),
        "--output {} has a registered builder's key",
        path.display()
    );
    Ok(key.secret_key)
}
