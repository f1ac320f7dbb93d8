//! What the times of files show of a restore of a signing record without a stamp, as releases up to 0.4.0 wrote it.

use std::time::Duration;

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{NetworkConfig, Slot};

use crate::FileMetadata;

/// A tool copies all files of a keys directory within this time.
const MAX_COPY_DURATION: Duration = Duration::from_secs(2);
/// A node writes a file within this time after the slot that the contents are for.
const MAX_WRITE_DELAY: Duration = Duration::from_secs(2);
/// The longest time between two votes of a validator.
const MAX_VOTE_INTERVAL_SLOTS: Slot = 2 * SLOTS_PER_EPOCH;

/// A keys directory as a start finds it.
pub struct FileTimes {
    /// The modification time of `validator_keys.json`.
    pub key_file_time_ns: Option<u64>,
    /// Without keys, a node writes its record for the finality floor alone.
    pub has_keys: bool,
    pub node_key: FileMetadata,
    /// The newest copy of the signing record.
    pub record: FileMetadata,
    /// With the slot of its value.
    pub last_current: Option<(FileMetadata, Slot)>,
}

impl FileTimes {
    /// Returns whether a tool has written a record without a stamp, whose field is `first_unreserved_slot`.
    pub fn is_written_by_tool(&self, config: &NetworkConfig, first_unreserved_slot: Slot) -> bool {
        self.is_written_at_once() || self.is_written_late(config, first_unreserved_slot)
    }

    /// A node writes its key files once, before the first record, and `last_current` in every slot. It
    /// rewrites files in place, while a tool writes a new file once.
    fn is_written_at_once(&self) -> bool {
        let is_node_key_replaced = self.node_key.birth_time_ns >= self.record.modification_time_ns;
        let key_time_ns = (self.key_file_time_ns.filter(|_| is_node_key_replaced))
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
                    || ((1..slot).contains(&first_unreserved_slot)
                        && is_written_after(self.record, slot))
            }
            None => {
                let last_slot = first_unreserved_slot.saturating_add(MAX_VOTE_INTERVAL_SLOTS);
                self.has_keys
                    && first_unreserved_slot > 0
                    && is_written_after(self.record, last_slot)
            }
        }
    }
}
