//! `cassowary keys import`. It checks and decrypts all input before it changes anything. The histories are durable
//! before the keys are, so a kill leaves no key without its history, and a rerun completes the import.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::BufReader;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use cassowary_keystore::{
    Interchange, KeyCache, Keystore, MAX_INTERCHANGE_BYTES, MAX_KEYSTORE_BYTES, Password,
};
use cassowary_storage::{KeyImport, KeyState, check_history_time};
use cassowary_types::{NetworkConfig, read_system_time};
use rayon::prelude::*;

use super::DirectoryArguments;
use super::destinations::{DESTINATIONS_FILE, Destination, MovedKeys};
use super::directory::LockedDirectory;
use crate::password_file::{KeysPassword, read_password_file, read_text_file};
use crate::progress::{Progress, ProgressReader};

/// Some clients keep each keystore in a directory of its own.
const MAX_DIRECTORY_DEPTH: usize = 2;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("input").args(["keystores", "interchange"]).multiple(true).required(true)))]
pub struct Arguments {
    #[command(flatten)]
    directory: DirectoryArguments,
    /// Keystore files, or directories with them.
    #[arg(long, value_name = "PATH", num_args = 1.., requires = "password_file")]
    keystores: Vec<PathBuf>,
    /// A file with the password of the keystores.
    #[arg(long, value_name = "FILE", requires = "keystores")]
    password_file: Option<PathBuf>,
    /// What the keys have signed. Export it after their former client has stopped permanently.
    #[arg(long, value_name = "FILE")]
    interchange: Option<PathBuf>,
    #[command(flatten)]
    keys_password: KeysPassword,
    /// The keystores that are decrypted at once. A usual one needs 256 MiB.
    #[arg(long, value_name = "COUNT", default_value = "4")]
    threads: NonZeroUsize,
}

pub fn read_interchange(path: &Path, config: &NetworkConfig) -> anyhow::Result<Interchange> {
    let read = || {
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        ensure!(length <= MAX_INTERCHANGE_BYTES, "it has more than {MAX_INTERCHANGE_BYTES} bytes");
        let reader = ProgressReader(file, Progress::new("bytes of history read", length as usize));
        Ok(Interchange::read(BufReader::new(reader), config.genesis_validators_root)?)
    };
    read().with_context(|| format!("cannot read the interchange file {}", path.display()))
}

/// Appends the keystore at `path`, or those below it, to `keystores`. `depth` is 0 for a path that the user has named.
pub fn read_keystores(
    path: &Path,
    depth: usize,
    keystores: &mut Vec<(PathBuf, Keystore)>,
) -> anyhow::Result<()> {
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    if depth > 0 && (name.starts_with('.') || name == DESTINATIONS_FILE) {
        return Ok(());
    }
    if path.is_dir() && depth <= MAX_DIRECTORY_DEPTH {
        let entries = fs::read_dir(path).and_then(|it| it.map(|it| Ok(it?.path())).collect());
        let mut paths: Vec<_> =
            entries.with_context(|| format!("cannot list {}", path.display()))?;
        paths.sort();
        return paths.iter().try_for_each(|path| read_keystores(path, depth + 1, keystores));
    }
    // Notepad appends `.txt`.
    if depth > 0 && !name.ends_with(".json") && !name.ends_with(".json.txt") {
        return Ok(());
    }
    match read_text_file(path, MAX_KEYSTORE_BYTES).and_then(|text| Ok(Keystore::parse(&text)?)) {
        Ok(keystore) => keystores.push((path.into(), keystore)),
        // Deposit data and interchange files lie beside keystores.
        Err(error) if depth > 0 && !name.contains("keystore") => {
            eprintln!("skipped {}: {error}", path.display());
        }
        Err(error) => return Err(error.context(format!("cannot read keystore {}", path.display()))),
    }
    Ok(())
}

