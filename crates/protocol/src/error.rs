//! The errors that stop a node.

use cassowary_storage::{InitializeError, KeysError, StorageError};
use cassowary_types::{Checkpoint, TrustExpired};

use crate::chain::OpenError;

#[derive(Debug, thiserror::Error)]
pub enum ProtocolError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(transparent)]
    Initialize(#[from] InitializeError),
    #[error(transparent)]
    Keys(#[from] KeysError),
    #[error(
        "checkpoint {0} conflicts with checkpoint {1}: the given checkpoint, the data directory and \
         the keys directory must belong to one chain"
    )]
    ConflictingCheckpoints(Checkpoint, Checkpoint),
    #[error(
        "{0}; if the clock is right, start with a recent --checkpoint ROOT:EPOCH on the same directories, or once \
         with --accept-old-checkpoint if the whole network has stopped that long"
    )]
    TrustExpired(#[from] TrustExpired),
    #[error(
        "upgrades.toml is not the schedule under which this node finalized {0}; put the network's upgrades.toml \
         beside the network file"
    )]
    OtherSchedule(Checkpoint),
}
