//! Opens a node's keys directory, and refuses one that has lost the validators of the node's last run.

use std::path::{Path, PathBuf};

use cassowary_storage::{CheckedKeys, KeyFile, KeyStore, KeysError, VALIDATOR_KEYS_FILE};
use serde::{Deserialize, Serialize};

use crate::state_file::{read_state_file, write_state_file};
use crate::{Environment, NodeError, NodeOptions};

/// The file of the data directory that exists while the node has validators, or can import some.
const NOTE_FILE: &str = "keys_directory.json";
const NOTE_FORMAT_VERSION: u32 = 1;

#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct Note {
    /// A copy of the data directory at another path belongs to another node.
    data_directory: PathBuf,
    keys_directory: PathBuf,
}

/// Returns whether `name` differs from `other` only in case, in punctuation and in one letter. Names with other digits
/// or another last letter, such as `node-1` and `node-2` or `node-a` and `node-b`, are members of a series.
fn is_misspelling(name: &str, other: &str) -> bool {
    let normalize = |text: &str| text.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "");
    let (name, other) = (normalize(name), normalize(other));
    let is_series = !name.matches(char::is_numeric).eq(other.matches(char::is_numeric))
        || name.chars().rev().skip(1).eq(other.chars().rev().skip(1));
    name == other || (!is_series && strsim::osa_distance(&name, &other) == 1)
}

/// Returns a directory with validator keys, of whose path the absent `keys_directory` is a misspelling.
fn find_intended_directory(keys_directory: &Path) -> Option<PathBuf> {
    let is_absent = |path: &&Path| !Path::new(".").join(path).exists();
    let first_absent = keys_directory.ancestors().take_while(is_absent).last()?;
    let (parent, name) = (first_absent.parent()?, first_absent.file_name()?.to_str()?);
    let rest = keys_directory.strip_prefix(first_absent).ok()?;
    let entries = Path::new(".").join(parent).read_dir().ok()?;
    entries
        .filter_map(|entry| entry.ok()?.file_name().into_string().ok())
        .filter(|other| is_misspelling(name, other))
        .map(|other| PathBuf::from_iter(parent.join(other).components().chain(rest.components())))
        .find(|directory| directory.join(VALIDATOR_KEYS_FILE).exists())
}

/// Returns the note of this run, and that of the data directory's last one.
fn read_notes(options: &NodeOptions) -> Result<(Note, Option<Note>), NodeError> {
    let note = Note {
        data_directory: options.data_directory.canonicalize()?,
        keys_directory: std::path::absolute(&options.keys_directory)?,
    };
    let note_path = options.data_directory.join(NOTE_FILE);
    // The note only finds mistakes, so a damaged one does not stop the node.
    let last_note = (read_state_file::<Note>(&note_path, NOTE_FORMAT_VERSION).ok().flatten())
        .filter(|last_note| last_note.data_directory == note.data_directory);
    Ok((note, last_note))
}

/// Locks and checks the keys directory, and changes none of its data.
pub fn check_keys_directory(
    options: &NodeOptions,
    environment: &Environment,
) -> Result<CheckedKeys, NodeError> {
    let NodeOptions { config, data_directory, keys_directory, keys_password, .. } = options;
    let (_, last_note) = read_notes(options)?;
    let key_file = KeyFile::open(keys_directory, config, keys_password.as_ref())?;
    if !key_file.exists() {
        let key_file = key_file.get_path().into();
        if let (Some(Note { keys_directory: last_directory, .. }), None) =
            (&last_note, &options.signer)
        {
            return Err(NodeError::KeysDirectoryChanged {
                key_file,
                last_directory: last_directory.clone(),
                note: data_directory.join(NOTE_FILE),
            });
        }
        if keys_password.is_some() && options.keymanager.is_none() {
            return Err(NodeError::PasswordWithoutKeys(key_file));
        }
    }
    if !keys_directory.exists() {
        if let Some(intended) = find_intended_directory(keys_directory) {
            return Err(NodeError::MistypedKeysDirectory {
                path: keys_directory.clone(),
                intended,
            });
        }
        let path = keys_directory.display();
        tracing::warn!("--keys-dir {path} does not exist; creating it, without validators");
    }
    let disk = environment.open_disk(keys_directory).map_err(KeysError::from)?;
    let keys = CheckedKeys::open(disk, key_file, config, None)?;
    if options.signer.is_some() && !keys.get_validators().is_empty() {
        return Err(NodeError::KeysBesideSigner(keys_directory.clone()));
    }
    Ok(keys)
}

/// Migrates the directory of `keys` if needed, and notes it in the data directory.
pub fn open_keys_directory(
    options: &NodeOptions,
    keys: CheckedKeys,
) -> Result<KeyStore, NodeError> {
    let (keys, (note, last_note)) = (keys.into_store()?, read_notes(options)?);
    let note_path = options.data_directory.join(NOTE_FILE);
    let result = match (keys.validators.is_empty() && options.keymanager.is_none(), last_note) {
        (true, Some(_)) => std::fs::remove_file(&note_path),
        (false, last_note) if last_note.as_ref() != Some(&note) => {
            write_state_file(&note_path, NOTE_FORMAT_VERSION, &note)
        }
        _ => Ok(()),
    };
    // A full disk must not stop the start that frees space.
    _ = result.inspect_err(|error| tracing::warn!(%error, "cannot update {}", note_path.display()));
    Ok(keys)
}
