//! Excludes other publishers with the same key and `--bid-value`, which would sign the same bids.

use std::fs::File;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;

use anyhow::Context;
use cassowary_node::builder::BuilderKey;
use cassowary_types::hash::hash_parts;
use cassowary_types::{Gwei, NetworkConfig};

/// The kernel releases both parts when the process ends.
pub struct BidLock {
    /// Reaches each process with this file, also in another container.
    _key_file: File,
    /// Its abstract name reaches each process in this network namespace, also one with a copy of the file.
    _socket: UnixDatagram,
}

impl BidLock {
    pub fn acquire(
        key_path: &Path,
        key: &BuilderKey,
        bid_value: Gwei,
        config: &NetworkConfig,
    ) -> anyhow::Result<Self> {
        let path = key_path.display();
        let key_file = File::open(key_path).with_context(|| format!("cannot open {path}"))?;
        key_file.try_lock().with_context(|| {
            format!(
                "cannot lock {path}; with --bid-value, one process at a time may publish with a key"
            )
        })?;
        let (network, secret) = (config.genesis_block_root.as_slice(), key.secret_key.0.as_slice());
        let digest = hash_parts(&[b"lock", secret, network, &bid_value.to_le_bytes()]);
        let address = SocketAddr::from_abstract_name(format!("cassowary-builder-{digest:x}"))?;
        let socket = UnixDatagram::bind_addr(&address).with_context(|| {
            format!(
                "cannot lock --bid-value {bid_value}; a process that publishes with a copy of the \
                 key needs another value"
            )
        })?;
        Ok(Self { _key_file: key_file, _socket: socket })
    }
}
