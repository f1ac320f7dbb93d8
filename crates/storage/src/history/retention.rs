//! How long payloads are kept. The data directory stores the choice, so a start without the option
//! deletes nothing more than the start before it.

use std::fmt;
use std::str::FromStr;

use cassowary_types::{Root, Slot};

use super::limits::AUTO_PAYLOAD_BACKFILL_SLOTS;
use super::metadata::Metadata;
use crate::{Disk, SLOTS_PER_PAYLOAD_SEGMENT, StorageError};

pub(super) const RETENTION_FILE: &str = "retention";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PayloadRetention {
    /// Deletes no payload, and backfills only recent ones, since older ones may be on no node.
    #[default]
    Auto,
    /// Deletes no payload, and backfills all.
    All,
    /// Backfills and keeps the payloads of this many slots before the anchor.
    Slots(u64),
}

/// Returns the first slot of a file of the payload store, or of one that awaits its migration.
fn parse_payload_file_name(name: &str) -> Option<Slot> {
    let suffix = name.strip_prefix("payloads-").or(name.strip_prefix("payload-table-"))?;
    suffix.split('.').next()?.parse().ok()
}

impl FromStr for PayloadRetention {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "auto" => Ok(Self::Auto),
            "all" => Ok(Self::All),
            _ => {
                text.parse().map(Self::Slots).or(Err("expected a number of slots, `all` or `auto`"))
            }
        }
    }
}

impl fmt::Display for PayloadRetention {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Auto => formatter.write_str("auto"),
            Self::All => formatter.write_str("all"),
            Self::Slots(slot_count) => slot_count.fmt(formatter),
        }
    }
}

impl PayloadRetention {
    fn get_kept_slot_count(self) -> u64 {
        match self {
            Self::Auto | Self::All => u64::MAX,
            Self::Slots(slot_count) => slot_count,
        }
    }

    /// Returns the first slot whose payload is kept.
    pub fn get_first_kept_slot(self, anchor_slot: Slot) -> Slot {
        anchor_slot.saturating_sub(self.get_kept_slot_count())
    }

    /// Returns the first slot whose payload is fetched even if this node has never stored it.
    pub fn get_first_backfilled_slot(self, anchor_slot: Slot) -> Slot {
        match self {
            Self::Auto => anchor_slot.saturating_sub(AUTO_PAYLOAD_BACKFILL_SLOTS),
            _ => self.get_first_kept_slot(anchor_slot),
        }
    }

    /// Returns the retention of the history directory `disk`, after replacing it with `requested`.
    /// Expired payloads are deleted before anything is written, so this works on a full disk.
    pub fn apply(
        disk: &dyn Disk,
        genesis_block_root: Root,
        requested: Option<Self>,
    ) -> Result<Self, StorageError> {
        let metadata = Metadata { genesis_block_root };
        let anchor_slot = metadata.read_anchor(disk)?.map_or(0, |it| it.data.header.slot);
        let stored = Self::read(disk, metadata)?;
        let retention = requested.unwrap_or(stored);
        let first_kept_slot = retention.get_first_kept_slot(anchor_slot);
        let is_expired = |name: &String| {
            parse_payload_file_name(name).is_some_and(|slot| {
                slot.saturating_add(SLOTS_PER_PAYLOAD_SEGMENT) <= first_kept_slot
            })
        };
        let mut deleted_bytes = 0;
        for name in disk.list_files()?.into_iter().filter(is_expired) {
            deleted_bytes += disk.open_file(&name)?.get_length()?;
            disk.remove_file(&name)?;
        }
        if retention.get_kept_slot_count() < stored.get_kept_slot_count() {
            tracing::warn!(
                first_kept_slot,
                deleted_bytes,
                "--payload-retention is lowered from {stored} to {retention}: older payloads are \
                 deleted now and from now on, even if no other node has them"
            );
        } else {
            tracing::info!(%retention, "payload retention");
        }
        if retention != stored {
            metadata.write_file(disk, RETENTION_FILE, 0, &retention.to_string().into_bytes())?;
        }
        Ok(retention)
    }

    /// A missing or damaged file gives `Auto`, which deletes nothing.
    fn read(disk: &dyn Disk, metadata: Metadata) -> Result<Self, StorageError> {
        if disk.open_existing_file(RETENTION_FILE)?.is_none() {
            return Ok(Self::Auto);
        }
        let text = metadata.read_file::<Vec<u8>>(disk, RETENTION_FILE)?;
        let retention = text.and_then(|text| str::from_utf8(&text).ok()?.parse().ok());
        if retention.is_none() {
            tracing::warn!(
                "the stored payload retention is damaged; set --payload-retention again"
            );
        }
        Ok(retention.unwrap_or_default())
    }
}
