//! The error of every storage operation.

use cassowary_types::share::Share;

/// A failed write stops the node, so callers propagate this error and do not retry.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("disk operation failed: {0}")]
    Io(#[from] std::io::Error),
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    #[error("{name} has format version {found}, but this release reads version {supported}")]
    UnsupportedVersion { name: &'static str, found: u32, supported: u32 },
    #[error("{name} belongs to the network with genesis block {found}, not {expected}")]
    WrongNetwork {
        name: &'static str,
        found: cassowary_types::Root,
        expected: cassowary_types::Root,
    },
    #[error(
        "the finalized block {given} conflicts with the stored history, which ends at {stored}"
    )]
    ConflictingHistory { stored: cassowary_types::Root, given: cassowary_types::Root },
    #[error(
        "--history-share is {given}, but other nodes rely on the share of {stored} that this directory has kept for \
         its validators; `force:{given}` lowers it, and can delete the last copy of a payload"
    )]
    ShareBelowPromise { stored: Share, given: Share },
}
