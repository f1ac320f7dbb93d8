//! `cassowary keys export`. The record notes an export of histories before the first file exists, and keys are
//! removed only after the last one is durable. A kill thus loses no key, and a rerun completes the export.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use cassowary_keystore::{Interchange, Kdf, Keystore, Password};
use cassowary_node::write_file_atomically;
use cassowary_protocol::readiness::limits::MAX_CLOCK_LEAD_SLOTS;
use cassowary_storage::json_file::replace_secret_file;
use cassowary_storage::{KeyEntry, KeyFile, create_directory_durably};
use cassowary_types::{NetworkConfig, PublicKey, SecretKey, read_system_time};
use rayon::prelude::*;

use super::DirectoryArguments;
use super::directory::{LockedDirectory, require_key_file};
use super::import::read_interchange;
use crate::commands::wallet::parse_public_key;
use crate::password_file::{KeysPassword, read_new_password_file};
use crate::progress::Progress;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("output").args(["keystores", "interchange"]).multiple(true).required(true)))]
pub struct Arguments {
    #[command(flatten)]
    directory: DirectoryArguments,
    /// Receives keystore-PUBLIC_KEY.json for each key. Without --interchange this is a backup, which also works
    /// while the keys are in use.
    #[arg(long, value_name = "DIR", requires = "password_file")]
    keystores: Option<PathBuf>,
    /// A file with the password of the new keystores.
    #[arg(long, value_name = "FILE", requires = "keystores")]
    password_file: Option<PathBuf>,
    /// Receives what the keys have signed, in addition to the histories that it has. The keys directory must not be
    /// in use. If it runs again with these keys, they first wait for two whole epochs.
    #[arg(long, value_name = "FILE")]
    interchange: Option<PathBuf>,
    /// Exports only this key. Repeat the option or use commas for several.
    #[arg(long = "public-key", value_name = "KEY", value_parser = parse_public_key, value_delimiter = ',')]
    public_keys: Vec<PublicKey>,
    /// Removes the exported keys from the keys directory, which keeps their histories.
    #[arg(long, requires_all = ["keystores", "interchange"])]
    remove: bool,
    #[command(flatten)]
    keys_password: KeysPassword,
}

/// Returns those of `keys` that `arguments` names, or all.
fn select_keys(
    arguments: &Arguments,
    keys: &[KeyEntry],
    config: &NetworkConfig,
) -> anyhow::Result<Vec<(PublicKey, SecretKey)>> {
    let progress = Progress::new("public keys derived", keys.len());
    let derive_key = |(_, key): &KeyEntry| {
        (progress.count_item(config.signature_scheme.derive_public_key(key)), key.clone())
    };
    let mut keys: Vec<_> = keys.par_iter().map(derive_key).collect();
    let mut missing_keys: HashSet<_> = arguments.public_keys.iter().collect();
    keys.retain(|(key, _)| arguments.public_keys.is_empty() || missing_keys.remove(key));
    // The record also has the histories of removed keys.
    if let Some(key) = missing_keys.iter().next().filter(|_| arguments.keystores.is_some()) {
        bail!("the keys directory lacks --public-key {}", key.0);
    }
    ensure!(keys.len() + missing_keys.len() > 0, "the keys directory has no keys");
    Ok(keys)
}

fn create_output_directory(path: &Path) -> anyhow::Result<()> {
    create_directory_durably(path).with_context(|| format!("cannot create {}", path.display()))
}

/// The keystores share a salt, so that their export and their import here cost one key derivation.
fn write_keystores(
    directory: &Path,
    keys: &[(PublicKey, SecretKey)],
    password: &Password,
) -> anyhow::Result<()> {
    create_output_directory(directory)?;
    let encryption_key = Kdf::create_for_keystores().derive_key(password)?;
    let progress = Progress::new("keystores written", keys.len());
    keys.par_iter().try_for_each(|(public_key, secret_key)| {
        let keystore = Keystore::encrypt(secret_key, public_key, &encryption_key);
        let path = directory.join(format!("keystore-{}.json", public_key.0));
        progress.count_item(replace_secret_file(&path, &keystore))
    })?;
    eprintln!("wrote {} keystores to {}", keys.len(), directory.display());
    Ok(())
}

fn write_interchange(
    path: &Path,
    public_keys: &HashSet<PublicKey>,
    directory: &LockedDirectory,
) -> anyhow::Result<()> {
    let config = &directory.config;
    let has_contents = path.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
    let old_histories = has_contents.then(|| read_interchange(path, config)).transpose()?;
    let mut record = directory.open_record()?;
    let last_lost_slot = config.get_slot_at(read_system_time()) + MAX_CLOCK_LEAD_SLOTS;
    let histories = record.export_histories(public_keys, last_lost_slot, true);
    if let Some(key) = public_keys.iter().find(|key| histories.get_history(key).is_none()) {
        bail!("the signing record lacks --public-key {}", key.0);
    }
    let all_histories: Interchange =
        old_histories.iter().flat_map(Interchange::iter).chain(histories.iter()).collect();
    record.mark_exported(public_keys);
    record.commit_record()?;
    write_file_atomically(path, all_histories.to_json(config.genesis_validators_root).as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))?;
    eprintln!("wrote {} signing histories to {}", public_keys.len(), path.display());
    Ok(())
}

pub fn export_keys(arguments: Arguments) -> anyhow::Result<()> {
    let password = arguments.password_file.as_deref().map(read_new_password_file).transpose()?;
    let keystore_output = arguments.keystores.as_deref().zip(password.as_ref());
    let write_keystores = |keys: &[_]| {
        keystore_output.map_or(Ok(()), |(path, password)| write_keystores(path, keys, password))
    };
    let keys_password = arguments.keys_password.read_password()?;
    let Some(interchange_path) = &arguments.interchange else {
        let DirectoryArguments { network, keys_dir } = &arguments.directory;
        require_key_file(keys_dir)?;
        let config = NetworkConfig::load(network)?;
        let keys = KeyFile::open(keys_dir, &config, keys_password.as_ref())?.read_keys()?;
        return write_keystores(&select_keys(&arguments, &keys, &config)?);
    };

    let mut directory =
        LockedDirectory::open_existing(&arguments.directory, keys_password.as_ref())?;
    let keys = select_keys(&arguments, &directory.keys, &directory.config)?;
    let public_keys = keys.iter().map(|(key, _)| key).chain(&arguments.public_keys);
    // The interchange file is often among the keystores.
    arguments.keystores.as_deref().map(create_output_directory).transpose()?;
    write_interchange(interchange_path, &public_keys.copied().collect(), &directory)?;
    write_keystores(&keys)?;
    if arguments.remove {
        let secret_keys: HashSet<_> = keys.iter().map(|(_, key)| key.0).collect();
        directory.keys.retain(|(_, key)| !secret_keys.contains(&key.0));
        directory.write_keys()?;
        eprintln!("removed {} keys from the keys directory", keys.len());
    } else if !keys.is_empty() {
        eprintln!("the keys are still in the keys directory; never run them on two nodes");
    }
    Ok(())
}
