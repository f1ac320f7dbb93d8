//! The file in which a node stores its peers for its next start.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::net::SocketAddr;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::peers::StoredPeer;

const FORMAT_VERSION: u32 = 1;
const MAX_FILE_BYTES: u64 = 64 * 1024;

#[derive(Serialize, Deserialize)]
struct Contents<Peers> {
    format_version: u32,
    #[serde(default)]
    peers: Peers,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    peer_id: String,
    address: SocketAddr,
    is_random: bool,
}

/// Returns no peers if the file does not exist.
pub(crate) fn read_peer_file(path: &Path) -> io::Result<Vec<StoredPeer>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let Contents::<serde_json::Value> { format_version, peers } =
        serde_json::from_reader(BufReader::new(file.take(MAX_FILE_BYTES)))?;
    if format_version != FORMAT_VERSION {
        let message = format!("format_version is {format_version}, expected {FORMAT_VERSION}");
        return Err(io::Error::other(message));
    }
    let convert = |Entry { peer_id, address, is_random }| {
        Ok(StoredPeer { peer: peer_id.parse().map_err(io::Error::other)?, address, is_random })
    };
    serde_json::from_value::<Vec<Entry>>(peers)?.into_iter().map(convert).collect()
}

/// Replaces the file atomically: after a crash it has the old or the new peers.
pub(crate) fn write_peer_file(path: &Path, peers: &[StoredPeer]) -> io::Result<()> {
    let convert = |&StoredPeer { peer, address, is_random }| Entry {
        peer_id: peer.to_string(),
        address,
        is_random,
    };
    let peers = Vec::from_iter(peers.iter().map(convert));
    let temporary_path = path.with_added_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    file.write_all(&serde_json::to_vec_pretty(&Contents {
        format_version: FORMAT_VERSION,
        peers,
    })?)?;
    file.sync_data()?;
    fs::rename(temporary_path, path)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::derive_peer_id;

    const VERSION_1: &str = r#"{"format_version": 1, "peers": [{
        "peer_id": "12D3KooWDpJ7As7BWAwRMfu1VU2WCqNjvq387JEYKDBj4kx6nXTN",
        "address": "[::1]:9000",
        "is_random": true
    }]}"#;

    #[test]
    fn version_1_is_read_and_written() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("peers.json");
        assert_eq!(read_peer_file(&path).unwrap(), []);
        let (peer, address) = (derive_peer_id([0; 32]), "[::1]:9000".parse().unwrap());
        let expected = StoredPeer { peer, address, is_random: true };
        fs::write(&path, VERSION_1).unwrap();
        assert_eq!(read_peer_file(&path).unwrap(), [expected]);
        let most_peers = [expected; crate::limits::MAX_LOST_PEERS];
        write_peer_file(&path, &most_peers).unwrap();
        assert_eq!(read_peer_file(&path).unwrap(), most_peers);
    }

    #[test]
    fn unusable_file_gives_an_error_with_the_cause() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("peers.json");
        for (contents, expected_cause) in [
            (r#"{"format_version": 2, "nodes": 0}"#, "format_version is 2, expected 1"),
            (&VERSION_1[..60], "EOF while parsing"),
            (&VERSION_1.replace("12D3", "x"), "invalid peer id"),
        ] {
            fs::write(&path, contents).unwrap();
            let error = read_peer_file(&path).unwrap_err();
            assert!(error.to_string().contains(expected_cause), "{error}");
        }
    }
}