fn decrypt_keystores(
    keystores: &[(PathBuf, Keystore)],
    password: &Password,
    config: &NetworkConfig,
    thread_count: NonZeroUsize,
) -> anyhow::Result<Vec<KeyImport>> {
    let (cache, progress) =
        (KeyCache::default(), Progress::new("keystores decrypted", keystores.len()));
    let decrypt_keystore = |(path, keystore): &(PathBuf, Keystore)| {
        let result =
            progress.count_item(keystore.decrypt(password, config.signature_scheme, &cache));
        let (secret_key, public_key) =
            result.with_context(|| format!("cannot decrypt keystore {}", path.display()))?;
        Ok(KeyImport { secret_key, public_key })
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count.get()).build()?;
    pool.install(|| keystores.par_iter().map(decrypt_keystore).collect())
}

pub fn import_keys(arguments: Arguments) -> anyhow::Result<()> {
    let config = NetworkConfig::load(&arguments.directory.network)?;
    let password = arguments.password_file.as_deref().map(read_password_file).transpose()?;
    let keys_password = arguments.keys_password.read_password()?;
    let mut keystores = Vec::new();
    for path in &arguments.keystores {
        let previous_count = keystores.len();
        read_keystores(path, 0, &mut keystores)?;
        ensure!(keystores.len() > previous_count, "--keystores {} has no keystore", path.display());
    }
    let interchange = arguments.interchange.as_ref().map(|path| read_interchange(path, &config));
    let interchange = interchange.transpose()?.unwrap_or_default();
    for (public_key, history) in interchange.iter() {
        check_history_time(history, config.get_slot_at(read_system_time()))
            .with_context(|| format!("cannot import the history of {}", public_key.0))?;
    }

    let claimed_keys =
        keystores.iter().filter_map(|(path, it)| Some((path, it.get_claimed_key()?)));
    let arriving_keys = claimed_keys.clone().map(|(_, key)| key).collect();
    let (mut directory, checked_keys) =
        LockedDirectory::open(&arguments.directory, keys_password.as_ref(), Some(&arriving_keys))?;
    let mut moved_keys = MovedKeys::open(claimed_keys)?;
    let record = checked_keys.get_validators();
    let mut present_keys: HashSet<_> = record.iter_keys().map(|(key, ..)| key).collect();
    record.iter_keys_in_state(KeyState::Exported).for_each(|key| _ = present_keys.remove(&key));
    let keystore_count = keystores.len();
    keystores.retain(|(_, it)| it.get_claimed_key().is_none_or(|key| !present_keys.contains(&key)));
    let imports = password.map(|it| decrypt_keystores(&keystores, &it, &config, arguments.threads));
    let imports = imports.transpose()?.unwrap_or_default();

    let lost_keys: HashSet<_> = checked_keys.get_lost_keys().iter().copied().collect();
    let store = directory.open_store(checked_keys)?;
    let destination = Destination::new(&arguments.directory.keys_dir, &store)?;
    moved_keys.check_unused(&destination, |key| {
        !present_keys.contains(key) && !lost_keys.contains(key)
    })?;
    moved_keys.record_destination(&destination, false)?;
    let mut record = store.validators;
    let are_new =
        record.import_keys(&imports, &interchange, config.get_slot_at(read_system_time()));
    record.commit_record()?;
    let new_imports = Vec::from_iter(imports.iter().zip(are_new).filter(|it| it.1).map(|it| it.0));
    directory.remove_keys(new_imports.iter().map(|it| &it.secret_key));
    directory.keys.extend(new_imports.iter().map(|it| (None, it.secret_key.clone())));
    directory.write_keys()?;
    moved_keys.record_destination(&destination, true)?;

    let (new_count, history_count) = (new_imports.len(), interchange.iter().len());
    println!(
        "imported {new_count} keys and {history_count} signing histories; {} keys were present already",
        keystore_count - new_count
    );
    let added_keys: HashSet<_> = record.iter_keys_in_state(KeyState::Added).collect();
    let lacking_count = new_imports.iter().filter(|it| added_keys.contains(&it.public_key)).count();
    if lacking_count > 0 && read_system_time() >= config.get_slot_start(0) {
        println!(
            "{lacking_count} keys have no recent and complete signing history, so they first wait for two whole epochs"
        );
    }
    if new_count > 0 && keys_password.is_none() {
        println!("the keys directory is not encrypted; see `cassowary keys encrypt`");
    }
    Ok(())
}
