//! The one way in which a command opens the history of a stopped node.

use std::io::{Error, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use cassowary_history::HistoryAnchor;
use cassowary_types::Period;

use super::keys::{KEYS_FILE, restore_anchor};
use super::metadata::Metadata;
use super::retention::RETENTION_FILE;
use super::share_policy::{SHARE_FILES, SharePolicy};
use super::{HistoryReader, HistoryStore};
use crate::{Disk, StorageError};

/// The history of a stopped node, with its stored anchor.
pub struct OfflineHistory {
    pub(super) store: HistoryStore,
    pub(super) reader: HistoryReader,
    pub(super) anchor: HistoryAnchor,
    /// What the node applies when it next runs. `store` keeps everything.
    pub(super) policy: SharePolicy,
}

impl OfflineHistory {
    /// It neither migrates nor applies a retention, and changes nothing in a directory that it refuses.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, StorageError> {
        let is_setting = |name: &str| name == RETENTION_FILE || SHARE_FILES.contains(&name);
        let mut byte_count = 0;
        for name in disk.list_files()?.into_iter().filter(|name| !is_setting(name)) {
            byte_count += disk.open_file(&name)?.get_length()?;
        }
        if byte_count == 0 {
            let message = "the directory holds no history, as before a node has its checkpoint";
            return Err(Error::new(ErrorKind::NotFound, message).into());
        }
        let create_error =
            || StorageError::Damaged("the directory has no intact history anchor and keys".into());
        let metadata = Metadata::detect(&*disk, KEYS_FILE)?.ok_or_else(create_error)?;
        if HistoryStore::check_directory(&*disk, metadata.genesis_block_root)? {
            let message = "it has the format of release 0.5.3 or earlier, and only a start of the node migrates \
                           that; for a backup before the upgrade, copy the directory";
            return Err(Error::new(ErrorKind::Unsupported, message).into());
        }
        let stored_anchor = metadata.read_anchor(&*disk)?.ok_or_else(create_error)?;
        let anchor = restore_anchor(&*disk, metadata, stored_anchor.data.clone())?;
        let (store, policy) = HistoryStore::open_without_retention(disk, metadata, stored_anchor)?;
        Ok(Self { reader: store.get_reader(), store, anchor, policy })
    }

    /// Returns how many items of `periods` are lost to damage, and have yet to be fetched by the node.
    pub fn count_unrepaired_items(&self, periods: Range<Period>) -> u64 {
        let mut coverage = (*self.reader.get_coverage()).clone();
        coverage.shares = self.policy;
        coverage.count_unrepaired_items(periods)
    }

    /// Returns how many stored items `open` and later reads have found damaged or missing.
    pub fn count_damaged_items(&self) -> u64 {
        self.reader.0.invalidated_count.load(Ordering::Relaxed)
    }
}
