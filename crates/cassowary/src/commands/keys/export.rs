//! `cassowary keys export`. The record notes an export of histories before the first file exists, and keys are
//! removed only after the last one is durable. A kill thus loses no key, and a rerun completes the export.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use cassowary_keystore::{Interchange, Kdf, Keystore, Password};
use cassowary_node::write_file_atomically;
use cassowary_protocol::readiness::limits::MAX_CLOCK_LEAD_SLOTS;
use cassowary_storage::json_file::replace_secret_file;
use cassowary_storage::{
    KeyEntry, KeyFile, KeyState, SlashingProtection, create_directory_durably,
};
use cassowary_types::{NetworkConfig, PublicKey, SecretKey, read_system_time};
use rayon::prelude::*;

use super::DirectoryArguments;
use super::destinations::{DESTINATIONS_FILE, Destination, DestinationsFile};
use super::directory::{LockedDirectory, require_key_file};
use super::import::{read_interchange, read_keystores};
use crate::commands::wallet::parse_public_key;
use crate::password_file::{KeysPassword, read_new_password_file};
use crate::progress::Progress;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("output").args(["keystores", "interchange"]).multiple(true).required(true)))]
pub struct Arguments {
    #[command(flatten)]
    directory: DirectoryArguments,
    /// Receives keystore-PUBLIC_KEY.json for each key. Without --interchange this is a backup, which also works
    /// while the keys are in use. With it, the directory must have no other key's keystore.
    #[arg(long, value_name = "DIR", requires = "password_file")]
    keystores: Option<PathBuf>,
    /// A file with the password of the new keystores.
    #[arg(long, value_name = "FILE", requires = "keystores")]
    password_file: Option<PathBuf>,
    /// Receives what the keys have signed, in addition to the histories that it has. The keys directory must not be
    /// in use. With --keystores the keys then sign there only after an import, and otherwise after two whole epochs.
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

/// The keystores share a salt, so that their export and their import here cost one key derivation.
fn write_keystores(
    directory: &Path,
    keys: &[(PublicKey, SecretKey)],
    password: &Password,
) -> anyhow::Result<()> {
    create_directory_durably(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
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

/// Fails if `directory` has the keystore of another key than `public_keys`, which the import would move too.
fn check_for_other_keystores(
    directory: &Path,
    public_keys: &HashSet<PublicKey>,
) -> anyhow::Result<()> {
    let mut keystores = Vec::new();
    read_keystores(directory, 0, &mut keystores)?;
    let is_exported =
        |it: &Keystore| it.get_claimed_key().is_some_and(|it| public_keys.contains(&it));
    match keystores.iter().find(|(_, keystore)| !is_exported(keystore)) {
        Some((path, _)) => bail!(
            "--keystores already has {}, which is no key of this export, and an import would take it too; \
             use a new directory for each move",
            path.display()
        ),
        None => Ok(()),
    }
}

/// With `has_keystores`, the keys stop signing in `record`.
fn write_interchange(
    path: &Path,
    public_keys: &HashSet<PublicKey>,
    has_keystores: bool,
    record: &mut SlashingProtection,
    config: &NetworkConfig,
) -> anyhow::Result<()> {
    let has_contents = path.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
    let old_histories = has_contents.then(|| read_interchange(path, config)).transpose()?;
    let last_lost_slot = config.get_slot_at(read_system_time()) + MAX_CLOCK_LEAD_SLOTS;
    let histories = record.export_histories(public_keys, last_lost_slot, true);
    if let Some(key) = public_keys.iter().find(|key| histories.get_history(key).is_none()) {
        bail!("the signing record lacks --public-key {}", key.0);
    }
    let all_histories: Interchange =
        old_histories.iter().flat_map(Interchange::iter).chain(histories.iter()).collect();
    record.mark_exported(public_keys, has_keystores);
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
        ensure!(
            arguments.keystores.iter().all(|path| !path.join(DESTINATIONS_FILE).exists()),
            "--keystores has the files of a move; use another directory for a backup"
        );
        let config = NetworkConfig::load(network)?;
        let keys = KeyFile::open(keys_dir, &config, keys_password.as_ref())?.read_keys()?;
        return write_keystores(&select_keys(&arguments, &keys, &config)?);
    };

    let (mut directory, checked_keys) =
        LockedDirectory::open(&arguments.directory, keys_password.as_ref(), None)?;
    let mut keys = select_keys(&arguments, &directory.keys, &directory.config)?;
    // It creates the directory of the keystores, in which the interchange file often is.
    let mut destinations =
        arguments.keystores.as_deref().map(DestinationsFile::open).transpose()?;
    let store = directory.open_store(checked_keys)?;
    let source = Destination::new(&arguments.directory.keys_dir, &store)?;
    let mut record = store.validators;
    let exported_keys: HashSet<_> = record.iter_keys_in_state(KeyState::Exported).collect();
    if let Some(file) = destinations.as_ref().filter(|_| arguments.public_keys.is_empty()) {
        let key_count = keys.len();
        keys.retain(|(key, _)| !exported_keys.contains(key) || file.has_export(&source, key));
        if keys.len() < key_count {
            eprintln!("skipped {} keys that an earlier export has moved", key_count - keys.len());
        }
        ensure!(!keys.is_empty(), "the keys directory has no other keys");
    }
    let public_keys = keys.iter().map(|(key, _)| key).chain(&arguments.public_keys);
    let public_keys: HashSet<_> = public_keys.copied().collect();
    arguments.keystores.iter().try_for_each(|it| check_for_other_keystores(it, &public_keys))?;
    destinations
        .iter_mut()
        .try_for_each(|it| it.begin_export(&source, &public_keys, &exported_keys))?;
    let has_keystores = destinations.is_some();
    write_interchange(
        interchange_path,
        &public_keys,
        has_keystores,
        &mut record,
        &directory.config,
    )?;
    destinations.iter_mut().try_for_each(|file| file.release_keys(&source, &public_keys))?;
    write_keystores(&keys)?;
    if arguments.remove {
        directory.remove_keys(keys.iter().map(|(_, key)| key));
        directory.write_keys()?;
        // Release 0.6.0 can open a record without an exported key.
        record.remove_keys(&public_keys);
        record.commit_record()?;
        eprintln!("removed {} keys from the keys directory", keys.len());
    } else if has_keystores {
        eprintln!(
            "the keys are still in the keys directory, but sign there only after `cassowary keys import`"
        );
    } else if !keys.is_empty() {
        eprintln!("the keys are still in the keys directory; never run them on two nodes");
    }
    Ok(())
}
