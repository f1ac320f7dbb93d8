//! Durable chain data, history files and signing records.

mod chain;
mod disk;
mod error;
pub mod frame;
mod history;
mod keys;
mod payload_reader;
mod payloads;
mod snapshots;
mod state_archive;

pub use chain::{
    BlockKey, CHAIN_BLOCK_COLUMNS, CHAIN_FORMAT_VERSION, ChainStore, ChainSummary, Column,
    DetachedRecord, InitializeError, RecordVerifier, SUMMARY_FORMAT_VERSION, Table,
};
#[cfg(feature = "testing")]
pub use disk::MemoryDisk;
pub use disk::{
    Disk, DiskFile, DiskJob, DiskSpace, FileMetadata, JobQueue, OsDisk, create_directory_durably,
    read_from_page_cache, sync_parent_directory,
};
pub use error::StorageError;
pub use history::*;
pub use keys::{
    BootClock, BootTime, CONSENT_FILE, CheckedKeys, FutureHistory, KeyEntry, KeyFile, KeyImport,
    KeyState, KeyStore, KeysError, LastCurrent, Machine, ManualBootClock, NodeRecord, ReportFence,
    SlashingProtection, VALIDATOR_KEYS_FILE, ValidatorKey, VoteBounds, check_history_time,
    create_marker_directory, get_max_source_epoch, json_file, write_consent,
};
pub use payload_reader::{PAYLOAD_PIECE_BYTES, PayloadReader};
pub use payloads::{
    PAYLOAD_FORMAT_VERSION, PayloadBatch, PayloadStore, SLOTS_PER_PAYLOAD_SEGMENT,
    get_payload_segment_start,
};
pub use snapshots::*;
pub use state_archive::{ARCHIVED_STATE_INTERVAL_SLOTS, StateArchive};

/// The subdirectory of a data directory that holds the [`ChainStore`].
pub const CHAIN_DIRECTORY: &str = "chain";
/// The subdirectory that holds the [`HistoryStore`] and the [`SnapshotStore`].
pub const HISTORY_DIRECTORY: &str = "history";
/// The subdirectory that holds the [`StateArchive`].
pub const STATE_ARCHIVE_DIRECTORY: &str = "states";
