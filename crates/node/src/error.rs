//! Why a node refuses to start, or stops.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use cassowary_network::{AddressError, StartError};
use cassowary_protocol::ProtocolError;
use cassowary_state::AnchorError;
use cassowary_storage::{KeysError, StorageError};

use crate::history::CheckpointError;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Keys(#[from] KeysError),
    #[error(
        "the keys directory {0} is inside the data directory; it must survive that directory's loss"
    )]
    KeysInDataDirectory(PathBuf),
    #[error(
        "key file {key_file} is missing, but this node last ran with validators from {last_directory}; correct \
         --keys-dir or mount its volume, or remove {note} to run without validators"
    )]
    KeysDirectoryChanged { key_file: PathBuf, last_directory: PathBuf, note: PathBuf },
    #[error(
        "--keys-dir {path} does not exist, but {intended} has validator keys; correct the path, or create it to run \
         without validators"
    )]
    MistypedKeysDirectory { path: PathBuf, intended: PathBuf },
    #[error("--keys-password-file is given, but key file {0} is missing")]
    PasswordWithoutKeys(PathBuf),
    #[error(transparent)]
    Config(#[from] cassowary_types::ConfigError),
    #[error(
        "upgrades.toml changes the rules of epoch {epoch}, but this node has finalized epoch {finalized_epoch} under \
         the schedule in {path}, or under none if that file is absent; restore the previous upgrades.toml"
    )]
    ScheduleChange { epoch: u64, finalized_epoch: u64, path: PathBuf },
    #[error("invalid entry in boot_nodes: {0}")]
    BootNode(#[from] AddressError),
    #[error(transparent)]
    Network(#[from] StartError),
    #[error("the network stopped")]
    NetworkStopped,
    #[error("cannot bind the API to {address}: {cause}")]
    ApiAddress { address: SocketAddr, cause: std::io::Error },
    #[error("cannot listen on {address}: {cause}")]
    SignerAddress { address: SocketAddr, cause: std::io::Error },
    #[error(
        "the keys directory {0} has validator keys, and --signer is set; give that directory to the signer, and \
         this node another one"
    )]
    KeysBesideSigner(PathBuf),
    #[error(transparent)]
    Token(#[from] crate::signer::TokenError),
    #[error(
        "the token in {0} cannot be sent in a header; expected ASCII without spaces, such as hexadecimal"
    )]
    KeymanagerToken(PathBuf),
    #[error("cannot install the metrics recorder: {0}")]
    Metrics(#[from] metrics_exporter_prometheus::BuildError),
    #[error("cannot use the checkpoint from {origin}")]
    CheckpointSource { origin: String, source: Box<dyn std::error::Error + Send + Sync> },
    #[error("cannot use the anchor file {path}: {cause}")]
    AnchorFile { path: PathBuf, cause: AnchorError },
    #[error(transparent)]
    Checkpoint(#[from] CheckpointError),
    #[error(transparent)]
    Protocol(#[from] ProtocolError),
    #[error("history: {0}")]
    History(Arc<StorageError>),
}
