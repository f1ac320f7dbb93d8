//! Small JSON files in which a client keeps its progress. Each write replaces the whole file.

use std::io;
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::write_file_atomically;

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
    let Versioned { format_version, fields } = match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => serde_json::from_slice(&result?)?,
    };
    if format_version != expected_version {
        let message = format!("format_version is {format_version}, expected {expected_version}");
        return Err(io::Error::other(message));
    }
    Ok(Some(serde_json::from_value(fields)?))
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
