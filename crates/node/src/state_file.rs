//! Small JSON files in which a client keeps its progress. Each write replaces the whole file.

use std::io;
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::write_file_atomically;

const EMPTY_FILE_ERROR: io::ErrorKind = io::ErrorKind::UnexpectedEof;

#[derive(Serialize, Deserialize)]
struct Versioned<Fields> {
    format_version: u32,
    #[serde(flatten)]
    fields: Fields,
}

/// Returns `None` if `path` does not exist. Checks `format_version` before the other fields.
pub fn read_state_file<Fields: DeserializeOwned>(
    path: &Path,
    expected_version: u32,
) -> io::Result<Option<Fields>> {
    let text = match std::fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let text = text.trim_start_matches('\u{feff}').trim();
    if text.is_empty() {
        return Err(io::Error::new(EMPTY_FILE_ERROR, "the file is empty; remove it to start anew"));
    }
    let Versioned { format_version, fields } =
        serde_json::from_str(text).map_err(io::Error::other)?;
    if format_version != expected_version {
        let message = format!("format_version is {format_version}, expected {expected_version}");
        return Err(io::Error::other(message));
    }
    Ok(Some(serde_json::from_value(fields)?))
}

/// Like `read_state_file`, and also returns `None` for an empty file, such as `mktemp` creates. Only for a
/// client that spends and publishes nothing, since damage can empty a file too.
pub fn read_optional_state_file<Fields: DeserializeOwned>(
    path: &Path,
    expected_version: u32,
) -> io::Result<Option<Fields>> {
    match read_state_file(path, expected_version) {
        Err(error) if error.kind() == EMPTY_FILE_ERROR => Ok(None),
        result => result,
    }
}

/// Replaces `path` atomically and durably. Of concurrent writers, the last one wins.
pub fn write_state_file(
    path: &Path,
    format_version: u32,
    fields: &impl Serialize,
) -> io::Result<()> {
    write_file_atomically(path, &serde_json::to_vec(&Versioned { format_version, fields })?)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn empty_file_is_absent_only_where_it_is_optional_and_a_truncated_one_never() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for text in ["", "\u{feff}\r\n"] {
            std::fs::write(file.path(), text).unwrap();
            assert!(read_optional_state_file::<Value>(file.path(), 1).unwrap().is_none());
            let error = read_state_file::<Value>(file.path(), 1).unwrap_err();
            assert!(error.to_string().contains("empty"), "{error}");
        }
        std::fs::write(file.path(), "{\"format_version\": 1").unwrap();
        assert!(read_optional_state_file::<Value>(file.path(), 1).is_err());
        std::fs::write(file.path(), "\u{feff}{\"format_version\": 1}\r\n").unwrap();
        assert!(read_state_file::<Value>(file.path(), 1).unwrap().is_some());
    }

    #[test]
    fn concurrent_writers_succeed_and_leave_one_whole_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = &directory.path().join("state.json");
        std::thread::scope(|scope| {
            for writer_index in 0..4 {
                let fields = json!({ "text": "x".repeat(writer_index * 100) });
                scope.spawn(move || {
                    for _ in 0..10 {
                        write_state_file(path, 1, &fields).unwrap();
                        read_state_file::<Value>(path, 1).unwrap().unwrap();
                    }
                });
            }
        });
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 1);
        let error = read_state_file::<Value>(path, 2).unwrap_err();
        assert_eq!(error.to_string(), "format_version is 1, expected 2");
    }
}
