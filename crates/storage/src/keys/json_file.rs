//! Key files in JSON: those of validators and builders, and those that precede a network.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::KeysError;
use crate::sync_parent_directory;

/// The `format_version` field of every key file.
pub const KEY_FILE_FORMAT_VERSION: u32 = 1;
pub const SECRET_FILE_MODE: u32 = 0o600;

#[derive(Deserialize)]
struct VersionField {
    format_version: u32,
}

/// Fails if the file `path` exists and its group or other users have access to it.
pub fn check_permissions(path: &Path) -> Result<(), KeysError> {
    match fs::metadata(path).map(|metadata| metadata.permissions().mode() & 0o777) {
        Ok(mode) if mode & 0o077 != 0 => Err(KeysError::Permissions { path: path.into(), mode }),
        _ => Ok(()),
    }
}

/// The error omits the message of `serde_json`, which can quote a secret key.
pub(super) fn parse_json<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    serde_json::from_str(text).map_err(|error| {
        let cause = match error.is_data() {
            true => "a field is missing or unknown, or has an invalid value",
            false => "the JSON is malformed",
        };
        format!("{cause} at line {} column {}", error.line(), error.column())
    })
}

/// Checks `format_version` before the other fields, which another version may name differently.
pub fn read_key_file<T: DeserializeOwned>(path: &Path) -> Result<T, KeysError> {
    let read = || -> Result<T, Box<dyn std::error::Error>> {
        let text = fs::read_to_string(path)?;
        let text = text.trim_start_matches('\u{feff}');
        let VersionField { format_version } = parse_json(text)?;
        if format_version != KEY_FILE_FORMAT_VERSION {
            Err(format!("format_version is {format_version}, expected {KEY_FILE_FORMAT_VERSION}"))?;
        }
        Ok(parse_json(text)?)
    };
    read().map_err(|cause| KeysError::InvalidFile { path: path.into(), cause: cause.to_string() })
}

/// Creates the file `path` with the permissions `mode`, durably. An existing file is an error.
fn create_file(path: &Path, mut contents: impl io::Read, mode: u32) -> io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(mode).open(path)?;
    let result = io::copy(&mut contents, &mut file).and_then(|_| file.sync_all());
    // A partial file, as on a full disk, would make every retry fail.
    result.and_then(|()| sync_parent_directory(path)).inspect_err(|_| _ = fs::remove_file(path))
}

fn encode_json(path: &Path, contents: &impl Serialize) -> Result<Vec<u8>, KeysError> {
    serde_json::to_vec_pretty(contents)
        .map_err(|cause| KeysError::Write { path: path.into(), cause: cause.into() })
}

/// Like `create_file`, for the JSON of `contents`.
pub fn write_key_file(path: &Path, contents: &impl Serialize, mode: u32) -> Result<(), KeysError> {
    create_file(path, &encode_json(path, contents)?[..], mode)
        .map_err(|cause| KeysError::Write { path: path.into(), cause })
}

/// Creates or replaces the file `path`, or the one that it links to, atomically and durably. Only its owner can read it.
pub fn replace_secret_bytes(path: &Path, bytes: &[u8]) -> Result<(), KeysError> {
    let path = path.canonicalize().unwrap_or_else(|_| path.into());
    // The name is fixed, so that the next write removes the secrets that a kill has left.
    let staging_path = path.with_added_extension("new");
    _ = fs::remove_file(&staging_path);
    create_file(&staging_path, bytes, SECRET_FILE_MODE)
        .and_then(|()| fs::rename(&staging_path, &path))
        .and_then(|()| sync_parent_directory(&path))
        .map_err(|cause| KeysError::Write { path, cause })
}

/// Like `replace_secret_bytes`, for the JSON of `contents`.
pub fn replace_secret_file(path: &Path, contents: &impl Serialize) -> Result<(), KeysError> {
    replace_secret_bytes(path, &encode_json(path, contents)?)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn an_error_names_the_position_and_quotes_no_value() {
        let error = parse_json::<Vec<u32>>("[1,\n\"0xsecret\"]").unwrap_err();
        assert!(error.ends_with("line 2 column 10") && !error.contains("secret"), "{error}");
    }

    #[test]
    fn a_failed_write_leaves_no_file_that_blocks_a_retry() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("key.json");
        // JSON has no tuple keys, so this write fails.
        let invalid_contents = std::collections::BTreeMap::from([((0, 0), 0)]);
        write_key_file(&path, &invalid_contents, SECRET_FILE_MODE).unwrap_err();
        // A directory cannot be read, so this one fails after its first byte.
        let partial_contents = io::Read::chain(&b"{"[..], File::open(directory.path()).unwrap());
        create_file(&path, partial_contents, SECRET_FILE_MODE).unwrap_err();
        write_key_file(&path, &json!({}), SECRET_FILE_MODE).unwrap();
    }

    #[test]
    fn a_key_file_is_never_overwritten_and_may_have_a_byte_order_mark() {
        let directory = tempfile::tempdir().unwrap();
        let (path, contents) = (directory.path().join("key.json"), json!({ "format_version": 1 }));
        write_key_file(&path, &contents, SECRET_FILE_MODE).unwrap();
        check_permissions(&path).unwrap();
        write_key_file(&path, &json!({}), SECRET_FILE_MODE).unwrap_err();
        fs::write(&path, format!("\u{feff}{}", fs::read_to_string(&path).unwrap())).unwrap();
        assert_eq!(read_key_file::<Value>(&path).unwrap(), contents);

        fs::write(&path, r#"{"format_version": 2}"#).unwrap();
        let error = read_key_file::<Value>(&path).unwrap_err();
        assert!(error.to_string().contains("format_version is 2, expected 1"), "{error}");
    }
}
