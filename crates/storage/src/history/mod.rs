//! Verified history on disk. `docs/history.md` gives the files and their formats.
//!
//! One `HistoryStore` writes, and publishes an immutable `HistoryCoverage` after each commit. Any
//! number of `HistoryReader`s answer from that snapshot and never wait for a write.

mod audit;
mod cache;
mod chunk_masks;
mod coverage;
mod free_space;
mod keys;
mod limits;
mod manifest;
mod manifest_log;
mod metadata;
mod offline;
mod open_chunk;
mod period_file;
mod policy;
mod promises;
mod proof;
mod reader;
mod remote;
mod retention;
mod root_index;
mod roots;
mod scrub;
mod segments;
mod share_policy;
mod snapshot;
mod store;
#[cfg(test)]
mod tests;
mod transfer;

pub use audit::{AuditReport, audit_history, audit_history_with_progress};
pub use coverage::HistoryCoverage;
pub use limits::MAX_RECORD_RANGE_SLOTS;
pub use metadata::HISTORY_FORMAT_VERSION;
pub use offline::OfflineHistory;
pub use period_file::{PERIOD_FILE_VERSION, PeriodFileError, PeriodFileHeader};
pub use reader::HistoryReader;
pub use retention::{Retention, RetentionOptions, ShareOption, mark_history_unseeded};
pub use segments::ShareReport;
pub use share_policy::{ShareUpdate, Staker};
pub use store::{BlockSource, HistoryStore};
pub use transfer::{ImportReport, ItemCounts};

use crate::StorageError;

/// What a node backfills and keeps, besides the share that its directory stores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HistoryOptions {
    /// Applies only to a directory on which no node has run, such as the generator's. Any other stores its own.
    pub payload_retention: Retention,
}

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("the requested history is not yet verified")]
    NotYetVerified,
    /// The requested slot is verified, but its proof needs the block root of this one.
    #[error("the proof needs slot {0}, which is not yet verified")]
    UnverifiedProofSlot(cassowary_types::Slot),
    /// Verified history proves that the data does not exist.
    #[error("{0}")]
    NotFound(&'static str),
    /// Verified records show that the data exists.
    #[error("this node does not store the requested data")]
    NotHeld,
    #[error("the requested data is older than this node retains")]
    Pruned,
    #[error("{0}")]
    BadRequest(String),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// Turns the result of a read into `None` if the data is not available.
fn accept_unavailable<T>(result: Result<T, HistoryError>) -> Result<Option<T>, StorageError> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(HistoryError::Storage(error)) => Err(error),
        Err(_) => Ok(None),
    }
}
