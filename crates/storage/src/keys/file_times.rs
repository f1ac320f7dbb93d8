//! What the times of files show of a rollback that no stamp reveals: the files are those that the node
//! wrote but were set aside, or a release up to 0.4.0 wrote them.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{NetworkConfig, Slot};

use super::files::VALIDATOR_KEYS_FILE;
use crate::FileMetadata;

/// A tool copies all files of a keys directory within this time.
const MAX_COPY_DURATION: Duration = Duration::from_secs(2);
/// A node writes a file within this time after the slot that the contents are for.
const MAX_WRITE_DELAY: Duration = Duration::from_secs(2);
/// A rename sets the change times of a directory and of its new parent within this time.
const MAX_RENAME_DURATION: Duration = Duration::from_millis(100);
/// The longest time between two votes of a validator.
const MAX_VOTE_INTERVAL_SLOTS: Slot = 2 * SLOTS_PER_EPOCH;

/// The times that a `Disk` does not give.
#[derive(Clone, Copy, Default)]
pub struct DirectoryTimes {
    /// Of the last rename of the directory, or of an ancestor on its file system.
    rename_time_ns: Option<u64>,
    /// The modification time of `validator_keys.json`.
    key_file_time_ns: Option<u64>,
}

/// Returns when `directory` was renamed, unless its entries have changed since. A change of its mode or
/// owner sets the same time, but not that of `parent`.
fn find_rename_time(directory: FileMetadata, parent: FileMetadata) -> Option<u64> {
    let time_ns = directory.change_time_ns;
    let parent_age = Duration::from_nanos(time_ns.saturating_sub(parent.change_time_ns));
    (time_ns != directory.modification_time_ns && parent_age <= MAX_RENAME_DURATION)
        .then_some(time_ns)
}

impl DirectoryTimes {
    /// Call it before a file is created in `path`, which hides a rename.
    pub fn read_times(path: &Path) -> Self {
        let (mut ancestor_path, mut ancestors) = (path.to_owned(), Vec::<Metadata>::new());
        while let Ok(metadata) = fs::metadata(&ancestor_path)
            && ancestors
                .last()
                .is_none_or(|it| it.dev() == metadata.dev() && it.ino() != metadata.ino())
        {
            ancestors.push(metadata);
            ancestor_path.push("..");
        }
        let rename_times = ancestors
            .windows(2)
            .filter_map(|pair| find_rename_time((&pair[0]).into(), (&pair[1]).into()));
        let key_file = fs::metadata(path.join(VALIDATOR_KEYS_FILE)).ok();
        Self {
            rename_time_ns: rename_times.max(),
            key_file_time_ns: key_file.map(|it| FileMetadata::from(&it).modification_time_ns),
        }
    }
}

/// A keys directory as a start finds it.
pub struct FileTimes {
    pub directory: DirectoryTimes,
    pub node_key: FileMetadata,
    /// The newest copy of the signing record.
    pub record: FileMetadata,
    /// With the slot of its value.
    pub last_current: Option<(FileMetadata, Slot)>,
}

impl FileTimes {
    /// Returns whether the directory was renamed after its last use, so that a copy can have run at its path.
    pub fn is_renamed(&self) -> bool {
        let current_time_ns = self.last_current.map_or(0, |(file, _)| file.modification_time_ns);
        self.directory.rename_time_ns > Some(self.record.change_time_ns.max(current_time_ns))
    }

    /// Returns whether a tool has written a record without a stamp, whose field is `first_unreserved_slot`.
    pub fn is_written_by_tool(&self, config: &NetworkConfig, first_unreserved_slot: Slot) -> bool {
        self.is_written_at_once() || self.is_written_late(config, first_unreserved_slot)
    }

    /// A node writes its key files once, before the first record, and `last_current` in every slot. It
    /// rewrites files in place, while a tool writes a new file once.
    fn is_written_at_once(&self) -> bool {
        let is_node_key_replaced = self.node_key.birth_time_ns >= self.record.modification_time_ns;
        let key_time_ns = (self.directory.key_file_time_ns.filter(|_| is_node_key_replaced))
            .unwrap_or(self.node_key.modification_time_ns);
        let get_age = |file: FileMetadata| {
            file.modification_time_ns.saturating_sub(key_time_ns.max(file.birth_time_ns))
        };
        let age = get_age(self.record).max(self.last_current.map_or(0, |(file, _)| get_age(file)));
        Duration::from_nanos(age) < MAX_COPY_DURATION
    }

    /// A node writes a file in the slot that its contents name, and a restore does so later.
    fn is_written_late(&self, config: &NetworkConfig, first_unreserved_slot: Slot) -> bool {
        let is_written_after = |file: FileMetadata, slot: Slot| {
            let time = Duration::from_nanos(file.modification_time_ns);
            config.get_slot_at(time.saturating_sub(MAX_WRITE_DELAY)) > slot
        };
        match self.last_current {
            Some((file, slot)) => {
                is_written_after(file, slot)
                    || (first_unreserved_slot < slot && is_written_after(self.record, slot))
            }
            None => {
                let last_slot = first_unreserved_slot.saturating_add(MAX_VOTE_INTERVAL_SLOTS);
                first_unreserved_slot > 0 && is_written_after(self.record, last_slot)
            }
        }
    }
}
