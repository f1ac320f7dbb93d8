//! The settings of a node.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cassowary_api::AllowedOrigin;
use cassowary_keystore::Password;
#[cfg(feature = "testing")]
use cassowary_network::Channel;
use cassowary_network::PeerAddress;
use cassowary_storage::{Disk, OsDisk, RetentionOptions};
use cassowary_types::{Checkpoint, NetworkConfig, Timestamp, read_system_time};

use crate::NodeError;
use crate::history::DownloadOrder;

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub config: NetworkConfig,
    pub data_directory: PathBuf,
    pub keys_directory: PathBuf,
    /// Of the key file in `keys_directory`, if that is encrypted.
    pub keys_password: Option<Password>,
    pub keymanager: Option<crate::KeymanagerOptions>,
    /// The separate signer of a node without validator keys.
    pub signer: Option<crate::signer::SignerLinkOptions>,
    pub checkpoint: Option<Checkpoint>,
    /// The anchor file of `checkpoint`, which then is not downloaded.
    pub checkpoint_source: Option<crate::CheckpointSource>,
    /// The anchor file of genesis. If it does not exist, peers provide the anchor and the keys.
    pub genesis_file: PathBuf,
    /// See `StartOptions::is_evidence_waived`.
    pub is_evidence_waived: bool,
    /// Lets this start extend a checkpoint beyond the trust period, which restarts a network after a long outage. It is
    /// off because withdrawn validators can then forge the chain. See `journal/trust-period.md`.
    pub accepts_old_checkpoint: bool,
    /// Dialled in addition to the network's boot nodes.
    pub peers: Vec<PeerAddress>,
    pub target_peer_count: usize,
    /// `None` accepts no inbound connection.
    pub listen_address: Option<PeerAddress>,
    pub advertised_address: Option<PeerAddress>,
    pub api_address: SocketAddr,
    pub api_allowed_origins: Vec<AllowedOrigin>,
    pub retention: RetentionOptions,
    /// Serves the state of every finalized slot. It is off because only explorers need that, and it costs a replay
    /// of the whole chain and the disk space of all blocks. See `journal/state-archive.md`.
    pub has_state_archive: bool,
    pub download_order: DownloadOrder,
    pub upload_mbit_s: Option<f64>,
    pub download_mbit_s: Option<f64>,
}

/// Resolves `..` and symbolic links in the part of `path` that exists.
fn resolve_path(path: &Path) -> std::io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let resolve_ancestor = |ancestor: &Path| {
        Some(ancestor.canonicalize().ok()?.join(path.strip_prefix(ancestor).ok()?))
    };
    Ok(path.ancestors().find_map(resolve_ancestor).unwrap_or_else(|| path.clone()))
}

impl NodeOptions {
    pub(crate) fn check_directories(&self) -> Result<(), NodeError> {
        match is_inside_directory(&self.keys_directory, &self.data_directory)? {
            true => Err(NodeError::KeysInDataDirectory(self.keys_directory.clone())),
            false => Ok(()),
        }
    }
}

fn is_inside_directory(path: &Path, directory: &Path) -> std::io::Result<bool> {
    Ok(resolve_path(path)?.starts_with(resolve_path(directory)?))
}

pub type Clock = Arc<dyn Fn() -> Timestamp + Send + Sync>;

/// The node's surroundings, which a test network replaces to inject faults.
pub struct Environment {
    pub clock: Clock,
    #[cfg(feature = "testing")]
    pub network_hooks: cassowary_network::TestHooks,
    /// The validators neither propose nor vote in these slots.
    #[cfg(feature = "testing")]
    pub paused_slots: Vec<std::ops::Range<cassowary_types::Slot>>,
    /// See `HistoryStore::limit_backfill`.
    #[cfg(feature = "testing")]
    pub history_slots: Option<u64>,
    /// Makes the node keep signing although another node runs its keys.
    #[cfg(feature = "testing")]
    pub allows_duplicate_keys: bool,
    /// Sits between the protocol and the network. The tasks that it spawns run on the network's
    /// thread.
    #[cfg(feature = "testing")]
    pub wrap_live_channel: Box<dyn FnOnce(Channel) -> Channel>,
    /// Sits between each store and its directory.
    #[cfg(feature = "testing")]
    pub wrap_disk: Box<dyn Fn(SharedDisk) -> SharedDisk>,
}

type SharedDisk = Arc<dyn Disk>;

impl Environment {
    pub(crate) fn open_disk(&self, path: &Path) -> std::io::Result<SharedDisk> {
        let disk = Arc::new(OsDisk::open(path)?);
        #[cfg(feature = "testing")]
        let disk = (self.wrap_disk)(disk);
        Ok(disk)
    }
}

impl Default for Environment {
    fn default() -> Self {
        Self {
            clock: Arc::new(read_system_time),
            #[cfg(feature = "testing")]
            network_hooks: Default::default(),
            #[cfg(feature = "testing")]
            paused_slots: Vec::new(),
            #[cfg(feature = "testing")]
            allows_duplicate_keys: false,
            #[cfg(feature = "testing")]
            history_slots: None,
            #[cfg(feature = "testing")]
            wrap_live_channel: Box::new(|channel| channel),
            #[cfg(feature = "testing")]
            wrap_disk: Box::new(|disk| disk),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn containment_follows_parent_components_and_links() {
        let root = tempfile::tempdir().unwrap();
        let data_directory = root.path().join("data");
        std::fs::create_dir(&data_directory).unwrap();
        std::os::unix::fs::symlink(&data_directory, root.path().join("link")).unwrap();
        for (path, expected) in [("data/../keys", false), ("data/keys", true), ("link/keys", true)]
        {
            let is_inside = is_inside_directory(&root.path().join(path), &data_directory).unwrap();
            assert_eq!(is_inside, expected, "{path}");
        }
    }
}
