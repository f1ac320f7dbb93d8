//! Opens a node's keys directory, and refuses one that has lost the validators of the node's last run.

use std::path::PathBuf;

use cassowary_storage::{KeyFile, KeyStore, KeysError};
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

pub fn open_keys_directory(
    options: &NodeOptions,
    environment: &Environment,
) -> Result<(KeyStore, KeyFile), NodeError> {
    let NodeOptions { config, data_directory, keys_directory, keys_password, .. } = options;
    let note = Note {
        data_directory: data_directory.canonicalize()?,
        keys_directory: std::path::absolute(keys_directory)?,
    };
    let note_path = data_directory.join(NOTE_FILE);
    // The note only finds mistakes, so a damaged one does not stop the node.
    let last_note = (read_state_file::<Note>(&note_path, NOTE_FORMAT_VERSION).ok().flatten())
        .filter(|last_note| last_note.data_directory == note.data_directory);
    let key_file = KeyFile::open(keys_directory, config, keys_password.as_ref())?;
    if !key_file.exists() {
        let key_file = key_file.get_path().into();
        if let (Some(Note { keys_directory: last_directory, .. }), None) =
            (&last_note, &options.signer)
        {
            return Err(NodeError::KeysDirectoryChanged {
                key_file,
                last_directory: last_directory.clone(),
                note: note_path,
            });
        }
        if keys_password.is_some() && options.keymanager.is_none() {
            return Err(NodeError::PasswordWithoutKeys(key_file));
        }
    }
    if !keys_directory.exists() {
        let path = keys_directory.display();
        tracing::warn!("--keys-dir {path} does not exist; creating it, without validators");
    }
    let disk = environment.open_disk(keys_directory).map_err(KeysError::from)?;
    let keys = KeyStore::open_locked_directory(disk, &key_file, config)?;
    let result = match (keys.validators.is_empty() && options.keymanager.is_none(), last_note) {
        (true, Some(_)) => std::fs::remove_file(&note_path),
        (false, last_note) if last_note.as_ref() != Some(&note) => {
            write_state_file(&note_path, NOTE_FORMAT_VERSION, &note)
        }
        _ => Ok(()),
    };
    // A full disk must not stop the start that frees space.
    _ = result.inspect_err(|error| tracing::warn!(%error, "cannot update {}", note_path.display()));
    Ok((keys, key_file))
}
