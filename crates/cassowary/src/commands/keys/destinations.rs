//! The file beside the keystores of a move that names the keys directory which has taken each key. The files of a
//! move outlast it, and a second import of them would run a key in two places.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use cassowary_storage::json_file::{KEY_FILE_FORMAT_VERSION, read_key_file, replace_secret_file};
use cassowary_storage::{KeyStore, OsDisk};
use cassowary_types::hash::hash_parts;
use cassowary_types::{PublicKey, Root};
use serde::{Deserialize, Serialize};

pub const DESTINATIONS_FILE: &str = "move.json";

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Destination {
    /// A hash of the directory's node key, since two machines can use one path.
    directory_id: Root,
    /// Only for messages.
    path: String,
    /// Whether the import has ended. If the directory then lacks the key, it has moved on.
    is_complete: bool,
}

impl Destination {
    pub fn new(keys_directory: &Path, store: &KeyStore) -> anyhow::Result<Self> {
        Ok(Self {
            directory_id: hash_parts(&[b"cassowary keys directory", &store.get_node_key()]),
            path: std::path::absolute(keys_directory)?.display().to_string(),
            is_complete: false,
        })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FileContents {
    format_version: u32,
    /// By public key. A key that one import may take has `None`.
    destinations: BTreeMap<String, Option<Destination>>,
}

pub struct DestinationsFile {
    path: PathBuf,
    contents: FileContents,
    /// Two imports must not both find a key free.
    _lock: OsDisk,
}

impl DestinationsFile {
    /// Locks `keystore_directory`, and reads its file if it has one.
    pub fn open(keystore_directory: &Path) -> anyhow::Result<Self> {
        let lock = OsDisk::open(keystore_directory).context("cannot open --keystores")?;
        let path = keystore_directory.join(DESTINATIONS_FILE);
        let contents = path.try_exists()?.then(|| read_key_file(&path)).transpose()?;
        let contents = contents.unwrap_or(FileContents {
            format_version: KEY_FILE_FORMAT_VERSION,
            destinations: BTreeMap::new(),
        });
        Ok(Self { path, contents, _lock: lock })
    }

    /// Returns whether an export from `source` to this file's directory has begun for `key`.
    pub fn has_export(&self, source: &Destination, key: &PublicKey) -> bool {
        let has_arrived =
            |it: &Destination| it.is_complete && it.directory_id == source.directory_id;
        let entry = self.contents.destinations.get(&key.0.to_string());
        entry.is_some_and(|destination| !destination.as_ref().is_some_and(has_arrived))
    }

    /// Durably lists `public_keys` as still at `source`. Those of `exported_keys` have left it before, so they keep
    /// the destination of that export, which is unknown if it had other files.
    pub fn begin_export(
        &mut self,
        source: &Destination,
        public_keys: &HashSet<PublicKey>,
        exported_keys: &HashSet<PublicKey>,
    ) -> anyhow::Result<()> {
        let path = "the destination of an earlier export".into();
        let unknown = Destination { directory_id: Root::ZERO, path, is_complete: true };
        for key in public_keys {
            if !exported_keys.contains(key) || !self.has_export(source, key) {
                let destination = if exported_keys.contains(key) { &unknown } else { source };
                self.contents.destinations.insert(key.0.to_string(), Some(destination.clone()));
            }
        }
        Ok(replace_secret_file(&self.path, &self.contents)?)
    }

    /// Durably lets one import take each of `public_keys` that `begin_export` has listed as at `source`.
    pub fn release_keys(
        &mut self,
        source: &Destination,
        public_keys: &HashSet<PublicKey>,
    ) -> anyhow::Result<()> {
        for key in public_keys {
            let entry = self.contents.destinations.entry(key.0.to_string()).or_default();
            entry.take_if(|destination| destination.directory_id == source.directory_id);
        }
        Ok(replace_secret_file(&self.path, &self.contents)?)
    }
}

/// The keys of one import that come from moves.
pub struct MovedKeys(Vec<(DestinationsFile, Vec<PublicKey>)>);

impl MovedKeys {
    /// Opens the file beside each of `keystores` that has one.
    pub fn open<'a>(
        keystores: impl Iterator<Item = (&'a PathBuf, PublicKey)>,
    ) -> anyhow::Result<Self> {
        let mut keys_by_directory = HashMap::<_, Vec<_>>::new();
        for (path, public_key) in keystores {
            // A pipe has no canonical path.
            let path = path.canonicalize().unwrap_or_else(|_| path.clone());
            if path.with_file_name(DESTINATIONS_FILE).exists() {
                keys_by_directory.entry(path.with_file_name("")).or_default().push(public_key);
            }
        }
        let open_file = |(path, keys): (PathBuf, _)| Ok((DestinationsFile::open(&path)?, keys));
        Ok(Self(keys_by_directory.into_iter().map(open_file).collect::<anyhow::Result<_>>()?))
    }

    /// Fails if a key that `is_new` at `destination` has been taken by another import.
    pub fn check_unused(
        &self,
        destination: &Destination,
        is_new: impl Fn(&PublicKey) -> bool,
    ) -> anyhow::Result<()> {
        for (file, keys) in &self.0 {
            for key in keys.iter().filter(|key| is_new(key)) {
                let Some(Some(found)) = file.contents.destinations.get(&key.0.to_string()) else {
                    continue;
                };
                ensure!(
                    found.directory_id == destination.directory_id && !found.is_complete,
                    "the key {} has already been imported into {}, and a key in two places \
                     gets slashed; export it there, or remove {} if that directory is permanently gone",
                    key.0,
                    found.path,
                    file.path.display()
                );
            }
        }
        Ok(())
    }

    /// Durably records `destination` for each key that has no other.
    pub fn record_destination(
        &mut self,
        destination: &Destination,
        is_complete: bool,
    ) -> anyhow::Result<()> {
        for (file, keys) in &mut self.0 {
            for key in keys {
                let entry = file.contents.destinations.entry(key.0.to_string());
                let found = entry.or_default().get_or_insert_with(|| destination.clone());
                found.is_complete |= is_complete && found.directory_id == destination.directory_id;
            }
            replace_secret_file(&file.path, &file.contents)
                .context("cannot record that the keystores have been imported")?;
        }
        Ok(())
    }
}
